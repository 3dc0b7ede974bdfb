//! `#[derive(Actions)]`.

use std::collections::BTreeSet;

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Data, DeriveInput, Error, Ident, LitStr, Result, Variant};

use crate::names::{convert_to_kebab_case, validate_name};
use crate::signals::Attributes;

const MAX_ACTUATOR_COUNT: usize = 3;
const MAX_ACTION_COUNT: usize = 32;
const ROLES: [&str; 3] = ["PayloadRelease", "EngineStart", "EngineStop"];

#[derive(Default)]
struct ActionAttributes {
    actuator: Option<LitStr>,
    role: Option<Ident>,
    is_protective: bool,
    supersedes: Vec<Ident>,
}

impl ActionAttributes {
    fn parse_variant(variant: &Variant) -> Result<Self> {
        let mut attributes = Self::default();
        for attribute in variant.attrs.iter().filter(|attribute| attribute.path().is_ident("action")) {
            attribute.parse_nested_meta(|meta| {
                match meta.path.require_ident()?.to_string().as_str() {
                    "actuator" => attributes.actuator = Some(meta.value()?.parse()?),
                    "role" => attributes.role = Some(meta.value()?.parse()?),
                    "protective" => attributes.is_protective = true,
                    "supersedes" => attributes.supersedes.push(meta.value()?.parse()?),
                    _ => return Err(meta.error("expected `actuator`, `role`, `protective` or `supersedes`")),
                }
                Ok(())
            })?;
        }
        Ok(attributes)
    }
}

/// Returns the statements that append the arguments to `fields`, and the checks that the compiler evaluates.
fn expand_arguments(action_name: &str, variant: &Variant) -> Result<(TokenStream, TokenStream)> {
    let (mut declarations, mut checks, mut word_count) = (TokenStream::new(), TokenStream::new(), quote!(0));
    for field in &variant.fields {
        let member = field.ident.as_ref().ok_or_else(|| Error::new_spanned(field, "an argument needs a name"))?;
        let (name, member_type, attributes) = (member.unraw().to_string(), &field.ty, Attributes::parse_field(field)?);
        let (signals, assignments) = (quote!(<#member_type as ::gerrow::Signals>), attributes.expand_assignments());
        declarations.extend(quote! {
            let mut member = ::gerrow::Field::new(#name);
            #assignments
            #signals::declare_fields(member, &mut fields);
        });
        word_count.extend(quote!(+ #signals::WORD_COUNT));
        let size_check = (
            quote!(#word_count <= ::gerrow::Argument::MAX_WORD_COUNT),
            "exceeds the limit of 16 words; an f64 has two",
        );
        for (condition, problem) in attributes.list_checks(&signals).into_iter().chain([size_check]) {
            let message = format!("argument `{name}` of {action_name} {problem}");
            checks.extend(quote_spanned!(member.span()=> assert!(#condition, #message);));
        }
    }
    Ok((declarations, checks))
}

pub fn expand_type(DeriveInput { ident, data, .. }: DeriveInput) -> Result<TokenStream> {
    let Data::Enum(data) = data else { return Err(Error::new_spanned(ident, "expected an enum")) };
    let [mut actuators, mut roles] = <[BTreeSet<String>; 2]>::default();
    let [mut actions, mut checks, mut uses] = <[Vec<TokenStream>; 3]>::default();
    for variant in &data.variants {
        let (variant_name, name) = (&variant.ident, convert_to_kebab_case(&variant.ident));
        let create_error = |problem: &str| Error::new_spanned(variant_name, format!("action `{name}` {problem}"));
        let ActionAttributes { actuator, role, is_protective, supersedes } = ActionAttributes::parse_variant(variant)?;
        let actuator = actuator.ok_or_else(|| create_error("needs `#[action(actuator = \"NAME\")]`"))?;
        validate_name(&name, variant_name)?;
        validate_name(&actuator.value(), &actuator)?;
        actuators.insert(actuator.value());
        let is_other_variant =
            |other: &Ident| other != variant_name && data.variants.iter().any(|known| known.ident == *other);
        let is_valid_role = |role: &Ident| ROLES.iter().any(|known| role == known) && roles.insert(role.to_string());
        let conditions = [
            (!name.starts_with("set-"), "starts with `set-`, which is reserved for settings"),
            (actuator.value() != "surfaces", "names the actuator `surfaces`, which takes only settings"),
            (actuators.len() <= MAX_ACTUATOR_COUNT, "exceeds the limit of 3 actuators; one can have several actions"),
            (actions.len() < MAX_ACTION_COUNT, "exceeds the limit of 32 actions"),
            (supersedes.iter().all(is_other_variant), "must name another variant in `supersedes`"),
            (role.iter().all(is_valid_role), "needs a role of its own: PayloadRelease, EngineStart or EngineStop"),
        ];
        if let Some((_, problem)) = conditions.into_iter().find(|(condition, _)| !condition) {
            return Err(create_error(problem));
        }

        let (declarations, argument_checks) = expand_arguments(&name, variant)?;
        let (process_name, role) = (format!("actuator:{}", actuator.value()), role.iter());
        let superseded_names = supersedes.iter().map(convert_to_kebab_case);
        actions.push(quote!({
            let mut fields = Vec::new();
            #declarations
            let mut action = ::gerrow::definition::ActionDefinition::new(#name, #process_name, fields);
            action.is_protective = #is_protective;
            #(action.supersedes.push(#superseded_names.to_owned());)*
            #(action.role = Some(::gerrow::definition::ActionRole::#role);)*
            action
        }));
        checks.push(argument_checks);
        let members = Vec::from_iter(variant.fields.members());
        let (pattern, types) =
            (quote!(#ident::#variant_name { #(#members),* }), variant.fields.iter().map(|field| &field.ty));
        uses.push(quote! {
            let _ = |#(#members: #types),*| #pattern;
            let _ = |action: Self| if let #pattern = action { let _ = (#(#members,)*); };
        });
    }
    Ok(quote! {
        impl ::gerrow::Actions for #ident {
            #[allow(unused_mut, irrefutable_let_patterns, clippy::all)]
            fn list_actions() -> Vec<::gerrow::definition::ActionDefinition> {
                // Only commands create actions, so the compiler would report each variant as unused.
                #(#uses)*
                vec![#(#actions),*]
            }
        }
        #[allow(clippy::all)]
        const _: () = { #(#checks)* };
    })
}

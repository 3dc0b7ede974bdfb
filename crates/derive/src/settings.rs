//! `#[derive(Settings)]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Data, DataStruct, DeriveInput, Error, Expr, Fields, Ident, LitStr, Result};

use crate::names::validate_name;
use crate::signals::Attributes;

const MAX_SETTING_COUNT: usize = 8;

#[derive(Default)]
struct SettingAttributes {
    action: Option<LitStr>,
    role: Option<Ident>,
    confirmation_threshold: Option<Expr>,
}

impl SettingAttributes {
    fn parse_field(field: &syn::Field) -> Result<Self> {
        let mut attributes = Self::default();
        for attribute in field.attrs.iter().filter(|attribute| attribute.path().is_ident("setting")) {
            attribute.parse_nested_meta(|meta| {
                match meta.path.require_ident()?.to_string().as_str() {
                    "action" => attributes.action = Some(meta.value()?.parse()?),
                    "role" => attributes.role = Some(meta.value()?.parse()?),
                    "confirm_above" => attributes.confirmation_threshold = Some(meta.value()?.parse()?),
                    _ => {
                        return Err(
                            meta.error("expected `action`, `role` or `confirm_above`; a range goes in #[signal]")
                        );
                    }
                }
                Ok(())
            })?;
        }
        Ok(attributes)
    }
}

/// Returns the condition on the type of a setting with `role`, and the end of its error.
fn expand_role_check(role: &Ident, row: &TokenStream, is_table: &TokenStream) -> Result<(TokenStream, &'static str)> {
    Ok(match role.to_string().as_str() {
        "Altitude" | "Heading" | "Airspeed" => (
            quote!(!#is_table && matches!((#row::KIND, #row::WORD_COUNT, #row::OUTPUT_ERROR), (::gerrow::SignalKind::Float, 1, None))),
            "must be an f32 for its role",
        ),
        "Mode" => (
            quote!(!#is_table && #row::MEMBERS.is_empty() && matches!((#row::KIND, #row::WORD_COUNT, #row::OUTPUT_ERROR), (::gerrow::SignalKind::Composite, 1, None))),
            "must be an enum for its role",
        ),
        "Route" => (quote!(#is_table), "must be a Table for its role"),
        "Parameters" => (quote!(!#is_table && !#row::MEMBERS.is_empty()), "must be a struct for its role"),
        _ => return Err(Error::new_spanned(role, "expected Altitude, Heading, Airspeed, Mode, Route or Parameters")),
    })
}

pub fn expand_type(DeriveInput { ident, data, .. }: DeriveInput) -> Result<TokenStream> {
    let fields = match data {
        Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) if !fields.named.is_empty() => fields.named,
        _ => return Err(Error::new_spanned(ident, "expected a struct with at least one named field")),
    };
    let (mut word_count, mut table_count) = (quote!(0), quote!(0));
    let (mut action_names, mut roles) = (Vec::new(), Vec::new());
    let [mut actions, mut reads, mut numbers, mut members, mut checks] = <[TokenStream; 5]>::default();
    for field in &fields {
        let (member, member_type) = (field.ident.as_ref().expect("the fields are named"), &field.ty);
        let (name, setting, signal) =
            (member.unraw().to_string(), SettingAttributes::parse_field(field)?, Attributes::parse_field(field)?);
        let reject_setting = |problem: &str| Err(Error::new_spanned(member, format!("setting `{name}` {problem}")));
        let action_name = setting.action.map_or_else(|| format!("set-{}", name.replace('_', "-")), |text| text.value());
        validate_name(&action_name, member)?;
        if action_names.len() == MAX_SETTING_COUNT {
            return reject_setting("exceeds the limit of 8 settings; a struct of several values counts as one");
        } else if !action_name.starts_with("set-") {
            return reject_setting("needs an action whose name starts with `set-`");
        } else if action_names.contains(&action_name) || setting.role.as_ref().is_some_and(|role| roles.contains(role))
        {
            return reject_setting("has the action or the role of an earlier one");
        }

        let value = quote!(<#member_type as ::gerrow::SettingValue>);
        let (row, is_table) = (quote!(<#value::Row as ::gerrow::Signals>), quote!(#value::MAX_ROW_COUNT.is_some()));
        let (assignments, role) = (signal.expand_assignments(), setting.role.iter());
        let threshold = setting.confirmation_threshold.map_or(quote!(None), |value| quote!(Some((#value) as f32)));
        actions.extend(quote!({
            let (mut fields, mut member) = (Vec::new(), ::gerrow::Field::new(""));
            #assignments
            #row::declare_fields(member, &mut fields);
            let setting = ::gerrow::definition::SettingDefinition { name: #name.to_owned(), confirmation_threshold: #threshold };
            let mut action = ::gerrow::definition::ActionDefinition::from_setting(#action_name, setting, fields, #value::MAX_ROW_COUNT);
            #(action.role = Some(::gerrow::definition::ActionRole::#role);)*
            action
        },));
        reads.extend(quote!(#member: reader.read_next()?,));
        numbers.extend(quote!(#value::list_numbers(&self.#member),));

        let own_word_count = quote!(if #is_table { ::gerrow::Argument::DIGEST_WORD_COUNT } else { #row::WORD_COUNT });
        word_count.extend(quote!(+ (#own_word_count)));
        members.extend(quote!((#name, #own_word_count),));
        table_count.extend(quote!(+ (#is_table as usize)));
        let mut conditions = signal.list_checks(&row);
        conditions.extend(setting.role.as_ref().map(|role| expand_role_check(role, &row, &is_table)).transpose()?);
        conditions.extend([
            (
                quote!(#row::WORD_COUNT > 0 && #row::WORD_COUNT <= ::gerrow::Argument::MAX_WORD_COUNT),
                "needs 1 to 16 words in its value or row; an f64 has two",
            ),
            (
                quote!(!matches!(#value::MAX_ROW_COUNT, Some(count) if count * #row::WORD_COUNT > ::gerrow::TableContent::MAX_WORD_COUNT)),
                "exceeds the limit of 4,096 words for a table",
            ),
            (quote!(#table_count <= ::gerrow::MAX_TABLE_COUNT), "exceeds the limit of 2 tables"),
            (quote!(#word_count <= ::gerrow::SettingWords::CAPACITY), "exceeds the limit of 32 words for all settings; a table has four"),
        ]);
        for (condition, problem) in conditions {
            let message = format!("setting `{name}` {problem}");
            checks.extend(quote_spanned!(member.span()=> assert!(#condition, #message);));
        }
        action_names.push(action_name);
        roles.extend(setting.role);
    }
    Ok(quote! {
        impl ::gerrow::Settings for #ident {
            const MEMBERS: &'static [::gerrow::MemberSize] = &[#members];
            #[allow(unused_mut)]
            fn list_actions() -> Vec<::gerrow::definition::ActionDefinition> { vec![#actions] }
            fn read_settings(reader: &mut ::gerrow::SettingReader) -> ::core::result::Result<Self, ::gerrow::LawError> {
                Ok(Self { #reads })
            }
            fn list_numbers(&self) -> Vec<::gerrow::Numbers> { vec![#numbers] }
        }
        #[allow(clippy::all)]
        const _: () = { assert!(::gerrow::MAX_SETTING_COUNT == #MAX_SETTING_COUNT); #checks };
    })
}

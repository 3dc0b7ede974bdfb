//! `#[derive(Signals)]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Data, DataEnum, DeriveInput, Error, Expr, ExprRange, Fields, FieldsNamed, LitStr, RangeLimits, Result};

pub fn expand_type(DeriveInput { ident, generics, data, .. }: DeriveInput) -> TokenStream {
    let parts = match data {
        _ if !generics.params.is_empty() => Err(Error::new_spanned(generics, "a type of signals can't be generic")),
        Data::Struct(syn::DataStruct { fields: Fields::Named(fields), .. }) if !fields.named.is_empty() => {
            expand_struct(&fields)
        }
        Data::Enum(data) if !data.variants.is_empty() => expand_enum(&data).map(|items| (items, TokenStream::new())),
        _ => Err(Error::new_spanned(&ident, "expected a struct with named fields, or an enum with variants")),
    };
    let expand_parts = |(items, checks)| quote!(impl ::gerrow::Signals for #ident { #items } #checks);
    parts.map_or_else(Error::into_compile_error, expand_parts)
}

#[derive(Default)]
pub struct Attributes {
    unit: Option<LitStr>,
    /// The minimum and the maximum, as `f64`.
    range: Option<[TokenStream; 2]>,
    tolerance: Option<Expr>,
    wrapping: Option<syn::Path>,
    role: Option<syn::Ident>,
    hold: Option<syn::Path>,
}

impl Attributes {
    pub fn parse_field(field: &syn::Field) -> Result<Self> {
        let mut attributes = Self::default();
        for attribute in field.attrs.iter().filter(|attribute| attribute.path().is_ident("signal")) {
            attribute.parse_nested_meta(|meta| {
                match meta.path.require_ident()?.to_string().as_str() {
                    "unit" => attributes.unit = Some(meta.value()?.parse()?),
                    "tolerance" => attributes.tolerance = Some(meta.value()?.parse()?),
                    "wrapping" => attributes.wrapping = Some(meta.path),
                    "role" => attributes.role = Some(meta.value()?.parse()?),
                    "hold" => attributes.hold = Some(meta.path),
                    "range" => {
                        let ExprRange { start: Some(min), limits: RangeLimits::Closed(_), end: Some(max), .. } =
                            meta.value()?.parse()?
                        else {
                            return Err(meta.error("expected `range = MIN..=MAX`"));
                        };
                        attributes.range = Some([min, max].map(|limit| quote!(((#limit) as f64))));
                    }
                    _ => return Err(meta.error("expected `unit`, `range`, `tolerance`, `wrapping`, `role` or `hold`")),
                }
                Ok(())
            })?;
        }
        match (&attributes.wrapping, &attributes.range) {
            (Some(path), None) => Err(Error::new_spanned(path, "`wrapping` needs a `range`")),
            _ => Ok(attributes),
        }
    }

    /// Returns statements that set the attributes in the variable `member`.
    pub fn expand_assignments(&self) -> TokenStream {
        let range = self.range.iter().map(|[min, max]| quote!((member.min, member.max) = (#min, #max);));
        let wrapping = self.wrapping.iter().map(|_| quote!(member.is_wrapping = true;));
        let (unit, tolerance) = (self.unit.iter(), self.tolerance.iter());
        let (role, hold) = (self.role.iter(), self.hold.iter().map(|_| quote!(member.is_held = true;)));
        quote! {
            #(
                member.role = Some(::gerrow::SignalRole::#role);
                member.unit = ::gerrow::SignalRole::#role.get_unit().map(str::to_owned);
            )*
            #(member.unit = Some(#unit.to_owned());)*
            #(member.tolerance = Some((#tolerance) as f64);)*
            #(#range)* #(#wrapping)* #(#hold)*
        }
    }

    /// Returns each condition on the member's `signals`, with the end of its error.
    pub fn list_checks(&self, signals: &TokenStream) -> Vec<(TokenStream, &'static str)> {
        let mut checks = vec![match &self.range {
            Some([min, max]) => (
                quote!(#min < #max && (#max - #min).is_finite()),
                "needs a finite range whose minimum is below its maximum",
            ),
            None => {
                (quote!(!matches!(#signals::KIND, ::gerrow::SignalKind::Float)), "needs `#[signal(range = MIN..=MAX)]`")
            }
        }];
        if self.unit.is_some() || self.range.is_some() || self.tolerance.is_some() {
            checks.push((
                quote!(!matches!(#signals::KIND, ::gerrow::SignalKind::Composite)),
                "is no number, so it takes no unit, range or tolerance",
            ));
        }
        checks.extend(self.tolerance.iter().map(|value| {
            (quote!((#value) as f64 >= 0.0 && ((#value) as f64).is_finite()), "needs a finite tolerance of at least 0")
        }));
        if let Some(role) = &self.role {
            checks.push((quote!(#signals::FIELD_COUNT == 1), "has several fields, and a role is that of one"));
            checks.extend(self.unit.iter().map(|unit| {
                (
                    quote!(::gerrow::SignalRole::#role.has_unit(#unit)),
                    "has another unit than its role: deg, m, m/s or s",
                )
            }));
            if role == "LinkAge" {
                let is_float = quote!(matches!(#signals::KIND, ::gerrow::SignalKind::Float));
                checks.push((quote!(#is_float && #signals::OUTPUT_ERROR.is_some()), "must be an Option<f32>"));
            }
        }
        checks
    }
}

/// Returns the items of the implementation, and the checks that the compiler evaluates.
fn expand_struct(fields: &FieldsNamed) -> Result<(TokenStream, TokenStream)> {
    let (mut field_count, mut word_count, mut output_error) = (quote!(0), quote!(0), TokenStream::new());
    let [mut declarations, mut reads, mut writes, mut checks, mut sizes, mut held_sizes] =
        <[TokenStream; 6]>::default();
    for field in &fields.named {
        let (ident, field_type) = (field.ident.as_ref().expect("the fields are named"), &field.ty);
        let (name, signals) = (ident.unraw().to_string(), quote!(<#field_type as ::gerrow::Signals>));
        let attributes = Attributes::parse_field(field)?;
        let assignments = attributes.expand_assignments();
        declarations.extend(quote! {
            #[allow(unused_mut)]
            let mut member = template.create_member(#name);
            #assignments
            #signals::declare_fields(member, fields);
        });
        reads.extend(quote!(#ident: #signals::read_numbers(&numbers[#field_count..][..#signals::FIELD_COUNT])?,));
        writes.extend(quote!(#signals::write_numbers(&self.#ident, numbers);));
        field_count.extend(quote!(+ #signals::FIELD_COUNT));
        word_count.extend(quote!(+ #signals::WORD_COUNT));
        sizes.extend(quote!((#name, #signals::WORD_COUNT),));
        held_sizes.extend(match attributes.hold {
            Some(_) => quote!((#name, #signals::WORD_COUNT),),
            None => quote!((#name, ::gerrow::sum_member_sizes(#signals::HELD_MEMBERS)),),
        });
        let message = format!("signal `{name}` contains an Option, which an output can't");
        output_error.extend(quote!(if #signals::OUTPUT_ERROR.is_some() { Some(#message) } else));
        let size_check =
            (quote!(#word_count <= ::gerrow::MAX_FIELD_COUNT), "exceeds the limit of 48 words; an f64 has two");
        for (condition, problem) in attributes.list_checks(&signals).into_iter().chain([size_check]) {
            let message = format!("signal `{name}` {problem}");
            checks.extend(quote_spanned!(ident.span()=> assert!(#condition, #message);));
        }
    }
    let items = quote! {
        const FIELD_COUNT: usize = #field_count;
        const WORD_COUNT: usize = #word_count;
        const OUTPUT_ERROR: Option<&'static str> = #output_error { None };
        const MEMBERS: &'static [::gerrow::MemberSize] = &[#sizes];
        const HELD_MEMBERS: &'static [::gerrow::MemberSize] = &[#held_sizes];

        fn declare_fields(template: ::gerrow::Field, fields: &mut Vec<::gerrow::Field>) { #declarations }
        fn read_numbers(numbers: &[f64]) -> Option<Self> { Some(Self { #reads }) }
        fn write_numbers(&self, numbers: &mut ::gerrow::Numbers) { #writes }
    };
    Ok((items, quote!(#[allow(clippy::all)] const _: () = { #checks };)))
}

fn expand_enum(data: &DataEnum) -> Result<TokenStream> {
    if let Some(variant) =
        data.variants.iter().find(|variant| !variant.fields.is_empty() || variant.discriminant.is_some())
    {
        let message =
            format!("variant `{}` has data or a discriminant; a signal's variants count from 0", variant.ident);
        return Err(Error::new_spanned(variant, message));
    }
    let idents: Vec<_> = data.variants.iter().map(|variant| &variant.ident).collect();
    let names = idents.iter().map(|ident| ident.unraw().to_string());
    let indexes: Vec<_> = (0..idents.len()).map(|index| index as f64).collect();
    Ok(quote! {
        const FIELD_COUNT: usize = 1;
        const WORD_COUNT: usize = 1;

        fn declare_fields(template: ::gerrow::Field, fields: &mut Vec<::gerrow::Field>) {
            fields.push(template.with_variants(&[#(#names),*]));
        }
        fn read_numbers(numbers: &[f64]) -> Option<Self> {
            #(if numbers[0] == #indexes { Some(Self::#idents) } else)* { None }
        }
        fn write_numbers(&self, numbers: &mut ::gerrow::Numbers) {
            numbers.push(match self { #(Self::#idents => #indexes),* });
        }
    })
}

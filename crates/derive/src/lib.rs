//! The derives of a declaration. The generated code names the crate `gerrow`.

#![forbid(unsafe_code)]

mod actions;
mod names;
mod settings;
mod signals;

/// Declares a struct of signals, or an enum without data as one signal. See `docs/reference/signals.md`.
#[proc_macro_derive(Signals, attributes(signal))]
pub fn derive_signals(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    signals::expand_type(syn::parse_macro_input!(input)).into()
}

/// Declares a struct whose members operators can set. See `docs/reference/actions.md`.
#[proc_macro_derive(Settings, attributes(setting, signal))]
pub fn derive_settings(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    settings::expand_type(syn::parse_macro_input!(input)).unwrap_or_else(syn::Error::into_compile_error).into()
}

/// Declares an enum of non-repeatable actions. See `docs/reference/actions.md`.
#[proc_macro_derive(Actions, attributes(action, signal))]
pub fn derive_actions(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    actions::expand_type(syn::parse_macro_input!(input)).unwrap_or_else(syn::Error::into_compile_error).into()
}

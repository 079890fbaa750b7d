//! The attribute macros of the contract SDK. Use them through `marrowgate-sdk`.

mod collection;
mod contract;
mod data;
mod migration;
mod symbol;

use proc_macro::TokenStream;
use syn::parse::Nothing;
use syn::{Error, parse_macro_input};

/// Exports the marked functions of an inline module, and embeds their interface.
///
/// | Mark | Meaning |
/// | --- | --- |
/// | `#[call]` | a transaction may run it |
/// | `#[view]` | a node runs it free of charge; a transaction may not, so it cannot take the lock |
/// | `#[init]` | a call that only the deployer may make, and only once |
/// | `#[migrate]` | runs only in an upgrade to this module, and its writes land with the new code |
/// | `#[event]` | on a struct or enum: data that the contract emits |
///
/// `#[call]` takes options, which are checked before the input is decoded:
///
/// | Option | Meaning |
/// | --- | --- |
/// | `guard = path` | runs `path()` first, which fails the call if the caller is not welcome |
/// | `max_input = N` | refuses an input of more than `N` bytes |
/// | `payable` | accepts attached value, which is otherwise refused |
/// | `open` | lets other contracts call it, if the contract is `callable` |
/// | `long` | lets anyone start it as a long call, which locks the contract |
/// | `max_units = N` | lets anyone but the deployer use at most `N` units in it |
///
/// A method with no `guard`, `long` or `max_units` is capped at a first run for everyone but the
/// deployer, so a stranger cannot lock the contract with it.
///
/// `#[contract(callable)]` lets other contracts call the `open` methods of this one. Nobody can then
/// lock it: every call is capped at a first run, the deployer's too.
#[proc_macro_attribute]
pub fn contract(arguments: TokenStream, module: TokenStream) -> TokenStream {
    let option = parse_macro_input!(arguments as Option<syn::Ident>);
    contract::expand(option, parse_macro_input!(module))
        .unwrap_or_else(Error::into_compile_error)
        .into()
}

/// Has the prefix of a `const` that is a `Map` or a `Value` checked against those of all others.
///
/// `#[contract]` does that for each `const NAME: … = Map::new(…)` or `Value::new(…)` in its module,
/// and at the top level of its file. Every other collection needs this mark.
#[proc_macro_attribute]
pub fn collection(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    collection::expand(parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Lets a struct or enum be an argument, a result or a stored value.
///
/// It derives borsh's traits and `Describe`, with `Debug`, `Clone`, `PartialEq` and `Eq`.
#[proc_macro_attribute]
pub fn data(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    data::expand(&parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

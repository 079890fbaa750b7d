//! `#[contract]`: an export for each marked function, and the section that describes them all.

use std::num::NonZeroU64;

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::{
    Attribute, DeriveInput, Error, Expr, FnArg, Ident, Item, ItemFn, ItemMod, LitInt, Meta, Pat,
    Result, ReturnType, Type, parse_quote,
};

use crate::{collection, data, migration, symbol};

/// The cap that stands for a first run, however many units the chain gives one.
const FIRST_RUN: u64 = 0;

pub(crate) fn expand(option: Option<Ident>, mut module: ItemMod) -> Result<TokenStream> {
    if let Some(other) = option.as_ref().filter(|&option| option != "callable") {
        return Err(Error::new_spanned(other, "expected `callable`, or nothing"));
    }
    let mut beside = collection::items_beside(&module);
    let Some((_, items)) = &mut module.content else {
        return Err(Error::new_spanned(module, "write the module's items here, in braces"));
    };
    let (mut methods, mut events) = (Vec::new(), Vec::new());
    for item in items.iter_mut() {
        let attributes = match item {
            Item::Fn(function) => {
                methods.extend(Method::take_from(function)?);
                continue;
            }
            Item::Struct(item) => &mut item.attrs,
            Item::Enum(item) => &mut item.attrs,
            _ => continue,
        };
        if take_mark(attributes, &["event"]).is_some() {
            let event: DeriveInput = syn::parse2(item.to_token_stream())?;
            *item = Item::Verbatim(expand_event(&event)?);
            let name = &event.ident;
            events.push(data::named(name, &data::shape_of(&parse_quote!(#name))));
        }
    }
    let mut records = collection::records(&mut beside);
    for method in methods.iter().filter(|method| method.kind == "migration") {
        records.extend(migration::record_reads(&method.name, items, &mut beside));
    }
    check_openness(option.as_ref(), &methods)?;
    items.extend(methods.iter().map(|method| Item::Verbatim(method.export(option.is_some()))));
    items.extend(caps_section(&methods));
    if option.is_some() {
        items.push(section("marrowgate.callable", &[1]));
    }
    collection::mark_all(items);
    let methods = methods.iter().map(Method::description);
    items.push(parse_quote! {
        const _: () = {
            use ::marrowgate_sdk::interface::Interface;
            const INTERFACE: Interface = Interface { methods: &[#(#methods),*], events: &[#(#events),*] };
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "marrowgate.interface"))]
            #[allow(dead_code)]
            static SECTION: [u8; INTERFACE.json_len()] = INTERFACE.json();
        };
    });
    Ok(quote!(#module #records))
}

/// Only a `callable` contract has open methods, and it has at least one, and no long one.
fn check_openness(callable: Option<&Ident>, methods: &[Method]) -> Result<()> {
    let open = methods.iter().find(|method| method.is_open);
    let long = methods.iter().find(|method| method.is_marked_long);
    let (place, why) = match (callable, open, long) {
        (None, Some(open), _) => (
            &open.name,
            "only a contract that is marked `#[contract(callable)]` can have `open` methods",
        ),
        (Some(_), _, Some(long)) => {
            (&long.name, "a callable contract never locks, so none of its methods can be `long`")
        }
        (Some(callable), None, _) => {
            (callable, "write `#[call(open)]` on each method that other contracts may call")
        }
        _ => return Ok(()),
    };
    Err(Error::new_spanned(place, why))
}

/// The section that tells the ledger how many units each capped method may use.
fn caps_section(methods: &[Method]) -> Option<Item> {
    let mut bytes = Vec::new();
    for method in methods {
        let (Some(units), name) = (method.cap, method.name.unraw().to_string()) else { continue };
        // No transaction can name a method whose name is longer.
        let Ok(length) = u8::try_from(name.len()) else { continue };
        bytes.extend(units.to_le_bytes().into_iter().chain([length]).chain(name.into_bytes()));
    }
    (!bytes.is_empty()).then(|| section("marrowgate.caps", &bytes))
}

fn section(name: &str, bytes: &[u8]) -> Item {
    let length = bytes.len();
    parse_quote! {
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = #name))]
            #[allow(dead_code)]
            static SECTION: [u8; #length] = [#(#bytes),*];
        };
    }
}

fn take_mark(attributes: &mut Vec<Attribute>, marks: &[&str]) -> Option<Attribute> {
    let is_mark = |attribute: &Attribute| marks.iter().any(|mark| attribute.path().is_ident(mark));
    attributes.iter().position(is_mark).map(|index| attributes.remove(index))
}

fn expand_event(event: &DeriveInput) -> Result<TokenStream> {
    let (name, text) = (&event.ident, event.ident.unraw().to_string());
    let data = data::expand(event)?;
    Ok(quote! {
        #data
        impl ::marrowgate_sdk::Event for #name {
            const NAME: &'static str = #text;
        }
    })
}

struct Method {
    name: Ident,
    /// What the interface calls it.
    kind: &'static str,
    /// What runs before the input is decoded.
    checks: TokenStream,
    max_input: Expr,
    /// The most units that anyone but the deployer may use in it.
    cap: Option<u64>,
    is_marked_long: bool,
    /// Whether other contracts may call it.
    is_open: bool,
    inputs: Vec<(Ident, Type)>,
    output: Type,
}

impl Method {
    /// Removes the function's mark, if it has one.
    fn take_from(function: &mut ItemFn) -> Result<Option<Self>> {
        let Some(mark) = take_mark(&mut function.attrs, &["call", "view", "init", "migrate"])
        else {
            return Ok(None);
        };
        let signature = &function.sig;
        let mut method = Self {
            name: signature.ident.clone(),
            kind: match mark.path() {
                path if path.is_ident("view") => "view",
                path if path.is_ident("migrate") => "migration",
                _ => "call",
            },
            checks: TokenStream::new(),
            max_input: parse_quote!(usize::MAX),
            cap: None,
            is_marked_long: false,
            is_open: false,
            inputs: signature.inputs.iter().map(argument).collect::<Result<_>>()?,
            output: match &signature.output {
                ReturnType::Default => parse_quote!(()),
                ReturnType::Type(_, ty) => (**ty).clone(),
            },
        };
        method.read_options(&mark)?;
        Ok(Some(method))
    }

    fn read_options(&mut self, mark: &Attribute) -> Result<()> {
        if self.kind != "call" {
            self.checks = match self.kind {
                "view" => quote!(::marrowgate_sdk::entry::require_view();),
                _ => quote!(::marrowgate_sdk::entry::require_upgrade();),
            };
            return mark.meta.require_path_only().map(drop);
        }
        if mark.path().is_ident("init") {
            self.checks = quote!(::marrowgate_sdk::entry::require_first_init(););
        }
        let (mut payable, mut may_be_long) = (false, mark.path().is_ident("init"));
        if !matches!(mark.meta, Meta::Path(_)) {
            mark.parse_nested_meta(|option| {
                if option.path.is_ident("guard") {
                    let guard: Expr = option.value()?.parse()?;
                    // A guard that returned `false` instead of failing would guard nothing.
                    self.checks.extend(quote!(let () = #guard();));
                    may_be_long = true;
                } else if option.path.is_ident("max_input") {
                    self.max_input = option.value()?.parse()?;
                } else if option.path.is_ident("payable") {
                    payable = true;
                } else if option.path.is_ident("open") {
                    self.is_open = true;
                } else if option.path.is_ident("long") {
                    (may_be_long, self.is_marked_long) = (true, true);
                } else if option.path.is_ident("max_units") {
                    let units: NonZeroU64 = option.value()?.parse::<LitInt>()?.base10_parse()?;
                    self.cap = Some(units.get());
                } else {
                    return Err(option.error(
                        "expected `guard`, `long`, `max_input`, `max_units`, `open` or `payable`",
                    ));
                }
                Ok(())
            })?;
        }
        self.cap = self.cap.or((!may_be_long).then_some(FIRST_RUN));
        if !payable {
            self.checks.extend(quote!(::marrowgate_sdk::entry::refuse_value();));
        }
        Ok(())
    }

    fn export(&self, is_callable: bool) -> TokenStream {
        let Self { name, checks, max_input, .. } = self;
        let is_closed = is_callable && self.kind == "call" && !self.is_open;
        let closing = is_closed.then(|| quote!(::marrowgate_sdk::entry::refuse_contracts();));
        let text = symbol::of_method(&name.unraw().to_string());
        // Nested pairs encode as their parts in order, however many there are.
        let mut pattern = quote!(());
        let mut arguments = Vec::new();
        for index in 0..self.inputs.len() {
            let argument = quote::format_ident!("__argument_{index}");
            pattern = quote!((#pattern, #argument));
            arguments.push(argument);
        }
        // The linker's own symbols, such as `memcpy`, share a name space with exports, so a native
        // build, which only checks the code, exports nothing.
        quote! {
            const _: () = {
                #[cfg_attr(target_arch = "wasm32", unsafe(export_name = #text))]
                #[allow(dead_code)]
                extern "C" fn __export() {
                    ::marrowgate_sdk::entry::begin();
                    #closing
                    #checks
                    let #pattern = ::marrowgate_sdk::entry::read_input(#max_input);
                    ::marrowgate_sdk::entry::write_output(&#name(#(#arguments),*));
                }
            };
        }
    }

    fn description(&self) -> TokenStream {
        let (name, kind) = (self.name.unraw().to_string(), self.kind);
        let inputs = self.inputs.iter().map(|(name, ty)| data::named(name, &data::shape_of(ty)));
        let output = data::shape_of(&self.output);
        quote! {
            ::marrowgate_sdk::interface::Method {
                name: #name, kind: #kind, inputs: &[#(#inputs),*], output: #output,
            }
        }
    }
}

fn argument(argument: &FnArg) -> Result<(Ident, Type)> {
    if let FnArg::Typed(typed) = argument
        && let Pat::Ident(pattern) = &*typed.pat
    {
        return Ok((pattern.ident.clone(), (*typed.ty).clone()));
    }
    Err(Error::new_spanned(argument, "write `name: Type`, since JSON passes arguments by name"))
}

//! A record for each collection, by which the devkit finds two with one prefix.
//!
//! The SDK's `storage/record.rs` says what a record holds, and why a collection that is missed here
//! is refused.

use std::collections::BTreeSet;

use proc_macro2::TokenStream;
use quote::quote;
use syn::{
    Attribute, Error, Expr, Ident, Item, ItemConst, ItemMod, ItemStatic, Result, parse_quote,
};

/// The parts of a `const` or a `static`.
struct Declaration<'a> {
    attributes: &'a [Attribute],
    name: &'a Ident,
    value: &'a mut Expr,
}

impl<'a> Declaration<'a> {
    fn of(item: &'a mut Item) -> Option<Self> {
        match item {
            Item::Const(ItemConst { attrs, ident, expr, .. })
            | Item::Static(ItemStatic { attrs, ident, expr, .. }) => {
                Some(Self { attributes: attrs, name: ident, value: expr })
            }
            _ => None,
        }
    }

    /// Whether its value is written `Map::new(…)` or `Value::new(…)`, with no `#[collection]`.
    fn is_bare_collection(&self) -> bool {
        self.is_new(["Map", "Value"]) && !has_mark(self.attributes, "collection")
    }

    fn is_new(&self, types: [&str; 2]) -> bool {
        let Expr::Call(call) = &*self.value else { return false };
        let Expr::Path(function) = &*call.func else { return false };
        let mut names = function.path.segments.iter().rev().map(|it| &it.ident);
        names.next().is_some_and(|it| it == "new")
            && names.next().is_some_and(|it| types.iter().any(|ty| it == ty))
    }

    fn record(&self) -> TokenStream {
        self.record_with(TokenStream::new())
    }

    fn record_with(&self, more: TokenStream) -> TokenStream {
        let conditions = self.attributes.iter().filter(|it| it.path().is_ident("cfg"));
        let name = self.name;
        quote!(#(#conditions)* ::marrowgate_sdk::__record!(#name #more);)
    }

    fn untag_and_record(self) -> TokenStream {
        let value = &*self.value;
        *self.value = parse_quote!((#value).untagged());
        self.record()
    }
}

/// `#[collection]`
pub(crate) fn expand(mut item: Item) -> Result<TokenStream> {
    let Some(declaration) = Declaration::of(&mut item) else {
        return Err(Error::new_spanned(item, "expected a `const` that is a `Map` or a `Value`"));
    };
    let record = declaration.untag_and_record();
    Ok(quote!(#item #record))
}

/// Treats each bare collection among a contract's items as if it had `#[collection]`.
pub(crate) fn mark_all(items: &mut Vec<Item>) {
    let bare = items.iter_mut().filter_map(Declaration::of).filter(Declaration::is_bare_collection);
    let records: TokenStream = bare.map(Declaration::untag_and_record).collect();
    items.push(Item::Verbatim(quote!(#records ::marrowgate_sdk::__record!();)));
}

/// The items beside a contract's module, at the top level of its file.
///
/// A macro is given only its own item, so this reads the file. Where that fails, there are none.
pub(crate) fn items_beside(contract: &ItemMod) -> Vec<Item> {
    let source = contract.ident.span().unwrap().local_file().map(std::fs::read_to_string);
    let file = source.and_then(|source| syn::parse_file(&source.ok()?).ok());
    let items = file.map(|file| file.items).unwrap_or_default();
    let is_contract = |item: &Item| matches!(item, Item::Mod(it) if it.ident == contract.ident && has_mark(&it.attrs, "contract"));
    if items.iter().any(is_contract) { items } else { Vec::new() }
}

/// The records of the bare collections among these.
pub(crate) fn records(items: &mut [Item]) -> TokenStream {
    let bare = items.iter_mut().filter_map(Declaration::of).filter(Declaration::is_bare_collection);
    bare.map(|declaration| declaration.record()).collect()
}

/// Records that a `migration` reads the foreign collections among `items` that are `named`.
pub(crate) fn records_of_reads<'a>(
    items: impl Iterator<Item = &'a mut Item>,
    named: &BTreeSet<String>,
    migration: &str,
) -> TokenStream {
    let foreign =
        items.filter_map(Declaration::of).filter(|it| it.is_new(["ForeignMap", "ForeignValue"]));
    let read = foreign.filter(|it| named.contains(&it.name.to_string()));
    read.map(|it| it.record_with(quote!(read by #migration))).collect()
}

fn has_mark(attributes: &[Attribute], mark: &str) -> bool {
    attributes.iter().any(|it| it.path().segments.last().is_some_and(|last| last.ident == mark))
}

//! A record of each old collection that a migration reads, by which an upgrade accounts for it.
//!
//! A migration reads the `ForeignMap`s and `ForeignValue`s that it names, itself or through other
//! functions of its file. One that is missed here only makes the upgrade ask.

use std::collections::BTreeSet;

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::ext::IdentExt;
use syn::{Ident, Item, Stmt};

use crate::collection::records_of_reads;

/// Adds the records of the migration `name` to the contract's `items`, and returns those for the
/// items `beside` its module.
pub(crate) fn record_reads(
    name: &Ident,
    items: &mut Vec<Item>,
    beside: &mut [Item],
) -> TokenStream {
    let (mut named, text) = (BTreeSet::from([name.to_string()]), name.unraw().to_string());
    loop {
        let known = named.len();
        for item in items.iter().chain(&*beside) {
            if name_of(item).is_some_and(|it| named.contains(&it.to_string())) {
                add_names(item.to_token_stream(), &mut named);
            }
        }
        if named.len() == known {
            break;
        }
    }
    for item in items.iter_mut() {
        if let Item::Fn(function) = item
            && function.sig.ident == *name
        {
            let body = &mut function.block.stmts;
            let local = body.iter_mut().filter_map(|it| match it {
                Stmt::Item(item) => Some(item),
                _ => None,
            });
            let records = records_of_reads(local, &named, &text);
            body.insert(0, Stmt::Item(Item::Verbatim(records)));
        }
    }
    let records = records_of_reads(items.iter_mut(), &named, &text);
    items.push(Item::Verbatim(records));
    records_of_reads(beside.iter_mut(), &named, &text)
}

fn name_of(item: &Item) -> Option<&Ident> {
    match item {
        Item::Fn(function) => Some(&function.sig.ident),
        _ => None,
    }
}

fn add_names(tokens: TokenStream, names: &mut BTreeSet<String>) {
    for token in tokens {
        match token {
            TokenTree::Ident(name) => _ = names.insert(name.to_string()),
            TokenTree::Group(group) => add_names(group.stream(), names),
            _ => {}
        }
    }
}

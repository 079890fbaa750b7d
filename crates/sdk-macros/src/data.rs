//! `#[data]`: the encoding of a type, and its description in the interface.

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Attribute, Data, DeriveInput, Error, Fields, Ident, Result, Type, parse_quote};

/// The attributes that can change the encoding of a field or a variant.
const ON_A_PART: &[&str] = &["borsh", "cfg", "cfg_attr"];

pub(crate) fn expand(item: &DeriveInput) -> Result<TokenStream> {
    refuse(&item.attrs, &["borsh"])?;
    let shape = match &item.data {
        Data::Struct(data) => shape_of_fields(&data.fields)?,
        Data::Enum(data) => {
            let mut variants = Vec::new();
            for variant in &data.variants {
                refuse(&variant.attrs, ON_A_PART)?;
                if let Some((_, number)) = &variant.discriminant {
                    return Err(Error::new_spanned(number, "remove it: variants count from 0"));
                }
                variants.push(named(&variant.ident, &shape_of_fields(&variant.fields)?));
            }
            quote!(::marrowgate_sdk::interface::Shape::Enum(&[#(#variants),*]))
        }
        Data::Union(_) => return Err(Error::new_spanned(item, "a union has no encoding")),
    };
    let mut generics = item.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::marrowgate_sdk::interface::Describe));
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();
    let name = &item.ident;
    Ok(quote! {
        #[derive(Debug, Clone, PartialEq, Eq)]
        #[derive(::marrowgate_sdk::borsh::BorshSerialize, ::marrowgate_sdk::borsh::BorshDeserialize)]
        #[borsh(crate = "::marrowgate_sdk::borsh")]
        #item

        impl #parameters ::marrowgate_sdk::interface::Describe for #name #arguments #bounds {
            const SHAPE: ::marrowgate_sdk::interface::Shape = #shape;
        }
    })
}

/// The compiler works out the shape, so aliases and types from other crates need no parsing.
pub(crate) fn shape_of(ty: &Type) -> TokenStream {
    quote!(<#ty as ::marrowgate_sdk::interface::Describe>::SHAPE)
}

pub(crate) fn named(name: &Ident, shape: &TokenStream) -> TokenStream {
    let name = name.unraw().to_string();
    quote!((#name, #shape))
}

/// The interface is made from the item as written. What changes the encoding behind it would turn
/// JSON into another value than the one meant.
fn refuse(attributes: &[Attribute], names: &[&str]) -> Result<()> {
    let changes = |it: &&Attribute| names.iter().any(|name| it.path().is_ident(name));
    attributes.iter().find(changes).map_or(Ok(()), |attribute| {
        Err(Error::new_spanned(attribute, "remove it: the interface could not describe its effect"))
    })
}

fn shape_of_fields(fields: &Fields) -> Result<TokenStream> {
    fields.iter().try_for_each(|field| refuse(&field.attrs, ON_A_PART))?;
    let shapes = fields.iter().map(|field| match &field.ident {
        Some(name) => named(name, &shape_of(&field.ty)),
        None => shape_of(&field.ty),
    });
    Ok(match fields {
        Fields::Unit => shape_of(&parse_quote!(())),
        Fields::Named(_) => quote!(::marrowgate_sdk::interface::Shape::Struct(&[#(#shapes),*])),
        Fields::Unnamed(_) if fields.len() == 1 => quote!(#(#shapes)*),
        Fields::Unnamed(_) => quote!(::marrowgate_sdk::interface::Shape::Tuple(&[#(#shapes),*])),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_type_whose_encoding_could_differ_from_its_description_is_refused() {
        let accepts = |item| expand(&syn::parse_str(item).unwrap()).is_ok();
        assert!(accepts("#[derive(Copy)] enum Vote { #[doc = \"\"] Yes, No(u8) }"));
        for item in [
            "#[borsh(use_discriminant = true)] enum Vote { Yes, No }",
            "enum Vote { Yes = 1, No = 0 }",
            "enum Vote { #[cfg(test)] Maybe, Yes, No }",
            "enum Vote { Yes(#[borsh(skip)] u8) }",
            "struct Pay { #[cfg(test)] note: u8, sum: u8 }",
            "struct Pay { #[cfg_attr(test, borsh(skip))] sum: u8 }",
        ] {
            assert!(!accepts(item), "{item}");
        }
    }
}

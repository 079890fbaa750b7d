//! Keeps of a module's custom sections only those that nodes read, and readable names of its functions.
//! The collections' records go too, once they have been checked.
//!
//! Every call pays for the module's size, and a failure's stack shows the names as they are here.

use marrowgate_ledger::collections::{ANCHOR, SECTION as RECORDS};
use wasm_encoder::{ExportKind, ExportSection, Module, NameMap, NameSection, RawSection};
use wasmparser::{
    ExportSectionReader, ExternalKind, KnownCustom, Name, NameSectionReader, Parser, Payload,
    Result,
};

/// The interface, and what a module declares to the ledger.
const OUR_SECTIONS: &str = "marrowgate.";

/// What `#[contract]` puts before the name of a method that the linker must not take for its own.
const HIDDEN: &str = "marrowgate.method ";

/// A method of a module from plain `cargo build` that cannot be called, since only [`build`](crate::build)
/// gives it its name.
pub fn hidden_method(wasm: &[u8]) -> Option<&str> {
    Parser::new(0).parse_all(wasm).map_while(Result::ok).find_map(|payload| match payload {
        Payload::ExportSection(exports) => {
            exports.into_iter().map_while(Result::ok).find_map(|it| it.name.strip_prefix(HIDDEN))
        }
        _ => None,
    })
}

pub(crate) fn tidy(wasm: &[u8]) -> Result<Vec<u8>> {
    let mut module = Module::new();
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::CustomSection(custom) if custom.name() == RECORDS => {}
            Payload::ExportSection(exports) => _ = module.section(&without_anchors(exports)?),
            Payload::CustomSection(custom) if !custom.name().starts_with(OUR_SECTIONS) => {
                if let KnownCustom::Name(names) = custom.as_known() {
                    module.section(&readable(names)?);
                }
            }
            other => {
                if let Some((id, range)) = other.as_section() {
                    let data = &wasm[range.start as usize..range.end as usize];
                    module.section(&RawSection { id, data });
                }
            }
        }
    }
    Ok(module.finish())
}

fn without_anchors(exports: ExportSectionReader<'_>) -> Result<ExportSection> {
    let mut kept = ExportSection::new();
    for export in exports {
        let export = export?;
        let kind = match export.kind {
            ExternalKind::Func if export.name.starts_with(ANCHOR) => continue,
            ExternalKind::Func | ExternalKind::FuncExact => ExportKind::Func,
            ExternalKind::Table => ExportKind::Table,
            ExternalKind::Memory => ExportKind::Memory,
            ExternalKind::Global => ExportKind::Global,
            ExternalKind::Tag => ExportKind::Tag,
        };
        kept.export(export.name.strip_prefix(HIDDEN).unwrap_or(export.name), kind, export.index);
    }
    Ok(kept)
}

fn readable(names: NameSectionReader<'_>) -> Result<NameSection> {
    let mut functions = NameMap::new();
    for names in names {
        let Name::Function(names) = names? else { continue };
        for naming in names {
            let naming = naming?;
            functions.append(naming.index, &format!("{:#}", rustc_demangle::demangle(naming.name)));
        }
    }
    let mut section = NameSection::new();
    section.functions(&functions);
    Ok(section)
}

#[cfg(test)]
mod tests {
    use marrowgate_abi::SECTION;

    use super::*;

    #[test]
    fn names_become_readable_and_only_the_interface_stays_beside_them() {
        let module = |function: &str, extra: &str| {
            let interface = format!(r#"(@custom "{SECTION}" (before func) "{{}}")"#);
            wat::parse_str(format!("(module {interface} (type (func)) (func {function}) {extra})"))
                .unwrap()
        };
        let mangled = "$_ZN5gifts4give17h0123456789abcdefE (local $each i32)";
        let tidied = tidy(&module(mangled, r#"(@custom ".debug_info" "bytes")"#)).unwrap();
        assert_eq!(tidied, module("$gifts::give (local i32)", ""));
    }
}

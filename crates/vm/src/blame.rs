//! Finds the function for which a module was refused, so that its author need not read offsets.

use wasmparser::{KnownCustom, Name, Operator, Parser, Payload, TypeRef};

use crate::error::LoadError;
use crate::limits::MAX_NAME_BYTES;

impl LoadError {
    /// The name or the number of the function in `wasm` that has what was refused, or that is the
    /// first to call a refused import.
    pub fn function(&self, wasm: &[u8]) -> Option<String> {
        let (mut functions, mut refused_import, mut blamed) = (0, None, None);
        for payload in Parser::new(0).parse_all(wasm).map_while(Result::ok) {
            match payload {
                Payload::ImportSection(section) => {
                    let imports = section.into_imports().map_while(Result::ok);
                    for import in imports.filter(|it| matches!(it.ty, TypeRef::Func(_))) {
                        if matches!(self, Self::UnknownImport { name, .. } if name == import.name) {
                            refused_import = Some(functions);
                        }
                        functions += 1;
                    }
                }
                Payload::CodeSectionEntry(body) if blamed.is_none() => {
                    let calls = |function_index| {
                        let mut operators =
                            body.get_operators_reader().into_iter().flatten().map_while(Result::ok);
                        operators.any(|it| it == Operator::Call { function_index })
                    };
                    let has_it = self.offset().is_some_and(|offset| body.range().contains(&offset));
                    blamed = (has_it || refused_import.is_some_and(calls)).then_some(functions);
                    functions += 1;
                }
                Payload::CustomSection(section) => {
                    if let KnownCustom::Name(names) = section.as_known()
                        && let Some(name) = blamed.and_then(|function| name_of(names, function))
                    {
                        return Some(name);
                    }
                }
                _ => {}
            }
        }
        blamed.map(|function| function.to_string())
    }

    fn offset(&self) -> Option<u64> {
        match *self {
            Self::Float { offset }
            | Self::Simd { offset }
            | Self::Unsupported { offset, .. }
            | Self::Invalid { offset, .. } => Some(offset),
            _ => None,
        }
    }
}

fn name_of(names: wasmparser::NameSectionReader<'_>, function: u32) -> Option<String> {
    let functions = names.map_while(Result::ok).find_map(|names| match names {
        Name::Function(functions) => Some(functions),
        _ => None,
    })?;
    let naming = functions.into_iter().map_while(Result::ok).find(|it| it.index == function)?;
    Some(naming.name.escape_debug().take(MAX_NAME_BYTES).collect())
}

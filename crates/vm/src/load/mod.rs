//! Reads a Wasm binary into a module's parts.
//!
//! `wasmparser` validates each section before it is read here, so indexes are in range. The work
//! is linear in the size of the binary, whatever it holds.

mod float;
mod function;
mod operator;
mod segment;

use std::collections::BTreeMap;

use wasmparser::{
    ConstExpr, CustomSectionReader, ExternalKind, FuncType, FuncValidatorAllocations, KnownCustom,
    MemoryType, Name, Operator, Parser, Payload, TableType, TypeRef, ValType, ValidPayload,
    Validator,
};

use crate::code::{Body, Function, Instruction};
use crate::error::LoadError;
use crate::fast::Fused;
use crate::host::Import;
use crate::image::Image;
use crate::limits::{
    Limits, MAX_MODULE_BYTES, MAX_MUTABLE_GLOBALS, MAX_NAME_BYTES, MAX_TABLE_ELEMENTS, MAX_TABLES,
    WASM_PAGE_BYTES, max_validated_values,
};
use crate::module::Parts;
use crate::price;

#[derive(Clone, Copy)]
enum Global {
    Constant(u64),
    /// Holds its index among the mutable ones.
    Mutable(u32),
}

#[derive(Default)]
struct Loader {
    parts: Parts,
    types: Vec<FuncType>,
    /// For each type, the index of the first that equals it.
    signatures: Vec<u32>,
    globals: Vec<Global>,
    validated_values: usize,
    has_floats: bool,
}

pub(crate) fn load(wasm: &[u8], limits: Limits, imports: &[Import]) -> Result<Parts, LoadError> {
    if wasm.len() > MAX_MODULE_BYTES {
        return Err(LoadError::TooLarge { bytes: wasm.len(), limit: MAX_MODULE_BYTES });
    }
    let mut loader = Loader { has_floats: limits.features.0.floats(), ..Loader::default() };
    loader.parts.wasm_bytes = wasm.len();
    let mut parser = Parser::new(0);
    parser.set_features(limits.features.0);
    let mut validator = Validator::new_with_features(limits.features.0);
    let mut allocations = FuncValidatorAllocations::default();
    for payload in parser.parse_all(wasm) {
        let payload = payload?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            let mut validator = function.into_validator(allocations);
            function::translate(&mut loader, &mut validator, &body)?;
            allocations = validator.into_allocations();
        } else {
            loader.section(payload, limits, imports)?;
        }
    }
    let mut parts = loader.parts;
    let elements = parts.tables.iter().map(Vec::len).sum();
    parts.start_price = price::start(wasm.len(), parts.image.wasm_pages(), elements);
    parts.code.sites.shrink_to_fit();
    parts.fused = Fused::new(&parts.code);
    Ok(parts)
}

impl Loader {
    fn section(
        &mut self,
        payload: Payload<'_>,
        limits: Limits,
        imports: &[Import],
    ) -> Result<(), LoadError> {
        match payload {
            Payload::TypeSection(types) => {
                let mut first = BTreeMap::new();
                for (index, ty) in (0..).zip(types.into_iter_err_on_gc_types()) {
                    let ty = ty?;
                    self.signatures.push(*first.entry(ty.clone()).or_insert(index));
                    self.types.push(ty);
                }
            }
            Payload::ImportSection(section) => {
                section.into_imports().try_for_each(|import| self.import(import?, imports))?;
            }
            Payload::FunctionSection(functions) => {
                for ty in functions {
                    // The code section fills in the body.
                    self.declare(ty?, Body::Wasm { entry: 0, slots: 0 });
                }
            }
            Payload::TableSection(tables) => {
                tables.into_iter().try_for_each(|table| self.table(table?.ty))?;
            }
            Payload::MemorySection(memories) => {
                memories.into_iter().try_for_each(|memory| self.memory(memory?, limits))?;
            }
            Payload::GlobalSection(globals) => {
                globals.into_iter().try_for_each(|global| self.global(&global?))?;
            }
            Payload::ExportSection(exports) => {
                for export in exports {
                    let export = export?;
                    if export.kind == ExternalKind::Func && self.is_defined(export.index) {
                        self.parts.exports.insert(export.name.into(), export.index);
                    }
                }
            }
            Payload::StartSection { func, range } if !self.is_defined(func) => {
                let reason = "an import as the start function".to_owned();
                return Err(LoadError::Unsupported { offset: range.start, reason });
            }
            Payload::StartSection { func, .. } => self.parts.start = Some(func),
            Payload::ElementSection(segments) => {
                segments.into_iter().try_for_each(|segment| self.element_segment(segment?))?;
            }
            Payload::DataSection(segments) => {
                segments.into_iter().try_for_each(|segment| self.data_segment(&segment?))?;
            }
            Payload::CustomSection(section) => self.custom_section(&section),
            _ => {}
        }
        Ok(())
    }

    /// An import has no site at which a call could wait, so no call can begin with one.
    fn is_defined(&self, function: u32) -> bool {
        matches!(self.parts.code.functions[function as usize].body, Body::Wasm { .. })
    }

    fn declare(&mut self, type_index: u32, body: Body) {
        let ty = &self.types[type_index as usize];
        self.parts.code.functions.push(Function {
            signature: self.signatures[type_index as usize],
            // Validation allows at most 1,000 of each.
            params: ty.params().len() as u16,
            results: ty.results().len() as u16,
            body,
        });
    }

    fn import(
        &mut self,
        import: wasmparser::Import<'_>,
        offered: &[Import],
    ) -> Result<(), LoadError> {
        let wasmparser::Import { module, name, ty } = import;
        let found = offered.iter().position(|it| it.module == module && it.name == name);
        let (Some(index), TypeRef::Func(type_index)) = (found, ty) else {
            let clip = |text: &str| text.chars().take(MAX_NAME_BYTES).collect();
            return Err(LoadError::UnknownImport { module: clip(module), name: clip(name) });
        };
        let Import { name, params, returns, .. } = offered[index];
        let results = u8::from(returns);
        let ty = &self.types[type_index as usize];
        let all_i32 = |types: &[ValType], count: u8| {
            types.len() == usize::from(count) && types.iter().all(|ty| *ty == ValType::I32)
        };
        if !all_i32(ty.params(), params) || !all_i32(ty.results(), results) {
            return Err(LoadError::ImportType { name, params, results });
        }
        self.declare(type_index, Body::Host(index as u32));
        self.parts.imported.insert(index);
        Ok(())
    }

    fn table(&mut self, ty: TableType) -> Result<(), LoadError> {
        let tables = &mut self.parts.tables;
        let elements = tables.iter().map(Vec::len).fold(ty.initial as usize, usize::saturating_add);
        LoadError::check(tables.len() + 1, MAX_TABLES, "tables")?;
        LoadError::check(elements, MAX_TABLE_ELEMENTS, "table elements")?;
        tables.push(vec![0; ty.initial as usize]);
        self.parts.table_maxima.push(ty.maximum.map_or(u32::MAX, |maximum| maximum as u32));
        Ok(())
    }

    fn memory(&mut self, ty: MemoryType, limits: Limits) -> Result<(), LoadError> {
        let allowed = u64::from(limits.max_wasm_pages());
        if ty.initial > allowed {
            let bytes = ty.initial * WASM_PAGE_BYTES as u64;
            return Err(LoadError::MemoryTooLarge { bytes, limit: limits.max_memory_bytes });
        }
        self.parts.image = Image::new(ty.initial as u32);
        let large = limits.large_memory_bytes.unwrap_or(0) / WASM_PAGE_BYTES as u32;
        // Validation keeps a maximum within 65,536 pages.
        let declared = ty.maximum.map_or(u32::MAX, |maximum| maximum as u32);
        self.parts.declared_wasm_pages = declared;
        self.parts.ordinary_wasm_pages = declared.min(limits.max_wasm_pages());
        self.parts.max_wasm_pages = declared.min(limits.max_wasm_pages().max(large));
        self.parts.has_large_memory = limits.large_memory_bytes.is_some();
        Ok(())
    }

    fn global(&mut self, global: &wasmparser::Global<'_>) -> Result<(), LoadError> {
        let value = self.constant(&global.init_expr)?;
        if global.ty.mutable {
            self.globals.push(Global::Mutable(self.parts.globals.len() as u32));
            self.parts.globals.push(value);
        } else {
            self.globals.push(Global::Constant(value));
        }
        LoadError::check(self.parts.globals.len(), MAX_MUTABLE_GLOBALS, "mutable globals")
    }

    fn constant(&self, expression: &ConstExpr<'_>) -> Result<u64, LoadError> {
        let mut stack = Vec::new();
        let mut reader = expression.get_operators_reader();
        loop {
            let (operator, offset) = reader.read_with_offset()?;
            let value = match (self.straight(&operator), &stack[..]) {
                (None, &[value]) if operator == Operator::End => return Ok(value),
                (Some(Instruction::Const(value)), _) => Some(value),
                (Some(Instruction::Binary(binary)), &[.., a, b]) => {
                    stack.truncate(stack.len() - 2);
                    binary.apply(a, b).ok()
                }
                _ => None,
            };
            stack.push(value.ok_or_else(|| unsupported(&operator, offset))?);
        }
    }

    fn custom_section(&mut self, section: &CustomSectionReader<'_>) {
        let sections = &mut self.parts.custom_sections;
        let entry = sections.entry(section.name().into()).and_modify(|known| known.1 = true);
        entry.or_insert_with(|| (section.data().into(), false));
        // A damaged custom section does not make a module invalid: names end where the damage is.
        let KnownCustom::Name(subsections) = section.as_known() else { return };
        for subsection in subsections.map_while(Result::ok) {
            let Name::Function(names) = subsection else { continue };
            for naming in names.into_iter().map_while(Result::ok) {
                if naming.name.len() <= MAX_NAME_BYTES {
                    self.parts.function_names.insert(naming.index, naming.name.into());
                }
            }
        }
    }

    /// Accounts for values that the validator is about to handle one by one.
    fn count_values(&mut self, values: usize) -> Result<(), LoadError> {
        self.validated_values += values;
        let limit = max_validated_values(self.parts.wasm_bytes);
        LoadError::check(self.validated_values, limit, "locals and passed values, for its size")
    }
}

/// The validator lets conversions from floats through in dead code, where they need no operand.
fn unsupported(operator: &Operator<'_>, offset: u64) -> LoadError {
    let reason = format!("{operator:?}");
    if reason.contains("F32") || reason.contains("F64") {
        return LoadError::Float { offset };
    }
    LoadError::Unsupported { offset, reason }
}

//! Checks a call against itself under other cuts, and against wasmi.

use std::convert::Infallible;

use borsh::BorshDeserialize;
use marrowgate_vm::{Module, Outcome, PAGE_BYTES, Trap};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{ExportKind, ExportSection, GlobalSection};
use wasmi::{CompilationMode, Engine, F32, F64, Instance, Store, TrapCode, Val, ValType};
use wasmparser::Parser;

use crate::driver::{Call, Ending};

/// A frozen state, as docs/internals/vm.md lays it out.
#[derive(Debug, PartialEq, Eq, BorshDeserialize, borsh::BorshSerialize)]
pub(crate) struct Frozen {
    pub(crate) version: u8,
    pub(crate) fuel_used: u64,
    pub(crate) offsets: Vec<u32>,
    pub(crate) values: Vec<u64>,
    pub(crate) globals: Vec<u64>,
    pub(crate) tables: Vec<Vec<u32>>,
    pub(crate) dropped: Vec<bool>,
    pub(crate) wasm_pages: u32,
}

/// Counts what its checks reached, so that a test can insist that they were not vacuous.
#[derive(Debug, Default)]
pub(crate) struct Oracle {
    /// The most fuel that a call gets after its start.
    limit: u64,
    /// The one argument of every call. Without it, arguments are random.
    pub(crate) argument: Option<u32>,
    /// The calls' limit of memory, if it is more than an ordinary one's.
    pub(crate) memory_bytes: u32,
    pub(crate) returned: u64,
    pub(crate) trapped: u64,
    pub(crate) endless: u64,
    thaws: u64,
}

impl Oracle {
    pub(crate) fn new(limit: u64) -> Self {
        Self { limit, ..Self::default() }
    }

    pub(crate) fn check(&mut self, wasm: &[u8], module: &Module, name: &str, rng: &mut ChaCha8Rng) {
        let mut config = wasmi::Config::default();
        config.compilation_mode(CompilationMode::Eager).set_max_recursion_depth(4096);
        let mut exporter = ExportGlobals::default();
        let mut exported = wasm_encoder::Module::new();
        exporter.parse_core_module(&mut exported, Parser::new(0), wasm).unwrap();
        let theirs = wasmi::Module::new(&Engine::new(&config), exported.finish()).unwrap();
        let ty = theirs.get_export(name).unwrap().func().unwrap().clone();
        let values: Vec<Val> = match self.argument {
            Some(argument) => vec![Val::I32(argument as i32)],
            None => ty.params().iter().map(|ty| argument(*ty, rng)).collect(),
        };
        let args: Vec<u64> = values.iter().map(bits).collect();

        let export = module.export(name).unwrap();
        let limit = module.start_price().0 + self.limit;
        let mut run = |steps: &[u64], allowance: u64| {
            let mut call = Call::new(module, export, &args);
            (call.memory_bytes, call.allowance) = (self.memory_bytes, allowance);
            let outcome = call.run(steps, limit);
            self.thaws += call.thaws;
            let ending = call.clone().ending(outcome);
            // Beginning another call makes the globals and tables that this one left visible.
            if ending.outcome != Outcome::OutOfFuel {
                call.machine.call_next(export, &args);
            }
            (ending, Frozen::deserialize(&mut &call.machine.freeze()[..]).unwrap())
        };
        let whole = run(&[limit], u64::MAX);
        assert_eq!(run(&[1], u64::MAX), whole, "frozen after every instruction");
        assert_eq!(run(&[limit], 1), whole, "frozen at every other page that it touches");
        for longest in [10, 100, 2000] {
            let steps: Vec<u64> = (0..16).map(|_| rng.random_range(1..=longest)).collect();
            let allowance = [2, 3, u64::MAX][rng.random_range(0..3)];
            assert_eq!(run(&steps, allowance), whole, "steps of {steps:?} and {allowance} pages");
        }

        match whole.0.outcome {
            // wasmi has other limits on the stack, and its own prices.
            Outcome::OutOfFuel | Outcome::Trapped(Trap::StackOverflow) => return self.endless += 1,
            Outcome::Returned(_) => self.returned += 1,
            _ => self.trapped += 1,
        }
        same_as_wasmi(&whole, &theirs, name, &values, &exporter.mutable);
    }
}

fn same_as_wasmi(
    (ending, state): &(Ending, Frozen),
    module: &wasmi::Module,
    name: &str,
    args: &[Val],
    globals: &[u32],
) {
    let mut store = Store::new(module.engine(), ());
    let instance = match Instance::new(&mut store, module, &[]) {
        Ok(instance) => instance,
        Err(error) => return assert_eq!(ending.outcome, trapped(&error)),
    };
    let memory = instance.exports(&store).find_map(|export| export.into_memory()).unwrap();
    let before = memory.data(&store).to_vec();
    let function = instance.get_func(&store, name).unwrap();
    let mut results = vec![Val::I32(0); function.ty(&store).results().len()];
    match (function.call(&mut store, args, &mut results), &ending.outcome) {
        (Ok(()), Outcome::Returned(ours)) => same_values(ours, &results),
        (Ok(()), ours) => panic!("wasmi returned, against {ours:?}"),
        (Err(error), ours) => assert_eq!(*ours, trapped(&error)),
    }
    assert_eq!(u64::from(state.wasm_pages), memory.size(&store));
    same_memory(ending, before, memory.data(&store));
    let global =
        |index| instance.get_global(&store, &format!("global {index}")).unwrap().get(&store);
    same_values(&state.globals, &globals.iter().map(global).collect::<Vec<_>>());
}

fn argument(ty: ValType, rng: &mut ChaCha8Rng) -> Val {
    let value = rng.random::<i64>() >> rng.random_range(0..64);
    match ty {
        ValType::I32 => Val::I32(value as i32),
        ValType::I64 => Val::I64(value),
        ValType::F32 => Val::F32(F32::from_bits(rng.random())),
        ValType::F64 => Val::F64(F64::from_bits(rng.random())),
        _ => Val::default_for_ty(ty),
    }
}

/// A reference is 1 if it is not null: wasmi does not say which function it names.
fn bits(value: &Val) -> u64 {
    match value {
        Val::I32(value) => (*value as u32).into(),
        Val::I64(value) => *value as u64,
        Val::F32(value) => value.to_bits().into(),
        Val::F64(value) => value.to_bits(),
        Val::FuncRef(reference) => (!reference.is_null()).into(),
        Val::ExternRef(reference) => (!reference.is_null()).into(),
        _ => panic!("unexpected {value:?}"),
    }
}

fn same_values(ours: &[u64], theirs: &[Val]) {
    assert_eq!(ours.len(), theirs.len());
    for (&ours, theirs) in ours.iter().zip(theirs) {
        let ours = if theirs.ty().is_ref() { ours.min(1) } else { ours };
        assert_eq!(ours, bits(theirs));
    }
}

/// The pages reported as dirty must account for every change that wasmi made.
fn same_memory(ours: &Ending, mut memory: Vec<u8>, theirs: &[u8]) {
    memory.resize(theirs.len(), 0);
    for (index, page) in &ours.pages {
        memory[*index as usize * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&page[..]);
    }
    assert!(memory == theirs, "the memories differ");
}

/// Exports every mutable global, so that wasmi shows it.
#[derive(Default)]
struct ExportGlobals {
    mutable: Vec<u32>,
}

impl Reencode for ExportGlobals {
    type Error = Infallible;

    fn parse_global(
        &mut self,
        globals: &mut GlobalSection,
        global: wasmparser::Global<'_>,
    ) -> Result<(), Error> {
        self.mutable.extend(global.ty.mutable.then_some(globals.len()));
        utils::parse_global(self, globals, global)
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Result<(), Error> {
        for &index in &self.mutable {
            exports.export(&format!("global {index}"), ExportKind::Global, index);
        }
        utils::parse_export_section(self, exports, section)
    }
}

fn trapped(error: &wasmi::Error) -> Outcome<u32> {
    Outcome::Trapped(match error.as_trap_code() {
        Some(TrapCode::UnreachableCodeReached) => Trap::Unreachable,
        Some(TrapCode::MemoryOutOfBounds) => Trap::MemoryOutOfBounds,
        Some(TrapCode::TableOutOfBounds) => Trap::TableOutOfBounds,
        Some(TrapCode::IndirectCallToNull) => Trap::NullFunction,
        Some(TrapCode::BadSignature) => Trap::WrongSignature,
        Some(TrapCode::IntegerDivisionByZero) => Trap::DivisionByZero,
        Some(TrapCode::IntegerOverflow) => Trap::IntegerOverflow,
        Some(TrapCode::BadConversionToInteger) => Trap::InvalidConversion,
        _ => panic!("wasmi failed: {error}"),
    })
}

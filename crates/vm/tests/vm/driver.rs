//! Runs calls the way a chain does: in steps, keeping only bytes from one step to the next.

use std::collections::BTreeMap;

use marrowgate_types::Fuel;
use marrowgate_vm::{
    Export, Features, Guest, Host, Import, Interrupt, Limits, LoadError, MAX_FROZEN_BYTES, Machine,
    Module, Outcome, Page, StackFrame,
};

pub(crate) const IMPORTS: &[Import] = &[
    // Records `len` bytes at `address`, and gives the number of records.
    Import { module: "test", name: "record", params: 2, returns: true },
    // Writes `len` bytes at `address`, counting up from the number of records.
    Import { module: "test", name: "write", params: 2, returns: false },
    Import { module: "test", name: "stop", params: 1, returns: false },
    Import { module: "test", name: "sum", params: 10, returns: true },
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Recorder(pub(crate) Vec<Vec<u8>>);

impl Host for Recorder {
    type Stop = u32;

    fn call(
        &mut self,
        import: usize,
        args: &[u32],
        guest: &mut Guest<'_>,
    ) -> Result<u32, Interrupt<u32>> {
        // Two charges, so that a step can end between them.
        guest.charge(Fuel(3))?;
        match (import, args) {
            (0, &[address, len]) => {
                let bytes = guest.read_vec(address, len)?;
                guest.charge(Fuel(u64::from(len) / 64 + 2))?;
                self.0.push(bytes);
                Ok(self.0.len() as u32)
            }
            (1, &[address, len]) => {
                let bytes: Vec<u8> =
                    (self.0.len()..).take(len as u16 as _).map(|n| n as u8).collect();
                guest.charge(Fuel(bytes.len() as u64 / 64 + 2))?;
                guest.write(address, &bytes)?;
                Ok(0)
            }
            (2, &[code]) => Err(Interrupt::Stop(code)),
            // Imports that a test adds to the list give their position among the added ones.
            (4.., _) => Ok(import as u32 - 4),
            _ => Ok(args.iter().fold(0, |sum, arg| sum.wrapping_add(*arg))),
        }
    }
}

/// Those of a chain with the default genesis.
pub(crate) const LIMITS: Limits = Limits {
    max_memory_bytes: 2 << 20,
    large_memory_bytes: Some(128 << 20),
    features: Features::WITH_FLOATS,
};

pub(crate) fn load(wasm: &[u8]) -> Result<Module, LoadError> {
    Module::load(wasm, &LIMITS, IMPORTS)
}

pub(crate) fn module(text: &str) -> Module {
    load(&wat::parse_str(text).unwrap()).unwrap()
}

pub(crate) type Saved = BTreeMap<u32, Box<Page>>;

/// Everything that can be seen of a call once it has ended, or has used all its fuel.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Ending {
    pub(crate) outcome: Outcome<u32>,
    pub(crate) fuel: u64,
    pub(crate) backtrace: Vec<StackFrame>,
    pub(crate) frozen: Option<Vec<u8>>,
    pub(crate) host: Recorder,
    pub(crate) pages: Saved,
}

#[derive(Clone)]
pub(crate) struct Call {
    module: Module,
    pub(crate) machine: Machine,
    pub(crate) pages: Saved,
    pub(crate) host: Recorder,
    pub(crate) thaws: u64,
    /// The call's limit of memory, if it is more than an ordinary one's.
    pub(crate) memory_bytes: u32,
    /// The pages that each step may touch.
    pub(crate) allowance: u64,
}

impl Call {
    pub(crate) fn new(module: &Module, export: Export, args: &[u64]) -> Self {
        let machine = Machine::start(module, export, args);
        let (pages, host) = Default::default();
        Self {
            module: module.clone(),
            machine,
            pages,
            host,
            thaws: 0,
            memory_bytes: 0,
            allowance: u64::MAX,
        }
    }

    /// A call of the export `main`.
    pub(crate) fn main(module: &Module, args: &[u64]) -> Self {
        Self::new(module, module.export("main").unwrap(), args)
    }

    /// Runs one step. If the call goes on, the machine is replaced by one thawed from its bytes.
    pub(crate) fn step(&mut self, fuel: u64) -> Outcome<u32> {
        let before = self.machine.fuel_used().0;
        self.machine.limit_memory(self.memory_bytes);
        self.machine.limit_pages(self.allowance);
        let outcome = self.machine.run(&mut self.host, &self.pages, Fuel(fuel)).unwrap();
        assert!(self.machine.fuel_used().0 - before <= fuel);
        if outcome == Outcome::OutOfFuel && self.machine.fuel_used().0 == before && self.thaws > 0 {
            // Nothing ran, and the machine is one that was thawed.
            return outcome;
        }
        let dirty = self.machine.dirty_pages().map(|(index, page)| (index, Box::new(*page)));
        self.pages.extend(dirty);
        if outcome == Outcome::OutOfFuel {
            let frozen = self.machine.freeze();
            assert!(frozen.len() <= MAX_FROZEN_BYTES);
            self.machine = Machine::thaw(&self.module, &frozen).unwrap();
            self.thaws += 1;
        }
        outcome
    }

    /// Runs steps of the given sizes, over and over, until the call ends or has been offered
    /// `limit` in all. What a step cannot use is offered again with the next, so steps of 1 freeze
    /// the call after every instruction.
    pub(crate) fn run(&mut self, steps: &[u64], limit: u64) -> Outcome<u32> {
        let (mut offered, limit) =
            (self.machine.fuel_used().0, self.machine.fuel_used().0.saturating_add(limit));
        for step in steps.iter().cycle() {
            offered = offered.saturating_add(*step).min(limit);
            let before = self.machine.fuel_used().0;
            let outcome = self.step(offered - before);
            let may_go_on = self.allowance != u64::MAX && self.machine.fuel_used().0 > before;
            if outcome != Outcome::OutOfFuel || offered == limit && !may_go_on {
                return outcome;
            }
        }
        panic!("no steps")
    }

    pub(crate) fn finish(mut self, steps: &[u64], limit: u64) -> Ending {
        let outcome = self.run(steps, limit);
        self.ending(outcome)
    }

    pub(crate) fn uncut(self) -> Ending {
        self.finish(&[u64::MAX], u64::MAX)
    }

    pub(crate) fn ending(self, outcome: Outcome<u32>) -> Ending {
        Ending {
            frozen: (outcome == Outcome::OutOfFuel).then(|| self.machine.freeze()),
            outcome,
            fuel: self.machine.fuel_used().0,
            backtrace: self.machine.backtrace().collect(),
            host: self.host,
            pages: self.pages,
        }
    }
}

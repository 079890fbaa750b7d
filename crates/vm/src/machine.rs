//! One call of one export, between its steps.
//!
//! Between steps a machine is always at a site, with every live value in its slot: the very state
//! that freezing writes down.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Fuel;

use crate::code::{Body, Function};
use crate::error::{Fault, Trap};
use crate::exact::{Stack, Step};
use crate::host::{Host, Interrupt, Meter};
use crate::limits::WASM_PAGE_BYTES;
use crate::memory::{Memory, Page, Pages, Source};
use crate::module::{Export, Module};

thread_local! {
    /// A step works on a large stack. Each thread keeps one, so a short call need not zero its own.
    static SPARE_STACK: Cell<Option<Box<Stack>>> = const { Cell::new(None) };
}

/// A call in progress.
#[derive(Clone)]
pub struct Machine {
    pub(crate) module: Module,
    pub(crate) instance: Instance,
    /// The frames that wait for a callee, outermost first.
    pub(crate) callers: Vec<Frame>,
    pub(crate) top: Frame,
    /// The live slots of all frames.
    pub(crate) values: Vec<u64>,
    /// Zero until the start price is paid.
    pub(crate) fuel_used: u64,
    pub(crate) last_step: Spent,
    pub(crate) ended: bool,
    /// The fuel that each site has used, once that has been asked for. It is not frozen.
    pub(crate) profile: Option<Vec<u64>>,
}

/// What a step's fuel went on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent {
    /// Instantiating the module.
    pub start: Fuel,
    /// The host's own prices, in the calls that returned.
    pub host: Fuel,
    /// All the rest.
    pub instructions: Fuel,
}

/// Everything but the stack that code can change.
#[derive(Clone)]
pub(crate) struct Instance {
    pub(crate) memory: Memory,
    pub(crate) globals: Vec<u64>,
    pub(crate) tables: Vec<Vec<u32>>,
    /// For each passive segment, whether it was dropped.
    pub(crate) dropped: Vec<bool>,
    /// The size to which this call's memory may grow. It is not frozen.
    pub(crate) max_wasm_pages: u32,
    /// Whether that size refused the last growth.
    pub(crate) lacks_memory: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Frame {
    /// Where it goes on.
    pub(crate) site: u32,
    /// The position of its first slot in the stack.
    pub(crate) base: u32,
}

/// How a step ended. After anything but `OutOfFuel`, so has the call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<S> {
    /// The export returned these values.
    Returned(Vec<u64>),
    /// The next operation does not fit the fuel left, or the pages that the step may touch. It was
    /// neither charged nor begun.
    OutOfFuel,
    /// The Wasm ended the call.
    Trapped(Trap),
    /// The host ended the call.
    Stopped(S),
}

/// One line of a backtrace.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StackFrame {
    /// The function's index in the module.
    pub function: u32,
    /// Its name, if the module's name section has one.
    pub name: Option<Arc<str>>,
    /// The position in the binary of the instruction that it has reached.
    pub offset: u32,
}

impl fmt::Display for StackFrame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            // No instruction lies there, so this line only names a contract.
            Some(name) if self.offset == 0 => write!(f, "{}", name.escape_debug()),
            Some(name) => write!(f, "{} at {:#x}", name.escape_debug(), self.offset),
            None => write!(f, "function {} at {:#x}", self.function, self.offset),
        }
    }
}

impl Machine {
    /// Prepares a call, and neither runs nor charges anything. Its first step pays the start price
    /// and runs the module's start function, if there is one, before the export.
    ///
    /// An `i32` argument must be zero-extended.
    ///
    /// # Panics
    /// If the export takes another number of arguments.
    pub fn start(module: &Module, export: Export, args: &[u64]) -> Self {
        let parts = &*module.0;
        let instance = Instance {
            memory: Memory::new(parts.image.wasm_pages()),
            globals: parts.globals.clone(),
            tables: parts.tables.clone(),
            dropped: vec![false; parts.passive_segments],
            max_wasm_pages: parts.ordinary_wasm_pages,
            lacks_memory: false,
        };
        let mut machine = Self {
            module: module.clone(),
            instance,
            callers: Vec::new(),
            top: Frame::default(),
            values: Vec::new(),
            fuel_used: 0,
            last_step: Spent::default(),
            ended: true,
            profile: None,
        };
        machine.call_next(export, args);
        if let Some(start) = parts.start {
            machine.callers.push(machine.top);
            machine.top = entry_frame(parts.code.functions[start as usize], args.len());
        }
        machine
    }

    /// Begins another call on the memory, globals and tables that the last one left, as a Wasm
    /// instance outside a chain would. Fuel goes on counting.
    ///
    /// # Panics
    /// If the last call has not ended, or the export takes another number of arguments.
    pub fn call_next(&mut self, export: Export, args: &[u64]) {
        assert!(self.ended, "the last call has not ended");
        assert_eq!(args.len(), export.params(), "wrong number of arguments");
        self.callers.clear();
        self.top = entry_frame(export.0, 0);
        self.values = args.to_vec();
        self.ended = false;
    }

    /// Runs one step of at most `fuel`. `pages` holds what was dirty at each earlier freeze.
    ///
    /// An error is a failure of this node, and leaves the machine unusable.
    ///
    /// # Panics
    /// If the call has ended.
    pub fn run<H: Host>(
        &mut self,
        host: &mut H,
        pages: &dyn Pages,
        fuel: Fuel,
    ) -> Result<Outcome<H::Stop>, Fault> {
        assert!(!self.ended, "the call has ended");
        let parts = &*self.module.0;
        let offered = fuel.0.min(MAX_FUEL - self.fuel_used);
        let mut meter = Meter { left: offered };
        let start = if self.fuel_used == 0 { parts.start_price } else { 0 };
        self.last_step = Spent::default();
        if meter.charge(start).is_err() {
            return Ok(Outcome::OutOfFuel);
        }

        let mut stack = SPARE_STACK.take().unwrap_or_else(new_stack);
        stack[..self.values.len()].copy_from_slice(&self.values);
        let mut step = Step {
            parts,
            source: &Source { saved: pages, image: &parts.image },
            instance: &mut self.instance,
            stack: &mut stack,
            callers: &mut self.callers,
            top: self.top,
            meter,
            host_fuel: 0,
            profile: self.profile.as_deref_mut(),
        };
        let result = step.run(host);
        self.top = step.top;
        let (used, host) = (offered - step.meter.left, step.host_fuel);
        self.fuel_used += used;
        self.last_step =
            Spent { start: Fuel(start), host: Fuel(host), instructions: Fuel(used - start - host) };
        self.ended = !matches!(result, Err(Interrupt::OutOfFuel));
        self.values.clear();
        if !self.ended {
            let height = parts.code.sites[self.top.site as usize].height;
            self.values.extend(&stack[..self.top.base as usize + usize::from(height)]);
        }
        let outcome = match result {
            Ok(()) => {
                let export = parts.code.functions[parts.code.function_at(self.top.site)];
                Ok(Outcome::Returned(stack[..export.results.into()].to_vec()))
            }
            Err(Interrupt::OutOfFuel) => Ok(Outcome::OutOfFuel),
            Err(Interrupt::Trap(trap)) => Ok(Outcome::Trapped(trap)),
            Err(Interrupt::Stop(stop)) => Ok(Outcome::Stopped(stop)),
            Err(Interrupt::Fault(fault)) => Err(fault),
        };
        SPARE_STACK.set(Some(stack));
        outcome
    }

    /// Lets the memory grow to `bytes`, if that is more than an ordinary call's and the module's
    /// [`crate::Limits`] allow it. Set the same after every thaw.
    pub fn limit_memory(&mut self, bytes: u32) {
        let allowed = (bytes / WASM_PAGE_BYTES as u32).min(self.module.0.max_wasm_pages);
        self.instance.max_wasm_pages = self.instance.max_wasm_pages.max(allowed);
    }

    /// The module that it runs.
    pub fn module(&self) -> &Module {
        &self.module
    }

    /// The size of the memory.
    pub fn memory_bytes(&self) -> u64 {
        u64::from(self.instance.memory.wasm_pages()) * WASM_PAGE_BYTES as u64
    }

    /// The call's limit of memory in bytes, if that refused the last growth that it tried.
    pub fn lacks_memory(&self) -> Option<u64> {
        let limit = u64::from(self.instance.max_wasm_pages) * WASM_PAGE_BYTES as u64;
        self.instance.lacks_memory.then_some(limit)
    }

    /// Once this many pages have been touched since the start or the thaw, a step ends before any
    /// load or store that needs another, and before any bulk instruction or call to the host.
    pub fn limit_pages(&mut self, allowance: u64) {
        self.instance.memory.allowance = allowance;
    }

    /// The pages that have been read or written since the start or the thaw.
    pub fn touched_pages(&self) -> u64 {
        self.instance.memory.resident
    }

    /// Whether they have reached the limit.
    pub fn is_out_of_pages(&self) -> bool {
        self.instance.memory.check_allowance().is_err()
    }

    /// Lets go of every page, as freezing and thawing would, and gives those that were written.
    pub fn unload_pages(&mut self) -> impl Iterator<Item = (u32, Box<Page>)> {
        self.instance.memory.unload()
    }

    /// The size of the stack that compiled code keeps in memory, if it has outgrown that.
    ///
    /// LLVM's linker puts that stack first, so that it grows down towards address 0, and keeps its
    /// pointer in the first global. A function that calls no other may go 128 bytes below the pointer.
    pub fn lacks_stack(&self) -> Option<u64> {
        let (&top, &pointer) = self.module.0.globals.first().zip(self.instance.globals.first())?;
        let is_a_stack = (1024..=self.memory_bytes()).contains(&top);
        (is_a_stack && (pointer as i32) < 128).then_some(top)
    }

    /// Counts fuel by function from now on, which makes the call several times slower.
    pub fn start_profile(&mut self) {
        self.profile = Some(vec![0; self.module.0.code.sites.len()]);
    }

    /// The fuel of each function's own instructions and calls to the host, the dearest first.
    pub fn profile(&self) -> Vec<(String, Fuel)> {
        let (parts, mut functions) = (&*self.module.0, BTreeMap::<u32, u64>::new());
        for (site, &fuel) in (0..).zip(self.profile.iter().flatten()).filter(|(_, fuel)| **fuel > 0)
        {
            *functions.entry(parts.code.function_at(site) as u32).or_default() += fuel;
        }
        let name = |function| match parts.function_names.get(&function) {
            Some(name) => name.to_string(),
            None => format!("function {function}"),
        };
        let mut all =
            Vec::from_iter(functions.into_iter().map(|(it, fuel)| (name(it), Fuel(fuel))));
        all.sort_by_key(|&(_, fuel)| Reverse(fuel));
        all
    }

    /// The price of every operation begun since the start, across thaws. One that trapped counts.
    pub fn fuel_used(&self) -> Fuel {
        Fuel(self.fuel_used)
    }

    /// The fuel of the last [`Machine::run`], by kind.
    pub fn last_step(&self) -> Spent {
        self.last_step
    }

    /// The pages written since the start or the thaw, in ascending order.
    pub fn dirty_pages(&self) -> impl Iterator<Item = (u32, &Page)> {
        self.instance.memory.dirty_pages()
    }

    /// The functions on the stack, innermost first.
    pub fn backtrace(&self) -> impl Iterator<Item = StackFrame> {
        let parts = &*self.module.0;
        let describe = move |frame: &Frame, is_caller: bool| {
            let function = parts.code.function_at(frame.site);
            let entry = entry_frame(parts.code.functions[function], 0).site;
            // A caller waits at the site after its call, unless it waits for the start function.
            let site = frame.site - u32::from(is_caller && frame.site != entry);
            StackFrame {
                function: function as u32,
                name: parts.function_names.get(&(function as u32)).cloned(),
                offset: parts.code.sites[site as usize].offset,
            }
        };
        let callers = self.callers.iter().rev().map(move |frame| describe(frame, true));
        [describe(&self.top, false)].into_iter().chain(callers)
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Machine").field("fuel_used", &self.fuel_used).finish_non_exhaustive()
    }
}

/// No call uses more, so sums and differences of fuel fit an `i64`.
pub(crate) const MAX_FUEL: u64 = 1 << 62;

fn entry_frame(function: Function, base: usize) -> Frame {
    let Body::Wasm { entry, .. } = function.body else {
        unreachable!("loading lets no call begin with an import")
    };
    Frame { site: entry, base: base as u32 }
}

fn new_stack() -> Box<Stack> {
    let values = vec![0; size_of::<Stack>() / size_of::<u64>()];
    values.try_into().expect("the length is a stack's")
}

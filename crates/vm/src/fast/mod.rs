//! A faster way to run the same code. Nothing here can be seen in a result or a frozen state.
//!
//! Sites are fused into *ops* that read and write slots directly, and each op calls the next.
//! Ops can be entered and left only at *entries*: sites where every live value is in its slot, as
//! the exact interpreter expects.
//!
//! A *trace* is the run of sites that execution falls through when it takes no branch. Fuel for
//! the rest of a trace is taken on entering it, and a branch that leaves it settles the
//! difference. When a trace does not fit the step, the exact interpreter takes over and finds the
//! instruction at which the step ends. It also takes over at a load or a store for which the step
//! has no pages left.

mod cursor;
mod fuse;
mod handler;
mod settle;
mod trace;

use std::cell::Cell;

use crate::code::Code;
use crate::error::Trap;
use crate::exact::{Step, WINDOW};
use crate::host::Interrupt;
use crate::limits::MAX_STACK_VALUES;
use crate::machine::{Frame, Instance};
use crate::memory::{AccessError, Source};
use crate::module::Parts;

/// The most fuel in a trace, and so about the most that a step spends in the exact interpreter
/// at each of its ends.
const MAX_TRACE: u16 = 256;

/// The most fuel that ops spend before they return. The optimiser turns their calls into jumps,
/// but the language does not promise it, so this bounds the native stack when it does not.
const SLICE: u64 = 1024;

type Slots = [Cell<u64>; WINDOW];

/// Runs the first of `ops`, given the frame, the last op's result and the fuel beyond this trace.
type Handler = for<'a> fn(&mut Run<'a>, &'a [Op], &'a Slots, u64, i64) -> Exit;

/// Its handler says which fields it reads.
#[derive(Clone, Copy)]
struct Op {
    handler: Handler,
    constant: u64,
    /// The op that a branch goes to, a memory offset, or an index.
    index: u32,
    /// The site that a branch goes to, or else the site that it stands for.
    site: u32,
    result: u16,
    a: u16,
    b: u16,
    /// What a taken branch costs beyond what is paid, or what is paid beyond this op.
    fuel: i16,
}

/// Where an op finds an operand.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Slot,
    /// In its slot too, but the last op's result is still in a register.
    Last,
    Constant,
}

#[derive(Clone, Copy)]
struct Start {
    /// The op for a site that is an entry.
    op: Option<std::num::NonZeroU32>,
    /// The price of the site and of the rest of its trace.
    rest: u16,
}

#[derive(Default)]
pub(crate) struct Fused {
    ops: Vec<Op>,
    /// One for each site.
    starts: Vec<Start>,
}

impl Fused {
    pub(crate) fn new(code: &Code) -> Self {
        fuse::fuse(code)
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        size_of_val(&self.ops[..]) + size_of_val(&self.starts[..])
    }

    /// Whether a site is an entry to a trace that `fuel` pays for, and that does something.
    #[inline]
    pub(crate) fn can_enter(&self, site: u32, fuel: u64) -> bool {
        let start = self.starts[site as usize];
        start.op.is_some() && (1..=fuel).contains(&start.rest.into())
    }
}

/// Why ops returned. Each leaves `Run::top` and `Run::fuel` exact.
#[derive(Clone, Copy)]
enum Exit {
    /// The next trace does not fit the slice.
    Paused,
    /// The next instruction is the exact interpreter's.
    Handover,
    Returned,
    /// The reason is in `Run::failure`.
    Failed,
    /// Fusing made an op that points nowhere. Handlers report it instead of panicking, because a
    /// call that returns would give each of them a stack frame.
    Broken,
}

enum Failure {
    Trap(Trap),
    Access(AccessError),
}

/// What ops share, apart from what they pass along in registers.
struct Run<'a> {
    ops: &'a [Op],
    starts: &'a [Start],
    parts: &'a Parts,
    source: &'a Source<'a>,
    instance: &'a mut Instance,
    stack: &'a [Cell<u64>; MAX_STACK_VALUES + WINDOW],
    callers: &'a mut Vec<Frame>,
    /// Its `site` is set only on exit.
    top: Frame,
    fuel: i64,
    /// The value of a store that takes the slow way.
    stored: u64,
    failure: Option<Failure>,
}

impl Step<'_> {
    /// Runs ops from an entry for as long as they can go on. Returns whether the call returned.
    pub(crate) fn run_fused<S>(&mut self) -> Result<bool, Interrupt<S>> {
        let fused = &self.parts.fused;
        let mut run = Run {
            ops: &fused.ops,
            starts: &fused.starts,
            parts: self.parts,
            source: self.source,
            instance: self.instance,
            stack: Cell::from_mut(self.stack).as_array_of_cells(),
            callers: self.callers,
            top: self.top,
            fuel: 0,
            stored: 0,
            failure: None,
        };
        let exit = loop {
            let slice = self.meter.left.min(SLICE);
            let exit = cursor::enter(&mut run, slice as i64);
            self.meter.left -= slice - run.fuel as u64;
            if !matches!(exit, Exit::Paused) || !fused.can_enter(run.top.site, self.meter.left) {
                break exit;
            }
        };
        self.top = run.top;
        match (exit, run.failure) {
            (Exit::Paused | Exit::Handover, _) => Ok(false),
            (Exit::Returned, _) => Ok(true),
            (Exit::Failed, Some(Failure::Trap(trap))) => Err(trap.into()),
            (Exit::Failed, Some(Failure::Access(AccessError::OutOfPages))) => {
                self.settle();
                Ok(false)
            }
            (Exit::Failed, Some(Failure::Access(error))) => Err(error.into()),
            (Exit::Failed | Exit::Broken, _) => unreachable!("an op points nowhere"),
        }
    }
}

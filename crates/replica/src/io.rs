//! What a part of the replica is lent while it runs: the clocks, and the way out.
//!
//! A part owns its state, and acts on the world only through an [`Io`].

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_types::{Committee, Committees, Epoch, Params, Slots, Timestamp};

use crate::limits::fill;
use crate::{Action, Halt, HeldBatch, Job, JobKind, Message, Now, Peer};

/// The replica's side of its driver: the time that came in, and the actions that wait to go out.
pub(crate) struct Port {
    /// The epoch of the next block, which the chain lends.
    pub(crate) epoch: Arc<Epoch>,
    /// Every committee that is known to have been decided. They may be ahead of the chain.
    pub(crate) committees: Committees,
    pub(crate) me: Peer,
    /// This node's own clocks at the last event.
    pub(crate) clocks: Now,
    /// The time that the producers keep, which decides slots and expiry.
    pub(crate) now: Timestamp,
    /// A clock for time-outs. It is the steady one without this node's pauses.
    pub(crate) uptime_ms: u64,
    /// The uptime by which the next pass is due.
    pub(crate) wake_ms: u64,
    pub(crate) pass_due: bool,
    pub(crate) halted: bool,
    pub(crate) actions: VecDeque<Action>,
}

impl Port {
    pub(crate) fn new(epoch: Arc<Epoch>, committees: Committees, me: Peer, clocks: Now) -> Self {
        let (now, actions) = (clocks.wall, VecDeque::new());
        Self {
            epoch,
            committees,
            me,
            clocks,
            now,
            uptime_ms: 0,
            wake_ms: 0,
            pass_due: true,
            halted: false,
            actions,
        }
    }

    pub(crate) fn io(&mut self) -> Io<'_> {
        Io {
            params: &self.epoch.params,
            slots: self.epoch.slots,
            roomiest: self.committees.roomiest(),
            committee: self.committees.latest(),
            committees: &self.committees,
            me: self.me,
            producers: self.committees.latest().size(),
            now: self.now,
            uptime_ms: self.uptime_ms,
            wake_ms: &mut self.wake_ms,
            pass_due: &mut self.pass_due,
            actions: (!self.halted).then_some(&mut self.actions),
        }
    }

    /// Drops what was to be done, and tells the driver to stop.
    pub(crate) fn halt(&mut self, halt: Halt) {
        if !std::mem::replace(&mut self.halted, true) {
            self.actions.clear();
            self.actions.push_back(Action::Halt(halt));
        }
    }
}

/// The size of a message of several batches.
pub(crate) const BUNDLE_BYTES: usize = 32 << 10;

pub(crate) struct Io<'a> {
    /// The parameters and the slots of the current epoch.
    pub(crate) params: &'a Params,
    pub(crate) slots: Slots,
    /// The parameters that allow the heaviest blocks, of any epoch.
    pub(crate) roomiest: &'a Params,
    /// The latest committee that is known.
    pub(crate) committee: &'a Committee,
    /// Those of every epoch that this node knows of.
    pub(crate) committees: &'a Committees,
    pub(crate) me: Peer,
    /// How many producers there are.
    pub(crate) producers: usize,
    /// The producers' time, which decides slots.
    pub(crate) now: Timestamp,
    /// The clock for time-outs.
    pub(crate) uptime_ms: u64,
    /// The uptime by which the next pass is due.
    wake_ms: &'a mut u64,
    pass_due: &'a mut bool,
    /// A node that has halted does nothing more.
    actions: Option<&'a mut VecDeque<Action>>,
}

impl Io<'_> {
    pub(crate) fn is_producer(&self) -> bool {
        self.me.producer().is_some()
    }

    /// Starts a job whose end nothing waits for.
    pub(crate) fn run_detached(
        &mut self,
        kind: JobKind,
        work: impl FnOnce() -> Result<(), Halt> + Send + 'static,
    ) {
        self.act(Action::Run(Job::new(kind, work)));
    }

    /// Asks for another pass at once, since something has changed that an earlier part acts on.
    pub(crate) fn pass_again(&mut self) {
        *self.pass_due = true;
    }

    pub(crate) fn act(&mut self, action: Action) {
        if let Some(actions) = &mut self.actions {
            actions.push_back(action);
        }
    }

    pub(crate) fn send(&mut self, to: Vec<Peer>, message: &Message) {
        if !to.is_empty() {
            self.act(Action::Send { to, packet: message.packet() });
        }
    }

    /// Sends batches in few messages, since each message costs its receiver more than a tiny batch does.
    pub(crate) fn send_in_bundles(&mut self, to: &[Peer], mut batches: &[HeldBatch]) {
        while !batches.is_empty() && !to.is_empty() {
            let bundle = fill(BUNDLE_BYTES, batches.iter().cloned(), HeldBatch::size_bytes);
            batches = &batches[bundle.len()..];
            self.send(to.to_vec(), &Message::Batches(bundle));
        }
    }

    /// Whether the uptime has reached `at_ms`. If not, there will be a pass when it does.
    pub(crate) fn reached(&mut self, at_ms: u64) -> bool {
        if at_ms > self.uptime_ms {
            *self.wake_ms = at_ms.min(*self.wake_ms);
        }
        at_ms <= self.uptime_ms
    }
}

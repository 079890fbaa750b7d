//! What a part of the replica is lent while it runs: the clocks, and the way out.
//!
//! A part owns its state and knows no other part. It acts only through an [`Io`].

use std::collections::VecDeque;

use marrowgate_types::{Params, Slots, Timestamp};

use crate::{Action, Message, Peer};

pub(crate) struct Io<'a> {
    /// The parameters and the slots of the current epoch.
    pub(crate) params: &'a Params,
    pub(crate) slots: Slots,
    pub(crate) me: Peer,
    /// How many producers there are.
    pub(crate) producers: usize,
    /// The producers' time, which decides slots.
    pub(crate) now: Timestamp,
    /// The clock for time-outs.
    pub(crate) uptime_ms: u64,
    /// The uptime by which the next pass is due.
    pub(crate) wake_ms: &'a mut u64,
    /// A node that has halted does nothing more.
    pub(crate) actions: Option<&'a mut VecDeque<Action>>,
}

impl Io<'_> {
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

    /// Whether the uptime has reached `at_ms`. If not, there will be a pass when it does.
    pub(crate) fn reached(&mut self, at_ms: u64) -> bool {
        if at_ms > self.uptime_ms {
            *self.wake_ms = at_ms.min(*self.wake_ms);
        }
        at_ms <= self.uptime_ms
    }
}

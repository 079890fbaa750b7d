//! Requests take turns at reading blocks, so that many need no more memory for it than one.
//!
//! What a block takes once decoded is known only afterwards. So every read waits for the turn, and
//! one that proves large keeps it for as long as it is used. A thread that has the turn may read on.

use std::ops::Deref;

use marrowgate_ledger::{CallReceipt, Outcome, Receipt, Repeat};
use parking_lot::{ReentrantMutex, ReentrantMutexGuard};

/// A decoded outcome above this size is used by one request at a time.
pub(super) const LARGE_BYTES: usize = 16 << 20;

/// There is one, as there is one memory for the process.
static TURN: ReentrantMutex<()> = ReentrantMutex::new(());

pub(super) struct Turn {
    _guard: ReentrantMutexGuard<'static, ()>,
}

impl Turn {
    pub(super) fn wait() -> Self {
        Self { _guard: TURN.lock() }
    }

    /// Passes the turn on, unless the `block` that was read in it is large.
    pub(super) fn hold<T>(self, bytes: usize, block: T) -> Held<T> {
        Held { block, turn: (bytes > LARGE_BYTES).then_some(self) }
    }
}

/// A block that a request is using.
pub struct Held<T> {
    // It is freed before the turn passes on.
    block: T,
    turn: Option<Turn>,
}

impl<T> Held<T> {
    pub(super) fn small(block: T) -> Self {
        Self { block, turn: None }
    }

    /// The block, if it is small enough to be kept beyond the request.
    pub fn if_small(self) -> Option<T> {
        self.turn.is_none().then_some(self.block)
    }
}

impl<T> Deref for Held<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.block
    }
}

/// About how much memory `outcome` takes.
pub(super) fn heap_bytes(outcome: &Outcome) -> usize {
    let call = |call: &CallReceipt| {
        let events = call.events.iter().map(|it| size_of_val(it) + it.name.len() + it.data.len());
        size_of_val(call) + call.output.len() + events.sum::<usize>()
    };
    outcome.receipts.len() * size_of::<Receipt>()
        + outcome.receipts.iter().filter_map(Receipt::call).map(call).sum::<usize>()
        + outcome.repeats.len() * size_of::<Repeat>()
}

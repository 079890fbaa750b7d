//! Old states, held for clients that read one in several requests.
//!
//! A height does not name a confirmed state for good, so a pin is served only while its block is on
//! the chain of the reader's snapshot.
//!
//! Anyone can ask for a pin, and for free. So one ends early if the node needs its disk or its memory.

use std::collections::VecDeque;
use std::time::Duration;

use marrowgate_api::Level;
use marrowgate_ledger::State;
use marrowgate_state::Hold;
use marrowgate_types::Height;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{IndexError, ReceiptIndex, Snapshot};

/// How many old states are held, and for how long after each use.
const PINNED_STATES: usize = 8;
const PIN_TIME: Duration = Duration::from_secs(30);
/// No use keeps one for longer.
const LONGEST_PIN_TIME: Duration = Duration::from_secs(600);
/// An old state that was never written stays in memory. With more unwritten state than this, which is
/// the most that calls for a checkpoint by default, only one is held.
const MOST_UNWRITTEN_BYTES: u64 = 384 << 20;
/// A snapshot lists 256 final blocks, so a pin's is seen among them at any block time above 4 ms.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Pin {
    level: Level,
    state: State,
    /// Whether its block has been seen to be final. The node may not keep that block for long.
    is_final: bool,
    hold: Hold,
    began: Instant,
    used: Instant,
}

impl Pin {
    fn is(&self, level: Level, height: Height) -> bool {
        (self.level, self.state.height()) == (level, height)
    }
}

/// The old states that clients are reading, with the most recently used last.
#[derive(Default)]
pub struct PinnedStates(Mutex<VecDeque<Pin>>);

impl PinnedStates {
    /// The state at `height` of the snapshot's chain, if it is the latest or is held.
    pub fn find(
        &self,
        snapshot: &Snapshot,
        level: Level,
        height: Height,
    ) -> Result<Option<State>, IndexError> {
        if height == snapshot.height(level) {
            return Ok(Some(snapshot.tip(level).state.clone()));
        }
        self.note_final(snapshot);
        let held = self.0.lock().iter().find(|pin| pin.is(level, height)).cloned();
        let Some(Pin { state, is_final, .. }) = held else { return Ok(None) };
        let stands = is_final
            || snapshot.block(height)?.is_some_and(|it| it.reference.state_root == state.root());
        Ok(stands.then_some(state))
    }

    fn note_final(&self, snapshot: &Snapshot) {
        for Pin { state, is_final, .. } in self.0.lock().iter_mut() {
            let block = snapshot.recent(state.height()).filter(|it| snapshot.is_final(it.height));
            *is_final |= block.is_some_and(|block| block.state_root == state.root());
        }
    }

    /// Keeps `state`, which is the latest at its level, readable because a client has just read it.
    pub fn hold(&self, level: Level, state: &State) {
        let (mut pins, height, now) = (self.0.lock(), state.height(), Instant::now());
        pins.retain(|pin| !pin.is(level, height));
        if pins.len() == PINNED_STATES {
            pins.pop_front();
        }
        let is_final = level == Level::Final || height == Height::ZERO;
        let (hold, state) = (Hold::new(state.tree().clone()), state.clone());
        pins.push_back(Pin { level, state, is_final, hold, began: now, used: now });
    }

    /// The same for an older state. A pin that has ended stays so, even if it was being read then.
    pub fn renew(&self, level: Level, height: Height) {
        let mut pins = self.0.lock();
        let at = pins.iter().position(|pin| pin.is(level, height));
        if let Some(pin) = at.and_then(|at| pins.remove(at)) {
            pins.push_back(Pin { used: Instant::now(), ..pin });
        }
    }

    pub(crate) fn drop_expired(&self) {
        let mut pins = self.0.lock();
        pins.retain(|pin| {
            let is_wanted = pin.used.elapsed() < PIN_TIME && pin.began.elapsed() < LONGEST_PIN_TIME;
            is_wanted && pin.hold.is_affordable()
        });
        while pins.len() > 1 && pins[0].state.tree().store().excess_bytes() > MOST_UNWRITTEN_BYTES {
            pins.pop_front();
        }
    }

    /// Runs for ever. It drops the states that have had their time, and notes which have become final.
    pub async fn expire<Never>(&self, history: &ReceiptIndex) -> Never {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.drop_expired();
            history.latest().inspect(|snapshot| self.note_final(snapshot));
        }
    }
}

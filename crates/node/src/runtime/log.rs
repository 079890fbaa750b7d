//! Telling the operator when the chain stands still or old blocks are missing, and nothing while all is well.

use std::time::{Duration, Instant};

use marrowgate_http::{NO_PLACE, early_start};
use marrowgate_replica::{Relation, Tip, Update, View};
use marrowgate_types::{Height, Ranges};

use crate::now;

/// A wait is a trouble after this many slots, and no sooner than the time below.
const PATIENT_SLOTS: u32 = 5;
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
const REMINDER_GAP: Duration = Duration::from_secs(30);
const MISSING_REMINDER_GAP: Duration = Duration::from_secs(3_600);

/// Watches the views go by.
pub(super) struct Narrator {
    confirmed: Progress,
    finalized: Progress,
    last_warning: Option<Instant>,
    /// The old blocks that no holder has, and when to say so next.
    missing: (Ranges, Instant),
}

struct Progress {
    height: Height,
    since: Instant,
}

impl Progress {
    /// How long the height has stood still.
    fn wait(&mut self, height: Height) -> Duration {
        if height != self.height {
            *self = Self { height, since: Instant::now() };
        }
        self.since.elapsed()
    }
}

impl Narrator {
    pub(super) fn new() -> Self {
        let progress = || Progress { height: Height::ZERO, since: Instant::now() };
        let missing = (Ranges::default(), Instant::now());
        Self { confirmed: progress(), finalized: progress(), last_warning: None, missing }
    }

    pub(super) fn observe(&mut self, view: &View, updates: &[Update]) {
        for update in updates {
            match update {
                Update::Confirmed(block) => {
                    let (height, round) = (block.reference.height.0, block.reference.round.0);
                    tracing::debug!(height, round, "confirmed");
                }
                Update::Final(block) => tracing::debug!(height = block.height.0, "final"),
                // The replica logs these itself.
                Update::Abandoned { .. }
                | Update::Synced(_)
                | Update::Ready(_)
                | Update::Fresh
                | Update::PassingOn => {}
            }
        }
        self.warn_of_waits(view);
        self.warn_of_missing_blocks(view);
    }

    fn warn_of_missing_blocks(&mut self, view: &View) {
        let (missing, due) = &mut self.missing;
        if *missing != view.history.missing {
            (*missing, *due) = (view.history.missing.clone(), Instant::now() + LEAST_PATIENCE);
        } else if !missing.is_empty() && *due <= Instant::now() {
            *due += MISSING_REMINDER_GAP;
            tracing::warn!(
                "no producer or linked archive can give all of blocks {missing}. If a backup or a \
                 follower's disk has them, `marrowgate restore` brings them back. If they are gone for \
                 good, say so with `marrowgate history forget`"
            );
        }
    }

    fn warn_of_waits(&mut self, view: &View) {
        let slot = Duration::from_millis(view.epoch().params.block_time_ms);
        let patience = LEAST_PATIENCE.max(slot * PATIENT_SLOTS);
        let (confirmed, finalized) = (view.confirmed.block.height, view.finalized.block.height);
        let (block_wait, final_wait) =
            (self.confirmed.wait(confirmed), self.finalized.wait(finalized));
        if final_wait < patience {
            if self.last_warning.take().is_some() {
                tracing::info!(height = finalized.0, "blocks are becoming final");
            }
            return;
        }
        if self.last_warning.is_some_and(|last| last.elapsed() < REMINDER_GAP) {
            return;
        }
        self.last_warning = Some(Instant::now());
        let (confirmed, peers) = (confirmed.0, view.peers.len());
        let mesh = view.peers.iter().filter(|peer| peer.relation == Relation::Mesh).count();
        // A follower does not know how many producers are up.
        let producers = view.producer.map(|_| mesh + 1);
        let Tip { block, state, .. } = &view.confirmed;
        if let Some(why) = early_start(block.height, state.time(), now()) {
            tracing::warn!("{why}");
        } else if view.lacks_place {
            tracing::warn!(confirmed, "{NO_PLACE}");
        } else if !view.ready {
            tracing::warn!(confirmed, peers, "not ready: {}", view.activity);
        } else if block_wait >= patience {
            let needed = view.epoch().committee.majority();
            tracing::warn!(confirmed, producers, needed, "no block is being confirmed");
        } else {
            let (needed, finalized) = (view.epoch().committee.final_quorum(), finalized.0);
            tracing::warn!(confirmed, finalized, producers, needed, "no block is becoming final");
        }
    }
}

//! How many connections the peer port holds for whoever comes.
//!
//! Anyone can open one, and a node that cannot open a file has to stop. So together they get half of
//! the files that clients leave, and the rest is for the disk and the links that the node relies on.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::LANES;

pub(super) const MAX_HANDSHAKES: usize = 1024;
const MAX_PARTIAL_LINKS: usize = 512;

/// The bounds, in connections.
pub struct Door {
    /// Incoming handshakes, and then the connections of links that lack a lane. Past each bound the
    /// oldest goes: refusing the newest would let idle connections keep every producer out.
    pub(super) handshakes: usize,
    pub(super) partial: usize,
    guests: Arc<Semaphore>,
}

/// The connections that one guest has. They count until the last copy of this is dropped.
#[derive(Clone)]
pub(super) struct Pass(Arc<Mutex<OwnedSemaphorePermit>>);

impl Door {
    /// For a node whose clients leave it so many `files`.
    pub fn new(files: usize) -> Self {
        let share = files / 2 / 3;
        Self {
            handshakes: share.min(MAX_HANDSHAKES),
            partial: share.min(MAX_PARTIAL_LINKS * LANES),
            guests: Arc::new(Semaphore::new(share)),
        }
    }

    /// Lets a guest's link in, if there is room.
    pub(super) fn admit(&self) -> Option<Pass> {
        let lanes = self.guests.clone().try_acquire_many_owned(LANES as u32).ok()?;
        Some(Pass(Arc::new(Mutex::new(lanes))))
    }
}

impl Pass {
    /// Adds so many `strands`, or returns false if there is no room.
    pub(super) fn widen(&self, strands: usize) -> bool {
        let mut held = self.0.lock();
        let more = held.semaphore().clone().try_acquire_many_owned(strands as u32);
        more.map(|more| held.merge(more)).is_ok()
    }
}

//! Limits on incoming connections at the peer port.
//!
//! Anyone can open a connection, and a node that runs out of file descriptors has to stop. So
//! incoming connections together get half of the descriptors that API clients cannot take. The rest
//! are kept for the disk and for the links that the node relies on.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::LANES;

pub(super) const MAX_HANDSHAKES: usize = 1024;
const MAX_PARTIAL_LINKS: usize = 512;

/// The bounds, in connections.
pub struct ConnectionLimits {
    /// Incoming handshakes, and then the connections of links that lack a lane. Past each bound the
    /// oldest goes: refusing the newest would let idle connections keep every producer out.
    pub(super) handshakes: usize,
    pub(super) partial: usize,
    guests: Arc<Semaphore>,
}

/// The connections that one guest has. They count until the last copy of this is dropped.
#[derive(Clone)]
pub(super) struct GuestPermit(Arc<Mutex<OwnedSemaphorePermit>>);

impl ConnectionLimits {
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
    pub(super) fn admit(&self) -> Option<GuestPermit> {
        let lanes = self.guests.clone().try_acquire_many_owned(LANES as u32).ok()?;
        Some(GuestPermit(Arc::new(Mutex::new(lanes))))
    }
}

impl GuestPermit {
    /// Adds so many `stripes`, or returns false if there is no room.
    pub(super) fn widen(&self, stripes: usize) -> bool {
        let mut held = self.0.lock();
        let more = held.semaphore().clone().try_acquire_many_owned(stripes as u32);
        more.map(|more| held.merge(more)).is_ok()
    }
}

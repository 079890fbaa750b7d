//! The memory that a request works in, between its body and its reply.
//!
//! A few bytes can ask for gigabytes: as parsed JSON, as a contract's writes, or as a decoded value.
//! So each of those is counted before or as it grows. One request that needs too much gets 413, and
//! one that the others leave no room for gets 429.

use marrowgate_api::ErrorCode;
use tokio::sync::OwnedSemaphorePermit;

use super::lanes::Budget;
use super::reply::{Refused, Reply};

/// What a request may use outside any budget, so that no crowd shuts the ordinary ones out. The
/// lanes bound how many do so at once.
const EXEMPT_BYTES: usize = 1 << 20;
/// The budget is drawn on in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

/// The memory of one kind of work.
#[derive(Clone)]
pub(super) struct Workspace {
    all: Budget,
    each_bytes: usize,
}

impl Workspace {
    pub(super) fn new(all: Budget, each_bytes: usize) -> Self {
        Self { all, each_bytes }
    }

    /// One request's part, which begins empty.
    pub(super) fn share(&self) -> Memory {
        Memory { workspace: self.clone(), taken: None }
    }
}

/// The most that one request has held at once. It counts against all until it is dropped.
pub(super) struct Memory {
    workspace: Workspace,
    taken: Option<OwnedSemaphorePermit>,
}

impl Memory {
    /// Allows the request `bytes` in all, or refuses it.
    pub(super) fn hold(&mut self, bytes: usize) -> Reply<()> {
        let Workspace { ref all, each_bytes } = self.workspace;
        if bytes > each_bytes {
            let message = format!(
                "the request needs over {} MiB of memory, which is all that a node gives one: ask \
                 for less, or send a call with a maximum of units of your own",
                each_bytes >> 20
            );
            return Err(Refused::new(ErrorCode::TooLarge, message));
        }
        let held = EXEMPT_BYTES + self.taken.as_ref().map_or(0, |it| it.num_permits());
        if bytes > held {
            all.add_to(&mut self.taken, (bytes - held).next_multiple_of(PIECE_BYTES))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_and_all_together_are_bounded_and_small_ones_always_pass() {
        let workspace = Workspace::new(Budget::new("testing", 10 << 20), 8 << 20);
        let refusal = |memory: &mut Memory, mebibytes: usize| {
            memory.hold(mebibytes << 20).err().map(|it| it.into_problem().code)
        };
        let [mut first, mut second, mut third] = [(); 3].map(|()| workspace.share());
        assert_eq!(refusal(&mut first, 9), Some(ErrorCode::TooLarge));
        assert_eq!([refusal(&mut first, 8), refusal(&mut second, 4)], [None; 2]);
        assert_eq!([refusal(&mut third, 1), refusal(&mut third, 2)], [None, Some(ErrorCode::Busy)]);
        drop(first);
        assert_eq!(refusal(&mut third, 8), None);
    }
}

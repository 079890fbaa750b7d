//! Lets one request at a time decode a block, so that many requests need no more memory than one.
//!
//! A block's decoded size is known only afterwards. So every read first takes the permit, and a read
//! whose block proves large keeps the permit for as long as it uses the block. A thread that holds
//! the permit may take it again.
//!
//! A thread that serves quick requests must never wait for the permit. Inside [`from_memory`], a read
//! that would need it fails instead, so that the caller can move it to a queue of its own.

use std::cell::Cell;
use std::ops::Deref;

use marrowgate_types::Height;
use parking_lot::{ReentrantMutex, ReentrantMutexGuard};

use super::IndexError;

/// A decoded outcome above this size is used by one request at a time.
pub(super) const LARGE_BYTES: usize = 16 << 20;

/// There is one, as there is one memory for the process.
static READ_LOCK: ReentrantMutex<()> = ReentrantMutex::new(());

thread_local! {
    static IS_QUICK: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, in which reading a block from disk fails with [`IndexError::OnDisk`].
pub fn from_memory<T>(work: impl FnOnce() -> T) -> T {
    /// Pooled threads outlive a panic.
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_QUICK.set(self.0);
        }
    }
    let _restore = Restore(IS_QUICK.replace(true));
    work()
}

pub(super) struct ReadPermit {
    _guard: ReentrantMutexGuard<'static, ()>,
}

impl ReadPermit {
    /// Waits for the permit, in order to read the block at `height`.
    pub(super) fn wait(height: Height) -> Result<Self, IndexError> {
        if IS_QUICK.get() {
            return Err(IndexError::OnDisk(height));
        }
        Ok(Self { _guard: READ_LOCK.lock() })
    }

    /// Releases the permit, unless the `block` that was read under it is large.
    pub(super) fn hold<T>(self, bytes: usize, block: T) -> BlockGuard<T> {
        BlockGuard { block, permit: (bytes > LARGE_BYTES).then_some(self) }
    }
}

/// A block that a request is using. While a large one lives, other requests wait to read.
pub struct BlockGuard<T> {
    // It is freed before the permit is released.
    block: T,
    permit: Option<ReadPermit>,
}

impl<T> BlockGuard<T> {
    pub(super) fn small(block: T) -> Self {
        Self { block, permit: None }
    }

    /// The block, if it is small enough to be kept beyond the request.
    pub fn if_small(self) -> Option<T> {
        self.permit.is_none().then_some(self.block)
    }
}

impl<T> Deref for BlockGuard<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.block
    }
}

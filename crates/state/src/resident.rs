//! Reading only what is in memory, for a thread that must not wait for the disk.

use std::cell::Cell;

use crate::{Result, StateError};

thread_local! {
    /// Within [`from_memory`], whether a chunk has been missed.
    static HAS_MISSED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// What `read` gives, or `None` if it has asked on this thread for a chunk that is not in memory.
pub fn from_memory<T>(read: impl FnOnce() -> T) -> Option<T> {
    /// The thread may outlive a panic.
    struct Outer(Option<bool>);
    impl Drop for Outer {
        fn drop(&mut self) {
            HAS_MISSED.set(self.0);
        }
    }
    let _outer = Outer(HAS_MISSED.replace(Some(false)));
    Some(read()).filter(|_| HAS_MISSED.get() == Some(false))
}

/// Fails if this thread may not read the packs.
pub(crate) fn allow_disk() -> Result<()> {
    if HAS_MISSED.get().is_none() {
        return Ok(());
    }
    HAS_MISSED.set(Some(true));
    Err(StateError::NotInMemory)
}

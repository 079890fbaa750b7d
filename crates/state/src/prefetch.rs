//! Asking the processor for memory that will soon be used. No result depends on it.
//!
//! In a large state nearly every chunk is far from the processor. Asked for together, many arrive in
//! the time of one.

use std::sync::Arc;

const LINE_BYTES: usize = 64;
/// The reference counts lie just before an `Arc`'s content.
const COUNTS_BYTES: usize = 2 * size_of::<usize>();

/// Enough for any bucket of several entries.
pub(crate) const WHOLE: usize = 4096;

/// Asks for the reference counts of `shared`, and for the first `len` bytes of its content.
#[inline]
pub(crate) fn shared<T: ?Sized>(shared: &Arc<T>, len: usize) {
    let start = Arc::as_ptr(shared).cast::<u8>().wrapping_sub(COUNTS_BYTES);
    let ahead = start.addr() % LINE_BYTES;
    for line in 0..(ahead + COUNTS_BYTES + len).div_ceil(LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(line * LINE_BYTES));
    }
}

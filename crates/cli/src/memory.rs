//! The allocator, and when a node gives freed memory back to the system.
//!
//! A busy node frees and takes hundreds of MB in every block. Each page that it gave back meanwhile
//! costs a fault, and in a virtual machine a fault of the host too. A quiet node stays small.

use std::ffi::c_long;
use std::thread;
use std::time::Duration;

use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_remap_threshold,
    mi_option_t,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PERIOD: Duration = Duration::from_secs(4);
/// The processor time in a period that makes a node busy: half a core.
const BUSY: Duration = Duration::from_secs(2);
/// The options that a busy node changes, with their values then.
const WHILE_BUSY: [(mi_option_t, c_long); 3] = [
    // Freed memory is kept for four times this many ms.
    (mi_option_purge_delay, 15_000),
    // So is a range of up to this many KiB. A block's receipts are past the usual 32 MiB.
    (mi_option_arena_purge_immediate_size, 1 << 20),
    // A large list that grows gets no mapping of its own, which would be fresh each time.
    (mi_option_remap_threshold, 0),
];

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// From now on, the process keeps its freed memory for longer whenever it is busy.
pub(crate) fn keep_while_busy() -> std::io::Result<()> {
    let usual = WHILE_BUSY.map(|(option, _)| (option, mimalloc::option_get(option)));
    let watch = move || {
        loop {
            let before = processor_time();
            thread::sleep(PERIOD);
            for (option, value) in
                if processor_time() >= before + BUSY { WHILE_BUSY } else { usual }
            {
                mimalloc::option_set(option, value);
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

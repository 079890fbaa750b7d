//! The allocator, and when a node gives freed memory back to the system.
//!
//! A busy node frees and takes hundreds of MB in every block. Each page that it gave back meanwhile
//! costs a fault, and in a virtual machine a fault of the host too. A quiet node stays small.

use std::thread;
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PERIOD: Duration = Duration::from_secs(4);
/// The processor time in a period that makes a node busy: half a core.
const BUSY: Duration = Duration::from_secs(2);
/// A busy node keeps freed memory this many times as long, which by default is a minute.
const BUSY_FACTOR: std::ffi::c_long = 15;

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// From now on, the process keeps its freed memory for longer whenever it is busy.
pub(crate) fn keep_while_busy() -> std::io::Result<()> {
    let usual = mimalloc::option_get(mi_option_purge_delay);
    let watch = move || {
        loop {
            let before = processor_time();
            thread::sleep(PERIOD);
            let factor = if processor_time() >= before + BUSY { BUSY_FACTOR } else { 1 };
            mimalloc::option_set(mi_option_purge_delay, usual.saturating_mul(factor));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

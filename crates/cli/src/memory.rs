//! The allocator: when a node gives freed memory back to the system, and the size of its pages.
//!
//! A busy node frees and takes hundreds of MB in every block. Each page that it gave back meanwhile
//! costs a fault, and in a virtual machine a fault of the host too. A quiet node stays small.
//!
//! In a large state nearly every chunk also misses the processor's table of pages, which huge pages
//! cure. They waste memory, so no other process has them. See journal/uniform-keys.md.

use std::ffi::c_long;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
    mi_option_remap_threshold, mi_option_t,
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

/// The packs of a large state. Those of dividend day for 400,000 members stay well below it.
const LARGE_STATE_BYTES: u64 = 4 << 30;

/// The allocator always asks for huge pages. This decides whether the system grants them from now on.
pub(crate) fn allow_huge_pages(are_allowed: bool) {
    // Left to itself it gives back only whole huge pages, and nearly each of those has something in use.
    let least_kib = if are_allowed { 2 << 10 } else { 64 };
    mimalloc::option_set(mi_option_arena_purge_min_size, least_kib);
    // A refusal costs only time or memory.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
}

fn has_large_state(chain: &Path) -> bool {
    let files = fs::read_dir(chain).into_iter().flatten().flatten();
    let packs = files.filter(|it| it.file_name().to_string_lossy().starts_with("state-"));
    packs.filter_map(|it| Some(it.metadata().ok()?.len())).sum::<u64>() >= LARGE_STATE_BYTES
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// From now on, the process keeps its freed memory for longer whenever it is busy, and takes huge
/// pages whenever the state in the folder `chain` is large.
pub(crate) fn suit_to_node(chain: PathBuf) -> std::io::Result<()> {
    allow_huge_pages(has_large_state(&chain));
    let usual = WHILE_BUSY.map(|(option, _)| (option, mimalloc::option_get(option)));
    let watch = move || {
        loop {
            let before = processor_time();
            thread::sleep(PERIOD);
            let is_busy = processor_time() >= before + BUSY;
            for (option, value) in if is_busy { WHILE_BUSY } else { usual } {
                mimalloc::option_set(option, value);
            }
            if is_busy {
                allow_huge_pages(has_large_state(&chain));
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_of_the_state_make_it_large() {
        let chain = tempfile::tempdir().unwrap();
        let is_large_with = |name| {
            let file = fs::File::create(chain.path().join(name)).unwrap();
            file.set_len(LARGE_STATE_BYTES / 2).unwrap();
            has_large_state(chain.path())
        };
        let names = ["state-00000001.pack", "blocks-00000001.log", "state-00000002.pack"];
        assert_eq!(names.map(is_large_with), [false, false, true]);
    }
}

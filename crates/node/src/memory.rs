//! How much of the machine's memory the state's cache and its unwritten changes may take.

use std::{fs, path::Path};

/// What a busy node needs beside its cache.
const OTHER_BYTES: u64 = 2 << 30;
/// The cache that any machine is taken to have room for.
const LEAST_CACHE_BYTES: u64 = 192 << 20;
/// What any node needs, with that cache.
const BASE_BYTES: u64 = 512 << 20;
const LEAST_CHECKPOINT_BYTES: u64 = 16 << 20;

/// The largest cache that is safe here. It leaves as much again to the system's file cache.
pub(crate) fn most_cache_bytes() -> u64 {
    cache_within(memory_bytes())
}

/// The largest `checkpoint_bytes` that is safe here. Eight times as much may wait for a slow disk, which
/// is to be half of the memory beyond what any node needs.
pub(crate) fn most_checkpoint_bytes() -> u64 {
    (memory_bytes().saturating_sub(BASE_BYTES) / 16).max(LEAST_CHECKPOINT_BYTES)
}

fn memory_bytes() -> u64 {
    let limits = [limit_bytes(Path::new("/")), marrowgate_os::data_limit_bytes()];
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// The most that a full cache of `cache_bytes` leaves to the system's file cache.
pub(crate) fn file_cache_bytes(cache_bytes: u64) -> u64 {
    limit_bytes(Path::new("/")).map_or(u64::MAX, |limit| limit.saturating_sub(cache_bytes))
}

fn cache_within(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(OTHER_BYTES) / 2).max(LEAST_CACHE_BYTES)
}

/// The machine's memory, or less where a control group limits this process, as in a container.
fn limit_bytes(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
    let kib = machine.strip_prefix("MemTotal:").and_then(|rest| rest.split_whitespace().next());
    let mut limits = Vec::from_iter(kib.and_then(|kib| Some(kib.parse::<u64>().ok()? << 10)));
    for group in groups.lines().filter_map(|line| line.splitn(3, ':').nth(2)) {
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            for (folder, name) in
                [("sys/fs/cgroup", "memory.max"), ("sys/fs/cgroup/memory", "memory.limit_in_bytes")]
            {
                limits
                    .extend(read(&Path::new(folder).join(group).join(name)).trim().parse::<u64>());
            }
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_limit_on_the_process_counts() {
        let root = tempfile::tempdir().unwrap();
        let after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            limit_bytes(root.path())
        };
        assert_eq!(after("proc/self/cgroup", "0::/system.slice/node.service\n"), None);
        assert_eq!(after("proc/meminfo", "MemTotal:  8000 kB\nMemFree: 1 kB\n"), Some(8_192_000));
        let service = "sys/fs/cgroup/system.slice/node.service/memory.max";
        assert_eq!(after(service, "max\n"), Some(8_192_000));
        assert_eq!(after(service, "5000\n"), Some(5_000));
        assert_eq!(after("sys/fs/cgroup/system.slice/memory.max", "4000\n"), Some(4_000));
        assert_eq!(after("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n"), Some(3_000));
    }

    #[test]
    fn a_small_machine_gets_a_small_cache() {
        let cache_mib = [1, 2, 4, 8].map(|gib| cache_within(gib << 30) >> 20);
        assert_eq!(cache_mib, [192, 192, 1024, 3072]);
    }
}

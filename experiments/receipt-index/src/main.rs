//! Times one design of the receipt index. See the README.

#[path = "../../../crates/index/src/index/mod.rs"]
#[allow(dead_code)]
mod index;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use index::{Hints, Index, Key, Location};
use marrowgate_disk::FsDisk;
use marrowgate_types::{Address, ChainId, Hash, Height, Nonce, TxId, encode};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PER_BLOCK: u64 = 100_000;
const SENDERS: u64 = 400_000;
const LOOKUPS: u64 = 50_000;

trait Design {
    fn add(&mut self, height: Height, keys: Vec<(Key, usize)>);
    fn find(&self, key: Key) -> Option<Location>;
}

struct Runs(Index, Option<Hints>);

impl Design for Runs {
    fn add(&mut self, height: Height, keys: Vec<(Key, usize)>) {
        self.0.add_block(height, keys.into_iter());
        self.0.maintain(height, Height::ZERO).unwrap();
        self.1 = Some(self.0.snapshot());
    }

    fn find(&self, key: Key) -> Option<Location> {
        self.1.as_ref()?.find(key).next().map(Result::unwrap)
    }
}

/// fjall, with a journal that is never synced.
struct Fjall {
    database: Database,
    keyspace: Keyspace,
    /// Keys are 8 bytes of a hash, as in the runs, rather than whole ids and addresses.
    compact: bool,
    /// Each block becomes a sorted table, bypassing the journal and the memtable.
    ingest: bool,
}

impl Fjall {
    fn key(&self, key: Key) -> Vec<u8> {
        let whole = match key {
            Key::Receipt(id) | Key::Repeat(id) => id.0.to_vec(),
            Key::Nonce(sender, nonce) => encode(&(sender, nonce.0.to_be_bytes())),
        };
        if self.compact { Hash::of(&whole).0[..8].to_vec() } else { whole }
    }
}

impl Design for Fjall {
    fn add(&mut self, height: Height, keys: Vec<(Key, usize)>) {
        let value = |ordinal| (height.0 << 24 | ordinal as u64).to_le_bytes();
        let mut entries: Vec<_> = keys.into_iter().map(|(k, n)| (self.key(k), value(n))).collect();
        entries.sort_unstable();
        if self.ingest {
            let mut table = self.keyspace.start_ingestion().unwrap();
            entries.into_iter().for_each(|(key, value)| table.write(key, value).unwrap());
            table.finish().unwrap();
        } else {
            let mut batch = self.database.batch();
            entries.into_iter().for_each(|(key, value)| batch.insert(&self.keyspace, key, value));
            batch.commit().unwrap();
        }
    }

    fn find(&self, key: Key) -> Option<Location> {
        let value = self.keyspace.get(self.key(key)).unwrap()?;
        let value = u64::from_le_bytes(value[..].try_into().unwrap());
        Some(Location { height: Height(value >> 24), ordinal: value as usize & 0xff_ffff })
    }
}

fn keys(number: u64) -> [Key; 2] {
    let sender = Address(Hash::of(&encode(&("sender", number % SENDERS))).0);
    [Key::Receipt(TxId(Hash::of(&encode(&number)).0)), Key::Nonce(sender, Nonce(number / SENDERS))]
}

fn cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn figure(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(file).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

fn disk_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

fn open(name: &str, dir: &Path) -> Box<dyn Design> {
    let (compact, ingest) = match name {
        "runs" => {
            let (index, _) =
                Index::open(Arc::new(FsDisk::new(dir).unwrap()), ChainId::ZERO).unwrap();
            return Box::new(Runs(index, None));
        }
        "fjall-natural" => (false, false),
        "fjall-compact" => (true, false),
        "fjall-ingest" => (true, true),
        _ => panic!("no design is called {name}"),
    };
    let database = Database::builder(dir).open().unwrap();
    // Whole filters outgrow the cache, and are then read again for every lookup.
    let options = KeyspaceCreateOptions::default()
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true));
    let keyspace = database.keyspace("receipts", || options).unwrap();
    Box::new(Fjall { database, keyspace, compact, ingest })
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let (name, blocks) = (&arguments[1], arguments[2].parse::<u64>().unwrap());
    let dir = tempfile::tempdir().unwrap();
    let mut design = open(name, dir.path());
    let (mut making_keys, mut block_ms) = (0.0, Vec::new());
    for block in 0..blocks {
        let before = cpu_seconds(ClockId::ThreadCPUTime);
        let numbered = |n| keys(block * PER_BLOCK + n).map(|key| (key, n as usize));
        let keys = (0..PER_BLOCK).flat_map(numbered).collect();
        making_keys += cpu_seconds(ClockId::ThreadCPUTime) - before;
        let start = Instant::now();
        design.add(Height(block + 1), keys);
        block_ms.push(start.elapsed().as_millis());
    }
    // Background merges count too, so wait until the process is idle.
    let mut cpu = 0.0;
    while cpu_seconds(ClockId::ProcessCPUTime) - cpu > 0.05 {
        cpu = cpu_seconds(ClockId::ProcessCPUTime);
        std::thread::sleep(Duration::from_secs(2));
    }
    let total = blocks * PER_BLOCK;
    let micros = |offset: u64| {
        let start = Instant::now();
        for number in (0..LOOKUPS).map(|n| n * 2_654_435_761 % total) {
            let (height, ordinal) = (Height(number / PER_BLOCK + 1), (number % PER_BLOCK) as usize);
            let expected = (offset == 0).then_some(Location { height, ordinal });
            assert_eq!(design.find(keys(number + offset)[number as usize % 2]), expected);
        }
        start.elapsed().as_secs_f64() * 1e6 / LOOKUPS as f64
    };
    block_ms.sort_unstable();
    println!(
        "{name}: {:.3} cores at 50,000/s; block median {} ms, worst {} ms; {:.0} B kept and {:.0} B \
         written a transaction; peak {:.0} MB; hit {:.0} us, miss {:.0} us",
        (cpu - making_keys) / total as f64 * 50_000.0,
        block_ms[block_ms.len() / 2],
        block_ms[block_ms.len() - 1],
        disk_bytes(dir.path()) as f64 / total as f64,
        figure("/proc/self/io", "wchar:") / total as f64,
        figure("/proc/self/status", "VmHWM:") / 1e3,
        micros(0),
        micros(total),
    );
}

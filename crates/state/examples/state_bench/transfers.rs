//! The state's share of a uniform transfer, of a token's transfer and of a credit, in processor time.
//!
//! The tree is used as the ledger uses it, and a few older versions stay alive, as a node's do.
//! Checkpoints and pruning run between blocks, so that their time can be told apart.

use std::{
    collections::{BTreeMap, VecDeque},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use marrowgate_disk::{Disk, FsDisk};
use marrowgate_state::{Options, Store, Tree, Value};
use marrowgate_types::Hash;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

type Key = [u8; 32];

const OPENING_BALANCE: i128 = 1 << 40;
const CREDITS_IN_A_BLOCK: usize = 100_000;
/// The final state, the confirmed one and the one that is being voted on.
const LIVE_VERSIONS: usize = 3;
const CHECKPOINT_BLOCKS: u32 = 64;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[arg(long, default_value_t = 400_000)]
    accounts: u32,
    /// Scatter the addresses, as keys do. Otherwise they are consecutive, as members' accounts are.
    #[arg(long)]
    hashed: bool,
    /// Only so many accounts send, and their addresses are scattered.
    #[arg(long)]
    senders: Option<u32>,
    /// Read and write one transfer at a time, as a token's contract does.
    #[arg(long)]
    calls: bool,
    /// Store buckets as releases up to 0.5.0 do.
    #[arg(long)]
    unsqueezed: bool,
    /// Transfers in a block.
    #[arg(long, default_value_t = 100_000)]
    transfers: u32,
    #[arg(long, default_value_t = 40)]
    blocks: u32,
    #[arg(long, default_value_t = 192)]
    cache_mib: u64,
    /// Tell the store that the system's file cache is this small.
    #[arg(long)]
    file_cache_mib: Option<u64>,
    /// Empty the system's cache of the packs before each block and each pruning, and count what the disk delivers.
    #[arg(long)]
    cold: bool,
    /// A checkpoint is due at this much dirty state, beyond what the cache lends room to.
    #[arg(long, default_value_t = 192)]
    dirty_mib: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Args {
    fn address(&self, account: u32) -> Key {
        let mut member = [7; 32];
        member[28..].copy_from_slice(&account.to_be_bytes());
        if self.hashed || Some(account) < self.senders { Hash::of(&member).0 } else { member }
    }

    fn open(&self, folder: &Path) -> Result<Store> {
        let file_cache_bytes = self.file_cache_mib.map_or(u64::MAX, |mib| mib << 20);
        let options =
            Options { cache_bytes: self.cache_mib << 20, file_cache_bytes, ..Options::default() };
        let store = Store::new(Arc::new(FsDisk::new(folder)?), options)?;
        if !self.unsqueezed {
            store.squeeze_from_now();
        }
        Ok(store)
    }
}

/// What a block does to one account.
#[derive(Clone, Copy)]
struct Change {
    key: Key,
    amount: i128,
    sends: bool,
}

impl Change {
    /// A row is a balance and a flag, and 40 bytes of nonces once its account has sent something.
    fn write(&self, old: Option<&[u8]>, out: &mut Vec<u8>) -> Option<()> {
        let has_nonces = self.sends || old.is_some_and(|old| old.len() > 17);
        out.extend((old.map_or(Some(OPENING_BALANCE), balance)? + self.amount).to_le_bytes());
        out.extend_from_slice(if has_nonces { &[1; 41] } else { &[0] });
        Some(())
    }
}

fn balance(row: &[u8]) -> Option<i128> {
    row.first_chunk().copied().map(i128::from_le_bytes)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

/// A number from one of the system's tables about this process.
fn own_figure(table: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(table)).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}

/// Processor time and bytes from the disk, by what they were spent on.
#[derive(Default)]
struct Spent(BTreeMap<&'static str, Duration>, BTreeMap<&'static str, u64>);

impl Spent {
    fn on<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) -> T {
        let (start, read) = (processor_time(), own_figure("io", "read_bytes:"));
        let result = work();
        *self.0.entry(name).or_default() += processor_time() - start;
        *self.1.entry(name).or_default() += own_figure("io", "read_bytes:") - read;
        result
    }
}

struct Chain<'a> {
    args: &'a Args,
    disk: FsDisk,
    state: Tree,
    versions: VecDeque<Tree>,
    height: u32,
    spent: Spent,
    written_bytes: u64,
    most_disk_bytes: u64,
}

impl Chain<'_> {
    /// Sorted changes, all at once.
    fn rewrite(&mut self, changes: &[Change]) -> Result<()> {
        let senders = Vec::from_iter(changes.iter().filter(|it| it.sends).map(|it| it.key));
        let found = self.spent.on("read", || self.state.read_many(&senders, balance))?;
        ensure!(found.iter().all(Option::is_some), "an account is lost");
        let keys = changes.iter().map(|change| &change.key[..]);
        let write = |at: usize, old: Option<&[u8]>, out: &mut _| changes[at].write(old, out);
        Ok(self.spent.on("write", || self.state.rewrite(keys, &write))?)
    }

    /// Changes in pairs, each of which sees the last.
    fn call(&mut self, changes: &[Change]) -> Result<()> {
        self.spent.on("calls", || {
            for pair in changes.chunks(2) {
                let (mut reader, mut rows) = (self.state.reader()?, Vec::new());
                for change in pair {
                    reader.seek(&change.key)?;
                    let (old, mut row) = (reader.bytes().context("it is lost")?, Vec::new());
                    Change { sends: false, ..*change }.write(Some(old), &mut row);
                    rows.push((change.key, Some(Value::new(row))));
                }
                drop(reader);
                let empty = self.state.store().tree();
                self.state = std::mem::replace(&mut self.state, empty).updated(rows)?;
            }
            Ok(())
        })
    }

    fn end_block(&mut self, is_last: bool) -> Result<()> {
        self.spent.on("root", || self.state.root());
        self.versions.push_front(self.state.clone());
        self.spent.on("free", || self.versions.truncate(LIVE_VERSIONS));
        self.height += 1;
        let store = self.state.store();
        let is_heavy = store.excess_bytes() >= self.args.dirty_mib << 20;
        if is_last || is_heavy || self.height.is_multiple_of(CHECKPOINT_BLOCKS) {
            self.spent.on("checkpoint", || store.checkpoint(&[&self.state]))?;
            let roots = store.roots();
            store.retain(&roots[roots.len().saturating_sub(2)..]);
            self.most_disk_bytes = self.most_disk_bytes.max(store.stats().disk_bytes);
            if store.prune_is_due() {
                self.cool()?;
                self.spent.on("prune", || store.prune())?;
            }
        }
        self.cool()
    }

    fn cool(&self) -> Result<()> {
        for name in self.disk.list()?.iter().filter(|_| self.args.cold) {
            let file = self.disk.open(name)?;
            file.forget(0..file.size()?);
        }
        Ok(())
    }

    fn credit_all(&mut self, name: &str, by_address: &[u32], amount: i128) -> Result<()> {
        let mut blocks = by_address.chunks(CREDITS_IN_A_BLOCK).peekable();
        while let Some(accounts) = blocks.next() {
            let credit =
                |&account| Change { key: self.args.address(account), amount, sends: false };
            self.rewrite(&Vec::from_iter(accounts.iter().map(credit)))?;
            self.end_block(blocks.peek().is_none())?;
        }
        self.report(name, by_address.len() as u64);
        Ok(())
    }

    fn report(&mut self, name: &str, count: u64) {
        let each = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
        let (Spent(spent, mut read), written) =
            (std::mem::take(&mut self.spent), own_figure("io", "wchar:"));
        let parts = spent.iter().map(|(name, &time)| format!("{name} {:.2}", each(time)));
        println!(
            "{name:<8} {:.2} µs ({}), {} bytes written",
            each(spent.values().sum()),
            Vec::from_iter(parts).join(", "),
            (written - self.written_bytes) / count
        );
        read.retain(|_, bytes| *bytes > 0);
        for (name, bytes) in read {
            println!("         the disk delivered {} MB to {name}", bytes / 1_000_000);
        }
        (self.written_bytes, self.height) = (written, 0);
    }
}

pub(crate) fn run(folder: &Path, args: &Args) -> Result<()> {
    let mut by_address = Vec::from_iter(0..args.accounts);
    if args.hashed || args.senders.is_some() {
        by_address.sort_by_cached_key(|&it| args.address(it).first_chunk::<8>().copied());
    }
    let (state, (versions, spent)) = (args.open(folder)?.tree(), Default::default());
    let mut chain = Chain {
        args,
        disk: FsDisk::new(folder)?,
        state,
        versions,
        height: 0,
        spent,
        written_bytes: 0,
        most_disk_bytes: 0,
    };
    chain.credit_all("load", &by_address, 0)?;

    let mut gained = vec![0i16; by_address.len()];
    let mut rng = ChaCha8Rng::seed_from_u64(args.seed);
    let mut wall_times = Vec::new();
    for block in 1..=args.blocks {
        let mut changes = Vec::new();
        for _ in 0..args.transfers {
            let from = rng.random_range(0..args.senders.unwrap_or(args.accounts));
            let to = (from + rng.random_range(1..args.accounts)) % args.accounts;
            for (account, amount) in [(from, -2), (to, 1)] {
                gained[account as usize] += amount;
                let (key, sends) = (args.address(account), amount < 0);
                changes.push(Change { key, amount: amount.into(), sends });
            }
        }
        let began = Instant::now();
        if args.calls {
            chain.call(&changes)?;
        } else {
            chain.rewrite(&summed(changes))?;
        }
        wall_times.push(began.elapsed());
        chain.end_block(block == args.blocks)?;
    }
    wall_times.sort();
    println!("the median block took {:.1?} by the clock", wall_times[wall_times.len() / 2]);
    chain.report("transfer", u64::from(args.blocks) * u64::from(args.transfers));
    chain.credit_all("credit", &by_address, 25)?;

    let (root, most_disk_bytes) = (chain.state.root(), chain.most_disk_bytes);
    let peak_mb = own_figure("status", "VmHWM:") / 1000;
    drop(chain);
    let start = Instant::now();
    let state = args.open(folder)?.open(root).context("the root was not kept")?;
    let opened = start.elapsed();
    for accounts in by_address.chunks(CREDITS_IN_A_BLOCK) {
        let keys = Vec::from_iter(accounts.iter().map(|&account| args.address(account)));
        for (&account, found) in accounts.iter().zip(state.read_many(&keys, balance)?) {
            let expected = OPENING_BALANCE + 25 + i128::from(gained[account as usize]);
            ensure!(found == Some(Some(expected)), "account {account} is wrong");
        }
    }
    println!(
        "root {root:.8}, peak {peak_mb} MB, packs {} MB; open in {opened:.1?}, all read and right in {:.1?}",
        most_disk_bytes / 1_000_000,
        start.elapsed()
    );
    Ok(())
}

/// One change for each account, in order.
fn summed(mut changes: Vec<Change>) -> Vec<Change> {
    changes.sort_unstable_by_key(|change| change.key);
    changes.dedup_by(|change, sum| {
        let is_same = change.key == sum.key;
        if is_same {
            (sum.amount, sum.sends) = (sum.amount + change.amount, sum.sends || change.sends);
        }
        is_same
    });
    changes
}

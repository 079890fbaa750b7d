//! The state's share of a transfer and of a credit, under four designs. There is no unsafe code.
//!
//! `arena DESIGN ACCOUNTS uniform|skewed BLOCKS FOLDER [CACHE_MIB DIRTY_MIB]`
//!
//! - `today`: the product's `Store` and `Tree`, with checkpoints and pruning.
//! - `resident`: the same chunks, and so the same roots, changed in place in one arena. Old rows go
//!   to an undo list, and new ones to a synced log. It cannot add accounts.
//! - `numbered`: another root: rows of 32 bytes in an array, under a tree of fours. The same log.
//! - `appended`: another root: rows are appended and hashed, and a hashed bitmap says which live.
//!   As many old rows are moved as new ones are written. It stands for the QMDB family.
#![forbid(unsafe_code)]
use marrowgate_state::{Options, Store, Tree};
use marrowgate_types::{Hash, hash_each};
use rustix::time::{ClockId, clock_gettime};
use std::{fs::File, hint::black_box, io::Write, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
type Key = [u8; 32];
const TRANSFERS: usize = 100_000;
const GROUP: usize = 256;

fn cpu() -> f64 {
    let t = clock_gettime(ClockId::ProcessCPUTime);
    t.tv_sec as f64 + t.tv_nsec as f64 / 1e9
}
fn figure(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(file).unwrap();
    text.lines()
        .find_map(|l| l.strip_prefix(name))
        .unwrap()
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

/// What a block does to one account.
#[derive(Clone, Copy)]
struct Change {
    key: Key,
    add: i64,
    nonces: u64,
}

/// The ledger's row: a base, and then perhaps a word of nonces.
fn changed(old: &[u8], change: &Change) -> ([u8; 57], usize) {
    let mut row = [0; 57];
    row[..old.len()].copy_from_slice(old);
    let base =
        u128::from_le_bytes(row[..16].try_into().unwrap()).strict_add_signed(change.add.into());
    row[..16].copy_from_slice(&base.to_le_bytes());
    let bits = u64::from_le_bytes(row[25..33].try_into().unwrap()) | change.nonces;
    row[25..33].copy_from_slice(&bits.to_le_bytes());
    row[16] = u8::from(bits != 0);
    (row, if bits != 0 { 57 } else { 17 })
}
fn first_row() -> [u8; 17] {
    let mut row = [0; 17];
    row[6] = 1;
    row
}

trait Design {
    /// The changes are sorted.
    fn apply(&mut self, changes: &[Change]) -> Hash;
    fn save(&mut self, is_last: bool);
}

struct Today {
    tree: Tree,
    most_dirty: u64,
    blocks: u64,
}
impl Design for Today {
    fn apply(&mut self, changes: &[Change]) -> Hash {
        let senders = Vec::from_iter(changes.iter().filter(|it| it.nonces != 0).map(|it| it.key));
        black_box(self.tree.read_many(&senders, |row| row[0]).unwrap());
        self.tree
            .rewrite(changes.iter().map(|it| &it.key[..]), &|at, old, out| {
                let (row, len) = changed(old.unwrap_or(&first_row()), &changes[at]);
                Some(out.extend_from_slice(&row[..len]))
            })
            .unwrap();
        self.tree.root()
    }
    fn save(&mut self, is_last: bool) {
        let store = self.tree.store();
        self.blocks += 1;
        if is_last || store.dirty_bytes() >= self.most_dirty {
            store.checkpoint(&[&self.tree]).unwrap();
            store.retain(&[self.tree.root()]);
            if store.prune_is_due() {
                store.prune().unwrap();
            }
        }
    }
}

struct Log {
    file: File,
    rows: Vec<u8>,
    undo: Vec<u8>,
}
impl Log {
    fn save(&mut self) {
        self.file.write_all(&self.rows).unwrap();
        self.file.sync_data().unwrap();
        self.rows.clear();
        self.undo.clear();
    }
}

/// Where a chunk lies, in lines of 64 bytes. A branch also has a number.
#[derive(Clone, Copy, Default)]
struct Place {
    line: u32,
    len: u16,
    link: u8,
    branch: u32,
}
const BUCKET: u32 = u32::MAX;
impl Place {
    fn span(self) -> std::ops::Range<usize> {
        let at = 64 * self.line as usize;
        at..at + self.len as usize
    }
}
struct Branch {
    children: [Place; 16],
    own: Place,
    parent: u32,
    depth: u8,
    is_stale: bool,
}
struct Resident {
    arena: Vec<u8>,
    free: Vec<Vec<u32>>,
    branches: Vec<Branch>,
    log: Log,
    hashed: usize,
}
fn nibble(key: &Key, depth: u8) -> usize {
    usize::from(key[usize::from(depth / 2)] >> (4 - depth % 2 * 4) & 15)
}

impl Resident {
    fn put(&mut self, chunk: &[u8], branch: u32) -> Place {
        let lines = chunk.len().div_ceil(64);
        let line = self.free[lines].pop().unwrap_or_else(|| {
            self.arena.resize(self.arena.len() + 64 * lines, 0);
            (self.arena.len() / 64 - lines) as u32
        });
        let place = Place { line, len: chunk.len() as u16, link: 0, branch };
        self.arena[place.span()].copy_from_slice(chunk);
        place
    }
    fn build(&mut self, keys: &[Key], parent: u32) -> Place {
        if keys.len() <= 32 {
            let mut chunk = vec![1, 0, 0];
            for key in keys {
                [&[32, 0, 17, 0, 0, 0, 0][..], key, &first_row()]
                    .iter()
                    .for_each(|it| chunk.extend_from_slice(it));
            }
            return self.put(&chunk, BUCKET);
        }
        let depth =
            (0..).find(|&d| nibble(&keys[0], d) != nibble(&keys[keys.len() - 1], d)).unwrap();
        let (number, mut chunk, mut slots) = (self.branches.len(), vec![2, 0, 0], 0u32);
        self.branches.push(Branch {
            children: Default::default(),
            own: Place::default(),
            parent,
            depth,
            is_stale: false,
        });
        for group in keys.chunk_by(|a, b| nibble(a, depth) == nibble(b, depth)) {
            let (child, slot) = (self.build(group, number as u32), nibble(&group[0], depth));
            self.branches[number].children[slot] = Place { link: chunk[1], ..child };
            if child.branch != BUCKET {
                self.branches[child.branch as usize].own.link = chunk[1];
            }
            chunk.extend(Hash::of(&self.arena[child.span()]).0);
            (chunk[1], slots) = (chunk[1] + 1, slots | 2 << slot);
        }
        let count = keys.len() as u64;
        chunk.extend(
            [
                &[depth, 0][..],
                &slots.to_le_bytes(),
                &count.to_le_bytes(),
                &(128 * count).to_le_bytes(),
            ]
            .concat(),
        );
        chunk.extend(&keys[0][..usize::from(depth.div_ceil(2))]);
        if depth % 2 == 1 {
            *chunk.last_mut().unwrap() &= 0xf0;
        }
        self.branches[number].own = self.put(&chunk, number as u32);
        self.branches[number].own
    }
    /// Each key's last branch and its slot there. The keys go down together, so their misses overlap.
    fn descend(&self, changes: &[Change], found: &mut Vec<(u32, usize)>) {
        found.clear();
        found.resize(changes.len(), (0, 0));
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for ((number, slot), change) in found.iter_mut().zip(changes) {
                let branch = &self.branches[*number as usize];
                *slot = nibble(&change.key, branch.depth);
                let next = branch.children[*slot].branch;
                moved |= next != BUCKET;
                *number = if next != BUCKET { next } else { *number };
            }
        }
        for &(number, slot) in &*found {
            let bucket = &self.arena[self.branches[number as usize].children[slot].span()];
            black_box(bucket.iter().step_by(64).fold(0, |all, it| all | it));
        }
    }
    fn row_of(&self, bucket: Place, key: &Key) -> std::ops::Range<usize> {
        let mut at = bucket.span().start + 3;
        while self.arena[at + 7..at + 39] != *key {
            at += 39 + usize::from(self.arena[at + 2]);
        }
        at + 39..at + 39 + usize::from(self.arena[at + 2])
    }
    /// Hashes chunks into their parents.
    fn hash(&mut self, chunks: &[(u32, Place)], stale: &mut [Vec<u32>]) {
        let inputs = Vec::from_iter(chunks.iter().map(|(_, it)| &self.arena[it.span()]));
        for (hash, &(parent, place)) in hash_each(&inputs).into_iter().zip(chunks) {
            let branch = &mut self.branches[parent as usize];
            self.arena[branch.own.span()][3 + 32 * usize::from(place.link)..][..32]
                .copy_from_slice(&hash.0);
            self.hashed += usize::from(place.len);
            if !std::mem::replace(&mut branch.is_stale, true) {
                stale[usize::from(branch.depth)].push(parent);
            }
        }
    }
    fn hash_branches(&mut self, depth: usize, count: usize, stale: &mut [Vec<u32>]) {
        let take = |number| {
            let it = &mut self.branches[number as usize];
            it.is_stale = false;
            (it.parent, it.own)
        };
        let chunks = Vec::from_iter(stale[depth].drain(..count).map(take));
        if depth > 0 {
            self.hash(&chunks, stale);
        }
    }
}
impl Design for Resident {
    fn apply(&mut self, changes: &[Change]) -> Hash {
        let (mut found, mut grown, mut stale) = (Vec::new(), Vec::new(), vec![Vec::new(); 12]);
        // The senders are read before anything is written, as the ledger must.
        for group in
            Vec::from_iter(changes.iter().copied().filter(|it| it.nonces != 0)).chunks(GROUP)
        {
            self.descend(group, &mut found);
            for (it, &(number, slot)) in group.iter().zip(&found) {
                black_box(self.row_of(self.branches[number as usize].children[slot], &it.key));
            }
        }
        for group in changes.chunks(2 * GROUP) {
            self.descend(group, &mut found);
            for (change, &(number, slot)) in group.iter().zip(&found) {
                let bucket = self.branches[number as usize].children[slot];
                let old = self.row_of(bucket, &change.key);
                let (row, len) = changed(&self.arena[old.clone()], change);
                self.log.undo.extend_from_slice(&self.arena[old.start - 32..old.end]);
                self.log.rows.extend_from_slice(&change.key);
                self.log.rows.extend_from_slice(&row[..len]);
                if len == old.len() {
                    self.arena[old].copy_from_slice(&row[..len]);
                    continue;
                }
                let all = bucket.span();
                grown.clear();
                for part in
                    [&self.arena[all.start..old.start], &row[..len], &self.arena[old.end..all.end]]
                {
                    grown.extend_from_slice(part);
                }
                grown[old.start - all.start - 37] = len as u8;
                self.free[all.len().div_ceil(64)].push(bucket.line);
                self.branches[number as usize].children[slot] =
                    Place { link: bucket.link, ..self.put(&grown, BUCKET) };
            }
            found.dedup();
            let buckets = Vec::from_iter(
                found.iter().map(|&(it, slot)| (it, self.branches[it as usize].children[slot])),
            );
            self.hash(&buckets, &mut stale);
            // All but the last of a level are finished, and are still in the processor's cache.
            for depth in (1..12).rev() {
                if stale[depth].len() > 64 {
                    self.hash_branches(depth, (stale[depth].len() - 1) / 16 * 16, &mut stale);
                }
            }
        }
        (0..12).rev().for_each(|depth| self.hash_branches(depth, stale[depth].len(), &mut stale));
        Hash::of(&self.arena[self.branches[0].own.span()])
    }
    fn save(&mut self, is_last: bool) {
        self.log.save();
        if is_last {
            print!("[hashed {} MB] ", std::mem::take(&mut self.hashed) / 1_000_000);
        }
    }
}

/// From an address to a number. It is in no root, and trusts 64 bits of the address.
struct Numbers(Vec<(u64, u32)>);
impl Numbers {
    fn new(keys: &[Key]) -> Self {
        let mut table = Self(vec![(0, 0); keys.len() * 3 / 2 + 4096]);
        for (number, key) in keys.iter().enumerate() {
            let at = table.find(key);
            table.0[at] = (Self::tag(key), number as u32);
        }
        table
    }
    fn tag(key: &Key) -> u64 {
        u64::from_be_bytes(key[..8].try_into().unwrap())
    }
    fn home(&self, key: &Key) -> usize {
        ((u128::from(Self::tag(key)) * (self.0.len() - 4096) as u128) >> 64) as usize
    }
    fn find(&self, key: &Key) -> usize {
        (self.home(key)..).find(|&at| [0, Self::tag(key)].contains(&self.0[at].0)).unwrap()
    }
    fn all(&self, changes: &[Change]) -> Vec<usize> {
        Vec::from_iter(changes.chunks(GROUP).flat_map(|group| {
            black_box(group.iter().fold(0, |all, it| all | self.0[self.home(&it.key)].0));
            group.iter().map(|it| self.find(&it.key))
        }))
    }
}

struct Numbered {
    numbers: Numbers,
    levels: Vec<Vec<Key>>,
    log: Log,
}
impl Design for Numbered {
    fn apply(&mut self, changes: &[Change]) -> Hash {
        let mut order = Vec::from_iter(
            self.numbers
                .all(changes)
                .into_iter()
                .zip(0u32..)
                .map(|(it, at)| (self.numbers.0[it].1, at)),
        );
        order.sort_unstable();
        for group in order.chunks(GROUP) {
            black_box(group.iter().fold(0, |all, it| {
                all | self.levels[0][it.0 as usize][0] | changes[it.1 as usize].add as u8
            }));
            for &(number, at) in group {
                let (row, change) = (&mut self.levels[0][number as usize], &changes[at as usize]);
                self.log.undo.extend_from_slice(row);
                let new = changed(&row[..16], change).0;
                row.copy_from_slice(&new[..32]);
                self.log.rows.extend_from_slice(&number.to_le_bytes());
                self.log.rows.extend_from_slice(row);
            }
        }
        let mut stale = Vec::from_iter(order.iter().map(|it| it.0 as usize));
        for level in 1..self.levels.len() {
            stale.iter_mut().for_each(|it| *it /= 4);
            stale.dedup();
            let [below, here] = &mut self.levels[level - 1..=level] else { unreachable!() };
            for group in stale.chunks(GROUP) {
                black_box(group.iter().fold(0, |all, &it| {
                    all | below[4 * it][0] | below[4 * it + 3][0] | here[it][0]
                }));
                let inputs =
                    Vec::from_iter(group.iter().map(|&it| below[4 * it..][..4].as_flattened()));
                hash_each(&inputs).into_iter().zip(group).for_each(|(hash, &it)| here[it] = hash.0);
            }
        }
        Hash::of(self.levels.last().unwrap().as_flattened())
    }
    fn save(&mut self, _: bool) {
        self.log.save();
    }
}

/// The rows lie in a ring, of which about half is live.
struct Appended {
    numbers: Numbers,
    rows: Vec<[u8; 96]>,
    live: Vec<u8>,
    head: usize,
    tail: usize,
    log: Log,
}
impl Appended {
    fn push(&mut self, slot: usize, row: [u8; 96]) {
        let (old, new) = (self.numbers.0[slot].1 as usize, self.head % self.rows.len());
        self.live[old / 8] &= !(1 << (old % 8));
        self.live[new / 8] |= 1 << (new % 8);
        (self.rows[new], self.numbers.0[slot].1, self.head) = (row, new as u32, self.head + 1);
        self.log.rows.extend_from_slice(&row);
    }
}
impl Design for Appended {
    fn apply(&mut self, changes: &[Change]) -> Hash {
        let start = self.log.rows.len();
        for (slots, group) in self.numbers.all(changes).chunks(GROUP).zip(changes.chunks(GROUP)) {
            black_box(
                slots
                    .iter()
                    .map(|&it| &self.rows[self.numbers.0[it].1 as usize])
                    .fold(0, |all, it| all | it[0] | it[95]),
            );
            for (&slot, change) in slots.iter().zip(group) {
                let mut row = self.rows[self.numbers.0[slot].1 as usize];
                let new = changed(&row[32..89], change).0;
                row[32..89].copy_from_slice(&new);
                self.push(slot, row);
            }
        }
        let mut moved = Vec::new();
        while moved.len() < changes.len() {
            let at = self.tail % self.rows.len();
            self.tail += 1;
            if self.live[at / 8] >> (at % 8) & 1 == 1 {
                moved.push(Change {
                    key: self.rows[at][..32].try_into().unwrap(),
                    add: 0,
                    nonces: 0,
                });
            }
        }
        for slot in self.numbers.all(&moved) {
            self.push(slot, self.rows[self.numbers.0[slot].1 as usize]);
        }
        Hash::of([Hash::of(&self.log.rows[start..]).0, Hash::of(&self.live).0].as_flattened())
    }
    fn save(&mut self, _: bool) {
        self.log.save();
    }
}

fn timed(
    name: &str,
    design: &mut dyn Design,
    each: usize,
    blocks: usize,
    mut make: impl FnMut(usize) -> Vec<Change>,
) {
    let (mut applying, mut saving, mut root, mut walls) = (0.0, 0.0, Hash::ZERO, Vec::new());
    let written = figure("/proc/self/io", "wchar:");
    for block in 0..blocks {
        let (changes, began, wall) = (make(block), cpu(), Instant::now());
        root = design.apply(&changes);
        walls.push(wall.elapsed().as_millis());
        let applied = cpu();
        design.save(block + 1 == blocks);
        (applying, saving) = (applying + applied - began, saving + cpu() - applied);
    }
    walls.sort();
    let (count, bytes) = ((each * blocks) as f64, figure("/proc/self/io", "wchar:") - written);
    print!(
        "{name}: {:.2} + {:.2} us, {:.0} B, median {} ms, root {:.8}; ",
        1e6 * applying / count,
        1e6 * saving / count,
        bytes / count,
        walls[blocks / 2],
        root.to_string()
    );
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let number = |at: usize, usual| args.get(at).map_or(usual, |it| it.parse::<usize>().unwrap());
    let (count, folder) = (number(2, 0), std::path::Path::new(&args[5]));
    let mut seed = 1u64;
    let mut random = move || {
        seed = seed.wrapping_add(0xa076_1d64_78bd_642f);
        let wide = u128::from(seed) * u128::from(seed ^ 0xe703_7ed1_a0b4_28db);
        wide as u64 ^ (wide >> 64) as u64
    };
    let keys: Vec<Key> = (0..count)
        .map(|_| [(); 4].map(|()| random().to_le_bytes()).as_flattened().try_into().unwrap())
        .collect();
    let mut sorted = keys.clone();
    sorted.sort_unstable_by_key(Numbers::tag);
    let credits =
        |keys: &[Key], add| Vec::from_iter(keys.iter().map(|&key| Change { key, add, nonces: 0 }));
    std::fs::create_dir(folder).unwrap();
    let before = figure("/proc/self/status", "VmRSS:");
    let log =
        Log { file: File::create(folder.join("log")).unwrap(), rows: Vec::new(), undo: Vec::new() };
    let mut design: Box<dyn Design> = match &*args[1] {
        "today" => {
            let options =
                Options { cache_bytes: (number(6, 192) as u64) << 20, ..Options::default() };
            let store =
                Store::new(Arc::new(marrowgate_disk::FsDisk::new(folder).unwrap()), options)
                    .unwrap();
            let mut it =
                Today { tree: store.tree(), most_dirty: (number(7, 192) as u64) << 20, blocks: 0 };
            sorted.chunks(100_000).for_each(|keys| {
                it.apply(&credits(keys, 0));
                it.save(false)
            });
            it.save(true);
            Box::new(it)
        }
        "resident" => {
            let mut it = Resident {
                arena: Vec::with_capacity(200 * count),
                free: vec![Vec::new(); 80],
                branches: Vec::new(),
                log,
                hashed: 0,
            };
            it.build(&sorted, 0);
            Box::new(it)
        }
        "numbered" => {
            let sizes = std::iter::successors(Some(count), |&it| (it > 4).then(|| it.div_ceil(4)));
            Box::new(Numbered {
                numbers: Numbers::new(&keys),
                levels: sizes.map(|it| vec![[1; 32]; it.next_multiple_of(4)]).collect(),
                log,
            })
        }
        _ => {
            let mut rows = vec![[1; 96]; 2 * count + 4 * TRANSFERS];
            rows.iter_mut().zip(&keys).for_each(|(row, key)| row[..32].copy_from_slice(key));
            let live = (0..rows.len() / 8).map(|it| if it < count / 8 { 255 } else { 0 }).collect();
            Box::new(Appended {
                numbers: Numbers::new(&keys),
                rows,
                live,
                head: count,
                tail: 0,
                log,
            })
        }
    };
    print!("{} {count} {} {:?}: ", args[1], args[3], &args[6..]);
    timed("transfer", &mut *design, TRANSFERS, number(4, 0), |block| {
        let mut all = Vec::from_iter((0..TRANSFERS).flat_map(|_| {
            let [a, b] = [random() as usize % count, random() as usize % count];
            let zipf =
                count.saturating_sub(((count + 1) as f64).powf(b as f64 / count as f64) as usize);
            let (from, to) = if args[3] == "uniform" { (a, b) } else { (a % 20_000, zipf) };
            [
                Change { key: keys[from], add: -2, nonces: 1 << (block % 64) },
                Change { key: keys[to], add: 1, nonces: 0 },
            ]
        }));
        all.sort_unstable_by_key(|it| Numbers::tag(&it.key));
        all.dedup_by(|it, sum| {
            (it.key == sum.key)
                .then(|| {
                    sum.add += it.add;
                    sum.nonces |= it.nonces
                })
                .is_some()
        });
        all
    });
    timed("credit", &mut *design, 80_000, count / 80_000, |block| {
        credits(&sorted[80_000 * block..][..80_000], 25)
    });
    println!("{:.0} MB", (figure("/proc/self/status", "VmHWM:") - before) / 1e3);
    std::fs::remove_dir_all(folder).unwrap();
}

//! Freeing the disk that old states hold: mark, sweep, then compact.
//!
//! 1. *Mark* all that the kept roots and the pins of one instant reach. Checkpoints go on meanwhile,
//!    and flag what they write or reuse as fresh. A fresh chunk's children are fresh too, or were
//!    reachable at that instant.
//! 2. *Sweep* from the index whatever is neither marked nor fresh.
//! 3. *Compact* the emptiest packs, until the dead bytes are within the *slack*: copy what
//!    lives, then remove the pack. Most chunks die soon, so a pack that can wait is seldom copied.
//!    The slack is as large as the live chunks, unless the disk is too small for that.
//!    The writer is held for one pack at a time, so checkpoints pass in between.
//!
//! Only the last step touches the disk. A crash brings swept chunks back, perhaps without their
//! children, which is why a chunk's presence is never taken to mean that its subtree is whole.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use hashbrown::HashSet;
use marrowgate_types::Hash;

use crate::{
    Result, StateError, Store,
    chunk::Chunk,
    link::Link,
    packs::{
        families::Families,
        index::{Entry, FRESH, MARKED},
        writer::Writer,
    },
    pin::Pin,
};

/// Enough to meet each line of the index's memory about once, in a state of a gigabyte.
const MARKED_AT_ONCE: usize = 1 << 17;

/// A pack is compacted whenever one part in this many of it is live at most.
const NEARLY_EMPTY: u64 = 16;

/// The slack is at least one part in this many of the live chunks, which bounds how often each is copied.
const LEAST_SLACK: u64 = 8;

/// A pruning is late once the packs have grown by one part in this many since it began, or
/// have taken half of the room that was free then.
const LATE_GROWTH: u64 = 8;

/// What one pruning did.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Pruned {
    /// The dead bytes in the packs that it removed.
    pub freed_bytes: u64,
    /// The live bytes that it copied out of them.
    pub copied_bytes: u64,
}

/// A pack that is worth compacting.
struct Sparse {
    pack: u32,
    size: u64,
    live_bytes: u64,
    live: Vec<Entry>,
}

impl Store {
    /// Whether enough has been written since the last pruning to be worth another. Pruning whenever
    /// this says so keeps the packs within two and a half times the live chunks, plus three packs.
    pub fn prune_is_due(&self) -> bool {
        let due = self.0.packs.prune_at_bytes.load(SeqCst).max(self.least_growth_bytes());
        self.0.packs.bytes.load(SeqCst) >= due && self.syncs_if_idle().is_some()
    }

    /// Frees disk that no kept root and no live tree, blob, value or iterator needs.
    ///
    /// It takes a while, and may run on any thread beside anything else. Beside a
    /// [`StateSync`](crate::StateSync) it does nothing, since the sync may need any chunk.
    pub fn prune(&self) -> Result<Pruned> {
        self.prune_for(0)
    }

    /// Makes what room it can for a sync of about `bytes`, if that may not fit. It then stops keeping every
    /// root but the latest, and whatever an unfinished sync has fetched.
    pub fn make_room_for_sync(&self, bytes: u64) -> Result<()> {
        if self.0.packs.free_bytes() < bytes.saturating_add(self.least_growth_bytes()) {
            let mut kept = self.0.kept.lock();
            *kept = Vec::from_iter(kept.last().copied());
            drop(kept);
            self.prune_for(bytes.saturating_mul(2))?;
        }
        Ok(())
    }

    /// Prunes as if the disk had `wanted_bytes` less room.
    fn prune_for(&self, wanted_bytes: u64) -> Result<Pruned> {
        let mut families = self.0.pruning.lock();
        let before = self.0.packs.bytes.load(SeqCst);
        self.0.pruning_began_at_bytes.store(before, SeqCst);
        let Some(syncs) = self.syncs_if_idle() else { return Ok(Pruned::default()) };
        let (roots, pins) = self.write(|writer| {
            families.extend(std::mem::take(&mut writer.families), self.0.options.cache_bytes);
            self.0.packs.index.clear(MARKED | FRESH);
            let kept = self.0.kept.lock();
            Ok((kept.clone(), self.0.pins.live()))
        })?;
        let tops = [roots, stored_below(pins)].concat();
        if self.mark(tops.clone(), &mut families).is_err() {
            self.0.packs.index.clear(MARKED);
            *families = Families::default();
            self.mark(tops, &mut families)?;
        }
        let swept = self.write(|writer| {
            Ok((self.syncs_if_idle() == Some(syncs)).then(|| self.sweep(writer, wanted_bytes)))
        })?;
        let Some((slack_bytes, sparse)) = swept else { return Ok(Pruned::default()) };

        let mut pruned = Pruned::default();
        let spare_bytes = slack_bytes.min(self.0.packs.free_bytes()) / 2;
        let spare_packs = (spare_bytes / u64::from(self.0.options.pack_bytes)) as usize;
        for Sparse { pack, size, live_bytes, mut live } in sparse {
            live.sort_unstable_by_key(|entry| entry.offset);
            // It hurries well before checkpoints have to wait for it.
            let is_urgent = self.is_tight() || self.is_late(2 * self.growth_bytes());
            if let Some(survivors) = self.0.packs.survivors(pack, &live, is_urgent)? {
                self.write(|writer| writer.compact(pack, &live, survivors, self.roots()))?;
                self.write(|writer| writer.remove_spares(spare_packs))?;
                pruned.freed_bytes += size - live_bytes;
                pruned.copied_bytes += live_bytes;
            }
        }
        self.write(|writer| writer.remove_spares(spare_packs))?;
        let growth_bytes = self.least_growth_bytes().max(slack_bytes / 2);
        // What was written meanwhile counts towards the next, or a slow pruning would put that off.
        let left_bytes = before.saturating_sub(pruned.freed_bytes);
        let left_bytes = left_bytes.min(self.0.packs.bytes.load(SeqCst));
        self.0.packs.prune_at_bytes.store(left_bytes + growth_bytes, SeqCst);
        Ok(pruned)
    }

    /// Waits for a pruning that has fallen behind. It gets the writer only between checkpoints, so on a
    /// slow disk, where one follows another, it would never end and the packs would fill the disk.
    ///
    /// If the next checkpoint may not fit, it also does a pruning that is due. So a node that has filled its
    /// disk can start again.
    pub fn make_room(&self) -> Result<()> {
        let is_tight = self.is_tight();
        if is_tight || self.is_late(self.growth_bytes()) {
            drop(self.0.pruning.lock());
        }
        // The point at which one is due was set before the start, perhaps with more room.
        let is_first = self.0.pruning_began_at_bytes.load(SeqCst) == 0;
        if is_tight && (is_first || self.prune_is_due()) {
            self.prune()?;
        }
        Ok(())
    }

    /// Whether the next checkpoint may not fit.
    fn is_tight(&self) -> bool {
        self.0.packs.free_bytes() < self.0.dirty.bytes() + self.least_growth_bytes()
    }

    /// How much the packs have grown since the last pruning began.
    fn growth_bytes(&self) -> u64 {
        self.0.packs.bytes.load(SeqCst).saturating_sub(self.0.pruning_began_at_bytes.load(SeqCst))
    }

    fn is_late(&self, growth_bytes: u64) -> bool {
        let late_bytes = self.0.pruning_began_at_bytes.load(SeqCst) / LATE_GROWTH;
        growth_bytes >= late_bytes.min(self.0.packs.free_bytes()).max(self.least_growth_bytes())
    }

    fn least_growth_bytes(&self) -> u64 {
        2 * u64::from(self.0.options.pack_bytes)
    }

    /// How many syncs there have been, unless one is alive.
    fn syncs_if_idle(&self) -> Option<u64> {
        let ended = self.0.syncs_ended.load(SeqCst);
        (self.0.syncs_begun.load(SeqCst) == ended).then_some(ended)
    }

    /// Chunks that share a tag are all marked and all followed, so a shared tag only keeps too much.
    ///
    /// A child of a known family has only its tag. If that leads to damage, it counts as lost even if it has
    /// a second copy, which only a marking without families finds.
    fn mark(&self, mut ahead: Vec<Hash>, families: &mut Families) -> Result<()> {
        let (packs, mut known) = (&self.0.packs, std::mem::take(families));
        let is_large = packs.are_large();
        let mut parents = Vec::new();
        while !ahead.is_empty() {
            let unread = parents.len();
            packs.index.mark(&mut ahead, &mut parents);
            parents[unread..].sort_unstable_by_key(|(_, it)| Reverse((it.pack, it.offset)));
            ahead.clear();
            while ahead.len() < MARKED_AT_ONCE
                && let Some((hash, parent)) = parents.pop()
            {
                let first_child = ahead.len();
                if let Some(children) = known.take(parent) {
                    ahead.extend(children);
                } else if let Some(found) = crate::packs::unless_damaged(packs.read(parent))? {
                    let chunk = Chunk::split(&found.bytes);
                    ahead.extend(chunk.ok_or(StateError::Malformed(found.hash))?.children());
                } else if let Some(twin) = packs.get(hash)? {
                    if twin.entry.position() == parent.position() && twin.entry.pack == parent.pack
                    {
                        // The read has worked this time, and its children are yet to be marked.
                        parents.push((hash, parent));
                    } else {
                        packs.index.remove(parent);
                    }
                    continue;
                } else {
                    // Sweeping now would throw away good chunks below the damaged one.
                    return Err(packs.damaged(hash));
                }
                if is_large {
                    families.note(parent, &ahead[first_child..], self.0.options.cache_bytes);
                }
            }
        }
        Ok(())
    }

    /// How many dead bytes may stay. Half as many again come before the next pruning, which leaves a
    /// quarter of the disk's room for what is written while that runs.
    fn slack_bytes(&self, live_bytes: u64, wanted_bytes: u64) -> u64 {
        let dead_bytes = self.0.packs.bytes.load(SeqCst).saturating_sub(live_bytes);
        let room_bytes = self.0.packs.free_bytes().saturating_add(dead_bytes);
        (room_bytes.saturating_sub(wanted_bytes) / 2).clamp(live_bytes / LEAST_SLACK, live_bytes)
    }

    /// Returns the slack, and the packs to compact. The emptiest come first, so
    /// that a nearly full disk gains room before it needs any.
    fn sweep(&self, writer: &Writer, wanted_bytes: u64) -> (u64, Vec<Sparse>) {
        let index = &self.0.packs.index;
        let mut live_bytes = BTreeMap::<u32, u64>::new();
        index.retain(|entry| {
            let is_live = entry.flags & (MARKED | FRESH) != 0;
            if is_live {
                *live_bytes.entry(entry.pack).or_default() += entry.position().stored_bytes();
            }
            is_live
        });
        let mut sparse = Vec::from_iter(writer.sealed.iter().map(|(&pack, &size)| {
            let live_bytes = live_bytes.get(&pack).copied().unwrap_or(0);
            Sparse { pack, size, live_bytes, live: Vec::new() }
        }));
        sparse.sort_by_key(|sparse| sparse.live_bytes);
        let all_live: u64 = live_bytes.values().sum();
        let slack_bytes = self.slack_bytes(all_live, wanted_bytes);
        let allowed = all_live + slack_bytes;
        let mut excess = writer.sealed.values().sum::<u64>().saturating_sub(allowed);
        sparse.retain(|&Sparse { size, live_bytes, .. }| {
            let is_sparse = u128::from(live_bytes) * u128::from(allowed)
                <= u128::from(size) * u128::from(all_live);
            let is_taken = excess > 0 && is_sparse || live_bytes * NEARLY_EMPTY <= size;
            excess = excess.saturating_sub(if is_taken { size - live_bytes } else { 0 });
            is_taken
        });
        let mut lists = BTreeMap::from_iter(sparse.iter_mut().map(|it| (it.pack, &mut it.live)));
        index.retain(|entry| {
            lists.entry(entry.pack).and_modify(|live| live.push(entry));
            true
        });
        (slack_bytes, sparse)
    }
}

/// The stored chunks that `pins` reach directly or through dirty ones. Taking the pins by value lets
/// their dirty chunks die during the long part of marking.
fn stored_below(pins: Vec<Arc<Pin>>) -> Vec<Hash> {
    let mut ahead: Vec<Link> = pins.iter().flat_map(|pin| pin.links.clone()).collect();
    // Every dirty cell met here was alive at the start, so no two can have had the same address.
    let mut seen_cells = HashSet::new();
    let mut seen_hashes = HashSet::new();
    let mut stored = Vec::new();
    while let Some(link) = ahead.pop() {
        if let Some(cell) = link.cell().filter(|cell| !cell.is_saved())
            && !seen_cells.insert(Arc::as_ptr(cell))
        {
            continue;
        }
        match link.dirty() {
            Ok(node) => ahead.extend_from_slice(node.links()),
            Err(hash) if seen_hashes.insert(hash) => stored.push(hash),
            Err(_) => {}
        }
    }
    stored
}

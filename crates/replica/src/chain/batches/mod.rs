//! The batches that await a block, and the leader's choice among them.
//!
//! Each author has a quota in the sense of max-min fairness: when batches compete, for memory or for
//! a block, the author with the most yields. Room that others leave is anyone's to use, so a single
//! busy producer can fill a block.

mod cancels;
mod checked;
mod reserve;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;

use marrowgate_types::{
    BYTES_PER_UNIT, BatchHash, BatchKind, Epoch, Height, Params, ProducerId, Transaction, Units,
};

use marrowgate_wire::{ShortName, short_name};

use self::cancels::{Cancels, named};
pub(crate) use self::checked::Checked;
use self::reserve::Reserve;
use crate::HeldBatch;
use crate::chain::tree::MAX_VOUCHED;
use crate::limits::{
    HOLD_BLOCKS, MAX_BLOCK_BATCHES, URGENT_SHARE, WAITING_SHARE, batch_weight, blocks_in,
    send_weight,
};

/// For this many blocks a confirmed batch is remembered, so that a late copy is not proposed again.
const REMEMBERED_BLOCKS: usize = 8;
/// For this many a batch is kept in case a block names it.
const RESERVE_BLOCKS: u64 = 32;
/// A block has room for at least this many batches of calls to locked contracts.
const WAITING_BATCHES: u64 = 8;

/// A batch that is passed on is taken only within this many blocks' worth of its kind.
const PASSED_ON_BLOCKS: u64 = 2;
/// The kinds of batch that a cancel may be in.
pub(crate) const CANCEL_KINDS: [BatchKind; 2] = [BatchKind::Reserved, BatchKind::Cancels];

/// The largest batch of more than one call to a locked contract.
pub(crate) fn waiting_batch_bytes(params: &Params) -> u64 {
    params.ordinary_units.0 / WAITING_SHARE * BYTES_PER_UNIT as u64 / WAITING_BATCHES
}

/// The size of the calls to locked contracts that a block takes of a crowd. It takes only whole
/// batches, so it may leave the room of one unused.
pub(crate) fn waiting_bytes_per_block(params: &Params) -> u64 {
    (WAITING_BATCHES - 1) * waiting_batch_bytes(params)
}

/// A batch's weight and its bulk.
fn weigh(batch: &HeldBatch, params: &Params) -> (Units, Units) {
    let weight = batch.weight(params);
    if batch.kind() != BatchKind::Waiting {
        return (weight, weight);
    }
    let size: Units = batch.transactions().iter().map(Transaction::size_units).sum();
    (weight, weight.max(Units(WAITING_SHARE * size.0)).min(params.ordinary_units))
}

#[derive(Debug)]
struct Entry {
    batch: HeldBatch,
    weight: Units,
    /// How much it takes of what blocks hold of its kind.
    bulk: Units,
    arrival: u64,
    /// The arrival of its latest copy.
    latest: u64,
    /// The confirmed height when it arrived, or when its author last sent it.
    since: Height,
}

/// One author's batches of one kind.
#[derive(Debug, Default)]
struct Backlog {
    /// By arrival.
    hashes: BTreeMap<u64, BatchHash>,
    /// By the arrival of their latest copies.
    latest: BTreeMap<u64, BatchHash>,
    bulk: Units,
}

#[derive(Debug)]
pub(crate) struct Batches {
    epoch: Arc<Epoch>,
    /// The heaviest block that the producers can run in time.
    capacity: Units,
    me: Option<ProducerId>,
    entries: BTreeMap<BatchHash, Entry>,
    backlogs: BTreeMap<(BatchKind, ProducerId), Backlog>,
    arrivals: u64,
    bytes: u64,
    height: Height,
    confirmed: VecDeque<BTreeSet<BatchHash>>,
    /// Authors whose batches were missing in a failed round, with the height of their release.
    withholding: BTreeMap<ProducerId, Height>,
    /// Batches that may have yet to reach the others, and that the next block leaves out.
    held_back: BTreeSet<BatchHash>,
    checked: Checked,
    /// Those that were fetched for a proposal, in case its round fails. The next leader names the same ones, and a voter
    /// on a thin link that fetched them anew in every round would never have them all. Nothing proves their author.
    fetched: Reserve,
    /// Those whose signatures nobody here has checked. Only a certified block may have them.
    unchecked: Reserve,
}

impl Batches {
    pub(crate) fn new(epoch: Arc<Epoch>, me: Option<ProducerId>, height: Height) -> Self {
        Self {
            capacity: epoch.params.ordinary_units,
            epoch,
            me,
            entries: BTreeMap::new(),
            backlogs: BTreeMap::new(),
            arrivals: 0,
            bytes: 0,
            height,
            confirmed: VecDeque::new(),
            withholding: BTreeMap::new(),
            held_back: BTreeSet::new(),
            checked: Checked::default(),
            fetched: Reserve::new(RESERVE_BLOCKS),
            // Their blocks are far ahead of this node's.
            unchecked: Reserve::new(RESERVE_BLOCKS + MAX_VOUCHED as u64),
        }
    }

    pub(crate) fn set_epoch(&mut self, epoch: Arc<Epoch>) {
        for Entry { batch, weight, bulk, .. } in self.entries.values_mut() {
            let backlog = self.backlogs.entry((batch.kind(), batch.author())).or_default();
            backlog.bulk -= *bulk;
            (*weight, *bulk) = weigh(batch, &epoch.params);
            backlog.bulk += *bulk;
        }
        self.epoch = epoch;
    }

    pub(crate) fn set_author(&mut self, me: Option<ProducerId>) {
        self.me = me;
    }

    fn producers(&self) -> u64 {
        self.epoch.committee.size() as u64
    }

    pub(crate) fn get(&self, hash: BatchHash) -> Option<HeldBatch> {
        self.entries.get(&hash).map(|entry| entry.batch.clone())
    }

    /// A batch whose hash begins so.
    pub(crate) fn find(&self, name: ShortName) -> Option<HeldBatch> {
        let mut least = BatchHash([0; 32]);
        least.0[..name.len()].copy_from_slice(&name);
        let (&hash, entry) = self.entries.range(least..).next()?;
        (short_name(hash) == name).then(|| entry.batch.clone())
    }

    /// A batch that a block names, which may also have been fetched.
    pub(crate) fn get_named(&self, hash: BatchHash) -> Option<HeldBatch> {
        self.get(hash).or_else(|| self.fetched.get(hash))
    }

    /// Keeps a batch that this node has asked for, and whose signatures it has checked.
    pub(crate) fn keep_fetched(&mut self, batch: &HeldBatch) {
        self.fetched.add(batch, self.height);
    }

    pub(crate) fn get_unchecked(&self, hash: BatchHash) -> Option<HeldBatch> {
        self.unchecked.get(hash)
    }

    pub(crate) fn keep_unchecked(&mut self, batch: &HeldBatch) {
        self.unchecked.add(batch, self.height);
    }

    pub(crate) fn drop_unchecked(&mut self, hash: BatchHash) {
        self.unchecked.remove(hash);
    }

    pub(crate) fn of_kind(&self, kind: BatchKind) -> impl Iterator<Item = &HeldBatch> {
        self.entries.values().map(|entry| &entry.batch).filter(move |batch| batch.kind() == kind)
    }

    /// Whether it holds the batch, or has lately seen it confirmed.
    pub(crate) fn knows(&self, hash: BatchHash) -> bool {
        self.entries.contains_key(&hash) || self.confirmed.iter().any(|it| it.contains(&hash))
    }

    pub(crate) fn capacity(&self) -> Units {
        self.capacity
    }

    pub(crate) fn set_capacity(&mut self, capacity: Units) {
        self.capacity = capacity;
    }

    pub(crate) fn hold_back(&mut self, hashes: BTreeSet<BatchHash>) {
        self.held_back = hashes;
    }

    /// The other authors' batches that have come since the last block was confirmed, but for pressing ones.
    pub(crate) fn newest_of_others(&self) -> impl Iterator<Item = BatchHash> {
        let is_new = |Entry { batch, since, .. }: &Entry| {
            Some(batch.author()) != self.me && !batch.kind().is_pressing() && *since == self.height
        };
        self.entries.iter().filter(move |(_, entry)| is_new(entry)).map(|(&hash, _)| hash)
    }

    /// The other authors' batches that came after the arrival `seen`, which it moves to the latest.
    pub(crate) fn others_since(&self, seen: &mut u64) -> Vec<HeldBatch> {
        let first = std::mem::replace(seen, self.arrivals) + 1;
        let others = self.backlogs.iter().filter(|&(&(_, author), _)| Some(author) != self.me);
        let hashes = others.flat_map(|(_, backlog)| backlog.hashes.range(first..));
        hashes.map(|(_, hash)| self.entries[hash].batch.clone()).collect()
    }

    /// The batches that this store has lately held or seen confirmed.
    pub(crate) fn checked(&self) -> Checked {
        self.checked.clone()
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    fn backlogs_of(&self, kind: BatchKind) -> impl Iterator<Item = (ProducerId, &Backlog)> {
        let all = (kind, ProducerId(0))..=(kind, ProducerId(u16::MAX));
        self.backlogs.range(all).map(|(&(_, author), backlog)| (author, backlog))
    }

    /// How full a backlog is, as a weight. A tiny batch counts as its share of a block's list.
    fn fill(&self, backlog: &Backlog) -> u64 {
        let least = self.capacity.0 / MAX_BLOCK_BATCHES as u64;
        backlog.bulk.0.max(backlog.hashes.len() as u64 * least)
    }

    fn total_fill(&self, kind: BatchKind) -> u64 {
        self.backlogs_of(kind).map(|(_, backlog)| self.fill(backlog)).sum()
    }

    /// The weight of all that it holds.
    pub(crate) fn weight(&self) -> Units {
        self.entries.values().map(|entry| entry.weight).sum()
    }

    /// The weight of the other authors' ordinary batches that came within the last so many `blocks`.
    pub(crate) fn others_weight(&self, blocks: u64) -> Units {
        let others = self.backlogs_of(BatchKind::Ordinary).filter(|&(it, _)| Some(it) != self.me);
        let recent = others.flat_map(|(_, backlog)| {
            let entries = backlog.hashes.values().rev().map(|hash| &self.entries[hash]);
            entries.take_while(|it| self.height.0.saturating_sub(it.since.0) <= blocks)
        });
        recent.map(|entry| entry.weight).sum()
    }

    /// The weight of the cancels in this producer's batches, and in the other authors'.
    pub(crate) fn cancels_weight(&self) -> (Units, Units) {
        let all: Units = self.backlogs_of(BatchKind::Cancels).map(|(_, it)| it.bulk).sum();
        let own = self.me.and_then(|me| self.backlogs.get(&(BatchKind::Cancels, me)));
        let own = own.map_or(Units::ZERO, |it| it.bulk);
        (own, all - own)
    }

    /// What a block will take of this node's calls to locked contracts, beside the crowded authors'.
    pub(crate) fn own_waiting_bytes_per_block(&self) -> u64 {
        let is_crowded = |backlog: &Backlog| backlog.bulk.0 >= self.capacity.0 / self.producers();
        let others = self.backlogs_of(BatchKind::Waiting);
        let others = others.filter(|&(author, it)| Some(author) != self.me && is_crowded(it));
        let authors = others.count() + usize::from(self.me.is_some());
        waiting_bytes_per_block(&self.epoch.params) / authors.max(1) as u64
    }

    /// Whether this producer may send another batch of `kind`.
    pub(crate) fn may_send(&self, kind: BatchKind) -> bool {
        let limit = match kind {
            // One that is kept back may lose to its target, so only admission bounds them.
            BatchKind::Cancels => return true,
            BatchKind::Reserved | BatchKind::Urgent => {
                HOLD_BLOCKS * self.epoch.params.ordinary_units.0 / 2
            }
            BatchKind::Ordinary | BatchKind::Waiting => send_weight(self.capacity).0,
        };
        let own = self.me.and_then(|me| self.backlogs.get(&(kind, me)));
        own.is_none_or(|own| self.fill(own) < limit / self.producers())
            || self.total_fill(kind) < limit
    }

    /// The batches that hold a cancel, of the other authors that are wanted, each one's oldest first. Those
    /// of the rest are not looked at, since a halt can leave tens of thousands.
    pub(crate) fn others_cancels(
        &self,
        is_wanted: impl Fn(ProducerId) -> bool,
    ) -> impl Iterator<Item = &HeldBatch> {
        let backlogs = CANCEL_KINDS.into_iter().flat_map(|kind| self.backlogs_of(kind));
        let others =
            backlogs.filter(move |&(author, _)| Some(author) != self.me && is_wanted(author));
        let batches =
            others.flat_map(|(_, it)| it.hashes.values()).map(|it| &self.entries[it].batch);
        batches.filter(|batch| batch.transactions().iter().any(|it| named(it).is_some()))
    }

    /// Whether there is room for a batch that does not come from its author. Nothing proves whose it
    /// is, so there is none where it could displace what an author sends.
    pub(crate) fn has_room_for_passed_on(&self, batch: &HeldBatch) -> bool {
        let others = self.backlogs_of(batch.kind()).filter(|&(author, _)| Some(author) != self.me);
        let held: u64 = others.map(|(_, backlog)| self.fill(backlog)).sum();
        Some(batch.author()) != self.me
            && held + batch.weight(&self.epoch.params).0
                <= PASSED_ON_BLOCKS * self.epoch.params.ordinary_units.0
    }

    /// Adds a batch, and says whether it is new. This node's own batches are never dropped.
    pub(crate) fn insert(&mut self, batch: HeldBatch) -> bool {
        let (hash, kind, author) = (batch.hash(), batch.kind(), batch.author());
        let late = Some(author) != self.me && self.confirmed.iter().any(|it| it.contains(&hash));
        let is_false = kind == BatchKind::Cancels
            && (batch.transactions().is_empty()
                || batch.transactions().iter().any(|it| named(it).is_none()));
        if late || is_false {
            return false;
        }
        self.arrivals += 1;
        let (arrival, backlog) = (self.arrivals, self.backlogs.entry((kind, author)).or_default());
        backlog.latest.insert(arrival, hash);
        if let Some(entry) = self.entries.get_mut(&hash) {
            backlog.latest.remove(&std::mem::replace(&mut entry.latest, arrival));
            return false;
        }
        let (weight, bulk) = weigh(&batch, &self.epoch.params);
        self.checked.add(&[hash]);
        self.bytes += batch.size_bytes() as u64;
        backlog.hashes.insert(arrival, hash);
        backlog.bulk += bulk;
        let entry = Entry { batch, weight, bulk, arrival, latest: arrival, since: self.height };
        self.entries.insert(hash, entry);
        while let Some(surplus) = self.surplus(kind, author) {
            self.remove(surplus);
        }
        self.entries.contains_key(&hash)
    }

    /// The batch to drop, if too much of `kind` is held now that `author` has sent more.
    fn surplus(&self, kind: BatchKind, author: ProducerId) -> Option<BatchHash> {
        let most = HOLD_BLOCKS * self.epoch.params.ordinary_units.0;
        let mut others = self.backlogs_of(kind).filter(|&(author, _)| Some(author) != self.me);
        match kind {
            // An honest author has fewer than that. The rest are from before a restart, after which
            // it has sent all that it has again, perhaps in other batches.
            BatchKind::Cancels => {
                let (_, over) =
                    others.find(|&(it, backlog)| it == author && backlog.bulk.0 > most)?;
                over.latest.values().next()
            }
            _ if self.total_fill(kind) > most => {
                others.max_by_key(|(_, it)| self.fill(it))?.1.hashes.values().next_back()
            }
            _ => None,
        }
        .copied()
    }

    fn remove(&mut self, hash: BatchHash) {
        let Some(Entry { batch, bulk, arrival, latest, .. }) = self.entries.remove(&hash) else {
            return;
        };
        self.bytes -= batch.size_bytes() as u64;
        let backlog = self.backlogs.entry((batch.kind(), batch.author())).or_default();
        backlog.hashes.remove(&arrival);
        backlog.latest.remove(&latest);
        backlog.bulk -= bulk;
    }

    /// Drops the batches of the block just confirmed at `height`, and other authors' stale ones.
    pub(crate) fn confirm(&mut self, height: Height, hashes: &[BatchHash]) {
        for &hash in hashes {
            self.remove(hash);
            self.fetched.remove(hash);
            self.unchecked.remove(hash);
        }
        self.checked.add(hashes);
        self.confirmed.push_back(hashes.iter().copied().collect());
        self.confirmed.drain(..self.confirmed.len().saturating_sub(REMEMBERED_BLOCKS));
        self.advance(height, blocks_in(&self.epoch.params, 60_000, 30));
    }

    /// Drops other authors' batches, since the blocks that a state sync skipped may hold them.
    pub(crate) fn skip_to(&mut self, height: Height) {
        self.advance(height, 0);
    }

    fn advance(&mut self, height: Height, life: u64) {
        self.height = height;
        self.fetched.trim(height);
        self.unchecked.trim(height);
        self.withholding.retain(|_, until| *until > height);
        let stale = |it: &Entry| Some(it.batch.author()) != self.me && it.since.0 + life < height.0;
        let stale = self.entries.iter().filter(|(_, entry)| stale(entry));
        for hash in stale.map(|(&hash, _)| hash).collect::<Vec<_>>() {
            self.remove(hash);
        }
    }

    /// This producer's batches that it last sent at least `blocks` ago: by kind, the oldest first.
    pub(crate) fn own(&self, blocks: u64) -> impl Iterator<Item = HeldBatch> {
        let own =
            BatchKind::ALL.into_iter().filter_map(|kind| self.backlogs.get(&(kind, self.me?)));
        let entries =
            own.flat_map(|backlog| backlog.hashes.values()).map(|hash| &self.entries[hash]);
        entries.filter(move |it| it.since.0 + blocks <= self.height.0).map(|it| it.batch.clone())
    }

    /// Notes that this producer has just sent a batch to all the others again.
    pub(crate) fn resent(&mut self, hash: BatchHash) {
        if let Some(entry) = self.entries.get_mut(&hash) {
            entry.since = self.height;
        }
    }

    /// Holds `author` to an equal share of this leader's blocks for a while. A batch that only the
    /// leader has must then be small, and fetching it cannot fail a round.
    pub(crate) fn suspect(&mut self, author: ProducerId) {
        if Some(author) != self.me {
            self.withholding.insert(author, Height(self.height.0 + self.producers().max(8)));
        }
    }

    /// The batches for a block of at most `budget`, without those that its ancestors have `taken`. Those that
    /// it has `named` come first, and the rest in the order of their arrival. `turn` rotates which author goes
    /// first. Beside them are the cancels of their transactions that they lack, which the block must hold too.
    pub(crate) fn choose(
        &self,
        named: &[BatchHash],
        budget: Units,
        taken: &BTreeSet<BatchHash>,
        turn: u64,
    ) -> (Vec<BatchHash>, Vec<Transaction>) {
        let mut choice = self.share_out(named, budget, taken, turn);
        for kind in BatchKind::ALL.into_iter().filter(|&kind| kind != BatchKind::Ordinary) {
            choice.fill(kind, budget, MAX_BLOCK_BATCHES);
        }
        let batches = [choice.named.clone(), choice.unnamed()].concat();
        (batches, choice.cancels.into_copies())
    }

    /// The batches that may be named next, and their weight. No kind goes beyond its share yet, since
    /// ordinary batches are still coming.
    pub(crate) fn choose_part(
        &self,
        named: &[BatchHash],
        budget: Units,
        taken: &BTreeSet<BatchHash>,
        turn: u64,
    ) -> (Vec<BatchHash>, Units) {
        let next = self.share_out(named, budget, taken, turn).unnamed();
        let weight = next.iter().map(|hash| self.entries[hash].weight).sum();
        (next, weight)
    }

    /// Gives each kind its share of a block, and ordinary batches the rest.
    fn share_out<'a>(
        &'a self,
        named: &[BatchHash],
        budget: Units,
        taken: &'a BTreeSet<BatchHash>,
        turn: u64,
    ) -> Choice<'a> {
        let (chosen, weight, waiting_bulk) = Default::default();
        let untaken = self.entries.values().filter(|it| !taken.contains(&it.batch.hash()));
        let cancels = Cancels::among(untaken, &self.epoch.params);
        let mut choice = Choice {
            batches: self,
            taken,
            cancels,
            turn,
            named: Vec::new(),
            chosen,
            weight,
            waiting_bulk,
        };
        let mut had = BTreeMap::<BatchKind, (Units, usize)>::new();
        for entry in named.iter().filter_map(|hash| self.entries.get(hash)) {
            if !choice.chosen.contains_key(&entry.arrival)
                && choice.add(entry, budget, true).is_some()
            {
                choice.named.push(entry.batch.hash());
                let (weight, count) = had.entry(entry.batch.kind()).or_default();
                (*weight, *count) = (*weight + entry.weight, *count + 1);
            }
        }
        for (kind, share) in [
            (BatchKind::Reserved, URGENT_SHARE),
            (BatchKind::Cancels, URGENT_SHARE),
            (BatchKind::Urgent, URGENT_SHARE),
            (BatchKind::Waiting, WAITING_SHARE),
        ] {
            let (weight, count) = had.get(&kind).copied().unwrap_or_default();
            let most =
                choice.chosen.len() + (MAX_BLOCK_BATCHES / share as usize).saturating_sub(count);
            choice.fill(
                kind,
                budget.min(choice.weight + Units(budget.0 / share).saturating_sub(weight)),
                most,
            );
        }
        choice.fill(BatchKind::Ordinary, budget, MAX_BLOCK_BATCHES);
        choice
    }
}

struct Choice<'a> {
    batches: &'a Batches,
    taken: &'a BTreeSet<BatchHash>,
    cancels: Cancels<'a>,
    turn: u64,
    /// Those of the chosen that were named before, in that order.
    named: Vec<BatchHash>,
    /// By arrival.
    chosen: BTreeMap<u64, BatchHash>,
    /// Of those, and of the cancels that are copied for them.
    weight: Units,
    waiting_bulk: Units,
}

impl<'a> Choice<'a> {
    fn unnamed(&self) -> Vec<BatchHash> {
        let named = BTreeSet::from_iter(&self.named);
        self.chosen.values().filter(|hash| !named.contains(hash)).copied().collect()
    }

    /// Adds batches of `kind` up to `limit`, always from the author who has been given least. The
    /// cancels that are copied for a batch count as given to its author.
    fn fill(&mut self, kind: BatchKind, limit: Units, most: usize) {
        let Batches { entries, withholding, held_back, .. } = self.batches;
        let producers = self.batches.producers();
        let mut backlogs: Vec<_> =
            self.batches.backlogs_of(kind).map(|(_, backlog)| backlog.hashes.values()).collect();
        let count = backlogs.len().max(1);
        // Where a block has room for only a few authors, the next begins with those that it has left out.
        let is_crowded = kind == BatchKind::Waiting && count as u64 > 2 * WAITING_BATCHES;
        let longest = if is_crowded { WAITING_BATCHES - 1 } else { 1 };
        // Every author must come first in time, so the stride shares no factor with their number.
        let reaches_all = |stride: &u64| {
            (2..=*stride).all(|it| !stride.is_multiple_of(it) || !(count as u64).is_multiple_of(it))
        };
        let stride = (1..=longest).rfind(reaches_all).unwrap_or(1);
        backlogs.rotate_left((self.turn % count as u64 * stride) as usize % count);
        let mut turns: BinaryHeap<_> =
            (0..backlogs.len()).map(|at| Reverse((Units::ZERO, at))).collect();
        let mut first = true;
        while let Some(Reverse((given, at))) = turns.pop().filter(|_| self.chosen.len() < most) {
            let next =
                backlogs[at].find(|hash| !self.taken.contains(hash) && !held_back.contains(hash));
            let Some(entry) = next.map(|hash| &entries[hash]) else { continue };
            let capped =
                withholding.contains_key(&entry.batch.author()) && given.0 >= limit.0 / producers;
            let weight = match self.chosen.contains_key(&entry.arrival) {
                true => Some(entry.weight),
                false if capped => continue,
                false => self.add(entry, limit, first),
            };
            first &= weight.is_none();
            // Waiting calls keep their order, but nothing else waits behind a big batch.
            if weight.is_some() || kind == BatchKind::Ordinary {
                turns.push(Reverse((given + weight.unwrap_or_default(), at)));
            }
        }
    }

    /// Adds a batch and its cancels if they fit `limit`, and says what they weigh. A batch that is larger
    /// than the limit must not wait for ever, so the `first` may exceed it, though its cancels may not.
    fn add(&mut self, entry: &'a Entry, limit: Units, first: bool) -> Option<Units> {
        let (params, kind) = (&self.batches.epoch.params, entry.batch.kind());
        let most = if first { params.ordinary_units } else { limit };
        let is_waiting = kind == BatchKind::Waiting;
        let waiting_bulk = self.waiting_bulk + if is_waiting { entry.bulk } else { Units::ZERO };
        // Only a batch that holds cancels can make the block lighter by its copies.
        if waiting_bulk > params.ordinary_units
            || !kind.is_pressing() && self.weight + entry.weight > most
        {
            return None;
        }
        let change = self.cancels.change_for(entry);
        let more = change.copied.saturating_sub(self.cancels.copied());
        let weight = self.weight + entry.weight + change.copied - self.cancels.copied();
        // Any two neighbouring batches of copies weigh more than one batch may.
        let copy_batches = 2 * change.copied.0.div_ceil(batch_weight(params).0.max(1)) as usize;
        if weight > most
            || more > limit.saturating_sub(self.weight)
            || self.chosen.len() + copy_batches >= MAX_BLOCK_BATCHES
        {
            return None;
        }
        self.cancels.apply(change);
        self.chosen.insert(entry.arrival, entry.batch.hash());
        (self.weight, self.waiting_bulk) = (weight, waiting_bulk);
        Some(entry.weight + more)
    }
}

#[cfg(test)]
mod tests;

//! What a block did to each balance, and reading that back for one account.
//!
//! A transaction counts in the block in which it ends. So an account's entries add up to its balance
//! and to what its open calls have set aside. The fee account's income counts as it arrives.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use marrowgate_api::{AccountEntry, Change, Reason};
use marrowgate_disk::Disk;
use marrowgate_ledger::{Landing, Payments, Receipt, State};
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Height, Timestamp};

use super::keys::{Rows, place_of};
use super::lines::{Effect, Line, LineReader, Recall, lines_of};
use super::payouts::{self, LARGE_CREDITS};
use crate::index::{Hints, Key, Location};
use crate::{BlockReader, IndexError};

/// A page reads at most this many blocks whose lines are no longer kept, so it may end before its limit.
const PAGE_BLOCKS: usize = 64;

/// A change of one balance, and who is at its other end.
pub(super) type Moved = (Reason, Change, Option<Address>);

/// The same for a call, with its reference if the receipt does not tell that.
pub(super) type Noted = (Moved, Option<String>);

/// What a call moved as it landed. An other end that is the contract is left out, since a payout has
/// many, and its receipt names that. The credits of a [large payout](payouts) are left out too.
pub(super) fn landed(
    landing: &Landing,
    receipt: &Receipt,
    late_memo: Option<String>,
) -> impl Iterator<Item = (Address, Vec<Noted>)> {
    let Landing { contract, value, ref credits, .. } = *landing;
    let paid = credits.iter().map(|&(_, amount)| amount).sum();
    let payee = credits.first().filter(|_| credits.len() == 1).map(|&(to, _)| to);
    let own = [
        (receipt.sender, (Reason::Value, Change::Out(value), None)),
        (contract, (Reason::Value, Change::In(value), Some(receipt.sender))),
        (contract, (Reason::Payment, Change::Out(paid), payee)),
    ];
    let credits = if credits.len() < LARGE_CREDITS { &credits[..] } else { &[] };
    let credits =
        credits.iter().map(|&(to, amount)| (to, (Reason::Payment, Change::In(amount), None)));
    let between_contracts =
        landing.payments.iter().flat_map(|Payments { payer, credits, memo }| {
            credits.iter().flat_map(|&(to, amount)| {
                let paid = (to, (Reason::Payment, Change::In(amount), Some(*payer)));
                [(*payer, (Reason::Payment, Change::Out(amount), Some(to))), paid]
                    .map(|(address, moved)| (address, (moved, memo.clone())))
            })
        });
    own.into_iter()
        .sorted_by_key(|it| it.0)
        .merge_by(credits, |one, other| one.0 <= other.0)
        .map(move |(address, moved)| (address, (moved, late_memo.clone())))
        .merge_by(between_contracts.sorted_by_key(|it| it.0), |one, other| one.0 <= other.0)
        .filter(|(_, (moved, _))| moved.1.size() > Amount::ZERO)
        .peekable()
        .batching(|rest| {
            let address = rest.peek()?.0;
            Some((address, rest.peeking_take_while(|it| it.0 == address).map(|it| it.1).collect()))
        })
}

type Places = (BTreeSet<Location>, BTreeMap<Location, Vec<Noted>>);

/// The least number in `range` that `holds`, which all greater ones then do, or else the range's end.
fn first_of(
    mut range: Range<u64>,
    holds: impl Fn(u64) -> Result<bool, IndexError>,
) -> Result<u64, IndexError> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if holds(middle)? { range.end = middle } else { range.start = middle + 1 }
    }
    Ok(range.start)
}

/// The index at one height.
pub struct Statements {
    /// The last block that it covers.
    pub height: Height,
    pub(super) state: State,
    pub(super) payments: Tree,
    pub(super) hints: Hints,
    pub(super) lines: Arc<dyn Disk>,
    /// The first block whose lines are kept there.
    pub(super) lines_from: Height,
}

impl Statements {
    /// The position of the first block whose time is `time` or later.
    pub fn position_at(&self, reader: &BlockReader, time: Timestamp) -> Result<u64, IndexError> {
        if time <= self.state.ledger().genesis().time {
            return Ok(0);
        }
        let height = first_of(1..self.height.0 + 1, |height| {
            Ok(self.stamp(reader, Height(height))?.time >= time)
        })?;
        Ok(Location { height: Height(height), ordinal: 0 }.pack())
    }

    /// The position from which one page holds an account's latest entries `before` another, and whether
    /// it has any earlier ones. `limit` is at least 1. The index reads only forwards, so the place is found by halving.
    pub fn start_of_latest(
        &self,
        address: Address,
        before: u64,
        limit: usize,
    ) -> Result<(u64, bool), IndexError> {
        let end = self.end(before);
        let since = |from| self.places(address, Location::unpack(from)..end, limit).map(|it| it.0);
        let against_a_page = |places: &BTreeSet<_>| {
            places.len().cmp(&limit).max(self.old_blocks(places).count().cmp(&PAGE_BLOCKS))
        };
        if against_a_page(&since(0)?).is_le() {
            return Ok((0, false));
        }
        // Too many places follow `low`, and too few follow `high`.
        let (mut low, mut high) = (0, end.pack());
        while low + 1 < high {
            let middle = u64::midpoint(low, high);
            let places = since(middle)?;
            match (against_a_page(&places), places.first()) {
                (Ordering::Equal, Some(first)) => return Ok((first.pack(), true)),
                (Ordering::Greater, Some(first)) => low = first.pack(),
                _ => high = middle,
            }
        }
        Ok((high, true))
    }

    /// The first of the `places` in each block that would have to be read.
    fn old_blocks(&self, places: &BTreeSet<Location>) -> impl Iterator<Item = Location> {
        let old = places.iter().copied().take_while(|place| place.height < self.lines_from);
        old.dedup_by(|one, next| one.height == next.height)
    }

    fn end(&self, before: u64) -> Location {
        Location::unpack(before).min(Location { height: self.height.next(), ordinal: 0 })
    }

    /// The places in `range` at which the balance may have changed: all, or over `limit` of the first.
    /// Then what calls moved at those.
    pub(super) fn places(
        &self,
        address: Address,
        range: Range<Location>,
        limit: usize,
    ) -> Result<Places, IndexError> {
        let mut paid = BTreeMap::<_, Vec<_>>::new();
        let rows = Rows::Payments(address);
        for row in self.payments.range(&rows.prefix(), &rows.key(range.start)).take(limit + 1) {
            let (key, value) = row?;
            if key >= rows.key(range.end) {
                break;
            }
            let row = place_of(&key).zip(borsh::from_slice::<Vec<Noted>>(&value.bytes).ok());
            paid.extend([row.ok_or(IndexError::Unreadable)?]);
        }
        for credit in payouts::paid_to(&self.payments, address, range.start).take(limit + 1) {
            let (place, amount, late_memo) = credit?;
            paid.entry(place)
                .or_default()
                .push(((Reason::Payment, Change::In(amount), None), late_memo));
        }
        let mut places: BTreeSet<_> =
            self.hints.from(Key::Account(address), range.start, limit + 1)?;
        places.extend(paid.keys());
        places.retain(|&place| place < range.end);
        Ok((places, paid))
    }

    /// The entries of up to `limit` transactions, between two positions. Then the position just
    /// after them, at which to go on now or later, and whether there may be more now.
    pub fn page(
        &self,
        reader: &BlockReader,
        address: Address,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<AccountEntry>, u64, bool), IndexError> {
        let recall = |height| {
            let block = reader.block(height)?.ok_or(IndexError::Fetching(height))?;
            let mut lines = lines_of(&block);
            lines.extend(Line::income(&block, &self.state));
            Ok((block.block.time, lines))
        };
        self.page_with(&recall, address, positions, limit)
    }

    pub(super) fn page_with(
        &self,
        recall: Recall<'_>,
        address: Address,
        Range { start: from, end }: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<AccountEntry>, u64, bool), IndexError> {
        let end = self.end(end);
        let (places, mut paid) = self.places(address, Location::unpack(from)..end, limit)?;
        let mut entries = if from == 0 { self.allocations(address) } else { Vec::new() };
        let mut lines = LineReader::new(&*self.lines, &self.payments, recall);
        let cuts = [places.iter().nth(limit).copied(), self.old_blocks(&places).nth(PAGE_BLOCKS)];
        let rest = cuts.into_iter().flatten().min();
        let mut next = from.max(Location { height: Height(1), ordinal: 0 }.pack());
        for &place in places.range(..rest.unwrap_or(end)) {
            next = place.pack() + 1;
            let Some((time, line)) = lines.at(place)? else { continue };
            let (transaction, memo) = match line {
                Line::Ended { id, memo, .. } => (Some(*id), memo.as_ref()),
                _ => (None, None),
            };
            let contract = match *line {
                Line::Ended { effect: Effect::Call { contract }, .. } => Some(contract),
                _ => None,
            };
            let landed = paid.remove(&place).into_iter().flatten();
            let landed = landed.map(|((reason, change, other), noted)| {
                let is_payout = matches!((reason, change), (Reason::Payment, Change::Out(_)));
                let other = other.or(contract.filter(|_| !is_payout));
                let payer = if is_payout { Some(address) } else { other };
                let is_of_callee = reason == Reason::Payment && payer != contract;
                (
                    (reason, change, other),
                    if is_of_callee { noted } else { memo.cloned().or(noted) },
                )
            });
            let own = line.changes().into_iter().filter(|it| it.0 == address);
            let own =
                own.map(|(_, moved)| (moved, memo.filter(|_| moved.0 != Reason::Fee).cloned()));
            let height = place.height;
            entries.extend(own.chain(landed).map(|((reason, amount, counterparty), memo)| {
                AccountEntry { height, time, transaction, reason, amount, counterparty, memo }
            }));
        }
        Ok((entries, next, rest.is_some()))
    }

    fn allocations(&self, address: Address) -> Vec<AccountEntry> {
        let genesis = self.state.ledger().genesis();
        let own = genesis.allocations.iter().filter(|it| it.address == address);
        own.map(|allocation| AccountEntry {
            height: Height::ZERO,
            time: genesis.time,
            transaction: None,
            reason: Reason::Genesis,
            amount: Change::In(allocation.balance),
            counterparty: None,
            memo: None,
        })
        .collect()
    }
}

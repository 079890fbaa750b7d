//! What a call did to each balance, and finding the places at which one account's balance changed.
//!
//! A transaction counts in the block in which it ends. So an account's entries add up to its balance
//! and to what its open calls have set aside. The fee account's income counts as it arrives.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use marrowgate_api::{AccountEntry, Change, Reason};
use marrowgate_disk::Disk;
use marrowgate_ledger::{Landing, Paid, Payments, Receipt, State};
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Height, Timestamp};

use super::flaws::{Flaws, start_of};
use super::keys::{Holding, Rows, place_of};
use super::page::EntryPosition;
use super::payouts;
use crate::IndexError;
use crate::index::{Hints, Location};

/// A page reads at most this many blocks whose lines are no longer kept, so it may end before its limit.
pub(super) const PAGE_BLOCKS: usize = 64;

/// A change of one balance, and who is at its other end.
pub(super) type Moved = (Reason, Change, Option<Address>);

/// The same for a call, with its reference if the receipt does not tell that.
pub(super) type Noted = (Moved, Option<String>);

/// What a call moved in one token, or else in coins.
pub(super) struct Moves<'a> {
    pub(super) token: Option<Address>,
    contract: Address,
    /// What its sender attached.
    value: Amount,
    /// What its own contract paid.
    pub(super) credits: Option<&'a Paid>,
    /// What contracts that called each other paid.
    payments: Cow<'a, [Payments]>,
    /// What the token's issuer minted and burned.
    issued: Option<(Address, Amount, Amount)>,
}

impl<'a> Moves<'a> {
    /// Those in coins, and then those in each token.
    pub(super) fn of(landing: &'a Landing) -> impl Iterator<Item = Self> {
        let Landing { contract, value, ref credits, ref payments, attached, ref tokens, .. } =
            *landing;
        let coins = Self {
            token: None,
            contract,
            value,
            credits: Some(credits),
            payments: payments.into(),
            issued: None,
        };
        // A contract that accepts tokens has an entry for them.
        let in_tokens = tokens.iter().map(|it| it.token).sorted().dedup().map(move |token| {
            let all = || tokens.iter().filter(move |it| it.token == token);
            Self {
                token: Some(token),
                contract,
                value: attached.filter(|it| it.token == token).map_or(Amount::ZERO, |it| it.amount),
                credits: all().find(|it| it.payer == contract).map(|it| &it.credits),
                payments: all().flat_map(|it| it.by_call.clone()).collect(),
                issued: all().find(|it| it.payer == token).map(|it| (token, it.minted, it.burned)),
            }
        });
        [coins].into_iter().chain(in_tokens)
    }
}

/// What a call moved as it landed, by account, and numbered within each. An other end that is the contract is
/// left out, since a payout has many, and its receipt names that. The credits of a [large payout](payouts) are
/// left out too.
pub(super) fn landed<'a>(
    moves: &'a Moves<'a>,
    receipt: &Receipt,
    late_memo: Option<&'a str>,
) -> impl Iterator<Item = (Address, u32, (Moved, Option<&'a str>))> {
    let Moves { contract, value, credits, issued, .. } = *moves;
    let paid = credits.map_or(Amount::ZERO, Paid::total);
    let credits = credits.and_then(payouts::small).unwrap_or_default();
    let payee = credits.first().filter(|_| credits.len() == 1).map(|&(to, _)| to);
    let (issuer, minted, burned) = issued.unwrap_or((contract, Amount::ZERO, Amount::ZERO));
    let own = [
        (receipt.sender, (Reason::Value, Change::Out(value), None)),
        (contract, (Reason::Value, Change::In(value), Some(receipt.sender))),
        (issuer, (Reason::Minted, Change::In(minted), None)),
        (issuer, (Reason::Burned, Change::Out(burned), None)),
        (contract, (Reason::Payment, Change::Out(paid), payee)),
    ];
    let credits =
        credits.iter().map(|&(to, amount)| (to, (Reason::Payment, Change::In(amount), None)));
    let between_contracts = moves.payments.iter().flat_map(|Payments { payer, credits, memo }| {
        credits.iter().flat_map(|&(to, amount)| {
            let paid = (to, (Reason::Payment, Change::In(amount), Some(*payer)));
            [(*payer, (Reason::Payment, Change::Out(amount), Some(to))), paid]
                .map(|(address, moved)| (address, (moved, memo.as_deref())))
        })
    });
    own.into_iter()
        .sorted_by_key(|it| it.0)
        .merge_by(credits, |one, other| one.0 <= other.0)
        .map(move |(address, moved)| (address, (moved, late_memo)))
        .merge_by(between_contracts.sorted_by_key(|it| it.0), |one, other| one.0 <= other.0)
        .filter(|(_, (moved, _))| moved.1.size() > Amount::ZERO)
        .scan(None, |last: &mut Option<(Address, u32)>, (address, noted)| {
            let number = last.filter(|it| it.0 == address).map_or(0, |it| it.1 + 1);
            *last = Some((address, number));
            Some((address, number, noted))
        })
}

type Places = (BTreeSet<Location>, BTreeMap<Location, Noted>);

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
    pub(super) flaws: Flaws,
    /// Whether this archive knows that the chain has not gone back since it ran release 0.4.0.
    pub(super) takes_old_cursors: bool,
}

impl Statements {
    /// The position of the first block whose time is `time` or later.
    pub fn position_at(&self, time: Timestamp) -> Result<EntryPosition, IndexError> {
        if time <= self.state.ledger().genesis().time {
            return Ok(EntryPosition::default());
        }
        let height =
            first_of(1..self.height.0 + 1, |it| Ok(self.stamp_from(Height(it))?.time >= time))?;
        Ok(EntryPosition(start_of(height), 0))
    }

    /// The packed place from which an account has its latest `limit` places in a range, and whether it has
    /// earlier ones there. The index reads only forwards, so the place is found by halving.
    pub(super) fn start_of_latest(
        &self,
        holding: Holding,
        Range { start, end }: Range<u64>,
        limit: usize,
    ) -> Result<(u64, bool), IndexError> {
        let since = |from| self.places(holding, from..end, limit).map(|it| it.0);
        let against_a_page = |places: &BTreeSet<_>| {
            places.len().cmp(&limit).max(self.old_blocks(places).count().cmp(&PAGE_BLOCKS))
        };
        if against_a_page(&since(start)?).is_le() {
            return Ok((start, false));
        }
        // Too many places follow `low`, and too few follow `high`.
        let (mut low, mut high) = (start, end);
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
    pub(super) fn old_blocks(&self, places: &BTreeSet<Location>) -> impl Iterator<Item = Location> {
        let old = places.iter().copied().take_while(|place| place.height < self.lines_from);
        old.dedup_by(|one, next| one.height == next.height)
    }

    /// The places in a packed range at which the balance may have changed: all, or over `limit` of the first.
    /// Then what large payouts paid at those.
    pub(super) fn places(
        &self,
        holding: Holding,
        range: Range<u64>,
        limit: usize,
    ) -> Result<Places, IndexError> {
        let [start, end] = [range.start, range.end].map(Location::unpack);
        let (kind, mut places) = (Rows::Payments(holding), BTreeSet::new());
        let rows_from = |place| self.payments.range(&kind.prefix(), &kind.key(place));
        let mut rows = rows_from(start);
        while places.len() <= limit
            && let Some(row) = rows.next()
        {
            let key = row?.0;
            let place = key.split_last_chunk::<4>().and_then(|it| place_of(it.0));
            let place = place.ok_or(IndexError::Unreadable)?;
            if place >= end {
                break;
            }
            if !places.insert(place) {
                rows = rows_from(Location::unpack(place.pack() + 1));
            }
        }
        let mut credits = BTreeMap::new();
        for credit in payouts::paid_to(&self.payments, holding, start).take(limit + 1) {
            let (place, amount, late_memo) = credit?;
            credits.insert(place, ((Reason::Payment, Change::In(amount), None), late_memo));
        }
        places.extend(self.hints.from(holding.key(), start, limit + 1)?);
        places.extend(credits.keys());
        places.retain(|&place| place < end);
        Ok((places, credits))
    }

    pub(super) fn allocations(&self, holding: Holding) -> Vec<AccountEntry> {
        let genesis = self.state.ledger().genesis();
        let own = genesis.allocations.iter().filter(|it| holding == it.address.into());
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

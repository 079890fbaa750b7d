//! What a block did to each balance, and reading that back for one account.
//!
//! A transaction counts in the block in which it ends. So an account's entries add up to its balance
//! and to what its open calls have set aside. The fee account's income counts as it arrives.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use marrowgate_api::{AccountEntry, Change, Reason};
use marrowgate_ledger::{CallReceipt, Kind, Landing, Payments, Receipt, State, Status};
use marrowgate_replica::LoggedBlock;
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Height, Timestamp, Transaction};

use crate::index::{Hints, Key, Location};
use crate::{BlockReader, IndexError};

/// A page reads this many blocks at most, so it may end before its limit.
const PAGE_BLOCKS: usize = 64;

/// A change of one balance, and who is at its other end.
pub(super) type Moved = (Reason, Change, Option<Address>);

pub(super) fn payment_key(address: Address, place: Location) -> Vec<u8> {
    [&address.0[..], &place.pack().to_be_bytes()].concat()
}

/// What reached the fee account in a block. A call pays for its size when a block first holds it,
/// and for the rest when it ends.
fn income(block: &LoggedBlock, unit_price: Amount) -> Amount {
    let for_size = |receipt: &Receipt, call: &CallReceipt| {
        unit_price.checked_times(receipt.units - call.used).expect("it has been paid")
    };
    let (mut income, mut calls) = (Amount::ZERO, HashMap::new());
    for receipt in &block.outcome.receipts {
        let call = receipt.call();
        if receipt.ended() {
            let is_old = |call: &&CallReceipt| call.held < block.reference.height;
            income +=
                receipt.fee - call.filter(is_old).map_or(Amount::ZERO, |it| for_size(receipt, it));
            call.and_then(|_| calls.remove(&receipt.id));
        } else if let Some(call) = call.filter(|call| call.held == block.reference.height) {
            calls.insert(receipt.id, for_size(receipt, call));
        }
    }
    income + calls.into_values().sum()
}

/// What the block itself shows: fees and transfers, each with the position of its receipt. The fee
/// account's income follows the last receipt. Its amount is right if `state` is no older than the
/// block's parent.
pub(super) fn changes(
    block: &LoggedBlock,
    state: &State,
) -> impl Iterator<Item = (usize, Address, Moved)> {
    let transfer = |it: &Transaction| Some((it.id(), it.body().action.payment()?));
    let transfers: HashMap<_, _> = block.transactions().filter_map(transfer).collect();
    let receipts = &block.outcome.receipts;
    let ended = || receipts.iter().enumerate().filter(|(_, receipt)| receipt.ended());
    let unit_price = state.epochs().at(block.reference.height).params.unit_price;
    let fee_account = state.ledger().genesis().fee_account;
    let fees = (Reason::Fees, Change::In(income(block, unit_price)), None);
    let of_receipt = move |(ordinal, receipt): (usize, &Receipt)| {
        let Receipt { id, sender, fee, .. } = *receipt;
        let is_paid = receipt.kind == Kind::Transfer && receipt.status == Status::Succeeded;
        let ends = transfers.get(&id).filter(|_| is_paid).map(|&(to, amount)| {
            [(sender, Change::Out(amount), to), (to, Change::In(amount), sender)]
        });
        let ends = ends
            .into_iter()
            .flatten()
            .map(|(at, it, other)| (at, (Reason::Transfer, it, Some(other))));
        let taken = receipt.taken_back().iter().flat_map(|&(from, to, amount)| {
            [(from, Change::Out(amount), to), (to, Change::In(amount), from)]
        });
        let taken = taken.map(|(at, it, other)| (at, (Reason::TakenBack, it, Some(other))));
        let ends = ends.chain(Vec::from_iter(taken));
        let all =
            [(receipt.payer(), (Reason::Fee, Change::Out(fee), None))].into_iter().chain(ends);
        all.map(move |(address, moved)| (ordinal, address, moved))
    };
    let all = ended().flat_map(of_receipt).chain([(receipts.len(), fee_account, fees)]);
    all.filter(|(_, _, moved)| moved.1.size() > Amount::ZERO)
}

/// What a call moved as it landed. An other end that is the contract is left out, since a payout has
/// many, and its receipt names that.
pub(super) fn landed(landing: &Landing, receipt: &Receipt) -> BTreeMap<Address, Vec<Moved>> {
    let Landing { contract, value, ref credits, .. } = *landing;
    let paid = credits.iter().map(|&(_, amount)| amount).sum();
    let payee = credits.first().filter(|_| credits.len() == 1).map(|&(to, _)| to);
    let own = [
        (receipt.sender, (Reason::Value, Change::Out(value), None)),
        (contract, (Reason::Value, Change::In(value), Some(receipt.sender))),
        (contract, (Reason::Payment, Change::Out(paid), payee)),
    ];
    let credits =
        credits.iter().map(|&(to, amount)| (to, (Reason::Payment, Change::In(amount), None)));
    let between_contracts = landing.payments.iter().flat_map(|Payments { payer, credits }| {
        credits.iter().flat_map(|&(to, amount)| {
            let paid = (to, (Reason::Payment, Change::In(amount), Some(*payer)));
            [(*payer, (Reason::Payment, Change::Out(amount), Some(to))), paid]
        })
    });
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for (address, moved) in own.into_iter().chain(credits).chain(between_contracts) {
        if moved.1.size() > Amount::ZERO {
            rows.entry(address).or_default().push(moved);
        }
    }
    rows
}

type Places = (BTreeSet<Location>, BTreeMap<Location, Vec<Moved>>);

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
}

impl Statements {
    /// The cursor of the first block whose time is `time` or later.
    pub fn cursor_at(&self, reader: &BlockReader, time: Timestamp) -> Result<u64, IndexError> {
        if time <= self.state.ledger().genesis().time {
            return Ok(0);
        }
        let height = first_of(1..self.height.0 + 1, |height| {
            let found = reader.reference(Height(height))?;
            Ok(found.ok_or(IndexError::Fetching(Height(height)))?.1 >= time)
        })?;
        Ok(Location { height: Height(height), ordinal: 0 }.pack())
    }

    /// The cursor from which one page holds an account's latest entries `before` another, and whether
    /// it has any earlier ones. The index reads only forwards, so the place is found by halving.
    pub fn start_of_latest(
        &self,
        address: Address,
        before: u64,
        limit: usize,
    ) -> Result<(u64, bool), IndexError> {
        let end = self.end(before);
        let start = first_of(0..end.pack(), |from| {
            let (places, _) = self.places(address, Location::unpack(from)..end, limit)?;
            let heights = BTreeSet::from_iter(places.iter().map(|place| place.height));
            Ok(places.len() <= limit && heights.len() <= PAGE_BLOCKS)
        })?;
        Ok((start, start > 0))
    }

    fn end(&self, before: u64) -> Location {
        Location::unpack(before).min(Location { height: self.height.next(), ordinal: 0 })
    }

    /// The places in `range` at which the balance may have changed: all, or over `limit` of the first.
    /// Then what calls moved at those.
    fn places(
        &self,
        address: Address,
        range: Range<Location>,
        limit: usize,
    ) -> Result<Places, IndexError> {
        let mut paid = BTreeMap::new();
        for row in
            self.payments.range(&address.0, &payment_key(address, range.start)).take(limit + 1)
        {
            let (key, value) = row?;
            let place = key.last_chunk().map(|&place| Location::unpack(u64::from_be_bytes(place)));
            let row = place.zip(borsh::from_slice::<Vec<Moved>>(&value.bytes).ok());
            paid.extend([row.ok_or(IndexError::Diverged(self.height))?]);
        }
        let mut places: BTreeSet<_> =
            self.hints.from(Key::Account(address), range.start, limit + 1)?;
        places.extend(paid.keys());
        places.retain(|&place| place < range.end);
        Ok((places, paid))
    }

    /// The entries of up to `limit` transactions, between two cursors. Then the cursor at
    /// which to go on, now or later, and whether there may be more now.
    pub fn page(
        &self,
        reader: &BlockReader,
        address: Address,
        Range { start: from, end }: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<AccountEntry>, u64, bool), IndexError> {
        let end = self.end(end);
        let (mut places, mut paid) = self.places(address, Location::unpack(from)..end, limit)?;
        let heights: BTreeSet<_> = places.iter().take(limit).map(|place| place.height).collect();
        let cut = heights.iter().nth(PAGE_BLOCKS).map(|&height| Location { height, ordinal: 0 });
        let rest = cut.or(places.iter().nth(limit).copied());
        places.retain(|&place| rest.is_none_or(|rest| place < rest));

        let mut entries = if from == 0 { self.allocations(address) } else { Vec::new() };
        for &height in heights.iter().take(PAGE_BLOCKS) {
            let block = reader.block(height)?.ok_or(IndexError::Fetching(height))?;
            let mut found = BTreeMap::<_, Vec<_>>::new();
            for (ordinal, owner, moved) in changes(&block, &self.state) {
                if owner == address {
                    found.entry(ordinal).or_default().push(moved);
                }
            }
            let concerns = |it: &&Transaction| {
                let (body, payment) = (it.body(), it.body().action.payment());
                body.sender == address || payment.is_some_and(|(to, _)| to == address)
            };
            let with_memo = block.transactions().filter(|it| it.body().action.memo().is_some());
            let with_memo: HashMap<_, _> =
                with_memo.filter(concerns).map(|it| (it.id(), it)).collect();
            for place in places.iter().filter(|place| place.height == height) {
                let receipt = block.outcome.receipts.get(place.ordinal);
                let contract = receipt.and_then(Receipt::call).map(|call| call.contract);
                let landed =
                    paid.remove(place).into_iter().flatten().map(|(reason, change, other)| {
                        let is_payout =
                            matches!((reason, change), (Reason::Payment, Change::Out(_)));
                        (reason, change, other.or(contract.filter(|_| !is_payout)))
                    });
                let all = found.remove(&place.ordinal).into_iter().flatten().chain(landed);
                let memo = match receipt.and_then(Receipt::call) {
                    Some(call) => call.memo(),
                    None => receipt.and_then(|it| with_memo.get(&it.id)?.body().action.memo()),
                };
                entries.extend(all.map(|(reason, amount, counterparty)| AccountEntry {
                    height,
                    time: block.block.time,
                    transaction: receipt.map(|receipt| receipt.id),
                    reason,
                    amount,
                    counterparty,
                    memo: memo.filter(|_| reason != Reason::Fee).map(str::to_owned),
                }));
            }
        }
        Ok((entries, rest.unwrap_or(end).pack().max(from), rest.is_some()))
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

//! A block's outcome as a section. It is read beside the block's transactions, which say the rest.

use std::convert::Infallible;
use std::io::{self, ErrorKind::InvalidData};

use hashbrown::HashMap;
use marrowgate_ledger::{Entry, EntryByte, Kind, Outcome, Receipt, Status};
use marrowgate_types::{Address, Amount, Body, Nonce, Transaction, TxId, Units};

use super::section::PartReader;
use super::{Reader, Writer};

/// A receipt's first byte. It is of a transfer that succeeded and follows the last one named, at the
/// same price, the one before or another; or of some other transaction of this block; or of an
/// earlier block's.
const USUAL: u8 = 0;
const EARLIER_PRICE: u8 = 1;
const REPRICED: u8 = 2;
const OF_THIS_BLOCK: u8 = 3;
const OF_ANOTHER: u8 = 4;

/// A little less than a piece of the log.
const PART_BYTES: usize = 15 << 20;

const USUAL_ENTRY: EntryByte = EntryByte(Entry::Included, false);

/// The last two prices of transfers, the latest first.
type Prices = [(Units, Amount); 2];

/// The rest of a receipt. A member's fee is usually sponsored and no other is, so the entry's flag is
/// stored as whether this one is unusual.
type Effect = (EntryByte, Status, Units, Amount, Kind);

/// Finds transactions in a block, quickly if they are asked for in its order.
struct Places<'a> {
    held: &'a [&'a Transaction],
    next: usize,
    /// Those that are no transfers, once one has been asked for out of order.
    others: Option<HashMap<TxId, usize>>,
}

impl Places<'_> {
    fn of(&mut self, receipt: &Receipt) -> Option<usize> {
        let is_it = |it: &&Transaction| it.id() == receipt.id;
        let rest = &self.held[self.next..];
        let place = if matches!(receipt.kind, Kind::Transfer) || rest.first().is_some_and(is_it) {
            rest.iter().position(is_it).map(|skipped| self.next + skipped)
        } else {
            let all = self.held.iter().enumerate();
            let others = all.filter(|(_, it)| it.body().action.payment().is_none());
            let others =
                self.others.get_or_insert_with(|| others.map(|(at, it)| (it.id(), at)).collect());
            return others.get(&receipt.id).copied();
        }?;
        self.next = place + 1;
        Some(place)
    }
}

/// What a receipt takes from its transaction.
pub(crate) struct Named {
    pub(crate) id: TxId,
    pub(crate) sender: Address,
    pub(crate) nonce: Nonce,
    has_key: bool,
    call: Option<Box<(Address, String)>>,
}

impl Named {
    pub(crate) fn of(transaction: &Transaction) -> Self {
        let &Body { sender, nonce, key, ref action, .. } = transaction.body();
        let call = action.call().map(|call| Box::new((call.contract, call.method.clone())));
        Self { id: transaction.id(), sender, nonce, has_key: key.is_some(), call }
    }

    /// Turns what a call's receipt repeats of the call into zeros, or back.
    fn toggle_echo(&self, kind: &mut Kind) {
        if let (Kind::Call(receipt), Some((contract, method))) = (kind, self.call.as_deref()) {
            receipt.contract.0.iter_mut().zip(contract.0).for_each(|(byte, echo)| *byte ^= echo);
            if receipt.method == *method {
                receipt.method.clear();
            } else if receipt.method.is_empty() {
                receipt.method.clone_from(method);
            }
        }
    }

    fn receipt(
        &self,
        (EntryByte(entry, is_unusual), status, units, fee, mut kind): Effect,
    ) -> Receipt {
        self.toggle_echo(&mut kind);
        let Self { id, sender, nonce, .. } = *self;
        let sponsored = is_unusual != self.has_key;
        Receipt { id, sender, nonce, entry, status, units, fee, sponsored, kind }
    }
}

/// Adds the section of `outcome` to `out`. Its block `held` these transactions.
pub(crate) fn pack_outcome(outcome: &Outcome, held: &[&Transaction], out: &mut Vec<u8>) {
    let Ok(()) = PackedOutcome::new(outcome, held).hand_over(|part| {
        out.extend_from_slice(part);
        Ok::<_, Infallible>(())
    });
}

/// The section of an outcome, which may be too large to hold in memory beside that.
///
/// It begins with its length and its addresses. So a large one is packed once to learn those, and again
/// as it is handed over.
pub(crate) struct PackedOutcome<'a> {
    start: Vec<u8>,
    /// What the rest is made from, unless `start` is all of it.
    rest: Option<(&'a Outcome, &'a [&'a Transaction])>,
}

impl<'a> PackedOutcome<'a> {
    pub(crate) fn new(outcome: &'a Outcome, held: &'a [&'a Transaction]) -> Self {
        let (mut start, mut taken) = (Vec::new(), 0);
        let Ok(section) = write_receipts(outcome, held, |part| {
            taken += part.len();
            Ok::<_, Infallible>(())
        });
        if taken == 0 {
            section.finish(&mut start)
        } else {
            section.begin(taken, &mut start)
        }
        Self { start, rest: (taken > 0).then_some((outcome, held)) }
    }

    /// Gives `take` its bytes, a part at a time.
    pub(crate) fn hand_over<E>(
        self,
        mut take: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        take(&self.start)?;
        let Some((outcome, held)) = self.rest else { return Ok(()) };
        let last = write_receipts(outcome, held, &mut take)?;
        take(&last.bytes)
    }
}

/// Writes a section, and has `take` its bytes away whenever they are many.
fn write_receipts<E>(
    outcome: &Outcome,
    held: &[&Transaction],
    mut take: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<Writer, E> {
    let mut section = Writer::new(0, outcome.receipts.len() + 64);
    let (mut places, mut prices) = (Places { held, next: 0, others: None }, Prices::default());
    let mut expected = 0;
    section.number(outcome.receipts.len() as u64);
    for receipt in &outcome.receipts {
        let Receipt { id, sender, nonce, entry, status, units, fee, sponsored, kind } = receipt;
        let (place, price) = (places.of(receipt), (*units, *fee));
        let has_key = place.is_some_and(|place| held[place].body().key.is_some());
        let entry = EntryByte(*entry, *sponsored != has_key);
        let is_usual =
            entry == USUAL_ENTRY && matches!((status, kind), (Status::Succeeded, Kind::Transfer));
        match place {
            Some(place) if is_usual && place == expected => {
                write_price(&mut section, &mut prices, price)
            }
            Some(place) => {
                let mut kind = kind.clone();
                Named::of(held[place]).toggle_echo(&mut kind);
                section.bytes.push(OF_THIS_BLOCK);
                section.number(place as u64);
                section.sparse(&(entry, status, units, fee, kind));
            }
            None => {
                section.plain(&(OF_ANOTHER, id));
                section.address(sender);
                section.number(nonce.0);
                section.sparse(&(entry, status, units, fee, kind));
            }
        }
        expected = place.map_or(expected, |place| place + 1);
        if section.bytes.len() >= PART_BYTES {
            take(&section.bytes)?;
            section.bytes.clear();
        }
    }
    section.sparse(&outcome.repeats);
    Ok(section)
}

fn write_price(section: &mut Writer, prices: &mut Prices, price: (Units, Amount)) {
    if price == prices[0] {
        return section.bytes.push(USUAL);
    }
    if price == prices[1] {
        section.bytes.push(EARLIER_PRICE);
    } else {
        section.bytes.push(REPRICED);
        section.number(price.0.0);
        section.number(price.1.0);
    }
    *prices = [price, prices[0]];
}

/// Whose a receipt is.
enum Owner {
    /// The block's transaction at this place.
    Here(usize),
    Earlier(Box<Named>),
}

/// Reads receipts in order.
#[derive(Clone, Copy, Default)]
struct Cursor {
    next: usize,
    prices: Prices,
}

impl Cursor {
    /// A try that fails for want of the next part does not move it.
    fn next(&mut self, section: &mut PartReader<'_>) -> io::Result<(Owner, Effect)> {
        let receipt;
        (receipt, *self) = section.read(|reader| {
            let mut cursor = *self;
            Ok((cursor.read(reader)?, cursor))
        })?;
        Ok(receipt)
    }

    fn read(&mut self, section: &mut Reader<'_>) -> io::Result<(Owner, Effect)> {
        let (form, Self { next, prices }) = (section.plain()?, self);
        match form {
            EARLIER_PRICE => prices.reverse(),
            REPRICED => {
                *prices = [(Units(section.number()?), Amount(section.number()?)), prices[0]]
            }
            OF_THIS_BLOCK => *next = section.number()?,
            OF_ANOTHER => {
                let (id, sender, nonce) =
                    (section.plain()?, section.address()?, Nonce(section.number()?));
                let named = Box::new(Named { id, sender, nonce, has_key: false, call: None });
                return Ok((Owner::Earlier(named), section.sparse()?));
            }
            _ => {}
        }
        *next = next.checked_add(1).ok_or(InvalidData)?;
        let effect = match form {
            OF_THIS_BLOCK => section.sparse()?,
            _ => (USUAL_ENTRY, Status::Succeeded, prices[0].0, prices[0].1, Kind::Transfer),
        };
        Ok((Owner::Here(*next - 1), effect))
    }
}

/// The outcome whose section is `bytes`, followed by any `more` parts.
pub(crate) fn unpack_outcome(
    bytes: &[u8],
    mut more: impl Iterator<Item = Vec<u8>>,
    held: &[Named],
) -> io::Result<Outcome> {
    let (mut section, mut cursor) = (PartReader::new(bytes, &mut more)?, Cursor::default());
    let count = section.read(|it| it.number::<usize>())?;
    let mut receipts = Vec::with_capacity(count.min(section.bytes_at_hand()));
    for _ in 0..count {
        receipts.push(match cursor.next(&mut section)? {
            (Owner::Here(place), effect) => held.get(place).ok_or(InvalidData)?.receipt(effect),
            (Owner::Earlier(named), effect) => named.receipt(effect),
        });
    }
    let repeats = section.read(|it| it.sparse())?;
    Ok(section.has_ended().then_some(Outcome { receipts, repeats }).ok_or(InvalidData)?)
}

/// One receipt of that outcome, if it has so many. `find` gives the transaction at a place.
pub(crate) fn unpack_receipt(
    bytes: &[u8],
    mut more: impl Iterator<Item = Vec<u8>>,
    ordinal: usize,
    find: impl FnOnce(usize) -> Option<Named>,
) -> io::Result<Option<Receipt>> {
    let (mut section, mut cursor) = (PartReader::new(bytes, &mut more)?, Cursor::default());
    if ordinal >= section.read(|it| it.number())? {
        return Ok(None);
    }
    (0..ordinal).try_for_each(|_| cursor.next(&mut section).map(drop))?;
    Ok(Some(match cursor.next(&mut section)? {
        (Owner::Here(place), effect) => find(place).ok_or(InvalidData)?.receipt(effect),
        (Owner::Earlier(named), effect) => named.receipt(effect),
    }))
}

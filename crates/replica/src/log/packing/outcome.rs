//! A block's outcome as a section. It is read beside the block's transactions, which say the rest.

use std::io::{self, ErrorKind::InvalidData};

use hashbrown::HashMap;
use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, Status};
use marrowgate_types::{Action, Address, Amount, Body, Nonce, Transaction, TxId, Units};

use super::{Reader, Writer};

/// A receipt's first byte. It is of a transfer that succeeded and follows the last one named, at the
/// same price, the one before or another; or of some other transaction of this block; or of an
/// earlier block's.
const USUAL: u8 = 0;
const EARLIER_PRICE: u8 = 1;
const REPRICED: u8 = 2;
const OF_THIS_BLOCK: u8 = 3;
const OF_ANOTHER: u8 = 4;

/// The last two prices of transfers, the latest first.
type Prices = [(Units, Amount); 2];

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
            let others = all.filter(|(_, it)| !matches!(it.body().action, Action::Transfer { .. }));
            let others =
                self.others.get_or_insert_with(|| others.map(|(at, it)| (it.id(), at)).collect());
            return others.get(&receipt.id).copied();
        }?;
        self.next = place + 1;
        Some(place)
    }
}

/// Turns what a call's receipt repeats of the call into zeros, or back.
fn toggle_echo(kind: &mut Kind, transaction: &Transaction) {
    if let (Kind::Call(receipt), Action::Call(call)) = (kind, &transaction.body().action) {
        receipt.contract =
            Address(std::array::from_fn(|at| receipt.contract.0[at] ^ call.contract.0[at]));
        if receipt.method == call.method {
            receipt.method.clear();
        } else if receipt.method.is_empty() {
            receipt.method.clone_from(&call.method);
        }
    }
}

/// Adds the section of `outcome` to `out`. Its block `held` these transactions.
pub(crate) fn pack_outcome(outcome: &Outcome, held: &[&Transaction], out: &mut Vec<u8>) {
    let mut section = Writer::new(0, outcome.receipts.len() + 64);
    let (mut places, mut prices) = (Places { held, next: 0, others: None }, Prices::default());
    let mut expected = 0;
    section.number(outcome.receipts.len() as u64);
    for receipt in &outcome.receipts {
        let Receipt { id, sender, nonce, entry, status, units, fee, kind } = receipt;
        let (place, price) = (places.of(receipt), (*units, *fee));
        let is_usual =
            matches!((entry, status, kind), (Entry::Included, Status::Succeeded, Kind::Transfer));
        match place {
            Some(place) if is_usual && place == expected => {
                write_price(&mut section, &mut prices, price)
            }
            Some(place) => {
                let mut kind = kind.clone();
                toggle_echo(&mut kind, held[place]);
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
    }
    section.sparse(&outcome.repeats);
    section.finish(out);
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

/// The outcome whose section is `bytes`.
pub(crate) fn unpack_outcome(mut bytes: &[u8], held: &[&Transaction]) -> io::Result<Outcome> {
    let mut section = Reader::next(&mut bytes)?;
    let (mut next, mut prices) = (0, Prices::default());
    let receipts = section.list(|section| {
        let form = section.plain()?;
        match form {
            EARLIER_PRICE => prices.reverse(),
            REPRICED => prices = [(Units(section.number()?), Amount(section.number()?)), prices[0]],
            OF_THIS_BLOCK => next = section.number()?,
            OF_ANOTHER => {
                let (id, sender, nonce) =
                    (section.plain()?, section.address()?, Nonce(section.number()?));
                let (entry, status, units, fee, kind) = section.sparse()?;
                return Ok(Receipt { id, sender, nonce, entry, status, units, fee, kind });
            }
            _ => {}
        }
        let transaction = held.get(next).ok_or(InvalidData)?;
        next += 1;
        let (id, &Body { sender, nonce, .. }) = (transaction.id(), transaction.body());
        let (entry, status, units, fee, mut kind) = match form {
            OF_THIS_BLOCK => section.sparse()?,
            _ => (Entry::Included, Status::Succeeded, prices[0].0, prices[0].1, Kind::Transfer),
        };
        toggle_echo(&mut kind, transaction);
        Ok(Receipt { id, sender, nonce, entry, status, units, fee, kind })
    })?;
    Ok(Outcome { receipts, repeats: section.sparse()? })
}

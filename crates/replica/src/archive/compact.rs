//! A final block in few bytes, and back again exactly.
//!
//! Every producer must get the same bytes from the same block, so this encoding never changes. It
//! leaves out certificates, which differ from node to node, and all that can be computed: the chain's
//! id, the ids of transactions and the hashes of batches. A number takes as many bytes as it needs,
//! an address that the block has already named is a number, and the usual receipt is one byte.

use std::io::{self, ErrorKind::InvalidData};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use marrowgate_ledger::{Entry, Kind, Outcome, Receipt, Status};
use marrowgate_types::{
    Action, Address, Amount, Batch, Block, Body, ChainId, Nonce, Timestamp, Transaction, TxId,
    Units, encode,
};

use crate::{HeldBatch, LoggedBlock};

/// The bits of a transaction's first byte.
const TRANSFER: u8 = 1;
const EXPIRES: u8 = 2;
const OTHER_CHAIN: u8 = 4;

/// A receipt's first byte. It is of a transfer that succeeded and follows the last one named, at the
/// same price or another; or of some other transaction of this block; or of an earlier block's.
const USUAL: u8 = 0;
const REPRICED: u8 = 1;
const OF_THIS_BLOCK: u8 = 2;
const OF_ANOTHER: u8 = 3;

/// Fewer zeros than this are cheaper to write out than to count.
const LEAST_ZEROS: usize = 3;

pub(super) fn pack(chain: ChainId, logged: &LoggedBlock) -> Vec<u8> {
    let mut out = Writer::default();
    out.sparse(&Block { batches: Vec::new(), ..Block::clone(&logged.block) });
    out.plain(&logged.reference.state_root);
    out.number(logged.batches.len() as u64);
    for batch in &logged.batches {
        out.plain(&(batch.author(), batch.kind()));
        out.number(batch.transactions().len() as u64);
        batch.transactions().iter().for_each(|transaction| out.transaction(chain, transaction));
    }
    out.receipts(&logged.outcome.receipts, &logged.transactions().collect::<Vec<_>>());
    out.sparse(&logged.outcome.repeats);
    out.bytes
}

pub(super) fn unpack(chain: ChainId, bytes: &[u8]) -> io::Result<LoggedBlock> {
    let mut from = Reader { bytes, addresses: Vec::new() };
    let (mut block, state_root): (Block, _) = (from.sparse()?, from.plain()?);
    let batches = from.list(|from| {
        let (author, kind) = from.plain()?;
        Ok(HeldBatch::new(Batch::new(author, kind, from.list(|from| from.transaction(chain))?)))
    })?;
    block.batches = batches.iter().map(|batch| batch.hash()).collect();
    let transactions: Vec<_> = batches.iter().flat_map(|batch| batch.transactions()).collect();
    let outcome = Outcome { receipts: from.receipts(&transactions)?, repeats: from.sparse()? };
    let (reference, block, outcome) =
        (block.reference(state_root), Arc::new(block), Arc::new(outcome));
    Ok(LoggedBlock { reference, block, batches, outcome, certificate: None })
}

fn usual(transaction: &Transaction, (units, fee): (Units, Amount)) -> Receipt {
    let (id, &Body { sender, nonce, .. }) = (transaction.id(), transaction.body());
    let (entry, status, kind) = (Entry::Included, Status::Succeeded, Kind::Transfer);
    Receipt { id, sender, nonce, entry, status, units, fee, kind }
}

#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    addresses: HashMap<Address, u64>,
}

impl Writer {
    fn plain(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut self.bytes).expect("writing to memory cannot fail");
    }

    /// Seven bits to a byte, the lowest first.
    fn number(&mut self, number: impl Into<u128>) {
        let mut rest = number.into();
        while rest >= 0x80 {
            self.bytes.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.bytes.push(rest as u8);
    }

    /// 0 and the address, or its number among those named so far.
    fn address(&mut self, address: Address) {
        let next = self.addresses.len() as u64 + 1;
        let number = *self.addresses.entry(address).or_insert(next);
        if number == next {
            self.plain(&(0_u8, address));
        } else {
            self.number(number);
        }
    }

    /// The length of the value's encoding, then by turns some of its bytes and a count of zeros.
    fn sparse(&mut self, value: &impl BorshSerialize) {
        let encoded = encode(value);
        self.number(encoded.len() as u64);
        let mut rest = &encoded[..];
        while !rest.is_empty() {
            let run = rest.windows(LEAST_ZEROS).position(|bytes| bytes == [0; LEAST_ZEROS]);
            let (literal, after) = rest.split_at(run.unwrap_or(rest.len()));
            let zeros = after.iter().take_while(|&&byte| byte == 0).count();
            self.number(literal.len() as u64);
            self.bytes.extend_from_slice(literal);
            self.number(zeros as u64);
            rest = &after[zeros..];
        }
    }

    fn transaction(&mut self, ours: ChainId, transaction: &Transaction) {
        let Body { chain, sender, nonce, expires, action } = transaction.body();
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        self.bytes.push(
            flag(TRANSFER, matches!(action, Action::Transfer { .. }))
                | flag(EXPIRES, expires.is_some())
                | flag(OTHER_CHAIN, *chain != ours),
        );
        if *chain != ours {
            self.plain(chain);
        }
        self.address(*sender);
        self.number(nonce.0);
        expires.iter().for_each(|time| self.number(time.0));
        if let Action::Transfer { to, amount } = *action {
            self.address(to);
            self.number(amount.0);
        } else {
            self.sparse(action);
        }
        self.plain(&transaction.claim().signature);
    }

    fn receipts(&mut self, receipts: &[Receipt], transactions: &[&Transaction]) {
        self.number(receipts.len() as u64);
        let mut places: Option<HashMap<TxId, usize>> = None;
        let (mut next, mut last_price) = (0, Default::default());
        for receipt in receipts {
            let Receipt { id, sender, nonce, entry, status, units, fee, kind } = receipt;
            let price = (*units, *fee);
            if transactions.get(next).is_some_and(|it| usual(it, price) == *receipt) {
                if std::mem::replace(&mut last_price, price) == price {
                    self.bytes.push(USUAL);
                } else {
                    self.bytes.push(REPRICED);
                    self.number(units.0);
                    self.number(fee.0);
                }
                next += 1;
                continue;
            }
            let ids = || transactions.iter().map(|transaction| transaction.id()).zip(0..).collect();
            if let Some(&place) = places.get_or_insert_with(ids).get(id) {
                self.bytes.push(OF_THIS_BLOCK);
                self.number(place as u64);
                next = place + 1;
            } else {
                self.plain(&(OF_ANOTHER, id));
                self.address(*sender);
                self.number(nonce.0);
            }
            self.sparse(&(entry, status, units, fee, kind));
        }
    }
}

/// Reads only bytes whose hash has been checked, so it need not bound what they ask for.
struct Reader<'a> {
    bytes: &'a [u8],
    addresses: Vec<Address>,
}

impl Reader<'_> {
    fn plain<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize(&mut self.bytes)
    }

    fn number<T: TryFrom<u128>>(&mut self) -> io::Result<T> {
        let mut number = 0;
        for shift in (0..u128::BITS).step_by(7) {
            let byte = self.bytes.split_off_first().ok_or(InvalidData)?;
            number |= u128::from(byte & 0x7f) << shift;
            if byte & 0x80 == 0 {
                break;
            }
        }
        Ok(number.try_into().map_err(|_| InvalidData)?)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> io::Result<T>) -> io::Result<Vec<T>> {
        (0..self.number::<usize>()?).map(|_| item(self)).collect()
    }

    fn address(&mut self) -> io::Result<Address> {
        match self.number::<usize>()? {
            0 => self.plain().inspect(|&address| self.addresses.push(address)),
            number => Ok(*self.addresses.get(number - 1).ok_or(InvalidData)?),
        }
    }

    fn sparse<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let (len, mut encoded) = (self.number()?, Vec::new());
        while encoded.len() < len {
            let literal = self.number::<usize>()?;
            encoded.extend_from_slice(self.bytes.split_off(..literal).ok_or(InvalidData)?);
            encoded.resize(encoded.len() + self.number::<usize>()?, 0);
        }
        borsh::from_slice(&encoded)
    }

    fn transaction(&mut self, ours: ChainId) -> io::Result<Transaction> {
        let flags: u8 = self.plain()?;
        let chain = if flags & OTHER_CHAIN == 0 { ours } else { self.plain()? };
        let (sender, nonce) = (self.address()?, Nonce(self.number()?));
        let expires = if flags & EXPIRES == 0 { None } else { Some(Timestamp(self.number()?)) };
        let action = match flags & TRANSFER {
            0 => self.sparse()?,
            _ => Action::Transfer { to: self.address()?, amount: Amount(self.number()?) },
        };
        let body = Body { chain, sender, nonce, expires, action };
        Transaction::new(body, self.plain()?).map_err(|error| io::Error::new(InvalidData, error))
    }

    fn receipts(&mut self, transactions: &[&Transaction]) -> io::Result<Vec<Receipt>> {
        let (mut next, mut price) = (0, Default::default());
        self.list(|from| {
            let form = from.plain()?;
            let (id, sender, nonce) = if form == OF_ANOTHER {
                (from.plain()?, from.address()?, Nonce(from.number()?))
            } else {
                match form {
                    REPRICED => price = (Units(from.number()?), Amount(from.number()?)),
                    OF_THIS_BLOCK => next = from.number()?,
                    _ => {}
                }
                let receipt = usual(transactions.get(next).ok_or(InvalidData)?, price);
                next += 1;
                if form != OF_THIS_BLOCK {
                    return Ok(receipt);
                }
                (receipt.id, receipt.sender, receipt.nonce)
            };
            let (entry, status, units, fee, kind) = from.sparse()?;
            Ok(Receipt { id, sender, nonce, entry, status, units, fee, kind })
        })
    }
}

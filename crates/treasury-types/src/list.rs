//! Lists: payments whose rows are uploaded in chunks, and paid by one call.
//!
//! A row names its member by the address that they had on the list's record date, and the rows are in
//! the order of those addresses. The chunks are the leaves of a Merkle tree, as an import's are.
//!
//! A chunk is its rows, one after another. A row is:
//!
//! | Bytes | Hold |
//! | --- | --- |
//! | 1 | in the low five bits, how many bytes of the address are those of the row before. The others say which of the last three fields follow |
//! | up to 32 | the rest of the address |
//! | 1 and up to 16 | the length of the amount, whose top bit says that the bank pays the row, and the amount in little-endian order |
//! | the same, twice | what is withheld, and what is retained |
//! | 1 and up to [`MAX_NOTE_BYTES`] | the length of the note, and the note |

use marrowgate_sdk::prelude::*;

use crate::{Digest, Order};

/// The longest note of a row.
pub const MAX_NOTE_BYTES: usize = 100;
/// The most bytes of rows in one chunk.
pub const MAX_LIST_CHUNK_BYTES: usize = 8_000;

const SHARED_BYTES: u8 = 0x1f;
const HAS_WITHHELD: u8 = 0x20;
const HAS_RETAINED: u8 = 0x40;
const HAS_NOTE: u8 = 0x80;
const BY_BANK: u8 = 0x80;

/// What the officers approve of a list, beside its total. The fund checks each figure against the rows.
#[data]
#[derive(Copy)]
pub struct List {
    /// The Merkle root of the chunks.
    pub root: Digest,
    /// How many chunks there are.
    pub chunks: u32,
    /// How many rows they hold.
    pub rows: u64,
    /// The sum of what is withheld.
    pub withheld: Amount,
    /// The sum of what is retained.
    pub retained: Amount,
    /// The revision of the register whose addresses the rows have.
    pub revision: u64,
}

/// As many rows as one short call can check.
#[data]
pub struct ListChunk {
    /// Its position among the leaves.
    pub index: u32,
    /// The rows. Their hash is its leaf.
    pub rows: Vec<u8>,
    /// The siblings on the way from its leaf to the root.
    pub proof: Vec<Digest>,
}

/// A list in the fund, and the sums of what has been uploaded of it.
#[data]
pub struct Upload {
    /// What would pay it.
    pub order: Order,
    /// When the upload began, which is its record date.
    pub time_ms: u64,
    /// How many chunks are in.
    pub chunks: u32,
    /// How many rows they hold.
    pub rows: u64,
    /// The sum of their amounts.
    pub amount: Amount,
    /// The sum of what they withhold.
    pub withheld: Amount,
    /// The sum of what they retain.
    pub retained: Amount,
}

/// Where a list pays whoever has an id, or last had it.
#[data]
#[derive(Copy)]
pub enum Payee {
    /// A member's address, or the one with which a leaver left.
    At(Address),
    /// Nobody is known to have had the id.
    Unknown,
    /// They have left, and that address is no longer theirs, or 0.1.0 did not record what became of them.
    Untraced,
    /// The same as `At`, but another member had the id before them.
    Latest(Address),
}

/// One row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ListRow<'a> {
    /// The member's address on the record date.
    pub address: Address,
    /// Their amount, before anything is held back.
    pub amount: Amount,
    /// What is withheld of it.
    pub withheld: Amount,
    /// What is retained of it.
    pub retained: Amount,
    /// A note, in UTF-8.
    pub note: &'a [u8],
    /// Whether the bank pays it, which only a [`Banked`](crate::Banked) payout allows.
    pub by_bank: bool,
}

impl ListRow<'_> {
    /// What the member gets, unless more than the amount is held back.
    #[inline]
    pub fn paid(&self) -> Option<Amount> {
        self.amount.checked_sub(self.withheld)?.checked_sub(self.retained)
    }

    /// Adds the row to a chunk whose last row is at `before`, or which is empty if that is all zeros.
    pub fn write(&self, before: &Address, chunk: &mut Vec<u8>) {
        let same = before.0.iter().zip(&self.address.0).take_while(|(one, other)| one == other);
        let (shared, first) = (same.count().min(SHARED_BYTES.into()), chunk.len());
        chunk.push(shared as u8);
        chunk.extend(&self.address.0[shared..]);
        let amount_at = chunk.len();
        let amounts = [self.amount, self.withheld, self.retained].map(|it| it.0.to_le_bytes());
        let [amount, withheld, retained] = amounts.each_ref().map(|bytes| {
            &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
        });
        for (flag, field) in
            [(0, amount), (HAS_WITHHELD, withheld), (HAS_RETAINED, retained), (HAS_NOTE, self.note)]
        {
            if flag == 0 || !field.is_empty() {
                chunk[first] |= flag;
                chunk.push(field.len() as u8);
                chunk.extend(field);
            }
        }
        chunk[amount_at] |= if self.by_bank { BY_BANK } else { 0 };
    }
}

/// The rows of a chunk. It stops at one that is malformed, or whose address does not rise.
pub struct ListRows<'a> {
    rest: &'a [u8],
    before: Address,
}

impl<'a> ListRows<'a> {
    /// The rows in these bytes.
    pub fn of(chunk: &'a [u8]) -> Self {
        Self { rest: chunk, before: crate::NOBODY }
    }

    /// Whether every byte has been read.
    pub fn is_at_end(&self) -> bool {
        self.rest.is_empty()
    }
}

impl<'a> Iterator for ListRows<'a> {
    type Item = ListRow<'a>;

    #[inline]
    fn next(&mut self) -> Option<ListRow<'a>> {
        let (&first, mut rest) = self.rest.split_first()?;
        let (shared, mut address) = (usize::from(first & SHARED_BYTES), self.before);
        let own = rest.split_off(..address.0.len() - shared)?;
        (own[0] > address.0[shared]).then_some(())?;
        address.0[shared..].copy_from_slice(own);
        let len = *rest.split_off_first()?;
        let amount = amount_of(rest.split_off(..usize::from(len & !BY_BANK))?)?;
        let mut optional =
            |flag| if first & flag == 0 { Some(Amount::ZERO) } else { take_amount(&mut rest) };
        let (withheld, retained) = (optional(HAS_WITHHELD)?, optional(HAS_RETAINED)?);
        let note = if first & HAS_NOTE == 0 { &[] } else { take_field(&mut rest)? };
        (note.len() <= MAX_NOTE_BYTES).then_some(())?;
        (self.rest, self.before) = (rest, address);
        Some(ListRow { address, amount, withheld, retained, note, by_bank: len & BY_BANK != 0 })
    }
}

#[inline]
fn take_field<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = *rest.split_off_first()?;
    rest.split_off(..usize::from(len))
}

#[inline]
fn take_amount(rest: &mut &[u8]) -> Option<Amount> {
    amount_of(take_field(rest)?)
}

#[inline]
fn amount_of(field: &[u8]) -> Option<Amount> {
    let mut bytes = [0; 16];
    bytes.get_mut(..field.len())?.copy_from_slice(field);
    Some(Amount(u128::from_le_bytes(bytes)))
}

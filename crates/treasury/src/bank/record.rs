//! The record of a payout: every row, each account, and all else that goes into the bank's files.
//!
//! It is [`MAGIC`], a [`Header`] and an [`Entry`] for each row in the order of their addresses, in Borsh. It is
//! written and read as a stream. Its seal is the BLAKE3 hash of those bytes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, encode};

use super::error::at;
use super::reference::MAX_ROWS;
use super::{Account, BankError, Instruction, Reference, Result};
use crate::{Digest, Due, ListRow, MAX_ID_BYTES, MAX_NOTE_BYTES, NOBODY};

const MAGIC: [u8; 16] = *b"marrowgate bank1";
/// Far more than a header or an entry takes.
const MAX_ITEM_BYTES: u64 = 4_096;
const BUFFER_BYTES: usize = 1 << 18;

/// What a record says of its payout as a whole.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Random, so that nobody can test a guess of an account against the seal.
    pub salt: Digest,
    /// The payout's name.
    pub id: String,
    /// Its order's amount.
    pub amount: Amount,
    /// Where the rows' amounts come from.
    pub due: Due,
    /// The revision of the register whose addresses the rows have.
    pub revision: u64,
    /// The hash of what its proposer asked for, by which the same command finds it again.
    pub request: Digest,
    /// When it was made, in milliseconds since 1970.
    pub made_ms: u64,
    /// What the files say and how large they are.
    pub instruction: Instruction,
}

/// One member's row.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Their address on the record date.
    pub address: Address,
    /// Their number.
    pub number: u64,
    /// Their id.
    pub id: String,
    /// What they get.
    pub paid: Amount,
    /// What is withheld beside that.
    pub withheld: Amount,
    /// What is retained beside that.
    pub retained: Amount,
    /// A list's note, or the reference of a row that has come back.
    pub note: String,
    /// Where the bank pays them, unless they get coins.
    pub account: Option<Account>,
}

impl Entry {
    /// The same as a list has it.
    pub(super) fn row(&self) -> ListRow<'_> {
        let Self { address, paid, withheld, retained, .. } = *self;
        let (note, by_bank) = (self.note.as_bytes(), self.account.is_some());
        ListRow { address, amount: paid + withheld + retained, withheld, retained, note, by_bank }
    }
}

/// A record whose bytes have its seal.
#[derive(Debug)]
pub struct Record {
    /// It stays open, so nobody can put another in its place.
    file: File,
    /// For messages. A draft has no name, and this is its folder.
    path: PathBuf,
    seal: Digest,
    header: Header,
}

/// Reads a file from an offset of its own.
struct Cursor<'a>(&'a File, u64);

impl Read for Cursor<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read_at(bytes, self.1)?;
        self.1 += count as u64;
        Ok(count)
    }
}

fn from_start(file: &File) -> BufReader<Cursor<'_>> {
    BufReader::with_capacity(BUFFER_BYTES, Cursor(file, 0))
}

fn item<T: BorshDeserialize>(bytes: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut bytes.take(MAX_ITEM_BYTES))
}

fn header_of(bytes: &mut impl Read) -> Option<Header> {
    item::<([u8; 16], Header)>(bytes).ok().filter(|it| it.0 == MAGIC).map(|it| it.1)
}

impl Record {
    /// Opens the file at `path`, unless it lacks this `seal`.
    pub fn open(path: &Path, seal: Digest) -> Result<Self> {
        let file = File::open(path).map_err(at(path))?;
        let found =
            blake3::Hasher::new().update_reader(Cursor(&file, 0)).map_err(at(path))?.finalize();
        let header = header_of(&mut from_start(&file)).filter(|_| found == seal);
        let header = header.ok_or_else(|| BankError::Damaged(path.into()))?;
        Ok(Self { file, path: path.into(), seal, header })
    }

    /// What the file at `path` says of its payout, unchecked. That is quick even for a long record.
    pub(super) fn peek(path: &Path) -> Option<Header> {
        header_of(&mut BufReader::new(File::open(path).ok()?))
    }

    /// Its hash.
    pub fn seal(&self) -> Digest {
        self.seal
    }

    /// What it says of its payout as a whole.
    pub fn header(&self) -> &Header {
        &self.header
    }

    pub(super) fn copy_to(&self, out: &mut impl Write) -> io::Result<()> {
        io::copy(&mut from_start(&self.file), out).map(drop)
    }

    /// Its rows. Their addresses rise, and they come to at most its amount, whoever has made it.
    pub fn entries(&self) -> impl Iterator<Item = Result<Entry>> {
        let mut bytes = from_start(&self.file);
        header_of(&mut bytes);
        let (mut before, mut left, mut has_failed) = (NOBODY, self.header.amount, false);
        std::iter::from_fn(move || {
            if has_failed || bytes.fill_buf().is_ok_and(<[u8]>::is_empty) {
                return None;
            }
            let sound = item::<Entry>(&mut bytes).ok().and_then(|it| {
                left = left
                    .checked_sub(it.paid)?
                    .checked_sub(it.withheld)?
                    .checked_sub(it.retained)?;
                let rises = std::mem::replace(&mut before, it.address) < it.address;
                // A list may name its member by an address, in hexadecimal and with a checksum.
                (rises && it.id.len() <= 2 * MAX_ID_BYTES && it.note.len() <= MAX_NOTE_BYTES)
                    .then_some(it)
            });
            has_failed = sound.is_none();
            Some(sound.ok_or_else(|| BankError::Damaged(self.path.clone())))
        })
    }

    /// Those that the bank pays, each with its reference and its account.
    pub fn bank_entries(&self) -> impl Iterator<Item = Result<(Reference, Account, Entry)>> {
        let (seal, mut row) = (self.seal, 0);
        self.entries().filter_map(move |entry| {
            let with_account = entry.map(|mut it| it.account.take().map(|account| (account, it)));
            let found = with_account.transpose()?;
            row += 1;
            Some(found.map(|(account, entry)| (Reference { seal, row }, account, entry)))
        })
    }
}

/// A record that is being written. It has no name, so a command that fails or dies leaves nothing of it.
pub(super) struct Draft {
    out: BufWriter<File>,
    folder: PathBuf,
    header: Header,
    bank_rows: u64,
}

impl Draft {
    pub(super) fn begin(folder: &Path, header: Header) -> Result<Self> {
        let file = tempfile::tempfile_in(folder).map_err(at(folder))?;
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
        out.write_all(&encode(&(MAGIC, &header))).map_err(at(folder))?;
        Ok(Self { out, folder: folder.into(), header, bank_rows: 0 })
    }

    pub(super) fn add(&mut self, entry: &Entry) -> Result<()> {
        self.bank_rows += u64::from(entry.account.is_some());
        entry.serialize(&mut self.out).map_err(at(&self.folder))
    }

    pub(super) fn finish(self) -> Result<Record> {
        let Self { out, folder, header, bank_rows } = self;
        match bank_rows {
            0 => return Err(BankError::NobodyByBank),
            1..=MAX_ROWS => {}
            _ => return Err(BankError::TooManyRows),
        }
        let file = out.into_inner().map_err(io::Error::from).map_err(at(&folder))?;
        let seal =
            blake3::Hasher::new().update_reader(Cursor(&file, 0)).map_err(at(&folder))?.finalize();
        Ok(Record { file, path: folder, seal: seal.into(), header })
    }
}

//! The members' bank details, as one payout reads them.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use marrowgate_types::{Amount, encode};

use super::error::at;
use super::{Account, BankError, Format, Result};
use crate::sheet::{Source, bank_details};
use crate::{Digest, ListRow, Listed, NOBODY};

/// Every row of the file that has an account.
pub struct Details {
    ids: Listed,
    /// The accounts of millions would fill the memory. This file has no name, so nothing is left of it.
    accounts: File,
    /// Where each account begins, and where the last ends.
    bounds: Vec<u64>,
    /// The hash of the ids and the accounts.
    pub(super) digest: Digest,
    /// Whether any account's number begins with 0, which shows that no spreadsheet has dropped such zeros.
    pub has_first_zero: bool,
}

impl Details {
    /// Reads a file that must have so many `rows` with an account. The `headings` are those of the member,
    /// the name, the account and its bank, if not the usual.
    pub fn read(
        source: Source<'_>,
        headings: [Option<&str>; 4],
        format: &Format,
        rows: u64,
    ) -> Result<Self> {
        let folder = std::env::temp_dir();
        let mut out = BufWriter::new(tempfile::tempfile().map_err(at(&folder))?);
        let (mut ids, mut bounds, mut hasher) = (Listed::default(), vec![0], blake3::Hasher::new());
        let (mut written, [amount, withheld, retained]) = (Ok(()), [Amount::ZERO; 3]);
        let blank =
            ListRow { address: NOBODY, amount, withheld, retained, note: b"", by_bank: false };
        let has_first_zero =
            bank_details::each_account(source, headings, format, |line, id, account| {
                let bytes = encode(&account);
                ids.push(u32::try_from(line).unwrap_or(u32::MAX), &id, blank);
                hasher.update(&encode(&id)).update(&bytes);
                bounds.push(bounds[bounds.len() - 1] + bytes.len() as u64);
                if written.is_ok() {
                    written = out.write_all(&bytes);
                }
            })?;
        if ids.rows() != rows {
            return Err(BankError::WrongRows { stated: rows, found: ids.rows() });
        }
        let accounts = written.and_then(|()| out.into_inner().map_err(io::Error::from));
        Ok(Self {
            ids,
            accounts: accounts.map_err(at(&folder))?,
            bounds,
            has_first_zero,
            digest: hasher.finalize().into(),
        })
    }

    /// Its rows as a list that pays nothing, so that their members are looked up as any list's are.
    pub fn ids(&self) -> &Listed {
        &self.ids
    }

    /// The account in the row at this `position` of the file.
    pub(super) fn account(&self, position: usize) -> Result<Account> {
        let (start, end) = (self.bounds[position], self.bounds[position + 1]);
        let mut bytes = vec![0; (end - start) as usize];
        let read =
            self.accounts.read_exact_at(&mut bytes, start).and_then(|()| borsh::from_slice(&bytes));
        read.map_err(|error| at(&std::env::temp_dir())(error))
    }
}

//! Splits a record into the bank's files, and writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{ErrorKind, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use marrowgate_types::Amount;

use super::error::at;
use super::records::{make_folder, save};
use super::returns::returned_rows;
use super::{BankError, Credit, FileId, Fund, Record, Records, Result, fund, verify};
use crate::Restarts;

/// One of a payout's files.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WrittenFile {
    /// Its message id.
    pub id: FileId,
    /// Where it is. One with a payment that has come back is not written, since the bank would pay that as well.
    pub path: Option<PathBuf>,
    /// How many payments it has.
    pub rows: u64,
    /// Their sum.
    pub total: Amount,
    /// How many of them have come back, and been or are being credited or paid again.
    pub returned: u64,
    /// The ids of those credits that are not final yet.
    pub awaits: BTreeSet<String>,
}

/// The payments of each file in turn.
fn split(record: &Record) -> impl Iterator<Item = Result<(FileId, Vec<Credit>)>> {
    let (instruction, mut file) =
        (&record.header().instruction, FileId { seal: record.seal(), number: 0 });
    let mut rest = record.bank_entries().peekable();
    std::iter::from_fn(move || {
        let (mut credits, mut total) = (Vec::new(), Amount::ZERO);
        while let Some(next) = rest.next_if(|next| match next {
            Ok((.., it)) => {
                credits.is_empty() || instruction.has_room(credits.len() as u64, total, it.paid)
            }
            Err(_) => true,
        }) {
            match next {
                Ok((reference, account, entry)) => {
                    total += entry.paid;
                    credits.push(Credit { reference, amount: entry.paid, account });
                }
                Err(error) => return Some(Err(error)),
            }
        }
        file.number += 1;
        (!credits.is_empty()).then_some(Ok((file, credits)))
    })
}

fn span(credits: &[Credit]) -> RangeInclusive<u64> {
    credits[0].reference.row..=credits[credits.len() - 1].reference.row
}

/// The rows of each file, and their sum.
pub(super) fn spans(record: &Record) -> Result<Vec<(RangeInclusive<u64>, Amount)>> {
    let sums = |credits: &[Credit]| (span(credits), credits.iter().map(|it| it.amount).sum());
    split(record).map(|file| Ok(sums(&file?.1))).collect()
}

/// Writes the files of the payout `id` into the folder `out`, with the same bytes every time. `fund` must show
/// final blocks only. The rows `being_credited` count as returned.
pub async fn write_files(
    fund: &impl Fund,
    (records, restarts): (&Records, &Restarts),
    (id, being_credited): (&str, &BTreeMap<u64, String>),
    out: &Path,
) -> Result<Vec<WrittenFile>> {
    records.require_none_lost(fund, restarts, None).await?;
    let (order, bank) = fund::paid(fund, id).await?;
    let record = records.open(id, bank.seal)?;
    verify(fund, &order, &record).await?;
    let (header, done) = (record.header(), returned_rows(fund, &order, &record).await?);
    let returned = BTreeSet::from_iter(done.iter().chain(being_credited.keys()).copied());
    make_folder(out)?;
    let paid = fund::sealed(fund, &bank.seal).await?;
    records.note_written(&record, paid.map_or(header.made_ms, |it| it.began_ms()))?;
    let write = |file: Result<(FileId, Vec<Credit>)>| {
        let (file, credits) = file?;
        let (rows, returned) =
            (credits.len() as u64, returned.range(span(&credits)).count() as u64);
        let name = format!("{id}-{file}.{}", header.instruction.format.extension());
        let (path, mut bytes) = ((returned == 0).then(|| out.join(name)), Vec::new());
        if let Some(path) = &path {
            header.instruction.write(header, file, &credits, &mut bytes).map_err(at(path))?;
            match fs::read(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    save(path, |out| out.write_all(&bytes))?
                }
                Err(error) => return Err(at(path)(error)),
                Ok(earlier) if earlier != bytes => return Err(BankError::OtherFile(path.clone())),
                Ok(_) => {}
            }
        }
        let waiting = being_credited.range(span(&credits)).filter(|it| !done.contains(it.0));
        Ok(WrittenFile {
            id: file,
            path,
            rows,
            total: credits.iter().map(|it| it.amount).sum(),
            returned,
            awaits: waiting.map(|it| it.1.clone()).collect(),
        })
    };
    let (mut files, mut written) = (split(&record), Vec::new());
    while let Some(first) = files.next() {
        // Two at a time, since each is held in memory.
        let second = files.next();
        let (first, second) = std::thread::scope(|scope| {
            let second = second.map(|it| scope.spawn(|| write(it)));
            (write(first), second.map(|it| it.join().expect("writing a file does not panic")))
        });
        written.push(first?);
        written.extend(second.transpose()?);
    }
    Ok(written)
}

//! Every record beside the bank details, held against every request on the chain.
//!
//! The two differ once the chain has been restored from an older backup. Each export compares them anew, and
//! nothing of that is stored. So it does not matter how often the chain is restored, when a request comes back,
//! or where a command is interrupted.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::likeness::{Known, Likeness, MOST_SHIFT};
use super::record::{Record, draft_of, folder_of, is_draft, name_parts};
use super::{Result, RunError};
use crate::pain001::{BankAccount, Written};
use crate::{
    BankRun, CashOut, CashOutStage, Error, Reader, Request, Treasury, likeness, put_back_seal,
    run_of,
};

/// What the chain and the records say of all runs so far.
pub struct Past {
    /// Those that the chain has.
    pub runs: Vec<BankRun>,
    /// In the order of their numbers, which begin with 1.
    pub requests: Vec<Request>,
    /// In the order of their first numbers.
    pub files: Vec<Filed>,
    /// The waiting requests that a file of 0.4.0 may have paid, but to another account than the details
    /// give them. Each number has the index of that file.
    pub strays: BTreeMap<u64, usize>,
}

/// A run as its record has it.
pub struct Filed {
    /// Where the record lies.
    pub path: PathBuf,
    /// Its time is unknown.
    pub run: BankRun,
    /// Whom it pays.
    pub record: Record,
    /// Whether a file is known to have just these payments. Release 0.4.0 also left records of failed exports.
    pub is_proven: bool,
    /// One for each request that it paid.
    pub payments: Vec<Payment>,
}

/// A request that a file has paid.
pub struct Payment {
    /// Its number in the file.
    pub number: u64,
    known: Known,
    /// What has become of it.
    pub found: Found,
}

/// What has become of a paid request, with the number that it has now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Found {
    /// It is in its run, or has been put back.
    Closed(u64),
    /// It waits as if it were unpaid.
    Waiting(u64),
    /// One waits that may be it.
    Unsure(u64),
    /// It is gone, has been cancelled, or is in another file too.
    Lost,
}

impl Past {
    /// `verdicts` has the treasurer's word on whether some requests were paid. It counts only for unsure ones.
    pub async fn read<E: From<Error> + From<RunError>>(
        (reader, decimals): (&Reader, u8),
        details: &Path,
        verdicts: &HashMap<u64, bool>,
        accounts_of: impl FnOnce(&HashSet<&str>) -> Result<HashMap<String, BankAccount>, E>,
    ) -> Result<Self, E> {
        // Listed first, so that a run which is closed meanwhile is not taken for lost.
        let folder = folder_of(details);
        let mut paths: Vec<_> = fs::read_dir(folder)
            .and_then(|entries| entries.map(|it| Ok(it?.path())).collect())
            .map_err(|error| RunError::Unlisted(folder.into(), error))?;
        paths.sort();
        let runs = reader.bank_runs().await?;
        let files = read_records((reader.treasury(), decimals), &paths, &runs)?;
        let requests = reader.requests(&runs).await?;
        let mut past = Self { requests, runs, files, strays: BTreeMap::new() };
        let accounts = past.accounts(reader.treasury(), accounts_of)?;
        past.compare(verdicts, &accounts);
        Ok(past)
    }

    /// By its number, the account in the details of each request that a lost run of 0.4.0 may have paid.
    fn accounts<E>(
        &self,
        treasury: Treasury,
        accounts_of: impl FnOnce(&HashSet<&str>) -> Result<HashMap<String, BankAccount>, E>,
    ) -> Result<HashMap<u64, BankAccount>, E> {
        let mut names = HashMap::new();
        for (_, payment) in self.payments().filter(|it| it.1.known.lacks_member()) {
            for CashOut { number, member, .. } in payment.may_be(&self.requests) {
                names
                    .entry(*number)
                    .or_insert_with(|| [treasury.bank_reference(number), member.clone()]);
            }
        }
        if names.is_empty() {
            return Ok(HashMap::new());
        }
        let rows = accounts_of(&names.values().flatten().map(String::as_str).collect())?;
        let row = |names: &[String; 2]| names.iter().find_map(|it| rows.get(it)).cloned();
        Ok(names.iter().filter_map(|(&number, names)| Some((number, row(names)?))).collect())
    }

    /// The one that now has this `number`.
    pub fn request(&self, number: u64) -> Option<&Request> {
        numbered(&self.requests, number)
    }

    /// These payments with all that is stored of their requests, unless one of those has changed.
    pub fn as_stored<'a>(
        &'a self,
        payments: &'a [(CashOut, BankAccount)],
    ) -> Option<Vec<(&'a Request, &'a BankAccount)>> {
        let stored = payments.iter().map(|(it, to)| {
            let stored = self.request(it.number)?;
            (CashOut { stage: it.stage, ..stored.cash_out.clone() } == *it).then_some((stored, to))
        });
        stored.collect()
    }

    /// Fails if an export from beside these `details` has closed a run, and stopped before its file was there.
    pub fn require_written(&self, details: &Path) -> Result<()> {
        let is_exported = |payment: &Payment| {
            matches!(payment.found, Found::Closed(number)
                if self.request(number).is_some_and(|it| it.cash_out.stage == CashOutStage::Exported))
        };
        for Filed { run, payments, .. } in &self.files {
            let (draft, id) = (draft_of(details, run), &run.id);
            let is_closed = self.runs.iter().any(|it| it.seal == run.seal);
            if is_closed && payments.iter().any(is_exported) && draft.try_exists()? {
                return Err(RunError::Stopped(id.clone(), draft));
            }
        }
        Ok(())
    }

    /// The highest number that any file may have had.
    pub fn last_filed(&self) -> u64 {
        self.files.iter().map(|it| it.run.last).max().unwrap_or(0)
    }

    /// Those of every file.
    pub fn payments(&self) -> impl Iterator<Item = (&Filed, &Payment)> {
        self.files.iter().flat_map(|file| file.payments.iter().map(move |it| (file, it)))
    }

    fn compare(&mut self, verdicts: &HashMap<u64, bool>, accounts: &HashMap<u64, BankAccount>) {
        let Self { runs, requests, files, strays } = self;
        let mut alike = HashMap::<_, Vec<_>>::new();
        for it in &*requests {
            alike.entry((it.cash_out.address, it.cash_out.amount)).or_default().push(it);
        }
        let candidates = |payment: &Payment| match payment.known {
            Known::Marks(it) => alike.get(&(it.address, it.amount)).cloned().unwrap_or_default(),
            Known::Run => Vec::from_iter(numbered(requests, payment.number)),
            _ => Vec::from_iter(near(requests, payment.number)),
        };
        // A payment is the first request that it may be, of those that no other payment is known to be.
        let (mut taken, mut matched) = (HashSet::new(), HashSet::new());
        for likeness in [Likeness::Same, Likeness::Unsure] {
            for (index, Filed { run, payments, record, .. }) in files.iter_mut().enumerate() {
                let own_seals =
                    [run.seal, put_back_seal(run.seal, false), put_back_seal(run.seal, true)];
                for payment in payments {
                    if matched.contains(&(index, payment.number)) {
                        continue;
                    }
                    let may_be = candidates(payment).into_iter().filter(|it| {
                        payment.known.likeness(payment.number, it) == likeness
                            && (likeness == Likeness::Same || !taken.contains(&it.cash_out.number))
                            && (likeness == Likeness::Same
                                || payment.is_of_member(
                                    &it.cash_out,
                                    (run, record),
                                    runs,
                                    accounts,
                                ))
                    });
                    // An answer comes before a question, and that before a request which is ruled out.
                    let ranked = may_be.map(|Request { cash_out, .. }| {
                        let number = cash_out.number;
                        let is_paid = match likeness {
                            Likeness::Same => Some(&true),
                            _ => verdicts.get(&number),
                        };
                        let is_own = |run: &BankRun| own_seals.contains(&run.seal);
                        let (rank, found) = match (cash_out.stage, is_paid) {
                            (CashOutStage::Asked, Some(true)) => (0, Found::Waiting(number)),
                            (CashOutStage::Exported | CashOutStage::Returned, _) => {
                                match run_of(runs, number).is_some_and(is_own) {
                                    true => (0, Found::Closed(number)),
                                    false => (1, Found::Lost),
                                }
                            }
                            (CashOutStage::Asked, None) => (2, Found::Unsure(number)),
                            _ => (3, Found::Lost),
                        };
                        (rank, found, cash_out)
                    });
                    let Some((_, found, cash_out)) = ranked.min_by_key(|it| it.0) else { continue };
                    let number = cash_out.number;
                    payment.found = found;
                    matched.insert((index, payment.number));
                    // One that a later run has paid, on the treasurer's word, stays the answer to that question.
                    if likeness == Likeness::Unsure || cash_out.stage == CashOutStage::Asked {
                        taken.insert(number);
                    }
                }
            }
        }
        // What is left may be of members whose details have changed. Nothing that waits is tied to it.
        for (index, Filed { run, payments, .. }) in files.iter_mut().enumerate() {
            let mut claims = BTreeMap::<_, Vec<_>>::new();
            let is_left =
                |it: &Payment| it.known.lacks_member() && !matched.contains(&(index, it.number));
            let renumbered = put_back_seal(run.seal, true);
            for (at, payment) in payments.iter().enumerate().filter(|it| is_left(it.1)) {
                let mut put_back = Vec::new();
                for it in payment.may_be(requests).filter(|it| !taken.contains(&it.number)) {
                    if it.stage == CashOutStage::Asked {
                        if verdicts.get(&it.number) != Some(&false) {
                            strays.insert(it.number, index);
                        }
                    } else if it.stage != CashOutStage::Cancelled
                        && run_of(runs, it.number).is_some_and(|it| it.seal == renumbered)
                    {
                        put_back.push(it.number);
                    }
                }
                for &number in &put_back {
                    claims.entry(number).or_default().push((at, put_back.len()));
                }
            }
            // One that was put back before the change stays its payment's, if neither can be another's.
            for (number, claims) in claims {
                if let [(at, 1)] = claims[..] {
                    payments[at].found = Found::Closed(number);
                }
            }
        }
    }
}

impl Payment {
    /// The requests that it is not sure to be or not to be, whoever's they are.
    fn may_be<'a>(&self, requests: &'a [Request]) -> impl Iterator<Item = &'a CashOut> {
        let is_unsure = |it: &&Request| self.known.likeness(self.number, it) == Likeness::Unsure;
        near(requests, self.number).iter().filter(is_unsure).map(|it| &it.cash_out)
    }

    /// Whether a `request` that it may be is of the member whom it paid, by the `record` of its `run`.
    fn is_of_member(
        &self,
        request: &CashOut,
        (run, record): (&BankRun, &Record),
        runs: &[BankRun],
        accounts: &HashMap<u64, BankAccount>,
    ) -> bool {
        if !self.known.lacks_member() {
            return true;
        }
        let is_renumbered = request.number != self.number;
        if let Some(closed) = run_of(runs, request.number) {
            if closed.seal == put_back_seal(run.seal, false) {
                return !is_renumbered;
            } else if closed.seal == put_back_seal(run.seal, true) {
                if !is_renumbered {
                    return false;
                }
            } else if is_renumbered && matches!(self.known, Known::Nothing { .. }) {
                // With no time to go by, the member's request in an earlier run would pass for it.
                return false;
            }
        }
        accounts.get(&request.number).is_some_and(|account| {
            let [name, iban, _] = account.parts();
            record
                .paid_to(self.number)
                .is_some_and(|it| it[1] == iban && likeness(&it[0]) == likeness(name))
        })
    }
}

/// The requests that may have had this `number` before a restore.
fn near(requests: &[Request], number: u64) -> &[Request] {
    let first =
        requests.partition_point(|it| it.cash_out.number < number.saturating_sub(MOST_SHIFT));
    let end =
        requests.partition_point(|it| it.cash_out.number <= number.saturating_add(MOST_SHIFT));
    &requests[first..end]
}

fn numbered(requests: &[Request], number: u64) -> Option<&Request> {
    requests.binary_search_by_key(&number, |it| it.cash_out.number).ok().map(|at| &requests[at])
}

fn read_records(
    (treasury, decimals): (Treasury, u8),
    paths: &[PathBuf],
    runs: &[BankRun],
) -> Result<Vec<Filed>> {
    let (mut files, mut old_files) = (Vec::new(), None);
    for path in paths {
        let Some((id, start)) = name_parts(path) else { continue };
        // No file has been written from a draft, so it matters only once its run is closed.
        if is_draft(path) && !runs.iter().any(|it| it.seal.starts_with(&start)) {
            continue;
        }
        // Another command may have given a draft its lasting name.
        let read = Record::read(path)
            .or_else(|error| Record::read(&path.with_extension("json")).or(Err(error)));
        let (record, seal) =
            read.map_err(|error| RunError::Unusable(path.clone(), error.into()))?;
        if record.treasury().is_some_and(|it| it != treasury.fund) {
            continue;
        }
        let is_closed = runs.iter().any(|it| it.seal == seal);
        let written = fs::metadata(path).and_then(|it| it.modified()).ok();
        let written = written.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let written_ms = written.map_or(u64::MAX, |it| it.as_millis() as u64);
        let unmarked = if is_closed { Known::Run } else { Known::Nothing { written_ms } };
        let payment = |number, known| Payment { number, known, found: Found::Lost };
        let from_record =
            |number| payment(number, record.marks(number).map_or(unmarked, Known::Marks));
        let mut payments = Vec::from_iter(record.paid_numbers().map(from_record));
        let ((mut first, last), mut is_proven) =
            (record.numbers(), record.treasury().is_some() && !is_draft(path));
        if record.treasury().is_none() && !is_closed {
            let old_files =
                old_files.get_or_insert_with(|| lost_old_files((treasury, decimals), paths, runs));
            let pays = |(number, _, iban): &(u64, _, String)| {
                record.payee(*number).is_ok_and(|it| it.parts()[1] == iban)
            };
            if let Some(file) = old_files.extract_if(.., |it| it.payments.iter().all(pays)).next() {
                let closed_ms = file.closed_s * 1_000 + 999;
                let from_file =
                    |&(number, amount, _): &_| payment(number, Known::Amount { amount, closed_ms });
                payments = file.payments.iter().map(from_file).collect();
                (first, is_proven) = (file.first, true);
            }
        }
        let run = BankRun { id: id.into(), first, last, seal, time_ms: 0 };
        files.push(Filed { path: path.clone(), run, record, is_proven, payments });
    }
    files.sort_by_key(|it| (it.run.first, it.run.seal, !it.is_proven));
    files.dedup_by_key(|it| it.run.seal);
    Ok(files)
}

/// The files for the bank that 0.4.0 wrote for runs which the chain lacks.
fn lost_old_files(
    (treasury, decimals): (Treasury, u8),
    paths: &[PathBuf],
    runs: &[BankRun],
) -> Vec<Written> {
    let read = |path| Written::read(&fs::read_to_string(path).ok()?, treasury, decimals);
    let is_lost = |file: &Written| {
        runs.iter().all(|it| (it.first, it.time_ms / 1_000) != (file.first, file.closed_s))
    };
    let named =
        paths.iter().filter(|it| it.extension().is_some_and(|it| it.eq_ignore_ascii_case("xml")));
    named.filter_map(read).filter(is_lost).collect()
}

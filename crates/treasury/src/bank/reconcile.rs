//! Decides what a bank's reports prove of a payout's rows.
//!
//! A row is credited only if a notice gives a [listed reason](super::reasons) for it, with its own amount and
//! currency, and all the payout's reports together show no copy of it that has stayed paid. Whatever else casts doubt
//! on a row is held back by itself, so that one odd entry stops no ordinary return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use marrowgate_types::Amount;

use super::{Event, FileId, Notice, Reference, Report, Scope};
use crate::Digest;

/// What a report has shown.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Findings {
    /// The numbers of the rows that it proves unpaid, or that it returns and have been credited.
    pub unpaid: BTreeSet<u64>,
    /// What it leaves in doubt.
    pub held_back: Vec<HeldBack>,
    /// The ids of the returns and reversals of other payouts or payments. Those of payouts come first.
    pub others: Vec<String>,
    /// The references of payments that were made, though their accounts' details must change.
    pub changes: Vec<String>,
}

/// An entry that is not credited, and needs the treasurer.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeldBack {
    /// Why.
    pub doubt: Doubt,
    /// Its reference or its file's id, if it has either.
    pub name: String,
    /// The bank's codes and words.
    pub words: String,
}

/// Why an entry is held back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It has been credited, but the reports now show a copy that has stayed paid.
    PaidTwice,
    /// The same for one whose credit is not final yet.
    BeingCredited,
    /// The reports show a copy that has stayed paid.
    PaidCopy,
    /// The bank calls it a duplicate.
    Duplicate,
    /// It has another amount, currency or count than the payout's.
    OtherFigures,
    /// It gives no listed reason, or does not say what has happened.
    Unproved,
    /// It may be this payout's, but does not say which payment it is.
    Unnamed,
}

/// What a notice is about, among a payout's rows and files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Row(u64),
    File(u64),
    /// Some payment, which is perhaps in the file with this number.
    Unnamed(Option<u64>),
    Other,
}

/// What a notice is about, and what it can say of that.
pub(super) fn place(seal: Digest, notice: &Notice) -> (Subject, Event) {
    let Notice { scope, id, mentions, event, .. } = notice;
    if let Some(reference) = Reference::parse(seal, id).filter(|_| *scope == Scope::Payment) {
        return (Subject::Row(reference.row), *event);
    }
    let lacks_id = notice.lacks_id();
    let text = format!("{id} {mentions}");
    let file = FileId::first_in(seal, &text).map(|it| it.number);
    let subject = match (&Reference::all_in(seal, &text)[..], file) {
        ([only], _) if notice.count <= Some(1) => {
            // Under an id of its own it may be a member's payment, or a charge, that quotes the reference.
            let event = match *event {
                event if lacks_id || event == Event::Reversed => event,
                Event::Rejected | Event::Returned | Event::Unclear => Event::Unclear,
                _ => Event::Nothing,
            };
            return (Subject::Row(only.row), event);
        }
        (_, Some(number)) if *scope != Scope::Payment => Subject::File(number),
        // Some banks book a file with details that have only its own ids.
        (_, Some(number))
            if *event < Event::Rejected || (lacks_id && *event == Event::Returned) =>
        {
            Subject::File(number)
        }
        _ if Reference::is_hinted_at(seal, &text) => Subject::Unnamed(file),
        _ if lacks_id && !notice.is_traced && !text.split(' ').any(Reference::has_form) => {
            Subject::Unnamed(None)
        }
        _ => Subject::Other,
    };
    (subject, *event)
}

/// What is known of a payout, apart from the bank's reports.
#[derive(Debug, Clone, Default)]
pub(super) struct Facts {
    pub(super) seal: Digest,
    /// Unknown if its record is lost.
    pub(super) currency: Option<String>,
    /// The rows of each file and their sum, if its record is at hand.
    pub(super) files: Vec<(RangeInclusive<u64>, Amount)>,
    /// The amount of each row that a report names, or that has been credited.
    pub(super) due: BTreeMap<u64, Amount>,
    /// The rows that have been credited or paid again.
    pub(super) credited: BTreeSet<u64>,
    /// Those whose credit is under way.
    pub(super) being_credited: BTreeSet<u64>,
    /// Those that the treasurer names, having asked the bank.
    pub(super) named: BTreeSet<u64>,
}

/// A notice about the payout.
#[derive(Clone, Copy)]
struct Seen<'a> {
    notice: &'a Notice,
    event: Event,
    /// Its report's place among all.
    report: usize,
    /// Whether it has the figures of its row or its file.
    fits: bool,
    is_of_file: bool,
}

/// How often a row has left the account and come back, by all the reports.
struct Copies {
    sent: usize,
    reversed: usize,
    returned: usize,
}

impl Copies {
    fn of(seen: &[Seen<'_>]) -> Self {
        let is_settled = seen.iter().any(|it| it.event == Event::Settled);
        Self {
            sent: times(seen, Event::Debited).max(is_settled.into()),
            reversed: times(seen, Event::Reversed),
            returned: times(seen, Event::Returned),
        }
    }

    /// Whether one has stayed paid. What has come back, or had its return undone, was sent first.
    fn is_any_paid(&self) -> bool {
        let returned = self.returned;
        self.sent.max(returned.max(self.reversed).min(1)) + self.reversed > returned
    }

    /// The same, if a return has happened that no report need show.
    fn is_any_paid_despite_a_return(&self) -> bool {
        Self { returned: self.returned.max(1), ..*self }.is_any_paid()
    }
}

/// How often an `event` has happened. Reports overlap, so on each day only the one that has the most counts.
fn times(seen: &[Seen<'_>], event: Event) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    // A reversal counts whatever its amount, which errs on the side of holding back.
    for it in seen.iter().filter(|it| it.event == event && (it.fits || event == Event::Reversed)) {
        *counts.entry((&*it.notice.day, it.report)).or_default() += 1;
    }
    let mut days = BTreeMap::<_, usize>::new();
    for ((day, _), count) in counts {
        let most = days.entry(day).or_default();
        *most = count.max(*most);
    }
    days.remove("").unwrap_or(0).max(days.values().sum())
}

/// A debit that has a return's details is its reversal only if it has the payment's amount or that return's.
fn discount_charges(all: &mut [Seen<'_>]) {
    let returns =
        Vec::from_iter(all.iter().filter(|it| it.event == Event::Returned).map(|it| it.notice));
    for it in all
        .iter_mut()
        .filter(|it| it.notice.may_be_charge && !it.fits && !it.notice.amounts.is_empty())
    {
        if !returns.iter().flat_map(|it| &it.amounts).any(|money| it.notice.amounts.contains(money))
        {
            it.event = Event::Nothing;
        }
    }
}

/// All that a payout's reports say of it.
pub(super) struct Reconciler<'a> {
    facts: &'a Facts,
    seen: BTreeMap<Subject, Vec<Seen<'a>>>,
    /// The files of which every row has been credited, or is being.
    credited_files: BTreeSet<u64>,
}

impl<'a> Reconciler<'a> {
    pub(super) fn new(facts: &'a Facts, reports: &'a [Report]) -> Self {
        let mut seen = BTreeMap::<_, Vec<_>>::new();
        for (report, Report { notices }) in reports.iter().enumerate() {
            for notice in notices {
                let (subject, event) = place(facts.seal, notice);
                let (fits, is_of_file) =
                    (facts.fits(subject, notice), matches!(subject, Subject::File(_)));
                seen.entry(subject).or_default().push(Seen {
                    notice,
                    event,
                    report,
                    fits,
                    is_of_file,
                });
            }
        }
        seen.range_mut(..Subject::File(0)).for_each(|(_, all)| discount_charges(all));
        let is_credited =
            |row| facts.credited.contains(&row) || facts.being_credited.contains(&row);
        let files = (1..).zip(&facts.files).filter(|(_, (rows, _))| rows.clone().all(is_credited));
        Self { facts, seen, credited_files: files.map(|it| it.0).collect() }
    }

    fn about(&self, subject: Subject) -> impl Iterator<Item = Seen<'a>> {
        self.seen.get(&subject).into_iter().flatten().copied()
    }

    /// What is said of a row, and of all of its file.
    fn about_row(&self, row: u64) -> Vec<Seen<'a>> {
        let number = self.facts.file_of(row);
        let of_file = self
            .about(Subject::File(number))
            .filter(|it| it.fits || (it.event == Event::Settled && it.notice.scope == Scope::File));
        self.about(Subject::Row(row)).chain(of_file).collect()
    }

    /// Whether the reports contradict a treasurer who says that this row has come back.
    pub(super) fn shows_row_paid(&self, row: u64) -> bool {
        Copies::of(&self.about_row(row)).is_any_paid_despite_a_return()
    }

    /// Whether they contradict one who says that nothing of the file with this `number` was paid.
    pub(super) fn shows_file_paid(&self, number: u64) -> bool {
        let any_size = self.about(Subject::File(number)).map(|it| Seen { fits: true, ..it });
        let mut rows = self.facts.rows_of(number).into_iter().flatten();
        Copies::of(&Vec::from_iter(any_size)).is_any_paid()
            || rows.any(|row| Copies::of(&self.about_row(row)).is_any_paid())
    }

    /// Whether they show any payment as made.
    pub(super) fn shows_any_paid(&self) -> bool {
        self.seen.keys().any(|subject| match *subject {
            Subject::Row(row) => Copies::of(&self.about_row(row)).is_any_paid(),
            Subject::File(number) => self.shows_file_paid(number),
            Subject::Unnamed(_) | Subject::Other => false,
        })
    }

    /// Whether the bank has refused that file, or a payment of it, as a duplicate.
    pub(super) fn shows_duplicate(&self, number: u64) -> bool {
        let rows = self.facts.rows_of(number).into_iter().flatten().map(Subject::Row);
        let mut all = rows.chain([Subject::File(number)]).flat_map(|it| self.about(it));
        all.any(|it| it.notice.speaks_of_duplicate())
    }

    /// What the report at this place among all has shown.
    pub(super) fn findings(&self, report: usize) -> Findings {
        let (seal, mut found, mut rows) = (self.facts.seal, Findings::default(), BTreeSet::new());
        let mut wholes = Vec::new();
        for (&subject, all) in &self.seen {
            for it in all.iter().filter(|it| it.report == report) {
                let is_claim = it.event >= Event::Rejected;
                match subject {
                    Subject::Row(row) if it.event == Event::Changed => {
                        found.changes.push(Reference { seal, row }.to_string());
                    }
                    Subject::Row(row) => _ = rows.insert(row),
                    Subject::File(number) if is_claim => wholes.push((Some(number), *it)),
                    Subject::File(number) => {
                        let span = self.facts.rows_of(number).into_iter();
                        let Facts { credited, being_credited, .. } = self.facts;
                        rows.extend(span.flat_map(|it| {
                            credited.range(it.clone()).chain(being_credited.range(it))
                        }));
                    }
                    Subject::Unnamed(file) if is_claim => wholes.push((file, *it)),
                    Subject::Other if is_claim => found.others.extend(it.name_of_other()),
                    Subject::Unnamed(_) | Subject::Other => {}
                }
            }
        }
        rows.difference(&self.facts.named).for_each(|&row| self.judge_row(row, report, &mut found));
        // Those that can be proved come first, since a doubt about a file ends once none of its rows is left.
        wholes.sort_by_key(|it| !it.1.is_proof());
        wholes.into_iter().for_each(|(file, it)| self.judge_whole(file, it, &mut found));
        found.held_back.sort();
        found.others.sort_by_key(|it| !Reference::has_form(it));
        found
    }

    fn judge_row(&self, row: u64, report: usize, found: &mut Findings) {
        let mut seen = self.about_row(row);
        let is_credited = self.facts.credited.contains(&row);
        let is_under_way = self.facts.being_credited.contains(&row);
        // A file is also called settled once its rejected payments have been taken out, if any are left.
        if (is_credited || is_under_way) && !self.credited_files.contains(&self.facts.file_of(row))
        {
            seen.retain(|it| !(it.is_of_file && it.event == Event::Settled));
        }
        let is_paid = Copies::of(&seen).is_any_paid();
        let newest = |wanted: &dyn Fn(&Seen<'_>) -> bool| {
            seen.iter().filter(|it| it.report == report && wanted(it)).max_by_key(|it| it.event)
        };
        let claim = newest(&|it| it.event >= Event::Rejected && !it.is_of_file);
        let (doubt, it) = match claim.or(newest(&|it| it.event >= Event::Settled)) {
            Some(it) if is_credited && is_paid => (Doubt::PaidTwice, it),
            Some(it) if is_under_way && is_paid => (Doubt::BeingCredited, it),
            _ if is_credited => return found.unpaid.extend(claim.map(|_| row)),
            Some(it) if claim.is_some() => match it.event {
                _ if !self.facts.due.contains_key(&row) => (Doubt::Unnamed, it),
                Event::Unclear => (it.doubt(), it),
                _ if !it.fits && it.event != Event::Reversed => (Doubt::OtherFigures, it),
                _ if is_paid => (Doubt::PaidCopy, it),
                _ if seen.iter().any(Seen::is_proof) => return found.unpaid.extend([row]),
                _ => (it.doubt(), it),
            },
            _ => return,
        };
        let name = Reference { seal: self.facts.seal, row }.to_string();
        found.held_back.push(it.held_back(doubt, name));
    }

    /// Judges a notice about all of a file, or about payments that it does not name.
    fn judge_whole(&self, file: Option<u64>, it: Seen<'_>, found: &mut Findings) {
        let Facts { seal, ref credited, ref named, .. } = *self.facts;
        let rows = file.and_then(|number| self.facts.rows_of(number));
        let is_paid = it.is_of_file && file.is_some_and(|number| self.shows_file_paid(number));
        let is_closed = |row| [&found.unpaid, credited, named].iter().any(|it| it.contains(&row));
        let doubt = match rows {
            Some(rows) if is_paid && rows.clone().all(|row| credited.contains(&row)) => {
                Doubt::PaidTwice
            }
            _ if is_paid && it.fits && !it.notice.speaks_of_duplicate() => Doubt::PaidCopy,
            Some(rows) if !is_paid && (it.is_proof() || rows.clone().all(is_closed)) => {
                return found.unpaid.extend(rows);
            }
            _ if it.notice.speaks_of_duplicate() => Doubt::Duplicate,
            Some(_) if it.is_of_file && it.event == Event::Rejected && !it.fits => {
                Doubt::OtherFigures
            }
            Some(_) if it.is_of_file && it.event == Event::Rejected => Doubt::Unproved,
            _ => Doubt::Unnamed,
        };
        let name = file.map_or(it.notice.id.clone(), |number| FileId { seal, number }.to_string());
        found.held_back.push(it.held_back(doubt, name));
    }
}

impl Facts {
    pub(super) fn rows_of(&self, file: u64) -> Option<RangeInclusive<u64>> {
        self.files.get(file as usize - 1).map(|it| it.0.clone())
    }

    fn file_of(&self, row: u64) -> u64 {
        self.files.partition_point(|it| *it.0.end() < row) as u64 + 1
    }

    /// Whether each figure of a `notice` is that of its `subject`.
    fn fits(&self, subject: Subject, notice: &Notice) -> bool {
        let due = match subject {
            Subject::Row(row) => self.due.get(&row).copied(),
            Subject::File(number) => self.files.get(number as usize - 1).and_then(|(rows, sum)| {
                let has_figure = notice.count.is_some() || !notice.amounts.is_empty();
                let has_count = notice.count.is_none_or(|it| it == rows.end() - rows.start() + 1);
                (has_count && (has_figure || notice.scope == Scope::File)).then_some(*sum)
            }),
            Subject::Unnamed(_) | Subject::Other => None,
        };
        // An account in another currency has the converted amount beside the payment's own.
        let own = Vec::from_iter(notice.amounts.iter().filter(|it| {
            it.currency.is_empty() || self.currency.as_ref().is_none_or(|own| it.currency == *own)
        }));
        let is_due = |amount: Amount| match notice.event {
            Event::Debited => due.and_then(|it| it.checked_add(notice.charges)) == Some(amount),
            _ => amount.checked_add(notice.charges) == due,
        };
        let has_amount = |it: &&super::Money| it.amount == due || it.amount.is_some_and(is_due);
        // A debit that may be a copy counts as one.
        due.is_some()
            && match notice.event {
                Event::Debited => own.is_empty() || own.iter().any(has_amount),
                _ => own.iter().all(has_amount) && own.is_empty() == notice.amounts.is_empty(),
            }
    }
}

impl Seen<'_> {
    fn is_proof(&self) -> bool {
        let is_back = self.event == Event::Returned && !self.is_of_file;
        (is_back || self.event == Event::Rejected)
            && self.fits
            && self.notice.has_listed_reason(self.is_of_file)
    }

    /// An unclear entry is an ordinary one of the account, unless it names some payout's reference.
    fn name_of_other(&self) -> Option<String> {
        let Notice { id, mentions, .. } = self.notice;
        let reference =
            [&**id].into_iter().chain(mentions.split(' ')).find(|it| Reference::has_form(it));
        reference.or((self.event != Event::Unclear).then_some(id)).map(String::from)
    }

    fn doubt(&self) -> Doubt {
        if self.notice.speaks_of_duplicate() { Doubt::Duplicate } else { Doubt::Unproved }
    }

    fn held_back(&self, doubt: Doubt, name: String) -> HeldBack {
        let Notice { codes, words, day, .. } = self.notice;
        let event = match self.event {
            Event::Settled | Event::Debited => "paid",
            Event::Rejected => "rejected",
            Event::Returned => "returned",
            Event::Reversed => "return reversed",
            Event::Nothing | Event::Changed | Event::Unclear => "",
        };
        let parts = [event, day].into_iter().chain(codes.iter().chain([words]).map(|it| &**it));
        let words = Vec::from_iter(parts.filter(|it| !it.is_empty())).join(" ");
        HeldBack { doubt, name, words }
    }
}

#[cfg(test)]
mod tests;

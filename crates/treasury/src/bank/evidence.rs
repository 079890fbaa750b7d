//! Gathers what the [reconciler](super::reconcile) needs: the payout's rows, its record and all of its reports.

use std::collections::BTreeSet;

use marrowgate_types::{Amount, Hash};

use super::reconcile::{Facts, Reconciler, Subject, place};
use super::returns::{each_numbered, is_put_back};
use super::{
    BankError, FileId, Findings, Fund, Records, Reference, Report, Result, Returned, files, fund,
};
use crate::{Digest, Order, Payment, Reader, Row};

/// All that is known of what the bank did with a payout.
pub struct Evidence {
    facts: Facts,
    /// Any new one is the first.
    reports: Vec<Report>,
}

impl Evidence {
    /// That of the payout `of`. A `new` report is kept with the earlier ones, if it speaks of the payout.
    pub async fn gather(
        fund: &impl Fund,
        records: &Records,
        of: &str,
        new: Option<&[u8]>,
    ) -> Result<Self> {
        let (order, bank) = fund::paid(fund, of).await?;
        let (seal, mut reports) = (bank.seal, Vec::new());
        let subjects = |report: &Report| {
            BTreeSet::from_iter(report.notices.iter().map(|it| place(seal, it).0))
        };
        if let Some(bytes) = new {
            reports.push(Report::read(bytes, records.decimals)?);
            if subjects(&reports[0]).first().is_some_and(|it| *it < Subject::Unnamed(None)) {
                records.keep_report(of, seal, bytes)?;
            }
        }
        let (earlier, hash) = (records.reports(of, seal)?.into_iter(), new.map(Hash::of));
        reports.extend(earlier.filter(|it| Some(it.0) != hash).map(|it| it.1));
        let mut facts = Facts { seal, ..Facts::default() };
        if reports.is_empty() {
            return Ok(Self { facts, reports });
        }
        match records.open(of, seal) {
            Ok(record) => {
                facts.currency = Some(record.header().instruction.currency.clone());
                facts.files = files::spans(&record)?;
            }
            Err(BankError::NoRecord(..)) => {}
            Err(error) => return Err(error),
        }
        let named = BTreeSet::from_iter(reports.iter().flat_map(subjects));
        let returned = fund::returned(fund, &seal).await?;
        let mut left = named.range(..Subject::File(0)).count() + returned.len();
        each_numbered(fund, &order, |number, row| {
            if named.contains(&Subject::Row(number)) {
                facts.due.insert(number, row.amount);
                left -= 1;
            }
            if returned.binary_search(&row.member.address).is_ok() {
                facts.credited.insert(number);
                left -= 1;
            }
            left > 0
        })
        .await?;
        Ok(Self { facts, reports })
    }

    /// That of one `report` for a made-up payout with this `seal`: one file of so many `rows`, each of `amount`.
    /// It needs no chain, so the fuzzer can reach the reconciler.
    pub fn made_up(report: Report, seal: Digest, rows: u64, amount: Amount) -> Self {
        let files = vec![(1..=rows, (1..=rows).map(|_| amount).sum())];
        let due = (1..=rows).map(|row| (row, amount)).collect();
        Self { facts: Facts { seal, files, due, ..Facts::default() }, reports: vec![report] }
    }

    /// What the new report has shown beside what a treasurer has `named`, and the rows that may be credited for it.
    /// The rows `being_credited` have a credit that is not final.
    pub fn findings(
        &self,
        named: &[Returned],
        being_credited: BTreeSet<u64>,
    ) -> (Findings, Vec<Returned>) {
        let (mut facts, seal) = (self.facts.clone(), self.facts.seal);
        let rows_of = |returned: &Returned| match returned {
            Returned::Row { reference, .. } => {
                Reference::parse(seal, reference).map(|it| it.row..=it.row)
            }
            Returned::File(name) => self.facts.rows_of(FileId::parse(seal, name)?.number),
        };
        facts.being_credited = being_credited;
        facts.named = named.iter().filter_map(rows_of).flatten().collect();
        let found = Reconciler::new(&facts, &self.reports).findings(0);
        let rows = found.unpaid.difference(&facts.named).map(|&row| Returned::Row {
            reference: Reference { seal, row }.to_string(),
            amount: None,
        });
        let rows = rows.collect();
        (found, rows)
    }

    /// Fails if a report shows as paid what a treasurer has `named` as unpaid. A file that was refused as a duplicate
    /// passes only if they `are_sure`.
    pub fn require_unpaid(&self, named: &[Returned], are_sure: bool) -> Result<()> {
        let (seal, reconciler) = (self.facts.seal, Reconciler::new(&self.facts, &self.reports));
        let mut paid = Vec::new();
        for returned in named {
            match returned {
                Returned::Row { reference, .. } => {
                    let row = Reference::parse(seal, reference);
                    paid.extend(
                        row.filter(|it| reconciler.shows_row_paid(it.row)).map(|it| it.to_string()),
                    );
                }
                Returned::File(name) => match FileId::parse(seal, name) {
                    Some(file) if reconciler.shows_file_paid(file.number) => {
                        paid.push(format!("all or some of {file}"));
                    }
                    Some(file) if !are_sure && reconciler.shows_duplicate(file.number) => {
                        return Err(BankError::Duplicate(file.to_string()));
                    }
                    _ => {}
                },
            }
        }
        if paid.is_empty() { Ok(()) } else { Err(BankError::ShownPaid(paid)) }
    }

    /// Fails if `order` credits a return that a report has since shown as paid.
    pub async fn check_credit(fund: &Reader, records: &Records, order: &Order) -> Result<()> {
        let Some(origin) = order.kind.origin().filter(|_| !is_put_back(order)) else {
            return Ok(());
        };
        let Some(Payment { order: of, .. }) = fund::sealed(fund, &origin.seal).await? else {
            return Ok(());
        };
        let (evidence, mut named) = (Self::gather(fund, records, &of.id, None).await?, Vec::new());
        if !evidence.reports.is_empty() && fund.payment(&order.id).await?.is_none() {
            let add = |row: Row| {
                named.push(Returned::Row { reference: row.note, amount: None });
                Ok::<_, BankError>(())
            };
            fund.each_row(order, false, add).await?;
        }
        evidence.require_unpaid(&named, true)
    }

    /// Fails if a report shows any payment as made.
    pub fn require_none_paid(&self) -> Result<()> {
        let is_any_paid = Reconciler::new(&self.facts, &self.reports).shows_any_paid();
        if is_any_paid { Err(BankError::ShownPaid(vec!["some of this".into()])) } else { Ok(()) }
    }
}

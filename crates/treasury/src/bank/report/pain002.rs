//! A payment status report. It speaks of a whole file, of its batches and of single payments.
//!
//! A part with no status has that of the part around it. Where the report's counts and its details disagree, it
//! gives an [unclear](Event::Unclear) notice.

use std::mem::take;

use super::xml::Element;
use super::{Event, Money, Notice, Report, Result, Scope, append, push, repeat};

const REJECTED: &str = "RJCT";
const PARTLY: &str = "PART";

/// What the report says of a file, a batch or a payment.
#[derive(Default)]
struct Part {
    notice: Notice,
    status: String,
    /// How many payments it says have the status that is being read, and that status.
    tally: (u64, String),
    /// How many it says are rejected.
    rejected: Option<u64>,
}

#[derive(Default)]
pub(super) struct Reader {
    file: Part,
    batch: Part,
    payment: Part,
    /// Each batch of the present document, with the index of its first payment.
    batches: Vec<(Part, usize)>,
    payments: Vec<Part>,
    /// How many of those are in batches that have ended.
    closed: usize,
}

fn event_of(status: &str) -> Event {
    match status {
        REJECTED => Event::Rejected,
        "ACSC" | "ACCC" => Event::Settled,
        "RCVD" | "PDNG" | "PATC" | "ACTC" | "ACCP" | "ACFC" | "ACFW" | "ACSP" | "ACWC" | "ACPD" => {
            Event::Nothing
        }
        // The results of checking a payee's name, which comes before the payment.
        "RCVC" | "RVCM" | "RVMC" | "RVNA" | "RVNC" | "RVNM" => Event::Nothing,
        _ => Event::Unclear,
    }
}

impl Part {
    fn inherit(&mut self, whole: &Self) {
        if self.status.is_empty() {
            self.status.clone_from(&whole.status);
        }
        let (own, outer) = (&mut self.notice, &whole.notice);
        if own.codes.is_empty() && self.status == whole.status {
            own.codes.clone_from(&outer.codes);
        } else {
            outer.codes.iter().for_each(|it| append(&mut own.words, it));
        }
        append(&mut own.words, &outer.words);
        append(&mut own.mentions, &outer.id);
        append(&mut own.mentions, &outer.mentions);
        own.is_traced = !own.mentions.is_empty() && own.mentions != "NOTPROVIDED";
    }

    fn notice(&self, scope: Scope) -> Notice {
        let (mut notice, event) = (self.notice.clone(), event_of(&self.status));
        if event == Event::Unclear {
            notice.words = format!("status {:?}", self.status);
            append(&mut notice.words, &self.notice.words);
        }
        Notice { scope, event, ..notice }
    }

    /// What is left to say of a batch or a file, beside its `payments` that the report names. Those that
    /// contradict it become unclear.
    fn rest(&self, scope: Scope, payments: &mut [Notice]) -> Option<Notice> {
        let rejected = payments.iter().filter(|it| it.event == Event::Rejected).count() as u64;
        let (named, mut notice) = (payments.len() as u64, self.notice(scope));
        let is_contradicted = self.rejected.is_some_and(|it| it < rejected)
            || notice.count.is_some_and(|it| it < rejected)
            || (self.status == REJECTED && rejected < named);
        if is_contradicted {
            for payment in payments.iter_mut().filter(|it| it.event == Event::Rejected) {
                payment.event = Event::Unclear;
                append(&mut payment.words, "(the report's own figures contradict this rejection)");
            }
        }
        let lacking = match (&*self.status, self.rejected) {
            (REJECTED, stated)
                if named == 0 && stated.is_none_or(|it| Some(it) == notice.count) =>
            {
                return Some(notice);
            }
            (_, Some(stated)) if stated > rejected => format!("{stated} payments"),
            (REJECTED, _) if notice.count != Some(named) => "all payments".into(),
            (PARTLY, None) if payments.iter().all(|it| it.event < Event::Rejected) => {
                let is_whole = notice.count == Some(named);
                (!is_whole).then_some("some payments")?.into()
            }
            (PARTLY | "", _) => return None,
            _ => return (named == 0).then_some(notice),
        };
        notice.event = Event::Unclear;
        append(&mut notice.words, &format!("(it rejects {lacking}, but names {rejected})"));
        Some(notice)
    }
}

impl Reader {
    /// Takes an element, whose `path` is within the message.
    pub(super) fn visit(
        &mut self,
        path: &str,
        element: Element<'_>,
        report: &mut Report,
    ) -> Result<()> {
        let (within, text) = (|parent| path.strip_prefix(parent), element.text);
        let (part, field) = match within("OrgnlPmtInfAndSts/TxInfAndSts/") {
            Some(field) => (&mut self.payment, field),
            None => match within("OrgnlPmtInfAndSts/") {
                Some(field) => (&mut self.batch, field),
                None => (&mut self.file, within("OrgnlGrpInfAndSts/").unwrap_or(path)),
            },
        };
        let notice = &mut part.notice;
        match field {
            "OrgnlMsgId" | "OrgnlPmtInfId" | "OrgnlEndToEndId" => notice.id = text.into(),
            "OrgnlTxRef/RmtInf/Ustrd" => append(&mut notice.mentions, text),
            "GrpSts" | "PmtInfSts" | "TxSts" => part.status = text.into(),
            "OrgnlNbOfTxs" => notice.count = Some(element.count()?),
            "OrgnlCtrlSum" | "OrgnlTxRef/Amt/InstdAmt" | "OrgnlTxRef/Amt/EqvtAmt/Amt" => {
                repeat(&mut notice.amounts, element.money()?)?;
            }
            "StsRsnInf/Rsn/Cd" | "StsRsnInf/Rsn/Prtry" => repeat(&mut notice.codes, text.into())?,
            "StsRsnInf/AddtlInf" => append(&mut notice.words, text),
            "NbOfTxsPerSts/DtldNbOfTxs" => part.tally.0 = element.count()?,
            "NbOfTxsPerSts/DtldSts" => part.tally.1 = text.into(),
            "NbOfTxsPerSts" => {
                let (count, status) = take(&mut part.tally);
                let is_unpaid = event_of(&status) >= Event::Rejected;
                let sum = part.rejected.unwrap_or(0);
                part.rejected = Some(sum.saturating_add(if is_unpaid { count } else { 0 }));
            }
            "TxInfAndSts" => push(&mut self.payments, take(&mut self.payment))?,
            "OrgnlPmtInfAndSts" => {
                let first = std::mem::replace(&mut self.closed, self.payments.len());
                push(&mut self.batches, (take(&mut self.batch), first))?;
            }
            "" => take(self).finish(report)?,
            _ => {}
        }
        Ok(())
    }

    fn finish(self, report: &mut Report) -> Result<()> {
        let Self { mut file, mut batches, mut payments, .. } = self;
        let (start, mut wholes) = (report.notices.len(), Vec::new());
        let ends = Vec::from_iter(batches.iter().skip(1).map(|it| it.1).chain([payments.len()]));
        for ((batch, first), end) in batches.iter_mut().zip(ends) {
            // Some batches of a file may be rejected in part, and others not at all.
            let is_silent = batch.status.is_empty() && file.status != REJECTED;
            batch.inherit(&file);
            for payment in &mut payments[*first..end] {
                payment.inherit(batch);
                report.add(payment.notice(Scope::Payment))?;
            }
            if is_silent {
                batch.status.clear();
            }
            let rest = batch.rest(Scope::Batch, &mut report.notices[start + *first..]);
            wholes.extend(rest);
        }
        let is_refused = |it: &Notice| it.event == Event::Rejected;
        if file.status == REJECTED && payments.is_empty() && !batches.is_empty() {
            // A bank may take each batch for an order of its own, so only those that it names are rejected.
            if wholes.len() == batches.len() && wholes.iter().all(is_refused) {
                return report.add(together(file.notice(Scope::Batch), &wholes)?);
            }
            file.status = PARTLY.into();
        }
        let is_explained = file.status == PARTLY
            && file.rejected.is_none()
            && wholes.iter().any(|it| it.event >= Event::Rejected);
        let rest = file.rest(Scope::File, &mut report.notices[start..]).filter(|_| !is_explained);
        wholes.into_iter().chain(rest).try_for_each(|it| report.add(it))
    }
}

/// One notice for rejected `batches`, which has their own figures if they state any.
fn together(mut file: Notice, batches: &[Notice]) -> Result<Notice> {
    let count = batches.iter().try_fold(0, |sum: u64, it| sum.checked_add(it.count?));
    file.count = count.or(file.count);
    if let Some(sum) = Money::sum(batches.iter().map(|it| it.amounts.first())) {
        repeat(&mut file.amounts, sum)?;
    }
    for batch in batches {
        batch.codes.iter().try_for_each(|it| repeat(&mut file.codes, it.clone()))?;
        append(&mut file.mentions, &batch.id);
        if batch.words != file.words {
            append(&mut file.words, &batch.words);
        }
    }
    Ok(file)
}

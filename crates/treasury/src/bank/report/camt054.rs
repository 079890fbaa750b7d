//! A notification of an account's entries, or a statement, which has the same ones.
//!
//! It shows the payments that went out as well as those that came back, under the same references.

use std::mem::take;

use marrowgate_types::Amount;

use super::xml::Element;
use super::{Event, Money, Notice, Report, Result, Scope, append, push, repeat};

/// What the report says of an entry, or of one of the payments in it.
#[derive(Default)]
struct Part {
    notice: Notice,
    /// What was booked for it.
    booked: Option<Money>,
    /// The sum of the charges that are being read, if it is stated beside them.
    total_charges: Option<Amount>,
    /// `CRDT` or `DBIT`.
    side: String,
    status: String,
    is_return: bool,
    is_reversal: bool,
    is_charge: bool,
}

#[derive(Default)]
pub(super) struct Reader {
    entry: Part,
    payment: Part,
    payments: Vec<Part>,
    /// How many entries the present statement says it has.
    stated: Option<u64>,
    /// How many it has, and how many payments. Banks count either.
    found: [u64; 2],
}

impl Reader {
    /// Takes an element, whose `path` is within the message.
    pub(super) fn visit(
        &mut self,
        path: &str,
        element: Element<'_>,
        report: &mut Report,
    ) -> Result<()> {
        match path.split_once('/') {
            Some((_, "Ntry")) => self.end_entry(report),
            Some((_, "Ntry/NtryDtls/TxDtls")) => push(&mut self.payments, take(&mut self.payment)),
            Some((_, "TxsSummry/TtlNtries/NbOfNtries")) => {
                element.count().map(|count| self.stated = Some(count))
            }
            Some((_, path)) => match path.strip_prefix("Ntry/NtryDtls/TxDtls/") {
                Some(field) => self.payment.take(field, element),
                None => {
                    path.strip_prefix("Ntry/").map_or(Ok(()), |it| self.entry.take(it, element))
                }
            },
            None => match take(self) {
                Self { stated: Some(stated), found, .. } if stated > found[0].max(found[1]) => {
                    let words = format!("(it counts {stated} entries, but has {})", found[0]);
                    report.add(Notice { scope: Scope::Batch, words, ..Notice::default() })
                }
                _ => Ok(()),
            },
        }
    }

    fn end_entry(&mut self, report: &mut Report) -> Result<()> {
        let (mut entry, mut payments) = (take(&mut self.entry), take(&mut self.payments));
        let named = payments.len() as u64;
        self.found = [self.found[0] + 1, self.found[1] + named.max(1)];
        // Some banks give a batch one set of details, which names no payment.
        if let [only] = &payments[..]
            && only.notice.lacks_id()
            && entry.notice.count > Some(1)
        {
            let mut whole = payments.remove(0);
            (whole.notice.count, whole.booked) = (entry.notice.count, entry.booked.clone());
            return report.add(whole.within(&entry, Scope::Batch)?);
        } else if payments.is_empty() {
            let notice = Notice { count: entry.notice.count, ..Notice::default() };
            let whole = Part { notice, booked: entry.booked.clone(), ..Part::default() };
            return report.add(whole.within(&entry, Scope::Batch)?);
        }
        if entry.notice.count > Some(named) {
            let words = format!("(the entry names only {named} of its payments)");
            let notice = Notice { words, ..Notice::default() };
            let rest = Part { notice, ..Part::default() }.within(&entry, Scope::Batch)?;
            if rest.event >= Event::Returned {
                report.add(Notice { event: Event::Unclear, ..rest })?;
            }
        } else if let [only] = &mut payments[..] {
            only.notice.charges = only.notice.charges.max(entry.notice.charges);
            for money in take(&mut entry.notice.amounts).into_iter().chain(entry.booked.take()) {
                repeat(&mut only.notice.amounts, money)?;
            }
        }
        let sum = Money::sum(payments.iter().map(|it| it.booked.as_ref()));
        let exceeds = sum.zip(entry.booked.as_ref()).is_some_and(|(sum, booked)| {
            let most = booked.amount.and_then(|it| it.checked_add(entry.notice.charges));
            sum.currency == booked.currency && sum.amount > most
        });
        for payment in payments {
            let mut notice = payment.within(&entry, Scope::Payment)?;
            if notice.event == Event::Returned && (exceeds || notice.amounts.is_empty()) {
                notice.event = Event::Unclear;
                append(&mut notice.words, "(the entry does not show that its amount came back)");
            }
            report.add(notice)?;
        }
        Ok(())
    }
}

impl Part {
    fn take(&mut self, field: &str, element: Element<'_>) -> Result<()> {
        let (notice, text) = (&mut self.notice, element.text);
        match field {
            "Refs/EndToEndId" => notice.id = text.into(),
            "Refs/MsgId"
            | "Refs/PmtInfId"
            | "RmtInf/Ustrd"
            | "NtryDtls/Btch/MsgId"
            | "NtryDtls/Btch/PmtInfId" => append(&mut notice.mentions, text),
            "NtryDtls/Btch/NbOfTxs" => {
                notice.count = Some(notice.count.unwrap_or(0).saturating_add(element.count()?));
            }
            "Amt" => self.booked = Some(element.money()?),
            "AmtDtls/InstdAmt/Amt" => repeat(&mut notice.amounts, element.money()?)?,
            "AmtDtls/TxAmt/Amt" => {
                self.booked.get_or_insert(element.money()?);
                repeat(&mut notice.amounts, element.money()?)?;
            }
            "Chrgs/Amt" | "Chrgs/Rcrd/Amt" => {
                let charge = element.money()?.amount.unwrap_or_default();
                notice.charges = notice.charges.checked_add(charge).unwrap_or_default();
            }
            "Chrgs/TtlChrgsAndTaxAmt" => self.total_charges = element.money()?.amount,
            "Chrgs" => notice.charges = self.total_charges.take().unwrap_or(notice.charges),
            "CdtDbtInd" => self.side = text.into(),
            "Sts" | "Sts/Cd" | "Sts/Prtry" => append(&mut self.status, text),
            "BookgDt/Dt" | "BookgDt/DtTm" => notice.day = text.chars().take(10).collect(),
            "RtrInf" => self.is_return = true,
            "RvslInd" => self.is_reversal = matches!(text, "true" | "1"),
            "BkTxCd/Domn/Fmly/SubFmlyCd" => {
                self.is_return |= text == "RRTN";
                self.is_charge = matches!(text, "CHRG" | "FEES" | "COMM");
            }
            "RtrInf/Rsn/Cd" | "RtrInf/Rsn/Prtry" => repeat(&mut notice.codes, text.into())?,
            "RtrInf/AddtlInf" | "AddtlTxInf" | "AddtlNtryInf" => append(&mut notice.words, text),
            _ => {}
        }
        Ok(())
    }

    /// The notice of this part of an `entry`.
    fn within(self, entry: &Self, scope: Scope) -> Result<Notice> {
        let side = if self.side.is_empty() { &entry.side } else { &self.side };
        let is_back = self.is_return || self.is_reversal || entry.is_return || entry.is_reversal;
        let event = match (&*entry.status, &**side) {
            _ if self.is_charge || entry.is_charge => Event::Nothing,
            ("PDNG" | "INFO" | "FUTR", _) => Event::Nothing,
            ("BOOK", "CRDT") if is_back => Event::Returned,
            ("BOOK", "DBIT") if is_back => Event::Reversed,
            ("BOOK", "DBIT") => Event::Debited,
            _ => Event::Unclear,
        };
        let (mut notice, day) = (self.notice, entry.notice.day.clone());
        self.booked.into_iter().try_for_each(|it| repeat(&mut notice.amounts, it))?;
        append(&mut notice.words, &entry.notice.words);
        // An entry without details may have the reference only among its words.
        for text in [&entry.notice.mentions, &notice.words] {
            append(&mut notice.mentions, text);
        }
        if event == Event::Unclear {
            let mark = if is_back { "" } else { ", and is not marked as a return" };
            append(&mut notice.words, &format!("(it is {side} {}{mark})", entry.status));
        }
        // Most entries of an account are ordinary ones that have nothing to do with a payout.
        let may_be_charge = event == Event::Reversed && !(self.is_reversal || entry.is_reversal);
        Ok(Notice { scope, event, day, may_be_charge, is_traced: !is_back, ..notice })
    }
}

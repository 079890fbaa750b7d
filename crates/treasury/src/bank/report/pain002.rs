//! A payment status report. It can reject a whole file, a batch or single payments.

use std::mem::take;

use marrowgate_types::Amount;

use super::{BadReport, Report, Result, means_duplicate, money, xml};
use crate::bank::Returned;

const REJECTED: &str = "RJCT";

/// What the report says of a file, a batch or a payment.
#[derive(Default)]
struct Part {
    id: String,
    status: String,
    is_duplicate: bool,
    amount: Option<Amount>,
    /// How many payments it had, if the report says.
    count: Option<usize>,
    /// How many of them the report names, and how many of those it rejects.
    named: usize,
    rejected: usize,
}

impl Part {
    /// Fails if it is rejected whole or in part, but the payments that are named do not bear that out.
    fn check(&self) -> Result<()> {
        let is_clear = match &*self.status {
            REJECTED => {
                self.named > 0 && self.named == self.rejected && self.count == Some(self.named)
            }
            "PART" => self.named > 0,
            _ => true,
        };
        is_clear.then_some(()).ok_or_else(|| BadReport::Unclear(self.id.clone()))
    }
}

pub(super) fn read(text: &str, decimals: u8) -> Result<Report> {
    let (mut report, [mut file, mut batch, mut row]): (Report, [Part; 3]) = Default::default();
    xml::walk(text, |path, text| {
        let Some((_, path)) = path.split_once("/CstmrPmtStsRpt") else { return Ok(()) };
        let within = |parent| path.strip_prefix(parent);
        let (part, field) = match within("/OrgnlPmtInfAndSts/TxInfAndSts/") {
            Some(field) => (&mut row, field),
            None => match within("/OrgnlPmtInfAndSts/") {
                Some(field) => (&mut batch, field),
                None => (&mut file, within("/OrgnlGrpInfAndSts/").unwrap_or(path)),
            },
        };
        match field {
            "OrgnlMsgId" | "OrgnlPmtInfId" | "OrgnlEndToEndId" => part.id = text.into(),
            "GrpSts" | "PmtInfSts" | "TxSts" => part.status = text.into(),
            "OrgnlNbOfTxs" => part.count = text.parse().ok(),
            "StsRsnInf/Rsn/Cd" | "StsRsnInf/Rsn/Prtry" => {
                part.is_duplicate |= means_duplicate(text)
            }
            "OrgnlTxRef/Amt/InstdAmt" => part.amount = Some(money(text, decimals)?),
            "TxInfAndSts" => add_row(take(&mut row), [&mut batch, &mut file], &mut report)?,
            "/OrgnlPmtInfAndSts" => {
                let batch = take(&mut batch);
                // A file may have two batches, so a rejected one says nothing of the whole.
                (file.status != REJECTED).then(|| batch.check()).transpose()?;
                file.is_duplicate |= batch.is_duplicate && batch.named == 0;
            }
            "" => match take(&mut file) {
                Part { id, status, named: 0, is_duplicate, .. } if status == REJECTED => {
                    report.add(Returned::File(id), is_duplicate);
                }
                file => file.check()?,
            },
            _ => {}
        }
        Ok(())
    })?;
    Ok(report)
}

/// A payment with no status of its own has that of its batch, or else of its file.
fn add_row(row: Part, wholes: [&mut Part; 2], report: &mut Report) -> Result<()> {
    let statuses = [&*row.status, &wholes[0].status, &wholes[1].status];
    let is_rejected = match statuses.into_iter().find(|it| !it.is_empty()) {
        None | Some("PART") => return Err(BadReport::Unclear(row.id)),
        Some(status) => status == REJECTED,
    };
    let is_duplicate = row.is_duplicate || wholes.iter().any(|it| it.is_duplicate);
    for whole in wholes {
        whole.named += 1;
        whole.rejected += usize::from(is_rejected);
    }
    if is_rejected {
        report.add(Returned::Row { reference: row.id, amount: row.amount }, is_duplicate);
    }
    Ok(())
}

//! A notification of an account's entries, or a statement, which has the same ones.
//!
//! It also shows the payments that went out, under the same references. So only a booked credit is a return.

use std::mem::take;

use marrowgate_types::Amount;

use super::{BadReport, Report, Result, means_duplicate, money, xml};
use crate::bank::{Reference, Returned};

/// What the report says of an entry, or of one of the payments in it.
#[derive(Default)]
struct Part {
    reference: String,
    /// What was ordered, and what was booked.
    amounts: [Option<String>; 2],
    is_credit: Option<bool>,
    is_booked: bool,
    is_return: bool,
    is_duplicate: bool,
}

pub(super) fn read(text: &str, decimals: u8) -> Result<Report> {
    let (mut report, mut rows) = (Report::default(), Vec::new());
    let [mut entry, mut row]: [Part; 2] = Default::default();
    xml::walk(text, |path, text| {
        let Some((_, path)) = path.split_once("/Ntry") else { return Ok(()) };
        let (part, field) = match path.strip_prefix("/NtryDtls/TxDtls/") {
            Some(field) => (&mut row, field),
            None => (&mut entry, path.trim_start_matches('/')),
        };
        match field {
            "Refs/EndToEndId" => part.reference = text.into(),
            "AmtDtls/InstdAmt/Amt" => part.amounts[0] = Some(text.into()),
            "Amt" | "AmtDtls/TxAmt/Amt" => _ = part.amounts[1].get_or_insert(text.into()),
            "CdtDbtInd" => part.is_credit = Some(text == "CRDT"),
            "Sts" | "Sts/Cd" => part.is_booked |= text == "BOOK",
            "RtrInf" => part.is_return = true,
            "RvslInd" => part.is_return |= matches!(text, "true" | "1"),
            "BkTxCd/Domn/Fmly/SubFmlyCd" => part.is_return |= text == "RRTN",
            "RtrInf/Rsn/Cd" | "RtrInf/Rsn/Prtry" => part.is_duplicate |= means_duplicate(text),
            "NtryDtls/TxDtls" => {
                rows.extend(
                    Some(take(&mut row)).filter(|it| it.is_return || !it.reference.is_empty()),
                );
            }
            "" => add_entry(&take(&mut entry), take(&mut rows), decimals, &mut report)?,
            _ => {}
        }
        Ok(())
    })?;
    Ok(report)
}

fn add_entry(entry: &Part, mut rows: Vec<Part>, decimals: u8, report: &mut Report) -> Result<()> {
    // A return that names no payment is still shown, so that the treasurer looks for it.
    rows.extend((rows.is_empty() && entry.is_return).then(Part::default));
    let only_amount = entry.amounts[1].as_ref().filter(|_| rows.len() == 1);
    for row in rows {
        if !entry.is_booked || row.is_credit.or(entry.is_credit) != Some(true) {
            continue;
        } else if !row.is_return && !entry.is_return {
            if Reference::has_form(&row.reference) {
                return Err(BadReport::Unclear(row.reference));
            }
            continue;
        }
        // A bank may keep a charge out of what it books.
        let amount = row.amounts.iter().flatten().chain(only_amount).next();
        let amount: Option<Amount> = amount.map(|it| money(it, decimals)).transpose()?;
        report.add(Returned::Row { reference: row.reference, amount }, row.is_duplicate);
    }
    Ok(())
}

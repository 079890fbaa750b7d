//! Reads a bank's own report of what it has not paid: a NACHA return file, a pain.002 or a camt.054.
//!
//! A payment is returned only if the report plainly says so. Where it could mean either, the whole report is
//! refused, since a guess would pay a member twice or not at all.

mod camt054;
mod nacha;
mod pain002;
mod xml;

use marrowgate_types::Amount;

use super::{FileId, Reference, Returned};
use crate::Digest;

/// The longest report. One that names each of 100,000 payments takes about a third of this.
pub const MAX_REPORT_BYTES: usize = 256 << 20;

/// What a bank reports.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// What it has not paid.
    pub returned: Vec<Returned>,
    /// What it has refused as a duplicate. It may well have paid the first copy.
    pub duplicates: Vec<Returned>,
    /// The references of payments that it has made, though their accounts' details must change.
    pub changes: Vec<String>,
}

/// Why a report is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadReport {
    #[error(
        "this is no NACHA return file, pain.002, camt.054 or camt.053. For a list of references, use --references"
    )]
    Unknown,
    #[error("a report takes at most {} MiB: ask the bank for it in parts", MAX_REPORT_BYTES >> 20)]
    TooLong,
    #[error("it is damaged or cut short ({0}): fetch it from the bank again")]
    Damaged(String),
    #[error("this file orders payments, and returns none: give the bank's answer to it")]
    Payments,
    #[error(
        "it does not say plainly whether {0:?} was paid: ask the bank, and name what came back with \
         --references or --rejected"
    )]
    Unclear(String),
    #[error(
        "the bank has refused {0:?} as a duplicate, so it may have paid the first copy: ask the bank, and name \
         what really came back with --references or --rejected"
    )]
    Duplicate(String),
}

type Result<T> = std::result::Result<T, BadReport>;

impl Report {
    /// Reads a file of any of those kinds, on a chain whose coin has so many `decimals`.
    pub fn read(bytes: &[u8], decimals: u8) -> Result<Self> {
        if bytes.len() > MAX_REPORT_BYTES {
            return Err(BadReport::TooLong);
        }
        // A mark at its start says if it is UTF-16. Only names can have letters that are neither.
        let text = encoding_rs::UTF_8.decode(bytes).0;
        match text.trim_start() {
            text if text.starts_with("101") => nacha::read(text, decimals),
            text if text.starts_with('<') => match &*xml::kind_of(text)? {
                "CstmrPmtStsRpt" => pain002::read(text, decimals),
                "BkToCstmrDbtCdtNtfctn" | "BkToCstmrStmt" => camt054::read(text, decimals),
                "CstmrCdtTrfInitn" => Err(BadReport::Payments),
                _ => Err(BadReport::Unknown),
            },
            _ => Err(BadReport::Unknown),
        }
    }

    /// Keeps what concerns the payout with this `seal`, and gives the names of the other returns.
    pub fn narrow(&mut self, seal: Digest) -> Result<Vec<String>> {
        let is_own = |it: &Returned| match it {
            Returned::Row { reference, .. } => Reference::parse(seal, reference).is_some(),
            Returned::File(id) => FileId::parse(seal, id).is_some(),
        };
        let name = |it: Returned| match it {
            Returned::Row { reference: name, .. } | Returned::File(name) => name,
        };
        if let Some(duplicate) = self.duplicates.drain(..).find(is_own) {
            return Err(BadReport::Duplicate(name(duplicate)));
        }
        self.changes.retain(|it| Reference::parse(seal, it).is_some());
        Ok(self.returned.extract_if(.., |it| !is_own(it)).map(name).collect())
    }

    fn add(&mut self, returned: Returned, is_duplicate: bool) {
        if is_duplicate { &mut self.duplicates } else { &mut self.returned }.push(returned);
    }
}

/// Whether ISO 20022's code of a reason says that the bank has had the same before.
fn means_duplicate(code: &str) -> bool {
    matches!(code, "AM05" | "DUPL" | "RF01" | "DU01" | "DU02" | "DU03" | "DU04" | "DU05")
}

/// An amount such as `12.50`. A currency may have more decimal places than a coin.
fn money(text: &str, decimals: u8) -> Result<Amount> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let coins = format!("0{whole}.{}", fraction.trim_end_matches('0'));
    let is_figure = text.contains(|it: char| it.is_ascii_digit());
    let amount = Amount::from_coins(coins.trim_end_matches('.'), decimals).ok();
    amount.filter(|_| is_figure).ok_or_else(|| BadReport::Damaged("an amount is unreadable".into()))
}

#[cfg(test)]
mod tests;

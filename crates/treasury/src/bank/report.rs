//! Reads a bank's own report: a NACHA return file, a pain.002, a camt.054 or a camt.053.
//!
//! A reader gives a [`Notice`] for every entry, whether or not it knows its codes, and decides nothing. What the
//! notices prove is for the [reconciler](super::reconcile).

mod camt054;
mod nacha;
mod pain002;
mod xml;

use marrowgate_types::Amount;

/// The longest report. One that names each of 100,000 payments takes about a third of this.
pub const MAX_REPORT_BYTES: usize = 256 << 20;
/// Twice the payments of the largest file, so that each can go out and come back.
const MAX_NOTICES: usize = 2 * super::MAX_FILE_ROWS as usize;
/// No field of these formats is longer.
const MAX_TEXT_BYTES: usize = 500;
/// The most codes or amounts that are kept of one entry.
const MAX_REPEATS: usize = 8;

/// What a bank reports.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// Its entries, in order.
    pub notices: Vec<Notice>,
}

/// What a report says of one payment, batch or file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Notice {
    /// What it is about.
    pub scope: Scope,
    /// The payment's end-to-end id, or the id of the batch or the file. It may be missing.
    pub id: String,
    /// Other ids and texts, in which a payment or a file may be named.
    pub mentions: String,
    /// Whether it is known to be another's if it names nothing of a payout, even without an id.
    pub is_traced: bool,
    /// What has happened.
    pub event: Event,
    /// Whether it may be only the bank's charge for a return, which its amount then shows.
    pub may_be_charge: bool,
    /// Each amount that is stated for it.
    pub amounts: Vec<Money>,
    /// The charges that the bank says it has kept.
    pub charges: Amount,
    /// How many payments a batch or a file has, if that is stated.
    pub count: Option<u64>,
    /// The codes of its reasons.
    pub codes: Vec<String>,
    /// The bank's words, and what the reader has found amiss.
    pub words: String,
    /// The day on which it was booked, which tells it from a like entry in another statement.
    pub day: String,
}

/// What a notice is about.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Scope {
    /// One payment.
    #[default]
    Payment,
    /// A batch, which may be all of a file or a part.
    Batch,
    /// A whole file.
    File,
}

/// What has happened to a payment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// It is on its way, or the entry is only a charge.
    Nothing,
    /// It was paid, but the details of its account must change.
    Changed,
    /// A status report says that it was paid.
    Settled,
    /// It was booked out of the account.
    Debited,
    /// The bank has refused to send it.
    Rejected,
    /// Its money has come back.
    Returned,
    /// Such a return has been undone.
    Reversed,
    /// Anything else.
    #[default]
    Unclear,
}

/// An amount as a report states it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Money {
    /// None if it has more decimal places than a coin.
    pub amount: Option<Amount>,
    /// Its ISO 4217 code, which may be missing.
    pub currency: String,
}

/// Why a report cannot be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadReport {
    #[error(
        "this is no NACHA return file, pain.002, camt.054 or camt.053, or has something else beside one. For a \
         list of references, use --references"
    )]
    Unknown,
    #[error(
        "a report takes at most {} MiB and {MAX_NOTICES} entries: ask the bank for it in parts",
        MAX_REPORT_BYTES >> 20
    )]
    TooLong,
    #[error("it is damaged or cut short ({0}): fetch it from the bank again")]
    Damaged(String),
    #[error("this file orders payments, and returns none: give the bank's answer to it")]
    Payments,
}

type Result<T> = std::result::Result<T, BadReport>;

impl Report {
    /// Reads a file of any of those kinds, on a chain whose coin has so many `decimals`.
    pub fn read(bytes: &[u8], decimals: u8) -> Result<Self> {
        if bytes.len() > MAX_REPORT_BYTES {
            return Err(BadReport::TooLong);
        }
        // A mark at its start says if it is UTF-16. Only names can have letters that are neither.
        let (text, mut report) = (encoding_rs::UTF_8.decode(bytes).0, Self::default());
        match text.trim_start() {
            text if text.starts_with("101") => nacha::read(text, decimals, &mut report)?,
            text if text.starts_with('<') => report.read_documents(text, decimals)?,
            _ => return Err(BadReport::Unknown),
        }
        Ok(report)
    }

    /// A file may have several documents, of any kinds.
    fn read_documents(&mut self, text: &str, decimals: u8) -> Result<()> {
        let (mut status, mut statement) = (pain002::Reader::default(), camt054::Reader::default());
        let mut has_any = false;
        xml::walk(text, decimals, |path, element| {
            let Some((_, path)) = path.split_once("/Document/") else { return Ok(()) };
            let (kind, path) = path.split_once('/').unwrap_or((path, ""));
            has_any = true;
            match kind {
                "CstmrPmtStsRpt" => status.visit(path, element, self),
                "BkToCstmrDbtCdtNtfctn" | "BkToCstmrStmt" => statement.visit(path, element, self),
                "CstmrCdtTrfInitn" => Err(BadReport::Payments),
                _ => Err(BadReport::Unknown),
            }
        })?;
        has_any.then_some(()).ok_or(BadReport::Unknown)
    }

    fn add(&mut self, notice: Notice) -> Result<()> {
        push(&mut self.notices, notice)
    }
}

fn push<T>(entries: &mut Vec<T>, entry: T) -> Result<()> {
    entries.push(entry);
    (entries.len() <= MAX_NOTICES).then_some(()).ok_or(BadReport::TooLong)
}

/// Adds `more` to a text, after a space.
fn append(text: &mut String, more: &str) {
    if !more.is_empty() && text.len() < MAX_TEXT_BYTES {
        text.extend((!text.is_empty()).then_some(' '));
        text.push_str(more);
    }
}

/// Adds a code or an amount. An entry with more than any bank gives is damaged.
fn repeat<T: PartialEq>(all: &mut Vec<T>, one: T) -> Result<()> {
    if !all.contains(&one) {
        all.push(one);
    }
    let is_few = all.len() <= MAX_REPEATS;
    is_few.then_some(()).ok_or_else(|| BadReport::Damaged("an entry repeats a field".into()))
}

impl Notice {
    pub(super) fn lacks_id(&self) -> bool {
        self.id.is_empty() || self.id.eq_ignore_ascii_case("NOTPROVIDED")
    }
}

impl Money {
    /// An amount such as `12.50`. A currency may have more decimal places than a coin.
    fn parse(text: &str, currency: &str, decimals: u8) -> Result<Self> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        if digits.peek().is_none() || !digits.all(|it| it.is_ascii_digit()) {
            return Err(BadReport::Damaged("an amount is unreadable".into()));
        }
        let coins = format!("0{whole}.{}", fraction.trim_end_matches('0'));
        let amount = Amount::from_coins(coins.trim_end_matches('.'), decimals).ok();
        Ok(Self { amount, currency: currency.to_ascii_uppercase() })
    }

    /// None unless each is there, and all are in one currency.
    fn sum<'a>(mut all: impl Iterator<Item = Option<&'a Self>>) -> Option<Self> {
        let first = all.next()??.clone();
        all.try_fold(first, |sum, next| {
            let next = next.filter(|it| it.currency == sum.currency)?;
            Some(Self { amount: sum.amount?.checked_add(next.amount?), ..sum })
        })
    }
}

//! Writes payments to accounts in the United States as a NACHA file: one batch of PPD credits.
//!
//! A file is lines of 94 characters. Whatever passes [`Origin::check`], [`account`] and [`check_payment`] fits
//! its field, so a payout that is sealed can be written.

mod days;

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

pub(crate) use self::days::{banking_day_from, day_of};
use crate::bank::Account;
use crate::pain001::{BadAccount, Unfit, can_spell, in_basic_letters};

pub(crate) const LINE_BYTES: usize = 94;
const LINES_PER_BLOCK: usize = 10;
/// The most cents in one payment, and in one file.
pub(crate) const MAX_CENTS: u128 = 9_999_999_999;
pub(crate) const MAX_FILE_CENTS: u128 = 999_999_999_999;
/// They tell apart the files that were made in one minute.
const MODIFIERS: &[u8; 36] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
/// A file's trace numbers rise, and have seven digits. So they begin again well before those run out.
const TRACES: u64 = 9_000_000;
const MINUTE_MS: u64 = 60_000;
const MAX_NAME_CHARS: usize = 70;

/// Whether `text` is a routing number, by its first two digits and its check digit.
fn is_routing(text: &str) -> bool {
    let weighed = text.bytes().zip([3, 7, 1].repeat(3));
    text.len() == 9
        && text.bytes().all(|it| it.is_ascii_digit())
        && matches!(text[..2].parse(), Ok(0..=12 | 21..=32 | 61..=72 | 80))
        && text != "000000000"
        && weighed.map(|(digit, weight)| u32::from(digit - b'0') * weight).sum::<u32>() % 10 == 0
}

/// The account with this `name` and `number`, at a `bank` such as `021000021 savings`.
pub(crate) fn account(name: &str, number: &str, bank: &str) -> Result<Account, BadAccount> {
    if !(1..=MAX_NAME_CHARS).contains(&name.chars().count()) || name.contains(char::is_control) {
        return Err(BadAccount::Name);
    }
    let number = number.replace([' ', '-', '\u{a0}'], "");
    let is_number = (4..=17).contains(&number.len())
        && number.bytes().all(|it| it.is_ascii_digit())
        && number.bytes().any(|it| it != b'0');
    if !is_number {
        return Err(BadAccount::Number);
    }
    let (routing, kind) = bank.rsplit_once(' ').unwrap_or((bank, ""));
    let routing = routing.replace([' ', '-'], "");
    let kind = match &*kind.to_ascii_lowercase() {
        "checking" | "c" => "checking",
        "savings" | "saving" | "s" => "savings",
        _ => return Err(BadAccount::Kind),
    };
    let bank = is_routing(&routing).then(|| format!("{routing} {kind}"));
    Ok(Account { name: name.into(), number, bank: bank.ok_or(BadAccount::Routing)? })
}

/// Fails unless the bank can pay so many `cents` to an account, which is that of `whom`.
pub(crate) fn check_payment(whom: String, cents: u128, to: &Account) -> Result<(), Unfit> {
    match cents {
        _ if !can_spell(&to.name) => Err(Unfit::Unspellable(format!("the name of {whom}"))),
        0..=MAX_CENTS => Ok(()),
        _ => Err(Unfit::TooLarge(whom)),
    }
}

/// Who sends a file.
pub(crate) struct Origin<'a> {
    /// The cooperative's name, with its company id as the number, and its bank's routing number.
    pub(crate) payer: &'a Account,
    /// What its bank wants as the file's immediate origin.
    pub(crate) sender: &'a str,
}

/// One credit.
pub(crate) struct Payment<'a> {
    /// Up to 15 characters, which the bank quotes if it returns the payment.
    pub(crate) reference: String,
    pub(crate) cents: u128,
    pub(crate) to: &'a Account,
}

/// All that goes into a file beside its origin and its payments.
pub(crate) struct Heading<'a> {
    /// What tells it from every other, in up to 20 characters.
    pub(crate) id: String,
    /// Its place among its payout's files, and that of its first payment among theirs. Both count from 0.
    pub(crate) places: [u64; 2],
    pub(crate) made_ms: u64,
    /// The day on which the bank should pay, as YYYY-MM-DD, if not that on which it was made.
    pub(crate) day: Option<&'a str>,
    /// What a payee's statement shows.
    pub(crate) purpose: &'a str,
}

/// The first minute after those that so many `files` of a payout are dated in, in milliseconds since 1970.
pub(crate) fn minute_after(made_ms: u64, files: u64) -> u64 {
    (made_ms / MINUTE_MS + files.div_ceil(MODIFIERS.len() as u64)) * MINUTE_MS
}

fn capitals(text: &str, most: usize) -> String {
    in_basic_letters(text, most).to_ascii_uppercase()
}

impl Origin<'_> {
    pub(crate) fn check(&self) -> Result<(), Unfit> {
        let is_id = |id: &str, lengths: &[usize]| {
            lengths.contains(&id.len())
                && id.bytes().all(|it| it.is_ascii_digit() || it.is_ascii_uppercase())
        };
        if !can_spell(&self.payer.name) {
            Err(Unfit::Unspellable("--payer".into()))
        } else if !is_routing(&self.payer.bank) {
            Err(Unfit::BadRouting)
        } else if !is_id(&self.payer.number, &[10]) || !is_id(self.sender, &[9, 10]) {
            Err(Unfit::BadCompanyId)
        } else {
            Ok(())
        }
    }

    /// Writes a file, a line at a time.
    pub(crate) fn write<'a>(
        &self,
        Heading { id, places: [place, first], made_ms, day, purpose }: &Heading<'_>,
        payments: impl Iterator<Item = Payment<'a>>,
        mut out: impl Write,
    ) -> io::Result<()> {
        let mut put = |line: String| match line.len() {
            LINE_BYTES if line.is_ascii() => write!(out, "{line}\r\n"),
            _ => Err(io::Error::other("a value does not fit its field in the NACHA file")),
        };
        // A bank takes two files with one day, minute and modifier for duplicates.
        let (minutes, modifier) = (place / 36, char::from(MODIFIERS[(place % 36) as usize]));
        let made = UNIX_EPOCH + Duration::from_millis(made_ms + minutes * MINUTE_MS);
        let made = humantime::format_rfc3339_seconds(made).to_string();
        let short = |day: &str| day[2..10].replace('-', "");
        let (made_day, made_time) = (short(&made), made[11..16].replace(':', ""));
        let day = day.map_or_else(|| made_day.clone(), short);
        let (Account { name, number: company, bank: routing }, sender) = (self.payer, self.sender);
        let (bank, [long_name, name], purpose) =
            (&routing[..8], [23, 16].map(|it| capitals(name, it)), capitals(purpose, 10));
        put(format!(
            "101 {routing}{sender:>10}{made_day}{made_time}{modifier}094101{:23}{long_name:23}{:8}",
            "", ""
        ))?;
        put(format!("5220{name:16}{id:20}{company}PPD{purpose:10}{:6}{day}   1{bank}0000001", ""))?;
        let (mut count, mut hash, mut total) = (0, 0, 0);
        for Payment { reference, cents, to: Account { name, number, bank: at } } in payments {
            let (routing, kind) = at.split_once(' ').unwrap_or_default();
            let code = if kind == "savings" { 32 } else { 22 };
            let prefix = routing.get(..8).and_then(|it| it.parse::<u64>().ok());
            hash += prefix.ok_or_else(|| io::Error::other(BadAccount::Routing))?;
            (count, total) = (count + 1, total + cents);
            let (name, trace) = (capitals(name, 22), first % TRACES + count as u64);
            put(format!(
                "6{code}{routing}{number:17}{cents:010}{reference:15}{name:22}  0{bank}{trace:07}"
            ))?;
        }
        let sums = format!("{:010}{:012}{total:012}", hash % 10u64.pow(10), 0);
        put(format!("8220{count:06}{sums}{company}{:25}{bank}0000001", ""))?;
        let lines: usize = count + 4;
        let blocks = lines.div_ceil(LINES_PER_BLOCK);
        put(format!("9000001{blocks:06}{count:08}{sums}{:39}", ""))?;
        (lines..blocks * LINES_PER_BLOCK).try_for_each(|_| put("9".repeat(LINE_BYTES)))
    }
}

#[cfg(test)]
mod tests;

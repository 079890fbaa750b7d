//! What `bank return --report` says of the entries that it does not credit.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Context;
use marrowgate_treasury::bank::{Doubt, Findings, HeldBack, MAX_REPORT_BYTES};

use crate::show;

/// How many entries a note or an error names.
const MOST_NAMED: usize = 10;
const BY_HAND: &str = "name it under a new --id, by its reference with --rows and --total, or for a whole file with \
    --rejected";

pub(super) fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|it| it.take(MAX_REPORT_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

pub(super) fn note(all: &[String], words: &str) {
    let first = &all[..all.len().min(MOST_NAMED)];
    all.first().inspect(|_| eprintln!("note: {words} ({} in all): {first:?}", all.len()));
}

/// Prints what is left out, and every entry that is held back. Gives the latter.
pub(super) fn print(Findings { held_back, others, changes, .. }: Findings) -> Vec<HeldBack> {
    note(
        &others,
        "these are of other payouts or payments, and are left out. Give this report for each such payout too",
    );
    note(&changes, "these were paid, but the bank asks you to correct their accounts' details");
    for it in &held_back {
        eprintln!("held back: {}: {}", name(it), show::printable(&it.words));
    }
    held_back
}

fn name(held: &HeldBack) -> String {
    if held.name.is_empty() { "an entry without an id".into() } else { show::printable(&held.name) }
}

/// Why entries are held back, and what to do about each kind.
pub(super) fn steps(held: &[HeldBack]) -> String {
    let of_kind = |all: &[HeldBack]| {
        let names = Vec::from_iter(all.iter().take(MOST_NAMED).map(name)).join(", ");
        let rest = all.len().saturating_sub(MOST_NAMED);
        let more = if rest > 0 { format!(" and {rest} more") } else { String::new() };
        format!("\n  {names}{more}: {}", step(all[0].doubt))
    };
    let kinds =
        String::from_iter(held.chunk_by(|one, other| one.doubt == other.doubt).map(of_kind));
    format!("{} of its entries are held back:{kinds}", held.len())
}

fn step(doubt: Doubt) -> String {
    let (why, condition) = match doubt {
        Doubt::PaidTwice => {
            return "this has been credited, but the bank now shows it as paid, so its member may have it TWICE. \
                Give any statement that shows it back with --report, or else settle it with them"
                .into();
        }
        Doubt::BeingCredited => {
            return "its credit awaits approval, but the bank now shows it as paid, so its member would have it TWICE. \
                Revoke that credit, which `treasury proposals` lists"
                .into();
        }
        Doubt::PaidCopy => {
            return "the bank also shows a copy that was paid, or has reversed the return. Once it has come back, \
                give the statement that shows it with --report"
                .into();
        }
        Doubt::Duplicate => (
            "the bank has refused it as a duplicate, so it may have paid the first copy",
            "If it has, nothing is left to do. If it has paid neither",
        ),
        Doubt::OtherFigures => (
            "the bank gives another amount, currency or count than it was to pay",
            "If the member has got nothing",
        ),
        Doubt::Unproved => (
            "the bank gives no reason that rules out a paid copy, as a closed account would",
            "If it has paid no copy",
        ),
        Doubt::Unnamed => (
            "the report does not say which payments it means",
            "If it has a report with their details, give that. Else, for each of this payout's that it has not paid",
        ),
    };
    format!("{why}. Ask it. {condition}, {BY_HAND}")
}

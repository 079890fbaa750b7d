//! Shows an import to whoever approves it, and has a large one confirmed.

use std::collections::BTreeSet;
use std::io;

use anyhow::{bail, ensure};
use marrowgate_treasury::{Difference, ImportPlan, Member, Review, RowChange, RowChanges};
use serde_json::{Value, json};

use super::notes::Notes;
use crate::ask;
use crate::long_json::{write_list, write_value};
use crate::show::{self, Fields, Lines};

/// How many rows are spelt out for people, but for a dry run. JSON has them all.
pub(super) const ROWS_SHOWN: usize = 100;

#[derive(clap::Args)]
pub(super) struct Consent {
    /// Send nothing, and show what would change: for an import, every row
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Go ahead with a large change of the register without a question
    #[arg(long)]
    yes: bool,
}

impl Consent {
    /// Shows the plan on standard error, and stops unless it may go ahead.
    pub(super) fn ask(&self, plan: &ImportPlan) -> anyhow::Result<()> {
        let mut shown = Notes::default();
        describe(plan.review(), ROWS_SHOWN, &mut shown.text);
        eprintln!("{}", shown.text);
        // An import that is being resumed was approved as a whole.
        let large = plan.review().large().filter(|_| !plan.is_resumed());
        large.map_or(Ok(()), |large| self.confirm(&large.to_string()))
    }

    /// Stops unless this officer goes ahead with a change that is large for this reason.
    pub(super) fn confirm(&self, reason: &str) -> anyhow::Result<()> {
        let doubt = format!("this is a large change: {}", show::printable(reason));
        if self.yes {
            return Ok(());
        } else if !ask::is_possible() {
            bail!(
                "nothing was sent, because {doubt}\n--dry-run shows every row, and --yes goes ahead"
            );
        }
        eprint!("{}{}\nType yes to go ahead: ", doubt[..1].to_uppercase(), &doubt[1..]);
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was sent");
        Ok(())
    }
}

/// The totals before and after, and up to `most` rows.
pub(super) fn describe(review: &Review, most: usize, text: &mut Fields) {
    let Review { before, after, rows } = review;
    text.add_lines(RowLines { rows: rows.clone(), most });
    let rest = rows.len().checked_sub(most).filter(|&rest| rest > 0);
    let rest = rest.map(|rest| format!("{rest} more, of no more shares each: --dry-run shows all"));
    text.add_each("and", rest)
        .add("members", format_args!("{} -> {}", before.members, after.members))
        .add("total shares", format_args!("{} -> {}", before.shares, after.shares));
}

struct RowLines {
    rows: RowChanges,
    most: usize,
}

impl Lines for RowLines {
    fn names(&self) -> Vec<&'static str> {
        let mut verbs = BTreeSet::new();
        // Collecting them would first list a verb for each row.
        verbs.extend(self.rows.iter().take(self.most).map(|row| verb(&row)));
        Vec::from_iter(verbs)
    }

    fn lines(&self) -> Box<dyn Iterator<Item = (&'static str, String)> + '_> {
        Box::new(self.rows.iter().take(self.most).map(|row| (verb(&row), row.to_string())))
    }
}

fn verb(row: &RowChange) -> &'static str {
    match row {
        RowChange::Added { .. } => "add",
        RowChange::Removed(_) => "remove",
        RowChange::Changed { .. } => "change",
    }
}

/// The counts for people, and everything for programs.
pub(super) fn note(difference: Difference, review: &Review, notes: &mut Notes) {
    note_counts(difference, review, notes);
    note_rows(review, notes);
}

/// The same for a plan.
pub(super) fn note_import(plan: &ImportPlan, notes: &mut Notes) {
    note(plan.difference(), plan.review(), notes);
}

fn note_counts(difference: Difference, review: &Review, notes: &mut Notes) {
    let Difference { added, removed, changed } = difference;
    notes.add("added", added).add("changed", changed).add("removed", removed);
    // No sheet does these any more, but scripts read them.
    notes.json.extend(["renamed", "retired", "restored"].map(|name| (name.to_owned(), 0.into())));
    notes.json.extend(["moved", "brought_back"].map(|name| (name.to_owned(), json!([]))));
    let large = review.large().map(|large| large.to_string());
    notes.text.add_each("large", &large);
    notes.json.insert("large".into(), large.into());
}

fn note_rows(Review { before, after, rows }: &Review, notes: &mut Notes) {
    let member = |it: &Member| json!({"member": it.id, "address": it.address, "shares": it.shares.to_string()});
    let change = move |row: RowChange| {
        let [old, new] = [row.before(), row.after()].map(|row| row.map(member));
        json!({ "change": verb(&row), "old": old, "new": new })
    };
    let all = rows.clone();
    notes
        .long_json
        .insert("changes", move |out| write_list(out, all.iter().map(change), write_value));
    let facts: [(&str, Value); 4] = [
        ("members_before", before.members.into()),
        ("members_after", after.members.into()),
        ("total_shares_before", before.shares.to_string().into()),
        ("total_shares_after", after.shares.to_string().into()),
    ];
    notes.json.extend(facts.map(|(name, value)| (name.to_owned(), value)));
}

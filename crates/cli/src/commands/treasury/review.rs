//! Shows an import to whoever approves it, and has a large one confirmed.

use std::io::{self, IsTerminal};

use anyhow::{bail, ensure};
use marrowgate_treasury::{Difference, Former, ImportPlan, Member, Replaced, Review, RowChange};
use serde_json::{Value, json};

use super::notes::Notes;
use crate::Global;
use crate::show::{self, Fields};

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
    /// Shows the plan on standard error, and stops unless it may go ahead. `replaced` is what
    /// this officer has said of retired addresses, whatever the plan's proposer did.
    pub(super) fn ask(&self, plan: &ImportPlan, replaced: Replaced) -> anyhow::Result<()> {
        let mut shown = Notes::default();
        describe(plan.review(), ROWS_SHOWN, &mut shown.text);
        eprintln!("{}", shown.text);
        let restored = plan.review().restored.len();
        let restores = (restored > 0 && replaced == Replaced::Refuse).then(|| {
            format!("it brings BACK {restored} retired addresses, whose keys may be lost")
        });
        let large = plan.review().large().map(|large| large.to_string());
        let doubts = Vec::from_iter(restores.into_iter().chain(large));
        // An import that is being resumed was approved as a whole.
        if doubts.is_empty() || plan.is_resumed() {
            Ok(())
        } else {
            self.confirm(&doubts.join("; and "))
        }
    }

    /// Stops unless this officer goes ahead with a change that is large for this reason.
    pub(super) fn confirm(&self, reason: &str) -> anyhow::Result<()> {
        let large = show::printable(reason);
        if self.yes {
            return Ok(());
        } else if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
            bail!(
                "nothing was sent, because this is a large change: {large}\n--dry-run shows every \
                 row, and --yes goes ahead"
            );
        }
        eprint!("This is a large change: {large}\nType yes to go ahead: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim().eq_ignore_ascii_case("yes"), "nothing was sent");
        Ok(())
    }
}

/// The totals before and after, and up to `most` rows.
pub(super) fn describe(review: &Review, most: usize, text: &mut Fields) {
    let Review { before, after, rows, restored } = review;
    for Former { address, id, .. } in restored.iter().take(most) {
        text.add("bring BACK", format_args!("{address}, which was retired when {id:?} gave it up"));
    }
    for row in rows.iter().take(most) {
        text.add(verb(row), row);
    }
    let rest = rows.len().checked_sub(most).filter(|&rest| rest > 0);
    let rest = rest.map(|rest| format!("{rest} more, of no more shares each: --dry-run shows all"));
    text.add_each("and", rest)
        .add("members", format_args!("{} -> {}", before.members, after.members))
        .add("total shares", format_args!("{} -> {}", before.shares, after.shares));
}

fn verb(row: &RowChange) -> &'static str {
    match row {
        RowChange::Added { .. } => "add",
        RowChange::Removed(_) => "remove",
        RowChange::Changed { old, new } if old.id != new.id => "rename",
        RowChange::Changed { old, new } if old.address != new.address => "move",
        RowChange::Changed { .. } => "change",
    }
}

/// The counts for people, and everything for programs.
pub(super) fn note(difference: Difference, review: &Review, notes: &mut Notes) {
    note_counts(difference, review, notes);
    note_rows(review, notes);
}

/// The same for an import, which may have millions of rows. Each takes kilobytes as JSON, so that is
/// made only if it is to be printed.
pub(super) fn note_import(plan: &ImportPlan, notes: &mut Notes, global: &Global) {
    note_counts(plan.difference(), plan.review(), notes);
    if global.json {
        note_rows(plan.review(), notes);
    }
}

fn note_counts(difference: Difference, review: &Review, notes: &mut Notes) {
    let Difference { added, removed, changed, renamed, retired, restored } = difference;
    notes.add("added", added).add("changed", changed).add("renamed", renamed);
    notes.add("removed", removed).add("retired", retired).add("restored", restored);
    let large = review.large().map(|large| large.to_string());
    notes.text.add_each("large", &large);
    notes.json.insert("large".into(), large.into());
}

fn note_rows(Review { before, after, rows, restored }: &Review, notes: &mut Notes) {
    let member = |it: &Member| json!({"member": it.id, "address": it.address, "shares": it.shares.to_string()});
    let change = |row: &RowChange| {
        let [old, new] = [row.before(), row.after()].map(|row| row.map(member));
        json!({ "change": verb(row), "old": old, "new": new })
    };
    let moved = rows.iter().filter(|row| verb(row) == "move").filter_map(RowChange::after);
    let moved = moved.map(|it| json!({ "member": it.id, "address": it.address }));
    let restored = restored.iter().map(|it| json!({ "member": it.id, "address": it.address }));
    let facts: [(&str, Value); 7] = [
        ("members_before", before.members.into()),
        ("members_after", after.members.into()),
        ("total_shares_before", before.shares.to_string().into()),
        ("total_shares_after", after.shares.to_string().into()),
        ("moved", moved.collect()),
        ("brought_back", restored.collect()),
        ("changes", rows.iter().map(change).collect()),
    ];
    notes.json.extend(facts.map(|(name, value)| (name.to_owned(), value)));
}

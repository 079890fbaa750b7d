//! Shows an import to whoever approves it, and has a large one confirmed.

use std::collections::BTreeSet;
use std::io;

use anyhow::{bail, ensure};
use marrowgate_treasury::{
    Difference, Former, ImportPlan, Member, Replaced, Review, RowChange, RowChanges,
};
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
    let Review { before, after, rows, restored } = review;
    for Former { address, id, .. } in restored.iter().take(most) {
        text.add("bring BACK", format_args!("{address}, which was retired when {id:?} gave it up"));
    }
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

/// The same for a plan.
pub(super) fn note_import(plan: &ImportPlan, notes: &mut Notes) {
    note(plan.difference(), plan.review(), notes);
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
    let change = move |row: RowChange| {
        let [old, new] = [row.before(), row.after()].map(|row| row.map(member));
        json!({ "change": verb(&row), "old": old, "new": new })
    };
    let [all, moved] = [rows.clone(), rows.clone()];
    notes
        .long_json
        .insert("changes", move |out| write_list(out, all.iter().map(change), write_value));
    notes.long_json.insert("moved", move |out| {
        let moved =
            moved.moves().map(|(_, new)| json!({ "member": new.id, "address": new.address }));
        write_list(out, moved, write_value)
    });
    let restored = restored.iter().map(|it| json!({ "member": it.id, "address": it.address }));
    let facts: [(&str, Value); 5] = [
        ("members_before", before.members.into()),
        ("members_after", after.members.into()),
        ("total_shares_before", before.shares.to_string().into()),
        ("total_shares_after", after.shares.to_string().into()),
        ("brought_back", restored.collect()),
    ];
    notes.json.extend(facts.map(|(name, value)| (name.to_owned(), value)));
}

//! The sheet that `create` and `import` are given, its options, and the counts that come with it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::sheet::changes::{self, Wished};
use marrowgate_treasury::sheet::{self, Mistake, Options, SheetErrors};
use marrowgate_treasury::{Former, IdSet, Review, Roster, RowChange, Totals};

use super::table_file::{self, SkipRows};
use crate::ask;
use crate::show::quoted;

/// How many rows a refusal names.
const ROWS_NAMED: usize = 10;

#[derive(clap::Args)]
pub(super) struct Sheet {
    /// ALL the members, unless --changes is given, as CSV or .xlsx with the columns member, shares and, if any have one, address
    #[arg(value_name = "SHEET")]
    path: PathBuf,
    /// The heading of the column of ids, if it is not "member"
    #[arg(long, value_name = "HEADING")]
    member_column: Option<String>,
    /// The heading of the column of addresses, if it is not "address". An empty one reads none
    #[arg(long, value_name = "HEADING")]
    address_column: Option<String>,
    /// The heading of the column of shares, if it is not "shares"
    #[arg(long, value_name = "HEADING")]
    shares_column: Option<String>,
    /// The worksheet to read, if several list members
    #[arg(long, value_name = "NAME")]
    worksheet: Option<String>,
    #[command(flatten)]
    skip: SkipRows,
    /// How many members the register is to have, by your own records. It is needed, and a terminal asks
    #[arg(long, value_name = "N")]
    members: Option<u64>,
    /// The sum of their shares, which is needed too. A sheet that does not match both is refused
    #[arg(long, value_name = "S")]
    total_shares: Option<u128>,
    /// The ids of the register's members, if the sheet has one that no joiner could get.
    #[arg(skip)]
    present: Arc<IdSet>,
}

impl Sheet {
    /// The members, who match the stated totals.
    pub(super) fn read(&mut self) -> anyhow::Result<Roster> {
        self.require_totals()?;
        self.named(self.read_members(&[])?)
    }

    /// The same for an import, where an id such as `Nan` may be that of a `present` member.
    pub(super) async fn read_for_import(
        &mut self,
        present: impl AsyncFnOnce() -> anyhow::Result<IdSet>,
    ) -> anyhow::Result<Roster> {
        self.require_totals()?;
        let is_unfit_for_a_joiner =
            |mistake: &Mistake| matches!(mistake, Mistake::NoId(_) | Mistake::Placeholder(_));
        match self.read_members(&[])? {
            // A pipe can be read only once.
            Err(SheetErrors::BadRows(rows))
                if self.path.metadata().is_ok_and(|it| it.is_file())
                    && rows.iter().any(|it| is_unfit_for_a_joiner(&it.mistake)) =>
            {
                self.present = present().await?.into();
                self.read()
            }
            read => self.named(read),
        }
    }

    /// The rows of a sheet that has only changes. Check their plan with [`Self::check_totals`].
    pub(super) fn read_changes(&mut self) -> anyhow::Result<Vec<Wished>> {
        self.require_totals()?;
        let bytes = std::fs::read(&self.path).with_context(|| self.unreadable())?;
        self.named(changes::read(&bytes, &self.options()))
    }

    /// Asks for the totals that were not given. The answers are kept, as if they had been options.
    fn require_totals(&mut self) -> anyhow::Result<()> {
        if self.members.is_some() && self.total_shares.is_some() {
            return Ok(());
        }
        self.path.metadata().with_context(|| self.unreadable())?;
        ensure!(
            ask::is_possible(),
            "nothing was sent: every sheet needs its control totals, since only they show some slips. \
             Add --members N --total-shares S, with what the register is to have afterwards. Take them \
             from your own records, and not from the sheet"
        );
        eprintln!("To check the sheet, say from your own records what the register is to have.");
        if self.members.is_none() {
            self.members = Some(ask::number("Number of members")?);
        }
        if self.total_shares.is_none() {
            self.total_shares = Some(ask::number("Total of their shares")?);
        }
        Ok(())
    }

    /// Fails unless the `review` of the `wished` changes leaves the register with the stated totals.
    pub(super) fn check_totals(&self, review: &Review, wished: &[Wished]) -> anyhow::Result<()> {
        let (stated, Totals { members, shares }) = (self.options().stated, review.after);
        if stated == review.after {
            return Ok(());
        }
        let line_of = |id: &str| wished.iter().find(|it| it.id == id).map_or(0, |it| it.line);
        let suspects = review.rows.iter().filter_map(|row| match row {
            RowChange::Added { new, .. } if members > stated.members => {
                Some(format!("\n  line {}: {:?} would join", line_of(&new.id), new.id))
            }
            RowChange::Changed { old, new }
                if members == stated.members
                    && shares < stated.shares
                    && new.shares < old.shares =>
            {
                Some(format!(
                    "\n  line {}: {:?} would be left with {} of their {} shares",
                    line_of(&new.id),
                    new.id,
                    new.shares,
                    old.shares
                ))
            }
            _ => None,
        });
        bail!(
            "nothing was sent: you stated {} members with {} shares, but these changes would leave \
             {members} members with {shares} shares{}\nA row gives all of a member's shares. {}",
            stated.members,
            stated.shares,
            String::from_iter(suspects.take(ROWS_NAMED)),
            table_file::HOW_TO_SKIP
        )
    }

    /// Fails with the lines of the rows that have one of these addresses.
    pub(super) fn check_retired(&self, retired: &[Former]) -> anyhow::Result<()> {
        self.named(self.read_members(retired)?).map(drop)
    }

    /// The words that make another command read the sheet as this one did.
    pub(super) fn arguments(&self) -> String {
        let mut words = vec![quoted(&self.path.to_string_lossy())];
        for (option, value) in [
            ("member-column", &self.member_column),
            ("address-column", &self.address_column),
            ("shares-column", &self.shares_column),
            ("worksheet", &self.worksheet),
            ("skip-rows", &self.skip.as_given()),
            ("members", &self.members.map(|it| it.to_string())),
            ("total-shares", &self.total_shares.map(|it| it.to_string())),
        ] {
            words.extend(value.as_deref().map(|value| format!("--{option}={}", quoted(value))));
        }
        words.join(" ")
    }

    fn read_members(&self, retired: &[Former]) -> anyhow::Result<Result<Roster, SheetErrors>> {
        sheet::read_file(&self.path, &self.options(), retired).with_context(|| self.unreadable())
    }

    fn unreadable(&self) -> String {
        format!("cannot read {}", self.path.display())
    }

    fn options(&self) -> Options {
        let columns = [&self.member_column, &self.address_column, &self.shares_column];
        let stated = self.members.zip(self.total_shares);
        let (members, shares) = stated.expect("the totals are required before the sheet is read");
        Options {
            columns: columns.map(Clone::clone),
            worksheet: self.worksheet.clone(),
            skipped: self.skip.lines.clone(),
            stated: Totals { members, shares },
            present: self.present.clone(),
        }
    }

    pub(super) fn named<T>(&self, read: Result<T, SheetErrors>) -> anyhow::Result<T> {
        read.map_err(|error| table_file::refusal(&self.path, &error))
    }
}

/// How many members an import removes. The totals miss a mistyped id, which removes one and adds one.
#[derive(clap::Args, Clone, Copy)]
pub(super) struct Leaving {
    /// How many members leave, by your own records. It is needed if any do, and a terminal asks
    #[arg(long, value_name = "N")]
    leaving: Option<u64>,
}

impl Leaving {
    /// Fails unless `review` removes as many as were stated. A dry run need not state any.
    pub(super) fn check(&mut self, review: &Review, is_dry_run: bool) -> anyhow::Result<()> {
        let leavers = || {
            review.rows.iter().filter_map(|row| match row {
                RowChange::Removed(old) => Some(format!("{:?}", old.id)),
                _ => None,
            })
        };
        let removed = review.rows.counts().removed;
        if self.leaving.is_none() && (removed == 0 || is_dry_run) {
            return Ok(());
        } else if self.leaving.is_none() && ask::is_possible() {
            self.leaving = Some(ask::number("How many members leave, by your own records")?);
        }
        if self.leaving == Some(removed) {
            return Ok(());
        }
        let names = Vec::from_iter(leavers().take(ROWS_NAMED)).join(", ");
        let names = if removed == 0 { names } else { format!(", such as {names}") };
        match self.leaving {
            Some(stated) => bail!(
                "nothing was sent: you stated that {stated} members leave, but the sheet removes \
                 {removed}{names}. Look for missing rows and mistyped ids"
            ),
            None => bail!(
                "nothing was sent: the sheet removes members{names}. Add --leaving N, with how many \
                 leave by your own records. --dry-run shows every row"
            ),
        }
    }

    /// The words that state the same to another command.
    pub(super) fn argument(self) -> String {
        self.leaving.map(|count| format!(" --leaving={count}")).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_command_that_resumes_an_import_reads_the_sheet_as_the_first_did() {
        let sheet = Sheet {
            path: "Ann's list.xlsx".into(),
            member_column: Some("No.".into()),
            address_column: Some("Wallet".into()),
            shares_column: Some("Shares 2027".into()),
            worksheet: Some("B".into()),
            skip: SkipRows { lines: ["4", "9-11"].map(|it| it.parse().unwrap()).into() },
            members: Some(2),
            total_shares: Some(30),
            present: Arc::default(),
        };
        let words = r"'Ann'\''s list.xlsx' --member-column=No. --address-column=Wallet --shares-column='Shares 2027' --worksheet=B --skip-rows='4,9-11' --members=2 --total-shares=30";
        assert_eq!(sheet.arguments(), words);
    }
}

//! The sheet that `create` and `import` are given, its options, and the question for its totals.

use std::io::{self, BufRead, IsTerminal};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::sheet::changes::{self, Wished};
use marrowgate_treasury::sheet::{self, Mistake, Options, SheetErrors, Stated};
use marrowgate_treasury::{Former, IdSet, Roster, Totals};

use crate::show::quoted;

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
    /// How many members there are, by your own records. A sheet with another count is refused
    #[arg(long, value_name = "N")]
    members: Option<u64>,
    /// The sum of their shares. A sheet that can be read in two ways needs both totals
    #[arg(long, value_name = "S")]
    total_shares: Option<u128>,
    /// The ids of the register's members, if the sheet has rows without an address.
    #[arg(skip)]
    present: Arc<IdSet>,
}

/// When to ask, on a terminal, for the totals that were not given.
#[derive(Clone, Copy)]
pub(super) enum Ask {
    /// Some slips leave a sound sheet, and a new treasury has no earlier register to show them.
    Always,
    /// Only if the sheet can be read in two ways.
    InDoubt,
}

impl Sheet {
    /// The members. The totals that are typed in answer are kept, as if they had been options.
    pub(super) fn read(&mut self, ask: Ask) -> anyhow::Result<Roster> {
        let is_terminal = io::stdin().is_terminal() && io::stderr().is_terminal();
        self.read_asking(ask, is_terminal.then(|| io::stdin().lock()))
    }

    /// The same for an import, where a row with no address may be that of a `present` member.
    pub(super) async fn read_for_import(
        &mut self,
        present: impl AsyncFnOnce() -> anyhow::Result<IdSet>,
    ) -> anyhow::Result<Roster> {
        match self.read_members(&[])? {
            Ok(members) => return Ok(members),
            Err(SheetErrors::Doubtful(doubts)) if doubts.may_be_of_present_members() => {
                self.present = present().await?.into();
            }
            Err(SheetErrors::BadRows(rows))
                if rows
                    .iter()
                    .any(|it| matches!(it.mistake, Mistake::NoId(_) | Mistake::Placeholder(_))) =>
            {
                self.present = present().await?.into();
            }
            Err(_) => {}
        }
        self.read(Ask::InDoubt)
    }

    fn read_asking(&mut self, ask: Ask, terminal: Option<impl BufRead>) -> anyhow::Result<Roster> {
        // A pipe can be read only once.
        let is_pipe = self.path.metadata().is_ok_and(|it| !it.is_file());
        let piped = is_pipe.then(|| self.bytes()).transpose()?;
        let read = |sheet: &Self| match &piped {
            Some(bytes) => Ok(sheet::read_with(bytes, &sheet.options(), &[])),
            None => sheet.read_members(&[]),
        };
        let members = read(self)?;
        let Some(mut terminal) = terminal.filter(|_| !self.options().stated.is_complete()) else {
            return self.named(members);
        };
        match (members, ask) {
            (Ok(_), Ask::Always) => {}
            (Err(SheetErrors::Doubtful(doubts)), _) => {
                eprintln!("The sheet can be read in two ways:{doubts}");
            }
            (members, _) => return self.named(members),
        }
        eprintln!("To check the sheet, give its totals from your own records.");
        if self.members.is_none() {
            self.members = Some(answer("Number of members", &mut terminal)?);
        }
        if self.total_shares.is_none() {
            self.total_shares = Some(answer("Total of their shares", &mut terminal)?);
        }
        self.named(read(self)?)
    }

    /// The rows of a sheet that has only changes.
    pub(super) fn read_changes(&self) -> anyhow::Result<Vec<Wished>> {
        self.named(changes::read(&self.bytes()?, &self.options()))
    }

    pub(super) fn states_members(&self) -> bool {
        self.members.is_some()
    }

    pub(super) fn states_total_shares(&self) -> bool {
        self.total_shares.is_some()
    }

    /// Fails unless the register would have the totals that were stated, once the changes are made.
    pub(super) fn check_totals(&self, after: Totals) -> anyhow::Result<()> {
        let Totals { members, shares } = after;
        ensure!(
            self.members.is_none_or(|it| it == members)
                && self.total_shares.is_none_or(|it| it == shares),
            "nothing was sent: you stated {}, but these changes would leave {members} members with {shares} shares",
            self.options().stated
        );
        Ok(())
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
            ("members", &self.members.map(|it| it.to_string())),
            ("total-shares", &self.total_shares.map(|it| it.to_string())),
        ] {
            words.extend(value.as_deref().map(|value| format!("--{option}={}", quoted(value))));
        }
        words.join(" ")
    }

    fn read_members(&self, retired: &[Former]) -> anyhow::Result<Result<Roster, SheetErrors>> {
        sheet::read_file(&self.path, &self.options(), retired)
            .with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn bytes(&self) -> anyhow::Result<Vec<u8>> {
        std::fs::read(&self.path).with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn options(&self) -> Options {
        let columns = [&self.member_column, &self.address_column, &self.shares_column];
        let stated = Stated { members: self.members, total_shares: self.total_shares };
        let (worksheet, present) = (self.worksheet.clone(), self.present.clone());
        Options { columns: columns.map(Clone::clone), worksheet, stated, present }
    }

    pub(super) fn named<T>(&self, read: Result<T, SheetErrors>) -> anyhow::Result<T> {
        read.with_context(|| format!("nothing was sent, because of {}", self.path.display()))
    }
}

/// Asks until the answer is a number.
fn answer<T: FromStr>(question: &str, terminal: &mut impl BufRead) -> anyhow::Result<T> {
    loop {
        eprint!("{question}: ");
        let mut line = String::new();
        terminal.read_line(&mut line)?;
        match line.trim() {
            "" => bail!("nothing was sent, because the totals were not given"),
            text => match text.parse() {
                Ok(number) => return Ok(number),
                Err(_) => eprintln!("Type a whole number, with digits only."),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::Address;

    use super::*;

    fn plain(path: PathBuf) -> Sheet {
        let (member_column, address_column, shares_column, worksheet, members, total_shares) =
            Default::default();
        Sheet {
            path,
            member_column,
            address_column,
            shares_column,
            worksheet,
            members,
            total_shares,
            present: Arc::default(),
        }
    }

    #[test]
    fn the_command_that_resumes_an_import_reads_the_sheet_as_the_first_did() {
        let sheet = Sheet {
            path: "Ann's list.xlsx".into(),
            member_column: Some("No.".into()),
            address_column: Some("Wallet".into()),
            shares_column: Some("Shares 2027".into()),
            worksheet: Some("B".into()),
            members: Some(2),
            total_shares: Some(30),
            present: Arc::default(),
        };
        let words = r"'Ann'\''s list.xlsx' --member-column=No. --address-column=Wallet --shares-column='Shares 2027' --worksheet=B --members=2 --total-shares=30";
        assert_eq!(sheet.arguments(), words);
    }

    #[test]
    fn on_a_terminal_create_always_asks_for_the_totals_and_import_only_in_doubt() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let shares = |cell: &str, ask, typed: Option<&str>| {
            let text = format!("member;address;shares\na;{};{cell}\n", Address([1; 32]));
            std::fs::write(&file, text).unwrap();
            let members = plain(file.path().into()).read_asking(ask, typed.map(str::as_bytes));
            members.map(|members| members.member(0).shares).ok()
        };
        assert_eq!(shares("7", Ask::Always, Some("one\n1\n7\n")), Some(7));
        assert_eq!(shares("7", Ask::Always, Some("1\n8\n")), None);
        assert_eq!(shares("7", Ask::Always, Some("\n")), None);
        assert_eq!(shares("7", Ask::Always, None), Some(7));
        assert_eq!(shares("7", Ask::InDoubt, Some("")), Some(7));
        assert_eq!(shares("7.000", Ask::InDoubt, Some("1\n7\n")), Some(7));
        assert_eq!(shares("7.000", Ask::InDoubt, Some("1\n7000\n")), Some(7_000));
        assert_eq!(shares("7.000", Ask::InDoubt, None), None);
    }
}

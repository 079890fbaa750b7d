//! `bank return --of`: rows of a payout that the bank did not pay.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::bank::{
    BankError, MAX_REPORT_BYTES, Records, Report, Returned, Returns, Rows,
};
use marrowgate_treasury::sheet::returns;
use marrowgate_treasury::{SharedIds, check_new_name};

use super::bank_payout::{self, BankArgs, Proposing};
use super::books::Books;
use super::desk::SendArgs;
use super::notes::Notes;
use super::pay::Title;
use super::stream::{Cell, Stream};
use super::table_file::{self, SkipRows};
use crate::Global;
use crate::send::parse_coins;

/// How many references a note names.
const MOST_NAMED: usize = 10;

#[derive(clap::Args)]
pub(super) struct Return {
    #[command(flatten)]
    pub(super) send: SendArgs,
    /// The end-to-end references, as the bank's statement gives them
    #[arg(value_name = "REFERENCE", required_unless_present_any = ["references", "rejected", "report", "all"])]
    pub(super) given: Vec<String>,
    /// A name for this credit, such as that of the statement. No name is ever paid twice
    #[arg(long, value_name = "NAME")]
    pub(super) id: String,
    #[command(flatten)]
    pub(super) title: Title,
    /// The dividend or the list whose payments these are [default: they are cash-outs]
    #[arg(long, value_name = "NAME")]
    pub(super) of: Option<String>,
    /// A CSV or .xlsx file with a column `reference`, of returned payments only
    #[arg(long, value_name = "FILE", requires = "of")]
    references: Option<PathBuf>,
    /// The bank's own report: a NACHA return file, a pain.002, a camt.054 or a camt.053
    #[arg(long, value_name = "FILE", requires = "of")]
    report: Option<PathBuf>,
    /// A file that the bank has rejected whole, by its name or its message id. Repeat it for each
    #[arg(long, value_name = "FILE", requires = "of")]
    rejected: Vec<String>,
    /// The bank has paid none of this payout, and never will, as when its record was lost before its files were written
    #[arg(long, requires_all = ["of", "rows"], conflicts_with_all = ["given", "references", "report", "rejected"])]
    all: bool,
    /// How many payments have come back, by the bank's statement. References need it
    #[arg(long, value_name = "N", requires_all = ["of", "total"])]
    rows: Option<usize>,
    /// Their sum, by that statement
    #[arg(long, value_name = "COINS", requires = "rows")]
    total: Option<String>,
    /// The heading of the column of references, if it is not "reference"
    #[arg(long, value_name = "HEADING", requires = "references")]
    reference_column: Option<String>,
    /// The worksheet to read, if several have that column
    #[arg(long, value_name = "NAME", requires = "references")]
    worksheet: Option<String>,
    #[command(flatten)]
    skip: SkipRows,
    /// An id in --bank that two members have had means the later of them
    #[arg(long, requires = "bank")]
    latest_holders: bool,
    /// Send nothing. Print each member's amount
    #[arg(long, requires = "of")]
    dry_run: bool,
    #[command(flatten)]
    pub(super) bank: BankArgs,
}

impl Return {
    fn returned(&self) -> anyhow::Result<Vec<Returned>> {
        let given =
            self.given.iter().map(|it| Returned::Row { reference: it.clone(), amount: None });
        let mut all =
            Vec::from_iter(given.chain(self.rejected.iter().cloned().map(Returned::File)));
        if let Some(path) = &self.references {
            all.extend(table_file::read(path, self.worksheet.as_deref(), |source| {
                returns::read(source.skipping(&self.skip.lines), self.reference_column.as_deref())
            })?);
        }
        Ok(all)
    }

    /// What has come back of the payout `of`, but for what another payment has dealt with.
    async fn find(&self, books: &Books, records: &Records, of: &str) -> anyhow::Result<Returns> {
        ensure!(
            self.rows.is_some() || (self.given.is_empty() && self.references.is_none()),
            "nothing was sent: give the --rows and the --total that the bank has paid back, by its statement. If it \
             has not had these payments' file, it would still pay them: delete that file, and give it to --rejected"
        );
        let (fund, mut returned) = (&books.reader, self.returned()?);
        if let Some(path) = &self.report {
            returned.extend(reported(books, path, of).await?);
        }
        let found = match self.all {
            true => Returns::all(fund, of).await,
            false => Returns::find(fund, records, of, &returned).await,
        };
        let mut returns = found.context("nothing was sent")?;
        if let (Some(rows), Some(total)) = (self.rows, &self.total) {
            let (count, sum) = (returns.entries().count(), returns.total());
            ensure!(
                (count, sum) == (rows, parse_coins(total, &books.params)?),
                "nothing was sent: you stated --rows {rows} and --total {total}, but {count} payments of {} are \
                 named. Look for one that the bank has paid",
                books.coins(sum)
            );
        }
        let closed = returns.leave_out_closed(fund, &self.id).await.context("nothing was sent")?;
        let has_file = returned.iter().any(|it| matches!(it, Returned::File(_)));
        ensure!(
            closed.is_empty() || !has_file || self.rows.is_some(),
            "nothing was sent: {} of these payments have come back before, so the bank may have paid the rest of \
             their file. Ask it. If it has paid none, state the --rows and the --total of all that you name",
            closed.len()
        );
        note(&closed, "these have been credited or paid again already, and are left out");
        Ok(returns)
    }
}

fn note(all: &[String], words: &str) {
    let first = &all[..all.len().min(MOST_NAMED)];
    all.first().inspect(|_| eprintln!("note: {words} ({} in all): {first:?}", all.len()));
}

/// What the bank's report at `path` returns of the payout `of`. It says what else the report has.
async fn reported(books: &Books, path: &Path, of: &str) -> anyhow::Result<Vec<Returned>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|it| it.take(MAX_REPORT_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let refusal = || format!("nothing was sent, because of {}", path.display());
    let mut report = Report::read(&bytes, books.params.decimals).with_context(refusal)?;
    let bank = books.reader.payment(of).await?.and_then(|it| it.order.kind.bank());
    let bank =
        bank.ok_or_else(|| BankError::NoSuchPayout(of.into())).context("nothing was sent")?;
    let others = report.narrow(bank.seal).with_context(refusal)?;
    note(&others, "these returns are of other payouts or payments, and are left out");
    note(
        &report.changes,
        "these were paid, but the bank asks you to correct their accounts' details",
    );
    Ok(report.returned)
}

/// Credits what has come back of the payout `of`, or pays it by bank again.
pub(super) async fn run(args: &Return, of: &str, global: &Global) -> anyhow::Result<()> {
    let Return { send, id, title, bank, .. } = args;
    if let Err(why) = check_new_name(id) {
        bail!("nothing was sent: the id {why}. Put any other words in --title");
    }
    let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
    let (fund, records) = (&books.reader, bank_payout::records(&books, global).await?);
    if fund.payment(of).await?.is_none() {
        bank_payout::require_none_lost(&books, None, global).await?;
    }
    let returns = args.find(&books, &records, of).await?;
    if bank.is_given() {
        let shared = if args.latest_holders { SharedIds::PayLatest } else { SharedIds::Refuse };
        let asked = Proposing { send, id, title, shared, is_dry: args.dry_run, list: None };
        let instruction = bank.instruction(&books).await?;
        return bank.propose(&books, (asked, Rows::Returns(&returns)), &instruction, global).await;
    }
    if !args.dry_run
        && let Some(paid) = returns.credited_as(fund, id).await.context("nothing was sent")?
    {
        return send.open(global).await?.report_paid(paid).await;
    }
    if args.dry_run {
        return print(&books, &returns, global);
    }
    bank_payout::put(&send.open(global).await?, (&returns.in_coins(id), None), title).await
}

fn print(books: &Books, returns: &Returns, global: &Global) -> anyhow::Result<()> {
    let (decimals, mut notes) = (books.params.decimals, Notes::default());
    notes.add("count", returns.entries().count()).add_money("total", returns.total(), decimals);
    let mut table = Stream::new(&["reference", "member", "amount"], decimals, global);
    let printed = returns.entries().try_for_each(|it| {
        table.add(&[Cell::Text(&it.note), Cell::Text(&it.id), Cell::Money(it.paid)])
    });
    table.finish(printed.map(|()| notes), global)
}

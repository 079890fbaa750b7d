//! `bank return --of`: rows of a payout that the bank did not pay.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::bank::{
    BankError, Evidence, HeldBack, Records, Returned, Returns, Rows, rows_being_credited,
};
use marrowgate_treasury::sheet::returns;
use marrowgate_treasury::{SharedIds, check_new_name};

use super::bank_payout::{self, BankArgs, Proposing};
use super::bank_report::{self, note};
use super::books::Books;
use super::desk::SendArgs;
use super::in_line::Whose;
use super::notes::Notes;
use super::pay::Title;
use super::stream::{Cell, Stream};
use super::table_file::{self, SkipRows};
use crate::Global;
use crate::send::parse_coins;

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

    /// What has come back of the payout `of`, but for what another payment has dealt with. It adds to `held`
    /// what a report leaves in doubt.
    async fn find(
        &self,
        (books, records): (&Books, &Records),
        of: &str,
        held: &mut Vec<HeldBack>,
    ) -> anyhow::Result<Returns> {
        ensure!(
            self.rows.is_some() || (self.given.is_empty() && self.references.is_none()),
            "nothing was sent: give the --rows and the --total that the bank has paid back, by its statement. If it \
             has not had these payments' file, it would still pay them: delete that file, and give it to --rejected"
        );
        let (fund, mut returned) = (&books.reader, self.returned()?);
        let has_file = returned.iter().any(|it| matches!(it, Returned::File(_)));
        let report = self.report.as_deref().map(bank_report::read).transpose()?;
        let evidence = Evidence::gather(fund, records, of, report.as_deref()).await;
        let evidence = evidence.with_context(|| match &self.report {
            Some(path) => format!("nothing was sent for {}", path.display()),
            None => "nothing was sent".into(),
        })?;
        match self.all {
            true => evidence.require_none_paid(),
            false => evidence.require_unpaid(&returned, self.rows.is_some()),
        }
        .context("nothing was sent")?;
        if report.is_some() {
            let under_way = rows_being_credited(fund, of).await?.into_keys().collect();
            let (findings, proved) = evidence.findings(&returned, under_way);
            *held = bank_report::print(findings);
            returned.extend(proved);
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

/// Credits what has come back of the payout `of`, or pays it by bank again.
pub(super) async fn run(args: &Return, of: &str, global: &Global) -> anyhow::Result<()> {
    let mut held = Vec::new();
    let outcome = credit(args, of, &mut held, global).await;
    let is_nothing = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(BankError::NoReturns | BankError::ReturnedBefore(_)))
    };
    match outcome {
        _ if held.is_empty() => outcome,
        Ok(()) => bail!("that is only what the report proves. {}", bank_report::steps(&held)),
        Err(error) if is_nothing(&error) => {
            bail!(
                "nothing was sent: the report proves no new return. {}",
                bank_report::steps(&held)
            )
        }
        failed => failed,
    }
}

async fn credit(
    args: &Return,
    of: &str,
    held: &mut Vec<HeldBack>,
    global: &Global,
) -> anyhow::Result<()> {
    let Return { send, id, title, bank, .. } = args;
    if let Err(why) = check_new_name(id) {
        bail!("nothing was sent: the id {why}. Put any other words in --title");
    }
    let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
    let (fund, records) = (&books.reader, bank_payout::records(&books, global).await?);
    if fund.payment(of).await?.is_none() {
        super::losses::require_none_lost(&books, None, global).await?;
    }
    let returns = args.find((&books, &records), of, held).await?;
    if bank.is_given() {
        let shared = if args.latest_holders { SharedIds::PayLatest } else { SharedIds::Refuse };
        let asked = Proposing { send, id, title, shared, is_dry: args.dry_run, list: None };
        let instruction = bank.instruction(&books, Some(returns.seal()), global).await?;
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
    bank_payout::put(
        &send.open_after(Whose::Officers, global).await?,
        (&returns.in_coins(id), None),
        title,
    )
    .await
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

//! `pay` and `discard`: a list, from its file to the fund.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::bank::Rows;
use marrowgate_treasury::sheet::list::{self, ListOptions};
use marrowgate_treasury::{Ahead, Error, ListPlan, Listed, SharedIds, check_new_name, units};
use marrowgate_types::Call;

use super::bank_payout::{BankArgs, Proposing};
use super::books::Books;
use super::desk::{Desk, SendArgs};
use super::in_line::Whose;
use super::notes::Notes;
use super::pay::{self, Asked, Title};
use super::sheet::{sender, with_progress};
use super::slips;
use super::table_file::{self, SkipRows};
use super::trial::DryRun;
use crate::Global;
use crate::progress::Progress;
use crate::send::parse_coins;

/// How the fund refuses to begin an upload whose members were looked up in an earlier revision.
pub(super) const OVERTAKEN: &str = "the register has changed since this list was read";
/// A registrar who never pauses must not keep the command going for ever.
pub(super) const MAX_OVERTAKEN: usize = 10;

#[derive(clap::Args)]
pub(super) struct Pay {
    #[command(flatten)]
    send: SendArgs,
    #[command(flatten)]
    file: ListFile,
    /// A name for this list, such as refund-2027. No name is ever paid twice
    #[arg(long, value_name = "NAME")]
    id: String,
    #[command(flatten)]
    title: Title,
    /// An id that two members have had means the later of them [default: refuse, and name its line]
    #[arg(long)]
    latest_holders: bool,
    /// Send nothing. Check every row, and print the totals and what would stop the payment
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    bank: BankArgs,
}

#[derive(clap::Args)]
struct ListFile {
    /// CSV or .xlsx with the columns member and amount, and optionally withheld, retained and note
    #[arg(value_name = "LIST")]
    path: PathBuf,
    /// How many rows it has, by your own records. A list with another count is refused
    #[arg(long, value_name = "N")]
    rows: u64,
    /// The sum of its amounts in coins, before anything is withheld or retained
    #[arg(long, value_name = "AMOUNT")]
    total: String,
    /// The sum of what is withheld, in coins. A list with that column needs it
    #[arg(long, value_name = "AMOUNT")]
    total_withheld: Option<String>,
    /// The sum of what is retained, in coins. A list with that column needs it
    #[arg(long, value_name = "AMOUNT")]
    total_retained: Option<String>,
    /// The heading of the column of ids, if it is not "member"
    #[arg(long, value_name = "HEADING")]
    member_column: Option<String>,
    /// The heading of the column of amounts, if it is not "amount"
    #[arg(long, value_name = "HEADING")]
    amount_column: Option<String>,
    /// The heading of the column of what is withheld, if it is not "withheld"
    #[arg(long, value_name = "HEADING")]
    withheld_column: Option<String>,
    /// The heading of the column of what is retained, if it is not "retained"
    #[arg(long, value_name = "HEADING")]
    retained_column: Option<String>,
    /// The heading of the column of notes, if it is not "note". Notes are public
    #[arg(long, value_name = "HEADING")]
    note_column: Option<String>,
    /// The heading of a column that holds numbers and is no deduction. Repeat it for each such column
    #[arg(long, value_name = "HEADING")]
    ignore_column: Vec<String>,
    /// The worksheet to read, if several have the columns
    #[arg(long, value_name = "NAME")]
    worksheet: Option<String>,
    #[command(flatten)]
    skip: SkipRows,
}

#[derive(clap::Args)]
pub(super) struct Discard {
    #[command(flatten)]
    send: SendArgs,
    /// The name under which it was uploaded
    #[arg(long, value_name = "NAME")]
    id: String,
}

impl ListFile {
    fn read(&self, books: &Books) -> anyhow::Result<Listed> {
        let columns = [
            &self.member_column,
            &self.amount_column,
            &self.withheld_column,
            &self.retained_column,
            &self.note_column,
        ];
        let [withheld, retained] = [&self.total_withheld, &self.total_retained]
            .map(|sum| sum.as_ref().map(|it| parse_coins(it, &books.params)).transpose());
        let options = ListOptions {
            columns: columns.map(Clone::clone),
            ignored: self.ignore_column.clone(),
            worksheet: self.worksheet.clone(),
            skipped: self.skip.lines.clone(),
            rows: self.rows,
            total: parse_coins(&self.total, &books.params)?,
            deductions: [withheld?, retained?],
            decimals: books.params.decimals,
        };
        ensure!(options.total.0 > 0, "nothing was sent: the total is zero");
        let bytes = std::fs::read(&self.path)
            .with_context(|| format!("cannot read {}", self.path.display()))?;
        list::read(&bytes, &options).map_err(|error| table_file::refusal(&self.path, &error))
    }
}

/// Looks up the members of the rows that the file at `path` has `listed`.
pub(super) async fn plan<'a>(
    books: &Books,
    path: &Path,
    id: &str,
    listed: &'a Listed,
    shared: SharedIds,
) -> anyhow::Result<ListPlan<'a>> {
    let mut progress = Progress::new();
    let hear = |done, total| progress.count("members looked up", done, total);
    match ListPlan::read(&books.reader, id, listed, shared, hear).await {
        Err(Error::Sheet(mistakes)) => Err(table_file::refusal(path, &mistakes)),
        planned => planned.context("nothing was sent"),
    }
}

pub(super) async fn pay(args: Pay, global: &Global) -> anyhow::Result<()> {
    let Pay { send, file, id, title, latest_holders, dry_run, bank } = args;
    let shared = if latest_holders { SharedIds::PayLatest } else { SharedIds::Refuse };
    if let Err(why) = check_new_name(&id) {
        bail!("nothing was sent: the id {why}. Put any other words in --title");
    }
    if bank.is_given() {
        let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
        let (instruction, listed) =
            (bank.instruction(&books, None, global).await?, file.read(&books)?);
        let asked = Proposing {
            send: &send,
            id: &id,
            title: &title,
            shared,
            is_dry: dry_run,
            list: Some(&file.path),
        };
        return bank.propose(&books, (asked, Rows::List(&listed)), &instruction, global).await;
    } else if dry_run {
        let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
        let listed = file.read(&books)?;
        let plan = plan(&books, &file.path, &id, &listed, shared).await?;
        return report_dry_run(&books, &plan, &title, &send, global).await;
    }
    let desk = send.open_after(Whose::Officers, global).await?;
    let listed = file.read(&desk.books)?;
    let mut overtaken = 0;
    let plan = loop {
        let plan = plan(&desk.books, &file.path, &id, &listed, shared).await?;
        if desk.books.reader.payment(&id).await?.is_some() {
            break plan;
        }
        match upload(&desk, &plan).await {
            Err(error) if format!("{error:#}").contains(OVERTAKEN) && overtaken < MAX_OVERTAKEN => {
                eprintln!("the register has just changed, so the members are looked up again");
                overtaken += 1;
            }
            uploaded => break uploaded.map(|()| plan)?,
        }
    };
    let order = plan.order();
    desk.pay(order, pay::approval(&desk.books, order, Asked::Anew(&title)).await?).await
}

/// Uploads what the fund lacks of a list, unless this officer's approval of it must then fail.
pub(super) async fn upload(desk: &Desk<'_>, plan: &ListPlan<'_>) -> anyhow::Result<()> {
    let (Desk { session, books, .. }, order) = (desk, plan.order());
    super::losses::require_none_lost(books, Some(order), desk.global).await?;
    if let Some(why) = desk.refusal_of(desk.treasury.begin_list(order)).await? {
        bail!("nothing was sent: {}", crate::show::printable(&why));
    }
    let ahead = Ahead::read(&books.reader).await?;
    match ahead.like(order) {
        Some((same, _)) if same == order => return Ok(()),
        Some((other, call)) => bail!("nothing was sent: {}", pay::taken_by(books, other, *call)),
        None => {}
    }
    if let Some((_, words)) = pay::shortfall(books, &ahead, order)
        && ahead.is_decided_by(order, session.signer.address())
    {
        bail!("nothing was sent: {words}");
    }
    if let Some(running) = &ahead.running {
        let other = pay::summarise(&running.order, books.params.decimals);
        eprintln!("the upload waits for the {other} to end");
    }
    let uploading = async |progress: &mut dyn FnMut(u64, u64)| {
        plan.upload(sender(session), &books.reader, progress).await
    };
    let uploaded =
        with_progress(session, desk.treasury.fund, "parts of the list uploaded", uploading).await;
    uploaded.context("nobody has been paid, and the upload stopped: the same command resumes it")
}

async fn report_dry_run(
    books: &Books,
    plan: &ListPlan<'_>,
    title: &Title,
    send: &SendArgs,
    global: &Global,
) -> anyhow::Result<()> {
    let (ahead, decimals) = (Ahead::read(&books.reader).await?, books.params.decimals);
    let order = plan.order();
    let is_paid = books.reader.payment(&order.id).await?.is_some();
    let mut upload = plan.calls_left(&books.reader).await?.peekable();
    let mut run = if is_paid || upload.peek().is_none() {
        let approval = pay::approval(books, order, Asked::Anew(title)).await?;
        DryRun::of(books, approval, &send.call, global).await?
    } else {
        // No approval can be tried before the upload, whose first call checks the sender and the id too.
        let max_units = units::paying(order, &books.reader.prospect(order).await?);
        let begin = Call { max_units, ..books.reader.treasury().begin_list(order) };
        let mut run = DryRun::after(books, upload, begin, &send.call, global).await?;
        run.obstacles.extend(send.call.max_units.filter(|&it| it < max_units).map(|fewer| {
            format!("only the uploaded list can show whether --max-units {fewer} is enough: leave it out to prepay {max_units}")
        }));
        run
    };
    let notes = &mut run.notes;
    notes.add("order", pay::summarise(order, decimals));
    notes.add_money("paid", order.net(), decimals);
    if let Some(warning) = slips::warning(books, order).await? {
        notes.add("warning", warning);
    }
    let obstacle = match ahead.like(order) {
        Some((other, call)) => Some(pay::taken_by(books, other, *call)),
        None if is_paid => {
            Some(format!("{:?} was already paid: use a new id to pay again", order.id))
        }
        None => pay::shortfall(books, &ahead, order).map(|(_, words)| words),
    };
    run.obstacles.extend(obstacle);
    run.obstacles.extend(super::losses::in_the_way(books, order, global).await);
    run.report(|notes| notes.print(global))
}

pub(super) async fn discard(Discard { send, id }: Discard, global: &Global) -> anyhow::Result<()> {
    let desk = send.open(global).await?;
    let paid = desk.books.reader.payment(&id).await?.map(|payment| payment.order);
    let mut unpaid = desk.books.reader.uploads(&id).await?;
    unpaid.retain(|upload| Some(&upload.order) != paid.as_ref());
    let Some((last, others)) = unpaid.split_last() else {
        bail!("nothing was sent: the treasury holds no unpaid list named {id:?}");
    };
    for upload in others {
        let failure = desk.confirm(desk.treasury.discard_list(upload)).await?.failure;
        failure.map_or(Ok(()), |it| bail!("{}", crate::show::printable(&it.to_string())))?;
    }
    let describe = |(), notes: &mut Notes| _ = notes.add("discarded", unpaid.len());
    desk.send(desk.treasury.discard_list(last), describe).await
}

//! `--bank`: proposing and approving a payout that the bank pays a part of.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use marrowgate_treasury::bank::{
    self, Account, BankError, Comparison, Currency, Details, Entry, Format, Instruction,
    MAX_FILE_ROWS, Novelty, Payout, Record, Records, Request, Rows,
};
use marrowgate_treasury::sheet::{LineSpan, Source};
use marrowgate_treasury::{
    Ahead, Banked, Digest, Due, Error, Fate, FundAction, Order, Part, PaymentKind, Row, SharedIds,
    check_new_name,
};
use marrowgate_types::{Rules, Timestamp};

use super::bank_export::{PostalAddress, parse_day, require_near};
use super::books::Books;
use super::desk::{Desk, SendArgs, under_way};
use super::in_line::Whose;
use super::list::{self, MAX_OVERTAKEN, OVERTAKEN};
use super::losses::require_none_lost;
use super::notes::Notes;
use super::pay::{self, Asked, Title};
use super::stream::{Cell, Stream};
use crate::send::parse_coins;
use crate::{Global, show};

const USUAL_FOLDER: &str = "bank-records";
const HEADINGS: [&str; 6] = ["member", "paid", "account", "name", "iban", "bic"];

/// What an approver says of a payout's accounts.
#[derive(clap::Args, Clone, Copy)]
#[command(next_help_heading = "Paying by bank")]
pub(super) struct Novelties {
    /// How many of the bank accounts are of members who had none in an earlier payout, by your own records
    #[arg(long, value_name = "N", default_value_t = 0)]
    new: u64,
    /// How many have another name, account or bank than their member's last
    #[arg(long, value_name = "N", default_value_t = 0)]
    changed: u64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Paying by bank")]
#[command(mut_group("PostalAddress", |it| it.requires("bank")))]
pub(super) struct BankArgs {
    /// Pay the members in this file by bank, and the rest in coins. It is CSV or .xlsx with the columns member,
    /// name, iban and optionally bic, or with --routing member, name, account, routing and type. It stays on this machine
    #[arg(long, value_name = "DETAILS", requires_all = ["bank_rows", "payer", "payers_bank"])]
    bank: Option<PathBuf>,
    /// How many of its rows have an account, by your own records
    #[arg(long, value_name = "N", requires = "bank")]
    bank_rows: Option<u64>,
    /// The cooperative's name, as its bank has it
    #[arg(long, value_name = "NAME", requires = "bank")]
    payer: Option<String>,
    /// The cooperative's account, from which the bank pays
    #[arg(long, requires = "bank", group = "payers_bank")]
    iban: Option<String>,
    /// The code of its bank
    #[arg(long, requires = "iban")]
    bic: Option<String>,
    /// In the United States, in place of --iban: its bank's routing number. The files are then NACHA's
    #[arg(long, value_name = "NUMBER", requires_all = ["bank", "company_id"], group = "payers_bank")]
    #[arg(conflicts_with_all = ["bic", "version_3", "street"])]
    routing: Option<String>,
    /// The ten characters by which that bank knows the cooperative
    #[arg(long, value_name = "ID", requires = "routing", conflicts_with = "iban")]
    company_id: Option<String>,
    /// The immediate origin that the bank wants in a file's header [default: the company id]
    #[arg(long, value_name = "ID", requires = "routing", conflicts_with = "iban")]
    origin: Option<String>,
    /// None of the account numbers begins with 0, by the members' own forms
    #[arg(long, requires = "routing", conflicts_with = "iban")]
    no_first_zeros: bool,
    #[command(flatten)]
    novelties: Novelties,
    /// What a coin is worth one unit of [default: that of cash-outs or earlier payouts, or else EUR for an --iban in the euro area, or USD]
    #[arg(long, value_name = "CODE", requires = "bank")]
    currency: Option<String>,
    /// The day on which the bank should pay, such as 2027-05-31 [default: that of the proposal]
    #[arg(long, value_name = "DAY", value_parser = parse_day, requires = "bank")]
    date: Option<String>,
    /// The most payments in one of the bank's files [default: 100000]
    #[arg(long, value_name = "N", requires = "bank", value_parser = clap::value_parser!(u64).range(1..=MAX_FILE_ROWS))]
    file_rows: Option<u64>,
    /// The greatest sum of one file, if your bank has set one
    #[arg(long, value_name = "COINS", requires = "bank")]
    file_total: Option<String>,
    /// Write the older pain.001.001.03 [default: pain.001.001.09]
    #[arg(long, requires = "bank")]
    version_3: bool,
    #[command(flatten)]
    address: PostalAddress,
    /// The heading of the details' column of ids, if it is not "member"
    #[arg(long, value_name = "HEADING", requires = "bank")]
    bank_member_column: Option<String>,
    /// The heading of the column of account holders, if it is not "name"
    #[arg(long, value_name = "HEADING", requires = "bank")]
    name_column: Option<String>,
    /// The heading of the column of accounts, if it is not "iban", or with --routing "account"
    #[arg(long, value_name = "HEADING", requires = "bank", visible_alias = "account-column")]
    iban_column: Option<String>,
    /// The heading of the column of banks, if it is not "bic", or with --routing "routing"
    #[arg(long, value_name = "HEADING", requires = "bank", visible_alias = "routing-column")]
    bic_column: Option<String>,
    /// The details' worksheet, if several have the columns
    #[arg(long, value_name = "NAME", requires = "bank")]
    bank_worksheet: Option<String>,
    /// Leave out the details on these lines: 7,9-11
    #[arg(long, value_name = "LINES", value_delimiter = ',', requires = "bank")]
    bank_skip_rows: Vec<LineSpan>,
}

/// What a command that pays members has been asked, beside their amounts.
#[derive(Clone, Copy)]
pub(super) struct Proposing<'a> {
    pub(super) send: &'a SendArgs,
    pub(super) id: &'a str,
    pub(super) title: &'a Title,
    pub(super) shared: SharedIds,
    pub(super) is_dry: bool,
    /// The file of a list's rows.
    pub(super) list: Option<&'a Path>,
}

/// This officer's records of a treasury.
pub(super) async fn records(books: &Books, global: &Global) -> anyhow::Result<Records> {
    let first = global.bank_records.get().cloned().unwrap_or_else(|| USUAL_FOLDER.into());
    let second = marrowgate_disk::user_state_folder()
        .map_or(first.clone(), |it| it.join("marrowgate-bank-records"));
    let (chain, fund) = (books.client.chain_id().await?, books.reader.treasury().fund);
    Ok(Records::new([first, second], chain, fund, books.params.decimals))
}

impl BankArgs {
    pub(super) fn is_given(&self) -> bool {
        self.bank.is_some()
    }

    /// That of a new payout, or of one that pays the returns of the payout with the seal `origin`.
    pub(super) async fn instruction(
        &self,
        books: &Books,
        origin: Option<Digest>,
        global: &Global,
    ) -> anyhow::Result<Instruction> {
        let has_pots = books.reader.pots().await?.is_some();
        ensure!(
            has_pots,
            "nothing was sent: a treasury pays by bank only once the chain has moved to rules 6"
        );
        let (format, payer) = self.format_and_payer()?;
        let usual = if self.routing.is_some() { Some("USD") } else { bank::usual_currency(&payer) };
        let earlier = async || {
            anyhow::Ok(Currency::of(&books.reader, &records(books, global).await?, origin).await?)
        };
        let currency = match &self.currency {
            Some(given) => Some(given.clone()),
            None => match earlier().await.context("nothing was sent")? {
                Currency::Open => usual.map(String::from),
                Currency::Known(known) => Some(known),
                Currency::Unknown => bail!(
                    "nothing was sent: this treasury's currency is unknown, since its offer of cash-outs has ended or the \
                     records of its payouts are not here. Name their folder with --records, or give the same --currency as before"
                ),
            },
        };
        let currency = currency
            .context("nothing was sent: say what a coin is worth one of, as with --currency CHF")?;
        let instruction = Instruction {
            format,
            payer,
            currency: currency.to_uppercase(),
            decimals: books.params.decimals,
            day: self.date.clone(),
            most_rows: self.file_rows.unwrap_or(100_000),
            most_total: self
                .file_total
                .as_ref()
                .map(|it| parse_coins(it, &books.params))
                .transpose()?,
        };
        let is_known = instruction.step().is_ok();
        ensure!(
            is_known,
            "nothing was sent: no currency in use has the code {currency:?}. Give one such as EUR"
        );
        Ok(instruction)
    }

    fn format_and_payer(&self) -> anyhow::Result<(Format, Account)> {
        let text = |option: &Option<String>| option.clone().unwrap_or_default();
        if self.routing.is_some() {
            let [name, number, bank] = [&self.payer, &self.company_id, &self.routing].map(text);
            let sender = self.origin.clone().unwrap_or_else(|| number.clone());
            return Ok((Format::Nacha { sender }, Account { name, number, bank }));
        }
        let address = self.address.parts().map(|it| it.map(String::from));
        let format = Format::Pain001 { is_third_version: self.version_3, address };
        let payer = format.account(&text(&self.payer), &text(&self.iban), &text(&self.bic));
        Ok((format, payer.context("nothing was sent, because of --payer, --iban or --bic")?))
    }

    fn details(&self, path: &Path, format: &Format) -> anyhow::Result<Details> {
        let headings =
            [&self.bank_member_column, &self.name_column, &self.iban_column, &self.bic_column];
        let read = |source: Source<'_>| {
            let (source, rows) =
                (source.skipping(&self.bank_skip_rows), self.bank_rows.unwrap_or(0));
            Details::read(source, headings.map(Option::as_deref), format, rows)
        };
        let refusal = || format!("nothing was sent, because of {}", path.display());
        let details = Source::with_file(path, self.bank_worksheet.as_deref(), read)
            .with_context(|| format!("cannot read {}", path.display()))?
            .with_context(refusal)?;
        ensure!(
            details.has_first_zero || self.routing.is_none() || self.no_first_zeros,
            "{}: no account number begins with 0, so a spreadsheet may have dropped the first zeros, and the bank \
             would pay other accounts. Export the column again as text. If by the members' own forms none begins \
             with 0, add --no-first-zeros",
            refusal()
        );
        Ok(details)
    }

    /// Proposes and approves the payout of these `rows`, or goes on with it if the same was asked before.
    pub(super) async fn propose(
        &self,
        books: &Books,
        (asked, rows): (Proposing<'_>, Rows<'_>),
        instruction: &Instruction,
        global: &Global,
    ) -> anyhow::Result<()> {
        let (Proposing { id, shared, .. }, fund) = (asked, &books.reader);
        if let Err(why) = check_new_name(id) {
            bail!("nothing was sent: the id {why}. Put any other words in --title");
        }
        let desk = if asked.is_dry {
            None
        } else {
            Some(asked.send.open_after(Whose::Officers, global).await?)
        };
        let path = self.bank.as_deref().context("--bank is missing")?;
        let (records, details) =
            (records(books, global).await?, self.details(path, &instruction.format)?);
        let request = Request { id, rows, details: &details, instruction };
        let mut earlier = None;
        for (order, record) in
            request.made_before(fund, &records).await.context("nothing was sent")?
        {
            let (proposal, _) = fund.proposal_of(&order).await?;
            let fate = fund.recorded_fate(Part::Fund, proposal).await?;
            if earlier.is_none() && fate != Fate::Revoked {
                earlier = Some((order, record));
            }
        }
        if let (Some(desk), Some((order, _))) = (&desk, &earlier)
            && let Some((_, call)) =
                Ahead::read(fund).await?.like(order).filter(|it| it.0 == *order)
        {
            return desk.follow_payment(under_way(*call)).await;
        }
        if let Some(paid) = fund.payment(id).await? {
            let is_own = earlier.is_some_and(|it| it.0 == paid.order);
            ensure!(is_own, "nothing was sent: {}", Error::PaidOtherwise(id.into()));
            let desk = desk
                .with_context(|| format!("{id:?} was already paid: use a new id to pay again"))?;
            return desk.report_paid(paid).await;
        }
        require_none_lost(books, earlier.as_ref().map(|it| &it.0), global).await?;
        if let Rows::Returns(returns) = rows {
            returns.require_open(fund).await.context("nothing was sent")?;
        }
        if let Rows::Dividend(..) = rows {
            check_record_date(books, request.drafted_revision(fund).await?).await?;
        }
        let draft = async || {
            let holders = list::plan(books, path, "", details.ids(), shared).await;
            let holders = holders.map_err(with_own_options)?;
            let list = match (rows, asked.list) {
                (Rows::List(listed), Some(path)) => {
                    Some(list::plan(books, path, "", listed, shared).await?)
                }
                _ => None,
            };
            let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
            let (plans, before) = ((&holders, list.as_ref()), earlier.as_ref().map(|it| &it.1));
            let record = request
                .draft(fund, &records, plans, (before, now_ms))
                .await
                .context("nothing was sent")?;
            Currency::check(fund, &records, &record).await.context("nothing was sent")?;
            if before.is_none_or(|it| it.seal() != record.seal()) {
                require_none_pending(books, id).await?;
                instruction.day.iter().try_for_each(|day| require_near(day))?;
            }
            anyhow::Ok(record)
        };
        let mut overtaken = 0;
        loop {
            let attempt = async {
                let record = draft().await?;
                let payout = Payout::of(fund, &record).await?;
                match &desk {
                    Some(desk) => {
                        put(desk, (&payout, Some((&record, self.novelties))), asked.title).await
                    }
                    None => report_dry_run(books, (&payout, &record), &records, global).await,
                }
            };
            match attempt.await {
                Err(error) if is_overtaken(&error) && overtaken < MAX_OVERTAKEN => {
                    eprintln!("the register has just changed, so the members are looked up again");
                    overtaken += 1;
                }
                ended => return ended,
            }
        }
    }
}

/// Says so if a dividend goes by the earlier register that it was `drafted` with, and stops if it cannot.
async fn check_record_date(books: &Books, drafted: Option<u64>) -> anyhow::Result<()> {
    let present = books.reader.summary().await?.revision;
    if drafted.is_some_and(|it| it != present) {
        ensure!(
            books.has_rules(Rules::SEVENTH).await?,
            "nothing was sent: this was proposed before, and the register has changed since. It can keep its record \
             date only once the chain has moved to rules 7. To pay today's members, use a new --id"
        );
        eprintln!(
            "the register has changed since this was first proposed, but it pays the members of that date"
        );
    }
    Ok(())
}

/// Two proposals that differ only in their records read alike, so the board could approve the mistaken one.
async fn require_none_pending(books: &Books, id: &str) -> anyhow::Result<()> {
    let fund = books.reader.treasury().fund;
    let pending = books.reader.proposals_of::<FundAction>(fund).await?;
    let is_rival = |order: &Order| order.id == id && order.kind.bank().is_some();
    let Some(rival) = pending.iter().find(|it| is_rival(&it.action.order)) else { return Ok(()) };
    bail!(
        "nothing was sent: {id:?} has been proposed, with other rows or accounts than this would have, or with a \
         record that is not here. Check it with `treasury approve {fund} {} --dry-run`. Approve that, or first \
         have it revoked",
        hex::encode(rival.id)
    )
}

/// The details are looked up as a list is, but have their own option for leaving out rows.
fn with_own_options(error: anyhow::Error) -> anyhow::Error {
    match format!("{error:#}").strip_suffix("--skip-rows") {
        Some(words) => anyhow!("{words}--bank-skip-rows"),
        None => error,
    }
}

fn is_overtaken(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(BankError::Treasury(Error::KeepsChanging)))
        || format!("{error:#}").contains(OVERTAKEN)
}

/// Uploads and approves `payout`. If it has a record, that is first checked by what this officer says, and kept.
pub(super) async fn put(
    desk: &Desk<'_>,
    (payout, sealed): (&Payout, Option<(&Record, Novelties)>),
    title: &Title,
) -> anyhow::Result<()> {
    let Desk { books, global, .. } = desk;
    let plan = payout.plan(books.client.params().await?.first_run_units())?;
    require_none_lost(books, Some(plan.order()), global).await?;
    if let Some((record, novelties)) = sealed {
        let records = records(books, global).await?;
        novelties.accept(books, &records, record).await?;
    }
    list::upload(desk, &plan).await?;
    desk.pay(plan.order(), pay::approval(books, plan.order(), Asked::Anew(title)).await?).await
}

impl Novelties {
    /// Keeps `record`, unless it has other counts than these.
    async fn accept(self, books: &Books, records: &Records, record: &Record) -> anyhow::Result<()> {
        let (comparison, mut notes) =
            (Comparison::of(&books.reader, records, record).await?, Notes::default());
        describe(record, &comparison, &mut notes);
        let timeline = books.client.status().await?.timeline;
        let accepted = comparison
            .require([self.new, self.changed])
            .and_then(|()| records.note_approved(record, timeline));
        if accepted.is_ok() {
            notes.text.add_each(
                "record",
                records.paths(&record.header().id, record.seal()).iter().map(|it| it.display()),
            );
        }
        eprintln!("{}", notes.text);
        accepted.context("nothing was sent")
    }

    /// Stops unless this officer can approve the bank's part of another's `order`.
    pub(super) async fn check(
        self,
        books: &Books,
        order: &Order,
        global: &Global,
    ) -> anyhow::Result<()> {
        require_none_lost(books, Some(order), global).await?;
        let (records, record) = verified(books, order, global).await?;
        self.accept(books, &records, &record).await
    }
}

async fn verified(
    books: &Books,
    order: &Order,
    global: &Global,
) -> anyhow::Result<(Records, Record)> {
    let (records, seal) =
        (records(books, global).await?, order.kind.bank().unwrap_or_default().seal);
    let record = records.open(&order.id, seal).context("nothing was sent")?;
    bank::verify(&books.reader, order, &record).await.context("nothing was sent")?;
    // The bank has paid what is put back, and what is paid needs no approval.
    if !bank::is_put_back(order) && books.reader.payment(&order.id).await?.is_none() {
        Currency::check(&books.reader, &records, &record).await.context("nothing was sent")?;
    }
    Ok((records, record))
}

/// Notes what the chain does not show of a payout.
fn describe(
    record: &Record,
    Comparison { counts: [new, changed], shared, unseen, .. }: &Comparison,
    notes: &mut Notes,
) {
    let Instruction { payer: Account { name, number, .. }, currency, day, .. } =
        &record.header().instruction;
    notes.add("payer", format!("{name:?}, {number}")).add("currency", &**currency);
    notes.add("date", day.as_deref().unwrap_or("that of the proposal"));
    notes.add("new", *new).add("changed", *changed);
    if *shared > 0 {
        notes.add("shared", *shared);
        notes.text.add("", "so many members have an account that another has too: check them");
    }
    if !unseen.is_empty() {
        let words =
            format!("the records of {unseen:?} are not here, so their accounts may count as new");
        notes.add("warning", words);
    }
}

fn add_row(table: &mut Stream<'_>, entry: &Entry, comparison: &Comparison) -> anyhow::Result<()> {
    let texts =
        entry.account.as_ref().map_or(["coins", "", "", ""], |Account { name, number, bank }| {
            let novelty = match comparison.novelty(entry.number) {
                Novelty::New => "new",
                Novelty::Changed => "changed",
                Novelty::Known => "known",
            };
            [novelty, name, number, bank]
        });
    let [novelty, name, number, bank] = texts.map(Cell::Text);
    table.add(&[Cell::Text(&entry.id), Cell::Money(entry.paid), novelty, name, number, bank])
}

async fn report_dry_run(
    books: &Books,
    (payout, record): (&Payout, &Record),
    records: &Records,
    global: &Global,
) -> anyhow::Result<()> {
    let (plan, decimals) = (payout.plan(books.params.first_run_units())?, books.params.decimals);
    let (comparison, mut notes) =
        (Comparison::of(&books.reader, records, record).await?, Notes::default());
    let bank = plan.order().kind.bank().unwrap_or_default();
    notes.add("bank_rows", bank.rows).add_money("by_bank", bank.total, decimals);
    describe(record, &comparison, &mut notes);
    if let Some(warning) = super::slips::warning(books, plan.order()).await? {
        notes.add("warning", warning);
    }
    let obstacle =
        pay::shortfall(books, &Ahead::read(&books.reader).await?, plan.order()).map(|it| it.1);
    notes.json.insert("obstacles".into(), Vec::from_iter(obstacle.clone()).into());
    let mut table = Stream::new(&HEADINGS, decimals, global);
    let printed = record.entries().try_for_each(|entry| add_row(&mut table, &entry?, &comparison));
    table.finish(printed.map(|()| notes), global)?;
    obstacle.map_or(Ok(()), |why| bail!("it would not happen: {why}"))
}

/// Prints the rows that a proposed `order` would pay in coins, as the fund has them, and then the bank's.
pub(super) async fn print_to_pay(
    books: &Books,
    order: &Order,
    mut notes: Notes,
    global: &Global,
) -> anyhow::Result<()> {
    let (records, record) = verified(books, order, global).await?;
    let comparison = Comparison::of(&books.reader, &records, &record).await?;
    describe(&record, &comparison, &mut notes);
    let mut table = Stream::new(&HEADINGS, books.params.decimals, global);
    let in_coins = |row: Row| match row.is_by_bank() {
        true => Ok(()),
        false => add_row(&mut table, &row.into(), &comparison),
    };
    let printed = books.reader.each_row(order, false, in_coins).await.and_then(|()| {
        let mut by_bank =
            record.entries().filter(|it| !it.as_ref().is_ok_and(|it| it.account.is_none()));
        by_bank.try_for_each(|entry| add_row(&mut table, &entry?, &comparison))
    });
    table.finish(printed.map(|()| notes), global)
}

/// The bank's part of an order, after a comma.
pub(super) fn in_words(kind: PaymentKind, decimals: u8) -> String {
    let PaymentKind::Banked(Banked { bank, is_put_back, due, .. }) = kind else {
        return String::new();
    };
    let restored = match due {
        Due::PutBack { began_ms, .. } => {
            &format!(", PUT BACK after a restore, as of {}", show::time(Timestamp(began_ms)))
        }
        _ if is_put_back => ", PUT BACK after a restore",
        _ => "",
    };
    match bank.rows {
        0 => String::new(),
        rows => {
            format!(", {} of it by bank to {rows} members{restored}", bank.total.to_coins(decimals))
        }
    }
}

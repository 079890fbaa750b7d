//! `bank export`: closes a bank run, and writes its file.
//!
//! A file is written only from a run that is final. Before that a member could still cancel, or another run
//! take the same cash-outs, and the bank would pay them all the same.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::Level;
use marrowgate_treasury::bank::UNFINISHED;
use marrowgate_treasury::pain001::{BankAccount, BankFile, Version};
use marrowgate_treasury::runs::{Instruction, Past, Reclosing, Record, folder_of};
use marrowgate_treasury::sheet::bank_details;
use marrowgate_treasury::{
    Ahead, BankRun, CashOut, CashOutStage, IdSet, Order, Payee, PaymentKind, Reader, Traced,
    Treasury, is_put_back,
};
use marrowgate_types::{Call, Timestamp};

use super::bank_doubts::Evidence;
use super::bank_lost;
use super::bank_payees::{self, Code, NewPayees};
use super::desk::{Desk, SendArgs, await_what_was_read};
use super::in_line::await_members_calls;
use super::notes::Notes;
use super::{cash_out, table_file};
use crate::{Global, show};

/// Banks limit the size of a file. The rest wait for the next run.
const MOST_PER_RUN: usize = 100_000;
/// No time zone is further behind.
const MOST_BEHIND_UTC: Duration = Duration::from_hours(12);
/// Banks take no order further ahead.
const MOST_AHEAD: Duration = Duration::from_hours(366 * 24);
pub(super) const NAMED_IN_ERRORS: usize = 20;
const CANCELS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    send: SendArgs,
    /// The members' bank details, as CSV or .xlsx with the columns member, name, iban and optionally
    /// bic. They stay on this machine
    details: PathBuf,
    /// A name for this run, such as 2027-05. The same name writes the same payments again
    #[arg(long, value_name = "NAME")]
    id: String,
    /// The file to write, which must not exist
    #[arg(long, value_name = "FILE", required_unless_present = "dry_run")]
    out: Option<PathBuf>,
    /// The cooperative's name, as its bank has it
    #[arg(long, value_name = "NAME")]
    payer: String,
    /// The cooperative's account, from which the bank pays
    #[arg(long)]
    iban: String,
    /// The code of its bank
    #[arg(long)]
    bic: Option<String>,
    #[command(flatten)]
    address: PostalAddress,
    /// You have checked each account that is new or has changed. --dry-run lists them, with the code
    #[arg(long, value_name = "CODE")]
    new_payees: Option<Code>,
    /// The day on which the bank should pay, such as 2027-05-31 [default: that of the run]
    #[arg(long, value_name = "DAY", value_parser = parse_day)]
    date: Option<String>,
    /// Write the older pain.001.001.03 [default: pain.001.001.09]
    #[arg(long)]
    version_3: bool,
    /// Give back the coins of members who have no bank details [default: refuse, and name them]
    #[arg(long)]
    cancel_missing: bool,
    /// The ids that the register has never had are not those of renumbered members [default: refuse, if some member has no row]
    #[arg(long)]
    ignore_unknown_ids: bool,
    /// After a restore, if the command cannot tell: these cash-outs are ones that the lost run has paid
    #[arg(long, value_name = "REFERENCES", value_delimiter = ',')]
    paid: Vec<String>,
    /// The same for those that it has not paid
    #[arg(long, value_name = "REFERENCES", value_delimiter = ',')]
    unpaid: Vec<String>,
    /// Send and write nothing. Check the details, and print the payments
    #[arg(long)]
    dry_run: bool,
    /// The heading of the column of ids, if it is not "member"
    #[arg(long, value_name = "HEADING")]
    member_column: Option<String>,
    /// The heading of the column of account holders, if it is not "name"
    #[arg(long, value_name = "HEADING")]
    name_column: Option<String>,
    /// The heading of the column of accounts, if it is not "iban"
    #[arg(long, value_name = "HEADING")]
    iban_column: Option<String>,
    /// The heading of the column of banks, if it is not "bic"
    #[arg(long, value_name = "HEADING")]
    bic_column: Option<String>,
    /// The worksheet to read, if several have the columns
    #[arg(long, value_name = "NAME")]
    worksheet: Option<String>,
}

/// The payer's, for a file of any kind of payments.
#[derive(clap::Args)]
pub(super) struct PostalAddress {
    /// The cooperative's street and number. SEPA needs its address for an account outside the EEA
    #[arg(long, requires_all = ["postcode", "town", "country"])]
    street: Option<String>,
    /// Its postcode
    #[arg(long, requires = "street")]
    postcode: Option<String>,
    /// Its town
    #[arg(long, requires = "street")]
    town: Option<String>,
    /// Its country, such as DE
    #[arg(long, requires = "street", value_name = "CODE")]
    country: Option<String>,
}

impl PostalAddress {
    pub(super) fn parts(&self) -> Option<[&str; 4]> {
        let parts = [&self.street, &self.postcode, &self.town, &self.country];
        self.street.as_ref().map(|_| parts.map(|it| it.as_deref().unwrap_or_default()))
    }
}

/// Stops unless a bank would take an order for this `day`.
pub(super) fn require_near(day: &str) -> anyhow::Result<()> {
    let earliest = humantime::format_rfc3339(SystemTime::now() - MOST_BEHIND_UTC);
    ensure!(*day >= earliest.to_string()[..day.len()], "nothing was sent: {day} has passed");
    let latest = humantime::format_rfc3339(SystemTime::now() + MOST_AHEAD);
    ensure!(*day <= *latest.to_string(), "nothing was sent: {day} is over a year ahead");
    Ok(())
}

pub(super) fn parse_day(text: &str) -> Result<String, &'static str> {
    let midnight = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
    midnight.map(|_| text.into()).map_err(|_| "give a day, such as 2027-05-31")
}

/// Cash-outs that are not cancelled.
#[derive(Default)]
struct Matched {
    payments: Vec<(CashOut, BankAccount)>,
    missing: Vec<Traced>,
    /// The numbers of the payments whose row names them by their reference.
    named: HashSet<u64>,
}

impl Export {
    fn payer(&self) -> anyhow::Result<BankAccount> {
        BankAccount::new(&self.payer, &self.iban, self.bic.as_deref().unwrap_or_default())
            .context("nothing was sent, because of --payer, --iban or --bic")
    }

    fn instruction(&self) -> anyhow::Result<Instruction> {
        Ok(Instruction {
            payer: self.payer()?.parts().map(String::from),
            day: self.date.clone(),
            address: self.address.parts().map(|it| it.map(String::from)),
        })
    }

    async fn past(&self, desk: &Desk<'_>) -> anyhow::Result<Past> {
        let mut verdicts = HashMap::new();
        for (references, is_paid) in [(&self.paid, true), (&self.unpaid, false)] {
            for reference in references {
                let other =
                    verdicts.insert(cash_out::number_of(desk.treasury, reference)?, is_paid);
                ensure!(
                    other != Some(!is_paid),
                    "nothing was sent: {reference} is both --paid and --unpaid"
                );
            }
        }
        let chain = (&desk.books.reader, desk.books.params.decimals);
        Past::read(chain, &self.details, &verdicts, |ids| self.accounts_of(ids)).await
    }

    fn headings(&self) -> [Option<&str>; 4] {
        [&self.member_column, &self.name_column, &self.iban_column, &self.bic_column]
            .map(Option::as_deref)
    }

    fn accounts_of(&self, wanted: &HashSet<&str>) -> anyhow::Result<HashMap<String, BankAccount>> {
        table_file::read(&self.details, self.worksheet.as_deref(), |source| {
            bank_details::read(source, self.headings(), wanted)
        })
    }

    /// Fails if the details may number the members otherwise than the register does. A row that names a
    /// cash-out by its reference says who is meant, but its account must be confirmed like any other.
    async fn check_numbering(
        &self,
        desk: &Desk<'_>,
        past: &Past,
        matched: &Matched,
    ) -> anyhow::Result<NewPayees> {
        let by_id = Vec::from_iter(
            matched.payments.iter().filter(|it| !matched.named.contains(&it.0.number)),
        );
        let waiting = Vec::from_iter(by_id.iter().map(|it| &it.0));
        let evidence = Evidence::read(&desk.books.reader, past, &waiting).await;
        let evidence = evidence.context("nothing was sent")?;
        let doubts = evidence.doubts(&by_id, |ids| self.accounts_of(ids))?;
        let shown = doubts.iter().take(NAMED_IN_ERRORS).map(|(it, why)| {
            format!(
                "\n  member {:?} at {} ({}): {why}",
                it.member,
                it.address,
                desk.treasury.bank_reference(it.number)
            )
        });
        ensure!(
            doubts.is_empty(),
            "nothing was sent: {} may have someone else's account for {} of the cash-outs. Make sure whose \
             each is, and give it a row with its reference in place of the id:{}",
            self.details.display(),
            doubts.len(),
            String::from_iter(shown)
        );
        if !(self.ignore_unknown_ids || by_id.is_empty()) {
            self.check_ids(&desk.books.reader).await?;
        }
        Ok(evidence.new_payees(&matched.payments))
    }

    /// Fails if the details have new ids and lack present ones, as they do once the numbers have shifted.
    async fn check_ids(&self, reader: &Reader) -> anyhow::Result<()> {
        let (mut present, mut listed, mut others) =
            (IdSet::default(), IdSet::default(), Vec::new());
        reader.each_member(|member| present.insert(&member.id), |_, _| ()).await?;
        table_file::read(&self.details, self.worksheet.as_deref(), |source| {
            bank_details::each_id(source, self.headings(), |id| {
                if present.contains(&id) {
                    listed.insert(&id);
                } else if reader.treasury().cash_out_number(&id).is_none() {
                    others.push(id);
                }
            })
        })?;
        let (others, lacking) =
            (Vec::from_iter(others.iter().map(String::as_str)), present.count() - listed.count());
        let mut payees = others.iter().zip(reader.each_payee(&others).await?);
        match payees.find(|it| it.1 == Payee::Unknown && lacking > 0) {
            None => Ok(()),
            Some((id, _)) => bail!(
                "nothing was sent: {} has ids that the register has never had, such as {id:?}, and lacks \
                 {lacking} of its members. If you have renumbered the members, change the register first. If \
                 no id has passed to another person, add --ignore-unknown-ids",
                self.details.display()
            ),
        }
    }

    /// A row names a cash-out by its reference, or else its member by an id that can mean nobody else.
    fn with_details(&self, desk: &Desk<'_>, mut all: Vec<Traced>) -> anyhow::Result<Matched> {
        all.retain(|(it, _)| it.stage != CashOutStage::Cancelled);
        let references =
            Vec::from_iter(all.iter().map(|it| desk.treasury.bank_reference(it.0.number)));
        let ids = all.iter().filter_map(|(_, id)| id.as_deref());
        let wanted = HashSet::from_iter(ids.chain(references.iter().map(String::as_str)));
        let accounts = self.accounts_of(&wanted)?;
        let mut matched = Matched::default();
        for ((cash_out, id), reference) in all.into_iter().zip(&references) {
            matched.named.extend(accounts.get(reference).map(|_| cash_out.number));
            match accounts.get(reference).or_else(|| accounts.get(id.as_ref()?)) {
                Some(account) => matched.payments.push((cash_out, account.clone())),
                None => matched.missing.push((cash_out, id)),
            }
        }
        if !matched.missing.is_empty() {
            table_file::read(&self.details, self.worksheet.as_deref(), |source| {
                bank_details::require_legible_ids(source, self.headings())
            })?;
        }
        Ok(matched)
    }

    fn lacks(&self, desk: &Desk<'_>, missing: &[Traced]) -> String {
        let names = missing.iter().take(NAMED_IN_ERRORS).map(|(it, id)| {
            let reference = desk.treasury.bank_reference(it.number);
            match id {
                Some(id) => format!("member {id:?} ({reference})"),
                None => {
                    format!("whoever asked as {:?} from {} ({reference})", it.member, it.address)
                }
            }
        });
        let (file, names) = (self.details.display(), Vec::from_iter(names).join(", "));
        let advice = match missing.iter().any(|(_, id)| id.is_none()) {
            true => {
                ". An id that has changed, or that two members have had but for zeros or case, \
                may mean someone else in your file. So may one whose address was in another's row. `treasury statement` \
                shows whose an address is. Give them a row with the reference in place of the id"
            }
            false => "",
        };
        format!("{file} has no account for {} of the cash-outs: {names}{advice}", missing.len())
    }

    fn file<'a>(
        &'a self,
        desk: &Desk<'_>,
        (run, key, payer): (&'a BankRun, String, &'a BankAccount),
        payments: &'a [(CashOut, BankAccount)],
    ) -> BankFile<'a> {
        let version = if self.version_3 { Version::Third } else { Version::Ninth };
        let (treasury, decimals) = (desk.treasury, desk.books.params.decimals);
        BankFile {
            version,
            treasury,
            run,
            key,
            is_one_batch: false,
            keeps_letters: false,
            day: self.date.as_deref(),
            payer,
            address: self.address.parts(),
            payments,
            decimals,
        }
    }

    /// The run with this name and its cash-outs, if it has been closed and not lost since.
    async fn closed(&self, reader: &Reader) -> anyhow::Result<Option<(BankRun, Matched)>> {
        let mut runs = reader.bank_runs().await?.into_iter();
        let Some(run) = runs.find(|it| it.id.eq_ignore_ascii_case(&self.id) && !is_put_back(it))
        else {
            return Ok(None);
        };
        let all = reader.many_cash_outs(Some(run.first - 1), run.last - run.first + 1).await?;
        let (record, mut matched) = (Record::load(&self.details, &run)?, Matched::default());
        record.require(&self.instruction()?)?;
        for (cash_out, _) in all.into_iter().filter(|it| it.0.stage != CashOutStage::Cancelled) {
            let marks = record.marks(cash_out.number);
            ensure!(
                marks.is_none_or(|it| (it.address, it.amount) == (cash_out.address, cash_out.amount)),
                "cash-out {} is not the one of this run's record, so no file can pay it: credit it again with \
                 `bank return`",
                cash_out.number
            );
            let payee = record.payee(cash_out.number)?;
            matched.payments.push((cash_out, payee));
        }
        Ok(Some((run, matched)))
    }

    /// The run that these `waiting` cash-outs would make, from the number `first` on.
    fn next(
        &self,
        desk: &Desk<'_>,
        first: u64,
        waiting: Vec<Traced>,
    ) -> anyhow::Result<(BankRun, Matched)> {
        self.date.iter().try_for_each(|day| require_near(day))?;
        let last = waiting.last().map_or(0, |it| it.0.number);
        let matched = self.with_details(desk, waiting)?;
        let doubtful = Vec::from_iter(matched.missing.iter().filter(|it| it.1.is_none()).cloned());
        ensure!(doubtful.is_empty(), "nothing was sent: {}", self.lacks(desk, &doubtful));
        // If nobody has details, the file is more likely the wrong one.
        ensure!(
            matched.missing.is_empty() || (self.cancel_missing && !matched.payments.is_empty()),
            "nothing was sent: {}. Add them, or give their coins back: each with `treasury cash-out \
             --cancel`, or with --cancel-missing if others can be paid",
            self.lacks(desk, &matched.missing)
        );
        ensure!(!matched.payments.is_empty(), "nothing was sent: no cash-out is waiting");
        Ok((BankRun { id: self.id.clone(), first, last, seal: [0; 32], time_ms: 0 }, matched))
    }
}

/// Ends the cash-outs before the first that is in another currency, and returns that currency.
fn keep_one_currency(waiting: &mut Vec<Traced>) -> Option<String> {
    let end = waiting.iter().position(|(it, _)| it.currency != waiting[0].0.currency)?;
    waiting.drain(end..).next().map(|(it, _)| it.currency)
}

/// Takes from each cash-out an id that may mean another member too.
async fn forget_shared_ids(reader: &Reader, waiting: &mut [Traced]) -> anyhow::Result<()> {
    let ids = || waiting.iter().filter_map(|(_, id)| id.as_deref());
    let twins = reader.twins(ids(), |_, _| ()).await?;
    let reused = reader.reused_ids(ids()).await?;
    for (_, id) in waiting {
        id.take_if(|id| twins.contains_key(id) || reused.contains_key(id));
    }
    Ok(())
}

pub(super) async fn run(args: Export, global: &Global) -> anyhow::Result<()> {
    let payer = args.payer()?;
    let desk = args.send.open(global).await?;
    let awaits_final = !desk.session.is_hasty() && desk.session.wait().level == Level::Final;
    ensure!(awaits_final, "nothing was sent: a bank's file must be final, so leave out --wait");
    if !args.dry_run {
        await_members_calls(&desk.books, &args.send.wait).await?;
    }
    // Read first, so that a run of this name which is closed meanwhile makes this one fail.
    let (first, mut waiting) = desk.books.reader.waiting_cash_outs(MOST_PER_RUN).await?;
    let seen = args.new_payees.as_ref().map_or(u64::MAX, |code| code.last);
    let unseen = waiting.extract_if(.., |it| it.0.number > seen).count();
    let next_currency = keep_one_currency(&mut waiting);
    let past = args.past(&desk).await?;
    bank_lost::require_sure(&past, &desk.books)?;
    let reclosing = past.reclosing(desk.treasury, &args.id)?;
    if !reclosing.runs.is_empty() {
        return put_back(&args, &desk, past, reclosing).await;
    }
    let earlier = args.closed(&desk.books.reader).await?;
    let mut is_new = earlier.is_none();
    if is_new && past.has_lost(&args.id) {
        return put_back(&args, &desk, past, reclosing).await;
    }
    past.require_whole(&args.id, earlier.as_ref().map(|it| &it.0))?;
    if is_new {
        past.require_written(&args.details)?;
    }
    ensure!(
        !is_new || unseen == 0 || !waiting.is_empty(),
        "nothing was sent: the code of --new-payees is older than every cash-out that waits"
    );
    forget_shared_ids(&desk.books.reader, &mut waiting).await?;
    let (mut run, matched) = earlier.map_or_else(|| args.next(&desk, first, waiting), Ok)?;
    let (mut file, mut new_payees) =
        (args.file(&desk, (&run, String::new(), &payer), &matched.payments), NewPayees::default());
    if is_new {
        new_payees = args.check_numbering(&desk, &past, &matched).await?;
        file.check().context("nothing was sent")?;
    } else {
        file.keeps_letters = !Record::load(&args.details, &run)?.spells_all();
    }
    let seen = args.new_payees.as_ref().map_or(run.last, |code| code.last);
    file.write(io::sink()).context("nothing was sent")?;
    let mut notes = Notes::default();
    notes.add("run", &*run.id).add("without_details", matched.missing.len());
    add_cancels(&args, &desk, matched.missing.iter().map(|it| &it.0), &mut notes);
    bank_lost::describe_lost(&past, &desk.books, &args.id, &mut notes).await?;
    bank_lost::mention_losses(&past, &mut notes);
    if let Some(currency) = next_currency.filter(|_| is_new) {
        notes.add(
            "still_waiting",
            format!("cash-outs in {currency}: export them with another --id"),
        );
    } else if is_new && unseen > 0 {
        notes.add("still_waiting", format!("{unseen} cash-outs that are newer than your code"));
    }
    let Some(path) = args.out.as_ref().filter(|_| !args.dry_run) else {
        let all = Vec::from_iter(matched.payments.iter().map(|(it, _)| it.clone()));
        cash_out::describe(&desk.books, &all, &past.runs, &mut notes);
        add_payees(&file, &past.runs, &mut notes);
        new_payees.describe(&file, seen, &mut notes);
        return add_sums(&file, &mut notes).print(global);
    };
    ensure!(!path.try_exists()?, "nothing was sent: {} exists already", path.display());
    // Tries the folder while nothing has been sent.
    tempfile::tempfile_in(folder_of(path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    if is_new {
        let closing = async {
            check_closing(&desk, &run).await?;
            new_payees.require_confirmed(seen, args.new_payees.as_ref())?;
            let reuses_numbers = run.first <= past.last_filed();
            let stored = past.as_stored(&matched.payments);
            Record::save(
                &args.details,
                desk.treasury.fund,
                &mut run,
                reuses_numbers,
                args.instruction()?,
                &stored.context(
                    "nothing was sent: the cash-outs have just changed, so run this again",
                )?,
            )?;
            close(&desk, std::slice::from_ref(&run), matched.missing.iter().map(|it| &it.0)).await
        };
        if let Err(error) = closing.await {
            // An earlier command with this name may have got there first.
            let Ok(Some(_)) = args.closed(&desk.books.reader).await else { return Err(error) };
            is_new = false;
        }
    }
    let written = write_final(&args, &desk, path, &mut notes).await;
    let time = written.context("no file was written, but the run stays closed under its --id")?;
    notes.json.insert("closed_before".into(), (!is_new).into());
    if !is_new {
        let warning = "If the bank has had its file, do NOT send this one: it has the same payments to the \
            same accounts, whatever your bank details say now";
        notes.text.add("warning", format_args!("this run was closed at {time}. {warning}"));
    }
    notes.print(global)
}

/// Writes the file of the closed run from its record, once that run is final. Returns when it was closed.
async fn write_final(
    args: &Export,
    desk: &Desk<'_>,
    path: &Path,
    notes: &mut Notes,
) -> anyhow::Result<String> {
    let ((run, payments), payer) = (read_final(args, desk).await?, args.payer()?);
    let record = Record::load(&args.details, &run)?;
    let mut file = args.file(desk, (&run, record.key(&run), &payer), &payments);
    (file.is_one_batch, file.keeps_letters) = (record.treasury().is_none(), !record.spells_all());
    save(&file, path).with_context(|| format!("cannot write {}", path.display()))?;
    if let Err(error) = Record::remove_draft(&args.details, &run) {
        eprintln!("the file is written, but the draft of its record could not be removed: {error}");
    }
    add_sums(&file, notes).add("file", path.to_string_lossy());
    Ok(show::time(Timestamp(run.time_ms)).to_string())
}

/// The file appears whole or not at all.
fn save(file: &BankFile<'_>, path: &Path) -> io::Result<()> {
    let draft = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(folder_of(path))?;
    let mut out = BufWriter::new(draft);
    file.write(&mut out)?;
    let draft = out.into_inner()?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path)?;
    File::open(folder_of(path))?.sync_all()
}

fn add_sums<'a>(file: &BankFile<'_>, notes: &'a mut Notes) -> &'a mut Notes {
    notes.add("payments", file.payments.len()).add_money("total", file.total(), file.decimals);
    notes.add("currency", file.payments.first().map_or("", |(it, _)| &it.currency))
}

fn add_payees(file: &BankFile<'_>, runs: &[BankRun], notes: &mut Notes) {
    let mut in_json = Vec::new();
    notes.add("payer", file.written_payer());
    for payment @ (cash_out, account) in file.payments {
        let written = file.written_name(payment);
        let (reference, [name, iban, _]) =
            (file.treasury.reference_of(runs, cash_out), account.parts());
        notes.text.add(
            "payee",
            format_args!("{reference}: {}", bank_payees::in_words(account, &written)),
        );
        in_json.push(serde_json::json!({ "reference": reference, "name": name, "written_name": written, "iban": iban }));
    }
    notes.json.insert("payees".into(), in_json.into());
}

fn add_cancels<'a>(
    args: &Export,
    desk: &Desk<'_>,
    all: impl Iterator<Item = &'a CashOut>,
    notes: &mut Notes,
) {
    let name =
        |it: &CashOut| format!("{} of {:?}", desk.treasury.bank_reference(it.number), it.member);
    let cancels = Vec::from_iter(all.map(name));
    notes.text.add_each(if args.dry_run { "would cancel" } else { "cancelled" }, &cancels);
    notes.json.insert("cancels".into(), cancels.into());
}

/// Closes again what waits of a run that the chain has lost. It writes no file, since the bank has had that.
async fn put_back(
    args: &Export,
    desk: &Desk<'_>,
    mut past: Past,
    Reclosing { mut to_cancel, runs }: Reclosing,
) -> anyhow::Result<()> {
    let first = runs.first().filter(|_| !args.dry_run);
    if let Some(first) = first {
        check_closing(desk, first).await?;
        close(desk, &runs, to_cancel.iter()).await?;
        // A member's cancel may have been ahead of the closing in the fund's line.
        past = args.past(desk).await?;
        // So may requests of this run, which waited when the backup was made.
        if let Ok(more) = past.reclosing(desk.treasury, &args.id)
            && !more.runs.is_empty()
        {
            close(desk, &more.runs, more.to_cancel.iter()).await?;
            to_cancel.extend(more.to_cancel);
            past = args.past(desk).await?;
        }
    }
    await_what_was_read(&desk.session, desk.books.client.height()).await?;
    let mut notes = Notes::default();
    notes.add("run", &*args.id).add("put_back", first.is_some());
    bank_lost::describe_lost(&past, &desk.books, &args.id, &mut notes).await?;
    add_cancels(args, desk, to_cancel.iter(), &mut notes);
    notes.text.add("file", "none was written, since the bank has had it");
    notes.print(desk.global)
}

fn closing(desk: &Desk<'_>, run: &BankRun) -> Call {
    desk.treasury.close_bank_run(&run.id, run.first, run.last, run.seal)
}

async fn check_closing(desk: &Desk<'_>, run: &BankRun) -> anyhow::Result<()> {
    let refusal = desk.refusal_of(closing(desk, run)).await?;
    refusal.map_or(Ok(()), |why| bail!("nothing was sent: {}", show::printable(&why)))
}

async fn close(
    desk: &Desk<'_>,
    runs: &[BankRun],
    to_cancel: impl Iterator<Item = &CashOut>,
) -> anyhow::Result<()> {
    let confirm = async |call: Call| match desk.confirm(call).await?.failure {
        Some(failure) => bail!("no file was written: {}", show::printable(&failure.to_string())),
        None => Ok(()),
    };
    let is_held = runs.iter().all(is_put_back) && desk.books.reader.hold().await?.is_some();
    let cancel = if is_held { Treasury::cancel_unpaid } else { Treasury::cancel_cash_out };
    let cancels = to_cancel.map(|it| confirm(cancel(&desk.treasury, it.number)));
    stream::iter(cancels).buffer_unordered(CANCELS_AT_ONCE).try_collect::<()>().await?;
    for run in runs {
        confirm(closing(desk, run)).await?;
    }
    Ok(())
}

/// The final run and its payments. Its record then has its lasting name.
async fn read_final(
    args: &Export,
    desk: &Desk<'_>,
) -> anyhow::Result<(BankRun, Vec<(CashOut, BankAccount)>)> {
    await_what_was_read(&desk.session, desk.books.client.height()).await?;
    let settled = Reader::new(&desk.books.client.at(Level::Final), desk.treasury);
    let (run, matched) = args.closed(&settled).await?.context("the run is not final yet")?;
    ensure!(!matched.payments.is_empty(), "all its cash-outs were cancelled just before it closed");
    if let Some((it, _)) =
        matched.payments.iter().find(|(it, _)| it.stage == CashOutStage::Returned)
    {
        let reference = desk.treasury.bank_reference(it.number);
        bail!("{reference} has been credited again, so this run must not go to the bank any more");
    }
    require_no_credit(desk, &run).await?;
    Record::keep(&args.details, &run, &matched.payments)?;
    Ok((run, matched.payments))
}

/// Fails if a cash-out of `run` is being credited again, at any stage from its proposal on.
async fn require_no_credit(desk: &Desk<'_>, run: &BankRun) -> anyhow::Result<()> {
    let reader = &desk.books.reader;
    // Read first, so that a credit which lands meanwhile is not missed.
    let ahead = Ahead::read(reader).await?;
    let paid = reader.payments().await?.into_iter().map(|it| it.payment);
    let paid = paid.filter(|it| it.time_ms >= run.time_ms).map(|it| it.order);
    let open = ahead.pending().chain(ahead.payments.iter().map(|it| &it.0)).cloned();
    for Order { id, kind, .. } in open.chain(paid) {
        if let PaymentKind::Returns { hash, .. } = kind
            && let Some(it) = reader
                .returns(hash)
                .await?
                .iter()
                .find(|it| (run.first..=run.last).contains(&it.number))
        {
            bail!(
                "{} is being credited again as {id:?}, so this run must not go to the bank. If that is a mistake, \
                 revoke it",
                desk.treasury.bank_reference(it.number)
            );
        }
    }
    Ok(())
}

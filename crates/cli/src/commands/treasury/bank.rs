//! `bank`: its commands, and the treasurer's side of cash-outs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::CallRequest;
use marrowgate_treasury::bank::Reference;
use marrowgate_treasury::{
    CashOut, CashOutStage, CashOutTerms, MAX_RETURNS, RegisterAction, check_new_name,
    currency_decimals, returns_order, run_of,
};
use marrowgate_types::{Amount, Timestamp};

use super::amend::{report_unchanged, stays};
use super::bank_export::{self, Export};
use super::bank_files;
use super::bank_return::{self, Return};
use super::books::{Books, ReadArgs};
use super::cash_out::{number_of, offer_in_words, stage_name};
use super::changes;
use super::desk::{Desk, SendArgs, await_what_was_read};
use super::in_line::Whose;
use super::notes::Notes;
use super::pay::{self, Asked, Title};
use super::stream::{Cell, Stream};
use super::undo::Wish;
use crate::{Global, show};

const HEADINGS: [&str; 7] = ["reference", "member", "amount", "currency", "time", "stage", "run"];

#[derive(clap::Args)]
pub(super) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Propose to let members cash out, at one unit of a currency for each coin
    Offer {
        #[command(flatten)]
        send: SendArgs,
        /// The currency's ISO 4217 code, such as EUR
        #[arg(long, value_name = "CODE")]
        currency: String,
        /// The least cash-out
        #[arg(long, value_name = "COINS", default_value = "0")]
        minimum: String,
    },
    /// Propose to take no new cash-outs
    Stop(SendArgs),
    /// Print every cash-out as CSV, with what has become of it
    List(ReadArgs),
    /// Write the cash-outs that wait as an ISO 20022 pain.001 file for your bank
    Export(Box<Export>),
    /// Write the files with which your bank pays its part of a dividend or a list
    Files(bank_files::Files),
    /// Credit members with payments that the bank has returned, or pay those again
    Return(Box<Return>),
    /// After a restore, pay a dividend or a list again whose files have been written
    PutBack(bank_files::PutBack),
    #[command(hide = true)]
    Assign {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Say that the bank will return no more of a run, so that the board may spend its coins
    Settle {
        #[command(flatten)]
        send: SendArgs,
        /// The name of the run
        #[arg(long, value_name = "NAME")]
        id: String,
    },
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.command {
        Command::Offer { send, currency, minimum } => {
            let currency = currency.to_uppercase();
            let decimals = currency_decimals(&currency).with_context(|| {
                format!("nothing was sent: no currency in use has the code {currency:?}. Give one such as EUR")
            })?;
            let desk = send.open(global).await?;
            let step =
                Amount(10u128.pow(desk.books.params.decimals.saturating_sub(decimals).into()));
            let minimum = desk.session.amount(&minimum)?;
            offer(&desk, Some(CashOutTerms { currency, step, minimum })).await
        }
        Command::Stop(send) => offer(&send.open(global).await?, None).await,
        Command::List(read) => {
            let books = read.open(global).await?;
            let mut table = Stream::new(&HEADINGS, books.params.decimals, global);
            let listed = list(&books, &mut table).await;
            table.finish(listed, global)
        }
        Command::Export(args) => bank_export::run(*args, global).await,
        Command::Assign { .. } => bail!(
            "nothing was sent: `bank assign` is gone, since a cash-out belongs to the address that paid it. \
             If its key is lost, say whose it was with `treasury rekey --lost`. If it is in the wrong row, \
             use `treasury correct`"
        ),
        Command::Settle { send, id } => settle(&send.open(global).await?, &id).await,
        Command::Files(args) => bank_files::files(args, global).await,
        Command::PutBack(args) => bank_files::put_back(args, global).await,
        Command::Return(ref args) if let Some(of) = &args.of => {
            bank_return::run(args, of, global).await
        }
        Command::Return(args) => {
            let is_of_payout =
                args.bank.is_given() || args.given.iter().any(|it| Reference::has_form(it));
            ensure!(
                !is_of_payout,
                "nothing was sent: name the dividend or the list of these payments with --of"
            );
            credit(
                &args.send.open_after(Whose::Officers, global).await?,
                &args.given,
                &args.id,
                &args.title,
            )
            .await
        }
    }
}

async fn offer(desk: &Desk<'_>, terms: Option<CashOutTerms>) -> anyhow::Result<()> {
    let present = async || desk.books.reader.cash_out_offer().await;
    if stays(desk, async || Ok(present().await?.0 == terms)).await? {
        return report_unchanged(desk, Wish::CashOutTerms).await;
    }
    let words = offer_in_words(&desk.books, terms.as_ref());
    let action = RegisterAction::OfferCashOuts { terms, after: present().await?.1 };
    changes::put(desk, &action, |notes| _ = notes.add("action", words)).await
}

async fn list(books: &Books, table: &mut Stream<'_>) -> anyhow::Result<Notes> {
    let (reader, mut sums, mut after) = (&books.reader, BTreeMap::<_, Amount>::new(), 0);
    let runs = reader.bank_runs().await?;
    while let page @ [_, ..] = &reader.cash_outs(Some(after)).await?[..] {
        let unsure = Vec::from_iter(page.iter().filter(|it| it.1.is_none()).map(|it| it.0.number));
        let owners = BTreeMap::from_iter(unsure.iter().zip(reader.cash_out_owners(&unsure).await?));
        for (CashOut { number, member, amount, currency, time_ms, stage, .. }, _) in page {
            let member =
                owners.get(number).map_or(&**member, |it| it.as_deref().unwrap_or("(in no row)"));
            let run = run_of(&runs, *number).filter(|_| *stage != CashOutStage::Cancelled);
            let (reference, run) = match run {
                Some(run) => (reader.treasury().reference_in(run, *number), &*run.id),
                None => (reader.treasury().bank_reference(number), ""),
            };
            table.add(&[
                Cell::Text(&reference),
                Cell::Text(member),
                Cell::Money(*amount),
                Cell::Text(currency),
                Cell::Text(&show::time(Timestamp(*time_ms)).to_string()),
                Cell::Text(stage_name(*stage)),
                Cell::Text(run),
            ])?;
            *sums.entry((stage_name(*stage), currency.clone())).or_default() += *amount;
            after = *number;
        }
    }
    let mut notes = Notes::default();
    let is_mixed = BTreeSet::from_iter(sums.keys().map(|(_, currency)| currency)).len() > 1;
    for of_stage in Vec::from_iter(sums).chunk_by(|one, other| one.0.0 == other.0.0) {
        let ((stage, _), sum) = of_stage[0];
        let each =
            of_stage.iter().map(|((_, currency), sum)| format!("{} {currency}", books.coins(*sum)));
        match is_mixed {
            true => notes.add(stage, Vec::from_iter(each).join(", ")),
            false => notes.add_money(stage, sum, books.params.decimals),
        };
    }
    Ok(notes)
}

async fn settle(desk: &Desk<'_>, id: &str) -> anyhow::Result<()> {
    let mut runs = desk.books.reader.bank_runs().await?;
    runs.retain(|it| it.id.eq_ignore_ascii_case(id));
    ensure!(!runs.is_empty(), "nothing was sent: no run is named {id:?}");
    let mut freed = Amount::ZERO;
    // A run that was put back may be in several parts.
    for run in runs {
        let call = desk.treasury.settle_bank_run(run.last, run.seal);
        let trial = CallRequest::new(&call.method, call.input.clone());
        let failure = desk.books.client.simulate(call.contract, &trial).await?.failure;
        ensure!(
            failure.is_none_or(|it| it.code != "no_such_method"),
            "nothing was sent: this treasury sets no run's coins aside until the chain has moved to rules 5"
        );
        let sent = desk.confirm(call).await?;
        sent.failure.map_or(Ok(()), |it| bail!("{}", show::printable(&it.to_string())))?;
        freed += borsh::from_slice(sent.output.as_deref().unwrap_or_default())?;
    }
    await_what_was_read(&desk.session, desk.books.client.height()).await?;
    let mut notes = Notes::default();
    notes
        .add("settled", id)
        .add_money("freed", freed, desk.books.params.decimals)
        .print(desk.global)
}

async fn credit(
    desk: &Desk<'_>,
    references: &[String],
    id: &str,
    title: &Title,
) -> anyhow::Result<()> {
    let (Desk { books, treasury, .. }, mut numbers) = (desk, BTreeMap::new());
    if let Err(why) = check_new_name(id) {
        bail!("nothing was sent: the id {why}. Put any other words in --title");
    }
    ensure!(
        references.len() <= MAX_RETURNS,
        "nothing was sent: give {MAX_RETURNS} at most at a time"
    );
    for reference in references {
        let number = treasury.number_in_file(reference);
        let number = number.map_or_else(|| number_of(*treasury, reference), Ok)?;
        let is_new = numbers.insert(number, reference).is_none();
        ensure!(is_new, "nothing was sent: {reference} is given twice");
    }
    let (mut returned, mut page) = (Vec::new(), BTreeMap::new());
    for &number in numbers.keys() {
        if !page.contains_key(&number) {
            let later = books.reader.cash_outs(Some(number.saturating_sub(1))).await?;
            page = later.into_iter().map(|(it, _)| (it.number, it)).collect();
        }
        let unknown =
            || format!("nothing was sent: no cash-out is {}", treasury.bank_reference(number));
        returned.push(page.remove(&number).with_context(unknown)?);
    }
    let runs = books.reader.bank_runs().await?;
    for (CashOut { number, member, amount, .. }, given) in returned.iter().zip(numbers.values()) {
        let Some(run) = run_of(&runs, *number) else { continue };
        let own = treasury.reference_in(run, *number);
        ensure!(
            own.eq_ignore_ascii_case(given),
            "nothing was sent: no run on this chain has {given}. If it is from a run that a restore has \
             lost, settle it with its member. The cash-out that has its number now is {own}: {} of \
             member {member:?}",
            books.coins(*amount)
        );
    }
    let order = returns_order(id, &returned);
    if books.reader.payment(id).await?.is_none() {
        for CashOut { number, stage, member, amount, .. } in &returned {
            let why = match stage {
                CashOutStage::Exported => continue,
                CashOutStage::Asked => &format!(
                    "is in no file for the bank, as far as this chain knows: it is a request that waits, for {} \
                     of member {member:?}. If the bank has returned a payment with that reference, a restore has \
                     lost its run. Export with that run's --id, which says whose it was",
                    books.coins(*amount)
                ),
                CashOutStage::Cancelled | CashOutStage::Returned => {
                    "has been credited again already"
                }
            };
            bail!("nothing was sent: {} {why}", treasury.bank_reference(number));
        }
        let failure = desk.confirm(treasury.note_returns(&returned)).await?.failure;
        failure.map_or(Ok(()), |it| bail!("{}", show::printable(&it.to_string())))?;
    }
    desk.pay(&order, pay::approval(books, &order, Asked::Anew(title)).await?).await
}

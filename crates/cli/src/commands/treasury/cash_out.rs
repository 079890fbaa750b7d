//! `cash-out`: a member's request, and how one is shown.

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::Level;
use marrowgate_treasury::{
    BankRun, CashOut, CashOutStage, CashOutTerms, Cause, Reader, Treasury, Who, sent,
};
use marrowgate_types::{Action, Address, Amount, Call, Timestamp};
use serde_json::json;

use super::books::Books;
use super::desk::SendArgs;
use super::in_line::{Whose, await_register};
use super::notes::Notes;
use crate::send::{NameArgs, Paid, WaitArgs};
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct Args {
    /// The treasury's address
    treasury: Address,
    /// How many of your coins
    #[arg(required_unless_present = "cancel")]
    amount: Option<String>,
    /// Give back the coins of a cash-out that has not gone to the bank. `treasury statement` shows its
    /// reference. An officer or a clerk can cancel anyone's
    #[arg(long, value_name = "REFERENCE", conflicts_with_all = ["amount", "id", "title"])]
    cancel: Option<String>,
    #[command(flatten)]
    name: NameArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(super) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let send = SendArgs::plain(args.treasury, args.wait);
    let desk = send.open(global).await?;
    let (books, treasury) = (&desk.books, desk.treasury);
    if let Some(reference) = args.cancel {
        let is_officer = async || {
            anyhow::Ok(
                books.reader.officers().await?.addresses.contains(&desk.session.signer.address()),
            )
        };
        // A member's own cancel never waits for the register, and a gateway shows no officers.
        if !books.client.has_met_gateway() && is_officer().await? {
            await_register(books, &send.wait, Whose::Officers).await?;
        }
        let call = treasury.cancel_cash_out(number_of(treasury, &reference)?);
        let describe = |(to, amount): (Address, Amount), notes: &mut Notes| {
            notes.add("cancelled", reference).add("to", to.to_string());
            notes.add_money("credited", amount, books.params.decimals);
        };
        return desk.send(call, describe).await;
    }
    let amount = desk.session.amount(&args.amount.unwrap_or_default())?;
    let check = async |_| {
        let terms = books.reader.cash_out_terms().await?;
        let terms = terms.context("nothing was sent: this treasury takes no cash-outs")?;
        let fits = amount >= terms.minimum.max(terms.step) && amount.0 % terms.step.0 == 0;
        ensure!(fits, "nothing was sent: it takes cash-outs {}", terms_in_words(books, &terms));
        let who = books.reader.identity(&Who::Address(desk.session.signer.address())).await?;
        let is_member = who.is_some_and(|it| it.left.is_none_or(|cause| cause == Cause::Left));
        ensure!(
            is_member,
            "nothing was sent: only a member can cash out, from their present address"
        );
        let (coins, currency) = (books.coins(amount), &terms.currency);
        eprintln!("asking for {coins} {currency} from the bank, for {coins} of your coins");
        Ok(Action::Call(treasury.cash_out(amount, currency)))
    };
    let words = format!("cash out {} at {}", books.coins(amount), treasury.fund);
    let in_any_currency = Call { input: Default::default(), ..treasury.cash_out(amount, "") };
    let terms = Action::Call(in_any_currency);
    let paid = desk.session.make_payment(args.name, words, terms, check).await?;
    require_standing(books, &paid).await?;
    desk.session.report_paid(paid).await?;
    eprintln!("`treasury statement` shows this cash-out, and whether it has gone to the bank");
    Ok(())
}

/// Fails if an earlier command made this request, and its coins have since gone back.
async fn require_standing(books: &Books, paid: &Paid) -> anyhow::Result<()> {
    let output = paid.info.output.as_deref().filter(|_| paid.sent_before);
    let Some(number) = output.and_then(|it| borsh::from_slice::<u64>(it).ok()) else {
        return Ok(());
    };
    // The request may have run only while this command waited for it.
    let client = books.client.at(Level::Confirmed);
    let reader = Reader::new(&client, books.reader.treasury());
    let found = if client.has_met_gateway() {
        reader.cash_outs_of(&Who::Address(paid.info.sender)).await?
    } else {
        reader.cash_outs(Some(number - 1)).await?.into_iter().map(|it| it.0).collect()
    };
    let fate = match found.iter().find(|it| it.number == number).map(|it| it.stage) {
        Some(CashOutStage::Cancelled) => "was cancelled",
        Some(CashOutStage::Returned) => "was returned by the bank",
        _ => return Ok(()),
    };
    bail!(
        "nothing was asked for: the cash-out named {:?}, which is {}, {fate}, and its coins have gone \
         back. To ask again, give --id and a new name",
        paid.name,
        books.reader.treasury().bank_reference(number)
    )
}

pub(super) fn number_of(treasury: Treasury, reference: &str) -> anyhow::Result<u64> {
    treasury.cash_out_number(reference).with_context(|| {
        let example = treasury.bank_reference(17);
        format!("nothing was sent: {reference:?} is no reference of this treasury, as {example} is")
    })
}

pub(super) fn terms_in_words(books: &Books, terms: &CashOutTerms) -> String {
    let (least, step) = (books.coins(terms.minimum.max(terms.step)), books.coins(terms.step));
    format!("in {}, of at least {least} and in multiples of {step}", terms.currency)
}

pub(super) fn offer_in_words(books: &Books, terms: Option<&CashOutTerms>) -> String {
    terms.map_or("take no new cash-outs".into(), |it| {
        format!("take cash-outs {}, at 1 {} for each coin", terms_in_words(books, it), it.currency)
    })
}

pub(super) fn stage_name(stage: CashOutStage) -> &'static str {
    match stage {
        CashOutStage::Asked => "asked",
        CashOutStage::Cancelled => "cancelled",
        CashOutStage::Exported => "exported",
        CashOutStage::Returned => "returned",
    }
}

/// Notes the requests from `address` that have taken their coins, and still wait for a payout to end.
pub(super) async fn describe_in_line(
    books: &Books,
    address: Address,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let (fund, mut in_json) = (books.reader.treasury().fund, Vec::new());
    let open = books.client.open_calls(address).await?.calls;
    for id in
        open.iter().filter(|it| it.contract == fund && it.method == "cash_out").map(|it| it.id)
    {
        let amount = sent(&books.client, id).await?.map(|(_, call)| call.value);
        let coins = amount.map_or("some coins".into(), |it| books.coins(it));
        notes.text.add(
            "cash-out",
            format_args!("{coins} in transaction {id}; waits for a payout to end"),
        );
        in_json.push(json!({ "transaction": id, "amount": amount }));
    }
    notes.json.insert("cash_outs_in_line".into(), in_json.into());
    Ok(())
}

/// Notes each request under the reference that the bank has for it, once it is in one of the `runs`.
pub(super) fn describe(books: &Books, all: &[CashOut], runs: &[BankRun], notes: &mut Notes) {
    let (treasury, mut in_json) = (books.reader.treasury(), Vec::new());
    for cash_out @ CashOut { member, amount, currency, time_ms, stage, .. } in all {
        let (reference, stage) = (treasury.reference_of(runs, cash_out), stage_name(*stage));
        let (coins, time) = (books.coins(*amount), show::time(Timestamp(*time_ms)));
        let words = format!("{reference}: {coins} {currency} for {member:?}, of {time}; {stage}");
        notes.text.add("cash-out", words);
        in_json.push(json!({
            "reference": reference, "member": member, "amount": amount, "currency": currency,
            "time_ms": time_ms, "stage": stage,
        }));
    }
    notes.json.insert("cash_outs".into(), in_json.into());
}

//! `dividend`, `grant` and `withdraw`.

use anyhow::{Context, bail, ensure};
use marrowgate_treasury::bank::Rows;
use marrowgate_treasury::{
    Ahead, Banked, Due, Fate, FundAction, HAS_NO_ADDRESS, List, MAX_BATCH_CHANGES, MAX_ID_BYTES,
    Order, Part, Payment, PaymentKind, ProposalId, Prospect, RecordDate, SharedIds, Terms, Who, on,
    strands, units, without_basis,
};
use marrowgate_types::{Address, Amount, Call, Hash, Params, TxId};

use super::bank_payout::{self, BankArgs, Proposing};
use super::books::Books;
use super::desk::SendArgs;
use super::in_line::{Whose, await_register, is_busy};
use super::notes::Notes;
use super::record_date::Named;
use super::trial::DryRun;
use super::{pot, record_date, rows, slips};
use crate::Global;
use crate::send::{parse_coins, parse_title};

const NOT_APPROVED: &str = "nothing was approved";
/// A payout that must wait prepays for following this many more members to new addresses.
const MOVES_IN_A_WAIT: u64 = 2 * MAX_BATCH_CHANGES as u64;

#[derive(clap::Args)]
pub(super) struct Dividend {
    #[command(flatten)]
    send: SendArgs,
    /// The coins to share. Each member's part is rounded down, and the remainder stays
    amount: String,
    /// A name for this dividend, such as 2027-Q1. No name is ever paid twice
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    id: Option<String>,
    /// Send nothing. Print each member's amount as CSV, the remainder, fee and time, and
    /// what would stop it
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    title: Title,
    /// Pay the members and shares of this record date [default: those of the first proposal]
    #[arg(long, value_name = "NAME")]
    record: Option<String>,
    /// Round each part down to a multiple of this, such as 0.01 [default: the base unit, or a cent with --bank]
    #[arg(long, value_name = "COINS")]
    round_to: Option<String>,
    /// Pay nothing to a member whose part is less than this. It stays in the treasury
    #[arg(long, value_name = "COINS")]
    minimum: Option<String>,
    /// Withhold this percentage of each part, such as 26.375. It goes into the pot `tax`
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent)]
    withhold: Option<u32>,
    /// An id in --bank that two members have had means the later of them [default: refuse, and name its line]
    #[arg(long, requires = "bank")]
    latest_holders: bool,
    #[command(flatten)]
    bank: BankArgs,
}

#[derive(clap::Args)]
pub(super) struct Title {
    /// Any words about the payment, for the officers, the members and the books. They are public
    #[arg(long, value_name = "TEXT", value_parser = parse_title)]
    title: Option<String>,
}

/// A percentage with four decimal places is a count of millionths.
const PERCENT_DECIMALS: u8 = 4;

pub(super) fn percent(ppm: u32) -> String {
    let digits = Amount(ppm.into()).to_coins(PERCENT_DECIMALS);
    format!("{}%", digits.trim_end_matches('0').trim_end_matches('.'))
}

pub(super) fn parse_percent(text: &str) -> Result<u32, &'static str> {
    let ppm = Amount::from_coins(text.trim_end_matches('%'), PERCENT_DECIMALS).ok();
    let ppm = ppm.and_then(|it| u32::try_from(it.0).ok()).filter(|&it| it < Terms::WHOLE_PPM);
    ppm.ok_or("give a percentage below 100, with a point and at most four decimal places")
}

#[derive(clap::Args)]
pub(super) struct Grant {
    #[command(flatten)]
    send: SendArgs,
    #[command(flatten)]
    title: Title,
    /// The coins that each member gets
    amount: String,
    /// A name for this grant. No name is ever paid twice
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    id: Option<String>,
    /// Send nothing. Print the total, fee and time, and what would stop it
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub(super) struct Withdraw {
    #[command(flatten)]
    send: SendArgs,
    /// Who receives the money
    address: Address,
    /// How much, in coins
    amount: String,
    /// Take the coins out of this pot: `tax`, `equity`, or the name of a payout by bank
    #[arg(long, value_name = "POT")]
    from: Option<String>,
    /// A name for this withdrawal. No name is ever paid twice [default: a new one]
    #[arg(long, value_name = "NAME")]
    id: Option<String>,
    #[command(flatten)]
    title: Title,
}

pub(super) async fn dividend(args: Dividend, global: &Global) -> anyhow::Result<()> {
    let Dividend {
        send,
        amount,
        id,
        dry_run,
        title,
        record,
        round_to,
        minimum,
        withhold,
        latest_holders,
        bank,
    } = args;
    let terms = |params: &Params, step| {
        let coins =
            |text: &Option<String>| text.as_ref().map(|it| parse_coins(it, params)).transpose();
        let terms = Terms {
            round_to: coins(&round_to)?.unwrap_or(step),
            minimum: coins(&minimum)?.unwrap_or_default(),
            withheld_ppm: withhold.unwrap_or(0),
        };
        ensure!(terms.are_sound(), "--round-to must be more than 0");
        Ok(terms)
    };
    if bank.is_given() {
        let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
        let (instruction, params) = (bank.instruction(&books, None, global).await?, &books.params);
        let (amount, terms) = (parse_coins(&amount, params)?, terms(params, instruction.step()?)?);
        let rows = match Named::find(&books, record.as_deref()).await? {
            Some(named) => Rows::DatedDividend(amount, terms, named.date.revision),
            None => Rows::Dividend(amount, terms),
        };
        let shared = if latest_holders { SharedIds::PayLatest } else { SharedIds::Refuse };
        let id = &id.unwrap_or_else(|| "x".repeat(MAX_ID_BYTES));
        let asked =
            Proposing { send: &send, id, title: &title, shared, is_dry: dry_run, list: None };
        return bank.propose(&books, (asked, rows), &instruction, global).await;
    }
    let kind = |params: &Params| terms(params, Terms::PLAIN.round_to).map(PaymentKind::dividend);
    pay_all(&send, (id, title, record), (kind, &amount), dry_run, global).await
}

pub(super) async fn grant(args: Grant, global: &Global) -> anyhow::Result<()> {
    let Grant { send, amount, id, dry_run, title } = args;
    pay_all(
        &send,
        (id, title, None),
        (|_: &Params| Ok(PaymentKind::Grant), &amount),
        dry_run,
        global,
    )
    .await
}

async fn pay_all(
    send: &SendArgs,
    (id, title, record): (Option<String>, Title, Option<String>),
    (kind, coins): (impl Fn(&Params) -> anyhow::Result<PaymentKind>, &str),
    is_dry: bool,
    global: &Global,
) -> anyhow::Result<()> {
    // No order, whatever its id, is larger than one with this.
    let id = id.unwrap_or_else(|| "x".repeat(MAX_ID_BYTES));
    let order = |params: &Params| {
        anyhow::Ok(Order { id, kind: kind(params)?, amount: parse_coins(coins, params)? })
    };
    if is_dry {
        let books = Books::confirmed(&send.wait.connect(global).await?, send.treasury).await?;
        let named = Named::find(&books, record.as_deref()).await?.map(|it| it.date);
        return dry_run(&books, (&order(&books.params)?, &title, named), send, global).await;
    }
    let desk = send.open_after(Whose::Officers, global).await?;
    let order = order(&desk.books.params)?;
    let approve = async || approval(&desk.books, &order, Asked::Anew(&title)).await;
    let Some(named) = Named::find(&desk.books, record.as_deref()).await? else {
        return desk.pay(&order, approve().await?).await;
    };
    let reader = &desk.books.reader;
    if let Some(paid) = reader.payment(&order.id).await?.filter(|it| it.order == order) {
        let is_same = reader.paid_rows(&order.id, None, 1).await?.revision == named.date.revision;
        ensure!(is_same, "nothing was sent: {:?} was paid by another record date", order.id);
        return desk.report_paid(paid).await;
    }
    let fixed = async || {
        Ok(Some(reader.prospect(&order).await?).filter(|it| it.is_fixed).map(|it| it.record))
    };
    let propose = desk.treasury.propose_dated(&order, title.title.as_deref(), &named.id);
    desk.pay(&order, named.approval(&desk, (propose, fixed), approve).await?).await
}

async fn dry_run(
    books: &Books,
    (order, title, named): (&Order, &Title, Option<RecordDate>),
    send: &SendArgs,
    global: &Global,
) -> anyhow::Result<()> {
    let call = approval(books, order, Asked::Anew(title)).await?;
    let sender = global.key.is_some().then(|| global.sender()).transpose()?;
    let first = first_proposal(books, order, &call, sender).await?;
    let mut run = DryRun::after(books, first, call, &send.call, global).await?;
    let (prospect, decimals) = (books.reader.prospect(order).await?, books.params.decimals);
    if let Some(record) = named.or(prospect.is_fixed.then_some(prospect.record)) {
        run.notes.add_record_date(record);
        if prospect.is_fixed && record.revision != prospect.record.revision {
            run.obstacles.push("this has been proposed with another record date".into());
        }
    }
    let ahead = Ahead::read(&books.reader).await?;
    if !ahead.is_balance_unknown {
        run.notes.add_money("balance", ahead.balance, decimals);
    }
    if let Some((other, call)) = ahead.like(order) {
        run.obstacles.push(taken_by(books, other, *call));
    } else if let Some((missing, words)) = shortfall(books, &ahead, order) {
        if !ahead.is_balance_unknown {
            run.notes.add_money("shortfall", missing, decimals);
        }
        run.obstacles.push(words);
    }
    run.obstacles.extend(super::losses::in_the_way(books, order, global).await);
    // The fund answers a repeat with the first result, and does not fail it.
    if books.reader.payment(&order.id).await?.is_some_and(|paid| paid.order == *order) {
        run.obstacles.push(format!("{:?} was already paid: use a new id to pay again", order.id));
    }
    if order.kind.terms().is_some() {
        let reader = named.map_or(books.reader.clone(), |it| books.reader.by_record_date(it));
        let dividend = reader.dry_run(order).await?;
        return run.report(|notes| rows::print(&dividend, notes, books, global));
    }
    run.notes.add("members", prospect.record.members).add_money(
        "paid",
        ahead.cost(order),
        decimals,
    );
    run.report(|notes| notes.print(global))
}

/// Waits for the board's changes of the register, if they may bear on where a payment of this `kind` goes.
pub(super) async fn await_payees(
    books: &Books,
    kind: PaymentKind,
    send: &SendArgs,
) -> anyhow::Result<()> {
    let is_to_members = match kind.recipient() {
        Some(to) => books.reader.identity(&Who::Address(to)).await?.is_some(),
        None => kind.credits_members(),
    };
    if is_to_members {
        await_register(books, &send.wait, Whose::Officers).await?;
    }
    Ok(())
}

/// Why the id of `order`, which `call` is paying, cannot be used again.
pub(super) fn taken_by(books: &Books, order: &Order, call: TxId) -> String {
    let order = summarise(order, books.params.decimals);
    format!("the {order} is under way, in transaction {call}: use a new id to pay again")
}

/// What the treasury will lack for `order` when its turn comes, also in words.
pub(super) fn shortfall(books: &Books, ahead: &Ahead, order: &Order) -> Option<(Amount, String)> {
    let missing = ahead.cost(order).saturating_sub(ahead.balance);
    let words = match ahead.payments.last() {
        _ if ahead.is_balance_unknown => {
            "it is unknown what the running grant will leave, since an \
            earlier release began it: wait for it to end"
                .into()
        }
        None => format!("the treasury is {} short", books.coins(missing)),
        Some((last, _)) => format!(
            "the treasury will be {} short, once it has paid the {}",
            books.coins(missing),
            summarise(last, books.params.decimals)
        ),
    };
    (missing > Amount::ZERO).then_some((missing, words))
}

/// How an officer names what they approve.
#[derive(Clone, Copy)]
pub(super) enum Asked<'a> {
    /// By its terms.
    Anew(&'a Title),
    /// By its proposal.
    Proposal(ProposalId),
}

/// The call that approves `order`. The basis is read first, so the call fails at its start if the
/// register has outgrown its units.
pub(super) async fn approval(
    books: &Books,
    order: &Order,
    asked: Asked<'_>,
) -> anyhow::Result<Call> {
    pot::check(books, order).await?;
    if let Some(to) = order.kind.recipient()
        && let Some(what) = strands(&books.client, to).await?
    {
        bail!("nothing was sent: {to} is {what}, and money that is paid to it is stranded");
    }
    slips::refuse_respelt(books, order).await?;
    let is_empty = slips::pays_nobody(books, order).await?;
    ensure!(!is_empty, "nothing was sent: with this rounding and minimum, no member gets anything");
    if let Some(warning) = slips::warning(books, order).await? {
        eprintln!("warning: {warning}");
    }
    let (reader, treasury) = (&books.reader, books.reader.treasury());
    let basis = reader.basis(treasury.fund).await?;
    let prospect = reader.prospect(order).await?;
    if matches!(asked, Asked::Anew(_)) {
        check_record_date(books, order, &prospect, basis.revision).await?;
    }
    if reader.payment(&order.id).await?.is_none()
        && let Some(id) = reader.unaddressed(order, &prospect).await.context(NOT_APPROVED)?
    {
        bail!("{NOT_APPROVED}: member {id:?} {HAS_NO_ADDRESS}");
    }
    let may_wait = order.kind.pays_members() && is_busy(books, treasury.fund).await?;
    let max_units =
        units::paying_after(order, &prospect, if may_wait { MOVES_IN_A_WAIT } else { 0 });
    let call = match asked {
        Asked::Anew(Title { title: None }) => treasury.pay(order, 0),
        Asked::Anew(Title { title: Some(title) }) => treasury.pay_titled(order, title, 0),
        Asked::Proposal(id) => treasury.approve(Part::Fund, id, 0),
    };
    Ok(on(Call { max_units, ..call }, basis))
}

/// The call that only proposes what this `approval` of `sender`, or else of any officer, would pay at once. A
/// payout that is stopped keeps none of its writes, so its record date must be fixed before it.
pub(super) async fn first_proposal(
    Books { reader, .. }: &Books,
    order: &Order,
    approval: &Call,
    sender: Option<Address>,
) -> anyhow::Result<Option<Call>> {
    let (officers, (call, basis)) = (reader.officers().await?, without_basis(approval.clone()));
    let is_alone =
        officers.threshold == 1 && sender.is_none_or(|it| officers.addresses.contains(&it));
    // Earlier funds lack the method, as they lack pots.
    let is_needed = is_alone
        && order.kind.pays_members()
        && !reader.prospect(order).await?.is_fixed
        && reader.pots().await?.is_some();
    let title = borsh::from_slice::<(Order, String)>(&call.input).ok().map(|it| it.1);
    Ok(basis
        .filter(|_| is_needed)
        .map(|it| on(reader.treasury().propose_only(order, title.as_deref()), it)))
}

/// Says so if `order` goes by another register than that of the present `revision`. Fails if a lapsed
/// proposal would get a second record date, since the fund of 0.4.0 does not keep the first.
async fn check_record_date(
    books: &Books,
    order: &Order,
    prospect: &Prospect,
    revision: u64,
) -> anyhow::Result<()> {
    if prospect.record.revision < revision {
        let mut notes = Notes::default();
        notes
            .add_record_date(prospect.record)
            .text
            .add("", "the register has changed since, but this pays the members of that date");
        eprintln!("{}", notes.text);
    } else if !prospect.is_fixed
        && (order.kind.terms().is_some() || order.kind == PaymentKind::Grant)
    {
        let action = FundAction { order: order.clone(), revision: None };
        if books.reader.payment(&order.id).await?.is_none() {
            record_date::require_none_lost(books, Part::Fund, &action).await?;
        }
        let (proposal, term) = books.reader.proposal_of(order).await?;
        if books.reader.order_of(term, proposal).await?.is_none() {
            return Ok(());
        }
        let why = match books.reader.fate(proposal).await?.0 {
            Fate::Unknown => {
                "Until the chain has moved to rules 5, it cannot keep its record date, and may lose it for good"
            }
            Fate::Lapsed => "It lost its record date before the chain moved to rules 5",
            // Another officer may have proposed it just now.
            _ => return Ok(()),
        };
        bail!(
            "nothing was sent: this was proposed before, and has lapsed. {why}. To pay today's members, use a \
             new --id"
        );
    }
    Ok(())
}

pub(super) async fn withdraw(args: Withdraw, global: &Global) -> anyhow::Result<()> {
    let Withdraw { send, address: to, amount: coins, from, id, title } = args;
    let desk = send.open(global).await?;
    await_payees(&desk.books, PaymentKind::Withdrawal { to }, &send).await?;
    let from = match from {
        Some(name) => Some(pot::named(&desk.books, &name).await?),
        None => None,
    };
    let kind = from.map_or(PaymentKind::Withdrawal { to }, |from| PaymentKind::Draw { from, to });
    let amount = desk.session.amount(&coins)?;
    let source = from.map_or(String::new(), |it| format!("the pot {} of ", pot::in_words(it)));
    let words =
        format!("withdraw {} from {source}{} to {to}", desk.books.coins(amount), send.treasury);
    if let Some(id) = id {
        desk.session.take_over_note(words, &id).await?;
        let order = Order { id, kind, amount };
        return desk.pay(&order, approval(&desk.books, &order, Asked::Anew(&title)).await?).await;
    }
    // This comes first, since an earlier payment may have left too little for a trial of this one.
    let name = async |_: &_| slips::name_withdrawal(&desk.books, to, amount).await;
    let unnamed = desk.session.unnamed(words, None, name).await?;
    let order = Order { id: unnamed.name.clone(), kind, amount };
    desk.pay_unnamed(unnamed, &order, approval(&desk.books, &order, Asked::Anew(&title)).await?)
        .await
}

/// An order in a few words.
pub(super) fn summarise(Order { id, kind, amount }: &Order, decimals: u8) -> String {
    let (coins, by_bank) = (amount.to_coins(decimals), bank_payout::in_words(*kind, decimals));
    match kind {
        PaymentKind::Dividend => format!("dividend {id:?} of {coins}"),
        PaymentKind::Returns { count, .. } => {
            format!("credit {id:?} of {coins} for {count} cash-outs that the bank returned")
        }
        PaymentKind::Grant => format!("grant {id:?} of {coins} to each member"),
        PaymentKind::Withdrawal { to } => format!("withdrawal {id:?} of {coins} to {to}"),
        PaymentKind::Draw { from, to } => {
            format!("withdrawal {id:?} of {coins} from the pot {} to {to}", pot::in_words(*from))
        }
        PaymentKind::Earmark { into } => {
            format!("addition {id:?} of {coins} to the pot {}", pot::in_words(*into))
        }
        PaymentKind::Release { from } => {
            format!("release {id:?} of {coins} from the pot {}", pot::in_words(*from))
        }
        PaymentKind::Banked(Banked { due: Due::Returned(_), list, .. }) => {
            format!(
                "credit {id:?} of {coins} for {} payments that the bank returned{by_bank}",
                list.rows
            )
        }
        PaymentKind::DividendWith(terms)
        | PaymentKind::Banked(Banked { due: Due::Shares(terms), .. }) => {
            format!("dividend {id:?} of {coins}{}{by_bank}", terms_in_words(terms, decimals))
        }
        PaymentKind::List(list) | PaymentKind::Banked(Banked { list, .. }) => {
            let (List { rows, root, withheld, retained, .. }, noun) =
                (list, if kind.is_dividend() { "dividend" } else { "list" });
            let held = [(withheld, "withheld"), (retained, "retained")].map(|(sum, what)| {
                if sum.0 == 0 {
                    String::new()
                } else {
                    format!(", {} {what}", sum.to_coins(decimals))
                }
            });
            format!(
                "{noun} {id:?} of {coins} in {rows} rows{}{by_bank}, with the hash {}",
                held.concat(),
                Hash(*root)
            )
        }
    }
}

/// Each term that is not the plain one, after a comma.
pub(super) fn terms_in_words(terms: &Terms, decimals: u8) -> String {
    let (mut words, Terms { round_to, minimum, withheld_ppm }) = (String::new(), *terms);
    if round_to > Terms::PLAIN.round_to {
        words += &format!(", each part rounded down to {}", round_to.to_coins(decimals));
    }
    if minimum > Amount::ZERO {
        words += &format!(", none under {}", minimum.to_coins(decimals));
    }
    if withheld_ppm > 0 {
        words += &format!(", {} withheld", percent(withheld_ppm));
    }
    words
}

pub(super) fn describe(payment: &Payment, decimals: u8, notes: &mut Notes) {
    let Payment { order, paid, members, .. } = payment;
    notes.text.add("order", summarise(order, decimals));
    notes.add_money("paid", *paid, decimals);
    if let Some(bank) = order.kind.bank() {
        notes.add_money("by_bank", bank.total, decimals).add("bank_rows", bank.rows);
        notes.text.add(
            "",
            format_args!("`treasury bank files --id {}` writes the bank's files", order.id),
        );
    }
    let kept = order.amount.saturating_sub(payment.received());
    match order.kind {
        PaymentKind::Withdrawal { .. }
        | PaymentKind::Returns { .. }
        | PaymentKind::Draw { .. }
        | PaymentKind::Earmark { .. }
        | PaymentKind::Release { .. } => return,
        kind if let Some(List { rows, withheld, retained, .. }) = kind.list() => {
            notes
                .add_money("withheld", withheld, decimals)
                .add_money("retained", retained, decimals);
            notes.add("rows", rows);
            return;
        }
        kind if kind.terms().is_some_and(|it| it.withheld_ppm > 0) => {
            notes.add_money("kept", kept, decimals);
            notes
                .text
                .add("", "that is what was withheld and the remainder: `treasury export` has each");
        }
        PaymentKind::Grant => {}
        _ => _ = notes.add_money("remainder", kept, decimals),
    }
    notes.add("members", *members);
}

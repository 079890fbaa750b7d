//! `show` and `statement`: a treasury as an officer sees it, and as a member does.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use marrowgate_client::api::{Change, Reason};
use marrowgate_treasury::{
    Cause, Count, Former, Identity, Member, Payment, PaymentKind, Reader, Row, Standing,
    StatementLine, Upload, Who, account_number,
};
use marrowgate_types::{Address, Amount, Timestamp};
use serde_json::{Value, json};

use super::ballot_words::Poll;
use super::books::{Books, ReadArgs};
use super::notes::Notes;
use super::{accounts, bank_payout, cash_out, pay, rescue, sheet, staff};
use crate::{Global, show};

const NOT_FOLLOWED: &str = "0.1.0 did not record what became of this member. If they are in the \
    register, ask by their present id";

#[derive(clap::Args)]
pub(super) struct Show {
    #[command(flatten)]
    read: ReadArgs,
}

#[derive(clap::Args)]
pub(super) struct Statement {
    #[command(flatten)]
    read: ReadArgs,
    /// The member's id or address [default: the address of --key]
    member: Option<String>,
}

pub(super) async fn show(Show { read }: Show, global: &Global) -> anyhow::Result<()> {
    let books = read.open(global).await?;
    let (reader, mut notes) = (&books.reader, Notes::default());
    let (treasury, officers) = (reader.treasury(), reader.officers().await?);
    notes.add("treasury", treasury.fund.to_string());
    notes
        .add("register", treasury.register.to_string())
        .add("ballots", treasury.ballots.to_string());
    notes.add_money("balance", books.balance(treasury.fund).await?, books.params.decimals);
    if let set_aside @ Amount(1..) = reader.set_aside().await? {
        notes.add_money("set_aside", set_aside, books.params.decimals);
    }
    super::losses::describe(&books, &mut notes).await?;
    super::pot::describe(&books, &mut notes).await?;
    notes.add("reserved", books.client.contract(treasury.fund).await?.reserved);
    let stranded = rescue::total(rescue::stranded(&books).await?);
    if stranded > Amount::ZERO {
        notes.add_money("stranded", stranded, books.params.decimals);
        notes.text.add("", "it was sent to the register or the ballots: run `treasury recover`");
    }
    sheet::describe(reader.summary().await?, &mut notes);
    notes.add("threshold", officers.threshold).text.add_each("officer", &officers.addresses);
    notes.json.insert("officers".into(), json!(officers.addresses));
    staff::describe(&books, &mut notes).await?;
    super::record_date::list(&books, &mut notes).await?;

    let running = books.all_running().await?;
    for live in &running {
        let work = match live.contract {
            contract if contract == treasury.fund => "a payout",
            contract if contract == treasury.ballots => "a tally",
            _ => "an amendment",
        };
        let (id, left) = (live.id, show::duration(live.estimate_ms));
        notes.text.add("running", format_args!("{work}, about {left} to go: transaction {id}"));
    }
    notes.json.insert("running".into(), json!(running));

    let is_dividend = |payment: &Payment| payment.order.kind.is_dividend();
    let (dividends, lists): (Vec<_>, _) =
        reader.dividends().await?.into_iter().partition(is_dividend);
    let by_bank = |it: &Payment| bank_payout::in_words(it.order.kind, books.params.decimals);
    for payment @ Payment { order, members, time_ms, .. } in &dividends {
        let (id, amount, paid) =
            (&order.id, books.coins(order.amount), books.coins(payment.received()));
        let time = show::time(Timestamp(*time_ms));
        let line = format!(
            "{id}: {paid} of {amount} to {members} members{}, begun at {time}",
            by_bank(payment)
        );
        notes.text.add("dividend", line);
    }
    notes.json.insert("dividends".into(), dividends.iter().map(dividend_json).collect());
    for payment @ Payment { order, .. } in &lists {
        let (id, amount, paid) =
            (&order.id, books.coins(order.amount), books.coins(payment.received()));
        notes
            .text
            .add(noun(order.kind), format_args!("{id}: {paid} of {amount}{}", by_bank(payment)));
    }
    notes.json.insert("lists".into(), lists.iter().map(dividend_json).collect());
    add_uploads(&books, &[dividends, lists].concat(), &mut notes).await?;
    if let Some(terms) = reader.cash_out_terms().await? {
        notes.add("cash_outs", cash_out::terms_in_words(&books, &terms));
    }

    let ballots = reader.ballots().await?;
    for it in &ballots {
        let stage = Poll::find(reader, &it.id).await?.stage();
        notes.text.add("ballot", format_args!("{}: {stage}", it.id));
    }
    notes.json.insert("ballot_ids".into(), ballots.into_iter().map(|it| it.id).collect());
    notes.print(global)
}

/// Notes the lists that were begun, and are not among the `paid`.
async fn add_uploads(books: &Books, paid: &[Payment], notes: &mut Notes) -> anyhow::Result<()> {
    let mut unpaid = Vec::new();
    for Upload { order, rows, .. } in books.reader.uploads("").await? {
        if let Some(list) = order.kind.upload()
            && paid.iter().all(|it| it.order != order)
        {
            let words = format!("{}: {rows} of {} rows are uploaded", order.id, list.rows);
            notes.text.add("unpaid list", words);
            unpaid.push(json!({ "id": order.id, "uploaded": rows, "rows": list.rows }));
        }
    }
    notes.json.insert("unpaid_lists".into(), unpaid.into());
    Ok(())
}

pub(super) async fn statement(args: Statement, global: &Global) -> anyhow::Result<()> {
    let who = match args.member {
        Some(text) => text.parse().map_or(Who::Id(text), Who::Address),
        None => Who::Address(global.sender().context("name a member, or give a key")?),
    };
    let books = args.read.open(global).await?;
    if books.client.has_met_gateway() {
        return own_statement(&books, &who).await?.print(global);
    }
    let (identity, mut notes) = (books.reader.identity(&who).await?, Notes::default());
    if let Some(Identity { number, id, member, left, is_unknown }) = &identity {
        notes.add("member", &**member.as_ref().map_or(id, |member| &member.id));
        notes.add("number", number.to_string());
        if left.is_some_and(Cause::retires) {
            notes.add("retired", "this address was retired: it can neither vote nor be paid");
        }
        if *left == Some(Cause::Removed) && !is_unknown {
            notes.add("freed", "this address was in this member's row, and is nobody's now");
        }
        if *is_unknown {
            notes.add("followed", NOT_FOLLOWED);
        } else if member.is_none() {
            notes.add("left", "this member is not in the register now");
        }
    }
    let member = identity.as_ref().and_then(|it| it.member.as_ref());
    let earlier = match &identity {
        Some(identity) => earlier_addresses(&books.reader, identity, &who).await?,
        None => Vec::new(),
    };
    let left_with = match member {
        Some(_) => None,
        None => books.reader.last_address(&who).await?,
    };
    let left_with =
        left_with.or(earlier.iter().find(|it| it.cause == Cause::Left).map(|it| it.address));
    let address = member.map(|it| it.address).or(left_with);
    // A retired key votes for nobody, but its member's votes belong in the statement.
    let who = match identity.as_ref().filter(|it| !it.is_unknown) {
        Some(identity) => latest_name(&books.reader, identity, left_with).await?.unwrap_or(who),
        None => who,
    };
    if let Some(member) = member {
        notes.add("address", member.address.to_string());
        notes.add_money("balance", books.balance(member.address).await?, books.params.decimals);
        notes.add("shares", member.shares.to_string());
        notes.add("total_shares", books.reader.summary().await?.total_shares.to_string());
    } else if let Some(address) = left_with {
        notes.add("last_address", address.to_string());
        notes.add_money("balance", books.balance(address).await?, books.params.decimals);
    }
    let (dividends, unknown_dividends) = add_dividends(&books, &who, &mut notes).await?;
    let accounts = BTreeSet::from_iter(earlier.iter().map(|it| it.address).chain(address));
    add_taken_back(&books, identity.as_ref(), accounts, &mut notes).await?;
    let (ballots, unknown_ballots) = add_ballots(&books, &who, &mut notes).await?;
    let named = if let Who::Address(address) = who { Some(address) } else { None };
    if let Some(address) = address.or(named) {
        cash_out::describe_in_line(&books, address, &mut notes).await?;
    }
    let cash_outs = books.reader.cash_outs_of(&who).await?;
    let runs = if cash_outs.is_empty() { Vec::new() } else { books.reader.bank_runs().await? };
    cash_out::describe(&books, &cash_outs, &runs, &mut notes);
    let unknown = unknown_dividends.len() + unknown_ballots.len();
    if unknown > 0 {
        let (dividends, ballots) = (unknown_dividends.len(), unknown_ballots.len());
        notes.text.add(
            "unknown",
            format_args!(
                "whether this member had a part in {dividends} of the dividends and {ballots} of the \
                 ballots, as 0.1.0 recorded too little. If they had another id or address then, the \
                 officers can say so with `treasury link`"
            ),
        );
    }
    notes.json.insert("unknown_dividends".into(), unknown_dividends.into());
    notes.json.insert("unknown_ballots".into(), unknown_ballots.into());
    if identity.is_none() && dividends + ballots + unknown == 0 {
        let loaded = books.reader.summary().await?.unfinished_import().is_none();
        ensure!(loaded, "the register is half loaded: try again when the import has finished");
        bail!(
            "the treasury knows of no such member: give the id as the sheet has it, or the address"
        );
    }
    notes.print(global)
}

/// The part of a statement that a gateway gives: nothing of earlier accounts, nor of the bank's runs.
async fn own_statement(books: &Books, who: &Who) -> anyhow::Result<Notes> {
    let &Who::Address(address) = who else {
        bail!("a gateway finds no member by id: leave the id out to see your own statement");
    };
    let identity = books.reader.identity(who).await?;
    let Identity { id, member, .. } = identity.context("the treasury knows of no such member")?;
    let mut notes = Notes::default();
    notes.add("member", id).add("address", address.to_string());
    notes.add_money("balance", books.balance(address).await?, books.params.decimals);
    match member {
        Some(member) => notes.add("shares", member.shares.to_string()),
        None => notes.add("left", "this member is not in the register now"),
    };
    let (_, dividends) = add_dividends(books, who, &mut notes).await?;
    let (_, ballots) = add_ballots(books, who, &mut notes).await?;
    cash_out::describe_in_line(books, address, &mut notes).await?;
    cash_out::describe(books, &books.reader.cash_outs_of(who).await?, &[], &mut notes);
    let unknown = |id| format!("whether you had a part in {id}: ask the treasurer");
    notes.text.add_each("unknown", dividends.iter().chain(&ballots).map(unknown));
    notes.json.insert("unknown_dividends".into(), dividends.into());
    notes.json.insert("unknown_ballots".into(), ballots.into());
    Ok(notes)
}

/// The id, or else the last key, by which the ballots know this member.
async fn latest_name(
    reader: &Reader,
    identity: &Identity,
    left_with: Option<Address>,
) -> anyhow::Result<Option<Who>> {
    if let Some(member) = &identity.member {
        return Ok(Some(Who::Id(member.id.clone())));
    }
    let id = Who::Id(identity.id.clone());
    if is_theirs(reader, identity, &id).await? {
        return Ok(Some(id));
    }
    // A newcomer has been given their id.
    Ok(left_with.map(Who::Address))
}

/// The addresses that a member has left, under the id that was asked for or their present one. A leaver has
/// no present id, so each address at which they were paid counts too.
async fn earlier_addresses(
    reader: &Reader,
    identity: &Identity,
    who: &Who,
) -> anyhow::Result<Vec<Former>> {
    let (present_id, mut earlier) = (identity.member.as_ref().map(|it| &it.id), Vec::new());
    let mut paid_at = BTreeSet::new();
    if present_id.is_none() {
        let rows = reader.statement(who).await?.into_iter().filter_map(|it| it.row);
        paid_at.extend(rows.map(|it| it.member.address));
    }
    for former in reader.former().await? {
        if (former.id == identity.id
            || Some(&former.id) == present_id
            || paid_at.contains(&former.address))
            && is_theirs(reader, identity, &Who::Address(former.address)).await?
        {
            earlier.push(former);
        }
    }
    Ok(earlier)
}

async fn is_theirs(reader: &Reader, identity: &Identity, who: &Who) -> anyhow::Result<bool> {
    Ok(reader.identity(who).await?.is_some_and(|it| it.number == identity.number))
}

/// What a line of a payout that has its rows listed begins with.
fn noun(kind: PaymentKind) -> &'static str {
    match kind.origin() {
        Some(_) => "returned",
        None if kind.is_dividend() => "dividend",
        None => "list",
    }
}

fn dividend_json(
    payment @ Payment { order, paid, members, total_shares, height, .. }: &Payment,
) -> Value {
    json!({
        "id": order.id, "amount": order.amount, "paid": paid, "members": members,
        "total_shares": total_shares.to_string(), "height": height, "by_bank": payment.by_bank(),
    })
}

/// How many dividends or ballots a member had a part in, and the ids of those for which that is unknown.
type Parts = (usize, Vec<String>);

async fn add_dividends(books: &Books, who: &Who, notes: &mut Notes) -> anyhow::Result<Parts> {
    let (mut dividends, mut lists, mut returns, mut unknown) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for StatementLine { dividend, row, is_unknown } in books.reader.statement(who).await? {
        unknown.extend(is_unknown.then(|| dividend.order.id.clone()));
        let Some(row) = row else { continue };
        let Row {
            member: Member { address, shares, .. },
            amount: paid,
            withheld,
            retained,
            note,
            ..
        } = &row;
        let (id, part) = (&dividend.order.id, books.coins(row.gross()));
        let mut rest = String::new();
        for (held, what) in [(withheld, "withheld"), (retained, "retained")] {
            if *held > Amount::ZERO {
                rest += &format!(", less {} {what}", books.coins(*held));
            }
        }
        if !rest.is_empty() {
            rest += &format!(": {}", books.coins(*paid));
        }
        let mut line = json!({
            "address": (!row.is_by_bank()).then_some(address), "amount": row.gross(), "withheld": withheld, "retained": retained,
            "paid": paid, "by_bank": row.is_by_bank(),
        });
        let address =
            if row.is_by_bank() { "the bank account".into() } else { address.to_string() };
        let Some(terms) = dividend.order.kind.terms() else {
            let remark = if note.is_empty() { note.clone() } else { format!(" ({note})") };
            let noun = noun(dividend.order.kind);
            notes.text.add(noun, format_args!("{id}: {part}{rest} to {address}{remark}"));
            (line[noun], line["note"]) = (dividend_json(&dividend), json!(note));
            match noun {
                "list" => lists.push(line),
                "dividend" => dividends.push(line),
                _ => returns.push(line),
            }
            continue;
        };
        let (whole, total) = (books.coins(dividend.order.amount), dividend.total_shares);
        let terms = pay::terms_in_words(&terms, books.params.decimals);
        let terms = if terms.is_empty() { ", rounded down".into() } else { terms };
        let words =
            format!("{id}: {part} = {whole} × {shares} / {total}{terms}{rest}, to {address}");
        notes.text.add("dividend", words);
        (line["dividend"], line["shares"]) = (dividend_json(&dividend), json!(shares.to_string()));
        dividends.push(line);
    }
    let count = dividends.len() + lists.len();
    notes.json.extend([
        ("dividends".into(), dividends.into()),
        ("lists".into(), lists.into()),
        ("returns".into(), returns.into()),
    ]);
    Ok((count, unknown))
}

/// What the board has taken back, while they were unclaimed, from these accounts and from any other that
/// the member was moved from. Only an archive knows that.
async fn add_taken_back(
    books: &Books,
    identity: Option<&Identity>,
    mut accounts: BTreeSet<Address>,
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let (client, register) = (&books.client, books.reader.treasury().register);
    if let Some(identity) = identity {
        let moved_from = accounts::earlier_accounts(&books.reader).await?.into_iter();
        let own = moved_from.filter(|&(_, member)| member == identity.number);
        accounts.extend(own.map(|(account, _)| Address::of_member(register, account)));
    }
    if accounts.iter().all(|&it| account_number(register, it).is_none()) {
        return Ok(());
    }
    let (now, batches) =
        (client.guardian(register).await?.time, client.invitations(register).await?);
    let has_expired = |number| batches.iter().any(|it| it.covers(number) && it.expires < now);
    accounts.retain(|&it| account_number(register, it).is_some_and(has_expired));
    if accounts.is_empty() {
        return Ok(());
    }
    let mut entries = Vec::new();
    for account in accounts {
        match client.entries_between(account, Timestamp(0)..=now).await {
            Ok((more, _)) => entries.extend(more),
            Err(error) => {
                notes
                    .text
                    .add("taken back", format_args!("it is unknown whether anything was: {error}"));
                notes.json.insert("taken_back".into(), Value::Null);
                return Ok(());
            }
        }
    }
    let mut lines = Vec::new();
    for entry in entries.iter().filter(|it| it.reason == Reason::TakenBack) {
        let Change::Out(amount) = entry.amount else { continue };
        let (coins, time) = (books.coins(amount), show::time(entry.time));
        notes
            .text
            .add("taken back", format_args!("{coins} at {time}, as the account was not claimed"));
        lines.push(
            json!({ "amount": amount, "time": entry.time, "transaction": entry.transaction }),
        );
    }
    notes.json.insert("taken_back".into(), lines.into());
    Ok(())
}

async fn add_ballots(books: &Books, who: &Who, notes: &mut Notes) -> anyhow::Result<Parts> {
    let (mut lines, mut unknown) = (Vec::new(), Vec::new());
    for it in books.reader.ballots().await? {
        let Some(Standing { member, .. }) = books.reader.standing(&it.id, who).await? else {
            unknown.extend(books.reader.standing_is_unknown(&it.id, who).await?.then_some(it.id));
            continue;
        };
        let poll = Poll::find(&books.reader, &it.id).await?;
        let marks = books.reader.marks(&it.id, who).await?.map(|marks| poll.names(&marks));
        let tracker =
            if poll.secret.is_some() { books.reader.tracker(&it.id, who).await? } else { None };
        let (choice, vote) = match marks.as_deref() {
            None if let Some(tracker) = tracker => {
                (None, format!("voted in secret, with the tracker {tracker}"))
            }
            None => (None, "no vote".into()),
            Some([]) => (None, "abstained".into()),
            Some([only]) => (Some(only), format!("voted {only:?}")),
            Some(several) => (None, format!("voted {several:?}")),
        };
        let (rules, stage) = (poll.details.rules, poll.stage());
        let weight = rules.weight(Count { members: 1, shares: member.shares.into() });
        let (id, total) =
            (&it.id, rules.weight(Count { members: it.members, shares: it.total_shares }));
        notes.text.add("ballot", format_args!("{id}: weight {weight} of {total}, {vote}; {stage}"));
        lines.push(json!({
            "ballot": id, "weight": weight.to_string(), "total_shares": it.total_shares.to_string(),
            "choice": choice, "marks": marks, "tracker": tracker,
        }));
    }
    let count = lines.len();
    notes.json.insert("ballots".into(), lines.into());
    Ok((count, unknown))
}

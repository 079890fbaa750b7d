//! Looking after members' accounts: `accounts`, `sponsor`, `allowance`, `void`, `replace-key` and `take-back`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::{AccountKeys, Claimed, InvitationBatch};
use marrowgate_treasury::{Cause, Decision, Identity, Reader, Who, account_number};
use marrowgate_types::{Action, Address, Amount, MAX_ORDER_MEMBERS, Order, Rules};
use serde_json::json;

use super::agenda::{Agenda, invites};
use super::books::{Books, ReadArgs};
use super::desk::await_what_was_read;
use super::motions::{Board, BoardArgs, in_words};
use super::notes::Notes;
use super::unclaimed::Unclaimed;
use crate::commands::account;
use crate::send::{NameArgs, Session, WaitArgs};
use crate::{Global, show};

const LOOKUPS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub(super) struct Sponsor {
    /// The treasury's address
    treasury: Address,
    /// How much of your own money to put towards members' fees, in coins
    amount: String,
    #[command(flatten)]
    name: NameArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
pub(super) struct Allowance {
    #[command(flatten)]
    board: BoardArgs,
    /// The most that the sponsor pays for one member in one period, in coins
    amount: String,
    /// The length of a period
    #[arg(long, value_name = "DURATION", default_value = "30days", value_parser = humantime::parse_duration)]
    period: Duration,
}

#[derive(clap::Args)]
pub(super) struct Void {
    #[command(flatten)]
    board: BoardArgs,
    /// Void every link that these members have had so far
    #[arg(value_name = "MEMBER", required_unless_present = "batch", conflicts_with = "batch")]
    members: Vec<String>,
    /// Void all the links of one run of `invite`. `treasury accounts` lists the batches
    #[arg(long, value_name = "KEY")]
    batch: Option<Address>,
}

#[derive(clap::Args)]
pub(super) struct ReplaceKey {
    #[command(flatten)]
    board: BoardArgs,
    /// The member's id, or their account if they have left
    member: String,
    /// The address of their new key, or of their heir's
    #[arg(value_name = "KEY")]
    new_key: Address,
}

#[derive(clap::Args)]
pub(super) struct TakeBack {
    #[command(flatten)]
    board: BoardArgs,
    /// The members' ids, or the accounts of those who have left
    #[arg(value_name = "MEMBER", required_unless_present_any = ["all", "sponsor"])]
    members: Vec<String>,
    /// Every account whose invitations have all expired unused
    #[arg(long, conflicts_with_all = ["members", "sponsor"])]
    all: bool,
    /// The sponsor's money instead
    #[arg(long, conflicts_with = "members")]
    sponsor: bool,
}

pub(super) async fn show(args: ReadArgs, global: &Global) -> anyhow::Result<()> {
    let books = args.open(global).await?;
    let (client, register, decimals) =
        (&books.client, books.reader.treasury().register, books.params.decimals);
    let (guardian, mut notes) = (client.guardian(register).await?, Notes::default());
    notes.add(
        "accounts",
        books.reader.account_spans().await?.iter().map(ExactSizeIterator::len).sum::<usize>(),
    );
    let claimed = client.claimed_and_voided(register).await?;
    notes.add("claimed", claimed.numbers.len());
    notes.add("sponsor", guardian.sponsor.to_string());
    notes.add_money("sponsor_balance", books.balance(guardian.sponsor).await?, decimals);
    notes.add_money("allowance", guardian.allowance, decimals);
    notes.text.add("period", humantime::format_duration(Duration::from_millis(guardian.period_ms)));
    notes.json.insert("period_ms".into(), guardian.period_ms.into());
    let mut batches = client.invitations(register).await?;
    batches.sort_by_key(|it| it.expires);
    let mut in_json = json!(batches);
    for (at, batch @ InvitationBatch { inviter, expires, is_void, .. }) in
        batches.iter().enumerate()
    {
        let has_expired = *expires < guardian.time;
        let works = !(*is_void || has_expired)
            && has_working_link(&books, batch, &batches, &claimed).await?;
        in_json[at]["works"] = works.into();
        let state = match (is_void, has_expired) {
            (true, _) => "void".into(),
            (false, true) => format!("expired at {}", show::time(*expires)),
            _ if works => format!("works until {}", show::time(*expires)),
            _ => "spent: each link has been used, voided or replaced by a later one".into(),
        };
        notes.text.add("batch", format_args!("{inviter}, {state}"));
    }
    notes.json.insert("batches".into(), in_json);
    notes.print(global)
}

/// Whether a link of `batch` could still claim its account, which only a node can say of each.
///
/// Unclaimed accounts fare alike if the same of `all` batches cover them and they were voided in the
/// same block, so one of each kind is asked about.
async fn has_working_link(
    books: &Books,
    batch: &InvitationBatch,
    all: &[InvitationBatch],
    claimed: &Claimed,
) -> anyhow::Result<bool> {
    let ranges = all.iter().flat_map(|it| &it.members);
    let edges =
        BTreeSet::from_iter(ranges.flat_map(|&(first, last)| [first, last.saturating_add(1)]));
    let voided = BTreeMap::from_iter(claimed.voided.iter().flatten().copied());
    let (register, mut kinds) = (books.reader.treasury().register, BTreeSet::new());
    let spans = books.reader.account_spans().await?;
    let given = |&(first, last): &(u32, u32)| {
        spans.iter().flat_map(move |it| first.max(it.start)..=last.min(it.end - 1))
    };
    for number in batch.members.iter().flat_map(given) {
        if claimed.numbers.binary_search(&number).is_err()
            && kinds.insert((edges.range(..=number).next_back(), voided.get(&number)))
        {
            let account = Address::of_member(register, number);
            if books.client.account_keys(account, Some(batch.inviter)).await?.denial.is_none() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

pub(super) async fn sponsor(args: Sponsor, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    let books = Books::confirmed(&session.client, args.treasury).await?;
    let guardian = books.client.guardian(books.reader.treasury().register).await?;
    let (to, amount) = (guardian.sponsor, session.amount(&args.amount)?);
    let period = humantime::format_duration(Duration::from_millis(guardian.period_ms));
    eprintln!(
        "the sponsor pays up to {} for each member in {period}",
        books.coins(guardian.allowance)
    );
    let words = format!("transfer {} to {to}", books.coins(amount));
    session.pay(args.name, words, Action::Transfer { to, amount }, async |it| Ok(it)).await
}

pub(super) async fn allowance(args: Allowance, global: &Global) -> anyhow::Result<()> {
    let period_ms = u64::try_from(args.period.as_millis()).ok().filter(|&ms| ms > 0);
    let period_ms = period_ms.context("the period must be longer than nothing, and not endless")?;
    let board = args.board.open(global).await?;
    let amount = board.session.amount(&args.amount)?;
    board.propose(Order::SetAllowance { amount, period_ms }).await?.print(global)
}

/// In order, so that officers who name them in another approve the same motion.
async fn numbers_of(board: &Board<'_>, members: &[String]) -> anyhow::Result<Vec<u32>> {
    let mut numbers = Vec::new();
    for member in members {
        numbers.push(board.number_of(member).await?);
    }
    numbers.sort_unstable();
    numbers.dedup();
    Ok(numbers)
}

/// The accounts that members have left for another address, each with the number of its member's identity.
/// The ids in the register's list would not do, since they may have been corrected or given out again.
pub(super) async fn earlier_accounts(reader: &Reader) -> anyhow::Result<Vec<(u32, u64)>> {
    let register = reader.treasury().register;
    let moved = reader.former().await?.into_iter().filter(|it| it.cause != Cause::Left);
    let numbers = moved.filter_map(|it| account_number(register, it.address));
    let lookups = numbers.filter(|&it| it > 0).map(|account| async move {
        let who = Who::Address(Address::of_member(register, account));
        anyhow::Ok(reader.identity(&who).await?.map(|it| (account, it.number)))
    });
    let found: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// As [`numbers_of`], with the earlier accounts of each member who is named by id.
async fn all_numbers_of(board: &Board<'_>, members: &[String]) -> anyhow::Result<Vec<u32>> {
    let reader = &board.books.reader;
    let (earlier, mut numbers) = (earlier_accounts(reader).await?, BTreeSet::new());
    for name in members {
        let mut own = Vec::new();
        if let Some(Identity { number, member: Some(member), id, .. }) =
            reader.identity(&Who::Id(name.clone())).await?
            && member.id == id
        {
            own.extend(earlier.iter().filter(|it| it.1 == number).map(|it| it.0));
            own.extend(account_number(board.register, member.address).filter(|&it| it > 0));
        }
        if own.is_empty() {
            own.push(board.number_of(name).await?);
        }
        numbers.extend(own);
    }
    Ok(numbers.into_iter().collect())
}

pub(super) async fn void(args: Void, global: &Global) -> anyhow::Result<()> {
    let board = args.board.open(global).await?;
    let order = match args.batch {
        Some(inviter) => Order::VoidBatch { inviter },
        None => Order::VoidInvitations { members: all_numbers_of(&board, &args.members).await? },
    };
    let named =
        if let Order::VoidInvitations { members } = &order { members.clone() } else { Vec::new() };
    let agenda = Agenda::read(&board.books).await?;
    let notes = board.propose(order).await?;
    for open in agenda.invitations().filter(|_| agenda.is_under_rules_4()) {
        if named.iter().any(|&number| invites(&open.motion.order, number)) {
            eprintln!(
                "the invitation {} has a link for them too, and awaits approval. Approve it before \
                 this void is done, or else revoke it",
                open.id
            );
        }
    }
    notes.print(global)
}

/// Whether `key` is the account's only one and stays so, or the board has made it wait to be.
fn is_replaced_by(account: &AccountKeys, key: Address) -> bool {
    match account.waiting.iter().find(|it| it.dropped_by.is_none()) {
        Some(change) => change.key == key,
        None => account.keys == [key] && account.frozen_by.is_empty(),
    }
}

/// Whether `key` is one of the account's, and the board has neither a dispute to decide nor a replacement to correct.
fn is_among_undisputed(account: &AccountKeys, key: Address) -> bool {
    account.keys.contains(&key)
        && account.frozen_by.is_empty()
        && account.waiting.iter().all(|it| it.dropped_by.is_some())
}

pub(super) async fn replace_key(args: ReplaceKey, global: &Global) -> anyhow::Result<()> {
    let board = args.board.open(global).await?;
    let (member, key) = (board.number_for_key(&args.member).await?, args.new_key);
    let (client, address) = (&board.books.client, Address::of_member(board.register, member));
    // Read first, so that a motion which is carried out meanwhile shows in the keys.
    let is_proposed = Agenda::read(&board.books).await?.standing().any(
        |it| matches!(it.motion.order, Order::ReplaceKeys { member: whose, .. } if whose == member),
    );
    let before = client.account_keys(address, None).await?;
    ensure!(
        !before.has_objected,
        "nothing was sent, because the member has objected. The board can only send their future \
         payments to a new account, with `marrowgate treasury move TREASURY MEMBER new`"
    );
    let (order, mut notes) = (Order::ReplaceKeys { member, key }, Notes::default());
    if !is_proposed && is_replaced_by(&before, key) {
        await_what_was_read(&board.session, before.height).await?;
        notes.add("action", in_words(&board.books, &order).await?);
        notes.add_decision(Decision::AlreadyDone(()), args.board.treasury);
        board.overtake(order).await?;
    } else {
        ensure!(
            is_proposed || !is_among_undisputed(&before, key),
            "nothing was sent: the account has this key already, and replacing it again would take away the member's \
             other keys for good. If one of those is lost or stolen, the member drops it with `marrowgate account drop-key`"
        );
        notes = board.propose(order).await?;
    }
    let now = client.account_keys(address, None).await?;
    notes.add("account", address.to_string());
    account::describe(address, &now, &mut notes.text);
    notes
        .json
        .extend([("keys".into(), json!(now.keys)), ("waiting_changes".into(), json!(now.waiting))]);
    notes.print(global)
}

pub(super) async fn take_back(args: TakeBack, global: &Global) -> anyhow::Result<()> {
    let (board, to) = (args.board.open(global).await?, args.board.treasury);
    let (client, register) = (&board.books.client, board.register);
    let has_most = client.chain().await?.rules >= Rules::SIXTH;
    if args.sponsor {
        let balance = board.books.balance(Address::of_member(register, 0)).await?;
        let most = has_most.then_some(balance);
        return board.propose(Order::EmptySponsor { to, most }).await?.print(global);
    }
    let numbers = match args.all {
        true => {
            let spans = board.books.reader.account_spans().await?;
            Vec::from_iter(BTreeSet::from_iter(spans.into_iter().flatten()))
        }
        false => numbers_of(&board, &args.members).await?,
    };
    let agenda = Agenda::read(&board.books).await?;
    let (unclaimed, mut due) = (Unclaimed::read(&board.books, &agenda).await?, Vec::new());
    for number in numbers {
        match unclaimed.inviter(number) {
            Ok(inviter) => due.push((inviter, number)),
            Err(_) if args.all => {}
            Err(hold) => {
                bail!("nothing was sent, because {}", unclaimed.in_words(number, hold).await?)
            }
        }
    }
    let accounts =
        Vec::from_iter(due.iter().map(|&(_, number)| Address::of_member(register, number)));
    let mut by_batch = BTreeMap::<_, Vec<_>>::new();
    for ((inviter, number), balance) in
        due.into_iter().zip(client.balances(&accounts).await?.balances)
    {
        by_batch
            .entry(inviter)
            .or_default()
            .extend((balance > Amount::ZERO).then_some((number, balance)));
    }
    let orders = by_batch.iter().flat_map(|(&inviter, balances)| {
        balances.chunks(MAX_ORDER_MEMBERS).map(move |it| Order::TakeBack {
            inviter,
            members: it.iter().map(|&(number, _)| number).collect(),
            to,
            most: has_most.then(|| it.iter().map(|&(_, balance)| balance).sum()),
        })
    });
    let mut notes = board.propose_all(orders.collect()).await?;
    notes.add("accounts", by_batch.values().map(Vec::len).sum::<usize>());
    notes.print(global)
}

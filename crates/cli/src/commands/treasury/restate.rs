//! `rename`, `rekey`, `correct` and `readmit`: the changes of an id or an address, each with its reason.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::TransactionInfo;
use marrowgate_treasury::{
    Ballot, BatchPlan, CashOut, CashOutStage, Cause, Change, HAS_NO_OWNER, Identity,
    LEAVER_LOST_KEY, MAX_AMENDMENTS, MAX_BATCH_CHANGES, Member, NOBODY, NewAccounts, Payee,
    RegisterAction, Stated, Who, account_number, check_payable, sheet, units,
};
use marrowgate_types::Address;

use super::amend::{report_unchanged, stays};
use super::books::Books;
use super::changes;
use super::desk::{Desk, SendArgs};
use super::govern::change_in_words;
use super::in_line::{Whose, await_register};
use super::notes::Notes;
use super::old_keys::{Despite, OldKeys};
use super::undo::{Wish, void_earlier};
use crate::{Global, show};

pub(super) const LOOKUPS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub(super) struct Rows {
    #[command(flatten)]
    send: SendArgs,
    /// A member's id or address, and then what they get. Repeat both for more members
    #[arg(value_names = ["MEMBER", "NEW"], required_unless_present = "file")]
    words: Vec<String>,
    /// Read the members from a CSV or .xlsx file with the columns `member` and `new`
    #[arg(long, value_name = "FILE", conflicts_with = "words", requires = "rows")]
    file: Option<PathBuf>,
    /// How many members that file has
    #[arg(long, value_name = "COUNT", requires = "file")]
    rows: Option<usize>,
    /// Send nothing, and show what would change
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    despite: Despite,
}

#[derive(clap::Args)]
pub(super) struct Rekey {
    #[command(flatten)]
    rows: Rows,
    /// Each address was a key of that member and is lost. They keep their present one, which its cash-outs follow
    #[arg(long, conflicts_with = "not_lost")]
    lost: bool,
    #[command(flatten)]
    retired: Retired,
}

#[derive(clap::Args)]
pub(super) struct Correct {
    #[command(flatten)]
    rows: Rows,
    #[command(flatten)]
    retired: Retired,
}

#[derive(clap::Args)]
struct Retired {
    /// Each retired address that is given was retired by mistake: that member has its key, and nobody else does
    #[arg(long)]
    not_lost: bool,
}

#[derive(clap::Args)]
pub(super) struct Move {
    #[command(flatten)]
    send: SendArgs,
    /// The member's id
    member: String,
    /// Their new address, or `new` for a new account. Money at the old one stays there
    address: String,
    #[command(flatten)]
    despite: Despite,
    #[command(flatten)]
    retired: Retired,
}

#[derive(clap::Args)]
pub(super) struct Readmit {
    #[command(flatten)]
    send: SendArgs,
    /// The id or the address with which they left
    member: String,
    /// The shares that they now hold
    #[arg(long, value_name = "COUNT")]
    shares: u64,
    /// The id that they get [default: their earlier one]
    #[arg(long = "as", value_name = "ID")]
    new_id: Option<String>,
    /// Their address, if `correct` has taken away the one with which they left
    #[arg(long)]
    address: Option<Address>,
}

/// Why a member's id or address changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    Rename,
    /// The member's own retired address undoes that, as a correction.
    Rekey {
        not_lost: bool,
    },
    Lose,
    Correct {
        not_lost: bool,
    },
}

pub(super) async fn rekey(args: Rekey, global: &Global) -> anyhow::Result<()> {
    let Rekey { rows, lost, retired: Retired { not_lost } } = args;
    run(rows, if lost { Reason::Lose } else { Reason::Rekey { not_lost } }, global).await
}

pub(super) async fn correct(
    Correct { rows, retired: Retired { not_lost } }: Correct,
    global: &Global,
) -> anyhow::Result<()> {
    run(rows, Reason::Correct { not_lost }, global).await
}

pub(super) async fn move_member(args: Move, global: &Global) -> anyhow::Result<()> {
    let Move { send, member, address, despite, retired: Retired { not_lost } } = args;
    let rows = Rows {
        send,
        words: vec![member, address],
        file: None,
        rows: None,
        dry_run: false,
        despite,
    };
    run(rows, Reason::Rekey { not_lost }, global).await
}

impl Rows {
    fn read(&self) -> anyhow::Result<Vec<[String; 2]>> {
        let Some(path) = &self.file else {
            let (pairs, odd) = self.words.as_chunks();
            ensure!(odd.is_empty(), "nothing was sent: say what member {:?} gets", odd.concat());
            return Ok(pairs
                .iter()
                .map(|[name, new]| [name.clone(), sheet::joined(new)])
                .collect());
        };
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let pairs = sheet::pairs::read(&bytes)
            .with_context(|| format!("nothing was sent: {}", path.display()))?;
        let count = pairs.len();
        ensure!(
            self.rows == Some(count),
            "nothing was sent: the file has {count} rows, and --rows another count"
        );
        Ok(pairs)
    }
}

fn who(name: &str) -> Who {
    name.parse().map_or_else(|_| Who::Id(name.into()), Who::Address)
}

pub(super) async fn run(args: Rows, reason: Reason, global: &Global) -> anyhow::Result<()> {
    let (pairs, desk) = (args.read()?, args.send.open(global).await?);
    let most = match reason {
        Reason::Lose => MAX_AMENDMENTS,
        Reason::Correct { .. } | Reason::Rekey { not_lost: true } => units::MAX_CORRECTIONS,
        _ => MAX_BATCH_CHANGES,
    };
    ensure!(pairs.len() <= most, "nothing was sent: give at most {most} members at a time");
    let books = &desk.books;
    if !args.dry_run {
        await_register(books, &args.send.wait, Whose::OfficersAndStaff).await?;
    }
    let mut planner =
        Planner { books, reason, is_current: is_current(books).await?, accounts: None };
    ensure!(planner.is_current || matches!(reason, Reason::Rekey { .. }), "{NEEDS_RULES_6}");
    let is_current = planner.is_current;
    let replan = async || Planner { books, reason, is_current, accounts: None }.plan(&pairs).await;
    let report_if_so = async || {
        if !stays(&desk, async || Ok(replan().await?.changes.is_empty())).await? {
            return Ok(false);
        }
        let ids = replan().await?.ids;
        let ids = Vec::from_iter(ids.iter().map(String::as_str));
        let wish = match ids[..] {
            [id] if reason != Reason::Rename => Wish::AddressOf(id),
            _ => Wish::RowsOf(&ids),
        };
        report_unchanged(&desk, wish).await.map(|()| true)
    };
    let mut plan = planner.plan(&pairs).await?;
    if plan.changes.is_empty() && !args.dry_run {
        if report_if_so().await? {
            return Ok(());
        }
        plan = planner.plan(&pairs).await?;
    } else if plan.changes.len() < plan.ids.len() && !args.dry_run {
        void_earlier(&desk.session, desk.treasury).await?;
        plan = planner.plan(&pairs).await?;
        ensure!(!plan.changes.is_empty(), "the register has just changed: run the command again");
    }
    let (Plan { changes, revision, .. }, mut shown) = (plan, Notes::default());
    check_addresses(books, &changes).await?;
    shown.text.add_each("change", changes.iter().map(change_in_words));
    shown.json.insert("changes".into(), changes.iter().map(change_in_words).collect());
    describe_consequences(books, &changes, &mut shown).await?;
    if args.dry_run {
        return shown.print(global);
    }
    print_consequences(&shown);
    let old_keys = OldKeys::of_changes(books, &changes, args.despite).await?;
    let Some(sent) = send(&desk, changes, revision, report_if_so).await? else { return Ok(()) };
    if reason != Reason::Lose {
        eprintln!("change your sheet too, if it has the old id or address: `import` refuses those");
    }
    old_keys.check_again(books, &sent).await
}

const NEEDS_RULES_6: &str = "nothing was sent: this treasury cannot record why an id or an address \
    changes until the chain has moved to rules 6. Until then, use the commands of release 0.5.0";

/// Whether the register takes stated changes.
async fn is_current(Books { reader, .. }: &Books) -> anyhow::Result<bool> {
    match reader.stated(reader.treasury().fund).await {
        Err(error) if error.is_failed_view() => Ok(false),
        read => Ok(read.map(|_| true)?),
    }
}

async fn send(
    desk: &Desk<'_>,
    changes: Vec<Change>,
    revision: u64,
    report_if_so: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<Option<TransactionInfo>> {
    if changes.len() <= MAX_AMENDMENTS / 2 || matches!(changes[0], Change::Lose { .. }) {
        return changes::put_since(desk, &RegisterAction::Amend(changes), revision, report_if_so)
            .await;
    }
    let batch =
        BatchPlan::of_changes(changes, revision, false).context("there are too many changes")?;
    changes::send_batch(desk, &batch, |_| ()).await.map(Some)
}

struct Plan {
    /// Those that are not made yet.
    changes: Vec<Change>,
    /// The present id of each member who was named.
    ids: Vec<String>,
    /// The revision before any of them was looked up.
    revision: u64,
}

struct Planner<'a> {
    books: &'a Books,
    reason: Reason,
    is_current: bool,
    accounts: Option<NewAccounts>,
}

impl Planner<'_> {
    async fn plan(&mut self, pairs: &[[String; 2]]) -> anyhow::Result<Plan> {
        let reader = &self.books.reader;
        let revision = reader.summary().await?.revision;
        let lookups = pairs.iter().map(async |[name, _]| reader.identity(&who(name)).await);
        let found: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let given = BTreeSet::from_iter(pairs.iter().map(|[_, new]| new));
        let (mut plan, mut named) =
            (Plan { changes: Vec::new(), ids: Vec::new(), revision }, BTreeSet::new());
        for ([name, new], identity) in pairs.iter().zip(found) {
            // Otherwise running the command again would take each name for the next member.
            ensure!(
                name == new || !given.contains(name),
                "nothing was sent: {name:?} passes from one member to another, so name that member by their {}",
                if self.reason == Reason::Rename { "address" } else { "id" }
            );
            let missing = || format!("nothing was sent: member {name} is not in the register");
            let Identity { number, id, member, .. } = identity.with_context(missing)?;
            let member = match member {
                None if self.reason == Reason::Lose => Some(self.leaver(number, id).await?),
                member => member,
            };
            let member = member.with_context(|| match self.reason {
                Reason::Rename => format!(
                    "{}: `treasury readmit --as` brings a leaver back under another id",
                    missing()
                ),
                _ => format!("{}, since they have left. {LEAVER_LOST_KEY}", missing()),
            })?;
            ensure!(
                named.insert(number) || self.reason == Reason::Lose,
                "nothing was sent: member {:?} is named twice",
                member.id
            );
            plan.ids.push(member.id.clone());
            let is_present = [member.id.clone(), member.address.to_string()].contains(name);
            let Some(change) = self.change(number, &member, new).await? else { continue };
            ensure!(is_present, "{}: it may mean {:?}, so write that", missing(), member.id);
            plan.changes.push(change);
        }
        if let Reason::Rekey { not_lost: false } | Reason::Correct { not_lost: false } = self.reason
        {
            self.refuse_retired(&plan.changes).await?;
        }
        // Officers who list the same members in another order approve the same proposal.
        plan.changes.sort_by_cached_key(marrowgate_types::encode);
        Ok(plan)
    }

    /// It names every retired address, because one `--not-lost` answers for them all.
    async fn refuse_retired(&self, changes: &[Change]) -> anyhow::Result<()> {
        // The register itself refuses a plain move to a retired address.
        let returns = changes.iter().filter(|it| !matches!(it, Change::Move { .. }));
        let lookups = returns.filter_map(Change::arrival).map(async |(id, address)| {
            let left = self.books.reader.identity(&Who::Address(address)).await?.and_then(|it| it.left);
            anyhow::Ok(left.is_some_and(Cause::retires).then(|| {
                format!(
                    "{address} is retired, so its key may be lost or stolen. Check that member {id:?} \
                     has that key, and nobody else does.\n"
                )
            }))
        });
        let found: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let doubts = String::from_iter(found.into_iter().flatten());
        ensure!(
            doubts.is_empty(),
            "nothing was sent: {doubts}If all that is so, and the present address was a mistake, add --not-lost"
        );
        Ok(())
    }

    async fn leaver(&self, number: u64, id: String) -> anyhow::Result<Member> {
        let latest = self.books.reader.identity(&Who::Id(id.clone())).await?;
        ensure!(
            latest.is_some_and(|it| it.number == number),
            "nothing was sent: that member has left, and their id has since been another's. Bring them back \
             first, with `treasury readmit`, their address and a free id as --as"
        );
        let address = match self.books.reader.each_payee(&[&id]).await?[..] {
            [Payee::At(address)] => address,
            _ => NOBODY,
        };
        Ok(Member { id, address, shares: 0 })
    }

    /// What gives `member` the id or the address `new`, unless they have it.
    async fn change(
        &mut self,
        number: u64,
        member: &Member,
        new: &str,
    ) -> anyhow::Result<Option<Change>> {
        let (reader, id) = (&self.books.reader, member.id.clone());
        if self.reason == Reason::Rename {
            ensure!(
                new.parse::<Address>().is_err(),
                "nothing was sent: {new} is an address, and no id. For a new key, use `treasury rekey`"
            );
            return Ok((new != id).then(|| Change::Rename { id, new_id: new.into() }));
        }
        let address = match new {
            "new" if self.reason != Reason::Lose => self.new_account(member).await?,
            _ => new.parse().with_context(|| format!("nothing was sent: {new:?} is no address"))?,
        };
        let is_there = address == member.address;
        Ok(match self.reason {
            Reason::Lose => {
                let is_so = reader.stated(address).await?
                    == Some(Stated::Lost { number, successor: member.address });
                (!is_so).then_some(Change::Lose { id, address })
            }
            // An earlier release may have passed the address on, and the cash-outs from it wait for this.
            Reason::Correct { .. } if is_there && reader.stated(address).await?.is_some() => None,
            Reason::Correct { .. } => Some(Change::Correct { id, address }),
            _ if is_there => None,
            _ => Some(match reader.identity(&Who::Address(address)).await? {
                Some(Identity { number: last, left: Some(cause), .. })
                    if cause.retires()
                        && (!self.is_current
                            || last == number
                                && reader.stated(address).await? != Some(Stated::BroughtBack)) =>
                {
                    match self.is_current {
                        true => Change::Correct { id, address },
                        false => Change::MoveBack { id, from: member.address, address },
                    }
                }
                Some(Identity { left: Some(Cause::Left), .. }) if !self.is_current => {
                    bail!(
                        "nothing was sent: {address} is the address with which another member left"
                    )
                }
                _ => Change::Move { id, address },
            }),
        })
    }

    /// An account that the register has never had, unless the member's own has never been claimed. So
    /// running the command again does not move them again.
    async fn new_account(&mut self, member: &Member) -> anyhow::Result<Address> {
        let Books { reader, client, .. } = self.books;
        if account_number(reader.treasury().register, member.address).is_some()
            && client.account_keys(member.address, None).await?.keys.is_empty()
        {
            eprintln!(
                "this member keeps their account, {}, because it has never been claimed. Any links to \
                 it still work: `marrowgate treasury void` stops them, and `invite` makes a new one",
                member.address
            );
            return Ok(member.address);
        }
        let accounts = match &mut self.accounts {
            Some(accounts) => accounts,
            none => none.insert(NewAccounts::read(reader).await?),
        };
        let address = accounts.for_member(&member.id);
        eprintln!(
            "the new account is {address}. Once the move is done, `marrowgate treasury invite` makes its link"
        );
        Ok(address)
    }
}

/// Stops if a change gives a member an address at which their money would be stranded.
pub(super) async fn check_addresses(books: &Books, changes: &[Change]) -> anyhow::Result<()> {
    let arrivals = changes.iter().filter_map(Change::arrival);
    let rows =
        Vec::from_iter(arrivals.map(|(id, address)| Member { id: id.into(), address, shares: 0 }));
    for Member { address, .. } in &rows {
        ensure!(
            *address != NOBODY,
            "nothing was sent: money that is paid to the zero address is stranded"
        );
        ensure!(
            *address != books.reader.treasury().fund,
            "a member cannot have the treasury's own address"
        );
        let is_sponsors = address.as_member().is_some_and(|(_, number)| number == 0);
        ensure!(
            !is_sponsors,
            "a member cannot have a sponsor's address, where their money is stranded"
        );
    }
    check_payable(&books.client, &rows).await.context("nothing was sent")
}

/// Notes the open cash-outs that will follow a lost key, each address that was retired or a leaver's, and the
/// ballots that may lose a vote.
pub(super) async fn describe_consequences(
    books: &Books,
    changes: &[Change],
    notes: &mut Notes,
) -> anyhow::Result<()> {
    let reader = &books.reader;
    let lines_of = async |change: &Change| {
        let (id, mut cash_outs) = match change {
            Change::Move { id, .. } => (id, reader.cash_outs_of(&Who::Id(id.clone())).await?),
            Change::Lose { id, address } => (id, reader.cash_outs_from(*address).await?),
            Change::Correct { address, .. } => {
                let last = reader.identity(&Who::Address(*address)).await?;
                let warning = last.and_then(|Identity { id, left, .. }| match left? {
                    Cause::Left => Some(format!("{address} is the address with which {id:?} left")),
                    Cause::Removed => None,
                    Cause::Moved | Cause::Replaced => {
                        Some(format!("it brings BACK {address}, which was retired when {id:?} gave it up, and may be stolen"))
                    }
                });
                return anyhow::Ok(Vec::from_iter(warning.map(|it| ("warning", it))));
            }
            _ => return Ok(Vec::new()),
        };
        cash_outs.retain(|it| matches!(it.stage, CashOutStage::Asked | CashOutStage::Exported));
        let line = |CashOut { number, amount, address, .. }| {
            let (reference, coins) =
                (reader.treasury().bank_reference(number), books.coins(amount));
            (
                "follows",
                format!("{reference}: {coins} from {address}, if it is refunded, goes to {id:?}"),
            )
        };
        Ok(cash_outs.into_iter().map(line).collect())
    };
    let mut lines: Vec<_> =
        stream::iter(changes.iter().map(lines_of)).buffered(LOOKUPS_AT_ONCE).try_concat().await?;
    if changes.iter().any(|it| matches!(it, Change::Correct { .. } | Change::Lose { .. })) {
        let now = books.client.guardian(reader.treasury().register).await?.time.0;
        for Ballot { id, question, closed, .. } in reader.ballots().await? {
            if !closed && question.closes_ms.is_none_or(|ms| now <= ms) {
                lines.push(("warning", format!(
                    "the ballot {id:?} is open: a vote in it will not count if this takes its key from its \
                     member. Only an undoing before the ballot's end brings it back"
                )));
            }
        }
    }
    for name in ["warning", "follows"] {
        let own = Vec::from_iter(lines.iter().filter(|it| it.0 == name).map(|it| &*it.1));
        if !own.is_empty() {
            notes.text.add_each(name, &own);
            notes.json.insert(name.into(), own.into());
        }
    }
    Ok(())
}

/// Shows whoever approves those that are among `notes`.
pub(super) fn print_consequences(notes: &Notes) {
    let lists = ["warning", "follows"].into_iter().filter_map(|it| notes.json.get(it)?.as_array());
    lists
        .flatten()
        .filter_map(|it| it.as_str())
        .for_each(|it| eprintln!("{}", show::printable(it)));
}

/// Says how to free the cash-out that a refund has failed at, if it waits for the board.
pub(super) async fn explain_refund(books: &Books, error: anyhow::Error) -> anyhow::Error {
    let words = format!("{error:#}");
    let before = words.split_once(HAS_NO_OWNER).and_then(|it| it.0.split_whitespace().next_back());
    let Some(number) = before.and_then(|it| it.parse::<u64>().ok()) else { return error };
    let page = books.reader.cash_outs(Some(number.saturating_sub(1))).await.unwrap_or_default();
    let Some((CashOut { address, .. }, _)) = page.first() else { return error };
    let fund = books.reader.treasury().fund;
    anyhow::anyhow!(
        "{words}. It came from {address}. Find out whose key that was. If they have lost it, run `treasury rekey \
         {fund} --lost MEMBER {address}`. If they have it and it belongs in their row, run `treasury correct {fund} \
         MEMBER {address}`"
    )
}

pub(super) async fn readmit(args: Readmit, global: &Global) -> anyhow::Result<()> {
    let Readmit { send, member: name, shares, new_id, address } = args;
    let desk = send.open_after(Whose::OfficersAndStaff, global).await?;
    let reader = &desk.books.reader;
    ensure!(is_current(&desk.books).await?, "{NEEDS_RULES_6}");
    let revision = reader.summary().await?.revision;
    let identity = reader.identity(&who(&name)).await?;
    let Identity { number, id, member: present, .. } =
        identity.with_context(|| format!("nothing was sent: no member has ever had {name:?}"))?;
    if present.is_none() && matches!(who(&name), Who::Id(_)) {
        ensure!(
            !matches!(reader.payees(None, &[&name]).await?.1[..], [Payee::Latest(_)]),
            "nothing was sent: two members have had the id {name:?}, so name the leaver by their address"
        );
    }
    let left_with = match (who(&name), reader.each_payee(&[&id]).await?.pop()) {
        (Who::Address(address), _) | (_, Some(Payee::At(address))) => Some(address),
        _ => None,
    };
    let address = address
        .or(left_with)
        .context("nothing was sent: it is unknown where they are paid, so give --address")?;
    let member = Member { id: new_id.map_or(id, |it| sheet::joined(&it)), address, shares };
    if let Some(present) = present {
        ensure!(
            present == member,
            "nothing was sent: {name:?} has not left, and is member {:?}",
            present.id
        );
    }
    let report_if_so = async || {
        let is_back = |it: Identity| it.number == number && it.member.as_ref() == Some(&member);
        let is_so =
            async || Ok(reader.identity(&Who::Address(address)).await?.is_some_and(is_back));
        if !stays(&desk, is_so).await? {
            return Ok(false);
        }
        report_unchanged(&desk, Wish::RowsOf(&[&member.id])).await.map(|()| true)
    };
    if report_if_so().await? {
        return Ok(());
    }
    let changes = vec![Change::Readmit { number, member: member.clone() }];
    check_addresses(&desk.books, &changes).await?;
    changes::put_since(&desk, &RegisterAction::Amend(changes), revision, report_if_so)
        .await
        .map(drop)
}

//! Creating a treasury and loading a sheet: the work that takes many transactions.
//!
//! It can be interrupted anywhere. Importing the same sheet again sends only what is missing.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use marrowgate_client::api::{Level, TxStatus};
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_types::{Action, Address, Call, Transaction, TxId, Units};

use crate::narrowing::Narrowing;
use crate::new_accounts::invited_accounts;
use crate::pace::{Pace, WINDOWS};
use crate::packing::FirstRuns;
use crate::plan::check_one;
use crate::published::{Edits, Replanning};
use crate::reader::ATTEMPTS;
use crate::stranding::check_each_payable;
use crate::taken_out::TakenOut;
use crate::{
    BadMembers, Basis, Decision, Difference, Digest, Error, FirstImport, Import, ImportPlan,
    LoadedChunk, MAX_PIECE_BYTES, Member, NOBODY, Officers, Reader, Register, RegisterAction,
    Restarts, Roster, Summary, Totals, Treasury, Vouched, approval_nonce, on,
};

/// A released register returns 200 pieces at once, and runs out of memory at 512 KB of them.
const PIECE_BYTES: usize = MAX_PIECE_BYTES / 2;
/// How many times its usual units a chunk prepays, in each attempt to load an import.
const PREPAID_TIMES: [u64; 4] = [1, 4, 16, 64];

/// A key, the node that it sends through, and how long to wait.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Sender<'a> {
    pub client: &'a Client,
    pub signer: &'a Signer,
    pub wait: Wait,
}

impl Sender<'_> {
    /// Gets a treasury a reserved place, without which strangers can hold up its payouts. Only the
    /// chain's steward may, and only while the chain has room for one.
    pub async fn reserve(self, treasury: Treasury) -> Result<(), Error> {
        let steward = self.client.chain().await?.steward;
        if self.signer.address() != steward {
            return Err(Error::NotSteward(steward));
        }
        let contracts = vec![treasury.fund, treasury.register, treasury.ballots];
        self.in_passing().send_all(&[self.signer.sign(Action::Reserve { contracts })?], drop).await
    }

    /// This sender for a stage that only has to come before the next. Whatever makes a later
    /// block final makes this one final too.
    pub(crate) fn in_passing(self) -> Self {
        Self { wait: Wait { level: Level::Confirmed, ..self.wait }, ..self }
    }

    fn sign(&self, calls: impl IntoIterator<Item = Call>) -> Result<Vec<Transaction>, Error> {
        calls.into_iter().map(|call| Ok(self.signer.sign(Action::Call(call))?)).collect()
    }

    async fn send_all(
        &self,
        transactions: &[Transaction],
        progress: impl FnMut(usize),
    ) -> Result<(), Error> {
        let outcomes = self.client.send_all(transactions, self.wait, progress).await?;
        match outcomes.iter().find(|outcome| outcome.status == TxStatus::Failed) {
            None => Ok(()),
            Some(failed) => Err(self.failure_of(failed.id).await?),
        }
    }

    /// Sends the calls in stages of these lengths, each once the last has succeeded.
    pub(crate) async fn send_stages(
        &self,
        stages: &[usize],
        mut calls: impl Iterator<Item = Call>,
        progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (total, told) = (stages.iter().sum::<usize>() as u64, &Mutex::new((0, progress)));
        let send = async |window: Vec<Transaction>| {
            let (mut counted, began) = (0, Instant::now());
            let hear = |ended| {
                let (all, progress) = &mut *told.lock().expect("telling progress does not panic");
                *all = *all + ended - std::mem::replace(&mut counted, ended);
                progress(*all as u64, total);
            };
            self.send_all(&window, hear).await.map(|()| (window.len(), began.elapsed()))
        };
        let mut pace = Pace::new(self.client.params().await?.block_time_ms);
        for &stage in stages {
            let (mut open, mut left) = (FuturesUnordered::new(), stage);
            while left > 0 {
                if open.len() == WINDOWS
                    && let Some((count, took)) = open.try_next().await?
                {
                    pace.observe(count, took);
                }
                let count = pace.window().min(left);
                open.push(send(self.sign(calls.by_ref().take(count))?));
                left -= count;
            }
            open.map_ok(drop).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn ran_out(&self, id: TxId) -> Result<bool, Error> {
        let failure = self.client.transaction(id).await?.and_then(|info| info.failure);
        Ok(failure.is_some_and(|it| it.code == "out_of_units"))
    }

    async fn failure_of(&self, id: TxId) -> Result<Error, Error> {
        let failure = self.client.transaction(id).await?.and_then(|info| info.failure);
        Ok(Error::Failed { id, reason: failure.map(|it| it.message).unwrap_or_default() })
    }
}

/// Deploys a treasury that has no members, with the signer as its only officer.
pub async fn deploy(sender: Sender<'_>) -> Result<Treasury, Error> {
    found(sender, None).await
}

/// The same, and approves a `first` import.
async fn found(sender: Sender<'_>, first: Option<&RegisterAction>) -> Result<Treasury, Error> {
    // Each transaction needs earlier ones. Those that are sent together nearly always keep their
    // order, and then take one block in place of four, but nothing promises that.
    match found_in_stages(sender, first, &[6]).await {
        Err(Error::Failed { .. }) => found_in_stages(sender, first, &[1, 2, 2, 1]).await,
        founded => founded,
    }
}

/// Deploys a treasury, and approves the import of `members`, which [`load_first`] can then load.
pub async fn found_for<'a>(
    sender: Sender<'_>,
    members: &'a Roster,
) -> Result<(Treasury, FirstImport<'a>), Error> {
    members.iter().try_for_each(|it| check_one(&it))?;
    check_each_payable(sender.client, members.iter()).await?;
    let first_run = first_run(sender.client).await?;
    if !(0..members.len()).any(|row| members.lacks_address(row)) {
        let first = FirstImport::new(members, NOBODY, first_run);
        return Ok((found(sender, Some(&first.action())).await?, first));
    }
    // Accounts follow from the register's address, which is certain only once it is deployed.
    let treasury = found(sender.in_passing(), None).await?;
    let first = FirstImport::new(members, treasury.register, first_run);
    sender
        .send_all(&sender.sign([on(treasury.begin(&first.action()), Basis::FIRST)])?, drop)
        .await?;
    Ok((treasury, first))
}

/// Loads the import that [`found_for`] has approved. `progress` hears how many chunks of how many are in.
pub async fn load_first(
    sender: Sender<'_>,
    treasury: Treasury,
    first: &FirstImport<'_>,
    progress: impl FnMut(u64, u64),
) -> Result<Summary, Error> {
    load_first_but(sender, treasury, first, &HashSet::new(), progress).await
}

async fn load_first_but(
    sender: Sender<'_>,
    treasury: Treasury,
    first: &FirstImport<'_>,
    loaded: &HashSet<u32>,
    progress: impl FnMut(u64, u64),
) -> Result<Summary, Error> {
    let missing = first.chunks().filter(|chunk| !loaded.contains(&chunk.index));
    let calls = missing.map(|chunk| treasury.load(&chunk));
    sender
        .send_stages(&[first.chunk_count().saturating_sub(loaded.len())], calls, progress)
        .await?;
    Reader::new(&sender.client.at(sender.wait.level), treasury).summary().await
}

/// What an interrupted [`load_first`] has left to do.
pub struct RestOfFirst<'a> {
    first: FirstImport<'a>,
    loaded: HashSet<u32>,
    /// What the register has so far.
    pub present: Totals,
}

impl<'a> RestOfFirst<'a> {
    /// The rest, if the register is half loaded with the first import of these very `members`.
    pub async fn read(reader: &Reader, members: &'a Roster) -> Result<Option<Self>, Error> {
        let summary = reader.summary().await?;
        let Some(import @ &Import { revision: 0, root, chunks, .. }) = summary.unfinished_import()
        else {
            return Ok(None);
        };
        let first = FirstImport::new(
            members,
            reader.treasury().register,
            first_run(reader.client()).await?,
        );
        if first.action() != (RegisterAction::Import { revision: 0, root, chunks }) {
            return Ok(None);
        }
        let loaded = reader.loaded_chunks(import).await?.iter().map(|it| it.index).collect();
        let present = Totals { members: summary.members, shares: summary.total_shares };
        Ok(Some(Self { first, loaded, present }))
    }

    /// Loads it. `progress` hears how many of the missing chunks are in.
    pub async fn load(
        &self,
        sender: Sender<'_>,
        treasury: Treasury,
        progress: impl FnMut(u64, u64),
    ) -> Result<Summary, Error> {
        load_first_but(sender, treasury, &self.first, &self.loaded, progress).await
    }
}

async fn found_in_stages(
    sender: Sender<'_>,
    first: Option<&RegisterAction>,
    stages: &[usize],
) -> Result<Treasury, Error> {
    let mut transactions = Vec::new();
    let treasury = Treasury::deploy_under(sender.client.chain().await?.rules, |action| {
        let action = action.upgradable();
        let transaction = sender.signer.sign(action)?;
        let contract = Address::of_contract(sender.signer.address(), transaction.body().nonce);
        transactions.push(transaction);
        Ok::<_, Error>(contract)
    })?;
    let init = treasury.init(&Officers::sole(sender.signer.address()));
    let begin = first.map(|import| on(treasury.begin(import), Basis::FIRST));
    transactions.extend(sender.sign(init.into_iter().chain(begin))?);
    let mut transactions = transactions.into_iter();
    for &stage in stages {
        sender.send_all(&Vec::from_iter(transactions.by_ref().take(stage)), drop).await?;
    }
    Ok(treasury)
}

/// The units of a call's first run on this chain.
async fn first_run(client: &Client) -> Result<Units, Error> {
    Ok(client.params().await?.first_run_units())
}

/// Deploys a treasury and loads `members`. `progress` hears how many chunks of how many are in.
///
/// It is [reserved](Sender::reserve) if the sender may do that. [`Client::contract`] says whether it is.
pub async fn create(
    sender: Sender<'_>,
    members: &[Member],
    progress: impl FnMut(u64, u64),
) -> Result<Treasury, Error> {
    // With no chunk to follow, the founding itself must be waited for.
    let founder = if members.is_empty() { sender } else { sender.in_passing() };
    let roster = Roster::of(members)?;
    let (treasury, first) = found_for(founder, &roster).await?;
    // The treasury exists whatever comes of the reservation, so its caller must hear of it.
    let (loaded, _) =
        tokio::join!(load_first(sender, treasury, &first, progress), sender.reserve(treasury));
    loaded.map(|_| treasury)
}

/// What it takes to make the register equal to `sheet`, or nothing if it is. If an import of the
/// same sheet was interrupted, this is the rest of that one, and needs no new approvals.
/// A row with no address brings back the member whom one of the revisions in `undo` has removed under its id.
/// `progress` hears how many of the register's members have been read, of how many.
pub async fn plan_import(
    client: &Client,
    treasury: Treasury,
    sheet: &Arc<Roster>,
    undo: &[u64],
    vouched: Vouched,
    progress: impl FnMut(u64, u64),
) -> Result<Option<ImportPlan>, Error> {
    for member in sheet.iter() {
        check_one(&member)?;
        if [treasury.fund, treasury.register, treasury.ballots].contains(&member.address) {
            return Err(BadMembers::Strands { id: member.id, what: "the treasury's own" }.into());
        }
    }
    check_each_payable(client, sheet.iter()).await?;
    let reader = Reader::new(&client.at(Level::Confirmed), treasury);
    let undone = if undo.is_empty() { None } else { Some(TakenOut::read(&reader, undo).await?) };
    let filled = match &undone {
        Some(undone) => undone.fill(&reader, sheet).await?.map(Arc::new),
        None => None,
    };
    let sheet = filled.as_ref().unwrap_or(sheet);
    let (plan, unfinished) = compare(&reader, sheet, progress).await?;
    if let Some((old, new)) = plan.review().rewritten_id().filter(|_| unfinished.is_none()) {
        return Err(BadMembers::Rewritten { old: old.into(), new: new.into() }.into());
    }
    let first_run = first_run(client).await?;
    let plan = match unfinished {
        Some((import, loaded)) => {
            let plan = plan.resuming_or_fitted(&import, &loaded, first_run);
            if !plan.is_resumed()
                && let Some(cut) = published_cut(&reader, import.root).await?
            {
                plan.resuming_as(&import, &loaded, cut)
            } else {
                plan
            }
        }
        None if plan.difference() == Difference::default() => return Ok(None),
        None => as_proposed(&reader, plan.fitted(first_run)).await?,
    };
    // An import that is being resumed was approved as a whole.
    if !plan.is_resumed() {
        if plan.difference().added > 0 {
            let written = |id: &str| sheet.with_id(id).map_or(NOBODY, |row| sheet.address(row));
            let taken_out = match undone {
                Some(undone) => undone,
                None => TakenOut::read(&reader, undo).await?,
            };
            taken_out.check(&reader, &plan, written).await?;
        }
        plan.check_people(vouched)?;
        check_unclaimed(&reader, &plan).await?;
    }
    Ok(Some(plan))
}

/// Fails if a joiner's account has a key or a link already. Release 0.4.0 could invite one that was nobody's.
async fn check_unclaimed(reader: &Reader, plan: &ImportPlan) -> Result<(), Error> {
    let (rows, sides) = (&plan.review().rows, plan.review().rows.sides());
    let joiners = || rows.pairs().filter_map(|it| it.row()).filter(|&row| sides.is_joiner(row));
    if joiners().next().is_none() {
        return Ok(());
    }
    let claimed = reader.client().claimed(reader.treasury().register).await?;
    let mut invited = invited_accounts(reader).await?;
    let lowest = joiners().filter_map(|row| sides.account_number(sides.new_address(row))).min();
    invited.retain(|it| Some(*it.end()) >= lowest);
    let is_taken = |number: u32| {
        claimed.binary_search(&number).is_ok() || invited.iter().any(|it| it.contains(&number))
    };
    let mut accounts = joiners().map(|row| sides.new_address(row));
    let found = accounts.find(|&it| sides.account_number(it).is_some_and(is_taken));
    found.map_or(Ok(()), |it| Err(Error::ClaimedAccount(it)))
}

/// The same changes, cut as those of a pending proposal if one has them.
async fn as_proposed(reader: &Reader, mut plan: ImportPlan) -> Result<ImportPlan, Error> {
    for proposal in reader.proposals_of(reader.treasury().register).await? {
        let action @ RegisterAction::Import { root, .. } = &proposal.action else { continue };
        if plan.action() != *action
            && let Some(cut) = published_cut(reader, *root).await?
        {
            plan = plan.cut_as(action, cut);
        }
        if plan.action() == *action {
            break;
        }
    }
    Ok(plan)
}

async fn published_edits(reader: &Reader, root: Digest) -> Result<Option<Edits>, Error> {
    let published = reader.published(root).await?.concat();
    Ok(Edits::decode(&published))
}

/// How the proposer of an import has cut it, whatever the chain's parameters are now.
async fn published_cut(reader: &Reader, root: Digest) -> Result<Option<FirstRuns>, Error> {
    Ok(published_edits(reader, root).await?.map(|it| it.first_runs))
}

async fn compare(
    reader: &Reader,
    sheet: &Arc<Roster>,
    progress: impl FnMut(u64, u64),
) -> Result<(ImportPlan, Option<Unfinished>), Error> {
    let first_account = Restarts::read(reader.client()).await?.first_accounts().pop().unwrap_or(1);
    let begin = |register| {
        Narrowing::new(reader.treasury().register, register, sheet.clone())
            .giving_from(first_account)
    };
    let (narrowing, _, unfinished) = read_register(reader, begin, Narrowing::add, progress).await?;
    Ok((narrowing.plan()?, unfinished))
}

/// The import that a pending proposal is for, if its proposer has published it.
///
/// What was published is not trusted. It only gives a sheet, whose plan must be the very action.
pub async fn proposed_import(
    reader: &Reader,
    action: &RegisterAction,
) -> Result<Option<ImportPlan>, Error> {
    let RegisterAction::Import { root, .. } = action else { return Ok(None) };
    let Some(edits) = published_edits(reader, *root).await? else { return Ok(None) };
    let begin = |register| Replanning::new(reader.treasury().register, register, &edits);
    let (replanning, totals, _) = read_register(reader, begin, Replanning::add, |_, _| ()).await?;
    let (narrowing, first_runs) = (replanning.finish(), edits.first_runs);
    drop(edits);
    let plan = narrowing.and_then(|it| it.plan().ok());
    let plan = plan.map(|plan| plan.within(totals).cut_as(action, first_runs));
    Ok(plan.filter(|plan| plan.action() == *action))
}

/// An import, with the chunks that are loaded.
type Unfinished = (Import, Vec<LoadedChunk>);

/// Reads one revision of the register: `begin` gets it without its members, and `add` each of those.
async fn read_register<T>(
    reader: &Reader,
    begin: impl Fn(Register) -> T,
    add: impl Fn(&mut T, &Member),
    mut progress: impl FnMut(u64, u64),
) -> Result<(T, Totals, Option<Unfinished>), Error> {
    // Chunks that an interrupted import had already sent may still be arriving.
    for _ in 0..ATTEMPTS {
        let summary = reader.summary().await?;
        let unfinished = match summary.unfinished_import() {
            Some(import) => Some((import.clone(), reader.loaded_chunks(import).await?)),
            None => None,
        };
        let (revision, former) = (summary.revision, reader.former().await?);
        let mut read = begin(Register { revision, members: Vec::new(), former });
        reader.each_member(|member| add(&mut read, &member), &mut progress).await?;
        if reader.summary().await? == summary {
            let totals = Totals { members: summary.members, shares: summary.total_shares };
            return Ok((read, totals, unfinished));
        }
    }
    Err(Error::KeepsChanging)
}

/// Adds the signer's approval to an import, and loads it if that makes enough or there already
/// were. If not, it publishes the rows for the other officers. `progress` hears how many
/// transactions of how many are in.
pub async fn import(
    sender: Sender<'_>,
    treasury: Treasury,
    plan: &ImportPlan,
    progress: impl FnMut(u64, u64),
) -> Result<Decision<Summary>, Error> {
    let reader = Reader::new(&sender.client.at(Level::Confirmed), treasury);
    let begin = reader.bind(treasury.begin_import(plan)).await?;
    let nonce = approval_nonce(sender.client, sender.signer.address(), &begin).await?;
    let begin = sender.signer.sign_with(nonce, Action::Call(begin))?;
    let begun = sender.client.send(&begin, sender.wait, |_| {}).await?;
    if begun.status == TxStatus::Failed {
        return Err(sender.failure_of(begin.id()).await?);
    }
    let decision = begun.output.and_then(|output| borsh::from_slice(&output).ok());
    match decision.ok_or_else(|| Error::BadReply("propose".into()))? {
        pending @ Decision::Pending { .. } => {
            let present = reader.published(plan.root()).await?;
            let missing = || {
                // An empty piece ends the list, whatever has been published past it.
                let pieces = plan.published(PIECE_BYTES).chain([Vec::new()]).enumerate();
                pieces.filter(|(index, piece)| present.get(*index) != Some(piece))
            };
            let calls =
                missing().map(|(index, piece)| treasury.publish(plan.root(), index as u32, &piece));
            sender.send_stages(&[missing().count()], calls, progress).await?;
            Ok(pending)
        }
        Decision::Done(_) | Decision::AlreadyDone(_) => {
            Ok(Decision::Done(load_import(sender, treasury, plan, progress).await?))
        }
    }
}

/// Loads an import that has its approvals, and removes what was published of it.
pub async fn load_import(
    sender: Sender<'_>,
    treasury: Treasury,
    plan: &ImportPlan,
    mut progress: impl FnMut(u64, u64),
) -> Result<Summary, Error> {
    let reader = |level| Reader::new(&sender.client.at(level), treasury);
    let pieces = reader(Level::Confirmed).published(plan.root()).await?.len();
    let clearing = (0..pieces as u32).map(|index| treasury.publish(plan.root(), index, &[]));
    let stages = [plan.removals().len(), plan.additions().len(), pieces];
    // A long history of moves makes a change dearer than a plan can know. A repeated chunk changes nothing.
    for times in PREPAID_TIMES {
        let chunks =
            treasury.chunks(plan).map(|it| Call { max_units: Units(it.max_units.0 * times), ..it });
        let sent = sender.send_stages(&stages, chunks.chain(clearing.clone()), &mut progress).await;
        match sent {
            Err(Error::Failed { id, .. })
                if PREPAID_TIMES.last() != Some(&times) && sender.ran_out(id).await? => {}
            sent => {
                sent?;
                break;
            }
        }
    }
    reader(sender.wait.level).summary().await
}

//! Creating a treasury and loading a sheet: the work that takes many transactions.
//!
//! It can be interrupted anywhere. Importing the same sheet again sends only what is missing.

use marrowgate_client::api::{Level, TxStatus};
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_types::{Action, Address, Call, Transaction, TxId};

use crate::plan::check;
use crate::reader::ATTEMPTS;
use crate::{
    Decision, Difference, Error, ImportPlan, Member, Officers, Reader, Register, Replaced, Summary,
    Treasury,
};

/// How many chunks are signed and in flight at once. They fill ten blocks, and about 100 MB.
const WINDOW_CHUNKS: usize = 100_000;

/// A key, the node that it sends through, and how long to wait.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Sender<'a> {
    pub client: &'a Client,
    pub signer: &'a Signer,
    pub wait: Wait,
}

impl Sender<'_> {
    /// This sender for a stage that only has to come before the next. Whatever makes a later
    /// block final makes this one final too.
    fn in_passing(self) -> Self {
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

    async fn failure_of(&self, id: TxId) -> Result<Error, Error> {
        let failure = self.client.transaction(id).await?.and_then(|info| info.failure);
        Ok(Error::Failed { id, reason: failure.map(|it| it.message).unwrap_or_default() })
    }
}

/// Deploys a treasury that has no members, with the signer as its only officer.
pub async fn deploy(sender: Sender<'_>) -> Result<Treasury, Error> {
    let mut deployments = Vec::new();
    let treasury = Treasury::deploy(|action| {
        let transaction = sender.signer.sign(action)?;
        let contract = Address::of_contract(sender.signer.address(), transaction.body().nonce);
        deployments.push(transaction);
        Ok::<_, Error>(contract)
    })?;
    // The other two name the register, which must exist by then.
    for stage in [&deployments[..1], &deployments[1..]] {
        sender.in_passing().send_all(stage, drop).await?;
    }
    let init = treasury.init(&Officers::sole(sender.signer.address()));
    sender.send_all(&sender.sign(init)?, drop).await?;
    Ok(treasury)
}

/// Deploys a treasury and loads `members`. `progress` hears how many chunks of how many are in.
pub async fn create(
    sender: Sender<'_>,
    members: &[Member],
    progress: impl FnMut(u64, u64),
) -> Result<Treasury, Error> {
    let plan = ImportPlan::first(members)?;
    let treasury = deploy(sender.in_passing()).await?;
    import(sender, treasury, &plan, progress).await?;
    Ok(treasury)
}

/// What it takes to make the register equal to `sheet`, or nothing if it is. If an import of the
/// same sheet was interrupted, this is the rest of that one, and needs no new approvals.
pub async fn plan_import(
    client: &Client,
    treasury: Treasury,
    sheet: &[Member],
    replaced: Replaced,
) -> Result<Option<ImportPlan>, Error> {
    check(sheet)?;
    let reader = Reader::new(&client.at(Level::Confirmed), treasury);
    // Chunks that an interrupted import had already sent may still be arriving.
    for _ in 0..ATTEMPTS {
        let summary = reader.summary().await?;
        let unfinished = summary.unfinished_import();
        let loaded = match unfinished {
            Some(import) => reader.loaded_chunks(import).await?,
            None => Vec::new(),
        };
        let (members, former) = (reader.members().await?, reader.former().await?);
        if reader.summary().await? == summary {
            let register = Register { revision: summary.revision, members, former };
            let plan = ImportPlan::between(&register, sheet, replaced)?;
            return Ok(match unfinished {
                Some(import) => Some(plan.resuming(import, &loaded)),
                None => Some(plan).filter(|plan| plan.difference() != Difference::default()),
            });
        }
    }
    Err(Error::KeepsChanging)
}

/// Adds the signer's approval to an import, and loads it if that makes enough or there already
/// were. `progress` hears how many chunks of how many are in.
pub async fn import(
    sender: Sender<'_>,
    treasury: Treasury,
    plan: &ImportPlan,
    mut progress: impl FnMut(u64, u64),
) -> Result<Decision<Summary>, Error> {
    let total = plan.removals().len() + plan.additions().len();
    let begin = sender.signer.sign(Action::Call(treasury.begin_import(plan)))?;
    let begun = sender.client.send(&begin, sender.wait, |_| {}).await?;
    if begun.status == TxStatus::Failed {
        return Err(sender.failure_of(begin.id()).await?);
    }
    let decision = begun.output.and_then(|output| borsh::from_slice(&output).ok());
    match decision.ok_or_else(|| Error::BadReply("propose".into()))? {
        pending @ Decision::Pending { .. } => return Ok(pending),
        Decision::Done(_) | Decision::AlreadyDone(_) => {}
    }
    let (mut chunks, mut sent) = (treasury.chunks(plan), 0);
    for stage_end in [plan.removals().len(), total] {
        while sent < stage_end {
            let window = sender.sign(chunks.by_ref().take(WINDOW_CHUNKS.min(stage_end - sent)))?;
            sender.send_all(&window, |ended| progress((sent + ended) as u64, total as u64)).await?;
            sent += window.len();
        }
    }
    let reader = Reader::new(&sender.client.at(sender.wait.level), treasury);
    Ok(Decision::Done(reader.summary().await?))
}

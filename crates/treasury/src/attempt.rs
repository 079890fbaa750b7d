//! Keeps an officer to one live call for a payment, and finds the call that took an action.
//!
//! The fund pays an id once, and the cancel of an approval ends those behind it, so a spare
//! call pays nothing. But it holds its prepaid fee while it waits. An officer's *attempts* at an id
//! therefore take their nonces from a sequence that the id fixes, and each is made only when the one
//! before has ended. Two that are made at once share a nonce: the chain admits one, and a cancel of
//! either names both.
//!
//! Different officers share no nonce, so two may still send the last approval at once. Under rules 4
//! the second must leave theirs to wait: cancelling it would lapse the first.
//!
//! Any other approval takes its nonce likewise, from a sequence that its proposal fixes. A revocation
//! shares its nonce with nothing, so that no other call can displace it. The contract refuses what it revokes.

use std::collections::BTreeSet;
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_client::api::{Level, TransactionInfo, TxStatus};
use marrowgate_client::{Client, NonceUse, Wait, start_of_word};
use marrowgate_treasury_types::proposal_id;
use marrowgate_types::{Address, Call, Hash, Nonce, TxId, encode};

use crate::ahead::{action_on, is_void, sent, stands};
use crate::{Decision, Error, Order, Part, Payment, ProposalId, Reader, Treasury, without_basis};

/// What an officer who wants an order paid does next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attempt {
    /// Signs the call with this nonce, unless another officer's is [`Ahead`](crate::Ahead) and pays.
    Send(Nonce),
    /// Sends nothing, because this call is under way and needs no help.
    Follow(TxId),
}

/// An officer's first attempt that has not ended.
enum Latest {
    /// No block holds it, though it may be pending.
    Unused(Nonce),
    Live(Box<TransactionInfo>),
}

/// Decides what `officer` does about `order`, whether by proposing it or by approving a proposal.
pub async fn next_attempt(
    client: &Client,
    treasury: Treasury,
    officer: Address,
    order: &Order,
) -> Result<Attempt, Error> {
    let client = &client.at(Level::Confirmed);
    let reader = Reader::new(client, treasury);
    let under_way = |call| Error::UnderWay { id: order.id.clone(), call };
    let own = match latest(client, treasury, officer, &order.id).await? {
        Latest::Live(own) => own,
        Latest::Unused(nonce) => {
            // If the node lacks the block that would tell what another's call is, nothing is safe to send.
            for other in reader.officers().await?.addresses.into_iter().filter(|&it| it != officer)
            {
                if let Latest::Live(call) = latest(client, treasury, other, &order.id).await? {
                    sent(client, call.id).await?.ok_or_else(|| under_way(call.id))?;
                }
            }
            return Ok(Attempt::Send(nonce));
        }
    };
    let (_, signed) = sent(client, own.id).await?.ok_or_else(|| under_way(own.id))?;
    let ((call, given), now) = (without_basis(signed.clone()), reader.basis(treasury.fund).await?);
    let then = given.unwrap_or(now);
    let is_for_order = match call.method.as_str() {
        "propose" | "propose_titled" => call.input.starts_with(&encode(order)),
        "approve" => call.input == proposal_id(call.contract, then.term, &action_on(order, then)),
        _ => false,
    };
    let counts = own.status == TxStatus::Running
        || (stands(order, then, now)
            && !is_void(client, (own.id, officer), (&signed, order), now).await?);
    if is_for_order && counts { Ok(Attempt::Follow(own.id)) } else { Err(under_way(own.id)) }
}

/// The nonce for `officer`'s `approval` of anything but a payment. It must name its basis.
pub async fn approval_nonce(
    client: &Client,
    officer: Address,
    approval: &Call,
) -> Result<Nonce, Error> {
    first_unused(client, officer, sequence(&proposal_in(approval))).await
}

/// The proposal that `approval` names, or whose whole action is its input.
fn proposal_in(approval: &Call) -> ProposalId {
    let (Call { contract, method, input, .. }, basis) = without_basis(approval.clone());
    match borsh::from_slice(&input) {
        Ok(proposal) if method == "approve" => proposal,
        _ => proposal_id(contract, basis.map_or(0, |it| it.term), &Encoded(&input)),
    }
}

/// The proposal that a `call` to this `part` approves, if it is an approval with a basis.
pub(crate) fn approved_by(call: &Call, part: Part) -> Option<ProposalId> {
    let basis = without_basis(call.clone()).1?;
    if part != Part::Fund || call.method == "approve_on" {
        return Some(proposal_in(call));
    }
    let order = Order::deserialize(&mut &call.input[..]).ok()?;
    Some(proposal_id(call.contract, basis.term, &action_on(&order, basis)))
}

/// The call that paid the order with this `id`, if a present officer's attempt did and the node
/// remembers it.
pub async fn paying_call(reader: &Reader, id: &str) -> Result<Option<TransactionInfo>, Error> {
    taker::<Payment>(reader, None, sequence(&(reader.treasury().fund, id))).await
}

/// The latest approval, of `asker`'s or a present officer's, that took the action of `proposal`, whose
/// result is a `T`. It finds no payment, since the nonces of those do not follow from their proposals.
pub async fn deciding_call<T: BorshDeserialize>(
    reader: &Reader,
    asker: Address,
    proposal: ProposalId,
) -> Result<Option<TransactionInfo>, Error> {
    taker::<T>(reader, Some(asker), sequence(&proposal)).await
}

/// The latest call that took its action, among the officers' and `also`'s from the nonce `first` on.
async fn taker<T: BorshDeserialize>(
    reader: &Reader,
    also: Option<Address>,
    first: Nonce,
) -> Result<Option<TransactionInfo>, Error> {
    let mut takers = Vec::new();
    for officer in BTreeSet::from_iter(reader.officers().await?.addresses.into_iter().chain(also)) {
        for nonce in (first.0..).map(Nonce) {
            match reader.client().nonce_use(officer, nonce).await? {
                NonceUse::Unused => break,
                NonceUse::By(call) if is_taken::<T>(&call) => takers.push(*call),
                NonceUse::By(_) | NonceUse::Forgotten { .. } => {}
            }
        }
    }
    Ok(takers.into_iter().max_by_key(|call| call.ended_height))
}

/// Whether this approval was the last, and took its action.
pub fn is_taken<T: BorshDeserialize>(approval: &TransactionInfo) -> bool {
    let decision = approval.output.as_ref().and_then(|output| borsh::from_slice(output).ok());
    approval.failure.is_none() && matches!(decision, Some(Decision::<T>::Done(_)))
}

/// An action that is in its encoding already.
struct Encoded<'a>(&'a [u8]);

impl BorshSerialize for Encoded<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

/// The first nonce of the sequence that `subject` fixes.
fn sequence(subject: &impl BorshSerialize) -> Nonce {
    let Hash(digest) = Hash::of(&encode(subject));
    start_of_word(u64::from_le_bytes(digest.as_chunks().0[0]))
}

async fn first_unused(client: &Client, officer: Address, mut nonce: Nonce) -> Result<Nonce, Error> {
    while client.nonce_use(officer, nonce).await? != NonceUse::Unused {
        nonce.0 += 1;
    }
    Ok(nonce)
}

async fn latest(
    client: &Client,
    treasury: Treasury,
    officer: Address,
    id: &str,
) -> Result<Latest, Error> {
    let mut nonce = sequence(&(treasury.fund, id));
    loop {
        match client.nonce_use(officer, nonce).await? {
            NonceUse::Unused => return Ok(Latest::Unused(nonce)),
            NonceUse::By(call) if !call.status.has_ended() => return Ok(Latest::Live(call)),
            // Nobody has stopped this one, so a fork that runs it again does what its officer wants.
            NonceUse::By(call)
                if call.failure.is_none() && call.contract == Some(treasury.fund) => {}
            // Until its failure or its cancel is final, a change of fork could revive it.
            NonceUse::By(call) if !call.outcome().has_ended_at(Level::Final) => {
                client.wait(call.id, Wait::FINAL, |_| {}).await?;
            }
            NonceUse::By(_) | NonceUse::Forgotten { .. } => {}
        }
        nonce.0 += 1;
    }
}

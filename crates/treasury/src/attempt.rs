//! Keeps a payment to as many live calls as it needs, and a revoked approval from coming back.
//!
//! The fund pays an id once, and an officer's cancel makes every other approval lapse, so a spare
//! call pays nothing. But it holds its prepaid fee while it waits. An officer's *attempts* at an id
//! therefore take their nonces from a sequence that the id fixes, and each is made only when the one
//! before has ended. Two that are made at once share a nonce: the chain admits one, and a cancel of
//! either names both.
//!
//! Different officers share no nonce, so two may still send the last approval at once. The second
//! must leave theirs to wait: cancelling it would lapse the first.
//!
//! Any other approval takes its nonce likewise, from a sequence that its proposal fixes, and a
//! revocation takes the next of the same sequence. So a copy of the approval that some node still
//! holds has lost its nonce by then, to a later copy or to the revocation.

use std::collections::BTreeSet;
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_client::api::{Level, TransactionInfo, TxStatus};
use marrowgate_client::{Client, NonceUse, Wait, start_of_word};
use marrowgate_treasury_types::proposal_id;
use marrowgate_types::{Action, Address, Call, Hash, Nonce, TxId, encode};

use crate::ahead::{action_on, stands};
use crate::{
    Basis, Decision, Error, FundAction, Order, Payment, Proposal, ProposalId, Reader, Treasury,
    only_approves, without_basis,
};

/// What an officer who wants an order paid does next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Attempt {
    /// Signs the call with this nonce.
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
    let calls = Calls::read(client, treasury, officer, order).await?;
    match &calls.own {
        Latest::Unused(nonce) => {
            let payer = calls.payer(client, order).await?;
            Ok(payer.map_or(Attempt::Send(*nonce), Attempt::Follow))
        }
        Latest::Live(call) if calls.approves(client, call, order).await? => {
            Ok(Attempt::Follow(call.id))
        }
        Latest::Live(call) => Err(Error::UnderWay { id: order.id.clone(), call: call.id }),
    }
}

/// The nonce for `officer`'s `approval` of anything but a payment. It must name its basis.
pub async fn approval_nonce(
    client: &Client,
    officer: Address,
    approval: &Call,
) -> Result<Nonce, Error> {
    let (Call { contract, method, input, .. }, basis) = without_basis(approval.clone());
    let proposal = match borsh::from_slice(&input) {
        Ok(proposal) if method == "approve" => proposal,
        _ => proposal_id(contract, basis.map_or(0, |it| it.term), &Encoded(&input)),
    };
    first_unused(client, officer, sequence(&proposal)).await
}

/// The nonce with which `officer` revokes a `proposal`, which is for `order` if it is a payment.
pub async fn revocation_nonce(
    client: &Client,
    treasury: Treasury,
    officer: Address,
    proposal: ProposalId,
    order: Option<&Order>,
) -> Result<Nonce, Error> {
    let first = order.map_or(sequence(&proposal), |it| sequence(&(treasury.fund, &it.id)));
    first_unused(client, officer, first).await
}

/// The call that paid the order with this `id`, if a present officer's attempt did and the node
/// remembers it.
pub async fn paying_call(reader: &Reader, id: &str) -> Result<Option<TransactionInfo>, Error> {
    let first = sequence(&(reader.treasury().fund, id));
    for officer in reader.officers().await?.addresses {
        if let Some(call) = taker::<Payment>(reader.client(), officer, first).await? {
            return Ok(Some(call));
        }
    }
    Ok(None)
}

/// The approval of `officer`'s that took the action of `proposal`, whose result is a `T`. It finds no
/// payment, since the nonces of those do not follow from their proposals.
pub async fn deciding_call<T: BorshDeserialize>(
    client: &Client,
    officer: Address,
    proposal: ProposalId,
) -> Result<Option<TransactionInfo>, Error> {
    taker::<T>(client, officer, sequence(&proposal)).await
}

/// The call that took its action, among `officer`'s from `nonce` on.
async fn taker<T: BorshDeserialize>(
    client: &Client,
    officer: Address,
    mut nonce: Nonce,
) -> Result<Option<TransactionInfo>, Error> {
    loop {
        match client.nonce_use(officer, nonce).await? {
            NonceUse::Unused => return Ok(None),
            NonceUse::By(call) if is_taken::<T>(&call) => return Ok(Some(*call)),
            NonceUse::By(_) | NonceUse::Forgotten => nonce.0 += 1,
        }
    }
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

/// How far the officers have come with an order.
struct Calls {
    own: Latest,
    /// The other officers' live calls for its id, in the order in which they run.
    others: Vec<TransactionInfo>,
    /// Those whose approvals are recorded and have not lapsed.
    approvers: BTreeSet<Address>,
    threshold: usize,
    basis: Basis,
}

impl Calls {
    async fn read(
        client: &Client,
        treasury: Treasury,
        officer: Address,
        order: &Order,
    ) -> Result<Self, Error> {
        let reader = Reader::new(client, treasury);
        let officers = reader.officers().await?;
        let mut others = Vec::new();
        for &other in officers.addresses.iter().filter(|&&other| other != officer) {
            if let Latest::Live(call) = latest(client, treasury, other, &order.id).await? {
                others.push(*call);
            }
        }
        others.sort_by_key(place);
        let own = latest(client, treasury, officer, &order.id).await?;
        // Read after the calls, so that an approval which is recorded meanwhile is not missed.
        let mut proposals: Vec<Proposal<FundAction>> = reader.proposals_of(treasury.fund).await?;
        proposals.retain(|proposal| proposal.action.order == *order);
        let approvers = proposals.iter().flat_map(|it| it.approvers.clone()).collect();
        let (threshold, basis) = (officers.threshold.into(), reader.basis(treasury.fund).await?);
        Ok(Self { own, others, approvers, threshold, basis })
    }

    /// Whether `call` is an approval of `order` that has not lapsed. If the node lacks the block
    /// that would tell, nothing is safe to send.
    async fn approves(
        &self,
        client: &Client,
        call: &TransactionInfo,
        order: &Order,
    ) -> Result<bool, Error> {
        let signed = client.signed_transaction(call.id).await?;
        let signed =
            signed.ok_or_else(|| Error::UnderWay { id: order.id.clone(), call: call.id })?;
        let Action::Call(sent) = signed.transaction.into_parts().0.action else { return Ok(false) };
        let ((sent, given), now) = (without_basis(sent), self.basis);
        let then = given.unwrap_or(now);
        let action = action_on(order, then);
        let is_for_order = match sent.method.as_str() {
            "propose" => sent.input == encode(order),
            "approve" => sent.input == proposal_id(sent.contract, then.term, &action),
            _ => false,
        };
        Ok(is_for_order && (stands(order, then, now) || call.status == TxStatus::Running))
    }

    /// The other officer's call that brings the last approval.
    async fn payer(&self, client: &Client, order: &Order) -> Result<Option<TxId>, Error> {
        let mut approvers = self.approvers.clone();
        for call in &self.others {
            if self.approves(client, call, order).await? {
                approvers.insert(call.sender);
                let is_running = call.status == TxStatus::Running;
                if approvers.len() >= self.threshold
                    || (is_running && !only_approves(client, call.id).await?)
                {
                    return Ok(Some(call.id));
                }
            }
        }
        Ok(None)
    }
}

/// A live call's place in line. One that runs has none, which sorts first.
fn place(call: &TransactionInfo) -> Option<u64> {
    call.waiting.as_ref().map(|waiting| waiting.place)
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
            // Until its end is final, a change of fork could revive it.
            NonceUse::By(call) if !call.outcome().has_ended_at(Level::Final) => {
                client.wait(call.id, Wait::FINAL, |_| {}).await?;
            }
            NonceUse::By(_) | NonceUse::Forgotten => {}
        }
        nonce.0 += 1;
    }
}

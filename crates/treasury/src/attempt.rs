//! Keeps a payment to as many live calls as it needs.
//!
//! The fund pays an id once, and an officer's cancel makes every other approval lapse, so a spare
//! call pays nothing. But it holds its prepaid fee while it waits. An officer's *attempts* at an id
//! therefore take their nonces from a sequence that the id fixes, and each is made only when the one
//! before has ended. Two that are made at once share a nonce: the chain admits one, and a cancel of
//! either names both.
//!
//! Different officers share no nonce, so two may still send the last approval at once. The second
//! must leave theirs to wait: cancelling it would lapse the first.

use std::collections::BTreeSet;

use marrowgate_client::api::{Level, TransactionInfo, TxStatus};
use marrowgate_client::{Client, NonceUse, Wait, start_of_word};
use marrowgate_treasury_types::proposal_id;
use marrowgate_types::{Action, Address, Hash, Nonce, TxId, encode};

use crate::{
    Basis, Error, FundAction, Order, PaymentKind, Proposal, Reader, Treasury, without_basis,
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
        let reads_members = !matches!(order.kind, PaymentKind::Withdrawal { .. });
        let then = given.unwrap_or(now);
        let revision = reads_members.then_some(then.revision);
        let action = FundAction { order: order.clone(), revision };
        let is_for_order = match sent.method.as_str() {
            "propose" => sent.input == encode(order),
            "approve" => sent.input == proposal_id(sent.contract, then.term, &action),
            _ => false,
        };
        let stands = now == Basis { revision: revision.unwrap_or(now.revision), ..then };
        Ok(is_for_order && (stands || call.status == TxStatus::Running))
    }

    /// The other officer's call that brings the last approval.
    async fn payer(&self, client: &Client, order: &Order) -> Result<Option<TxId>, Error> {
        let mut approvers = self.approvers.clone();
        for call in &self.others {
            if self.approves(client, call, order).await? {
                approvers.insert(call.sender);
                if call.status == TxStatus::Running || approvers.len() >= self.threshold {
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
    let Hash(digest) = Hash::of(&encode(&(treasury.fund, id)));
    let mut nonce = start_of_word(u64::from_le_bytes(digest.as_chunks().0[0]));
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

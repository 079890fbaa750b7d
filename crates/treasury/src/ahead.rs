//! What the calls that run or wait at a treasury will do, which its state does not show yet.

use std::collections::BTreeSet;

use marrowgate_client::Client;
use marrowgate_client::api::{CallRequest, Level, TxStatus};
use marrowgate_treasury_types::{proposal_id, skeleton};
use marrowgate_types::{Action, Address, Amount, Body, Call, TxId};

use crate::{
    Basis, Decision, Error, FundAction, Order, PaymentKind, Proposal, ProposalId, Reader, units,
    without_basis,
};

/// How many of one officer's waiting calls are looked at, so that junk slows nobody else down.
const CALLS_PER_OFFICER: usize = 32;

/// The payments that a new call to the fund would wait for.
pub struct Ahead {
    /// What they leave in the fund, not counting a dividend's remainder.
    pub balance: Amount,
    /// Each with its call, in the order in which they are made.
    pub payments: Vec<(Order, TxId)>,
    /// The proposals as they will stand by then.
    proposals: Vec<Proposal<FundAction>>,
    threshold: usize,
    members: u64,
}

impl Ahead {
    /// Goes through the fund's line as the fund will, if nothing is cancelled.
    pub async fn read(reader: &Reader) -> Result<Self, Error> {
        let (client, fund) = (&reader.client().at(Level::Confirmed), reader.treasury().fund);
        let reader = Reader::new(client, reader.treasury());
        let officers = reader.officers().await?;
        let line = line(client, fund, &officers.addresses).await?;
        let mut ahead = Self {
            balance: client.account(fund).await?.balance,
            payments: Vec::new(),
            proposals: reader.proposals_of(fund).await?,
            threshold: officers.threshold.into(),
            members: reader.summary().await?.members,
        };
        let now = reader.basis(fund).await?;
        for (id, is_running) in line {
            let Some((sender, call)) = sent(client, id).await? else { continue };
            let (call, given) = without_basis(call);
            let Some(order) = ahead.order_of(&call) else { continue };
            // Asked after the balance was read, so that a payment which lands now counts only once.
            if ahead.like(&order).is_some() || reader.payment(&order.id).await?.is_some() {
                continue;
            }
            let pays = if is_running && !only_approves(client, id).await? {
                true
            } else {
                let then = given.unwrap_or(now);
                let action = action_on(&order, then);
                let proposal = proposal_id(fund, then.term, &action);
                stands(&order, then, now) && ahead.approve(proposal, action, sender)
            };
            if let Some(left) = ahead.balance.checked_sub(ahead.cost(&order)).filter(|_| pays) {
                ahead.balance = left;
                ahead.payments.push((order, id));
            }
        }
        Ok(ahead)
    }

    /// What the fund must hold for `order` to begin.
    pub fn cost(&self, order: &Order) -> Amount {
        let times = if order.kind == PaymentKind::Grant { self.members } else { 1 };
        Amount(order.amount.0.saturating_mul(times.into()))
    }

    /// The payment that takes the id of `order`, or one that looks like it.
    pub fn like(&self, order: &Order) -> Option<&(Order, TxId)> {
        self.payments.iter().find(|(other, _)| skeleton(&other.id) == skeleton(&order.id))
    }

    /// Whether `officer`'s approval of `order` would be the last.
    pub fn is_decided_by(&self, order: &Order, officer: Address) -> bool {
        let proposals = self.proposals.iter().filter(|it| it.action.order == *order);
        let approvers = proposals.flat_map(|it| &it.approvers).chain([&officer]);
        BTreeSet::from_iter(approvers).len() >= self.threshold
    }

    fn order_of(&self, call: &Call) -> Option<Order> {
        match call.method.as_str() {
            "propose" => borsh::from_slice(&call.input).ok(),
            "approve" => {
                let proposal = self.proposals.iter().find(|it| call.input == it.id)?;
                Some(proposal.action.order.clone())
            }
            _ => None,
        }
    }

    /// Records an approval, and returns whether it is the last.
    fn approve(&mut self, id: ProposalId, action: FundAction, officer: Address) -> bool {
        let is_last = self.is_decided_by(&action.order, officer);
        self.proposals.push(Proposal { id, action, approvers: vec![officer] });
        is_last
    }
}

/// What an approval of `order` on `basis` is for.
pub(crate) fn action_on(order: &Order, basis: Basis) -> FundAction {
    let reads_members = !matches!(order.kind, PaymentKind::Withdrawal { .. });
    FundAction { order: order.clone(), revision: reads_members.then_some(basis.revision) }
}

/// Whether an approval of `order` that was given `then` has not lapsed `now`.
pub(crate) fn stands(order: &Order, then: Basis, now: Basis) -> bool {
    let revision = action_on(order, then).revision.unwrap_or(now.revision);
    now == Basis { revision, revocations: now.revocations, ..then }
}

/// Whether the running call `id` only records an approval, and leaves its action to a later one.
pub async fn only_approves(client: &Client, id: TxId) -> Result<bool, Error> {
    let Some((sender, call)) = sent(client, id).await? else { return Ok(false) };
    let request = CallRequest {
        caller: Some(sender),
        max_units: Some(units::TRIAL),
        ..CallRequest::new(&call.method, call.input.clone())
    };
    let trial = client.at(Level::Confirmed).simulate(call.contract, &request).await?;
    Ok(trial.failure.is_none()
        && matches!(borsh::from_slice(&trial.output), Ok(Decision::<()>::Pending { .. })))
}

/// The call `id` with its sender, if the node still has it.
async fn sent(client: &Client, id: TxId) -> Result<Option<(Address, Call)>, Error> {
    let signed = client.signed_transaction(id).await?;
    Ok(match signed.map(|it| it.transaction.into_parts().0) {
        Some(Body { sender, action: Action::Call(call), .. }) => Some((sender, call)),
        _ => None,
    })
}

/// The call that runs at `fund` and the officers' that wait there, in order, and which it is that runs.
async fn line(
    client: &Client,
    fund: Address,
    officers: &[Address],
) -> Result<Vec<(TxId, bool)>, Error> {
    let mut ids = BTreeSet::new();
    for &officer in officers {
        let calls = client.open_calls(officer).await?.calls.into_iter();
        ids.extend(calls.filter(|it| it.contract == fund).take(CALLS_PER_OFFICER).map(|it| it.id));
    }
    // Its sender may be an officer no longer.
    ids.extend(client.account(fund).await?.computation);
    let mut calls = Vec::new();
    for id in ids {
        calls.extend(client.transaction(id).await?.filter(|call| !call.status.has_ended()));
    }
    calls.sort_by_key(|call| call.waiting.as_ref().map(|waiting| waiting.place));
    Ok(calls.iter().map(|call| (call.id, call.status == TxStatus::Running)).collect())
}

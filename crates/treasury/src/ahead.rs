//! What the calls that run or wait at a treasury will do, which its state does not show yet.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::Client;
use marrowgate_client::api::{CallRequest, Level, SignedTransaction, Simulation, TxStatus};
use marrowgate_treasury_types::{IS_LOST, IS_REVOKED, proposal_id, skeleton};
use marrowgate_types::{Action, Address, Amount, Body, Call, Height, Nonce, Rules, TxId};

use crate::reader::view;
use crate::{
    Basis, Error, FundAction, Officers, Order, PaymentKind, Proposal, ProposalId, Prospect, Reader,
    units, without_basis,
};

/// How many reads are under way at once, so that a long line takes few round trips.
const READS_AT_ONCE: usize = 16;

/// The payments that a new call to the fund would wait for.
pub struct Ahead {
    /// What they leave in the fund, not counting a dividend's remainder, the pots or the cash-outs that wait.
    pub balance: Amount,
    /// Set if that is unknown, because the size of a grant that runs is. The balance is then 0.
    pub is_balance_unknown: bool,
    /// The payment that runs, if it pays members or their returned cash-outs.
    pub running: Option<RunningPayout>,
    /// Each with its call, in the order in which they are made.
    pub payments: Vec<(Order, TxId)>,
    /// Their indexes, by the skeletons of their ids.
    taken: BTreeMap<String, usize>,
    /// The orders and their approvers, as they will stand by then.
    proposals: BTreeMap<ProposalId, (Order, BTreeSet<Address>)>,
    /// The revocations in line. Each voids its officer's approvals that are signed before it has run.
    revocations: BTreeMap<(ProposalId, Address), TxId>,
    /// The coins of the cash-outs that wait, or are in a run that is not settled.
    set_aside: Amount,
    has_pots: bool,
    fund: Address,
    basis: Basis,
    officers: Officers,
    members: u64,
    /// How many members each pending grant has on its record date.
    granted: BTreeMap<ProposalId, u64>,
}

/// In the fund's refusals of a record date. The fund of 0.4.0 has none, so only a trial can tell.
const HAS_LATER_DATE: &str = "the register has changed since";

/// A payout that has begun. It pays the addresses of its start, whatever has changed since.
#[derive(Debug, Clone)]
pub struct RunningPayout {
    /// What it pays.
    pub order: Order,
    /// Its call.
    pub call: TxId,
    /// The block in which that began.
    pub started: Height,
    /// Whether the register is known to be as it was at the start and on the record date.
    pub has_present_shares: bool,
    /// How many members and shares it pays, unless an earlier release recorded too little.
    pub totals: Option<(u64, u128)>,
}

/// A call that runs or waits.
struct InLine {
    id: TxId,
    sender: Address,
    call: Call,
    /// The block in which it began, if it runs.
    started: Option<Height>,
}

impl Ahead {
    /// The orders that will still await approval once the line has run.
    pub fn pending(&self) -> impl Iterator<Item = &Order> {
        self.proposals.values().map(|(order, _)| order)
    }

    /// The payouts to members that have yet to begin, each with its call.
    pub fn waiting_payouts(&self) -> impl Iterator<Item = &(Order, TxId)> {
        let running = self.running.as_ref().map(|it| it.call);
        self.payments.iter().filter(move |it| it.0.kind.credits_members() && Some(it.1) != running)
    }

    /// Goes through the fund's line as the fund will, if nothing is cancelled.
    pub async fn read(reader: &Reader) -> Result<Self, Error> {
        let (client, fund) = (&reader.client().at(Level::Confirmed), reader.treasury().fund);
        let reader = Reader::new(client, reader.treasury());
        let officers = reader.officers().await?;
        let line = line(&reader, &officers.addresses).await?;
        let standing = |it: Proposal<FundAction>| {
            (it.id, (it.action.order, BTreeSet::from_iter(it.approvers)))
        };
        let (held, set_aside) = (client.account(fund).await?.balance, reader.set_aside().await?);
        let pots = reader.pots().await?;
        let mut ahead = Self {
            balance: held
                .saturating_sub(set_aside + pots.as_ref().map_or(Amount::ZERO, |it| it.total)),
            has_pots: pots.is_some(),
            set_aside,
            is_balance_unknown: false,
            running: None,
            payments: Vec::new(),
            taken: BTreeMap::new(),
            proposals: reader.proposals_of(fund).await?.into_iter().map(standing).collect(),
            revocations: BTreeMap::new(),
            fund,
            basis: reader.basis(fund).await?,
            officers,
            members: reader.summary().await?.members,
            granted: BTreeMap::new(),
        };
        for (&proposal, (order, _)) in &ahead.proposals {
            if order.kind == PaymentKind::Grant {
                ahead.granted.insert(proposal, reader.prospect(order).await?.record.members);
            }
        }
        for InLine { call, .. } in line.iter().filter(|it| it.started.is_some() || is_old(&it.call))
        {
            ahead.recall(&reader, call).await?;
        }
        // Asked after the balance was read, so that a payment which lands now counts only once.
        let orders = line.iter().filter_map(|it| ahead.order_of(&without_basis(it.call.clone()).0));
        let ids = BTreeSet::from_iter(orders.map(|order| order.id));
        let paid = read_all(&ids, |id| reader.payment(id)).await?;
        let paid = BTreeSet::from_iter(paid.into_iter().map(|payment| payment.order.id));
        for next in line {
            ahead.pass(&reader, next, &paid).await?;
        }
        Ok(ahead)
    }

    /// Finds what an `approval` pays that may go ahead though its proposal has lapsed, and is not listed.
    async fn recall(&mut self, reader: &Reader, approval: &Call) -> Result<(), Error> {
        let (call, given) = without_basis(approval.clone());
        if let ("approve", Ok(proposal)) = (&*call.method, call.input[..].try_into())
            && let Some(order) = reader.order_of(given.unwrap_or(self.basis).term, proposal).await?
        {
            self.proposals.entry(proposal).or_insert((order, BTreeSet::new()));
        }
        Ok(())
    }

    /// Takes the next call into account.
    async fn pass(
        &mut self,
        reader: &Reader,
        next: InLine,
        paid: &BTreeSet<String>,
    ) -> Result<(), Error> {
        let client = reader.client();
        let (id, sender, (call, given)) = (next.id, next.sender, without_basis(next.call.clone()));
        if let ("revoke" | "revoke_all", Ok(proposal)) = (&*call.method, call.input[..].try_into())
        {
            let was_recorded = self.take_back(proposal, sender);
            if was_recorded || call.method == "revoke_all" {
                self.revocations.insert((proposal, sender), id);
            }
            return Ok(());
        }
        let is_free = |order: &Order| self.like(order).is_none() && !paid.contains(&order.id);
        let Some(order) = self.order_of(&call).filter(is_free) else { return Ok(()) };
        let mut cost = self.cost(&order);
        if let Some(started) = next.started
            && !reader.only_approves(id).await?
        {
            cost = self.note_running(reader, (order.clone(), id, started), given).await?;
        } else {
            let then = given.unwrap_or(self.basis);
            if !stands(&order, then, self.basis)
                || self.revocation(&order, sender).is_some()
                || is_void(client, (id, sender), (&next.call, &order), self.basis).await?
            {
                return Ok(());
            }
            // The approvals that an old one completes are not listed, so it is taken to be the last.
            if !is_old(&next.call) && !self.is_decided_by(&order, sender) {
                let proposal = self.proposals.entry(self.proposal_of(&order));
                proposal.or_insert((order, BTreeSet::new())).1.insert(sender);
                return Ok(());
            }
        }
        if let Some(left) = self.balance.checked_sub(cost) {
            let is_released = matches!(order.kind, PaymentKind::Release { .. });
            self.balance = if is_released { left + order.amount } else { left };
            self.taken.insert(skeleton(&order.id), self.payments.len());
            self.payments.push((order, id));
        }
        Ok(())
    }

    /// Notes the payment that runs, on the basis that was `given`, and returns what it costs.
    async fn note_running(
        &mut self,
        reader: &Reader,
        (order, call, started): (Order, TxId, Height),
        given: Option<Basis>,
    ) -> Result<Amount, Error> {
        if !order.kind.pays_members() {
            let cost = order.cost(0).min(self.balance);
            let (has_present_shares, totals) = (false, None);
            self.running = order.kind.credits_members().then_some(RunningPayout {
                order,
                call,
                started,
                has_present_shares,
                totals,
            });
            return Ok(cost);
        }
        let at_start = match given {
            Some(basis) => reader.totals_at(basis.revision, started).await?,
            None => None,
        };
        let has_present_register = at_start.is_some_and(|it| it.0 == self.basis.revision);
        let Prospect { record, is_fixed, .. } = reader.prospect(&order).await?;
        let fixed = is_fixed.then_some((record.members, record.total_shares));
        let totals = fixed.or(at_start.map(|(_, members, shares)| (members, shares)));
        self.is_balance_unknown = order.kind == PaymentKind::Grant && totals.is_none();
        let cost = self.cost_among(&order, totals.map_or(u64::MAX, |(members, _)| members));
        let has_present_shares = has_present_register && record.revision == self.basis.revision;
        self.running = Some(RunningPayout { order, call, started, has_present_shares, totals });
        Ok(cost.min(self.balance))
    }

    /// What the fund must hold for `order` to begin. Returns are taken to have their coins set aside if
    /// that can be so. If their run is settled after all, the fund itself refuses what it cannot pay.
    pub fn cost(&self, order: &Order) -> Amount {
        if let PaymentKind::Returns { .. } = order.kind {
            return order.amount.saturating_sub(self.set_aside);
        }
        let granted = self.granted.get(&self.proposal_of(order));
        self.cost_among(order, granted.copied().unwrap_or(self.members))
    }

    fn cost_among(&self, order: &Order, members: u64) -> Amount {
        match order.kind {
            PaymentKind::List(_) if !self.has_pots => order.net(),
            _ => order.cost(members),
        }
    }

    /// The payment that takes the id of `order`, or one that looks like it.
    pub fn like(&self, order: &Order) -> Option<&(Order, TxId)> {
        self.taken.get(&skeleton(&order.id)).map(|&index| &self.payments[index])
    }

    /// Whether `officer`'s approval of `order` would be the last.
    pub fn is_decided_by(&self, order: &Order, officer: Address) -> bool {
        let approvers =
            self.proposals.get(&self.proposal_of(order)).into_iter().flat_map(|it| &it.1);
        self.officers.addresses.contains(&officer)
            && approvers.filter(|&&other| other != officer).count() + 1
                >= self.officers.threshold.into()
    }

    /// The call in line that would void `officer`'s approval of `order`.
    pub fn revocation(&self, order: &Order, officer: Address) -> Option<TxId> {
        self.revocations.get(&(self.proposal_of(order), officer)).copied()
    }

    /// Whether `approval` names a proposal that will be gone when its turn comes.
    pub fn misses_its_proposal(&self, approval: &Call) -> bool {
        self.order_of(&without_basis(approval.clone()).0).is_none()
    }

    fn proposal_of(&self, order: &Order) -> ProposalId {
        proposal_id(self.fund, self.basis.term, &action_on(order, self.basis))
    }

    fn order_of(&self, call: &Call) -> Option<Order> {
        match call.method.as_str() {
            "propose" | "propose_titled" => Order::deserialize(&mut &call.input[..]).ok(),
            "approve" => Some(self.proposals.get(&call.input[..])?.0.clone()),
            _ => None,
        }
    }

    /// Removes an approval, and returns whether there was one.
    fn take_back(&mut self, proposal: ProposalId, officer: Address) -> bool {
        let Some((_, approvers)) = self.proposals.get_mut(&proposal) else { return false };
        let was_recorded = approvers.is_empty() || approvers.remove(&officer);
        if approvers.is_empty() {
            self.proposals.remove(&proposal);
        }
        was_recorded
    }
}

/// What an approval of `order` on `basis` is for.
pub(crate) fn action_on(order: &Order, basis: Basis) -> FundAction {
    let names_revision = order.kind.pays_members() && !basis.is_current();
    FundAction { order: order.clone(), revision: names_revision.then_some(basis.revision) }
}

/// Whether an approval of `order` that was given `then` has not lapsed `now`, unless it [`is_void`].
pub(crate) fn stands(order: &Order, then: Basis, now: Basis) -> bool {
    let revision = action_on(order, then).revision.unwrap_or(now.revision);
    now == Basis { revision, revocations: now.revocations, cancels: now.cancels, ..then }
}

/// Whether `approval` names no basis, or one from before the move to rules 4.
fn is_old(approval: &Call) -> bool {
    !without_basis(approval.clone()).1.is_some_and(Basis::is_current)
}

/// Whether `officer`'s `approval`, the call `id` that waits, is void by a revocation that has run, by a
/// cancel or by a later record date than it was signed for, or is an old one that came after the move to rules 4.
pub(crate) async fn is_void(
    client: &Client,
    (id, officer): (TxId, Address),
    (approval, order): (&Call, &Order),
    now: Basis,
) -> Result<bool, Error> {
    let place = async || {
        let call = client.transaction(id).await?;
        Ok::<_, Error>(call.and_then(|it| Some((officer, it.nonce, it.waiting?.held_height?))))
    };
    let Some(then) = without_basis(approval.clone()).1.filter(|then| then.is_current()) else {
        return match place().await? {
            Some((.., held)) => Ok(client.raw_block(held).await?.block.rules > Rules::THIRD),
            None => Ok(false),
        };
    };
    if then.cancels != now.cancels {
        // One that has left the line meanwhile is judged as the last.
        let place = place().await?.unwrap_or((officer, Nonce::ZERO, Height(u64::MAX)));
        let input = (order, then.cancels, place);
        match view(client, approval.contract, "is_cancelled", &input).await {
            Ok(false) => {}
            // In the fund of 0.4.0, which lacks the view, every cancel ends every approval.
            Err(error) if error.is_failed_view() => return Ok(true),
            other => return other,
        }
    }
    let may_be_too_early = order.kind.pays_members() && then.revision < now.revision;
    if then.revocations == now.revocations && !may_be_too_early {
        return Ok(false);
    }
    let failure = trial(client, officer, approval).await?.failure;
    Ok(failure.is_some_and(|it| {
        [IS_REVOKED, IS_LOST, HAS_LATER_DATE].iter().any(|why| it.message.contains(why))
    }))
}

async fn trial(client: &Client, sender: Address, call: &Call) -> Result<Simulation, Error> {
    let request = CallRequest {
        caller: Some(sender),
        max_units: Some(units::TRIAL),
        ..CallRequest::new(&call.method, call.input.clone())
    };
    Ok(client.at(Level::Confirmed).simulate(call.contract, &request).await?)
}

/// The call `id` with its sender, if the node still has it.
pub async fn sent(client: &Client, id: TxId) -> Result<Option<(Address, Call)>, Error> {
    Ok(client.signed_transaction(id).await?.and_then(call_in))
}

/// The same for one that is known to run or wait, which a node must not pass over. An upgrade gives none.
pub(crate) async fn live_call(client: &Client, id: TxId) -> Result<Option<(Address, Call)>, Error> {
    let signed = client.signed_transaction(id).await?.ok_or(Error::UnknownCall(id))?;
    Ok(call_in(signed))
}

fn call_in(signed: SignedTransaction) -> Option<(Address, Call)> {
    match signed.transaction.into_parts().0 {
        Body { sender, action: Action::Call(call), .. } => Some((sender, call)),
        _ => None,
    }
}

/// What `read` finds for each of `keys`.
async fn read_all<K, T, F: Future<Output = Result<Option<T>, Error>>>(
    keys: impl IntoIterator<Item = K>,
    read: impl FnMut(K) -> F,
) -> Result<Vec<T>, Error> {
    let found: Vec<_> = stream::iter(keys).map(read).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

impl Reader {
    /// The calls of these `senders` to `contract` that run or wait.
    pub async fn open_calls_at(
        &self,
        contract: Address,
        senders: &[Address],
    ) -> Result<BTreeSet<TxId>, Error> {
        let of = async |&sender| Ok(Some(self.client().open_calls(sender).await?.calls));
        let calls = read_all(senders, of).await?.into_iter().flatten();
        Ok(calls.filter(|it| it.contract == contract).map(|it| it.id).collect())
    }
}

/// The call that runs at the fund and the officers' that wait to, in order.
async fn line(reader: &Reader, officers: &[Address]) -> Result<Vec<InLine>, Error> {
    let (client, fund) = (reader.client(), reader.treasury().fund);
    let mut ids = reader.open_calls_at(fund, officers).await?;
    // Its sender may be an officer no longer.
    ids.extend(client.account(fund).await?.computation);
    let mut calls = read_all(ids, async |id| {
        let live = client.transaction(id).await?.ok_or(Error::UnknownCall(id))?;
        if live.status.has_ended() {
            return Ok(None);
        }
        let started = live.started_height.filter(|_| live.status == TxStatus::Running);
        // One that has given way waits in the register's line, and those in the fund's pass it.
        let place = live.waiting.map(|it| (it.contract != fund, it.place));
        Ok(live_call(client, id)
            .await?
            .map(|(sender, call)| (place, InLine { id, sender, call, started })))
    })
    .await?;
    calls.sort_by_key(|(place, _)| *place);
    Ok(calls.into_iter().map(|(_, call)| call).collect())
}

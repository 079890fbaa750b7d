//! The contracts on the real ledger, and the model beside them.
//!
//! The model learns from the ledger only when each call began and ended, and what it cost. While an
//! earlier release runs, it also follows whatever that does wrongly. From the move to rules 4 on, each
//! answer must be right, or be refused or called unknown for want of what that release recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Receipt, Status};
use marrowgate_treasury::{
    BallotDetails, BallotRules, Decision, Fate, ImportPlan, LastVote, Member, Officers, Part,
    Payment, Pots, ProposalId, Row, Standing, StatementLine, Tally, Traced, Treasury, Who,
};
use marrowgate_treasury_types::MAX_REPLACED;
use marrowgate_types::{Action, Address, Amount, Call, Params, Rules, TxId, Units, encode};

use crate::chain::{ANN, BOB, CAT, Chain, STRANGER, WEALTH, by_address};
use crate::model::{Cancelled, Model, Moment};
use crate::register::Person;
use crate::terms::{Act, Request, Rule, Seen, Verdict};

pub(crate) const STAFF: [Address; 4] = [ANN, BOB, CAT, STRANGER];
pub(crate) const SLOT_MS: u64 = 2_000;
/// Members who never change. They make a payout or a tally span blocks, so that calls wait.
pub(crate) const BYSTANDERS: usize = 900;
pub(crate) const KEYS: u8 = 12;
const RELEASED: [&[u8]; 3] = [
    include_bytes!("../sandbox/released/register.wasm"),
    include_bytes!("../sandbox/released/fund.wasm"),
    include_bytes!("../sandbox/released/ballots.wasm"),
];
const FOURTH: [&[u8]; 3] = [
    include_bytes!("../../../ledger/src/migrate/to_rules_4/register.wasm"),
    include_bytes!("../../../ledger/src/migrate/to_rules_4/fund.wasm"),
    include_bytes!("../../../ledger/src/migrate/to_rules_4/ballots.wasm"),
];

/// Which contracts run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contracts {
    Current,
    /// Those of the release with these rules, on a chain that will replace them when it is upgraded.
    Old(Rules),
    /// The first release's, under another hash so that they stay.
    Released,
}

/// Where the contracts and the model part.
#[derive(Debug)]
pub(crate) struct Fault {
    pub(crate) rule: Rule,
    pub(crate) story: String,
}

type PaidRow = (Member, Amount);
pub(crate) type Checked = Result<(), Fault>;

/// A call that has not ended.
#[derive(Clone)]
pub(crate) struct Open {
    pub(crate) request: Request,
    at: Moment,
    /// Set once it has begun.
    judged: Option<Judged>,
    pub(crate) may_be_ended: bool,
}

#[derive(Clone)]
struct Judged {
    verdict: Verdict,
    rule: Rule,
    before: Model,
    after: Model,
    /// Whether an earlier release's code runs it.
    is_old: bool,
}

#[derive(Clone)]
pub(crate) struct World {
    pub(crate) contracts: Contracts,
    pub(crate) chain: Chain,
    pub(crate) model: Model,
    pub(crate) open: BTreeMap<TxId, Open>,
    /// The proposal that each act last had, and what its approver saw.
    proposals: Vec<(Act, (ProposalId, Seen))>,
    /// Whether 0.4.0's modules and rules stand in for the current ones.
    is_fourth: bool,
    /// The rules that decided a call, each with whether the call had waited.
    pub(crate) reached: BTreeSet<(Rule, bool)>,
    pub(crate) log: Vec<String>,
    /// Each balance but for the treasury's payments.
    own_money: BTreeMap<Address, Amount>,
    /// The members when the first release ended, unless the third followed it at once.
    handed_on: Option<BTreeMap<Person, Member>>,
    /// The register at the move to the present rules.
    inherited: crate::register::Register,
    /// How many calls an earlier release ended wrongly, and how many answers were unknown.
    pub(crate) followed: usize,
    pub(crate) unknown: usize,
}

pub(crate) fn key(index: u8) -> Address {
    Address([index + 1; 32])
}

impl World {
    pub(crate) fn new(contracts: Contracts) -> Self {
        Self::deploy(contracts, false)
    }

    /// Release 0.4.0, which is held to all that the current contracts are.
    pub(crate) fn of_fourth_release() -> Self {
        Self::deploy(Contracts::Current, true)
    }

    fn deploy(contracts: Contracts, is_fourth: bool) -> Self {
        let params = Params { block_units: Units(600), max_live: 4, ..Params::default() };
        let mut sandbox = match contracts {
            Contracts::Old(_) => Sandbox::under_first_rules(params),
            _ => Sandbox::with_params(params),
        };
        if is_fourth {
            sandbox.go_on_under(Rules::FOURTH);
        }
        let payers = || STAFF.into_iter().chain((0..KEYS).map(key));
        payers().for_each(|who| sandbox.fund(who, Amount(WEALTH.0 / 100)));
        let mut released = if is_fourth { FOURTH } else { RELEASED }.into_iter();
        let Ok(treasury) = Treasury::deploy(|action| {
            let Action::Deploy { code, reads } = action else { unreachable!() };
            let code = match contracts {
                Contracts::Current if !is_fourth => code,
                Contracts::Current | Contracts::Old(_) => released.next().unwrap().to_vec(),
                // An empty custom section.
                Contracts::Released => [released.next().unwrap(), &[0, 1, 0]].concat(),
            };
            Ok::<_, Infallible>(sandbox.deploy(ANN, &code, &reads))
        });
        sandbox.fund(treasury.fund, WEALTH);
        let mut chain = Chain { sandbox, treasury };
        let begin = |chain: &mut Chain, plan| {
            let begin = treasury.begin_import(plan);
            let is_current = contracts == Contracts::Current;
            chain.send_as_it_is(ANN, if is_current { chain.bound(begin) } else { begin });
        };
        chain.run_all(treasury.init(&Officers::sole(ANN)).map(|call| (ANN, call)));
        let member = |id, address, shares| Member { id, address, shares };
        let bystanders =
            (0..BYSTANDERS as u64).map(|n| member(format!("x{n}"), Sandbox::user(n), 1));
        let others = (0..4).map(|n| member(format!("m{n}"), key(n), 100 << n));
        let sheet: Vec<_> = bystanders.chain(others).collect();
        let plan = ImportPlan::first(&sheet).unwrap();
        begin(&mut chain, &plan);
        chain.run_all(treasury.chunks(&plan).map(|call| (ANN, call)));
        chain.sandbox.forget_receipts();
        let watched = payers().chain([Sandbox::user(0)]);
        let own_money = watched.map(|who| (who, chain.sandbox.balance(who))).collect();
        let (open, proposals, reached, log) = Default::default();
        let mut model = Model::new(ANN, &sheet);
        model.register.is_first_release = contracts == Contracts::Old(Rules::FIRST);
        model.register.is_earlier_release = contracts != Contracts::Current || is_fourth;
        match contracts {
            Contracts::Current => model.upgraded_ms = 0,
            Contracts::Old(rules) => chain.sandbox.go_on_under(rules),
            Contracts::Released => {}
        }
        let handed_on =
            (contracts == Contracts::Old(Rules::SECOND)).then(|| model.register.members.clone());
        let (followed, unknown) = Default::default();
        Self {
            contracts,
            chain,
            model,
            open,
            proposals,
            is_fourth,
            reached,
            log,
            own_money,
            handed_on,
            inherited: Default::default(),
            followed,
            unknown,
        }
    }

    pub(crate) fn has_pots(&self) -> bool {
        self.contracts == Contracts::Current && !self.is_fourth
    }

    /// The time of the next block.
    pub(crate) fn next_ms(&self) -> u64 {
        self.chain.sandbox.state().time().0 + SLOT_MS
    }

    /// Upgrades the chain to the release with these rules.
    pub(crate) fn go_on_under(&mut self, rules: Rules) {
        let Contracts::Old(ended) = self.contracts else { unreachable!() };
        self.log.push(format!("the chain is upgraded to {rules:?}"));
        self.chain.sandbox.go_on_under(rules);
        self.contracts =
            if rules == Rules::CURRENT { Contracts::Current } else { Contracts::Old(rules) };
        if ended == Rules::FIRST {
            self.handed_on = Some(self.model.register.members.clone());
            for open in self.open.values_mut() {
                let counted = self.model.seen(open.request.part()).cancels;
                if let Request::Approve { seen: Seen { cancels, .. }, .. }
                | Request::Tally { cancels, .. } = &mut open.request
                {
                    *cancels = counted;
                }
            }
        }
        if let (Rules::SECOND, Some(rows)) = (ended, &self.handed_on) {
            self.model.register.doubt_those_overwritten(rows);
        }
        if rules == Rules::CURRENT {
            self.inherited = self.model.register.clone();
        }
        let last_ms = if rules == Rules::CURRENT { self.next_ms() - SLOT_MS } else { u64::MAX };
        let judged = self.open.values_mut().filter_map(|open| open.judged.as_mut());
        let coming = judged.flat_map(|it| [&mut it.before, &mut it.after]);
        for model in coming.chain([&mut self.model]) {
            model.end_release(ended);
            model.register.is_earlier_release = rules != Rules::CURRENT;
            model.upgraded_ms = last_ms;
        }
    }

    /// An approval for `part` that names its basis, and what its officer saw.
    pub(crate) fn bound(&mut self, approval: Call, part: Part) -> (Call, Seen) {
        (self.chain.bound(approval), self.model.seen(part))
    }

    /// What a vote of `key` names: the one that stands, and its calls that wait.
    pub(crate) fn votes_seen(&self, ballot: &str, key: Address) -> Vec<u64> {
        let input = encode(&(ballot, Who::Address(key)));
        let stands = self.chain.sandbox.view(self.chain.treasury.ballots, "last_vote", &input).ok();
        let stands: Option<LastVote> = stands.and_then(|it| borsh::from_slice(&it).unwrap());
        let waiting = self.open.iter().filter(|(_, open)| open.at.sender == key);
        let waiting = waiting.map(|(&id, _)| self.chain.sandbox.receipt(id).unwrap().nonce.0);
        stands.map(|it| it.nonce).into_iter().chain(waiting).take(MAX_REPLACED).collect()
    }

    pub(crate) fn fault(&self, rule: Rule, what: impl std::fmt::Display) -> Fault {
        let story = format!("{}\n{rule:?}: {what}", self.log.join("\n"));
        // The keys and the staff are each one byte repeated, and that byte is name enough.
        let named =
            (0..=u8::MAX).map(|byte| (Address([byte; 32]).to_string(), format!("@{byte:x}")));
        Fault {
            rule,
            story: named.fold(story, |story, (long, short)| story.replace(&long, &short)),
        }
    }

    pub(crate) fn expect<T: PartialEq + std::fmt::Debug>(
        &self,
        rule: Rule,
        found: T,
        right: T,
    ) -> Checked {
        if found == right {
            Ok(())
        } else {
            Err(self.fault(rule, format_args!("{found:?}, and not {right:?}")))
        }
    }

    /// That of a call which is sent now.
    pub(crate) fn next_moment(&self, sender: Address) -> Moment {
        let (place, now_ms) = (self.log.len() as u64, self.next_ms());
        Moment { sender, nonce: 0, place, held_ms: now_ms, now_ms }
    }

    /// Compares the fates of the `most` latest proposals.
    pub(crate) fn check_fates(&mut self, most: usize) -> Checked {
        if self.contracts != Contracts::Current || self.is_fourth {
            return Ok(());
        }
        for (act, (id, seen)) in self.proposals.iter().rev().take(most).filter(|it| !it.1.1.is_old)
        {
            let Some(right) = self.model.fate(act, seen.term) else { continue };
            let found: Fate =
                self.chain.view(self.chain.treasury.address_of(act.part()), "fate", id);
            self.expect(Rule::FateIsTold, (act, found), (act, right))?;
        }
        Ok(())
    }

    /// Compares what a simulation says of the last officer's approval of `act`.
    pub(crate) fn check_rehearsal(&mut self, act: &Act, propose: &Call) -> Checked {
        if self.contracts != Contracts::Current || self.is_fourth {
            return Ok(());
        }
        let officer = *self.model.officers.addresses.last().unwrap();
        let (call, seen) = self.bound(propose.clone(), act.part());
        let (request, now_ms) =
            (Request::Approve { act: act.clone(), seen, joins: false }, self.next_ms() - SLOT_MS);
        let at = Moment { held_ms: now_ms, now_ms, ..self.next_moment(officer) };
        let result = self.chain.sandbox.state().simulate(officer, &call).unwrap().result;
        let output = result.unwrap_or_default();
        let found = match borsh::BorshDeserialize::deserialize(&mut &output[..]) {
            Ok(Decision::Pending { approvals, .. }) => Verdict::Pending(approvals.into()),
            Ok(Decision::Done(())) => Verdict::Done,
            _ => Verdict::Nothing,
        };
        self.expect(Rule::RehearsalIsTrue, (act, found), (act, self.model.judge(&request, at).0))
    }

    /// Queues a call for the next block.
    pub(crate) fn send(&mut self, sender: Address, call: Call, request: Request) {
        let at = self.next_moment(sender);
        self.log.push(format!("{}: {sender} sends {}: {request:?}", at.held_ms, call.method));
        let id = self.chain.send_as_it_is(sender, call);
        self.open.insert(id, Open { request, at, judged: None, may_be_ended: false });
    }

    /// Makes a block, and takes the model through it.
    pub(crate) fn block(&mut self) -> Checked {
        for receipt in self.chain.sandbox.block().receipts.clone() {
            if let Some(money) = self.own_money.get_mut(&receipt.sender).filter(|_| receipt.ended())
            {
                *money -= receipt.fee;
            }
            if let Some(open) = self.open.remove(&receipt.id) {
                self.follow(open, &receipt)?;
            } else if let Some(failure) = receipt.failure().filter(|_| receipt.call().is_some()) {
                return Err(
                    self.fault(Rule::RegisterEqualsSheet, format_args!("a chunk: {failure}"))
                );
            }
        }
        let balance = self.chain.sandbox.balance(self.chain.treasury.fund);
        self.expect(Rule::MoneyIsExact, balance, self.model.fund.balance())
    }

    fn follow(&mut self, mut open: Open, receipt: &Receipt) -> Checked {
        let (part, now_ms) = (open.request.part(), self.next_ms() - SLOT_MS);
        if receipt.failure().is_some_and(|it| ["cancelled", "stopped"].contains(&it.cause.code())) {
            self.log.push(format!("{now_ms}:   the call of {} is ended", open.at.held_ms));
            if open.judged.is_some() || self.model.officers.addresses.contains(&open.at.sender) {
                let is_recorded = self.contracts == Contracts::Current
                    && receipt.failure().is_some_and(|it| it.cause.code() == "cancelled");
                let place = open.judged.is_none().then_some(open.at.place);
                let call = is_recorded.then_some(Cancelled { request: open.request, place });
                self.model.count_cancel(part, call);
            }
            return self.expect(Rule::OnlyOfficers, true, open.may_be_ended);
        }
        let has_waited = now_ms > open.at.held_ms;
        if open.judged.is_none() && !matches!(receipt.status, Status::Waiting(_)) {
            // A long correction may have ended at the start of the block that holds a vote.
            if let Request::Vote { owner, .. } | Request::CashOut(.., owner) = &mut open.request
                && !has_waited
            {
                *owner = self.model.register.owner_of(open.at.sender);
            }
            // A call that is let out of its line may see the time of the block before.
            let now_ms =
                if has_waited && receipt.failure().is_none() { now_ms - SLOT_MS } else { now_ms };
            open.at = Moment { now_ms, nonce: receipt.nonce.0, ..open.at };
            let (verdict, rule, after) = self.model.judge(&open.request, open.at);
            self.reached.insert((rule, has_waited));
            let (before, is_old) =
                (self.model.clone(), matches!(self.contracts, Contracts::Old(_)));
            open.judged = Some(Judged { verdict, rule, before, after, is_old });
        }
        if !receipt.ended() {
            self.open.insert(receipt.id, open);
            return Ok(());
        }
        let Judged { verdict: right, rule, before, after, is_old } = open.judged.take().unwrap();
        let found = self.verdict(&open.request, receipt);
        let why = receipt.failure().map(ToString::to_string).unwrap_or_default();
        self.log.push(format!("{now_ms}:   the call of {} gives {found:?} {why}", open.at.held_ms));
        let is_in_doubt = is_old && self.may_be_for_another(&open, &before);
        if found != right && (is_old || self.may_fall_short(&open, &found, &right, &why))
            || is_in_doubt
        {
            self.followed += usize::from(is_old);
            self.unknown += usize::from(why.contains("unknown"));
            self.model.land(part, before.follow(&open.request, open.at, &found));
            return Ok(());
        }
        self.model.land(part, after);
        // The docs leave open for how long a proposal stays recorded once it has lapsed.
        if matches!(found, Verdict::Revoked(_)) && rule == Rule::OldApprovalsLapsed {
            return Ok(());
        }
        self.expect(rule, found, right)
    }

    /// Whether an earlier release may count this vote for another member than the model does.
    fn may_be_for_another(&self, open: &Open, Model { register, .. }: &Model) -> bool {
        let Request::Vote { owner, .. } = open.request else { return false };
        register.is_doubted(open.at.sender) || register.owner_of(open.at.sender) != owner
    }

    /// Whether the present contracts may answer `found`, for the reason `why`, where `right` is right.
    fn may_fall_short(&self, open: &Open, found: &Verdict, right: &Verdict, why: &str) -> bool {
        let has_waited =
            self.contracts == Contracts::Current && open.at.held_ms <= self.model.upgraded_ms;
        let is_miscounted =
            |id| self.model.ballots.opened.get(id).is_some_and(|it| it.is_miscounted);
        match (&open.request, found, right) {
            (Request::Approve { .. }, Verdict::Nothing, _) if has_waited => true,
            (Request::Approve { .. }, Verdict::Pending(_), Verdict::Pending(_) | Verdict::Done) => {
                has_waited
            }
            (
                Request::Approve { act: Act::Move { back_from: Some(_), .. }, .. },
                Verdict::Nothing,
                _,
            ) => self.handed_on.is_some() && why.contains("a retired address of member"),
            (Request::Vote { .. }, Verdict::Nothing, _) if why.contains("unknown") => {
                has_waited || self.handed_on.is_some()
            }
            // The model does not know which vote stands.
            (Request::Vote { ballot, .. }, Verdict::Nothing, _) => {
                is_miscounted(ballot) && why.contains("another vote of this member stands")
            }
            (Request::Vote { ballot, .. }, ..) => {
                is_miscounted(ballot)
                    && self.model.judge(&open.request, open.at).1 == Rule::LatestVoteStands
            }
            (Request::Tally { id, .. }, Verdict::Tallied(_), Verdict::Tallied(_)) => {
                is_miscounted(id)
            }
            _ => false,
        }
    }

    fn is_upgraded(&self) -> bool {
        !self.inherited.members.is_empty()
    }

    fn verdict(&mut self, request: &Request, receipt: &Receipt) -> Verdict {
        let mut output = &receipt.call().unwrap().output[..];
        match request {
            _ if receipt.failure().is_some() => Verdict::Nothing,
            Request::Revoke(_) => Verdict::Nothing,
            Request::RevokeAll(..) => Verdict::Revoked(borsh::from_slice(output).unwrap()),
            Request::Vote { .. }
            | Request::LoadSlate(..)
            | Request::CashOut(..)
            | Request::CancelCashOut(_)
            | Request::CloseRun { .. }
            | Request::SettleRun(_) => Verdict::Done,
            Request::Tally { .. } => {
                Verdict::Tallied(borsh::from_slice::<Tally>(output).unwrap().shares)
            }
            Request::Approve { act, seen, .. } | Request::Enter(act, seen) => {
                match borsh::BorshDeserialize::deserialize(&mut output) {
                    Ok(Decision::Pending { proposal, approvals, .. }) => {
                        self.proposals.retain(|(known, _)| known != act);
                        self.proposals.push((act.clone(), (proposal, *seen)));
                        Verdict::Pending(approvals.into())
                    }
                    Ok(Decision::Done(())) => Verdict::Done,
                    _ => Verdict::Nothing,
                }
            }
        }
    }

    /// The proposal of `act`, unless a call that is under way may give it another.
    pub(crate) fn proposal_of(&self, act: &Act) -> Option<ProposalId> {
        let begins = |open: &Open| matches!(&open.request, Request::Approve { act: other, joins: false, .. } if other == act);
        let known = self.proposals.iter().find(|(known, _)| known == act);
        known.map(|(_, (id, _))| *id).filter(|_| !self.open.values().any(begins))
    }

    /// The call that is running on one of the contracts.
    pub(crate) fn running(&self, part: Part) -> Option<TxId> {
        let runs = |open: &Open| open.judged.is_some() && open.request.part() == part;
        self.open.iter().find(|(_, open)| runs(open)).map(|(&id, _)| id)
    }

    /// Lets every call end, and compares every balance.
    pub(crate) fn settle(&mut self) -> Checked {
        while !self.open.is_empty() {
            self.block()?;
        }
        self.own_money.iter().try_for_each(|(&who, &own)| {
            let paid = self.model.fund.credits.get(&who).copied().unwrap_or_default();
            self.expect(
                Rule::MoneyIsExact,
                (who, self.chain.sandbox.balance(who)),
                (who, own + paid - self.model.fund.cash_outs.handed_in(Some(who))),
            )
        })
    }

    /// Whether it may be unknown that `person` has the row `right`, or none.
    fn may_be_unknown(&self, person: Person, right: Option<&Member>) -> bool {
        self.handed_on.as_ref().is_some_and(|rows| {
            let is_as_then = right.zip(rows.get(&person)).is_some_and(|(right, then)| {
                (&right.id, right.address) == (&then.id, then.address)
            });
            !is_as_then || self.model.register.doubted.contains(&person)
        })
    }

    /// Whether `person` has left, and an earlier release may have recorded too little of that.
    pub(crate) fn may_lose_leaver(&self, person: Person) -> bool {
        self.handed_on.is_some()
            && self.inherited.leavers.contains_key(&person)
            && self.model.register.leavers.contains_key(&person)
    }

    /// Whether a sheet has an address of which the first release recorded too little to tell a leaver's.
    pub(crate) fn may_misjudge(&self, rows: &[Member]) -> bool {
        let register = &self.model.register;
        let is_old_leavers =
            |it: &Member| register.owner_of(it.address).is_some_and(|it| self.may_lose_leaver(it));
        !register.is_earlier_release && rows.iter().any(is_old_leavers)
    }

    /// Whether another gave up `person`'s id under an earlier release, which did not always record that.
    pub(crate) fn may_forget_holder(&self, person: Person, id: &str) -> bool {
        self.inherited.was_anothers(person, id)
            && self.inherited.with_id(id).is_none_or(|it| it == person)
    }

    /// A statement's lines, each with whether it is unknown. The first release's did not say that.
    fn statement(&self, who: &Who) -> Vec<(Payment, Option<PaidRow>, bool)> {
        let (fund, input) = (self.chain.treasury.fund, (who, 0u32));
        if self.contracts != Contracts::Released {
            let lines: Vec<StatementLine> = self.chain.view(fund, "statement", input);
            let row = |row: Row| (row.member, row.amount);
            return lines
                .into_iter()
                .map(|it| (it.dividend, it.row.map(row), it.is_unknown))
                .collect();
        }
        let lines: Vec<(Payment, Option<PaidRow>)> = self.chain.view(fund, "statement", input);
        lines.into_iter().map(|(dividend, row)| (dividend, row, false)).collect()
    }

    /// Compares each ballot's result, and each cash-out.
    pub(crate) fn check_records(&self) -> Checked {
        let Treasury { fund, ballots, .. } = self.chain.treasury;
        for (id, ballot) in self.model.ballots.opened.iter().filter(|it| !it.1.is_miscounted) {
            let BallotDetails { withdrawn, result, .. } = self.chain.view(ballots, "details", id);
            let found = result.map(|it| {
                (
                    [it.turnout.members, it.abstained.members],
                    [it.chosen, it.tied].map(BTreeSet::from_iter),
                )
            });
            let right = (id, ballot.is_withdrawn, ballot.result());
            self.expect(Rule::ResultFollowsRules, (id, withdrawn, found), right)?;
            let counts: Option<Tally> = self.chain.view(ballots, "counts", id);
            self.expect(
                Rule::TallyIsExact,
                (id, counts.map(|it| it.shares)),
                (id, ballot.counts()),
            )?;
        }
        if self.has_pots() {
            let (Pots { total, tax, equity, .. }, right) =
                (self.chain.view(fund, "pots", ()), self.model.fund.pots);
            self.expect(Rule::PotsAreKept, ([tax, equity], total), (right, right[0] + right[1]))?;
        }
        let set_aside = self.chain.view(fund, "set_aside", ());
        self.expect(Rule::CoinsAreSetAside, set_aside, self.model.fund.cash_outs.set_aside())?;
        let (found, register): (Vec<Traced>, _) =
            (self.chain.view(fund, "cash_outs", Some(0u64)), &self.model.register);
        self.expect(Rule::MembersCashOut, found.len(), self.model.fund.cash_outs.all.len())?;
        for ((found, id), right) in found.into_iter().zip(&self.model.fund.cash_outs.all) {
            self.expect(Rule::KeepsItsCurrency, &*found.currency, right.currency)?;
            // A leaver may have no id, but never that of a member.
            let holder = id.and_then(|id| register.with_id(&id));
            let member = Some(right.person).filter(|&it| register.is_only(it, &found.member));
            let may_be_doubted = self.is_upgraded() && register.owner_of(right.from) != member;
            let is_certain = register.heir(right.from) == member;
            let member = member.filter(|_| is_certain && (holder.is_some() || !may_be_doubted));
            self.expect(
                Rule::CreditedOnce,
                (found.amount, found.stage, holder),
                (right.amount, right.stage, member),
            )?;
        }
        Ok(())
    }

    /// Compares what the views say of the members, and of each who has left.
    pub(crate) fn check_views(&self) -> Checked {
        let (Chain { treasury, .. }, register) = (&self.chain, &self.model.register);
        let sheet: Vec<_> = register.members.values().cloned().collect();
        if self.chain.members() != by_address(&sheet) {
            return Err(self.fault(Rule::RegisterEqualsSheet, "the register has other rows"));
        }
        for id in self.model.ballots.opened.keys() {
            for &key in register.retired.keys() {
                let standing: Option<Standing> =
                    self.chain.view(treasury.ballots, "standing", (id, Who::Address(key)));
                self.expect(Rule::RetiredCannotVote, (id, key, standing), (id, key, None))?;
            }
        }
        let members = register.members.iter().skip(BYSTANDERS - 1);
        let by_id = members.clone().map(|(&person, row)| (person, Who::Id(row.id.clone())));
        let keys = (0..KEYS).map(key).chain([Sandbox::user(0)]);
        let by_key = keys.filter_map(|key| Some((register.owner_of(key)?, Who::Address(key))));
        for (person, who) in by_id.chain(by_key) {
            let (lines, dividends) = (self.statement(&who), &self.model.fund.dividends);
            self.expect(Rule::StatementsFollowPeople, lines.len(), dividends.len())?;
            for ((dividend, row, is_unknown), (id, rows)) in lines.into_iter().zip(dividends) {
                let right = rows.get(&person).cloned();
                if is_unknown && self.may_be_unknown(person, right.as_ref().map(|it| &it.0)) {
                    continue;
                }
                let found = (&dividend.order.id, row, is_unknown);
                self.expect(
                    Rule::StatementsFollowPeople,
                    (&who, found),
                    (&who, (id, right, false)),
                )?;
            }
            for (id, ballot) in &self.model.ballots.opened {
                let voters: Vec<_> = match who {
                    Who::Id(_) => vec![person],
                    // The first release retired a leaver's key if their id came back.
                    Who::Address(key) if register.retired.contains_key(&key) => Vec::new(),
                    Who::Address(key) => register
                        .voters(key)
                        .filter(|&it| !register.is_disowned(it, key, u64::MAX))
                        .collect(),
                };
                let may_be_unknown = |&it: &Person| self.may_be_unknown(it, ballot.roll.get(&it));
                // A key votes for the first who has a row, so nobody after a sure one matters.
                let is_sure = |it: &&Person| ballot.roll.contains_key(it) && !may_be_unknown(it);
                if voters.iter().chain([&person]).take_while(|it| !is_sure(it)).any(may_be_unknown)
                    && self.chain.view(treasury.ballots, "standing_is_unknown", (id, &who))
                {
                    continue;
                }
                let known = |choice: Option<u8>| choice.filter(|_| !ballot.is_miscounted);
                let standing: Option<Standing> =
                    self.chain.view(treasury.ballots, "standing", (id, &who));
                let found = standing.map(|it| (it.member, known(it.choice)));
                let right = voters.iter().find_map(|voter| {
                    let choice = known(
                        ballot
                            .vote_of(*voter, register)
                            .filter(|it| matches!(it.marks[..], [0..16]))
                            .map(|it| it.marks[0] as u8),
                    );
                    Some((ballot.roll.get(voter)?.clone(), choice))
                });
                self.expect(Rule::VotesFollowPeople, (id, &who, found), (id, &who, right))?;
                // A standing shows no vote for several choices, or for one past the 16th.
                if ballot.rules != BallotRules::PLAIN {
                    let found: Option<Vec<u16>> =
                        self.chain.view(treasury.ballots, "marks", (id, &who));
                    let voter = voters.iter().find(|it| ballot.roll.contains_key(it));
                    let right =
                        voter.and_then(|it| Some(ballot.vote_of(*it, register)?.marks.clone()));
                    self.expect(Rule::VotesFollowPeople, (id, &who, found), (id, &who, right))?;
                }
            }
        }
        Ok(())
    }
}

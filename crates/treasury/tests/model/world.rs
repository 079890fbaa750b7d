//! The contracts on the real ledger, and the model beside them.
//!
//! The model learns from the ledger only when each call began and ended, and what it cost.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Receipt, Status};
use marrowgate_treasury::{
    Decision, ImportPlan, Member, Officers, Part, ProposalId, Standing, StatementLine, Tally,
    Treasury, Who,
};
use marrowgate_types::{Action, Address, Amount, Call, Params, Rules, TxId, Units};

use crate::chain::{ANN, BOB, CAT, Chain, STRANGER, WEALTH, by_address};
use crate::model::{Model, Moment};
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

/// Which contracts run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contracts {
    Current,
    /// The first release's, on a chain that will replace them when it is upgraded.
    ToUpgrade,
    /// The second release's, likewise.
    Second,
    /// The first release's, under another hash so that they stay.
    Released,
}

/// Where the contracts and the model part.
#[derive(Debug)]
pub(crate) struct Fault {
    pub(crate) rule: Rule,
    pub(crate) story: String,
}

pub(crate) type Checked = Result<(), Fault>;

/// A call that has not ended.
#[derive(Clone)]
pub(crate) struct Open {
    pub(crate) request: Request,
    at: Moment,
    /// Set once it has begun.
    judged: Option<(Verdict, Rule, Model)>,
    pub(crate) may_be_ended: bool,
    /// Whether it is a vote of which an earlier release recorded too little.
    may_be_refused: bool,
}

#[derive(Clone)]
pub(crate) struct World {
    pub(crate) contracts: Contracts,
    pub(crate) chain: Chain,
    pub(crate) model: Model,
    pub(crate) open: BTreeMap<TxId, Open>,
    /// The proposal that each act last had.
    proposals: Vec<(Act, ProposalId)>,
    /// The rules that decided a call, each with whether the call had waited.
    pub(crate) reached: BTreeSet<(Rule, bool)>,
    pub(crate) log: Vec<String>,
    /// Each balance but for the treasury's payments.
    own_money: BTreeMap<Address, Amount>,
}

pub(crate) fn key(index: u8) -> Address {
    Address([index + 1; 32])
}

impl World {
    pub(crate) fn new(contracts: Contracts) -> Self {
        let params = Params { block_units: Units(600), max_live: 4, ..Params::default() };
        let mut sandbox = match contracts {
            Contracts::ToUpgrade | Contracts::Second => Sandbox::under_first_rules(params),
            _ => Sandbox::with_params(params),
        };
        let payers = || STAFF.into_iter().chain((0..KEYS).map(key));
        payers().for_each(|who| sandbox.fund(who, Amount(WEALTH.0 / 100)));
        let mut released = RELEASED.into_iter();
        let Ok(treasury) = Treasury::deploy(|action| {
            let Action::Deploy { code, reads } = action else { unreachable!() };
            let code = match contracts {
                Contracts::Current => code,
                Contracts::ToUpgrade | Contracts::Second => released.next().unwrap().to_vec(),
                // An empty custom section.
                Contracts::Released => [released.next().unwrap(), &[0, 1, 0]].concat(),
            };
            Ok::<_, Infallible>(sandbox.deploy(ANN, &code, &reads))
        });
        sandbox.fund(treasury.fund, WEALTH);
        let mut chain = Chain { sandbox, treasury };
        chain.run_all(treasury.init(&Officers::sole(ANN)).map(|call| (ANN, call)));
        let member = |id, address, shares| Member { id, address, shares };
        let bystanders =
            (0..BYSTANDERS as u64).map(|n| member(format!("x{n}"), Sandbox::user(n), 1));
        let others = (0..4).map(|n| member(format!("m{n}"), key(n), 100 << n));
        let sheet: Vec<_> = bystanders.chain(others).collect();
        chain.import(&ImportPlan::first(&sheet).unwrap());
        chain.sandbox.forget_receipts();
        let watched = payers().chain([Sandbox::user(0)]);
        let own_money = watched.map(|who| (who, chain.sandbox.balance(who))).collect();
        let (open, proposals, reached, log) = Default::default();
        let mut model = Model::new(ANN, &sheet);
        model.register.is_first_release = contracts == Contracts::ToUpgrade;
        if contracts == Contracts::Second {
            chain.sandbox.go_on_under(Rules::SECOND);
        }
        Self { contracts, chain, model, open, proposals, reached, log, own_money }
    }

    /// The time of the next block.
    pub(crate) fn next_ms(&self) -> u64 {
        self.chain.sandbox.state().time().0 + SLOT_MS
    }

    pub(crate) fn upgrade(&mut self) {
        self.log.push("the chain is upgraded".into());
        self.chain.sandbox.upgrade();
        let last_ms = self.next_ms() - SLOT_MS;
        if std::mem::replace(&mut self.contracts, Contracts::Current) == Contracts::Second {
            // It recorded no handovers.
            for open in self.open.values_mut() {
                if let Request::Vote { owner, .. } = &mut open.request {
                    let now = self.model.register.owner_of(open.at.sender);
                    (open.may_be_refused, *owner) = (*owner != now, owner.or(now));
                }
            }
            return self.models().for_each(|model| model.upgrade_second(last_ms));
        }
        for open in self.open.values_mut() {
            let counted = self.model.seen(open.request.part()).cancels;
            if let Request::Approve { seen: Seen { cancels, .. }, .. }
            | Request::Tally { cancels, .. } = &mut open.request
            {
                *cancels = counted;
            }
        }
        self.models().for_each(|model| model.upgrade(last_ms));
    }

    /// The model, and those that the running calls will give.
    fn models(&mut self) -> impl Iterator<Item = &mut Model> {
        let coming = self.open.values_mut().filter_map(|open| Some(&mut open.judged.as_mut()?.2));
        coming.chain([&mut self.model])
    }

    /// An approval for `part` that names its basis, and what its officer saw.
    pub(crate) fn bound(&mut self, approval: Call, part: Part) -> (Call, Seen) {
        let seen = self.model.seen(part);
        if self.contracts != Contracts::Second {
            return (self.chain.bound(approval), seen);
        }
        let seen = Seen { revocations: 0, is_of_second_release: true, ..seen };
        (self.chain.bound_of_old(approval), seen)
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

    /// Queues a call for the next block.
    pub(crate) fn send(&mut self, sender: Address, call: Call, request: Request) {
        let at = Moment { sender, held_ms: self.next_ms(), now_ms: self.next_ms() };
        self.log.push(format!("{}: {sender} sends {}: {request:?}", at.held_ms, call.method));
        let id = self.chain.send(sender, call);
        self.open.insert(
            id,
            Open { request, at, judged: None, may_be_ended: false, may_be_refused: false },
        );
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
        let paid: Amount = self.model.fund.credits.values().copied().sum();
        let balance = self.chain.sandbox.balance(self.chain.treasury.fund);
        self.expect(Rule::MoneyIsExact, balance, WEALTH - paid)
    }

    fn follow(&mut self, mut open: Open, receipt: &Receipt) -> Checked {
        let (part, now_ms) = (open.request.part(), self.next_ms() - SLOT_MS);
        if receipt.failure().is_some_and(|it| ["cancelled", "stopped"].contains(&it.cause.code())) {
            self.log.push(format!("{now_ms}:   the call of {} is ended", open.at.held_ms));
            if open.judged.is_some() || self.model.officers.addresses.contains(&open.at.sender) {
                self.model.count_cancel(part);
            }
            return self.expect(Rule::OnlyOfficers, true, open.may_be_ended);
        }
        let has_waited = now_ms > open.at.held_ms;
        if open.judged.is_none() && !matches!(receipt.status, Status::Waiting(_)) {
            // A call that is let out of its line may see the time of the block before.
            let now_ms =
                if has_waited && receipt.failure().is_none() { now_ms - SLOT_MS } else { now_ms };
            let judged = self.model.judge(&open.request, Moment { now_ms, ..open.at });
            self.reached.insert((judged.1, has_waited));
            open.judged = Some(judged);
        }
        if !receipt.ended() {
            self.open.insert(receipt.id, open);
            return Ok(());
        }
        let (right, rule, next) = open.judged.unwrap();
        let found = self.verdict(&open.request, receipt);
        let why = receipt.failure().map(ToString::to_string).unwrap_or_default();
        self.log.push(format!("{now_ms}:   the call of {} gives {found:?} {why}", open.at.held_ms));
        if let (Request::Vote { ballot, .. }, Verdict::Nothing) = (&open.request, &found)
            && let Some(doubted) = self.model.doubted_voters.get(ballot)
            && self.model.register.is_of_any(open.at.sender, doubted)
        {
            return Ok(());
        }
        let is_vote = matches!(open.request, Request::Vote { .. });
        if is_vote && (open.may_be_refused || self.model.register.is_doubted(open.at.sender)) {
            if found == Verdict::Nothing {
                return Ok(());
            }
            // Nothing shows for whom the first release has counted it.
            self.expect(rule, self.contracts == Contracts::ToUpgrade, false)?;
        }
        self.model.land(part, next);
        // The docs leave open for how long a proposal stays recorded once it has lapsed.
        if matches!(found, Verdict::Revoked(_)) && rule == Rule::OldApprovalsLapsed {
            return Ok(());
        }
        self.expect(rule, found, right)
    }

    fn verdict(&mut self, request: &Request, receipt: &Receipt) -> Verdict {
        let mut output = &receipt.call().unwrap().output[..];
        match request {
            _ if receipt.failure().is_some() => Verdict::Nothing,
            Request::Revoke(_) => Verdict::Nothing,
            Request::RevokeAll(..) => Verdict::Revoked(borsh::from_slice(output).unwrap()),
            Request::Vote { .. } => Verdict::Done,
            Request::Tally { .. } => {
                Verdict::Tallied(borsh::from_slice::<Tally>(output).unwrap().shares)
            }
            Request::Approve { act, .. } => match borsh::BorshDeserialize::deserialize(&mut output)
            {
                Ok(Decision::Pending { proposal, approvals, .. }) => {
                    self.proposals.retain(|(known, _)| known != act);
                    self.proposals.push((act.clone(), proposal));
                    Verdict::Pending(approvals.into())
                }
                Ok(Decision::Done(())) => Verdict::Done,
                _ => Verdict::Nothing,
            },
        }
    }

    /// Whether an earlier release runs a call that it should not have begun, and will land it.
    pub(crate) fn runs_a_wrong_call(&self) -> bool {
        let mut running = self.open.values().filter_map(|open| open.judged.as_ref());
        running.any(|(verdict, ..)| matches!(verdict, Verdict::Nothing | Verdict::Pending(_)))
    }

    /// The proposal of `act`, unless a call that is under way may give it another.
    pub(crate) fn proposal_of(&self, act: &Act) -> Option<ProposalId> {
        let begins = |open: &Open| matches!(&open.request, Request::Approve { act: other, joins: false, .. } if other == act);
        let known = self.proposals.iter().find(|(known, _)| known == act);
        known.map(|(_, id)| *id).filter(|_| !self.open.values().any(begins))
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
                (who, own + paid),
            )
        })
    }

    /// Compares what the views say of the members, and of each who has left. One who is in doubt
    /// may lack a row of theirs, but never has another's.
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
        // The first release's record cannot tell such a key's owner from whoever has their id now.
        let keys =
            keys.filter(|key| !(register.retired.contains_key(key) && register.is_doubted(*key)));
        let by_key = keys.filter_map(|key| Some((register.owner_of(key)?, Who::Address(key))));
        for (person, who) in by_id.chain(by_key) {
            let lines: Vec<StatementLine> =
                self.chain.view(treasury.fund, "statement", (&who, 0u32));
            let found = lines
                .into_iter()
                .map(|line| (line.dividend.order.id, line.row.map(|row| (row.member, row.amount))));
            let dividends = self.model.fund.dividends.iter();
            let right = dividends.map(|(id, rows)| (id.clone(), rows.get(&person).cloned()));
            let (found, mut right): (Vec<_>, Vec<_>) = (found.collect(), right.collect());
            let is_doubted = match who {
                Who::Id(_) => register.doubted.contains(&person),
                Who::Address(key) => register.is_doubted(key),
            };
            // A row with their own key is no stranger's.
            let is_as_now = |row: &Member| register.owner_of(row.address) == Some(person);
            for (found, right) in found.iter().zip(&mut right) {
                if is_doubted && found.1.as_ref().is_none_or(|(row, _)| is_as_now(row)) {
                    right.1.clone_from(&found.1);
                }
            }
            self.expect(Rule::StatementsFollowPeople, (&who, found), (&who, right))?;
            for (id, ballot) in &self.model.ballots.opened {
                let standing: Option<Standing> =
                    self.chain.view(treasury.ballots, "standing", (id, &who));
                if is_doubted && standing.as_ref().is_none_or(|it| is_as_now(&it.member)) {
                    continue;
                }
                let found = standing.map(|it| (it.member.shares, it.choice));
                let voters: Vec<_> = match who {
                    Who::Id(_) => vec![person],
                    Who::Address(key) => register.voters(key).collect(),
                };
                let mut rights = voters.iter().filter_map(|voter| {
                    Some((*ballot.roll.get(voter)?, ballot.votes.get(voter).map(|it| it.choice)))
                });
                // If the holder's row is lost, the key is still that of whoever left with it.
                let right = rights.find(|&it| !is_doubted || Some(it) == found);
                self.expect(Rule::VotesFollowPeople, (id, &who, found), (id, &who, right))?;
            }
        }
        Ok(())
    }
}

//! What docs/reference/treasury.md says that each call does. It shares no logic with the contracts.
//!
//! A call is judged on the model as it is when the call begins, and gives the model that follows.
//! Only its own contract's part of that is kept, and only when the call ends.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_treasury::{
    BallotRules, CashOutStage, CashOutTerms, Fate, LastVote, Member, NOBODY, Officers, Order, Part,
    PaymentKind, Pot, Quorum, Quota, Role, ShareTransfer, Slate, Terms,
};
use marrowgate_types::{Address, Amount, Rules};

use crate::cash_outs::{CashOut, CashOuts};
use crate::chain::WEALTH;
use crate::register::{Person, Register};
use crate::terms::{Act, Replaces, Request, Rule, Seen, Verdict};
use crate::world::BYSTANDERS;

#[derive(Debug, Clone, Default)]
pub(crate) struct Approvals {
    /// Each cancel or stop. One that bears on every proposal is `None`.
    cancels: Vec<Option<Cancelled>>,
    all: Vec<(Act, Seen, BTreeSet<Address>)>,
    /// What was so when each payment or ballot was first proposed, with the members unless it has
    /// been revoked since.
    records: Vec<(Act, Seen, Option<Members>)>,
    /// Each approval that was taken back, in order.
    revoked: Vec<(Act, Seen, Address)>,
    /// What was carried out, and has not been proposed since.
    done: Vec<Act>,
}

/// A call that its sender cancelled.
#[derive(Debug, Clone)]
pub(crate) struct Cancelled {
    pub(crate) request: Request,
    /// Its [`Moment::place`], if it only waited.
    pub(crate) place: Option<u64>,
}

impl Approvals {
    fn forget_date_if_unapproved(&mut self, act: &Act) {
        if self.all.iter().all(|(known, _, approvers)| known != act || approvers.is_empty()) {
            self.records.iter_mut().filter(|it| it.0 == *act).for_each(|it| it.2 = None);
        }
    }
}

type Members = BTreeMap<Person, Member>;
/// Each row, with what it pays.
pub(crate) type Rows = BTreeMap<Person, (Member, Amount)>;

#[derive(Debug, Clone, Default)]
pub(crate) struct Fund {
    approvals: Approvals,
    pub(crate) paid: BTreeMap<String, Order>,
    /// Each list that has been uploaded.
    pub(crate) lists: Vec<(Order, Rows)>,
    /// The id and the rows of each dividend and list, oldest first.
    pub(crate) dividends: Vec<(String, Rows)>,
    pub(crate) cash_outs: CashOuts,
    pub(crate) credits: BTreeMap<Address, Amount>,
    /// What is owed as tax, and as equity.
    pub(crate) pots: [Amount; 2],
}

impl Fund {
    pub(crate) fn balance(&self) -> Amount {
        WEALTH + self.cash_outs.handed_in(None) - self.credits.values().copied().sum()
    }

    fn can_spend(&self, cost: Amount) -> Result<(), Rule> {
        require(cost <= self.balance(), Rule::HoldsEnough)?;
        require(cost + self.cash_outs.set_aside() <= self.balance(), Rule::CoinsAreSetAside)?;
        require(cost <= self.free(), Rule::PotsAreKept)
    }

    /// What an ordinary payment may spend.
    pub(crate) fn free(&self) -> Amount {
        self.balance().saturating_sub(self.cash_outs.set_aside() + self.pots[0] + self.pots[1])
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Ballots {
    approvals: Approvals,
    pub(crate) opened: BTreeMap<String, Ballot>,
    /// Each chunk of candidates that has been loaded.
    chunks: Vec<(Slate, u16)>,
}

#[derive(Debug, Clone)]
pub(crate) struct Ballot {
    pub(crate) roll: BTreeMap<Person, Member>,
    pub(crate) votes: BTreeMap<Person, Vote>,
    /// The votes that another key's has replaced since the upgrade, in order.
    displaced: Vec<(Person, Vote)>,
    closes_ms: Option<u64>,
    is_closed: bool,
    is_tallied: bool,
    pub(crate) is_withdrawn: bool,
    pub(crate) rules: BallotRules,
    /// Whether an earlier release may have counted a vote for the wrong member, which nothing undoes.
    pub(crate) is_miscounted: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct Vote {
    /// The first release recorded none.
    key: Option<Address>,
    nonce: u64,
    cast_ms: u64,
    pub(crate) marks: Vec<u16>,
}

/// How many choices the stories give a ballot with these rules.
pub(crate) fn choices_under(rules: BallotRules) -> u16 {
    rules.slate.map_or(if rules == BallotRules::PLAIN { 2 } else { 4 }, |it| it.candidates)
}

impl Ballot {
    /// How many took part and abstained, and the choices that won and that tied, once it is tallied.
    pub(crate) fn result(&self) -> Option<([u64; 2], [BTreeSet<u16>; 2])> {
        let weight = |who: &Person| if self.rules.by_shares { self.roll[who].shares } else { 1 };
        let [cast, all]: [u64; 2] =
            [self.votes.keys().map(weight).sum(), self.roll.keys().map(weight).sum()];
        let has_quorum = match self.rules.quorum {
            Quorum::Members(least) => self.votes.len() as u64 >= least,
            Quorum::Ppm(ppm) => cast * 1_000_000 >= all * u64::from(ppm),
        };
        let votes = |choice: u16| -> u64 {
            self.votes.iter().filter(|it| it.1.marks.contains(&choice)).map(|it| weight(it.0)).sum()
        };
        let (choices, seats) = (0..choices_under(self.rules), usize::from(self.rules.seats));
        let mut places = [BTreeSet::new(), BTreeSet::new()];
        for choice in choices.clone().filter(|&it| has_quorum && votes(it) > 0) {
            let above = |least| choices.clone().filter(|&it| votes(it) >= least).count();
            if above(votes(choice) + 1) < seats {
                places[usize::from(above(votes(choice)) > seats)].insert(choice);
            }
        }
        let abstained = self.votes.values().filter(|it| it.marks.is_empty()).count();
        self.is_tallied.then_some(([self.votes.len() as u64, abstained as u64], places))
    }

    /// The shares behind each choice, once it is tallied.
    pub(crate) fn counts(&self) -> Option<Vec<u128>> {
        let mut shares = vec![0; choices_under(self.rules).into()];
        for (person, Vote { marks, .. }) in &self.votes {
            for &mark in marks {
                shares[usize::from(mark)] += u128::from(self.roll[person].shares);
            }
        }
        self.is_tallied.then_some(shares)
    }

    /// A person's latest vote with a key that is theirs at the ballot's end.
    pub(crate) fn vote_of(&self, person: Person, register: &Register) -> Option<&Vote> {
        let end_ms = self.closes_ms.unwrap_or(u64::MAX);
        let counts = |it: &&Vote| {
            self.is_tallied || it.key.is_none_or(|key| !register.is_disowned(person, key, end_ms))
        };
        let displaced = self.displaced.iter().rev().filter(|it| it.0 == person).map(|it| &it.1);
        [self.votes.get(&person)?].into_iter().chain(displaced).find(counts)
    }

    fn close(&mut self, now_ms: u64) {
        (self.is_closed, self.closes_ms) = (true, Some(now_ms));
    }

    fn is_open_at(&self, ms: u64) -> bool {
        !self.is_closed && self.closes_ms.is_none_or(|closes_ms| ms <= closes_ms)
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Model {
    pub(crate) register: Register,
    pub(crate) officers: Officers,
    pub(crate) is_half_loaded: bool,
    term: u64,
    revision: u64,
    /// The revision that last changed, added or removed the member with each id.
    changed: BTreeMap<String, u64>,
    /// The time of the last block before rules 4, which is the end of time until they begin.
    pub(crate) upgraded_ms: u64,
    /// Each role, with the count of appointments and what has been used. A story lasts under a day.
    pub(crate) staff: BTreeMap<Address, (Option<Role>, u32, Quota)>,
    /// The batches that have been made, with their terms of office, and the transfers.
    made: Vec<(Act, u64)>,
    /// The terms of cash-outs, and how often they have been set.
    pub(crate) offer: (Option<CashOutTerms>, u32),
    approvals: Approvals,
    pub(crate) fund: Fund,
    pub(crate) ballots: Ballots,
}

/// A call's sender and times.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) sender: Address,
    pub(crate) nonce: u64,
    /// It rises with each call that is sent.
    pub(crate) place: u64,
    pub(crate) held_ms: u64,
    pub(crate) now_ms: u64,
}

type Judged = Result<(Verdict, Rule), Rule>;

fn require(holds: bool, rule: Rule) -> Result<(), Rule> {
    holds.then_some(()).ok_or(rule)
}

/// [`NOBODY`] stands among the approvers of a proposal that the staff made, until an officer approves it.
fn take_back(approvers: &mut BTreeSet<Address>, sender: Address) -> bool {
    approvers.remove(&sender) || approvers.remove(&NOBODY)
}

impl Model {
    pub(crate) fn new(officer: Address, sheet: &[Member]) -> Self {
        let mut register = Register::default();
        register.import(sheet);
        Self {
            register,
            officers: Officers::sole(officer),
            is_half_loaded: false,
            term: 0,
            revision: 0,
            changed: BTreeMap::new(),
            staff: BTreeMap::new(),
            made: Vec::new(),
            offer: (None, 0),
            upgraded_ms: u64::MAX,
            approvals: Approvals::default(),
            fund: Fund::default(),
            ballots: Ballots::default(),
        }
    }

    pub(crate) fn seen(&mut self, part: Part) -> Seen {
        let (term, revision, approvals) = (self.term, self.revision, self.approvals(part));
        let (cancels, revocations) = (approvals.cancels.len() as u64, approvals.revoked.len());
        Seen { term, revision, cancels, revocations, is_old: self.upgraded_ms == u64::MAX }
    }

    /// What the call comes to, by which rule, and the model after it.
    pub(crate) fn judge(&self, request: &Request, at: Moment) -> (Verdict, Rule, Self) {
        let mut next = self.clone();
        match next.run(request, at) {
            Ok((verdict, rule)) => (verdict, rule, next),
            Err(rule) => (Verdict::Nothing, rule, self.clone()),
        }
    }

    /// The model after a call that came to `verdict`, whatever it should have come to.
    pub(crate) fn follow(&self, request: &Request, at: Moment, verdict: &Verdict) -> Self {
        let mut next = self.clone();
        match (request, verdict) {
            (Request::Approve { act, .. }, Verdict::Pending(_)) => {
                next.approvers(act, true).0.insert(at.sender);
            }
            (Request::Approve { act, .. }, Verdict::Done) => {
                next.approvers(act, true).0.clear();
                if let Act::Move { id, to, .. } = act {
                    next.register.force_move(id, *to);
                    next.revision += 1;
                } else {
                    next.take(act, None, at)
                        .expect("no release takes an action that is impossible");
                }
            }
            (Request::Vote { ballot, .. }, Verdict::Done) => {
                next.ballots.opened.get_mut(ballot).unwrap().is_miscounted = true;
            }
            (Request::Tally { id, .. }, Verdict::Tallied(_)) => {
                let ballot = next.ballots.opened.get_mut(id).unwrap();
                (ballot.is_closed, ballot.is_tallied) = (true, true);
            }
            _ => {}
        }
        next
    }

    pub(crate) fn land(&mut self, part: Part, mut next: Self) {
        // A call that waited behind this one may have been cancelled meanwhile.
        next.approvals(part).cancels = self.approvals(part).cancels.clone();
        match part {
            Part::Fund => self.fund = next.fund,
            Part::Ballots => self.ballots = next.ballots,
            Part::Register => {
                *self = Self { fund: self.fund.clone(), ballots: self.ballots.clone(), ..next };
            }
        }
    }

    /// Forgets what a release with these rules, which has just ended, did not record or promise.
    pub(crate) fn end_release(&mut self, rules: Rules) {
        for part in [Part::Fund, Part::Register, Part::Ballots] {
            let Approvals { all, cancels, .. } = self.approvals(part);
            // The first release promised that a cancel ends a payout, and nothing more.
            for (act, seen, _) in all.iter_mut().filter(|_| rules == Rules::FIRST) {
                seen.cancels = if act.uses_members() { seen.cancels } else { cancels.len() as u64 };
            }
        }
        for vote in self.ballots.opened.values_mut().flat_map(|it| it.votes.values_mut()) {
            vote.nonce = LastVote::OLD.nonce;
            if rules == Rules::FIRST {
                (vote.key, vote.cast_ms) = (None, 0);
            }
        }
        self.register.end_release();
    }

    pub(crate) fn count_cancel(&mut self, part: Part, call: Option<Cancelled>) {
        self.approvals(part).cancels.push(call);
    }

    /// What has become of the proposal that `act` had in `term`, unless it has had another since.
    pub(crate) fn fate(&mut self, act: &Act, term: u64) -> Option<Fate> {
        let (now, Approvals { all, done, .. }) =
            (self.seen(act.part()), self.approvals(act.part()));
        let (_, then, approvers) = all.iter().find(|it| it.0 == *act && it.1.term == term)?.clone();
        Some(match (approvers.is_empty(), done.contains(act)) {
            (true, true) => Fate::Done,
            (true, false) => Fate::Revoked,
            _ if self.still_holds(act, then, now, None).is_ok() => Fate::Pending,
            _ => Fate::Lapsed,
        })
    }

    pub(crate) fn finish_import(&mut self, sheet: &[Member], now_ms: u64) {
        let before = Vec::from_iter(self.register.members.values().skip(BYSTANDERS).cloned());
        let gone = before.iter().filter(|row| !sheet.contains(row));
        for row in gone.chain(sheet[BYSTANDERS..].iter().filter(|row| !before.contains(row))) {
            self.note_change(&row.id);
        }
        let before = self.register.clone();
        self.register.import(sheet);
        self.register.note_owners(&before, now_ms);
        (self.is_half_loaded, self.revision) = (false, self.revision + 1);
    }

    /// Notes that the next revision changes a member.
    pub(crate) fn note_change(&mut self, id: &str) {
        self.changed.insert(id.into(), self.revision + 1);
    }

    fn approvals(&mut self, part: Part) -> &mut Approvals {
        match part {
            Part::Fund => &mut self.fund.approvals,
            Part::Ballots => &mut self.ballots.approvals,
            Part::Register => &mut self.approvals,
        }
    }

    fn run(&mut self, request: &Request, at: Moment) -> Judged {
        let is_officer = require(self.officers.addresses.contains(&at.sender), Rule::OnlyOfficers);
        let role = self.staff.get(&at.sender).and_then(|it| it.0);
        let may_propose = is_officer.or(require(role.is_some(), Rule::OnlyOfficers));
        match request {
            Request::Approve { act, seen, joins } => {
                if *joins || seen.is_old { is_officer } else { may_propose }?;
                self.approve(act, *seen, *joins, at)
            }
            Request::Enter(act, seen) => may_propose.and_then(|()| self.enter(act, *seen, at)),
            Request::Revoke(act) => {
                // What it does shows in the next approval.
                let (term, Approvals { all, revoked, .. }) =
                    (self.term, self.approvals(act.part()));
                if let Some((_, seen, approvers)) = all.iter_mut().find(|(known, ..)| known == act)
                    && seen.term == term
                    && is_officer.is_ok()
                    && take_back(approvers, at.sender)
                {
                    revoked.push((act.clone(), *seen, at.sender));
                    self.approvals(act.part()).forget_date_if_unapproved(act);
                }
                Ok((Verdict::Nothing, Rule::NeedsProposal))
            }
            Request::RevokeAll(act, seen) => {
                may_propose?;
                let is_outdated = !Self::is_one_proposal(act, *seen, self.seen(act.part()));
                let (term, Approvals { all, revoked, .. }) =
                    (self.term, self.approvals(act.part()));
                revoked.push((act.clone(), *seen, at.sender));
                let mut records = all.iter_mut().filter(|(known, then, _)| {
                    known == act && then.term == term && Self::is_one_proposal(act, *then, *seen)
                });
                let found = records.any(|(.., approvers)| take_back(approvers, at.sender));
                if found {
                    self.approvals(act.part()).forget_date_if_unapproved(act);
                }
                Ok(match found {
                    found if is_outdated => (Verdict::Revoked(found), Rule::OldApprovalsLapsed),
                    true => (Verdict::Revoked(true), Rule::NeedsProposal),
                    false => (Verdict::Revoked(false), Rule::RevocationComesFirst),
                })
            }
            &Request::LoadSlate(slate, index) => {
                may_propose?;
                self.ballots.chunks.push((slate, index));
                Ok((Verdict::Done, Rule::OnlyOfficers))
            }
            &Request::CashOut(amount, currency, asker) => {
                let terms = self.offer.0.as_ref().ok_or(Rule::OnlyAsOffered)?;
                require(terms.currency == currency, Rule::KeepsItsCurrency)?;
                let fits = amount >= terms.minimum && amount.0.is_multiple_of(terms.step.0);
                require(fits, Rule::OnlyAsOffered)?;
                // A request that waits follows its member to a new key.
                let heir = asker.filter(|&it| self.register.heir(at.sender) == Some(it));
                let person =
                    self.register.owner_of(at.sender).or(heir).ok_or(Rule::MembersCashOut)?;
                let (from, stage) = (at.sender, CashOutStage::Asked);
                let asked = CashOut { person, from, amount, currency, stage };
                self.fund.cash_outs.all.push(asked);
                Ok((Verdict::Done, Rule::MembersCashOut))
            }
            &Request::CancelCashOut(number) => {
                let CashOut { stage, from, .. } =
                    self.fund.cash_outs.get(number).ok_or(Rule::MembersCashOut)?;
                let is_payer = at.sender == from && !self.register.retired.contains_key(&from);
                let to = if is_payer { Some(from) } else { self.refund_address(number) };
                may_propose.or(require(to == Some(at.sender), Rule::OnlyOfficers))?;
                require(stage == CashOutStage::Asked, Rule::CreditedOnce)?;
                self.credit(number, to, CashOutStage::Cancelled)?;
                Ok((Verdict::Done, Rule::CancelledBeforeItsRun))
            }
            &Request::CloseRun { first, last } => {
                may_propose?;
                require(self.fund.cash_outs.close_run(first, last), Rule::InOneRun)?;
                Ok((Verdict::Done, Rule::InOneRun))
            }
            &Request::SettleRun(number) => {
                may_propose?;
                require(self.fund.cash_outs.settle(number), Rule::InOneRun)?;
                Ok((Verdict::Done, Rule::SettledIsFree))
            }
            Request::Vote { ballot, marks, replaces, owner } => {
                self.vote(ballot, marks.clone(), replaces, *owner, at)
            }
            Request::Tally { id, cancels } => {
                is_officer?;
                let ballot = self.ballots.opened.get_mut(id).ok_or(Rule::BallotsTime)?;
                require(!ballot.is_open_at(at.held_ms), Rule::BallotsTime)?;
                require(!ballot.is_withdrawn, Rule::WithdrawnHasNoResult)?;
                let stands =
                    ballot.is_tallied || *cancels == self.ballots.approvals.cancels.len() as u64;
                require(stands, Rule::LapsesWithCancel)?;
                let cast = ballot.clone();
                let counted = |&it| Some((it, cast.vote_of(it, &self.register)?.clone()));
                ballot.votes = cast.votes.keys().filter_map(counted).collect();
                (ballot.is_closed, ballot.is_tallied) = (true, true);
                // A slate's counts are too many for a receipt, so only a view has them.
                Ok(match ballot.rules.slate {
                    Some(_) => (Verdict::Tallied(Vec::new()), Rule::SlateIsCounted),
                    None => (Verdict::Tallied(ballot.counts().unwrap()), Rule::TallyIsExact),
                })
            }
        }
    }

    fn is_one_proposal(act: &Act, one: Seen, other: Seen) -> bool {
        let is_payout = act.part() == Part::Fund && act.uses_members();
        let revision = |seen: Seen| (is_payout && seen.is_old).then_some(seen.revision);
        one.term == other.term && revision(one) == revision(other)
    }

    /// Of a recorded approval, or of the call with this `place`.
    fn still_holds(
        &mut self,
        act: &Act,
        then: Seen,
        now: Seen,
        place: Option<u64>,
    ) -> Result<(), Rule> {
        require(then.term == now.term, Rule::LapsesWithOfficers)?;
        let is_outdated = matches!(act, Act::Offer { after, .. } if *after != self.offer.1);
        require(!is_outdated, Rule::LapsesWithOffer)?;
        let is_overtaken = match act {
            Act::Move { id, .. } if !then.is_old => self.changed.get(id) > Some(&then.revision),
            Act::Restate(changes) => changes
                .iter()
                .any(|it| self.changed.get(it.member().unwrap()) > Some(&then.revision)),
            Act::Pay(_) | Act::Open { .. } | Act::Batch { .. } if !then.is_old => false,
            Act::MoveShares(it) => {
                [&it.from, &it.to].iter().any(|&id| self.changed.get(id) > Some(&then.revision))
            }
            Act::Appoint { address, after, .. } => {
                self.staff.get(address).map_or(0, |it| it.1) != *after
            }
            _ => act.uses_members() && then.revision != now.revision,
        };
        require(!is_overtaken, Rule::LapsesWithRegister)?;
        let ends = |call: &Cancelled| {
            let (Request::Approve { act: other, seen, .. } | Request::Enter(other, seen)) =
                &call.request
            else {
                return false;
            };
            let names_another = matches!(call.request, Request::Approve { joins: true, .. })
                && !Self::is_one_proposal(act, *seen, then);
            other == act && !names_another && call.place.is_none_or(|it| Some(it) < place)
        };
        let since = &self.approvals(act.part()).cancels[then.cancels as usize..];
        require(
            !since.iter().any(|it| it.as_ref().is_none_or(ends))
                || matches!(act, Act::SetOfficers(_) | Act::Appoint { .. }),
            Rule::LapsesWithCancel,
        )
    }

    /// Those whose approvals of `act` still hold, and the rule by which any others have lapsed. Those
    /// from before the move to rules 4 hold only for another that `is_old`.
    fn approvers(&mut self, act: &Act, is_old: bool) -> (&mut BTreeSet<Address>, Option<Rule>) {
        let now = Seen { is_old, ..self.seen(act.part()) };
        let all = &mut self.approvals(act.part()).all;
        let known = all.iter().position(|(known, ..)| known == act).unwrap_or_else(|| {
            all.push((act.clone(), now, BTreeSet::new()));
            all.len() - 1
        });
        let then = std::mem::replace(&mut all[known].1, now);
        let holds = require(is_old || !then.is_old, Rule::LapsesWithUpgrade);
        let lapse = holds.and(self.still_holds(act, then, now, None)).err();
        let approvers = &mut self.approvals(act.part()).all[known].2;
        let lapse = lapse.filter(|_| !std::mem::take(approvers).is_empty());
        (approvers, lapse)
    }

    fn approve(&mut self, act: &Act, seen: Seen, joins: bool, at: Moment) -> Judged {
        self.may_propose(act, seen, at)?;
        require(!seen.is_old || at.held_ms <= self.upgraded_ms, Rule::NeedsCurrentBasis)?;
        let now = self.seen(act.part());
        self.still_holds(act, seen, now, Some(at.place))?;
        let threshold = usize::from(self.officers.threshold);
        let is_officer = self.officers.addresses.contains(&at.sender);
        self.is_not_revoked(act, seen, at)?;
        let (approvers, lapse) = self.approvers(act, seen.is_old);
        let rule = |otherwise| match lapse {
            Some(rule @ (Rule::LapsesWithCancel | Rule::LapsesWithUpgrade)) => rule,
            Some(_) => Rule::OldApprovalsLapsed,
            None => otherwise,
        };
        require(!joins || !approvers.is_empty(), rule(Rule::NeedsProposal))?;
        approvers.remove(&NOBODY);
        approvers.extend(is_officer.then_some(at.sender));
        let count = approvers.len();
        approvers.extend((count == 0).then_some(NOBODY));
        if count >= threshold {
            approvers.clear();
        }
        let record = (!seen.is_old).then(|| self.record(act, seen)).transpose()?.flatten();
        if count < threshold {
            self.approvals(act.part()).done.retain(|it| it != act);
            let otherwise =
                if is_officer { Rule::EnoughApprovals } else { Rule::StaffOnlyProposes };
            return Ok((Verdict::Pending(count), rule(otherwise)));
        }
        let has_moved =
            |(person, then): (&Person, &Member)| self.register.address_of(*person) != then.address;
        let list = self.fund.lists.iter().find(|(order, _)| *act == Act::Pay(order.clone()));
        let rule = match (&record, list) {
            (_, Some((_, rows))) if !rows.iter().any(|(who, row)| has_moved((who, &row.0))) => {
                Rule::ListIsPaid
            }
            (_, Some(_)) => Rule::PaysPresentAddress,
            _ if matches!(act, Act::Credit { .. }) => Rule::ReturnIsCredited,
            (Some(record), _) if *record != self.register.members => Rule::KeepsRecordDate,
            _ if matches!(act, Act::Move { .. }) && seen.revision != now.revision => {
                Rule::OutlastsOthersChanges
            }
            _ if seen.cancels != now.cancels => Rule::OutlastsOthersCancels,
            _ => Rule::EnoughApprovals,
        };
        self.take(act, record, at)?;
        Ok((Verdict::Done, rule))
    }

    fn is_not_revoked(&mut self, act: &Act, seen: Seen, at: Moment) -> Result<(), Rule> {
        let is_this = |(known, then, officer): &(Act, Seen, Address)| {
            (known, *officer) == (act, at.sender) && Self::is_one_proposal(act, *then, seen)
        };
        let since = &self.approvals(act.part()).revoked[seen.revocations..];
        require(!since.iter().any(is_this), Rule::RevokedStaysSo)
    }

    fn enter(&mut self, act: &Act, seen: Seen, at: Moment) -> Judged {
        self.may_propose(act, seen, at)?;
        let now = self.seen(Part::Register);
        self.still_holds(act, seen, now, Some(at.place))?;
        self.is_not_revoked(act, seen, at)?;
        let Some(&(Some(Role::Registrar(most)), _, mut used)) = self.staff.get(&at.sender) else {
            return Err(Rule::StaffOnlyProposes);
        };
        let moved = match act {
            Act::MoveShares(transfer) => vec![transfer.shares],
            Act::Batch { shares, .. } => {
                let present = |id| {
                    self.register.with_id(id).map_or(0, |it| self.register.members[&it].shares)
                };
                shares.iter().map(|(id, shares)| shares.abs_diff(present(id))).collect()
            }
            _ => return Err(Rule::RegistrarBeyondLimits),
        };
        used.changes += moved.len() as u64;
        used.shares += u128::from(moved.iter().sum::<u64>());
        require(
            used.changes <= most.changes && used.shares <= most.shares,
            Rule::RegistrarBeyondLimits,
        )?;
        self.staff.get_mut(&at.sender).unwrap().2 = used;
        self.approvers(act, false).0.clear();
        self.take(act, None, at)?;
        Ok((Verdict::Done, Rule::RegistrarWithinLimits))
    }

    /// The members that a dividend, a grant or a ballot goes by: those of its first approval.
    fn record(&mut self, act: &Act, seen: Seen) -> Result<Option<Members>, Rule> {
        let is_list = matches!(act, Act::Pay(Order { kind: PaymentKind::List(_), .. }));
        if is_list || !act.uses_members() || act.part() == Part::Register {
            return Ok(None);
        }
        let (now, records) = (self.seen(act.part()), &self.approvals(act.part()).records);
        let first = records.iter().rfind(|it| it.0 == *act).cloned();
        if let Some((_, then, Some(members))) = first {
            return require(then.revision <= seen.revision, Rule::SignedForItsMembers)
                .map(|()| Some(members));
        }
        require(!self.is_half_loaded, Rule::HalfLoaded)?;
        require(first.is_none_or(|it| it.1.revision == now.revision), Rule::OneRecordDate)?;
        require(seen.revision == now.revision, Rule::SignedForItsMembers)?;
        let members = Some(self.register.members.clone());
        self.approvals(act.part()).records.push((act.clone(), now, members.clone()));
        Ok(members)
    }

    /// What stops even a first approval.
    fn may_propose(&self, act: &Act, seen: Seen, at: Moment) -> Result<(), Rule> {
        let is_new = |id: &str, used: Vec<&String>| {
            require(used.iter().all(|used| *used != id), Rule::IdUsedOnce)?;
            let is_like = |used: &&String| used.trim().eq_ignore_ascii_case(id);
            require(id.trim() == id && !used.iter().any(is_like), Rule::LookAlikeId)
        };
        match act {
            Act::Pay(Order { id, kind, .. }) => {
                is_new(id, self.fund.paid.keys().collect())?;
                if let PaymentKind::Withdrawal { to } | PaymentKind::Draw { to, .. } = kind {
                    return require(
                        !self.register.retired.contains_key(to),
                        Rule::RetiredIsNotPaid,
                    );
                }
                require(!self.is_half_loaded || !seen.is_old, Rule::HalfLoaded)
            }
            Act::Credit { order, numbers } => {
                is_new(&order.id, self.fund.paid.keys().collect())?;
                let stage = |&number: &u64| self.fund.cash_outs.get(number).unwrap().stage;
                require(
                    numbers.iter().all(|it| stage(it) == CashOutStage::Exported),
                    Rule::CreditedOnce,
                )
            }
            Act::Withdraw { id } => {
                let ballot = self.ballots.opened.get(id).ok_or(Rule::BallotsTime)?;
                require(ballot.is_open_at(at.held_ms), Rule::BallotsTime)?;
                require(ballot.votes.is_empty() && !ballot.is_miscounted, Rule::VotesEndWithdrawal)
            }
            Act::Open { id, closes_ms, rules } => {
                is_new(id, self.ballots.opened.keys().collect())?;
                let is_whole = |slate: Slate| {
                    (0..slate.candidates).all(|it| self.ballots.chunks.contains(&(slate, it / 10)))
                };
                require(rules.slate.is_none_or(is_whole), Rule::SlateIsWhole)?;
                require(closes_ms.is_none_or(|ms| ms > at.now_ms), Rule::BallotsTime)
            }
            Act::Close { id } => {
                let ballot = self.ballots.opened.get(id).ok_or(Rule::BallotsTime)?;
                require(!ballot.is_closed && ballot.closes_ms.is_none(), Rule::BallotsTime)
            }
            Act::Import { revision, .. } => {
                require(*revision == self.revision, Rule::LapsesWithRegister)
            }
            Act::Batch { .. } => {
                require(!self.made.contains(&(act.clone(), self.term)), Rule::SharesMoveOnce)
            }
            Act::MoveShares(transfer) => {
                let has_name = |(made, _): &(Act, u64)| matches!(made, Act::MoveShares(it) if it.id == transfer.id);
                require(!self.made.iter().any(has_name), Rule::SharesMoveOnce)
            }
            Act::Restate(_)
            | Act::Move { .. }
            | Act::SetOfficers(_)
            | Act::Appoint { .. }
            | Act::Offer { .. } => Ok(()),
        }
    }

    fn take(&mut self, act: &Act, record: Option<Members>, at: Moment) -> Result<(), Rule> {
        if self.is_half_loaded && matches!(act, Act::Import { .. }) {
            let done = &mut self.approvals.done;
            done.remove(done.iter().rposition(|it| matches!(it, Act::Import { .. })).unwrap());
        }
        self.approvals(act.part()).done.push(act.clone());
        let (has_record, before) = (record.is_some(), self.register.clone());
        let members = record.unwrap_or_else(|| self.register.members.clone());
        match act {
            Act::Pay(order) => {
                require(!self.is_half_loaded || !act.uses_members(), Rule::HalfLoaded)?;
                if let PaymentKind::Draw { from, .. } | PaymentKind::Release { from } = order.kind {
                    let pot = &mut self.fund.pots[usize::from(from == Pot::Equity)];
                    *pot = pot.checked_sub(order.amount).ok_or(Rule::PotHoldsEnough)?;
                }
                self.fund.can_spend(match order.kind {
                    PaymentKind::Grant => Amount(order.amount.0 * members.len() as u128),
                    _ => order.amount,
                })?;
                self.pay(order, &members);
            }
            Act::Credit { order, numbers } => {
                // Their own coins pay for those that are still set aside.
                numbers.iter().for_each(|&it| {
                    self.fund.cash_outs.all[it as usize - 1].stage = CashOutStage::Returned
                });
                self.fund.can_spend(order.amount)?;
                numbers.iter().try_for_each(|&it| {
                    self.credit(it, self.refund_address(it), CashOutStage::Returned)
                })?;
                self.fund.paid.insert(order.id.clone(), order.clone());
            }
            Act::Withdraw { id } => {
                let ballot = self.ballots.opened.get_mut(id).unwrap();
                (ballot.is_closed, ballot.is_withdrawn) = (true, true);
            }
            Act::Open { id, closes_ms, rules } => {
                require(!self.is_half_loaded || has_record, Rule::HalfLoaded)?;
                let ballot = Ballot {
                    roll: members,
                    votes: BTreeMap::new(),
                    displaced: Vec::new(),
                    closes_ms: *closes_ms,
                    is_closed: false,
                    is_tallied: false,
                    is_withdrawn: false,
                    rules: *rules,
                    is_miscounted: false,
                };
                self.ballots.opened.insert(id.clone(), ballot);
            }
            Act::Close { id } => self.ballots.opened.get_mut(id).unwrap().close(at.now_ms),
            Act::Move { id, to, back_from } => {
                require(!self.is_half_loaded, Rule::HalfLoaded)?;
                let present = self.register.with_id(id).map(|it| self.register.address_of(it));
                require(
                    back_from.is_none_or(|from| Some(from) == present),
                    Rule::LapsesWithRegister,
                )?;
                require(self.register.relocate(id, *to, back_from.is_some()), Rule::AddressIsFree)?;
                if present != Some(*to) {
                    self.note_change(id);
                }
                self.revision += 1;
            }
            Act::Restate(changes) => {
                require(!self.is_half_loaded, Rule::HalfLoaded)?;
                require(self.register.restate(changes), Rule::AddressIsFree)?;
                let rows = before.members.values().zip(self.register.members.clone().into_values());
                for (old, new) in rows.filter(|(old, new)| *old != new) {
                    [&old.id, &new.id].into_iter().for_each(|id| self.note_change(id));
                }
                self.revision += 1;
            }
            Act::Import { .. } => {
                (self.is_half_loaded, self.revision) = (true, self.revision + 1);
            }
            Act::Batch { shares, revision } => {
                let has_changed = |(id, _): &(String, u64)| self.changed.get(id) > Some(revision);
                require(!shares.iter().any(has_changed), Rule::LapsesWithRegister)?;
                self.set_shares(act, shares)?;
            }
            Act::MoveShares(ShareTransfer { from, to, shares, .. }) => {
                let held = |id| Some(members[&self.register.with_id(id)?].shares);
                let left = held(from).and_then(|it| it.checked_sub(*shares));
                let (left, others) = left.zip(held(to)).ok_or(Rule::SharesMoveOnce)?;
                self.set_shares(act, &[(from.clone(), left), (to.clone(), others + shares)])?;
            }
            Act::Appoint { address, role, .. } => {
                let post = self.staff.entry(*address).or_default();
                (post.0, post.1) = (*role, post.1 + 1);
            }
            Act::Offer { terms, after } => self.offer = (terms.clone(), after + 1),
            Act::SetOfficers(officers) => {
                (self.officers, self.term) = (officers.clone(), self.term + 1)
            }
        }
        self.register.note_owners(&before, at.now_ms);
        Ok(())
    }

    fn refund_address(&self, number: u64) -> Option<Address> {
        let heir = self.register.heir(self.fund.cash_outs.get(number)?.from)?;
        Some(self.register.address_of(heir))
    }

    fn credit(
        &mut self,
        number: u64,
        to: Option<Address>,
        stage: CashOutStage,
    ) -> Result<(), Rule> {
        require(!self.is_half_loaded, Rule::HalfLoaded)?;
        let cash_out = &mut self.fund.cash_outs.all[number as usize - 1];
        cash_out.stage = stage;
        let to = to.ok_or(Rule::RefundIsCertain)?;
        *self.fund.credits.entry(to).or_default() += cash_out.amount;
        Ok(())
    }

    fn set_shares(&mut self, act: &Act, shares: &[(String, u64)]) -> Result<(), Rule> {
        require(!self.is_half_loaded, Rule::HalfLoaded)?;
        for (id, shares) in shares {
            let person = self.register.with_id(id).ok_or(Rule::LapsesWithRegister)?;
            self.register.members.get_mut(&person).unwrap().shares = *shares;
            self.note_change(id);
        }
        self.made.push((act.clone(), self.term));
        self.revision += 1;
        Ok(())
    }

    fn pay(&mut self, order: &Order, members: &Members) {
        let total: u128 = members.values().map(|row| u128::from(row.shares)).sum();
        let part_of = |kind, row: &Member| {
            let share = || order.amount.0 * u128::from(row.shares) / total;
            Amount(match kind {
                PaymentKind::Grant => order.amount.0,
                PaymentKind::DividendWith(Terms {
                    round_to: Amount(step),
                    minimum,
                    withheld_ppm,
                }) => {
                    let gross =
                        Some(share() / step * step).filter(|&it| it >= minimum.0).unwrap_or(0);
                    let steps = gross / step * u128::from(withheld_ppm);
                    gross - (steps + 500_000) / 1_000_000 * step
                }
                PaymentKind::Dividend => share(),
                _ => 0,
            })
        };
        let part = |row: &Member| part_of(order.kind, row);
        let listed = self.fund.lists.iter().find(|(list, _)| list == order).map(|it| it.1.clone());
        let by_shares =
            || members.iter().map(|(&who, row)| (who, (row.clone(), part(row)))).collect();
        let mut rows = listed.unwrap_or_else(by_shares);
        let pots = &mut self.fund.pots;
        match order.kind {
            PaymentKind::Earmark { into } => pots[usize::from(into == Pot::Equity)] += order.amount,
            PaymentKind::List(list) => *pots = [pots[0] + list.withheld, pots[1] + list.retained],
            PaymentKind::DividendWith(terms) => {
                let gross = PaymentKind::DividendWith(Terms { withheld_ppm: 0, ..terms });
                let withheld = members.values().map(|row| part_of(gross, row) - part(row));
                pots[0] += withheld.sum();
            }
            _ => {}
        }
        rows.iter_mut().for_each(|(&who, (row, _))| row.address = self.register.address_of(who));
        let credits: Vec<_> = match order.kind {
            PaymentKind::Withdrawal { to } | PaymentKind::Draw { to, .. } => {
                vec![(to, order.amount)]
            }
            PaymentKind::Earmark { .. } | PaymentKind::Release { .. } => Vec::new(),
            _ => rows.values().map(|(row, amount)| (row.address, *amount)).collect(),
        };
        if matches!(
            order.kind,
            PaymentKind::Dividend | PaymentKind::DividendWith(_) | PaymentKind::List(_)
        ) {
            self.fund.dividends.push((order.id.clone(), rows));
        }
        for (to, amount) in credits {
            *self.fund.credits.entry(to).or_default() += amount;
        }
        self.fund.paid.insert(order.id.clone(), order.clone());
    }

    fn vote(
        &mut self,
        id: &str,
        marks: Vec<u16>,
        replaces: &Replaces,
        owner: Option<Person>,
        at: Moment,
    ) -> Judged {
        let (key, ballot) = (at.sender, self.ballots.opened.get_mut(id).ok_or(Rule::BallotsTime)?);
        require(ballot.is_open_at(at.held_ms), Rule::BallotsTime)?;
        let exist = marks.iter().all(|&mark| mark < choices_under(ballot.rules));
        require(exist && marks.len() <= ballot.rules.seats.into(), Rule::AtMostTheSeats)?;
        let is_retired = self.register.retired.contains_key(&key);
        let refusal = if is_retired { Rule::RetiredCannotVote } else { Rule::OnlyRollVotes };
        let is_still_theirs = !self.register.has_changed_hands(key, owner);
        let present = self.register.voters(key).filter(|_| is_still_theirs);
        let mut voters = owner.into_iter().chain(present);
        let voter = voters.find(|it| ballot.roll.contains_key(it)).ok_or(refusal)?;
        let is_theirs = Some(voter) == owner || !self.register.is_disowned(voter, key, at.held_ms);
        require(is_theirs, refusal)?;
        let last = ballot.votes.get(&voter).filter(|it| it.key.is_none_or(|it| it == key));
        let is_late = at.held_ms > self.upgraded_ms;
        let (replaces, cast_ms) = match replaces {
            Replaces::Named(nonces) => (last.is_none_or(|it| nonces.contains(&it.nonce)), 0),
            Replaces::Before(None) => (last.is_none() || !is_late, at.held_ms),
            &Replaces::Before(Some(ms)) => {
                let is_later =
                    |it: &Vote| it.cast_ms < ms || (it.cast_ms, &it.marks) == (ms, &marks);
                (!is_late && last.is_none_or(is_later), ms)
            }
        };
        require(replaces, Rule::LatestVoteStands)?;
        let displaced = ballot.votes.get(&voter).filter(|_| last.is_none());
        let displaced = displaced.filter(|_| !self.register.is_earlier_release);
        ballot.displaced.extend(displaced.map(|it| (voter, it.clone())));
        ballot.votes.insert(voter, Vote { key: Some(key), nonce: at.nonce, cast_ms, marks });
        Ok((Verdict::Done, if is_retired { Rule::VoteHeldBeforeMove } else { Rule::VoteCounts }))
    }
}

//! What docs/treasury.md says that each call does. It shares no logic with the contracts.
//!
//! A call is judged on the model as it is when the call begins, and gives the model that follows.
//! Only its own contract's part of that is kept, and only when the call ends.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_treasury::{Member, Officers, Order, Part, PaymentKind};
use marrowgate_types::{Address, Amount};

use crate::register::{Person, Register};
use crate::terms::{Act, Request, Rule, Seen, Verdict};

#[derive(Debug, Clone, Default)]
pub(crate) struct Approvals {
    cancels: u64,
    all: Vec<(Act, Seen, BTreeSet<Address>)>,
    /// Each approval that was taken back, in order.
    revoked: Vec<(Act, Seen, Address)>,
}

type Rows = BTreeMap<Person, (Member, Amount)>;

#[derive(Debug, Clone, Default)]
pub(crate) struct Fund {
    approvals: Approvals,
    pub(crate) paid: BTreeMap<String, Order>,
    /// Each dividend's id and rows, oldest first.
    pub(crate) dividends: Vec<(String, Rows)>,
    /// When each of them began, and what held then.
    beginnings: Vec<(u64, Seen)>,
    pub(crate) credits: BTreeMap<Address, Amount>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Ballots {
    approvals: Approvals,
    pub(crate) opened: BTreeMap<String, Ballot>,
}

#[derive(Debug, Clone)]
pub(crate) struct Ballot {
    pub(crate) roll: BTreeMap<Person, u64>,
    pub(crate) votes: BTreeMap<Person, Vote>,
    closes_ms: Option<u64>,
    is_closed: bool,
    is_tallied: bool,
    /// How many imports had begun when it opened, and how many moves were made.
    imports: usize,
    moves: usize,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Vote {
    key: Address,
    cast_ms: u64,
    pub(crate) choice: u8,
}

impl Ballot {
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
    imports: usize,
    /// Who was moved, in order.
    moved: Vec<Person>,
    /// For each ballot, those whom the first release moved after it opened, if it also began an import.
    /// They may lack their vote.
    pub(crate) doubted_voters: BTreeMap<String, BTreeSet<Person>>,
    /// The time of the first release's last block.
    upgraded_ms: u64,
    upgraded_term: u64,
    /// Whether it may have had a board, and was followed directly by the present release.
    pub(crate) may_hide_revocations: bool,
    /// The time of the second release's last block.
    second_until_ms: u64,
    /// The keys that it had retired, at times that it did not record.
    undated: BTreeSet<Address>,
    approvals: Approvals,
    pub(crate) fund: Fund,
    pub(crate) ballots: Ballots,
}

/// A call's sender and times.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) sender: Address,
    pub(crate) held_ms: u64,
    pub(crate) now_ms: u64,
}

type Judged = Result<(Verdict, Rule), Rule>;

fn require(holds: bool, rule: Rule) -> Result<(), Rule> {
    holds.then_some(()).ok_or(rule)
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
            imports: 0,
            moved: Vec::new(),
            doubted_voters: BTreeMap::new(),
            upgraded_ms: 0,
            upgraded_term: 0,
            may_hide_revocations: false,
            second_until_ms: u64::MAX,
            undated: BTreeSet::new(),
            approvals: Approvals::default(),
            fund: Fund::default(),
            ballots: Ballots::default(),
        }
    }

    pub(crate) fn seen(&mut self, part: Part) -> Seen {
        let (term, revision, approvals) = (self.term, self.revision, self.approvals(part));
        let (cancels, revocations) = (approvals.cancels, approvals.revoked.len());
        Seen { term, revision, cancels, revocations, is_of_second_release: false, is_bare: false }
    }

    /// What the call comes to, by which rule, and the model after it.
    pub(crate) fn judge(&self, request: &Request, at: Moment) -> (Verdict, Rule, Self) {
        let mut next = self.clone();
        match next.run(request, at) {
            Ok((verdict, rule)) => (verdict, rule, next),
            Err(rule) => (Verdict::Nothing, rule, self.clone()),
        }
    }

    pub(crate) fn land(&mut self, part: Part, mut next: Self) {
        // A call that waited behind this one may have been cancelled meanwhile.
        next.approvals(part).cancels = self.approvals(part).cancels;
        match part {
            Part::Fund => self.fund = next.fund,
            Part::Ballots => self.ballots = next.ballots,
            Part::Register => {
                *self = Self { fund: self.fund.clone(), ballots: self.ballots.clone(), ..next };
            }
        }
    }

    /// Lapses what the first release may have cancelled or overtaken, and forgets what it did not record.
    pub(crate) fn upgrade(&mut self, last_ms: u64) {
        (self.upgraded_ms, self.upgraded_term) = (last_ms, self.term);
        self.may_hide_revocations = self.term > 0 || self.officers.threshold > 1;
        for (id, ballot) in self.ballots.opened.iter().filter(|(_, it)| it.imports < self.imports) {
            self.doubted_voters
                .insert(id.clone(), self.moved[ballot.moves..].iter().copied().collect());
        }
        self.register.is_first_release = false;
        self.undated = self.register.retired.keys().copied().collect();
        self.fund.approvals.all.retain(|(act, ..)| !act.uses_members());
        for part in [Part::Fund, Part::Register, Part::Ballots] {
            let Approvals { all, revoked, cancels } = self.approvals(part);
            all.iter_mut()
                .for_each(|(_, seen, _)| (seen.revision, seen.cancels) = (u64::MAX, *cancels));
            revoked.clear();
        }
        let votes = self.ballots.opened.values_mut().flat_map(|ballot| ballot.votes.values_mut());
        votes.for_each(|vote| vote.cast_ms = 0);
    }

    /// Forgets the revocations, of which the second release left no trace.
    pub(crate) fn upgrade_second(&mut self, last_ms: u64) {
        self.second_until_ms = last_ms;
        for part in [Part::Fund, Part::Register, Part::Ballots] {
            self.approvals(part).revoked.clear();
        }
    }

    pub(crate) fn count_cancel(&mut self, part: Part) {
        self.approvals(part).cancels += 1;
    }

    pub(crate) fn finish_import(&mut self, sheet: &[Member]) {
        self.register.import(sheet);
        (self.is_half_loaded, self.revision) = (false, self.revision + 1);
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
        match request {
            Request::Approve { act, seen, joins } => {
                is_officer.and_then(|()| self.approve(act, *seen, *joins, at))
            }
            Request::Revoke(act) => {
                // What it does shows in the next approval.
                let (term, Approvals { all, revoked, .. }) =
                    (self.term, self.approvals(act.part()));
                if let Some((_, seen, approvers)) = all.iter_mut().find(|(known, ..)| known == act)
                    && seen.term == term
                    && approvers.remove(&at.sender)
                {
                    revoked.push((act.clone(), *seen, at.sender));
                }
                Ok((Verdict::Nothing, Rule::NeedsProposal))
            }
            Request::RevokeAll(act, seen) => {
                is_officer?;
                let is_outdated = !Self::is_one_proposal(act, *seen, self.seen(act.part()));
                let (term, Approvals { all, revoked, .. }) =
                    (self.term, self.approvals(act.part()));
                revoked.push((act.clone(), *seen, at.sender));
                let mut records = all.iter_mut().filter(|(known, then, _)| {
                    known == act && then.term == term && Self::is_one_proposal(act, *then, *seen)
                });
                Ok(match records.any(|(.., approvers)| approvers.remove(&at.sender)) {
                    found if is_outdated => (Verdict::Revoked(found), Rule::OldApprovalsLapsed),
                    true => (Verdict::Revoked(true), Rule::NeedsProposal),
                    false => (Verdict::Revoked(false), Rule::RevocationComesFirst),
                })
            }
            Request::Vote { ballot, choice, cast_ms, owner } => self.vote(
                ballot,
                Vote { key: at.sender, cast_ms: *cast_ms, choice: *choice },
                *owner,
                at,
            ),
            Request::Tally { id, cancels } => {
                is_officer?;
                let ballot = self.ballots.opened.get_mut(id).ok_or(Rule::BallotsTime)?;
                require(!ballot.is_open_at(at.held_ms), Rule::BallotsTime)?;
                let stands = ballot.is_tallied || *cancels == self.ballots.approvals.cancels;
                require(stands, Rule::LapsesWithCancel)?;
                (ballot.is_closed, ballot.is_tallied) = (true, true);
                let mut shares = vec![0; 2];
                for (person, &Vote { choice, .. }) in &ballot.votes {
                    shares[usize::from(choice)] += u128::from(ballot.roll[person]);
                }
                Ok((Verdict::Tallied(shares), Rule::TallyIsExact))
            }
        }
    }

    fn is_one_proposal(act: &Act, one: Seen, other: Seen) -> bool {
        let is_payout = act.part() == Part::Fund && act.uses_members();
        one.term == other.term && (!is_payout || one.revision == other.revision)
    }

    fn still_holds(act: &Act, then: Seen, now: Seen) -> Result<(), Rule> {
        require(then.term == now.term, Rule::LapsesWithOfficers)?;
        require(then.revision == now.revision || !act.uses_members(), Rule::LapsesWithRegister)?;
        require(
            then.cancels == now.cancels || matches!(act, Act::SetOfficers(_)),
            Rule::LapsesWithCancel,
        )
    }

    /// Those whose approvals of `act` still hold, and the rule by which any others have lapsed.
    fn approvers(&mut self, act: &Act) -> (&mut BTreeSet<Address>, Option<Rule>) {
        let now = self.seen(act.part());
        let all = &mut self.approvals(act.part()).all;
        let known = all.iter().position(|(known, ..)| known == act).unwrap_or_else(|| {
            all.push((act.clone(), now, BTreeSet::new()));
            all.len() - 1
        });
        let (_, then, approvers) = &mut all[known];
        let lapse = Self::still_holds(act, std::mem::replace(then, now), now).err();
        let lapse = lapse.filter(|_| !std::mem::take(approvers).is_empty());
        (approvers, lapse)
    }

    fn approve(&mut self, act: &Act, seen: Seen, joins: bool, at: Moment) -> Judged {
        self.may_propose(act, at)?;
        Self::still_holds(act, seen, self.seen(act.part()))?;
        let threshold = usize::from(self.officers.threshold);
        self.is_beyond_doubt(act, at)?;
        let is_late = seen.is_of_second_release && at.held_ms > self.second_until_ms
            || seen.is_bare && self.may_hide_revocations && at.held_ms > self.upgraded_ms;
        require(!is_late || threshold == 1, Rule::MayBeRevoked)?;
        let is_this = |(known, then, officer): &(Act, Seen, Address)| {
            (known, *officer) == (act, at.sender) && Self::is_one_proposal(act, *then, seen)
        };
        let since = &self.approvals(act.part()).revoked[seen.revocations..];
        require(!since.iter().any(is_this), Rule::RevokedStaysSo)?;
        let (approvers, lapse) = self.approvers(act);
        let rule = |otherwise| match lapse {
            Some(Rule::LapsesWithCancel) => Rule::LapsesWithCancel,
            Some(_) => Rule::OldApprovalsLapsed,
            None => otherwise,
        };
        require(!joins || !approvers.is_empty(), rule(Rule::NeedsProposal))?;
        approvers.insert(at.sender);
        if approvers.len() < threshold {
            return Ok((Verdict::Pending(approvers.len()), rule(Rule::EnoughApprovals)));
        }
        approvers.clear();
        self.take(act, at)?;
        Ok((Verdict::Done, Rule::EnoughApprovals))
    }

    /// An approval that waited under the first release needs a dividend to show what held before it.
    fn is_beyond_doubt(&self, act: &Act, at: Moment) -> Result<(), Rule> {
        if at.held_ms > self.upgraded_ms {
            return Ok(());
        }
        let ahead = self.fund.beginnings.iter().rfind(|(ms, _)| *ms <= at.held_ms);
        let ahead = ahead.map(|(_, seen)| seen).filter(|_| act.part() == Part::Fund);
        let is_dated = self.term == 0 || self.term != self.upgraded_term;
        require(
            is_dated || ahead.is_some_and(|it| it.term == self.term),
            Rule::LapsesWithOfficers,
        )?;
        let waits_apart = act.uses_members() && act.part() != Part::Register;
        let has_same_members = ahead.is_some_and(|it| it.revision == self.revision);
        require(!waits_apart || has_same_members, Rule::LapsesWithRegister)
    }

    /// What stops even a first approval.
    fn may_propose(&self, act: &Act, at: Moment) -> Result<(), Rule> {
        let is_new = |id: &str, used: Vec<&String>| {
            require(used.iter().all(|used| *used != id), Rule::IdUsedOnce)?;
            let is_like = |used: &&String| used.eq_ignore_ascii_case(id);
            require(id.trim() == id && !used.iter().any(is_like), Rule::LookAlikeId)
        };
        match act {
            Act::Pay(Order { id, kind, .. }) => {
                is_new(id, self.fund.paid.keys().collect())?;
                if let PaymentKind::Withdrawal { to } = kind {
                    return require(
                        !self.register.retired.contains_key(to),
                        Rule::RetiredIsNotPaid,
                    );
                }
                require(!self.is_half_loaded, Rule::HalfLoaded)
            }
            Act::Open { id, closes_ms } => {
                is_new(id, self.ballots.opened.keys().collect())?;
                require(closes_ms.is_none_or(|ms| ms > at.now_ms), Rule::BallotsTime)
            }
            Act::Close { id } => {
                let ballot = self.ballots.opened.get(id).ok_or(Rule::BallotsTime)?;
                require(!ballot.is_closed && ballot.closes_ms.is_none(), Rule::BallotsTime)
            }
            Act::Import { revision, .. } => {
                require(*revision == self.revision, Rule::LapsesWithRegister)
            }
            Act::Move { .. } | Act::SetOfficers(_) => Ok(()),
        }
    }

    fn take(&mut self, act: &Act, at: Moment) -> Result<(), Rule> {
        match act {
            Act::Pay(order) => self.pay(order, at),
            Act::Open { id, closes_ms } => {
                require(!self.is_half_loaded, Rule::HalfLoaded)?;
                let roll =
                    self.register.members.iter().map(|(&who, row)| (who, row.shares)).collect();
                let ballot = Ballot {
                    roll,
                    votes: BTreeMap::new(),
                    closes_ms: *closes_ms,
                    is_closed: false,
                    is_tallied: false,
                    imports: self.imports,
                    moves: self.moved.len(),
                };
                self.ballots.opened.insert(id.clone(), ballot);
            }
            Act::Close { id } => self.ballots.opened.get_mut(id).unwrap().is_closed = true,
            Act::Move { id, to, back_from } => {
                require(!self.is_half_loaded, Rule::HalfLoaded)?;
                let present =
                    self.register.with_id(id).map(|it| self.register.members[&it].address);
                require(
                    back_from.is_none_or(|from| Some(from) == present),
                    Rule::LapsesWithRegister,
                )?;
                require(self.register.relocate(id, *to, back_from.is_some()), Rule::AddressIsFree)?;
                self.moved.extend(self.register.with_id(id));
                self.revision += 1;
            }
            Act::Import { .. } => {
                (self.is_half_loaded, self.revision) = (true, self.revision + 1);
                self.imports += 1;
            }
            Act::SetOfficers(officers) => {
                (self.officers, self.term) = (officers.clone(), self.term + 1)
            }
        }
        Ok(())
    }

    fn pay(&mut self, order: &Order, at: Moment) {
        let (seen, members) = (self.seen(Part::Fund), &self.register.members);
        let total: u128 = members.values().map(|row| u128::from(row.shares)).sum();
        let part = |row: &Member| Amount(order.amount.0 * u128::from(row.shares) / total);
        let credits: Vec<_> = match order.kind {
            PaymentKind::Withdrawal { to } => vec![(to, order.amount)],
            PaymentKind::Grant => members.values().map(|row| (row.address, order.amount)).collect(),
            PaymentKind::Dividend => {
                let rows = members.iter().map(|(&who, row)| (who, (row.clone(), part(row))));
                self.fund.dividends.push((order.id.clone(), rows.collect()));
                self.fund.beginnings.push((at.now_ms, seen));
                members.values().map(|row| (row.address, part(row))).collect()
            }
        };
        for (to, amount) in credits {
            *self.fund.credits.entry(to).or_default() += amount;
        }
        self.fund.paid.insert(order.id.clone(), order.clone());
    }

    fn vote(&mut self, id: &str, vote: Vote, owner: Option<Person>, at: Moment) -> Judged {
        let ballot = self.ballots.opened.get_mut(id).ok_or(Rule::BallotsTime)?;
        require(ballot.is_open_at(at.held_ms), Rule::BallotsTime)?;
        let is_retired = self.register.retired.contains_key(&vote.key);
        let refusal = if is_retired { Rule::RetiredCannotVote } else { Rule::OnlyRollVotes };
        let is_still_theirs = !self.register.has_changed_hands(vote.key, owner);
        let present = self.register.voters(vote.key).filter(|_| is_still_theirs);
        let mut voters = owner.into_iter().chain(present);
        let mut voter = voters.find(|it| ballot.roll.contains_key(it));
        if at.held_ms <= self.upgraded_ms && self.undated.contains(&vote.key) {
            let is_its_like = |last: &Vote| last.key == vote.key && last.cast_ms > 0;
            let holder =
                self.register.holder_of(vote.key).filter(|it| ballot.roll.contains_key(it));
            voter = holder.filter(|it| ballot.votes.get(it).is_none_or(is_its_like));
        }
        let voter = voter.ok_or(refusal)?;
        let is_later = |last: &Vote| {
            let is_repeat = (last.cast_ms, last.choice) == (vote.cast_ms, vote.choice);
            last.key != vote.key || last.cast_ms < vote.cast_ms || is_repeat
        };
        require(ballot.votes.get(&voter).is_none_or(is_later), Rule::LatestVoteStands)?;
        ballot.votes.insert(voter, vote);
        Ok((Verdict::Done, if is_retired { Rule::VoteHeldBeforeMove } else { Rule::VoteCounts }))
    }
}

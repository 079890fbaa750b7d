//! The ballots: questions put to a treasury's members, and their weighted tallies.
//!
//! A ballot keeps the register of its record date, its *roll*. A vote is stored under the
//! member's row in the roll and weighs their shares there, so shares that move afterwards cannot be
//! counted twice, and a member has one vote whatever becomes of their id and their key.
//!
//! Deadlines go by the time at which a block first held a call. Calls wait in that same order, so
//! a vote cast in time runs before any tally that is allowed to.

#![no_std]

mod roll;
mod votes;

use marrowgate_sdk::moved_deadline;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Ballot, BallotAction, Basis, Decision, LastVote, MAX_CHOICE_BYTES, MAX_CHOICES, MAX_ID_BYTES,
    MAX_QUESTION_BYTES, MAX_REPLACED, Member, NO_UNPAID_RECOVERY, Proposal, ProposalId, Question,
    RecordDate, Standing, Tally, Who, check_text, skeleton,
};
use treasury_core::approvals::{Approvals, Proposals, require_no_cancel_meanwhile};
use treasury_core::identity::Claim;
use treasury_core::labels;
use treasury_core::layout::{RECOVERY, Register, member};
use treasury_core::record_dates::Record;

use crate::roll::Roll;
use crate::votes::Replaces;

// The officers' calls keep their places in line, so that a tally never passes a vote.
marrowgate_sdk::board!(store = 1, key = b"o", skip = 4, goes_first = false);

const BALLOTS_PER_PAGE: usize = 100;
/// Room for the longest question and its basis.
const MAX_INPUT_BYTES: usize = 3_400;
/// An id, a choice and the votes that it replaces. Anyone may send a vote, so it must be short to decode.
const MAX_VOTE_BYTES: usize = 4 + MAX_ID_BYTES + 1 + 4 + 8 * MAX_REPLACED;

const REGISTER: Register = Register::NAMED;
const PROPOSALS: Proposals<BallotAction> = Map::new(b'p');
const APPROVALS: Approvals<BallotAction> = Approvals::new(PROPOSALS, REGISTER, |_| None);
/// Numbered from 0 in the order in which they were opened.
const BALLOTS: Map<u32, Ballot> = Map::new(b'b');
const BALLOT_COUNT: Value<u32> = Value::new(b'n');
const POLLS: Map<String, Poll> = Map::new(b'i');
/// The deadlines that halts had moved when their ballots were tallied. The ledger forgets old halts.
const MOVED_DEADLINES: Map<u32, u64> = Map::new(b't');
/// The number of the last recovery that was paid.
const RECOVERED: Value<u64> = Value::new(b'x');

/// The little that a vote needs to know of a ballot.
#[data]
struct Poll {
    number: u32,
    choices: u8,
    closes_ms: Option<u64>,
    closed: bool,
}

impl Poll {
    fn of(id: &String) -> Self {
        POLLS.get(id).or_fail("no ballot with this id has been opened")
    }

    fn ballot(&self) -> Ballot {
        BALLOTS.get(&self.number).expect("every poll has its ballot")
    }

    fn takes_votes(&self) -> bool {
        let held_ms = context().held_ms;
        !self.closed
            && self.closes_ms.is_none_or(|ms| held_ms <= ms || held_ms <= moved_deadline(ms))
    }

    fn roll(&self, id: &String) -> Roll {
        let register = Register(Snapshot::kept(id).expect("every poll has its roll"));
        Roll { ballot: self.number, register }
    }
}

#[contract]
mod methods {
    use super::*;

    #[event]
    struct Tallied {
        id: String,
        tally: Tally,
    }

    /// Comes with the tally of a ballot whose deadline fell in a halt.
    #[event]
    struct DeadlineMoved {
        id: String,
        closed_ms: u64,
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose(action: BallotAction) -> Decision<Ballot> {
        decide(action, None)
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn propose_on(action: BallotAction, basis: Basis) -> Decision<Ballot> {
        decide(action, Some(basis))
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve(proposal: ProposalId) -> Decision<Ballot> {
        decide(APPROVALS.action(proposal, None), None)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve_on(proposal: ProposalId, basis: Basis) -> Decision<Ballot> {
        decide(APPROVALS.action(proposal, Some(basis)), Some(basis))
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn revoke(proposal: ProposalId) {
        APPROVALS.revoke(proposal);
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn revoke_all(proposal: ProposalId) -> bool {
        APPROVALS.revoke_all(proposal)
    }

    /// A member's vote. If one of this key stands, `replaces` must hold its nonce. So it lists the
    /// view `last_vote` and the key's votes that wait, and then replaces none that its signer did not see.
    #[call(max_input = MAX_VOTE_BYTES)]
    fn cast_vote(ballot: String, choice: u8, replaces: Vec<u64>) {
        take_vote(&ballot, choice, Replaces::Named(replaces));
    }

    /// A vote that names none to replace, as a member's first does.
    #[call(max_input = MAX_VOTE_BYTES)]
    fn vote(ballot: String, choice: u8) {
        let has_waited = REGISTER.has_waited_since_rules_3();
        let replaces =
            if has_waited { Replaces::Before(None) } else { Replaces::Named(Vec::new()) };
        take_vote(&ballot, choice, replaces);
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(max_input = MAX_VOTE_BYTES)]
    fn cast(ballot: String, choice: u8, cast_ms: u64) {
        let why = "a vote no longer carries a time: send it with `cast_vote`, as the commands do";
        require!(REGISTER.has_waited_since_rules_3(), "{why}");
        take_vote(&ballot, choice, Replaces::Before(Some(cast_ms)));
    }

    /// The result is fixed once the ballot is closed, so one officer is enough.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn tally(id: String) -> Tally {
        let poll = Poll::of(&id);
        let ballot = poll.ballot();
        if let Some(tally) = ballot.tally {
            return tally;
        }
        require!(!poll.takes_votes(), "the ballot is still open");
        require_no_cancel_meanwhile();
        let tally = votes::count(&poll.roll(&id), poll.choices);
        save(poll.number, &Ballot { closed: true, tally: Some(tally.clone()), ..ballot });
        let tallied = Tallied { id, tally };
        emit(&tallied);
        if let Some(closed_ms) =
            poll.closes_ms.map(moved_deadline).filter(|&ms| Some(ms) != poll.closes_ms)
        {
            MOVED_DEADLINES.insert(&poll.number, &closed_ms);
            emit(&DeadlineMoved { id: tallied.id, closed_ms });
        }
        tallied.tally
    }

    /// Pays out money that was sent here, to where the officers have agreed in the register.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn recover() -> Amount {
        require_no_cancel_meanwhile();
        let unpaid = RECOVERY.at(REGISTER.0).get().filter(|it| RECOVERED.get() != Some(it.1));
        let (recovery, number) = unpaid.or_fail(NO_UNPAID_RECOVERY);
        RECOVERED.set(&number);
        transfer(&recovery.to, recovery.from_ballots);
        recovery.from_ballots
    }

    #[view]
    fn basis() -> Basis {
        APPROVALS.basis()
    }

    /// The last moment for a vote, moved by the length of each halt in which it fell.
    #[view]
    fn deadline(id: String) -> Option<u64> {
        let poll = Poll::of(&id);
        let (closes_ms, moved) = (poll.closes_ms?, MOVED_DEADLINES.get(&poll.number));
        Some(if poll.closed { moved.unwrap_or(closes_ms) } else { moved_deadline(closes_ms) })
    }

    /// The record date of a proposal to open a ballot, if it is pending.
    #[view]
    fn record_date(action: BallotAction) -> Option<RecordDate> {
        APPROVALS.record_of(&action).map(Record::date)
    }

    #[view]
    fn ballot(id: String) -> Option<Ballot> {
        POLLS.get(&id).map(|poll| poll.ballot())
    }

    /// A page of the ballots, oldest first. An empty page is the end.
    #[view]
    fn ballots(skip: u32) -> Vec<Ballot> {
        BALLOTS.iter_from(&skip).take(BALLOTS_PER_PAGE).map(|(_, ballot)| ballot).collect()
    }

    /// A member's weight and vote, if they are known to be on the roll.
    #[view]
    fn standing(ballot: String, who: Who) -> Option<Standing> {
        let roll = Poll::of(&ballot).roll(&ballot);
        let seat = roll.claim_of(&who).seat()?;
        Some(Standing { choice: votes::of(&roll, &seat).map(|it| it.choice), member: member(seat) })
    }

    /// The row of a ballot's roll that has this address, whoever it belongs to now.
    #[view]
    fn roll_at(ballot: String, address: Address) -> Option<Member> {
        Poll::of(&ballot).roll(&ballot).register.member(&Who::Address(address))
    }

    /// Whether a member has no `standing` only because 0.1.0 recorded too little to find their row.
    #[view]
    fn standing_is_unknown(ballot: String, who: Who) -> bool {
        matches!(Poll::of(&ballot).roll(&ballot).claim_of(&who), Claim::Unknown)
    }

    /// The member's vote that stands, which their next must name.
    #[view]
    fn last_vote(ballot: String, who: Who) -> Option<LastVote> {
        let roll = Poll::of(&ballot).roll(&ballot);
        votes::of(&roll, &roll.claim_of(&who).seat()?).map(|vote| vote.name())
    }

    #[view]
    fn proposals(after: Option<ProposalId>) -> Vec<Proposal<BallotAction>> {
        APPROVALS.pending(after)
    }
}

fn officers_or_staff() {
    REGISTER.require_officer_or_staff();
}

fn officers_only() {
    REGISTER.require_officer();
}

fn take_vote(ballot: &String, choice: u8, replaces: Replaces) {
    let poll = Poll::of(ballot);
    require!(poll.takes_votes(), "the ballot is closed");
    require!(choice < poll.choices, "the choices are numbered 0 to {}", poll.choices - 1);
    votes::record(&poll.roll(ballot), choice, replaces);
}

fn decide(action: BallotAction, basis: Option<Basis>) -> Decision<Ballot> {
    match &action {
        BallotAction::Open { id, question } => {
            if let Some(ballot) = POLLS.get(id).map(|poll| poll.ballot()) {
                require!(ballot.question == *question, "{id} asks another question: use a new id");
                return Decision::AlreadyDone(ballot);
            }
            labels::check(id);
            check_question(question);
        }
        BallotAction::Close { id } => {
            let poll = Poll::of(id);
            if !poll.takes_votes() {
                return Decision::AlreadyDone(poll.ballot());
            }
            require!(poll.closes_ms.is_none(), "the ballot stays open until its deadline");
        }
    }
    APPROVALS.decide(action, basis, |action, mandate| take(action, mandate.record.register))
}

fn check_question(Question { text, choices, closes_ms }: &Question) {
    let fits = (1..=MAX_QUESTION_BYTES).contains(&text.len());
    require!(fits, "a question takes 1 to {MAX_QUESTION_BYTES} bytes");
    require!((2..=MAX_CHOICES).contains(&choices.len()), "a ballot has 2 to {MAX_CHOICES} choices");
    let mut seen = Vec::new();
    for choice in choices {
        if let Err(why) = check_text(choice, MAX_CHOICE_BYTES) {
            fail!("a choice {why}");
        }
        let look = hash(skeleton(choice).as_bytes());
        require!(
            !seen.contains(&look),
            "the choice {choice} is listed twice, or looks like another"
        );
        seen.push(look);
    }
    require!(closes_ms.is_none_or(|ms| ms > context().time_ms), "the deadline has already passed");
}

fn take(action: BallotAction, roll: Register) -> Ballot {
    match action {
        BallotAction::Open { id, question } => {
            let summary = roll.weighable();
            roll.0.keep(&id);
            labels::enter(&id);
            let number = BALLOT_COUNT.get().unwrap_or(0);
            BALLOT_COUNT.set(&(number + 1));
            let ballot = Ballot {
                id,
                question,
                height: context().height,
                members: summary.members,
                total_shares: summary.total_shares,
                closed: false,
                tally: None,
            };
            save(number, &ballot);
            ballot
        }
        BallotAction::Close { id } => {
            let poll = Poll::of(&id);
            let ballot = Ballot { closed: true, ..poll.ballot() };
            save(poll.number, &ballot);
            ballot
        }
    }
}

fn save(number: u32, ballot: &Ballot) {
    let Question { choices, closes_ms, .. } = &ballot.question;
    let (choices, closes_ms, closed) = (choices.len() as u8, *closes_ms, ballot.closed);
    POLLS.insert(&ballot.id, &Poll { number, choices, closes_ms, closed });
    BALLOTS.insert(&number, ballot);
}

//! The ballots: questions put to a treasury's members, and their weighted tallies.
//!
//! A ballot keeps the register of its record date, its *roll*. A vote is stored under the
//! member's row in the roll and weighs their shares there, so shares that move afterwards cannot be
//! counted twice, and a member has one vote whatever becomes of their id and their key.
//!
//! Deadlines go by the time at which a block first held a call. Calls wait in that same order, so
//! a vote cast in time runs before any tally that is allowed to.

#![no_std]

mod meetings;
mod roll;
mod secret;
mod slates;
mod votes;

use marrowgate_sdk::moved_deadline;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Ballot, BallotAction, BallotDetails, BallotResult, BallotRules, Basis, CastVote, Count,
    Decision, Digest, Fate, LastVote, MAX_CHOICES, MAX_ID_BYTES, MAX_QUESTION_BYTES, MAX_REPLACED,
    MAX_SEATS, Meeting, Member, NO_UNPAID_RECOVERY, Opening, Proposal, ProposalId, Question,
    Quorum, RecordDate, Round, SealedTally, Secrecy, SecretBallot, Slate, SlateChunk, Standing,
    Tally, Who, check_label, skeleton,
};
use treasury_core::approvals::{Approvals, Proposals, require_no_cancel_meanwhile};
use treasury_core::identity::Claim;
use treasury_core::layout::{RECOVERY, Register, Seat, member};
use treasury_core::record_dates::Record;
use treasury_core::{Added, labels};

use crate::roll::Roll;
use crate::secret::{SEALED, SECRETS, SHARES};
use crate::votes::{Depth, Replaces, Vote};

// The officers' calls keep their places in line, so that a tally never passes a vote.
marrowgate_sdk::board!(store = 1, key = b"o", skip = 4, goes_first = false);

const BALLOTS_PER_PAGE: usize = 100;
/// Room for the longest question and its basis.
const MAX_INPUT_BYTES: usize = 3_450;
/// Room for that and the name of a record date.
const MAX_DATED_BYTES: usize = MAX_INPUT_BYTES + 72;
/// An id, a choice and the votes that it replaces. Anyone may send a vote, so it must be short to decode.
const MAX_VOTE_BYTES: usize = 4 + MAX_ID_BYTES + 1 + 4 + 8 * MAX_REPLACED;
const MAX_MARKS_BYTES: usize = MAX_VOTE_BYTES + 3 + 2 * MAX_SEATS as usize;
const MAX_SECRET_BYTES: usize = MAX_VOTE_BYTES + 3 + marrowgate_ballot::vote::MAX_BYTES;
const NO_COUNTS: Tally = Tally { shares: Vec::new(), voters: Vec::new() };

const REGISTER: Register = Register::NAMED;
const PROPOSALS: Proposals<BallotAction> = Map::new(b'p');
const APPROVALS: Approvals<BallotAction> = Approvals::new(PROPOSALS, REGISTER, |_| None);
/// Numbered from 0 in the order in which they were opened.
const BALLOTS: Map<u32, Ballot> = Map::new(b'b');
const BALLOT_COUNT: Value<u32> = Value::new(b'n');
const POLLS: Map<String, Poll> = Map::new(b'i');
/// A ballot without one has the plain rules, and no result but what an earlier release tallied.
const DETAILS: Map<u32, BallotDetails> = Map::new(b'D');
/// The deadlines that halts had moved when their ballots were tallied. The ledger forgets old halts.
const MOVED_DEADLINES: Map<u32, u64> = Map::new(b't');
/// When the board closed each ballot, since rules 6.
const CLOSED_MS: Map<u32, u64> = Map::new(b'*');
/// How many votes each tally has struck out, if any.
const STRUCK: Map<u32, u64> = Map::new(b'+');
/// The number of the last recovery that was paid.
const RECOVERED: Value<u64> = Value::new(b'x');
/// The proposals whose action was taken, unless that was under 0.4.0 or earlier.
const TAKEN: Map<ProposalId, ()> = Map::new(b'P');

/// The little that a vote needs to know of a ballot.
#[data]
struct Poll {
    number: u32,
    choices: u8,
    closes_ms: Option<u64>,
    closed: bool,
    /// How many choices a vote may mark, and how many candidates the slate has.
    election: Added<(u8, u16)>,
    is_secret: Added<bool>,
}

impl Poll {
    fn of(id: &String) -> Self {
        POLLS.get(id).or_fail("no ballot with this id has been opened")
    }

    fn ballot(&self) -> Ballot {
        BALLOTS.get(&self.number).expect("every poll has its ballot")
    }

    fn details(&self) -> BallotDetails {
        let plain = BallotDetails { rules: BallotRules::PLAIN, withdrawn: false, result: None };
        DETAILS.get(&self.number).unwrap_or(plain)
    }

    fn seats_and_choices(&self) -> (u8, u16) {
        let (seats, candidates) = self.election.0.unwrap_or((1, 0));
        (seats, candidates + u16::from(self.choices))
    }

    fn is_secret(&self) -> bool {
        self.is_secret.0 == Some(true)
    }

    /// The ballot with this id, which fails the call unless it takes votes.
    fn for_vote(id: &String) -> Self {
        let poll = Self::of(id);
        if !poll.takes_votes() {
            require!(!poll.details().withdrawn, "the ballot was withdrawn");
            fail!("the ballot is closed");
        }
        poll
    }

    fn takes_votes(&self) -> bool {
        let held_ms = context().held_ms;
        !self.closed
            && self.closes_ms.is_none_or(|ms| held_ms <= ms || held_ms <= moved_deadline(ms))
    }

    /// The last moment at which the board can deny a voter's key, while the ballot is not tallied.
    fn end_ms(&self) -> u64 {
        match self.closes_ms {
            _ if self.closed => CLOSED_MS.get(&self.number).unwrap_or(0),
            closes_ms => closes_ms.map_or(u64::MAX, moved_deadline),
        }
    }

    /// The vote that counts for a row of the roll.
    fn vote_of(&self, roll: &Roll, seat: &Seat) -> Option<(Vote, Option<Depth>)> {
        // The tally has removed the others.
        let end_ms = if self.ballot().tally.is_some() { 0 } else { self.end_ms() };
        votes::counted(roll, seat, end_ms)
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
        decide(action, None, None, None)
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn propose_on(action: BallotAction, basis: Basis) -> Decision<Ballot> {
        decide(action, Some(basis), None, None)
    }

    /// Proposes a ballot whose roll is that of the record date with this name, without approving it.
    #[call(guard = officers_or_staff, max_input = MAX_DATED_BYTES)]
    fn propose_dated_on(action: BallotAction, record: String, basis: Basis) -> Decision<Ballot> {
        decide(action, Some(basis), None, Some(Record::named(REGISTER, &record)))
    }

    /// Keeps the present register, which must have this `revision`, for the record date that it names next.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn keep_register(revision: u64) {
        Record::keep_for_naming(REGISTER, revision);
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve(proposal: ProposalId) -> Decision<Ballot> {
        decide(APPROVALS.action(proposal, None), None, None, None)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve_on(proposal: ProposalId, basis: Basis) -> Decision<Ballot> {
        decide(APPROVALS.action(proposal, Some(basis)), Some(basis), Some(true), None)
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
        take_vote(&ballot, vec![choice.into()], Replaces::Named(replaces));
    }

    /// The same for up to as many choices as there are seats, in rising order. None is an abstention.
    #[call(max_input = MAX_MARKS_BYTES)]
    fn cast_marks(ballot: String, marks: Vec<u16>, replaces: Vec<u64>) {
        take_vote(&ballot, marks, Replaces::Named(replaces));
    }

    /// The same for a secret ballot, with a vote that is sealed on the terms of the view `secret`.
    #[call(max_input = MAX_SECRET_BYTES, max_units = 12_000)]
    fn cast_secret(ballot: String, vote: Vec<u8>, replaces: Vec<u64>) {
        let poll = Poll::for_vote(&ballot);
        let row = votes::record(&poll.roll(&ballot), Vec::new(), Replaces::Named(replaces));
        secret::keep((&ballot, poll.number), poll.seats_and_choices(), &row, vote);
    }

    /// A trustee's message towards a meeting's key. Posting it again changes nothing.
    #[call(max_input = MAX_INPUT_BYTES)]
    fn trustee_post(meeting: String, round: Round, words: Vec<Digest>) {
        meetings::post(meeting, round, words);
    }

    /// A trustee's shares of the decryption of a secret ballot's tally.
    #[call(max_input = MAX_INPUT_BYTES, max_units = 24_000)]
    fn post_shares(id: String, shares: Vec<Digest>) {
        secret::take_shares(id, shares);
    }

    /// What the first trustees' shares, times these `factors`, open the tally to. Any trustee may send it.
    #[call(max_input = MAX_INPUT_BYTES, max_units = 24_000)]
    fn post_totals(id: String, factors: Vec<Digest>, totals: Vec<u64>) {
        if let Some(sealed) = secret::take_totals(&id, &factors, totals) {
            let poll = Poll::of(&id);
            let (tally, result) = opening_of(&poll, &id).0.outcome(&sealed, &sealed.totals);
            state_result(&poll, id, tally, result);
        }
    }

    /// Loading a chunk again changes nothing, so a client can resend whatever it is unsure of.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn load_slate(slate: Slate, chunk: SlateChunk) {
        slates::load(slate, chunk);
    }

    /// A vote that names none to replace, as a member's first does.
    #[call(max_input = MAX_VOTE_BYTES)]
    fn vote(ballot: String, choice: u8) {
        let has_waited = REGISTER.has_waited_since_rules_3();
        let replaces =
            if has_waited { Replaces::Before(None) } else { Replaces::Named(Vec::new()) };
        take_vote(&ballot, vec![choice.into()], replaces);
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(max_input = MAX_VOTE_BYTES)]
    fn cast(ballot: String, choice: u8, cast_ms: u64) {
        let why = "a vote no longer carries a time: send it with `cast_vote`, as the commands do";
        require!(REGISTER.has_waited_since_rules_3(), "{why}");
        take_vote(&ballot, vec![choice.into()], Replaces::Before(Some(cast_ms)));
    }

    /// The result is fixed once the ballot is closed, so one officer is enough. A secret ballot's votes are
    /// only added, and its trustees then decrypt the sums.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn tally(id: String) -> Tally {
        let poll = Poll::of(&id);
        let ballot = poll.ballot();
        if let Some(tally) = ballot.tally.clone().or(SEALED.contains(&id).then_some(NO_COUNTS)) {
            return tally;
        }
        require!(!poll.takes_votes(), "the ballot is still open");
        let details = poll.details();
        require!(!details.withdrawn, "the ballot was withdrawn, so it has no result");
        require_no_cancel_meanwhile();
        let roll = poll.roll(&id);
        let struck = votes::drop_denied(&roll, ballot.height, poll.end_ms());
        if struck > 0 {
            STRUCK.insert(&poll.number, &struck);
        }
        let tally = if poll.is_secret() {
            let (opening, context) = opening_of(&poll, &id);
            secret::tally(
                poll.number,
                &opening,
                SealedTally { struck, ..SealedTally::new(context) },
            );
            save(poll.number, &Ballot { closed: true, ..ballot }, &details);
            NO_COUNTS
        } else {
            let (tally, turnout, abstained) = votes::count(&roll, poll.seats_and_choices());
            let result =
                BallotResult::of(&details.rules, &tally, roll_of(&ballot), turnout, abstained);
            state_result(&poll, id.clone(), tally, result)
        };
        if let Some(closed_ms) =
            poll.closes_ms.map(moved_deadline).filter(|&ms| Some(ms) != poll.closes_ms)
        {
            MOVED_DEADLINES.insert(&poll.number, &closed_ms);
            emit(&DeadlineMoved { id, closed_ms });
        }
        tally
    }

    /// Stores and announces a result. Gives the tally as the ballot has it.
    fn state_result(poll: &Poll, id: String, mut tally: Tally, result: BallotResult) -> Tally {
        let details = poll.details();
        if details.rules.slate.is_some() {
            slates::save_counts(poll.number, &tally);
            tally = NO_COUNTS;
        }
        let ballot = Ballot { closed: true, tally: Some(tally.clone()), ..poll.ballot() };
        save(poll.number, &ballot, &BallotDetails { result: Some(result), ..details });
        let tallied = Tallied { id, tally };
        emit(&tallied);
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

    /// The record date of a proposal to open a ballot, if it is pending or has lapsed.
    #[view]
    fn record_date(action: BallotAction) -> Option<RecordDate> {
        APPROVALS.record_of(&action).map(Record::date)
    }

    #[view]
    fn ballot(id: String) -> Option<Ballot> {
        POLLS.get(&id).map(|poll| poll.ballot())
    }

    /// A ballot's rules and its result.
    #[view]
    fn details(id: String) -> BallotDetails {
        let poll = Poll::of(&id);
        let (ballot, mut details) = (poll.ballot(), poll.details());
        if let (None, Some(tally)) = (&details.result, &ballot.tally) {
            let (members, shares) = (tally.voters.iter().sum(), tally.shares.iter().sum());
            let (roll, turnout) = (roll_of(&ballot), Count { members, shares });
            details.result =
                Some(BallotResult::of(&details.rules, tally, roll, turnout, Count::default()));
        }
        details
    }

    /// The votes for each choice or candidate, once the ballot is tallied.
    #[view]
    fn counts(id: String) -> Option<Tally> {
        let poll = Poll::of(&id);
        Some(slates::with_counts(poll.number, poll.ballot().tally?))
    }

    /// A page of a slate's candidates, if all of them are uploaded. An empty page is the end.
    #[view]
    fn candidates(slate: Slate, skip: u32) -> Vec<String> {
        slates::names(slate, skip)
    }

    /// What the member's vote marks, if one stands and is not secret. An abstention marks nothing.
    #[view]
    fn marks(ballot: String, who: Who) -> Option<Vec<u16>> {
        let poll = Some(Poll::of(&ballot)).filter(|it| !it.is_secret())?;
        let roll = poll.roll(&ballot);
        poll.vote_of(&roll, &roll.claim_of(&who).seat()?).map(|it| it.0.marks())
    }

    /// How many members' votes the tally must check, since the board has corrected their keys.
    #[view]
    fn corrections(ballot: String) -> u64 {
        let poll = Poll::of(&ballot);
        votes::denied_since(&poll.roll(&ballot), poll.ballot().height).count() as u64
    }

    /// How many votes the tally has struck out, because the board had corrected their keys.
    #[view]
    fn struck(id: String) -> u64 {
        STRUCK.get(&Poll::of(&id).number).unwrap_or(0)
    }

    /// What a member needs to seal a vote, if the ballot is secret.
    #[view]
    fn secret(id: String) -> Option<SecretBallot> {
        SECRETS.get(&id)
    }

    /// The hash of the member's secret vote, if one stands.
    #[view]
    fn tracker(ballot: String, who: Who) -> Option<Digest> {
        let poll = Poll::of(&ballot);
        let roll = poll.roll(&ballot);
        let seat = roll.claim_of(&who).seat()?;
        secret::tracker((poll.number, seat.0), poll.vote_of(&roll, &seat)?.1)
    }

    /// A page of a secret ballot's votes by their rows in its roll. An empty page is the end.
    #[view]
    fn cast_votes(id: String, after: Option<Address>) -> Vec<(Address, CastVote)> {
        secret::page(Poll::of(&id).number, after)
    }

    /// The sums of a secret ballot, once it is tallied.
    #[view]
    fn sealed(id: String) -> Option<SealedTally> {
        SEALED.get(&id)
    }

    /// What the trustee with this index has posted of their decryption.
    #[view]
    fn shares(id: String, trustee: u8) -> Option<Vec<Digest>> {
        SHARES.get(&(id, trustee))
    }

    /// A meeting's trustees and their messages.
    #[view]
    fn meeting(id: String) -> Option<Meeting> {
        meetings::find(&id)
    }

    /// A page of the ballots, oldest first. An empty page is the end.
    #[view]
    fn ballots(skip: u32) -> Vec<Ballot> {
        BALLOTS.iter_from(&skip).take(BALLOTS_PER_PAGE).map(|(_, ballot)| ballot).collect()
    }

    /// A member's weight and vote, if they are known to be on the roll.
    #[view]
    fn standing(ballot: String, who: Who) -> Option<Standing> {
        let poll = Poll::of(&ballot);
        let roll = poll.roll(&ballot);
        let seat = roll.claim_of(&who).seat()?;
        Some(Standing {
            choice: poll.vote_of(&roll, &seat).and_then(|it| it.0.choice()),
            member: member(seat),
        })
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
    fn fate(proposal: ProposalId) -> Fate {
        APPROVALS.fate(proposal, TAKEN.contains(&proposal))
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

fn take_vote(ballot: &String, marks: Vec<u16>, replaces: Replaces) {
    let poll = Poll::for_vote(ballot);
    require!(!poll.is_secret(), "this ballot is secret: vote with a program of 0.6.0 or later");
    let (seats, choices) = poll.seats_and_choices();
    require!(marks.len() <= seats.into(), "a vote in this ballot marks at most {seats}");
    require!(marks.is_sorted_by(|a, b| a < b), "a vote marks each choice once, in rising order");
    require!(marks.last() < Some(&choices), "the choices are numbered 0 to {}", choices - 1);
    votes::record(&poll.roll(ballot), marks, replaces);
}

fn decide(
    action: BallotAction,
    basis: Option<Basis>,
    stands: Option<bool>,
    named: Option<Record>,
) -> Decision<Ballot> {
    let done = match &action {
        BallotAction::Open { id, question } => {
            check_opening(id, question, &BallotRules::PLAIN, None)
        }
        BallotAction::OpenWith { id, question, rules } => {
            require!(*rules != BallotRules::PLAIN, "`Open` opens a ballot with the plain rules");
            check_opening(id, question, rules, None)
        }
        BallotAction::OpenSecret { id, question, rules, secrecy } => {
            check_opening(id, question, rules, Some(secrecy))
        }
        BallotAction::Close { id } => {
            let poll = Poll::of(id);
            let is_open = poll.takes_votes();
            let may_close = !is_open || poll.closes_ms.is_none();
            require!(may_close, "the ballot stays open until its deadline");
            (!is_open).then(|| poll.ballot())
        }
        BallotAction::Withdraw { id } => {
            let poll = Poll::of(id);
            let withdrawn = poll.details().withdrawn;
            // Votes are public, so a board could otherwise undo a result that it dislikes.
            require!(withdrawn || poll.takes_votes(), "the ballot is closed, so its result stands");
            let is_untouched = withdrawn || !votes::any(poll.number);
            require!(is_untouched, "members have voted, so the ballot can no longer be withdrawn");
            withdrawn.then(|| poll.ballot())
        }
    };
    match done {
        Some(ballot) => {
            named
                .into_iter()
                .for_each(|it| it.require_like(Poll::of(&ballot.id).roll(&ballot.id).register));
            Decision::AlreadyDone(ballot)
        }
        None => APPROVALS.approving(named.is_none()).going_by(named).decide(
            action,
            basis,
            stands,
            |action, mandate| {
                TAKEN.insert(&mandate.proposal, &());
                take(action, mandate.record.register)
            },
        ),
    }
}

/// Fails the call unless this ballot can be opened. Returns it if it has been.
fn check_opening(
    id: &String,
    question: &Question,
    rules: &BallotRules,
    secrecy: Option<&Secrecy>,
) -> Option<Ballot> {
    if let Some(poll) = POLLS.get(id) {
        let (ballot, details) = (poll.ballot(), poll.details());
        require!(!details.withdrawn, "{id} was withdrawn: use a new id");
        require!(ballot.question == *question, "{id} asks another question: use a new id");
        require!(details.rules == *rules, "{id} has other rules or candidates: use a new id");
        let is_as_secret = SECRETS.get(id).map(|it| it.secrecy).as_ref() == secrecy;
        require!(is_as_secret, "{id} has other trustees, or none: use a new id");
        return Some(ballot);
    }
    if let Err(why) = check_label(id) {
        fail!("an id {why}");
    }
    labels::check(id, &skeleton(id));
    let Question { text, choices, closes_ms } = question;
    let fits = (1..=MAX_QUESTION_BYTES).contains(&text.len());
    require!(fits, "a question takes 1 to {MAX_QUESTION_BYTES} bytes");
    if let Some(slate) = rules.slate {
        require!(choices.is_empty(), "a ballot with a slate lists no other choices");
        require!(slates::is_whole(slate), "the candidates are not all uploaded");
    } else {
        let fits = (2..=MAX_CHOICES).contains(&choices.len());
        require!(fits, "a ballot has 2 to {MAX_CHOICES} choices, or a file of candidates");
    }
    let mut seen = Vec::new();
    for choice in choices {
        seen.push(slates::new_look(choice, |look| seen.contains(look)));
    }
    require!((1..=MAX_SEATS).contains(&rules.seats), "a ballot fills 1 to {MAX_SEATS} seats");
    require!(!matches!(rules.quorum, Quorum::Ppm(1_000_001..)), "a quorum is at most 100%");
    require!(closes_ms.is_none_or(|ms| ms > context().time_ms), "the deadline has already passed");
    if let Some(secrecy) = secrecy.cloned() {
        let (id, question) = (id.clone(), question.clone());
        let summary = REGISTER.summary();
        let roll = Count { members: summary.members, shares: summary.total_shares };
        secret::prepare(&Opening { id, question, rules: *rules, secrecy, roll });
    }
    None
}

fn take(action: BallotAction, roll: Register) -> Ballot {
    match action {
        BallotAction::Open { id, question } => open(id, question, BallotRules::PLAIN, roll),
        BallotAction::OpenWith { id, question, rules } => open(id, question, rules, roll),
        BallotAction::OpenSecret { id, question, rules, secrecy } => {
            let summary = roll.summary();
            let count = Count { members: summary.members, shares: summary.total_shares };
            let opening = Opening { id, question, rules, secrecy, roll: count };
            SECRETS.insert(&opening.id, &secret::prepare(&opening));
            open(opening.id, opening.question, rules, roll)
        }
        BallotAction::Close { id } => close(&id, false),
        BallotAction::Withdraw { id } => close(&id, true),
    }
}

fn open(id: String, question: Question, rules: BallotRules, roll: Register) -> Ballot {
    let summary = if rules.by_shares { roll.weighable() } else { roll.settled() };
    let (members, total_shares, height) = (summary.members, summary.total_shares, context().height);
    require!(members > 0, "nobody could vote: import members first");
    roll.0.keep(&id);
    labels::enter(&id, &skeleton(&id));
    let number = BALLOT_COUNT.get().unwrap_or(0);
    BALLOT_COUNT.set(&(number + 1));
    let ballot = Ballot { id, question, height, members, total_shares, closed: false, tally: None };
    save(number, &ballot, &BallotDetails { rules, withdrawn: false, result: None });
    ballot
}

fn close(id: &String, withdrawn: bool) -> Ballot {
    let poll = Poll::of(id);
    let ballot = Ballot { closed: true, ..poll.ballot() };
    CLOSED_MS.insert(&poll.number, &context().time_ms);
    save(poll.number, &ballot, &BallotDetails { withdrawn, ..poll.details() });
    ballot
}

/// What a secret ballot was opened with, and the context that this gave it.
fn opening_of(poll: &Poll, id: &String) -> (Opening, Digest) {
    let SecretBallot { secrecy, context, .. } = SECRETS.get(id).expect("the ballot is secret");
    let (ballot, rules) = (poll.ballot(), poll.details().rules);
    let roll = roll_of(&ballot);
    (Opening { id: ballot.id, question: ballot.question, rules, secrecy, roll }, context)
}

fn roll_of(ballot: &Ballot) -> Count {
    Count { members: ballot.members, shares: ballot.total_shares }
}

fn save(number: u32, ballot: &Ballot, details: &BallotDetails) {
    let Question { choices, closes_ms, .. } = &ballot.question;
    let (choices, closes_ms, closed) = (choices.len() as u8, *closes_ms, ballot.closed);
    let BallotRules { seats, slate, .. } = details.rules;
    let election = Added(Some((seats, slate.map_or(0, |slate| slate.candidates))));
    let is_secret = Added(Some(SECRETS.contains(&ballot.id)));
    POLLS.insert(&ballot.id, &Poll { number, choices, closes_ms, closed, election, is_secret });
    BALLOTS.insert(&number, ballot);
    DETAILS.insert(&number, details);
}

//! What the senders know: what is in flight, what final blocks did with it, and what went wrong.
//!
//! Final blocks are entered once each, in order. Nothing here does I/O.

use std::collections::{BTreeMap, VecDeque};

use foldhash::{HashMap, HashSet};
use marrowgate_client::api::{
    BlockOutcomes, BlockSummary, BriefOutcomes, IdStart, Outcome, TransactionInfo, TxStatus,
};
use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_types::{Amount, Height, Params, ProducerId, Timestamp, TxId, Units};
use tokio::sync::watch;

use super::book::{Book, Pays};
use super::claims;
use super::machine::Machine;
use super::merge::Digest;
use super::population::Account;
use super::waits::Histogram;
use marrowgate_audit::steps::Steps;

/// Milliseconds since the load began.
pub(super) type Ms = u32;

/// How many violations are kept as text. All are counted.
const MAX_EXAMPLES: usize = 20;

/// What a transaction should do.
pub(super) enum Effect {
    Transfer {
        from: Account,
        to: Account,
        amount: Amount,
        size: Units,
    },
    /// A member's claim, or else their payment `to` another. Their sponsor pays the fee.
    Sponsored {
        from: Account,
        to: Option<Account>,
        units: Units,
    },
    /// A short call.
    Call {
        from: Account,
        prepaid: Amount,
        work: Work,
    },
    /// Sent by the operator, who follows its progress. If it succeeds, account `i` gets `pays[i]`.
    Operation {
        progress: watch::Sender<Progress>,
        pays: Option<Pays>,
    },
}

/// What a short call does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    /// Adds one to the free counter.
    Count,
    /// The same to the counter that is locked, so it is expected to be parked first.
    CountInLine,
    SendTokens {
        to: Account,
        amount: u32,
    },
    Vote,
}

impl Effect {
    /// The member who sends it, and whether it is a call that will wait.
    pub(super) fn sender(&self) -> Option<(Account, bool)> {
        match *self {
            Self::Transfer { from, .. } | Self::Sponsored { from, .. } => Some((from, false)),
            Self::Call { from, work, .. } => Some((from, work == Work::CountInLine)),
            Self::Operation { .. } => None,
        }
    }
}

/// What final blocks have shown of an operator's transaction.
#[derive(Debug, Clone, Default)]
pub(super) struct Progress {
    /// The first block to hold it, and what became of it there.
    pub(super) first: Option<(Height, TxStatus)>,
    /// Whether it has left its line, to run or to end.
    pub(super) has_begun: bool,
    pub(super) end: Option<(Height, Outcome)>,
    /// The units that its steps were offered.
    pub(super) offered: Units,
    pub(super) steps_by_producer: BTreeMap<ProducerId, u64>,
}

pub(super) struct InFlight {
    pub(super) due: Ms,
    senders: usize,
    /// The node that its sender is talking to.
    pub(super) node: usize,
    /// When a node first said that it has it on disk.
    pub(super) acknowledged: Option<Ms>,
    /// Whether a final block holds it, as a waiting call or a computation.
    pub(super) held: bool,
    effect: Effect,
    /// What the book has taken from its sender so far.
    charged: Amount,
    sender_waits: bool,
    was_refused: bool,
    told: Told,
}

impl InFlight {
    /// Whether this part of the run sent it.
    pub(super) fn is_own(&self) -> bool {
        self.told != Told::Elsewhere
    }
}

/// How a sender learns that their transaction is final.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Told {
    /// Together with all the senders of their node.
    WithOthers,
    /// On a connection of their own, which has had no answer yet.
    NotYet,
    /// The same, once it has.
    At(Ms),
    /// Another part of the run sent it, and times and checks it.
    Elsewhere,
}

/// An ordinary transaction that became final.
pub(super) struct Sample {
    pub(super) due: Ms,
    /// If that answer was lost or is still on its way, when it was due.
    pub(super) acknowledged: Ms,
    pub(super) senders: u32,
    pub(super) height: Height,
    /// Whether, as it was sent, its sender had sent a waiting call that had not yet run.
    pub(super) sender_waits: bool,
    /// Whether a node said that it was full before one took it.
    pub(super) was_refused: bool,
    pub(super) told: Told,
}

/// When a final height was seen.
pub(super) struct Seen {
    pub(super) block: BlockSummary,
    /// When each node announced it.
    pub(super) announced: Vec<Option<Ms>>,
    pub(super) first_announced: Ms,
    pub(super) slot_start: Ms,
    /// When its outcomes had been fetched.
    pub(super) fetched: Ms,
}

#[derive(Default)]
pub(super) struct Violations {
    pub(super) count: u64,
    pub(super) examples: Vec<String>,
}

impl Violations {
    pub(super) fn add(&mut self, what: String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(what);
        }
    }
}

pub(super) struct Record {
    pub(super) in_flight: HashMap<TxId, InFlight>,
    /// Their ids, by the starts that brief outcomes give.
    ids: HashMap<IdStart, TxId>,
    pub(super) book: Book,
    pub(super) samples: Vec<Sample>,
    /// What has ended while its member has yet to be told: its place among those, and its outcome.
    pub(super) untold: HashMap<TxId, (usize, Outcome)>,
    /// The members whose node no longer knew the block that held their transaction.
    pub(super) outcomes_unknown: u64,
    pub(super) waited_for_connection: u64,
    pub(super) machine: Machine,
    /// The members' transactions that have ended: this part's own, and those of all parts.
    pub(super) sent: Digest,
    pub(super) entered: Digest,
    pub(super) finals: BTreeMap<Height, Seen>,
    /// When each height was first announced, as confirmed or final, and by which node.
    pub(super) confirmed: BTreeMap<Height, (Ms, usize)>,
    /// For the senders of each node, when they heard that a height was final.
    pub(super) heard: Vec<BTreeMap<Height, Ms>>,
    /// When their node had then told them the status of a transaction, and the last that they sent.
    pub(super) told: Vec<BTreeMap<Height, Ms>>,
    pub(super) last_sent: Vec<TxId>,
    /// For each node, the times from losing it to hearing from it again.
    pub(super) outages: Vec<Vec<(Ms, Option<Ms>)>>,
    /// For each node, until when readers avoid it because a request to it got no answer.
    pub(super) avoided_until: Vec<Ms>,
    pub(super) violations: Violations,
    pub(super) steps: Steps,
    /// The waiting calls, in the order in which they were parked.
    pub(super) line: VecDeque<TxId>,
    pub(super) longest_line: usize,
    /// How many waiting calls each sender has in flight.
    waiting_calls: HashMap<Account, u32>,
    /// How many calls ran: those to the free counter, and those to the one that was locked.
    pub(super) calls_run: [u64; 2],
    pub(super) refused_as_full: u64,
    /// How many ordinary calls were parked before they ran.
    pub(super) parked_calls: u64,
    /// How long each read that was checked had taken.
    pub(super) read_times: Histogram,
    /// The reads that described a height which the book had forgotten.
    pub(super) reads_unchecked: u64,
    pub(super) reads_unanswered: u64,
    /// The furthest that the bench itself fell behind its schedule.
    pub(super) generator_lag: Ms,
    unit_price: Amount,
    block_time_ms: u64,
    /// The wall clock when the load began.
    pub(super) began: Timestamp,
    /// See `Load::crowded`.
    crowded: bool,
    /// The first eight bytes of each id that was refused for good, since there may be millions.
    pub(super) given_up: HashSet<IdStart>,
}

impl Record {
    pub(super) fn new(
        params: &Params,
        book: Book,
        nodes: usize,
        senders: usize,
        crowded: bool,
        began: Timestamp,
    ) -> Self {
        Self {
            in_flight: HashMap::default(),
            ids: HashMap::default(),
            book,
            samples: Vec::new(),
            untold: HashMap::default(),
            outcomes_unknown: 0,
            waited_for_connection: 0,
            machine: Machine::default(),
            sent: Digest::default(),
            entered: Digest::default(),
            finals: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            heard: vec![BTreeMap::new(); senders],
            told: vec![BTreeMap::new(); senders],
            last_sent: vec![TxId::ZERO; senders],
            outages: vec![Vec::new(); nodes],
            avoided_until: vec![0; nodes],
            violations: Violations::default(),
            steps: Steps::new(params),
            line: VecDeque::new(),
            longest_line: 0,
            waiting_calls: HashMap::default(),
            calls_run: [0; 2],
            refused_as_full: 0,
            parked_calls: 0,
            read_times: Histogram::default(),
            reads_unchecked: 0,
            reads_unanswered: 0,
            generator_lag: 0,
            unit_price: params.unit_price,
            block_time_ms: params.block_time_ms,
            began,
            crowded,
            given_up: HashSet::default(),
        }
    }

    /// Notes that a transaction is on its way from one of `senders`.
    pub(super) fn send(&mut self, id: TxId, due: Ms, senders: usize, effect: Effect, told: Told) {
        if let Some((from, true)) = effect.sender() {
            *self.waiting_calls.entry(from).or_default() += 1;
        }
        let waiting = effect.sender().and_then(|(from, _)| self.waiting_calls.get(&from));
        let sender_waits = waiting.is_some_and(|&calls| calls > 0);
        let (node, acknowledged, held, charged) = (0, None, false, Amount::ZERO);
        if told != Told::Elsewhere {
            self.last_sent[senders] = id;
        }
        let was_refused = false;
        let sent = InFlight {
            due,
            senders,
            node,
            acknowledged,
            held,
            effect,
            charged,
            sender_waits,
            was_refused,
            told,
        };
        self.track(id, sent);
    }

    /// Notes a transaction of the next block, unless this part sent it.
    pub(super) fn witness(&mut self, id: TxId, effect: Effect) {
        let start = BriefOutcomes::start_of(id);
        if !self.ids.contains_key(&start) && !self.given_up.contains(&start) {
            self.send(id, 0, 0, effect, Told::Elsewhere);
        }
    }

    /// Notes that `node` says that it has the transaction on disk.
    pub(super) fn acknowledge(&mut self, id: TxId, node: usize, now: Ms) {
        if let Some(sent) = self.in_flight.get_mut(&id) {
            sent.node = node;
            sent.acknowledged.get_or_insert(now);
        }
    }

    pub(super) fn refuse_as_full(&mut self, id: TxId) {
        self.refused_as_full += 1;
        self.in_flight.entry(id).and_modify(|sent| sent.was_refused = true);
    }

    /// Ends a member's wait, and compares what they were told, if anything, with the final block.
    /// The block that it names must have been entered.
    pub(super) fn answer(&mut self, id: TxId, info: Option<&TransactionInfo>, now: Ms) {
        let ended = self.untold.remove(&id).map(|(place, outcome)| {
            self.samples[place].told = Told::At(now);
            (Some(self.samples[place].height), outcome.status, outcome.units, outcome.fee)
        });
        self.in_flight.entry(id).and_modify(|sent| sent.told = Told::At(now));
        let Some(info) = info else { return self.outcomes_unknown += 1 };
        if info.id != id || ended != Some((info.ended_height, info.status, info.units, info.fee)) {
            self.violations.add(format!("a member was told {info:?}, but blocks show {ended:?}"));
        }
    }

    /// Notes that a transaction was refused for good. No block may hold it.
    pub(super) fn give_up(&mut self, id: TxId) {
        self.given_up.insert(BriefOutcomes::start_of(id));
        if self.untold.remove(&id).is_some() {
            self.violations.add(format!("{id} was refused, and an earlier block holds it"));
        }
        if let Some(sent) = self.untrack(id) {
            self.ended(&sent);
        }
    }

    fn ended(&mut self, sent: &InFlight) {
        if let Some((from, true)) = sent.effect.sender() {
            self.waiting_calls.entry(from).and_modify(|calls| *calls -= 1);
        }
    }

    pub(super) fn is_down(&self, node: usize) -> bool {
        matches!(self.outages[node].last(), Some((_, None)))
    }

    pub(super) fn set_down(&mut self, node: usize, down: bool, now: Ms) {
        match (self.outages[node].last_mut(), down) {
            (Some((_, end @ None)), false) => *end = Some(now),
            (None | Some((_, Some(_))), true) => self.outages[node].push((now, None)),
            _ => {}
        }
    }

    /// Notes that `node` calls `block` final, and checks that no node says otherwise (P1).
    pub(super) fn announce(&mut self, node: usize, block: BlockSummary, now: Ms) {
        let nodes = self.outages.len();
        let slot_start = Timestamp(block.time.0 - block.time.0 % self.block_time_ms);
        let slot_start = slot_start.ms_since(self.began).min(now.into()) as Ms;
        let unseen = || Seen {
            block,
            announced: vec![None; nodes],
            first_announced: now,
            slot_start,
            fetched: now,
        };
        let seen = self.finals.entry(block.height).or_insert_with(unseen);
        seen.announced[node].get_or_insert(now);
        if (seen.block.hash, seen.block.state_root) != (block.hash, block.state_root) {
            let first = seen.block;
            self.violations
                .add(format!("P1: node {node} calls {block:?} final, another {first:?}"));
        }
    }

    fn track(&mut self, id: TxId, sent: InFlight) {
        self.ids.insert(BriefOutcomes::start_of(id), id);
        self.in_flight.insert(id, sent);
    }

    fn untrack(&mut self, id: TxId) -> Option<InFlight> {
        self.in_flight.remove(&id).inspect(|_| _ = self.ids.remove(&BriefOutcomes::start_of(id)))
    }

    /// The id of the transaction in flight that begins with `start`.
    pub(super) fn id_in_flight(&self, start: IdStart) -> Option<TxId> {
        self.ids.get(&start).copied()
    }

    /// Enters the next final block, as `node` served it.
    pub(super) fn enter(&mut self, node: usize, block: &BlockOutcomes, now: Ms) {
        let height = block.block.height;
        self.announce(node, block.block, now);
        self.finals.entry(height).and_modify(|seen| seen.fetched = now);
        for violation in self.steps.check(block) {
            self.violations.add(violation.to_string());
        }
        for step in &block.continuations {
            let effect = self.in_flight.get(&step.computation).map(|sent| &sent.effect);
            if let Some(Effect::Operation { progress, .. }) = effect {
                progress.send_modify(|progress| {
                    progress.offered += step.units;
                    *progress.steps_by_producer.entry(block.producer).or_default() += 1;
                });
            }
        }
        self.book.open(height);
        for outcome in &block.outcomes {
            let Some(mut sent) = self.untrack(outcome.id) else {
                if self.given_up.remove(&BriefOutcomes::start_of(outcome.id)) {
                    let id = outcome.id;
                    self.violations.add(format!("{id} was refused, and block {height} holds it"));
                }
                continue;
            };
            if let Err(what) = self.apply(height, outcome, &mut sent)
                && sent.is_own()
            {
                self.violations.add(format!("{what}: {outcome:?} at height {height}"));
            }
            if outcome.status.has_ended() {
                self.sample(height, outcome, &sent);
                self.ended(&sent);
            } else {
                self.track(outcome.id, InFlight { held: true, ..sent });
            }
        }
    }

    /// Counts a transaction that has ended, and notes its wait if it is an ordinary one of this part.
    fn sample(&mut self, height: Height, outcome: &Outcome, sent: &InFlight) {
        let InFlight { due, senders, sender_waits, was_refused, told, .. } = *sent;
        let Some((_, waits)) = sent.effect.sender() else { return };
        self.entered.add(outcome.id);
        if !sent.is_own() {
            return;
        }
        self.sent.add(outcome.id);
        if waits {
            return;
        }
        if told == Told::NotYet {
            self.untold.insert(outcome.id, (self.samples.len(), *outcome));
        }
        let (acknowledged, senders) = (sent.acknowledged.unwrap_or(due), senders as u32);
        self.samples.push(Sample {
            due,
            acknowledged,
            senders,
            height,
            sender_waits,
            was_refused,
            told,
        });
    }

    fn apply(
        &mut self,
        height: Height,
        outcome: &Outcome,
        sent: &mut InFlight,
    ) -> Result<(), &'static str> {
        let succeeded = outcome.status == TxStatus::Succeeded;
        match sent.effect {
            Effect::Operation { ref progress, ref pays } => {
                if let Some(pays) = pays.as_ref().filter(|_| succeeded) {
                    self.book.pay(pays.clone());
                }
                progress.send_modify(|progress| {
                    progress.first.get_or_insert((height, outcome.status));
                    progress.has_begun |= outcome.status != TxStatus::Waiting;
                    progress.end = outcome.status.has_ended().then_some((height, *outcome));
                });
                return Ok(());
            }
            Effect::Transfer { from, to, amount, size } => {
                self.book.debit(from, amount + outcome.fee);
                self.book.credit(to, amount);
                if ![size, size + NONCE_WORD_UNITS].contains(&outcome.units) {
                    return Err("a transfer was not charged by its size");
                }
            }
            Effect::Sponsored { from, to, units } => {
                self.book.sponsored += outcome.fee;
                match to {
                    _ if !succeeded => {}
                    None if sent.is_own() => self.book.claim(from),
                    None => {}
                    Some(to) => {
                        self.book.debit(from, claims::PAYMENT);
                        self.book.credit(to, claims::PAYMENT);
                    }
                }
                if outcome.units != units {
                    return Err("a member's transaction was not charged by its size");
                }
            }
            Effect::Call { from, prepaid, work } => {
                let waits = work == Work::CountInLine;
                let reserved = if outcome.status.has_ended() { Amount::ZERO } else { prepaid };
                self.book.credit(from, sent.charged);
                sent.charged = outcome.fee + reserved;
                self.book.debit(from, sent.charged);
                if waits && outcome.status == TxStatus::Waiting {
                    self.line.extend((!sent.held).then_some(outcome.id));
                    self.longest_line = self.longest_line.max(self.line.len());
                    return Ok(());
                }
                if outcome.status == TxStatus::Waiting {
                    if !sent.is_own() {
                        return Ok(());
                    }
                    self.parked_calls += u64::from(!sent.held);
                    if !self.crowded && self.parked_calls > 1 {
                        // They come in thousands, and as examples would hide every other violation.
                        self.violations.count += 1;
                        return Ok(());
                    }
                    return self.crowded.then_some(()).ok_or("an ordinary call was parked");
                }
                match work {
                    _ if !succeeded => {}
                    Work::Count | Work::CountInLine => self.calls_run[usize::from(waits)] += 1,
                    Work::SendTokens { to, amount } => self.book.move_tokens(from, to, amount),
                    Work::Vote => self.book.vote(from),
                }
                if waits && self.line.pop_front() != sent.held.then_some(outcome.id) {
                    return Err("P3: a call ran out of its turn in the line");
                }
            }
        }
        if !succeeded {
            return Err("a sound transaction did not succeed");
        }
        let priced = self.unit_price.checked_times(outcome.units) == Some(outcome.fee);
        priced.then_some(()).ok_or("a fee is not its units at the unit price")
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{Address, BlockHash, Hash, Nonce, ProducerId};

    use super::*;
    use crate::book::tests::book;

    fn record() -> Record {
        Record::new(&Params::default(), book(2), 1, 1, false, Timestamp(0))
    }

    fn paid(id: TxId) -> Outcome {
        let (status, units, fee) = (TxStatus::Succeeded, Units::ZERO, Amount::ZERO);
        Outcome { id, status, r#final: true, units, fee, unverified: false }
    }

    fn first_block(ids: &[TxId]) -> BlockOutcomes {
        let (height, hash, state_root) = (Height(1), BlockHash::ZERO, Hash::ZERO);
        BlockOutcomes {
            block: BlockSummary { height, hash, state_root, time: Timestamp(0) },
            producer: ProducerId(0),
            continuations: Vec::new(),
            outcomes: ids.iter().copied().map(paid).collect(),
            repeats: Vec::new(),
        }
    }

    #[test]
    fn what_a_member_is_told_must_match_the_final_block() {
        let (mut record, ids) = (record(), [1, 2, 3, 4].map(|byte| TxId([byte; 32])));
        for id in ids {
            let effect = Effect::Transfer { from: 0, to: 1, amount: Amount(1), size: Units::ZERO };
            record.send(id, 0, 0, effect, Told::NotYet);
        }
        record.enter(0, &first_block(&ids[..3]), 0);
        // The truth, a wrong height, a wrong fee, and a transaction that the block does not hold.
        let told =
            ids.into_iter().zip([(1, 0), (2, 0), (1, 7), (1, 0)]).map(|(id, (height, fee))| {
                let bare = TransactionInfo::bare(paid(id), Address([0; 32]), Nonce(0), Height(1));
                let info = TransactionInfo {
                    ended_height: Some(Height(height)),
                    fee: Amount(fee),
                    ..bare
                };
                record.answer(id, Some(&info), 0);
                record.violations.count
            });
        assert_eq!(Vec::from_iter(told), [0, 1, 2, 3]);
    }

    #[test]
    fn a_block_that_holds_a_refused_transaction_is_a_violation() {
        let (mut record, [refused, strangers]) = (record(), [1, 2].map(|byte| TxId([byte; 32])));
        record.give_up(refused);
        record.enter(0, &first_block(&[strangers, refused]), 0);
        assert_eq!(
            record.violations.examples,
            [format!("{refused} was refused, and block 1 holds it")]
        );
    }
}

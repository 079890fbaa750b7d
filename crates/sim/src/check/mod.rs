//! The checkers. They see what a client or a peer could see, and nothing inside a node.
//!
//! | Module | Watches |
//! | --- | --- |
//! | `chain` | every confirmed block, on every branch, and which of them are final |
//! | `timelines` | which timeline each block and node belongs to, and what each restart claimed |
//! | `steps`, `lines`, `money`, `tokens` | one branch's continuations, locks and balances |
//! | `votes` | the votes on the wire |
//! | `served` | what each node has told its clients |

mod chain;
mod lines;
mod members;
mod money;
mod served;
mod steps;
mod timelines;
mod tokens;
mod votes;

use std::collections::BTreeMap;

use marrowgate_replica::Message;
use marrowgate_types::{
    BlockHash, BlockRef, Continuation, Genesis, Height, Transaction, TxId, Units,
};

use self::chain::Chain;
use self::served::Served;
use self::votes::Votes;
use crate::{Counts, Seen, Setup};

/// The checker that found a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checker {
    /// P1: final blocks never conflict, and every node has the same root and receipts for a block.
    P1Agreement,
    /// P2: a call's writes and payments appear all at once as it ends, or never.
    P2Landing,
    /// P3: nothing runs on a locked contract.
    P3Lock,
    /// P4: every computation steps often enough.
    P4Pace,
    /// P5: no step is skipped or repeated.
    P5Steps,
    /// P6: a call's result and units are those of the same call run in one piece.
    P6OnePiece,
    /// P7: every balance is what the receipts say, and a nonce is used once.
    P7Money,
    /// A waiting call stays in its line, and is included once, in its turn.
    WaitingCalls,
    /// Confirmed blocks conflict only if enough producers vote twice.
    Confirmed,
    /// A node holds only blocks of its own timeline's history.
    Stray,
    /// A restart that was not declared to lose blocks loses none.
    Lossless,
    /// A restart keeps the final blocks within the operators' reach, and those that it drops lie in a backup.
    Kept,
    /// A majority with sound disks makes blocks with no operator.
    Stuck,
    /// Operators who follow the runbook are refused nothing, and need no further step.
    Runbook,
    /// An honest producer votes once in a phase, and only forward.
    DoubleVote,
    /// An honest producer votes for no forged block, and against no lock of its own.
    VotingRules,
    /// What a node has acknowledged, or stored alone, becomes final, if its disk survives.
    Acknowledged,
    /// A ready node serves no less than it has served before.
    Served,
    /// An honest node's messages pass its peers' checks.
    Wire,
    /// A node stops only for a fault that it was given.
    Halt,
    /// Once all is healed, every node catches up and new transactions become final.
    Progress,
    /// After thin lines, a steady load through any node is final without delay.
    Throughput,
    /// Once an overload has ended, every node soon takes requests again, and waits are as usual.
    Recovery,
    /// Nothing panics.
    Panic,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{checker:?}: {detail}")]
pub struct Violation {
    /// Which promise.
    pub checker: Checker,
    /// What was seen.
    pub detail: String,
}

/// The result of anything that the checkers watch.
pub type Checked<T = ()> = Result<T, Violation>;

macro_rules! violation {
    ($checker:ident, $($detail:tt)+) => {
        $crate::Violation { checker: $crate::Checker::$checker, detail: format!($($detail)+) }
    };
}

macro_rules! demand {
    ($condition:expr, $($violation:tt)+) => {
        if !$condition {
            return Err($crate::check::violation!($($violation)+));
        }
    };
}

pub(crate) use {demand, violation};

/// Where a continuation lies in its computation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Position {
    FirstStep,
    MiddleStep,
    Landing,
}

impl Position {
    /// Every position.
    pub const ALL: [Self; 3] = [Self::FirstStep, Self::MiddleStep, Self::Landing];

    fn of(continuation: &Continuation) -> Self {
        match continuation {
            Continuation { after: None, .. } => Self::Landing,
            Continuation { step: 1, .. } => Self::FirstStep,
            _ => Self::MiddleStep,
        }
    }

    /// What counts an executed block that was dropped here, and a confirmed one that was undone.
    pub fn forks(self) -> [Seen; 2] {
        match self {
            Self::FirstStep => [Seen::DroppedAtFirstStep, Seen::UndoneAtFirstStep],
            Self::MiddleStep => [Seen::DroppedAtMiddleStep, Seen::UndoneAtMiddleStep],
            Self::Landing => [Seen::DroppedAtLanding, Seen::UndoneAtLanding],
        }
    }
}

/// All the checkers of one cluster.
pub struct Audit {
    /// What the run has reached.
    pub counts: Counts,
    chain: Chain,
    votes: Votes,
    /// By node.
    nodes: Vec<Served>,
    /// The founders.
    producers: usize,
    seats_change: bool,
    /// What each call that was ever sent has prepaid.
    offered: BTreeMap<TxId, Units>,
}

impl Audit {
    pub(crate) fn new(setup: &Setup, genesis: &Genesis) -> Self {
        Self {
            counts: Counts::default(),
            chain: Chain::new(setup, genesis),
            votes: Votes::default(),
            nodes: vec![Served::default(); setup.producers + setup.followers],
            producers: setup.producers,
            seats_change: setup.seats_change,
            offered: BTreeMap::new(),
        }
    }

    pub(crate) fn add_node(&mut self) {
        self.nodes.push(Served::default());
    }

    /// The last block that is final anywhere.
    pub fn finalized(&self) -> BlockRef {
        self.chain.finalized()
    }

    /// The state after that block.
    pub(crate) fn final_state(&self) -> &marrowgate_ledger::State {
        &self.chain.get(self.finalized().hash).expect("it is known").state
    }

    /// Whether that state has decided on a change which has yet to take effect.
    pub(crate) fn is_handing_over(&self) -> bool {
        let state = self.final_state();
        state.decision(state.epoch().number + 1).expect("memory does not fail").is_some()
    }

    /// What the treasury's officer reads as the fund's basis in the last final block.
    pub(crate) fn final_basis(&self) -> marrowgate_treasury::Basis {
        let state = self.final_state();
        let read = state.view(Setup::officer(), Setup::treasury().fund, "basis", &[], Units(1_000));
        let output = read.expect("the state is sound").expect("the treasury is founded");
        borsh::from_slice(&output).expect("it is a basis")
    }

    /// The greatest height that is confirmed anywhere.
    pub fn confirmed_height(&self) -> Height {
        self.chain.timelines[self.chain.standing].confirmed.height
    }

    /// Whether a final block holds the transaction.
    pub fn is_final(&self, id: TxId) -> bool {
        self.chain.held.contains(&id)
    }

    pub(crate) fn offered(&mut self, transactions: &[Transaction]) {
        for transaction in transactions {
            if let Some(call) = transaction.body().action.call() {
                self.offered.insert(transaction.id(), call.max_units);
            }
        }
    }

    /// The prepaid units of each call that was sent, and that no final block has ended.
    pub(crate) fn unended(&self) -> impl Iterator<Item = Units> {
        let last = self.chain.get(self.finalized().hash).expect("it is known");
        let is_unended =
            move |id: &TxId| !self.is_final(*id) || last.open_calls.binary_search(id).is_ok();
        self.offered.iter().filter(move |(id, _)| is_unended(id)).map(|(_, &units)| units)
    }

    /// The round and the leader of the latest proposal, if it has a continuation at `position`.
    pub(crate) fn proposal_at(&self, position: Position) -> Option<(u64, usize)> {
        let block = self.votes.latest.as_ref()?;
        let has = block.continuations.iter().any(|it| Position::of(it) == position);
        has.then_some((block.round.0, block.producer.index()))
    }

    /// Counts a node as a liar from now on: it has a twin or an old disk, or it equivocates.
    pub fn may_vote_twice(&mut self, at: usize) {
        self.nodes[at].votes_twice = true;
    }

    /// Notes that an honest producer has forgotten votes with no sign of it. That excuses its own
    /// votes, and with an odd number of producers a confirmed block that is undone, but no more.
    pub fn rolled_back(&mut self, at: usize) {
        self.nodes[at].rolled_back = true;
    }

    /// The producers that lie or are rolled back.
    fn unreliable(&self) -> usize {
        self.nodes[..self.producers].iter().filter(|it| it.votes_twice || it.rolled_back).count()
    }

    fn liars(&self) -> usize {
        self.nodes[..self.producers].iter().filter(|node| node.votes_twice).count()
    }

    /// Whether there are as many of those as two majorities have in common.
    pub(crate) fn may_fork(&self) -> bool {
        // Majorities of two committees in a row may have just one in common.
        let moves = [Seen::SeatAdded, Seen::SeatRemoved, Seen::Restart];
        let have_seats_moved = self.seats_change
            && (moves.iter().any(|&it| self.counts[it] > 0) || self.is_handing_over());
        let common =
            if have_seats_moved { 1 } else { 2 * (self.producers / 2 + 1) - self.producers };
        self.unreliable() >= common
    }

    pub(crate) fn forged(&mut self, block: BlockHash) {
        self.votes.forged.insert(block);
    }

    pub(crate) fn sent(&mut self, from: usize, message: &Message) -> Checked {
        match message {
            Message::Abridged(abridged) => self.votes.note_proposed(&abridged.block),
            Message::Foreword(next) => {
                self.votes.forewords.entry(from).or_default().add(next.clone())
            }
            Message::Remainder(remainder) => {
                let Some(whole) =
                    self.votes.forewords.get(&from).and_then(|it| it.restore(remainder))
                else {
                    return Err(violation!(
                        Wire,
                        "node {from} has left out what it had not foretold"
                    ));
                };
                self.votes.note_proposed(&whole.block);
            }
            _ => {}
        }
        let Message::Consensus(message) = message else { return Ok(()) };
        self.votes.note(message);
        if let marrowgate_consensus::Message::Proposal(proposal) = message {
            let is_beside_liar = proposal.block.handover.is_some() && self.liars() > 0;
            self.counts[Seen::LiarInHandover] += u64::from(is_beside_liar);
        }
        self.nodes[from].has_voted |= matches!(message, marrowgate_consensus::Message::Vote(_));
        if self.nodes[from].votes_twice || self.nodes[from].rolled_back {
            return Ok(());
        }
        self.votes.check(from, self.nodes[from].timeline, message, self.unreliable() == 0)
    }

    /// Counts the fork switches. Call it once, at the end, when it is known which branch stood.
    pub(crate) fn count_forks(&mut self) {
        let dropped = self.votes.executed().filter(|(hash, _)| self.chain.get(*hash).is_none());
        let dropped = dropped.map(|(hash, block)| (hash, block, false));
        let undone = self.chain.undone().map(|(hash, block)| (hash, block, true));
        for (_, block, confirmed) in
            dropped.chain(undone).filter(|it| self.chain.passed(it.0, it.1))
        {
            self.counts[Seen::RivalMigration] += u64::from(self.chain.migrates(block));
            let landed = |it: &&Continuation| {
                it.after.is_some() || self.chain.landed.contains(&it.computation)
            };
            let steps = || block.continuations.iter().filter(landed).map(Position::of);
            for position in Position::ALL.into_iter().filter(|&it| steps().any(|step| step == it)) {
                self.counts[position.forks()[usize::from(confirmed)]] += 1;
            }
        }
        self.counts[Seen::RivalDecisions] = self.chain.rival_decisions();
        self.counts[Seen::DoubleVoteProof] = self.votes.convicted.len() as u64;
    }
}

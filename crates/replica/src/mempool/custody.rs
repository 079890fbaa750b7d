//! Finding a second node to hold transactions: a *keeper*.
//!
//! A call to a locked contract may wait many blocks for room, long after its sender has gone. So it
//! is acknowledged only once a keeper has it on disk too. A node that is stopping does the same with
//! all that it holds. A keeper sends nothing on unless it is overdue, so a copy costs no room in a
//! block while this node lives.
//!
//! A follower has one link for both jobs. So its first request also forwards the calls, and takes
//! its turn in the window as they would have.
//!
//! It takes only the calls that the link soon drains. In a longer queue each would fail just as its
//! turn came, and be sent again, so that none would ever get through.

use std::sync::Arc;

use marrowgate_types::Transaction;

use super::window::{Name, Window};
use super::{Around, Exchange};
use crate::inbox::{Pending, Verdict};
use crate::io::Io;
use crate::limits::{FORWARD_BYTES, fill};
use crate::{Action, Message, Peer, Refusal};

/// The next node is asked when one has been silent for this long. Its answer still counts.
const PATIENCE_MS: u64 = 700;
/// Clients are told within this time whether a keeper was found.
const ANSWER_MS: u64 = 4_000;
/// About this much awaits an answer at once. The rest awaits its turn.
const MAX_ASKED_BYTES: usize = 2 << 20;
/// A follower takes what its link drains in this time, and waits this much longer for its upstream.
const QUEUE_MS: u64 = 2_000;
/// A node that has started may take this long to find a first peer.
const LINKING_MS: u64 = 6_000;
/// No more nodes than this are asked to keep the same transactions.
const MAX_TRIES: usize = 5;

#[derive(Default)]
pub(super) struct Custody {
    consignments: Vec<Consignment>,
    last_id: u64,
    /// Whether keepers took all of a visit's hand-over, once that has ended.
    pub(super) visit_ended: Option<bool>,
}

/// An answer that waits for a keeper.
pub(super) struct Withheld {
    pub(super) ticket: u64,
    pub(super) verdicts: Vec<Verdict>,
    /// The positions of the verdicts that stand only if a keeper is found.
    pub(super) provisional: Vec<usize>,
}

/// Transactions that need a keeper, and the answers that wait for all of them.
struct Consignment {
    answers: Vec<Withheld>,
    /// The requests that no keeper has granted yet.
    requests: Vec<Request>,
    terms: Terms,
    failed: bool,
}

#[derive(Clone, Copy)]
struct Terms {
    /// How many blocks this node expects to need for them.
    blocks: u16,
    until_ms: u64,
    /// Whether the first node that is asked also sends them on.
    forwards: bool,
}

struct Request {
    id: u64,
    transactions: Vec<Arc<Transaction>>,
    bytes: usize,
    asked: Vec<Peer>,
    /// How many of those have said no.
    refusals: usize,
    /// When to ask another.
    next_ms: u64,
}

impl Custody {
    /// How much more of calls to locked contracts the node may take from clients.
    pub(super) fn room_bytes(&self, io: &Io<'_>, window: &Window) -> usize {
        let requests = self.consignments.iter().flat_map(|consignment| &consignment.requests);
        let most = io.me.producer().map_or(window.drained_in(QUEUE_MS), |_| usize::MAX);
        most.saturating_sub(requests.map(|request| request.bytes).sum())
    }

    /// Looks for keepers of calls that will take about `blocks` to be placed, and then gives `answers`.
    pub(super) fn share(
        &mut self,
        io: &Io<'_>,
        calls: Vec<Arc<Transaction>>,
        blocks: u16,
        answers: Vec<Withheld>,
    ) {
        let (until_ms, forwards) = (io.uptime_ms + ANSWER_MS, io.me.producer().is_none());
        self.consign(calls, answers, Terms { blocks, until_ms, forwards });
    }

    /// Looks for keepers of all that a stopping node holds, for as long as it is given. What no other
    /// node has a copy of goes first. A visitor does the same, and has no `ticket` to answer.
    pub(super) fn hand_over(&mut self, ticket: Option<u64>, mut pending: Vec<Pending>) {
        pending.sort_by_key(|pending| pending.waits);
        let transactions = pending.into_iter().map(|pending| pending.transaction).collect();
        let answer = |ticket| Withheld { ticket, verdicts: vec![Ok(())], provisional: vec![0] };
        let terms = Terms { blocks: 0, until_ms: u64::MAX, forwards: false };
        self.consign(transactions, ticket.map(answer).into_iter().collect(), terms);
    }

    fn consign(
        &mut self,
        transactions: Vec<Arc<Transaction>>,
        answers: Vec<Withheld>,
        terms: Terms,
    ) {
        let (mut requests, mut left) = (Vec::new(), &transactions[..]);
        while !left.is_empty() {
            let transactions = fill(FORWARD_BYTES, left.iter().cloned(), |it| it.size_bytes());
            left = &left[transactions.len()..];
            self.last_id += 1;
            let bytes = transactions.iter().map(|it| it.size_bytes()).sum();
            let (asked, refusals, next_ms) = Default::default();
            requests.push(Request {
                id: self.last_id,
                transactions,
                bytes,
                asked,
                refusals,
                next_ms,
            });
        }
        self.consignments.push(Consignment { answers, requests, terms, failed: false });
    }

    /// Takes in a keeper's answer.
    pub(super) fn answered(&mut self, window: &mut Window, from: Peer, id: u64, kept: bool) {
        for Consignment { requests, .. } in &mut self.consignments {
            match requests.iter().position(|it| it.id == id && it.asked.contains(&from)) {
                Some(at) if kept => window.receipt(from, requests.remove(at).name(), 0),
                Some(at) => {
                    let request = &mut requests[at];
                    (request.refusals, request.next_ms) = (request.refusals + 1, 0);
                }
                None => {}
            }
        }
    }

    /// Sends the requests that are due, and gives the answers that need wait no longer.
    pub(super) fn pursue(&mut self, around: &mut Around<'_>, window: &mut Window) {
        if self.consignments.is_empty() {
            return;
        }
        let (keepers, mut asked_bytes) = (around.keepers(), 0);
        for consignment in &mut self.consignments {
            for request in &mut consignment.requests {
                if asked_bytes >= MAX_ASKED_BYTES {
                    break;
                }
                asked_bytes += request.bytes;
                consignment.failed |= !request.pursue(around, window, &keepers, consignment.terms);
            }
            consignment.failed |= around.io.reached(consignment.terms.until_ms);
        }
        let retry_after_ms = around.io.params.block_time_ms.min(PATIENCE_MS);
        for ended in self.consignments.extract_if(.., |it| it.failed || it.requests.is_empty()) {
            if ended.answers.is_empty() {
                self.visit_ended = Some(ended.requests.is_empty());
            }
            for Withheld { ticket, mut verdicts, provisional } in ended.answers {
                for at in provisional.into_iter().filter(|_| !ended.requests.is_empty()) {
                    verdicts[at] = Err(Refusal::Unshared { retry_after_ms });
                }
                around.io.act(Action::Answer { ticket, verdicts });
            }
        }
    }
}

impl Request {
    fn name(&self) -> Name {
        self.transactions[0].id().0
    }

    /// Asks the next of `keepers` if that is due, and says whether there is still hope.
    fn pursue(
        &mut self,
        around: &mut Around<'_>,
        window: &mut Window,
        keepers: &[Peer],
        terms: Terms,
    ) -> bool {
        // A producer's requests go round its peers, since one lossy connection carries little.
        let first = if around.io.me.producer().is_some() { self.id as usize } else { 0 };
        let in_turn = keepers.iter().cycle().skip(first % keepers.len().max(1)).take(keepers.len());
        let mut unasked = in_turn.filter(|keeper| !self.asked.contains(keeper));
        let Some(&keeper) = unasked.next().filter(|_| self.asked.len() < MAX_TRIES) else {
            // A node that has only just started has not had the time to link to anyone.
            let is_early = self.asked.is_empty() && !around.io.reached(LINKING_MS) && !around.ready;
            return is_early
                || self.refusals < self.asked.len()
                    && self.asked.iter().any(|it| keepers.contains(it));
        };
        let (blocks, forwarded) = (terms.blocks, terms.forwards && self.asked.is_empty());
        // Behind a follower's queue the answer is late, and a second copy would only add to that.
        let is_queued =
            terms.forwards && self.refusals < self.asked.len() && keepers.contains(&self.asked[0]);
        let due_ms = self.next_ms + if is_queued { QUEUE_MS } else { 0 };
        if around.io.reached(due_ms) && (!forwarded || window.has_room(true)) {
            if forwarded {
                window.send(self.name(), self.bytes, true, around.io.uptime_ms);
            }
            let transactions = self.transactions.iter().map(|it| Transaction::clone(it)).collect();
            let keep = Exchange::Keep { id: self.id, blocks, forwarded, transactions };
            around.io.send(vec![keeper], &Message::Mempool(keep));
            self.asked.push(keeper);
            self.next_ms = around.io.uptime_ms + PATIENCE_MS * self.asked.len() as u64;
            around.io.reached(self.next_ms);
        }
        true
    }
}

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
//! It takes only the calls that the link soon drains. Where it has guessed wrong, its requests go on
//! after their senders have been answered, and a sender who asks again is told how they stand. So a
//! call crosses the link once, however slow that is.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use marrowgate_types::{Hash, Params, Transaction, TxId, encode};

use super::window::{Name, Window};
use super::{Around, Exchange};
use crate::io::Io;
use crate::limits::{FORWARD_BYTES, fill};
use crate::pool::inbox::{Pending, Verdict};
use crate::{Action, Message, Peer, Pool, Refusal};

/// The next node is asked when one has been silent for this long. Its answer still counts.
const PATIENCE_MS: u64 = 700;
/// Clients are told within this time whether a keeper was found.
const ANSWER_MS: u64 = 4_000;
/// About this much awaits an answer at once. The rest awaits its turn.
const MAX_ASKED_BYTES: usize = 2 << 20;
/// A follower takes what its link drains in this time, and waits this much longer for its upstream.
const QUEUE_MS: u64 = 2_000;
/// It gives up on a request when neither that nor an earlier one has been granted for this long.
const HOPELESS_MS: u64 = 10_000;
/// A node that has started may take this long to find a first peer.
const LINKING_MS: u64 = 6_000;
/// No more nodes than this are asked to keep the same transactions.
const MAX_TRIES: usize = 5;

#[derive(Default)]
pub(super) struct Custody {
    consignments: Vec<Consignment>,
    last_id: u64,
    /// The calls of late consignments, each with whether a keeper has it by now.
    late: HashMap<TxId, bool>,
    /// How many of their requests have been granted.
    pub(super) late_grants: u64,
    /// Whether keepers took all of a visit's hand-over, once that has ended.
    pub(super) visit_ended: Option<bool>,
}

/// An answer that waits for a keeper.
pub(super) struct Withheld {
    pub(super) ticket: u64,
    pub(super) verdicts: Vec<Verdict>,
    /// The positions of the verdicts that stand only if a keeper is found.
    pub(super) provisional: Vec<usize>,
    /// Those, and the positions of the calls that were asked about before.
    pub(super) kept: Vec<usize>,
}

/// Transactions that need a keeper, and the answers that wait for all of them.
struct Consignment {
    answers: Vec<Withheld>,
    /// The requests that no keeper has granted yet.
    requests: Vec<Request>,
    /// What the others held, until it is late.
    granted: Vec<TxId>,
    terms: Terms,
    failed: bool,
    /// Whether it goes on after its answers have been given.
    is_late: bool,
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

pub(super) fn unshared(params: &Params) -> Refusal {
    Refusal::Unshared { retry_after_ms: params.block_time_ms.min(PATIENCE_MS) }
}

impl Custody {
    /// Each run numbers its requests from another start, since a keeper may yet answer the last run's.
    pub(super) fn new(entropy: [u8; 32]) -> Self {
        let [a, b, c, d, ..] = Hash::of(&encode(&("custody", entropy))).0;
        Self { last_id: u64::from(u32::from_le_bytes([a, b, c, d])) << 31, ..Self::default() }
    }

    /// How much more of calls to locked contracts the node may take from clients.
    pub(super) fn room_bytes(&self, io: &Io<'_>, window: &Window) -> usize {
        let requests = self.consignments.iter().flat_map(|consignment| &consignment.requests);
        let most = io.me.producer().map_or(window.drained_in(QUEUE_MS), |_| usize::MAX);
        most.saturating_sub(requests.map(|request| request.bytes).sum())
    }

    /// The verdict on a call that has been asked about before, if there is no need to ask again.
    pub(super) fn standing(&self, io: &Io<'_>, id: TxId) -> Option<Verdict> {
        self.late.get(&id).map(|&is_kept| if is_kept { Ok(()) } else { Err(unshared(io.params)) })
    }

    /// Whether calls have waited long for their turn on a follower's link.
    pub(super) fn is_backed_up(&self) -> bool {
        self.consignments.iter().any(|it| it.is_late)
    }

    /// The calls that it will forward when their turn comes.
    pub(super) fn unsent(&self) -> HashSet<TxId> {
        let forwarding = self.consignments.iter().filter(|it| it.terms.forwards);
        let requests = forwarding.flat_map(|consignment| &consignment.requests);
        requests.filter(|it| it.asked.is_empty()).flat_map(Request::ids).collect()
    }

    /// Forgets the calls that have left the pool.
    pub(super) fn sift(&mut self, pool: &Pool) {
        self.late.retain(|&id, _| pool.contains(id));
    }

    /// Looks for keepers of calls that will take about `blocks` to be placed, and then gives `answers`.
    pub(super) fn share(
        &mut self,
        io: &Io<'_>,
        window: &Window,
        calls: Vec<Arc<Transaction>>,
        blocks: u16,
        answers: Vec<Withheld>,
    ) {
        let (until_ms, forwards) = (io.uptime_ms + ANSWER_MS, io.me.producer().is_none());
        // On a thin link a long request would be taken for silence.
        let most_bytes = if forwards { window.flight_bytes(true) / 2 } else { FORWARD_BYTES };
        self.consign(
            calls,
            most_bytes.min(FORWARD_BYTES),
            answers,
            Terms { blocks, until_ms, forwards },
        );
    }

    /// Looks for keepers of all that a stopping node holds, for as long as it is given. What no other
    /// node has a copy of goes first. A visitor does the same, and has no `ticket` to answer.
    pub(super) fn hand_over(&mut self, ticket: Option<u64>, mut pending: Vec<Pending>) {
        pending.sort_by_key(|pending| pending.waits);
        let transactions = pending.into_iter().map(|pending| pending.transaction).collect();
        let answer = |ticket| Withheld {
            ticket,
            verdicts: vec![Ok(())],
            provisional: vec![0],
            kept: vec![0],
        };
        let terms = Terms { blocks: 0, until_ms: u64::MAX, forwards: false };
        self.consign(transactions, FORWARD_BYTES, ticket.map(answer).into_iter().collect(), terms);
    }

    fn consign(
        &mut self,
        transactions: Vec<Arc<Transaction>>,
        most_bytes: usize,
        answers: Vec<Withheld>,
        terms: Terms,
    ) {
        let (mut requests, mut left) = (Vec::new(), &transactions[..]);
        while !left.is_empty() {
            let transactions = fill(most_bytes, left.iter().cloned(), |it| it.size_bytes());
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
        self.consignments.push(Consignment {
            answers,
            requests,
            granted: Vec::new(),
            terms,
            failed: false,
            is_late: false,
        });
    }

    /// Takes in a keeper's answer.
    pub(super) fn answered(
        &mut self,
        window: &mut Window,
        now_ms: u64,
        from: Peer,
        id: u64,
        kept: bool,
    ) {
        let mut has_moved = false;
        for Consignment { requests, granted, is_late, terms, .. } in &mut self.consignments {
            match requests.iter().position(|it| it.id == id && it.asked.contains(&from)) {
                Some(at) if kept => {
                    let request = requests.remove(at);
                    window.presume(from, request.name());
                    has_moved = terms.forwards;
                    self.late_grants += u64::from(*is_late);
                    match is_late {
                        true => self.late.extend(request.ids().map(|id| (id, true))),
                        false => granted.extend(request.ids()),
                    }
                }
                Some(at) => {
                    let request = &mut requests[at];
                    (request.refusals, request.next_ms) = (request.refusals + 1, 0);
                }
                None => {}
            }
            // A follower's link moves, so the answers to later requests are only queued.
            let is_queued = |it: &&mut Request| it.id > id && it.refusals < it.asked.len();
            for request in requests.iter_mut().filter(|it| has_moved && is_queued(it)) {
                request.next_ms = request.next_ms.max(now_ms);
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
            let Consignment { answers, requests, granted, terms, failed, is_late } = consignment;
            // The window takes a flight for lost that a thin link has yet to carry.
            let most_bytes =
                if terms.forwards { 3 * window.flight_bytes(true) } else { usize::MAX };
            for request in requests.iter_mut() {
                if asked_bytes >= MAX_ASKED_BYTES.min(most_bytes) {
                    break;
                }
                asked_bytes += request.bytes;
                *failed |= !request.pursue(around, window, &keepers, *terms);
            }
            if *is_late || !(*failed || requests.is_empty() || around.io.reached(terms.until_ms)) {
                continue;
            }
            if answers.is_empty() {
                self.visit_ended = Some(requests.is_empty());
            }
            for Withheld { ticket, mut verdicts, provisional, kept } in answers.drain(..) {
                for at in provisional.into_iter().filter(|_| !requests.is_empty()) {
                    verdicts[at] = Err(unshared(around.io.params));
                }
                around.io.act(Action::Answer { ticket, verdicts, kept });
            }
            *failed |= !terms.forwards;
            *is_late = !*failed && !requests.is_empty();
            if *is_late {
                self.late.extend(granted.drain(..).map(|id| (id, true)));
                self.late.extend(requests.iter().flat_map(Request::ids).map(|id| (id, false)));
            }
        }
        for ended in self.consignments.extract_if(.., |it| it.failed || it.requests.is_empty()) {
            for id in ended.requests.iter().filter(|_| ended.is_late).flat_map(Request::ids) {
                self.late.remove(&id);
            }
        }
    }
}

impl Request {
    fn ids(&self) -> impl Iterator<Item = TxId> {
        self.transactions.iter().map(|it| it.id())
    }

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
        if terms.forwards
            && self.refusals < self.asked.len()
            && around.io.reached(self.next_ms + HOPELESS_MS)
        {
            return false;
        }
        // A producer's requests go round its peers, since one lossy connection carries little.
        let first = if around.io.me.producer().is_some() { self.id as u16 as usize } else { 0 };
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
        if is_queued && around.io.uptime_ms >= terms.until_ms {
            return true;
        }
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

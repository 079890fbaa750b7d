//! The sending end of spreading: how a producer's own batches reach the others.
//!
//! A light author sends each batch whole to everyone. A busy one sends each producer one piece to pass
//! on, and half of those restore the batch. That costs every producer two copies, whoever the author
//! is, and no relay is waited for.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_types::{BatchHash, BatchKind};

use super::window::Window;
use super::{Around, Exchange};
use crate::io::Io;
use crate::limits::{batch_interval_ms, blocks_in, window_ms};
use crate::{HeldBatch, Message, Peer};
use marrowgate_wire::{Piece, least_needed};

/// A whole batch up to this size gets no receipts, which would cost nearly as much as it does.
pub(super) const SMALL_BYTES: usize = 4 << 10;
/// Authors whose batches get into no block stop at this much between them.
const UNHEEDED_BYTES: usize = 256 << 10;
/// An author is busy when whole copies would make it send this many times what it receives. So
/// only a few are at once, which bounds the pieces: each batch is a message between every pair.
const BUSY_COPIES: usize = 4;
/// And only when it has lately sealed this much, which is about 60 transfers a second.
const BUSY_BYTES: usize = 8 << 10;
/// Among more producers than this, whole copies are many messages, and pieces far more.
pub(super) const MANY_PRODUCERS: usize = 16;
/// There an author who has been light sends its first batch whole, and those of the next while too
/// unless it has one in so many of all the bytes.
const BEGINNING_MS: u64 = 2_000;
const STANDING_OUT: usize = 5;
/// Its window then has room for a whole batch of this size. Smaller ones would cost the receivers so
/// much more that the window would never grow.
const LEAST_WHOLE_BYTES: usize = 48 << 10;
/// "Lately" forgets half in a slot, or in this time if that is longer. Authors who all have an equal
/// share of a slot's batches may each have most of a moment's.
const HALF_LIFE_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Spreader {
    recipients: BTreeMap<Peer, Recipient>,
    /// Counts the times that a peer has become a recipient.
    joinings: u64,
    /// For each of this producer's batches, that count when it was last sent.
    sent: BTreeMap<BatchHash, u64>,
    /// Its ordinary batches that await a block, the oldest first.
    sealed: Vec<Sealed>,
    /// When to look for batches that somebody lacks, if there may be any.
    repair_ms: Option<u64>,
    lately: Lately,
}

struct Sealed {
    hash: BatchHash,
    bytes: usize,
    at_ms: u64,
}

#[derive(Clone, Copy)]
struct Recipient {
    linked_ms: u64,
    /// It has been sent every batch since this joining.
    joining: u64,
}

/// The bytes of recent batches.
#[derive(Default)]
struct Lately {
    own: usize,
    all: usize,
    /// The uptime up to which they have been halved.
    at_ms: u64,
    /// When this producer last sealed after having been light.
    began_ms: u64,
}

impl Lately {
    fn at(&mut self, io: &Io<'_>) -> &mut Self {
        let half_life_ms = io.params.block_time_ms.max(HALF_LIFE_MS);
        let before_ms = std::mem::replace(&mut self.at_ms, io.uptime_ms);
        let shift = (io.uptime_ms / half_life_ms - before_ms / half_life_ms).min(63);
        (self.own, self.all) = (self.own >> shift, self.all >> shift);
        self
    }
}

impl Spreader {
    /// Counts a new batch of any author.
    pub(super) fn count(&mut self, io: &Io<'_>, bytes: usize, own: bool) {
        let lately = self.lately.at(io);
        if own && lately.own <= BUSY_BYTES {
            lately.began_ms = io.uptime_ms;
        }
        lately.all += bytes;
        lately.own += if own { bytes } else { 0 };
    }

    /// Notes who is to be sent batches now.
    pub(super) fn look(&mut self, around: &Around<'_>) {
        let now = around.recipient_links().map(|(peer, link)| (peer, link.since_ms));
        if now.clone().eq(self.recipients.iter().map(|(&peer, known)| (peer, known.linked_ms))) {
            return;
        }
        let before = std::mem::take(&mut self.recipients);
        for (peer, linked_ms) in now {
            let known = before.get(&peer).filter(|known| known.linked_ms == linked_ms).copied();
            let recipient = known.unwrap_or_else(|| {
                self.joinings += 1;
                self.repair_ms.get_or_insert(around.io.uptime_ms);
                Recipient { linked_ms, joining: self.joinings }
            });
            self.recipients.insert(peer, recipient);
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.sent.is_empty()
    }

    /// How many others must hold a batch before more is sent: those that make a final quorum with this
    /// producer, or all that it reaches. So a slow producer sets the pace only if the chain needs it.
    pub(super) fn enough(&self, io: &Io<'_>) -> usize {
        self.recipients.len().min(io.committee.final_quorum() - 1)
    }

    pub(super) fn has_majority(&self, io: &Io<'_>) -> bool {
        self.recipients.len() + 1 >= io.committee.majority()
    }

    /// Whether more may be sealed without piling up outside blocks. Little may while this producer
    /// reaches no majority, or blocks leave its batches waiting. The rest stays in the outbox, from
    /// where it leaves at the window's pace.
    pub(super) fn is_heeded(&self, around: &Around<'_>) -> bool {
        let patience_ms =
            if self.has_majority(&around.io) { window_ms(around.io.params) } else { 0 };
        let overdue =
            self.sealed.iter().take_while(|it| it.at_ms + patience_ms <= around.io.uptime_ms);
        overdue.map(|it| it.bytes).sum::<usize>() < UNHEEDED_BYTES / around.io.producers
    }

    /// How many pieces would restore the next batch of `bytes`, if it is to go as pieces.
    pub(super) fn pieces_needed(&mut self, around: &Around<'_>, bytes: usize) -> Option<usize> {
        self.pieces_if_busy(around, bytes).filter(|_| !self.may_be_one_of_a_crowd(around))
    }

    fn pieces_if_busy(&mut self, around: &Around<'_>, bytes: usize) -> Option<usize> {
        let (relays, lately) = (self.recipients.len(), self.lately.at(&around.io));
        let (own, all) = (lately.own + bytes, lately.all + bytes);
        let needed = relays.div_ceil(2).max(least_needed(around.io.producers));
        let busy = own > BUSY_BYTES && own * relays > BUSY_COPIES * all;
        (busy && 4 * needed <= 3 * relays && needed < around.io.producers).then_some(needed)
    }

    /// Authors who begin together each see only their own batches, until the others' have come.
    fn may_be_one_of_a_crowd(&self, around: &Around<'_>) -> bool {
        let Lately { own, all, began_ms, .. } = self.lately;
        let is_beginning =
            around.io.uptime_ms < began_ms + BEGINNING_MS && STANDING_OUT * own <= all;
        around.io.producers > MANY_PRODUCERS && (own <= BUSY_BYTES || is_beginning)
    }

    /// How many times its size the next batch of about `bytes` would cost this producer.
    pub(super) fn copies(&mut self, around: &Around<'_>, bytes: usize) -> usize {
        // One that is cut off will owe its copies when it returns.
        let relays = self.recipients.len().max(around.io.committee.majority() - 1);
        relays.div_ceil(self.pieces_needed(around, bytes).unwrap_or(1))
    }

    /// Sends a new batch to every recipient, and holds it for a block.
    pub(super) fn launch(
        &mut self,
        around: &mut Around<'_>,
        window: &mut Window,
        batch: HeldBatch,
        in_background: bool,
    ) {
        let all = self.recipients.keys().copied().collect();
        self.send(around, window, &batch, all, in_background);
        self.count(&around.io, batch.size_bytes(), true);
        if batch.kind() == BatchKind::Ordinary {
            let (hash, bytes, at_ms) = (batch.hash(), batch.size_bytes(), around.io.uptime_ms);
            self.sealed.push(Sealed { hash, bytes, at_ms });
        }
        around.hold(batch);
    }

    /// Sends a batch to those who lack it, and returns the bytes that this takes.
    fn send(
        &mut self,
        around: &mut Around<'_>,
        window: &mut Window,
        batch: &HeldBatch,
        lacking: Vec<Peer>,
        in_background: bool,
    ) -> usize {
        self.sent.insert(batch.hash(), self.joinings);
        let is_small = batch.size_bytes() <= SMALL_BYTES;
        // A busy author's small batches go as pieces too, so that they overtake no earlier ones.
        let whole = lacking.len() <= BUSY_COPIES || is_small && batch.kind().is_pressing();
        let needed = match in_background {
            true => self.pieces_if_busy(around, batch.size_bytes()),
            false => self.pieces_needed(around, batch.size_bytes()),
        };
        let needed = needed.filter(|_| !whole);
        if !in_background && !whole {
            let is_crowd = needed.is_none()
                && around.io.producers > MANY_PRODUCERS
                && self.lately.all > self.lately.own;
            window.keep_at_least(usize::from(is_crowd) * LEAST_WHOLE_BYTES * lacking.len());
        }
        let holders: Vec<_> = self.recipients.keys().filter(|it| !lacking.contains(it)).collect();
        let bytes = match needed {
            Some(needed) => batch.size_bytes() * self.recipients.len() / needed,
            None => batch.size_bytes() * lacking.len(),
        };
        if bytes > 0 && (needed.is_some() || !is_small) {
            window.send(batch.hash().0, bytes, in_background, around.io.uptime_ms);
            holders.into_iter().for_each(|&peer| window.presume(peer, batch.hash().0));
        }
        let Some(needed) = needed else {
            around.io.send(lacking, &Message::Batches(vec![batch.clone()]));
            return bytes;
        };
        for piece in Piece::cut(batch, needed, around.io.committee) {
            let relay = Peer::Producer(piece.relay);
            if self.recipients.contains_key(&relay) {
                around.io.send(vec![relay], &Message::Mempool(Exchange::Piece(Arc::new(piece))));
            }
        }
        bytes
    }

    /// Forgets the batches that are confirmed, and counts as unsent those that several blocks have
    /// passed over.
    pub(super) fn review(&mut self, around: &mut Around<'_>, window: &mut Window) {
        // A block shows that a final quorum has its batches only while finality keeps up.
        let keeps_up =
            around.chain.finalized().block.height.next() >= around.chain.confirmed().block.height;
        for hash in self.sent.keys().filter(|&&hash| keeps_up && around.batches.get(hash).is_none())
        {
            self.recipients.keys().for_each(|&peer| window.presume(peer, hash.0));
        }
        self.sent.retain(|&hash, _| around.batches.get(hash).is_some());
        self.sealed.retain(|it| around.batches.get(it.hash).is_some());
        let overdue = around.batches.own(blocks_in(around.io.params, 2_000, 8));
        for hash in overdue.map(|batch| batch.hash()).collect::<Vec<_>>() {
            around.batches.resent(hash);
            self.sent.insert(hash, 0);
            self.repair_ms.get_or_insert(around.io.uptime_ms);
        }
    }

    /// Sends the oldest batches that recipients have missed, as far as the window allows. A batch that
    /// is still in flight is not sent again. Nor is a large one that enough hold: the rest can ask.
    pub(super) fn repair(&mut self, around: &mut Around<'_>, window: &mut Window) {
        if self.repair_ms.take_if(|due_ms| around.io.reached(*due_ms)).is_none() {
            return;
        }
        let (mut room, mut finished) = (window.room_bytes(), true);
        // A long halt leaves thousands of tiny batches of cancels.
        let mut tiny = BTreeMap::<Vec<Peer>, Vec<HeldBatch>>::new();
        for batch in around.batches.own(0).collect::<Vec<_>>() {
            let sent = self.sent.get(&batch.hash()).copied().unwrap_or(0);
            let lacking = self.recipients.iter().filter(|(_, it)| it.joining > sent);
            let lacking: Vec<_> = lacking.map(|(&peer, _)| peer).collect();
            let is_held = self.recipients.len() - lacking.len() >= self.enough(&around.io).max(1);
            if lacking.is_empty() || is_held && batch.size_bytes() > SMALL_BYTES {
                continue;
            }
            if room == 0 || window.in_flight().any(|name| name == batch.hash().0) {
                finished = false;
            } else if batch.size_bytes() <= SMALL_BYTES && batch.kind().is_pressing() {
                self.sent.insert(batch.hash(), self.joinings);
                room = room.saturating_sub(batch.size_bytes() * lacking.len());
                tiny.entry(lacking).or_default().push(batch);
            } else {
                // Nothing may overtake a cancel.
                std::mem::take(&mut tiny)
                    .iter()
                    .for_each(|(to, it)| around.io.send_in_bundles(to, it));
                room = room.saturating_sub(self.send(around, window, &batch, lacking, false));
            }
        }
        tiny.iter().for_each(|(to, batches)| around.io.send_in_bundles(to, batches));
        let next_ms = around.io.uptime_ms + batch_interval_ms(around.io.params);
        self.repair_ms = Some(next_ms).filter(|_| !finished && !around.io.reached(next_ms));
    }
}

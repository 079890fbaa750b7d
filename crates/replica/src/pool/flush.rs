//! Keeping a leader from proposing a transaction whose cancel has yet to reach it.
//!
//! Nothing is sent to a producer that is quiet, and after a gap the lane of votes may recover long before
//! that of batches. So after each gap on a link a producer asks the other to *flush*: to send its urgent
//! batches, and behind them an answer. Until enough have, its blocks name no batch.
//!
//! A cancel's author may have died, or be the last to link again. So a flush also *passes on* the cancels
//! of the authors that the asker does not hear. They are taken until their author has flushed.

use std::collections::BTreeSet;

use marrowgate_types::{ProducerId, Timestamp};

use super::{Around, Mempool};
use crate::limits::{fill, heartbeat_ms};
use crate::peers::Link;
use crate::{HeldBatch, Message, Peer};

/// A chain whose last block is more slots old than this has been in a halt.
const HALT_SLOTS: u64 = 2;
/// All who are asked pass on the same cancels, so each sends no more than an equal share of this.
const PASSED_ON_BYTES: usize = 32 << 20;
/// The time that an asker is given to read an answer before it gets another. The longest is well within
/// the time for which it awaits one.
const READING_MS_PER_BATCH: u64 = 1;
const LONGEST_READING_MS: u64 = 2_000;

fn same_author(one: &HeldBatch, other: &HeldBatch) -> bool {
    one.author() == other.author()
}

impl Mempool {
    pub(crate) fn ask_for_flushes(&mut self, around: &mut Around<'_>) {
        let (now_ms, is_producer) = (around.io.uptime_ms, around.io.is_producer());
        let due = around.peers.matching(|peer, Link { flushes, .. }| {
            is_producer
                && peer.producer().is_some()
                && flushes.is_awaited(now_ms)
                && flushes.ask_ms <= now_ms
        });
        if due.is_empty() {
            return;
        }
        for &peer in &due {
            let again_ms = now_ms + heartbeat_ms(around.io.params);
            around.peers.links.entry(peer).and_modify(|link| link.flushes.ask_ms = again_ms);
        }
        let link = |id| around.peers.links.get(&Peer::Producer(id));
        let all = around.io.committee.ids();
        let unheard = all.filter(|&id| !link(id).is_some_and(|it| around.is_heard(it))).collect();
        around.io.send(due, &Message::Flush { asked_ms: now_ms, unheard });
    }

    pub(crate) fn flush(
        &mut self,
        around: &mut Around<'_>,
        to: Peer,
        asked_ms: u64,
        unheard: &BTreeSet<ProducerId>,
    ) {
        // It is asked again, and may have cancels on its disk.
        if !self.knows_its_inbox() {
            return;
        }
        let now_ms = around.io.uptime_ms;
        if around.peers.links.get(&to).is_none_or(|link| link.flushes.answer_ms > now_ms) {
            return;
        }
        // A cancel may still wait in the outbox.
        self.outbox.seal_for_block(around);
        let urgent: Vec<_> = around.batches.own(0).filter(|it| it.kind().is_pressing()).collect();
        let passed_on = around.cancels_to_pass_on(to, unheard);
        // The asker asks again until it has read the answer, and a liar never stops. Further copies
        // would only bury one that is slow.
        let reading_ms = READING_MS_PER_BATCH * (urgent.len() + passed_on.len()) as u64;
        let pause_ms = heartbeat_ms(around.io.params) / 2 + reading_ms.min(LONGEST_READING_MS);
        around.peers.links.entry(to).and_modify(|it| it.flushes.answer_ms = now_ms + pause_ms);
        // A message is passed over whole if the asker has yet to hear of one of its authors.
        for batches in urgent.chunk_by(same_author).chain(passed_on.chunk_by(same_author)) {
            around.io.send_in_bundles(&[to], batches);
        }
        around.io.send(vec![to], &Message::Flushed(asked_ms));
    }

    /// Takes a batch from its author, from a follower's upstream, or from a producer that passes it on.
    pub(crate) fn receive_batch(&mut self, around: &mut Around<'_>, from: Peer, batch: HeldBatch) {
        let is_passed_on = around.io.is_producer() && from != Peer::Producer(batch.author());
        if !is_passed_on
            || !around.has_flushed(batch.author()) && around.batches.has_room_for_passed_on(&batch)
        {
            self.take_sent_batch(around, from, batch);
        }
    }
}

impl Around<'_> {
    fn is_heard(&self, link: &Link) -> bool {
        link.is_heard(self.io.params, self.io.uptime_ms)
    }

    fn cancels_to_pass_on(&self, to: Peer, unheard: &BTreeSet<ProducerId>) -> Vec<HeldBatch> {
        let is_wanted =
            |author| to.producer().is_some_and(|it| it != author) && unheard.contains(&author);
        let batches = self.batches.others_cancels().filter(|it| is_wanted(it.author()));
        let most_bytes = PASSED_ON_BYTES / self.io.committee.size();
        fill(most_bytes, batches.cloned(), |batch| batch.size_bytes())
    }

    /// Whether the producer is heard, and no flush of it is awaited.
    fn has_flushed(&self, producer: ProducerId) -> bool {
        let link = self.peers.links.get(&Peer::Producer(producer));
        link.is_some_and(|link| self.is_heard(link) && !link.flushes.is_awaited(self.io.uptime_ms))
    }

    /// Whether a block of this `time` may name batches. A majority must have flushed, and after a halt
    /// all who are heard. So a producer that never does can empty no block of a chain that moves.
    pub(super) fn has_heard_of_cancels(&self, time: Timestamp) -> bool {
        let heard =
            self.peers.matching(|peer, link| peer.producer().is_some() && self.is_heard(link));
        let flushed =
            heard.iter().filter_map(|it| it.producer()).filter(|&it| self.has_flushed(it));
        let flushed = flushed.count();
        let still_ms = time.ms_since(self.chain.confirmed().state.time());
        flushed + 1 >= self.io.committee.majority()
            && (flushed == heard.len() || still_ms <= HALT_SLOTS * self.io.params.block_time_ms)
    }
}

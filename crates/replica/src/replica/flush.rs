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

use super::Replica;
use crate::limits::{fill, heartbeat_ms};
use crate::peers::Link;
use crate::{HeldBatch, Message, Peer};

/// A flush is awaited for no longer than this. A lane that is silent ends its link sooner.
const PATIENCE_MS: u64 = 10_000;
/// A chain whose last block is more slots old than this has been in a halt.
const HALT_SLOTS: u64 = 2;
/// All who are asked pass on the same cancels, so each sends no more than an equal share of this.
const PASSED_ON_BYTES: usize = 32 << 20;

/// One link's flushes. Times are uptimes.
#[derive(Debug, Default)]
pub(crate) struct Flushes {
    /// When the last gap ended, until a flush that was asked for since then has come.
    gap_ms: Option<u64>,
    ask_ms: u64,
    answer_ms: u64,
}

impl Flushes {
    pub(crate) fn note_gap(&mut self, now_ms: u64) {
        (self.gap_ms, self.ask_ms) = (Some(now_ms), now_ms);
    }

    fn is_awaited(&self, now_ms: u64) -> bool {
        self.gap_ms.is_some_and(|gap_ms| now_ms < gap_ms + PATIENCE_MS)
    }
}

impl Replica {
    pub(super) fn ask_for_flushes(&mut self) {
        let (now_ms, is_producer) = (self.uptime_ms, self.role.is_producer());
        let due = self.peers.matching(|peer, Link { flushes, .. }| {
            is_producer
                && peer.producer().is_some()
                && flushes.is_awaited(now_ms)
                && flushes.ask_ms <= now_ms
        });
        if due.is_empty() {
            return;
        }
        for &peer in &due {
            let again_ms = now_ms + heartbeat_ms(&self.epoch.params);
            self.peers.links.entry(peer).and_modify(|link| link.flushes.ask_ms = again_ms);
        }
        let link = |id| self.peers.links.get(&Peer::Producer(id));
        let all = self.epoch.committee.ids();
        let unheard = all.filter(|&id| !link(id).is_some_and(|it| self.is_heard(it))).collect();
        self.send(due, &Message::Flush { asked_ms: now_ms, unheard });
    }

    pub(super) fn flush(&mut self, to: Peer, asked_ms: u64, unheard: &BTreeSet<ProducerId>) {
        // It is asked again, and may have cancels on its disk.
        if !self.mempool.knows_its_inbox() {
            return;
        }
        let Some(Link { flushes, .. }) = self.peers.links.get_mut(&to) else { return };
        // A liar must not make this node send them without end.
        if flushes.answer_ms > self.uptime_ms {
            return;
        }
        flushes.answer_ms = self.uptime_ms + heartbeat_ms(&self.epoch.params) / 2;
        // A cancel may still wait in the outbox.
        self.seal_for_block();
        let urgent: Vec<_> = self.batches.own(0).filter(|it| it.kind().is_pressing()).collect();
        for batch in urgent.into_iter().chain(self.cancels_to_pass_on(to, unheard)) {
            self.send(vec![to], &Message::Batches(vec![batch]));
        }
        self.send(vec![to], &Message::Flushed(asked_ms));
    }

    fn cancels_to_pass_on(&self, to: Peer, unheard: &BTreeSet<ProducerId>) -> Vec<HeldBatch> {
        let is_wanted =
            |author| to.producer().is_some_and(|it| it != author) && unheard.contains(&author);
        let batches = self.batches.others_cancels().filter(|it| is_wanted(it.author()));
        let most_bytes = PASSED_ON_BYTES / self.epoch.committee.size();
        fill(most_bytes, batches.cloned(), |batch| batch.size_bytes())
    }

    /// Takes a batch from its author, from a follower's upstream, or from a producer that passes it on.
    pub(super) fn take_batch(&mut self, from: Peer, batch: HeldBatch) {
        let is_passed_on = self.role.is_producer() && from != Peer::Producer(batch.author());
        if !is_passed_on
            || !self.has_flushed(batch.author()) && self.batches.has_room_for_passed_on(&batch)
        {
            self.with_mempool(|mempool, around| mempool.take_sent_batch(around, from, batch));
        }
    }

    fn is_heard(&self, link: &Link) -> bool {
        link.has_spoken && !self.is_quiet(link)
    }

    /// Whether the producer is heard, and no flush of it is awaited.
    fn has_flushed(&self, producer: ProducerId) -> bool {
        let link = self.peers.links.get(&Peer::Producer(producer));
        link.is_some_and(|link| self.is_heard(link) && !link.flushes.is_awaited(self.uptime_ms))
    }

    pub(super) fn flushed(&mut self, from: Peer, asked_ms: u64) {
        if let Some(link) = self.peers.links.get_mut(&from) {
            link.flushes.gap_ms.take_if(|gap_ms| *gap_ms <= asked_ms);
        }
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
        flushed + 1 >= self.epoch.committee.majority()
            && (flushed == heard.len() || still_ms <= HALT_SLOTS * self.epoch.params.block_time_ms)
    }
}

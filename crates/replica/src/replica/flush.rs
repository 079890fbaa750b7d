//! Keeping a leader from proposing a transaction whose cancel has yet to reach it.
//!
//! Nothing is sent to a producer that is quiet, and after a gap the lane of votes may recover long before
//! that of batches. So after each gap on a link a producer asks the other to *flush*: to send its urgent
//! batches, and behind them an answer. Until enough have, its blocks name no batch.

use marrowgate_types::Timestamp;

use super::Replica;
use crate::limits::heartbeat_ms;
use crate::peers::Link;
use crate::{Message, Peer};

/// A flush is awaited for no longer than this. A lane that is silent ends its link sooner.
const PATIENCE_MS: u64 = 10_000;
/// A chain whose last block is more slots old than this has been in a halt.
const HALT_SLOTS: u64 = 2;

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
        for &peer in &due {
            let again_ms = now_ms + heartbeat_ms(&self.params);
            self.peers.links.entry(peer).and_modify(|link| link.flushes.ask_ms = again_ms);
        }
        self.send(due, &Message::Flush(now_ms));
    }

    pub(super) fn flush(&mut self, to: Peer, asked_ms: u64) {
        // It is asked again, and may have cancels on its disk.
        if !self.mempool.knows_its_inbox() {
            return;
        }
        let Some(Link { flushes, .. }) = self.peers.links.get_mut(&to) else { return };
        // A liar must not make this node send them without end.
        if flushes.answer_ms > self.uptime_ms {
            return;
        }
        flushes.answer_ms = self.uptime_ms + heartbeat_ms(&self.params) / 2;
        // A cancel may still wait in the outbox.
        self.seal_for_block();
        let urgent: Vec<_> = self.batches.own(0).filter(|it| it.kind().is_pressing()).collect();
        urgent.into_iter().for_each(|batch| self.send(vec![to], &Message::Batches(vec![batch])));
        self.send(vec![to], &Message::Flushed(asked_ms));
    }

    pub(super) fn flushed(&mut self, from: Peer, asked_ms: u64) {
        if let Some(link) = self.peers.links.get_mut(&from) {
            link.flushes.gap_ms.take_if(|gap_ms| *gap_ms <= asked_ms);
        }
    }

    /// Whether a block of this `time` may name batches. A majority must have flushed, and after a halt
    /// all who are heard. So a producer that never does can empty no block of a chain that moves.
    pub(super) fn has_heard_of_cancels(&self, time: Timestamp) -> bool {
        let heard = self.peers.matching(|peer, link| {
            peer.producer().is_some() && link.has_spoken && !self.is_quiet(link)
        });
        let is_awaited = |peer: &&Peer| self.peers.links[peer].flushes.is_awaited(self.uptime_ms);
        let awaited = heard.iter().filter(is_awaited).count();
        let still_ms = time.ms_since(self.chain.confirmed().state.time());
        heard.len() - awaited + 1 >= self.verifier.committee.majority()
            && (awaited == 0 || still_ms <= HALT_SLOTS * self.params.block_time_ms)
    }
}

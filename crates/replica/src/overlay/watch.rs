//! When a follower leaves its upstream: if that is silent, cut off, or behind, or keeps it waiting.
//!
//! It waits for three things: what it has asked for, a block with the oldest transaction that it
//! has acknowledged, and word of how fresh its chain is. Each has its own clock, or an upstream could
//! keep one back for ever by supplying the others. Spares are no help there: transactions take only
//! the one way up, and there are fewer places for spares than followers would like.

use marrowgate_store::segments::Location;
use marrowgate_types::Height;

use super::Around;
use crate::limits::{WIDE_LAG_BLOCKS, blocks_in, heartbeat_ms};
use crate::peers::Link;
use crate::{Peer, Place, window_ms};

/// This is longer than any request's time-out, so a new upstream is asked before it is judged.
const STARVED_MS: u64 = 10_000;
/// Transactions wait in blocks, because a chain that stands still is not the upstream's fault.
const LEAST_STARVED_BLOCKS: u64 = 12;
/// An upstream that kept a follower waiting now has the likeliest free place, so it is passed over
/// for this long. It may be blameless, and the only node there is.
const AVOIDED_BEATS: u64 = 4;
/// While the producers are overloaded no upstream has word, and each move sends them a follower's whole
/// pool again. So a lack of word counts against the upstream only once so many blocks have come without
/// any, or once it has lasted so many times as long as word stays fresh.
const WORDLESS_BLOCKS: u64 = 3;
const WORDLESS_WINDOWS: u64 = 8;
/// An upstream is left when it says nothing for this long while a spare is heard. That is three of
/// its beats, and more than one lost packet takes to repair.
const SILENT_MS: u64 = 500;

/// What a node is waiting for.
pub(crate) struct Waiting {
    /// How far it has come, while its requests go unmet.
    pub(crate) headway: Option<Headway>,
    /// The oldest transaction that it answers for, and a count that grows with any headway of those
    /// that are slow through no fault of the upstream.
    pub(crate) oldest: Option<(Location, u64)>,
    /// Whether it has acknowledged transactions that no other node is known to keep.
    pub(crate) has_unkept: bool,
    /// The uptime at which it last had word of the chain.
    pub(crate) word_ms: u64,
    pub(crate) confirmed: Height,
}

/// What grows while a node catches up. Fetched blocks do not count, since an upstream could supply
/// new ones for ever and still keep back a batch of the first.
#[derive(PartialEq)]
pub(crate) struct Headway {
    pub(crate) confirmed: Height,
    pub(crate) batches: u64,
    pub(crate) state_bytes: u64,
}

#[derive(Default)]
pub(super) struct Watch {
    replies: Wait<Headway>,
    transactions: Wait<(Location, u64)>,
    word: Wait<(Peer, u64)>,
    /// The same wait in blocks, from when the last word went stale.
    stale: Wait<(Peer, u64)>,
    /// Since when the upstream has given cause to leave it.
    faltering_ms: Option<u64>,
}

/// Where a node stands while it waits, and since when.
struct Wait<T>(Option<(T, u64)>);

impl<T> Default for Wait<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: PartialEq> Wait<T> {
    /// Since when it has stood `at` the same point, if it waits at all.
    fn since(&mut self, at: Option<T>, now: u64) -> Option<u64> {
        self.0.take_if(|(before, _)| Some(&*before) != at.as_ref());
        Some(self.0.get_or_insert((at?, now)).1)
    }
}

impl Watch {
    pub(super) fn upstream_to_leave(
        &mut self,
        around: &mut Around<'_>,
        waiting: Waiting,
    ) -> Option<Peer> {
        let confirmed = waiting.confirmed;
        let starved = self.is_starved(around, waiting);
        let (now_ms, beat_ms) = (around.io.uptime_ms, heartbeat_ms(around.io.params));
        let Some((upstream, link)) = around.peers.upstream() else {
            self.faltering_ms = None;
            return None;
        };
        let (heard_ms, quiet_ms) = (link.heard_ms, link.quiet_ms(around.io.params));
        let position = around.position();
        let spares = || {
            let is_fit = |link: &&Link| link.gets == Place::Spare && position.can_feed(link);
            around.peers.links.values().filter(is_fit)
        };
        // While it catches up, the feed waits behind its own replies, and it has no use for a newer block.
        let is_behind = confirmed.0 + WIDE_LAG_BLOCKS <= around.known.0;
        let lagging = !is_behind && spares().any(|spare| around.is_ahead(spare));
        let rooted = position.is_rooted();
        let others_are_heard = spares().any(|spare| spare.heard_ms > heard_ms + SILENT_MS / 2);
        let silent = around.io.reached(heard_ms + SILENT_MS) && others_are_heard
            || around.io.reached(quiet_ms);
        if rooted && !lagging && !starved && !silent {
            self.faltering_ms = None;
            return None;
        }
        // An upstream that has lost its own usually has another within one round trip.
        let since_ms = *self.faltering_ms.get_or_insert(now_ms);
        if !silent && !around.io.reached(since_ms + beat_ms) {
            return None;
        }
        tracing::info!(%upstream, silent, lagging, starved, "leaving the upstream");
        self.faltering_ms = None;
        if starved {
            *self = Self::default();
            around.peers.shunned.insert(upstream, now_ms + AVOIDED_BEATS * beat_ms);
        }
        Some(upstream)
    }

    fn is_starved(&mut self, around: &mut Around<'_>, waiting: Waiting) -> bool {
        let Waiting { headway, oldest, word_ms, confirmed, .. } = waiting;
        let word = around.peers.upstream().map(|(upstream, _)| (upstream, word_ms));
        let (now_ms, fresh_ms) = (around.io.uptime_ms, window_ms(around.io.params));
        let wordless_ms = self.word.since(word, now_ms).map_or(0, |since_ms| now_ms - since_ms);
        let stale_at = self.stale.since(word.filter(|_| wordless_ms >= fresh_ms), confirmed.0);
        let headway = headway.filter(|_| around.peers.upstream().is_some());
        let asked_ms = self.replies.since(headway, around.io.uptime_ms);
        let sent_at = self.transactions.since(oldest.filter(|_| around.ready), confirmed.0);
        let blocks = blocks_in(around.io.params, STARVED_MS, LEAST_STARVED_BLOCKS);
        asked_ms.is_some_and(|since_ms| around.io.reached(since_ms + STARVED_MS))
            || stale_at.is_some_and(|height| confirmed.0 >= height + WORDLESS_BLOCKS)
            || wordless_ms >= WORDLESS_WINDOWS * fresh_ms
            || sent_at.is_some_and(|height| confirmed.0 >= height + blocks)
    }
}

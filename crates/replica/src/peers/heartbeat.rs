//! The heartbeat, which shows whether links work, and closes those that are silent or unused.

use super::{Link, Peers};
use crate::io::Io;
use crate::limits::{MAX_REFERRALS, heartbeat_ms};
use crate::{Counters, Endpoint, Message, Peer, Place, Tending};

/// A link that is silent for this long is closed. Consensus notices a silent producer by itself, and
/// a follower leaves a silent upstream much sooner.
const SILENT_MS: u64 = 8_000;
/// A link that serves neither end is closed at this age.
const UNUSED_MS: u64 = 3_000;
/// A visitor's link is closed at this age, so that others get a turn.
const VISIT_MS: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Heartbeat {
    next_ms: u64,
    /// The path that was last sent.
    path: Vec<Peer>,
    /// [`Status::refuses_cancels`](crate::Status::refuses_cancels) as it was last sent.
    refuses_cancels: bool,
    /// Where the nodes that this one gets blocks from could be dialled then.
    leads: Vec<Endpoint>,
}

impl Heartbeat {
    /// Whether the last beat said that blocks reach this node.
    pub(crate) fn has_sent_path(&self) -> bool {
        !self.path.is_empty()
    }

    /// Brings the next beat forward if it is half due, so that it shares the packets of a message that
    /// is going to every producer now. Says whether it did.
    pub(crate) fn bring_forward(&mut self, io: &Io<'_>) -> bool {
        let is_half_due = self.next_ms <= io.uptime_ms + heartbeat_ms(io.params) / 2;
        if is_half_due {
            self.next_ms = io.uptime_ms;
        }
        is_half_due
    }

    /// Says whether it is time for a beat, and if so tells the followers of new leads. They hear of a
    /// new `path` at once, so that a cut-off branch never takes on others. They also hear at once when
    /// to refuse cancels.
    pub(crate) fn beat(
        &mut self,
        io: &mut Io<'_>,
        peers: &Peers,
        path: Vec<Peer>,
        refuses_cancels: bool,
    ) -> bool {
        let is_same = path == self.path && refuses_cancels == self.refuses_cancels;
        if !io.reached(self.next_ms) && is_same {
            return false;
        }
        let leads = peers.endpoints(|peer, it| peer.producer().is_some() || it.gets != Place::None);
        let new = leads.iter().filter(|lead| !self.leads.contains(lead));
        let new: Vec<_> = new.take(MAX_REFERRALS).cloned().collect();
        if !new.is_empty() {
            io.send(peers.downstream(), &Message::Tending(Tending::Leads(new)));
        }
        let next_ms = io.uptime_ms + heartbeat_ms(io.params);
        *self = Self { next_ms, path, refuses_cancels, leads };
        true
    }
}

impl Peers {
    /// Closes the links that have had their time. One that `is_needed` stays although neither end has
    /// a place at the other.
    pub(crate) fn expire(
        &mut self,
        io: &mut Io<'_>,
        counters: &mut Counters,
        is_needed: impl Fn(Peer) -> bool,
    ) {
        let now_ms = io.uptime_ms;
        self.links.values_mut().for_each(|link| link.joins = 0);
        let is_heard = |peer: Peer, link: &Link| {
            peer.producer().is_some() && !link.is_quiet(io.params, now_ms)
        };
        self.producers_heard = self.matching(is_heard).len();
        self.shunned.retain(|_, until_ms| *until_ms > now_ms);
        for peer in self.matching(|_, link| link.heard_ms + SILENT_MS <= now_ms) {
            counters.dropped_peers += 1;
            self.disconnect(io, peer, "it has gone silent");
        }
        for peer in self
            .matching(|_, link| link.gives == Place::Visit && link.since_ms + VISIT_MS <= now_ms)
        {
            self.disconnect(io, peer, "its visit is over");
        }
        for peer in self.matching(|peer, link| {
            let mesh = io.is_producer() && peer.producer().is_some();
            let used = mesh || link.gives != Place::None || link.gets != Place::None;
            !used && link.since_ms + UNUSED_MS <= now_ms && !is_needed(peer)
        }) {
            self.disconnect(io, peer, "the link serves neither end");
        }
    }
}

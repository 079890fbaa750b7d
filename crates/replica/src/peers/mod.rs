//! What is known of the node at the other end of each link.

mod heartbeat;

use std::collections::{BTreeMap, VecDeque};

use marrowgate_types::{Address, Params, Round};

pub(crate) use self::heartbeat::Heartbeat;
use crate::io::Io;
use crate::limits::heartbeat_ms;
use crate::{
    Action, Counters, Endpoint, Pace, Peer, PeerView, Place, Relation, Request, Status, Version,
};

/// A node is quiet once it has missed this many heartbeats.
const QUIET_BEATS: u64 = 3;
/// It has stalled if a heartbeat is later than this. One lost packet makes a shorter silence.
const STALL_MS: u64 = 350;
/// A round trip up to this long is as good as none, and mostly measures the nodes at its ends.
const NEAR_MS: u64 = 15;
/// A peer that sent bad data is not asked again for this long.
const SHUNNED_MS: u64 = 30_000;
/// The most peers that are shunned at once.
const MAX_SHUNNED: usize = 1_024;
/// A flush is awaited for no longer than this. A lane that is silent ends its link sooner.
const PATIENCE_MS: u64 = 10_000;

/// One link's flushes. Times are uptimes.
#[derive(Debug, Default)]
pub(crate) struct Flushes {
    /// When the last gap ended, until a flush that was asked for since then has come.
    gap_ms: Option<u64>,
    pub(crate) ask_ms: u64,
    pub(crate) answer_ms: u64,
}

impl Flushes {
    pub(crate) fn note_gap(&mut self, now_ms: u64) {
        (self.gap_ms, self.ask_ms) = (Some(now_ms), now_ms);
    }

    /// Takes the answer to the flush that was asked for at `asked_ms`.
    pub(crate) fn answered(&mut self, asked_ms: u64) {
        self.gap_ms.take_if(|gap_ms| *gap_ms <= asked_ms);
    }

    pub(crate) fn is_awaited(&self, now_ms: u64) -> bool {
        self.gap_ms.is_some_and(|gap_ms| now_ms < gap_ms + PATIENCE_MS)
    }
}

/// One link. Times are the replica's uptime.
#[derive(Debug, Default)]
pub(crate) struct Link {
    pub(crate) version: Version,
    pub(crate) status: Status,
    pub(crate) since_ms: u64,
    pub(crate) heard_ms: u64,
    /// Whether any message has come. Until then `heard_ms` is only when the link opened.
    pub(crate) has_spoken: bool,
    /// When it last stalled, or would not feed this node.
    pub(crate) failed_ms: Option<u64>,
    /// The shortest time that it has taken to grant a place.
    pub(crate) round_trip_ms: Option<u64>,
    /// The recent batches that it says it has, until it is fed.
    pub(crate) holds: Option<Vec<u64>>,
    /// Whether this node has dialled it.
    pub(crate) is_dialled: bool,
    /// The latest round of a certificate that it has fed to this follower.
    pub(crate) fed_round: Round,
    /// What this node gives the peer.
    pub(crate) gives: Place,
    /// Whether that is only a way up for as long as this node gets no blocks, with no right to be fed.
    pub(crate) is_guest: bool,
    /// What the peer gives this node.
    pub(crate) gets: Place,
    /// How many of its requests are being read from disk.
    pub(crate) reads: usize,
    /// A follower's requests that await their turn, with their ids.
    pub(crate) requests: VecDeque<(u64, Request)>,
    /// How often it has asked for a place since the last heartbeat.
    pub(crate) joins: u32,
    pub(crate) flushes: Flushes,
    /// How many extensions it says that it has time for.
    pub(crate) room: Option<u8>,
    /// What it was last told of this node's room, and at which uptime.
    pub(crate) told_room: Option<(u8, u64)>,
    /// Whether it has said that it or a node above it is nearly full, and whether it was told so.
    pub(crate) is_full: bool,
    pub(crate) was_told_full: bool,
    /// Whether it has sent a status since it was last shown handovers, and when it may be again.
    pub(crate) wants_handovers: bool,
    pub(crate) handovers_ms: u64,
    /// How many of its final blocks are being compared with this node's.
    pub(crate) comparisons: usize,
    /// Whether one of them conflicts with this node's.
    pub(crate) is_on_other_branch: bool,
    /// What the driver was last told, if anything.
    pub(crate) pace: Option<Option<Pace>>,
}

impl Link {
    /// Notes that a message has come.
    pub(crate) fn hear(&mut self, params: &Params, uptime_ms: u64) {
        if self.heard_ms + heartbeat_ms(params) + STALL_MS < uptime_ms {
            self.failed_ms = Some(uptime_ms);
        }
        if !self.has_spoken || self.is_quiet(params, uptime_ms) {
            self.flushes.note_gap(uptime_ms);
        }
        (self.heard_ms, self.has_spoken) = (uptime_ms, true);
    }

    /// The round trips of the far links from a producer to this node, if the peer fed it.
    pub(crate) fn way_ms(&self) -> u64 {
        u64::from(self.status.way_ms) + self.round_trip_ms.filter(|&ms| ms > NEAR_MS).unwrap_or(0)
    }

    /// The uptime from which the peer counts as quiet, unless it is heard again.
    pub(crate) fn quiet_ms(&self, params: &Params) -> u64 {
        self.heard_ms + QUIET_BEATS * heartbeat_ms(params)
    }

    pub(crate) fn is_quiet(&self, params: &Params, uptime_ms: u64) -> bool {
        self.quiet_ms(params) <= uptime_ms
    }

    /// Whether the peer has spoken, and has not gone quiet since.
    pub(crate) fn is_heard(&self, params: &Params, uptime_ms: u64) -> bool {
        self.has_spoken && !self.is_quiet(params, uptime_ms)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    pub(crate) links: BTreeMap<Peer, Link>,
    /// How many producers were not quiet at the last heartbeat.
    pub(crate) producers_heard: usize,
    /// Peers that sent bad data or did not deliver, with the uptime at which they may try again.
    pub(crate) shunned: BTreeMap<Peer, u64>,
    /// The followers that this node has lately had no room to feed, with when it first and last said so.
    pub(crate) refused: BTreeMap<Peer, (u64, u64)>,
    /// The peers whose links have ended since the other parts were last told.
    closed: Vec<Peer>,
}

impl Peers {
    /// Notes that a link is up, and says whether it is a new one.
    pub(crate) fn open(&mut self, io: &Io<'_>, peer: Peer, version: Version) -> bool {
        let is_new = peer != io.me && !self.links.contains_key(&peer);
        if is_new {
            let (since_ms, heard_ms) = (io.uptime_ms, io.uptime_ms);
            let link = Link { version, since_ms, heard_ms, ..Link::default() };
            self.links.insert(peer, link);
        }
        is_new
    }

    /// Notes that a link is down.
    pub(crate) fn close(&mut self, peer: Peer) {
        self.closed.extend(self.links.remove(&peer).map(|_| peer));
    }

    pub(crate) fn take_closed(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.closed)
    }

    pub(crate) fn disconnect(&mut self, io: &mut Io<'_>, peer: Peer, reason: &'static str) {
        io.act(Action::Disconnect { peer, reason });
        self.close(peer);
    }

    /// Stops relying on a peer. A producer's link to another stays, since their votes still count.
    pub(crate) fn shun(
        &mut self,
        io: &mut Io<'_>,
        counters: &mut Counters,
        peer: Peer,
        reason: &'static str,
    ) {
        tracing::warn!(%peer, reason, "dropping a peer");
        counters.dropped_peers += 1;
        if self.shunned.len() < MAX_SHUNNED {
            self.shunned.insert(peer, io.uptime_ms + SHUNNED_MS);
        }
        if !io.is_producer() {
            self.disconnect(io, peer, reason);
        }
    }

    /// Tells the driver of every follower whose place, or whose use to this node, has changed. A
    /// producer that is `stalled_in` an epoch has a use for anyone who knows a later one.
    pub(crate) fn pace_links(
        &mut self,
        io: &mut Io<'_>,
        stalled_in: Option<u64>,
        is_asking: impl Fn(Peer) -> bool,
    ) {
        for (&peer, link) in self.links.range_mut(Peer::Follower(Address([0; _]))..) {
            let pace = match (link.gets, link.gives) {
                (Place::Fed, _) => None,
                (Place::Spare | Place::Visit, _) => Some(Pace::spare(io.params)),
                _ if is_asking(peer) => Some(Pace::spare(io.params)),
                (_, Place::Spare | Place::Fed | Place::Visit) => Some(Pace::downstream(io.params)),
                _ if stalled_in.is_some_and(|epoch| epoch < link.status.epoch) => {
                    Some(Pace::HANDOVERS)
                }
                (_, Place::None) => Some(Pace::STRANGER),
            };
            if link.pace.replace(pace) != Some(pace) {
                io.act(Action::Pace { peer, pace });
            }
        }
    }

    pub(crate) fn matching(&self, condition: impl Fn(Peer, &Link) -> bool) -> Vec<Peer> {
        let links = self.links.iter().filter(|&(&peer, link)| condition(peer, link));
        links.map(|(&peer, _)| peer).collect()
    }

    /// Where those that match say they can be dialled.
    pub(crate) fn endpoints(&self, condition: impl Fn(Peer, &Link) -> bool) -> Vec<Endpoint> {
        let links = self.links.iter().filter(|&(&peer, link)| condition(peer, link));
        links.filter_map(|(_, link)| link.status.endpoint.clone()).collect()
    }

    pub(crate) fn producers(&self) -> Vec<Peer> {
        self.matching(|peer, _| peer.producer().is_some())
    }

    /// The followers that this node feeds.
    pub(crate) fn downstream(&self) -> Vec<Peer> {
        self.matching(|_, link| link.gives == Place::Fed)
    }

    /// Those of them that are archives or lead to one.
    pub(crate) fn toward_archives(&self) -> Vec<Peer> {
        self.matching(|_, link| link.gives == Place::Fed && link.status.leads_to_archive)
    }

    /// The node that feeds this one.
    pub(crate) fn upstream(&self) -> Option<(Peer, &Link)> {
        self.links
            .iter()
            .find(|(_, link)| link.gets == Place::Fed)
            .map(|(&peer, link)| (peer, link))
    }

    /// The peers that answer this node's requests and have not let it down.
    pub(crate) fn sources(&self, is_producer: bool) -> impl Iterator<Item = (Peer, &Link)> {
        self.links.iter().map(|(&peer, link)| (peer, link)).filter(move |(peer, link)| {
            let answers = link.gets != Place::None || is_producer && peer.producer().is_some();
            answers && !self.shunned.contains_key(peer)
        })
    }

    pub(crate) fn view(&self, is_producer: bool) -> Vec<PeerView> {
        let view = |(&peer, link): (&Peer, &Link)| {
            let relation = match (link.gets, link.gives) {
                _ if is_producer && peer.producer().is_some() => Relation::Mesh,
                (Place::Fed, _) => Relation::Upstream,
                (_, Place::Fed) => Relation::Downstream,
                _ => Relation::Spare,
            };
            let Status { confirmed, endpoint, .. } = link.status.clone();
            PeerView { peer, endpoint, confirmed, relation }
        };
        self.links.iter().map(view).collect()
    }
}

//! What is known of the node at the other end of each link.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_types::Params;

use crate::limits::heartbeat_ms;
use crate::replica::Flushes;
use crate::{Endpoint, Pace, Peer, PeerView, Place, Relation, Request, Status};

/// A node is quiet once it has missed this many heartbeats.
const QUIET_BEATS: u64 = 3;
/// It has stalled if a heartbeat is later than this. One lost packet makes a shorter silence.
const STALL_MS: u64 = 350;
/// A round trip up to this long is as good as none, and mostly measures the nodes at its ends.
const NEAR_MS: u64 = 15;

/// One link. Times are the replica's uptime.
#[derive(Debug, Default)]
pub(crate) struct Link {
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
    /// What this node gives the peer.
    pub(crate) gives: Place,
    /// What the peer gives this node.
    pub(crate) gets: Place,
    /// How many of its requests are being read from disk.
    pub(crate) reads: usize,
    /// A follower's requests that await their turn, with their ids.
    pub(crate) requests: VecDeque<(u64, Request)>,
    /// How often it has asked for a place since the last heartbeat.
    pub(crate) joins: u32,
    pub(crate) flushes: Flushes,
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
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    pub(crate) links: BTreeMap<Peer, Link>,
    /// Peers that sent bad data or did not deliver, with the uptime at which they may try again.
    pub(crate) shunned: BTreeMap<Peer, u64>,
}

impl Peers {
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

//! The follower tree, which carries blocks down from the producers and transactions up to them.
//!
//! | Module | Job |
//! | --- | --- |
//! | `follow` | the lower end of a link: one state machine that gets an upstream and spares |
//! | `search` | whom it tries next, and how soon |
//! | `watch`, `choice` | when it leaves its upstream, and for which spare |
//! | `places`, `feed` | the upper end: giving places, and feeding those who hold one |

mod choice;
mod feed;
mod follow;
pub(crate) mod places;
mod search;
mod watch;

use marrowgate_types::{Height, Params};
use rand_chacha::ChaCha8Rng;

pub(crate) use self::feed::Feed;
pub(crate) use self::follow::Follower;
pub(crate) use self::watch::{Headway, Waiting};
use crate::io::Io;
use crate::limits::{MAX_DEPTH, blocks_in};
use crate::peers::{Link, Peers};
use crate::{Config, Peer, Place, Status, Tending};

/// The rest of the node, as far as the tree's parts may see it.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    pub(crate) config: &'a Config,
    pub(crate) peers: &'a mut Peers,
    pub(crate) random: &'a mut ChaCha8Rng,
    /// Whether the node has caught up.
    pub(crate) ready: bool,
    /// Whether it takes forwarded transactions, and sends cancels on.
    pub(crate) relays: bool,
    /// The last confirmed block that the node knows of.
    pub(crate) known: Height,
}

impl Around<'_> {
    fn position(&self) -> Position<'_> {
        let Io { params, me, producers, uptime_ms, .. } = self.io;
        let Self { ready, relays, .. } = *self;
        Position { peers: self.peers, params, me, producers, uptime_ms, ready, relays }
    }

    /// Whether a peer claims blocks that this node should have heard of by now.
    fn is_ahead(&self, link: &Link) -> bool {
        link.status.confirmed.0 > self.known.0 + blocks_in(self.io.params, 1_000, 1)
    }

    fn disconnect(&mut self, peer: Peer, reason: &'static str) {
        self.peers.disconnect(&mut self.io, peer, reason);
    }
}

/// Where a node stands in the tree. It follows from the links alone.
#[derive(Clone, Copy)]
pub(crate) struct Position<'a> {
    pub(crate) peers: &'a Peers,
    pub(crate) params: &'a Params,
    pub(crate) me: Peer,
    pub(crate) producers: usize,
    pub(crate) uptime_ms: u64,
    pub(crate) ready: bool,
    pub(crate) relays: bool,
}

impl Position<'_> {
    pub(crate) fn is_quiet(self, link: &Link) -> bool {
        link.is_quiet(self.params, self.uptime_ms)
    }

    /// Whether blocks reach a peer from a producer by a way that does not depend on this node.
    fn can_feed(self, link: &Link) -> bool {
        let path = &link.status.path;
        (1..MAX_DEPTH).contains(&path.len()) && !path.contains(&self.me) && !self.is_quiet(link)
    }

    /// Whether blocks reach this follower.
    pub(crate) fn is_rooted(self) -> bool {
        self.peers.upstream().is_some_and(|(_, link)| self.can_feed(link))
    }

    /// Whether a peer would be cut off by whatever cuts this node off from its upstream.
    fn shares_fate(self, link: &Link) -> bool {
        let path = &link.status.path;
        // Everybody depends on a lone producer.
        let lone = |(upstream, _): &(Peer, _)| self.producers == 1 && upstream.producer().is_some();
        let upstream = self.peers.upstream().filter(|it| !lone(it));
        path.contains(&self.me) || upstream.is_some_and(|(upstream, _)| path.contains(&upstream))
    }

    /// The nodes from a producer to this one, or nothing if it is not fit to feed others.
    pub(crate) fn path(self) -> Vec<Peer> {
        match self.peers.upstream() {
            _ if !self.ready => Vec::new(),
            _ if self.me.producer().is_some() && self.hears_a_majority() => vec![self.me],
            Some((_, link)) if self.is_rooted() => [&link.status.path[..], &[self.me]].concat(),
            _ => Vec::new(),
        }
    }

    /// Whether a peer that gets no blocks can still take transactions to a producer.
    fn is_outlet(self, link: &Link) -> bool {
        let outlet = &link.status.outlet;
        (1..MAX_DEPTH).contains(&outlet.len()) && !outlet.contains(&self.me) && !self.is_quiet(link)
    }

    /// Where a follower sends transactions: to its upstream, or while no blocks reach it, to a node
    /// that is linked to a producer all the same. In a halt, a cancel must get to where its target is.
    pub(crate) fn way_up(self) -> Option<Peer> {
        let upstream = self.peers.upstream().filter(|_| self.is_rooted());
        let held = || {
            let links = self.peers.links.iter().map(|(&peer, link)| (peer, link));
            let outlets = links.filter(|(_, it)| {
                matches!(it.gets, Place::Fed | Place::Spare) && self.is_outlet(it)
            });
            outlets.min_by_key(|(_, link)| link.status.outlet.len())
        };
        upstream.or_else(held).map(|(peer, _)| peer)
    }

    /// The nodes from a producer to this one along its way up, if it has that and no path.
    pub(crate) fn outlet(self) -> Vec<Peer> {
        match self.way_up() {
            _ if !self.relays || !self.path().is_empty() => Vec::new(),
            _ if self.me.producer().is_some() => vec![self.me],
            Some(peer) => {
                let Status { path, outlet, .. } = &self.peers.links[&peer].status;
                [path, outlet, &[self.me][..]].concat()
            }
            None => Vec::new(),
        }
    }

    /// A producer in a minority gets no blocks, so its followers must look elsewhere.
    fn hears_a_majority(self) -> bool {
        let links = self.peers.links.iter().filter(|(_, link)| link.has_spoken);
        let heard = links.filter(|(peer, link)| peer.producer().is_some() && !self.is_quiet(link));
        heard.count() + 1 > self.producers / 2
    }
}

/// How long a producer that has just started waits for its followers: until it knows that no blocks are
/// made, and for two of their turns to dial.
pub fn follower_wait_ms(params: &Params) -> u64 {
    (4 + 2 * u64::from(search::LONGEST_PAUSE_BEATS)) * crate::limits::heartbeat_ms(params)
}

//! The lower end of a link in the follower tree: finding an upstream and keeping spares.
//!
//! A follower asks a seed for a place. A node that is full names others, and the follower tries the
//! latest names first, which is a random walk down the tree. It then keeps places as a spare with
//! a few nodes that do not depend on its upstream, so that replacing that takes one round trip. Each
//! node's status carries its path from a producer, and nobody takes an upstream whose path runs
//! through itself.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::Replica;
use super::starvation::Starvation;
use crate::limits::{MAX_DEPTH, blocks_in, heartbeat_ms};
use crate::peers::Link;
use crate::{Action, Endpoint, Message, Peer, Place};

/// When a fifth of the followers vanish, one orphan in 3,000 has lost this many spares as well.
const SPARES: usize = 5;
/// A follower that loses a spare and has enough others looks for the next after between one and two
/// times this many heartbeats, which leaves the network to those who have lost their upstream.
const CALM_BEATS: u64 = 12;
const ENOUGH_SPARES: usize = 2;
/// The most endpoints that are remembered for trying.
const MAX_LEADS: usize = 64;
/// A follower with fewer seeds than this makes up the number from its upstream's referrals.
const LEAST_SEEDS: usize = 4;
/// The next lead is tried when a dial or a request for a place has taken this long.
const PATIENCE_MS: u64 = 1_000;
/// The search for a spare slows down to this pace while it fails, and to the second for the
/// first so many attempts of a follower that has not enough.
const SLOWEST_SEARCH_MS: u64 = 30_000;
const SLOWEST_NEEDY_SEARCH_MS: u64 = 1_000;
const NEEDY_FAILURES: u32 = 64;
/// Without an upstream, the follower pauses after this many refusals in a row.
const REFUSALS_PER_PAUSE: u32 = 16;
/// After this many attempts in a row that met no node with blocks, the chain itself has probably
/// stopped, and handshakes would only burden producers that are trying to recover. The pause then
/// doubles with each attempt, up to so many heartbeats.
const HASTY_DEAD_ENDS: u32 = 8;
const LONGEST_PAUSE_BEATS: u32 = 8;
/// An upstream that kept a follower waiting now has the likeliest free place, so it is passed over
/// for this long. It may be blameless, and the only node there is.
const AVOIDED_BEATS: u64 = 4;

#[derive(Default)]
pub(super) struct Follower {
    /// Endpoints to try, the most promising first.
    leads: VecDeque<Endpoint>,
    /// What the last upstreams named, without which a follower would die with its only seed.
    more_seeds: Vec<Endpoint>,
    /// The attempt that is under way, and when it is given up.
    attempt: Option<(Attempt, u64)>,
    /// When the next attempt may start, and how many have failed since the last success.
    next_ms: u64,
    failures: u32,
    /// How many attempts have failed since blocks reached this node or one that it met.
    dead_ends: u32,
    /// How many spares it had at the last look.
    spares: usize,
    /// Since when the upstream has been cut off, or has lagged behind a spare.
    faltering_ms: Option<u64>,
    pub(super) starvation: Starvation,
    /// Whether the upstream has sent the certificates that it held when it took this node on.
    pub(super) up_to_date: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Attempt {
    Dialling(Endpoint),
    Asking(Peer, Place),
}

impl Follower {
    pub(super) fn is_asking(&self, peer: Peer) -> bool {
        matches!(self.attempt, Some((Attempt::Asking(asked, _), _)) if asked == peer)
    }

    /// The feed can overtake the answer that grants it, since they use different lanes.
    pub(super) fn awaits_feed_from(&self, peer: Peer) -> bool {
        matches!(self.attempt, Some((Attempt::Asking(asked, Place::Fed), _)) if asked == peer)
    }

    pub(super) fn forget(&mut self, peer: Peer) {
        if self.is_asking(peer) {
            self.attempt = None;
            self.failures += 1;
        }
    }
}

impl Replica {
    pub(super) fn is_quiet(&self, link: &Link) -> bool {
        link.is_quiet(&self.params, self.uptime_ms)
    }

    /// Whether blocks reach a peer from a producer by a way that does not depend on this node.
    fn can_feed(&self, link: &Link) -> bool {
        let path = &link.status.path;
        (1..MAX_DEPTH).contains(&path.len()) && !path.contains(&self.me) && !self.is_quiet(link)
    }

    /// Whether a peer claims blocks that this node should have heard of by now.
    fn is_ahead(&self, link: &Link) -> bool {
        let known = self.target().map_or(0, |target| target.height.0);
        link.status.confirmed.0 > known + blocks_in(&self.params, 1_000, 1)
    }

    /// Whether blocks reach this follower.
    pub(super) fn is_rooted(&self) -> bool {
        self.peers.upstream().is_some_and(|(_, link)| self.can_feed(link))
    }

    /// Whether a peer would be cut off by whatever cuts this node off from its upstream.
    fn shares_fate(&self, link: &Link) -> bool {
        let path = &link.status.path;
        let through_upstream = |(upstream, _)| path.contains(&upstream);
        // Everybody depends on a lone producer.
        let lone = |(upstream, _): &(Peer, _)| {
            self.verifier.committee.size() == 1 && upstream.producer().is_some()
        };
        path.contains(&self.me)
            || self.peers.upstream().filter(|it| !lone(it)).is_some_and(through_upstream)
    }

    pub(super) fn follow(&mut self) {
        if self.producer.is_some() {
            return;
        }
        self.watch_upstream();
        let useless = |link: &Link| self.is_quiet(link) || self.shares_fate(link);
        for spare in self.peers.matching(|_, link| link.gets == Place::Spare && useless(link)) {
            self.leave(spare);
        }
        let spares = self.peers.matching(|_, link| link.gets == Place::Spare);
        let before = std::mem::replace(&mut self.follower.spares, spares.len());
        if spares.len() < before && self.peers.upstream().is_some() {
            let beats = if spares.len() >= ENOUGH_SPARES { CALM_BEATS } else { 1 };
            let calm_ms = beats * heartbeat_ms(&self.params);
            self.follower.failures = 0;
            self.follower.next_ms = self.uptime_ms + self.random.random_range(calm_ms..2 * calm_ms);
        }
        let fit = spares.iter().filter(|spare| self.can_feed(&self.peers.links[spare]));
        // A spare whose claim made this node leave its upstream must now make the claim good.
        let rank = |link: &Link| (!self.is_ahead(link), link.status.path.len());
        let fittest = fit.min_by_key(|spare| rank(&self.peers.links[spare]));
        let rescue = fittest.filter(|_| self.peers.upstream().is_none());
        if let Some((attempt, until_ms)) = &self.follower.attempt {
            let overtaken = rescue.is_some() && !matches!(attempt, Attempt::Asking(_, Place::Fed));
            if !overtaken && !self.reached(*until_ms) {
                return;
            }
            if let Some((Attempt::Asking(peer, _), _)) = self.follower.attempt.take() {
                self.leave(peer);
            }
            self.failed();
        }
        match rescue.filter(|spare| self.peers.links.contains_key(spare)) {
            Some(&spare) => self.ask_for_place(spare),
            None if self.wants_place() => self.try_next_lead(),
            None => {}
        }
    }

    fn wants_place(&self) -> bool {
        self.peers.upstream().is_none() || self.follower.spares < SPARES
    }

    /// Leaves an upstream that is silent, cut off or keeping something back.
    fn watch_upstream(&mut self) {
        let starved = self.is_starved();
        let Some((upstream, link)) = self.peers.upstream() else {
            // The pause between searches for a spare must not delay the search for an upstream.
            let soon_ms = self.uptime_ms + heartbeat_ms(&self.params).max(self.dead_end_pause_ms());
            self.follower.next_ms = self.follower.next_ms.min(soon_ms);
            return self.follower.faltering_ms = None;
        };
        let (quiet, rooted) = (self.is_quiet(link), self.can_feed(link));
        let quiet_ms = link.quiet_ms(&self.params);
        let mut spares = self.peers.links.values().filter(|link| link.gets == Place::Spare);
        let lagging = spares.any(|spare| self.is_ahead(spare) && self.can_feed(spare));
        self.reached(quiet_ms);
        if rooted && !lagging && !starved {
            return self.follower.faltering_ms = None;
        }
        // An upstream that has lost its own usually has another within one round trip.
        let since_ms = *self.follower.faltering_ms.get_or_insert(self.uptime_ms);
        if quiet || self.reached(since_ms + heartbeat_ms(&self.params)) {
            tracing::info!(%upstream, quiet, lagging, starved, "leaving the upstream");
            self.leave(upstream);
            if starved {
                self.follower.starvation = Starvation::default();
                let until_ms = self.uptime_ms + AVOIDED_BEATS * heartbeat_ms(&self.params);
                self.peers.shunned.insert(upstream, until_ms);
            }
            (self.follower.next_ms, self.follower.failures) = (self.uptime_ms, 0);
        }
    }

    fn leave(&mut self, peer: Peer) {
        let Some(link) = self.peers.links.get_mut(&peer) else { return };
        link.gets = Place::None;
        match link.gives {
            Place::None => self.disconnect(peer, "it has no place to give that this node needs"),
            Place::Spare | Place::Fed => self.send(vec![peer], &Message::Join(Place::None)),
        }
    }

    fn try_next_lead(&mut self) {
        if !self.reached(self.follower.next_ms) {
            return;
        }
        if self.follower.leads.is_empty() {
            self.follower.leads = self.seeds().into();
        }
        let used = self.peers.endpoints(|_, link| link.gets != Place::None);
        self.follower.leads.retain(|lead| !used.contains(lead));
        let Some(endpoint) = self.follower.leads.pop_front() else { return self.failed() };
        self.act(Action::Dial(endpoint.clone()));
        self.begin_attempt(Attempt::Dialling(endpoint));
    }

    /// Where a search starts. What an upstream named comes first once that upstream is gone, since a
    /// seed may be the very node that was left.
    fn seeds(&mut self) -> Vec<Endpoint> {
        let mut seeds = self.config.seeds.clone();
        seeds.shuffle(&mut self.random);
        let more = self.follower.more_seeds.clone();
        if self.peers.upstream().is_some() { [seeds, more] } else { [more, seeds] }.concat()
    }

    fn add_seeds(&mut self, referrals: &[Endpoint]) {
        let lacking = LEAST_SEEDS.saturating_sub(self.config.seeds.len());
        let older = std::mem::take(&mut self.follower.more_seeds);
        let more = &mut self.follower.more_seeds;
        for endpoint in referrals.iter().chain(&older) {
            let known = self.config.seeds.contains(endpoint) || more.contains(endpoint);
            if !known && more.len() < lacking && Some(endpoint) != self.config.advertise.as_ref() {
                more.push(endpoint.clone());
            }
        }
    }

    fn begin_attempt(&mut self, attempt: Attempt) {
        // On a slow network a fixed limit would fail every attempt.
        let until_ms =
            self.uptime_ms + PATIENCE_MS * u64::from(1 + self.follower.failures.min(16) / 4);
        self.follower.attempt = Some((attempt, until_ms));
        self.reached(until_ms);
    }

    fn ask_for_place(&mut self, peer: Peer) {
        let place = if self.peers.upstream().is_some() { Place::Spare } else { Place::Fed };
        self.follower.up_to_date &= place == Place::Spare;
        self.send(vec![peer], &Message::Join(place));
        self.begin_attempt(Attempt::Asking(peer, place));
    }

    /// A dial has reached `peer`, or nobody. One that ends after its time is as good as any.
    pub(super) fn dial_ended(&mut self, endpoint: &Endpoint, peer: Option<Peer>) {
        let ended = |(attempt, _): &mut (Attempt, u64)| matches!(attempt, Attempt::Dialling(it) if it == endpoint);
        let awaited = self.follower.attempt.take_if(ended).is_some();
        if matches!(self.follower.attempt, Some((Attempt::Asking(..), _))) || !self.wants_place() {
            return;
        }
        let unused =
            |peer: &Peer| self.peers.links.get(peer).is_some_and(|it| it.gets == Place::None);
        match peer.filter(|peer| unused(peer) && !self.peers.shunned.contains_key(peer)) {
            Some(peer) => self.ask_for_place(peer),
            None if awaited => self.failed(),
            None => {}
        }
    }

    pub(super) fn placed(&mut self, peer: Peer, place: Place, referrals: Vec<Endpoint>) {
        let asked = self
            .follower
            .attempt
            .take_if(|(it, _)| matches!(it, Attempt::Asking(by, _) if *by == peer));
        let withdrawn = place == Place::None && self.peers.links[&peer].gets != Place::None;
        if asked.is_none() && !withdrawn {
            return;
        }
        let granted = asked.is_some_and(|(attempt, _)| attempt == Attempt::Asking(peer, place));
        if self.can_feed(&self.peers.links[&peer]) {
            self.follower.dead_ends = 0;
        }
        if granted && place == Place::Fed {
            self.add_seeds(&referrals);
        }
        let dependent = self.shares_fate(&self.peers.links[&peer]);
        // Those whom a node feeds share its fate, so they make poor spares beside it.
        let related = self.peers.upstream().is_some() && dependent || granted;
        for endpoint in referrals.into_iter().filter(|_| !related) {
            self.follower.leads.retain(|lead| *lead != endpoint);
            if Some(&endpoint) != self.config.advertise.as_ref() {
                self.follower.leads.push_front(endpoint);
            }
        }
        self.follower.leads.truncate(MAX_LEADS);
        if granted && !(place == Place::Spare && dependent) {
            self.peers.links.entry(peer).and_modify(|link| link.gets = place);
            (self.follower.next_ms, self.follower.failures) = (self.uptime_ms, 0);
        } else {
            self.leave(peer);
            self.failed();
        }
    }

    fn dead_end_pause_ms(&self) -> u64 {
        let Some(excess) = self.follower.dead_ends.checked_sub(HASTY_DEAD_ENDS) else { return 0 };
        heartbeat_ms(&self.params) << excess.min(LONGEST_PAUSE_BEATS.ilog2())
    }

    /// Sets the time of the next attempt, with jitter so that many followers do not move in step.
    fn failed(&mut self) {
        self.follower.failures = self.follower.failures.saturating_add(1);
        self.follower.dead_ends =
            if self.is_rooted() { 0 } else { self.follower.dead_ends.saturating_add(1) };
        let (failures, beat_ms) = (self.follower.failures, heartbeat_ms(&self.params));
        let pause_ms = if self.peers.upstream().is_some() {
            // Where there are too few places, those without one must not go on asking so often.
            let needy = self.follower.spares < ENOUGH_SPARES && failures < NEEDY_FAILURES;
            let slowest_ms = if needy { SLOWEST_NEEDY_SEARCH_MS } else { SLOWEST_SEARCH_MS };
            (beat_ms << (failures / 4).min(8)).min(slowest_ms)
        } else if self.follower.leads.is_empty() || failures.is_multiple_of(REFUSALS_PER_PAUSE) {
            // Referrals can go round in a circle of full nodes, so the seeds get another turn.
            let seeds = self.seeds();
            self.follower.leads.extend(seeds);
            self.follower.leads.truncate(MAX_LEADS);
            beat_ms
        } else {
            0
        };
        let pause_ms = pause_ms.max(self.dead_end_pause_ms());
        self.follower.next_ms = self.uptime_ms + self.random.random_range(pause_ms / 2..=pause_ms);
    }
}

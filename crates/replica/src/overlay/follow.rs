//! The lower end of a link in the follower tree: finding an upstream and keeping spares.
//!
//! A follower keeps places as a spare with a few nodes that do not depend on its upstream, so that
//! replacing that takes one round trip. Each node's status carries its path from a producer, and
//! nobody takes an upstream whose path runs through itself.
//!
//! It makes one attempt at a time: it rests, dials a lead, asks it for a place, and rests again. Only
//! when it has long had no upstream does it dial all its seeds in each turn. With
//! no upstream, a spare that can feed it is asked at once, whatever else is under way. With
//! one, it may move to a better spare, and leaves the old upstream only when the new one has agreed.
//!
//! Its transactions do not wait for an upstream. In a halt it stays a spare of a node that is linked to
//! a producer, and where every node is full it *visits* one, to have them kept.

use std::collections::BTreeSet;

use marrowgate_types::{Block, BlockRef, Round};
use rand::RngExt;

use super::search::{Backoff, Leads, Need};
use super::watch::Watch;
use super::{Around, Feed, Tending, Waiting, choice};
use crate::limits::heartbeat_ms;
use crate::peers::Link;
use crate::{Action, Endpoint, Message, Peer, Place};

/// When a fifth of the followers vanish, one orphan in 3,000 has lost this many spares as well.
const SPARES: usize = 5;
const ENOUGH_SPARES: usize = 2;
/// A follower that loses a spare and has enough others looks for the next after between one and two
/// times this many heartbeats, which leaves the network to those who have lost their upstream.
const CALM_BEATS: u64 = 12;
/// A follower moves after between one and this many heartbeats, so that others' moves show first.
const MOVE_BEATS: u64 = 4;
/// A spare that has not answered in two of its round trips and this long is given up, if there is another.
const ANSWER_MS: u64 = 200;
/// On its upstream's word a follower runs this many children of a certified block, and only of rounds
/// this near. So a liar wastes little of its time or its disk.
const MAX_PROPOSALS: u8 = 2;
const NEAR_ROUNDS: u64 = 64;
/// A follower that meets only full nodes for this long has no place.
pub(super) const PLACELESS_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Follower {
    state: State,
    /// When the rest ends, or the attempt is given up.
    until_ms: u64,
    asked_ms: u64,
    /// When to move, if a spare is still the better upstream then.
    move_ms: Option<u64>,
    backoff: Backoff,
    leads: Leads,
    /// The seeds that it reached while it was asking another, and has yet to ask.
    unasked: BTreeSet<Peer>,
    watch: Watch,
    /// What it lacked, and how many spares it had, at the last look.
    need: Need,
    spares: usize,
    /// While it has no upstream, when a node that has blocks first refused it, and when one last did.
    refused_ms: Option<(u64, u64)>,
    /// The round of the last parent whose proposed children it has run, and their number.
    proposals: (Round, u8),
    /// Whether the upstream has sent the certificates that it held when it took this node on.
    pub(crate) up_to_date: bool,
    /// Whether it has acknowledged transactions that no other node is known to keep.
    has_unkept: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Resting,
    Dialling(Endpoint),
    Asking(Peer, Place),
}

impl Follower {
    pub(crate) fn is_asking(&self, peer: Peer) -> bool {
        matches!(self.state, State::Asking(asked, _) if asked == peer)
    }

    pub(crate) fn lacks_place(&self, uptime_ms: u64) -> bool {
        self.refused_ms.is_some_and(|(first, last)| {
            first + PLACELESS_MS <= last && uptime_ms < last + PLACELESS_MS
        })
    }

    pub(crate) fn take_leads(&mut self, around: &Around<'_>, leads: &[Endpoint]) {
        self.leads.add_seeds(around, leads);
    }

    /// The feed can overtake the answer that grants it, since they use different lanes.
    pub(crate) fn awaits_feed_from(&self, peer: Peer) -> bool {
        self.state == State::Asking(peer, Place::Fed)
    }

    /// Whether to run a proposed block, given the last `certified` one.
    pub(crate) fn may_run(&mut self, block: &Block, certified: BlockRef) -> bool {
        let count = if self.proposals.0 == certified.round { self.proposals.1 } else { 0 };
        let follows = (block.parent, block.height) == (certified.hash, certified.height.next());
        let last = certified.round.0.max(Round::first_of(block.round.epoch()).0.saturating_sub(1));
        let is_near = (1..=NEAR_ROUNDS).contains(&block.round.0.saturating_sub(last));
        let may_run = follows && is_near && count < MAX_PROPOSALS;
        self.proposals = (certified.round, count + u8::from(may_run));
        may_run
    }

    /// Does what is due.
    pub(crate) fn pass(&mut self, around: &mut Around<'_>, feed: &Feed, waiting: Waiting) {
        self.has_unkept = waiting.has_unkept;
        match self.watch.upstream_to_leave(around, waiting) {
            Some(upstream) if around.position().is_outlet(&around.peers.links[&upstream]) => {
                Self::keep_as_spare(around, upstream);
            }
            Some(upstream) => self.leave(around, upstream),
            None => {}
        }
        let is_done = !self.has_unkept || around.peers.upstream().is_some();
        for host in around.peers.matching(|_, link| link.gets == Place::Visit && is_done) {
            self.leave(around, host);
        }
        let position = around.position();
        let useless = |link: &Link| position.is_quiet(link) || position.shares_fate(link);
        for spare in around.peers.matching(|_, link| link.gets == Place::Spare && useless(link)) {
            self.leave(around, spare);
        }
        self.take_stock(around);
        let rescue = choice::rescuer(around, |peer| !self.is_asking(peer));
        let is_over = match self.state {
            State::Resting => false,
            State::Asking(peer, _) if !around.peers.links.contains_key(&peer) => true,
            State::Asking(peer, Place::Fed) => {
                let known_ms = around.peers.links[&peer].round_trip_ms.filter(|_| rescue.is_some());
                let overdue_ms = known_ms.map_or(u64::MAX, |ms| self.asked_ms + 2 * ms + ANSWER_MS);
                around.io.reached(self.until_ms.min(overdue_ms))
            }
            _ => rescue.is_some() || around.io.reached(self.until_ms),
        };
        if is_over {
            if let State::Asking(peer, _) = self.state {
                self.leave(around, peer);
            }
            self.fail(around);
        }
        if self.state != State::Resting {
            return;
        }
        if let Some(spare) =
            rescue.or_else(|| self.move_due(around)).or_else(|| self.next_unasked(around))
        {
            self.ask(around, feed, spare, Place::Fed);
        } else if self.need != Need::Nothing && around.io.reached(self.until_ms) {
            if self.backoff.suspects_halt() && self.need == Need::Upstream {
                let is_stranded = self.has_unkept && around.position().way_up().is_none();
                let leads = self.leads.sweep(around, is_stranded);
                leads.into_iter().for_each(|it| around.io.act(Action::Dial(it)));
                return self.fail(around);
            }
            match self.leads.next(around) {
                Some(endpoint) => {
                    around.io.act(Action::Dial(endpoint.clone()));
                    self.enter(around, State::Dialling(endpoint), self.backoff.patience_ms());
                }
                None => self.fail(around),
            }
        }
    }

    /// Notes what it lacks now. A new lack starts a new search.
    fn take_stock(&mut self, around: &mut Around<'_>) {
        let spares = around.peers.matching(|_, link| link.gets == Place::Spare).len();
        let need = match spares {
            _ if around.peers.upstream().is_none() => Need::Upstream,
            ..ENOUGH_SPARES => Need::Spares,
            ENOUGH_SPARES..SPARES => Need::MoreSpares,
            _ => Need::Nothing,
        };
        let lost_spare = spares < std::mem::replace(&mut self.spares, spares);
        let beats = match (std::mem::replace(&mut self.need, need), need) {
            (Need::Upstream, Need::Upstream) => return,
            (_, Need::Upstream) => 0,
            (_, Need::Spares) if lost_spare => 1,
            (_, _) if lost_spare => CALM_BEATS,
            _ => return,
        };
        self.backoff = Backoff::default();
        if self.state == State::Resting {
            let calm_ms = beats * heartbeat_ms(around.io.params);
            let rest_ms = around.random.random_range(calm_ms..=2 * calm_ms);
            self.enter(around, State::Resting, rest_ms);
        }
    }

    /// A seed that was not the first to answer, and has blocks or the only way up. A nearer one with
    /// neither must not take every turn.
    fn next_unasked(&mut self, around: &Around<'_>) -> Option<Peer> {
        let links = &around.peers.links;
        self.unasked.retain(|peer| {
            let unused = links.get(peer).is_some_and(|link| link.gets == Place::None);
            self.need == Need::Upstream && unused && !around.peers.shunned.contains_key(peer)
        });
        let position = around.position();
        let is_of_use = |link| {
            position.can_feed(link) || position.way_up().is_none() && position.is_outlet(link)
        };
        let peer = *self.unasked.iter().find(|peer| is_of_use(&links[peer]))?;
        self.unasked.take(&peer)
    }

    fn move_due(&mut self, around: &mut Around<'_>) -> Option<Peer> {
        let better = choice::improvement(around);
        let (now_ms, beat_ms) = (around.io.uptime_ms, heartbeat_ms(around.io.params));
        let draw = || now_ms + around.random.random_range(beat_ms..=MOVE_BEATS * beat_ms);
        self.move_ms = better.map(|_| self.move_ms.unwrap_or_else(draw));
        self.move_ms.take_if(|at_ms| around.io.reached(*at_ms)).and(better)
    }

    fn enter(&mut self, around: &mut Around<'_>, state: State, for_ms: u64) {
        (self.state, self.until_ms) = (state, around.io.uptime_ms + for_ms);
        around.io.reached(self.until_ms.max(around.io.uptime_ms + 1));
    }

    fn ask(&mut self, around: &mut Around<'_>, feed: &Feed, peer: Peer, place: Place) {
        let moves = place == Place::Fed && around.peers.upstream().is_some();
        self.up_to_date &= place != Place::Fed || moves;
        if place == Place::Fed && around.ready {
            around.io.send(vec![peer], &Message::Tending(Tending::Holds(feed.holds())));
        }
        let request = if moves { Message::Tending(Tending::Move) } else { Message::Join(place) };
        around.io.send(vec![peer], &request);
        self.asked_ms = around.io.uptime_ms;
        self.enter(around, State::Asking(peer, place), self.backoff.patience_ms());
    }

    /// Takes the place that was asked for. An upstream that it replaces becomes a spare.
    fn take(&mut self, around: &mut Around<'_>, peer: Peer, place: Place) {
        if let Some((old, _)) = around.peers.upstream().filter(|_| place == Place::Fed) {
            tracing::info!(from = %old, to = %peer, "moving to a better upstream");
            Self::keep_as_spare(around, old);
        }
        let took_ms = around.io.uptime_ms - self.asked_ms;
        around.peers.links.entry(peer).and_modify(|link| {
            link.gets = place;
            link.round_trip_ms = Some(link.round_trip_ms.map_or(took_ms, |ms| ms.min(took_ms)));
        });
        self.enter(around, State::Resting, 0);
    }

    fn keep_as_spare(around: &mut Around<'_>, peer: Peer) {
        around.peers.links.entry(peer).and_modify(|link| link.gets = Place::Spare);
        around.io.send(vec![peer], &Message::Join(Place::Spare));
    }

    fn fail(&mut self, around: &mut Around<'_>) {
        let walked = self.need == Need::Upstream && self.leads.step(around);
        let least_ms = if walked { heartbeat_ms(around.io.params) } else { 0 };
        let pause_ms = self.backoff.fail(around, self.need, least_ms);
        self.enter(around, State::Resting, pause_ms);
    }

    fn leave(&mut self, around: &mut Around<'_>, peer: Peer) {
        let Some(link) = around.peers.links.get_mut(&peer) else { return };
        link.gets = Place::None;
        // In a halt, a peer that is ahead may have handovers to show, and a producer that is behind may fetch.
        let theirs = link.status.confirmed;
        let is_of_use = link.status.path.is_empty()
            && (theirs > around.known || theirs < around.known && peer.producer().is_some());
        if link.gives == Place::None && !is_of_use {
            around.disconnect(peer, "it has no place to give that this node needs");
        } else {
            around.io.send(vec![peer], &Message::Join(Place::None));
        }
    }

    /// A dial has reached `peer`, or nobody. One that ends after its time is as good as any.
    pub(crate) fn dial_ended(
        &mut self,
        around: &mut Around<'_>,
        feed: &Feed,
        endpoint: &Endpoint,
        peer: Option<Peer>,
    ) {
        let awaited = matches!(&self.state, State::Dialling(dialled) if dialled == endpoint);
        let wanted = !matches!(self.state, State::Asking(..)) && self.need != Need::Nothing;
        if !wanted && self.need == Need::Upstream && self.backoff.suspects_halt() {
            self.unasked.extend(peer.filter(|&peer| !self.is_asking(peer)));
        }
        let usable = |peer: &Peer| {
            let unused = around.peers.links.get(peer).is_some_and(|it| it.gets == Place::None);
            wanted && unused && !around.peers.shunned.contains_key(peer)
        };
        match peer.filter(usable) {
            Some(peer) if around.peers.upstream().is_some() => {
                self.ask(around, feed, peer, Place::Spare)
            }
            Some(peer) => self.ask(around, feed, peer, Place::Fed),
            None if awaited => self.fail(around),
            None => {}
        }
    }

    /// Takes the answer to a request for a place, or notice that a place is withdrawn.
    pub(crate) fn placed(
        &mut self,
        around: &mut Around<'_>,
        feed: &Feed,
        peer: Peer,
        place: Place,
        referrals: Vec<Endpoint>,
    ) {
        let (position, link) = (around.position(), &around.peers.links[&peer]);
        let (asked, granted) = (self.is_asking(peer), self.state == State::Asking(peer, place));
        if !asked && (place != Place::None || link.gets == Place::None) {
            return;
        }
        let (has_blocks, dependent) = (position.can_feed(link), position.shares_fate(link));
        // In a halt, the outlet that it has may have missed the last blocks.
        let has_more = |(&other, held): (&Peer, &Link)| {
            other == peer
                || held.gets == Place::None
                || held.status.confirmed < link.status.confirmed
        };
        let is_best_outlet = position.is_outlet(link)
            && (position.way_up().is_none() || around.peers.links.iter().all(has_more));
        let was_refused_feed = self.awaits_feed_from(peer) && place == Place::None;
        if granted && place == Place::Visit {
            around.peers.links.entry(peer).and_modify(|link| link.gets = place);
            return self.fail(around);
        }
        if !granted && place == Place::Spare && link.gets == Place::Spare {
            // It cannot feed this node now, and is a spare as before.
            around
                .peers
                .links
                .entry(peer)
                .and_modify(|it| it.failed_ms = Some(around.io.uptime_ms));
            return self.fail(around);
        }
        if granted && place == Place::Fed {
            self.leads.add_seeds(around, &referrals);
        }
        // Those whom a node feeds share its fate, so they make poor spares beside it.
        if !granted && (!dependent || around.peers.upstream().is_none()) {
            self.leads.refer(around, referrals);
        }
        let taken = granted && (place != Place::Spare || !dependent);
        // A full node that has blocks is a step of the walk, and no sign of trouble.
        if taken || has_blocks && self.need == Need::Upstream {
            self.backoff = Backoff::default();
        }
        let now_ms = around.io.uptime_ms;
        if taken {
            self.refused_ms = None;
        } else if has_blocks && self.need == Need::Upstream {
            self.refused_ms = Some((self.refused_ms.map_or(now_ms, |(first, _)| first), now_ms));
        }
        if taken {
            return self.take(around, peer, place);
        }
        let is_visiting = around.peers.links.values().any(|link| link.gets == Place::Visit);
        if was_refused_feed
            && has_blocks
            && self.has_unkept
            && self.lacks_place(now_ms)
            && !is_visiting
        {
            return self.ask(around, feed, peer, Place::Visit);
        }
        if place == Place::Spare && is_best_outlet {
            around.peers.links.entry(peer).and_modify(|link| link.gets = place);
        } else {
            self.leave(around, peer);
        }
        if asked {
            self.fail(around);
        }
    }
}

//! Exchanging pulses: whom a node tells what and when, and what it concludes.

use marrowgate_types::{Params, Round};

use super::{Dates, Trail, Witnesses};
use crate::io::Io;
use crate::limits::heartbeat_ms;
use crate::peers::Peers;
use crate::{Action, AsOf, Message, Moment, Now, Peer, Place, Pulse, Update, window_ms};
use marrowgate_wire::{Reach, Word};

/// A producer's followers get newer word at most this often, and pass it on at once.
const FEED_GAP_MS: u64 = 250;
/// A smaller gain in freshness is not worth a new view.
const PUBLISH_GAP_MS: u64 = 50;

/// What the pulses need to know of the rest of the node.
pub(crate) struct Around<'a> {
    pub(crate) io: Io<'a>,
    /// This node's own clocks.
    pub(crate) now: Now,
    pub(crate) peers: &'a Peers,
    /// The blocks that this node has run.
    pub(crate) ours: Reach,
    /// The blocks that it knows of, run or not.
    pub(crate) known: Reach,
    /// The last rounds in which it has voted to confirm and to finalize.
    pub(crate) voted: Reach,
    pub(crate) ready: bool,
    /// Whether it may have forgotten blocks that it helped to confirm.
    pub(crate) has_old_disk: bool,
    pub(crate) doubts_time: bool,
}

impl Around<'_> {
    /// Whether this node exchanges pulses with the peer at every heartbeat.
    fn is_partner(&self, peer: Peer) -> bool {
        match self.io.me {
            Peer::Producer(_) => peer.producer().is_some(),
            Peer::Follower(_) => {
                self.peers.links.get(&peer).is_some_and(|it| it.gets == Place::Fed)
            }
        }
    }

    /// A majority of the latest committee meets every majority of the one before it. But one with a
    /// leaver in it may miss those who go on.
    fn stays(&self, peer: Peer) -> bool {
        peer.producer().is_some_and(|id| self.io.committee.has(id))
    }

    /// Whether this node takes the peer's word.
    fn is_witness(&self, peer: Peer) -> bool {
        if self.io.is_producer() { self.stays(peer) } else { self.is_partner(peer) }
    }

    fn witnesses_needed(&self) -> usize {
        let own = usize::from(self.stays(self.io.me) && !self.has_old_disk);
        self.io.me.producer().map_or(1, |_| self.io.committee.majority() - own)
    }
}

/// A node's part in the exchange.
#[derive(Default)]
pub(crate) struct Pulses {
    witnesses: Witnesses,
    pub(crate) as_of: AsOf,
    /// The same for final blocks, of which a node may have seen only votes.
    pub(crate) final_as_of: AsOf,
    /// To confirm, and to finalize.
    own_votes: [Trail; 2],
    /// Both dates as the last view had them.
    published: [Option<Moment>; 2],
    /// The date up to which enough peers have given their word, reached or not.
    heard: Option<Moment>,
    /// The uptime at which that last moved on.
    pub(crate) heard_ms: u64,
    /// How far the chain had come when the witnesses were last counted, if none has spoken since.
    counted: Option<Reach>,
    /// When peers and the upstream are next told.
    next_ms: u64,
    /// Whether there is newer word for followers, and when they may next be told.
    has_news: bool,
    next_feed_ms: u64,
}

impl Pulses {
    /// Whether this node lacks nothing that is more than a few slots old.
    pub(crate) fn is_fresh(&self, params: &Params, now: Moment) -> bool {
        self.as_of.age_ms(now).is_some_and(|age_ms| age_ms <= window_ms(params))
    }

    /// Whether it has recent word of the chain, though perhaps of blocks that it lacks.
    pub(crate) fn has_word(&self, params: &Params, now: Moment) -> bool {
        self.heard.is_some_and(|at| now.ms_since(at) <= window_ms(params))
    }

    /// Whether it has been running for a few slots with no word. One that has just started or woken
    /// has not had the time to hear.
    pub(crate) fn hears_nothing(&self, params: &Params, uptime_ms: u64) -> bool {
        uptime_ms - self.heard_ms >= window_ms(params)
    }

    /// Has everyone told in the next pass.
    pub(crate) fn hurry(&mut self) {
        (self.next_ms, self.has_news) = (0, true);
    }

    /// The same for all but the followers that this node feeds.
    pub(crate) fn hurry_peers(&mut self) {
        self.next_ms = 0;
    }

    /// Forgets the words that no longer count now that seats have changed hands. A leaver would
    /// otherwise take one producer's word, which speaks for that one alone, for an upstream's.
    pub(crate) fn reseat(&mut self, around: &mut Around<'_>) {
        self.witnesses.keep_words(|peer| around.is_witness(peer));
        self.counted = None;
    }

    pub(crate) fn hear(&mut self, around: &mut Around<'_>, from: Peer, pulse: Pulse) {
        // A chain that has yet to reach this node's final block may be another, begun from old disks.
        // So may that of an upstream which has shown no block as late as this follower's confirmed one.
        let fed = around.peers.links.get(&from).map_or(Round::ZERO, |link| link.fed_round);
        let is_level = pulse.word.is_some_and(|Word { reach, .. }| {
            reach.confirmed >= around.ours.finalized
                && (around.io.is_producer() || reach.confirmed.max(fed) >= around.ours.confirmed)
        });
        let (counts, io) = (around.is_witness(from) && is_level, &around.io);
        self.counted = None;
        if self.witnesses.hear(from, pulse, counts, around.now.steady, io.uptime_ms) {
            self.tell(around, vec![from]);
        }
    }

    pub(crate) fn pass(&mut self, around: &mut Around<'_>) {
        self.count_witnesses(around);
        let (uptime_ms, peers) = (around.io.uptime_ms, around.peers);
        if around.io.reached(self.next_ms) {
            self.next_ms = uptime_ms + heartbeat_ms(around.io.params);
            around.io.reached(self.next_ms);
            self.witnesses.retain(|peer| peers.links.contains_key(peer));
            self.tell(around, peers.matching(|peer, _| around.is_partner(peer)));
        }
        if self.has_news && around.io.reached(self.next_feed_ms) {
            let gap_ms = around.io.me.producer().map_or(0, |_| FEED_GAP_MS);
            (self.has_news, self.next_feed_ms) = (false, uptime_ms + gap_ms);
            self.tell(around, peers.downstream());
        }
    }

    fn count_witnesses(&mut self, around: &mut Around<'_>) {
        let (needed, now) = (around.witnesses_needed(), around.now.steady);
        let dates = if needed == 0 {
            // The only producer has its own word at every moment, and wakes to renew its date.
            around.io.reached(around.io.uptime_ms + PUBLISH_GAP_MS);
            Dates { heard: Some(now), reached: Some(now), finality: Some(now) }
        } else if self.counted.replace(around.ours) == Some(around.ours) {
            return;
        } else {
            self.witnesses.dates(around.ours, needed)
        };
        let is_producer = around.io.is_producer();
        if dates.heard > self.heard {
            let worth_telling = self.heard.map(|last| last.after_ms(PUBLISH_GAP_MS));
            self.has_news |= !is_producer && dates.heard >= worth_telling;
            self.heard = dates.heard;
            if self.has_word(around.io.params, now) {
                self.heard_ms = around.io.uptime_ms;
            }
        }
        let votes = [Reach { finalized: Round::ZERO, ..around.voted }, around.voted];
        let mut dates = [dates.reached, dates.finality];
        for ((own, vote), date) in self.own_votes.iter_mut().zip(votes).zip(&mut dates) {
            own.add(now, vote);
            own.advance(around.ours);
            *date = own.reached.min(*date);
        }
        let kept = [&mut self.as_of, &mut self.final_as_of].into_iter().zip(&mut self.published);
        let mut is_news = false;
        for ((as_of, published), date) in kept.zip(dates) {
            let earlier = if let AsOf::Time(time) = *as_of { Some(time) } else { None };
            let Some(date) = date.filter(|&it| earlier < Some(it)) else { continue };
            *as_of = AsOf::Time(date);
            if published.is_none_or(|it| date.ms_since(it) >= PUBLISH_GAP_MS) {
                (*published, is_news) = (Some(date), true);
            }
        }
        if is_news {
            self.has_news |= is_producer;
            around.io.act(Action::Publish(Update::Fresh));
        }
    }

    fn tell(&self, around: &mut Around<'_>, peers: Vec<Peer>) {
        for peer in peers {
            let word = self.word_for(around, peer).filter(|_| around.ready);
            // Producers measure each other's own clocks. A follower is told the time that they keep.
            let wall = peer.producer().map_or(around.io.now, |_| around.now.wall);
            let now = Now { wall, ..around.now };
            let pulse = self.witnesses.pulse(peer, now, around.io.uptime_ms, word);
            let pulse = Pulse { doubts_time: around.doubts_time, ..pulse };
            around.io.send(vec![peer], &Message::Pulse(pulse));
        }
    }

    /// A producer tells the others what it knows of or has voted for, run or not. It tells a follower what it
    /// has run, and the age of that. A follower passes its upstream's word on, and only without one says what it has run.
    fn word_for(&self, around: &Around<'_>, peer: Peer) -> Option<Word> {
        match (around.io.me, peer) {
            (Peer::Producer(_), Peer::Producer(_)) => {
                let (known, voted) = (around.known, around.voted);
                let reach = Reach { confirmed: known.confirmed.max(voted.confirmed), ..known };
                let finality = Some((known.finalized.max(voted.finalized), 0));
                (!around.has_old_disk).then_some(Word { reach, age_ms: 0, finality })
            }
            _ => {
                let (reach, now) = (around.ours, around.now.steady);
                let upstream = around.peers.upstream().filter(|_| !around.io.is_producer());
                if let Some(word) = upstream.and_then(|(it, _)| self.witnesses.word_of(it, now)) {
                    return Some(word);
                }
                let finality = self.final_as_of.age_ms(now).map(|age_ms| (reach.finalized, age_ms));
                Some(Word { reach, age_ms: self.as_of.age_ms(now)?, finality })
            }
        }
    }
}

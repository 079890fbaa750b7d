//! Exchanging pulses, and so knowing how [fresh](crate::freshness) this node's chain is.

use marrowgate_types::{Certificate, Timestamp};

use super::Replica;
use crate::freshness::{Reach, Witnesses, Word};
use crate::limits::heartbeat_ms;
use crate::{AsOf, Message, Peer, Place, Pulse, Update, window_ms};

/// A producer's followers get newer word at most this often, and pass it on at once.
const FEED_GAP_MS: u64 = 250;
/// A smaller gain in freshness is not worth a new view.
const PUBLISH_GAP_MS: u64 = 50;

#[derive(Default)]
pub(super) struct Pulses {
    witnesses: Witnesses,
    pub(super) as_of: AsOf,
    published: Timestamp,
    /// The date up to which enough peers have given their word, reached or not.
    heard: Option<Timestamp>,
    /// The uptime at which that last moved on.
    pub(super) heard_ms: u64,
    /// How far the chain had come when the witnesses were last counted, if none has spoken since.
    counted: Option<Reach>,
    /// When peers and the upstream are next told.
    next_ms: u64,
    /// Whether there is newer word for followers, and when they may next be told.
    has_news: bool,
    next_feed_ms: u64,
}

impl Pulses {
    /// Has everyone told in this pass.
    pub(super) fn hurry(&mut self) {
        (self.next_ms, self.has_news) = (0, true);
    }
}

impl Replica {
    pub(super) fn hear_pulse(&mut self, from: Peer, pulse: Pulse) {
        let counts = self.is_witness(from);
        self.pulses.counted = None;
        if self.pulses.witnesses.hear(from, pulse, counts, self.now, self.uptime_ms) {
            self.send_pulse(from);
        }
    }

    fn is_witness(&self, peer: Peer) -> bool {
        match self.me {
            Peer::Producer(_) => peer.producer().is_some(),
            Peer::Follower(_) => {
                self.peers.links.get(&peer).is_some_and(|it| it.gets == Place::Fed)
            }
        }
    }

    /// Whether this node lacks nothing that is more than a few slots old.
    pub(super) fn is_fresh(&self) -> bool {
        self.pulses.as_of.age_ms(self.now).is_some_and(|age| age <= window_ms(&self.params))
    }

    /// Whether this node has been running for a few slots with no word of the chain. One that has
    /// just started or woken has not had the time to hear.
    pub(super) fn hears_nothing(&self) -> bool {
        !self.is_fresh() && self.uptime_ms - self.pulses.heard_ms >= window_ms(&self.params)
    }

    /// Whether it has recent word of the chain, though perhaps of blocks that it lacks.
    pub(super) fn has_word(&self) -> bool {
        self.pulses.heard.is_some_and(|at| self.now.ms_since(at) <= window_ms(&self.params))
    }

    pub(super) fn pulse(&mut self) {
        self.count_witnesses();
        if self.reached(self.pulses.next_ms) {
            self.pulses.next_ms = self.uptime_ms + heartbeat_ms(&self.params);
            self.reached(self.pulses.next_ms);
            self.pulses.witnesses.retain(|peer| self.peers.links.contains_key(peer));
            for peer in self.peers.matching(|peer, _| self.is_witness(peer)) {
                self.send_pulse(peer);
            }
        }
        if self.pulses.has_news && self.reached(self.pulses.next_feed_ms) {
            let gap_ms = self.me.producer().map_or(0, |_| FEED_GAP_MS);
            (self.pulses.has_news, self.pulses.next_feed_ms) = (false, self.uptime_ms + gap_ms);
            self.peers.downstream().into_iter().for_each(|peer| self.send_pulse(peer));
        }
    }

    fn reach(&self) -> Reach {
        let chain = &self.tree.chain;
        Reach { confirmed: chain.confirmed().block.round, finalized: chain.finalized().block.round }
    }

    fn count_witnesses(&mut self) {
        let own = usize::from(!self.has_old_disk());
        let needed = self.me.producer().map_or(1, |_| self.verifier.committee.majority() - own);
        if needed == 0 {
            (self.pulses.as_of, self.pulses.has_news) = (AsOf::Always, true);
            return;
        }
        let (reach, now, pulses) = (self.reach(), self.now, &mut self.pulses);
        // The clock may have been set back.
        (pulses.published, pulses.heard) = (pulses.published.min(now), pulses.heard.min(Some(now)));
        let earlier = if let AsOf::Time(time) = pulses.as_of { Some(time.min(now)) } else { None };
        pulses.as_of = earlier.map_or(AsOf::Never, AsOf::Time);
        if pulses.counted.replace(reach) == Some(reach) {
            return;
        }
        let dates = pulses.witnesses.dates(reach, needed);
        if dates.heard > pulses.heard {
            pulses.heard = dates.heard;
            if self.has_word() {
                self.pulses.heard_ms = self.uptime_ms;
            }
        }
        let Some(as_of) = dates.reached.filter(|&it| earlier < Some(it) && it <= now) else {
            return;
        };
        self.pulses.as_of = AsOf::Time(as_of);
        if as_of.ms_since(self.pulses.published) >= PUBLISH_GAP_MS {
            (self.pulses.published, self.pulses.has_news) = (as_of, true);
            self.publish(Update::Fresh);
        }
    }

    fn send_pulse(&mut self, peer: Peer) {
        let word = self.word_for(peer).filter(|_| self.readiness.ready);
        let pulse = self.pulses.witnesses.pulse(peer, self.now, self.uptime_ms, word);
        self.send(vec![peer], &Message::Pulse(pulse));
    }

    /// A producer tells the others what it knows now, run or not. A follower gets what this node
    /// has run, and the age of that.
    fn word_for(&self, peer: Peer) -> Option<Word> {
        let ours = self.reach();
        if self.me.producer().is_none() || peer.producer().is_none() {
            return Some(Word { reach: ours, age_ms: self.pulses.as_of.age_ms(self.now)? });
        }
        if self.has_old_disk() {
            return None;
        }
        let round = |best: &Certificate| best.block.round;
        let finalized = self.tree.best_final.as_deref().map_or(ours.finalized, round);
        let confirmed = self.target().map_or(ours.confirmed, |target| target.round);
        let reach = Reach {
            confirmed: confirmed.max(ours.confirmed),
            finalized: finalized.max(ours.finalized),
        };
        Some(Word { reach, age_ms: 0 })
    }
}

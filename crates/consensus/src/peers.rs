//! What a producer has lately heard from each of the others.
//!
//! Every live producer votes or repeats its status within one time-out of a round's start. A *roll
//! call* marks those who did not as *silent*, all at once, until they are heard again. So finding
//! dead leaders costs no messages while the chain is healthy.

use std::sync::Arc;

use marrowgate_types::{BlockRef, Committee, ProducerId, Round};

use crate::pacing::Ms;
use crate::{Ask, Readiness, Summary};

/// The replies whose rate is limited for each peer.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Reply {
    Status,
    Proposal,
    Proofs,
    Answer,
    Anchor,
}

/// A leader whose block is late sits out two turns, and twice as many after each next late one.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Bench {
    strikes: u32,
    until: Round,
}

impl Bench {
    const MAX_STRIKES: u32 = 4;

    pub(crate) fn holds(&self, round: Round) -> bool {
        round <= self.until
    }

    pub(crate) fn strike(&mut self, round: Round, producers: usize) {
        self.strikes = (self.strikes + 1).min(Self::MAX_STRIKES);
        self.until = Round(round.0.saturating_add((producers as u64) << self.strikes));
    }

    pub(crate) fn clear(&mut self) {
        *self = Self { strikes: self.strikes.saturating_sub(1), until: Round::ZERO };
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Peer {
    pub(crate) bench: Bench,
    pub(crate) heard_at: Option<Ms>,
    pub(crate) silent: bool,
    pub(crate) readiness: Readiness,
    /// What it claims it can prove.
    pub(crate) summary: Summary,
    pub(crate) ask: Option<Ask>,
    /// The last block that it backs, in a thin committee.
    pub(crate) backs: Option<BlockRef>,
    next_reply_at: [Ms; 5],
}

impl Peer {
    pub(crate) fn can_lead(&self) -> bool {
        !self.silent && self.readiness == Readiness::Ready
    }

    pub(crate) fn can_vote(&self) -> bool {
        !self.silent && self.readiness > Readiness::Restarting
    }

    /// Whether to send `reply` now. Each kind goes out at most once in `gap`.
    pub(crate) fn may_get(&mut self, reply: Reply, now: Ms, gap: Ms) -> bool {
        let next = &mut self.next_reply_at[reply as usize];
        let due = now >= *next;
        if due {
            *next = now + gap;
        }
        due
    }
}

/// One entry for each producer that has ever had a seat. This one is never silent.
#[derive(Debug, Clone)]
pub(crate) struct Peers {
    me: ProducerId,
    peers: Vec<Peer>,
    /// That of the current round. Only its members are counted.
    committee: Arc<Committee>,
    /// When the open roll call began.
    pub(crate) roll_call: Option<Ms>,
    last_pulled: ProducerId,
}

impl Peers {
    pub(crate) fn new(me: ProducerId, committee: Arc<Committee>, producers: usize) -> Self {
        let mut peers = Self { me, peers: Vec::new(), committee, roll_call: None, last_pulled: me };
        peers.make_room(producers);
        peers
    }

    pub(crate) fn make_room(&mut self, producers: usize) {
        let peer = Peer {
            bench: Bench::default(),
            heard_at: None,
            silent: false,
            readiness: Readiness::Ready,
            summary: Summary::default(),
            ask: None,
            backs: None,
            next_reply_at: [0; 5],
        };
        self.peers.resize(producers, peer);
    }

    pub(crate) fn seat(&mut self, committee: Arc<Committee>) {
        self.committee = committee;
    }

    /// Everyone, with a seat or not.
    pub(crate) fn all(&self) -> impl Iterator<Item = (ProducerId, &Peer)> + Clone {
        (0..).map(ProducerId).zip(&self.peers)
    }

    /// The members of the committee, in order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (ProducerId, &Peer)> + Clone {
        self.committee.seats().iter().map(|&id| (id, &self[id]))
    }

    pub(crate) fn count(&self, test: impl Fn(&Peer) -> bool) -> usize {
        self.iter().filter(|(_, peer)| test(peer)).count()
    }

    pub(crate) fn heard(&mut self, from: ProducerId, now: Ms) {
        (self[from].heard_at, self[from].silent) = (Some(now), false);
    }

    /// Marks as silent everyone who has not been heard since `since`.
    pub(crate) fn close_roll_call(&mut self, since: Ms) {
        for peer in &mut self.peers {
            peer.silent |= peer.heard_at < Some(since);
        }
        self.peers[self.me.index()].silent = false;
        self.roll_call = None;
    }

    /// The asks to leave `round`.
    pub(crate) fn asks(&self, round: Round) -> impl Iterator<Item = Ask> {
        self.peers.iter().filter_map(|peer| peer.ask).filter(move |ask| ask.from == round)
    }

    /// The peers who claim to have news for a producer with `summary`.
    pub(crate) fn ahead_of(&self, summary: Summary) -> impl Iterator<Item = ProducerId> + Clone {
        let ahead = move |peer: &Peer| !peer.silent && peer.summary.has_news_for(&summary);
        self.all().filter(move |(_, peer)| ahead(peer)).map(|(id, _)| id)
    }

    /// Whom to pull from next. Taking turns keeps a liar's empty claims from hiding true ones.
    pub(crate) fn next_to_pull(&mut self, summary: Summary) -> Option<ProducerId> {
        let last = self.last_pulled;
        self.last_pulled = self.ahead_of(summary).min_by_key(|&id| (id <= last, id))?;
        Some(self.last_pulled)
    }
}

impl std::ops::Index<ProducerId> for Peers {
    type Output = Peer;

    fn index(&self, id: ProducerId) -> &Peer {
        &self.peers[id.index()]
    }
}

impl std::ops::IndexMut<ProducerId> for Peers {
    fn index_mut(&mut self, id: ProducerId) -> &mut Peer {
        &mut self.peers[id.index()]
    }
}

//! Sending a proposal without its certificates, and making it whole again.
//!
//! Among 60 producers the certificates fill two to four packets, and every producer has just had
//! their votes. A receiver makes certificates of its own from those, and consensus gets only a whole
//! proposal that passes the usual checks. So this decides nothing. A receiver that lacks the votes
//! asks the leader for the whole.
//!
//! The same goes for the lists in a long block, which the leader has sent ahead as a [`Foreword`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use marrowgate_consensus::{self as consensus, Proposal};
use marrowgate_types::{BatchHash, Certificate, Committees, Continuation, ProducerId, Round, Vote};

use crate::io::Io;
use crate::peers::{Link, Peers};
use crate::{Abridged, Foreword, Message, Peer, Remainder, Version};
use marrowgate_wire::Subject;

/// A proposal up to this size fits one packet, and goes whole.
const PACKET_BYTES: usize = 1_400;
/// The votes of three rounds are kept for each producer, so that none can push out another's.
const KEPT_VOTES: usize = 9;
/// Votes that left before a proposal may come this much later, by jitter.
const PATIENCE_MS: u64 = 10;
/// By then the whole proposal has come, or the votes will not.
const LIFE_MS: u64 = 200;

#[derive(Default)]
pub(crate) struct Abridger {
    /// Those whose signatures have been checked, and this producer's own. The latest first.
    votes: BTreeMap<ProducerId, VecDeque<Vote>>,
    /// Each leader's last proposal that lacks votes, and when it came.
    awaited: BTreeMap<ProducerId, Awaited>,
    /// This producer's last proposal, and who has had it only abridged.
    sent: Option<(Arc<Proposal>, BTreeSet<Peer>)>,
    /// Each leader's last.
    forewords: BTreeMap<Peer, Foreword>,
    told: Option<Told>,
}

/// This producer's own foreword.
struct Told {
    round: Round,
    foreword: Foreword,
    /// The uptime at which it was begun. A later link has missed that.
    began_ms: u64,
}

impl Told {
    fn reaches(&self, link: &Link) -> bool {
        link.version >= Version::FIFTH && link.since_ms < self.began_ms
    }
}

struct Awaited {
    abridged: Abridged,
    came_ms: u64,
    is_asked_for: bool,
}

fn subject(certificate: &Certificate) -> Subject {
    (certificate.phase, certificate.block)
}

impl Abridger {
    pub(super) fn note(&mut self, vote: Vote) {
        let votes = self.votes.entry(vote.voter).or_default();
        if !votes.contains(&vote) {
            votes.truncate(KEPT_VOTES - 1);
            votes.push_front(vote);
        }
    }

    fn votes_on(&self, subject: Subject) -> impl Iterator<Item = &Vote> {
        let is_on = move |vote: &&Vote| (vote.phase, vote.block) == subject;
        self.votes.values().filter_map(move |votes| votes.iter().find(is_on))
    }

    fn complete(&self, committees: &Committees, abridged: &Abridged) -> Option<consensus::Message> {
        let certify = |(phase, block): Subject, is_anchor: bool| {
            let committee = committees.of(block.round)?;
            let quorum = if is_anchor { committee.final_quorum() } else { committee.quorum(phase) };
            let votes = self.votes_on((phase, block)).take(quorum);
            Some(Arc::new(Certificate::new(phase, block, votes.map(|it| (it.voter, it.signature)))))
        };
        let whole = consensus::Message::Proposal(Arc::new(Proposal {
            block: abridged.block.clone(),
            anchor: Some(certify(abridged.anchor, true)?),
            parent: abridged.parent.map_or(Some(None), |it| certify(it, false).map(Some))?,
            entry: None,
        }));
        // The signatures that this gives are those of the votes, as long as the block has none.
        (abridged.block.handover.is_none() && whole.claims(committees).is_ok()).then_some(whole)
    }

    /// Sends this producer's proposal to the others, abridged for those who probably have the votes.
    pub(super) fn broadcast(&mut self, io: &mut Io<'_>, peers: &Peers, proposal: Arc<Proposal>) {
        let whole = Message::Consensus(consensus::Message::Proposal(proposal.clone()));
        let abridged = proposal.anchor.as_deref().map(|anchor| Abridged {
            block: proposal.block.clone(),
            anchor: subject(anchor),
            parent: proposal.parent.as_deref().map(subject),
        });
        let abridged = abridged.filter(|it| {
            let is_long = whole.packet().bytes.len() > PACKET_BYTES;
            is_long && proposal.entry.is_none() && self.complete(io.committees, it).is_some()
        });
        let Some(abridged) = abridged else { return io.send(peers.producers(), &whole) };
        let voters: BTreeSet<_> = self.votes_on(abridged.anchor).map(|it| it.voter).collect();
        let has_votes = |link: &Link| {
            link.is_heard(io.params, io.uptime_ms)
                && !link.status.unheard.iter().any(|it| voters.contains(it))
        };
        let (short, long): (Vec<_>, Vec<_>) =
            peers.producers().into_iter().partition(|peer| has_votes(&peers.links[peer]));
        self.sent = Some((proposal, short.iter().copied().collect()));
        let told = self.told.take().filter(|it| it.round == abridged.block.round);
        let remainder = told.as_ref().and_then(|it| it.foreword.shorten(&abridged));
        let (shorter, short) = short.into_iter().partition(|peer| {
            remainder.is_some() && told.as_ref().is_some_and(|it| it.reaches(&peers.links[peer]))
        });
        if let Some(remainder) = remainder {
            io.send(shorter, &Message::Remainder(Box::new(remainder)));
        }
        io.send(short, &Message::Abridged(abridged));
        io.send(long, &whole);
    }

    /// Tells the others how this producer's block of `round` will begin, once that is half a packet.
    pub(crate) fn foretell(
        &mut self,
        io: &mut Io<'_>,
        peers: &Peers,
        round: Round,
        (steps, batches): (Vec<Continuation>, Vec<BatchHash>),
    ) {
        if size_of_val(&steps[..]) + size_of_val(&batches[..]) < PACKET_BYTES / 2 {
            return;
        }
        let earlier = self.told.take().filter(|it| it.round == round);
        let rest = earlier.as_ref().and_then(|it| it.foreword.rest_of(&steps, &batches));
        let (mut told, next) = match earlier.zip(rest) {
            Some((told, rest)) => (told, Foreword { continuations: None, batches: rest.to_vec() }),
            None => (
                Told { round, foreword: Foreword::default(), began_ms: io.uptime_ms },
                Foreword { continuations: Some(steps), batches },
            ),
        };
        told.foreword.add(next.clone());
        let to = peers.matching(|peer, link| peer.producer().is_some() && told.reaches(link));
        io.send(to, &Message::Foreword(next));
        self.told = Some(told);
    }

    pub(crate) fn hear_foreword(&mut self, from: Peer, next: Foreword) {
        self.forewords.entry(from).or_default().add(next);
    }

    pub(crate) fn hear_remainder(&mut self, io: &mut Io<'_>, from: Peer, remainder: &Remainder) {
        let restored = self.forewords.remove(&from).and_then(|it| it.restore(remainder));
        match restored.zip(from.producer()) {
            Some((abridged, leader)) => self.receive(io, leader, abridged),
            None => io.send(vec![from], &Message::Unabridge(remainder.abridged.block.round)),
        }
    }

    /// Answers a request for the whole proposal of `round`, once for each producer.
    pub(super) fn send_whole(&mut self, io: &mut Io<'_>, to: Peer, round: Round) {
        if let Some((proposal, abridged_for)) = &mut self.sent
            && proposal.block.round == round
            && abridged_for.remove(&to)
        {
            io.send(vec![to], &Message::Consensus(consensus::Message::Proposal(proposal.clone())));
        }
    }

    pub(super) fn receive(&mut self, io: &Io<'_>, from: ProducerId, abridged: Abridged) {
        self.awaited.insert(from, Awaited { abridged, came_ms: io.uptime_ms, is_asked_for: false });
    }

    /// The proposals that have become whole, with their senders. Each of the rest is asked for once,
    /// after which consensus gets it, or does without, as with any that is lost.
    pub(super) fn completed(&mut self, io: &mut Io<'_>) -> Vec<(ProducerId, consensus::Message)> {
        let mut completed = Vec::new();
        for (from, mut awaited) in std::mem::take(&mut self.awaited) {
            if let Some(whole) = self.complete(io.committees, &awaited.abridged) {
                completed.push((from, whole));
                continue;
            }
            if !awaited.is_asked_for && io.reached(awaited.came_ms + PATIENCE_MS) {
                let round = awaited.abridged.block.round;
                io.send(vec![Peer::Producer(from)], &Message::Unabridge(round));
                awaited.is_asked_for = true;
            }
            if io.uptime_ms < awaited.came_ms + LIFE_MS {
                self.awaited.insert(from, awaited);
            }
        }
        completed
    }
}

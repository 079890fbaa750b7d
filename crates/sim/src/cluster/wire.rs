//! The network: links, and what happens to messages on them.
//!
//! A link keeps the order of each lane. Between producers a message can vanish without trace, which
//! is harsher than TCP. The follower tree relies on TCP's promise, so a link with a follower at one
//! end breaks rather than deliver anything after a loss.

use std::rc::Rc;

use marrowgate_consensus as consensus;
use marrowgate_replica::{
    Endpoint, Event, Lane, Message, Pace, Packet, Peer, Response, Version, wide_connections,
};
use marrowgate_types::{Claim, Phase};
use rand::RngExt;

use super::line::{Path, Queues};
use super::{Cluster, Delivery, Processor, Step};
use crate::check::violation;
use crate::{Checked, Seen};

/// The thread for votes hands on what it has checked about this often. Each message alone would make
/// a large committee slow to simulate.
const VOTES_BURST_NS: u64 = 20_000_000;

/// Sees a message from one node to another, and may change or drop it.
pub type Tamper = Box<dyn FnMut(usize, usize, Message) -> Option<Message>>;

/// What the network does to every message.
#[derive(Debug, Clone, Copy, Default)]
pub struct Weather {
    /// The most that is added to a trip of 2 to 5 ms.
    pub delay_ms: u64,
    /// The most that is added to a dial of 1 to 10 ms.
    pub dial_ms: u64,
    /// How much longer a dial takes to fail, when nobody answers it.
    pub unanswered_dial_ms: u64,
    /// How many in a hundred are lost.
    pub loss_percent: u32,
    /// How many in a hundred arrive twice.
    pub duplicate_percent: u32,
    /// No vote of this phase reaches the nodes whose bits are set, unless in a certificate.
    pub lost_votes: Option<(Phase, u128)>,
}

/// One end of a link.
#[derive(Debug, Clone, Copy)]
pub(super) struct Link {
    number: u64,
    to: usize,
    /// When each lane's last message arrives.
    last_ms: [u64; Lane::ALL.len()],
    /// When this end has checked each lane's last message.
    checked_ms: [u64; Lane::ALL.len()],
    /// What waits for a lossy path.
    queues: Queues,
    /// Whether a message towards this end has been lost.
    has_gap: bool,
    /// How fast this end would read.
    pace: Option<Pace>,
}

impl Cluster {
    /// Cuts the traffic between the nodes on `side` and all others, in place of any partition.
    pub fn partition(&mut self, side: impl IntoIterator<Item = usize>) {
        self.nodes.iter_mut().for_each(|node| (node.side, node.cut_off) = (false, true));
        side.into_iter().for_each(|at| self.nodes[at].side = true);
    }

    /// Lifts every line's limits. What was queued for one comes through at once, in its order.
    pub fn free_lines(&mut self) {
        let (mut delivering, mut arriving) = (Vec::new(), Vec::new());
        for steps in self.agenda.values_mut() {
            delivering.extend(steps.extract_if(.., |(.., step)| matches!(step, Step::Check(_))));
            arriving.extend(steps.extract_if(.., |(.., step)| matches!(step, Step::Arrive(..))));
        }
        self.agenda.entry(self.now_ms).or_default().extend(delivering.into_iter().chain(arriving));
        for node in &mut self.nodes {
            (node.line, node.outward, node.inward) = Default::default();
            for link in node.links.values_mut() {
                (link.last_ms, link.queues) = Default::default();
            }
        }
    }

    /// The index of the first node with a peer's key.
    pub fn identity(&self, peer: Peer) -> usize {
        match peer {
            Peer::Producer(id) => id.index(),
            Peer::Follower(key) => self.identities[&key],
        }
    }

    /// Who node `at` takes node `other` for.
    fn peer_at(&self, at: usize, other: usize) -> Peer {
        let (replica, other) = (self.nodes[at].replica.as_ref(), &self.nodes[other]);
        match replica.filter(|_| self.setup.seats_change) {
            Some(replica) => replica.committees().peer(other.config.key.address()),
            None => other.peer,
        }
    }

    /// Whether node `at` takes both itself and node `other` for producers.
    fn sees_colleague(&self, at: usize, other: usize) -> bool {
        [at, other].iter().all(|&it| self.peer_at(at, it).producer().is_some())
    }

    /// Whether node `at` keeps a link to node `other`. A producer also dials its seeds, whoever it
    /// takes them for, as long as it lacks another producer.
    fn dials_by_itself(&self, at: usize, other: usize) -> bool {
        let (node, identity) = (&self.nodes[at], self.nodes[other].identity);
        let lacks =
            |it: usize| it != at && self.sees_colleague(at, it) && self.linked(at, it).is_none();
        self.sees_colleague(at, other)
            || self.setup.seats_change
                && node.config.seeds.contains(&identity.to_string())
                && (0..self.setup.producers + self.setup.followers).any(lacks)
    }

    /// The signatures that a message asks its receiver to check, unless the receiver passes over it.
    fn claims(&self, from: usize, to: usize, message: &Message) -> Checked<Option<Vec<Claim>>> {
        match self.replica(to).verifier().claims(self.peer_at(to, from), message) {
            Err(error) if self.setup.seats_change && error.is_untimely() => Ok(None),
            claims => {
                claims.map(Some).map_err(|error| violation!(Wire, "node {from} to {to}: {error}"))
            }
        }
    }

    /// Demands that a receiver who knew the same committees as the sender would take the message.
    fn check_as_meant(&self, from: usize, to: usize, message: &Message) -> Checked {
        let verifier =
            self.replica(to).verifier().with_committees_of(&self.replica(from).verifier());
        match verifier.claims(self.peer_at(from, from), message) {
            Err(error) if !error.is_untimely() => Err(violation!(Wire, "node {from}: {error}")),
            _ => Ok(()),
        }
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        let (from, to) = (&self.nodes[from], &self.nodes[to]);
        let estranged = (from.has_twin || to.has_twin) && from.camp != to.camp;
        !estranged && (from.side == to.side || !from.cut_off)
    }

    fn in_mesh(&self, a: usize, b: usize) -> bool {
        self.sees_colleague(a, b) && self.sees_colleague(b, a)
    }

    fn can_talk(&self, a: usize, b: usize) -> bool {
        let awake = self.nodes[a].is_awake() && self.nodes[b].is_awake();
        awake && self.reaches(a, b) && self.reaches(b, a)
    }

    /// The node at the other end of a link, if that end is still there.
    fn linked(&self, at: usize, identity: usize) -> Option<usize> {
        let link = self.nodes[at].links.get(&identity)?;
        let far = self.nodes[link.to].links.get(&self.nodes[at].identity)?;
        (far.number == link.number).then_some(link.to)
    }

    pub(super) fn keep_mesh(&mut self) {
        let is_producer =
            |&at: &usize| self.setup.seats_change || self.nodes[at].peer.producer().is_some();
        let producers: Vec<_> = (0..self.nodes.len()).filter(is_producer).collect();
        for (before, &b) in producers.iter().enumerate() {
            for &a in &producers[..before] {
                let [one, other] = [a, b].map(|at| self.nodes[at].identity);
                let lacks = |at, key| self.linked(at, key).is_none_or(|to| !self.reaches(at, to));
                let is_wanted = || self.dials_by_itself(a, b) || self.dials_by_itself(b, a);
                if one != other
                    && lacks(a, other)
                    && lacks(b, one)
                    && self.can_talk(a, b)
                    && is_wanted()
                {
                    self.link(a, b, None);
                }
            }
        }
    }

    pub(super) fn dial(&mut self, at: usize, endpoint: Endpoint) -> Option<Event> {
        let identity = endpoint.parse().ok();
        let answers = |&to: &usize| Some(self.nodes[to].identity) == identity && to != at;
        match (0..self.nodes.len()).filter(answers).find(|&to| self.can_talk(at, to)) {
            Some(to) if self.linked(at, self.nodes[to].identity) == Some(to) => {
                self.hand(
                    at,
                    Event::Connected {
                        peer: self.peer_at(at, to),
                        version: Version::LATEST,
                        dialled: Some(endpoint),
                    },
                );
            }
            Some(to) => self.link(at, to, Some(endpoint)),
            None if self.weather.unanswered_dial_ms > 0 => {
                let time_ms = self.now_ms + self.weather.unanswered_dial_ms;
                self.schedule(at, time_ms, Step::Event(Event::DialFailed { endpoint }));
            }
            None => return Some(Event::DialFailed { endpoint }),
        }
        None
    }

    fn link(&mut self, from: usize, to: usize, dialled: Option<Endpoint>) {
        let [ours, theirs] = [from, to].map(|at| self.nodes[at].timeline);
        if ours != theirs {
            self.audit.counts[Seen::OtherTimeline] += 1;
            self.hand(from, Event::OtherTimeline(theirs.tag()));
            self.hand(to, Event::OtherTimeline(ours.tag()));
            return dialled
                .into_iter()
                .for_each(|endpoint| self.hand(from, Event::DialFailed { endpoint }));
        }
        self.serial += 1;
        self.unlink(from, self.nodes[to].identity);
        self.unlink(to, self.nodes[from].identity);
        for (at, to, dialled) in [(to, from, None), (from, to, dialled)] {
            let (identity, peer) = (self.nodes[to].identity, self.peer_at(at, to));
            let link = Link {
                number: self.serial,
                to,
                last_ms: [0; _],
                checked_ms: [0; _],
                queues: Queues::default(),
                has_gap: false,
                pace: None,
            };
            self.nodes[at].links.insert(identity, link);
            self.hand(at, Event::Connected { peer, version: Version::LATEST, dialled });
        }
    }

    pub(super) fn pace(&mut self, at: usize, identity: usize, pace: Option<Pace>) {
        self.nodes[at].links.entry(identity).and_modify(|link| link.pace = pace);
    }

    /// The pace that node `at` has set for node `from`. Nothing here holds a sender to it.
    pub fn pace_of(&self, at: usize, from: usize) -> Option<Pace> {
        self.nodes[at].links.get(&from)?.pace
    }

    /// Closes a node's end of a link, and the other end too if word of that can reach it.
    pub(super) fn unlink(&mut self, at: usize, identity: usize) {
        let far = self.linked(at, identity).filter(|&to| self.reaches(at, to));
        let far = far.map(|to| (to, self.nodes[at].identity));
        for (at, identity) in [(at, identity)].into_iter().chain(far) {
            if self.nodes[at].links.remove(&identity).is_some() {
                self.hand(at, Event::Disconnected { peer: self.peer_at(at, identity) });
            }
        }
    }

    pub(super) fn send(&mut self, from: usize, to: &[Peer], packet: &Packet) -> Checked {
        self.trace.update(&(self.now_ms << 8 | from as u64).to_le_bytes());
        self.trace.update(&packet.bytes);
        let message = Message::decode(&packet.bytes);
        let message = Rc::new(message.map_err(|error| violation!(Wire, "node {from}: {error}"))?);
        self.audit.sent(from, &message)?;
        self.earlier_batches.note(&message);
        let mut is_checked = false;
        for &peer in to {
            let identity = self.identity(peer);
            let Some(&Link { to, .. }) = self.nodes[from].links.get(&identity) else { continue };
            self.nodes[from].sent_bytes += packet.bytes.len() as u64;
            // The far end of a link that has yet to break may have joined another timeline.
            let is_alike = self.nodes[from].timeline == self.nodes[to].timeline;
            if !is_checked && is_alike && self.nodes[to].replica.is_some() {
                is_checked = self.claims(from, to, &message)?.is_some();
                if !is_checked {
                    self.check_as_meant(from, to, &message)?;
                }
            }
            match self.nodes[from].lie.and_then(|lie| lie.tell(&message, to, &mut self.audit)) {
                Some(told) => {
                    self.nodes[from].has_lied = true;
                    told.into_iter().for_each(|it| self.post(from, identity, Rc::new(it), packet))
                }
                None => self.post(from, identity, message.clone(), packet),
            }
        }
        Ok(())
    }

    fn post(&mut self, from: usize, identity: usize, message: Rc<Message>, packet: &Packet) {
        let bytes = packet.bytes.len() as u64;
        let Weather { delay_ms, duplicate_percent, .. } = self.weather;
        let twice = duplicate_percent > 0 && self.random.random_ratio(duplicate_percent, 100);
        self.audit.counts[Seen::Delayed] += u64::from(delay_ms > 0);
        self.audit.counts[Seen::Duplicated] += u64::from(twice);
        for message in std::iter::repeat_n(message, 1 + usize::from(twice)) {
            // A vote's second copy takes another lane too, but is left with the votes here.
            let is_reply = matches!(*message, Message::Reply { .. });
            let lane = if is_reply { packet.lane } else { message.lane() };
            let mut link = self.nodes[from].links[&identity];
            let (line, far) = (self.nodes[from].line, self.nodes[link.to].line);
            let (in_mesh, now_us) = (self.in_mesh(from, link.to), self.now_ms * 1_000);
            let queues = [link.queues, self.nodes[from].outward];
            if in_mesh && queues.iter().any(|queues| queues.sheds(lane, now_us)) {
                return;
            }
            let wide = wide_connections(if in_mesh { self.setup.producers } else { 1 });
            let path = Path::new(line, far, if lane == Lane::Batches { wide } else { 1 });
            let left_us = self.nodes[from].outward.pass(line, lane, bytes, now_us);
            let mut time_ms = link.queues.cross(path, lane, bytes, left_us) / 1_000 + path.delay_ms;
            let stall = path.stall_per_10k(bytes);
            if stall > 0 && self.random.random_ratio(stall, 10_000) {
                time_ms += path.round_trip_ms();
            }
            let last_ms = &mut link.last_ms[lane as usize];
            *last_ms = (time_ms + self.random.random_range(2..=5 + delay_ms)).max(*last_ms);
            let delivery = Delivery { from, link: link.number, lane, message };
            self.schedule(link.to, *last_ms, Step::Arrive(delivery, bytes));
            self.nodes[from].links.insert(identity, link);
        }
    }

    /// Takes a message through its receiver's line.
    pub(super) fn arrive(
        &mut self,
        to: usize,
        delivery: Delivery,
        bytes: u64,
    ) -> Checked<Option<Event>> {
        let in_mesh = self.in_mesh(delivery.from, to);
        let (node, now_us) = (&mut self.nodes[to], self.now_ms * 1_000);
        if in_mesh && node.inward.sheds(delivery.lane, now_us) {
            return Ok(None);
        }
        let passed_us = node.inward.pass(node.line, delivery.lane, bytes, now_us);
        if passed_us == now_us {
            return self.check(to, delivery);
        }
        self.schedule(to, passed_us.div_ceil(1_000), Step::Check(delivery));
        Ok(None)
    }

    /// Takes a message through its receiver's signature checks. Votes have a thread of their own.
    pub(super) fn check(&mut self, to: usize, delivery: Delivery) -> Checked<Option<Event>> {
        let (identity, from) =
            (self.nodes[delivery.from].identity, self.peer_at(to, delivery.from));
        let node = &mut self.nodes[to];
        if delivery.lane == Lane::Votes {
            if node.votes.is_empty() && node.processor.message_ns == 0 {
                return self.deliver(to, delivery);
            }
            node.votes.push_back(delivery);
            if node.votes.len() == 1 {
                self.begin_votes(to);
            }
            return Ok(None);
        }
        let verifier = node.replica.as_ref().expect("it is running").verifier();
        if verifier.unchecked(from, &delivery.message).is_some() {
            // It must still not overtake the lane's earlier messages.
            let last_ms = node.links.get(&identity).map(|it| it.checked_ms[delivery.lane as usize]);
            if let Some(last_ms) = last_ms.filter(|&it| it > self.now_ms) {
                self.schedule(to, last_ms, Step::Check(delivery));
                return Ok(None);
            }
            return Ok(self.deliver(to, delivery)?.map(|event| match event {
                Event::Received { from, message } => match verifier.unchecked(from, &message) {
                    Some(batches) => Event::Unchecked { from, batches },
                    None => Event::Received { from, message },
                },
                other => other,
            }));
        }
        if node.processor == Processor::default() {
            return self.deliver(to, delivery);
        }
        // Producers' signatures are checked on their link's own task, and not in the queue of batches.
        let is_by_producers = matches!(
            *delivery.message,
            Message::Certified { .. }
                | Message::Archive(_)
                | Message::Reply {
                    response: Response::Blocks(_) | Response::Checkpoint { .. },
                    ..
                }
        );
        let claims = verifier.claims(from, &delivery.message).unwrap_or_default();
        let newer = self.earlier_batches.strip(&delivery.message).filter(|_| !claims.is_empty());
        let newer = newer.and_then(|it| verifier.claims(from, &it).ok());
        let charged = newer.as_ref().unwrap_or(&claims).len();
        verifier.note_verified(&delivery.message, &claims);
        let mut checked_ms = match charged as u64 {
            0 => self.now_ms,
            votes if is_by_producers && node.processor.vote_ns > 0 => {
                self.now_ms + votes * node.processor.vote_ns / 1_000_000
            }
            _ => node.checks.queue(node.processor, charged, self.now_ms),
        };
        // A copy of a batch waits for the check of the first.
        node.checking.retain(|_, done_ms| *done_ms > self.now_ms);
        for batch in verifier.batches_to_check(&delivery.message) {
            checked_ms = checked_ms.max(*node.checking.entry(batch).or_insert(checked_ms));
        }
        // A lane's next message waits for the last one's checks, and for no other lane's.
        if let Some(link) = node.links.get_mut(&identity).filter(|it| it.number == delivery.link) {
            let last_ms = &mut link.checked_ms[delivery.lane as usize];
            checked_ms = checked_ms.max(*last_ms);
            *last_ms = checked_ms;
        }
        // A copy of a transaction waits for no other, so it is free only once this check has ended.
        if !claims.is_empty() {
            self.schedule(to, checked_ms, Step::Proven(delivery.message.clone(), claims));
        }
        self.schedule(to, checked_ms, Step::Deliver(delivery));
        Ok(None)
    }

    /// Sets the thread for votes to work on its next few messages, at the speed that it has now.
    fn begin_votes(&mut self, at: usize) {
        let (verifier, node) = (self.replica(at).verifier(), &self.nodes[at]);
        let (mut count, mut takes_ns) = (0, 0);
        while let Some(delivery) = node.votes.get(count).filter(|_| takes_ns < VOTES_BURST_NS) {
            let from = self.peer_at(at, delivery.from);
            let claims = verifier.claims(from, &delivery.message).unwrap_or_default();
            verifier.note_verified(&delivery.message, &claims);
            takes_ns += node.processor.message_ns + claims.len() as u64 * node.processor.vote_ns;
            count += 1;
        }
        if count > 0 {
            let done_ms = self.nodes[at].vote_checks.add(takes_ns, self.now_ms);
            self.schedule(at, done_ms.max(self.now_ms + 1), Step::CheckedVotes(count));
        }
    }

    pub(super) fn end_votes(&mut self, at: usize, count: usize) -> Checked {
        let checked = Vec::from_iter(self.nodes[at].votes.drain(..count));
        self.begin_votes(at);
        checked.into_iter().try_for_each(|delivery| self.take(at, Step::Deliver(delivery)))
    }

    pub(super) fn deliver(&mut self, to: usize, delivery: Delivery) -> Checked<Option<Event>> {
        let Delivery { from, link: number, message, .. } = delivery;
        let (identity, peer) = (self.nodes[from].identity, self.peer_at(to, from));
        let reaches = self.reaches(from, to);
        let strict = !self.in_mesh(from, to);
        let Some(link) = self.nodes[to].links.get_mut(&identity).filter(|it| it.number == number)
        else {
            return Ok(None);
        };
        let loss_percent = self.weather.loss_percent;
        let lost = loss_percent > 0 && self.random.random_ratio(loss_percent, 100);
        self.audit.counts[Seen::Lost] += u64::from(lost);
        link.has_gap |= lost || !reaches;
        if lost || !reaches {
            return Ok(None);
        }
        if link.has_gap && strict {
            self.unlink(to, identity);
            return Ok(None);
        }
        let mut message = Some(Rc::unwrap_or_clone(message));
        if let Some((phase, _)) =
            self.weather.lost_votes.filter(|&(_, deaf)| deaf >> (to % 128) & 1 == 1)
        {
            message = message.and_then(|message| without_votes(message, phase));
        }
        if let Some(tamper) = &mut self.tamper {
            message = message.and_then(|message| tamper(from, to, message));
        }
        let Some(message) = message else { return Ok(None) };
        if self.setup.signer.is_some() || self.setup.seats_change {
            let claims = self.claims(from, to, &message);
            // What it meant to send was checked then, so this is a lie that its receiver sees through.
            if claims.is_err() && self.setup.seats_change && self.nodes[from].has_lied {
                return Ok(None);
            }
            let Some(claims) = claims? else {
                self.audit.counts[Seen::Untimely] += 1;
                return Ok(None);
            };
            if self.setup.signer.is_some() && !Claim::all_hold(&claims) {
                return Err(violation!(Wire, "node {from} to {to}: a signature is not valid"));
            }
        }
        tracing::trace!(from, ?message);
        Ok(Some(Event::Received { from: peer, message }))
    }
}

/// Drops a message that carries a vote of `phase`.
fn without_votes(message: Message, phase: Phase) -> Option<Message> {
    let carries = match &message {
        Message::Consensus(consensus::Message::Vote(vote)) => vote.phase == phase,
        Message::Consensus(consensus::Message::Status(status)) => {
            status.votes.iter().any(|vote| vote.phase == phase)
        }
        _ => false,
    };
    (!carries).then_some(message)
}

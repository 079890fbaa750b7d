//! The replica's thread: it hands the replica events and the time, and carries out its actions.
//!
//! Nothing here waits for a socket or a disk. The one queue of inputs is bounded by its senders:
//! each message holds room in its lane, each submission a place, and each job gives one result.
//! Anyone can be a follower, so on a producer whatever concerns one waits for everything else.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::take;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use marrowgate_http::Submission;
use marrowgate_net::{FramePermit, Handler, Handling, Transport};
use marrowgate_os::{Checker, Naps, clocks, moment};
use marrowgate_replica::{
    Action, BadMessage, Event, Halt, JobKind, Message, Packet, Peer, Refusal, Replica, Update,
    Verifier, Version, View,
};
use marrowgate_types::{Address, Claim, SharedEpochs};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

use super::jobs::Workers;
use super::log::Narrator;

/// The view is at most this stale, and a jump of the clock is noticed within this time.
const REFRESH_GAP: Duration = Duration::from_millis(250);
/// Inputs that are handled before any action is carried out.
const MAX_BURST: usize = 64;
/// Deferred inputs that follow each burst.
const MAX_DEFERRED_BURST: usize = 16;

/// More producers than this are a crowd: many of their votes and pieces arrive within a millisecond.
const CROWD_OF_PRODUCERS: usize = 16;
/// Each burst ends with a pass over all producers. Among more than this many, a pass for every few
/// votes is a large part of an idle node's work, so bursts begin at least a round apart. Among fewer
/// the delay would cost more than it saves. See `journal/overload.md`.
const THRONG_OF_PRODUCERS: usize = 64;
pub(super) const THRONGED_ROUND: Duration = Duration::from_millis(3);

type Reply = oneshot::Sender<Vec<Result<u8, Refusal>>>;

/// What other threads send to the replica's.
pub(crate) enum Input {
    Event(Event),
    Message { event: Event, _room: FramePermit },
    Submit(Submission),
    HandOver(Reply),
}

impl From<marrowgate_http::Input> for Input {
    fn from(input: marrowgate_http::Input) -> Self {
        match input {
            marrowgate_http::Input::Event(event) => Self::Event(event),
            marrowgate_http::Input::Submit(submission) => Self::Submit(submission),
        }
    }
}

/// Has other nodes keep the transactions that this one holds, and says whether they all do.
pub(super) async fn hand_over(inputs: &mpsc::Sender<Input>) -> bool {
    let (reply, verdicts) = oneshot::channel();
    let _ = inputs.send(Input::HandOver(reply));
    verdicts.await.is_ok_and(|verdicts| matches!(verdicts[..], [Ok(_)]))
}

impl Input {
    fn concerns_follower(&self) -> bool {
        use Event::{Connected, Disconnected, Received};
        match self {
            Self::Event(Connected { peer, .. } | Disconnected { peer })
            | Self::Message { event: Received { from: peer, .. }, .. } => peer.producer().is_none(),
            _ => false,
        }
    }
}

/// Turns what happens on the links into inputs. Messages are checked before they become one.
pub(super) struct Links {
    pub(super) epochs: SharedEpochs,
    pub(super) verifier: Verifier,
    pub(super) checking: super::checking::Checking,
    /// For producers' batches, which all arrive at the same moments.
    pub(super) batch_checker: Checker,
    /// For followers that this node does not depend on, so that feeding them never waits for a check.
    pub(super) follower_checker: Checker,
    pub(super) inputs: mpsc::Sender<Input>,
    /// Of the threads that read the producers' links.
    pub(super) naps: Naps,
}

impl Links {
    async fn take(&self, from: Peer, frame: &[u8], room: FramePermit) -> Result<(), BadMessage> {
        let message = Message::decode(frame)?;
        if matches!(message, Message::Consensus(_) | Message::Mempool(_) | Message::Batches(_))
            && from.producer().is_some()
            && self.epochs.current().committee.size() > CROWD_OF_PRODUCERS
        {
            self.naps.note_crowd();
        }
        if let Some(batches) = self.verifier.unchecked(from, &message) {
            let event = Event::Unchecked { from, batches };
            let _ = self.inputs.send(Input::Message { event, _room: room });
            return Ok(());
        }
        // A guest's checks have a low priority, so no other copy may wait for those.
        let batches =
            if room.paced { Vec::new() } else { self.verifier.batches_to_check(&message) };
        let _turn = self.checking.turn(batches).await;
        let claims = match self.verifier.claims(from, &message) {
            Err(error) if error.is_untimely() => {
                tracing::debug!(%from, %error, "passing over a message");
                return Ok(());
            }
            claims => claims?,
        };
        let holds = match (&message, from.producer()) {
            _ if claims.is_empty() => true,
            _ if room.paced => self.follower_checker.all_hold(claims.clone()).await,
            (Message::Batches(_), Some(id)) => {
                self.batch_checker.batch_holds(id, claims.clone()).await
            }
            _ => Claim::all_hold(&claims),
        };
        holds.then_some(()).ok_or(BadMessage::BadSignature)?;
        self.verifier.note_verified(&message, &claims);
        self.verifier.note_transactions(&message, &claims);
        let event = Event::Received { from, message };
        let _ = self.inputs.send(Input::Message { event, _room: room });
        Ok(())
    }

    fn peer(&self, key: Address) -> Peer {
        self.epochs.committees().peer(key)
    }

    fn report(&self, event: Event) {
        // Without a replica the process is ending.
        let _ = self.inputs.send(Input::Event(event));
    }
}

impl Handler for Links {
    fn connected(&self, key: Address, version: Version, dialled: Option<String>) {
        self.report(Event::Connected { peer: self.peer(key), version, dialled });
    }

    fn dial_failed(&self, endpoint: String) {
        self.report(Event::DialFailed { endpoint });
    }

    fn other_timeline(&self, timeline: marrowgate_types::TimelineTag) {
        self.report(Event::OtherTimeline(timeline));
    }

    fn addresses_changed(&self, endpoints: Vec<String>) {
        self.report(Event::Addresses(endpoints));
    }

    fn disconnected(&self, key: Address) {
        self.report(Event::Disconnected { peer: self.peer(key) });
    }

    fn received<'a>(&'a self, key: Address, frame: &'a [u8], room: FramePermit) -> Handling<'a> {
        Box::pin(
            async move { self.take(self.peer(key), frame, room).await.map_err(io::Error::other) },
        )
    }
}

pub(super) struct Driver {
    pub(super) replica: Replica,
    pub(super) epochs: SharedEpochs,
    pub(super) inputs: mpsc::Receiver<Input>,
    /// What concerns followers, in order. Only a producer puts that off.
    pub(super) deferred: VecDeque<Input>,
    pub(super) is_producer: bool,
    /// What is to be started when this node first has a seat.
    pub(super) on_seat: Option<Box<dyn FnOnce() + Send>>,
    pub(super) transport: Arc<Transport>,
    pub(super) workers: Workers,
    pub(super) views: watch::Sender<Arc<View>>,
    pub(super) narrator: Narrator,
    pub(super) tickets: Tickets,
    pub(super) naps: Naps,
}

/// The submissions that await an answer.
#[derive(Default)]
pub(super) struct Tickets {
    last: u64,
    open: BTreeMap<u64, (Reply, Option<OwnedSemaphorePermit>)>,
}

impl Tickets {
    fn issue(&mut self, reply: Reply, place: Option<OwnedSemaphorePermit>) -> u64 {
        self.last += 1;
        self.open.insert(self.last, (reply, place));
        self.last
    }
}

impl Driver {
    /// Runs until the replica halts.
    pub(super) fn run(mut self) -> Halt {
        let (mut refreshed, mut is_behind) = (Instant::now(), false);
        loop {
            let updates = match self.carry_out_actions() {
                Ok(updates) => updates,
                Err(halt) => return halt,
            };
            if !updates.is_empty() || refreshed.elapsed() >= REFRESH_GAP {
                self.publish(&updates);
                refreshed = Instant::now();
            }
            if !is_behind && self.is_producer && self.is_thronged() {
                self.naps.note_crowd();
                self.naps.take();
            }
            let burst = self.next_burst();
            is_behind = burst.len() >= MAX_BURST || !self.deferred.is_empty();
            self.handle_inputs(burst);
        }
    }

    fn is_thronged(&self) -> bool {
        self.epochs.current().committee.size() > THRONG_OF_PRODUCERS
    }

    /// Waits for inputs, but not past the replica's deadline.
    fn next_burst(&mut self) -> Vec<Input> {
        let idle = self.deferred.is_empty();
        let wait = Duration::from_millis(self.replica.deadline().ms_since(moment()));
        let first = idle.then(|| self.inputs.recv_timeout(wait.min(REFRESH_GAP)).ok()).flatten();
        let mut burst = Vec::new();
        for input in first.into_iter().chain(self.inputs.try_iter()) {
            // Those that were put off before a seat was lost keep their place.
            match (self.is_producer || !idle) && input.concerns_follower() {
                true => self.deferred.push_back(input),
                false => burst.push(input),
            }
            if burst.len() == MAX_BURST {
                break;
            }
        }
        burst.extend(self.deferred.drain(..self.deferred.len().min(MAX_DEFERRED_BURST)));
        burst
    }

    fn handle_inputs(&mut self, burst: Vec<Input>) {
        for input in burst {
            match input {
                Input::Event(event) | Input::Message { event, .. } => {
                    self.replica.handle(clocks(), event)
                }
                Input::Submit(Submission { transactions, reply, permit }) => {
                    let ticket = self.tickets.issue(reply, Some(permit));
                    self.replica.handle(clocks(), Event::Submit { ticket, transactions });
                }
                Input::HandOver(reply) => {
                    let ticket = self.tickets.issue(reply, None);
                    self.replica.handle(clocks(), Event::HandOver { ticket });
                }
            }
        }
        let time = clocks();
        if self.replica.deadline() <= time.steady {
            self.replica.handle(time, Event::Tick);
        }
    }

    fn carry_out_actions(&mut self) -> Result<Vec<Update>, Halt> {
        let (mut updates, mut sends) = (Vec::new(), Vec::new());
        while let Some(action) = self.replica.poll() {
            if matches!(action, Action::Disconnect { .. } | Action::Halt(_)) {
                self.send(&mut sends);
            }
            match action {
                Action::Send { to, packet } => {
                    sends.extend(to.into_iter().map(|peer| (peer, packet.clone())));
                }
                Action::Dial(endpoint) => self.transport.dial(endpoint),
                Action::Disconnect { peer, reason } => {
                    tracing::debug!(%peer, reason, "dropping a peer");
                    self.transport.disconnect(self.key_of(peer));
                }
                Action::Pace { peer, pace } => self.transport.set_pace(self.key_of(peer), pace),
                Action::Run(job) => {
                    // A transaction must not leave the pool before the view shows its block.
                    if job.kind() == JobKind::Settle && !updates.is_empty() {
                        self.publish(&take(&mut updates));
                    }
                    self.workers.run(job);
                }
                Action::Answer { ticket, verdicts, kept } => {
                    let (reply, _) = self.tickets.open.remove(&ticket).expect("one answer each");
                    let mut holders = Vec::from_iter(verdicts.into_iter().map(|it| it.map(|()| 1)));
                    kept.into_iter().for_each(|at| holders[at].iter_mut().for_each(|it| *it += 1));
                    // The client may have hung up.
                    let _ = reply.send(holders);
                }
                Action::Publish(Update::PassingOn) => self.publish(&take(&mut updates)),
                Action::Publish(update) => updates.push(update),
                Action::Halt(halt) => return Err(halt),
            }
        }
        self.send(&mut sends);
        Ok(updates)
    }

    /// Sends the lanes in order of priority, and all that is for one peer together, so that it can
    /// share a packet.
    fn send(&self, sends: &mut Vec<(Peer, Packet)>) {
        sends.sort_by_key(|(peer, packet)| (packet.lane as usize, *peer));
        let committees = self.epochs.committees();
        for (peer, Packet { lane, bytes }) in sends.drain(..) {
            let key = committees.key(peer).expect("a peer was once a key");
            self.transport.send(key, lane as usize, &bytes);
        }
    }

    fn publish(&mut self, updates: &[Update]) {
        let view = Arc::new(self.replica.view());
        self.is_producer = view.producer.is_some();
        self.transport.set_old_disk(self.replica.has_old_disk());
        self.on_seat.take_if(|_| view.producer.is_some()).into_iter().for_each(|start| start());
        self.narrator.observe(&view, updates);
        self.views.send_replace(view);
    }

    fn key_of(&self, peer: Peer) -> Address {
        self.epochs.committees().key(peer).expect("a peer was once a key")
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use marrowgate_os::{Gather, Priority, now, spare_time};
    use marrowgate_replica::{Config, HeldBatch};
    use marrowgate_types::{
        Action, Amount, Batch, BatchKind, Body, Conditions, Genesis, Nonce, Params, Producer,
        ProducerId, SecretKey,
    };

    use super::*;

    fn key(number: u8) -> SecretKey {
        SecretKey::from_seed([number; 32])
    }

    /// Those of the first of two producers. Its replica never gets their inputs.
    fn links() -> Links {
        let producer = |it: u8| Producer { name: it.to_string(), key: key(it).address() };
        let genesis = Genesis {
            name: "links".into(),
            time: clocks().wall,
            params: Params::default(),
            fee_account: Address([9; 32]),
            producers: vec![producer(0), producer(1)],
            allocations: Vec::new(),
            rules: None,
        };
        let config = Config::new(Arc::new(genesis), key(0), [0; 32]);
        let replica = Replica::open(config, Arc::new(MemDisk::new()), clocks()).unwrap();
        let gather = Gather::BetweenSlots(replica.epochs());
        let checker = Checker::start("checks", 1, Priority::Chain, gather).unwrap();
        Links {
            epochs: replica.epochs(),
            verifier: replica.verifier(),
            checking: Default::default(),
            batch_checker: checker.clone(),
            follower_checker: checker,
            inputs: mpsc::channel().0,
            naps: Naps::new(THRONGED_ROUND),
        }
    }

    const AUTHOR: ProducerId = ProducerId(1);

    fn batch(links: &Links, nonce: u64) -> Message {
        let (chain, sender) = (links.epochs.current().committee.chain(), key(2).address());
        let body = Body {
            chain,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action: Action::Transfer { to: sender, amount: Amount(1) },
        };
        let batch = Batch::new(AUTHOR, BatchKind::Ordinary, vec![body.sign(&key(2)).unwrap()]);
        Message::Batches(vec![HeldBatch::new(batch)])
    }

    async fn take(links: &Links, message: &Message) {
        let (from, bytes) = (Peer::Producer(AUTHOR), message.packet().bytes);
        links.take(from, &bytes, FramePermit::detached()).await.unwrap();
    }

    #[tokio::test]
    async fn a_batch_that_was_checked_is_not_checked_again_before_the_replica_has_it() {
        let links = links();
        let message = batch(&links, 0);
        let checks = || links.verifier.claims(Peer::Producer(AUTHOR), &message).unwrap().len();
        assert_eq!(checks(), 1);
        take(&links, &message).await;
        assert_eq!(checks(), 0);
    }

    #[tokio::test]
    async fn batches_that_are_queued_on_a_link_do_not_each_wait_for_a_group() {
        let links = links();
        let mut quick = 0;
        // Those near the start of a slot never wait, so it counts only the others.
        let may_wait = || spare_time(links.epochs.current().slots, now()).as_millis() >= 50;
        for nonce in 0..40 {
            let message = batch(&links, nonce);
            while !may_wait() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let began = Instant::now();
            take(&links, &message).await;
            quick += u32::from(began.elapsed().as_millis() < 40);
        }
        assert!(quick >= 20, "{quick} of 40");
    }
}

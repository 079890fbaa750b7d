//! Overload through the nodes' real doors, and what is left of it when its cause has ended.

use std::collections::{BTreeMap, VecDeque};

use marrowgate_replica::Update;
use marrowgate_sim::{Cluster, Processor, Setup, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Conditions, Nonce, Params, Signature, Transaction, Units,
};

const STEP_MS: u64 = 5;
const PRODUCERS: usize = 7;
/// It checks 4,000 signatures a second.
const SLOW_TO_CHECK: Processor = Processor { signature_ns: 500_000, ..Processor::SMALL };

/// Senders who try again when they are told to, and at the next node if theirs does not answer.
struct Senders {
    cluster: Cluster,
    users: [Address; 2],
    request_size: u64,
    sent: u64,
    /// In thousandths of a transaction.
    owed: u64,
    /// By when they are due, each with its node.
    again: BTreeMap<u64, Vec<(usize, Vec<Transaction>)>>,
    open: VecDeque<(u64, usize, Vec<Transaction>)>,
}

impl Senders {
    fn new(request_size: u64) -> Self {
        let params =
            Params { block_time_ms: 1_000, ordinary_units: Units(50_000_000), ..Params::default() };
        let setup = Setup { params, workers: 0, ..Setup::new(PRODUCERS, 0) };
        let mut cluster = Cluster::new(setup, 0).unwrap();
        cluster.nodes.iter_mut().for_each(|node| node.processor = SLOW_TO_CHECK);
        cluster.run_ms(3_000).unwrap();
        let (sent, owed, again, open) = Default::default();
        let users = [0, 1].map(|at| key("user", at).address());
        Self { cluster, users, request_size, sent, owed, again, open }
    }

    fn transfer(&mut self) -> Transaction {
        let [sender, to] = self.users;
        let (chain, action) =
            (self.cluster.committee().chain(), Action::Transfer { to, amount: Amount(1) });
        self.sent += 1;
        let body = Body {
            chain,
            sender,
            nonce: Nonce(self.sent),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    }

    fn step(&mut self, per_s: u64) {
        let now_ms = self.cluster.now_ms();
        let later = self.again.split_off(&(now_ms + 1));
        let mut due =
            Vec::from_iter(std::mem::replace(&mut self.again, later).into_values().flatten());
        self.owed += per_s * STEP_MS;
        while let Some(rest) = self.owed.checked_sub(1_000 * self.request_size) {
            self.owed = rest;
            let at = (self.sent / self.request_size) as usize % PRODUCERS;
            due.push((at, (0..self.request_size).map(|_| self.transfer()).collect()));
        }
        for (at, list) in due {
            let at =
                if self.cluster.nodes[at].replica.is_some() { at } else { (at + 1) % PRODUCERS };
            match self.cluster.request(at, list.clone()) {
                Ok(ticket) => self.open.push_back((ticket, at, list)),
                Err(ms) => self.again.entry(now_ms + ms.max(500)).or_default().push((at, list)),
            }
        }
        self.cluster.run_ms(STEP_MS).unwrap();
        let Self { cluster, again, open, .. } = self;
        open.retain_mut(|(ticket, at, list)| {
            match cluster.answer(*ticket) {
                None if cluster.nodes[*at].replica.is_some() => return true,
                None => {}
                Some(verdicts) => {
                    let mut verdicts = verdicts.iter();
                    list.retain(|_| verdicts.next().is_some_and(Result::is_err));
                }
            }
            let left = (!list.is_empty()).then(|| (*at, std::mem::take(list)));
            again.entry(now_ms + 500).or_default().extend(left);
            false
        });
    }

    /// Offers so many a second for so long, and gives how many a second were confirmed meanwhile.
    fn offer(&mut self, per_s: u64, seconds: u64) -> u64 {
        self.cluster.nodes[0].updates = Some(Vec::new());
        (0..seconds * 1_000 / STEP_MS).for_each(|_| self.step(per_s));
        let updates = self.cluster.nodes[0].updates.take().into_iter().flatten();
        let count = |update| match update {
            Update::Confirmed(logged) => logged.outcome.receipts.len() as u64,
            _ => 0,
        };
        updates.map(count).sum::<u64>() / seconds
    }

    /// How long a new transfer takes to become final at the slowest node.
    fn wait_ms(&mut self) -> u64 {
        let began_ms = self.cluster.now_ms();
        let probes = Vec::from_iter((0..PRODUCERS).map(|at| (at, vec![self.transfer()])));
        let ids: Vec<_> = probes.iter().map(|(_, list)| list[0].id()).collect();
        self.again.entry(began_ms).or_default().extend(probes);
        while !ids.iter().all(|&id| self.cluster.audit.is_final(id)) {
            assert!(self.cluster.now_ms() < began_ms + 60_000, "{}", self.cluster.describe());
            self.step(0);
        }
        self.cluster.now_ms() - began_ms
    }
}

fn holds_its_rate_and_recovers(request_size: u64) {
    let mut senders = Senders::new(request_size);
    senders.offer(3_400, 4);
    let peak = senders.offer(3_400, 6);
    senders.offer(3 * peak, 5);
    senders.cluster.kill(3);
    let without_one = senders.offer(3 * peak, 10);
    senders.cluster.start(3).unwrap();
    let rate = without_one.midpoint(senders.offer(3 * peak, 10));
    // The senders give up what no node has taken.
    (senders.again, senders.open) = Default::default();
    senders.offer(0, 10);
    let wait_ms = senders.wait_ms();
    println!(
        "{request_size} a request: {rate} of {peak} a second, {without_one} without one, then {wait_ms} ms"
    );
    assert!(peak >= 3_200 && rate >= peak * 9 / 10 && wait_ms <= 1_500);
}

#[test]
fn three_times_the_capacity_in_small_requests_with_a_producer_killed() {
    holds_its_rate_and_recovers(10);
}

#[test]
fn the_same_in_large_requests() {
    holds_its_rate_and_recovers(500);
}

#[test]
fn sixty_idle_producers_have_a_block_in_every_slot_soon_after_a_shortage_of_processor() {
    // A twentieth of a core each, of which an idle round takes half.
    let usual = Processor { message_ns: 1_100_000, vote_ns: 1_500_000, ..Processor::SMALL };
    let short = Processor { message_ns: 3 * usual.message_ns, vote_ns: 3 * usual.vote_ns, ..usual };
    let mut cluster =
        Cluster::new(Setup { params: Params::default(), ..Setup::new(60, 0) }, 0).unwrap();
    cluster.run_ms(4_000).unwrap();
    let mut blocks_in = |processor, slots: u64| {
        cluster.nodes.iter_mut().for_each(|node| node.processor = processor);
        let before = cluster.audit.finalized().height;
        cluster.run_ms(slots * 2_000).unwrap();
        cluster.audit.finalized().height.0 - before.0
    };
    let blocks = [(usual, 4), (short, 8), (usual, 3), (usual, 6)].map(|(it, n)| blocks_in(it, n));
    println!("{blocks:?}");
    assert!(blocks[0] >= 3 && blocks[1] < 8 && blocks[3] >= 6, "{blocks:?}");
}

//! Measuring the follower tree under load, on ordinary links at three sites.

use std::collections::BTreeMap;

use marrowgate_replica::{Relation, Settings, Update};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Params, Signature, Transaction, TxId,
    Units,
};

use crate::setup::address;
use crate::{Checked, Cluster, Line, Setup};

const STEP_MS: u64 = 10;
/// The size of a transfer. One transaction stands for this many, or thousands of nodes would take hours.
const TRANSFER_BYTES: u64 = 170;
const TRANSFERS_EACH: u64 = 10;
/// A node gives a handshake up after this long.
const HANDSHAKE_LIMIT_MS: u64 = 10_000;

/// A cluster with 2 s blocks, and what its nodes and senders have seen.
pub struct Survey {
    /// The nodes.
    pub cluster: Cluster,
    /// For each node, when it published each final height.
    finals_ms: Vec<BTreeMap<u64, u64>>,
    heights: BTreeMap<TxId, u64>,
    nonce: Nonce,
}

/// What a stretch of load showed.
#[derive(Debug, Clone, Copy)]
pub struct Findings {
    /// From the median producer having a block final until a follower has: the p50, the p99 and the most.
    pub lag_ms: [u64; 3],
    /// The same, from a transaction's submission until its node has it final.
    pub wait_ms: [u64; 3],
    /// What the busiest follower sent, in percent of the load's size.
    pub busiest_percent: u64,
    /// How many in a thousand were refused. They are not sent again.
    pub refused_per_1k: usize,
}

fn spread(mut values: Vec<u64>) -> [u64; 3] {
    values.sort_unstable();
    [50, 99, 100].map(|share| values[(values.len() - 1) * share / 100])
}

impl Survey {
    /// Starts every node at once from four seeds, with dials of up to `dial_ms`.
    pub fn new(
        producers: usize,
        followers: usize,
        settings: Settings,
        dial_ms: u64,
        seed: u64,
    ) -> Checked<Self> {
        let (params, setup) = (Params::default(), Setup::new(producers, followers));
        let mut cluster =
            Cluster::new(Setup { seeds: 4, workers: 0, params, settings, ..setup }, seed)?;
        (cluster.weather.dial_ms, cluster.weather.unanswered_dial_ms) =
            (dial_ms, HANDSHAKE_LIMIT_MS);
        for (at, node) in cluster.nodes.iter_mut().enumerate() {
            (node.line, node.updates) = (Line::at_site(at % 3), Some(Vec::new()));
        }
        let finals_ms = vec![BTreeMap::new(); cluster.nodes.len()];
        Ok(Self { cluster, finals_ms, heights: BTreeMap::new(), nonce: Nonce::ZERO })
    }

    /// The followers that are running.
    pub fn followers(&self) -> Vec<usize> {
        let Cluster { setup, nodes, .. } = &self.cluster;
        (setup.producers..nodes.len()).filter(|&at| nodes[at].replica.is_some()).collect()
    }

    /// Lets time pass with no load.
    pub fn rest(&mut self, ms: u64) -> Checked {
        for _ in 0..ms / STEP_MS {
            self.cluster.run_ms(STEP_MS)?;
            let now_ms = self.cluster.now_ms();
            for (at, node) in self.cluster.nodes.iter_mut().enumerate() {
                for update in node.updates.iter_mut().flat_map(|updates| updates.drain(..)) {
                    match update {
                        Update::Final(block) => {
                            _ = self.finals_ms[at].insert(block.height.0, now_ms)
                        }
                        Update::Confirmed(block) if at == 0 => {
                            for transaction in block.batches.iter().flat_map(|it| it.transactions())
                            {
                                self.heights
                                    .entry(transaction.id())
                                    .or_insert(block.reference.height.0);
                            }
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(())
    }

    /// Offers the bytes of `per_s` transfers a second for `ms`, through the followers in turn, or the producers if there are none. At
    /// `loss_ms` into that, every fifth follower falls silent, and those take no load at all.
    pub fn load(&mut self, per_s: u64, ms: u64, loss_ms: Option<u64>) -> Checked<Findings> {
        let (lost, left): (Vec<_>, Vec<_>) =
            self.followers().into_iter().partition(|at| loss_ms.is_some() && at % 5 == 0);
        let left = if left.is_empty() { (0..self.cluster.setup.producers).collect() } else { left };
        let before: Vec<_> = self.cluster.nodes.iter().map(|node| node.sent_bytes).collect();
        let (first, mut sent) = (self.cluster.audit.finalized().height.0 + 1, Vec::new());
        for passed_ms in (0..ms).step_by(STEP_MS as usize) {
            if Some(passed_ms) == loss_ms {
                lost.iter().for_each(|&at| self.cluster.cut_power(at));
            }
            while (sent.len() as u64) < per_s * (passed_ms + STEP_MS) / (1_000 * TRANSFERS_EACH) {
                let (door, transaction) =
                    (left[sent.len() * 7_919 % left.len()], self.transaction());
                let (id, ticket) = (transaction.id(), self.cluster.submit(door, vec![transaction]));
                sent.push((door, self.cluster.now_ms(), id, ticket));
            }
            self.rest(STEP_MS)?;
        }
        let last = self.cluster.audit.finalized().height.0 + 1;
        self.rest(4 * self.cluster.slot_ms())?;
        let offered = sent.len();
        sent.retain(|&(.., ticket)| !matches!(self.cluster.answer(ticket), Some([Err(_)])));
        // What never came counts as having waited until now.
        let seen_ms = |at: usize, height: u64| {
            self.finals_ms[at].range(height..).next().map_or(self.cluster.now_ms(), |(_, &ms)| ms)
        };
        let lags = (first..=last).flat_map(|height| {
            let producers = 0..self.cluster.setup.producers;
            let [median_ms, ..] = spread(producers.map(|at| seen_ms(at, height)).collect());
            left.iter().map(move |&at| seen_ms(at, height).saturating_sub(median_ms))
        });
        let height_of = |id| self.heights.get(id).copied().unwrap_or(u64::MAX);
        let waits = sent.iter().map(|(door, ms, id, _)| seen_ms(*door, height_of(id)) - ms);
        let busiest = left.iter().map(|&at| self.cluster.nodes[at].sent_bytes - before[at]).max();
        let busiest_percent = 100 * busiest.unwrap_or(0) / (per_s * ms * TRANSFER_BYTES / 1_000);
        Ok(Findings {
            lag_ms: spread(lags.collect()),
            wait_ms: spread(waits.collect()),
            busiest_percent,
            refused_per_1k: (1_000 * (offered - sent.len())).div_ceil(offered),
        })
    }

    fn transaction(&mut self) -> Transaction {
        static SENDER: std::sync::LazyLock<Address> =
            std::sync::LazyLock::new(|| address("user", 0));
        self.nonce = self.nonce.next();
        let (contract, method) = (Address([9; 32]), String::new());
        let input = vec![7; (TRANSFER_BYTES * TRANSFERS_EACH) as usize - 210];
        let (value, max_units, tip) = (Amount::ZERO, Units(1), Amount::ZERO);
        let action = Action::Call(Call { contract, method, input, value, max_units, tip });
        let chain = self.cluster.committee().chain();
        let body = Body {
            chain,
            sender: *SENDER,
            nonce: self.nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).expect("it is small")
    }

    /// How many followers are at each depth, and how many are fed from another site.
    pub fn shape(&self) -> (BTreeMap<usize, usize>, usize) {
        let upstream = |at: usize| {
            let link = self
                .cluster
                .view(at)
                .peers
                .into_iter()
                .find(|it| it.relation == Relation::Upstream);
            Some((at, self.cluster.identity(link?.peer)))
        };
        let upstreams: BTreeMap<_, _> = self.followers().into_iter().filter_map(upstream).collect();
        let mut depths = BTreeMap::new();
        for at in self.followers() {
            let way = std::iter::successors(Some(at), |at| upstreams.get(at).copied());
            *depths.entry(way.take(20).count() - 1).or_default() += 1;
        }
        let site = |at: usize| self.cluster.nodes[at].line.site;
        (depths, upstreams.iter().filter(|&(&at, &above)| site(at) != site(above)).count())
    }
}

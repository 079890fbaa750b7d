//! More load than the processors hold, on a chain whose blocks could hold it.

use std::collections::VecDeque;

use marrowgate_replica::{Refusal, Update};
use marrowgate_sim::{Cluster, Processor, Setup, key};
use marrowgate_types::{
    Action, Amount, Body, Conditions, Nonce, Params, Signature, Transaction, Units,
};

const STEP_MS: u64 = 10;
/// So many unanswered requests are 200 ms of one door's.
const LATE_REQUESTS: usize = 5;
const SLOT_MS: u64 = 500;
/// It executes 33,000 transfers a second, if it does nothing else.
const SLOW_TO_EXECUTE: Processor =
    Processor { signature_ns: 1_000, unit_ns: 700, ..Processor::SMALL };
/// It checks 20,000 signatures a second.
const SLOW_TO_CHECK: Processor =
    Processor { signature_ns: 100_000, unit_ns: 50, ..Processor::SMALL };

/// Offers so many transfers a second, spread over all. Gives those that were confirmed in a second,
/// and the longest time between two blocks, once the producers have had ten seconds to learn.
fn offer(processors: [Processor; 4], per_s: u64) -> (usize, u64) {
    offer_with_seed(processors, per_s, 0)
}

fn offer_with_seed(processors: [Processor; 4], per_s: u64, seed: u64) -> (usize, u64) {
    let params =
        Params { block_time_ms: SLOT_MS, ordinary_units: Units(50_000_000), ..Params::default() };
    let mut cluster = Cluster::new(Setup { params, workers: 0, ..Setup::new(4, 0) }, seed).unwrap();
    cluster.nodes.iter_mut().zip(processors).for_each(|(node, it)| node.processor = it);
    let (chain, [sender, to]) =
        (cluster.committee().chain(), [0, 1].map(|at| key("user", at).address()));
    let mut transfers = (0..).map(|nonce| {
        let action = Action::Transfer { to, amount: Amount(1) };
        let body = Body {
            chain,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    });
    let (mut confirmed, mut last_ms, mut longest_gap_ms) = (0, 0, 0);
    let mut doors: [(VecDeque<u64>, u64); 4] = Default::default();
    for step in 0..20_000 / STEP_MS {
        cluster.nodes[0].updates = Some(Vec::new());
        // As a node's API does, a door that is full or late stays shut for a while, and checks nothing.
        let door = step as usize % 4;
        let (tickets, shut_until_ms) = &mut doors[door];
        while let Some(verdicts) = tickets.front().and_then(|&ticket| cluster.answer(ticket)) {
            if let Some(Err(Refusal::Full { retry_after_ms })) = verdicts.last() {
                *shut_until_ms = cluster.now_ms() + retry_after_ms;
            }
            tickets.pop_front();
        }
        if *shut_until_ms <= cluster.now_ms() && tickets.len() < LATE_REQUESTS {
            let some = transfers.by_ref().take((per_s * STEP_MS / 1_000) as usize);
            tickets.push_back(cluster.submit(door, some.collect()));
        }
        cluster.run_ms(STEP_MS).unwrap();
        let (now_ms, has_learnt) = (cluster.now_ms(), cluster.now_ms() > 10_000);
        longest_gap_ms = if has_learnt { longest_gap_ms.max(now_ms - last_ms) } else { 0 };
        for update in cluster.nodes[0].updates.iter().flatten() {
            if let Update::Confirmed(logged) = update {
                confirmed += if has_learnt { logged.transactions().count() } else { 0 };
                last_ms = now_ms;
            }
        }
    }
    let fetched: u64 = cluster.views().map(|view| view.counters.fetched_batches).sum();
    println!(
        "{per_s} offered, {fetched} batches fetched, {} confirmed, at most {longest_gap_ms} ms apart",
        confirmed / 10
    );
    (confirmed / 10, longest_gap_ms)
}

#[test]
fn blocks_stay_on_time_and_the_rate_near_its_peak_when_execution_is_the_limit() {
    let [(peak, _), (rate, gap_ms)] = [16_000, 50_000].map(|it| offer([SLOW_TO_EXECUTE; 4], it));
    assert!(peak >= 13_000 && rate >= peak * 9 / 10 && gap_ms < SLOT_MS * 3 / 2);
}

#[test]
fn the_same_when_signatures_are_the_limit() {
    let [(peak, _), (rate, gap_ms)] = [17_000, 50_000].map(|it| offer([SLOW_TO_CHECK; 4], it));
    assert!(peak >= 15_000 && rate >= peak * 9 / 10 && gap_ms < SLOT_MS * 2);
}

/// A leader who names batches that still await the others' checks loses its round in some runs only.
#[test]
fn and_so_with_other_seeds() {
    for seed in 1..=4 {
        let (rate, gap_ms) = offer_with_seed([SLOW_TO_CHECK; 4], 50_000, seed);
        assert!(rate >= 17_000 * 9 / 10 && gap_ms < SLOT_MS * 2, "seed {seed}");
    }
}

#[test]
fn one_slow_producer_of_four_does_not_set_the_rate() {
    let quick = Processor::SMALL;
    assert!(offer([quick, quick, quick, SLOW_TO_EXECUTE], 30_000).0 >= 28_000);
}

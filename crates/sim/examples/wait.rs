//! The wait of a steady load through one of 60 producers on ordinary links at three sites, in virtual
//! time, and what each kind of message costs a block. The way between client and node is left out.
//!
//! `cargo run --release -p marrowgate-sim --example wait -- [SLOT_MS] [RATE] [SILENT] [SEED] [SECONDS] [JOB_MS]`
//!
//! The silent producers are paused 2 s into the load. Every tenth producer takes up to `JOB_MS` over
//! each job.

use std::collections::VecDeque;

use marrowgate_replica::Update;
use marrowgate_sim::{Checked, Cluster, Costs, Line, Processor, Setup, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Signature, Transaction, Units,
};

const PRODUCERS: usize = 60;
const STEP_MS: u64 = 2;

/// It takes as much of a link as a transfer among strangers, with some to spare.
fn payment() -> Action {
    let (contract, method, input) = (Address([1; 32]), String::new(), vec![7; 96]);
    let (value, max_units, tip) = (Amount::ZERO, Units(1), Amount::ZERO);
    Action::Call(Call { contract, method, input, value, max_units, tip })
}

fn main() -> Checked {
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let (rate, silent) = (argument(2, 2_000), argument(3, 0) as usize);
    let (seed, load_ms) = (argument(4, 0), argument(5, 12) * 1_000);
    let mut setup = Setup { workers: 0, ..Setup::new(PRODUCERS, 0) };
    (setup.params.block_time_ms, setup.settings.checkpoint_blocks) = (argument(1, 300), 64);
    let mut cluster = Cluster::new(setup, seed)?;
    for (at, node) in cluster.nodes.iter_mut().enumerate() {
        let job_ms = if at % 10 == 9 { argument(6, 4) } else { 4 };
        (node.line, node.processor, node.job_ms) =
            (Line::at_site(at % 3), Processor::SMALL, job_ms);
    }
    cluster.run_ms(6_000)?;
    let door = seed as usize % 3;
    cluster.nodes[door].updates = Some(Vec::new());
    let costs = Costs::count(&mut cluster);
    let (chain, sender) = (cluster.committee().chain(), key("user", 0).address());
    let (began_ms, mut sent_ms) = (cluster.now_ms(), Vec::new());
    let (mut confirmed, mut waits_ms, mut blocks) = (VecDeque::new(), Vec::new(), 0);
    let sent_before = cluster.nodes[door].sent_bytes;
    for ms in (0..load_ms + 3_000).step_by(STEP_MS as usize) {
        if ms == 2_000 {
            (PRODUCERS - silent..PRODUCERS).for_each(|at| cluster.pause(at));
        }
        let due = (sent_ms.len() as u64..ms.min(load_ms) * rate / 1_000).map(|nonce| {
            let (nonce, action) = (Nonce(nonce), payment());
            let body = Body {
                chain,
                sender,
                nonce,
                expires: None,
                key: None,
                conditions: Conditions::NONE,
                action,
            };
            Transaction::new(body, Signature::ZERO).expect("a payment is small")
        });
        let due: Vec<_> = due.collect();
        if !due.is_empty() {
            sent_ms.resize(sent_ms.len() + due.len(), began_ms + ms);
            cluster.submit(door, due);
        }
        cluster.run_ms(STEP_MS)?;
        for update in cluster.nodes[door].updates.iter_mut().flat_map(std::mem::take) {
            confirmed.extend(if let Update::Confirmed(it) = update { Some(it) } else { None });
        }
        let saved = cluster.view(door).finalized.block.height;
        while let Some(logged) = confirmed.pop_front_if(|it| it.block.height <= saved) {
            let sent = logged.transactions().map(|it| sent_ms[it.body().nonce.0 as usize]);
            waits_ms.extend(sent.map(|sent_ms| cluster.now_ms() - sent_ms));
            blocks += 1;
        }
    }
    waits_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits_ms[waits_ms.len() * percent / 100]);
    let fetched: u64 = cluster.views().map(|view| view.counters.fetched_batches).sum();
    let kbit_per_s = (cluster.nodes[door].sent_bytes - sent_before) * 8 / load_ms;
    println!(
        "p50 {p50}, p99 {p99} ms. {} of {} final in {blocks} blocks, {fetched} batches fetched, \
         {kbit_per_s} kbit/s from the entry node",
        waits_ms.len(),
        sent_ms.len()
    );
    println!("packets a block: {}", costs.each(blocks));
    Ok(())
}

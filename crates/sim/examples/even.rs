//! An even load through 60 producers at three sites, in virtual time: what each block holds, and the
//! wait of the slowest 1%. One large call stands for ten transfers.
//!
//! `cargo run --release -p marrowgate-sim --example even -- [RATE] [MBIT_PER_S] [LOSS_PER_10K] [SIGNATURE_NS] [SLOTS] [SEED]`

use std::collections::BTreeMap;

use marrowgate_replica::Update;
use marrowgate_sim::{Checked, Cluster, Costs, Line, Processor, Setup, key};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Params, Signature, Transaction, Units,
};

const PRODUCERS: usize = 60;
const STEP_MS: u64 = 10;
const TRANSFERS_PER_CALL: u64 = 10;
/// What a transfer takes on a link, and what a call takes there beside its input.
const TRANSFER_BYTES: u64 = 130;
const CALL_BYTES: u64 = 74;
/// This makes a block take about 1.3 µs for each transfer.
const UNIT_NS: u64 = 37;

fn main() -> Checked {
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let params = Params { ordinary_units: Units(24_000_000), ..Params::default() };
    let setup = Setup { params, workers: 0, ..Setup::new(PRODUCERS, 0) };
    let mut cluster = Cluster::new(setup, argument(6, 0))?;
    let (kbit_per_s, loss_per_10k) = (Some(1_000 * argument(2, 100)), argument(3, 50));
    let signature_ns = TRANSFERS_PER_CALL * argument(4, 12_000);
    for (at, node) in cluster.nodes.iter_mut().enumerate() {
        node.line = Line { kbit_per_s, loss_per_10k, ..Line::at_site(at % 3) };
        node.processor = Processor { signature_ns, unit_ns: UNIT_NS, ..Processor::SMALL };
    }
    cluster.run_ms(6_000)?;
    cluster.nodes[0].updates = Some(Vec::new());
    let costs = Costs::count(&mut cluster);
    let (chain, sender) = (cluster.committee().chain(), key("user", 0).address());
    let mut calls = (0..).map(|nonce| {
        let input = vec![7; (TRANSFERS_PER_CALL * TRANSFER_BYTES - CALL_BYTES) as usize];
        let (contract, method) = (Address([1; 32]), String::new());
        let (value, max_units, tip) = (Amount::ZERO, Units(1), Amount::ZERO);
        let action = Action::Call(Call { contract, method, input, value, max_units, tip });
        let body = Body {
            chain,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        (nonce as usize % PRODUCERS, Transaction::new(body, Signature::ZERO).expect("it is small"))
    });
    let per_step = (argument(1, 20_000) * STEP_MS / 1_000 / TRANSFERS_PER_CALL) as usize;
    let (steps_per_slot, slots) = (cluster.slot_ms() / STEP_MS, argument(5, 8));
    let (mut sent_ms, mut blocks, mut waits_ms) = (BTreeMap::new(), Vec::new(), Vec::new());
    for step in 0..(slots + 3) * steps_per_slot {
        if step == slots * steps_per_slot {
            println!("packets a slot to each producer: {}", costs.each(slots as usize * PRODUCERS));
        }
        for (door, call) in
            calls.by_ref().take(per_step * usize::from(step < slots * steps_per_slot))
        {
            sent_ms.insert(call.id(), cluster.now_ms());
            cluster.submit(door, vec![call]);
        }
        cluster.run_ms(STEP_MS)?;
        for update in cluster.nodes[0].updates.iter_mut().flat_map(std::mem::take) {
            blocks.extend(if let Update::Confirmed(logged) = update { Some(logged) } else { None });
        }
        let last = cluster.view(0).finalized.block.height;
        for logged in blocks.extract_if(.., |it| it.block.height <= last) {
            let times = logged.transactions().filter_map(|it| sent_ms.remove(&it.id()));
            waits_ms.extend(times.map(|ms| cluster.now_ms() - ms));
            println!(
                "block {}: {} transfers in {} batches, final after {} ms",
                logged.block.height,
                logged.transactions().count() as u64 * TRANSFERS_PER_CALL,
                logged.batches.len(),
                cluster.now().ms_since(logged.block.time)
            );
        }
    }
    waits_ms.sort_unstable();
    let fetched: u64 = cluster.views().map(|view| view.counters.fetched_batches).sum();
    println!(
        "p99 {} ms, {} transfers refused or not final, {fetched} batches fetched",
        waits_ms[waits_ms.len() * 99 / 100],
        sent_ms.len() as u64 * TRANSFERS_PER_CALL
    );
    Ok(())
}

//! Blocks under a steady load on small machines, in virtual time: what each holds, and how long
//! after its slot the last producer has it final.
//!
//! `cargo run --release -p marrowgate-sim --example pipeline -- [PRODUCERS] [RATE] [ONE_WAY_MS] [ORDINARY_UNITS]`

use marrowgate_replica::Update;
use marrowgate_sim::{Checked, Cluster, Line, Processor, Setup, key};
use marrowgate_types::{
    Action, Amount, Body, Conditions, Nonce, Params, Signature, Transaction, Units,
};

const SLOTS: u64 = 10;
const STEP_MS: u64 = 10;

fn main() -> Checked {
    let argument = |at, default: u64| {
        std::env::args().nth(at).map_or(default, |text| text.parse().expect("give numbers"))
    };
    let (producers, rate) = (argument(1, 4) as usize, argument(2, 20_000));
    let ordinary_units = Units(argument(4, Params::default().ordinary_units.0));
    let params = Params { ordinary_units, ..Params::default() };
    let mut cluster = Cluster::new(Setup { params, ..Setup::new(producers, 0) }, 0)?;
    let line =
        Line { kbit_per_s: Some(1_000_000), delay_ms: argument(3, 0) / 2, ..Line::default() };
    cluster.nodes.iter_mut().for_each(|it| (it.line, it.processor) = (line, Processor::SMALL));
    cluster.nodes[0].updates = Some(Vec::new());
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
        Transaction::new(body, Signature::ZERO).expect("a transfer is small")
    });
    let mut blocks = Vec::new();
    for step in 0..SLOTS * cluster.slot_ms() / STEP_MS {
        let some = transfers.by_ref().take((rate * STEP_MS / 1_000) as usize).collect();
        cluster.submit(step as usize % producers, some);
        cluster.run_ms(STEP_MS)?;
        for update in cluster.nodes[0].updates.iter_mut().flat_map(std::mem::take) {
            blocks.extend(if let Update::Confirmed(logged) = update { Some(logged) } else { None });
        }
        let everywhere = cluster.views().map(|view| view.finalized.block.height).min();
        for logged in blocks.extract_if(.., |it| Some(it.block.height) <= everywhere) {
            let (height, late_ms) =
                (logged.block.height, cluster.now().ms_since(logged.block.time));
            let (batches, count) = (logged.batches.len(), logged.transactions().count());
            println!(
                "block {height}: {count} transfers in {batches} batches, final after {late_ms} ms"
            );
        }
    }
    Ok(())
}

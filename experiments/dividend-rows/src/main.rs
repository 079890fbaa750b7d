//! Pays 400,000 members again and again, changing some of them in between, and prints what each
//! dividend costs in units and adds to the state that every node keeps for ever.

#[path = "../../../crates/treasury/tests/sandbox/chain.rs"]
#[allow(dead_code)]
mod chain;

use chain::{ANN, Chain, WEALTH, members};
use marrowgate_ledger::sandbox::call;
use marrowgate_types::encode;

fn main() {
    let code = std::fs::read("target/wasm32-unknown-unknown/release/payer.wasm").unwrap();
    let first = members(400_000, 8);
    let loaded = Chain::with(&first);
    for method in ["keep_snapshot", "store_rows"] {
        let (mut chain, mut members) = (loaded.clone(), first.clone());
        let payer = chain.sandbox.deploy(ANN, &code, &[chain.treasury.register]);
        chain.sandbox.fund(payer, WEALTH);
        let mut number = 0u32;
        let mut pay = |chain: &mut Chain| {
            number += 1;
            let input = encode(&(number, 10u128.pow(30) + u128::from(number) * 10u128.pow(29)));
            let receipt = chain.sandbox.call(ANN, call(payer, method, input));
            assert_eq!(receipt.failure(), None);
            while chain.sandbox.state().unfolded_credits() > 0 {
                chain.sandbox.block();
            }
            (receipt.call().unwrap().used, receipt.call().unwrap().steps + 1)
        };
        let (units, blocks) = pay(&mut chain);
        let mut bytes = chain.sync_to_empty_store();
        println!(
            "{method}: {units} units, {blocks} blocks, {bytes} bytes of state after the first"
        );
        for changed in [0, 400, 4_000, 40_000, 400_000] {
            members[..changed].iter_mut().for_each(|member| member.shares += 1);
            chain.import(&chain.plan(&members));
            pay(&mut chain);
            let before = std::mem::replace(&mut bytes, chain.sync_to_empty_store());
            println!(
                "  {changed:>6} members changed: the next adds {:>9} bytes",
                bytes as i64 - before as i64
            );
        }
    }
}

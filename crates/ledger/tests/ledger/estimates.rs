//! Estimates count the lock, and what is in the line.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{MAX_EXTENSIONS, Params, Units};

use crate::puppet::*;

#[test]
fn a_calls_span_in_a_free_contract_is_estimated_from_its_units() {
    let (mut chain, contract) = one_puppet(0);
    let (state, call) = (chain.state().clone(), capped(script().idle(95_000).on(contract), 96_000));
    let estimate = state.estimate_blocks(call.max_units, call.tip).unwrap();
    chain.call(alice(), call);
    assert_eq!(estimate, chain.state().height().0 - state.height().0);
}

#[test]
fn an_estimate_counts_the_effort_that_ends_a_step_before_its_units_do() {
    let fast = Params { block_time_ms: 200, block_units: Units(1_000_000), ..Params::default() };
    let mut start = Sandbox::with_params(fast);
    let contract = puppets(&mut start, 1, 1 << 40)[0];
    for work in [script().idle(600_000), script().pay_many(80_000, 1)] {
        for (tip, extensions) in [(0, MAX_EXTENSIONS), (1, 0), (1, MAX_EXTENSIONS / 2)] {
            let (mut chain, call) = (start.clone(), tipped(work.clone().on(contract), tip));
            chain.extensions = extensions;
            let simulated = chain.state().simulate(alice(), &call).unwrap();
            let promised =
                if extensions == 0 { simulated.blocks_unextended } else { simulated.blocks_now };
            let id = send(&mut chain, alice(), capped(call, simulated.units.0));
            let mut left = Vec::new();
            while !chain.block().receipts.iter().any(|it| it.id == id && it.ended()) {
                left.push(chain.state().computations().unwrap()[0].blocks_left);
            }
            let taken = 1 + left.len() as u64;
            let is_near =
                |estimate: u64, taken: u64| estimate <= 2 * taken && taken <= estimate * 3 / 2 + 1;
            assert!(is_near(promised, taken), "{promised} for {taken}, with a tip of {tip}");
            assert!(
                left.iter().zip((1..taken).rev()).skip(2).all(|(&it, left)| is_near(it, left)),
                "{left:?}"
            );
        }
    }
}

#[test]
fn a_waiting_call_and_a_simulation_count_the_long_calls_that_are_ahead() {
    for ahead in [1, 5, 600] {
        let (mut chain, contract) = one_puppet(0);
        let units = if ahead > 5 { 2_500 } else { 100_000 };
        for _ in 0..=ahead {
            send(&mut chain, alice(), capped(script().idle(units).on(contract), units + 100));
        }
        let short = capped(script().on(contract), 100);
        let id = send(&mut chain, bob(), short.clone());
        chain.block();
        let (state, nonce) = (chain.state().clone(), chain.receipt(id).unwrap().nonce);
        let open = state.open_call(bob(), nonce).unwrap().unwrap();
        let simulated = state.simulate(bob(), &short).unwrap().blocks_now;
        chain.wait(id);
        let taken = chain.state().height().0 - state.height().0;
        assert_eq!(open.ahead, Some(ahead));
        for estimate in [open.blocks_left, simulated] {
            assert!(estimate.abs_diff(taken) <= 1 + taken / 10, "{estimate} for {taken}");
        }
    }
}

#[test]
fn a_senders_open_calls_are_listed_by_nonce() {
    let mut chain = Sandbox::new();
    let contract = puppets(&mut chain, 1, 0)[0];
    let ids =
        [bob(), alice(), bob()].map(|it| send(&mut chain, it, script().forever().on(contract)));
    chain.block();
    let listed = chain.state().open_calls_of(bob()).map(|receipt| receipt.unwrap().id);
    assert!(listed.eq([ids[0], ids[2]]));
}

#[test]
fn a_simulation_gives_the_fee_of_a_call_that_cannot_start() {
    let (mut chain, contract) = one_puppet(0);
    for (method, max_units, tip) in [("absent", 9, 0), ("absent", 9, 7), ("run", 1, 7)] {
        let mut call = tipped(capped(script().on(contract), max_units), tip);
        call.method = method.into();
        let simulated = chain.state().simulate(bob(), &call).unwrap();
        assert_eq!(simulated.fee, chain.call(bob(), call).fee, "{method} with a tip of {tip}");
    }
}

//! Estimates count the lock, and what is in the line.

use marrowgate_ledger::sandbox::Sandbox;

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

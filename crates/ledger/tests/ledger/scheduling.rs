//! Which computations step, and who gets a place.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Status, Wait};
use marrowgate_types::{Amount, Params, TxId, Units};

use crate::puppet::*;

fn status(chain: &Sandbox, id: TxId) -> Status {
    chain.receipt(id).unwrap().status.clone()
}

#[test]
fn a_lone_computation_gets_the_whole_budget_and_its_steps_form_a_chain() {
    let (mut chain, contract) = one_puppet(0);
    let id = send(&mut chain, alice(), script().idle(45_000).on(contract));
    chain.block();
    let mut frozen = Some(chain.state().computations().unwrap()[0].frozen);
    for step in 1..=5 {
        chain.block();
        let &[continuation] = chain.continuations() else { panic!("one step is due") };
        assert_eq!((continuation.computation, continuation.step), (id, step));
        assert_eq!((continuation.units, Some(continuation.before)), (Units(10_000), frozen));
        frozen = continuation.after;
    }
    assert_eq!((frozen, status(&chain, id)), (None, Status::Succeeded));
}

#[test]
fn an_honest_call_among_499_endless_loops_ends_on_time_and_nobody_starves() {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 501, 0);
    for &contract in &contracts[..499] {
        send(&mut chain, bob(), tipped(script().forever().on(contract), 4));
    }
    while chain.state().computations().unwrap().len() < 499 {
        chain.block();
    }
    // A contract that holds no more than the others has only every second block.
    chain.fund(contracts[499], Amount(1));
    let tip = chain.state().leading_tip().unwrap();
    assert_eq!(tip, Amount(5));
    let call = tipped(script().idle(200_000).on(contracts[499]), tip.0);
    let simulation = chain.state().simulate(alice(), &call).unwrap();
    let honest = send(&mut chain, alice(), call);
    let the_501st = send(&mut chain, alice(), script().idle(2_050).on(contracts[500]));
    chain.block();
    let began = chain.state().height();

    let mut last_steps = BTreeMap::new();
    while status(&chain, honest) == Status::Running {
        assert_eq!(status(&chain, the_501st), Status::Waiting(Wait::Place));
        chain.block();
        let (height, steps) = (chain.state().height().0, chain.continuations());
        assert!(steps.iter().all(|step| step.units >= Units(250)));
        last_steps.extend(steps.iter().map(|step| (step.computation, height)));
        assert!(last_steps.values().all(|last| height - last < 20));
        assert!(height - began.0 < 20 || last_steps.len() == 500);
    }
    // It gets the 3,750 units that the groups leave, and its own least steps.
    let blocks = chain.state().height().0 - began.0 + 1;
    assert!(blocks.abs_diff(198_000 * 20 / (3_750 * 20 + 250)) <= 2, "{blocks}");
    assert!(blocks.abs_diff(simulation.blocks_now) <= 1);
    assert_eq!(status(&chain, the_501st), Status::Running);
    let started = chain.state().height().0;
    chain.wait(the_501st);
    assert!(chain.state().height().0 - started <= 20);
}

#[test]
fn spare_units_go_to_the_highest_tip_then_the_least_left_and_pass_on() {
    let mut chain = Sandbox::new();
    let contracts = puppets(&mut chain, 3, 0);
    let mut start = |index: usize, max_units, tip| {
        let call = script().idle(5_750).on(contracts[index]);
        send(&mut chain, alice(), tipped(capped(call, max_units), tip))
    };
    let (last, second, first) = (start(0, 9_000, 0), start(1, 8_000, 0), start(2, 99_000, 1));
    chain.block();
    let queue = chain.state().computations().unwrap();
    assert_eq!(queue.iter().map(|live| live.id).collect::<Vec<_>>(), [first, second, last]);
    chain.block();
    let steps = chain.continuations().iter().map(|step| (step.computation, step.after.is_none()));
    assert_eq!(steps.collect::<Vec<_>>(), [(first, true), (second, true), (last, false)]);
}

#[test]
fn no_block_takes_more_steps_than_least_steps_fit() {
    let mut chain = Sandbox::new();
    for contract in puppets(&mut chain, 120, 0) {
        send(&mut chain, alice(), script().idle(2_000).on(contract));
    }
    chain.block();
    for _ in 0..3 {
        chain.block();
        assert_eq!(chain.continuations().len(), 40);
    }
}

#[test]
fn free_places_go_by_turns_to_the_highest_tip_and_the_longest_wait() {
    let mut chain = Sandbox::with_params(Params { max_live: 1, ..Params::default() });
    let contracts = puppets(&mut chain, 7, 0);
    let mut start = |index: usize, tip| {
        send(&mut chain, alice(), tipped(script().idle(3_000).on(contracts[index]), tip))
    };
    let ids =
        [(0, 0), (1, 0), (2, 1), (3, 9), (4, 8), (5, 7)].map(|(index, tip)| start(index, tip));
    let behind = send(&mut chain, bob(), script().on(contracts[1]));
    let short = send(&mut chain, bob(), script().on(contracts[6]));
    let mut order: Vec<_> = chain.block().included().collect();
    for _ in 0..7 {
        order.extend(chain.block().included());
    }
    assert_eq!(order, [ids[0], behind, short, ids[3], ids[1], ids[4], ids[2], ids[5]]);
}

#[test]
fn a_run_that_finds_no_place_leaves_no_trace_and_is_not_charged() {
    let mut chain = Sandbox::with_params(Params { max_live: 1, ..Params::default() });
    let contracts = puppets(&mut chain, 2, 10);
    let call = script().set(b"key", b"").pay(bob(), 10).idle(3_000).on(contracts[1]);
    let alone = chain.clone().call(alice(), call.clone());
    send(&mut chain, bob(), script().idle(25_000).on(contracts[0]));
    let id = send(&mut chain, alice(), call);
    chain.block();
    assert_eq!(chain.state().storage(contracts[1], b"key").unwrap(), None);
    assert_eq!(chain.state().account(contracts[1]).unwrap().locked_by, None);
    let receipt = chain.wait(id);
    assert_eq!((receipt.status, receipt.fee), (Status::Succeeded, alone.fee));
}

#[test]
fn a_call_that_is_cancelled_while_it_waits_for_a_place_pays_for_the_run_that_it_had() {
    let mut chain = Sandbox::with_params(Params { max_live: 1, ..Params::default() });
    let contracts = puppets(&mut chain, 2, 0);
    send(&mut chain, alice(), script().forever().on(contracts[0]));
    let id = send(&mut chain, alice(), script().forever().on(contracts[1]));
    chain.block();
    cancel(&mut chain, id);
    assert_eq!(chain.wait(id).call().unwrap().used, Units(2_000));
    assert_eq!(chain.state().lines(None, 9).unwrap(), []);
}

#[test]
fn computations_that_would_freeze_a_gigabyte_at_once_start_over_several_blocks() {
    let mut chain = Sandbox::new();
    let every_page = (0..480).fold(script().op(Op::Grow, &[30]), |script, page| {
        script.op(Op::Idle, &[131_072 + 4_096 * page]).counting(0)
    });
    for contract in puppets(&mut chain, 100, 0) {
        send(&mut chain, alice(), every_page.clone().forever().on(contract));
    }
    let started = [(); 7].map(|()| chain.block().included().count());
    assert_eq!((started.iter().max(), started.iter().sum()), (Some(&34), 100));
}

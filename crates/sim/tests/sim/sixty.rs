//! Sixty producers at the edges of the fault model, with 2 s blocks.

use marrowgate_sim::{Lie, Position, Run, Setup, Work};
use marrowgate_types::{Action, Nonce, Params, Units};

const LIVE: usize = 500;

fn sixty(workers: usize) -> Run {
    let params = Params { block_units: Units(6_500), ..Params::default() };
    Run::new(Setup { params, workers, ..Setup::new(60, 2) }, 1).unwrap()
}

/// A chain with traffic and 500 computations that never end, in the middle of a slot.
fn busy() -> (Run, Vec<Nonce>) {
    let mut run = sixty(LIVE);
    run.clients.calls = false;
    let endless = |at| Action::Call(Work::of(10_000_000).call(Setup::worker(at)));
    let calls: Vec<_> = (0..LIVE).map(|at| run.clients.next(endless(at))).collect();
    let nonces = calls.iter().map(|call| call.body().nonce).collect();
    run.cluster.submit(0, calls);
    run.await_that("all are live", |run| run.cluster.audit.open_calls() == LIVE).unwrap();
    (run.clients.calls, run.traffic_ms) = (true, Some(400));
    run.pass_ms(500).unwrap();
    (run, nonces)
}

fn confirmed(run: &Run, at: usize) -> u64 {
    run.cluster.view(at).confirmed.block.height.0
}

/// Everything confirmed so far must become final, with all 500 still live.
fn finish(mut run: Run, nonces: Vec<Nonce>) {
    let height = run.cluster.audit.confirmed_height();
    run.await_that("all is final", |run| run.cluster.audit.finalized().height >= height).unwrap();
    run.await_that("all are ready", |run| run.cluster.views().all(|view| view.ready)).unwrap();
    assert_eq!(run.cluster.view(0).confirmed.state.computations().unwrap().len(), LIVE);
    let cancels = nonces.into_iter().map(|nonce| run.clients.next(Action::Cancel { nonce }));
    let cancels = cancels.collect();
    run.cluster.submit(0, cancels);
    run.heal().unwrap();
}

/// The pace checker holds each computation to a step in every 20 of these blocks.
fn goes_on_without(stopped: &[usize]) {
    let (mut run, nonces) = busy();
    stopped.iter().for_each(|&at| run.cluster.cut_power(at));
    let finalized = run.cluster.audit.finalized();
    for _ in 0..22 {
        let before = confirmed(&run, 0);
        run.pass_slots(1).unwrap();
        assert_eq!(confirmed(&run, 0), before + 1, "a slot has no block");
    }

    run.cluster.kill(58);
    let paused = confirmed(&run, 0);
    run.pass_slots(2).unwrap();
    assert_eq!(confirmed(&run, 0), paused);
    run.cluster.start(58).unwrap();
    run.pass_slots(4).unwrap();
    assert!(confirmed(&run, 0) >= paused + 3, "the restart did more than pause the chain");
    assert_eq!(run.cluster.audit.finalized(), finalized);

    stopped.iter().for_each(|&at| run.cluster.start(at).unwrap());
    finish(run, nonces);
}

#[test]
fn every_slot_has_a_block_with_29_neighbours_stopped() {
    goes_on_without(&(3..32).collect::<Vec<_>>());
}

#[test]
fn every_slot_has_a_block_with_29_scattered_producers_stopped() {
    goes_on_without(&(1..58).step_by(2).collect::<Vec<_>>());
}

#[test]
fn every_slot_has_a_block_with_a_slow_clock_among_31_even_after_its_restart() {
    let mut run = sixty(1);
    let fills_every_slot = |run: &mut Run| {
        run.pass_slots(6).unwrap();
        let before = confirmed(run, 0);
        run.pass_slots(35).unwrap();
        assert_eq!(confirmed(run, 0), before + 35, "a slot has no block");
    };
    run.pass_ms(2_500).unwrap();
    run.cluster.nodes[1].skew_ms = -90_000;
    (31..60).for_each(|at| run.cluster.kill(at));
    fills_every_slot(&mut run);
    run.cluster.kill(1);
    run.pass_ms(44_000).unwrap();
    run.cluster.start(1).unwrap();
    fills_every_slot(&mut run);
    assert!(run.cluster.now().ms_since(run.cluster.view(0).confirmed.state.time()) <= 4_000);
    run.heal().unwrap();
}

#[test]
fn only_the_31_go_on_in_a_split_of_31_and_29_and_nobody_does_at_30_and_30() {
    let (mut run, nonces) = busy();
    let start = confirmed(&run, 0);
    run.cluster.partition(0..31);
    run.pass_slots(5).unwrap();
    assert!((0..31).all(|at| confirmed(&run, at) == start + 5));
    assert!((31..60).all(|at| confirmed(&run, at) == start));

    run.cluster.partition(0..30);
    run.pass_slots(6).unwrap();
    assert_eq!(run.cluster.audit.confirmed_height().0, start + 5);
    run.cluster.partition([]);
    finish(run, nonces);
}

#[test]
fn final_blocks_agree_and_keep_coming_while_19_lie_and_their_double_votes_are_kept() {
    let mut run = sixty(4);
    let liars: Vec<_> = (1..57).step_by(3).collect();
    let long = run.clients.next(Action::Call(Work::of(150_000).call(Setup::worker(0))));
    run.cluster.submit(0, vec![long]);
    liars.iter().zip(Lie::ALL.iter().cycle()).for_each(|(&at, &lie)| run.lie(at, lie));
    let keeps_coming = |run: &mut Run| {
        for _ in 0..5 {
            let before = run.cluster.audit.finalized().height;
            run.pass_slots(4).unwrap();
            assert!(run.cluster.audit.finalized().height > before, "no final block in four slots");
        }
    };
    keeps_coming(&mut run);

    assert!(run.fork_at(Position::MiddleStep, &liars, 4).unwrap());
    run.pass_slots(3).unwrap();
    run.cluster.partition([]);
    keeps_coming(&mut run);

    run.cluster.cut_power(0);
    run.cluster.start(0).unwrap();
    for at in (0..60).filter(|at| !liars.contains(at)) {
        let proofs = run.cluster.view(at).double_votes;
        assert!(!proofs.is_empty(), "producer {at} keeps no proof");
        assert!(proofs.iter().all(|(vote, _)| liars.contains(&vote.voter.index())));
    }
    run.heal().unwrap();
}

//! A long line of waiting calls outlives the machines that took it.

use marrowgate_disk::MemDisk;
use marrowgate_sim::{Run, Seen, Setup, Work};
use marrowgate_types::Action;

const CALLS: u64 = 50_000;

#[test]
fn fifty_thousand_waiting_calls_survive_power_cuts_and_an_empty_disk_and_run_once_in_order() {
    let mut setup = Setup::new(4, 0);
    (setup.settings.checkpoint_blocks, setup.settings.sync_gap_blocks) = (2, 2);
    let (mut run, contract) = (Run::new(setup, 1).unwrap(), Setup::worker(0));
    run.clients.calls = false;
    let endless = run.clients.next(Action::Call(Work::of(u32::MAX).call(contract)));
    run.pass_slots(2).unwrap();
    run.cluster.submit(0, vec![endless.clone()]);
    run.pass_slots(2).unwrap();
    for at in 0..4 {
        let call = |salt| Action::Call(Work { salt, ..Work::of(1) }.call(contract));
        let calls = (0..CALLS / 4).map(|salt| run.clients.next(call(salt))).collect();
        let ticket = run.cluster.submit(at, calls);
        assert!(run.cluster.run_until(100, |cluster| cluster.answer(ticket).is_some()).unwrap());
        assert!(run.cluster.answer(ticket).unwrap().iter().all(Result::is_ok));
    }
    let black_out = |run: &mut Run| {
        (0..4).for_each(|at| run.cluster.cut_power(at));
        (0..4).for_each(|at| run.cluster.start(at).unwrap());
    };
    black_out(&mut run);
    run.await_that("all wait", |run| run.cluster.audit.counts[Seen::Parked] == CALLS).unwrap();
    run.pass_slots(3).unwrap();
    run.cluster.replace_disk(2, MemDisk::new());
    run.cluster.start(2).unwrap();
    run.await_that("it has synced", |run| run.cluster.view(2).ready).unwrap();
    assert_eq!(run.cluster.view(2).finalized.state.account(contract).unwrap().waiting, CALLS);

    let cancel = run.clients.next(Action::Cancel { nonce: endless.body().nonce });
    run.cluster.submit(1, vec![cancel]);
    run.await_that("some have run", |run| run.cluster.audit.open_calls() < CALLS as usize).unwrap();
    assert!(run.cluster.audit.open_calls() > 0);
    black_out(&mut run);
    assert_eq!(run.heal().unwrap().syncs_before_overload, 1);
}

//! What may follow a pledge: a second emergency restart, or an ordinary change that frees it.

use marrowgate_replica::{BadPledges, CannotPledge, RivalAccepted, SignedPledge};
use marrowgate_types::{Address, Change, Hash};

use crate::ALICE;
use crate::net::Net;

fn net(producers: usize, followers: usize) -> Net {
    let mut net = Net::set_up(producers, followers, |setup| {
        (setup.seats_change, setup.seeds) = (true, producers);
    });
    net.run_slots(4);
    net
}

fn pledge(net: &mut Net, at: usize, gone: &[usize]) -> Result<(Hash, SignedPledge), CannotPledge> {
    let (old, pledge) = net.pledge(at, gone).unwrap();
    pledge.map(|it| (old.without(&it.leavers).unwrap().hash(), it))
}

/// Has the producers below those who are `gone` pledge and accept a restart, and leaves them stopped.
fn agree_on_restart(net: &mut Net, gone: &[usize]) -> Hash {
    let (hashes, pledges): (Vec<_>, Vec<_>) =
        (0..gone[0]).map(|at| pledge(net, at, gone).unwrap()).unzip();
    (0..gone[0]).for_each(|at| net.accept(at, hashes[0], &pledges));
    hashes[0]
}

/// Loses producers, and has the rest confirm the payment that makes `balance`, which they cannot make final.
fn lose(net: &mut Net, gone: &[usize], balance: u128) {
    gone.iter().for_each(|&at| net.crash(at));
    net.pay(0, ALICE, 1);
    net.run_slots(30);
    let view = net.view(0);
    let balances = [view.confirmed, view.finalized].map(|it| it.state.balance(ALICE).unwrap().0);
    assert_eq!(balances, [balance, balance - 1]);
}

#[test]
fn a_second_restart_needs_a_block_since_the_first_and_keeps_what_was_confirmed_before_each() {
    let mut net = net(9, 1);
    net.kill(9);
    lose(&mut net, &[5, 6, 7, 8], 1);
    let first = agree_on_restart(&mut net, &[5, 6, 7, 8]);
    assert_eq!(pledge(&mut net, 0, &[3, 4]), Err(CannotPledge::NoBlockYet));
    (0..5).for_each(|at| net.start(at));
    net.until_paid(ALICE, 1);

    lose(&mut net, &[3, 4], 2);
    let second = agree_on_restart(&mut net, &[3, 4]);
    (0..3).for_each(|at| net.start(at));
    net.until_paid(ALICE, 2);
    assert_eq!(net.final_state().epoch().committee.size(), 3);

    // A follower that has slept through both needs only their hashes, and a wiped producer recovers.
    [first, second].into_iter().for_each(|hash| net.accept(9, hash, &[]));
    net.replace_disk(2, marrowgate_disk::MemDisk::new());
    [2, 9].into_iter().for_each(|at| net.start(at));
    net.until("both are back", 60_000, |net| net.view(2).voting && net.view(9).ready);
    net.pay(9, ALICE, 1);
    net.until_paid(ALICE, 3);
}

#[test]
fn an_ordinary_change_frees_a_pledge_that_led_to_no_restart() {
    let mut net = net(5, 0);
    pledge(&mut net, 0, &[1, 2]).unwrap();
    assert_eq!(pledge(&mut net, 0, &[3, 4]), Err(CannotPledge::AlreadyPledged));
    net.start(0);
    assert!(!net.run_until(20_000, |cluster| cluster.view(0).voting).unwrap());

    net.approve(&Change::Steward(Address([7; 32])), 1);
    net.until("it votes with no restart of its node", 30_000, |net| net.view(0).voting);
    assert_eq!(net.final_state().epoch().number, 1);
    // No block is final without its vote now.
    net.crash(4);
    net.pay(0, ALICE, 1);
    net.until_paid(ALICE, 1);

    lose(&mut net, &[3], 2);
    agree_on_restart(&mut net, &[3, 4]);
    (0..3).for_each(|at| net.start(at));
    net.until_paid(ALICE, 2);
}

#[test]
fn a_pledge_with_one_wrong_name_leaves_a_restart_that_all_can_sign() {
    for producers in [5, 7, 9] {
        let (mut net, stayers) = (net(producers, 0), producers / 2 + 1);
        let gone: Vec<_> = (stayers..producers).collect();
        lose(&mut net, &gone, 1);
        pledge(&mut net, 0, &[&[stayers - 1], &gone[1..]].concat()).unwrap();
        (1..stayers).for_each(|at| _ = pledge(&mut net, at, &gone).unwrap());
        let is_refused = pledge(&mut net, 0, &gone) == Err(CannotPledge::AlreadyPledged);
        assert_eq!(is_refused, stayers % 2 == 1);
        let without = &gone[usize::from(is_refused)..];
        let (hashes, pledges): (Vec<_>, Vec<_>) =
            (0..stayers).map(|at| pledge(&mut net, at, without).unwrap()).unzip();
        for at in 0..stayers {
            net.accept(at, hashes[0], &pledges);
            net.start(at);
        }
        net.until_paid(ALICE, 1);
    }
}

#[test]
fn a_node_accepts_only_one_of_two_restarts_that_have_their_pledges() {
    let mut net = net(5, 0);
    let [first, second] = [&[3, 4][..], &[4]].map(|gone| -> (Vec<_>, Vec<_>) {
        (0..3).map(|at| pledge(&mut net, at, gone).unwrap()).unzip()
    });
    net.accept(0, first.0[0], &first.1);
    for pledges in [&second.1[..], &[]] {
        let again = net.nodes[0].config.accept_restart(second.0[0], pledges);
        assert_eq!(again, Err(BadPledges::Rival(RivalAccepted)));
    }
    net.accept(0, first.0[0], &[]);
}

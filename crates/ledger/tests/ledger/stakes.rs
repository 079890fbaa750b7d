//! No tip can take more than half of the spare units from the call that has the most coins behind it.

use marrowgate_ledger::Status;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{Address, Amount, Params, Rules};

use crate::authority::{seat, with_board};
use crate::puppet::*;

const FUNDS: u128 = 1_000_000;
/// A call of this size takes ten blocks alone.
const UNITS: u64 = 100_000;

/// A register that keeps a board of Alice, and a fund and a ballot box that share it. Only the fund has coins.
fn treasury(chain: &mut Sandbox) -> [Address; 3] {
    let register = chain.deploy(alice(), &with_board(0, true), &[]);
    seat(chain, register, &[alice()], 1);
    // A stranger's contracts take no room in the list of those that share it.
    (0..5).for_each(|_| _ = chain.deploy(bob(), &with_board(1, true), &[register]));
    let [fund, ballots] =
        [(); 2].map(|()| chain.deploy(alice(), &with_board(1, true), &[register]));
    chain.fund(fund, Amount(FUNDS));
    [register, fund, ballots]
}

/// Starts endless calls that tip, or have fewer units left, in contracts that each hold so many `coins`.
fn outbid(chain: &mut Sandbox, coins: u128) {
    for (index, contract) in puppets(chain, 20, coins).into_iter().enumerate() {
        let (units, tip) = if index < 10 { (1 << 30, 1_000) } else { (UNITS - 1, 0) };
        send(chain, bob(), tipped(capped(script().forever().on(contract), units), tip));
    }
    chain.block();
}

/// The blocks that a call takes, if it ends within 60. Its simulation must have foreseen them.
fn blocks(chain: &Sandbox, sender: Address, contract: Address) -> Option<u64> {
    let (mut chain, call) = (chain.clone(), script().idle(UNITS).on(contract));
    let foreseen = chain.state().simulate(sender, &call).unwrap().blocks_now;
    let id = send(&mut chain, sender, call);
    let blocks = (1..=60u64).find(|_| {
        chain.block();
        chain.receipt(id).unwrap().status == Status::Succeeded
    });
    assert!(
        blocks.map_or(foreseen > 60, |it| it.abs_diff(foreseen) <= 2),
        "{blocks:?}, {foreseen}"
    );
    blocks
}

#[test]
fn a_boards_calls_keep_half_their_pace_among_poorer_rivals_from_the_move_to_rules_7_on() {
    for deployed_under in [Rules::SIXTH, Rules::SEVENTH] {
        let mut chain = funded_under(deployed_under, Params::default());
        let contracts = treasury(&mut chain);
        outbid(&mut chain, FUNDS - 1);
        if deployed_under == Rules::SIXTH {
            assert_eq!(contracts.map(|it| blocks(&chain, alice(), it)), [None; 3]);
            chain.go_on_under(Rules::SEVENTH);
            chain.block();
        }
        for contract in contracts {
            let blocks = blocks(&chain, alice(), contract);
            assert!(blocks.is_some_and(|it| it <= 23), "{blocks:?}");
        }
    }
}

#[test]
fn a_stranger_borrows_no_stake_by_calling_the_register_or_by_declaring_a_board_in_it() {
    let mut chain = funded_under(Rules::SEVENTH, Params::default());
    let [register, ..] = treasury(&mut chain);
    let outsider = chain.deploy(bob(), &with_board(1, true), &[register]);
    outbid(&mut chain, 1);
    assert_eq!([blocks(&chain, bob(), register), blocks(&chain, alice(), outsider)], [None; 2]);
}

#[test]
fn the_highest_tip_keeps_the_other_half_and_a_reservation_keeps_all() {
    let mut chain = funded_under(Rules::SEVENTH, Params::default());
    let [_, fund, _] = treasury(&mut chain);
    let poor = puppets(&mut chain, 1, 0)[0];
    send(&mut chain, alice(), script().forever().on(fund));
    let id = send(&mut chain, bob(), tipped(script().idle(UNITS).on(poor), 1));
    let steps = chain.wait(id).call().unwrap().steps;
    let began = chain.receipt(id).unwrap().call().unwrap().held;
    assert!(steps <= 11 && (19..=22).contains(&(chain.state().height().0 - began.0)));
    chain.reserve(&[poor]);
    assert!(blocks(&chain, bob(), poor).is_some_and(|it| it <= 12));
}

#[test]
fn a_call_that_the_board_waits_for_has_its_standing_but_never_passes_a_reserved_one() {
    for (is_reserved, most_blocks) in [(false, 23), (true, 12)] {
        let mut chain = funded_under(Rules::SEVENTH, Params::default());
        let [register, fund, _] = treasury(&mut chain);
        if is_reserved {
            chain.reserve(&[register, fund]);
        }
        outbid(&mut chain, FUNDS - 1);
        let staffs = send(&mut chain, bob(), tipped(script().idle(UNITS).on(register), 9));
        (0..30).for_each(|_| _ = chain.block());
        assert_eq!(chain.receipt(staffs).unwrap().status, Status::Running);
        let boards = send(&mut chain, alice(), script().on(register));
        if is_reserved {
            assert!(blocks(&chain, alice(), fund).is_some_and(|it| it <= 12));
        }
        (0..most_blocks).for_each(|_| _ = chain.block());
        assert_eq!(chain.receipt(boards).unwrap().status, Status::Succeeded);
    }
}

#[test]
fn among_equal_stakes_the_highest_tip_and_the_least_work_left_have_half_each() {
    let mut chain = funded_under(Rules::SEVENTH, Params::default());
    let contracts = puppets(&mut chain, 2, 0);
    let calls = [(0, 2 * UNITS, 0), (1, 9 * UNITS, 1)].map(|(at, units, tip)| {
        send(
            &mut chain,
            alice(),
            tipped(capped(script().idle(UNITS).on(contracts[at]), units), tip),
        )
    });
    for (blocks, status) in [(18, Status::Running), (4, Status::Succeeded)] {
        (0..blocks).for_each(|_| _ = chain.block());
        assert!(calls.iter().all(|&id| chain.receipt(id).unwrap().status == status));
    }
}

//! Under rules 5, however calls reach a contract, none is dated back, and a busy callee makes none of them late.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Receipt, Status};
use marrowgate_types::{Action, Address, Call, Hash, Params, Rules, TxId, Units};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;
use proptest::test_runner::{RngSeed, TestCaseResult};

use crate::authority::{seat, with_board};
use crate::puppet::*;

const CONTRACTS: usize = 4;
/// A block has time for a few of these.
const TOIL_UNITS: u64 = 1_000;

#[derive(Debug, Clone)]
enum Move {
    /// The first of these contracts calls the second, and so on.
    Call(Vec<usize>),
    OfficersCall(Vec<usize>),
    Flood(usize),
    Upgrade(usize),
    Block,
}

fn path() -> impl Strategy<Value = Vec<usize>> {
    subsequence(Vec::from_iter(0..CONTRACTS), 1..=3).prop_shuffle()
}

fn one_move() -> impl Strategy<Value = Move> {
    prop_oneof![
        8 => path().prop_map(Move::Call),
        2 => (0..CONTRACTS).prop_map(Move::Flood),
        1 => (0..CONTRACTS).prop_map(Move::Upgrade),
        4 => Just(Move::Block),
    ]
}

fn officer() -> Address {
    Sandbox::user(10)
}

fn customer() -> Address {
    Sandbox::user(11)
}

fn code(has_board: bool) -> Vec<u8> {
    let board = if has_board { with_board(0, true).split_off(CODE.len()) } else { Vec::new() };
    [callable(1), board].concat()
}

/// Each contract on the path announces when it is told that the call was held.
pub(super) fn along(path: &[Address]) -> Script {
    let own = script().op(Op::Context, &[SCRATCH + 8]).op(Op::Event, &[0, 0, SCRATCH + 152, 8]);
    match path {
        [_, next, ..] => own.invoke(*next, &along(&path[1..]), Some(0)),
        _ => own,
    }
}

pub(super) fn told(receipt: &Receipt) -> impl Iterator<Item = (Address, u64)> {
    let call = receipt.call().unwrap();
    let time = |data: &[u8]| u64::from_le_bytes(data.try_into().unwrap());
    call.events.iter().map(move |it| (it.callee().unwrap_or(call.contract), time(&it.data)))
}

pub(super) fn slow_chain(deployers: [Address; CONTRACTS]) -> (Sandbox, [Address; CONTRACTS]) {
    chain_with(deployers, false)
}

/// A board goes first, and consists of its contract's deployer and the officer.
fn chain_with(
    deployers: [Address; CONTRACTS],
    has_boards: bool,
) -> (Sandbox, [Address; CONTRACTS]) {
    let params =
        Params { block_time_ms: 100, block_units: Units(3_000), max_live: 10, ..Params::default() };
    let mut chain = funded_under(Rules::FIFTH, params);
    [officer(), customer()].into_iter().for_each(|it| chain.fund(it, RICH));
    let contracts = deployers.map(|deployer| {
        let contract = chain.deploy_upgradable(deployer, &code(has_boards), &[]);
        seat(&mut chain, contract, &[deployer, officer()], 1);
        contract
    });
    (chain, contracts)
}

pub(super) fn upgrade(call: Call) -> Action {
    upgrade_to(code(false), call)
}

fn upgrade_to(code: Vec<u8>, call: Call) -> Action {
    Action::Upgrade { call, replaces: Hash::of(&code), code, max_memory_mib: None }
}

pub(super) fn flood(chain: &mut Sandbox, contract: Address, count: usize) -> Vec<TxId> {
    let call = along(&[]).idle(TOIL_UNITS).on(contract);
    Vec::from_iter((0..count).map(|_| send(chain, customer(), call.clone())))
}

/// A call as its sender knows it.
struct Sent {
    id: TxId,
    path: Vec<Address>,
    is_officers: bool,
    /// How many contracts at the start of its path have one deployer.
    trusted: usize,
}

/// What the blocks have shown.
#[derive(Default)]
struct Record {
    held_ms: BTreeMap<TxId, u64>,
    /// Each with its block's time.
    landed: Vec<(Receipt, u64)>,
}

impl Record {
    fn block(&mut self, chain: &mut Sandbox) {
        for receipt in chain.block().receipts.clone() {
            let now = chain.state().time().0;
            self.held_ms.entry(receipt.id).or_insert(now);
            self.landed.extend(receipt.ended().then_some((receipt, now)));
        }
    }
}

fn check(moves: &[Move], deployers: [Address; CONTRACTS], has_boards: bool) -> TestCaseResult {
    let (mut chain, contracts) = chain_with(deployers, has_boards);
    let (mut sent, mut upgraded, mut record) = (Vec::new(), Vec::new(), Record::default());
    for next in moves {
        match *next {
            Move::Call(ref path) | Move::OfficersCall(ref path) => {
                let is_officers = matches!(next, Move::OfficersCall(_));
                let trusted =
                    path.iter().take_while(|&&at| deployers[at] == deployers[path[0]]).count();
                let path = Vec::from_iter(path.iter().map(|&at| contracts[at]));
                let sender = if is_officers { officer() } else { customer() };
                let id = send(&mut chain, sender, along(&path).on(path[0]));
                sent.push(Sent { id, path, is_officers, trusted });
            }
            Move::Flood(at) => {
                for id in flood(&mut chain, contracts[at], 20) {
                    sent.push(Sent {
                        id,
                        path: vec![contracts[at]],
                        is_officers: false,
                        trusted: 1,
                    });
                }
            }
            Move::Upgrade(at) => {
                let call = script().idle(12_000).on(contracts[at]);
                chain.send(deployers[at], upgrade_to(code(has_boards), call));
                upgraded.push(contracts[at]);
            }
            Move::Block => record.block(&mut chain),
        }
    }
    record.block(&mut chain);
    while chain.state().open_calls().next().is_some() {
        prop_assert!(chain.state().height().0 < 400, "some calls wait for ever");
        record.block(&mut chain);
    }
    prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    // Only a stranger's upgrade may take a call out of its line.
    judge(sent, &record, &upgraded, deployers.contains(&bob()) && !upgraded.is_empty())
}

/// Compares the times that were told with what was sent, knowing nothing of the ledger's lines.
fn judge(
    mut open: Vec<Sent>,
    record: &Record,
    upgraded: &[Address],
    may_pass: bool,
) -> TestCaseResult {
    let mut clocks = BTreeMap::new();
    for &(ref receipt, now) in &record.landed {
        prop_assert_eq!(&receipt.status, &Status::Succeeded);
        let Some(position) = open.iter().position(|it| it.id == receipt.id) else { continue };
        let (call, held) = (open.remove(position), record.held_ms[&receipt.id]);
        let earliest = |is_meant: &dyn Fn(&Sent) -> bool| {
            open.iter()
                .filter(|it| is_meant(it))
                .map(|it| record.held_ms[&it.id])
                .fold(now, u64::min)
        };
        prop_assert_eq!(&Vec::from_iter(told(receipt).map(|it| it.0)), &call.path);
        for (contract, time) in told(receipt) {
            prop_assert!(time >= held, "it is dated back");
            prop_assert!(time <= now, "it is dated ahead");
            let (is_direct, was_locked) = (contract == call.path[0], upgraded.contains(&contract));
            if !is_direct && call.path[..call.trusted].contains(&contract) {
                prop_assert!(may_pass || time == held, "a trusted callee is told another time");
                if time == held {
                    continue;
                }
            }
            if !is_direct {
                let due = earliest(&|it| it.path[0] == contract).max(held);
                prop_assert!(was_locked || time >= due, "it gains by having waited elsewhere");
                prop_assert!(may_pass || time <= due, "it is later than the calls that it passes");
            } else if !may_pass {
                let is_ahead =
                    |it: &Sent| it.path[0] == contract && it.is_officers >= call.is_officers;
                prop_assert!(!open[..position].iter().any(is_ahead), "it passes a call");
                prop_assert!(time == held, "it is late");
            }
            let clock = clocks.entry(contract).or_insert(0);
            prop_assert!(*clock <= time, "the time goes back");
            // A call that may pass a line leaves the time at the calls which it has passed.
            let waits =
                |it: &Sent| it.path[0] == contract || was_locked && it.path.contains(&contract);
            let reached =
                if is_direct && !call.is_officers { time } else { earliest(&waits).min(time) };
            *clock = reached.max(*clock);
        }
    }
    prop_assert!(open.is_empty());
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn no_call_is_dated_back_and_direct_ones_keep_their_order(moves in vec(one_move(), 1..40)) {
        check(&moves, [alice(); CONTRACTS], false)?;
        check(&moves, [alice(), bob(), alice(), bob()], false)?;
    }

    #[test]
    fn the_same_holds_where_boards_go_first(
        moves in vec(prop_oneof![5 => one_move(), 1 => path().prop_map(Move::OfficersCall)], 1..60),
    ) {
        check(&moves, [alice(); CONTRACTS], true)?;
        check(&moves, [alice(), bob(), alice(), bob()], true)?;
    }
}

#[test]
fn a_flood_of_any_contract_that_it_calls_makes_no_relayed_call_late() {
    for flooded in 1..3 {
        let (mut chain, contracts) = slow_chain([alice(), bob(), alice(), bob()]);
        let crowd = flood(&mut chain, contracts[flooded], 400);
        chain.block();
        let bids =
            [(); 2].map(|()| send(&mut chain, bob(), along(&contracts[..3]).on(contracts[0])));
        chain.block();
        let deadline = chain.state().time().0;
        assert!(!chain.receipt(crowd[399]).unwrap().ended());
        for bid in bids {
            let receipt = chain.wait(bid);
            assert_eq!(told(&receipt).filter(|it| it.1 <= deadline).count(), 3);
        }
    }
}

pub(super) fn blocks(chain: &mut Sandbox, count: usize) -> u64 {
    (0..count).for_each(|_| _ = chain.block());
    chain.state().time().0
}

pub(super) fn last_told(chain: &mut Sandbox, id: TxId) -> u64 {
    told(&chain.wait(id)).last().unwrap().1
}

#[test]
fn a_late_relayed_bid_is_late_in_a_busy_auction_and_in_a_sleeping_one() {
    for is_busy in [true, false] {
        let (mut chain, [auction, token, relay, _]) = slow_chain([alice(), alice(), bob(), bob()]);
        chain.send(alice(), upgrade(script().forever().on(token)));
        flood(&mut chain, auction, if is_busy { 400 } else { 0 });
        let waiting = send(&mut chain, bob(), along(&[auction, token]).on(auction));
        let deadline = blocks(&mut chain, 2);
        let bid = send(&mut chain, bob(), along(&[relay, auction]).on(relay));
        assert!(last_told(&mut chain, bid) > deadline);
        assert!(!chain.receipt(waiting).unwrap().ended());
    }
}

#[test]
fn a_timely_bid_through_any_wallet_keeps_its_time_while_the_auction_is_upgraded() {
    for deployer in [alice(), bob()] {
        let (mut chain, [auction, wallet, ..]) = slow_chain([alice(), deployer, bob(), bob()]);
        let lock = chain.send(alice(), upgrade(script().forever().on(auction)));
        let bid = along(&[wallet, auction]).on(wallet);
        let bids = [(); 2].map(|()| send(&mut chain, bob(), bid.clone()));
        let deadline = blocks(&mut chain, 1);
        blocks(&mut chain, 5);
        send(&mut chain, bob(), along(&[]).on(wallet));
        let late = send(&mut chain, bob(), bid.clone());
        let late_ms = blocks(&mut chain, 1);
        blocks(&mut chain, 5);
        cancel(&mut chain, lock);
        assert_eq!(bids.map(|it| last_told(&mut chain, it)), [deadline; 2]);
        assert_eq!(last_told(&mut chain, late), late_ms);

        // Waiting for the wallet's own lock earns nothing, unless the auction trusts it.
        let lock = chain.send(deployer, upgrade(script().forever().on(wallet)));
        let parked = send(&mut chain, bob(), bid);
        let deadline = blocks(&mut chain, 3);
        cancel(&mut chain, lock);
        assert_eq!(last_told(&mut chain, parked) > deadline, deployer == bob());
    }
}

#[test]
fn a_call_that_has_stepped_aside_takes_no_officers_time_while_a_timely_bid_waits() {
    let (mut chain, [auction, token, ..]) = chain_with([alice(), bob(), bob(), bob()], true);
    let lock = chain.send(bob(), upgrade_to(code(true), script().forever().on(token)));
    let settlement = send(&mut chain, customer(), along(&[auction, token]).on(auction));
    chain.block();
    let crowd = flood(&mut chain, auction, 400);
    let deadline = blocks(&mut chain, 2);
    chain.call(officer(), along(&[]).on(auction));
    cancel(&mut chain, lock);
    assert!(told(&chain.wait(settlement)).next().unwrap().1 <= deadline);
    assert!(!chain.receipt(crowd[399]).unwrap().ended());
}

#[test]
fn a_relay_that_has_waited_elsewhere_gains_no_earlier_time_from_its_callees_upgrade() {
    let (mut chain, [auction, relay, ..]) = slow_chain([alice(), bob(), bob(), bob()]);
    let lock = chain.send(bob(), upgrade(script().forever().on(relay)));
    let bid = send(&mut chain, bob(), along(&[relay, auction]).on(relay));
    (0..5).for_each(|_| _ = chain.block());
    let deadline = chain.state().time().0;
    let mending = chain.send(alice(), upgrade(script().forever().on(auction)));
    for ended in [lock, mending] {
        (0..2).for_each(|_| _ = chain.block());
        cancel(&mut chain, ended);
    }
    assert!(told(&chain.wait(bid)).last().is_some_and(|it| it.0 == auction && it.1 > deadline));
}

#[test]
fn a_trusted_callee_is_told_a_calls_own_time_unless_that_has_waited_for_a_stranger() {
    for deployer in [alice(), bob()] {
        let (mut chain, contracts) = slow_chain([alice(), alice(), deployer, bob()]);
        let lock = chain.send(deployer, upgrade(script().forever().on(contracts[2])));
        let bid = send(&mut chain, bob(), along(&contracts[..3]).on(contracts[0]));
        let deadline = blocks(&mut chain, 3);
        chain.call(alice(), along(&[]).on(contracts[1]));
        cancel(&mut chain, lock);
        assert_eq!(told(&chain.wait(bid)).nth(1).unwrap().1 > deadline, deployer == bob());
    }
}

#[test]
fn a_strangers_line_that_stalls_holds_up_no_other() {
    let (mut chain, [market, token, inner, _]) = slow_chain([alice(), bob(), bob(), bob()]);
    chain.send(bob(), upgrade(script().forever().on(inner)));
    flood(&mut chain, token, 40);
    let stuck = send(&mut chain, bob(), along(&[token, inner]).on(token));
    let relayed = send(&mut chain, bob(), along(&[market, token]).on(market));
    let next = send(&mut chain, alice(), along(&[]).on(market));
    (0..20).for_each(|_| _ = chain.block());
    let ended = [stuck, relayed, next].map(|it| chain.receipt(it).unwrap().ended());
    assert_eq!(ended, [false, true, true]);
}

//! However calls reach a contract, its time never goes back, and a busy callee makes none of them late.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Receipt, Status};
use marrowgate_types::{Action, Address, Call, Hash, Params, Rules, TxId, Units};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;
use proptest::test_runner::{RngSeed, TestCaseResult};

use crate::puppet::*;

const CONTRACTS: usize = 4;
/// A block has time for a few of these.
const TOIL_UNITS: u64 = 1_000;

#[derive(Debug, Clone)]
enum Move {
    /// The first of these contracts calls the second, and so on.
    Call(Vec<usize>),
    Flood(usize),
    Upgrade(usize),
    Block,
}

fn moves() -> impl Strategy<Value = Vec<Move>> {
    let path = subsequence(Vec::from_iter(0..CONTRACTS), 1..=3).prop_shuffle();
    let one = prop_oneof![
        8 => path.prop_map(Move::Call),
        2 => (0..CONTRACTS).prop_map(Move::Flood),
        1 => (0..CONTRACTS).prop_map(Move::Upgrade),
        4 => Just(Move::Block),
    ];
    vec(one, 1..40)
}

/// Each contract on the path announces when it is told that the call was held.
fn along(path: &[Address]) -> Script {
    let own = script().op(Op::Context, &[SCRATCH + 8]).op(Op::Event, &[0, 0, SCRATCH + 152, 8]);
    match path {
        [_, next, ..] => own.invoke(*next, &along(&path[1..]), Some(0)),
        _ => own,
    }
}

fn told(receipt: &Receipt) -> impl Iterator<Item = (Address, u64)> {
    let call = receipt.call().unwrap();
    let time = |data: &[u8]| u64::from_le_bytes(data.try_into().unwrap());
    call.events.iter().map(move |it| (it.callee().unwrap_or(call.contract), time(&it.data)))
}

fn slow_chain(deployers: [Address; CONTRACTS]) -> (Sandbox, [Address; CONTRACTS]) {
    let params =
        Params { block_time_ms: 100, block_units: Units(3_000), max_live: 10, ..Params::default() };
    let mut chain = funded_under(Rules::CURRENT, params);
    let contracts = deployers.map(|it| chain.deploy_upgradable(it, &callable(1), &[]));
    (chain, contracts)
}

fn upgrade(call: Call) -> Action {
    let code = callable(1);
    Action::Upgrade { call, replaces: Hash::of(&code), code, max_memory_mib: None }
}

fn flood(chain: &mut Sandbox, contract: Address, count: usize) -> Vec<TxId> {
    let call = along(&[]).idle(TOIL_UNITS).on(contract);
    Vec::from_iter((0..count).map(|_| send(chain, bob(), call.clone())))
}

fn check(moves: &[Move], deployers: [Address; CONTRACTS]) -> TestCaseResult {
    let (mut chain, contracts) = slow_chain(deployers);
    // Only a stranger's upgrade may let a call be passed.
    let may_pass =
        deployers.contains(&bob()) && moves.iter().any(|it| matches!(it, Move::Upgrade(_)));
    let (mut sent, mut landed, mut held_ms) = (Vec::new(), Vec::new(), BTreeMap::new());
    let mut block = |chain: &mut Sandbox| {
        for receipt in chain.block().receipts.clone() {
            held_ms.entry(receipt.id).or_insert(chain.state().time().0);
            landed.extend(receipt.ended().then_some(receipt));
        }
    };
    for next in moves {
        match *next {
            Move::Call(ref path) => {
                let path = Vec::from_iter(path.iter().map(|&at| contracts[at]));
                sent.push((send(&mut chain, bob(), along(&path).on(path[0])), path[0]));
            }
            Move::Flood(at) => {
                let ids = flood(&mut chain, contracts[at], 20);
                sent.extend(ids.into_iter().map(|id| (id, contracts[at])));
            }
            Move::Upgrade(at) => {
                chain.send(deployers[at], upgrade(script().idle(12_000).on(contracts[at])));
            }
            Move::Block => block(&mut chain),
        }
    }
    block(&mut chain);
    while chain.state().open_calls().next().is_some() {
        prop_assert!(chain.state().height().0 < 400, "some calls wait for ever");
        block(&mut chain);
    }
    prop_assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));

    let (mut clocks, mut ran) = (BTreeMap::new(), Vec::new());
    for receipt in &landed {
        prop_assert_eq!(&receipt.status, &Status::Succeeded);
        let Some(position) = sent.iter().position(|it| it.0 == receipt.id) else { continue };
        for (contract, time) in told(receipt) {
            prop_assert!(clocks.insert(contract, time) <= Some(time), "the time goes back");
            let is_direct = contract == sent[position].1;
            if time < held_ms[&receipt.id] {
                let waited = |it: &(TxId, Address)| !ran.contains(&it.0) && held_ms[&it.0] <= time;
                prop_assert!(!is_direct, "a direct call is dated back");
                prop_assert!(
                    may_pass || sent.iter().any(|it| it.1 == contract && waited(it)),
                    "it is dated back past every call that waits"
                );
            }
            if is_direct && !may_pass {
                let mut earlier = sent[..position].iter().filter(|it| it.1 == contract);
                prop_assert!(earlier.all(|it| ran.contains(&it.0)), "it passes a call");
                prop_assert!(time == held_ms[&receipt.id], "it is late");
            }
        }
        ran.push(receipt.id);
    }
    prop_assert_eq!(ran.len(), sent.len());
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn contracts_take_direct_calls_in_order_and_their_time_never_goes_back(moves in moves()) {
        check(&moves, [alice(); CONTRACTS])?;
        check(&moves, [alice(), bob(), alice(), bob()])?;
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

#[test]
fn a_relayed_settlement_is_not_due_while_a_timely_bid_waits() {
    let (mut chain, [auction, relay, ..]) = slow_chain([alice(), bob(), bob(), bob()]);
    flood(&mut chain, auction, 400);
    let bid = send(&mut chain, bob(), along(&[]).on(auction));
    chain.block();
    let deadline = chain.state().time().0;
    let settlement = chain.call(bob(), along(&[relay, auction]).on(relay));
    assert!(!chain.receipt(bid).unwrap().ended());
    assert_eq!(told(&settlement).last(), Some((auction, deadline)));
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

//! A callable contract never locks, a direct call is told when it was held, and a callee is told the present.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadUpgrade, Cause, Status};
use marrowgate_types::Address;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;
use proptest::test_runner::RngSeed;

use super::order::{along, blocks, flood, last_told, slow_chain, told, upgrade};
use crate::puppet::*;

/// Four callable contracts, and a wallet that can lock.
fn current_chain() -> (Sandbox, [Address; 4], Address) {
    let (mut chain, contracts) = slow_chain([alice(), bob(), alice(), bob()]);
    chain.upgrade();
    let wallet = chain.deploy(alice(), &LATER_CODE, &[]);
    (chain, contracts, wallet)
}

#[test]
fn a_callable_contracts_migration_must_fit_its_first_run() {
    let (mut chain, [token, ..], _) = current_chain();
    let first_run = chain.state().params().first_run_units();
    let migration = |units| upgrade(script().set(b"key", b"new").idle(units).on(token));
    let too_long = Cause::CannotUpgrade(BadUpgrade::TooLong { first_run });
    let id = chain.send(alice(), migration(first_run.0));
    chain.block();
    assert_eq!(*cause(chain.receipt(id).unwrap()), too_long);
    assert_eq!(chain.state().storage(token, b"key").unwrap(), None);
    assert_eq!(chain.call(alice(), migration(first_run.0 / 2)).status, Status::Succeeded);
}

#[derive(Debug, Clone)]
enum Move {
    /// Through the wallet or not, and then along these contracts.
    Call(bool, Vec<usize>),
    Flood(usize),
    Upgrade(usize, u64),
    LockWallet,
    Block,
}

fn one_move() -> impl Strategy<Value = Move> {
    let path = subsequence(vec![0, 1, 2, 3], 1..=3).prop_shuffle();
    prop_oneof![
        8 => (any::<bool>(), path).prop_map(|(is_relayed, path)| Move::Call(is_relayed, path)),
        2 => (0..4usize).prop_map(Move::Flood),
        1 => (0..4usize, 0..12_000u64).prop_map(|(at, units)| Move::Upgrade(at, units)),
        1 => Just(Move::LockWallet),
        4 => Just(Move::Block),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(48), ..Default::default() })]

    #[test]
    fn no_owner_and_no_wait_changes_the_times_that_are_told(moves in vec(one_move(), 1..40)) {
        let (mut chain, contracts, wallet) = current_chain();
        let (mut open, mut held_ms) = (Vec::new(), BTreeMap::new());
        let mut moves = moves.into_iter().chain([Move::Block]);
        while let Some(next) = moves.next().or((!open.is_empty()).then_some(Move::Block)) {
            match next {
                Move::Call(is_relayed, path) => {
                    let path = is_relayed.then_some(wallet).into_iter().chain(path.iter().map(|&at| contracts[at]));
                    let path = Vec::from_iter(path);
                    open.push((send(&mut chain, bob(), along(&path).on(path[0])), path[0]));
                }
                Move::Flood(at) => open.extend(flood(&mut chain, contracts[at], 20).into_iter().map(|id| (id, contracts[at]))),
                Move::Upgrade(at, units) => {
                    chain.send([alice(), bob()][at % 2], upgrade(script().idle(units).on(contracts[at])));
                }
                Move::LockWallet => _ = send(&mut chain, bob(), script().idle(12_000).on(wallet)),
                Move::Block => {
                    prop_assert!(chain.state().height().0 < 400, "some calls wait for ever");
                    for receipt in chain.block().receipts.clone() {
                        let now = chain.state().time().0;
                        let held = *held_ms.entry(receipt.id).or_insert(now);
                        let Some(at) = open.iter().position(|it| it.0 == receipt.id && receipt.ended()) else { continue };
                        let (_, own) = open.remove(at);
                        prop_assert_eq!(&receipt.status, &Status::Succeeded);
                        prop_assert!(open[..at].iter().all(|it| it.1 != own), "it passes a call");
                        for (contract, time) in told(&receipt) {
                            prop_assert_eq!(time, if contract == own { held } else { now });
                        }
                    }
                    let locks = chain.state().computations().unwrap();
                    prop_assert!(locks.iter().all(|it| it.contract == wallet));
                }
            }
        }
    }
}

#[test]
fn a_migration_that_runs_at_the_move_ends_and_the_calls_that_waited_keep_their_time() {
    for deployer in [alice(), bob()] {
        let (mut chain, [auction, wallet, ..]) = slow_chain([alice(), deployer, bob(), bob()]);
        let migration = chain.send(alice(), upgrade(script().idle(60_000).on(auction)));
        let bid = along(&[wallet, auction]).on(wallet);
        let timely = send(&mut chain, bob(), bid.clone());
        let deadline = blocks(&mut chain, 1);
        blocks(&mut chain, 3);
        chain.upgrade();
        let late = send(&mut chain, bob(), bid);
        let late_ms = blocks(&mut chain, 1);
        assert_eq!(chain.state().rules(), marrowgate_types::Rules::CURRENT);
        assert!([timely, late].iter().all(|&it| !chain.receipt(it).unwrap().ended()));
        assert_eq!(chain.wait(migration).status, Status::Succeeded);
        assert_eq!(last_told(&mut chain, timely), deadline);
        assert!(last_told(&mut chain, late) > late_ms);
        assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    }
}

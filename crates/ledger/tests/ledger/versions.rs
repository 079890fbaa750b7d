//! A chain of earlier rules moves to the current ones inside a block, and loses nothing.

use marrowgate_disk::MemDisk;
use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Cause, Ledger, Status};
use marrowgate_state::Store;
use marrowgate_types::{Action, Amount, Block, Genesis, Height, Params, ProducerId, Round, Rules};

use crate::crowd::{crowded, queue_traffic, story};
use crate::disks::open_store;
use crate::puppet::*;

/// The first release itself wrote the file.
#[test]
fn the_first_rules_schedule_a_crowd_as_their_release_did() {
    assert_eq!(story(Sandbox::under_first_rules(crowded())), include_str!("crowd-1.txt"));
}

fn under(rules: Rules, params: Params) -> Sandbox {
    let mut chain = Sandbox::under_first_rules(params);
    chain.go_on_under(rules);
    chain
}

/// And the second release this one.
#[test]
fn rules_2_schedule_a_crowd_as_their_release_did() {
    let mut chain = under(Rules::SECOND, crowded());
    chain.extensions = 1;
    assert_eq!(story(chain), include_str!("crowd-2.txt"));
}

/// And the third release this one.
#[test]
fn rules_3_schedule_a_crowd_as_their_release_did() {
    let mut chain = under(Rules::THIRD, crowded());
    chain.extensions = 1;
    assert_eq!(story(chain), include_str!("crowd-3.txt"));
}

/// And the fourth release this one.
#[test]
fn rules_4_schedule_a_crowd_as_their_release_did() {
    let mut chain = under(Rules::FOURTH, crowded());
    chain.extensions = 1;
    assert_eq!(story(chain), include_str!("crowd-4.txt"));
}

/// And the fifth release this one.
#[test]
fn rules_5_schedule_a_crowd_as_their_release_did() {
    let mut chain = under(Rules::FIFTH, crowded());
    chain.extensions = 1;
    assert_eq!(story(chain), include_str!("crowd-5.txt"));
}

/// And the sixth release this one.
#[test]
fn rules_6_schedule_a_crowd_as_their_release_did() {
    let mut chain = under(Rules::SIXTH, crowded());
    chain.extensions = 1;
    assert_eq!(story(chain), include_str!("crowd-6.txt"));
}

#[test]
fn a_chain_begins_on_the_rules_that_its_genesis_names_and_otherwise_on_rules_4() {
    let sandbox = Sandbox::new();
    let named = [Rules::FIFTH, Rules::SIXTH, Rules::SEVENTH].map(|it| (Some(it), it, it));
    for (named, earliest, rules) in [(None, Rules::FIRST, Rules::FOURTH)].into_iter().chain(named) {
        let genesis = Genesis { rules: named, ..sandbox.state().ledger().genesis().clone() };
        let ledger = Ledger::new(&genesis, Store::in_memory());
        let start = ledger.genesis_state().unwrap();
        let (begun, time) = (ledger.begin_block(&start).unwrap(), start.next_slot_start());
        assert_eq!(ledger.finish_block(&begun, time, []).unwrap().0.rules(), rules);
        for &proposed in Rules::ALL {
            let block = Block {
                rules: proposed,
                round: Round::ZERO.next(),
                height: Height(1),
                parent: genesis.hash(),
                time,
                producer: ProducerId(0),
                continuations: Vec::new(),
                extensions: 0,
                planned: 0,
                batches: Vec::new(),
                handover: None,
            };
            let fits = start.misfit(&block).unwrap().is_none();
            assert_eq!(fits, (earliest..=rules).contains(&proposed), "rules {proposed}");
        }
    }
}

#[test]
fn every_open_call_ends_whichever_block_the_move_falls_in() {
    [Rules::FIRST, Rules::SECOND, Rules::THIRD, Rules::FOURTH]
        .into_iter()
        .for_each(move_in_every_block);
}

fn move_in_every_block(from: Rules) {
    let mut old = under(from, crowded());
    let contracts = puppets(&mut old, 9, 1 << 40);
    for _ in 0..15 {
        queue_traffic(&mut old, &contracts);
        old.block();
        let mut chain = old.clone();
        let open: Vec<_> = chain.state().open_calls().map(|it| it.unwrap().id).collect();
        chain.upgrade();
        chain.block();
        assert_eq!((old.state().rules(), chain.state().rules()), (from, Rules::CURRENT));
        assert_eq!(chain.state().params(), &crowded());
        for id in open {
            assert_eq!(chain.wait(id).status, Status::Succeeded);
        }
        assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
        assert_eq!(chain.state().lines(None, 1).unwrap(), []);
    }
}

#[test]
fn a_call_that_is_frozen_across_the_move_ends_as_it_would_have() {
    let mut old = Sandbox::under_first_rules(Params::default());
    let contract = puppets(&mut old, 1, 1 << 40)[0];
    let payout = script().context().set(b"key", b"value").pay_many(9_000, 3).on(contract);
    let id = send(&mut old, alice(), tipped(payout, 2));
    (0..3).for_each(|_| _ = old.block());
    let (mut moved, mut twice) = (old.clone(), old.clone());
    moved.upgrade();
    twice.go_on_under(Rules::SECOND);
    assert!(twice.block().receipts.is_empty());
    twice.upgrade();
    assert_eq!([moved.wait(id), twice.wait(id)], [old.wait(id), old.wait(id)]);
    for address in [alice(), contract, member(0), member(8_999)] {
        assert_eq!(moved.balance(address), old.balance(address));
    }
    let root = moved.state().root();
    let proof = moved.state().prove_balance(member(5)).unwrap();
    assert_eq!(proof.verify(root, member(5)).unwrap(), Amount(3));
}

#[test]
fn a_restart_after_the_move_changes_no_root() {
    let disk = MemDisk::new();
    let mut chain = Sandbox::with_store(crowded(), open_store(&disk));
    let contracts = puppets(&mut chain, 9, 1 << 40);
    chain.reserve(&contracts[..2]);
    let mut twin = chain.clone();
    for _ in 0..8 {
        chain.state().ledger().store().checkpoint(&[chain.state().tree()]).unwrap();
        let mut restarted = chain.clone();
        restarted.reopen(open_store(&disk.crash(0)));
        for chain in [&mut chain, &mut twin, &mut restarted] {
            queue_traffic(chain, &contracts);
            chain.block();
        }
        assert_eq!(restarted.state().root(), twin.state().root());
    }
}

#[test]
fn the_rules_never_fall_and_the_first_know_no_later_import_or_action() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    let contract = puppets(&mut chain, 1, 0)[0];
    let code = wat::parse_str(r#"(module (import "marrowgate" "origin" (func (param i32))))"#);
    let deploy = Action::Deploy { code: code.unwrap(), reads: Vec::new() };
    let id = chain.send(alice(), deploy.clone());
    let later = chain.send(alice(), Action::SetAuthority { contract, authority: None });
    assert_eq!(*cause(&chain.wait(id)), Cause::BadModule);
    assert_eq!(chain.receipt(later), None);

    chain.upgrade();
    let id = chain.send(alice(), deploy);
    assert_eq!(chain.wait(id).status, Status::Succeeded);
    for earlier in [Rules::FIRST, Rules::SECOND, Rules::THIRD, Rules::FOURTH] {
        assert!(chain.state().ledger().begin_under(earlier, chain.state()).is_err());
    }
    assert_eq!(chain.state().contract(contract).unwrap().unwrap().authority, None);
}

#[test]
fn a_module_that_declares_a_section_twice_is_refused_from_rules_3_on() {
    for (name, contents) in [("caps", &[][..]), ("types", &[0; 8]), ("board", &[0; 8])] {
        let once = with_section(&format!("marrowgate.{name}"), contents);
        let twice = [&once[..], &once[CODE.len()..]].concat();
        for (rules, code, is_taken) in [
            (Rules::CURRENT, &once, true),
            (Rules::CURRENT, &twice, false),
            (Rules::THIRD, &twice, false),
            (Rules::SECOND, &twice, true),
        ] {
            let mut chain = under(rules, Params::default());
            chain.fund(alice(), RICH);
            let id = chain.send(alice(), Action::Deploy { code: code.clone(), reads: Vec::new() });
            assert_eq!(chain.wait(id).status == Status::Succeeded, is_taken, "{name}");
        }
    }
}

//! Under rules 5, a call whose callee is in an upgrade is never dropped, and misleads no contract about its order.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadCall, Cause, Receipt, Status, Wait};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Params, Rules, TxId, Units};

use super::{START, chain_under};
use crate::puppet::*;

fn long_upgrade(chain: &Sandbox, contract: Address, version: u8) -> Action {
    let replaces = chain.state().contract(contract).unwrap().unwrap().code_hash;
    let call: Call = script().set(b"key", &[version]).idle(30_000).on(contract);
    Action::Upgrade { call, replaces, code: callable(version), max_memory_mib: None }
}

#[test]
fn callers_of_a_strangers_contract_that_is_being_upgraded_wait_in_its_line_and_hold_up_nobody() {
    let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
    let (caller, callee) = (chain.deploy(bob(), &LATER_CODE, &[]), contracts[1]);
    chain.fund(caller, Amount(START));
    let computation = chain.send(alice(), long_upgrade(&chain, callee, 2));
    let asking = |value| script().invoke(callee, &script().get(0, b"key"), value).on(caller);
    let [blocked, cancelled] = [1, 2].map(|value| send(&mut chain, bob(), asking(Some(value))));
    let viewing = send(&mut chain, bob(), asking(None));
    chain.block();
    assert_eq!(chain.receipt(blocked).unwrap().status, Status::Waiting(Wait::Lock { computation }));
    assert_eq!(Report(Report::of(chain.receipt(viewing).unwrap()).scratch()).found(), None);
    assert_eq!([caller, callee].map(|it| chain.state().account(it).unwrap().waiting), [0, 2]);

    cancel(&mut chain, cancelled);
    // By the time that the upgrade lands, the caller itself is locked.
    let long = send(&mut chain, bob(), script().idle(50_000).on(caller));
    chain.wait(computation);
    assert_eq!(
        chain.receipt(blocked).unwrap().status,
        Status::Waiting(Wait::Lock { computation: long })
    );
    let receipt = chain.wait(blocked);
    assert_eq!(Report(Report::of(&receipt).scratch()).found(), Some(&[2][..]));
    assert_eq!(chain.balance(callee), Amount(START + 1));
    assert_eq!(chain.state().open_calls().count(), 0);
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    assert_eq!(chain.state().contract(callee).unwrap().unwrap().code_hash, Hash::of(&callable(2)));
}

fn held_ms(receipt: &Receipt) -> u128 {
    Report::of(receipt).number(144, 8)
}

#[test]
fn a_call_keeps_its_place_if_its_contract_chose_the_callee_and_else_takes_the_time_of_those_that_pass()
 {
    for (deployer, is_named, keeps_place) in
        [(alice(), false, true), (bob(), true, false), (bob(), false, false)]
    {
        let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
        let token = contracts[1];
        let auction = chain.deploy(deployer, &LATER_CODE, is_named.then_some(token).as_slice());
        chain.send(alice(), long_upgrade(&chain, token, 2));
        let bid = script().invoke(token, &script(), Some(0)).set(b"bid", b"9").context();
        let bid = send(&mut chain, bob(), bid.on(auction));
        chain.block();
        let bid_ms = u128::from(chain.state().time().0);
        let settled = chain.call(bob(), script().context().get(0, b"bid").on(auction));
        assert_eq!(Report::of(&settled).found().is_some(), keeps_place);
        assert_eq!(held_ms(&chain.wait(bid)), if keeps_place { bid_ms } else { held_ms(&settled) });
        assert_eq!(chain.state().lines(None, 1).unwrap(), []);
    }
}

#[test]
fn a_line_sleeps_only_for_as_long_as_its_first_call_is_there() {
    let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
    chain.reserve(&contracts[..1]);
    let computation = endless_upgrade(&mut chain, contracts[1]);
    let first =
        send(&mut chain, bob(), script().invoke(contracts[1], &script(), Some(0)).on(contracts[0]));
    let second = send(&mut chain, bob(), script().on(contracts[0]));
    (0..20).for_each(|_| _ = chain.block());
    let open = chain.state().open_calls_of(bob()).map(|it| it.unwrap().status);
    assert_eq!(Vec::from_iter(open), vec![Status::Waiting(Wait::Lock { computation }); 2]);
    cancel(&mut chain, first);
    (0..2).for_each(|_| _ = chain.block());
    assert_eq!(chain.receipt(second).unwrap().status, Status::Succeeded);
}

#[test]
fn a_callee_whose_authority_has_gone_to_another_holds_up_nobody() {
    for blocks_before in [0, 3] {
        let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
        let [caller, callee] = contracts[..] else { unreachable!() };
        endless_upgrade(&mut chain, callee);
        let first = send(&mut chain, bob(), script().invoke(callee, &script(), Some(0)).on(caller));
        let second = send(&mut chain, bob(), script().on(caller));
        (0..blocks_before).for_each(|_| _ = chain.block());
        chain.send(alice(), Action::SetAuthority { contract: callee, authority: Some(bob()) });
        (0..4).for_each(|_| _ = chain.block());
        assert!(!chain.receipt(first).unwrap().ended());
        assert_eq!(chain.receipt(second).unwrap().status, Status::Succeeded);
    }
}

#[test]
fn an_upgrade_that_nobody_can_stop_holds_up_nobody() {
    for authority in [None, Some(member(1))] {
        let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
        let [caller, callee] = contracts[..] else { unreachable!() };
        endless_upgrade(&mut chain, callee);
        for contract in [caller, callee] {
            chain.send(alice(), Action::SetAuthority { contract, authority });
        }
        let first = send(&mut chain, bob(), script().invoke(callee, &script(), Some(0)).on(caller));
        let second = send(&mut chain, bob(), script().on(caller));
        (0..3).for_each(|_| _ = chain.block());
        assert_eq!([first, second].map(|it| chain.receipt(it).unwrap().ended()), [false, true]);
    }
}

#[test]
fn a_line_wakes_when_its_callees_upgrade_ends_however_long_that_took() {
    let (mut chain, contracts) = chain_under(Rules::FIFTH, 1);
    let upgrade = endless_upgrade(&mut chain, contracts[1]);
    let callers = [(); 3].map(|()| chain.deploy(alice(), &LATER_CODE, &[]));
    let asking = script().invoke(contracts[1], &script(), Some(0));
    let calls = callers.map(|it| send(&mut chain, bob(), asking.on(it)));
    (0..60).for_each(|_| _ = chain.block());
    cancel(&mut chain, upgrade);
    (0..2).for_each(|_| _ = chain.block());
    assert!(calls.iter().all(|&it| chain.receipt(it).unwrap().status == Status::Succeeded));
}

fn endless_upgrade(chain: &mut Sandbox, contract: Address) -> TxId {
    let (call, code) = (script().forever().on(contract), callable(1));
    chain.send(
        alice(),
        Action::Upgrade { call, replaces: Hash::of(&code), code, max_memory_mib: None },
    )
}

/// Has a call of two contracts meet 150 upgrades of them by turns. Gives its end, and how many receipts it had.
fn outwait(rules: Rules, deployer: Address) -> (Receipt, usize) {
    let mut chain =
        funded_under(rules, Params { block_units: Units(500), max_live: 4, ..Params::default() });
    let callees = [(); 2].map(|()| chain.deploy_upgradable(alice(), &callable(1), &[]));
    let both = callees.iter().fold(script(), |both, &it| both.invoke(it, &script(), Some(0)));
    let call = both.on(chain.deploy(deployer, &LATER_CODE, &[]));
    let alone = chain.clone().call(bob(), call.clone());
    let mut upgrade = endless_upgrade(&mut chain, callees[0]);
    let (id, mut receipts) = (send(&mut chain, bob(), call), 0);
    chain.block();
    for turn in 1..150 {
        let next = endless_upgrade(&mut chain, callees[turn % 2]);
        cancel(&mut chain, std::mem::replace(&mut upgrade, next));
        let lines = chain.state().lines(None, 9).unwrap();
        assert!(lines.iter().all(|it| it.contract.0 != id.0), "a call is listed as a contract");
        receipts += chain.block().receipts.iter().filter(|it| it.id == id).count();
    }
    cancel(&mut chain, upgrade);
    let receipt = chain.wait(id);
    assert!(receipt.failure().is_some() || receipt.fee == alone.fee);
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    (receipt, receipts)
}

#[test]
fn a_call_outwaits_any_number_of_upgrades_for_its_usual_fee_and_fills_no_blocks_meanwhile() {
    for deployer in [alice(), bob()] {
        let (receipt, receipts) = outwait(Rules::FIFTH, deployer);
        assert_eq!(receipt.status, Status::Succeeded);
        assert!(receipts <= 8, "{receipts}");
    }
}

#[test]
fn under_rules_4_it_fails_at_the_ninth() {
    let (receipt, _) = outwait(Rules::FOURTH, alice());
    assert_eq!(cause(&receipt), &Cause::CannotCall(BadCall::KeptWaiting { times: 9 }));
}

//! Transfers, deployments, nonces and fees, and what a node refuses.

use std::collections::BTreeSet;

use marrowgate_ledger::sandbox::{FEE_ACCOUNT, Sandbox};
use marrowgate_ledger::{Cause, Kind, NONCE_WORD_UNITS, Receipt, Refusal, Status};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, ChainId, Nonce, Signature, Transaction, Units,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::puppet::*;

fn transfer(to: Address, amount: u128) -> Action {
    Action::Transfer { to, amount: Amount(amount) }
}

fn with(
    chain: &Sandbox,
    sender: Address,
    action: Action,
    edit: impl FnOnce(&mut Body),
) -> Transaction {
    let mut body = chain.clone().transaction(sender, action).body().clone();
    edit(&mut body);
    Transaction::new(body, Signature::ZERO).unwrap()
}

fn admit(chain: &Sandbox, transaction: &Transaction) -> Result<Amount, Refusal> {
    chain.state().admit(transaction, chain.state().time()).unwrap()
}

fn run(chain: &mut Sandbox, transaction: Transaction) -> Receipt {
    let id = chain.submit(transaction);
    chain.wait(id)
}

fn funded(amount: u128) -> Sandbox {
    let mut chain = Sandbox::new();
    chain.fund(alice(), Amount(amount));
    chain
}

#[test]
fn a_sender_can_spend_exactly_all_and_not_a_unit_more() {
    let mut chain = funded(1_000);
    let fee = u128::from(with(&chain, alice(), transfer(bob(), 0), |_| ()).size_units().0);
    let too_much = with(&chain, alice(), transfer(bob(), 1_001 - fee), |_| ());
    let (needed, available) = (Amount(1_001), Amount(1_000));
    assert_eq!(
        admit(&chain, &too_much),
        Err(Refusal::CannotPay { needed, available, limit: None })
    );

    let mut fork = chain.clone();
    assert_eq!(*cause(&run(&mut fork, too_much)), Cause::CannotPay { needed, available });
    assert_eq!((fork.balance(alice()), fork.balance(bob())), (Amount(1_000 - fee), Amount::ZERO));
    assert!(fork.state().nonce_used(alice(), Nonce(0)).unwrap());

    let all = with(&chain, alice(), transfer(bob(), 1_000 - fee), |_| ());
    assert_eq!(admit(&chain, &all), Ok(available));
    assert_eq!(run(&mut chain, all).status, Status::Succeeded);
    assert_eq!((chain.balance(alice()), chain.balance(bob())), (Amount::ZERO, Amount(1_000 - fee)));
}

#[test]
fn a_sender_who_cannot_pay_the_fee_pays_what_there_is() {
    let mut chain = funded(7);
    let id = chain.send(alice(), transfer(bob(), 1));
    assert_eq!(chain.wait(id).fee, Amount(7));
    assert_eq!(chain.balance(alice()), Amount::ZERO);
}

#[test]
fn the_fee_account_and_a_sender_may_be_any_party() {
    let mut chain = funded(1_000);
    let before = chain.balance(FEE_ACCOUNT);
    chain.send(alice(), transfer(FEE_ACCOUNT, 100));
    chain.send(FEE_ACCOUNT, transfer(bob(), 30));
    chain.send(FEE_ACCOUNT, transfer(FEE_ACCOUNT, 1));
    chain.send(alice(), transfer(alice(), 500));
    let receipts = chain.block().receipts.clone();
    assert!(receipts.iter().all(|receipt| receipt.status == Status::Succeeded));
    let fees = receipts[0].fee + receipts[3].fee;
    assert_eq!(chain.balance(alice()), Amount(900) - fees);
    assert_eq!(chain.balance(FEE_ACCOUNT), before + fees + Amount(70));
}

#[test]
fn amounts_that_overflow_fail_and_cost_only_their_size() {
    let (mut chain, contract) = one_puppet(1);
    let call = script().on(contract);
    for action in [
        transfer(bob(), u128::MAX),
        Action::Call(Call { value: Amount(u128::MAX), ..call.clone() }),
        Action::Call(tipped(capped(call.clone(), 0), u128::MAX)),
        Action::Call(tipped(capped(call.clone(), u64::MAX), 1 << 65)),
    ] {
        let (transaction, before) = (with(&chain, alice(), action, |_| ()), chain.balance(alice()));
        assert_eq!(admit(&chain, &transaction), Err(Refusal::AmountOverflow));
        let fee = Amount(transaction.size_units().0.into());
        assert_eq!(*cause(&run(&mut chain, transaction)), Cause::AmountOverflow);
        assert_eq!(chain.balance(alice()), before - fee);
    }
    let huge = Call { value: Amount(u128::MAX), ..tipped(call.clone(), u128::MAX) };
    assert!(chain.state().simulate(alice(), &huge).unwrap().result.is_err());
    let long = capped(script().idle(1_000).on(contract), u64::MAX);
    assert_eq!(chain.call(alice(), long).status, Status::Succeeded);
}

#[test]
fn a_failed_call_that_is_sent_again_does_not_run_again() {
    let (mut chain, contract) = one_puppet(0);
    let failing = script().idle(15_000).op(Op::Trap, &[]).on(contract);
    let transaction = chain.transaction(alice(), Action::Call(failing));
    let id = chain.submit(transaction.clone());
    let before = chain.balance(alice());
    let mut receipts = Vec::new();
    for _ in 0..6 {
        chain.submit(transaction.clone());
        let outcome = chain.block();
        assert_eq!(outcome.repeats.iter().map(|repeat| repeat.id).collect::<Vec<_>>(), [id]);
        receipts.extend(outcome.receipts.clone());
    }
    assert_eq!(receipts.len(), 2);
    assert_eq!(chain.balance(alice()), before - receipts[1].fee);
    assert_eq!(admit(&chain, &transaction), Err(Refusal::NonceUsed { nonce: receipts[0].nonce }));
}

#[test]
fn expiry_counts_only_until_a_block_first_holds_the_transaction() {
    let (mut chain, contract) = one_puppet(0);
    send(&mut chain, alice(), script().idle(50_000).on(contract));
    let at = chain.state().time().after_ms(2_000);
    let in_time =
        with(&chain, bob(), Action::Call(script().on(contract)), |body| body.expires = Some(at));
    assert_eq!(run(&mut chain, in_time).status, Status::Succeeded);
    let late = with(&chain, bob(), transfer(Sandbox::user(5), 1), |body| body.expires = Some(at));
    assert_eq!(admit(&chain, &late), Err(Refusal::Expired { at }));
    assert_eq!(*cause(&run(&mut chain, late)), Cause::Expired { at });
    assert_eq!(chain.balance(Sandbox::user(5)), Amount::ZERO);
}

#[test]
fn a_cancel_uses_up_an_unused_nonce_and_fails_on_a_used_one() {
    let mut chain = funded(1_000);
    let lost = with(&chain, alice(), transfer(bob(), 1), |body| body.nonce = Nonce(900));
    let ids =
        [900, 900, 2].map(|nonce| chain.send(alice(), Action::Cancel { nonce: Nonce(nonce) }));
    chain.submit(lost);
    assert_eq!(chain.block().repeats.len(), 1);
    let [first, again, of_itself] = ids.map(|id| chain.wait(id));
    assert_eq!(first.kind, Kind::Cancel { nonce: Nonce(900), ended: None });
    assert_eq!(first.units, again.units + NONCE_WORD_UNITS);
    assert_eq!(*cause(&again), Cause::NothingToCancel);
    assert_eq!([first.status, of_itself.status], [Status::Succeeded, Status::Succeeded]);
    assert_eq!(chain.balance(bob()), Amount::ZERO);
}

#[test]
fn a_bad_module_or_chain_gets_a_clear_refusal() {
    let mut chain = funded(1_000_000);
    let module = |text: &str| wat::parse_str(format!("(module {text})")).unwrap();
    for (code, words) in [
        (module("(func (param v128))"), "SIMD"),
        (module(r#"(import "env" "clock" (func))"#), "clock"),
        (module(r#"(import "marrowgate" "transfer" (func))"#), "transfer"),
        (module("(memory 33)"), "memory"),
        (b"not wasm".to_vec(), "WebAssembly"),
    ] {
        let deploy = with(&chain, alice(), Action::Deploy { code, reads: vec![] }, |_| ());
        let refusal = admit(&chain, &deploy).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        let receipt = run(&mut chain, deploy);
        assert_eq!(*cause(&receipt), Cause::BadModule);
        assert!(
            !chain
                .state()
                .account(Address::of_contract(alice(), receipt.nonce))
                .unwrap()
                .is_contract
        );
    }
    let id = chain.send(alice(), Action::Deploy { code: CODE.clone(), reads: vec![bob()] });
    assert_eq!(*cause(&chain.wait(id)), Cause::NoSuchContract { address: bob() });

    let foreign = with(&chain, alice(), transfer(bob(), 1), |body| body.chain = ChainId::ZERO);
    let expected = chain.state().ledger().genesis().chain();
    assert_eq!(
        admit(&chain, &foreign),
        Err(Refusal::WrongChain { expected, found: foreign.body().chain })
    );
}

#[test]
fn a_contract_keeps_the_money_that_reached_its_address_before_it() {
    let mut chain = funded(1_000_000);
    let address = Address::of_contract(alice(), Nonce(0));
    chain.fund(address, Amount(9));
    assert_eq!(chain.deploy(alice(), &CODE, &[]), address);
    let contract = chain.state().contract(address).unwrap().unwrap();
    assert_eq!((contract.deployer, chain.balance(address)), (alice(), Amount(9)));
    assert_eq!(chain.state().code(address).unwrap().as_ref(), Some(&*CODE));
}

proptest! {
    #[test]
    fn nonces_are_used_once_each_in_any_order(
        blocks in vec(vec(prop_oneof![0..5u64, 0..2_000u64, (1u64 << 32) - 300..(1 << 32) + 300, u64::MAX - 3..], 0..8), 1..6),
    ) {
        let mut chain = funded(1_000_000);
        let (mut used, mut words, mut units) = (BTreeSet::new(), BTreeSet::from([0]), Units::ZERO);
        for nonces in blocks {
            for nonce in nonces {
                let transaction = with(&chain, alice(), transfer(bob(), 1), |body| body.nonce = Nonce(nonce));
                if used.insert(nonce) {
                    units += transaction.size_units();
                }
                if words.insert(nonce / 256) {
                    units += NONCE_WORD_UNITS;
                }
                chain.submit(transaction);
            }
            chain.block();
            let account = chain.state().account(alice()).unwrap();
            prop_assert_eq!(chain.balance(bob()).0, used.len() as u128);
            prop_assert_eq!(account.balance.0, 1_000_000 - used.len() as u128 - u128::from(units.0));
            prop_assert_eq!(account.next_nonce.0, used.range(..1 << 32).last().map_or(0, |last| last + 1));
        }
    }
}

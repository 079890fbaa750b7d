//! A long call's writes and credits appear all at once, or not at all.

use marrowgate_ledger::sandbox::{FEE_ACCOUNT, Sandbox};
use marrowgate_ledger::{Cause, Receipt, Status, Trap};
use marrowgate_types::{Action, Address, Amount, Call, Params, Units, encode};

use crate::puppet::*;

fn proven(chain: &Sandbox, address: Address) -> Amount {
    let proof = chain.state().prove_balance(address).unwrap();
    let balance = proof.verify(chain.state().root(), address).unwrap();
    assert_eq!(balance, chain.balance(address));
    balance
}

#[test]
fn no_member_sees_a_payout_before_its_last_block_and_all_do_after() {
    let (mut chain, contract) = one_puppet(1_000_000);
    let id = send(&mut chain, alice(), script().pay_many(20_000, 7).on(contract));
    let sample = || (0..20_000).step_by(997).chain([19_999]).map(member);
    chain.block();
    while !chain.receipt(id).unwrap().ended() {
        assert!(sample().all(|member| proven(&chain, member) == Amount::ZERO));
        assert_eq!(chain.balance(contract), Amount(1_000_000));
        chain.block();
    }
    assert!(chain.receipt(id).unwrap().call().unwrap().steps > 10);
    assert!(chain.state().unfolded_credits() > 19_000);
    while chain.state().unfolded_credits() > 0 {
        assert!(sample().all(|member| proven(&chain, member) == Amount(7)));
        chain.block();
    }
    assert!((0..20_000).all(|index| chain.balance(member(index)) == Amount(7)));
    assert_eq!(chain.balance(contract), Amount(860_000));
}

#[test]
fn a_receipt_lists_up_to_256_payees_and_keeps_them_in_its_encoding() {
    let (mut chain, contract) = one_puppet(1_000_000);
    for count in [0, 1, 256, 257, 3_000] {
        let receipt = chain.call(alice(), script().pay_many(count, 7).on(contract));
        let mut paid = Vec::from_iter((0..count).map(member));
        paid.sort();
        assert_eq!(receipt.call().unwrap().payees, (count <= 256).then_some(paid));
        assert_eq!(borsh::from_slice::<Receipt>(&encode(&receipt)).unwrap(), receipt);
    }
}

#[test]
fn a_call_that_writes_400_000_keys_lands_all_at_once() {
    let (mut chain, contract) = one_puppet(0);
    let id = send(&mut chain, alice(), script().set_many(400_000, b"v").on(contract));
    let stored = |chain: &Sandbox, key: u32| {
        chain.state().storage(contract, &key.to_le_bytes()).unwrap().is_some()
    };
    chain.block();
    while !chain.receipt(id).unwrap().ended() {
        assert!(!stored(&chain, 0));
        chain.block();
    }
    assert!((0..400_000).all(|key| stored(&chain, key)));
}

#[test]
fn a_member_can_spend_a_credit_in_the_block_that_lands_it_and_only_once() {
    let (mut chain, contract) = one_puppet(100_000_000);
    let id = send(&mut chain, alice(), script().pay_many(10_000, 1_000).on(contract));
    chain.block();
    while chain.clone().block().receipts.is_empty() {
        chain.block();
    }
    let spend = || Action::Transfer { to: Sandbox::user(9), amount: Amount(900) };
    let spends = [chain.send(member(5), spend()), chain.send(member(5), spend())];
    chain.block();
    assert_eq!(chain.receipt(id).unwrap().status, Status::Succeeded);
    let [first, second] = spends.map(|id| chain.receipt(id).unwrap().clone());
    assert_eq!(first.status, Status::Succeeded);
    assert!(matches!(cause(&second), Cause::CannotPay { .. }));
    for _ in 0..5 {
        assert_eq!(proven(&chain, member(5)), Amount(100) - first.fee - second.fee);
        chain.block();
    }
    assert_eq!(chain.state().unfolded_credits(), 0);
}

#[test]
fn many_payouts_that_land_together_add_up_and_keep_proofs_small() {
    let params = Params { block_units: Units(500), max_live: 40, ..Params::default() };
    let mut chain = Sandbox::with_params(params);
    let contracts = puppets(&mut chain, 40, 1_000_000);
    let mut ids = Vec::new();
    for (each, &contract) in (1..).zip(&contracts) {
        ids.push(send(&mut chain, alice(), script().pay_many(600, each).on(contract)));
    }
    chain.block();
    let ended = |chain: &Sandbox, id| chain.receipt(id).unwrap().ended();
    while !ids.iter().all(|&id| ended(&chain, id)) {
        chain.block();
        let due = (1..).zip(&ids).filter(|&(_, &id)| ended(&chain, id)).map(|(each, _)| each).sum();
        for index in [0, 300, 599] {
            assert_eq!(proven(&chain, member(index)), Amount(due));
        }
        assert!(chain.state().prove_balance(member(0)).unwrap().0.chunks.len() < 40);
    }
    assert!((0..600).all(|index| chain.balance(member(index)) == Amount(820)));
}

#[test]
fn a_proof_shows_nothing_about_another_root_or_with_a_chunk_missing() {
    let (mut chain, contract) = one_puppet(1_000_000);
    let earlier = chain.state().root();
    chain.call(alice(), script().pay_many(5_000, 7).on(contract));
    let proof = chain.state().prove_balance(member(1)).unwrap();
    assert!(proof.verify(earlier, member(1)).is_err());
    for index in 0..proof.0.chunks.len() {
        let mut partial = proof.clone();
        partial.0.chunks.remove(index);
        assert!(partial.verify(chain.state().root(), member(1)).is_err());
    }
}

/// Runs a call that writes and pays for a few blocks and then does `ending`, and checks that
/// nothing is left of it but its fee.
fn leaves_nothing(
    ending: impl FnOnce(Script) -> Script,
    max_units: u64,
    cancel_after: Option<u64>,
) -> Receipt {
    let (mut chain, contract) = one_puppet(3_000);
    let (before, fees_before) = (chain.balance(bob()), chain.balance(FEE_ACCOUNT));
    let work = script().set(b"key", b"value").event(b"began", b"").pay_many(3_000, 1);
    let call = tipped(capped(ending(work).on(contract), max_units), 3);
    let id = send(&mut chain, bob(), Call { value: Amount(50), ..call });
    let mut other_fees = Amount::ZERO;
    if let Some(blocks) = cancel_after {
        (0..blocks).for_each(|_| _ = chain.block());
        let cancel = cancel(&mut chain, id);
        other_fees = chain.wait(cancel).fee;
    }
    let receipt = chain.wait(id);
    let details = receipt.call().unwrap();
    assert_eq!(receipt.fee + details.refund, details.prepaid);
    assert_eq!(details.refund, Amount(4 * u128::from(max_units - details.used.0)));
    assert!(details.events.is_empty() && details.output.is_empty());
    for _ in 0..3 {
        assert_eq!(chain.balance(bob()), before - receipt.fee - other_fees);
        assert_eq!(chain.balance(FEE_ACCOUNT), fees_before + receipt.fee + other_fees);
        assert_eq!(chain.balance(contract), Amount(3_000));
        assert!((0..3_000).step_by(7).all(|index| chain.balance(member(index)) == Amount::ZERO));
        assert_eq!(chain.state().storage(contract, b"key").unwrap(), None);
        assert_eq!(chain.state().account(contract).unwrap().locked_by, None);
        chain.block();
    }
    receipt
}

#[test]
fn a_trap_leaves_no_write() {
    let receipt = leaves_nothing(|work| work.op(Op::Trap, &[]), 100_000, None);
    assert_eq!(*cause(&receipt), Cause::Trap(Trap::Unreachable));
    let stack = receipt.failure().unwrap().stack.iter().map(|frame| frame.name.as_deref());
    assert_eq!(stack.collect::<Vec<_>>(), [Some("obey"), Some("run")]);
}

#[test]
fn a_failure_with_a_message_leaves_no_write() {
    let receipt = leaves_nothing(|work| work.fail(b"no"), 100_000, None);
    assert_eq!(*cause(&receipt), Cause::Message("no".to_owned()));
}

#[test]
fn an_overdraft_on_the_last_member_leaves_no_write() {
    let receipt = leaves_nothing(|work| work.pay(alice(), 51), 100_000, None);
    assert_eq!(*cause(&receipt), Cause::Overdraft { amount: Amount(51), available: Amount(50) });
}

#[test]
fn running_out_of_stack_leaves_no_write() {
    let receipt = leaves_nothing(|work| work.op(Op::Recurse, &[]), 100_000, None);
    assert_eq!(*cause(&receipt), Cause::Trap(Trap::StackOverflow));
    assert_eq!(receipt.failure().unwrap().stack.len(), 16);
}

#[test]
fn running_out_of_memory_leaves_no_write() {
    let receipt = leaves_nothing(|work| work.op(Op::Grow, &[1]).times(31), 100_000, None);
    assert_eq!(*cause(&receipt), Cause::OutOfMemory { max_bytes: 2 << 20 });
}

#[test]
fn a_fee_exhausted_in_any_step_leaves_no_write_and_no_work_unpaid() {
    for max_units in [0, 1, 1_999, 2_000, 2_001, 11_999, 12_000, 12_001, 22_000, 35_000] {
        let receipt = leaves_nothing(Script::forever, max_units, None);
        assert_eq!(*cause(&receipt), Cause::OutOfUnits { max_units: Units(max_units) });
        assert!(max_units - receipt.call().unwrap().used.0 < 15);
    }
}

#[test]
fn a_cancel_after_any_step_leaves_no_write_and_no_work_unpaid() {
    for blocks in 1..6 {
        let receipt = leaves_nothing(Script::forever, 100_000, Some(blocks));
        assert!(matches!(cause(&receipt), Cause::Cancelled { .. }));
        // The block that holds the cancel takes its step first.
        assert!(receipt.call().unwrap().used.0.abs_diff(2_000 + 10_000 * blocks) < 30);
    }
}

#[test]
fn a_deposit_at_any_step_goes_through_and_is_not_seen() {
    let (start, contract) = one_puppet(1_000);
    let call = script().idle(35_000).context().pay(bob(), 1_000).on(contract);
    let undisturbed = start.clone().call(alice(), call.clone());
    for deposit_at in 0..undisturbed.call().unwrap().steps {
        let mut chain = start.clone();
        let id = send(&mut chain, alice(), call.clone());
        (0..deposit_at).for_each(|_| _ = chain.block());
        chain.send(bob(), Action::Transfer { to: contract, amount: Amount(5) });
        chain.block();
        assert_eq!(chain.balance(contract), Amount(1_005));
        assert_eq!(chain.wait(id), undisturbed);
        assert_eq!(chain.balance(contract), Amount(5));
    }
}

#[test]
fn a_contract_can_pay_itself_and_a_locked_contract() {
    let mut chain = Sandbox::new();
    let [payer, locked] = puppets(&mut chain, 2, 1_000)[..] else { unreachable!() };
    let holder = send(&mut chain, bob(), script().idle(40_000).pay(bob(), 1_000).on(locked));
    let payout = script().pay(payer, 100).pay(locked, 200).pay_many(700, 1);
    assert_eq!(chain.call(alice(), tipped(payout.on(payer), 1)).status, Status::Succeeded);
    assert_eq!(chain.receipt(holder).unwrap().status, Status::Running);
    assert_eq!((chain.balance(payer), chain.balance(locked)), (Amount(100), Amount(1_200)));
    // The credit to itself is still in a layer, and the next call must see and spend it.
    let spent = chain.call(alice(), script().pay(bob(), 100).context().on(payer));
    assert_eq!(Report::of(&spent).number(112, 16), 100);
    assert_eq!(chain.wait(holder).status, Status::Succeeded);
    assert_eq!((chain.balance(payer), chain.balance(locked)), (Amount(0), Amount(200)));
}

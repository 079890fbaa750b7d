//! A sender changes their mind: a cancel that races its target, and a top-up.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Admission, Cause, Ledger, Outcome, Status};
use marrowgate_state::Store;
use marrowgate_types::{
    Action, Allocation, Amount, Body, Genesis, Rules, Signature, Transaction, TxId, Units,
};

use crate::puppet::*;

fn top_up(chain: &mut Sandbox, id: TxId, max_units: u64, tip: u128) -> TxId {
    let (sender, nonce) = chain.receipt(id).map(|it| (it.sender, it.nonce)).unwrap();
    chain.send(sender, Action::TopUp { nonce, max_units: Units(max_units), tip: Amount(tip) })
}

#[test]
fn a_cancel_beats_its_target_in_one_block_and_is_paid_from_what_that_would_have_sent() {
    for same_nonce in [false, true] {
        let (mut chain, _) = one_puppet(0);
        let (sender, all) = (member(7), Amount(1_000));
        chain.send(alice(), Action::Transfer { to: sender, amount: all });
        let payment =
            chain.transaction(sender, Action::Transfer { to: member(8), amount: Amount(957) });
        let mut cancel = chain.transaction(sender, Action::Cancel { nonce: payment.body().nonce });
        if same_nonce {
            let body = Body { nonce: payment.body().nonce, ..cancel.body().clone() };
            cancel = Transaction::new(body, Signature::ZERO).unwrap();
        }
        let ids = [payment, cancel].map(|transaction| chain.submit(transaction));
        assert_eq!(chain.block().repeats[0].id, ids[0]);
        let cancel = chain.wait(ids[1]);
        assert_eq!(cancel.status, Status::Succeeded);
        assert_eq!(
            (chain.balance(sender), chain.balance(member(8))),
            (all - cancel.fee, Amount::ZERO)
        );
    }
}

#[test]
fn the_last_of_a_chain_of_cancels_wins_in_any_order_within_one_block() {
    for (length, order) in (2..5).flat_map(|length| (0..24).map(move |order| (length, order))) {
        let (mut chain, _) = one_puppet(0);
        let payment = Action::Transfer { to: member(8), amount: Amount(5) };
        let mut signed = vec![chain.transaction(bob(), payment)];
        for _ in 1..length {
            let nonce = signed.last().unwrap().body().nonce;
            signed.push(chain.transaction(bob(), Action::Cancel { nonce }));
        }
        (1..=length).rev().fold(order, |order, left| {
            chain.submit(signed.remove(order % left));
            order / left
        });
        chain.block();
        let paid = Amount(if length == 3 { 5 } else { 0 });
        assert_eq!(chain.balance(member(8)), paid, "{length} in order {order}");
    }
}

#[test]
fn cancels_that_name_each_other_all_run_once() {
    let (mut chain, _) = one_puppet(0);
    let first = chain.state().account(bob()).unwrap().next_nonce.0;
    for next in (1..20_000).chain([0]) {
        chain.send(bob(), Action::Cancel { nonce: marrowgate_types::Nonce(first + next) });
    }
    let outcome = chain.block();
    assert_eq!((outcome.receipts.len(), outcome.repeats.len()), (10_000, 10_000));
}

#[test]
fn a_node_takes_a_cancel_from_a_sender_whose_pending_transactions_need_all_their_money() {
    let (mut chain, _) = one_puppet(0);
    let cancel = chain.transaction(bob(), Action::Cancel { nonce: marrowgate_types::Nonce(9) });
    let verdict = Admission::new(chain.state()).admit(&cancel, chain.state().time(), RICH);
    assert!(verdict.unwrap().is_ok());
}

#[test]
fn a_call_that_is_topped_up_ends_as_if_it_had_been_sent_so_whether_it_runs_or_waits() {
    let (mut chain, contract) = one_puppet(1_000);
    let call = script().pay_many(300, 1).idle(40_000).on(contract);
    let whole = chain.clone().call(bob(), tipped(capped(call.clone(), 50_000), 3));
    let ids = [alice(), bob()].map(|sender| send(&mut chain, sender, capped(call.clone(), 30_000)));
    let before = chain.balance(bob());
    (0..2).for_each(|_| _ = chain.block());
    let fees: Vec<_> = ids
        .iter()
        .flat_map(|&id| [top_up(&mut chain, id, 50_000, 0), top_up(&mut chain, id, 0, 3)])
        .collect();
    chain.block();
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    for id in ids {
        let receipt = chain.wait(id);
        assert_eq!(
            (&receipt.status, receipt.fee, receipt.refund()),
            (&whole.status, whole.fee, whole.refund())
        );
    }
    assert_eq!(
        chain.balance(bob()),
        before - whole.fee - chain.wait(fees[2]).fee - chain.wait(fees[3]).fee
    );
    let late = top_up(&mut chain, ids[0], 60_000, 0);
    assert_eq!(*cause(&chain.wait(late)), Cause::NotOpen);
}

#[test]
fn a_top_up_that_cannot_be_paid_changes_nothing() {
    let (mut chain, contract) = one_puppet(0);
    let id = send(&mut chain, bob(), capped(script().forever().on(contract), 90_000));
    chain.block();
    for (tip, code) in [(RICH.0, "cannot_pay"), (u128::MAX, "amount_overflow")] {
        let refused = top_up(&mut chain, id, 0, tip);
        assert_eq!(cause(&chain.wait(refused)).code(), code);
    }
    assert_eq!(chain.state().computations().unwrap()[0].tip, Amount::ZERO);
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
}

#[test]
fn the_fee_account_can_reserve_all_the_money_that_there_can_be() {
    let balance = Amount(u128::MAX);
    let genesis = Genesis {
        fee_account: bob(),
        allocations: vec![Allocation { address: bob(), balance }],
        rules: Some(Rules::CURRENT),
        ..Sandbox::new().state().ledger().genesis().clone()
    };
    let mut chain = Sandbox::new();
    let state = Ledger::new(&genesis, Store::in_memory()).genesis_state().unwrap();
    chain.adopt((state, Outcome::default()));
    let contract = chain.deploy(bob(), &CODE, &[]);
    // Its size costs more than the 2^14 base units that the top-up leaves.
    let mut call = capped(script().forever().on(contract), 1 << 14);
    call.input.resize(65_536, 0);
    let id = send(&mut chain, bob(), call);
    chain.block();
    let raise = top_up(&mut chain, id, 0, (1 << 114) - 2);
    chain.block();
    assert_eq!(chain.receipt(raise).unwrap().status, Status::Succeeded);
    assert_eq!(*cause(&chain.wait(id)), Cause::OutOfUnits { max_units: Units(1 << 14) });
    assert_eq!(chain.balance(bob()), balance);
}

//! A payout that gives way to a change of the register.

use marrowgate_ledger::{Status, Wait};
use marrowgate_treasury::load::{self, Churn};
use marrowgate_treasury::{Decision, Member, Order, Payment, PaymentKind};
use marrowgate_types::{Action, Address, Amount, Call, TxId};

use crate::chain::*;

/// The board has begun to give 1,000 members new keys, and has then approved a dividend. Gives both calls.
fn overlapping(prepare: impl FnOnce(&mut Chain)) -> (Chain, [TxId; 2], Address) {
    let sheet = Vec::from_iter(members(1_000, 8).into_iter().map(|it| Member { shares: 1, ..it }));
    let mut chain = Chain::with(&sheet);
    let order = Order { id: "d".into(), kind: PaymentKind::Dividend, amount: Amount(1_000) };
    chain.run::<Decision<Payment>>(ANN, chain.bound(chain.treasury.propose_only(&order, None)));
    let new = members(2_000, 8).split_off(1_000);
    let changes = sheet.iter().zip(&new).map(|(old, new)| rekey(&old.id, new.address));
    let batch = chain.batch(ANN, changes.collect());
    prepare(&mut chain);
    let change = chain.send(ANN, chain.treasury.propose_to_register(&batch));
    let payout = chain.send(ANN, chain.treasury.pay(&order, 10_000));
    chain.sandbox.block();
    let behind = Status::Waiting(Wait::Lock { computation: change });
    assert_eq!(chain.sandbox.receipt(payout).unwrap().status, behind);
    (chain, [change, payout], new[0].address)
}

#[test]
fn it_holds_no_lock_and_can_be_cancelled_and_goes_on_if_the_change_is() {
    let (mut chain, [change, payout], new) = overlapping(|_| ());
    chain.done::<Payment>(ANN, chain.treasury.withdraw("rent", STRANGER, Amount(5)));
    assert!(!chain.sandbox.receipt(change).unwrap().ended());
    for (cancelled, other) in [(payout, change), (change, payout)] {
        let mut chain = chain.clone();
        let nonce = chain.sandbox.receipt(cancelled).unwrap().nonce;
        chain.sandbox.send(ANN, Action::Cancel { nonce });
        assert_eq!(chain.sandbox.wait(other).status, Status::Succeeded);
        assert_eq!(chain.sandbox.wait(cancelled).failure().unwrap().cause.code(), "cancelled");
        assert_eq!(chain.sandbox.balance(new), Amount::ZERO);
    }
    assert_eq!(chain.sandbox.wait(payout).status, Status::Succeeded);
    assert_eq!(chain.sandbox.balance(new), Amount(1));
}

#[test]
fn no_tip_delays_it_if_the_fund_alone_is_reserved() {
    let blocks = |is_outbid: bool| {
        let (mut chain, [_, payout], _) = overlapping(|chain| {
            chain.sandbox.reserve(&[chain.treasury.fund]);
            let rival = deploy(&mut chain.sandbox, load::deploy());
            if is_outbid {
                let endless = Churn::new(1, 8_192, 0, None).call(rival);
                chain.sandbox.send(STRANGER, Action::Call(Call { tip: Amount(9), ..endless }));
            }
        });
        let began = chain.sandbox.state().height().0;
        assert_eq!(chain.sandbox.wait(payout).status, Status::Succeeded);
        chain.sandbox.state().height().0 - began
    };
    let (alone, outbid) = (blocks(false), blocks(true));
    assert!(alone > 8 && outbid <= alone + 1, "{alone} blocks alone, and {outbid} beside a rival");
}

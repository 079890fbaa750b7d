//! A transaction that signs a greatest price never pays more for a unit.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{Cause, Refusal};
use marrowgate_types::{Action, Amount, Body, Conditions, Params, Rules, Signature, Transaction};

use crate::puppet::*;

const PRICE: u64 = 10;

fn limited(chain: &mut Sandbox, action: Action, max_price: u64) -> Transaction {
    let conditions = Conditions { max_price: Some(max_price), ..Conditions::NONE };
    let body = Body { conditions, ..chain.transaction(bob(), action).body().clone() };
    Transaction::new(body, Signature::ZERO).unwrap()
}

#[test]
fn above_its_price_it_fails_and_pays_for_its_size_at_that_price() {
    let unit_price = Amount(PRICE.into());
    let mut start = funded_under(Rules::CURRENT, Params { unit_price, ..Params::default() });
    let contract = start.deploy(alice(), &CODE, &[]);
    let transfer = Action::Transfer { to: alice(), amount: Amount(0) };
    for action in [transfer, script().idle(50).on(contract).into()] {
        for max_price in [0, PRICE - 1, PRICE, PRICE + 1] {
            let mut chain = start.clone();
            let sent = limited(&mut chain, action.clone(), max_price);
            let paid = Amount(max_price.min(PRICE).into());
            let over =
                (max_price < PRICE).then_some(Cause::OverMaxPrice { unit_price, max_price: paid });
            let refusal = chain.state().admit(&sent, chain.state().time()).unwrap().err();
            assert_eq!(refusal, over.clone().map(Refusal::OverMaxPrice));
            let id = chain.submit(sent);
            let receipt = chain.wait(id);
            assert_eq!(receipt.failure().map(|it| it.cause.clone()), over);
            assert_eq!(Some(receipt.fee), paid.checked_times(receipt.units));
            assert_eq!(chain.balance(bob()) + receipt.fee, start.balance(bob()));
            assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
        }
    }
}

#[test]
fn a_large_loser_of_its_nonce_keeps_to_its_price_too() {
    let params = Params { unit_price: Amount(PRICE.into()), ..Params::default() };
    let mut chain = funded_under(Rules::CURRENT, params);
    let large = Action::Deploy { code: vec![0; 2_000], reads: Vec::new() };
    let loser = limited(&mut chain, large, 3);
    chain.call(bob(), Action::Cancel { nonce: loser.body().nonce });
    let id = chain.submit(loser);
    let receipt = chain.wait(id);
    assert_eq!(*cause(&receipt), Cause::NonceUsed);
    assert_eq!(Some(receipt.fee), Amount(3).checked_times(receipt.units));
}

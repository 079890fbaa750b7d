//! A passkey that signs for itself is a key like any other, but for its price and its rules.

mod model;

use marrowgate_types::{
    Assertion, MAX_ASSERTED_BYTES, PASSKEY_UNITS, Passkey, SoftPasskey, Witness,
};

use super::*;

fn passkey() -> SoftPasskey {
    SoftPasskey::from_seed(1)
}

/// Member 1 has claimed with another key, and added the passkey.
fn with_passkey(rules: Rules) -> Coop {
    let mut coop = Coop::on(funded_under(rules, Params::default()));
    coop.chain.fund(coop.account(1), Amount(1_000));
    succeeded(&coop.claim(1, key(1)));
    succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Add { key: passkey().address() })));
    coop
}

fn signed(coop: &mut Coop, key: &SoftPasskey, action: Action) -> Transaction {
    let body = coop.chain.transaction(coop.account(1), action).body().clone();
    Body { key: Some(key.address()), expires: Some(coop.later(1)), ..body }
        .sign_by_passkey(key)
        .unwrap()
}

fn with_longest_assertion(transaction: &Transaction) -> Transaction {
    let longest = Assertion::new(Passkey::ZERO, Vec::new(), vec![0; MAX_ASSERTED_BYTES]).unwrap();
    let witness = Witness { signature: Signature::ZERO, assertion: Some(longest.into()) };
    Transaction::new(transaction.body().clone(), witness).unwrap()
}

#[test]
fn it_pays_and_weighs_for_its_check_and_outlives_the_key_that_added_it() {
    let mut coop = with_passkey(Rules::SIXTH);
    let plain = coop.act(1, key(1), pay_bob(5));
    succeeded(&coop.act(1, key(1), Action::Keys(KeyChange::Drop { key: key(1) })));
    assert_eq!(denial(&coop.act(1, key(1), pay_bob(5))), Denial::NotAKey);

    let sent = signed(&mut coop, &passkey(), pay_bob(5));
    assert!(sent.is_signed() && sent.handling() > plain.units + PASSKEY_UNITS);
    let id = coop.chain.submit(sent);
    let receipt = coop.chain.wait(id);
    succeeded(&receipt);
    assert_eq!((receipt.units, receipt.sponsored), (plain.units + PASSKEY_UNITS, true));
    assert_eq!(coop.chain.balance(coop.account(1)), Amount(990));

    let strangers = signed(&mut coop, &SoftPasskey::from_seed(2), pay_bob(5));
    let id = coop.chain.submit(strangers);
    assert_eq!(denial(&coop.chain.wait(id)), Denial::NotAKey);
}

#[test]
fn no_result_depends_on_which_assertion_a_copy_carries() {
    let mut coop = with_passkey(Rules::SIXTH);
    let short = signed(&mut coop, &passkey(), pay_bob(5));
    let long = with_longest_assertion(&short);
    assert!(long.size_bytes() as u64 <= 4 * long.size_units().0);
    let ends = [[&short, &short], [&short, &long], [&long, &short]].map(|copies| {
        let mut chain = coop.chain.clone();
        copies.map(|copy| {
            chain.submit(copy.clone());
            (chain.block().receipts.clone(), chain.balance(coop.account(0)))
        })
    });
    assert_eq!(ends[0].each_ref().map(|it| it.0.len()), [1, 0]);
    assert!(ends.iter().all(|it| *it == ends[0]));
}

#[test]
fn before_rules_6_no_node_takes_it_and_a_block_ignores_it() {
    let mut coop = with_passkey(Rules::FIFTH);
    let sent = signed(&mut coop, &passkey(), pay_bob(5));
    assert_eq!(coop.chain.state().admit(&sent, coop.later(0)).unwrap(), Err(Refusal::NotInRules));
    coop.chain.submit(sent);
    assert_eq!(coop.chain.block().receipts, []);
}

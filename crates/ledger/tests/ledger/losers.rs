//! A large transaction pays for its room in a block once, whether it wins its nonce or loses it.

use std::collections::BTreeSet;

use marrowgate_ledger::Cause;
use marrowgate_ledger::costs::FREE_LOSER_BYTES;
use marrowgate_ledger::sandbox::{self, SUPPLY, Sandbox};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Params, Rules, Signature, Transaction,
    Units,
};
use proptest::prelude::*;

use crate::puppet::*;

fn signed(chain: &Sandbox, sender: Address, nonce: u64, action: Action) -> Transaction {
    let (chain, nonce) = (chain.state().ledger().genesis().chain(), Nonce(nonce));
    Transaction::new(
        Body {
            chain,
            sender,
            nonce,
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        },
        Signature::ZERO,
    )
    .unwrap()
}

/// A call of exactly this size to no contract, which pays for nothing but its size.
fn sized(chain: &Sandbox, sender: Address, nonce: u64, bytes: usize) -> Transaction {
    let padded = |input| {
        let call = Call { max_units: Units::ZERO, ..sandbox::call(member(9), "m", vec![0; input]) };
        signed(chain, sender, nonce, Action::Call(call))
    };
    padded(bytes - padded(0).size_bytes())
}

fn funded(mut chain: Sandbox, sender: Address, balance: u128) -> Sandbox {
    chain.fund(sender, Amount(balance));
    chain
}

/// Makes a block of these, and says what it cost their sender.
fn cost(chain: &mut Sandbox, transactions: &[&Transaction]) -> u128 {
    let sender = transactions[0].body().sender;
    let before = chain.balance(sender);
    transactions.iter().for_each(|&it| _ = chain.submit(it.clone()));
    chain.block();
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    (before - chain.balance(sender)).0
}

#[test]
fn a_large_loser_pays_for_its_size_once_and_a_small_one_never() {
    for (bytes, fee) in [(FREE_LOSER_BYTES, 0), (FREE_LOSER_BYTES + 1, 129), (65_536, 16_384)] {
        let mut chain = funded(Sandbox::new(), member(1), 1 << 20);
        let loser = sized(&chain, member(1), 0, bytes);
        let cancel = signed(&chain, member(1), 1, Action::Cancel { nonce: Nonce(0) });
        let paid = cost(&mut chain, &[&loser, &cancel, &loser]);
        assert_eq!(paid, u128::from(cancel.size_units().0) + fee);
        let receipt = chain.receipt(loser.id()).map(|it| (cause(it).clone(), it.fee.0));
        assert_eq!(receipt, (fee > 0).then_some((Cause::NonceUsed, fee)));
        assert_eq!(cost(&mut chain, &[&loser]), 0);
    }
}

#[test]
fn a_loser_pays_what_there_is_and_never_the_rest() {
    let mut chain = funded(Sandbox::new(), member(1), 1_100);
    let [winner, loser] = [4_000, 8_000].map(|bytes| sized(&chain, member(1), 0, bytes));
    assert_eq!(cost(&mut chain, &[&winner, &loser]), 1_100);
    assert_eq!(chain.receipt(loser.id()).unwrap().fee, Amount(100));
    chain.fund(member(1), Amount(9_000));
    assert_eq!(cost(&mut chain, &[&winner, &loser]), 0);
}

#[test]
fn nothing_pays_whose_nonce_was_used_under_earlier_rules() {
    // Two addresses that begin alike, so that rules 3 set the second aside.
    let namesake = Address(std::array::from_fn(|at| member(1).0[at] ^ u8::from(at == 31)));
    for (rules, sender) in Rules::ALL[..3].iter().flat_map(|&it| [(it, member(1)), (it, namesake)])
    {
        let mut chain = Sandbox::under_first_rules(Params::default());
        chain.go_on_under(rules);
        let mut chain = funded(funded(chain, member(1), 1 << 20), sender, 1 << 20);
        // The higher nonce moves the word of the lower out of the account's row.
        let old = [(0, 4_000), (0, 8_000), (300, 4_000)];
        let old = old.map(|(nonce, bytes)| sized(&chain, sender, nonce, bytes));
        assert_eq!(cost(&mut chain, &old.each_ref()), 2_012, "the loser is free");
        chain.upgrade();
        let new = [4_000, 8_000].map(|bytes| sized(&chain, sender, 1, bytes));
        assert_eq!(cost(&mut chain, &new.each_ref()), 3_000);
        assert_eq!(cost(&mut chain, &old.each_ref()), 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn in_any_order_each_winner_and_each_large_loser_pays_exactly_once(
        blocks in prop::collection::vec(prop::collection::vec((0..6u64, 126..132usize), 1..12), 1..6),
    ) {
        let mut chain = funded(Sandbox::new(), member(1), 1 << 20);
        let (mut used, mut held) = (BTreeSet::new(), BTreeSet::new());
        for block in blocks {
            let mut due = 0;
            for &(nonce, units) in &block {
                let (wins, is_new) = (used.insert(nonce), held.insert((nonce, units)));
                due += if wins || is_new && 4 * units > FREE_LOSER_BYTES { units } else { 0 };
            }
            let sent = block.iter().map(|&(nonce, units)| sized(&chain, member(1), nonce, 4 * units));
            let sent = Vec::from_iter(sent);
            prop_assert_eq!(cost(&mut chain, &Vec::from_iter(&sent)), due as u128);
        }
    }
}

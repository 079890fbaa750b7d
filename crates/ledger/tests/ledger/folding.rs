//! Folding is spread evenly over blocks, takes what its effort says, and keeps up with any payer.

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_types::{Address, MAX_EXTENSIONS, Params, Rules, Units};

use crate::puppet::*;

/// Folding has a fortieth of 300 ms, and each new row counts 0.7 µs. It ends with a whole slice.
const MOST_IN_A_BLOCK: u64 = 300_000_000 / 40 / 700 + 2_048;

/// The fast profile, with every extension, and a contract that has money.
fn fast(rules: Rules) -> (Sandbox, Address) {
    let (block_units, ordinary_units) = (Units(1_000_000), Units(750_000));
    let params = Params { block_time_ms: 300, block_units, ordinary_units, ..Params::default() };
    let mut chain = Sandbox::under_first_rules(params);
    chain.go_on_under(rules);
    chain.extensions = MAX_EXTENSIONS;
    let contract = puppets(&mut chain, 1, 1 << 60)[0];
    (chain, contract)
}

/// Lands `payout`, and gives the credits that each later block folds.
fn folded_after(chain: &mut Sandbox, contract: Address, payout: Script) -> Vec<u64> {
    Report::of(&chain.call(alice(), tipped(payout.on(contract), 1)));
    let mut folded = Vec::new();
    while let left @ 1.. = chain.state().unfolded_credits() {
        chain.block();
        folded.push(left - chain.state().unfolded_credits());
    }
    assert_eq!(chain.state().money().unwrap(), Some(SUPPLY));
    folded
}

#[test]
fn the_block_after_a_landing_folds_no_more_than_any_other() {
    let [now, before] = [Rules::CURRENT, Rules::THIRD].map(|rules| {
        let (mut chain, contract) = fast(rules);
        folded_after(&mut chain, contract, script().pay_many(120_000, 1))
    });
    assert!(now.iter().all(|&it| it <= MOST_IN_A_BLOCK) && now.len() <= 10, "{now:?}");
    assert!(before[0] > 2 * MOST_IN_A_BLOCK, "{before:?}");
}

#[test]
fn credits_that_lie_far_apart_count_as_lookups() {
    let (mut chain, contract) = fast(Rules::CURRENT);
    folded_after(&mut chain, contract, script().pay_many(400_000, 1));
    // The first 10,000 of those lie among all the others, and namesakes among each other.
    let namesakes = script().pay(Address([9; 32]), 1).times(10_000).counting_at(0, 28);
    for payout in [script().pay_many(10_000, 1), namesakes] {
        let folded = folded_after(&mut chain, contract, payout);
        assert!(folded.iter().all(|&it| it <= 300_000_000 / 16 / 9_000 + 2_048), "{folded:?}");
    }
}

#[test]
fn whoever_keeps_paying_cannot_make_the_backlog_grow_for_ever() {
    let (mut chain, contract) = fast(Rules::CURRENT);
    // Each lands in a block or two, with several times the credits that folding's share covers.
    for _ in 0..40 {
        send(&mut chain, alice(), tipped(script().pay_many(100_000, 1).on(contract), 1));
    }
    let mut backlogs = Vec::new();
    while backlogs.is_empty() || chain.state().would_wait(contract).unwrap() {
        chain.block();
        backlogs.push(chain.state().unfolded_credits());
    }
    assert!(backlogs.len() <= 85 && backlogs.iter().all(|&it| it <= 400_000), "{backlogs:?}");
}

#[test]
fn payments_in_no_order_count_the_chunks_that_staging_them_takes() {
    let (mut chain, contract) = fast(Rules::CURRENT);
    send(&mut chain, alice(), tipped(script().pay_many(u32::MAX, 1).on(contract), 1));
    (0..8).for_each(|_| _ = chain.block());
    // A payment takes a little over six units.
    let paid = |chain: &Sandbox| chain.state().computations().unwrap()[0].used.0 / 6;
    let before = paid(&chain);
    chain.extensions = 0;
    chain.block();
    // Each goes to a bucket of its own, which counts 4 µs of the steps' 120 ms.
    let (staged, paid) = (before, paid(&chain) - before);
    assert!(staged > 200_000 && (5_000..120_000 / 4).contains(&paid), "{paid} after {staged}");
}

#[test]
fn reading_a_contracts_balance_counts_the_unfinished_payouts_that_name_it() {
    let effort = |rules, is_named| {
        let mut chain = funded_under(rules, Params::default());
        let contracts = puppets(&mut chain, 21, 1_000);
        let payout = script().pay(if is_named { contracts[0] } else { bob() }, 1).pay_many(260, 1);
        for &payer in &contracts[1..] {
            send(&mut chain, alice(), payout.clone().forever().on(payer));
        }
        send(&mut chain, alice(), script().pay_many(260, 1).idle(2_000).on(contracts[0]));
        chain.call(alice(), script().on(contracts[0]));
        chain.effort_ahead()
    };
    let added = [Rules::CURRENT, Rules::FOURTH].map(|it| effort(it, true) - effort(it, false));
    assert_eq!(added, [20 * 300, 0]);
}

#[test]
fn at_scale_most_folding_is_left_to_extensions_and_none_of_it_changes_a_balance() {
    let (block_units, ordinary_units) = (Units(5_000_000), Units(6_000_000));
    let params = Params { block_time_ms: 500, block_units, ordinary_units, ..Params::default() };
    let [bare, extended, before] = [(Rules::CURRENT, 0), (Rules::CURRENT, 2), (Rules::FIFTH, 2)]
        .map(|(rules, extensions)| {
            let mut chain = funded_under(rules, params.clone());
            let contract = puppets(&mut chain, 1, 1 << 60)[0];
            chain.extensions = extensions;
            let folded = folded_after(&mut chain, contract, script().pay_many(100_000, 1));
            assert!((0..100_000).step_by(997).all(|it| chain.balance(member(it)).0 == 1));
            folded.len()
        });
    assert!((5..=7).contains(&bare) && extended == 1 && before >= 4, "{bare} {extended} {before}");
}

#[test]
fn an_extension_folds_no_more_than_its_share_while_another_payout_is_staged() {
    let (block_units, ordinary_units) = (Units(5_000_000), Units(6_000_000));
    let params = Params { block_time_ms: 200, block_units, ordinary_units, ..Params::default() };
    let mut chain = Sandbox::with_params(params);
    let contracts = puppets(&mut chain, 2, 1 << 60);
    chain.extensions = 0;
    Report::of(&chain.call(alice(), tipped(script().pay_many(120_000, 1).on(contracts[0]), 1)));
    // These lie behind the others, so the sweep does not pass them.
    let endless = script().pay(Address([255; 32]), 1).times(u32::MAX).counting_at(0, 28);
    send(&mut chain, alice(), endless.on(contracts[1]));
    chain.block();
    let [bare, extended] = [0, 1].map(|extensions| {
        let mut chain = chain.clone();
        chain.extensions = extensions;
        chain.block();
        chain.state().unfolded_credits()
    });
    // It has two tenths of the slot.
    assert!((20_000..=40_000_000 / 700 + 2_048).contains(&(bare - extended)), "{bare} {extended}");
}

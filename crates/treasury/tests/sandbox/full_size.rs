//! The main jobs at their real size, with the default parameters.

use marrowgate_ledger::{Receipt, Status};
use marrowgate_treasury::{Ballot, Dividend, Payment, Tally, load};
use marrowgate_types::{Action, Address, Amount, encode};

use crate::chain::*;

const COUNT: u64 = 400_000;

#[test]
fn four_hundred_thousand_members_are_paid_at_once_and_their_votes_tallied() {
    let members = members(COUNT, 8);
    let mut chain = Chain::with(&members);
    let (treasury, total, amount) =
        (chain.treasury, total_shares(&members), Amount(10u128.pow(30)));
    let sorted = by_address(&members);

    let payout = chain.send(ANN, treasury.dividend("d", amount, COUNT));
    while !chain.sandbox.receipt(payout).is_some_and(Receipt::ended) {
        let mut sample = sorted.iter().step_by(4_001);
        assert!(sample.all(|member| chain.sandbox.balance(member.address) == Amount::ZERO));
        chain.sandbox.block();
    }
    let receipt = chain.sandbox.wait(payout);
    assert_eq!(receipt.status, Status::Succeeded);
    let (units, blocks) = (receipt.call().unwrap().used.0, receipt.call().unwrap().steps + 1);
    assert!((2_700_000..=3_300_000).contains(&units), "{units} units");
    assert!((270..=330).contains(&blocks), "{blocks} blocks");
    let export = Dividend::of_rows(amount, chain.pages(treasury.fund, "rows", "d")).unwrap();
    assert_eq!(export.rows().len(), members.len());
    for (member, row) in members.iter().zip(export.rows()) {
        let expected = exact_share(amount, member.shares, total);
        assert_eq!((row.id, row.address, row.shares), (&*member.id, member.address, member.shares));
        assert_eq!(row.portion.paid, expected);
        assert_eq!(chain.sandbox.balance(member.address), expected);
    }
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH - export.paid);

    chain.done::<Payment>(ANN, treasury.grant("fees", Amount(1_000), COUNT));
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    let mut expected = Tally { shares: vec![0; 2], voters: vec![0; 2] };
    chain.run_all(members.iter().map(|member| {
        let choice = member.address.0[31] % 2;
        expected.shares[usize::from(choice)] += u128::from(member.shares);
        expected.voters[usize::from(choice)] += 1;
        (member.address, treasury.vote("b", choice))
    }));
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    let receipt = chain.call(ANN, treasury.tally("b", COUNT));
    assert_eq!(output::<Tally>(&receipt), expected);
    assert!(receipt.call().unwrap().steps > 100);
}

#[test]
fn a_dividend_to_four_hundred_thousand_members_with_no_keys_costs_as_much() {
    let mut members = members(COUNT, 8);
    let sponsor = Address::of_member(Address([9; 32]), 0);
    members.iter_mut().zip(1..).for_each(|(it, number)| it.address = sponsor.with_number(number));
    let (mut chain, amount) = (Chain::with(&members), Amount(10u128.pow(30)));
    let receipt = chain.call(ANN, chain.treasury.dividend("d", amount, COUNT));
    let (units, total) = (receipt.call().unwrap().used.0, total_shares(&members));
    assert!((2_700_000..=3_300_000).contains(&units), "{units} units");
    for member in &members {
        assert_eq!(
            chain.sandbox.balance(member.address),
            exact_share(amount, member.shares, total)
        );
    }
}

#[test]
fn four_hundred_thousand_keys_land_in_one_block() {
    let (mut sandbox, contract) = crate::load::deployed();
    let count = COUNT as u32;
    let id = sandbox.send(ANN, Action::Call(load::write_keys(contract, count, 7)));
    loop {
        sandbox.block();
        let visible =
            sandbox.view(contract, "count_keys", &encode(&(7u64, 0u32, u32::MAX))).unwrap();
        match sandbox.receipt(id).unwrap() {
            running if !running.ended() => assert_eq!(visible, encode(&0u32)),
            ended => {
                assert!(ended.call().unwrap().steps > 100);
                return assert_eq!(visible, encode(&count));
            }
        }
    }
}

//! Dividends, grants and withdrawals are exact, atomic and paid once.

use marrowgate_ledger::{Receipt, Status};
use marrowgate_treasury::{Change, Decision, Dividend, Member, Payment, Row, StatementLine, Who};
use marrowgate_types::{Action, Address, Amount, Call, Fuel, Units};
use proptest::prelude::*;

use crate::chain::*;

const AMOUNT: Amount = Amount(1_000_000_007 << 70);

fn balances(chain: &Chain, members: &[Member]) -> Vec<Amount> {
    members.iter().map(|member| chain.sandbox.balance(member.address)).collect()
}

fn exact_shares(amount: Amount, members: &[Member]) -> Vec<Amount> {
    let total = total_shares(members);
    members.iter().map(|member| exact_share(amount, member.shares, total)).collect()
}

/// What cuts may not change: all of the receipt but its count of steps, and the whole state.
fn outcome(mut chain: Chain, call: Call, cuts: Vec<u64>) -> impl PartialEq + std::fmt::Debug {
    let receipt =
        chain.sandbox.call_with_cuts(ANN, chain.signable(call), cuts.into_iter().map(Fuel));
    let Receipt { status, fee, units, .. } = receipt.clone();
    let call = receipt.call().unwrap();
    assert_eq!(status, Status::Succeeded);
    (
        fee,
        units,
        call.refund,
        call.output.clone(),
        call.events.clone(),
        chain.sandbox.state().root(),
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn each_member_gets_their_share_rounded_down_and_the_rest_stays(
        count in 1..300u64, amount in 1..WEALTH.0, smaller in 0..110u32,
    ) {
        let (members, amount) = (members(count, 8), Amount((amount >> smaller).max(1)));
        let mut chain = Chain::with(&members);
        let payment: Payment = chain.done(ANN, chain.treasury.dividend("d", amount, count));
        let expected = exact_shares(amount, &members);
        prop_assert_eq!(payment.paid, expected.iter().copied().sum());
        prop_assert_eq!(balances(&chain, &members), expected);
        prop_assert_eq!(chain.sandbox.balance(chain.treasury.fund), WEALTH - payment.paid);
    }

    #[test]
    fn any_cuts_give_the_result_writes_and_fee_of_an_uncut_call(
        cuts in prop::collection::vec(prop_oneof![0..60u64, 0..4_000u64, 0..30_000u64], 1..400),
    ) {
        let members = members(300, 8);
        let mut chain = Chain::with(&members);
        let treasury = chain.treasury;
        chain.done::<Payment>(ANN, treasury.grant("fees", Amount(1_000), 300));
        chain.call(ANN, treasury.open_ballot("b", &yes_or_no(None)));
        chain.run_all(members.iter().map(|it| (it.address, treasury.vote("b", it.shares as u8 % 2))));
        chain.call(ANN, treasury.close_ballot("b"));
        let moved = Change::Move { id: members[0].id.clone(), address: BOB };
        for call in
            [treasury.dividend("d", AMOUNT, 300), treasury.tally("b", 300), treasury.amend(&[moved])]
        {
            let uncut = outcome(chain.clone(), call.clone(), vec![]);
            prop_assert_eq!(outcome(chain.clone(), call, cuts.clone()), uncut);
        }
    }
}

#[test]
fn a_dividend_that_is_cut_thousands_of_times_is_the_uncut_one() {
    let chain = Chain::with(&members(3, 8));
    let call = chain.treasury.dividend("d", AMOUNT, 3);
    // A run of single units of fuel, then enough for the costly operation that stopped it.
    let cuts = [vec![1; 40], vec![2, 3, 4, 8, 16, 32, 64, 128, 256, 1_024, 4_096, 16_384]].concat();
    let uncut = outcome(chain.clone(), call.clone(), vec![]);
    assert_eq!(outcome(chain, call, cuts.repeat(200)), uncut);
}

#[test]
fn changing_the_register_midway_changes_no_amount_and_no_later_export() {
    let members = members(5_000, 8);
    let mut chain = Chain::with(&members);
    let (treasury, sorted) = (chain.treasury, by_address(&members));
    let payout = chain.send(ANN, treasury.dividend("d", AMOUNT, 5_000));
    chain.sandbox.block();
    let newcomer = Member { id: "new".into(), address: Address([0xff; 32]), shares: u64::MAX };
    let changes = [
        Change::SetShares { id: sorted[4_999].id.clone(), shares: u64::MAX },
        Change::Remove { id: sorted[4_998].id.clone() },
        Change::Move { id: sorted[4_997].id.clone(), address: BOB },
        Change::Add(newcomer.clone()),
    ];
    chain.call(ANN, treasury.amend(&changes));
    assert_eq!(chain.summary().total_shares, total_shares(&chain.members()));
    assert!(chain.members().contains(&newcomer));
    assert_eq!(chain.sandbox.receipt(payout).unwrap().status, Status::Running);
    assert!(balances(&chain, &members).iter().all(|&balance| balance == Amount::ZERO));

    let payment = chain.sandbox.wait(payout);
    assert_eq!(payment.status, Status::Succeeded);
    assert_eq!(balances(&chain, &members), exact_shares(AMOUNT, &members));
    assert_eq!(chain.sandbox.balance(newcomer.address), Amount::ZERO);
    let export = Dividend::of_rows(AMOUNT, chain.pages(treasury.fund, "rows", "d")).unwrap();
    assert!(export.rows().map(|it| member(it.id, it.address, it.shares)).eq(members.clone()));
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH - AMOUNT + export.remainder);
}

#[test]
fn the_rows_outlive_the_members_pruning_and_state_sync() {
    let members = members(1_000, 8);
    let mut chain = Chain::with(&members);
    chain.done::<Payment>(ANN, chain.treasury.dividend("d", AMOUNT, 1_000));
    let store = chain.sandbox.state().ledger().store().clone();
    store.checkpoint(&[chain.sandbox.state().tree()]).unwrap();
    chain.import(&chain.plan(&[]));
    assert_eq!(chain.members(), []);
    store.checkpoint(&[chain.sandbox.state().tree()]).unwrap();
    store.retain(&[chain.sandbox.state().root()]);
    store.prune().unwrap();
    chain.sync_to_empty_store();
    let export = Dividend::of_rows(AMOUNT, chain.pages(chain.treasury.fund, "rows", "d")).unwrap();
    assert!(export.rows().map(|it| member(it.id, it.address, it.shares)).eq(members.clone()));
    assert!(export.rows().map(|row| row.portion.paid).eq(balances(&chain, &members)));
}

#[test]
fn a_repeated_id_returns_the_first_result_even_if_it_was_sent_midway() {
    let members = members(2_000, 8);
    let mut chain = Chain::with(&members);
    let call = chain.treasury.dividend("d", AMOUNT, 2_000);
    let (first, midway) = (chain.send(ANN, call.clone()), chain.send(ANN, call.clone()));
    let Decision::<Payment>::Done(payment) = output(&chain.sandbox.wait(first)) else { panic!() };
    assert_eq!(Decision::AlreadyDone(payment.clone()), output(&chain.sandbox.wait(midway)));
    assert_eq!(Decision::AlreadyDone(payment), chain.run(ANN, call));
    chain.refuses(
        ANN,
        chain.treasury.dividend("d", Amount(5), 2_000),
        "already paid, on other terms",
    );
    chain.refuses(ANN, chain.treasury.withdraw("d", ANN, AMOUNT), "already paid, on other terms");
    assert_eq!(balances(&chain, &members), exact_shares(AMOUNT, &members));
}

#[test]
fn a_cancelled_or_underpaid_dividend_pays_nobody_and_leaves_its_id_free() {
    let members = members(5_000, 8);
    let mut chain = Chain::with(&members);
    let call = chain.treasury.dividend("d", AMOUNT, 5_000);
    let underpaid = chain.call(ANN, Call { max_units: Units(25_000), ..call.clone() });
    assert_eq!(underpaid.failure().unwrap().cause.code(), "out_of_units");
    let id = chain.send(ANN, call.clone());
    chain.sandbox.block();
    chain.sandbox.send(ANN, Action::Cancel { nonce: chain.sandbox.receipt(id).unwrap().nonce });
    assert_eq!(chain.sandbox.wait(id).failure().unwrap().cause.code(), "cancelled");
    assert_eq!(chain.sandbox.balance(chain.treasury.fund), WEALTH);
    assert_eq!(chain.view::<Vec<Payment>>(chain.treasury.fund, "dividends", 0u32), []);

    chain.done::<Payment>(ANN, call);
    assert_eq!(balances(&chain, &members), exact_shares(AMOUNT, &members));
}

#[test]
fn a_withdrawal_waits_for_a_payout_and_a_deposit_does_not() {
    let mut chain = Chain::with(&members(5_000, 8));
    let treasury = chain.treasury;
    let payout = chain.send(ANN, treasury.dividend("d", AMOUNT, 5_000));
    let withdrawal = chain.send(ANN, treasury.withdraw("w", BOB, Amount(7)));
    chain.sandbox.fund(treasury.fund, Amount(9));
    assert!(matches!(chain.sandbox.receipt(withdrawal).unwrap().status, Status::Waiting(_)));
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH + Amount(9));
    assert_eq!(chain.sandbox.wait(withdrawal).status, Status::Succeeded);
    assert_eq!(chain.sandbox.receipt(payout).unwrap().status, Status::Succeeded);
    assert_eq!(chain.sandbox.balance(BOB), WEALTH + Amount(7));
}

#[test]
fn a_grant_gives_every_member_the_same_and_the_fund_cannot_be_overdrawn() {
    let members = members(100, 8);
    let mut chain = Chain::with(&members);
    let (treasury, too_much) = (chain.treasury, WEALTH + Amount(1));
    for call in [
        treasury.dividend("d", too_much, 100),
        treasury.withdraw("w", BOB, too_much),
        treasury.grant("g", Amount(WEALTH.0 / 100 + 1), 100),
        treasury.grant("g", Amount(u128::MAX), 100),
    ] {
        chain.refuses(ANN, call, "holds too little");
    }
    let payment: Payment = chain.done(ANN, treasury.grant("g", Amount(WEALTH.0 / 100), 100));
    assert_eq!((payment.paid, chain.sandbox.balance(treasury.fund)), (WEALTH, Amount::ZERO));
    assert_eq!(balances(&chain, &members), [Amount(WEALTH.0 / 100); 100]);
}

#[test]
fn a_dry_run_gives_the_rows_that_the_dividend_then_pays() {
    let mut chain = Chain::with(&members(2_500, 8));
    let planned: Vec<Row> = chain.pages(chain.treasury.fund, "dry_run", AMOUNT);
    chain.done::<Payment>(ANN, chain.treasury.dividend("d", AMOUNT, 2_500));
    assert_eq!(planned.len(), 2_500);
    assert!(planned.iter().all(|row| chain.sandbox.balance(row.member.address) == row.amount));
}

#[test]
fn a_statement_follows_a_member_to_a_new_address() {
    let members = members(10, 8);
    let (mut chain, member) = (Chain::with(&members), members[0].clone());
    let (treasury, new) = (chain.treasury, Address([1; 32]));
    for number in 0..20 {
        if number == 5 {
            chain
                .call(ANN, treasury.amend(&[Change::Move { id: member.id.clone(), address: new }]));
        }
        chain.done::<Payment>(ANN, treasury.dividend(&format!("d{number}"), AMOUNT, 10));
    }
    let page = |skip: u32| {
        chain.view::<Vec<StatementLine>>(treasury.fund, "statement", (Who::Address(new), skip))
    };
    let lines = [page(0), page(16), page(20)].concat();
    assert_eq!(lines.len(), 20);
    let part = exact_shares(AMOUNT, &members)[0];
    for (number, line) in lines.into_iter().enumerate() {
        let address = if number < 5 { member.address } else { new };
        assert_eq!(line.dividend.order.id, format!("d{number}"));
        let row = line.row.unwrap();
        assert_eq!(row, Row::plain(row.number, Member { address, ..member.clone() }, part));
    }
    assert_eq!(chain.sandbox.balance(new), Amount(15 * part.0));
}

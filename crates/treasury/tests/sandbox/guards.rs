//! A stranger can change nothing and lock nothing.

use marrowgate_abi::{Interface, Kind};
use marrowgate_ledger::sandbox::call;
use marrowgate_treasury::{
    Ballot, Basis, Change, Chunk, Decision, MAX_PIECE_BYTES, NOBODY, Officers, Order, Payment,
    PaymentKind, Recovery, Summary, on,
};
use marrowgate_types::{Address, Amount, Call, MAX_INPUT_BYTES, encode};

use crate::approvals::first_approval;
use crate::chain::*;

/// The methods come from each module's interface, so a new one cannot be forgotten here.
#[test]
fn every_method_refuses_a_stranger_within_one_step_whatever_the_input() {
    let mut chain = Chain::with(&members(100, 8));
    let treasury = chain.treasury;
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    let costly_text = encode(&("é".repeat(MAX_INPUT_BYTES / 2 - 4), 0u8));
    let inputs = [vec![], encode(&("b", 0u8)), costly_text, vec![0xff; 8]];
    for contract in [treasury.fund, treasury.register, treasury.ballots] {
        let code = chain.sandbox.state().code(contract).unwrap().unwrap();
        for method in Interface::of_module(&code).unwrap().unwrap().methods {
            let words = match (method.kind, method.name.as_str()) {
                (Kind::View, _) => "is a view",
                (Kind::Call, "init") => "only the deployer",
                (Kind::Call, "take_over_from_rules_3") => "only the ledger",
                (Kind::Call, "vote" | "cast" | "cast_vote" | "cast_marks") => "",
                (Kind::Call, "cast_secret" | "trustee_post" | "post_shares" | "post_totals") => "",
                (Kind::Call, "cash_out" | "cancel_cash_out") => "",
                (Kind::Call, _) => "only an officer",
                (Kind::Migration, _) => "only an upgrade",
            };
            for input in &inputs {
                let id = chain.send_as_it_is(STRANGER, call(contract, &method.name, input.clone()));
                assert_eq!(chain.fails(id, words).call().unwrap().steps, 0);
            }
        }
    }
}

#[test]
fn only_the_deployer_initialises_and_only_once() {
    let mut chain = Chain::deployed();
    let treasury = chain.treasury;
    chain.refuses(ANN, on(treasury.withdraw("w", ANN, Amount(1)), Basis::FIRST), "not initialised");
    for init in treasury.init(&Officers::sole(BOB)) {
        chain.refuses(BOB, init.clone(), "only the deployer");
        chain.run::<()>(ANN, init);
    }
    for init in treasury.init(&Officers::sole(ANN)) {
        chain.refuses(ANN, init, "already initialised");
    }
    chain.refuses(ANN, treasury.withdraw("w", ANN, Amount(1)), "only an officer");
}

#[test]
fn a_bad_order_or_attached_money_is_refused() {
    let mut chain = Chain::with(&members(3, 8));
    let treasury = chain.treasury;
    for (call, words) in [
        (treasury.dividend("", Amount(1), 3), "takes 1 to 64"),
        (treasury.dividend(&"x".repeat(65), Amount(1), 3), "takes 1 to 64"),
        (treasury.dividend("d", Amount::ZERO, 3), "the amount is zero"),
        (
            Call { value: Amount(1), ..treasury.set_officers(&Officers::sole(ANN)) },
            "takes no money",
        ),
    ] {
        chain.refuses(ANN, call, words);
    }
}

#[test]
fn an_id_that_looks_like_a_taken_one_is_refused() {
    let mut chain = Chain::with(&members(3, 8));
    let treasury = chain.treasury;
    chain.done::<Payment>(ANN, treasury.dividend("2027-Q1A", Amount(9), 3));
    chain.done::<Ballot>(ANN, treasury.open_ballot("2027-Q1 A", &yes_or_no(None)));
    for (id, words) in [
        ("2027-Q1 A ", "may not begin or end with a space"),
        ("2027-Q1 A\r", "control character"),
        ("\u{feff}2027-Q1 A", "invisible"),
        ("2027-q1 a", "looks like"),
        ("2027-q1 a", "If you mean that one, give its id exactly"),
        ("2027\u{2013}Q1  A", "looks like"),
        ("2027-Q\u{200b}1 \u{410}", "looks like"),
    ] {
        chain.refuses(ANN, treasury.dividend(id, Amount(9), 3), "the id of a new payment");
        chain.refuses(ANN, treasury.withdraw(id, BOB, Amount(9)), "the id of a new payment");
        chain.refuses(ANN, treasury.open_ballot(id, &yes_or_no(None)), words);
    }
    chain.refuses(ANN, treasury.amend(&[Change::Add(member("m ", BOB, 1))]), "end with a space");
    chain.refuses(ANN, treasury.dividend("2027-q1a", Amount(9), 3), "give its id exactly");
    chain.refuses(ANN, treasury.dividend("2027-Q1 B", Amount(9), 3), "the id of a new payment");
    chain.done::<Payment>(ANN, treasury.dividend("2027-Q1B", Amount(9), 3));
}

#[test]
fn an_order_keeps_the_title_of_its_first_approval_which_is_no_part_of_what_is_approved() {
    let mut chain = Chain::with(&members(3, 8)).with_officers(2);
    let treasury = chain.treasury;
    let order =
        Order { id: "r".repeat(64), kind: PaymentKind::Withdrawal { to: BOB }, amount: Amount(9) };
    let longest = "ß".repeat(100);
    chain.refuses(ANN, treasury.pay_titled(&order, "a\nb", 0), "a title ");
    first_approval::<Payment>(&mut chain, ANN, treasury.pay_titled(&order, &longest, 0));
    chain.done::<Payment>(BOB, treasury.pay_titled(&order, "Rent", 0));
    let again: Decision<Payment> = chain.run(CAT, treasury.pay_titled(&order, "Other", 0));
    assert!(matches!(again, Decision::AlreadyDone(_)));
    assert_eq!(chain.view::<Option<String>>(treasury.fund, "title", &order), Some(longest));
}

#[test]
fn money_is_not_paid_where_it_could_never_leave() {
    let (members, new) = (members(3, 8), Address([1; 32]));
    let mut chain = Chain::with(&members);
    let treasury = chain.treasury;
    chain.amend(&[Change::Move { id: members[0].id.clone(), address: new }]);
    for (to, words) in [
        (NOBODY, "could never leave"),
        (treasury.ballots, "could never leave"),
        (treasury.fund, "cannot pay itself"),
        (members[0].address, "was retired when member m0000000"),
    ] {
        chain.refuses(ANN, treasury.withdraw("w", to, Amount(1)), words);
    }
    for address in [NOBODY, treasury.register] {
        let moving = Change::Move { id: members[1].id.clone(), address };
        for change in [Change::Add(member("new", address, 1)), moving] {
            chain.refuses(ANN, treasury.amend(&[change]), "could never leave");
        }
    }
}

#[test]
fn enough_officers_recover_what_was_sent_to_the_register_and_the_ballots() {
    let mut chain = Chain::with(&members(3, 8)).with_officers(2);
    let treasury = chain.treasury;
    chain.sandbox.fund(treasury.register, Amount(5));
    chain.sandbox.fund(treasury.ballots, Amount(70));
    let recovery =
        Recovery { to: treasury.fund, from_register: Amount(5), from_ballots: Amount(70) };
    crate::approvals::first_approval::<Summary>(&mut chain, ANN, treasury.recover(recovery));
    chain.refuses(ANN, treasury.recover_from_ballots(), "approved no recovery");
    // What comes later was not approved.
    [treasury.register, treasury.ballots]
        .into_iter()
        .for_each(|it| chain.sandbox.fund(it, Amount(900)));
    chain.done::<Summary>(BOB, treasury.recover(recovery));
    assert_eq!(chain.run::<Amount>(CAT, treasury.recover_from_ballots()), Amount(70));
    chain.refuses(CAT, treasury.recover_from_ballots(), "approved no recovery");
    let balances =
        [treasury.register, treasury.ballots, treasury.fund].map(|it| chain.sandbox.balance(it));
    assert_eq!(balances, [Amount(900), Amount(900), WEALTH + Amount(75)]);
}

/// Only an amendment that enough officers have approved may outlast a first run.
#[test]
fn one_officer_cannot_lock_the_register_whatever_the_input() {
    let mut chain = Chain::with(&members(100, 8)).with_officers(2);
    let register = chain.treasury.register;
    let many = |count: usize, id: &str| vec![Change::Remove { id: id.into() }; count];
    let moving = Change::MoveBack { id: "aø".repeat(21), from: ANN, address: BOB };
    let lists = [
        many(870, ""),
        many(480, "aø"),
        many(1, &"aø".repeat(1_440)),
        many(12_000, ""),
        vec![moving; 32],
    ];
    let mut inputs = vec![encode(&([7u8; 32], 0u32, vec![1u8; MAX_PIECE_BYTES]))];
    for changes in lists {
        let amendment = chain.treasury.amend(&changes);
        inputs.extend([chain.bound(amendment.clone()).input, amendment.input]);
        inputs.push(encode(&Chunk { index: 0, changes, proof: vec![] }));
    }
    let code = chain.sandbox.state().code(register).unwrap().unwrap();
    for method in Interface::of_module(&code).unwrap().unwrap().methods {
        for input in &inputs {
            let receipt = chain.call(CAT, call(register, &method.name, input.clone()));
            assert_eq!(receipt.call().unwrap().steps, 0, "{}: {:?}", method.name, receipt.status);
        }
    }
}

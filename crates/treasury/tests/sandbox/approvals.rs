//! Nothing happens without m of n officers, and then only what they approved.

use borsh::BorshDeserialize;
use marrowgate_treasury::{
    Ballot, Change, Decision, FundAction, Member, NOBODY, Officers, Part, Payment, Proposal,
    ProposalId, Question, Summary, Tally,
};
use marrowgate_types::{Address, Amount, Call, Units};

use crate::chain::*;

const AMOUNT: Amount = Amount(1_000_000);

fn two_of_three() -> Chain {
    Chain::with(&members(10, 8)).with_officers(2)
}

/// Asserts that a call leaves its proposal with one approval.
#[track_caller]
pub(crate) fn first_approval<T: BorshDeserialize>(
    chain: &mut Chain,
    officer: Address,
    call: Call,
) -> ProposalId {
    match chain.run::<Decision<T>>(officer, call) {
        Decision::Pending { proposal, approvals: 1, threshold: 2 } => proposal,
        _ => panic!("this should be the first of two approvals"),
    }
}

#[test]
fn one_officer_cannot_act_alone_however_often_they_ask() {
    let mut chain = two_of_three();
    let (treasury, before) = (chain.treasury, chain.summary());
    let import = chain.plan(&members(11, 8));
    for (part, call) in [
        (Part::Fund, treasury.dividend("d", AMOUNT, 10)),
        (Part::Fund, treasury.grant("g", AMOUNT, 10)),
        (Part::Fund, treasury.withdraw("w", ANN, AMOUNT)),
        (Part::Register, treasury.amend(&[Change::Move { id: "m0000000".into(), address: ANN }])),
        (Part::Register, treasury.set_officers(&Officers::sole(ANN))),
        (Part::Register, treasury.begin_import(&import)),
        (Part::Ballots, treasury.open_ballot("b", &yes_or_no(None))),
    ] {
        let proposal = first_approval::<()>(&mut chain, ANN, call.clone());
        assert_eq!(first_approval::<()>(&mut chain, ANN, call), proposal);
        first_approval::<()>(&mut chain, ANN, treasury.approve(part, proposal, 10));
        let second = chain.clone().call(BOB, treasury.approve(part, proposal, 10));
        assert_eq!(second.call().unwrap().output[0], 1, "a second officer should make it `Done`");
    }
    assert_eq!((chain.summary(), chain.sandbox.balance(treasury.fund)), (before, WEALTH));
}

#[test]
fn approvals_of_different_terms_do_not_add_up_and_a_stuck_one_blocks_nothing() {
    let mut chain = two_of_three();
    let treasury = chain.treasury;
    let stuck =
        first_approval::<Payment>(&mut chain, ANN, treasury.withdraw("w", STRANGER, AMOUNT));
    first_approval::<Payment>(&mut chain, BOB, treasury.withdraw("w", STRANGER, Amount(1)));
    first_approval::<Payment>(&mut chain, BOB, treasury.withdraw("w", BOB, AMOUNT));
    first_approval::<Payment>(&mut chain, BOB, treasury.withdraw("v", STRANGER, AMOUNT));
    chain.done::<Payment>(CAT, treasury.withdraw("w", STRANGER, Amount(1)));
    chain.refuses(CAT, treasury.approve(Part::Fund, stuck, 0), "already paid, on other terms");
    assert_eq!(chain.sandbox.balance(STRANGER), WEALTH + Amount(1));
    let pending: Vec<Proposal<FundAction>> =
        chain.view(treasury.fund, "proposals", None::<ProposalId>);
    assert_eq!(pending.len(), 3);
}

#[test]
fn an_approval_is_used_once_and_ends_with_a_revocation_or_a_change_of_officers() {
    let mut chain = two_of_three();
    let treasury = chain.treasury;
    let withdrawal = treasury.withdraw("w", STRANGER, AMOUNT);
    let proposal = first_approval::<Payment>(&mut chain, ANN, withdrawal.clone());
    chain.refuses(BOB, treasury.revoke(Part::Fund, proposal), "you have not approved");
    chain.run::<()>(ANN, treasury.revoke(Part::Fund, proposal));
    chain.refuses(BOB, treasury.approve(Part::Fund, proposal, 0), "no such proposal");

    let amendment = treasury.amend(&[Change::SetShares { id: "m0000000".into(), shares: 1 }]);
    first_approval::<Summary>(&mut chain, ANN, amendment.clone());
    chain.done::<Summary>(BOB, amendment.clone());
    first_approval::<Summary>(&mut chain, BOB, amendment);

    let renewed = chain.bound(withdrawal.clone());
    first_approval::<Payment>(&mut chain, ANN, renewed);
    let without_ann = treasury.set_officers(&Officers { addresses: vec![BOB, CAT], threshold: 2 });
    first_approval::<Summary>(&mut chain, BOB, without_ann.clone());
    chain.done::<Summary>(CAT, without_ann);
    chain.refuses(ANN, withdrawal.clone(), "only an officer");
    first_approval::<Payment>(&mut chain, BOB, withdrawal);
    assert_eq!(chain.sandbox.balance(treasury.fund), WEALTH);
}

#[test]
fn officers_who_could_never_agree_are_refused() {
    let mut chain = Chain::empty();
    for (addresses, threshold, words) in [
        (vec![], 0, "the threshold must be"),
        (vec![ANN], 0, "the threshold must be"),
        (vec![ANN], 2, "the threshold must be"),
        (vec![ANN, BOB, ANN], 3, "listed twice"),
        (vec![ANN, NOBODY], 1, "the zero address cannot sign"),
        (vec![chain.treasury.fund], 1, "a contract cannot sign"),
        (vec![ANN, chain.treasury.register], 2, "a contract cannot sign"),
        ((1..=33).map(|byte| Address([byte; 32])).collect(), 1, "at most 32 officers"),
    ] {
        chain.refuses(ANN, chain.treasury.set_officers(&Officers { addresses, threshold }), words);
    }
}

#[test]
fn the_longest_choices_in_any_script_fit_the_units_that_the_second_release_prepays() {
    let chain = Chain::with(&members(1, 8));
    for word in [
        "Zoë",
        "é",
        "ệ",
        "Жй",
        "ά",
        "ΐ",
        "אב",
        "أب",
        "語",
        "ガ",
        "각",
        "क्षि",
        "น้ำ",
        "e\u{301}",
        "„",
        "👍",
    ] {
        let filler = word.repeat(126 / word.len());
        let choices = (0..16).map(|index| format!("{filler}{index}")).collect();
        let question = Question { text: "?".repeat(1_024), choices, closes_ms: None };
        let call = chain.treasury.open_ballot(&word.repeat(64 / word.len()), &question);
        chain.clone().done::<Ballot>(ANN, Call { max_units: Units(4_000), ..call });
    }
}

#[test]
fn the_largest_proposals_pass_all_32_officers_within_the_prepaid_units() {
    let members = members(132, 64);
    let mut chain = Chain::with(&members[..100]);
    let treasury = chain.treasury;
    let addresses: Vec<_> = (1..=32).map(|byte| Address([byte; 32])).collect();
    addresses.iter().for_each(|&officer| chain.sandbox.fund(officer, WEALTH));
    let officers = Officers { addresses, threshold: 32 };
    chain.done::<Summary>(ANN, treasury.set_officers(&officers));
    let id = "e".repeat(64);
    let choices = (0..16).map(|index| format!("{index:é>64}")).collect();
    let question = Question { text: "é".repeat(512), choices, closes_ms: None };
    let moves = members.iter().zip(&members[100..]);
    let moves: Vec<_> = moves
        .map(|(Member { id, .. }, new)| Change::Move { id: id.clone(), address: new.address })
        .collect();

    let all_but_one = |chain: &mut Chain, call: &Call| {
        for &officer in &officers.addresses[1..] {
            chain.run::<Decision<()>>(officer, call.clone());
        }
        (officers.addresses[0], call.clone())
    };
    let (last, call) = all_but_one(&mut chain, &treasury.amend(&moves));
    chain.done::<Summary>(last, call);
    let (last, call) = all_but_one(&mut chain, &treasury.dividend(&id, AMOUNT, 100));
    chain.done::<Payment>(last, call);
    for call in [treasury.open_ballot(&id, &question), treasury.close_ballot(&id)] {
        let (last, call) = all_but_one(&mut chain, &call);
        chain.done::<Ballot>(last, call);
    }
    chain.run::<Tally>(last, treasury.tally(&id, 100));
    assert!(matches!(
        chain.run(last, treasury.close_ballot(&id)),
        Decision::<Ballot>::AlreadyDone(_)
    ));
}

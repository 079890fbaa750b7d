//! Each share is counted at most once, and each vote cast in time is counted.

use marrowgate_ledger::Status;
use marrowgate_treasury::{Ballot, Change, Decision, Question, Standing, Tally, Who};
use marrowgate_types::Address;

use crate::chain::*;

const YES: u8 = 0;
const NO: u8 = 1;

/// Ann has 1 share and Bob 10, and the ballot `b` is open.
fn open_ballot() -> Chain {
    let mut chain = Chain::with(&[member("ann", ANN, 1), member("bob", BOB, 10)]);
    chain.done::<Ballot>(ANN, chain.treasury.open_ballot("b", &yes_or_no(None)));
    chain
}

fn vote(chain: &mut Chain, key: Address, choice: u8) {
    chain.vote(key, "b", choice);
}

fn close_and_tally(chain: &mut Chain) -> Tally {
    chain.done::<Ballot>(ANN, chain.treasury.close_ballot("b"));
    chain.run(ANN, chain.treasury.tally("b", 2))
}

#[test]
fn the_last_vote_counts_and_the_result_then_stands() {
    let mut chain = open_ballot();
    let treasury = chain.treasury;
    for (key, choice) in [(ANN, YES), (BOB, YES), (BOB, YES), (BOB, NO)] {
        vote(&mut chain, key, choice);
    }
    chain.refuses(BOB, treasury.vote("b", 2), "numbered 0 to 1");
    chain.refuses(BOB, treasury.vote("c", YES), "no ballot with this id");
    chain.refuses(ANN, treasury.tally("b", 2), "still open");
    let tally = close_and_tally(&mut chain);
    assert_eq!(tally, Tally { shares: vec![1, 10], voters: vec![1, 1] });

    chain.refuses(BOB, treasury.vote("b", YES), "closed");
    let reopened = chain.run(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    assert!(matches!(reopened, Decision::AlreadyDone(Ballot { closed: true, .. })));
    chain.refuses(ANN, treasury.open_ballot("b", &yes_or_no(Some(u64::MAX))), "another question");
    assert_eq!(chain.run::<Tally>(ANN, treasury.tally("b", 2)), tally);
}

#[test]
fn shares_that_move_after_the_opening_are_counted_once() {
    let mut chain = open_ballot();
    vote(&mut chain, BOB, YES);
    let sale = [
        Change::Remove { id: "bob".into() },
        Change::SetShares { id: "ann".into(), shares: 6 },
        Change::Add(member("cat", CAT, 5)),
    ];
    chain.amend(&sale);
    vote(&mut chain, ANN, YES);
    chain.refuses(CAT, chain.treasury.vote("b", YES), "nobody who was a member");
    vote(&mut chain, BOB, NO);
    assert_eq!(close_and_tally(&mut chain), Tally { shares: vec![1, 10], voters: vec![1, 1] });
}

#[test]
fn a_moved_member_has_one_vote_and_the_lost_key_none() {
    let mut chain = open_ballot();
    vote(&mut chain, BOB, YES);
    chain.amend(&[Change::Move { id: "bob".into(), address: CAT }]);
    chain.refuses(BOB, chain.treasury.vote("b", YES), "this key was retired");
    vote(&mut chain, CAT, NO);
    for who in [Who::Id("bob".into()), Who::Address(CAT)] {
        let standing = Standing { member: member("bob", BOB, 10), choice: Some(NO) };
        assert_eq!(Some(standing), chain.view(chain.treasury.ballots, "standing", ("b", who)));
    }
    assert_eq!(close_and_tally(&mut chain), Tally { shares: vec![0, 10], voters: vec![0, 1] });
}

#[test]
fn a_vote_cast_in_time_counts_though_it_waits_past_the_deadline() {
    let mut members = members(10_000, 8);
    members.extend([member("bob", BOB, 10), member("cat", CAT, 100)]);
    let mut chain = Chain::with(&members);
    let (treasury, count) = (chain.treasury, members.len() as u64);
    chain.done::<Ballot>(ANN, treasury.open_ballot("other", &yes_or_no(None)));
    chain.done::<Ballot>(ANN, treasury.close_ballot("other"));
    // The third block from now is the last in time.
    let deadline = chain.sandbox.state().time().0 + 3 * 2_000;
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(Some(deadline))));
    chain.refuses(ANN, treasury.close_ballot("b"), "stays open until its deadline");

    chain.send(ANN, treasury.tally("other", count));
    let early_tally = chain.send(ANN, treasury.tally("b", count));
    let in_time = chain.send(BOB, treasury.vote("b", YES));
    chain.sandbox.block();
    let late = chain.send(CAT, treasury.vote("b", YES));
    let tally = chain.send(ANN, treasury.tally("b", count));
    chain.sandbox.block();
    assert!(chain.sandbox.state().time().0 > deadline);
    assert!(matches!(chain.sandbox.receipt(in_time).unwrap().status, Status::Waiting(_)));

    let result = output::<Tally>(&chain.sandbox.wait(tally));
    assert_eq!(result, Tally { shares: vec![10, 0], voters: vec![1, 0] });
    for (id, words) in [(early_tally, "still open"), (late, "closed")] {
        assert!(chain.sandbox.wait(id).failure().unwrap().to_string().contains(words));
    }
}

#[test]
fn a_question_that_cannot_be_answered_is_refused() {
    let mut chain = open_ballot();
    let with_choices = |choices: &[&str]| Question {
        choices: choices.iter().map(|&choice| choice.into()).collect(),
        ..yes_or_no(None)
    };
    for (question, words) in [
        (with_choices(&["yes"]), "2 to 16 choices"),
        (with_choices(&["yes", ""]), "a choice takes 1 to"),
        (with_choices(&["yes", "yes"]), "listed twice"),
        (with_choices(&["Yes", "Yes "]), "may not begin or end with a space"),
        (with_choices(&["Yes", "yes"]), "looks like another"),
        (with_choices(&["Yes", "Y\u{435}s"]), "looks like another"),
        (with_choices(&["a b", "a\u{a0}b"]), "looks like another"),
        (with_choices(&["s\u{ed}", "si\u{301}"]), "looks like another"),
        (Question { text: "?".repeat(1_025), ..yes_or_no(None) }, "a question takes 1 to"),
        (yes_or_no(Some(1)), "already passed"),
    ] {
        chain.refuses(ANN, chain.treasury.open_ballot("c", &question), words);
    }
}

#[test]
fn a_vote_that_arrives_late_does_not_replace_one_that_its_signer_never_saw() {
    let mut chain = open_ballot();
    let (treasury, first) = (chain.treasury, chain.next_vote(BOB, "b", YES));
    chain.vote(BOB, "b", YES);
    let second = chain.next_vote(BOB, "b", YES);
    chain.vote(BOB, "b", NO);
    for late in [first, second, treasury.vote("b", YES)] {
        chain.refuses(BOB, late, "another vote of this member stands");
    }
    chain.refuses(BOB, chain.dated_vote("b", YES, u64::MAX), "no longer carries a time");
    chain.run::<()>(ANN, treasury.vote("b", NO));
    chain.vote(ANN, "b", YES);
    assert_eq!(close_and_tally(&mut chain).shares, [1, 10]);
}

#[test]
fn a_new_key_replaces_a_stolen_ones_vote_without_naming_it() {
    let mut chain = open_ballot();
    chain.vote(BOB, "b", YES);
    chain.amend(&[Change::Move { id: "bob".into(), address: CAT }]);
    chain.run::<()>(CAT, chain.treasury.cast_vote("b", NO, &[]));
    assert_eq!(close_and_tally(&mut chain).shares, [0, 10]);
}

#[test]
fn a_deadline_in_a_halt_moves_by_its_length_and_the_tally_says_so() {
    let mut chain = open_ballot();
    let (treasury, now) = (chain.treasury, chain.sandbox.state().time().0);
    let (before, during, after) = (now + 6_000, now + 21_000, now + 90_000);
    for (id, closes_ms) in [("before", before), ("during", during), ("after", after)] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(Some(closes_ms))));
    }
    chain.vote(ANN, "during", YES);
    chain.sandbox.halt(58_000);
    chain.vote(BOB, "during", NO);
    chain.refuses(BOB, treasury.vote("before", NO), "closed");
    chain.refuses(ANN, treasury.tally("during", 2), "still open");
    let deadlines = |chain: &Chain| {
        ["before", "during", "after"]
            .map(|id| chain.view::<Option<u64>>(treasury.ballots, "deadline", id))
    };
    let moved = [before, during + 60_000, after].map(Some);
    assert_eq!(deadlines(&chain), moved);

    chain.sandbox.advance_time(8_000);
    chain.refuses(BOB, treasury.vote("during", YES), "closed");
    let receipt = chain.call(ANN, treasury.tally("during", 2));
    assert_eq!(output::<Tally>(&receipt).shares, [1, 10]);
    assert_eq!(receipt.call().unwrap().events[1].name, "DeadlineMoved");
    assert_eq!(deadlines(&chain), moved);
}

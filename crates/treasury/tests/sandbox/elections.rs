//! Ballots with rules: equal votes, a quorum, abstentions, several seats, a slate, and withdrawal.

use marrowgate_treasury::{
    Ballot, BallotAction, BallotDetails, BallotResult, BallotRules, Count, Decision, MAX_SEATS,
    Question, Quorum, SlatePlan, Tally, Who, units,
};
use marrowgate_types::{Action, Amount, Call, Rules};

use crate::chain::*;

fn opening(chain: &Chain, choices: &[&str], rules: BallotRules) -> Call {
    let question =
        Question { choices: choices.iter().map(|&it| it.into()).collect(), ..yes_or_no(None) };
    chain.treasury.propose_to_ballots(&BallotAction::open("e".into(), question, rules))
}

/// Ann has 1 share, Bob 10 and Cat 89, and the ballot `e` has four choices.
fn open(rules: BallotRules) -> Chain {
    let mut chain =
        Chain::with(&[member("ann", ANN, 1), member("bob", BOB, 10), member("cat", CAT, 89)]);
    chain.done::<Ballot>(ANN, opening(&chain, &["a", "b", "c", "d"], rules));
    chain
}

fn close_and_tally(chain: &mut Chain, rules: &BallotRules) -> BallotResult {
    let Ballot { members, .. } = chain.done(ANN, chain.treasury.close_ballot("e"));
    let max_units = units::tally_under(rules, members);
    let receipt = chain.call(ANN, Call { max_units, ..chain.treasury.tally("e", 0) });
    println!("the tally used {} of {max_units} units", receipt.call().unwrap().used);
    output::<Tally>(&receipt);
    chain.view::<BallotDetails>(chain.treasury.ballots, "details", "e").result.unwrap()
}

/// The result if Ann, Bob and Cat, as far as they have one, cast these votes.
fn result(rules: BallotRules, votes: &[&[u16]]) -> (bool, Vec<u16>, Vec<u16>) {
    let mut chain = open(rules);
    for (key, marks) in [ANN, BOB, CAT].into_iter().zip(votes) {
        chain.run::<()>(key, chain.treasury.cast_marks("e", marks, &[]));
    }
    let BallotResult { has_quorum, chosen, tied, .. } = close_and_tally(&mut chain, &rules);
    (has_quorum, chosen, tied)
}

const EQUAL: BallotRules = BallotRules { by_shares: false, ..BallotRules::PLAIN };

#[test]
fn the_result_follows_the_weights_the_quorum_and_the_seats() {
    let votes: &[&[u16]] = &[&[1], &[1], &[2]];
    assert_eq!(result(BallotRules::PLAIN, votes), (true, vec![2], vec![]));
    assert_eq!(result(EQUAL, votes), (true, vec![1], vec![]));

    for (by_shares, quorum, is_met) in [
        (true, Quorum::Members(2), true),
        (true, Quorum::Members(3), false),
        (true, Quorum::Ppm(110_000), true),
        (true, Quorum::Ppm(110_001), false),
        (false, Quorum::Ppm(666_666), true),
        (false, Quorum::Ppm(666_667), false),
    ] {
        let found = result(BallotRules { by_shares, quorum, ..EQUAL }, &[&[3], &[]]);
        assert_eq!(found, (is_met, Vec::from_iter(is_met.then_some(3)), vec![]), "{quorum:?}");
    }

    let two = BallotRules { seats: 2, ..EQUAL };
    assert_eq!(result(two, &[&[0, 3], &[0, 3], &[1, 3]]), (true, vec![3, 0], vec![]));
    assert_eq!(result(two, &[&[0, 3], &[1, 3]]), (true, vec![3], vec![0, 1]));
    assert_eq!(result(two, &[&[0, 3]]), (true, vec![0, 3], vec![]));
    assert_eq!(result(two, &[&[2]]), (true, vec![2], vec![]));
    assert_eq!(result(two, &[&[]]), (true, vec![], vec![]));
}

#[test]
fn a_vote_marks_no_choice_twice_and_no_more_than_the_seats() {
    let rules = BallotRules { seats: 2, ..EQUAL };
    let mut chain = open(rules);
    for (marks, why) in [
        (&[0, 1, 2][..], "at most 2"),
        (&[1, 1], "each choice once"),
        (&[2, 1], "rising order"),
        (&[1, 4], "numbered 0 to 3"),
    ] {
        chain.refuses(BOB, chain.treasury.cast_marks("e", marks, &[]), why);
    }
    chain.run::<()>(BOB, chain.treasury.cast_marks("e", &[1, 2], &[]));
    chain.refuses(BOB, chain.treasury.cast_marks("e", &[], &[]), "another vote");
    chain.vote(BOB, "e", 3);
    let marks: Option<Vec<u16>> =
        chain.view(chain.treasury.ballots, "marks", ("e", Who::Address(BOB)));
    assert_eq!(marks, Some(vec![3]));
    chain.refuses(ANN, opening(&chain, &["a", "b", "c", "d"], EQUAL), "other rules");
}

#[test]
fn only_an_open_ballot_without_votes_is_withdrawn_and_it_never_has_a_result() {
    let mut chain = open(EQUAL);
    let treasury = chain.treasury;
    let withdraw = || treasury.propose_to_ballots(&BallotAction::Withdraw { id: "e".into() });
    let mut closed = chain.clone();
    closed.done::<Ballot>(ANN, treasury.close_ballot("e"));
    closed.refuses(ANN, withdraw(), "its result stands");

    let mut losing = chain.clone();
    losing.vote(BOB, "e", 0);
    losing.refuses(ANN, withdraw(), "members have voted");

    chain.refuses(BOB, withdraw(), "only an officer");
    chain.done::<Ballot>(ANN, withdraw());
    assert!(matches!(chain.run::<Decision<Ballot>>(ANN, withdraw()), Decision::AlreadyDone(_)));
    chain.refuses(CAT, treasury.vote("e", 0), "withdrawn");
    chain.refuses(ANN, treasury.tally("e", 3), "withdrawn");
    chain.refuses(ANN, opening(&chain, &["a", "b", "c", "d"], EQUAL), "withdrawn: use a new id");
}

#[test]
fn a_slate_opens_only_whole_and_with_no_two_names_alike() {
    let mut chain = Chain::with(&[member("ann", ANN, 1)]);
    let mut names = Vec::from_iter((0..10).map(|at| format!("Name {at}")));
    names.push("NAME 3".into());
    let plan = SlatePlan::new(&names);
    let calls = Vec::from_iter(plan.calls(chain.treasury));
    chain.refuses(BOB, calls[0].clone(), "only an officer");
    chain.run_all([(ANN, calls[0].clone()), (ANN, calls[0].clone())]);
    chain.refuses(ANN, calls[1].clone(), "looks like another");
    let mut forged = calls[1].clone();
    let at = forged.input.windows(6).position(|it| it == b"NAME 3").unwrap();
    forged.input[at] = b'G';
    chain.refuses(ANN, forged, "not part of this slate");
    let rules = BallotRules { slate: Some(plan.slate()), ..EQUAL };
    chain.refuses(ANN, opening(&chain, &[], rules), "not all uploaded");
}

#[test]
fn the_largest_election_fits_what_its_calls_prepay() {
    let (all, names) =
        (members(3_000, 64), Vec::from_iter((0..2_000).map(|at| format!("{at:é>64}"))));
    let (mut loaded, plan) = (Chain::with(&all), SlatePlan::new(&names));
    let treasury = loaded.treasury;
    plan.calls(treasury).for_each(|call| loaded.run::<()>(ANN, call));
    let page = |skip: usize| -> Vec<String> {
        loaded.view(treasury.ballots, "candidates", (plan.slate(), skip as u32))
    };
    assert_eq!([page(0), page(page(0).len())].concat(), names);
    all.iter().for_each(|it| loaded.sandbox.fund(it.address, Amount(1 << 40)));

    for (seats, voters) in [(1, &all[..]), (MAX_SEATS, &all[..]), (MAX_SEATS, &all[..100])] {
        let rules = BallotRules { seats, slate: Some(plan.slate()), ..BallotRules::PLAIN };
        let mut chain = loaded.clone();
        if voters.len() < all.len() {
            chain.import(&chain.plan(voters));
        }
        chain.done::<Ballot>(ANN, opening(&chain, &[], rules));
        let mut expected = Tally { shares: vec![0; 2_000], voters: vec![0; 2_000] };
        let most = chain.run_all(voters.iter().enumerate().map(|(at, voter)| {
            let marks = Vec::from_iter(((at * 7 % 1_901) as u16..).take(seats.into()));
            for &mark in &marks {
                expected.shares[usize::from(mark)] += u128::from(voter.shares);
                expected.voters[usize::from(mark)] += 1;
            }
            (voter.address, treasury.cast_marks("e", &marks, &[]))
        }));
        println!("a vote for {seats} used {most} units");
        let result = close_and_tally(&mut chain, &rules);
        assert_eq!(
            result.turnout,
            Count { members: voters.len() as u64, shares: total_shares(voters) }
        );
        let mut ranked = Vec::from_iter(0..2_000u16);
        ranked.sort_by_key(|&at| std::cmp::Reverse(expected.shares[usize::from(at)]));
        let placed = [result.chosen, result.tied].concat();
        assert!(placed.len() >= seats.into() && ranked.starts_with(&placed));
        assert_eq!(chain.view::<Option<Tally>>(treasury.ballots, "counts", "e"), Some(expected));
    }
}

/// The units of the dearest vote and of the tally, in which each of `count` members marks all that they may.
/// The ballot is opened under 0.5.0, and then the chain goes on under the rules `from_then_on`.
fn units_of(count: u64, (candidates, seats): (usize, u8), from_then_on: Rules) -> [u64; 3] {
    let (all, names) =
        (members(count, 64), Vec::from_iter((0..candidates).map(|at| format!("n{at}"))));
    let (mut chain, plan) = (crate::fifth_rules::of_release_5(&all), SlatePlan::new(&names));
    let slate = (candidates > 16).then(|| plan.slate());
    let rules = BallotRules { seats, slate, ..BallotRules::PLAIN };
    chain.run_all(plan.calls(chain.treasury).map(|call| (ANN, call)));
    let listed = Vec::from_iter(names.iter().map(|it| &**it).filter(|_| slate.is_none()));
    chain.done::<Ballot>(ANN, opening(&chain, &listed, rules));
    all.iter().for_each(|it| {
        _ = chain.sandbox.send(ANN, Action::Transfer { to: it.address, amount: Amount(10_000) })
    });
    chain.sandbox.block();
    chain.sandbox.go_on_under(from_then_on);
    let vote = chain.treasury.cast_marks("e", &Vec::from_iter(0..seats.into()), &[0; 8]);
    let voting = chain.run_all(all.iter().map(|it| (it.address, vote.clone())));
    chain.done::<Ballot>(ANN, chain.treasury.close_ballot("e"));
    let max_units = units::tally_under(&rules, count);
    let receipt = chain.call(ANN, Call { max_units, ..chain.treasury.tally("e", 0) });
    output::<Tally>(&receipt);
    [voting, receipt.call().unwrap().used.0, max_units.0]
}

/// The module of rules 6 is built for size, and calls that wait at the move cannot prepay more.
#[test]
fn each_further_voter_costs_a_tally_no_more_than_0_5_0_prepaid() {
    for shape in [(2, 1), (16, 3), (16, 16), (2_000, 1), (2_000, 100)] {
        for rules in [Rules::FIFTH, Rules::SIXTH] {
            let ([_, used, prepaid], [vote, more_used, more_prepaid]) =
                (units_of(100, shape, rules), units_of(300, shape, rules));
            let (used, prepaid) = (more_used - used, more_prepaid - prepaid);
            println!(
                "{shape:?} under rules {rules}: a vote {vote}, and 200 more {used} of {prepaid}"
            );
            assert!(used <= prepaid);
        }
    }
}

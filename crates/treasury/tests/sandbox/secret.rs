//! Secret ballots: the trustees' key, sealed votes, the one tally, its decryption and its record.

mod election;
mod random;
mod record;

use marrowgate_ballot::{BASE, MAX_TOTAL};
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_treasury::secret::{Panel, Round, Secrecy, SecretError, TrusteeFile};
use marrowgate_treasury::{
    Ballot, BallotAction, BallotRules, Decision, RegisterAction, Summary, Tally, Who, units,
};
use marrowgate_types::{Call, Hash, Rules, encode};

use self::election::*;
use crate::chain::*;

#[test]
fn a_panel_is_sound_and_never_changes() {
    let mut chain = Chain::with(&members(3, 8));
    let treasury = chain.treasury;
    let appoint = |id: &str, trustees: &[_], threshold| {
        let panel = Panel { id: id.into(), trustees: trustees.into(), threshold };
        treasury.propose_to_register(&RegisterAction::AppointTrustees(panel))
    };
    chain.refuses(ANN, appoint("agm", &[BOB, CAT], 1), "from 2 to");
    chain.refuses(ANN, appoint("agm", &[BOB, CAT], 3), "from 2 to");
    chain.refuses(ANN, appoint("agm", &[BOB, BOB], 2), "twice");
    chain.refuses(ANN, appoint("agm", &[BOB, treasury.fund], 2), "no key can sign");
    chain.refuses(ANN, appoint("agm", &Vec::from_iter((0..10).map(Sandbox::user)), 2), "at most 9");
    chain.refuses(ANN, appoint("", &[BOB, CAT], 2), "an id");
    chain.refuses(BOB, appoint("agm", &[BOB, CAT], 2), "only an officer");
    chain.done::<Summary>(ANN, appoint("agm", &[BOB, CAT], 2));
    assert!(matches!(
        chain.run::<Decision<Summary>>(ANN, appoint("agm", &[BOB, CAT], 2)),
        Decision::AlreadyDone(_)
    ));
    chain.refuses(ANN, appoint("agm", &[BOB, ANN], 2), "has other trustees");
}

#[test]
fn trustees_post_in_order_and_once_and_no_ballot_opens_until_all_confirm_one_key() {
    let mut it = Election::appointed(&members(3, 8), 3, 2);
    let template = it.chain.treasury.tally("", 0);
    let post = |round: Round, words: usize| {
        let input = encode(&(MEETING, round, vec![BASE; words]));
        Call { method: "trustee_post".into(), input, ..template.clone() }
    };
    it.chain.refuses(ANN, post(Round::Commit, 5), "only a trustee");
    it.chain.refuses(trustee(0), post(Round::Commit, 4), "has 5 words");
    it.chain.refuses(trustee(0), post(Round::Deal, 3), "have not finished");
    let first = it.next_post(0).unwrap();
    (0..2).for_each(|_| it.chain.run::<()>(trustee(0), first.clone()));
    assert_eq!(it.next_post(0), None);
    it.chain.refuses(trustee(0), post(Round::Commit, 5), "other words");
    [1, 2, 0, 1, 2, 0, 1].into_iter().for_each(|at| assert!(it.take_turn(at)));
    it.chain.refuses(trustee(2), post(Round::Confirm, 5), "confirmed another key");
    let opening = it.opening(2, BY_MEMBER, 1);
    it.chain.refuses(ANN, opening.clone(), "have not made their key");
    assert!(it.take_turn(2) && it.meeting().round().is_none());
    it.chain.done::<Ballot>(ANN, opening);
}

#[test]
fn a_trustee_deals_to_one_set_of_commitments_and_only_with_their_own_file() {
    let mut it = Election::appointed(&members(3, 8), 3, 2);
    (0..3).for_each(|at| assert!(it.take_turn(at)));
    let (real, mut forged) = (it.meeting(), it.meeting());
    forged.posts[0][1][0] = BASE;
    assert!(it.trustee(0).unwrap().next_post(&forged).unwrap().is_some());
    let again = it.trustee(0).unwrap().next_post(&real);
    assert!(matches!(again, Err(SecretError::AnsweredOtherwise(_))));

    std::fs::remove_file(it.file_of(1)).unwrap();
    assert!(matches!(it.trustee(1), Err(SecretError::NoFile(_))));
    TrusteeFile::open(&it.file_of(1), true).unwrap();
    assert!(matches!(it.trustee(1), Err(SecretError::OtherFile(_))));
}

#[test]
fn only_a_ballot_that_can_be_decrypted_opens_and_its_secrecy_is_part_of_it() {
    let all = [member("a", OLD, MAX_TOTAL), member("b", NEW, MAX_TOTAL + 1)];
    let mut it = Election::with_key(&all, 2, 2);
    for (choices, rules, unit, why) in [
        (2, BallotRules::PLAIN, 2, "--vote-unit of 3"),
        (2, BallotRules::PLAIN, 4, "--vote-unit of 3"),
        (2, BallotRules::PLAIN, 0, "--vote-unit of 3"),
        (2, BY_MEMBER, 2, "only a vote by shares"),
        (41, BY_MEMBER, 1, "at most 40"),
        (2, BallotRules { seats: 3, ..BY_MEMBER }, 1, "more seats"),
    ] {
        let opening = it.opening(choices, rules, unit);
        it.chain.refuses(ANN, opening, why);
    }
    let (treasury, question) = (it.chain.treasury, yes_or_no(None));
    let secrecy = Secrecy { meeting: "other".into(), vote_unit: 1 };
    let elsewhere = BallotAction::OpenSecret {
        id: ID.into(),
        question: question.clone(),
        rules: BY_MEMBER,
        secrecy,
    };
    it.chain.refuses(ANN, treasury.propose_to_ballots(&elsewhere), "no trustees");
    it.open(2, BallotRules::PLAIN, 3);
    let question =
        it.chain.view::<Option<Ballot>>(treasury.ballots, "ballot", ID).unwrap().question;
    it.chain.refuses(ANN, treasury.open_ballot(ID, &question), "has other trustees, or none");
}

#[test]
fn a_vote_counts_only_sealed_for_its_own_row_of_its_own_ballot() {
    let all = members(3, 8);
    let [ann, bob] = [all[0].address, all[1].address];
    let mut it = Election::with_key(&all, 2, 2);
    let treasury = it.chain.treasury;
    it.open(2, BY_MEMBER, 1);
    it.chain.done::<Ballot>(ANN, treasury.open_ballot("open", &yes_or_no(None)));
    let vote = it.seal(ann, &[1]);
    it.chain.refuses(bob, treasury.cast_secret(ID, &vote, &[]), "no valid vote");
    it.chain.refuses(STRANGER, treasury.cast_secret(ID, &vote, &[]), "belongs to nobody");
    it.chain.refuses(ann, treasury.cast_secret("open", &vote, &[]), "not secret");
    it.chain.refuses(ann, treasury.vote(ID, 1), "is secret");
    it.chain.run::<()>(ann, treasury.cast_secret(ID, &vote, &[]));
    it.chain.refuses(ann, treasury.cast_secret(ID, &it.seal(ann, &[0]), &[]), "does not name");
    let seen =
        |method| it.chain.sandbox.view(treasury.ballots, method, &encode(&(ID, Who::Address(ann))));
    assert_eq!(seen("tracker").unwrap(), encode(&Some(vote.tracker())));
    assert_eq!(seen("marks").unwrap(), [0]);
    let withdrawal = treasury.propose_to_ballots(&BallotAction::Withdraw { id: ID.into() });
    it.chain.refuses(ANN, withdrawal, "have voted");
    it.chain.refuses(ANN, it.tally_call(), "still open");
    it.close();
    it.chain.refuses(bob, treasury.cast_secret(ID, &it.seal(bob, &[0]), &[]), "closed");
}

#[test]
fn a_result_needs_a_threshold_of_true_shares_and_the_true_totals() {
    let mut it = Election::tallied_motion();
    let (sealed, totals_of) =
        (it.sealed(), |call: &Call| Call { method: "post_totals".into(), ..call.clone() });
    assert!(it.chain.run::<Tally>(ANN, it.tally_call()).voters.is_empty());
    assert_eq!((it.sealed(), it.result()), (sealed, None));
    let shares = it.shares_call(0).unwrap();
    for (sender, why) in [(trustee(1), "trustee 2 are false"), (ANN, "only a trustee")] {
        let id = it.chain.send(sender, shares.clone());
        it.chain.fails(id, why);
    }
    (0..2).for_each(|_| it.chain.run::<()>(trustee(0), shares.clone()));
    it.decrypt(3);
    let early = Call { input: encode(&(ID, vec![BASE; 2], vec![2u64, 1])), ..totals_of(&shares) };
    it.chain.refuses(trustee(0), early, "too few trustees");
    it.decrypt(1);
    let totals = it.totals_call();
    let (id, factors, counts): (String, Vec<Hash>, Vec<u64>) =
        borsh::from_slice(&totals.input).unwrap();
    assert_eq!((counts, it.result()), (vec![2, 1], None));
    for (factors, counts) in
        [(&factors[..], vec![1u64, 2]), (&factors[..2], vec![2, 1]), (&factors[..], vec![])]
    {
        let lie = Call { input: encode(&(&id, factors, counts)), ..totals.clone() };
        it.chain.refuses(trustee(4), lie, "not the totals");
    }
    let mut events = || it.chain.call(trustee(4), totals.clone()).call().unwrap().events.len();
    assert_eq!([events(), events()], [1, 0]);
    it.decrypt(2);
    assert_eq!(it.sealed().decrypted_by, [0, 3, 1]);
    assert_eq!(it.result().unwrap().0.voters, [2, 1]);
}

#[test]
fn a_trustee_never_decrypts_a_second_tally_of_a_ballot() {
    let all = members(4, 8);
    let mut it = Election::with_key(&all, 3, 2);
    it.open(2, BY_MEMBER, 1);
    all[..3].iter().for_each(|member| it.vote(member.address, &[0]));
    // The chain is rolled back, and one more member votes. The two results would tell how.
    let earlier = it.chain.clone();
    it.close_and_tally();
    let first = it.shares_call(0).unwrap();
    assert_eq!(it.shares_call(0).unwrap(), first);
    it.chain = earlier;
    it.vote(all[3].address, &[1]);
    it.close_and_tally();
    assert!(matches!(it.shares_call(0), Err(SecretError::AnsweredOtherwise(_))));
    assert!(it.shares_call(1).is_ok());
}

#[test]
fn a_trustee_must_know_if_the_board_has_struck_out_votes_or_had_half_cast_anew() {
    let all = members(7, 8);
    for (struck, replaced, must_know) in
        [(0, 3, None), (0, 4, Some(4)), (1, 0, Some(1)), (2, 1, Some(3))]
    {
        let mut it = Election::with_key(&all, 2, 2);
        it.open(2, BY_MEMBER, 1);
        // The first has not voted before their key changes.
        all[1..].iter().for_each(|member| (0..2).for_each(|mark| it.vote(member.address, &[mark])));
        for (at, member) in all.iter().enumerate().take(struck + replaced) {
            // Each is cast anew first, and a vote that is struck out as well counts once.
            let key = Sandbox::user(100 + at as u64);
            it.chain.sandbox.fund(key, marrowgate_types::Amount(1 << 40));
            it.chain.amend(&[rekey(&member.id, key)]);
            (0..2).for_each(|mark| it.vote(key, &[mark]));
            if at < struck {
                it.chain.amend(&[correct(&member.id, Sandbox::user(200 + at as u64))]);
            }
        }
        it.close_and_tally();
        let sealed = it.record().check().unwrap().sealed().clone();
        assert_eq!([sealed.struck, sealed.replaced], [struck as u64, replaced as u64]);
        assert_eq!(it.chain.view::<u64>(it.chain.treasury.ballots, "struck", ID), sealed.struck);
        for stated in [None, Some(9), must_know] {
            it.known_affected = stated;
            let is_refused = matches!(it.shares_call(0), Err(SecretError::AffectedVotes { .. }));
            assert_eq!(is_refused, must_know.is_some() && stated != must_know);
        }
    }
}

#[test]
fn a_sealed_vote_comes_back_if_the_key_that_replaced_it_was_anothers() {
    let (all, choices) = (members(3, 8), 40);
    let mut it = Election::with_key(&all, 2, 2);
    it.open(choices, BY_MEMBER, 1);
    let (ballots, who) = (it.chain.treasury.ballots, Who::Id(all[0].id.clone()));
    let tracker = |it: &Election| it.chain.view::<Option<[u8; 32]>>(ballots, "tracker", (ID, &who));
    all.iter().for_each(|member| it.vote(member.address, &[1]));
    let own = tracker(&it);
    it.chain.amend(&[correct(&all[0].id, STRANGER)]);
    it.vote(STRANGER, &[0]);
    assert_ne!(tracker(&it), own);
    it.chain.amend(&[correct(&all[0].id, all[0].address)]);
    assert_eq!(tracker(&it), own);
    it.close_and_tally();
    it.known_affected = Some(1);
    (0..2).for_each(|at| it.decrypt(at));
    it.chain.run::<()>(trustee(0), it.totals_call());
    let sealed = it.record().check().unwrap().sealed().clone();
    assert_eq!((tracker(&it), sealed.struck, sealed.replaced), (own, 1, 0));
    assert_eq!(it.result().unwrap().1.chosen, [1]);
}

#[test]
fn the_largest_ballots_fit_what_their_calls_prepay() {
    let all =
        Vec::from_iter((0..46).map(|at| member(&format!("{at:064}"), Sandbox::user(at), 2 + at)));
    for (choices, seats, by_shares) in [(40, 39, true), (40, 3, false), (2, 1, true), (2, 1, false)]
    {
        let mut it = Election::with_key(&all, 9, 9);
        it.open(choices, BallotRules { by_shares, seats, ..BY_MEMBER }, 1);
        all.iter().for_each(|member| it.vote(member.address, &[0]));
        it.close();
        let used = it.chain.call(ANN, it.tally_call()).call().unwrap().used.0;
        // A large roll has none of the slack of a small one.
        let prepaid = |voters| units::secret_tally(&it.rules, choices, voters).0;
        assert!(used <= prepaid(54) - prepaid(0) + 300, "{used} for {choices}");
        (0..9).for_each(|at| it.decrypt(at));
        it.chain.run::<()>(trustee(0), it.totals_call());
        assert_eq!(it.result().unwrap().1.chosen, [0]);
    }
}

#[test]
fn a_treasury_that_was_made_under_rules_5_has_secret_ballots_after_the_move() {
    let (mut sandbox, all) = (Sandbox::new(), members(3, 8));
    sandbox.go_on_under(Rules::FIFTH);
    all.iter().for_each(|it| sandbox.fund(it.address, WEALTH));
    let mut chain = Chain::deployed_on(sandbox);
    let treasury = chain.treasury;
    treasury
        .init(&marrowgate_treasury::Officers::sole(ANN))
        .into_iter()
        .for_each(|it| chain.run::<()>(ANN, it));
    chain.import(&marrowgate_treasury::ImportPlan::first(&all).unwrap());
    chain.done::<Ballot>(ANN, treasury.open_ballot("open", &yes_or_no(None)));
    assert!(chain.sandbox.view(treasury.ballots, "secret", &encode(&"open")).is_err());
    chain.sandbox.go_on_under(Rules::SIXTH);
    chain.vote(all[0].address, "open", 1);
    let mut it = Election::on(chain, 2, 2).made_key();
    it.open(2, BY_MEMBER, 1);
    all.iter().for_each(|member| it.vote(member.address, &[1]));
    it.close_and_tally();
    (0..2).for_each(|at| it.decrypt(at));
    it.chain.run::<()>(trustee(0), it.totals_call());
    assert_eq!(it.result().unwrap().0.voters, [0, 3]);
}

#[test]
fn after_a_loss_a_trustee_gives_only_the_shares_that_they_gave_before() {
    let mut it = Election::tallied_motion();
    let before = it.shares_call(0).unwrap();
    it.has_ended = true;
    assert_eq!(it.shares_call(0).unwrap(), before);
    (0..2).for_each(|_| assert!(matches!(it.shares_call(1), Err(SecretError::KeyEnded))));
}

#[test]
fn a_vote_that_is_sealed_with_no_randomness_is_refused() {
    let all = members(3, 8);
    let mut it = Election::with_key(&all, 2, 2);
    it.open(2, BallotRules { seats: 2, ..BY_MEMBER }, 1);
    // For each choice the ciphertext (0, G), and then proofs that are all 0.
    let vote = [[[0; 32], BASE].repeat(2), vec![[0; 32]; 7 * 2]].concat().concat();
    let template = it.chain.treasury.cast_secret(ID, &it.seal(all[0].address, &[0]), &[]);
    let input = encode(&(ID, vote, Vec::<u64>::new()));
    it.chain.refuses(all[0].address, Call { input, ..template }, "no randomness");
}

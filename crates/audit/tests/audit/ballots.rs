//! Secret ballots whose tally is not that of the votes.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_audit::Check;
use marrowgate_ledger::sandbox::{FAUCET, Sandbox};
use marrowgate_ledger::{Cause, Status};
use marrowgate_treasury::secret::{
    Meeting, Panel, SealedVote, Secrecy, SecretBallot, Trustee, TrusteeFile,
};
use marrowgate_treasury::{BallotAction, BallotRules, Question, RegisterAction, Treasury, on};
use marrowgate_types::{
    Action, Address, Amount, Call, Rules, SecretKey, Transaction, Units, encode,
};

use crate::alarms::Audited;
use crate::treasuries::{PRESENT, pass, treasury_of};

const ID: &str = "agm";

fn view<T: BorshDeserialize>(
    it: &Sandbox,
    of: Address,
    name: &str,
    input: impl BorshSerialize,
) -> T {
    borsh::from_slice(&it.view(of, name, &encode(&input)).unwrap()).unwrap()
}

fn proposed(chain: &Sandbox, call: Call) -> Action {
    let basis = view(chain, call.contract, "basis", ());
    on(call, basis).into()
}

/// An open ballot, and a vote in it that has yet to be sent.
fn ballot() -> (Audited, Treasury, Transaction) {
    let (Audited { sandbox: mut chain, .. }, treasury, _) = treasury_of(PRESENT, Rules::CURRENT);
    let run = |chain: &mut Sandbox, sender, action: Action| {
        assert_eq!(chain.call(sender, action).failure(), None);
    };
    let (keys, voter) = ([1, 2].map(|seed| SecretKey::from_seed([seed; 32])), Sandbox::user(0));
    let trustees = Vec::from_iter(keys.iter().map(SecretKey::address));
    trustees.iter().chain([&voter]).for_each(|&it| chain.fund(it, Amount(1_000_000)));
    let panel = RegisterAction::AppointTrustees(Panel { id: ID.into(), trustees, threshold: 2 });
    let appoint = proposed(&chain, treasury.propose_to_register(&panel));
    run(&mut chain, FAUCET, appoint);
    let (folder, place) =
        (tempfile::tempdir().unwrap(), (chain.state().ledger().genesis().chain(), treasury));
    for key in keys.iter().cycle().take(6) {
        let meeting = view::<Option<Meeting>>(&chain, treasury.ballots, "meeting", ID).unwrap();
        let open =
            |_: &str, _| TrusteeFile::open(&folder.path().join(key.address().to_string()), true);
        let post = Trustee::new(place, &meeting, key, open).unwrap().next_post(&meeting).unwrap();
        run(&mut chain, key.address(), post.unwrap().1.into());
    }
    let choices = vec!["yes".into(), "no".into()];
    let (rules, secrecy) = (BallotRules::PLAIN, Secrecy { meeting: ID.into(), vote_unit: 1 });
    let question = Question { text: "Build?".into(), choices, closes_ms: None };
    let open = BallotAction::OpenSecret { id: ID.into(), question, rules, secrecy };
    let open = proposed(&chain, treasury.propose_to_ballots(&open));
    run(&mut chain, FAUCET, open);
    let secret = view::<Option<SecretBallot>>(&chain, treasury.ballots, "secret", ID).unwrap();
    let vote = SealedVote::new((&secret, &rules, 2), voter, &[0], &[7; 32]).unwrap();
    let vote = chain.transaction(voter, treasury.cast_secret(ID, &vote, &[]).into());
    (Audited::of(chain), treasury, vote)
}

fn close(audited: &mut Audited, treasury: Treasury) {
    let close = proposed(&audited.sandbox, treasury.close_ballot(ID));
    pass(audited, vec![close]);
}

fn tally(treasury: Treasury) -> Vec<Action> {
    vec![Call { max_units: Units(9_000), ..treasury.tally(ID, 0) }.into()]
}

#[test]
fn a_tally_that_counts_a_vote_which_failed_is_found() {
    for is_planted in [false, true] {
        let (mut audited, treasury, vote) = ballot();
        audited.block_of(&[vote], |outcome, _| {
            if is_planted {
                outcome.receipts[0].status = Status::Failed(Box::new(Cause::AmountOverflow.into()));
            }
        });
        close(&mut audited, treasury);
        let expected = Vec::from_iter(is_planted.then_some(Check::Ballot));
        assert_eq!(audited.block(tally(treasury), |_, _| ()), expected);
        assert_eq!(audited.promises.secret_ballots()[0].votes, 1);
    }
}

#[test]
fn a_second_tally_with_other_votes_is_found() {
    let (mut audited, treasury, vote) = ballot();
    let mut rival = Audited::of(audited.sandbox.clone());
    assert_eq!(audited.block_of(&[vote], |_, _| ()), []);
    rival.block(Vec::new(), |_, _| ());
    for chain in [&mut audited, &mut rival] {
        close(chain, treasury);
        (0..2).for_each(|_| pass(chain, tally(treasury)));
    }
    rival.block(Vec::new(), |_, _| ());
    let found = audited.block(tally(treasury), |_, after| *after = rival.sandbox.state().clone());
    assert!(found.contains(&Check::Ballot), "{found:?}");
}

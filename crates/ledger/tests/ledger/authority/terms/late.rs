//! A word that comes late, or waits in line, does not undo what was said after it.

use super::*;

const DATED_AND_COUNTED: [Rules; 2] = [Rules::FIFTH, Rules::CURRENT];

/// Locks the fund, and gives the stop that unlocks it.
pub(super) fn lock(coop: &mut Coop) -> Action {
    let computation = send(&mut coop.chain, bob(), script().forever().on(coop.fund));
    coop.chain.block();
    Action::Stop { contract: coop.fund, computation }
}

pub(super) fn both_say(coop: &mut Coop, word: &Action) {
    [ANN, BEN].into_iter().for_each(|officer| _ = coop.act(officer, word.clone()).unwrap());
}

fn say_now(coop: &mut Coop, officer: u64, word: Action) -> bool {
    let dated = coop.dated(officer, word);
    coop.succeeds(dated)
}

#[test]
fn an_upgrade_in_line_yields_to_its_senders_word_in_the_same_block_or_the_next() {
    for (is_same_block, withdraws) in [(true, true), (true, false), (false, false)] {
        let mut coop = Coop::under(Rules::FIFTH);
        let ([approval, upgrade], contract) = (coop.upgrading(script()), coop.fund);
        let stop = lock(&mut coop);
        assert!(say_now(&mut coop, ANN, approval));
        let upgrade = coop.dated(BEN, upgrade);
        let id = coop.chain.submit(upgrade);
        let digest = (!withdraws).then_some(Hash::of(b"another"));
        let word =
            coop.chain.transaction(Sandbox::user(BEN), Action::ApproveUpgrade { contract, digest });
        if !is_same_block {
            coop.chain.block();
        }
        let expires = Some(coop.later(0).after_ms(APPROVAL_MS));
        let word = Transaction::new(Body { expires, ..word.body().clone() }, Signature::ZERO);
        assert!(coop.succeeds(word.unwrap()));
        both_say(&mut coop, &stop);
        assert_eq!(*cause(&coop.chain.wait(id)), Cause::Overtaken);
    }
}

#[test]
fn no_word_counts_that_was_signed_before_an_upgrade_landed_or_was_stopped() {
    for (rules, is_stopped) in
        DATED_AND_COUNTED.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut coop = Coop::under(rules);
        let [approval, upgrade] = coop.upgrading(script().idle(50_000));
        let copies = [coop.dated(ANN, approval.clone()), coop.dated(CAT, upgrade.clone())];
        assert!(say_now(&mut coop, ANN, approval.clone()));
        let upgrade = coop.dated(BEN, upgrade);
        let computation = coop.chain.submit(upgrade);
        coop.chain.block();
        let [late_approval, waiting] = copies;
        let waiting = coop.chain.submit(waiting);
        if is_stopped {
            let stop = Action::Stop { contract: coop.fund, computation };
            both_say(&mut coop, &stop);
        }
        assert_eq!(coop.chain.wait(computation).status != Status::Succeeded, is_stopped);
        assert_eq!(*cause(&coop.chain.wait(waiting)), Cause::Overtaken);
        assert!(!coop.succeeds(late_approval));
        assert!(say_now(&mut coop, ANN, approval));
    }
}

#[test]
fn a_replacement_of_keys_ends_those_that_were_proposed_before_it() {
    for mut coop in DATED_AND_COUNTED.map(Coop::under) {
        let right = marrowgate_types::SecretKey::from_seed([6; 32]).address();
        let mistake = coop.propose(new_key());
        let late = coop.sign(BEN, &mistake);
        coop.carry_out(Order::ReplaceKeys { member: 1, key: right });
        assert_eq!(coop.say(BEN, late), Err(Cause::Overtaken));
        assert_eq!(coop.fate(&mistake), Fate::Lapsed);
        coop.carry_out(new_key());
    }
}

#[test]
fn of_two_invitations_one_counts_wherever_their_ranges_meet_and_whenever_they_come() {
    let mut coop = Coop::under(Rules::FIFTH);
    let early = coop.motion(coop.invitation(1, (1, 9), 9));
    coop.chain.block();
    let twins = [2, 3].map(|batch| coop.motion(coop.invitation(batch, (5, 5), 9)));
    for motion in &twins {
        coop.chain.send(Sandbox::user(ANN), coop.sign(ANN, motion));
    }
    coop.chain.block();
    assert_eq!(coop.approve(ANN, &early), Ok(false));
    for motion in twins.iter().chain([&early]) {
        assert_eq!(coop.approve(BEN, motion), Ok(true));
    }
    assert_eq!([4, 5].map(|it| coop.denial(1, it)), [None, Some(Denial::Superseded)]);
    assert_ne!(coop.denial(2, 5).is_some(), coop.denial(3, 5).is_some());
}

#[test]
fn a_distant_expiry_does_not_carry_an_approval_past_its_withdrawal() {
    for mut coop in DATED_AND_COUNTED.map(Coop::under) {
        let [approval, _] = coop.upgrading(script());
        let body = coop.dated(ANN, approval).body().clone();
        let late =
            Transaction::new(Body { expires: Some(Timestamp(1 << 47)), ..body }, Signature::ZERO);
        coop.act(ANN, Action::ApproveUpgrade { contract: coop.fund, digest: None }).unwrap();
        assert!(!coop.succeeds(late.unwrap()));
    }
}

#[test]
fn a_late_copy_of_an_upgrade_or_its_approval_yields_to_the_one_sent_in_its_place_though_that_failed()
 {
    for mut coop in DATED_AND_COUNTED.map(Coop::under) {
        let [approval, mistake] = coop.upgrading(script());
        let [_, correction] = coop.upgrading(script().set(b"key", b"right"));
        assert!(say_now(&mut coop, ANN, approval.clone()));
        let copies = [mistake.clone(), approval].map(|it| coop.dated(BEN, it));
        assert!(!say_now(&mut coop, BEN, correction));
        for copy in copies {
            assert!(!coop.succeeds(copy));
        }
        assert!(say_now(&mut coop, BEN, mistake));
    }
}

#[test]
fn an_allowance_ends_those_that_were_proposed_before_it() {
    for mut coop in DATED_AND_COUNTED.map(Coop::under) {
        let allowance = |amount| Order::SetAllowance { amount: Amount(amount), period_ms: 1 };
        let mistake = coop.propose(allowance(5_000));
        let late = coop.sign(BEN, &mistake);
        coop.carry_out(allowance(50));
        assert_eq!(coop.say(BEN, late), Err(Cause::Overtaken));
        assert_eq!(coop.fate(&mistake), Fate::Lapsed);
        coop.carry_out(allowance(5_000));
    }
}

/// This shows a known issue, F2302.
#[test]
#[should_panic = "a lapsed approval counts again"]
fn an_approval_lapses_for_good_though_strangers_have_named_eight_other_boards_in_its_keeper() {
    let mut coop = Coop::kept_by(&CODE, Rules::CURRENT);
    for key in 0..8 {
        let board = script().set(&[key], &encode(&(&[bob()][..], 1u8)));
        coop.chain.call(bob(), board.on(coop.keeper));
        let code = with_section("marrowgate.board", &encode(&(1u8, 0u16, false, vec![key])));
        let contract = coop.chain.deploy_upgradable(bob(), &code, &[coop.keeper]);
        let approval = Action::ApproveUpgrade { contract, digest: Some(Hash::ZERO) };
        outcome(&mut coop.chain, bob(), approval).unwrap();
    }
    let [approval, upgrade] = coop.upgrading(script());
    assert!(say_now(&mut coop, ANN, approval));
    coop.seat(&[BEN, CAT]);
    coop.seat(&[ANN, BEN, CAT]);
    assert!(!say_now(&mut coop, BEN, upgrade), "a lapsed approval counts again");
}

//! What an order must name under rules 6, and what becomes of those of rules 5 at the move.

use marrowgate_ledger::Refusal;
use marrowgate_types::{BlockHash, BlockRef, Conditions, ORDER_LIFE_MS, Restart, Round};

use super::late::{both_say, lock};
use super::*;

fn ends(coop: &mut Coop, transaction: Transaction) -> Option<Cause> {
    let id = coop.chain.submit(transaction);
    coop.chain.wait(id).failure().map(|it| it.cause.clone())
}

fn approval(coop: &mut Coop, officer: u64, motion: &Motion) -> Transaction {
    coop.dated(officer, coop.sign(officer, motion))
}

fn cancel_of(transaction: &Transaction) -> Action {
    Action::Cancel { nonce: transaction.body().nonce }
}

#[test]
fn an_order_needs_a_basis_and_an_expiry_within_an_hour_and_a_withdrawal_needs_neither() {
    let mut coop = Coop::under(Rules::CURRENT);
    let [approving, upgrade] = coop.upgrading(script());
    let stop = lock(&mut coop);
    for action in [approving, upgrade, stop, coop.sign(ANN, &coop.motion(new_key()))] {
        let body = coop.dated(ANN, action).body().clone();
        let distant = Some(coop.later(0).after_ms(2 * ORDER_LIFE_MS));
        let bodies = [
            (Body { conditions: Conditions::NONE, ..body.clone() }, Err(Refusal::NoBasis)),
            (Body { expires: None, ..body.clone() }, Err(Refusal::NoBasis)),
            (Body { expires: distant, ..body }, Ok(())),
        ];
        for (body, admitted) in bodies {
            let (mut coop, sent) = (coop.clone(), Transaction::new(body, Signature::ZERO).unwrap());
            assert_eq!(coop.chain.state().admit(&sent, coop.later(0)).unwrap().map(drop), admitted);
            assert_eq!(ends(&mut coop, sent), Some(Cause::NoBasis));
        }
    }
    let withdrawal = Action::ApproveUpgrade { contract: coop.fund, digest: None };
    let withdrawal = coop.chain.transaction(Sandbox::user(ANN), withdrawal);
    assert_eq!((withdrawal.body().conditions, withdrawal.body().expires), (Conditions::NONE, None));
    assert_eq!(ends(&mut coop, withdrawal), None);
}

#[test]
fn rules_5_refuse_and_ignore_a_basis() {
    let mut coop = Coop::under(Rules::FIFTH);
    let [approving, _] = coop.upgrading(script());
    let mut later = coop.clone();
    later.chain.upgrade();
    let sent = later.dated(ANN, approving);
    assert_eq!(coop.chain.state().admit(&sent, coop.later(0)).unwrap(), Err(Refusal::NotInRules));
    coop.chain.submit(sent);
    assert_eq!(*coop.chain.block(), Default::default());
}

#[test]
fn a_cancel_of_a_waiting_upgrade_ends_its_copies_and_spares_a_correction_that_was_signed_first() {
    let mut coop = Coop::under(Rules::CURRENT);
    let [_, mistake] = coop.upgrading(script());
    let [approving, correction] = coop.upgrading(script().set(b"key", b"right"));
    let stop = lock(&mut coop);
    coop.act(ANN, approving).unwrap();
    let waiting = [(); 2].map(|()| {
        let sent = coop.dated(BEN, mistake.clone());
        coop.chain.submit(sent.clone());
        coop.chain.block();
        sent
    });
    let (held, correction) = (coop.dated(BEN, mistake), coop.dated(BEN, correction));
    coop.act(BEN, cancel_of(&waiting[1])).unwrap();

    let mut uncorrected = coop.clone();
    both_say(&mut uncorrected, &stop);
    assert_eq!(*cause(&uncorrected.chain.wait(waiting[0].id())), Cause::Overtaken);

    assert_eq!(ends(&mut coop, held), Some(Cause::Overtaken));
    let correction = coop.chain.submit(correction);
    coop.act(BEN, cancel_of(&waiting[0])).unwrap();
    both_say(&mut coop, &stop);
    assert_eq!(coop.chain.wait(correction).status, Status::Succeeded);
}

#[test]
fn a_held_stop_ends_with_a_cancel_or_a_new_board() {
    for change in 0..3 {
        let mut coop = Coop::under(Rules::CURRENT);
        let stop = lock(&mut coop);
        let [held, again] = [(); 2].map(|()| coop.dated(ANN, stop.clone()));
        match change {
            1 => _ = coop.act(ANN, cancel_of(&again)).unwrap(),
            2 => [DAN, CAT].into_iter().for_each(|it| coop.seat(&[ANN, BEN, it])),
            _ => {}
        }
        assert_eq!(ends(&mut coop, held), (change > 0).then_some(Cause::Overtaken));
    }
}

/// Makes the first block of a new timeline.
fn restart(coop: &mut Coop, card: u8, transactions: &[Transaction]) {
    let state = coop.chain.state().clone();
    let (round, hash) = (Round::first_of(state.epoch().number), BlockHash::ZERO);
    let restart = Restart {
        base: BlockRef { round, height: state.height(), hash, state_root: state.root() },
        time: state.time(),
        parent: state.epoch().committee.hash(),
        leavers: Vec::new(),
        cards: vec![(alice(), Hash([card; 32]))],
        sound: Vec::new(),
        neighbours: Vec::new(),
    };
    let (ledger, time) = (state.ledger(), state.next_slot_start());
    let (begun, handover) = (ledger.begin_block(&state).unwrap(), restart.into_handover());
    coop.chain.adopt(ledger.finish_with(&begun, time, Some(&handover), transactions).unwrap());
}

/// For an upgrade, a stop and a motion: a chain, Ann's order, and Ben's, which would carry it out.
fn each_kind() -> [(Coop, Action, Action); 3] {
    let (coop, mut locked) = (Coop::under(Rules::CURRENT), Coop::under(Rules::CURRENT));
    let ([approving, upgrade], stop) = (coop.upgrading(script()), lock(&mut locked));
    let approval = coop.sign(ANN, &coop.motion(new_key()));
    [
        (coop.clone(), approving, upgrade),
        (locked, stop.clone(), stop),
        (coop, approval.clone(), approval),
    ]
}

fn is_carried_out(coop: &mut Coop, officer: u64, order: &Action) -> bool {
    match coop.act(officer, order.clone()) {
        Ok(Kind::Guard(receipt)) => receipt.is_done,
        Ok(Kind::Stop { approvals, threshold, .. }) => approvals >= threshold,
        outcome => outcome.is_ok(),
    }
}

#[test]
fn an_order_of_a_lost_block_counts_in_no_block_of_another_timeline() {
    for (base, order, _) in each_kind() {
        let mut rival = base.clone();
        restart(&mut rival, 1, &[]);
        for mut lost in [base.clone(), rival] {
            let sent = lost.dated(ANN, order.clone());
            assert_eq!(ends(&mut lost, sent.clone()), None);

            let (mut at_once, mut later) = (base.clone(), base.clone());
            restart(&mut at_once, 2, std::slice::from_ref(&sent));
            assert_eq!(*cause(at_once.chain.receipt(sent.id()).unwrap()), Cause::Overtaken);
            restart(&mut later, 2, &[]);
            assert_eq!(ends(&mut later, sent), Some(Cause::Overtaken));
            later.act(ANN, order.clone()).unwrap();
        }
    }
}

#[test]
fn a_restart_ends_the_approvals_whose_withdrawal_it_may_have_lost() {
    for (mut coop, first, last) in each_kind() {
        coop.act(ANN, first).unwrap();
        assert!(is_carried_out(&mut coop.clone(), BEN, &last));
        restart(&mut coop, 1, &[]);
        assert!(!is_carried_out(&mut coop, BEN, &last), "{last:?}");
    }
}

#[test]
fn the_cancel_of_an_unused_nonce_ends_a_copy_that_a_block_holds_until_it_is_given_again() {
    for (mut coop, first, last) in each_kind() {
        let [copy, unseen] = [(); 2].map(|()| coop.dated(ANN, first.clone()));
        assert_eq!(ends(&mut coop, copy), None);
        coop.act(CAT, cancel_of(&unseen)).unwrap();
        assert!(is_carried_out(&mut coop.clone(), BEN, &last), "another's cancel has ended it");

        coop.act(ANN, cancel_of(&unseen)).unwrap();
        assert!(!is_carried_out(&mut coop.clone(), BEN, &last), "{last:?}");
        let listed = coop.chain.state().contract(coop.fund).unwrap().unwrap().upgraders;
        assert_eq!(listed.unwrap().1, []);

        coop.act(ANN, first).unwrap();
        assert!(is_carried_out(&mut coop, BEN, &last), "{last:?}");
    }
}

#[test]
fn the_cancel_of_an_unused_nonce_ends_its_signers_waiting_upgrade() {
    let mut coop = Coop::under(Rules::CURRENT);
    let ([approving, upgrade], stop) = (coop.upgrading(script()), lock(&mut coop));
    coop.act(ANN, approving).unwrap();
    let [copy, unseen] = [(); 2].map(|()| coop.dated(BEN, upgrade.clone()));
    let copy = coop.chain.submit(copy);
    coop.chain.block();
    coop.act(BEN, cancel_of(&unseen)).unwrap();
    both_say(&mut coop, &stop);
    assert_eq!(*cause(&coop.chain.wait(copy)), Cause::Overtaken);
}

#[test]
fn a_revocation_ends_its_order_in_every_motion_and_on_its_way() {
    let mut coop = Coop::under(Rules::CURRENT);
    let (early, revoked) = (coop.propose(new_key()), coop.propose(new_key()));
    let held = approval(&mut coop, ANN, &early);
    coop.revoke(ANN, &revoked).unwrap();
    assert_eq!(ends(&mut coop, held), Some(Cause::Overtaken));
    assert_eq!([BEN, ANN].map(|it| coop.approve(it, &early)), [Ok(false), Ok(true)]);
}

#[test]
fn the_invitation_that_was_proposed_later_counts_and_a_late_proposal_fails() {
    let mut coop = Coop::under(Rules::CURRENT);
    let lost = coop.motion(coop.invitation(3, (1, 9), 9));
    let lost = approval(&mut coop, CAT, &lost);
    let first = coop.propose(coop.invitation(1, (1, 9), 9));
    let held = approval(&mut coop, CAT, &first);
    coop.carry_out(coop.invitation(2, (5, 5), 9));
    assert_eq!([lost, held].map(|it| ends(&mut coop.clone(), it)), [Some(Cause::Overtaken), None]);
    assert_eq!(coop.approve(CAT, &first), Ok(true));
    let denials = [(1, 4), (1, 5), (2, 5)].map(|(batch, it)| coop.denial(batch, it));
    assert_eq!(denials, [None, Some(Denial::Superseded), None]);
}

#[test]
fn two_last_approvals_at_once_both_report_that_the_motion_is_done() {
    let mut coop = Coop::under(Rules::CURRENT);
    let motion = coop.propose(new_key());
    let sent = [BEN, CAT].map(|it| coop.chain.send(Sandbox::user(it), coop.sign(it, &motion)));
    for id in sent {
        assert!(matches!(coop.chain.wait(id).kind, Kind::Guard(it) if it.is_done));
    }
}

#[test]
fn the_move_keeps_what_blocks_hold_but_for_a_waiting_upgrade_and_ends_what_is_on_its_way() {
    let mut coop = Coop::under(Rules::FIFTH);
    let allowance = |amount| Order::SetAllowance { amount: Amount(amount), period_ms: 1 };
    let overtaken = coop.propose(allowance(1));
    coop.carry_out(allowance(2));
    let [one, other] = [3, 4].map(|it| coop.propose(allowance(it)));
    coop.carry_out(coop.invitation(1, (1, 2), 9));
    let invitation = coop.propose(coop.invitation(2, (2, 3), 9));
    let [approving, upgrade] = coop.upgrading(script());
    let approving = coop.dated(ANN, approving);
    assert!(coop.succeeds(approving));
    let stop = lock(&mut coop);
    let waiting = coop.dated(BEN, upgrade.clone());
    let waiting = coop.chain.submit(waiting);
    let held = approval(&mut coop, CAT, &one);

    coop.chain.upgrade();
    assert_eq!(ends(&mut coop, held), Some(Cause::NoBasis));
    both_say(&mut coop, &stop);
    assert_eq!(*cause(&coop.chain.wait(waiting)), Cause::Overtaken);
    coop.act(BEN, upgrade).unwrap();
    assert_eq!(coop.approve(BEN, &overtaken), Err(Cause::Overtaken));
    assert_eq!(coop.approve(BEN, &one), Ok(true));
    assert_eq!(coop.fate(&other), Fate::Lapsed);
    coop.carry_out(coop.invitation(3, (3, 3), 9));
    assert_eq!(coop.approve(BEN, &invitation), Ok(true));
    let denials =
        [(1, 1), (2, 2), (3, 3), (1, 2), (2, 3)].map(|(batch, it)| coop.denial(batch, it));
    assert_eq!(denials, [None, None, None, Some(Denial::Superseded), Some(Denial::Superseded)]);
}

#[test]
fn an_order_about_invitations_overtakes_just_those_that_may_share_an_account() {
    let coop = Coop::under(Rules::CURRENT);
    let void = |members: &[u32]| Order::VoidInvitations { members: members.into() };
    let orders = [
        (coop.invitation(1, (1, 1), 9), vec![1]),
        (coop.invitation(2, (2, 17), 9), Vec::from_iter(2..=17)),
        (coop.invitation(3, (17, 18), 9), vec![17, 18]),
        (void(&[1, 18]), vec![1, 18]),
        (void(&[40]), vec![40]),
        // It has too many to be told from any other.
        (coop.invitation(4, (20, 36), 9), Vec::from_iter(1..=40)),
    ];
    for (late, own) in &orders {
        for (first, others) in orders.iter().filter(|it| it.0 != *late) {
            // Ann's orders raise her turn and the version. Cat's turn stays, so only the version shows them.
            for officer in [ANN, CAT] {
                let mut coop = coop.clone();
                let motion = coop.motion(late.clone());
                let signed = approval(&mut coop, officer, &motion);
                coop.carry_out(first.clone());
                let is_shared = own.iter().any(|it| others.contains(it));
                let due = is_shared.then_some(Cause::Overtaken);
                assert_eq!(ends(&mut coop, signed), due, "{late:?} after {first:?}");
            }
        }
    }
}

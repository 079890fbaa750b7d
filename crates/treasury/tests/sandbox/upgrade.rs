//! A treasury that the first release's modules wrote carries on under the present ones.
//!
//! Never rebuild the modules in `released`: they are the ones that chains hold.

use marrowgate_client::start_of_word;
use marrowgate_ledger::Status;
use marrowgate_treasury::{
    Ballot, Change, Chunk, Decision, Officers, Part, Payment, RegisterAction, Row, Standing,
    StatementLine, Summary, Tally, Treasury, Who,
};
use marrowgate_treasury_types::{leaf_of, parent_of};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Hash, Rules, Signature, Transaction, TxId, Units, encode,
};

use crate::approvals::first_approval;
use crate::chain::*;

/// Member 007 at [`OLD`] has 90 shares and Bob 10. They were paid `d`, and both voted yes in `b`.
pub(crate) fn paid_and_voted() -> Chain {
    let mut chain = released(&[member("007", OLD, 90), member("bob", BOB, 10)]);
    let treasury = chain.treasury;
    chain.done::<Payment>(ANN, treasury.dividend("d", Amount(100), 2));
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    chain.run_all([OLD, BOB].map(|key| (key, treasury.vote("b", 0))));
    chain
}

/// The member whom `key` is for was paid `d`, and can change their vote.
#[track_caller]
pub(crate) fn assert_is_007(chain: &mut Chain, key: Address) {
    assert_eq!(chain.statement(Who::Address(key)), [("d".into(), 90)]);
    chain.vote(key, "b", 1);
    chain.done::<Ballot>(ANN, chain.treasury.close_ballot("b"));
    assert_eq!(chain.run::<Tally>(ANN, chain.treasury.tally("b", 2)).shares, [10, 90]);
    let rows: Vec<Row> = chain.pages(chain.treasury.fund, "rows", "d");
    assert_eq!(rows[0], Row::plain(rows[0].number, member("007", OLD, 90), Amount(90)));
}

/// The officers' word that the member `id` is the one who was paid `d` as 007.
pub(crate) fn link(id: &str) -> Change {
    Change::Link { id: Some(id.into()), old_id: "007".into(), old_address: OLD }
}

/// Neither the statement nor the ballot knows whether the member whom `key` is for has a row.
#[track_caller]
pub(crate) fn assert_is_unknown(chain: &mut Chain, key: Address) {
    let (treasury, who) = (chain.treasury, Who::Address(key));
    let lines: Vec<StatementLine> = chain.view(treasury.fund, "statement", (&who, 0u32));
    assert!(lines[0].is_unknown && lines[0].row.is_none(), "{lines:?}");
    assert_eq!(chain.view::<Option<Standing>>(treasury.ballots, "standing", ("b", &who)), None);
    assert!(chain.view::<bool>(treasury.ballots, "standing_is_unknown", ("b", &who)));
    chain.refuses(key, treasury.vote("b", 1), "it is unknown for whom this key votes");
}

pub(crate) fn correction(address: Address) -> [Change; 2] {
    [Change::Remove { id: "007".into() }, Change::Add(member("7", address, 90))]
}

#[test]
fn an_old_member_keeps_their_past_through_later_changes_and_needs_a_link_across_undated_ones() {
    let moving = |id: &str| [Change::Move { id: id.into(), address: NEW }];
    let renaming = [rename("007", "7")];
    let (move_first, rename_first) =
        ([&moving("007")[..], &renaming], [&renaming[..], &moving("7")]);
    let correct_first = [&correction(OLD)[..], &moving("7")];
    for (steps, done_before) in
        [(move_first, 0), (move_first, 1), (rename_first, 0), (correct_first, 1)]
    {
        let mut chain = paid_and_voted();
        steps[..done_before].iter().for_each(|changes| chain.amend(changes));
        chain.sandbox.upgrade();
        steps[done_before..].iter().for_each(|changes| chain.amend(changes));
        chain.refuses(OLD, chain.treasury.vote("b", 1), "this key was retired");
        if done_before > 0 {
            assert_is_unknown(&mut chain, NEW);
            chain.amend(&[link("7")]);
        }
        assert_is_007(&mut chain, NEW);
    }
}

#[test]
fn an_old_leaver_stays_apart_from_a_newcomer_with_their_id() {
    let mut chain = paid_and_voted();
    chain.amend(&[Change::Move { id: "007".into(), address: NEW }]);
    chain.amend(&[Change::Remove { id: "007".into() }]);
    chain.sandbox.upgrade();
    chain.import(&chain.plan(&[member("007", NEWER, 1), member("bob", BOB, 10)]));
    assert_eq!(chain.statement(Who::Id("007".into())), []);
    chain.refuses(NEWER, chain.treasury.vote("b", 1), "nobody who was a member");
    chain.refuses(OLD, chain.treasury.vote("b", 1), "this key was retired");
    assert_is_unknown(&mut chain, NEW);
    chain.amend(&[Change::Add(member("back", CAT, 0)), correct("back", NEW), link("back")]);
    assert_is_007(&mut chain, NEW);
}

#[test]
fn a_member_whom_a_half_loaded_import_had_taken_out_comes_back_at_their_address_and_is_then_moved()
{
    let mut chain = paid_and_voted();
    let treasury = chain.treasury;
    let changes = [Change::Remove { id: "007".into() }, Change::Add(member("007", NEW, 90))];
    let leaves = [leaf_of(&changes[..1]), leaf_of(&changes[1..])];
    let (revision, root) = (chain.summary().revision, parent_of(&leaves[0], &leaves[1]));
    let input = encode(&RegisterAction::Import { revision, root, chunks: 2 });
    chain.done::<Summary>(ANN, Call { input, ..treasury.amend(&[]) });
    let [removal, addition] = [0, 1].map(|index| {
        let (changes, proof) = (vec![changes[index].clone()], vec![leaves[1 - index]]);
        treasury.load(&Chunk { index: index as u32, changes, proof })
    });
    chain.run::<()>(ANN, removal);
    chain.sandbox.upgrade();
    chain.refuses(ANN, addition, "a sheet changes no id");
    chain.import(&chain.plan(&[member("007", OLD, 90), member("bob", BOB, 10)]));
    chain.amend(&[rekey("007", NEW)]);
    assert_is_007(&mut chain, NEW);
}

#[test]
fn an_id_that_is_corrected_in_place_of_a_half_loaded_import_keeps_its_past() {
    let mut chain = paid_and_voted();
    let (treasury, kept) = (chain.treasury, [member("007", OLD, 90), member("bob", BOB, 10)]);
    let abandoned = chain.plan(&[&kept[..], &members(200, 8)].concat());
    chain.call(ANN, treasury.begin_import(&abandoned));
    chain.run_all(treasury.chunks(&abandoned).take(1).map(|chunk| (ANN, chunk)));
    chain.sandbox.upgrade();
    chain.import(&chain.plan(&kept));
    chain.amend(&[rename("007", "7")]);
    assert_is_007(&mut chain, OLD);
}

#[test]
fn a_running_payout_and_its_line_carry_on_or_lapse_with_a_stop() {
    let mut chain = released(&members(10_000, 8)).with_officers(2);
    let treasury = chain.treasury;
    let [first, second] = ["d", "e"].map(|id| treasury.dividend(id, Amount(1 << 80), 10_000));
    let moving = treasury.amend(&[Change::Move { id: "m0000000".into(), address: NEW }]);
    let pending =
        first_approval::<Payment>(&mut chain, ANN, treasury.withdraw("w", NEW, Amount(5)));
    first_approval::<Payment>(&mut chain, ANN, first.clone());
    let computation = chain.send(BOB, first);
    let waiting = [ANN, BOB].map(|officer| chain.send(officer, second.clone()));
    chain.sandbox.block();
    chain.sandbox.upgrade();

    let mut stopped = chain.clone();
    for officer in [ANN, CAT] {
        stopped.sandbox.send(officer, Action::Stop { contract: treasury.fund, computation });
    }
    waiting.into_iter().for_each(|id| _ = stopped.fails(id, "lapsed"));
    assert_eq!(stopped.sandbox.balance(treasury.fund), WEALTH);

    let (mut changed, moving) = (chain.clone(), chain.bound(moving));
    changed.send(ANN, moving.clone());
    changed.done::<Summary>(CAT, moving);
    waiting.into_iter().for_each(|id| _ = changed.fails(id, "the register has changed"));

    assert_eq!(chain.sandbox.wait(waiting[1]).status, Status::Succeeded);
    assert_eq!(chain.view::<Vec<Payment>>(treasury.fund, "dividends", 0u32).len(), 2);
    chain.refuses(CAT, treasury.approve(Part::Fund, pending, 0), "the chain has been upgraded");
}

#[test]
fn an_approval_does_not_pass_a_revocation_that_has_waited_since_the_first_release() {
    for passes_the_second in [false, true] {
        let mut chain = released(&members(20_000, 8)).with_officers(2);
        let treasury = chain.treasury;
        let withdrawal = treasury.withdraw("w", NEW, Amount(5));
        let proposal = first_approval::<Payment>(&mut chain, ANN, withdrawal.clone());
        let grant = treasury.grant("g", Amount(1), 20_000);
        first_approval::<Payment>(&mut chain, ANN, grant.clone());
        chain.send(BOB, grant);
        let revocation = chain.send(ANN, treasury.revoke(Part::Fund, proposal));
        chain.sandbox.block();
        if passes_the_second {
            chain.sandbox.go_on_under(Rules::SECOND);
            chain.sandbox.block();
        }
        chain.sandbox.upgrade();
        let approval = chain.send(BOB, chain.bound(withdrawal));
        chain.sandbox.block();
        assert_eq!(chain.sandbox.wait(revocation).status, Status::Succeeded);
        assert_eq!(chain.sandbox.wait(approval).status, Status::Succeeded);
        assert_eq!(chain.sandbox.balance(NEW), WEALTH);
    }
}

#[test]
fn an_old_waiting_dividend_lapses_if_the_released_code_changed_the_register_meanwhile() {
    let all = members(20_000, 8);
    let before = released(&all);
    // The larger amendment is still frozen at the upgrade.
    for removed in [1, 32] {
        let (mut chain, treasury) = (before.clone(), before.treasury);
        let [_, waiting] =
            ["d", "e"].map(|id| chain.send(ANN, treasury.dividend(id, Amount(1 << 80), 20_000)));
        let changes: Vec<_> =
            all[..removed].iter().map(|it| Change::Remove { id: it.id.clone() }).collect();
        chain.send(ANN, treasury.amend(&changes));
        chain.sandbox.block();
        chain.sandbox.upgrade();
        chain.fails(waiting, "may have changed the register");
    }
}

#[test]
fn an_old_first_dividend_that_waits_behind_a_grant_does_not_pay_a_changed_register() {
    let all = members(20_000, 8);
    let mut chain = released(&all);
    let treasury = chain.treasury;
    chain.send(ANN, treasury.grant("g", Amount(1), 20_000));
    let waiting = chain.send(ANN, treasury.dividend("d", Amount(1 << 80), 20_000));
    chain.sandbox.block();
    chain.amend(&[Change::Remove { id: all[0].id.clone() }]);
    chain.sandbox.upgrade();
    chain.fails(waiting, "may have changed the register");
}

#[test]
fn an_old_waiting_first_approval_does_not_pay_alone_once_the_threshold_has_fallen() {
    let mut chain = released(&members(20_000, 8)).with_officers(2);
    let treasury = chain.treasury;
    let grant = treasury.grant("g", Amount(1), 20_000);
    first_approval::<Payment>(&mut chain, ANN, grant.clone());
    chain.send(BOB, grant);
    let waiting = chain.send(ANN, treasury.withdraw("w", NEW, Amount(5)));
    chain.sandbox.block();
    let alone = treasury.set_officers(&Officers { addresses: vec![ANN, BOB], threshold: 1 });
    first_approval::<Summary>(&mut chain, ANN, alone.clone());
    chain.done::<Summary>(BOB, alone);
    chain.sandbox.upgrade();
    chain.fails(waiting, "may have changed the register or the officers");
    chain.done::<Payment>(ANN, treasury.withdraw("w", NEW, Amount(5)));
}

#[test]
fn an_old_abandoned_move_does_not_undo_a_later_one_and_another_members_lapses_too() {
    let mut chain = paid_and_voted().with_officers(2);
    let treasury = chain.treasury;
    let moving = |id: &str, address| treasury.amend(&[Change::Move { id: id.into(), address }]);
    let abandoned = first_approval::<Summary>(&mut chain, ANN, moving("007", NEWER));
    first_approval::<Summary>(&mut chain, ANN, moving("007", NEW));
    chain.done::<Summary>(BOB, moving("007", NEW));
    let pending = first_approval::<Summary>(&mut chain, ANN, moving("bob", CAT));
    chain.sandbox.upgrade();
    for proposal in [abandoned, pending] {
        let approval = chain.bound(treasury.approve(Part::Register, proposal, 0));
        chain.refuses(CAT, approval, "the chain has been upgraded");
    }
}

#[test]
fn old_waiting_approvals_that_needed_three_do_not_pay_once_two_are_enough() {
    let mut chain = released(&members(20_000, 8)).with_officers(3);
    let treasury = chain.treasury;
    let two = Officers { addresses: vec![ANN, BOB, STRANGER], threshold: 2 };
    let mut by = |officers: &[Address], call: Call| {
        Vec::from_iter(officers.iter().map(|&officer| chain.send(officer, call.clone())))
    };
    by(&[ANN, BOB, CAT], treasury.dividend("d", Amount(1 << 80), 20_000));
    let waiting = by(&[ANN, BOB], treasury.withdraw("w", NEW, Amount(5)));
    by(&[ANN, BOB, CAT], treasury.set_officers(&two));
    chain.sandbox.block();
    chain.sandbox.upgrade();
    waiting.into_iter().for_each(|id| _ = chain.fails(id, "or the officers"));
}

#[test]
fn an_old_approval_does_not_open_a_ballot_on_a_register_that_has_changed() {
    let mut chain = paid_and_voted().with_officers(2);
    let (treasury, opening) = (chain.treasury, chain.treasury.open_ballot("c", &yes_or_no(None)));
    let proposal = first_approval::<Ballot>(&mut chain, ANN, opening.clone());
    let whale = treasury.amend(&[Change::Add(member("whale", NEW, 900))]);
    chain.run_all([BOB, CAT].map(|officer| (officer, whale.clone())));
    chain.sandbox.upgrade();
    let approval = chain.bound(treasury.approve(Part::Ballots, proposal, 0));
    chain.refuses(BOB, approval, "the chain has been upgraded");
    let opening = chain.bound(opening);
    first_approval::<Ballot>(&mut chain, BOB, opening);
}

/// A board of two under each earlier release, with an approval for each contract.
fn boards() -> impl Iterator<Item = (Chain, Part, Call)> {
    [Rules::FIRST, Rules::SECOND, Rules::THIRD].into_iter().flat_map(|rules| {
        let mut chain = paid_and_voted().with_officers(2);
        chain.sandbox.go_on_under(rules);
        chain.sandbox.block();
        let treasury = chain.treasury;
        [
            (Part::Register, treasury.set_officers(&Officers::sole(BOB))),
            (Part::Fund, treasury.withdraw("w", NEW, Amount(5))),
            (Part::Fund, treasury.dividend("e", Amount(100), 2)),
            (Part::Ballots, treasury.close_ballot("b")),
        ]
        .map(|(part, call)| (chain.clone(), part, call))
    })
}

/// An approval as the commands of the release that runs send it.
fn as_sent(chain: &Chain, call: &Call) -> Call {
    if chain.sandbox.rules() == Rules::FIRST { call.clone() } else { chain.bound(call.clone()) }
}

#[test]
fn every_pending_approval_lapses_with_the_move_and_the_officers_can_give_it_again() {
    for (mut chain, part, call) in boards() {
        let of_its_release = as_sent(&chain, &call);
        let proposal = first_approval::<()>(&mut chain, ANN, of_its_release);
        chain.sandbox.upgrade();
        let listed = chain.sandbox.view(call.contract, "proposals", &[0]);
        assert_eq!(listed.unwrap(), encode(&0u32));
        let refusal = chain.call(BOB, chain.treasury.approve(part, proposal, 2));
        let why = refusal.failure().unwrap().to_string();
        assert!(why.contains("has been upgraded") || why.contains("no such proposal"), "{why}");
        first_approval::<()>(&mut chain, BOB, call.clone());
        assert_eq!(chain.call(ANN, call).call().unwrap().output[0], 1, "it should be `Done`");
    }
}

#[test]
fn no_approval_that_was_signed_before_the_move_counts_if_it_arrives_after_it() {
    for (mut chain, part, call) in boards() {
        let copies = [chain.bound(call.clone()), call.clone()];
        let of_its_release = as_sent(&chain, &call);
        let proposal = first_approval::<()>(&mut chain, ANN, of_its_release);
        chain.run::<()>(ANN, chain.treasury.revoke(part, proposal));
        chain.sandbox.upgrade();
        for (officer, copy) in [ANN, BOB].into_iter().flat_map(|it| copies.clone().map(|c| (it, c)))
        {
            let late = chain.send_as_it_is(officer, copy);
            chain.fails(late, "does not name a basis of this release");
        }
        first_approval::<()>(&mut chain, ANN, call);
    }
}

#[test]
fn a_dividend_that_the_first_release_cancelled_is_not_paid_because_the_second_added_an_approval() {
    let mut chain = released(&members(10_000, 8)).with_officers(3);
    let treasury = chain.treasury;
    let [doubtful, busy] = ["d", "e"].map(|id| treasury.dividend(id, Amount(1 << 80), 10_000));
    for officer in [ANN, BOB] {
        chain.run::<Decision<()>>(officer, doubtful.clone());
    }
    // Sent by hand, so that no later release can find it by its nonce.
    let cancelled = chain.send(CAT, doubtful.clone());
    chain.sandbox.block();
    let nonce = chain.sandbox.receipt(cancelled).unwrap().nonce;
    chain.sandbox.send(CAT, Action::Cancel { nonce });
    chain.fails(cancelled, "cancelled");
    chain.sandbox.go_on_under(Rules::SECOND);
    chain.run::<Decision<()>>(ANN, chain.bound(doubtful.clone()));
    chain.sandbox.go_on_under(Rules::THIRD);
    for officer in [ANN, BOB, CAT] {
        chain.send(officer, chain.bound(busy.clone()));
    }
    let waiting = chain.send(CAT, chain.bound(doubtful.clone()));
    chain.sandbox.block();
    chain.sandbox.upgrade();
    let decision: Decision<Payment> = output(&chain.sandbox.wait(waiting));
    assert!(matches!(decision, Decision::Pending { approvals: 1, .. }), "{decision:?}");
    assert!(matches!(chain.run(BOB, doubtful), Decision::<Payment>::Pending { approvals: 1, .. }));
}

#[test]
fn an_approval_that_the_second_releases_last_block_held_is_not_taken_for_a_late_one() {
    let mut chain = released(&members(10_000, 8)).with_officers(2);
    chain.sandbox.go_on_under(Rules::SECOND);
    chain.sandbox.block();
    let calls =
        ["d", "e"].map(|id| chain.bound(chain.treasury.dividend(id, Amount(1 << 80), 10_000)));
    let [_, waiting] =
        calls.map(|call| [ANN, BOB].map(|officer| chain.send(officer, call.clone())));
    chain.sandbox.block();
    chain.sandbox.upgrade();
    assert_eq!(waiting.map(|id| chain.sandbox.wait(id).failure().cloned()), [None, None]);
}

#[test]
fn a_restored_address_does_not_vote_for_an_old_leaver_who_left_with_another() {
    let mut chain = paid_and_voted();
    chain.import_as_released(&[member("007", NEW, 90), member("bob", BOB, 10)]);
    chain.amend(&[Change::Remove { id: "007".into() }]);
    chain.sandbox.go_on_under(marrowgate_types::Rules::FIFTH);
    chain.amend(&[Change::Restore { address: OLD }]);
    chain.sandbox.upgrade();
    chain.sandbox.block();
    assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
    chain.refuses(OLD, chain.treasury.vote("b", 1), "it is unknown for whom");
}

#[test]
fn no_new_id_may_look_like_an_old_one_however_many_those_are() {
    let mut chain = released(&members(1, 8));
    let treasury = chain.treasury;
    let withdraw = |id: &str| treasury.withdraw(id, NEW, Amount(1));
    let ids = (0..300).map(|number| format!("{number:Ж>30} ")).chain(["А-Q¹ ".into()]);
    chain.run_all(ids.map(|id| (ANN, withdraw(&id))));
    chain.sandbox.upgrade();
    for twin in ["a-Q1", "A-q1"] {
        let id = chain.send(ANN, withdraw(twin));
        assert!(chain.fails(id, "looks like").call().unwrap().used < Units(250));
    }
    chain.refuses(ANN, withdraw("а-Q1"), "the id ");
    chain.done::<Payment>(ANN, withdraw("Q2"));
}

#[test]
fn ids_that_the_second_release_took_are_told_from_their_twins_by_the_present_rule() {
    let mut chain = released(&members(1, 8));
    chain.sandbox.go_on_under(Rules::SECOND);
    let treasury = chain.treasury;
    let both =
        |id| [treasury.withdraw(id, NEW, Amount(1)), treasury.open_ballot(id, &yes_or_no(None))];
    chain.run_all(both("Kasım 27").map(|call| (ANN, call)));
    chain.sandbox.upgrade();
    both("KASIM27").into_iter().for_each(|call| chain.refuses(ANN, call, "looks like"));
}

#[test]
fn so_are_those_in_other_quotation_marks_compatible_forms_or_alphabets() {
    let twins = [("Fest „Mai“", "Fest «Mai»"), ("1ᵉʳ", "1er"), ("ZOЁ", "ZOË"), ("ｶﾞｽ", "ガス")];
    let mut chain = released(&members(1, 8));
    let treasury = chain.treasury;
    let both =
        |id| [treasury.withdraw(id, NEW, Amount(1)), treasury.open_ballot(id, &yes_or_no(None))];
    chain.run_all(twins.iter().flat_map(|(id, _)| both(id)).map(|call| (ANN, call)));
    chain.sandbox.upgrade();
    for (twin, [payment, ballot]) in twins.map(|(_, twin)| (twin, both(twin))) {
        chain.refuses(
            ANN,
            payment,
            if twin.is_ascii() { "looks like" } else { "the id of a new payment" },
        );
        chain.refuses(ANN, ballot, "looks like");
    }
}

/// Sends an officer's first attempt at the payment `id`, as the first release's commands did.
fn attempt(chain: &mut Chain, officer: Address, id: &str, call: &Call) -> TxId {
    let Hash(digest) = Hash::of(&encode(&(chain.treasury.fund, id)));
    let nonce = start_of_word(u64::from_le_bytes(digest.as_chunks().0[0]));
    let plain = chain.sandbox.transaction(officer, Action::Call(call.clone()));
    let body = Body { nonce, ..plain.body().clone() };
    let id = chain.sandbox.submit(Transaction::new(body, Signature::ZERO).unwrap());
    chain.sandbox.block();
    id
}

#[test]
fn the_approvals_of_whatever_the_first_release_may_have_cancelled_lapse() {
    let mut chain = released(&members(10_000, 8)).with_officers(2);
    let treasury = chain.treasury;
    let dividend = |id| treasury.dividend(id, Amount(1 << 80), 10_000);
    let withdrawal = treasury.withdraw("w", NEW, Amount(5));
    let cancel = |chain: &mut Chain, id| {
        let nonce = chain.sandbox.receipt(id).unwrap().nonce;
        chain.sandbox.send(BOB, Action::Cancel { nonce });
        chain.fails(id, "cancelled");
    };
    for id in ["cancelled", "half-by-hand", "pending", "running", "waiting"] {
        attempt(&mut chain, ANN, id, &dividend(id));
    }
    attempt(&mut chain, ANN, "w", &withdrawal);
    first_approval::<Payment>(&mut chain, ANN, dividend("by-hand"));
    for id in ["by-hand", "half-by-hand"] {
        let by_hand = chain.send(BOB, dividend(id));
        chain.sandbox.block();
        cancel(&mut chain, by_hand);
    }
    let running = attempt(&mut chain, BOB, "cancelled", &dividend("cancelled"));
    let waiting = attempt(&mut chain, BOB, "w", &withdrawal);
    [waiting, running].into_iter().for_each(|id| cancel(&mut chain, id));

    // A call that is frozen across the move lands a storage that the move has not seen.
    let mut busy = chain.clone();
    let open = ["running", "waiting"].map(|id| attempt(&mut busy, BOB, id, &dividend(id)));
    for (mut chain, open) in [(chain, &[][..]), (busy, &open)] {
        chain.sandbox.upgrade();
        for (&id, pays) in open.iter().zip([true, false]) {
            let decision: Decision<Payment> = output(&chain.sandbox.wait(id));
            assert_eq!(matches!(decision, Decision::Done(_)), pays);
        }
        let dividends = ["cancelled", "by-hand", "half-by-hand", "pending"].map(dividend);
        for call in dividends.into_iter().chain([withdrawal.clone()]) {
            let call = chain.bound(call);
            first_approval::<Payment>(&mut chain, CAT, call);
        }
    }
}

#[test]
fn an_old_treasury_runs_the_modules_that_a_new_one_does() {
    let (mut old, new) = (released(&members(1, 8)), Chain::deployed());
    old.sandbox.upgrade();
    old.sandbox.block();
    let modules = |Chain { sandbox, treasury: Treasury { fund, register, ballots } }: Chain| {
        [fund, register, ballots].map(|it| sandbox.state().contract(it).unwrap().unwrap().code_hash)
    };
    assert_eq!(
        modules(old),
        modules(new),
        "Old treasuries lack a change to the contracts. Run contracts/build."
    );
}

/// This is why a member whose address the first release's imports changed may have no claim on older rows.
#[test]
fn the_first_release_recorded_a_reused_id_as_it_did_a_change_of_address() {
    let (mut moved, bob) = (paid_and_voted(), member("bob", BOB, 10));
    let mut reused = moved.clone();
    moved.import_as_released(&[member("007", NEW, 90), bob]);
    reused.amend(&[Change::Remove { id: "007".into() }]);
    // Its client retired the address that an id had left, whenever that id came back.
    reused.amend(&[Change::Add(member("007", NEW, 90)), Change::Retire { address: OLD }]);
    let [moved, reused] = [moved, reused].map(|chain| chain.register());
    assert_eq!((moved.members, moved.former), (reused.members, reused.former));
}

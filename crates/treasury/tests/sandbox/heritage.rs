//! Whose the rows of the first release's dividends and ballots are, whichever rules came between.

use marrowgate_treasury::{Ballot, Cause, Change, Former, Member, Payment, Standing, Who};
use marrowgate_types::{Address, Amount, Call, Rules, Units};

use crate::chain::*;
use crate::upgrade::{assert_is_007, correction, paid_and_voted};

/// The chain upgraded at once, and by way of the second release.
fn upgraded(chain: &Chain) -> [Chain; 2] {
    [Rules::FIRST, Rules::SECOND].map(|between| {
        let mut chain = chain.clone();
        chain.sandbox.go_on_under(between);
        chain.sandbox.block();
        chain.sandbox.upgrade();
        chain.sandbox.block();
        chain
    })
}

fn remove(id: &str) -> Change {
    Change::Remove { id: id.into() }
}

fn moving(id: &str, address: Address) -> Change {
    Change::Move { id: id.into(), address }
}

fn import(chain: &mut Chain, others: &[Member]) {
    chain.import(&chain.plan(&[others, &[member("bob", BOB, 10)]].concat()));
}

#[track_caller]
fn assert_has_no_past(chain: &mut Chain, key: Address) {
    assert_eq!(chain.statement(Who::Address(key)), []);
    chain.refuses(key, chain.treasury.vote("b", 1), "nobody who was a member");
}

#[test]
fn a_corrected_id_keeps_its_past_whatever_the_first_release_did_next() {
    let again = vec![remove("7"), Change::Add(member("seven", OLD, 90))];
    let moves = vec![moving("7", NEWER)];
    for (next, key) in [(vec![remove("7")], OLD), (again, OLD), (moves, NEWER)] {
        let mut chain = paid_and_voted();
        chain.amend(&correction(OLD));
        chain.amend(&next);
        upgraded(&chain).iter_mut().for_each(|chain| assert_is_007(chain, key));
    }
}

#[test]
fn a_newcomer_who_was_passed_an_address_has_nothing_of_the_member_who_then_left() {
    let mut chain = paid_and_voted();
    chain.amend(&[remove("007"), Change::Add(member("007", NEW, 90))]);
    chain.amend(&[Change::Add(member("dan", OLD, 1)), remove("007")]);
    for mut chain in upgraded(&chain) {
        assert_has_no_past(&mut chain, OLD);
        chain.amend(&[moving("dan", NEWER)]);
        assert_has_no_past(&mut chain, NEWER);
    }
}

#[test]
fn an_id_that_may_have_been_reused_has_no_claim_until_the_officers_move_it_from_the_old_address() {
    let mut chain = paid_and_voted();
    import(&mut chain, &[]);
    let halves = [Change::Add(member("007", NEW, 1)), Change::Retire { address: OLD }];
    let rest = half_load(&mut chain, halves.map(|change| vec![change]));
    chain.run::<()>(ANN, rest);
    for mut chain in upgraded(&chain) {
        assert_has_no_past(&mut chain, NEW);
        assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
        chain.amend(&[moving("007", NEWER)]);
        assert_has_no_past(&mut chain, NEWER);
        for (from, address) in [(NEWER, OLD), (OLD, NEWER)] {
            chain.amend(&[Change::MoveBack { id: "007".into(), from, address }]);
        }
        assert_is_007(&mut chain, NEWER);
    }
}

#[test]
fn a_newcomer_with_a_corrected_members_old_id_has_no_past_when_the_second_release_has_moved_them() {
    let mut chain = paid_and_voted();
    chain.amend(&correction(OLD));
    chain.amend(&[moving("7", NEW), Change::Add(member("007", STRANGER, 1))]);
    chain.sandbox.go_on_under(Rules::SECOND);
    chain.amend(&[moving("007", NEWER)]);
    chain.sandbox.upgrade();
    assert_has_no_past(&mut chain, NEWER);
}

fn after(changes: &[Change]) -> Chain {
    let mut chain = paid_and_voted();
    chain.amend(changes);
    chain
}

/// Member 007 ends as 7 at [`NEWER`], by way of [`NEW`]. They are corrected first, or in between.
fn moved_twice_and_corrected() -> [Vec<Change>; 2] {
    let ([at_old, at_new], last) = ([OLD, NEW].map(correction), [moving("7", NEWER)]);
    [
        [&at_old[..], &[moving("7", NEW)], &last].concat(),
        [&[moving("007", NEW)][..], &at_new, &last].concat(),
    ]
}

#[test]
fn officers_give_a_moved_and_corrected_member_their_past_by_a_move_to_the_old_address_and_back() {
    for mut chain in moved_twice_and_corrected().iter().flat_map(|it| upgraded(&after(it))) {
        assert_has_no_past(&mut chain, NEWER);
        for (from, address) in [(NEWER, OLD), (OLD, NEWER)] {
            chain.amend(&[Change::MoveBack { id: "7".into(), from, address }]);
        }
        assert!(chain.clone().run_all([(NEWER, chain.treasury.vote("b", 0))]) <= 140);
        let theft = Change::MoveBack { id: "bob".into(), from: BOB, address: OLD };
        chain.refuses(ANN, chain.treasury.amend(&[theft]), "a retired address of member 7");
        assert_is_007(&mut chain, NEWER);
    }
}

/// This is why no rule can give each row of that release to its member, and none to a stranger.
#[test]
fn the_first_release_left_one_record_of_stories_in_which_a_row_is_two_different_members() {
    let add = |id, address| Change::Add(member(id, address, 90));
    let [corrected_first, corrected_between] = moved_twice_and_corrected();
    let newcomer = vec![remove("007"), add("7", NEW), moving("7", OLD), moving("7", NEWER)];
    // Two members are moved, corrected and moved, and nothing shows which became which.
    let crossed = |first, second| {
        let steps = [moving("007", first), remove("007"), add("dan", CAT), moving("dan", second)];
        let rest = [remove("dan"), add("7", NEW), moving("7", NEWER), add("8", STRANGER)];
        [&steps[..], &rest, &[moving("8", ANN)]].concat()
    };
    let only_moved = vec![moving("007", CAT), add("7", NEW), moving("7", NEWER)];
    for pair in [
        [corrected_first, newcomer],
        [crossed(NEW, STRANGER), crossed(STRANGER, NEW)],
        [[&corrected_between[..], &[add("007", CAT)]].concat(), only_moved],
    ] {
        let [one, other] = pair.map(|changes| after(&changes).register());
        assert_eq!((one.members, one.former), (other.members, other.former));
    }
}

#[test]
fn an_address_that_the_only_import_since_changed_is_the_same_members() {
    let mut chain = paid_and_voted();
    import(&mut chain, &[member("007", NEW, 90)]);
    upgraded(&chain).iter_mut().for_each(|chain| assert_is_007(chain, NEW));
}

#[test]
fn ids_that_the_first_release_shifted_do_not_vote_for_one_another() {
    let mut chain = paid_and_voted();
    let shifted = [member("0", OLD, 90), member("007", BOB, 10)].map(Change::Add);
    let rest = half_load(&mut chain, [vec![remove("007"), remove("bob")], shifted.into()]);
    chain.run::<()>(ANN, rest);
    for chain in upgraded(&chain) {
        assert_eq!(chain.statement(Who::Address(BOB)), []);
    }
}

#[test]
fn an_import_that_was_half_loaded_corrects_an_id_and_gives_no_older_leavers_past_away() {
    let mut chain = paid_and_voted();
    chain.amend(&[remove("bob")]);
    let additions = [member("7", OLD, 90), member("bob", NEW, 1)].map(Change::Add);
    let rest = half_load(&mut chain, [vec![remove("007")], additions.into()]);
    for mut chain in upgraded(&chain) {
        chain.run::<()>(ANN, rest.clone());
        assert_has_no_past(&mut chain, NEW);
        assert_is_007(&mut chain, OLD);
    }
}

#[test]
fn a_waiting_vote_whose_key_the_first_release_retired_counts_but_replaces_none() {
    let voters = [member("007", OLD, 90), member("bob", BOB, 10)];
    let mut chain = released(&[&voters[..], &members(30_000, 8)].concat());
    let treasury = chain.treasury;
    for id in ["a", "b"] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(None)));
    }
    chain.done::<Ballot>(ANN, treasury.close_ballot("a"));
    chain.run::<()>(BOB, treasury.vote("b", 0));
    chain.send(ANN, treasury.tally("a", 30_002));
    let [first, second, replacing] = [(OLD, 0), (OLD, 1), (BOB, 1)].map(|(key, choice)| {
        chain.send(key, Call { max_units: Units(150), ..treasury.vote("b", choice) })
    });
    chain.amend(&[moving("007", NEW), moving("bob", NEWER)]);
    chain.sandbox.upgrade();
    let late = chain.send(OLD, treasury.vote("b", 0));
    for id in [first, second] {
        assert_eq!(chain.sandbox.wait(id).failure(), None);
    }
    [replacing, late].into_iter().for_each(|id| _ = chain.fails(id, "this key was retired"));
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    let tally: marrowgate_treasury::Tally = chain.run(ANN, treasury.tally("b", 30_002));
    assert_eq!(tally.shares, [10, 90]);
}

#[test]
fn every_vote_fits_the_units_that_the_first_release_prepaid() {
    let long = |letter: &str| letter.repeat(32);
    let correct = |from, to, at| vec![remove(&long(from)), Change::Add(member(&long(to), at, 1))];
    let moves = |id| vec![moving(&long(id), NEW), moving(&long(id), NEWER)];
    for (steps, key) in [
        (vec![correct("а", "б", OLD)], OLD),
        (vec![correct("а", "б", OLD), correct("б", "в", OLD), correct("в", "г", OLD)], OLD),
        (vec![correct("а", "б", OLD), vec![remove(&long("б"))]], OLD),
        (vec![correct("а", "б", OLD), moves("б")[1..].into()], NEWER),
        (vec![moves("а"), correct("а", "б", NEWER)], NEWER),
        (vec![correct("а", "б", OLD), moves("б")[1..].into(), vec![remove(&long("б"))]], NEWER),
    ] {
        for done_before in 0..=steps.len() {
            let mut chain = released(&[member(&long("а"), OLD, 1)]);
            let (treasury, ballot) = (chain.treasury, long("я"));
            chain.done::<Ballot>(ANN, treasury.open_ballot(&ballot, &yes_or_no(Some(u64::MAX))));
            steps[..done_before].iter().for_each(|changes| chain.amend(changes));
            chain.sandbox.upgrade();
            steps[done_before..].iter().for_each(|changes| chain.amend(changes));
            let used = chain.run_all([0, 1].map(|choice| (key, treasury.vote(&ballot, choice))));
            // A vote that has waited reads a little more.
            assert!(used <= 140, "{used} units after {steps:?}");
        }
    }
}

#[test]
fn the_chunks_of_the_first_releases_clients_fit_the_units_that_they_prepay() {
    // Checking UTF-8 costs most where the widths of the characters alternate.
    let id = |mark: u8, n: u8| format!("{mark}{n}{}", "aø".repeat(20));
    let rows = |mark, turn: u8| {
        (0..5).map(move |n| member(&id(mark, n), Address([1 + (n + turn) % 5; 32]), 1))
    };
    let mut chain = released(&Vec::from_iter(rows(0, 0)));
    chain.sandbox.upgrade();
    // They correct the ids twice, and then pass the addresses round.
    for (old, new, turn) in [(0, 1, 0), (1, 2, 0), (2, 2, 1)] {
        let halves = [
            (0..5).map(|n| remove(&id(old, n))).collect(),
            rows(new, turn).map(Change::Add).collect(),
        ];
        let rest = half_load(&mut chain, halves);
        chain.run_all([(ANN, Call { max_units: Units(400), ..rest })]);
    }
}

#[test]
fn ids_can_shift_any_number_of_times_at_the_same_cost() {
    let sheet = |shift: u64| {
        let keys = (0..).zip([ANN, BOB, CAT]);
        Vec::from_iter(keys.map(|(n, key)| member(&format!("{:064}", n + shift), key, n + 1)))
    };
    let mut chain = Chain::with(&sheet(0));
    let treasury = chain.treasury;
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    for shift in 1..=150 {
        chain.import(&chain.plan(&sheet(shift)));
        if shift % 50 == 0 {
            chain.done::<Payment>(ANN, treasury.dividend(&shift.to_string(), Amount(6), 3));
        }
    }
    assert_eq!(chain.statement(Who::Address(BOB)), ["50", "100", "150"].map(|id| (id.into(), 2)));
    assert!(chain.run_all([(BOB, treasury.vote("b", 0))]) <= 140);
}

#[test]
fn the_first_releases_clients_see_the_address_that_a_returned_id_left_with_as_retired() {
    let mut chain = Chain::with(&[member("7", OLD, 1), member("bob", BOB, 10)]);
    import(&mut chain, &[]);
    import(&mut chain, &[member("7", NEW, 1)]);
    half_load(&mut chain, [Vec::new(), Vec::new()]);
    let former: Vec<Former> = chain.pages(chain.treasury.register, "former", ());
    assert_eq!(former, [Former { address: OLD, id: "7".into(), cause: Cause::Replaced }]);
}

#[test]
fn the_first_releases_commands_can_plan_no_new_import() {
    let chain = Chain::with(&[member("bob", BOB, 10)]);
    let refusal = chain.sandbox.view(chain.treasury.register, "former", &[0, 0]).unwrap_err();
    assert!(refusal.to_string().contains("use the present ones"), "{refusal}");
}

#[test]
fn a_move_that_an_import_has_followed_gives_no_vote_until_the_officers_confirm_it() {
    let then_import = |changes: &[Change], last| {
        let mut chain = after(changes);
        let rest = half_load(&mut chain, [Vec::new(), vec![Change::Add(last)]]);
        chain.run::<()>(ANN, rest);
        upgraded(&chain)
    };
    let [_, moved_and_corrected] = moved_twice_and_corrected();
    for mut chain in then_import(&moved_and_corrected, member("007", CAT, 1)) {
        chain.refuses(CAT, chain.treasury.vote("b", 1), "kept no proof");
    }
    for mut chain in then_import(&[moving("007", NEW)], member("dan", CAT, 1)) {
        chain.refuses(NEW, chain.treasury.vote("b", 1), "to the old address and back");
        chain.refuses(CAT, chain.treasury.vote("b", 1), "nobody who was a member");
        for who in [Who::Id("007".into()), Who::Address(NEW)] {
            let counted = Standing { member: member("007", OLD, 90), choice: Some(0) };
            let shown: Option<_> = chain.view(chain.treasury.ballots, "standing", ("b", who));
            assert_eq!(shown, Some(counted));
        }
        for (from, address) in [(NEW, OLD), (OLD, NEW)] {
            chain.amend(&[Change::MoveBack { id: "007".into(), from, address }]);
        }
        assert_is_007(&mut chain, NEW);
    }
}

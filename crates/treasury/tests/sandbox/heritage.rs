//! Whose the rows of the first release's dividends and ballots are, whichever rules came between.

use marrowgate_treasury::{Ballot, Change, Identity, Member, Payment, Summary, Tally, Who};
use marrowgate_types::{Address, Amount, Call, Rules, Units};

use crate::chain::*;
use crate::upgrade::{assert_is_007, assert_is_unknown, correction, link, paid_and_voted};

/// The chain upgraded at once, and by way of each release between.
fn upgraded(chain: &Chain) -> [Chain; 3] {
    [Rules::FIRST, Rules::SECOND, Rules::THIRD].map(|between| {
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
    chain.import_as_released(&[others, &[member("bob", BOB, 10)]].concat());
}

/// The member `id` at `key` is 007, which nothing shows until the officers say so.
#[track_caller]
fn assert_needs_a_link(chain: &mut Chain, id: &str, key: Address) {
    assert_is_unknown(chain, key);
    chain.amend(&[link(id)]);
    assert_is_007(chain, key);
}

#[test]
fn whatever_the_first_release_changed_of_a_member_leaves_their_past_unknown_until_it_is_linked() {
    let readdressed = vec![remove("007"), Change::Add(member("007", NEW, 90))];
    let [first, between] = moved_twice_and_corrected();
    for (changes, id, key) in [
        (correction(OLD).into(), "7", OLD),
        (vec![moving("007", NEW)], "007", NEW),
        (readdressed, "007", NEW),
        (first, "7", NEWER),
        (between, "7", NEWER),
    ] {
        for mut chain in upgraded(&after(&changes)) {
            assert_needs_a_link(&mut chain, id, key);
        }
    }
}

#[test]
fn a_link_has_the_last_word_follows_its_member_and_can_be_corrected() {
    let mut chain = after(&[moving("007", NEW), Change::Add(member("dan", CAT, 1))]);
    chain.sandbox.upgrade();
    let treasury = chain.treasury;
    let of = |id: Option<&str>, old_id: &str, old_address| {
        let change = Change::Link { id: id.map(Into::into), old_id: old_id.into(), old_address };
        treasury.amend(&[change])
    };
    let mut overruled = chain.clone();
    overruled.done::<Summary>(ANN, of(Some("dan"), "bob", BOB));
    assert_is_unknown(&mut overruled, BOB);
    assert_eq!(overruled.statement(Who::Address(CAT)), [("d".into(), 10)]);
    chain.refuses(ANN, of(Some("dan"), "007", STRANGER), "no member has ever had");
    chain.refuses(ANN, of(None, "007", OLD), "no member is linked");
    chain.amend(&[link("dan")]);
    chain.done::<Summary>(ANN, of(None, "007", OLD));
    assert_is_unknown(&mut chain, CAT);
    chain.amend(&[link("dan"), link("007")]);
    assert_is_unknown(&mut chain, CAT);
    chain.amend(&[rename("007", "7"), moving("7", NEWER)]);
    assert_is_007(&mut chain, NEWER);
}

#[test]
fn an_address_that_the_first_release_retired_shows_its_own_rows_and_names_no_present_member() {
    for chain in upgraded(&after(&[moving("007", NEW)])) {
        assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
        let found: Option<Identity> =
            chain.view(chain.treasury.register, "identity", Who::Address(OLD));
        assert!(found.is_some_and(|it| it.is_unknown && it.member.is_none()));
    }
}

#[test]
fn a_newcomer_with_the_id_of_a_member_who_was_moved_and_corrected_is_shown_nothing_of_theirs() {
    let [_, story] = moved_twice_and_corrected();
    for mut chain in upgraded(&after(&[&story[..], &[Change::Add(member("007", CAT, 1))]].concat()))
    {
        assert_is_unknown(&mut chain, CAT);
        assert_needs_a_link(&mut chain, "7", NEWER);
    }
}

#[test]
fn a_newcomer_who_was_passed_an_address_has_nothing_of_the_member_who_then_left() {
    let mut chain = paid_and_voted();
    chain.amend(&[remove("007"), Change::Add(member("007", NEW, 90))]);
    chain.amend(&[Change::Add(member("dan", OLD, 1)), remove("007")]);
    for mut chain in upgraded(&chain) {
        assert_is_unknown(&mut chain, OLD);
        chain.amend(&[moving("dan", NEWER)]);
        assert_is_unknown(&mut chain, NEWER);
    }
}

#[test]
fn an_id_that_may_have_been_reused_has_no_claim_until_the_officers_link_it() {
    let mut chain = paid_and_voted();
    import(&mut chain, &[]);
    let halves = [Change::Add(member("007", NEW, 1)), Change::Retire { address: OLD }];
    let rest = half_load(&mut chain, halves.map(|change| vec![change]));
    chain.run::<()>(ANN, rest);
    for mut chain in upgraded(&chain) {
        assert_is_unknown(&mut chain, NEW);
        assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
        chain.amend(&[moving("007", NEWER)]);
        assert_is_unknown(&mut chain, NEWER);
        for address in [OLD, NEWER] {
            chain.amend(&[correct("007", address)]);
        }
        assert_needs_a_link(&mut chain, "007", NEWER);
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
    assert_is_unknown(&mut chain, NEWER);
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
fn an_import_that_was_half_loaded_corrects_no_id_and_gives_no_older_leavers_past_away() {
    let mut chain = paid_and_voted();
    chain.amend(&[remove("bob")]);
    let additions = [member("7", OLD, 90), member("bob", NEW, 1)].map(Change::Add);
    let rest = half_load(&mut chain, [vec![remove("007")], additions.into()]);
    for mut chain in upgraded(&chain) {
        chain.refuses(ANN, rest.clone(), "a sheet changes no id");
        chain.import(&chain.plan(&[member("007", OLD, 90), member("bob", NEW, 1)]));
        chain.amend(&[rename("007", "7")]);
        assert_eq!(chain.statement(Who::Address(NEW)), []);
        assert_is_007(&mut chain, OLD);
    }
}

#[test]
fn a_waiting_vote_whose_key_the_first_release_retired_is_refused_and_the_new_key_can_vote() {
    let voters = [member("007", OLD, 90), member("bob", BOB, 10)];
    let mut chain = released(&[&voters[..], &members(30_000, 8)].concat());
    let treasury = chain.treasury;
    for id in ["a", "b"] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(None)));
    }
    chain.done::<Ballot>(ANN, treasury.close_ballot("a"));
    chain.run::<()>(BOB, treasury.vote("b", 1));
    chain.send(ANN, treasury.tally("a", 30_002));
    let [retired, changed] = [(OLD, 0), (BOB, 0)].map(|(key, choice)| {
        chain.send(key, Call { max_units: Units(150), ..treasury.vote("b", choice) })
    });
    chain.amend(&[moving("007", NEW)]);
    chain.sandbox.upgrade();
    chain.fails(retired, "it is unknown whether that was before this vote");
    assert_eq!(chain.sandbox.wait(changed).failure(), None);
    chain.amend(&[link("007")]);
    chain.vote(NEW, "b", 1);
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    assert_eq!(chain.run::<Tally>(ANN, treasury.tally("b", 30_002)).shares, [10, 90]);
}

#[test]
fn every_vote_that_waits_at_the_move_fits_the_units_that_the_first_release_prepaid() {
    let long = |letter: &str| letter.repeat(32);
    let correct = |from, to, at| vec![remove(&long(from)), Change::Add(member(&long(to), at, 1))];
    let moves = |id| vec![moving(&long(id), NEW), moving(&long(id), NEWER)];
    let (ballot, crowd) = (long("я"), members(8_000, 8));
    let mut open = released(&[&[member(&long("а"), OLD, 1)], &crowd[..]].concat());
    let treasury = open.treasury;
    open.done::<Ballot>(ANN, treasury.open_ballot(&ballot, &yes_or_no(Some(u64::MAX))));
    open.done::<Ballot>(ANN, treasury.open_ballot("a", &yes_or_no(None)));
    open.done::<Ballot>(ANN, treasury.close_ballot("a"));
    for (steps, key) in [
        (vec![], OLD),
        (vec![correct("а", "б", OLD)], OLD),
        (vec![correct("а", "б", OLD), correct("б", "в", OLD), correct("в", "г", OLD)], OLD),
        (vec![correct("а", "б", OLD), vec![remove(&long("б"))]], OLD),
        (vec![correct("а", "б", OLD), moves("б")[1..].into()], NEWER),
        (vec![moves("а"), correct("а", "б", NEWER)], NEWER),
        (vec![correct("а", "б", OLD), moves("б")[1..].into(), vec![remove(&long("б"))]], NEWER),
    ] {
        for undated in 0..=steps.len() {
            let mut chain = open.clone();
            steps[..undated].iter().for_each(|changes| chain.amend(changes));
            if undated < steps.len() {
                chain.sandbox.go_on_under(Rules::THIRD);
            }
            steps[undated..].iter().for_each(|changes| chain.amend(changes));
            chain.send(ANN, treasury.tally("a", 8_001));
            let votes = [0, 1].map(|choice| {
                chain.send(key, Call { max_units: Units(150), ..treasury.vote(&ballot, choice) })
            });
            chain.sandbox.block();
            assert!(!chain.sandbox.receipt(votes[0]).unwrap().ended());
            chain.sandbox.upgrade();
            // Where the first release made a change, the vote must have the units to say so.
            for failure in votes.map(|id| chain.sandbox.wait(id).failure().cloned()) {
                let is_fine = failure
                    .as_ref()
                    .is_none_or(|it| undated > 0 && it.to_string().contains("it is unknown"));
                assert!(is_fine, "{failure:?} with {undated} undated of {steps:?}");
            }
            if undated == 0 {
                chain.vote(key, &ballot, 0);
            }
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
    chain.sandbox.go_on_under(Rules::THIRD);
    // They correct the ids twice, and then pass the addresses round.
    for (old, new, turn) in [(0, 1, 0), (1, 2, 0), (2, 2, 1)] {
        let halves = [
            (0..5).map(|n| remove(&id(old, n))).collect(),
            rows(new, turn).map(Change::Add).collect(),
        ];
        let rest = half_load(&mut chain, halves);
        let mut upgraded = chain.clone();
        upgraded.sandbox.upgrade();
        let rest = Call { max_units: Units(400), ..rest };
        upgraded.refuses(ANN, rest.clone(), "a sheet changes no id");
        chain.run_all([(ANN, rest)]);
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
        let ids = sheet(shift - 1).into_iter().zip(sheet(shift));
        chain.amend(&Vec::from_iter(ids.map(|(old, new)| rename(&old.id, &new.id))));
        if shift % 50 == 0 {
            chain.done::<Payment>(ANN, treasury.dividend(&shift.to_string(), Amount(6), 3));
        }
    }
    assert_eq!(chain.statement(Who::Address(BOB)), ["50", "100", "150"].map(|id| (id.into(), 2)));
    assert!(chain.run_all([(BOB, treasury.vote("b", 0))]) <= 140);
}

#[test]
fn a_reused_id_does_not_gain_its_earlier_holders_row_by_a_later_swap_of_addresses() {
    let mut chain = after(&[&correction(OLD)[..], &[Change::Add(member("007", NEW, 1))]].concat());
    chain.sandbox.upgrade();
    chain.amend(&[correct("007", OLD), correct("7", NEW)]);
    assert_is_unknown(&mut chain, OLD);
    assert_needs_a_link(&mut chain, "7", NEW);
}

#[test]
fn a_move_back_under_the_second_release_erases_which_release_made_the_first_move() {
    let records = [Rules::FIRST, Rules::SECOND].map(|first_move| {
        let mut chain = paid_and_voted();
        chain.sandbox.go_on_under(first_move);
        chain.amend(&[moving("007", NEW)]);
        chain.sandbox.go_on_under(Rules::SECOND);
        chain.amend(&[Change::MoveBack { id: "007".into(), from: NEW, address: OLD }]);
        chain.sandbox.upgrade();
        chain.sandbox.block();
        let record = chain.register();
        assert_needs_a_link(&mut chain, "007", OLD);
        (record.members, record.former)
    });
    assert_eq!(records[0], records[1]);
}

//! A member stays one member through changes of id and key, and two members never become one.

use marrowgate_ledger::Status;
use marrowgate_treasury::{
    Ballot, Cause, Change, Identity, Member, Payment, RegisterAction, Summary, Tally, Who, units,
};
use marrowgate_types::{Address, Amount, Call, Hash};

use crate::chain::*;
use crate::imports::plan;

const YES: u8 = 0;
const NO: u8 = 1;

/// Member 007 at [`OLD`] has 90 shares and Bob 10. They were paid `d`, and the ballot `b` is open.
fn paid_and_asked() -> Chain {
    let mut chain = Chain::with(&with_bob(&[member("007", OLD, 90)]));
    [OLD, NEW, NEWER].into_iter().for_each(|key| chain.sandbox.fund(key, WEALTH));
    chain.done::<Payment>(ANN, chain.treasury.dividend("d", Amount(100), 2));
    chain.done::<Ballot>(ANN, chain.treasury.open_ballot("b", &yes_or_no(None)));
    chain
}

fn with_bob(others: &[Member]) -> Vec<Member> {
    [others, &[member("bob", BOB, 10)]].concat()
}

fn import(chain: &mut Chain, others: &[Member]) {
    chain.import(&plan(chain, &with_bob(others)));
}

fn move_to(address: Address) -> Change {
    Change::Move { id: "007".into(), address }
}

fn id(id: &str) -> Who {
    Who::Id(id.into())
}

fn identity(chain: &Chain, who: Who) -> Identity {
    chain.view::<Option<Identity>>(chain.treasury.register, "identity", who).unwrap()
}

fn tally(chain: &mut Chain) -> Vec<u128> {
    chain.done::<Ballot>(ANN, chain.treasury.close_ballot("b"));
    chain.run::<Tally>(ANN, chain.treasury.tally("b", 2)).shares
}

#[test]
fn a_retired_key_stays_refused_whatever_becomes_of_its_member() {
    let removal = Change::Remove { id: "007".into() };
    for (later, key) in [(removal, NEW), (rename("007", "7"), NEW), (move_to(NEWER), NEWER)] {
        let mut chain = paid_and_asked();
        chain.amend(&[move_to(NEW)]);
        chain.vote(NEW, "b", YES);
        chain.amend(&[later]);
        chain.refuses(OLD, chain.treasury.vote("b", NO), "this key was retired");
        chain.vote(key, "b", YES);
        assert_eq!(identity(&chain, Who::Address(OLD)).left, Some(Cause::Moved));
        assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
        assert_eq!(tally(&mut chain), [90, 0]);
    }
}

#[test]
fn a_corrected_id_keeps_its_number_its_dividends_and_its_vote() {
    let corrected = member("7", OLD, 91);
    let by_rename = |chain: &mut Chain| {
        chain.amend(&[rename("007", "7")]);
        import(chain, std::slice::from_ref(&corrected));
    };
    let after_a_leave = |chain: &mut Chain| {
        import(chain, &[]);
        chain.amend(&[Change::Readmit {
            number: identity(chain, id("007")).number,
            member: corrected.clone(),
        }]);
    };
    for correct in [&by_rename as &dyn Fn(&mut Chain), &after_a_leave] {
        let mut chain = paid_and_asked();
        let number = identity(&chain, id("007")).number;
        chain.vote(OLD, "b", YES);
        correct(&mut chain);
        chain.done::<Payment>(ANN, chain.treasury.dividend("e", Amount(101), 2));
        chain.amend(&[rekey("7", NEW)]);
        for who in [id("7"), id("007"), Who::Address(NEW)] {
            assert_eq!(identity(&chain, who.clone()).number, number);
            assert_eq!(chain.statement(who), [("d".into(), 90), ("e".into(), 91)]);
        }
        chain.vote(NEW, "b", NO);
        assert_eq!(tally(&mut chain), [0, 90]);
    }
}

#[test]
fn a_reused_id_is_a_new_member_and_the_leaver_keeps_their_past() {
    let mut chain = paid_and_asked();
    let (treasury, leaver) = (chain.treasury, identity(&chain, id("007")).number);
    import(&mut chain, &[]);
    import(&mut chain, &[member("007", NEW, 1)]);
    assert_ne!(identity(&chain, id("007")).number, leaver);
    assert_eq!(chain.statement(id("007")), []);
    assert_eq!(chain.statement(Who::Address(OLD)), [("d".into(), 90)]);
    assert_eq!(identity(&chain, Who::Address(OLD)).left, Some(Cause::Left));
    chain.vote(OLD, "b", YES);
    chain.refuses(NEW, treasury.vote("b", NO), "nobody who was a member");
    assert_eq!(tally(&mut chain), [90, 0]);
}

#[test]
fn a_leaver_comes_back_with_their_id_and_address_though_another_had_that_meanwhile() {
    let mut chain = paid_and_asked();
    chain.amend(&[Change::Remove { id: "007".into() }]);
    chain.amend(&[correct("bob", OLD), correct("bob", BOB)]);
    chain.amend(&[Change::Add(member("007", OLD, 90))]);
    assert_eq!(chain.statement(id("007")), [("d".into(), 90)]);

    // Once they have another id, the old id and address bring nobody back.
    chain.amend(&[rename("007", "7"), correct("7", NEW)]);
    chain.amend(&[Change::Add(member("007", OLD, 1))]);
    assert_eq!((chain.statement(id("007")), chain.statement(id("7")).len()), (vec![], 1));
}

#[test]
fn a_leaver_is_readmitted_once_and_elsewhere_only_if_their_address_was_never_theirs() {
    let mut chain = paid_and_asked();
    let number = identity(&chain, id("007")).number;
    let readmit = |id, address| Change::Readmit { number, member: member(id, address, 90) };
    chain.refuses(ANN, chain.treasury.amend(&[readmit("7", OLD)]), "no leaver");
    import(&mut chain, &[]);
    chain.refuses(ANN, chain.treasury.amend(&[readmit("007", NEW)]), "at their own address");
    chain.amend(&[correct("bob", OLD), readmit("007", NEW), correct("bob", BOB)]);
    chain.refuses(ANN, chain.treasury.amend(&[readmit("7", OLD)]), "no leaver");
    chain.amend(&[Change::Add(member("zed", OLD, 1))]);
    assert_eq!(chain.statement(Who::Address(NEW)), [("d".into(), 90)]);
    assert_eq!(chain.statement(Who::Address(OLD)), []);
}

#[test]
fn members_who_trade_addresses_keep_their_numbers() {
    let mut chain = paid_and_asked();
    chain.amend(&[correct("007", BOB), correct("bob", OLD)]);
    assert_eq!(chain.statement(Who::Address(BOB)), [("d".into(), 90)]);
    chain.vote(BOB, "b", YES);
    chain.vote(OLD, "b", NO);
    assert_eq!(tally(&mut chain), [90, 10]);
}

#[test]
fn an_undone_correction_gives_a_leaver_their_address_back_but_no_vote_that_waited() {
    let both = vec![member("007", OLD, 90), member("ada", NEW, 7)];
    let mut chain = Chain::with(&[both, members(20_000, 8)].concat());
    let treasury = chain.treasury;
    chain.sandbox.fund(NEW, WEALTH);
    for id in ["b", "other"] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(None)));
    }
    chain.done::<Ballot>(ANN, treasury.close_ballot("other"));
    chain.amend(&[Change::Leave { id: "ada".into() }]);
    chain.amend(&[correct("007", NEW)]);
    chain.send(ANN, treasury.tally("other", 20_002));
    let movers = chain.send(NEW, treasury.vote("b", YES));
    chain.sandbox.block();
    chain.amend(&[correct("007", OLD)]);
    assert!(matches!(chain.sandbox.receipt(movers).unwrap().status, Status::Waiting(_)));
    let Identity { id, left, .. } = identity(&chain, Who::Address(NEW));
    assert_eq!((&*id, left), ("ada", Some(Cause::Left)));
    chain.run::<()>(NEW, treasury.vote("b", NO));
    let mut theirs = chain.clone();
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    assert_eq!(chain.run::<Tally>(ANN, treasury.tally("b", 20_002)).shares, [0, 7]);
    theirs.amend(&[correct("007", NEW)]);
    theirs.done::<Ballot>(ANN, treasury.close_ballot("b"));
    assert_eq!(theirs.run::<Tally>(ANN, treasury.tally("b", 20_002)).shares, [90, 0]);
}

#[test]
fn a_waiting_vote_counts_if_its_key_was_the_members_when_a_block_held_it() {
    let others = [vec![member("007", OLD, 90)], members(20_000, 8)].concat();
    let mut chain = Chain::with(&others);
    let treasury = chain.treasury;
    chain.sandbox.fund(OLD, WEALTH);
    for id in ["b", "other"] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(None)));
    }
    chain.done::<Ballot>(ANN, treasury.close_ballot("other"));
    chain.send(ANN, treasury.tally("other", 20_001));
    let in_time = chain.send(OLD, treasury.vote("b", YES));
    chain.sandbox.block();
    chain.amend(&[move_to(NEW)]);
    let too_late = chain.send(OLD, treasury.vote("b", NO));
    chain.sandbox.block();
    assert!(matches!(chain.sandbox.receipt(in_time).unwrap().status, Status::Waiting(_)));
    chain.fails(too_late, "this key was retired");
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    assert_eq!(chain.run::<Tally>(ANN, treasury.tally("b", 20_001)).shares, [90, 0]);
}

#[test]
fn a_vote_counts_unless_the_board_has_denied_its_key_when_the_ballot_closes() {
    let (away, back) = (correct("007", NEW), correct("007", OLD));
    let (takes, gives_up) = (correct("bob", OLD), correct("bob", NEWER));
    let leaves = Change::Leave { id: "007".into() };
    // Bob's row had the key last, and the board then calls it 007's lost key.
    let regained = |then: &[Change]| {
        [&[away.clone(), takes.clone(), gives_up.clone(), lose("007", OLD)], then].concat()
    };
    for (changes, shares) in [
        (vec![away.clone()], 0),
        (vec![rename("007", "7"), correct("7", NEW), Change::Remove { id: "7".into() }], 0),
        (vec![away.clone(), back], 90),
        (vec![away.clone(), lose("007", OLD)], 90),
        (vec![move_to(NEW)], 90),
        (vec![move_to(NEW), correct("007", NEWER)], 90),
        (vec![move_to(NEW), correct("bob", OLD)], 0),
        (vec![move_to(NEW), lose("bob", OLD)], 0),
        (vec![away.clone(), move_to(OLD)], 90),
        (vec![move_to(NEW), takes.clone(), gives_up.clone()], 90),
        (vec![move_to(NEW), takes.clone(), gives_up.clone(), takes.clone()], 0),
        (vec![leaves.clone(), takes.clone()], 0),
        (vec![leaves.clone(), lose("bob", OLD)], 0),
        (vec![leaves.clone(), takes.clone(), gives_up.clone()], 90),
        (vec![leaves, takes.clone(), gives_up.clone(), takes.clone()], 0),
        (vec![away.clone(), takes.clone(), gives_up.clone()], 0),
        (regained(&[]), 90),
        (regained(&[lose("bob", OLD)]), 0),
        (regained(&[lose("bob", OLD), lose("007", OLD)]), 90),
        (regained(std::slice::from_ref(&takes)), 0),
        (regained(&[takes.clone(), gives_up.clone()]), 90),
    ] {
        let mut chain = paid_and_asked();
        chain.vote(OLD, "b", YES);
        changes.iter().for_each(|it| chain.amend(std::slice::from_ref(it)));
        let marks: Option<Vec<u16>> = chain.view(chain.treasury.ballots, "marks", ("b", id("007")));
        assert_eq!(
            (marks.is_some(), tally(&mut chain)),
            (shares > 0, vec![shares, 0]),
            "{changes:?}"
        );
    }
    let mut chain = paid_and_asked();
    chain.vote(OLD, "b", YES);
    chain.done::<Ballot>(ANN, chain.treasury.close_ballot("b"));
    chain.amend(&[away]);
    assert_eq!(chain.run::<Tally>(ANN, chain.treasury.tally("b", 2)).shares, [90, 0]);
}

#[test]
fn the_units_suffice_if_the_key_of_every_voter_is_corrected_and_every_retired_one_comes_back() {
    let members = members(200, 64);
    let mut chain = Chain::with(&members);
    let (treasury, hashed) = (chain.treasury, |it: &Member| Address(Hash::of(&it.address.0).0));
    chain.done::<Ballot>(ANN, treasury.open_ballot("b", &yes_or_no(None)));
    members.iter().for_each(|it| chain.sandbox.fund(it.address, WEALTH));
    chain.run_all(members.iter().map(|it| (it.address, treasury.vote("b", YES))));
    let next = || members.iter().zip(members.iter().cycle().skip(1));
    let all = total_shares(&members);
    for (changes, counted) in [
        (Vec::from_iter(members.iter().map(|it| rekey(&it.id, hashed(it)))), all),
        (Vec::from_iter(next().map(|(one, other)| correct(&one.id, other.address))), 0),
        (Vec::from_iter(next().map(|(one, other)| correct(&other.id, hashed(one)))), all),
    ] {
        chain.clone().amend(&changes[..32]);
        let action: RegisterAction = chain.batch(ANN, changes);
        chain.done::<Summary>(ANN, treasury.propose_to_register(&action));
        let mut chain = chain.clone();
        chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
        let max_units = units::tally(200)
            + units::corrected_votes(chain.view(treasury.ballots, "corrections", "b"));
        let tally = chain.run::<Tally>(ANN, Call { max_units, ..treasury.tally("b", 200) });
        assert_eq!(tally.shares, [counted, 0]);
    }
}

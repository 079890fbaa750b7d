//! Calls that arrive late or wait count as their senders meant them, or not at all.

use marrowgate_treasury::{
    Ballot, Change, Decision, Digest, Officers, Part, Payment, Proposal, ProposalId, Recovery,
    RegisterAction, Summary, Tally,
};
use marrowgate_types::{Address, Amount, Call, Hash};

use crate::approvals::first_approval;
use crate::chain::*;

#[test]
fn no_copy_of_a_revoked_approval_counts_and_a_new_one_does() {
    let mut chain = Chain::with(&members(10, 8)).with_officers(2);
    let treasury = chain.treasury;
    let recovery = Recovery { to: BOB, from_register: Amount::ZERO, from_ballots: Amount::ZERO };
    for (part, call) in [
        (Part::Fund, treasury.withdraw("w", BOB, Amount(5))),
        (Part::Register, treasury.amend(&[Change::Move { id: "m0000000".into(), address: BOB }])),
        (Part::Register, treasury.set_officers(&Officers::sole(BOB))),
        (Part::Register, treasury.recover(recovery)),
        (Part::Ballots, treasury.open_ballot("b", &yes_or_no(None))),
    ] {
        let mut chain = chain.clone();
        let copy = chain.bound(call.clone());
        let proposal = first_approval::<()>(&mut chain, ANN, copy.clone());
        chain.run::<()>(ANN, treasury.revoke(part, proposal));
        chain.refuses(ANN, copy.clone(), "you have revoked");
        let bare = chain.send_as_it_is(ANN, call.clone());
        chain.fails(bare, "does not name a basis");
        // Another officer's approval from before the revocation stands.
        first_approval::<()>(&mut chain, BOB, copy);
        let again = chain.call(ANN, chain.bound(call));
        assert_eq!(again.call().unwrap().output[0], 1, "it should be `Done`");
    }
    let (first, other) =
        (treasury.withdraw("w", BOB, Amount(5)), treasury.withdraw("v", BOB, Amount(5)));
    let other = chain.bound(other);
    let proposal = first_approval::<()>(&mut chain, ANN, first);
    chain.run::<()>(ANN, treasury.revoke(Part::Fund, proposal));
    first_approval::<()>(&mut chain, ANN, other);
}

const KEYS: [Address; 2] = [ANN, BOB];

/// Ann has 1 share and Bob 1,000, with which he has voted no in `b`. Ann's yes waits behind a tally
/// until the sheets have been imported, which give each of them the key at that index of `keys`.
fn tally_after(keys: &[[Address; 2]], at_the_vote: usize) -> Vec<u128> {
    let crowd = members(20_000, 8);
    let sheet = |[ann, bob]: [Address; 2]| {
        [&[member("ann", ann, 1), member("bob", bob, 1_000)][..], &crowd].concat()
    };
    let mut chain = Chain::with(&sheet(KEYS));
    let treasury = chain.treasury;
    for id in ["a", "b"] {
        chain.done::<Ballot>(ANN, treasury.open_ballot(id, &yes_or_no(None)));
    }
    chain.done::<Ballot>(ANN, treasury.close_ballot("a"));
    chain.run::<()>(BOB, treasury.vote("b", 1));
    let give = |chain: &mut Chain, keys| {
        let rows = sheet(keys).into_iter().filter(|it| !it.id.starts_with("m0"));
        chain.amend(&Vec::from_iter(rows.map(|it| correct(&it.id, it.address))));
    };
    keys[..at_the_vote].iter().for_each(|&keys| give(&mut chain, keys));
    let anns_key = keys[..at_the_vote].last().unwrap_or(&KEYS)[0];
    // A rival takes the spare units, so the tally outlasts the corrections.
    let rival = deploy(&mut chain.sandbox, marrowgate_treasury::load::deploy());
    let endless = marrowgate_treasury::load::write_keys(rival, 40_000, 1);
    chain.send(CAT, Call { tip: Amount(1), ..endless });
    chain.send(ANN, treasury.tally("a", 20_002));
    let vote = chain.send(anns_key, chain.next_vote(anns_key, "b", 0));
    chain.sandbox.block();
    keys[at_the_vote..].iter().for_each(|&keys| give(&mut chain, keys));
    assert!(!chain.sandbox.receipt(vote).unwrap().ended());
    assert_eq!(chain.sandbox.wait(vote).failure(), None);
    chain.done::<Ballot>(ANN, treasury.close_ballot("b"));
    chain.run::<Tally>(ANN, treasury.tally("b", 20_002)).shares
}

#[test]
fn a_waiting_vote_is_that_of_whoever_had_its_key_however_often_that_changes_hands() {
    let (swapped, new) = ([BOB, ANN], [CAT, STRANGER]);
    assert_eq!(tally_after(&[swapped, new], 0), [0, 0], "both keys were denied");
    assert_eq!(
        tally_after(&[swapped, KEYS], 1),
        [0, 1_000],
        "Ann's vote with Bob's key is not his"
    );
    assert_eq!(tally_after(&[swapped, KEYS, swapped], 0), [0, 0]);
    assert_eq!(tally_after(&[swapped, new, KEYS], 0), [1, 1_000]);
    assert_eq!(tally_after(&[swapped, KEYS, swapped], 1), [1, 0]);
}

#[test]
fn an_officer_voids_all_that_they_have_signed_for_the_register_and_nothing_else() {
    let all = members(10, 8);
    let mut chain = Chain::with(&all).with_officers(1);
    let treasury = chain.treasury;
    let moving = treasury.amend(&[Change::Move { id: "m0000000".into(), address: BOB }]);
    let (import, board) = (
        treasury.begin_import(&chain.plan(&all[1..])),
        treasury.set_officers(&Officers::sole(BOB)),
    );
    let mistakes = [moving.clone(), import, board].map(|call| chain.bound(call));
    let payment = chain.bound(treasury.withdraw("w", BOB, Amount(5)));
    chain.run::<()>(ANN, treasury.void_earlier());
    for mistake in mistakes {
        chain.refuses(ANN, mistake.clone(), "voided it with a later command");
        chain.clone().done::<Summary>(BOB, mistake);
    }
    chain.done::<Payment>(ANN, payment);
    chain.done::<Summary>(ANN, moving);
}

#[test]
fn the_largest_proposals_and_pieces_are_all_listed() {
    let mut chain = Chain::with(&members(1, 8)).with_officers(2);
    let (treasury, root): (_, Digest) = (chain.treasury, Hash::of(b"root").0);
    for index in 0..150 {
        let junk = vec![Change::Remove { id: format!("{index:0130}") }; 32];
        chain.run::<Decision<()>>(BOB, treasury.amend(&junk));
        chain.run::<()>(BOB, treasury.publish(root, index, &[7; 4_000]));
    }
    let (mut proposals, mut pieces) =
        (Vec::<Proposal<RegisterAction>>::new(), Vec::<Vec<u8>>::new());
    for _ in 0..4 {
        let after: Option<ProposalId> = proposals.last().map(|it| it.id);
        proposals.extend(chain.view::<Vec<_>>(treasury.register, "proposals", after));
        let from = pieces.len() as u32;
        pieces.extend(chain.view::<Vec<_>>(treasury.register, "published", (root, from)));
    }
    assert_eq!((proposals.len(), pieces.len()), (150, 150));
}

#[test]
fn a_revocation_ends_an_approval_that_was_signed_on_blocks_which_a_restart_has_lost() {
    let mut chain = Chain::with(&members(10, 8)).with_officers(2);
    let treasury = chain.treasury;
    let call = treasury.withdraw("w", BOB, Amount(5));
    let proposal = first_approval::<()>(&mut chain, ANN, call.clone());
    let mut lost = chain.clone();
    for _ in 0..3 {
        lost.run::<bool>(BOB, treasury.revoke_all(Part::Fund, [7; 32]));
    }
    let copy = lost.bound(call);

    chain.sandbox.halt(60_000);
    chain.run::<()>(ANN, treasury.revoke(Part::Fund, proposal));
    chain.refuses(ANN, copy, "you have revoked");
}

//! An address that a move or an import retired comes back only by a change that says so.

use std::collections::BTreeSet;

use marrowgate_treasury::{
    BadMembers, Cause, Change, Chunk, Former, ImportPlan, Member, Payment, Register,
    RegisterAction, Replaced, Summary,
};
use marrowgate_treasury_types::leaf_of;
use marrowgate_types::{Address, Amount, Call, encode};
use proptest::prelude::*;

use crate::chain::*;
use crate::imports::{assert_holds, plan, sheets};

const NEW: Address = Address([1; 32]);
const NEWER: Address = Address([2; 32]);

/// Three members as they were before the first was moved to [`NEW`].
fn after_a_move() -> (Chain, Vec<Member>) {
    let members = members(3, 8);
    let mut chain = Chain::with(&members);
    chain.amend(&[Change::Move { id: members[0].id.clone(), address: NEW }]);
    (chain, members)
}

fn retired(chain: &Chain) -> Vec<Former> {
    chain.register().former.into_iter().filter(|it| it.cause.retires()).collect()
}

/// The plan of a client that knows of no retired address.
fn blind_plan(chain: &Chain, sheet: &[Member]) -> ImportPlan {
    let register = Register { former: Vec::new(), ..chain.register() };
    ImportPlan::between(&register, sheet, Replaced::Refuse).unwrap()
}

#[test]
fn an_older_sheet_is_refused_and_one_with_a_new_address_is_not() {
    let (mut chain, mut sheet) = after_a_move();
    let (treasury, lost, older) = (chain.treasury, sheet[0].address, blind_plan(&chain, &sheet));
    let restoring = ImportPlan::between(&chain.register(), &sheet, Replaced::Restore);
    assert_eq!(restoring.unwrap_err(), BadMembers::Retired(retired(&chain)));
    chain.call(ANN, treasury.begin_import(&older));
    chain.run_all(older.removals().map(|chunk| (ANN, treasury.load(&chunk))));
    chain.refuses(ANN, treasury.load(&older.additions().next().unwrap()), "a retired address");
    chain.refuses(ANN, treasury.dividend("d", WEALTH, 3), "half loaded");

    sheet[0].address = NEWER;
    chain.import(&plan(&chain, &sheet));
    assert_holds(&chain, &sheet);
    chain.done::<Payment>(ANN, treasury.dividend("d", WEALTH, 3));
    assert_eq!(chain.sandbox.balance(lost), Amount::ZERO);
    assert_ne!(chain.sandbox.balance(NEWER), Amount::ZERO);
}

#[test]
fn no_amendment_gives_a_retired_address_to_anyone() {
    let (mut chain, members) = after_a_move();
    let Member { id, address, .. } = members[0].clone();
    for changes in [
        vec![Change::Remove { id: id.clone() }, Change::Add(members[0].clone())],
        vec![Change::Add(Member { id: "newcomer".into(), address, shares: 1 })],
        vec![Change::Move { id: members[1].id.clone(), address }],
        vec![Change::MoveBack { id: members[1].id.clone(), from: members[1].address, address }],
        vec![Change::Move { id, address }],
    ] {
        chain.refuses(ANN, chain.treasury.amend(&changes), "a retired address");
    }
    for change in [Change::Restore { address }, Change::Retire { address }] {
        chain.refuses(ANN, chain.treasury.amend(&[change]), "only a move brings it back");
    }
    let held = Change::Retire { address: NEW };
    chain.refuses(ANN, chain.treasury.amend(&[held]), "a member's address cannot be retired");
}

#[test]
fn an_import_cannot_move_a_member_back() {
    let (mut chain, members) = after_a_move();
    let (treasury, Member { id, address, .. }) = (chain.treasury, members[0].clone());
    let changes = vec![Change::MoveBack { id, from: NEW, address }];
    let (revision, root) = (chain.summary().revision, leaf_of(&changes));
    let input = encode(&RegisterAction::Import { revision, root, chunks: 1 });
    chain.done::<Summary>(ANN, Call { input, ..treasury.amend(&[]) });
    let load = treasury.load(&Chunk { index: 0, changes, proof: vec![] });
    chain.refuses(ANN, load, "an import cannot bring back");
}

#[test]
fn moving_back_undoes_exactly_the_move_that_it_names() {
    let (mut chain, members) = after_a_move();
    let Member { id, address, .. } = members[0].clone();
    chain.amend(&[Change::Move { id: id.clone(), address: NEW }]);
    assert_eq!(
        retired(&chain),
        [Former { address, id: id.clone(), cause: Cause::Moved }],
        "a repeat retires nothing"
    );

    let back = |from| Change::MoveBack { id: id.clone(), from, address };
    chain.refuses(ANN, chain.treasury.amend(&[back(NEWER)]), "has moved since");
    chain.amend(&[back(NEW)]);
    assert_holds(&chain, &members);
    assert_eq!(retired(&chain), [Former { address: NEW, id, cause: Cause::Moved }]);
}

#[test]
fn an_older_sheet_cannot_bring_back_a_replaced_address_even_if_its_id_was_away_in_between() {
    let older = members(3, 8);
    let mut newer = older.clone();
    newer[0].address = NEW;
    for sheets in [&[&newer[..]][..], &[&older[1..], &newer]] {
        let mut chain = Chain::with(&older);
        sheets.iter().for_each(|sheet| chain.import(&chain.plan(sheet)));
        let Member { id, address, .. } = older[0].clone();
        let refusal = BadMembers::Retired(vec![Former { address, id, cause: Cause::Replaced }]);
        let refused = ImportPlan::between(&chain.register(), &older, Replaced::Refuse);
        assert_eq!(refused.unwrap_err(), refusal);

        // A leaver's address is not retired, since they may vote with it and come back to it.
        if sheets.len() == 1 {
            let (treasury, blind) = (chain.treasury, blind_plan(&chain, &older));
            chain.call(ANN, treasury.begin_import(&blind));
            chain.run_all(blind.removals().map(|chunk| (ANN, treasury.load(&chunk))));
            let adding = treasury.load(&blind.additions().next().unwrap());
            chain.refuses(ANN, adding, "a retired address");
        }
        chain.import(&plan(&chain, &older));
        assert_holds(&chain, &older);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn exactly_the_unused_addresses_that_a_staying_member_gave_up_are_retired(
        history in prop::collection::vec(sheets(), 2..5),
    ) {
        let (mut chain, mut last) = (Chain::empty(), Vec::<Member>::new());
        let (mut expected, mut held, mut left_with) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for sheet in history {
            chain.import(&chain.plan(&sheet));
            let stays = |old: &&Member| sheet.iter().any(|member| member.id == old.id);
            expected.extend(last.iter().filter(stays).map(|old| old.address));
            sheet.iter().for_each(|member| _ = expected.remove(&member.address));
            let found: BTreeSet<_> = retired(&chain).iter().map(|it| it.address).collect();
            // A leaver gets theirs again if its next holder goes back. The model tells exactly when.
            for old in last.iter().filter(|it| left_with.contains(&it.address)) {
                let goes_back = sheet.iter().any(|it| it.id == old.id && held.contains(&it.address));
                if goes_back && !found.contains(&old.address) {
                    expected.remove(&old.address);
                }
            }
            prop_assert_eq!(&found, &expected);
            left_with.extend(last.iter().filter(|old| !stays(old)).map(|old| old.address));
            held.extend(last.iter().map(|old| old.address));
            last = sheet;
        }
    }
}

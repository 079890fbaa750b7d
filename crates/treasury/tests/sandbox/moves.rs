//! A retired address comes back only by a correction, and no sheet changes an id or an address.

use marrowgate_treasury::{
    BadMembers, Cause, Change, Former, ImportPlan, Member, Payment, Summary,
};
use marrowgate_types::{Address, Amount, Hash};

use crate::chain::*;
use crate::fifth_rules::of_release_5;
use crate::imports::{assert_holds, plan};

/// Three members as they were before the first was moved to [`NEW`].
fn after_a_move() -> (Chain, Vec<Member>) {
    let members = members(3, 8);
    let mut chain = Chain::with(&members);
    chain.amend(&[rekey(&members[0].id, NEW)]);
    (chain, members)
}

fn retired(chain: &Chain) -> Vec<Former> {
    chain.register().former.into_iter().filter(|it| it.cause.retires()).collect()
}

#[test]
fn an_older_sheet_is_refused_by_the_plan_and_by_the_register() {
    let (mut chain, mut sheet) = after_a_move();
    let (treasury, lost) = (chain.treasury, sheet[0].address);
    assert_eq!(
        ImportPlan::between(&chain.register(), &sheet).unwrap_err(),
        BadMembers::Retired(retired(&chain))
    );
    let rest = half_load(
        &mut chain,
        [vec![Change::Remove { id: sheet[0].id.clone() }], vec![Change::Add(sheet[0].clone())]],
    );
    chain.refuses(ANN, rest, "a retired address");
    chain.refuses(ANN, treasury.dividend("d", WEALTH, 3), "half loaded");

    sheet[0].address = NEW;
    chain.import(&plan(&chain, &sheet));
    assert_holds(&chain, &sheet);
    chain.done::<Payment>(ANN, treasury.dividend("d", WEALTH, 3));
    assert_eq!(chain.sandbox.balance(lost), Amount::ZERO);
    assert_ne!(chain.sandbox.balance(NEW), Amount::ZERO);
}

#[test]
fn only_a_correction_gives_anyone_an_address_that_is_retired_or_a_leavers() {
    let (mut chain, members) = after_a_move();
    let [first, second, leaver] = &members[..] else { unreachable!() };
    chain.amend(&[Change::Remove { id: leaver.id.clone() }]);
    for (address, why) in
        [(first.address, "a retired address"), (leaver.address, "with which m0000002 left")]
    {
        for change in [
            Change::Add(member("newcomer", address, 1)),
            rekey(&first.id, address),
            rekey(&second.id, address),
        ] {
            chain.refuses(ANN, chain.treasury.amend(&[change]), why);
        }
        chain.clone().amend(&[correct(&second.id, address)]);
    }
    let (id, address) = (first.id.clone(), first.address);
    for change in [
        Change::Restore { address },
        Change::Retire { address },
        Change::MoveBack { id, from: NEW, address },
    ] {
        chain.refuses(ANN, chain.treasury.amend(&[change]), "correct`");
    }
    for change in [correct(&second.id, NEW), lose(&second.id, NEW), rename(&second.id, &first.id)] {
        assert!(chain.call(ANN, chain.treasury.amend(&[change])).failure().is_some());
    }
}

#[test]
fn no_import_or_amendment_of_a_sheets_changes_gives_a_member_another_id_or_address() {
    let (chain, members) = after_a_move();
    let Member { id, address, .. } = members[1].clone();
    let removal = Change::Remove { id: id.clone() };
    for added in [member(&id, NEWER, 1), member("other", address, 1)].map(Change::Add) {
        let mut chain = chain.clone();
        chain.refuses(
            ANN,
            chain.treasury.amend(&[removal.clone(), added.clone()]),
            "a sheet changes no id",
        );
        let rest = half_load(&mut chain, [vec![removal.clone()], vec![added]]);
        chain.refuses(ANN, rest, "a sheet changes no id");
    }
    for stated in [
        rekey(&id, NEWER),
        correct(&id, NEWER),
        rename(&id, "other"),
        lose(&id, members[0].address),
    ] {
        let mut chain = chain.clone();
        let rest = half_load(&mut chain, [Vec::new(), vec![stated]]);
        chain.refuses(ANN, rest, "a sheet changes no id");
    }
}

#[test]
fn a_correction_undoes_a_move_and_retires_nothing() {
    let (mut chain, members) = after_a_move();
    let Member { id, address, .. } = members[0].clone();
    chain.amend(&[rekey(&id, NEW)]);
    assert_eq!(
        retired(&chain),
        [Former { address, id: id.clone(), cause: Cause::Moved }],
        "a repeat retires nothing"
    );
    chain.amend(&[correct(&id, address)]);
    assert_holds(&chain, &members);
    assert_eq!(retired(&chain), []);
    chain.amend(&[rekey(&members[1].id, NEW)]);
}

#[test]
fn an_import_of_the_fifth_release_goes_on_after_the_move_only_as_far_as_it_moves_nobody() {
    let old = [member("ada", OLD, 9), member("ben", BOB, 1), member("cy", CAT, 1)];
    for adas in [OLD, NEW] {
        let mut chain = of_release_5(&old);
        chain.done::<Payment>(ANN, chain.treasury.dividend("d", Amount(11), 3));
        let (treasury, sheet) = (chain.treasury, [member("ada", adas, 8), member("ben", BOB, 1)]);
        let import = Import::released(&chain.register(), &sheet, false).unwrap();
        chain.done::<Summary>(ANN, import.begin(treasury));
        chain.run_all(import.removals.iter().map(|it| (ANN, treasury.load(it))));
        chain.sandbox.upgrade();
        if adas == OLD {
            chain.run::<()>(ANN, treasury.load(&import.additions[0]));
        } else {
            chain.refuses(ANN, treasury.load(&import.additions[0]), "a sheet changes no id");
            chain.import(&plan(&chain, &[member("ada", OLD, 8), member("ben", BOB, 1)]));
            chain.amend(&[rekey("ada", NEW)]);
        }
        assert_holds(&chain, &sheet);
        assert_eq!(chain.statement(marrowgate_treasury::Who::Address(adas)), [("d".into(), 9)]);
    }
}

#[test]
fn the_largest_batches_of_stated_changes_fit_their_units_and_the_registers_memory() {
    let members = members(2_001, 64);
    let next = || members.iter().zip(members.iter().cycle().skip(1));
    let hashed = |it: &Member| Address(Hash::of(&it.address.0).0);
    let chain = Chain::with(&members);
    for changes in [
        Vec::from_iter(next().map(|(one, other)| rename(&one.id, &other.id))),
        Vec::from_iter(next().map(|(one, other)| correct(&one.id, other.address))),
        Vec::from_iter(members.iter().map(|it| rekey(&it.id, hashed(it)))),
    ] {
        let mut chain = chain.clone();
        let action = chain.batch(ANN, changes);
        let rehearsed: Summary =
            chain.view(chain.treasury.register, "rehearse", (&action, None::<Address>));
        assert_eq!(
            chain.done::<Summary>(ANN, chain.treasury.propose_to_register(&action)),
            rehearsed
        );
        assert_eq!((rehearsed.members, rehearsed.total_shares), (2_001, total_shares(&members)));
        assert!(chain.members().iter().all(|it| !members.contains(it)));
    }
}

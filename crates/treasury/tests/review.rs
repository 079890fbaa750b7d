//! An import shows each row that it changes, and a large one says why it is.

use marrowgate_treasury::{
    Cause, Change, Former, ImportPlan, Large, Member, Register, Replaced, Review,
};
use marrowgate_types::{Address, Hash};

fn member(id: &str, key: &str, shares: u64) -> Member {
    Member { id: id.into(), address: Address(Hash::of(key.as_bytes()).0), shares }
}

fn members(count: usize) -> Vec<Member> {
    (0..count).map(|n| member(&format!("{n:07}"), &n.to_string(), 10)).collect()
}

fn review(members: &[Member], sheet: &[Member]) -> Review {
    let register = Register { members: members.into(), ..Register::default() };
    ImportPlan::between(&register, sheet, Replaced::Refuse).unwrap().review().clone()
}

#[test]
fn each_row_shows_its_old_and_new_values_with_the_most_at_stake_first() {
    let [a, b, c, d, e, f] = ["a", "b", "c", "d", "e", "f"].map(|key| member("", key, 0).address);
    let old = [("007", "a", 1), ("bo", "b", 900), ("cy", "c", 50), ("di", "d", 7), ("z", "z", 1)];
    let new = [("7", "a", 1), ("bo", "b", 903), ("cy", "e", 50), ("fa", "f", 5), ("z", "z", 1)];
    let [old, new] = [old, new].map(|rows| rows.map(|(id, key, shares)| member(id, key, shares)));
    let Review { before, after, rows, .. } = review(&old, &new);
    assert_eq!((before.members, before.shares, after.members, after.shares), (5, 959, 5, 960));
    let expected = [
        format!("\"cy\", shares 50, address {c} -> {e}"),
        format!("\"di\", shares 7, address {d}"),
        format!("\"fa\", shares 5, address {f}"),
        format!("\"bo\", shares 900 -> 903, address {b}"),
        format!("\"007\" -> \"7\", shares 1, address {a}"),
    ];
    assert_eq!(rows.iter().map(|row| row.to_string()).collect::<Vec<_>>(), expected);
}

#[test]
fn a_change_is_large_when_it_is_unlike_a_registers_ordinary_life() {
    let edited = |count: usize, some: usize, edit: fn(&mut Member)| {
        let mut sheet = members(count);
        sheet[..some].iter_mut().for_each(edit);
        review(&members(count), &sheet).large()
    };
    let resized = |from, to| review(&members(from), &members(to)).large();
    for (from, to) in [(0, 500), (5, 3), (5, 9), (50, 41), (1_000, 900), (30_000, 31_500)] {
        assert_eq!(resized(from, to), None, "{from} to {to}");
    }
    for (of, to) in [(5, 2), (50, 40), (1_000, 899), (30_000, 28_999)] {
        assert_eq!(
            resized(of as usize, to as usize),
            Some(Large::Removals { removed: of - to, of })
        );
    }
    assert_eq!(resized(100, 111), Some(Large::Shares { before: 1_000, after: 1_110 }));
    assert_eq!(edited(5, 1, |it| it.shares *= 2), None);
    assert_eq!(
        edited(5, 1, |it| it.shares *= 100),
        Some(Large::Shares { before: 50, after: 1_040 })
    );
    assert_eq!(edited(200, 21, |it| it.shares += 1), Some(Large::Changes { touched: 21, of: 200 }));
    assert_eq!(
        edited(5, 5, |it| _ = it.id.remove(0)),
        Some(Large::Renamings { renamed: 5, of: 5 })
    );
    let like = Large::LikeIds { old: "0000000".into(), new: "000000".into() };
    assert_eq!(edited(5, 1, |it| *it = member("000000", "other", 10)), Some(like));
}

#[test]
fn renumbered_members_are_known_by_their_addresses_and_a_doubtful_renumbering_is_large() {
    let old = [member("1", "a", 90), member("2", "b", 10)];
    let new = [member("2", "a", 90), member("3", "b", 10)];
    let rows = Vec::from_iter(review(&old, &new).rows.iter());
    let pairs: Vec<_> = rows.iter().map(|row| row.before().zip(row.after()).unwrap()).collect();
    assert_eq!(pairs, [(&old[0], &new[0]), (&old[1], &new[1])]);
    let passed = Large::PassedAddress { from: "2".into(), to: "1".into() };
    assert_eq!(review(&old, &[member("1", "b", 90)]).large(), Some(passed));
}

#[test]
fn a_leavers_key_that_goes_to_their_id_again_is_shown_as_brought_back() {
    let sheet = [member("7", "lost", 10)];
    let left = Former { address: sheet[0].address, id: "7".into(), cause: Cause::Left };
    let register =
        Register { revision: 3, members: vec![member("7", "new", 10)], former: vec![left] };
    let plan = ImportPlan::between(&register, &sheet, Replaced::Restore).unwrap();
    assert_eq!((&plan.review().restored, plan.difference().restored), (&register.former, 1));
    let mut changes = plan.removals().flat_map(|chunk| chunk.changes);
    assert!(!changes.any(|change| matches!(change, Change::Restore { .. })));
}

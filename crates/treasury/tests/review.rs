//! An import shows each row that it changes, and a large one says why it is.

use marrowgate_treasury::{Cause, Former, ImportPlan, Large, Member, Register, Review};
use marrowgate_types::{Address, Hash};

fn member(id: &str, key: &str, shares: u64) -> Member {
    Member { id: id.into(), address: Address(Hash::of(key.as_bytes()).0), shares }
}

fn members(count: usize) -> Vec<Member> {
    (0..count).map(|n| member(&format!("{n:07}"), &n.to_string(), 10)).collect()
}

fn review(members: &[Member], sheet: &[Member]) -> Review {
    let register = Register { members: members.into(), ..Register::default() };
    ImportPlan::between(&register, sheet).unwrap().review().clone()
}

#[test]
fn each_row_shows_its_old_and_new_values_with_the_most_at_stake_first() {
    let [b, d, f] = ["b", "d", "f"].map(|key| member("", key, 0).address);
    let old = [("007", "a", 1), ("bo", "b", 900), ("cy", "c", 50), ("di", "d", 7), ("z", "z", 1)];
    let new = [("007", "a", 1), ("bo", "b", 903), ("cy", "c", 50), ("fa", "f", 5), ("z", "z", 1)];
    let [old, new] = [old, new].map(|rows| rows.map(|(id, key, shares)| member(id, key, shares)));
    let Review { before, after, rows, .. } = review(&old, &new);
    assert_eq!((before.members, before.shares, after.members, after.shares), (5, 959, 5, 960));
    let expected = [
        format!("\"di\", shares 7, address {d}"),
        format!("\"fa\", shares 5, address {f}"),
        format!("\"bo\", shares 900 -> 903, address {b}"),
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
    let like = Large::LikeIds { old: "0000000".into(), new: "000000".into() };
    assert_eq!(edited(5, 1, |it| *it = member("000000", "other", 10)), Some(like));
}

#[test]
fn a_sheet_that_changes_an_id_or_an_address_is_refused_with_the_step_to_take() {
    let former = [("left", Cause::Left), ("lost", Cause::Moved), ("free", Cause::Removed)];
    let former = former.map(|(key, cause)| Former {
        address: member("", key, 0).address,
        id: "7".into(),
        cause,
    });
    let register = Register {
        revision: 3,
        members: vec![member("1", "a", 90), member("2", "b", 10)],
        former: former.into(),
    };
    for (rows, step) in [
        (&[("1", "c"), ("2", "b")][..], "`treasury rekey`"),
        (&[("1", "b"), ("2", "a")], "`treasury correct`"),
        (&[("1", "b")], "`treasury correct`"),
        (&[("01", "a"), ("2", "b")], "`treasury rename`"),
        (&[("2", "a"), ("3", "b")], "a sheet changes no"),
        (&[("1", "left")], "`treasury rekey`"),
        (&[("8", "left")], "`treasury readmit`"),
        (&[("7", "lost")], "retired"),
        (&[("7", "left"), ("8", "free"), ("9", "c")], ""),
    ] {
        let sheet = Vec::from_iter(rows.iter().map(|(id, key)| member(id, key, 1)));
        let said =
            ImportPlan::between(&register, &sheet).err().map_or(String::new(), |it| it.to_string());
        assert!(said.contains(step) && said.is_empty() == step.is_empty(), "{rows:?}: {said}");
    }
}

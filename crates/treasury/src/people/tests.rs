use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::narrowing::Narrowing;
use crate::{Cause, Former, Member, Register, Roster, RowChange};

const GUARDIAN: Address = Address([77; 32]);

/// People 1 to 4 are members, 5 has left, and the others are strangers.
fn person(number: u32) -> Member {
    let address = Address::of_member(GUARDIAN, number);
    Member { id: format!("00{number}"), address, shares: number.into() }
}

/// An office's next sheet, and the real person behind each row.
fn next_sheet(rng: &mut ChaCha8Rng) -> Vec<(u32, Member)> {
    let mut rows = Vec::new();
    for number in 1..=6 {
        let (old, key) = (person(number), Address([number as u8; 32]));
        let bare = Member { address: UNSTATED, shares: rng.random_range(1..5), ..old.clone() };
        let id = [format!("{number}"), format!("{number}.0"), format!("x{number}")];
        let id = id.choose(rng).unwrap().clone();
        rows.push(match rng.random_range(0..16) {
            0 => continue,
            // A leaver with an unrelated id and no address is, byte for byte, a stranger who joins.
            1 if id != "x5" => (number, Member { id, ..bare }),
            2 => (number, Member { id, ..old }),
            3 if number < 5 => (number, Member { address: key, ..old }),
            4 => (10 + number, Member { address: key, ..old }),
            8.. if number >= 5 => continue,
            _ => (number, bare),
        });
    }
    rows
}

#[test]
fn each_row_is_taken_for_its_real_person_or_the_sheet_is_refused() {
    let mut loaded = 0;
    for seed in 0..20_000 {
        let (real, sheet): (Vec<_>, Vec<_>) =
            next_sheet(&mut ChaCha8Rng::seed_from_u64(seed)).into_iter().unzip();
        let Member { id, address, .. } = person(5);
        let former = vec![Former { address, id, cause: Cause::Left }];
        let register = Register { former, ..Register::default() };
        let mut narrowing = Narrowing::new(GUARDIAN, register, Roster::of(&sheet).unwrap().into());
        (1..5).for_each(|number| narrowing.add(&person(number)));
        let plan = narrowing.plan().ok().filter(|it| it.check_people(Vouched::default()).is_ok());
        let Some(plan) = plan else { continue };
        loaded += 1;
        for change in plan.review().rows.iter() {
            let (new, taken_for) = match change {
                RowChange::Removed(_) => continue,
                RowChange::Changed { old, new } => (new, Some(old.address)),
                RowChange::Added { new, leaver } => {
                    let returning = leaver.map(|it| it.address).filter(|&it| it == new.address);
                    (new, returning)
                }
            };
            let number = real[sheet.iter().position(|it| it.id == new.id).unwrap()];
            assert_eq!(taken_for, (number <= 5).then(|| person(number).address), "seed {seed}");
        }
    }
    assert!(loaded > 2_000, "{loaded}");
}

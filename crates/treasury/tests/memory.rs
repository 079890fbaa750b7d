//! What an import's plan holds. It counts the whole process's memory, so it is alone in its file.

use std::alloc::System;

use marrowgate_treasury::{ImportPlan, Member, Register};
use marrowgate_types::{Address, Units};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

#[test]
fn a_plan_that_changes_every_row_holds_little_more_than_its_packed_sheet() {
    const ROWS: u32 = 57_000;
    let members = |shares| {
        let address = |number| Address([1; 32]).with_number(number);
        Vec::from_iter((0..ROWS).map(|it| Member {
            id: format!("m{it:07}"),
            address: address(it),
            shares,
        }))
    };
    let (register, sheet) = (Register { members: members(1), ..Register::default() }, members(2));
    let region = Region::new(ALLOCATOR);
    let plan = ImportPlan::between(&register, &sheet).unwrap().fitted(Units(2_000));
    assert_eq!(plan.additions().map(|it| it.changes.len()).sum::<usize>(), ROWS as usize);
    let held = region.change().bytes_allocated - region.change().bytes_deallocated;
    // The sheet takes about 72 of these, with its addresses.
    assert!(held / ROWS as usize <= 110, "{held} bytes");
}

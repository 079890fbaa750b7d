use std::collections::{BTreeSet, HashSet};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::published::{Edits, Replanning};
use crate::{Cause, NEW_ACCOUNT, UNSTATED, give_accounts};

const GUARDIAN: Address = Address([77; 32]);

/// A register and a sheet, drawn from so few ids and addresses that many rows bear on others.
fn draw(rng: &mut ChaCha8Rng, size: u32) -> (Register, Vec<Member>) {
    let (spellings, calm) = (rng.random_range(1..5), rng.random_range(7..30));
    let id = |rng: &mut ChaCha8Rng| {
        let (before, after) =
            [("", ""), ("m", ""), ("0", ""), ("", ".0")][rng.random_range(0..spellings)];
        format!("{before}{}{after}", rng.random_range(1..=size))
    };
    let address = |rng: &mut ChaCha8Rng| match (rng.random_range(0..9), rng.random_range(1..=size))
    {
        (0, number) => Address::of_member(GUARDIAN, u32::MAX - number),
        (1..4, number) => Address::of_member(GUARDIAN, number),
        (_, number) => Address([number as u8 | 1; 32]).with_number(number),
    };
    let shares = |rng: &mut ChaCha8Rng| [0, 1, 1, 2, 3, 1 << 32, u64::MAX][rng.random_range(0..7)];
    let member =
        |rng: &mut ChaCha8Rng| Member { id: id(rng), address: address(rng), shares: shares(rng) };
    let members = distinct((0..rng.random_range(0..=size)).map(|_| member(rng)).collect());
    let causes = [Cause::Left, Cause::Left, Cause::Removed, Cause::Replaced, Cause::Moved];
    let mut former = Vec::from_iter((0..rng.random_range(0..4)).map(|_| Former {
        address: address(rng),
        id: id(rng),
        cause: *causes.choose(rng).unwrap(),
    }));
    former.sort_by_key(|it| it.address);
    former.dedup_by_key(|it| it.address);
    let mut sheet = members.clone();
    sheet.extend((0..rng.random_range(0..=size / 2)).map(|_| member(rng)));
    // A large sheet with such slips is always refused, so half have none.
    let slips = rng.random_bool(0.5);
    let blanks = [0.0, 0.0, 0.5, 1.0][rng.random_range(0..4)];
    sheet.retain_mut(|row| {
        if rng.random_bool(blanks) {
            row.address = UNSTATED;
        }
        match rng.random_range(0..calm) {
            0 => return false,
            1 | 2 if slips => row.id = id(rng),
            3 if slips => row.address = address(rng),
            4 if slips => row.address = NEW_ACCOUNT,
            _ => {}
        }
        if rng.random_bool(0.3) {
            row.shares = shares(rng);
        }
        true
    });
    if !slips {
        let mut known = HashMap::<_, _>::from_iter(former.iter().map(|it| (it.address, "")));
        known.extend(members.iter().map(|it| (it.address, &*it.id)));
        let present = HashMap::<_, _>::from_iter(members.iter().map(|it| (&it.id, it.address)));
        sheet.retain(|row| {
            known.get(&row.address).is_none_or(|it| *it == row.id)
                && present.get(&row.id).is_none_or(|it| [*it, UNSTATED].contains(&row.address))
        });
    }
    sheet.shuffle(rng);
    (Register { revision: 3, members, former }, distinct(sheet))
}

fn distinct(mut members: Vec<Member>) -> Vec<Member> {
    let (mut ids, mut addresses) = (HashSet::new(), HashSet::new());
    members.retain(|it| {
        ids.insert(it.id.clone()) && (lacks_address(it) || addresses.insert(it.address))
    });
    members
}

/// Returns the outcome, in the words of its `Debug`.
fn compare(seed: u64, size: u32) -> String {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (register, sheet) = draw(rng, size);
    let first_run = Units(rng.random_range(300..3_000));
    let plain = plain::Plan::between(&register, &give_accounts(GUARDIAN, &register, &sheet, 1));
    let bare = Register { members: Vec::new(), ..register.clone() };
    let mut narrowing = Narrowing::new(GUARDIAN, bare.clone(), Roster::of(&sheet).unwrap().into());
    register.members.iter().for_each(|it| narrowing.add(it));
    let (plan, plain) = match (narrowing.plan(), plain) {
        (Ok(plan), Some(plain)) => (plan.fitted(first_run), plain),
        (plan, plain) => {
            assert!(plan.is_err() && plain.is_none(), "seed {seed}");
            return format!("{:?}", plan.unwrap_err());
        }
    };
    let (review, expected) = (plan.review(), &plain.review);
    assert_eq!(Vec::from_iter(review.rows.iter()), expected.rows, "seed {seed}");
    assert_eq!(
        (plan.difference(), plan.is_fresh, review.before, review.after, review.large()),
        (plain.difference, plain.is_fresh, expected.before, expected.after, expected.large()),
        "seed {seed}"
    );
    let rewritten = expected.rewritten_id().map(|(old, new)| (&**old, &**new));
    assert_eq!(review.rewritten_id(), rewritten, "seed {seed}");

    let packing =
        Packing::of_new(plain.changes.iter().map(Vec::len).sum(), first_run, plain.is_fresh);
    let stages = plain.changes.map(|changes| Vec::from_iter(packing.cut(changes)));
    let changes = stages.concat();
    let tree = Tree::new(changes.iter().map(|it| leaf_of(it)).collect());
    let action = RegisterAction::Import { revision: 3, root: tree.root(), chunks: tree.chunks };
    assert_eq!((&plan.action(), plan.removals().len()), (&action, stages[0].len()), "seed {seed}");
    let published = encode(&(0u32, 0u32, &changes));
    assert!(plan.published(50).eq(published.chunks(50)), "seed {seed}");
    let chunks = (0..).zip(changes).map(|(index, changes)| Chunk {
        index,
        changes,
        proof: tree.proof(index),
    });
    assert!(plan.removals().chain(plan.additions()).eq(chunks), "seed {seed}");

    let edits = Edits::decode(&published).unwrap();
    let mut replanning = Replanning::new(GUARDIAN, bare, &edits);
    register.members.iter().for_each(|it| replanning.add(it));
    let seen = replanning.finish().unwrap().plan().unwrap();
    let seen = seen.within(expected.before).cut_as(&action, edits.first_runs);
    assert_eq!(seen.action(), action);
    assert_eq!(seen.action(), action, "seed {seed}");
    // Rows with the same id and weight follow the sheet, and an approver's is in the order of addresses.
    let mut sheet = give_accounts(GUARDIAN, &register, &sheet, 1).into_owned();
    sheet.sort_by_key(|it| it.address);
    let rows = plain::Plan::between(&register, &sheet).unwrap().review.rows;
    assert_eq!(Vec::from_iter(seen.review().rows.iter()), rows, "seed {seed}");
    assert_eq!(&Review { rows: review.rows.clone(), ..seen.review }, review, "seed {seed}");
    rewritten.map_or_else(|| format!("{:?}", review.large()), |_| "Rewritten".into())
}

#[test]
fn a_packed_plan_and_its_approver_give_the_plain_plans_rows_chunks_and_refusals() {
    let kind = |outcome: String| {
        String::from_iter(
            outcome.trim_start_matches("Some(").chars().take_while(char::is_ascii_alphabetic),
        )
    };
    let sizes =
        [(0..40_000, 4), (40_000..80_000, 8), (80_000..85_000, 60), (85_000..85_020, 6_000)];
    let outcomes =
        sizes.into_iter().flat_map(|(seeds, size)| seeds.map(move |it| compare(it, size)));
    let seen = Vec::from_iter(BTreeSet::from_iter(outcomes.map(kind))).join(" ");
    let all = "Changes LikeIds None Removals RepeatedAddress \
               Retired Rewritten Shares Unsure";
    assert_eq!(seen, all);
}

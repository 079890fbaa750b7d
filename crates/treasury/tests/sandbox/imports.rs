//! Imports load exactly what was approved, in any order, and resume from the sheet alone.

use marrowgate_treasury::{
    BadMembers, Change, Chunk, Decision, Difference, ImportPlan, LoadedChunk, MAX_ID_BYTES, Member,
    RegisterAction, Summary,
};
use marrowgate_treasury_types::{leaf_of, parent_of};
use marrowgate_types::{Address, Amount, Call, Params, Units, encode};
use proptest::prelude::*;

use crate::chain::*;

const MOST_CHUNKS: usize = 100;
/// Enough members for an import to be fitted to a first run.
const MANY: usize = 2_001;
/// What the 16 more levels of a tree for ten million take to read and hash.
const LONGER_PROOF: Units = Units(50);

fn first_run() -> Units {
    Params::default().first_run_units()
}

/// Sheets from a small pool of members, who leave and come back.
fn sheets() -> impl Strategy<Value = Vec<Member>> {
    let member = |(id, shares): (u8, u64)| Member {
        id: format!("é{id}"),
        address: Address([1 + (u16::from(id) * 37 % 61) as u8; 32]),
        shares,
    };
    let rows = prop::collection::btree_map(0..60u8, 0..3u64, 0..50);
    rows.prop_map(move |rows| rows.into_iter().map(member).collect())
}

/// As the client plans it, from what the chain shows.
pub(crate) fn plan(chain: &Chain, sheet: &[Member]) -> ImportPlan {
    let (summary, plan) = (chain.summary(), chain.plan(sheet));
    let loaded: Vec<LoadedChunk> = chain.view(chain.treasury.register, "loaded_chunks", 0u32);
    match summary.unfinished_import() {
        Some(import) => plan.resuming(import, &loaded),
        None => plan,
    }
}

/// Begins `plan` and loads those of its chunks that `picks` picks, last first and each twice.
fn load_some(chain: &mut Chain, plan: &ImportPlan, picks: &[bool]) {
    let treasury = chain.treasury;
    chain.run::<Decision<Summary>>(ANN, treasury.begin_import(plan));
    let (removals, additions): (Vec<_>, Vec<_>) =
        (plan.removals().collect(), plan.additions().collect());
    for stage in [removals, additions] {
        let picked: Vec<_> = stage.iter().filter(|chunk| picks[chunk.index as usize]).collect();
        chain.run_all(picked.repeat(2).iter().rev().map(|chunk| (ANN, treasury.load(chunk))));
        if picked.len() < stage.len() {
            return;
        }
    }
}

#[track_caller]
pub(crate) fn assert_holds(chain: &Chain, sheet: &[Member]) {
    let summary = chain.summary();
    assert_eq!(chain.members(), by_address(sheet));
    assert_eq!((summary.members, summary.total_shares), (sheet.len() as u64, total_shares(sheet)));
    assert_eq!(summary.unfinished_import(), None);
    assert_eq!(chain.plan(sheet).difference(), Difference::default());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn an_interrupted_update_resumes_under_the_same_approval(
        older in sheets(), old in sheets(), new in sheets(),
        picks in prop::collection::vec(prop::bool::weighted(0.85), MOST_CHUNKS),
    ) {
        let mut chain = Chain::with(&older);
        chain.import(&chain.plan(&old));
        let whole = plan(&chain, &new);
        load_some(&mut chain, &whole, &picks);
        if chain.summary().unfinished_import().is_some() {
            let reordered: Vec<_> = new.iter().rev().cloned().collect();
            let rest = plan(&chain, &reordered);
            prop_assert_eq!(rest.action(), whole.action());
            load_some(&mut chain, &rest, &[true; MOST_CHUNKS]);
        }
        assert_holds(&chain, &new);
    }

    #[test]
    fn another_sheet_replaces_an_unfinished_import(
        old in sheets(), abandoned in sheets(), new in sheets(),
        picks in prop::collection::vec(prop::bool::weighted(0.85), MOST_CHUNKS),
    ) {
        let mut chain = Chain::with(&old);
        let first = plan(&chain, &abandoned);
        load_some(&mut chain, &first, &picks);
        let second = plan(&chain, &new);
        load_some(&mut chain, &second, &[true; MOST_CHUNKS]);
        assert_holds(&chain, &new);
    }
}

#[test]
fn nothing_is_paid_or_weighed_by_a_half_loaded_register() {
    let members = members(40, 8);
    let mut chain = Chain::empty();
    let (treasury, plan) = (chain.treasury, ImportPlan::first(&members).unwrap());
    chain.refuses(ANN, treasury.dividend("d", Amount(9), 40), "no member holds a share");
    chain.call(ANN, treasury.begin_import(&plan));
    chain.run_all(treasury.chunks(&plan).skip(1).map(|call| (ANN, call)));
    let calls = [
        treasury.dividend("d", Amount(9), 40),
        treasury.grant("g", Amount(9), 40),
        treasury.open_ballot("b", &yes_or_no(None)),
        treasury.amend(&[Change::SetShares { id: by_address(&members)[39].id.clone(), shares: 1 }]),
    ];
    for call in calls.clone() {
        chain.refuses(ANN, call, "half loaded");
    }
    let withdrawal = treasury.withdraw("w", BOB, Amount(1));
    chain.run_all([(ANN, withdrawal), (ANN, treasury.chunks(&plan).next().unwrap())]);
    for call in calls {
        assert_eq!(chain.call(ANN, call).failure(), None);
    }
}

#[test]
fn only_the_approved_chunks_load() {
    let mut chain = Chain::empty();
    let (treasury, plan) = (chain.treasury, ImportPlan::first(&members(20, 8)).unwrap());
    let chunk = plan.additions().next().unwrap();
    chain.refuses(ANN, treasury.load(&chunk), "no import has been approved");
    chain.call(ANN, treasury.begin_import(&plan));
    let richer = Member { shares: 1 << 60, ..members(1, 8).remove(0) };
    for forged in [
        Chunk { changes: vec![Change::Add(richer)], ..chunk.clone() },
        Chunk { changes: chunk.changes[1..].into(), ..chunk.clone() },
        Chunk { index: 1, ..chunk.clone() },
        Chunk { index: 1 << chunk.proof.len(), ..chunk.clone() },
        Chunk { proof: chunk.proof[1..].into(), ..chunk.clone() },
    ] {
        chain.refuses(ANN, treasury.load(&forged), "not part of the approved import");
    }
    let stale = ImportPlan::first(&members(21, 8)).unwrap();
    chain.refuses(ANN, treasury.begin_import(&stale), "has changed since this import was planned");
    assert_eq!(chain.members(), []);
}

#[test]
fn a_duplicate_is_refused_by_the_client_and_by_the_contract() {
    let first = members(1, 8).remove(0);
    let same_id = Member { address: BOB, ..first.clone() };
    let same_address = Member { id: "other".into(), ..first.clone() };
    for (second, refusal, words) in [
        (same_id, BadMembers::RepeatedId(first.id.clone()), "is already in the register"),
        (same_address, BadMembers::RepeatedAddress(first.address), "cannot have the address of"),
    ] {
        let sheet = [first.clone(), second.clone()];
        assert_eq!(ImportPlan::first(&sheet).unwrap_err(), refusal);

        let mut chain = Chain::empty();
        let treasury = chain.treasury;
        let changes = sheet.map(|member| vec![Change::Add(member)]);
        let leaves = [leaf_of(&changes[0]), leaf_of(&changes[1])];
        let root = parent_of(&leaves[0], &leaves[1]);
        let input = encode(&RegisterAction::Import { revision: 0, root, chunks: 2 });
        chain.done::<Summary>(ANN, Call { input, ..treasury.amend(&[]) });
        let [one, other] = [0, 1].map(|index| {
            let (changes, proof) = (changes[index].clone(), vec![leaves[1 - index]]);
            treasury.load(&Chunk { index: index as u32, changes, proof })
        });
        chain.run::<()>(ANN, one);
        chain.refuses(ANN, other, words);

        let mended = plan(&chain, std::slice::from_ref(&first));
        chain.import(&mended);
        chain.refuses(ANN, treasury.amend(&[Change::Add(second)]), words);
        assert_holds(&chain, std::slice::from_ref(&first));
    }
}

#[test]
fn an_amendment_is_made_whole_or_not_at_all() {
    let members = members(2, 8);
    let mut chain = Chain::with(&members);
    let first = Change::SetShares { id: members[0].id.clone(), shares: 5 };
    for (second, words) in [
        (
            Change::Move { id: members[0].id.clone(), address: members[1].address },
            "cannot have the address",
        ),
        (Change::Remove { id: "nobody".into() }, "nobody is not in the register"),
        (Change::Add(Member { id: "x".repeat(65), address: BOB, shares: 1 }), "1 to 64 bytes"),
    ] {
        chain.refuses(ANN, chain.treasury.amend(&[first.clone(), second]), words);
    }
    assert_holds(&chain, &members);
}

#[test]
fn every_kind_of_chunk_of_the_longest_ids_in_an_import_of_ten_million_is_a_short_call() {
    // Checking UTF-8 costs most where the widths of the characters alternate.
    for letters in ["a", "ø", "語", "𐐀", "aø", "a語", "a𐐀", "aaaaaaaaaaaaaaaø"] {
        for id_bytes in [8, MAX_ID_BYTES] {
            let (mut chain, mut all) = (Chain::empty(), members(2 * MANY as u64, 5));
            let named = |mark: &str, old: &Member| {
                let id: String = mark
                    .chars()
                    .chain(old.id.chars())
                    .chain(letters.chars().cycle())
                    .take(64)
                    .collect();
                Member { id: id[..id.floor_char_boundary(id_bytes)].into(), ..old.clone() }
            };
            let others = all[MANY..].iter().map(|old| named("r", old)).collect();
            all.iter_mut().for_each(|member| *member = named("", member));
            let first = all[..MANY].to_vec();
            let richer = first.iter().map(|old| Member { shares: old.shares + 1, ..old.clone() });
            for sheet in [first.clone(), richer.collect(), others, first.clone()] {
                let plan = chain.plan(&sheet).fitted(first_run());
                chain.call(ANN, chain.treasury.begin_import(&plan));
                let units = chain.run_all(chain.treasury.chunks(&plan).map(|call| (ANN, call)));
                println!("{letters} {id_bytes} {units}");
                assert!(Units(units) + LONGER_PROOF <= first_run(), "{letters}: {units}");
                assert_eq!(chain.members().len(), MANY);
            }
        }
    }
}

#[test]
fn a_large_import_resumes_however_it_was_cut() {
    let (all, leavers) = (members(3 * MANY as u64, 8), 700);
    let (old, new) = (&all[..MANY], &all[leavers..]);
    for (before, sheet) in [(&[][..], new), (old, new)] {
        for is_fitted in [false, true] {
            let mut chain = Chain::with(before);
            let (treasury, small) = (chain.treasury, chain.plan(sheet));
            let whole = if is_fitted { small.fitted(first_run()) } else { small };
            chain.call(ANN, treasury.begin_import(&whole));
            // The second round leaves fewer changes than are ever fitted.
            for (round, one_in) in [2, 9].into_iter().enumerate() {
                let import = chain.summary().import.unwrap();
                let loaded: Vec<LoadedChunk> = chain.view(treasury.register, "loaded_chunks", 0u32);
                let rest = chain.plan(sheet).resuming_or_fitted(&import, &loaded, first_run());
                assert_eq!((rest.is_resumed(), rest.action()), (true, whole.action()), "{round}");
                let some = treasury.chunks(&rest).enumerate().filter(|(at, _)| at % one_in != 0);
                chain.run_all(some.map(|(_, call)| (ANN, call)));
            }
            let import = chain.summary().import.unwrap();
            let loaded: Vec<LoadedChunk> = chain.view(treasury.register, "loaded_chunks", 0u32);
            chain.import(&chain.plan(sheet).resuming_or_fitted(&import, &loaded, first_run()));
            assert_eq!(chain.summary().import.unwrap().root, import.root);
            assert_holds(&chain, sheet);
        }
    }
}

#[test]
fn ids_that_extend_one_another_load_in_short_calls() {
    let mut members = members(2_000, 8);
    for (index, member) in members.iter_mut().enumerate() {
        member.id = format!("{}{index:04}", "x".repeat(index % 60));
    }
    let chain = Chain::with(&members[..1_900]);
    let least = Params::default().step_units;
    let (treasury, small) = (chain.treasury, chain.plan(&members));
    // A small chunk must fit the 400 units that the first release prepaid for it.
    for (plan, most) in [(small.clone().fitted(least), least.0), (small, 400)] {
        let mut chain = chain.clone();
        chain.call(ANN, treasury.begin_import(&plan));
        let units = chain.run_all(treasury.chunks(&plan).map(|call| (ANN, call)));
        assert!(units <= most, "{units} against {most}");
    }
}

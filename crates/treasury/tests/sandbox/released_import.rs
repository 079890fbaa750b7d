//! An import as releases up to 0.5.0 planned it, which could change ids and addresses. Tests make old
//! registers with it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use marrowgate_treasury::{
    Cause, Change, Chunk, ImportPlan, Member, Register, RegisterAction, Treasury,
};
use marrowgate_treasury_types::{leaf_of, parent_of};
use marrowgate_types::Call;

/// An import of any release.
#[derive(Clone)]
pub(crate) struct Import {
    pub(crate) action: RegisterAction,
    pub(crate) removals: Vec<Chunk>,
    pub(crate) additions: Vec<Chunk>,
}

impl Import {
    pub(crate) fn of(plan: &ImportPlan) -> Self {
        Self {
            action: plan.action(),
            removals: plan.removals().collect(),
            additions: plan.additions().collect(),
        }
    }

    /// None if the sheet has a retired address, unless it `restores` one that an import retired.
    pub(crate) fn released(register: &Register, sheet: &[Member], restores: bool) -> Option<Self> {
        let listed: HashMap<_, _> = sheet.iter().map(|it| (it.address, it)).collect();
        let (ids, held): (HashSet<_>, HashMap<_, _>) = (
            sheet.iter().map(|it| &it.id).collect(),
            register.members.iter().map(|it| (it.address, it)).collect(),
        );
        let (mut restored, mut given_up) = (Vec::new(), BTreeMap::new());
        for former in &register.former {
            let (address, is_present) =
                (former.address, register.members.iter().any(|it| it.id == former.id));
            match (former.cause, listed.get(&address)) {
                (Cause::Removed, None) => _ = given_up.insert(address, &former.id),
                (Cause::Left, Some(row))
                    if row.id == former.id && is_present && !held.contains_key(&address) =>
                {
                    restores.then_some(())?;
                }
                (Cause::Removed | Cause::Left, _) | (_, None) => {}
                (Cause::Replaced, _) if restores => restored.push(Change::Restore { address }),
                (Cause::Replaced | Cause::Moved, _) => return None,
            }
        }
        given_up.extend(
            held.values()
                .filter(|it| !listed.contains_key(&it.address))
                .map(|it| (it.address, &it.id)),
        );
        let retired = given_up
            .into_iter()
            .filter(|it| ids.contains(it.1))
            .map(|(address, _)| Change::Retire { address });
        let renumbered = renumbered(register, sheet);
        let leaving = register
            .members
            .iter()
            .filter(|old| listed.get(&old.address).is_none_or(|it| it.id != old.id));
        let removal = |(id, address): (&String, _)| match id.clone() {
            id if listed.contains_key(&address)
                && (!ids.contains(&id) || renumbered.contains(&id)) =>
            {
                Change::Leave { id }
            }
            id => Change::Remove { id },
        };
        let removals =
            BTreeMap::from_iter(leaving.map(|it| (&it.id, it.address))).into_iter().map(removal);
        let coming = BTreeMap::from_iter(listed.clone()).into_values().filter_map(|new| match held
            .get(&new.address)
        {
            Some(&old) if old == new => None,
            Some(old) if old.id == new.id => {
                Some(Change::SetShares { id: new.id.clone(), shares: new.shares })
            }
            _ => Some(Change::Add(new.clone())),
        });
        let stages = [
            (Vec::from_iter(removals.chain(restored)), 3),
            (coming.collect(), 5),
            (retired.collect(), 3),
        ];
        let [first, rest @ ..] =
            stages.map(|(all, each)| Vec::from_iter(all.chunks(each).map(<[_]>::to_vec)));
        Some(Self::of_chunks(register.revision, first, rest.concat()))
    }

    fn of_chunks(revision: u64, removals: Vec<Vec<Change>>, additions: Vec<Vec<Change>>) -> Self {
        let (first, all) = (removals.len(), [removals, additions].concat());
        let mut levels = vec![Vec::from_iter(all.iter().map(|it| leaf_of(it)))];
        levels[0].resize(all.len().next_power_of_two(), [0; 32]);
        while let level @ [_, _, ..] = &levels[levels.len() - 1][..] {
            levels.push(level.chunks(2).map(|it| parent_of(&it[0], &it[1])).collect());
        }
        let (root, chunks) = (levels.pop().unwrap()[0], all.len() as u32);
        let proof =
            |index: usize| (0..).zip(&levels).map(|(up, level)| level[index >> up ^ 1]).collect();
        let chunk = |(index, changes)| Chunk { index: index as u32, changes, proof: proof(index) };
        let mut removals = Vec::from_iter(all.into_iter().enumerate().map(chunk));
        let additions = removals.split_off(first);
        Self { action: RegisterAction::Import { revision, root, chunks }, removals, additions }
    }

    pub(crate) fn changes(&self) -> impl Iterator<Item = &Change> {
        self.removals.iter().chain(&self.additions).flat_map(|it| &it.changes)
    }

    pub(crate) fn begin(&self, treasury: Treasury) -> Call {
        treasury.propose_to_register(&self.action)
    }

    pub(crate) fn chunks(&self, treasury: Treasury) -> Vec<Call> {
        self.removals.iter().chain(&self.additions).map(|it| treasury.load(it)).collect()
    }
}

/// The ids that pass from one member to another, as when 1 and 2 become 2 and 3.
fn renumbered(register: &Register, sheet: &[Member]) -> BTreeSet<String> {
    let holders: HashMap<_, _> = register.members.iter().map(|it| (it.address, &it.id)).collect();
    let listed: HashMap<_, _> = sheet.iter().map(|it| (&it.id, it.address)).collect();
    let vacated = register.former.iter().filter(|it| !holders.contains_key(&it.address));
    let chain = |first: &Member| {
        let (mut ids, mut address) = (Vec::new(), first.address);
        while let Some(&id) = holders.get(&address) {
            let Some(&next) = listed.get(id) else { return ids };
            ids.push(id.clone());
            address = next;
        }
        let has_left = vacated.clone().any(|it| (it.cause, it.address) == (Cause::Left, address));
        if has_left { ids } else { Vec::new() }
    };
    let moving = vacated.clone().filter(|it| it.cause == Cause::Removed).map(|it| &it.id);
    let known = HashSet::<_>::from_iter(holders.values().copied().chain(moving));
    sheet.iter().filter(|row| !known.contains(&row.id)).flat_map(chain).collect()
}

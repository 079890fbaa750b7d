//! Checks what printed totals call their members.
//!
//! The totals have the ids of the moment at which they were printed, which they do not state. So they are
//! right if there is one revision of the register at which every member had the id of their line.

use std::collections::BTreeMap;

use marrowgate_ledger::State;
use marrowgate_treasury::present_ids::{FORMER_HOLDER, Renames, has_passed_on};
use marrowgate_treasury::{Summary, Who};
use marrowgate_types::{Address, Hash, Height, Ranges};

use super::dividends::view;

fn register_of(state: &State, fund: Address) -> Option<Address> {
    state.contract(fund).ok()??.reads.first().copied()
}

/// When each member whom the totals call a former holder was one. The register keeps only an id's last
/// holder, so this follows the replay.
#[derive(Debug, Default)]
pub(super) struct FormerHolders {
    /// By the member's number and id: the revisions at which the id had passed on.
    claims: BTreeMap<(u64, String), Ranges>,
    /// The register's code and revision, from each block that changed either.
    changes: BTreeMap<Height, (Hash, u64)>,
}

impl FormerHolders {
    /// Those among the `rows` of printed totals.
    pub(super) fn among(rows: impl Iterator<Item = Vec<String>>) -> Self {
        let claims = rows.filter_map(|row| {
            let id = row.first()?.strip_suffix(FORMER_HOLDER)?;
            Some(((row.get(1)?.parse().ok()?, id.into()), Ranges::default()))
        });
        Self { claims: claims.collect(), ..Self::default() }
    }

    /// Takes in the `state` after the next block.
    pub(super) fn follow(&mut self, state: &State, fund: Address) {
        if self.claims.is_empty() {
            return;
        }
        let Some(register) = register_of(state, fund) else { return };
        let code = state.contract(register).ok().flatten().map(|it| it.code_hash);
        let revision = view::<Summary>(state, register, "summary", &()).map(|it| it.revision);
        let is_new = |it: &_| self.changes.values().next_back() != Some(it);
        let Some(change @ (_, revision)) = code.zip(revision).filter(is_new) else { return };
        self.changes.insert(state.height(), change);
        for ((number, id), revisions) in &mut self.claims {
            let holder = view(state, register, "identity", &Who::Id(id.clone()));
            if has_passed_on(*number, holder.flatten()) {
                revisions.insert(revision..=u64::MAX);
            } else {
                revisions.remove(revision..=u64::MAX);
            }
        }
    }

    /// The revisions from block `since` on at which `id` had passed on from the member with `number`.
    fn revisions(&self, number: u64, id: &str, since: Height) -> Ranges {
        let first = self.changes.range(..=since).next_back().map_or(0, |(_, it)| it.1);
        let all = self.claims.get(&(number, id.into())).cloned().unwrap_or_default();
        all.within(&(first..=u64::MAX).into())
    }
}

pub(super) struct Naming<'a> {
    former: &'a FormerHolders,
    /// The block of the last payment that the totals count, before which they cannot have been printed.
    since: Height,
    renames: Renames,
    /// The revisions that fit all the lines so far.
    revisions: Ranges,
}

impl<'a> Naming<'a> {
    pub(super) fn of(
        state: &State,
        fund: Address,
        former: &'a FormerHolders,
        since: Height,
    ) -> Option<Self> {
        let register = register_of(state, fund)?;
        let (mut renames, mut is_sound) = (Renames::default(), true);
        let add = |key: &[u8], value: &[u8]| {
            is_sound &= renames.add(key, value).is_some();
            is_sound
        };
        state.visit_storage(register, Renames::PREFIX, &[], add).ok()?;
        is_sound.then(|| Self { former, since, renames, revisions: (0..=u64::MAX).into() })
    }

    /// The right name for the next `member`, who was last paid under that id. It is the `printed` one if that fits.
    pub(super) fn settle(&mut self, member: (u64, &str), printed: Option<&String>) -> String {
        let printed = printed.map_or("", |it| it);
        let mut revisions = self.renames.revisions_as(member, printed);
        if let Some(id) = printed.strip_suffix(FORMER_HOLDER) {
            let passed_on = self.former.revisions(member.0, id, self.since);
            revisions = revisions.with(&self.renames.revisions_as(member, id).within(&passed_on));
        }
        let revisions = revisions.within(&self.revisions);
        if revisions.is_empty() {
            return self.renames.at(member, self.revisions.last().unwrap_or_default()).into();
        }
        self.revisions = revisions;
        printed.into()
    }
}

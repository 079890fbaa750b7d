//! From what the proposer of an import has published to a sheet, which an approver plans again.

use std::sync::Arc;

use borsh::BorshDeserialize;
use marrowgate_types::Address;

use crate::accounts::lacks_address;
use crate::narrowing::Narrowing;
use crate::packing::FirstRuns;
use crate::plan::check_one;
use crate::{Change, Member, Register, Roster};

/// What a proposer says that their import does to the register's rows.
pub(crate) struct Edits {
    /// Only their ids count.
    gone: Roster,
    come: Arc<Roster>,
    /// Only their ids and shares count.
    shares: Roster,
    pub(crate) first_runs: FirstRuns,
}

impl Edits {
    /// Reads what [`ImportPlan::published`](crate::ImportPlan::published) gives, or what an earlier release published.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let [mut gone, mut come, mut shares] = <[Roster; 3]>::default();
        let mut note = |change| {
            match change {
                Change::Add(new) if lacks_address(&new) || check_one(&new).is_err() => return None,
                Change::Add(new) => come.try_push(&new).ok()?,
                Change::Remove { id } | Change::Leave { id } => gone.set_shares(id, 0),
                Change::SetShares { id, shares: new } => shares.set_shares(id, new),
                _ => {}
            }
            Some(())
        };
        let removed = read_list(&mut bytes, |id| note(Change::Remove { id }))?;
        let added = read_list(&mut bytes, |new| note(Change::Add(new)))?;
        let mut first_runs = FirstRuns::default();
        if (removed, added) == (0, 0) {
            read_list(&mut bytes, |chunk: Vec<Change>| {
                first_runs.allow(&chunk);
                chunk.into_iter().try_for_each(&mut note)
            })?;
        }
        Some(Self { gone, come: come.into(), shares, first_runs })
    }
}

/// Decodes a list an item at a time, and returns its length.
fn read_list<T: BorshDeserialize>(
    bytes: &mut &[u8],
    mut visit: impl FnMut(T) -> Option<()>,
) -> Option<u32> {
    let length = u32::deserialize(bytes).ok()?;
    (0..length).try_for_each(|_| visit(T::deserialize(bytes).ok()?))?;
    Some(length)
}

/// Is shown each member of a register in turn, and keeps those on whom the edits bear.
pub(crate) struct Replanning<'a> {
    edits: &'a Edits,
    /// None once the edits have proved to be those of no sheet.
    narrowing: Option<Narrowing>,
}

impl<'a> Replanning<'a> {
    /// The `register` at `guardian` has all but its members so far.
    pub(crate) fn new(guardian: Address, register: Register, edits: &'a Edits) -> Self {
        Self { edits, narrowing: Some(Narrowing::new(guardian, register, edits.come.clone())) }
    }

    pub(crate) fn add(&mut self, old: &Member) {
        let Some(narrowing) = &mut self.narrowing else { return };
        let Edits { gone, shares, .. } = self.edits;
        let shares = shares.with_id(&old.id).map(|row| shares.shares(row));
        if gone.with_id(&old.id).is_some() {
            narrowing.add(old);
        } else if (shares.is_some() || narrowing.is_entangled(old))
            && narrowing.add_staying(old, shares.unwrap_or(old.shares)).is_err()
        {
            self.narrowing = None;
        }
    }

    /// Those members and their sheet, if the edits give one.
    pub(crate) fn finish(self) -> Option<Narrowing> {
        self.narrowing
    }
}

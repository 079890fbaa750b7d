//! Checks what printed totals call their members.
//!
//! The totals have the ids of the moment at which they were printed, which they do not state. So they are
//! right if there is one revision of the register at which every member had the id of their line.

use marrowgate_ledger::State;
use marrowgate_treasury::Who;
use marrowgate_treasury::present_ids::{FORMER_HOLDER, Renames, has_passed_on};
use marrowgate_types::{Address, Ranges};

use super::dividends::view;

pub(super) struct Naming<'a> {
    state: &'a State,
    register: Address,
    renames: Renames,
    /// The revisions that fit all the lines so far.
    revisions: Ranges,
}

impl<'a> Naming<'a> {
    pub(super) fn of(state: &'a State, fund: Address) -> Option<Self> {
        let register = *state.contract(fund).ok()??.reads.first()?;
        let (mut renames, mut is_sound) = (Renames::default(), true);
        let add = |key: &[u8], value: &[u8]| {
            is_sound &= renames.add(key, value).is_some();
            is_sound
        };
        state.visit_storage(register, Renames::PREFIX, &[], add).ok()?;
        is_sound.then(|| Self { state, register, renames, revisions: (0..=u64::MAX).into() })
    }

    /// The right name for the next `member`, who was last paid under that id. It is the `printed` one if that fits.
    pub(super) fn settle(&mut self, member: (u64, &str), printed: Option<&String>) -> String {
        let printed = printed.map_or("", |it| it);
        let is_former = |id: &&str| {
            let holder = view(self.state, self.register, "identity", &Who::Id((*id).into()));
            has_passed_on(member.0, holder.flatten())
        };
        let id = printed.strip_suffix(FORMER_HOLDER).filter(is_former).unwrap_or(printed);
        let revisions = self.renames.revisions_as(member, id).within(&self.revisions);
        if revisions.is_empty() {
            return self.renames.at(member, self.revisions.last().unwrap_or_default()).into();
        }
        self.revisions = revisions;
        printed.into()
    }
}

//! Changing a tree without copying the branches that nothing else can reach.
//!
//! A contract's storage is changed by one call after another, and no one holds the versions in
//! between. The result is that of a copying update, to which anything unusual is left.

use super::{
    Totals,
    branch::{self, Branch},
    change::{Change, by_slot},
    update::Updater,
};
use crate::{Result, link::Link};

/// Bounds the recursion. Only keys that were chosen for it lie deeper.
pub(super) const MOST_LEVELS: usize = 16;

impl Updater<'_> {
    /// Gives the totals before and after, if anything changed. An error leaves `link` unusable.
    pub(super) fn apply_in_place(
        &mut self,
        link: &mut Link,
        changes: &[Change<'_>],
        levels: usize,
    ) -> Result<Option<(Totals, Totals)>> {
        let keeps_slots = |branch: &Branch<'_>| {
            let has_prefix = |it: &Change<'_>| branch.shared_with(it.key()) == branch.depth;
            changes.iter().all(|change| change.sets() && has_prefix(change))
                && by_slot(changes, branch.depth).all(|(slot, _)| branch.child(slot).is_some())
        };
        let own = link.unshared().filter(|_| levels > 0);
        let Some((node, hash)) =
            own.filter(|(node, _)| Branch::of_parent(node).is_some_and(|it| keeps_slots(&it)))
        else {
            return Ok(self.apply(link, changes)?.map(|changed| {
                *link = changed.link;
                (changed.before, changed.after)
            }));
        };
        let Branch { depth, slots, totals: before, .. } =
            Branch::of_parent(node).expect("it is one");
        let mut after = None;
        for (slot, group) in by_slot(changes, depth) {
            let child = &mut node.links[branch::position(slots, slot)];
            if let Some((was, is)) = self.apply_in_place(child, group, levels - 1)? {
                after = Some(after.unwrap_or(before) + is - was);
            }
        }
        let Some(after) = after else { return Ok(None) };
        hash.take();
        branch::set_totals(node, after, &mut self.scratch);
        if after.fits_bucket() {
            self.children.extend_from_slice(&node.links);
            *link = self.join(changes[0].key(), depth, after, slots)?;
        }
        Ok(Some((before, after)))
    }
}

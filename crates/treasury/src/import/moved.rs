//! The rows that would let a mistaken address outlast the undoing of its import.
//!
//! A row with no address, or `new`, keeps the present one. Nothing records which import was the mistake, so the
//! importer must state the address of each member whom any import has moved.

use std::collections::HashSet;

use crate::batch::NAMES_PER_VIEW;
use crate::{BadMembers, Cause, Error, Reader, Roster, Unsure};

/// Fails if `sheet` has such a row.
pub(super) async fn check(reader: &Reader, sheet: &Roster) -> Result<(), Error> {
    let is_bare = |id| sheet.with_id(id).is_some_and(|row| sheet.lacks_address(row));
    let former = reader.former().await?;
    let by_import = former.iter().filter(|it| matches!(it.cause, Cause::Replaced | Cause::Removed));
    let given_up = Vec::from_iter(by_import.filter(|it| is_bare(&it.id)));
    let (mut first, mut moved) = (None, HashSet::new());
    for some in given_up.chunks(NAMES_PER_VIEW) {
        let ids = Vec::from_iter(some.iter().map(|it| &*it.id));
        for member in reader.excerpt(&ids, &[]).await?.members {
            if let Some(old) =
                some.iter().find(|it| it.id == member.id && it.address != member.address)
            {
                let (id, earlier, present) = (member.id, old.address, member.address);
                moved.insert(id.clone());
                first.get_or_insert(Unsure::MayBeMisplaced { id, earlier, present });
            }
        }
    }
    first.map_or(Ok(()), |first| Err(BadMembers::Unsure { first, others: moved.len() - 1 }.into()))
}

//! Whom the undoing of a mistaken import brings back by their id alone.
//!
//! Those are only the members whom that import removed. An earlier leaver's id may be a joiner's by now.

use std::collections::HashMap;

use borsh::BorshDeserialize;
use marrowgate_types::Address;

use crate::people::{People, Removal};
use crate::{
    BadMembers, Error, ImportPlan, Member, Reader, Roster, Summary, UNSTATED, Unsure, Vouched,
};

/// The prefix under which the register stores the last member to be taken out under each id.
const TRACES: &[u8] = b"l";

/// The rows of a sheet that have just a leaver's id, each with that leaver's address.
pub(super) struct Leavers(HashMap<u32, Address>);

impl Leavers {
    pub(super) fn of(plan: &ImportPlan) -> Option<Self> {
        let (rows, sides) = (&plan.review().rows, plan.review().rows.sides());
        let (people, sheet) =
            (People::of(rows, Removal::Implied, Vouched::default()), sides.sheet());
        let bare =
            (0..sheet.len()).filter(|&row| sides.is_joiner(row) && sheet.address(row) == UNSTATED);
        let found = bare.filter_map(|row| Some((row, people.sole_leaver(sheet.id(row))?)));
        Some(Self(found.collect())).filter(|it| !it.0.is_empty())
    }

    /// Their `sheet`, with the addresses filled in.
    pub(super) fn fill(&self, sheet: &Roster) -> Result<Roster, BadMembers> {
        let mut filled = Roster::default();
        for (row, member) in (0..).zip(sheet.iter()) {
            filled.try_push(&Member {
                address: self.0.get(&row).copied().unwrap_or(member.address),
                ..member
            })?;
        }
        Ok(filled)
    }

    /// Fails unless one change removed them all. That must be the register's latest, unless they `are_vouched` for.
    pub(super) async fn check(
        &self,
        reader: &Reader,
        sheet: &Roster,
        are_vouched: bool,
    ) -> Result<(), Error> {
        let (summary, removed_at) = (reader.summary().await?, removals(reader).await?);
        let left = self
            .0
            .iter()
            .map(|(&row, &address)| (removed_at.get(&address).copied().unwrap_or(0), row, address));
        let last = left.clone().map(|it| it.0).max().unwrap_or(0);
        let mistake = first_revision_of(last, &summary);
        let earlier = left.filter(|it| it.0 < mistake);
        let (first, others) = if let Some((_, row, address)) = earlier.clone().min() {
            let id = sheet.id(row).to_owned();
            (Unsure::Returning { earlier: id.clone(), id, address }, earlier.count() - 1)
        } else if let Some(&row) = self.0.keys().min()
            && !are_vouched
            && mistake != first_revision_of(summary.revision, &summary)
        {
            (Unsure::LeftEarlier(sheet.id(row).into()), self.0.len() - 1)
        } else {
            return Ok(());
        };
        Err(BadMembers::Unsure { first, others }.into())
    }
}

/// Where the change that made `revision` began. Each chunk of an import makes a revision.
fn first_revision_of(revision: u64, summary: &Summary) -> u64 {
    let import =
        summary.import.as_ref().map(|it| it.revision + 1..=it.revision + 1 + u64::from(it.loaded));
    import.filter(|it| it.contains(&revision)).map_or(revision, |it| *it.start())
}

/// By address, the last revision that took a member out from there. Releases before 0.4.0 recorded none.
async fn removals(reader: &Reader) -> Result<HashMap<Address, u64>, Error> {
    let (mut all, mut next) = (HashMap::new(), Some(TRACES.to_vec()));
    while let Some(from) = next {
        let mut page = reader.client().storage(reader.treasury().register, TRACES, &from).await?;
        next = page.next.take();
        let read = page.each(|_, mut value| {
            let (_, address, ..) =
                <(u64, Address, Option<u64>, bool, bool)>::deserialize(&mut value).ok()?;
            let last = all.entry(address).or_insert(0);
            *last = Option::<u64>::deserialize(&mut value).ok().flatten().unwrap_or(0).max(*last);
            Some(())
        });
        read.ok_or_else(|| Error::BadReply("storage".into()))?;
    }
    Ok(all)
}

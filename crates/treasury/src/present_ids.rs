//! What the members in old payouts are called now.
//!
//! A row has the id of its record date, and a treasurer's own records go by the present ones. Since then the
//! member may have been renamed, or may have left, and their id may have gone to someone else.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::BorshDeserialize;
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_types::{Hash, Ranges};

use crate::batch::NAMES_PER_VIEW;
use crate::taken_out::{TRACES, each_stored};
use crate::{Error, Identity, Reader, Who};

/// Follows the id of a member who has left, if someone else has had it since.
pub const FORMER_HOLDER: &str = " (former holder)";

/// How many ids are looked up at once.
const READS_AT_ONCE: usize = 16;

/// The ids of each member who has had more than one.
#[derive(Default)]
pub struct Renames(BTreeMap<u64, Vec<(u64, String)>>);

impl Renames {
    /// The register's prefix for them. A key has a member's number and the last revision at which they had the id.
    pub const PREFIX: &[u8] = b"j";

    /// Adds the next of the register's entries.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        let (number, until) = key.strip_prefix(Self::PREFIX)?.split_first_chunk()?;
        let id = (u64::from_be_bytes(until.try_into().ok()?), borsh::from_slice(value).ok()?);
        self.0.entry(u64::from_be_bytes(*number)).or_default().push(id);
        Some(())
    }

    /// The ids of the member with `number` from `id` on, each with its last revision.
    fn since(&self, number: u64, id: &str) -> &[(u64, String)] {
        let ids = self.0.get(&number).map_or(&[][..], |it| it);
        &ids[ids.iter().position(|it| it.1 == id).unwrap_or(ids.len())..]
    }

    /// What the member with `number`, who was paid as `id`, had come to be called at `revision`.
    pub fn at<'a>(&'a self, (number, id): (u64, &'a str), revision: u64) -> &'a str {
        self.since(number, id).iter().find(|it| it.0 >= revision).map_or(id, |it| &it.1)
    }

    fn latest<'a>(&'a self, number: u64, id: &'a str) -> &'a str {
        self.at((number, id), u64::MAX)
    }

    /// The revisions at which the member with `number`, who was paid as `id`, had come to be called `name`.
    pub fn revisions_as(&self, (number, id): (u64, &str), name: &str) -> Ranges {
        let ids = self.since(number, id);
        if ids.is_empty() && id == name {
            return (0..=u64::MAX).into();
        }
        let firsts = [0].into_iter().chain(ids.iter().map(|it| it.0.saturating_add(1)));
        firsts.zip(ids).filter(|(_, it)| it.1 == name).map(|(first, it)| first..=it.0).collect()
    }
}

/// Whether the id of the member with `number` has passed on, if `holder` has it or had it last.
pub fn has_passed_on(number: u64, holder: Option<Identity>) -> bool {
    holder.is_some_and(|it| !it.is_unknown && it.number != number)
}

/// The present ids of some members.
pub struct PresentIds {
    renames: Renames,
    /// The numbers of those whose last id is someone else's now.
    former_holders: BTreeSet<u64>,
}

impl PresentIds {
    /// Looks up the members who were `paid`, each by their number and the id of their last row.
    pub async fn read<'a>(
        reader: &Reader,
        paid: impl Iterator<Item = (u64, &'a str)>,
    ) -> Result<Self, Error> {
        let (mut renames, mut is_sound) = (Renames::default(), true);
        each_stored(reader, Renames::PREFIX, |key, value| {
            is_sound &= renames.add(key, value).is_some();
        })
        .await?;
        if !is_sound {
            return Err(Error::BadReply("storage".into()));
        }
        let latest = paid.map(|(number, id)| (number, renames.latest(number, id)));
        let former_holders = former_holders(reader, latest).await?;
        Ok(Self { renames, former_holders })
    }

    /// What to call the member with `number`, who was last paid as `id`.
    pub fn of(&self, number: u64, id: &str) -> String {
        let mark = if self.former_holders.contains(&number) { FORMER_HOLDER } else { "" };
        format!("{}{mark}", self.renames.latest(number, id))
    }
}

/// The numbers of those `members` whose ids have passed on. A register has many leavers, so only an id that
/// has been in use again is looked up by itself.
async fn former_holders<'a>(
    reader: &Reader,
    members: impl Iterator<Item = (u64, &'a str)>,
) -> Result<BTreeSet<u64>, Error> {
    let mut last_leavers = HashMap::<[u8; 16], u64>::new();
    each_stored(reader, TRACES, |key, mut value| {
        last_leavers.extend(key.last_chunk().copied().zip(u64::deserialize(&mut value).ok()));
    })
    .await?;
    let (mut left, mut reused) = (Vec::new(), Vec::new());
    for member @ (number, id) in members {
        match last_leavers.get(&Hash::of(id.as_bytes()).0[..16]) {
            Some(&last) if last == number => left.push(member),
            Some(_) => reused.push(member),
            None => {}
        }
    }
    for some in left.chunks(NAMES_PER_VIEW) {
        let holders = reader.excerpt(&Vec::from_iter(some.iter().map(|it| it.1)), &[]).await?;
        let held = BTreeSet::from_iter(holders.members.iter().map(|it| &*it.id));
        reused.extend(some.iter().filter(|it| held.contains(it.1)));
    }
    let look_up = async |(number, id): (u64, &str)| {
        let holder = reader.identity(&Who::Id(id.into())).await?;
        Ok::<_, Error>(has_passed_on(number, holder).then_some(number))
    };
    let found: Vec<_> =
        stream::iter(reused).map(look_up).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use marrowgate_types::encode;

    use super::*;

    #[test]
    fn a_member_has_each_id_between_two_renames_and_none_from_before_their_row() {
        let mut renames = Renames::default();
        for (until, id) in [(3, "a"), (5, "b"), (8, "c"), (u64::MAX, "b")] {
            let key = [Renames::PREFIX, &7u64.to_be_bytes(), &until.to_be_bytes()].concat();
            renames.add(&key, &encode(id)).unwrap();
        }
        assert_eq!([renames.latest(7, "a"), renames.latest(8, "a")], ["b", "a"]);
        assert_eq!(renames.revisions_as((7, "a"), "b"), Ranges::from_iter([4..=5, 9..=u64::MAX]));
        assert!(renames.revisions_as((7, "c"), "a").is_empty());
        assert!(renames.revisions_as((8, "a"), "a").contains(4));
        assert!(renames.revisions_as((8, "a"), "b").is_empty());
    }
}

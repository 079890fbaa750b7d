//! The rows of a sheet that join under an id which the register has taken out before.
//!
//! Such a row may be that member, or a newcomer who was given the id. An address or `new` says which. So does
//! an importer who names the import that removed them as a mistake, by its *revision*.

use std::collections::{BTreeSet, HashMap};

use borsh::BorshDeserialize;
use marrowgate_types::{Address, Hash};

use crate::{
    BadMembers, Cause, Error, Former, ImportPlan, Member, NEW_ACCOUNT, Reader, Roster, UNSTATED,
    Unsure, Who,
};

/// The prefix under which the register stores the last member to be taken out under each id.
pub(crate) const TRACES: &[u8] = b"l";
/// The same for its totals before each change, by the revision that it had then.
const TOTALS: &[u8] = b"S";

#[derive(Clone, Copy)]
struct Trace {
    address: Address,
    /// The last revision of the change that took them out, which its command printed. Releases before 0.4.0 recorded none.
    change: Option<u64>,
}

/// Who was last taken out under each id.
pub(crate) struct TakenOut {
    /// By half of an id's hash.
    traces: HashMap<[u8; 16], Trace>,
    /// The changes that the importer calls mistakes.
    undone: BTreeSet<u64>,
    /// The [`Trace::change`] of the import that is half loaded, if one is.
    unfinished: Option<Option<u64>>,
}

impl TakenOut {
    /// An import makes a revision with each chunk, and `undo` may name it by any of them.
    pub(crate) async fn read(reader: &Reader, undo: &[u64]) -> Result<Self, Error> {
        let (summary, mut starts, mut traces) =
            (reader.summary().await?, BTreeSet::new(), HashMap::new());
        each_stored(reader, TOTALS, |key, _| {
            starts.extend(key.last_chunk().map(|it| u64::from_be_bytes(*it) + 1));
        })
        .await?;
        let change_of = |revision: u64| {
            starts.range(..=revision).next()?;
            Some(
                starts
                    .range(revision.saturating_add(1)..)
                    .next()
                    .map_or(summary.revision, |next| next - 1),
            )
        };
        each_stored(reader, TRACES, |key, mut value| {
            let head = <(u64, Address, Option<u64>, bool, bool)>::deserialize(&mut value);
            let change = Option::<u64>::deserialize(&mut value).ok().flatten().and_then(change_of);
            traces.extend(
                key.last_chunk()
                    .zip(head.ok())
                    .map(|(key, it)| (*key, Trace { address: it.1, change })),
            );
        })
        .await?;
        let known = |&it: &u64| {
            change_of(it).filter(|_| it <= summary.revision).ok_or(Error::NoSuchRevision(it))
        };
        let undone = undo.iter().map(known).collect::<Result<_, _>>()?;
        let unfinished = summary.unfinished_import().map(|it| change_of(it.revision + 1));
        Ok(Self { traces, undone, unfinished })
    }

    fn trace(&self, id: &str) -> Option<Trace> {
        self.traces.get(Hash::of(id.as_bytes()).0.first_chunk::<16>()?).copied()
    }

    fn is_undone(&self, trace: Trace) -> bool {
        trace.change.is_some_and(|it| self.undone.contains(&it))
    }

    /// The address at which each of these `ids` comes back, if a change that is undone removed it and no
    /// member has it now.
    pub(crate) async fn returning(
        &self,
        reader: &Reader,
        ids: impl Iterator<Item = &str>,
    ) -> Result<HashMap<String, Address>, Error> {
        let undone = |id| Some((id, self.trace(id).filter(|&it| self.is_undone(it))?.address));
        let mut found = HashMap::<_, _>::from_iter(ids.filter_map(undone));
        let (mut back, ids) = (HashMap::new(), Vec::from_iter(found.keys().copied()));
        for some in ids.chunks(crate::batch::NAMES_PER_VIEW) {
            let addresses = Vec::from_iter(some.iter().map(|id| found[id]));
            let known = reader.excerpt(some, &addresses).await?;
            let held = BTreeSet::from_iter(known.members.iter().map(|it| it.address));
            known.members.iter().for_each(|it| _ = found.remove(&*it.id));
            let is_theirs = |it: &Former| {
                it.cause == Cause::Left
                    && found.get(&*it.id) == Some(&it.address)
                    && !held.contains(&it.address)
            };
            back.extend(known.former.into_iter().filter(is_theirs).map(|it| (it.id, it.address)));
        }
        Ok(back)
    }

    /// `sheet`, with the addresses of those who come back, if any do.
    pub(crate) async fn fill(
        &self,
        reader: &Reader,
        sheet: &Roster,
    ) -> Result<Option<Roster>, Error> {
        let bare = (0..sheet.len()).filter(|&row| sheet.address(row) == UNSTATED);
        let back = self.returning(reader, bare.map(|row| sheet.id(row))).await?;
        if back.is_empty() {
            return Ok(None);
        }
        let mut filled = Roster::default();
        for member in sheet.iter() {
            let address = back.get(&member.id).copied().unwrap_or(member.address);
            filled.try_push(&Member { address, ..member })?;
        }
        Ok(Some(filled))
    }

    /// Fails if a joiner of `plan` may be someone who was taken out. `written` gives a row's cell of addresses.
    pub(crate) async fn check(
        &self,
        reader: &Reader,
        plan: &ImportPlan,
        written: impl Fn(&str) -> Address,
    ) -> Result<(), Error> {
        let (rows, sides) = (&plan.review().rows, plan.review().rows.sides());
        let removed = rows.pairs().filter(|it| it.row().is_none()).filter_map(|it| it.holder());
        let removed = BTreeSet::from_iter(removed.map(|it| sides.old_address(it)));
        let joiners = rows.pairs().filter(|it| it.holder().is_none()).filter_map(|it| it.row());
        let (mut first, mut count) = (None, 0);
        for row in joiners {
            let id = sides.sheet().id(row);
            let Some(trace @ Trace { address, change }) = self.trace(id) else { continue };
            let is_bare = written(id) == UNSTATED;
            let is_in_doubt = is_bare
                || address != sides.new_address(row)
                    && (self.unfinished == Some(change)
                        || written(id) == NEW_ACCOUNT && self.is_undone(trace));
            // A row may say `new` ever since its member joined, and so outlast a change of their id.
            let may_be_stale = written(id) == NEW_ACCOUNT && !removed.is_empty();
            if is_in_doubt && first.is_some() {
                count += 1;
            } else if is_in_doubt || may_be_stale {
                let member = reader.identity(&Who::Id(id.into())).await?.and_then(|it| it.member);
                let why = match member {
                    Some(it) if is_in_doubt || removed.contains(&it.address) => {
                        Unsure::EarlierId { id: id.into(), present: it.id }
                    }
                    _ if !is_in_doubt => continue,
                    _ if is_bare => Unsure::HasLeft { id: id.into(), address, change },
                    _ => Unsure::JustRemoved { id: id.into(), address },
                };
                (first, count) = (first.or(Some(why)), count + 1);
            }
        }
        first.map_or(Ok(()), |first| Err(BadMembers::Unsure { first, others: count - 1 }.into()))
    }
}

/// Shows `read` each key and value that the register stores under `prefix`.
pub(crate) async fn each_stored(
    reader: &Reader,
    prefix: &[u8],
    mut read: impl FnMut(&[u8], &[u8]),
) -> Result<(), Error> {
    let mut next = Some(prefix.to_vec());
    while let Some(from) = next {
        let mut page = reader.client().storage(reader.treasury().register, prefix, &from).await?;
        next = page.next.take();
        let shown = page.each(|key, value| {
            read(key, value);
            Some(())
        });
        shown.ok_or_else(|| Error::BadReply("storage".into()))?;
    }
    Ok(())
}

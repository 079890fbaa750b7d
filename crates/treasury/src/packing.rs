//! How an import's changes are cut into chunks.
//!
//! A chunk should be as large as a first run allows, since each brings a proof and starts the module.
//! One that is larger locks the register for a block, which would make a large import take hours.
//!
//! Where a chunk ends depends on its own changes alone. So the changes of any chunks, put together,
//! fall into the same chunks again, and an import can be resumed.

use marrowgate_types::Units;

use crate::Change;

/// An import of no more changes is cut as the first release cut it. It loads in a block either way.
const FEW_CHANGES: usize = 2_000;
/// What the first release prepaid for each of its chunks.
const SMALL_CHUNK: Units = Units(400);
/// What a chunk takes beside its changes, in the deepest tree.
const OVERHEAD: Units = Units(200);
/// The most that one change takes.
const DEAREST: Units = Units(150);
/// The register limits its input, and a proof needs room too.
const MOST_BYTES: usize = 3_500;

/// A way of cutting.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Packing {
    /// Three changes that write the record of a former address, or five others. The first release
    /// knew only this, so its imports can be approved and resumed.
    Small,
    /// As many as fit a first run.
    Fitted {
        first_run: Units,
        /// Whether nobody has ever left an address, which makes an addition cheaper.
        is_fresh: bool,
    },
}

impl Packing {
    /// How a new import of so many `changes` is cut, on a chain whose first runs have this many units.
    pub(crate) fn of_new(changes: usize, first_run: Units, is_fresh: bool) -> Self {
        let is_small = changes <= FEW_CHANGES && first_run >= SMALL_CHUNK;
        if is_small { Self::Small } else { Self::Fitted { first_run, is_fresh } }
    }

    /// `changes` must not mix those that write the record of a former address with the others.
    pub(crate) fn cut(
        self,
        changes: impl IntoIterator<Item = Change>,
    ) -> impl Iterator<Item = Vec<Change>> {
        let mut changes = changes.into_iter().fuse();
        std::iter::from_fn(move || {
            let (mut chunk, mut units, mut bytes) = (Vec::new(), OVERHEAD, 0);
            for change in changes.by_ref() {
                let mut is_full = chunk.len() + 1 >= least_changes(&change, self == Self::Small);
                if let Self::Fitted { first_run, is_fresh } = self {
                    units += most_units(&change, is_fresh);
                    bytes += borsh::object_length(&change).expect("a change has a length");
                    is_full &= units + DEAREST > first_run || bytes > MOST_BYTES;
                }
                chunk.push(change);
                if is_full {
                    break;
                }
            }
            Some(chunk).filter(|chunk| !chunk.is_empty())
        })
    }
}

/// How many changes like this one a full chunk has, however small a first run is.
fn least_changes(change: &Change, is_small: bool) -> usize {
    match change {
        Change::Add(_) | Change::SetShares { .. } if is_small => 5,
        // Five additions do not quite fit the least first run.
        Change::Add(_) | Change::SetShares { .. } => 4,
        _ => 3,
    }
}

/// The least first run at which none of some chunks would have ended sooner, for a register that is not
/// fresh and for one that is. It cuts them just as the first run that they were fitted to did.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct FirstRuns([Units; 2]);

impl FirstRuns {
    pub(crate) fn allow(&mut self, chunk: &[Change]) {
        let Some((last, earlier)) = chunk.split_last() else { return };
        if earlier.len() >= least_changes(last, false) {
            for (least, is_fresh) in self.0.iter_mut().zip([false, true]) {
                let units = earlier.iter().map(|it| most_units(it, is_fresh).0).sum();
                *least = (OVERHEAD + Units(units) + DEAREST).max(*least);
            }
        }
    }

    pub(crate) fn packing(self, is_fresh: bool) -> Packing {
        Packing::Fitted { first_run: self.0[usize::from(is_fresh)], is_fresh }
    }
}

/// The most that a chunk of these changes takes.
pub(crate) fn chunk_units(changes: &[Change]) -> Units {
    // Twice that, since a member with many earlier ids costs more than a plan can know.
    let each = changes.iter().map(|change| 2 * most_units(change, false).0);
    OVERHEAD + Units(each.sum())
}

/// A test holds these against the ids that are costliest to decode.
fn most_units(change: &Change, is_fresh: bool) -> Units {
    let (fixed, per_ten_bytes, id) = match change {
        Change::Add(new) if is_fresh => (27, 4, &*new.id),
        Change::Add(new) => (75, 11, &*new.id),
        Change::SetShares { id, .. } => (19, 5, &**id),
        Change::Remove { id } | Change::Leave { id } => (45, 8, &**id),
        Change::Retire { .. } | Change::Restore { .. } | Change::Link { .. } => (40, 0, ""),
        _ => return DEAREST,
    };
    Units(fixed + (id.len() as u64 * per_ten_bytes).div_ceil(10))
}

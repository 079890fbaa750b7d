//! The chunks that turn the register into a sheet.
//!
//! A plan depends only on the register and the set of members, not on the order of rows. So officers who each
//! import their own copy of a sheet approve the same root.
//!
//! Changes are in a fixed order, and [cut](crate::packing) in a fixed way. So when some are loaded, the difference that is
//! left falls into exactly the chunks that are not, and an import resumes with no local record.

use std::collections::{HashMap, HashSet};

use marrowgate_treasury_types::{Digest, leaf_of};
use marrowgate_types::{Address, Units, encode};

use crate::accounts::lacks_address;
use crate::merkle::{PADDING, Tree};
use crate::packing::Packing;
use crate::retirement::{Replaced, Retirements};
use crate::{
    BadName, Change, Chunk, Former, Import, LoadedChunk, Member, NOBODY, RegisterAction, Review,
    Roster, RowChange, Totals, check_name,
};

/// Why a list of members cannot be a register.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadMembers {
    #[error("the member id {0:?} {1}")]
    Id(String, BadName),
    #[error("money sent to member {id:?} would be stranded, since their address is {what}")]
    Strands { id: String, what: &'static str },
    #[error("the member {0:?} is listed twice")]
    RepeatedId(String),
    #[error(
        "the sheet has {new:?} in place of member {old:?}, as if a program had rewritten the number: \
         write the id as the register has it"
    )]
    Rewritten { old: String, new: String },
    #[error("two members have the address {0}")]
    RepeatedAddress(Address),
    #[error("the members have {} of the addresses that are retired: give others", .0.len())]
    Retired(Vec<Former>),
    #[error(
        "member {id:?} has no address, and may be {earlier:?}, who {state} {address}. If they are, \
         write that address in their row. If they are someone else, write `new` there{}",
        if *.others > 0 { format!(". {} more rows are like that", .others) } else { String::new() }
    )]
    MayBeEarlier {
        id: String,
        earlier: String,
        state: &'static str,
        address: Address,
        others: usize,
    },
}

/// How much an import has left to change, by kind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Difference {
    /// Members in the sheet only.
    pub added: u64,
    /// Members in the register only.
    pub removed: u64,
    /// Members in both, with another address or other shares.
    pub changed: u64,
    /// Members whose id is corrected: the sheet has another at their address.
    pub renamed: u64,
    /// Addresses that it retires.
    pub retired: u64,
    /// Addresses in the sheet that an earlier import retired, and that this one brings back.
    pub restored: u64,
}

/// What an import is planned from.
#[derive(Debug, Clone, Default)]
pub struct Register {
    /// The revision that was read.
    pub revision: u64,
    /// Every member.
    pub members: Vec<Member>,
    /// Every address that a member has left.
    pub former: Vec<Former>,
}

/// An import, or what is left of one.
#[derive(Debug, Clone)]
pub struct ImportPlan {
    revision: u64,
    difference: Difference,
    /// A moved member is removed and added, so that members can trade addresses.
    removals: Vec<Vec<Change>>,
    additions: Vec<Vec<Change>>,
    review: Review,
    is_resumed: bool,
    /// Whether nobody has left an address, or will by this import.
    is_fresh: bool,
    /// The index of each chunk of `removals` and then of `additions`.
    indexes: Vec<u32>,
    tree: Tree,
}

impl ImportPlan {
    /// The import of `members` into a register that has never had any.
    pub fn first(members: &[Member]) -> Result<Self, BadMembers> {
        Self::between(&Register::default(), members, Replaced::Refuse)
    }

    /// The import that turns `register` into `sheet`.
    ///
    /// A sheet that holds a retired address is refused, unless `replaced` says otherwise.
    pub fn between(
        register: &Register,
        sheet: &[Member],
        replaced: Replaced,
    ) -> Result<Self, BadMembers> {
        check(sheet)?;
        if let Some(Member { id, .. }) = sheet.iter().find(|it| lacks_address(it)) {
            return Err(BadMembers::Strands { id: id.clone(), what: "not chosen yet" });
        }
        let Retirements { retired, restored, brought_back } =
            Retirements::of(register, sheet, replaced)?;
        let review = Review::of(register, sheet, &brought_back);
        let mut difference = Difference::default();
        let (mut leaving, mut coming) = (Vec::new(), Vec::new());
        for row in &review.rows {
            let count = match row {
                RowChange::Added { .. } => &mut difference.added,
                RowChange::Removed(_) => &mut difference.removed,
                RowChange::Changed { old, new } if old.id != new.id => &mut difference.renamed,
                RowChange::Changed { .. } => &mut difference.changed,
            };
            *count += 1;
            let stays = matches!(row, RowChange::Changed { old, new } if (&old.id, old.address) == (&new.id, new.address));
            leaving.extend(row.before().filter(|_| !stays).map(|old| (old, row.after())));
            coming.extend(row.after().map(|new| (new, stays)));
        }
        leaving.sort_unstable_by_key(|(old, _)| &old.id);
        // The register keeps members by address, so a chunk then writes to one part of it.
        coming.sort_unstable_by_key(|(new, _)| new.address);
        let taken: HashSet<_> = coming.iter().map(|(new, _)| new.address).collect();
        // A leaver's address may go to a corrected id, so the register must know at once that they left.
        let removal = |(old, new): (&Member, Option<&Member>)| match old.id.clone() {
            id if taken.contains(&old.address) && new.is_none_or(|new| new.id != id) => {
                Change::Leave { id }
            }
            id => Change::Remove { id },
        };
        let mut removals: Vec<_> = leaving.into_iter().map(removal).collect();
        let additions = coming.into_iter().map(|(new, stays)| match new.clone() {
            Member { id, shares, .. } if stays => Change::SetShares { id, shares },
            new => Change::Add(new),
        });
        (difference.retired, difference.restored) =
            (retired.len() as u64, brought_back.len() as u64);
        removals.extend(restored.into_iter().map(|address| Change::Restore { address }));
        let retirements = retired.into_iter().map(|address| Change::Retire { address });
        let uncut = Self {
            revision: register.revision,
            difference,
            is_fresh: register.former.is_empty() && removals.is_empty(),
            removals: vec![removals],
            additions: vec![additions.chain(retirements).collect()],
            review,
            is_resumed: false,
            indexes: Vec::new(),
            tree: Tree::new(Vec::new()),
        };
        Ok(uncut.packed(Packing::Small))
    }

    /// The same changes as a new import for a chain whose first runs have this many units. A large
    /// one then takes fewer calls.
    #[must_use]
    pub fn fitted(self, first_run: Units) -> Self {
        let changes: usize = self.removals.iter().chain(&self.additions).map(Vec::len).sum();
        match Packing::of_new(changes, first_run, self.is_fresh) {
            Packing::Small => self,
            packing => self.packed(packing),
        }
    }

    /// The rest of `import`, however that was cut, or else [`Self::fitted`].
    #[must_use]
    pub fn resuming_or_fitted(
        self,
        import: &Import,
        loaded: &[LoadedChunk],
        first_run: Units,
    ) -> Self {
        let packing = Packing::Fitted { first_run, is_fresh: self.is_fresh };
        let mut plan = self.resuming(import, loaded);
        if !plan.is_resumed {
            plan = plan.packed(packing).resuming(import, loaded);
        }
        if plan.is_resumed { plan } else { plan.packed(Packing::Small).fitted(first_run) }
    }

    fn packed(self, packing: Packing) -> Self {
        let is_retirement = |change: &Change| matches!(change, Change::Retire { .. });
        let (retirements, others): (Vec<_>, Vec<_>) =
            self.additions.into_iter().flatten().partition(is_retirement);
        let removals = Vec::from_iter(packing.cut(self.removals.into_iter().flatten()));
        let mut additions = Vec::from_iter(packing.cut(others));
        additions.extend(packing.cut(retirements));
        let tree = Tree::new(removals.iter().chain(&additions).map(|it| leaf_of(it)).collect());
        Self { removals, additions, indexes: (0..tree.chunks).collect(), tree, ..self }
    }

    /// Continues `import`, of which `loaded` are loaded, if this plan is exactly the rest of it.
    /// Otherwise the plan stays a new import, which replaces that one.
    #[must_use]
    pub fn resuming(self, import: &Import, loaded: &[LoadedChunk]) -> Self {
        if loaded.len() + self.indexes.len() != import.chunks as usize {
            return self;
        }
        let loaded: HashMap<_, _> = loaded.iter().map(|chunk| (chunk.index, chunk.leaf)).collect();
        let indexes: Vec<_> =
            (0..import.chunks).filter(|index| !loaded.contains_key(index)).collect();
        let mut own = self.indexes.iter().map(|&index| self.tree.leaf(index));
        let leaf = |index| loaded.get(&index).copied().or_else(|| own.next()).unwrap_or(PADDING);
        let tree = Tree::new((0..import.chunks).map(leaf).collect());
        if tree.root() != import.root {
            return self;
        }
        Self { revision: import.revision, indexes, tree, is_resumed: true, ..self }
    }

    /// The same plan, if it was made from only some rows of a register that has these totals.
    #[must_use]
    pub(crate) fn within(mut self, whole: Totals) -> Self {
        let Review { before, after, .. } = &mut self.review;
        after.members = whole.members + after.members - before.members;
        after.shares = whole.shares + after.shares - before.shares;
        *before = whole;
        self
    }

    /// The revision that it was planned from, and all its changes in order.
    pub fn changes(&self) -> (u64, impl Iterator<Item = &Change>) {
        (self.revision, self.removals.iter().chain(&self.additions).flatten())
    }

    /// What its proposer publishes: the very chunks, which a browser can check and load with no plan
    /// of its own. They follow two empty lists, in which earlier releases gave the rows.
    pub(crate) fn published(&self) -> Vec<u8> {
        encode(&(0u32, 0u32, Vec::from_iter(self.removals.iter().chain(&self.additions))))
    }

    /// What is left to change.
    pub fn difference(&self) -> Difference {
        self.difference
    }

    /// The rows that are left to change, and the register before and after.
    pub fn review(&self) -> &Review {
        &self.review
    }

    /// Whether it is the rest of an import that the officers have approved.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    pub(crate) fn root(&self) -> Digest {
        self.tree.root()
    }

    /// What the officers approve.
    pub fn action(&self) -> RegisterAction {
        let (root, chunks) = (self.tree.root(), self.tree.chunks);
        RegisterAction::Import { revision: self.revision, root, chunks }
    }

    /// The chunks left that remove members or restore addresses. They go first, since they free ids and addresses.
    pub fn removals(&self) -> impl ExactSizeIterator<Item = Chunk> {
        self.chunks(&self.removals, &self.indexes)
    }

    /// The chunks left that add members, set their shares or retire addresses.
    pub fn additions(&self) -> impl ExactSizeIterator<Item = Chunk> {
        self.chunks(&self.additions, &self.indexes[self.removals.len()..])
    }

    fn chunks(
        &self,
        chunks: &[Vec<Change>],
        indexes: &[u32],
    ) -> impl ExactSizeIterator<Item = Chunk> {
        chunks.iter().zip(indexes).map(|(changes, &index)| Chunk {
            index,
            changes: changes.clone(),
            proof: self.tree.proof(index),
        })
    }
}

/// The register refuses these too, but only after it has been left half loaded.
pub(crate) fn check(members: &[Member]) -> Result<(), BadMembers> {
    members.iter().try_for_each(check_one)?;
    Roster::of(members).map(drop)
}

pub(crate) fn check_one(Member { id, address, .. }: &Member) -> Result<(), BadMembers> {
    if let Err(why) = check_name(id) {
        Err(BadMembers::Id(id.clone(), why))
    } else if *address == NOBODY {
        Err(BadMembers::Strands { id: id.clone(), what: "the zero address" })
    } else if address.as_member().is_some_and(|(_, number)| number == 0) {
        Err(BadMembers::Strands { id: id.clone(), what: "a sponsor's" })
    } else {
        Ok(())
    }
}

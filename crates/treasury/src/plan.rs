//! The chunks that turn the register into a sheet.
//!
//! A plan depends only on the register and the set of members, not on the order of rows. So officers who each
//! import their own copy of a sheet approve the same root.
//!
//! Changes are in a fixed order, and [cut](crate::packing) in a fixed way. So when some are loaded, the difference that is
//! left falls into exactly the chunks that are not, and an import resumes with no local record.
//!
//! No change is kept. Each is made from the [`Sides`] again whenever it is hashed or sent.

use std::collections::HashMap;
use std::sync::OnceLock;

use marrowgate_treasury_types::{Digest, leaf_of};
use marrowgate_types::{Address, Units, encode};

use crate::accounts::lacks_address;
use crate::merkle::{PADDING, Tree};
use crate::narrowing::Narrowing;
use crate::packing::{FirstRuns, Packing};
use crate::pairing::Pair;
use crate::{
    BadName, Change, Chunk, Former, Import, LoadedChunk, Member, NOBODY, RegisterAction, Review,
    Roster, Totals, Unsure, Vouched, check_name, people,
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
    #[error("{first}{}", if *.others > 0 { format!(". {} more rows are in doubt", .others) } else { String::new() })]
    Unsure { first: Unsure, others: usize },
}

impl BadMembers {
    pub(crate) fn unless_sure(mut doubts: impl Iterator<Item = Unsure>) -> Result<(), Self> {
        doubts.next().map_or(Ok(()), |first| Err(Self::Unsure { first, others: doubts.count() }))
    }
}

/// How much an import has left to change, by kind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Difference {
    /// Members in the sheet only.
    pub added: u64,
    /// Members in the register only.
    pub removed: u64,
    /// Members in both, with other shares.
    pub changed: u64,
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
    review: Review,
    /// Holders, by id.
    leaving: Vec<u32>,
    /// Rows, by address. The register keeps members so, and a chunk then writes to one part of it.
    coming: Vec<u32>,
    is_resumed: bool,
    /// Whether nobody has left an address, or will by this import.
    is_fresh: bool,
    packing: Packing,
    /// Made only for the packing that is used: millions of changes in small chunks have a large tree.
    cut: OnceLock<Cut>,
}

/// Where a plan's chunks lie in the tree of its import.
#[derive(Debug, Clone)]
struct Cut {
    /// How many of them are removals, which come first.
    removals: usize,
    indexes: Vec<u32>,
    tree: Tree,
}

impl ImportPlan {
    /// The import of `members` into a register that has never had any.
    pub fn first(members: &[Member]) -> Result<Self, BadMembers> {
        Self::between(&Register::default(), members)
    }

    /// The import that turns `register` into `sheet`.
    pub fn between(register: &Register, sheet: &[Member]) -> Result<Self, BadMembers> {
        sheet.iter().try_for_each(check_one)?;
        let roster = Roster::of(sheet)?;
        if let Some(member) = sheet.iter().find(|it| lacks_address(it)) {
            return Err(unchosen(member));
        }
        let (revision, former) = (register.revision, register.former.clone());
        let bare = Register { revision, members: Vec::new(), former };
        // Nobody is given an account, so any guardian will do.
        let mut narrowing = Narrowing::new(NOBODY, bare, roster.into());
        register.members.iter().for_each(|it| narrowing.add(it));
        narrowing.plan()
    }

    pub(crate) fn new(revision: u64, review: Review) -> Self {
        let (sides, pairs) = (review.rows.sides(), review.rows.pairs());
        let leaving = pairs.clone().filter(|it| it.row().is_none()).filter_map(Pair::holder);
        let mut leaving = Vec::from_iter(leaving);
        leaving.sort_unstable_by_key(|&holder| sides.old_id(holder));
        let mut coming = Vec::from_iter(pairs.filter_map(Pair::row));
        coming.sort_unstable_by_key(|&row| sides.new_address(row));
        Self {
            revision,
            difference: review.rows.counts(),
            is_fresh: sides.former().is_empty() && leaving.is_empty(),
            review,
            leaving,
            coming,
            is_resumed: false,
            packing: Packing::Small,
            cut: OnceLock::new(),
        }
    }

    /// The changes of each chunk of [`Self::removals`].
    fn removing(&self) -> impl Iterator<Item = Vec<Change>> {
        let sides = self.review.rows.sides();
        self.packing
            .cut(self.leaving.iter().map(|&it| Change::Remove { id: sides.old_id(it).into() }))
    }

    /// The changes of each chunk of [`Self::additions`].
    fn adding(&self) -> impl Iterator<Item = Vec<Change>> {
        let sides = self.review.rows.sides();
        self.packing.cut(self.coming.iter().map(|&row| match sides.new_member(row) {
            Member { id, shares, .. } if sides.holder_named(row).is_some() => {
                Change::SetShares { id, shares }
            }
            new => Change::Add(new),
        }))
    }

    fn cut(&self) -> &Cut {
        self.cut.get_or_init(|| {
            let mut leaves = Vec::from_iter(self.removing().map(|it| leaf_of(&it)));
            let removals = leaves.len();
            leaves.extend(self.adding().map(|it| leaf_of(&it)));
            let tree = Tree::new(leaves);
            Cut { removals, indexes: (0..tree.chunks).collect(), tree }
        })
    }

    /// The same changes as a new import for a chain whose first runs have this many units. A large
    /// one then takes fewer calls.
    #[must_use]
    pub fn fitted(self, first_run: Units) -> Self {
        let changes = self.leaving.len() + self.coming.len();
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

    /// The rest of `import`, if it was cut as the chunks that were `published` of it.
    pub(crate) fn resuming_as(
        self,
        import: &Import,
        loaded: &[LoadedChunk],
        published: FirstRuns,
    ) -> Self {
        let (own, theirs) = (self.packing, published.packing(self.is_fresh));
        let plan = self.packed(theirs).resuming(import, loaded);
        if plan.is_resumed { plan } else { plan.packed(own) }
    }

    /// The same changes, cut so as to give `action` if any way does. The chain's parameters may have
    /// changed since that was proposed, so the way follows from the chunks that were published.
    pub(crate) fn cut_as(self, action: &RegisterAction, published: FirstRuns) -> Self {
        let (own, is_fresh, mut plan) = (self.packing, self.is_fresh, self);
        for packing in [published.packing(is_fresh), Packing::Small] {
            plan = plan.packed(packing);
            if plan.action() == *action {
                return plan;
            }
        }
        plan.packed(own)
    }

    /// Refuses the plan of a whole sheet if any row may be someone else.
    pub(crate) fn check_people(&self, vouched: Vouched) -> Result<(), BadMembers> {
        BadMembers::unless_sure(people::doubts(&self.review.rows, vouched))
    }

    fn packed(self, packing: Packing) -> Self {
        Self { packing, cut: OnceLock::new(), ..self }
    }

    /// Continues `import`, of which `loaded` are loaded, if this plan is exactly the rest of it.
    /// Otherwise the plan stays a new import, which replaces that one.
    #[must_use]
    pub fn resuming(self, import: &Import, loaded: &[LoadedChunk]) -> Self {
        if loaded.len() + self.removing().chain(self.adding()).count() != import.chunks as usize {
            return self;
        }
        let loaded: HashMap<_, _> = loaded.iter().map(|chunk| (chunk.index, chunk.leaf)).collect();
        let indexes: Vec<_> =
            (0..import.chunks).filter(|index| !loaded.contains_key(index)).collect();
        let alone = self.cut();
        let mut own = alone.indexes.iter().map(|&index| alone.tree.leaf(index));
        let leaf = |index| loaded.get(&index).copied().or_else(|| own.next()).unwrap_or(PADDING);
        let tree = Tree::new((0..import.chunks).map(leaf).collect());
        if tree.root() != import.root {
            return self;
        }
        let cut = Cut { removals: alone.removals, indexes, tree }.into();
        Self { revision: import.revision, cut, is_resumed: true, ..self }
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
    pub fn changes(&self) -> (u64, impl Iterator<Item = Change>) {
        (self.revision, self.removing().chain(self.adding()).flatten())
    }

    /// What its proposer publishes: the very chunks, which a browser can check and load with no plan
    /// of its own. They follow two empty lists, in which earlier releases gave the rows.
    pub(crate) fn published(&self, piece_bytes: usize) -> impl Iterator<Item = Vec<u8>> {
        let lengths = encode(&(0u32, 0u32, self.cut().indexes.len() as u32));
        let chunks = self.removing().chain(self.adding()).flat_map(|changes| encode(&changes));
        let mut bytes = lengths.into_iter().chain(chunks);
        std::iter::from_fn(move || {
            Some(Vec::from_iter(bytes.by_ref().take(piece_bytes))).filter(|it| !it.is_empty())
        })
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
        self.cut().tree.root()
    }

    /// What the officers approve.
    pub fn action(&self) -> RegisterAction {
        let (root, chunks) = (self.root(), self.cut().tree.chunks);
        RegisterAction::Import { revision: self.revision, root, chunks }
    }

    /// The chunks left that remove members. They go first.
    pub fn removals(&self) -> impl ExactSizeIterator<Item = Chunk> {
        let Cut { removals, indexes, tree } = self.cut();
        Chunks { changes: self.removing(), indexes: &indexes[..*removals], tree }
    }

    /// The chunks left that add members or set their shares.
    pub fn additions(&self) -> impl ExactSizeIterator<Item = Chunk> {
        let Cut { removals, indexes, tree } = self.cut();
        Chunks { changes: self.adding(), indexes: &indexes[*removals..], tree }
    }
}

/// Chunks that are made as they are asked for.
struct Chunks<'a, Changes> {
    changes: Changes,
    indexes: &'a [u32],
    tree: &'a Tree,
}

impl<Changes: Iterator<Item = Vec<Change>>> Iterator for Chunks<'_, Changes> {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let index = *self.indexes.split_off_first()?;
        Some(Chunk { index, changes: self.changes.next()?, proof: self.tree.proof(index) })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.indexes.len(), Some(self.indexes.len()))
    }
}

impl<Changes: Iterator<Item = Vec<Change>>> ExactSizeIterator for Chunks<'_, Changes> {}

/// The refusal of a member who has no address.
pub(crate) fn unchosen(member: &Member) -> BadMembers {
    BadMembers::Strands { id: member.id.clone(), what: "not chosen yet" }
}

/// The register refuses these too, but only after it has been left half loaded.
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

#[cfg(test)]
mod plain;
#[cfg(test)]
mod tests;

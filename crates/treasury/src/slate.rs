//! An election's candidates, as the ballots take them.

use marrowgate_treasury_types::{CANDIDATES_PER_CHUNK, SlateChunk};
use marrowgate_types::{Call, Hash, encode};

use crate::calls::call;
use crate::merkle::Tree;
use crate::{Error, Reader, Sender, Slate, Treasury, units};

/// The candidates, in the order in which the members see them.
pub struct SlatePlan<'a> {
    names: &'a [String],
    tree: Tree,
}

impl<'a> SlatePlan<'a> {
    /// The plan for these names, of which there must be at least one.
    pub fn new(names: &'a [String]) -> Self {
        let leaves = names.chunks(CANDIDATES_PER_CHUNK.into()).map(|it| Hash::of(&encode(&it)).0);
        Self { names, tree: Tree::new(leaves.collect()) }
    }

    /// What the officers approve.
    pub fn slate(&self) -> Slate {
        Slate {
            root: self.tree.root(),
            candidates: self.names.len().try_into().unwrap_or(u16::MAX),
        }
    }

    /// The calls that load the chunks. Any order will do, and so will repeats.
    pub fn calls(&self, treasury: Treasury) -> impl Iterator<Item = Call> {
        (0u16..).zip(self.names.chunks(CANDIDATES_PER_CHUNK.into())).map(move |(index, names)| {
            let chunk =
                SlateChunk { index, names: names.into(), proof: self.tree.proof(index.into()) };
            call(treasury.ballots, "load_slate", &(self.slate(), chunk), units::OPENING)
        })
    }

    /// Uploads the candidates, unless all are in. `progress` hears how many chunks of how many are.
    pub async fn upload(
        &self,
        sender: Sender<'_>,
        reader: &Reader,
        progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        if reader.candidates(self.slate()).await? == self.names {
            return Ok(());
        }
        let (chunks, calls) = (self.tree.chunks as usize, self.calls(reader.treasury()));
        sender.in_passing().send_stages(&[chunks], calls, progress).await
    }
}

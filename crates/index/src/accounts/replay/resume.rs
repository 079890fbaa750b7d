//! Taking up one of the node's own saved states, where the index cannot get to a state by running blocks.

use marrowgate_ledger::{Ledger, State};
use marrowgate_replica::{BlockStore, Tip};
use marrowgate_state::Store;
use marrowgate_types::{BlockRef, Hash, Height, encode};

use super::super::folder::Folder;
use super::super::keys::{TIP, height_of};
use super::super::migrate::old_index;
use super::super::stamps::{self, short};
use super::super::summary;
use super::{DIRTY_BYTES, Replayer, SLICE_ROWS, saved};
use crate::IndexError;

pub(super) fn reference(
    blocks: &BlockStore,
    height: Height,
) -> Result<Option<BlockRef>, IndexError> {
    Ok(summary(blocks, height)?.map(|it| it.reference))
}

/// The final states on the node's disk, the oldest first, each with its block.
fn checkpoints(blocks: &BlockStore, last: &Tip) -> Result<Vec<(BlockRef, State)>, IndexError> {
    let ledger = last.state.ledger();
    final_among(blocks, last, ledger, ledger.store().roots())
}

/// The same for some `roots` in the store of `ledger`.
fn final_among(
    blocks: &BlockStore,
    last: &Tip,
    ledger: &Ledger,
    roots: Vec<Hash>,
) -> Result<Vec<(BlockRef, State)>, IndexError> {
    let mut found = Vec::new();
    // The node may drop any of them meanwhile.
    for state in roots.into_iter().flat_map(|root| ledger.open_state(root)) {
        if (Height(1)..=last.block.height).contains(&state.height())
            && let Some(block) = reference(blocks, state.height())?
            && block.state_root == state.root()
        {
            found.push((block, state));
        }
    }
    found.sort_by_key(|it| it.0.height);
    Ok(found)
}

impl Replayer {
    /// Goes on after blocks that have been given up, if the node has saved a later state. What lies
    /// between stays unknown.
    pub(super) fn skip(&mut self, blocks: &BlockStore, last: &Tip) -> Result<(), IndexError> {
        let later = checkpoints(blocks, last)?.into_iter().find(|it| it.0.height > self.tip.height);
        let Some((block, state)) = later else { return Ok(()) };
        // Rows that no block bears out may be of a lost branch.
        let mut known = self.tip.height;
        while known > Height::ZERO && !self.is_borne_out(blocks, last, known)? {
            known = Height(known.0 - 1);
        }
        self.ledger.store().copy_from(state.ledger().store(), state.root())?;
        self.state = self.ledger.open_state(state.root())?;
        let unknown = known.0 + 1..=block.height.0;
        tracing::warn!(
            "the index by account goes on after block {}, and cannot list blocks {} to that, since \
             some have been given up",
            unknown.end(),
            unknown.start(),
        );
        self.flaws.entries.insert(unknown.clone());
        self.flaws.events.insert(unknown);
        self.payments.update([stamps::row(block.height, Some(block.hash), state.time())])?;
        (self.tip, self.checked) = (block, Some(block.height));
        self.save()
    }
}

/// Gives the saved index a copy of the state `root`, if it is beyond the block `restored`. It keeps that
/// until its next save, whereas a node that catches up drops it before the index has seen that it must go back.
pub(in super::super) fn keep_way_back(
    folder: &Folder,
    restored: Height,
    (states, root): (&Store, Hash),
) -> Result<(), IndexError> {
    let store = folder.store()?;
    let tip = old_index(&store)?.map(|it| it.1).or(saved(&store)?.map(|it| it.1));
    if tip.is_some_and(|it| it.height > restored) {
        store.copy_from(states, root)?;
    }
    Ok(())
}

/// Takes the saved index back to the latest of the node's states that it has passed through, or to one that
/// it has [kept](keep_way_back), and says whether there is one. That mends an index whose last blocks are not the chain's, or whose state is damaged.
pub(in super::super) fn rewind(
    folder: &Folder,
    blocks: &BlockStore,
    last: &Tip,
) -> Result<bool, IndexError> {
    let (candidates, store) = (checkpoints(blocks, last)?, folder.store()?);
    let Some((mut payments, _, mut flaws)) = saved(&store)? else { return Ok(false) };
    let own = Ledger::new(last.state.ledger().genesis(), store.clone());
    let mut kept = final_among(blocks, last, &own, store.roots())?;
    kept.retain(|(_, it)| store.whole_among(&[it.root()]).is_ok_and(|whole| !whole.is_empty()));
    // Going back across a gap would delete the only entries of its blocks.
    let gap = Height(blocks.given_up()?.last().unwrap_or(0));
    for (block, state) in kept.into_iter().chain(candidates).rev() {
        if block.height < gap
            || stamps::hash_at(&payments, block.height)? != Some(short(block.hash))
        {
            continue;
        }
        store.copy_from(state.ledger().store(), state.root())?;
        // Without its tip, a tree that is saved on the way is not taken for the index.
        payments.remove(TIP)?;
        let mut later = Vec::new();
        for row in payments.iter() {
            later.extend(Some(row?.0).filter(|key| height_of(key) > Some(block.height)));
            if later.len() == SLICE_ROWS {
                payments.update(later.drain(..).map(|key| (key, None)))?;
            }
            if store.dirty_bytes() >= DIRTY_BYTES {
                store.checkpoint(&[&payments])?;
            }
        }
        payments.update(later.into_iter().map(|key| (key, None)))?;
        for unknown in [&mut flaws.entries, &mut flaws.events] {
            unknown.remove(block.height.0 + 1..=u64::MAX - 1);
        }
        payments.insert(TIP, encode(&(block, flaws)))?;
        store.checkpoint(&[&payments])?;
        tracing::info!("the index by account goes back to block {}", block.height);
        return Ok(true);
    }
    Ok(false)
}

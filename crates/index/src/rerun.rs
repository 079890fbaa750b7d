//! Computing unverified receipts again, since those may be false and are never served.
//!
//! When a request needs one, the chain is run from the genesis up to its block, on a state of its own. That
//! state is kept, with the true outcome of each unverified block on the way. An outcome is filed under its
//! block's hash, so it stays true whatever becomes of the chain.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_disk::{DiskError, FsDisk, if_found};
use marrowgate_ledger::{Ledger, Outcome, State};
use marrowgate_state::{MAX_VALUE_BYTES, Options, Store, Tree, Value};
use marrowgate_types::{BlockHash, BlockRef, Genesis, Height, encode};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::accounts::{DIRTY_BYTES, MAX_ADVANCE_TIME, await_room, keep_only};
use crate::{BlockReader, IndexError, blocking};

/// The key of the last block that was run. Any other is a block's hash, and the number of a part of its outcome.
const TIP: &[u8] = b"rerun tip";
/// How long a block is waited for, which is less than a request is held, and the pause between attempts.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);
/// The pause after a failure, since any request can have the same tried again.
const REST: Duration = Duration::from_secs(1);
const CACHE_BYTES: u64 = 64 << 20;

/// What requests and the task that runs the chain have in common.
#[derive(Default)]
pub(crate) struct Reruns {
    progress: Mutex<Progress>,
    asked: Notify,
}

#[derive(Default)]
struct Progress {
    outcomes: Option<Tree>,
    wanted: BTreeMap<Height, BlockHash>,
    reached: Height,
    /// Whether the next block could not be had, or could not be run.
    is_stuck: bool,
}

impl Reruns {
    /// The true outcome of a block. If that is not known yet, it is asked for.
    pub(crate) fn outcome(&self, block: BlockRef) -> Result<Arc<Outcome>, IndexError> {
        let outcomes = self.progress.lock().outcomes.clone();
        let mut bytes = Vec::new();
        for part in outcomes.iter().flat_map(|it| it.range(&block.hash.0, &[])) {
            let Ok((_, part)) = part else {
                bytes.clear();
                break;
            };
            bytes.extend(part.bytes);
        }
        if let Ok(outcome) = borsh::from_slice(&bytes) {
            return Ok(Arc::new(outcome));
        }
        let mut progress = self.progress.lock();
        progress.wanted.insert(block.height, block.hash);
        self.asked.notify_one();
        Err(match progress.is_stuck && block.height > progress.reached {
            true => IndexError::Unproven { height: block.height, lacking: progress.reached.next() },
            false => IndexError::Fetching(block.height),
        })
    }
}

impl BlockReader {
    /// How far the chain has been run again, if the receipts at `height` are waiting for that.
    pub fn rerun_for(&self, height: Height) -> Option<Height> {
        let progress = self.reruns.progress.lock();
        progress.wanted.contains_key(&height).then_some(progress.reached)
    }

    /// Computes the receipts that requests wait for, for ever. It writes to `folder` only once there are any.
    pub async fn rerun<Never>(self, genesis: Arc<Genesis>, folder: PathBuf) -> Never {
        let mut kept = None;
        loop {
            self.reruns.asked.notified().await;
            let Err(error) = self.run_for_all(&mut kept, &genesis, &folder).await else { continue };
            let was_stuck = std::mem::replace(&mut self.reruns.progress.lock().is_stuck, true);
            if !was_stuck {
                tracing::warn!(%error, "unverified receipts cannot be computed again, so they are refused");
            }
            if error.invalidates_accounts() {
                (kept, *self.reruns.progress.lock()) = Default::default();
                // If this fails, so does the next attempt, which says why.
                _ = if_found(std::fs::remove_dir_all(&folder));
            }
            tokio::time::sleep(REST).await;
        }
    }

    async fn run_for_all(
        &self,
        kept: &mut Option<Rerun>,
        genesis: &Arc<Genesis>,
        folder: &Path,
    ) -> Result<(), IndexError> {
        let disk = FsDisk::new(folder).map_err(DiskError::io(&folder.display().to_string()))?;
        let (disk, mut moved_at) = (Arc::new(disk), Instant::now());
        while !self.reruns.progress.lock().wanted.is_empty() {
            await_room(&disk, "computing unverified receipts again").await;
            let (open, reader, disk, genesis) =
                (kept.take(), self.clone(), disk.clone(), genesis.clone());
            let (rerun, has_moved, ended) = blocking(move || {
                let mut rerun = open.map_or_else(|| Rerun::open(disk, &genesis), Ok)?;
                let (before, ended) = (rerun.tip, rerun.advance(&reader));
                let has_moved = rerun.tip != before;
                Ok::<_, IndexError>((rerun, has_moved, ended))
            })
            .await?;
            *kept = Some(rerun);
            if has_moved {
                moved_at = Instant::now();
            }
            match ended {
                Err(IndexError::Fetching(_)) if moved_at.elapsed() < PATIENCE => {
                    tokio::time::sleep(PAUSE).await;
                }
                ended => ended?,
            }
        }
        Ok(())
    }
}

struct Rerun {
    state: State,
    tip: BlockRef,
    outcomes: Tree,
}

impl Rerun {
    fn open(disk: Arc<FsDisk>, genesis: &Genesis) -> Result<Self, IndexError> {
        let store = Store::new(disk, Options { cache_bytes: CACHE_BYTES, ..Options::default() })?;
        let ledger = Ledger::new(genesis, store.clone());
        if let Some(outcomes) = store.roots().last().and_then(|&root| store.open(root))
            && let Some(row) = outcomes.get(TIP)?
            && let Ok(tip) = borsh::from_slice::<BlockRef>(&row.bytes)
        {
            return Ok(Self { state: ledger.open_state(tip.state_root)?, tip, outcomes });
        }
        Self::at_genesis(&ledger, store.tree())
    }

    fn at_genesis(ledger: &Ledger, outcomes: Tree) -> Result<Self, IndexError> {
        let state = ledger.genesis_state()?;
        Ok(Self { tip: ledger.genesis().reference(state.root()), state, outcomes })
    }

    /// Runs some blocks towards the first that is wanted.
    fn advance(&mut self, reader: &BlockReader) -> Result<(), IndexError> {
        let progress = &reader.reruns.progress;
        let first = progress.lock().wanted.first_key_value().map(|(&at, &hash)| (at, hash));
        let Some((target, hash)) = first else { return Ok(()) };
        let parts: Vec<_> = self.outcomes.range(&hash.0, &[]).collect::<Result<_, _>>()?;
        if parts.is_empty() {
            if target <= self.tip.height {
                *self = Self::at_genesis(self.state.ledger(), self.outcomes.clone())?;
            }
            let start = Instant::now();
            while self.tip.height < target {
                if start.elapsed() >= MAX_ADVANCE_TIME {
                    return Ok(());
                }
                self.run_next(reader, target)?;
                let mut progress = progress.lock();
                (progress.reached, progress.is_stuck) = (self.tip.height, false);
                progress.outcomes = Some(self.outcomes.clone());
            }
            self.save()?;
        }
        let mut progress = progress.lock();
        progress.outcomes = Some(self.outcomes.clone());
        progress.wanted.remove(&target);
        Ok(())
    }

    fn run_next(&mut self, reader: &BlockReader, target: Height) -> Result<(), IndexError> {
        let height = self.tip.height.next();
        reader.reruns.progress.lock().reached = self.tip.height;
        let logged = reader.block(height)?.ok_or(IndexError::Fetching(height))?;
        if logged.block.parent != self.tip.hash {
            return Err(IndexError::OtherChain(self.tip.height));
        }
        let ledger = self.state.ledger();
        let (state, outcome) =
            ledger.run_block(&self.state, &logged.block, logged.transactions())?;
        if state.root() != logged.reference.state_root {
            return Err(IndexError::Diverged(height));
        }
        if logged.is_unverified || height == target {
            let key = |number: u32| [&logged.reference.hash.0[..], &number.to_be_bytes()].concat();
            let bytes = encode(&outcome);
            let parts = (0..).zip(bytes.chunks(MAX_VALUE_BYTES));
            self.outcomes
                .update(parts.map(|(number, part)| (key(number), Some(Value::new(part)))))?;
        }
        (self.tip, self.state) = (logged.reference, state);
        if self.outcomes.store().dirty_bytes() >= DIRTY_BYTES { self.save() } else { Ok(()) }
    }

    fn save(&mut self) -> Result<(), IndexError> {
        self.outcomes.insert(TIP, encode(&self.tip))?;
        keep_only(&self.state, &self.outcomes)
    }
}

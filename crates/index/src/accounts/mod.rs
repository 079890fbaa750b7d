//! An archive's index by account: everything that has changed each balance, and each contract's events.
//!
//! No block says whom a contract paid, so the archive runs the final chain a second time, from the
//! genesis, on a state of its own. That gives the same index whether it saw a block being made or
//! fetched it later, and no block waits for it.
//!
//! An archive that lacks blocks cannot make it again. So an index is deleted only after a [survey] has read
//! every block. Otherwise it is converted, taken back to an earlier block or set aside.

mod cursor;
mod entries;
mod events;
mod flaws;
mod folder;
mod inspect;
mod keys;
mod lines;
mod migrate;
mod page;
mod payouts;
mod replay;
mod stamps;
mod survey;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use marrowgate_disk::{Disk, DiskError, FsDisk};
use marrowgate_ledger::Fault;
use marrowgate_replica::{BlockStore, Lookup, Summary, View};
use marrowgate_state::{StateError, Store};
use marrowgate_types::{Genesis, Hash, Height};
use tokio::sync::{Notify, watch};

pub use self::cursor::{Cursor, CursorError, Position};
pub use self::entries::Statements;
pub use self::events::{EventPosition, EventQuery, ListedEvent};
use self::flaws::Flaws;
use self::folder::Folder;
pub use self::inspect::Inspection;
pub use self::keys::Holding;
use self::migrate::Migration;
pub use self::page::{EntryPosition, Page, Side};
pub use self::replay::Rehearsal;
pub(crate) use self::replay::{DIRTY_BYTES, MAX_ADVANCE_TIME, keep_only};
use self::replay::{Replayer, keep_way_back, rewind};
use self::survey::{Survey, Verdict};
use super::permit::ReadPermit;
use super::{BlockReader, IndexError, blocking};

const NAME: &str = "the index by account";
/// The wait after a failure that starting afresh would not cure.
const RETRY: Duration = Duration::from_secs(60);
/// The index waits while less room than this is free, since it can be made later and the chain cannot.
const LEAST_FREE_BYTES: u64 = 256 << 20;

impl From<StateError> for IndexError {
    fn from(error: StateError) -> Self {
        Fault::from(error).into()
    }
}

/// The index by account, which publishes its [`Statements`] as it advances.
pub struct AccountIndex {
    folder: Folder,
    latest: watch::Sender<Option<Arc<Statements>>>,
    wanted: Notify,
    /// Whether a read has met damage in it.
    is_damaged: AtomicBool,
    damaged: Notify,
}

impl AccountIndex {
    /// Running the chain twice has a cost. Unless the index is `wanted` now, or was begun earlier, it
    /// is begun when a client first asks.
    pub fn new(folder: PathBuf, wanted: bool) -> Self {
        let (latest, is_damaged, damaged) = Default::default();
        let accounts =
            Self { folder: Folder(folder), latest, wanted: Notify::new(), is_damaged, damaged };
        if wanted || accounts.folder.0.try_exists().unwrap_or(true) {
            accounts.wanted.notify_one();
        }
        accounts
    }

    /// Tells the index in `folder`, if there is one, that its stopped node's chain may go on differently.
    pub fn note_restore(folder: PathBuf) -> Result<(), DiskError> {
        Folder(folder).refuse_old_cursors()
    }

    /// Lets the index in a stopped node's `folder` go back to a saved `state` of that node, should the blocks
    /// that it has after `restored` turn out to be lost.
    pub fn keep_way_back(
        folder: PathBuf,
        restored: Height,
        state: (&Store, Hash),
    ) -> Result<(), IndexError> {
        keep_way_back(&Folder(folder), restored, state)
    }

    /// Moves the index in a stopped node's `folder` out of the way of another, and keeps it.
    pub fn set_aside(folder: PathBuf) -> Result<PathBuf, DiskError> {
        Folder(folder).set_aside()
    }

    /// The index once it has reached `height`, or how far it is when `patience` has passed.
    pub async fn reaching(
        &self,
        height: Height,
        patience: Duration,
    ) -> Result<Arc<Statements>, Height> {
        self.wanted.notify_one();
        let mut latest = self.latest.subscribe();
        let reached = latest.wait_for(|it| it.as_ref().is_some_and(|it| it.height >= height));
        let _ = tokio::time::timeout(patience, reached).await;
        match self.latest.borrow().clone() {
            Some(statements) if statements.height >= height => Ok(statements),
            behind => Err(behind.map_or(Height::ZERO, |it| it.height)),
        }
    }

    /// Asks for a new index, because a read met damage. Until one can be made, this one serves what it can.
    pub fn rebuild(&self) {
        self.is_damaged.store(true, Ordering::Relaxed);
        self.damaged.notify_one();
    }

    /// Follows the final chain for ever. No failure here stops the node.
    pub async fn follow<Never>(&self, genesis: &Genesis, reader: &BlockReader) -> Never {
        self.wanted.notified().await;
        if !reader.store.is_archive() {
            return std::future::pending().await;
        }
        let mut failed_at = None::<Instant>;
        loop {
            let ended = self.index(genesis, reader).await;
            self.latest.send_replace(None);
            let Err(error) = ended else { continue };
            let afresh = error.invalidates_accounts();
            tracing::warn!(%error, afresh, "the index by account has failed, and will start again");
            let is_repeated =
                failed_at.replace(Instant::now()).is_some_and(|it| it.elapsed() < RETRY);
            if is_repeated || !afresh {
                tokio::time::sleep(RETRY).await;
            }
            if afresh && let Err(error) = self.retire(reader, error).await {
                tracing::warn!(%error, "the index by account could not be replaced");
            }
        }
    }

    /// Ends without an error if the index has been deleted for a better one.
    async fn index(&self, genesis: &Genesis, reader: &BlockReader) -> Result<(), IndexError> {
        let (folder, genesis, mut views) =
            (self.folder.clone(), genesis.clone(), reader.views.clone());
        let disk = folder.disk("")?;
        await_room(&disk, NAME).await;
        folder.note_if_new()?;
        self.migrate(genesis.clone(), reader, &disk).await?;
        let takes_old_cursors = folder.takes_old_cursors()?;
        let mut replayer = blocking(move || Replayer::open(&folder, &genesis)).await?;
        let (mut survey, mut has_caught_up) = (Survey::default(), false);
        loop {
            await_room(&disk, NAME).await;
            let (view, blocks) = (views.borrow_and_update().clone(), reader.store.clone());
            let last = view.finalized.clone();
            drop(view);
            let is_flawed =
                replayer.flaws != Flaws::default() || self.is_damaged.load(Ordering::Relaxed);
            let target = last.block.height;
            let progress;
            (replayer, survey, progress) = blocking(move || {
                let progress = replayer.advance(&blocks, &last).and_then(|moved| {
                    let verdict = is_flawed.then(|| survey.advance(&blocks, replayer.tip.height));
                    Ok((moved, verdict.transpose()?))
                });
                (replayer, survey, progress)
            })
            .await;
            let (moved, verdict) = progress?;
            if verdict == Some(Verdict::Whole) {
                self.latest.send_replace(None);
                drop(replayer);
                return self.delete().await;
            }
            if moved {
                let statements =
                    replayer.statements().map(|it| Statements { takes_old_cursors, ..it });
                self.latest.send_replace(statements.map(Arc::new));
            }
            let is_whole = !is_flawed && replayer.tip.height == target && views.borrow().ready;
            if is_whole && !std::mem::replace(&mut has_caught_up, true) {
                let folder = self.folder.clone();
                blocking(move || folder.delete_those_aside()).await?;
            }
            tokio::select! {
                biased;
                () = self.damaged.notified() => {}
                () = std::future::ready(()), if moved || verdict == Some(Verdict::Open) => {}
                changed = views.changed() => if changed.is_err() { std::future::pending().await },
            }
        }
    }

    /// Deletes or converts an earlier release's index, if the folder has one.
    async fn migrate(
        &self,
        genesis: Genesis,
        reader: &BlockReader,
        disk: &FsDisk,
    ) -> Result<(), IndexError> {
        let folder = self.folder.clone();
        let begin = move || Migration::begin(&folder, &genesis);
        let Some(migration) = blocking(begin).await? else { return Ok(()) };
        let tip = migration.tip;
        let has_reached = |view: &View| view.finalized.block.height >= tip.height;
        // A node that is ready at an earlier block has been restored.
        let view = await_view(reader, |it| it.ready || has_reached(it)).await;
        let (last, blocks) = (view.finalized.block.height.min(tip.height), reader.store.clone());
        drop(view);
        let own = blocking(move || summary(&blocks, tip.height)).await?;
        if last < tip.height || own.is_some_and(|it| it.reference != tip) {
            self.folder.refuse_old_cursors()?;
        }
        if has_every_block(reader, last).await? {
            drop(migration);
            return self.delete().await;
        }
        await_view(reader, has_reached).await;
        let mut left = Some(migration);
        while let Some(migration) = left {
            await_room(disk, NAME).await;
            let blocks = reader.store.clone();
            left = blocking(move || migration.advance(|height| summary(&blocks, height))).await?;
        }
        Ok(())
    }

    /// Does away with an index that cannot go on after `failure`, or mends it if it cannot be made again.
    async fn retire(&self, reader: &BlockReader, failure: IndexError) -> Result<(), IndexError> {
        let is_other_chain = matches!(failure, IndexError::OtherChain(_));
        if is_other_chain {
            self.folder.refuse_old_cursors()?;
        }
        // A node that goes on catching up soon drops the last state that its index has passed through.
        let last = await_view(reader, |it| it.ready || is_other_chain).await.finalized.clone();
        if has_every_block(reader, last.block.height).await? {
            return self.delete().await;
        }
        self.is_damaged.store(false, Ordering::Relaxed);
        let (folder, blocks) = (self.folder.clone(), reader.store.clone());
        blocking(move || {
            if is_other_chain || matches!(failure, IndexError::State(_)) {
                match rewind(&folder, &blocks, &last) {
                    Ok(true) => return Ok(()),
                    Err(error) if !error.invalidates_accounts() => return Err(error),
                    _ => {}
                }
            }
            let aside = folder.set_aside()?;
            tracing::error!(
                "the index by account cannot go on, and this archive lacks blocks to make it again. \
                 It is kept in {}, and a new one is begun. If another archive has a sound one, stop \
                 both nodes and copy its folder `data/accounts`",
                aside.display()
            );
            Ok(())
        })
        .await
    }

    async fn delete(&self) -> Result<(), IndexError> {
        tracing::info!("the archive has every block, so it makes the index by account again");
        self.is_damaged.store(false, Ordering::Relaxed);
        let folder = self.folder.clone();
        Ok(blocking(move || folder.delete()).await?)
    }
}

async fn await_view(reader: &BlockReader, is_it: impl Fn(&View) -> bool) -> Arc<View> {
    let view = reader.views.clone().wait_for(|it| is_it(it)).await.map(|it| it.clone());
    let Ok(view) = view else { return std::future::pending().await };
    view
}

async fn has_every_block(reader: &BlockReader, last: Height) -> Result<bool, IndexError> {
    let (mut survey, mut verdict) = (Survey::default(), Ok(Verdict::Open));
    while matches!(verdict, Ok(Verdict::Open)) {
        let blocks = reader.store.clone();
        (verdict, survey) = blocking(move || (survey.advance(&blocks, last), survey)).await;
    }
    Ok(verdict? == Verdict::Whole)
}

/// A block without its transactions, if it is on this node's disk.
fn summary(blocks: &BlockStore, height: Height) -> Result<Option<Summary>, IndexError> {
    let _permit = ReadPermit::wait(height)?;
    let Lookup::Found(found) = blocks.summary(height)? else { return Ok(None) };
    Ok(Some(found))
}

pub(crate) async fn await_room(disk: &FsDisk, work: &str) {
    while disk.free_bytes().is_some_and(|free| free < LEAST_FREE_BYTES) {
        tracing::warn!("{work} waits for {} MiB of free room", LEAST_FREE_BYTES >> 20);
        tokio::time::sleep(RETRY).await;
    }
}

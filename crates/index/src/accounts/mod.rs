//! An archive's index by account: everything that has changed each balance, and each contract's events.
//!
//! No block says whom a contract paid, so the archive runs the final chain a second time, from the
//! genesis, on a state of its own. That gives the same index whether it saw a block being made or
//! fetched it later, and no block waits for it. All of it can be made again from the blocks, unless
//! some have been given up.

mod cursor;
mod entries;
mod events;
mod keys;
mod lines;
mod migrate;
mod payouts;
mod replay;
mod stamps;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use marrowgate_disk::{Disk, DiskError, FsDisk, if_found};
use marrowgate_ledger::Fault;
use marrowgate_replica::Branch;
use marrowgate_state::{Options, StateError, Store};
use marrowgate_types::{Genesis, Height};
use tokio::sync::{Notify, watch};

pub use self::cursor::{Cursor, CursorError, Position};
pub use self::entries::Statements;
pub use self::events::{EventPosition, EventQuery, ListedEvent};
use self::migrate::Migration;
use self::replay::{Replayer, can_read};
use super::{BlockReader, IndexError, blocking};

/// The wait after a failure that starting afresh would not cure.
const RETRY: Duration = Duration::from_secs(60);
/// The index waits while less room than this is free, since it can be made later and the chain cannot.
const LEAST_FREE_BYTES: u64 = 256 << 20;
const CACHE_BYTES: u64 = 64 << 20;

impl From<StateError> for IndexError {
    fn from(error: StateError) -> Self {
        Fault::from(error).into()
    }
}

/// The index by account, which publishes its [`Statements`] as it advances.
pub struct AccountIndex {
    folder: PathBuf,
    latest: watch::Sender<Option<(Branch, Arc<Statements>)>>,
    wanted: Notify,
    damaged: Notify,
}

impl AccountIndex {
    /// Running the chain twice has a cost. Unless the index is `wanted` now, or was begun earlier, it
    /// is begun when a client first asks.
    pub fn new(folder: PathBuf, wanted: bool) -> Self {
        let (latest, damaged) = Default::default();
        let accounts = Self { folder, latest, wanted: Notify::new(), damaged };
        if wanted || accounts.folder.try_exists().unwrap_or(true) {
            accounts.wanted.notify_one();
        }
        accounts
    }

    /// The index once it has reached `height` on `branch`, or how far it is when `patience` has passed.
    pub async fn reaching(
        &self,
        branch: Branch,
        height: Height,
        patience: Duration,
    ) -> Result<Arc<Statements>, Height> {
        self.wanted.notify_one();
        let mut latest = self.latest.subscribe();
        let reached = latest
            .wait_for(|it| it.as_ref().is_some_and(|it| it.0 == branch && it.1.height >= height));
        let _ = tokio::time::timeout(patience, reached).await;
        match self.latest.borrow().clone().filter(|it| it.0 == branch).map(|it| it.1) {
            Some(statements) if statements.height >= height => Ok(statements),
            behind => Err(behind.map_or(Height::ZERO, |it| it.height)),
        }
    }

    /// Asks for a new index, because a read met damage.
    pub fn rebuild(&self) {
        self.damaged.notify_waiters();
    }

    /// Follows the final chain for ever. No failure here stops the node.
    pub async fn follow<Never>(&self, genesis: &Genesis, reader: &BlockReader) -> Never {
        self.wanted.notified().await;
        if !reader.store.is_archive() {
            return std::future::pending().await;
        }
        let mut afresh = false;
        loop {
            let branch = reader.views.borrow().branch;
            let failure = self.index(genesis, reader, branch, afresh).await.err();
            self.latest.send_replace(None);
            let had_begun_afresh = std::mem::replace(&mut afresh, false);
            if reader.views.borrow().branch != branch {
                afresh = true;
                continue;
            }
            afresh = failure.as_ref().is_none_or(IndexError::invalidates_accounts);
            let error = failure.map(|error| error.to_string());
            tracing::warn!(error, afresh, "the index by account has failed, and will start again");
            if had_begun_afresh || !afresh {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Ends without an error if the index is found to be damaged, or the node has left `branch`.
    async fn index(
        &self,
        genesis: &Genesis,
        reader: &BlockReader,
        branch: Branch,
        afresh: bool,
    ) -> Result<(), IndexError> {
        let (folder, genesis, mut views) =
            (self.folder.clone(), genesis.clone(), reader.views.clone());
        let disk = FsDisk::new(&folder).map_err(DiskError::io(&folder.display().to_string()))?;
        await_room(&disk).await;
        if !afresh {
            migrate(folder.clone(), genesis.clone(), reader, &disk).await?;
        }
        let mut replayer = blocking(move || open(&folder, &genesis, afresh)).await?;
        let mut damaged = std::pin::pin!(self.damaged.notified());
        loop {
            await_room(&disk).await;
            let (view, reader) = (views.borrow_and_update().clone(), reader.clone());
            if view.branch != branch {
                return Ok(());
            }
            let target = view.finalized.block.height;
            drop(view);
            let moved;
            (replayer, moved) = blocking(move || {
                let moved = replayer.advance(&reader.store, target);
                (replayer, moved)
            })
            .await;
            let moved = moved?;
            if moved || self.latest.borrow().is_none() {
                self.latest.send_replace(replayer.statements().map(|it| (branch, Arc::new(it))));
            }
            tokio::select! {
                biased;
                () = &mut damaged => return Ok(()),
                () = std::future::ready(()), if moved => {}
                changed = views.changed() => if changed.is_err() { std::future::pending().await },
            }
        }
    }
}

async fn migrate(
    folder: PathBuf,
    genesis: Genesis,
    reader: &BlockReader,
    disk: &FsDisk,
) -> Result<(), IndexError> {
    let mut left = blocking(move || Migration::begin(open_store(&folder)?, &genesis)).await?;
    while let Some(migration) = left {
        await_room(disk).await;
        let blocks = reader.store.clone();
        left = blocking(move || migration.advance(|height| can_read(&blocks, height))).await?;
    }
    Ok(())
}

async fn await_room(disk: &FsDisk) {
    while disk.free_bytes().is_some_and(|free| free < LEAST_FREE_BYTES) {
        tracing::warn!(
            "the index by account waits for {} MiB of free room",
            LEAST_FREE_BYTES >> 20
        );
        tokio::time::sleep(RETRY).await;
    }
}

fn open(folder: &Path, genesis: &Genesis, afresh: bool) -> Result<Replayer, IndexError> {
    let name = folder.display().to_string();
    if afresh {
        if_found(std::fs::remove_dir_all(folder)).map_err(DiskError::io(&name))?;
    }
    Replayer::open(open_store(folder)?, part(folder, "index")?, part(folder, "lines")?, genesis)
}

fn open_store(folder: &Path) -> Result<Store, IndexError> {
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    Ok(Store::new(part(folder, "state")?, options)?)
}

fn part(folder: &Path, name: &str) -> Result<Arc<FsDisk>, DiskError> {
    FsDisk::new(folder.join(name))
        .map(Arc::new)
        .map_err(DiskError::io(&folder.display().to_string()))
}

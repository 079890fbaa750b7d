//! An archive's index by account: everything that has changed each balance.
//!
//! No block says whom a contract paid, so the archive runs the final chain a second time, from the
//! genesis, on a state of its own. That gives the same index whether it saw a block being made or
//! fetched it later, and no block waits for it. All of it can be made again from the blocks.

mod books;
mod entries;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use marrowgate_disk::{Disk, DiskError, FsDisk, if_found};
use marrowgate_ledger::Fault;
use marrowgate_state::StateError;
use marrowgate_types::{Genesis, Height};
use tokio::sync::{Notify, watch};

use self::books::Books;
pub use self::entries::Statements;
use super::{HistoryError, Library, blocking};

/// The wait after a failure that starting afresh would not cure.
const RETRY: Duration = Duration::from_secs(60);
/// The index waits while less room than this is free, since it can be made later and the chain cannot.
const LEAST_FREE_BYTES: u64 = 256 << 20;

impl From<StateError> for HistoryError {
    fn from(error: StateError) -> Self {
        Fault::from(error).into()
    }
}

/// Where the index is published.
pub struct Accounts {
    folder: PathBuf,
    latest: watch::Sender<Option<Arc<Statements>>>,
    wanted: Notify,
    spoiled: Notify,
}

impl Accounts {
    /// Running the chain twice has a cost. Unless the index is `wanted` now, or was begun earlier, it
    /// is begun when a client first asks.
    pub fn new(folder: PathBuf, wanted: bool) -> Self {
        let (latest, spoiled) = Default::default();
        let accounts = Self { folder, latest, wanted: Notify::new(), spoiled };
        if wanted || accounts.folder.try_exists().unwrap_or(true) {
            accounts.wanted.notify_one();
        }
        accounts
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

    /// Asks for a new index, because a read met damage.
    pub fn rebuild(&self) {
        self.spoiled.notify_waiters();
    }

    /// Follows the final chain for ever. No failure here stops the node.
    pub async fn follow<Never>(&self, genesis: &Genesis, library: &Library) -> Never {
        self.wanted.notified().await;
        if !library.store.is_archive() {
            return std::future::pending().await;
        }
        let mut afresh = false;
        loop {
            let failure = self.index(genesis, library, afresh).await.err();
            self.latest.send_replace(None);
            let had_begun_afresh = std::mem::replace(&mut afresh, false);
            afresh = failure.as_ref().is_none_or(HistoryError::spoils_accounts);
            let error = failure.map(|error| error.to_string());
            tracing::warn!(error, afresh, "the index by account has failed, and will start again");
            if had_begun_afresh || !afresh {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Ends without an error if the index is found to be spoilt.
    async fn index(
        &self,
        genesis: &Genesis,
        library: &Library,
        afresh: bool,
    ) -> Result<(), HistoryError> {
        let (folder, genesis, mut views) =
            (self.folder.clone(), genesis.clone(), library.views.clone());
        let disk = FsDisk::new(&folder).map_err(DiskError::io(&folder.display().to_string()))?;
        await_room(&disk).await;
        let mut books = blocking(move || open(&folder, &genesis, afresh)).await?;
        let mut spoiled = std::pin::pin!(self.spoiled.notified());
        loop {
            await_room(&disk).await;
            let (target, library) =
                (views.borrow_and_update().finalized.block.height, library.clone());
            let moved;
            (books, moved) = blocking(move || {
                let moved = books.advance(&library.store, target);
                (books, moved)
            })
            .await;
            let moved = moved?;
            if moved || self.latest.borrow().is_none() {
                self.latest.send_replace(books.statements().map(Arc::new));
            }
            tokio::select! {
                biased;
                () = &mut spoiled => return Ok(()),
                () = std::future::ready(()), if moved => {}
                changed = views.changed() => if changed.is_err() { std::future::pending().await },
            }
        }
    }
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

fn open(folder: &Path, genesis: &Genesis, afresh: bool) -> Result<Books, HistoryError> {
    let name = folder.display().to_string();
    if afresh {
        if_found(std::fs::remove_dir_all(folder)).map_err(DiskError::io(&name))?;
    }
    let disk = |part| FsDisk::new(folder.join(part)).map(Arc::new).map_err(DiskError::io(&name));
    Books::open(disk("state")?, disk("index")?, genesis)
}

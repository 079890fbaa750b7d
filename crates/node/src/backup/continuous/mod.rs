//! The continuous backup: a running node sends each final block, and now and then its state.
//!
//! It only reads what the node has written, on threads of its own at low priority, so nothing waits
//! for it. An outage uses up no memory or disk: the blocks are read, or fetched, once they can be sent.
//!
//! | Module | Job |
//! | --- | --- |
//! | `catalog` | the objects' names, and which objects make up the backup |
//! | `claim` | takes up a place |
//! | `packer` | packs blocks into parcels |
//! | `sender` | sends blocks, and then a manifest |
//! | `upkeep` | sends states, and deletes what has been replaced |
//! | `scrubber` | checks what has been sent, and mends it |
//! | `lap` | how far the scrubber has come |
//! | `progress` | the metrics and the log |
//! | `fetch` | turns the backup into files that can be verified and restored |

pub(super) mod catalog;
mod claim;
pub(super) mod fetch;
mod lap;
mod packer;
mod progress;
mod scrubber;
mod sender;
mod upkeep;

use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use marrowgate_os::Priority;
use marrowgate_replica::{BlockStore, Config, Need, View};
use marrowgate_types::{Address, BlockRef, Genesis, Height, Lineage};
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use self::catalog::Beyond;
use self::lap::Lap;
use self::progress::Progress;
use self::sender::Sender;
use super::objects::{Objects, is_url};
use super::{BackupError, Result};
use crate::Home;

const POLL: Duration = Duration::from_millis(20);
/// How long a start waits to hear how far its backup goes.
const LOOK_TIME: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(1);
/// A node that finds another writing to its place leaves it alone for twice as long each time, up
/// to this. The first time it may just have been the last request of its own earlier process.
const STAND_BACK: Duration = Duration::from_secs(600);

/// Where the setting `to` says that the backup of `home` goes. It fails on what no waiting can mend.
/// It does not touch the place, which may hang.
pub(crate) fn destination(home: &Home, to: &Path) -> Result<PathBuf> {
    if is_url(to) {
        return Ok(Objects::open(to)?.place);
    }
    let folder = home.path().join(to);
    let within = folder.strip_prefix(home.data());
    match within.is_ok_and(|it| it.components().all(|it| it != Component::ParentDir)) {
        true => Err(BackupError::Inside(folder)),
        false => Ok(folder),
    }
}

/// The last final block that the backup of this chain in `objects` proves, and the last that it may hold.
fn last_blocks(objects: &Objects, genesis: &Genesis) -> Result<(Option<BlockRef>, Height)> {
    let place = || objects.place.clone();
    let manifest = catalog::latest(objects)?.ok_or_else(|| BackupError::Empty(place()))?.manifest;
    if manifest.genesis != genesis.hash() {
        return Err(BackupError::OtherChain(place()));
    }
    let Beyond { certified, unread, .. } = Beyond::read(objects, &manifest)?;
    let promised = manifest.contents.and_then(|it| it.certificate).map(|it| it.block);
    let last = certified.or(promised);
    Ok((last, last.map_or(unread, |it| it.height.max(unread))))
}

/// Fails unless `place` is seen to hold a backup of this chain that has no later final block than `own`.
/// Blocks that the node's timeline has discarded do not count.
pub(crate) fn check_not_ahead(place: &Path, config: &Config, own: Height) -> Result<()> {
    let (last, saved) = last_blocks(&Objects::open(place)?, &config.genesis)?;
    if saved > own && !last.is_some_and(|it| config.lineage.has_discarded(it.round)) {
        return Err(BackupError::Unrestored { place: place.into(), saved, own });
    }
    Ok(())
}

/// The last final block in `place`, unless that is another node's or cannot be read in time. A chain must
/// resume after a power cut even if its backups are out of reach.
pub(crate) fn own_last_block(place: &Path, config: &Config) -> Option<BlockRef> {
    let (place, genesis, key) = (place.to_owned(), config.genesis.clone(), config.key.address());
    let look = move || {
        let objects = Objects::open(&place)?;
        let last = last_blocks(&objects, &genesis)?.0;
        Ok(last.filter(|_| !matches!(claim::other_claim(&objects, key), Ok(Some(_)))))
    };
    let (sender, found) = mpsc::channel::<Result<_>>();
    let looking =
        thread::Builder::new().name("backup-check".into()).spawn(move || sender.send(look()));
    let reason = match looking.ok().and_then(|_| found.recv_timeout(LOOK_TIME).ok()) {
        Some(Ok(last)) => return last,
        Some(Err(BackupError::Empty(_) | BackupError::NoFolder(_))) => return None,
        Some(Err(error)) => error.to_string(),
        None => "it has not answered in time".into(),
    };
    tracing::warn!(
        "going on without knowing whether this node's continuous backup is ahead of its data: {reason}"
    );
    None
}

/// What the backup reads of a running node.
pub(crate) struct Origin {
    pub(crate) genesis: Arc<Genesis>,
    /// The node's own, by which it claims the place.
    pub(crate) key: Address,
    /// The node's timeline.
    pub(crate) lineage: Lineage,
    /// The folder with the state's files.
    pub(crate) chain_data: PathBuf,
    pub(crate) blocks: BlockStore,
    pub(crate) views: watch::Receiver<Arc<View>>,
    /// Has the node fetch what only its peers hold.
    pub(crate) recall: Box<dyn Fn(Vec<Need>) + Send + Sync>,
    /// The blocks from one state that is sent to the next.
    pub(crate) state_blocks: u64,
    /// How many bytes are read back in a day, unless that is left to the kind of place.
    pub(crate) daily_check_bytes: Option<u64>,
}

impl Origin {
    fn genesis_json(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(&*self.genesis).expect("a genesis is JSON")
    }
}

/// Backs up `origin` to `place` for as long as the process lives.
pub(crate) fn start(origin: Origin, place: PathBuf, registry: &mut Registry) -> io::Result<()> {
    let lap = Lap::load(&origin.chain_data, &place, origin.genesis.time);
    let progress = Progress::new(place.clone(), lap);
    registry.register_collector(Box::new(progress.clone()));
    let work = move || {
        Priority::Background.assume();
        let mut stand_back = RETRY;
        loop {
            let (began, objects) = (Instant::now(), claim::open(&origin, &place));
            let Err(error) = objects.and_then(|it| Sender::run(&origin, &it, &progress));
            progress.stopped(&error);
            if began.elapsed() > 2 * STAND_BACK {
                stand_back = RETRY;
            }
            if matches!(error, BackupError::OtherWriter(_)) {
                thread::sleep(stand_back);
                stand_back = STAND_BACK.min(2 * stand_back);
            }
            thread::sleep(RETRY);
        }
    };
    thread::Builder::new().name("backup".into()).spawn(work).map(drop)
}

//! The continuous backup: a running node sends each final block, and now and then its state.
//!
//! It only reads what the node has written, on threads of its own at low priority, so nothing waits
//! for it. An outage uses up no memory or disk: the blocks are read, or fetched, once they can be sent.
//!
//! | Module | Job |
//! | --- | --- |
//! | `catalog` | the objects' names, and which objects make up the backup |
//! | `sender` | sends blocks, and then a manifest |
//! | `upkeep` | sends states, and deletes what has been replaced |
//! | `fetch` | turns the backup into files that can be verified and restored |

pub(super) mod catalog;
pub(super) mod fetch;
mod sender;
mod upkeep;

use std::collections::HashMap;
use std::mem::{self, Discriminant};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs, io, thread};

use marrowgate_disk::sync_name;
use marrowgate_http::figures;
use marrowgate_process::Priority;
use marrowgate_replica::{BlockStore, Need, View};
use marrowgate_types::{Address, Genesis, Height};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use self::sender::Sender;
use super::objects::{Objects, is_url};
use super::{BackupError, Result, at, place};
use crate::Home;

const RETRY: Duration = Duration::from_secs(1);
/// A node that finds another writing to its place leaves it alone for twice as long each time, up
/// to this. The first time it may just have been the last request of its own earlier process.
const STAND_BACK: Duration = Duration::from_secs(600);
/// A trouble that lasts is logged this often.
const REMINDER: Duration = Duration::from_secs(60);

/// Where the setting `to` says that the backup of `home` goes. It fails on what no waiting can mend.
pub(crate) fn destination(home: &Home, to: &Path) -> Result<PathBuf> {
    if is_url(to) {
        return Ok(Objects::open(to)?.place);
    }
    let folder = home.path().join(to);
    place::check_outside(&folder, &home.data()).map(|()| folder)
}

/// Fails if the backup in `place` can restore a later block of this chain than `own`, or cannot be read.
pub(crate) fn check_not_ahead(place: &Path, genesis: &Genesis, own: Height) -> Result<()> {
    let manifest = catalog::latest(&open(place)?)?.filter(|(_, it)| it.genesis == genesis.hash());
    match manifest.and_then(|(_, it)| it.contents).map(|it| catalog::restorable(&it)) {
        Some(saved) if saved > own => {
            Err(BackupError::Unrestored { place: place.into(), saved, own })
        }
        _ => Ok(()),
    }
}

/// What the backup reads of a running node.
pub(crate) struct Origin {
    pub(crate) genesis: Arc<Genesis>,
    /// The node's own, by which it claims the place.
    pub(crate) key: Address,
    /// The folder with the state's files.
    pub(crate) chain_data: PathBuf,
    pub(crate) blocks: BlockStore,
    pub(crate) views: watch::Receiver<Arc<View>>,
    /// Has the node fetch what only its peers hold.
    pub(crate) recall: Box<dyn Fn(Vec<Need>) + Send + Sync>,
    /// The blocks from one state that is sent to the next.
    pub(crate) state_blocks: u64,
}

/// Backs up `origin` to `place` for as long as the process lives.
pub(crate) fn start(origin: Origin, place: PathBuf, registry: &mut Registry) -> io::Result<()> {
    let standing =
        Standing { height: Height::ZERO, current_at: Instant::now(), warned_at: HashMap::new() };
    let progress = Progress(Arc::new(Mutex::new(standing)));
    registry.register_collector(Box::new(progress.clone()));
    let work = move || {
        Priority::Background.assume();
        let mut stand_back = RETRY;
        loop {
            let Err(error) = open(&place).and_then(|it| Sender::run(&origin, &it, &progress));
            progress.warn(&error);
            if matches!(error, BackupError::OtherWriter(_)) {
                thread::sleep(stand_back);
                stand_back = STAND_BACK.min(2 * stand_back);
            }
            thread::sleep(RETRY);
        }
    };
    thread::Builder::new().name("backup".into()).spawn(work).map(drop)
}

/// Only the folder itself is created. A missing parent may be a volume that is not mounted.
fn open(place: &Path) -> Result<Objects> {
    if !is_url(place) && !place.try_exists().map_err(at(place))? {
        fs::create_dir(place).and_then(|()| sync_name(place)).map_err(at(place))?;
    }
    Objects::open(place)
}

/// How the backup is doing, for the metrics and the log.
#[derive(Debug, Clone)]
struct Progress(Arc<Mutex<Standing>>);

#[derive(Debug)]
struct Standing {
    height: Height,
    /// The backup has every block that was final on this node at this moment.
    current_at: Instant,
    /// When each kind of trouble was last logged, since then.
    warned_at: HashMap<Discriminant<BackupError>, Instant>,
}

impl Progress {
    fn reached(&self, height: Height) {
        self.0.lock().height = height;
    }

    fn was_current(&self, at: Instant) {
        self.0.lock().current_at = at;
        if !mem::take(&mut self.0.lock().warned_at).is_empty() {
            tracing::info!("the backup has caught up");
        }
    }

    fn warn(&self, cause: &BackupError) {
        let kind = mem::discriminant(cause);
        if self.0.lock().warned_at.get(&kind).is_none_or(|at| at.elapsed() >= REMINDER) {
            self.0.lock().warned_at.insert(kind, Instant::now());
            tracing::warn!("the backup is falling behind, and will be tried again: {cause}");
        }
    }
}

impl Collector for Progress {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Standing { height, current_at, .. } = *self.0.lock();
        let help = "The last block that the continuous backup can restore";
        figures::write(&mut encoder, "backup_height", help, ConstGauge::new(height.0 as i64))?;
        let help = "How long ago the continuous backup last had all of this node's final blocks";
        let lag = ConstGauge::new(current_at.elapsed().as_secs_f64());
        figures::write(&mut encoder, "backup_lag_seconds", help, lag)
    }
}

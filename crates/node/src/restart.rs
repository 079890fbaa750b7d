//! The steps of a [restart](marrowgate_replica::restart), on homes and files.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_disk::{Disk, if_found, sync_name};
use marrowgate_net::Transport;
use marrowgate_replica::restart::{self, Join, RestartError};
pub use marrowgate_replica::restart::{Assembled, Card, Choices, SealedFile, assemble};
use marrowgate_replica::{Config, Hindrance, LAST_RESORT, PIN_FILE, View, follower_wait_ms};
use marrowgate_types::{Address, Height, Lineage, Timeline};
use tokio::sync::watch;

use crate::backup::{check_user, continuous, guard_index, restore_locked};
use crate::home::at;
use crate::{BackupError, Home, HomeError, Marks, now, raise_open_file_limit};

const LISTENING_POLL: Duration = Duration::from_millis(50);
/// Enough for the handovers of 10,000 changes among 60 producers, twice.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// Why a step of a restart has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CannotRestart {
    #[error(transparent)]
    Home(#[from] HomeError),
    #[error(transparent)]
    Refused(#[from] RestartError),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(
        "a restart could lose blocks that are backed up: {0}. Only to give that backup's blocks up, remove \
         `backup.to` from the settings"
    )]
    BehindBackup(BackupError),
    #[error("the restart in that file has the hash {0}. Compare it with the other operators")]
    OtherHash(Timeline),
    #[error(
        "neither this home nor its data holds that restart, so name its file. Every node that has joined has a \
         copy, as `timeline` in its home"
    )]
    NoFile,
    #[error(
        "this producer has turned away the node with key {0}, which may hold later blocks, so --trust-disk has \
         changed nothing. If that is a follower of this chain, list it with `marrowgate peers admit`, and start \
         again. To go on without it, use `marrowgate chain restart card`, `assemble --may-lose-blocks` and `join`"
    )]
    TurnedAway(Address),
    #[error(
        "--trust-disk is only for a chain's lone producer, and {0}. If no blocks are made, {LAST_RESORT}"
    )]
    NotAlone(&'static str),
}

/// What a join has done.
#[derive(Debug, Clone)]
pub struct Joined {
    /// Whether the node is a producer that can vote without a recovery.
    pub votes: bool,
    /// Where its data is kept, if that had blocks which the restart discards.
    pub backup: Option<PathBuf>,
}

/// Reads a card or a restart.
pub fn read_sealed<T: SealedFile>(path: &Path) -> Result<T, HomeError> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|it| it.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    read.map_err(at(path))?;
    T::from_file(&bytes)
        .map_err(|it| HomeError::Invalid { path: path.into(), reason: it.to_string() })
}

/// A stopped node, whose home the caller has locked.
struct Stopped<'a> {
    home: &'a Home,
    config: Config,
    disk: Arc<dyn Disk>,
    /// The place of its continuous backup.
    place: Option<PathBuf>,
}

impl<'a> Stopped<'a> {
    fn open(home: &'a Home, marks: &Marks) -> Result<Self, CannotRestart> {
        raise_open_file_limit();
        check_user(home)?;
        let settings = home.settings()?;
        home.prepare_start()?;
        let mut config = home.replica_config(&settings)?;
        config.marks = home.mark_places(marks, &config.genesis, config.key.address())?;
        // A place that cannot be used fails again, and is reported, where it is read.
        let resolve = |to: PathBuf| continuous::destination(home, &to).unwrap_or(to);
        let place = settings.backup.to.map(resolve);
        Ok(Self { home, config, disk: home.open_disk()?, place })
    }

    fn card(&mut self) -> Result<Card, CannotRestart> {
        self.config.backed_up =
            self.place.as_ref().and_then(|it| continuous::own_last_block(it, &self.config));
        Ok(restart::card(&self.config, &self.disk, now())?)
    }

    /// Fails unless its continuous backup is seen to have no later block than `card`.
    fn check_backup(&self, card: &Card) -> Result<(), BackupError> {
        let check = |it: &PathBuf| {
            continuous::check_not_ahead(it, &self.config, card.holdings.block.height)
        };
        self.place.iter().try_for_each(check)
    }

    fn join(self, lineage: Lineage) -> Result<Joined, CannotRestart> {
        let Self { home, config, mut disk, .. } = self;
        let (name, mut backup) = (lineage.timeline().to_string(), None);
        let join = Join::plan(&config, &disk, lineage, now())?;
        if join.sets_aside() {
            drop(disk);
            let kept = backup.insert(set_data_aside(home, &name[..8])?);
            let choices = crate::Choices { is_partial: true, replays_all: false };
            if join.shares_base() {
                let restored =
                    restore_locked(home, join.config(), std::slice::from_ref(kept), choices)?;
                let restart = join.config().lineage.restart();
                if restart.is_some_and(|it| restored.final_height < it.base.height) {
                    guard_index(home, kept)?;
                }
            }
            disk = home.open_disk()?;
        }
        let folder = home.folder()?;
        // The restart may have discarded the committee that the home trusts, and is itself a later start.
        if join.config().lineage != config.lineage {
            let file = home.path().join(PIN_FILE);
            if_found(fs::remove_file(&file)).map_err(at(&file))?;
        }
        Ok(Joined { votes: join.finish(&folder, &disk)?, backup })
    }
}

/// Moves all that is in `data` into a new folder of the home, or within `data` if that is a volume of its own.
fn set_data_aside(home: &Home, name: &str) -> Result<PathBuf, HomeError> {
    let data = home.data();
    let free = |parent: &Path| {
        let names = (1..)
            .map(|n| if n == 1 { format!("before-{name}") } else { format!("before-{name}-{n}") });
        names
            .map(|it| parent.join(it))
            .find(|it| it.symlink_metadata().is_err())
            .expect("names do not run out")
    };
    let mut kept = free(home.path());
    if data.is_symlink() || fs::rename(&data, &kept).is_err() {
        kept = free(&data);
        let move_all = || {
            let entries = fs::read_dir(&data)?.collect::<Result<Vec<_>, _>>()?;
            fs::create_dir(&kept)?;
            let mut names: Vec<_> = entries.iter().map(|it| it.file_name()).collect();
            names.retain(|it| it != "lost+found" && !it.to_string_lossy().starts_with("before-"));
            // The chain goes last, so that after a crash the join still finds that it is due.
            names.sort_by_key(|it| it == "chain");
            names.iter().try_for_each(|it| fs::rename(data.join(it), kept.join(it)))
        };
        move_all().map_err(at(&data))?;
    }
    sync_name(&kept.join("chain")).and_then(|()| sync_name(&kept)).map_err(at(&kept))?;
    tracing::warn!(
        "the data has blocks that the restart discards, and is kept in {}",
        kept.display()
    );
    Ok(kept)
}

/// Makes the card of the stopped node in `home`.
pub fn make_card(home: &Home, marks: &Marks) -> Result<Card, CannotRestart> {
    let _lock = home.lock()?;
    let mut node = Stopped::open(home, marks)?;
    let card = node.card()?;
    if card.holdings.lock.is_none() {
        match node.check_backup(&card) {
            Err(ahead @ BackupError::Unrestored { .. }) => {
                return Err(CannotRestart::BehindBackup(ahead));
            }
            Err(error) => {
                tracing::warn!("this node's continuous backup may hold later blocks: {error}")
            }
            Ok(()) => {}
        }
    }
    Ok(card)
}

/// What is needed to check cards of the chain of `home`. Its node may be running.
pub fn card_reader(home: &Home) -> Result<Config, HomeError> {
    Ok(Config::new(Arc::new(home.genesis()?), marrowgate_keyfile::generate(), [0; 32]))
}

/// Takes the stopped node in `home` to `timeline`, whose restart is in `file` or in the home already.
pub fn join(
    home: &Home,
    marks: &Marks,
    timeline: Timeline,
    file: Option<&Path>,
) -> Result<Joined, CannotRestart> {
    let given: Option<Lineage> = file.map(read_sealed).transpose()?;
    if let Some(other) = given.as_ref().map(Lineage::timeline).filter(|&it| it != timeline) {
        return Err(CannotRestart::OtherHash(other));
    }
    let _lock = home.lock()?;
    let node = Stopped::open(home, marks)?;
    let lineage = match given {
        Some(given) => given,
        None if node.config.lineage.timeline() == timeline => node.config.lineage.clone(),
        None => restart::lineage_on(&node.config, &node.disk).map_err(HomeError::Halt)?,
    };
    if lineage.timeline() != timeline {
        return Err(CannotRestart::NoFile);
    }
    node.join(lineage)
}

/// Ends once a producer that cannot vote has given its followers the time to dial, and none is ahead of it.
/// It fails if one has dialled in vain, since nothing shows what that holds.
pub(crate) async fn listen_to_followers(
    views: watch::Receiver<Arc<View>>,
    transport: Arc<Transport>,
) -> Result<(), CannotRestart> {
    let least = Duration::from_millis(follower_wait_ms(&views.borrow().epoch().params));
    let (mut since, mut has_said) = (Instant::now(), false);
    while since.elapsed() < least {
        tokio::time::sleep(LISTENING_POLL).await;
        let view = views.borrow().clone();
        // A follower has given back the block that it lacked.
        if view.ready {
            return std::future::pending().await;
        }
        if view.peers.iter().any(|it| it.confirmed > view.confirmed.block.height)
            || matches!(view.hindrance, Some(Hindrance::LaterBlock { .. }))
        {
            since = Instant::now();
            if !std::mem::replace(&mut has_said, true) {
                tracing::warn!(
                    "a follower has later blocks, so --trust-disk waits until they are here. To give them \
                     up, use `marrowgate chain restart card` and `assemble --may-lose-blocks`"
                );
            }
        }
    }
    transport.turned_away().map_or(Ok(()), |key| Err(CannotRestart::TurnedAway(key)))
}

/// Does all three steps for a lone producer, unless its disk is sound. The caller holds the lock.
///
/// Until the node `has_listened` to its followers, this only says whether a restart is due.
pub(crate) fn restart_alone(
    home: &Home,
    marks: &Marks,
    has_listened: bool,
) -> Result<bool, CannotRestart> {
    let mut node = Stopped::open(home, marks)?;
    let card = node.card()?;
    let (held, voters) = (&card.holdings, card.check(&node.config)?.latest().clone());
    let known = held.lineage.restart().map_or(0, |it| it.epoch()).max(voters.epoch());
    let leavers =
        held.lineage.restart().filter(|it| it.epoch() > voters.epoch()).map(|it| &it.leavers[..]);
    let stays = |id: &_| !leavers.unwrap_or_default().contains(id);
    let seats: Vec<_> = voters.ids().filter(stays).filter_map(|id| voters.key(id)).collect();
    let refuse_if =
        |is_so: bool, why| if is_so { Err(CannotRestart::NotAlone(why)) } else { Ok(()) };
    refuse_if(
        !seats.contains(&held.key),
        "this data gives this node no seat (a follower shows what its disk has with --serve-stale)",
    )?;
    refuse_if(seats != [held.key], "this data shows other producers")?;
    let is_whole =
        held.known_final_height <= held.block.height && held.lineage == node.config.lineage;
    if is_whole && held.lock.is_some_and(|lock| lock <= held.block.round) {
        return Ok(false);
    }
    node.check_backup(&card).map_err(CannotRestart::BehindBackup)?;
    // It cannot run, and so cannot listen, until its home is on the timeline of its data.
    if held.lineage != node.config.lineage {
        node.join(held.lineage.clone())?;
        return Ok(true);
    }
    if !has_listened {
        return Ok(true);
    }
    refuse_if(
        held.block.height == Height::ZERO,
        "this data has no block, so it does not show who the producers are. --trust-disk does not begin a chain again",
    )?;
    refuse_if(
        held.marked_epoch > known,
        "its marks show that it has voted after a later change than this data knows",
    )?;
    refuse_if(
        !held.met.is_empty(),
        "this node has met another timeline, which may hold later blocks",
    )?;
    let without = voters.keys().filter(|&key| key != held.key).collect();
    let choices = Choices { without, may_lose_blocks: true, timeline: None };
    let restart = restart::assemble(&node.config, std::slice::from_ref(&card), &choices)?;
    let timeline = restart.lineage.timeline();
    node.join(restart.lineage)?;
    tracing::warn!(
        "this producer has begun timeline {timeline}, going on from block {} ({}) on the operator's word. Any \
         later block is lost, even if it was final. Every other node must now join, with this hash and the file \
         `timeline` in this home. Proofs and audits need the committee {}. Start without --trust-disk next time",
        restart.base.height,
        restart.base.hash,
        restart.next.hash(),
    );
    if let Some(change) = restart.dropped {
        tracing::warn!(?change, "the restart has dropped a decided change: propose it again");
    }
    Ok(false)
}

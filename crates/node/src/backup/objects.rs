//! A folder or an S3 bucket, as named objects.
//!
//! An object appears whole or not at all, and is durable once it has been put. Every call blocks.
//! A read is repeated while its trouble may pass, and times out only when no byte moves. A write is
//! tried once, since only the node writes, and it has something to say between tries.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use marrowgate_store::{BadManifest, FileHash};
use marrowgate_types::Hash;
use object_store::local::LocalFileSystem;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use super::continuous::catalog::{MANIFESTS, is_content};
use super::place::GENESIS;
use super::{BackupError, Result, at, bucket};

/// A request has failed once nothing has come for this long.
const SILENCE: Duration = Duration::from_secs(10);
/// How long a read is repeated in a bucket that has answered before, and the pauses between tries.
const PERSISTENCE: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// The same for one that never has, and whose address may be wrong. It allows for one lost request.
const FIRST_PERSISTENCE: Duration = Duration::from_secs(12);
/// Nothing shows how far a put has come. So it is given the time that a link of this speed needs, and
/// twice as much after each time-out, up to that many times.
const EXPECTED_BYTES_A_SECOND: u64 = 128 << 10;
const MOST_SLOWNESS: u32 = 32;
/// A place that is written to may always have another object. So a listing ends after this many pages
/// that are far shorter than any service makes them.
const SHORT_PAGES: usize = 8;
const SHORT_PAGE_OBJECTS: usize = 16;
/// No object has this name.
const ABSENT: &str = "absent";
/// An object is unreadable once it has failed this often in a row, each time just before the place
/// answered another request. If so many tries do not show that, the fault is the place's.
const LONE_FAILURES: usize = 3;
const MOST_TRIES: usize = 12;

/// Whether a place is named by a URL, and so is no folder.
pub(super) fn is_url(place: &Path) -> bool {
    place.to_string_lossy().contains("://")
}

/// The names of some objects, with their sizes.
pub(super) type Listing = BTreeMap<String, u64>;

/// The objects of one place.
pub(super) struct Objects {
    /// As the operator has named it.
    pub(super) place: PathBuf,
    store: Arc<dyn ObjectStore>,
    /// The same with a checksum on each put. Object Lock demands that, and some services refuse it.
    checksummed: Arc<dyn ObjectStore>,
    runtime: Runtime,
    learnt: Mutex<Learnt>,
}

/// What earlier requests have shown of a place.
#[derive(Clone, Copy)]
struct Learnt {
    has_answered: bool,
    wants_checksums: bool,
    slowness: u32,
}

/// Why one request has failed.
enum Failure {
    Silent(Duration),
    Store(Error),
}

type Attempt<T> = std::result::Result<T, Failure>;

impl Failure {
    fn is_denial(&self) -> bool {
        matches!(self, Self::Store(Error::PermissionDenied { .. } | Error::Unauthenticated { .. }))
    }
}

fn if_found<T>(reply: Attempt<T>) -> Attempt<Option<T>> {
    match reply {
        Err(Failure::Store(Error::NotFound { .. })) => Ok(None),
        reply => reply.map(Some),
    }
}

impl Objects {
    /// Opens a bucket, or a folder that exists. It sends no request.
    pub(super) fn open(place: &Path) -> Result<Self> {
        check_exists(place)?;
        let store = |sends_checksums| {
            let store = match is_url(place) {
                true => bucket::open(&place.to_string_lossy(), sends_checksums),
                false => LocalFileSystem::new_with_prefix(place)
                    .map(|folder| Arc::new(folder.with_fsync(true)) as _)
                    .map_err(|error| error.to_string()),
            };
            store.map_err(|cause| BackupError::Unusable(place.into(), cause))
        };
        Ok(Self {
            place: place.into(),
            store: store(false)?,
            checksummed: store(true)?,
            runtime: Builder::new_current_thread().enable_all().build().map_err(at(place))?,
            learnt: Mutex::new(Learnt { has_answered: false, wants_checksums: false, slowness: 1 }),
        })
    }

    fn within<T>(
        &self,
        limit: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Attempt<T> {
        let reply = self.runtime.block_on(async { tokio::time::timeout(limit, request).await });
        let reply = reply.map_err(|_| Failure::Silent(limit))?.map_err(Failure::Store)?;
        self.learnt.lock().has_answered = true;
        Ok(reply)
    }

    fn unusable(&self, failure: Failure) -> BackupError {
        let cause = match failure {
            Failure::Silent(limit) => format!("it has not answered in {} s", limit.as_secs()),
            Failure::Store(error) => with_root_cause(&error),
        };
        BackupError::Unusable(self.place.clone(), cause)
    }

    /// Repeats `read` until its failure has lasted. It may note that it has made progress.
    fn persist<T>(&self, mut read: impl FnMut(&dyn Fn()) -> Attempt<T>) -> Result<T> {
        let (failing_since, mut pause) = (Cell::new(None), FIRST_PAUSE);
        loop {
            let failure = match read(&|| failing_since.set(None)) {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            let silence = if let Failure::Silent(limit) = failure { limit } else { Duration::ZERO };
            let (since, before) = failing_since.get().unwrap_or((Instant::now(), silence));
            failing_since.set(Some((since, before)));
            let limit =
                if self.learnt.lock().has_answered { PERSISTENCE } else { FIRST_PERSISTENCE };
            if !is_url(&self.place)
                || failure.is_denial()
                || before + since.elapsed() + pause > limit
            {
                return Err(self.unusable(failure));
            }
            std::thread::sleep(pause);
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    pub(super) fn put(&self, name: &str, bytes: &[u8]) -> Result<FileHash> {
        // The library would make the folder anew under a volume that is no longer mounted.
        check_exists(&self.place)?;
        // The empty folder that such a volume leaves lies on the machine's own disk.
        let is_emptied = || matches!(self.place.join(MANIFESTS).try_exists(), Ok(false));
        if !is_url(&self.place) && is_content(name) && is_emptied() {
            return Err(BackupError::Manifest(self.place.clone(), BadManifest::Missing));
        }
        let file = FileHash { name: name.into(), bytes: bytes.len() as u64, hash: hash(bytes) };
        let (Learnt { wants_checksums, slowness, .. }, began) =
            (*self.learnt.lock(), Instant::now());
        let sending = slowness * expected_time(file.bytes);
        let attempt = |with_checksum| {
            let store = if with_checksum { &self.checksummed } else { &self.store };
            self.within(SILENCE + sending, store.put(&name.into(), bytes.to_vec().into()))?;
            self.learnt.lock().wants_checksums = with_checksum;
            Ok(())
        };
        let put = attempt(wants_checksums).or_else(|failure| match failure {
            Failure::Store(_) if is_url(&self.place) => attempt(!wants_checksums).or(Err(failure)),
            _ => Err(failure),
        });
        let mut learnt = self.learnt.lock();
        match &put {
            Ok(()) if began.elapsed() < sending / 4 => learnt.slowness = slowness.div_ceil(2),
            Err(Failure::Silent(_)) => learnt.slowness = MOST_SLOWNESS.min(2 * slowness),
            _ => {}
        }
        put.map(|()| file).map_err(|failure| self.unusable(failure))
    }

    /// An object, if it exists.
    pub(super) fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.persist(|_| self.get_once(name))
    }

    /// Some services deny the request for an object that does not exist, so a listing has the last word.
    fn get_once(&self, name: &str) -> Attempt<Option<Vec<u8>>> {
        match self.download(name) {
            Err(denial) if denial.is_denial() && matches!(self.is_listed(name), Ok(false)) => {
                Ok(None)
            }
            reply => reply,
        }
    }

    fn is_listed(&self, name: &str) -> Attempt<bool> {
        let (_inside, path) = (self.runtime.enter(), name.into());
        let Some((folder, _)) = name.rsplit_once('/') else {
            let top = self.within(SILENCE, self.store.list_with_delimiter(None))?;
            return Ok(top.objects.iter().any(|it| it.location == path));
        };
        let mut before = name.to_owned();
        before.pop();
        let mut later = self.store.list_with_offset(Some(&folder.into()), &before.into());
        while let Some(object) = self.within(SILENCE, later.try_next())? {
            if object.location >= path {
                return Ok(object.location == path);
            }
        }
        Ok(false)
    }

    /// Succeeds if the place gives a reply to some request for an object. A key that may only list gets none.
    fn probe(&self) -> Attempt<()> {
        match self.download(ABSENT) {
            Err(denial) if denial.is_denial() => self.download(GENESIS).map(drop),
            reply => reply.map(drop),
        }
    }

    fn download(&self, name: &str) -> Attempt<Option<Vec<u8>>> {
        let Some(found) = if_found(self.within(SILENCE, self.store.get(&name.into())))? else {
            return Ok(None);
        };
        // The library would stream a file in tiny steps, each on another thread.
        if !is_url(&self.place) {
            let limit = SILENCE + MOST_SLOWNESS * expected_time(found.meta.size);
            return Ok(Some(self.within(limit, found.bytes())?.into()));
        }
        let (mut body, mut bytes) = (found.into_stream(), Vec::new());
        while let Some(more) = self.within(SILENCE, body.try_next())? {
            bytes.extend_from_slice(&more);
        }
        Ok(Some(bytes))
    }

    /// An object, unless it is missing or cannot be read. It fails if the fault is the whole place's.
    pub(super) fn get_readable(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let error = match self.get(name) {
            Err(error) if self.persist(|_| self.probe()).is_ok() => error,
            read => return read,
        };
        // The place answers now, but an outage may just have ended.
        let mut lone_failures = 0;
        for _ in 0..MOST_TRIES {
            if let Ok(found) = self.get_once(name) {
                return Ok(found);
            }
            lone_failures = if self.probe().is_ok() { lone_failures + 1 } else { 0 };
            if lone_failures == LONE_FAILURES {
                tracing::warn!("{name} cannot be read, and counts as damaged: {error}");
                return Ok(None);
            }
        }
        Err(error)
    }

    /// The object that `file` describes, unless it is missing, changed or unreadable.
    pub(super) fn get_sound(&self, file: &FileHash) -> Result<Option<Vec<u8>>> {
        Ok(self.get_readable(&file.name)?.filter(|bytes| hash(bytes) == file.hash))
    }

    pub(super) fn delete(&self, name: &str) -> Result<()> {
        let deleted = if_found(self.within(SILENCE, self.store.delete(&name.into())));
        deleted.map(drop).map_err(|failure| self.unusable(failure))
    }

    /// The names of the objects and folders at the top.
    pub(super) fn top(&self) -> Result<Vec<String>> {
        let top = self.persist(|_| self.within(SILENCE, self.store.list_with_delimiter(None)))?;
        let paths = top.objects.into_iter().map(|it| it.location).chain(top.common_prefixes);
        Ok(paths.map(String::from).collect())
    }

    /// Adds to `listing` the objects in `folder` that follow `last`, as far as the store will go.
    fn list(&self, folder: &str, last: Option<&str>, listing: &mut Listing) -> Attempt<()> {
        let (_inside, folder) = (self.runtime.enter(), folder.into());
        let mut found = match last {
            Some(last) => self.store.list_with_offset(Some(&folder), &last.into()),
            None => self.store.list(Some(&folder)),
        };
        while let Some(object) = self.within(SILENCE, found.try_next())? {
            listing.insert(object.location.into(), object.size);
        }
        Ok(())
    }

    /// The first objects in `folder` whose names follow `last`. It is tried once, as a write is.
    pub(super) fn first_after(&self, folder: &str, last: &str) -> Result<Listing> {
        let mut listing = Listing::new();
        self.list(folder, Some(last), &mut listing).map_err(|failure| self.unusable(failure))?;
        Ok(listing)
    }

    /// All objects in `folder`, at any depth.
    pub(super) fn all_in(&self, folder: &str) -> Result<Listing> {
        self.all_after(folder, None)
    }

    /// Those whose names follow `start`. Some services end a listing early without the token that the
    /// library looks for, so it asks on until nothing follows.
    pub(super) fn all_after(&self, folder: &str, start: Option<&str>) -> Result<Listing> {
        let (mut listing, mut short_pages) = (Listing::new(), 0);
        loop {
            let before = listing.len();
            self.persist(|progress| {
                let (last, known) = (listing.keys().next_back().cloned(), listing.len());
                let listed = self.list(folder, last.as_deref().or(start), &mut listing);
                (listing.len() > known).then(progress);
                listed
            })?;
            let page = listing.len() - before;
            short_pages += usize::from(page < SHORT_PAGE_OBJECTS);
            if page == 0 || short_pages == SHORT_PAGES || !is_url(&self.place) {
                return Ok(listing);
            }
        }
    }
}

fn expected_time(bytes: u64) -> Duration {
    Duration::from_millis(1000 * bytes / EXPECTED_BYTES_A_SECOND)
}

fn check_exists(place: &Path) -> Result<()> {
    match is_url(place)
        || place.try_exists().map_err(|it| BackupError::Unusable(place.into(), it.to_string()))?
    {
        true => Ok(()),
        false => Err(BackupError::NoFolder(place.into())),
    }
}

pub(super) fn hash(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

/// The library's message may leave out why a connection failed.
fn with_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    let root = std::iter::successors(Some(error), |it| it.source()).last().unwrap_or(error);
    let (message, root) = (error.to_string(), root.to_string());
    if message.contains(&root) { message } else { format!("{message} ({root})") }
}

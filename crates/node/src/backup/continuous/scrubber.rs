//! Checking that the place still has what was sent, and sending again what it has lost.
//!
//! Each round lists the whole place, which shows an object that is gone or cut. It also reads some
//! objects back, each in its turn. An object counts as damaged by the same test as in `verify` and
//! `restore`. The backup promises nothing until a round has found it whole.
//!
//! A round begins with the latest manifest, which is the last thing written. While that cannot be read
//! back, nothing else is sent again, since it would fare no better.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use marrowgate_os::Priority;
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{Height, Ranges};
use tokio::sync::watch;

use super::catalog::{self, BLOCK_LIST, Catalog, Names, heights, stem};
use super::packer::Packer;
use super::{Origin, POLL, Progress, RETRY};
use crate::backup::objects::{Objects, is_url};
use crate::backup::place::GENESIS;
use crate::backup::{BackupError, Result};

/// The least pause between rounds. It is also this many times as long as listing the place took.
const PAUSE: Duration = Duration::from_secs(30);
const IDLE_FACTOR: u32 = 20;
/// While each round finds new damage, mending is of no use, and the pause doubles up to this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
/// How many bytes are read back in a round. A bucket charges for them.
const BUCKET_BYTES: i64 = 1 << 20;
const FOLDER_BYTES: i64 = 32 << 20;
const ROUNDS_A_DAY: u64 = 86_400 / PAUSE.as_secs();
/// The first round reads this much more, since nothing has watched the place while the node was down.
const FIRST_BYTES: i64 = 7 << 20;

/// The sender's latest manifest.
#[derive(Clone)]
pub(super) struct Committed {
    pub(super) name: String,
    pub(super) manifest: Manifest,
    /// Whether the node is known to be on the backup's branch, so that its blocks may mend it.
    pub(super) is_own_branch: bool,
}

/// What has been sent again, if anything. The sender drops it once it has put a new manifest.
#[derive(Default)]
pub(super) struct Repair {
    pub(super) added: Vec<FileHash>,
    /// The damaged objects that those make up for in full.
    pub(super) obsolete: BTreeSet<String>,
    pub(super) unverified: Ranges,
    /// The blocks that were to be sent again, and have been given up.
    pub(super) holes: Ranges,
    _pending: Option<mpsc::Sender<()>>,
}

impl Repair {
    pub(super) fn changes_files(&self) -> bool {
        !self.added.is_empty() || !self.obsolete.is_empty()
    }
}

/// What a manifest promises and the place does not have.
struct Damage {
    objects: BTreeSet<String>,
    blocks: Ranges,
}

pub(super) struct Scrubber<'a> {
    origin: &'a Origin,
    objects: Objects,
    progress: &'a Progress,
    names: &'a Names,
    committed: watch::Receiver<Committed>,
    repairs: mpsc::Sender<Repair>,
    /// The bytes that may still be read back. A large object leaves a debt.
    allowance: i64,
    /// The pause that the size of the place calls for.
    rest: Duration,
    /// The pause after the next round that finds new damage.
    backoff: Duration,
}

impl<'a> Scrubber<'a> {
    pub(super) fn new(
        origin: &'a Origin,
        progress: &'a Progress,
        names: &'a Names,
        committed: watch::Receiver<Committed>,
        repairs: mpsc::Sender<Repair>,
    ) -> Result<Self> {
        Ok(Self {
            origin,
            objects: Objects::open(&progress.place())?,
            progress,
            names,
            committed,
            repairs,
            allowance: FIRST_BYTES,
            rest: Duration::ZERO,
            backoff: RETRY,
        })
    }

    /// Works until the sender ends.
    pub(super) fn run(mut self) {
        Priority::Background.assume();
        // A sender that finds another branch ends at once, and is started again every second.
        let mut due = Instant::now() + 5 * POLL;
        while self.has_sender() {
            if Instant::now() >= due {
                let pause = self.round().inspect_err(|error| self.progress.warn(error));
                due = Instant::now() + pause.unwrap_or(RETRY);
            }
            sleep(POLL);
        }
    }

    fn has_sender(&self) -> bool {
        self.committed.has_changed().is_ok()
    }

    /// Checks and mends the backup once, and returns the pause until the next time.
    fn round(&mut self) -> Result<Duration> {
        let Committed { name, manifest, is_own_branch } = self.committed.borrow().clone();
        let (stored, known) = (self.objects.get_readable(&name)?, self.progress.damaged());
        if stored.is_none_or(|it| Manifest::from_json(&it).ok().as_ref() != Some(&manifest)) {
            self.progress.checked(false, known);
            self.progress.warn(&BackupError::Manifest(self.progress.place(), BadManifest::Damaged));
            if is_own_branch {
                self.hand_over(Repair::default());
            }
            // Another manifest costs little.
            self.backoff = self.backoff.min(PAUSE);
            return Ok(self.back_off());
        }
        let contents = manifest.contents.expect("a sender's manifest has contents");
        let damage = self.check(manifest.files, &contents)?;
        let is_whole = damage.objects.is_empty() && damage.blocks.is_empty();
        self.progress.checked(is_whole && self.has_sender(), damage.objects.clone());
        let (path, files) = (self.progress.place(), Vec::from_iter(damage.objects.clone()));
        if !files.is_empty() {
            self.progress.warn(&BackupError::Damaged { path, files });
        } else if !is_whole {
            self.progress.warn(&BackupError::Lacks(path, damage.blocks.clone()));
        }
        let history = self.origin.views.borrow().history.clone();
        let returned = history.shared.with(&history.blocks).within(&contents.holes);
        let is_new = !damage.objects.is_subset(&known);
        let is_mended = is_own_branch && self.mend(damage, &returned, contents)?;
        if is_whole {
            self.backoff = RETRY;
        }
        let retry = if is_new { self.back_off() } else { RETRY };
        Ok(match (is_mended, is_whole) {
            (true, _) => retry,
            (false, false) => retry.max(self.rest),
            (false, true) => PAUSE.max(self.rest),
        })
    }

    fn back_off(&mut self) -> Duration {
        let next = LONGEST_BACKOFF.min(2 * self.backoff);
        std::mem::replace(&mut self.backoff, next)
    }

    fn check(&mut self, files: Vec<FileHash>, contents: &Contents) -> Result<Damage> {
        let (began, time, mut lap) = (Instant::now(), crate::now(), self.progress.lap());
        let Catalog { mut files, damaged } = Catalog::read(&self.objects, files)?;
        let mut listing = self.objects.all_in("blocks")?;
        listing.extend(self.objects.all_in("state")?);
        self.rest = IDLE_FACTOR * began.elapsed();

        let usual = if is_url(&self.objects.place) { BUCKET_BYTES } else { FOLDER_BYTES };
        let share = self.origin.daily_check_bytes.map_or(usual, |it| (it / ROUNDS_A_DAY) as i64);
        self.allowance += share * (1 + self.rest.as_secs() / PAUSE.as_secs()) as i64;
        let (mut damaged, known) = (BTreeSet::from_iter(damaged), self.progress.damaged());
        // The lists have just been read.
        files.retain(|it| !catalog::is_list(&it.name));
        files.sort_by_key(|it| (it.hash <= lap.cursor, it.hash));
        let mut read = 0;
        for file in &files {
            let has_turn = self.allowance > 0;
            if has_turn {
                (read, self.allowance) = (read + 1, self.allowance - file.bytes as i64);
            }
            let is_suspect =
                listing.get(&file.name) != Some(&file.bytes) || known.contains(&file.name);
            if (has_turn || is_suspect) && self.objects.get_sound(file)?.is_none() {
                damaged.insert(file.name.clone());
            }
        }
        self.allowance = self.allowance.min(0);
        lap.advance(&Vec::from_iter(files.iter().map(|it| it.hash)), read, time);
        lap.save(&self.origin.chain_data);
        self.progress.has_read_back(lap);
        // What has left the backup during the round may have been deleted with good reason.
        if !damaged.is_empty() {
            let latest = self.committed.borrow().manifest.files.clone();
            let needed = Catalog::read(&self.objects, latest)?.files;
            damaged =
                needed.into_iter().map(|it| it.name).filter(|it| damaged.contains(it)).collect();
        }
        let sound = files.iter().filter(|it| !damaged.contains(&it.name));
        let held: Ranges = sound.filter_map(|it| heights(&it.name)).collect();
        let mut promised = Ranges::from(1..=contents.final_height.0).without(&contents.holes);
        promised.extend(damaged.iter().filter_map(|name| heights(name)));
        Ok(Damage { objects: damaged, blocks: promised.without(&held) })
    }

    /// Sends again what it can of the `damage`, and the blocks that have `returned` after they were given
    /// up. It says whether there was any. A state is left to the upkeep.
    fn mend(&self, damage: Damage, returned: &Ranges, mut contents: Contents) -> Result<bool> {
        let (Damage { objects: mut obsolete, blocks: mut lacking }, mut added) =
            (damage, Vec::new());
        if obsolete.contains(GENESIS) {
            added.push(self.objects.put(GENESIS, &self.origin.genesis_json())?);
        }
        let mut holes = Ranges::default();
        for wanted in lacking.clone().with(returned).ranges() {
            let mut packer =
                Packer::new(self.origin, self.progress, Height(wanted.start() - 1), None);
            let last = Height(*wanted.end());
            while self.has_sender() && packer.next <= last {
                let Some((heights, parcel)) = packer.pack(last, &mut contents)? else {
                    let Some(skipped) = packer.skip_given_up()? else { break };
                    holes.set(skipped.0, true);
                    continue;
                };
                let began = Instant::now();
                // What has been sent by then is kept.
                let sent =
                    self.objects.put(&self.names.tagged(&catalog::parcel_stem(&heights)), &parcel);
                let Ok(sent) = sent.inspect_err(|error| self.progress.warn(error)) else { break };
                packer.adapt(parcel.len(), began.elapsed());
                added.push(sent);
                lacking.remove(heights);
            }
        }
        let awaited = lacking.clone().without(&holes);
        // A damaged parcel may be all that is left of blocks that were given up, so it is never deleted.
        let is_gone = |name: &str| matches!(self.objects.get(name), Ok(None));
        obsolete.retain(|name| match heights(name) {
            Some(heights) => {
                !lacking.overlaps(heights.clone()) || !awaited.overlaps(heights) && is_gone(name)
            }
            None => name == GENESIS || stem(name) == BLOCK_LIST && awaited.is_empty(),
        });
        let holes = holes.without(&contents.holes);
        if added.is_empty() && obsolete.is_empty() && holes.is_empty() {
            return Ok(false);
        }
        let unverified = contents.unverified;
        self.hand_over(Repair { added, obsolete, unverified, holes, _pending: None });
        Ok(true)
    }

    /// Gives the sender a repair, and waits for its manifest.
    fn hand_over(&self, repair: Repair) {
        let (pending, taken) = mpsc::channel();
        _ = self.repairs.send(Repair { _pending: Some(pending), ..repair });
        _ = taken.recv();
    }
}

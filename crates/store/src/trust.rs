//! How far a disk can be trusted to be the latest that its node has written.
//!
//! Every start weighs all the signs once, here, and the rest of the node sees only the verdict.
//! A producer's verdict is saved inside its vote record, so that one write changes both and a
//! crash cannot hide a doubt. A follower has no record, and saves a [`claim`] instead.
//!
//! No sign proves that a disk is the latest. When a whole machine is rolled back, its disk is
//! judged sound, and only the other producers can show that it is not.
//!
//! An old vote record may not name its file. Two further signs then show a copy: an earlier release has
//! started in the home, or the file was written in less than half the time that its votes took.

mod card;
mod claim;
mod mark;
#[cfg(test)]
pub(crate) mod tests;

use std::fmt;
use std::sync::Arc;

use marrowgate_consensus::Record;
use marrowgate_disk::{COPY_MARK, Disk};
use marrowgate_types::{Address, BlockRef, Genesis, Hash, Timeline, Timestamp, encode};

pub use self::card::{SavedCard, begin_timeline, draw_card, saved_card, void_card};
use self::claim::Claim;
pub(crate) use self::mark::Era;
use self::mark::Marks;
pub use self::mark::{MarkPlace, expect_no_mark, has_noted_mark};
use crate::votes::{self, Saved, VoteFile};
use crate::{LogError, StoreError};

/// A producer that has never voted is believed for this long after the genesis time. Later it may
/// as well be a copy from before its first start, of a chain that has been running since.
pub const FIRST_START_MS: u64 = 2 * 3_600_000;

/// The verdict on a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// Nothing shows that it is old.
    Sound,
    /// Its record cannot show that it is no copy, as none of 0.1.0 can. Its producer votes once every other
    /// has answered.
    Unproven,
    /// Its log has lost this block, which its producer is locked on. It answers as little as a copy
    /// does until it has the block again. Its record is sound, or says that it is unproven.
    LacksBlock(BlockRef),
    /// It may lack what its node has voted for or shown, so the node recovers first.
    Old(Sign),
}

/// What shows that a disk may be old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sign {
    /// It has no vote record that can be read, or its follower has never caught up on it.
    Empty,
    /// `backup`, `restore` or the operator has marked it as a copy.
    Marked,
    /// Its files are not the ones that its node wrote.
    Moved,
    /// A [mark](MarkPlace) outside it shows later votes.
    RolledBack,
    /// Its producer has never voted, and the genesis is [long past](FIRST_START_MS).
    LateStart,
    /// The mark that would show a rollback is gone.
    MarkGone,
    /// Its node's own continuous backup has later blocks.
    BehindBackup,
    /// Its votes are of another timeline.
    OtherTimeline,
    /// An earlier start found one of these, and its recovery has not ended.
    Remembered,
}

impl fmt::Display for Sign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Empty => "the data has no vote record",
            Self::Marked => "the data is a copy, by its file COPY",
            Self::Moved => "the data is a copy, in other files than this node wrote",
            Self::RolledBack => {
                "the data is a copy or a snapshot, which lacks votes that this machine has cast"
            }
            Self::LateStart => {
                "the data has no vote though the genesis is over two hours old, and may be a copy \
                 from before the chain began"
            }
            Self::MarkGone => {
                "the mark of this producer's votes is gone from its folder of marks, so its data may \
                 be a snapshot (if only the folder has changed, as it does under systemd, move the files of the \
                 old one into it and start again)"
            }
            Self::BehindBackup => {
                "this node's continuous backup holds later final blocks than its data (`marrowgate \
                 restore` that backup)"
            }
            Self::OtherTimeline => "the data has only votes of another timeline",
            Self::Remembered => "an earlier start found that the data is old",
        })
    }
}

/// What a start knows beside the contents of the disk.
#[derive(Debug, Clone, Copy)]
pub struct Start<'a> {
    /// The chain.
    pub genesis: &'a Genesis,
    /// The node's key.
    pub key: Address,
    /// The machine's clock.
    pub now: Timestamp,
    /// Where a producer marks its votes outside this disk.
    pub marks: &'a [MarkPlace],
    /// Whether a release before disk format 4, which kept no marks, has started in this home.
    pub has_started: bool,
    /// The timeline that the node has joined.
    pub timeline: Timeline,
    /// Whether the node's own continuous backup has later blocks than this disk.
    pub is_behind_backup: bool,
    /// Whether data in new files is taken for a copy.
    pub recognise_copies: bool,
}

/// Where a producer saves its votes: the record, and the marks outside its disk.
#[derive(Debug)]
pub struct Votes {
    file: VoteFile,
    marks: Marks,
}

impl Votes {
    /// Opens both, and returns the last record, if there is one.
    fn open(disk: &Arc<dyn Disk>, start: &Start<'_>) -> Result<(Self, Option<Saved>), StoreError> {
        let (file, saved) = VoteFile::open(disk.clone(), start.genesis, start.timeline)?;
        Ok((Self { file, marks: read_marks(disk, start)? }, saved))
    }

    /// Makes every earlier mark void, once the next is written.
    fn begin_era(&mut self, now: Timestamp) {
        self.file.era = self.marks.era_after(self.file.era, now);
    }

    /// The last epoch in which the marks showed a vote at the start.
    pub fn marked_epoch(&self) -> u64 {
        self.marks.epoch()
    }

    /// Makes `record` durable. The marks follow, so a crash never leaves one ahead of the record.
    pub fn save(&mut self, record: &Record) -> Result<(), StoreError> {
        self.file.save(record)?;
        record.progress().map_or(Ok(()), |progress| self.marks.note((self.file.era, progress)))
    }
}

/// A producer's disk, once it has been judged.
#[derive(Debug)]
pub struct ProducerDisk {
    /// The verdict.
    pub trust: Trust,
    /// The record to start from, which agrees with the verdict.
    pub record: Option<Record>,
    /// Where later records go.
    pub votes: Votes,
}

/// Judges a producer's disk, whose log has `lost` some blocks, and saves any doubt about its votes.
pub fn judge_producer(
    disk: &Arc<dyn Disk>,
    start: &Start<'_>,
    lost: impl Fn(&BlockRef) -> bool,
) -> Result<ProducerDisk, StoreError> {
    let (mut votes, saved) = Votes::open(disk, start)?;
    let Some(saved) = saved else {
        if votes.file.is_readable() {
            remove_copy_mark(&**disk)?;
        }
        votes.begin_era(start.now);
        return Ok(ProducerDisk { trust: Trust::Old(Sign::Empty), record: None, votes });
    };
    let is_rolled_back = votes.marks.are_ahead_of(votes.file.era, &saved.record);
    let is_foreign = saved.timeline != start.timeline;
    let (mut trust, mut record) = match find_sign(&**disk, start, &saved, is_rolled_back)? {
        _ if is_foreign => (Trust::Old(Sign::OtherTimeline), Record::first().copied()),
        Some(sign) => (Trust::Old(sign), saved.record.clone().copied()),
        None if saved.is_proven => (Trust::Sound, saved.record.clone()),
        None => (Trust::Unproven, saved.record.clone().unproven()),
    };
    // The verdict is saved in one step, since any write to the file changes its times.
    if is_foreign || saved.differs_from(&record) {
        votes.file.replace(&record)?;
    }
    remove_copy_mark(&**disk)?;

    // This doubt need not be saved here, since no mark is written before a recovery has ended. So a
    // start with the wrong folder of marks leaves the disk sound.
    if !record.is_behind() && votes.marks.is_expected && !votes.marks.has_outside {
        (trust, record) = (Trust::Old(Sign::MarkGone), record.copied());
    }
    if record.is_behind() {
        votes.begin_era(start.now);
    }

    // Its locks keep it safe, and any peer that has the block can give it back.
    let lost_lock = record.locks().filter(lost).max_by_key(|block| block.round);
    if let (Trust::Sound | Trust::Unproven, Some(block)) = (trust, lost_lock) {
        trust = Trust::LacksBlock(block);
    }
    Ok(ProducerDisk { trust, record: Some(record), votes })
}

fn read_marks(disk: &Arc<dyn Disk>, start: &Start<'_>) -> Result<Marks, StoreError> {
    Marks::read(disk, start.marks, Hash::of(&encode(&(start.genesis.hash(), start.key))))
}

fn find_sign(
    disk: &dyn Disk,
    start: &Start<'_>,
    saved: &Saved,
    is_rolled_back: bool,
) -> Result<Option<Sign>, StoreError> {
    let record = &saved.record;
    // A record names no file before its first start, or in disk format 1.
    let has_moved = match saved.is_in_its_file {
        Some(is_in_its_file) => !is_in_its_file,
        None => start.has_started || saved.was_written_at_once,
    };
    let is_late = start.now.ms_since(start.genesis.time) > FIRST_START_MS;
    let signs = [
        (is_marked_as_copy(disk)?, Sign::Marked),
        (has_moved && start.recognise_copies, Sign::Moved),
        (is_rolled_back, Sign::RolledBack),
        (start.is_behind_backup, Sign::BehindBackup),
        (is_late && !record.may_have_voted(), Sign::LateStart),
        (record.is_behind(), Sign::Remembered),
    ];
    Ok(signs.into_iter().find_map(|(is_there, sign)| is_there.then_some(sign)))
}

/// Judges a follower's disk. One that is old stays so until [`note_caught_up`].
pub fn judge_follower(disk: &dyn Disk, start: &Start<'_>) -> Result<Trust, StoreError> {
    Ok(match claim::load(disk)? {
        _ if is_marked_as_copy(disk)? => Trust::Old(Sign::Marked),
        Some((Claim::CaughtUp, false)) if start.recognise_copies => Trust::Old(Sign::Moved),
        Some((Claim::CaughtUp, _)) => Trust::Sound,
        Some((Claim::UnusedKey(_), _)) | None => Trust::Old(Sign::Empty),
    })
}

/// Saves that a follower has caught up with the chain on this very disk.
pub fn note_caught_up(disk: &dyn Disk) -> Result<(), StoreError> {
    claim::save(disk, Claim::CaughtUp)?;
    remove_copy_mark(disk)
}

/// Makes the next start take this disk for a copy. Call it before putting older data there.
pub fn mark_as_copy(disk: &dyn Disk) -> Result<(), StoreError> {
    Ok(disk.replace(COPY_MARK, &[]).map_err(LogError::io(COPY_MARK))?)
}

fn is_marked_as_copy(disk: &dyn Disk) -> Result<bool, StoreError> {
    Ok(disk.find(COPY_MARK).map_err(LogError::io(COPY_MARK))?.is_some())
}

pub(crate) fn remove_copy_mark(disk: &dyn Disk) -> Result<(), StoreError> {
    if is_marked_as_copy(disk)? {
        disk.remove(COPY_MARK).map_err(LogError::io(COPY_MARK))?;
    }
    Ok(())
}

/// Saves that `key` has just been made, so that it cannot have voted.
pub fn note_new_key(disk: &dyn Disk, key: Address) -> Result<(), StoreError> {
    claim::save(disk, Claim::UnusedKey(key))
}

/// Prepares the disk of a home that joins a chain, and can be run again after a crash.
///
/// A `producer` gets a first vote record only if its key was made in this home. Any other key may
/// have voted elsewhere, and starts as on an empty disk.
pub fn join(
    disk: &dyn Disk,
    genesis: &Genesis,
    producer: Option<Address>,
) -> Result<(), StoreError> {
    let Some((Claim::UnusedKey(key), is_original)) = claim::load(disk)? else { return Ok(()) };
    if producer == Some(key) {
        let record = if is_original { Record::first() } else { Record::first().unproven() };
        match votes::create(disk, genesis, &record) {
            Ok(()) | Err(StoreError::AlreadyCreated) => {}
            Err(error) => return Err(error),
        }
    }
    claim::remove(disk)
}

//! The random number of a restart card, and the fresh vote record that it is exchanged for.
//!
//! A restart's file alone gives no vote, or a node that joined it twice could vote twice. So a card is
//! *live* only on the disk that drew it, until its node starts or joins. A copy of the disk names another
//! file, and a snapshot that is put back finds other marks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_consensus::Record;
use marrowgate_disk::{Disk, Format, Identity, load_record, save_record_with};
use marrowgate_types::{Hash, encode};

use super::{Start, Votes, read_marks, remove_copy_mark};
use crate::{LogError, StoreError, intact};

const NAME: &str = "card";
const FORMAT: Format = Format { magic: *b"MGCD", version: 1 };

#[derive(BorshSerialize, BorshDeserialize)]
struct Drawn {
    file: Identity,
    number: Hash,
    marks: Hash,
    has_outside_mark: bool,
}

/// The last card that a disk has drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SavedCard {
    /// There is none, or it is void.
    None,
    /// It has this number.
    Live(Hash),
    /// It has this number, but the marks that would show whether it has been used are not here.
    Unmarked(Hash),
}

/// Looks for a card on `disk`.
pub fn saved_card(disk: &Arc<dyn Disk>, start: &Start<'_>) -> Result<SavedCard, StoreError> {
    let bytes = intact(load_record(&**disk, NAME, FORMAT).map_err(LogError::from))?.flatten();
    let drawn = bytes.and_then(|bytes| borsh::from_slice::<Drawn>(&bytes).ok());
    let Some((drawn, file)) = drawn.zip(disk.find(NAME).map_err(LogError::io(NAME))?) else {
        return Ok(SavedCard::None);
    };
    let is_copy = drawn.file != file.identity().map_err(LogError::io(NAME))?;
    let marks = read_marks(disk, start)?;
    Ok(match drawn.marks == marks.digest() {
        _ if is_copy && start.recognise_copies => SavedCard::None,
        true => SavedCard::Live(drawn.number),
        false if drawn.has_outside_mark && !marks.has_outside => SavedCard::Unmarked(drawn.number),
        false => SavedCard::None,
    })
}

/// The number of the live card. If there is none, it saves one with this `random` number.
pub fn draw_card(
    disk: &Arc<dyn Disk>,
    start: &Start<'_>,
    random: Hash,
) -> Result<Hash, StoreError> {
    // A power cut would take back a killed node's last marks, and so void the card.
    for place in start.marks {
        place.sync().map_err(LogError::io(&place.name))?;
    }
    if let SavedCard::Live(number) = saved_card(disk, start)? {
        return Ok(number);
    }
    // A card needs a mark outside the home, or the loss of a later one would bring it back to life.
    let (mut votes, saved) = Votes::open(disk, start)?;
    if !votes.marks.has_outside {
        let own = saved.and_then(|it| it.record.progress()).filter(|_| !votes.marks.is_expected);
        // A disk that is blank, if only for the loss of its mark, must stay so.
        if own.is_none() {
            votes.begin_era(start.now);
        }
        let progress = own.or(Record::first().progress()).expect("a first record is not behind");
        votes.marks.note_outside((votes.file.era, progress));
    }
    let found = read_marks(disk, start)?;
    let (marks, has_outside_mark) = (found.digest(), found.has_outside);
    let drawn = |file| encode(&Drawn { file, number: random, marks, has_outside_mark });
    save_record_with(&**disk, NAME, FORMAT, drawn)?;
    Ok(random)
}

/// Makes any card on `disk` void, durably.
pub fn void_card(disk: &dyn Disk) -> Result<(), StoreError> {
    if disk.list().map_err(LogError::io(NAME))?.iter().any(|name| name == NAME) {
        disk.remove(NAME).map_err(LogError::io(NAME))?;
    }
    Ok(())
}

/// Gives a producer its first record on the timeline of `start`, which begins with `epoch`. The record is
/// blank unless the producer `has_card`, which this uses up. A record of that timeline stays as it is.
///
/// It says whether the producer can vote without a recovery.
pub fn begin_timeline(
    disk: &Arc<dyn Disk>,
    start: &Start<'_>,
    epoch: u64,
    has_card: bool,
) -> Result<bool, StoreError> {
    let (mut votes, saved) = Votes::open(disk, start)?;
    if let Some(saved) = saved.filter(|it| it.timeline == start.timeline) {
        return Ok(!saved.record.is_behind());
    }
    let record = if has_card { Record::joining(epoch) } else { Record::first().copied() };
    votes.begin_era(start.now);
    // The card goes first, so that a crash can cost a vote but never give a second.
    void_card(&**disk)?;
    votes.file.replace(&record)?;
    votes.save(&record)?;
    remove_copy_mark(&**disk)?;
    Ok(has_card)
}

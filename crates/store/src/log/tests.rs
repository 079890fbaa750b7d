//! The log between releases.

use marrowgate_disk::{DiskError, MemDisk, RecordReader, save_record};
use marrowgate_types::{Rules, encode};

use super::*;
use crate::packing::samples::{CHAIN, varied};

fn open(disk: &Arc<dyn Disk>) -> Result<(BlockLog, usize), LogError> {
    BlockLog::open(disk, CHAIN, 0, 0).map(|(log, bodies)| (log, bodies.len()))
}

fn new_log() -> (Arc<dyn Disk>, BlockLog) {
    let disk: Arc<dyn Disk> = Arc::new(MemDisk::new());
    let (log, _) = open(&disk).unwrap();
    (disk, log)
}

fn block_of(rules: Rules) -> Arc<Block> {
    Arc::new(Block { rules, ..Block::clone(&varied(&[]).block) })
}

/// Logs a block, and says whether 0.4.0 would refuse its file.
fn closes(log: &BlockLog, rules: Rules) -> bool {
    let body = log.write_block(block_of(rules), &[], true).unwrap();
    let files = &log.0.segments.files;
    let opened = RecordReader::open(&*files.disk, &files.name(body.segment), FORMAT);
    matches!(opened, Err(DiskError::Version { .. }))
}

#[test]
fn the_first_block_of_rules_5_closes_every_further_file_to_earlier_releases() {
    let (disk, log) = new_log();
    assert!(!closes(&log, Rules::FOURTH));
    assert!(closes(&log, Rules::FIFTH));
    log.roll().unwrap();
    assert!(closes(&log, Rules::FOURTH));
    let (log, bodies) = open(&disk).unwrap();
    assert_eq!(bodies, 3);
    assert!(closes(&log, Rules::FOURTH));
}

#[test]
fn a_log_without_blocks_can_be_closed_for_the_sake_of_a_state() {
    let (disk, log) = new_log();
    for rules in [Rules::FOURTH, Rules::FIFTH] {
        log.require(Version::of(rules)).unwrap();
        assert_eq!(BlockLog::version_on(&disk).unwrap(), Version::of(rules));
    }
}

#[test]
fn a_body_of_later_rules_is_refused_even_if_its_file_does_not_say_so() {
    let (disk, log) = new_log();
    let body = Body { block: block_of(Rules::ALL.last().unwrap().next()), batches: Vec::new() };
    save_record(&*disk, &log.0.segments.files.name(0), FORMAT, &encode(&(tag::BODY, body)))
        .unwrap();
    assert!(matches!(open(&disk), Err(LogError::Disk(DiskError::Version { .. }))));
    assert!(log.0.listings.list().unwrap().is_empty());
}

#[test]
fn a_listing_in_which_an_earlier_release_skipped_a_body_is_made_again() {
    let (disk, log) = new_log();
    let Location { segment, .. } = log.write_block(block_of(Rules::FIFTH), &[], true).unwrap();
    let short =
        Listing { bytes: log.0.segments.files.size(segment).unwrap(), ..Listing::default() };
    let format = Format { magic: *b"MGBI", version: 2 };
    save_record(&*disk, &log.0.listings.name(segment), format, &encode(&short)).unwrap();
    assert_eq!(open(&disk).unwrap().1, 1);
}

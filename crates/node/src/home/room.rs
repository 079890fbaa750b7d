//! The room that the move from format 1 needs. A node that ran out of it halfway would leave a home
//! that neither release can run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind::StorageFull};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use marrowgate_disk::{Disk, FsDisk, if_found};
use marrowgate_replica::{Config, has_pieces};
use marrowgate_types::Epochs;

use super::{Home, HomeError, at, exists};

pub(super) const LOG_PREFIX: &str = "blocks-";
/// Format 1 lists its blocks in files that are named for their first height.
const LIST_PREFIX: &str = "index-";
const ENTRY_BYTES: u64 = 136;
/// Where an entry has the file and the offset of its block's last record.
const END_AT: u64 = 108;
const MIB: u64 = 1 << 20;
/// For the blocks that come meanwhile.
const SLACK_BYTES: u64 = 4 * MIB;
/// Packing saves about this many bytes of the log for each byte of its receipt index.
const SAVED_PER_INDEX_BYTE: u64 = 3;

/// A log of format 1, and what a node is to keep of it.
#[derive(Debug, Clone, Copy, Default)]
struct Keeping {
    log_bytes: u64,
    /// How much of it may stay in the window.
    window_bytes: u64,
    /// The most that must be sealed before another file can go.
    step_bytes: u64,
    /// Its receipt index, which is deleted first.
    index_bytes: u64,
    /// The most state that the old release may have left unsaved.
    unsaved_bytes: u64,
    keeps_wholes: bool,
    keeps_pieces: bool,
    is_archive: bool,
}

impl Keeping {
    /// The free room that is needed. What has been sealed of a log that shrinks takes its place.
    fn needed_bytes(self) -> u64 {
        let Self { log_bytes, index_bytes, .. } = self;
        let part = |all: u64, of_log: u64| {
            (u128::from(all) * u128::from(of_log) / u128::from(log_bytes.max(1))) as u64
        };
        let kept = log_bytes.min(self.window_bytes);
        let packed = log_bytes - (SAVED_PER_INDEX_BYTE * index_bytes).min(log_bytes / 2);
        // A piece is half of its whole at most.
        let halves = 2 * u64::from(self.keeps_wholes) + u64::from(self.keeps_pieces);
        let sealed = packed / 2 * halves;
        let beside_log = log_bytes.min(kept + self.step_bytes);
        // A whole and a piece together may be larger than the blocks that they replace.
        let growth = part(sealed.saturating_sub(log_bytes), log_bytes - beside_log);
        let new_index = part(index_bytes, if self.is_archive { log_bytes } else { kept });
        (part(sealed, beside_log) + growth + new_index + self.unsaved_bytes + SLACK_BYTES)
            .saturating_sub(index_bytes)
    }
}

impl Home {
    /// Refuses a move that would fill the disk, while the release that wrote the data still runs.
    pub(super) fn require_room(&self) -> Result<(), HomeError> {
        let (folder, index) = (self.chain_data(), self.history_data());
        let log = numbered(&folder, LOG_PREFIX).map_err(at(&folder))?;
        if log.is_empty() || !exists(&self.genesis_file())? {
            return Ok(());
        }
        let config = Config::new(self.genesis()?.into(), self.key()?, [0; 32]);
        // The older formats know only the first epoch.
        let (committee, chain) =
            (Epochs::new(&config.genesis).committee().clone(), self.settings()?.chain);
        let is_producer = committee.id_of(config.key.address()).is_some();
        let is_archive = chain.archive.unwrap_or(chain.keep_blocks.is_none());
        let sizes = || log.values().map(|&(_, bytes)| bytes);
        let list = List::open(&folder, &log).map_err(at(&folder))?;
        let largest_segment = list.largest_segment(config.segment_blocks).map_err(at(&folder))?;
        let window = chain.keep_blocks.map_or(Ok(chain.window_bytes), |it| list.bytes_of_last(it));
        let runs = numbered(&index, "run-").map_err(at(&index))?;
        let keeping = Keeping {
            log_bytes: sizes().sum(),
            window_bytes: window.map_err(at(&folder))?,
            step_bytes: sizes().max().unwrap_or(0) + largest_segment,
            index_bytes: runs.values().map(|&(_, bytes)| bytes).sum(),
            unsaved_bytes: chain.checkpoint_bytes,
            keeps_wholes: is_archive || is_producer && !has_pieces(&committee),
            keeps_pieces: is_producer && has_pieces(&committee),
            is_archive,
        };
        let free = FsDisk::new(&folder).map_err(at(&folder))?.free_bytes();
        let lacking = free.map_or(0, |free| keeping.needed_bytes().saturating_sub(free));
        if lacking == 0 {
            return Ok(());
        }
        let hint = chain.keep_blocks.map_or(", or less with a low `chain.keep_blocks`", |_| "");
        let why = format!(
            "the upgrade needs {} MiB more of free room{hint}. Nothing has been changed, so the \
             release that wrote this data still runs on it",
            lacking.div_ceil(MIB)
        );
        Err(at(&self.data())(io::Error::new(StorageFull, why)))
    }
}

/// Files by their numbers, each with its size.
type Files = BTreeMap<u64, (PathBuf, u64)>;

fn numbered(folder: &Path, prefix: &str) -> io::Result<Files> {
    let mut files = Files::new();
    for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        if let Some(number) = name.to_str().and_then(|it| it.strip_prefix(prefix)?.parse().ok()) {
            files.insert(number, (entry.path(), fs::metadata(entry.path())?.len()));
        }
    }
    Ok(files)
}

/// Where the blocks of format 1 lie in its log, whose files are taken end to end.
struct List {
    files: Files,
    /// The start and the size of each file of the log.
    starts: BTreeMap<u64, (u64, u64)>,
    log_bytes: u64,
}

impl List {
    fn open(folder: &Path, log: &Files) -> io::Result<Self> {
        let (mut starts, mut log_bytes) = (BTreeMap::new(), 0);
        for (&number, &(_, bytes)) in log {
            starts.insert(number, (log_bytes, bytes));
            log_bytes += bytes;
        }
        Ok(Self { files: numbered(folder, LIST_PREFIX)?, starts, log_bytes })
    }

    /// The first height that is listed, and the one after the last.
    fn heights(&self) -> Range<u64> {
        let end = self.files.last_key_value().map(|(first, it)| first + it.1 / ENTRY_BYTES);
        self.files.keys().next().copied().unwrap_or(0)..end.unwrap_or(0)
    }

    /// Where a block ends, if it is listed and still in the log.
    fn end_of(&self, height: u64) -> io::Result<Option<u64>> {
        let file = self.files.range(..=height).next_back();
        let file = file.filter(|&(first, it)| height - first < it.1 / ENTRY_BYTES);
        let Some((first, (path, _))) = file else { return Ok(None) };
        let (mut place, at) = ([[0; 8]; 2], (height - first) * ENTRY_BYTES + END_AT);
        File::open(path)?.read_exact_at(place.as_flattened_mut(), at)?;
        let [file, offset] = place.map(u64::from_le_bytes);
        Ok(self.starts.get(&file).map(|&(start, bytes)| start + offset.min(bytes)))
    }

    /// The most bytes that lie between the ends of two segments. What is not listed counts as one.
    fn largest_segment(&self, segment_blocks: u64) -> io::Result<u64> {
        let (mut ends, Range { start, end }) = (vec![0, self.log_bytes], self.heights());
        for height in (start.next_multiple_of(segment_blocks)..end).step_by(segment_blocks as usize)
        {
            ends.extend(self.end_of(height)?);
        }
        ends.sort_unstable();
        Ok(ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0))
    }

    /// The size of the last `blocks` that are listed, and of all that follows them.
    fn bytes_of_last(&self, blocks: u64) -> io::Result<u64> {
        let before = self.heights().end.saturating_sub(blocks).saturating_sub(1);
        Ok(self.log_bytes - self.end_of(before)?.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_of_format_1_shows_where_a_segment_ends_and_a_window_begins() {
        let data = "../cli/tests/data/format-1-four-producers/node0/data/chain";
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(data);
        let log = numbered(&folder, LOG_PREFIX).unwrap();
        // Its 107 blocks are two segments.
        let list = List::open(&folder, &log).unwrap();
        let (all, largest) = (log[&0].1, list.largest_segment(64).unwrap());
        assert!(all / 2 <= largest && largest < all - 10_000, "{largest} of {all}");
        let [few, many, beyond] = [1, 50, u64::MAX].map(|it| list.bytes_of_last(it).unwrap());
        assert!(0 < few && few < many && many < all && beyond == all, "{few} {many} of {all}");
    }

    #[test]
    fn a_log_that_shrinks_needs_room_for_one_step_and_one_that_stays_for_all() {
        let (log_bytes, step_bytes) = (1_000 * MIB, 100 * MIB);
        let lone = Keeping { log_bytes, step_bytes, keeps_wholes: true, ..Keeping::default() };
        assert_eq!(lone.needed_bytes(), step_bytes + SLACK_BYTES);
        let staying = Keeping { window_bytes: log_bytes, ..lone };
        assert_eq!(staying.needed_bytes(), log_bytes + SLACK_BYTES);
        // Transfers pack well, and their index frees enough.
        assert_eq!(Keeping { index_bytes: log_bytes / 10, ..lone }.needed_bytes(), 0);
    }
}

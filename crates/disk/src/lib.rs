//! A flat folder of named append-only files, and the one record format that is written to them.
//!
//! All of a node's storage goes through [`Disk`], so the same logs, packs and recovery run on a real
//! folder ([`FsDisk`]) and on a simulated one that loses unsynced writes ([`MemDisk`]).
//!
//! Every operation is durable when it returns, except [`File::append`], which is durable only after
//! [`File::sync`]. A crash may leave any part of the unsynced bytes, in any state.

mod access;
mod frame;
mod fs;
mod mem;
mod number;
mod overlay;
mod path;
mod record;

use std::{fmt::Debug, io, ops::Range, sync::Arc, time::Duration};

pub use access::{close_folder, close_to_others};
use borsh::{BorshDeserialize, BorshSerialize};
pub use frame::MAX_RECORD_BYTES;
pub use fs::FsDisk;
pub use mem::MemDisk;
pub use number::{push_number, take_number};
pub use overlay::Overlay;
pub use path::{
    create_folder, identity_of, if_found, is_folder, is_vacant, replace_file, sync_name, sync_path,
    sync_tree, user_state_folder,
};
pub use record::{
    Format, Position, RecordReader, RecordWriter, Scanned, is_of_format_1, load_record,
    save_record, save_record_with,
};

/// The name of an empty file that says that its folder is a copy. Operators make it by hand too.
pub const COPY_MARK: &str = "COPY";

/// How much a writer that nobody waits for puts between its syncs. A vote's sync queues behind
/// whatever the disk was last given, which at 125 MiB a second is then 8 ms.
pub const PACED_SYNC_BYTES: u64 = 1 << 20;

/// What a file keeps while it is written or renamed, and a copy of it does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// Its number in the file system.
    pub inode: u64,
    /// When it was created, or 0 if the file system does not say.
    pub born_ns: u128,
}

/// A folder of files.
pub trait Disk: Debug + Send + Sync {
    /// Opens a file, creating it empty if there is none.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file, if it exists.
    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>>;

    /// The whole of a file, if it exists.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Sets a file's contents, so that a crash leaves either the old ones or the new.
    /// Handles that are already open go on seeing the old file.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_with(name, &|_| bytes.to_vec())
    }

    /// The same with contents that depend on the new file's identity.
    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()>;

    /// Gives a file another name, in place of any file that has it. The caller syncs it first.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Puts a file out of use whole, as `PREFIX-NAME`, or as `PREFIX-2-NAME` and so on where that
    /// is taken.
    fn set_aside(&self, name: &str, prefix: &str) -> io::Result<()> {
        let (mut aside, mut turn) = (format!("{prefix}-{name}"), 1);
        while self.find(&aside)?.is_some() {
            turn += 1;
            aside = format!("{prefix}-{turn}-{name}");
        }
        self.rename(name, &aside)
    }

    /// Removes a file, if it exists. Handles that are already open stay readable.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// The room that is left, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// How many reads of its open files have failed. Whatever was worked out while this rose may
    /// lack something that is on the disk, and must not be saved in its place.
    fn failed_reads(&self) -> u64;
}

/// An open file. Any number of threads may read it while one writes.
pub trait File: Debug + Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// What tells it from a copy.
    fn identity(&self) -> io::Result<Identity>;

    /// The time from its creation to its last write, if that is known. A copy was written all at
    /// once, or claims a last write before its creation, which counts as zero.
    fn time_in_use(&self) -> io::Result<Option<Duration>> {
        Ok(None)
    }

    /// Adds bytes at the end. On failure, some of them may have been added.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The same in a file whose reads are scattered, but are likely to return near by. What must
    /// come from the medium brings its surroundings into the system's cache.
    fn read_nearby(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }

    /// Begins what [`Self::read_nearby`] would fetch for these bytes, and does not wait for it.
    fn ask_nearby(&self, _bytes: Range<u64>) {}

    /// Says that these bytes are about to be read, so that one operation can fetch them all.
    fn read_ahead(&self, _bytes: Range<u64>) {}

    /// Says that these bytes will not be read soon, so the memory that caches them can be used again.
    fn forget(&self, _bytes: Range<u64>) {}

    /// Makes everything appended so far durable.
    fn sync(&self) -> io::Result<()>;

    /// Shortens the file to `size` bytes, and makes those durable.
    fn truncate(&self, size: u64) -> io::Result<()>;
}

/// A fault of this machine's storage.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The operating system refused an operation.
    #[error("cannot use `{name}`: {source}; {}", remedy(source))]
    Io {
        /// The file.
        name: String,
        /// What the system said.
        source: io::Error,
    },
    /// What was read is not what was written.
    #[error("`{name}` is damaged at byte {offset}; check the disk's health")]
    Damaged {
        /// The file.
        name: String,
        /// Where the bad record starts.
        offset: u64,
    },
    /// The medium did not give what was asked for. The bytes may be intact, and readable later.
    #[error("cannot read `{name}` at byte {offset}; {UNREADABLE_REMEDY}")]
    Unreadable {
        /// The file.
        name: String,
        /// Where the first read that failed began.
        offset: u64,
    },
    /// The file was written by a release with another disk format.
    #[error(
        "`{name}` has format version {found}, but this release reads version {supported}; \
         run the release that wrote it, or a later one"
    )]
    Version {
        /// The file.
        name: String,
        /// The file's version.
        found: u32,
        /// This release's version.
        supported: u32,
    },
}

const UNREADABLE_REMEDY: &str = "check the disk's health, then restart. If that fails again, \
    unmount the disk, check its file system with fsck and mount it again, or move to another disk";

fn remedy(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
            "check the disk's free space: make room, or lower what this node keeps with \
             `chain.keep_blocks`, then restart. If `df -i` shows no free inodes, only a larger file \
             system helps"
        }
        _ => UNREADABLE_REMEDY,
    }
}

impl DiskError {
    /// For `map_err`: blames an I/O error on the file `name`.
    pub fn io(name: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { name: name.to_owned(), source }
    }
}

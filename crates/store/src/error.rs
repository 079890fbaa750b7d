//! What can go wrong with a node's files, and which faults another copy can make up for.

use std::io;

use marrowgate_disk::DiskError;
use marrowgate_types::{BlockHash, Height};

/// A data folder could not be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StoreError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(
        "the data folder belongs to the chain with genesis {found}, not {expected}: use that \
         chain's genesis, or an empty folder"
    )]
    OtherChain { expected: BlockHash, found: BlockHash },
    #[error("this producer already has a vote record, which must not be reset")]
    AlreadyCreated,
}

impl From<DiskError> for StoreError {
    fn from(error: DiskError) -> Self {
        Self::Log(error.into())
    }
}

/// A log could not be read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum LogError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("nothing but a checksum vouches for this copy of the receipts of block {0}")]
    Unverified(Height),
}

impl LogError {
    /// Turns an error of the system into one that names the file.
    pub fn io(name: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| DiskError::Io { name: name.to_owned(), source }.into()
    }

    /// Whether the fault is confined to some bytes, which are damaged or cannot be read, so that
    /// another copy of them will do. Unreadable bytes may be intact, and must stay where they are.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Self::Disk(DiskError::Io { .. } | DiskError::Version { .. }))
    }

    /// Whether a read failed, so that the bytes may yet be intact.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Disk(DiskError::Unreadable { .. }))
    }
}

/// What could be read, or `None` where the disk is damaged or unreadable.
pub fn intact<T>(read: Result<T, LogError>) -> Result<Option<T>, LogError> {
    match read {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "passing over damaged or unreadable data");
            Ok(None)
        }
        read => read.map(Some),
    }
}

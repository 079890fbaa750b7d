//! Where a collection was declared, for the check that no two have one prefix.
//!
//! `marrowgate contract build` compiles a contract a second time, unoptimised and with
//! `--cfg marrowgate_survey`. There each collection carries a record of its declaration, which
//! ends up in the module's data. In the module that is deployed, a site takes no room.
//!
//! A record is `marrowgate.site:`, the prefix, the fingerprint in eight bytes, the line and the
//! column in four each, and the file's name, which a zero ends.

use super::INITIALISED_KEY;
use super::types::Fingerprint;

const RECORD_BYTES: usize = if cfg!(marrowgate_survey) { 1024 } else { 0 };

pub(super) struct Site {
    _record: [u8; RECORD_BYTES],
}

impl Site {
    #[track_caller]
    pub(super) const fn of(prefix: u8, types: Fingerprint) -> Self {
        assert!(prefix != INITIALISED_KEY[0], "the prefix 0 is the SDK's own");
        let mut record = [0; RECORD_BYTES];
        if cfg!(marrowgate_survey) {
            // This text is linked only if a collection is made at run time, and so has no record.
            core::hint::black_box("marrowgate.made-at-run-time");
            let at = core::panic::Location::caller();
            let rest = put(&mut record, b"marrowgate.site:");
            let rest = put(put(rest, &[prefix]), &types.0.to_le_bytes());
            let rest = put(rest, &at.line().to_le_bytes());
            put(put(rest, &at.column().to_le_bytes()), at.file().as_bytes());
        }
        Self { _record: record }
    }
}

/// Writes at the start of `room`, and returns what is left of it.
const fn put<'a>(room: &'a mut [u8], bytes: &[u8]) -> &'a mut [u8] {
    let (start, rest) = room.split_at_mut(bytes.len());
    start.copy_from_slice(bytes);
    rest
}

/// A constant cannot run this. So a check with this flag finds each one that keeps only some of the
/// collections that it is given, which would hide the others' records.
#[cfg(marrowgate_whole)]
impl Drop for Site {
    fn drop(&mut self) {}
}

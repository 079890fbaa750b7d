//! How far the reading back of a place has come.
//!
//! The scrubber reads the objects in the order of their hashes, and one pass over all of them is a *lap*.
//! A lap may take weeks, so it is saved in the node's data, and a restart goes on with it.

use std::fs;
use std::path::{Path, PathBuf};

use marrowgate_disk::replace_file;
use marrowgate_types::{Hash, Timestamp};
use serde::{Deserialize, Serialize};

/// The file in a node's `data`.
const RECORD: &str = "backup-check";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lap {
    place: PathBuf,
    /// The hash of the last object that has had its turn.
    pub(super) cursor: Hash,
    began_at: Timestamp,
    /// Every object has been written or read back since this time.
    pub(super) checked_at: Timestamp,
}

impl Lap {
    /// The saved lap of `place`. Without one, all that is known is that no object is older than the chain.
    pub(super) fn load(chain_data: &Path, place: &Path, genesis_time: Timestamp) -> Self {
        let json = fs::read(chain_data.with_file_name(RECORD)).unwrap_or_default();
        let saved = serde_json::from_slice::<Self>(&json).ok().filter(|it| it.place == place);
        saved.unwrap_or_else(|| Self {
            place: place.into(),
            cursor: Hash::ZERO,
            began_at: crate::now(),
            checked_at: genesis_time,
        })
    }

    /// A lap that cannot be saved only makes the check look older after a restart.
    pub(super) fn save(&self, chain_data: &Path) {
        if let Ok(json) = serde_json::to_vec(self) {
            _ = replace_file(&chain_data.with_file_name(RECORD), &json);
        }
    }

    /// Notes a round that began at `time`. It had the objects `in_turn`, in the order that they come
    /// after the cursor, and has read the first `read` of them.
    pub(super) fn advance(&mut self, in_turn: &[Hash], read: usize, time: Timestamp) {
        let has_ended = in_turn.get(read).is_none_or(|&next| next <= self.cursor);
        if has_ended {
            self.checked_at = if read == in_turn.len() { time } else { self.began_at };
            self.began_at = time;
        }
        let last = in_turn[..read].last().copied().unwrap_or(self.cursor);
        let is_at_start = has_ended && (read == in_turn.len() || read == 0 || last > self.cursor);
        self.cursor = if is_at_start { Hash::ZERO } else { last };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_object_is_older_than_the_check_and_restarts_lose_no_progress() {
        let data = tempfile::tempdir().unwrap();
        let (chain, place) = (data.path().join("chain"), Path::new("place"));
        for at_once in 1..=7 {
            let first = Lap {
                began_at: Timestamp(1),
                ..Lap::load(&chain, &place.join("new"), Timestamp(0))
            };
            Lap { place: place.into(), ..first }.save(&chain);
            let mut read_at = [0; 6];
            for time in 1..40 {
                let mut lap = Lap::load(&chain, place, Timestamp(0));
                let mut in_turn = Vec::from_iter((1..=6).map(|it| Hash([it; 32])));
                in_turn.sort_by_key(|&it| (it <= lap.cursor, it));
                // A large object leaves a debt, so some rounds read nothing.
                let read = if time % 3 == 0 { 0 } else { at_once.min(6) };
                in_turn[..read].iter().for_each(|it| read_at[usize::from(it.0[0]) - 1] = time);
                lap.advance(&in_turn, read, Timestamp(time));
                assert!(read_at.iter().all(|&it| it >= lap.checked_at.0), "{read_at:?} {lap:?}");
                assert!(time < lap.checked_at.0 + 20, "{time} {lap:?}");
                lap.save(&chain);
            }
        }
    }
}

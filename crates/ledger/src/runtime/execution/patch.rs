//! A patch: the few words in which a page differs from its saved version.
//!
//! Most writes change a word or two of a page. A patch spares hashing and storing the rest, but is
//! itself stored anew by every step. So it is kept only until that has cost as much as the page.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_vm::{PAGE_BYTES, Page};

const WORD_BYTES: usize = 8;
const LINE_BYTES: usize = 64;
/// A word's number in its page, and the word.
const CHANGE_BYTES: usize = 2 + WORD_BYTES;
/// A patch of this many words is worth keeping for a dozen steps.
const MAX_WORDS: usize = 32;
/// What a patch takes beside its changes.
const OVERHEAD_BYTES: usize = 10;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Patch {
    /// The bytes that have been stored for it, since its page was last saved whole.
    carried: u16,
    changes: Vec<u8>,
}

fn words(bytes: &[u8]) -> &[[u8; WORD_BYTES]] {
    bytes.as_chunks().0
}

impl Patch {
    /// Makes it the difference from `saved` to `page`, unless that is too large.
    pub(super) fn renewed(self, saved: &Page, page: &Page) -> Option<Self> {
        // Counting has no branches, so the processor compares many words at once.
        let differing =
            words(saved).iter().zip(words(page)).filter(|(old, new)| old != new).count();
        if differing > MAX_WORDS {
            return None;
        }
        let Self { carried, mut changes } = self;
        changes.clear();
        let lines = saved.as_chunks::<LINE_BYTES>().0.iter().zip(page.as_chunks().0);
        for (line, (old, new)) in (0u16..).zip(lines).filter(|(_, (old, new))| old != new) {
            let numbers = line * (LINE_BYTES / WORD_BYTES) as u16..;
            for (number, (old, new)) in numbers.zip(words(old).iter().zip(words(new))) {
                if old != new {
                    changes.extend_from_slice(&number.to_le_bytes());
                    changes.extend_from_slice(new);
                }
            }
        }
        Some(Self { carried, changes })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub(super) fn apply(&self, page: &mut Page) {
        for &[low, high, word @ ..] in self.changes.as_chunks::<CHANGE_BYTES>().0 {
            page.as_chunks_mut().0[usize::from(u16::from_le_bytes([low, high]))] = word;
        }
    }

    pub(super) fn stored_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.changes.len()
    }

    /// Counts storing it once more.
    pub(super) fn carry(&mut self) {
        self.carried = self.carried.saturating_add(self.stored_bytes() as u16);
    }

    /// Whether storing it has cost more than storing its page would.
    pub(super) fn is_spent(&self) -> bool {
        usize::from(self.carried) > PAGE_BYTES
    }
}

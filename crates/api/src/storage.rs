//! A page of a contract's storage, packed for clients that read millions of entries.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Height;

/// Consecutive entries, in the order of their keys.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoragePage {
    /// The height described.
    pub height: Height,
    /// For each entry: how many bytes its key shares with the one before as a u16, and then the rest of
    /// the key and the value, each as sized bytes.
    entries: Vec<u8>,
    /// The value of `from` that gives the next page, unless this is the last.
    pub next: Option<Vec<u8>>,
    #[borsh(skip)]
    last_key: Vec<u8>,
}

impl StoragePage {
    /// A page takes no further entry once it has this many bytes.
    const FULL_BYTES: usize = 512 << 10;

    /// A last page, with no entries yet.
    pub fn new(height: Height) -> Self {
        Self { height, entries: Vec::new(), next: None, last_key: Vec::new() }
    }

    /// Whether it has no entry.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Adds an entry. If the page is full, its key becomes `next` instead.
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        if self.entries.len() >= Self::FULL_BYTES {
            self.next = Some(key.into());
            return;
        }
        let shared = key.iter().zip(&self.last_key).take_while(|(one, other)| one == other).count();
        (shared as u16, &key[shared..], value).serialize(&mut self.entries).expect("a list grows");
        key.clone_into(&mut self.last_key);
    }

    /// Hands over each key and value. It gives `None` if `visit` does, or if the page is malformed.
    pub fn each(&self, mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>) -> Option<()> {
        fn sized(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
            let (length, rest) = bytes.split_first_chunk()?;
            rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        }

        let (mut key, mut unread) = (Vec::new(), &self.entries[..]);
        while !unread.is_empty() {
            let (shared, rest) = unread.split_first_chunk()?;
            let (end_of_key, rest) = sized(rest)?;
            let (value, rest) = sized(rest)?;
            key.truncate(key.get(..u16::from_le_bytes(*shared).into())?.len());
            key.extend_from_slice(end_of_key);
            visit(&key, value)?;
            unread = rest;
        }
        Some(())
    }
}

//! One block's entries in memory.
//!
//! A large block's are hashed and sorted on a thread of their own, so only a lookup that comes
//! meanwhile waits for that, and no event does.

use std::sync::{Arc, LazyLock};
use std::thread;

use marrowgate_types::Height;
use twox_hash::XxHash3_64;

use super::run::{self, Entry};
use super::{Key, Location, ORDINAL_BITS};

/// Fewer entries than this are sorted in half a millisecond, which a new thread may cost too.
const FEW_ENTRIES: usize = 16_384;

/// It keeps a sender from crowding one page by grinding ids.
pub(super) type Salt = [u8; 192];

impl Key {
    pub(super) fn hash(self, salt: &Salt) -> u64 {
        let (kind, name, number) = match self {
            Self::Receipt(id) => (0, id.0, 0),
            Self::Nonce(sender, nonce) => (1, sender.0, nonce.0),
            Self::Repeat(id) => (2, id.0, 0),
            Self::Account(address) => (3, address.0, 0),
            Self::Holder(token, holder) => {
                (4, marrowgate_types::Hash::of([token.0, holder.0].as_flattened()).0, 0)
            }
        };
        let mut bytes = [kind; 48];
        bytes[..32].copy_from_slice(&name);
        bytes[32..40].copy_from_slice(&number.to_le_bytes());
        let hash = XxHash3_64::oneshot_with_secret(salt, &bytes).expect("the salt is long enough");
        hash >> ORDINAL_BITS
    }
}

/// Gives a block's keys, each with its ordinal.
pub(crate) trait Keys: Send + 'static {
    /// About how many there are, and 0 only if there are none.
    fn estimate(&self) -> usize;
    fn keys(&self) -> impl Iterator<Item = (Key, usize)>;
}

impl Keys for Vec<(Key, usize)> {
    fn estimate(&self) -> usize {
        self.len()
    }

    fn keys(&self) -> impl Iterator<Item = (Key, usize)> {
        self.iter().copied()
    }
}

type Sorted = LazyLock<Vec<u64>, Box<dyn FnOnce() -> Vec<u64> + Send>>;

/// It has at least one entry.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) height: Height,
    /// Each is a key above an ordinal.
    sorted: Arc<Sorted>,
}

impl Part {
    pub(super) fn new(height: Height, salt: Salt, keys: impl Keys) -> Self {
        let estimate = keys.estimate();
        let sort = move || {
            let mut all = Vec::with_capacity(estimate);
            keys.keys().for_each(|(key, ordinal)| {
                let place = Location { height: Height::ZERO, ordinal };
                all.push(key.hash(&salt) << ORDINAL_BITS | place.pack());
            });
            all.sort_unstable();
            all
        };
        let sorted: Arc<Sorted> = Arc::new(LazyLock::new(Box::new(sort)));
        if estimate < FEW_ENTRIES {
            LazyLock::force(&sorted);
        } else {
            let sorted = sorted.clone();
            // If no thread is to be had, whoever needs the entries first sorts them.
            let _ = thread::Builder::new()
                .name("index".into())
                .spawn(move || _ = LazyLock::force(&sorted));
        }
        Self { height, sorted }
    }

    fn value(&self, entry: u64) -> u64 {
        self.height.0 << ORDINAL_BITS | (entry % (1 << ORDINAL_BITS))
    }

    /// Every entry, in order.
    pub(super) fn entries(&self) -> impl Iterator<Item = Entry> {
        self.sorted.iter().map(|&entry| run::entry(entry >> ORDINAL_BITS, self.value(entry)))
    }

    /// The values under `key`, in ascending order.
    pub(super) fn values(&self, key: u64) -> impl Iterator<Item = u64> {
        let rest = &self.sorted[self.sorted.partition_point(|&it| it >> ORDINAL_BITS < key)..];
        rest.iter().take_while(move |&&it| it >> ORDINAL_BITS == key).map(|&it| self.value(it))
    }
}

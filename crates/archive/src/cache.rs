//! The seals and stripes that were fetched or read last. All of them have been checked.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::code::Seal;
use crate::fetch::MOST_STRIPES;
use crate::segments::Item;

const MAX_SEALS: usize = 64;
/// The stripes that are kept, unless one block has more.
const USUAL_STRIPES: usize = 2 * MOST_STRIPES;

/// The last used last.
#[derive(Debug, Default)]
pub(crate) struct Cache(Mutex<Contents>);

#[derive(Debug, Default)]
struct Contents {
    seals: VecDeque<(u64, Arc<Seal>)>,
    stripes: VecDeque<(Item, Arc<Vec<u8>>)>,
    /// The stripes of the last block that had to be fetched.
    block_stripes: usize,
}

fn used<K: PartialEq, V: Clone>(kept: &mut VecDeque<(K, V)>, key: K) -> Option<V> {
    let found = kept.remove(kept.iter().position(|entry| entry.0 == key)?)?;
    Some(kept.push_back_mut(found).1.clone())
}

fn keep<K: PartialEq, V>(kept: &mut VecDeque<(K, V)>, key: K, value: V, most: usize) {
    kept.retain(|entry| entry.0 != key);
    kept.push_back((key, value));
    kept.drain(..kept.len().saturating_sub(most));
}

impl Cache {
    pub(crate) fn seal(&self, segment: u64) -> Option<Arc<Seal>> {
        used(&mut self.0.lock().seals, segment)
    }

    pub(crate) fn stripe(&self, item: Item) -> Option<Arc<Vec<u8>>> {
        used(&mut self.0.lock().stripes, item)
    }

    pub(crate) fn has(&self, item: Item) -> bool {
        item.stripe
            .map_or_else(|| self.seal(item.segment).is_some(), |_| self.stripe(item).is_some())
    }

    pub(crate) fn keep_seal(&self, seal: Arc<Seal>) {
        keep(&mut self.0.lock().seals, seal.table.segment, seal, MAX_SEALS);
    }

    pub(crate) fn keep_stripe(&self, item: Item, bytes: Arc<Vec<u8>>) {
        let Contents { stripes, block_stripes, .. } = &mut *self.0.lock();
        keep(stripes, item, bytes, USUAL_STRIPES + *block_stripes);
    }

    pub(crate) fn clear(&self) {
        *self.0.lock() = Contents::default();
    }

    pub(crate) fn make_room_for_block(&self, stripes: usize) {
        self.0.lock().block_stripes = stripes;
    }
}

//! A tree of typed rows behind a write-back cache.
//!
//! A block touches the same rows again and again, and a tree is cheapest to change in one sorted
//! pass. So changes gather here until `commit`. The cache is bounded by the block's weight.

use borsh::{BorshDeserialize, BorshSerialize, io};
use hashbrown::DefaultHashBuilder;
use indexmap::IndexMap;
use indexmap::map::Entry;
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, encode};

use crate::{Fault, Result};

/// A row of a table.
pub(crate) trait Row: Sized {
    fn to_value(&self) -> Value;
    fn from_value(value: &Value) -> Result<Self>;
}

/// Makes a borsh type with no links a [`Row`].
macro_rules! plain_row {
    ($name:ty) => {
        impl $crate::world::table::Row for $name {
            fn to_value(&self) -> marrowgate_state::Value {
                marrowgate_types::encode(self).into()
            }

            fn from_value(value: &marrowgate_state::Value) -> $crate::Result<Self> {
                $crate::world::table::decode(&value.bytes)
            }
        }
    };
}
pub(crate) use plain_row;

pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|_| Fault::Corrupt(std::any::type_name::<T>()))
}

/// A row as the first rules wrote it, followed by what later rules have added, if anything.
pub(crate) fn encode_grown(
    first: &impl BorshSerialize,
    added: Option<impl BorshSerialize>,
) -> Vec<u8> {
    match added {
        Some(added) => encode(&(first, added)),
        None => encode(first),
    }
}

/// Reads what [`encode_grown`] wrote.
pub(crate) fn decode_grown<F: BorshDeserialize, A: BorshDeserialize>(
    mut bytes: &[u8],
) -> Result<(F, Option<A>)> {
    let first =
        F::deserialize(&mut bytes).map_err(|_| Fault::Corrupt(std::any::type_name::<F>()))?;
    Ok((first, (!bytes.is_empty()).then(|| decode(bytes)).transpose()?))
}

/// What still later rules have added to the end of a row, if anything.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Tail<T>(pub(crate) Option<T>);

impl<T: BorshSerialize> BorshSerialize for Tail<T> {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|tail| tail.serialize(out))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Tail<T> {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let mut rest = Vec::new();
        input.read_to_end(&mut rest)?;
        (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose().map(Self)
    }
}

/// The key of one of the numbered things that belong to an address.
pub(crate) fn numbered(address: Address, number: u64) -> [u8; 40] {
    let mut key = [0; 40];
    key[..32].copy_from_slice(&address.0);
    key[32..].copy_from_slice(&number.to_be_bytes());
    key
}

#[derive(Clone)]
struct Cached<R> {
    row: Option<R>,
    changed: bool,
}

/// Rows of type `R` under keys of `N` bytes.
#[derive(Clone)]
pub(crate) struct Table<const N: usize, R> {
    tree: Tree,
    /// In the order of loading, so no hash order shows.
    cache: IndexMap<[u8; N], Cached<R>, DefaultHashBuilder>,
}

impl<const N: usize, R: Row> Table<N, R> {
    pub(crate) fn new(tree: Tree) -> Self {
        Self { tree, cache: IndexMap::default() }
    }

    fn load(&mut self, key: [u8; N]) -> Result<&mut Cached<R>> {
        Ok(match self.cache.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Self::unchanged(self.tree.get(&key)?)?),
        })
    }

    /// Reads rows that have no links in one pass, in which their misses of the processor's cache overlap.
    pub(crate) fn prefetch(&mut self, keys: impl Iterator<Item = [u8; N]>) -> Result<()>
    where
        R: BorshDeserialize + Send,
    {
        let mut keys = Vec::from_iter(keys.filter(|key| !self.cache.contains_key(key)));
        keys.sort_unstable();
        keys.dedup();
        self.cache.reserve(keys.len());
        for (&key, row) in keys.iter().zip(self.tree.read_many(&keys, decode)?) {
            self.cache.insert(key, Cached { row: row.transpose()?, changed: false });
        }
        Ok(())
    }

    fn unchanged(value: Option<Value>) -> Result<Cached<R>> {
        Ok(Cached { row: value.as_ref().map(R::from_value).transpose()?, changed: false })
    }

    pub(crate) fn get(&mut self, key: [u8; N]) -> Result<Option<&R>> {
        Ok(self.load(key)?.row.as_ref())
    }

    /// The row's place, for changing, filling or emptying.
    pub(crate) fn slot(&mut self, key: [u8; N]) -> Result<&mut Option<R>> {
        let cached = self.load(key)?;
        cached.changed = true;
        Ok(&mut cached.row)
    }

    pub(crate) fn set(&mut self, key: [u8; N], row: Option<R>) {
        self.cache.insert(key, Cached { row, changed: true });
    }

    /// The rows that the next commit writes.
    pub(crate) fn changed_rows(&mut self) -> impl Iterator<Item = &mut R> {
        self.cache.values_mut().filter(|cached| cached.changed).flat_map(|cached| &mut cached.row)
    }

    /// Writes the changes, empties the cache and gives the tree.
    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        let changed = std::mem::take(&mut self.cache).into_iter().filter(|(_, row)| row.changed);
        self.tree
            .update(changed.map(|(key, cached)| (key, cached.row.map(|row| row.to_value()))))?;
        Ok(&self.tree)
    }

    pub(crate) fn cached_rows(&self) -> usize {
        self.cache.len()
    }

    /// The rows from `from` on, as of the last commit.
    pub(crate) fn rows(
        &self,
        from: &[u8],
    ) -> impl Iterator<Item = Result<([u8; N], R)>> + use<N, R> {
        self.tree.range(&[], from).map(|entry| {
            let (key, value) = entry?;
            Ok((decode(&key)?, R::from_value(&value)?))
        })
    }
}

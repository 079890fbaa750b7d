//! How an archive keeps a whole in a third less room: each address is its number in a *dictionary*.
//!
//! This is the node's own affair. Stripes come back as they were, and are checked by their hashes.
//! A lost dictionary spoils many wholes, so each of its files is written twice, and only a chain whose
//! pieces can restore them has any.
//!
//! A dictionary only grows, by files `addresses-D-N` that hold its addresses from number `N` on. A
//! new one begins at each start, and when the last is large.
//!
//! ```text
//! stripe = (length:number byte[length] count:number address:number[count])*
//! ```

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hashbrown::DefaultHashBuilder;
use indexmap::IndexSet;
use marrowgate_disk::{
    Disk, DiskError, Format, load_record, push_number, save_record, take_number,
};
use marrowgate_store::LogError;
use marrowgate_store::packing::Scanner;
use parking_lot::{Mutex, RwLock};

pub(crate) const PREFIX: &str = "addresses-";
const FORMAT: Format = Format { magic: *b"MGAA", version: 1 };
/// A segment begins a new dictionary at this size. One that has begun may take it to the second,
/// which is 100 MB of memory and the most that three bytes can number.
const LARGE: usize = 1 << 20;
const FULL: usize = 1 << 21;

#[derive(Debug, Default)]
struct Dictionary {
    number: u64,
    addresses: RwLock<IndexSet<[u8; 32], DefaultHashBuilder>>,
    /// How many of them are on disk.
    saved: Mutex<usize>,
}

/// A file of a dictionary, and its twin.
fn names(dictionary: u64, first: usize) -> [String; 2] {
    ["", "-twin"].map(|twin| format!("{PREFIX}{dictionary:06}-{first}{twin}"))
}

/// Writes one of two twins again. The other still serves if that fails.
fn mend(disk: &dyn Disk, name: &str, addresses: &[u8]) {
    tracing::warn!(file = name, "making a damaged file again: check the disk's health");
    if let Err(error) = save_record(disk, name, FORMAT, addresses) {
        tracing::warn!(%error, "a file of addresses has only one sound copy");
    }
}

/// The dictionaries that are in memory.
#[derive(Debug)]
pub(crate) struct Dictionaries(Mutex<Open>);

#[derive(Debug)]
struct Open {
    /// Each is here once, so that a reader sees what a writer has added.
    all: BTreeMap<u64, Weak<Dictionary>>,
    newest: Arc<Dictionary>,
    _last_loaded: Option<Arc<Dictionary>>,
}

impl Open {
    fn begin(&mut self, number: u64) {
        self.newest = Arc::new(Dictionary { number, ..Dictionary::default() });
        self.all.retain(|_, it| it.strong_count() > 0);
        self.all.insert(number, Arc::downgrade(&self.newest));
    }
}

impl Dictionaries {
    /// Begins one that none of the files `names` belongs to.
    pub(crate) fn after(names: &[String]) -> Self {
        let number = |it: &String| it.strip_prefix(PREFIX)?.split_once('-')?.0.parse::<u64>().ok();
        let mut open = Open { all: BTreeMap::new(), newest: Arc::default(), _last_loaded: None };
        open.begin(names.iter().filter_map(number).max().map_or(0, |last| last + 1));
        Self(Mutex::new(open))
    }

    /// What numbers the addresses of one whole.
    pub(crate) fn numbering(&self) -> Numbering {
        let mut open = self.0.lock();
        if open.newest.addresses.read().len() >= LARGE {
            let next = open.newest.number + 1;
            open.begin(next);
        }
        Numbering { dictionary: open.newest.clone(), scanner: Scanner::default() }
    }

    /// The stripe that was shortened to `bytes`, unless its dictionary lacks an address.
    pub(crate) fn expand(&self, disk: &dyn Disk, number: u64, mut bytes: &[u8]) -> Option<Vec<u8>> {
        let dictionary = self.get(disk, number);
        let (addresses, mut stripe) = (dictionary.addresses.read(), Vec::new());
        while !bytes.is_empty() {
            let len = take_number(&mut bytes)?;
            stripe.extend_from_slice(bytes.split_off(..len)?);
            for _ in 0..take_number::<usize>(&mut bytes)? {
                stripe.extend_from_slice(addresses.get_index(take_number(&mut bytes)?)?);
            }
        }
        Some(stripe)
    }

    fn get(&self, disk: &dyn Disk, number: u64) -> Arc<Dictionary> {
        let mut open = self.0.lock();
        if let Some(known) = open.all.get(&number).and_then(Weak::upgrade) {
            return known;
        }
        let mut loaded = Dictionary { number, ..Dictionary::default() };
        let addresses = loaded.addresses.get_mut();
        let mut is_settled = true;
        let mut load = |first| {
            let copies = names(number, first).map(|name| (load_record(disk, &name, FORMAT), name));
            let file = copies.iter().find_map(|(loaded, _)| loaded.as_ref().ok()?.clone());
            let may_pass = |(loaded, _): &(Result<_, _>, _)| {
                matches!(loaded, Err(DiskError::Io { .. } | DiskError::Unreadable { .. }))
            };
            is_settled = file.is_some() || !copies.iter().any(may_pass);
            let file = file?;
            let damaged = copies.iter().filter(|(loaded, _)| !matches!(loaded, Ok(Some(_))));
            damaged.for_each(|(_, name)| mend(disk, name, &file));
            Some(file)
        };
        // What follows a lost file is of no use, and the wholes that need it are made again.
        while let Some(file) = load(addresses.len()) {
            let before = addresses.len();
            addresses.extend(file.as_chunks().0);
            if addresses.len() == before {
                break;
            }
        }
        let loaded = Arc::new(loaded);
        // A read that failed may succeed next time.
        if is_settled {
            open.all.insert(number, Arc::downgrade(&loaded));
            open._last_loaded = Some(loaded.clone());
        }
        loaded
    }
}

/// Shortens the stripes of one whole, in order.
pub(crate) struct Numbering {
    dictionary: Arc<Dictionary>,
    scanner: Scanner,
}

impl Numbering {
    pub(crate) fn shorten(&mut self, stripe: &[u8]) -> Vec<u8> {
        let mut addresses = self.dictionary.addresses.write();
        let mut spans = self.scanner.addresses(stripe);
        if addresses.len() + stripe.len() / 32 > FULL {
            spans.clear();
        }
        let (mut bytes, mut done) = (Vec::with_capacity(stripe.len()), 0);
        for span in spans.into_iter().chain(std::iter::once(stripe.len()..stripe.len())) {
            push_number(&mut bytes, (span.start - done) as u64);
            bytes.extend_from_slice(&stripe[done..span.start]);
            done = span.end;
            let named = stripe[span].as_chunks().0;
            push_number(&mut bytes, named.len() as u64);
            named
                .iter()
                .for_each(|&it| push_number(&mut bytes, addresses.insert_full(it).0 as u64));
        }
        bytes
    }

    /// Makes the dictionary durable, and gives its number.
    pub(crate) fn save(&self, disk: &dyn Disk) -> Result<u64, LogError> {
        let Dictionary { number, addresses, saved } = &*self.dictionary;
        let mut saved = saved.lock();
        let new: Vec<_> = addresses.read().as_slice()[*saved..].iter().copied().collect();
        if !new.is_empty() {
            for name in names(*number, *saved) {
                save_record(disk, &name, FORMAT, new.as_flattened())?;
            }
            *saved += new.len();
        }
        Ok(*number)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use proptest::prelude::*;

    use super::*;
    use marrowgate_store::packing::pack;
    use marrowgate_store::packing::samples::{CHAIN, varied};

    #[test]
    fn either_twin_is_made_again_from_the_other_when_they_are_read() {
        let (disk, whole) = (MemDisk::new(), pack(CHAIN, &varied(&[(0, 1, 2), (1, 2, 3)])));
        let mut numbering = Dictionaries::after(&[]).numbering();
        let (short, number) = (numbering.shorten(&whole), numbering.save(&disk).unwrap());
        for name in names(number, 0).iter().cycle().take(3) {
            disk.spoil(name, 30);
            let restarted = Dictionaries::after(&disk.list().unwrap());
            assert_eq!(restarted.expand(&disk, number, &short).as_ref(), Some(&whole));
        }
    }

    proptest! {
        #[test]
        fn stripes_come_back_after_a_restart_wherever_they_are_cut(
            picks in prop::collection::vec(any::<(u8, u64, u128)>(), 1..300),
            stripe_bytes in 1..900_usize,
        ) {
            let (disk, whole) = (MemDisk::new(), pack(CHAIN, &varied(&picks)).repeat(2));
            let dictionaries = Dictionaries::after(&[]);
            let mut numbering = dictionaries.numbering();
            let mut short = Vec::new();
            for stripe in whole.chunks(stripe_bytes) {
                short.push((numbering.shorten(stripe), numbering.save(&disk).unwrap()));
            }
            let restarted = Dictionaries::after(&disk.list().unwrap());
            let again = short.iter().map(|(bytes, it)| restarted.expand(&disk, *it, bytes).unwrap());
            prop_assert_eq!(again.collect::<Vec<_>>().concat(), whole);
            // The blocks name 4 addresses, so anything more was taken for one wrongly.
            prop_assert!(numbering.dictionary.addresses.read().len() <= 4);
        }
    }
}

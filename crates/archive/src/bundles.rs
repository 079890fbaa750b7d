//! Bundles, which keep history's files few. A bundle holds many old files of one kind, end to end.
//!
//! [`Bundled`] is a disk that shows a bundle's members as the files that they were, so nothing else
//! knows of bundles. A bundle is never changed. A member is mended by a plain file of its name, which
//! hides it, and so does a member of a later bundle. An empty file `gone-NAME` hides one that has been
//! removed. A bundle is deleted once all its members are hidden.
//!
//! A plain file is deleted only after its bundle is durable. The list of members stands at both ends of
//! a bundle, so damage in one place costs only the members that lie there.
//!
//! ```text
//! bundle = length:u32 list member* list length:u32
//! list   = hash borsh(version:u32, [(name, bytes:u32)])
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use marrowgate_disk::{Disk, File, Identity, PACED_SYNC_BYTES};
use marrowgate_types::{Hash, encode};
use parking_lot::Mutex;

use crate::files::{PARTIAL, Part, Stage};

const VERSION: u32 = 1;
const PREFIX: &str = "bundle-";
const GONE: &str = "gone-";
const WHOLES: &str = "whole";
const KINDS: [&str; 3] = ["seal", "piece", WHOLES];
/// A bundle ends at this size, since making one takes that much room and time.
const FULL_BYTES: u64 = 128 << 20;
/// Larger files stay as they are. No disk holds too many of those.
const LARGEST_MEMBER_BYTES: u64 = 32 << 20;

type Key = (u64, Part);

fn kind(part: Part) -> Option<&'static str> {
    match part {
        Part::Seal(Stage::Tabled) => None,
        Part::Seal(_) => Some(KINDS[0]),
        Part::Piece(_) => Some(KINDS[1]),
        Part::Whole => Some(WHOLES),
    }
}

fn name_of((segment, part): Key) -> String {
    part.name(segment)
}

fn gone(key: Key) -> String {
    format!("{GONE}{}", name_of(key))
}

#[derive(Debug, Clone, Copy)]
struct Place {
    bundle: u32,
    offset: u32,
    bytes: u32,
}

/// The members that no other member and no mark hides.
#[derive(Debug, Default)]
struct Members {
    places: BTreeMap<Key, Place>,
    /// Each bundle's name, and how many of those it has.
    bundles: BTreeMap<u32, (String, usize)>,
}

impl Members {
    fn add(&mut self, bundle: u32, name: String, list: &List) {
        self.bundles.insert(bundle, (name, list.members.len()));
        let mut offset = list.start;
        for &(key, bytes) in &list.members {
            self.remove(key);
            self.places.insert(key, Place { bundle, offset, bytes });
            offset = offset.saturating_add(bytes);
        }
    }

    /// Says whether that was the last member of a bundle.
    fn remove(&mut self, key: Key) -> bool {
        let bundle = self.places.remove(&key).and_then(|it| self.bundles.get_mut(&it.bundle));
        bundle.is_some_and(|(_, count)| {
            *count -= 1;
            *count == 0
        })
    }
}

#[derive(Debug, Default)]
struct Plain {
    /// The plain files that may go into a bundle.
    files: BTreeSet<Key>,
    /// Those that are going into one, unless they have been changed meanwhile.
    moving: BTreeSet<Key>,
    next_bundle: u32,
}

/// What a bundle says that it holds.
struct List {
    /// Where the first member begins.
    start: u32,
    members: Vec<(Key, u32)>,
}

impl List {
    fn encode(members: &[(Key, u32)]) -> Vec<u8> {
        let named: Vec<_> = members.iter().map(|&(key, bytes)| (name_of(key), bytes)).collect();
        let body = encode(&(VERSION, named));
        [&Hash::of(&body).0[..], &body].concat()
    }

    fn read(file: &dyn File) -> Option<Self> {
        let size = file.size().ok()?;
        let read = |offset: u64, len: u64| {
            let mut bytes = (offset + len <= size).then(|| vec![0; len as usize])?;
            file.read_at(offset, &mut bytes).ok().map(|()| bytes)
        };
        let length =
            |offset| Some(u64::from(u32::from_le_bytes(read(offset, 4)?.try_into().ok()?)));
        let first = || Self::decode(&read(4, length(0)?)?);
        first().or_else(|| {
            let len = length(size.checked_sub(4)?)?;
            Self::decode(&read(size.checked_sub(4 + len)?, len)?)
        })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (_, body) =
            bytes.split_first_chunk().filter(|(hash, body)| Hash::of(body).0 == **hash)?;
        let (VERSION, named) = borsh::from_slice::<(u32, Vec<(String, u32)>)>(body).ok()? else {
            return None;
        };
        let members = named.iter().map(|(name, bytes)| Some((Part::parse(name)?, *bytes)));
        Some(Self { start: 4 + bytes.len() as u32, members: members.collect::<Option<_>>()? })
    }
}

/// A disk on which the members of bundles are files.
#[derive(Debug)]
pub struct Bundled {
    base: Arc<dyn Disk>,
    /// Taken first, and held throughout a change of files. Readers never wait for it.
    plain: Mutex<Plain>,
    members: Mutex<Members>,
}

impl Bundled {
    /// Reads the lists of the bundles on `base`.
    pub fn new(base: Arc<dyn Disk>) -> io::Result<Self> {
        let (names, mut members, mut plain) = (base.list()?, Members::default(), Plain::default());
        let number = |name: &str| name.strip_prefix(PREFIX)?.split_once('-')?.1.parse::<u32>().ok();
        let bundles: BTreeMap<_, _> =
            names.iter().filter_map(|it| Some((number(it)?, it))).collect();
        for (&number, &name) in &bundles {
            plain.next_bundle = number.saturating_add(1);
            match base.find(name)?.and_then(|file| List::read(&*file)) {
                Some(list) => members.add(number, name.clone(), &list),
                None => {
                    tracing::warn!(name, "passing over a damaged file: check the disk's health")
                }
            }
        }
        plain.files.extend(names.iter().filter_map(|name| Part::parse(name)));
        let knows_all = members.bundles.len() == bundles.len();
        for key in names.iter().filter_map(|name| Part::parse(name.strip_prefix(GONE)?)) {
            if knows_all && !members.places.contains_key(&key) {
                base.remove(&gone(key))?;
            }
            members.remove(key);
        }
        let bundled = Self { base, plain: Mutex::new(plain), members: Mutex::new(members) };
        bundled.delete_empty().map(|()| bundled)
    }

    /// Makes a bundle of up to `most` files, if some kind has that many beside its latest. Wholes count
    /// only `with_wholes`. One thread at a time may call this.
    pub(crate) fn bundle(&self, most: usize, with_wholes: bool) -> io::Result<()> {
        let mut plain = self.plain.lock();
        let due = KINDS.into_iter().filter(|&it| with_wholes || it != WHOLES).find_map(|wanted| {
            let files = plain.files.iter().copied().filter(|it| kind(it.1) == Some(wanted));
            files.clone().nth(most + most / 4).map(|_| (wanted, Vec::from_iter(files.take(most))))
        });
        let Some((kind, keys)) = due else { return Ok(()) };
        let (mut members, mut total) = (Vec::new(), 0);
        for key in keys {
            if total >= FULL_BYTES {
                break;
            }
            // Whatever goes wrong with these, later files get their turn.
            plain.files.remove(&key);
            let bytes = self.base.find(&name_of(key))?.map(|file| file.size()).transpose()?;
            if let Some(bytes) = bytes.filter(|&it| it <= LARGEST_MEMBER_BYTES) {
                members.push((key, bytes as u32));
                total += bytes;
            }
        }
        if members.is_empty() {
            return Ok(());
        }
        let number = plain.next_bundle;
        plain.next_bundle = number.checked_add(1).ok_or(io::ErrorKind::InvalidData)?;
        plain.moving = members.iter().map(|it| it.0).collect();
        drop(plain);

        let name = format!("{PREFIX}{kind}-{number:09}");
        let partial = format!("{name}{PARTIAL}");
        let written = self.write(&partial, members);
        let plain = self.plain.lock();
        let list = match written {
            Ok(list) if list.members.len() == plain.moving.len() => list,
            failed => return self.base.remove(&partial).and(failed.map(drop)),
        };
        self.base.rename(&partial, &name)?;
        self.members.lock().add(number, name, &list);
        drop(plain);
        for (key, _) in list.members {
            let mut plain = self.plain.lock();
            if plain.moving.remove(&key) {
                if self.base.find(&gone(key))?.is_some() {
                    self.base.remove(&gone(key))?;
                }
                self.base.remove(&name_of(key))?;
            }
        }
        self.delete_empty()
    }

    fn write(&self, name: &str, members: Vec<(Key, u32)>) -> io::Result<List> {
        self.base.remove(name)?;
        let (bundle, list) = (self.base.open(name)?, List::encode(&members));
        let (length, mut unsynced) = ((list.len() as u32).to_le_bytes(), 0);
        bundle.append(&[&length[..], &list].concat())?;
        for &(key, bytes) in &members {
            let member = self.base.read(&name_of(key))?.filter(|it| it.len() == bytes as usize);
            bundle.append(&member.ok_or(io::ErrorKind::NotFound)?)?;
            unsynced += u64::from(bytes);
            if unsynced >= PACED_SYNC_BYTES {
                bundle.sync()?;
                unsynced = 0;
            }
        }
        bundle.append(&[&list[..], &length].concat())?;
        bundle.sync().map(|()| List { start: 4 + list.len() as u32, members })
    }

    fn delete_empty(&self) -> io::Result<()> {
        let empty = Vec::from_iter(self.members.lock().bundles.extract_if(.., |_, it| it.1 == 0));
        empty.into_iter().try_for_each(|(_, (name, _))| self.base.remove(&name))
    }

    fn member(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let found = Part::parse(name).and_then(|key| {
            let members = self.members.lock();
            let place = *members.places.get(&key)?;
            Some((members.bundles.get(&place.bundle)?.0.clone(), place))
        });
        let Some((bundle, place)) = found else { return Ok(None) };
        Ok(self.base.find(&bundle)?.map(|bundle| Arc::new(Member { bundle, place }) as _))
    }

    /// Runs `write`, which makes the plain file `name`.
    fn create<T>(&self, name: &str, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let Some(key) = Part::parse(name) else { return write() };
        let mut plain = self.plain.lock();
        plain.moving.remove(&key);
        plain.files.insert(key);
        write()
    }

    /// Hides a member. That comes before its plain file goes, or a crash would bring back older contents.
    /// Unless it `is_for_good`, the member may be back after a restart.
    fn hide(&self, key: Key, is_for_good: bool) -> io::Result<()> {
        let mut plain = self.plain.lock();
        plain.moving.remove(&key);
        plain.files.remove(&key);
        if is_for_good && self.members.lock().places.contains_key(&key) {
            self.base.open(&gone(key))?;
        }
        if self.members.lock().remove(key) {
            self.delete_empty()?;
        }
        Ok(())
    }
}

impl Disk for Bundled {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.find(name)?.map_or_else(|| self.create(name, || self.base.open(name)), Ok)
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.base.find(name)?.map_or_else(|| self.member(name), |file| Ok(Some(file)))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.find(name)? else { return Ok(None) };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes).map(|()| Some(bytes))
    }

    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        self.create(name, || self.base.replace_with(name, contents))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let Some(key) = Part::parse(from) else {
            return self.create(to, || self.base.rename(from, to));
        };
        self.plain.lock().moving.remove(&key);
        if self.base.find(from)?.is_some() {
            self.hide(key, true)?;
            self.create(to, || self.base.rename(from, to))
        } else {
            self.replace(to, &self.read(from)?.ok_or(io::ErrorKind::NotFound)?)?;
            self.hide(key, true)
        }
    }

    /// Removing a whole must work on a full disk, so it leaves no mark. One that is back is removed again.
    fn remove(&self, name: &str) -> io::Result<()> {
        if let Some(key) = Part::parse(name) {
            self.hide(key, key.1 != Part::Whole)?;
        }
        self.base.remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.base.list()?;
        names.extend(self.members.lock().places.keys().copied().map(name_of));
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    fn free_bytes(&self) -> Option<u64> {
        self.base.free_bytes()
    }

    fn failed_reads(&self) -> u64 {
        self.base.failed_reads()
    }
}

/// A member, open for reading.
#[derive(Debug)]
struct Member {
    bundle: Arc<dyn File>,
    place: Place,
}

impl File for Member {
    fn size(&self) -> io::Result<u64> {
        Ok(self
            .bundle
            .size()?
            .saturating_sub(self.place.offset.into())
            .min(self.place.bytes.into()))
    }

    fn identity(&self) -> io::Result<Identity> {
        self.bundle.identity()
    }

    fn append(&self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.place.bytes.into() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.bundle.read_at(u64::from(self.place.offset) + offset, buffer)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_disk::MemDisk;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Files = BTreeMap<String, Vec<u8>>;

    fn open(base: &MemDisk) -> Bundled {
        Bundled::new(Arc::new(base.clone())).unwrap()
    }

    fn shown(disk: &Bundled) -> Files {
        let names = disk.list().unwrap().into_iter().filter(|name| Part::parse(name).is_some());
        names.map(|name| (name.clone(), disk.read(&name).unwrap().unwrap())).collect()
    }

    #[test]
    fn a_power_cut_at_any_write_leaves_the_files_of_before_or_of_after() {
        for seed in 0..300 {
            let (mut random, mut base) = (ChaCha8Rng::seed_from_u64(seed), MemDisk::new());
            let (mut disk, mut files) = (open(&base), Files::new());
            for step in 0..100_u8 {
                let name = format!("piece-{:09}-0", random.random_range(0..8));
                let (before, is_cut) = (files.clone(), random.random_ratio(1, 4));
                base.fail_after(is_cut.then(|| random.random_range(0..14)));
                let done = match random.random_range(0..7) {
                    0 => (files.remove(&name), disk.remove(&name)).1,
                    1 if files.remove(&name).is_some() => disk.set_aside(&name, "aside"),
                    2 | 3 => disk.bundle(3, true),
                    _ => {
                        files.insert(name.clone(), vec![step; random.random_range(0..50)]);
                        disk.replace(&name, &files[&name])
                    }
                };
                if is_cut {
                    base = base.crash(seed);
                    disk = open(&base);
                }
                let found = shown(&disk);
                assert!(
                    found == files || is_cut && done.is_err() && found == before,
                    "seed {seed}"
                );
                files = found;
            }
        }
    }

    #[test]
    fn a_damaged_byte_costs_one_member_at_most_and_a_bundle_goes_with_its_last_member() {
        let base = MemDisk::new();
        let disk = open(&base);
        (0..6).for_each(|it| disk.replace(&Part::Whole.name(it), &[it as u8; 20]).unwrap());
        let (files, name) = (shown(&disk), "bundle-whole-000000000");
        disk.bundle(4, true).unwrap();
        assert_eq!(base.list().unwrap(), [name, "whole-000000004", "whole-000000005"]);
        for offset in 0..base.read(name).unwrap().unwrap().len() {
            let copy = base.copy();
            copy.flip_bit(name, offset as u64);
            let found = shown(&open(&copy));
            assert!(files.iter().filter(|&(name, it)| found.get(name) != Some(it)).count() <= 1);
        }
        base.set_capacity(Some(0));
        files.keys().for_each(|name| disk.remove(name).unwrap());
        assert!(base.list().unwrap().is_empty());
    }
}

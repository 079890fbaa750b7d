//! A [`Disk`] in memory that fails on demand: power cuts, failed reads and writes, no space,
//! flipped bits.
//!
//! It keeps only the promises of [`Disk`] and [`File`], so code that forgets a sync loses data here.

use std::{collections::BTreeMap, fmt, io, ops::Range, sync::Arc};

use parking_lot::{Mutex, RwLock};
use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};

use crate::{Disk, File, Identity};

/// A simulated folder. A clone is another handle on the same one.
#[derive(Clone, Default)]
pub struct MemDisk(Arc<Mutex<Folder>>);

#[derive(Default)]
struct Folder {
    files: BTreeMap<String, Arc<RwLock<Contents>>>,
    last_inode: u64,
    writes: u64,
    syncs: u64,
    last_good_write: Option<u64>,
    capacity_bytes: Option<u64>,
    failed_reads: u64,
}

#[derive(Clone)]
struct Contents {
    identity: Identity,
    bytes: Vec<u8>,
    synced: usize,
    unreadable: Option<Range<u64>>,
}

impl Folder {
    fn new_identity(&mut self) -> Identity {
        self.last_inode += 1;
        Identity { inode: self.last_inode, born_ns: 0 }
    }

    fn create(&mut self, name: &str, identity: Identity, bytes: Vec<u8>) -> io::Result<()> {
        self.admit(bytes.len())?;
        let contents = Contents { identity, synced: bytes.len(), bytes, unreadable: None };
        self.files.insert(name.to_owned(), Arc::new(RwLock::new(contents)));
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.read().bytes.len() as u64).sum()
    }

    /// Counts a write that needs `bytes` of room, and decides whether it succeeds.
    fn admit(&mut self, bytes: usize) -> io::Result<()> {
        self.writes += 1;
        if self.last_good_write.is_some_and(|last| self.writes > last) {
            return Err(io::Error::other("simulated write failure"));
        }
        match self.capacity_bytes {
            Some(capacity) if bytes > 0 && self.used_bytes() + bytes as u64 > capacity => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }
}

impl MemDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent copy, with no faults set: what killing the process leaves, or a snapshot of
    /// the volume. Files keep their identities.
    pub fn snapshot(&self) -> Self {
        self.copy_with(|_| {})
    }

    /// What `cp -r` makes: the same bytes in new files.
    pub fn copy(&self) -> Self {
        let copy = self.snapshot();
        let mut folder = copy.0.lock();
        for file in folder.files.clone().values() {
            file.write().identity = folder.new_identity();
        }
        drop(folder);
        copy
    }

    /// What a power cut leaves, as a new disk. By `seed`, each file's unsynced bytes are lost, kept,
    /// cut short, or left with a hole of zeros.
    #[must_use = "the disk after the crash is the one returned"]
    pub fn crash(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        self.copy_with(|file| {
            let mut between =
                |low: usize, high: usize| low + (rng.next_u64() % (high - low + 1) as u64) as usize;
            let end = file.bytes.len();
            let tear = between(file.synced, end);
            match between(0, 4) {
                0 | 1 => file.bytes.truncate(file.synced),
                2 => file.bytes.truncate(tear),
                3 => file.bytes[tear..between(tear, end)].fill(0),
                _ => {}
            }
            file.synced = file.bytes.len();
        })
    }

    fn copy_with(&self, mut change: impl FnMut(&mut Contents)) -> Self {
        let folder = self.0.lock();
        let mut copy = Folder { last_inode: folder.last_inode, ..Folder::default() };
        for (name, file) in &folder.files {
            let mut contents = Contents { unreadable: None, ..file.read().clone() };
            change(&mut contents);
            copy.files.insert(name.clone(), Arc::new(RwLock::new(contents)));
        }
        Self(Arc::new(Mutex::new(copy)))
    }

    /// How many operations have tried to change the disk, syncs included.
    pub fn writes(&self) -> u64 {
        self.0.lock().writes
    }

    /// How often a file has been synced.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// Lets `writes` more operations succeed and fails all later ones. `None` mends the disk.
    pub fn fail_after(&self, writes: Option<u64>) {
        let mut folder = self.0.lock();
        folder.last_good_write = writes.map(|more| folder.writes + more);
    }

    /// Fails every read that touches these bytes of a file, which stay as they are.
    ///
    /// # Panics
    /// If there is no such file.
    pub fn fail_reads(&self, name: &str, bytes: Range<u64>) {
        self.0.lock().files[name].write().unreadable = Some(bytes);
    }

    /// Lets all reads succeed again.
    pub fn mend_reads(&self) {
        self.0.lock().files.values().for_each(|file| file.write().unreadable = None);
    }

    /// Fails writes that would take the disk past `bytes`. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// The total size of all files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Damages one byte beyond what reading corrects.
    ///
    /// # Panics
    /// If there is no such byte.
    pub fn spoil(&self, name: &str, offset: u64) {
        self.0.lock().files[name].write().bytes[offset as usize] ^= 0b1111;
    }

    /// Flips one bit, which reading corrects.
    ///
    /// # Panics
    /// If there is no such byte.
    pub fn flip_bit(&self, name: &str, offset: u64) {
        self.0.lock().files[name].write().bytes[offset as usize] ^= 1;
    }
}

impl fmt::Debug for MemDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MemDisk").field("used_bytes", &self.used_bytes()).finish()
    }
}

impl Disk for MemDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut folder = self.0.lock();
        if !folder.files.contains_key(name) {
            let identity = folder.new_identity();
            folder.create(name, identity, Vec::new())?;
        }
        Ok(Arc::new(MemFile { disk: self.clone(), contents: folder.files[name].clone() }))
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let contents = self.0.lock().files.get(name).cloned();
        Ok(contents.map(|contents| Arc::new(MemFile { disk: self.clone(), contents }) as _))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().files.get(name).map(|file| file.read().bytes.clone()))
    }

    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        let mut folder = self.0.lock();
        let identity = folder.new_identity();
        folder.create(name, identity, contents(identity))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.admit(0)?;
        let file = folder.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        folder.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.admit(0)?;
        folder.files.remove(name);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn free_bytes(&self) -> Option<u64> {
        let folder = self.0.lock();
        folder.capacity_bytes.map(|all| all.saturating_sub(folder.used_bytes()))
    }

    fn failed_reads(&self) -> u64 {
        self.0.lock().failed_reads
    }
}

struct MemFile {
    disk: MemDisk,
    contents: Arc<RwLock<Contents>>,
}

impl fmt::Debug for MemFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MemFile").field("size", &self.contents.read().bytes.len()).finish()
    }
}

// Writes hold the folder's lock throughout, so that a copy of the disk is of one instant.
impl File for MemFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.contents.read().bytes.len() as u64)
    }

    fn identity(&self) -> io::Result<Identity> {
        Ok(self.contents.read().identity)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.disk.0.lock();
        let admitted = folder.admit(bytes.len());
        let room = folder.capacity_bytes.map(|all| all.saturating_sub(folder.used_bytes()));
        let torn = (bytes.len() as u64 / 2).min(room.unwrap_or(u64::MAX)) as usize;
        let written = if admitted.is_ok() { bytes } else { &bytes[..torn] };
        self.contents.write().bytes.extend_from_slice(written);
        admitted
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.contents.read();
        let end = offset + buffer.len() as u64;
        if contents.unreadable.as_ref().is_some_and(|bad| bad.start < end && offset < bad.end) {
            drop(contents);
            self.disk.0.lock().failed_reads += 1;
            return Err(rustix::io::Errno::IO.into());
        }
        let found = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.truncate(u64::MAX)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut folder = self.disk.0.lock();
        folder.admit(0)?;
        let mut contents = self.contents.write();
        contents.bytes.truncate(size as usize);
        contents.synced = contents.bytes.len();
        folder.syncs += 1;
        Ok(())
    }
}

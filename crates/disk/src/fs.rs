//! A [`Disk`] in a folder of the real file system.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::path::{
    UNFINISHED, birth, create_folder, forget_cached_pages, identity, replace_file_with, sync_name,
    unfinished,
};
use crate::{Disk, File, Identity, Overlay, if_found};

/// A disk of 3,000 operations and 125 MiB a second takes only half as long again over this as over
/// one page.
#[cfg(target_os = "linux")]
const NEARBY_BYTES: u64 = 64 << 10;
/// Asking whether a page is cached fetches it, which cuts its surroundings into three operations.
/// So after a miss, this many reads ask for their surroundings first.
#[cfg(target_os = "linux")]
const COLD_READS: u32 = 256;
/// The system takes an empty range to reach the file's end.
#[cfg(target_os = "linux")]
const WHOLE_FILE: std::ops::Range<u64> = 0..0;

/// A real folder.
#[derive(Debug, Clone)]
pub struct FsDisk {
    folder: PathBuf,
    is_writable: bool,
    failed_reads: Arc<AtomicU64>,
}

impl FsDisk {
    /// Uses `folder`, creating it and its parents if need be.
    pub fn new(folder: impl Into<PathBuf>) -> io::Result<Self> {
        let folder = std::path::absolute(folder.into())?;
        create_folder(&folder)?;
        Ok(Self { folder, is_writable: true, failed_reads: Arc::default() })
    }

    /// Uses a `folder` that may not be writable. Read it through an [`Overlay`](crate::Overlay).
    pub fn read_only(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into(), is_writable: false, failed_reads: Arc::default() }
    }

    /// A disk of just these open `files`, as long as each is now. Their owner may go on adding to
    /// them, and may delete them.
    pub fn frozen(
        &self,
        files: impl IntoIterator<Item = (String, fs::File)>,
    ) -> io::Result<Overlay> {
        Overlay::of_files(files.into_iter().map(|(name, file)| (name, self.file(file))))
    }

    fn file(&self, file: fs::File) -> Arc<dyn File> {
        Arc::new(FsFile {
            file,
            cold_reads: AtomicU32::new(0),
            failed_reads: self.failed_reads.clone(),
        })
    }
}

impl Disk for FsDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.folder.join(name);
        let is_new = !path.try_exists()?;
        let file = fs::File::options().read(true).append(true).create(true).open(&path)?;
        if is_new {
            sync_name(&path)?;
        }
        Ok(self.file(file))
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let file =
            fs::File::options().read(true).append(self.is_writable).open(self.folder.join(name));
        Ok(if_found(file)?.map(|file| self.file(file)))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        if_found(fs::read(self.folder.join(name)))
    }

    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        replace_file_with(&self.folder.join(name), |file| Ok(contents(identity(file)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.folder.join(to);
        fs::rename(self.folder.join(from), &path)?;
        sync_name(&path)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.folder.join(name);
        if_found(fs::remove_file(unfinished(&path)))?;
        if_found(fs::remove_file(&path))?;
        sync_name(&path)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if let Ok(name) = entry.file_name().into_string()
                && !name.ends_with(UNFINISHED)
                && !entry.file_type()?.is_dir()
            {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }

    fn free_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(&self.folder).ok().map(|it| it.f_bavail.saturating_mul(it.f_frsize))
    }

    fn failed_reads(&self) -> u64 {
        self.failed_reads.load(Relaxed)
    }
}

#[derive(Debug)]
struct FsFile {
    file: fs::File,
    /// How many more reads take it that the file is not in the system's cache.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    cold_reads: AtomicU32,
    failed_reads: Arc<AtomicU64>,
}

#[cfg(target_os = "linux")]
impl FsFile {
    /// Advice that is refused costs only time.
    fn advise(&self, bytes: std::ops::Range<u64>, advice: rustix::fs::Advice) {
        let len = bytes.end.saturating_sub(bytes.start).try_into().ok();
        let _ = rustix::fs::fadvise(&self.file, bytes.start, len, advice);
    }
}

impl File for FsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn identity(&self) -> io::Result<Identity> {
        identity(&self.file)
    }

    fn time_in_use(&self) -> io::Result<Option<Duration>> {
        let metadata = self.file.metadata()?;
        let (born, written) = (birth(&metadata), metadata.modified()?);
        Ok(born.map(|born| written.duration_since(born).unwrap_or_default()))
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).write_all(bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read = || self.file.read_exact_at(buffer, offset);
        read().or_else(|_| read()).inspect_err(|error| {
            if error.kind() != io::ErrorKind::UnexpectedEof {
                self.failed_reads.fetch_add(1, Relaxed);
            }
        })
    }

    #[cfg(target_os = "linux")]
    fn read_nearby(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        use rustix::fs::Advice;
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let (len, cold_reads) = (buffer.len(), &self.cold_reads);
        if cold_reads.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err() {
            let slices = &mut [io::IoSliceMut::new(buffer)];
            match preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) {
                Ok(cached) if cached == len => return Ok(()),
                Ok(_) | Err(Errno::AGAIN) => cold_reads.store(COLD_READS, Relaxed),
                Err(_) => return self.read_at(offset, buffer),
            }
            // The system's own guess can be megabytes.
            self.advise(WHOLE_FILE, Advice::Random);
        }
        self.ask_nearby(offset..offset + len as u64);
        self.read_at(offset, buffer)
    }

    #[cfg(target_os = "linux")]
    fn ask_nearby(&self, bytes: std::ops::Range<u64>) {
        let start = bytes.start / NEARBY_BYTES * NEARBY_BYTES;
        self.read_ahead(start..bytes.end.next_multiple_of(NEARBY_BYTES));
    }

    #[cfg(target_os = "linux")]
    fn read_ahead(&self, bytes: std::ops::Range<u64>) {
        self.advise(bytes, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn forget(&self, bytes: std::ops::Range<u64>) {
        self.advise(bytes, rustix::fs::Advice::DontNeed);
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().inspect_err(|_| forget_cached_pages(&self.file))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)?;
        self.file.sync_all().inspect_err(|_| forget_cached_pages(&self.file))
    }
}

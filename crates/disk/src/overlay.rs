//! A [`Disk`] that shows another one's files, and keeps every change to them in memory.
//!
//! Opening a log or a state tidies its files. Through this, one can be read where it must not or
//! cannot be changed: in a backup, or under a running node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Disk, File, Identity, MemDisk};

/// A view of a disk that never writes to it.
#[derive(Debug, Clone)]
pub struct Overlay {
    base: Arc<dyn Disk>,
    /// The files that have been changed, or with `None` removed.
    changed: Arc<Mutex<BTreeMap<String, Option<Arc<OverlayFile>>>>>,
}

/// The start of a file of the base, and then bytes of its own.
#[derive(Debug, Default)]
struct OverlayFile {
    base: Option<Arc<dyn File>>,
    edit: Mutex<Edit>,
}

#[derive(Debug, Default)]
struct Edit {
    kept_bytes: u64,
    added: Vec<u8>,
}

/// An open file. It enters the overlay at its first change, so that reading holds no file open.
#[derive(Debug)]
struct Handle {
    overlay: Overlay,
    name: String,
    file: Arc<OverlayFile>,
}

impl OverlayFile {
    fn over(base: Arc<dyn File>) -> io::Result<Arc<Self>> {
        let edit = Mutex::new(Edit { kept_bytes: base.size()?, added: Vec::new() });
        Ok(Arc::new(Self { base: Some(base), edit }))
    }
}

impl Overlay {
    /// A view of `base` with no change yet.
    pub fn new(base: Arc<dyn Disk>) -> Self {
        Self { base, changed: Arc::default() }
    }

    pub(crate) fn of_files(
        files: impl Iterator<Item = (String, Arc<dyn File>)>,
    ) -> io::Result<Self> {
        let overlay = Self::new(Arc::new(MemDisk::new()));
        for (name, file) in files {
            overlay.set(&name, Some(OverlayFile::over(file)?));
        }
        Ok(overlay)
    }

    fn file(&self, name: &str) -> io::Result<Option<Arc<OverlayFile>>> {
        if let Some(changed) = self.changed.lock().get(name) {
            return Ok(changed.clone());
        }
        self.base.find(name)?.map(OverlayFile::over).transpose()
    }

    fn set(&self, name: &str, file: Option<Arc<OverlayFile>>) {
        self.changed.lock().insert(name.into(), file);
    }
}

impl Disk for Overlay {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.file(name)?.is_none() {
            self.set(name, Some(Arc::default()));
        }
        self.find(name)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let handle =
            |file| Arc::new(Handle { overlay: self.clone(), name: name.into(), file }) as _;
        Ok(self.file(name)?.map(handle))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.find(name)? else { return Ok(None) };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes).map(|()| Some(bytes))
    }

    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        let edit = Mutex::new(Edit { kept_bytes: 0, added: contents(NO_IDENTITY) });
        self.set(name, Some(Arc::new(OverlayFile { base: None, edit })));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.file(from)?.ok_or(io::ErrorKind::NotFound)?;
        self.set(from, None);
        self.set(to, Some(file));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.set(name, None);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.base.list()?);
        for (name, file) in self.changed.lock().iter() {
            _ = if file.is_some() { names.insert(name.clone()) } else { names.remove(name) };
        }
        Ok(names.into_iter().collect())
    }

    fn failed_reads(&self) -> u64 {
        self.base.failed_reads()
    }
}

const NO_IDENTITY: Identity = Identity { inode: 0, born_ns: 0 };

impl Handle {
    fn change(&self, change: impl FnOnce(&mut Edit)) -> io::Result<()> {
        self.overlay.changed.lock().entry(self.name.clone()).or_insert(Some(self.file.clone()));
        change(&mut self.file.edit.lock());
        Ok(())
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        let edit = self.file.edit.lock();
        Ok(edit.kept_bytes + edit.added.len() as u64)
    }

    fn identity(&self) -> io::Result<Identity> {
        self.file.base.as_ref().map_or(Ok(NO_IDENTITY), |base| base.identity())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.change(|edit| edit.added.extend_from_slice(bytes))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let edit = self.file.edit.lock();
        let in_base = edit.kept_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (old, new) = buffer.split_at_mut(in_base as usize);
        let from = offset.saturating_sub(edit.kept_bytes) as usize;
        let added = edit.added.get(from..).and_then(|rest| rest.get(..new.len()));
        new.copy_from_slice(added.ok_or(io::ErrorKind::UnexpectedEof)?);
        drop(edit);
        match &self.file.base {
            Some(base) if !old.is_empty() => base.read_at(offset, old),
            _ => Ok(()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change(|edit| {
            edit.kept_bytes = edit.kept_bytes.min(size);
            edit.added.truncate((size - edit.kept_bytes) as usize);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlay_shows_every_change_and_passes_none_on() {
        let base = MemDisk::new();
        ["a", "b", "c"].iter().for_each(|name| base.replace(name, b"old bytes").unwrap());
        let (writes, overlay) = (base.writes(), Overlay::new(Arc::new(base.clone())));
        let file = overlay.open("a").unwrap();
        file.truncate(4).unwrap();
        file.append(b"and new").unwrap();
        overlay.rename("b", "d").unwrap();
        overlay.remove("c").unwrap();
        overlay.open("e").unwrap().append(b"e").unwrap();

        assert_eq!(overlay.list().unwrap(), ["a", "d", "e"]);
        let read = |name| String::from_utf8(overlay.read(name).unwrap().unwrap()).unwrap();
        assert_eq!(["a", "d", "e"].map(read), ["old and new", "old bytes", "e"]);
        assert!(file.read_at(8, &mut [0; 4]).is_err());
        assert_eq!(base.writes(), writes);
    }
}

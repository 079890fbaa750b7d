//! A disk within a disk, for files that are of no use after a restart.

use std::io;
use std::sync::Arc;

use marrowgate_disk::{Disk, File, Identity};

use super::files::PARTIAL;

/// Its files have the names of partial ones, so a start deletes them and a backup leaves them out.
#[derive(Debug)]
pub(super) struct Scratch {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) prefix: &'static str,
}

impl Scratch {
    pub(super) fn clear(&self) -> io::Result<()> {
        self.list()?.iter().try_for_each(|name| self.remove(name))
    }

    fn outer(&self, name: &str) -> String {
        [self.prefix, name, PARTIAL].concat()
    }
}

impl Disk for Scratch {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.outer(name))
    }

    fn find(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.disk.find(&self.outer(name))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(&self.outer(name))
    }

    fn replace_with(&self, name: &str, contents: &dyn Fn(Identity) -> Vec<u8>) -> io::Result<()> {
        self.disk.replace_with(&self.outer(name), contents)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.outer(from), &self.outer(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&self.outer(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let inner = |it: &String| Some(it.strip_prefix(self.prefix)?.strip_suffix(PARTIAL)?.into());
        let mut names: Vec<_> = self.disk.list()?.iter().filter_map(inner).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn failed_reads(&self) -> u64 {
        self.disk.failed_reads()
    }
}

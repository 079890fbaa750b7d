//! The objects of a continuous backup.
//!
//! | Object | Holds |
//! | --- | --- |
//! | `blocks/N/FIRST_LAST_TAG` | a parcel with those blocks |
//! | `state/FILE_OFFSET_TAG` | a part of one of the state's files |
//! | `lists/blocks_TAG` | a manifest of older parcels, and of the list before it |
//! | `lists/state_TAG` | a manifest of a state's parts |
//! | `manifest.json` | the manifest of `genesis.json`, the latest list of each kind, and the later parcels |
//!
//! Only `manifest.json` is ever replaced, and the lists keep it small. It is put after all that it
//! leads to, so a crash at any point leaves a sound backup. No tag is used twice, so an object that
//! has dropped out of the backup never returns to it, and can be deleted at leisure.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use marrowgate_store::{FileHash, Manifest};

use crate::backup::Result;
use crate::backup::objects::Objects;

pub(super) const FOLDERS: [&str; 3] = ["blocks", "state", "lists"];
pub(super) const BLOCK_LIST: &str = "lists/blocks";
pub(super) const STATE_LIST: &str = "lists/state";
const BLOCKS_IN_A_FOLDER: u64 = 50_000;

/// Makes the names of one sender's objects.
pub(super) struct Names {
    sender: String,
    count: AtomicU64,
}

impl Names {
    pub(super) fn new() -> Self {
        let random = getrandom::u64().expect("the system gives random bytes");
        Self { sender: format!("_{random:016x}."), count: 0.into() }
    }

    pub(super) fn tagged(&self, stem: &str) -> String {
        format!("{stem}{}{}", self.sender, self.count.fetch_add(1, Relaxed))
    }

    pub(super) fn is_own(&self, name: &str) -> bool {
        name.contains(&self.sender)
    }
}

/// A name without its tag.
pub(super) fn stem(name: &str) -> &str {
    name.rsplit_once('_').map_or(name, |(stem, _)| stem)
}

pub(super) fn parcel_stem(heights: &RangeInclusive<u64>) -> String {
    let (first, last) = (heights.start(), heights.end());
    format!("blocks/{:06}/{first:012}_{last:012}", first / BLOCKS_IN_A_FOLDER)
}

/// The heights in the parcel of this name.
pub(super) fn heights(name: &str) -> Option<RangeInclusive<u64>> {
    let (first, last) = stem(name).strip_prefix("blocks/")?.split_once('/')?.1.split_once('_')?;
    let height = |digits: &str| digits.parse().ok().filter(|_| digits.len() == 12);
    Some(height(first)?..=height(last)?)
}

pub(super) fn part_stem(file: &str, offset: u64) -> String {
    format!("state/{file}_{offset:012}")
}

/// The file and the offset of the state's part of this name.
pub(super) fn part(name: &str) -> Option<(&str, u64)> {
    let (file, offset) = stem(name).strip_prefix("state/")?.split_once('_')?;
    Some((file, offset.parse().ok()?)).filter(|_| is_of_state(file))
}

/// Whether a node's file of this name belongs to its saved states.
pub(super) fn is_of_state(file: &str) -> bool {
    file == "checkpoints" || file.starts_with("state-") && !file.contains('/')
}

fn is_list(name: &str) -> bool {
    [BLOCK_LIST, STATE_LIST].contains(&stem(name))
}

/// Whether some sender has made this name.
pub(super) fn is_tagged(name: &str) -> bool {
    is_list(name) || heights(name).is_some() || part(name).is_some()
}

/// All that some files lead to.
#[derive(Default)]
pub(super) struct Catalog {
    /// The files, the lists among them, and what those list.
    pub(super) files: Vec<FileHash>,
    /// The lists that are missing or changed.
    pub(super) damaged: Vec<String>,
}

impl Catalog {
    pub(super) fn read(objects: &Objects, mut unread: Vec<FileHash>) -> Result<Self> {
        let mut catalog = Self::default();
        while let Some(file) = unread.pop() {
            if is_list(&file.name) {
                match objects.get_sound(&file)?.and_then(|it| Manifest::from_json(&it).ok()) {
                    Some(list) => unread.extend(list.files),
                    None => catalog.damaged.push(file.name.clone()),
                }
            }
            catalog.files.push(file);
        }
        catalog.files.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(catalog)
    }
}

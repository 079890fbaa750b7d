//! The objects of a continuous backup.
//!
//! | Object | Holds |
//! | --- | --- |
//! | `blocks/N/FIRST_LAST_TAG` | a parcel with those blocks |
//! | `state/FILE_OFFSET_TAG` | a part of one of the state's files |
//! | `state/accounts.GAP.PART.FILE_OFFSET_TAG` | the same for the index by account, which is sent once after a gap that ends at that height |
//! | `lists/blocks_TAG` | a manifest of older parcels, and of the list before it |
//! | `lists/state_TAG` | a manifest of a state's parts |
//! | `manifests/NUMBER_TAG` | a manifest of `genesis.json`, the latest list of each kind, and the later parcels |
//! | `writer/KEY` | nothing. It says which node the place belongs to |
//!
//! The backup is what the last sound manifest leads to. That is put after all of it, so
//! a crash at any point leaves a sound backup. No name is used twice. So a request that timed out and
//! arrives late overwrites nothing, and an object that has left the backup can be deleted at leisure.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use marrowgate_archive::backup::Item;
use marrowgate_store::{BadManifest, Contents, FileHash, Manifest};
use marrowgate_types::{BlockRef, Certificate, Genesis, Height};

use crate::backup::objects::{Listing, Objects};
use crate::backup::snapshot::{INDEX, INDEX_PARTS};
use crate::backup::{BackupError, Result};

pub(super) const FOLDERS: [&str; 4] = ["blocks", "state", "lists", MANIFESTS];
pub(in crate::backup) const MANIFESTS: &str = "manifests";
pub(super) const WRITER: &str = "writer";
pub(super) const BLOCK_LIST: &str = "lists/blocks";
pub(super) const STATE_LIST: &str = "lists/state";
const BLOCKS_IN_A_FOLDER: u64 = 50_000;
/// How many manifests a reader follows beyond the listed ones. Their writer may be as fast as it is.
pub(super) const MOST_UNLISTED: u64 = 32;
/// How often the manifests are listed, if each listing names only deleted ones.
const LISTINGS: usize = 5;
/// How many manifests before a damaged one are tried.
const MOST_EARLIER: usize = 32;

/// Makes the names of one sender's objects.
pub(super) struct Names {
    sender: String,
    count: AtomicU64,
}

impl Names {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let random = getrandom::u64().expect("the system gives random bytes");
        Self { sender: format!("{}{random:016x}.", chain_mark(genesis)), count: 0.into() }
    }

    pub(super) fn tagged(&self, stem: &str) -> String {
        format!("{stem}{}{}", self.sender, self.count.fetch_add(1, Relaxed))
    }

    /// A sender's manifests differ only in their numbers, so that each gives the name of the next.
    pub(super) fn manifest(&self, number: u64) -> String {
        format!("{}{}0", manifest_stem(number), self.sender)
    }

    /// The highest number that a reader can find by those of this sender's manifests that are `listed`.
    pub(super) fn findable(&self, listed: &Listing) -> u64 {
        let own = listed.keys().filter(|it| self.is_own(it)).filter_map(|it| number(it));
        own.max().map_or(0, |it| it + MOST_UNLISTED)
    }

    pub(super) fn is_own(&self, name: &str) -> bool {
        name.contains(&self.sender)
    }
}

/// What the tags of a chain's objects begin with. Those that release 0.4.0 made lack it.
pub(super) fn chain_mark(genesis: &Genesis) -> String {
    format!("_{:016x}", u64::from_be_bytes(genesis.hash().0.as_chunks().0[0]))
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
pub(in crate::backup) fn heights(name: &str) -> Option<RangeInclusive<u64>> {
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

/// What stands for a file of the index by account in the stem of a part. `folder` is such as `accounts/lines`.
pub(super) fn index_file(gap: u64, folder: &str, file: &str) -> String {
    format!("{}.{file}", folder.replacen('/', &format!(".{gap}."), 1))
}

/// A part of the index by account.
pub(super) struct IndexPart {
    /// The last height of the gaps that the index had passed.
    pub(super) gap: u64,
    /// Its file, within `data`.
    pub(super) path: PathBuf,
    pub(super) offset: u64,
}

pub(super) fn index_part(name: &str) -> Option<IndexPart> {
    let (file, offset) = stem(name).strip_prefix("state/accounts.")?.rsplit_once('_')?;
    let (gap, file) = file.split_once('.')?;
    let (folder, file) = file.split_once('.')?;
    let folder = format!("{INDEX}/{folder}");
    let is_plain = !file.is_empty() && !file.starts_with('.') && !file.contains('/');
    (is_plain && INDEX_PARTS.contains(&&*folder)).then_some(IndexPart {
        gap: gap.parse().ok()?,
        path: Path::new(&folder).join(file),
        offset: offset.parse().ok()?,
    })
}

/// Whether a node's file of this name belongs to its saved states.
pub(super) fn is_of_state(file: &str) -> bool {
    file == "checkpoints" || file.starts_with("state-") && !file.contains('/')
}

pub(super) fn is_list(name: &str) -> bool {
    [BLOCK_LIST, STATE_LIST].contains(&stem(name))
}

/// Whether some sender has made this name.
pub(super) fn is_tagged(name: &str) -> bool {
    is_content(name) || number(name).is_some()
}

/// Whether this is the name of a parcel, a state's part or a list.
pub(in crate::backup) fn is_content(name: &str) -> bool {
    is_list(name) || heights(name).is_some() || holds_state(name)
}

pub(super) fn manifest_stem(number: u64) -> String {
    format!("{MANIFESTS}/{number:012}")
}

/// The number of the manifest of this name.
pub(in crate::backup) fn number(name: &str) -> Option<u64> {
    let digits = stem(name).strip_prefix(MANIFESTS)?.strip_prefix('/')?;
    digits.parse().ok().filter(|_| digits.len() == 12)
}

/// Where the manifests of a place end.
pub(in crate::backup) struct Latest {
    /// The name of the last one.
    pub(super) name: String,
    /// Whether that is damaged, so that `manifest` is an earlier one.
    pub(in crate::backup) is_damaged: bool,
    /// The last sound one.
    pub(in crate::backup) manifest: Manifest,
}

/// Finds the latest manifest. A listing may be late, so it also asks for those that would follow.
pub(in crate::backup) fn latest(objects: &Objects) -> Result<Option<Latest>> {
    let bad = |why| BackupError::Manifest(objects.place.clone(), why);
    let if_sound = |json: Option<Vec<u8>>| match json.map(|it| Manifest::from_json(&it)) {
        Some(Err(BadManifest::Damaged)) => Ok(None),
        read => read.transpose().map_err(bad),
    };
    let (mut names, mut json) = (Vec::new(), None);
    for _ in 0..LISTINGS {
        let listed = objects.all_in(MANIFESTS)?.into_keys();
        names = listed.filter(|it| number(it).is_some()).collect();
        let Some((first, name)) = names.last().and_then(|it| Some((number(it)?, it))) else {
            return Ok(None);
        };
        let tag = name[stem(name).len()..].to_owned();
        json = objects.get_readable(name)?;
        for later in (first + 1..=first + MOST_UNLISTED).map(|it| manifest_stem(it) + &tag) {
            let Some(found) = objects.get(&later)? else { break };
            names.push(later);
            json = Some(found);
        }
        if json.is_some() {
            break;
        }
    }
    let name = names.pop().expect("a manifest was listed");
    if let Some(manifest) = if_sound(json)? {
        return Ok(Some(Latest { name, is_damaged: false, manifest }));
    }
    for earlier in names.iter().rev().take(MOST_EARLIER) {
        if let Some(manifest) = if_sound(objects.get_readable(earlier)?)? {
            return Ok(Some(Latest { name, is_damaged: true, manifest }));
        }
    }
    Err(bad(BadManifest::Damaged))
}

/// What the parcels of a place hold after a manifest's last final block.
#[derive(Default)]
pub(super) struct Beyond {
    /// The last block that has a certificate.
    pub(super) certified: Option<BlockRef>,
    /// That certificate.
    pub(super) proof: Option<Arc<Certificate>>,
    /// The last height of a parcel that cannot be read, or else 0.
    pub(super) unread: Height,
}

impl Beyond {
    pub(super) fn read(objects: &Objects, manifest: &Manifest) -> Result<Self> {
        let mut reached = manifest.contents.as_ref().map_or(0, |it| it.final_height.0);
        // A later parcel may have been joined with those that the manifest itself names.
        let first = manifest.files.iter().filter_map(|it| Some(*heights(&it.name)?.start())).min();
        let from = first.map(|it| parcel_stem(&(it..=it)));
        let mut beyond = Self::default();
        for name in objects.all_after("blocks", from.as_deref())?.keys().rev() {
            let Some(last) = heights(name).map(|it| *it.end()).filter(|&it| it > reached) else {
                continue;
            };
            let Some(parcel) = objects.get_readable(name)? else {
                beyond.unread = beyond.unread.max(Height(last));
                continue;
            };
            for item in Item::all_in(&parcel) {
                if let Item::Block { hash, certificate: Some(proof), .. } = item
                    && proof.block.hash == hash
                    && (reached + 1..=last).contains(&proof.block.height.0)
                {
                    (reached, beyond.certified) = (proof.block.height.0, Some(proof.block));
                    beyond.proof = Some(proof);
                }
            }
        }
        Ok(beyond)
    }
}

/// Whether an object of this name belongs to a state.
pub(super) fn holds_state(name: &str) -> bool {
    stem(name) == STATE_LIST || part(name).is_some() || index_part(name).is_some()
}

/// The end of the last hole, unless the state is from after that. No state leads across a hole.
pub(in crate::backup) fn gap_after_state(contents: &Contents) -> Option<u64> {
    contents.holes.last().filter(|&it| it > contents.checkpoint_height.0)
}

/// The last block of a backup with these `contents`, if it can restore that, and otherwise 0.
pub(in crate::backup) fn restorable(contents: &Contents) -> Height {
    gap_after_state(contents).map_or(contents.final_height, |_| Height::ZERO)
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
        // A state's list is soon replaced, and the chain of the others may be long.
        unread.sort_by_key(|it| holds_state(&it.name));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_the_index_names_its_file_and_no_other() {
        let name = |folder, file| part_stem(&index_file(128, folder, file), 4096) + "_tag.1";
        let own = name("accounts/state", "state-000001.pack");
        let IndexPart { gap, path, offset } = index_part(&own).unwrap();
        assert_eq!((gap, path, offset), (128, "accounts/state/state-000001.pack".into(), 4096));
        assert!(part(&own).is_none() && holds_state(&own) && is_tagged(&own));
        for (folder, file) in
            [("accounts/aside", "a"), ("accounts/lines", ".."), ("accounts/lines", "a/b")]
        {
            assert!(index_part(&name(folder, file)).is_none(), "{folder} {file}");
        }
    }
}

//! The memory pages that the earlier steps of a call wrote.
//!
//! They are blobs in a tree of *rows*, each of which links to a run of pages. A step that writes
//! all over its memory then changes only a few chunks beside the pages. A page of which little has
//! changed stays as it is, and gets a [`Patch`].
//!
//! A call that started under rules 1 keeps their layout: a row for each page, and no patches.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use marrowgate_state::{Skimmed, Skimmer, Store, Tree, Value};
use marrowgate_types::encode;
use marrowgate_vm::{PAGE_BYTES, Page, Pages};

use super::patch::Patch;
use crate::world::table::decode;
use crate::{Fault, Result};

const ROW_PAGES: u32 = 128;

// The links of the frozen machine's entry. The first is the machine itself.
const ROWS: usize = 1;
const PATCHES: usize = 2;

const BAD_PAGE: Fault = Fault::Corrupt("frozen page");

/// What one freeze may spend on patches. Without bounds, a large memory could have megabytes of them
/// to store at every step, or have them all spent in one.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    /// Once the patches take this much, a changed page is saved whole.
    patch_bytes: usize,
    /// The other spent patches wait for a later step.
    spent_patches: usize,
}

impl Bounds {
    pub(super) const NONE: Self = Self { patch_bytes: usize::MAX, spent_patches: usize::MAX };
    pub(super) const FOURTH: Self = Self { patch_bytes: 32 * 1024, spent_patches: 8 };
}

pub(super) struct SavedPages {
    rows: Tree,
    /// By page. There are none under rules 1.
    patches: Option<BTreeMap<u32, Patch>>,
    read: RefCell<Read>,
    /// The pages of a call that is only tried, and so saves none.
    pub(super) aside: BTreeMap<u32, Box<Page>>,
}

/// What this step has read so far.
struct Read {
    skimmer: Skimmer,
    rows: BTreeMap<u32, Value>,
    /// Without their patches.
    pages: BTreeMap<u32, Skimmed>,
}

fn as_page(bytes: &Skimmed) -> Result<&Page> {
    bytes[..].try_into().map_err(|_| BAD_PAGE)
}

impl Pages for SavedPages {
    fn load(&self, index: u32, out: &mut Page) -> std::result::Result<bool, marrowgate_vm::Fault> {
        let Some(saved) = self.unpatched(index)? else { return self.aside.load(index, out) };
        *out = *as_page(&saved)?;
        self.patches.iter().flat_map(|all| all.get(&index)).for_each(|patch| patch.apply(out));
        Ok(true)
    }
}

impl SavedPages {
    pub(super) fn new(store: &Store, has_patches: bool) -> Self {
        Self::of(store.tree(), has_patches.then(BTreeMap::new))
    }

    fn of(rows: Tree, patches: Option<BTreeMap<u32, Patch>>) -> Self {
        let skimmer = rows.store().skimmer();
        let read = Read { skimmer, rows: BTreeMap::new(), pages: BTreeMap::new() };
        Self { rows, patches, read: RefCell::new(read), aside: BTreeMap::new() }
    }

    /// Hashes the pages that have been loaded. Until then nothing may be made of what ran on them.
    pub(super) fn check(&mut self) -> Result<()> {
        Ok(self.read.get_mut().skimmer.check()?)
    }

    pub(super) fn thaw(machine: &Value) -> Result<Self> {
        let patches = machine.read_blob(PATCHES)?.map(|bytes| decode(&bytes)).transpose()?;
        Ok(Self::of(machine.tree(ROWS)?, patches))
    }

    /// How many pages a frozen machine has.
    pub(super) fn count(machine: &Value) -> Result<u64> {
        let rows = machine.tree(ROWS)?;
        if machine.link_count() <= PATCHES {
            return Ok(rows.len()?);
        }
        rows.iter().map(|row| Ok(row?.1.filled_links() as u64)).sum()
    }

    pub(super) fn store(&self) -> &Store {
        self.rows.store()
    }

    /// The row that holds a page, and the page's place in it.
    fn place(&self, index: u32) -> (u32, usize) {
        let width = if self.patches.is_some() { ROW_PAGES } else { 1 };
        (index / width, (index % width) as usize)
    }

    fn row<'a>(&self, rows: &'a mut BTreeMap<u32, Value>, number: u32) -> Result<&'a mut Value> {
        Ok(match rows.entry(number) {
            Entry::Occupied(row) => row.into_mut(),
            Entry::Vacant(row) => {
                row.insert(self.rows.get(&number.to_be_bytes())?.unwrap_or_default())
            }
        })
    }

    fn unpatched(&self, index: u32) -> Result<Option<Skimmed>> {
        if self.rows.is_empty() {
            return Ok(None);
        }
        let (Read { skimmer, rows, pages }, (row, at)) =
            (&mut *self.read.borrow_mut(), self.place(index));
        if let Entry::Vacant(page) = pages.entry(index)
            && let Some(bytes) = skimmer.read(self.row(rows, row)?, at)?
        {
            page.insert(bytes);
        }
        Ok(pages.get(&index).cloned())
    }

    /// Saves the `dirty` pages, which ascend, and links all to the frozen `machine`.
    pub(super) fn freeze<'a>(
        mut self,
        dirty: impl Iterator<Item = (u32, &'a Page)>,
        machine: Value,
        bounds: Bounds,
    ) -> Result<Value> {
        let taken = self.patches.iter().flatten().map(|(_, patch)| patch.stored_bytes()).sum();
        let (mut whole, mut room) = (Vec::new(), bounds.patch_bytes.saturating_sub(taken));
        for (index, page) in dirty {
            if !self.patch(index, page, &mut room)? {
                whole.push((index, page));
            }
        }
        let spent = self.take_spent(bounds.spent_patches);
        self.check()?;
        let spent = spent?;
        whole.extend(spent.iter().map(|(index, page)| (*index, page)));
        whole.sort_by_key(|&(index, _)| index);

        let (mut rows, mut changes) = (std::mem::take(&mut self.read.get_mut().rows), Vec::new());
        for pages in whole.chunk_by(|a, b| self.place(a.0).0 == self.place(b.0).0) {
            let (number, _) = self.place(pages[0].0);
            let blobs = pages.iter().map(|&(index, page)| (self.place(index).1, &page[..]));
            let row = self.row(&mut rows, number)?.with_blobs_at(self.store(), blobs)?;
            changes.push((number.to_be_bytes(), Some(row)));
        }
        self.rows.update(changes)?;
        let patches = self.patches.as_ref().map(|all| self.store().blob(&encode(all)));
        Ok(patches.transpose()?.iter().fold(machine.with_tree(&self.rows), Value::with_blob))
    }

    /// Brings a page's patch up to date, or drops it and says that the page must be saved whole.
    fn patch(&mut self, index: u32, page: &Page, room: &mut usize) -> Result<bool> {
        let (saved, Some(patches)) = (self.unpatched(index)?, &mut self.patches) else {
            return Ok(false);
        };
        let old = patches.remove(&index).inspect(|old| *room += old.stored_bytes());
        let old = old.unwrap_or_default();
        let saved = saved.as_ref().map(as_page).transpose()?;
        let Some(new) = saved.and_then(|saved| old.renewed(saved, page)) else { return Ok(false) };
        if !new.is_empty() {
            let Some(left) = room.checked_sub(new.stored_bytes()) else { return Ok(false) };
            *room = left;
            patches.insert(index, new);
        }
        Ok(true)
    }

    /// Drops up to `most` patches that are no longer worth keeping, and gives their pages.
    fn take_spent(&mut self, most: usize) -> Result<Vec<(u32, [u8; PAGE_BYTES])>> {
        let Some(patches) = &mut self.patches else { return Ok(Vec::new()) };
        patches.values_mut().for_each(Patch::carry);
        let spent = Vec::from_iter(patches.extract_if(.., |_, it| it.is_spent()).take(most));
        let patched = |(index, patch): (u32, Patch)| {
            let mut page = *as_page(&self.unpatched(index)?.ok_or(BAD_PAGE)?)?;
            patch.apply(&mut page);
            Ok((index, page))
        };
        spent.into_iter().map(patched).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Runs a step that fills `len` bytes from `at` in each of some pages.
    fn step(
        saved: SavedPages,
        bounds: Bounds,
        writes: &[(u32, usize, usize, u8)],
    ) -> (Value, BTreeMap<u32, Page>) {
        let mut dirty = BTreeMap::new();
        for &(index, at, len, byte) in writes {
            let page = dirty.entry(index).or_insert_with(|| read(&saved, index).unwrap_or([0; _]));
            page[at..PAGE_BYTES.min(at + len)].fill(byte);
        }
        let machine = Value::default().with_blob(&saved.store().blob(b"machine").unwrap());
        let pages = dirty.iter().map(|(&index, page)| (index, page));
        (saved.freeze(pages, machine, bounds).unwrap(), dirty)
    }

    fn read(saved: &SavedPages, index: u32) -> Option<Page> {
        let mut page = [0; PAGE_BYTES];
        saved.load(index, &mut page).unwrap().then_some(page)
    }

    proptest! {
        #[test]
        fn every_page_reads_as_it_was_last_written(
            has_patches: bool,
            (patch_bytes, spent_patches) in (0..2_000usize, 0..4usize),
            steps in vec(vec((0..14u32, 0..PAGE_BYTES, 1..300usize, 0..3u8), 0..5), 1..60),
        ) {
            let mut saved = SavedPages::new(&Store::in_memory(), has_patches);
            let mut model = BTreeMap::new();
            for mut writes in steps {
                writes.iter_mut().for_each(|write| write.0 *= 39);
                let (machine, dirty) = step(saved, Bounds { patch_bytes, spent_patches }, &writes);
                model.extend(dirty);
                prop_assert_eq!(SavedPages::count(&machine).unwrap(), model.len() as u64);
                saved = SavedPages::thaw(&machine).unwrap();
                let reader = SavedPages::thaw(&machine).unwrap();
                for index in (0..14).map(|index| index * 39).chain([1, 127, 128, 511]) {
                    prop_assert!(read(&reader, index).as_ref() == model.get(&index));
                }
            }
        }
    }

    #[test]
    fn a_few_changed_words_spare_their_page_until_keeping_them_has_cost_as_much() {
        let new = SavedPages::new(&Store::in_memory(), true);
        let (first, _) = step(new, Bounds::FOURTH, &[(7, 0, PAGE_BYTES, 1)]);
        let (mut machine, written) =
            step(SavedPages::thaw(&first).unwrap(), Bounds::FOURTH, &[(7, 16, 24, 2)]);
        let rows = |machine: &Value| machine.tree(ROWS).unwrap().root();
        let mut steps = 0;
        while rows(&machine) == rows(&first) {
            (machine, steps) =
                (step(SavedPages::thaw(&machine).unwrap(), Bounds::FOURTH, &[]).0, steps + 1);
        }
        let saved = SavedPages::thaw(&machine).unwrap();
        assert_eq!((steps, saved.patches.as_ref().unwrap().len()), (PAGE_BYTES / 40, 0));
        assert!(read(&saved, 7) == Some(written[&7]));
    }
}

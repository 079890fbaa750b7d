//! Linear memory, as 4 KiB pages that are brought in when first touched.
//!
//! A page comes from an earlier step if one saved it, and otherwise from the module's initial
//! image. Every write goes through this module and marks its page dirty. An access that is out of
//! bounds changes nothing.
//!
//! A step has an *allowance* of pages that it may bring in. Once that is used up, an operation that
//! could need another page is not begun, like one that does not fit the fuel.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::error::Fault;
use crate::image::Image;
use crate::limits::WASM_PAGE_BYTES;
use crate::numeric::{Load, Width};

/// The unit in which memory is saved and loaded.
pub const PAGE_BYTES: usize = 4096;
/// One page of memory.
pub type Page = [u8; PAGE_BYTES];

const PAGES_PER_WASM_PAGE: usize = WASM_PAGE_BYTES / PAGE_BYTES;

/// The pages that earlier steps of a call wrote.
pub trait Pages {
    /// Fills `out` and returns true, or leaves it alone and returns false if no step wrote the page.
    fn load(&self, index: u32, out: &mut Page) -> Result<bool, Fault>;
}

/// The saved pages of a call that has never been frozen.
#[derive(Clone, Copy, Debug)]
pub struct NoPages;

impl Pages for NoPages {
    fn load(&self, _: u32, _: &mut Page) -> Result<bool, Fault> {
        Ok(false)
    }
}

impl Pages for BTreeMap<u32, Box<Page>> {
    fn load(&self, index: u32, out: &mut Page) -> Result<bool, Fault> {
        Ok(self.get(&index).map(|page| out.copy_from_slice(&page[..])).is_some())
    }
}

/// Where a page that is not resident comes from.
pub(crate) struct Source<'a> {
    pub(crate) saved: &'a dyn Pages,
    pub(crate) image: &'a Image,
}

impl Source<'_> {
    #[cold]
    fn fetch(&self, index: usize) -> Result<Box<Page>, AccessError> {
        let mut page = Box::new([0; PAGE_BYTES]);
        if !self.saved.load(index as u32, &mut page).map_err(AccessError::Fault)? {
            self.image.copy_onto(index, &mut page);
        }
        Ok(page)
    }
}

#[derive(Debug)]
pub(crate) enum AccessError {
    OutOfBounds,
    /// The step has used up its allowance of pages.
    OutOfPages,
    Fault(Fault),
}

#[derive(Clone, Default)]
struct Slot {
    page: Option<Box<Page>>,
    dirty: bool,
}

#[derive(Clone)]
pub(crate) struct Memory {
    slots: Vec<Slot>,
    /// The pages that have been brought in.
    pub(crate) resident: u64,
    pub(crate) allowance: u64,
}

impl Memory {
    pub(crate) fn new(wasm_pages: u32) -> Self {
        let mut memory = Self { slots: Vec::new(), resident: 0, allowance: u64::MAX };
        memory.grow(wasm_pages);
        memory
    }

    /// Fails if the allowance is used up.
    #[inline]
    pub(crate) fn check_allowance(&self) -> Result<(), AccessError> {
        if self.resident < self.allowance { Ok(()) } else { Err(AccessError::OutOfPages) }
    }

    /// Lets go of every page, and gives those that were written.
    pub(crate) fn unload(&mut self) -> impl Iterator<Item = (u32, Box<Page>)> {
        self.resident = 0;
        let slots = (0..).zip(&mut self.slots).map(|(index, slot)| (index, std::mem::take(slot)));
        slots.filter_map(|(index, Slot { page, dirty })| Some((index, page.filter(|_| dirty)?)))
    }

    pub(crate) fn wasm_pages(&self) -> u32 {
        (self.slots.len() / PAGES_PER_WASM_PAGE) as u32
    }

    pub(crate) fn grow(&mut self, wasm_pages: u32) {
        let len = self.slots.len() + wasm_pages as usize * PAGES_PER_WASM_PAGE;
        self.slots.resize_with(len, Slot::default);
    }

    pub(crate) fn dirty_pages(&self) -> impl Iterator<Item = (u32, &Page)> {
        let dirty = (0..).zip(&self.slots).filter(|(_, slot)| slot.dirty);
        dirty.filter_map(|(index, slot)| Some((index, slot.page.as_deref()?)))
    }

    #[inline]
    pub(crate) fn range(&self, address: u64, len: usize) -> Result<Range<usize>, AccessError> {
        match address.checked_add(len as u64) {
            Some(end) if end <= (self.slots.len() * PAGE_BYTES) as u64 => {
                Ok(address as usize..end as usize)
            }
            _ => Err(AccessError::OutOfBounds),
        }
    }

    /// The rest of the page that holds `address`, which must be in bounds.
    #[inline]
    fn touch(
        &mut self,
        source: &Source<'_>,
        address: usize,
        writing: bool,
    ) -> Result<&mut [u8], AccessError> {
        let slot = &mut self.slots[address / PAGE_BYTES];
        let page = match &mut slot.page {
            Some(page) => page,
            absent => {
                self.resident += 1;
                absent.insert(source.fetch(address / PAGE_BYTES)?)
            }
        };
        slot.dirty |= writing;
        Ok(&mut page[address % PAGE_BYTES..])
    }

    /// Visits a range page by page, giving each piece and its position in the range.
    #[inline]
    fn visit(
        &mut self,
        source: &Source<'_>,
        range: Range<usize>,
        writing: bool,
        mut visitor: impl FnMut(&mut [u8], Range<usize>),
    ) -> Result<(), AccessError> {
        let mut done = 0;
        while done < range.len() {
            let rest = self.touch(source, range.start + done, writing)?;
            let len = rest.len().min(range.len() - done);
            visitor(&mut rest[..len], done..done + len);
            done += len;
        }
        Ok(())
    }

    pub(crate) fn read(
        &mut self,
        source: &Source<'_>,
        address: u64,
        out: &mut [u8],
    ) -> Result<(), AccessError> {
        let range = self.range(address, out.len())?;
        self.visit(source, range, false, |piece, at| out[at].copy_from_slice(piece))
    }

    pub(crate) fn write(
        &mut self,
        source: &Source<'_>,
        address: u64,
        bytes: &[u8],
    ) -> Result<(), AccessError> {
        let range = self.range(address, bytes.len())?;
        self.visit(source, range, true, |piece, at| piece.copy_from_slice(&bytes[at]))
    }

    pub(crate) fn fill(
        &mut self,
        source: &Source<'_>,
        range: Range<usize>,
        byte: u8,
    ) -> Result<(), AccessError> {
        self.visit(source, range, true, |piece, _| piece.fill(byte))
    }

    /// Copies between two ranges that are in bounds and may overlap.
    pub(crate) fn copy(
        &mut self,
        source: &Source<'_>,
        mut to: Range<usize>,
        mut from: Range<usize>,
    ) -> Result<(), AccessError> {
        let forward = to.start <= from.start;
        while !to.is_empty() {
            if forward {
                let room = PAGE_BYTES - (to.start % PAGE_BYTES).max(from.start % PAGE_BYTES);
                let len = room.min(to.len());
                self.copy_piece(source, to.start, from.start, len)?;
                (to.start, from.start) = (to.start + len, from.start + len);
            } else {
                let room = 1 + ((to.end - 1) % PAGE_BYTES).min((from.end - 1) % PAGE_BYTES);
                let len = room.min(to.len());
                (to.end, from.end) = (to.end - len, from.end - len);
                self.copy_piece(source, to.end, from.end, len)?;
            }
        }
        Ok(())
    }

    /// Copies bytes that cross no page boundary at either end.
    #[inline]
    fn copy_piece(
        &mut self,
        source: &Source<'_>,
        to: usize,
        from: usize,
        len: usize,
    ) -> Result<(), AccessError> {
        self.touch(source, from, false)?;
        self.touch(source, to, true)?;
        let (to_page, from_page) = (to / PAGE_BYTES, from / PAGE_BYTES);
        let (to, from) = (to % PAGE_BYTES, from % PAGE_BYTES);
        if to_page == from_page {
            self.touch(source, to_page * PAGE_BYTES, true)?.copy_within(from..from + len, to);
        } else if let Ok([Slot { page: Some(target), .. }, Slot { page: Some(origin), .. }]) =
            self.slots.get_disjoint_mut([to_page, from_page])
        {
            target[to..to + len].copy_from_slice(&origin[from..from + len]);
        } else {
            unreachable!("both pages were touched");
        }
        Ok(())
    }

    /// The range of a load or a store. One that lies in resident pages needs no allowance.
    #[inline]
    fn accessible(&self, address: u64, width: Width) -> Result<Range<usize>, AccessError> {
        let range = self.range(address, width as usize)?;
        let is_resident = |at: usize| self.slots[at / PAGE_BYTES].page.is_some();
        if !is_resident(range.start) || !is_resident(range.end - 1) {
            self.check_allowance()?;
        }
        Ok(range)
    }

    /// Carries out a load instruction.
    #[inline]
    pub(crate) fn load(
        &mut self,
        source: &Source<'_>,
        load: Load,
        address: u64,
    ) -> Result<u64, AccessError> {
        let (first, last, shift, mask) = words(self.accessible(address, load.width())?);
        let low = u64::from_le_bytes(*self.word(source, first, false)?);
        let high = u64::from_le_bytes(*self.word(source, last, false)?);
        let both = u128::from(high) << 64 | u128::from(low);
        Ok(load.extend(((both & mask) >> shift) as u64))
    }

    /// Carries out a store instruction.
    #[inline]
    pub(crate) fn store(
        &mut self,
        source: &Source<'_>,
        width: Width,
        address: u64,
        value: u64,
    ) -> Result<(), AccessError> {
        let (first, last, shift, mask) = words(self.accessible(address, width)?);
        let bits = u128::from(value) << shift & mask;
        for (index, half) in [(first, 0), (last, 64)] {
            let word = self.word(source, index, true)?;
            let kept = u64::from_le_bytes(*word) & !(mask >> half) as u64;
            *word = (kept | (bits >> half) as u64).to_le_bytes();
        }
        Ok(())
    }

    #[inline(always)]
    fn word(
        &mut self,
        source: &Source<'_>,
        index: usize,
        writing: bool,
    ) -> Result<&mut [u8; 8], AccessError> {
        Ok(self
            .touch(source, index * 8, writing)?
            .first_chunk_mut()
            .expect("pages hold whole words"))
    }

    /// Carries out a load if it lies within one resident page.
    #[inline(always)]
    pub(crate) fn load_resident(&self, load: Load, address: u64) -> Option<u64> {
        let (index, start, len) = locate(address, load.width());
        let piece = self.slots.get(index)?.page.as_ref()?.get(start..start + len)?;
        let mut bytes = [0; 8];
        bytes[..len].copy_from_slice(piece);
        Some(load.extend(u64::from_le_bytes(bytes)))
    }

    /// Carries out a store if it lies within one resident page, and says whether it did.
    #[inline(always)]
    pub(crate) fn store_resident(&mut self, width: Width, address: u64, value: u64) -> bool {
        let (index, start, len) = locate(address, width);
        if let Some(Slot { page: Some(page), dirty }) = self.slots.get_mut(index)
            && let Some(piece) = page.get_mut(start..start + len)
        {
            piece.copy_from_slice(&value.to_le_bytes()[..len]);
            *dirty = true;
            return true;
        }
        false
    }
}

/// The aligned words that hold the first and the last of 1 to 8 bytes, each of which lies in one
/// page, and the shift and the mask of those bytes in the pair. The two may be the same word.
#[inline(always)]
fn words(range: Range<usize>) -> (usize, usize, usize, u128) {
    let shift = range.start % 8 * 8;
    let mask = u128::from(u64::MAX >> (64 - 8 * range.len())) << shift;
    (range.start / 8, (range.end - 1) / 8, shift, mask)
}

/// The page, the position in it and the length of an access. An address has at most 33 bits.
#[inline(always)]
fn locate(address: u64, width: Width) -> (usize, usize, usize) {
    let page_bytes = PAGE_BYTES as u64;
    ((address / page_bytes) as usize, (address % page_bytes) as usize, width as usize)
}

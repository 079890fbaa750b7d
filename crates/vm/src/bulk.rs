//! The instructions on tables, segments and ranges of memory.
//!
//! Each checks its ranges before it charges for their size. So one that traps, or a growth that is
//! refused, pays only the fixed price, and no price exceeds what the largest memory or table costs.
//!
//! With large memory, an instruction that could be dearer than a step goes in *parts*. Each part
//! rewrites the operands to those of the rest, and the instruction is then met again. The last part
//! pays the fixed price, so the parts together cost what the whole would.

use std::ops::Range;

use crate::code::Bulk;
use crate::error::Trap;
use crate::exact::Step;
use crate::host::Interrupt;
use crate::limits::MAX_TABLE_ELEMENTS;
use crate::machine::Instance;
use crate::module::Parts;
use crate::price;

/// What `memory.grow` and `table.grow` give when they refuse: -1 as an `i32`.
const REFUSED: u64 = u32::MAX as u64;

/// The bytes that one part fills or copies.
const PART_BYTES: u32 = 16 * 1024;
/// The operand of `memory.grow` counts the pages that earlier parts have added above this bit.
const GROWN_SHIFT: u32 = 32;

impl Step<'_> {
    /// Does a part of an instruction whose operands end at `end`, unless the rest is its last.
    /// One that must trap or be refused has no parts.
    pub(crate) fn part_of_bulk<S>(&mut self, bulk: Bulk, end: usize) -> Result<bool, Interrupt<S>> {
        let Self { parts, source, stack, meter, .. } = self;
        let Instance { memory, dropped, max_wasm_pages, .. } = self.instance;

        if !matches!(
            bulk,
            Bulk::MemoryGrow | Bulk::MemoryFill | Bulk::MemoryCopy | Bulk::MemoryInit { .. }
        ) {
            return Ok(false);
        }
        let ([len], fixed) = (operands(&stack[..end]), u64::from(price::BULK));
        if bulk == Bulk::MemoryGrow {
            let size = memory.wasm_pages();
            let is_large = (parts.ordinary_wasm_pages + 1..=*max_wasm_pages)
                .contains(&size.saturating_add(len));
            if len <= 1 || !is_large {
                return Ok(false);
            }
            meter.charge(growth_price(parts, size, 1) - fixed)?;
            memory.grow(1);
            stack[end - 1] = stack[end - 1].wrapping_add((1 << GROWN_SHIFT) - 1);
            return Ok(true);
        }
        if len <= PART_BYTES {
            return Ok(false);
        }
        let [to, from, _] = operands(&stack[..end]);
        memory.range(to.into(), len as usize)?;
        // A copy to a higher address begins at its end, since the two ranges may overlap.
        let goes_down = bulk == Bulk::MemoryCopy && to > from;
        let part = |start: u32| {
            let start = start as usize + if goes_down { (len - PART_BYTES) as usize } else { 0 };
            start..start + PART_BYTES as usize
        };
        let price = price::bytes(PART_BYTES) - fixed;
        match bulk {
            Bulk::MemoryInit { segment } => {
                let data = parts.data[segment as usize].items(dropped);
                range(data, from, len).map_err(|_| Trap::MemoryOutOfBounds)?;
                meter.charge(price)?;
                memory.write(source, to.into(), &data[part(from)])?;
            }
            Bulk::MemoryCopy => {
                memory.range(from.into(), len as usize)?;
                meter.charge(price)?;
                memory.copy(source, part(to), part(from))?;
            }
            _ => {
                meter.charge(price)?;
                memory.fill(source, part(to), from as u8)?;
            }
        }
        let done = if goes_down { 0 } else { PART_BYTES };
        let from = if bulk == Bulk::MemoryFill { from } else { from + done };
        stack[end - 3..end].copy_from_slice(&[to + done, from, len - PART_BYTES].map(u64::from));
        Ok(true)
    }

    /// Carries out an instruction whose operands end at `end`.
    pub(crate) fn bulk<S>(&mut self, bulk: Bulk, end: usize) -> Result<(), Interrupt<S>> {
        let Self { parts, source, stack, meter, .. } = self;
        let Instance { memory, tables, dropped, max_wasm_pages, lacks_memory, .. } = self.instance;
        match bulk {
            Bulk::MemoryGrow => {
                let ([more], size) = (operands(&stack[..end]), memory.wasm_pages());
                let wanted = size.saturating_add(more);
                stack[end - 1] = if wanted <= *max_wasm_pages {
                    meter.charge(growth_price(parts, size, more))?;
                    memory.grow(more);
                    *lacks_memory &= more == 0;
                    size.wrapping_sub((stack[end - 1] >> GROWN_SHIFT) as u32).into()
                } else {
                    *lacks_memory = parts.has_large_memory && wanted <= parts.declared_wasm_pages;
                    REFUSED
                };
            }
            Bulk::MemoryFill => {
                let [to, byte, len] = operands(&stack[..end]);
                let to = memory.range(to.into(), len as usize)?;
                meter.charge(price::bytes(len))?;
                memory.fill(source, to, byte as u8)?;
            }
            Bulk::MemoryCopy => {
                let [to, from, len] = operands(&stack[..end]);
                let to = memory.range(to.into(), len as usize)?;
                let from = memory.range(from.into(), len as usize)?;
                meter.charge(price::bytes(len))?;
                memory.copy(source, to, from)?;
            }
            Bulk::MemoryInit { segment } => {
                let [to, from, len] = operands(&stack[..end]);
                let data = parts.data[segment as usize].items(dropped);
                let from = range(data, from, len).map_err(|_| Trap::MemoryOutOfBounds)?;
                memory.range(to.into(), len as usize)?;
                meter.charge(price::bytes(len))?;
                memory.write(source, to.into(), &data[from])?;
            }
            Bulk::DataDrop { segment } => parts.data[segment as usize].mark(dropped),
            Bulk::ElemDrop { segment } => parts.elements[segment as usize].mark(dropped),
            Bulk::TableGet { table } => {
                let ([index], table) = (operands(&stack[..end]), &tables[table as usize]);
                stack[end - 1] = table[range(table, index, 1)?.start].into();
            }
            Bulk::TableSet { table } => {
                let ([index, value], table) =
                    (operands(&stack[..end]), &mut tables[table as usize]);
                *table.get_mut(index as usize).ok_or(Trap::TableOutOfBounds)? = value;
            }
            Bulk::TableSize { table } => stack[end] = tables[table as usize].len() as u64,
            Bulk::TableGrow { table } => {
                let [value, more] = operands(&stack[..end]);
                let size = tables[table as usize].len();
                let room = MAX_TABLE_ELEMENTS - tables.iter().map(Vec::len).sum::<usize>();
                let room = room.min(parts.table_maxima[table as usize] as usize - size);
                stack[end - 2] = if more as usize <= room {
                    meter.charge(price::elements(more))?;
                    tables[table as usize].resize(size + more as usize, value);
                    size as u64
                } else {
                    REFUSED
                };
            }
            Bulk::TableFill { table } => {
                let [to, value, len] = operands(&stack[..end]);
                let to = range(&tables[table as usize], to, len)?;
                meter.charge(price::elements(len))?;
                tables[table as usize][to].fill(value);
            }
            Bulk::TableCopy { to: target, from: origin } => {
                let ([to, from, len], [target, origin]) =
                    (operands(&stack[..end]), [target as usize, origin as usize]);
                let to = range(&tables[target], to, len)?;
                let from = range(&tables[origin], from, len)?;
                meter.charge(price::elements(len))?;
                match tables.get_disjoint_mut([target, origin]) {
                    Ok([target, origin]) => target[to].copy_from_slice(&origin[from]),
                    Err(_) => tables[target].copy_within(from, to.start),
                }
            }
            Bulk::TableInit { table, segment } => {
                let [to, from, len] = operands(&stack[..end]);
                let items = parts.elements[segment as usize].items(dropped);
                let to = range(&tables[table as usize], to, len)?;
                let from = range(items, from, len)?;
                meter.charge(price::elements(len))?;
                tables[table as usize][to].copy_from_slice(&items[from]);
            }
        }
        Ok(())
    }
}

/// What `more` pages add to a memory of `size`. Parts see to it that all are ordinary, or all large.
fn growth_price(parts: &Parts, size: u32, more: u32) -> u64 {
    if size < parts.ordinary_wasm_pages {
        price::wasm_pages(more)
    } else {
        price::LARGE_WASM_PAGE * u64::from(more)
    }
}

/// The top `N` values, all of which are 32 bits wide.
fn operands<const N: usize>(stack: &[u64]) -> [u32; N] {
    let top = &stack[stack.len() - N..];
    std::array::from_fn(|index| top[index] as u32)
}

fn range<T>(items: &[T], start: u32, len: u32) -> Result<Range<usize>, Trap> {
    match start.checked_add(len) {
        Some(end) if end as usize <= items.len() => Ok(start as usize..end as usize),
        _ => Err(Trap::TableOutOfBounds),
    }
}

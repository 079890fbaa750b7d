//! A machine as bytes.
//!
//! The bytes name only things that the Wasm defines, and each state has one encoding. Thawing
//! checks everything that running relies on, so no bytes can make the interpreter panic. It does
//! not prove that a state was really reached: that is the job of the hash over it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::code::{Body, Instruction};
use crate::error::ThawError;
use crate::exact::fits;
use crate::limits::{MAX_FROZEN_BYTES, MAX_TABLE_ELEMENTS};
use crate::machine::{Frame, Instance, MAX_FUEL, Machine, Spent};
use crate::memory::Memory;
use crate::module::{Module, Parts};

/// The first byte of a frozen state. It covers the encoding, the prices and the limits.
pub const VERSION: u8 = 1;

/// Ends the bytes of a call whose limit refused its last growth of memory.
const LACKS_MEMORY: u8 = 1;

/// What follows the version, in borsh.
#[derive(BorshSerialize, BorshDeserialize)]
struct Frozen {
    fuel_used: u64,
    /// For each frame, outermost first, the position in the binary at which it goes on.
    offsets: Vec<u32>,
    values: Vec<u64>,
    globals: Vec<u64>,
    tables: Vec<Vec<u32>>,
    dropped: Vec<bool>,
    wasm_pages: u32,
}

impl Machine {
    /// The call's state, apart from its module and its memory pages. Keep those beside it: see
    /// [`Machine::dirty_pages`].
    ///
    /// # Panics
    /// If the call has ended.
    pub fn freeze(&self) -> Vec<u8> {
        assert!(!self.ended, "the call has ended");
        let Instance { memory, globals, tables, dropped, lacks_memory, .. } = &self.instance;
        let sites = &self.module.0.code.sites;
        let frames = self.callers.iter().chain([&self.top]);
        let frozen = Frozen {
            fuel_used: self.fuel_used,
            offsets: frames.map(|frame| sites[frame.site as usize].offset).collect(),
            values: self.values.clone(),
            globals: globals.clone(),
            tables: tables.clone(),
            dropped: dropped.clone(),
            wasm_pages: memory.wasm_pages(),
        };
        let mut bytes = borsh::to_vec(&(VERSION, frozen)).expect("writing to memory cannot fail");
        bytes.extend(lacks_memory.then_some(LACKS_MEMORY));
        bytes
    }

    /// Restores a call of `module`. No page is loaded until a step touches it.
    pub fn thaw(module: &Module, frozen: &[u8]) -> Result<Self, ThawError> {
        check(frozen.len() <= MAX_FROZEN_BYTES, "it is too long")?;
        let mut body = match frozen {
            [VERSION, body @ ..] => body,
            [version, ..] => return Err(ThawError::Version(*version)),
            [] => return Err(ThawError::Damaged("it is empty")),
        };
        let Frozen { fuel_used, offsets, values, globals, tables, dropped, wasm_pages } =
            Frozen::deserialize(&mut body).map_err(|_| ThawError::Damaged("it does not decode"))?;

        let parts = &*module.0;
        let lacks_memory = parts.has_large_memory && body == [LACKS_MEMORY];
        check(body.is_empty() || lacks_memory, "it does not decode")?;
        check(fuel_used <= MAX_FUEL, "too much fuel")?;
        check(globals.len() == parts.globals.len(), "wrong number of globals")?;
        check(dropped.len() == parts.passive_segments, "wrong number of segments")?;
        let sizes = parts.image.wasm_pages()..=parts.max_wasm_pages;
        check(sizes.contains(&wasm_pages), "wrong size of memory")?;
        check_tables(parts, &tables)?;
        let mut callers = frames(parts, &offsets)?;
        let top = callers.pop().ok_or(ThawError::Damaged("no frames"))?;
        let live = top.base as usize + usize::from(parts.code.sites[top.site as usize].height);
        check(values.len() == live, "wrong number of values")?;

        let (memory, max_wasm_pages) =
            (Memory::new(wasm_pages), parts.ordinary_wasm_pages.max(wasm_pages));
        let instance = Instance { memory, globals, tables, dropped, max_wasm_pages, lacks_memory };
        let (module, last_step) = (module.clone(), Spent::default());
        Ok(Self {
            module,
            instance,
            callers,
            top,
            values,
            fuel_used,
            last_step,
            ended: false,
            profile: None,
        })
    }
}

fn check(holds: bool, otherwise: &'static str) -> Result<(), ThawError> {
    if holds { Ok(()) } else { Err(ThawError::Damaged(otherwise)) }
}

fn check_tables(parts: &Parts, tables: &[Vec<u32>]) -> Result<(), ThawError> {
    check(tables.len() == parts.tables.len(), "wrong number of tables")?;
    check(tables.iter().map(Vec::len).sum::<usize>() <= MAX_TABLE_ELEMENTS, "too many elements")?;
    for ((table, initial), &maximum) in tables.iter().zip(&parts.tables).zip(&parts.table_maxima) {
        check((initial.len()..=maximum as usize).contains(&table.len()), "wrong size of table")?;
    }
    Ok(())
}

/// Rebuilds the frames. Each callee's base follows from the call that its caller made.
fn frames(parts: &Parts, offsets: &[u32]) -> Result<Vec<Frame>, ThawError> {
    let mut frames: Vec<Frame> = Vec::new();
    for &offset in offsets {
        let site = parts.code.site_at(offset).ok_or(ThawError::Damaged("no such instruction"))?;
        let index = parts.code.function_at(site);
        let Body::Wasm { slots, .. } = parts.code.functions[index].body else {
            unreachable!("an import has no sites")
        };
        let base = match frames.last() {
            None => 0,
            Some(caller) => {
                let slot = callee_slot(parts, caller.site, index as u32, frames.len() == 1);
                caller.base + u32::from(slot.ok_or(ThawError::Damaged("no such call"))?)
            }
        };
        check(fits(frames.len(), base as usize, slots), "the stack is too deep")?;
        frames.push(Frame { site, base });
    }
    Ok(frames)
}

/// The caller's slot at which `callee` begins, if a caller that goes on at `site` can wait for it.
fn callee_slot(parts: &Parts, site: u32, callee: u32, is_outermost: bool) -> Option<u16> {
    let code = &parts.code;
    let function = code.functions[callee as usize];
    let is_entry = matches!(
        code.functions[code.function_at(site)].body, Body::Wasm { entry, .. } if entry == site
    );
    let waits = if is_entry {
        is_outermost && parts.start == Some(callee)
    } else {
        match code.sites[site as usize - 1].instruction {
            Instruction::Call(called) => called == callee,
            Instruction::CallIndirect { signature, .. } => signature == function.signature,
            _ => false,
        }
    };
    waits.then(|| code.sites[site as usize].height - function.results)
}

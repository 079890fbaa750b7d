//! A loaded module: validated, translated, immutable and shared by all its calls.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use marrowgate_types::Fuel;

use crate::code::{Code, Function};
use crate::error::LoadError;
use crate::fast::Fused;
use crate::host::Import;
use crate::image::Image;
use crate::limits::Limits;
use crate::load;

/// A module that is ready to be called. Clones share it.
#[derive(Clone)]
pub struct Module(pub(crate) Arc<Parts>);

/// An exported function of one module.
#[derive(Clone, Copy, Debug)]
pub struct Export(pub(crate) Function);

impl Export {
    /// How many parameters it takes.
    pub fn params(&self) -> usize {
        self.0.params.into()
    }

    /// How many results it gives.
    pub fn results(&self) -> usize {
        self.0.results.into()
    }
}

#[derive(Default)]
pub(crate) struct Parts {
    pub(crate) code: Code,
    pub(crate) fused: Fused,
    /// Positions in the host's list.
    pub(crate) imported: BTreeSet<usize>,
    pub(crate) start: Option<u32>,
    pub(crate) start_price: u64,
    pub(crate) image: Image,
    /// The size to which any call's memory may grow.
    pub(crate) ordinary_wasm_pages: u32,
    /// The size that no call's memory passes.
    pub(crate) max_wasm_pages: u32,
    /// The maximum that the module gives its own memory.
    pub(crate) declared_wasm_pages: u32,
    pub(crate) has_large_memory: bool,
    /// The initial values of the mutable globals.
    pub(crate) globals: Vec<u64>,
    /// The initial elements of each table.
    pub(crate) tables: Vec<Vec<u32>>,
    pub(crate) table_maxima: Vec<u32>,
    pub(crate) data: Vec<Segment<u8>>,
    pub(crate) elements: Vec<Segment<u32>>,
    pub(crate) passive_segments: usize,
    pub(crate) exports: BTreeMap<Box<str>, u32>,
    /// The first of each name, and whether there is another.
    pub(crate) custom_sections: BTreeMap<Box<str>, (Box<[u8]>, bool)>,
    pub(crate) function_names: BTreeMap<u32, Arc<str>>,
    pub(crate) wasm_bytes: usize,
}

pub(crate) enum Segment<T> {
    /// An active or declared segment, which is dropped before any code runs.
    Spent,
    /// `number` counts passive segments of both kinds, in the order of the binary.
    Passive { number: usize, items: Box<[T]> },
}

/// What an entry of a map costs beside its strings: its share of a node, and their rounding.
const MAP_ENTRY_BYTES: usize = 80;

fn vec_bytes<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

fn segments_bytes<T>(segments: &Vec<Segment<T>>) -> usize {
    let items = segments.iter().map(|segment| match segment {
        Segment::Passive { items, .. } => size_of_val(&items[..]),
        Segment::Spent => 0,
    });
    vec_bytes(segments) + items.sum::<usize>()
}

impl<T> Segment<T> {
    pub(crate) fn items(&self, dropped: &[bool]) -> &[T] {
        match self {
            Self::Passive { number, items } if !dropped[*number] => items,
            _ => &[],
        }
    }

    pub(crate) fn mark(&self, dropped: &mut [bool]) {
        if let Self::Passive { number, .. } = self {
            dropped[*number] = true;
        }
    }
}

impl Module {
    /// Validates and translates a module that may import any of `imports`, in time linear in its
    /// size. It runs none of the module's code.
    pub fn load(wasm: &[u8], limits: &Limits, imports: &[Import]) -> Result<Self, LoadError> {
        Ok(Self(Arc::new(load::load(wasm, *limits, imports)?)))
    }

    /// The function exported under `name`.
    pub fn export(&self, name: &str) -> Option<Export> {
        self.0.exports.get(name).map(|&function| Export(self.0.code.functions[function as usize]))
    }

    /// Every exported function, in order of name.
    pub fn exports(&self) -> impl Iterator<Item = (&str, Export)> {
        self.0.exports.keys().filter_map(|name| Some((&**name, self.export(name)?)))
    }

    /// Whether it imports the function at this position in the host's list.
    pub fn imports(&self, import: usize) -> bool {
        self.0.imported.contains(&import)
    }

    /// The contents of the first custom section called `name`.
    pub fn custom_section(&self, name: &str) -> Option<&[u8]> {
        self.0.custom_sections.get(name).map(|(bytes, _)| &**bytes)
    }

    /// Whether it has more than one custom section called `name`.
    pub fn repeats_section(&self, name: &str) -> bool {
        self.0.custom_sections.get(name).is_some_and(|&(_, is_repeated)| is_repeated)
    }

    /// What every call pays before its first instruction, for the code, memory and tables.
    pub fn start_price(&self) -> Fuel {
        Fuel(self.0.start_price)
    }

    /// About how much memory the loaded module holds, for a cache to weigh it by.
    pub fn heap_bytes(&self) -> usize {
        let parts = &*self.0;
        let names = parts.exports.keys().map(|it| it.len());
        let names = names.chain(parts.function_names.values().map(|it| it.len()));
        let sections = parts.custom_sections.iter().map(|(name, it)| name.len() + it.0.len());
        size_of::<Parts>()
            + vec_bytes(&parts.code.sites)
            + vec_bytes(&parts.code.jumps)
            + vec_bytes(&parts.code.functions)
            + vec_bytes(&parts.globals)
            + parts.tables.iter().map(vec_bytes).sum::<usize>()
            + segments_bytes(&parts.data)
            + segments_bytes(&parts.elements)
            + names.chain(sections).map(|bytes| MAP_ENTRY_BYTES + bytes).sum::<usize>()
            + parts.image.heap_bytes()
            + parts.fused.heap_bytes()
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Module").field("bytes", &self.0.wasm_bytes).finish_non_exhaustive()
    }
}

//! Loading modules, and the cache of those that are loaded.
//!
//! The cache never shows in a result. What bounds the time spent on loading is `HeldCode`,
//! which counts every module as if it were cold.

use std::collections::BTreeMap;

use marrowgate_types::{Hash, MAX_CODE_BYTES, Params, Rules};
use marrowgate_vm::{Limits, LoadError, Module};
use quick_cache::{Weighter, sync::Cache};

use crate::rules::memory::MIB;
use crate::rules::{self, Rulebook};
use crate::runtime::effort::Effort;
use crate::runtime::host::IMPORTS;
use crate::world::contracts::Code;
use crate::world::terms::{BoardPlace, check_caps, check_declared_once};
use crate::{Fault, Result};

const CACHE_BYTES: u64 = 256 << 20;

/// Past this much code, a block lets go of the modules that it holds and starts afresh.
const MAX_HELD_CODE_BYTES: u64 = 10 * MAX_CODE_BYTES as u64;

/// A block holds on to no module that is larger than this for each byte of its code. Only a tiny
/// one with large tables is, and every call of it pays more for those than loading it again takes.
const HELD_BYTES_PER_BYTE: usize = 128;

/// Why a module cannot be deployed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadModule {
    /// It is not a module that the interpreter takes.
    #[error(transparent)]
    Load(#[from] LoadError),
    /// The same, where one function is at fault.
    #[error("in its function {0}, {1}")]
    Function(String, LoadError),
    /// What it declares to the ledger cannot be read.
    #[error("its custom section `{0}` is malformed, or is declared twice")]
    Section(&'static str),
    /// Its collections would overwrite each other, or that cannot be ruled out.
    #[error(transparent)]
    Storage(#[from] crate::collections::BadStorage),
}

/// The hash of some code, and the version of the rules that it was loaded for.
type Key = (Hash, Rules);

#[derive(Clone)]
struct ByHeapBytes;

impl Weighter<Key, Module> for ByHeapBytes {
    fn weight(&self, _: &Key, module: &Module) -> u64 {
        module.heap_bytes() as u64
    }
}

pub(crate) struct Modules {
    max_memory_bytes: u32,
    cache: Cache<Key, Module, ByHeapBytes>,
}

impl Modules {
    pub(crate) fn new(params: &Params) -> Self {
        let max_memory_bytes = params.max_memory_bytes.try_into().expect("the genesis bounds it");
        // Few expected items mean few shards, each with room for many of the largest modules.
        let cache = Cache::with_weighter(64, CACHE_BYTES, ByHeapBytes);
        Self { max_memory_bytes, cache }
    }

    fn limits(&self, rulebook: &Rulebook) -> Limits {
        let (max_memory_bytes, features) = (self.max_memory_bytes, rulebook.features);
        let large = rulebook.large_memory.as_ref();
        let large_memory_bytes = large.map(|it| u32::from(it.most_mib) * MIB as u32);
        Limits { max_memory_bytes, large_memory_bytes, features }
    }

    /// Loads a module that is to be deployed under `rulebook`.
    pub(crate) fn load_new(
        &self,
        code: &[u8],
        rulebook: &Rulebook,
    ) -> std::result::Result<Module, BadModule> {
        let module = Module::load(code, &self.limits(rulebook), &IMPORTS[..rulebook.imports])?;
        if rulebook.refuses_repeated_sections {
            check_declared_once(&module).map_err(BadModule::Section)?;
        }
        Ok(module)
    }

    pub(crate) fn board_of(
        &self,
        module: &Module,
    ) -> std::result::Result<Option<BoardPlace>, BadModule> {
        check_caps(module).and_then(|()| BoardPlace::declared(module)).map_err(BadModule::Section)
    }

    /// Code that was deployed, loaded for a call that has pinned `rulebook`. That code may be newer
    /// than the call, so it gets all of today's features and imports, which only ever grow.
    pub(crate) fn of(&self, code: &Code, rulebook: &Rulebook) -> Result<Module> {
        self.cache.get_or_insert_with(&(code.hash, rulebook.rules), || {
            let limits = Limits { features: rules::CURRENT.features, ..self.limits(rulebook) };
            Module::load(&code.blob.read()?, &limits, &IMPORTS)
                .map_err(|_| Fault::Corrupt("module"))
        })
    }
}

/// The modules that one block has paid the effort of loading, whatever the cache evicts meanwhile.
#[derive(Clone, Default)]
pub(crate) struct HeldCode {
    code_bytes: u64,
    modules: BTreeMap<Hash, Option<(Rules, Module)>>,
}

impl HeldCode {
    /// The bytes that using this code would count as loaded.
    pub(crate) fn bytes_to_load(&self, code: &Code) -> u64 {
        if self.modules.contains_key(&code.hash) { 0 } else { code.bytes }
    }

    /// A contract's module. Unless it is held, it takes effort as if no cache had it.
    pub(crate) fn module(
        &mut self,
        modules: &Modules,
        code: &Code,
        rulebook: &Rulebook,
        effort: &mut Effort,
    ) -> Result<Module> {
        let (code_hash, code_bytes) = (code.hash, code.bytes);
        match self.modules.get(&code_hash) {
            Some(Some((rules, module))) if *rules == rulebook.rules => return Ok(module.clone()),
            Some(Some(_)) => return modules.of(code, rulebook),
            Some(None) => {}
            None => {
                effort.spend_on_loading(code_bytes);
                if self.code_bytes + code_bytes > MAX_HELD_CODE_BYTES {
                    *self = Self::default();
                }
                self.code_bytes += code_bytes;
            }
        }
        let module = modules.of(code, rulebook)?;
        let is_small = module.heap_bytes() <= HELD_BYTES_PER_BYTE * code_bytes as usize;
        self.modules.insert(code_hash, is_small.then(|| (rulebook.rules, module.clone())));
        Ok(module)
    }

    /// Leaves the modules to the cache until they are next used. They still count as paid for.
    ///
    /// They can take 160 MB, and a node keeps a block as it stood after each of its extensions.
    pub(crate) fn let_go(&mut self) {
        self.modules.values_mut().for_each(|held| *held = None);
    }
}

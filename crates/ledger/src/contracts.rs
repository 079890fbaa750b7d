//! Deployed contracts, and the cache of their loaded modules.
//!
//! The cache never shows in a result. What bounds the time spent on loading is `HeldCode`,
//! which counts every module as if it were cold.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Blob, Tree, Value};
use marrowgate_types::{Address, Hash, MAX_CODE_BYTES, Params, encode};
use marrowgate_vm::{Limits, LoadError, Module};
use quick_cache::{Weighter, sync::Cache};

use crate::effort::Efforts;
use crate::host::IMPORTS;
use crate::table::{Row, decode};
use crate::{Fault, Result};

const CACHE_BYTES: u64 = 256 << 20;

/// Past this much code, a block lets go of the modules that it holds and starts afresh.
const MAX_HELD_CODE_BYTES: u64 = 10 * MAX_CODE_BYTES as u64;

/// A block holds on to no module that is larger than this for each byte of its code. Only a tiny
/// one with large tables is, and every call of it pays more for those than loading it again takes.
const HELD_BYTES_PER_BYTE: usize = 128;

/// Why a module cannot be deployed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(transparent)]
pub struct BadModule(#[from] LoadError);

/// What a deployment fixes for ever.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deployment {
    pub(crate) deployer: Address,
    pub(crate) code_hash: Hash,
    pub(crate) code_bytes: u64,
    pub(crate) reads: Vec<Address>,
}

#[derive(Clone)]
pub(crate) struct ContractRow {
    pub(crate) deployment: Deployment,
    pub(crate) code: Blob,
    /// What has landed. A computation writes to a copy.
    pub(crate) storage: Tree,
}

impl Row for ContractRow {
    fn to_value(&self) -> Value {
        Value::new(encode(&self.deployment)).with_blob(&self.code).with_tree(&self.storage)
    }

    fn from_value(value: &Value) -> Result<Self> {
        let deployment = decode(&value.bytes)?;
        Ok(Self { deployment, code: value.blob(0)?, storage: value.tree(1)? })
    }
}

#[derive(Clone)]
struct ByHeapBytes;

impl Weighter<Hash, Module> for ByHeapBytes {
    fn weight(&self, _: &Hash, module: &Module) -> u64 {
        module.heap_bytes() as u64
    }
}

pub(crate) struct Modules {
    limits: Limits,
    cache: Cache<Hash, Module, ByHeapBytes>,
}

impl Modules {
    pub(crate) fn new(params: &Params) -> Self {
        let max_memory_bytes = params.max_memory_bytes.try_into().expect("the genesis bounds it");
        // Few expected items mean few shards, each with room for many of the largest modules.
        let cache = Cache::with_weighter(64, CACHE_BYTES, ByHeapBytes);
        Self { limits: Limits { max_memory_bytes }, cache }
    }

    pub(crate) fn load(&self, code: &[u8]) -> std::result::Result<Module, BadModule> {
        Ok(Module::load(code, &self.limits, &IMPORTS)?)
    }

    pub(crate) fn of(&self, contract: &ContractRow) -> Result<Module> {
        self.cache.get_or_insert_with(&contract.deployment.code_hash, || {
            self.load(&contract.code.read()?).map_err(|_| Fault::Corrupt("module"))
        })
    }
}

/// The modules that one block has paid the effort of loading, whatever the cache evicts meanwhile.
#[derive(Clone, Default)]
pub(crate) struct HeldCode {
    code_bytes: u64,
    modules: BTreeMap<Hash, Option<Module>>,
}

impl HeldCode {
    /// A contract's module. Unless it is held, it takes effort as if no cache had it.
    pub(crate) fn module(
        &mut self,
        modules: &Modules,
        contract: &ContractRow,
        effort: &mut Efforts,
    ) -> Result<Module> {
        let Deployment { code_hash, code_bytes, .. } = contract.deployment;
        if let Some(held) = self.modules.get(&code_hash) {
            return held.clone().map_or_else(|| modules.of(contract), Ok);
        }
        effort.spend_on_loading(code_bytes);
        if self.code_bytes + code_bytes > MAX_HELD_CODE_BYTES {
            *self = Self::default();
        }
        let module = modules.of(contract)?;
        let is_small = module.heap_bytes() <= HELD_BYTES_PER_BYTE * code_bytes as usize;
        self.code_bytes += code_bytes;
        self.modules.insert(code_hash, is_small.then(|| module.clone()));
        Ok(module)
    }
}

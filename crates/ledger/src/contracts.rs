//! Deployed contracts, and the cache of their loaded modules.
//!
//! The cache never shows in a result. What bounds the time spent on loading is `HeldCode`,
//! which counts every module as if it were cold.

use std::collections::BTreeMap;

use borsh::io::{Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Blob, Store, Tree, Value};
use marrowgate_types::{Address, Fuel, Hash, MAX_CODE_BYTES, Params};
use marrowgate_vm::{Import, Limits, LoadError, Module};
use quick_cache::{Weighter, sync::Cache};

use crate::effort::Effort;
use crate::host::IMPORTS;
use crate::table::{Row, decode_grown, encode_grown};
use crate::terms::{BoardPlace, Standing, check_caps};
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
    /// What it declares to the ledger cannot be read.
    #[error("its custom section `{0}` is malformed, or is declared twice")]
    Section(&'static str),
}

/// A module as the state holds it.
#[derive(Clone)]
pub(crate) struct Code {
    pub(crate) hash: Hash,
    pub(crate) bytes: u64,
    pub(crate) blob: Blob,
}

impl Code {
    /// The part of every call's start that is for the module's size.
    pub(crate) fn least_fuel(&self) -> Fuel {
        Fuel(self.bytes / 8)
    }

    pub(crate) fn new(store: &Store, code: &[u8]) -> Result<Self> {
        Ok(Self { hash: Hash::of(code), bytes: code.len() as u64, blob: store.blob(code)? })
    }
}

#[derive(Clone)]
pub(crate) struct ContractRow {
    pub(crate) deployer: Address,
    pub(crate) reads: Vec<Address>,
    pub(crate) code: Code,
    /// What has landed. A computation writes to a copy.
    pub(crate) storage: Tree,
    /// Every row has one from rules 2 on.
    pub(crate) standing: Option<Standing>,
    /// The code that moves have replaced, oldest first, for a call that had begun on it.
    pub(crate) former: Vec<Code>,
}

impl ContractRow {
    /// The code on which a call has begun.
    pub(crate) fn pinned(&self, hash: Hash) -> Result<&Code> {
        let mut known = [&self.code].into_iter().chain(&self.former);
        known.find(|code| code.hash == hash).ok_or(Fault::Corrupt("code hash"))
    }

    /// Where the board is of the `contract` that has this row, and the contract that keeps it.
    pub(crate) fn board(&self, contract: Address) -> Option<(Option<Address>, &BoardPlace)> {
        let place = self.standing.as_ref()?.board.as_ref()?;
        Some(([&contract].into_iter().chain(&self.reads).nth(place.store.into()).copied(), place))
    }

    pub(crate) fn cancels(&self) -> u64 {
        self.standing.as_ref().map_or(0, |standing| standing.cancels)
    }
}

/// The hash and size of each former code. Their count takes one byte, so that a list of up to one
/// has the bytes of the `Option` that rules 2 stored.
struct Replaced(Vec<(Hash, u64)>);

impl BorshSerialize for Replaced {
    fn serialize<W: Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        u8::try_from(self.0.len()).expect("each version adds at most one").serialize(writer)?;
        self.0.iter().try_for_each(|code| code.serialize(writer))
    }
}

impl BorshDeserialize for Replaced {
    fn deserialize_reader<R: Read>(reader: &mut R) -> borsh::io::Result<Self> {
        let codes = (0..u8::deserialize_reader(reader)?).map(|_| <_>::deserialize_reader(reader));
        codes.collect::<borsh::io::Result<_>>().map(Self)
    }
}

impl Row for ContractRow {
    fn to_value(&self) -> Value {
        let Self { deployer, reads, code, storage, standing, former } = self;
        let replaced = Replaced(former.iter().map(|former| (former.hash, former.bytes)).collect());
        let added = standing.as_ref().map(|standing| (standing, replaced));
        let value = Value::new(encode_grown(&(deployer, code.hash, code.bytes, reads), added));
        let value = value.with_blob(&code.blob).with_tree(storage);
        former.iter().fold(value, |value, former| value.with_blob(&former.blob))
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((deployer, hash, bytes, reads), added) = decode_grown(&value.bytes)?;
        let (standing, replaced): (_, Option<Replaced>) = added.unzip();
        let former = replaced.into_iter().flat_map(|it| it.0).zip(2..);
        let former = former
            .map(|((hash, bytes), link)| Ok(Code { hash, bytes, blob: value.blob(link)? }))
            .collect::<Result<_>>()?;
        let (code, storage) = (Code { hash, bytes, blob: value.blob(0)? }, value.tree(1)?);
        Ok(Self { deployer, reads, code, storage, standing, former })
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

    pub(crate) fn load(
        &self,
        code: &[u8],
        imports: &[Import],
    ) -> std::result::Result<Module, BadModule> {
        Ok(Module::load(code, &self.limits, imports)?)
    }

    pub(crate) fn board_of(
        &self,
        module: &Module,
    ) -> std::result::Result<Option<BoardPlace>, BadModule> {
        check_caps(module).and_then(|()| BoardPlace::declared(module)).map_err(BadModule::Section)
    }

    /// Code that was deployed. Imports are only ever added, so one list serves all rules.
    pub(crate) fn of(&self, code: &Code) -> Result<Module> {
        self.cache.get_or_insert_with(&code.hash, || {
            self.load(&code.blob.read()?, &IMPORTS).map_err(|_| Fault::Corrupt("module"))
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
    /// The bytes that using this code would count as loaded.
    pub(crate) fn bytes_to_load(&self, code: &Code) -> u64 {
        if self.modules.contains_key(&code.hash) { 0 } else { code.bytes }
    }

    /// A contract's module. Unless it is held, it takes effort as if no cache had it.
    pub(crate) fn module(
        &mut self,
        modules: &Modules,
        code: &Code,
        effort: &mut Effort,
    ) -> Result<Module> {
        let (code_hash, code_bytes) = (code.hash, code.bytes);
        if let Some(held) = self.modules.get(&code_hash) {
            return held.clone().map_or_else(|| modules.of(code), Ok);
        }
        effort.spend_on_loading(code_bytes);
        if self.code_bytes + code_bytes > MAX_HELD_CODE_BYTES {
            *self = Self::default();
        }
        let module = modules.of(code)?;
        let is_small = module.heap_bytes() <= HELD_BYTES_PER_BYTE * code_bytes as usize;
        self.code_bytes += code_bytes;
        self.modules.insert(code_hash, is_small.then(|| module.clone()));
        Ok(module)
    }
}

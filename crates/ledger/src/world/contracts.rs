//! Deployed contracts, as the state holds them.

use borsh::io::{Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Blob, Store, Tree, Value};
use marrowgate_types::{Address, Fuel, Hash};

use crate::world::boards::BoardLog;
use crate::world::storage::Space;
use crate::world::table::{Row, Tail, decode_grown, encode_grown};
use crate::world::terms::{BoardPlace, Standing, TYPES_KEY};
use crate::world::upgrades::{Approval, Past};
use crate::{Fault, Result};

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
    pub(crate) traits: Traits,
    pub(crate) past: Past,
}

/// What rules 4 added to a contract's row. A row to which none of it applies stores none.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Traits {
    pub(crate) is_upgradable: bool,
    /// Whether other contracts may call it. It then never locks, but for an upgrade before rules 6.
    pub(crate) is_callable: bool,
    pub(crate) approvals: Vec<Approval>,
    /// From rules 5 on.
    pub(crate) board_log: Tail<BoardLog>,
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

    /// Puts the types that its module declares in its storage, where every snapshot has them.
    pub(crate) fn list_types(&mut self, types: Option<Vec<u8>>) -> Result<()> {
        Ok(self.storage.update([(Space::Data.key(TYPES_KEY), types.map(Value::new))])?)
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
        let Self { deployer, reads, code, storage, standing, former, traits, past } = self;
        let replaced = Replaced(former.iter().map(|former| (former.hash, former.bytes)).collect());
        let has_traits = *traits != Traits::default();
        let added = standing.as_ref().map(|it| (it, replaced, Tail(has_traits.then_some(traits))));
        let value = Value::new(encode_grown(&(deployer, code.hash, code.bytes, reads), added));
        let value = value.with_blob(&code.blob).with_tree(storage);
        let value = former.iter().fold(value, |value, former| value.with_blob(&former.blob));
        if has_traits { value.with_tree(&past.0) } else { value }
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((deployer, hash, bytes, reads), added) = decode_grown(&value.bytes)?;
        let (standing, replaced, traits) = match added {
            Some((standing, Replaced(replaced), Tail(traits))) => {
                (Some(standing), replaced, traits)
            }
            None => (None, Vec::new(), None),
        };
        let after_former = 2 + replaced.len();
        let former = (replaced.into_iter().zip(2..))
            .map(|((hash, bytes), link)| Ok(Code { hash, bytes, blob: value.blob(link)? }))
            .collect::<Result<_>>()?;
        let (code, storage) = (Code { hash, bytes, blob: value.blob(0)? }, value.tree(1)?);
        let past =
            if traits.is_some() { value.tree(after_former)? } else { storage.store().tree() };
        let (traits, past) = (traits.unwrap_or_default(), Past(past));
        Ok(Self { deployer, reads, code, storage, standing, former, traits, past })
    }
}

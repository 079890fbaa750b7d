//! What a module declares to the ledger, in custom sections, and what the ledger keeps of a contract
//! beside its code and storage.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Params, Units};
use marrowgate_vm::Module;

const BOARD_SECTION: &str = "marrowgate.board";
/// Parking a call reads the board, free of charge, and a key this short cannot lie deep.
const MAX_BOARD_KEY_BYTES: usize = 6;
const CAPS_SECTION: &str = "marrowgate.caps";
/// Each call reads through the caps.
const MAX_CAPS_BYTES: usize = 8 * 1024;
/// Its presence says that other contracts may call this one.
const CALLABLE_SECTION: &str = "marrowgate.callable";
const TYPES_SECTION: &str = "marrowgate.types";
/// Eight bytes for each prefix that the SDK allows.
const MAX_TYPES_BYTES: usize = 255 * 8;
/// Where a contract's storage holds that section, so that every snapshot has it.
pub(crate) const TYPES_KEY: &[u8] = b"\0types";

/// Refuses a module that has one of these sections twice, by its name.
pub(crate) fn check_declared_once(module: &Module) -> Result<(), &'static str> {
    let mut names = [BOARD_SECTION, CAPS_SECTION, TYPES_SECTION].into_iter();
    names.find(|name| module.repeats_section(name)).map_or(Ok(()), Err)
}

pub(crate) fn is_callable(module: &Module) -> bool {
    module.custom_section(CALLABLE_SECTION).is_some()
}

/// What the module says of the types that it stores, or the name of a section that is too long.
pub(crate) fn declared_types(module: &Module) -> Result<Option<Vec<u8>>, &'static str> {
    let Some(section) = module.custom_section(TYPES_SECTION) else { return Ok(None) };
    (section.len() <= MAX_TYPES_BYTES).then(|| Some(section.to_vec())).ok_or(TYPES_SECTION)
}

/// Each cap is its units, the length of its method's name in one byte, and that name.
fn take_cap<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], Units)> {
    let (units, length) = <(Units, u8)>::deserialize(rest).ok()?;
    Some((rest.split_off(..usize::from(length))?, units))
}

/// Refuses caps that cannot be read, by the name of their section.
pub(crate) fn check_caps(module: &Module) -> Result<(), &'static str> {
    let mut rest = module.custom_section(CAPS_SECTION).unwrap_or_default();
    if rest.len() > MAX_CAPS_BYTES {
        return Err(CAPS_SECTION);
    }
    while !rest.is_empty() {
        take_cap(&mut rest).ok_or(CAPS_SECTION)?;
    }
    Ok(())
}

/// The most that the module lets a method use. A cap of 0 stands for a first run.
pub(crate) fn cap(module: &Module, method: &str, params: &Params) -> Option<Units> {
    let mut rest = module.custom_section(CAPS_SECTION).filter(|it| it.len() <= MAX_CAPS_BYTES)?;
    let mut caps = std::iter::from_fn(|| take_cap(&mut rest));
    let (_, units) = caps.find(|(name, _)| *name == method.as_bytes())?;
    Some(if units == Units::ZERO { params.first_run_units() } else { units })
}

/// Where a contract keeps its board. The ledger reads it there, so no code has to run, and no lock
/// stands in the way.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoardPlace {
    /// The contract's own storage, or that of a contract that it reads.
    pub(crate) store: u8,
    /// The bytes of the value that come before the board.
    pub(crate) skip: u16,
    /// Whether the members' calls go ahead of the others in the contract's line.
    pub(crate) goes_first: bool,
    pub(crate) key: Vec<u8>,
}

impl BoardPlace {
    /// What the module declares, or the name of a section that is malformed.
    pub(crate) fn declared(module: &Module) -> Result<Option<Self>, &'static str> {
        let Some(section) = module.custom_section(BOARD_SECTION) else { return Ok(None) };
        let place = borsh::from_slice::<Self>(section).ok();
        place.filter(|it| it.key.len() <= MAX_BOARD_KEY_BYTES).map(Some).ok_or(BOARD_SECTION)
    }
}

/// Accounts of which enough must agree.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshDeserialize)]
pub struct Board {
    /// The accounts.
    pub members: Vec<Address>,
    /// How many are enough.
    pub threshold: u8,
    /// Whether the members' calls go ahead of the others in the contract's line.
    #[borsh(skip)]
    pub goes_first: bool,
}

/// What rules 2 added to a contract's row.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Standing {
    /// An account, or a contract whose board decides. Read it through `World::authority`.
    pub(crate) authority: Option<Address>,
    pub(crate) board: Option<BoardPlace>,
    /// Its computations that were cancelled or stopped, and the waiting calls that members of its
    /// board have cancelled.
    pub(crate) cancels: u64,
}

impl Standing {
    /// A contract that declares a board answers to it, and any other to `otherwise`.
    pub(crate) fn new(
        contract: Address,
        board: Option<BoardPlace>,
        otherwise: Option<Address>,
    ) -> Self {
        Self { authority: board.as_ref().map(|_| contract).or(otherwise), board, cancels: 0 }
    }
}

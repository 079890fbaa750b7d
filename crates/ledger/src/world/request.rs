//! What a caller asks of a contract, whether a block holds the call or it is only tried.

use marrowgate_types::{Address, Amount, Height, Nonce, Rules, Timestamp, Tokens};

use crate::world::contracts::Code;

pub(crate) struct Request<'a> {
    pub(crate) caller: Address,
    pub(crate) nonce: Nonce,
    pub(crate) contract: Address,
    pub(crate) method: &'a str,
    pub(crate) input: &'a [u8],
    pub(crate) value: Amount,
    pub(crate) tokens: Option<Tokens>,
    /// 0 stands for an ordinary call's memory.
    pub(crate) max_memory_mib: u16,
    pub(crate) held: Height,
    pub(crate) held_at: Timestamp,
    /// The contract's cancelled computations when a block first held it, if one has.
    pub(crate) cancels_when_held: Option<u64>,
    /// The rules whose prices of fuel it pinned then.
    pub(crate) prices: Option<Rules>,
    /// The new code, if this is its migration. That runs as a call of the contract to itself.
    pub(crate) upgrade: Option<&'a Code>,
}

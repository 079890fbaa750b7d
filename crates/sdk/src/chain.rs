//! What a contract can ask of the chain, and what it can declare to it.

use alloc::vec::Vec;

use borsh::BorshSerialize;

use crate::entry::with_encoding;
use crate::{Address, hash, host};

/// Where a call comes from. Like the context, it is pinned at the start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    /// The call's nonce. A sender may use nonces in any order.
    pub nonce: u64,
    /// The first block that held the call.
    pub held_height: u64,
    /// How many of its computations, and of its board's waiting calls, were cancelled. That undoes
    /// every write, so only this and [`cancelled`] tell of one.
    pub cancels: u64,
    /// That count when a block first held the call. It is lower if one was cancelled while the
    /// call waited.
    pub cancels_when_held: u64,
}

/// The origin of this call.
pub fn origin() -> Origin {
    let [nonce, held_height, cancels, cancels_when_held] = host::origin();
    Origin { nonce, held_height, cancels, cancels_when_held }
}

/// A call that its sender cancelled.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cancelled {
    /// Whether it had begun, or only waited.
    pub was_running: bool,
    /// The count from which on every cancel before this one was of a call that only waited.
    pub after_last_running: u64,
    held_height: u64,
    input_hash: [u8; 32],
    /// Up to 8 calls of that block which waited just ahead of it.
    ahead: Vec<Place>,
    /// The name of its method.
    pub method: Vec<u8>,
    input: Vec<u8>,
    input_end: Vec<u8>,
}

/// A sender and a nonce.
type Place = [u8; 40];

impl Cancelled {
    /// How much of an input is remembered.
    const INPUT_BYTES: usize = 128;

    /// Whether it is known to have waited behind the call with this sender, nonce and first block.
    pub fn came_after(&self, sender: &Address, nonce: u64, held_height: u64) -> bool {
        let is_it = |place: &Place| place[..32] == sender.0 && place[32..] == nonce.to_le_bytes();
        held_height < self.held_height || self.ahead.iter().any(is_it)
    }

    /// Whether its first argument was `value`, as far as the remembered input shows.
    pub fn began_with(&self, value: &impl BorshSerialize) -> bool {
        with_encoding(value, |all| self.input.starts_with(&all[..all.len().min(Self::INPUT_BYTES)]))
    }

    /// Whether its input was `value`, however long, and then any `more` bytes. Those may be up to 32.
    /// If the chain has read only the start of the input, that decides.
    pub fn had_input(&self, value: &impl BorshSerialize, more: usize) -> bool {
        let end = &self.input_end[self.input_end.len().saturating_sub(more)..];
        self.began_with(value)
            && (hash(&self.input) == self.input_hash
                || with_encoding(value, |all| self.has_hash_of(all, end)))
    }

    #[inline(never)]
    fn has_hash_of(&self, start: &[u8], end: &[u8]) -> bool {
        let mut whole = start.to_vec();
        whole.extend_from_slice(end);
        hash(&whole) == self.input_hash
    }
}

/// The call whose cancel raised [`Origin::cancels`] from `count`. The chain forgets one that only waited
/// after 64 further cancels. It gives none for a stop by the board, or for a cancel under rules 4.
pub fn cancelled(count: u64) -> Option<Cancelled> {
    let mut value = [0; 1024];
    let len = read_cancel(count, &mut value)?;
    // By hand, since a derived decoder adds kilobytes to a module, which each of its calls pays for.
    let (&was_running, rest) = value.get(..len)?.split_first()?;
    let (&after_last_running, rest) = rest.split_first_chunk()?;
    let (&held_height, rest) = rest.split_first_chunk()?;
    let (&input_hash, mut rest) = rest.split_first_chunk()?;
    let ahead = take_list(&mut rest, size_of::<Place>())?.as_chunks().0.into();
    let (method, input) = (take_list(&mut rest, 1)?.into(), take_list(&mut rest, 1)?.into());
    Some(Cancelled {
        was_running: was_running != 0,
        after_last_running: u64::from_le_bytes(after_last_running),
        held_height: u64::from_le_bytes(held_height),
        input_hash,
        ahead,
        method,
        input,
        input_end: take_list(&mut rest, 1)?.into(),
    })
}

/// When a cancel or a stop raised [`Origin::cancels`] from `count`. The chain forgets it after 128 further
/// ones, and has none from before rules 6.
pub fn cancelled_ms(count: u64) -> Option<u64> {
    let mut value = [0; 8];
    read_cancel(count | 1 << 63, &mut value).map(|_| u64::from_le_bytes(value))
}

fn read_cancel(number: u64, value: &mut [u8]) -> Option<usize> {
    let mut key = *b"\0cancel\0\0\0\0\0\0\0\0";
    key[7..].copy_from_slice(&number.to_le_bytes());
    host::storage_get(0, &key, value)
}

#[inline(never)]
fn take_list<'a>(bytes: &mut &'a [u8], item_bytes: usize) -> Option<&'a [u8]> {
    let count = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?) as usize;
    bytes.split_off(..count.checked_mul(item_bytes)?)
}

/// Whether a contract was at this address when the call began. A contract can sign nothing.
pub fn is_contract(address: &Address) -> bool {
    host::is_contract(&address.0)
}

/// The block in which a long call's writes took effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Landing {
    /// Its height.
    pub height: u64,
    /// Its time.
    pub time_ms: u64,
}

/// When the call with this sender and nonce landed, if that was after the block of its start. It needs rules 7.
pub fn landed_at(sender: &Address, nonce: u64) -> Option<Landing> {
    host::landed_at(&sender.0, nonce).map(|[height, time_ms]| Landing { height, time_ms })
}

/// A restart of the chain which has declared that final blocks may be lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Loss {
    /// The timeline that it began.
    pub timeline: [u8; 32],
    /// The time of the last block that was kept.
    pub base_ms: u64,
}

/// The last such restart under rules 7 or later. Each stops the running call of a contract that uses this.
pub fn last_loss() -> Option<Loss> {
    let bytes = host::last_loss()?;
    Some(Loss {
        timeline: *bytes.first_chunk()?,
        base_ms: u64::from_le_bytes(*bytes.last_chunk()?),
    })
}

/// Whether the caller is a member's account for which its board had ever approved a key when the call began.
/// The board may then hold that account's key. It needs rules 7.
pub fn caller_was_rekeyed() -> bool {
    host::caller_was_rekeyed()
}

/// A stretch of time in which the chain made no block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Halt {
    /// The time of the last block before it.
    pub from_ms: u64,
    /// The time of the first block after it.
    pub until_ms: u64,
}

/// The halt in which this moment fell. The chain remembers 1,024 halts.
pub fn halt_at(time_ms: u64) -> Option<Halt> {
    host::halt_at(time_ms).map(|[from_ms, until_ms]| Halt { from_ms, until_ms })
}

/// A deadline, moved by the length of each halt in which it falls.
pub fn moved_deadline(mut deadline_ms: u64) -> u64 {
    while let Some(Halt { from_ms, until_ms }) = halt_at(deadline_ms) {
        deadline_ms = deadline_ms.saturating_add(until_ms - from_ms);
    }
    deadline_ms
}

/// The section that [`board!`](crate::board!) writes. `N` is 8 more than the key's length.
#[doc(hidden)]
pub const fn board_section<const N: usize>(
    store: u8,
    key: &[u8],
    skip: u16,
    goes_first: bool,
) -> [u8; N] {
    let ([skip_low, skip_high], [a, b, c, d]) =
        (skip.to_le_bytes(), (key.len() as u32).to_le_bytes());
    let mut section = [0; N];
    let (head, tail) = section.split_at_mut(8);
    head.copy_from_slice(&[store, skip_low, skip_high, goes_first as u8, a, b, c, d]);
    tail.copy_from_slice(key);
    section
}

/// Declares where the contract keeps its board, which is then its authority.
///
/// The board is a `Vec<Address>` and a `u8` threshold, which begin `skip` bytes into the value at
/// `key`. `store` is 0 for the contract's own storage, and counts the contracts that it reads from 1.
/// With `goes_first`, the members' calls pass the others that wait for the contract.
///
/// ```
/// marrowgate_sdk::board!(store = 0, key = b"o", skip = 0, goes_first = true);
/// ```
#[macro_export]
macro_rules! board {
    (store = $store:expr, key = $key:expr, skip = $skip:expr, goes_first = $first:expr $(,)?) => {
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "marrowgate.board"))]
            #[allow(dead_code)]
            static SECTION: [u8; 8 + $key.len()] =
                $crate::board_section($store, $key, $skip, $first);
        };
    };
}

//! The latest cancels that each contract has counted. A cancel undoes its call's writes, so this is how the
//! contract learns which call that was.
//!
//! They lie among the [facts](super::facts), since the contract's storage may be locked. A contract reads one
//! as if it were in its storage, so that the same module can be deployed under rules 4, where it finds none.
//!
//! Cancelling a call that only waits is cheap, so only the latest of those are kept. Each record also points
//! past them, to the last running call that was cancelled or stopped.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::Value;
use marrowgate_types::{Address, Hash, Height, Nonce, Timestamp, encode};

use crate::world::facts::Facts;
use crate::world::prepaid::Prepaid;

type Result<T> = marrowgate_state::Result<T>;

const CANCEL: u8 = 8;
/// What comes before a count in the key by which a contract asks.
const KEY: &[u8] = b"\0cancel";
/// For so many further cancels, that of a waiting call is kept.
const REMEMBERED: u64 = 64;
/// Added to a count, it names the time of that cancel.
const TIME_OF: u64 = 1 << 63;
/// For so many further cancels, the time of one is kept.
const DATED: u64 = 2 * REMEMBERED;
const INPUT_BYTES: usize = 128;
const END_BYTES: usize = 32;
/// How many of the calls before a waiting one are looked at.
pub(crate) const MOST_AHEAD: u64 = 8;

/// The SDK's `Cancelled`.
#[derive(BorshSerialize)]
pub(crate) struct Cancelled {
    was_running: bool,
    after_last_running: u64,
    held: Height,
    input_hash: Hash,
    ahead: Vec<(Address, Nonce)>,
    method: String,
    input: Vec<u8>,
    input_end: Vec<u8>,
}

impl Cancelled {
    /// `ahead` has the calls just before it in its lane, unless it was running.
    pub(crate) fn new(call: &Prepaid, input: &[u8], ahead: Option<&[Prepaid]>) -> Self {
        let of_its_block = ahead.into_iter().flatten().filter(|it| it.held == call.held);
        Self {
            was_running: ahead.is_none(),
            after_last_running: 0,
            held: call.held,
            input_hash: Hash::of(input),
            ahead: of_its_block.map(|it| (it.sender, it.nonce)).collect(),
            method: call.method.clone(),
            input: input[..input.len().min(INPUT_BYTES)].to_vec(),
            input_end: input[input.len().saturating_sub(END_BYTES)..].to_vec(),
        }
    }
}

/// The count that a key of a contract's storage asks about, if it is such a key.
pub(crate) fn count_in(key: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(key.strip_prefix(KEY)?.try_into().ok()?))
}

impl Facts {
    /// Records what has raised a contract's cancels from `count`. A stop has no record.
    pub(crate) fn add_cancel(
        &mut self,
        contract: Address,
        count: u64,
        call: Option<Cancelled>,
    ) -> Result<()> {
        let key = |count: u64| encode(&(CANCEL, contract, count));
        // The `after_last_running` of the cancel so far back, if its call only waited.
        let waited = |back: u64| {
            let Some(count) = count.checked_sub(back) else { return Result::Ok(None) };
            let record = self.cancel(contract, count)?;
            let head = record.and_then(|it| <(bool, u64)>::deserialize(&mut &it[..]).ok());
            Ok(head.and_then(|(was_running, after)| (!was_running).then_some(after)))
        };
        let after_last_running = waited(1)?.unwrap_or(count);
        let forgotten = waited(REMEMBERED)?.map(|_| (key(count - REMEMBERED), None));
        let call = call.map(|call| Cancelled { after_last_running, ..call });
        let new = call.map(|call| (key(count), Some(Value::new(encode(&call)))));
        self.0.update(forgotten.into_iter().chain(new))
    }

    /// Records when a cancel or a stop has raised a contract's cancels from `count`.
    pub(crate) fn date_cancel(
        &mut self,
        contract: Address,
        count: u64,
        time: Timestamp,
    ) -> Result<()> {
        let key = |count: u64| encode(&(CANCEL, contract, TIME_OF | count));
        let forgotten = count.checked_sub(DATED).map(|old| (key(old), None));
        self.0.update(forgotten.into_iter().chain([(key(count), Some(Value::new(encode(&time))))]))
    }

    pub(crate) fn cancel(&self, contract: Address, count: u64) -> Result<Option<Vec<u8>>> {
        Ok(self.0.get(&encode(&(CANCEL, contract, count)))?.map(|value| value.bytes))
    }
}

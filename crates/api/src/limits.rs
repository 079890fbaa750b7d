//! The size of the largest request of each kind. Clients split their work by these.

/// Transactions in one `POST /v1/transactions`.
pub const SUBMIT_TRANSACTIONS: usize = 10_000;
/// Bytes in the body of any request.
pub const SUBMIT_BYTES: usize = 4 * 1024 * 1024;
/// Ids in one `POST /v1/outcomes`.
pub const OUTCOME_IDS: usize = 10_000;
/// Addresses in one `POST /v1/balances`.
pub const BALANCE_ADDRESSES: usize = 50_000;
/// A request for this many balances or more has its state held for the next.
pub const HOLDING_ADDRESSES: usize = 10_000;
/// Entries in one page of a list.
pub const PAGE_ENTRIES: usize = 1_000;
/// Blocks in `GET /v1/activity`.
pub const ACTIVITY_BLOCKS: usize = 128;
/// Addresses that one event stream asks for.
pub const STREAM_ADDRESSES: usize = 64;
/// The longest that a request with `until` is held, unless it asks otherwise.
pub const HOLD_MS: u64 = 5_000;
/// The most that a request can ask of a node instead. Proxies commonly allow a reply 30 s.
pub const LONGEST_HOLD_MS: u64 = 25_000;
/// A sound node's knowledge is rarely a second old, so one with this age is probably cut off.
pub const SUSPECT_AGE_MS: u64 = 1_250;
/// The time between the beats of a stream that asks for them.
pub const BEAT_MS: u64 = 250;
/// The longest that any other stream stays silent, in seconds.
pub const HEARTBEAT_SECONDS: u64 = 5;

//! Ids, amounts, transactions, blocks and genesis, with their encodings and signatures.
//!
//! Nodes exchange and hash these types in borsh, which gives each value one encoding. People and
//! JSON see hashes as hexadecimal, addresses as bech32m and amounts as decimal strings.

mod action_tag;
mod address;
mod allowance;
mod amount;
mod batch;
mod block;
mod change;
mod clocks;
mod committee;
mod committees;
mod conditions;
mod epoch;
mod genesis;
mod handover;
mod hash;
pub mod json_number;
mod lanes;
mod member;
mod numbers;
mod peer;
mod positions;
mod ranges;
mod signature;
mod timeline;
mod transaction;
mod vote;

pub use address::{Address, ParseAddressError};
pub use allowance::Allowance;
pub use amount::{Amount, MAX_DECIMALS, ParseAmountError};
pub use batch::{Batch, BatchKind};
pub use block::{Block, BlockRef, Continuation, MAX_EXTENSIONS, Rules};
pub use change::{BadChange, Change, ChangeStep, Decision, MAX_NAME_BYTES, epoch_stamp};
pub use clocks::{Moment, Now};
pub use committee::{Committee, Untrusted, check_trust};
pub use committees::Committees;
pub use conditions::{Basis, Conditions, ORDER_LIFE_MS};
pub use epoch::{Epoch, Epochs, SharedEpochs, Slots};
pub use genesis::{Allocation, BadGenesis, Genesis, MAX_PRODUCERS, Params, Producer};
pub use handover::{BadWarrant, FinalDecision, Handover, Locks, Pledge, Pledges, Warrant};
pub use hash::{BatchHash, BlockHash, ChainId, Hash, ParseHexError, TxId, encode, sha256};
pub use lanes::hash_each;
pub use member::{
    APPROVAL_MS, GuardianTag, KeyChange, MAX_ORDER_MEMBERS, Motion, Order, SponsorLimit, invitation,
};
pub use numbers::{
    COUNTED_NONCES, FUEL_PER_UNIT, Fuel, Height, NONCE_WORD_UNITS, NONCES_PER_WORD, Nonce,
    ProducerId, Round, Timestamp, Units,
};
pub use peer::Peer;
pub use positions::Positions;
pub use ranges::Ranges;
pub use signature::passkey::{
    Assertion, LongAssertion, MAX_ASSERTED_BYTES, Passkey, SoftPasskey, Witness,
};
pub use signature::{Claim, SecretKey, Signature, Statement};
pub use timeline::{Lineage, Restart, Timeline, TimelineTag};
pub use transaction::{
    Action, BYTES_PER_UNIT, Body, Call, MAX_CODE_BYTES, MAX_INPUT_BYTES, MAX_MEMO_BYTES,
    MAX_MEMORY_MIB, MAX_METHOD_BYTES, MAX_READS, MAX_RESERVED_CONTRACTS, MAX_TRANSACTION_BYTES,
    Oversized, PASSKEY_UNITS, Tokens, Transaction, Transactions,
};
pub use vote::{BadCertificate, Certificate, Phase, Vote};

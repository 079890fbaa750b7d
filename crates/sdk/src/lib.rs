//! Write Marrowgate contracts in Rust.
//!
//! A method is an ordinary function, and a long job is an ordinary loop. The chain cuts it into
//! steps where it must, and lands all of its writes and transfers at once, or none of them.
//!
//! ```
//! use marrowgate_sdk::prelude::*;
//!
//! const FRIENDS: Map<Address, ()> = Map::new(b'f');
//!
//! #[contract]
//! mod gifts {
//!     use super::*;
//!
//!     fn deployer_only() {
//!         require!(context().caller == context().deployer, "only the deployer may do this");
//!     }
//!
//!     #[call(guard = deployer_only)]
//!     fn befriend(friend: Address) {
//!         FRIENDS.insert(&friend, &());
//!     }
//!
//!     #[call(guard = deployer_only)]
//!     fn give(each: Amount) {
//!         for (friend, ()) in FRIENDS.iter() {
//!             transfer(&friend, each);
//!         }
//!     }
//! }
//! # fn main() {}
//! ```
//!
//! The crate also builds natively, so that a client can share a contract's types. There `Address`
//! and `Amount` are those of `marrowgate-types`, [`hash`] and [`mul_div`] work, and whatever needs
//! a chain panics.

#![cfg_attr(all(target_arch = "wasm32", not(feature = "std")), no_std)]

extern crate alloc;

mod call;
mod callee;
mod chain;
#[doc(hidden)]
pub mod entry;
mod host;
pub mod interface;
mod math;
#[cfg(target_arch = "wasm32")]
mod money;
#[cfg(target_arch = "wasm32")]
mod runtime;
pub mod storage;
mod token;

pub use borsh;
pub use call::{Context, Event, OrFail, context, debug_with, emit, fail, fail_with, transfer};
pub use callee::Callee;
pub use chain::{
    Cancelled, Halt, Landing, Loss, Origin, board_section, caller_was_rekeyed, cancelled,
    cancelled_ms, halt_at, is_contract, landed_at, last_loss, moved_deadline, origin,
};
pub use marrowgate_sdk_macros::{collection, contract, data};
#[cfg(not(target_arch = "wasm32"))]
pub use marrowgate_types::{Address, Amount};
pub use math::{
    VoteTerms, ed25519_verify, hash, hash_of, mul_div, ristretto_sum, sha256, vote_check,
};
#[cfg(target_arch = "wasm32")]
pub use money::{Address, Amount};
pub use token::{Holders, Token};

/// What most contracts need.
pub mod prelude {
    pub use alloc::borrow::ToOwned;
    pub use alloc::boxed::Box;
    pub use alloc::string::{String, ToString};
    pub use alloc::vec::Vec;
    pub use alloc::{format, vec};

    pub use crate::storage::{ForeignMap, ForeignValue, Map, Snapshot, Value};
    pub use crate::{
        Address, Amount, Callee, OrFail, Token, collection, context, contract, data, debug, emit,
        fail, hash, hash_of, mul_div, require, transfer,
    };
}

//! The calls of the token in `contracts/token`.

use borsh::BorshSerialize;
use marrowgate_client::api::CallRequest;
use marrowgate_types::{Action, Address, Amount, Call, Units, encode};

const CODE: &[u8] = include_bytes!("../wasm/token.wasm");
/// What each holder begins with, which is more than a busy sender sends in any run.
pub(super) const MINTED: u64 = 1_000_000_000_000;
/// So many holders fit the first run of one call.
pub(super) const HOLDERS_PER_MINT: u32 = 150;
/// So many balances fit the reply of one view.
pub(super) const HOLDERS_PER_VIEW: usize = 2_000;

const UNITS_TO_MINT: Units = Units(2_000);
const UNITS_TO_SEND: Units = Units(150);

pub(super) fn deploy() -> Action {
    Action::Deploy { code: CODE.into(), reads: Vec::new() }
}

fn call(contract: Address, method: &str, input: &impl BorshSerialize, max_units: Units) -> Call {
    let (method, input) = (method.to_owned(), encode(input));
    Call { contract, method, input, value: Amount::ZERO, max_units, tip: Amount::ZERO }
}

pub(super) fn mint(token: Address, holders: &[Address]) -> Call {
    call(token, "mint", &(holders, u128::from(MINTED)), UNITS_TO_MINT)
}

pub(super) fn send(token: Address, to: Address, amount: u32) -> Call {
    call(token, "send", &(to, u128::from(amount)), UNITS_TO_SEND)
}

/// The recipient and the amount of a call that [`send`] made.
pub(super) fn sent_by(call: &Call) -> Option<(Address, u32)> {
    let (to, amount): (Address, u128) = borsh::from_slice(&call.input).ok()?;
    Some((to, amount.try_into().ok()?))
}

/// A view whose output is a `Vec<u128>`.
pub(super) fn balances(holders: &[Address]) -> CallRequest {
    CallRequest::new("balances", encode(&holders))
}

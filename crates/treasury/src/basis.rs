//! An approval with its basis, and without.

use marrowgate_types::{Call, encode};

use crate::Basis;

const SUFFIX: &str = "_on";
const BASIS_BYTES: usize = 8 + 4 + 4 + 4;

/// A call of `propose` or `approve`, as an approval that holds only on `basis`.
///
/// The contracts refuse an approval without one.
pub fn on(call: Call, basis: Basis) -> Call {
    Call { method: call.method + SUFFIX, input: [call.input, encode(&basis)].concat(), ..call }
}

/// Undoes [`on`]. Any other call stays as it is.
pub fn without_basis(mut call: Call) -> (Call, Option<Basis>) {
    let method = call.method.strip_suffix(SUFFIX).map(str::to_owned);
    let (Some(method), Some(start)) = (method, call.input.len().checked_sub(BASIS_BYTES)) else {
        return (call, None);
    };
    let basis = borsh::from_slice(&call.input.split_off(start)).ok();
    (Call { method, ..call }, basis)
}

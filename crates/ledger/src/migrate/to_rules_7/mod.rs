//! What rules 7 make of a treasury of an earlier release.
//!
//! The new modules read the storage of rules 6 as it is.
//!
//! Until rules 7 are released, the modules here are links to those that `contracts/build` makes. The
//! release replaces them with copies, which then must never change.

use marrowgate_types::Hash;

use super::{released, to_rules_6};
use crate::engine::procedures::Succession;

pub(crate) const SUCCESSION: Succession = Succession { successor, ..to_rules_6::SUCCESSION };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    let part = released::SIXTH.part(code_hash).or_else(|| to_rules_6::replaced(code_hash))?;
    Some(MODULES[part as usize]).filter(|code| Hash::of(code) != code_hash)
}

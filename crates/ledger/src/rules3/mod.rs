//! The current rules, as far as they differ from rules 2.
//!
//! The modules here are part of them: other bytes would give stored blocks other roots. So they are
//! copies, which `contracts/build` does not write.

use marrowgate_types::{Hash, Rules};

use crate::block::Rulebook;
use crate::effort::Rates;
use crate::{rules1, rules2};

/// A slot of 2 s then makes 62 MB, which is a quarter of what an ordinary disk writes meanwhile.
static RATES: Rates = Rates { byte: 32, ..rules2::rates::RATES };

pub(crate) static RULEBOOK: Rulebook =
    Rulebook { rules: Rules::CURRENT, successor, rates: &RATES, ..rules2::RULEBOOK };

const MODULES: [&[u8]; 3] =
    [include_bytes!("register.wasm"), include_bytes!("fund.wasm"), include_bytes!("ballots.wasm")];

fn successor(code_hash: Hash) -> Option<&'static [u8]> {
    let part = rules1::TREASURY.part(code_hash).or_else(|| rules2::TREASURY.part(code_hash))?;
    Some(MODULES[part as usize])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modules_of_rules_3_are_the_pinned_ones() {
        assert_eq!(
            Hash::of(&MODULES.concat()).to_string(),
            "9fd1cc28bf0ec8fb5ce6574e470b7304cb7246f549dba42a2bebd04a6dc8b73b",
            "These modules are part of rules 3. If a release has had those rules, put the old files \
             back, and bring in new ones with the move to a new version. Otherwise pin this hash."
        );
    }
}

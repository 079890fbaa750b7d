//! The current rules, as far as they differ from rules 2.
//!
//! The modules here are part of them: other bytes would give stored blocks other roots. So they are
//! copies, which `contracts/build` does not write.

mod cancels;
mod treasury;

use marrowgate_types::{Address, Hash, Rules};

use crate::block::{Accepted, Rulebook};
use crate::contracts::{BadModule, Modules};
use crate::effort::Rates;
use crate::host::IMPORTS;
use crate::terms::check_declared_once;
use crate::{rules1, rules2};

static RATES: Rates = Rates {
    // A slot of 2 s then makes 62 MB, which is a quarter of what an ordinary disk writes meanwhile.
    byte: 32,
    // A branch that is read from a file, checked and decoded.
    far_load: 5_000,
    ..rules2::rates::RATES
};

pub(crate) static RULEBOOK: Rulebook = Rulebook {
    rules: Rules::CURRENT,
    successor,
    mend: treasury::mend,
    rates: &RATES,
    prices_scanned_depth: true,
    sets_namesakes_aside: true,
    keeps_first_order: true,
    finish: |block, transactions| rules2::finish(block, &cancels::first(transactions)),
    // Computations of reservations that have ended may hold any number of places beyond `max_live`.
    most_live: |_| u64::MAX,
    accept,
    ..rules2::RULEBOOK
};

fn accept(modules: &Modules, code: &[u8], contract: Address, deployer: Address) -> Accepted {
    let module = modules.load(code, &IMPORTS)?;
    check_declared_once(&module).map_err(BadModule::Section)?;
    rules2::accept(modules, &module, contract, deployer)
}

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
            "d750732214669da4e6c9b276e896cf5a124408ccca4273d74825d1654279f216",
            "These modules are part of rules 3. If a release has had those rules, put the old files \
             back, and bring in new ones with the move to a new version. Otherwise pin this hash."
        );
    }
}

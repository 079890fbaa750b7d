//! Rules 1, as far as they differ from the current ones. They only replay stored blocks.
//!
//! Nothing in this folder may change a result: the roots of released chains depend on it.

use marrowgate_types::{Action, Address, Transaction};

use crate::Result;
use crate::block::{Accepted, Block, Rulebook};
use crate::contracts::Modules;
use crate::host::IMPORTS;

/// The host's functions up to `hash`.
const FIRST_IMPORTS: usize = 16;

pub(crate) static RULEBOOK: Rulebook =
    Rulebook { enter: |_| Ok(()), finish, accept, hold: Block::call };

fn finish(block: &mut Block, mut transactions: Vec<&Transaction>) -> Result<()> {
    // The others could not be encoded then, so only a lying leader puts one in such a block.
    transactions.retain(|transaction| {
        use Action::{Call, Cancel, Deploy, Transfer};
        matches!(
            transaction.body().action,
            Transfer { .. } | Deploy { .. } | Call(_) | Cancel { .. }
        )
    });
    block.run_transactions(&transactions)
}

fn accept<'a>(modules: &Modules, code: &'a [u8], _: Address, _: Address) -> Accepted<'a> {
    modules.load(code, &IMPORTS[..FIRST_IMPORTS]).map(|_| (code, None))
}

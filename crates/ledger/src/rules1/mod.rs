//! Rules 1, as far as they differ from rules 2. They only replay stored blocks.
//!
//! Nothing in this folder may change a result: the roots of released chains depend on it.

mod release;

use std::cmp::Reverse;

use marrowgate_types::{Action, Address, Params, Rules, Transaction};

use crate::Result;
use crate::block::{Accepted, Block, Rulebook};
use crate::contracts::Modules;
use crate::effort::{Effort, Rates};
use crate::host::IMPORTS;
use crate::schedule::Live;
use crate::upgrade::Released;
use crate::world::World;

/// The host's functions up to `hash`.
const FIRST_IMPORTS: usize = 16;

/// The treasury of the first release.
pub(crate) const TREASURY: Released = Released([
    "5db5999a3fe2144c91431b313b5bdd7171caecc14271c181768a1e2b906454db",
    "9b3df2d4b0a7261960deb4ca287f57e99462bccceaf811121b3d1bf20e7f28e2",
    "f9dd9ed74f34482b6c6c1139d7ab1f3a736283de41524da9e4df1d5669728d11",
]);

static RATES: Rates = Rates {
    instruction: 9,
    host: 3,
    start: 2,
    size: 2,
    lookup: 9_000,
    repeated_lookup: 9_000,
    handling: 100,
    loading: 100,
    page: 10_000,
    byte: 0,
    far_load: 0,
};

pub(crate) static RULEBOOK: Rulebook = Rulebook {
    rules: Rules::FIRST,
    successor: |_| None,
    mend: |_, _, _, _| Ok(()),
    rates: &RATES,
    prices_scanned_depth: false,
    sets_namesakes_aside: false,
    keeps_first_order: false,
    most_folded: |_| u64::MAX,
    first_run: |params| params.step_units,
    queue,
    ahead,
    finish,
    most_live: |charter| charter.params.max_live,
    accept,
    hold: release::hold,
    refile: release::refile,
};

/// A whole block's effort.
fn whole(params: &Params) -> u64 {
    let continuations = RATES.instruction * params.block_units.to_fuel().0;
    continuations.max(240 * params.ordinary_units.0)
}

/// Offers the next part of the block one in `parts` of what is left.
fn offer(block: &mut Block, parts: u64) {
    let left = whole(&block.world.charter.params).saturating_sub(block.effort.spent());
    block.effort.offer(left / parts);
}

fn ahead(block: &mut Block) -> Result<()> {
    block.run_continuations(false)?;
    // Whatever their code and pages took, an eighth is left for calls.
    let whole = whole(&block.world.charter.params);
    block.effort = Effort::new(&RATES, block.effort.spent().min(whole - whole / 8));
    offer(block, 4);
    release::grant_places(block)?;
    offer(block, 2);
    release::release(block, u64::MAX)
}

/// The highest tip, then the least prepaid work left, then the earliest start.
fn queue(world: &mut World) -> Result<Vec<Live>> {
    let mut queue = world.schedule.all()?;
    queue.sort_by_key(|live| (Reverse(live.call.tip), live.units_left(), live.progress.started));
    Ok(queue)
}

fn finish(block: &mut Block, mut transactions: Vec<&Transaction>) -> Result<()> {
    // The others could not be encoded then, so only a lying leader puts one in such a block.
    transactions.retain(|transaction| {
        use Action::{Call, Cancel, Deploy, Transfer};
        matches!(
            transaction.body().action,
            Transfer { .. } | Deploy { .. } | Call(_) | Cancel { .. }
        )
    });
    block.effort.spend_on_handling(&transactions);
    offer(block, 1);
    block.apply_all(&transactions)?;
    release::release(block, block.owed_releases)
}

fn accept(modules: &Modules, code: &[u8], _: Address, _: Address) -> Accepted {
    modules.load(code, &IMPORTS[..FIRST_IMPORTS]).map(|_| (None, None))
}

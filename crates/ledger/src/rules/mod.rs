//! Each version of the rules, as a table of data. No code runs here.
//!
//! A released version never changes, because its blocks must replay to the same roots. To change a
//! result, add a field to [`Rulebook`], give the released versions the value that keeps their
//! results, and read the field where the result is decided.

pub(crate) mod calls;
pub mod costs;
mod limits;
pub(crate) mod memory;
mod rates;

use marrowgate_types::{Action, Body, Conditions, KeyChange, Rules, Units};
use marrowgate_vm::Features;

use self::calls::CallRules;
use self::costs::Prices;
pub(crate) use self::limits::Limits;
use self::memory::LargeMemory;
pub(crate) use self::rates::{Rates, Scale};
use crate::{Fault, Result};

pub(crate) const BAD_RULES: Fault = Fault::Corrupt("version of the rules");

/// The data in which versions of the rules differ.
pub(crate) struct Rulebook {
    pub(crate) rules: Rules,
    /// What the host's functions cost.
    pub(crate) prices: Prices,
    /// How much a call may ask of them.
    pub(crate) limits: Limits,
    /// How calls are kept apart.
    pub(crate) calls: CallRules,
    /// The parts of WebAssembly that a new module may use. They only grow.
    pub(crate) features: Features,
    /// With it, a call may ask for more memory, and a step ends by the pages that it touches.
    pub(crate) large_memory: Option<LargeMemory>,
    /// What work counts as in a block's effort.
    pub(crate) rates: Rates,
    /// Whether effort counts every chunk that work takes for the first time. Otherwise it counts each
    /// key, and only the chunks that lie far down.
    pub(crate) counts_chunks: bool,
    /// How many of the host's functions a new module may import. Their list only grows at its end.
    pub(crate) imports: usize,
    /// Whether an account whose address begins like an earlier one's lies in a tree of its own.
    pub(crate) sets_namesakes_aside: bool,
    /// Whether a board's calls wait for those that rules 1 parked. Those had one lane, so the
    /// board's own earlier calls are among them.
    pub(crate) keeps_first_order: bool,
    /// Whether `max_live`, and one more for each reservation, bounds the live computations.
    /// Otherwise those of reservations that have ended do not keep a new one from its place.
    pub(crate) bounds_reserved_places: bool,
    /// Whether a module that declares one of the ledger's custom sections twice is refused.
    pub(crate) refuses_repeated_sections: bool,
    /// Whether a transaction of over [`costs::FREE_LOSER_BYTES`] pays for its size though it has lost its nonce.
    pub(crate) charges_large_losers: bool,
    /// Whether the calls that leave their lines in the first block after a halt see that block's time.
    /// Otherwise they see the time at which the halt began.
    pub(crate) shows_the_end_of_a_halt: bool,
    /// Whether the events that do not fit a receipt go to a log. Otherwise they fail the call.
    pub(crate) logs_more_events: bool,
    /// Whether contracts can be callable, and upgradable as a treasury of an earlier release then is.
    pub(crate) has_upgrades: bool,
    /// Whether the receipt of a call lists the accounts that it paid.
    pub(crate) lists_payees: bool,
    /// Whether members' accounts have keys and sponsors, and are never namesakes.
    pub(crate) has_members: bool,
    /// Whether an approval holds only in its [term](crate::world::boards), and a declared board is always
    /// the authority. A batch of invitations then dates from its proposal, voids earlier links, and holds up every take-back.
    pub(crate) has_terms: bool,
    /// Whether keys that disagree [freeze their account](crate::world::keyrings), every defence of one is
    /// free, and a key's delay follows every halt. Otherwise it follows the first.
    pub(crate) has_disputes: bool,
    /// Whether a new price leaves members the same units of their default allowance, and the last slot of an
    /// earlier block time is no halt.
    pub(crate) follows_new_params: bool,
    /// Whether the receipt of a member who cannot pay says why their sponsor did not.
    pub(crate) names_sponsor_limit: bool,
    /// Whether a transaction can have [conditions](Conditions), and an order must name its basis.
    pub(crate) has_conditions: bool,
    /// Whether the ledger records [when a long call lands](crate::world::landings), and a board's call can
    /// [give way](crate::engine::scheduler::giving_way) to one.
    pub(crate) dates_landings: bool,
    /// Whether contracts learn of a restart that [declares a loss](crate::engine::losses).
    pub(crate) records_losses: bool,
    /// Whether a change of an account's keys names [its key's turn](crate::world::keyrings), and every halt is
    /// added to its delay.
    pub(crate) has_key_turns: bool,
}

const FIRST: Rulebook = Rulebook {
    rules: Rules::FIRST,
    prices: costs::FIRST,
    limits: limits::FIRST,
    calls: calls::FIRST,
    features: Features::INTEGER,
    large_memory: None,
    rates: rates::FIRST,
    counts_chunks: false,
    // Up to `hash`.
    imports: 16,
    sets_namesakes_aside: false,
    keeps_first_order: false,
    bounds_reserved_places: true,
    refuses_repeated_sections: false,
    charges_large_losers: false,
    shows_the_end_of_a_halt: false,
    logs_more_events: false,
    has_upgrades: false,
    lists_payees: false,
    has_members: false,
    has_terms: false,
    has_disputes: false,
    follows_new_params: false,
    names_sponsor_limit: false,
    has_conditions: false,
    dates_landings: false,
    records_losses: false,
    has_key_turns: false,
};

const SECOND: Rulebook = Rulebook {
    rules: Rules::SECOND,
    rates: rates::SECOND,
    // Up to `halt_at`.
    imports: 19,
    ..FIRST
};

const THIRD: Rulebook = Rulebook {
    rules: Rules::THIRD,
    prices: costs::THIRD,
    rates: rates::THIRD,
    sets_namesakes_aside: true,
    keeps_first_order: true,
    bounds_reserved_places: false,
    refuses_repeated_sections: true,
    ..SECOND
};

const FOURTH: Rulebook = Rulebook {
    rules: Rules::FOURTH,
    // Up to `debug`.
    imports: 26,
    rates: rates::FOURTH,
    counts_chunks: true,
    features: Features::WITH_FLOATS,
    large_memory: Some(memory::FOURTH),
    charges_large_losers: true,
    shows_the_end_of_a_halt: true,
    logs_more_events: true,
    has_upgrades: true,
    lists_payees: true,
    has_members: true,
    ..THIRD
};

const FIFTH: Rulebook = Rulebook {
    rules: Rules::FIFTH,
    calls: calls::FIFTH,
    has_terms: true,
    has_disputes: true,
    follows_new_params: true,
    ..FOURTH
};

const SIXTH: Rulebook = Rulebook {
    rules: Rules::SIXTH,
    calls: calls::SIXTH,
    rates: rates::SIXTH,
    names_sponsor_limit: true,
    // Up to `token_accept`.
    imports: 35,
    has_conditions: true,
    ..FIFTH
};

const SEVENTH: Rulebook = Rulebook {
    rules: Rules::SEVENTH,
    calls: calls::SEVENTH,
    // Up to `caller_was_rekeyed`.
    imports: 39,
    dates_landings: true,
    records_losses: true,
    has_key_turns: true,
    ..SIXTH
};

/// It raises one price, so that a node which ran a call under other rules would find another root.
#[cfg(debug_assertions)]
const TRIAL: Rulebook = {
    let mut trial = Rulebook { rules: Rules::TRIAL, ..SEVENTH };
    trial.prices.transfer.base.0 += marrowgate_types::FUEL_PER_UNIT;
    trial
};

const RULEBOOKS: &[Rulebook; Rules::ALL.len()] = &[
    FIRST,
    SECOND,
    THIRD,
    FOURTH,
    FIFTH,
    SIXTH,
    SEVENTH,
    #[cfg(debug_assertions)]
    TRIAL,
];

/// That of [`Rules::CURRENT`].
pub(crate) const CURRENT: &Rulebook = &SEVENTH;

impl Rulebook {
    pub(crate) fn of(rules: Rules) -> Result<&'static Self> {
        RULEBOOKS.iter().find(|it| it.rules == rules).ok_or(BAD_RULES)
    }

    /// The least units that a call pays once it has begun, for asking for this much memory.
    pub(crate) fn least_units(&self, max_memory_mib: u16) -> Units {
        let each = self.large_memory.as_ref().map_or(0, |it| it.least_units_per_mib.0);
        Units(each * u64::from(max_memory_mib))
    }

    /// Whether this version has the transaction's form. A block ignores one whose form it lacks:
    /// that version's release could not decode it, so only a lying leader includes one.
    pub(crate) fn has_form(&self, body: &Body) -> bool {
        self.has_action(&body.action)
            && (self.has_members || body.key.is_none())
            && (self.has_conditions || body.conditions == Conditions::NONE)
    }

    fn has_action(&self, action: &Action) -> bool {
        let since = match action {
            Action::Transfer { .. }
            | Action::Deploy { .. }
            | Action::Call(_)
            | Action::Cancel { .. } => Rules::FIRST,
            Action::TopUp { .. }
            | Action::Stop { .. }
            | Action::Reserve { .. }
            | Action::Unreserve { .. }
            | Action::SetAuthority { .. } => Rules::SECOND,
            Action::Keys(KeyChange::Keep { .. } | KeyChange::EndDispute) => Rules::FIFTH,
            Action::Guard { motion, .. } if motion.order.most().is_some() => Rules::SIXTH,
            Action::TransferWithMemo { .. } | Action::Keys(_) | Action::Guard { .. } => {
                Rules::FOURTH
            }
            Action::CallWithMemory { .. }
            | Action::DeployUpgradable { .. }
            | Action::Upgrade { .. }
            | Action::ApproveUpgrade { .. } => Rules::FOURTH,
            Action::Change(_) => Rules::FOURTH,
            Action::TransferToken { .. } | Action::CallWithTokens { .. } => Rules::SIXTH,
        };
        since <= self.rules
    }
}

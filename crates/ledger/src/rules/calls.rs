//! How one version of the rules keeps calls from misleading each other, and from holding each other up.

use marrowgate_types::Params;

use super::memory::MIB;

/// Unless one says otherwise, a block goes by its own rules, whatever its calls have pinned.
pub(crate) struct CallRules {
    /// Whether a callee has a time of its own and stays within its callers' caps, and whether a view
    /// keeps what its callees do until it ends.
    pub(crate) isolates_callees: bool,
    /// Whether a call waits for its callees' upgrades however many they are, and keeps its place in
    /// its line where that is safe. Otherwise it always gives that up, and fails at the ninth.
    pub(crate) outwaits_upgrades: bool,
    /// Whether a turn is lengthened only by loading its line's own module, and the orders of release
    /// remember their effort from one helping to the next.
    pub(crate) evens_turns: bool,
    /// Whether calls that wait for the pool of memory have a lane and a claim of their own.
    pub(crate) has_large_lane: bool,
    /// Whether a block's bounds cover whole receipts, whole frozen states, the bytes of guaranteed
    /// steps and the code of callees.
    pub(crate) counts_whole_sizes: bool,
    /// Whether a kept snapshot leaves out those that its store had kept, which nothing could open. That
    /// changes the depth of its keys, and so a price, so a call goes by the rules that it has pinned.
    pub(crate) flattens_snapshots: bool,
    /// Whether opened snapshots have numbers that no named contract could have. A call holds such numbers, so it
    /// goes by the rules that it has pinned.
    pub(crate) numbers_snapshots_apart: bool,
    /// Whether a contract's upgrades are numbered. Otherwise they go by their position in a helping,
    /// which two in one block can share.
    pub(crate) numbers_upgrades: bool,
    /// Whether a contract can read [which of its calls were cancelled](crate::world::cancels).
    pub(crate) names_cancels: bool,
    /// Whether a callable contract's migration may be long, and a callee may be told a time before the present.
    /// A call goes by the rules that it has pinned.
    pub(crate) upgrades_lock_callees: bool,
    /// Whether a call that has only viewed other contracts may still become long. It goes by the rules that
    /// it has pinned.
    pub(crate) views_may_go_long: bool,
    /// Whether a contract may spend what it has paid to itself once it has viewed another. A frozen call
    /// does not keep that.
    pub(crate) views_refresh_funds: bool,
    /// Whether cheap new calls keep their effort: the lines get less at scale, and a dear call leaves
    /// room for the far cheaper ones behind it.
    pub(crate) shields_cheap_calls: bool,
    /// Whether extensions take over most folding at scale, and go on with a step that offers nothing if
    /// little else is live.
    pub(crate) extends_all_long_work: bool,
    /// Whether the next block releases one more waiting call for each new one that has joined a moving line.
    pub(crate) repays_lines: bool,
    /// Whether every second block gives its spare units by stake, whatever the tips.
    pub(crate) favours_stakes: bool,
    /// Whether a call leaves a kept place to an earlier one that waits for it in the same line.
    pub(crate) keeps_order_for_kept_places: bool,
    /// Whether a top-up fails if it buys units at a pinned price above its `max_price`.
    pub(crate) limits_top_ups: bool,
}

pub(super) const FIRST: CallRules = CallRules::all(false);
pub(super) const FIFTH: CallRules = CallRules::all(true);
pub(super) const SIXTH: CallRules = CallRules {
    upgrades_lock_callees: false,
    views_may_go_long: true,
    shields_cheap_calls: true,
    extends_all_long_work: true,
    ..FIFTH
};
pub(super) const SEVENTH: CallRules = CallRules {
    views_refresh_funds: false,
    repays_lines: true,
    favours_stakes: true,
    keeps_order_for_kept_places: true,
    limits_top_ups: true,
    ..SIXTH
};

impl CallRules {
    const fn all(holds: bool) -> Self {
        Self {
            isolates_callees: holds,
            outwaits_upgrades: holds,
            evens_turns: holds,
            has_large_lane: holds,
            counts_whole_sizes: holds,
            flattens_snapshots: holds,
            numbers_snapshots_apart: holds,
            numbers_upgrades: holds,
            names_cancels: holds,
            upgrades_lock_callees: true,
            views_may_go_long: false,
            views_refresh_funds: true,
            shields_cheap_calls: false,
            extends_all_long_work: false,
            repays_lines: false,
            favours_stakes: false,
            keeps_order_for_kept_places: false,
            limits_top_ups: false,
        }
    }
}

/// Nothing cuts a first run short, so loading its callees must fit a slot: this takes four tenths of one
/// at the worst. With slots of 2 s, it is more than a first run can pay for.
pub(crate) fn most_callee_code_bytes(params: &Params) -> u64 {
    (4_096 * params.block_time_ms).max(MIB)
}

//! The code that only earlier versions of the rules run, to replay their stored blocks.
//!
//! Nothing here may change a result: the roots of released chains depend on it. When the engine
//! stops doing what a released version did, the old code moves here.
//!
//! Earlier rules differ in these ways, or leave these traces:
//!
//! - Rules 1: a contract has no authority unless it declares a board. A waiting call runs before the
//!   board's lane, and a frozen one has no patches.
//! - Rules 1 and 2: a call does not pay for the depth of a snapshot's entries, so far chunks can end its
//!   first run even if it is capped. Accounts may lie over 12 branches deep.
//! - Rules 1 to 3: a transaction pays nothing if its nonce was used then.
//! - Rules 4: there are no terms, so an approval counts whenever its member is on the board. A guaranteed
//!   step can make 12 MB.
//! - Rules 5: blocks carry no plan of extensions. An upgrade that waits across the move fails as
//!   `overtaken`.
//!
//! A waiting call keeps its prices, but takes any new bound from the present rules.

pub(crate) mod rules1;
pub(crate) mod rules2;
pub(crate) mod rules3;
pub(crate) mod rules4_keys;
pub(crate) mod rules4_motions;
pub(crate) mod rules5_callees;
mod rules5_motions;
pub(crate) mod rules5_orders;

//! The code that only earlier versions of the rules run, to replay their stored blocks.
//!
//! Nothing here may change a result: the roots of released chains depend on it. When the engine
//! stops doing what a released version did, the old code moves here.

pub(crate) mod rules1;
pub(crate) mod rules2;
pub(crate) mod rules3;
pub(crate) mod rules4_keys;
pub(crate) mod rules4_motions;
pub(crate) mod rules5_callees;
mod rules5_motions;
pub(crate) mod rules5_orders;

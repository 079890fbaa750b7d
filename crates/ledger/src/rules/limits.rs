//! How much one call may ask of the host.

use std::fmt;

use crate::{Cause, Limit};

/// The value of each [`Limit`] in one version of the rules. A call keeps those that it pinned.
pub(crate) struct Limits {
    key_bytes: usize,
    value_bytes: usize,
    output_bytes: usize,
    view_output_bytes: usize,
    event_name_bytes: usize,
    event_bytes: usize,
    all_event_bytes: usize,
    hash_bytes: usize,
    iterators: usize,
    snapshots: usize,
    call_input_bytes: usize,
    call_depth: usize,
    sum_fuel: usize,
    purses: usize,
}

pub(super) const FIRST: Limits = Limits {
    key_bytes: 256,
    value_bytes: 8 * 1024,
    output_bytes: 4 * 1024,
    view_output_bytes: 1024 * 1024,
    event_name_bytes: 64,
    event_bytes: 4 * 1024,
    all_event_bytes: 16 * 1024,
    hash_bytes: 32 * 1024,
    iterators: 16,
    snapshots: 16,
    call_input_bytes: marrowgate_types::MAX_INPUT_BYTES,
    call_depth: 8,
    // With the price of reaching the host, it fits a least step.
    sum_fuel: 124_000,
    purses: 8,
};

impl Limits {
    const fn most(&self, limit: Limit) -> usize {
        match limit {
            Limit::KeyBytes => self.key_bytes,
            Limit::ValueBytes => self.value_bytes,
            Limit::OutputBytes => self.output_bytes,
            Limit::ViewOutputBytes => self.view_output_bytes,
            Limit::EventNameBytes => self.event_name_bytes,
            Limit::EventBytes => self.event_bytes,
            Limit::AllEventBytes => self.all_event_bytes,
            Limit::HashBytes => self.hash_bytes,
            Limit::Iterators => self.iterators,
            Limit::Snapshots => self.snapshots,
            Limit::CallInputBytes => self.call_input_bytes,
            Limit::CallDepth => self.call_depth,
            Limit::SumFuel => self.sum_fuel,
            Limit::Purses => self.purses,
        }
    }

    pub(crate) fn check(&self, limit: Limit, size: usize) -> Result<(), Cause> {
        if size <= self.most(limit) { Ok(()) } else { Err(Cause::Limit(limit)) }
    }
}

impl Limit {
    /// The most that a new call is allowed.
    pub const fn most(self) -> usize {
        super::CURRENT.limits.most(self)
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self {
            Self::KeyBytes => "bytes in a key",
            Self::ValueBytes => "bytes in a value",
            Self::OutputBytes => "bytes of output from a call",
            Self::ViewOutputBytes => "bytes of output from a view",
            Self::EventNameBytes => "bytes in an event's name",
            Self::EventBytes => "bytes of data in an event",
            Self::AllEventBytes => "bytes of events in a receipt",
            Self::HashBytes => "bytes hashed at once",
            Self::Iterators => "open iterators",
            Self::Snapshots => "snapshots opened by a call",
            Self::CallInputBytes => "bytes of input to another contract",
            Self::CallDepth => "contracts that wait for each other in a call",
            Self::SumFuel => "fuel for one sum of points",
            Self::Purses => "tokens that one call moves for itself and its callees",
        };
        write!(f, "at most {} {what}", self.most())
    }
}

//! What a host call gives: its result, or why it did not return.

use marrowgate_state::StateError;
use marrowgate_vm::{GuestError, Interrupt};

use crate::{Cause, Fault};

/// Why a host call did not return.
pub(crate) struct Stop(pub(crate) Interrupt<Cause>);
pub(crate) type Answer<T> = Result<T, Stop>;

impl From<Cause> for Stop {
    fn from(cause: Cause) -> Self {
        Self(Interrupt::Stop(cause))
    }
}

impl From<GuestError> for Stop {
    fn from(error: GuestError) -> Self {
        Self(error.into())
    }
}

impl From<StateError> for Stop {
    fn from(error: StateError) -> Self {
        Self(Interrupt::Fault(error.into()))
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        Self(Interrupt::Fault(fault.into()))
    }
}

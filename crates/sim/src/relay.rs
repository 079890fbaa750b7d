//! Calls in which one contract pays another, which pays an account.

use marrowgate_types::{Action, Address, Amount, Call, Units};

use crate::Setup;

const METHOD: &str = "relay";

/// The two relays, which the deployer makes after the workers.
pub(crate) fn relays(setup: &Setup) -> [Address; 2] {
    [0, 1].map(|at| Setup::worker(setup.workers + at))
}

pub(crate) fn deployment() -> Action {
    let code = wat::parse_str(include_str!("relay.wat")).expect("the relay is valid");
    Action::Deploy { code, reads: Vec::new() }
}

pub(crate) fn call(setup: &Setup, value: Amount, traps: bool) -> Call {
    let [contract, next] = relays(setup);
    let input = next.0.into_iter().chain(traps.then_some(1)).collect();
    Call { contract, method: METHOD.into(), input, value, max_units: Units(100), tip: Amount::ZERO }
}

/// What a call leaves with its payee if it succeeds, unless it is no relay's. The relays keep nothing.
pub(crate) fn credit(call: &Call) -> Option<(Address, Amount)> {
    (call.method == METHOD).then_some((Address([0; 32]), call.value))
}

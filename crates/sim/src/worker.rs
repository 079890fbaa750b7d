//! Calls of the worker contract, and what each must do.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ledger::sandbox::{FAUCET, Sandbox};
use marrowgate_ledger::{Simulation, State};
use marrowgate_types::{Address, Amount, Call, Nonce, Params, Units, encode};

pub(crate) static CODE: LazyLock<Vec<u8>> = LazyLock::new(|| version(0));
pub(crate) const DIGEST_KEY: &[u8] = b"d";
const METHOD: &str = "work";

/// A worker, before and after its first call, on a chain where no call is ever cut.
static UNCUT: LazyLock<(Address, [State; 2])> = LazyLock::new(|| {
    let (step_units, max_live) = (Units(1_000_000), 1);
    let params = Params { step_units, block_units: step_units, max_live, ..Params::default() };
    let mut sandbox = Sandbox::with_params(params);
    let contract = sandbox.deploy(FAUCET, &CODE, &[]);
    sandbox.fund(contract, crate::FUNDS);
    let unused = sandbox.state().clone();
    sandbox.call(FAUCET, Work::of(1).call(contract));
    (contract, [unused, sandbox.state().clone()])
});

/// The worker with other bytes for each number. All versions do the same, at the same price.
pub(crate) fn version(number: u8) -> Vec<u8> {
    let code = wat::parse_str(include_str!("worker.wat")).expect("the worker is valid");
    // A custom section called `v`.
    [&code[..], &[0, 3, 1, b'v', number]].concat()
}

/// The input of a call. A least step holds about 100 rounds, or 30 that pay.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Work {
    /// Goes into the digest.
    pub salt: u64,
    /// How long it runs. It is at least 1.
    pub rounds: u32,
    /// How many of the rounds pay one base unit, each to another address.
    pub payees: u32,
    /// Whether it traps once all is done.
    pub traps: bool,
    /// Whether it keeps its salt on more pages than a step may touch, beyond an ordinary memory.
    pub sprawls: bool,
}

impl Work {
    /// Work that pays nobody and succeeds.
    pub fn of(rounds: u32) -> Self {
        Self { salt: rounds.into(), rounds, payees: 0, traps: false, sprawls: false }
    }

    /// The memory to send it with.
    pub fn max_memory_mib(self) -> Option<u16> {
        self.sprawls.then_some(3)
    }

    /// The call, with enough units.
    pub fn call(self, contract: Address) -> Call {
        let for_work = 100 + 3 * u64::from(self.rounds) + 7 * u64::from(self.payees);
        let max_units = Units(for_work + 3_000 * u64::from(self.sprawls));
        let (method, input) = (METHOD.into(), encode(&self));
        Call { contract, method, input, value: Amount::ZERO, max_units, tip: Amount::ZERO }
    }

    pub(crate) fn in_call(call: &Call) -> Option<Self> {
        borsh::from_slice(&call.input).ok().filter(|_| call.method == METHOD)
    }

    /// The digest that it leaves and returns.
    pub(crate) fn digest(self, before: Option<u64>) -> u64 {
        let mix = |word: u64| word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        let first = mix(before.unwrap_or(0).wrapping_add(self.salt));
        (0..self.rounds).fold(0, |word: u64, _| mix(word.wrapping_add(first)))
    }

    pub(crate) fn credits(self) -> impl Iterator<Item = (Address, Amount)> {
        (0..self.payees.min(self.rounds)).map(|round| (payee(round), Amount(1)))
    }
}

pub(crate) fn payee(number: u32) -> Address {
    let mut payee = [0; 32];
    payee[..4].copy_from_slice(&number.to_le_bytes());
    Address(payee)
}

/// The same call run in one piece. Its cost and its ending depend on the storage only by whether
/// there is a digest yet.
pub(crate) fn uncut(call: &Call, has_digest: bool) -> Simulation {
    let (contract, states) = &*UNCUT;
    let call = Call { contract: *contract, ..call.clone() };
    let memory = Work::in_call(&call).and_then(Work::max_memory_mib);
    let whole = states[usize::from(has_digest)].rerun(
        FAUCET,
        Nonce::ZERO,
        &call.with_memory(memory),
        u64::MAX,
    );
    whole.expect("memory does not fail").expect("it is a call")
}

//! Payouts in a token, and its holders' transfers.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ledger::State;
use marrowgate_types::{Action, Address, Amount, Call, Tokens, Units, encode};
use rand::{Rng, RngExt};

use crate::setup::{USERS, address, pick};

pub(crate) const METHOD: &str = "issue";
/// What each payout mints for its caller.
pub(crate) const REWARD: u128 = 1_000;

/// The input of a call of the issuer.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Payout {
    pub(crate) payees: u32,
    pub(crate) traps: bool,
}

impl Payout {
    pub(crate) fn in_call(call: &Call) -> Option<Self> {
        borsh::from_slice(&call.input).ok().filter(|_| call.method == METHOD)
    }

    pub(crate) fn call(&self, contract: Address) -> Call {
        let (method, input) = (METHOD.into(), encode(self));
        Call {
            contract,
            method,
            input,
            value: Amount::ZERO,
            max_units: Units(8_000),
            tip: Amount::ZERO,
        }
    }
}

pub(crate) fn deployment() -> Action {
    let code = wat::parse_str(include_str!("issuer.wat")).expect("the issuer is valid");
    Action::Deploy { code, reads: Vec::new() }
}

/// Something that a user does with the token.
pub(crate) fn draw(token: Address, user: Address, state: &State, random: &mut impl Rng) -> Action {
    let mut open = state.open_calls_of(user).map(|it| it.expect("memory does not fail"));
    let payout = open.find(|it| it.call().is_some_and(|call| call.contract == token));
    if let Some(payout) = payout.filter(|_| random.random()) {
        return Action::Cancel { nonce: payout.nonce };
    }
    let tokens = Tokens { token, amount: Amount(random.random_range(0..REWARD / 2)) };
    if random.random_ratio(3, 4) {
        let to = address("user", random.random_range(0..USERS + 2));
        return Action::TransferToken { to, tokens, memo: None };
    }
    // Over 256 credits are staged in a layer of their own.
    let payout =
        Payout { payees: pick(random, &[0, 0, 40, 300]), traps: random.random_ratio(1, 5) };
    Action::Call(payout.call(token)).with_tokens(random.random_ratio(1, 3).then_some(tokens))
}

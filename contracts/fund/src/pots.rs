//! The pots. The fund's balance always covers them and the cash-outs that are set aside.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Digest, Pot, Pots};

/// By the hash of a pot.
#[collection]
const HELD: Map<Digest, Amount> = Map::new(b'Q');
/// The sum of all pots, so that no payment reads each, and [`Pots::since_height`].
#[collection]
const TOTAL: Value<(Amount, u64)> = Value::new(b'I');

pub(crate) fn held(pot: Pot) -> Amount {
    HELD.get(&hash_of(&pot)).unwrap_or_default()
}

pub(crate) fn total() -> Amount {
    TOTAL.get().unwrap_or_default().0
}

pub(crate) fn all() -> Pots {
    let since_height = TOTAL.get().map(|(_, height)| height);
    Pots { total: total(), tax: held(Pot::Tax), equity: held(Pot::Equity), since_height }
}

pub(crate) fn fill(pot: Pot, amount: Amount) {
    if amount > Amount::ZERO {
        adjust(pot, amount, Amount::ZERO);
    }
}

pub(crate) fn take(pot: Pot, amount: Amount) {
    require!(
        amount <= held(pot),
        "the pot holds too little: see `treasury show`. A payout that runs fills it only when it ends"
    );
    adjust(pot, Amount::ZERO, amount);
}

fn adjust(pot: Pot, more: Amount, less: Amount) {
    let (total, since) = TOTAL.get().unwrap_or((Amount::ZERO, context().height));
    HELD.insert(&hash_of(&pot), &(held(pot) + more - less));
    TOTAL.set(&(total + more - less, since));
}

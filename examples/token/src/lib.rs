//! A token that other contracts can move, within what each holder allows them.
//!
//! Every call pays for the module's size, and a token is called often, so this one does without `std`.

#![no_std]

use marrowgate_sdk::prelude::*;

const BALANCES: Map<Address, u128> = Map::new(b'b');
/// By holder and spender.
const ALLOWANCES: Map<(Address, Address), u128> = Map::new(b'a');

#[contract(callable)]
mod methods {
    use super::*;

    #[event]
    pub struct Sent {
        pub from: Address,
        pub to: Address,
        pub amount: u128,
    }

    #[init]
    fn init(supply: u128) {
        BALANCES.insert(&context().caller, &supply);
    }

    /// The caller may be a contract, which then sends its own tokens.
    #[call(open)]
    fn send(to: Address, amount: u128) {
        shift(context().caller, to, amount);
    }

    #[call(open)]
    fn allow(spender: Address, amount: u128) {
        ALLOWANCES.insert(&(context().caller, spender), &amount);
    }

    #[call(open)]
    fn send_from(from: Address, to: Address, amount: u128) {
        let key = (from, context().caller);
        let left = ALLOWANCES.get(&key).unwrap_or(0).checked_sub(amount);
        ALLOWANCES.insert(&key, &left.or_fail("the holder has not allowed that much"));
        shift(from, to, amount);
    }

    #[view]
    fn balance(of: Address) -> u128 {
        BALANCES.get(&of).unwrap_or(0)
    }
}

fn shift(from: Address, to: Address, amount: u128) {
    let left = BALANCES.get(&from).unwrap_or(0).checked_sub(amount);
    BALANCES.insert(&from, &left.or_fail("the holder has too few tokens"));
    BALANCES.insert(&to, &(BALANCES.get(&to).unwrap_or(0) + amount));
    emit(&methods::Sent { from, to, amount });
}

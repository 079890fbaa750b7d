//! A savings book whose deposits are a token, worth one coin each.
//!
//! The ledger keeps the balances, so the book stores nothing. Savers pay each other with `marrowgate transfer
//! --token`, also while the book is locked. One call pays interest to 400,000 of them, who all see it in the
//! same block.

#![no_std]

use marrowgate_sdk::prelude::*;

const MILLION: u128 = 1_000_000;

#[contract]
mod methods {
    use super::*;

    fn owner_only() {
        require!(context().caller == context().deployer, "only the book's owner may do this");
    }

    #[call(payable)]
    fn deposit() {
        Token::mint(&context().caller, context().value);
    }

    /// Pays out the tokens that are attached.
    #[call]
    fn withdraw() {
        let amount = Token::own().accept();
        Token::burn(amount);
        transfer(&context().caller, amount);
    }

    /// Adds so many millionths to every balance. The book's coins must cover all of them afterwards.
    #[call(payable, guard = owner_only)]
    fn pay_interest(millionths: u32) -> Amount {
        let mut total = Amount::ZERO;
        for (saver, balance) in Token::own().holders() {
            let interest = share(balance, millionths);
            Token::mint(&saver, interest);
            total += interest;
        }
        require_cover(total, Amount::ZERO);
        total
    }

    /// The same, paid out in coins.
    #[call(payable, guard = owner_only)]
    fn pay_bonus(millionths: u32) -> Amount {
        let mut total = Amount::ZERO;
        for (saver, balance) in Token::own().holders() {
            let bonus = share(balance, millionths);
            transfer(&saver, bonus);
            total += bonus;
        }
        require_cover(Amount::ZERO, total);
        total
    }

    /// Opens accounts for made-up savers, to try the book at its size.
    #[call(payable, guard = owner_only)]
    fn seed(savers: u32, each: Amount) {
        for number in 0..savers {
            Token::mint(&Address(hash_of(&number)), each);
        }
        require_cover(Amount(each.0.strict_mul(savers.into())), Amount::ZERO);
    }
}

fn share(balance: Amount, millionths: u32) -> Amount {
    Amount(mul_div(balance.0, millionths.into(), MILLION))
}

/// The supply and the book's coins are those at the start of the call.
fn require_cover(minted: Amount, paid: Amount) {
    let needed = Token::own().supply() + minted + paid;
    require!(context().balance >= needed, "the book needs {needed} base units: attach more coins");
}

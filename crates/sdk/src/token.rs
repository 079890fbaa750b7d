//! Tokens whose balances the ledger keeps.

use crate::{Address, Amount, OrFail, context, host, require};

/// The token that a contract issues, named by that contract's address. It needs rules 6.
///
/// What a call pays, mints or burns lands with the call or not at all, and runs nobody's code. So a long
/// call may do it. What it reads is as it was when its transaction began to run, and does not show even
/// its own payments. A call and its callees may move 8 tokens between them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Token(pub Address);

impl Token {
    /// This contract's own token.
    pub fn own() -> Self {
        Self(context().contract)
    }

    /// Makes more of this contract's own token, for `to`.
    pub fn mint(to: &Address, amount: Amount) {
        host::token::mint(&to.0, amount.0);
    }

    /// Destroys some of this contract's own token, which it must be able to [pay](Self::transfer).
    pub fn burn(amount: Amount) {
        host::token::burn(amount.0);
    }

    /// Pays `to` out of what this contract had at the start, and what it has [accepted](Self::accept). An
    /// overdraft fails the call.
    pub fn transfer(&self, to: &Address, amount: Amount) {
        host::token::transfer(&self.0.0, &to.0, amount.0);
    }

    /// Takes the tokens that the sender has attached, and fails the call unless they are these.
    pub fn accept(&self) -> Amount {
        let (token, amount) = Self::accept_any().or_fail("this method needs tokens: attach some");
        require!(token == *self, "this method takes another token than the one attached");
        amount
    }

    /// Takes whichever tokens the sender has attached, once. A call fails if it leaves any. Anybody can issue
    /// a token, so look at which it is. A contract that calls another can attach none.
    pub fn accept_any() -> Option<(Self, Amount)> {
        host::token::accept().map(|(token, amount)| (Self(Address(token)), Amount(amount)))
    }

    /// An account's balance at the start, without what is attached to its open calls.
    pub fn balance(&self, holder: &Address) -> Amount {
        Amount(host::token::balance(&self.0.0, &holder.0))
    }

    /// What had been minted and not burned at the start.
    pub fn supply(&self) -> Amount {
        Amount(host::token::supply(&self.0.0))
    }

    /// Every account that had a [balance](Self::balance) at the start, once, in no promised order.
    pub fn holders(&self) -> Holders {
        Holders { token: self.0, position: host::token::Position::default() }
    }
}

/// A token's holders and their balances. Passing a former holder costs as much as giving a present one.
pub struct Holders {
    token: Address,
    position: host::token::Position,
}

impl Iterator for Holders {
    type Item = (Address, Amount);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let balance = host::token::next(&self.token.0, &mut self.position)?;
            if balance > 0 {
                return Some((Address(self.position.holder), Amount(balance)));
            }
        }
    }
}

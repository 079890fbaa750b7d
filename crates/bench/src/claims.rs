//! Members without keys: their invitations, their claims, and the payments that their sponsor pays for.

use marrowgate_types::{
    Action, Address, Amount, Body, Conditions, KeyChange, Motion, Nonce, Order, SecretKey,
    Transaction, invitation,
};

use super::population::{Account, Population, Purpose};

/// More than the fees of every member's claim and payment.
pub(super) const SPONSOR_FUNDS: Amount = Amount(1_000_000_000_000_000);
/// What a member pays once they have claimed: all that `paid_before` has given them.
pub(super) const PAYMENT: Amount = Amount(1);
const MONTH_MS: u64 = 30 * 86_400_000;

/// Signs for members who have no key of their own yet.
pub(super) struct Inviter(SecretKey);

impl Inviter {
    pub(super) fn new(population: &Population) -> Self {
        Self(population.key(0, Purpose::Inviter))
    }

    /// The board's order that approves an invitation for every member.
    pub(super) fn approval(&self, register: Address) -> Action {
        let (inviter, until) = (self.0.address(), marrowgate_node::now().after_ms(MONTH_MS / 30));
        let expires = until.after_ms(MONTH_MS);
        let order =
            Order::Invite { inviter, members: vec![(1, u32::MAX)], expires, delay_ms: MONTH_MS };
        Action::Guard { motion: Motion { guardian: register, until, order }, approval: Some(0) }
    }

    pub(super) fn claim(&self, population: &Population, account: Account) -> Transaction {
        let one_time = population.key(account, Purpose::Invitation);
        let invited =
            invitation(population.origin.chain, population.address(account), one_time.address());
        let claim = KeyChange::Claim {
            inviter: self.0.address(),
            invitation: self.0.sign(&invited),
            key: population.key(account, Purpose::Own).address(),
        };
        signed(population, account, &one_time, Nonce(0), Action::Keys(claim))
    }
}

/// The one payment of a member who has claimed their account.
pub(super) fn payment(population: &Population, from: Account, to: Account) -> Transaction {
    let action = Action::Transfer { to: population.address(to), amount: PAYMENT };
    signed(population, from, &population.key(from, Purpose::Own), Nonce(1), action)
}

fn signed(
    population: &Population,
    account: Account,
    key: &SecretKey,
    nonce: Nonce,
    action: Action,
) -> Transaction {
    let (chain, sender) = (population.origin.chain, population.address(account));
    let body = Body {
        chain,
        sender,
        nonce,
        expires: None,
        key: Some(key.address()),
        conditions: Conditions::NONE,
        action,
    };
    body.sign(key).expect("the bench's transactions are small")
}

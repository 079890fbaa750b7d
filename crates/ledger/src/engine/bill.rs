//! What a transaction costs before its action runs, and whose money that is.
//!
//! Its payer owes the fees, a call's prepaid units included. Its sender owes the money that it moves.
//! The payer of a member's transaction is their sponsor whenever that covers all the fees.

use marrowgate_types::{
    Action, Address, Amount, Body, Genesis, KeyChange, Timestamp, Transaction, Units,
};

use crate::world::World;
use crate::world::accounts::{Accounts, NonceUse, share_word};
use crate::world::prepaid::{Flags, plain_fee, prepayment};
use crate::world::table::numbered;
use crate::{Cause, NONCE_WORD_UNITS, Result};

/// What a transaction costs before its action runs.
pub(crate) struct Bill {
    /// For its size and nonce words.
    pub(crate) units: Units,
    pub(crate) fee: Amount,
    /// The fee and all that the action moves or prepays, unless that overflows.
    pub(crate) debits: Option<Debits>,
    /// The most that the sender's sponsor would pay for them now.
    pub(crate) sponsorship: Amount,
    /// Whether the fees are the sponsor's to pay, but more than that.
    pub(crate) exceeds_sponsorship: bool,
    /// What each unit costs that a top-up adds to its call, which keeps the price that it has pinned.
    pub(crate) pinned_price: Option<Amount>,
}

impl Bill {
    /// The bill, unless the transaction's nonce is used.
    pub(crate) fn of(
        genesis: &Genesis,
        world: &mut World,
        transaction: &Transaction,
        now: Timestamp,
    ) -> Result<Option<Self>> {
        let (body, charter) = (transaction.body(), &world.charter);
        let unit_price = body.price_paid(charter.params.unit_price);
        let mut units = match world.accounts.nonce(body.sender, body.nonce)? {
            NonceUse::Used => return Ok(None),
            NonceUse::Unused => transaction.size_units(),
            NonceUse::OpensWord => transaction.size_units() + NONCE_WORD_UNITS,
        };
        let sponsorship =
            body.key.map_or(Ok(Amount::ZERO), |_| world.sponsorship(body.sender, now))?;
        // A call's refund goes to one account, so a top-up has the payer of its call.
        let (mut is_sponsored, mut pinned_price) = (None, None);
        let debits = |value, fees, is_sponsored: Option<bool>| {
            let is_covered = Amount::ZERO < fees && fees <= sponsorship;
            let payer = if is_sponsored.unwrap_or(is_covered) {
                body.sender.sponsor()
            } else {
                body.sender
            };
            Debits::new((body.sender, value), (payer, fees))
        };
        let prepaid = match &body.action {
            // Producers need no coins to govern their chain.
            Action::Change(step) => {
                units = if world.is_free(body.sender, step)? { Units::ZERO } else { units };
                Some(Amount::ZERO)
            }
            Action::Keys(_) if world.is_free_defence(body)? => {
                units = Units::ZERO;
                Some(Amount::ZERO)
            }
            // These make a row.
            Action::Keys(KeyChange::Claim { .. } | KeyChange::Add { .. })
            | Action::Guard { .. } => {
                units += NONCE_WORD_UNITS;
                Some(Amount::ZERO)
            }
            Action::Transfer { .. }
            | Action::TransferWithMemo { .. }
            | Action::TransferToken { .. }
            | Action::Keys(_)
            | Action::Deploy { .. }
            | Action::DeployUpgradable { .. }
            | Action::ApproveUpgrade { .. }
            | Action::Stop { .. }
            | Action::Reserve { .. }
            | Action::Unreserve { .. }
            | Action::SetAuthority { .. } => Some(Amount::ZERO),
            &Action::TopUp { nonce, max_units, tip } => {
                match world.open_call(body.sender, nonce)? {
                    Some(call) => {
                        is_sponsored = Some(call.has(Flags::SPONSORED));
                        pinned_price =
                            (max_units > call.max_units).then(|| call.unit_price(genesis));
                        call.raised(genesis, max_units, tip).map(|(_, added)| added)
                    }
                    None => Some(Amount::ZERO),
                }
            }
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => prepayment(unit_price, call),
            Action::Cancel { nonce } => {
                let opens_word = world.accounts.nonce(body.sender, *nonce)? == NonceUse::OpensWord;
                if opens_word && !share_word(*nonce, body.nonce) {
                    units += NONCE_WORD_UNITS;
                }
                // A sender whose money is all reserved must be able to get it back, so a cancel
                // that ends a call pays afterwards, out of the refund.
                if world.open_calls.get(numbered(body.sender, nonce.0))?.is_some() {
                    let fee = plain_fee(unit_price, units);
                    return Ok(Some(Self {
                        units,
                        fee,
                        debits: debits(Amount::ZERO, Amount::ZERO, None),
                        sponsorship,
                        exceeds_sponsorship: false,
                        pinned_price,
                    }));
                }
                Some(Amount::ZERO)
            }
        };
        let fee = plain_fee(unit_price, units);
        let debits =
            prepaid.and_then(|it| debits(body.action.value(), it.checked_add(fee)?, is_sponsored));
        let exceeds_sponsorship = body.key.is_some()
            && is_sponsored != Some(false)
            && prepaid.and_then(|it| it.checked_add(fee)) > Some(sponsorship);
        Ok(Some(Self { units, fee, debits, sponsorship, exceeds_sponsorship, pinned_price }))
    }

    /// What the sponsor is to pay, if anything.
    pub(crate) fn sponsored(&self) -> Option<Amount> {
        self.debits?.payer.map(|(_, fees)| fees)
    }
}

/// Why a transaction fails, if the chain's price or a [pinned](Bill::pinned_price) one is above the greatest that
/// it has signed.
pub(crate) fn over_max_price(body: &Body, price: Amount, pinned: Option<Amount>) -> Option<Cause> {
    let unit_price = price.max(pinned.unwrap_or(price));
    let max_price = body.price_paid(unit_price);
    (max_price < unit_price).then_some(Cause::OverMaxPrice { unit_price, max_price })
}

/// What a transaction takes from each account. One that both sends and pays owes a single sum.
#[derive(Clone, Copy)]
pub(crate) struct Debits {
    pub(crate) sender: (Address, Amount),
    /// `None` if the sender pays.
    pub(crate) payer: Option<(Address, Amount)>,
}

impl Debits {
    /// `None` if one account would owe more than an amount can hold.
    fn new((sender, value): (Address, Amount), (payer, fees): (Address, Amount)) -> Option<Self> {
        Some(match payer == sender {
            true => Self { sender: (sender, value.checked_add(fees)?), payer: None },
            false => Self { sender: (sender, value), payer: Some((payer, fees)) },
        })
    }

    /// Has the payer owe at least `fees`.
    pub(crate) fn raise_fees_to(&mut self, fees: Amount) {
        let (_, owed) = self.payer.as_mut().unwrap_or(&mut self.sender);
        *owed = fees.max(*owed);
    }

    /// Takes all of it, or takes nothing and says what was lacking.
    pub(crate) fn take(self, accounts: &mut Accounts) -> Result<Option<Cause>> {
        if let Some((payer, needed)) = self.payer
            && let available = accounts.balance(payer)?
            && available < needed
        {
            return Ok(Some(Cause::CannotPay { needed, available }));
        }
        let (sender, needed) = self.sender;
        if let Some(available) = accounts.try_debit(sender, needed)? {
            return Ok(Some(Cause::CannotPay { needed, available }));
        }
        self.payer.map_or(Ok(()), |(payer, fees)| accounts.debit(payer, fees)).map(|()| None)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_state::Store;
    use marrowgate_types::{Allocation, Epochs, Params, Timestamp};
    use proptest::prelude::*;

    use super::*;

    const ACCOUNTS: [Address; 2] = [Address([1; 32]), Address([2; 32])];

    fn accounts(balances: [u128; 2]) -> Accounts {
        let allocation = |(address, balance)| Allocation { address, balance: Amount(balance) };
        let genesis = Genesis {
            name: "bills".into(),
            time: Timestamp(0),
            params: Params::default(),
            fee_account: Address([3; 32]),
            producers: Vec::new(),
            allocations: ACCOUNTS.into_iter().zip(balances).map(allocation).collect(),
            rules: None,
        };
        World::genesis(&genesis, &Epochs::new(&genesis), &Store::in_memory()).unwrap().accounts
    }

    proptest! {
        #[test]
        fn the_sender_owes_the_value_and_the_payer_the_fees_and_both_pay_or_neither(
            balances in [0..8u128, 0..8u128], value in 0..8u128, fees in 0..8u128, payer in 0..2usize,
        ) {
            let mut owed = [value, 0];
            owed[payer] += fees;
            let can_pay = owed[0] <= balances[0] && owed[1] <= balances[1];
            let debits = Debits::new((ACCOUNTS[0], Amount(value)), (ACCOUNTS[payer], Amount(fees)));
            let mut accounts = accounts(balances);
            prop_assert_eq!(debits.unwrap().take(&mut accounts).unwrap().is_none(), can_pay);
            for at in 0..2 {
                let left = balances[at] - if can_pay { owed[at] } else { 0 };
                prop_assert_eq!(accounts.balance(ACCOUNTS[at]).unwrap(), Amount(left));
            }
        }
    }
}

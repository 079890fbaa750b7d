//! The bench's own arithmetic: what every account must hold after the final blocks seen so far.
//!
//! A block is entered under the record's lock, inside everybody's wait. So nothing here takes time
//! in proportion to the accounts: a payout is kept as it is, and added when a balance is asked for.

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_types::{Amount, Height};

use super::population::{Account, Shape};
use super::token;

/// So many of the latest changes are kept, for checking a read from a node that is behind.
const MAX_CHANGES: usize = 2_000_000;
/// Enough for a busy sender's fees and transfers in any run.
const SENDER_FUNDS: Amount = Amount(1_000_000_000_000);
/// What each member has had from the grant of `paid_before`.
pub(super) const EARLIER_GRANT: Amount = Amount(1);

/// What a payout gives each account, in base units.
pub(super) type Pays = Arc<Vec<u64>>;

pub(super) struct Book {
    shape: Shape,
    /// What the load has added to each balance. Signed, so that a chain which lets an account
    /// overspend shows up as a wrong balance.
    coins: Vec<i128>,
    /// The last height that changed each of those.
    changed_at: Vec<u32>,
    /// The same as `coins`, for each holder's tokens.
    tokens: Vec<i64>,
    has_voted: Vec<bool>,
    /// The members who have claimed their accounts, and have yet to be asked for a payment.
    claimed: VecDeque<Account>,
    /// The fees that their sponsor has paid.
    pub(super) sponsored: Amount,
    payouts: Vec<(Height, Pays)>,
    /// The block that is being entered.
    height: Height,
    /// The latest additions to `coins`, each with its height.
    changes: VecDeque<(u32, Account, i64)>,
    /// They hold all that was added after this height.
    known_from: Height,
}

/// What the setup transfers to an account.
pub(super) fn funds(shape: &Shape, account: Account) -> Amount {
    if account < shape.senders { SENDER_FUNDS } else { Amount(shape.open_accounts.into()) }
}

impl Book {
    /// The book of a chain whose setup was complete at `height`.
    pub(super) fn new(shape: Shape, height: Height) -> Self {
        Self {
            shape,
            coins: vec![0; shape.accounts as usize],
            changed_at: vec![0; shape.accounts as usize],
            tokens: vec![0; shape.holders as usize],
            has_voted: vec![false; shape.signers as usize],
            claimed: VecDeque::new(),
            sponsored: Amount::ZERO,
            payouts: Vec::new(),
            height,
            changes: VecDeque::new(),
            known_from: height,
        }
    }

    /// Notes that the entries which follow are those of `height`.
    pub(super) fn open(&mut self, height: Height) {
        self.height = height;
    }

    fn add(&mut self, account: Account, amount: i128) {
        self.coins[account as usize] += amount;
        let height = self.height.0.try_into().unwrap_or(u32::MAX);
        self.changed_at[account as usize] = height;
        if self.changes.len() == MAX_CHANGES
            && let Some((forgotten, ..)) = self.changes.pop_front()
        {
            self.known_from = Height(forgotten.into());
        }
        // No account of the bench's holds enough for this to lose anything.
        self.changes.push_back((height, account, amount as i64));
    }

    pub(super) fn credit(&mut self, account: Account, amount: Amount) {
        self.add(account, amount.0.cast_signed());
    }

    pub(super) fn debit(&mut self, account: Account, amount: Amount) {
        self.add(account, -amount.0.cast_signed());
    }

    /// Credits every account.
    pub(super) fn pay(&mut self, pays: Pays) {
        self.payouts.push((self.height, pays));
    }

    pub(super) fn move_tokens(&mut self, from: Account, to: Account, amount: u32) {
        self.tokens[from as usize] -= i64::from(amount);
        self.tokens[to as usize] += i64::from(amount);
    }

    pub(super) fn vote(&mut self, account: Account) {
        self.has_voted[account as usize] = true;
    }

    pub(super) fn claim(&mut self, account: Account) {
        self.claimed.push_back(account);
    }

    /// Gives each member who has claimed once, when they have money.
    pub(super) fn next_payer(&mut self) -> Option<Account> {
        let first = *self.claimed.front()?;
        (self.balance(first) > 0).then(|| self.claimed.pop_front())?
    }

    pub(super) fn balance(&self, account: Account) -> i128 {
        self.unchanged_balance(self.height, account)
    }

    fn unchanged_balance(&self, height: Height, account: Account) -> i128 {
        let granted = if self.shape.paid_before { EARLIER_GRANT } else { Amount::ZERO };
        let landed = self.payouts.iter().filter(|(landed, _)| *landed <= height);
        (funds(&self.shape, account) + granted).0.cast_signed()
            + self.coins[account as usize]
            + landed.map(|(_, pays)| i128::from(pays[account as usize])).sum::<i128>()
    }

    /// The balance at a height that has been entered, unless that is too long ago.
    pub(super) fn balance_at(&self, height: Height, account: Account) -> Option<i128> {
        let is_later = |changed: u32| u64::from(changed) > height.0;
        let mut since = 0;
        if is_later(self.changed_at[account as usize]) {
            let later = self.changes.iter().rev().take_while(|change| is_later(change.0));
            since = later.filter(|change| change.1 == account).map(|change| change.2).sum();
        }
        (height >= self.known_from)
            .then(|| self.unchanged_balance(height, account) - i128::from(since))
    }

    pub(super) fn token_balance(&self, account: Account) -> i128 {
        i128::from(token::MINTED) + i128::from(self.tokens[account as usize])
    }

    pub(super) fn voters(&self) -> Vec<Account> {
        (0..).zip(&self.has_voted).filter_map(|(account, &has)| has.then_some(account)).collect()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(crate) fn book(accounts: Account) -> Book {
        let shape = Shape {
            accounts,
            senders: 1,
            signers: 1,
            holders: 0,
            open_accounts: false,
            are_members: true,
            paid_before: false,
            keyless: false,
        };
        Book::new(shape, Height::ZERO)
    }

    #[test]
    fn a_past_balance_is_right_or_unknown() {
        let (mut book, cold) = (book(1_000), 7);
        let blocks: [&dyn Fn(&mut Book); 3] = [
            &|book| book.credit(cold, Amount(5)),
            &|book| book.pay(Arc::new(vec![100; 1_000])),
            &|book| [cold, 999].into_iter().for_each(|it| book.credit(it, Amount(1))),
        ];
        let mut seen = Vec::new();
        for (height, entries) in (1..).map(Height).zip(blocks) {
            book.open(height);
            entries(&mut book);
            seen.push([1, 2, 3].map(|height| book.balance_at(Height(height), cold)));
        }
        assert_eq!(seen[2], [Some(5), Some(105), Some(106)]);
        let of_last = [1, 2, 3].map(|height| book.balance_at(Height(height), 999));
        assert_eq!(of_last, [Some(0), Some(100), Some(101)]);
        book.open(Height(4));
        (0..MAX_CHANGES).for_each(|_| book.credit(cold, Amount(1)));
        assert_eq!([2, 3].map(|height| book.balance_at(Height(height), cold)), [None, Some(106)]);
    }
}

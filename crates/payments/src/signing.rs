//! Signs a payment with its name's nonce and mark, as far as its sender can afford the mark.

use std::time::Duration;

use marrowgate_client::api::{Level, TransactionInfo, Verdict};
use marrowgate_client::most_fees;
use marrowgate_types::{Action, Amount, NONCE_WORD_UNITS, Nonce, Timestamp, Transaction, Units};
use tokio::time::timeout;

use crate::name::{beside, drawn_mark, mark_of, nonce_of};
use crate::{Error, Payer};

/// How long a payment waits for a node to show the balance, or to take the stub beside it.
const MARK_TIME: Duration = Duration::from_secs(2);

impl Payer<'_> {
    /// Signs a payment whose name has just been made up. Another machine may have made up the same,
    /// so the mark is drawn: each then has its own transaction, and learns whether that was made.
    ///
    /// A transfer of nothing to the sender goes without, since it would read as a stub.
    pub fn sign_under_new_name(&self, name: &str, action: Action) -> Result<Transaction, Error> {
        let mark = (action != self.stub_action()).then(drawn_mark).transpose()?;
        Ok(self.signer.sign_until(nonce_of(name), mark, action)?)
    }

    /// A transfer leaves its mark to a stub if it can, which this sends. It is then the very transaction that every
    /// release signs for this name, and one that is not upgraded yet does not call it another's.
    /// No such release signs for a member's account, which is therefore spared the stub's fee.
    pub async fn sign_named(
        &self,
        name: &str,
        nonce: Nonce,
        action: Action,
    ) -> Result<Transaction, Error> {
        let mark = mark_of(name);
        if let Action::Transfer { amount, .. } = action
            && self.signer.address().as_member().is_none()
        {
            let plain = self.signer.sign_with(nonce, action.clone())?;
            let stub = self.signer.sign_until(beside(nonce), Some(mark), self.stub_action())?;
            if !self.lacks(amount, plain.size_units() + stub.size_units()).await
                && let Ok(Ok(verdicts)) = timeout(MARK_TIME, self.client.try_submit(&[stub])).await
                && matches!(verdicts[..], [Verdict::Accepted | Verdict::Known])
            {
                return Ok(plain);
            }
        }
        self.sign_with_mark(nonce, mark, action).await
    }

    /// The mark costs two units. A transfer that empties its account goes without, since its
    /// name keeps it from being made twice. So does one that would read as a stub, and that moves nothing.
    async fn sign_with_mark(
        &self,
        nonce: Nonce,
        mark: Timestamp,
        action: Action,
    ) -> Result<Transaction, Error> {
        let marked = self.signer.sign_until(nonce, Some(mark), action.clone())?;
        match action.payment() {
            Some((_, amount))
                if action == self.stub_action()
                    || self.lacks(amount, marked.size_units()).await =>
            {
                Ok(self.signer.sign_with(nonce, action)?)
            }
            _ => Ok(marked),
        }
    }

    /// Whether a node shows that the sender cannot pay `amount`, `units` and a new word of nonces.
    async fn lacks(&self, amount: Amount, units: Units) -> bool {
        let fee = self.unit_price.checked_times(units + NONCE_WORD_UNITS);
        let needed = fee.and_then(|fee| fee.checked_add(amount));
        self.seen_balance().await.is_some_and(|it| needed.is_none_or(|needed| it < needed))
    }

    /// The sender's balance, if a node shows it soon. That node need not be current.
    async fn seen_balance(&self) -> Option<Amount> {
        let client = self.client.at(Level::Confirmed).allow_stale();
        Some(timeout(MARK_TIME, client.account(self.signer.address())).await.ok()?.ok()?.balance)
    }

    /// Whether a node shows that the sender has just about what the payment costs, fees included.
    ///
    /// A wrong answer pays nothing twice. It asks for a name, or sends what the sender cannot afford.
    pub async fn empties_account(&self, marked: &Transaction) -> Result<bool, Error> {
        let (body, price) = (marked.body(), self.unit_price);
        let plain = self.signer.sign_with(body.nonce, body.action.clone())?;
        let amount = body.action.payment().map(|(_, amount)| amount).unwrap_or_default();
        let left = self.seen_balance().await.and_then(|it| it.checked_sub(amount));
        let fees =
            most_fees(&plain, price, Units::ZERO)..=most_fees(marked, price, NONCE_WORD_UNITS);
        Ok(left.is_some() && fees.contains(&left) && !self.may_be_sponsored(marked).await)
    }

    /// Whether the sender is a member, and no node shows at once that the sponsor would not pay for `transaction`.
    async fn may_be_sponsored(&self, transaction: &Transaction) -> bool {
        let account = self.signer.address();
        let client = self.client.at(Level::Confirmed).with_patience(Duration::ZERO);
        let fees = most_fees(transaction, self.unit_price, NONCE_WORD_UNITS);
        account.as_member().is_some()
            && !matches!(client.account_keys(account, None).await, Ok(it) if Some(it.sponsorship) < fees)
    }

    /// The stub beside a named payment, if it has one that a node shows soon.
    pub async fn stub_of(&self, name: &str, payment: &TransactionInfo) -> Option<TransactionInfo> {
        let mark = Some(mark_of(name));
        let id = self.signer.sign_until(beside(payment.nonce), mark, self.stub_action()).ok()?.id();
        let client = self.client.at(Level::Confirmed).allow_stale();
        timeout(MARK_TIME, client.transaction(id)).await.ok()?.ok()?
    }
}

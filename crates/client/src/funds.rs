//! Refusing a transaction that its sender cannot pay for, or that its key may not sign, before it leaves.
//!
//! Once it has left, `cannot_pay` shows nothing: a proxy may have left a copy at a node that took it
//! while the money was there, and that copy is paid when money comes again.

use std::time::Duration;

use marrowgate_api::{Account, AccountKeys, ErrorCode, Level, Problem};
use marrowgate_types::{
    Action, Amount, KeyChange, NONCE_WORD_UNITS, NONCES_PER_WORD, Nonce, Transaction, Units,
};

use crate::{Client, NonceUse, Result};

/// A node that cannot tell in this time is sent the transaction, and judges it itself.
const CHECK_TIME: Duration = Duration::from_secs(5);

/// What the sender must hold at least, if the nonce costs `nonce_units` and a sponsor pays fees of up
/// to `sponsorship`.
fn cost(
    transaction: &Transaction,
    unit_price: Amount,
    nonce_units: Units,
    sponsorship: Amount,
) -> Option<Amount> {
    let fees =
        Some(most_fees(transaction, unit_price, nonce_units)?).filter(|&fees| fees > sponsorship);
    fees.unwrap_or_default().checked_add(transaction.body().action.value())
}

/// A transaction's fees, a call's prepaid units included, if its nonce costs `nonce_units`.
pub fn most_fees(
    transaction: &Transaction,
    unit_price: Amount,
    nonce_units: Units,
) -> Option<Amount> {
    let prepaid = match transaction.body().action.call() {
        Some(call) => unit_price.checked_add(call.tip)?.checked_times(call.max_units)?,
        None => Amount::ZERO,
    };
    unit_price.checked_times(transaction.size_units() + nonce_units)?.checked_add(prepaid)
}

impl Client {
    /// Why `transaction` need not be sent, if a current node shows that its sender is short.
    pub(crate) async fn shortage(&self, transaction: &Transaction) -> Option<Problem> {
        // A cancel may be paid from what it frees, a step towards a change is free, and a defence may be.
        let action = &transaction.body().action;
        if matches!(action, Action::Cancel { .. } | Action::Change(_))
            || matches!(action, Action::Keys(change) if change.is_defence())
        {
            return None;
        }
        let once = self.at(Level::Confirmed).allow_stale().with_patience(Duration::ZERO);
        tokio::time::timeout(CHECK_TIME, once.find_shortage(transaction)).await.ok()?.ok()?
    }

    async fn find_shortage(&self, transaction: &Transaction) -> Result<Option<Problem>> {
        let (body, genesis) = (transaction.body(), self.genesis().await?);
        let (sender, nonce) = (body.sender, body.nonce);
        // What a sponsor would pay, and whether the key may not sign.
        let keys = async |demand: &str| {
            let Some(key) = body.key else { return Ok((Amount::ZERO, false)) };
            let found: AccountKeys =
                self.get(&format!("/v1/accounts/{sender}/keys{demand}")).await?;
            let is_claim = matches!(body.action, Action::Keys(KeyChange::Claim { .. }));
            Ok((found.sponsorship, !is_claim && !found.keys.contains(&key)))
        };
        let cost = |unit_price, nonce_units, sponsorship| {
            cost(transaction, unit_price, nonce_units, sponsorship).unwrap_or(Amount(u128::MAX))
        };
        if body.chain != genesis.chain() {
            return Ok(None);
        }
        // Every sender waits for this first look, so it is one round trip and takes the first price.
        let (account, (sponsorship, is_denied)) = tokio::try_join!(self.account(sender), keys(""))?;
        let first_price = genesis.params.unit_price;
        if !is_denied && account.balance >= cost(first_price, NONCE_WORD_UNITS, sponsorship) {
            return Ok(None);
        }
        // Only a refusal needs all that is confirmed by now, which takes a node longer.
        let (sponsorship, is_denied) = keys("?max_age_ms=0").await?;
        let Account { balance, .. } =
            self.get(&format!("/v1/accounts/{sender}?max_age_ms=0")).await?;
        let unit_price = self.params().await?.unit_price;
        let is_unused = async |nonce| {
            Ok::<_, crate::Error>(self.nonce_use(sender, nonce).await? == NonceUse::Unused)
        };
        let opens_word =
            nonce.0 > 0 && nonce.0 % NONCES_PER_WORD == 0 && is_unused(Nonce(nonce.0 + 1)).await?;
        let nonce_units = if opens_word { NONCE_WORD_UNITS } else { Units::ZERO };
        let needed = cost(unit_price, nonce_units, sponsorship);
        // An earlier run may have sent it, and the money may be gone for that very reason.
        let is_short = (is_denied || balance < needed)
            && self.transaction(transaction.id()).await?.is_none()
            && is_unused(nonce).await?;
        if is_denied {
            let message = "the key that signed is not one of the account's keys";
            return Ok(is_short.then(|| Problem::new(ErrorCode::Denied, message)));
        }
        let message = format!(
            "it needs at least {needed} base units, and the sender has {balance}: add money, or \
             send less"
        );
        Ok(is_short.then(|| Problem::new(ErrorCode::CannotPay, message)))
    }
}

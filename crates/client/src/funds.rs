//! Refusing a transaction that its sender cannot pay for, or that its key may not sign, before it leaves.
//!
//! Once it has left, `cannot_pay` shows nothing: a proxy may have left a copy at a node that took it
//! while the money was there, and that copy is paid when money comes again.

use std::future::ready;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_api::{Account, AccountKeys, ChainInfo, ErrorCode, Level, Problem};
use marrowgate_types::{
    Action, Address, Amount, Height, KeyChange, NONCE_WORD_UNITS, NONCES_PER_WORD, Nonce,
    SponsorLimit, Transaction, Units,
};

use crate::{Client, NonceUse, Result};

/// A node that cannot tell in this time is sent the transaction, and judges it itself.
const CHECK_TIME: Duration = Duration::from_secs(5);
const NONCES_AT_ONCE: usize = 32;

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

    /// The unit price as of the block at `height`, or of a later one.
    async fn unit_price_at(&self, height: Height) -> Result<Amount> {
        let known = *self.nodes.seen.unit_price.lock();
        if let Some((_, unit_price)) = known.filter(|&(at, _)| at >= height) {
            return Ok(unit_price);
        }
        let (at, params) = match self.find::<ChainInfo>("/v1/chain").await? {
            Some(chain) => (chain.height, chain.params),
            None => (height, self.last_known_params().await?),
        };
        if at < height {
            return Err(Problem::new(
                ErrorCode::NotReady,
                "another node has answered, and is behind",
            )
            .into());
        }
        *self.nodes.seen.unit_price.lock() = Some((at, params.unit_price));
        Ok(params.unit_price)
    }

    /// Whether the nonce would be the sender's first in a word that costs.
    async fn opens_word(&self, sender: Address, nonce: Nonce) -> Result<bool> {
        let first = nonce.0 - nonce.0 % NONCES_PER_WORD;
        let uses =
            stream::iter(0..NONCES_PER_WORD).map(|it| self.nonce_use(sender, Nonce(first + it)));
        Ok(first > 0
            && uses.buffered(NONCES_AT_ONCE).try_all(|it| ready(it == NonceUse::Unused)).await?)
    }

    async fn find_shortage(&self, transaction: &Transaction) -> Result<Option<Problem>> {
        let (body, chain) = (transaction.body(), self.chain_id().await?);
        let (sender, nonce) = (body.sender, body.nonce);
        // What a sponsor would pay, why no more, and whether the key may not sign.
        let keys = async |demand: &str| {
            let Some(key) = body.key else { return Ok((Amount::ZERO, None, false)) };
            let found: AccountKeys =
                self.get(&format!("/v1/accounts/{sender}/keys{demand}")).await?;
            let is_claim = matches!(body.action, Action::Keys(KeyChange::Claim { .. }));
            Ok((found.sponsorship, found.sponsor_limit, !is_claim && !found.keys.contains(&key)))
        };
        let cost = |unit_price, nonce_units, sponsorship| {
            cost(transaction, unit_price, nonce_units, sponsorship).unwrap_or(Amount(u128::MAX))
        };
        if body.chain != chain {
            return Ok(None);
        }
        if let Ok(Some(lacking)) = self.token_shortage(transaction).await {
            return Ok(Some(lacking));
        }
        // Every sender waits for this first look, so it is one round trip unless a block has come.
        let (account, (sponsorship, _, is_denied), _) =
            tokio::try_join!(self.account(sender), keys(""), self.unit_price_at(self.height()))?;
        let unit_price = self.unit_price_at(account.height).await?;
        if !is_denied && account.balance >= cost(unit_price, NONCE_WORD_UNITS, sponsorship) {
            return Ok(None);
        }
        // Only a refusal needs all that is confirmed by now, which takes a node longer.
        let (sponsorship, limit, is_denied) = keys("?max_age_ms=0").await?;
        let Account { balance, height, .. } =
            self.get(&format!("/v1/accounts/{sender}?max_age_ms=0")).await?;
        let unit_price = self.unit_price_at(height).await?;
        let [least, most] =
            [Units::ZERO, NONCE_WORD_UNITS].map(|it| cost(unit_price, it, sponsorship));
        // The word takes many requests, so it is read only if its price decides the matter.
        let opens_word = (least..most).contains(&balance) && self.opens_word(sender, nonce).await?;
        let needed = if opens_word { most } else { least };
        // An earlier run may have sent it, and the money may be gone for that very reason.
        let is_short = (is_denied || balance < needed)
            && self.transaction(transaction.id()).await?.is_none()
            && self.nonce_use(sender, nonce).await? == NonceUse::Unused;
        if is_denied {
            let message = "the key that signed is not one of the account's keys";
            return Ok(is_short.then(|| Problem::new(ErrorCode::Denied, message)));
        }
        let message = format!(
            "it needs at least {needed} base units, and the sender has {balance}: add money, or \
             send less{}",
            SponsorLimit::remark(limit.filter(|_| needed > body.action.value()))
        );
        Ok(is_short.then(|| Problem::new(ErrorCode::CannotPay, message)))
    }
}

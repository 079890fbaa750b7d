//! Payments with a name, from which their nonce comes. So the chain itself lets each happen only once.
//!
//! A name has a series of nonces, and moves to the next only when one has paid nothing for good.
//! Changing how any of this is derived would pay old names again.
//!
//! A payment is signed exactly as every release signs it, so each knows the others'. All else is said
//! by *stubs*: transfers of nothing to the sender, whose expiry is the message.
//!
//! | A stub uses a nonce of | And gives | So that |
//! | --- | --- | --- |
//! | the name without its spaces | the name's mark | no other spacing is paid |
//! | the [`folded`] name | the payment's nonce | other letters for the name find its payment |
//! | the payment, with its last bit turned | the name's mark | a name with the same nonce is not called paid |

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::NonceUse;
use marrowgate_client::api::{ErrorCode, JsonAction, Level, TransactionInfo, TxStatus};
use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_treasury::{likeness, spaced_skeleton};
use marrowgate_types::{Action, Amount, Hash, Nonce, Timestamp, Transaction, TxId, encode};

use super::spellings::spellings;
use super::{Session, Until};
use crate::show;

/// The least nonce of a named payment. Marks lie below it.
const FIRST_NONCE: u64 = 1 << 52;
/// How long a payment waits for a node to take the stub beside it.
const STUB_TIME: Duration = Duration::from_secs(2);
/// How many spellings are looked up at once.
const READS_AT_ONCE: usize = 16;

/// What all names that look like `name`, and are spaced like it, have in common. For most it is their
/// [`likeness`], from which earlier releases derive the nonce.
fn folded(name: &str) -> String {
    likeness(&spaced_skeleton(name))
}

/// The nonce of an attempt at the payment with this key, and the key's mark.
///
/// The nonce lies from 2^52 up to 2^53: above those that signers draw, and exact in JavaScript. Two
/// names may share one, so the mark holds 46 more bits of the hash. As a time it lies after the year 6000.
fn derive(key: &str, attempt: u32) -> (Nonce, Timestamp) {
    let hash = Hash::of(&encode(&("marrowgate.transfer", key, attempt)));
    let draw = |word: usize| u64::from_le_bytes(hash.0.as_chunks().0[word]);
    (Nonce(FIRST_NONCE | draw(0) >> 12), Timestamp(1 << 47 | draw(1) >> 18))
}

/// Whether `user`, which used `nonce`, shows for good that nothing was paid with it.
fn paid_nothing(user: &TransactionInfo, nonce: Nonce) -> bool {
    let is_cancel = user.nonce != nonce;
    user.r#final && (user.status == TxStatus::Failed || is_cancel)
}

/// The first nonce of a series that may still pay, or has.
struct Attempt {
    nonce: Nonce,
    user: Option<Box<TransactionInfo>>,
    /// Whether a stub has led to it from the series.
    is_borrowed: bool,
}

fn beside(nonce: Nonce) -> Nonce {
    Nonce(nonce.0 ^ 1)
}

fn forgotten(name: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "nothing was sent: the id {name:?} was used before this node's history begins. A node with \
         an older history knows whether it paid"
    )
}

fn spaced_otherwise(name: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "nothing was sent: an id that differs from {name:?} only in its spaces has been used. If \
         this is that payment, repeat its id as it was written. If it is another, give it an id \
         that differs in more"
    )
}

impl Session<'_> {
    /// Sends `action` as the payment with this name, or follows it if that has been done. It is
    /// tried anew only after it has failed or been cancelled for good. Also says whether it was old.
    pub(crate) async fn send_named(
        &self,
        name: &str,
        action: Action,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let (own_key, key) = (likeness(name), folded(name));
        let mark = derive(&key, 0).1;
        let amount =
            if let Action::Transfer { amount, .. } = action { amount } else { Amount::ZERO };
        let mut attempt = self.attempt(name, &own_key).await?;
        if attempt.user.is_none() {
            attempt = self.spelt_otherwise(name, &key, &own_key).await?.unwrap_or(attempt);
        }
        if attempt.user.is_none() && key.contains(' ') {
            self.bar_other_spacing(name, &key.replace(' ', ""), mark, amount).await?;
        }
        if attempt.user.is_none() && key != own_key {
            attempt = self.share(name, &key, &own_key, amount).await?;
        }
        let payment = self.signer.sign_with(attempt.nonce, action)?;
        let Some(user) = attempt.user else {
            _ = tokio::time::timeout(STUB_TIME, self.mark(&payment, mark)).await;
            return Ok((self.send_until(payment, self.args.wait).await?, false));
        };
        if user.id != payment.id() && self.message_of(name, &user).await?.is_some() {
            bail!(spaced_otherwise(name));
        }
        ensure!(
            user.id == payment.id() && !self.is_anothers(name, attempt.nonce, mark).await?,
            "nothing was sent: the id {name:?} belongs to another transaction, {} ({}). \
             Give this payment an id of its own",
            user.id,
            show::standing(&user)
        );
        eprintln!("nothing was sent: {name:?} was sent before, as {}", user.id);
        Ok((self.join(user.id).await?, true))
    }

    /// A stub counts only once it is final, so this waits for any that it meets.
    async fn attempt(&self, name: &str, key: &str) -> anyhow::Result<Attempt> {
        let (mut count, mut borrowed) = (0, None);
        loop {
            let (nonce, is_borrowed) =
                (borrowed.unwrap_or(derive(key, count).0), borrowed.is_some());
            let user = match self.client.nonce_use(self.signer.address(), nonce).await? {
                NonceUse::Unused => return Ok(Attempt { nonce, user: None, is_borrowed }),
                NonceUse::Forgotten => bail!(forgotten(name)),
                NonceUse::By(user) => user,
            };
            if paid_nothing(&user, nonce) {
                (count, borrowed) = (count + 1, None);
                continue;
            }
            match self.message_of(name, &user).await? {
                Some(_) if !user.r#final => self.settle(user.id, None).await?,
                Some(Timestamp(next @ FIRST_NONCE..)) if !is_borrowed => {
                    borrowed = Some(Nonce(next))
                }
                _ => return Ok(Attempt { nonce, user: Some(user), is_borrowed }),
            }
        }
    }

    /// The payment of another spelling of `name`, which an earlier release makes with no stub.
    async fn spelt_otherwise(
        &self,
        name: &str,
        key: &str,
        own_key: &str,
    ) -> anyhow::Result<Option<Attempt>> {
        let others = BTreeSet::from_iter([key, own_key].into_iter().flat_map(spellings));
        let attempts = stream::iter(&others).map(|other| self.attempt(name, other));
        let attempts: Vec<_> = attempts.buffered(READS_AT_ONCE).try_collect().await?;
        for (other, attempt) in others.iter().zip(attempts) {
            if let Some(user) = &attempt.user
                && self.message_of(name, user).await?.is_none()
            {
                ensure!(folded(other) == key, spaced_otherwise(name));
                return Ok(Some(attempt));
            }
        }
        Ok(None)
    }

    /// Takes the nonce of the name without spaces, unless another spacing has.
    async fn bar_other_spacing(
        &self,
        name: &str,
        key: &str,
        mark: Timestamp,
        amount: Amount,
    ) -> anyhow::Result<()> {
        loop {
            let Attempt { nonce, user, is_borrowed } = self.attempt(name, key).await?;
            let stub = self.stub(nonce, mark)?;
            match user {
                None if !is_borrowed => self.reserve(&stub, amount).await?,
                Some(user) if user.id == stub.id() => return Ok(()),
                _ => bail!(spaced_otherwise(name)),
            }
        }
    }

    /// The attempt that all spellings with this `key` share. If there is none yet, that of `own_key` becomes it.
    async fn share(
        &self,
        name: &str,
        key: &str,
        own_key: &str,
        amount: Amount,
    ) -> anyhow::Result<Attempt> {
        loop {
            let attempt = self.attempt(name, key).await?;
            if attempt.is_borrowed || attempt.user.is_some() {
                return Ok(attempt);
            }
            let own = self.attempt(name, own_key).await?.nonce;
            let stub = self.stub(attempt.nonce, Timestamp(own.0))?;
            self.reserve(&stub, amount).await?;
        }
    }

    /// Sends the stub beside `payment`, unless its fee may leave too little for that.
    async fn mark(&self, payment: &Transaction, mark: Timestamp) -> Option<()> {
        let Action::Transfer { amount, .. } = payment.body().action else { return None };
        let stub = self.stub(beside(payment.body().nonce), mark).ok()?;
        let units = payment.size_units() + stub.size_units() + NONCE_WORD_UNITS;
        let needed = self.params.unit_price.checked_times(units)?.checked_add(amount)?;
        let client = self.client.at(Level::Confirmed);
        client.account(self.signer.address()).await.ok().filter(|it| it.balance >= needed)?;
        client.try_submit(&[stub]).await.ok().map(drop)
    }

    /// Whether the stub beside a payment shows it to be that of a name with another mark.
    async fn is_anothers(&self, name: &str, nonce: Nonce, mark: Timestamp) -> anyhow::Result<bool> {
        let used = self.client.nonce_use(self.signer.address(), beside(nonce)).await?;
        let NonceUse::By(user) = used else { return Ok(false) };
        Ok(self.message_of(name, &user).await?.is_some_and(|found| found != mark))
    }

    fn stub(&self, nonce: Nonce, message: Timestamp) -> anyhow::Result<Transaction> {
        let nothing = Action::Transfer { to: self.signer.address(), amount: Amount::ZERO };
        Ok(self.signer.sign_until(nonce, Some(message), nothing)?)
    }

    /// What `user` says, if it is a stub.
    async fn message_of(
        &self,
        name: &str,
        user: &TransactionInfo,
    ) -> anyhow::Result<Option<Timestamp>> {
        let signed = self.client.signed_transaction(user.id).await?;
        let sent = signed.ok_or_else(|| forgotten(name))?.transaction;
        let is_stub = sent.action == JsonAction::Transfer { to: sent.sender, amount: Amount::ZERO };
        Ok(sent.expires.filter(|_| is_stub))
    }

    /// Sends a stub that a payment of `amount` needs first. It binds the name for good, so it is not
    /// sent for a payment that would be refused.
    async fn reserve(&self, stub: &Transaction, amount: Amount) -> anyhow::Result<()> {
        let (address, fee) =
            (self.signer.address(), self.params.unit_price.checked_times(stub.size_units()));
        let balance = self.client.at(Level::Confirmed).account(address).await?.balance;
        ensure!(
            fee.and_then(|fee| fee.checked_add(amount)).is_some_and(|needed| needed < balance),
            "nothing was sent: {address} has too few coins ({}) to pay for this",
            balance.to_coins(self.params.decimals)
        );
        self.settle(stub.id(), Some(stub)).await
    }

    /// Waits until a stub has won or lost its nonce for good.
    async fn settle(&self, id: TxId, unsent: Option<&Transaction>) -> anyhow::Result<()> {
        match self.follow(id, unsent, Until::Final).await {
            Err(error) if error.code() != Some(ErrorCode::NonceUsed) => Err(error).context(
                "this command paid nothing, since it could not reserve the id: run it again",
            ),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_names_nonce_and_mark_never_change() {
        let key = folded("rent  2027\u{2010}01\r");
        assert_eq!(derive(&key, 0), (Nonce(6_114_912_935_147_477), Timestamp(141_610_019_025_454)));
        assert_ne!(derive(&key, 1).0, derive(&key, 0).0);
    }

    #[test]
    fn names_that_look_alike_have_one_key_and_others_do_not() {
        for (one, twin) in [
            ("μισθος", "ΜΙΣΘΟΣ"),
            ("Μισθός", "ΜΙΣΘΟΣ"),
            ("Straße", "STRASSE"),
            ("maaşı", "MAAŞI"),
            ("İzmir", "izmir"),
            ("Office", "O\u{FB03}ce"),
            ("10\u{B5}F", "10\u{3BC}F"),
            ("Q1", "𝐐𝟏"),
            ("İzmir", "i\u{307}zmir"),
            ("Miete „Mai“", "Miete \"Mai\""),
        ] {
            assert_eq!(folded(one), folded(twin));
        }
        for (one, other) in [("1 23", "12 3"), ("sí", "si"), ("да", "нет")] {
            assert_ne!(folded(one), folded(other));
        }
    }

    #[test]
    fn every_letter_has_the_key_of_its_capital() {
        let differs = |it: &char| folded(&it.to_string()) != folded(&it.to_uppercase().to_string());
        assert_eq!(('a'..='\u{FFFF}').filter(differs).collect::<String>(), "");
    }
}

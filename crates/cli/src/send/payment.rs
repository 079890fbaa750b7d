//! Payments that running a command again does not repeat.
//!
//! One with a name takes its nonce from the name, so the chain itself lets it happen only once. One
//! without is [noted](super::unresolved) until its sender has seen its outcome.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use marrowgate_client::api::{TransactionInfo, TxStatus};
use marrowgate_client::{Error, NonceUse};
use marrowgate_treasury::likeness;
use marrowgate_types::{Action, Hash, Nonce, Transaction, encode};
use tokio::time::sleep;

use super::unresolved::{Payment, Record};
use super::{Session, Until};
use crate::show;

/// How long a node that is not current may keep a command from naming the earlier payment.
const LOOK_PATIENCE: Duration = Duration::from_secs(3);
/// A payment is overdue after this long, or this many slots if that is longer.
const USUAL_WAIT: Duration = Duration::from_secs(6);
const USUAL_SLOTS: u32 = 3;

/// The nonce of an attempt at the payment with this name. Changing this would pay old names again.
///
/// It lies from 2^52 up to 2^53: above those that signers draw, and exact in JavaScript.
fn named_nonce(name: &str, attempt: u32) -> Nonce {
    let hash = Hash::of(&encode(&("marrowgate.transfer", likeness(name), attempt)));
    let draw = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    Nonce(1 << 52 | draw >> 12)
}

/// Whether `user`, which used `nonce`, shows for good that nothing was paid with it.
fn paid_nothing(user: &TransactionInfo, nonce: Nonce) -> bool {
    let is_cancel = user.nonce != nonce;
    user.r#final && (user.status == TxStatus::Failed || is_cancel)
}

impl Session<'_> {
    /// Sends `action`, unless the same `intent` was left unresolved. If that earlier payment turns
    /// out to have been made, this gives it and sends nothing.
    pub(crate) async fn send_payment(
        &self,
        intent: &str,
        action: Action,
    ) -> anyhow::Result<TransactionInfo> {
        self.send_payment_until(intent, self.signer.sign(action)?, self.args.wait).await
    }

    /// The same for a transaction that is already signed, as far as `until`.
    pub(crate) async fn send_payment_until(
        &self,
        intent: &str,
        transaction: Transaction,
        until: Until,
    ) -> anyhow::Result<TransactionInfo> {
        if let Some(made) = self.earlier_payment(intent).await? {
            return Ok(made);
        }
        let record = Record::keep(self.global, &transaction, intent)?;
        let sent = self.send_until(transaction, until).await;
        match sent.as_ref().map_err(anyhow::Error::downcast_ref) {
            Ok(_) => self.global.resolve_once_told(record),
            Err(Some(Error::OutcomeUnknown { .. })) => {}
            Err(_) => record.resolve(),
        }
        sent
    }

    /// The payment that an earlier command made for `intent` without seeing it end. It is an error
    /// if that may still happen.
    pub(crate) async fn earlier_payment(
        &self,
        intent: &str,
    ) -> anyhow::Result<Option<TransactionInfo>> {
        let ours = (self.client.genesis().await?.chain(), self.signer.address(), intent);
        for record in Record::all(self.global)? {
            let Payment { id, chain, sender, nonce, ref intent } = record.payment;
            if (chain, sender, intent.as_str()) != ours {
                continue;
            }
            let is_in_hand = self.outlasts_a_usual_wait(&record).await;
            if record.is_resolved()? {
                continue;
            }
            let outcome = match is_in_hand {
                true => Err(anyhow!("the command that sent it is still running")),
                false => self.outcome_of(&record.payment).await,
            };
            let made = outcome.with_context(|| {
                format!(
                    "nothing was sent, because the same payment is unresolved: transaction {id} \
                     ({intent}) may still take effect. Wait for it with `marrowgate status {id}`, \
                     or stop it through any node with `marrowgate cancel --nonce {nonce}`"
                )
            })?;
            let Some(made) = made else {
                record.resolve();
                continue;
            };
            eprintln!(
                "nothing was sent: this payment was sent before, as transaction {id}, by a command \
                 that did not see it end. If a second payment is meant, run this one again with \
                 --id and a new name"
            );
            self.global.resolve_once_told(record);
            self.sent_before.get_or_init(|| ());
            return Ok(Some(made));
        }
        Ok(None)
    }

    /// Like payments that are started side by side are each meant, so one gives another the time
    /// that a payment usually takes. Returns whether its command is still running after that.
    async fn outlasts_a_usual_wait(&self, record: &Record) -> bool {
        let usual = USUAL_WAIT.max(Duration::from_millis(self.params.block_time_ms) * USUAL_SLOTS);
        while record.is_in_hand() && record.age() < usual {
            sleep(Duration::from_millis(20)).await;
        }
        record.is_in_hand()
    }

    /// The payment if it was made, `None` if it never will be, and otherwise why that is not known.
    async fn outcome_of(&self, payment: &Payment) -> anyhow::Result<Option<TransactionInfo>> {
        let client = self.client.clone().with_patience(LOOK_PATIENCE);
        match client.nonce_use(payment.sender, payment.nonce).await? {
            NonceUse::Unused => bail!("no block holds it yet"),
            NonceUse::Forgotten => bail!("its nonce is used, and only an older node knows by what"),
            NonceUse::By(user) if !user.r#final => bail!("{}", show::standing(&user)),
            NonceUse::By(user) => {
                Ok(Some(*user).filter(|it| it.id == payment.id && it.failure.is_none()))
            }
        }
    }

    /// Sends `action` as the payment with this name, or follows it if that has been done. It is
    /// tried anew only after it has failed or been cancelled for good. Also says whether it was old.
    pub(crate) async fn send_named(
        &self,
        name: &str,
        action: Action,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let mut attempt = 0;
        loop {
            let nonce = named_nonce(name, attempt);
            let transaction = self.signer.sign_with(nonce, action.clone())?;
            match self.client.nonce_use(self.signer.address(), nonce).await? {
                NonceUse::Unused => {
                    return Ok((self.send_until(transaction, self.args.wait).await?, false));
                }
                NonceUse::Forgotten => bail!(
                    "nothing was sent: the id {name:?} was used before this node's history begins. \
                     A node with an older history knows whether it paid"
                ),
                NonceUse::By(user) if paid_nothing(&user, nonce) => attempt += 1,
                NonceUse::By(user) => {
                    ensure!(
                        user.id == transaction.id(),
                        "nothing was sent: the id {name:?} belongs to another transaction, {} ({}). \
                         Give this payment an id of its own",
                        user.id,
                        show::standing(&user)
                    );
                    eprintln!("nothing was sent: {name:?} was sent before, as {}", user.id);
                    return Ok((self.join(user.id).await?, true));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_names_nonce_never_changes_and_is_shared_by_names_that_look_alike() {
        assert_eq!(named_nonce("Rent 2027-01", 0), Nonce(6_114_912_935_147_477));
        assert_eq!(named_nonce("rent  2027\u{2010}01\r", 0), named_nonce("Rent 2027-01", 0));
        assert_ne!(named_nonce("Rent 2027-01", 1), named_nonce("Rent 2027-01", 0));
    }
}

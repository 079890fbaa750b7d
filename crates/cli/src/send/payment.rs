//! Payments without a [name](super::named), which running a command again does not repeat.
//!
//! Each is [noted](super::unresolved) until its sender has seen its outcome.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use marrowgate_client::api::TransactionInfo;
use marrowgate_client::{Error, NonceUse};
use marrowgate_types::{Action, Transaction};
use tokio::time::sleep;

use super::unresolved::{Payment, Record};
use super::{Session, Until};
use crate::show;

/// How long a node that is not current may keep a command from naming the earlier payment.
const LOOK_PATIENCE: Duration = Duration::from_secs(3);
/// A payment is overdue after this long, or this many slots if that is longer.
const USUAL_WAIT: Duration = Duration::from_secs(6);
const USUAL_SLOTS: u32 = 3;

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

    async fn notes_of(&self, intent: &str) -> anyhow::Result<Vec<Record>> {
        let ours = (self.client.genesis().await?.chain(), self.signer.address(), intent);
        let mut records = Record::all(self.global)?;
        records.retain(|Record { payment, .. }| {
            (payment.chain, payment.sender, &*payment.intent) == ours
        });
        Ok(records)
    }

    /// The payment that an earlier command made for `intent` without seeing it end. It is an error
    /// if that may still happen.
    pub(crate) async fn earlier_payment(
        &self,
        intent: &str,
    ) -> anyhow::Result<Option<TransactionInfo>> {
        for record in self.notes_of(intent).await? {
            let Payment { id, nonce, .. } = record.payment;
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
}

//! Payments without a [name](super::named), which running a command again does not repeat.
//!
//! Each is [noted](super::unresolved) until its sender has seen its outcome.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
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
const LOOK_GAP: Duration = Duration::from_millis(50);
const NO_BLOCK: &str = "no block holds it yet";

fn unresolved(record: &Record, cause: impl Display) -> anyhow::Error {
    let Payment { id, nonce, intent, .. } = &record.payment;
    anyhow!("{cause}").context(format!(
        "nothing was sent, because the same payment is unresolved: transaction {id} ({intent}) may \
         still take effect. If a second payment is meant, give --id and a new name. Otherwise wait \
         for it with `marrowgate status {id}`, or stop it through any node with `marrowgate cancel \
         --nonce {nonce}`"
    ))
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
        let mut record = Record::keep(self.global, &transaction, intent)?;
        let sent = self.send_until(transaction, until).await;
        match sent.as_ref().map_err(anyhow::Error::downcast_ref) {
            Ok(info) => {
                record.is_open = !info.status.has_ended();
                self.global.resolve_once_told(record);
            }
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
        let mut records = Record::all(self.global)?;
        records.retain(|Record { payment, .. }| {
            (payment.chain, payment.sender, &*payment.intent) == ours
        });
        for record in records {
            let id = record.payment.id;
            let is_in_hand = self.outlasts_a_usual_wait(&record).await;
            if record.is_resolved()? {
                continue;
            }
            ensure!(!is_in_hand, unresolved(&record, "the command that sent it is still running"));
            let made = self.outcome_of(&record).await?;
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
        for record in Record::aside(self.global, ours)? {
            self.await_end(&record).await?;
            record.resolve();
        }
        Ok(None)
    }

    /// Its sender knows that this payment was sent. Once it has ended, a like one is therefore meant.
    async fn await_end(&self, record: &Record) -> anyhow::Result<()> {
        let client = self.client.allow_stale().with_patience(LOOK_PATIENCE);
        loop {
            let cause = match client.nonce_use(record.payment.sender, record.payment.nonce).await {
                Ok(NonceUse::By(user)) if !user.status.has_ended() => show::standing(&user),
                Ok(NonceUse::By(_) | NonceUse::Forgotten) => return Ok(()),
                Ok(NonceUse::Unused) => NO_BLOCK.into(),
                Err(error) => error.to_string(),
            };
            ensure!(record.age() < self.usual_wait(), unresolved(record, cause));
            sleep(LOOK_GAP).await;
        }
    }

    fn usual_wait(&self) -> Duration {
        USUAL_WAIT.max(Duration::from_millis(self.params.block_time_ms) * USUAL_SLOTS)
    }

    /// Like payments that are started side by side are each meant, so one gives another the time
    /// that a payment usually takes. Returns whether its command is still running after that.
    async fn outlasts_a_usual_wait(&self, record: &Record) -> bool {
        while record.is_in_hand() && record.age() < self.usual_wait() {
            sleep(LOOK_GAP).await;
        }
        record.is_in_hand()
    }

    /// The payment if it was made, `None` if it never will be, and otherwise why that is not known.
    async fn outcome_of(&self, record: &Record) -> anyhow::Result<Option<TransactionInfo>> {
        let (client, payment) = (self.client.clone().with_patience(LOOK_PATIENCE), &record.payment);
        let used = client.nonce_use(payment.sender, payment.nonce).await;
        match used.map_err(|error| unresolved(record, error))? {
            NonceUse::Unused => bail!(unresolved(record, NO_BLOCK)),
            NonceUse::Forgotten => bail!(
                "nothing was sent, because the same payment was sent before, as transaction {}, and \
                 was made or stopped before this node's history begins. Run this through an archive, \
                 which knows which. If a new payment is meant in any case, give --id and a new \
                 name, or delete {:?}",
                payment.id,
                record.path()
            ),
            NonceUse::By(user) if !user.r#final => bail!(unresolved(record, show::standing(&user))),
            NonceUse::By(user) => {
                Ok(Some(*user).filter(|it| it.id == payment.id && it.failure.is_none()))
            }
        }
    }
}

//! Sends the payment of a name, or follows the one that has been sent.

use anyhow::{Context, bail};
use marrowgate_client::api::{ErrorCode, TransactionInfo};
use marrowgate_payments::{Attempt, Error};
use marrowgate_treasury::check_new_name;
use marrowgate_types::Action;

use super::{Session, Until};

/// Whether a transaction was refused, or failed, because another had used its nonce.
pub(super) fn has_lost_its_nonce(sent: &anyhow::Result<TransactionInfo>) -> bool {
    match sent {
        Ok(info) => info.failure.as_ref().is_some_and(|it| it.winner.is_some()),
        Err(error) => {
            error.downcast_ref().and_then(marrowgate_client::Error::code)
                == Some(ErrorCode::NonceUsed)
        }
    }
}

impl Session<'_> {
    /// Sends the payment with this name, or follows it if that has been done. It is tried anew only
    /// after it has failed or been cancelled for good. Also says whether it was old.
    pub(super) async fn send_named(
        &self,
        name: &str,
        terms: Action,
        complete: impl AsyncFnOnce(Action) -> anyhow::Result<Action>,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let payer = self.payer();
        let Attempt { nonce, user } = self.once_final(|| payer.find(name, &terms)).await?;
        if let Some(user) = user {
            return self.follow_earlier(name, terms, &user).await;
        }
        if let Err(why) = check_new_name(name) {
            bail!(
                "nothing was sent: no block holds a payment named {name:?}, and the id {why}. Put \
                 other words in --title. If an earlier release sent this payment and did not see \
                 it end, run `{}` before you give it another id",
                self.cancel_command(nonce)
            );
        }
        let payment = payer.sign_named(name, nonce, complete(terms.clone()).await?).await?;
        let has_stub = payment.body().expires.is_none();
        let sent = self.send_until(payment, self.args.wait).await;
        // Another run of this command may have signed it with other units, or another kind of mark.
        if has_lost_its_nonce(&sent)
            && let Some(winner) = self.once_final(|| payer.find_as_spelled(name)).await?.user
        {
            return self.follow_earlier(name, terms, &winner).await;
        }
        let sent = sent?;
        if has_stub && sent.status.has_ended() {
            payer.require_own_stub(name, &sent).await?;
        }
        Ok((sent, false))
    }

    /// Follows `user`, which has a nonce of `name`, if it is that name's payment on these terms.
    async fn follow_earlier(
        &self,
        name: &str,
        terms: Action,
        user: &TransactionInfo,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        self.payer().require_own(name, terms, user).await?;
        eprintln!("{name:?} was sent before, as {}, and is not paid again", user.id);
        Ok((self.join(user.id).await?, true))
    }

    /// What `look` finds, after waiting for each record of the name that is not final yet.
    async fn once_final<F>(&self, look: impl Fn() -> F) -> anyhow::Result<Attempt>
    where
        F: Future<Output = Result<Attempt, Error>>,
    {
        loop {
            match look().await {
                Err(early @ Error::NotFinal(id)) => {
                    self.follow(id, None, Until::Final).await.context(early)?;
                }
                found => return Ok(found?),
            }
        }
    }
}

//! Looks up the payment of a name.
//!
//! A name has a series of nonces, and moves to the next only when one has paid nothing for good.
//!
//! Two names may share a nonce, so a payment also gives its name's *mark*, which is more of the hash.
//! It does so in its expiry, or in a *stub*: a transfer of nothing to the sender, whose expiry is a
//! message. Releases up to 0.3.0 paid names of any form, and 0.3.0 left two more kinds of stub. All
//! of those are still looked up.
//!
//! | A stub uses a nonce of | And gives | So that |
//! | --- | --- | --- |
//! | the payment, with its last bit turned | the name's mark | a name with the same nonce is not called paid |
//! | the name without its spaces (0.3.0) | the name's mark | no other spacing is paid |
//! | the [`folded`] name (0.3.0) | the payment's nonce | other letters for the name find its payment |

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::{JsonAction, TransactionInfo, TxStatus};
use marrowgate_client::{Client, NonceUse};
use marrowgate_treasury_types::likeness;
use marrowgate_types::{Action, Amount, Body, Call, Nonce, Timestamp, Units};

use crate::name::{FIRST_NONCE, beside, derive, folded, mark_of};
use crate::series::is_made_up;
use crate::spellings::spellings;
use crate::{Error, Payer};

/// How many spellings are looked up at once.
const READS_AT_ONCE: usize = 16;

/// Whether `user`, which used `nonce`, is a cancel of that nonce.
pub async fn is_cancel(client: &Client, user: &TransactionInfo, nonce: Nonce) -> bool {
    // Only a cancel uses up a nonce that is not its own, but one may name its own.
    if user.nonce != nonce {
        return true;
    }
    let signed = client.signed_transaction(user.id).await.ok().flatten();
    let action = signed.map(|it| it.transaction.action);
    matches!(action, Some(JsonAction::Cancel { nonce: named }) if named == nonce)
}

/// Whether the status of `user`, which used `nonce`, shows for good that nothing was paid with it.
fn paid_nothing(user: &TransactionInfo, nonce: Nonce) -> bool {
    let is_cancel = user.nonce != nonce;
    user.r#final && (user.status == TxStatus::Failed || is_cancel)
}

/// Whether it is sure that nothing is ever paid with `nonce`, which `user` has used.
pub async fn is_void(client: &Client, user: &TransactionInfo, nonce: Nonce) -> bool {
    paid_nothing(user, nonce) || user.r#final && is_cancel(client, user, nonce).await
}

/// `action` without the units, the tip and the memory, which a rerun may choose anew.
fn terms_of(action: Action) -> Action {
    match action {
        Action::Call(call) | Action::CallWithMemory { call, .. } => {
            Action::Call(Call { max_units: Units::ZERO, tip: Amount::ZERO, ..call })
        }
        Action::CallWithTokens { call, tokens, .. } => {
            terms_of(call.into()).with_tokens(Some(tokens))
        }
        other => other,
    }
}

/// Whether an `earlier` payment has these `terms`. Those of a cash-out leave its currency open, since the
/// user gives none, and the treasury's may have changed since.
fn has_terms(earlier: Action, terms: Action) -> bool {
    match (terms_of(earlier), terms_of(terms)) {
        (Action::Call(sent), Action::Call(open))
            if open.method == "cash_out" && open.input.is_empty() =>
        {
            Call { input: Default::default(), ..sent } == open
        }
        (earlier, terms) => earlier == terms,
    }
}

/// The first nonce of a series that may still pay, or has.
pub struct Attempt {
    /// That nonce.
    pub nonce: Nonce,
    /// The transaction that has used it, if any has.
    pub user: Option<Box<TransactionInfo>>,
}

impl Payer<'_> {
    /// Fails unless `user`, which has a nonce of `name`, is that name's payment on these `terms`.
    pub async fn require_own(
        &self,
        name: &str,
        terms: Action,
        user: &TransactionInfo,
    ) -> Result<(), Error> {
        let (body, mark) = (self.body_of(name, user).await?, mark_of(name));
        if self.message_in(&body).is_some() {
            return Err(Error::SpacedOtherwise(name.into()));
        }
        let found = match body.expires {
            None => self.mark_beside(name, body.nonce).await?,
            own => own,
        };
        let is_own = has_terms(body.action, terms)
            && found.is_none_or(|it| it == mark || is_made_up(&name.to_ascii_lowercase()));
        if is_own { Ok(()) } else { Err(self.anothers(name, user)) }
    }

    /// Fails if the stub beside a payment that was `sent` without a mark is that of another name. One
    /// with the same nonce and terms may have been sent at the same moment.
    pub async fn require_own_stub(&self, name: &str, sent: &TransactionInfo) -> Result<(), Error> {
        match self.mark_beside(name, sent.nonce).await {
            Ok(Some(found)) if found != mark_of(name) => Err(self.anothers(name, sent)),
            _ => Ok(()),
        }
    }

    fn anothers(&self, name: &str, user: &TransactionInfo) -> Error {
        Error::Anothers { name: name.into(), id: user.id, standing: (self.standing)(user) }
    }

    /// The payment of `name` as it is spelled, or else the nonce that it would have.
    pub async fn find_as_spelled(&self, name: &str) -> Result<Attempt, Error> {
        self.attempt(name, &likeness(name)).await
    }

    /// The payment of `name` in any spelling, or else the nonce that it would have.
    pub async fn find(&self, name: &str, terms: &Action) -> Result<Attempt, Error> {
        let (own_key, key) = (likeness(name), folded(name));
        let own = self.attempt(name, &own_key).await?;
        if own.user.is_some() {
            return Ok(own);
        }
        // Release 0.2.0 left no stub that leads from one spelling to another.
        let others = BTreeSet::from_iter([&*key, &own_key].into_iter().flat_map(spellings));
        let attempts = stream::iter(&others).map(|other| self.attempt(name, other));
        let attempts: Vec<_> = attempts.buffered(READS_AT_ONCE).try_collect().await?;
        for (other, attempt) in others.iter().zip(attempts) {
            if let Some(user) = &attempt.user
                && self.message_in(&self.body_of(name, user).await?).is_none()
            {
                let is_spaced_alike = folded(other) == key;
                return is_spaced_alike
                    .then_some(attempt)
                    .ok_or_else(|| Error::SpacedOtherwise(name.into()));
            }
        }
        self.refuse_if_paid_with_spaces(name, &key, terms).await?;
        Ok(own)
    }

    /// A new name has no spaces, so whoever paid `rent May` may now write that as `rent-May`.
    async fn refuse_if_paid_with_spaces(
        &self,
        name: &str,
        key: &str,
        terms: &Action,
    ) -> Result<(), Error> {
        for spaced in ['-', '_', '.'].map(|sign| likeness(&key.replace(sign, " "))) {
            if spaced.contains(' ')
                && let Some(user) = self.attempt(name, &spaced).await?.user
                && self.body_of(name, &user).await?.action == *terms
            {
                return Err(Error::SpacedOtherwise(name.into()));
            }
        }
        Ok(())
    }

    /// A stub counts only once it is final, so any other is [`Error::NotFinal`].
    async fn attempt(&self, name: &str, key: &str) -> Result<Attempt, Error> {
        let (mut count, mut borrowed) = (0, None);
        loop {
            let nonce = borrowed.unwrap_or(derive(key, count).0);
            let user = match self.client.nonce_use(self.signer.address(), nonce).await? {
                NonceUse::Unused => return Ok(Attempt { nonce, user: None }),
                NonceUse::Forgotten { .. } if self.client.move_to_longest_history().await => {
                    continue;
                }
                NonceUse::Forgotten { .. } => return Err(Error::Forgotten(name.into())),
                NonceUse::By(user) => user,
            };
            if paid_nothing(&user, nonce) {
                (count, borrowed) = (count + 1, None);
                continue;
            }
            let body = self.body_of(name, &user).await?;
            match self.message_in(&body) {
                None if user.r#final && body.action == (Action::Cancel { nonce }) => {
                    (count, borrowed) = (count + 1, None)
                }
                Some(_) if !user.r#final => return Err(Error::NotFinal(user.id)),
                Some(Timestamp(next @ FIRST_NONCE..)) if borrowed.is_none() => {
                    borrowed = Some(Nonce(next))
                }
                _ => return Ok(Attempt { nonce, user: Some(user) }),
            }
        }
    }

    /// The mark in the stub beside the payment with this nonce.
    async fn mark_beside(&self, name: &str, nonce: Nonce) -> Result<Option<Timestamp>, Error> {
        let used = self.client.nonce_use(self.signer.address(), beside(nonce)).await?;
        let NonceUse::By(user) = used else { return Ok(None) };
        Ok(self.message_in(&self.body_of(name, &user).await?))
    }

    pub(crate) fn stub_action(&self) -> Action {
        Action::Transfer { to: self.signer.address(), amount: Amount::ZERO }
    }

    /// What `body` says, if it is a stub.
    fn message_in(&self, body: &Body) -> Option<Timestamp> {
        body.expires.filter(|_| body.action == self.stub_action())
    }

    async fn body_of(&self, name: &str, user: &TransactionInfo) -> Result<Body, Error> {
        let signed = self.client.signed_transaction(user.id).await?;
        Ok(signed.ok_or_else(|| Error::Forgotten(name.into()))?.transaction.into_parts().0)
    }
}

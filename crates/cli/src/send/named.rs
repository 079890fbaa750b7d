//! Payments with a name, from which their nonce comes. So the chain itself lets each happen only once.
//!
//! A name has a series of nonces, and moves to the next only when one has paid nothing for good.
//! Changing how any of this is derived would pay old names again.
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
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_client::api::{ErrorCode, JsonAction, Level, TransactionInfo, TxStatus, Verdict};
use marrowgate_client::{Client, NonceUse};
use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_treasury::{check_new_name, likeness, spaced_skeleton};
use marrowgate_types::{
    Action, Amount, Body, Call, Hash, Nonce, Timestamp, Transaction, Units, encode,
};
use tokio::time::timeout;

use super::series::is_made_up;
use super::spellings::spellings;
use super::{Session, Until};
use crate::show;

/// The least nonce of a named payment. Marks lie below it.
const FIRST_NONCE: u64 = 1 << 52;
/// How long a payment waits for a node to show the balance, or to take the stub beside it.
const MARK_TIME: Duration = Duration::from_secs(2);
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
    (Nonce(FIRST_NONCE | draw(0) >> 12), mark_from(draw(1)))
}

fn mark_from(bits: u64) -> Timestamp {
    Timestamp(1 << 47 | bits >> 18)
}

fn drawn_mark() -> anyhow::Result<Timestamp> {
    Ok(mark_from(getrandom::u64().map_err(anyhow::Error::msg)?))
}

/// The nonce of the first attempt at the payment with this name.
pub(super) fn nonce_of(name: &str) -> Nonce {
    derive(&folded(name), 0).0
}

fn mark_of(name: &str) -> Timestamp {
    derive(&folded(name), 0).1
}

/// Whether `user`, which used `nonce`, is a cancel of that nonce.
pub(crate) async fn is_cancel(client: &Client, user: &TransactionInfo, nonce: Nonce) -> bool {
    // Only a cancel uses up a nonce that is not its own, but one may name its own.
    if user.nonce != nonce {
        return true;
    }
    let signed = client.signed_transaction(user.id).await.ok().flatten();
    let action = signed.map(|it| it.transaction.action);
    matches!(action, Some(JsonAction::Cancel { nonce: named }) if named == nonce)
}

/// Whether the status of `user`, which used `nonce`, shows for good that nothing was paid with it.
pub(super) fn paid_nothing(user: &TransactionInfo, nonce: Nonce) -> bool {
    let is_cancel = user.nonce != nonce;
    user.r#final && (user.status == TxStatus::Failed || is_cancel)
}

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

/// `action` without the units, the tip and the memory, which a rerun may choose anew.
fn terms_of(action: Action) -> Action {
    match action {
        Action::Call(call) | Action::CallWithMemory { call, .. } => {
            Action::Call(Call { max_units: Units::ZERO, tip: Amount::ZERO, ..call })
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
struct Attempt {
    nonce: Nonce,
    user: Option<Box<TransactionInfo>>,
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

fn anothers(name: &str, user: &TransactionInfo) -> anyhow::Error {
    anyhow::anyhow!(
        "nothing was paid: the id {name:?} belongs to another transaction, {} ({}). Give this \
         payment an id of its own",
        user.id,
        show::standing(user)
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
    /// Sends the payment with this name, or follows it if that has been done. It is tried anew only
    /// after it has failed or been cancelled for good. Also says whether it was old.
    pub(super) async fn send_named(
        &self,
        name: &str,
        terms: Action,
        complete: impl AsyncFnOnce(Action) -> anyhow::Result<Action>,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let Attempt { nonce, user } = self.find(name, &terms).await?;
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
        let payment = self.sign_named(name, nonce, complete(terms.clone()).await?).await?;
        let has_stub = payment.body().expires.is_none();
        let sent = self.send_until(payment, self.args.wait).await;
        // Another run of this command may have signed it with other units, or another kind of mark.
        if has_lost_its_nonce(&sent)
            && let Some(winner) = self.attempt(name, &likeness(name)).await?.user
        {
            return self.follow_earlier(name, terms, &winner).await;
        }
        let sent = sent?;
        // A name with the same nonce and terms may have been sent at the same moment.
        if has_stub
            && sent.status.has_ended()
            && let Ok(Some(found)) = self.mark_beside(name, nonce).await
        {
            ensure!(found == mark_of(name), anothers(name, &sent));
        }
        Ok((sent, false))
    }

    /// Signs a payment whose name has just been made up. Another machine may have made up the same,
    /// so the mark is drawn: each then has its own transaction, and learns whether that was made.
    ///
    /// A transfer of nothing to the sender goes without, since it would read as a stub.
    pub(super) fn sign_under_new_name(
        &self,
        name: &str,
        action: Action,
    ) -> anyhow::Result<Transaction> {
        let mark = (action != self.stub_action()).then(drawn_mark).transpose()?;
        Ok(self.signer.sign_until(nonce_of(name), mark, action)?)
    }

    /// A transfer leaves its mark to a stub if it can. It is then the very transaction that every
    /// release signs for this name, and one that is not upgraded yet does not call it another's.
    /// No such release signs for a member's account, which is therefore spared the stub's fee.
    async fn sign_named(
        &self,
        name: &str,
        nonce: Nonce,
        action: Action,
    ) -> anyhow::Result<Transaction> {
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
    ) -> anyhow::Result<Transaction> {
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
        let fee = self.params.unit_price.checked_times(units + NONCE_WORD_UNITS);
        let needed = fee.and_then(|fee| fee.checked_add(amount));
        self.seen_balance().await.is_some_and(|it| needed.is_none_or(|needed| it < needed))
    }

    /// The sender's balance, if a node shows it soon. That node need not be current.
    pub(super) async fn seen_balance(&self) -> Option<Amount> {
        let client = self.client.at(Level::Confirmed).allow_stale();
        Some(timeout(MARK_TIME, client.account(self.signer.address())).await.ok()?.ok()?.balance)
    }

    /// Follows `user`, which has a nonce of `name`, if it is that name's payment on these terms.
    async fn follow_earlier(
        &self,
        name: &str,
        terms: Action,
        user: &TransactionInfo,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let (body, mark) = (self.body_of(name, user).await?, mark_of(name));
        ensure!(self.message_in(&body).is_none(), spaced_otherwise(name));
        let found = match body.expires {
            None => self.mark_beside(name, body.nonce).await?,
            own => own,
        };
        ensure!(
            has_terms(body.action, terms)
                && found.is_none_or(|it| it == mark || is_made_up(&name.to_ascii_lowercase())),
            anothers(name, user)
        );
        eprintln!("{name:?} was sent before, as {}, and is not paid again", user.id);
        Ok((self.join(user.id).await?, true))
    }

    /// The payment of `name` in any spelling, or else the nonce that it would have.
    async fn find(&self, name: &str, terms: &Action) -> anyhow::Result<Attempt> {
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
                ensure!(folded(other) == key, spaced_otherwise(name));
                return Ok(attempt);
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
    ) -> anyhow::Result<()> {
        for spaced in ['-', '_', '.'].map(|sign| likeness(&key.replace(sign, " "))) {
            if spaced.contains(' ')
                && let Some(user) = self.attempt(name, &spaced).await?.user
            {
                let is_like = self.body_of(name, &user).await?.action == *terms;
                ensure!(!is_like, spaced_otherwise(name));
            }
        }
        Ok(())
    }

    /// A stub counts only once it is final, so this waits for any that it meets.
    async fn attempt(&self, name: &str, key: &str) -> anyhow::Result<Attempt> {
        let (mut count, mut borrowed) = (0, None);
        loop {
            let nonce = borrowed.unwrap_or(derive(key, count).0);
            let user = match self.client.nonce_use(self.signer.address(), nonce).await? {
                NonceUse::Unused => return Ok(Attempt { nonce, user: None }),
                NonceUse::Forgotten if self.client.move_to_longest_history().await => continue,
                NonceUse::Forgotten => bail!(forgotten(name)),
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
                Some(_) if !user.r#final => {
                    let settled = self.follow(user.id, None, Until::Final).await;
                    settled.context("nothing was sent, since the id's record is not final yet")?;
                }
                Some(Timestamp(next @ FIRST_NONCE..)) if borrowed.is_none() => {
                    borrowed = Some(Nonce(next))
                }
                _ => return Ok(Attempt { nonce, user: Some(user) }),
            }
        }
    }

    /// The mark in the stub beside the payment with this nonce.
    async fn mark_beside(&self, name: &str, nonce: Nonce) -> anyhow::Result<Option<Timestamp>> {
        let used = self.client.nonce_use(self.signer.address(), beside(nonce)).await?;
        let NonceUse::By(user) = used else { return Ok(None) };
        Ok(self.message_in(&self.body_of(name, &user).await?))
    }

    /// What the stub beside a named payment has cost, if it has one that a node shows to have ended.
    pub(super) async fn fee_of_stub(
        &self,
        name: &str,
        payment: &TransactionInfo,
    ) -> Option<Amount> {
        let mark = Some(mark_of(name));
        let id = self.signer.sign_until(beside(payment.nonce), mark, self.stub_action()).ok()?.id();
        let client = self.client.at(Level::Confirmed).allow_stale();
        let mut stub = timeout(MARK_TIME, client.transaction(id)).await.ok()?.ok()??;
        if !stub.status.has_ended() {
            stub = timeout(MARK_TIME, self.follow(id, None, Until::Confirmed)).await.ok()?.ok()?;
        }
        Some(stub.fee)
    }

    fn stub_action(&self) -> Action {
        Action::Transfer { to: self.signer.address(), amount: Amount::ZERO }
    }

    /// What `body` says, if it is a stub.
    fn message_in(&self, body: &Body) -> Option<Timestamp> {
        body.expires.filter(|_| body.action == self.stub_action())
    }

    async fn body_of(&self, name: &str, user: &TransactionInfo) -> anyhow::Result<Body> {
        let signed = self.client.signed_transaction(user.id).await?;
        Ok(signed.ok_or_else(|| forgotten(name))?.transaction.into_parts().0)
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

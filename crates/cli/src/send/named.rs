//! Payments with a name, from which their nonce comes. So the chain itself lets each happen only once.
//!
//! A name has a series of nonces, and moves to the next only when one has paid nothing for good.
//! Changing how any of this is derived would pay old names again.

use anyhow::{Context, bail, ensure};
use caseless::Caseless;
use marrowgate_client::NonceUse;
use marrowgate_client::api::{TransactionInfo, TxStatus};
use marrowgate_treasury::likeness;
use marrowgate_types::{Action, Amount, Hash, Nonce, Timestamp, Transaction, encode};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::{Session, Until};
use crate::show;

/// The [`likeness`] of `name` under Unicode's case folding and compatibility forms. Those never
/// change for a character once it is assigned, and `Cargo.toml` pins which are.
fn folded(name: &str) -> String {
    let plain = |letter: char| match letter {
        ' ' => " ".into(),
        // Turkish has `I` as its capital, which the folding leaves alone.
        'ı' => "i".into(),
        // Letter by letter, since `likeness` sees no look-alike under an accent.
        _ => likeness(letter.encode_utf8(&mut [0; 4])),
    };
    likeness(
        &likeness(&without_greek_accents(name))
            .nfkd()
            .default_case_fold()
            .nfkd()
            .map(plain)
            .collect::<String>(),
    )
}

/// Greek drops its accents in capitals.
fn without_greek_accents(name: &str) -> String {
    let mut is_greek = false;
    let is_kept = |&it: &char| {
        // The iota below a letter is one beside its capital.
        let is_accent = is_combining_mark(it) && it != '\u{345}';
        is_greek =
            if is_combining_mark(it) { is_greek } else { ('\u{370}'..='\u{3FF}').contains(&it) };
        !(is_greek && is_accent)
    };
    name.nfd().filter(is_kept).nfc().collect()
}

/// The nonce of an attempt at the payment with this key, and the expiry that marks it as that key's.
///
/// The nonce lies from 2^52 up to 2^53: above those that signers draw, and exact in JavaScript. Two
/// names may share one, so the expiry holds 46 more bits of the hash. It lies after the year 6000.
fn derive(key: &str, attempt: u32) -> (Nonce, Timestamp) {
    let hash = Hash::of(&encode(&("marrowgate.transfer", key, attempt)));
    let draw = |word: usize| u64::from_le_bytes(hash.0.as_chunks().0[word]);
    (Nonce(1 << 52 | draw(0) >> 12), Timestamp(1 << 47 | draw(1) >> 18))
}

/// Whether `user`, which used `nonce`, shows for good that nothing was paid with it.
fn paid_nothing(user: &TransactionInfo, nonce: Nonce) -> bool {
    let is_cancel = user.nonce != nonce;
    user.r#final && (user.status == TxStatus::Failed || is_cancel)
}

/// The first nonce of a series that may still pay, or has.
struct Attempt {
    nonce: Nonce,
    mark: Timestamp,
    user: Option<Box<TransactionInfo>>,
}

impl Session<'_> {
    /// Sends `action` as the payment with this name, or follows it if that has been done. It is
    /// tried anew only after it has failed or been cancelled for good. Also says whether it was old.
    pub(crate) async fn send_named(
        &self,
        name: &str,
        action: Action,
    ) -> anyhow::Result<(TransactionInfo, bool)> {
        let (key, former_key) = (folded(name), likeness(name));
        let former = if key == former_key { None } else { self.close(name, &former_key).await? };
        let Attempt { nonce, mark, user } = match former {
            Some(used) => used,
            None => self.attempt(name, &key).await?,
        };
        let marked = self.signer.sign_until(nonce, Some(mark), action.clone())?;
        // Releases before 0.3.0 sign it so.
        let unmarked = self.signer.sign_with(nonce, action)?.id();
        let earlier = match user {
            Some(user) => {
                ensure!(
                    [marked.id(), unmarked].contains(&user.id),
                    "nothing was sent: the id {name:?} belongs to another transaction, {} ({}). \
                     Give this payment an id of its own",
                    user.id,
                    show::standing(&user)
                );
                eprintln!("nothing was sent: {name:?} was sent before, as {}", user.id);
                user.id
            }
            None => {
                let sent = self.send_until(marked, self.args.wait).await?;
                if sent.failure.as_ref().and_then(|failure| failure.winner) != Some(unmarked) {
                    return Ok((sent, false));
                }
                unmarked
            }
        };
        Ok((self.join(earlier).await?, true))
    }

    async fn attempt(&self, name: &str, key: &str) -> anyhow::Result<Attempt> {
        let mut count = 0;
        loop {
            let (nonce, mark) = derive(key, count);
            match self.client.nonce_use(self.signer.address(), nonce).await? {
                NonceUse::Unused => return Ok(Attempt { nonce, mark, user: None }),
                NonceUse::Forgotten => bail!(
                    "nothing was sent: the id {name:?} was used before this node's history begins. \
                     A node with an older history knows whether it paid"
                ),
                NonceUse::By(user) if paid_nothing(&user, nonce) => count += 1,
                NonceUse::By(user) => return Ok(Attempt { nonce, mark, user: Some(user) }),
            }
        }
    }

    /// Makes sure that nothing can be paid under the key that releases before 0.3.0 give `name`, by
    /// using its nonce for a transfer of nothing. Gives the attempt if something else has used it.
    async fn close(&self, name: &str, key: &str) -> anyhow::Result<Option<Attempt>> {
        loop {
            let attempt = self.attempt(name, key).await?;
            let stopper = self.stopper(attempt.nonce)?;
            match &attempt.user {
                Some(user) if user.id != stopper.id() => return Ok(Some(attempt)),
                Some(user) if user.r#final => return Ok(None),
                _ => {}
            }
            let failed = "this command paid nothing, since an older release may be paying this id: run this again";
            self.follow(stopper.id(), Some(&stopper), Until::Final).await.context(failed)?;
        }
    }

    fn stopper(&self, nonce: Nonce) -> anyhow::Result<Transaction> {
        let nothing = Action::Transfer { to: self.signer.address(), amount: Amount::ZERO };
        Ok(self.signer.sign_with(nonce, nothing)?)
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

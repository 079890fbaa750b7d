//! The made-up names of like payments, by which a rerun on another machine finds the first run.
//!
//! Payments with one intent and no name take the *places* of a series in turn. A place gives a name,
//! and so a nonce, which are the same on every machine. A machine knows only the last payments whose
//! outcomes it has shown. A recent one that the chain has after those, or in their stead, may be the one that its user means.

use std::time::Duration;

use marrowgate_client::{Client, NonceUse};
use marrowgate_types::Height;

use crate::name::nonce_of;
use crate::{Error, Intent, Notebook, Payer, is_void};

/// For so long after a payment, whoever runs its command again may mean that same payment.
const RERUN_TIME: Duration = Duration::from_hours(7 * 24);
const START: &str = "payment-";
const INTENT_DIGITS: usize = 16;
const PLACE_DIGITS: usize = 8;

/// Whether `name` has the form of those that commands make up.
pub(crate) fn is_made_up(name: &str) -> bool {
    name.strip_prefix(START).is_some_and(|digits| {
        digits.len() == INTENT_DIGITS + PLACE_DIGITS && hex::decode(digits).is_ok()
    })
}

impl Intent {
    fn start_of_names(&self) -> String {
        format!("{START}{:.INTENT_DIGITS$}", self.stem())
    }

    fn name_at(&self, place: u32) -> String {
        format!("{}{place:0PLACE_DIGITS$x}", self.start_of_names())
    }

    /// The place of `name`, if it is one of this series.
    pub fn place_of(&self, name: &str) -> Option<u32> {
        let digits = name.strip_prefix(&self.start_of_names()).filter(|_| is_made_up(name))?;
        u32::from_str_radix(digits, 16).ok()
    }
}

impl Payer<'_> {
    /// The name of the next payment with `intent`. It is an error if an earlier one may be meant.
    ///
    /// A node that is not current may miss a payment, or not answer. The new payment then has that
    /// one's nonce, and so only one of the two is made. But the node must show that the place before is
    /// used: a restore may have freed it, and other machines would not look past that gap.
    /// `on_wait` hears if that takes a wait for a current node.
    pub async fn next_name(
        &self,
        intent: &Intent,
        notes: &Notebook,
        on_wait: impl FnOnce(),
    ) -> Result<String, Error> {
        let patient = self.client.allow_stale();
        let hasty = patient.clone().with_patience(Duration::ZERO);
        let ask = async |client: &Client, place| {
            client.nonce_use(self.signer.address(), nonce_of(&intent.name_at(place))).await
        };
        let shown_at = |place| notes.shown_at(intent, place);
        let is_used = async |place| Ok(!matches!(ask(&hasty, place).await?, NonceUse::Unused));
        let last = notes.last_shown(intent).and_then(|it| intent.place_of(&it.name?));
        let mut free = first_free(is_used).await.ok();
        if let (None, Some(last)) = (free, last)
            && !matches!(is_used(last).await, Ok(true))
        {
            on_wait();
            let is_used =
                async |place| Ok(!matches!(ask(&patient, place).await?, NonceUse::Unused));
            free = Some(first_free(is_used).await.map_err(Error::NoCurrentNode)?);
        }
        let Some(free) = free else {
            let mut next = last.map_or(0, |place| place.saturating_add(1));
            // The last that was shown may have been an earlier one, which was looked up by its name.
            while next < u32::MAX
                && shown_at(next).is_some()
                && matches!(is_used(next).await, Ok(true))
            {
                next += 1;
            }
            return Ok(intent.name_at(next));
        };
        for place in (0..free).rev() {
            let name = intent.name_at(place);
            let nonce = nonce_of(&name);
            // A restore can give the place of the shown payment to another.
            let own = shown_at(place);
            let (ended, standing) = match ask(&patient, place).await? {
                NonceUse::Unused => continue,
                NonceUse::By(user) if own == Some(user.id) => break,
                NonceUse::Forgotten { .. } if own.is_some() => break,
                NonceUse::By(user) if is_void(&patient, &user, nonce).await => match own {
                    Some(_) => break,
                    None => continue,
                },
                NonceUse::By(user) => (user.ended_height, self.in_words(&user)),
                NonceUse::Forgotten { before } => {
                    (before, "before this node's history begins".into())
                }
            };
            match ended {
                Some(height) if age(&patient, height).await > Some(RERUN_TIME) => break,
                _ => return Err(Error::SentElsewhere { name, standing }),
            }
        }
        Ok(intent.name_at(free))
    }
}

/// How long ago the chain passed `height`, if the node can say.
async fn age(client: &Client, height: Height) -> Option<Duration> {
    let (then, now) = (client.block(height).await.ok()?, client.status().await.ok()?.confirmed?);
    Some(Duration::from_millis(now.time.0.saturating_sub(then.time.0)))
}

/// The first place that is not used. Places are used in order, and may be many.
async fn first_free(
    is_used: impl AsyncFn(u32) -> Result<bool, marrowgate_client::Error>,
) -> Result<u32, marrowgate_client::Error> {
    let (mut free, mut stride) = (0_u32, 0_u32);
    loop {
        let place = free.saturating_add(stride);
        match (place < u32::MAX && is_used(place).await?, stride) {
            (true, _) => (free, stride) = (place + 1, stride.saturating_mul(2) | 1),
            (false, 0) => return Ok(free),
            (false, _) => stride /= 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn the_first_free_place_is_found_in_few_reads() {
        for (used, most_reads) in [(0, 1), (1, 3), (100_000, 70)] {
            let reads = Cell::new(0);
            let is_used = async |place| {
                reads.update(|it| it + 1);
                Ok(place < used)
            };
            assert_eq!(first_free(is_used).await.unwrap(), used);
            assert!(reads.get() <= most_reads, "{} reads for {used} places", reads.get());
        }
    }
}

//! Which accounts the board may empty: those that were never claimed, once all their links have expired.

use marrowgate_client::api::InvitationBatch;
use marrowgate_types::{Address, Order, Timestamp};

use super::agenda::{Agenda, invites};
use super::books::Books;
use crate::show;

/// A treasury's claims and invitations.
pub(super) struct Unclaimed<'a> {
    books: &'a Books,
    /// The invitations that await approval.
    proposed: Vec<&'a Order>,
    now: Timestamp,
    claimed: Vec<u32>,
    /// The last to expire comes first.
    batches: Vec<InvitationBatch>,
}

/// Why an account cannot be emptied.
pub(super) enum Hold<'a> {
    Claimed,
    NeverInvited,
    /// This batch has not expired, though it may be void.
    Invited(&'a InvitationBatch),
    BeingInvited,
}

impl<'a> Unclaimed<'a> {
    pub(super) async fn read(books: &'a Books, agenda: &'a Agenda) -> anyhow::Result<Self> {
        let (client, register) = (&books.client, books.reader.treasury().register);
        let (claimed, mut batches) =
            (client.claimed(register).await?, client.invitations(register).await?);
        batches.sort_by_key(|it| std::cmp::Reverse(it.expires));
        let proposed = agenda.invitations().map(|it| &it.motion.order).collect();
        Ok(Self { books, proposed, now: agenda.now(), claimed, batches })
    }

    /// The key of the batch that a take-back of this account names.
    pub(super) fn inviter(&self, number: u32) -> Result<Address, Hold<'_>> {
        let mut batches = self.batches.iter().filter(|it| it.covers(number)).peekable();
        match batches.peek() {
            _ if self.claimed.binary_search(&number).is_ok() => Err(Hold::Claimed),
            Some(last) if last.expires >= self.now => Err(Hold::Invited(last)),
            _ if self.proposed.iter().any(|it| invites(it, number)) => Err(Hold::BeingInvited),
            _ => batches.find(|it| !it.is_void).map(|it| it.inviter).ok_or(Hold::NeverInvited),
        }
    }

    /// Why a take-back that was proposed earlier must wait, if it must. It passes over claimed accounts.
    pub(super) async fn obstacle(&self, numbers: &[u32]) -> anyhow::Result<Option<String>> {
        for &number in numbers {
            match self.inviter(number) {
                Ok(_) | Err(Hold::Claimed) => {}
                Err(hold) => return self.in_words(number, hold).await.map(Some),
            }
        }
        Ok(None)
    }

    pub(super) async fn in_words(&self, number: u32, hold: Hold<'_>) -> anyhow::Result<String> {
        let account = Address::of_member(self.books.reader.treasury().register, number);
        Ok(match hold {
            Hold::Claimed => format!("{account} has been claimed"),
            Hold::NeverInvited => {
                format!("{account} has had no invitation that could expire: invite them first")
            }
            Hold::BeingInvited => format!("{account} has an invitation that awaits approval"),
            Hold::Invited(batch) => {
                let end = show::time(batch.expires);
                match self.books.client.account_keys(account, Some(batch.inviter)).await?.denial {
                    None => format!("{account} has an invitation that works until {end}"),
                    Some(_) => format!(
                        "{account} had an invitation that was voided. The member still has until \
                         {end}, when it would have expired, to ask for another"
                    ),
                }
            }
        })
    }
}

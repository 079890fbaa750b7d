//! The motions before a treasury's board, and what stands in the way of each.
//!
//! Rules 4 count approvals that they should not: an earlier board's, and a late copy of a revoked one.
//! They also bring a voided link to life. On such a chain the commands add no approval that would do that.

use anyhow::Context;
use marrowgate_client::api::{ErrorCode, Guardian, OpenMotion};
use marrowgate_treasury::Officers;
use marrowgate_types::{APPROVAL_MS, Address, Hash, Height, Motion, Order, Timestamp};

use super::books::Books;
use super::unclaimed::Unclaimed;

/// Where the register keeps the number of the term, its officers and when it began.
const TERM_KEY: &[u8] = b"o";

/// A treasury's open motions, as they were at one moment.
pub(super) struct Agenda {
    register: Address,
    guardian: Guardian,
    /// When the present officers took over. It is read only under rules 4.
    term_began: Option<Timestamp>,
}

impl Agenda {
    pub(super) async fn read(books: &Books) -> anyhow::Result<Self> {
        let register = books.reader.treasury().register;
        let mut guardian = books.client.guardian_with_all_motions(register).await?;
        let mut term_began = None;
        if guardian.bases.is_none() {
            let (officers, began) = term(books).await?;
            for open in &mut guardian.motions {
                open.approvers.retain(|it| officers.addresses.contains(it));
            }
            term_began = Some(began);
        }
        Ok(Self { register, guardian, term_began })
    }

    /// Whether the ledger leaves it to the commands to refuse what must not count.
    pub(super) fn is_under_rules_4(&self) -> bool {
        self.term_began.is_some()
    }

    /// The chain's time.
    pub(super) fn now(&self) -> Timestamp {
        self.guardian.time
    }

    pub(super) fn find(&self, id: Hash) -> Option<&OpenMotion> {
        self.guardian.motions.iter().find(|it| it.id == id)
    }

    /// Those that some officer approves.
    pub(super) fn pending(&self) -> impl Iterator<Item = &OpenMotion> {
        self.guardian.motions.iter().filter(|it| !it.approvers.is_empty())
    }

    /// Those of them whose approvals hold.
    pub(super) fn standing(&self) -> impl Iterator<Item = &OpenMotion> {
        self.pending().filter(|it| self.lapse(it).is_none())
    }

    /// The standing invitations that can still be approved.
    pub(super) fn invitations(&self) -> impl Iterator<Item = &OpenMotion> {
        let now = self.guardian.time;
        self.standing().filter(
            move |it| matches!(it.motion.order, Order::Invite { expires, .. } if expires >= now),
        )
    }

    /// The motions that have this order.
    pub(super) fn with<'a>(&'a self, order: &'a Order) -> impl Iterator<Item = &'a OpenMotion> {
        self.guardian.motions.iter().filter(move |it| it.motion.order == *order)
    }

    /// The motion by which to approve `order`: an open one, or else one that is proposed `now`.
    ///
    /// It keeps the amount that other officers have approved, or a stranger's gifts could keep them from agreeing.
    pub(super) fn motion(&self, order: Order, now: Timestamp) -> Motion {
        let approved =
            self.standing().filter(|it| it.obstacle.is_none()).map(|it| &it.motion.order);
        let like = approved.filter(|it| (*it).clone().up_to(order.most()) == order);
        let most = like.filter_map(Order::most).min().or(order.most());
        let order = order.up_to(most);
        let sound = self.with(&order).filter(|it| self.lapse(it).is_none());
        let until = sound.max_by_key(|it| it.approvers.len()).map(|it| it.motion.until);
        Motion { guardian: self.register, until: until.unwrap_or(now.after_ms(APPROVAL_MS)), order }
    }

    /// The number that this officer's approval of `motion` names.
    pub(super) fn basis(&self, officer: Address, motion: &Motion) -> u32 {
        match &self.guardian.bases {
            Some(bases) => number_of(officer, bases),
            None => self.find(motion.id()).map_or(0, |it| number_of(officer, &it.revocations)),
        }
    }

    /// Whether, under rules 4, this officer's approval of `motion` could be a copy of one that they have revoked.
    pub(super) fn could_be_revoked(&self, officer: Address, motion: &Motion) -> bool {
        let has_revoked = |it: &OpenMotion| {
            number_of(officer, &it.revocations) > 0
                && !it.approvers.contains(&officer)
                && !self.is_an_earlier_boards(&it.motion)
        };
        self.is_under_rules_4()
            && self.with(&motion.order).any(has_revoked)
            && self.basis(officer, motion) == 0
    }

    fn is_an_earlier_boards(&self, motion: &Motion) -> bool {
        self.term_began.is_some_and(|began| proposed_at(motion) < began)
    }

    /// Why the approvals that rules 4 count for a motion do not hold, if they do not.
    pub(super) fn lapse(&self, open: &OpenMotion) -> Option<&'static str> {
        if self.is_an_earlier_boards(&open.motion) {
            return Some("it has lapsed, because the officers have changed: propose it again");
        }
        open.approvers.iter().any(|&it| self.could_be_revoked(it, &open.motion)).then_some(
            "it holds a copy of an approval that its officer has revoked: propose it again",
        )
    }

    /// Why an open motion must not get another approval, if it must not.
    pub(super) async fn obstacle(
        &self,
        books: &Books,
        open: &OpenMotion,
    ) -> anyhow::Result<Option<String>> {
        if let Some(lapse) = self.lapse(open) {
            return Ok(Some(lapse.into()));
        }
        let found = match &open.motion.order {
            Order::TakeBack { members, .. } => {
                Unclaimed::read(books, self).await?.obstacle(members).await?
            }
            Order::Invite { .. } if self.is_under_rules_4() => {
                self.voided_link(books, &open.motion).await?
            }
            _ => None,
        };
        Ok(found.or_else(|| open.obstacle.clone()))
    }

    /// Says so if a link of this invitation has been voided since it was made.
    async fn voided_link(&self, books: &Books, invite: &Motion) -> anyhow::Result<Option<String>> {
        let mut voided = books.client.claimed_and_voided(self.register).await?.voided.context(
            "nothing was sent, because a node of 0.4.0 cannot tell whether any of these links has \
             been voided: use a node of this release",
        )?;
        voided.retain(|&(number, _)| invites(&invite.order, number));
        let Some((number, height)) = voided.into_iter().max_by_key(|it| it.1) else {
            return Ok(None);
        };
        Ok((self.latest_time_of(books, height).await? > proposed_at(invite)).then(|| {
            format!(
                "the link of {} has been voided, and approving this would make it work: revoke this \
                 proposal, and run `invite` again for new links",
                Address::of_member(self.register, number)
            )
        }))
    }

    /// A block's time or, if the node no longer has the block, the latest that it can have had.
    async fn latest_time_of(&self, books: &Books, height: Height) -> anyhow::Result<Timestamp> {
        match books.client.block(height).await {
            Err(error) if error.code() == Some(ErrorCode::HistoryUnavailable) => {
                let blocks = self.guardian.height.0.saturating_sub(height.0);
                let least_ms = blocks.saturating_mul(books.params.block_time_ms);
                Ok(Timestamp(self.guardian.time.0.saturating_sub(least_ms)))
            }
            block => Ok(block?.time),
        }
    }
}

/// Rules 4 do not record this, but the commands give every motion the same time to run.
fn proposed_at(motion: &Motion) -> Timestamp {
    Timestamp(motion.until.0.saturating_sub(APPROVAL_MS))
}

pub(super) fn invites(order: &Order, number: u32) -> bool {
    let Order::Invite { members, .. } = order else { return false };
    members.iter().any(|&(first, last)| (first..=last).contains(&number))
}

fn number_of(officer: Address, numbers: &[(Address, u32)]) -> u32 {
    numbers.iter().find(|it| it.0 == officer).map_or(0, |it| it.1)
}

/// The officers, and when they took over. The first board has no such time.
async fn term(books: &Books) -> anyhow::Result<(Officers, Timestamp)> {
    let (register, mut term) = (books.reader.treasury().register, None);
    books.client.storage(register, TERM_KEY, TERM_KEY).await?.each(|key, mut value| {
        if key == TERM_KEY {
            let (_, officers): (u32, Officers) =
                borsh::BorshDeserialize::deserialize(&mut value).ok()?;
            let began = if value.is_empty() { None } else { borsh::from_slice(value).ok()? };
            term = Some((officers, began.unwrap_or(Timestamp::ZERO)));
        }
        Some(())
    });
    term.context("the register's officers cannot be read")
}

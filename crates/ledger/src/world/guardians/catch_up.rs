//! Adds the rows that rules 4 did not keep, from those that they did.
//!
//! Anybody can be a guardian and store any number of rows, so the move to rules 5 reads none. Each
//! guardian's own approvals and revocations do this work instead, and share one budget in each block.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, Height, Order, Timestamp};

use super::invited::{Invited, Proposed};
use super::motions::{OrderId, Termless};
use super::{Decision, Guardians, Key, Subject, key};
use crate::Result;
use crate::world::boards::signed_at;

/// The rows that catching up may read and write in one block.
const BLOCK_ROWS: u32 = 16_384;
/// What an approval may take beyond those, so that a stranger cannot keep a guardian from catching up.
const OWN_ROWS: u32 = 8;
/// The most rows that filing one range or one revocation writes.
const FILING_ROWS: u32 = 7;

/// The chain's move to rules 5. One that began under them has none.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Move {
    /// The time of the last block of the earlier rules.
    pub(crate) time: Timestamp,
    /// The price of a unit then.
    pub(crate) unit_price: Amount,
    /// The last block in which a guardian caught up, and the rows that were left to it.
    budget: (Height, u32),
}

fn move_key() -> Key {
    key(Address([0; 32]), Subject::Move, [0; 32])
}

impl Guardians {
    pub(crate) fn note_move(&mut self, time: Timestamp, unit_price: Amount) {
        let budget = (Height::ZERO, 0);
        self.0.set(move_key(), Some(Decision::Move(Move { time, unit_price, budget })));
    }

    pub(crate) fn last_move(&mut self) -> Result<Option<Move>> {
        Ok(if let Some(&Decision::Move(it)) = self.0.get(move_key())? { Some(it) } else { None })
    }

    /// Takes the next step, if one is left. Gives whether the guardian's rows are then complete.
    pub(crate) fn catch_up(
        &mut self,
        guardian: Address,
        height: Height,
        now: Timestamp,
    ) -> Result<bool> {
        let Some(moved) = self.last_move()? else { return Ok(true) };
        let sponsor = Address::of_member(guardian, 0);
        let progress = key(sponsor, Subject::CatchUp, [0; 32]);
        let from = match self.0.get(progress)? {
            None => key(sponsor, Subject::Batch, [0; 32]),
            Some(&Decision::Unread(from)) => from,
            Some(_) => return Ok(true),
        };
        let mut left =
            if moved.budget.0 == height { moved.budget.1.max(OWN_ROWS) } else { BLOCK_ROWS };
        let (last, mut unread) = (key(sponsor, Subject::Motion, [u8::MAX; 32]), None);
        for row in self.0.rows(&from) {
            let (key, decision) = row?;
            if key > last {
                break;
            }
            let Some(rest) = left.checked_sub(1 + FILING_ROWS * filings(&decision, now)) else {
                unread = Some(key);
                break;
            };
            left = rest;
            self.file(sponsor, decision, now)?;
        }
        self.0.set(move_key(), Some(Decision::Move(Move { budget: (height, left), ..moved })));
        self.0.set(progress, Some(unread.map_or(Decision::Done, Decision::Unread)));
        Ok(unread.is_none())
    }

    fn file(&mut self, sponsor: Address, decision: Decision, now: Timestamp) -> Result<()> {
        match decision {
            // Its board was told that it would void no earlier link, and members may hold only those.
            Decision::Batch(batch) if now <= batch.expires => {
                let invited = Invited { rank: None, expires: batch.expires };
                self.note_invited(sponsor, &batch.members, invited)?;
            }
            Decision::Termless(Termless { motion, words }) => {
                for (officer, times, _) in words.into_iter().filter(|word| word.1 > 0) {
                    self.revoke(OrderId::of(&motion), officer, times)?;
                }
                // Nothing says when its links were made, so every voiding counts against them.
                if let Order::Invite { inviter, .. } = motion.order {
                    self.date_batch(
                        sponsor,
                        inviter,
                        Proposed { height: Height(1), signed: signed_at(motion.until) },
                    )?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// The most ranges, revocations and dates that a row has to file.
fn filings(decision: &Decision, now: Timestamp) -> u32 {
    match decision {
        Decision::Batch(batch) if now <= batch.expires => batch.members.len() as u32,
        Decision::Termless(open) => 1 + open.words.iter().filter(|word| word.1 > 0).count() as u32,
        _ => 0,
    }
}

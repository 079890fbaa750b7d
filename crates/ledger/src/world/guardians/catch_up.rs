//! Adds the rows that rules 4 did not keep, from those that they did.
//!
//! Anybody can be a guardian and store any number of rows, so the move to rules 5 reads none. Each
//! guardian's own approvals and revocations do this work instead, a bounded step each.

use marrowgate_types::{Address, Height, Order, Timestamp};

use super::motions::{OrderId, Termless};
use super::{Decision, Guardians, Subject, key};
use crate::Result;

/// The work of one step, where reading a row counts 1.
const STEP: usize = 8_192;
/// What filing a batch, a revocation or a date counts.
const FILING: usize = 16;

impl Guardians {
    /// Takes the next step, if one is left. Gives whether the guardian's rows are then complete.
    pub(crate) fn catch_up(&mut self, guardian: Address, now: Timestamp) -> Result<bool> {
        let sponsor = Address::of_member(guardian, 0);
        let progress = key(sponsor, Subject::CatchUp, [0; 32]);
        let from = match self.0.get(progress)? {
            None => key(sponsor, Subject::Batch, [0; 32]),
            Some(&Decision::Unread(from)) => from,
            Some(_) => return Ok(true),
        };
        let (last, mut work) = (key(sponsor, Subject::Motion, [u8::MAX; 32]), 0);
        for row in self.0.rows(&from) {
            let (key, decision) = row?;
            if key > last {
                break;
            }
            if work >= STEP {
                self.0.set(progress, Some(Decision::Unread(key)));
                return Ok(false);
            }
            work += 1 + FILING * self.file(sponsor, decision, now)?;
        }
        self.0.set(progress, Some(Decision::Done));
        Ok(true)
    }

    /// Gives the number of things that it filed.
    fn file(&mut self, sponsor: Address, decision: Decision, now: Timestamp) -> Result<usize> {
        let mut filed = 0;
        match decision {
            Decision::Batch(batch) if now <= batch.expires => {
                self.file_ranges(sponsor, &batch, now)?;
                filed += 1;
            }
            Decision::Termless(Termless { motion, words }) => {
                for (officer, times, _) in words.into_iter().filter(|word| word.1 > 0) {
                    self.revoke(OrderId::of(&motion), officer, times)?;
                    filed += 1;
                }
                // Nothing says when its links were made, so every voiding counts against them.
                if let Order::Invite { inviter, .. } = motion.order {
                    self.date_batch(sponsor, inviter, Height(1))?;
                    filed += 1;
                }
            }
            _ => {}
        }
        Ok(filed)
    }
}

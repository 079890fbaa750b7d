//! Taking calls out of their lines: into free places, and into the block's share for release.
//!
//! Only the first call of a line ever runs, so each contract sees its calls in the order in which
//! they were parked.

use marrowgate_types::Address;

use crate::block::Block;
use crate::calls::FirstRun;
use crate::effort::{Effort, Round};
use crate::lines::{NO_LINE, Turn};
use crate::prepaid::Progress;
use crate::{Entry, Result, Status, Wait};

impl Block {
    /// Offers each free place once, by turns to the highest tip and to the longest wait.
    pub(crate) fn grant_places(&mut self) -> Result<()> {
        for _ in 0..self.free_places {
            let Some(contract) = self.world.lines.next_claimant()? else { break };
            if self.free_places == 0 || !self.effort.is_on_offer() {
                break;
            }
            self.world.lines.header.age_is_next ^= true;
            self.run_head(contract, true)?;
        }
        Ok(())
    }

    /// Gives each ready line a turn, round and round, until the offer is used or `most` calls have
    /// run. Turns are equal in effort, so a line of cheap calls does not crawl at the pace of lines
    /// of slow ones.
    pub(crate) fn release(&mut self, mut most: u64) -> Result<()> {
        let mut round = Round::new(&self.effort);
        while most > 0
            && self.effort.is_on_offer()
            && let Some(contract) = self.world.lines.next_ready()?
        {
            self.world.lines.header.last_released = Some(contract);
            round.start_turn(&self.effort);
            while most > 0
                && round.turn_goes_on(&self.effort)
                && self.world.turn(contract)? == Some(Turn::Ready)
            {
                self.run_head(contract, false)?;
                most -= 1;
                self.owed_releases = self.owed_releases.saturating_sub(1);
            }
        }
        Ok(())
    }

    /// Runs the first call of a line.
    fn run_head(&mut self, contract: Address, granted: bool) -> Result<()> {
        let calls = self.world.lines.calls(contract)?;
        let (ticket, parked) = calls.head()?.cloned().ok_or(NO_LINE)?;
        // Each of them gets a refund.
        self.world.accounts.rows.prefetch(calls.take_senders().iter().map(|it| it.0).collect())?;
        let call = &parked.call;
        self.effort.spend(Effort::of_release(parked.input.len()));
        match self.first_run(call, &parked.input, granted)? {
            FirstRun::Ended => {
                self.world.lines.remove(contract, ticket)?;
                self.world.open_calls.set(call.key(), None);
            }
            FirstRun::Frozen => self.world.lines.remove(contract, ticket)?,
            FirstRun::Discarded => {
                let turn = self.world.lines.claim_place(call.tip);
                self.world.lines.set_turn(contract, turn)?;
                self.report(
                    call,
                    Entry::Updated,
                    Status::Waiting(Wait::Place),
                    Progress::default(),
                );
            }
        }
        Ok(())
    }
}

//! The life of a call: parked, started, frozen, stepped, and ended by landing, failure or cancel.
//!
//! Until it lands, a call changes no balance and no storage. While it is live its contract is
//! locked, so the balance that it pinned can only have grown, and the landing cannot overdraw.

use marrowgate_types::{Address, Fuel, Hash, Nonce, TxId};

use crate::block::Block;
use crate::effort::Effort;
use crate::execution::{Ending, Execution, frozen_effects};
use crate::host::{Effects, Host};
use crate::layers::{MAX_DIRECT_CREDITS, Stage};
use crate::lines::Turn;
use crate::parked::Parked;
use crate::prepaid::{Prepaid, Progress};
use crate::schedule::{Group, Live};
use crate::table::numbered;
use crate::world::Location;
use crate::{Cause, Entry, Failure, Kind, Receipt, Result, Status};

/// What came of a call's first run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FirstRun {
    Ended,
    Frozen,
    /// It is long, and there was no place for it. The run has left no trace.
    Discarded,
}

impl Block {
    /// Runs or parks a call that a block holds for the first time.
    pub(crate) fn call(&mut self, call: Prepaid, input: &[u8]) -> Result<()> {
        let turn = match self.world.turn(call.contract)? {
            Some(turn) => turn,
            // A call to no contract has no line to wait in, and fails at once.
            None if !self.effort.is_on_offer()
                && self.world.contracts.get(call.contract.0)?.is_some() =>
            {
                Turn::Ready
            }
            None => match self.first_run(&call, input, false)? {
                FirstRun::Ended | FirstRun::Frozen => return Ok(()),
                FirstRun::Discarded => self.world.lines.claim_place(call.tip),
            },
        };
        let parked = Parked { call, input: input.to_vec() };
        let call = &parked.call;
        // A call before it runs in its place, so new calls do not slow a moving line.
        self.owed_releases += u64::from(turn == Turn::Ready);
        self.report(call, Entry::Parked, Status::Waiting(turn.wait()), Progress::default());
        let (key, contract) = (call.key(), call.contract);
        let ticket = self.world.lines.push(parked, turn)?;
        self.world.open_calls.set(key, Some(Location::Waiting { contract, ticket }));
        Ok(())
    }

    /// Starts a call whose contract is unlocked.
    /// Unless it has been `granted` a place, it takes one only if no call waits for one.
    pub(crate) fn first_run(
        &mut self,
        call: &Prepaid,
        input: &[u8],
        granted: bool,
    ) -> Result<FirstRun> {
        let mut progress = Progress { started: Some(self.world.height), ..Progress::default() };
        let started = Execution::start(&mut self.world, &call.request(input), |code| {
            self.code.module(self.ledger.modules(), code, &mut self.effort)
        })?;
        let mut execution = match started {
            Ok(execution) => execution,
            Err(cause) => {
                self.fail(call, Entry::Included, progress, None, cause.into())?;
                return Ok(FirstRun::Ended);
            }
        };
        let ending = execution.run(self.first_step, call.max_units)?;
        progress.fuel = execution.fuel_used();
        self.effort.spend(execution.effort());
        if let Some(ending) = ending {
            self.end(call, Entry::Included, progress, execution.host, ending)?;
            return Ok(FirstRun::Ended);
        }
        if self.free_places == 0 || !granted && self.world.lines.next_claimant()?.is_some() {
            return Ok(FirstRun::Discarded);
        }
        self.pages_to_freeze = self.pages_to_freeze.saturating_sub(execution.dirty_pages());
        self.free_places = if self.pages_to_freeze == 0 { 0 } else { self.free_places - 1 };
        let group = self.world.schedule.join();
        self.freeze(call.clone(), group, Vec::new(), progress, execution)?;
        self.world.lines.set_turn(call.contract, Turn::Locked { computation: call.id })?;
        self.world.open_calls.set(call.key(), Some(Location::Running { contract: call.contract }));
        self.report(call, Entry::Included, Status::Running, progress);
        Ok(FirstRun::Frozen)
    }

    /// Takes a computation's next step. Gives the new frozen hash, unless it ended, and the fuel
    /// that the step took.
    pub(crate) fn step(&mut self, live: Live, offer: Fuel) -> Result<(Option<Hash>, Fuel)> {
        let row = self.world.contract(live.call.contract)?;
        let mut execution = Execution::thaw(&live.frozen, |hash| {
            self.code.module(self.ledger.modules(), row.pinned(hash)?, &mut self.effort)
        })?;
        let ending = execution.run(offer, live.call.max_units)?;
        let (steps, fuel) = (live.progress.steps + 1, execution.fuel_used());
        self.ledger.in_step(live.call.id, steps);
        let progress = Progress { steps, fuel, ..live.progress };
        let taken = fuel - live.progress.fuel;
        let Some(ending) = ending else {
            let hash = self.freeze(live.call, live.group, live.stoppers, progress, execution)?;
            return Ok((Some(hash), taken));
        };
        self.unlock(&live)?;
        let mut host = execution.host;
        if ending.is_ok() {
            self.stage_credits(&mut host.effects)?;
        }
        self.end(&live.call, Entry::Updated, progress, host, ending)?;
        Ok((None, taken))
    }

    /// Ends the sender's open call with this nonce, if there is one, and gives its id.
    pub(crate) fn interrupt(
        &mut self,
        sender: Address,
        nonce: Nonce,
        cause: Cause,
    ) -> Result<Option<TxId>> {
        let key = numbered(sender, nonce.0);
        let (call, progress, layer) = match self.world.open_calls.get(key)?.copied() {
            None => return Ok(None),
            Some(Location::Waiting { contract, ticket }) => {
                let parked = self.world.lines.line(contract)?.calls.get(ticket)?;
                self.world.lines.remove(contract, ticket)?;
                self.world.open_calls.set(key, None);
                (parked.call, Progress::default(), None)
            }
            Some(Location::Running { contract }) => {
                let live = self.world.schedule.live(contract)?.clone();
                if let Some(standing) = &mut self.world.contract_mut(contract)?.standing {
                    standing.cancels += 1;
                }
                self.unlock(&live)?;
                (live.call, live.progress, frozen_effects(&live.frozen)?.layer)
            }
        };
        self.fail(&call, Entry::Updated, progress, layer, cause.into())?;
        Ok(Some(call.id))
    }

    /// Moves the credits to the call's layer once they are too many to keep at hand.
    fn stage_credits(&mut self, effects: &mut Effects) -> Result<()> {
        if effects.credits.len() > MAX_DIRECT_CREDITS {
            let credits = std::mem::take(&mut effects.credits);
            effects.layer = Some(self.world.accounts.layers.stage(effects.layer, credits)?);
        }
        Ok(())
    }

    fn freeze(
        &mut self,
        call: Prepaid,
        group: Group,
        stoppers: Vec<Address>,
        progress: Progress,
        mut execution: Execution,
    ) -> Result<Hash> {
        self.effort.spend(Effort::of_freezing(execution.dirty_pages()));
        self.stage_credits(&mut execution.host.effects)?;
        let (transfers, last_step) = (execution.host.effects.transfers, self.world.height);
        let (contract, frozen) = (call.contract, execution.freeze()?);
        let hash = frozen.root();
        let live = Live { call, progress, last_step, transfers, group, frozen, stoppers };
        self.world.schedule.rows.set(contract.0, Some(live));
        Ok(hash)
    }

    fn unlock(&mut self, live: &Live) -> Result<()> {
        self.world.schedule.leave(live.call.contract, live.group);
        self.world.open_calls.set(live.call.key(), None);
        self.world.lines.set_turn(live.call.contract, Turn::Ready)
    }

    /// Lands everything that the call did, or nothing.
    fn end(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        progress: Progress,
        Host { effects, stores, .. }: Host,
        ending: Ending,
    ) -> Result<()> {
        if let Err(failure) = ending {
            return self.fail(call, entry, progress, effects.layer, failure);
        }
        self.world.contract_mut(call.contract)?.storage = stores.into_own()?;
        let accounts = &mut self.world.accounts;
        accounts.credit(call.contract, call.value)?;
        accounts.debit(call.contract, effects.paid)?;
        accounts.credit_all(&Vec::from_iter(effects.credits))?;
        if let Some(layer) = effects.layer {
            accounts.layers.end(layer, Stage::Published)?;
        }
        if let Kind::Call(details) =
            &mut self.settle(call, entry, Status::Succeeded, progress)?.kind
        {
            (details.output, details.events) = (effects.output, effects.events);
        }
        Ok(())
    }

    fn fail(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        progress: Progress,
        layer: Option<u64>,
        failure: Failure,
    ) -> Result<()> {
        if let Some(layer) = layer {
            self.world.accounts.layers.end(layer, Stage::Dropped)?;
        }
        self.world.accounts.credit(call.sender, call.value)?;
        self.settle(call, entry, Status::failed(failure), progress)?;
        Ok(())
    }

    /// Splits the prepaid units between the fee account and the sender.
    fn settle(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        status: Status,
        progress: Progress,
    ) -> Result<&mut Receipt> {
        let (genesis, used) = (self.ledger.genesis(), progress.fuel.to_units());
        self.fees += call.cost(genesis, used);
        self.world.accounts.credit(call.sender, call.cost(genesis, call.max_units - used))?;
        Ok(self.report(call, entry, status, progress))
    }

    pub(crate) fn report(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        status: Status,
        progress: Progress,
    ) -> &mut Receipt {
        self.outcome.receipts.push_mut(call.receipt(self.ledger.genesis(), entry, status, progress))
    }
}

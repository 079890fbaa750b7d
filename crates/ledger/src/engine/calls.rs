//! The life of a call: parked, started, frozen, stepped, and ended by landing, failure or cancel.
//!
//! Until it lands, a call changes no balance and no storage. While it is live its contract is
//! locked, so the balance that it pinned can only have grown. Its landing is [checked](super::cover) all the same.

use marrowgate_types::{Address, Fuel, Hash, Nonce, TxId};

use crate::engine::block::Block;
use crate::engine::scheduler::giving_way::{self, Precedence};
use crate::failure::{BadCall, BadUpgrade};
use crate::runtime::execution::{Ending, Execution, FrozenPages, frozen_effects, frozen_input};
use crate::runtime::host::{Effects, Host};
use crate::runtime::nest::{Blocker, Nest, Nested, Staged};
use crate::runtime::tokens::Purse;
use crate::world::cancels::{Cancelled, MOST_AHEAD};
use crate::world::layers::{MAX_DIRECT_CREDITS, Stage};
use crate::world::lines::{Lane, NO_LINE, Turn};
use crate::world::parked::Parked;
use crate::world::prepaid::{Prepaid, Progress, least_fuel};
use crate::world::request::Request;
use crate::world::schedule::{Group, Live};
use crate::world::table::numbered;
use crate::world::{Location, World};
use crate::{Cause, Entry, Failure, Kind, Landing, Receipt, Result, Status, TokenPayments};

/// What came of a call's first run.
pub(crate) enum FirstRun {
    Ended,
    /// It has left no trace until [`Block::make_live`].
    Long(Box<Execution>),
    /// It has left no trace, because it calls a contract which an upgrade of earlier rules has locked.
    Blocked(Blocker),
    /// It has left no trace, because it has asked to let others go first.
    GivesWay(Precedence),
}

impl Block {
    /// Puts a call at the back of a lane. If its line is new, that has `turn`.
    pub(crate) fn park(&mut self, parked: Parked, lane: Lane, turn: Turn) -> Result<()> {
        self.park_in(parked.call.contract, parked, lane, turn)
    }

    /// The same in the line of any contract.
    pub(crate) fn park_in(
        &mut self,
        contract: Address,
        parked: Parked,
        lane: Lane,
        turn: Turn,
    ) -> Result<()> {
        let key = parked.call.key();
        let ticket = self.world.lines.push(contract, parked, lane, turn)?;
        self.world.open_calls.set(key, Some(Location::Waiting { contract, ticket }));
        Ok(())
    }

    /// The first call of a lane, which is known to have one.
    pub(crate) fn head(&mut self, contract: Address, lane: Lane) -> Result<(u64, Parked)> {
        self.world.lines.calls(contract, lane)?.head()?.cloned().ok_or(NO_LINE)
    }

    /// Prepares and runs a call whose contract is unlocked, and commits it if it ends.
    pub(crate) fn first_run(&mut self, call: &Prepaid, input: &[u8]) -> Result<FirstRun> {
        if !call.needs.is_upgrade {
            return self.run_request(call, call.request(input));
        }
        let progress = self.starting();
        match self.judge_upgrade(call, input)? {
            Ok((code, _)) if call.method.is_empty() => {
                self.land_upgrade(call, Entry::Included, code)?;
                self.world.accounts.credit(call.sender, call.value)?;
                self.settle(call, Entry::Included, Status::Succeeded, progress)?;
                Ok(FirstRun::Ended)
            }
            Ok((code, input)) => {
                self.run_request(call, Request { upgrade: Some(&code), ..call.request(&input) })
            }
            Err(cause) => self.fail_at_once(call, progress, cause),
        }
    }

    fn starting(&self) -> Progress {
        Progress { started: Some(self.world.height), ..Progress::default() }
    }

    fn fail_at_once(
        &mut self,
        call: &Prepaid,
        progress: Progress,
        cause: Cause,
    ) -> Result<FirstRun> {
        self.fail(call, Entry::Included, progress, Effects::default(), cause.into())
            .map(|()| FirstRun::Ended)
    }

    fn run_request(&mut self, call: &Prepaid, mut request: Request<'_>) -> Result<FirstRun> {
        let locked = &self.procedures.callees;
        (request.held, request.held_at) = (locked.own_time)(&mut self.world, call)?;
        let request = &request;
        let (mut progress, mut for_size) = (self.starting(), Fuel::ZERO);
        let prepared = Execution::start(&mut self.world, request, |code, rulebook| {
            for_size = code.least_fuel();
            if call.pins.is_some() {
                progress.fuel = least_fuel(code, call.tip, call.max_units);
            }
            self.code.module(self.ledger.modules(), code, rulebook, &mut self.effort)
        })?;
        let max_units = call.max_units;
        let mut execution = match prepared {
            Ok(execution) if call.least_units() <= max_units => execution,
            Ok(_) => return self.fail_at_once(call, progress, Cause::OutOfUnits { max_units }),
            Err(cause) => return self.fail_at_once(call, progress, cause),
        };
        let nested = if execution.needs_nest() {
            let Self { world, code, effort, ledger, .. } = self;
            let mut nest = Nest::new((world, ledger.modules()), (code, effort), request, max_units);
            let earlier_time = |world: &mut World, callers: &[Address], callee| {
                (locked.callees_time)(world, call, callers, callee)
            };
            if execution.host.rulebook.calls.upgrades_lock_callees {
                nest.earlier_time = Some(&earlier_time);
            }
            nest.first_run(&mut execution, for_size)?
        } else {
            let ending = execution.run_in_block(self.first_step, max_units, &mut self.effort)?;
            execution.spend(&mut self.effort, for_size);
            ending.map_or(Nested::Long, |ending| Nested::Ended(ending, execution.fuel_used()))
        };
        if let Some(store) = execution.host.gives_way_in.filter(|_| request.upgrade.is_none())
            && let Some(to) = giving_way::precedence(&mut self.world, call, store)?
        {
            if call.needs.times_blocked < giving_way::MOST_TIMES {
                return Ok(FirstRun::GivesWay(to));
            }
            progress.fuel = self.first_step.min(max_units.to_fuel());
            let times = giving_way::MOST_TIMES + 1;
            return self.fail_at_once(
                call,
                progress,
                Cause::CannotCall(BadCall::KeptWaiting { times }),
            );
        }
        match nested {
            Nested::Long => Ok(FirstRun::Long(Box::new(execution))),
            Nested::Blocked(blocker) => {
                let Some(cause) = (locked.gives_up)(&self.world, call) else {
                    return Ok(FirstRun::Blocked(blocker));
                };
                progress.fuel = self.first_step.min(max_units.to_fuel());
                self.fail_at_once(call, progress, cause)
            }
            Nested::Ended(ending, fuel) => {
                progress.fuel = progress.fuel.max(fuel);
                self.end(call, Entry::Included, progress, execution, ending)
                    .map(|()| FirstRun::Ended)
            }
        }
    }

    /// Gives a long call a place, and locks its contract.
    pub(crate) fn make_live(&mut self, call: &Prepaid, execution: Execution) -> Result<()> {
        let progress =
            Progress { started: Some(self.world.height), steps: 0, fuel: execution.fuel_used() };
        let pooled_bytes = call.pooled_bytes(&self.world.charter.params);
        self.free_pool_bytes = self.free_pool_bytes.saturating_sub(pooled_bytes);
        let group = self.world.schedule.join();
        let (_, pages) = self.freeze(call.clone(), group, Vec::new(), progress, execution)?;
        let has_pages = self.freezing.count_start(pages);
        self.free_places = if has_pages { self.free_places.saturating_sub(1) } else { 0 };
        self.world.lines.set_turn(call.contract, Turn::Locked { computation: call.id })?;
        self.world.open_calls.set(call.key(), Some(Location::Running { contract: call.contract }));
        self.report(call, Entry::Included, Status::Running, progress);
        Ok(())
    }

    /// Ends the sender's open call with this nonce, if there is one, and gives its id.
    pub(crate) fn interrupt(
        &mut self,
        sender: Address,
        nonce: Nonce,
        cause: Cause,
    ) -> Result<Option<TxId>> {
        let key = numbered(sender, nonce.0);
        let (call, progress, effects) = match self.world.open_calls.get(key)?.copied() {
            None => return Ok(None),
            Some(Location::Waiting { contract, ticket }) => {
                let call = self.world.lines.line(contract)?.get(ticket)?;
                // A stranger's cancels must not be able to void what a board has approved.
                if self
                    .world
                    .board(call.contract)?
                    .is_some_and(|board| board.members.contains(&sender))
                {
                    self.count_cancel(call.contract, |world| {
                        let lane = world.lines.calls(contract, Lane::of(ticket))?;
                        let (parked, ahead) = lane.with_those_ahead(ticket, MOST_AHEAD)?;
                        Ok(Some(Cancelled::new(&call, &parked.start_of_input()?, Some(&ahead))))
                    })?;
                }
                if call.needs.is_upgrade {
                    (self.procedures.orders.cancel_upgrade)(self, &call, (contract, ticket))?;
                }
                let was_first = self.world.lines.remove(contract, ticket)?;
                (self.procedures.refile)(&mut self.world, contract, was_first)?;
                self.world.open_calls.set(key, None);
                // It has had a run that left no trace, and will never pay for the one that counts.
                let has_run = Lane::of(ticket).needs_a_place() || call.needs.times_blocked > 0;
                let tried = if has_run { self.first_step } else { Fuel::ZERO };
                let fuel = tried.min(call.max_units.to_fuel());
                (call, Progress { fuel, ..Progress::default() }, Effects::default())
            }
            Some(Location::Running { contract }) => {
                let live = self.world.schedule.live(contract)?.clone();
                self.count_cancel(contract, |_| match cause {
                    Cause::Stopped { .. } | Cause::LostBlocks => Ok(None),
                    _ => Ok(Some(Cancelled::new(&live.call, &frozen_input(&live.frozen)?, None))),
                })?;
                // Otherwise one member could send again what the board has just stopped.
                if live.call.needs.is_upgrade {
                    (self.procedures.orders.settle_upgrade)(self, contract)?;
                }
                self.unlock(&live)?;
                self.has_cancelled_a_lock = true;
                (live.call, live.progress, frozen_effects(&live.frozen)?)
            }
        };
        self.fail(&call, Entry::Updated, progress, effects, cause.into())?;
        Ok(Some(call.id))
    }

    fn count_cancel(
        &mut self,
        contract: Address,
        record: impl FnOnce(&mut World) -> Result<Option<Cancelled>>,
    ) -> Result<()> {
        let Some(standing) = &mut self.world.contract_mut(contract)?.standing else {
            return Ok(());
        };
        let count = standing.cancels;
        standing.cancels += 1;
        if self.world.rulebook.calls.names_cancels {
            let record = record(&mut self.world)?;
            self.world.facts.add_cancel(contract, count, record)?;
        }
        if self.world.rulebook.has_conditions {
            self.world.facts.date_cancel(contract, count, self.world.time)?;
        }
        Ok(())
    }

    /// Saves a computation, and gives its hash and what saving it has written.
    pub(crate) fn freeze(
        &mut self,
        call: Prepaid,
        group: Group,
        stoppers: Vec<Address>,
        progress: Progress,
        mut execution: Execution,
    ) -> Result<(Hash, FrozenPages)> {
        self.stage_credits(&mut execution.host.effects)?;
        let (transfers, last_step) = (execution.host.effects.transfers, self.world.height);
        let (contract, (frozen, pages)) = (call.contract, execution.freeze(self.world.rulebook)?);
        self.effort.spend_on_freezing(pages.all());
        let hash = frozen.root();
        let live = Live { call, progress, last_step, transfers, group, frozen, stoppers };
        self.world.schedule.rows.set(contract.0, Some(live));
        Ok((hash, pages))
    }

    pub(crate) fn unlock(&mut self, live: &Live) -> Result<()> {
        self.world.schedule.leave(live.call.contract, live.group);
        self.world.open_calls.set(live.call.key(), None);
        (self.procedures.refile)(&mut self.world, live.call.contract, false)
    }

    /// Lands everything that the call did, or nothing.
    pub(crate) fn end(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        progress: Progress,
        Execution { host, code_hash, upgrade, .. }: Execution,
        ending: Ending,
    ) -> Result<()> {
        let Host { mut effects, context, stores, staged, more_events, .. } = host;
        if let Err(failure) = ending {
            return self.fail(call, entry, progress, effects, failure);
        }
        if upgrade.is_some() && self.has_outlived_its_term(call)? {
            let cause = Cause::CannotUpgrade(BadUpgrade::AuthorityChanged);
            return self.fail(call, entry, progress, effects, cause.into());
        }
        if let Some(cause) = self.world.uncovered(call, &effects, &staged.payments)? {
            return self.fail(call, entry, progress, effects, cause.into());
        }
        self.write_storage(call.contract, |storage| stores.land(storage))?;
        if self.world.rulebook.dates_landings && context.height < self.world.height {
            let landed = (self.world.height, self.world.time);
            self.world.facts.add_landing((call.sender, call.nonce), landed)?;
        }
        if let Some(code) = upgrade {
            self.land_upgrade(call, entry, code)?;
        } else if code_hash != self.world.contract(call.contract)?.code.hash {
            (self.procedures.succession.convert_storage)(
                &mut self.world,
                self.ledger.modules(),
                call.contract,
                code_hash,
            )?;
        }
        (self.procedures.callees.note_times)(&mut self.world, call, context.held_at, &staged)?;
        let Staged { storages, payments, .. } = staged;
        let callees = Vec::from_iter(storages.keys().copied());
        for (callee, storage) in storages {
            self.write_storage(callee, |landed| {
                *landed = storage;
                Ok(())
            })?;
        }
        let (count, attached) = (more_events.count, call.tokens.as_deref().copied());
        if let Some(watcher) = self.ledger.clone().landing_watcher() {
            let credits =
                self.world.accounts.layers.paid(&effects.credits, effects.layer, effects.paid)?;
            let tokens = effects.purses.iter().map(|purse| {
                let &Purse { token, owner: payer, minted, burned, layer, .. } = purse;
                let layers = &mut self.world.accounts_in(Some(token))?.layers;
                let credits = layers.paid(&purse.credits, layer, purse.spent - burned + minted)?;
                let by_call = purse.by_call.clone();
                Ok(TokenPayments { token, payer, credits, by_call, minted, burned })
            });
            let tokens = tokens.collect::<Result<_>>()?;
            watcher(Landing {
                call: call.id,
                contract: call.contract,
                value: call.value,
                credits,
                attached,
                tokens,
                payments: payments.clone(),
                more_events: more_events.finish()?,
            });
        }
        self.world.accounts.credit(call.contract, call.value)?;
        self.world.accounts.debit(call.contract, effects.paid)?;
        attached
            .into_iter()
            .try_for_each(|tokens| self.world.tokens.credit(call.contract, tokens))?;
        for purse in &effects.purses {
            let token = self.world.tokens.get(purse.token)?;
            token.accounts.debit(purse.owner, purse.spent)?;
            token.supply = token.supply + purse.minted - purse.burned;
        }
        let (mut payees, mut has_layer) = (Vec::new(), false);
        for (token, credits, layer) in effects.payouts() {
            self.world.accounts_in(token)?.credit_all(credits.merged())?;
            payees.extend(credits.merged().iter().map(|&(to, _)| to));
            has_layer |= layer.is_some();
        }
        let accounts = &mut self.world.accounts;
        for payments in &payments {
            accounts.debit(payments.payer, payments.total())?;
            accounts.credit_all(&payments.credits)?;
            payees.extend(payments.credits.iter().map(|&(to, _)| to));
        }
        payees.sort();
        payees.dedup();
        // Only a call that has more payees than that gets a layer, so no cut changes the receipt.
        let are_few = !has_layer && payees.len() <= MAX_DIRECT_CREDITS;
        let payees = (are_few && self.world.rulebook.lists_payees).then_some(payees);
        self.end_layers(&mut effects, Stage::Published)?;
        let listed = payees.as_ref().map_or(0, Vec::len) + callees.len();
        self.effort.spend_on_receipt_bytes(size_of::<Address>() * listed);
        if let Kind::Call(details) =
            &mut self.settle(call, entry, Status::Succeeded, progress)?.kind
        {
            (details.output, details.events) = (effects.output, effects.events);
            (details.payees, details.callees, details.more_events) = (payees, callees, count);
        }
        Ok(())
    }

    fn end_layers(&mut self, effects: &mut Effects, stage: Stage) -> Result<()> {
        let mut layers = effects.payouts().filter_map(|(token, _, layer)| Some((token, (*layer)?)));
        layers
            .try_for_each(|(token, layer)| self.world.accounts_in(token)?.layers.end(layer, stage))
    }

    fn fail(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        progress: Progress,
        mut effects: Effects,
        failure: Failure,
    ) -> Result<()> {
        self.end_layers(&mut effects, Stage::Dropped)?;
        call.tokens
            .iter()
            .try_for_each(|tokens| self.world.tokens.credit(call.sender, **tokens))?;
        self.world.accounts.credit(call.sender, call.value)?;
        self.settle(call, entry, Status::failed(failure), progress)?;
        Ok(())
    }

    /// Splits the prepaid units between the fee account and the payer.
    fn settle(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        status: Status,
        progress: Progress,
    ) -> Result<&mut Receipt> {
        let (genesis, used) = (self.ledger.genesis(), call.used(progress));
        self.fees += call.cost(genesis, used);
        let refund = call.cost(genesis, call.max_units - used);
        self.world.accounts.credit(call.payer(), refund)?;
        if call.payer() != call.sender {
            self.world.give_back(call, refund, call.unit_price(genesis))?;
        }
        Ok(self.report(call, entry, status, progress))
    }

    pub(crate) fn report(
        &mut self,
        call: &Prepaid,
        entry: Entry,
        status: Status,
        progress: Progress,
    ) -> &mut Receipt {
        self.effort.spend_on_receipt(&status);
        self.outcome.receipts.push_mut(call.receipt(self.ledger.genesis(), entry, status, progress))
    }
}

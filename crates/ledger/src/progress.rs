//! Queries about computations and lines: how far each has come, and how long it may take.
//!
//! Estimates assume that every computation uses all its prepaid units and that no new one comes.

use std::cmp::Reverse;

use marrowgate_types::{Address, Amount, Hash, Height, Nonce, TxId, Units};

use crate::effort::blocks_to_release;
use crate::execution::frozen_memory_bytes;
use crate::prepaid::{Prepaid, Progress};
use crate::schedule::{Live, blocks_left};
use crate::table::numbered;
use crate::world::Location;
use crate::{Entry, Fault, Receipt, Result, State, Status, Wait};

/// A live computation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Computation {
    /// Its call's id.
    pub id: TxId,
    /// Its call's sender.
    pub sender: Address,
    /// Its call's nonce, which a cancel names.
    pub nonce: Nonce,
    /// The contract that it locks.
    pub contract: Address,
    /// The method that it runs.
    pub method: String,
    /// The block of its first run.
    pub started: Height,
    /// The block of its latest step.
    pub last_step: Height,
    /// The continuations taken.
    pub steps: u64,
    /// The units used.
    pub used: Units,
    /// The units prepaid.
    pub max_units: Units,
    /// What it pays for each unit beside the unit price.
    pub tip: Amount,
    /// The payments that it has staged.
    pub staged_credits: u64,
    /// The hash of its frozen state.
    pub frozen: Hash,
    /// The memory that it has written, which its frozen state holds.
    pub memory_bytes: u64,
    /// The calls that wait behind it.
    pub waiting: u64,
    /// An estimate of the blocks until it ends.
    pub blocks_left: u64,
}

/// The calls that wait for one contract.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Line {
    /// The contract.
    pub contract: Address,
    /// How many calls wait.
    pub length: u64,
    /// What they wait for.
    pub wait: Wait,
}

/// A call that is waiting or running.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OpenCall {
    /// Its status in this state.
    pub receipt: Receipt,
    /// If it waits, the calls before it in its line.
    pub ahead: Option<u64>,
    /// An estimate of the blocks until it starts if it waits, and until it ends if it runs.
    pub blocks_left: u64,
}

impl State {
    /// The computations in the order in which they get spare units, each with its blocks left.
    fn queue(&self) -> Result<impl Iterator<Item = (Live, u64)>> {
        let queue = self.world().schedule.queue()?;
        let priorities: Vec<_> = queue.iter().map(Live::priority).collect();
        Ok(queue.into_iter().zip(blocks_left(self.params(), &priorities)))
    }

    /// The live computations, in the order in which they get spare units.
    pub fn computations(&self) -> Result<Vec<Computation>> {
        let mut lines = self.world().lines;
        let describe = |(live, blocks_left): (Live, u64)| {
            let Live { call, progress, last_step, transfers, frozen, .. } = live;
            Ok(Computation {
                id: call.id,
                sender: call.sender,
                nonce: call.nonce,
                contract: call.contract,
                method: call.method,
                started: progress.started.unwrap_or(last_step),
                last_step,
                steps: progress.steps,
                used: progress.fuel.to_units(),
                max_units: call.max_units,
                tip: call.tip,
                staged_credits: transfers,
                frozen: frozen.root(),
                memory_bytes: frozen_memory_bytes(&frozen)?,
                waiting: lines.length(call.contract)?,
                blocks_left,
            })
        };
        self.queue()?.map(describe).collect()
    }

    /// Up to `limit` lines in the order of their contracts' addresses, from the one after `after`.
    pub fn lines(&self, after: Option<Address>, limit: usize) -> Result<Vec<Line>> {
        let from = after.map(|after| [&after.0[..], &[0]].concat()).unwrap_or_default();
        let lines = self.world().lines.rows.rows(&from).take(limit).map(|row| {
            let (key, line) = row?;
            Ok(Line { contract: Address(key), length: line.calls.len()?, wait: line.turn.wait() })
        });
        lines.collect()
    }

    /// The sender's call with this nonce, if it is waiting or running.
    pub fn open_call(&self, sender: Address, nonce: Nonce) -> Result<Option<OpenCall>> {
        let (params, mut world) = (self.params(), self.world());
        let (contract, ticket) = match world.open_calls.get(numbered(sender, nonce.0))? {
            None => return Ok(None),
            Some(&Location::Waiting { contract, ticket }) => (contract, ticket),
            Some(&Location::Running { contract }) => {
                let (live, blocks_left) = self.lock_holder(contract)?;
                let receipt = self.running_receipt(&live);
                return Ok(Some(OpenCall { receipt, ahead: None, blocks_left }));
            }
        };
        let line = world.lines.line(contract)?;
        let (wait, ahead) = (line.turn.wait(), line.calls.tree().rank(&ticket.to_be_bytes())?);
        let blocked = match wait {
            Wait::Lock { .. } => self.lock_holder(contract)?.1,
            Wait::Line => 1,
            Wait::Place => self.blocks_until_place()?.max(1),
        };
        let call = line.calls.get(ticket)?.call;
        let receipt = self.waiting_receipt(&call, wait);
        let blocks_left = blocked.saturating_add(blocks_to_release(params, ahead, call.max_units));
        Ok(Some(OpenCall { receipt, ahead: Some(ahead), blocks_left }))
    }

    /// The receipt of [`Self::open_call`] alone, which takes no pass over the live computations.
    pub fn open_receipt(&self, sender: Address, nonce: Nonce) -> Result<Option<Receipt>> {
        let mut world = self.world();
        Ok(match world.open_calls.get(numbered(sender, nonce.0))? {
            None => None,
            Some(&Location::Running { contract }) => {
                world.schedule.rows.get(contract.0)?.map(|live| self.running_receipt(live))
            }
            Some(&Location::Waiting { contract, ticket }) => {
                let line = world.lines.line(contract)?;
                Some(self.waiting_receipt(&line.calls.get(ticket)?.call, line.turn.wait()))
            }
        })
    }

    /// A receipt for every running call, and then for every waiting one in the order of its line.
    pub fn open_calls(&self) -> impl Iterator<Item = Result<Receipt>> {
        let world = self.world();
        let running = world.schedule.rows.rows(&[]).map(|row| Ok(self.running_receipt(&row?.1)));
        let waiting = world.lines.rows.rows(&[]).flat_map(move |row| {
            let (line, fault) = match row {
                Ok((_, line)) => (Some(line), None),
                Err(fault) => (None, Some(Err(fault))),
            };
            let receipts = line.into_iter().flat_map(move |line| {
                let wait = line.turn.wait();
                line.calls.iter().map(move |entry| Ok(self.waiting_receipt(&entry?.1.call, wait)))
            });
            receipts.chain(fault)
        });
        running.chain(waiting)
    }

    /// The least tip that puts a new computation before all that are live.
    pub fn leading_tip(&self) -> Result<Amount> {
        let first = self.queue()?.next();
        Ok(first.map_or(Amount::ZERO, |(live, _)| Amount(live.call.tip.0.saturating_add(1))))
    }

    /// An estimate of the blocks that a new call of this cost would span, its first included.
    pub fn estimate_blocks(&self, units: Units, tip: Amount) -> Result<u64> {
        let params = self.params();
        if units <= params.step_units {
            return Ok(1);
        }
        let own = (Reverse(tip), units - params.step_units);
        let mut priorities: Vec<_> = self.queue()?.map(|(live, _)| live.priority()).collect();
        let position = priorities.partition_point(|other| *other <= own);
        priorities.insert(position, own);
        let running = blocks_left(params, &priorities)[position];
        Ok(running.saturating_add(self.blocks_until_place()?.max(1)))
    }

    fn lock_holder(&self, contract: Address) -> Result<(Live, u64)> {
        self.queue()?.find(|(live, _)| live.call.contract == contract).ok_or(Fault::Corrupt("lock"))
    }

    fn blocks_until_place(&self) -> Result<u64> {
        if self.world().schedule.count() < self.params().max_live {
            return Ok(0);
        }
        Ok(self.queue()?.map(|(_, blocks)| blocks).min().unwrap_or(0))
    }

    fn running_receipt(&self, live: &Live) -> Receipt {
        live.call.receipt(self.ledger().genesis(), Entry::Included, Status::Running, live.progress)
    }

    fn waiting_receipt(&self, call: &Prepaid, wait: Wait) -> Receipt {
        let status = Status::Waiting(wait);
        call.receipt(self.ledger().genesis(), Entry::Parked, status, Progress::default())
    }
}

//! Queries about computations and lines: how far each has come, and how long it may take.

use marrowgate_types::{Address, Amount, Hash, Height, Nonce, TxId, Units};

use crate::query::forecast::Forecast;
use crate::query::pace::{USUAL_EXTENSIONS, Work};
use crate::runtime::execution::frozen_memory_bytes;
use crate::world::Location;
use crate::world::lines::Turn;
use crate::world::prepaid::{Prepaid, Progress};
use crate::world::schedule::Live;
use crate::world::table::{decode, numbered};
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
    /// Whether it goes first by its contract's reservation.
    pub is_reserved: bool,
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
    /// The units prepaid, top-ups included.
    pub max_units: Units,
    /// Its tip, likewise.
    pub tip: Amount,
    /// An estimate of the blocks until it starts if it waits, and until it ends if it runs.
    pub blocks_left: u64,
}

impl State {
    /// The live computations, in the order in which they get spare units.
    pub fn computations(&self) -> Result<Vec<Computation>> {
        let mut world = self.world();
        let describe = |(live, blocks_left): (&Live, u64)| {
            let Live { call, progress, last_step, transfers, frozen, .. } = live.clone();
            Ok(Computation {
                is_reserved: world.is_reserved(&call)?,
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
                waiting: world.lines.length(call.contract)?,
                blocks_left,
            })
        };
        Forecast::of(self)?.computations().map(describe).collect()
    }

    /// Up to `limit` lines in the order of their contracts' addresses, from the one after `after`.
    pub fn lines(&self, after: Option<Address>, limit: usize) -> Result<Vec<Line>> {
        let (mut world, mut lines) = (self.world(), Vec::new());
        let mut rows = world.lines.rows.rows(&key_after(after));
        while lines.len() < limit
            && let Some((key, line)) = rows.next().transpose()?
        {
            // Rules 5 can give one call a line to itself, under its id.
            if world.contracts.get(key)?.is_some() {
                lines.push(Line {
                    contract: Address(key),
                    length: line.len()?,
                    wait: line.turn.wait(),
                });
            }
        }
        Ok(lines)
    }

    /// The tip of the call in the contract's line that is next to get a place, if one waits for that.
    pub fn claiming_tip(&self, contract: Address) -> Result<Option<Amount>> {
        let line = self.world().lines.rows.get(contract.0)?.map(|it| (it.turn, it.pool_claim));
        Ok(match line {
            Some((Turn::Place { tip, .. }, _)) => Some(tip),
            Some((Turn::Open { claim, .. }, large)) => {
                claim.rank().or(large.map(|it| it.rank)).map(|rank| rank.tip)
            }
            _ => None,
        })
    }

    /// Up to `limit` contracts' addresses in order, from the one after `after`.
    pub fn contracts(&self, after: Option<Address>, limit: usize) -> Result<Vec<Address>> {
        let rows = self.world().contracts.rows(&key_after(after));
        rows.take(limit).map(|row| Ok(Address(row?.0))).collect()
    }

    /// The sender's call with this nonce, if it is waiting or running.
    pub fn open_call(&self, sender: Address, nonce: Nonce) -> Result<Option<OpenCall>> {
        let Some(receipt) = self.open_receipt(sender, nonce)? else { return Ok(None) };
        let mut forecast = Forecast::of(self)?;
        let mut world = self.world();
        let (ahead, blocks_left, (max_units, tip)) =
            match world.open_calls.get(numbered(sender, nonce.0))? {
                None => return Ok(None),
                Some(&Location::Running { contract }) => {
                    let live =
                        world.schedule.rows.get(contract.0)?.ok_or(Fault::Corrupt("lock"))?;
                    let blocks = forecast.until_unlocked(contract).ok_or(Fault::Corrupt("lock"))?;
                    (None, blocks, (live.call.max_units, live.call.tip))
                }
                Some(&Location::Waiting { contract, ticket }) => {
                    let (ahead, mut blocks) = forecast.waiting(contract, sender, Some(ticket))?;
                    if receipt.status == Status::Waiting(Wait::Place) {
                        blocks = blocks.saturating_add(forecast.until_place(contract, sender)?);
                    }
                    let call = world.lines.line(contract)?.get(ticket)?;
                    (Some(ahead), blocks.max(1), (call.max_units, call.tip))
                }
            };
        Ok(Some(OpenCall { receipt, ahead, max_units, tip, blocks_left }))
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
                Some(self.waiting_receipt(&line.get(ticket)?, line.wait(ticket)))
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
                line.iter().map(move |entry| {
                    let (ticket, parked) = entry?;
                    Ok(self.waiting_receipt(&parked.call, line.wait(ticket)))
                })
            });
            receipts.chain(fault)
        });
        running.chain(waiting)
    }

    /// A receipt for each of the sender's open calls, in the order of their nonces.
    pub fn open_calls_of(&self, sender: Address) -> impl Iterator<Item = Result<Receipt>> {
        let rows = self.world().open_calls.rows(&sender.0);
        let own =
            rows.take_while(move |row| !row.as_ref().is_ok_and(|(key, _)| key[..32] != sender.0));
        own.map(move |row| {
            let nonce = Nonce(u64::from_be_bytes(decode(&row?.0[32..])?));
            self.open_receipt(sender, nonce)?.ok_or(Fault::Corrupt("open call"))
        })
    }

    /// The least tip that puts a new computation before all that are live and not reserved.
    pub fn leading_tip(&self) -> Result<Amount> {
        let highest = Forecast::of(self)?.highest_tip();
        Ok(highest.map_or(Amount::ZERO, |tip| Amount(tip.0.saturating_add(1))))
    }

    /// An estimate of the blocks that a new call of this cost would span, its first included, in a
    /// contract that has no line and no reservation.
    pub fn estimate_blocks(&self, units: Units, tip: Amount) -> Result<u64> {
        let nobody = Address([0; 32]);
        Forecast::of(self)?.new_call(nobody, nobody, units, tip)
    }

    /// About how many units a block gives a computation that tips enough to go first.
    pub fn lead_units(&self) -> Units {
        let (world, params) = (self.world(), self.params());
        let guaranteed = world.schedule.count() * params.step_units.0 / params.step_gap_blocks;
        let pace = Work::assumed(&world).pace(&world, true, USUAL_EXTENSIONS);
        params.block_units.saturating_sub(Units(guaranteed)).min(pace)
    }

    fn running_receipt(&self, live: &Live) -> Receipt {
        live.call.receipt(self.ledger().genesis(), Entry::Included, Status::Running, live.progress)
    }

    fn waiting_receipt(&self, call: &Prepaid, wait: Wait) -> Receipt {
        let status = Status::Waiting(wait);
        call.receipt(self.ledger().genesis(), Entry::Parked, status, Progress::default())
    }
}

/// The least key that follows `address`.
fn key_after(address: Option<Address>) -> Vec<u8> {
    address.map(|address| [&address.0[..], &[0]].concat()).unwrap_or_default()
}

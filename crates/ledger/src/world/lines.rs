//! Lines: the calls that wait for each contract.
//!
//! A line exists only while it has calls. It has four lanes, and each keeps its calls in the order
//! in which they joined. It is in the queues exactly as its turn and its claim on the pool say, so a block
//! does no work for calls that cannot run. A call that [waits for a callee's upgrade](order) may do so in that
//! contract's line, or in one that is named by the call's own id.

pub(crate) mod order;
mod records;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Amount, TxId, encode};

use self::order::Sleep;
use crate::rules::Rulebook;
use crate::world::parked::{Calls, Parked};
use crate::world::prepaid::{Arrival, Prepaid};
use crate::world::table::{Row, Table, decode_grown, encode_grown};
use crate::{Fault, Result, Wait};

pub(crate) const NO_LINE: Fault = Fault::Corrupt("line");

/// A ticket's highest two bits are its lane.
const LANE_SHIFT: u32 = 62;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// The only lane of rules 1.
    Plain,
    /// The calls of a board that goes first.
    Board,
    /// Calls that have proved long, and found no place. The others pass them.
    Long,
    /// From rules 5 on, those of them that also need memory from the pool.
    Large,
}

impl Lane {
    pub(crate) fn needs_a_place(self) -> bool {
        matches!(self, Self::Long | Self::Large)
    }

    pub(crate) fn of(ticket: u64) -> Self {
        [Self::Plain, Self::Board, Self::Long, Self::Large][(ticket >> LANE_SHIFT) as usize]
    }
}

/// The orders in which lines are served. They share one tree, and each key ends with the contract.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    /// Rules 1: the ready lines.
    ByAddress,
    /// The lines that wait for a place.
    PlaceByTip,
    PlaceByAge,
    /// The lines that are ready.
    ByAge,
    ByTip,
    ByShare,
    /// The lines that wait for a place and for memory. No tip moves one up, or small calls could
    /// keep a large one waiting for ever.
    MemoryByAge,
    /// The same, while their own contracts hold them up.
    HeldUpMemory,
    /// The lines that are asleep, by the height at which they wake.
    ByWaking,
    /// Those of them that wake as soon as their callee is free, by that callee.
    LightSleepers,
}

/// What the first call of a lane is ranked by.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rank {
    pub(crate) arrival: Arrival,
    pub(crate) tip: Amount,
}

impl Rank {
    fn by_age(self, queue: Queue, contract: Address) -> Vec<u8> {
        encode(&(queue as u8, self.age(), contract))
    }

    fn by_tip(self, queue: Queue, contract: Address) -> Vec<u8> {
        encode(&(queue as u8, (!self.tip.0).to_be_bytes(), self.age(), contract))
    }

    fn age(self) -> impl BorshSerialize {
        (self.arrival.0.0.to_be_bytes(), self.arrival.1.to_be_bytes())
    }
}

/// A ready line's standing in [`Queue::ByShare`], on the clock of [`LinesHeader::count`].
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Share {
    /// Where the effort that it has had so far ends.
    pub(crate) served: u64,
    /// Where its next call would end at the worst.
    pub(crate) due: u64,
}

/// What the first long call of a line waits for. Its bytes begin as an `Option<Rank>`'s would.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Claim {
    Nothing,
    Place(Rank),
    /// A place, and this many bytes of the pool. Rules 5 put no such call in the long lane.
    Memory(Rank, u64),
}

impl Claim {
    pub(crate) fn rank(self) -> Option<Rank> {
        match self {
            Self::Nothing => None,
            Self::Place(rank) | Self::Memory(rank, _) => Some(rank),
        }
    }
}

/// What the first call of a line's large lane waits for: a place, and so many bytes of the pool.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PoolClaim {
    pub(crate) rank: Rank,
    pub(crate) bytes: u64,
    /// Whether it must first wait for a lock, or for its contract's board.
    pub(crate) is_held_up: bool,
}

impl PoolClaim {
    fn queue_key(self, contract: Address) -> Vec<u8> {
        let queue = if self.is_held_up { Queue::HeldUpMemory } else { Queue::MemoryByAge };
        self.rank.by_age(queue, contract)
    }
}

/// What must happen before a line's calls run.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Turn {
    Locked {
        computation: TxId,
    },
    /// Rules 1 only.
    Ready,
    /// Rules 1 only.
    Place {
        tip: Amount,
        claim: u64,
    },
    /// It has calls that are ready to run, or one that claims a place, or both.
    Open {
        ready: Option<(Rank, Share)>,
        claim: Claim,
    },
    /// Its next call waits for a callee's upgrade.
    Asleep(Sleep),
}

impl Turn {
    /// A line that is in no queue yet.
    pub(crate) const UNFILED: Self = Self::Open { ready: None, claim: Claim::Nothing };

    pub(crate) fn wait(self) -> Wait {
        match self {
            Self::Locked { computation } | Self::Asleep(Sleep { upgrade: computation, .. }) => {
                Wait::Lock { computation }
            }
            Self::Ready | Self::Open { ready: Some(_), .. } => Wait::Line,
            Self::Place { .. } | Self::Open { ready: None, .. } => Wait::Place,
        }
    }

    fn queue_keys(self, contract: Address) -> Vec<Vec<u8>> {
        let mut keys = Vec::new();
        match self {
            Self::Locked { .. } => {}
            Self::Asleep(sleep) => keys.extend(sleep.queue_keys(contract)),
            Self::Ready => keys.push(encode(&(Queue::ByAddress as u8, contract))),
            Self::Place { tip, claim } => {
                let (highest_first, claim) = ((!tip.0).to_be_bytes(), claim.to_be_bytes());
                keys.push(encode(&(Queue::PlaceByTip as u8, highest_first, claim, contract)));
                keys.push(encode(&(Queue::PlaceByAge as u8, claim, contract)));
            }
            Self::Open { ready, claim } => {
                if let Some((rank, Share { due, .. })) = ready {
                    keys.push(rank.by_age(Queue::ByAge, contract));
                    keys.push(encode(&(
                        Queue::ByShare as u8,
                        due.to_be_bytes(),
                        rank.age(),
                        contract,
                    )));
                    keys.extend(
                        (rank.tip > Amount::ZERO).then(|| rank.by_tip(Queue::ByTip, contract)),
                    );
                }
                match claim {
                    Claim::Nothing => {}
                    Claim::Place(rank) => {
                        keys.push(rank.by_age(Queue::PlaceByAge, contract));
                        keys.push(rank.by_tip(Queue::PlaceByTip, contract));
                    }
                    Claim::Memory(rank, _) => keys.push(rank.by_age(Queue::MemoryByAge, contract)),
                }
            }
        }
        keys
    }
}

#[derive(Clone)]
pub(crate) struct LineRow {
    pub(crate) turn: Turn,
    next_ticket: u64,
    pub(crate) pool_claim: Option<PoolClaim>,
    lanes: [Calls; 4],
}

impl LineRow {
    fn queue_keys(&self, contract: Address) -> Vec<Vec<u8>> {
        let mut keys = self.turn.queue_keys(contract);
        keys.extend(self.pool_claim.map(|it| it.queue_key(contract)));
        keys
    }

    pub(crate) fn lane(&self, lane: Lane) -> &Calls {
        &self.lanes[lane as usize]
    }

    pub(crate) fn lane_mut(&mut self, lane: Lane) -> &mut Calls {
        &mut self.lanes[lane as usize]
    }

    /// A call that is known to be there.
    pub(crate) fn get(&self, ticket: u64) -> Result<Prepaid> {
        self.lane(Lane::of(ticket)).get(ticket)
    }

    pub(crate) fn len(&self) -> Result<u64> {
        self.lanes.iter().map(Calls::len).sum()
    }

    fn is_empty(&mut self) -> Result<bool> {
        for lane in &mut self.lanes {
            if lane.head()?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The committed calls with their tickets, in the order in which they run if places are free.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Result<(u64, Parked)>> + use<> {
        [Lane::Board, Lane::Long, Lane::Large, Lane::Plain]
            .map(|lane| self.lane(lane).iter())
            .into_iter()
            .flatten()
    }

    /// The lanes, in the order in which their next calls run if places are free.
    pub(crate) fn order(&mut self, rulebook: &Rulebook) -> Result<[Lane; 4]> {
        let is_old = |(_, it): &(u64, Parked)| it.call.pins.is_none();
        if rulebook.keeps_first_order && self.lane_mut(Lane::Plain).head()?.is_some_and(is_old) {
            return Ok([Lane::Plain, Lane::Board, Lane::Long, Lane::Large]);
        }
        Ok([Lane::Board, Lane::Long, Lane::Large, Lane::Plain])
    }

    /// The lane whose first call runs next without a place, if any.
    pub(crate) fn ready_lane(&mut self, rulebook: &Rulebook) -> Result<Option<Lane>> {
        for lane in self.order(rulebook)? {
            if !lane.needs_a_place() && self.lane_mut(lane).head()?.is_some() {
                return Ok(Some(lane));
            }
        }
        Ok(None)
    }

    /// What the call with this ticket waits for.
    pub(crate) fn wait(&self, ticket: u64) -> Wait {
        match self.turn {
            Turn::Open { .. } if Lane::of(ticket).needs_a_place() => Wait::Place,
            turn => turn.wait(),
        }
    }
}

impl Row for LineRow {
    fn to_value(&self) -> Value {
        let lanes = self.lanes.each_ref().map(Calls::tree);
        let links = match lanes.map(Tree::is_empty) {
            [_, true, true, true] => 1,
            [.., true] => 3,
            _ => 4,
        };
        let value = Value::new(encode_grown(&(self.turn, self.next_ticket), self.pool_claim));
        lanes.into_iter().take(links).fold(value, Value::with_tree)
    }

    fn from_value(value: &Value) -> Result<Self> {
        let ((turn, next_ticket), pool_claim) = decode_grown(&value.bytes)?;
        let plain = value.tree(0)?;
        let other = |link| {
            if link < value.link_count() { value.tree(link) } else { Ok(plain.store().tree()) }
        };
        let (board, long, large) = (other(1)?, other(2)?, other(3)?);
        Ok(Self {
            turn,
            next_ticket,
            pool_claim,
            lanes: [plain, board, long, large].map(Calls::new),
        })
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinesHeader {
    /// Rules 1: release goes round the lines in the order of their addresses, and on after this one.
    pub(crate) last_released: Option<Address>,
    /// Whether the next place goes to the longest wait, and not to the highest tip.
    pub(crate) age_is_next: bool,
    /// Under rules 1, the claims so far. Later, the effort that a line which was always ready would
    /// have had by its share.
    pub(crate) count: u64,
}

#[derive(Clone)]
pub(crate) struct Lines {
    pub(crate) header: LinesHeader,
    pub(crate) rows: Table<32, LineRow>,
    queues: Tree,
    /// The keys that have yet to join or leave the queues. Many cost least in one pass.
    requeued: BTreeMap<Vec<u8>, Option<Value>>,
}

impl Lines {
    pub(crate) fn new(header: LinesHeader, rows: Tree, queues: Tree) -> Self {
        Self { header, rows: Table::new(rows), queues, requeued: BTreeMap::new() }
    }

    /// A line that is known to exist.
    pub(crate) fn line(&mut self, contract: Address) -> Result<&LineRow> {
        self.rows.get(contract.0)?.ok_or(NO_LINE)
    }

    /// A contract's line, to change it or to read its first calls.
    pub(crate) fn line_mut(&mut self, contract: Address) -> Result<Option<&mut LineRow>> {
        if self.rows.get(contract.0)?.is_none() {
            return Ok(None);
        }
        Ok(self.rows.slot(contract.0)?.as_mut())
    }

    pub(crate) fn length(&mut self, contract: Address) -> Result<u64> {
        self.rows.get(contract.0)?.map_or(Ok(0), LineRow::len)
    }

    /// A lane of a line that is known to exist.
    pub(crate) fn calls(&mut self, contract: Address, lane: Lane) -> Result<&mut Calls> {
        Ok(self.rows.slot(contract.0)?.as_mut().ok_or(NO_LINE)?.lane_mut(lane))
    }

    /// Writes the changes, and gives the tree of lines.
    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        self.rows.changed_rows().flat_map(|line| &mut line.lanes).try_for_each(Calls::commit)?;
        self.rows.commit()
    }

    /// Writes the changes, and gives the tree of queues.
    pub(crate) fn queues(&mut self) -> Result<&Tree> {
        if !self.requeued.is_empty() {
            self.queues.update(std::mem::take(&mut self.requeued))?;
        }
        Ok(&self.queues)
    }

    /// Puts a call at the back of a lane, and gives its ticket. A new line has `turn`.
    pub(crate) fn push(
        &mut self,
        contract: Address,
        parked: Parked,
        lane: Lane,
        turn: Turn,
    ) -> Result<u64> {
        let slot = self.rows.slot(contract.0)?;
        let is_new = slot.is_none();
        let lanes = || [(); 4].map(|()| Calls::new(self.queues.store().tree()));
        let line = slot.get_or_insert_with(|| LineRow {
            turn,
            next_ticket: 0,
            pool_claim: None,
            lanes: lanes(),
        });
        let ticket = (lane as u64) << LANE_SHIFT | line.next_ticket;
        line.next_ticket += 1;
        line.lane_mut(lane).push(ticket, parked);
        if is_new {
            self.requeue(Vec::new(), turn.queue_keys(contract));
        }
        Ok(ticket)
    }

    /// Removes a call, and its line if that is then empty. Says whether it was first in its lane.
    pub(crate) fn remove(&mut self, contract: Address, ticket: u64) -> Result<bool> {
        let slot = self.rows.slot(contract.0)?;
        let line = slot.as_mut().ok_or(NO_LINE)?;
        let was_first = line.lane_mut(Lane::of(ticket)).remove(ticket)?;
        if line.is_empty()? {
            let keys = line.queue_keys(contract);
            *slot = None;
            self.requeue(keys, Vec::new());
        }
        Ok(was_first)
    }

    /// Does nothing if the contract has no line. A turn that is not open holds up its claim on the pool.
    pub(crate) fn set_turn(&mut self, contract: Address, turn: Turn) -> Result<()> {
        let Some(line) = self.line_mut(contract)? else { return Ok(()) };
        let is_closed = !matches!(turn, Turn::Open { .. });
        let claim =
            line.pool_claim.map(|it| PoolClaim { is_held_up: it.is_held_up || is_closed, ..it });
        self.file(contract, turn, claim)
    }

    /// The same with a new claim on the pool.
    pub(crate) fn file(
        &mut self,
        contract: Address,
        turn: Turn,
        pool_claim: Option<PoolClaim>,
    ) -> Result<()> {
        let Some(line) = self.line_mut(contract)? else { return Ok(()) };
        if (line.turn, line.pool_claim) != (turn, pool_claim) {
            let old = line.queue_keys(contract);
            (line.turn, line.pool_claim) = (turn, pool_claim);
            let new = line.queue_keys(contract);
            self.requeue(old, new);
        }
        Ok(())
    }

    fn requeue(&mut self, old: Vec<Vec<u8>>, new: Vec<Vec<u8>>) {
        self.requeued.extend(old.into_iter().map(|key| (key, None)));
        self.requeued.extend(new.into_iter().map(|key| (key, Some(Value::default()))));
    }

    /// The turn of a contract's line, if it has one.
    pub(crate) fn turn(&mut self, contract: Address) -> Result<Option<Turn>> {
        Ok(self.rows.get(contract.0)?.map(|line| line.turn))
    }

    pub(crate) fn is_asleep(&mut self, contract: Address) -> Result<bool> {
        Ok(self.sleep(contract)?.is_some())
    }

    /// The lines of a queue, from the first whose key is not less than `from`.
    pub(crate) fn queue(
        &mut self,
        queue: Queue,
        from: &[u8],
    ) -> Result<impl Iterator<Item = Result<Address>> + use<>> {
        let entries = self.queues()?.range(&[queue as u8], from);
        Ok(entries.map(|entry| entry?.0.last_chunk().copied().map(Address).ok_or(NO_LINE)))
    }

    /// The first line of a queue whose key is not less than `from`.
    pub(crate) fn first(&mut self, queue: Queue, from: &[u8]) -> Result<Option<Address>> {
        self.queue(queue, from)?.next().transpose()
    }

    /// Whether some call needs nothing but its turn.
    pub(crate) fn has_ready(&mut self) -> Result<bool> {
        Ok(self.first(Queue::ByAge, &[])?.is_some())
    }

    /// What a contract's line claims.
    pub(crate) fn claim(&mut self, contract: Address) -> Result<Claim> {
        Ok(match self.turn(contract)? {
            Some(Turn::Open { claim, .. }) => claim,
            _ => Claim::Nothing,
        })
    }

    /// Of the lines that need no memory from the pool, the one that gets the next free place.
    pub(crate) fn next_claimant(&mut self) -> Result<Option<Address>> {
        self.first(if self.header.age_is_next { Queue::PlaceByAge } else { Queue::PlaceByTip }, &[])
    }
}

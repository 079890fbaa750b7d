//! Facts about the chain that a contract may ask for: which addresses are contracts, and the halts.
//!
//! They share one tree that links to nothing, so a call pins them all by one link.

use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Params, Timestamp, encode};

const CONTRACT: u8 = 0;
const HALT: u8 = 1;
// Prefix 2 is that of `debts`, 8 that of `cancels`, 9 and 10 those of `lines`, 11 that of `landings`, and 12 that of `keyrings`.
// Prefixes 16 to 19 are those of `changes`, 40 is that of `stakes`, and 41 is a second of `debts`.
// Prefix 48 is that of `losses`.

/// A shorter gap between two blocks is a leader that missed its turn, and no halt.
const HALT_SLOTS: u64 = 3;
const LEAST_HALT_MS: u64 = 2_000;
/// The halts that are remembered.
pub const MAX_HALTS: usize = 1_024;

type Result<T> = marrowgate_state::Result<T>;

/// A stretch of time without a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, borsh::BorshSerialize)]
pub struct Halt {
    /// The time of the last block before it.
    pub from: Timestamp,
    /// The time of the first block after it.
    pub until: Timestamp,
}

impl Halt {
    /// The halt between two blocks in a row, if their times are that far apart.
    pub fn between(from: Timestamp, until: Timestamp, params: &Params) -> Option<Self> {
        let least_ms = LEAST_HALT_MS.max(HALT_SLOTS * params.block_time_ms);
        (until.ms_since(from) >= least_ms).then_some(Self { from, until })
    }

    /// Halts do not overlap, so the order of their ends is the order of their beginnings.
    fn key(self) -> Vec<u8> {
        encode(&(HALT, self.until.0.to_be_bytes(), self.from.0.to_be_bytes()))
    }

    fn of_key(key: &[u8]) -> Self {
        let time = |at: usize| Timestamp(u64::from_be_bytes(key[1..].as_chunks().0[at]));
        Self { until: time(0), from: time(1) }
    }

    /// The latest time to which it can move a deadline.
    fn reach(self) -> Timestamp {
        self.until.after_ms(self.until.ms_since(self.from))
    }
}

#[derive(Clone)]
pub(crate) struct Facts(pub(crate) Tree);

impl Facts {
    pub(crate) fn add_contracts(&mut self, all: impl IntoIterator<Item = Address>) -> Result<()> {
        self.0.update(all.into_iter().map(|it| (encode(&(CONTRACT, it)), Some(Value::default()))))
    }

    pub(crate) fn remove_contracts(&mut self, all: &[Address]) -> Result<()> {
        self.0.update(all.iter().map(|it| (encode(&(CONTRACT, it)), None)))
    }

    pub(crate) fn is_contract(&self, address: Address) -> Result<bool> {
        Ok(self.0.get(&encode(&(CONTRACT, address)))?.is_some())
    }

    /// Records a halt, unless it is known. Past [`MAX_HALTS`], the halt whose deadlines ran out
    /// first is forgotten, so many short ones cannot push out a long one that still matters.
    pub(crate) fn add_halt(&mut self, gap: Halt) -> Result<()> {
        if self.0.get(&gap.key())?.is_some() {
            return Ok(());
        }
        let known = self.halts_after(Timestamp::ZERO).collect::<Result<Vec<_>>>()?;
        let spent =
            known.iter().min_by_key(|halt| halt.reach()).filter(|_| known.len() >= MAX_HALTS);
        let spent = spent.map(|halt| (halt.key(), None));
        self.0.update(spent.into_iter().chain([(gap.key(), Some(Value::default()))]))
    }

    /// The halts that end later than `time`, in order.
    pub(crate) fn halts_after(
        &self,
        time: Timestamp,
    ) -> impl Iterator<Item = Result<Halt>> + use<> {
        let from = encode(&(HALT, time.0.to_be_bytes(), [u8::MAX; 8]));
        self.0.range(&[HALT], &from).map(|entry| Ok(Halt::of_key(&entry?.0)))
    }

    /// A deadline, moved by the length of each halt in which it falls, as a ballot's is.
    pub(crate) fn moved_deadline(&self, mut deadline: Timestamp) -> Result<Timestamp> {
        while let Some(Halt { from, until }) = self.halt_at(deadline)? {
            deadline = deadline.after_ms(until.ms_since(from));
        }
        Ok(deadline)
    }

    /// The halt that began no later than `time`, and ended after it.
    pub(crate) fn halt_at(&self, time: Timestamp) -> Result<Option<Halt>> {
        Ok(self.halts_after(time).next().transpose()?.filter(|halt| halt.from <= time))
    }
}

//! How much more of each class the inbox may take, given how far behind the node is.

use marrowgate_types::{BYTES_PER_UNIT, Params, Units};

use crate::limits::blocks_in;
use crate::pool::inbox::Class;

/// The most that may await admission. What arrives beyond it is refused at once.
pub(crate) const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The pools between them take ordinary transactions up to two blocks' weight: the block that is being
/// confirmed, and the next. More would fill no block better, and each adds a slot to every wait.
const POOL_BLOCKS: u64 = 2;
/// A follower whose upstream is full may still hold one part in this many of a block, so that a flood
/// through other followers does not shut out the few senders of this one.
const SURE_PARTS: u64 = 32;
/// A node holds one sender's large and dear calls up to one part in this many of the heaviest valid block, or in the second of the capacity.
/// Handling them takes effort from a block's other calls, which would have to wait.
const UPLOAD_PARTS: [u64; 2] = [8, 4];
/// A producer whose oldest transaction has waited this many slots for a batch takes no more.
const CONGESTED_SLOTS: u64 = 2;
/// A queue that the window has held up for this long is no mere burst. The node then takes only as
/// much as its links drain in the second time, or for bulky transactions in the third.
const BURST_MS: u64 = 150;
const ORDINARY_QUEUE_MS: u64 = 400;
const BULKY_QUEUE_MS: u64 = 2_000;
/// A node takes no call to a locked contract behind more than blocks will park in this time.
const LINE_MS: u64 = 30_000;

/// One queue of the outbox.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Backlog {
    pub(crate) bytes: usize,
    /// How long its oldest transaction has waited.
    pub(crate) waited_ms: u64,
    /// How many of its bytes the links drain in a second, if they have held it up for
    /// [long](Self::is_lasting).
    pub(crate) drained_per_s: Option<usize>,
    /// What it may hold however little that is.
    pub(crate) least_bytes: usize,
}

impl Backlog {
    /// Whether a queue that has been held up for this long is more than a burst.
    pub(crate) fn is_lasting(held_up_ms: u64) -> bool {
        held_up_ms >= BURST_MS
    }

    fn room_bytes(self, queue_ms: u64) -> usize {
        self.drained_per_s.map_or(usize::MAX, |per_s| {
            (per_s * queue_ms as usize / 1_000).max(self.least_bytes).saturating_sub(self.bytes)
        })
    }
}

/// What the last confirmed block has shown.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct LastBlock {
    /// Whether it may have lacked room for a batch.
    pub(crate) is_full: bool,
    /// The weight of the ordinary transactions that it took from this pool.
    taken: Units,
}

impl LastBlock {
    /// A block of that `weight`, where producers have that `capacity`. Batches fill it only roughly.
    pub(crate) fn new(weight: Units, capacity: Units, [before, left]: [Units; 2]) -> Self {
        Self { is_full: 8 * weight.0 >= 7 * capacity.0, taken: before.saturating_sub(left) }
    }
}

/// What the node has measured of itself and of the chain.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Measures {
    pub(crate) is_producer: bool,
    pub(crate) producers: u64,
    /// The heaviest block that the producers can run in time.
    pub(crate) capacity: Units,
    /// The weight of the other authors' ordinary batches that await a block.
    pub(crate) others: Units,
    pub(crate) last_block: LastBlock,
    /// The memory that the operator allows the pool.
    pub(crate) pool_bytes: u64,
    pub(crate) ordinary: Backlog,
    pub(crate) bulky: Backlog,
    /// How much more of calls to locked contracts keepers can be found for in time.
    pub(crate) keepers_bytes: usize,
    /// What a block takes of this node's calls to locked contracts.
    pub(crate) line_bytes_per_block: u64,
    /// The weight of the cancels in its outbox and its batches. A block may have a copy of some, so the pool lacks those.
    pub(crate) own_cancels: Units,
    /// The same in the other producers' batches.
    pub(crate) other_cancels: Units,
    /// Whether a node between this follower and the producers may soon have to drop a forwarded cancel.
    pub(crate) upstream_refuses_cancels: bool,
    /// Whether the pool of such a node is nearly full.
    pub(crate) is_upstream_full: bool,
    /// Whether it needs another node to get its transactions into a block, and reaches none.
    pub(crate) is_cut_off: bool,
}

impl Measures {
    /// This node's part of what the next blocks hold. A producer leaves room for the others' batches, and
    /// after a full block counts on as much of each as it got of that one. It is sure of an equal share.
    /// A follower takes it all, until it is told that its upstream is full.
    fn share_of_blocks(&self) -> u64 {
        let (all, LastBlock { is_full, taken }) = (POOL_BLOCKS * self.capacity.0, self.last_block);
        if !self.is_producer {
            return all;
        }
        let paced = if is_full { POOL_BLOCKS * taken.0 } else { all };
        paced.min(all.saturating_sub(self.others.0)).max(all / self.producers)
    }
}

/// How much the inbox may take of each class. It spends them as it admits.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Budgets {
    /// The most that the pool's ordinary transactions may weigh.
    pub(crate) ordinary_weight: Units,
    /// The same when a client sends one.
    pub(crate) clients_weight: Units,
    /// The most of that for one sender's uploads.
    pub(crate) uploads_weight: Units,
    /// What the links will soon have drained. A follower is not refused for these, but slowed.
    pub(crate) ordinary_bytes: usize,
    pub(crate) bulky_bytes: usize,
    /// What keepers can be found for in time.
    waiting_bytes: usize,
    /// What blocks will take in good time of this node's calls to locked contracts.
    pub(crate) line_bytes: u64,
    /// These four are as measured.
    pub(crate) own_cancels: Units,
    pub(crate) other_cancels: Units,
    pub(crate) upstream_refuses_cancels: bool,
    pub(crate) is_cut_off: bool,
}

impl Budgets {
    pub(crate) fn of(params: &Params, measures: Measures) -> Self {
        let Measures { ordinary, own_cancels, other_cancels, upstream_refuses_cancels, .. } =
            measures;
        let patience_ms = CONGESTED_SLOTS * params.block_time_ms.max(500);
        let is_congested = measures.is_producer && ordinary.waited_ms > patience_ms;
        let most = measures.share_of_blocks().min(measures.pool_bytes / BYTES_PER_UNIT as u64);
        let most = if is_congested { 0 } else { most };
        let sure = measures.capacity.0 / SURE_PARTS;
        Self {
            ordinary_weight: Units(most),
            clients_weight: Units(if measures.is_upstream_full { most.min(sure) } else { most }),
            uploads_weight: Units(
                (params.ordinary_units.0 / UPLOAD_PARTS[0])
                    .min(measures.capacity.0 / UPLOAD_PARTS[1]),
            ),
            ordinary_bytes: ordinary.room_bytes(ORDINARY_QUEUE_MS),
            bulky_bytes: measures.bulky.room_bytes(BULKY_QUEUE_MS),
            waiting_bytes: measures.keepers_bytes,
            line_bytes: blocks_in(params, LINE_MS, 4) * measures.line_bytes_per_block,
            own_cancels,
            other_cancels,
            upstream_refuses_cancels,
            is_cut_off: measures.is_cut_off,
        }
    }

    /// What clients may still send of a class that the links bound.
    pub(crate) fn bytes_for(&mut self, class: Class) -> Option<&mut usize> {
        match class {
            Class::Ordinary => Some(&mut self.ordinary_bytes),
            Class::Bulky => Some(&mut self.bulky_bytes),
            Class::Waiting => Some(&mut self.waiting_bytes),
            Class::Reserved | Class::Cancels | Class::Urgent => None,
        }
    }
}

//! How many pages a block's new computations may freeze.
//!
//! A first run can write to every page of its memory, and pays nothing for their hashing. So a block
//! gives no more places once they have frozen [`MOST_IN_A_BLOCK`].
//!
//! With large memory they also share the block's pages with the steps, and borrow what those do not
//! leave. The loan is enough to fill every place once, and the pages that later blocks leave unused repay
//! it. So a crowd starts quickly, but nobody can keep the disks that busy.
//!
//! The loan is sized for memory. So the rest of their frozen states gets no more than a block's own pages.

use crate::Result;
use crate::runtime::execution::FrozenPages;
use crate::world::World;

/// 64 MiB, or 32 pages for each of 500 computations that start together.
const MOST_IN_A_BLOCK: u64 = 16_384;

#[derive(Clone)]
pub(crate) struct Freezing {
    /// What is left of [`MOST_IN_A_BLOCK`].
    left: u64,
    /// The block's own pages that are still unused.
    unused: u64,
    /// What is left for the parts of frozen states that are not memory.
    left_for_the_rest: u64,
    borrowed: u64,
    most_borrowed: u64,
}

impl Freezing {
    pub(crate) fn new(world: &World) -> Result<Self> {
        let (params, left) = (&world.charter.params, MOST_IN_A_BLOCK);
        let Some(large) = &world.rulebook.large_memory else {
            return Ok(Self {
                left,
                unused: left,
                left_for_the_rest: left,
                borrowed: 0,
                most_borrowed: 0,
            });
        };
        let pages_of_a_call = params.max_memory_bytes / marrowgate_vm::PAGE_BYTES as u64;
        Ok(Self {
            left,
            unused: large.block_pages(params),
            left_for_the_rest: large.block_pages(params),
            borrowed: world.facts.debts()?.pages,
            most_borrowed: params.max_live * pages_of_a_call,
        })
    }

    /// Steps leave a few pages in any case, so that two full computations or many small ones can start.
    pub(crate) fn count_step(&mut self, pages: FrozenPages) {
        const KEPT_FOR_STARTS: u64 = 768;
        self.unused = self.unused.saturating_sub(pages.all()).max(self.unused.min(KEPT_FOR_STARTS));
    }

    /// Counts a new computation's pages, and says whether another may start.
    pub(crate) fn count_start(&mut self, pages: FrozenPages) -> bool {
        self.left_for_the_rest = self.left_for_the_rest.saturating_sub(pages.rest);
        let (pages, own) = (pages.all(), self.unused.min(pages.all()));
        self.left = self.left.saturating_sub(pages);
        self.unused -= own;
        self.borrowed = self.most_borrowed.min(self.borrowed + pages - own);
        self.left > 0
            && self.left_for_the_rest > 0
            && (self.unused > 0 || self.borrowed < self.most_borrowed)
    }

    /// What is still borrowed if the block ends now.
    pub(crate) fn debt(&self) -> u64 {
        self.borrowed.saturating_sub(self.unused)
    }
}

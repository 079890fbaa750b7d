//! The summaries of consecutive blocks, in a list that is cheap to copy.
//!
//! Every snapshot takes a copy, and without finality the list grows by one summary a block. So
//! copies share pages, and changing one copies at most a page.

use std::collections::VecDeque;
use std::sync::Arc;

use marrowgate_api::BlockSummary;
use marrowgate_types::Height;

const PAGE_BLOCKS: usize = 256;

/// No page is empty, and only the last may be less than full.
#[derive(Clone, Default)]
pub(super) struct Recent(VecDeque<Arc<Vec<BlockSummary>>>);

impl Recent {
    pub(super) fn get(&self, height: Height) -> Option<BlockSummary> {
        let offset = usize::try_from(height.0.checked_sub(self.0.front()?[0].height.0)?).ok()?;
        self.0.get(offset / PAGE_BLOCKS)?.get(offset % PAGE_BLOCKS).copied()
    }

    pub(super) fn last(&self) -> Option<&BlockSummary> {
        self.0.back()?.last()
    }

    pub(super) fn push(&mut self, block: BlockSummary) {
        match self.0.back_mut().filter(|page| page.len() < PAGE_BLOCKS) {
            Some(page) => Arc::make_mut(page).push(block),
            None => self.0.push_back(Arc::new(vec![block])),
        }
        if let Some(page) = self.0.back_mut().filter(|page| page.len() == PAGE_BLOCKS) {
            Arc::make_mut(page).shrink_to_fit();
        }
    }

    pub(super) fn pop(&mut self) {
        if let Some(page) = self.0.back_mut() {
            Arc::make_mut(page).pop();
        }
        self.0.pop_back_if(|page| page.is_empty());
    }

    /// Forgets the pages that lie wholly below `height`.
    pub(super) fn forget_below(&mut self, height: Height) {
        while self.0.pop_front_if(|page| page[page.len() - 1].height < height).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{BlockHash, Hash, Timestamp};

    use super::*;

    fn block(height: u64, fork: u64) -> BlockSummary {
        let (height, time) = (Height(height), Timestamp(fork));
        BlockSummary { height, hash: BlockHash::ZERO, state_root: Hash::ZERO, time }
    }

    #[test]
    fn a_copy_keeps_its_blocks_through_a_fork_and_shares_the_rest() {
        let mut recent = Recent::default();
        (7..5_000).for_each(|height| recent.push(block(height, 0)));
        let copy = recent.clone();
        (4_400..5_000).for_each(|_| recent.pop());
        (4_400..4_700).for_each(|height| recent.push(block(height, 1)));
        recent.forget_below(Height(1_000));

        for height in 0..5_100 {
            let before = (7..5_000).contains(&height).then(|| block(height, 0));
            assert_eq!(copy.get(Height(height)), before);
            let after = (775..4_700).contains(&height).then(|| block(height, height / 4_400));
            assert_eq!(recent.get(Height(height)), after);
        }
        assert_eq!(recent.last(), Some(&block(4_699, 1)));
        let own_pages = recent.0.iter().filter(|page| Arc::strong_count(page) == 1);
        assert_eq!(own_pages.count(), 2);
    }
}

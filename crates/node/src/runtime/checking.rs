//! The batches whose signatures are being checked, so that another copy waits for that check.
//!
//! A node whose checks are behind lacks a proposal's batches, and asks its peers for them. To check
//! each copy that comes would put it further behind.

use std::collections::BTreeSet;

use marrowgate_types::BatchHash;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Checking {
    batches: Mutex<BTreeSet<BatchHash>>,
    ended: Notify,
}

/// While it lives, no other message with one of its batches is checked.
pub(super) struct Turn<'a>(&'a Checking, Vec<BatchHash>);

impl Checking {
    /// Takes all of `batches` at once, so that no two messages wait for each other.
    pub(super) async fn turn(&self, batches: Vec<BatchHash>) -> Option<Turn<'_>> {
        while !batches.is_empty() {
            let ended = self.ended.notified();
            {
                let mut taken = self.batches.lock();
                if !batches.iter().any(|batch| taken.contains(batch)) {
                    taken.extend(&batches);
                    return Some(Turn(self, batches));
                }
            }
            ended.await;
        }
        None
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.batches.lock();
        self.1.iter().for_each(|batch| _ = taken.remove(batch));
        drop(taken);
        self.0.ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_copy_waits_for_the_first_and_for_no_other_batch() {
        let (checking, [a, b, c]) = (Checking::default(), [1, 2, 3].map(|it| BatchHash([it; 32])));
        let first = checking.turn(vec![a]).now_or_never().unwrap();
        let mut copy = Box::pin(checking.turn(vec![b, a]));
        assert!((&mut copy).now_or_never().is_none());
        assert!(checking.turn(vec![b, c]).now_or_never().is_some());
        drop(first);
        assert!(copy.now_or_never().is_some());
    }
}

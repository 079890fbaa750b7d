//! A bug that one request meets fails that request, and leaves the node running.
//!
//! A request changes nothing that the chain depends on: it only sends the replica messages. Tasks
//! that serve many requests are not covered, since the rest would wait for them for ever.

use std::panic::{AssertUnwindSafe, catch_unwind};

use futures_util::FutureExt;

tokio::task_local! {
    static CONTAINED: ();
}

/// Whether a panic on this thread would end only one request.
pub fn is_panic_contained() -> bool {
    CONTAINED.try_with(|()| ()).is_ok()
}

/// The result of `work`, unless it panics.
pub(super) fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(|| CONTAINED.sync_scope((), work))).ok()
}

/// The same for a future. Other tasks that run on its thread meanwhile are not covered.
pub(super) fn contain_async<F: Future>(work: F) -> impl Future<Output = Option<F::Output>> {
    AssertUnwindSafe(CONTAINED.scope((), work)).catch_unwind().map(Result::ok)
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_bug_is_contained_in_its_own_request_and_in_no_other_task() {
        let connection = contain_async(async {
            let request = contain_async(async {
                yield_now().await;
                panic!("a planted bug")
            });
            let failed: Option<()> = request.await;
            let elsewhere = tokio::spawn(async { is_panic_contained() }).await.unwrap();
            (failed, elsewhere, is_panic_contained())
        });
        assert_eq!(connection.await, Some((None, false, true)));
        assert!(!is_panic_contained());
    }
}

//! Sharing a large piece of work between two threads. No result depends on how they are scheduled.

use rayon::{ThreadPool, ThreadPoolBuilder};

/// The keys or chunks that make a piece of work large: a millisecond's worth, beside which waking
/// a thread costs little.
pub(crate) const LARGE: usize = 1024;

thread_local! {
    /// It lives as long as its caller, so the allocator can reuse what it frees, and it inherits
    /// the caller's priority and name.
    static SECOND: ThreadPool = {
        let name = std::thread::current().name().unwrap_or("state").to_owned();
        let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.clone());
        builder.build().expect("the system refused a thread")
    };
}

/// Whether this is the other thread of some work.
pub(crate) fn is_second() -> bool {
    rayon::current_thread_index().is_some()
}

/// Runs `here` on this thread and `there` on another.
pub fn both<A, B: Send>(here: impl FnOnce() -> A, there: impl FnOnce() -> B + Send) -> (A, B) {
    let mut theirs = None;
    let ours = SECOND.with(|second| {
        second.in_place_scope(|scope| {
            scope.spawn(|_| theirs = Some(there()));
            here()
        })
    });
    (ours, theirs.expect("a scope waits for its work"))
}

/// Starts `work` on a thread of its own, unless the system refuses one.
pub(crate) fn aside(name: &'static str, work: impl FnOnce() + Send + 'static) {
    let pool = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| name.into()).build();
    _ = pool.map(|pool| pool.spawn(work));
}

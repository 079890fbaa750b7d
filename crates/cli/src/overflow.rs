//! Refuses to work in a build whose arithmetic wraps around.
//!
//! An overflow that nobody foresaw must stop the program, and never become a result that other
//! builds do not share. Only the profile decides that, and stable Rust cannot ask it, so this tries.

use std::hint::black_box;
use std::panic;

#[cfg(not(panic = "unwind"))]
compile_error!("build with `panic = \"unwind\"`, which the test for overflow checks needs");
#[cfg(not(target_pointer_width = "64"))]
compile_error!("build for a 64-bit machine, so that sizes overflow alike on every node");

/// Call it before any other thread starts: it silences panics for a moment.
pub(crate) fn require_checks() -> Result<(), &'static str> {
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let sum = panic::catch_unwind(|| black_box(u8::MAX) + 1);
    panic::set_hook(hook);
    match sum {
        Err(_) => Ok(()),
        Ok(_) => {
            Err("this program was built without overflow checks, so its results could differ \
             from other nodes': build it with `overflow-checks = true`, as its own profile does")
        }
    }
}

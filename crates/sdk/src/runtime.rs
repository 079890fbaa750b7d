//! What a module needs beneath its own code: an allocator, and the end of a panic.

use talc::wasm::{WasmDynamicTalc, new_wasm_dynamic_allocator};

/// It reuses freed memory, so a loop can allocate in each of millions of turns.
#[global_allocator]
static ALLOCATOR: WasmDynamicTalc = new_wasm_dynamic_allocator();

/// `std` would print a panic's message to nowhere, and trap.
#[cfg(feature = "std")]
pub(crate) fn catch_panics() {
    std::panic::set_hook(Box::new(|panic| {
        let message = panic.payload_as_str().unwrap_or_default();
        match panic.location() {
            Some(at) => crate::fail!("panicked at {}:{}: {message}", at.file(), at.line()),
            None => crate::fail!("panicked: {message}"),
        }
    }));
}

#[cfg(not(feature = "std"))]
#[panic_handler]
fn fail_the_call(panic: &core::panic::PanicInfo<'_>) -> ! {
    match panic.location() {
        Some(at) => crate::fail!("panicked at {}:{}: {}", at.file(), at.line(), panic.message()),
        None => crate::fail!("panicked: {}", panic.message()),
    }
}

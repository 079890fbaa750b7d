//! What the benchmarks share.

use std::convert::Infallible;

use marrowgate_types::Fuel;
use marrowgate_vm::{Guest, Host, Interrupt};

/// The node's allocator. glibc's gives pages back to the kernel after every call.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub(crate) const LEAST_STEP: Fuel = Fuel(100_000);

/// Does nothing and charges nothing, so that only the way to the host is timed.
pub(crate) struct IdleHost;

impl Host for IdleHost {
    type Stop = Infallible;

    fn call(
        &mut self,
        _: usize,
        _: &[u32],
        _: &mut Guest<'_>,
    ) -> Result<u32, Interrupt<Infallible>> {
        Ok(0)
    }
}

pub(crate) fn median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

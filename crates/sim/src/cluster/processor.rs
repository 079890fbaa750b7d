//! Processor time: how long a machine takes over signatures and blocks.
//!
//! Signature checks wait in one queue, which all the cores serve. A job takes one core from them for as
//! long as it runs, as a node's priorities see to. The lane of votes has a thread of its own.

use marrowgate_types::Units;

/// A machine's cores. By default all work is free.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Processor {
    /// How many there are.
    pub cores: u64,
    /// What one takes over a signature.
    pub signature_ns: u64,
    /// What one takes over a unit of a block's transactions. A transfer has 43.
    pub unit_ns: u64,
    /// What the thread for votes takes over a message.
    pub message_ns: u64,
    /// What it takes over each signature in it that it has not checked before. If this is set, it is the
    /// price of a certificate's signatures too.
    pub vote_ns: u64,
}

impl Processor {
    /// Two cores that take 12 µs over a signature, as without AVX-512, and 4 µs to execute a transfer.
    pub const SMALL: Self =
        Self { cores: 2, signature_ns: 12_000, unit_ns: 93, message_ns: 0, vote_ns: 0 };
}

/// When the queue of checks will be empty, in nanoseconds.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Checks(u64);

const NS_PER_MS: u64 = 1_000_000;

impl Checks {
    /// Queues so many signatures, and gives the time at which they and all before are checked.
    pub(super) fn queue(&mut self, processor: Processor, signatures: usize, now_ms: u64) -> u64 {
        self.add(signatures as u64 * processor.signature_ns / processor.cores.max(1), now_ms)
    }

    /// Queues work that takes so long, and gives the time at which it is done.
    pub(super) fn add(&mut self, takes_ns: u64, now_ms: u64) -> u64 {
        self.0 = self.0.max(now_ms * NS_PER_MS) + takes_ns;
        self.0 / NS_PER_MS
    }

    /// How many signatures' worth of work waits.
    pub(super) fn backlog(self, processor: Processor, now_ms: u64) -> usize {
        let work_ns = self.0.saturating_sub(now_ms * NS_PER_MS) * processor.cores;
        work_ns.checked_div(processor.signature_ns).unwrap_or(0) as usize
    }

    /// Gives a core to a job of `weight`, and says for how many milliseconds.
    pub(super) fn yield_to(&mut self, processor: Processor, weight: Units, now_ms: u64) -> u64 {
        let takes_ns = weight.0 * processor.unit_ns;
        let backlog_ns = self.0.saturating_sub(now_ms * NS_PER_MS);
        self.0 += backlog_ns.min(takes_ns / processor.cores.max(1));
        takes_ns / NS_PER_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_share_the_cores_and_lose_one_to_a_job() {
        let (mut checks, small) = (Checks::default(), Processor::SMALL);
        assert_eq!(checks.queue(small, 100_000, 0), 600);
        assert_eq!(checks.yield_to(small, Units(4_300_000), 0), 399);
        assert_eq!(checks.queue(small, 0, 0), 799);
        assert_eq!(checks.queue(Processor::default(), 100_000, 900), 900);
    }
}

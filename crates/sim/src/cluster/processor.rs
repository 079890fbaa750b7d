//! Processor time: how long a machine takes over signatures and blocks.
//!
//! Signature checks wait in one queue, which all the cores serve. A job takes one core from them for as
//! long as it runs, as a node's priorities see to. The lane of votes has a thread of its own.

use std::collections::BTreeSet;

use marrowgate_replica::{Message, Response};
use marrowgate_types::{BatchHash, Units};

/// A machine's cores. By default all work is free.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Processor {
    /// How many there are.
    pub cores: u64,
    /// What one takes over a signature.
    pub signature_ns: u64,
    /// What one takes over a unit of a block's transactions. A transfer has 43.
    pub unit_ns: u64,
    /// How long work on a block waits for a core, in percent of the time that it has one.
    pub starved_percent: u64,
    /// What the thread for votes takes over a message.
    pub message_ns: u64,
    /// What it takes over each signature in it that it has not checked before. If this is set, it is the
    /// price of a certificate's signatures too.
    pub vote_ns: u64,
}

impl Processor {
    /// Two cores that take 12 µs over a signature, as without AVX-512, and 4 µs to execute a transfer.
    pub const SMALL: Self = Self {
        cores: 2,
        signature_ns: 12_000,
        unit_ns: 93,
        starved_percent: 0,
        message_ns: 0,
        vote_ns: 0,
    };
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

/// The batches that were sent before a run's closing overload. That slows a check about ten thousand
/// times, so one that was sealed for sound processors could take longer than the whole recovery may.
/// These keep their old price. Any other copy of their transactions has the new one.
#[derive(Default)]
pub(crate) struct EarlierBatches {
    hashes: BTreeSet<BatchHash>,
    is_closed: bool,
}

impl EarlierBatches {
    pub(super) fn note(&mut self, sent: &Message) {
        if let Message::Batches(batches)
        | Message::Reply { response: Response::Batches { batches, .. }, .. } = sent
            && !self.is_closed
        {
            self.hashes.extend(batches.iter().map(|it| it.hash()));
        }
    }

    /// Notes that the overload begins.
    pub(crate) fn close(&mut self) {
        self.is_closed = true;
    }

    /// The message without them, if the overload has begun and it is one that carries batches.
    pub(super) fn strip(&self, message: &Message) -> Option<Message> {
        let may_have = matches!(message, Message::Batches(_) | Message::Reply { .. });
        let mut message = (self.is_closed && may_have).then(|| message.clone())?;
        if let Message::Batches(batches)
        | Message::Reply { response: Response::Batches { batches, .. }, .. } = &mut message
        {
            batches.retain(|it| !self.hashes.contains(&it.hash()));
        }
        Some(message)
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

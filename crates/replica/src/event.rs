//! What goes into a replica, and what comes out.

use marrowgate_types::{Peer, TimelineTag, Transaction};

use crate::{Done, Endpoint, Halt, HeldBatch, Job, Message, Pace, Packet, Refusal, Update};

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// Time has passed.
    Tick,
    /// A link is up. The driver keeps at most one link to a peer, so this may replace another.
    Connected {
        /// Who is at the other end. A dial may also reach this node itself.
        peer: Peer,
        /// What the two have agreed to speak.
        version: crate::Version,
        /// The endpoint of the [`Action::Dial`] that this answers.
        dialled: Option<Endpoint>,
    },
    /// An [`Action::Dial`] reached nobody.
    DialFailed {
        /// The endpoint that was dialled.
        endpoint: Endpoint,
    },
    /// The driver has learnt that the other producers listen here.
    Addresses(Vec<Endpoint>),
    /// A node that says it is on another timeline was refused a link.
    OtherTimeline(TimelineTag),
    /// A link is down.
    Disconnected {
        /// Who was at the other end.
        peer: Peer,
    },
    /// A message that has passed the [`Verifier`](crate::Verifier). Each lane keeps its order.
    Received {
        /// The sender.
        from: Peer,
        /// What it sent.
        message: Message,
    },
    /// Batches that the [`Verifier`](crate::Verifier) has let pass without their signatures.
    Unchecked {
        /// Their author, who has sent them.
        from: Peer,
        /// What it sent.
        batches: Vec<HeldBatch>,
    },
    /// A client's transactions, which have passed the [`Verifier`](crate::Verifier).
    Submit {
        /// Returns in the [`Action::Answer`].
        ticket: u64,
        /// The transactions.
        transactions: Vec<Transaction>,
    },
    /// The node is about to stop. It takes no more transactions, and hands those that it holds to
    /// other nodes.
    HandOver {
        /// Returns in an [`Action::Answer`], whose one verdict is `Ok` if others now keep them all.
        ticket: u64,
    },
    /// A client waits for an old block, as a [`Lookup`](crate::Lookup) describes.
    Recall(Vec<crate::Need>),
    /// The driver has measured this node's machine. The replica adds the link's delay.
    Measured(crate::Vitals),
    /// The driver has timed a part of a wait.
    Timed(crate::Lap),
    /// A job has run.
    Done(Done),
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// Sends a message without waiting. A link that cannot keep up is to be dropped.
    Send {
        /// The recipients.
        to: Vec<Peer>,
        /// The message, encoded once for all of them.
        packet: Packet,
    },
    /// Makes one attempt at a link, which ends in [`Event::Connected`] or [`Event::DialFailed`].
    Dial(Endpoint),
    /// Closes a link.
    Disconnect {
        /// Who is at the other end.
        peer: Peer,
        /// For the log.
        reason: &'static str,
    },
    /// Sets how fast a follower's link is read. A new one starts at [`Pace::STRANGER`].
    Pace {
        /// Who is at the other end.
        peer: Peer,
        /// `None` for no limit.
        pace: Option<Pace>,
    },
    /// Runs a job on its queue, and returns the result as [`Event::Done`].
    Run(Job),
    /// Answers an [`Event::Submit`].
    Answer {
        /// As submitted.
        ticket: u64,
        /// One for each transaction. `Ok` means that it is on this node's disk, and for a call to a
        /// locked contract on a second node's too.
        verdicts: Vec<Result<(), Refusal>>,
        /// The positions of those that a second node has on disk, if their verdict is `Ok`.
        kept: Vec<usize>,
    },
    /// The view has changed.
    Publish(Update),
    /// Stops the node. The replica does nothing more.
    Halt(Halt),
}

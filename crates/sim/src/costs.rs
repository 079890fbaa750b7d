//! What each kind of message costs in packets and bytes, without TCP's own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use marrowgate_consensus as consensus;
use marrowgate_replica::Message;

use crate::Cluster;

const PACKET_BYTES: usize = 1_400;

/// The packets and bytes of the messages that have been delivered, by kind, as if none shared a packet.
#[derive(Debug, Clone, Default)]
pub struct Costs(Rc<RefCell<BTreeMap<&'static str, (usize, usize)>>>);

impl Costs {
    /// Counts from now on, in place of any tampering.
    pub fn count(cluster: &mut Cluster) -> Self {
        let costs = Self::default();
        let counted = costs.0.clone();
        cluster.tamper = Some(Box::new(move |_, _, message| {
            let name = match &message {
                Message::Consensus(consensus::Message::Proposal(_)) => "proposal",
                other => other.name(),
            };
            let (bytes, mut counted) = (message.packet().bytes.len(), counted.borrow_mut());
            let cost = counted.entry(name).or_default();
            *cost = (cost.0 + bytes.div_ceil(PACKET_BYTES), cost.1 + bytes);
            Some(message)
        }));
        costs
    }

    /// Each kind's cost, divided into so many `parts`, as one line.
    pub fn each(&self, parts: usize) -> String {
        let each = |(name, (packets, bytes)): (_, &(usize, usize))| {
            format!("{name} {} ({} kB)", packets / parts, bytes / parts / 1_000)
        };
        Vec::from_iter(self.0.borrow().iter().map(each)).join(", ")
    }
}

//! Having the pool kept by a node that has no place for this follower, and lets it visit.

use crate::pool::{Around, Mempool};
use crate::{JobKind, Peer, Place};

#[derive(Default)]
pub(super) struct Visit {
    /// Counts the submissions that have been admitted.
    arrivals: u64,
    /// That count when the hand-over that is under way began, and when the last that succeeded did.
    under_way: Option<u64>,
    kept: Option<u64>,
    /// The link on which the last one failed.
    failed: Option<(Peer, u64)>,
}

impl Visit {
    pub(super) fn note_arrival(&mut self) {
        self.arrivals += 1;
    }
}

impl Mempool {
    /// Whether it answers for transactions that no visit has left with another node.
    pub(crate) fn has_unkept(&self) -> bool {
        self.oldest().is_some() && self.intake.visit.kept != Some(self.intake.visit.arrivals)
    }

    pub(crate) fn use_visit(&mut self, around: &mut Around<'_>) {
        let host = around.peers.links.iter().find(|(_, link)| link.gets == Place::Visit);
        let host = host.map(|(&peer, link)| (peer, link.since_ms));
        match self.custody.visit_ended.take() {
            Some(true) => self.intake.visit.kept = self.intake.visit.under_way.take(),
            Some(false) => (self.intake.visit.under_way, self.intake.visit.failed) = (None, host),
            None => {}
        }
        let is_due = host.is_some() && host != self.intake.visit.failed && self.has_unkept();
        if is_due && self.intake.visit.under_way.is_none() {
            self.intake.visit.under_way = Some(self.intake.visit.arrivals);
            let pool = self.pool();
            let list = move || Ok(pool.all());
            around
                .run(JobKind::Settle, list, |mempool, _, all| mempool.custody.hand_over(None, all));
        }
    }
}

//! The time that decides slots and expiry, on a producer and on a follower.
//!
//! A producer keeps [the time of a majority](super::clocks). A follower keeps its own, but no later than
//! its upstream's can be, so that a fast clock does no harm.

use marrowgate_types::{BlockRef, Committee, Height, ProducerId, Timestamp};

use super::clocks::{AGREEMENT_MS, Clocks};
use crate::chain::Chain;
use crate::io::Io;
use crate::peers::Peers;
use crate::{Now, Peer, Place, Pulse};

pub(crate) struct Timekeeper {
    /// A producer's measurements of the others' clocks.
    clocks: Option<Clocks>,
    /// On a follower, the latest that the producers' time was at some moment.
    upstream_time: Option<Now>,
    upstream_doubts_time: bool,
}

impl Timekeeper {
    pub(crate) fn new(committee: &Committee, me: Peer) -> Self {
        let clocks = me.producer().map(|id| Clocks::new(committee, id));
        Self { clocks, upstream_time: None, upstream_doubts_time: false }
    }

    /// Takes the seats as they are now.
    pub(crate) fn seat(&mut self, committee: &Committee, me: Peer) {
        match (&mut self.clocks, me.producer()) {
            (Some(clocks), Some(_)) => clocks.seat(committee),
            _ => self.clocks = Self::new(committee, me).clocks,
        }
    }

    /// The time that is kept when this node's own clocks show `now`.
    pub(crate) fn time(&mut self, now: Now, uptime_ms: u64) -> Timestamp {
        let Now { wall, steady } = now;
        match (&mut self.clocks, self.upstream_time) {
            (Some(clocks), _) => clocks.time(now, uptime_ms),
            (None, Some(told)) => wall.min(told.wall.after_ms(steady.ms_since(told.steady))),
            (None, None) => wall,
        }
    }

    /// Whether blocks may be dated wrongly. A follower has its upstream's word for that.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.clocks.as_ref().map_or(self.upstream_doubts_time, |clocks| clocks.is_in_doubt)
    }

    /// How far a producer's clock is ahead of the one that is followed, if that is known.
    pub(crate) fn error_ms(&self, producer: ProducerId) -> Option<i64> {
        self.clocks.as_ref()?.error_ms(producer)
    }

    /// Chooses a producer's time afresh, by the latest measurements and the `parent` of the next block.
    pub(crate) fn review(&mut self, io: &Io<'_>, now: Now, chain: &Chain, parent: BlockRef) {
        let Some(clocks) = &mut self.clocks else { return };
        let (prepared, confirmed) =
            (chain.tree.get(parent.hash).map(|it| it.block.time), chain.confirmed());
        let confirmed = (confirmed.block.height > Height::ZERO).then(|| confirmed.state.time());
        prepared.max(confirmed).into_iter().for_each(|it| clocks.see_block(it, io.uptime_ms));
        clocks.agree(now.wall, io.params.block_time_ms, io.uptime_ms);
        clocks.remind_if_behind(io.uptime_ms);
    }

    /// Measures a peer's clock by its pulse, and names whichever clock is wrong. If that gives a round
    /// trip between producers, it returns the other and the milliseconds.
    pub(crate) fn measure(
        &mut self,
        io: &Io<'_>,
        now: Now,
        peers: &Peers,
        from: Peer,
        pulse: &Pulse,
    ) -> Option<(ProducerId, u64)> {
        let reading = pulse.clock(now.steady)?;
        if peers.links.get(&from).is_some_and(|link| link.gets == Place::Fed) {
            let wall = reading.0.after_ms(reading.1).after_ms(AGREEMENT_MS);
            self.upstream_time = Some(Now { wall, ..now });
            self.upstream_doubts_time = pulse.doubts_time;
        }
        let (clocks, me, peer) = (self.clocks.as_mut()?, io.me.producer()?, from.producer()?);
        let name = io.committee.name(peer)?;
        clocks.measure(peer, reading, now.wall, io.uptime_ms);
        let describe = |error_ms: i64| {
            let way = if error_ms > 0 { "fast" } else { "slow" };
            format!("{} ms {way}", error_ms.unsigned_abs())
        };
        if let Some(error) = clocks.report(me, io.uptime_ms).map(describe) {
            tracing::warn!(
                "this node's clock is {error}. It keeps the other producers' time meanwhile: check \
                 that NTP is running"
            );
        }
        if let Some(error) = clocks.report(peer, io.uptime_ms).map(describe) {
            tracing::warn!("the clock of producer {name:?} is {error}: tell its operator");
        }
        Some((peer, reading.1))
    }
}

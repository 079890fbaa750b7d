//! Paying clients who try to starve the others, and what the others may do about it.

use marrowgate_types::{Action, Address, Amount, Call, Transaction, Units};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::clients::has_key;
use crate::setup::{address, pick};
use crate::{Run, Seen, Setup, Work};

/// One salvo of transactions. Each comes to an end by itself, so that a run can heal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stranger {
    /// Takes every place that it can, with a high tip.
    HoldsPlaces,
    /// Sends more slow calls than a block has effort for.
    Floods,
    /// Puts calls that are bound to fail in the treasury's line.
    SendsJunk,
    /// Tops up a live computation until it leads.
    Outbids,
    /// The deployer stops a live computation.
    IsStopped,
    /// The steward reserves the treasury, or a worker if there is none.
    IsReservedAgainst,
}

impl Stranger {
    /// Every kind.
    pub const ALL: [Self; 6] = [
        Self::HoldsPlaces,
        Self::Floods,
        Self::SendsJunk,
        Self::Outbids,
        Self::IsStopped,
        Self::IsReservedAgainst,
    ];

    fn seen(self) -> Seen {
        match self {
            Self::HoldsPlaces => Seen::HeldPlaces,
            Self::Floods => Seen::Flood,
            Self::SendsJunk => Seen::Junk,
            Self::Outbids => Seen::Outbid,
            Self::IsStopped => Seen::Stop,
            Self::IsReservedAgainst => Seen::Reservation,
        }
    }
}

impl Run {
    /// Sends a salvo to some node, whatever state it is in.
    pub fn meet(&mut self, stranger: Stranger) {
        let salvo = self.salvo(stranger);
        let salvo: Vec<Transaction> = salvo
            .into_iter()
            .map(|(sender, action)| self.clients.next_of(&self.cluster, sender, action))
            .collect();
        self.cluster.audit.counts[stranger.seen()] += u64::from(!salvo.is_empty());
        let size = self.size();
        let at = self.cluster.random.random_range(0..size);
        self.cluster.submit(at, salvo);
    }

    fn salvo(&mut self, stranger: Stranger) -> Vec<(Address, Action)> {
        // Reading a state that a fault has damaged is its node's business.
        let nodes = self.cluster.nodes.iter().enumerate();
        let sound = nodes.filter(|&(at, _)| !self.cluster.audit.is_damaged(at));
        let states = sound.filter_map(|(_, it)| Some(it.replica.as_ref()?.view().confirmed.state));
        let newest = states.max_by_key(|it| it.height());
        let live = newest.map(|state| state.computations().expect("memory does not fail"));
        let (random, setup) = (&mut self.cluster.random, &self.cluster.setup);
        let (workers, treasury) = ((0..setup.workers).map(Setup::worker), Setup::treasury());
        let (live, tip) = (live.unwrap_or_default(), Amount(pick(random, &[0, 1, 50])));
        let by_stranger = |call| (address("user", 2), Action::Call(Call { tip, ..call }));
        let chosen = live.choose(random);
        match stranger {
            Stranger::HoldsPlaces => {
                workers.map(|it| by_stranger(Work::of(900).call(it))).collect()
            }
            Stranger::Floods => {
                let count = setup.params.block_time_ms.min(400) as usize;
                workers.cycle().take(count).map(|it| by_stranger(Work::of(80).call(it))).collect()
            }
            Stranger::SendsJunk => {
                let junk = Call { method: "propose".into(), ..Work::of(1).call(treasury.fund) };
                vec![by_stranger(junk); if setup.members > 0 { 40 } else { 1 }]
            }
            Stranger::Outbids => Vec::from_iter(chosen.filter(|it| has_key(it.sender)).map(|it| {
                let max_units = Units(it.max_units.0 + random.random_range(0..200));
                (it.sender, Action::TopUp { nonce: it.nonce, max_units, tip: it.tip + Amount(60) })
            })),
            Stranger::IsStopped => Vec::from_iter(chosen.map(|it| {
                (Setup::deployer(), Action::Stop { contract: it.contract, computation: it.id })
            })),
            Stranger::IsReservedAgainst => {
                let contracts = match setup.members {
                    0 => vec![Setup::worker(0)],
                    _ => vec![treasury.fund, treasury.register],
                };
                vec![(address("fees", 0), Action::Reserve { contracts })]
            }
        }
    }
}

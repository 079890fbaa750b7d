//! The producers of one epoch, and how many of them make each quorum.
//!
//! A producer's id is its own for good. The founders have their positions in the genesis, each
//! newcomer gets the next number, and neither an id nor a key is ever given a second seat. So the ids
//! of a committee may have gaps.

use crate::hash::digest;
use crate::{Address, BadWarrant, ChainId, Change, Genesis, Hash, Phase, ProducerId, Timeline};

/// Everything needed to check a vote or a certificate.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Committee {
    chain: ChainId,
    timeline: Timeline,
    epoch: u64,
    /// The key of everyone who has ever had a seat, by id.
    roster: Vec<Address>,
    /// Those who have one now, in ascending order, and their names.
    ids: Vec<ProducerId>,
    names: Vec<String>,
    /// The parameter `final_quorum`.
    chosen_quorum: Option<u16>,
    is_restart: bool,
}

/// Why a light client does not believe a chain's committees, though every signature may hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Untrusted {
    #[error(
        "the chain had an emergency restart in epoch {0}, which nobody follows unasked. Get the \
         committee's hash from operators whom you trust, and give it as the committee to start from (--committee HASH)"
    )]
    Restart(u64),
    #[error(
        "the node's chain has never had the committee that you trust. Check that hash. If it is \
         right, the node is behind or shows a false chain"
    )]
    Missed,
    #[error(
        "the chain's producers have changed, so retired keys could show a false chain. Ask an operator \
         whom you trust for the `committee` that `marrowgate status` prints, and give it as the committee to \
         start from (--committee HASH)"
    )]
    Unpinned,
}

/// Checks that a chain which has had `all` these committees has had the `trusted` one, and no restart
/// since. If none is given, its founders must still be its producers.
pub fn check_trust<'a>(
    all: impl DoubleEndedIterator<Item = &'a Committee>,
    trusted: Option<Hash>,
) -> Result<(), Untrusted> {
    let since: Vec<_> = all.rev().take_while(|it| Some(it.hash()) != trusted).collect();
    if trusted.is_some() && since.last().is_some_and(|it| it.epoch == 0) {
        return Err(Untrusted::Missed);
    }
    if let Some(restart) = since.iter().find(|it| it.is_restart) {
        return Err(Untrusted::Restart(restart.epoch));
    }
    match (trusted, &since[..]) {
        (None, [latest, .., first]) if latest.has_other_seats_than(first) => {
            Err(Untrusted::Unpinned)
        }
        _ => Ok(()),
    }
}

pub(crate) fn majority(producers: usize) -> usize {
    producers / 2 + 1
}

pub(crate) fn two_thirds(producers: usize) -> usize {
    2 * producers / 3 + 1
}

/// Below four producers, two thirds would mean all of them, so the default is a majority.
pub(crate) fn final_quorum(producers: usize, chosen: Option<u16>) -> usize {
    let default = if producers < 4 { majority(producers) } else { two_thirds(producers) };
    chosen.map_or(default, usize::from)
}

impl Committee {
    /// The producers that `genesis` names. Everyone else asks an [`Epoch`](crate::Epoch).
    #[allow(clippy::disallowed_fields, reason = "this is the first epoch")]
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let producers = genesis.producers.iter();
        let (roster, names): (Vec<_>, _) = producers.map(|it| (it.key, it.name.clone())).unzip();
        let ids = (0..).map(ProducerId).take(roster.len()).collect();
        let chosen_quorum = genesis.params.final_quorum;
        Self {
            chain: genesis.chain(),
            timeline: Timeline::FIRST,
            epoch: 0,
            roster,
            ids,
            names,
            chosen_quorum,
            is_restart: false,
        }
    }

    /// The committee of the next epoch. It differs by one seat at most, so every quorum of the one
    /// has a member in common with every quorum of the other. All safety across a change rests on that.
    /// Only a restart takes more seats, and it has rules of its own.
    #[must_use]
    pub fn after(&self, change: &Change) -> Self {
        let is_restart = matches!(change, Change::Restart(_));
        let mut next = Self { epoch: self.epoch + 1, is_restart, ..self.clone() };
        match change {
            Change::AddProducer(producer) => {
                next.ids.push(ProducerId(self.roster.len() as u16));
                next.roster.push(producer.key);
                next.names.push(producer.name.clone());
            }
            Change::RemoveProducer(key) => {
                if let Some(position) = self.id_of(*key).and_then(|id| self.position(id)) {
                    next.ids.remove(position);
                    next.names.remove(position);
                }
            }
            Change::Params(params) => next.chosen_quorum = params.final_quorum,
            Change::Steward(_) | Change::Rules { .. } => {}
            Change::Restart(leavers) => {
                let seats = self.ids().zip(self.names.iter().cloned());
                (next.ids, next.names) = seats.filter(|(id, _)| !leavers.contains(id)).unzip();
                next.chosen_quorum = self.chosen_quorum.filter(|_| leavers.is_empty());
            }
        }
        next
    }

    /// The same producers on another `timeline`.
    #[must_use]
    pub fn on(self, timeline: Timeline) -> Self {
        Self { timeline, ..self }
    }

    /// The committee after a restart, if the `leavers` are some of this one, in order.
    pub fn without(&self, leavers: &[ProducerId]) -> Result<Self, BadWarrant> {
        let are_some = leavers.len() < self.size()
            && leavers.is_sorted_by(|left, right| left < right)
            && leavers.iter().all(|&id| self.has(id));
        are_some.then(|| self.after(&Change::Restart(leavers.into()))).ok_or(BadWarrant::BadLeavers)
    }

    /// Whether any seat has been given or taken since the `earlier` committee of its chain.
    pub fn has_other_seats_than(&self, earlier: &Self) -> bool {
        (self.roster.len(), self.size()) != (earlier.roster.len(), earlier.size())
    }

    /// Whether its epoch began with a restart.
    pub fn is_restart(&self) -> bool {
        self.is_restart
    }

    /// Names all that a certificate is checked against. People compare it to give a light client a
    /// recent starting point.
    pub fn hash(&self) -> Hash {
        let seats: Vec<_> = self.ids().zip(self.keys()).collect();
        let ever = self.roster.len() as u16;
        let terms = (self.chain, self.epoch, seats, ever, self.chosen_quorum);
        Hash(match self.timeline {
            Timeline::FIRST => digest(b"cmte", &terms),
            later => digest(b"cmte", &(terms, later)),
        })
    }

    /// The timeline on which they vote.
    pub fn timeline(&self) -> Timeline {
        self.timeline
    }

    /// What their votes name, so that those count on no other chain or timeline.
    pub fn signs_as(&self) -> ChainId {
        self.timeline.signed_as(self.chain)
    }

    /// The chain that they produce.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// The number of their epoch.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// How many producers there are.
    pub fn size(&self) -> usize {
        self.ids.len()
    }

    /// Every producer, in order.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = ProducerId> + Clone + use<> {
        self.ids.clone().into_iter()
    }

    /// The same, borrowed.
    pub fn seats(&self) -> &[ProducerId] {
        &self.ids
    }

    /// Every producer's key, in the order of their ids.
    pub fn keys(&self) -> impl Iterator<Item = Address> {
        self.ids.iter().map(|id| self.roster[id.index()])
    }

    /// Where the producer stands among [`Self::ids`], if it has a seat.
    pub fn position(&self, id: ProducerId) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    /// The producer at that position.
    pub fn at(&self, position: usize) -> Option<ProducerId> {
        self.ids.get(position).copied()
    }

    /// Whether the producer has a seat.
    pub fn has(&self, id: ProducerId) -> bool {
        self.position(id).is_some()
    }

    /// Whether the producer had a seat in an earlier epoch, and has none now.
    pub fn has_retired(&self, id: ProducerId) -> bool {
        id.index() < self.roster.len() && !self.has(id)
    }

    /// The producer's public key, if it has a seat.
    pub fn key(&self, id: ProducerId) -> Option<Address> {
        self.has(id).then(|| self.roster[id.index()])
    }

    /// What people call the producers, in the order of their ids.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// What people call the producer, if it has a seat.
    pub fn name(&self, id: ProducerId) -> Option<&str> {
        Some(&self.names[self.position(id)?])
    }

    /// The producer that has this public key, if it has a seat.
    pub fn id_of(&self, key: Address) -> Option<ProducerId> {
        self.ids.iter().copied().find(|id| self.roster[id.index()] == key)
    }

    /// The keys of all who have had a seat up to this epoch, by id.
    pub fn roster(&self) -> &[Address] {
        &self.roster
    }

    /// The votes that prepare or confirm a block: 31 of 60.
    pub fn majority(&self) -> usize {
        majority(self.size())
    }

    /// The least votes in a certificate of `phase`.
    pub fn quorum(&self, phase: Phase) -> usize {
        match phase {
            Phase::Prepare | Phase::Confirm => self.majority(),
            Phase::Finalize => self.final_quorum(),
        }
    }

    /// The votes that make a block an anchor, or final: by default 41 of 60.
    pub fn final_quorum(&self) -> usize {
        final_quorum(self.size(), self.chosen_quorum)
    }

    /// Whether two final quorums of several producers may have just one in common, as with 2 of 3.
    pub fn is_thin(&self) -> bool {
        self.size() > 1 && 2 * self.final_quorum() == self.size() + 1
    }
}

//! The producers of one epoch, and how many of them make each quorum.

use crate::{Address, ChainId, Genesis, Params, Phase, Producer, ProducerId};

/// Everything needed to check a vote or a certificate.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Committee {
    chain: ChainId,
    keys: Vec<Address>,
    names: Vec<String>,
    final_quorum: usize,
}

pub(crate) fn majority(producers: usize) -> usize {
    producers / 2 + 1
}

pub(crate) fn two_thirds(producers: usize) -> usize {
    2 * producers / 3 + 1
}

impl Committee {
    /// The producers that `genesis` names. Everyone else asks an [`Epoch`](crate::Epoch).
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self::of(genesis.chain(), &genesis.producers, &genesis.params)
    }

    /// A later epoch's committee on the same chain, with the final quorum that `params` give it.
    pub fn succeeded_by(&self, producers: &[Producer], params: &Params) -> Self {
        Self::of(self.chain, producers, params)
    }

    fn of(chain: ChainId, producers: &[Producer], params: &Params) -> Self {
        let (keys, names) = producers.iter().map(|it| (it.key, it.name.clone())).unzip();
        Self { chain, keys, names, final_quorum: params.final_quorum_of(producers.len()) }
    }

    /// The chain that they produce.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// How many producers there are.
    pub fn size(&self) -> usize {
        self.keys.len()
    }

    /// Every producer, in order.
    pub fn ids(&self) -> impl Iterator<Item = ProducerId> + use<> {
        (0..).map(ProducerId).take(self.size())
    }

    /// The producer's public key, if there is such a producer.
    pub fn key(&self, id: ProducerId) -> Option<Address> {
        self.keys.get(id.index()).copied()
    }

    /// What people call the producers, in the order of their ids.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The producer that has this public key, if any.
    pub fn id_of(&self, key: Address) -> Option<ProducerId> {
        self.ids().find(|&id| self.key(id) == Some(key))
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
        self.final_quorum
    }

    /// Whether two final quorums of several producers may have just one in common, as with 2 of 3.
    pub fn is_thin(&self) -> bool {
        self.size() > 1 && 2 * self.final_quorum == self.size() + 1
    }
}

//! What the simulated committee and the model check share: a chain of `n` producers, and blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_consensus::{Config, Record, Signer, leader};
use marrowgate_types::{
    Address, BatchHash, Block, BlockHash, BlockRef, Change, Committee, Committees, Epochs, Genesis,
    Hash, Height, Params, Producer, ProducerId, Restart, Round, Rules, SecretKey, Timestamp,
};

pub(crate) fn key(id: ProducerId) -> SecretKey {
    SecretKey::from_seed(Hash::of(&id.0.to_le_bytes()).0)
}

/// A change of the seats.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Seat {
    Join,
    Leave(u16),
    /// A lossless restart from the genesis, which everyone has joined. It comes before any other change.
    #[allow(dead_code, reason = "only the model check has restarts")]
    Restart,
}

fn producer(id: ProducerId) -> Producer {
    Producer { name: id.to_string(), key: key(id).address() }
}

#[derive(Debug, Clone)]
pub(crate) struct Setup {
    pub(crate) epochs: Epochs,
    /// The founders.
    pub(crate) committee: Arc<Committee>,
    /// For each epoch, what a producer knows once it has seen the handover to it.
    pub(crate) known: Vec<Committees>,
    pub(crate) genesis: BlockRef,
}

impl Setup {
    pub(crate) fn new(producers: usize, params: Params) -> Self {
        let genesis = Genesis {
            name: "test".into(),
            time: Timestamp::ZERO,
            params,
            fee_account: Address([0; 32]),
            producers: (0..).map(ProducerId).take(producers).map(producer).collect(),
            allocations: Vec::new(),
            rules: None,
        };
        let (epochs, first) = (Epochs::new(&genesis), Committees::new(&genesis));
        let committee = first.latest().clone();
        Self { epochs, committee, known: vec![first], genesis: genesis.reference(Hash::ZERO) }
    }

    /// Adds an epoch.
    pub(crate) fn plan(&mut self, seat: Seat) {
        let change = match seat {
            Seat::Join => Change::AddProducer(producer(ProducerId(self.everyone().count() as u16))),
            Seat::Leave(id) => Change::RemoveProducer(key(ProducerId(id)).address()),
            Seat::Restart => return self.plan_restart(),
        };
        self.known.push(self.committees().then(&change));
    }

    fn plan_restart(&mut self) {
        let restart = Restart {
            neighbours: Vec::new(),
            base: self.genesis,
            time: Timestamp::ZERO,
            parent: self.committee.hash(),
            leavers: Vec::new(),
            cards: self.committee.keys().map(|key| (key, Hash::ZERO)).collect(),
            sound: self.committee.ids().collect(),
        };
        self.known.push(self.committees().after(&restart.into_handover()));
    }

    /// The epoch with which the timeline begins.
    pub(crate) fn first_epoch(&self) -> usize {
        usize::from(self.committees().restart().is_some())
    }

    /// Those of every epoch.
    pub(crate) fn committees(&self) -> &Committees {
        self.known.last().expect("there is a first epoch")
    }

    pub(crate) fn voters(&self, round: Round) -> &Committee {
        self.committees().of(round).expect("the epoch was planned")
    }

    /// Each committee with itself, and with the next.
    #[allow(dead_code, reason = "only the model check counts overlaps")]
    pub(crate) fn neighbours(&self) -> Vec<(&Committee, &Committee)> {
        let all = || self.known.iter().map(|it| &**it.latest());
        all().zip(all()).chain(all().zip(all().skip(1))).collect()
    }

    /// All who have a seat in any epoch.
    pub(crate) fn everyone(&self) -> impl Iterator<Item = ProducerId> + Clone + use<> {
        (0..).map(ProducerId).take(self.committees().latest().roster().len())
    }

    /// The first epoch in which `id` has a seat. It is no producer until it knows of that.
    pub(crate) fn joins(&self, id: ProducerId) -> usize {
        let seated = self.known.iter().position(|it| it.latest().has(id));
        seated.expect("it has a seat").max(self.first_epoch())
    }

    /// `start` must differ from one start of a producer to the next.
    pub(crate) fn config(&self, me: ProducerId, record: Option<Record>, start: u64) -> Config {
        let (committees, genesis) = (self.known[self.joins(me)].clone(), self.genesis);
        let (challenge, slots) = (Hash::of(&start.to_le_bytes()).0, self.epochs.current().slots);
        Config { committees, slots, genesis, me, signer: Signer::Blank, record, challenge }
    }

    /// Blocks that differ only in `content` are different blocks.
    pub(crate) fn block(
        &self,
        round: Round,
        parent: BlockRef,
        time: Timestamp,
        content: u64,
    ) -> Block {
        Block {
            rules: Rules::CURRENT,
            extensions: 0,
            planned: 0,
            round,
            height: parent.height.next(),
            parent: parent.hash,
            time,
            producer: leader(self.committees().of(round).unwrap_or(&self.committee), round),
            handover: None,
            continuations: Vec::new(),
            batches: vec![BatchHash(Hash::of(&content.to_le_bytes()).0)],
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Link {
    pub(crate) block: BlockRef,
    pub(crate) parent: BlockHash,
    pub(crate) time: Timestamp,
    /// The ancestor whose height is this block's without its lowest set bit.
    skip: BlockHash,
}

/// Every block that was ever proposed.
#[derive(Debug, Clone)]
pub(crate) struct Tree(pub(crate) BTreeMap<BlockHash, Link>);

impl Tree {
    pub(crate) fn new(genesis: BlockRef) -> Self {
        let parent = BlockHash::ZERO;
        let link = Link { block: genesis, parent, time: Timestamp::ZERO, skip: parent };
        Self(BTreeMap::from([(genesis.hash, link)]))
    }

    pub(crate) fn add(&mut self, block: &Block) -> BlockRef {
        let reference = block.reference(Hash::ZERO);
        let skip = self.ancestor_at(block.parent, skip_height(block.height));
        let link = Link { block: reference, parent: block.parent, time: block.time, skip };
        self.0.insert(reference.hash, link);
        reference
    }

    pub(crate) fn descends(&self, block: &BlockRef, ancestor: &BlockRef) -> bool {
        self.ancestor_at(block.hash, ancestor.height) == ancestor.hash
    }

    fn ancestor_at(&self, hash: BlockHash, height: Height) -> BlockHash {
        let mut link = &self.0[&hash];
        while link.block.height > height {
            let far = skip_height(link.block.height) >= height;
            link = &self.0[if far { &link.skip } else { &link.parent }];
        }
        link.block.hash
    }

    pub(crate) fn conflict(&self, left: &BlockRef, right: &BlockRef) -> bool {
        !self.descends(left, right) && !self.descends(right, left)
    }
}

fn skip_height(height: Height) -> Height {
    Height(height.0 & (height.0 - 1))
}

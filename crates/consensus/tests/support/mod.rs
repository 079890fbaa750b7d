//! What the simulated committee and the model check share: a chain of `n` producers, and blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use marrowgate_consensus::{Config, Record, Signer, leader};
use marrowgate_types::{
    Address, BatchHash, Block, BlockHash, BlockRef, Committee, Epochs, Genesis, Hash, Height,
    Params, Producer, ProducerId, Round, Rules, SecretKey, Timestamp,
};

pub(crate) fn key(id: ProducerId) -> SecretKey {
    SecretKey::from_seed(Hash::of(&id.0.to_le_bytes()).0)
}

#[derive(Debug, Clone)]
pub(crate) struct Setup {
    pub(crate) epochs: Epochs,
    pub(crate) committee: Arc<Committee>,
    pub(crate) genesis: BlockRef,
}

impl Setup {
    pub(crate) fn new(producers: usize, params: Params) -> Self {
        let producer = |id: ProducerId| Producer { name: id.to_string(), key: key(id).address() };
        let genesis = Genesis {
            name: "test".into(),
            time: Timestamp::ZERO,
            params,
            fee_account: Address([0; 32]),
            producers: (0..).map(ProducerId).take(producers).map(producer).collect(),
            allocations: Vec::new(),
        };
        let epochs = Epochs::new(&genesis);
        let committee = Arc::new(epochs.committee().clone());
        Self { epochs, committee, genesis: genesis.reference(Hash::ZERO) }
    }

    /// `start` must differ from one start of a producer to the next.
    pub(crate) fn config(&self, me: ProducerId, record: Option<Record>, start: u64) -> Config {
        let (epochs, genesis) = (self.epochs.clone(), self.genesis);
        let challenge = Hash::of(&start.to_le_bytes()).0;
        let (signer, trust_disk) = (Signer::Blank, false);
        Config { epochs, genesis, me, signer, record, challenge, trust_disk }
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
            round,
            height: parent.height.next(),
            parent: parent.hash,
            time,
            producer: leader(&self.committee, round),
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

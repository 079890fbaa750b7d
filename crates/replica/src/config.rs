//! What a replica is started with.

use std::sync::Arc;

use marrowgate_archive as archive;
use marrowgate_consensus::Signer;
use marrowgate_disk::Disk;
use marrowgate_state::Options;
use marrowgate_store::Window;
use marrowgate_store::trust::{MarkPlace, Start};
use marrowgate_types::{BlockRef, Committees, Genesis, Hash, Lineage, Rules, SecretKey, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Endpoint, Restarts};

/// Part of the archive's format.
const SEGMENT_BLOCKS: u64 = 64;

/// Who a node is, and where it finds the others.
#[derive(Debug, Clone)]
pub struct Config {
    /// The chain. It must have passed [`Genesis::check`].
    pub genesis: Arc<Genesis>,
    /// The node is a producer while this key has a seat, and otherwise a follower.
    pub key: SecretKey,
    /// Randomness that is fresh on every start.
    pub entropy: [u8; 32],
    /// Where a follower starts looking for an upstream. A producer's driver keeps up the mesh.
    pub seeds: Vec<Endpoint>,
    /// Where the producers were last known to be. A follower tries them if its seeds give it nothing.
    pub remembered: Vec<Endpoint>,
    /// Where others can dial this node. A follower without one serves no other follower.
    pub advertise: Option<Endpoint>,
    /// The operator's choices.
    pub settings: Settings,
    /// Whether a follower that reaches no producer shows what its disk has, as stale.
    ///
    /// It lets a halted chain or a backup be read. It is off because the disk may be older than what the node
    /// has already shown. Turn it on where no producer will come. See `journal/old-disks.md`.
    pub serves_stale: bool,
    /// The timeline that the operator has [joined](crate::restart).
    pub lineage: Lineage,
    /// The folder in which it keeps a [trusted committee](crate::PIN_FILE), apart from its data.
    pub home: Option<Arc<dyn Disk>>,
    /// The last final block in this node's own continuous backup, if that can be read.
    pub backed_up: Option<BlockRef>,
    /// The emergency restarts of earlier releases that the operator has signed and accepted.
    pub restarts: Restarts,
    /// Where a producer marks its votes outside its disk, to notice when that is rolled back.
    pub marks: Vec<MarkPlace>,
    /// Whether a release that kept no such marks has started in this home. A vote record that has
    /// never been started on is then a copy.
    pub has_started: bool,
    /// Whether votes carry real signatures. Only a simulator that checks none turns this off.
    pub sign_votes: bool,
    /// The size at which a file of state is full. Only a simulator lowers it, to fill many.
    pub pack_bytes: u32,
    /// See [`Options::file_cache_bytes`].
    pub file_cache_bytes: u64,
    /// The blocks in a segment of the archive. Only a simulator lowers it, on all its nodes alike.
    pub segment_blocks: u64,
    /// How many old files of history go into one bundle.
    pub bundle_files: usize,
    /// The rules of the first epoch. Only a simulator lowers them, to play an earlier release.
    pub rules: Rules,
    /// The latest rules that it has. Only tests differ in this from the program that they run.
    pub latest_rules: Rules,
}

impl Config {
    /// Whether this node is its chain's only producer.
    #[allow(
        clippy::disallowed_fields,
        reason = "a disk that cannot be read shows no later committee"
    )]
    pub(crate) fn is_alone(&self) -> bool {
        matches!(&self.genesis.producers[..], [only] if only.key == self.key.address())
    }

    pub(crate) fn signer(&self) -> Signer {
        if self.sign_votes { Signer::Key(self.key.clone()) } else { Signer::Blank }
    }

    /// What the verdict on the disk rests on, beside the disk itself.
    pub(crate) fn start(&self, now: Timestamp) -> Start<'_> {
        Start {
            genesis: &self.genesis,
            key: self.key.address(),
            now,
            marks: &self.marks,
            has_started: self.has_started,
            timeline: self.lineage.timeline(),
            is_behind_backup: false,
            recognise_copies: self.settings.recognise_copies,
        }
    }

    /// What the node keeps of history.
    pub fn archive_options(&self) -> archive::Options {
        let (committees, settings) = (Committees::new(&self.genesis), &self.settings);
        archive::Options {
            me: committees.peer(self.key.address()).producer(),
            committees,
            is_archive: settings.archive == Some(true),
            segment_blocks: self.segment_blocks,
            bundle_files: self.bundle_files,
            window: settings
                .keep_blocks
                .map_or(Window::Bytes(settings.window_bytes), Window::Blocks),
        }
    }

    /// How backups are read and restored for this node.
    pub fn backup_setup(&self) -> archive::backup::Setup {
        // A backup may run beside the node, whose own cache has taken what the machine can spare.
        let cache_bytes = self.settings.cache_bytes.min(Options::default().cache_bytes);
        archive::backup::Setup {
            key: Some(self.key.address()),
            genesis: self.genesis.clone(),
            lineage: self.lineage.clone(),
            archive: self.archive_options(),
            state: Options { cache_bytes, pack_bytes: self.pack_bytes, ..Options::default() },
            checks_signatures: self.sign_votes,
        }
    }

    /// A node with the default settings that knows of no other.
    pub fn new(genesis: Arc<Genesis>, key: SecretKey, entropy: [u8; 32]) -> Self {
        let (settings, pack_bytes) = (Settings::default(), Options::default().pack_bytes);
        Self {
            rules: genesis.first_rules(),
            genesis,
            key,
            entropy,
            seeds: vec![],
            remembered: vec![],
            advertise: None,
            settings,
            serves_stale: false,
            lineage: Lineage::default(),
            home: None,
            backed_up: None,
            restarts: Restarts::default(),
            marks: vec![],
            has_started: false,
            sign_votes: true,
            pack_bytes,
            segment_blocks: SEGMENT_BLOCKS,
            bundle_files: 512,
            file_cache_bytes: u64::MAX,
            latest_rules: Rules::CURRENT,
        }
    }
}

/// What an operator may tune. Nodes of one chain need not agree on any of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether the node keeps every block whole. If this is not said, it does not.
    ///
    /// An archive finds any old transaction by its id or its account, with no trip to another node.
    /// It is off because that takes tens of gigabytes a day at 2,000 transactions a second, where a
    /// producer's piece of the same history takes about one. Turn it on for the nodes that serve
    /// statements and audits. See `journal/history.md`.
    pub archive: Option<bool>,
    /// The size of the log's window of recent blocks.
    pub window_bytes: u64,
    /// That window in blocks, in place of its size.
    ///
    /// It lets a node find transactions by id for a known time. It is unset because the disk that
    /// it takes then grows with the load. Set it where that time matters and the load is known.
    /// See `journal/history.md`.
    pub keep_blocks: Option<u64>,
    /// State is written to disk once in this many blocks.
    pub checkpoint_blocks: u64,
    /// State is also written when this much of it has changed, or half as much has been logged.
    pub checkpoint_bytes: u64,
    /// The most memory for state that is also on disk, or that has borrowed its room.
    pub cache_bytes: u64,
    /// The encoded size of the transactions of each kind, ordinary or waiting, that may await a block.
    pub pool_bytes: u64,
    /// How many followers a follower feeds. The producers share this number. Unless it is 0, a node
    /// feeds at least two.
    pub max_followers: u16,
    /// A node that is further behind than this fetches the state instead of the blocks.
    pub sync_gap_blocks: u64,
    /// Whether a producer takes a vote record in a new file for a copy. Only a volume that gives
    /// its files new inodes or birth times at every mount needs this off.
    pub recognise_copies: bool,
    /// The hash of a committee that the chain has had, from a trusted source. A node whose disk is empty or a
    /// copy serves and votes only on such a chain, so keys that had retired by then cannot mislead it.
    pub committee: Option<Hash>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            archive: None,
            window_bytes: 4 << 30,
            keep_blocks: None,
            checkpoint_blocks: 64,
            checkpoint_bytes: 96 << 20,
            cache_bytes: 3 << 30,
            pool_bytes: 128 << 20,
            max_followers: 3,
            sync_gap_blocks: 1_000,
            recognise_copies: true,
            committee: None,
        }
    }
}

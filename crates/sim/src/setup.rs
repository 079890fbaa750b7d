//! The shape of a chain: its nodes, its parameters, and who has money on it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use marrowgate_replica::Settings;
use marrowgate_state::Options;
use marrowgate_treasury::{Member, Treasury};
use marrowgate_types::{
    Address, Allocation, Amount, Genesis, Hash, Nonce, Params, Producer, Rules, SecretKey,
    Timestamp, Units, encode,
};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// What each user and each contract holds at the start.
pub const FUNDS: Amount = Amount(1_000_000_000_000);
/// The users. The last is poor, so that some of what it sends cannot pay when its turn comes.
pub(crate) const USERS: usize = 4;
/// Near the least that a genesis allows. On such a chain the clients send enough to fill blocks.
pub(crate) const CROWDED_UNITS: Units = Units(70_000);
const POOR_FUNDS: Amount = Amount(5_000);
const START: Timestamp = Timestamp(1_800_000_000_000);

/// A key that is the same in every run.
pub fn key(name: &str, index: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of(&encode(&(name, index as u64))).0)
}

/// The address of [`key`]. Runs ask for the same few again and again, and deriving one is slow.
pub(crate) fn address(name: &'static str, index: usize) -> Address {
    thread_local!(static KNOWN: RefCell<BTreeMap<(&'static str, usize), Address>> = RefCell::default());
    let derive = || key(name, index).address();
    KNOWN.with_borrow_mut(|known| *known.entry((name, index)).or_insert_with(derive))
}

pub(crate) fn pick<T: Copy>(random: &mut impl Rng, among: &[T]) -> T {
    *among.choose(random).expect("there is something to pick")
}

/// Draws the settings that an operator might change at any restart.
pub(crate) fn draw_storage(settings: &mut Settings, random: &mut impl Rng) {
    settings.checkpoint_blocks = pick(random, &[2, 4, 4, 8, 64]);
    settings.sync_gap_blocks = pick(random, &[2, 4, 8, 1_000]);
    settings.keep_blocks = pick(random, &[None, None, Some(1), Some(8)]);
    settings.archive = Some(settings.sync_gap_blocks == 8);
    // What a cache evicts differs from run to run, and would decide when damage is met.
    settings.cache_bytes = pick(random, &[0, 4 << 20, 4 << 20]);
    settings.checkpoint_bytes = pick(random, &[8 << 10, 1 << 20, 1 << 20]);
}

/// What a cluster is made from.
#[derive(Debug, Clone)]
pub struct Setup {
    /// How many nodes produce. They come first.
    pub producers: usize,
    /// How many follow.
    pub followers: usize,
    /// How many of the producers the followers know at their start.
    pub seeds: usize,
    /// The chain's parameters.
    pub params: Params,
    /// Every node's settings.
    pub settings: Settings,
    /// The size at which a file of state is full.
    pub pack_bytes: u32,
    /// The blocks in a segment of the archive.
    pub segment_blocks: u64,
    /// The files in one of its bundles.
    pub bundle_files: usize,
    /// The rules that the nodes propose blocks under, until they are upgraded.
    pub rules: Rules,
    /// How many worker contracts there are.
    pub workers: usize,
    /// How many members the treasury has. With none there is no treasury.
    pub members: usize,
    /// If set, this account has money too, and every signature is made and checked for real.
    pub signer: Option<Address>,
    /// Whether seats may change. Followers must then get theirs in their order, so that a producer's id
    /// is its node's index.
    pub seats_change: bool,
    /// Whether every machine has a second volume, on which its node marks its votes.
    pub has_marks: bool,
}

impl Setup {
    /// A chain with short blocks and frequent checkpoints.
    pub fn new(producers: usize, followers: usize) -> Self {
        Self {
            producers,
            followers,
            seeds: producers,
            params: Params { block_time_ms: 400, ..Params::default() },
            settings: Settings {
                checkpoint_blocks: 8,
                cache_bytes: 1 << 20,
                ..Settings::default()
            },
            pack_bytes: Options::default().pack_bytes,
            segment_blocks: 64,
            bundle_files: 512,
            rules: Rules::CURRENT,
            workers: 2,
            members: 0,
            signer: None,
            seats_change: false,
            has_marks: false,
        }
    }

    /// A small chain whose budgets and settings make rare things common.
    pub(crate) fn draw(random: &mut impl Rng, producers: Option<usize>) -> Self {
        let sizes = [1, 2, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7];
        let size = match random.random_ratio(1, 100) {
            true => random.random_range(8..=16),
            false => pick(random, &sizes),
        };
        let followers = match random.random_ratio(1, 50) {
            true => random.random_range(4..=12),
            false => pick(random, &[0, 0, 0, 1, 1, 2, 3]),
        };
        let mut setup = Self::new(producers.unwrap_or(size), followers);
        setup.workers = random.random_range(1..=4);
        if random.random_ratio(1, 16) {
            setup.members = pick(random, &[40, 90, 300]);
        }
        let params = &mut setup.params;
        params.block_time_ms = pick(random, &[100, 200, 400, 400, 1_000, 2_000]);
        params.max_live = random.random_range(1..=4);
        params.step_gap_blocks = random.random_range(2..=5);
        params.block_units = Units(params.group_size() * 250 + pick(random, &[0, 100, 300]));
        let settings = &mut setup.settings;
        draw_storage(settings, random);
        settings.pool_bytes = pick(random, &[2 << 10, 1 << 20, 1 << 20, 1 << 20]);
        settings.max_followers = pick(random, &[1, 2, 8]);
        if setup.members > 0 {
            setup.settings.pool_bytes = 1 << 20;
        } else if random.random_ratio(1, 32) {
            setup.params.ordinary_units = CROWDED_UNITS;
        }
        setup
    }

    pub(crate) fn genesis(&self, keys: &[SecretKey]) -> Genesis {
        let producer = |at: usize| Producer { name: format!("p{at}"), key: keys[at].address() };
        let rich = (0..USERS - 1).map(|at| address("user", at)).chain(self.signer);
        let rich = rich.chain([Self::deployer(), Self::officer(), Self::treasury().fund]);
        let rich = rich.chain((0..self.workers).map(Self::worker));
        let funded = rich.map(|it| (it, FUNDS)).chain([(address("user", USERS - 1), POOR_FUNDS)]);
        let genesis = Genesis {
            name: "simulated".into(),
            time: START,
            params: self.params.clone(),
            fee_account: address("fees", 0),
            producers: (0..self.producers).map(producer).collect(),
            allocations: funded.map(|(address, balance)| Allocation { address, balance }).collect(),
            rules: Some(self.rules).filter(|&rules| rules >= Rules::FIFTH),
        };
        genesis.check().unwrap_or_else(|error| panic!("the setup is not valid: {error}"));
        genesis
    }

    pub(crate) fn deployer() -> Address {
        address("deployer", 0)
    }

    /// Where worker contract `index` is deployed.
    pub fn worker(index: usize) -> Address {
        Address::of_contract(Self::deployer(), Nonce(index as u64))
    }

    pub(crate) fn officer() -> Address {
        address("officer", 0)
    }

    pub(crate) fn treasury() -> Treasury {
        let [register, fund, ballots] =
            [0, 1, 2].map(|nonce| Address::of_contract(Self::officer(), Nonce(nonce)));
        Treasury { fund, register, ballots }
    }

    pub(crate) fn register(&self) -> Vec<Member> {
        let member = |at| {
            let address = address("member", at);
            Member { id: format!("m{at}"), address, shares: u64::from(address.0[0]) + 1 }
        };
        (0..self.members).map(member).collect()
    }
}

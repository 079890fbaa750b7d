//! A state shaped like a ledger's, with a plain map beside it that says what it must hold.

use std::{collections::BTreeMap, sync::Arc};

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_state::{Options, Result, Store, Tree, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// So small that nearly every read goes to the disk, and that a test fills many packs.
pub(crate) const SMALL: Options =
    Options { cache_bytes: 16 << 10, file_cache_bytes: u64::MAX, pack_bytes: 16 << 10 };

const MEMORY: u8 = 0xff;

pub(crate) fn open(disk: &MemDisk) -> Store {
    Store::new(Arc::new(disk.clone()), SMALL).unwrap()
}

pub(crate) fn files(disk: &MemDisk, suffix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
}

/// Every account by its key, and every page by its memory's key followed by its own.
pub(crate) type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

/// Reads every chunk that `tree` reaches.
pub(crate) fn contents(tree: &Tree) -> Result<Contents> {
    let mut all = Contents::new();
    for entry in tree.iter() {
        let (key, value) = entry?;
        if value.link_count() == 0 {
            all.insert(key, value.bytes);
            continue;
        }
        for page in value.tree(0)?.iter() {
            let (number, page) = page?;
            all.insert([&key[..], &number].concat(), page.blob(0)?.read()?.to_vec());
        }
    }
    Ok(all)
}

/// Accounts, and a few memories that are trees of pages.
#[derive(Clone)]
pub(crate) struct World {
    pub(crate) tree: Tree,
    pub(crate) expected: Contents,
    rng: ChaCha8Rng,
}

impl World {
    pub(crate) fn new(store: &Store, seed: u64) -> Self {
        Self { tree: store.tree(), expected: Contents::new(), rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// Changes `accounts` accounts, and a tenth as many pages. Values have few forms, so that chunks
    /// often return to a content that they had before.
    pub(crate) fn step(&mut self, accounts: usize) -> Result<()> {
        let mut changes = Vec::new();
        for _ in 0..accounts {
            let key = (self.rng.random_range(0..2000u16) * 31).to_be_bytes().to_vec();
            let bytes = self.rng.random_ratio(4, 5).then(|| vec![self.rng.random_range(0..2); 20]);
            match &bytes {
                Some(bytes) => self.expected.insert(key.clone(), bytes.clone()),
                None => self.expected.remove(&key),
            };
            changes.push((key, bytes.map(Value::new)));
        }
        self.tree.update(changes)?;

        let store = self.tree.store().clone();
        for _ in 0..accounts.div_ceil(10) {
            let (key, number) =
                ([MEMORY, self.rng.random_range(0..3)], self.rng.random_range(0..60));
            let page = vec![self.rng.random(); 300];
            let mut memory = self.tree.get(&key)?.map_or(Ok(store.tree()), |old| old.tree(0))?;
            memory.insert(&[number], Value::default().with_blob(&store.blob(&page)?))?;
            self.tree.insert(&key, Value::default().with_tree(&memory))?;
            self.expected.insert([&key[..], &[number]].concat(), page);
        }
        Ok(())
    }

    /// Takes a step and makes it the only kept root.
    pub(crate) fn advance(&mut self, accounts: usize) {
        self.step(accounts).unwrap();
        self.tree.store().checkpoint(&[&self.tree]).unwrap();
        self.tree.store().retain(&[self.tree.root()]);
    }

    #[track_caller]
    pub(crate) fn check(&self) {
        assert!(contents(&self.tree).unwrap() == self.expected);
    }

    /// Checks that `store` keeps this state, whole.
    #[track_caller]
    pub(crate) fn check_in(&self, store: &Store) {
        assert!(contents(&store.open(self.tree.root()).unwrap()).unwrap() == self.expected);
    }
}

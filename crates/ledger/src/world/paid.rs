//! Which large transactions have paid for their room in a block.
//!
//! A large transaction pays for its size even if another has used its nonce. But anyone can send a copy
//! of an old transaction, and a copy must cost its sender nothing. So the state keeps the id of every large
//! transaction that a block has held, whether it won its nonce or lost it.
//!
//! Earlier rules kept no ids. So it also keeps the nonces as they were at the migration, and nothing
//! with one of those nonces ever pays.
//!
//! It also keeps the id of each transaction whose key was denied. That used no nonce, so nothing else
//! would keep a copy from paying again, or from taking effect once the key had been added.

use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Nonce, TxId, encode};

use crate::Result;
use crate::world::accounts::{Accounts, NonceUse};
use crate::world::layers::{Layers, LayersHeader};
use crate::world::rows::Rows;
use crate::world::table::Table;

/// The key of the entry that links to the accounts, the nonce words and the namesakes at the migration.
const EARLIER_NONCES: &[u8] = &[0];
/// What the key of an id begins with.
const ID: u8 = 1;
/// The same for one whose key was denied. Few are, so looking there is quick.
const DENIED: u8 = 2;

#[derive(Clone)]
pub(crate) struct Paid(pub(crate) Tree);

impl Paid {
    /// Keeps the nonces that `accounts` has used so far. That copies nothing.
    pub(crate) fn keep_earlier_nonces(&mut self, accounts: &mut Accounts) -> Result<()> {
        let empty = self.0.store().tree();
        let entry = Value::default()
            .with_tree(accounts.rows.commit()?)
            .with_tree(accounts.words.commit()?)
            .with_tree(accounts.rows.namesakes().unwrap_or(&empty));
        Ok(self.0.insert(EARLIER_NONCES, entry)?)
    }

    pub(crate) fn record(&mut self, id: TxId) -> Result<()> {
        Ok(self.0.insert(&encode(&(ID, id)), Value::default())?)
    }

    pub(crate) fn record_denied(&mut self, id: TxId) -> Result<()> {
        Ok(self.0.insert(&encode(&(DENIED, id)), Value::default())?)
    }

    pub(crate) fn was_denied(&self, id: TxId) -> Result<bool> {
        Ok(!self.0.is_empty() && self.0.get(&encode(&(DENIED, id)))?.is_some())
    }

    /// Whether a large transaction, whose nonce is used, is known never to have paid.
    pub(crate) fn is_owed_by(&self, id: TxId, sender: Address, nonce: Nonce) -> Result<bool> {
        if self.0.get(&encode(&(ID, id)))?.is_some() {
            return Ok(false);
        }
        let Some(entry) = self.0.get(EARLIER_NONCES)? else { return Ok(true) };
        let empty = || self.0.store().tree();
        let mut earlier = Accounts {
            rows: Rows::new(entry.tree(0)?, Some(entry.tree(2)?)),
            words: Table::new(entry.tree(1)?),
            layers: Layers::new(LayersHeader::default(), empty(), empty()),
        };
        Ok(earlier.nonce(sender, nonce)? != NonceUse::Used)
    }
}

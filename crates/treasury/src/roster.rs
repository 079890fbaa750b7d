//! A whole membership, packed so that 25 million fit in under a gigabyte.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use marrowgate_types::Address;

use crate::accounts::lacks_address;
use crate::{BadMembers, Member, NEW_ACCOUNT, Totals, UNSTATED};

/// Members in the order of their sheet, of whom no two share an id or an address.
///
/// A row takes its id and about 20 bytes, and 40 more if it has an address.
#[derive(Debug, Clone)]
pub struct Roster {
    rows: Rows,
    by_id: HashTable<u32>,
    by_address: HashTable<u32>,
    hasher: RandomState,
}

#[derive(Debug, Clone, PartialEq)]
struct Rows {
    ids: String,
    /// Where each row's id ends, and the position of its address.
    places: Vec<(u32, u32)>,
    shares: Shares,
    /// The first two stand for none.
    addresses: Vec<Address>,
}

/// The low half of each row's shares, and the high halves of the few rows that have one.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Shares {
    low: Vec<u32>,
    high: BTreeMap<u32, u32>,
}

impl Shares {
    pub(crate) fn push(&mut self, shares: u64) {
        self.low.push(0);
        self.set(self.low.len() as u32 - 1, shares);
    }

    fn set(&mut self, row: u32, shares: u64) {
        self.low[row as usize] = shares as u32;
        match (shares >> 32) as u32 {
            0 => self.high.remove(&row),
            high => self.high.insert(row, high),
        };
    }

    pub(crate) fn get(&self, row: u32) -> u64 {
        let high = self.high.get(&row).map_or(0, |&it| u64::from(it) << 32);
        high | u64::from(self.low[row as usize])
    }
}

impl Rows {
    fn id(&self, row: u32) -> &str {
        let end = |row: u32| self.places[row as usize].0 as usize;
        &self.ids[row.checked_sub(1).map_or(0, end)..end(row)]
    }

    fn address(&self, row: u32) -> Address {
        self.addresses[self.places[row as usize].1 as usize]
    }
}

impl Default for Roster {
    fn default() -> Self {
        let (ids, places, shares, by_id, by_address, hasher) = Default::default();
        let rows = Rows { ids, places, shares, addresses: vec![UNSTATED, NEW_ACCOUNT] };
        Self { rows, by_id, by_address, hasher }
    }
}

impl PartialEq for Roster {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl Roster {
    /// These members, unless two share an id or an address.
    pub fn of(members: &[Member]) -> Result<Self, BadMembers> {
        let mut roster = Self::default();
        members.iter().try_for_each(|it| roster.try_push(it))?;
        Ok(roster)
    }

    pub(crate) fn try_push(&mut self, member: &Member) -> Result<(), BadMembers> {
        if self.with_id(&member.id).is_some() {
            return Err(BadMembers::RepeatedId(member.id.clone()));
        } else if self.with_address(member.address).is_some() {
            return Err(BadMembers::RepeatedAddress(member.address));
        }
        self.push(member);
        Ok(())
    }

    /// Adds a member whose id and address are new.
    pub(crate) fn push(&mut self, member: &Member) {
        let (row, Self { rows, by_id, by_address, hasher }) = (self.len(), self);
        rows.ids += &member.id;
        let end = rows.ids.len().try_into().expect("the ids of a sheet take under 4 GB");
        rows.shares.push(member.shares);
        if lacks_address(member) {
            rows.places.push((end, (member.address == NEW_ACCOUNT).into()));
        } else {
            rows.places.push((end, rows.addresses.len() as u32));
            rows.addresses.push(member.address);
            let hash = |&row: &u32| hasher.hash_one(rows.address(row));
            by_address.insert_unique(hash(&row), row, hash);
        }
        if !member.id.is_empty() {
            let hash = |&row: &u32| hasher.hash_one(rows.id(row));
            by_id.insert_unique(hash(&row), row, hash);
        }
    }

    pub(crate) fn len(&self) -> u32 {
        self.rows.places.len() as u32
    }

    pub(crate) fn with_id(&self, id: &str) -> Option<u32> {
        self.by_id.find(self.hasher.hash_one(id), |&row| self.id(row) == id).copied()
    }

    pub(crate) fn with_address(&self, address: Address) -> Option<u32> {
        let hash = self.hasher.hash_one(address);
        self.by_address.find(hash, |&row| self.address(row) == address).copied()
    }

    pub(crate) fn id(&self, row: u32) -> &str {
        self.rows.id(row)
    }

    pub(crate) fn address(&self, row: u32) -> Address {
        self.rows.address(row)
    }

    pub(crate) fn shares(&self, row: u32) -> u64 {
        self.rows.shares.get(row)
    }

    /// Gives an id these shares. If it is new, its row has no address.
    pub(crate) fn set_shares(&mut self, id: String, shares: u64) {
        match self.with_id(&id) {
            Some(row) => self.rows.shares.set(row, shares),
            None => self.push(&Member { id, address: UNSTATED, shares }),
        }
    }

    pub(crate) fn lacks_address(&self, row: u32) -> bool {
        self.rows.places[row as usize].1 < 2
    }

    /// The member in a row, counted from 0.
    pub fn member(&self, row: u32) -> Member {
        let shares = self.shares(row);
        Member { id: self.id(row).into(), address: self.address(row), shares }
    }

    /// Every member, in order.
    pub fn iter(&self) -> impl Iterator<Item = Member> + Send {
        (0..self.len()).map(|row| self.member(row))
    }

    /// Their count, and the sum of their shares.
    pub fn totals(&self) -> Totals {
        let shares = (0..self.len()).map(|row| u128::from(self.shares(row))).sum();
        Totals { members: self.len().into(), shares }
    }
}

/// A set of ids, in about twelve bytes each. Among 25 million, it takes another id for one of its own once in 10^11 times.
#[derive(Debug, Clone, Default)]
pub struct IdSet {
    hashes: HashTable<u64>,
    hasher: RandomState,
}

impl IdSet {
    /// Adds an id.
    pub fn insert(&mut self, id: &str) {
        let hash = self.hasher.hash_one(id);
        self.hashes.entry(hash, |&it| it == hash, |&it| it).or_insert(hash);
    }

    /// How many ids it has.
    pub fn count(&self) -> usize {
        self.hashes.len()
    }

    /// Whether it has this id.
    pub fn contains(&self, id: &str) -> bool {
        let hash = self.hasher.hash_one(id);
        self.hashes.find(hash, |&it| it == hash).is_some()
    }
}

//! The two sides of an import, packed: the register's members who bear on it, and the sheet.
//!
//! A *row* is the sheet's, and a *holder* is a member of the register. Both are numbered from 0. An id or
//! an address that the sheet has is never copied, and an account is kept as its number, so a holder
//! usually takes 12 bytes.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use marrowgate_types::Address;

use crate::roster::Shares;
use crate::{Former, Member, NEW_ACCOUNT, Roster, UNSTATED};

/// An address in four bytes: a row that states it, or with one of the two marks, another.
#[derive(Debug, Clone, Copy)]
struct PackedAddress(u32);

/// Marks the number of an account.
const ACCOUNT: u32 = 1 << 31;
/// Marks the position of an id or an address that the sheet lacks.
const OTHER: u32 = 1 << 30;

#[derive(Debug)]
pub(crate) struct Sides {
    sheet: Arc<Roster>,
    sponsor: Address,
    former: Vec<Former>,
    /// Each holder's id, as its row or marked as [`OTHER`], and their address.
    holders: Vec<(u32, PackedAddress)>,
    shares: Shares,
    other_ids: String,
    /// Where each of those starts, and the last ends.
    other_id_bounds: Vec<u32>,
    other_addresses: Vec<Address>,
    /// By row: one more than the holder who has its id, or 0.
    namesakes: Vec<u32>,
    /// By row: the number of the account that it is given, or 0. Empty until one is.
    accounts: Vec<u32>,
    /// Each row that states the address of a holder with another id, and that holder.
    passed: Vec<(u32, u32)>,
    /// Who now has each address that someone has given up.
    successors: HashMap<Address, Option<u32>>,
}

impl Sides {
    /// They begin with no holders. `former` is that of the register at `guardian`.
    pub(crate) fn new(guardian: Address, former: Vec<Former>, sheet: Arc<Roster>) -> Self {
        Self {
            sponsor: Address::of_member(guardian, 0),
            holders: Vec::new(),
            shares: Shares::default(),
            other_ids: String::new(),
            other_id_bounds: vec![0],
            other_addresses: Vec::new(),
            namesakes: vec![0; position(sheet.len() as usize) as usize],
            accounts: Vec::new(),
            passed: Vec::new(),
            successors: former.iter().map(|it| (it.address, None)).collect(),
            sheet,
            former,
        }
    }

    /// Adds a row. No other row, and no holder so far, may have its id or its address.
    pub(crate) fn push_row(&mut self, new: &Member) {
        Arc::make_mut(&mut self.sheet).push(new);
        self.namesakes.push(0);
    }

    pub(crate) fn push_holder(&mut self, old: &Member) {
        let (holder, row) = (position(self.holders.len()), self.sheet.with_id(&old.id));
        let id = if let Some(row) = row {
            self.namesakes[row as usize] = holder + 1;
            row
        } else {
            self.other_ids += &old.id;
            let end = self.other_ids.len().try_into().expect("a register's ids take under 4 GB");
            self.other_id_bounds.push(end);
            OTHER | position(self.other_id_bounds.len() - 2)
        };
        let address = self.pack(old.address);
        if address.0 < OTHER && Some(address.0) != row {
            self.passed.push((address.0, holder));
        }
        if let Some(successor) = self.successors.get_mut(&old.address) {
            *successor = Some(holder);
        }
        self.holders.push((id, address));
        self.shares.push(old.shares);
    }

    /// Must follow the last holder, and come before [`Self::holder_at`].
    pub(crate) fn finish_holders(&mut self) {
        self.passed.sort_unstable();
    }

    /// Gives a [joiner](Self::is_joiner) their address.
    pub(crate) fn give_account(&mut self, row: u32, number: u32) {
        if self.accounts.is_empty() {
            self.accounts = vec![0; self.namesakes.len()];
        }
        self.accounts[row as usize] = number;
    }

    fn pack(&mut self, address: Address) -> PackedAddress {
        let account = self.account_number(address).filter(|&it| it < ACCOUNT);
        let known = self.sheet.with_address(address).or(account.map(|it| ACCOUNT | it));
        PackedAddress(known.unwrap_or_else(|| {
            self.other_addresses.push(address);
            OTHER | position(self.other_addresses.len() - 1)
        }))
    }

    fn unpack(&self, PackedAddress(packed): PackedAddress) -> Address {
        match packed {
            ..OTHER => self.sheet.address(packed),
            OTHER..ACCOUNT => self.other_addresses[(packed - OTHER) as usize],
            ACCOUNT.. => self.sponsor.with_number(packed - ACCOUNT),
        }
    }

    /// The number of `address` among the register's accounts.
    pub(crate) fn account_number(&self, address: Address) -> Option<u32> {
        let number = u32::from_be_bytes(*address.0.last_chunk()?);
        (self.sponsor.with_number(number) == address).then_some(number)
    }

    pub(crate) fn sheet(&self) -> &Roster {
        &self.sheet
    }

    pub(crate) fn former(&self) -> &[Former] {
        &self.former
    }

    pub(crate) fn holders(&self) -> Range<u32> {
        0..self.holders.len() as u32
    }

    pub(crate) fn old_id(&self, holder: u32) -> &str {
        let id = self.holders[holder as usize].0;
        let Some(other) = id.checked_sub(OTHER) else { return self.sheet.id(id) };
        let bound = |at: u32| self.other_id_bounds[at as usize] as usize;
        &self.other_ids[bound(other)..bound(other + 1)]
    }

    fn packed_old_address(&self, holder: u32) -> PackedAddress {
        self.holders[holder as usize].1
    }

    pub(crate) fn old_address(&self, holder: u32) -> Address {
        self.unpack(self.packed_old_address(holder))
    }

    pub(crate) fn old_shares(&self, holder: u32) -> u64 {
        self.shares.get(holder)
    }

    pub(crate) fn old_member(&self, holder: u32) -> Member {
        let (address, shares) = (self.old_address(holder), self.old_shares(holder));
        Member { id: self.old_id(holder).into(), address, shares }
    }

    /// The address that a row states, keeps or has been given.
    pub(crate) fn new_address(&self, row: u32) -> Address {
        match (self.accounts.get(row as usize), self.kept_by(row)) {
            (Some(&number @ 1..), _) => self.sponsor.with_number(number),
            (_, Some(holder)) => self.old_address(holder),
            _ => self.sheet.address(row),
        }
    }

    pub(crate) fn new_member(&self, row: u32) -> Member {
        Member { address: self.new_address(row), ..self.sheet.member(row) }
    }

    /// Whether a row that states no address keeps this one, which its id has now.
    pub(crate) fn keeps(&self, row: u32, present: Address) -> bool {
        // A row that asks for an account has one after the first import, and then keeps it.
        let stated = self.sheet.address(row);
        stated == UNSTATED || (stated == NEW_ACCOUNT && self.account_number(present).is_some())
    }

    /// The holder whose address a row keeps, without stating it.
    fn kept_by(&self, row: u32) -> Option<u32> {
        let holder = self.sheet.lacks_address(row).then(|| self.holder_named(row)).flatten();
        holder.filter(|&it| self.keeps(row, self.old_address(it)))
    }

    /// Whether a row gets a new account.
    pub(crate) fn is_joiner(&self, row: u32) -> bool {
        self.sheet.lacks_address(row) && self.kept_by(row).is_none()
    }

    /// The holder who has a row's id.
    pub(crate) fn holder_named(&self, row: u32) -> Option<u32> {
        self.namesakes[row as usize].checked_sub(1)
    }

    /// The holder who has a row's address.
    pub(crate) fn holder_at(&self, row: u32) -> Option<u32> {
        self.holder_named(row).filter(|&it| self.row_at(it) == Some(row)).or_else(|| {
            let at = self.passed.binary_search_by_key(&row, |it| it.0).ok()?;
            Some(self.passed[at].1)
        })
    }

    /// The row that has a holder's id.
    pub(crate) fn row_named(&self, holder: u32) -> Option<u32> {
        Some(self.holders[holder as usize].0).filter(|&it| it < OTHER)
    }

    /// The row that has a holder's address.
    pub(crate) fn row_at(&self, holder: u32) -> Option<u32> {
        let stating = Some(self.packed_old_address(holder).0).filter(|&it| it < OTHER);
        stating.or_else(|| self.row_keeping(holder))
    }

    fn row_keeping(&self, holder: u32) -> Option<u32> {
        self.row_named(holder).filter(|&row| self.keeps(row, self.old_address(holder)))
    }

    /// The holder who has an address that was given up.
    pub(crate) fn holder_after(&self, former: &Former) -> Option<u32> {
        self.successors[&former.address]
    }

    /// The row that has it.
    pub(crate) fn row_after(&self, former: &Former) -> Option<u32> {
        self.sheet.with_address(former.address).or_else(|| self.row_at(self.holder_after(former)?))
    }

    /// An address that one row states and another keeps: the first that a reader would meet again.
    pub(crate) fn repeated_address(&self) -> Option<Address> {
        let later = |&(row, holder): &(u32, u32)| Some(row.max(self.row_keeping(holder)?));
        self.passed.iter().filter_map(later).min().map(|row| self.new_address(row))
    }
}

fn position(at: usize) -> u32 {
    let at = u32::try_from(at).ok().filter(|&it| it < OTHER);
    at.expect("that many members would not fit in memory")
}

/// Finds the last of these `items` that has a key. No key is kept, so an item takes about six bytes.
pub(crate) fn last_by_key<K: Hash + Eq>(
    items: impl Iterator<Item = u32> + Clone,
    key_of: impl Fn(u32) -> K,
) -> impl Fn(&K) -> Option<u32> {
    let (mut table, hasher) = (HashTable::with_capacity(items.clone().count()), RandomState::new());
    for item in items {
        let (key, hash) = (key_of(item), |&it: &u32| hasher.hash_one(key_of(it)));
        table.entry(hasher.hash_one(&key), |&it| key_of(it) == key, hash).insert(item);
    }
    move |key| table.find(hasher.hash_one(key), |&it| key_of(it) == *key).copied()
}

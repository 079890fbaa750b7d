//! The register's storage, which the register writes and the other two contracts read.
//!
//! `HOLDINGS` and `ADDRESSES` always describe the same members, and `SUMMARY` always sums them.
//! Long loops follow `HOLDINGS`: a payout then credits accounts in the order in which the chain
//! keeps them, and needs no second look-up.

use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{MAX_PAGE, Member, Officers, Page, Summary, Who};

/// The members by address.
pub const HOLDINGS: Map<Address, Holding> = Map::new(b'h');
/// The members' addresses by the [`key_of`] their ids.
pub const ADDRESSES: Map<[u8; 16], Address> = Map::new(b'a');
/// The register as a whole.
pub const SUMMARY: Value<Summary> = Value::new(b's');
/// The officers.
pub const TERM: Value<Term> = Value::new(b'o');

/// What an address holds.
#[data]
pub struct Holding {
    /// Its shares. They come first, so that they can be read alone.
    pub shares: u64,
    /// The member's id.
    pub id: String,
}

/// The officers, from one change of officers to the next.
#[data]
pub struct Term {
    /// Counts the changes. An approval holds only in the term in which it was given.
    pub number: u32,
    /// The officers.
    pub officers: Officers,
}

/// The register at one moment.
#[derive(Clone, Copy)]
pub struct Register(pub Snapshot);

impl Register {
    /// For the fund and the ballots: the register as it was when this call began.
    pub const NAMED: Self = Self(Snapshot::named(0));
    /// For the register itself.
    pub const OWN: Self = Self(Snapshot::OWN);

    /// The officers.
    pub fn term(self) -> Term {
        TERM.at(self.0).get().or_fail("the register is not initialised")
    }

    /// Fails the call unless an officer made it.
    pub fn require_officer(self) {
        let is_officer = self.term().officers.addresses.contains(&context().caller);
        require!(is_officer, "only an officer of the treasury may do this");
    }

    /// The register as a whole.
    pub fn summary(self) -> Summary {
        SUMMARY.at(self.0).get().unwrap_or_default()
    }

    /// The summary, unless an import is unfinished, which fails the call.
    pub fn settled(self) -> Summary {
        let summary = self.summary();
        if let Some(import) = summary.unfinished_import() {
            let (loaded, chunks) = (import.loaded, import.chunks);
            fail!("the register is half loaded ({loaded} of {chunks} chunks): finish the import");
        }
        summary
    }

    /// The summary, unless there is nothing to weigh members by, which fails the call.
    pub fn weighable(self) -> Summary {
        let summary = self.settled();
        require!(summary.total_shares > 0, "no member holds a share: import members first");
        summary
    }

    /// Every member's address and shares. Long loops need not decode the ids.
    pub fn shares(self) -> impl Iterator<Item = (Address, u64)> {
        HOLDINGS.at(self.0).heads().iter()
    }

    /// The member with this id or address.
    pub fn member(self, who: &Who) -> Option<Member> {
        let address = match who {
            Who::Id(id) => self.address_of(id)?,
            Who::Address(address) => *address,
        };
        HOLDINGS.at(self.0).get(&address).map(|holding| member(address, holding))
    }

    /// The address of the member with this id.
    pub fn address_of(self, id: &str) -> Option<Address> {
        ADDRESSES.at(self.0).get(&key_of(id))
    }

    /// An item for each of up to `limit` members, beginning at the address `from`.
    pub fn page<T>(
        self,
        from: Option<Address>,
        limit: Option<u32>,
        item: impl Fn(Member) -> T,
    ) -> Page<T> {
        self.page_of(HOLDINGS, from, limit, |address, holding| item(member(address, holding)))
    }

    /// The same for any of the register's maps by address.
    pub fn page_of<V: BorshSerialize + BorshDeserialize, T>(
        self,
        map: Map<Address, V>,
        from: Option<Address>,
        limit: Option<u32>,
        item: impl Fn(Address, V) -> T,
    ) -> Page<T> {
        let limit = limit.unwrap_or(MAX_PAGE).min(MAX_PAGE) as usize;
        let mut entries = map.at(self.0).iter_from(&from.unwrap_or(Address([0; 32])));
        let first = entries.by_ref().take(limit);
        let items = first.map(|(address, value)| item(address, value)).collect();
        let next = entries.next().map(|(address, _)| address);
        Page { revision: self.summary().revision, items, next }
    }
}

/// Half of an id's hash. As keys themselves, ids that extend one another would lie so deep in the
/// trie that a chunk of them no longer fitted a step, and an import would take a block for each.
pub fn key_of(id: &str) -> [u8; 16] {
    hash(id.as_bytes()).as_chunks().0[0]
}

fn member(address: Address, Holding { shares, id }: Holding) -> Member {
    Member { id, address, shares }
}

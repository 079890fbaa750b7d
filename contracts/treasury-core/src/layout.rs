//! The register's storage, which the register writes and the other two contracts read.
//!
//! `HOLDINGS` and `ADDRESSES` always describe the same members, and `SUMMARY` always sums them.
//! Long loops follow `HOLDINGS`: a payout then credits accounts in the order in which the chain
//! keeps them, and needs no second look-up.

use marrowgate_sdk::Context;
use marrowgate_sdk::borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    CashOutTerms, Cause, MAX_PAGE, Member, Officers, Page, Post, Recovery, Stated, Summary, Who,
};

use crate::moments::Moment;
use crate::{Added, Id};

/// The members by address.
#[collection]
pub const HOLDINGS: Map<Address, Holding> = Map::new(b'h');
/// The members' addresses by id.
#[collection]
pub const ADDRESSES: Map<IdKey, Address> = Map::new(b'a');
/// The last member to leave each address.
#[collection]
pub const FORMER: Map<Address, Departure> = Map::new(b'r');
/// By an address and the moment at which a member came to it: who had left it last. A vote that waited
/// meanwhile goes by that. It is written when [`FORMER`] loses that record.
#[collection]
pub const HANDOVERS: Map<(Address, Moment), Departure> = Map::new(b'g');
/// The last member to be taken out under each id.
#[collection]
pub const TRACES: Map<IdKey, Trace> = Map::new(b'l');
/// The ids whose entry in [`TRACES`] has replaced another member's, since rules 4.
#[collection]
pub const SHARED_IDS: Map<IdKey, ()> = Map::new(b'Y');
/// By a member's number and a revision: the id that they had up to that revision, after which it was
/// corrected. Their present one is under [`LATEST`].
#[collection]
pub const RENAMES: Map<(u64, u64), Id> = Map::new(b'j');
/// The same for the addresses of a member who has had another since rules 4.
#[collection]
pub const MOVES: Map<(u64, u64), Address> = Map::new(b'1');
/// By an address in [`MOVES`]: the last revision up to which a member had it who then got another.
#[collection]
pub const MOVED_FROM: Map<Address, u64> = Map::new(b'2');
/// What the board has last said of each address, since rules 6. One that is in a row is never lost.
#[collection]
pub const STATED: Map<Address, Stated> = Map::new(b'J');
/// By number: the addresses that have ever been stated as a member's lost keys.
#[collection]
pub const LOST_KEYS: Map<(u64, Address), ()> = Map::new(b'm');
/// By a member's number, a moment and a key: whether the key then became theirs or ceased to be, and that moment
/// again. Rules 6 put a height in the key. Only a member who has ever ceased to own a key has entries.
#[collection]
pub const KEY_STATEMENTS: Map<(u64, (Moment, Address)), (bool, Moment)> = Map::new(b'-');
/// By a height and a number: an id of a member who ceased to own a key, by a call that began in that block.
#[collection]
pub const DENIALS: Map<(u64, u64), Id> = Map::new(b'.');
/// Stands for the revisions to come.
pub const LATEST: u64 = u64::MAX;
/// By number: the ids that earlier releases corrected, which did not record when.
#[collection]
pub const ALIASES: Map<u64, Vec<Alias>> = Map::new(b'e');
/// By number: the address that a member had when the first release ended, once they have left it.
/// Rules 3 stored more after it, so only `heads` can read it.
#[collection]
pub const HANDED_ON_AT: Map<u64, Option<Address>> = Map::new(b'q');
/// By the address and the id of a row of the first release: the member whose the officers say it is.
#[collection]
pub const LINKS: Map<(Address, IdKey), u64> = Map::new(b'L');
/// By number: the addresses of the rows that have ever been linked to a member.
#[collection]
pub const LINKED_ADDRESSES: Map<(u64, Address), ()> = Map::new(b'K');
/// The register as a whole.
#[collection]
pub const SUMMARY: Value<(Summary, Added<Counts>)> = Value::new(b's');
/// By revision: how many members and shares the register had, and the block in which its next change
/// began. A running payout has the register of its start, which no view can read until it ends.
#[collection]
pub const TOTALS: Map<u64, (u64, u128, u64)> = Map::new(b'S');
/// The officers. The ledger reads them too, as the board of all three contracts.
#[collection]
pub const TERM: Value<Term> = Value::new(b'o');
/// The sender and the nonce of the call that made each revision, since rules 7. An import's chunks have none.
#[collection]
pub const MADE_BY: Map<u64, (Address, u64)> = Map::new(b'@');
/// When the call began that made each revision, since rules 6.
#[collection]
pub const REVISION_MS: Map<u64, u64> = Map::new(b'A');
/// When the officers last changed, if that was since rules 6.
#[collection]
pub const TERM_MS: Value<u64> = Value::new(b'0');
/// Everyone whom the board has appointed.
#[collection]
pub const STAFF: Map<Address, Post> = Map::new(b'9');
/// The terms of new cash-outs, and how often the board has set them.
#[collection]
pub const CASH_OUT_OFFER: Value<(Option<CashOutTerms>, u32)> = Value::new(b'X');
/// The timelines for whose loss the board has reconciled the treasury.
#[collection]
pub const RECONCILED: Map<[u8; 32], ()> = Map::new(b';');
/// The latest recovery that the officers have approved, and how many they have.
#[collection]
pub const RECOVERY: Value<(Recovery, u64)> = Value::new(b'f');
/// The last moment at which the first release may have changed the register. The ledger writes it.
#[collection]
pub const FIRST_RELEASE_UNTIL_MS: Value<u64> = Value::new(b'z');
/// When the second release, which recorded no [`HANDOVERS`], last changed the register.
#[collection]
pub const SECOND_RELEASE_UNTIL_MS: Value<u64> = Value::new(b'Z');
/// The time of the last block before the move to rules 3, if an earlier release made the treasury.
#[collection]
pub const BEFORE_RULES_3_MS: Value<u64> = Value::new(b'T');
/// The same for rules 4.
#[collection]
pub const BEFORE_RULES_4_MS: Value<u64> = Value::new(b'M');
/// The least of the numbers that come from the first release's ids.
pub const FIRST_NUMBERS: u64 = 1 << 63;

/// The [`key_of`] an id.
pub type IdKey = [u8; 16];

/// What an address holds.
#[data]
pub struct Holding {
    /// Its shares. They come first, so that they can be read alone.
    pub shares: u64,
    /// The member's id.
    pub id: Id,
    /// The member's number, unless the first release wrote this.
    pub number: Added<u64>,
    /// The moment at which they came to the address, if another had left it last and no earlier release wrote this.
    pub came_ms: Added<Moment>,
    /// The revision that last wrote the row, unless that was the first import or an earlier release.
    pub changed: Added<u64>,
}

impl Holding {
    /// The member's number.
    pub fn number(&self) -> u64 {
        self.number.0.unwrap_or_else(|| first_number(self.id))
    }
}

/// An id that a member has had.
#[data]
pub struct Alias {
    /// The number that went with it. It is not the member's own if the first release corrected the id.
    pub number: u64,
    /// The id.
    pub id: Id,
}

/// How a member left an address.
#[data]
pub struct Departure {
    /// Why, as it was stored. Read it with [`Departure::cause`].
    pub cause: Cause,
    /// Their id then.
    pub id: Id,
    /// The rest, unless the first release wrote this.
    pub detail: Added<Detail>,
}

/// What the first release did not record of a departure.
#[data]
#[derive(Copy)]
pub struct Detail {
    /// The member's number.
    pub number: u64,
    /// The moment at which they left, or 0 if that was under the first release.
    pub time_ms: Moment,
    /// Set if an earlier release took them out, and did not add them again.
    pub awaited_in: Option<u64>,
}

impl Departure {
    /// The member's number.
    pub fn number(&self) -> u64 {
        self.detail.0.map_or_else(|| first_number(self.id), |detail| detail.number)
    }

    /// Why they left. An earlier release's removal that nothing followed is a leaving.
    pub fn cause(&self) -> Cause {
        let is_final = self.detail.0.is_some_and(|detail| detail.awaited_in.is_some());
        if self.cause == Cause::Removed && is_final { Cause::Left } else { self.cause }
    }

    /// When they left, unless that was under the first release.
    pub fn moment(&self) -> Option<Moment> {
        self.detail.0.map(|detail| detail.time_ms).filter(|&moment| moment > 0)
    }
}

/// Who was taken out under an id.
#[data]
pub struct Trace {
    /// Their number.
    pub number: u64,
    /// Their address then.
    pub address: Address,
    /// Only earlier releases used this.
    pub awaited_in: Option<u64>,
    /// Whether an earlier release brought them back under another id. [`RENAMES`] tells since.
    pub is_back: bool,
    /// Whether the first release took them out, so that the address is inferred.
    pub is_guess: bool,
    /// The revision that took them out, unless an earlier release did.
    pub changed: Added<u64>,
}

/// What the register counts beside its summary.
#[data]
#[derive(Copy, Default)]
pub struct Counts {
    /// The last number that was given out.
    pub numbers: u64,
    /// When the call began that last raised the revision, or 0 if none has since the first release.
    pub changed_ms: u64,
    /// Only earlier releases used this.
    pub spell: u64,
    /// Whether the change that is under way has taken anyone out.
    pub awaits: bool,
    /// Whether the first release began that change.
    pub inherited: bool,
    /// How often a member has got another address, from the first change that rules 4 approved.
    pub moves: Added<u64>,
}

impl Counts {
    /// How often a member has got another address since rules 4.
    pub fn moves(&self) -> u64 {
        self.moves.0.unwrap_or(0)
    }
}

/// The officers, from one change of officers to the next.
#[data]
pub struct Term {
    /// Counts the changes. An approval holds only in the term in which it was given.
    pub number: u32,
    /// The officers.
    pub officers: Officers,
    /// When they took over, unless they are the first or the first release wrote this.
    pub since_ms: Added<u64>,
}

/// The register at one moment.
#[derive(Clone, Copy)]
pub struct Register(pub Snapshot);

impl Register {
    /// Whether anyone but the member with `number` is known to have given up `id`.
    pub fn was_anothers(self, id: &str, number: u64) -> bool {
        let key = key_of(id);
        let last = TRACES.at(self.0).get(&key);
        last.is_some_and(|it| it.number != number || SHARED_IDS.at(self.0).contains(&key))
    }

    /// The terms of new cash-outs, and how often the board has set them.
    pub fn cash_out_offer(self) -> (Option<CashOutTerms>, u32) {
        CASH_OUT_OFFER.at(self.0).get().unwrap_or_default()
    }

    /// For the fund and the ballots: the register as it was when this call began.
    pub const NAMED: Self = Self(Snapshot::named(0));
    /// For the register itself.
    pub const OWN: Self = Self(Snapshot::OWN);

    /// The officers.
    pub fn term(self) -> Term {
        TERM.at(self.0).get().or_fail("the register is not initialised")
    }

    /// Whether this call was waiting while the first release could still change the register.
    pub fn has_waited_since_first_release(self) -> bool {
        waited_since_ms() <= FIRST_RELEASE_UNTIL_MS.at(self.0).get().unwrap_or(0)
    }

    /// Whether this call was already waiting at the move to rules 4.
    pub fn has_waited_since_rules_3(self) -> bool {
        waited_since_ms() <= BEFORE_RULES_4_MS.at(self.0).get().unwrap_or(0)
    }

    /// Fails the call unless an officer made it.
    pub fn require_officer(self) {
        let is_staff = || self.post(&context().caller).role.is_some();
        if !self.has_officer_calling() {
            require!(
                !is_staff(),
                "only an officer of the treasury may do this: its staff can only propose"
            );
            fail!("only an officer of the treasury may do this");
        }
    }

    /// Fails the call unless an officer or someone on the staff made it.
    pub fn require_officer_or_staff(self) {
        let may = self.has_officer_calling() || self.post(&context().caller).role.is_some();
        require!(may, "only an officer of the treasury, or its staff, may do this");
    }

    fn has_officer_calling(self) -> bool {
        self.term().officers.addresses.contains(&context().caller)
    }

    /// What the board has made of `address`.
    pub fn post(self, address: &Address) -> Post {
        STAFF.at(self.0).get(address).unwrap_or_default()
    }

    /// The register as a whole.
    pub fn summary(self) -> Summary {
        self.whole().0
    }

    /// What it counts beside that.
    pub fn counts(self) -> Counts {
        self.whole().1
    }

    /// Both, with one read.
    pub fn whole(self) -> (Summary, Counts) {
        let Some((summary, Added(counts))) = SUMMARY.at(self.0).get() else {
            return Default::default();
        };
        let inherited = summary.unfinished_import().is_some_and(|import| import.loaded > 0);
        (summary, counts.unwrap_or(Counts { inherited, ..Counts::default() }))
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
        self.holding(who).map(member)
    }

    /// The same as it is stored.
    pub fn holding(self, who: &Who) -> Option<Seat> {
        match who {
            Who::Id(id) => self.holding_of(id),
            Who::Address(address) => Some((*address, HOLDINGS.at(self.0).get(address)?)),
        }
    }

    /// The same by id.
    pub fn holding_of(self, id: impl AsRef<[u8]>) -> Option<Seat> {
        let address = ADDRESSES.at(self.0).get(&key_of(id))?;
        Some((address, HOLDINGS.at(self.0).get(&address)?))
    }

    /// The revision that last changed, added or took out the member with this id, or 0 if none is recorded.
    pub fn last_change(self, id: impl AsRef<[u8]>) -> u64 {
        let changed = match self.holding_of(&id) {
            Some((_, holding)) => holding.changed.0,
            None => TRACES.at(self.0).get(&key_of(id)).and_then(|trace| trace.changed.0),
        };
        changed.unwrap_or(0)
    }

    /// An item for each of up to `limit` members, beginning at the address `from`.
    pub fn page<T>(
        self,
        from: Option<Address>,
        limit: Option<u32>,
        item: impl Fn(Member) -> T,
    ) -> Page<T> {
        self.page_of(HOLDINGS, from, limit, |address, holding| item(member((address, holding))))
    }

    /// The same for any of the register's maps by address.
    pub fn page_of<V: BorshSerialize + BorshDeserialize, T>(
        self,
        map: Map<Address, V>,
        from: Option<Address>,
        limit: Option<u32>,
        mut item: impl FnMut(Address, V) -> T,
    ) -> Page<T> {
        let limit = limit.unwrap_or(MAX_PAGE).min(MAX_PAGE) as usize;
        let mut entries = map.at(self.0).iter_from(&from.unwrap_or(Address([0; 32])));
        let first = entries.by_ref().take(limit);
        let items = first.map(|(address, value)| item(address, value)).collect();
        let next = entries.next().map(|(address, _)| address);
        Page { revision: self.summary().revision, items, next }
    }
}

/// When a block first held this call, or the end of time if it did not wait or is a view.
pub(crate) fn waited_since_ms() -> u64 {
    let Context { held_ms, time_ms, .. } = context();
    if (1..time_ms).contains(&held_ms) { held_ms } else { u64::MAX }
}

/// Half of an id's hash. As keys themselves, ids that extend one another would lie so deep in the
/// trie that a chunk of them no longer fitted a step, and an import would take a block for each.
pub fn key_of(id: impl AsRef<[u8]>) -> IdKey {
    hash(id.as_ref()).as_chunks().0[0]
}

/// The number of the member whom the first release knew by `id`. It can be worked out for a kept
/// snapshot too, and its top bit keeps it apart from those that are counted out.
pub fn first_number(id: impl AsRef<[u8]>) -> u64 {
    u64::from_le_bytes(key_of(id).as_chunks().0[0]) | FIRST_NUMBERS
}

/// A member's address, and what it holds.
pub type Seat = (Address, Holding);

/// A row as callers see it.
pub fn member((address, Holding { shares, id, .. }): Seat) -> Member {
    Member { id: id.into(), address, shares }
}

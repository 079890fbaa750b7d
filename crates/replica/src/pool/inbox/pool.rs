//! The pool: the transactions that this node has taken and that no confirmed block holds yet.
//!
//! A usual transaction takes a row of its own and shares its sender's, and leaves by one lookup. Only
//! cancels, rivals and calls that wait reach the other maps.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use hashbrown::HashMap;
use hashbrown::hash_map;
use marrowgate_store::segments::Location;
use marrowgate_types::{
    Action, Address, Amount, BatchKind, COUNTED_NONCES, KeyChange, Nonce, Transaction, TxId, Units,
};
use parking_lot::{RwLock, RwLockWriteGuard};

use super::nonces::NearNonces;
use super::table::{Table, WARMED_KEYS, warm};
use crate::limits::MAX_RIVALS;

/// A transaction on its way to a block.
#[derive(Debug, Clone)]
pub(crate) struct Pending {
    pub(crate) transaction: Arc<Transaction>,
    pub(crate) class: Class,
    pub(crate) weight: Units,
    /// Whether it is a call to a contract that was locked when it came.
    pub(crate) waits: bool,
    /// Whether it is such a call, and one of the first few of its sender to that contract.
    pub(crate) is_light: bool,
    /// Whose room it takes, if its class is reserved or urgent.
    pub(super) share: Option<Share>,
    /// The most that it can take from its sender.
    pub(super) reserved: Amount,
    /// Where it is on disk. One that a follower forwarded is on that follower's disk instead.
    pub(super) record: Option<Location>,
    /// Whether this node has it on disk as one that it took from a client.
    pub(super) acknowledged: bool,
    /// Whether it stands by for no longer than the least time.
    pub(super) hurried: bool,
    pub(super) standing: Standing,
    /// How often this follower has forwarded it again.
    pub(super) resends: u8,
}

impl Pending {
    /// The locked contract that it calls.
    pub(crate) fn awaited(&self) -> Option<Address> {
        self.transaction.body().action.call().filter(|_| self.waits).map(|call| call.contract)
    }
}

/// A transaction above this size is bulky.
pub(crate) const BULKY_BYTES: usize = 2 << 10;

/// Whether it is a call as large and as dear as a piece of a list. A block can hold many times more than it can run.
pub(super) fn is_upload(transaction: &Transaction) -> bool {
    let is_dear = transaction.body().action.call().is_some_and(|it| it.max_units > Units(500));
    is_dear && transaction.size_bytes() > BULKY_BYTES / 2
}

/// Which queue of the outbox a transaction waits in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Reserved,
    Cancels,
    Urgent,
    Ordinary,
    /// Ordinary for a block, but large, or behind a large one of its sender. An import is made of these.
    Bulky,
    Waiting,
}

impl Class {
    /// Every class, the most pressing first.
    pub(crate) const ALL: [Self; 6] =
        [Self::Reserved, Self::Cancels, Self::Urgent, Self::Ordinary, Self::Bulky, Self::Waiting];

    pub(crate) fn kind(self) -> BatchKind {
        match self {
            Self::Reserved => BatchKind::Reserved,
            Self::Cancels => BatchKind::Cancels,
            Self::Urgent => BatchKind::Urgent,
            Self::Ordinary | Self::Bulky => BatchKind::Ordinary,
            Self::Waiting => BatchKind::Waiting,
        }
    }

    /// Whether it gets only what the others leave of the links.
    pub(crate) fn in_background(self) -> bool {
        matches!(self, Self::Bulky | Self::Waiting)
    }
}

/// Those who are each sure of some room in the reserved or the urgent class. A number is a reservation's position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Share {
    /// In the reserved class.
    Board(usize),
    /// The calls of anyone to a reserved contract that has no board, and what a board has no room for.
    Callers(usize),
    TopUps,
    Stops,
}

/// What this node does about a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// It leaves it to another node for now.
    Standby,
    /// It sees it into a block.
    Active,
    /// The same, but its nonce is known to be used, so it leaves its room to others.
    WrittenOff,
}

/// The pool, for looking transactions up from any thread.
#[derive(Debug, Clone, Default)]
pub struct Pool(Arc<RwLock<Contents>>);

impl Pool {
    /// Whether the transaction awaits a block here.
    pub fn contains(&self, id: TxId) -> bool {
        self.0.read().get(id).is_some()
    }

    /// Whether each of `transactions` calls a contract for which some call in the pool must wait.
    pub fn has_lines_for(&self, transactions: &[Transaction]) -> bool {
        transactions.iter().all(|it| {
            it.body()
                .action
                .call()
                .is_some_and(|call| self.lock().lines.contains_key(&call.contract))
        })
    }

    /// The transaction, if it awaits a block here.
    pub fn get(&self, id: TxId) -> Option<Transaction> {
        self.0.read().get(id).map(|pending| Transaction::clone(&pending.transaction))
    }

    /// A nonce above every counted one that the sender's pending transactions use or cancel. It is
    /// zero if none is pending.
    pub fn next_nonce(&self, sender: Address) -> Nonce {
        self.0.read().senders.get(&sender.0).map_or(Nonce::ZERO, |sender| sender.next_nonce)
    }

    /// What `tell` makes of each of `transactions` and of the pool's copy, whose signature may differ.
    pub fn look_up<T>(
        &self,
        transactions: &[Transaction],
        tell: impl Fn(&Transaction, Option<&Transaction>) -> T,
    ) -> Vec<T> {
        let mut told = Vec::with_capacity(transactions.len());
        for group in transactions.chunks(WARMED_KEYS) {
            let pool = self.0.read();
            pool.by_id.warm(group.iter().map(|it| it.id().0));
            let copy = |id| pool.get(id).map(|pending| &*pending.transaction);
            told.extend(group.iter().map(|it| tell(it, copy(it.id()))));
        }
        told
    }

    /// All that awaits a block, each sender's by nonce.
    pub(crate) fn all(&self) -> Vec<Pending> {
        let mut all: Vec<_> = self.0.read().by_id.values().map(|it| it.pending.clone()).collect();
        all.sort_by_cached_key(|it| (it.transaction.body().nonce, it.transaction.id()));
        all
    }

    /// The same, without what stands by, and without what is written off, which goes at its own pace.
    pub(crate) fn being_sent(&self) -> Vec<Pending> {
        self.all().into_iter().filter(|pending| pending.standing == Standing::Active).collect()
    }

    /// What `tell` says of each transaction that has reserved money, in no order.
    pub(super) fn reserving<T>(&self, tell: impl Fn(&Transaction) -> T) -> Vec<T> {
        let pool = self.0.read();
        let reserving = pool.by_id.values().filter(|it| it.pending.reserved > Amount::ZERO);
        reserving.map(|it| tell(&it.pending.transaction)).collect()
    }

    pub(super) fn lock(&self) -> RwLockWriteGuard<'_, Contents> {
        self.0.write()
    }
}

/// How much the pool holds.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) transactions: u64,
    pub(crate) bytes: u64,
    /// Of the active ones, by kind.
    weights: [Units; BatchKind::ALL.len()],
}

impl Load {
    pub(crate) fn weight(&self, kind: BatchKind) -> Units {
        self.weights[kind as usize]
    }
}

/// What is kept of a sender for as long as any of their transactions is pending.
#[derive(Debug, Default)]
struct Sender {
    /// The weight of their [uploads](is_upload) that go as ordinary transactions.
    uploads: Units,
    transactions: u32,
    bulky: u32,
    defences: Vec<Defence>,
    reserved: Amount,
    /// The part of that which cancels have.
    reserved_by_cancels: Amount,
    next_nonce: Nonce,
    /// Nonces that have one target beyond those in [`Contents::claims`].
    targets: NearNonces,
    /// How many of their claims are there.
    listed_claims: u32,
}

#[derive(Debug)]
struct Row {
    pending: Pending,
    /// The position of its sender's row.
    sender: usize,
}

/// How many pending transactions have to do with one nonce of a sender.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct Claims {
    /// Those that have it, and are no cancels.
    pub(super) targets: u32,
    /// The cancels that have it.
    pub(super) cancels: u32,
    /// The cancels that name it.
    pub(super) naming: u32,
}

/// One sender's calls to one locked contract.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
struct Caller {
    bytes: u64,
    /// How many of them are not light.
    heavy: u32,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    by_id: Table<Row>,
    senders: Table<Sender>,
    /// All but those that the senders' rows hold.
    claims: HashMap<(Address, Nonce), Claims>,
    /// How many pending cancels of a sender have the one nonce and name the other. Each is counted
    /// in both directions.
    cancel_links: BTreeMap<(Address, Nonce, Nonce), u32>,
    /// The size of the calls to each locked contract.
    awaiting: HashMap<Address, u64>,
    /// By contract and sender.
    callers: HashMap<(Address, Address), Caller>,
    /// The size of the active calls to each locked contract, and of all the light ones among them.
    lines: HashMap<Address, u64>,
    light_bytes: u64,
    /// The weight of the active transactions in each.
    shares: HashMap<Share, u64>,
    /// How many pending transactions each record of the inbox's log holds.
    records: BTreeMap<Location, u64>,
    pub(super) load: Load,
}

impl Contents {
    pub(super) fn get(&self, id: TxId) -> Option<&Pending> {
        self.by_id.get(&id.0).map(|row| &row.pending)
    }

    /// The most that the sender's pending transactions can take.
    pub(super) fn reserved(&self, sender: Address) -> Amount {
        self.senders.get(&sender.0).map_or(Amount::ZERO, |sender| sender.reserved)
    }

    pub(super) fn reserved_by_cancels(&self, sender: Address) -> Amount {
        self.senders.get(&sender.0).map_or(Amount::ZERO, |sender| sender.reserved_by_cancels)
    }

    /// How many of a sender's transactions are pending, and the defences among them.
    pub(super) fn defences(&self, sender: Address) -> (u32, &[Defence]) {
        self.senders.get(&sender.0).map_or((0, &[]), |it| (it.transactions, &it.defences))
    }

    pub(super) fn claims(&self, sender: Address, nonce: Nonce) -> Claims {
        let Some(row) = self.senders.get(&sender.0) else { return Claims::default() };
        let listed = (row.listed_claims > 0).then(|| self.claims.get(&(sender, nonce))).flatten();
        let listed = listed.copied().unwrap_or_default();
        Claims { targets: listed.targets + u32::from(row.targets.contains(nonce)), ..listed }
    }

    /// Whether a new cancel names a pending cancel or is named by one, and that joins more cancels
    /// than a leader takes along with their target. The last of those could miss the target's block.
    pub(super) fn makes_long_chain(&self, cancel: &Transaction) -> bool {
        let (sender, own) = (cancel.body().sender, cancel.body().nonce);
        let Action::Cancel { nonce: named } = cancel.body().action else { return false };
        let is_link = self.claims(sender, named).cancels > 0 || self.claims(sender, own).naming > 0;
        if named == own || !is_link {
            return false;
        }
        let (mut joined, mut visited, mut ends) = (vec![own, named], 0, 0);
        while let Some(&nonce) = joined.get(visited) {
            let all = (sender, nonce, Nonce::ZERO)..=(sender, nonce, Nonce(u64::MAX));
            for (&(.., other), count) in self.cancel_links.range(all) {
                // Each pending cancel is met from both of its ends.
                ends += count;
                if ends > 2 * (MAX_RIVALS - 1) {
                    return true;
                }
                joined.extend((!joined.contains(&other)).then_some(other));
            }
            visited += 1;
        }
        false
    }

    pub(super) fn bytes_awaiting(&self, contract: Address) -> u64 {
        self.awaiting.get(&contract).copied().unwrap_or(0)
    }

    /// Whether a call to a locked contract is light. None is after one that is not, or it would
    /// overtake that.
    pub(super) fn is_light(&self, contract: Address, call: &Transaction) -> bool {
        let caller = self.callers.get(&(contract, call.body().sender)).copied().unwrap_or_default();
        caller.heavy == 0 && caller.bytes as usize + call.size_bytes() <= BULKY_BYTES
    }

    /// Whether at least `bytes` are ahead of a new call, in each order that would serve it. The
    /// order of light calls may have only half of the turns.
    pub(super) fn is_behind(&self, pending: &Pending, bytes: u64) -> bool {
        let own = pending.awaited().and_then(|it| self.lines.get(&it)).copied().unwrap_or(0);
        own * self.lines.len() as u64 >= bytes
            && (!pending.is_light || 2 * self.light_bytes >= bytes)
            && self.lines.values().map(|&line| line.min(own)).sum::<u64>() >= bytes
    }

    pub(super) fn weight_of(&self, share: Share) -> Units {
        Units(self.shares.get(&share).copied().unwrap_or(0))
    }

    /// Whether a transaction is large, or must not overtake a large one.
    pub(super) fn is_bulky(&self, transaction: &Transaction) -> bool {
        let sender = self.senders.get(&transaction.body().sender.0);
        transaction.size_bytes() > BULKY_BYTES || sender.is_some_and(|sender| sender.bulky > 0)
    }

    pub(super) fn uploads_of(&self, sender: Address) -> Units {
        self.senders.get(&sender.0).map_or(Units::ZERO, |sender| sender.uploads)
    }

    /// The first record that holds a pending transaction.
    pub(super) fn first_record(&self) -> Option<Location> {
        self.records.keys().next().copied()
    }

    /// Has the processor fetch the places of a few transactions that are about to be judged.
    pub(super) fn warm(&self, transactions: &[Arc<Transaction>]) {
        self.by_id.warm(transactions.iter().map(|it| it.id().0));
        self.senders.warm(transactions.iter().map(|it| it.body().sender.0));
    }

    /// Adds a transaction that is not in the pool.
    pub(super) fn insert(&mut self, pending: Pending) {
        let sender = self.senders.find_or_add(pending.transaction.body().sender.0, Sender::default);
        self.count(&pending, sender, 1);
        self.tally(&pending, sender, 1);
        self.by_id.find_or_add(pending.transaction.id().0, || Row { pending, sender });
    }

    /// Changes a transaction, if it is in the pool, and returns what it has become.
    pub(super) fn update(
        &mut self,
        id: TxId,
        change: impl FnOnce(&mut Pending),
    ) -> Option<Pending> {
        let at = self.by_id.position(&id.0)?;
        let Row { ref mut pending, sender } = self.by_id[at];
        let before = pending.clone();
        change(pending);
        let after = pending.clone();
        self.count(&before, sender, -1);
        self.count(&after, sender, 1);
        Some(after)
    }

    /// Drops those of `transactions` that are in the pool.
    pub(super) fn remove(&mut self, transactions: &[Transaction]) {
        let mut removed = Vec::new();
        // Each loop is short, so that its cache misses overlap.
        for group in transactions.chunks(WARMED_KEYS) {
            self.by_id.warm(group.iter().map(|it| it.id().0));
            removed.extend(group.iter().filter_map(|it| {
                let row = self.by_id.remove(self.by_id.position(&it.id().0)?);
                warm(&*row.pending.transaction);
                Some(row)
            }));
            self.senders.warm(removed.iter().map(|it| it.pending.transaction.body().sender.0));
            for &Row { ref pending, sender } in &removed {
                self.count(pending, sender, -1);
                self.tally(pending, sender, -1);
            }
            removed.clear();
        }
    }

    /// Counts what no update changes, as a transaction comes or goes.
    fn tally(&mut self, pending: &Pending, at: usize, sign: i32) {
        let (body, sender) = (pending.transaction.body(), &mut self.senders[at]);
        let is_bulky = pending.transaction.size_bytes() > BULKY_BYTES;
        sender.transactions = sender.transactions.strict_add_signed(sign);
        sender.bulky = sender.bulky.strict_add_signed(sign * i32::from(is_bulky));
        if let Some(defence) = defence(&pending.transaction) {
            match sender.defences.iter().position(|it| *it == defence) {
                Some(at) if sign < 0 => _ = sender.defences.swap_remove(at),
                _ => sender.defences.push(defence),
            }
        }
        let cancelled = if let Action::Cancel { nonce } = body.action { nonce } else { body.nonce };
        for nonce in [body.nonce, cancelled].into_iter().filter(|it| it.0 < COUNTED_NONCES) {
            sender.next_nonce = sender.next_nonce.max(nonce.next());
        }
        let mut claim = |nonce, count: fn(&mut Claims) -> &mut u32| {
            sender.listed_claims = sender.listed_claims.strict_add_signed(sign);
            change(&mut self.claims, (body.sender, nonce), |it| {
                *count(it) = count(it).strict_add_signed(sign);
            });
        };
        if let Action::Cancel { nonce } = body.action {
            claim(body.nonce, |it| &mut it.cancels);
            claim(nonce, |it| &mut it.naming);
            for link in [(body.sender, body.nonce, nonce), (body.sender, nonce, body.nonce)] {
                let count = self.cancel_links.entry(link).or_default();
                *count = count.strict_add_signed(sign);
                if *count == 0 {
                    self.cancel_links.remove(&link);
                }
            }
        } else {
            let near = if sign > 0 { NearNonces::insert } else { NearNonces::remove };
            if !near(&mut sender.targets, body.nonce) {
                claim(body.nonce, |it| &mut it.targets);
            }
        }
        if sender.transactions == 0 {
            self.senders.remove(at);
        }
        if let Some(contract) = pending.awaited() {
            let bytes = i64::from(sign) * pending.transaction.size_bytes() as i64;
            change(&mut self.awaiting, contract, |it| *it = it.strict_add_signed(bytes));
            change(&mut self.callers, (contract, body.sender), |it| {
                it.bytes = it.bytes.strict_add_signed(bytes);
                it.heavy = it.heavy.strict_add_signed(sign * i32::from(!pending.is_light));
            });
        }
    }

    /// Counts what a transaction takes of the way to a block, while it is active.
    fn weigh(&mut self, pending: &Pending, sign: i64) {
        if pending.standing != Standing::Active {
            return;
        }
        let add = |sum: &mut u64, amount: u64| *sum = sum.strict_add_signed(sign * amount as i64);
        add(&mut self.load.weights[pending.class.kind() as usize].0, pending.weight.0);
        if let Some(share) = pending.share {
            change(&mut self.shares, share, |it| add(it, pending.weight.0));
        } else if let Some(contract) = pending.awaited() {
            let bytes = pending.transaction.size_bytes() as u64;
            change(&mut self.lines, contract, |it| add(it, bytes));
            add(&mut self.light_bytes, bytes * u64::from(pending.is_light));
        }
    }

    /// Counts what an update may change.
    fn count(&mut self, pending: &Pending, sender: usize, sign: i64) {
        let bytes = sign * pending.transaction.size_bytes() as i64;
        self.load.transactions = self.load.transactions.strict_add_signed(sign);
        self.load.bytes = self.load.bytes.strict_add_signed(bytes);
        self.weigh(pending, sign);
        if let Some(record) = pending.record {
            let count = self.records.entry(record).or_default();
            *count = count.strict_add_signed(sign);
            if *count == 0 {
                self.records.remove(&record);
            }
        }
        let add = |sum| if sign > 0 { sum + pending.reserved } else { sum - pending.reserved };
        let sender = &mut self.senders[sender];
        sender.reserved = add(sender.reserved);
        if pending.class.kind() == BatchKind::Ordinary && is_upload(&pending.transaction) {
            sender.uploads.0 = sender.uploads.0.strict_add_signed(sign * pending.weight.0 as i64);
        }
        if matches!(pending.transaction.body().action, Action::Cancel { .. }) {
            sender.reserved_by_cancels = add(sender.reserved_by_cancels);
        }
    }
}

/// A change that defends a member's account, with the key that has signed it.
type Defence = (Address, KeyChange);

pub(super) fn defence(transaction: &Transaction) -> Option<Defence> {
    let Action::Keys(change) = &transaction.body().action else { return None };
    change.is_defence().then(|| (transaction.body().signer(), change.clone()))
}

/// Changes a count in a map that keeps none of zero.
fn change<K: Hash + Eq, V: Default + PartialEq>(
    counts: &mut HashMap<K, V>,
    key: K,
    change: impl FnOnce(&mut V),
) {
    let mut entry = match counts.entry(key) {
        hash_map::Entry::Occupied(entry) => entry,
        vacant => vacant.insert(V::default()),
    };
    change(entry.get_mut());
    if *entry.get() == V::default() {
        entry.remove();
    }
}

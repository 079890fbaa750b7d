//! The accounts' rows, in a flat table in front of their tree.
//!
//! A block's changes gather here until `commit`, which writes them in one sorted pass. A credit
//! does not read its row: that pass adds it to whatever it finds. So a block of transfers looks up
//! only its senders, and a recipient's bucket is fetched once. The block's weight bounds the table.

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::BorshSerialize;
use hashbrown::DefaultHashBuilder;
use marrowgate_proof::layout::token_namesake_key;
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount, Positions};

use crate::Result;
use crate::world::accounts::AccountRow;
use crate::world::namesakes;
use crate::world::table::decode;

/// A credit touches only the first of its two cache lines.
#[derive(Clone)]
#[repr(C, align(64))]
struct Slot {
    address: Address,
    /// Until it is read, `row` holds only the credits that it has had.
    is_read: bool,
    is_changed: bool,
    row: AccountRow,
}

impl Slot {
    fn read(&mut self, stored: Option<AccountRow>) {
        (self.row, self.is_read) = (stored.unwrap_or_default().credited(self.row.base), true);
    }

    /// Adds its new row to `out`, given the one that is stored.
    fn write(&self, stored: Option<&[u8]>, out: &mut Vec<u8>) -> Option<()> {
        if self.is_read { self.row.serialize(out).ok() } else { credit(stored, self.row.base, out) }
    }
}

/// Adds to `out` the `stored` row with a larger base, which is what a row begins with.
#[inline]
fn credit(stored: Option<&[u8]>, amount: Amount, out: &mut Vec<u8>) -> Option<()> {
    const UNUSED: &[u8] = &[0; 17];
    let (&base, nonces) = stored.unwrap_or(UNUSED).split_first_chunk()?;
    out.extend_from_slice(&(Amount(u128::from_le_bytes(base)) + amount).0.to_le_bytes());
    out.extend_from_slice(nonces);
    Some(())
}

/// How many accounts are brought into the processor's cache together.
pub(crate) const WARMED_ROWS: usize = 128;

#[derive(Clone)]
pub(crate) struct Rows {
    tree: Tree,
    /// Under rules that set [`namesakes`] aside.
    namesakes: Option<Tree>,
    /// Whether members' accounts lie in the first tree, though one guardian's all have the same name.
    pub(crate) keeps_members_together: bool,
    /// Whether a namesake's key ends in its address, as in a token.
    pub(crate) lists_namesakes: bool,
    /// How many rows commits have written there. Only its growth means anything.
    pub(crate) namesakes_written: u64,
    /// How often commits have written a namesake, or given a new member's account a name that a stranger's has.
    /// Only then can it matter which rows were written together. Only its growth means anything.
    pub(crate) shared_names: u64,
    /// In the order in which they were first named, so no hash order shows.
    slots: Vec<Slot>,
    index: Positions,
    hasher: DefaultHashBuilder,
    /// The slot that was last asked for, since a transaction asks for its sender's several times.
    last: usize,
}

impl Rows {
    pub(crate) fn new(tree: Tree, namesakes: Option<Tree>) -> Self {
        let (slots, index, hasher) = Default::default();
        Self {
            tree,
            namesakes,
            keeps_members_together: false,
            lists_namesakes: false,
            namesakes_written: 0,
            shared_names: 0,
            slots,
            index,
            hasher,
            last: 0,
        }
    }

    /// The first tree as of the last commit.
    pub(crate) fn committed(&self) -> &Tree {
        &self.tree
    }

    /// The tree of namesakes as of the last commit, if there are any.
    pub(crate) fn namesakes(&self) -> Option<&Tree> {
        self.namesakes.as_ref().filter(|tree| !tree.is_empty())
    }

    fn namesake_key(&self, address: Address) -> Vec<u8> {
        if self.lists_namesakes {
            token_namesake_key(address)
        } else {
            namesakes::key(address).into()
        }
    }

    /// Begins to keep new namesakes apart. The rows must be committed.
    pub(crate) fn set_namesakes_aside(&mut self) {
        self.namesakes = Some(self.tree.store().tree());
    }

    #[inline]
    fn tag(&self, address: &Address) -> u32 {
        Positions::tag(&self.hasher, &address.0)
    }

    /// The position of an account's slot, which is made if it has none.
    #[inline]
    fn find(&mut self, address: Address) -> usize {
        if self.slots.get(self.last).is_none_or(|slot| slot.address != address) {
            self.last = self.look_up(address);
        }
        self.last
    }

    #[inline]
    fn look_up(&mut self, address: Address) -> usize {
        let (tag, slots) = (self.tag(&address), &mut self.slots);
        let at = self.index.find_or_add(tag, slots.len(), |at| slots[at].address == address);
        if at == slots.len() {
            let row = AccountRow::default();
            slots.push(Slot { address, is_read: false, is_changed: false, row });
        }
        at
    }

    #[inline]
    fn read(&mut self, address: Address) -> Result<&mut Slot> {
        let at = self.find(address);
        if !self.slots[at].is_read {
            self.read_alone(at)?;
        }
        Ok(&mut self.slots[at])
    }

    #[cold]
    fn read_alone(&mut self, at: usize) -> Result<()> {
        let stored = self.tree.get(&self.slots[at].address.0)?;
        self.fill(at, stored.map(|value| decode(&value.bytes)).transpose()?)
    }

    /// Reads a slot, given what the first tree has for it.
    fn fill(&mut self, at: usize, mut stored: Option<AccountRow>) -> Result<()> {
        if let (None, Some(tree)) = (stored, self.namesakes()) {
            let value = tree.get(&self.namesake_key(self.slots[at].address))?;
            stored = value.map(|value| decode(&value.bytes)).transpose()?;
        }
        self.slots[at].read(stored);
        Ok(())
    }

    /// An account's row, which is empty if it was never used.
    #[inline]
    pub(crate) fn get(&mut self, address: Address) -> Result<&AccountRow> {
        Ok(&self.read(address)?.row)
    }

    /// The same, to change it.
    #[inline]
    pub(crate) fn get_mut(&mut self, address: Address) -> Result<&mut AccountRow> {
        let slot = self.read(address)?;
        slot.is_changed = true;
        Ok(&mut slot.row)
    }

    #[inline]
    pub(crate) fn credit(&mut self, address: Address, amount: Amount) {
        let at = self.find(address);
        let slot = &mut self.slots[at];
        slot.row.base += amount;
        slot.is_changed = true;
    }

    /// Reads many rows in one sorted pass.
    pub(crate) fn prefetch(&mut self, addresses: impl IntoIterator<Item = Address>) -> Result<()> {
        let (mut addresses, mut group, mut unread) =
            (addresses.into_iter(), Vec::new(), Vec::new());
        loop {
            group.extend(addresses.by_ref().take(WARMED_ROWS));
            if group.is_empty() {
                break;
            }
            self.warm(&group);
            for address in group.drain(..) {
                let (known, at) = (self.slots.len(), self.look_up(address));
                if at == known || !self.slots[at].is_read && self.slots[at].is_changed {
                    unread.push(at);
                }
            }
        }
        let unread = self.sorted(unread.into_iter());
        let keys = Vec::from_iter(unread.iter().map(|&at| self.slots[at].address.0));
        for (at, stored) in unread.into_iter().zip(self.tree.read_many(&keys, decode)?) {
            self.fill(at, stored.transpose()?)?;
        }
        Ok(())
    }

    /// Brings slots into the processor's cache. Their misses overlap here, as they do not when the
    /// rows are used one after another.
    pub(crate) fn warm(&self, addresses: &[Address]) {
        // Each loop is short and has no branch to mispredict, so many loads are under way at once.
        let (mut all, count) = ([0; WARMED_ROWS], addresses.len().min(WARMED_ROWS));
        let found = &mut all[..count];
        found.iter_mut().zip(addresses).for_each(|(it, address)| *it = self.tag(address));
        found.iter_mut().for_each(|it| *it = self.index.guess(*it) as u32);
        let slots = found.iter().filter_map(|&at| self.slots.get(at as usize));
        black_box(slots.fold(false, |any, slot| any | slot.is_read | slot.row.has_nonces()));
    }

    /// Makes room for this many more accounts. Memory that is never touched costs nothing.
    pub(crate) fn reserve(&mut self, count: usize) {
        self.slots.reserve(count);
    }

    /// Each of these positions once, in the order of their addresses.
    fn sorted(&self, positions: impl Iterator<Item = usize>) -> Vec<usize> {
        // An address's first bytes decide nearly every pair, and whole words sort fastest.
        let address = |word: u64| &self.slots[word as u32 as usize].address.0;
        let start = |at: usize| u32::from_be_bytes(self.slots[at].address.0.as_chunks().0[0]);
        let mut words = Vec::from_iter(positions.map(|at| u64::from(start(at)) << 32 | at as u64));
        words.sort_unstable();
        words.dedup();
        for alike in words.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
            // Members' accounts all start alike. Copying each address once spares most visits to slots.
            alike.sort_by_cached_key(|&word| {
                let halves = address(word).as_chunks().0;
                (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
            });
        }
        words.into_iter().map(|word| word as u32 as usize).collect()
    }

    /// Writes the changes, empties the table and gives the tree.
    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        let changed = self.sorted((0..self.slots.len()).filter(|&at| self.slots[at].is_changed));
        let changed = Vec::from_iter(changed.into_iter().map(|at| self.slots[at].clone()));
        (self.slots, self.index) = Default::default();
        self.write(&changed, |slot| &slot.address, Slot::write)?;
        Ok(&self.tree)
    }

    /// Adds credits to their rows in one pass, with no table between. Their addresses strictly ascend.
    pub(crate) fn merge(&mut self, credits: &[(Address, Amount)]) -> Result<()> {
        if !self.slots.is_empty() {
            // Which of two new accounts is the namesake depends on their being written together.
            credits.iter().for_each(|&(to, amount)| self.credit(to, amount));
            return self.commit().map(drop);
        }
        self.write(credits, |(to, _)| to, |&(_, amount), stored, out| credit(stored, amount, out))
    }

    /// Makes `changes`, whose addresses ascend. `make` gives a row's new bytes from those that are stored.
    fn write<T: Sync>(
        &mut self,
        changes: &[T],
        address: impl Fn(&T) -> &Address,
        make: impl Fn(&T, Option<&[u8]>, &mut Vec<u8>) -> Option<()> + Sync,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        // A credit does not know where its row lies. So all go into the first tree, and the
        // namesakes among those that it lacked then come out again.
        let lacked = Vec::from_iter(changes.iter().map(|_| AtomicBool::new(false)));
        self.tree.rewrite(
            changes.iter().map(|it| &address(it).0[..]),
            &|number, stored, out| {
                lacked[number].store(stored.is_none(), Relaxed);
                make(&changes[number], stored, out)
            },
        )?;
        let Some(tree) = &self.namesakes else { return Ok(()) };
        let ends = [&changes[0], &changes[changes.len() - 1]].map(&address);
        if self.keeps_members_together && tree.is_empty() && namesakes::span_only_members(ends) {
            let has_new = lacked.iter().any(|it| it.load(Relaxed));
            self.shared_names +=
                u64::from(has_new && namesakes::has_stranger(&self.tree, ends[0])?);
            return Ok(());
        }
        let new = changes.iter().zip(lacked).filter(|(_, lacked)| lacked.load(Relaxed));
        let mut new = Vec::from_iter(new.map(|(change, _)| (*address(change), change)));
        let mut found = Vec::new();
        if self.keeps_members_together {
            for siblings in new.chunk_by(|one, other| one.0.sponsor() == other.0.sponsor()) {
                self.shared_names +=
                    u64::from(namesakes::has_stranger(&self.tree, &siblings[0].0)?);
            }
            (new, found) = namesakes::apart_from_members(tree, &new)?;
        }
        found.extend(namesakes::among(&self.tree, &new)?);
        self.tree.update(found.iter().map(|(address, _)| (address.0, None)))?;
        let mut found =
            Vec::from_iter(found.iter().map(|&(it, change)| (self.namesake_key(it), change)));
        found.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        let tree = self.namesakes.as_mut().expect("it was there");
        self.namesakes_written += found.len() as u64;
        self.shared_names += found.len() as u64;
        Ok(tree.rewrite(found.iter().map(|(key, _)| &key[..]), &|number, stored, out| {
            make(found[number].1, stored, out)
        })?)
    }

    /// How many rows of the first tree are not before `first` and are before `last`, as of the last commit.
    pub(crate) fn count_between(&self, first: Address, last: Address) -> Result<u64> {
        Ok(self.tree.rank(&last.0)? - self.tree.rank(&first.0)?)
    }

    pub(crate) fn cached_rows(&self) -> usize {
        self.slots.len()
    }

    /// Every row, as of the last commit.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Result<AccountRow>> + use<> {
        let namesakes = self.namesakes().map(Tree::iter).into_iter().flatten();
        self.tree.iter().chain(namesakes).map(|entry| decode(&entry?.1.bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use marrowgate_state::{Store, Value};
    use marrowgate_types::encode;
    use proptest::prelude::*;

    use super::*;

    /// Many share their first bytes.
    fn address(number: u16) -> Address {
        let mut bytes = [number as u8 % 7; 32];
        bytes[30..].copy_from_slice(&(number % 3_000).to_le_bytes());
        Address(bytes)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn any_use_gives_the_rows_of_plain_writes(moves: Vec<(u8, u16, u16)>, aside_at in 0..150usize) {
            let store = Store::in_memory();
            let (mut rows, mut model) = (Rows::new(store.tree(), None), BTreeMap::<_, u128>::new());
            // Those of the first tree: all from before, and each free name's lowest at a commit.
            let mut firsts = BTreeSet::<Address>::new();
            let mut settle = |model: &BTreeMap<Address, u128>, is_aside: bool| {
                let mut names = BTreeSet::from_iter(firsts.iter().map(|it| it.0[..6].to_vec()));
                firsts.extend(model.keys().filter(|it| !is_aside || names.insert(it.0[..6].to_vec())));
                firsts.clone()
            };
            for (number, (kind, first, count)) in moves.into_iter().enumerate() {
                if number == aside_at {
                    rows.commit()?;
                    settle(&model, false);
                    rows.set_namesakes_aside();
                }
                let named = (0..count % 2_500).map(|step| address(first.wrapping_add(step)));
                match kind % 5 {
                    0 => for to in named {
                        rows.credit(to, Amount(count.into()));
                        *model.entry(to).or_default() += u128::from(count);
                    },
                    1 => for from in named.take(40) {
                        rows.get_mut(from)?.base.0 /= 2;
                        *model.entry(from).or_default() /= 2;
                    },
                    2 => for one in named {
                        prop_assert_eq!(rows.get(one)?.base.0, model.get(&one).copied().unwrap_or(0));
                    },
                    3 => rows.prefetch(named.clone().chain(named))?,
                    _ => {
                        rows.commit()?;
                        settle(&model, rows.namesakes.is_some());
                    }
                }
            }
            let row = |base| Value::new(encode(&AccountRow::default().credited(Amount(base))));
            let (mut plain, mut aside, first) = (store.tree(), store.tree(), rows.commit()?.clone());
            let firsts = settle(&model, rows.namesakes.is_some());
            for (address, base) in model {
                if firsts.contains(&address) {
                    plain.update([(address.0, Some(row(base)))])?;
                } else {
                    aside.update([(namesakes::key(address), Some(row(base)))])?;
                }
            }
            prop_assert_eq!(first.root(), plain.root());
            if let Some(tree) = rows.namesakes {
                prop_assert_eq!(tree.root(), aside.root());
            }
        }
    }
}

//! Layers: the credits of long computations, staged step by step and published in constant time.
//!
//! All layers share one tree, ordered by account and then by layer. So one lookup finds an
//! account's credits however many layers there are. A layer's row says whether they count.
//!
//! A sweep goes round that tree, folding what is published and deleting what was dropped.
//! Each credit leaves the tree exactly once, by the sweep or by `take`.

mod credits;
mod paid;
mod payees;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use marrowgate_proof::layout::Stage;
use marrowgate_state::Tree;
use marrowgate_types::{Address, Amount};

pub(crate) use self::credits::Credits;
pub use self::paid::Paid;
pub(crate) use self::payees::Payees;
use crate::world::table::{Table, decode, numbered, plain_row};
use crate::{Fault, Result};

/// A computation keeps this many credits in its frozen state, and lands as many directly.
pub(crate) const MAX_DIRECT_CREDITS: usize = 256;

/// Credits are staged and folded this many at a time, so that the work stays in the processor's
/// cache and its memory does not grow with `block_units`.
pub(crate) const SLICE_CREDITS: usize = 4096;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Layer {
    pub(crate) stage: Stage,
    /// How many are still in the tree: at least one.
    credits: u64,
}
plain_row!(Layer);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LayersHeader {
    next_number: u64,
    staged: u64,
    pub(crate) published: u64,
    dropped: u64,
    /// Credits staged in the last block, which the next one's first sweep makes up for.
    fresh: u64,
    /// The key at which the sweep goes on.
    cursor: Vec<u8>,
}

impl LayersHeader {
    fn count(&mut self, stage: Stage) -> &mut u64 {
        match stage {
            Stage::Staged => &mut self.staged,
            Stage::Published => &mut self.published,
            Stage::Dropped => &mut self.dropped,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Layers {
    pub(crate) header: LayersHeader,
    pub(crate) rows: Table<8, Layer>,
    credits: Tree,
    /// The accounts whose published credits are folded already, and may still be in the tree.
    taken: BTreeSet<Address>,
    /// The keys that the next commit removes.
    spent: Vec<[u8; 40]>,
    /// How many staged credits [`Self::take`] has read past. Only its growth means anything.
    pub(crate) passed: u64,
    /// Only a block whose landings are watched has them.
    pub(crate) payees: Option<Payees>,
}

/// The account and the layer that a credit's key names.
#[inline]
pub(crate) fn parse_key(key: &[u8]) -> Result<(Address, [u8; 8])> {
    let parts = key.split_first_chunk().and_then(|(to, layer)| Some((*to, layer.try_into().ok()?)));
    let Some((to, layer)) = parts else { return Err(BAD_CREDIT) };
    Ok((Address(to), layer))
}

#[inline]
fn parse_amount(bytes: &[u8]) -> Result<Amount> {
    bytes.try_into().map(|bytes| Amount(u128::from_le_bytes(bytes))).map_err(|_| BAD_CREDIT)
}

impl Layers {
    pub(crate) fn new(header: LayersHeader, rows: Tree, credits: Tree) -> Self {
        Self {
            header,
            rows: Table::new(rows),
            credits,
            taken: BTreeSet::new(),
            spent: Vec::new(),
            passed: 0,
            payees: None,
        }
    }

    /// Adds credits to a layer, or to a new one, and gives its number. The next sweep makes up for
    /// those that are `fresh`.
    pub(crate) fn stage(
        &mut self,
        layer: Option<u64>,
        mut credits: Credits,
        is_fresh: bool,
    ) -> Result<u64> {
        let number = layer.unwrap_or(self.header.next_number);
        self.note(number, layer.is_none(), credits.merged());
        self.header.next_number = self.header.next_number.max(number + 1);
        let before = self.credits.len()?;
        for slice in credits.merged().chunks(SLICE_CREDITS) {
            let keys = Vec::from_iter(slice.iter().map(|&(to, _)| numbered(to, number)));
            self.credits.rewrite(keys.iter().map(|key| &key[..]), &|at, earlier, out| {
                let earlier = earlier.map_or(Ok(Amount::ZERO), parse_amount).ok()?;
                out.extend_from_slice(&(earlier + slice[at].1).0.to_le_bytes());
                Some(())
            })?;
        }
        let added = self.credits.len()? - before;
        let empty = Layer { stage: Stage::Staged, credits: 0 };
        self.rows.slot(number.to_be_bytes())?.get_or_insert(empty).credits += added;
        self.header.staged += added;
        self.header.fresh += if is_fresh { added } else { 0 };
        Ok(number)
    }

    /// The sum of what is `counted` of the chunks on the way to each of these credits in a layer, or in a new one.
    pub(crate) fn loads(
        &self,
        layer: Option<u64>,
        credits: &mut Credits,
        counted: fn(u64) -> u64,
    ) -> Result<u64> {
        let (number, mut reader) =
            (layer.unwrap_or(self.header.next_number), self.credits.reader()?);
        credits
            .merged()
            .iter()
            .map(|&(to, _)| Ok(counted(reader.seek(&numbered(to, number))?)))
            .sum()
    }

    /// Publishes or drops a staged layer.
    pub(crate) fn end(&mut self, number: u64, stage: Stage) -> Result<()> {
        self.take_notes(number);
        if stage == Stage::Published {
            // Accounts that were taken may have credits again.
            self.commit()?;
        }
        let layer = self.rows.slot(number.to_be_bytes())?.as_mut().ok_or(NO_LAYER)?;
        layer.stage = stage;
        self.header.staged -= layer.credits;
        *self.header.count(stage) += layer.credits;
        Ok(())
    }

    /// Removes an account's published credits, and gives their sum.
    pub(crate) fn take(&mut self, address: Address) -> Result<Amount> {
        let mut sum = Amount::ZERO;
        if self.header.published > 0 && self.taken.insert(address) {
            for entry in self.credits.range(&address.0, &[]) {
                let (key, value) = entry?;
                let stage = self.settle(parse_key(&key)?.1, 1)?;
                match stage {
                    Stage::Staged => self.passed += 1,
                    _ => self.spent.push(decode(&key)?),
                }
                if stage == Stage::Published {
                    sum += decode(&value.bytes)?;
                }
            }
        }
        Ok(sum)
    }

    /// Visits the amount of every published credit, as of the last commit.
    pub(crate) fn each_published(&mut self, mut visit: impl FnMut(Amount)) -> Result<()> {
        for entry in self.credits.range(&[], &[]) {
            let (key, value) = entry?;
            let layer = self.rows.get(parse_key(&key)?.1)?.ok_or(NO_LAYER)?;
            if layer.stage == Stage::Published {
                visit(decode(&value.bytes)?);
            }
        }
        Ok(())
    }

    /// Whether any credit waits for the sweep.
    pub(crate) fn has_backlog(&self) -> bool {
        self.header.published + self.header.dropped > 0
    }

    /// Whether the next sweep begins at the first credit.
    pub(crate) fn is_at_start(&self) -> bool {
        self.header.cursor.is_empty()
    }

    /// How many credits were just staged that the sweep must make up for. The caller then does so.
    pub(crate) fn take_fresh(&mut self) -> u64 {
        std::mem::take(&mut self.header.fresh)
    }

    /// Passes over `count` credits, and gives the published ones.
    pub(crate) fn sweep(&mut self, count: u64) -> Result<Vec<(Address, Amount)>> {
        let mut published = Vec::new();
        if !self.has_backlog() {
            return Ok(published);
        }
        self.commit()?;
        let from = std::mem::take(&mut self.header.cursor);
        let mut entries = self.credits.range(&[], &from);
        // Then a whole stretch of the tree goes, which need not be read a second time.
        let takes_all = self.header.staged == 0;
        let mut left = count;
        published.reserve(left.min(SLICE_CREDITS as u64) as usize);
        // A run of credits in one layer looks that up once.
        while left > 0
            && let Some((key, _)) = entries.peek()?
        {
            let (layer, before) = (parse_key(key)?.1, left);
            let stage = self.rows.get(layer)?.ok_or(NO_LAYER)?.stage;
            while left > 0
                && let Some((key, amount)) = entries.peek()?
                && let (to, its_layer) = parse_key(key)?
                && its_layer == layer
            {
                if stage != Stage::Staged && !takes_all {
                    self.spent.push(decode(key)?);
                }
                if stage == Stage::Published {
                    published.push((to, parse_amount(amount)?));
                }
                entries.pass();
                left -= 1;
            }
            self.settle(layer, before - left)?;
        }
        let next = entries.next().transpose()?.map(|(key, _)| key);
        if takes_all {
            self.credits.remove_range(&from, next.as_deref())?;
        }
        self.header.cursor = next.unwrap_or_default();
        self.commit()?;
        Ok(published)
    }

    /// Gives a layer's stage. Unless it is staged, `count` of its credits are counted as gone, and the
    /// caller removes them.
    fn settle(&mut self, layer: [u8; 8], count: u64) -> Result<Stage> {
        let row = self.rows.slot(layer)?;
        let Layer { stage, credits } = row.ok_or(NO_LAYER)?;
        if stage != Stage::Staged {
            *row = (credits > count).then(|| Layer { stage, credits: credits - count });
            *self.header.count(stage) -= count;
        }
        Ok(stage)
    }

    /// Writes the removals, and gives the tree of credits.
    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        for slice in std::mem::take(&mut self.spent).chunks(SLICE_CREDITS) {
            self.credits.update(slice.iter().map(|key| (key, None)))?;
        }
        self.taken.clear();
        if self.credits.is_empty() {
            // Then the state no longer shows how its balances were paid.
            self.header = LayersHeader::default();
        }
        Ok(&self.credits)
    }
}

const NO_LAYER: Fault = Fault::Corrupt("layer number");
const BAD_CREDIT: Fault = Fault::Corrupt("credit");

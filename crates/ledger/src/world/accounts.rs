//! Balances and nonces.
//!
//! A balance is its base plus its credits in published layers. A credit never reads the layers,
//! and a debit folds the account's credits only when its base falls short.
//!
//! Nonces are bits in 256-bit words. The highest word lies in the account's own row, so a sender
//! who counts upward changes one row a transaction.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, COUNTED_NONCES, NONCES_PER_WORD, Nonce, Transaction};

use crate::world::layers::{Layers, SLICE_CREDITS};
use crate::world::rows::Rows;
use crate::world::table::{Table, decode, numbered, plain_row};
use crate::{Fault, Result};

const COUNTED_WORDS: u64 = COUNTED_NONCES / NONCES_PER_WORD;

pub(crate) fn share_word(one: Nonce, other: Nonce) -> bool {
    one.0 / NONCES_PER_WORD == other.0 / NONCES_PER_WORD
}

/// Which of 256 consecutive nonces are used.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Word([u64; 4]);
plain_row!(Word);

impl Word {
    fn position(nonce: Nonce) -> (usize, u64) {
        ((nonce.0 % NONCES_PER_WORD / 64) as usize, 1 << (nonce.0 % 64))
    }

    fn has(self, nonce: Nonce) -> bool {
        let (limb, bit) = Self::position(nonce);
        self.0[limb] & bit != 0
    }

    fn with(mut self, nonce: Nonce) -> Self {
        let (limb, bit) = Self::position(nonce);
        self.0[limb] |= bit;
        self
    }

    /// One more than the highest used bit.
    fn length(self) -> u64 {
        let limbs = (0..).zip(self.0).filter(|&(_, limb)| limb != 0);
        limbs.last().map_or(0, |(index, limb)| 64 * index + u64::from(limb.ilog2()) + 1)
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub(crate) struct AccountRow {
    pub(crate) base: Amount,
    /// The highest word in use, and its number.
    highest: Option<(u64, Word)>,
}

impl AccountRow {
    /// Reads the part that lies beyond the base, for the sake of the processor's cache.
    pub(crate) fn has_nonces(&self) -> bool {
        self.highest.is_some()
    }

    pub(crate) fn credited(self, amount: Amount) -> Self {
        Self { base: self.base + amount, ..self }
    }
}

/// What using a nonce would mean.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NonceUse {
    Used,
    Unused,
    /// It is unused, and its word would take new storage.
    OpensWord,
}

/// What folding some credits took. It follows from the state alone.
#[derive(Clone, Copy)]
pub(crate) struct Folded {
    /// The rows that lay between the first credit's and the last's, any of which it may have copied.
    pub(crate) span: u64,
    /// The credits that went to rows in the other tree, which lie scattered.
    pub(crate) namesakes: u64,
    /// Whether the sweep has passed the last credit.
    pub(crate) has_come_round: bool,
}

impl Folded {
    /// That of accounts with nothing to fold.
    pub(crate) const NOTHING: Self = Self { span: 0, namesakes: 0, has_come_round: true };

    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            span: self.span + other.span,
            namesakes: self.namesakes + other.namesakes,
            has_come_round: self.has_come_round && other.has_come_round,
        }
    }
}

/// The balances in coins, or those in one token, which have no nonces.
#[derive(Clone)]
pub(crate) struct Accounts {
    pub(crate) rows: Rows,
    /// The words below each account's highest.
    pub(crate) words: Table<40, Word>,
    pub(crate) layers: Layers,
}

impl Accounts {
    pub(crate) fn row(&mut self, address: Address) -> Result<&AccountRow> {
        self.rows.get(address)
    }

    pub(crate) fn balance(&mut self, address: Address) -> Result<Amount> {
        let published = self.layers.take(address)?;
        self.credit(address, published)?;
        Ok(self.row(address)?.base)
    }

    pub(crate) fn credit(&mut self, address: Address, amount: Amount) -> Result<()> {
        if amount > Amount::ZERO {
            self.rows.credit(address, amount);
        }
        Ok(())
    }

    pub(crate) fn credit_all(&mut self, credits: &[(Address, Amount)]) -> Result<()> {
        credits.iter().try_for_each(|&(address, amount)| self.credit(address, amount))
    }

    /// The balance, if it does not cover `amount`. It folds what a debit would.
    pub(crate) fn lacking(&mut self, address: Address, amount: Amount) -> Result<Option<Amount>> {
        let base = self.row(address)?.base;
        let balance = if base < amount { self.balance(address)? } else { base };
        Ok((balance < amount).then_some(balance))
    }

    /// Takes `amount` if the balance covers it. Otherwise takes nothing, and gives the balance.
    pub(crate) fn try_debit(&mut self, address: Address, amount: Amount) -> Result<Option<Amount>> {
        if amount == Amount::ZERO {
            return Ok(None);
        }
        let row = self.rows.get_mut(address)?;
        if let Some(rest) = row.base.checked_sub(amount) {
            row.base = rest;
            return Ok(None);
        }
        let balance = self.balance(address)?;
        let Some(rest) = balance.checked_sub(amount) else { return Ok(Some(balance)) };
        self.rows.get_mut(address)?.base = rest;
        Ok(None)
    }

    /// Takes an amount that is known to be there.
    pub(crate) fn debit(&mut self, address: Address, amount: Amount) -> Result<()> {
        self.try_debit(address, amount)?.map_or(Ok(()), |_| Err(Fault::Corrupt("balance")))
    }

    /// Takes as much of `amount` as there is, and says how much that was.
    pub(crate) fn debit_up_to(&mut self, address: Address, amount: Amount) -> Result<Amount> {
        let Some(balance) = self.try_debit(address, amount)? else { return Ok(amount) };
        self.debit(address, balance)?;
        Ok(balance)
    }

    /// Moves about `count` published credits into the bases.
    pub(crate) fn fold(&mut self, count: u64) -> Result<Folded> {
        let (mut credits, namesakes) = (self.layers.sweep(count)?, self.rows.namesakes_written);
        let ends = credits.first().zip(credits.last());
        let span = ends.map_or(Ok(0), |(first, last)| self.rows.count_between(first.0, last.0))?;
        // An account's credits from several layers lie side by side.
        credits.dedup_by(|(to, amount), (earlier, sum)| {
            (to == earlier).then(|| *sum += *amount).is_some()
        });
        credits.chunks(SLICE_CREDITS).try_for_each(|slice| self.rows.merge(slice))?;
        let namesakes = self.rows.namesakes_written - namesakes;
        Ok(Folded { span, namesakes, has_come_round: self.layers.is_at_start() })
    }

    /// Visits every base and every published credit, as of the last commit.
    pub(crate) fn each_amount(&mut self, mut visit: impl FnMut(Amount)) -> Result<()> {
        self.rows.iter().try_for_each(|row| row.map(|row| visit(row.base)))?;
        self.layers.each_published(visit)
    }

    /// Reads together the words of those nonces that lie below their senders' highest.
    pub(crate) fn prefetch_words(&mut self, transactions: &[&Transaction]) -> Result<()> {
        let mut older = Vec::new();
        for body in transactions.iter().map(|it| it.body()) {
            let number = body.nonce.0 / NONCES_PER_WORD;
            if self.row(body.sender)?.highest.is_some_and(|(highest, _)| number < highest) {
                older.push(numbered(body.sender, number));
            }
        }
        if older.is_empty() { Ok(()) } else { self.words.prefetch(older.into_iter()) }
    }

    fn word(&mut self, sender: Address, number: u64) -> Result<Option<Word>> {
        Ok(match self.row(sender)?.highest {
            Some((highest, word)) if number == highest => Some(word),
            Some((highest, _)) if number < highest => {
                self.words.get(numbered(sender, number))?.copied()
            }
            _ => None,
        })
    }

    pub(crate) fn nonce(&mut self, sender: Address, nonce: Nonce) -> Result<NonceUse> {
        let number = nonce.0 / NONCES_PER_WORD;
        Ok(match self.word(sender, number)? {
            Some(word) if word.has(nonce) => NonceUse::Used,
            None if number > 0 => NonceUse::OpensWord,
            _ => NonceUse::Unused,
        })
    }

    pub(crate) fn use_nonce(&mut self, sender: Address, nonce: Nonce) -> Result<()> {
        let number = nonce.0 / NONCES_PER_WORD;
        let row = self.rows.get_mut(sender)?;
        match row.highest {
            Some((highest, word)) if number == highest => {
                row.highest = Some((number, word.with(nonce)));
            }
            Some((highest, _)) if number < highest => {
                let word = self.words.slot(numbered(sender, number))?.get_or_insert_default();
                *word = word.with(nonce);
            }
            lower => {
                row.highest = Some((number, Word::default().with(nonce)));
                if let Some((number, word)) = lower {
                    self.words.set(numbered(sender, number), Some(word));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn has_signed(&mut self, sender: Address) -> Result<bool> {
        Ok(self.row(sender)?.highest.is_some())
    }

    /// One past the highest used nonce in the words that senders count through. The tables must
    /// be committed.
    pub(crate) fn next_nonce(&mut self, sender: Address) -> Result<Nonce> {
        let (mut number, mut word) = self.row(sender)?.highest.unwrap_or_default();
        if number >= COUNTED_WORDS {
            // A tree cannot be read backwards, so the last counted word is found by halving.
            (number, word) = Default::default();
            let (mut low, mut high) = (0, COUNTED_WORDS);
            while low < high {
                let middle = low.midpoint(high);
                let first = self.words.rows(&numbered(sender, middle)).next().transpose()?;
                match first.filter(|(key, _)| *key < numbered(sender, high)) {
                    Some((key, found)) => {
                        (number, word) = (u64::from_be_bytes(decode(&key[32..])?), found);
                        low = number + 1;
                    }
                    None => high = middle,
                }
            }
        }
        Ok(Nonce(number * NONCES_PER_WORD + word.length()))
    }
}

//! A token's balances as a call has pinned them: looked up one by one, or listed.
//!
//! Nothing here folds, so a pinned token never changes. The list has two parts. The first goes through the
//! accounts and their credits together, by address. The second goes through the namesakes.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_proof::layout::{
    ACCOUNTS, CREDITS, LAYERS, TOKEN_NAMESAKES, token_key, token_namesake_key,
};
use marrowgate_state::{Iter, Tree};
use marrowgate_types::{Address, Amount};

use crate::world::accounts::AccountRow;
use crate::world::layers::{Layer, LayersHeader, Stage, parse_key};
use crate::world::table::{Table, decode};
use crate::{Fault, Result};

/// How far a list has come.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Passed {
    Nothing,
    Account(Address),
    Namesake(Address),
}

/// An account's balance, and what reading it took.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub(crate) balance: Amount,
    /// Its credits in layers of any stage.
    pub(crate) credits: u64,
    /// The chunks, whether or not a cache had them.
    pub(crate) loads: u64,
}

/// The rest of the first part of a list.
struct Rest {
    after: Passed,
    rows: Iter,
    credits: Iter,
}

pub(crate) struct Holders {
    pub(crate) token: Address,
    pub(crate) supply: Amount,
    rows: Tree,
    namesakes: Tree,
    credits: Tree,
    layers: Table<8, Layer>,
    /// Spares a list that goes on its lookups.
    rest: Option<Rest>,
}

fn base(row: &[u8]) -> Result<Amount> {
    Ok(decode::<AccountRow>(row)?.base)
}

impl Holders {
    /// Those of `token` in the tree of all `tokens`.
    pub(crate) fn of(tokens: &Tree, token: Address) -> Result<Self> {
        let row = tokens.get(&token_key(token))?;
        let header = row.as_ref().map(|row| decode::<(Amount, LayersHeader)>(&row.bytes));
        let tree = |link| row.as_ref().map_or(Ok(tokens.store().tree()), |row| row.tree(link));
        Ok(Self {
            token,
            supply: header.transpose()?.unwrap_or_default().0,
            rows: tree(ACCOUNTS)?,
            namesakes: tree(TOKEN_NAMESAKES)?,
            credits: tree(CREDITS)?,
            layers: Table::new(tree(LAYERS)?),
            rest: None,
        })
    }

    pub(crate) fn balance(&mut self, holder: Address) -> Result<Reading> {
        let mut reading = Reading::default();
        if !add_base(&mut reading, &self.rows, &holder.0)? {
            add_base(&mut reading, &self.namesakes, &token_namesake_key(holder))?;
        }
        self.add_credits(&mut reading, &mut self.credits.range(&holder.0, &[]), holder)?;
        Ok(reading)
    }

    /// Passes the holder's credits, if those come next.
    fn add_credits(
        &mut self,
        reading: &mut Reading,
        credits: &mut Iter,
        holder: Address,
    ) -> Result<()> {
        while let Some((key, amount)) = credits.peek()?.filter(|it| it.0.starts_with(&holder.0)) {
            let layer =
                self.layers.get(parse_key(key)?.1)?.ok_or(Fault::Corrupt("layer number"))?;
            if layer.stage == Stage::Published {
                reading.balance += decode(amount)?;
            }
            reading.credits += 1;
            credits.pass();
        }
        reading.loads += credits.take_loads();
        Ok(())
    }

    /// The next entry of the list, whose balance may be zero. Each holder has just one that is not.
    pub(crate) fn next(&mut self, after: Passed) -> Result<Option<(Passed, Reading)>> {
        let from = match after {
            Passed::Namesake(last) => token_namesake_key(last),
            _ if let Some(account) = self.next_account(after)? => return Ok(Some(account)),
            _ => Vec::new(),
        };
        let mut later = self.namesakes.range(&[], &[&from[..], &[0]].concat());
        let Some((key, _)) = later.next().transpose()? else { return Ok(None) };
        let holder = decode(&key[size_of::<Address>()..])?;
        Ok(Some((Passed::Namesake(holder), self.balance(holder)?)))
    }

    fn next_account(&mut self, after: Passed) -> Result<Option<(Passed, Reading)>> {
        let Rest { mut rows, mut credits, .. } =
            self.rest.take().filter(|it| it.after == after).unwrap_or_else(|| {
                let from = match after {
                    // This lies beyond the keys of all its credits too.
                    Passed::Account(last) => [&last.0[..], &[u8::MAX; 9]].concat(),
                    _ => Vec::new(),
                };
                Rest {
                    after,
                    rows: self.rows.range(&[], &from),
                    credits: self.credits.range(&[], &from),
                }
            });
        let row = rows
            .peek()?
            .map(|(key, row)| Ok::<_, Fault>((decode(key)?, base(row)?)))
            .transpose()?;
        let payee = credits.peek()?.map(|(key, _)| parse_key(key)).transpose()?;
        let Some(holder) = row.map(|it| it.0).into_iter().chain(payee.map(|it| it.0)).min() else {
            return Ok(None);
        };
        let mut reading = Reading { loads: rows.take_loads(), ..Reading::default() };
        self.add_credits(&mut reading, &mut credits, holder)?;
        if let Some((_, base)) = row.filter(|it| it.0 == holder) {
            reading.balance += base;
            rows.pass();
        } else if !self.namesakes.is_empty()
            && add_base(&mut reading, &self.namesakes, &token_namesake_key(holder))?
        {
            // The second part lists it.
            reading.balance = Amount::ZERO;
        }
        let after = Passed::Account(holder);
        self.rest = Some(Rest { after, rows, credits });
        Ok(Some((after, reading)))
    }
}

/// Adds the base of the row under `key`, and says whether there is one.
fn add_base(reading: &mut Reading, rows: &Tree, key: &[u8]) -> Result<bool> {
    let mut reader = rows.reader()?;
    reading.loads += reader.seek(key)?;
    reading.balance += reader.bytes().map_or(Ok(Amount::ZERO), base)?;
    Ok(reader.bytes().is_some())
}

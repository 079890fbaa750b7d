//! Tokens: balances that the ledger keeps for the contract that issues them.
//!
//! A token is named by its issuer's address, and has a row from its first mint on. Its balances are
//! [`Accounts`] of their own, so credits, layers and folding work as they do for coins. They lie beside the
//! issuer's storage, where no landing replaces them and no lock covers them.
//!
//! Each balance has one keeper: only an account's own transaction, or a contract's own call, lowers it. Only
//! the issuer's calls change the supply. So what a call has pinned of either still holds when it lands.

pub(crate) mod holders;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_proof::layout::{ACCOUNTS, CREDITS, LAYERS, TOKEN_NAMESAKES, token_key};
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{Address, Amount, Tokens, encode};

use crate::world::accounts::{Accounts, Folded};
use crate::world::layers::{Layers, LayersHeader, MAX_DIRECT_CREDITS};
use crate::world::rows::Rows;
use crate::world::table::{Table, decode};
use crate::{Cause, Result};

/// What the key of a token's row begins with.
const ROW: u8 = 0;
/// The same for the mark of a token that has credits to fold.
const MARK: u8 = 1;
/// The key of the [`Backlog`], while there is one.
const BACKLOG: &[u8] = &[2];

/// One token.
#[derive(Clone)]
pub(crate) struct Token {
    /// All balances, and all that is attached to open calls.
    pub(crate) supply: Amount,
    pub(crate) accounts: Accounts,
    /// Whether the tree marks it, and the published credits that the [`Backlog`] counts for it.
    counted: (bool, u64),
}

impl Token {
    fn read(store: &Store, row: Option<Value>) -> Result<Self> {
        let (supply, header): (_, LayersHeader) =
            row.as_ref().map_or(Ok(Default::default()), |row| decode(&row.bytes))?;
        let tree = |link| row.as_ref().map_or(Ok(store.tree()), |row| row.tree(link));
        let mut rows = Rows::new(tree(ACCOUNTS)?, Some(tree(TOKEN_NAMESAKES)?));
        (rows.keeps_members_together, rows.lists_namesakes) = (true, true);
        let layers = Layers::new(header, tree(LAYERS)?, tree(CREDITS)?);
        let counted = (layers.has_backlog(), layers.header.published);
        Ok(Self {
            supply,
            accounts: Accounts { rows, words: Table::new(store.tree()), layers },
            counted,
        })
    }

    /// Writes its changes, and gives its row unless nobody has ever held it.
    fn commit(&mut self) -> Result<Option<Value>> {
        let Accounts { rows, layers, words } = &mut self.accounts;
        let is_unused = rows.commit()?.is_empty() && layers.commit()?.is_empty();
        let mut row = Value::default()
            .with_tree(rows.committed())
            .with_tree(layers.commit()?)
            .with_tree(layers.rows.commit()?)
            .with_tree(rows.namesakes().unwrap_or(words.commit()?));
        row.bytes = encode(&(self.supply, &layers.header));
        Ok((!is_unused).then_some(row))
    }
}

/// What waits to be folded in all tokens together, as of the last commit.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Backlog {
    /// How many tokens are marked.
    tokens: u64,
    published: u64,
    /// Credits staged since the last sweep, which the next one makes up for.
    fresh: u64,
    /// The key of the mark at which the sweep goes on.
    cursor: Vec<u8>,
}

/// Every token.
#[derive(Clone)]
pub(crate) struct TokenTable {
    tree: Tree,
    /// Those that have been asked for since the last commit. The block's weight and effort bound them.
    open: BTreeMap<Address, Token>,
    backlog: Backlog,
}

impl TokenTable {
    pub(crate) fn new(tree: Tree) -> Result<Self> {
        let backlog = tree.get(BACKLOG)?.map_or(Ok(Backlog::default()), |it| decode(&it.bytes))?;
        Ok(Self { tree, open: BTreeMap::new(), backlog })
    }

    /// A token, which is empty if it was never minted.
    pub(crate) fn get(&mut self, token: Address) -> Result<&mut Token> {
        Ok(match self.open.entry(token) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(Token::read(self.tree.store(), self.tree.get(&token_key(token))?)?)
            }
        })
    }

    /// The tokens that have a row, as of the last commit.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = Result<Address>> + use<> {
        self.tree.range(&[ROW], &[]).map(|entry| decode(&entry?.0[1..]))
    }

    pub(crate) fn credit(&mut self, to: Address, Tokens { token, amount }: Tokens) -> Result<()> {
        self.get(token)?.accounts.credit(to, amount)
    }

    /// Why an account cannot send these tokens, if it cannot. Asking makes no row.
    pub(crate) fn lacking(&mut self, from: Address, tokens: Tokens) -> Result<Option<Cause>> {
        let Tokens { token, amount: needed } = tokens;
        let lacking = self.get(token)?.accounts.lacking(from, needed)?;
        Ok(lacking.map(|available| Cause::LacksTokens { token, needed, available }))
    }

    /// Takes the tokens if the balance covers them. Otherwise takes nothing, and says why.
    pub(crate) fn try_debit(&mut self, from: Address, tokens: Tokens) -> Result<Option<Cause>> {
        let lacking = self.lacking(from, tokens)?;
        if lacking.is_none() {
            self.get(tokens.token)?.accounts.debit(from, tokens.amount)?;
        }
        Ok(lacking)
    }

    /// Reads the balances of these tokens and holders, in one pass for each token.
    pub(crate) fn prefetch(&mut self, mut named: Vec<(Address, Address)>) -> Result<()> {
        named.sort_by_key(|&(token, _)| token);
        named.chunk_by(|one, other| one.0 == other.0).try_for_each(|alike| {
            self.get(alike[0].0)?.accounts.rows.prefetch(alike.iter().map(|&(_, holder)| holder))
        })
    }

    pub(crate) fn cached_rows(&self) -> usize {
        // An open token takes as much memory as a few rows.
        self.open.values().map(|it| 8 + it.accounts.rows.cached_rows()).sum()
    }

    /// Whether any credit waited for the sweep at the last commit.
    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog.tokens > 0
    }

    pub(crate) fn published(&self) -> u64 {
        self.backlog.published
    }

    /// How many credits were just staged that the sweep must make up for. The caller then does so.
    pub(crate) fn take_fresh(&mut self) -> u64 {
        std::mem::take(&mut self.backlog.fresh)
    }

    /// Goes on through the marked tokens, and moves about `count` published credits into their bases.
    pub(crate) fn fold(&mut self, mut count: u64) -> Result<Folded> {
        self.commit()?;
        let mut folded = Folded::NOTHING;
        let mut marks = self.tree.range(&[MARK], &std::mem::take(&mut self.backlog.cursor));
        while let Some((key, _)) = marks.next().transpose()? {
            if count > 0 {
                let accounts = &mut self.get(decode(&key[1..])?)?.accounts;
                let most = accounts.layers.commit()?.len()?;
                folded = folded.and(accounts.fold(count)?);
                // However few it has, opening a token takes some time.
                count = count.saturating_sub(most.max(MAX_DIRECT_CREDITS as u64));
                if folded.has_come_round {
                    continue;
                }
            }
            (self.backlog.cursor, folded.has_come_round) = (key, false);
            break;
        }
        self.commit()?;
        Ok(folded)
    }

    /// Writes every change, and gives the tree.
    pub(crate) fn commit(&mut self) -> Result<&Tree> {
        if self.open.is_empty() && !self.has_backlog() {
            return Ok(&self.tree);
        }
        let (mut changes, backlog) = (Vec::new(), &mut self.backlog);
        for (address, mut token) in std::mem::take(&mut self.open) {
            backlog.fresh += token.accounts.layers.take_fresh();
            changes.push((token_key(address), token.commit()?));
            let ((was_marked, counted), layers) = (token.counted, &token.accounts.layers);
            backlog.published = backlog.published + layers.header.published - counted;
            if layers.has_backlog() != was_marked {
                backlog.tokens = if was_marked { backlog.tokens - 1 } else { backlog.tokens + 1 };
                changes.push((encode(&(MARK, address)), (!was_marked).then(Value::default)));
            }
        }
        if backlog.tokens == 0 {
            // Then the state no longer shows how its balances were paid.
            *backlog = Backlog::default();
        }
        changes.push((BACKLOG.into(), (backlog.tokens > 0).then(|| encode(&*backlog).into())));
        self.tree.update(changes)?;
        Ok(&self.tree)
    }
}

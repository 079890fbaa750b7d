//! The whole state as tables, and its layout under the root.
//!
//! The root tree has one entry. Its bytes are the header, and its links are the tables.
//!
//! Values are encoded with borsh, and numbers in keys are big-endian. `docs/internals/ledger.md` lays out
//! the tables that a proof passes through. These are the others:
//!
//! | Link | Table | Key | Value |
//! | --- | --- | --- | --- |
//! | 3 | nonce words | address, word | 256 bits, one for each nonce |
//! | 5 | computations | contract | the call and its progress, with a link to the frozen call |
//! | 6 | lines | contract | what the line waits for, with links to its lanes |
//! | 7 | queues | a line's age, share or tip | the order in which lines are served |
//! | 8 | open calls | sender, nonce | where the call is |
//! | 11 | paid | the byte 1 and a large transaction's id, or the byte 2 and a denied one's | nothing |
//! | 12 | keyrings | address | a member's keys, their pending changes, and the sponsored fees |
//! | 13 | guardians | 28 bytes of a member's address, a subject, 32 bytes | allowances, invitations and motions |

pub(crate) mod accounts;
pub(crate) mod boards;
pub(crate) mod cancels;
pub(crate) mod changes;
pub(crate) mod charter;
pub(crate) mod contracts;
pub(crate) mod debts;
pub(crate) mod facts;
pub(crate) mod guardians;
pub(crate) mod keyrings;
mod landings;
pub(crate) mod layers;
pub(crate) mod lines;
mod losses;
pub(crate) mod namesakes;
mod paid;
pub(crate) mod parked;
pub(crate) mod prepaid;
pub(crate) mod request;
pub(crate) mod rows;
pub(crate) mod schedule;
mod stakes;
pub(crate) mod storage;
pub(crate) mod table;
pub(crate) mod terms;
pub(crate) mod tokens;
pub(crate) mod upgrades;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use marrowgate_proof::layout::ROOT_KEY;
use marrowgate_state::{Store, Tree, Value};
use marrowgate_types::{
    Action, Address, Epochs, Genesis, Height, Nonce, Rules, Timeline, Timestamp, TxId,
};

use crate::rules::{BAD_RULES, Rulebook};
use crate::world::accounts::{Accounts, Folded};
use crate::world::charter::Charter;
use crate::world::contracts::ContractRow;
use crate::world::facts::Facts;
use crate::world::guardians::Guardians;
use crate::world::keyrings::Keyring;
use crate::world::layers::{Layers, LayersHeader};
use crate::world::lines::{Lines, LinesHeader, Turn};
use crate::world::paid::Paid;
use crate::world::prepaid::{Flags, Prepaid};
use crate::world::rows::Rows;
use crate::world::schedule::Schedule;
use crate::world::table::{Table, decode_grown, encode_grown, numbered, plain_row};
use crate::world::tokens::TokenTable;
use crate::{Fault, Result};

/// The links of the root's entry, in order. Proofs pass through them, so new ones go at the end.
#[derive(Clone, Copy)]
pub(crate) enum Link {
    Accounts,
    Credits,
    Layers,
    NonceWords,
    Contracts,
    Computations,
    Lines,
    Queues,
    OpenCalls,
    /// From rules 2 on.
    Facts,
    /// From rules 3 on, once there is one. From rules 4 on it may be empty.
    Namesakes,
    /// From rules 4 on.
    Paid,
    /// From rules 4 on.
    Keyrings,
    /// From rules 4 on.
    Guardians,
    /// From rules 6 on, once there is one.
    Tokens,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    height: Height,
    time: Timestamp,
    group_sizes: Vec<u16>,
    layers: LayersHeader,
    lines: LinesHeader,
}

/// Where an open call is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Location {
    Waiting { contract: Address, ticket: u64 },
    Running { contract: Address },
}
plain_row!(Location);

/// A clone is cheap after `commit`, and changes nothing in the original.
#[derive(Clone)]
pub(crate) struct World {
    /// That of the charter's rules.
    pub(crate) rulebook: &'static Rulebook,
    pub(crate) charter: Arc<Charter>,
    /// Those of this branch, up to that of the next block.
    pub(crate) epochs: Epochs,
    /// That of those epochs, or the one that the block under way begins.
    pub(crate) timeline: Timeline,
    pub(crate) facts: Facts,
    pub(crate) paid: Paid,
    pub(crate) height: Height,
    pub(crate) time: Timestamp,
    pub(crate) accounts: Accounts,
    pub(crate) tokens: TokenTable,
    /// The keys of members' accounts, by address.
    pub(crate) keyrings: Table<32, Keyring>,
    pub(crate) guardians: Guardians,
    pub(crate) contracts: Table<32, ContractRow>,
    pub(crate) schedule: Schedule,
    pub(crate) lines: Lines,
    /// Every waiting or running call, by sender and nonce.
    pub(crate) open_calls: Table<40, Location>,
}

impl World {
    #[allow(clippy::disallowed_fields, reason = "no change alters `step_gap_blocks`")]
    pub(crate) fn genesis(genesis: &Genesis, first_epoch: &Epochs, store: &Store) -> Result<Self> {
        let header = Header {
            height: Height::ZERO,
            time: genesis.time,
            group_sizes: vec![0; genesis.params.step_gap_blocks as usize],
            layers: LayersHeader::default(),
            lines: LinesHeader::default(),
        };
        let mut world =
            Self::assemble(
                header,
                Charter::of(genesis),
                first_epoch.clone(),
                |_| Ok(store.tree()),
            )?;
        for allocation in &genesis.allocations {
            world.accounts.credit(allocation.address, allocation.balance)?;
        }
        Ok(world)
    }

    /// The `known` epochs are the first few of its branch.
    pub(crate) fn open(genesis: &Genesis, known: &Epochs, root: &Tree) -> Result<Self> {
        let entry = root.get(ROOT_KEY)?.ok_or(Fault::Corrupt("root"))?;
        let (header, charter): (_, Option<Charter>) = decode_grown(&entry.bytes)?;
        if charter.as_ref().is_some_and(|charter| charter.rules == Rules::FIRST) {
            return Err(BAD_RULES);
        }
        let charter = charter.unwrap_or_else(|| Charter::of(genesis));
        Self::assemble(header, charter, known.clone(), |link| match link {
            _ if link as usize >= Link::Facts as usize && entry.link_count() <= link as usize => {
                Ok(root.store().tree())
            }
            _ => Ok(entry.tree(link as usize)?),
        })
    }

    fn assemble(
        header: Header,
        charter: Charter,
        epochs: Epochs,
        tree: impl Fn(Link) -> Result<Tree>,
    ) -> Result<Self> {
        let Header { height, time, group_sizes, layers, lines } = header;
        let (rulebook, facts) = (Rulebook::of(charter.rules)?, Facts(tree(Link::Facts)?));
        let namesakes = rulebook.sets_namesakes_aside.then(|| tree(Link::Namesakes));
        let mut rows = Rows::new(tree(Link::Accounts)?, namesakes.transpose()?);
        rows.keeps_members_together = rulebook.has_members;
        let epochs = facts.epochs(&epochs)?;
        Ok(Self {
            rulebook,
            charter: Arc::new(charter),
            timeline: epochs.committee().timeline(),
            epochs,
            facts,
            paid: Paid(tree(Link::Paid)?),
            height,
            time,
            accounts: Accounts {
                rows,
                words: Table::new(tree(Link::NonceWords)?),
                layers: Layers::new(layers, tree(Link::Layers)?, tree(Link::Credits)?),
            },
            tokens: TokenTable::new(tree(Link::Tokens)?)?,
            keyrings: Table::new(tree(Link::Keyrings)?),
            guardians: Guardians::new(tree(Link::Guardians)?),
            contracts: Table::new(tree(Link::Contracts)?),
            schedule: Schedule { rows: Table::new(tree(Link::Computations)?), group_sizes },
            lines: Lines::new(lines, tree(Link::Lines)?, tree(Link::Queues)?),
            open_calls: Table::new(tree(Link::OpenCalls)?),
        })
    }

    /// Writes every change, and gives the root tree.
    pub(crate) fn commit(&mut self) -> Result<Tree> {
        let mut entry = Value::default()
            .with_tree(self.accounts.rows.commit()?)
            .with_tree(self.accounts.layers.commit()?)
            .with_tree(self.accounts.layers.rows.commit()?)
            .with_tree(self.accounts.words.commit()?)
            .with_tree(self.contracts.commit()?)
            .with_tree(self.schedule.rows.commit()?)
            .with_tree(self.lines.commit()?)
            .with_tree(self.lines.queues()?)
            .with_tree(self.open_calls.commit()?);
        let charter = Some(&*self.charter).filter(|charter| charter.rules != Rules::FIRST);
        if charter.is_some() {
            entry = entry.with_tree(&self.facts.0);
        }
        let namesakes = self.accounts.rows.namesakes();
        if self.rulebook.charges_large_losers {
            let empty = self.paid.0.store().tree();
            entry = entry.with_tree(namesakes.unwrap_or(&empty)).with_tree(&self.paid.0);
        } else if let Some(namesakes) = namesakes {
            entry = entry.with_tree(namesakes);
        }
        if self.rulebook.has_members {
            entry = entry.with_tree(self.keyrings.commit()?).with_tree(self.guardians.commit()?);
        }
        if let Some(tokens) = Some(self.tokens.commit()?).filter(|it| !it.is_empty()) {
            entry = entry.with_tree(tokens);
        }
        let header = Header {
            height: self.height,
            time: self.time,
            group_sizes: self.schedule.group_sizes.clone(),
            layers: self.accounts.layers.header.clone(),
            lines: self.lines.header.clone(),
        };
        entry.bytes = encode_grown(&header, charter);
        let mut root = self.facts.0.store().tree();
        root.insert(ROOT_KEY, entry)?;
        Ok(root)
    }

    /// Does the bulk of a commit in the middle of a block. No transaction can tell that these tables have
    /// been written, but which accounts become namesakes may differ.
    pub(crate) fn hash_ahead(&mut self) -> Result<()> {
        self.accounts.rows.commit()?.root();
        self.accounts.words.commit()?.root();
        self.keyrings.commit()?.root();
        self.open_calls.commit()?.root();
        self.lines.commit()?.root();
        self.contracts.changed_rows().for_each(|row| _ = row.storage.root());
        Ok(())
    }

    /// How many rows the tables that senders can name have read or changed.
    pub(crate) fn cached_rows(&self) -> usize {
        let Self { accounts, schedule, lines, open_calls, .. } = self;
        accounts.rows.cached_rows()
            + accounts.words.cached_rows()
            + schedule.rows.cached_rows()
            + lines.rows.cached_rows()
            + open_calls.cached_rows()
            + self.keyrings.cached_rows()
            + self.guardians.cached_rows()
            + self.tokens.cached_rows()
    }

    /// The balances in a token, or else in coins.
    pub(crate) fn accounts_in(&mut self, token: Option<Address>) -> Result<&mut Accounts> {
        Ok(match token {
            Some(address) => {
                let accounts = &mut self.tokens.get(address)?.accounts;
                accounts.layers.payees =
                    self.accounts.layers.payees.as_ref().map(|it| it.of(token));
                accounts
            }
            None => &mut self.accounts,
        })
    }

    /// Whether any credit waits for the sweep, in coins or in a token.
    pub(crate) fn has_backlog(&self) -> bool {
        self.accounts.layers.has_backlog() || self.tokens.has_backlog()
    }

    /// How many credits were just staged that the sweep must make up for. The caller then does so.
    pub(crate) fn take_fresh(&mut self) -> u64 {
        self.accounts.layers.take_fresh() + self.tokens.take_fresh()
    }

    /// Moves about `count` published credits into their bases. If both coins and tokens have some, each gets half.
    pub(crate) fn fold(&mut self, count: u64) -> Result<Folded> {
        match (self.accounts.layers.has_backlog(), self.tokens.has_backlog()) {
            (_, false) => self.accounts.fold(count),
            (false, true) => self.tokens.fold(count),
            (true, true) => {
                Ok(self.accounts.fold(count.div_ceil(2))?.and(self.tokens.fold(count / 2)?))
            }
        }
    }

    /// A contract that is known to exist.
    pub(crate) fn contract(&mut self, address: Address) -> Result<&ContractRow> {
        self.contracts.get(address.0)?.ok_or(Fault::Corrupt("contract address"))
    }

    /// The same, to change it.
    pub(crate) fn contract_mut(&mut self, address: Address) -> Result<&mut ContractRow> {
        self.contracts.slot(address.0)?.as_mut().ok_or(Fault::Corrupt("contract address"))
    }

    /// Whether `action` sends tokens to a contract, which would not be told of them, or to a sponsor, which
    /// no key or order can take them from.
    pub(crate) fn strands_tokens(&self, action: &Action) -> Result<bool> {
        let Action::TransferToken { to, .. } = *action else { return Ok(false) };
        Ok(matches!(to.as_member(), Some((_, 0))) || self.facts.is_contract(to)?)
    }

    /// The reservation that a call may use: its contract's, unless that has a board of others.
    pub(crate) fn reservation(
        &mut self,
        contract: Address,
        sender: Address,
    ) -> Result<Option<usize>> {
        let Some(position) = self.charter.reservation(contract) else { return Ok(None) };
        let may = self.board(contract)?.is_none_or(|board| board.members.contains(&sender));
        Ok(may.then_some(position))
    }

    /// Whether a computation has its contract's reservation. A change of the board does not take
    /// that away, since the contract would then stay locked for as long as strangers liked.
    pub(crate) fn is_reserved(&mut self, call: &Prepaid) -> Result<bool> {
        let began_on_board = call.has(Flags::BEGAN_ON_BOARD);
        Ok(began_on_board && self.charter.reservation(call.contract).is_some()
            || self.reservation(call.contract, call.sender)?.is_some()
            || began_on_board && self.keeps_a_reserved_board(call.contract)?)
    }

    /// Whether a reserved contract's board lies in `keeper`. Its calls may give way to that board's there.
    fn keeps_a_reserved_board(&mut self, keeper: Address) -> Result<bool> {
        let charter = self.rulebook.dates_landings.then(|| self.charter.clone());
        for &contract in charter.iter().flat_map(|it| it.reservations.iter().flatten()) {
            let board = self.contracts.get(contract.0)?.and_then(|row| row.board(contract));
            if board.is_some_and(|(found, _)| found == Some(keeper)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The computation that holds a contract's lock.
    pub(crate) fn lock(&mut self, contract: Address) -> Result<Option<TxId>> {
        Ok(self.schedule.rows.get(contract.0)?.map(|live| live.call.id))
    }

    /// The sender's call with this nonce, if it is waiting or running.
    pub(crate) fn open_call(&mut self, sender: Address, nonce: Nonce) -> Result<Option<Prepaid>> {
        Ok(match self.open_calls.get(numbered(sender, nonce.0))?.copied() {
            None => None,
            Some(Location::Running { contract }) => {
                Some(self.schedule.live(contract)?.call.clone())
            }
            Some(Location::Waiting { contract, ticket }) => {
                Some(self.lines.line(contract)?.get(ticket)?)
            }
        })
    }

    /// Whether a new call to the contract would find it locked, or find calls that go before it.
    pub(crate) fn would_wait(&mut self, contract: Address) -> Result<bool> {
        let turn = self.lines.rows.get(contract.0)?.map(|line| line.turn);
        let is_clear = matches!(turn, None | Some(Turn::Open { ready: None, .. }));
        Ok(!is_clear || self.lock(contract)?.is_some())
    }
}

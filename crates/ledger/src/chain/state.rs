//! The state after a block, and what it says about accounts and contracts.

use std::sync::{Arc, Mutex, PoisonError};

use marrowgate_state::Tree;
use marrowgate_types::{
    Address, Amount, Epoch, Epochs, Hash, Height, Nonce, Params, Rules, Timestamp, TxId,
};
use marrowgate_vm::Module;

use crate::chain::versions::bring_to;
use crate::world::World;
use crate::world::accounts::NonceUse;
use crate::world::facts::Facts;
use crate::world::storage::Space;
use crate::world::upgrades::{Approval, Past, Ran};
use crate::{Board, Fault, Halt, Ledger, Limit, Result};

/// The state after one block. It never changes, and a clone shares it.
#[derive(Clone)]
pub struct State(Arc<Sealed>);

struct Sealed {
    ledger: Ledger,
    tree: Tree,
    root: Hash,
    world: World,
    /// A world of earlier rules, as the next block will find it.
    upgraded: Mutex<Option<World>>,
}

/// What the state says about an address.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Account {
    /// Its balance, published credits included and reserves for open calls left out.
    pub balance: Amount,
    /// One past the highest used nonce below 2^32.
    pub next_nonce: Nonce,
    /// Whether it has used any nonce.
    pub has_signed: bool,
    /// Whether it is a contract.
    pub is_contract: bool,
    /// The computation that holds its lock.
    pub locked_by: Option<TxId>,
    /// The calls in its line.
    pub waiting: u64,
}

/// A deployed contract.
#[derive(Clone)]
pub struct Contract {
    /// Who deployed it.
    pub deployer: Address,
    /// The BLAKE3 digest of its code.
    pub code_hash: Hash,
    /// The contracts whose storage it may read.
    pub reads: Vec<Address>,
    /// Its code, loaded.
    pub module: Module,
    /// Who may stop its computations: an account, or a contract whose board then decides.
    pub authority: Option<Address>,
    /// The board that it declares.
    pub board: Option<Board>,
    /// Its computations that were cancelled or stopped.
    pub cancels: u64,
    /// Whether a reservation holds it.
    pub reserved: bool,
    /// Whether other contracts may call it.
    pub callable: bool,
    /// Those who may replace its code, and their approvals that count now, if it is upgradable.
    pub upgraders: Option<(Board, Vec<Approval>)>,
}

impl Ledger {
    /// The state of block 0.
    pub fn genesis_state(&self) -> Result<State> {
        State::seal(self, World::genesis(self.genesis(), self.first_epoch(), self.store())?)
    }

    /// A state that was checkpointed or synced.
    pub fn open_state(&self, root: Hash) -> Result<State> {
        let tree = self.store().open(root).ok_or(Fault::UnknownRoot(root))?;
        State::open(self, self.first_epoch(), tree)
    }
}

impl State {
    pub(crate) fn seal(ledger: &Ledger, mut world: World) -> Result<Self> {
        let tree = world.commit()?;
        Self::open(ledger, &world.epochs, tree)
    }

    /// Every state is read back from its tree, so a node that restarts has nothing less.
    pub(crate) fn open(ledger: &Ledger, known: &Epochs, tree: Tree) -> Result<Self> {
        let (root, world) = (tree.root(), World::open(ledger.genesis(), known, &tree)?);
        Ok(Self(Arc::new(Sealed {
            ledger: ledger.clone(),
            tree,
            root,
            world,
            upgraded: Mutex::default(),
        })))
    }

    /// A copy to read or to build on.
    pub(crate) fn world(&self) -> World {
        self.0.world.clone()
    }

    pub(crate) fn facts(&self) -> &Facts {
        &self.0.world.facts
    }

    /// The rules that any call which starts from now on runs under.
    pub(crate) fn next_rules(&self) -> Rules {
        self.epoch().rules.max(self.ledger().genesis().first_rules())
    }

    /// A copy as a block that names `rules` finds it.
    pub(crate) fn world_under(&self, rules: Rules) -> Result<World> {
        let mut world = self.world();
        bring_to(&mut world, rules, self.ledger().modules())?;
        Ok(world)
    }

    /// A copy under the current rules, which any call that starts from now on runs under.
    pub(crate) fn current_world(&self) -> Result<World> {
        if self.rules() == self.next_rules() {
            return Ok(self.world());
        }
        // Readers who come together wait for one move, and do not each make it.
        let mut upgraded = self.0.upgraded.lock().unwrap_or_else(PoisonError::into_inner);
        match &*upgraded {
            Some(world) => Ok(world.clone()),
            None => Ok(upgraded.insert(self.world_under(self.next_rules())?).clone()),
        }
    }

    /// The rules of its block. A chain's first block brings its genesis to those of the first epoch.
    pub fn rules(&self) -> Rules {
        self.0.world.charter.rules
    }

    /// The parameters of the next block.
    pub fn params(&self) -> &Params {
        &self.0.world.charter.params
    }

    /// The epochs of the branch that leads to it.
    pub fn epochs(&self) -> &Epochs {
        &self.0.world.epochs
    }

    /// The epoch of the next block.
    pub fn epoch(&self) -> &Arc<Epoch> {
        self.epochs().current()
    }

    /// The earliest time that the next block may have.
    pub fn next_slot_start(&self) -> Timestamp {
        self.epoch().slots.next_start(self.time())
    }

    /// Who may make reservations.
    pub fn steward(&self) -> Address {
        self.0.world.charter.steward
    }

    /// The groups of contracts for each of which a place is kept.
    pub fn reservations(&self) -> &[Vec<Address>] {
        &self.0.world.charter.reservations
    }

    /// The halts that it remembers, in order.
    pub fn halts(&self) -> Result<Vec<Halt>> {
        self.0.world.facts.halts_after(Timestamp::ZERO).map(|halt| Ok(halt?)).collect()
    }

    /// The ledger that made it.
    pub fn ledger(&self) -> &Ledger {
        &self.0.ledger
    }

    /// The hash of everything in it.
    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// Its block's height.
    pub fn height(&self) -> Height {
        self.0.world.height
    }

    /// Its block's time.
    pub fn time(&self) -> Timestamp {
        self.0.world.time
    }

    /// The tree to checkpoint.
    pub fn tree(&self) -> &Tree {
        &self.0.tree
    }

    /// The published credits that are not folded yet.
    pub fn unfolded_credits(&self) -> u64 {
        self.0.world.accounts.layers.header.published + self.0.world.tokens.published()
    }

    /// An address's balance, which is 0 if it was never used.
    pub fn balance(&self, address: Address) -> Result<Amount> {
        self.0.world.accounts.clone().balance(address)
    }

    /// The same in a token, or else in coins.
    pub fn balance_in(&self, token: Option<Address>, address: Address) -> Result<Amount> {
        self.world().accounts_in(token)?.balance(address)
    }

    /// What a token's issuer has minted and not burned.
    pub fn token_supply(&self, token: Address) -> Result<Amount> {
        Ok(self.0.world.tokens.clone().get(token)?.supply)
    }

    /// All that the state says about an address.
    pub fn account(&self, address: Address) -> Result<Account> {
        let mut world = self.world();
        Ok(Account {
            balance: world.accounts.balance(address)?,
            next_nonce: world.accounts.next_nonce(address)?,
            has_signed: world.accounts.has_signed(address)?,
            is_contract: world.contracts.get(address.0)?.is_some(),
            locked_by: world.lock(address)?,
            waiting: world.lines.length(address)?,
        })
    }

    /// Whether a transaction or a cancel has used the nonce.
    pub fn nonce_used(&self, sender: Address, nonce: Nonce) -> Result<bool> {
        Ok(self.0.world.accounts.clone().nonce(sender, nonce)? == NonceUse::Used)
    }

    /// Whether a block has ended the transaction by denying its key. That uses no nonce.
    pub fn was_denied(&self, id: TxId) -> Result<bool> {
        self.0.world.paid.was_denied(id)
    }

    /// Whether a new call to the contract would find it locked, or find a line.
    pub fn would_wait(&self, contract: Address) -> Result<bool> {
        self.world().would_wait(contract)
    }

    /// The contract at an address.
    pub fn contract(&self, address: Address) -> Result<Option<Contract>> {
        let mut world = self.current_world()?;
        let Some(row) = world.contracts.get(address.0)?.cloned() else { return Ok(None) };
        let (authority, stand) = (world.authority(address)?, world.approvals_stand(address)?);
        let upgraders = row.traits.is_upgradable.then(|| world.deciders(authority)).transpose()?;
        let mut approvals = world.upgrade_approvals(address)?;
        let upgraders = upgraders.map(|board| {
            approvals.retain(|it| stand && board.members.contains(&it.member));
            (board, approvals)
        });
        Ok(Some(Contract {
            callable: row.traits.is_callable,
            upgraders,
            deployer: row.deployer,
            code_hash: row.code.hash,
            module: self.ledger().modules().of(&row.code, world.rulebook)?,
            cancels: row.cancels(),
            authority,
            reads: row.reads,
            board: world.board(address)?,
            reserved: world.charter.reservation(address).is_some(),
        }))
    }

    /// The module that a new call of the contract runs.
    pub fn code(&self, contract: Address) -> Result<Option<Vec<u8>>> {
        let mut contracts = self.current_world()?.contracts;
        let Some(row) = contracts.get(contract.0)? else { return Ok(None) };
        Ok(Some(row.code.blob.read()?.to_vec()))
    }

    /// The module that a contract's upgrade of this number replaced, counting from 0.
    pub fn replaced_code(&self, contract: Address, upgrade: usize) -> Result<Option<Vec<u8>>> {
        let mut contracts = self.current_world()?.contracts;
        let Some(row) = contracts.get(contract.0)? else { return Ok(None) };
        let Some(entry) = row.past.0.range(&[], &[]).nth(upgrade) else { return Ok(None) };
        Ok(Some(entry?.1.blob(0)?.read()?.to_vec()))
    }

    /// Hands over what has landed in a contract's storage under `prefix`, in the order of the keys and
    /// beginning at `from`, for as long as `visit` returns true.
    pub fn visit_storage(
        &self,
        contract: Address,
        prefix: &[u8],
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let mut contracts = self.current_world()?.contracts;
        let most = Limit::KeyBytes.most();
        let fits = prefix.len() <= most;
        let Some(row) = contracts.get(contract.0)?.filter(|_| fits) else { return Ok(()) };
        let mut entries = row
            .storage
            .range(&Space::Data.key(prefix), &Space::Data.key(&from[..from.len().min(most)]));
        let start = Space::Data.key(&[]).len();
        // A `from` that is longer than any key comes after the key that it begins with.
        let mut visit = |key: &[u8], value: &[u8]| key < from || visit(key, value);
        while entries.peek()?.is_some_and(|(key, value)| visit(&key[start..], value)) {
            entries.pass();
        }
        Ok(())
    }

    /// The module that the call `id` ran in a contract, if it ended at `height`. That is unknown for
    /// a call in the very block of an upgrade that took no lock.
    pub fn module_of(&self, contract: Address, id: TxId, height: Height) -> Result<Option<Module>> {
        self.past_module(contract, |past| past.code_of(id, height))
    }

    /// The same for any call, given which of its block's upgrades `came_first`, or are that call.
    pub fn module_after(
        &self,
        contract: Address,
        height: Height,
        came_first: impl Fn(TxId) -> bool,
    ) -> Result<Option<Module>> {
        self.past_module(contract, |past| past.code_after(height, came_first))
    }

    fn past_module(
        &self,
        contract: Address,
        pick: impl FnOnce(&Past) -> Result<Ran>,
    ) -> Result<Option<Module>> {
        let mut world = self.current_world()?;
        let Some(row) = world.contracts.get(contract.0)? else { return Ok(None) };
        let code = match pick(&row.past)? {
            Ran::Present => row.code.clone(),
            Ran::Replaced(code) => code,
            Ran::Unknown => return Ok(None),
        };
        self.ledger().modules().of(&code, world.rulebook).map(Some)
    }

    /// The root of all that has landed in a contract's storage.
    pub fn storage_root(&self, contract: Address) -> Result<Option<Hash>> {
        Ok(self.0.world.contracts.clone().get(contract.0)?.map(|row| row.storage.root()))
    }

    /// A value that has landed in a contract's storage.
    pub fn storage(&self, contract: Address, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut contracts = self.0.world.contracts.clone();
        let row = contracts.get(contract.0)?.filter(|_| key.len() <= Limit::KeyBytes.most());
        let Some(row) = row else { return Ok(None) };
        Ok(row.storage.get(&Space::Data.key(key))?.map(|value| value.bytes))
    }

    /// Whether a contract keeps a snapshot under this key.
    pub fn keeps_snapshot(&self, contract: Address, key: &[u8]) -> Result<bool> {
        let Some(row) = self.world().contracts.get(contract.0)?.map(|row| row.storage.clone())
        else {
            return Ok(false);
        };
        Ok(row.get(&Space::Snapshots.key(key))?.is_some())
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "State {:.12} at height {}", self.root(), self.height())
    }
}

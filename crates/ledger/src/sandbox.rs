//! A chain in memory with no consensus, for testing contracts on the real ledger.
//!
//! It checks no signatures, so any address but a contract's can send. Being for tests, it panics
//! when it is misused.

use std::collections::BTreeMap;

use marrowgate_state::Store;
use marrowgate_types::{
    Action, Address, Allocation, Amount, BlockHash, BlockRef, Body, Call, Conditions, Continuation,
    Fuel, Genesis, Hash, Nonce, ORDER_LIFE_MS, Params, Producer, Restart, Round, Rules, Signature,
    Timeline, Timestamp, Transaction, TxId, Units, encode,
};

use crate::{Begun, Entry, Failure, Ledger, Outcome, Receipt, Result, State};

/// What [`call`] prepays and a view may use.
pub const MAX_UNITS: Units = Units(100_000_000);
/// The account that holds all the money at the start.
pub const FAUCET: Address = Address([0xfa; 32]);
/// The account that receives the fees, which is also the steward.
pub const FEE_ACCOUNT: Address = Address([0xfe; 32]);
/// All the money there is.
pub const SUPPLY: Amount = Amount(u128::MAX);

const START: Timestamp = Timestamp(1_800_000_000_000);

/// A call with no value and no tip that prepays [`MAX_UNITS`].
pub fn call(contract: Address, method: &str, input: Vec<u8>) -> Call {
    let (method, value, tip) = (method.to_owned(), Amount::ZERO, Amount::ZERO);
    Call { contract, method, input, value, max_units: MAX_UNITS, tip }
}

/// A chain that makes a block when asked. A clone is a fork.
#[derive(Debug, Clone)]
pub struct Sandbox {
    state: State,
    rules: Rules,
    /// The extensions that each block names.
    pub extensions: u8,
    clock: Timestamp,
    /// The time that has passed since the last block as if blocks had been made.
    skipped_ms: u64,
    queued: Vec<Transaction>,
    /// The next nonce of each sender with a queued transaction.
    nonces: BTreeMap<Address, Nonce>,
    receipts: BTreeMap<TxId, Receipt>,
    outcome: Outcome,
    continuations: Vec<Continuation>,
    effort_ahead: u64,
}

fn sound<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|fault| panic!("the sandbox's store failed: {fault}"))
}

impl Default for Sandbox {
    fn default() -> Self {
        Self::new()
    }
}

impl Sandbox {
    /// A chain with the default parameters.
    pub fn new() -> Self {
        Self::with_params(Params::default())
    }

    /// A chain with these parameters.
    pub fn with_params(params: Params) -> Self {
        Self::with_store(params, Store::in_memory())
    }

    /// A chain as the first release made it, until [`Sandbox::upgrade`].
    pub fn under_first_rules(params: Params) -> Self {
        Self { rules: Rules::FIRST, ..Self::with_params(params) }
    }

    /// Makes the next blocks under the current rules.
    pub fn upgrade(&mut self) {
        self.go_on_under(Rules::CURRENT);
    }

    /// Makes the next blocks under `rules`, which are no earlier than those of the last.
    pub fn go_on_under(&mut self, rules: Rules) {
        self.rules = rules;
        let ledger =
            Self::ledger(self.state.ledger().genesis(), self.state.ledger().store().clone(), rules);
        if ledger.first_epoch() != self.state.ledger().first_epoch() {
            self.state =
                sound(State::open(&ledger, ledger.first_epoch(), self.state.tree().clone()));
        }
    }

    /// The ledger of a node whose chain has `rules`. The genesis names none, so that the ids of
    /// transactions are the same under all.
    fn ledger(genesis: &Genesis, store: Store, rules: Rules) -> Ledger {
        Ledger::under(genesis, store, rules.max(genesis.first_rules()))
    }

    /// The rules of the next block.
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// A chain whose state is in `store`.
    pub fn with_store(params: Params, store: Store) -> Self {
        Self::start(params, store, vec![Producer { name: "sandbox".to_owned(), key: FEE_ACCOUNT }])
    }

    /// A chain with these `producers`, who can change it.
    pub fn with_producers(params: Params, producers: Vec<Producer>) -> Self {
        Self::start(params, Store::in_memory(), producers)
    }

    fn start(params: Params, store: Store, producers: Vec<Producer>) -> Self {
        let genesis = Genesis {
            name: "sandbox".to_owned(),
            time: START,
            params,
            fee_account: FEE_ACCOUNT,
            producers,
            allocations: vec![Allocation { address: FAUCET, balance: SUPPLY }],
            rules: None,
        };
        genesis.check().unwrap_or_else(|error| panic!("{error}"));
        Self {
            state: sound(Self::ledger(&genesis, store, Rules::CURRENT).genesis_state()),
            rules: Rules::CURRENT,
            extensions: 0,
            clock: START,
            skipped_ms: 0,
            queued: Vec::new(),
            nonces: BTreeMap::new(),
            receipts: BTreeMap::new(),
            outcome: Outcome::default(),
            continuations: Vec::new(),
            effort_ahead: 0,
        }
    }

    /// Goes on as a node would that has just opened `store`, which holds a checkpoint of the state.
    pub fn reopen(&mut self, store: Store) {
        let ledger = Self::ledger(self.state.ledger().genesis(), store, self.rules);
        self.state = sound(ledger.open_state(self.state.root()));
    }

    /// An address that is the same in every run.
    pub fn user(index: u64) -> Address {
        Address(Hash::of(&encode(&("sandbox user", index))).0)
    }

    /// The state after the last block.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The continuations of the last block.
    pub fn continuations(&self) -> &[Continuation] {
        &self.continuations
    }

    /// The nanoseconds of effort that the last block counted for its folding and its first helping.
    pub fn effort_ahead(&self) -> u64 {
        self.effort_ahead
    }

    /// A transaction's latest receipt.
    pub fn receipt(&self, id: TxId) -> Option<&Receipt> {
        self.receipts.get(&id)
    }

    /// Frees the memory of all receipts so far.
    pub fn forget_receipts(&mut self) {
        self.receipts.clear();
        self.outcome = Outcome::default();
    }

    /// An address's balance.
    pub fn balance(&self, address: Address) -> Amount {
        sound(self.state.balance(address))
    }

    /// An address's balance in a token.
    pub fn token_balance(&self, token: Address, address: Address) -> Amount {
        sound(self.state.balance_in(Some(token), address))
    }

    /// Runs a method for its output.
    pub fn view(
        &self,
        contract: Address,
        method: &str,
        input: &[u8],
    ) -> std::result::Result<Vec<u8>, Failure> {
        sound(self.state.view(FAUCET, contract, method, input, MAX_UNITS))
    }

    /// Makes the next block this much later, as if empty blocks had been made meanwhile.
    pub fn advance_time(&mut self, ms: u64) {
        self.skipped_ms += ms;
        self.halt(ms);
    }

    /// Makes the next block this much later, with no block meanwhile.
    pub fn halt(&mut self, ms: u64) {
        self.clock = self.clock.after_ms(ms);
    }

    /// A transaction with the sender's next nonce, which is not queued yet. An order names its present basis.
    pub fn transaction(&mut self, sender: Address, action: Action) -> Transaction {
        let first = || sound(self.state.account(sender)).next_nonce;
        let next = self.nonces.entry(sender).or_insert_with(first);
        let nonce = std::mem::replace(next, next.next());
        let basis = sound(self.state.basis(sender, &action));
        let body = Body {
            chain: self.state.ledger().chain(),
            sender,
            nonce,
            expires: basis.map(|_| self.clock.after_ms(ORDER_LIFE_MS)),
            key: None,
            conditions: Conditions { basis, ..Conditions::NONE },
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Queues an action for the next block, with the sender's next nonce.
    pub fn send(&mut self, sender: Address, action: Action) -> TxId {
        let transaction = self.transaction(sender, action);
        self.submit(transaction)
    }

    /// [`Self::send`] for a member's account, signed by `key`.
    pub fn send_with_key(&mut self, account: Address, key: Address, action: Action) -> TxId {
        // A denied transaction uses no nonce, so only this tells it from the next try.
        let mut expires = Timestamp(u64::MAX - self.state.height().0);
        let basis = sound(self.state.key_basis(account, key, &action));
        let mut body = self.transaction(account, action).body().clone();
        if basis.is_some() {
            (body.conditions.basis, expires) = (basis, self.clock.after_ms(ORDER_LIFE_MS));
        }
        let body = Body { key: Some(key), expires: Some(expires), ..body };
        self.submit(Transaction::new(body, Signature::ZERO).expect("it was within the limits"))
    }

    /// Queues a transaction for the next block.
    pub fn submit(&mut self, transaction: Transaction) -> TxId {
        let sender = transaction.body().sender;
        assert!(sound(self.state.contract(sender)).is_none(), "a contract has no key to sign with");
        self.queued.push_mut(transaction).id()
    }

    /// Makes a block of all queued transactions, one slot after the last.
    pub fn block(&mut self) -> &Outcome {
        let (ledger, time) = (self.state.ledger().clone(), self.tick());
        let (begun, queued) = (self.begin(), std::mem::take(&mut self.queued));
        self.adopt(sound(ledger.finish_block(&begun, time, &queued)))
    }

    /// Makes blocks until the transaction has ended.
    pub fn wait(&mut self, id: TxId) -> Receipt {
        loop {
            match self.receipt(id) {
                Some(receipt) if receipt.ended() => return receipt.clone(),
                None if self.queued.is_empty() => panic!("{id} was not sent, or lost its nonce"),
                _ => self.block(),
            };
        }
    }

    /// Sends money from the faucet, and makes a block.
    pub fn fund(&mut self, address: Address, amount: Amount) {
        self.must_succeed(FAUCET, Action::Transfer { to: address, amount });
    }

    /// Deploys a contract that may read the storage of `reads`, and makes a block.
    pub fn deploy(&mut self, deployer: Address, code: &[u8], reads: &[Address]) -> Address {
        self.create(deployer, Action::Deploy { code: code.to_vec(), reads: reads.to_vec() })
    }

    /// The same for a contract whose authority may upgrade it.
    pub fn deploy_upgradable(
        &mut self,
        deployer: Address,
        code: &[u8],
        reads: &[Address],
    ) -> Address {
        self.create(
            deployer,
            Action::DeployUpgradable { code: code.to_vec(), reads: reads.to_vec() },
        )
    }

    fn create(&mut self, deployer: Address, action: Action) -> Address {
        let code = action.code().expect("it deploys");
        self.state.ledger().check_module(code).unwrap_or_else(|error| panic!("{error}"));
        Address::of_contract(deployer, self.must_succeed(deployer, action).nonce)
    }

    /// Has the steward reserve a place for these contracts, and makes blocks.
    pub fn reserve(&mut self, contracts: &[Address]) {
        self.fund(
            FEE_ACCOUNT,
            self.state.params().unit_price.checked_times(Units(1_000)).expect("it fits"),
        );
        self.must_succeed(FEE_ACCOUNT, Action::Reserve { contracts: contracts.to_vec() });
    }

    /// Sends a call, and makes blocks until it has ended.
    pub fn call(&mut self, sender: Address, call: impl Into<Action>) -> Receipt {
        let id = self.send(sender, call.into());
        self.wait(id)
    }

    /// Runs a whole call in one block, offering each step the next of `cuts`, and the last step
    /// all that it needs. The call is frozen and thawed at each cut.
    ///
    /// The state root and the receipt, but for its `steps`, do not depend on the cuts.
    pub fn call_with_cuts(
        &mut self,
        sender: Address,
        call: impl Into<Action>,
        cuts: impl IntoIterator<Item = Fuel>,
    ) -> Receipt {
        let action = call.into();
        let contract = action.call().expect("the action is a call").contract;
        assert!(self.queued.is_empty(), "make a block of the queued transactions first");
        assert!(!sound(self.state.would_wait(contract)), "the contract is locked or has a line");
        let transaction = self.transaction(sender, action);
        let mut cuts = cuts.into_iter();
        let mut next_cut = || cuts.next().unwrap_or(Fuel(u64::MAX));
        let mut block = self.begin().resume();
        assert!(block.free_places > 0, "every place is taken");
        (block.world.time, block.first_step) = (self.tick(), next_cut());
        block.effort.offer(u64::MAX / 2);
        sound(block.apply(&transaction));
        while let Some(live) = sound(block.world.schedule.rows.get(contract.0)).cloned() {
            let step = live.progress.steps + 1;
            sound(block.step(live, step, next_cut(), false));
        }
        // The cuts decide which credits went through a layer, until those are folded. The first
        // sweep may begin in the middle.
        sound(block.world.tokens.commit());
        block.world.take_fresh();
        (0..2).for_each(|_| _ = sound(block.world.fold(u64::MAX)));
        self.adopt(sound(block.seal()));
        Receipt { entry: Entry::Included, ..self.wait(transaction.id()) }
    }

    fn must_succeed(&mut self, sender: Address, action: Action) -> Receipt {
        let id = self.send(sender, action);
        let receipt = self.wait(id);
        receipt.failure().inspect(|failure| panic!("{failure}"));
        receipt
    }

    fn begin(&mut self) -> Begun {
        let mut begun = sound(self.state.ledger().begin_under(self.rules, &self.state));
        let (parent_time, skipped_ms) =
            (&mut begun.block.parent_time, std::mem::take(&mut self.skipped_ms));
        *parent_time = parent_time.map(|time| time.after_ms(skipped_ms));
        let begun = (0..self.extensions).fold(begun, |begun, _| sound(begun.extended()));
        self.continuations = begun.continuations().to_vec();
        self.effort_ahead = begun.block.effort.spent() + begun.block.repaid;
        begun
    }

    fn tick(&mut self) -> Timestamp {
        self.halt(self.state.params().block_time_ms);
        self.clock
    }

    /// Makes the first block of a new timeline, which declares a loss unless it `is_lossless`.
    pub fn restart(&mut self, is_lossless: bool) -> Timeline {
        let state = self.state().clone();
        let (ledger, epoch) = (state.ledger(), state.epoch());
        let (round, hash) = (Round::first_of(epoch.number), BlockHash::ZERO);
        let restart = Restart {
            base: BlockRef { round, height: state.height(), hash, state_root: state.root() },
            time: state.time(),
            parent: epoch.committee.hash(),
            leavers: Vec::new(),
            cards: Vec::new(),
            sound: epoch.committee.ids().filter(|_| is_lossless).collect(),
            neighbours: Vec::new(),
        };
        let (timeline, handover) = (restart.timeline(), restart.into_handover());
        let made = ledger.begin_with(self.rules(), &state, Some(&handover)).and_then(|begun| {
            ledger.finish_with(&begun, state.next_slot_start(), Some(&handover), [])
        });
        self.adopt(made.expect("a restart's first block runs"));
        timeline
    }

    /// Goes on from a block that the caller has made on [`Sandbox::state`].
    pub fn adopt(&mut self, (state, outcome): (State, Outcome)) -> &Outcome {
        self.clock = self.clock.max(state.time());
        self.receipts.extend(outcome.receipts.iter().map(|receipt| (receipt.id, receipt.clone())));
        self.nonces.clear();
        (self.state, self.outcome) = (state, outcome);
        &self.outcome
    }
}

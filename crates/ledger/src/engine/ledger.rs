//! One chain's rules, bound to one node's store.

use std::sync::{Arc, OnceLock};

use marrowgate_state::Store;
use marrowgate_types::{Address, Amount, ChainId, Epochs, Genesis, Rules, Tokens, TxId};

use crate::runtime::events::EventLog;
use crate::runtime::modules::Modules;
use crate::runtime::nest::Payments;
use crate::world::layers::{Paid, Payees};

/// Makes states from blocks. It holds no state of its own, so it serves every fork.
#[derive(Clone)]
pub struct Ledger(Arc<Shared>);

struct Shared {
    genesis: Genesis,
    chain: ChainId,
    /// The one epoch that the genesis starts. A state knows those of its own branch.
    first_epoch: Epochs,
    store: Store,
    modules: Modules,
    step_watcher: OnceLock<StepWatcher>,
    landing_watcher: OnceLock<LandingWatcher>,
    payees: Payees,
}

type StepWatcher = Box<dyn Fn(TxId, u64) + Send + Sync>;

type LandingWatcher = Box<dyn Fn(Landing) + Send + Sync>;

/// What a call did as it succeeded, and its receipt does not show.
#[derive(Debug, Clone)]
pub struct Landing {
    /// The call.
    pub call: TxId,
    /// The contract.
    pub contract: Address,
    /// What the sender attached for it.
    pub value: Amount,
    /// What it paid to each account.
    pub credits: Paid,
    /// In place of those, if contracts that called each other have paid anything: all that, in order.
    pub payments: Vec<Payments>,
    /// The tokens that the sender attached.
    pub attached: Option<Tokens>,
    /// What each of its contracts moved of each token.
    pub tokens: Vec<TokenPayments>,
    /// The events that its receipt had no room for.
    pub more_events: Option<EventLog>,
}

/// What one contract moved of one token in a call.
#[derive(Debug, Clone)]
pub struct TokenPayments {
    /// The token.
    pub token: Address,
    /// The contract.
    pub payer: Address,
    /// What it paid or minted to each account.
    pub credits: Paid,
    /// If it was a callee, the same for each call of it, with that call's memo.
    pub by_call: Vec<Payments>,
    /// How much of that it minted.
    pub minted: Amount,
    /// What it burned.
    pub burned: Amount,
}

impl Ledger {
    /// The ledger of a genesis that has passed [`Genesis::check`].
    pub fn new(genesis: &Genesis, store: Store) -> Self {
        Self::under(genesis, store, genesis.first_rules())
    }

    /// The same as a release had it whose new blocks named `rules`.
    #[allow(clippy::disallowed_fields, reason = "no change alters `max_memory_bytes`")]
    pub fn under(genesis: &Genesis, store: Store, rules: Rules) -> Self {
        let (modules, step_watcher) = (Modules::new(&genesis.params), OnceLock::new());
        let (genesis, chain) = (genesis.clone(), genesis.chain());
        Self(Arc::new(Shared {
            first_epoch: Epochs::under(&genesis, rules),
            genesis,
            chain,
            store,
            modules,
            step_watcher,
            landing_watcher: OnceLock::new(),
            payees: Payees::default(),
        }))
    }

    /// Has `watcher` called inside every continuation, with its computation and step number: when
    /// its instructions have run, and before it freezes or lands. Only the first watcher counts.
    pub fn watch_steps(&self, watcher: impl Fn(TxId, u64) + Send + Sync + 'static) {
        self.0.step_watcher.get_or_init(|| Box::new(watcher));
    }

    /// Has `watcher` told of every call that succeeds. Listing a long call's credits can take as long
    /// as reading all unfolded ones, so this is not for a ledger that a block waits for.
    pub fn watch_landings(&self, watcher: impl Fn(Landing) + Send + Sync + 'static) {
        self.0.landing_watcher.get_or_init(|| Box::new(watcher));
    }

    pub(crate) fn landing_watcher(&self) -> Option<&LandingWatcher> {
        self.0.landing_watcher.get()
    }

    /// What helps to list the credits of landings, if those are watched.
    pub(crate) fn payees(&self) -> Option<Payees> {
        self.landing_watcher().map(|_| self.0.payees.clone())
    }

    pub(crate) fn in_step(&self, computation: TxId, step: u64) {
        self.0.step_watcher.get().inspect(|watcher| watcher(computation, step));
    }

    /// The chain's genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The store that holds its states.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub(crate) fn first_epoch(&self) -> &Epochs {
        &self.0.first_epoch
    }

    pub(crate) fn chain(&self) -> ChainId {
        self.0.chain
    }

    pub(crate) fn modules(&self) -> &Modules {
        &self.0.modules
    }
}

impl std::fmt::Debug for Ledger {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Ledger of {}", self.chain())
    }
}

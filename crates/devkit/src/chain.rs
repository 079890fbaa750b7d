//! The ledger's sandbox, spoken to in JSON through each contract's interface.
//!
//! Being for tests, it panics when it is misused. A call that fails is an answer.

use marrowgate_abi::{Effect, Interface, Method, migration, unaccounted};
use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_ledger::{Failure, Fault, Receipt};
use marrowgate_types::{Action, Address, Amount, Call, Fuel, Hash, Params, Tokens, Units};
use serde_json::Value;

/// Far more than any fee, and so little of all the money that users never run out.
const ALLOWANCE: Amount = Amount(1 << 80);

/// A chain in memory that runs the same ledger, interpreter and prices as a node. A clone is a fork.
#[derive(Debug, Clone, Default)]
pub struct Chain {
    /// The chain beneath, for making single blocks, queueing calls behind a lock and moving time.
    pub sandbox: Sandbox,
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Ended {
    /// What it returned, or why it failed.
    pub result: Result<Value, Failure>,
    /// The name and content of each event that its receipt has room for.
    pub events: Vec<(String, Value)>,
    /// How many more there are.
    pub more_events: u64,
    /// The units of execution, which `max_units` must cover.
    pub units: Units,
    /// What the sender paid in all.
    pub fee: Amount,
    /// How often it was frozen and resumed. Alone on a chain, it spans one block more than that.
    pub steps: u64,
}

impl Ended {
    /// The result.
    ///
    /// # Panics
    ///
    /// With the cause, the step and the stack, if the call failed.
    #[track_caller]
    pub fn unwrap(&self) -> Value {
        match &self.result {
            Ok(value) => value.clone(),
            Err(failure) => panic!("the call failed in step {}: {}", self.steps, explain(failure)),
        }
    }

    /// The message of the failure.
    ///
    /// # Panics
    ///
    /// If the call succeeded.
    #[track_caller]
    pub fn unwrap_err(&self) -> String {
        self.result.as_ref().expect_err("the call succeeded").to_string()
    }
}

fn explain(failure: &Failure) -> String {
    failure.shown_stack().fold(failure.to_string(), |text, frame| format!("{text}\n  in {frame}"))
}

#[track_caller]
fn sure<T>(result: Result<T, impl std::fmt::Display>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{error}"),
    }
}

#[track_caller]
fn interface_of(code: &[u8]) -> Interface {
    sure(Interface::of_module(code)).expect("the module has no interface: use `sandbox`")
}

impl Chain {
    /// A chain with the default genesis parameters.
    pub fn new() -> Self {
        Self::default()
    }

    /// A chain with these parameters.
    pub fn with_params(params: Params) -> Self {
        Self { sandbox: Sandbox::with_params(params) }
    }

    /// An address that is the same in every run, and has no money.
    pub fn address(index: u64) -> Address {
        Sandbox::user(index)
    }

    /// Gives [`Self::address`] plenty of money.
    pub fn user(&mut self, index: u64) -> Address {
        let user = Self::address(index);
        self.fund(user, ALLOWANCE);
        user
    }

    /// Adds to a balance.
    pub fn fund(&mut self, address: Address, amount: Amount) {
        self.sandbox.fund(address, amount);
    }

    /// An address's balance.
    pub fn balance(&self, address: Address) -> Amount {
        self.sandbox.balance(address)
    }

    /// An address's balance in the token of the contract `token`.
    pub fn token_balance(&self, token: Address, address: Address) -> Amount {
        self.sandbox.token_balance(token, address)
    }

    /// What the contract `token` has minted and not burned.
    pub fn token_supply(&self, token: Address) -> Amount {
        sure(self.sandbox.state().token_supply(token))
    }

    /// Sends tokens to an account that is no contract, and makes a block. The sender needs coins for the fee.
    pub fn transfer_tokens(
        &mut self,
        sender: Address,
        to: Address,
        tokens: Tokens,
    ) -> Result<(), Failure> {
        let id = self.sandbox.send(sender, Action::TransferToken { to, tokens, memo: None });
        self.sandbox.wait(id).failure().cloned().map_or(Ok(()), Err)
    }

    /// Deploys a module that may read the storage of `reads`.
    pub fn deploy(&mut self, deployer: Address, code: &[u8], reads: &[Address]) -> Address {
        self.sandbox.deploy(deployer, code, reads)
    }

    /// The same for a contract that its deployer may upgrade.
    pub fn deploy_upgradable(
        &mut self,
        deployer: Address,
        code: &[u8],
        reads: &[Address],
    ) -> Address {
        self.sandbox.deploy_upgradable(deployer, code, reads)
    }

    /// Replaces a contract's code, and runs the migration that the command would choose. Like the
    /// command, it refuses to misread or leave behind a collection.
    #[track_caller]
    pub fn upgrade(
        &mut self,
        sender: Address,
        contract: Address,
        code: &[u8],
        arguments: Value,
    ) -> Ended {
        self.upgrade_accepting(sender, contract, code, arguments, &[])
    }

    /// The same, with the collections that the command would be given by `--accept`.
    #[track_caller]
    pub fn upgrade_accepting(
        &mut self,
        sender: Address,
        contract: Address,
        code: &[u8],
        arguments: Value,
        accepted: &[&str],
    ) -> Ended {
        let old = sure(self.sandbox.state().code(contract)).expect("there is no such contract");
        let mut past = marrowgate_abi::PastMigrations::default();
        let replaced = |upgrade| sure(self.sandbox.state().replaced_code(contract, upgrade));
        (0..).map_while(replaced).for_each(|it| past.add(&it));
        let method = sure(migration(past, &old, code));
        for found in sure(unaccounted(&old, code, method.as_deref())) {
            let mut is_stored = true;
            if let Effect::Inherits(prefix) = found.effect {
                is_stored = false;
                sure(self.sandbox.state().visit_storage(contract, &[prefix], &[], |_, _| {
                    is_stored = true;
                    false
                }));
            }
            assert!(!is_stored || accepted.contains(&&*found.name), "{found}");
        }
        let method = method.unwrap_or_default();
        let input = match &*method {
            "" => Vec::new(),
            name => sure(sure(interface_of(code).method(name)).encode_input(&arguments)),
        };
        let (call, code) = (sandbox::call(contract, &method, input), code.to_vec());
        self.run(
            sender,
            Action::Upgrade { call, replaces: Hash::of(&old), code, max_memory_mib: None },
        )
    }

    /// A call with ample units, and no value or tip. Change its fields before running it.
    #[track_caller]
    pub fn prepare(&self, contract: Address, method: &str, arguments: Value) -> Call {
        let input = sure(self.method(contract, method).encode_input(&arguments));
        sandbox::call(contract, method, input)
    }

    /// Prepares a call and runs it.
    #[track_caller]
    pub fn call(
        &mut self,
        sender: Address,
        contract: Address,
        method: &str,
        arguments: Value,
    ) -> Ended {
        self.run(sender, self.prepare(contract, method, arguments))
    }

    /// The same with tokens attached.
    #[track_caller]
    pub fn call_with_tokens(
        &mut self,
        sender: Address,
        contract: Address,
        method: &str,
        arguments: Value,
        tokens: Tokens,
    ) -> Ended {
        self.run(sender, self.prepare(contract, method, arguments).with_tokens(tokens))
    }

    /// Sends a call with the memory that it needs, as the command does, and makes blocks until it
    /// has ended.
    pub fn run(&mut self, sender: Address, call: impl Into<Action>) -> Ended {
        let receipt = self.sandbox.call(sender, self.with_memory(sender, call.into()));
        self.describe(&receipt)
    }

    fn with_memory(&self, sender: Address, action: Action) -> Action {
        let simulated = self.sandbox.state().simulate_within::<Fault>(sender, &action, |_| Ok(()));
        let simulated = sure(simulated);
        // A test shows this if it fails, or is run with `--nocapture`.
        simulated.prints.iter().for_each(|line| eprintln!("{line}"));
        action.with_memory(simulated.max_memory_mib)
    }

    /// What each function's own instructions and calls to the host would cost in a call, the dearest
    /// first. A function that the compiler has inlined counts as its caller.
    pub fn profile(&self, sender: Address, call: Call) -> Vec<(String, Units)> {
        let profiled =
            self.sandbox.state().profile_within::<Fault>(sender, &call.into(), |_| Ok(()));
        sure(profiled).profile.into_iter().map(|(name, fuel)| (name, fuel.to_units())).collect()
    }

    /// Runs a call in one block, freezing and thawing it after each of `cuts`, and then to its end.
    ///
    /// A step stops before an operation that does not fit it, so endless cuts must be large enough
    /// for the dearest operation. `Fuel(1)` is one plain instruction.
    pub fn run_with_cuts(
        &mut self,
        sender: Address,
        call: impl Into<Action>,
        cuts: impl IntoIterator<Item = Fuel>,
    ) -> Ended {
        let receipt =
            self.sandbox.call_with_cuts(sender, self.with_memory(sender, call.into()), cuts);
        self.describe(&receipt)
    }

    /// Runs a view, and panics if it fails.
    #[track_caller]
    pub fn view(&self, contract: Address, method: &str, arguments: Value) -> Value {
        let input = self.prepare(contract, method, arguments).input;
        let output = sure(self.sandbox.view(contract, method, &input).map_err(|it| explain(&it)));
        sure(self.method(contract, method).decode_output(&output))
    }

    /// The receipt of a call that has ended, in the terms of its contract's interface.
    pub fn describe(&self, receipt: &Receipt) -> Ended {
        let call = receipt.call().filter(|_| receipt.ended()).expect("it is not a call that ended");
        let result = match receipt.failure() {
            Some(failure) => Err(failure.clone()),
            None if call.method.is_empty() => Ok(Value::Null),
            None => Ok(sure(self.method(call.contract, &call.method).decode_output(&call.output))),
        };
        let events = call.events.iter().map(|event| {
            let interface = self.interface(event.callee().unwrap_or(call.contract));
            let ty = interface.event(&event.name).expect("the interface lacks an event");
            (event.name.clone(), sure(ty.decode(&event.data)))
        });
        let (units, steps) = (call.used, call.steps);
        Ended {
            result,
            events: events.collect(),
            more_events: call.more_events,
            units,
            fee: receipt.fee,
            steps,
        }
    }

    #[track_caller]
    fn interface(&self, contract: Address) -> Interface {
        let code = sure(self.sandbox.state().code(contract)).expect("there is no such contract");
        interface_of(&code)
    }

    #[track_caller]
    fn method(&self, contract: Address, name: &str) -> Method {
        sure(self.interface(contract).method(name)).clone()
    }
}

//! The chain on which every seed begins, and the calls that are drawn for it.

use marrowgate_ledger::sandbox::{self, FEE_ACCOUNT, Sandbox};
use marrowgate_ledger::{Cause, HOST_FUNCTIONS, Simulation};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Params, Rules, Tokens, Units, encode};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::actor::Kind;
use crate::scripts::{Repertoire, Script};

/// The host functions that rules 6 have.
const FUNCTIONS_OF_RULES_6: usize = 35;
const TOKENS_EACH: u128 = 1_000;

/// Who is on the chain.
#[derive(Clone)]
pub(crate) struct Cast {
    /// The first has deployed the actors, and so is their authority.
    pub(crate) users: [Address; 3],
    /// Each has a token of its own if it can, of which all users and actors hold some.
    pub(crate) actors: Vec<(Address, Kind)>,
    /// The module of each kind.
    pub(crate) modules: [Vec<u8>; 4],
    known_functions: usize,
}

impl Cast {
    pub(crate) fn set_up(rules: Rules) -> (Sandbox, Self) {
        // With small blocks, calls span several and overlap.
        let params = Params { block_units: Units(2_000), max_live: 3, ..Params::default() };
        let (mut chain, users) = (Sandbox::with_params(params), [0, 1, 2].map(Sandbox::user));
        chain.go_on_under(rules);
        for user in users.into_iter().chain([FEE_ACCOUNT]) {
            chain.fund(user, Amount(1 << 80));
        }
        let known_functions =
            if rules == Rules::SIXTH { FUNCTIONS_OF_RULES_6 } else { HOST_FUNCTIONS.len() };
        let modules = Kind::ALL.map(|it| it.code(known_functions));
        let mut cast = Self { users, actors: Vec::new(), modules, known_functions };
        let first = chain.deploy(users[0], &cast.modules[Kind::Full as usize], &[]);
        for kind in [Kind::Full, Kind::Callable].into_iter().chain(Kind::ALL) {
            let reads = [cast.actors.last().map_or(first, |it| it.0)];
            let actor = chain.deploy_upgradable(users[0], &cast.modules[kind as usize], &reads);
            chain.fund(actor, Amount(5_000));
            cast.actors.push((actor, kind));
        }
        chain.fund(cast.member(0), Amount(1 << 40));
        cast.mint(&mut chain);
        (chain, cast)
    }

    fn mint(&self, chain: &mut Sandbox) {
        let (random, nothing) = (&mut ChaCha8Rng::seed_from_u64(0), Repertoire(Vec::new()));
        let mut script = Script::new(random, self, &nothing);
        for holder in self.actors.iter().map(|it| it.0).chain(self.users) {
            let args = [script.place(&holder.0), script.place(&encode(&TOKENS_EACH))];
            script.order("token_mint", &args, 1);
        }
        for &(actor, _) in self.actors.iter().filter(|it| it.1.has("token_mint")) {
            let minted = chain.call(self.users[0], sandbox::call(actor, "run", script.input()));
            assert_eq!(minted.failure(), None);
        }
    }

    pub(crate) fn repertoire(&self, random: &mut ChaCha8Rng) -> Repertoire {
        let known = &HOST_FUNCTIONS[..self.known_functions];
        let mut repertoire = Repertoire::draw(random);
        repertoire.0.retain(|&name| known.iter().any(|it| it.name == name));
        repertoire.0.extend(repertoire.0.is_empty().then_some("transfer"));
        repertoire
    }

    /// The contract that has members.
    pub(crate) fn guardian(&self) -> Address {
        self.actors[0].0
    }

    /// The account of one of those. Number 0 is their sponsor.
    pub(crate) fn member(&self, number: u32) -> Address {
        Address::of_member(self.guardian(), number)
    }

    pub(crate) fn user(&self, random: &mut ChaCha8Rng) -> Address {
        *self.users.choose(random).unwrap()
    }

    pub(crate) fn actor(&self, random: &mut ChaCha8Rng) -> (Address, Kind) {
        *self.actors.choose(random).unwrap()
    }

    /// Mostly an actor that can be called.
    pub(crate) fn callee(&self, random: &mut ChaCha8Rng) -> (Address, Kind) {
        let weight = |it: &(_, Kind)| if it.1 == Kind::Callable { 8 } else { 1 };
        *self.actors.choose_weighted(random, weight).unwrap()
    }

    /// Mostly one of two tokens, so that calls meet in them.
    pub(crate) fn token(&self, random: &mut ChaCha8Rng) -> Address {
        let among = if random.random_bool(0.8) { 2 } else { self.actors.len() };
        self.actors[random.random_range(0..among)].0
    }

    pub(crate) fn anyone(&self, random: &mut ChaCha8Rng) -> Address {
        match random.random_range(0..7) {
            0 | 1 => self.user(random),
            2 | 3 => self.actor(random).0,
            4 | 5 => self.member(random.random_range(0..4)),
            _ => FEE_ACCOUNT,
        }
    }

    pub(crate) fn tokens(&self, random: &mut ChaCha8Rng) -> Tokens {
        let amount = Amount(*[0, 1, 7, 7, TOKENS_EACH, TOKENS_EACH + 1].choose(random).unwrap());
        Tokens { token: self.token(random), amount }
    }

    /// A call in any of its forms that mostly succeeds on `chain`, and the host functions that it names.
    pub(crate) fn call(
        &self,
        (chain, sender): (&Sandbox, Address),
        random: &mut ChaCha8Rng,
        repertoire: &Repertoire,
    ) -> (Action, Vec<&'static str>) {
        let weight =
            |it: &(_, Kind)| if repertoire.0.iter().all(|name| it.1.has(name)) { 4 } else { 1 };
        let (contract, kind) = *self.actors.choose_weighted(random, weight).unwrap();
        let call = Call {
            value: Amount(*[0, 0, 9, 100_000].choose(random).unwrap()),
            tip: Amount(random.random_ratio(1, 4).into()),
            max_units: Units(*[1_500, 9_000, 80_000, 80_000, 80_000].choose(random).unwrap()),
            ..sandbox::call(contract, "run", Vec::new())
        };
        let accepts = repertoire.0.contains(&"token_accept");
        let mut action = match random.random_range(0..12) {
            _ if random.random_bool(if accepts { 0.9 } else { 0.03 }) => {
                call.with_tokens(self.tokens(random))
            }
            0 => Action::Call(call).with_memory(Some(4)),
            1 => {
                let code = self.modules[kind as usize].clone();
                Action::Upgrade { call, replaces: Hash::of(&code), code, max_memory_mib: None }
            }
            _ => Action::Call(call),
        };
        let mut script = Script::new(random, self, repertoire);
        script.fill(kind, |input| {
            let mut action = action.clone();
            action.call_mut().unwrap().input = input;
            // A later order may still accept them.
            simulate(chain, sender, &action)
                .result
                .err()
                .is_none_or(|it| it.cause == Cause::TokensRefused)
        });
        action.call_mut().unwrap().input = script.input();
        (action, script.functions)
    }
}

pub(crate) fn simulate(chain: &Sandbox, sender: Address, action: &Action) -> Simulation {
    chain.state().simulate_within(sender, action, |_| marrowgate_ledger::Result::Ok(())).unwrap()
}

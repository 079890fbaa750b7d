//! Draws the inputs of an actor.

use marrowgate_ledger::HOST_FUNCTIONS;
use marrowgate_types::{Address, encode};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::actor::*;
use crate::stage::Cast;

/// The number of the first snapshot that a call opens.
const OPENED: u32 = 257;

/// What an argument means, where that takes several words too.
#[derive(Clone, Copy)]
enum Arg {
    Word(u32),
    /// Where to write, and how much room is there.
    Out,
    Key,
    Text,
    Zeroes,
    Store,
    Handle,
    Account,
    Token,
    Amount,
    /// A contract, its method and a script for it.
    Callee,
}

/// A new host function fails the tests here, until it is drawn too.
fn args_of(function: &str) -> &'static [Arg] {
    use Arg::*;
    match function {
        "input" => &[Out],
        "output" | "fail" | "debug" => &[Text],
        "event" => &[Text, Text],
        "context" | "origin" => &[Word(UNREAD)],
        "storage_get" => &[Store, Key, Out],
        "storage_set" => &[Key, Text],
        "storage_remove" | "snapshot_open" | "snapshot_remove" => &[Key],
        "iter_open" => &[Store, Key, Key],
        "iter_next" => &[Handle, Out],
        "iter_close" => &[Handle],
        "snapshot_keep" => &[Store, Key],
        "snapshot_start" | "caller_was_rekeyed" => &[],
        "landed_at" => &[Account, Amount, Word(SCRATCH)],
        "give_way" => &[Store],
        "last_loss" => &[Word(SCRATCH)],
        "transfer" | "token_mint" => &[Account, Amount],
        "mul_div" => &[Amount, Amount, Amount, Word(SEEN)],
        "hash" | "sha256" => &[Text, Word(SCRATCH)],
        "is_contract" => &[Account],
        "halt_at" => &[Amount, Word(SCRATCH)],
        "call" => &[Callee, Amount, Out],
        "view" => &[Callee, Out],
        "ed25519_verify" => &[Account, Zeroes, Text],
        "vote_check" => &[Zeroes, Text],
        "ristretto_sum" => &[Zeroes, Word(1), Word(SCRATCH)],
        "token_transfer" => &[Token, Account, Amount],
        "token_burn" => &[Amount],
        "token_balance" => &[Token, Account, Word(SEEN)],
        "token_supply" => &[Token, Word(SEEN)],
        "token_next" => &[Token, Word(POSITION), Word(SEEN)],
        "token_accept" => &[Word(ATTACHED)],
        other => panic!("say here what the arguments of {other} mean"),
    }
}

/// The few functions that one seed's scripts call.
pub(crate) struct Repertoire(pub(crate) Vec<&'static str>);

impl Repertoire {
    /// Those that move money or reach another contract come more often than the rest.
    pub(crate) fn draw(random: &mut ChaCha8Rng) -> Self {
        let weight = |name: &str| match name {
            "transfer" | "view" => 12,
            _ if name == "call" || name.starts_with("token_") => 4,
            _ => 1,
        };
        let count = random.random_range(2..=4);
        let drawn = HOST_FUNCTIONS.sample_weighted(random, count, |it| weight(it.name));
        Self(drawn.unwrap().map(|it| it.name).collect())
    }
}

/// An input in the making.
pub(crate) struct Script<'a> {
    random: &'a mut ChaCha8Rng,
    cast: &'a Cast,
    repertoire: &'a Repertoire,
    /// How many callers it has.
    depth: u32,
    data: Vec<u8>,
    orders: Vec<u32>,
    /// The word that the order in the making counts up, if it is repeated.
    counter: u32,
    pub(crate) functions: Vec<&'static str>,
}

impl<'a> Script<'a> {
    pub(crate) fn new(
        random: &'a mut ChaCha8Rng,
        cast: &'a Cast,
        repertoire: &'a Repertoire,
    ) -> Self {
        let (depth, data, orders, counter, functions) = Default::default();
        Self { random, cast, repertoire, depth, data, orders, counter, functions }
    }

    /// Draws orders for an actor of this kind. Most of those after which it no longer `succeeds` are
    /// dropped again, since few scripts would otherwise get far.
    pub(crate) fn fill(&mut self, kind: Kind, succeeds: impl Fn(Vec<u8>) -> bool) -> &mut Self {
        let may_be_long = self.depth == 0 && kind != Kind::Callable;
        let count = self.random.random_range(0..if self.depth == 0 { 14 } else { 3 });
        for _ in 0..count {
            let function = *self.repertoire.0.choose(self.random).unwrap();
            if !kind.has(function) || self.depth > 1 && !Kind::Solitary.has(function) {
                continue;
            }
            let before = (self.data.len(), self.orders.len(), self.functions.len());
            self.draw(function, may_be_long);
            if succeeds(self.input()) {
                continue;
            } else if self.random.random_ratio(1, 20) {
                break;
            }
            self.data.truncate(before.0);
            self.orders.truncate(before.1);
            self.functions.truncate(before.2);
        }
        if may_be_long && self.random.random_bool(0.8) {
            self.compute_somewhere();
        }
        self
    }

    /// Mostly after the functions that work only in a first run.
    fn compute_somewhere(&mut self) {
        let early = self.functions.iter().rposition(|it| !Kind::Solitary.has(it));
        let first = early.filter(|_| self.random.random_bool(0.9)).map_or(0, |at| at + 1);
        let at = self.random.random_range(first..=self.functions.len());
        let rounds = self.random.random_range(1..800_000);
        self.push(COMPUTE, &[rounds], 1);
        self.orders[at * ORDER_WORDS..].rotate_right(ORDER_WORDS);
    }

    fn draw(&mut self, function: &'static str, may_be_long: bool) {
        self.counter = UNREAD;
        if matches!(function, "iter_next" | "iter_close") && self.random.random_bool(0.9) {
            self.draw("iter_open", false);
        }
        let args = Vec::from_iter(args_of(function).iter().flat_map(|&arg| self.words(arg)));
        let repeats = match self.random.random_range(0..10) {
            // More payees than a call keeps at hand.
            0 if may_be_long => self.random.random_range(200..700),
            2 => 3,
            _ => 1,
        };
        self.order(function, &args, repeats);
    }

    pub(crate) fn order(&mut self, function: &'static str, args: &[u32], repeats: u32) {
        let number = HOST_FUNCTIONS.iter().position(|it| it.name == function).unwrap();
        assert_eq!(args.len(), usize::from(HOST_FUNCTIONS[number].params), "{function}");
        self.functions.push(function);
        self.push(number as u32, args, repeats);
    }

    fn push(&mut self, number: u32, args: &[u32], repeats: u32) {
        let mut order = [0; ORDER_WORDS];
        (order[0], order[9], order[10]) =
            (number, repeats, if repeats > 1 { self.counter } else { UNREAD });
        order[1..=args.len()].copy_from_slice(args);
        self.orders.extend(order);
    }

    /// Puts bytes in the actor's memory, and gives their address.
    pub(crate) fn place(&mut self, bytes: &[u8]) -> u32 {
        self.data.extend(bytes);
        (8 + self.data.len() - bytes.len()) as u32
    }

    fn slice(&mut self, bytes: &[u8]) -> Vec<u32> {
        vec![self.place(bytes), bytes.len() as u32]
    }

    fn one_of(&mut self, words: &[u32]) -> Vec<u32> {
        vec![*words.choose(self.random).unwrap()]
    }

    fn words(&mut self, arg: Arg) -> Vec<u32> {
        match arg {
            Arg::Word(word) => vec![word],
            Arg::Out => vec![SCRATCH, SCRATCH_BYTES],
            Arg::Key => {
                let key = [self.random.random_range(0..3), 0, 0, 0];
                self.counter = self.place(&key);
                vec![self.counter, self.random.random_range(0..=4)]
            }
            Arg::Text => {
                let len = self.random.random_range(0..40);
                self.slice(&vec![b'a'; len])
            }
            Arg::Zeroes => vec![UNREAD + 1024],
            Arg::Store => self.one_of(&[0, 0, 0, 0, 1, 1, OPENED]),
            Arg::Handle => self.one_of(&[0, 0, 0, 1]),
            Arg::Account => {
                let known = self.cast.anyone(self.random);
                let known = self.place(&known.0);
                self.counter = self.place(&[0x33; 32]);
                self.one_of(&[
                    ITSELF,
                    ITSELF,
                    CALLER,
                    POSITION + 1,
                    known,
                    self.counter,
                    self.counter,
                ])
            }
            Arg::Token => {
                let token = self.cast.token(self.random);
                let token = self.place(&token.0);
                self.one_of(&[ITSELF, ATTACHED, token, token])
            }
            Arg::Amount => {
                let small = self.random.random_range(0..3u128);
                let fixed = if self.random.random_ratio(1, 15) { u128::MAX } else { small };
                let fixed = self.place(&encode(&fixed));
                self.one_of(&[BALANCE, BALANCE, VALUE, SEEN, ATTACHED + 32, fixed, fixed, fixed])
            }
            Arg::Callee => {
                let (callee, kind): (Address, _) = self.cast.callee(self.random);
                let mut script = Script::new(self.random, self.cast, self.repertoire);
                script.depth = self.depth + 1;
                let input = script.fill(kind, |_| true).input();
                [vec![self.place(&callee.0)], self.slice(b"run"), self.slice(&input)].concat()
            }
        }
    }

    pub(crate) fn input(&self) -> Vec<u8> {
        let start = 8 + self.data.len() as u32;
        let bounds = [start, start + 4 * self.orders.len() as u32];
        let bytes = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
        [bytes(&bounds), self.data.clone(), bytes(&self.orders)].concat()
    }
}

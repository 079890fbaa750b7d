//! Writes the orders for `puppet.wat`, and reads its reports.

#![allow(dead_code, reason = "the tests and the examples each use a part")]

use std::sync::LazyLock;

use marrowgate_ledger::sandbox::{self, Sandbox};
use marrowgate_ledger::{Cause, Receipt};
use marrowgate_types::{
    Action, Address, Amount, Call, FUEL_PER_UNIT, Order, Params, Rules, TxId, Units,
};

pub(crate) static CODE: LazyLock<Vec<u8>> =
    LazyLock::new(|| wat::parse_str(include_str!("puppet.wat")).unwrap());

/// The puppet with what rules 4 added. The first one must keep its bytes, which released roots depend on.
pub(crate) static LATER_CODE: LazyLock<Vec<u8>> =
    LazyLock::new(|| with(&[include_str!("later.wat")]));

/// The same with tokens.
pub(crate) static TOKEN_CODE: LazyLock<Vec<u8>> =
    LazyLock::new(|| with(&[include_str!("later.wat"), include_str!("tokens.wat")]));

fn with(additions: &[&str]) -> Vec<u8> {
    let text = additions.iter().fold(include_str!("puppet.wat").to_owned(), |text, added| {
        let (imports, orders) = added.split_once(";; Orders").unwrap();
        text.replacen("  (memory", &format!("{imports}  (memory"), 1).replacen(
            "    block block",
            &format!("    ;; Orders{orders}    block block"),
            1,
        )
    });
    wat::parse_str(text).unwrap()
}

/// Where operations write their results.
pub(crate) const SCRATCH: u32 = 65_552;
/// The number of the first snapshot that a call opens, from rules 5 on.
pub(crate) const OPENED: u32 = 257;
pub(crate) const RICH: Amount = Amount(1 << 80);
pub(crate) const DEEP_KEY: [u8; 256] = [0; 256];
const UNUSED_WORD: u32 = 65_536;
/// What one round of doing nothing costs.
const IDLE_FUEL: u64 = 53;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Op {
    Idle,
    Input,
    Output,
    Fail,
    Event,
    Context,
    Get,
    Set,
    Remove,
    Open,
    Next,
    Close,
    Keep,
    Reopen,
    Transfer,
    MulDiv,
    Hash,
    Trap,
    Recurse,
    Grow,
    Call,
    View,
    Sha256,
    Verify,
    Debug,
    PayToken,
    Mint,
    Burn,
    Accept,
    ReadToken,
    MintToHolders,
    ShowSeen,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Script {
    data: Vec<u8>,
    orders: Vec<[u32; 8]>,
}

pub(crate) fn script() -> Script {
    Script::default()
}

/// The recipients of `Script::pay_many`, which differ in their first bytes.
pub(crate) fn member(index: u32) -> Address {
    let mut address = [0x33; 32];
    address[..4].copy_from_slice(&index.to_le_bytes());
    Address(address)
}

impl Script {
    /// Puts bytes in the contract's memory, and gives their address and length.
    pub(crate) fn place(&mut self, bytes: &[u8]) -> [u32; 2] {
        self.data.extend(bytes);
        [(8 + self.data.len() - bytes.len()) as u32, bytes.len() as u32]
    }

    pub(crate) fn op(mut self, op: Op, args: &[u32]) -> Self {
        let mut order = [op as u32, 0, 0, 0, 0, 0, 1, UNUSED_WORD];
        order[1..=args.len()].copy_from_slice(args);
        self.orders.push(order);
        self
    }

    /// Repeats the last operation.
    pub(crate) fn times(mut self, repeats: u32) -> Self {
        self.orders.last_mut().unwrap()[6] = repeats;
        self
    }

    /// Counts up the word that this argument of the last operation points at, after each repeat.
    pub(crate) fn counting(self, argument: usize) -> Self {
        self.counting_at(argument, 0)
    }

    /// The same for the word that lies `offset` bytes further on.
    pub(crate) fn counting_at(mut self, argument: usize, offset: u32) -> Self {
        let order = self.orders.last_mut().unwrap();
        order[7] = order[1 + argument] + offset;
        self
    }

    /// Does nothing for about this many units.
    pub(crate) fn idle(self, units: u64) -> Self {
        self.op(Op::Idle, &[]).times((units * FUEL_PER_UNIT / IDLE_FUEL) as u32)
    }

    pub(crate) fn forever(self) -> Self {
        self.op(Op::Idle, &[]).times(u32::MAX)
    }

    pub(crate) fn context(self) -> Self {
        self.op(Op::Context, &[SCRATCH])
    }

    pub(crate) fn get(mut self, store: u32, key: &[u8]) -> Self {
        let [key, len] = self.place(key);
        self.op(Op::Get, &[store, key, len, SCRATCH, 8192])
    }

    pub(crate) fn set(mut self, key: &[u8], value: &[u8]) -> Self {
        let args = [self.place(key), self.place(value)];
        self.op(Op::Set, args.as_flattened())
    }

    /// Sets the keys 0 to `count` - 1, as little-endian words.
    pub(crate) fn set_many(self, count: u32, value: &[u8]) -> Self {
        self.set(&[0; 4], value).times(count).counting(0)
    }

    /// Sets keys that part ways at every nibble, so that `DEEP_KEY` lies about 500 branches down.
    pub(crate) fn deepen(mut self) -> Self {
        for nibble in [0x10, 0x01] {
            let [zeros, len] = self.place(&DEEP_KEY);
            self.place(&[nibble]);
            self.place(&DEEP_KEY);
            for shift in 0..=len {
                self = self.op(Op::Set, &[zeros + shift, len, 0, 0]);
            }
        }
        self
    }

    /// Repeats the last `count` operations in turn.
    pub(crate) fn in_turn(mut self, count: usize, repeats: usize) -> Self {
        let round = self.orders.split_off(self.orders.len() - count);
        self.orders.extend(round.repeat(repeats));
        self
    }

    pub(crate) fn remove(self, key: &[u8]) -> Self {
        self.with_bytes(Op::Remove, key)
    }

    pub(crate) fn open(mut self, store: u32, prefix: &[u8], from: &[u8]) -> Self {
        let ([prefix, prefix_len], [from, from_len]) = (self.place(prefix), self.place(from));
        self.op(Op::Open, &[store, prefix, prefix_len, from, from_len])
    }

    pub(crate) fn next(self, iterator: u32) -> Self {
        self.op(Op::Next, &[iterator, SCRATCH, 16_384])
    }

    pub(crate) fn keep(mut self, store: u32, key: &[u8]) -> Self {
        let [key, len] = self.place(key);
        self.op(Op::Keep, &[store, key, len])
    }

    pub(crate) fn reopen(self, key: &[u8]) -> Self {
        self.with_bytes(Op::Reopen, key)
    }

    pub(crate) fn pay(mut self, to: Address, amount: u128) -> Self {
        let ([to, _], [amount, _]) = (self.place(&to.0), self.place(&amount.to_le_bytes()));
        self.op(Op::Transfer, &[to, amount])
    }

    /// Pays the members 0 to `count` - 1.
    pub(crate) fn pay_many(self, count: u32, each: u128) -> Self {
        self.pay(member(0), each).times(count).counting(0)
    }

    pub(crate) fn with_amount(mut self, op: Op, addresses: &[Address], amount: u128) -> Self {
        let mut args = Vec::from_iter(addresses.iter().map(|it| self.place(&it.0)[0]));
        args.push(self.place(&amount.to_le_bytes())[0]);
        self.op(op, &args)
    }

    pub(crate) fn mint(self, to: Address, amount: u128) -> Self {
        self.with_amount(Op::Mint, &[to], amount)
    }

    pub(crate) fn pay_token(self, token: Address, to: Address, amount: u128) -> Self {
        self.with_amount(Op::PayToken, &[token, to], amount)
    }

    pub(crate) fn event(mut self, name: &[u8], data: &[u8]) -> Self {
        let args = [self.place(name), self.place(data)];
        self.op(Op::Event, args.as_flattened())
    }

    pub(crate) fn fail(self, message: &[u8]) -> Self {
        self.with_bytes(Op::Fail, message)
    }

    pub(crate) fn mul_div(mut self, numbers: [u128; 3]) -> Self {
        let [a, b, c] = numbers.map(|number| self.place(&number.to_le_bytes())[0]);
        self.op(Op::MulDiv, &[a, b, c, SCRATCH])
    }

    pub(crate) fn hash(mut self, bytes: &[u8]) -> Self {
        let [at, len] = self.place(bytes);
        self.op(Op::Hash, &[at, len, SCRATCH])
    }

    /// Has another puppet obey a script. With no `value` it is a view.
    pub(crate) fn invoke(mut self, to: Address, script: &Script, value: Option<u128>) -> Self {
        let ([to, _], [amount, _]) = (
            self.place(&[&to.0[..], b"run"].concat()),
            self.place(&value.unwrap_or(0).to_le_bytes()),
        );
        let [input, len] = self.place(&script.on(Address([0; 32])).input);
        self.op(
            if value.is_some() { Op::Call } else { Op::View },
            &[to, input, len, amount, SCRATCH],
        )
    }

    /// Has the scratch area of the last operation's callee replace the caller's.
    pub(crate) fn adopting_its_scratch(mut self) -> Self {
        self.orders.last_mut().unwrap()[5] = SCRATCH - 12;
        self
    }

    pub(crate) fn with_bytes(mut self, op: Op, bytes: &[u8]) -> Self {
        let args = self.place(bytes);
        self.op(op, &args)
    }

    pub(crate) fn on(&self, contract: Address) -> Call {
        let start = 8 + self.data.len() as u32;
        let mut input =
            [start, start + 32 * self.orders.len() as u32].map(u32::to_le_bytes).concat();
        input.extend(&self.data);
        input.extend(self.orders.as_flattened().iter().flat_map(|word| word.to_le_bytes()));
        sandbox::call(contract, "run", input)
    }
}

/// What the puppet saw last.
pub(crate) struct Report<'a>(pub(crate) &'a [u8]);

impl<'a> Report<'a> {
    pub(crate) fn of(receipt: &'a Receipt) -> Self {
        assert_eq!(receipt.failure(), None);
        Self(&receipt.call().unwrap().output)
    }

    pub(crate) fn result(&self) -> i32 {
        i32::from_le_bytes(self.0[..4].try_into().unwrap())
    }

    pub(crate) fn scratch(&self) -> &'a [u8] {
        &self.0[12..]
    }

    /// What a `get` or a `next` copied, unless it found nothing.
    pub(crate) fn found(&self) -> Option<&'a [u8]> {
        usize::try_from(self.result()).ok().map(|len| &self.scratch()[..len])
    }

    /// The little-endian number of `len` bytes at this offset of the scratch area.
    pub(crate) fn number(&self, offset: usize, len: usize) -> u128 {
        let bytes = self.scratch()[offset..][..len].iter();
        bytes.rfold(0, |number, &byte| number << 8 | u128::from(byte))
    }
}

pub(crate) fn cause(receipt: &Receipt) -> &Cause {
    &receipt.failure().expect("it should have failed").cause
}

pub(crate) fn alice() -> Address {
    Sandbox::user(0)
}

pub(crate) fn bob() -> Address {
    Sandbox::user(1)
}

/// Funds Alice and Bob, and deploys puppets that each hold `balance`.
pub(crate) fn puppets(chain: &mut Sandbox, count: usize, balance: u128) -> Vec<Address> {
    chain.fund(alice(), RICH);
    chain.fund(bob(), RICH);
    let deploy = |_| {
        let deploy =
            chain.transaction(alice(), Action::Deploy { code: CODE.clone(), reads: vec![] });
        let to = Address::of_contract(alice(), deploy.body().nonce);
        chain.submit(deploy);
        chain.send(alice(), Action::Transfer { to, amount: Amount(balance) });
        to
    };
    let contracts = (0..count).map(deploy).collect();
    assert!(chain.block().receipts.iter().all(|receipt| receipt.failure().is_none()));
    contracts
}

/// A default chain with one puppet.
pub(crate) fn one_puppet(balance: u128) -> (Sandbox, Address) {
    let mut chain = Sandbox::new();
    let contract = puppets(&mut chain, 1, balance)[0];
    (chain, contract)
}

pub(crate) fn send(chain: &mut Sandbox, sender: Address, call: Call) -> TxId {
    chain.send(sender, Action::Call(call))
}

/// Queues a cancel of a transaction that a block has held.
pub(crate) fn cancel(chain: &mut Sandbox, id: TxId) -> TxId {
    let &Receipt { sender, nonce, .. } = chain.receipt(id).unwrap();
    chain.send(sender, Action::Cancel { nonce })
}

pub(crate) fn capped(call: Call, max_units: u64) -> Call {
    Call { max_units: Units(max_units), ..call }
}

pub(crate) fn tipped(call: Call, tip: u128) -> Call {
    Call { tip: Amount(tip), ..call }
}

/// The puppet with one more custom section, of fewer than 100 bytes.
pub(crate) fn with_section(name: &str, contents: &[u8]) -> Vec<u8> {
    let size = 1 + name.len() + contents.len();
    let head = [0, size as u8 | 0x80, (size >> 7) as u8, name.len() as u8];
    [&CODE[..], &head, name.as_bytes(), contents].concat()
}

/// The later puppet, which others may call. Each version has other bytes.
pub(crate) fn callable(version: u8) -> Vec<u8> {
    [&LATER_CODE[..], &with_section("marrowgate.callable", &[version])[CODE.len()..]].concat()
}

/// The puppet in nearly the largest module. Each number has other bytes.
pub(crate) fn padded(number: u8) -> Vec<u8> {
    let padding = format!(r#"(module (@custom "{number}" "{}"))"#, "x".repeat(260_000));
    [&CODE[..], &wat::parse_str(padding).unwrap()[8..]].concat()
}

/// A chain on which Alice and Bob have money.
pub(crate) fn funded_under(rules: Rules, params: Params) -> Sandbox {
    let mut chain = Sandbox::with_params(params);
    chain.go_on_under(rules);
    puppets(&mut chain, 0, 0);
    chain
}

/// An order that says no amount gets the greatest, under the rules that need one.
pub(crate) fn with_amount(chain: &Sandbox, order: Order) -> Order {
    let most = order.most().or((chain.rules() >= Rules::SIXTH).then_some(Amount(u128::MAX)));
    order.up_to(most)
}

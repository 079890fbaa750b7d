//! Times the slowest blocks that anyone can pay for at the default genesis, or with the large profile's budgets.
//!
//! `cargo run --release -p marrowgate-ledger --example worst [PART OF A NAME] [large]`
//!
//! Each case fills `ordinary_units` block after block, so lines build up and are released too. The
//! state has 400,000 accounts and is on disk, behind a small cache. A time covers the whole block,
//! steps and hashing included, and should stay within nine tenths of the slot: 1,800 ms.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]

#[path = "../tests/ledger/puppet.rs"]
mod puppet;
#[path = "support/slow.rs"]
mod slow;

use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_disk::FsDisk;
use marrowgate_ledger::sandbox::{self, FAUCET, Sandbox};
use marrowgate_ledger::{Entry, Status};
use marrowgate_state::{Options, Store};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Nonce, Params, Units};
use puppet::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 400_000;
const CACHE_BYTES: u64 = 192 << 20;
const BLOCKS: usize = 5;

/// Gives the sender and the action of the transaction with this number.
type Traffic = Box<dyn FnMut(u32) -> (Address, Action)>;

fn scattered(number: u32) -> [u8; 32] {
    Hash::of(&number.to_le_bytes()).0
}

fn anyone(number: u32) -> Address {
    member(u32::from_le_bytes(*scattered(number).first_chunk().unwrap()) % ACCOUNTS)
}

fn by_anyone(mut action: impl FnMut(u32) -> Action + 'static) -> Traffic {
    Box::new(move |number| (anyone(number), action(number)))
}

fn transfers() -> Traffic {
    by_anyone(|number| Action::Transfer { to: anyone(!number), amount: Amount(1) })
}

/// More of `calls` than a block runs, and transfers for the rest of its weight.
fn among_transfers(mut calls: Traffic) -> Traffic {
    let mut transfers = transfers();
    Box::new(move |number| if number % 40 == 0 { calls(number / 40) } else { transfers(number) })
}

fn deploy_all(chain: &mut Sandbox, modules: impl Iterator<Item = Vec<u8>>) -> Vec<Address> {
    let deploy = |code| {
        let deploy = chain.transaction(alice(), Action::Deploy { code, reads: Vec::new() });
        let contract = Address::of_contract(alice(), deploy.body().nonce);
        chain.submit(deploy);
        contract
    };
    let contracts = modules.map(deploy).collect();
    assert!(chain.block().receipts.iter().all(|it| it.status == Status::Succeeded));
    contracts
}

fn calls_to(contracts: Vec<Address>, max_units: u64) -> Traffic {
    by_anyone(move |number| {
        let contract = contracts[number as usize % contracts.len()];
        Action::Call(capped(sandbox::call(contract, "main", Vec::new()), max_units))
    })
}

fn slow_code(chain: &mut Sandbox, shape: &slow::Shape, modules: u64) -> Traffic {
    let modules = (0..modules).map(|seed| shape.module(seed, 100_000));
    calls_to(deploy_all(chain, modules), 250)
}

/// Calls of a puppet that has `keys` keys. Each runs until its first step is used up.
fn host_calls(chain: &mut Sandbox, keys: u32, doing: fn(&[u8]) -> Script) -> Traffic {
    let contract = puppets(chain, 1, 1 << 60)[0];
    let fill = script().set(&[0; 32], &[7; 24]).times(keys).counting(0).deepen();
    Report::of(&chain.call_with_cuts(alice(), fill.on(contract), []));
    by_anyone(move |number| {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&(number.wrapping_mul(0x9e37_79b1) % keys).to_le_bytes());
        Action::Call(capped(doing(&key).on(contract), 250))
    })
}

/// Every place holds a computation with a large module of its own, which writes to every page.
fn fill_places(chain: &mut Sandbox) {
    let contracts = deploy_all(chain, (0..500).map(slow::large_and_dirty));
    for contract in contracts {
        send(chain, alice(), sandbox::call(contract, "main", Vec::new()));
    }
    while chain.state().lines(None, 1).unwrap().len()
        + usize::from(chain.continuations().is_empty())
        > 0
    {
        chain.block();
        checkpoint(chain);
    }
}

fn cancels(chain: &mut Sandbox) -> Traffic {
    let contract = puppets(chain, 1, 0)[0];
    send(chain, alice(), script().forever().on(contract));
    for index in 0..ACCOUNTS {
        send(chain, member(index), capped(script().on(contract), 1));
    }
    chain.block();
    Box::new(|number| {
        let sender = member((u64::from(number) * 104_729 % u64::from(ACCOUNTS)) as u32);
        (sender, Action::Cancel { nonce: Nonce::ZERO })
    })
}

/// Tipped computations, one after another, beside blocks that are full of transfers. `doing` gets their number.
fn steps(chain: &mut Sandbox, keys: u32, doing: fn(u32) -> Script) -> Traffic {
    let contract = puppets(chain, 1, 1 << 60)[0];
    let fill = script().set(&[0; 32], &[7; 24]).times(keys).counting(0).keep(0, b"all");
    Report::of(&chain.call_with_cuts(alice(), fill.on(contract), []));
    for number in 0..20 {
        send(chain, alice(), Call { tip: Amount(1), ..doing(number).on(contract) });
    }
    for _ in 0..2 * BLOCKS {
        chain.block();
        checkpoint(chain);
    }
    transfers()
}

/// As many payments as a few blocks stage.
const PAYMENTS: u32 = 300_000;

type Case = (String, Box<dyn Fn(&mut Sandbox) -> Traffic>);

fn cases() -> Vec<Case> {
    fn case(name: &str, prepare: impl Fn(&mut Sandbox) -> Traffic + 'static) -> Case {
        (name.to_owned(), Box::new(prepare))
    }
    fn lone_writes(key: &[u8]) -> Script {
        script().open(0, b"none", b"").set(key, &[8; 24]).counting(0).next(0).in_turn(2, 1)
    }
    let slowest = &slow::SHAPES[0];
    let tiny = |_| wat::parse_str(r#"(module (func (export "main")))"#).unwrap();
    let mut cases = vec![case("transfers", |_| transfers())];
    let code = |shape: &'static slow::Shape| case(shape.name, |chain| slow_code(chain, shape, 1));
    cases.extend(slow::SHAPES.iter().map(code));
    cases.extend([
        case("the first of those, in 25 modules", |chain| slow_code(chain, slowest, 25)),
        case("the same among transfers", |chain| among_transfers(slow_code(chain, slowest, 25))),
        case("writes of new keys", |chain| {
            host_calls(chain, ACCOUNTS, |key| {
                script().set(&[key, b"new"].concat(), b"yes").times(32).counting(0)
            })
        }),
        case("writes that an iterator forces in", |chain| {
            host_calls(chain, ACCOUNTS, |key| lone_writes(key).in_turn(2, 22))
        }),
        case("the same, 500 branches deep", |chain| {
            host_calls(chain, ACCOUNTS, |_| lone_writes(&DEEP_KEY))
        }),
        case("payments to new accounts", |chain| {
            host_calls(chain, ACCOUNTS, |key| {
                script().pay(Address(Hash::of(key).0), 1).times(36).counting(0)
            })
        }),
        case("reads of 400,000 keys", |chain| {
            host_calls(chain, ACCOUNTS, |key| script().get(0, key).times(100).counting(1))
        }),
        case("reads of 5 million keys, past the cache", |chain| {
            host_calls(chain, 5_000_000, |key| script().get(0, key).times(100).counting(1))
        }),
        case("writes of 5 million keys, past the cache", |chain| {
            host_calls(chain, 5_000_000, |key| script().set(key, b"yes").times(32).counting(0))
        }),
        case("hashes", |chain| host_calls(chain, 1, |_| script().hash(&[7; 64]).times(1_000))),
        case("divisions", |chain| {
            host_calls(chain, 1, |_| {
                script().mul_div([u128::MAX, u128::MAX / 3, u128::MAX / 2]).times(1_000)
            })
        }),
        case("steps that pay scattered accounts", |chain| {
            steps(chain, 1, |number| {
                script().pay(member(number * PAYMENTS), 1).times(PAYMENTS).counting(0)
            })
        }),
        case("steps that pay namesakes", |chain| {
            steps(chain, 1, |number| {
                script().pay(Address(scattered(number)), 1).times(PAYMENTS).counting_at(0, 28)
            })
        }),
        case("steps that write 2 million keys", |chain| {
            steps(chain, 2_000_000, |_| script().set(&[0; 32], b"yes").times(2_000_000).counting(0))
        }),
        case("steps that scan 2 million keys", |chain| {
            let scan = |_| script().reopen(b"all").open(OPENED, b"", b"").next(0).times(2_000_000);
            steps(chain, 2_000_000, scan)
        }),
        case("the least calls, to 50,000 contracts", move |chain| {
            calls_to(deploy_all(chain, (0..50_000).map(tiny)), 1)
        }),
        case("cancels in the middle of a line", cancels),
        case("deployments of the least module", move |_| {
            by_anyone(move |number| Action::Deploy { code: tiny(number), reads: Vec::new() })
        }),
        case("deployments of the largest", |_| {
            let code = slow::large_and_dirty(0);
            by_anyone(move |_| Action::Deploy { code: code.clone(), reads: Vec::new() })
        }),
        case("the slowest steps, calls and transfers at once", |chain| {
            fill_places(chain);
            among_transfers(slow_code(chain, slowest, 25))
        }),
    ]);
    cases
}

fn checkpoint(chain: &mut Sandbox) {
    chain.forget_receipts();
    chain.state().ledger().store().checkpoint(&[chain.state().tree()]).unwrap();
}

fn measure(params: &Params, name: &str, prepare: &dyn Fn(&mut Sandbox) -> Traffic) {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { cache_bytes: CACHE_BYTES, ..Options::default() };
    let store = Store::new(Arc::new(FsDisk::new(folder.path()).unwrap()), options).unwrap();
    let mut chain = Sandbox::with_store(params.clone(), store);
    for to in (0..ACCOUNTS).map(member).chain([alice()]) {
        chain.send(FAUCET, Action::Transfer { to, amount: RICH });
    }
    chain.block();
    let mut traffic = prepare(&mut chain);
    let (mut times, mut sent, mut ran) = (Vec::new(), 0, 0);
    let mut ahead = Duration::ZERO;
    for _ in 0..BLOCKS {
        checkpoint(&mut chain);
        let (mut weight, mut transactions) = (Units::ZERO, Vec::new());
        loop {
            let (sender, action) = traffic(sent);
            let transaction = chain.transaction(sender, action);
            weight += transaction.weight(params);
            if weight > params.ordinary_units {
                break;
            }
            sent += 1;
            transactions.push(transaction);
        }
        // The sandbox's own block would add the time of its bookkeeping.
        let (ledger, began) = (chain.state().ledger(), Instant::now());
        let begun = ledger.begin_block(chain.state()).unwrap();
        ahead = ahead.max(began.elapsed());
        let time = chain.state().time().after_ms(params.block_time_ms);
        let made = ledger.finish_block(&begun, time, &transactions).unwrap();
        times.push(began.elapsed().as_millis());
        let receipts = chain.adopt(made).receipts.iter();
        ran += receipts.filter(|it| it.entry == Entry::Included && it.call().is_some()).count();
    }
    times.sort_unstable();
    let (sent, ran) = (sent as usize / BLOCKS, ran / BLOCKS);
    println!(
        "| {name} | {sent} | {ran} | {} | {} | {} |",
        times[BLOCKS / 2],
        times[BLOCKS - 1],
        ahead.as_millis()
    );
}

fn main() {
    let only = std::env::args().nth(1).unwrap_or_default();
    let mut params = Params::default();
    if std::env::args().nth(2).is_some_and(|it| it == "large") {
        (params.block_units, params.ordinary_units) = (Units(5_000_000), Units(24_000_000));
    }
    println!(
        "| Blocks full of | Transactions | Calls run | Median ms | Worst ms | Worst ms ahead of the slot |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    for (name, prepare) in cases().iter().filter(|(name, _)| name.contains(&only)) {
        measure(&params, name, prepare);
    }
}

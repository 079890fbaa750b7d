//! Finds the least that a flood costs which keeps a bystander's untipped call waiting for more than
//! a block, at the default genesis.
//!
//! `cargo run --release -p marrowgate-ledger --example floods [EXTENSIONS]`
//!
//! No order of serving can tell a flood from a crowd of such bystanders, so each flood imitates its
//! victim. Blocks full of transfers cost 150 coins a minute. Deploying is paid once, and left out.

use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_types::{Action, Address, Amount, Call, Units};

const BLOCKS: u64 = 6;
const BLOCKS_A_MINUTE: u128 = 30;
const COIN: u128 = 1_000_000;
/// More distinct code than a block holds on to, whatever a module's size.
const CODE_BYTES: usize = 3 << 20;

#[derive(Clone, Copy)]
struct Bystander {
    name: &'static str,
    code_bytes: usize,
    max_units: Units,
}

#[derive(Clone, Copy, Debug)]
enum Flood {
    /// Calls that prepay nothing, each to a module of the bystander's size that must be loaded.
    Loading,
    /// Calls that use all that the bystander prepays, each to a contract of its own.
    Computing,
    /// The same in the bystander's own line, where its contract has such a method.
    OwnLine,
}

fn deploy(chain: &mut Sandbox, code_bytes: usize, salt: usize) -> Address {
    let data = format!("{salt:05}{}", "x".repeat(code_bytes));
    let methods = r#"(func (export "spin") (loop (br 0))) (func (export "pay"))"#;
    let code = wat::parse_str(format!(r#"(module (data "{data}") {methods})"#)).unwrap();
    let deploy = chain.transaction(Sandbox::user(1), Action::Deploy { code, reads: Vec::new() });
    let contract = Address::of_contract(Sandbox::user(1), deploy.body().nonce);
    chain.submit(deploy);
    contract
}

/// What a block of `count` such calls costs, if that keeps the bystander waiting.
fn attempt(extensions: u8, bystander: Bystander, flood: Flood, count: usize) -> Option<Amount> {
    let Bystander { code_bytes, max_units, .. } = bystander;
    let (mut chain, [victim, stranger]) = (Sandbox::new(), [0, 1].map(Sandbox::user));
    [victim, stranger].into_iter().for_each(|user| chain.fund(user, Amount(1 << 60)));
    let own = deploy(&mut chain, code_bytes, 99_999);
    let (contracts, max_units) = match flood {
        Flood::Loading => {
            let distinct = CODE_BYTES / code_bytes;
            let deploy = |index| deploy(&mut chain, code_bytes, index % distinct);
            (Vec::from_iter((0..(2 * count).max(distinct)).map(deploy)), Units::ZERO)
        }
        Flood::Computing => ((0..2 * count).map(|_| deploy(&mut chain, 0, 0)).collect(), max_units),
        Flood::OwnLine => (vec![own], max_units),
    };
    chain.block();
    chain.extensions = extensions;
    let (mut contracts, mut first, mut calls) = (contracts.into_iter().cycle(), None, Vec::new());
    for _ in 0..BLOCKS {
        for contract in contracts.by_ref().take(count) {
            let call = Call { max_units, ..call(contract, "spin", Vec::new()) };
            first.get_or_insert(chain.send(stranger, Action::Call(call)));
        }
        let pay = Call { max_units: bystander.max_units, ..call(own, "pay", Vec::new()) };
        calls.push(chain.send(victim, Action::Call(pay)));
        chain.block();
    }
    chain.block();
    let is_late = |&id| {
        let call = chain.receipt(id).unwrap().call().unwrap();
        call.started.is_none_or(|started| started.0 > call.held.0 + 1)
    };
    calls
        .iter()
        .any(is_late)
        .then(|| Amount(chain.receipt(first.unwrap()).unwrap().fee.0 * count as u128))
}

fn main() {
    let extensions = std::env::args().nth(1).map_or(0, |count| count.parse().unwrap());
    println!("| Bystander | Flood | Calls a block | Coins a minute |\n| --- | --- | --- | --- |");
    for bystander in [
        Bystander { name: "1 KB, 40 units", code_bytes: 1_000, max_units: Units(40) },
        Bystander { name: "22 KB, 150 units", code_bytes: 22_000, max_units: Units(150) },
        Bystander { name: "140 KB, 250 units", code_bytes: 140_000, max_units: Units(250) },
    ] {
        for flood in [Flood::Loading, Flood::Computing, Flood::OwnLine] {
            let counts = std::iter::successors(Some(50), |count| Some(count * 5 / 4));
            let found = counts
                .take_while(|&count| count < 45_000)
                .find_map(|count| Some((count, attempt(extensions, bystander, flood, count)?)));
            let figures = found.map_or("none fits a block | ".into(), |(count, Amount(cost))| {
                let tenths = 10 * cost * BLOCKS_A_MINUTE / COIN;
                format!("{count} | {}.{}", tenths / 10, tenths % 10)
            });
            println!("| {} | {flood:?} | {figures} |", bystander.name);
        }
    }
}

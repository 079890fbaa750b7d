//! Times short calls on the ledger alone: how many a block must run, and what parking one and
//! running it in an extension take of the processor.
//!
//! `cargo run --release -p marrowgate-treasury --example calls [MEMBERS]`

#[path = "../tests/sandbox/chain.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod chain;

use std::time::Duration;

use chain::{ANN, Chain, members, yes_or_no};
use marrowgate_ledger::{Entry, Outcome, Status};
use marrowgate_treasury::{Ballot, ImportPlan, Summary};
use marrowgate_types::{Action, Address, Amount, Call, Params};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn ran(outcome: &Outcome) -> u32 {
    let ran = outcome.receipts.iter().filter(|it| it.entry == Entry::Included);
    ran.inspect(|it| assert_eq!(it.status, Status::Succeeded)).count() as u32
}

/// Gives each block as many calls as its weight allows, and the next one all the extensions it needs.
fn measure(chain: &mut Chain, name: &str, calls: impl Iterator<Item = (Address, Call)>) {
    let (params, mut calls) = (Params::default(), calls.peekable());
    let (mut count, mut floor, mut parking, mut running) = (0, 0, Duration::ZERO, Duration::ZERO);
    let (mut released, mut extensions) = (0, 0);
    while calls.peek().is_some() {
        let (mut weight, mut transactions) = (0, Vec::new());
        while weight < params.ordinary_units.0
            && let Some((sender, call)) = calls.next()
        {
            let transaction = chain.sandbox.transaction(sender, Action::Call(call));
            weight += transactions.push_mut(transaction).weight(&params).0;
        }
        count += transactions.len() as u32;
        let (ledger, time) = (chain.sandbox.state().ledger().clone(), chain.sandbox.state().time());
        let (begun, began) = (ledger.begin_block(chain.sandbox.state()).unwrap(), cpu_time());
        let made = ledger.finish_block(&begun, time.after_ms(2_000), &transactions).unwrap();
        parking += cpu_time() - began;
        floor = floor.max(ran(chain.sandbox.adopt(made)));
        let began = cpu_time();
        let mut begun = ledger.begin_block(chain.sandbox.state()).unwrap();
        while begun.can_extend() {
            (begun, extensions) = (begun.extended().unwrap(), extensions + 1);
        }
        let made = ledger.finish_block(&begun, time.after_ms(4_000), []).unwrap();
        running += cpu_time() - began;
        released += ran(chain.sandbox.adopt(made));
        chain.sandbox.forget_receipts();
    }
    let (first, each) = (parking / count, running / released.max(1));
    println!(
        "| {name} | {count} | {floor} | {first:.1?} | {each:.1?} | {} |",
        released / extensions.max(1)
    );
}

fn main() {
    let count = std::env::args().nth(1).map_or(200_000, |count| count.parse().unwrap());
    let (members, mut chain) = (members(count, 8), Chain::empty());
    let (treasury, plan) = (chain.treasury, ImportPlan::first(&members).unwrap());
    println!(
        "| Calls | Sent | Run by the block that holds them | Its time for each | A released one | In an extension |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    chain.done::<Summary>(ANN, treasury.begin_import(&plan));
    measure(&mut chain, "chunks of an import", treasury.chunks(&plan).map(|call| (ANN, call)));
    chain.done::<Ballot>(ANN, treasury.open_ballot("agm", &yes_or_no(None)));
    for member in &members {
        chain.sandbox.send(ANN, Action::Transfer { to: member.address, amount: Amount(1_000_000) });
    }
    chain.sandbox.block();
    measure(
        &mut chain,
        "votes",
        members.iter().map(|it| (it.address, treasury.cast_vote("agm", 1, &[]))),
    );
}

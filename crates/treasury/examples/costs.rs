//! Prints the units of the treasury's and the load contract's calls. They are the same on every
//! machine.
//!
//! `cargo run --release -p marrowgate-treasury --example costs -- [MEMBERS] [ID_BYTES]`

#[path = "../tests/sandbox/chain.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod chain;

use std::time::Instant;

use chain::{ANN, Chain, deploy, listed, members, yes_or_no};
use marrowgate_treasury::load::{self, Churn};
use marrowgate_treasury::{ImportPlan, Order, PaymentKind, Row, Terms};
use marrowgate_types::{Action, Address, Amount, Call, Params, Units};

fn measure(chain: &mut Chain, name: &str, sender: Address, call: Call) {
    let (max_units, began) = (call.max_units, Instant::now());
    let receipt = chain.call(sender, Call { max_units: Units(1 << 40), ..call });
    assert_eq!(receipt.failure(), None);
    let (used, blocks) = (receipt.call().unwrap().used, receipt.call().unwrap().steps + 1);
    println!(
        "{name:24} {used:>9} units of {max_units:>9} prepaid, {blocks:>4} blocks, {:.2?}",
        began.elapsed()
    );
}

fn main() {
    let argument =
        |index, default| std::env::args().nth(index).map_or(default, |it| it.parse().unwrap());
    let (count, id_bytes) = (argument(1, 400_000), argument(2, 8) as usize);
    let (members, mut chain) = (members(count, id_bytes), Chain::empty());
    let (treasury, plan) = (chain.treasury, ImportPlan::first(&members).unwrap());
    let plan = plan.fitted(Params::default().first_run_units());

    measure(&mut chain, "begin an import", ANN, treasury.begin_import(&plan));
    let weigh = |call| {
        chain.sandbox.clone().transaction(ANN, Action::Call(call)).weight(&Params::default())
    };
    let weight = weigh(treasury.chunks(&plan).next().unwrap()).0 * plan.additions().len() as u64;
    let (began, first) = (Instant::now(), chain.sandbox.state().height());
    let most = chain.run_all(treasury.chunks(&plan).map(|call| (ANN, call)));
    let (chunks, blocks) = (plan.additions().len(), chain.sandbox.state().height().0 - first.0);
    println!(
        "{chunks} chunks of at most {most} units, weighing {weight}, in {blocks} blocks, {:.2?}",
        began.elapsed()
    );

    measure(&mut chain, "dividend", ANN, treasury.dividend("d", Amount(10u128.pow(15)), count));
    let began = Instant::now();
    let rows: Vec<Row> = chain.pages(treasury.fund, "rows", "d");
    println!("{} rows read back in {:.2?}", rows.len(), began.elapsed());
    let terms = Terms { round_to: Amount(10_000), minimum: Amount(10_000), withheld_ppm: 250_000 };
    let (id, kind, amount) = ("t".into(), PaymentKind::dividend(terms), Amount(10u128.pow(18)));
    measure(
        &mut chain,
        "dividend with terms",
        ANN,
        treasury.pay(&Order { id, kind, amount }, count),
    );
    let rows = listed(members.iter().map(|it| (&*it.id, [123_450_000, 20_000_000, 0], "")));
    let list = chain.list("l", &rows).unwrap();
    let (most, chunks) = (chain.upload(&list), list.calls(treasury).count());
    println!("a list's {chunks} chunks of at most {most} units");
    measure(&mut chain, "list", ANN, treasury.pay(list.order(), 0));
    measure(&mut chain, "grant", ANN, treasury.grant("g", Amount(1_000), count));
    measure(&mut chain, "withdrawal", ANN, treasury.withdraw("w", ANN, Amount(1)));
    measure(&mut chain, "open a ballot", ANN, treasury.open_ballot("b", &yes_or_no(None)));
    let most = chain.run_all(members.iter().map(|member| (member.address, treasury.vote("b", 0))));
    println!("{count} votes of at most {most} units");
    measure(&mut chain, "close it", ANN, treasury.close_ballot("b"));
    measure(&mut chain, "tally", ANN, treasury.tally("b", count));

    let contract = deploy(&mut chain.sandbox, load::deploy());
    measure(&mut chain, "count", ANN, load::count(contract));
    measure(&mut chain, "write a key a member", ANN, load::write_keys(contract, count as u32, 1));
    for (name, heap_bytes, spin, writes) in [
        ("fill and sum 2 MB", load::MAX_HEAP_BYTES, 0, 0),
        ("fill and sum a page", 1, 0, 0),
        ("400,000 writes", 1, 0, 400_000),
        ("400,000 spins", 1, 400_000, 1),
    ] {
        let churn = Churn { seed: 1, heap_bytes, spin, writes: Some(writes) };
        measure(&mut chain, name, ANN, churn.call(contract));
    }
}

//! Builds the contracts in `examples/`, and runs them at the default genesis.
//!
//! `MARROWGATE_EXAMPLE_ROWS=400000` runs them at the size that their comments speak of.

use marrowgate_devkit::{Action, Amount, Call, Chain, Fuel, Tokens, build, json};

fn example(name: &str) -> Vec<u8> {
    let dir = format!("{}/../../examples/{name}", env!("CARGO_MANIFEST_DIR"));
    build(dir.as_ref()).unwrap_or_else(|error| panic!("{error}")).code
}

fn rows() -> u32 {
    std::env::var("MARROWGATE_EXAMPLE_ROWS").map_or(80_000, |rows| rows.parse().unwrap())
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn an_election_holds_all_its_ballots_in_memory() {
    let mut chain = Chain::new();
    let owner = chain.user(0);
    let election = chain.deploy(owner, &example("election"), &[]);
    // Of each 20: 9 for 0 and then 3, 5 for 1, 4 for 2, and 2 for 3. The quota is 5, and 0's surplus lifts 3.
    let ballot = |number: u32| {
        ["0003", "01", "0201", "03"][[9, 14, 18].partition_point(|&it| it <= number % 20)]
    };
    for first in (0..rows()).step_by(8_000) {
        let ballots = Vec::from_iter((first..first + 8_000).map(ballot));
        let load = chain.prepare(election, "load", json!({ "first": first, "ballots": ballots }));
        chain.run_with_cuts(owner, load, []).unwrap();
    }
    let count = chain.prepare(election, "count", json!({ "candidates": 4, "seats": 3 }));
    let simulated = chain.sandbox.state().simulate(owner, &count).unwrap();
    assert!(simulated.max_memory_mib.is_some());
    let whole = chain.clone().run_with_cuts(owner, count.clone(), []);
    let ended = chain.run(owner, count);
    println!("{} units, {} blocks, {} bytes", ended.units, ended.steps + 1, simulated.memory_bytes);
    assert_eq!((ended.unwrap(), ended.fee), (json!("000301"), whole.fee));
    assert_eq!(ended.steps + 1, simulated.blocks);
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn a_loan_book_on_ordinary_crates_is_mended_by_an_upgrade() {
    let mut chain = Chain::new();
    let (owner, stranger) = (chain.user(0), chain.user(1));
    let (old, new) = (example("loans"), example("loans-fixed"));
    let book = chain.deploy_upgradable(owner, &old, &[]);
    let text = r#"[{"id": 0, "owed": "1234.56", "percent": 4.35}]"#;
    let import = chain.prepare(book, "import", json!({ "json": text }));
    let digest = chain.run_with_cuts(owner, import, std::iter::repeat_n(Fuel(997), 1_000)).unwrap();
    assert_eq!(digest, "c585cf78f5eef7ae5283f25e4e9081322ec07f7354b051bac965e393f06a92d7");
    let refusal = chain.call(owner, book, "import", json!({ "json": "[1" })).unwrap_err();
    assert!(refusal.starts_with("bad JSON: invalid type"), "{refusal}");
    let seed = chain.prepare(book, "seed", json!({ "from": 1, "to": rows() }));
    chain.run_with_cuts(owner, seed, []).unwrap();
    let owed = |chain: &Chain| chain.view(book, "owed", json!({ "id": 0 }));

    let mut flawed = chain.clone();
    flawed.call(owner, book, "accrue", json!({})).unwrap();
    assert_eq!(owed(&flawed), "1239.03");

    assert!(chain.upgrade(stranger, book, &new, json!({})).unwrap_err().contains("authority"));
    let upgrade = chain.upgrade(owner, book, &new, json!({}));
    println!(
        "{} and {} bytes, {} units, {} blocks",
        old.len(),
        new.len(),
        upgrade.units,
        upgrade.steps + 1
    );
    assert_eq!(upgrade.unwrap(), rows());
    assert!(upgrade.steps < u64::from(rows()) * 700 / 400_000);
    assert_eq!(owed(&chain), "1234.56");
    let again = chain.prepare(book, "to_millionths", json!({}));
    assert!(chain.run(owner, Action::Call(again)).unwrap_err().contains("only an upgrade"));
    let accrued = chain.call(owner, book, "accrue", json!({}));
    assert_eq!(accrued.events[0], ("Charged".into(), json!({ "id": 0, "millionths": "4475280" })));
    assert_eq!(accrued.events.len() as u64 + accrued.more_events, u64::from(rows()));
    assert_eq!(owed(&chain), "1239.03528");
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn an_escrow_swaps_two_tokens_or_neither() {
    let mut chain = Chain::new();
    let (seller, buyer, token) = (chain.user(0), chain.user(1), example("token"));
    let (gold, silver) = (chain.deploy(seller, &token, &[]), chain.deploy(buyer, &token, &[]));
    let escrow = chain.deploy(seller, &example("escrow"), &[]);
    for (holder, token) in [(seller, gold), (buyer, silver)] {
        chain.call(holder, token, "init", json!({ "supply": 100 })).unwrap();
    }
    let balances = |chain: &Chain| {
        [(gold, seller), (gold, buyer), (silver, seller), (silver, buyer)]
            .map(|(token, of)| chain.view(token, "balance", json!({ "of": of })))
    };
    chain.call(seller, gold, "allow", json!({ "spender": escrow, "amount": 20 })).unwrap();
    let prices = [json!({ "Tokens": { "token": silver, "amount": 30 } }), json!({ "Coins": "7" })];
    for (number, wants) in prices.into_iter().enumerate() {
        let offer =
            json!({ "number": number, "gives": { "token": gold, "amount": 10 }, "wants": wants });
        chain.call(seller, escrow, "offer", offer).unwrap();
    }
    assert_eq!(chain.view(escrow, "held", json!({ "token": gold })), "20");

    let accept = |chain: &Chain, number: u32| {
        chain.prepare(escrow, "accept", json!({ "seller": seller, "number": number }))
    };
    assert_eq!(
        chain.run(buyer, accept(&chain, 0)).unwrap_err(),
        "the holder has not allowed that much"
    );
    assert_eq!(balances(&chain), ["80", "0", "0", "100"]);
    chain.call(buyer, silver, "allow", json!({ "spender": escrow, "amount": 30 })).unwrap();
    let profile = chain.profile(buyer, accept(&chain, 0));
    let swap = chain.run(buyer, accept(&chain, 0));
    println!("a swap takes {} units: {profile:?}", swap.units);
    assert_eq!(balances(&chain), ["80", "10", "30", "70"]);
    assert_eq!(
        swap.events[1],
        ("Sent".into(), json!({ "from": buyer, "to": seller, "amount": "30" }))
    );
    assert!(swap.units.0 <= 120 && profile[0].1 < swap.units && profile[0].0.contains("Callee"));

    let before = chain.balance(seller);
    chain.run(buyer, Call { value: Amount(7), ..accept(&chain, 1) }).unwrap();
    assert_eq!((chain.balance(seller) - before, &balances(&chain)[1]), (Amount(7), &json!("20")));
}

#[test]
#[ignore = "it compiles contracts, and needs `rustup target add wasm32-unknown-unknown`"]
fn a_savings_book_pays_interest_in_its_token_for_about_the_units_of_coins() {
    let mut chain = Chain::new();
    let (owner, ann, bob) = (chain.user(0), chain.user(1), chain.user(2));
    let book = chain.deploy(owner, &example("savings"), &[]);
    let run = |chain: &mut Chain, sender, method, arguments, value: u32| {
        let call = chain.prepare(book, method, arguments);
        chain.run_with_cuts(sender, Call { value: Amount(value.into()), ..call }, [])
    };
    run(&mut chain, owner, "seed", json!({ "savers": rows(), "each": "1000" }), 1_000 * rows())
        .unwrap();
    run(&mut chain, ann, "deposit", json!({}), 5_000).unwrap();
    let tokens = |amount| Tokens { token: book, amount: Amount(amount) };
    chain.transfer_tokens(ann, bob, tokens(2_000)).unwrap();

    let (rate, due) = (json!({ "millionths": 10_000 }), 10 * rows() + 50);
    let refusal = run(&mut chain, owner, "pay_interest", rate.clone(), due - 1).unwrap_err();
    assert!(refusal.contains("attach more coins"), "{refusal}");
    let in_coins = run(&mut chain.clone(), owner, "pay_bonus", rate.clone(), due);
    let in_tokens = run(&mut chain, owner, "pay_interest", rate, due);
    println!("{} units in the token, and {} in coins", in_tokens.units, in_coins.units);
    assert_eq!([in_tokens.unwrap(), in_coins.unwrap()], [due.to_string().as_str(); 2]);
    assert!(10 * in_tokens.units.0 <= 13 * in_coins.units.0);
    assert_eq!([ann, bob].map(|it| chain.token_balance(book, it).0), [3_030, 2_020]);

    let before = chain.balance(bob);
    let withdrawal = chain.call_with_tokens(bob, book, "withdraw", json!({}), tokens(2_020));
    assert_eq!(chain.balance(bob) + withdrawal.fee - before, Amount(2_020));
    assert_eq!(
        (chain.token_balance(book, bob), chain.token_supply(book)),
        (Amount::ZERO, chain.balance(book))
    );
}

//! Fills a test network's blocks with calls of the slowest contract known, and checks how they end.
//!
//! `cargo run --release -p marrowgate-client --example flood -- API KEY_FILE CALLS_A_SECOND SECONDS`
//!
//! `scenarios/flood` runs it beside ordinary traffic. It leaves behind the calls that still wait.

#[path = "support/slow.rs"]
mod slow;

use std::error::Error;
use std::time::{Duration, Instant};

use marrowgate_client::api::TxStatus;
use marrowgate_client::{Client, Signer, Wait, start_of_word};
use marrowgate_types::{Action, Address, Amount, Call, Height};

/// About as much code as a block may start.
const MODULES: u64 = 24;
const INSTRUCTIONS: usize = 100_000;
const TICKS_A_SECOND: usize = 10;

#[tokio::main]
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, api, key, rate, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a node's address, a key file, the calls a second and the seconds".into());
    };
    let (client, rate, seconds) = (Client::new(api)?, rate.parse::<usize>()?, seconds.parse()?);
    let genesis = client.genesis().await?;
    // Others may be using the same key.
    let first = start_of_word(getrandom::u64().map_err(|error| error.to_string())?);
    let signer =
        Signer::starting_at(genesis.chain(), marrowgate_keyfile::read(key.as_ref())?, first);

    let deploy = |seed| {
        let code = slow::SHAPES[0].module(seed, INSTRUCTIONS);
        signer.sign(Action::Deploy { code, reads: Vec::new() })
    };
    let deployments = (0..MODULES).map(deploy).collect::<Result<Vec<_>, _>>()?;
    let outcomes = client.send_all(&deployments, Wait::FINAL, |_| {}).await?;
    assert!(outcomes.iter().all(|outcome| outcome.status == TxStatus::Succeeded));
    let mut calls = deployments.iter().cycle().map(|deployment| {
        signer.sign(Action::Call(Call {
            contract: Address::of_contract(signer.address(), deployment.body().nonce),
            method: "main".to_owned(),
            input: Vec::new(),
            value: Amount::ZERO,
            max_units: genesis.params.step_units,
            tip: Amount::ZERO,
        }))
    });

    let first_block = client.status().await?.final_height;
    let (began, mut offered) = (Instant::now(), Vec::new());
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / TICKS_A_SECOND as u32);
    while began.elapsed().as_secs() < seconds {
        ticks.tick().await;
        let sent = calls.by_ref().take(rate / TICKS_A_SECOND).collect::<Result<Vec<_>, _>>()?;
        client.try_submit(&sent).await?;
        offered.extend(sent.iter().map(|call| call.id()));
    }
    // A busy node refuses a lookup that takes it too long.
    let mut outcomes = Vec::new();
    for ids in offered.chunks(1_000) {
        outcomes.extend(client.outcomes(ids).await?);
    }
    let count = |status| outcomes.iter().flatten().filter(|it| it.status == status).count();
    assert_eq!(count(TxStatus::Succeeded), 0, "the contract never returns");
    let (offered, ran, waiting) =
        (offered.len(), count(TxStatus::Failed), count(TxStatus::Waiting));
    println!("flood: {offered} calls offered, {ran} ran out of units, {waiting} wait in lines");
    let mut times = Vec::new();
    for height in first_block.0..=client.status().await?.final_height.0 {
        times.push(client.block(Height(height)).await?.time);
    }
    let gaps = Vec::from_iter(times.windows(2).map(|pair| pair[1].ms_since(pair[0])));
    println!("ms between the times of the blocks that became final meanwhile: {gaps:?}");
    Ok(())
}

//! The members of a large secret election, for `scenarios/secret-election`.
//!
//! `secret_votes sheet COUNT` prints their sheet. `secret_votes cast COUNT API TREASURY BALLOT TRANSFERS` seals
//! a vote for each, and then sends all as fast as the node takes them, each with that many transfers. It prints
//! how long they took to become final, and the true totals.

use std::time::Instant;

use marrowgate_client::api::TxStatus;
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_treasury::Reader;
use marrowgate_treasury::secret::SealedVote;
use marrowgate_types::{Action, Amount, Hash, Nonce, SecretKey, encode};
use rayon::prelude::*;

fn draw(member: u64, purpose: &str) -> [u8; 32] {
    Hash::of(&encode(&(member, purpose))).0
}

fn key(member: u64) -> SecretKey {
    SecretKey::from_seed(draw(member, "key"))
}

fn shares(member: u64) -> u64 {
    1 + (u64::from(draw(member, "shares")[0]) << (member % 12))
}

/// The first choices are the most popular, and some members abstain.
fn marks(member: u64, choices: usize, seats: u8) -> Vec<u16> {
    let dice = draw(member, "marks");
    let picks =
        dice.as_chunks().0.iter().map(|&[a, b]| usize::from(a.min(b)) * (choices + 1) / 256);
    let mut marks =
        Vec::from_iter(picks.take(seats.into()).filter(|&it| it < choices).map(|it| it as u16));
    marks.sort();
    marks.dedup();
    marks
}

async fn cast(
    count: u64,
    [api, treasury, id, transfers]: [&str; 4],
) -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::new(api)?;
    let (reader, transfers) =
        (Reader::open(&client, treasury.parse()?).await?, transfers.parse::<u64>()?);
    let (opening, chain) = (reader.opening(id).await?, client.genesis().await?.chain());
    let (secret, choices, rules) =
        (reader.secret(id).await?.ok_or("no ballot")?, opening.choices(), opening.rules);
    let first_nonce = Nonce(256 * client.status().await?.height.0);
    let signed = |member| {
        let (marks, signer) = (
            marks(member, choices, rules.seats),
            Signer::starting_at(chain, key(member), first_nonce),
        );
        let vote = SealedVote::new(
            (&secret, &rules, choices),
            signer.address(),
            &marks,
            &draw(member, id),
        );
        let vote = Action::Call(reader.treasury().cast_secret(
            id,
            &vote.expect("the marks are lawful"),
            &[],
        ));
        let pay = |_| Action::Transfer { to: reader.treasury().fund, amount: Amount(1) };
        let actions = std::iter::once(vote).chain((0..transfers).map(pay));
        Vec::from_iter(actions.map(|it| signer.sign(it).expect("a vote fits a transaction")))
    };
    let transactions: Vec<_> = (0..count).into_par_iter().flat_map_iter(signed).collect();
    let began = Instant::now();
    let outcomes = client.send_all(&transactions, Wait::FINAL, drop).await?;
    let seconds = began.elapsed().as_secs_f64();
    assert!(outcomes.iter().all(|it| it.status == TxStatus::Succeeded));
    let mut totals = vec![0; choices];
    for member in 0..count {
        for mark in marks(member, choices, rules.seats) {
            totals[usize::from(mark)] += opening.weight(shares(member));
        }
    }
    println!("{}", serde_json::json!({ "seconds": seconds, "totals": totals }));
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["sheet", count] => {
            println!("member,address,shares");
            (0..count.parse()?)
                .for_each(|it| println!("m{it},{},{}", key(it).address(), shares(it)));
            Ok(())
        }
        ["cast", count, api, treasury, id, transfers] => {
            cast(count.parse()?, [api, treasury, id, transfers]).await
        }
        _ => Err("the top of this example's file says how it is used".into()),
    }
}

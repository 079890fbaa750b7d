//! Times `send` for members who each have a client of their own, and checks every outcome.
//!
//! Each member sends about once a second, at times that do not depend on the answers. A wait counts
//! from that time.
//!
//! `scenarios/lossy-sender BINARY 60 0.5 target/release/examples/senders SENDERS SECONDS`

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_client::api::TxStatus;
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_types::{Action, Amount};
use tokio::task::JoinSet;

/// A sender's transactions are up to this far apart, so that they come at any time of a slot.
const LONGEST_GAP_MS: u64 = 2_000;
const WINDOW_S: u64 = 10;

/// Sends a transfer, and gives when it was due and how long it took.
async fn send(client: Client, signer: Arc<Signer>, due: Instant) -> (Instant, Duration) {
    let to = marrowgate_keyfile::generate().address();
    let transfer = signer.sign(Action::Transfer { to, amount: Amount(1) }).unwrap();
    let info = client.send(&transfer, Wait::FINAL, |_| {}).await.unwrap();
    assert_eq!((info.id, info.status, info.r#final), (transfer.id(), TxStatus::Succeeded, true));
    (due, due.elapsed())
}

async fn waits(api: String, signer: Arc<Signer>, end: Instant) -> Vec<(Instant, Duration)> {
    let client = Client::new(&api).unwrap();
    // The first has to connect and to fetch the genesis, and is not counted.
    send(client.clone(), signer.clone(), Instant::now()).await;
    let (mut due, mut sends) = (Instant::now(), JoinSet::new());
    loop {
        due += Duration::from_millis(getrandom::u64().unwrap() % LONGEST_GAP_MS);
        if due >= end {
            return sends.join_all().await;
        }
        tokio::time::sleep_until(due.into()).await;
        sends.spawn(send(client.clone(), signer.clone(), due));
    }
}

fn percentile_ms(sorted: &[Duration], percent: usize) -> u128 {
    sorted[sorted.len() * percent / 100].as_millis()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, senders, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a number of senders, and one of seconds".into());
    };
    let (api, key) = (std::env::var("MARROWGATE_API")?, std::env::var("MARROWGATE_KEY")?);
    let signer = Client::new(&api)?.signer(marrowgate_keyfile::read(key.as_ref())?).await?;
    let (signer, began) = (Arc::new(signer), Instant::now());
    let end = began + Duration::from_secs(seconds.parse()?);
    let all = (0..senders.parse()?).map(|_: usize| waits(api.clone(), signer.clone(), end));
    let mut sends = JoinSet::from_iter(all).join_all().await.concat();
    sends.sort_unstable_by_key(|&(_, wait)| wait);
    let (mut all, mut windows) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (due, wait) in sends {
        all.push(wait);
        windows.entry((due - began).as_secs() / WINDOW_S).or_default().push(wait);
    }
    let [p50, p90, p99] = [50, 90, 99].map(|percent| percentile_ms(&all, percent));
    println!("{} sent: p50 {p50}, p90 {p90}, p99 {p99} ms", all.len());
    let windows: Vec<_> = windows.values().map(|waits| percentile_ms(waits, 99)).collect();
    println!("the p99 of each {WINDOW_S} s: {windows:?}");
    Ok(())
}

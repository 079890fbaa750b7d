//! Times `send` for members who each have a client of their own, and checks every outcome.
//!
//! `scenarios/lossy-sender BINARY 60 0.5 target/release/examples/senders SENDERS SECONDS`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_client::api::TxStatus;
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_types::{Action, Amount};

/// A sender rests for up to this long, so that transactions come at any time of a slot.
const LONGEST_REST_MS: u64 = 600;

async fn waits(api: String, signer: Arc<Signer>, time: Duration) -> Vec<Duration> {
    let (client, began, mut waits) = (Client::new(&api).unwrap(), Instant::now(), Vec::new());
    while began.elapsed() < time {
        let rest = Duration::from_millis(getrandom::u64().unwrap() % LONGEST_REST_MS);
        tokio::time::sleep(rest).await;
        let to = marrowgate_keyfile::generate().address();
        let transfer = signer.sign(Action::Transfer { to, amount: Amount(1) }).unwrap();
        let sent = Instant::now();
        let info = client.send(&transfer, Wait::FINAL, |_| {}).await.unwrap();
        assert_eq!(
            (info.id, info.status, info.r#final),
            (transfer.id(), TxStatus::Succeeded, true)
        );
        waits.push(sent.elapsed());
    }
    // The first has to connect, and to fetch the genesis.
    waits.split_off(1)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, senders, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a number of senders, and one of seconds".into());
    };
    let (api, key) = (std::env::var("MARROWGATE_API")?, std::env::var("MARROWGATE_KEY")?);
    let signer = Client::new(&api)?.signer(marrowgate_keyfile::read(key.as_ref())?).await?;
    let (signer, time) = (Arc::new(signer), Duration::from_secs(seconds.parse()?));
    let all = (0..senders.parse()?).map(|_: usize| waits(api.clone(), signer.clone(), time));
    let mut all = tokio::task::JoinSet::from_iter(all).join_all().await.concat();
    all.sort_unstable();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| all[all.len() * percent / 100].as_millis());
    println!("{} sent: p50 {p50}, p90 {p90}, p99 {p99} ms", all.len());
    Ok(())
}

//! A stream from a node that is cut off ends in an error.

use std::time::Duration;

use marrowgate_client::Client;
use marrowgate_client::api::{Beat, BlockSummary, ErrorCode, Event, Health};
use marrowgate_types::{BlockHash, Hash, Height, Timestamp};
use serde_json::to_string;

#[tokio::test]
async fn a_confirmed_block_that_each_reconnection_repeats_renews_no_patience() {
    let (height, hash, state_root) = (Height(1), BlockHash::ZERO, Hash::ZERO);
    let block = Event::Confirmed(BlockSummary { height, hash, state_root, time: Timestamp(1) });
    let beat =
        Beat::Beat(Health { height, final_height: Height::ZERO, age_ms: 9_000, stale: true });
    let [block, beat] = [to_string(&block), to_string(&beat)].map(Result::unwrap);
    let stream = format!("data: {block}\n\ndata: {beat}\n\n");
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let routes = axum::Router::new().fallback(move || std::future::ready(stream.clone()));
    tokio::spawn(axum::serve(listener, routes).into_future());

    let mut events = client.with_patience(Duration::from_millis(300)).block_events(Height::ZERO);
    for _ in 0..50 {
        if let Err(error) = events.next().await {
            return assert_eq!(error.code(), Some(ErrorCode::NotReady), "{error}");
        }
    }
    panic!("the stream goes on");
}

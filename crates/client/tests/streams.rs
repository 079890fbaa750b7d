//! A stream ends in an error if its node is cut off, or has discarded its last block.

use std::time::Duration;

use axum::http::{StatusCode, Uri};
use marrowgate_client::Client;
use marrowgate_client::api::{Beat, BlockSummary, ErrorCode, Event, EventId, Health, Problem};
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

#[tokio::test]
async fn a_stream_resumes_by_the_id_of_its_last_block_and_reports_a_refusal() {
    let (height, hash, state_root) = (Height(1), BlockHash([7; 32]), Hash::ZERO);
    let block = BlockSummary { height, hash, state_root, time: Timestamp(5) };
    let stream = format!("data: {}\n\n", to_string(&Event::Final(block)).unwrap());
    let refusal = to_string(&Problem::new(ErrorCode::BadRequest, "not in this chain")).unwrap();
    let resumed = format!("after=1&resume={}&", EventId::from(block));
    let reply = move |uri: Uri| {
        std::future::ready(match uri.query().unwrap_or_default().contains(&resumed) {
            true => (StatusCode::BAD_REQUEST, refusal.clone()),
            false => (StatusCode::OK, stream.clone()),
        })
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());

    let mut events = client.block_events(Height::ZERO);
    assert!(matches!(events.next().await, Ok(Event::Final(first)) if first == block));
    assert_eq!(events.next().await.unwrap_err().code(), Some(ErrorCode::BadRequest));
}

//! Many balances are read from one state, whichever nodes a balancer picks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use marrowgate_client::Client;
use marrowgate_client::api::{Balances, BalancesRequest, ErrorCode, Problem};
use marrowgate_types::{Address, Amount, Hash, Height, encode};

#[tokio::test]
async fn a_balancer_is_asked_until_it_picks_the_node_that_holds_the_state() {
    // Each of five nodes, in turn, holds only a height of its own.
    let turns = Arc::new(AtomicUsize::new(0));
    let answer = async move |body: Bytes| {
        let own = Height(turns.fetch_add(1, Ordering::Relaxed) as u64 % 5);
        let BalancesRequest { height, addresses } = borsh::from_slice(&body).unwrap();
        if height.is_some_and(|height| height != own) {
            let problem = Problem::new(ErrorCode::HistoryUnavailable, "not held");
            return (StatusCode::GONE, serde_json::to_vec(&problem).unwrap());
        }
        let balances = vec![Amount(own.0.into()); addresses.len()];
        (StatusCode::OK, encode(&Balances { height: own, state_root: Hash::ZERO, balances }))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let addresses = vec![Address([1; 32]); 70_000];
    let read = client.with_patience(Duration::ZERO).balances(&addresses).await.unwrap();
    assert!(read.balances == vec![Amount::ZERO; addresses.len()]);
}

#[tokio::test]
async fn a_node_that_is_a_little_behind_and_marks_nothing_is_asked_again_with_an_age() {
    let answer = async |uri: axum::http::Uri| {
        let is_demanded = uri.query().is_some_and(|it| it.contains("max_age_ms"));
        let (height, age_ms) = if is_demanded { (Height(2), "0") } else { (Height(1), "600000") };
        let balances = Balances { height, state_root: Hash::ZERO, balances: vec![Amount::ZERO] };
        ([(marrowgate_client::api::header::AGE_MS, age_ms)], encode(&balances))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    for (client, height) in [(client.allow_stale(), 1), (client.allow_marked_stale(), 2)] {
        assert_eq!(client.balances(&[Address([1; 32])]).await.unwrap().height, Height(height));
    }
}

#[tokio::test]
async fn so_is_one_that_denies_something() {
    let answer = async |uri: axum::http::Uri| {
        let age = |age_ms| [(marrowgate_client::api::header::AGE_MS, age_ms)];
        if uri.query().is_some_and(|it| it.contains("max_age_ms")) {
            return (StatusCode::OK, age("0"), encode(&b"block".to_vec()));
        }
        let denial = serde_json::to_vec(&Problem::new(ErrorCode::NotFound, "no")).unwrap();
        (StatusCode::NOT_FOUND, age("600000"), denial)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let denied = client.allow_stale().packed_block(Height(1)).await.unwrap_err();
    assert_eq!(denied.code(), Some(ErrorCode::NotFound));
    assert_eq!(client.allow_marked_stale().packed_block(Height(1)).await.unwrap(), b"block");
}

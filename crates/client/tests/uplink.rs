//! Transactions get through a link on which a full request would take longer than a node allows.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use marrowgate_client::Client;
use marrowgate_client::api::{ErrorCode, Problem, Verdict};
use marrowgate_types::{
    Action, Body, ChainId, Conditions, Nonce, SecretKey, Signature, Transaction, TxId, encode,
};

/// What a link of 500 kbit/s carries in the 10 s that a node gives a body.
const BYTES_IN_TIME: usize = 625_000;

type Taken = Arc<Mutex<Vec<TxId>>>;

async fn submit(State(taken): State<Taken>, body: Bytes) -> Response {
    if body.len() > BYTES_IN_TIME {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let late = Problem::new(ErrorCode::Busy, "the body did not arrive in 10 s");
        return (StatusCode::TOO_MANY_REQUESTS, Json(late)).into_response();
    }
    let sent: Vec<Transaction> = borsh::from_slice(&body).unwrap();
    taken.lock().unwrap().extend(sent.iter().map(Transaction::id));
    encode(&vec![Verdict::Accepted; sent.len()]).into_response()
}

#[tokio::test]
async fn a_request_that_is_too_large_for_the_link_is_sent_again_in_parts() {
    let (taken, listener) = (Taken::default(), tokio::net::TcpListener::bind("127.0.0.1:0"));
    let listener = listener.await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let node = Router::new().route("/v1/transactions", post(submit)).with_state(taken.clone());
    tokio::spawn(async { axum::serve(listener, node).await });
    let sender = SecretKey::from_seed([1; 32]).address();
    let deploy = |nonce: u64| {
        let action = Action::Deploy { code: vec![0; 10_000], reads: Vec::new() };
        let body = Body {
            chain: ChainId([0; _]),
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            conditions: Conditions::NONE,
            action,
        };
        Transaction::new(body, Signature::ZERO).unwrap()
    };
    let transactions: Vec<_> = (0..90).map(deploy).collect();
    client.submit(&transactions).await.unwrap();
    assert!(transactions.iter().map(Transaction::id).eq(taken.lock().unwrap().iter().copied()));
}

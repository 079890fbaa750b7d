//! A client decides by no parameters that may be out of date.

use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use marrowgate_client::Client;
use marrowgate_client::api::{ChainInfo, ErrorCode, Problem};
use marrowgate_types::{Address, Hash, Height, Params, Rules};

#[tokio::test]
async fn a_node_that_is_cut_off_gives_only_last_known_parameters() {
    let chain = ChainInfo {
        height: Height(1),
        epoch: 0,
        rules: Rules::CURRENT,
        params: Params::default(),
        steward: Address([1; 32]),
        producers: Vec::new(),
        final_quorum: 1,
        committee: Hash::ZERO,
        timeline: Default::default(),
        changes: Vec::new(),
        proposals: Vec::new(),
    };
    let cut_off = serde_json::to_vec(&Problem::new(ErrorCode::NotReady, "cut off")).unwrap();
    let node = Router::new()
        .route("/v1/chain", get(serde_json::to_vec(&chain).unwrap()))
        .fallback((StatusCode::SERVICE_UNAVAILABLE, cut_off));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, node).into_future());
    let client = Client::new(&url).unwrap().with_patience(Duration::ZERO);
    assert_eq!(client.params().await.unwrap_err().code(), Some(ErrorCode::NotReady));
    assert_eq!(client.last_known_params().await.unwrap(), chain.params);
}

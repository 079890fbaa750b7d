//! No request outlasts a node that has gone, and none gives up on one that is there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use marrowgate_client::api::CallRequest;
use marrowgate_client::{Client, Error};
use marrowgate_types::Address;

#[tokio::test]
async fn a_simulation_ends_when_its_node_answers_nothing_else() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::new(&url).unwrap().with_patience(Duration::ZERO);
    let call = CallRequest::new("work", Vec::new());
    let simulation =
        tokio::time::timeout(Duration::from_secs(60), client.simulate(Address([1; 32]), &call));
    // The simulation's connection stays open in silence, and every later one is refused.
    let (ended, _open) = tokio::join!(simulation, async move { listener.accept().await.unwrap() });
    assert!(matches!(ended, Ok(Err(Error::Unreachable { .. }))), "{ended:?}");
}

async fn serve(node: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, node).into_future());
    url
}

#[tokio::test]
async fn a_request_that_is_swallowed_is_made_again() {
    let has_swallowed = Arc::new(AtomicBool::new(false));
    let answer = async move || {
        if !has_swallowed.swap(true, Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        "well"
    };
    let url = serve(Router::new().route("/metrics", get(answer))).await;
    assert_eq!(Client::new(&url).unwrap().metrics().await.unwrap(), "well");
}

#[tokio::test]
async fn a_client_leaves_a_dead_node_for_a_far_one_and_stays_there() {
    let far = Router::new().fallback(async || {
        tokio::time::sleep(Duration::from_millis(900)).await;
        "well"
    });
    let dead = Router::new().fallback(async || axum::http::StatusCode::BAD_GATEWAY);
    let urls = [serve(dead).await, serve(far.clone()).await, serve(far).await];
    let client = Client::new(&urls.join(",")).unwrap().with_patience(Duration::from_secs(5));
    assert_eq!(client.metrics().await.unwrap(), "well");
    let moves = client.until_moved_from(client.node());
    assert!(tokio::time::timeout(Duration::from_secs(3), moves).await.is_err());
}

#[tokio::test]
async fn a_series_of_requests_into_silence_spends_the_reply_limit_once() {
    let is_silent = Arc::new(AtomicBool::new(true));
    let answer = {
        let is_silent = is_silent.clone();
        async move || match is_silent.load(Ordering::Relaxed) {
            true => std::future::pending().await,
            false => "well",
        }
    };
    let url = serve(Router::new().route("/metrics", get(answer))).await;
    let limit = Duration::from_secs(5);
    let client = Client::new(&url).unwrap().with_patience(Duration::ZERO).with_reply_limit(limit);
    let began = std::time::Instant::now();
    for _ in 0..5 {
        assert!(matches!(client.metrics().await, Err(Error::Unreachable { .. })));
    }
    assert!((limit..4 * limit).contains(&began.elapsed()), "{:?}", began.elapsed());
    is_silent.store(false, Ordering::Relaxed);
    assert_eq!(client.with_patience(4 * limit).metrics().await.unwrap(), "well");
}

#[tokio::test]
async fn a_simulation_keeps_to_the_reply_limit_though_its_node_answers_other_requests() {
    let run = axum::routing::post(std::future::pending::<()>);
    let node = Router::new().route("/v1/contracts/{address}/simulate", run);
    let url = serve(node.fallback(async || "well")).await;
    let client = Client::new(&url).unwrap().with_reply_limit(Duration::from_secs(3));
    let call = CallRequest::new("work", Vec::new());
    let simulation = client.simulate(Address([1; 32]), &call);
    let ended = tokio::time::timeout(Duration::from_secs(20), simulation).await;
    assert!(matches!(ended, Ok(Err(Error::RunTimedOut { .. }))), "{ended:?}");
}

/// A node that is healthy, and gives any other route this status and a stale answer.
async fn doubting(status: u16) -> String {
    let chain = ("marrowgate-chain", "1");
    let status = axum::http::StatusCode::from_u16(status).unwrap();
    let doubt = async move || (status, [chain, ("marrowgate-stale", "true")]);
    serve(Router::new().route("/v1/health", get(async move || [chain])).fallback(doubt)).await
}

#[tokio::test]
async fn a_gateway_stays_at_a_healthy_node_whose_final_state_is_in_doubt() {
    let client = Client::new(&[doubting(200).await, doubting(200).await].join(",")).unwrap();
    assert!(!client.relay("/v1/lines", None).await.unwrap().left_a_node);
    assert_eq!(client.node(), 0);
}

#[tokio::test]
async fn a_gateway_learns_whether_a_node_that_may_keep_more_is_away() {
    for (other, is_away) in [(doubting(410).await, false), (serve(Router::new()).await, true)] {
        let client = Client::new(&[doubting(410).await, other].join(",")).unwrap();
        assert_eq!(client.relay("/v1/lines", None).await.unwrap().lacks_a_node, is_away);
    }
}

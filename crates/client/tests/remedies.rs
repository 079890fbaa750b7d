//! After each failure of a read, a client asks the same node again, only the others, or nobody.
//!
//! A case of `remedies.json` with no code is a proxy's reply. The TypeScript client is held to the same file.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use marrowgate_client::Client;
use marrowgate_client::api::{ErrorCode, Problem};
use serde::Deserialize;

#[derive(Debug, Deserialize)]
struct Case {
    status: u16,
    code: Option<ErrorCode>,
    remedy: String,
}

/// The address of a healthy node that fails so many reads in the way of `case`.
async fn failing(&Case { status, code, .. }: &Case, failures: usize) -> String {
    let tries = Arc::new(AtomicUsize::new(0));
    let answer = async move || {
        if tries.fetch_add(1, Ordering::Relaxed) >= failures {
            return (StatusCode::OK, Vec::new());
        }
        let problem = code.map(|code| serde_json::to_vec(&Problem::new(code, "no")).unwrap());
        (StatusCode::from_u16(status).unwrap(), problem.unwrap_or_default())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let node = Router::new().route("/metrics", get(answer)).fallback("well");
    tokio::spawn(axum::serve(listener, node).into_future());
    url
}

#[tokio::test]
async fn each_failure_gets_the_remedy_that_both_clients_agree_on() {
    let is_answered = async |urls: String| Client::new(&urls).unwrap().metrics().await.is_ok();
    for case in serde_json::from_str::<Vec<Case>>(include_str!("remedies.json")).unwrap() {
        let beside_a_sound_one = [failing(&case, usize::MAX).await, failing(&case, 0).await];
        let remedy = if is_answered(failing(&case, 1).await).await {
            "again"
        } else if is_answered(beside_a_sound_one.join(",")).await {
            "elsewhere"
        } else {
            "none"
        };
        assert_eq!(remedy, case.remedy, "{case:?}");
    }
}

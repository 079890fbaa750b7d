//! A submission is reported as refused only if nothing of it can take effect.
//!
//! Each case of `refusals.json` gives the answers to one transaction's tries, of which the last
//! repeats. One with no code is a proxy's. The TypeScript client is held to the same file.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::{RawQuery, Request};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::routing::{get, post};
use marrowgate_client::api::{Account, ErrorCode, GenesisInfo, Problem, Verdict};
use marrowgate_client::{Client, Error, Signer, Wait};
use marrowgate_types::{
    Action, Address, Amount, BlockHash, ChainId, Genesis, Height, Nonce, Params, SecretKey,
    Timestamp, Transaction, encode,
};
use serde::Deserialize;

#[derive(Debug, Clone, Deserialize)]
struct Case {
    answers: Vec<Answer>,
    #[serde(default)]
    left_in_time: bool,
    outcome: String,
}

#[derive(Debug, Clone, Copy, Deserialize)]
struct Answer {
    status: u16,
    code: Option<ErrorCode>,
}

/// A client of a server that answers submissions with `replies` in turn, and then with the last.
async fn client_of(replies: Vec<(u16, Vec<u8>)>, patience: Duration) -> Client {
    client_with(Router::new(), replies, patience).await
}

/// The same, of a server that has these `reads` too.
async fn client_with(reads: Router, replies: Vec<(u16, Vec<u8>)>, patience: Duration) -> Client {
    let tries = Arc::new(AtomicUsize::new(0));
    let answer = move || {
        let (status, body) = &replies[tries.fetch_add(1, Ordering::Relaxed).min(replies.len() - 1)];
        let redirect = [("location", "/v1/transactions")];
        std::future::ready((StatusCode::from_u16(*status).unwrap(), redirect, body.clone()))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = reads.route("/v1/transactions", post(answer));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Client::new(&url).unwrap().with_patience(patience)
}

fn transfers(count: usize) -> Vec<Transaction> {
    transfers_on(ChainId::ZERO, count)
}

fn transfers_on(chain: ChainId, count: usize) -> Vec<Transaction> {
    let signer = Signer::new(chain, SecretKey::from_seed([1; 32]));
    let action = Action::Transfer { to: signer.address(), amount: Amount(1) };
    (0..count).map(|_| signer.sign(action.clone()).unwrap()).collect()
}

fn outcome(result: &Result<(), Error>) -> &'static str {
    match result {
        Ok(()) => "taken",
        Err(Error::OutcomeUnknown { .. }) => "perhaps taken",
        Err(_) => "not taken",
    }
}

fn verdicts(verdicts: &[Verdict]) -> (u16, Vec<u8>) {
    (200, encode(verdicts))
}

fn refused(code: ErrorCode) -> Verdict {
    Verdict::Refused(Problem::new(code, "no"))
}

#[tokio::test]
async fn each_run_of_answers_gives_the_outcome_that_both_clients_agree_on() {
    for case in serde_json::from_str::<Vec<Case>>(include_str!("refusals.json")).unwrap() {
        let reply = |&Answer { status, code }| match code {
            None if status == 200 => verdicts(&[Verdict::Accepted]),
            None => (status, b"<html>".into()),
            Some(code) => (status, serde_json::to_vec(&Problem::new(code, "no")).unwrap()),
        };
        let patience = Duration::from_secs(if case.answers.len() > 1 { 60 } else { 0 });
        let client = client_of(case.answers.iter().map(reply).collect(), patience).await;
        let signer = Signer::new(ChainId::ZERO, SecretKey::from_seed([1; 32]));
        let expires = Timestamp(if case.left_in_time { 1 << 50 } else { 1 });
        let sent =
            signer.sign_until(Nonce::ZERO, Some(expires), Action::Cancel { nonce: Nonce(1) });
        assert_eq!(outcome(&client.submit(&[sent.unwrap()]).await), case.outcome, "{case:?}");
    }
}

#[tokio::test]
async fn a_list_is_refused_only_if_none_of_it_was_taken() {
    let (taken, large) = (Verdict::Accepted, refused(ErrorCode::TooLarge));
    let doubted = Verdict::Unknown(Problem::new(ErrorCode::InDoubt, "perhaps"));
    let first_chunk = || verdicts(&vec![Verdict::Accepted; 2_000]);
    for (count, replies, expected) in [
        (2, vec![verdicts(&[large.clone(), large.clone()])], "not taken"),
        (2, vec![verdicts(&[taken.clone(), large.clone()])], "perhaps taken"),
        (2, vec![verdicts(&[refused(ErrorCode::Expired), taken.clone()])], "perhaps taken"),
        (2, vec![verdicts(&[taken, doubted])], "perhaps taken"),
        (2_001, vec![first_chunk(), verdicts(&[refused(ErrorCode::Busy)])], "perhaps taken"),
        (2_001, vec![first_chunk(), verdicts(&[large])], "perhaps taken"),
    ] {
        let result = client_of(replies, Duration::ZERO).await.submit(&transfers(count)).await;
        assert_eq!(outcome(&result), expected, "{count}: {result:?}");
    }
}

#[tokio::test]
async fn a_client_remembers_what_it_may_have_left_at_a_node() {
    let large = || verdicts(&[refused(ErrorCode::TooLarge)]);
    let client =
        client_of(vec![large(), large(), (502, Vec::new()), large()], Duration::ZERO).await;
    let transfer = transfers(1);
    for expected in ["not taken", "not taken", "perhaps taken", "perhaps taken"] {
        assert_eq!(outcome(&client.submit(&transfer).await), expected);
    }
}

/// The reads of a node that knows no transaction, and whose every account is rich until `is_spent`.
fn ledger(is_spent: Arc<AtomicBool>) -> (ChainId, Router) {
    let (height, address) = (Height::ZERO, Address([1; 32]));
    let genesis = Genesis {
        name: "mock".into(),
        time: Timestamp::ZERO,
        params: Params::default(),
        fee_account: address,
        producers: Vec::new(),
        allocations: Vec::new(),
        rules: None,
    };
    let chain = genesis.chain();
    let info = GenesisInfo { height, hash: BlockHash::ZERO, chain, genesis };
    let account = async move || {
        let balance = Amount(if is_spent.load(Ordering::Relaxed) { 0 } else { 1 << 60 });
        let account = Account {
            height,
            address,
            balance,
            has_signed: false,
            locked: false,
            computation: None,
        };
        serde_json::to_vec(&account).unwrap()
    };
    let unknown = serde_json::to_vec(&Problem::new(ErrorCode::NotFound, "no")).unwrap();
    let reads = Router::new()
        .route("/v1/genesis", get(serde_json::to_vec(&info).unwrap()))
        .route("/v1/accounts/{address}", get(account))
        .fallback((StatusCode::NOT_FOUND, unknown));
    (chain, reads)
}

#[tokio::test]
async fn want_of_money_refuses_only_what_was_never_sent() {
    let is_spent = Arc::new(AtomicBool::new(false));
    let (chain, reads) = ledger(is_spent.clone());
    let replies = vec![(502, Vec::new()), verdicts(&[refused(ErrorCode::CannotPay)])];
    let client = client_with(reads, replies, Duration::ZERO).await;
    let both = transfers_on(chain, 2);
    let (sent, unsent) = both.split_at(1);
    assert_eq!(outcome(&client.submit(sent).await), "perhaps taken");
    is_spent.store(true, Ordering::Relaxed);
    assert_eq!(outcome(&client.submit(sent).await), "perhaps taken");
    assert_eq!(client.submit(unsent).await.unwrap_err().code(), Some(ErrorCode::CannotPay));
}

#[tokio::test]
async fn a_list_that_is_sent_again_to_a_node_that_fails_is_not_called_refused() {
    let client = client_of(vec![(502, Vec::new())], Duration::ZERO).await;
    let list = transfers(2);
    assert_eq!(outcome(&client.submit(&list).await), "perhaps taken");
    let again = client.send_all(&list, Wait::FINAL, drop).await;
    assert_eq!(outcome(&again.map(drop)), "perhaps taken");
}

/// A round robin of two gives a request to the other node only if it does not alternate with a look.
#[tokio::test]
async fn copies_of_a_lost_transaction_do_not_keep_step_with_the_looks() {
    let (chain, reads) = ledger(Arc::default());
    let (requests, mut seen) = tokio::sync::mpsc::unbounded_channel();
    let note = move |request: Request, next: Next| {
        if request.uri().path().starts_with("/v1/transactions") {
            _ = requests.send(request.method() == "POST");
        }
        next.run(request)
    };
    // As a node of 0.5.0 does, it answers with verdicts even if it is asked to wait.
    let accept = async |RawQuery(query): RawQuery| match query.unwrap().contains("until=final") {
        true => br#"{"height":0,"transactions":[{"id":null,"verdict":"accepted"}]}"#.to_vec(),
        false => encode(&[Verdict::Accepted][..]),
    };
    let routes = reads.route("/v1/transactions", post(accept));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, routes.layer(from_fn(note))).into_future());
    let (transfer, mut are_copies) = (transfers_on(chain, 1), Vec::new());
    let first_eight = async {
        while are_copies.len() < 8 {
            are_copies.extend(seen.recv().await);
        }
    };
    tokio::select! {
        ended = client.send(&transfer[0], Wait::FINAL, |_| ()) => panic!("{ended:?}"),
        () = first_eight => {}
    }
    for node in 0..2 {
        assert!(are_copies.iter().skip(node).step_by(2).any(|&it| it), "{are_copies:?}");
    }
}

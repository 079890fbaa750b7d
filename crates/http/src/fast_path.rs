//! The first handler of every request, which takes transactions and reads of a balance past the router.
//!
//! Nearly all of a busy node's requests are of those two kinds. They go straight to their handler,
//! because each of the router's layers costs a request an allocation and a copy.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::handler::Handler;
use axum::http::header::ORIGIN;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use marrowgate_api::{Demand, ErrorCode};
use marrowgate_os::moment;
use marrowgate_types::Address;

use super::panics::contain_async;
use super::queues::Class;
use super::reply::Refused;
use super::request::{At, Path, Query};
use super::{Api, accounts, freshness, reply, submit};

const SUBMIT: &str = "/v1/transactions";
const ACCOUNTS: &str = "/v1/accounts/";
const ACCOUNT: &str = "/v1/accounts/{address}";
/// What a body counts as that comes in chunks.
const UNANNOUNCED_BYTES: u64 = 16 << 10;

pub(super) fn is_submission(request: &Request<Incoming>) -> bool {
    request.method() == Method::POST && request.uri().path() == SUBMIT
}

/// The queue in which a request waits, and the requests that it counts as.
pub(super) fn class(request: &Request<Incoming>) -> (Class, usize) {
    if is_submission(request) {
        let bytes = request.body().size_hint().exact().unwrap_or(UNANNOUNCED_BYTES);
        return Class::of_submission(bytes as usize);
    }
    match request.uri().path() {
        path if path.starts_with(ACCOUNTS) => (Class::Read, 1),
        path if path.starts_with(SUBMIT) && request.method() == Method::GET => (Class::Status, 1),
        _ => (Class::Other, 1),
    }
}

pub(super) struct FastPath {
    api: Arc<Api>,
    router: TowerToHyperService<Router>,
}

impl FastPath {
    pub(super) fn new(api: Arc<Api>, router: Router) -> Self {
        Self { api, router: TowerToHyperService::new(router) }
    }

    pub(super) async fn answer(&self, request: Request<Incoming>) -> Response {
        let is_submission = is_submission(&request);
        if let Some(response) = contain_async(self.route(request, is_submission)).await {
            return response;
        }
        let (route, refused) = if is_submission {
            let message =
                "the node met a bug, and may have taken the transactions: send them again";
            (SUBMIT, Refused::new(ErrorCode::InDoubt, message))
        } else {
            ("other", Refused::bug())
        };
        reply::complete(&self.api, route, refused.into_response()).await
    }

    async fn route(&self, request: Request<Incoming>, is_submission: bool) -> Response {
        if let Some((address, demand, at)) = self.read_of_account(&request) {
            let api = State(self.api.clone());
            let read =
                async || accounts::account(api, Path(address), Query(at)).await.into_response();
            // Boxed, so that a connection which only sends transactions needs no room for it.
            let held = Box::pin(freshness::hold_to(&self.api, (demand, at.at), moment(), read));
            return reply::complete(&self.api, ACCOUNT, held.await.into_response()).await;
        }
        // A page from another origin needs the router's word that it is allowed.
        if !is_submission || request.headers().contains_key(ORIGIN) {
            let Ok(response) = Box::pin(self.router.call(request)).await;
            return response;
        }
        let response = submit::submit.call(request.map(Body::new), self.api.clone()).await;
        reply::complete(&self.api, SUBMIT, response).await
    }

    /// What a well-formed read of one account asks for. The router explains whatever is wrong with
    /// another, and marks every read for caches if other origins are allowed.
    fn read_of_account(&self, request: &Request<Incoming>) -> Option<(Address, Demand, At)> {
        let is_plain =
            request.method() == Method::GET && self.api.settings.allow_origins.is_empty();
        let uri = Some(request.uri()).filter(|_| is_plain)?;
        let address = uri.path().strip_prefix(ACCOUNTS)?.parse().ok()?;
        Some((address, Query::of(uri).ok()?.0, Query::of(uri).ok()?.0))
    }
}

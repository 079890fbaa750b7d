//! The first handler of every request, which takes transactions past the router.
//!
//! Nearly all of a busy node's requests send a transaction. Those go straight to their handler,
//! because each of the router's layers costs a request an allocation and a copy.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::handler::Handler;
use axum::http::header::ORIGIN;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use marrowgate_api::ErrorCode;

use super::panics::contain_async;
use super::reply::Refused;
use super::{Api, reply, submit};

const SUBMIT: &str = "/v1/transactions";

pub(super) struct FastPath {
    api: Arc<Api>,
    router: TowerToHyperService<Router>,
}

impl FastPath {
    pub(super) fn new(api: Arc<Api>, router: Router) -> Self {
        Self { api, router: TowerToHyperService::new(router) }
    }

    pub(super) async fn answer(&self, request: Request<Incoming>) -> Response {
        let is_submission = request.method() == Method::POST && request.uri().path() == SUBMIT;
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
        // A page from another origin needs the router's word that it is allowed.
        if !is_submission || request.headers().contains_key(ORIGIN) {
            let Ok(response) = Box::pin(self.router.call(request)).await;
            return response;
        }
        let response = submit::submit.call(request.map(Body::new), self.api.clone()).await;
        reply::complete(&self.api, SUBMIT, response).await
    }
}

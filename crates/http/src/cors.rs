//! Letting pages from other origins use the API.

use std::time::Duration;

use axum::http::header::RETRY_AFTER;
use axum::http::{HeaderName, HeaderValue, Method};
use marrowgate_api::header::{AGE_MS, CHAIN, FINAL_HEIGHT, HEIGHT, HOLDERS, STALE, TIMELINE};
use serde::{Deserialize, Serialize};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

/// How long a browser may remember that it is allowed.
const PREFLIGHT_AGE: Duration = Duration::from_secs(3_600);

/// Where a page comes from, as a browser names it, or `*` for anywhere.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let text = text.trim_end_matches('/').to_ascii_lowercase();
        let is_host = |host: &str| {
            !host.is_empty()
                && host.bytes().all(|c| c.is_ascii_alphanumeric() || b"-.:[]_".contains(&c))
        };
        match text.split_once("://") {
            None if text == "*" => Ok(Self(text)),
            Some(("http" | "https", host)) if is_host(host) => Ok(Self(text)),
            _ => Err(format!("{text:?} is not an origin, such as https://pay.example.org or *")),
        }
    }
}

/// What answers browsers, unless no origin is allowed.
pub(super) fn layer(origins: &[Origin]) -> Option<CorsLayer> {
    origins.first()?;
    let allowed = match origins.iter().any(|origin| origin.0 == "*") {
        true => AllowOrigin::any(),
        false => AllowOrigin::list(origins.iter().flat_map(|it| HeaderValue::from_str(&it.0))),
    };
    let ours = [CHAIN, TIMELINE, HEIGHT, FINAL_HEIGHT, AGE_MS, STALE, HOLDERS]
        .map(HeaderName::from_static);
    let layer = CorsLayer::new()
        .allow_origin(allowed)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([&ours[..], &[RETRY_AFTER]].concat());
    Some(layer.max_age(PREFLIGHT_AGE))
}

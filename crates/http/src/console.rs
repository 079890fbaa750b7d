//! The web console: static files, built from `web/console` and embedded in the binary.
//!
//! Its policy lets a page load and ask nothing but this node, run no inline script and turn no
//! string into markup. So text from the chain could do no harm even if the console mishandled it.

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use marrowgate_types::Hash;

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

/// Each file's path, media type and content.
const FILES: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("/console.js", "text/javascript; charset=utf-8", include_str!("../console/console.js")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../console/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let tag = format!("\"{:.32}\"", Hash::of(content.as_bytes()));
        let serve = async move |request: HeaderMap| file(&request, &tag, media_type, content);
        router.route(path, get(serve))
    })
}

/// A browser asks again on every visit, so it never runs an old console against a newer node.
fn file(request: &HeaderMap, tag: &str, media_type: &str, content: &'static str) -> Response {
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-cache"),
        (header::ETAG, tag),
    ];
    if request.get(header::IF_NONE_MATCH).is_some_and(|held| held == tag) {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else {
        (headers, content).into_response()
    }
}

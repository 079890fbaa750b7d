//! The web console: static files, built from `web/console` and embedded in the binary.
//!
//! Its policy lets a page load and ask nothing but this node, run no inline script and turn no
//! string into markup. So text from the chain could do no harm even if the console mishandled it.
//! It may compile WebAssembly, which seals secret votes.

use std::io::Read;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use flate2::Compression;
use flate2::read::GzEncoder;
use marrowgate_types::{Address, Hash};
use serde::{Deserialize, Serialize};

const POLICY: &str = concat!(
    "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'sha256-",
    include_str!("../console/styles.sha256"),
    "'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; ",
    "frame-ancestors 'none'; require-trusted-types-for 'script'"
);

/// Each file's path, media type and content.
const FILES: [(&str, &str, &[u8]); 5] = [
    ("/", "text/html; charset=utf-8", include_bytes!("../console/index.html")),
    ("/console.js", "text/javascript; charset=utf-8", include_bytes!("../console/console.js")),
    ("/decoder.js", "text/javascript; charset=utf-8", include_bytes!("../console/decoder.js")),
    ("/icon.svg", "image/svg+xml", include_bytes!("../console/icon.svg")),
    ("/prover.wasm", "application/wasm", include_bytes!("../console/prover.wasm")),
];

/// The script that a first view waits for. Brotli is too slow to run here, and saves a sixth more than gzip.
const SCRIPT_IN_BROTLI: &[u8] = include_bytes!("../console/console.js.br");

/// The name of the chain's money: up to 12 letters or currency signs. So it is safe in markup.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Currency(String);

impl Default for Currency {
    fn default() -> Self {
        Self("coins".into())
    }
}

impl TryFrom<String> for Currency {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_plain = name.chars().all(|c| c.is_alphabetic() || "$£¥€₹₩₦₱₺₽".contains(c));
        let fits = is_plain && (1..=12).contains(&name.chars().count());
        fits.then_some(Self(name)).ok_or("a currency is 1 to 12 letters or currency signs")
    }
}

struct File {
    media_type: &'static str,
    tag: String,
    content: Bytes,
    /// A third of the size, which a phone on a slow link notices.
    compressed: OnceLock<Bytes>,
    brotli: Option<&'static [u8]>,
}

impl std::str::FromStr for Currency {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        name.to_owned().try_into()
    }
}

/// The page of a console that knows its money's name and, at a gateway, its cooperative.
fn page(html: &str, currency: &Currency, cooperative: Option<(&str, &[Address])>) -> String {
    let html = html.replace("\"coins\"", &format!("\"{}\"", currency.0));
    let Some((name, contracts)) = cooperative else { return html };
    let escape = |it: char| match it.is_alphanumeric() || it == ' ' {
        true => it.to_string(),
        false => format!("&#{};", u32::from(it)),
    };
    let name: String = name.chars().map(escape).collect();
    let contracts = Vec::from_iter(contracts.iter().map(Address::to_string)).join(" ");
    let head = format!(r#"<meta name="treasury" content="{contracts}"><title>{name}</title>"#);
    html.replace("<title>Marrowgate</title>", &head)
}

/// The console's files. A gateway gives the name of its `cooperative`, and its fund, register and tokens.
pub fn routes<S: Clone + Send + Sync + 'static>(
    currency: &Currency,
    cooperative: Option<(&str, &[Address])>,
) -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let content = match path {
            "/" => page(&String::from_utf8_lossy(content), currency, cooperative).into(),
            _ => Bytes::from(content),
        };
        // It is weak, because it stands for every encoding.
        let tag = format!("W/\"{:.32}\"", Hash::of(&content));
        let brotli = (path == "/console.js").then_some(SCRIPT_IN_BROTLI);
        let file = Arc::new(File { media_type, tag, content, compressed: OnceLock::new(), brotli });
        router.route(path, get(async move |request: HeaderMap| file.serve(&request)))
    })
}

impl File {
    /// A browser asks again on every visit, so it never runs an old console against a newer node.
    fn serve(&self, request: &HeaderMap) -> Response {
        let headers = [
            (header::CONTENT_TYPE, self.media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
            (header::VARY, "accept-encoding"),
            (header::ETAG, &self.tag),
        ];
        let accepted = request.get(header::ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
        let accepts = |name| accepted.is_some_and(|all| all.split(',').any(|it| it.trim() == name));
        if request.get(header::IF_NONE_MATCH).is_some_and(|held| *held == self.tag) {
            (StatusCode::NOT_MODIFIED, headers).into_response()
        } else if let Some(compressed) = self.brotli.filter(|_| accepts("br")) {
            (headers, [(header::CONTENT_ENCODING, "br")], compressed).into_response()
        } else if accepts("gzip") {
            let compressed = self.compressed.get_or_init(|| gzip(&self.content)).clone();
            (headers, [(header::CONTENT_ENCODING, "gzip")], compressed).into_response()
        } else {
            (headers, self.content.clone()).into_response()
        }
    }
}

fn gzip(content: &[u8]) -> Bytes {
    let mut compressed = Vec::new();
    let mut encoder = GzEncoder::new(content, Compression::best());
    encoder.read_to_end(&mut compressed).expect("memory does not fail");
    compressed.into()
}

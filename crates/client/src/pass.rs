//! Showing a gateway a pass. One is signed when a gateway asks for it, and never for a node.

use std::time::Duration;

use marrowgate_api::{Pass, header};
use marrowgate_types::{Address, SecretKey, Signature, Timestamp};
use parking_lot::Mutex;
use reqwest::header::{HeaderMap, HeaderValue, WWW_AUTHENTICATE};
use tokio::time::timeout;

use crate::Client;
use crate::seen::number;

/// A gateway lists all of a ballot's votes before it sends the first.
const RECORD_SILENCE: Duration = Duration::from_secs(600);

/// What signs a pass.
#[derive(Debug)]
pub(crate) struct Credential {
    pub(crate) account: Address,
    pub(crate) key: SecretKey,
    pub(crate) invitation: Option<(Address, Signature)>,
}

/// A pass, the node that it is for, and the position of its credential.
type Shown = (HeaderValue, usize, usize);

#[derive(Debug, Default)]
pub(crate) struct Passes {
    credentials: Mutex<Vec<Credential>>,
    last: Mutex<Option<Shown>>,
}

impl Passes {
    pub(crate) fn add(&self, credential: Credential) {
        self.credentials.lock().push(credential);
    }
}

impl Client {
    /// Has this client and its clones read `account` at a gateway, with passes that `key` signs. If
    /// several keys are given, each is tried.
    pub fn sign_in(&self, account: Address, key: SecretKey) {
        self.nodes.passes.add(Credential { account, key, invitation: None });
    }

    /// Whether any reply has come from a gateway for members.
    pub fn has_met_gateway(&self) -> bool {
        self.nodes.seen.has_met_gateway()
    }

    /// Hands `take` the record of a secret ballot, piece by piece. Only a gateway serves that, to trustees.
    pub async fn ballot_record<E: From<crate::Error>>(
        &self,
        ballot: &str,
        mut take: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let id = String::from_iter(ballot.bytes().map(|byte| format!("{byte:02x}")));
        let node = self.node();
        let url = self.nodes.endpoints[node].join(&format!("/v1/record?id={id}"));
        let silent = |_| self.silent(node, "it sends nothing more of the record");
        let open = || async {
            let asked = self.with_pass(node, || self.nodes.http.get(url.clone()));
            self.success(node, timeout(RECORD_SILENCE, asked).await.map_err(silent)??).await
        };
        let mut response = self.retry(open).await?;
        loop {
            let piece = timeout(RECORD_SILENCE, response.chunk()).await.map_err(silent)?;
            match piece.map_err(|error| self.unreachable(node, error))? {
                Some(piece) => take(&piece)?,
                None => return Ok(()),
            }
        }
    }

    /// Sends a request with the last pass, and again with a new one for as long as that may help.
    pub(crate) async fn with_pass(
        &self,
        node: usize,
        request: impl Fn() -> reqwest::RequestBuilder,
    ) -> crate::Result<reqwest::Response> {
        let passes = &self.nodes.passes;
        let mut shown = passes.last.lock().clone().filter(|it| it.1 == node);
        let (first, count) = (shown.as_ref().map_or(0, |it| it.2), passes.credentials.lock().len());
        let mut turns = (first..first + count).map(|turn| turn % count);
        loop {
            let sent = shown.iter().fold(request(), |sent, it| sent.header(header::PASS, &it.0));
            let response = self.exchange(node, sent).await?;
            let asks =
                response.headers().get(WWW_AUTHENTICATE).is_some_and(|it| it == header::PASS);
            if !asks {
                shown.into_iter().for_each(|it| *passes.last.lock() = Some(it));
                return Ok(response);
            }
            shown = turns.next().and_then(|turn| self.new_pass(node, turn, response.headers()));
            if shown.is_none() {
                return Ok(response);
            }
        }
    }

    /// It names the address that was dialled, so no gateway can use it at another.
    fn new_pass(&self, node: usize, turn: usize, asking: &HeaderMap) -> Option<Shown> {
        let chain = asking.get(header::CHAIN)?.to_str().ok()?.parse().ok()?;
        let expires = Timestamp(number(asking, header::TIME)?.checked_add(Pass::LIFE_MS)?);
        let Credential { account, ref key, invitation } =
            self.nodes.passes.credentials.lock()[turn];
        let gateway = &self.nodes.endpoints[node].origin();
        let pass = Pass::sign((chain, gateway), account, key, invitation, expires);
        let mut text = HeaderValue::try_from(pass.to_string()).ok()?;
        text.set_sensitive(true);
        Some((text, node, turn))
    }
}

//! Requests that a gateway makes for others. They change nodes as any do, and carry only the demands
//! of those others.

use std::time::Duration;

use bytes::Bytes;
use marrowgate_api::header;
use marrowgate_api::limits::HOLD_MS;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, HeaderMap};

use crate::nodes::Fitness;
use crate::transport::Tried;
use crate::{Client, Error, Result};

/// A node's longest hold, and the time that it may take over the rest.
const REPLY_TIME: Duration = Duration::from_millis(HOLD_MS + 4_000);

/// A node's reply, whether it is an answer or a refusal.
#[derive(Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Relayed {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// Whether a node may have acted on a copy of the request that was given up.
    pub left_a_node: bool,
    /// Whether the node does not keep what was asked for, and another that may keep it could not say.
    pub lacks_a_node: bool,
}

/// What the nodes that are not in use say.
#[derive(Debug)]
pub enum Elsewhere {
    /// One has the answer.
    Found(Box<Relayed>),
    /// None keeps it.
    Nowhere,
    /// One of them could not say.
    Unknown,
}

impl Client {
    /// One try of a GET, or of a POST if it has a `body` and its media type. What the node in use no
    /// longer keeps is asked of the others.
    pub async fn relay(&self, route: &str, body: Option<(&'static str, Bytes)>) -> Result<Relayed> {
        let Tried { result, left_a_node } =
            self.at_fit_node(|node| self.relay_to(node, route, &body)).await;
        let relayed = Relayed { left_a_node, ..result? };
        if relayed.status != StatusCode::GONE || body.is_some() {
            return Ok(relayed);
        }
        Ok(match self.relay_elsewhere(route).await {
            Elsewhere::Found(other) => *other,
            Elsewhere::Nowhere => relayed,
            Elsewhere::Unknown => Relayed { lacks_a_node: true, ..relayed },
        })
    }

    /// Makes a GET at the nodes that are not in use, until a sound one has the answer.
    pub async fn relay_elsewhere(&self, route: &str) -> Elsewhere {
        let mut found = Elsewhere::Nowhere;
        for node in (0..self.nodes.endpoints.len()).filter(|&it| it != self.node()) {
            let reply = match self.nodes.is_well(node).await {
                true => self.relay_to(node, route, &None).await.ok().map(|it| it.0),
                false => None,
            };
            match reply {
                Some(other) if other.status.is_success() => return Elsewhere::Found(other.into()),
                Some(other)
                    if [StatusCode::GONE, StatusCode::NOT_FOUND].contains(&other.status) => {}
                _ => found = Elsewhere::Unknown,
            }
        }
        found
    }

    /// A refusal says nothing against a node, since the one who asks may have demanded anything.
    async fn relay_to(
        &self,
        node: usize,
        route: &str,
        body: &Option<(&'static str, Bytes)>,
    ) -> Result<(Relayed, Fitness)> {
        let (http, url) = (&self.nodes.http, self.nodes.endpoints[node].join(route));
        let request = match body.clone() {
            Some((media_type, body)) => http.post(url).header(CONTENT_TYPE, media_type).body(body),
            None => http.get(url),
        };
        let mut response = self.exchange(node, request.timeout(REPLY_TIME)).await?;
        let (status, headers) = (response.status(), std::mem::take(response.headers_mut()));
        if !headers.contains_key(header::CHAIN) {
            let url = self.nodes.endpoints[node].described();
            return Err(Error::Gateway { url, status: status.as_u16(), retry_after: None });
        }
        let body = response.bytes().await.map_err(|error| self.unreachable(node, error))?;
        // Every node's final state may be in doubt for a while. A move would gain nothing then, and
        // leave each submission that is under way in doubt.
        let mut fitness = Fitness::of(&headers);
        if fitness < Fitness::Well
            && self.nodes.endpoints.len() > 1
            && self.nodes.is_well(node).await
        {
            fitness = Fitness::Well;
        }
        Ok((Relayed { status, headers, body, left_a_node: false, lacks_a_node: false }, fitness))
    }
}

//! Reading a member's request into values, from which the request to a node is then built.

use std::fmt::{Display, Write};
use std::str::FromStr;
use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use bytes::Bytes;
use marrowgate_api::limits::HOLD_MS;
use marrowgate_api::{Demand, ErrorCode};
use marrowgate_types::{Address, Height, MAX_INPUT_BYTES, TxId};
use tokio::time::timeout;

use crate::reply::{Refusal, Reply};
use crate::table::{Access, ROUTES};

/// Room for the longest call in JSON.
const BODY_BYTES: usize = 2 * MAX_INPUT_BYTES + 4_096;
const BODY_TIME: Duration = Duration::from_secs(10);
const MAX_VALUE_BYTES: usize = 128;
const MAX_PARAMETERS: usize = 16;
/// What every read takes.
const DEMANDS: [&str; 4] = ["at", "min_height", "min_final_height", "max_age_ms"];

/// A request for a route that the gateway serves.
pub(crate) struct Asked<'a> {
    /// The route with its parameters, each parsed and written anew.
    path: String,
    /// The address among those.
    pub(crate) address: Option<Address>,
    query: &'a str,
}

impl<'a> Asked<'a> {
    /// The route that a request matches, unless that is denied.
    pub(crate) fn find(head: &'a Parts) -> Option<(&'static Access, Reply<Self>)> {
        let (method, path) = (head.method.as_str(), head.uri.path());
        let method = if method == "HEAD" { "GET" } else { method };
        let matches = |pattern: &str| {
            let mut given = path.split('/');
            let fits = |it: &str| given.next().is_some_and(|is| it == is || it.starts_with('{'));
            pattern.split('/').all(fits) && given.next().is_none()
        };
        let (_, pattern, access) = ROUTES.iter().find(|it| it.0 == method && matches(it.1))?;
        let asked = || Self::new(pattern, path, head.uri.query().unwrap_or_default());
        (!matches!(access, Access::Denied)).then(|| (access, asked()))
    }

    fn new(pattern: &str, given: &str, query: &'a str) -> Reply<Self> {
        let mut asked = Self { path: String::new(), address: None, query };
        for (part, given) in pattern.split('/').zip(given.split('/')).skip(1) {
            let path = &mut asked.path;
            _ = match part {
                "{token}" => write!(path, "/{}", parsed::<Address>(part, given)?),
                "{address}" => write!(path, "/{}", asked.address.insert(parsed(part, given)?)),
                "{id}" => write!(path, "/{}", parsed::<TxId>(part, given)?),
                _ if part.starts_with('{') => write!(path, "/{}", parsed::<u64>(part, given)?),
                _ => write!(path, "/{part}"),
            };
        }
        Ok(asked)
    }

    fn text(&self, name: &str) -> Option<&'a str> {
        let pairs = self.query.split('&').take(MAX_PARAMETERS).filter_map(|it| it.split_once('='));
        pairs.filter(|it| it.0 == name).map(|it| it.1).next()
    }

    pub(crate) fn value<T: FromStr>(&self, name: &str) -> Reply<Option<T>> {
        self.text(name).map(|text| parsed(name, text)).transpose()
    }

    pub(crate) fn demand(&self) -> Reply<Demand> {
        let height = |name| self.value(name).map(|it| Height(it.unwrap_or(0)));
        let (min_height, min_final_height) = (height("min_height")?, height("min_final_height")?);
        Ok(Demand { min_height, min_final_height, max_age_ms: self.value("max_age_ms")? })
    }

    /// For how long a node may hold the request. One that it held longer would look like its silence.
    pub(crate) fn hold_ms(&self) -> Reply<u64> {
        Ok(self.value("hold_ms")?.unwrap_or(HOLD_MS).min(HOLD_MS))
    }

    /// What a node is to do if it is behind.
    pub(crate) fn if_behind(&self) -> Reply<Option<&'static str>> {
        let known = |given| ["refuse", "wait"].into_iter().find(|it| *it == given);
        self.text("if_behind").map(|it| known(it).ok_or_else(|| malformed("if_behind"))).transpose()
    }

    /// A parameter in hexadecimal.
    pub(crate) fn bytes(&self, name: &str) -> Reply<Vec<u8>> {
        let bytes = serde_json::from_value::<marrowgate_api::Bytes>(self.text(name).into());
        Ok(bytes.map_err(|_| malformed(name))?.0)
    }

    /// What to ask a node: the path, with the demands and those of the parameters `names` that were given.
    pub(crate) fn route(&self, names: &[&str]) -> Reply<String> {
        let (mut route, mut separator) = (self.path.clone(), '?');
        for (name, value) in DEMANDS.iter().chain(names).filter_map(|it| Some((it, self.text(it)?)))
        {
            let is_plain =
                value.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it));
            if !is_plain || value.len() > MAX_VALUE_BYTES {
                return Err(malformed(name));
            }
            let capped = (*name == "hold_ms").then(|| self.hold_ms()).transpose()?;
            let value = capped.as_ref().map_or(&value as &dyn Display, |it| it);
            _ = write!(route, "{}{name}={value}", std::mem::replace(&mut separator, '&'));
        }
        Ok(route)
    }
}

fn parsed<T: FromStr>(name: &str, text: &str) -> Reply<T> {
    text.parse().map_err(|_| malformed(name.trim_matches(['{', '}'])))
}

fn malformed(name: &str) -> Refusal {
    Refusal::new(ErrorCode::BadRequest, format!("the request's `{name}` is malformed"))
}

pub(crate) async fn receive(body: Body) -> Reply<Bytes> {
    let slow = |_| Refusal::busy("the request did not arrive in time", Duration::ZERO);
    let received =
        timeout(BODY_TIME, axum::body::to_bytes(body, BODY_BYTES)).await.map_err(slow)?;
    received.map_err(|_| {
        Refusal::new(ErrorCode::TooLarge, format!("a request may have {BODY_BYTES} bytes"))
    })
}

pub(crate) fn bad_body(why: impl Display) -> Refusal {
    Refusal::new(ErrorCode::BadRequest, format!("the body is not valid: {why}"))
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    fn route(uri: &str, names: &[&str]) -> Option<Option<String>> {
        let (head, ()) = Request::get(uri).body(()).unwrap().into_parts();
        Some(Asked::find(&head)?.1.and_then(|it| it.route(names)).ok())
    }

    #[test]
    fn only_parsed_paths_and_named_plain_parameters_reach_a_node() {
        let asked = route("/v1/blocks/+07?raw=1&limit=2&at=final&at=x&hold_ms=3", &["limit"]);
        assert_eq!(asked, Some(Some("/v1/blocks/7?at=final&limit=2".into())));
        let held = route("/v1/blocks/7?hold_ms=25000", &["hold_ms"]);
        assert_eq!(held, Some(Some("/v1/blocks/7?hold_ms=5000".into())));
        for malformed in
            ["/v1/blocks/7%2Fraw", "/v1/blocks/..", "/v1/blocks/7?at=a%26b", "/v1/blocks/"]
        {
            assert_eq!(route(malformed, &[]), Some(None), "{malformed}");
        }
        for denied in
            ["/v1/blocks/7/raw", "/v1/status/", "//v1/status", "/v1/transactions", "/V1/chain"]
        {
            assert_eq!(route(denied, &[]), None, "{denied}");
        }
    }
}

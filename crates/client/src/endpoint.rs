//! A node's address, which may hold a secret.
//!
//! A gateway may want a password, or a key in the path or the query. All are sent with every
//! request, and none is ever shown.
//!
//! A node is reached through the proxy that `https_proxy`, `http_proxy` or `all_proxy` names, unless
//! `no_proxy` excepts it or it is on this machine.

use std::fmt;
use std::net::IpAddr;

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use reqwest::{Proxy, Url};

use crate::{Error, Result};

/// Where one node's API is.
pub(crate) struct Endpoint {
    url: Url,
    /// The scheme, host and port.
    pub(crate) shown: String,
    /// The proxy that the environment names for it.
    proxy: Option<Intercept>,
}

impl Endpoint {
    /// Reads addresses with commas between. A comma that no scheme follows is part of a secret.
    pub(crate) fn list(urls: &str) -> Result<Vec<Self>> {
        let begins_url = |at: &usize| {
            let rest = urls[at + 1..].trim_start().to_ascii_lowercase();
            rest.starts_with("http://") || rest.starts_with("https://")
        };
        let ends = urls.match_indices(',').map(|(at, _)| at).filter(begins_url).chain([urls.len()]);
        let mut start = 0;
        ends.map(|end| Self::parse(urls[std::mem::replace(&mut start, end + 1)..end].trim()))
            .collect()
    }

    fn parse(text: &str) -> Result<Self> {
        match Url::parse(text) {
            Ok(url) if matches!(url.scheme(), "http" | "https") => {
                // A password with `/`, `?` or `#` ends the host early, and so its start passes for it.
                let rest = [Some(url.path()), url.query(), url.fragment()];
                let shown = match rest.into_iter().flatten().any(|part| part.contains('@')) {
                    true => format!("{}://…", url.scheme()),
                    false => url.origin().ascii_serialization(),
                };
                let origin = url.origin().ascii_serialization().parse().ok();
                let proxy = origin.and_then(|origin| Matcher::from_env().intercept(&origin));
                Ok(Self { shown, url, proxy })
            }
            _ => {
                let rest = text.split_once("://").map_or(text, |(_, rest)| rest);
                let may_be_secret = rest.contains(['@', '/', '?', '#']);
                Err(Error::BadUrl(if may_be_secret { "…".into() } else { text.into() }))
            }
        }
    }

    fn is_local(&self) -> bool {
        let host = self.url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified();
        host == "localhost" || host.parse().is_ok_and(is_local)
    }

    /// The proxy for this node's requests, and no other's.
    pub(crate) fn proxy(&self) -> Option<Proxy> {
        let named = self.proxy.as_ref().filter(|_| !self.is_local())?;
        let (origin, address) = (self.url.origin(), named.uri().to_string());
        let proxy = Proxy::custom(move |url| (url.origin() == origin).then(|| address.clone()));
        Some(named.basic_auth().cloned().into_iter().fold(proxy, Proxy::custom_http_auth))
    }

    /// Its address and the way there, for an error.
    pub(crate) fn described(&self) -> String {
        let shown = &self.shown;
        match self.proxy.as_ref().and_then(|proxy| proxy.uri().authority()) {
            None => shown.clone(),
            Some(_) if self.is_local() => format!("{shown} on this machine, with no proxy"),
            Some(proxy) => format!("{shown} through the proxy {proxy}, which `no_proxy` can avoid"),
        }
    }

    pub(crate) fn origin(&self) -> String {
        self.url.origin().ascii_serialization()
    }

    pub(crate) fn is_secure(&self) -> bool {
        self.url.scheme() == "https"
    }

    /// The address of `route`, which may have a query of its own.
    pub(crate) fn join(&self, route: &str) -> Url {
        let (path, query) = route.split_once('?').unwrap_or((route, ""));
        let mut url = self.url.clone();
        url.set_path(&format!("{}{path}", self.url.path().trim_end_matches('/')));
        let parts = [self.url.query().unwrap_or(""), query];
        let parts: Vec<_> = parts.into_iter().filter(|part| !part.is_empty()).collect();
        url.set_query((!parts.is_empty()).then(|| parts.join("&")).as_deref());
        url
    }
}

/// The scheme, host and port of `url`, as a browser writes them. A pass names its gateway so.
pub fn origin_of(url: &str) -> Option<String> {
    Some(Endpoint::parse(url).ok()?.origin())
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_go_with_every_route_and_are_never_shown() {
        let nodes =
            Endpoint::list("https://till:hush@a.example/hush/?key=hush, http://b:1").unwrap();
        let joined = nodes[0].join("/v1/lines?at=final");
        assert_eq!(joined.as_str(), "https://till:hush@a.example/hush/v1/lines?key=hush&at=final");
        assert_eq!(nodes[1].join("/metrics").as_str(), "http://b:1/metrics");
        assert_eq!(format!("{nodes:?}"), "[https://a.example, http://b:1]");
        let commas = Endpoint::list("http://till:a,b@c/?key=d,e,http://f:1").unwrap();
        assert_eq!(commas[0].join("/metrics").as_str(), "http://till:a,b@c/metrics?key=d,e");
        assert_eq!(format!("{commas:?}"), "[http://c, http://f:1]");
        for end in ["#", "/", "?"] {
            let misread = Endpoint::list(&format!("http://till:2027{end}hush@a")).unwrap();
            assert_eq!(misread[0].shown, "http://…");
        }
        for bad in ["ftp://till:hush@a", "till:hush@a:1", "a:1/?key=hush", "http://a:1,"] {
            let error = Endpoint::list(bad).unwrap_err().to_string();
            assert!(error.contains("not a node's address") && !error.contains("hush"), "{error}");
        }
    }
}

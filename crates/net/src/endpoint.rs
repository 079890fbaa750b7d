//! Where a node can be dialled.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use marrowgate_wire::MAX_ENDPOINT_BYTES;
use serde::{Deserialize, Serialize};

/// A host's name or address and a port. A name is looked up at each dial.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

/// Text that is not an [`Endpoint`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not HOST:PORT, such as node.example.org:7401 or [2001:db8::1]:7401")]
pub struct BadEndpoint(String);

/// An endpoint that no other node could dial.
#[derive(Debug, thiserror::Error)]
#[error(
    "no other node can dial {0}: advertise the name or the address by which they know this \
     machine, and the port that it listens on"
)]
pub struct Undiallable(Endpoint);

impl Endpoint {
    /// The port.
    pub fn port(&self) -> u16 {
        let port = self.0.rsplit(':').next().and_then(|port| port.parse().ok());
        port.expect("an endpoint ends in a port")
    }

    /// Refuses an address that a node can listen on, but that leads nobody else to it.
    pub fn check_advertised(&self) -> Result<(), Undiallable> {
        let is_any = self.0.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
        if is_any || self.port() == 0 { Err(Undiallable(self.clone())) } else { Ok(()) }
    }

    /// Whether it leads each machine to itself.
    pub fn is_loopback(&self) -> bool {
        self.0.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
            || self.0.to_ascii_lowercase().starts_with("localhost:")
    }

    /// Where a node listens to be reached here: on every interface, in the address's own family,
    /// unless this is a loopback address.
    pub fn listen_address(&self) -> SocketAddr {
        match self.0.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => address,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, self.port()).into(),
            _ => (Ipv4Addr::UNSPECIFIED, self.port()).into(),
        }
    }
}

impl TryFrom<String> for Endpoint {
    type Error = BadEndpoint;

    fn try_from(text: String) -> Result<Self, BadEndpoint> {
        let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        let named = text.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(in_name) && port.parse::<u16>().is_ok()
        });
        let valid =
            text.len() <= MAX_ENDPOINT_BYTES && (named || text.parse::<SocketAddr>().is_ok());
        if valid { Ok(Self(text)) } else { Err(BadEndpoint(text)) }
    }
}

impl FromStr for Endpoint {
    type Err = BadEndpoint;

    fn from_str(text: &str) -> Result<Self, BadEndpoint> {
        text.to_owned().try_into()
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_for_listening_cannot_be_advertised() {
        let passes = |text: &str| text.parse::<Endpoint>().unwrap().check_advertised().is_ok();
        assert_eq!(["0.0.0.0:1", "[::]:1", "a.example:0"].map(passes), [false; 3]);
        assert_eq!(["127.0.0.1:1", "192.0.2.1:1", "a.example:1"].map(passes), [true; 3]);
    }

    #[test]
    fn only_a_loopback_endpoint_narrows_where_a_node_listens() {
        for (endpoint, listen) in [
            ("127.0.0.2:1", "127.0.0.2:1"),
            ("[::1]:2", "[::1]:2"),
            ("192.0.2.1:3", "0.0.0.0:3"),
            ("a.example:4", "0.0.0.0:4"),
            ("[2001:db8::1]:5", "[::]:5"),
        ] {
            assert_eq!(endpoint.parse::<Endpoint>().unwrap().listen_address().to_string(), listen);
        }
    }
}

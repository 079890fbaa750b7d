//! What an operator may choose for one node, and the commented file that holds it.

use std::fmt::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::str::FromStr;

use marrowgate_replica::MAX_ENDPOINT_BYTES;
use marrowgate_types::Units;
use serde::{Deserialize, Serialize};

use crate::http::cors::Origin;

/// Where the HTTP API listens by default. Peers use the next port.
pub const DEFAULT_API_PORT: u16 = 7400;
const MAX_DEFAULT_THREADS: usize = 8;

/// The contents of `settings.toml`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The HTTP API.
    pub api: ApiSettings,
    /// Links to other nodes.
    pub peers: PeerSettings,
    /// What the node keeps, and how many followers it feeds.
    pub chain: marrowgate_replica::Settings,
    /// The process itself.
    pub process: ProcessSettings,
}

/// The `[api]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiSettings {
    /// Where clients connect.
    pub listen: SocketAddr,
    /// How many clients may keep a connection.
    pub max_connections: usize,
    /// The origins whose pages may use the API, besides the node's own.
    ///
    /// It lets a wallet on another site call the node. It is empty because any page that a member
    /// opens could otherwise read a private node and send to it. Name the sites that you run.
    /// See `journal/connections.md`.
    pub allow_origins: Vec<Origin>,
    /// The units for which a view may run.
    pub max_view_units: Units,
    /// The units for which a simulation may run.
    pub max_simulation_units: Units,
}

impl Default for ApiSettings {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into(),
            max_connections: 20_000,
            allow_origins: Vec::new(),
            max_view_units: Units(2_000_000),
            max_simulation_units: Units(40_000_000),
        }
    }
}

/// The `[peers]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeerSettings {
    /// Where other nodes connect.
    pub listen: SocketAddr,
    /// What other nodes are told to dial.
    pub advertise: Option<Endpoint>,
    /// The nodes to dial first.
    pub seeds: Vec<Endpoint>,
}

impl Default for PeerSettings {
    fn default() -> Self {
        let listen = (Ipv4Addr::UNSPECIFIED, DEFAULT_API_PORT + 1).into();
        Self { listen, advertise: None, seeds: Vec::new() }
    }
}

/// The `[process]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessSettings {
    /// The threads that check batches, and those that serve clients.
    pub threads: Option<NonZeroUsize>,
    /// Whether a producer checks every signature itself, instead of taking the word of enough others
    /// for large batches. Sharing the checks halves the largest cost of a busy producer among many. It is
    /// off because 22 liars of 60 can then forge a transaction, where it takes 31. Set this to false only
    /// if the producers' cores limit the rate, and their members accept that. See `journal/signatures.md`.
    pub check_every_signature: bool,
}

impl Default for ProcessSettings {
    fn default() -> Self {
        Self { threads: None, check_every_signature: true }
    }
}

impl ProcessSettings {
    pub(crate) fn threads(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.threads.map_or_else(|| cores().min(MAX_DEFAULT_THREADS), NonZeroUsize::get)
    }
}

/// A host's name or address and a port. A name is looked up at each dial.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

/// Text that is not an [`Endpoint`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not HOST:PORT, such as node.example.org:7401 or [2001:db8::1]:7401")]
pub struct BadEndpoint(String);

impl Endpoint {
    /// The port.
    pub fn port(&self) -> u16 {
        let port = self.0.rsplit(':').next().and_then(|port| port.parse().ok());
        port.expect("an endpoint ends in a port")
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

/// The settings file with every setting commented out. `#name = value` shows a setting, and `# `
/// opens a remark.
const TEMPLATE: &str = include_str!("settings.toml");

impl Settings {
    /// The commented file, with each setting that differs from its default filled in.
    pub(crate) fn to_commented_toml(&self) -> String {
        let table = |settings| toml::Table::try_from(settings).expect("settings are a table");
        let (chosen, defaults) = (table(self), table(&Self::default()));
        let mut section = "";
        let mut text = String::new();
        for line in TEMPLATE.lines() {
            section = line.strip_prefix('[').map_or(section, |name| name.trim_end_matches(']'));
            let changed = setting_shown_by(line).and_then(|name| {
                let value = chosen[section].get(name)?;
                (defaults[section].get(name) != Some(value)).then_some((name, value))
            });
            match changed {
                Some((name, value)) => writeln!(text, "{name} = {value}"),
                None => writeln!(text, "{line}"),
            }
            .expect("writing to memory cannot fail");
        }
        text
    }
}

fn setting_shown_by(line: &str) -> Option<&str> {
    let (name, _) = line.strip_prefix('#')?.split_once(" = ")?;
    (!name.starts_with(' ')).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn uncommented() -> String {
        let lines =
            TEMPLATE.lines().map(|l| if setting_shown_by(l).is_some() { &l[1..] } else { l });
        lines.collect::<Vec<_>>().join("\n")
    }

    #[test]
    fn the_template_shows_every_setting_with_its_default() {
        let shown: toml::Table = toml::from_str(&uncommented()).unwrap();
        for (section, defaults) in toml::Table::try_from(Settings::default()).unwrap() {
            for (name, default) in defaults.as_table().unwrap() {
                assert_eq!(shown[&section].get(name), Some(default), "{section}.{name}");
            }
        }
    }

    #[test]
    fn chosen_settings_survive_the_commented_file() {
        let mut settings: Settings = toml::from_str(&uncommented()).unwrap();
        settings.api.listen = "0.0.0.0:80".parse().unwrap();
        settings.peers.seeds = vec!["a.example:1".parse().unwrap(), "[::1]:2".parse().unwrap()];
        let read: Settings = toml::from_str(&settings.to_commented_toml()).unwrap();
        assert_eq!(toml::to_string(&read).unwrap(), toml::to_string(&settings).unwrap());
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

    #[test]
    fn a_misspelt_setting_or_endpoint_is_refused() {
        for text in
            ["[peers]\nseed = []", "[peers]\nseeds = ['host']", "peers.advertise = 'http://a:1'"]
        {
            assert!(toml::from_str::<Settings>(text).is_err(), "{text}");
        }
    }
}

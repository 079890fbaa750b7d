//! What an operator may choose about the API.

use std::net::{Ipv4Addr, SocketAddr};

use marrowgate_types::Units;
use serde::{Deserialize, Serialize};

use crate::console::Currency;
use crate::cors::Origin;

/// Where the HTTP API listens by default. Peers use the next port.
pub const DEFAULT_API_PORT: u16 = 7400;

/// The `[api]` section of a node's settings.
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
    /// What the console calls the chain's money.
    pub currency: Currency,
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
            currency: Currency::default(),
            max_view_units: Units(2_000_000),
            max_simulation_units: Units(40_000_000),
        }
    }
}

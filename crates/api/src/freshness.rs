//! How a reply says what it rests on, and how a request demands more.

use marrowgate_types::Height;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The names of a node's own headers.
pub mod header {
    /// The id of the node's chain.
    pub const CHAIN: &str = "marrowgate-chain";
    /// The timeline that the node has joined. Heights of two timelines cannot be compared.
    pub const TIMELINE: &str = "marrowgate-timeline";
    /// The node's confirmed height.
    pub const HEIGHT: &str = "marrowgate-height";
    /// The node's final height.
    pub const FINAL_HEIGHT: &str = "marrowgate-final-height";
    /// The node lacks nothing that was confirmed longer ago than this.
    pub const AGE_MS: &str = "marrowgate-age-ms";
    /// `true` if that is more than a few slots, and otherwise absent.
    pub const STALE: &str = "marrowgate-stale";
    /// In the reply to a submission, the fewest nodes that hold one of the accepted transactions.
    pub const HOLDERS: &str = "marrowgate-holders";
    /// In a request to a gateway, the member's [pass](crate::Pass). A gateway asks for a new one by
    /// naming this in `WWW-Authenticate`.
    pub const PASS: &str = "marrowgate-pass";
    /// In a gateway's reply, its clock, in milliseconds since 1970.
    pub const TIME: &str = "marrowgate-time";
}

/// What a reply must rest on. A node waits a moment to meet this, and then refuses as `not_ready`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Demand {
    /// The least confirmed height.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub min_height: Height,
    /// The least final height.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub min_final_height: Height,
    /// The node must not be stale, and must have all that was confirmed this long
    /// before the request came.
    pub max_age_ms: Option<u64>,
}

/// How far a node has come, and how sure it is that the chain has come no further.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Its confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its final height.
    #[schema(value_type = u64)]
    pub final_height: Height,
    /// It lacks nothing that was confirmed longer ago than this.
    pub age_ms: u64,
    /// Whether it is anything but current.
    pub stale: bool,
}

/// The sign of life in a stream of events that asks for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Beat {
    /// The node as it is now.
    Beat(Health),
}

//! The latest blocks in figures, for watching a chain without reading its transactions.

use marrowgate_types::{Height, ProducerId, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One confirmed block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockActivity {
    /// Its height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Its time, in milliseconds since 1970.
    #[schema(value_type = u64)]
    pub time: Timestamp,
    /// The id of its leader.
    #[schema(value_type = u16)]
    pub producer: ProducerId,
    /// How many transactions it included.
    #[serde(default)]
    pub transactions: u64,
    /// How many calls it put in a line.
    #[serde(default)]
    pub parked: u64,
    /// How many steps it took.
    #[serde(default)]
    pub steps: u64,
    /// From its time until this node had it final, by this node's clock. It is null if the block
    /// is not final yet, or was so before the node was ready.
    pub final_after_ms: Option<u64>,
}

/// The latest blocks that a node has seen confirmed since it started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The node's confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Consecutive blocks, oldest first.
    pub blocks: Vec<BlockActivity>,
}

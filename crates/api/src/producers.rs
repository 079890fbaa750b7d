//! The producers' health, as one node sees it.

use std::collections::BTreeSet;

use marrowgate_types::{Height, ProducerId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every producer's health, and how many more may fail.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Producers {
    /// The node's confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The node's id, if it is a producer. A follower sees only what the chain shows, and so
    /// notices a failure only once that producer's turn has passed.
    #[schema(value_type = Option<u16>)]
    pub seen_by: Option<ProducerId>,
    /// Whether the node is not current itself, so that the fault may be its own.
    pub stale: bool,
    /// How many more healthy producers may fail with blocks still becoming final. Below 0, too few
    /// are healthy already.
    pub margin: i32,
    /// The same for blocks being confirmed.
    pub block_margin: i32,
    /// The producers, in the order of their ids.
    pub producers: Vec<ProducerInfo>,
}

/// One producer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProducerInfo {
    /// Its number: its place in the genesis, or the next free one when it joined.
    #[schema(value_type = u16)]
    pub id: ProducerId,
    /// What people call it.
    pub name: String,
    /// Whether it votes in good time.
    pub healthy: bool,
    /// `healthy`, or else why not: `unreachable`, `recovering`, `behind`, `rebuilding`, `slow`, `split`,
    /// `absent` or `unknown`.
    pub condition: String,
    /// The last block that it is known to have.
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// Its rounds that the chain has skipped since the node started.
    pub missed_turns: u64,
    /// How long after a proposal its first vote usually arrives.
    pub vote_delay_ms: Option<u64>,
    /// The last round trip to it.
    pub round_trip_ms: Option<u64>,
    /// How far its clock is ahead of the time that the producers keep together.
    pub clock_error_ms: Option<i64>,
    /// What of its machine cannot keep up, by its own word: `processor`, `disk` or `link`.
    pub strain: Option<String>,
    /// How long it takes to save a vote.
    pub sync_ms: Option<u32>,
    /// For how long, in each second, its work waits for a processor.
    pub processor_wait_ms: Option<u32>,
    /// The median of its round trips to the other producers.
    pub link_delay_ms: Option<u32>,
    /// The median of what waits to be sent to each of them.
    pub backlog_bytes: Option<u32>,
}

/// The producers' names, given in the order of their ids. If any two are equal, as they may be in
/// an old genesis, each is followed by its id.
pub fn distinct_names<'a>(names: impl Iterator<Item = &'a String>) -> Vec<String> {
    let names = Vec::from_iter(names);
    let are_distinct = BTreeSet::from_iter(&names).len() == names.len();
    let name = |(id, name): (usize, &String)| {
        if are_distinct { name.clone() } else { format!("{name} #{id}") }
    };
    names.into_iter().enumerate().map(name).collect()
}

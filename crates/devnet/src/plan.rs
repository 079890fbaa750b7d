//! What a new devnet is to be like.

use marrowgate_node::Settings;
use marrowgate_types::{Params, Rules};

/// The shape of a new devnet.
#[derive(Debug, Clone)]
pub struct Plan {
    /// How many nodes vote.
    pub producers: usize,
    /// How many nodes only follow.
    pub followers: usize,
    /// The genesis parameters.
    pub params: Params,
    /// The rules that the genesis names. With none it has rules 4, as a chain of release 0.4.0 does.
    pub rules: Option<Rules>,
    /// The first node's API port. Each node takes two ports. `None` picks free ones.
    pub base_port: Option<u16>,
    /// Every node's settings. Its addresses are filled in.
    pub settings: Settings,
    /// Whether links pass through this process, which makes partitions possible.
    pub relays: bool,
}

impl Plan {
    /// A plan with free ports, default settings and direct links.
    pub fn new(producers: usize, followers: usize, params: Params) -> Self {
        Self {
            producers,
            followers,
            params,
            rules: Some(Rules::CURRENT),
            base_port: None,
            settings: Settings::default(),
            relays: false,
        }
    }

    pub(super) fn nodes(&self) -> usize {
        self.producers + self.followers
    }
}

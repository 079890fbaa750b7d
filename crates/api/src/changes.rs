//! A chain's present terms, the changes that led to them, and those that are proposed.

use marrowgate_types::{
    Address, Amount, Certificate, Change, Handover, Hash, Height, Params, ProducerId, Rules,
    Timeline, Timestamp, Warrant,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Bytes, schema};

/// The producers, parameters and rules of the next block, and the changes to them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainInfo {
    /// The node's confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// How many changes have taken effect.
    pub epoch: u64,
    /// The version of the rules.
    #[schema(value_type = u16)]
    pub rules: Rules,
    /// The budgets, prices and timing.
    #[schema(value_type = Object)]
    pub params: Params,
    /// Who may make reservations.
    #[schema(value_type = schema::Address)]
    pub steward: Address,
    /// The producers, in the order of their ids.
    pub producers: Vec<Seat>,
    /// How many of them make a block final, or approve a change.
    pub final_quorum: usize,
    /// The hash of their committee, which a light client can take as its starting point.
    #[schema(value_type = schema::Hex)]
    pub committee: Hash,
    /// `first`, or the hash of the last restart.
    #[serde(default)]
    #[schema(value_type = String)]
    pub timeline: Timeline,
    /// Every change that has been decided, in order.
    pub changes: Vec<DecidedChange>,
    /// The proposals that are open.
    pub proposals: Vec<ProposalInfo>,
}

impl ChainInfo {
    /// What a proposal must give as its `epoch`.
    pub fn stamp(&self) -> u64 {
        marrowgate_types::epoch_stamp(self.epoch, self.rules, self.timeline)
    }

    /// The highest unit price that is in force, decided or proposed. A transaction pays the price of the
    /// block that holds it, and any of these may have taken effect by then.
    pub fn highest_unit_price(&self) -> Amount {
        let decided =
            self.changes.iter().filter(|it| it.first_height.is_none()).map(|it| &it.change);
        let coming = decided.chain(self.proposals.iter().map(|it| &it.change));
        coming.fold(self.params.unit_price, |highest, change| match change {
            Change::Params(params) => highest.max(params.unit_price),
            _ => highest,
        })
    }

    /// The `max_price` to sign so that a fee at that price is never passed, unless the rules have none.
    pub fn max_price(&self) -> Option<u64> {
        u64::try_from(self.highest_unit_price().0).ok().filter(|_| self.rules >= Rules::SIXTH)
    }
}

/// A producer that has a seat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Seat {
    /// Its number, which no other producer ever gets.
    #[schema(value_type = u16)]
    pub id: ProducerId,
    /// What people call it.
    pub name: String,
    /// The key that signs its votes and its approvals.
    #[schema(value_type = schema::Address)]
    pub key: Address,
}

/// A change that the producers have agreed on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecidedChange {
    /// The id that its proposal had, or the hash by which an emergency restart is accepted.
    #[schema(value_type = schema::Hex)]
    pub proposal: Hash,
    /// The epoch that it starts.
    pub epoch: u64,
    /// The change.
    #[schema(value_type = schema::ChainChange)]
    pub change: Change,
    /// The first block that is run under it, or null while it has yet to take effect.
    #[schema(value_type = Option<u64>)]
    pub first_height: Option<Height>,
    /// The timeline that it began, if it is a restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub timeline: Option<Timeline>,
    /// Whether that restart declared that final blocks may be lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub declares_loss: bool,
}

/// A change that has yet to be decided.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposalInfo {
    /// Its id, which is a hash of the chain, the epoch and the change.
    #[schema(value_type = schema::Hex)]
    pub proposal: Hash,
    /// The change.
    #[schema(value_type = schema::ChainChange)]
    pub change: Change,
    /// When it lapses, in milliseconds since 1970.
    #[schema(value_type = u64)]
    pub until: Timestamp,
    /// The producers who approve it.
    #[schema(value_type = Vec<u16>)]
    pub approvals: Vec<ProducerId>,
    /// The keys of the nodes that have lately said that they are ready for it.
    #[schema(value_type = Vec<schema::Address>)]
    pub ready: Vec<Address>,
    /// How many nodes must be ready: a final quorum of the next committee.
    pub ready_needed: usize,
}

/// Shows which committee follows another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum HandoverProof {
    /// The earlier one has made a change final.
    Final {
        /// Makes final a block of the epoch that ends.
        #[schema(value_type = schema::Certificate)]
        certificate: Certificate,
        /// The Merkle proof from that block's root to the decision, in borsh.
        #[schema(value_type = schema::Hex)]
        proof: Bytes,
    },
    /// A restart. Only the hash of this or a later committee can vouch for it.
    Restart {
        /// The ids of those who lost their seats.
        #[schema(value_type = Vec<u16>)]
        leavers: Vec<ProducerId>,
        /// The timeline that it began. An emergency restart of 0.4.0 or 0.5.0 began none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        timeline: Option<Timeline>,
    },
}

impl From<Handover> for HandoverProof {
    fn from(Handover { decision, warrant }: Handover) -> Self {
        match (warrant, decision.change) {
            (Warrant::Final(it), _) => {
                Self::Final { certificate: it.certificate, proof: Bytes(it.proof) }
            }
            (Warrant::Pledged(_), Change::Restart(leavers)) => {
                Self::Restart { leavers, timeline: None }
            }
            (Warrant::Restart(it), _) => {
                Self::Restart { timeline: Some(it.timeline()), leavers: it.leavers }
            }
            (Warrant::Pledged(_), _) => unreachable!("pledges warrant only a restart"),
        }
    }
}

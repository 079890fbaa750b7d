//! Changes of the producers, the parameters, the steward or the rules. Each one starts an epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::genesis::check_committee;
use crate::hash::digest;
use crate::{
    Address, Amount, BadGenesis, ChainId, Epoch, Genesis, Hash, Params, Producer, ProducerId,
    Rules, Timeline,
};

/// The longest name of a producer that joins, or of a release.
pub const MAX_NAME_BYTES: usize = 64;
/// The most producers that a chain can have had, those that have left included.
const MAX_ROSTER: usize = 10_000;

/// What the next epoch does differently.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Gives this producer a seat.
    AddProducer(Producer),
    /// Takes its seat from the producer with this key.
    RemoveProducer(Address),
    /// Replaces all the parameters.
    Params(Box<Params>),
    /// Names the account that may make reservations.
    Steward(Address),
    /// Moves to a later version of the rules.
    Rules {
        /// The version, which this program need not know.
        rules: Rules,
        /// A release that has them, for the nodes that do not.
        release: String,
    },
    /// Takes the seats of all these producers at once, in a restart. If there are any, it sets
    /// `final_quorum` back to its default. It cannot be proposed.
    Restart(Vec<ProducerId>),
}

/// Why a change would break a promise, stop the chain or do nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadChange {
    #[error("it would change nothing")]
    Needless,
    #[error(
        "a name must have 1 to {MAX_NAME_BYTES} bytes, no control character, and no space at an end"
    )]
    BadName,
    #[error(
        "a producer is already called {0:?}: give the newcomer another name, or remove that one first"
    )]
    NameTaken(String),
    #[error("{0} has a seat or has had one: a newcomer needs a new key")]
    KeyUsed(Address),
    #[error("{0} is not a key that can sign")]
    BadKey(Address),
    #[error("{0} has no seat")]
    NoSeat(Address),
    #[error("the chain has had {MAX_ROSTER} producers, which is the most")]
    RosterFull,
    #[error("`{0}` is fixed for the life of a chain")]
    Fixed(&'static str),
    #[error("the chain has rules {0}, and can move only to the next version")]
    NotTheNextRules(Rules),
    #[error("an emergency restart is signed off the chain, and cannot be proposed")]
    Restart,
    #[error(
        "at that price all the chain's money would not pay for one full block: `unit_price` is in base \
         units, and may rise to {most}"
    )]
    Unpayable { most: Amount },
    #[error("afterwards {0}")]
    Unsound(#[from] BadGenesis),
}

fn check_name(name: &str) -> Result<(), BadChange> {
    let is_plain = name.trim() == name && !name.chars().any(char::is_control);
    (is_plain && (1..=MAX_NAME_BYTES).contains(&name.len())).then_some(()).ok_or(BadChange::BadName)
}

/// What a proposal calls epoch `number`. A restart uses the numbers of lost epochs again. So under rules 7 a later
/// timeline mixes its hash in, and approvals that were signed on another timeline fit none of its epochs.
pub fn epoch_stamp(number: u64, rules: Rules, timeline: Timeline) -> u64 {
    let tag = if rules >= Rules::SEVENTH { timeline } else { Timeline::FIRST }.tag();
    number ^ u64::from_le_bytes(tag.0)
}

impl Epoch {
    /// What a proposal [calls it](epoch_stamp).
    pub fn stamp(&self) -> u64 {
        epoch_stamp(self.number, self.rules, self.committee.timeline())
    }
}

impl Change {
    /// The id of the proposal to make this change in the epoch with that [stamp](epoch_stamp). An approval
    /// names it, and so counts for no other change, epoch or chain.
    pub fn id(&self, chain: ChainId, stamp: u64) -> Hash {
        Hash(digest(b"chng", &(chain, stamp, self)))
    }

    /// Whether it can give or take a seat.
    pub fn moves_seats(&self) -> bool {
        matches!(self, Self::AddProducer(_) | Self::RemoveProducer(_) | Self::Restart(_))
    }

    /// Refuses a change that cannot follow `epoch`.
    pub fn check(&self, epoch: &Epoch) -> Result<(), BadChange> {
        let Epoch { committee, params, rules, .. } = epoch;
        let refuse_if = |is_so: bool, reason| if is_so { Err(reason) } else { Ok(()) };
        match self {
            Self::AddProducer(Producer { name, key }) => {
                check_name(name)?;
                refuse_if(committee.roster().contains(key), BadChange::KeyUsed(*key))?;
                refuse_if(!key.can_sign(), BadChange::BadKey(*key))?;
                refuse_if(committee.names().contains(name), BadChange::NameTaken(name.clone()))?;
                refuse_if(committee.roster().len() >= MAX_ROSTER, BadChange::RosterFull)?;
            }
            &Self::RemoveProducer(key) => {
                refuse_if(committee.id_of(key).is_none(), BadChange::NoSeat(key))?;
            }
            Self::Params(new) => {
                refuse_if(**new == *params, BadChange::Needless)?;
                for (name, differs) in [
                    ("decimals", new.decimals != params.decimals),
                    ("step_gap_blocks", new.step_gap_blocks != params.step_gap_blocks),
                    ("max_memory_bytes", new.max_memory_bytes != params.max_memory_bytes),
                ] {
                    refuse_if(differs, BadChange::Fixed(name))?;
                }
                new.check()?;
                new.check_pace()?;
            }
            Self::Steward(_) => {}
            Self::Restart(_) => return Err(BadChange::Restart),
            Self::Rules { rules: new, release } => {
                check_name(release)?;
                refuse_if(*new != rules.next(), BadChange::NotTheNextRules(*rules))?;
            }
        }
        let next = committee.after(self);
        Ok(check_committee(next.size(), next.final_quorum())?)
    }

    /// Refuses a rise from the `present` price that would stop payments. This is no rule of the chain, so
    /// commands and nodes ask it whatever the rules are.
    pub fn check_price(&self, present: Amount, genesis: &Genesis) -> Result<(), BadChange> {
        let Self::Params(new) = self else { return Ok(()) };
        let money: Amount = genesis.allocations.iter().map(|it| it.balance).sum();
        let most = Amount(money.0 / u128::from(new.ordinary_units.0.max(1))).max(present);
        (new.unit_price <= most).then_some(()).ok_or(BadChange::Unpayable { most })
    }

    /// The key that gets a seat by it.
    pub fn newcomer(&self) -> Option<Address> {
        if let Self::AddProducer(producer) = self { Some(producer.key) } else { None }
    }
}

/// A step towards a change. It is free of charge for those who may take it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum ChangeStep {
    /// A producer proposes a change, and approves it.
    Propose {
        /// The [stamp](epoch_stamp) of the epoch that it is to end.
        #[serde(with = "crate::json_number")]
        epoch: u64,
        /// The change.
        change: Change,
    },
    /// A producer approves a proposal, in place of any that it approved before.
    Approve {
        /// Its [id](Change::id).
        proposal: Hash,
    },
    /// A node of the next committee says that it is running, and can carry the change out.
    Ready {
        /// Its [id](Change::id).
        proposal: Hash,
        /// Tells this start of the node from every other.
        run: Hash,
    },
}

impl ChangeStep {
    /// The id of the proposal that it is about.
    pub fn proposal(&self, chain: ChainId) -> Hash {
        match self {
            Self::Propose { epoch, change } => change.id(chain, *epoch),
            Self::Approve { proposal } | Self::Ready { proposal, .. } => *proposal,
        }
    }

    /// The length of the name that it holds.
    pub(crate) fn name_bytes(&self) -> usize {
        match self {
            Self::Propose { change: Change::AddProducer(producer), .. } => producer.name.len(),
            Self::Propose { change: Change::Rules { release, .. }, .. } => release.len(),
            Self::Propose { change: Change::Restart(leavers), .. } => size_of_val(&leavers[..]),
            _ => 0,
        }
    }
}

/// A change that the producers have agreed on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The change.
    pub change: Change,
    /// The run in which a newcomer's node said that it was ready. Its key had no seat when that run
    /// began, so that run knows that it has forgotten no vote.
    pub run: Option<Hash>,
}

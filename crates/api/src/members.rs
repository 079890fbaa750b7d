//! Members' accounts, and what their guardians' boards have decided.

use marrowgate_types::{
    Address, Amount, Hash, Height, Motion, SponsorLimit, Timestamp, json_number,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

/// The keys of a member's account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountKeys {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The contract that its address names, such as a treasury's register. Null if there is none.
    #[schema(value_type = Option<schema::Address>)]
    pub guardian: Option<Address>,
    /// Its number among that contract's members. Number 0 is their sponsor.
    pub number: u32,
    /// The keys that sign for it: none until it is claimed.
    #[schema(value_type = Vec<schema::Address>)]
    pub keys: Vec<Address>,
    /// For each of those, the `turn` that it names in a change of keys. Null before rules 7.
    #[serde(default)]
    pub turns: Option<Vec<u32>>,
    /// The `expires` to sign with that turn.
    #[serde(default)]
    #[schema(value_type = Option<schema::Number>)]
    pub expires: Option<Timestamp>,
    /// The changes of those that wait. Any of the keys can object to them.
    pub waiting: Vec<WaitingChange>,
    /// How long such a change waits.
    #[serde(with = "json_number")]
    #[schema(value_type = schema::Number)]
    pub delay_ms: u64,
    /// Whether the member has stopped the board from replacing the keys.
    pub has_objected: bool,
    /// The keys whose dispute keeps it frozen. While there are any, it can send nothing.
    #[serde(default)]
    #[schema(value_type = Vec<schema::Address>)]
    pub frozen_by: Vec<Address>,
    /// The keys that have ended their side of that dispute, and cannot join it again.
    #[serde(default)]
    #[schema(value_type = Vec<schema::Address>)]
    pub given_up_by: Vec<Address>,
    /// The last 32 keys that it has lost, which it never takes again.
    #[serde(default)]
    #[schema(value_type = Vec<schema::Address>)]
    pub former_keys: Vec<Address>,
    /// The most fees that its sponsor would pay for it now.
    #[schema(value_type = schema::Amount)]
    pub sponsorship: Amount,
    /// Why it would pay no more: `allowance` if that is what is left of the member's, or `balance` if
    /// the sponsor has less. A node of 0.5.0 leaves this out.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub sponsor_limit: Option<SponsorLimit>,
    /// If the request named an `inviter` whose invitation cannot claim the account, why not.
    pub denial: Option<Denial>,
}

/// Why an invitation does not work.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Denial {
    /// `not_invited`, `invitation_used`, `invitation_expired` or `invitation_void`.
    pub code: String,
    /// The cause and the remedy, for people.
    pub message: String,
}

/// A change of an account's keys that has not taken effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitingChange {
    /// The key that asked for `key` to be dropped. If null, the board is making `key` the only one.
    #[schema(value_type = Option<schema::Address>)]
    pub dropped_by: Option<Address>,
    /// The key that is to go, or to come.
    #[schema(value_type = schema::Address)]
    pub key: Address,
    /// When it takes effect, unless the chain is halted then.
    #[schema(value_type = schema::Number)]
    pub due: Timestamp,
}

/// A contract as the guardian of its members' accounts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Guardian {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// That block's time.
    #[schema(value_type = u64)]
    pub time: Timestamp,
    /// The account that pays its members' fees. Anyone may send it money.
    #[schema(value_type = schema::Address)]
    pub sponsor: Address,
    /// The most that it pays for one member in one period.
    #[schema(value_type = schema::Amount)]
    pub allowance: Amount,
    /// The length of a period.
    #[serde(with = "json_number")]
    #[schema(value_type = schema::Number)]
    pub period_ms: u64,
    /// Each officer, with the number that an `approval` needs under rules 5. Null under rules 4.
    #[schema(value_type = Option<Vec<(String, u32)>>)]
    pub bases: Option<Vec<(Address, u32)>>,
    /// Up to 1,000 of the motions that wait for more approvals, in the order in which they lapse.
    pub motions: Vec<OpenMotion>,
    /// The `from` of the next page of those, if there is one.
    #[schema(value_type = Option<schema::Hex>)]
    pub next: Option<Hash>,
}

/// A motion that waits for more approvals.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenMotion {
    /// Its hash.
    #[schema(value_type = schema::Hex)]
    pub id: Hash,
    /// What an officer signs to approve it.
    #[schema(value_type = schema::Motion)]
    pub motion: Motion,
    /// The officers who approve it.
    #[schema(value_type = Vec<schema::Address>)]
    pub approvers: Vec<Address>,
    /// Those who have revoked it, each with a number that their next approval of it can name.
    #[schema(value_type = Vec<(String, u32)>)]
    pub revocations: Vec<(Address, u32)>,
    /// Why an approval would fail now, if it would.
    #[serde(default)]
    pub obstacle: Option<String>,
}

/// What has become of a motion.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MotionFate {
    /// Some officers approve it, but not enough.
    Pending,
    /// Its order has been carried out.
    Done,
    /// Nobody approves it any longer.
    Revoked,
    /// Its time has passed, or the board or the rules have changed.
    Lapsed,
    /// No block has recorded it.
    Unknown,
}

/// How far a search for a motion has come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionSearch {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// What has become of it. Null if the search has not ended.
    pub fate: Option<MotionFate>,
    /// Set if it is `done` only because another motion has carried out the same order.
    #[serde(default)]
    pub by_another: bool,
    /// The `from` with which the search then goes on.
    #[schema(value_type = Option<schema::Hex>)]
    pub next: Option<Hash>,
}

/// What came of an officer's word on a motion.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionCount {
    /// Whether its order has been carried out, now or earlier.
    pub is_done: bool,
    /// The present officers who approve it.
    pub approvals: u8,
    /// How many must.
    pub threshold: u8,
    /// The money that this transaction took back.
    #[schema(value_type = schema::Amount)]
    pub taken_back: Amount,
    /// If it took any, the officers who approved that. Rules before 6 did not keep them.
    #[serde(default)]
    #[schema(value_type = Vec<schema::Address>)]
    pub taken_back_by: Vec<Address>,
}

/// A page of a guardian's batches of invitations, in the order of their keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Invitations {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The batches.
    pub batches: Vec<InvitationBatch>,
    /// The `from` of the next page, if there is one.
    #[schema(value_type = Option<schema::Address>)]
    pub next: Option<Address>,
}

/// The invitations that one key has signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InvitationBatch {
    /// That key.
    #[schema(value_type = schema::Address)]
    pub inviter: Address,
    /// The first and the last number of each range of accounts that they may claim.
    pub members: Vec<(u32, u32)>,
    /// When they stop working.
    #[schema(value_type = schema::Number)]
    pub expires: Timestamp,
    /// Whether the board has voided them.
    pub is_void: bool,
}

impl InvitationBatch {
    /// Whether its invitations may claim the account with this number.
    pub fn covers(&self, number: u32) -> bool {
        self.members.iter().any(|&(first, last)| (first..=last).contains(&number))
    }
}

/// A page of a guardian's accounts that have a key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Claimed {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Their numbers, in order.
    pub numbers: Vec<u32>,
    /// The other accounts whose invitations have been voided by number, each with the last block in
    /// which that was done. A node of 0.4.0 leaves this out.
    #[schema(value_type = Option<Vec<(u32, u64)>>)]
    pub voided: Option<Vec<(u32, Height)>>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u32>,
}

//! How the OpenAPI document describes the chain's own types, which know nothing of HTTP.

use utoipa::ToSchema;

/// An account or a contract: 32 bytes in bech32m, with the prefix `mg`.
#[derive(ToSchema, serde::Serialize)]
#[schema(pattern = "^mg1[02-9ac-hj-np-z]{58}$")]
pub struct Address(pub String);

/// Money in base units, as decimal digits.
#[derive(ToSchema, serde::Serialize)]
#[schema(pattern = "^[0-9]+$")]
pub struct Amount(pub String);

/// A whole number. It is a string of digits from 2^53 up, and may always be given as one.
#[derive(ToSchema, serde::Serialize)]
#[serde(untagged)]
pub enum Number {
    /// Below 2^53.
    Small(u64),
    /// Any.
    Digits(String),
}

/// A hash, id, signature or other bytes, in lower-case hexadecimal.
#[derive(ToSchema, serde::Serialize)]
#[schema(pattern = "^([0-9a-f]{2})*$")]
pub struct Hex(pub String);

/// What the signer of an order had seen. It counts only while all three still hold.
#[derive(ToSchema)]
pub struct Basis {
    /// Rises with each of the signer's orders, withdrawals and cancels that bear on this one.
    pub turn: u32,
    /// Stands for the contract's authority, and changes whenever that does.
    pub term: Number,
    /// How often the order's subject has been changed.
    pub version: u32,
}

/// One step of a computation.
#[derive(ToSchema)]
pub struct Continuation {
    /// The id of the call that started the computation.
    pub computation: Hex,
    /// Counts from 1.
    pub step: u64,
    /// The units offered.
    pub units: u64,
    /// The hash of the frozen state that the step resumes.
    pub before: Hex,
    /// The hash of the frozen state that it leaves, or null if the computation ends.
    pub after: Option<Hex>,
}

/// A block with the state that it leads to: the subject of a vote.
#[derive(ToSchema)]
pub struct BlockRef {
    /// The block's round.
    pub round: u64,
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: Hex,
    /// The root of the state after the block.
    pub state_root: Hex,
}

/// What a passkey's signature covers. The last two fields hold at most 512 bytes together.
#[derive(ToSchema)]
pub struct Assertion {
    /// Its compressed point on P-256, and then a byte of salt.
    pub passkey: Hex,
    /// WebAuthn's `authenticatorData`.
    pub authenticator_data: Hex,
    /// WebAuthn's `clientDataJSON`.
    pub client_data: Hex,
}

/// One producer's signed vote.
#[derive(ToSchema)]
pub struct Vote {
    /// `prepare`, `confirm` or `finalize`.
    pub phase: String,
    /// What it is for.
    pub block: BlockRef,
    /// The producer's id.
    pub voter: u16,
    /// The producer's signature.
    pub signature: Hex,
}

/// Votes of one phase on one block.
#[derive(ToSchema)]
pub struct Certificate {
    /// `prepare`, `confirm` or `finalize`.
    pub phase: String,
    /// What the votes are for.
    pub block: BlockRef,
    /// Pairs of a producer's id and its signature.
    pub signatures: Vec<(u16, String)>,
}

/// What a key does to the keys of the member's account for which it signs.
#[derive(ToSchema, serde::Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "`marrowgate_types::KeyChange` describes the fields")]
pub enum KeyChange {
    /// Gives the account its first key. The one-time key of an invitation signs the transaction.
    Claim { inviter: Address, invitation: Hex, key: Address },
    /// Adds a key at once.
    Add { key: Address },
    /// Drops a key: at once if it is the one that signs, and otherwise after the account's delay.
    Drop { key: Address },
    /// Ends every waiting change but the signer's own. If one was the board's, the board can begin no
    /// other. If one was another key's, the account is frozen until the keys agree or the board decides.
    Object,
    /// Lets the board replace the keys again.
    WithdrawObjection,
    /// Takes back the signer's request to drop a key. It needs rules 5.
    Keep { key: Address },
    /// Gives up the signer's side of the dispute that has frozen the account. It needs rules 5.
    EndDispute,
}

/// What a guardian's board decides about its members' accounts. Each is named by its number.
#[derive(ToSchema, serde::Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "`marrowgate_types::Order` describes the fields")]
pub enum Order {
    /// Approves the invitations that `inviter` has signed for these ranges of numbers.
    Invite { inviter: Address, members: Vec<(u32, u32)>, expires: Number, delay_ms: Number },
    /// Voids a batch of invitations.
    VoidBatch { inviter: Address },
    /// Voids every invitation that these accounts have had so far.
    VoidInvitations { members: Vec<u32> },
    /// Makes `key` an account's only key, unless one of its present keys objects in time.
    ReplaceKeys { member: u32, key: Address },
    /// Empties those of the accounts that were never claimed, once the batch of `inviter` has expired.
    /// Rules 6 need `most`, the most that it moves in all.
    TakeBack {
        inviter: Address,
        members: Vec<u32>,
        to: Address,
        #[serde(skip_serializing_if = "Option::is_none")]
        most: Option<Amount>,
    },
    /// Sets how much of each member's fees the sponsor pays.
    SetAllowance { amount: Amount, period_ms: Number },
    /// Takes the sponsor's money. Rules 6 need `most`, the most that it takes.
    EmptySponsor {
        to: Address,
        #[serde(skip_serializing_if = "Option::is_none")]
        most: Option<Amount>,
    },
}

/// An order as it is put to a board. It is carried out at most once.
#[derive(ToSchema)]
pub struct Motion {
    /// The contract whose members it concerns, and whose authority decides.
    pub guardian: Address,
    /// It lapses unless enough officers have approved it by then.
    pub until: Number,
    /// What is to be done.
    pub order: Order,
}

/// What the next epoch does differently.
#[derive(ToSchema, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`marrowgate_types::Change` describes the fields")]
pub enum ChainChange {
    /// Gives this producer a seat.
    AddProducer { name: String, key: Address },
    /// Takes its seat from the producer with this key.
    RemoveProducer(Address),
    /// Replaces all the parameters.
    #[schema(value_type = Object)]
    Params(()),
    /// Names the account that may make reservations.
    Steward(Address),
    /// Moves to a later version of the rules, which this release has.
    Rules { rules: u16, release: String },
    /// An emergency restart without the producers that have these ids. It cannot be proposed.
    Restart(Vec<u16>),
}

/// A step towards a change of the chain.
#[derive(ToSchema, serde::Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "`marrowgate_types::ChangeStep` describes the fields")]
pub enum ChangeStep {
    /// A producer proposes a change that is to end this epoch, and approves it.
    Propose { epoch: Number, change: ChainChange },
    /// A producer approves a proposal, in place of any that it approved before.
    Approve { proposal: Hex },
    /// A node says that it can carry the change out. Nodes send this by themselves.
    Ready { proposal: Hex, run: Hex },
}

//! Why a transaction failed. A failure is the same on every node.

mod stack;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Address, Amount, MAX_MEMORY_MIB, SponsorLimit, Timestamp, TxId, Units};
use marrowgate_vm::{StackFrame, Trap};

use self::stack::Stack;

/// A cause, and where in the contract it arose.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{cause}")]
pub struct Failure {
    /// What went wrong.
    pub cause: Cause,
    /// The innermost functions that were running, innermost first.
    pub stack: Stack,
}

/// How the names begin of the functions that only carry a panic or a `fail!` to the host.
const PANIC_MACHINERY: [&str; 7] = [
    "marrowgate_sdk::host::pure::fail",
    "marrowgate_sdk::call::fail",
    "marrowgate_sdk::runtime::",
    "std::panicking::",
    "std::sys::backtrace::",
    "__rustc::rust_begin_unwind",
    "core::panicking::",
];

impl Failure {
    /// The stack as an author is shown it, from the function that panicked or failed outwards.
    pub fn shown_stack(&self) -> impl Iterator<Item = &StackFrame> {
        self.stack.iter().skip_while(|frame| {
            let name = frame.name.as_deref().unwrap_or_default();
            PANIC_MACHINERY.iter().any(|start| name.starts_with(start))
        })
    }
}

impl From<Cause> for Failure {
    fn from(cause: Cause) -> Self {
        Self { cause, stack: Stack::default() }
    }
}

/// What went wrong. Amounts are in base units.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Cause {
    #[error("it expired at {at} ms, before a block held it: send it again with a new nonce")]
    Expired { at: Timestamp },
    #[error("it needs {needed} base units and the sender had {available}: add money, or send less")]
    CannotPay { needed: Amount, available: Amount },
    #[error("its amount and fee add up to more than 128 bits can hold: lower them")]
    AmountOverflow,
    #[error("the module is not a valid contract: a node that is sent it directly says why")]
    BadModule,
    #[error("there is no contract at {address}: check the address, or deploy it first")]
    NoSuchContract { address: Address },
    #[error("the contract has no method of that name")]
    NoSuchMethod,
    #[error("the transaction with that nonce had already ended, so there was nothing to cancel")]
    NothingToCancel,
    #[error("its sender cancelled it with transaction {by}")]
    Cancelled { by: TxId },
    #[error("it needs more than the {max_units} units that were prepaid: raise `max_units`")]
    OutOfUnits { max_units: Units },
    #[error("the contract trapped: {0}")]
    Trap(Trap),
    #[error("{0}")]
    Message(String),
    #[error("the contract tried to pay {amount} base units with {available} left: fund it first")]
    Overdraft { amount: Amount, available: Amount },
    #[error("the contract went past a limit: {0}")]
    Limit(Limit),
    #[error("the contract named a store or an iterator that is not open")]
    BadHandle,
    #[error("the contract gave an event a name that is not UTF-8")]
    NotUtf8,
    #[error("the contract's `mul_div` divided by zero, or its result does not fit 128 bits")]
    Arithmetic,
    #[error("its contract's authority stopped it with transaction {by}")]
    Stopped { by: TxId },
    #[error("the call that it names is not open: it has ended, or no block has held it yet")]
    NotOpen,
    #[error("only the contract's authority may do this, and the sender is not part of it")]
    NotAuthority,
    #[error("only the chain's steward, {steward}, may do this")]
    NotSteward { steward: Address },
    #[error("{0}")]
    CannotReserve(BadReservation),
    #[error(
        "the contract allows this method {cap} units, and the call needs more: send less at once. \
         Unless the contract is `callable`, its author can allow more with `long` or `max_units`"
    )]
    OverCap { cap: Units },
    #[error("another transaction used its nonce first, so it only paid for its room in the block")]
    NonceUsed,
    /// It used no nonce, and cost its sender nothing. The key's own account paid for its size.
    #[error("{why}")]
    Denied { key: Address, why: Denial },
    #[error("{0}")]
    Keys(BadKeyChange),
    #[error("it ran out of memory at its limit of {}: {}", size(*max_bytes), remedy(*max_bytes))]
    OutOfMemory { max_bytes: u64 },
    #[error("{0}")]
    CannotUpgrade(BadUpgrade),
    #[error("{0}")]
    CannotChange(Obstacle),
    #[error("{0}")]
    CannotCall(BadCall),
    #[error(
        "it ran out of stack at its module's limit of {}: keep large values in a `Vec` or a `Box`, and \
         recurse less deeply", size(*max_bytes)
    )]
    OutOfStack { max_bytes: u64 },
    #[error(
        "since it was signed, its sender has sent, withdrawn or cancelled another order, or its subject, \
         the board or the chain's rules have changed. Look at how things stand, and if you still want it, \
         run this release's command again"
    )]
    Overtaken,
    #[error(
        "under this chain's rules an upgrade, a stop, an approval or a change of keys must name its basis and expire \
         within an hour. Use the commands of this release, or sign the `basis` and `expires` that POST /v1/basis gives, \
         or for a change of keys the account's `turns` and `expires`"
    )]
    NoBasis,
    #[error(
        "a unit now costs {unit_price} base units, and it was signed for at most {max_price}: look at the \
         new fee, and send it again"
    )]
    OverMaxPrice { unit_price: Amount, max_price: Amount },
    #[error("it needs {needed} base units and the sender had {available}: add money, or send less{}", SponsorLimit::remark(Some(*.limit)))]
    Unsponsored { needed: Amount, available: Amount, limit: SponsorLimit },
    #[error(
        "it needs {needed} base units of the token {token}, and the sender had {available}: check the \
         token's address, or send less"
    )]
    LacksTokens { token: Address, needed: Amount, available: Amount },
    #[error(
        "the contract tried to pay or burn {amount} base units of the token {token} with {available} left. \
         It can spend only what it had when the transaction began, and what it has accepted"
    )]
    TokenOverdraft { token: Address, amount: Amount, available: Amount },
    #[error("the method does not accept tokens, so they were returned: send the call without them")]
    TokensRefused,
    #[error("the contract tried to mint more of its token than 128 bits can count")]
    SupplyOverflow,
    #[error(
        "a contract or a sponsor takes no transfer of tokens, since they could be stranded there. To pay a \
         contract, attach them to a call"
    )]
    StrandsTokens,
    #[error(
        "the chain lost blocks while it ran, and its contract then lets no call go on. Find out what those blocks \
         did before you send it again"
    )]
    LostBlocks,
}

/// Why one contract's call of another fails the whole transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadCall {
    #[error("{contract} has not declared that other contracts may call it, so it can only be read")]
    NotCallable { contract: Address },
    #[error("{contract} was called while it was waiting for a call of its own")]
    Reentry { contract: Address },
    #[error(
        "a call that calls other contracts must end within its first {first_run} units, theirs \
         included, and so must one that checks a secret vote, apart from the check: do less at once. From \
         rules 6 on, one that only views them may go on, if its views have all ended by then"
    )]
    TooLong { first_run: Units },
    #[error(
        "it found a contract that it needs in the middle of an upgrade or another long call {times} times: send it again"
    )]
    KeptWaiting { times: u8 },
    #[error(
        "the contracts that it calls have over {most_bytes} bytes of code between them, which this \
         chain's blocks are too short to load: call fewer at once"
    )]
    TooMuchCode { most_bytes: u64 },
}

/// Why a contract's code cannot be replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadUpgrade {
    #[error("the contract was not deployed as upgradable, so its code can never change")]
    Immutable,
    #[error(
        "the contract no longer has the code that this was to replace: another upgrade came first"
    )]
    Superseded,
    #[error("{approvals} of the board approve this very upgrade, and it takes {threshold}")]
    NotApproved { approvals: u8, threshold: u8 },
    #[error("the new module declares no board, so the present one would lose its authority")]
    DropsBoard,
    #[error("an upgrade may not change whether other contracts can call this one")]
    ChangesCallable,
    #[error(
        "the contract's authority or its board changed while the upgrade ran, so it was undone"
    )]
    AuthorityChanged,
    #[error(
        "a callable contract never locks, so its migration must end within {first_run} units: \
         convert each row when it is next used, or in later calls"
    )]
    TooLong { first_run: Units },
}

fn size(bytes: u64) -> String {
    match bytes.is_multiple_of(1 << 20) {
        true => format!("{} MiB", bytes >> 20),
        false => format!("{} KiB", bytes >> 10),
    }
}

fn remedy(max_bytes: u64) -> String {
    match max_bytes >> 20 < MAX_MEMORY_MIB.into() {
        true => format!("send it with a higher `max_memory_mib`, of up to {MAX_MEMORY_MIB}"),
        false => "no call can have more, so hold less at once".to_owned(),
    }
}

/// Why a key may not act for an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Denial {
    #[error("the key that signed is not one of the account's keys")]
    NotAKey,
    #[error("the board has not approved this invitation: ask the cooperative about it")]
    NotInvited,
    #[error("the account has been claimed already: if that was not you, tell the cooperative now")]
    Claimed,
    #[error("the invitation has expired: ask the cooperative for a new one")]
    Expired,
    #[error("the cooperative has voided the invitation: ask it for a new one")]
    Void,
    #[error(
        "the cooperative has made a later invitation: use its link, or ask the cooperative for it"
    )]
    Superseded,
    #[error(
        "the account is frozen, because one of its keys objected to what another asked for. Ask the \
         cooperative to replace the keys, or end the dispute with each of those keys"
    )]
    Frozen,
    #[error("the account is frozen, and another transaction has used this nonce")]
    FrozenLoser,
}

impl Denial {
    /// A name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::NotAKey | Self::Frozen | Self::FrozenLoser => "not_a_key",
            Self::NotInvited => "not_invited",
            Self::Claimed => "invitation_used",
            Self::Expired => "invitation_expired",
            Self::Void | Self::Superseded => "invitation_void",
        }
    }
}

/// Why a change of an account's keys, or a board's order, cannot be made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadKeyChange {
    #[error("only a member's account has keys that can change")]
    NotAMember,
    #[error("that address is not a key that can sign")]
    CannotSign,
    #[error("that key was taken from the account, and can never return: make a new one")]
    Former,
    #[error("an account has at most {most} keys: drop one first")]
    TooMany { most: u8 },
    #[error("that key is not one of the account's")]
    Unknown,
    #[error("that is the account's only key: add another first")]
    Last,
    #[error("the member has objected, so the board cannot replace their keys")]
    Objected,
    #[error("the time for approving this order has passed: propose it again")]
    Lapsed,
    #[error("the board has approved no batch of invitations with that key")]
    NoBatch,
    #[error("the invitations would already have expired")]
    PastExpiry,
    #[error("money can be taken back only from accounts whose invitation has expired unused")]
    TooEarly,
    #[error(
        "since the officer signed this approval, they have revoked its order or it has been \
         carried out. A new approval by the commands of 0.4.0 cannot be told from such a one, so use \
         those of this release"
    )]
    Revoked,
    #[error(
        "this has lapsed, because the officers or the chain's rules have changed: propose it again"
    )]
    OtherTerm,
    #[error(
        "the board's decisions under earlier rules are still being read, a part with each approval, so approve again"
    )]
    CatchingUp,
    #[error(
        "the key that signed is being removed, so it can add or drop no other. If you did not ask for \
         that removal, object to it now"
    )]
    Leaving,
    #[error("{most} keys have dropped themselves within one delay: have another key drop this one")]
    TooOften { most: u8 },
    #[error("an order that moves money must say the most that it moves: propose it again")]
    NoAmount,
}

/// Why a step towards a change of the chain cannot be taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Obstacle {
    #[error("the sender has no seat: sign with a producer's key")]
    NoSeat,
    #[error("a change has been decided and is being carried out: wait until it has taken effect")]
    UnderWay,
    #[error(
        "no such proposal is open. One lapses after a week, and when any change is decided: propose \
         it again"
    )]
    NotOpen,
    #[error("the change would break a promise or stop the chain: a node that is sent it says why")]
    Unsound,
    #[error(
        "the computations and reservations that there are now would not fit these parameters: wait \
         until some have ended"
    )]
    NoRoom,
    #[error(
        "the newcomer's node has not said that it is ready: start it with a producer among its \
         `peers.seeds` and with `peers.advertise` set, and wait until it has caught up"
    )]
    NewcomerNotReady,
}

/// Why a reservation cannot be made or ended.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadReservation {
    #[error("a reservation needs at least one contract")]
    Empty,
    #[error("{contract} is in another reservation: end that one first")]
    Taken { contract: Address },
    #[error("this chain has room for {most} reservations, and all are made: end one first")]
    NoRoom { most: u64 },
    #[error("{contract} is in no reservation")]
    Absent { contract: Address },
}

impl Cause {
    /// A name for programs, which stays the same when the message changes.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NonceUsed => "nonce_used",
            Self::Denied { why, .. } => why.code(),
            Self::Keys(_) => "bad_key_change",
            Self::Expired { .. } => "expired",
            Self::CannotPay { .. } | Self::Unsponsored { .. } | Self::LacksTokens { .. } => {
                "cannot_pay"
            }
            Self::TokensRefused | Self::StrandsTokens => "tokens_refused",
            Self::SupplyOverflow => "supply_overflow",
            Self::AmountOverflow => "amount_overflow",
            Self::BadModule => "bad_module",
            Self::NoSuchContract { .. } => "no_such_contract",
            Self::NoSuchMethod => "no_such_method",
            Self::NothingToCancel => "nothing_to_cancel",
            Self::Cancelled { .. } => "cancelled",
            Self::OutOfUnits { .. } => "out_of_units",
            Self::Trap(_) => "trap",
            Self::Message(_) => "message",
            Self::Overdraft { .. } | Self::TokenOverdraft { .. } => "overdraft",
            Self::Limit(_) => "limit",
            Self::BadHandle => "bad_handle",
            Self::NotUtf8 => "not_utf8",
            Self::Arithmetic => "arithmetic",
            Self::Stopped { .. } | Self::LostBlocks => "stopped",
            Self::NotOpen => "not_open",
            Self::NotAuthority => "not_authority",
            Self::NotSteward { .. } => "not_steward",
            Self::CannotReserve(_) => "cannot_reserve",
            Self::OverCap { .. } => "over_cap",
            Self::OutOfMemory { .. } => "out_of_memory",
            Self::CannotUpgrade(_) => "cannot_upgrade",
            Self::CannotChange(_) => "cannot_change",
            Self::CannotCall(_) => "cannot_call",
            Self::Overtaken => "overtaken",
            Self::NoBasis => "no_basis",
            Self::OverMaxPrice { .. } => "over_max_price",
            Self::OutOfStack { .. } => "out_of_stack",
        }
    }

    /// Whether another transaction or a restart ended the call, and not the call's own course.
    pub fn is_interruption(&self) -> bool {
        matches!(self, Self::Cancelled { .. } | Self::Stopped { .. } | Self::LostBlocks)
    }
}

/// A bound of the host interface.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Limit {
    KeyBytes,
    ValueBytes,
    OutputBytes,
    ViewOutputBytes,
    EventNameBytes,
    EventBytes,
    AllEventBytes,
    HashBytes,
    Iterators,
    Snapshots,
    CallInputBytes,
    CallDepth,
    SumFuel,
    Purses,
}

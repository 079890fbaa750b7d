//! Transactions: what a sender signs.
//!
//! A transaction has three parties, which differ only for a [member's account](Address::of_member).
//! Ask for the one that you mean:
//!
//! | Party | Role |
//! | --- | --- |
//! | [`Body::sender`] | the account that acts: its nonce is used, its money moves, and a contract sees it as the caller |
//! | [`Body::signer`] | the key that signs |
//! | the *payer*, which only the receipt names | the account that pays the fees, and gets the unused ones back |
//!
//! A [`Transaction`] that exists is within the size limits, whether it was signed here or decoded.
//! Its signature and chain id are checked separately, by whoever receives it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::action_tag::Tag;
use crate::hash::digest;
use crate::{
    APPROVAL_MS, Address, Amount, Assertion, ChainId, ChangeStep, Claim, Conditions, Hash,
    KeyChange, MAX_NAME_BYTES, MAX_ORDER_MEMBERS, Motion, Nonce, ORDER_LIFE_MS, Params, SecretKey,
    Signature, SoftPasskey, Statement, Timestamp, TxId, Units, Witness, encode, hash_each,
    invitation,
};

/// The largest module that can be deployed.
pub const MAX_CODE_BYTES: usize = 256 * 1024;
/// The largest input of a call.
pub const MAX_INPUT_BYTES: usize = 64 * 1024;
/// The longest method name.
pub const MAX_METHOD_BYTES: usize = 64;
/// The longest reference of a payment.
pub const MAX_MEMO_BYTES: usize = 32;
/// The most contracts that a deployment may name for reading.
pub const MAX_READS: usize = 8;
/// The most contracts that one reservation holds.
pub const MAX_RESERVED_CONTRACTS: usize = 8;
/// The most memory that a call can ask for, in MiB.
pub const MAX_MEMORY_MIB: u16 = 128;
/// No encoded transaction is larger.
pub const MAX_TRANSACTION_BYTES: usize = MAX_CODE_BYTES + 1024;
/// An upgrade's module and input together, so that it fits that.
const MAX_UPGRADE_BYTES: usize = MAX_CODE_BYTES + 512;
/// A transaction's size counts one unit for this many bytes, in its fee and at least that in its weight.
pub const BYTES_PER_UNIT: usize = 4;

/// What a passkey adds to the size of any transaction: 138 units for the longest assertion, and the rest for
/// a check of 85 µs that no batch speeds up. No id covers the assertion, so its real length must not count.
pub const PASSKEY_UNITS: Units = Units(320);

/// Parking a call, or starting it, takes as long as this many units of transfers.
const CALL_UNITS: Units = Units(64);
/// The same for finding a call in the middle of its line, or for rewriting a few rows.
const CANCEL_UNITS: Units = Units(200);
/// The same for rewriting a waiting call that has the largest input.
const TOP_UP_UNITS: Units = Units(2_000);
/// The same for reading and writing a member's keys.
const KEYS_UNITS: Units = Units(20);
/// The same for checking a new key, and for the rows of an account that is claimed.
const KEY_CHANGE_UNITS: Units = Units(100);
/// The same for writing two balances of a token that nothing else in the block uses.
const TOKEN_UNITS: Units = Units(120);
/// The same for each account that a board's order lists.
const LISTED_UNITS: u64 = 200;
/// Validating the most awkward module takes this many times as long as transfers of its size.
const CODE_FACTOR: u64 = 4;

const ID_PREFIX: &[u8; 4] = b"txid";
/// An id is worked out with no allocation if what it hashes is no longer than this.
const SHORT_BYTES: usize = 256;

/// A call of a contract's method.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The contract.
    pub contract: Address,
    /// The exported function to run.
    pub method: String,
    /// The bytes that the method reads as its input.
    pub input: Vec<u8>,
    /// Money for the contract, returned if the call fails.
    pub value: Amount,
    /// The units to prepay. What the call does not use is refunded.
    pub max_units: Units,
    /// An addition to the price of each unit, which moves a computation up the queue.
    pub tip: Amount,
}

/// An amount of one token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tokens {
    /// The contract that issues it.
    pub token: Address,
    /// How many base units.
    pub amount: Amount,
}

/// What a transaction does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Action {
    /// Moves money.
    Transfer {
        /// The recipient, which may be a contract.
        to: Address,
        /// How much.
        amount: Amount,
    } = Tag::Transfer as u8,
    /// Creates a contract at [`Address::of_contract`]. No code runs.
    Deploy {
        /// The WebAssembly module.
        code: Vec<u8>,
        /// The contracts whose storage it may read.
        reads: Vec<Address>,
    } = Tag::Deploy as u8,
    /// Runs a contract's method.
    Call(Call) = Tag::Call as u8,
    /// Ends the sender's computation or waiting call with this nonce, or uses the nonce up.
    Cancel {
        /// The nonce of the transaction to cancel.
        nonce: Nonce,
    } = Tag::Cancel as u8,
    /// Raises what the sender's waiting or running call has prepaid. It lowers nothing.
    TopUp {
        /// The call's nonce.
        nonce: Nonce,
        /// The units that it is to have in all.
        max_units: Units,
        /// The tip that it is to pay for each of its units, those already used included.
        tip: Amount,
    } = Tag::TopUp as u8,
    /// Ends a computation by its contract's authority. A board's members each send one.
    Stop {
        /// The contract that it locks.
        contract: Address,
        /// The id of its call.
        computation: TxId,
    } = Tag::Stop as u8,
    /// Keeps a place, and a share of each block, for a group of contracts. Only the steward may.
    Reserve {
        /// The contracts.
        contracts: Vec<Address>,
    } = Tag::Reserve as u8,
    /// Ends a reservation. Only the steward may.
    Unreserve {
        /// Any of its contracts.
        contract: Address,
    } = Tag::Unreserve as u8,
    /// Hands on a contract's authority. Only an account that holds it may.
    SetAuthority {
        /// The contract.
        contract: Address,
        /// An account, a contract whose board then decides, or nobody.
        authority: Option<Address>,
    } = Tag::SetAuthority as u8,
    /// Moves money, and tells the recipient what it is for.
    TransferWithMemo {
        /// The recipient, which may be a contract.
        to: Address,
        /// How much.
        amount: Amount,
        /// The reference, which anyone can read.
        memo: String,
    } = Tag::TransferWithMemo as u8,
    /// Changes the keys of a member's account.
    Keys(KeyChange) = Tag::Keys as u8,
    /// An officer's word on an order about members' accounts. The last approval carries it out.
    Guard {
        /// The order.
        motion: Motion,
        /// `None` is a revocation. Only rules 4 and 5 read an approval's number, in place of a
        /// [basis](crate::Basis).
        approval: Option<u32>,
    } = Tag::Guard as u8,
    /// Creates a contract whose authority may later replace its code.
    DeployUpgradable {
        /// The WebAssembly module.
        code: Vec<u8>,
        /// The contracts whose storage it may read.
        reads: Vec<Address>,
    } = Tag::DeployUpgradable as u8,
    /// Replaces a contract's code, by its authority. The new code and the writes of its migration
    /// land together, or not at all.
    Upgrade {
        /// The migration, which is a method of the new code. An empty name stands for none.
        call: Call,
        /// The hash of the code that it replaces. If the contract has other code by then it fails, so
        /// no migration runs twice.
        replaces: Hash,
        /// The new module.
        code: Vec<u8>,
        /// The most memory that the migration may have, if that is more than every call has.
        max_memory_mib: Option<u16>,
    } = Tag::Upgrade as u8,
    /// A board member's word on the upgrade that another member will send.
    ApproveUpgrade {
        /// The contract.
        contract: Address,
        /// The upgrade's [digest](Call::upgrade_digest), or none to take an approval back.
        digest: Option<Hash>,
    } = Tag::ApproveUpgrade as u8,
    /// A call that may use more memory than the genesis allows every call.
    CallWithMemory {
        /// The call.
        call: Call,
        /// The most memory that it may have. It waits until the chain has that much to spare.
        max_memory_mib: u16,
    } = Tag::CallWithMemory as u8,
    /// A step towards a change of the producers, the parameters, the steward or the rules.
    Change(ChangeStep) = Tag::Change as u8,
    /// Moves tokens. No code runs, so no lock holds it up.
    TransferToken {
        /// The recipient, which may be a contract.
        to: Address,
        /// Which, and how many.
        tokens: Tokens,
        /// The reference, which anyone can read.
        memo: Option<String>,
    } = Tag::TransferToken as u8,
    /// A call that brings tokens for its contract.
    CallWithTokens {
        /// The call.
        call: Call,
        /// They are returned if the call fails, which it does unless its method accepts them.
        tokens: Tokens,
        /// The most memory that it may have, if that is more than every call has.
        max_memory_mib: Option<u16>,
    } = Tag::CallWithTokens as u8,
}

/// A transaction without its signature.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Body {
    /// The chain that it is meant for.
    pub chain: ChainId,
    /// The account that acts.
    pub sender: Address,
    /// Of all the sender's transactions with this nonce, only the first in a block counts.
    pub nonce: Nonce,
    /// If set, it fails when the first block to hold it is later than this.
    pub expires: Option<Timestamp>,
    /// The key that signs, if the sender is a member's account.
    pub key: Option<Address>,
    /// What must hold when a block first holds it.
    pub conditions: Conditions,
    /// What it does.
    pub action: Action,
}

/// The bits of the byte that says which of a body's optional fields follow.
const HAS_EXPIRY: u8 = 1;
const HAS_KEY: u8 = 2;
const HAS_BASIS: u8 = 4;
const HAS_MAX_PRICE: u8 = 8;
const BY_PASSKEY: u8 = 16;

impl BorshSerialize for Body {
    fn serialize<W: Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { chain, sender, nonce, expires, key, conditions, action } = self;
        let Conditions { basis, max_price, by_passkey } = conditions;
        let form = expires.map_or(0, |_| HAS_EXPIRY)
            | key.map_or(0, |_| HAS_KEY)
            | basis.map_or(0, |_| HAS_BASIS)
            | max_price.map_or(0, |_| HAS_MAX_PRICE)
            | if *by_passkey { BY_PASSKEY } else { 0 };
        (chain, sender, nonce, form).serialize(out)?;
        expires.iter().try_for_each(|time| time.serialize(out))?;
        key.iter().try_for_each(|key| key.serialize(out))?;
        basis.iter().try_for_each(|basis| basis.serialize(out))?;
        max_price.iter().try_for_each(|price| price.serialize(out))?;
        action.serialize(out)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let (chain, sender, nonce, form): (_, _, _, u8) = <_>::deserialize_reader(input)?;
        if form & !(HAS_EXPIRY | HAS_KEY | HAS_BASIS | HAS_MAX_PRICE | BY_PASSKEY) != 0 {
            let why = format!("the byte after the nonce is {form}, and must be at most 31");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(Self {
            chain,
            sender,
            nonce,
            expires: read_if(form & HAS_EXPIRY != 0, input)?,
            key: read_if(form & HAS_KEY != 0, input)?,
            conditions: Conditions {
                basis: read_if(form & HAS_BASIS != 0, input)?,
                max_price: read_if(form & HAS_MAX_PRICE != 0, input)?,
                by_passkey: form & BY_PASSKEY != 0,
            },
            action: <_>::deserialize_reader(input)?,
        })
    }
}

fn read_if<T: BorshDeserialize>(is_there: bool, input: &mut impl Read) -> io::Result<Option<T>> {
    is_there.then(|| T::deserialize_reader(input)).transpose()
}

/// A part of a transaction is past its limit.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the {part} has {size} {measure}, and the limit is {limit}")]
pub struct Oversized {
    part: &'static str,
    measure: &'static str,
    size: usize,
    limit: usize,
}

impl From<Call> for Action {
    fn from(call: Call) -> Self {
        Self::Call(call)
    }
}

impl Call {
    /// What a board approves, if this is the migration from one module to another.
    pub fn upgrade_digest(&self, from: Hash, to: Hash) -> Hash {
        Hash(digest(b"upgr", &(self.contract, from, to, &self.method, &self.input)))
    }

    /// The action that runs it with `tokens` attached.
    pub fn with_tokens(self, tokens: Tokens) -> Action {
        Action::Call(self).with_tokens(Some(tokens))
    }

    /// The action that runs it with this much memory, or else with an ordinary call's.
    pub fn with_memory(self, max_memory_mib: Option<u16>) -> Action {
        match max_memory_mib {
            Some(max_memory_mib) => Action::CallWithMemory { call: self, max_memory_mib },
            None => Action::Call(self),
        }
    }
}

impl Action {
    /// A transfer, with a reference if there is one.
    pub fn transfer(to: Address, amount: Amount, memo: Option<String>) -> Self {
        match memo {
            Some(memo) => Self::TransferWithMemo { to, amount, memo },
            None => Self::Transfer { to, amount },
        }
    }

    /// The recipient and the amount, if it is a transfer of coins.
    pub fn payment(&self) -> Option<(Address, Amount)> {
        match *self {
            Self::Transfer { to, amount } | Self::TransferWithMemo { to, amount, .. } => {
                Some((to, amount))
            }
            _ => None,
        }
    }

    /// The recipient, if it is a transfer of coins or of tokens.
    pub fn recipient(&self) -> Option<Address> {
        if let Self::TransferToken { to, .. } = *self { Some(to) } else { Some(self.payment()?.0) }
    }

    /// The sender's tokens that it moves: those of a transfer, or those attached to a call.
    pub fn tokens(&self) -> Option<Tokens> {
        match *self {
            Self::TransferToken { tokens, .. } | Self::CallWithTokens { tokens, .. } => {
                Some(tokens)
            }
            _ => None,
        }
    }

    /// The same action with `tokens` attached, if it is a call and there are any.
    pub fn with_tokens(self, tokens: Option<Tokens>) -> Self {
        let max_memory_mib = self.max_memory_mib();
        match (self, tokens) {
            (Self::Call(call) | Self::CallWithMemory { call, .. }, Some(tokens)) => {
                Self::CallWithTokens { call, tokens, max_memory_mib }
            }
            (other, _) => other,
        }
    }

    /// The call that it makes, if it runs a contract's code.
    pub fn call(&self) -> Option<&Call> {
        match self {
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => Some(call),
            _ => None,
        }
    }

    /// Whether it is an *order*: an upgrade, a stop, or an approval of an upgrade or a motion. From rules 6
    /// on, an order names its [basis](crate::Basis).
    pub fn is_order(&self) -> bool {
        matches!(
            self,
            Action::Upgrade { .. }
                | Action::Stop { .. }
                | Action::ApproveUpgrade { digest: Some(_), .. }
                | Action::Guard { approval: Some(_), .. }
        )
    }

    /// Whether it is a change of keys that names its key's [turn](crate::Basis::of_key) from rules 7 on.
    pub fn names_key_turn(&self) -> bool {
        use KeyChange::{Add, EndDispute, Keep, WithdrawObjection};
        matches!(self, Action::Keys(Add { .. } | Keep { .. } | WithdrawObjection | EndDispute))
    }

    /// The contract whose authority decides, if it is an order or the withdrawal of one.
    pub fn authority(&self) -> Option<Address> {
        match self {
            Action::Upgrade { call, .. } => Some(call.contract),
            Action::Stop { contract, .. } | Action::ApproveUpgrade { contract, .. } => {
                Some(*contract)
            }
            Action::Guard { motion, .. } => Some(motion.guardian),
            _ => None,
        }
    }

    /// The digest of the upgrade that it makes or approves.
    pub fn upgrade_digest(&self) -> Option<Hash> {
        match self {
            Action::Upgrade { call, replaces, code, .. } => {
                Some(call.upgrade_digest(*replaces, Hash::of(code)))
            }
            Action::ApproveUpgrade { digest, .. } => *digest,
            _ => None,
        }
    }

    /// The expiry of an order that is signed when the chain's time is `now`. Without a basis, that is how rules 5
    /// date an order, unless its motion does.
    pub fn order_expiry(&self, now: Timestamp, has_basis: bool) -> Option<Timestamp> {
        let is_dated = self.is_order() && !matches!(self, Action::Guard { .. });
        let life_ms = if has_basis { Some(ORDER_LIFE_MS) } else { is_dated.then_some(APPROVAL_MS) };
        life_ms.map(|ms| now.after_ms(ms))
    }

    /// A transfer's reference.
    pub fn memo(&self) -> Option<&str> {
        match self {
            Self::TransferWithMemo { memo, .. } => Some(memo),
            Self::TransferToken { memo, .. } => memo.as_deref(),
            _ => None,
        }
    }

    /// The same, to change it.
    pub fn call_mut(&mut self) -> Option<&mut Call> {
        match self {
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => Some(call),
            _ => None,
        }
    }

    /// The memory that its call asks for, if that is not an ordinary call's.
    pub fn max_memory_mib(&self) -> Option<u16> {
        match *self {
            Action::CallWithMemory { max_memory_mib, .. } => Some(max_memory_mib),
            Action::Upgrade { max_memory_mib, .. }
            | Action::CallWithTokens { max_memory_mib, .. } => max_memory_mib,
            _ => None,
        }
    }

    /// The same action, whose call asks for this memory.
    pub fn with_memory(self, max_memory_mib: Option<u16>) -> Self {
        match self {
            Action::Call(call) | Action::CallWithMemory { call, .. } => {
                call.with_memory(max_memory_mib)
            }
            Action::CallWithTokens { call, tokens, .. } => {
                Action::CallWithTokens { call, tokens, max_memory_mib }
            }
            Action::Upgrade { call, replaces, code, .. } => {
                Action::Upgrade { call, replaces, code, max_memory_mib }
            }
            other => other,
        }
    }

    /// The same action, except that a contract which it deploys is upgradable.
    pub fn upgradable(self) -> Self {
        match self {
            Action::Deploy { code, reads } => Action::DeployUpgradable { code, reads },
            other => other,
        }
    }

    /// The module that it deploys, or upgrades a contract to.
    pub fn code(&self) -> Option<&[u8]> {
        match self {
            Action::Deploy { code, .. }
            | Action::DeployUpgradable { code, .. }
            | Action::Upgrade { code, .. } => Some(code),
            _ => None,
        }
    }

    /// The sender's coins that it moves: a transfer's amount, or what is attached to a call.
    pub fn value(&self) -> Amount {
        match self {
            Action::Transfer { amount, .. } | Action::TransferWithMemo { amount, .. } => *amount,
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => call.value,
            Action::Deploy { .. }
            | Action::DeployUpgradable { .. }
            | Action::ApproveUpgrade { .. }
            | Action::Cancel { .. }
            | Action::TopUp { .. }
            | Action::Stop { .. }
            | Action::Reserve { .. }
            | Action::Unreserve { .. }
            | Action::Keys(_)
            | Action::Guard { .. }
            | Action::Change(_)
            | Action::TransferToken { .. }
            | Action::SetAuthority { .. } => Amount::ZERO,
        }
    }

    fn check_size(&self) -> Result<(), Oversized> {
        let within = |part, measure, size, limit| {
            if size <= limit { Ok(()) } else { Err(Oversized { part, measure, size, limit }) }
        };
        match self {
            Action::Transfer { .. }
            | Action::Cancel { .. }
            | Action::TopUp { .. }
            | Action::Stop { .. }
            | Action::Unreserve { .. }
            | Action::Keys(_)
            | Action::ApproveUpgrade { .. }
            | Action::SetAuthority { .. } => Ok(()),
            Action::TransferWithMemo { .. } | Action::TransferToken { .. } => {
                within("memo", "bytes", self.memo().map_or(0, str::len), MAX_MEMO_BYTES)
            }
            Action::Guard { motion, .. } => {
                within("order", "entries", motion.order.length(), MAX_ORDER_MEMBERS)
            }
            Action::Change(step) => within("name", "bytes", step.name_bytes(), MAX_NAME_BYTES),
            Action::Reserve { contracts } => {
                within("reservation", "contracts", contracts.len(), MAX_RESERVED_CONTRACTS)
            }
            Action::Deploy { code, reads } | Action::DeployUpgradable { code, reads } => {
                within("module", "bytes", code.len(), MAX_CODE_BYTES)?;
                within("list of contracts to read", "entries", reads.len(), MAX_READS)
            }
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => {
                let code = self.code().map_or(0, <[u8]>::len);
                within("module", "bytes", code, MAX_CODE_BYTES)?;
                within(
                    "module with its input",
                    "bytes",
                    code + call.input.len(),
                    MAX_UPGRADE_BYTES,
                )?;
                let memory = self.max_memory_mib().unwrap_or(0);
                within("call's memory", "MiB", memory.into(), MAX_MEMORY_MIB.into())?;
                within("method name", "bytes", call.method.len(), MAX_METHOD_BYTES)?;
                within("input", "bytes", call.input.len(), MAX_INPUT_BYTES)
            }
        }
    }
}

impl Body {
    /// The public key that must sign it. Finding that needs no state.
    pub fn signer(&self) -> Address {
        self.key.unwrap_or(self.sender)
    }

    /// What it pays for a unit when the chain's price is `unit_price`. If that is less, it fails.
    pub fn price_paid(&self, unit_price: Amount) -> Amount {
        self.conditions.max_price.map_or(unit_price, |most| unit_price.min(Amount(most.into())))
    }

    /// Signs the body. `key` must be the [signer](Self::signer)'s, or no node accepts the result.
    pub fn sign(self, key: &SecretKey) -> Result<Transaction, Oversized> {
        let mut transaction = Transaction::new(self, Signature::ZERO)?;
        transaction.witness.signature = key.sign(&transaction.statement());
        Ok(transaction)
    }

    /// The same with a passkey.
    pub fn sign_by_passkey(mut self, key: &SoftPasskey) -> Result<Transaction, Oversized> {
        self.conditions.by_passkey = true;
        let unsigned = Transaction::new(self, Signature::ZERO)?;
        let witness = key.sign(&unsigned.statement());
        Transaction::new(unsigned.body, witness)
    }

    /// Reads what follows it in a transaction.
    pub fn read_witness(&self, input: &mut impl Read) -> io::Result<Witness> {
        let signature = <_>::deserialize_reader(input)?;
        Ok(Witness { signature, assertion: read_if(self.conditions.by_passkey, input)? })
    }
}

/// A signed transaction. It is encoded as its body followed by its signature and any assertion.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transaction {
    body: Body,
    witness: Witness,
    id: TxId,
    plain_bytes: usize,
}

impl Transaction {
    /// Joins a body to a signature, without checking the signature.
    pub fn new(body: Body, witness: impl Into<Witness>) -> Result<Self, Oversized> {
        body.action.check_size()?;
        let (mut short, named) = ([0; SHORT_BYTES], (ID_PREFIX, &body));
        let mut rest = &mut short[..];
        let bytes = match named.serialize(&mut rest).map(|()| SHORT_BYTES - rest.len()) {
            Ok(length) => &short[..length],
            Err(_) => &encode(&named)[..],
        };
        let (id, body_bytes) = (TxId(Hash::of(bytes).0), bytes.len() - ID_PREFIX.len());
        Ok(Self::join(body, witness.into(), id, body_bytes))
    }

    /// The body decides whether there is an assertion. A witness of the other kind fails its check.
    fn join(body: Body, mut witness: Witness, id: TxId, body_bytes: usize) -> Self {
        witness.assertion = (body.conditions.by_passkey)
            .then(|| witness.assertion.unwrap_or_else(|| Assertion::EMPTY.into()));
        Self { body, witness, id, plain_bytes: body_bytes + size_of::<Signature>() }
    }

    /// The hash of the body.
    pub fn id(&self) -> TxId {
        self.id
    }

    /// What was signed.
    pub fn body(&self) -> &Body {
        &self.body
    }

    /// What shows that it was signed.
    pub fn witness(&self) -> &Witness {
        &self.witness
    }

    /// The length of the encoding.
    pub fn size_bytes(&self) -> usize {
        self.plain_bytes + self.witness.assertion.as_ref().map_or(0, |it| it.size_bytes())
    }

    /// The same without any assertion, and so alike for all copies with one id. Results depend on this.
    pub fn plain_bytes(&self) -> usize {
        self.plain_bytes
    }

    /// The units that the size costs. They are never refunded.
    pub fn size_units(&self) -> Units {
        let for_passkey = if self.body.conditions.by_passkey { PASSKEY_UNITS } else { Units::ZERO };
        Units(self.plain_bytes.div_ceil(BYTES_PER_UNIT) as u64) + for_passkey
    }

    /// The work that it gives a block even if no contract runs, in units of a transfer's size.
    pub fn handling(&self) -> Units {
        let for_keys = self.body.key.map_or(Units::ZERO, |_| KEYS_UNITS);
        for_keys
            + match &self.body.action {
                Action::Transfer { .. } | Action::TransferWithMemo { .. } => self.size_units(),
                Action::Keys(_) => self.size_units() + KEY_CHANGE_UNITS,
                Action::Guard { motion, .. } => {
                    self.size_units()
                        + TOP_UP_UNITS
                        + Units(LISTED_UNITS * motion.order.length() as u64)
                }
                Action::Call(_) | Action::CallWithMemory { .. } => self.size_units() + CALL_UNITS,
                Action::TransferToken { .. } => self.size_units() + TOKEN_UNITS,
                Action::CallWithTokens { .. } => self.size_units() + CALL_UNITS + TOKEN_UNITS,
                Action::Deploy { .. }
                | Action::DeployUpgradable { .. }
                | Action::Upgrade { .. } => Units(CODE_FACTOR * self.size_units().0),
                Action::Cancel { .. }
                | Action::ApproveUpgrade { .. }
                | Action::Stop { .. }
                | Action::Reserve { .. }
                | Action::Unreserve { .. }
                | Action::SetAuthority { .. } => self.size_units() + CANCEL_UNITS,
                Action::TopUp { .. } | Action::Change(_) => self.size_units() + TOP_UP_UNITS,
            }
    }

    /// What it takes of a block's ordinary budget, whether it runs or parks. Any one fits a block.
    /// Effort, and not weight, bounds the running of calls.
    pub fn weight(&self, params: &Params) -> Units {
        self.handling().min(params.ordinary_units)
    }

    fn statement(&self) -> Statement {
        // With this short namespace, Ed25519's inner hash takes one SHA-512 block.
        Statement::of_digest("marrowgate.tx", self.id.0)
    }

    /// The claim that its signer signed this transaction.
    pub fn claim(&self) -> Claim {
        self.witness.claim(self.body.signer(), self.statement())
    }

    /// Every signature that must hold for it to be valid: its own, and that of an invitation in it.
    pub fn claims(&self) -> impl Iterator<Item = Claim> + use<> {
        let body = &self.body;
        let invited = match body.action {
            Action::Keys(KeyChange::Claim { inviter, invitation: signature, .. }) => {
                let statement = invitation(body.chain, body.sender, body.signer());
                Some(Claim { signer: inviter, statement, signature })
            }
            _ => None,
        };
        std::iter::once(self.claim()).chain(invited)
    }

    /// Whether those signatures hold. Checking many transactions' [claims](Self::claims) at once is faster.
    pub fn is_signed(&self) -> bool {
        self.claims().all(|claim| claim.holds())
    }
}

/// Makes many transactions at once. Their ids are hashed side by side, in less than half the time.
#[derive(Debug, Default)]
pub struct Transactions {
    /// Each still lacks its id.
    all: Vec<Transaction>,
    /// What is hashed for each, one after another.
    named: Vec<u8>,
}

impl Transactions {
    /// With room for so many transfers.
    pub fn with_capacity(count: usize) -> Self {
        Self { all: Vec::with_capacity(count), named: Vec::with_capacity(count * SHORT_BYTES / 2) }
    }

    /// Adds what [`Transaction::new`] would make.
    pub fn push(&mut self, body: Body, witness: impl Into<Witness>) -> Result<(), Oversized> {
        body.action.check_size()?;
        let start = self.named.len() + ID_PREFIX.len();
        (ID_PREFIX, &body).serialize(&mut self.named).expect("writing to memory cannot fail");
        self.all.push(Transaction::join(
            body,
            witness.into(),
            TxId::ZERO,
            self.named.len() - start,
        ));
        Ok(())
    }

    /// All of them, in order.
    pub fn finish(mut self) -> Vec<Transaction> {
        let mut rest = &self.named[..];
        let named = self.all.iter().map(|it| {
            let length = ID_PREFIX.len() + it.plain_bytes - size_of::<Signature>();
            rest.split_off(..length).expect("each was written")
        });
        let ids = hash_each(&named.collect::<Vec<_>>());
        self.all.iter_mut().zip(ids).for_each(|(it, id)| it.id = TxId(id.0));
        self.all
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.body, self.witness.signature).serialize(writer)?;
        self.witness.assertion.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let body = Body::deserialize_reader(reader)?;
        let witness = body.read_witness(reader)?;
        Self::new(body, witness).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

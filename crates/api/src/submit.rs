//! Sending transactions: their JSON form, and the node's verdict on each.
//!
//! The binary request is a borsh list of transactions, and the binary reply a list of verdicts.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    Action, Address, Amount, Assertion, Basis, Body, Call, ChainId, ChangeStep, Conditions, Hash,
    Height, KeyChange, Motion, Nonce, Signature, Timestamp, Tokens, Transaction, TxId, Units,
    Witness,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Bytes, Problem, TransactionInfo, schema};

/// A signed transaction. The signature covers its id, which is the hash of its borsh form.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JsonTransaction {
    /// The chain that it is meant for.
    #[schema(value_type = schema::Hex)]
    pub chain: ChainId,
    /// The account that acts.
    #[schema(value_type = schema::Address)]
    pub sender: Address,
    /// A number that the sender uses once, in any order.
    #[schema(value_type = schema::Number)]
    pub nonce: Nonce,
    /// The latest time, in milliseconds since 1970, at which a block may first hold it.
    #[schema(value_type = Option<schema::Number>)]
    pub expires: Option<Timestamp>,
    /// The key that signs, if the sender is a member's account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Address>)]
    pub key: Option<Address>,
    /// What the signer of an order had seen. From rules 6 on, every order needs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Basis>)]
    pub basis: Option<Basis>,
    /// The highest unit price that it pays. At a higher one it fails. It needs rules 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Amount>)]
    pub max_price: Option<Amount>,
    /// What it does.
    pub action: JsonAction,
    /// The signer's Ed25519 signature, or a passkey's r and s.
    #[schema(value_type = schema::Hex)]
    pub signature: Signature,
    /// Present if the signer is a passkey. It needs rules 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Assertion>)]
    pub assertion: Option<Box<Assertion>>,
}

/// An amount of one token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JsonTokens {
    /// The contract that issues it.
    #[schema(value_type = schema::Address)]
    pub token: Address,
    /// How many base units.
    #[schema(value_type = schema::Amount)]
    pub amount: Amount,
}

impl From<Tokens> for JsonTokens {
    fn from(Tokens { token, amount }: Tokens) -> Self {
        Self { token, amount }
    }
}

impl From<JsonTokens> for Tokens {
    fn from(JsonTokens { token, amount }: JsonTokens) -> Self {
        Self { token, amount }
    }
}

/// What a transaction does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum JsonAction {
    /// Moves money.
    Transfer {
        /// The recipient.
        #[schema(value_type = schema::Address)]
        to: Address,
        /// How much.
        #[schema(value_type = schema::Amount)]
        amount: Amount,
        /// A reference of at most 32 bytes, which anyone can read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        memo: Option<String>,
    },
    /// Moves tokens. It needs rules 6.
    TransferToken {
        /// The recipient.
        #[schema(value_type = schema::Address)]
        to: Address,
        /// The contract that issues the token.
        #[schema(value_type = schema::Address)]
        token: Address,
        /// How many base units.
        #[schema(value_type = schema::Amount)]
        amount: Amount,
        /// A reference of at most 32 bytes, which anyone can read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        memo: Option<String>,
    },
    /// Creates a contract.
    Deploy {
        /// The WebAssembly module.
        #[schema(value_type = schema::Hex)]
        code: Bytes,
        /// The contracts whose storage it may read.
        #[schema(value_type = Vec<schema::Address>)]
        reads: Vec<Address>,
        /// Whether its authority may later replace its code.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        upgradable: bool,
    },
    /// Replaces a contract's code, together with the writes of a migration.
    Upgrade {
        /// The contract.
        #[schema(value_type = schema::Address)]
        contract: Address,
        /// The migration, which is a method of the new code. An empty name stands for none.
        method: String,
        /// The migration's input.
        #[schema(value_type = schema::Hex)]
        input: Bytes,
        /// Money for the migration, returned unless one runs and succeeds.
        #[schema(value_type = schema::Amount)]
        value: Amount,
        /// The units to prepay.
        #[schema(value_type = schema::Number)]
        max_units: Units,
        /// An addition to the price of each unit.
        #[schema(value_type = schema::Amount)]
        tip: Amount,
        /// The hash of the code that it replaces.
        #[schema(value_type = schema::Hex)]
        replaces: Hash,
        /// The new module.
        #[schema(value_type = schema::Hex)]
        code: Bytes,
        /// The most memory that the migration may have, if that is more than every call has.
        max_memory_mib: Option<u16>,
    },
    /// A board member's word on the upgrade that another member will send.
    ApproveUpgrade {
        /// The contract.
        #[schema(value_type = schema::Address)]
        contract: Address,
        /// The upgrade's digest, or null to take an approval back.
        #[schema(value_type = Option<schema::Hex>)]
        digest: Option<Hash>,
    },
    /// Runs a contract's method.
    Call {
        /// The contract.
        #[schema(value_type = schema::Address)]
        contract: Address,
        /// The method.
        method: String,
        /// The method's input.
        #[schema(value_type = schema::Hex)]
        input: Bytes,
        /// Money for the contract, returned if the call fails.
        #[schema(value_type = schema::Amount)]
        value: Amount,
        /// The units to prepay.
        #[schema(value_type = schema::Number)]
        max_units: Units,
        /// An addition to the price of each unit.
        #[schema(value_type = schema::Amount)]
        tip: Amount,
        /// The most memory that it may have, if that is more than every call has.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        max_memory_mib: Option<u16>,
        /// Tokens for the contract, returned if the call fails. They need rules 6.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tokens: Option<JsonTokens>,
    },
    /// Ends the sender's computation or waiting call with this nonce, or uses the nonce up.
    Cancel {
        /// The nonce of the transaction to cancel.
        #[schema(value_type = schema::Number)]
        nonce: Nonce,
    },
    /// Raises what the sender's waiting or running call has prepaid. It lowers nothing.
    TopUp {
        /// The call's nonce.
        #[schema(value_type = schema::Number)]
        nonce: Nonce,
        /// The units that it is to have in all.
        #[schema(value_type = schema::Number)]
        max_units: Units,
        /// The tip that it is to pay for each of its units, those already used included.
        #[schema(value_type = schema::Amount)]
        tip: Amount,
    },
    /// Ends a computation by its contract's authority. A board's members each send one.
    Stop {
        /// The contract that it locks.
        #[schema(value_type = schema::Address)]
        contract: Address,
        /// The id of its call.
        #[schema(value_type = schema::Hex)]
        computation: TxId,
    },
    /// Keeps a place, and a share of each block, for a group of contracts. Only the steward may.
    Reserve {
        /// The contracts.
        #[schema(value_type = Vec<schema::Address>)]
        contracts: Vec<Address>,
    },
    /// Ends a reservation. Only the steward may.
    Unreserve {
        /// Any of its contracts.
        #[schema(value_type = schema::Address)]
        contract: Address,
    },
    /// Hands on a contract's authority. Only an account that holds it may.
    SetAuthority {
        /// The contract.
        #[schema(value_type = schema::Address)]
        contract: Address,
        /// An account, a contract whose board then decides, or nobody.
        #[schema(value_type = Option<schema::Address>)]
        authority: Option<Address>,
    },
    /// A step towards a change of the producers, the parameters, the steward or the rules.
    Change {
        /// The step.
        #[schema(value_type = schema::ChangeStep)]
        step: ChangeStep,
    },
    /// Changes the keys of a member's account.
    Keys {
        /// The change.
        #[schema(value_type = schema::KeyChange)]
        change: KeyChange,
    },
    /// An officer's word on an order about members' accounts. The last approval carries it out.
    Guard {
        /// The order.
        #[schema(value_type = schema::Motion)]
        motion: Motion,
        /// Any number approves it, and null revokes. Before rules 6 it must be the officer's in the guardian's `bases`.
        approval: Option<u32>,
    },
}

impl From<Action> for JsonAction {
    fn from(action: Action) -> Self {
        let (max_memory_mib, tokens) = (action.max_memory_mib(), action.tokens().map(Into::into));
        match action {
            Action::Transfer { to, amount } => JsonAction::Transfer { to, amount, memo: None },
            Action::TransferWithMemo { to, amount, memo } => {
                JsonAction::Transfer { to, amount, memo: Some(memo) }
            }
            Action::TransferToken { to, tokens: Tokens { token, amount }, memo } => {
                JsonAction::TransferToken { to, token, amount, memo }
            }
            Action::Change(step) => JsonAction::Change { step },
            Action::Keys(change) => JsonAction::Keys { change },
            Action::Guard { motion, approval } => JsonAction::Guard { motion, approval },
            Action::Deploy { code, reads } => {
                JsonAction::Deploy { code: Bytes(code), reads, upgradable: false }
            }
            Action::DeployUpgradable { code, reads } => {
                JsonAction::Deploy { code: Bytes(code), reads, upgradable: true }
            }
            Action::Upgrade { call, replaces, code, .. } => {
                let Call { contract, method, input, value, max_units, tip } = call;
                let (input, code) = (Bytes(input), Bytes(code));
                JsonAction::Upgrade {
                    contract,
                    method,
                    input,
                    value,
                    max_units,
                    tip,
                    replaces,
                    code,
                    max_memory_mib,
                }
            }
            Action::ApproveUpgrade { contract, digest } => {
                JsonAction::ApproveUpgrade { contract, digest }
            }
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. } => {
                let Call { contract, method, input, value, max_units, tip } = call;
                let input = Bytes(input);
                JsonAction::Call {
                    contract,
                    method,
                    input,
                    value,
                    max_units,
                    tip,
                    max_memory_mib,
                    tokens,
                }
            }
            Action::Cancel { nonce } => JsonAction::Cancel { nonce },
            Action::TopUp { nonce, max_units, tip } => JsonAction::TopUp { nonce, max_units, tip },
            Action::Stop { contract, computation } => JsonAction::Stop { contract, computation },
            Action::Reserve { contracts } => JsonAction::Reserve { contracts },
            Action::Unreserve { contract } => JsonAction::Unreserve { contract },
            Action::SetAuthority { contract, authority } => {
                JsonAction::SetAuthority { contract, authority }
            }
        }
    }
}

impl From<&Transaction> for JsonTransaction {
    fn from(transaction: &Transaction) -> Self {
        let Body { chain, sender, nonce, expires, key, conditions, action } =
            transaction.body().clone();
        Self {
            chain,
            sender,
            nonce,
            expires,
            key,
            basis: conditions.basis,
            max_price: conditions.max_price.map(|it| Amount(it.into())),
            action: action.into(),
            signature: transaction.witness().signature,
            assertion: transaction.witness().assertion.clone(),
        }
    }
}

impl From<JsonAction> for Action {
    fn from(action: JsonAction) -> Self {
        match action {
            JsonAction::Transfer { to, amount, memo } => Action::transfer(to, amount, memo),
            JsonAction::TransferToken { to, token, amount, memo } => {
                Action::TransferToken { to, tokens: Tokens { token, amount }, memo }
            }
            JsonAction::Change { step } => Action::Change(step),
            JsonAction::Keys { change } => Action::Keys(change),
            JsonAction::Guard { motion, approval } => Action::Guard { motion, approval },
            JsonAction::Deploy { code, reads, upgradable: false } => {
                Action::Deploy { code: code.0, reads }
            }
            JsonAction::Deploy { code, reads, .. } => {
                Action::DeployUpgradable { code: code.0, reads }
            }
            JsonAction::Upgrade {
                contract,
                method,
                input,
                value,
                max_units,
                tip,
                replaces,
                code,
                max_memory_mib,
            } => {
                let call = Call { contract, method, input: input.0, value, max_units, tip };
                Action::Upgrade { call, replaces, code: code.0, max_memory_mib }
            }
            JsonAction::ApproveUpgrade { contract, digest } => {
                Action::ApproveUpgrade { contract, digest }
            }
            JsonAction::Call {
                contract,
                method,
                input,
                value,
                max_units,
                tip,
                max_memory_mib,
                tokens,
            } => Call { contract, method, input: input.0, value, max_units, tip }
                .with_memory(max_memory_mib)
                .with_tokens(tokens.map(Into::into)),
            JsonAction::Cancel { nonce } => Action::Cancel { nonce },
            JsonAction::TopUp { nonce, max_units, tip } => Action::TopUp { nonce, max_units, tip },
            JsonAction::Stop { contract, computation } => Action::Stop { contract, computation },
            JsonAction::Reserve { contracts } => Action::Reserve { contracts },
            JsonAction::Unreserve { contract } => Action::Unreserve { contract },
            JsonAction::SetAuthority { contract, authority } => {
                Action::SetAuthority { contract, authority }
            }
        }
    }
}

impl JsonTransaction {
    /// The body and its signature.
    pub fn into_parts(self) -> (Body, Witness) {
        let Self {
            chain,
            sender,
            nonce,
            expires,
            key,
            basis,
            max_price,
            action,
            signature,
            assertion,
        } = self;
        // A price has 64 bits, so no signature holds for a larger one.
        let max_price = max_price.map(|it| it.0.try_into().unwrap_or(u64::MAX));
        let (conditions, action) =
            (Conditions { basis, max_price, by_passkey: assertion.is_some() }, action.into());
        (
            Body { chain, sender, nonce, expires, key, conditions, action },
            Witness { signature, assertion },
        )
    }
}

/// An action that is about to be signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BasisRequest {
    /// The account that acts.
    #[schema(value_type = schema::Address)]
    pub sender: Address,
    /// What it does.
    pub action: JsonAction,
}

/// What to sign with an order, so that it cannot count late. Both are null for any other action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderTerms {
    /// The height described.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The transaction's `basis`. Null before rules 6.
    #[schema(value_type = Option<schema::Basis>)]
    pub basis: Option<Basis>,
    /// The transaction's `expires`.
    #[schema(value_type = Option<schema::Number>)]
    pub expires: Option<Timestamp>,
}

/// A transaction that a node knows, as it was sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedTransaction {
    /// The node's confirmed height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The transaction.
    pub transaction: JsonTransaction,
    /// A call's input as JSON, if the contract's interface describes it.
    pub args: Option<Value>,
}

/// What a node did with a transaction that it was sent.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(tag = "verdict", rename_all = "snake_case")]
pub enum Verdict {
    /// It is on the node's disk, and the node forwards it until a block holds it.
    Accepted,
    /// A block holds it already.
    Known,
    /// The node did not take it from this request.
    Refused(Problem),
    /// The node or a block may hold it, so it may take effect. The code is `in_doubt` or
    /// `history_unavailable`.
    Unknown(Problem),
}

impl Verdict {
    /// Whether it says what the chain's blocks hold, and so is wrong if a restart has discarded them.
    pub fn rests_on_blocks(&self) -> bool {
        use crate::ErrorCode::{Expired, NonceUsed};
        matches!(self, Self::Known | Self::Refused(Problem { code: NonceUsed | Expired, .. }))
    }
}

/// The verdict on one transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmittedTransaction {
    /// Its id, unless it was too large to have one.
    #[schema(value_type = Option<schema::Hex>)]
    pub id: Option<TxId>,
    /// What the node did with it.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// If it is accepted, how many nodes are known to have it on disk. It is lost if they all lose
    /// their disks before it has spread, so keep it until it is final.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holders: Option<u8>,
}

/// The JSON reply to sending transactions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// The node's confirmed height.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub height: Height,
    /// A verdict for each, in the order sent.
    pub transactions: Vec<SubmittedTransaction>,
}

/// What came of one transaction in a list that was sent with `until`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum StatusOrVerdict {
    /// The node took it, or a block holds it.
    Status(Box<TransactionInfo>),
    /// It is `refused` or `unknown`.
    Verdict(SubmittedTransaction),
}

/// Any JSON reply to sending transactions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum SubmitReply {
    /// To a list with `until`, in the order sent.
    Statuses(Vec<StatusOrVerdict>),
    /// To a lone transaction with `until`.
    Status(Box<TransactionInfo>),
    /// Without `until`, or from a node of 0.5.0, which ignores it.
    Verdicts(Submitted),
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{SecretKey, SoftPasskey};

    use super::*;

    #[test]
    fn every_action_keeps_its_id_and_signature_through_json() {
        let key = SecretKey::from_seed([1; 32]);
        let (address, amount) = (key.address(), Amount(u128::MAX));
        let call = Call {
            contract: address,
            method: "pay".into(),
            input: vec![0, 255],
            value: amount,
            max_units: Units(9),
            tip: Amount(2),
        };
        let tokens = Tokens { token: Address([9; 32]), amount };
        for action in [
            Action::Transfer { to: address, amount },
            Action::Deploy { code: vec![1, 2], reads: vec![address] },
            Action::Call(call.clone()),
            call.with_memory(Some(3)).with_tokens(Some(tokens)),
            Action::TransferToken { to: address, tokens, memo: Some("Till 4".into()) },
            Action::Cancel { nonce: Nonce(u64::MAX) },
            Action::TopUp { nonce: Nonce(1), max_units: Units(2), tip: amount },
            Action::Stop { contract: address, computation: TxId([4; 32]) },
            Action::Reserve { contracts: vec![address] },
            Action::Unreserve { contract: address },
            Action::SetAuthority { contract: address, authority: None },
            Action::transfer(address, amount, Some("Till 4".into())),
            Action::Keys(KeyChange::Object),
            Action::Guard {
                motion: Motion {
                    guardian: address,
                    until: Timestamp(u64::MAX),
                    order: marrowgate_types::Order::SetAllowance { amount, period_ms: u64::MAX },
                },
                approval: Some(0),
            },
        ] {
            let (chain, expires) = (ChainId([7; 16]), Some(Timestamp(5)));
            let body = Body {
                chain,
                sender: address,
                nonce: Nonce(3),
                expires,
                key: Some(address),
                conditions: Conditions {
                    basis: Some(Basis { turn: 1, term: u64::MAX, version: 2 }),
                    max_price: Some(u64::MAX),
                    by_passkey: false,
                },
                action,
            };
            let by_passkey = body.clone().sign_by_passkey(&SoftPasskey::from_seed(1));
            for signed in [body.sign(&key).unwrap(), by_passkey.unwrap()] {
                let text = serde_json::to_string(&JsonTransaction::from(&signed)).unwrap();
                let parsed: JsonTransaction = serde_json::from_str(&text).unwrap();
                let (body, signature) = parsed.into_parts();
                assert_eq!(Transaction::new(body, signature).unwrap(), signed);
            }
        }
    }
}

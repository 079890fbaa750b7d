//! What a member shows a gateway with each request.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    Address, ChainId, Claim, SecretKey, Signature, SoftPasskey, Statement, Timestamp, Witness,
    encode, invitation,
};

/// A key's signed request to read one account at one gateway, for a short time. It moves no money.
///
/// Its text is its borsh form in hexadecimal, and goes in the header [`PASS`](crate::header::PASS).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// The account.
    pub account: Address,
    /// The key that signs: one of the account's, or an invitation's one-time key.
    pub key: Address,
    /// When it stops working, by the gateway's clock.
    pub expires: Timestamp,
    /// For a one-time key, its inviter and the inviter's signature.
    pub invitation: Option<(Address, Signature)>,
    /// The key's signature.
    pub witness: Witness,
}

/// Text that is no [`Pass`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the pass is malformed")]
pub struct BadPass;

fn statement(chain: ChainId, gateway: &str, account: Address, expires: Timestamp) -> Statement {
    Statement::new("marrowgate.pass", chain, &(gateway, account, expires))
}

impl Pass {
    /// The longest that a pass lasts.
    pub const LIFE_MS: u64 = 15 * 60_000;

    /// A pass for the `gateway` with this origin, such as `https://members.example`.
    pub fn sign(
        (chain, gateway): (ChainId, &str),
        account: Address,
        key: &SecretKey,
        invitation: Option<(Address, Signature)>,
        expires: Timestamp,
    ) -> Self {
        let witness = key.sign(&statement(chain, gateway, account, expires)).into();
        Self { account, key: key.address(), expires, invitation, witness }
    }

    /// The same with a passkey.
    pub fn sign_by_passkey(
        (chain, gateway): (ChainId, &str),
        account: Address,
        key: &SoftPasskey,
        expires: Timestamp,
    ) -> Self {
        let witness = key.sign(&statement(chain, gateway, account, expires));
        Self { account, key: key.address(), expires, invitation: None, witness }
    }

    /// Whether its key has signed it for this gateway, and any inviter has signed for that key.
    pub fn holds(&self, chain: ChainId, gateway: &str) -> bool {
        let Self { account, key, expires, .. } = *self;
        let is_invited = |(signer, signature)| {
            Claim { signer, statement: invitation(chain, account, key), signature }.holds()
        };
        self.witness.claim(key, statement(chain, gateway, account, expires)).holds()
            && self.invitation.is_none_or(is_invited)
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&const_hex::encode(encode(self)))
    }
}

impl FromStr for Pass {
    type Err = BadPass;

    fn from_str(text: &str) -> Result<Self, BadPass> {
        borsh::from_slice(&const_hex::decode(text).map_err(|_| BadPass)?).map_err(|_| BadPass)
    }
}

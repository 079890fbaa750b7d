//! Members' accounts: their addresses, and the actions that manage their keys.
//!
//! A *member's account* has no key of its own. Its address names a contract, which is its
//! *guardian*, and a number. So it can be paid before anyone holds a key to it, and it keeps its
//! address when its keys change. Number 0 is the guardian's *sponsor*, whose money pays members' fees.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::digest;
use crate::{Address, Amount, ChainId, Hash, Signature, Statement, Timestamp};

/// The most ranges of numbers that one batch of invitations names, and the most accounts that any
/// other order does.
pub const MAX_ORDER_MEMBERS: usize = 256;

/// How long an approval of a motion or an upgrade lasts, once a block holds it.
pub const APPROVAL_MS: u64 = 30 * 86_400_000;

/// What keeps a sponsor from paying more of a member's fees.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum SponsorLimit {
    /// What is left of the member's allowance.
    Allowance,
    /// The sponsor's balance.
    Balance,
}

impl SponsorLimit {
    /// The words that end a refusal for want of money, if the sponsor did not pay because of `limit`.
    pub fn remark(limit: Option<Self>) -> &'static str {
        match limit {
            None => "",
            Some(Self::Allowance) => {
                ". Too little is left of the member's allowance for fees, until it renews or the board raises it"
            }
            Some(Self::Balance) => {
                ". The cooperative's sponsor has too little to pay the fees, until somebody adds to it"
            }
        }
    }
}

/// The first bytes of a guardian's address, which its members' addresses repeat.
pub type GuardianTag = [u8; 18];

/// The bytes of an address are a check, the guardian's tag, this mark and the number. The check is a
/// hash, so nobody can choose addresses that lie beside another guardian's in a tree.
const MARK: [u8; 2] = *b"mb";
const TAG_AT: usize = 8;
const MARK_AT: usize = 26;
const NUMBER_AT: usize = 28;

impl Address {
    /// The account that has this number among the members of `guardian`.
    pub fn of_member(guardian: Address, number: u32) -> Self {
        let (tag, mut bytes) = (guardian.tag(), [0; 32]);
        bytes[..TAG_AT].copy_from_slice(&digest(b"mmbr", &tag)[..TAG_AT]);
        bytes[TAG_AT..MARK_AT].copy_from_slice(&tag);
        bytes[MARK_AT..NUMBER_AT].copy_from_slice(&MARK);
        Self(bytes).with_number(number)
    }

    /// What the addresses of this contract's members repeat of it.
    pub fn tag(self) -> GuardianTag {
        *self.0.first_chunk().expect("it is shorter than an address")
    }

    /// Its guardian's tag and its number, if it is a member's account or a sponsor.
    pub fn as_member(self) -> Option<(GuardianTag, u32)> {
        let tag = *self.0[TAG_AT..].first_chunk()?;
        let is_member = self.0[MARK_AT..NUMBER_AT] == MARK
            && self.0[..TAG_AT] == digest(b"mmbr", &tag)[..TAG_AT];
        is_member.then_some((tag, u32::from_be_bytes(*self.0.last_chunk()?)))
    }

    /// The account with another number under the same guardian, given that this is a member's.
    pub fn with_number(mut self, number: u32) -> Self {
        self.0[NUMBER_AT..].copy_from_slice(&number.to_be_bytes());
        self
    }

    /// The account that pays this member's fees.
    pub fn sponsor(self) -> Self {
        self.with_number(0)
    }
}

/// What a key does to the keys of the member's account for which it signs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum KeyChange {
    /// Gives the account its first key. The one-time key of an invitation signs the transaction.
    Claim {
        /// The key of the invitation's batch, which the board has approved.
        inviter: Address,
        /// That key's signature of the [`invitation`].
        invitation: Signature,
        /// The member's own key.
        key: Address,
    },
    /// Adds a key at once.
    Add {
        /// The key.
        key: Address,
    },
    /// Drops a key: at once if it is the one that signs, and otherwise after the account's delay.
    Drop {
        /// The key.
        key: Address,
    },
    /// Ends every waiting change but the signer's own. If one was the board's, the board can begin no
    /// other. If one was another key's, the account is frozen until the keys agree or the board decides.
    Object,
    /// Lets the board replace the keys again.
    WithdrawObjection,
    /// Takes back the signer's request to drop a key. It needs rules 5.
    Keep {
        /// The key.
        key: Address,
    },
    /// Gives up the signer's side of the dispute that has frozen the account. It needs rules 5.
    EndDispute,
}

impl KeyChange {
    /// Whether it is of a kind that can be free, so that a thief cannot stop it by emptying the account.
    pub fn is_defence(&self) -> bool {
        matches!(self, Self::Drop { .. } | Self::Object | Self::EndDispute)
    }
}

/// What an inviter signs, so that `one_time_key` may claim `account`.
pub fn invitation(chain: ChainId, account: Address, one_time_key: Address) -> Statement {
    Statement::new("marrowgate.invite", chain, &(account, one_time_key))
}

/// What a guardian's board decides about its members' accounts. Each is named by its number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Order {
    /// Approves a batch of invitations.
    Invite {
        /// The key that has signed them.
        inviter: Address,
        /// The first and the last number of each range of accounts that they may claim.
        members: Vec<(u32, u32)>,
        /// When they stop working.
        expires: Timestamp,
        /// How long a member who claims with one will have to object to a change of their keys.
        #[serde(with = "crate::json_number")]
        delay_ms: u64,
    },
    /// Voids a batch of invitations.
    VoidBatch {
        /// Its key.
        inviter: Address,
    },
    /// Voids every invitation that these accounts have had so far.
    VoidInvitations {
        /// The accounts.
        members: Vec<u32>,
    },
    /// Makes `key` an account's only key, unless one of its present keys objects in time.
    ReplaceKeys {
        /// The account.
        member: u32,
        /// The member's new key, or their heir's.
        key: Address,
    },
    /// Empties those of the accounts that were never claimed.
    TakeBack {
        /// The key of a batch that invited them all, and that has expired.
        inviter: Address,
        /// The accounts.
        members: Vec<u32>,
        /// Who gets the money.
        to: Address,
        /// The most that it moves in all. Rules 6 need it, and earlier ones do not have it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        most: Option<Amount>,
    },
    /// Sets how much of each member's fees the sponsor pays.
    SetAllowance {
        /// The most for one member in one period.
        amount: Amount,
        /// The length of a period.
        #[serde(with = "crate::json_number")]
        period_ms: u64,
    },
    /// Takes the sponsor's money.
    EmptySponsor {
        /// Who gets it.
        to: Address,
        /// The most that it moves in all. Rules 6 need it, and earlier ones do not have it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        most: Option<Amount>,
    },
}

impl BorshSerialize for Order {
    fn serialize<W: Write>(&self, out: &mut W) -> io::Result<()> {
        fn write(out: &mut impl Write, fields: impl BorshSerialize) -> io::Result<()> {
            fields.serialize(out)
        }
        match self {
            Self::Invite { inviter, members, expires, delay_ms } => {
                write(out, (0u8, inviter, members, expires, delay_ms))
            }
            Self::VoidBatch { inviter } => write(out, (1u8, inviter)),
            Self::VoidInvitations { members } => write(out, (2u8, members)),
            Self::ReplaceKeys { member, key } => write(out, (3u8, member, key)),
            Self::TakeBack { inviter, members, to, most: None } => {
                write(out, (4u8, inviter, members, to))
            }
            Self::SetAllowance { amount, period_ms } => write(out, (5u8, amount, period_ms)),
            Self::EmptySponsor { to, most: None } => write(out, (6u8, to)),
            Self::TakeBack { inviter, members, to, most: Some(most) } => {
                write(out, (7u8, inviter, members, to, most))
            }
            Self::EmptySponsor { to, most: Some(most) } => write(out, (8u8, to, most)),
        }
    }
}

impl BorshDeserialize for Order {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        fn next<T: BorshDeserialize>(input: &mut impl Read) -> io::Result<T> {
            T::deserialize_reader(input)
        }
        Ok(match next::<u8>(input)? {
            0 => {
                let (inviter, members, expires, delay_ms) = next(input)?;
                Self::Invite { inviter, members, expires, delay_ms }
            }
            1 => Self::VoidBatch { inviter: next(input)? },
            2 => Self::VoidInvitations { members: next(input)? },
            3 => Self::ReplaceKeys { member: next(input)?, key: next(input)? },
            tag @ (4 | 7) => {
                let (inviter, members, to) = next(input)?;
                let most = (tag == 7).then(|| next(input)).transpose()?;
                Self::TakeBack { inviter, members, to, most }
            }
            5 => Self::SetAllowance { amount: next(input)?, period_ms: next(input)? },
            6 => Self::EmptySponsor { to: next(input)?, most: None },
            8 => Self::EmptySponsor { to: next(input)?, most: Some(next(input)?) },
            tag => {
                let why = format!("an order's tag is {tag}, and must be at most 8");
                return Err(io::Error::new(io::ErrorKind::InvalidData, why));
            }
        })
    }
}

impl Order {
    /// The most that it moves, if it says so.
    pub fn most(&self) -> Option<Amount> {
        match *self {
            Self::TakeBack { most, .. } | Self::EmptySponsor { most, .. } => most,
            _ => None,
        }
    }

    /// The same order with this greatest amount, if it is one that moves money.
    #[must_use]
    pub fn up_to(mut self, amount: Option<Amount>) -> Self {
        if let Self::TakeBack { most, .. } | Self::EmptySponsor { most, .. } = &mut self {
            *most = amount;
        }
        self
    }

    /// How many accounts, or ranges of them, it lists.
    pub(crate) fn length(&self) -> usize {
        match self {
            Self::Invite { members, .. } => members.len(),
            Self::VoidInvitations { members } | Self::TakeBack { members, .. } => members.len(),
            _ => 0,
        }
    }
}

/// An order as it is put to a board. It is carried out at most once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    /// The contract whose members it concerns, and whose authority decides.
    pub guardian: Address,
    /// It lapses unless enough officers have approved it by then.
    pub until: Timestamp,
    /// What is to be done.
    pub order: Order,
}

impl Motion {
    /// The name by which officers approve it.
    pub fn id(&self) -> Hash {
        Hash(digest(b"motn", self))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn addresses_follow_their_numbers_and_no_other_passes_for_one(
            guardian: [u8; 32], one: u32, other: u32, flipped in 0..8 * NUMBER_AT,
        ) {
            let of = |number| Address::of_member(Address(guardian), number);
            prop_assert_eq!(of(one).as_member(), Some((Address(guardian).tag(), one)));
            prop_assert_eq!(of(one).cmp(&of(other)), one.cmp(&other));
            prop_assert_eq!(of(one).sponsor(), of(0));
            let mut near = of(one);
            near.0[flipped / 8] ^= 1 << (flipped % 8);
            prop_assert_eq!(near.as_member(), None);
        }
    }
}

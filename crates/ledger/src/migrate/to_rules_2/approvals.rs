//! Drops the approvals of a released fund that may have outlived a cancel.
//!
//! Rules 1 counted no cancels, and a cancel left no write. But the released clients take an
//! officer's nonces for a payment from a series that its id fixes, and the state knows which nonces
//! are used. The layouts and the series here are that release's, and never change.

use borsh::BorshDeserialize;
use marrowgate_types::{Address, Hash, Nonce, encode};

use crate::Result;
use crate::world::World;
use crate::world::accounts::NonceUse;
use crate::world::storage::Space;
use crate::world::table::numbered;

const PROPOSALS: &[u8] = b"p";
const FIRST_NONCES: std::ops::Range<u64> = 1 << 32..1 << 52;
const NONCES_PER_WORD: u64 = 256;

#[derive(BorshDeserialize)]
enum Kind {
    Dividend,
    Grant,
    Withdrawal { _to: Address },
}

#[derive(BorshDeserialize)]
struct Proposal {
    _hash: Hash,
    id: String,
    kind: Kind,
    _amount: u128,
    _revision: Option<u64>,
    approvers: Vec<Address>,
}

/// Takes a fund whose storage only the released module has written.
pub(super) fn drop_doubtful(world: &mut World, fund: Address) -> Result<()> {
    let officers = world.board(fund)?.unwrap_or_default().members;
    let mut doubtful = Vec::new();
    for entry in world.contract(fund)?.storage.range(&Space::Data.key(PROPOSALS), &[]) {
        let (key, value) = entry?;
        let Ok(proposal) = borsh::from_slice(&value.bytes) else { continue };
        if is_doubtful(world, fund, &officers, &proposal)? {
            doubtful.push((key, None));
        }
    }
    Ok(world.contract_mut(fund)?.storage.update(doubtful)?)
}

fn is_doubtful(
    world: &mut World,
    fund: Address,
    officers: &[Address],
    Proposal { id, kind, approvers, .. }: &Proposal,
) -> Result<bool> {
    let nonce = first_attempt(fund, id);
    for &officer in officers {
        let has_tried = world.accounts.nonce(officer, nonce)? == NonceUse::Used;
        let is_doubtful = if approvers.contains(&officer) {
            // These officers send their calls by other means, which leave no trace. Only a payout
            // ever ran for long enough to be cancelled.
            !has_tried && !matches!(kind, Kind::Withdrawal { .. })
        } else {
            // Their approval ended, and is not recorded.
            has_tried && world.open_calls.get(numbered(officer, nonce.0))?.is_none()
        };
        if is_doubtful {
            return Ok(true);
        }
    }
    Ok(false)
}

fn first_attempt(fund: Address, id: &str) -> Nonce {
    let draw = u64::from_le_bytes(Hash::of(&encode(&(fund, id))).0.as_chunks().0[0]);
    let nonce = FIRST_NONCES.start + draw % (FIRST_NONCES.end - FIRST_NONCES.start);
    Nonce(nonce - nonce % NONCES_PER_WORD)
}

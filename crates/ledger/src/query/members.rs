//! What a state says about members' accounts and their guardians.

use marrowgate_types::{Action, Address, Amount, Basis, Height, SponsorLimit};

use crate::world::guardians::{Batch, FeeAllowance};
use crate::world::keyrings::WaitingChange;
use crate::{Denial, Result, State};

/// A member's account.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MemberAccount {
    /// The contract that its address names, if there is one.
    pub guardian: Option<Address>,
    /// Its number among that contract's members.
    pub number: u32,
    /// The keys that sign for it: none until it is claimed.
    pub keys: Vec<Address>,
    /// The turn of each, from rules 7 on.
    pub turns: Option<Vec<u32>>,
    /// The changes of those that wait.
    pub waiting: Vec<WaitingChange>,
    /// How long such a change waits.
    pub delay_ms: u64,
    /// Whether the member has stopped the board from replacing the keys.
    pub has_objected: bool,
    /// The keys whose dispute keeps it frozen, if it is.
    pub frozen_by: Vec<Address>,
    /// The keys that have ended their side of that dispute, and cannot join it again.
    pub given_up_by: Vec<Address>,
    /// The last keys that it has lost, which it never takes again.
    pub former_keys: Vec<Address>,
    /// The most fees that its sponsor would pay for it now.
    pub sponsorship: Amount,
    /// Why it would pay no more.
    pub sponsor_limit: SponsorLimit,
}

/// A page of what has become of a guardian's accounts, in the order of their numbers.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Claimed {
    /// Those that have a key.
    pub numbers: Vec<u32>,
    /// The others whose invitations have been voided, each with the last block in which that was done.
    pub voided: Vec<(u32, Height)>,
    /// The number at which to go on, if there are more.
    pub next: Option<u32>,
}

impl State {
    /// The account, unless the address is not a member's.
    pub fn member_account(&self, address: Address) -> Result<Option<MemberAccount>> {
        let Some((tag, number)) = address.as_member() else { return Ok(None) };
        let (mut world, now) = (self.world(), self.time());
        let contract = world.contracts.rows(&tag).next().transpose()?.map(|(key, _)| Address(key));
        let mut ring = world.keyring(address, now)?.cloned().unwrap_or_default();
        let delay_ms = ring.delay_ms();
        for change in ring.waiting.iter_mut().filter(|_| world.rulebook.has_disputes) {
            change.due = world.end_of_delay(change.due, delay_ms)?;
        }
        ring.waiting.sort_by_key(|it| it.due);
        let turns = (world.rulebook.has_key_turns)
            .then(|| ring.keys.iter().map(|&key| world.key_turn(address, key)).collect());
        Ok(Some(MemberAccount {
            guardian: contract.filter(|it| it.tag() == tag),
            number,
            delay_ms,
            turns: turns.transpose()?,
            has_objected: ring.bars_the_board(),
            frozen_by: ring.parties().to_vec(),
            given_up_by: ring.former_parties().to_vec(),
            keys: ring.keys,
            former_keys: ring.former,
            waiting: ring.waiting,
            sponsorship: world.sponsorship(address, now)?,
            sponsor_limit: world.sponsor_limit(address, now)?,
        }))
    }

    /// What `action` must name if `key` signs it for a member's `account` now, if it is such a change of keys.
    pub fn key_basis(
        &self,
        account: Address,
        key: Address,
        action: &Action,
    ) -> Result<Option<Basis>> {
        self.world().key_basis((account, Some(key)), action)
    }

    /// How much of this member's fees their sponsor pays.
    pub fn allowance(&self, member: Address) -> Result<FeeAllowance> {
        self.world().guardians.allowance(member, self.params())
    }

    /// Why an invitation that `inviter` has signed cannot claim the account, if it cannot.
    pub fn invitation_denial(&self, account: Address, inviter: Address) -> Result<Option<Denial>> {
        self.world().invitation_denial(account, inviter, self.time())
    }

    /// Up to `limit` of a guardian's batches of invitations, in the order of their keys.
    pub fn batches(&self, contract: Address, from: Address, limit: usize) -> Result<Vec<Batch>> {
        self.world().guardians.batches(Address::of_member(contract, 0), from).take(limit).collect()
    }

    /// Reads up to `limit` rows of a guardian's accounts, from the number `from` on.
    pub fn claimed(&self, contract: Address, from: u32, limit: usize) -> Result<Claimed> {
        let (first, mut page) = (Address::of_member(contract, from), Claimed::default());
        for (count, row) in self.world().keyrings.rows(&first.0).enumerate() {
            let (address, ring) = row?;
            if Address(address).sponsor() != first.sponsor() {
                break;
            }
            let number = u32::from_be_bytes(address.as_chunks().0[7]);
            if count == limit {
                return Ok(Claimed { next: Some(number), ..page });
            } else if !ring.keys.is_empty() {
                page.numbers.push(number);
            } else if ring.voided_at > Height::ZERO {
                page.voided.push((number, ring.voided_at));
            }
        }
        Ok(page)
    }
}

//! The only code that writes members. It keeps ids and addresses unique and the summary exact.
//!
//! No member has a retired address, so no later payment can go to a key that was given up.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{Cause, Change, Member, Summary};
use treasury_core::check_id;
use treasury_core::layout::{ADDRESSES, HOLDINGS, Holding, SUMMARY, key_of};

/// The addresses that members have left, each with the cause and the member's id.
pub(crate) const FORMER: Map<Address, (Cause, String)> = Map::new(b'r');

/// Makes the changes in order, as one new revision.
pub(crate) fn apply(changes: Vec<Change>, mut summary: Summary) -> Summary {
    for change in changes {
        match change {
            Change::Add(member) => add(member, &mut summary),
            Change::Remove { id } => {
                let Member { id, address, .. } = remove(id, &mut summary);
                FORMER.insert(&address, &(Cause::Removed, id));
            }
            Change::SetShares { id, shares } => {
                let (address, holding) = find(&id);
                summary.total_shares -= u128::from(holding.shares);
                summary.total_shares += u128::from(shares);
                HOLDINGS.insert(&address, &Holding { shares, id });
            }
            Change::Move { id, address } => relocate(id, address, &mut summary),
            Change::MoveBack { id, from, address } => {
                require!(find(&id).0 == from, "member {id} has moved since this was proposed");
                FORMER.remove(&address);
                relocate(id, address, &mut summary);
            }
            Change::Retire { address } => {
                require!(!HOLDINGS.contains(&address), "a member's address cannot be retired");
                mark(&address, Cause::Replaced);
            }
            Change::Restore { address } => mark(&address, Cause::Removed),
        }
    }
    summary.revision += 1;
    SUMMARY.set(&summary);
    summary
}

fn mark(address: &Address, cause: Cause) {
    let (before, id) = FORMER.get(address).or_fail("no member has left this address");
    require!(before != Cause::Moved, "a move retired this address, and only a move brings it back");
    FORMER.insert(address, &(cause, id));
}

fn relocate(id: String, address: Address, summary: &mut Summary) {
    let member = remove(id, summary);
    if member.address != address {
        FORMER.insert(&member.address, &(Cause::Moved, member.id.clone()));
    }
    add(Member { address, ..member }, summary);
}

fn add(Member { id, address, shares }: Member, summary: &mut Summary) {
    check_id(&id);
    let key = key_of(&id);
    require!(!ADDRESSES.contains(&key), "member {id} is already in the register");
    if let Some(Holding { id: owner, .. }) = HOLDINGS.get(&address) {
        fail!("member {id} cannot have the address of member {owner}");
    }
    require!(
        !FORMER.heads().get(&address).is_some_and(Cause::retires),
        "member {id} cannot have a retired address: give another, or undo what retired it"
    );
    ADDRESSES.insert(&key, &address);
    HOLDINGS.insert(&address, &Holding { shares, id });
    summary.members += 1;
    summary.total_shares += u128::from(shares);
}

fn remove(id: String, summary: &mut Summary) -> Member {
    let (address, Holding { shares, .. }) = find(&id);
    ADDRESSES.remove(&key_of(&id));
    HOLDINGS.remove(&address);
    summary.members -= 1;
    summary.total_shares -= u128::from(shares);
    Member { id, address, shares }
}

fn find(id: &str) -> (Address, Holding) {
    let found =
        ADDRESSES.get(&key_of(id)).and_then(|address| Some((address, HOLDINGS.get(&address)?)));
    found.unwrap_or_else(|| fail!("member {id} is not in the register"))
}

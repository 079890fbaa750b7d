//! The officers' word on whose a row of the first release is, where its records do not show that.

use marrowgate_sdk::prelude::*;
use treasury_core::layout::{FORMER, HOLDINGS, LINKED_ADDRESSES, LINKS, key_of};

/// Gives the rows with `old_id` at `old_address` to the member with `number`, whoever had them.
pub(crate) fn link(number: u64, old_id: &str, old_address: Address) {
    let was_held = HOLDINGS.contains(&old_address) || FORMER.contains(&old_address);
    require!(was_held, "no member has ever had this address");
    LINKS.insert(&(old_address, key_of(old_id)), &number);
    LINKED_ADDRESSES.insert(&(number, old_address), &());
}

pub(crate) fn unlink(old_id: &str, old_address: Address) {
    let row = (old_address, key_of(old_id));
    require!(LINKS.contains(&row), "no member is linked to this id and address");
    LINKS.remove(&row);
}

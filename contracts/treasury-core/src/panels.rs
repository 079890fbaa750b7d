//! The trustees of secret ballots, whom the register appoints and the ballots read.

use marrowgate_sdk::is_contract;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{MAX_TRUSTEES, NOBODY, Panel, check_name};

/// By the meeting's name. A panel is never changed or removed.
#[collection]
pub const PANELS: Map<String, Panel> = Map::new(b'#');

/// Whether the register has this panel. It fails the call if it never could.
pub fn is_appointed(panel: &Panel) -> bool {
    let Panel { id, trustees, threshold } = panel;
    if let Err(why) = check_name(id) {
        fail!("an id {why}");
    }
    if let Some(known) = PANELS.get(id) {
        require!(known == *panel, "the meeting {id} has other trustees: use a new id");
        return true;
    }
    require!(trustees.len() <= MAX_TRUSTEES, "a meeting has at most {MAX_TRUSTEES} trustees");
    let is_reachable = (2..=trustees.len()).contains(&usize::from(*threshold));
    require!(is_reachable, "the threshold must be from 2 to the number of trustees");
    for (index, address) in trustees.iter().enumerate() {
        require!(!trustees[..index].contains(address), "a trustee is listed twice");
        require!(*address != NOBODY && !is_contract(address), "no key can sign for this address");
    }
    false
}

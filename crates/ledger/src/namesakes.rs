//! Namesakes: accounts whose addresses begin like that of an earlier account.
//!
//! Anyone may pay any address, so dust could put an account under 60 branches of a tree that is keyed
//! by address, and no transfer may wait for effort. From rules 3 on that tree therefore holds one
//! account for each *name*, which is an address's first bytes. Any other lies in a second tree, under
//! the hash of its address, where each further branch takes 16 times as many tries. No row ever moves back.

use marrowgate_state::Tree;
use marrowgate_types::{Address, Hash};

use crate::Result;

/// That leaves at most 12 branches. Ten million honest accounts have one namesake in six chains.
const NAME_BYTES: usize = 6;

fn name(address: &[u8]) -> &[u8] {
    &address[..NAME_BYTES]
}

/// The key of an account's row, if it is a namesake.
pub(crate) fn key(address: Address) -> [u8; 32] {
    Hash::of(&address.0).0
}

/// The namesakes among `new` accounts, which ascend, and which the tree of `accounts` lacks.
pub(crate) fn among<T: Copy>(accounts: &Tree, new: &[(Address, T)]) -> Result<Vec<(Address, T)>> {
    let mut namesakes = Vec::new();
    for alike in new.chunk_by(|one, other| name(&one.0.0) == name(&other.0.0)) {
        let is_free = accounts.range(name(&alike[0].0.0), &[]).peek()?.is_none();
        namesakes.extend(&alike[usize::from(is_free)..]);
    }
    Ok(namesakes)
}

/// Takes the namesakes out of a tree of earlier rules, and gives their own.
pub(crate) fn set_aside(accounts: &mut Tree) -> Result<Tree> {
    let (mut rows, mut last, mut found) = (accounts.iter(), Vec::new(), Vec::new());
    while let Some((address, row)) = rows.peek()? {
        if name(address) == last {
            found.push((crate::table::decode::<Address>(address)?, row.to_vec()));
        }
        name(address).clone_into(&mut last);
        rows.pass();
    }
    accounts.update(found.iter().map(|(address, _)| (address.0, None)))?;
    let mut namesakes = accounts.store().tree();
    namesakes.update(found.into_iter().map(|(address, row)| (key(address), Some(row.into()))))?;
    Ok(namesakes)
}

//! Namesakes: accounts whose addresses begin like that of an earlier account.
//!
//! Anyone may pay any address, so dust could put an account under 60 branches of a tree that is keyed
//! by address, and no transfer may wait for effort. From rules 3 on that tree therefore takes an
//! account only if it has none of that *name*, which is an address's first bytes. Any other lies in a second
//! tree, under the hash of its address, where each further branch takes 16 times as many tries. No row ever
//! moves, since nothing bounds how many an earlier release was paid to make.
//!
//! From rules 4 on a member's account is no namesake. Its first 8 bytes are a hash, which is as hard to
//! choose as a key in the second tree, and its number adds at most 8 branches.

pub(crate) use marrowgate_proof::layout::namesake_key as key;
use marrowgate_state::Tree;
use marrowgate_types::Address;

use crate::Result;

/// That leaves at most 12 branches. Ten million honest accounts have one namesake in six chains.
const NAME_BYTES: usize = 6;

fn name(address: &[u8]) -> &[u8] {
    &address[..NAME_BYTES]
}

/// The namesakes among `new` accounts, which ascend, and have just been put into the tree of `accounts`.
pub(crate) fn among<T: Copy>(accounts: &Tree, new: &[(Address, T)]) -> Result<Vec<(Address, T)>> {
    let mut namesakes = Vec::new();
    for alike in new.chunk_by(|one, other| name(&one.0.0) == name(&other.0.0)) {
        let mut named = accounts.range(name(&alike[0].0.0), &[]);
        for _ in alike {
            named.peek()?;
            named.pass();
        }
        let is_free = named.peek()?.is_none();
        namesakes.extend(&alike[usize::from(is_free)..]);
    }
    Ok(namesakes)
}

/// Whether this is a member's account, and one that is not its guardian's lies among the `accounts` of its name.
/// A stranger's keeps the name if it was written first, but not if the two were written together.
pub(crate) fn has_stranger(accounts: &Tree, account: &Address) -> Result<bool> {
    if account.as_member().is_none() {
        return Ok(false);
    }
    let [first, last] = [0, u32::MAX].map(|number| account.with_number(number).0);
    let from = |key: &[u8]| accounts.range(name(&account.0), key);
    Ok(from(&[]).peek()?.is_some_and(|(key, _)| key < &first[..])
        || from(&[&last[..], &[0]].concat()).peek()?.is_some())
}

/// Whether all addresses from the `first` to the `last` are members' accounts.
pub(crate) fn span_only_members([first, last]: [&Address; 2]) -> bool {
    first.sponsor() == last.sponsor() && first.as_member().is_some()
}

type Rows<T> = Vec<(Address, T)>;

/// Of `new` accounts, those that are not members', and the members' that earlier rules put among the `namesakes`.
pub(crate) fn apart_from_members<T: Copy>(
    namesakes: &Tree,
    new: &[(Address, T)],
) -> Result<(Rows<T>, Rows<T>)> {
    let (mut others, mut set_aside) = (Vec::new(), Vec::new());
    for siblings in new.chunk_by(|one, other| one.0.sponsor() == other.0.sponsor()) {
        if siblings[0].0.as_member().is_none() {
            others.extend(siblings);
        } else if !namesakes.is_empty() {
            for &sibling in siblings {
                set_aside.extend(namesakes.get(&key(sibling.0))?.map(|_| sibling));
            }
        }
    }
    Ok((others, set_aside))
}

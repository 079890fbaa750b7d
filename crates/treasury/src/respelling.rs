//! Earlier releases took any text as a payment's name. This knows such a name in today's small alphabet.

use unicode_normalization::UnicodeNormalization;

use crate::{check_new_name, skeleton};

/// Whether no new payment can be named `old`, and `new` differs from it only in case, signs and accents.
pub fn may_respell(old: &str, new: &str) -> bool {
    let letters = |name: &str| {
        let bare = String::from_iter(skeleton(name).nfd().filter(|c| c.is_alphanumeric()));
        // An umlaut is also written with an e.
        bare.replace("ae", "a").replace("oe", "o").replace("ue", "u")
    };
    check_new_name(old).is_err() && letters(old) == letters(new)
}

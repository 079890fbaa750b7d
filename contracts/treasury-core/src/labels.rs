//! The ids of a contract's payments or ballots, by their skeleton, so that no two look alike.
//!
//! The caller works out each skeleton, since the tables for any but ASCII's would fill a sixth of a module.

use marrowgate_sdk::prelude::*;

use crate::layout::{IdKey, key_of};

#[collection]
const TAKEN: Map<IdKey, String> = Map::new(b'k');

/// Fails the call unless `id`, which is not taken, looks like none that is.
pub fn check(id: &str, skeleton: &str) {
    if let Some(twin) = TAKEN.get(&key_of(skeleton)) {
        // Whoever is repeating a payment would pay twice under a new id.
        fail!(
            "the id \"{id}\" looks like \"{twin}\", which is taken. If you mean that one, give its \
             id exactly. Otherwise use a clearly different one"
        );
    }
}

/// Records an id that has been taken.
pub fn enter(id: &String, skeleton: &str) {
    TAKEN.insert(&key_of(skeleton), id);
}

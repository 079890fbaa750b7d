//! The ids of a contract's payments or ballots, by their skeleton, so that no two look alike.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{check_label, skeleton};

use crate::layout::{IdKey, key_of};

#[collection]
const TAKEN: Map<IdKey, String> = Map::new(b'k');

/// Fails the call unless `id`, which is not taken, is well formed and looks like none that is.
pub fn check(id: &str) {
    if let Err(why) = check_label(id) {
        fail!("an id {why}");
    }
    if let Some(twin) = TAKEN.get(&key_of(skeleton(id))) {
        // Whoever is repeating a payment would pay twice under a new id.
        fail!(
            "the id \"{id}\" looks like \"{twin}\", which is taken. If you mean that one, give its \
             id exactly. Otherwise use a clearly different one"
        );
    }
}

/// Records an id that has been taken.
pub fn enter(id: &String) {
    TAKEN.insert(&key_of(skeleton(id)), id);
}

//! The ids of a contract's payments or ballots, by their likeness, so that no two look alike.
//!
//! The first release kept no such index. Its ids are entered when the next new one is checked.

use marrowgate_sdk::prelude::*;
use marrowgate_sdk::storage::MapReader;
use marrowgate_treasury_types::{check_label, likeness};

use crate::layout::{IdKey, key_of};

/// As many of the first release's ids as a call can enter that has prepaid for none.
pub const UNPAID_BACKLOG: usize = 16;

const TAKEN: Map<IdKey, String> = Map::new(b'k');
/// The first id that is not entered yet, or none once all are. It is unset before the first check.
const BACKLOG: Value<Option<String>> = Value::new(b'm');

/// The map whose keys are the ids.
pub type Ids = MapReader<String, (), false>;

/// Fails the call unless `id`, which is not among `ids`, is well formed and looks like none of them.
/// It first enters up to `backlog` of the first release's.
pub fn check(id: &str, ids: &Ids, backlog: usize) {
    if let Err(why) = check_label(id) {
        fail!("an id {why}");
    }
    if let Some(mut rest) = unentered(ids) {
        rest.by_ref().take(backlog).for_each(|id| enter(&id));
        BACKLOG.set(&rest.next());
    }
    if let Some(twin) = TAKEN.get(&key_of(&likeness(id))) {
        fail!("the id \"{id}\" looks like \"{twin}\", which is taken: use a clearly different one");
    }
}

/// Records an id that has been taken.
pub fn enter(id: &String) {
    TAKEN.insert(&key_of(&likeness(id)), id);
}

/// The ids that are still to be entered, unless none are.
pub fn unentered(ids: &Ids) -> Option<impl Iterator<Item = String> + use<>> {
    let first = BACKLOG.get().unwrap_or(Some(String::new()))?;
    Some(ids.iter_from(&first).map(|(id, ())| id))
}

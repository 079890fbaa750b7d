//! How pruning knows what is still in use.
//!
//! Every tree, blob, value and iterator that a caller holds is a [`Pin`] on the links it was made
//! from. A pin never changes, and one made from another is registered while that other is alive, or
//! else before anyone can list the pins again.
//! So the pins of any one instant reach every stored chunk that any later pin can reach, apart from
//! those that a later checkpoint or sync provides.

use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

use crate::{Result, Store, link::Link};

/// Keeps all that some links reach from being pruned.
pub(crate) struct Pin {
    pub(crate) store: Store,
    pub(crate) links: Vec<Link>,
}

impl Pin {
    pub(crate) fn new(store: &Store, links: Vec<Link>) -> Arc<Self> {
        let pin = Arc::new(Self { store: store.clone(), links });
        let mut pins = store.0.pins.list.lock();
        if pins.len() == pins.capacity() {
            pins.retain(|pin| pin.strong_count() > 0);
            // Room for as many again keeps the cost of these sweeps constant for each pin.
            let room = pins.len() + 64;
            pins.shrink_to(2 * room);
            pins.reserve(room);
        }
        pins.push(Arc::downgrade(&pin));
        pin
    }

    /// The pin on what `change` makes of this one's first link. Unless the pin is shared, the link
    /// is moved out of it, so that `change` may find that nothing else reaches its chunk.
    pub(crate) fn changed(
        self: Arc<Self>,
        change: impl FnOnce(&Store, Link) -> Result<Link>,
    ) -> Result<Arc<Self>> {
        let store = self.store.clone();
        let _unpinned = store.0.pins.changing.read();
        let link = match Arc::try_unwrap(self) {
            Ok(mut pin) => pin.links.swap_remove(0),
            Err(shared) => shared.links[0].clone(),
        };
        Ok(Self::new(&store, vec![change(&store, link)?]))
    }

    /// The links, for use in `store`. Another store could neither load nor protect them.
    pub(crate) fn links_in(&self, store: &Store) -> &[Link] {
        assert!(Arc::ptr_eq(&self.store.0, &store.0), "trees and blobs of two stores were mixed");
        &self.links
    }
}

/// A store's pins, and some that have died since it last looked.
#[derive(Default)]
pub(crate) struct Pins {
    list: Mutex<Vec<Weak<Pin>>>,
    /// Held for reading while a link is between two pins.
    changing: RwLock<()>,
}

impl Pins {
    pub(crate) fn live(&self) -> Vec<Arc<Pin>> {
        let _none_between = self.changing.write();
        self.list.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

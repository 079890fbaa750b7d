//! Filling an empty cache in the order of the files.
//!
//! Blocks read their chunks at random, so a node that has just started would fetch each stretch of its packs
//! many times, if the system's file cache cannot hold them all. A checkpoint writes children before their
//! parents, so one *sweep* from the end of the packs to their start meets nearly every chunk after
//! its parent. What pruning has moved is left to the next sweep. See `journal/cheaper-blocks.md`.

use std::collections::BTreeMap;

use crate::{
    Store, Tree, chunk::Kind, fork, link::Link, node::Node, packs::stretches::Stretch,
    trie::read::totals,
};

/// The root's values link to the ledger's tables, and their rows to contracts' storage. Below lie snapshots and pages.
const DEEPEST_NEST: u8 = 2;
/// A tree that deep is left cold if it weighs over one part in this many of the cache.
const CACHE_PARTS: u64 = 4;

/// A chunk that is to be read.
struct Wanted {
    link: Link,
    /// How many values lie on the way to it.
    nest: u8,
}

struct Sweep<'a> {
    store: &'a Store,
    wanted: BTreeMap<Stretch, Vec<Wanted>>,
}

impl Tree {
    /// Starts [`Self::warm_up`] on a thread of its own, if the system's file cache may not hold the packs.
    pub fn warm_up_aside(&self) {
        if self.store().0.packs.may_be_cold() {
            let tree = self.clone();
            fork::aside("warm-up", move || tree.warm_up());
        }
    }

    /// Reads into the cache, until that is nearly full, this tree and the trees that are nested near its top.
    /// A chunk that cannot be read is left to whoever needs it.
    pub fn warm_up(&self) {
        let store = self.store();
        let mut sweep = Sweep { store, wanted: BTreeMap::new() };
        sweep.want(vec![Wanted { link: self.link().clone(), nest: 0 }]);
        let mut last = None;
        while store.0.cache.has_room(&store.0.dirty)
            && let Some(stretch) = sweep.next_after(last)
        {
            let packs = &store.0.packs;
            // The disk works on the next while this one is decoded.
            [Some(stretch), sweep.next_after(Some(stretch))]
                .into_iter()
                .flatten()
                .for_each(|it| packs.read_ahead(it));
            while let Some(wanted) = sweep.wanted.remove(&stretch) {
                sweep.read(&wanted);
            }
            // Not sooner, since a chunk may reach into the stretch that follows its own.
            last.replace(stretch).into_iter().for_each(|it| packs.forget(it));
        }
    }
}

impl Sweep<'_> {
    /// The nearest stretch before `last` in which something is wanted, or else the first of a new sweep.
    fn next_after(&self, last: Option<Stretch>) -> Option<Stretch> {
        let before = last.and_then(|last| self.wanted.range(..last).next_back());
        before.or(self.wanted.last_key_value()).map(|(&stretch, _)| stretch)
    }

    fn read(&mut self, wanted: &[Wanted]) {
        let nodes = self.store.load_intact(&Vec::from_iter(wanted.iter().map(|it| &it.link)));
        let mut children = Vec::new();
        for (node, Wanted { nest, .. }) in nodes.iter().zip(wanted) {
            node.iter().for_each(|node| self.add_children(node, *nest, &mut children));
        }
        self.want(children);
    }

    /// Files chunks under their stretches, and goes on below those that are in memory.
    fn want(&mut self, mut ahead: Vec<Wanted>) {
        while let Some(wanted) = ahead.pop() {
            let Some(cell) = wanted.link.cell() else { continue };
            if let Some(node) = cell.node() {
                self.add_children(&node, wanted.nest, &mut ahead);
            } else if let Some(stretch) = self.store.0.packs.stretch_of(cell.known_hash()) {
                self.wanted.entry(stretch).or_default().push(wanted);
            }
        }
    }

    fn add_children(&self, node: &Node, nest: u8, children: &mut Vec<Wanted>) {
        let most_weight = self.store.0.options.cache_bytes / CACHE_PARTS;
        let nest = match node.kind() {
            Kind::Branch if nest < DEEPEST_NEST || totals(node).weight <= most_weight => nest,
            Kind::Bucket if nest < DEEPEST_NEST => nest + 1,
            _ => return,
        };
        children.extend(node.links().iter().map(|link| Wanted { link: link.clone(), nest }));
    }
}

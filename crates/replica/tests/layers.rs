//! No circle of imports joins two layers of `ledger`, or two parts of `replica`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Lowest first, as each crate's own documentation lists them.
const LEDGER: [&str; 12] = [
    "fault", "failure", "receipt", "rules", "world", "runtime", "engine", "migrate", "legacy",
    "chain", "query", "sandbox",
];

const REPLICA: [&str; 25] = [
    "testing",
    "time",
    "limits",
    "error",
    "emergency",
    "config",
    "sample",
    "stages",
    "job",
    "view",
    "past",
    "event",
    "io",
    "peers",
    "chain",
    "pin",
    "succession",
    "pool",
    "sync",
    "overlay",
    "freshness",
    "health",
    "producer",
    "restart",
    "replica",
];

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

fn sources(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|it| sources(&it.unwrap().path())).collect(),
        Err(_) => {
            Vec::from_iter(path.extension().filter(|it| *it == "rs").map(|_| path.to_owned()))
        }
    }
}

/// The layer of each name that the crate's root has: the layers themselves, and what it re-exports.
fn layers_by_name<'a>(order: &[&'a str], root: &'a str) -> BTreeMap<&'a str, usize> {
    let mut layers: BTreeMap<_, _> = order.iter().copied().zip(0..).collect();
    for export in root.split("pub use ").skip(1).filter_map(|it| it.split(';').next()) {
        if let Some(layer) = order.iter().position(|&it| Some(it) == words(export).next()) {
            layers.extend(words(export.rsplit("::").next().unwrap()).map(|name| (name, layer)));
        }
    }
    layers
}

/// The names that a file takes from the crate's root.
fn imports(source: &str) -> Vec<&str> {
    let paths = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    paths.filter_map(|path| words(path).next()).collect()
}

fn upward_imports(name: &str, order: &[&str]) -> Vec<String> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let root = fs::read_to_string(folder.join("lib.rs")).unwrap();
    let (layers, mut upward) = (layers_by_name(order, &root), Vec::new());
    for file in sources(&folder).iter().filter(|it| !it.ends_with("src/lib.rs")) {
        let path = file.strip_prefix(&folder).unwrap().to_str().unwrap();
        let own = layers.get(words(path).next().unwrap()).expect("each file lies in a layer");
        let source = fs::read_to_string(file).unwrap();
        // A comment may link to anything.
        let source: String =
            source.lines().filter(|it| !it.trim_start().starts_with("//")).collect();
        let higher = imports(&source).into_iter().filter(|name| layers.get(name) > Some(own));
        upward.extend(higher.map(|name| format!("{path} imports {name}")));
    }
    upward
}

#[test]
fn no_layer_of_the_ledger_imports_from_a_higher_one() {
    assert_eq!(upward_imports("ledger", &LEDGER), [""; 0]);
}

#[test]
fn no_part_of_the_replica_imports_from_a_higher_one() {
    assert_eq!(upward_imports("replica", &REPLICA), [""; 0]);
}

#[test]
fn a_re_exported_name_counts_as_its_layer() {
    let layers = layers_by_name(&LEDGER, "pub use chain::state::{Account, State};");
    let imported = imports("use crate::{Result, State};\nuse crate::world::World;");
    assert_eq!(imported, ["Result", "State", "world"]);
    assert!(layers["State"] > layers["world"]);
}

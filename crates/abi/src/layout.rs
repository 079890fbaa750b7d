//! Finds the stored data that an upgrade would lose, or read as something else.
//!
//! A module lists its collections by name, prefix and type, and says which old ones each migration
//! reads. An upgrade *accounts for* a collection of the present module if the new one has it
//! unchanged, or if the migration reads it. Data of still earlier modules is found in the storage.

use std::fmt;

use crate::BadInterface;
use crate::interface::{TYPES_SECTION, custom_section};

/// The SDK's `storage/record.rs` describes it.
const SECTION: &str = "marrowgate.layout";
/// Each prefix has one collection, and this leaves room for a migration that reads them all.
const MAX_ENTRIES: usize = 1_024;

/// Stands for a collection's prefix and types.
type Fingerprint = [u8; 8];

struct Entry {
    /// A module of 0.5.0 or earlier gives none.
    prefix: Option<u8>,
    fingerprint: Fingerprint,
    /// The collection's path, or the name of the migration that reads it.
    path: String,
}

impl Entry {
    fn name(&self) -> &str {
        self.path.rsplit("::").next().unwrap_or_default()
    }
}

#[derive(Default)]
struct Layout {
    own: Vec<Entry>,
    read: Vec<Entry>,
}

impl Layout {
    fn of(wasm: &[u8]) -> Result<Self, BadInterface> {
        if let Some(section) = custom_section(wasm, SECTION)? {
            return Self::decode(section).ok_or(BadInterface::BadLayout);
        }
        let types = custom_section(wasm, TYPES_SECTION)?.unwrap_or_default().as_chunks().0;
        let own = types.iter().filter(|&it| *it != [0; 8]).take(MAX_ENTRIES);
        let unnamed = |&it| Entry { prefix: None, fingerprint: it, path: hex::encode(it) };
        Ok(Self { own: own.map(unnamed).collect(), read: Vec::new() })
    }

    fn decode(mut section: &[u8]) -> Option<Self> {
        let mut layout = Self::default();
        for _ in 0..MAX_ENTRIES {
            let Some((&fingerprint, rest)) = section.split_first_chunk() else { break };
            let (&prefix, rest) = rest.split_first()?;
            let (line, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'\n')?);
            let line = str::from_utf8(line).ok()?;
            let (list, path) = match line.strip_prefix('<') {
                Some(migration) => (&mut layout.read, migration),
                None => (&mut layout.own, line),
            };
            let path = path.escape_debug().to_string();
            list.push(Entry { prefix: Some(prefix), fingerprint, path });
            section = &rest[1..];
        }
        section.is_empty().then_some(layout)
    }

    /// Whether it has the `old` collection, which may have moved to another file or crate.
    fn keeps(&self, old: &Entry) -> bool {
        let Some(new) = self.own.iter().find(|it| it.fingerprint == old.fingerprint) else {
            return false;
        };
        let is_unnamed = old.prefix.is_none() || new.prefix.is_none();
        let is_elsewhere = self.own.iter().any(|it| it.path == old.path);
        is_unnamed || new.path == old.path || (new.name() == old.name() && !is_elsewhere)
    }
}

/// A collection for which an upgrade does not account.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unaccounted {
    /// Its name, or the fingerprint of one whose module gives no names.
    pub name: String,
    /// What would become of its data.
    pub effect: Effect,
}

/// What an upgrade would do with stored data.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// The new module would read it as this other collection.
    ReadAs(String),
    /// The new module would read it as other types.
    Retyped,
    /// The new module would not find it.
    Dropped,
    /// It would be retyped or dropped, and one of the modules does not say enough to tell which.
    RetypedOrDropped,
    /// The collection is new, and would begin with whatever an earlier module left at this prefix.
    /// That is harmless if the storage has nothing there, which the caller must look up.
    Inherits(u8),
}

impl fmt::Display for Unaccounted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = &self.name;
        match &self.effect {
            Effect::ReadAs(other) => write!(f, "{name} would be read as {other}"),
            Effect::Retyped => write!(f, "{name} would be read as other types"),
            Effect::Dropped => write!(f, "{name} would be left behind"),
            Effect::RetypedOrDropped => {
                write!(f, "the collection {name} would be left behind, or read as other types")
            }
            Effect::Inherits(prefix) => write!(
                f,
                "{name} would begin with the data that is already stored at the prefix b'{}'",
                prefix.escape_ascii()
            ),
        }
    }
}

/// What an upgrade from the `old` module to the `new` one, with this `migration`, does not account for.
pub fn unaccounted(
    old: &[u8],
    new: &[u8],
    migration: Option<&str>,
) -> Result<Vec<Unaccounted>, BadInterface> {
    let (old, mut new) = (Layout::of(old)?, Layout::of(new)?);
    new.read.retain(|it| Some(&*it.path) == migration);
    let is_read = |old: &Entry| new.read.iter().any(|it| it.fingerprint == old.fingerprint);
    let has_names = new.own.iter().all(|it| it.prefix.is_some());
    let changed = old.own.iter().filter(|it| !new.keeps(it) && !is_read(it)).map(|old| {
        let effect = match new.own.iter().find(|it| it.prefix == old.prefix) {
            _ if old.prefix.is_none() || !has_names => Effect::RetypedOrDropped,
            Some(new) if new.name() == old.name() && new.fingerprint != old.fingerprint => {
                Effect::Retyped
            }
            Some(new) => Effect::ReadAs(new.path.clone()),
            None => Effect::Dropped,
        };
        Unaccounted { name: old.name().to_owned(), effect }
    });
    let inheriting = new.own.iter().filter_map(|own| {
        let is_at = |it: &Entry| it.prefix == own.prefix || it.fingerprint == own.fingerprint;
        let is_converted = new
            .read
            .iter()
            .any(|it| is_at(it) && old.own.iter().any(|old| old.fingerprint == it.fingerprint));
        let prefix = own.prefix.filter(|_| !old.own.iter().any(is_at) && !is_converted)?;
        Some(Unaccounted { name: own.name().to_owned(), effect: Effect::Inherits(prefix) })
    });
    Ok(changed.chain(inheriting).collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// A prefix, a letter for the types, and a path.
    type Declared<'a> = (char, char, &'a str);

    fn module(entries: &[Declared<'_>]) -> Vec<u8> {
        let line = |(prefix, ty, path): &Declared| format!("{prefix}{ty}......{prefix}{path}\\n");
        let lines = String::from_iter(entries.iter().map(line));
        wat::parse_str(format!(r#"(module (@custom "{SECTION}" "{lines}"))"#)).unwrap()
    }

    fn found(old: &[u8], new: &[Declared<'_>], migration: Option<&str>) -> Vec<String> {
        let found = unaccounted(old, &module(new), migration).unwrap();
        let is_stored = |it: &&Unaccounted| it.effect != Effect::Inherits(b'n');
        found.iter().filter(is_stored).map(ToString::to_string).collect()
    }

    #[test]
    fn each_change_of_name_prefix_or_type_is_named() {
        let old = module(&[('a', 'u', "x::PAID"), ('b', 'u', "x::OWED")]);
        let with = |owed| found(&old, &[('a', 'u', "x::PAID"), owed, ('n', 'u', "x::NEW")], None);
        assert_eq!(with(('b', 'u', "y::moved::OWED")), [""; 0]);
        assert_eq!(with(('b', 'i', "x::OWED")), ["OWED would be read as other types"]);
        assert_eq!(with(('b', 'u', "x::DUE")), ["OWED would be read as x::DUE"]);
        assert_eq!(
            with(('c', 'u', "x::OWED")),
            [
                "OWED would be left behind",
                "OWED would begin with the data that is already stored at the prefix b'c'"
            ]
        );
    }

    #[test]
    fn two_collections_of_one_name_cannot_swap() {
        let old = module(&[('a', 'u', "x::paid::ROWS"), ('b', 'u', "x::owed::ROWS")]);
        let swapped = [('b', 'u', "x::paid::ROWS"), ('a', 'u', "x::owed::ROWS")];
        assert_eq!(found(&old, &swapped, None).len(), 2);
    }

    #[test]
    fn only_the_migration_that_runs_accounts_for_what_it_reads() {
        let old = module(&[('a', 'u', "x::DEBT")]);
        let new = [('a', 'i', "x::DEBT"), ('a', 'u', "<widen"), ('a', 'w', "<other")];
        assert_eq!(found(&old, &new, Some("widen")), [""; 0]);
        for migration in [None, Some("other"), Some("fee")] {
            assert_eq!(found(&old, &new, migration), ["DEBT would be read as other types"]);
        }
    }

    #[test]
    fn a_module_without_names_is_compared_by_its_types() {
        let types = r#"(module (@custom "marrowgate.types" "\00\00\00\00\00\00\00\00au......"))"#;
        let old = wat::parse_str(types).unwrap();
        assert_eq!(found(&old, &[('a', 'u', "x::DEBT")], None), [""; 0]);
        let new = [('a', 'i', "x::DEBT"), ('a', 'u', "<widen")];
        assert_eq!(found(&old, &new, Some("widen")), [""; 0]);
        assert_eq!(found(&old, &new, None).len(), 2);
        let named = module(&[('a', 'u', "x::DEBT")]);
        assert_eq!(unaccounted(&named, &old, None).unwrap(), []);
        assert_eq!(
            unaccounted(&named, &wat::parse_str("(module)").unwrap(), None).unwrap().len(),
            1
        );
    }

    fn versions() -> impl Strategy<Value = Vec<BTreeMap<char, (char, &'static str)>>> {
        let names = Just(vec!["x::A", "x::B", "x::C"]).prop_shuffle();
        let types = prop::array::uniform3(prop::option::of(prop::sample::select(vec!['u', 'i'])));
        let version = (names, types).prop_map(|(names, types)| {
            let declared = ['a', 'b', 'c'].into_iter().zip(types).zip(names);
            declared.filter_map(|((prefix, ty), name)| Some((prefix, (ty?, name)))).collect()
        });
        prop::collection::vec(version, 2..6)
    }

    proptest! {
        /// The storage remembers who wrote each prefix, which no module does.
        #[test]
        fn an_upgrade_is_questioned_exactly_if_data_would_be_misread_or_left(versions in versions()) {
            let build = |it: &BTreeMap<char, (char, &str)>| {
                module(&Vec::from_iter(it.iter().map(|(&prefix, &(ty, name))| (prefix, ty, name))))
            };
            let mut storage = BTreeMap::new();
            for [old, new] in versions.array_windows() {
                storage.extend(old.clone());
                let is_left = old.keys().any(|prefix| !new.contains_key(prefix));
                let is_misread = new.iter().any(|(prefix, reader)| {
                    storage.get(prefix).is_some_and(|writer| writer != reader || !old.contains_key(prefix))
                });
                let found = unaccounted(&build(old), &build(new), None).unwrap();
                let is_questioned = found.iter().any(|it| match it.effect {
                    Effect::Inherits(prefix) => storage.contains_key(&prefix.into()),
                    _ => true,
                });
                prop_assert_eq!(is_questioned, is_left || is_misread);
            }
        }
    }
}

//! Chooses the migration of an upgrade, where the contract's modules leave no doubt.
//!
//! Running a migration twice can spoil the storage as surely as leaving it out, so neither is guessed.

use std::collections::BTreeSet;

use wasmparser::{Parser, Payload};

use crate::{BadInterface, Interface, Kind};

/// The migration of a module that does not describe its interface.
const PLAIN_NAME: &str = "migrate";

/// Why an upgrade must be told which migration to run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum UnclearMigration {
    #[error("the contract has had the migration {0:?} before, so it may have run already")]
    Repeated(String),
    #[error("the module has several new migrations, {0:?}, and an upgrade runs one")]
    Several(Vec<String>),
    #[error(transparent)]
    Interface(#[from] BadInterface),
}

fn migrations(wasm: &[u8]) -> Result<Vec<String>, BadInterface> {
    if let Some(interface) = Interface::of_module(wasm)? {
        let marked = interface.methods.into_iter().filter(|it| it.kind == Kind::Migration);
        return Ok(marked.map(|it| it.name).collect());
    }
    let has_one = Parser::new(0).parse_all(wasm).any(|payload| match payload {
        Ok(Payload::ExportSection(exports)) => {
            exports.into_iter().flatten().any(|it| it.name == PLAIN_NAME)
        }
        _ => false,
    });
    Ok(Vec::from_iter(has_one.then(|| PLAIN_NAME.to_owned())))
}

/// The migrations of the modules that a contract's upgrades have replaced.
#[derive(Debug, Default)]
pub struct PastMigrations(BTreeSet<String>);

impl PastMigrations {
    /// Adds those of one more module.
    pub fn add(&mut self, wasm: &[u8]) {
        self.0.extend(migrations(wasm).unwrap_or_default());
    }
}

/// The migration of the `new` module that neither the `old` one has nor any before it, if it has any.
pub fn migration(
    mut past: PastMigrations,
    old: &[u8],
    new: &[u8],
) -> Result<Option<String>, UnclearMigration> {
    past.add(old);
    let (had, mut has) = (past.0, migrations(new)?);
    let repeated = Vec::from_iter(has.extract_if(.., |name| had.contains(name)));
    match (&has[..], repeated.first()) {
        ([name], _) => Ok(Some(name.clone())),
        ([], Some(name)) => Err(UnclearMigration::Repeated(name.clone())),
        ([], None) => Ok(None),
        _ => Err(UnclearMigration::Several(has)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module(migrations: &[&str]) -> Vec<u8> {
        let method = |name| serde_json::json!({ "name": name, "kind": "migration", "inputs": [], "output": "unit" });
        let interface = serde_json::json!({ "version": 1, "methods": Vec::from_iter(migrations.iter().map(method)) });
        let interface = interface.to_string();
        let text = format!(r#"(module (@custom "marrowgate.interface" {interface:?}))"#);
        wat::parse_str(text).unwrap()
    }

    #[test]
    fn only_the_one_new_migration_is_chosen_unasked() {
        let old = module(&["first"]);
        let chosen = |names| migration(PastMigrations::default(), &old, &module(names));
        assert_eq!(chosen(&[]).unwrap(), None);
        assert_eq!(chosen(&["first", "second"]).unwrap().unwrap(), "second");
        assert!(matches!(chosen(&["first"]), Err(UnclearMigration::Repeated(_))));
        assert!(matches!(chosen(&["a", "b"]), Err(UnclearMigration::Several(_))));
        let plain = wat::parse_str(r#"(module (func (export "migrate")))"#).unwrap();
        assert_eq!(migration(PastMigrations::default(), &old, &plain).unwrap().unwrap(), "migrate");
    }

    #[test]
    fn a_migration_of_replaced_code_is_not_chosen_again() {
        let (with, without) = (module(&["to_cents"]), module(&[]));
        let mut past = PastMigrations::default();
        past.add(&with);
        assert!(matches!(migration(past, &without, &with), Err(UnclearMigration::Repeated(_))));
    }
}

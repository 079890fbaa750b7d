//! Finds the collections of a contract that have one prefix, and so would overwrite each other,
//! and lists the fingerprints of their types.
//!
//! It reads the records that the SDK's `storage/site.rs` leaves in a module built for the survey.
//! The compiler has worked out each prefix, so it does not matter how or where one is written.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

const RECORD: &[u8] = b"marrowgate.site:";
const MADE_AT_RUN_TIME: &[u8] = b"marrowgate.made-at-run-time";

/// Why a contract's collections cannot be kept apart.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadStorage {
    #[error(
        "{} share the prefix b'{}', so they would overwrite each other: give each its own. \
         Declare another contract's collection as a `ForeignMap` or a `ForeignValue`, and read a \
         value's first fields with `heads` or `head`",
        .collections.join(" and "), .prefix.escape_ascii()
    )]
    SharedPrefix { prefix: u8, collections: Vec<String> },
    #[error(
        "`Map::new` or `Value::new` is called at run time, where its prefix cannot be checked: \
         declare each collection as a `const`"
    )]
    MadeAtRunTime,
    #[error(
        "the code at {0} may make several collections, whose prefixes cannot be checked: write \
         `const NAME: … = …::new(PREFIX)` for each, or mark the `const fn` `#[track_caller]`"
    )]
    Indirect(String),
}

/// Where a collection is declared.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Site<'a> {
    prefix: u8,
    file: &'a str,
    line: u32,
    column: u32,
    fingerprint: [u8; 8],
}

/// Checks the module that was built for the survey from the project in `dir`, and gives the
/// fingerprints of its collections.
pub(crate) fn check(module: &[u8], dir: &Path) -> Result<Vec<u8>, BadStorage> {
    let after = |mark| (0..module.len()).filter_map(move |at| module[at..].strip_prefix(mark));
    if after(MADE_AT_RUN_TIME).next().is_some() {
        return Err(BadStorage::MadeAtRunTime);
    }
    let sites = Vec::from_iter(after(RECORD).filter_map(Site::read).collect::<BTreeSet<_>>());
    // Two collections that one place makes with one prefix would leave the same record.
    if let Some(site) =
        sites.iter().find(|it| it.source(dir).is_some_and(|it| name_in(&it).is_none()))
    {
        return Err(BadStorage::Indirect(site.to_string()));
    }
    let shared = sites.chunk_by(|a, b| a.prefix == b.prefix).find(|sites| sites.len() > 1);
    let fingerprints = sites.iter().flat_map(|site| site.fingerprint).collect();
    shared.map_or(Ok(fingerprints), |sites| {
        let collections =
            sites.iter().map(|site| match site.source(dir).as_deref().and_then(name_in) {
                Some(name) => format!("{name} ({site})"),
                None => format!("the collection at {site}"),
            });
        Err(BadStorage::SharedPrefix {
            prefix: sites[0].prefix,
            collections: collections.collect(),
        })
    })
}

impl<'a> Site<'a> {
    fn read(record: &'a [u8]) -> Option<Self> {
        let (&prefix, rest) = record.split_first()?;
        let (&fingerprint, rest) = rest.split_first_chunk()?;
        let (&line, rest) = rest.split_first_chunk()?;
        let (&column, rest) = rest.split_first_chunk()?;
        let file = std::ffi::CStr::from_bytes_until_nul(rest).ok()?.to_str().ok()?;
        let [line, column] = [line, column].map(u32::from_le_bytes);
        Some(Self { prefix, file, line, column, fingerprint })
    }

    /// Its file up to the site, if that can be read.
    fn source(&self, dir: &Path) -> Option<String> {
        // The path is relative to the workspace, which may begin above the project.
        let read = |root: &Path| std::fs::read_to_string(root.join(self.file)).ok();
        let source = dir.canonicalize().ok()?.ancestors().find_map(read)?;
        let mut lines = source.split_inclusive('\n');
        let mut before: String = lines.by_ref().take(self.line as usize - 1).collect();
        before.extend(lines.next()?.chars().take(self.column as usize - 1));
        Some(before)
    }
}

/// The name of the `const` or `static` whose value is being written where `source` ends.
fn name_in(source: &str) -> Option<&str> {
    let declaration = &source[source.rfind("const ").max(source.rfind("static "))?..];
    let (head, value) = declaration.split_once('=')?;
    let name = head.split_once(' ')?.1.split_once(':')?.0.trim();
    let is_name = name.chars().all(|c| c.is_alphanumeric() || c == '_');
    (is_name && !value.contains(';')).then_some(name)
}

impl fmt::Display for Site<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.file, self.line)
    }
}

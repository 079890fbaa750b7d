//! Finds the collections of a contract that have one prefix, and so would overwrite each other,
//! and lists the fingerprints of their types.
//!
//! It reads the records that the SDK's `storage/site.rs` leaves in a module built for the survey.
//! The compiler has worked out each prefix, so it does not matter how or where one is written.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use proc_macro2::LineColumn;
use unicode_width::UnicodeWidthChar;
use wasmparser::{BinaryReaderError, Parser, Payload};

use crate::declaration::sole_constant;
use crate::inclusion::Inclusions;

const RECORD: &[u8] = b"marrowgate.site:";
const MADE_AT_RUN_TIME: &[u8] = b"marrowgate.made-at-run-time";
const SURVEYED: &[u8] = b"marrowgate.surveyed";
const TAB_COLUMNS: usize = 4;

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
         `const NAME: … = …::new(PREFIX)` for each, outside any trait or generic type, or mark \
         the `const fn` `#[track_caller]`"
    )]
    Indirect(String),
    #[error(
        "the constant at {0} keeps only a part of a value that holds collections, whose prefixes \
         then cannot be checked: use the whole constant, or declare each collection by itself"
    )]
    Split(String),
    #[error(
        "the collection at {0} is in a file that several modules are made of, so they would \
         overwrite each other: give each module's its own prefix"
    )]
    Repeated(String),
    #[error(
        "the collection at {0} is in a file that several modules may be made of, since a macro, \
         `cfg_attr` or a computed path names files: declare it in `src/lib.rs`, or write each \
         `mod` and `include!` out"
    )]
    Uncounted(String),
}

/// Where a collection is declared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Site<'a> {
    prefix: u8,
    file: &'a str,
    line: u32,
    column: u32,
    fingerprint: [u8; 8],
}

/// The bytes of each constant in a module that was built for the survey.
pub(crate) fn constants(module: &[u8]) -> Result<Vec<&[u8]>, BinaryReaderError> {
    for payload in Parser::new(0).parse_all(module) {
        if let Payload::DataSection(segments) = payload? {
            return segments.into_iter().map(|segment| Ok(segment?.data)).collect();
        }
    }
    Ok(Vec::new())
}

/// Checks the [`constants`] of the project in `dir`, and gives the fingerprints of its collections,
/// unless its SDK is too old to tell.
pub(crate) fn check(
    constants: &[&[u8]],
    dir: &Path,
    inclusions: &Inclusions,
) -> Result<Option<Vec<u8>>, BadStorage> {
    let mut is_surveyed = false;
    // A constant is there once for each part of the module that uses it.
    let mut most_in_one = BTreeMap::new();
    for bytes in constants {
        let after = |mark| (0..bytes.len()).filter_map(move |at| bytes[at..].strip_prefix(mark));
        if after(MADE_AT_RUN_TIME).next().is_some() {
            return Err(BadStorage::MadeAtRunTime);
        }
        is_surveyed |= after(SURVEYED).next().is_some();
        let own = Vec::from_iter(after(RECORD).filter_map(Site::read));
        for &site in &own {
            let most = most_in_one.entry(site).or_insert(0);
            *most = own.iter().filter(|&&other| other == site).count().max(*most);
        }
    }
    let sites = Vec::from_iter(most_in_one.into_iter().flat_map(|(site, count)| vec![site; count]));
    // Two constants that one place makes with one prefix would leave the same record.
    if let Some(site) = sites.iter().find(|site| site.name(dir) == Some(None)) {
        return Err(BadStorage::Indirect(site.to_string()));
    }
    // So would two copies of a file, which must therefore leave a record each.
    let is_repeated = |site: &&Site<'_>| {
        let records = sites.iter().filter(|other| other.source(dir) == site.source(dir));
        let records =
            records.filter(|other| (other.line, other.column) == (site.line, site.column));
        site.source(dir).is_some_and(|file| inclusions.copies(&file) > records.count())
    };
    if let Some(site) = sites.iter().find(is_repeated) {
        return Err(BadStorage::Repeated(site.to_string()));
    }
    let is_uncounted =
        |it: &&Site<'_>| it.source(dir).is_some_and(|it| inclusions.may_miss_copies(&it));
    if let Some(site) = sites.iter().find(is_uncounted) {
        return Err(BadStorage::Uncounted(site.to_string()));
    }
    let shared = sites.chunk_by(|a, b| a.prefix == b.prefix).find(|sites| sites.len() > 1);
    let fingerprints = sites.iter().flat_map(|site| site.fingerprint).collect();
    shared.map_or(Ok((is_surveyed || !sites.is_empty()).then_some(fingerprints)), |sites| {
        let collections = sites.iter().map(|site| match site.name(dir).flatten() {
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

    /// Its file, whose path is relative to the workspace. That may begin above the project.
    fn source(&self, dir: &Path) -> Option<PathBuf> {
        dir.canonicalize().ok()?.ancestors().find_map(|it| it.join(self.file).canonicalize().ok())
    }

    /// If its file can be read: the name of its constant, unless it may make several.
    fn name(&self, dir: &Path) -> Option<Option<String>> {
        let source = std::fs::read_to_string(self.source(dir)?).ok()?;
        // The compiler counts columns as it shows them, and the parser counts characters.
        let line = source.lines().nth(self.line as usize - 1).unwrap_or_default();
        let ends = line.chars().scan(0, |end, c| {
            *end += if c == '\t' { TAB_COLUMNS } else { c.width().unwrap_or(1) };
            Some(*end)
        });
        let column = ends.take_while(|&end| end < self.column as usize).count();
        let place = LineColumn { line: self.line as usize, column };
        Some(syn::parse_file(&source).ok().and_then(|file| sole_constant(&file, place)))
    }
}

impl fmt::Display for Site<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.file, self.line)
    }
}

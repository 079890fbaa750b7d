//! Finds the collections of a module that have one prefix, and so would overwrite each other.
//!
//! It reads the records and tags that the SDK's `storage/record.rs` describes. The compiler has
//! worked out each prefix and expanded each declaration, so it does not matter how one is written.
//!
//! A node checks this before it accepts a module. It is no rule of blocks, since it guards only the author.

use std::collections::BTreeSet;

use wasmparser::{BinaryReaderError, Operator, Parser, Payload};

/// The custom section that holds the records.
pub const SECTION: &str = "marrowgate.collections";
/// What the name of each function begins with that is exported only to keep a record.
pub const ANCHOR: &str = "marrowgate.collection ";
const TAG_MARK: [u8; 4] = [0x9d, 0xf6, 0xc1, 0x6b];

type Tag = [u8; 8];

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
        "a collection with the prefix b'{}' cannot be checked against the others: make it a `const` \
         of its own, and write `#[collection]` above that. Only a `const NAME: … = Map::new(…)` or \
         `Value::new(…)` in or right beside the `#[contract]` module can do without",
        .0.escape_ascii()
    )]
    Unrecorded(u8),
    #[error("the module's section {SECTION} is malformed")]
    BadSection,
    #[error("the module is malformed: {0}")]
    Malformed(String),
}

struct Record<'a> {
    tag: Tag,
    prefix: u8,
    path: &'a str,
}

/// Checks that no two collections of a module have one prefix, and tells whether it has the records
/// for that. One that `contract build` has checked has none, and nor has one without the SDK.
pub fn check_storage(module: &[u8]) -> Result<bool, BadStorage> {
    // What is malformed in another kind of module is for the chain to say.
    let section = Parser::new(0).parse_all(module).map_while(Result::ok).find_map(|it| match it {
        Payload::CustomSection(custom) if custom.name() == SECTION => Some(custom.data()),
        _ => None,
    });
    let Some(section) = section else { return Ok(false) };
    let mut records = records(section).ok_or(BadStorage::BadSection)?;
    records.sort_by_key(|record| (record.prefix, record.path));
    if let Some(shared) = records.chunk_by(|a, b| a.prefix == b.prefix).find(|it| it.len() > 1) {
        let collections = shared.iter().map(|record| record.path.escape_debug().to_string());
        let (prefix, collections) = (shared[0].prefix, collections.collect());
        return Err(BadStorage::SharedPrefix { prefix, collections });
    }
    let tags = tags(module).map_err(|it| BadStorage::Malformed(it.to_string()))?.into_iter();
    let unrecorded = tags.filter(|tag| !records.iter().any(|record| record.tag == *tag));
    match unrecorded.map(|[_, _, _, prefix, ..]| prefix).min() {
        None => Ok(true),
        Some(0) => Err(BadStorage::MadeAtRunTime),
        Some(prefix) => Err(BadStorage::Unrecorded(prefix)),
    }
}

fn records(mut section: &[u8]) -> Option<Vec<Record<'_>>> {
    let mut records = Vec::new();
    while !section.is_empty() {
        let (&tag, rest) = section.split_first_chunk()?;
        let (&prefix, rest) = rest.split_first()?;
        let (path, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'\n')?);
        records.push(Record { tag, prefix, path: str::from_utf8(path).ok()? });
        section = &rest[1..];
    }
    Some(records)
}

/// The tags of the collections that the module uses. Each is a constant in its code or its data.
fn tags(module: &[u8]) -> Result<BTreeSet<Tag>, BinaryReaderError> {
    let mut tags = BTreeSet::new();
    let mut consider = |bytes: Tag| tags.extend(bytes.ends_with(&TAG_MARK).then_some(bytes));
    for payload in Parser::new(0).parse_all(module) {
        match payload? {
            Payload::CodeSectionEntry(body) => {
                for operator in body.get_operators_reader()? {
                    if let Operator::I64Const { value } = operator? {
                        consider(value.to_le_bytes());
                    }
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    segment?.data.array_windows().copied().for_each(&mut consider);
                }
            }
            _ => {}
        }
    }
    Ok(tags)
}

//! The description of a contract's methods and events.
//!
//! A parsed type is written out in place and has no name, so none can refer to itself. The JSON
//! parser's limit on nesting therefore bounds every recursion over one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use wasmparser::{Parser, Payload};

use crate::{BadInterface, BadValue, UnknownMethod, shared_types};

/// The custom section that holds a module's interface, as JSON.
pub const SECTION: &str = "marrowgate.interface";
/// The custom section in which a module lists the types of its collections.
pub(crate) const TYPES_SECTION: &str = "marrowgate.types";

/// Whether a module lists the types of its collections, without which no read of them is checked.
pub fn lists_types(wasm: &[u8]) -> Result<bool, BadInterface> {
    Ok(custom_section(wasm, TYPES_SECTION)?.is_some())
}

/// Whether a module declares a board, which is then its contract's authority.
pub fn declares_board(wasm: &[u8]) -> Result<bool, BadInterface> {
    Ok(custom_section(wasm, "marrowgate.board")?.is_some())
}

pub(crate) fn custom_section<'a>(
    wasm: &'a [u8],
    name: &str,
) -> Result<Option<&'a [u8]>, BadInterface> {
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload.map_err(|error| BadInterface::NotAModule(error.to_string()))?;
        if let Payload::CustomSection(section) = payload
            && section.name() == name
        {
            return Ok(Some(section.data()));
        }
    }
    Ok(None)
}
/// The latest version of the section. It differs from the first only in its [`shared_types`].
pub(crate) const VERSION: u32 = 2;
pub(crate) const MAX_SECTION_BYTES: usize = 64 * 1024;

/// What a contract offers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interface {
    /// The version of this format.
    pub version: u32,
    /// Its methods.
    pub methods: Vec<Method>,
    /// The name of each event, and the type of its data.
    #[serde(default)]
    pub events: Vec<Field>,
}

/// An exported function.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method {
    /// The name of the export.
    pub name: String,
    /// How it is meant to be run.
    pub kind: Kind,
    /// The arguments, whose encodings in this order make up the input.
    pub inputs: Vec<Field>,
    /// The type of the output.
    pub output: Type,
}

/// How a method is meant to be run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// By a transaction.
    Call,
    /// By one node, free of charge, changing nothing.
    View,
    /// By an upgrade to this module.
    Migration,
}

/// A named argument, field, variant or event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// Its name.
    pub name: String,
    /// Its type.
    #[serde(rename = "type")]
    pub ty: Type,
}

/// The type of a borsh value, which also fixes its form in JSON.
///
/// Integers of 64 bits or more are decimal strings, since JavaScript would round them as numbers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the primitive types are Rust's")]
pub enum Type {
    /// No bytes; `null`.
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    String,
    /// A length and that many bytes; hexadecimal.
    Bytes,
    /// 32 bytes; bech32m.
    Address,
    /// Base units in 128 bits; a decimal string.
    Amount,
    /// Exactly this many bytes; hexadecimal.
    FixedBytes(u32),
    /// A length and that many items; an array.
    List(Box<Type>),
    /// `null` or the value, which is `[value]` if it could itself be `null`. As a field it may be
    /// left out.
    Option(Box<Type>),
    /// An array.
    Tuple(Vec<Type>),
    /// An object.
    Struct(Vec<Field>),
    /// `"Name"` for a variant of type [`Type::Unit`], otherwise `{"Name": value}`.
    Enum(Vec<Field>),
}

impl Type {
    /// Whether a value can be `null` in JSON, and so could be taken for an empty option around it.
    pub(crate) fn may_be_null(&self) -> bool {
        matches!(self, Self::Unit | Self::Option(_))
    }

    fn check_names(&self) -> Result<(), BadInterface> {
        match self {
            Self::List(inner) | Self::Option(inner) => inner.check_names(),
            Self::Tuple(parts) => parts.iter().try_for_each(Self::check_names),
            Self::Struct(fields) | Self::Enum(fields) => check_fields(fields),
            _ => Ok(()),
        }
    }
}

fn check_fields(fields: &[Field]) -> Result<(), BadInterface> {
    check_distinct(fields.iter().map(|field| &field.name))?;
    fields.iter().try_for_each(|field| field.ty.check_names())
}

/// JSON goes by name, so of two things with one name it would reach only one.
fn check_distinct<'a>(mut names: impl Iterator<Item = &'a String>) -> Result<(), BadInterface> {
    let mut seen = BTreeSet::new();
    let repeated = names.find(|&name| !seen.insert(name));
    repeated
        .map_or(Ok(()), |name| Err(BadInterface::Malformed(format!("{name:?} names two things"))))
}

impl Interface {
    /// The interface of a module, if it carries one.
    pub fn of_module(wasm: &[u8]) -> Result<Option<Self>, BadInterface> {
        custom_section(wasm, SECTION)?.map(Self::parse).transpose()
    }

    /// Reads the content of the section [`SECTION`].
    pub fn parse(section: &[u8]) -> Result<Self, BadInterface> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }

        if section.len() > MAX_SECTION_BYTES {
            return Err(BadInterface::TooLarge(section.len()));
        }
        let malformed = |error: serde_json::Error| BadInterface::Malformed(error.to_string());
        let interface: Self = match serde_json::from_slice(section).map_err(malformed)? {
            Versioned { version: 1 } => serde_json::from_slice(section).map_err(malformed)?,
            Versioned { version: VERSION } => {
                let shared = serde_json::from_slice(section).map_err(malformed)?;
                serde_json::from_str(&shared_types::written_out(shared)?).map_err(malformed)?
            }
            Versioned { version } => return Err(BadInterface::Version(version)),
        };
        check_distinct(interface.methods.iter().map(|method| &method.name))?;
        check_fields(&interface.events)?;
        for method in &interface.methods {
            check_fields(&method.inputs).and_then(|()| method.output.check_names())?;
        }
        Ok(interface)
    }

    /// The method with this name.
    pub fn method(&self, name: &str) -> Result<&Method, UnknownMethod> {
        self.methods.iter().find(|method| method.name == name).ok_or_else(|| UnknownMethod {
            name: name.to_owned(),
            known: self.methods.iter().map(|method| method.name.clone()).collect(),
        })
    }

    /// The type of the data of the event with this name.
    pub fn event(&self, name: &str) -> Option<&Type> {
        self.events.iter().find(|event| event.name == name).map(|event| &event.ty)
    }
}

impl Method {
    /// The input for an object of arguments by name. `null` stands for no arguments.
    pub fn encode_input(&self, json: &Value) -> Result<Vec<u8>, BadValue> {
        let none = Value::Object(Map::new());
        self.input_type().encode(if json.is_null() { &none } else { json })
    }

    /// The arguments in an input.
    pub fn decode_input(&self, bytes: &[u8]) -> Result<Value, BadValue> {
        self.input_type().decode(bytes)
    }

    /// The value in an output.
    pub fn decode_output(&self, bytes: &[u8]) -> Result<Value, BadValue> {
        self.output.decode(bytes)
    }

    /// The type of its input.
    pub fn input_type(&self) -> Type {
        Type::Struct(self.inputs.clone())
    }
}

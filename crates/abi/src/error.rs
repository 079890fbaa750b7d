//! Why an interface or a value is refused.

use std::fmt;

use crate::interface::{MAX_SECTION_BYTES, SECTION, VERSION};

/// Why a module's interface cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadInterface {
    #[error("the section `marrowgate.layout` is not a list of collections")]
    BadLayout,
    #[error("this is not a WebAssembly module: {0}")]
    NotAModule(String),
    #[error("the section `{SECTION}` has {0} bytes, and the limit is {MAX_SECTION_BYTES}")]
    TooLarge(usize),
    #[error("the section `{SECTION}` is not an interface: {0}")]
    Malformed(String),
    #[error("the interface has version {0}, and this program reads version {VERSION}: update it")]
    Version(u32),
}

/// The interface has no method of that name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the contract has no method {name:?}; it has {known:?}")]
pub struct UnknownMethod {
    pub(crate) name: String,
    pub(crate) known: Vec<String>,
}

/// A value does not have the type that the interface gives it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct BadValue {
    /// The way to the value, innermost part first.
    path: Vec<String>,
    problem: String,
    is_too_large: bool,
}

impl BadValue {
    pub(crate) fn new(problem: impl fmt::Display) -> Self {
        Self { path: Vec::new(), problem: problem.to_string(), is_too_large: false }
    }

    pub(crate) fn too_large(limit_bytes: usize) -> Self {
        let problem = format!("the value takes over {limit_bytes} bytes when it is encoded");
        Self { is_too_large: true, ..Self::new(problem) }
    }

    /// Whether its encoding was given up for its size.
    pub fn is_too_large(&self) -> bool {
        self.is_too_large
    }

    pub(crate) fn in_field(mut self, name: &str) -> Self {
        self.path.push(format!(".{}", name.escape_debug()));
        self
    }

    pub(crate) fn at_index(mut self, index: usize) -> Self {
        self.path.push(format!("[{index}]"));
        self
    }
}

impl fmt::Display for BadValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.path.is_empty() {
            let path: String = self.path.iter().rev().map(String::as_str).collect();
            write!(f, "at `{}`: ", path.strip_prefix('.').unwrap_or(&path))?;
        }
        f.write_str(&self.problem)
    }
}

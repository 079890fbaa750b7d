//! A failure's stack, held so that a block full of failures takes little memory.
//!
//! Under rules 4 no effort counts a stack, and one block can have over 100,000 with 4 KB of names each. But those
//! names come from the few modules that the block has paid to load. So each name is held once: a
//! stack that is made shares the module's, and one that is decoded shares those decoded lately.

use std::io;
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_vm::StackFrame;
use quick_cache::{Weighter, sync::Cache};

/// Several times the code that a block can run without loading more.
const NAMES_BYTES: u64 = 16 << 20;
/// What a name takes in the cache beside its text.
const ENTRY_BYTES: u64 = 80;

/// Decoding has no context in which to keep them. The cache never shows in a result.
static NAMES: LazyLock<Cache<Arc<str>, Arc<str>, ByLength>> =
    LazyLock::new(|| Cache::with_weighter(1 << 16, NAMES_BYTES, ByLength));

#[derive(Clone)]
struct ByLength;

impl Weighter<Arc<str>, Arc<str>> for ByLength {
    fn weight(&self, name: &Arc<str>, _: &Arc<str>) -> u64 {
        ENTRY_BYTES + name.len() as u64
    }
}

fn shared(name: Arc<str>) -> Arc<str> {
    NAMES.get(&name).unwrap_or_else(|| {
        NAMES.insert(name.clone(), name.clone());
        name
    })
}

/// The innermost functions that were running, innermost first. Clones share it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct Stack(Arc<[StackFrame]>);

impl Deref for Stack {
    type Target = [StackFrame];

    fn deref(&self) -> &[StackFrame] {
        &self.0
    }
}

impl FromIterator<StackFrame> for Stack {
    fn from_iter<I: IntoIterator<Item = StackFrame>>(frames: I) -> Self {
        Self(frames.into_iter().collect())
    }
}

impl BorshDeserialize for Stack {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let frames = Vec::<StackFrame>::deserialize_reader(input)?.into_iter();
        Ok(frames.map(|frame| StackFrame { name: frame.name.map(shared), ..frame }).collect())
    }
}

//! The bytes of a chunk in memory.

use std::{ops::Deref, sync::Arc};

/// Enough for a branch whose keys share 8 bytes. With more, a cell would take a third cache line.
const INLINE_BYTES: usize = 30;

/// Cheap to clone. A branch's is short, and lies beside its links so that it costs no allocation
/// and no further miss of the processor's cache.
#[derive(Clone)]
pub(crate) enum Body {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<[u8]>),
}

impl Body {
    pub(crate) fn into_shared(self) -> Arc<[u8]> {
        if let Self::Shared(bytes) = self { bytes } else { self[..].into() }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if let Self::Shared(bytes) = self { bytes.len() } else { 0 }
    }
}

impl From<&[u8]> for Body {
    fn from(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        let Some(used) = inline.get_mut(..bytes.len()) else { return Self::Shared(bytes.into()) };
        used.copy_from_slice(bytes);
        Self::Inline(bytes.len() as u8, inline)
    }
}

impl Deref for Body {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Self::Shared(bytes) => bytes,
        }
    }
}

//! What a module carries so that its collections' prefixes can be checked after linking.
//!
//! Each declaration leaves a *record* in the section `marrowgate.collections`. The compiler expands
//! a declaration once for each module that holds it, so a file that is used twice leaves two.
//!
//! No record can be made for a bare `Map::new`, so that gives the collection a *tag*, which every
//! use puts into the module. `#[collection]` removes the tag, and `#[contract]` names it in the
//! record that it makes for a constant beside it. Any other tag in a module is that of a collection
//! with no record, and the devkit refuses it.
//!
//! A tag is eight bytes: a hash of the place in three, the prefix, and `TAG_MARK`. A record is the
//! tag or eight zeros, the prefix, and the constant's path, which a line feed ends.
//!
//! The section `marrowgate.layout` stays in the module, so that an upgrade can be checked. For each
//! collection it has the fingerprint, the prefix and the path, which a line feed ends. For each one that a
//! migration reads it has the same, with `<` and the migration's name in place of the path.
//!
//! With `--cfg marrowgate_checked` a module has none of these, and no list of types. That saves a few bytes
//! and instructions, for a project that checks another build of the same source with the devkit.

use core::hint::black_box;

use super::INITIALISED_KEY;
use super::types::Fingerprint;

pub(super) const IS_RECORDED: bool = cfg!(all(target_arch = "wasm32", not(marrowgate_checked)));
/// Bytes that are in no text, and that a module is unlikely to hold by chance.
const TAG_MARK: [u8; 4] = [0x9d, 0xf6, 0xc1, 0x6b];

/// It takes no room where nothing is recorded.
#[derive(Clone, Copy)]
pub(super) struct Tag([u64; IS_RECORDED as usize]);

impl Tag {
    pub(super) const NONE: Self = Self([0; _]);

    #[track_caller]
    pub(super) const fn of(prefix: u8) -> Self {
        assert!(prefix != INITIALISED_KEY[0], "the prefix 0 is the SDK's own");
        let mark = (u32::from_le_bytes(TAG_MARK) as u64) << 32;
        if IS_RECORDED {
            // This tag, with the prefix 0, is linked only if a collection is made at run time.
            black_box(mark);
        }
        let at = core::panic::Location::caller();
        let place = Fingerprint::EMPTY.text(at.file()).number(at.line() as usize);
        let place = place.number(at.column() as usize).0;
        Self([mark | ((prefix as u64) << 24) | ((place ^ (place >> 32)) & 0xff_ffff); _])
    }

    /// Keeps the optimiser from dropping the tag.
    #[inline]
    pub(super) fn keep(self) {
        if let Some(&tag @ 1..) = self.0.first() {
            black_box(tag);
        }
    }
}

/// What the macros put into a module for one collection.
pub struct Record {
    pub(super) tag: Tag,
    pub(super) prefix: u8,
    pub(super) fingerprint: Fingerprint,
}

impl Record {
    pub const fn len(path: &str) -> usize {
        size_of::<u64>() + 1 + path.len()
    }

    pub const fn bytes<const LEN: usize>(&self, path: &str) -> [u8; LEN] {
        self.line(if let Some(&tag) = self.tag.0.first() { tag } else { 0 }, path)
    }

    pub const fn layout<const LEN: usize>(&self, path: &str) -> [u8; LEN] {
        self.line(self.fingerprint.0, path)
    }

    const fn line<const LEN: usize>(&self, number: u64, path: &str) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        let (head, rest) = bytes.split_at_mut(size_of::<u64>());
        head.copy_from_slice(&number.to_le_bytes());
        rest[0] = self.prefix;
        rest.split_at_mut(1).1.copy_from_slice(path.as_bytes());
        bytes
    }

    pub const fn fingerprint(&self) -> [u8; 8] {
        self.fingerprint.0.to_le_bytes()
    }
}

/// Leaves the record of the collection `$name`, and its entry in the list of types. With no name it
/// leaves those of the SDK's own prefix 0, so that a module with no collection has both sections.
#[cfg(all(target_arch = "wasm32", not(marrowgate_checked)))]
#[doc(hidden)]
#[macro_export]
macro_rules! __record {
    () => {
        const _: () = {
            #[unsafe(link_section = "marrowgate.collections")]
            static __RECORD: [u8; 10] = *b"\0\0\0\0\0\0\0\0\0\n";
            #[unsafe(link_section = "marrowgate.types")]
            static __TYPE: [u8; 8] = [0; 8];
        };
    };
    ($name:ident read by $migration:literal) => {
        $crate::__record!($name in layout as concat!("<", $migration, "\n"));
    };
    ($name:ident in layout as $path:expr) => {
        const _: () = {
            #[unsafe(link_section = "marrowgate.layout")]
            static __LAYOUT: [u8; $crate::storage::record::Record::len($path)] =
                $name.record().layout($path);
        };
    };
    ($name:ident) => {
        const _: () = {
            const __PATH: &str = concat!(module_path!(), "::", stringify!($name), "\n");
            #[unsafe(link_section = "marrowgate.collections")]
            static __RECORD: [u8; $crate::storage::record::Record::len(__PATH)] =
                $name.record().bytes(__PATH);
            #[unsafe(link_section = "marrowgate.types")]
            static __TYPE: [u8; 8] = $name.record().fingerprint();
            $crate::__record!($name in layout as __PATH);
            // The linker leaves out the parts of a library from which nothing is exported or called.
            #[unsafe(export_name = concat!(
                "marrowgate.collection ", module_path!(), "::", stringify!($name), " ", line!()
            ))]
            extern "C" fn __anchor() {}
        };
    };
}

#[cfg(not(all(target_arch = "wasm32", not(marrowgate_checked))))]
#[doc(hidden)]
#[macro_export]
macro_rules! __record {
    ($($anything:tt)*) => {};
}

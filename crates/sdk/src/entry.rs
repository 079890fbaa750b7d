//! What an export does around the author's function. Only generated code calls this.

use alloc::vec;
use alloc::vec::Vec;

use borsh::io::{self, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::interface::Describe;
use crate::storage::{INITIALISED_KEY, OWN_STORE};
use crate::{Amount, OrFail, context, host, is_contract, require};

/// Most inputs and values are shorter, and are read with one host call and no allocation.
pub(crate) const SHORT_BYTES: usize = 256;

/// What every export does first.
#[inline(always)]
pub fn begin() {
    #[cfg(all(target_arch = "wasm32", feature = "std"))]
    crate::runtime::catch_panics();
}

/// Only an upgrade runs a method as a call of the contract to itself.
pub fn require_upgrade() {
    let context = context();
    require!(
        context.caller == context.contract,
        "this method is a migration: only an upgrade runs it"
    );
}

/// A view may be long, and as a transaction it would let anyone lock the contract.
pub fn require_view() {
    require!(context().held_ms == 0, "this method is a view: read it instead of calling it");
}

pub fn require_first_init() {
    let context = context();
    require!(context.caller == context.deployer, "only the deployer may initialise the contract");
    let is_first = host::storage_get(OWN_STORE, INITIALISED_KEY, &mut []).is_none();
    require!(is_first, "the contract is already initialised");
    host::storage_set(INITIALISED_KEY, &[]);
}

/// A call through another contract passes those that wait for this one, which a method must expect.
pub fn refuse_contracts() {
    require!(!is_contract(&context().caller), "this method is not open to other contracts");
}

pub fn refuse_value() {
    require!(context().value == Amount::ZERO, "this method takes no money: attach none");
}

pub fn read_input<T: BorshDeserialize + BorshSerialize + Describe>(max_bytes: usize) -> T {
    let (mut short, mut long) = ([0; SHORT_BYTES], Vec::new());
    let bytes = input_bytes(max_bytes, &mut short, &mut long);
    let arguments = borsh::from_slice(bytes)
        .or_fail("the input does not have the types of the method's arguments");
    if const { T::SHAPE.has_keys() } {
        // Decoding drops a repeated key, and nothing else, so the lengths tell.
        let is_whole = borsh::object_length(&arguments).is_ok_and(|len| len == bytes.len());
        require!(is_whole, "a map or a set in the input has the same key twice");
    }
    arguments
}

fn input_bytes<'a>(max_bytes: usize, short: &'a mut [u8], long: &'a mut Vec<u8>) -> &'a [u8] {
    let len = host::input(short);
    require!(len <= max_bytes, "the input has {len} bytes, and this method takes {max_bytes}");
    short.get(..len).unwrap_or_else(|| {
        *long = vec![0; len];
        host::input(long);
        long
    })
}

pub fn write_output<T: BorshSerialize>(value: &T) {
    with_encoding(value, host::output);
}

/// Lends out the encoding of `value`. A short one is made on the stack: the first allocation of a
/// call grows the memory, which costs more than most short calls do otherwise.
pub(crate) fn with_encoding<R>(value: &impl BorshSerialize, using: impl FnOnce(&[u8]) -> R) -> R {
    let mut encoding = Encoding { short: [0; SHORT_BYTES], short_len: 0, long: Vec::new() };
    value.serialize(&mut encoding).or_fail("the value cannot be encoded");
    using(if encoding.long.is_empty() {
        &encoding.short[..encoding.short_len]
    } else {
        &encoding.long
    })
}

/// The bytes are in `short` until they outgrow it, and from then on all in `long`.
struct Encoding {
    short: [u8; SHORT_BYTES],
    short_len: usize,
    long: Vec<u8>,
}

impl Encoding {
    #[inline(never)]
    fn push(&mut self, bytes: &[u8]) {
        if self.long.is_empty() {
            if let Some(room) = self.short.get_mut(self.short_len..self.short_len + bytes.len()) {
                room.copy_from_slice(bytes);
                self.short_len += bytes.len();
                return;
            }
            self.long.extend_from_slice(&self.short[..self.short_len]);
        }
        self.long.extend_from_slice(bytes);
    }
}

impl Write for Encoding {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.push(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

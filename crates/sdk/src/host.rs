//! The functions that the chain offers, made safe. This is the SDK's only unsafe code.
//!
//! The host touches only the ranges that it is given, and keeps no pointer. So each call below is
//! sound because its pointers and lengths come from live slices or arrays.

#![allow(unsafe_code)]

macro_rules! imports {
    ($(fn $name:ident($($argument:ident: $ty:ty),*) $(-> $result:ty)?;)*) => {
        #[cfg(target_arch = "wasm32")]
        #[link(wasm_import_module = "marrowgate")]
        unsafe extern "C" {
            $(pub(super) fn $name($($argument: $ty),*) $(-> $result)?;)*
        }
        $(
            #[cfg(not(target_arch = "wasm32"))]
            #[allow(clippy::too_many_arguments, reason = "they are the host's")]
            pub(super) unsafe fn $name($(_: $ty),*) $(-> $result)? {
                panic!("`{}` needs a chain: build the contract for wasm32", stringify!($name))
            }
        )*
    };
}

mod raw {
    imports! {
        fn input(out: *mut u8, cap: usize) -> usize;
        fn output(bytes: *const u8, len: usize);
        fn context(out: *mut u8);
        fn origin(out: *mut [u64; 4]);
        fn is_contract(address: *const u8) -> u32;
        fn halt_at(time_ms: *const u64, out: *mut [u64; 2]) -> i32;
        fn landed_at(sender: *const u8, nonce: *const u64, out: *mut [u64; 2]) -> i32;
        fn give_way(store: u32);
        fn last_loss(out: *mut [u8; 40]) -> i32;
        fn caller_was_rekeyed() -> u32;
        fn event(name: *const u8, name_len: usize, data: *const u8, data_len: usize);
        fn storage_get(store: u32, key: *const u8, key_len: usize, out: *mut u8, cap: usize) -> i32;
        fn storage_set(key: *const u8, key_len: usize, value: *const u8, value_len: usize);
        fn storage_remove(key: *const u8, key_len: usize);
        fn iter_open(store: u32, prefix: *const u8, len: usize, from: *const u8, from_len: usize) -> u32;
        fn iter_next(iterator: u32, out: *mut u8, cap: usize) -> i32;
        fn iter_close(iterator: u32);
        fn snapshot_remove(key: *const u8, key_len: usize);
        fn snapshot_keep(store: u32, key: *const u8, key_len: usize);
        fn snapshot_open(key: *const u8, key_len: usize) -> i32;
        fn snapshot_start() -> u32;
        fn call(to: *const u8, method: *const u8, method_len: usize, input: *const u8, input_len: usize, value: *const u128, out: *mut u8, cap: usize) -> usize;
        fn view(to: *const u8, method: *const u8, method_len: usize, input: *const u8, input_len: usize, out: *mut u8, cap: usize) -> usize;
        fn transfer(to: *const u8, amount: *const u128);
        fn vote_check(terms: *const u8, vote: *const u8, len: usize) -> u32;
        fn ristretto_sum(terms: *const u8, count: usize, out: *mut u8) -> i32;
    }
    #[cfg(target_arch = "wasm32")]
    imports! {
        fn fail(message: *const u8, len: usize) -> !;
        fn mul_div(a: *const u128, b: *const u128, c: *const u128, out: *mut u128);
        fn hash(bytes: *const u8, len: usize, out: *mut u8);
        fn sha256(bytes: *const u8, len: usize, out: *mut u8);
        fn ed25519_verify(key: *const u8, signature: *const u8, message: *const u8, len: usize) -> u32;
        fn debug(text: *const u8, len: usize);
    }
}

pub(crate) const CONTEXT_BYTES: usize = 152;

pub(crate) fn input(out: &mut [u8]) -> usize {
    unsafe { raw::input(out.as_mut_ptr(), out.len()) }
}

pub(crate) fn output(bytes: &[u8]) {
    unsafe { raw::output(bytes.as_ptr(), bytes.len()) }
}

pub(crate) fn context() -> [u8; CONTEXT_BYTES] {
    let mut out = [0; CONTEXT_BYTES];
    unsafe { raw::context(out.as_mut_ptr()) };
    out
}

pub(crate) fn origin() -> [u64; 4] {
    let mut out = [0; 4];
    unsafe { raw::origin(&mut out) };
    out
}

pub(crate) fn is_contract(address: &[u8; 32]) -> bool {
    unsafe { raw::is_contract(address.as_ptr()) != 0 }
}

pub(crate) fn caller_was_rekeyed() -> bool {
    unsafe { raw::caller_was_rekeyed() != 0 }
}

pub(crate) fn halt_at(time_ms: u64) -> Option<[u64; 2]> {
    let mut out = [0; 2];
    (unsafe { raw::halt_at(&time_ms, &mut out) } == 0).then_some(out)
}

pub(crate) fn landed_at(sender: &[u8; 32], nonce: u64) -> Option<[u64; 2]> {
    let mut out = [0; 2];
    (unsafe { raw::landed_at(sender.as_ptr(), &nonce, &mut out) } == 0).then_some(out)
}

pub(crate) fn give_way(store: u32) {
    unsafe { raw::give_way(store) }
}

pub(crate) fn last_loss() -> Option<[u8; 40]> {
    let mut out = [0; 40];
    (unsafe { raw::last_loss(&mut out) } == 0).then_some(out)
}

pub(crate) fn event(name: &str, data: &[u8]) {
    unsafe { raw::event(name.as_ptr(), name.len(), data.as_ptr(), data.len()) }
}

pub(crate) fn storage_get(store: u32, key: &[u8], out: &mut [u8]) -> Option<usize> {
    unsafe { raw::storage_get(store, key.as_ptr(), key.len(), out.as_mut_ptr(), out.len()) }
        .try_into()
        .ok()
}

pub(crate) fn storage_set(key: &[u8], value: &[u8]) {
    unsafe { raw::storage_set(key.as_ptr(), key.len(), value.as_ptr(), value.len()) }
}

pub(crate) fn storage_remove(key: &[u8]) {
    unsafe { raw::storage_remove(key.as_ptr(), key.len()) }
}

pub(crate) fn iter_open(store: u32, prefix: &[u8], from: &[u8]) -> u32 {
    unsafe { raw::iter_open(store, prefix.as_ptr(), prefix.len(), from.as_ptr(), from.len()) }
}

pub(crate) fn iter_next(iterator: u32, out: &mut [u8]) -> Option<usize> {
    unsafe { raw::iter_next(iterator, out.as_mut_ptr(), out.len()) }.try_into().ok()
}

pub(crate) fn iter_close(iterator: u32) {
    unsafe { raw::iter_close(iterator) }
}

pub(crate) fn snapshot_keep(store: u32, key: &[u8]) {
    unsafe { raw::snapshot_keep(store, key.as_ptr(), key.len()) }
}

pub(crate) fn snapshot_remove(key: &[u8]) {
    unsafe { raw::snapshot_remove(key.as_ptr(), key.len()) }
}

pub(crate) fn snapshot_open(key: &[u8]) -> Option<u32> {
    unsafe { raw::snapshot_open(key.as_ptr(), key.len()) }.try_into().ok()
}

pub(crate) fn snapshot_start() -> u32 {
    unsafe { raw::snapshot_start() }
}

/// Without a `value` it is a view. Gives the length of the output, which `out` has if it fits.
pub(crate) fn invoke(
    to: &[u8; 32],
    method: &str,
    input: &[u8],
    value: Option<u128>,
    out: &mut [u8],
) -> usize {
    let (to, name, bytes, cap) = (to.as_ptr(), method.as_ptr(), input.as_ptr(), out.len());
    match value {
        Some(value) => unsafe {
            raw::call(to, name, method.len(), bytes, input.len(), &value, out.as_mut_ptr(), cap)
        },
        None => unsafe {
            raw::view(to, name, method.len(), bytes, input.len(), out.as_mut_ptr(), cap)
        },
    }
}

/// WebAssembly is little-endian, so an amount in memory is already in the host's form.
pub(crate) fn transfer(to: &[u8; 32], amount: u128) {
    unsafe { raw::transfer(to.as_ptr(), &amount) }
}

pub(crate) fn vote_check(terms: &[u8; 66], vote: &[u8]) -> bool {
    unsafe { raw::vote_check(terms.as_ptr(), vote.as_ptr(), vote.len()) != 0 }
}

pub(crate) fn ristretto_sum(terms: &[[[u8; 32]; 2]]) -> Option<[u8; 32]> {
    let mut out = [0; 32];
    (unsafe { raw::ristretto_sum(terms.as_ptr().cast(), terms.len(), out.as_mut_ptr()) } == 0)
        .then_some(out)
}

/// The functions that need no chain.
#[cfg(target_arch = "wasm32")]
pub(crate) mod pure {
    pub(crate) fn fail(message: &str) -> ! {
        unsafe { super::raw::fail(message.as_ptr(), message.len()) }
    }

    pub(crate) fn mul_div(a: u128, b: u128, c: u128) -> u128 {
        let mut out = 0;
        unsafe { super::raw::mul_div(&a, &b, &c, &mut out) };
        out
    }

    pub(crate) fn hash(bytes: &[u8]) -> [u8; 32] {
        let mut out = [0; 32];
        unsafe { super::raw::hash(bytes.as_ptr(), bytes.len(), out.as_mut_ptr()) };
        out
    }

    pub(crate) fn sha256(bytes: &[u8]) -> [u8; 32] {
        let mut out = [0; 32];
        unsafe { super::raw::sha256(bytes.as_ptr(), bytes.len(), out.as_mut_ptr()) };
        out
    }

    pub(crate) fn ed25519_verify(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
        let (key, signature) = (key.as_ptr(), signature.as_ptr());
        unsafe { super::raw::ed25519_verify(key, signature, message.as_ptr(), message.len()) != 0 }
    }

    pub(crate) fn debug(text: &str) {
        unsafe { super::raw::debug(text.as_ptr(), text.len()) }
    }
}

/// The functions that need no chain.
#[cfg(not(target_arch = "wasm32"))]
pub(crate) mod pure {
    pub(crate) fn fail(message: &str) -> ! {
        panic!("{message}")
    }

    pub(crate) fn mul_div(a: u128, b: u128, c: u128) -> u128 {
        let quotient = ethnum::U256::new(a) * b / c;
        quotient.try_into().expect("the quotient does not fit 128 bits")
    }

    pub(crate) fn hash(bytes: &[u8]) -> [u8; 32] {
        marrowgate_types::Hash::of(bytes).0
    }

    pub(crate) use marrowgate_types::sha256;

    pub(crate) fn ed25519_verify(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
        marrowgate_types::Address(*key)
            .has_signed(message, &marrowgate_types::Signature(*signature))
    }

    pub(crate) fn debug(text: &str) {
        eprintln!("{text}");
    }
}

/// The functions for tokens.
pub(crate) mod token {
    mod raw {
        imports! {
            fn token_transfer(token: *const u8, to: *const u8, amount: *const u128);
            fn token_mint(to: *const u8, amount: *const u128);
            fn token_burn(amount: *const u128);
            fn token_balance(token: *const u8, holder: *const u8, out: *mut u128);
            fn token_supply(token: *const u8, out: *mut u128);
            fn token_next(token: *const u8, position: *mut super::Position, out: *mut u128) -> u32;
            fn token_accept(out: *mut super::Attached) -> u32;
        }
    }

    /// How far a list of holders has come.
    #[derive(Default)]
    #[repr(C)]
    pub(crate) struct Position {
        part: u8,
        pub(crate) holder: [u8; 32],
    }

    #[derive(Default)]
    #[repr(C)]
    struct Attached([u8; 32], u128);

    pub(crate) fn transfer(token: &[u8; 32], to: &[u8; 32], amount: u128) {
        unsafe { raw::token_transfer(token.as_ptr(), to.as_ptr(), &amount) }
    }

    pub(crate) fn mint(to: &[u8; 32], amount: u128) {
        unsafe { raw::token_mint(to.as_ptr(), &amount) }
    }

    pub(crate) fn burn(amount: u128) {
        unsafe { raw::token_burn(&amount) }
    }

    pub(crate) fn balance(token: &[u8; 32], holder: &[u8; 32]) -> u128 {
        let mut out = 0;
        unsafe { raw::token_balance(token.as_ptr(), holder.as_ptr(), &mut out) };
        out
    }

    pub(crate) fn supply(token: &[u8; 32]) -> u128 {
        let mut out = 0;
        unsafe { raw::token_supply(token.as_ptr(), &mut out) };
        out
    }

    pub(crate) fn next(token: &[u8; 32], position: &mut Position) -> Option<u128> {
        let mut out = 0;
        (unsafe { raw::token_next(token.as_ptr(), position, &mut out) } != 0).then_some(out)
    }

    pub(crate) fn accept() -> Option<([u8; 32], u128)> {
        let mut out = Attached::default();
        (unsafe { raw::token_accept(&mut out) } != 0).then_some((out.0, out.1))
    }
}

//! The running call: what it knows, what it sends, and how it fails.

use core::fmt::{self, Write};

use borsh::BorshSerialize;

use crate::entry::with_encoding;
use crate::{Address, Amount, host};

/// The chain cuts a longer message.
const MAX_MESSAGE_BYTES: usize = 1024;

/// What a call knows of the world. It is pinned at the start, however many blocks the call spans.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Context {
    /// Who signed the call, or the contract that made it. In a view, anyone can claim to be anyone.
    pub caller: Address,
    /// This contract.
    pub contract: Address,
    /// Who deployed it.
    pub deployer: Address,
    /// The money attached to the call.
    pub value: Amount,
    /// The contract's balance at the start, with the attached value.
    pub balance: Amount,
    /// The block in which the call began.
    pub height: u64,
    /// That block's time, in milliseconds since 1970.
    pub time_ms: u64,
    /// When a block first held the call. Judge deadlines by this, so that a call is not late
    /// because it waited for a lock. It is 0 in a view.
    pub held_ms: u64,
}

/// The context of this call.
#[inline(always)]
pub fn context() -> Context {
    #[inline(always)]
    fn take<const N: usize>(rest: &mut &[u8]) -> [u8; N] {
        let (part, after) = rest.split_first_chunk().expect("the fields fill the context");
        *rest = after;
        *part
    }

    let rest = &mut &host::context()[..];
    Context {
        caller: Address(take(rest)),
        contract: Address(take(rest)),
        deployer: Address(take(rest)),
        value: Amount(u128::from_le_bytes(take(rest))),
        balance: Amount(u128::from_le_bytes(take(rest))),
        height: u64::from_le_bytes(take(rest)),
        time_ms: u64::from_le_bytes(take(rest)),
        held_ms: u64::from_le_bytes(take(rest)),
    }
}

/// Pays `to` from the contract's balance when the call succeeds. An overdraft fails the call.
pub fn transfer(to: &Address, amount: Amount) {
    host::transfer(&to.0, amount.0);
}

/// Data that a contract emits. `#[event]` implements it.
pub trait Event: BorshSerialize {
    /// The name under which the interface describes it.
    const NAME: &'static str;
}

/// Announces an event, if the call succeeds. A receipt holds the first 16 KiB, and an archive lists them all.
pub fn emit<E: Event>(event: &E) {
    with_encoding(event, |data| host::event(E::NAME, data));
}

/// Ends the call with a message. None of its writes, transfers or events take effect.
#[cold]
pub fn fail(message: &str) -> ! {
    host::pure::fail(message)
}

/// What [`fail!`](crate::fail!) calls. It does not allocate, so it can report exhausted memory.
#[doc(hidden)]
#[cold]
pub fn fail_with(message: fmt::Arguments<'_>) -> ! {
    struct Text {
        bytes: [u8; MAX_MESSAGE_BYTES],
        len: usize,
    }

    impl Write for Text {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            let len = text.floor_char_boundary(MAX_MESSAGE_BYTES - self.len);
            self.bytes[self.len..][..len].copy_from_slice(&text.as_bytes()[..len]);
            self.len += len;
            if len == text.len() { Ok(()) } else { Err(fmt::Error) }
        }
    }

    let mut text = Text { bytes: [0; MAX_MESSAGE_BYTES], len: 0 };
    // An error only means that the message was cut short.
    let _ = text.write_fmt(message);
    fail(str::from_utf8(&text.bytes[..text.len]).unwrap_or_default())
}

/// Ends the call with a message that is written as for `format!`.
#[macro_export]
macro_rules! fail {
    ($($message:tt)+) => {
        $crate::fail_with(::core::format_args!($($message)+))
    };
}

/// What [`debug!`](crate::debug!) calls.
#[doc(hidden)]
pub fn debug_with(text: fmt::Arguments<'_>) {
    host::pure::debug(&alloc::fmt::format(text));
}

/// Prints a line in tests and simulations, written as for `format!`. A real call prints nothing, and
/// pays for it all the same.
#[macro_export]
macro_rules! debug {
    ($($text:tt)+) => {
        $crate::debug_with(::core::format_args!($($text)+))
    };
}

/// Ends the call with a message unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::fail!($($message)+)
        }
    };
}

/// Unwraps, with a message for the caller instead of a panic's file and line.
pub trait OrFail<T> {
    /// The value, or the call ends with `message`.
    fn or_fail(self, message: &str) -> T;
}

impl<T> OrFail<T> for Option<T> {
    fn or_fail(self, message: &str) -> T {
        self.unwrap_or_else(|| fail(message))
    }
}

impl<T, E> OrFail<T> for Result<T, E> {
    fn or_fail(self, message: &str) -> T {
        self.ok().or_fail(message)
    }
}

//! Calls of other contracts.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry::with_encoding;
use crate::{Address, Amount, fail, host};

/// The most that a contract can give back.
const MAX_OUTPUT_BYTES: usize = 4096;

/// Another contract, which sees this one as its caller.
///
/// Its method runs at once, and what it does lands together with this call or not at all. If it fails,
/// so does this call. A call that uses `call` or `pay` must end within its first run, which is 2,000 units
/// by default, those of every callee included. A contract that is waiting for a callee cannot be called.
///
/// `arguments` is a tuple of the method's arguments, and `R` is the type of its result.
#[derive(Debug, Clone, Copy)]
pub struct Callee(pub Address);

impl Callee {
    /// Runs a method that is marked `#[call(open)]`, in a contract that is marked `#[contract(callable)]`.
    pub fn call<R: BorshDeserialize>(self, method: &str, arguments: &impl BorshSerialize) -> R {
        self.invoke(method, arguments, Some(0))
    }

    /// The same, with money from this contract's balance attached.
    pub fn pay<R: BorshDeserialize>(
        self,
        value: Amount,
        method: &str,
        arguments: &impl BorshSerialize,
    ) -> R {
        self.invoke(method, arguments, Some(value.0))
    }

    /// Runs a view of any contract, also one that is locked. A long call can do so within its first run.
    pub fn view<R: BorshDeserialize>(self, method: &str, arguments: &impl BorshSerialize) -> R {
        self.invoke(method, arguments, None)
    }

    fn invoke<R: BorshDeserialize>(
        self,
        method: &str,
        arguments: &impl BorshSerialize,
        value: Option<u128>,
    ) -> R {
        let mut output = [0; MAX_OUTPUT_BYTES];
        let len = with_encoding(arguments, |input| {
            host::invoke(&self.0.0, method, input, value, &mut output)
        });
        let result = output.get(..len).and_then(|output| borsh::from_slice(output).ok());
        result.unwrap_or_else(|| {
            fail!("the result of `{method}` is not of the type that it is read as")
        })
    }
}

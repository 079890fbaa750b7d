//! The functions that a module imports, and what they may see of the call.
//!
//! A host call is indivisible. It reads what it needs, charges, and only then has effects, so one
//! that does not fit the step can be made again in the next as if for the first time.

use marrowgate_types::Fuel;

use crate::error::{Fault, Trap};
use crate::memory::{AccessError, Memory, Source};

/// A function that the host offers. Its parameters and its result are all `i32`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Import {
    /// The module name under which it is imported.
    pub module: &'static str,
    /// Its name in that module.
    pub name: &'static str,
    /// How many parameters it takes.
    pub params: u8,
    /// Whether it has a result.
    pub returns: bool,
}

/// Carries out the imports.
pub trait Host {
    /// The host's own reason for ending a call.
    type Stop;

    /// Runs the import with this index in the list given to [`crate::Module::load`]. The result
    /// is ignored unless the import returns one.
    ///
    /// It must have no effect before its last [`Guest::charge`] has succeeded, and its charges
    /// together must fit an empty step.
    fn call(
        &mut self,
        import: usize,
        args: &[u32],
        guest: &mut Guest<'_>,
    ) -> Result<u32, Interrupt<Self::Stop>>;
}

/// Why an operation did not complete.
#[derive(Debug)]
pub enum Interrupt<S> {
    /// It does not fit the step. What it charged is given back, and the next step begins with it.
    OutOfFuel,
    /// It ends the call as a trap.
    Trap(Trap),
    /// This node failed.
    Fault(Fault),
    /// The host ends the call.
    Stop(S),
}

/// Why the host could not do something to the guest. `?` turns it into an [`Interrupt`].
#[derive(Debug)]
pub enum GuestError {
    /// The charge does not fit the step.
    OutOfFuel,
    /// The range lies outside the guest's memory.
    OutOfBounds,
    /// A saved page could not be loaded.
    Fault(Fault),
}

impl From<AccessError> for GuestError {
    fn from(error: AccessError) -> Self {
        match error {
            AccessError::OutOfBounds => Self::OutOfBounds,
            AccessError::OutOfPages => Self::OutOfFuel,
            AccessError::Fault(fault) => Self::Fault(fault),
        }
    }
}

impl<S> From<GuestError> for Interrupt<S> {
    fn from(error: GuestError) -> Self {
        match error {
            GuestError::OutOfFuel => Self::OutOfFuel,
            GuestError::OutOfBounds => Self::Trap(Trap::MemoryOutOfBounds),
            GuestError::Fault(fault) => Self::Fault(fault),
        }
    }
}

impl<S> From<AccessError> for Interrupt<S> {
    fn from(error: AccessError) -> Self {
        GuestError::from(error).into()
    }
}

impl<S> From<Trap> for Interrupt<S> {
    fn from(trap: Trap) -> Self {
        Self::Trap(trap)
    }
}

/// The fuel left in a step.
pub(crate) struct Meter {
    pub(crate) left: u64,
}

impl Meter {
    #[inline]
    pub(crate) fn charge(&mut self, fuel: u64) -> Result<(), GuestError> {
        self.left = self.left.checked_sub(fuel).ok_or(GuestError::OutOfFuel)?;
        Ok(())
    }
}

/// The calling contract, as a host call sees it. The fuel left is hidden, so that no answer can
/// depend on where the call was cut.
pub struct Guest<'a> {
    pub(crate) memory: &'a mut Memory,
    pub(crate) source: &'a Source<'a>,
    pub(crate) meter: &'a mut Meter,
}

impl Guest<'_> {
    /// Takes `fuel` from the step, or fails without taking any.
    #[inline]
    pub fn charge(&mut self, fuel: Fuel) -> Result<(), GuestError> {
        self.meter.charge(fuel.0)
    }

    /// Fills `out` from the guest's memory.
    #[inline]
    pub fn read(&mut self, address: u32, out: &mut [u8]) -> Result<(), GuestError> {
        Ok(self.memory.read(self.source, address.into(), out)?)
    }

    /// Reads `N` bytes.
    pub fn read_array<const N: usize>(&mut self, address: u32) -> Result<[u8; N], GuestError> {
        let mut bytes = [0; N];
        self.read(address, &mut bytes)?;
        Ok(bytes)
    }

    /// Reads `len` bytes, checking the range before it allocates.
    pub fn read_vec(&mut self, address: u32, len: u32) -> Result<Vec<u8>, GuestError> {
        let mut bytes = vec![0; self.memory.range(address.into(), len as usize)?.len()];
        self.read(address, &mut bytes)?;
        Ok(bytes)
    }

    /// Writes all of `bytes`, or nothing if the range is out of bounds.
    #[inline]
    pub fn write(&mut self, address: u32, bytes: &[u8]) -> Result<(), GuestError> {
        Ok(self.memory.write(self.source, address.into(), bytes)?)
    }
}

//! Counts that must not be confused with each other.

use std::ops::{Add, AddAssign, Sub, SubAssign};

/// The fuel in one unit. It is chosen once: changing it changes every fee.
pub const FUEL_PER_UNIT: u64 = 500;
/// Nonces are stored, and paid for, in words of this many.
pub const NONCES_PER_WORD: u64 = 256;
/// What a sender pays for its first nonce in a word, other than the first word.
pub const NONCE_WORD_UNITS: Units = Units(12);
/// A key's only user counts through the nonces below this. Higher ones are for those who share a
/// key, and each pick a word at random.
pub const COUNTED_NONCES: u64 = 1 << 32;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "crate::json_number")] pub $inner);

        impl $name {
            /// Zero.
            pub const ZERO: Self = Self(0);

            /// One more.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.strict_add(1))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

/// Adds `+` and `-`, which stop the program on overflow in every build.
macro_rules! quantity {
    ($name:ident) => {
        impl Add for $name {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                Self(self.0.strict_add(other.0))
            }
        }

        impl Sub for $name {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                Self(self.0.strict_sub(other.0))
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
                parts.fold(Self::ZERO, Add::add)
            }
        }

        impl $name {
            /// The difference, or zero if `other` is larger.
            #[must_use]
            pub fn saturating_sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }
        }
    };
}
pub(crate) use quantity;

number!(
    /// A block's distance from the genesis, which has height 0.
    Height(u64)
);
number!(
    /// One leader's turn to propose. The genesis has round 0. A round [names its epoch](Round::epoch).
    Round(u64)
);
number!(
    /// A number that a sender uses once, in any order.
    Nonce(u64)
);
number!(
    /// Milliseconds since 1970, UTC.
    Timestamp(u64)
);
number!(
    /// A producer's number: its position in the genesis, or the next free one when it joined.
    ProducerId(u16)
);
number!(
    /// The measure of work in fees and budgets: [`FUEL_PER_UNIT`] fuel.
    Units(u64)
);
number!(
    /// The measure of work in the interpreter: a plain instruction costs 1.
    Fuel(u64)
);
quantity!(Units);
quantity!(Fuel);

impl Timestamp {
    /// The time `ms` milliseconds later.
    #[must_use]
    pub fn after_ms(self, ms: u64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    /// The milliseconds since `earlier`, or 0 if that is later.
    pub fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Round {
    /// More than any epoch can use, and a power of ten so that people can read the epoch off a round.
    const PER_EPOCH: u64 = 1_000_000_000_000;

    /// The epoch whose committee leads it and votes in it.
    pub const fn epoch(self) -> u64 {
        self.0 / Self::PER_EPOCH
    }

    /// The round that an epoch begins with.
    pub const fn first_of(epoch: u64) -> Self {
        Self(epoch.saturating_mul(Self::PER_EPOCH))
    }
}

impl ProducerId {
    /// The number as an index into a table of all who have ever had a seat.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Units {
    /// The fuel that these units buy.
    pub fn to_fuel(self) -> Fuel {
        Fuel(self.0.saturating_mul(FUEL_PER_UNIT))
    }
}

impl Fuel {
    /// This much for each of `count`.
    #[must_use]
    pub const fn times(self, count: u64) -> Self {
        Self(self.0.strict_mul(count))
    }

    /// The units that pay for this fuel, rounded up.
    pub fn to_units(self) -> Units {
        Units(self.0.div_ceil(FUEL_PER_UNIT))
    }
}

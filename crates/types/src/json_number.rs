//! Whole numbers in JSON, for `#[serde(with = "json_number")]`.
//!
//! JavaScript reads a number exactly only below 2^53. So from there up it is written as a string of
//! digits, and any may be given as one.

use std::fmt;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserializer, Serializer};

/// The least number that is written as a string.
pub const FIRST_AS_TEXT: u64 = 1 << 53;

/// Writes `number` so that every reader gets it exactly.
pub fn serialize<S: Serializer>(
    number: &(impl Copy + Into<u64>),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match (*number).into() {
        small @ ..FIRST_AS_TEXT => serializer.serialize_u64(small),
        large => serializer.collect_str(&large),
    }
}

/// Reads a number, or a string of digits.
pub fn deserialize<'de, D: Deserializer<'de>, T: TryFrom<u64>>(from: D) -> Result<T, D::Error> {
    let number = from.deserialize_any(Whole)?;
    T::try_from(number).map_err(|_| Error::invalid_value(Unexpected::Unsigned(number), &Whole))
}

struct Whole;

impl Visitor<'_> for Whole {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number in range, or a string of its digits")
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<u64, E> {
        Ok(number)
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<u64, E> {
        u64::try_from(number).map_err(|_| E::invalid_value(Unexpected::Signed(number), &self))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<u64, E> {
        text.parse().map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_str, to_string};

    use crate::{Nonce, ProducerId};

    #[test]
    fn a_number_is_a_string_from_where_javascript_would_round_it() {
        for (number, text) in [
            ((1 << 53) - 1, "9007199254740991"),
            (1 << 53, "\"9007199254740992\""),
            (u64::MAX, "\"18446744073709551615\""),
        ] {
            assert_eq!(to_string(&Nonce(number)).unwrap(), text);
            assert_eq!(from_str::<Nonce>(&number.to_string()).unwrap(), Nonce(number));
            assert_eq!(from_str::<Nonce>(&format!("\"{number}\"")).unwrap(), Nonce(number));
        }
        for bad in ["-1", "1.5", "1e3", "\"\"", "\"0x1\"", "18446744073709551616", "null"] {
            assert!(from_str::<Nonce>(bad).is_err(), "{bad}");
        }
        assert!(from_str::<ProducerId>("65536").is_err());
    }
}

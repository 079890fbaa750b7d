//! Numbers that take as many bytes as they need: seven bits to a byte, the lowest first.

/// Adds `number` to `out`.
#[inline]
pub fn push_number(out: &mut Vec<u8>, number: impl Into<u128>) {
    let mut rest = number.into();
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Takes a number off the front of `bytes`, if they hold all of one and it fits.
#[inline]
pub fn take_number<T: TryFrom<u128>>(bytes: &mut &[u8]) -> Option<T> {
    let mut number = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = bytes.split_off_first()?;
        number |= u128::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return number.try_into().ok();
        }
    }
    None
}

//! How a dividend turns a member's share into what they are paid.

use marrowgate_sdk::prelude::*;

/// The rounding, the minimum and the withholding of a dividend.
#[data]
#[derive(Copy)]
pub struct Terms {
    /// Each part is rounded down to a multiple of this, such as a cent.
    pub round_to: Amount,
    /// A part that is then less than this is not paid, and stays in the fund.
    pub minimum: Amount,
    /// How many millionths of each part are withheld. That is rounded to the nearest multiple, and a half up.
    pub withheld_ppm: u32,
}

/// A member's part of a dividend.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Portion {
    /// What they are paid.
    pub paid: Amount,
    /// What is withheld beside that.
    pub withheld: Amount,
}

impl Terms {
    /// Exact to the base unit, with no minimum and nothing withheld.
    pub const PLAIN: Self = Self { round_to: Amount(1), minimum: Amount::ZERO, withheld_ppm: 0 };
    /// The rate that withholds everything.
    pub const WHOLE_PPM: u32 = 1_000_000;

    /// Whether a dividend can have them.
    pub fn are_sound(self) -> bool {
        self.round_to > Amount::ZERO && self.withheld_ppm < Self::WHOLE_PPM
    }

    /// What becomes of a member's exact [`share`](crate::share_of). The terms must be sound.
    #[inline]
    pub fn portion(&self, share: Amount) -> Portion {
        let (gross, withheld) = match (u64::try_from(share.0), u64::try_from(self.round_to.0)) {
            // In a contract this takes a tenth of the time, and covers nearly every amount.
            (Ok(share), Ok(step)) => {
                let (steps, whole) = (share / step, u64::from(Self::WHOLE_PPM));
                let withheld =
                    steps / whole * u64::from(self.withheld_ppm) + self.of(steps % whole);
                ((steps * step).into(), (withheld * step).into())
            }
            _ => self.of_large(share.0),
        };
        let (gross, withheld) = (Amount(gross), Amount(withheld));
        if gross < self.minimum {
            Portion::default()
        } else {
            Portion { paid: gross - withheld, withheld }
        }
    }

    /// How many of fewer than a million `steps` are withheld.
    #[inline]
    fn of(&self, steps: u64) -> u64 {
        let whole = u64::from(Self::WHOLE_PPM);
        (steps * u64::from(self.withheld_ppm) + whole / 2) / whole
    }

    /// The rounded share and what is withheld of it, by the host's arithmetic.
    #[inline(never)]
    fn of_large(&self, share: u128) -> (u128, u128) {
        let (step, whole) = (self.round_to.0, u128::from(Self::WHOLE_PPM));
        let steps = mul_div(share, 1, step);
        let millions = mul_div(steps, 1, whole);
        let rest = self.of((steps - millions * whole) as u64);
        let withheld = millions * u128::from(self.withheld_ppm) + u128::from(rest);
        (mul_div(steps, step, 1), mul_div(withheld, step, 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_is_rounded_down_and_its_withholding_to_the_nearest() {
        let terms = Terms { round_to: Amount(100), minimum: Amount(500), withheld_ppm: 250_000 };
        let portion = |share| terms.portion(Amount(share));
        for (share, paid, withheld) in
            [(499, 0, 0), (500, 400, 100), (699, 400, 200), (700, 500, 200), (800, 600, 200)]
        {
            assert_eq!(portion(share), Portion { paid: Amount(paid), withheld: Amount(withheld) });
        }
        for share in [0, 699, 123_456_789_999, u64::MAX.into()] {
            let Portion { paid, withheld } =
                Terms { minimum: Amount::ZERO, ..terms }.portion(Amount(share));
            assert_eq!(terms.of_large(share), ((paid + withheld).0, withheld.0));
        }
        let most = Terms { withheld_ppm: 999_999, ..Terms::PLAIN }.portion(Amount(u128::MAX));
        assert_eq!(most.paid + most.withheld, Amount(u128::MAX));
        assert_eq!(most.paid, Amount(u128::MAX / 1_000_000));
        assert_eq!(Terms::PLAIN.portion(Amount(7)).paid, Amount(7));
    }
}

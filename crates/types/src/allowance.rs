//! A rate limit on a clock that its user lends.

/// What may be spent at once, as the time that it takes to earn.
const BURST_MS: u64 = 1_000;

/// Keeps spending to a rate, with a second's worth in hand.
#[derive(Debug, Clone, Copy, Default)]
pub struct Allowance {
    /// When all that has been spent will have been earned.
    earned_us: u64,
}

impl Allowance {
    /// Spends `amount` of something that is earned at `per_s`.
    pub fn spend(&mut self, now_ms: u64, amount: u64, per_s: u64) {
        self.earned_us = self.earned_us.max(now_ms * 1_000) + (amount * 1_000_000).div_ceil(per_s);
    }

    /// From when nothing is owed.
    pub fn due_ms(&self) -> u64 {
        (self.earned_us / 1_000).saturating_sub(BURST_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_rest_earns_one_seconds_worth_and_no_more() {
        let (mut allowance, mut spent) = (Allowance::default(), 0);
        for now_ms in 60_000..=70_000 {
            while allowance.due_ms() <= now_ms {
                allowance.spend(now_ms, 7, 70_000);
                spent += 7;
            }
        }
        assert_eq!(spent / 1_000, 11 * 70);
    }
}

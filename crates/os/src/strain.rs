//! Whether a crowd of lone senders has left the node short of time, so that other work gives way.
//!
//! The node is *strained* while it is slow to answer such a crowd. Much can be put off for some seconds
//! and nothing for ever, so strain counts as a *peak* only until it has gone on for too long. After that
//! the node is overloaded, and does its work in the usual order. See `journal/entry-node.md`.

use std::sync::Arc;

use marrowgate_types::Moment;
use parking_lot::Mutex;

/// Strain lasts for this long after it was last noted.
const STRAIN_MS: u64 = 500;
/// A peak lasts longer, so that nothing slow is begun in a short lull.
const PEAK_MS: u64 = 1_500;
/// How much strain is a peak at most. Time without strain earns as much back.
const LONGEST_PEAK_MS: u64 = 30_000;

/// One node's strain. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct Strain(Arc<Mutex<Option<Noted>>>);

#[derive(Debug, Clone, Copy)]
struct Noted {
    at: Moment,
    /// The strain up to then that has not been earned back.
    spent_ms: u64,
}

impl Strain {
    /// Notes that a crowd has just been answered slowly.
    pub fn note(&self, now: Moment) {
        let mut noted = self.0.lock();
        let spent_ms = noted.map_or(0, |Noted { at, spent_ms }| {
            let strained_ms = now.ms_since(at).min(STRAIN_MS);
            let calm_ms = now.ms_since(at) - strained_ms;
            // The margin keeps the lulls of an overload from looking like its end.
            (spent_ms + strained_ms).saturating_sub(calm_ms).min(2 * LONGEST_PEAK_MS)
        });
        *noted = Some(Noted { at: now, spent_ms });
    }

    /// Whether the node is strained.
    pub fn is_present(&self, now: Moment) -> bool {
        self.was_within(now, STRAIN_MS)
    }

    /// Whether strain was noted in the last so many `ms`.
    pub fn was_within(&self, now: Moment, ms: u64) -> bool {
        self.0.lock().is_some_and(|it| now < it.at.after_ms(ms))
    }

    /// When the peak will be over if no more strain is noted, or `None` if this is no peak.
    pub fn peak_end(&self, now: Moment) -> Option<Moment> {
        let noted = self.0.lock().filter(|it| it.spent_ms < LONGEST_PEAK_MS)?;
        Some(noted.at.after_ms(PEAK_MS)).filter(|&end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds of strain from `first` to `last` it is a peak.
    fn seconds_of_peak(strain: &Strain, first: i64, last: i64) -> usize {
        let moments = (10 * first..10 * last).map(|tenths| Moment(100 * tenths));
        let moments = moments.inspect(|&now| strain.note(now));
        moments.filter(|&now| strain.peak_end(now).is_some()).count() / 10
    }

    #[test]
    fn strain_ends_by_itself_and_a_peak_a_little_later() {
        let strain = Strain::default();
        let at = |ms| (strain.is_present(Moment(ms)), strain.peak_end(Moment(ms)).is_some());
        assert_eq!(at(0), (false, false));
        strain.note(Moment(0));
        assert_eq!([499, 500, 1_500].map(at), [(true, true), (false, true), (false, false)]);
    }

    #[test]
    fn lasting_strain_is_no_peak_until_the_node_has_been_calm_for_long() {
        let strain = Strain::default();
        assert_eq!(seconds_of_peak(&strain, 0, 600), 30);
        assert_eq!(seconds_of_peak(&strain, 610, 700), 0);
        assert_eq!(seconds_of_peak(&strain, 770, 900), 30);
    }
}

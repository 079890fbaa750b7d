//! The times that a replica works with.

pub use marrowgate_types::{Moment, Now};

/// When a node last knew for certain that it lacked nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub enum AsOf {
    /// Not since it started.
    #[default]
    Never,
    /// Then, by its own steady clock.
    Time(Moment),
}

impl AsOf {
    /// How long ago that is.
    pub fn age_ms(self, now: Moment) -> Option<u64> {
        match self {
            Self::Never => None,
            Self::Time(time) => Some(now.ms_since(time)),
        }
    }
}

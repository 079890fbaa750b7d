//! The days on which the Federal Reserve settles payments.

use std::time::{Duration, UNIX_EPOCH};

const DAY_S: u64 = 86_400;
/// No year after 9999 can be spelled.
const LAST_DAY: u64 = 2_900_000;
const MONDAY: u64 = 0;
const THURSDAY: u64 = 3;
const FRIDAY: u64 = 4;

/// As YYYY-MM-DD, the day that is so many after 1 January 1970.
fn spelled(day: u64) -> String {
    let midnight = UNIX_EPOCH + Duration::from_secs(day * DAY_S);
    humantime::format_rfc3339_seconds(midnight).to_string()[..10].into()
}

pub(crate) fn day_of(time_ms: u64) -> String {
    spelled((time_ms / 1000 / DAY_S).min(LAST_DAY))
}

fn is_banking_day(day: u64) -> bool {
    let has_fixed_holiday =
        |day| matches!(&spelled(day)[5..], "01-01" | "06-19" | "07-04" | "11-11" | "12-25");
    let (weekday, text) = ((day + THURSDAY) % 7, spelled(day));
    let is_holiday = match (weekday, &text[5..7], text[8..].parse().unwrap_or(0)) {
        (MONDAY, "01" | "02", 15..=21) | (MONDAY, "05", 25..) => true,
        (MONDAY, "09", ..=7) | (MONDAY, "10", 8..=14) | (THURSDAY, "11", 22..=28) => true,
        // A holiday on a Sunday is kept on the Monday.
        _ => has_fixed_holiday(day) || (weekday == MONDAY && has_fixed_holiday(day - 1)),
    };
    weekday <= FRIDAY && !is_holiday
}

/// The first banking day from `day` on, or else from the day of `time_ms`. Both days are YYYY-MM-DD.
pub(crate) fn banking_day_from(day: Option<&str>, time_ms: u64) -> String {
    let midnight = day.and_then(|it| humantime::parse_rfc3339(&format!("{it}T00:00:00Z")).ok());
    let since = midnight.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let mut day = (since.map_or(time_ms / 1000, |it| it.as_secs()) / DAY_S).min(LAST_DAY);
    while !is_banking_day(day) {
        day += 1;
    }
    spelled(day)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weekends_and_holidays_give_way_to_the_next_banking_day() {
        for (day, next) in [
            ("2027-01-13", "2027-01-13"),
            ("2027-01-09", "2027-01-11"),
            ("2027-01-16", "2027-01-19"),
            ("2027-05-31", "2027-06-01"),
            ("2027-07-04", "2027-07-06"),
            ("2027-11-25", "2027-11-26"),
            ("2027-12-24", "2027-12-24"),
            ("2027-12-25", "2027-12-27"),
        ] {
            assert_eq!(banking_day_from(Some(day), 0), next);
        }
    }
}

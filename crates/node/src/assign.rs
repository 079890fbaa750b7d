//! Genesis parameters and settings that are given as `NAME=VALUE`.

use std::str::FromStr;
use std::time::Duration;

use marrowgate_types::{Params, Units};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// A `NAME=VALUE` with an unknown name, or a value of the wrong kind.
#[derive(Debug, thiserror::Error)]
#[error("cannot set {assignment:?}: {reason}")]
pub struct BadAssignment {
    assignment: String,
    reason: String,
}

/// A named set of genesis parameters.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Profile {
    /// 2 s blocks, in which a payout to 400,000 members spans about 300.
    #[default]
    Default,
    /// 300 ms blocks, with room for that payout in a few seconds.
    ///
    /// It cuts the wait to about a third. It is not the default because every live computation
    /// then steps seven times as often, which costs as much more processor time and disk, and because
    /// the default's pace is the one that was asked for. Choose it where members wait on payments
    /// and the producers are within about 100 ms of each other. See `journal/wait.md`.
    Fast,
    /// 2 s blocks, with budgets as large as 2-core producers hold.
    ///
    /// It pays 25 million members in minutes, and a block holds half a million transfers. It is not
    /// the default because anyone who pays the fees can then fill five times as much of every
    /// node's link and disk, and keep a core busy with one computation. Choose it for over a million
    /// members, or over 10,000 transactions a second. See `journal/large-day.md`.
    Large,
}

impl Profile {
    fn params(self) -> Params {
        match self {
            Self::Default => Params::default(),
            Self::Fast => {
                Params { block_time_ms: 300, block_units: Units(1_000_000), ..Params::default() }
            }
            Self::Large => Params {
                block_units: Units(10_000_000),
                ordinary_units: Units(24_000_000),
                ..Params::default()
            },
        }
    }
}

impl FromStr for Profile {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "default" => Ok(Self::Default),
            "fast" => Ok(Self::Fast),
            "large" => Ok(Self::Large),
            _ => Err(format!("there is no profile {text:?}: choose default, fast or large")),
        }
    }
}

impl TryFrom<String> for Profile {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// The parameters of `profile` with `block_time`, and then each `PARAM=VALUE` in `assignments`.
///
/// Unless it is set, `ordinary_units` shrinks with the block time, so that a full block still takes
/// the same share of its slot.
pub fn genesis_params(
    profile: Profile,
    block_time: Option<Duration>,
    assignments: &[String],
) -> Result<Params, BadAssignment> {
    let (defaults, start) = (Params::default(), profile.params());
    let as_ms = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
    let block_time_ms = block_time.map_or(start.block_time_ms, as_ms);
    let mut base = Params { block_time_ms, ..start };
    let chosen = assign(&base, assignments)?;
    let share_ms = chosen.block_time_ms.min(defaults.block_time_ms);
    let scaled = start.ordinary_units.0 * share_ms / defaults.block_time_ms;
    base.ordinary_units = Units(scaled).max(chosen.least_ordinary_units());
    assign(&base, assignments)
}

/// `base` with each `NAME=VALUE` applied. A name may have parts, as in `api.listen`.
pub fn assign<T>(base: &T, assignments: &[String]) -> Result<T, BadAssignment>
where
    T: Clone + Serialize + DeserializeOwned,
{
    assignments.iter().try_fold(base.clone(), |value, assignment| {
        assign_one(&value, assignment)
            .map_err(|reason| BadAssignment { assignment: assignment.clone(), reason })
    })
}

fn assign_one<T>(base: &T, assignment: &str) -> Result<T, String>
where
    T: Serialize + DeserializeOwned,
{
    let (name, text) = assignment.split_once('=').ok_or("write NAME=VALUE")?;
    let (path, text) = (Vec::from_iter(name.trim().split('.')), text.trim());
    let mut tree = serde_json::to_value(base).map_err(|error| error.to_string())?;
    let as_toml = || {
        let value = text.parse::<toml::Value>().map_err(|error| error.message().to_owned())?;
        serde_json::to_value(value).map_err(|error| error.to_string())
    };
    let present = field(&mut tree, &path)?.clone();
    let mut with = |value| {
        *field(&mut tree, &path)? = value;
        T::deserialize(&tree).map_err(|error| error.to_string())
    };
    match present {
        Value::String(_) => with(as_toml().ok().filter(Value::is_string).unwrap_or(text.into())),
        // TOML has no way to unset an option.
        _ if text == "default" => with(Value::Null),
        // An option that is unset does not show its type, which may be text.
        Value::Null => match as_toml() {
            Ok(value) => with(value).or_else(|error| with(text.into()).map_err(|_| error)),
            Err(_) => with(text.into()),
        },
        _ => with(as_toml()?),
    }
}

fn field<'a>(tree: &'a mut Value, path: &[&str]) -> Result<&'a mut Value, String> {
    path.iter().try_fold(tree, |field, &part| {
        let fields = field.as_object_mut().ok_or("there is no such name")?;
        let names = fields.keys().cloned().collect::<Vec<_>>().join(", ");
        fields.get_mut(part).ok_or_else(|| format!("the names are {names}"))
    })
}

#[cfg(test)]
mod tests {
    use marrowgate_types::Amount;

    use super::*;

    fn with(block_time_ms: u64, assignments: &[&str]) -> Result<Params, BadAssignment> {
        let assignments: Vec<_> = assignments.iter().map(|&text| text.to_owned()).collect();
        genesis_params(Profile::Default, Some(Duration::from_millis(block_time_ms)), &assignments)
    }

    #[test]
    fn ordinary_units_follow_a_shorter_block_time_unless_they_are_set() {
        let full = Params::default().ordinary_units;
        assert_eq!(with(200, &[]).unwrap().ordinary_units, Units(full.0 / 10));
        assert_eq!(with(2_000, &["block_time_ms=200"]).unwrap().ordinary_units, Units(full.0 / 10));
        assert_eq!(with(8_000, &[]).unwrap().ordinary_units, full);
        let set = with(200, &[&format!("ordinary_units={full}")]).unwrap();
        assert_eq!(set.ordinary_units, full);
    }

    #[test]
    fn a_profile_keeps_the_promised_pace_of_steps_and_yields_to_what_is_set() {
        let (fast, usual) = (genesis_params(Profile::Fast, None, &[]).unwrap(), Params::default());
        assert_eq!(fast, Params { block_units: fast.block_units, ..with(300, &[]).unwrap() });
        assert!(fast.block_units > usual.block_units);
        assert_eq!(fast.step_gap_blocks, usual.step_gap_blocks);
        let slower = Some(Duration::from_millis(500));
        let set = genesis_params(Profile::Fast, slower, &["block_units=50000".into()]).unwrap();
        assert_eq!((set.block_time_ms, set.block_units), (500, Units(50_000)));
    }

    #[test]
    fn the_large_profile_differs_only_in_its_budgets() {
        let (large, usual) =
            (genesis_params(Profile::Large, None, &[]).unwrap(), Params::default());
        let Params { block_units, ordinary_units, .. } = large;
        assert_eq!(large, Params { block_units, ordinary_units, ..usual.clone() });
        assert!(block_units > usual.block_units && ordinary_units > usual.ordinary_units);
        let shorter = genesis_params(Profile::Large, Some(Duration::from_secs(1)), &[]).unwrap();
        assert_eq!(shorter.ordinary_units.0, ordinary_units.0 / 2);
    }

    #[test]
    fn every_kind_of_parameter_can_be_set() {
        let set = with(200, &["unit_price=7", "final_quorum=3", "block_units=1_000_000"]).unwrap();
        assert_eq!((set.unit_price, set.final_quorum), (Amount(7), Some(3)));
        assert_eq!(set.block_units, Units(1_000_000));
    }

    #[test]
    fn a_setting_that_is_text_needs_no_quotes_and_may_have_them() {
        let set = |line: String| assign(&crate::Settings::default(), &[line]);
        for place in ["/mnt/backups/a b", "../saved", "2027", "2027-01-09", "s3://bucket/node-a"] {
            for written in [place.to_owned(), format!("{place:?}")] {
                let settings = set(format!("backup.to={written}")).unwrap();
                assert_eq!(settings.backup.to, Some(place.into()), "{written}");
            }
        }
        assert_eq!(set("process.threads=3".into()).unwrap().process.threads(), 3);
        assert!(set("process.threads=many".into()).is_err());
    }

    #[test]
    fn a_wrong_name_is_answered_with_the_right_ones() {
        assert!(with(200, &["block_unit=5"]).unwrap_err().to_string().contains("block_units"));
        for assignment in ["max_live", "max_live=many", "max_live=-1", "max_live.x=1"] {
            assert!(with(200, &[assignment]).is_err(), "{assignment}");
        }
    }
}

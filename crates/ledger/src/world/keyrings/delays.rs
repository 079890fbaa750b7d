//! When a change of keys takes effect, given the halts of the chain.
//!
//! Nobody can object during a halt. So from rules 7 on, each one since the change began is added to its delay.

use marrowgate_state::Value;
use marrowgate_types::{Timestamp, encode};

use crate::Result;
use crate::world::World;
use crate::world::facts::Halt;
use crate::world::table::decode;

/// Among the facts: the time of the last block before rules 7, if the chain had any.
const EARLIER_RULES_UNTIL: [u8; 1] = [12];

impl World {
    pub(crate) fn begin_to_add_every_halt(&mut self) -> Result<()> {
        Ok(self.facts.0.insert(&EARLIER_RULES_UNTIL, Value::new(encode(&self.time)))?)
    }

    /// When a change takes effect that would be `due` then without halts, after a delay of `delay_ms`.
    pub(crate) fn end_of_delay(&self, due: Timestamp, delay_ms: u64) -> Result<Timestamp> {
        let by_earlier_rules = self.facts.moved_deadline(due)?;
        if !self.rulebook.has_key_turns {
            return Ok(by_earlier_rules);
        }
        // What has taken effect stays so, though no transaction has settled it yet.
        let until = self.facts.0.get(&EARLIER_RULES_UNTIL)?.map(|it| decode(&it.bytes));
        if Some(by_earlier_rules) <= until.transpose()? {
            return Ok(by_earlier_rules);
        }
        let mut end = due;
        for halt in self.facts.halts_after(Timestamp(due.0.saturating_sub(delay_ms))) {
            let Halt { from, until } = halt?;
            if from > end {
                break;
            }
            end = Timestamp(end.0.saturating_add(until.ms_since(from)));
        }
        Ok(end)
    }
}

//! The date that a vote carries, which decides which of a member's votes stands.
//!
//! It is the device's clock at the asking, which orders one device's votes whatever the network does.
//! The chain's time only bounds a clock that is out. Both only rise, so the date does too. A slow node
//! shows that time too loosely to correct a clock by, so nothing is then signed with one that is out.
//! `tests/vote_dates.json` holds the TypeScript client to the same rule.

/// A clock is believed within this many slots of the latest block's time.
const CLOCK_SLOTS: u64 = 2;
/// A vote that is read within this time of the asking was cast before it.
const PROMPT_MS: u64 = 2_000;

/// What is known once a member has asked to vote.
#[derive(Debug, Clone, Copy)]
pub struct Dating {
    /// The device's clock, which may be wrong, at the asking.
    pub asked_ms: u64,
    /// The time of the latest block, read after the asking from a node that is current.
    pub chain_ms: u64,
    /// The length of a slot.
    pub slot_ms: u64,
    /// The latest date of the member's votes that stand or wait, or 0, read after the asking too.
    pub last_ms: u64,
    /// The time from the asking until both were read.
    pub elapsed_ms: u64,
}

impl Dating {
    /// The date, or nothing if the node was slow and that leaves the order of the votes in doubt.
    pub fn cast_ms(self) -> Option<u64> {
        let Self { asked_ms, chain_ms, last_ms, elapsed_ms, .. } = self;
        let slack = CLOCK_SLOTS * self.slot_ms;
        // The chain's time at the asking lay between these.
        let is_prompt = elapsed_ms <= PROMPT_MS;
        let earliest = chain_ms.saturating_sub(slack + if is_prompt { 0 } else { elapsed_ms });
        let date = asked_ms.clamp(earliest, chain_ms + slack);
        if is_prompt {
            return Some(date.max(last_ms.saturating_add(1)));
        }
        (date == asked_ms && last_ms < earliest).then_some(date)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_vote_gets_the_date_that_both_clients_agree_on() {
        let cases: Vec<serde_json::Value> =
            serde_json::from_str(include_str!("../tests/vote_dates.json")).unwrap();
        for case in cases {
            let [asked_ms, chain_ms, slot_ms, last_ms, elapsed_ms] =
                ["asked_ms", "chain_ms", "slot_ms", "last_ms", "elapsed_ms"]
                    .map(|name| case[name].as_u64().unwrap());
            let dating = Dating { asked_ms, chain_ms, slot_ms, last_ms, elapsed_ms };
            assert_eq!(dating.cast_ms(), case["cast_ms"].as_u64(), "{case}");
        }
    }
}

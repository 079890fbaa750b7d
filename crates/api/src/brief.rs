//! A block's outcomes in a sixth of the bytes, for a reader who looks for transactions that it knows.
//!
//! Nearly all outcomes of a large block are of transfers that succeeded, at one of a few prices. Such an
//! outcome is *brief* here: the start of its id, and which price it paid. Every other is whole.

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{Amount, TxId, Units};

use crate::{BlockOutcomes, Outcome, TxStatus};

/// The first bytes of an id. Matching those of another's transaction takes about 2^64 tries, but a
/// sender can make two of their own share them in 2^32.
pub type IdStart = [u8; 8];

/// The form of an outcome that is whole.
const WHOLE: u8 = u8::MAX;

/// What [`BlockOutcomes`] says, but for the ends of most transfers' ids. It has only a borsh form.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BriefOutcomes {
    /// The block, with the outcomes that are whole.
    rest: BlockOutcomes,
    /// The units, the fee and `final` of the brief ones.
    prices: Vec<(Units, Amount, bool)>,
    /// For each outcome in order, the number of its price, or 255 for the next whole one.
    forms: Vec<u8>,
    /// The [`IdStart`] of each brief one, end to end.
    starts: Vec<u8>,
}

impl BriefOutcomes {
    /// The start of `id`.
    pub fn start_of(id: TxId) -> IdStart {
        *id.0.first_chunk().expect("an id has 32 bytes")
    }

    /// Those of a block whose `rest` has no outcomes yet.
    pub fn new(rest: BlockOutcomes) -> Self {
        Self { rest, prices: Vec::new(), forms: Vec::new(), starts: Vec::new() }
    }

    /// Adds the block's next outcome.
    pub fn push(&mut self, outcome: Outcome, is_transfer: bool) {
        let may_be_brief =
            is_transfer && outcome.status == TxStatus::Succeeded && !outcome.unverified;
        let form = if may_be_brief { self.form_of(&outcome) } else { WHOLE };
        self.forms.push(form);
        match form {
            WHOLE => self.rest.outcomes.push(outcome),
            _ => self.starts.extend(Self::start_of(outcome.id)),
        }
    }

    fn form_of(&mut self, outcome: &Outcome) -> u8 {
        let price = (outcome.units, outcome.fee, outcome.r#final);
        let form = self.prices.iter().position(|&it| it == price).unwrap_or(self.prices.len());
        if form == self.prices.len() && form < WHOLE.into() {
            self.prices.push(price);
        }
        form as u8
    }

    /// All the outcomes in order, unless the parts do not fit together. `known` gives the id that begins
    /// so, if the reader knows one. Any other id is filled up with zeros.
    pub fn expand(self, known: impl Fn(IdStart) -> Option<TxId>) -> Option<BlockOutcomes> {
        let Self { mut rest, prices, forms, starts } = self;
        let mut whole = std::mem::take(&mut rest.outcomes).into_iter();
        let mut starts = starts.as_chunks().0.iter();
        rest.outcomes.reserve(forms.len());
        for form in forms {
            if form == WHOLE {
                rest.outcomes.push(whole.next()?);
                continue;
            }
            let (&(units, fee, r#final), &start) = prices.get(form as usize).zip(starts.next())?;
            let id = known(start).unwrap_or_else(|| {
                TxId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0)))
            });
            let status = TxStatus::Succeeded;
            rest.outcomes.push(Outcome { id, status, r#final, units, fee, unverified: false });
        }
        (whole.next().is_none() && starts.next().is_none()).then_some(rest)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{BlockHash, Hash, Height, ProducerId, Timestamp, encode};

    use super::*;
    use crate::BlockSummary;

    fn block(outcomes: Vec<Outcome>) -> BlockOutcomes {
        let (height, hash, state_root) = (Height(1), BlockHash::ZERO, Hash::ZERO);
        BlockOutcomes {
            block: BlockSummary { height, hash, state_root, time: Timestamp(0) },
            producer: ProducerId(0),
            continuations: Vec::new(),
            outcomes,
            repeats: vec![TxId([7; 32])],
        }
    }

    fn paid(number: u64, units: u64) -> Outcome {
        let (id, status) = (TxId(Hash::of(&number.to_le_bytes()).0), TxStatus::Succeeded);
        let (units, fee) = (Units(units), Amount(units.into()));
        Outcome { id, status, r#final: true, units, fee, unverified: false }
    }

    fn brief(outcomes: &[Outcome], is_transfer: impl Fn(usize) -> bool) -> BriefOutcomes {
        let mut brief = BriefOutcomes::new(block(Vec::new()));
        outcomes.iter().enumerate().for_each(|(at, &it)| brief.push(it, is_transfer(at)));
        brief
    }

    #[test]
    fn a_reader_who_knows_the_ids_gets_every_outcome_back_in_order() {
        // There are more prices than forms.
        let mut outcomes: Vec<_> = (0..2_000).map(|at| paid(at, at % 300)).collect();
        outcomes[3].status = TxStatus::Failed;
        outcomes[4].unverified = true;
        outcomes[5].r#final = false;
        let ids = || outcomes.iter().map(|it| it.id);
        let known = |start| ids().find(|&id| BriefOutcomes::start_of(id) == start);
        let expanded = brief(&outcomes, |at| at % 7 != 0).expand(known);
        assert_eq!(expanded, Some(block(outcomes.clone())));
    }

    #[test]
    fn a_transfer_takes_nine_bytes_and_a_call_keeps_its_id() {
        let outcomes: Vec<_> = (0..1_000).map(|at| paid(at, 43 + at % 2)).collect();
        let brief = brief(&outcomes, |at| at > 0);
        assert_eq!(encode(&brief).len() / outcomes.len(), 9);
        let expanded = brief.expand(|_| None).unwrap().outcomes;
        assert_eq!(expanded[0], outcomes[0]);
        assert_eq!(expanded[1].id.0[..], [&outcomes[1].id.0[..8], &[0; 24]].concat());
    }

    #[test]
    fn parts_that_do_not_fit_together_give_nothing() {
        let sound = brief(&[paid(0, 43), paid(1, 43)], |at| at > 0);
        for forms in [vec![WHOLE], vec![0], vec![WHOLE, 1], vec![WHOLE, 0, 0], vec![WHOLE; 2]] {
            assert_eq!(BriefOutcomes { forms, ..sound.clone() }.expand(|_| None), None);
        }
    }
}

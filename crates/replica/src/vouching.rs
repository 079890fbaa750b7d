//! Sharing out the signature checks of large batches among many producers.
//!
//! A producer *vouches* for a batch by telling the others that it has checked it itself, and an author
//! by sending it. The word of as many as two final quorums have in common, which is 22 of 60, stands
//! for a check: fewer liars than that include an honest one, and so many could break finality anyway.
//! However far the final quorum is lowered, it takes over a third.
//!
//! Who checks is only a matter of speed. A batch's hash ranks the linked producers, and the first check
//! at once. The rest wait for word, and check for themselves if it is late or the slot is near.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use marrowgate_types::{Batch, BatchHash, ProducerId, SharedEpochs, Timestamp};

use crate::Peer;
use crate::limits::MAX_VOUCHED;
use crate::sample::stands_for;

/// Among fewer producers, too few would be spared a check.
const LEAST_PRODUCERS: usize = 16;
/// For a smaller batch, the word would cost more than the checks that it saves.
const LEAST_TRANSACTIONS: usize = 200;
/// For every so many who must vouch, one more checks at once, so that the slowest are not waited for.
const NEEDED_PER_SPARE: usize = 4;
/// How long the first of the rest waits, and how much longer each next one.
const PATIENCE_MS: u64 = 600;
const PATIENCE_STEP_MS: u64 = 15;
/// Nobody waits beyond this much before a slot, or begins to with less time than the word needs.
const BEFORE_SLOT_MS: u64 = 80;
const LEAST_WAIT_MS: u64 = 180;
/// A batch that comes this soon after the start of a slot may be in its block.
const AFTER_SLOT_MS: u64 = 200;

/// What a producer does about a batch's signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// Everybody checks it, and nobody says so.
    Check,
    /// It checks and vouches, unless enough others have vouched within this time.
    Vouch {
        /// It is zero for those who go first.
        after_ms: u64,
    },
}

/// One producer's count of who has vouched for what.
#[derive(Debug)]
pub struct Vouchers {
    me: ProducerId,
    epochs: SharedEpochs,
    linked: BTreeSet<ProducerId>,
    by_batch: BTreeMap<BatchHash, BTreeSet<ProducerId>>,
    /// Each producer's latest, so that one who vouches without end displaces only its own.
    by_producer: Vec<VecDeque<BatchHash>>,
}

impl Vouchers {
    /// For producer `me`, if its committee is large enough to share the checks.
    pub fn new(epochs: SharedEpochs, me: ProducerId) -> Option<Self> {
        let (size, linked, by_batch) =
            (epochs.current().committee.size(), BTreeSet::new(), BTreeMap::new());
        let by_producer = vec![VecDeque::new(); size];
        (size >= LEAST_PRODUCERS).then_some(Self { me, epochs, linked, by_batch, by_producer })
    }

    /// How many must vouch for a batch, so that one of them is honest.
    fn needed(&self) -> usize {
        let committee = &self.epochs.current().committee;
        (2 * committee.final_quorum() - committee.size()).max(committee.size() / 3 + 1)
    }

    /// Notes whether there is a link to `producer`.
    pub fn link(&mut self, producer: ProducerId, is_up: bool) {
        _ = if is_up { self.linked.insert(producer) } else { self.linked.remove(&producer) };
    }

    /// Takes the word of the producer at the other end of a link.
    pub fn add(&mut self, voucher: ProducerId, batch: BatchHash) {
        let latest = &mut self.by_producer[voucher.index()];
        if self.by_batch.entry(batch).or_default().insert(voucher) {
            latest.push_back(batch);
        }
        if latest.len() > MAX_VOUCHED
            && let Some(oldest) = latest.pop_front()
            && let Some(vouchers) = self.by_batch.get_mut(&oldest)
            && vouchers.remove(&voucher)
            && vouchers.is_empty()
        {
            self.by_batch.remove(&oldest);
        }
    }

    /// Whether some honest producer has checked the batch.
    pub fn are_enough(&self, batch: BatchHash) -> bool {
        self.by_batch.get(&batch).is_some_and(|vouchers| vouchers.len() >= self.needed())
    }

    /// What to do about a batch that has come from its author at `now`.
    pub fn duty(&self, batch: &Batch, now: Timestamp) -> Duty {
        let (slots, needed) = (self.epochs.current().slots, self.needed());
        let until_slot_ms = slots.next_start(now).ms_since(now);
        let time_ms = until_slot_ms.saturating_sub(BEFORE_SLOT_MS);
        let is_between_slots =
            time_ms >= LEAST_WAIT_MS && until_slot_ms + AFTER_SLOT_MS <= slots.length_ms();
        if batch.transactions().len() < LEAST_TRANSACTIONS || !is_between_slots {
            return Duty::Check;
        }
        let (hash, size) = (batch.hash().0, self.by_producer.len());
        // The author's window waits for the sample's receipts, and those follow their checks.
        let rank = |id: ProducerId| {
            (
                stands_for(Peer::Producer(id), hash, size) == 0,
                (id.index() + usize::from(u16::from_le_bytes([hash[1], hash[2]]))) % size,
            )
        };
        let ahead =
            self.linked.iter().filter(|&&id| id != batch.author() && rank(id) < rank(self.me));
        let first = needed - 1 + needed / NEEDED_PER_SPARE;
        let behind = ahead.count().checked_sub(first);
        Duty::Vouch {
            after_ms: behind
                .map_or(0, |it| PATIENCE_MS + PATIENCE_STEP_MS * it as u64)
                .min(time_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{
        Action, Address, Amount, BatchKind, Body, ChainId, Nonce, Params, Signature, Transaction,
    };

    use super::*;

    fn vouchers(producers: u8, me: u16) -> Option<Vouchers> {
        vouchers_under(Params::default(), producers, me)
    }

    fn vouchers_under(params: Params, producers: u8, me: u16) -> Option<Vouchers> {
        Vouchers::new(SharedEpochs::new(crate::testing::epochs(producers, params)), ProducerId(me))
    }

    fn batch(transfers: usize, nonce: u64) -> Batch {
        let (sender, action) =
            (Address([2; 32]), Action::Transfer { to: Address([3; 32]), amount: Amount(1) });
        let body = Body {
            chain: ChainId::ZERO,
            sender,
            nonce: Nonce(nonce),
            expires: None,
            key: None,
            action,
        };
        Batch::new(
            ProducerId(0),
            BatchKind::Ordinary,
            vec![Transaction::new(body, Signature::ZERO).unwrap(); transfers],
        )
    }

    #[test]
    fn twenty_one_of_sixty_are_not_enough_however_often_they_say_it() {
        let (mut count, hash) = (vouchers(60, 59).unwrap(), batch(1, 0).hash());
        (0..21).cycle().take(100).for_each(|id| count.add(ProducerId(id), hash));
        assert!(!count.are_enough(hash));
        count.add(ProducerId(21), hash);
        assert!(count.are_enough(hash) && !count.are_enough(batch(1, 1).hash()));
        assert!(vouchers(15, 0).is_none());
    }

    #[test]
    fn a_lowered_final_quorum_still_needs_the_word_of_over_a_third() {
        for (producers, quorum, needed) in [(17, 9, 6), (59, 30, 20), (60, 31, 21), (60, 50, 40)] {
            let params = Params { final_quorum: Some(quorum), ..Params::default() };
            assert_eq!(vouchers_under(params, producers, 0).unwrap().needed(), needed);
        }
    }

    #[test]
    fn a_flood_of_word_displaces_only_its_senders_own() {
        let (mut count, hash) = (vouchers(60, 59).unwrap(), batch(1, 0).hash());
        (0..22).for_each(|id| count.add(ProducerId(id), hash));
        (1..=3 * MAX_VOUCHED as u64).for_each(|it| count.add(ProducerId(30), batch(1, it).hash()));
        assert!(count.are_enough(hash) && count.by_batch.len() == MAX_VOUCHED + 1);
    }

    #[test]
    fn twenty_six_of_those_who_are_up_check_at_once_and_the_rest_before_the_slot() {
        for up in [60, 41] {
            let linked = |me| {
                let mut count = vouchers(60, me).unwrap();
                (0..up).filter(|&id| id != me).for_each(|id| count.link(ProducerId(id), true));
                count
            };
            let all: Vec<_> = (1..up).map(linked).collect();
            for batch in (0..20).map(|nonce| batch(200, nonce)) {
                let waits_ms = all.iter().map(|it| match it.duty(&batch, Timestamp(1_400)) {
                    Duty::Vouch { after_ms } => after_ms,
                    Duty::Check => panic!("there is time"),
                });
                assert_eq!(waits_ms.clone().filter(|&ms| ms == 0).count(), 26);
                assert_eq!(waits_ms.max(), Some(520));
            }
        }
    }

    #[test]
    fn everybody_checks_a_small_batch_and_one_that_comes_near_a_slot() {
        let count = vouchers(60, 1).unwrap();
        for (transfers, at_ms) in [(199, 1_000), (500, 1_800), (500, 2_100)] {
            assert_eq!(count.duty(&batch(transfers, 0), Timestamp(at_ms)), Duty::Check);
        }
    }
}

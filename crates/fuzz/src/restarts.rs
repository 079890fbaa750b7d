//! The cards and the restarts that operators send each other.

use std::sync::{Arc, LazyLock};

use marrowgate_disk::{Disk, MemDisk};
use marrowgate_replica::restart::{Card, Choices, Join, assemble, card};
use marrowgate_types::{Lineage, Timestamp, encode};

use crate::canonical;
use crate::wire::config;

fn empty() -> Arc<dyn Disk> {
    Arc::new(MemDisk::new())
}

fn restart_from(card: &Card) -> Option<Lineage> {
    let choices = Choices { may_lose_blocks: true, ..Choices::default() };
    Some(assemble(&config(0), std::slice::from_ref(card), &choices).ok()?.lineage)
}

/// The card of a lone producer.
static CARD: LazyLock<Card> =
    LazyLock::new(|| card(&config(0), &empty(), Timestamp::ZERO).unwrap());

/// The restart that is made from it.
pub(crate) fn sample() -> Lineage {
    restart_from(&CARD).unwrap()
}

pub(crate) fn cards() -> Vec<Vec<u8>> {
    vec![encode(&*CARD)]
}

/// No card but the signed one makes a restart.
pub(crate) fn check_card(bytes: &[u8]) -> bool {
    let Some(given) = canonical::<Card>(bytes) else { return false };
    let is_accepted = restart_from(&given).is_some();
    assert!(!is_accepted || given == *CARD);
    is_accepted
}

pub(crate) fn restarts() -> Vec<Vec<u8>> {
    vec![encode(&sample())]
}

/// No other restart can be joined by the same hash.
pub(crate) fn check_restart(bytes: &[u8]) -> bool {
    static SAMPLE: LazyLock<Lineage> = LazyLock::new(sample);
    let Some(given) = canonical::<Lineage>(bytes) else { return false };
    let is_accepted = Join::plan(&config(1), &empty(), given.clone(), Timestamp::ZERO).is_ok();
    assert!(!is_accepted || given.timeline() != SAMPLE.timeline() || given == *SAMPLE);
    is_accepted
}

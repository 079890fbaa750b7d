//! The pledges that operators send each other for an emergency restart.

use std::sync::{Arc, LazyLock};

use marrowgate_consensus::{Pledger, Record, Signer};
use marrowgate_replica::{Config, SignedPledge};
use marrowgate_types::{Committees, Hash, Producer, ProducerId, SecretKey, encode};

use crate::canonical;

const LEAVERS: [ProducerId; 1] = [ProducerId(2)];

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// The first of three producers.
#[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    let mut config = crate::wire::config(0);
    let producer = |seed: u8| Producer { name: seed.to_string(), key: key(seed).address() };
    Arc::make_mut(&mut config.genesis).producers = (0..3).map(producer).collect();
    config
});

/// A restart's hash, and the pledges that it needs.
pub(crate) fn sample() -> (Hash, Vec<SignedPledge>) {
    let (committees, record) = (&Committees::new(&CONFIG.genesis), Some(&Record::first()));
    let pledge = |seed: u8| {
        let me = ProducerId(seed.into());
        let pledger = Pledger { committees, previous: None, me, record, pledged: None };
        let (_, pledges) = pledger.sign(&LEAVERS, &Signer::Key(key(seed))).unwrap();
        SignedPledge { handovers: Vec::new(), leavers: LEAVERS.into(), pledges }
    };
    (committees.latest().without(&LEAVERS).unwrap().hash(), vec![pledge(0), pledge(1)])
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    vec![encode(&sample().1)]
}

/// Nothing is accepted that lacks either true pledge.
pub(crate) fn check(bytes: &[u8]) -> bool {
    static SAMPLE: LazyLock<(Hash, Vec<SignedPledge>)> = LazyLock::new(sample);
    let Some(given) = canonical::<Vec<SignedPledge>>(bytes) else { return false };
    // An operator may accept a restart by its hash alone. The node then checks the pledges that a peer brings.
    if given.is_empty() {
        return false;
    }
    let is_accepted = CONFIG.clone().accept_restart(SAMPLE.0, &given).is_ok();
    let is_given = |pledge| given.iter().any(|it| it.pledges.signed.contains(pledge));
    assert!(!is_accepted || SAMPLE.1.iter().flat_map(|it| &it.pledges.signed).all(is_given));
    is_accepted
}

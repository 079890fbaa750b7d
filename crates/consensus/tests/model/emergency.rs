//! Searches across an emergency restart. Those who are left out go on voting in the old epoch.

use std::sync::Arc;

use marrowgate_consensus::{Pledged, Pledger, Record, Restarts, Signer};
use marrowgate_types::{
    Certificate, Committees, FinalDecision, Handover, Params, Phase, Pledges, ProducerId, Round,
    Signature,
};

use crate::producer::Disk;
use crate::support::Seat::{Join, Leave, Restart};
use crate::support::Setup;
use crate::{Bounds, THREE, search};

const SECOND: u64 = Round::first_of(1).0;
const THIRD: u64 = Round::first_of(2).0;
const BOTH: &[&str] = &["final", "final after a change"];

/// Three need all three for a final block, and lose one.
const OF_THREE: Bounds =
    Bounds { final_quorum: Some(3), changes: &[Restart(&[2])], rounds: &[1, SECOND], ..THREE };
/// The smallest restart after which a new majority may have nobody in common with an old one.
const OF_FIVE: Bounds = Bounds {
    producers: 5,
    final_quorum: None,
    liars: &[3, 4],
    changes: &[Restart(&[3, 4])],
    ..OF_THREE
};

pub(crate) fn subsets<T: Clone>(all: &[T]) -> Vec<Vec<T>> {
    let pick = |mask: usize| (0..all.len()).filter(move |at| mask >> at & 1 == 1);
    (0..1 << all.len()).map(|mask| pick(mask).map(|at| all[at].clone()).collect()).collect()
}

/// What began the latest epoch, unless that is the first. Here the genesis has decided on it.
pub(crate) fn previous(setup: &Setup, committees: &Committees) -> Option<FinalDecision> {
    let signatures = setup.committee.ids().map(|id| (id, Signature::ZERO));
    let certificate = Certificate::new(Phase::Finalize, setup.genesis, signatures);
    (committees.latest().epoch() > 0).then_some(FinalDecision { certificate, proof: Vec::new() })
}

/// A restart may take the place of a change only while no majority can have entered the change's epoch.
/// The search has one committee for each epoch, and so could not show that fork itself.
pub(crate) fn assert_cannot_end_first_epoch(
    setup: &Setup,
    me: ProducerId,
    record: Option<&Record>,
) {
    let pledger =
        Pledger { committees: &setup.known[0], previous: None, me, record, pledged: None };
    let may_pledge = setup.committee.ids().any(|leaver| pledger.check(&[leaver]).is_ok());
    assert!(!may_pledge, "a pledge to end an epoch that its producer has asked to leave");
}

#[test]
fn two_of_three_go_on_and_undo_no_block() {
    search::check(OF_THREE, BOTH);
}

#[test]
fn three_of_five_go_on_and_undo_no_block() {
    search::check(OF_FIVE, BOTH);
}

#[test]
fn a_crash_at_any_moment_of_an_emergency_undoes_no_block() {
    search::check(Bounds { restarts: &[Disk::Good], ..OF_THREE }, BOTH);
}

#[test]
fn a_disk_that_is_lost_at_any_moment_of_an_emergency_undoes_no_block() {
    for restarts in [&[Disk::Empty], &[Disk::Copy]] {
        search::check(Bounds { restarts, forged_asks: false, ..OF_THREE }, BOTH);
    }
}

#[test]
#[ignore = "a larger search"]
fn large_of_five_a_copied_disk_hides_no_confirmed_block() {
    let bounds = Bounds { restarts: &[Disk::Copy], restarter: Some(0), ..OF_FIVE };
    search::check(Bounds { most_signed: 15, ..bounds }, &["final"]);
}

#[test]
#[ignore = "a larger search"]
fn large_a_disk_that_is_wiped_after_an_emergency_recovers_and_never_votes_twice() {
    let bounds = Bounds { restarts: &[Disk::Empty], forged_asks: false, ..OF_FIVE };
    let bounds = Bounds { restarter: Some(0), rounds: &[SECOND + 2], ..bounds };
    search::check(bounds, &["final after a change", "recovery"]);
}

#[test]
#[ignore = "a larger search"]
fn large_an_emergency_in_the_middle_of_a_handover_undoes_no_block() {
    let all = &["final", "final after a change", "final after two changes"];
    let bounds = Bounds { final_quorum: None, rounds: &[1, SECOND, THIRD], ..THREE };
    search::check(Bounds { producers: 2, changes: &[Join, Restart(&[0])], ..bounds }, all);
}

#[test]
#[ignore = "a larger search"]
fn large_final_blocks_survive_a_liar_that_pledges_and_hides_its_locks() {
    let bounds = Bounds { liars: &[2, 4], changes: &[Restart(&[4])], ..OF_FIVE };
    search::check(bounds, BOTH);
}

/// A restart that could be signed, and what its signers know.
struct Rival<'a> {
    setup: &'a Setup,
    known: &'a Committees,
    leavers: Vec<ProducerId>,
}

impl Rival<'_> {
    fn sign(&self, me: ProducerId, pledged: Option<&Pledged>) -> Option<(Pledged, Pledges)> {
        let (previous, record) = (previous(self.setup, self.known), Record::first());
        let (committees, previous, record) = (self.known, previous.as_ref(), Some(&record));
        Pledger { committees, previous, me, record, pledged }
            .sign(&self.leavers, &Signer::Blank)
            .ok()
    }

    fn begin(&self, pledges: Option<Pledges>) -> Option<(Committees, Arc<Handover>)> {
        let handover = Arc::new(pledges?.into_handover(self.leavers.clone()));
        handover.claims(self.known).is_ok().then(|| (self.known.after(&handover), handover))
    }
}

/// Whether a node can be bound to one of these restarts, and then to the other.
fn can_bind(restarts: [&Arc<Handover>; 2]) -> bool {
    let mut home = Restarts::default();
    restarts.into_iter().all(|it| home.bind(std::slice::from_ref(it)).is_ok())
}

/// Whether both restarts get their pledges, if each producer tries them in its one of the `orders`.
/// It panics if each could then get a majority of its committee to vote, where every operator accepts
/// all that the node lets them.
fn both_begin(rivals: [&Rival<'_>; 2], orders: impl Iterator<Item = &'static [usize]>) -> bool {
    let (mut joined, mut last) = ([None, None], Vec::new());
    for (me, order) in (0..).map(ProducerId).zip(orders) {
        let mut pledged = None;
        for &which in order {
            if let Some((saved, new)) = rivals[which].sign(me, pledged.as_ref()) {
                joined[which] = joined[which].take().into_iter().chain([new]).reduce(Pledges::and);
                pledged = Some(saved);
            }
        }
        last.push(pledged);
    }
    let [Some((a, to_a)), Some((b, to_b))] = [0, 1].map(|it| rivals[it].begin(joined[it].take()))
    else {
        return false;
    };
    let free = |it: &Committees| -> Vec<_> {
        let is_free = |id: &ProducerId| last[id.index()].as_ref().is_none_or(|p| !p.is_open(it));
        it.latest().ids().filter(is_free).collect()
    };
    // Between epochs, the pledges alone must keep the two apart.
    let may_join_both =
        to_a.epoch() != to_b.epoch() || can_bind([&to_a, &to_b]) || can_bind([&to_b, &to_a]);
    for some in subsets(&free(&a)).iter().filter(|it| it.len() == a.latest().majority()) {
        let rest = free(&b).into_iter().filter(|id| may_join_both || !some.contains(id));
        assert!(rest.count() < b.latest().majority(), "counterexample: two chains after {last:?}");
    }
    true
}

/// The searches above have one restart each. This one has every pair, before and after any change.
#[test]
fn of_two_rival_restarts_only_one_can_make_a_block() {
    const ORDERS: [&[usize]; 5] = [&[], &[0], &[1], &[0, 1], &[1, 0]];
    let mut begun = 0;
    for (founders, change) in [(3, Join), (4, Leave(0)), (4, Join), (5, Leave(0))] {
        let setup = &mut Setup::new(founders, Params::default());
        setup.plan(change);
        let (mut rivals, everyone) = (Vec::new(), setup.everyone().count() as u32);
        for known in &setup.known {
            let spare = 1..=known.latest().size() - known.latest().majority();
            let sets = subsets(known.latest().seats()).into_iter();
            let sets = sets.filter(|it| spare.contains(&it.len()));
            rivals.extend(sets.map(|leavers| Rival { setup, known, leavers }));
        }
        for (at, a) in rivals.iter().enumerate() {
            for b in &rivals[..at] {
                for choice in 0..ORDERS.len().pow(everyone) {
                    let order = |id| ORDERS[choice / ORDERS.len().pow(id) % ORDERS.len()];
                    begun += u32::from(both_begin([a, b], (0..everyone).map(order)));
                }
            }
        }
    }
    assert!(begun > 0, "no producer ever pledged again for a later epoch");
}

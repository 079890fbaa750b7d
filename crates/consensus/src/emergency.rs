//! The emergency restart: going on without producers who are gone, when no block can become final.
//!
//! 1. A producer *pledges* with its node stopped. It signs the next committee and its own locks, and
//!    from then on neither votes nor asks until it knows of a restart.
//! 2. It pledges only from a record that holds all its votes, and only to end the last epoch that it
//!    has acted in.
//! 3. It pledges for a second set of leavers only if every majority of the one committee meets every
//!    majority of the other. A node is [bound](crate::Restarts::bind) to one restart of an epoch before it votes
//!    in that, so only one of them can make a block.
//!    If it learns of a later epoch, it may pledge to end that one with the same leavers, and takes no
//!    part in the earlier restart.
//! 4. A restart needs the pledges of a majority of the committee that it ends, who all stay. They meet
//!    every quorum of that committee and of its neighbours, so none of those can certify another block.
//! 5. It shows the highest of their locks, and every member of the next committee adopts those.
//! 6. Whoever knows of a restart casts no vote in any round before it.
//!
//! Different majorities may show different locks. Each covers every confirmed block, and all lead to
//! the same committee, whose ordinary votes settle the rest.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::{
    BadWarrant, Committee, Committees, FinalDecision, Locks, Pledge, Pledges, ProducerId,
};

use crate::record::round_of;
use crate::{Record, Signer};

/// The restart that a producer has pledged for. It must be on disk before the pledge leaves.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledged {
    /// The epoch that it ends.
    pub epoch: u64,
    /// Those who lose their seats, in ascending order.
    pub leavers: Vec<ProducerId>,
    /// The same two for each other restart that it has pledged for since it last voted.
    pub earlier: Vec<(u64, Vec<ProducerId>)>,
}

/// Why a producer may not pledge.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CannotPledge {
    #[error(transparent)]
    Unsound(#[from] BadWarrant),
    #[error("only a producer that keeps its seat can sign")]
    NoSeat,
    #[error(
        "that leaves {left} producers, and a restart needs a majority of {majority}. Fewer cannot \
         know which blocks are final"
    )]
    NoMajority { left: usize, majority: usize },
    #[error(
        "this disk is empty, restored or copied, or its mark is not in this folder of marks, so it \
         may lack votes. Give --marks the node's own folder, if it has one. Otherwise run the node with \
         the other producers until it votes again, and then sign. Its log says what it waits for"
    )]
    Doubtful,
    #[error(
        "this producer has acted on a change whose proof its disk lacks. Run the node with the other \
         producers for a moment, and then sign"
    )]
    LaterEpoch,
    #[error(
        "this producer has signed a restart without other producers, and can sign no second one that \
         could run beside it. Have everyone sign a restart without only those whom both leave out"
    )]
    AlreadyPledged,
    #[error(
        "this producer has confirmed no block since the last restart. Run the node with the other \
         producers until it has, and then sign"
    )]
    NoBlockYet,
}

/// A stopped producer, as its disk shows it.
#[derive(Debug)]
pub struct Pledger<'a> {
    /// Every committee that it knows.
    pub committees: &'a Committees,
    /// What began the last of their epochs, if a change did.
    pub previous: Option<&'a FinalDecision>,
    /// Which producer it is.
    pub me: ProducerId,
    /// Its last record.
    pub record: Option<&'a Record>,
    /// What it has last pledged for.
    pub pledged: Option<&'a Pledged>,
}

impl Pledged {
    /// Whether it still binds a producer that knows these `committees`. A restart ends that. So does a
    /// final block of a later epoch, since a majority has then acted in that, and cannot pledge for this.
    pub fn is_open(&self, committees: &Committees) -> bool {
        committees.active()[0].epoch() <= self.epoch
    }
}

/// Whether a majority of `one` and a majority of `other` always have a producer in common.
fn majorities_meet(one: &Committee, other: &Committee) -> bool {
    let in_either = one.size() + other.ids().filter(|&id| !one.has(id)).count();
    one.majority() + other.majority() > in_either
}

impl Pledger<'_> {
    /// The epoch and the leavers of each pledge that still binds it.
    fn open_pledges(&self) -> Vec<(u64, Vec<ProducerId>)> {
        let Some(last) = self.pledged.filter(|it| it.is_open(self.committees)) else {
            return Vec::new();
        };
        let first_active = self.committees.active()[0].epoch();
        let earlier = last.earlier.iter().filter(|(epoch, _)| *epoch >= first_active).cloned();
        earlier.chain([(last.epoch, last.leavers.clone())]).collect()
    }

    /// The committee without the `leavers`, if this producer may pledge for it.
    pub fn check(&self, leavers: &[ProducerId]) -> Result<Committee, CannotPledge> {
        let old = self.committees.latest();
        let next = old.without(leavers)?;
        let refuse_if = |is_so: bool, reason| if is_so { Err(reason) } else { Ok(()) };
        refuse_if(!next.has(self.me), CannotPledge::NoSeat)?;
        let (left, majority) = (next.size(), old.majority());
        refuse_if(left < majority, CannotPledge::NoMajority { left, majority })?;
        // Rule 2.
        let record = self.record.filter(|it| !it.behind && !it.unproven);
        let record = record.ok_or(CannotPledge::Doubtful)?;
        let acted_in = record.furthest_round().max(record.reach).epoch();
        refuse_if(acted_in > old.epoch(), CannotPledge::LaterEpoch)?;
        // A block can stand in for one epoch that has none, but only for one that a change began.
        let has_no_block = round_of(&record.soft_lock).epoch() < old.epoch();
        refuse_if(old.is_restart() && has_no_block, CannotPledge::NoBlockYet)?;
        // Rule 3.
        let is_rival = |(epoch, signed): &(u64, Vec<ProducerId>)| match epoch.cmp(&old.epoch()) {
            Ordering::Less => signed.iter().filter(|&&id| old.has(id)).ne(leavers),
            Ordering::Equal => !old.without(signed).is_ok_and(|it| majorities_meet(&it, &next)),
            Ordering::Greater => true,
        };
        refuse_if(self.open_pledges().iter().any(is_rival), CannotPledge::AlreadyPledged)?;
        Ok(next)
    }

    /// Its pledge for a restart without the `leavers`, and what it must save first.
    pub fn sign(
        &self,
        leavers: &[ProducerId],
        signer: &Signer,
    ) -> Result<(Pledged, Pledges), CannotPledge> {
        let (next, epoch) = (self.check(leavers)?, self.committees.latest().epoch());
        let locks = |it: &Record| Locks { soft: it.soft_lock.clone(), hard: it.hard_lock.clone() };
        let locks = self.record.map(locks).unwrap_or_default();
        let locked = locks.rounds();
        let pledge = Pledge { locked, signature: signer.sign(&Pledge::statement(&next, locked)) };
        let (signed, previous) = (vec![(self.me, pledge)], self.previous.cloned());
        let mut earlier = self.open_pledges();
        earlier.retain(|it| (it.0, &it.1[..]) != (epoch, leavers));
        let pledged = Pledged { epoch, leavers: leavers.into(), earlier };
        Ok((pledged, Pledges { epoch, signed, locks, previous }))
    }
}

//! The counters that an order's [basis](marrowgate_types::Basis) is made of. From rules 6 on.
//!
//! They only rise, so no basis comes twice. Their rows belong to no guardian.

use borsh::BorshSerialize;
use marrowgate_types::{Action, Address, Hash, Motion, Order, encode};

use super::{Decision, Guardians, Key, Subject, key};
use crate::Result;

/// What an order is about. Two orders with one subject can contradict each other, and no others can.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) struct OrderSubject {
    /// The contract whose authority decides.
    pub(crate) contract: Address,
    pub(crate) part: Part,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Part {
    Code,
    Computation,
    Allowance,
    SponsorsMoney,
    /// All of a guardian's, since batches overlap.
    Invitations,
    Keys(u32),
    /// The hash of a take-back's accounts.
    UnclaimedMoney(Hash),
}

impl OrderSubject {
    /// That of an order, or of the withdrawal of one.
    pub(crate) fn of(action: &Action) -> Option<Self> {
        match *action {
            Action::Upgrade { ref call, .. } => Some(Self::code(call.contract)),
            Action::ApproveUpgrade { contract, .. } => Some(Self::code(contract)),
            Action::Stop { contract, .. } => Some(Self { contract, part: Part::Computation }),
            Action::Guard { ref motion, .. } => Some(Self::of_motion(motion)),
            _ => None,
        }
    }

    pub(crate) fn code(contract: Address) -> Self {
        Self { contract, part: Part::Code }
    }

    pub(crate) fn of_motion(motion: &Motion) -> Self {
        let part = match &motion.order {
            Order::Invite { .. } | Order::VoidBatch { .. } | Order::VoidInvitations { .. } => {
                Part::Invitations
            }
            &Order::ReplaceKeys { member, .. } => Part::Keys(member),
            Order::TakeBack { members, .. } => Part::UnclaimedMoney(Hash::of(&encode(members))),
            Order::SetAllowance { .. } => Part::Allowance,
            Order::EmptySponsor { .. } => Part::SponsorsMoney,
        };
        Self { contract: motion.guardian, part }
    }
}

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Counter {
    /// How often a subject has been changed.
    Version(OrderSubject),
    /// A signer's orders and withdrawals about one subject.
    Orders(Address, OrderSubject),
    /// A signer's cancels of unused nonces. The ledger cannot know what those were about.
    Cancels(Address),
    /// A signer's cancels of the waiting upgrade that has this digest.
    CancelsOf(Address, Hash),
    /// A signer's [`Self::Cancels`] when they last approved the upgrade, the stop or the motion of this name.
    CancelsBefore(Address, Hash),
}

impl Counter {
    fn key(self) -> Key {
        key(Address([0; 32]), Subject::Counter, Hash::of(&encode(&self)).0)
    }
}

impl Guardians {
    pub(crate) fn counter(&mut self, counter: Counter) -> Result<u32> {
        self.count(counter.key())
    }

    /// Notes that `signer` approves something, which an upgrade's digest, a computation's id or a motion's `name`s.
    pub(crate) fn note_approval(&mut self, signer: Address, name: Hash) -> Result<()> {
        // Before rules 6 the count stays 0, and nothing is written.
        if self.is_cancelled(signer, name)? {
            let count = Decision::Count(self.counter(Counter::Cancels(signer))?);
            self.0.set(Counter::CancelsBefore(signer, name).key(), Some(count));
        }
        Ok(())
    }

    /// Whether `signer` has cancelled an unused nonce since that approval. It may have been a copy's.
    pub(crate) fn is_cancelled(&mut self, signer: Address, name: Hash) -> Result<bool> {
        let cancels = self.counter(Counter::Cancels(signer))?;
        Ok(cancels != 0 && cancels != self.counter(Counter::CancelsBefore(signer, name))?)
    }

    pub(crate) fn raise(&mut self, counter: Counter) -> Result<()> {
        let count = self.counter(counter)?.wrapping_add(1);
        self.0.set(counter.key(), Some(Decision::Count(count)));
        Ok(())
    }
}

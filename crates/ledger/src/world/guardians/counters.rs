//! The counters that an order's [basis](marrowgate_types::Basis) is made of. From rules 6 on.
//!
//! They only rise, so no basis comes twice. Their rows belong to no guardian.

use borsh::BorshSerialize;
use marrowgate_types::{Action, Address, Hash, Motion, Order, encode};

use super::{Decision, Guardians, Key, Subject, key};
use crate::Result;

/// An invitation or a void of more accounts than this is taken to be about all of them.
const MAX_COUNTED_ACCOUNTS: usize = 16;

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
    /// Those orders about [`Part::Invitations`] that name this account among a few.
    InvitationsOf(u32),
    /// The others, which may concern any account.
    WideInvitations,
}

/// The subjects whose counters make up an order's basis, and those whose counters it raises.
///
/// Both are its one subject, except that orders about the invitations of a few accounts do not overtake each
/// other unless they share an account.
pub(crate) struct Scope {
    pub(crate) read: Vec<OrderSubject>,
    pub(crate) raised: Vec<OrderSubject>,
}

impl Scope {
    /// That of an order, or of the withdrawal of one.
    pub(crate) fn of(action: &Action) -> Option<Self> {
        match action {
            Action::Guard { motion, .. } => Some(Self::of_motion(motion)),
            _ => OrderSubject::of(action).map(Self::only),
        }
    }

    pub(crate) fn of_motion(motion: &Motion) -> Self {
        let whole = OrderSubject::of_motion(motion);
        if whole.part != Part::Invitations {
            return Self::only(whole);
        }
        let wide = OrderSubject { part: Part::WideInvitations, ..whole };
        let named = |number| OrderSubject { part: Part::InvitationsOf(number), ..whole };
        let most = MAX_COUNTED_ACCOUNTS + 1;
        let accounts: Vec<_> = match &motion.order {
            Order::Invite { members, .. } => members
                .iter()
                .flat_map(|&(first, last)| first..=last)
                .take(most)
                .map(named)
                .collect(),
            Order::VoidInvitations { members } => {
                members.iter().copied().take(most).map(named).collect()
            }
            _ => Vec::new(),
        };
        if (1..most).contains(&accounts.len()) {
            Self {
                read: [&accounts[..], &[wide]].concat(),
                raised: [&accounts[..], &[whole]].concat(),
            }
        } else {
            Self { read: vec![whole], raised: vec![whole, wide] }
        }
    }

    fn only(subject: OrderSubject) -> Self {
        Self { read: vec![subject], raised: vec![subject] }
    }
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
    /// The drops and objections that a key has signed for an account, from rules 7 on.
    Defences(Address, Address),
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

    /// The sum of the counters that an order reads. Each only rises, so the sum is unchanged just if all are.
    pub(crate) fn read_all(
        &mut self,
        scope: &Scope,
        counter: impl Fn(OrderSubject) -> Counter,
    ) -> Result<u32> {
        scope
            .read
            .iter()
            .try_fold(0u32, |sum, &it| Ok(sum.wrapping_add(self.counter(counter(it))?)))
    }

    pub(crate) fn raise_all(
        &mut self,
        scope: &Scope,
        counter: impl Fn(OrderSubject) -> Counter,
    ) -> Result<()> {
        scope.raised.iter().try_for_each(|&it| self.raise(counter(it)))
    }

    pub(crate) fn raise(&mut self, counter: Counter) -> Result<()> {
        let count = self.counter(counter)?.wrapping_add(1);
        self.0.set(counter.key(), Some(Decision::Count(count)));
        Ok(())
    }
}

//! The words in which calls are put to the model, and in which it answers.

use marrowgate_treasury::{
    BallotRules, CashOutTerms, Officers, Order, Part, Role, ShareTransfer, Slate,
};
use marrowgate_types::{Address, Amount, Hash};

use crate::register::Person;

/// What officers can approve.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Act {
    Pay(Order),
    Open {
        id: String,
        closes_ms: Option<u64>,
        rules: BallotRules,
    },
    Withdraw {
        id: String,
    },
    /// Credits these cash-outs again.
    Credit {
        order: Order,
        numbers: Vec<u64>,
    },
    Close {
        id: String,
    },
    /// With `back_from`, it asks for a retired address.
    Move {
        id: String,
        to: Address,
        back_from: Option<Address>,
    },
    Import {
        plan: Hash,
        revision: u64,
    },
    SetOfficers(Officers),
    /// Gives members these shares, if none of them has changed since `revision`.
    Batch {
        shares: Vec<(String, u64)>,
        revision: u64,
    },
    /// Renamings and corrections, in one amendment.
    Restate(Vec<marrowgate_treasury::Change>),
    MoveShares(ShareTransfer),
    Appoint {
        address: Address,
        role: Option<Role>,
        after: u32,
    },
    Offer {
        terms: Option<CashOutTerms>,
        after: u32,
    },
}

impl Act {
    pub(crate) fn part(&self) -> Part {
        match self {
            Self::Pay(_) | Self::Credit { .. } => Part::Fund,
            Self::Open { .. } | Self::Close { .. } | Self::Withdraw { .. } => Part::Ballots,
            _ => Part::Register,
        }
    }

    pub(crate) fn uses_members(&self) -> bool {
        match self {
            Self::Pay(order) => order.kind.pays_members(),
            Self::Close { .. } | Self::SetOfficers(_) | Self::Appoint { .. } => false,
            Self::Withdraw { .. } | Self::Credit { .. } | Self::Offer { .. } => false,
            _ => true,
        }
    }
}

/// What an officer saw.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Seen {
    pub(crate) term: u64,
    pub(crate) revision: u64,
    pub(crate) cancels: u64,
    pub(crate) revocations: usize,
    /// Whether the approval names no basis, or one from before the move to rules 4.
    pub(crate) is_old: bool,
}

#[derive(Debug, Clone)]
pub(crate) enum Request {
    /// With `joins`, it names a proposal, and cannot begin one.
    Approve {
        act: Act,
        seen: Seen,
        joins: bool,
    },
    /// By a registrar alone.
    Enter(Act, Seen),
    Revoke(Act),
    /// Of the proposal that the act had when its officer saw this.
    RevokeAll(Act, Seen),
    /// `owner` had the key when a block first held the vote.
    Vote {
        ballot: String,
        marks: Vec<u16>,
        replaces: Replaces,
        owner: Option<Person>,
    },
    /// One chunk of candidates, by its position.
    LoadSlate(Slate, u16),
    /// In a currency.
    CashOut(Amount, &'static str, Option<Person>),
    CancelCashOut(u64),
    CloseRun {
        first: u64,
        last: u64,
    },
    /// Of the run that covers this number.
    SettleRun(u64),
    /// `cancels` is the count when a block first held it.
    Tally {
        id: String,
        cancels: u64,
    },
}

/// Which votes of its key a vote may replace.
#[derive(Debug, Clone)]
pub(crate) enum Replaces {
    /// Those with these nonces.
    Named(Vec<u64>),
    /// As under earlier releases: those before this time, or before a block first held it.
    Before(Option<u64>),
}

impl Request {
    pub(crate) fn part(&self) -> Part {
        match self {
            Self::Approve { act, .. } | Self::Revoke(act) | Self::RevokeAll(act, _) => act.part(),
            Self::CashOut(..)
            | Self::CancelCashOut(_)
            | Self::CloseRun { .. }
            | Self::SettleRun(_) => Part::Fund,
            Self::Enter(..) => Part::Register,
            Self::Vote { .. } | Self::Tally { .. } | Self::LoadSlate(..) => Part::Ballots,
        }
    }
}

/// What a call comes to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Verdict {
    Nothing,
    Pending(usize),
    Done,
    /// Whether an approval was recorded.
    Revoked(bool),
    Tallied(Vec<u128>),
}

/// The rule that decides a call, or that a view must follow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rule {
    OnlyOfficers,
    EnoughApprovals,
    LapsesWithOfficers,
    LapsesWithRegister,
    LapsesWithCancel,
    StaffOnlyProposes,
    RegistrarWithinLimits,
    RegistrarBeyondLimits,
    SharesMoveOnce,
    KeepsRecordDate,
    OneRecordDate,
    SignedForItsMembers,
    OutlastsOthersCancels,
    FateIsTold,
    RehearsalIsTrue,
    VotesEndWithdrawal,
    SettledIsFree,
    PaysPresentAddress,
    ListIsPaid,
    OutlastsOthersChanges,
    OldApprovalsLapsed,
    RevokedStaysSo,
    RevocationComesFirst,
    NeedsCurrentBasis,
    LapsesWithUpgrade,
    NeedsProposal,
    HalfLoaded,
    IdUsedOnce,
    LookAlikeId,
    RetiredIsNotPaid,
    AddressIsFree,
    BallotsTime,
    VoteCounts,
    VoteHeldBeforeMove,
    RetiredCannotVote,
    OnlyRollVotes,
    LatestVoteStands,
    TallyIsExact,
    StatementsFollowPeople,
    VotesFollowPeople,
    RegisterEqualsSheet,
    MoneyIsExact,
    BoardCanStop,
    ResultFollowsRules,
    WithdrawnHasNoResult,
    AtMostTheSeats,
    MembersCashOut,
    CancelledBeforeItsRun,
    RefundIsCertain,
    InOneRun,
    CreditedOnce,
    ReturnIsCredited,
    SlateIsWhole,
    SlateIsCounted,
    LapsesWithOffer,
    OnlyAsOffered,
    KeepsItsCurrency,
    HoldsEnough,
    CoinsAreSetAside,
    PotsAreKept,
    PotHoldsEnough,
}

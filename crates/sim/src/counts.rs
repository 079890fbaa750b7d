//! Counts of what a run really reached, so that a pass cannot be empty.

use std::ops::{Index, IndexMut};

macro_rules! seen {
    ($($case:ident: $words:literal,)*) => {
        /// Something that a run can reach.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Seen {
            $(#[doc = $words] $case,)*
        }

        impl Seen {
            /// Every case.
            pub const ALL: &[Self] = &[$(Self::$case,)*];

            /// Those that only a run with members' accounts reaches.
            pub const OF_MEMBERS: [Self; 4] =
                [Self::Sponsored, Self::SponsoredWait, Self::Denied, Self::TakenBack];

            /// Those that only a run with a token reaches.
            pub const OF_TOKENS: [Self; 3] =
                [Self::TokenPayout, Self::TokenPayoutCancelled, Self::TokenTransfer];

            /// Those that only a run with an upgrade reaches.
            pub const OF_UPGRADES: [Self; 4] = [
                Self::Migration,
                Self::MigrationUnderComputation,
                Self::MigrationUnderLine,
                Self::RivalMigration,
            ];

            /// Those that only a run with changes reaches.
            pub const OF_CHANGES: [Self; 10] = [
                Self::SeatAdded,
                Self::SeatRemoved,
                Self::TermsChanged,
                Self::HandoverUnderComputation,
                Self::RivalDecisions,
                Self::BareMajorityInHandover,
                Self::WipedInHandover,
                Self::LiarInHandover,
                Self::SleptThroughTwo,
                Self::Untimely,
            ];

            /// Those that a run which loses a site reaches, and none of a lower seed needs to.
            pub const OF_EMERGENCIES: [Self; 10] = [
                Self::RestartAfterLies,
                Self::Restart,
                Self::RestartUnderComputation,
                Self::RestartDropsDecision,
                Self::LosslessRestart,
                Self::OtherTimeline,
                Self::LostSite,
                Self::DisasterInHandover,
                Self::SoundMajority,
                Self::WipedAfterRestart,
            ];

            /// Those that a story reaches, beside those.
            pub const OF_STORIES: [Self; 19] = [
                Self::FollowerRestored,
                Self::Resumed,
                Self::LossyRestart,
                Self::SetAside,
                Self::RivalNamed,
                Self::SecondRestart,
                Self::LostMarks,
                Self::RolledBackHome,
                Self::RolledBackData,
                Self::RolledBackMachine,
                Self::RolledBackToCard,
                Self::ForgottenNode,
                Self::OldBackup,
                Self::Hurry,
                Self::KeptMark,
                Self::StartAfterCard,
                Self::RivalFile,
                Self::ReusedFile,
                Self::PulledPlug,
            ];

            /// Those that only a story with laggards reaches often.
            pub const OF_LAGGARDS: [Self; 7] = [
                Self::Laggard,
                Self::BaseOfLaggard,
                Self::RunAfterCards,
                Self::VoidRestart,
                Self::MovedAside,
                Self::DroppedChange,
                Self::KeptRemoval,
            ];

            /// What it is, for a report.
            pub fn words(self) -> &'static str {
                match self {
                    $(Self::$case => $words,)*
                }
            }
        }
    };
}

seen! {
    Delayed: "message delayed",
    Lost: "message lost",
    Duplicated: "message duplicated",
    ThinLine: "thin or lossy line under a burst",
    Throughput: "throughput shown after thin lines",
    RepeatedLoad: "that load repeated, since damage stopped a node on its way",
    Starved: "short of processor time among other faults",
    TurnedAway: "request refused at the door",
    Recovery: "recovery from overload shown in time",
    Partition: "two-way partition",
    OneWayPartition: "one-way partition",
    Pause: "pause",
    SlowJobs: "slow machine",
    ClockSkew: "all clocks skewed",
    ClockJump: "clock jump",
    Kill: "process killed",
    PowerCut: "power cut",
    Blackout: "power cut everywhere at once",
    UnsyncedLost: "power cut that lost or tore unsynced writes",
    FailedWrite: "node stopped by a failed write",
    FailedStart: "recovery cut short by a failed write",
    FullDisk: "node stopped by a full disk",
    EmptyDisk: "empty disk",
    OldDisk: "old disk of a follower or a suspect",
    CopiedDisk: "producer restored from a copy",
    MarkedCopy: "producer restored from a marked backup",
    OfflineRestore: "producer restored offline into an empty disk",
    TooManyCopies: "a majority restored from copies",
    Snapshot: "honest producer rolled back with no sign",
    SnapshotOfThree: "one of three producers rolled back with no sign",
    CopyInSplit: "copy restored across a split",
    SnapshotInSplit: "rollback with no sign across a split",
    CopyInBlackout: "copy restored in a blackout",
    SnapshotInBlackout: "rollback with no sign in a blackout",
    DamagedDisk: "damaged disk",
    MetDamage: "node stopped by damage",
    ReadError: "read error met",
    Twin: "twin started",
    WithheldBatch: "lie: batch withheld",
    WithheldVote: "lie: vote withheld",
    Equivocation: "lie: two blocks or votes in one round",
    OmittedStep: "lie: continuation omitted",
    RepeatedStep: "lie: continuation repeated",
    ForgedStep: "lie: continuation forged",
    Misled: "lie: false status or answer to a challenge",
    BadSyncData: "lie: bad chunk, block or batch served",
    DoubleVoteProof: "double vote proven",
    StateSync: "state sync finished",
    Restore: "old state recomputed from the log",
    Prune: "state pruned",
    Archived: "block read from behind the log",
    Recalled: "block that no node held restored from pieces",
    DroppedAtFirstStep: "executed block dropped at a first step",
    DroppedAtMiddleStep: "executed block dropped at a middle step",
    DroppedAtLanding: "executed block dropped at a landing",
    UndoneAtFirstStep: "confirmed block undone at a first step",
    UndoneAtMiddleStep: "confirmed block undone at a middle step",
    UndoneAtLanding: "confirmed block undone at a landing",
    Migration: "final block that begins later rules",
    MigrationUnderComputation: "that block with a computation live",
    MigrationUnderLine: "that block with calls waiting",
    RivalMigration: "executed block of later rules dropped for a rival",
    SeatAdded: "producer added",
    SeatRemoved: "producer removed",
    TermsChanged: "parameters or steward changed",
    HandoverUnderComputation: "handover with a computation live",
    RivalDecisions: "rival changes decided in confirmed blocks",
    BareMajorityInHandover: "bare majority goes on in a handover",
    WipedInHandover: "disk wiped in a handover",
    LiarInHandover: "handover beside a liar",
    LosslessRestart: "lossless restart assembled",
    LossyRestart: "restart assembled that may lose blocks",
    Restart: "restart made final",
    RestartUnderComputation: "restart with a computation live",
    RestartDropsDecision: "restart in place of a decided change",
    RestartAfterLies: "restart without a Byzantine producer",
    FollowerRestored: "follower that stayed ahead restored into a producer",
    SetAside: "data set aside by a join",
    OtherTimeline: "link refused to a node of another timeline",
    RivalNamed: "assemble that asked which timeline stands",
    WipedAfterRestart: "disk wiped after a restart",
    LostMarks: "marks lost",
    RolledBackHome: "home rolled back beside its marks",
    RolledBackData: "data rolled back beside its home",
    RolledBackToCard: "home rolled back to a card that it has used",
    RolledBackMachine: "whole machine rolled back",
    LostSite: "site lost or cut off",
    DisasterInHandover: "disaster in a handover",
    SoundMajority: "sound majority that must resume",
    Resumed: "chain that went on with no restart",
    SecondRestart: "further restart after a slip",
    ForgottenNode: "slip: node forgotten",
    OldBackup: "slip: old backup restored",
    Hurry: "slip: cards made before the heights agree",
    KeptMark: "slip: mark rolled back too, behind its bucket",
    StartAfterCard: "slip: node started between its card and its join",
    RunAfterCards: "slip: all nodes run again after the cards",
    VoidRestart: "restart given up, since a join showed later blocks",
    MovedAside: "data moved aside by hand, since a join would not discard it",
    DroppedChange: "decided change dropped by a restart that declares it",
    KeptRemoval: "decided removal carried out by a restart",
    Laggard: "producer far behind its votes in a disaster",
    BaseOfLaggard: "restart from a block far beyond the last that any holder has run",
    RivalFile: "slip: second file assembled from the same cards",
    ReusedFile: "slip: file of another timeline used",
    PulledPlug: "slip: power cut in a card or a join",
    RestartAfterWipe: "wipe that stopped the chain until a restart",
    SleptThroughTwo: "node slept through two changes",
    Untimely: "message passed over for its epoch or its seats",
    HeldPlaces: "stranger takes the places",
    Flood: "stranger floods the lines",
    Junk: "stranger sends junk to the treasury",
    Outbid: "top-up that outbids",
    Stop: "stop by an authority",
    Reservation: "reservation",
    Acknowledged: "transaction acknowledged",
    FinalBlock: "final block",
    Step: "final step",
    Landing: "computation landed",
    FailedComputation: "computation failed",
    Dividend: "treasury dividend paid",
    Parked: "call parked",
    WaitedForPlace: "call waited for a place",
    Cancelled: "open call cancelled",
    Repeat: "duplicate or nonce conflict in a block",
    PayingLoser: "large loser of a nonce paid",
    Sponsored: "sponsor paid a fee",
    SponsoredWait: "sponsored call waited or ran long",
    Denied: "key denied in a block",
    ByPasskey: "a transaction that a passkey signed took effect",
    TakenBack: "unclaimed money taken back",
    TokenPayout: "payout in a token landed through a layer",
    TokenPayoutCancelled: "payout in a token cancelled as it ran",
    TokenTransfer: "tokens sent beside a computation's step",
}

/// How often each thing was seen.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Counts([u64; Seen::ALL.len()]);

impl Default for Counts {
    fn default() -> Self {
        Self([0; Seen::ALL.len()])
    }
}

impl Index<Seen> for Counts {
    type Output = u64;

    fn index(&self, seen: Seen) -> &u64 {
        &self.0[seen as usize]
    }
}

impl IndexMut<Seen> for Counts {
    fn index_mut(&mut self, seen: Seen) -> &mut u64 {
        &mut self.0[seen as usize]
    }
}

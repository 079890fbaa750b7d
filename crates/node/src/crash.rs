//! Crashes at named moments, which random kills nearly always miss.
//!
//! Only a command-line option asks for one, and only a node of a devnet takes that option.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use marrowgate_replica::{Done, Job, JobKind, View};
use rustix::process::{Signal, getpid, kill_process};
use tokio::sync::watch;

/// The name in the genesis of every devnet.
pub const DEVNET_NAME: &str = "devnet";
/// What a node logs just before it crashes as it was told to.
pub const CRASH_NOTICE: &str = "crashing as told";

/// A moment in the making of a block that holds a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CrashPoint {
    /// Inside a step: its instructions have run, and it has neither frozen nor landed.
    InStep,
    /// After the block has run, before it is written.
    BeforeWrite,
    /// After the block is on disk, before the vote for it is.
    BeforeVote,
    /// After a vote is on disk, before it is sent.
    BeforeSend,
}

impl CrashPoint {
    /// Every moment, in order.
    pub const ALL: [Self; 4] =
        [Self::InStep, Self::BeforeWrite, Self::BeforeVote, Self::BeforeSend];

    /// Its name on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::InStep => "in-step",
            Self::BeforeWrite => "before-write",
            Self::BeforeVote => "before-vote",
            Self::BeforeSend => "before-send",
        }
    }
}

impl FromStr for CrashPoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let named = Self::ALL.into_iter().find(|point| point.name() == text);
        named.ok_or_else(|| format!("choose one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}

/// Runs jobs, and kills the process at one point of the first block that holds a step.
pub(crate) struct Trap {
    point: CrashPoint,
    views: watch::Receiver<Arc<View>>,
    block_written: AtomicBool,
    finish_log: Option<fn()>,
}

impl Trap {
    pub(crate) fn set(
        point: CrashPoint,
        views: watch::Receiver<Arc<View>>,
        finish_log: Option<fn()>,
    ) -> Arc<Self> {
        let ledger = views.borrow().confirmed.state.ledger().clone();
        let trap =
            Arc::new(Self { point, views, block_written: AtomicBool::new(false), finish_log });
        if point == CrashPoint::InStep {
            let trap = trap.clone();
            ledger.watch_steps(move |computation, step| {
                if trap.is_armed() {
                    tracing::error!(%computation, step, "inside a step");
                    trap.crash();
                }
            });
        }
        trap
    }

    pub(crate) fn run(&self, job: Job) -> Done {
        let written = self.block_written.load(Ordering::SeqCst);
        match (self.point, job.kind()) {
            (CrashPoint::BeforeWrite, JobKind::WriteBlock) if self.is_armed() => self.crash(),
            (_, JobKind::WriteBlock) => {
                self.block_written.store(self.is_armed(), Ordering::SeqCst);
                job.run()
            }
            (CrashPoint::BeforeVote, JobKind::SaveVotes) if written => self.crash(),
            (CrashPoint::BeforeSend, JobKind::SaveVotes) if written => {
                job.run();
                self.crash()
            }
            _ => job.run(),
        }
    }

    /// Whether the node is at the head of the chain, where the next block must hold a step.
    fn is_armed(&self) -> bool {
        let view = self.views.borrow().clone();
        view.ready && view.confirmed.state.computations().is_ok_and(|live| !live.is_empty())
    }

    fn crash(&self) -> ! {
        let height = self.views.borrow().confirmed.block.height.0;
        tracing::error!(point = self.point.name(), height, "{CRASH_NOTICE}");
        self.finish_log.inspect(|finish| finish());
        let _ = kill_process(getpid(), Signal::KILL);
        std::process::abort()
    }
}

//! The seeded simulator: real replicas on in-memory disks, in virtual time.
//!
//! Everything that is left to chance is drawn from one seed, so a seed reproduces its run exactly.
//!
//! | Module | Job |
//! | --- | --- |
//! | `setup` | the shape of a chain |
//! | `cluster` | drives the nodes: their clocks, jobs, disks and links |
//! | `check`, `history` | the checkers, which watch what the nodes say |
//! | `clients`, `worker` | the traffic, and the contract that most of it calls |
//! | `faults`, `lies`, `strangers` | what goes wrong, within the fault model |
//! | `changes`, `story` | operators who change the chain, and who recover it from disasters |
//! | `run`, `sweep` | one seed from its start to its healing, and many seeds |
//! | `survey` | measures the follower tree under load |

mod changes;
mod check;
mod clients;
mod cluster;
mod costs;
mod counts;
mod faults;
mod history;
mod issuer;
mod lies;
mod members;
mod relay;
mod run;
mod setup;
mod story;
mod strangers;
mod survey;
mod sweep;
mod worker;

pub use check::{Audit, Checked, Checker, Position, Violation};
pub use clients::Clients;
pub use cluster::{Cluster, Joined, Line, Node, Processor, Tamper, Weather};
pub use costs::Costs;
pub use counts::{Counts, Seen};
pub use lies::Lie;
pub use run::{
    FIRST_SEED_FROM_RULES_5, FIRST_SEED_WITH_CHANGES, FIRST_SEED_WITH_EMERGENCY,
    FIRST_SEED_WITH_LAGGARDS, FIRST_SEED_WITH_LARGE_RIVALS, FIRST_SEED_WITH_MEMBERS,
    FIRST_SEED_WITH_NEW_RULES, FIRST_SEED_WITH_PASSKEYS, FIRST_SEED_WITH_READ_ERRORS,
    FIRST_SEED_WITH_STARVATION, FIRST_SEED_WITH_STORY, FIRST_SEED_WITH_TOKENS,
    FIRST_SEED_WITH_UPGRADE, Report, Run,
};
pub use setup::{FUNDS, Setup, key};
pub use strangers::Stranger;
pub use survey::{Findings, Survey};
pub use sweep::{Sweep, simulate};
pub use worker::Work;

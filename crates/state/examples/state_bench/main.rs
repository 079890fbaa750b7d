//! Times the store alone, on a real folder, and checks every answer against plain arrays.
//!
//! `cargo run --release -p marrowgate-state --example state_bench -- accounts --members 400000`

#![expect(clippy::disallowed_types, reason = "a benchmark reads the clock")]

mod accounts;
mod frozen;
mod node;
mod transfers;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Workload {
    /// Transfers among accounts, beside a register with a row for each.
    Accounts(accounts::Args),
    /// Steps that rewrite scattered pages of frozen memories.
    Frozen(frozen::Args),
    /// The processor time of uniform transfers and of credits, by where it goes.
    Transfers(transfers::Args),
}

fn main() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    match Workload::parse() {
        Workload::Accounts(args) => accounts::run(folder.path(), &args),
        Workload::Frozen(args) => frozen::run(folder.path(), &args),
        Workload::Transfers(args) => transfers::run(folder.path(), &args),
    }
}

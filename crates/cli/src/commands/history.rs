//! `marrowgate history`.

use std::path::PathBuf;

use marrowgate_node::Home;
use marrowgate_types::Ranges;
use serde_json::json;

use super::{block_on, entries};
use crate::Global;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    entries: entries::Entries,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give up old blocks that are gone for good, so that this node stops waiting for them.
    ///
    /// It deletes nothing, and the node may be running. The node no longer counts those blocks as
    /// lacking, and its backups may have a hole there. It still takes them if some node offers them
    Forget {
        /// The folder with the node's genesis and data
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The first block to give up
        #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
        from: u64,
        /// The last block to give up. Whole segments of 64 blocks are given up
        #[arg(long, value_name = "HEIGHT")]
        to: u64,
    },
}

pub(crate) fn run(Args { command, entries }: Args, global: &Global) -> anyhow::Result<()> {
    let Some(Command::Forget { home, from, to }) = command else {
        return block_on(entries::run(entries, global));
    };
    anyhow::ensure!(from <= to, "--from {from} is after --to {to}");
    let forgotten = marrowgate_node::forget(&Home::new(home), &Ranges::from(from..=to))?;
    let text = match forgotten.is_empty() {
        true => "This node has all of those blocks, so none was given up.".into(),
        false => format!(
            "This node no longer waits for blocks {forgotten}, and its backups may lack them."
        ),
    };
    global.print(&json!({ "forgotten": forgotten }), text)
}

//! The commands, one to a file.

mod account;
mod audit;
mod backup;
mod balance;
mod bench;
mod cancel;
mod chain;
mod completions;
mod contract;
mod demo;
mod devnet;
mod entries;
mod gateway;
mod genesis;
mod history;
mod init;
mod key;
mod node;
mod peers;
mod producers;
mod restore;
mod status;
mod top_up;
mod transfer;
mod treasury;

use crate::Global;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Pay a dividend on a local cluster, and check it against the exact answer
    Demo(demo::Args),
    /// Run a scenario of load and faults, and check every answer
    Bench(bench::Args),
    /// Replay a node's chain from its genesis, and check the promises
    Audit(audit::Args),
    /// Make a key, or show a key's address
    Key(key::Args),
    /// Run a network on this machine, one process for each node
    Devnet(devnet::Args),
    /// Run one node
    Node(node::Args),
    /// Serve a treasury's members, and show each only their own account
    Gateway(gateway::Args),
    /// Choose which other nodes a node links to
    Peers(peers::Args),
    /// Back up a node's data, even while it runs
    Backup(backup::Args),
    /// Restore a stopped node from one or more backups
    Restore(restore::Args),
    /// List all that changed an account's balance, as CSV, or look after a node's old blocks
    History(history::Args),
    /// Make a home and a key for a new node
    Init(init::Args),
    /// Assemble, show or join the start of a chain
    Genesis(genesis::Args),
    /// Show an account's balance, and check its proof
    Balance(balance::Args),
    /// Make your key that of the member's account to which a link invites you
    Claim(account::Claim),
    /// Show or change the keys of a member's account
    Account(account::Args),
    /// Send money
    Transfer(transfer::Args),
    /// Show the state of the chain, or of one transaction
    Status(status::Args),
    /// Show each producer's health, and how many more may fail
    Producers,
    /// Show or change the producers, the parameters and the rules
    Chain(chain::Args),
    /// Cancel your computation or waiting call
    Cancel(cancel::Args),
    /// Raise the prepaid units or the tip of your waiting or running call
    TopUp(top_up::Args),
    /// Write, deploy, call and read contracts
    Contract(contract::Args),
    /// Keep a member register, pay dividends and hold ballots
    Treasury(Box<treasury::Args>),
    /// Do a trustee's part in secret ballots: make the key, and decrypt the totals
    Trustee(treasury::trustee::Args),
    /// Print the script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<()> {
        global.ca.clone().into_iter().for_each(marrowgate_node::trust_for_buckets);
        match self {
            Command::Demo(args) => block_on(demo::run(args, global)),
            Command::Bench(args) => block_on(bench::run(args, global)),
            Command::Audit(args) => block_on(audit::run(args, global)),
            Command::Completions(args) => completions::run(args, global),
            Command::Key(args) => key::run(args, global),
            Command::Devnet(args) => block_on(devnet::run(args, global)),
            Command::Node(args) => node::run(args, global),
            Command::Gateway(args) => block_on(gateway::run(args, global)),
            Command::Peers(args) => peers::run(args, global),
            Command::Backup(args) => backup::run(args, global),
            Command::Restore(args) => restore::run(args, global),
            Command::History(args) => history::run(args, global),
            Command::Init(args) => init::run(args, global),
            Command::Genesis(args) => genesis::run(args, global),
            Command::Balance(args) => block_on(balance::run(args, global)),
            Command::Transfer(args) => block_on_and_leave(transfer::run(args, global)),
            Command::Claim(args) => block_on(account::claim(args, global)),
            Command::Account(args) => block_on(account::run(args, global)),
            Command::Producers => block_on(producers::run(global)),
            Command::Chain(args) => chain::run(args, global),
            Command::Status(args) => block_on(status::run(args, global)),
            Command::Cancel(args) => block_on(cancel::run(args, global)),
            Command::TopUp(args) => block_on(top_up::run(args, global)),
            Command::Contract(args) => block_on_and_leave(contract::run(args, global)),
            Command::Trustee(args) => block_on_and_leave(treasury::trustee::run(args, global)),
            Command::Treasury(args) => block_on_and_leave(treasury::run(*args, global)),
        }
    }
}

/// Shows on standard error what an offline command meets on its way.
fn show_progress() {
    let logs = tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false);
    logs.with_max_level(tracing::Level::INFO)
        .with_ansi(false)
        .with_target(false)
        .without_time()
        .init();
}

/// Runs an asynchronous command. `main` starts no runtime, because a node sizes its own.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}

/// The same for one that may pay. Its caller would take a slow exit for a payment that has not ended.
fn block_on_and_leave(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // Dropping it would wait for a name lookup that hangs.
    runtime.shutdown_background();
    result
}

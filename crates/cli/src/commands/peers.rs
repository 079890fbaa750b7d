//! `marrowgate peers`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use marrowgate_node::Home;
use marrowgate_types::Address;
use serde_json::json;

use super::init::Card;
use crate::Global;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Have a node link only to producers and to listed nodes, and add any to that list
    Admit(Nodes),
    /// Take nodes off that list
    Remove(Nodes),
}

#[derive(clap::Args)]
struct Nodes {
    /// The node whose setting `peers.admit` is changed. Restart it afterwards
    #[arg(long, value_name = "DIR", default_value = ".")]
    home: PathBuf,
    /// Other nodes, each by its card.json or by its key's address
    #[arg(value_name = "CARD")]
    nodes: Vec<String>,
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (Command::Admit(Nodes { home, nodes }) | Command::Remove(Nodes { home, nodes })) =
        &args.command;
    let key =
        |node: &String| node.parse().or_else(|_| Card::read(Path::new(node)).map(|it| it.key));
    let named = nodes.iter().map(key).collect::<anyhow::Result<Vec<Address>>>()?;
    let home = Home::new(home);
    let peers = home.settings()?.peers;
    let (listed, mut keys) = (peers.admitted(), peers.admit.clone().unwrap_or_default());
    if let Command::Admit(_) = args.command {
        for key in named {
            keys.extend((!keys.contains(&key)).then_some(key));
        }
    } else {
        ensure!(listed.is_some(), "this node links to anyone: run `marrowgate peers admit` first");
        ensure!(!named.is_empty(), "name the nodes to take off the list");
        for key in &named {
            ensure!(keys.contains(key), "{key} is not on the list, so nothing was changed");
        }
        keys.retain(|key| !named.contains(key));
    }
    home.save_admitted(&keys)?;
    let list: String = keys.iter().map(|key| format!("\n  {key}")).collect();
    let others = if keys.is_empty() { "." } else { " and to these:" };
    let text = format!(
        "Once it has been restarted, this node links only to the producers{others}{list}\nEvery \
         node needs its own list, since any one that links to a stranger gives away every block."
    );
    global.print(&json!({ "admit": keys }), text)
}

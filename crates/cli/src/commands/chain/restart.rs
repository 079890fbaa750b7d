//! `marrowgate chain restart`: going on without producers who are gone, when nothing becomes final.

use std::path::PathBuf;

use anyhow::ensure;
use marrowgate_node::Home;
use marrowgate_types::{Committee, Hash, ProducerId};
use serde_json::json;

use super::seat_named;
use crate::Global;
use crate::show::{Fields, printable};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Show what a restart would do, and its hash. This signs nothing
    Plan(Plan),
    /// Sign a restart. This producer then votes no more until a restart begins
    Sign {
        #[command(flatten)]
        plan: Plan,
        /// The hash that `plan` printed, which must be the same for every signer
        #[arg(long)]
        hash: Hash,
        /// Where to write the pledge, for the other operators
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Let a stopped node follow a restart
    Accept {
        /// The folder with the node's key, genesis, settings and data
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The restart's hash, from operators whom you trust
        #[arg(long)]
        hash: Hash,
        /// The pledges of a majority. Without any, the node gets them from a peer that has them
        #[arg(value_name = "FILE")]
        pledges: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub(super) struct Plan {
    /// The folder of a producer that stays. Its node must be stopped
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The names or keys of the producers that are gone for good
    #[arg(long, value_name = "NAME", required = true, num_args = 1..)]
    without: Vec<String>,
    /// The folder that the node is given as --marks, if it is given one
    #[arg(long, env = "MARROWGATE_MARKS", value_name = "DIR")]
    marks: Option<PathBuf>,
}

pub(super) fn run(command: Command, global: &Global) -> anyhow::Result<()> {
    match command {
        Command::Plan(plan) => plan.run(None, global),
        Command::Sign { plan, hash, out } => plan.run(Some((hash, out)), global),
        Command::Accept { home, hash, pledges } => {
            Home::new(&home).accept_restart(hash, &pledges)?;
            let checked = match pledges.is_empty() {
                true => "It will check the hash when a peer shows it the restart.",
                false => "A majority has signed it.",
            };
            let text = format!("{} accepts {hash}. {checked} Start the node.", home.display());
            global.print(&json!({ "hash": hash, "checked": !pledges.is_empty() }), text)
        }
    }
}

fn names(committee: &Committee, ids: &[ProducerId]) -> Vec<String> {
    ids.iter().filter_map(|&id| committee.name(id)).map(String::from).collect()
}

impl Plan {
    fn leavers(&self, committee: &Committee) -> anyhow::Result<Vec<ProducerId>> {
        let seats = || committee.names().iter().zip(committee.keys());
        let keys = self.without.iter().map(|name| seat_named(seats(), name));
        let keys = keys.collect::<anyhow::Result<Vec<_>>>()?;
        let leaves = |&id: &ProducerId| committee.key(id).is_some_and(|key| keys.contains(&key));
        Ok(committee.ids().filter(leaves).collect())
    }

    fn run(self, signed: Option<(Hash, PathBuf)>, global: &Global) -> anyhow::Result<()> {
        let home = Home::new(&self.home);
        let signing = home.open_for_signing(self.marks.as_deref())?;
        let old = signing.node.committee();
        let leavers = self.leavers(old)?;
        let next = signing.plan(&leavers)?;
        let (hash, gone) = (next.hash(), names(old, &leavers));
        ensure!(
            next.size() < old.final_quorum() || signing.has_pledged(),
            "the {} producers that stay still make blocks final, so no restart is needed: remove the \
             others one by one with `marrowgate chain propose --remove`",
            next.size()
        );
        let (confirmed, finalized) = (signing.node.confirmed, signing.node.finalized);
        let value = json!({
            "hash": hash,
            "epoch": next.epoch(),
            "producers": next.names(),
            "without": gone,
            "signers_needed": old.majority(),
            "final_quorum": next.final_quorum(),
            "height": confirmed,
            "final_height": finalized,
            "signed": signed.is_some() || signing.has_current_pledge(&leavers),
        });
        let mut text = Fields::default();
        text.add("hash", hash)
            .add("staying", printable(&next.names().join(", ")))
            .add("leaving", printable(&gone.join(", ")))
            .add("must sign", format_args!("{} of those who stay", old.majority()))
            .add(
                "final quorum",
                format_args!("{} of {} afterwards", next.final_quorum(), next.size()),
            )
            .add(
                "this disk",
                format_args!("block {confirmed} is confirmed, and {finalized} final"),
            );
        if let Some((given, out)) = signed {
            ensure!(
                given == hash,
                "nothing was signed, because this restart has another hash. Compare --without with \
                 the other operators. If that is the same, run the nodes together for a moment, so \
                 that all know the same changes, and plan again"
            );
            ensure!(!out.try_exists()?, "{} exists already: name a new file", out.display());
            signing.sign(&leavers, &out)?;
            text.add("signed", format_args!("send {} to every other operator", out.display()));
        } else if signing.has_current_pledge(&leavers) {
            text.add(
                "signed",
                "this restart, so this producer votes no more until it begins. If the pledge is \
                 lost, sign again",
            );
        } else if signing.has_pledged() {
            text.add(
                "signed",
                "an earlier plan with another hash, so this producer votes no more. Sign again \
                 with this hash",
            );
        } else {
            text.add("signed", "nothing. Sign only once enough operators have seen this same hash");
        }
        global.print(&value, text)
    }
}

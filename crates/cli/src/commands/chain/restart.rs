//! `marrowgate chain restart`: beginning a new timeline, when the chain cannot go on by itself.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use marrowgate_disk::replace_file;
use marrowgate_node::restart::{
    Assembled, Card, Choices, Joined, SealedFile, assemble, card_reader, join, make_card,
    read_sealed,
};
use marrowgate_node::{Home, LAST_RESORT, Marks};
use marrowgate_types::{Hash, Timeline};
use serde_json::json;

use super::seat_named;
use crate::Global;
use crate::show::{Fields, printable};

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Step 1, on each stopped producer: write down what it holds. Starting the node voids the card
    Card {
        #[command(flatten)]
        node: Stopped,
        /// Where to write the card, for the operator who assembles
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Step 2, once: make the restart from the cards, and print its hash
    Assemble(Assemble),
    /// Step 3, on every stopped node: take the restart's timeline
    Join {
        #[command(flatten)]
        node: Stopped,
        /// The restart's hash, from operators whom you trust
        #[arg(long)]
        hash: Hash,
        /// The file that `assemble` wrote. A home that was restored from that timeline needs none
        file: Option<PathBuf>,
    },
    /// Let a stopped node follow an emergency restart that release 0.4.0 or 0.5.0 has made
    Accept {
        /// The folder with the node's key, genesis, settings and data
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// That restart's hash, from operators whom you trust
        #[arg(long)]
        hash: Hash,
        #[arg(hide = true)]
        pledges: Vec<PathBuf>,
    },
    #[command(hide = true, alias = "sign")]
    Plan {
        #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
        _arguments: Vec<String>,
    },
}

#[derive(clap::Args)]
pub(super) struct Stopped {
    /// The folder with the node's key, genesis, settings and data
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// What the node is given as --marks, if anything
    #[arg(long, env = "MARROWGATE_MARKS", value_name = "DIR")]
    marks: Option<Marks>,
}

#[derive(clap::Args)]
pub(super) struct Assemble {
    /// The folder of any node of the chain. Only its genesis is read
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Where to write the restart, for every operator
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The name or key of a producer that is gone for good. Repeat it for each
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// Go on although too few sound disks show that no later block exists. Any such block is lost, and so is a decided change that has yet to take effect
    // It ends every wait, and is off because of that loss. Turn it on once the newest backups are
    // restored. See `journal/timelines.md`.
    #[arg(long)]
    may_lose_blocks: bool,
    /// The timeline that stands, if the cards show rivals: its hash, or `first`
    #[arg(long, value_name = "HASH")]
    timeline: Option<Timeline>,
    /// The cards
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
}

pub(super) fn run(command: Command, global: &Global) -> anyhow::Result<()> {
    crate::commands::show_progress();
    match command {
        Command::Card { node, out } => node.card(&out, global),
        Command::Assemble(assemble) => assemble.run(global),
        Command::Join { node, hash, file } => node.join(hash, file.as_deref(), global),
        Command::Accept { home, hash, pledges } if pledges.is_empty() => {
            Home::new(&home).accept_emergency_restart(hash)?;
            let text = format!(
                "{} accepts {hash}. It will check the hash when a peer shows it the restart. Start the node.",
                home.display()
            );
            global.print(&json!({ "hash": hash, "checked": false }), text)
        }
        Command::Accept { .. } | Command::Plan { .. } => {
            bail!("a restart no longer rests on pledges. If no blocks become final, {LAST_RESORT}")
        }
    }
}

/// Writes `value` to a new file, or in place of an earlier one of its kind. A home's own is left alone.
fn write<T: SealedFile>(path: &Path, value: &T) -> anyhow::Result<()> {
    let is_pin = path.ends_with("timeline") && path.with_file_name("key.json").try_exists()?;
    ensure!(
        !is_pin && (!path.try_exists()? || read_sealed::<T>(path).is_ok()),
        "{} is in use for something else: give --out another name",
        path.display()
    );
    replace_file(path, &value.to_file()).with_context(|| format!("cannot write {}", path.display()))
}

impl Stopped {
    fn card(self, out: &Path, global: &Global) -> anyhow::Result<()> {
        let home = Home::new(&self.home);
        let card = make_card(&home, &self.marks.unwrap_or_default())?;
        write(out, &card)?;
        let (committees, held) = (card.check(&card_reader(&home)?)?, &card.holdings);
        let name = committees.latest().id_of(held.key).and_then(|id| committees.latest().name(id));
        let (timeline, is_sound) = (held.lineage.timeline(), held.lock.is_some());
        let value = json!({
            "key": held.key,
            "name": name,
            "timeline": timeline,
            "sound": is_sound,
            "height": held.block.height,
            "hash": held.block.hash,
            "final_height": held.finalized.height,
            "met": held.met,
        });
        let mut text = Fields::default();
        text.add("producer", printable(name.unwrap_or("none, as far as this disk knows")))
            .add("timeline", timeline)
            .add(
                "disk",
                if is_sound {
                    "sound"
                } else {
                    "blank, so it may lack blocks that it has voted for"
                },
            )
            .add(
                "holds",
                format_args!("block {}, and {} is final", held.block.height, held.finalized.height),
            )
            .add(
                "next",
                format_args!(
                    "send {} to whoever assembles. Leave the node stopped until it has joined",
                    out.display()
                ),
            );
        global.print(&value, text)
    }

    fn join(self, hash: Hash, file: Option<&Path>, global: &Global) -> anyhow::Result<()> {
        let marks = self.marks.unwrap_or_default();
        let Joined { votes, backup } = join(&Home::new(&self.home), &marks, Timeline(hash), file)?;
        let mut lines = vec![format!("{} has joined timeline {hash}.", self.home.display())];
        lines.extend(backup.iter().map(|it| {
            format!(
                "Its data had blocks that the restart discards, and is kept as a backup in {}. If it has a \
                 continuous backup, name a new place in `backup.to`. If it is an archive, `marrowgate restore` \
                 the backups of the restart first, so that its index by account can go back.",
                it.display()
            )
        }));
        if !votes {
            lines.push("It used no card. If it has a seat, it votes once it has recovered from the others.".into());
        }
        lines.push("Keep a copy of its file `timeline` with its key. Start the node.".into());
        let backup = backup.as_ref().map(|it| it.to_string_lossy());
        global.print(&json!({ "hash": hash, "votes": votes, "backup": backup }), lines.join("\n"))
    }
}

impl Assemble {
    fn run(self, global: &Global) -> anyhow::Result<()> {
        let reader = card_reader(&Home::new(&self.home))?;
        let cards =
            self.cards.iter().map(|it| read_sealed(it)).collect::<Result<Vec<Card>, _>>()?;
        let mut choices = Choices {
            without: Vec::new(),
            may_lose_blocks: self.may_lose_blocks,
            timeline: self.timeline,
        };
        let old = choices.committee(&reader, &cards)?;
        let seats = || old.names().iter().zip(old.keys());
        choices.without =
            self.without.iter().map(|it| seat_named(seats(), it)).collect::<Result<_, _>>()?;
        let Assembled {
            lineage,
            is_lossless,
            dropped,
            base,
            time,
            held_by,
            known_final_height,
            next,
            ..
        } = assemble(&reader, &cards, &choices)?;
        write(&self.out, &lineage)?;
        let gone: Vec<_> =
            seats().filter(|it| next.id_of(it.1).is_none()).map(|it| it.0.as_str()).collect();
        let value = json!({
            "hash": lineage.timeline(),
            "lossless": is_lossless,
            "dropped_change": dropped,
            "height": base.height,
            "block": base.hash,
            "time": time,
            "known_final_height": known_final_height,
            "epoch": next.epoch(),
            "committee": next.hash(),
            "producers": next.names(),
            "without": gone,
            "held_by": held_by,
            "final_quorum": next.final_quorum(),
        });
        let losses = match is_lossless {
            true => "none".into(),
            false if known_final_height > base.height => {
                format!("final blocks up to {known_final_height}, and any later ones")
            }
            false => "any block after the base, even a final one".into(),
        };
        let losses = match dropped.as_ref().map(serde_json::to_string).transpose()? {
            None => losses,
            Some(change) if is_lossless => format!("no block, but the decided change {change}"),
            Some(change) => format!("{losses}, and the decided change {change}"),
        };
        let name = |&key| {
            old.id_of(key).and_then(|id| old.name(id)).map_or(format!("{key}"), String::from)
        };
        let holders: Vec<_> = held_by.iter().map(name).collect();
        let mut text = Fields::default();
        text.add("hash", lineage.timeline())
            .add("base", format_args!("block {}, of {}", base.height, crate::show::time(time)))
            .add("held by", printable(&holders.join(", ")))
            .add("losses", printable(&losses))
            .add("staying", printable(&next.names().join(", ")))
            .add(
                "leaving",
                printable(&if gone.is_empty() { "nobody".into() } else { gone.join(", ") }),
            )
            .add("final quorum", format_args!("{} of {}", next.final_quorum(), next.size()))
            .add("committee", format_args!("{}, for proofs and audits", next.hash()))
            .add(
                "next",
                format_args!(
                    "send {} to every operator, and compare the hash and the base by phone",
                    self.out.display()
                ),
            );
        global.print(&value, text)
    }
}

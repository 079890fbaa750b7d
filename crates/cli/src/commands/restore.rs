//! `marrowgate restore`.

use std::path::PathBuf;

use marrowgate_node::{Choices, Home, Restored};
use serde_json::json;

use crate::Global;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder with the node's key, genesis and settings. Any data that it has is kept
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Go on even though some blocks are missing or damaged in every backup, or one has no manifest
    // It restores what there is, and is off since the operator must first learn what is lacking.
    // Turn it on where the peers have the rest, or nobody does. See `journal/restore.md`.
    #[arg(long)]
    partial: bool,
    /// Prove every receipt that no seal vouches for, even if that means running the chain from its genesis
    // It leaves no receipt unverified, and is off because a long chain takes hours or days. Turn it
    // on when a restore has reported unverified receipts. See `journal/restore.md`.
    #[arg(long)]
    replay: bool,
    /// The backups, as folders or s3:// URLs, of any nodes of the chain and of any ages
    #[arg(required = true, value_name = "PLACE")]
    places: Vec<PathBuf>,
}

pub(crate) fn run(
    Args { home, partial, replay, places }: Args,
    global: &Global,
) -> anyhow::Result<()> {
    super::show_progress();
    let choices = Choices { is_partial: partial, replays_all: replay };
    let Restored {
        committee,
        restarts,
        final_height,
        newest_height,
        has_advanced,
        segments,
        lacking,
        unverified,
        has_pieces_only,
    } = marrowgate_node::restore(&Home::new(&home), &places, choices)?;
    let is_short = final_height < newest_height;
    let mut lines = vec![match has_advanced {
        true => format!("Restored {} up to final block {final_height}.", home.display()),
        false if is_short => format!("{} stays at final block {final_height}.", home.display()),
        false => format!(
            "{} was already as new as every backup, at final block {final_height}.",
            home.display()
        ),
    }];
    if is_short {
        lines.push(format!(
            "Later blocks, up to {newest_height}, were final and could not be restored. Unless a peer has \
             them, a restart of the chain gives them up."
        ));
    }
    lines.push(format!("Wrote {segments} segments of history."));
    if !lacking.is_empty() {
        lines.push(format!("It lacks blocks {lacking}."));
    }
    if !unverified.is_empty() {
        lines.push(format!(
            "The receipts of blocks {unverified} are unverified, and are not served until they are computed again. --replay does that, if no earlier block is lacking."
        ));
    }
    if has_pieces_only {
        lines.push(
            "The disk has room only for this producer's pieces, so restore a third of the producers or more."
                .into(),
        );
    }
    let timeline = committee.timeline();
    if !Home::new(&home).lineage()?.includes(timeline) {
        lines.push(format!(
            "These blocks are of timeline {timeline}, which this home has not joined. If the operators have \
             published that hash, run `marrowgate chain restart join` with it."
        ));
    }
    lines.push(
        "Start the node. If most producers were restored, the chain then needs `marrowgate chain restart`, \
         which a lone producer does by one start with --trust-disk."
            .into(),
    );
    let mut value = json!({
        "home": home.to_string_lossy(),
        "final_height": final_height,
        "newest_height": newest_height,
        "advanced": has_advanced,
        "segments": segments,
        "lacking": lacking,
        "unverified": unverified,
        "restarts": restarts,
        "timeline": timeline,
        "pieces_only": has_pieces_only,
    });
    lines.push(super::backup::keys_needed(&committee, &mut value));
    global.print(&value, lines.join("\n"))
}

//! `marrowgate status`.

use anyhow::Context;
use marrowgate_client::Client;
use marrowgate_client::api::{Level, TransactionInfo};
use marrowgate_types::TxId;

use crate::Global;
use crate::long_json::LongJson;
use crate::send::{connect_to_show, showing_stale};
use crate::show::{self, Fields};

/// More confirmed blocks than this above the final one mean that finality has stalled.
const USUAL_LAG_BLOCKS: u64 = 3;
const COMPUTATIONS_LISTED: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A transaction's id. Without one, the status of the chain
    id: Option<TxId>,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let client = connect_to_show(global).await?;
    let Some(id) = args.id else { return chain(&client, global).await };
    // A node that is current may still be unable to tell whether the transaction is final.
    let info = look_up(&showing_stale(global, &client), id).await?;
    // The command of any other note has failed, and a loop may be about to run it again.
    if info.status.has_ended()
        && info.failure.is_none()
        && let Ok(Some(note)) = global.notebook().of(id)
        && note.is_aside()
    {
        global.clear_once_shown(note);
    }
    let text = show::transaction(&info, client.genesis().await?.decimals());
    global.print_outcome(&info, &LongJson::default(), text, info.status.has_ended())
}

/// The status of a transaction that the node must know.
pub(super) async fn look_up(client: &Client, id: TxId) -> anyhow::Result<TransactionInfo> {
    let mut info = client.transaction(id).await?;
    if info.is_none() && client.move_to_longest_history().await {
        info = client.transaction(id).await?;
    }
    let first = client.status().await?.first_height;
    let remedy = match first.0 {
        0 | 1 => "check the id, or ask the node that it was sent to",
        _ => "it may have taken effect before that, so ask an archive before you send it anew",
    };
    info.with_context(|| {
        format!(
            "transaction {id} is unknown at this node, whose history begins at block {first}: \
             {remedy}"
        )
    })
}

async fn chain(client: &Client, global: &Global) -> anyhow::Result<()> {
    let status = client.status().await?;
    let role = status.producer.map_or("follower".into(), |id| format!("producer {id}"));
    let readiness = if status.ready { "ready" } else { "not ready" };
    let is_gateway = client.has_met_gateway();
    let lag = status.confirmed_height.0 - status.final_height.0;
    let stalled = (status.ready && lag > USUAL_LAG_BLOCKS)
        .then(|| format!("the last {lag} blocks are not saved yet: too few producers are voting. `marrowgate producers` shows the way on"));
    let mut fields = Fields::default();
    fields
        .add("chain", status.chain)
        .add(
            "node",
            if is_gateway {
                format!("a gateway, {readiness}")
            } else {
                format!("{role}, {readiness}, {} peers", status.peers)
            },
        )
        .add("confirmed", format_args!("block {}", status.confirmed_height))
        .add("final", format_args!("block {}", status.final_height))
        .add_each("warning", status.reason.iter().chain(&status.time_warning).chain(&stalled));
    if is_gateway {
        let mut shown = serde_json::to_value(&status)?;
        let untold = |name: &str| ["producer", "peers", "pending"].contains(&name);
        shown.as_object_mut().into_iter().for_each(|it| it.retain(|name, _| !untold(name)));
        return global.print(&shown, fields);
    }
    fields.add("pending", format_args!("{} transactions at this node", status.pending));
    if status.ready && !global.json {
        // A node stays ready for a few slots after the chain has stopped, and is then never current again.
        let client = showing_stale(global, client);
        fields.add_each("committee", client.chain().await.ok().map(|it| it.committee));
        let live = client.at(Level::Confirmed).computations().await?.computations;
        fields.add("live", format_args!("{} computations", live.len()));
        for one in live.iter().take(COMPUTATIONS_LISTED) {
            let (id, method, left) = (one.id, &one.method, show::duration(one.estimate_ms));
            fields.add("", format_args!("{id} {method}: about {left}, {} waiting", one.waiting));
        }
    }
    global.print(&status, fields)
}

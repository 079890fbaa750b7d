//! `marrowgate backup`.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use marrowgate_client::Client;
use marrowgate_client::api::{ErrorCode, ProducerInfo, Status};
use marrowgate_node::{Backup, Home};
use marrowgate_types::Height;
use serde_json::json;

use crate::Global;

/// A block is given up when it has not come for this long, and four slots, while none became final.
const PATIENCE: Duration = Duration::from_secs(15);
/// The further wait for producers that have just started, and are still looking for such blocks.
const REBUILD_PATIENCE: Duration = Duration::from_secs(60);
/// How long a running node has to reach the last final block.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder with the node's key, genesis, settings and data
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Copy only what is on the disk, and fetch no old block. Those that the node has only a piece of,
    /// or none, can then be restored only with other nodes' help
    #[arg(long)]
    partial: bool,
    /// A new or empty folder, which becomes a copy of the home's data folder
    folder: PathBuf,
}

pub(crate) fn run(Args { home, partial, folder }: Args, global: &Global) -> anyhow::Result<()> {
    let (home, runtime) = (Home::new(home), tokio::runtime::Runtime::new()?);
    let (due, is_current) =
        if partial { Default::default() } else { runtime.block_on(standing(&home, global))? };
    let (mut source, mut fetched) = (None, 0_u64);
    let mut fetch = |height| {
        let block = runtime.block_on(async {
            let client = match &source {
                Some(client) => client,
                None => &*source.insert(reach(&home, global).await?),
            };
            fetch_block(client, height).await
        });
        fetched += u64::from(matches!(block, Ok(Some(_))));
        block.map_err(|error| format!("{error:#}"))
    };
    let Backup { files, bytes, first_height, final_height } = marrowgate_node::backup(
        &home,
        &folder,
        if partial { None } else { Some((due, &mut fetch)) },
    )?;
    let holds = match first_height.zip(final_height) {
        Some((Height(1), last)) => {
            format!("It holds every block up to {last}, of which {fetched} were fetched")
        }
        Some((first, last)) => format!(
            "It holds every block from {first} to {last}, of which {fetched} were fetched. It lacks \
             earlier ones, which no producer gives: `keep_blocks` deleted them under release 0.1.0"
        ),
        None => "It is partial, and may lack old blocks".into(),
    };
    let later = if is_current || partial {
        ""
    } else {
        " The node is stopped or not current, so the chain may have later final blocks."
    };
    let text = format!(
        "Copied {files} files, {bytes} bytes, to {}. The key, genesis and settings are not among \
         them.\n{holds}.{later}\nTo restore it, stop the node and put a copy of that folder in the place of {}.",
        folder.display(),
        home.data().display()
    );
    let folder = folder.to_string_lossy();
    let value = json!({
        "folder": folder,
        "files": files,
        "bytes": bytes,
        "first_height": first_height,
        "final_height": final_height,
        "current": is_current,
    });
    global.print(&value, text)
}

fn own_url(home: &Home) -> anyhow::Result<String> {
    let mut address = home.settings()?.api.listen;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    Ok(format!("http://{address}"))
}

async fn status_at(url: &str, home: &Home, global: &Global) -> anyhow::Result<Status> {
    let status = global.client_of(url)?.with_patience(Duration::from_secs(2)).status().await?;
    anyhow::ensure!(status.chain == home.genesis()?.chain(), "{url} is a node of another chain");
    Ok(status)
}

/// The final height of the home's node, if it runs, and whether it is current. One that runs must hold
/// what is final now, by its own word or by that of the node that the command line names.
async fn standing(home: &Home, global: &Global) -> anyhow::Result<(Height, bool)> {
    let own = || async { status_at(&own_url(home)?, home, global).await };
    let Ok(mut status) = own().await else { return Ok((Height::ZERO, false)) };
    let named = match global.api_is_typed {
        true => Some(status_at(global.url(), home, global).await?),
        false => None,
    };
    // A node that serves nothing yet does not know how far the chain has come.
    let due = named.and_then(|it| it.r#final).map(|it| it.height);
    let began = Instant::now();
    while due.map_or(status.stale, |due| status.final_height < due) {
        anyhow::ensure!(
            began.elapsed() < CATCH_UP_PATIENCE,
            "the node has yet to catch up, so a backup would lack any final block after {}. Wait until \
             it is ready, or back up another node. If the chain has halted, name a producer with --api. \
             With --partial it holds only what is on this disk",
            status.final_height
        );
        tokio::time::sleep(POLL).await;
        status = own().await?;
    }
    Ok((status.final_height, !status.stale))
}

/// The node that the command line names, or else the home's own.
async fn reach(home: &Home, global: &Global) -> anyhow::Result<Client> {
    let url = if global.api_is_typed { global.url().to_owned() } else { own_url(home)? };
    status_at(&url, home, global).await?;
    let client = global.client_of(&url)?;
    // A final block is the same however far behind the node is.
    Ok(client.allow_stale())
}

/// Gives `None` only if a producer has sought the block in vain for the whole wait, with all others
/// in reach, none still getting its history back, and none that says it has the block or a seal of an
/// earlier one. Release 0.1.0 deleted the oldest first.
async fn fetch_block(client: &Client, height: Height) -> anyhow::Result<Option<Vec<u8>>> {
    let patience = PATIENCE + 4 * Duration::from_millis(client.params().await?.block_time_ms);
    let (mut since, mut reached) = (Instant::now(), Height::ZERO);
    let mut sought_since = Instant::now();
    loop {
        let error = match client.packed_block(height).await {
            Ok(block) => return Ok(Some(block)),
            Err(error) => error,
        };
        let last = client.status().await?.final_height.min(height);
        if last > std::mem::replace(&mut reached, last) {
            since = Instant::now();
        }
        let may_come = matches!(
            error.code(),
            Some(ErrorCode::NotFound | ErrorCode::NotReady | ErrorCode::HistoryUnavailable)
        );
        let is_unavailable = error.code() == Some(ErrorCode::HistoryUnavailable);
        let seen = if is_unavailable { client.producers().await.ok() } else { None };
        let seen = seen.filter(|it| it.seen_by.is_some() && !it.stale);
        let all_are = |conditions: &[&str]| {
            let is_so = |it: &ProducerInfo| conditions.contains(&it.condition.as_str());
            seen.as_ref().is_some_and(|seen| seen.producers.iter().all(is_so))
        };
        let are_in_reach = all_are(&["healthy", "slow", "rebuilding"]);
        if !are_in_reach {
            sought_since = Instant::now();
        } else if sought_since.elapsed() > patience && all_are(&["healthy", "slow"]) {
            let metrics = client.metrics().await?;
            let is_earlier = |name| anyhow::Ok((1..=height.0).contains(&gauge(&metrics, name)?));
            anyhow::ensure!(
                !is_earlier("marrowgate_sealed_blocks_from")?,
                "no producer gives it, though they have earlier blocks"
            );
            anyhow::ensure!(
                !is_earlier("marrowgate_older_blocks_from")?,
                "another producer has it, but too few for it to be shared out. Back up the one whose \
                 `marrowgate_older_blocks_from` is 0"
            );
            return Ok(None);
        }
        let further = if are_in_reach { REBUILD_PATIENCE } else { Duration::ZERO };
        if !may_come || since.elapsed() > patience + further {
            return Err(error.into());
        }
        tokio::time::sleep(POLL).await;
    }
}

fn gauge(metrics: &str, name: &str) -> anyhow::Result<u64> {
    let found = metrics.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' '));
    Ok(found.with_context(|| format!("the node does not report `{name}`"))?.parse()?)
}

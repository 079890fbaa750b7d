//! `marrowgate backup`, and `marrowgate backup verify`.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use marrowgate_client::Client;
use marrowgate_client::api::{ErrorCode, Holdings, Level, Status};
use marrowgate_node::{
    Contents, Full, Home, HomeError, Manifest, Remote, Seal, Verified, read_genesis,
};
use marrowgate_types::{Address, Committee, Height, Ranges};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::Global;
use crate::show::printable;

/// A block is given up when it has not come for this long, and four slots, while none became final.
const PATIENCE: Duration = Duration::from_secs(15);
/// The further wait for a producer that is still getting its share of history back.
const REBUILD_PATIENCE: Duration = Duration::from_secs(60);
/// How long a running node has to reach the last final block.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The folder with the node's key, genesis, settings and data
    #[arg(long, value_name = "DIR", required = true)]
    home: Option<PathBuf>,
    /// Copy only what is on the disk, and fetch no old block. Those that the node has only a piece of,
    /// or none, can then be restored only with other backups or other nodes' help
    // It is small and needs no peer, and is off because such a backup cannot restore a chain alone.
    // Turn it on where no node can give the old blocks. See `journal/bugs/backups-of-different-ages.md`.
    #[arg(long)]
    partial: bool,
    /// A new or empty folder, which becomes the backup
    #[arg(required = true)]
    folder: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Read all of a backup, and fail if anything is damaged or missing. It needs no node and no key
    Verify {
        /// The folder that `backup` made, or the folder or s3:// URL of a continuous backup
        place: PathBuf,
        /// The chain that it must belong to. Old backups need this: see docs/upgrading.md
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
        /// Accept a backup that has no manifest, and so may have been cut short
        #[arg(long)]
        partial: bool,
    },
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    super::show_progress();
    match args {
        Args { command: Some(Command::Verify { place, genesis, partial }), .. } => {
            verify(&place, genesis.as_deref(), partial, global)
        }
        Args { home: Some(home), folder: Some(folder), partial, .. } => {
            make(&Home::new(home), &folder, partial, global)
        }
        _ => unreachable!("the parser demands a subcommand or both arguments"),
    }
}

fn make(home: &Home, folder: &Path, partial: bool, global: &Global) -> anyhow::Result<()> {
    let runtime = Runtime::new()?;
    let (due, is_current) =
        if partial { Default::default() } else { runtime.block_on(standing(home, global))? };
    let mut node = Node { home, global, runtime, client: None, holdings: None, fetched: 0 };
    let manifest = marrowgate_node::backup(
        home,
        folder,
        (!partial).then_some(Full { due, remote: &mut node }),
    )?;
    let mut value = summary(folder, manifest.contents.as_ref(), Some(&manifest));
    value["current"] = is_current.into();
    let holds = match &manifest.contents {
        Some(contents) => format!("{} {} blocks were fetched.", sentence(contents), node.fetched),
        None => "It is partial, and may lack old blocks.".into(),
    };
    let later = match is_current || partial {
        true => "",
        false => " The node is stopped or not current, so the chain may have later final blocks.",
    };
    let text = format!(
        "Wrote {} files, {} bytes, to {2}. The key and the settings are not among them.\n{holds}{later}\n\
         To restore it, stop a node and run: marrowgate restore --home HOME {2}",
        value["files"],
        value["bytes"],
        folder.display(),
    );
    global.print(&value, text)
}

fn verify(
    place: &Path,
    genesis: Option<&Path>,
    partial: bool,
    global: &Global,
) -> anyhow::Result<()> {
    let Verified { contents, committee, manifest } =
        marrowgate_node::verify(place, genesis.map(read_genesis).transpose()?, partial)?;
    let mut value = summary(place, Some(&contents), manifest.as_ref());
    let needs = keys_needed(&committee, &mut value);
    let kind = match &manifest {
        Some(Manifest { contents: None, .. }) => "a sound, partial backup",
        Some(_) => "a sound backup",
        None => {
            "a sound backup with no manifest, so nothing shows whether it once had later blocks"
        }
    };
    global
        .print(&value, format!("{} is {kind}.\n{}\n{needs}", place.display(), sentence(&contents)))
}

/// Says whose keys a chain needs that is restored with this `committee`, and adds them to the JSON.
pub(super) fn keys_needed(committee: &Committee, json: &mut Value) -> String {
    let quorum = committee.final_quorum();
    let seats = committee.names().iter().zip(committee.keys());
    json["producers"] = seats.map(|(name, key)| json!({ "name": name, "key": key })).collect();
    json["final_quorum"] = quorum.into();
    json["timeline"] = committee.timeline().to_string().into();
    format!(
        "Its timeline is {}, and its producers are {}. A chain that goes on from it is never final unless {quorum} of them still \
         have their keys. If too many have left since, use a later backup, or leave them out \
         by `marrowgate chain restart`.",
        committee.timeline(),
        printable(&committee.names().join(", ")),
    )
}

fn summary(folder: &Path, contents: Option<&Contents>, manifest: Option<&Manifest>) -> Value {
    let after_holes = |it: &Contents| it.holes.last().map_or(1, |last| last + 1);
    json!({
        "folder": folder.to_string_lossy(),
        "genesis": manifest.map(|it| it.genesis),
        "files": manifest.map(|it| it.files.len()),
        "bytes": manifest.map(|it| it.files.iter().map(|file| file.bytes).sum::<u64>()),
        "partial": manifest.is_some_and(|it| it.contents.is_none()),
        "first_height": contents.map(after_holes),
        "final_height": contents.map(|it| it.final_height),
        "holes": contents.map(|it| &it.holes),
        "unverified": contents.map(|it| &it.unverified),
    })
}

fn sentence(Contents { final_height, holes, unverified, .. }: &Contents) -> String {
    let unless_none =
        |heights: &Ranges, words: String| if heights.is_empty() { String::new() } else { words };
    format!(
        "It holds every block up to {final_height}{}.{}",
        unless_none(holes, format!(", but for {holes}")),
        unless_none(
            unverified,
            format!(
                " The receipts of blocks {unverified} are unverified, and are not served until they are computed again."
            )
        ),
    )
}

/// The running node that gives what the home lacks. It is first asked when something is needed.
struct Node<'a> {
    home: &'a Home,
    global: &'a Global,
    runtime: Runtime,
    client: Option<Result<Client, String>>,
    holdings: Option<Option<Holdings>>,
    fetched: u64,
}

impl Node<'_> {
    fn client(&mut self) -> Result<Client, String> {
        let reach = || self.runtime.block_on(reach(self.home, self.global));
        self.client.get_or_insert_with(|| reach().map_err(|error| format!("{error:#}"))).clone()
    }
}

impl Remote for Node<'_> {
    fn block(&mut self, height: Height) -> Result<Vec<u8>, String> {
        let client = self.client()?;
        let block = self.runtime.block_on(fetch_block(&client, self.home, height));
        self.fetched += u64::from(block.is_ok());
        block.map_err(|error| format!("{error:#}"))
    }

    fn seal(&mut self, height: Height) -> Option<Seal> {
        let client = self.client().ok()?.with_patience(Duration::ZERO);
        borsh::from_slice(&self.runtime.block_on(client.seal(height)).ok()?).ok()
    }

    fn offers(&mut self, height: Height) -> bool {
        let Ok(client) = self.client() else { return false };
        let holdings =
            self.holdings.get_or_insert_with(|| self.runtime.block_on(client.holdings()).ok());
        holdings.as_ref().is_some_and(|it| {
            // One piece restores nothing. It is a sign only while too few producers are heard to know more.
            let pieces = if it.shared.is_empty() { &it.sealed } else { &it.shared };
            it.blocks.contains(height.0) || pieces.contains(height.0)
        })
    }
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
/// what is [final now](final_now).
async fn standing(home: &Home, global: &Global) -> anyhow::Result<(Option<Height>, bool)> {
    let own = || async { status_at(&own_url(home)?, home, global).await };
    let mut status = match own().await {
        Ok(status) => status,
        // Only a free lock proves that the node is stopped.
        Err(silence) => match home.lock() {
            Err(HomeError::InUse(_)) => {
                return Err(silence.context(
                    "this home is in use, but its node does not answer, so a backup could lack final \
                     blocks. Wait until it answers, stop it, or back up another node. With --partial \
                     it holds only what is on this disk",
                ));
            }
            Ok(_) | Err(HomeError::Missing(_)) => return Ok((None, false)),
            Err(error) => return Err(error.into()),
        },
    };
    let (due, is_current) = final_now(home, global, &status).await?;
    let began = Instant::now();
    while status.final_height < due {
        anyhow::ensure!(began.elapsed() < CATCH_UP_PATIENCE, behind(&status));
        tokio::time::sleep(POLL).await;
        status = own().await?;
    }
    Ok((Some(status.final_height), is_current))
}

/// The last final block by the word of the node that the command line names, or else of the home's `own`. It also
/// says whether that word is newer than this command. In a halt none is, and a named producer's must do.
async fn final_now(home: &Home, global: &Global, own: &Status) -> anyhow::Result<(Height, bool)> {
    let url = source_url(home, global)?;
    let theirs = status_at(&url, home, global).await?;
    anyhow::ensure!(
        theirs.timeline == own.timeline,
        "this home's node is on timeline {}, and {url} is on {}, so a backup could lack final blocks. One of them has \
         yet to run `marrowgate chain restart join`. With --partial it holds only what is on this disk",
        own.timeline,
        theirs.timeline
    );
    let is_named_producer = global.api_is_typed && theirs.producer.is_some();
    let patience =
        if is_named_producer && theirs.stale { Duration::ZERO } else { CATCH_UP_PATIENCE };
    // A client takes no answer that is older than itself, so any read of the final state will do.
    let client = global.client_of(&url)?.with_patience(patience).at(Level::Final);
    match client.account(Address([0; 32])).await {
        Ok(account) => Ok((account.height, true)),
        Err(error) => {
            // A node that serves nothing yet does not know how far the chain has come.
            let last = status_at(&url, home, global).await?.r#final.filter(|_| is_named_producer);
            last.map(|it| (it.height, false)).ok_or(anyhow::Error::from(error).context(behind(own)))
        }
    }
}

fn behind(status: &Status) -> String {
    format!(
        "the node has yet to catch up, so a backup would lack any final block after {}. Wait until \
         it is ready, or back up another node. If the chain has halted, name a producer with --api. \
         With --partial it holds only what is on this disk",
        status.final_height
    )
}

fn source_url(home: &Home, global: &Global) -> anyhow::Result<String> {
    if global.api_is_typed { Ok(global.url().to_owned()) } else { own_url(home) }
}

/// The node that the command line names, or else the home's own.
async fn reach(home: &Home, global: &Global) -> anyhow::Result<Client> {
    let url = source_url(home, global)?;
    status_at(&url, home, global).await?;
    let client = global.client_of(&url)?;
    // A final block is the same however far behind the node is.
    Ok(client.allow_stale())
}

/// Waits for a block for as long as it may be on its way. No wait makes a block count as gone.
async fn fetch_block(client: &Client, home: &Home, height: Height) -> anyhow::Result<Vec<u8>> {
    let (mut since, mut reached) = (Instant::now(), Height::ZERO);
    loop {
        let error = match client.packed_block(height).await {
            Ok(block) => return Ok(block),
            Err(error) => error,
        };
        let Holdings { height: last, missing, rebuilding, .. } = client.holdings().await?;
        if let Some(gone) = missing.ranges().find(|it| it.contains(&height.0)) {
            anyhow::bail!(
                "no producer has all of blocks {missing}. If they are gone for good, say so with \
                 `marrowgate history forget --home {} --from {} --to {}`",
                home.path().display(),
                gone.start(),
                gone.end(),
            );
        }
        if last.min(height) > std::mem::replace(&mut reached, last.min(height)) {
            since = Instant::now();
        }
        let may_come = matches!(
            error.code(),
            Some(ErrorCode::NotFound | ErrorCode::NotReady | ErrorCode::HistoryUnavailable)
        );
        let slots = 4 * Duration::from_millis(client.last_known_params().await?.block_time_ms);
        let further = if rebuilding { REBUILD_PATIENCE } else { Duration::ZERO };
        if !may_come || since.elapsed() > PATIENCE + slots + further {
            anyhow::bail!(
                "{error}. If it is gone for good, say so with `marrowgate history forget`"
            );
        }
        tokio::time::sleep(POLL).await;
    }
}

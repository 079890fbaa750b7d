//! Replays a chain from a node's API alone, and checks its blocks and the promises.
//!
//! Nothing that the node says is trusted but the genesis, and the caller may bring that too. Memory
//! does not grow with the chain's length: the state lies on disk, and the checks keep only the
//! calls that are open.

mod books;
mod dividends;
mod keys;
mod lines;
mod naming;
mod promises;
mod replay;
mod report;
mod rerun;
mod secret_ballots;
pub mod steps;
mod treasuries;
mod upgrades;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub use books::{Accounts, Span};
pub use dividends::Dividend;
use futures_util::{StreamExt, stream};
use marrowgate_client::Client;
use marrowgate_client::api::{BlockOutcomes, ErrorCode, RawBlock};
use marrowgate_disk::FsDisk;
use marrowgate_state::{Options, StateError, Store};
use marrowgate_types::{BadGenesis, BlockHash, Genesis, Height};
pub use promises::Promises;
pub use replay::Replay;
pub use report::{Check, Report, Violation};
pub use secret_ballots::SecretBallot;

/// The blocks that are fetched while an earlier one runs.
const BLOCKS_AHEAD: usize = 4;
/// A chain that makes no block final in so many slots is not waited for.
const STILL_SLOTS: u32 = 4;
/// The state goes to disk when this much of it is only in memory.
const MAX_DIRTY_BYTES: u64 = 128 << 20;

/// Why an audit came to no verdict.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(
        "this node cannot get block {missing}, so the audit cannot begin at the genesis: audit an \
         archive node, or try again when more producers are up"
    )]
    ShortHistory { missing: Height },
    #[error("the node is on another chain: its genesis is {found}, and yours is {trusted}")]
    OtherChain { found: BlockHash, trusted: BlockHash },
    #[error("the genesis is not valid: {0}")]
    Genesis(#[from] BadGenesis),
    #[error(transparent)]
    Client(#[from] marrowgate_client::Error),
    #[error("cannot make the folder for the replayed state: {0}")]
    Folder(#[from] std::io::Error),
    #[error("the replay failed on this machine: {0}")]
    Ledger(#[from] marrowgate_ledger::Fault),
    #[error("the replayed state cannot be stored: {0}")]
    State(#[from] StateError),
}

/// Audits every block that is final now, keeping the state in the empty folder `scratch`.
///
/// `progress` gets the blocks done and their total. The replay runs on the calling thread.
pub async fn run(
    client: &Client,
    trusted: Option<&Genesis>,
    scratch: &Path,
    progress: impl FnMut(u64, u64),
) -> Result<Report, Error> {
    run_with(client, trusted, scratch, None, progress).await
}

/// The same, and checks a treasury's `accounts` against the replay.
pub async fn run_with(
    client: &Client,
    trusted: Option<&Genesis>,
    scratch: &Path,
    accounts: Option<Accounts>,
    mut progress: impl FnMut(u64, u64),
) -> Result<Report, Error> {
    // A chain that has stopped has no ready node. Whether a stale one will do is the client's to say.
    let status = match client.status().await? {
        status if status.r#final.is_some() && status.final_height > Height::ZERO => status,
        _ => client.wait_until_ready().await?,
    };
    let genesis = client.genesis().await?;
    if let Some(trusted) = trusted.filter(|&trusted| trusted != genesis) {
        return Err(Error::OtherChain { found: genesis.hash(), trusted: trusted.hash() });
    }
    let store = Store::new(Arc::new(FsDisk::new(scratch)?), Options::default())?;
    let mut replay = Replay::new(genesis, store, MAX_DIRTY_BYTES)?;
    replay.check_accounts(accounts);
    // Only the latest final block is sure to have a certificate of its own, which a proof carries.
    let certificate = match status.final_height {
        Height::ZERO => None,
        _ => Some(client.balance_proof(genesis.fee_account).await?.certificate),
    };
    let last = certificate.as_ref().map_or(0, |certificate| certificate.block.height.0);
    let fetches =
        stream::iter(1..=last).map(|height| tokio::spawn(fetch(client.clone(), Height(height))));
    let mut fetches = fetches.buffered(BLOCKS_AHEAD);
    while let Some(fetched) = fetches.next().await {
        let (raw, served) = fetched.expect("a fetch does not panic")?;
        let height = raw.block.height;
        if replay.apply(raw, &served)?.is_break() {
            break;
        }
        progress(height.0, last);
    }
    replay.finish(certificate.as_ref())
}

/// A final block and its outcomes. One that the node has skipped can be had once its segment is
/// sealed, which is waited for as long as blocks become final.
async fn fetch(client: Client, height: Height) -> Result<(RawBlock, BlockOutcomes), Error> {
    let mut reached = Height::ZERO;
    loop {
        let error = match tokio::try_join!(client.raw_block(height), client.block_outcomes(height))
        {
            Err(error) if error.code() == Some(ErrorCode::HistoryUnavailable) => error,
            both => return Ok(both?),
        };
        let pause = error.retry_after().ok_or(Error::ShortHistory { missing: height })?;
        let before = std::mem::replace(&mut reached, client.status().await?.final_height);
        if reached <= before {
            return Err(error.into());
        }
        let slot = Duration::from_millis(client.last_known_params().await?.block_time_ms);
        tokio::time::sleep(pause.max(STILL_SLOTS * slot)).await;
    }
}

//! Reaching the nodes that `--api` names.

use std::time::Duration;

use marrowgate_client::Client;
use marrowgate_client::api::Status;

use super::GRACE;
use crate::Global;

/// A wrong address is reported after this long.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// A node that has just woken is current again within this time.
const STALE_PATIENCE: Duration = Duration::from_secs(10);

/// A client that answers only from a current node. It reports a wrong address at once, and
/// afterwards is patient enough to sit out a restart.
pub(crate) async fn connect(global: &Global) -> anyhow::Result<Client> {
    connect_within(global, None).await
}

/// The same for a command with this `--timeout`, which no request then outlasts by much.
pub(super) async fn connect_within(
    global: &Global,
    timeout: Option<Duration>,
) -> anyhow::Result<Client> {
    let (client, status) = greet(global, timeout).await?;
    if let Some(reason) = status.reason {
        eprintln!("note: {reason}");
    }
    Ok(client)
}

/// A client for a command that only shows things. If no node is current it shows what is final,
/// and [`Global::print`] says how old that is.
pub(crate) async fn connect_to_show(global: &Global) -> anyhow::Result<Client> {
    let (client, status) = greet(global, None).await?;
    if !status.stale || status.r#final.is_none() {
        return Ok(client);
    }
    Ok(showing_stale(global, &client))
}

/// `client`, but it takes answers that are marked as stale, and [`Global::print`] then says so.
pub(crate) fn showing_stale(global: &Global, client: &Client) -> Client {
    let marked = || client.allow_marked_stale().with_patience(STALE_PATIENCE);
    global.may_be_stale.get_or_init(marked).clone()
}

async fn greet(global: &Global, timeout: Option<Duration>) -> anyhow::Result<(Client, Status)> {
    let mut client = global.client_of(global.url())?;
    if let Some(timeout) = timeout {
        let patience = timeout.min(client.patience());
        client = client.with_patience(patience).with_reply_limit(timeout.saturating_add(GRACE));
    }
    let status = match client.clone().with_patience(FIRST_PATIENCE).status().await {
        Err(error) if error.is_temporary() && !error.suggests_wrong_address() => {
            client.status().await
        }
        status => status,
    }?;
    if client.has_met_gateway() && global.key.is_some() {
        client.sign_in(global.sender()?, global.secret_key()?);
    }
    Ok((client, status))
}

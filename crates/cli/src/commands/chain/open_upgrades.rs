//! The upgrades of contracts that the move from rules 4 would get wrong.
//!
//! After that move, cancelling an upgrade that has waited since before it spares a late copy. And a call that has
//! waited for a callable contract's upgrade is told that it is late. Both versions of the rules are released, so
//! only the commands can avoid this.

use std::collections::BTreeSet;

use anyhow::bail;
use marrowgate_client::Client;
use marrowgate_client::api::{JsonAction, Level};
use marrowgate_types::{Address, Change, Rules, TxId};

/// What lets a move go ahead all the same.
#[derive(clap::Args)]
pub(super) struct Despite {
    /// Move from rules 4 although a contract's upgrade waits, or a callable contract's runs. A late copy of the
    /// first can then land, and calls that wait for the second can be told that they are late
    #[arg(long)]
    despite_upgrades: bool,
}

impl Despite {
    /// Refuses a change that is such a move, while such an upgrade is open.
    pub(super) async fn check(&self, client: &Client, change: &Change) -> anyhow::Result<()> {
        if !self.despite_upgrades
            && matches!(change, Change::Rules { rules: Rules::FIFTH, .. })
            && let Some((contract, upgrade)) = find(&client.at(Level::Confirmed)).await?
        {
            bail!(
                "nothing was sent, because the upgrade {upgrade} of the contract {contract} has not ended, and \
                 the move could make it or its callers go wrong. Wait for it, or have its sender cancel it. If \
                 it is a stranger's and does not end, give --despite-upgrades"
            );
        }
        Ok(())
    }
}

async fn find(client: &Client) -> anyhow::Result<Option<(Address, TxId)>> {
    let locked = client.computations().await?.computations.into_iter().map(|it| it.contract);
    let busy = client.lines().await?.lines.into_iter().map(|it| it.contract).chain(locked);
    for contract in BTreeSet::from_iter(busy) {
        let info = client.contract(contract).await?;
        if let Some(upgrade) = info.computation.filter(|_| info.callable) {
            return Ok(Some((contract, upgrade)));
        }
        for &member in info.upgraders.iter().flat_map(|it| &it.members) {
            let calls = client.open_calls(member).await?.calls.into_iter();
            for call in
                calls.filter(|it| it.contract == contract && Some(it.id) != info.computation)
            {
                // A node that no longer has the transaction cannot rule an upgrade out.
                let action =
                    client.signed_transaction(call.id).await?.map(|it| it.transaction.action);
                if matches!(action, None | Some(JsonAction::Upgrade { .. })) {
                    return Ok(Some((contract, call.id)));
                }
            }
        }
    }
    Ok(None)
}

//! Refuses an upgrade that would misread a contract's stored data, or leave it behind.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use marrowgate_abi::{Effect, unaccounted};
use marrowgate_client::Client;
use marrowgate_types::Call;

/// `call` is the upgrade's migration, and `accepted` names the collections whose change the user vouches for.
pub(super) async fn check(
    client: &Client,
    call: &Call,
    (old, new): (&[u8], &[u8]),
    accepted: &[String],
) -> anyhow::Result<()> {
    let (mut effects, mut options) = (Vec::new(), BTreeSet::new());
    for found in unaccounted(old, new, Some(&call.method))? {
        if let Effect::Inherits(prefix) = found.effect {
            let page = client.storage(call.contract, &[prefix], &[]).await;
            if page.context("nothing was sent")?.is_empty() {
                continue;
            }
        }
        if !accepted.contains(&found.name) {
            effects.push(found.to_string());
            options.insert(format!("--accept {}", found.name));
        }
    }
    ensure!(
        effects.is_empty(),
        "nothing was sent, because {}. Write a migration that reads the old data as a `ForeignMap` or a \
         `ForeignValue`, or first upgrade to the version that has one. If the change is harmless, give {}",
        effects.join(", and "),
        Vec::from_iter(options).join(" ")
    );
    Ok(())
}

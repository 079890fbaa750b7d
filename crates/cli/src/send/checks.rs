//! Checks of a payment before it is sent.

use marrowgate_client::Client;
use marrowgate_client::api::{ContractInfo, ErrorCode, Level};
use marrowgate_types::Address;

const NOBODY: Address = Address([0; 32]);

pub(crate) fn check_label(name: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        !name.is_empty() && name.trim() == name,
        "it is empty, or has a blank at an end"
    );
    Ok(())
}

pub(crate) fn likeness(name: &str) -> String {
    name.split_whitespace().collect::<Vec<_>>().join(" ").replace('\u{2010}', "-").to_lowercase()
}

/// What `contract` is, if money that is sent to it is stranded until its officers recover it.
///
/// It goes by the methods, which every version of a module has, and not by the module's hash.
pub(crate) fn strands_money(contract: &ContractInfo) -> Option<&'static str> {
    let methods = contract.interface.as_ref()?["methods"].as_array()?;
    let has =
        |names: [&str; 3]| names.iter().all(|name| methods.iter().any(|it| it["name"] == *name));
    if has(["load", "loaded_chunks", "former"]) {
        Some("a treasury's register")
    } else {
        has(["vote", "tally", "standing"]).then_some("a treasury's ballots")
    }
}

/// What `address` is, if money should never be sent to it.
pub(crate) async fn strands(
    client: &Client,
    address: Address,
) -> Result<Option<&'static str>, marrowgate_client::Error> {
    if address == NOBODY {
        return Ok(Some("the zero address"));
    }
    match client.at(Level::Confirmed).contract(address).await {
        Ok(contract) => Ok(strands_money(&contract)),
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(None),
        Err(error) => Err(error),
    }
}

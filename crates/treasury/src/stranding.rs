//! Addresses that money must not be sent to, and ones that cannot act.

use std::collections::HashSet;

use marrowgate_client::Client;
use marrowgate_client::api::{ContractInfo, ErrorCode, Level};
use marrowgate_treasury_types::NOBODY;
use marrowgate_types::Address;

use crate::{BadMembers, Error, Member};

/// What `contract` is, if money that is sent to it is stranded until its officers recover it.
///
/// It goes by the methods, which every version of a module has, and not by the module's hash.
pub fn strands_money(contract: &ContractInfo) -> Option<&'static str> {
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
pub async fn strands(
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

/// Refuses `members` if one has the address of any treasury's register or ballots.
///
/// A sheet has far more members than a chain has contracts, so it is the contracts that are listed.
pub async fn check_payable(client: &Client, members: &[Member]) -> Result<(), Error> {
    check_each_payable(client, members.iter().cloned()).await
}

/// The same for members that need not be in memory together.
pub async fn check_each_payable(
    client: &Client,
    members: impl Iterator<Item = Member>,
) -> Result<(), Error> {
    let (client, mut after, mut contracts) = (client.at(Level::Confirmed), None, HashSet::new());
    loop {
        let page = client.contracts(after).await?;
        contracts.extend(page.addresses);
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    let at_contracts = Vec::from_iter(members.filter(|it| contracts.contains(&it.address)));
    for Member { id, address, .. } in &at_contracts {
        if let Some(what) = strands(&client, *address).await? {
            return Err(BadMembers::Strands { id: id.clone(), what }.into());
        }
    }
    Ok(())
}

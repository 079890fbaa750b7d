//! `marrowgate balance`.

use std::path::PathBuf;

use anyhow::Context;
use marrowgate_client::api::Level;
use marrowgate_client::{Trusted, verify_balance_in};
use marrowgate_types::{Address, Amount, Hash, Height};

use crate::Global;
use crate::send::connect_to_show;
use crate::show::Fields;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The account [default: the address of --key]
    address: Option<Address>,
    /// Show its balance in the token of this contract, in place of that in coins
    #[arg(long, value_name = "ADDRESS")]
    token: Option<Address>,
    /// The chain's genesis file. The node must then prove the balance against it
    #[arg(long, env = "MARROWGATE_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The `committee` that `status` prints at a node which you trust. It is needed once the producers have
    /// changed or the chain has been restarted, since retired keys could forge a chain
    #[arg(long, env = "MARROWGATE_COMMITTEE", value_name = "HASH", requires = "genesis")]
    committee: Option<Hash>,
    /// The block to read: final or confirmed. Only a final balance can be proven
    #[arg(long, value_name = "LEVEL", default_value_t)]
    at: Level,
}

#[derive(serde::Serialize)]
struct Balance {
    height: Height,
    address: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<Address>,
    balance: Amount,
    verified: bool,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let address = match args.address {
        Some(address) => address,
        None => global.sender()?,
    };
    let token = args.token;
    let genesis_file = args.genesis.filter(|_| args.at == Level::Final);
    let trusted = genesis_file.as_deref().map(marrowgate_node::read_genesis).transpose()?;
    let client = connect_to_show(global).await?.at(args.at);
    let (height, balance, genesis) = match &trusted {
        Some(genesis) => {
            let (ours, theirs) = (genesis.chain(), client.status().await?.chain);
            let trusted = Trusted { genesis, committee: args.committee };
            let claim = client.balance_proof_in(token, address).await;
            let proven = match claim.and_then(|it| verify_balance_in(&it, token, address, trusted))
            {
                refused if ours != theirs => refused.context(format!(
                    "the genesis is of chain {ours}, and the node of {theirs}: check --genesis"
                )),
                checked => Ok(checked?),
            }?;
            (proven.height, proven.balance, genesis)
        }
        None if let Some(token) = token => {
            let held = client.token_balance(token, address).await?;
            (held.height, held.balance, client.genesis().await?)
        }
        None => {
            let account = client.account(address).await?;
            (account.height, account.balance, client.genesis().await?)
        }
    };
    let verified = trusted.is_some();
    let proof = match args.at {
        _ if verified && global.stale_age_ms().is_some() => "it holds only for that old block",
        _ if verified => "valid",
        Level::Final => "not checked (give --genesis FILE)",
        Level::Confirmed => "not checked: only a final balance can be proven",
    };
    let mut fields = Fields::default();
    fields
        .add("address", address)
        .add_each("token", token)
        .add("balance", balance.to_coins(genesis.decimals()))
        .add("as of", format_args!("block {height}, which is {}", args.at))
        .add("proof", proof);
    global.print(&Balance { height, address, token, balance, verified }, fields)
}

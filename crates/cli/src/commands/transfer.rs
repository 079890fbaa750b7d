//! `marrowgate transfer`.

use std::time::Duration;

use anyhow::{Context, bail};
use marrowgate_client::api::{ErrorCode, Level};
use marrowgate_client::{Client, Error};
use marrowgate_treasury::strands;
use marrowgate_types::{Action, Address, Amount, MAX_MEMO_BYTES, Tokens};

use crate::Global;
use crate::send::{NameArgs, Session, WaitArgs};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Who receives the money
    address: Address,
    /// How much, in coins, such as 12.50
    amount: String,
    /// Send the token of this contract in place of coins. Its amounts have the same decimals
    #[arg(long, value_name = "ADDRESS")]
    token: Option<Address>,
    /// A reference for the recipient, of at most 32 bytes. Anyone can read it, for good
    #[arg(long, value_name = "TEXT", value_parser = memo)]
    memo: Option<String>,
    #[command(flatten)]
    name: NameArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

fn memo(text: &str) -> Result<String, String> {
    match text.len() {
        ..=MAX_MEMO_BYTES => Ok(text.into()),
        length => Err(format!("it has {length} bytes, and the limit is {MAX_MEMO_BYTES}")),
    }
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    let (to, amount) = (args.address, session.amount(&args.amount)?);
    refuse_stranding(&session, to).await?;
    let memo = args.memo.filter(|it| !it.is_empty());
    let reference = memo.as_ref().map(|it| format!(" for {it:?}")).unwrap_or_default();
    let words = format!("transfer {} to {to}{reference}", amount.to_coins(session.params.decimals));
    let (words, action) = match args.token {
        None => (words, Action::transfer(to, amount, memo)),
        Some(token) => {
            let tokens = Tokens { token, amount };
            (format!("{words} in the token {token}"), Action::TransferToken { to, tokens, memo })
        }
    };
    session.pay(args.name, words, action, async |it| Ok(it)).await
}

/// What a node that is cut off, or whose chain has halted, can say of `to`. A contract that it knows
/// stays what it is, and so does an account that holds money. Any other address may be a contract
/// that it has missed.
async fn strands_in_a_halt(client: &Client, to: Address) -> Result<Option<&'static str>, Error> {
    let stale = client.at(Level::Confirmed).allow_stale().with_patience(Duration::ZERO);
    match strands(&stale, to).await {
        // A node that is catching up refuses the second read too.
        Err(error) if error.code() == Some(ErrorCode::NotReady) => {
            (stale.account(to).await?.balance > Amount::ZERO).then_some(None).ok_or(error)
        }
        found => found,
    }
}

/// One try. A node notices a halt only after a few slots, and until then gives no fresh answer.
async fn try_strands(client: &Client, to: Address) -> Result<Option<&'static str>, Error> {
    match strands(&client.clone().with_patience(Duration::ZERO), to).await {
        Err(error)
            if error.code() == Some(ErrorCode::NotReady)
                && client.status().await.is_ok_and(|status| status.stale) =>
        {
            strands_in_a_halt(client, to).await.or(Err(error))
        }
        found => found,
    }
}

async fn refuse_stranding(session: &Session<'_>, to: Address) -> anyhow::Result<()> {
    let found = session.client.retry(|| try_strands(&session.client, to)).await;
    match found
        .context("nothing was sent, because only a current node knows what that address is")?
    {
        Some(what) => bail!(
            "nothing was sent, because {to} is {what}, where money would be stranded. To pay a \
             treasury, use the address that its commands take"
        ),
        None => Ok(()),
    }
}

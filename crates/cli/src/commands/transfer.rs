//! `marrowgate transfer`.

use std::time::Duration;

use anyhow::{Context, bail};
use marrowgate_client::api::ErrorCode;
use marrowgate_client::{Client, Error};
use marrowgate_treasury::{check_label, strands};
use marrowgate_types::{Action, Address};
use serde_json::{Value, json};

use crate::Global;
use crate::send::{Session, WaitArgs};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Who receives the money
    address: Address,
    /// How much, in coins, such as 12.50
    amount: String,
    /// A name for the payment. This key pays each name at most once, from any machine
    #[arg(long, value_name = "NAME")]
    id: Option<String>,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    if let Some(name) = &args.id {
        check_label(name).with_context(|| format!("{name:?} cannot be a payment's id"))?;
    }
    let session = Session::open(global, &args.wait).await?;
    let (to, amount) = (args.address, session.amount(&args.amount)?);
    refuse_stranding(&session, to).await?;
    let action = Action::Transfer { to, amount };
    match &args.id {
        Some(name) => {
            let (info, sent_before) = session.send_named(name, action).await?;
            session.report(&info, json!({ "sent_before": sent_before }))
        }
        None => {
            let intent = format!("transfer {} to {to}", amount.to_coins(session.params.decimals));
            session.report(&session.send_payment(&intent, action).await?, Value::Null)
        }
    }
}

/// What a node that is cut off, or whose chain has halted, can say of `to`. It takes transfers, a
/// contract that it knows stays what it is, and a newer treasury has no address like a key's.
async fn strands_in_a_halt(client: &Client, to: Address) -> Result<Option<&'static str>, Error> {
    let stale = client.allow_stale().with_patience(Duration::ZERO);
    match strands(&stale, to).await {
        // A node that is catching up refuses this read too, and may lack older treasuries.
        Err(error) if error.code() == Some(ErrorCode::NotReady) && to.is_like_a_keys() => {
            stale.account(to).await.map(|_| None)
        }
        found => found,
    }
}

/// A node notices a halt only after a few slots, and until then gives no fresh answer.
const HALT_POLL: Duration = Duration::from_millis(250);

async fn refuse_stranding(session: &Session<'_>, to: Address) -> anyhow::Result<()> {
    let client = &session.client;
    let mut found = strands(&client.clone().with_patience(Duration::ZERO), to).await;
    if found.is_err() {
        let in_a_halt = async {
            loop {
                if client.status().await.is_ok_and(|status| status.stale)
                    && let Ok(found) = strands_in_a_halt(client, to).await
                {
                    return Ok(found);
                }
                tokio::time::sleep(HALT_POLL).await;
            }
        };
        found = tokio::select! {
            found = in_a_halt => found,
            found = strands(client, to) => found,
        };
    }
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

//! `marrowgate top-up`.

use anyhow::{bail, ensure};
use marrowgate_client::api::Level;
use marrowgate_types::{Action, TxId, Units};
use serde_json::json;

use crate::commands::status::look_up;
use crate::send::{Session, WaitArgs};
use crate::{Global, show};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("raise").required(true).multiple(true))]
pub(crate) struct Args {
    /// The id of your waiting or running call
    id: TxId,
    /// The units that it is to have in all. A number below what it has is added to that
    #[arg(long, value_name = "N", group = "raise")]
    units: Option<Units>,
    /// Its new tip in coins, which it pays for every unit, those already used included
    #[arg(long, value_name = "COINS", group = "raise")]
    tip: Option<String>,
    #[command(flatten)]
    wait: WaitArgs,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &args.wait).await?;
    let client = session.client.at(Level::Confirmed);
    let call = look_up(&client, args.id).await?;
    // A top-up names a nonce of its own sender, so another key would raise something else.
    ensure!(
        call.sender == session.signer.address(),
        "only its sender can top up a call: {}",
        show::how_to_sign_for(call.sender)
    );
    let (had_units, had_tip) = match (&call.progress, &call.waiting) {
        (Some(live), _) => (live.max_units, live.tip),
        (_, Some(waiting)) => (waiting.max_units, waiting.tip),
        _ => bail!(
            "only a call that waits or runs can be topped up, and this is {}",
            show::standing(&call)
        ),
    };
    let max_units = match args.units {
        Some(more) if more < had_units => Units(had_units.0.saturating_add(more.0)),
        total => total.unwrap_or(had_units),
    };
    let tip = args.tip.map_or(Ok(had_tip), |coins| session.amount(&coins))?;
    let decimals = session.params.decimals;
    ensure!(tip >= had_tip, "a tip cannot be lowered: it is {}", had_tip.to_coins(decimals));

    let info = session.send(Action::TopUp { nonce: call.nonce, max_units, tip }).await?;
    let mut text = show::transaction(&info, decimals);
    if info.failure.is_none() {
        let (id, tip) = (call.id, tip.to_coins(decimals));
        text.add("top-up", format_args!("{id} to {max_units} units and a tip of {tip}"));
    }
    session.report_as(&info, json!({ "call": call.id, "max_units": max_units, "tip": tip }), text)
}

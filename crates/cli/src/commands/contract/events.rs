//! `marrowgate contract events`.

use marrowgate_client::api::LandedEvent;
use marrowgate_types::{Address, Height};
use serde_json::json;

use super::interface_of;
use crate::send::connect_to_show;
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct Events {
    /// The contract
    address: Address,
    /// Only the events of this name
    #[arg(long)]
    name: Option<String>,
    /// Only those from this block on
    #[arg(long, value_name = "HEIGHT")]
    from: Option<Height>,
    /// Only those up to this block [default: the latest final one]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<Height>,
}

pub(super) async fn run(
    Events { address, name, from, to }: Events,
    global: &Global,
) -> anyhow::Result<()> {
    let client = connect_to_show(global).await?;
    let (from, mut to) = (from.unwrap_or_default(), to.unwrap_or(Height(u64::MAX)));
    let (mut events, mut cursor) = (Vec::new(), None);
    loop {
        let page =
            client.contract_events(address, name.as_deref(), from..=to, cursor.as_deref()).await?;
        // Otherwise a busy contract's list would never end.
        to = to.min(page.height);
        events.extend(page.events);
        cursor = Some(page.cursor);
        if !page.more {
            break;
        }
    }
    // The name is judged only now, since code that an upgrade has replaced may have used it.
    if let Some(name) = name.filter(|_| events.is_empty())
        && let Some(interface) = interface_of(&client, address).await?
        && interface.event(&name).is_none()
    {
        let known = Vec::from_iter(interface.events.iter().map(|it| &*it.name)).join(", ");
        let known = show::printable(if known.is_empty() { "none" } else { &known });
        anyhow::bail!("no event is named {name:?}: this contract's code declares {known}");
    }
    let line = |LandedEvent { height, transaction, name, data, value, .. }: &LandedEvent| {
        let content = show::value(value.as_ref(), data).unwrap_or_default();
        show::printable(&format!("{height} {transaction} {name} {content}"))
    };
    let text = Vec::from_iter(events.iter().map(line)).join("\n");
    global.print(&json!({ "height": to, "events": events }), text)
}

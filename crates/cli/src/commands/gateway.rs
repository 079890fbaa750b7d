//! `marrowgate gateway`.

use std::net::IpAddr;
use std::num::NonZeroU32;

use anyhow::Context;
use marrowgate_gateway::{Currency, Gateway, Settings};
use marrowgate_types::Address;
use serde_json::json;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::Global;

const LISTEN_BACKLOG: u32 = 4_096;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The treasury whose members it serves
    #[arg(long, value_name = "ADDRESS")]
    treasury: Address,
    /// The address at which members reach it, such as `https://members.example`
    #[arg(long, value_name = "PUBLIC_URL")]
    url: String,
    /// Where it listens, in plain HTTP
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480")]
    listen: String,
    /// What every page calls the cooperative [default: the host of --url]
    #[arg(long)]
    name: Option<String>,
    /// What the pages call the money
    #[arg(long, value_name = "NAME", default_value = "coins")]
    currency: Currency,
    /// A token that the console shows to every member. They may also use its `send` and `balance`, if it has those
    #[arg(long = "token", value_name = "ADDRESS")]
    tokens: Vec<Address>,
    /// A meeting whose trustees may make its key and decrypt through the gateway. They get the records
    /// of its ballots, which say who has voted and with what weight
    #[arg(long = "meeting", value_name = "ID")]
    meetings: Vec<String>,
    /// A proxy in front of it, whose X-Forwarded-For is believed. Otherwise all who come through that
    /// proxy share one limit until they have signed in
    #[arg(long = "proxy", value_name = "IP")]
    proxies: Vec<IpAddr>,
    /// The requests a second that one key may make. An address may make four times as many without a pass
    #[arg(long, value_name = "N", default_value = "50")]
    rate: NonZeroU32,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let Args { treasury, url, listen: address, name, currency, tokens, meetings, proxies, rate } =
        args;
    super::show_progress();
    marrowgate_node::raise_open_file_limit();
    let settings =
        Settings { treasury, url: url.clone(), name, currency, tokens, meetings, proxies, rate };
    let gateway = Gateway::open(global.client_of(global.url())?, settings).await?;
    let listener = listen(&address).await.with_context(|| format!("cannot listen at {address}"))?;
    let (address, stop) = (listener.local_addr()?, marrowgate_node::stop_signal()?);
    marrowgate_node::ignore_hangups()?;
    let text = format!("Serving the members of {treasury} at {address}, as {url}");
    global.print(&json!({ "treasury": treasury, "listen": address, "url": url }), text)?;
    Ok(gateway.serve(listener.into_std()?, stop).await?)
}

async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let address = lookup_host(address).await?.next().context("that name has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?)
}

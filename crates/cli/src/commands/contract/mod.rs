//! `marrowgate contract`.

pub(super) mod authority;
mod events;
mod project;
mod storage;
mod upgrade;

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use marrowgate_abi::{Interface, Kind, lists_types};
use marrowgate_client::Client;
use marrowgate_client::api::{Bytes, CallRequest, FunctionCost, Level};
use marrowgate_types::{Action, Address, Amount, Hash, MAX_MEMORY_MIB, Params, Tokens, Units};
use serde_json::{Value, json};

use crate::Global;
use crate::send::{CallArgs, NameArgs, Session, WaitArgs, connect, connect_to_show, parse_coins};
use crate::show::{self, Fields};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a Rust project with a contract and its tests
    New(project::New),
    /// Compile a project into a module that is ready to deploy
    Build(project::Build),
    /// Deploy a WebAssembly module as a new contract
    Deploy(Deploy),
    /// Replace an upgradable contract's code, as its authority or one of its board
    Upgrade(upgrade::Upgrade),
    /// Send a call of a contract's method
    Call(Call),
    /// Show what a call would return and cost, without sending it
    Simulate(Simulate),
    /// Read from a contract, for free
    View(View),
    /// List a contract's final events, from an archive node
    Events(events::Events),
    /// End a contract's running call, as its authority or one of its board
    Stop(authority::Stop),
    /// Hand on the right to stop a contract's calls, and to replace its code if it is upgradable
    Authority(authority::SetAuthority),
    /// Keep a place for the long calls of some contracts, as the chain's steward
    Reserve(authority::Reserve),
    /// End a reservation, as the chain's steward
    Unreserve(authority::Unreserve),
}

#[derive(clap::Args)]
struct Deploy {
    /// The module
    #[arg(value_name = "FILE.wasm")]
    file: PathBuf,
    /// A contract whose storage it may read. Repeat this for each, in order
    #[arg(long, value_name = "ADDRESS")]
    reads: Vec<Address>,
    /// Let the contract's authority, who is at first you or its board, replace its code later
    // It lets a bug be fixed in place, and is off because users must then trust the authority as well
    // as the code. Turn it on for a contract that must outlive its first version. See
    // `journal/contract-upgrades.md`.
    #[arg(long)]
    upgradable: bool,
    #[command(flatten)]
    wait: WaitArgs,
}

/// A method and its input.
#[derive(clap::Args)]
struct Target {
    /// The contract
    address: Address,
    /// The method
    method: String,
    /// The arguments, as a JSON object
    #[arg(value_name = "JSON", value_parser = parse_arguments)]
    arguments: Option<Value>,
    /// The input as bytes, for a module that does not describe its interface
    #[arg(long, value_name = "HEX", conflicts_with = "arguments")]
    #[arg(value_parser = |text: &str| hex::decode(text).map(Bytes))]
    input: Option<Bytes>,
}

#[derive(clap::Args)]
struct Payment {
    /// Coins to attach, which come back if the call fails
    #[arg(long, value_name = "COINS", default_value = "0")]
    value: String,
    /// The contract whose token to attach
    #[arg(long, value_name = "ADDRESS", requires = "token_value")]
    token: Option<Address>,
    /// How much of it, with the decimals of coins. It comes back if the call fails
    #[arg(long, value_name = "AMOUNT", requires = "token")]
    token_value: Option<String>,
    #[command(flatten)]
    units: CallArgs,
    /// The most memory that the call may have, in MiB [default: what it needs in simulation and a
    /// margin, or with --max-units what every call has]
    #[arg(long, value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_MEMORY_MIB)))]
    max_memory_mib: Option<u16>,
}

impl Payment {
    fn tokens(&self, params: &Params) -> anyhow::Result<Option<Tokens>> {
        let Some((token, text)) = self.token.zip(self.token_value.as_ref()) else {
            return Ok(None);
        };
        Ok(Some(Tokens { token, amount: parse_coins(text, params)? }))
    }
}

#[derive(clap::Args)]
struct Call {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    payment: Payment,
    #[command(flatten)]
    name: NameArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

#[derive(clap::Args)]
struct Simulate {
    #[command(flatten)]
    view: View,
    #[command(flatten)]
    payment: Payment,
    /// Count the units by function, which takes several times as long
    #[arg(long)]
    profile: bool,
}

#[derive(clap::Args)]
struct View {
    #[command(flatten)]
    target: Target,
    /// Who the contract sees as its caller [default: the address of --key]
    #[arg(long, value_name = "ADDRESS")]
    caller: Option<Address>,
    /// The state to run on: final or confirmed
    #[arg(long, value_name = "LEVEL", default_value_t)]
    at: Level,
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.command {
        Command::New(args) => project::new(args, global),
        Command::Build(args) => project::build(args, global),
        Command::Deploy(args) => deploy(args, global).await,
        Command::Upgrade(args) => upgrade::run(args, global).await,
        Command::Call(args) => call(args, global).await,
        Command::Simulate(args) => simulate(args, global).await,
        Command::View(args) => view(args, global).await,
        Command::Events(args) => events::run(args, global).await,
        Command::Stop(args) => authority::stop(args, global).await,
        Command::Authority(args) => authority::set_authority(args, global).await,
        Command::Reserve(args) => authority::reserve(args, global).await,
        Command::Unreserve(args) => authority::unreserve(args, global).await,
    }
}

fn parse_arguments(text: &str) -> serde_json::Result<Value> {
    marrowgate_abi::check_unique_keys(text.as_bytes()).and_then(|()| text.parse())
}

/// A module that is fit to be sent.
fn read_module(file: &Path) -> anyhow::Result<Vec<u8>> {
    let code = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    // Whatever is sent may end in a block, and a file that is named by mistake may be a key.
    if !code.starts_with(b"\0asm") {
        bail!("nothing was sent, because {} is not a WebAssembly module", file.display());
    }
    marrowgate_devkit::check_storage(&code).context("nothing was sent")?;
    if let Some(method) = marrowgate_devkit::hidden_method(&code) {
        bail!(
            "nothing was sent, because the method {method:?} could not be called. It has the name of \
             one of the compiler's own functions, so build the module with `marrowgate contract build`"
        );
    }
    Ok(code)
}

async fn deploy(args: Deploy, global: &Global) -> anyhow::Result<()> {
    let Deploy { file, reads, upgradable, wait } = args;
    let code = read_module(&file)?;
    let session = Session::open(global, &wait).await?;
    let unchecked = unchecked_reads(&session.client.at(Level::Confirmed), &code, &reads).await;
    let action = match upgradable {
        true => Action::DeployUpgradable { code, reads },
        false => Action::Deploy { code, reads },
    };
    let info = session.send(action).await?;
    let mut text = show::transaction(&info, session.params.decimals);
    for contract in &unchecked {
        text.add("unchecked", format_args!("reads of {contract}, whose types are unknown to it"));
    }
    session.report_as(
        &info,
        json!({ "address": info.contract, "unchecked_reads": unchecked }),
        text,
    )
}

/// Those of `reads` in which `code` may read a value as the wrong type without failing. The check
/// needs a list of types in both modules.
async fn unchecked_reads(client: &Client, code: &[u8], reads: &[Address]) -> Vec<Address> {
    let has_list = |code: &[u8]| lists_types(code).unwrap_or(false);
    let mut unchecked = Vec::new();
    for &contract in reads {
        if !has_list(code) || !client.code(contract).await.is_ok_and(|it| has_list(&it)) {
            unchecked.push(contract);
        }
    }
    unchecked
}

async fn call(Call { target, payment, name, wait }: Call, global: &Global) -> anyhow::Result<()> {
    let session = Session::open(global, &wait).await?;
    let input = target.encode_input(&session.client.at(Level::Confirmed)).await?;
    let (Target { address, method, .. }, value) = (target, session.amount(&payment.value)?);
    let (mut coins, digest) = (value.to_coins(session.params.decimals), Hash::of(&input));
    let tokens = payment.tokens(&session.params)?;
    if let Some(Tokens { token, amount }) = tokens {
        coins =
            format!("{coins}, {} of the token {token}", amount.to_coins(session.params.decimals));
    }
    let words = format!("call {method:?} of {address} with {coins} and the input of hash {digest}");
    let (max_units, tip) = (Units::ZERO, Amount::ZERO);
    let terms = Action::Call(marrowgate_types::Call {
        contract: address,
        method,
        input,
        value,
        max_units,
        tip,
    })
    .with_tokens(tokens);
    let prepare = async || {
        session.prepare(terms.clone().with_memory(payment.max_memory_mib), &payment.units).await
    };
    if value == Amount::ZERO && tokens.is_none() && !name.is_given() {
        return session.send_and_report(prepare().await?).await;
    }
    session.pay(name, words, terms.clone(), async |_| prepare().await).await
}

async fn simulate(args: Simulate, global: &Global) -> anyhow::Result<()> {
    let Simulate { view, payment, profile } = args;
    let client = connect(global).await?.at(view.at);
    let params = &client.params().await?;
    let request = CallRequest {
        value: parse_coins(&payment.value, params)?,
        tokens: payment.tokens(params)?.map(Into::into),
        tip: payment.units.tip(params)?.unwrap_or_default(),
        max_units: payment.units.max_units,
        max_memory_mib: payment.max_memory_mib,
        profile,
        ..view.request(global)?
    };
    let run = client.simulate(view.target.address, &request).await?;
    let span = |blocks: u64| {
        let time = show::duration(blocks.saturating_mul(params.block_time_ms));
        format!("{blocks} block{}, {time}", if blocks == 1 { "" } else { "s" })
    };
    let coins = (run.paid > Amount::ZERO).then(|| run.paid.to_coins(params.decimals));
    let paid = format!("{} to {} accounts", coins.as_deref().unwrap_or("tokens"), run.credits);
    let memory = |most| format!("{} MiB, sent with {most}", run.memory_bytes.div_ceil(1 << 20));
    let mut fields = Fields::default();
    let cost = |it: &FunctionCost| format!("{:>9} {}", it.units.0, it.function);
    fields
        .add_each("prints", &run.prints)
        .add_each("profile", run.profile.iter().map(cost))
        .add("units", run.units)
        .add_each("memory", run.max_memory_mib.map(memory))
        .add("fee", run.fee.to_coins(params.decimals))
        .add("alone", span(run.blocks))
        .add("at this load", span(run.blocks_now))
        .add_each(
            "on busy nodes",
            (run.blocks_unextended > run.blocks_now).then(|| span(run.blocks_unextended)),
        )
        .add_each("pays", (run.credits > 0).then_some(paid))
        .add_effects(
            show::value(run.result.as_ref(), &run.output),
            (&run.events, run.more_events),
            run.failure.as_ref(),
        );
    global.print(&run, fields)?;
    match run.failure {
        // The text has shown the reason.
        Some(_) if !global.json => bail!("the call would fail"),
        Some(failure) => bail!("the call would fail: {}", show::printable(&failure.to_string())),
        None => Ok(()),
    }
}

async fn view(args: View, global: &Global) -> anyhow::Result<()> {
    let client = connect_to_show(global).await?.at(args.at);
    let Target { address, method, .. } = &args.target;
    let interface = interface_of(&client, *address).await?;
    // A node runs any method as a view, and the result would look as if the call had been made.
    let described = interface.as_ref().and_then(|it| it.method(method).ok());
    if described.is_some_and(|it| it.kind == Kind::Call) {
        bail!(
            "{method:?} is a call, and a view would drop its effects: send it with `contract call`, \
             or try it with `contract simulate`"
        );
    }
    let viewed = client.view(*address, &args.request(global)?).await;
    let view = viewed.map_err(|error| anyhow::anyhow!(show::printable(&error.to_string())))?;
    let text = match (&view.result, &view.output[..]) {
        (None, [0]) if described.is_some() && args.target.input.is_none() => "null".into(),
        (None, bytes) => hex::encode(bytes),
        (Some(json), bytes) => show::value(Some(json), bytes).unwrap_or_default(),
    };
    global.print(&view, show::printable(&text))
}

/// What a contract's present code says of itself, if that can be read.
async fn interface_of(client: &Client, contract: Address) -> anyhow::Result<Option<Interface>> {
    Ok(client.contract(contract).await?.interface.and_then(|it| serde_json::from_value(it).ok()))
}

impl Target {
    async fn encode_input(&self, client: &Client) -> anyhow::Result<Vec<u8>> {
        if let Some(input) = &self.input {
            return Ok(input.to_vec());
        }
        // A gateway shows no code.
        let interface = match interface_of(client, self.address).await? {
            None => Interface::of_module(&client.code(self.address).await?)?,
            described => described,
        };
        match (interface, &self.arguments) {
            (Some(interface), arguments) => {
                let method = interface.method(&self.method)?;
                Ok(method.encode_input(arguments.as_ref().unwrap_or(&Value::Null))?)
            }
            (None, None) => Ok(Vec::new()),
            (None, Some(_)) => bail!("this contract does not describe its interface: use --input"),
        }
    }
}

impl View {
    fn request(&self, global: &Global) -> anyhow::Result<CallRequest> {
        let caller = match self.caller {
            None if global.key.is_some() => Some(global.sender()?),
            caller => caller,
        };
        let Target { method, arguments, input, .. } = &self.target;
        let (method, args, input) = (method.clone(), arguments.clone(), input.clone());
        Ok(CallRequest { method, args, input, caller, ..CallRequest::default() })
    }
}

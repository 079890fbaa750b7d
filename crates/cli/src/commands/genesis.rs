//! `marrowgate genesis`: how separate operators agree on a chain without sharing a secret.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use marrowgate_node::{
    Endpoint, Home, Profile, Settings, assign, genesis_params, now, read_genesis, write_genesis,
};
use marrowgate_types::{Address, Allocation, Amount, BlockHash, Epochs, Genesis, Producer, Rules};
use serde_json::json;

use super::init::Card;
use crate::Global;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a genesis from the producers' cards
    Assemble(Assemble),
    /// Show a genesis and its hash
    Show {
        /// The genesis
        file: PathBuf,
    },
    /// Check a genesis against its hash, and tie a home to its chain
    Join(Join),
}

#[derive(clap::Args)]
struct Assemble {
    /// Each producer's card.json
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// What people will call the chain
    #[arg(long)]
    name: String,
    /// The account that receives every fee
    #[arg(long, value_name = "ADDRESS")]
    fee_account: Address,
    /// An account's money at the start. No more is ever made. May be repeated
    #[arg(long, required = true, value_name = "ADDRESS=COINS")]
    fund: Vec<String>,
    /// A set of genesis parameters: default, fast for short slots, or large for millions of members
    #[arg(long, value_name = "NAME")]
    profile: Option<Profile>,
    /// The length of a slot [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    block_time: Option<Duration>,
    /// Set a genesis parameter. May be repeated
    #[arg(long, value_name = "PARAM=VALUE")]
    set: Vec<String>,
    /// The new file to write
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct Join {
    /// The genesis
    file: PathBuf,
    /// The home that `marrowgate init` made
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The hash that the operators have agreed on
    #[arg(long)]
    hash: BlockHash,
    /// The `committee` that `status` prints at a node which you trust. It is needed once the producers have
    /// changed, since retired keys could show this node a false chain
    #[arg(long, value_name = "HASH")]
    committee: Option<marrowgate_types::Hash>,
    /// The nodes to dial first, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<Endpoint>,
    /// Fill in a line of the settings file, such as api.listen=0.0.0.0:7400. May be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    setting: Vec<String>,
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.action {
        Action::Assemble(args) => assemble(args, global),
        Action::Show { file } => {
            let genesis = read_genesis(&file)?;
            let value = json!({ "hash": genesis.hash(), "genesis": genesis });
            global.print(&value, describe(&genesis)?)
        }
        Action::Join(args) => join(args, global),
    }
}

fn assemble(args: Assemble, global: &Global) -> anyhow::Result<()> {
    ensure!(!exists(&args.out)?, "{} exists: choose another with --out", args.out.display());
    let cards = args.cards.iter().map(|path| Card::read(path)).collect::<Result<Vec<_>, _>>()?;
    let params = genesis_params(args.profile.unwrap_or_default(), args.block_time, &args.set)?;
    let allocate = |text: &String| {
        allocation(text, params.decimals).with_context(|| format!("cannot fund {text:?}"))
    };
    let producer = |card: &Card| Producer { name: card.name.clone(), key: card.key };
    let genesis = Genesis {
        name: args.name,
        time: now(),
        fee_account: args.fee_account,
        producers: cards.iter().map(producer).collect(),
        allocations: args.fund.iter().map(allocate).collect::<Result<_, _>>()?,
        params,
        rules: Some(Rules::CURRENT),
    };
    genesis.check_new()?;
    // An old genesis may repeat a name, so this is no part of the check that every start makes.
    let mut named = BTreeMap::new();
    for (path, Card { name, .. }) in args.cards.iter().zip(&cards) {
        if let Some(first) = named.insert(name, path) {
            bail!(
                "{} and {} both have the name {name:?}, and alerts tell producers apart by name: \
                 change `name` in one of the cards",
                first.display(),
                path.display()
            );
        }
    }
    let (local, remote): (Vec<_>, Vec<_>) =
        cards.iter().flat_map(|card| &card.endpoint).partition(|it| it.is_loopback());
    if let (Some(local), Some(remote)) = (local.first(), remote.first()) {
        eprintln!(
            "warning: one card advertises {local}, which only its own machine can dial, and another \
             {remote}. Unless they share a machine, change `endpoint` in the first."
        );
    }
    write_genesis(&args.out, &genesis)?;

    let seeds: Vec<_> =
        cards.iter().flat_map(|card| &card.endpoint).map(|e| e.to_string()).collect();
    let (hash, file) = (genesis.hash(), args.out.display());
    let mut text = describe(&genesis)?;
    write!(text, "\n\nGive every operator {file}, and the hash by another channel. Each runs:\n")?;
    write!(text, "  marrowgate genesis join {file} --home DIR --hash {hash}")?;
    if !seeds.is_empty() {
        write!(text, " --seeds {}", seeds.join(","))?;
    }
    global.print(&json!({ "hash": hash, "file": args.out, "seeds": seeds }), text)
}

fn exists(path: &Path) -> anyhow::Result<bool> {
    path.try_exists().with_context(|| format!("cannot use {}", path.display()))
}

fn allocation(text: &str, decimals: u8) -> anyhow::Result<Allocation> {
    let (address, coins) = text.split_once('=').context("write ADDRESS=COINS")?;
    Ok(Allocation { address: address.parse()?, balance: Amount::from_coins(coins, decimals)? })
}

fn join(args: Join, global: &Global) -> anyhow::Result<()> {
    let genesis = read_genesis(&args.file)?;
    ensure!(
        genesis.hash() == args.hash,
        "the hash of {} is {}, not {}: this is not the genesis that was agreed, so get it again",
        args.file.display(),
        genesis.hash(),
        args.hash
    );
    let home = Home::new(args.home);
    let producer = Epochs::new(&genesis).committee().id_of(home.key()?.address());
    let mut settings = Settings::default();
    (settings.peers.seeds, settings.chain.committee) = (args.seeds, args.committee);
    let card = Card::file_in(&home);
    if exists(&card)? {
        settings.peers.advertise = Card::read(&card)?.endpoint;
    }
    if let Some(endpoint) = &settings.peers.advertise {
        settings.peers.listen = endpoint.listen_address();
    }
    let settings = assign(&settings, &args.setting)?;
    settings.peers.advertise.iter().try_for_each(Endpoint::check_advertised)?;
    home.join(&genesis, &settings)?;

    let role = producer.map_or("a follower".into(), |id| format!("producer {id}"));
    let links = match (home.settings()?.peers.admitted(), producer) {
        (None, _) => "It links to anyone, who can then copy every account.",
        (Some(_), Some(_)) => {
            "It links only to producers, and to nodes that `marrowgate peers admit` lists."
        }
        (Some(_), None) => {
            "It gets no block until the other operators have given its card.json to `marrowgate \
             peers admit`. Do the same here with the cards of the nodes that are not in the genesis."
        }
    };
    let text = format!(
        "Joined {:?} as {role}. {links}\nLook over {}, then run:\n  marrowgate node --home {}",
        genesis.name,
        home.settings_file().display(),
        home.path().display()
    );
    global.print(&json!({ "hash": args.hash, "producer": producer }), text)
}

/// Names are other people's text, so they are shown quoted and escaped.
#[allow(clippy::disallowed_fields, reason = "it shows the genesis")]
fn describe(genesis: &Genesis) -> anyhow::Result<String> {
    let committee = Epochs::new(genesis).committee().clone();
    let mut text = format!("name         {:?}\nhash         {}\n", genesis.name, genesis.hash());
    let (majority, quorum) = (committee.majority(), committee.final_quorum());
    let ahead_s = genesis.time.ms_since(now()) / 1_000;
    if ahead_s > 0 {
        writeln!(
            text,
            "first block  not for {ahead_s} s: by this clock the genesis's time is in the future"
        )?;
    }
    writeln!(text, "quorums      {majority} confirm a block, {quorum} make it final")?;
    writeln!(text, "rules        {}", genesis.first_rules())?;
    writeln!(text, "parameters   {}", serde_json::to_string(&genesis.params)?)?;
    write!(text, "fee account  {}", genesis.fee_account)?;
    for (id, producer) in genesis.producers.iter().enumerate() {
        write!(text, "\nproducer {id:<3} {} {:?}", producer.key, producer.name)?;
    }
    for Allocation { address, balance } in &genesis.allocations {
        write!(text, "\nfunded       {address} {}", balance.to_coins(genesis.decimals()))?;
    }
    Ok(text)
}

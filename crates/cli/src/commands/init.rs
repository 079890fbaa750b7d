//! `marrowgate init`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use marrowgate_disk::replace_file;
use marrowgate_node::{Endpoint, Home};
use marrowgate_types::Address;
use serde::{Deserialize, Serialize};

use crate::Global;

const CARD_FILE: &str = "card.json";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder for the node's key, settings and data
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// What people will call the node [default: the folder's name]
    #[arg(long)]
    name: Option<String>,
    /// What other nodes will dial to reach it
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Endpoint>,
}

/// The public part of a home, which a producer sends to whoever assembles the genesis.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Card {
    pub(super) name: String,
    pub(super) key: Address,
    pub(super) endpoint: Option<Endpoint>,
}

impl Card {
    pub(super) fn file_in(home: &Home) -> PathBuf {
        home.path().join(CARD_FILE)
    }

    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let card: Self = serde_json::from_slice(&bytes).with_context(|| {
            format!("{} is not the {CARD_FILE} that `marrowgate init` writes", path.display())
        })?;
        let advertised = card.endpoint.iter().try_for_each(Endpoint::check_advertised);
        advertised.with_context(|| format!("change `endpoint` in {}", path.display()))?;
        Ok(card)
    }
}

pub(crate) fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    args.advertise.iter().try_for_each(Endpoint::check_advertised)?;
    let folder = args.home.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let home = Home::new(args.home);
    let (name, file) = (args.name.unwrap_or(folder), Card::file_in(&home));
    let card = |key| Card { name: name.clone(), key, endpoint: args.advertise.clone() };
    let save_card = |key| {
        let text = serde_json::to_string_pretty(&card(key))? + "\n";
        replace_file(&file, text.as_bytes())
            .with_context(|| format!("cannot write {}", file.display()))
    };
    let key = home.init_with(save_card)?.address();
    let text = format!(
        "Made the key {key}.\nTo be a producer, send {} to whoever assembles the genesis, or to a \
         producer of a chain that runs. It holds no secret.\nWhen you have the genesis, run `marrowgate genesis join`.",
        file.display()
    );
    global.print(&card(key), text)
}

//! `marrowgate backup`.

use std::path::PathBuf;

use marrowgate_node::{Backup, Home};
use serde_json::json;

use crate::Global;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder with the node's key, genesis, settings and data
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// A new or empty folder, which becomes a copy of the home's data folder
    folder: PathBuf,
}

pub(crate) fn run(Args { home, folder }: Args, global: &Global) -> anyhow::Result<()> {
    let home = Home::new(home);
    let Backup { files, bytes } = marrowgate_node::backup(&home, &folder)?;
    let text = format!(
        "Copied {files} files, {bytes} bytes, to {}. The key, genesis and settings are not among \
         them.\nTo restore it, stop the node and put a copy of that folder in the place of {}.",
        folder.display(),
        home.data().display()
    );
    let folder = folder.to_string_lossy();
    global.print(&json!({ "folder": folder, "files": files, "bytes": bytes }), text)
}

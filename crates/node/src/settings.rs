//! What an operator may choose for one node, and the commented file that holds it.

use std::fmt::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use marrowgate_http::{ApiSettings, DEFAULT_API_PORT};
use marrowgate_net::Endpoint;
use marrowgate_types::Address;
use serde::{Deserialize, Serialize};

const MAX_DEFAULT_THREADS: usize = 8;

/// The contents of `settings.toml`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The HTTP API.
    pub api: ApiSettings,
    /// Links to other nodes.
    pub peers: PeerSettings,
    /// What the node keeps, and how many followers it feeds.
    pub chain: marrowgate_replica::Settings,
    /// The continuous backup.
    pub backup: BackupSettings,
    /// The process itself.
    pub process: ProcessSettings,
}

/// The `[peers]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeerSettings {
    /// Where other nodes connect.
    pub listen: SocketAddr,
    /// What other nodes are told to dial.
    pub advertise: Option<Endpoint>,
    /// The nodes to dial first.
    pub seeds: Vec<Endpoint>,
    /// The only keys that it links to besides the producers'. That keeps the blocks, and so all that
    /// members hold and do, from strangers. A new home has an empty list. An upgraded one may have none.
    pub admit: Option<Vec<Address>>,
    /// Whether it links to any node, whatever is listed.
    pub admit_anyone: bool,
}

impl PeerSettings {
    /// The only keys that it links to besides the producers', unless it links to anyone.
    pub fn admitted(&self) -> Option<&[Address]> {
        self.admit.as_deref().filter(|_| !self.admit_anyone)
    }

    /// Whether it links to anyone only because no operator has chosen. Releases before 0.7.0 left a home so.
    pub(crate) fn is_undecided(&self) -> bool {
        self.admit.is_none() && !self.admit_anyone
    }
}

impl Default for PeerSettings {
    fn default() -> Self {
        let listen = (Ipv4Addr::UNSPECIFIED, DEFAULT_API_PORT + 1).into();
        Self { listen, advertise: None, seeds: Vec::new(), admit: None, admit_anyone: false }
    }
}

/// The `[backup]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackupSettings {
    /// The folder or the `s3://` URL to which every final block is sent. With it, losing every disk
    /// loses seconds of blocks. It is off because only an operator can name a place, and should be
    /// on for two nodes of any real chain. See `journal/continuous-backup.md`.
    pub to: Option<PathBuf>,
    /// The blocks from one state that is sent to the next.
    pub state_blocks: u64,
    /// How much of the backup is read back in a day. The default depends on the kind of place.
    pub daily_check_bytes: Option<u64>,
}

impl Default for BackupSettings {
    fn default() -> Self {
        Self { to: None, state_blocks: 1_024, daily_check_bytes: None }
    }
}

/// The `[process]` section.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessSettings {
    /// The threads that check batches, and those that serve clients.
    pub threads: Option<NonZeroUsize>,
    /// Has no effect, since every signature is checked. Settings of earlier releases may name it.
    pub check_every_signature: bool,
}

impl Default for ProcessSettings {
    fn default() -> Self {
        Self { threads: None, check_every_signature: true }
    }
}

impl ProcessSettings {
    pub(crate) fn threads(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.threads.map_or_else(|| cores().min(MAX_DEFAULT_THREADS), NonZeroUsize::get)
    }
}

/// The settings file with every setting commented out. `#name = value` shows a setting, and `# `
/// opens a remark.
const TEMPLATE: &str = include_str!("settings.toml");

impl Settings {
    /// The commented file, with each setting that differs from its default filled in.
    pub(crate) fn to_commented_toml(&self) -> String {
        let table = |settings| toml::Table::try_from(settings).expect("settings are a table");
        let (chosen, defaults) = (table(self), table(&Self::default()));
        let mut section = "";
        let mut text = String::new();
        for line in TEMPLATE.lines() {
            section = line.strip_prefix('[').map_or(section, |name| name.trim_end_matches(']'));
            let changed = setting_shown_by(line).and_then(|name| {
                let value = chosen[section].get(name)?;
                (defaults[section].get(name) != Some(value)).then_some((name, value))
            });
            match changed {
                Some((name, value)) => writeln!(text, "{name} = {value}"),
                None => writeln!(text, "{line}"),
            }
            .expect("writing to memory cannot fail");
        }
        text
    }
}

fn setting_shown_by(line: &str) -> Option<&str> {
    let (name, _) = line.strip_prefix('#')?.split_once(" = ")?;
    (!name.starts_with(' ')).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn uncommented() -> String {
        let lines =
            TEMPLATE.lines().map(|l| if setting_shown_by(l).is_some() { &l[1..] } else { l });
        lines.collect::<Vec<_>>().join("\n")
    }

    #[test]
    fn the_template_shows_every_setting_with_its_default() {
        let shown: toml::Table = toml::from_str(&uncommented()).unwrap();
        for (section, defaults) in toml::Table::try_from(Settings::default()).unwrap() {
            for (name, default) in defaults.as_table().unwrap() {
                assert_eq!(shown[&section].get(name), Some(default), "{section}.{name}");
            }
        }
    }

    #[test]
    fn chosen_settings_survive_the_commented_file() {
        let mut settings: Settings = toml::from_str(&uncommented()).unwrap();
        settings.api.listen = "0.0.0.0:80".parse().unwrap();
        settings.peers.seeds = vec!["a.example:1".parse().unwrap(), "[::1]:2".parse().unwrap()];
        let read: Settings = toml::from_str(&settings.to_commented_toml()).unwrap();
        assert_eq!(toml::to_string(&read).unwrap(), toml::to_string(&settings).unwrap());
    }

    #[test]
    fn a_misspelt_setting_or_endpoint_is_refused() {
        for text in
            ["[peers]\nseed = []", "[peers]\nseeds = ['host']", "peers.advertise = 'http://a:1'"]
        {
            assert!(toml::from_str::<Settings>(text).is_err(), "{text}");
        }
    }
}

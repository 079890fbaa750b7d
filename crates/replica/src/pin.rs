//! What a node on a blank disk must see before it believes a chain.
//!
//! Keys that have retired can sign another future, and nothing in it shows that it is false. A *pin* is the hash
//! of a committee from a source that the operator trusts. Until a confirmed block is of that committee, the node
//! serves nothing and does not vote. Without a pin it believes only the founders, and stops at a change of seats.
//!
//! A node that believes its chain keeps a pin in its home, for the day on which it loses its data.

use std::sync::Arc;

use marrowgate_disk::Disk;
use marrowgate_types::{Committees, Epochs, Hash};

use crate::chain::Chain;
use crate::io::Io;
use crate::{Config, Halt, JobKind};

/// The file in a home that holds its pin, as one line of text.
pub const PIN_FILE: &str = "committee";
/// Anyone can show the true chain as it once was. So only a block this recent shows that the founders still produce.
const RECENT_MS: u64 = 3_600_000;

enum Belief {
    /// The disk is sound, or the chain has had every trusted committee.
    Settled,
    /// The chain has yet to have these committees.
    Awaits(Vec<Hash>),
    /// There is no pin.
    FoundersOnly,
}

pub(crate) struct Pin {
    belief: Belief,
    /// How many epochs have been searched for the awaited committees.
    searched: usize,
    has_reported: bool,
    home: Option<Arc<dyn Disk>>,
    /// What the home holds.
    kept: Option<Hash>,
    /// The last epoch whose committee has been considered for keeping.
    considered: Option<u64>,
}

fn has_had(epochs: &Epochs, pin: Hash) -> bool {
    epochs.all().iter().any(|it| it.committee.hash() == pin)
}

fn have_changed(committees: &Committees) -> bool {
    committees.latest().has_other_seats_than(&committees.all()[0])
}

fn load(home: &dyn Disk) -> Option<Hash> {
    let bytes = home.read(PIN_FILE).transpose()?.ok();
    let pin = bytes.and_then(|it| String::from_utf8(it).ok()?.trim().parse().ok());
    if pin.is_none() {
        tracing::warn!("the file `{PIN_FILE}` in the home holds no hash that can be read");
    }
    pin
}

impl Pin {
    /// For a node whose disk holds these `epochs`, and `is_blank` if it is empty or may be old.
    pub(crate) fn open(
        config: &Config,
        committees: &Committees,
        epochs: &Epochs,
        is_blank: bool,
    ) -> Self {
        let kept = config.home.as_deref().and_then(load);
        // Old data that is served on purpose may be from before the home's pin.
        let own = kept.filter(|_| !config.serves_stale);
        let pins: Vec<_> = config.settings.committee.into_iter().chain(own).collect();
        // The operator has compared a restart's hash. And a node without a pin never runs a block of other
        // seats, so data that has one is the operator's own backup or copy.
        let has_start = committees.all().iter().any(|it| it.is_restart())
            || epochs.committee().has_other_seats_than(&committees.all()[0]);
        let belief = match is_blank {
            true if !pins.is_empty() => Belief::Awaits(pins),
            true if !has_start => Belief::FoundersOnly,
            _ => Belief::Settled,
        };
        let home = config.home.clone();
        Self { belief, searched: 0, has_reported: false, home, kept, considered: None }
    }

    /// Whether the node may serve its chain, and vote on it.
    pub(crate) fn is_met(&self) -> bool {
        !matches!(self.belief, Belief::Awaits(_))
    }

    /// Whether the node has had all that its peers showed, and that lacked a trusted committee.
    pub(crate) fn is_missed(&self) -> bool {
        self.has_reported && !self.is_met()
    }

    /// Whether the node follows any change from here on.
    pub(crate) fn is_settled(&self) -> bool {
        matches!(self.belief, Belief::Settled)
    }

    /// Stops a node that has no pin, if the producers have changed.
    pub(crate) fn check(&self, committees: &Committees) -> Result<(), Halt> {
        match self.belief {
            Belief::FoundersOnly if have_changed(committees) => Err(Halt::Unpinned),
            _ => Ok(()),
        }
    }

    /// Takes note of how far the `chain` has come. The node `is_level` if it has all that its peers show.
    pub(crate) fn review(&mut self, io: &Io<'_>, chain: &Chain, is_level: bool) {
        let is_settled = match &mut self.belief {
            Belief::Settled => return,
            Belief::FoundersOnly => {
                is_level && io.now.ms_since(chain.confirmed().state.time()) < RECENT_MS
            }
            // A handover alone would not do, since retired keys can forge one to the trusted committee.
            Belief::Awaits(pins) => {
                let epochs = chain.epochs();
                if std::mem::replace(&mut self.searched, epochs.all().len()) != self.searched {
                    pins.retain(|&pin| !has_had(epochs, pin));
                }
                if let Some(pin) = pins.first().filter(|_| is_level)
                    && !std::mem::replace(&mut self.has_reported, true)
                {
                    tracing::error!(
                        "the chain that this node's peers show has never had committee {pin}, so it serves nothing \
                         and does not vote. Check `chain.committee` in the settings, and the file `{PIN_FILE}` in the \
                         home. If those are right, the peers are behind or show a false chain: list others in \
                         `peers.seeds`, and move the data folder aside"
                    );
                }
                pins.is_empty()
            }
        };
        if is_settled {
            self.belief = Belief::Settled;
        }
    }

    /// Saves the committee of the last final block in the home, unless that has a later one.
    pub(crate) fn keep(&mut self, io: &mut Io<'_>, chain: &Chain, committees: &Committees) {
        let epochs = chain.finalized().state.epochs();
        let committee = epochs.committee();
        if let Some(home) = &self.home
            && self.is_settled()
            && have_changed(committees)
            && self.considered.replace(committee.epoch()) != self.considered
            && self.kept.is_none_or(|kept| kept != committee.hash() && has_had(epochs, kept))
        {
            let (home, pin) = (home.clone(), *self.kept.insert(committee.hash()));
            io.run_detached(JobKind::SaveProofs, move || {
                if let Err(error) = home.replace(PIN_FILE, format!("{pin}\n").as_bytes()) {
                    tracing::warn!(%error, "cannot save the file `{PIN_FILE}` in the home");
                }
                Ok(())
            });
        }
    }
}

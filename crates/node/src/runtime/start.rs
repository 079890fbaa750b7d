//! Opening a home's replica, and the guards that a start must pass.
//!
//! The genesis does not say who is a producer today, and an empty or old disk does not either. So a
//! node that starts as a follower may turn out to have a seat, and is guarded as if it had one.

use std::sync::Arc;

use marrowgate_net::AddressBook;
use marrowgate_os::clocks;
use marrowgate_replica::{Config, Replica};
use marrowgate_store::has_vote_record;
use marrowgate_types::Height;

use super::{NodeError, Options};
use crate::backup::continuous;
use crate::home::keep_marks_synced;
use crate::restart::restart_alone;
use crate::{DEVNET_NAME, Endpoint, Home, HomeError, Settings};

/// It also says whether a lone producer is to restart its chain, once it has listened to its followers.
pub(super) fn open(
    home: &Home,
    options: &Options,
) -> Result<(Config, Settings, Replica, bool), NodeError> {
    let is_restart_due = options.trust_disk
        && restart_alone(home, &options.marks, options.has_listened).map_err(Box::new)?;
    let (config, settings) = configure(home, options)?;
    let replica = Replica::open(config.clone(), home.open_disk()?, clocks());
    let replica = replica.map_err(NodeError::Halt)?;
    let has_seat = replica.view().producer.is_some();
    let own = *replica.block_log().heights().end();
    if !has_seat && config.seeds.is_empty() {
        return Err(NodeError::NoSeeds);
    }
    // Only a node that can be dialled is given a seat.
    if has_seat || config.advertise.is_some() {
        match home.check_marks_last(&options.marks, &config.genesis, &config.marks) {
            // Refusing a home that is in use could stop its chain.
            Err(error) if own > Height::ZERO => tracing::warn!("{error}"),
            checked => checked?,
        }
    }
    Ok((config, settings, replica, is_restart_due))
}

fn configure(home: &Home, options: &Options) -> Result<(Config, Settings), NodeError> {
    let (key, genesis, mut settings) = (home.key()?, home.genesis()?, home.settings()?);
    home.guard();
    if settings.peers.is_undecided() {
        tracing::warn!(
            "anyone who reaches this node can copy every account: run `marrowgate peers admit`, or \
             set peers.admit_anyone"
        );
    }
    if options.crash_at.is_some() && genesis.name != DEVNET_NAME {
        return Err(NodeError::NotADevnet);
    }
    // A network in which every pair has one end that can be dialled works all the same.
    if let Some(Err(error)) = settings.peers.advertise.as_ref().map(Endpoint::check_advertised) {
        tracing::error!("change `peers.advertise` in the settings: {error}");
    }
    home.prepare_start()?;
    crate::backup::check_index(home)?;
    let place = settings.backup.to.as_ref().map(|to| continuous::destination(home, to));
    settings.backup.to = place.transpose().map_err(NodeError::Backup)?;
    let mut config = home.replica_config(&settings)?;
    if config.settings.archive == Some(false) {
        home.remove_account_index()?;
    }
    config.seeds = settings.peers.seeds.iter().map(Endpoint::to_string).collect();
    config.remembered = AddressBook::saved_endpoints(&home.addresses_file(), key.address());
    config.advertise = settings.peers.advertise.as_ref().map(Endpoint::to_string);
    if let Some(place) = &settings.backup.to
        && has_vote_record(&*home.open_disk()?).map_err(HomeError::from)?
    {
        config.backed_up = continuous::own_last_block(place, &config);
    }
    config.home = Some(Arc::new(home.folder()?));
    config.serves_stale = options.serve_stale;
    config.marks = home.mark_places(&options.marks, &genesis, key.address())?;
    keep_marks_synced(config.marks.clone())?;
    Ok((config, settings))
}

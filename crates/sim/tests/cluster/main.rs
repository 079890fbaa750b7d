//! Whole replicas together, one behaviour at a time, with every signature checked for real.

mod abridged;
mod admission;
mod archive;
mod backups;
mod catch_up;
mod chain;
mod damage;
mod disks;
mod distant_followers;
mod doubtful_disks;
mod floods;
mod followers;
mod forks;
mod freshness;
mod halts;
mod handovers;
mod health;
mod holders;
mod laggards;
mod messages;
mod net;
mod rebuilding;
mod restarts;
mod restored_archives;
mod restored_followers;
mod restores;
mod seeds;
mod unreadable;

use marrowgate_types::Address;

const ALICE: Address = Address([1; 32]);

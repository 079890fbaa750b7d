//! A connected majority goes on at the pace that it can carry, and nodes admit no more than that.

mod crowd;
mod disturbances;
mod forewords;
mod full_blocks;
mod lost_proposals;
mod parts;
mod returners;
mod slow_disks;
mod slow_processors;
mod thin_links;

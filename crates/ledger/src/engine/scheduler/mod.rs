//! Decides what runs in a block: which computations get places and spare units, and which waiting
//! calls leave their lines.

pub(crate) mod estimates;
pub(crate) mod freezing;
pub(crate) mod giving_way;
pub(crate) mod places;
pub(crate) mod queues;
pub(crate) mod release;
pub(crate) mod room;
pub(crate) mod shares;

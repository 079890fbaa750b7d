//! The versions of the protocol. Each link uses the latest that both of its ends speak.

use std::ops::RangeInclusive;

/// The versions that this program speaks. A release that adds one must go on speaking the last
/// release's, since the two run side by side until every operator has upgraded.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = Version::FOURTH.0..=Version::LATEST.0;

/// The version that a link has agreed. A message that the peer cannot read would end the link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u16);

impl Version {
    /// That of release 0.5.0.
    pub const FOURTH: Self = Self(4);
    /// That of release 0.6.0. It adds the messages from [`Room`](crate::Message::Room) on.
    pub const FIFTH: Self = Self(5);
    /// The one that two nodes of this release agree on.
    pub const LATEST: Self = Self::FIFTH;
}

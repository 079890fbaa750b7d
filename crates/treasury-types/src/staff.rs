//! Those who work for the board, and are not on it.

use marrowgate_sdk::prelude::*;

/// What a change fails with if a registrar may not make it alone. The reason follows.
pub const BEYOND_REGISTRAR: &str = "this needs the board's approval";

/// What someone on the staff may do.
#[data]
#[derive(Copy)]
pub enum Role {
    /// Propose anything, and approve nothing.
    Clerk,
    /// That, and without any approval admit and remove members and change their shares, up to this
    /// much in each day by UTC. They can give no member another address or id.
    Registrar(Quota),
}

/// An amount of change to the register.
#[data]
#[derive(Copy, Default)]
pub struct Quota {
    /// How many members join, leave or get other shares. A transfer counts once.
    pub changes: u64,
    /// How many shares are added, taken away or transferred.
    pub shares: u128,
}

/// What the register holds on someone whom the board has ever appointed.
#[data]
#[derive(Copy, Default)]
pub struct Post {
    /// Their role, unless they have been dismissed.
    pub role: Option<Role>,
    /// How often they have been appointed or dismissed.
    pub appointments: u32,
    /// The last day on which they changed the register, counted from 1970.
    pub day: u64,
    /// How much they changed on that day.
    pub used: Quota,
}

//! The byte that begins each action in a signed transaction, and the bytes that are kept for
//! actions to come.
//!
//! A tag is part of what users sign, so it never changes or passes to another action. A reserved
//! tag has no case in [`Action`](crate::Action), so decoding refuses it like any unknown byte. To add
//! an action, give its case the tag that is named here, or name a new one in its subject's range.

/// Every tag that is in use or reserved. As one enum, no two can have the same number.
#[allow(dead_code, reason = "a reserved tag has no action yet")]
#[repr(u8)]
pub(crate) enum Tag {
    // 0 to 15: money, calls and their control.
    Transfer = 0,
    Deploy = 1,
    Call = 2,
    Cancel = 3,
    TopUp = 4,
    Stop = 5,
    Reserve = 6,
    Unreserve = 7,
    SetAuthority = 8,

    // 16 to 31: members' accounts, their keys and their sponsors.
    TransferWithMemo = 16,
    Keys = 17,
    Guard = 18,

    // 32 to 47: changes of the producers, the parameters or the rules.
    Change = 32,

    // 48 to 63: upgrades of contracts, and calls with large memory.
    DeployUpgradable = 48,
    Upgrade = 49,
    CallWithMemory = 50,
    ApproveUpgrade = 51,

    // 64 to 79: tokens.
    TransferToken = 64,
    CallWithTokens = 65,
}

//! What anyone on the internet may show a gateway.

use marrowgate_api::Pass;
use marrowgate_types::{Address, ChainId, SecretKey, Timestamp, encode, invitation};

use crate::canonical;

const GATEWAY: (ChainId, &str) = (ChainId::ZERO, "https://members.example");

fn signed() -> [Pass; 2] {
    let [inviter, key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let account = Address::of_member(inviter.address(), 7);
    let invited = inviter.sign(&invitation(GATEWAY.0, account, key.address()));
    [None, Some((inviter.address(), invited))]
        .map(|invitation| Pass::sign(GATEWAY, account, &key, invitation, Timestamp(9)))
}

pub(crate) fn passes() -> Vec<Vec<u8>> {
    signed().iter().map(encode).collect()
}

/// A pass survives its text, and none holds but those that were signed.
pub(crate) fn check(bytes: &[u8]) -> bool {
    _ = String::from_utf8_lossy(bytes).parse::<Pass>();
    let Some(pass) = canonical::<Pass>(bytes) else { return false };
    assert_eq!(pass.to_string().parse(), Ok(pass));
    assert_eq!(pass.holds(GATEWAY.0, GATEWAY.1), signed().contains(&pass));
    true
}

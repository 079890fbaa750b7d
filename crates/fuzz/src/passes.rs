//! What anyone on the internet may show a gateway.

use std::sync::LazyLock;

use marrowgate_api::Pass;
use marrowgate_types::{Address, ChainId, SecretKey, SoftPasskey, Timestamp, encode, invitation};

use crate::canonical;

const GATEWAY: (ChainId, &str) = (ChainId::ZERO, "https://members.example");

static SIGNED: LazyLock<[Pass; 3]> = LazyLock::new(signed);

fn signed() -> [Pass; 3] {
    let [inviter, key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let account = Address::of_member(inviter.address(), 7);
    let invited = inviter.sign(&invitation(GATEWAY.0, account, key.address()));
    let sign = |invitation| Pass::sign(GATEWAY, account, &key, invitation, Timestamp(9));
    let passkey = SoftPasskey::from_seed(3);
    let by_passkey = Pass::sign_by_passkey(GATEWAY, account, &passkey, Timestamp(9));
    [sign(None), sign(Some((inviter.address(), invited))), by_passkey]
}

pub(crate) fn passes() -> Vec<Vec<u8>> {
    SIGNED.iter().map(encode).collect()
}

/// A pass survives its text, and none holds but those that were signed.
pub(crate) fn check(bytes: &[u8]) -> bool {
    _ = String::from_utf8_lossy(bytes).parse::<Pass>();
    let Some(pass) = canonical::<Pass>(bytes) else { return false };
    assert_eq!(pass.to_string().parse().as_ref(), Ok(&pass));
    assert_eq!(pass.holds(GATEWAY.0, GATEWAY.1), SIGNED.contains(&pass));
    true
}

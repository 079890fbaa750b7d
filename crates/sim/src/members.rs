//! The traffic of members' accounts: invitations, claims, sponsored payments and calls, and changes
//! of keys. Keys are drawn at random, so many transactions are signed by one that may not act.

use std::sync::LazyLock;

use marrowgate_types::{
    Action, Address, Amount, ChainId, KeyChange, Motion, Order, Rules, SoftPasskey, Timestamp,
    invitation,
};
use rand::RngExt;

use crate::setup::{address, key, pick};
use crate::worker::Work;
use crate::{Cluster, Setup};

/// The keys that members' accounts may come to have.
pub(crate) const DEVICES: usize = 3;
/// What the sponsor pays for each member in a run: so little that it often runs out.
pub(crate) const ALLOWANCE: Amount = Amount(600);
/// Accounts 1 and 2 can be claimed. The invitation of this one expires at once.
const UNCLAIMED: u32 = 3;

/// Those of all devices but the last.
static PASSKEYS: LazyLock<[SoftPasskey; DEVICES - 1]> =
    LazyLock::new(|| [0, 1].map(SoftPasskey::from_seed));

pub(crate) fn passkey(key: Address) -> &'static SoftPasskey {
    PASSKEYS.iter().find(|it| it.address() == key).expect("it is a device's")
}

pub(crate) fn account(number: u32) -> Address {
    Address::of_member(Setup::worker(0), number)
}

/// A transaction's sender, its key and its action.
pub(crate) type Act = (Address, Option<Address>, Action);

fn order(order: Order, salt: u32) -> Act {
    let motion =
        Motion { guardian: Setup::worker(0), until: Timestamp(u64::MAX - u64::from(salt)), order };
    (Setup::deployer(), None, Action::Guard { motion, approval: Some(0) })
}

fn pay(number: u32, amount: u128) -> Act {
    (Setup::deployer(), None, Action::Transfer { to: account(number), amount: Amount(amount) })
}

/// Invites and sponsors the members.
pub(crate) fn founding(cluster: &Cluster) -> Vec<Act> {
    let invite = |batch, members, expires| {
        let (inviter, delay_ms) = (address("inviter", batch), 2 * cluster.slot_ms());
        order(Order::Invite { inviter, members: vec![members], expires, delay_ms }, 0)
    };
    vec![
        order(Order::SetAllowance { amount: ALLOWANCE, period_ms: u64::MAX }, 0),
        invite(0, (1, 2), Timestamp(u64::MAX)),
        invite(1, (UNCLAIMED, UNCLAIMED), cluster.now().after_ms(4 * cluster.slot_ms())),
        pay(UNCLAIMED, 77),
    ]
}

/// The allowance covers only one of a passkey's transactions, so such members need coins from the start.
pub(crate) fn coins_for_passkeys() -> [Act; 2] {
    [1, 2].map(|number| pay(number, 50_000))
}

pub(crate) fn draw(chain: ChainId, has_passkeys: bool, cluster: &mut Cluster) -> Act {
    let device = |index: usize| {
        let passkey = PASSKEYS.get(index).filter(|_| has_passkeys);
        passkey.map_or_else(|| address("device", index), SoftPasskey::address)
    };
    let worker = cluster.audit.final_state().account(Setup::worker(0));
    let is_locked = worker.expect("memory does not fail").locked_by.is_some();
    let most = (cluster.audit.final_state().rules() >= Rules::SIXTH).then_some(Amount(u128::MAX));
    let random = &mut cluster.random;
    let (number, salt) = (pick(random, &[1, 1, 2]), random.random());
    let signer = device(pick(random, &[0, 0, 0, 1, 2]));
    let other = device(random.random_range(0..DEVICES));
    // The allowance covers no long call, so a sponsored call waits only if it meets a lock, which is rare.
    let kinds = if is_locked && random.random() { 12..16 } else { 0..20 };
    let action = match random.random_range(kinds) {
        0..=3 => {
            let (inviter, link) = (key("inviter", 0), address("link", 0));
            let invitation = inviter.sign(&invitation(chain, account(number), link));
            let claim = KeyChange::Claim { inviter: inviter.address(), invitation, key: signer };
            return (account(number), Some(link), Action::Keys(claim));
        }
        4..=6 => return pay(pick(random, &[0, 0, number]), random.random_range(0..9_000)),
        7 => return order(Order::ReplaceKeys { member: number, key: other }, salt),
        8 => {
            let (inviter, to) = (address("inviter", 1), address("user", 1));
            return order(Order::TakeBack { inviter, members: vec![UNCLAIMED], to, most }, salt);
        }
        9 => Action::Keys(KeyChange::Add { key: other }),
        10 => Action::Keys(KeyChange::Drop { key: pick(random, &[signer, other]) }),
        11 => Action::Keys(KeyChange::Object),
        12..=15 => {
            let work = Work { salt: random.random(), ..Work::of(pick(random, &[3, 3, 200])) };
            Action::Call(work.call(Setup::worker(0)))
        }
        _ => Action::transfer(
            address("user", 1),
            Amount(random.random_range(0..3)),
            Some("m".into()),
        ),
    };
    (account(number), Some(signer), action)
}

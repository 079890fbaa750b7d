//! Random lives of accounts whose devices really sign, against a plain model.
//!
//! Each transaction is encoded, perhaps altered, decoded and checked as a node does. Whatever is signed then
//! goes into a block, even if no honest node would admit it.

use std::collections::BTreeMap;

use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_types::{Conditions, TxId, encode, invitation};
use proptest::test_runner::RngSeed;

use super::*;

/// The last has an Ed25519 key, and the others have passkeys.
const DEVICES: u8 = 5;
const FIRST_BALANCE: u128 = 1_000;
/// The order of P-256, big-endian, in halves.
const ORDER: [u128; 2] = [0xffffffff00000000ffffffffffffffff, 0xbce6faada7179e84f3b9cac2fc632551];

fn device(number: u8) -> Address {
    if number == DEVICES { key(number) } else { SoftPasskey::from_seed(number).address() }
}

fn sign(body: Body, device: u8) -> Transaction {
    let body = Body { conditions: Conditions::NONE, ..body };
    match device {
        ..DEVICES => body.sign_by_passkey(&SoftPasskey::from_seed(device)),
        _ => body.sign(&SecretKey::from_seed([device; 32])),
    }
    .unwrap()
}

#[derive(Debug, Clone, Copy)]
enum Deed {
    Claim(u8),
    Pay(u128),
    Vote(u8),
    Add(u8),
    Drop(u8),
    /// The transaction that was signed this many before.
    Cancel(usize),
}

#[derive(Debug, Clone, Copy)]
enum Alteration {
    None,
    /// ECDSA's other s, which anyone can work out. It alone leaves the transaction signed.
    OtherS,
    Bit(usize),
    WitnessOfAnotherBody(usize),
    WitnessOfAnotherDevice(u8),
    /// It would then cost less.
    NoPasskey,
}

#[derive(Debug, Clone, Copy)]
enum Step {
    /// Without a `stranger`, one of the account's own devices signs.
    Sign {
        member: u32,
        own: usize,
        stranger: Option<u8>,
        deed: Deed,
        at_once: Option<Alteration>,
    },
    /// Sends a transaction late, or again.
    Send(usize, Alteration),
    PassADay,
}

fn step() -> impl Strategy<Value = Step> {
    let (device, back) = (|| 1..=DEVICES, || 0..6usize);
    let deed = prop_oneof![
        1 => device().prop_map(Deed::Claim),
        3 => (0..400u128).prop_map(Deed::Pay),
        2 => (1..4u8).prop_map(Deed::Vote),
        2 => device().prop_map(Deed::Add),
        2 => device().prop_map(Deed::Drop),
        2 => back().prop_map(Deed::Cancel),
    ];
    let alteration = || {
        prop_oneof![
            8 => Just(Alteration::None),
            2 => Just(Alteration::OtherS),
            2 => any::<usize>().prop_map(Alteration::Bit),
            1 => back().prop_map(Alteration::WitnessOfAnotherBody),
            1 => device().prop_map(Alteration::WitnessOfAnotherDevice),
            1 => Just(Alteration::NoPasskey),
        ]
    };
    let stranger = prop::option::weighted(0.2, device());
    let signing = (1..3u32, 0..60usize, stranger, deed, prop::option::weighted(0.75, alteration()));
    prop_oneof![
        12 => signing.prop_map(|(member, own, stranger, deed, at_once)| {
            Step::Sign { member, own, stranger, deed, at_once }
        }),
        6 => (back(), alteration()).prop_map(|(back, how)| Step::Send(back, how)),
        1 => Just(Step::PassADay),
    ]
}

#[derive(Clone)]
struct Signed {
    member: u32,
    device: u8,
    deed: Deed,
    transaction: Transaction,
}

#[derive(Debug, PartialEq, Eq)]
enum End {
    Ignored,
    Denied,
    Failed,
    Succeeded,
}

#[derive(Default)]
struct Account {
    devices: Vec<u8>,
    former: Vec<u8>,
    /// Which device has asked for which other to go, the earliest first.
    removals: Vec<(u8, u8)>,
    nonces: BTreeSet<Nonce>,
    denied: BTreeSet<TxId>,
    paid: u128,
    vote: Option<u8>,
}

impl Account {
    fn take(&mut self, Signed { device, deed, transaction, .. }: &Signed) -> End {
        let (id, body) = (transaction.id(), transaction.body());
        let may_act = match deed {
            Deed::Claim(_) => self.devices.is_empty(),
            _ => self.devices.contains(device),
        };
        if self.denied.contains(&id) || self.nonces.contains(&body.nonce) {
            return End::Ignored;
        } else if !may_act {
            self.denied.insert(id);
            return End::Denied;
        }
        self.nonces.insert(body.nonce);
        let is_leaving = self.removals.iter().any(|it| it.1 == *device);
        match *deed {
            Deed::Pay(amount) if self.paid + amount <= FIRST_BALANCE => self.paid += amount,
            Deed::Vote(choice) => self.vote = Some(choice),
            Deed::Add(new) if self.devices.contains(&new) => {}
            Deed::Claim(new) | Deed::Add(new) if !is_leaving && !self.former.contains(&new) => {
                self.devices.push(new)
            }
            Deed::Drop(old) if self.former.contains(&old) => {}
            Deed::Drop(old) if self.removals.contains(&(*device, old)) => {}
            Deed::Drop(old) if !self.devices.contains(&old) || self.devices.len() == 1 => {
                return End::Failed;
            }
            Deed::Drop(old) if old == *device => self.retire(old),
            Deed::Drop(old) if !is_leaving => self.removals.push((*device, old)),
            Deed::Cancel(_)
                if let Action::Cancel { nonce } = body.action
                    && (nonce == body.nonce || self.nonces.insert(nonce)) => {}
            _ => return End::Failed,
        }
        End::Succeeded
    }

    fn retire(&mut self, old: u8) {
        self.devices.retain(|&it| it != old);
        self.former.push(old);
        self.removals.retain(|it| it.1 != old && self.devices.len() > 1);
    }

    fn pass_a_day(&mut self) {
        while let Some(&(_, old)) = self.removals.first() {
            self.removals.retain(|it| it.0 != old);
            self.retire(old);
        }
    }
}

struct Life {
    coop: Coop,
    accounts: BTreeMap<u32, Account>,
    signed: Vec<Signed>,
    sponsor: Amount,
}

impl Life {
    fn begin(first_devices: [u8; 2]) -> Self {
        let mut coop = Coop::on(funded_under(Rules::SIXTH, Params::default()));
        let allowance = Order::SetAllowance { amount: Amount(1_000_000), period_ms: DAY_MS };
        succeeded(&coop.order(allowance));
        (1..3).for_each(|it| coop.chain.fund(coop.account(it), Amount(FIRST_BALANCE)));
        let accounts = (1..3).map(|it| (it, Account::default())).collect();
        let sponsor = coop.chain.balance(coop.account(0));
        let mut life = Self { coop, accounts, signed: Vec::new(), sponsor };
        (1..).zip(first_devices).for_each(|(member, it)| life.sign(member, it, Deed::Claim(it)));
        life
    }

    fn earlier(&self, back: usize) -> &Signed {
        &self.signed[self.signed.len().saturating_sub(back + 1)]
    }

    fn sign(&mut self, member: u32, signer: u8, deed: Deed) {
        let (account, chain) =
            (self.coop.account(member), self.coop.chain.state().ledger().genesis().chain());
        let action = match deed {
            Deed::Claim(new) => {
                let invited = invitation(chain, account, device(signer));
                let invitation = SecretKey::from_seed([200; 32]).sign(&invited);
                Action::Keys(KeyChange::Claim { inviter: inviter(), invitation, key: device(new) })
            }
            Deed::Pay(amount) => Action::Transfer { to: key(100), amount: Amount(amount) },
            Deed::Vote(choice) => {
                let vote = script().set(&[member as u8], &[choice]).context();
                capped(vote.on(self.coop.guardian), 400).into()
            }
            Deed::Add(new) => Action::Keys(KeyChange::Add { key: device(new) }),
            Deed::Drop(old) => Action::Keys(KeyChange::Drop { key: device(old) }),
            Deed::Cancel(back) => {
                Action::Cancel { nonce: self.earlier(back).transaction.body().nonce }
            }
        };
        let body = self.coop.chain.transaction(account, action).body().clone();
        let body =
            Body { key: Some(device(signer)), nonce: Nonce(self.signed.len() as u64), ..body };
        self.signed.push(Signed { member, device: signer, deed, transaction: sign(body, signer) });
    }

    /// The bytes that arrive, and whether the model calls them signed.
    fn altered(&self, signed: &Signed, how: Alteration) -> (Vec<u8>, bool) {
        let (mut body, mut witness) =
            (signed.transaction.body().clone(), signed.transaction.witness().clone());
        match how {
            Alteration::OtherS if signed.device < DEVICES => {
                let halves = witness.signature.0[32..].as_chunks_mut().0;
                let (low, borrows) = ORDER[1].overflowing_sub(u128::from_be_bytes(halves[1]));
                let high = ORDER[0] - u128::from_be_bytes(halves[0]) - u128::from(borrows);
                halves.copy_from_slice(&[high, low].map(u128::to_be_bytes));
            }
            Alteration::WitnessOfAnotherBody(back) => {
                let other = self.earlier(back).transaction.body().clone();
                witness = sign(other, signed.device).witness().clone();
            }
            Alteration::WitnessOfAnotherDevice(other) => {
                witness = sign(body.clone(), other).witness().clone()
            }
            Alteration::NoPasskey => body.conditions.by_passkey = false,
            _ => {}
        }
        let mut bytes = encode(&Transaction::new(body, witness).unwrap());
        if let Alteration::Bit(bit) = how {
            let at = bit / 8 % bytes.len();
            bytes[at] ^= 1 << (bit % 8);
        }
        let holds = matches!(how, Alteration::OtherS) || bytes == encode(&signed.transaction);
        (bytes, holds)
    }

    fn send(&mut self, back: usize, how: Alteration) {
        let signed = self.earlier(back).clone();
        let (bytes, holds) = self.altered(&signed, how);
        let arrived = borsh::from_slice(&bytes).ok().filter(Transaction::is_signed);
        assert_eq!(arrived.is_some(), holds);
        let Some(arrived) = arrived else { return };
        assert_eq!(self.coop.chain.submit(arrived), signed.transaction.id());
        let receipt = self.coop.chain.block().receipts.first().cloned();
        let end = match receipt.as_ref().map(|it| it.failure().map(|it| &it.cause)) {
            None => End::Ignored,
            Some(Some(Cause::Denied { .. })) => End::Denied,
            Some(Some(_)) => End::Failed,
            Some(None) => End::Succeeded,
        };
        assert_eq!(
            end,
            self.accounts.get_mut(&signed.member).unwrap().take(&signed),
            "{receipt:?}"
        );
        let Some(receipt) = receipt.filter(|_| end != End::Denied) else { return };
        self.sponsor -= receipt.fee;
        match signed.deed {
            Deed::Pay(_) => {
                let size = (encode(signed.transaction.body()).len() as u64 + 64).div_ceil(4);
                let least = Units(size + if signed.device < DEVICES { 320 } else { 0 });
                assert!([least, least + NONCE_WORD_UNITS].contains(&receipt.units), "{receipt:?}");
            }
            Deed::Vote(_) => {
                let (context, account) = (Report::of(&receipt).scratch(), receipt.sender.0);
                assert!(context.windows(32).any(|it| it == account));
            }
            _ => {}
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Sign { member, own, stranger, deed, at_once } => {
                let devices = &self.accounts[&member].devices;
                let own = devices.get(own % devices.len().max(1)).copied();
                self.sign(member, stranger.or(own).unwrap_or(1), deed);
                at_once.into_iter().for_each(|how| self.send(0, how));
            }
            Step::Send(back, how) => self.send(back, how),
            Step::PassADay => {
                self.coop.pass(1);
                self.accounts.values_mut().for_each(Account::pass_a_day);
            }
        }
    }

    fn compare(&self) {
        let Coop { chain, guardian } = &self.coop;
        for (&member, account) in &self.accounts {
            let devices = Vec::from_iter(account.devices.iter().copied().map(device));
            assert_eq!(self.coop.keys(member), devices);
            assert_eq!(chain.balance(self.coop.account(member)).0, FIRST_BALANCE - account.paid);
            let read = script().get(0, &[member as u8]).on(*guardian);
            let vote = chain.view(*guardian, &read.method, &read.input).unwrap();
            assert_eq!(Report(&vote).found().map(|it| it[0]), account.vote);
        }
        assert_eq!(
            chain.balance(key(100)).0,
            self.accounts.values().map(|it| it.paid).sum::<u128>()
        );
        assert_eq!(chain.balance(self.coop.account(0)), self.sponsor);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, rng_seed: RngSeed::Fixed(256), ..Default::default() })]
    #[test]
    fn only_what_a_present_device_signed_takes_effect_and_only_once(
        first_devices in [1..=DEVICES, 1..=DEVICES],
        steps in prop::collection::vec(step(), 0..120),
    ) {
        let mut life = Life::begin(first_devices);
        for step in [Step::Send(1, Alteration::None)].into_iter().chain(steps) {
            life.take(step);
            life.compare();
        }
        prop_assert_eq!(life.coop.chain.state().money().unwrap(), Some(SUPPLY));
    }
}

//! The same for blocks with every kind of transaction.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;

use marrowgate_ledger::Status;
use marrowgate_ledger::sandbox::FEE_ACCOUNT;
use marrowgate_types::{
    Body, ChangeStep, Hash, KeyChange, Motion, Order, SecretKey, Signature, SoftPasskey, Tokens,
};
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use super::*;
use crate::authority::{seat, with_board};

/// How many kinds of action there are, but for a change of the chain, whose steps only producers take.
const KINDS: usize = 18;
const DAY_MS: u64 = 86_400_000;

/// The first key of a member, or with 200 the inviter's.
fn key(number: u8) -> Address {
    SecretKey::from_seed([number; 32]).address()
}

fn passkey(number: u8) -> SoftPasskey {
    SoftPasskey::from_seed(number)
}

#[derive(Clone)]
struct Town {
    chain: Sandbox,
    /// Alice's, which issue tokens. The first is the guardian of members 1 to 9, and the last has a board.
    contracts: [Address; 3],
    sent: Vec<Transaction>,
}

impl Town {
    fn new(params: Params) -> Self {
        let mut chain = Sandbox::with_params(params);
        puppets(&mut chain, 0, 0);
        chain.fund(FEE_ACCOUNT, RICH);
        let contracts = [&[][..], &[], &with_board(0, false)[CODE.len()..]]
            .map(|it| chain.deploy_upgradable(alice(), &[&TOKEN_CODE[..], it].concat(), &[]));
        seat(&mut chain, contracts[2], &[alice(), bob()], 2);
        for contract in contracts {
            chain.fund(contract, Amount(1_000_000));
            let mints = script().mint(alice(), 10_000).mint(bob(), 500).mint(contract, 10_000);
            Report::of(&chain.call(alice(), mints.on(contract)));
        }
        let mut town = Self { chain, contracts, sent: Vec::new() };
        town.chain.fund(town.account(0), Amount(10_000_000));
        let (members, expires) = (vec![(1, 9)], town.chain.state().time().after_ms(DAY_MS));
        let invite =
            town.order(Order::Invite { inviter: key(200), members, expires, delay_ms: DAY_MS });
        assert_eq!(town.chain.call(alice(), invite).status, Status::Succeeded);
        for number in 1..3 {
            town.chain.fund(town.account(number), Amount(100_000));
            for change in [claim(number), KeyChange::Add { key: passkey(number).address() }] {
                let sent = town.by_member(number, Action::Keys(change), false);
                let id = town.chain.submit(sent);
                assert_eq!(town.chain.wait(id).status, Status::Succeeded);
            }
        }
        town
    }

    fn account(&self, number: u8) -> Address {
        Address::of_member(self.contracts[0], number.into())
    }

    fn order(&self, order: Order) -> Action {
        let (until, order) =
            (self.chain.state().time().after_ms(DAY_MS), with_amount(&self.chain, order));
        Action::Guard {
            motion: Motion { guardian: self.contracts[0], until, order },
            approval: Some(0),
        }
    }

    fn by_member(&mut self, number: u8, action: Action, by_passkey: bool) -> Transaction {
        let is_claim = matches!(action, Action::Keys(KeyChange::Claim { .. }));
        let signer = if by_passkey { passkey(number).address() } else { key(number) };
        let basis = self.chain.state().key_basis(self.account(number), signer, &action).unwrap();
        let life_ms = basis.map_or(DAY_MS, |_| marrowgate_types::ORDER_LIFE_MS);
        let expires = Some(self.chain.state().time().after_ms(life_ms));
        let mut body =
            Body { expires, ..self.chain.transaction(self.account(number), action).body().clone() };
        body.conditions.basis = basis.or(body.conditions.basis);
        if by_passkey && !is_claim {
            let key = passkey(number);
            return Body { key: Some(key.address()), ..body }.sign_by_passkey(&key).unwrap();
        }
        let key = Some(key(if is_claim { 201 } else { number }));
        Transaction::new(Body { key, ..body }, Signature::ZERO).unwrap()
    }

    /// One of the last calls.
    fn earlier_call(&self, back: u8) -> Option<Transaction> {
        let calls = self.sent.iter().filter(|it| it.body().action.call().is_some());
        calls.rev().filter(|it| it.body().key.is_none()).nth(usize::from(back % 4)).cloned()
    }

    /// A transaction of some `kind`, whose details follow from `a` and `b`.
    fn make(&mut self, [kind, a, b]: [u8; 3]) -> Option<Transaction> {
        let (contract, token) =
            (self.contracts[usize::from(a % 3)], self.contracts[usize::from(b % 3)]);
        let (number, amount) = (1 + a % 5, Amount(b.into()));
        let to =
            [bob(), contract, self.account(b % 7), Sandbox::user(b.into())][usize::from(a / 64)];
        let (tokens, code) = (Tokens { token, amount }, TOKEN_CODE.clone());
        let work = match b % 8 {
            0 => script().pay_many(300, 1).idle(3_000),
            1 => script().mint(member(0), 2).times(300).counting(0),
            2 => script().with_amount(Op::MintToHolders, &[token], 7).idle(2_500),
            3 => script().with_amount(Op::ReadToken, &[token, to], 0).op(Op::ShowSeen, &[]),
            4 => script().set_many(a.into(), &[b]).pay_token(contract, to, 3),
            5 => script().op(Op::Accept, &[]).pay(to, 5).context(),
            6 => script().set(&[a], &[b]).fail(b"no"),
            _ => script().forever(),
        };
        let call = capped(work.on(contract), 9_000);
        let action = match kind % 24 {
            0 => Action::Transfer { to, amount },
            1 => Action::transfer(to, amount, Some("rent".into())),
            2 | 3 => Action::TransferToken { to, tokens, memo: None },
            4..=6 => call.into(),
            7 => call.with_tokens(tokens),
            8 => Action::CallWithMemory { call, max_memory_mib: 3 },
            9 | 10 => {
                let change = match b % 8 {
                    0 => KeyChange::Add { key: passkey(number).address() },
                    1 => KeyChange::Drop { key: key(number) },
                    2 => KeyChange::Object,
                    _ => claim(number),
                };
                return Some(self.by_member(number, Action::Keys(change), b > 200));
            }
            11 => self.order(match b % 4 {
                0 => Order::ReplaceKeys { member: number.into(), key: key(100) },
                1 => Order::VoidInvitations { members: vec![number.into()] },
                2 => Order::TakeBack {
                    inviter: key(200),
                    members: vec![number.into()],
                    to,
                    most: None,
                },
                _ => Order::SetAllowance { amount: Amount(100 * u128::from(a)), period_ms: DAY_MS },
            }),
            12 if a < 128 => Action::Deploy { code, reads: Vec::new() },
            12 => Action::DeployUpgradable { code, reads: vec![contract] },
            13 => {
                let replaces = self.chain.state().contract(contract).unwrap()?.code_hash;
                let (call, code) = (
                    script().on(contract),
                    [&code, &with_section("v", &[b])[CODE.len()..]].concat(),
                );
                Action::Upgrade { call, replaces, code, max_memory_mib: None }
            }
            14 => Action::ApproveUpgrade { contract, digest: Some(Hash::of(&[b])) },
            15 if b < 128 => Action::Reserve { contracts: vec![contract] },
            15 => Action::Unreserve { contract },
            16 if b < 128 => Action::SetAuthority { contract, authority: Some(alice()) },
            16 => Action::Change(ChangeStep::Approve { proposal: Hash::ZERO }),
            17 => {
                let call = self.earlier_call(a)?;
                Action::Stop {
                    contract: call.body().action.call()?.contract,
                    computation: call.id(),
                }
            }
            18 | 19 => {
                let &Body { sender, nonce, .. } = self.earlier_call(a)?.body();
                let top_up = Action::TopUp { nonce, max_units: Units(20_000), tip: amount };
                let action = if b < 64 { Action::Cancel { nonce } } else { top_up };
                return Some(self.chain.transaction(sender, action));
            }
            20 => return self.sent.iter().rev().nth(usize::from(a % 32)).cloned(),
            21 if a < 64 => Action::Transfer { to: of_one_name(b % 4)[usize::from(a % 2)], amount },
            21 => Action::TransferToken {
                to: of_one_name(b % 4)[usize::from(a % 2)],
                tokens,
                memo: None,
            },
            _ => Action::Transfer { to, amount },
        };
        Some(match (kind % 24, kind / 24) {
            (0..=8 | 22.., 0..=2) => self.by_member(number, action, kind < 24),
            (0..=8, 3..=5) => self.chain.transaction(bob(), action),
            (15, _) => self.chain.transaction(FEE_ACCOUNT, action),
            _ => self.chain.transaction(alice(), action),
        })
    }
}

fn claim(number: u8) -> KeyChange {
    KeyChange::Claim { inviter: key(200), invitation: Signature::ZERO, key: key(number) }
}

#[test]
fn any_split_of_a_block_with_every_kind_of_transaction_gives_the_same_or_nothing() {
    let towns = [Params { block_units: Units(2_000), max_live: 4, ..Params::default() }, tight()]
        .map(Town::new);
    let stories = vec(vec(vec(any::<[u8; 3]>(), 0..8), 2..5), 6);
    let (mut runner, mut kinds) = (TestRunner::deterministic(), HashSet::new());
    let (mut sponsored, mut by_passkey) = (0, 0);
    for town in towns.iter().cycle().take(200) {
        let mut town = town.clone();
        for block in stories.new_tree(&mut runner).unwrap().current() {
            let mut make = |choices| town.make(choices).inspect(|it| town.sent.push(it.clone()));
            let parts = block.into_iter().map(|it| it.into_iter().filter_map(&mut make).collect());
            let parts: Vec<Vec<_>> = parts.collect();
            let (is_same, outcome) = is_same_in(&mut town.chain, &parts);
            let bodies = BTreeMap::from_iter(parts.iter().flatten().map(|it| (it.id(), it.body())));
            for receipt in
                outcome.receipts.iter().filter(|it| is_same && it.status == Status::Succeeded)
            {
                let Some(body) = bodies.get(&receipt.id) else { continue };
                kinds.insert(discriminant(&body.action));
                sponsored += u32::from(receipt.sponsored);
                by_passkey += u32::from(body.conditions.by_passkey);
            }
        }
    }
    assert!(
        kinds.len() == KINDS && sponsored > 100 && by_passkey > 20,
        "{kinds:?} {sponsored} {by_passkey}"
    );
}

//! Token payouts among holders' transfers and cancels, held against a model after every block.
//!
//! The model works out each call from its own balances at that call's start, and enters it when it lands.

use std::collections::BTreeMap;

use marrowgate_ledger::sandbox::{SUPPLY, Sandbox};
use marrowgate_ledger::{BadCall, Cause, Receipt, Status};
use marrowgate_types::{Action, Address, Amount, Tokens, TxId};
use proptest::collection::vec;
use proptest::prelude::*;

use super::{START, assert_conserved, tokens, transfer};
use crate::puppet::*;

/// By token and holder.
type Balances = BTreeMap<(Address, Address), u128>;

/// Accounts in a row. Those that differ only at their end are namesakes.
#[derive(Debug, Clone, Copy)]
struct Crowd {
    count: u32,
    offset: u32,
}

impl Crowd {
    fn at(self, index: u32) -> Address {
        let mut address = [0x33; 32];
        address[self.offset as usize..][..4].copy_from_slice(&index.to_le_bytes());
        Address(address)
    }
}

/// A token is named by its puppet's number, and an account by its place among [`accounts`].
#[derive(Debug, Clone)]
enum Deal {
    Pay {
        token: usize,
        to: usize,
        amount: u128,
    },
    PayCrowd {
        token: usize,
        crowd: Crowd,
        each: u128,
    },
    MintToCrowd {
        crowd: Crowd,
        each: u128,
    },
    MintToHolders {
        token: usize,
        each: u128,
    },
    Burn(u128),
    Accept,
    Read {
        token: usize,
        holder: usize,
    },
    Idle,
    Trap,
    /// The callable puppet does these, and they land unless it is a view.
    Ask {
        deals: Vec<Deal>,
        is_view: bool,
    },
}

#[derive(Debug, Clone)]
enum Move {
    Transfer { from: usize, to: usize, token: usize, amount: u128 },
    Call { from: usize, puppet: usize, attached: Option<(usize, u128)>, deals: Vec<Deal> },
    Cancel(prop::sample::Index),
    Block,
}

/// The first four can send.
fn accounts() -> [Address; 7] {
    let [one, other, callable] = START.1;
    let [plain, namesake] = [0, 28].map(|offset| Crowd { count: 1, offset }.at(5));
    [alice(), bob(), plain, namesake, one, other, callable]
}

fn deal() -> impl Strategy<Value = Deal> {
    let crowd = || {
        (prop_oneof![1..20u32, 250..900u32], prop_oneof![Just(0), Just(28)])
            .prop_map(|(count, offset)| Crowd { count, offset })
    };
    prop_oneof![
        4 => (0..3usize, 0..7usize, 0..4_000u128).prop_map(|(token, to, amount)| Deal::Pay { token, to, amount }),
        4 => (0..3usize, crowd(), 0..5u128).prop_map(|(token, crowd, each)| Deal::PayCrowd { token, crowd, each }),
        4 => (crowd(), 1..900u128).prop_map(|(crowd, each)| Deal::MintToCrowd { crowd, each }),
        4 => (0..3usize, 0..2u128).prop_map(|(token, each)| Deal::MintToHolders { token, each }),
        2 => (0..4_000u128).prop_map(Deal::Burn),
        1 => Just(Deal::Accept),
        3 => (0..3usize, 0..7usize).prop_map(|(token, holder)| Deal::Read { token, holder }),
        2 => Just(Deal::Idle),
        1 => Just(Deal::Trap),
    ]
}

fn a_move() -> impl Strategy<Value = Move> {
    let ask = (vec(deal(), 1..3), any::<bool>())
        .prop_map(|(deals, is_view)| Deal::Ask { deals, is_view });
    let deals = vec(prop_oneof![5 => deal(), 1 => ask], 1..5);
    let attached = prop::option::weighted(0.3, (0..3usize, 0..3_000u128));
    prop_oneof![
        4 => (0..4usize, 0..7usize, 0..3usize, 0..1_500u128)
            .prop_map(|(from, to, token, amount)| Move::Transfer { from, to, token, amount }),
        4 => (0..4usize, 0..2usize, attached, deals, 0..4).prop_map(|(from, puppet, attached, mut deals, dice)| {
            deals.splice(..0, (attached.is_some() && dice > 0).then_some(Deal::Accept));
            Move::Call { from, puppet, attached, deals }
        }),
        1 => any::<prop::sample::Index>().prop_map(Move::Cancel),
        5 => Just(Move::Block),
    ]
}

fn script_of(deals: &[Deal]) -> Script {
    let (puppets, accounts) = (START.1, accounts());
    let script = deals.iter().fold(script(), |it, deal| match *deal {
        Deal::Pay { token, to, amount } => it.pay_token(puppets[token], accounts[to], amount),
        Deal::PayCrowd { token, crowd, each } => it
            .pay_token(puppets[token], crowd.at(0), each)
            .times(crowd.count)
            .counting_at(1, crowd.offset),
        Deal::MintToCrowd { crowd, each } => {
            it.mint(crowd.at(0), each).times(crowd.count).counting_at(0, crowd.offset)
        }
        Deal::MintToHolders { token, each } => {
            it.with_amount(Op::MintToHolders, &[puppets[token]], each)
        }
        Deal::Burn(amount) => it.with_amount(Op::Burn, &[], amount),
        Deal::Accept => it.op(Op::Accept, &[]),
        Deal::Read { token, holder } => {
            it.with_amount(Op::ReadToken, &[puppets[token], accounts[holder]], 0)
        }
        Deal::Idle => it.idle(3_000),
        Deal::Trap => it.op(Op::Trap, &[]),
        Deal::Ask { ref deals, is_view } => {
            it.invoke(puppets[2], &script_of(deals), (!is_view).then_some(0))
        }
    });
    script.op(Op::ShowSeen, &[])
}

#[derive(Clone, Default)]
struct Books {
    balances: Balances,
    supplies: BTreeMap<Address, u128>,
}

impl Books {
    fn balance(&self, token: Address, holder: Address) -> u128 {
        self.balances.get(&(token, holder)).copied().unwrap_or(0)
    }

    fn credit(&mut self, to: Address, Tokens { token, amount }: Tokens) {
        *self.balances.entry((token, to)).or_default() += amount.0;
    }
}

/// What a call will have done if it lands.
#[derive(Clone, Default)]
struct Plan {
    credits: Balances,
    spent: Balances,
    accepted: Balances,
    minted: BTreeMap<Address, u128>,
    burned: BTreeMap<Address, u128>,
}

impl Plan {
    fn spend(
        &mut self,
        start: &Books,
        (token, owner): (Address, Address),
        amount: u128,
    ) -> Result<(), &'static str> {
        let has = start.balance(token, owner) + self.accepted.get(&(token, owner)).unwrap_or(&0);
        let spent = self.spent.entry((token, owner)).or_default();
        *spent += amount;
        if *spent <= has { Ok(()) } else { Err("overdraft") }
    }

    /// Gives what the puppet has seen, or the code of its failure.
    fn run(
        &mut self,
        start: &Books,
        own: Address,
        mut attached: Option<Tokens>,
        deals: &[Deal],
    ) -> Result<u64, &'static str> {
        let (puppets, accounts, mut seen) = (START.1, accounts(), 0u64);
        for deal in deals {
            // A token of `None` is minted.
            let mut paid = Vec::new();
            match *deal {
                Deal::Pay { token, to, amount } => paid.push((Some(token), accounts[to], amount)),
                Deal::PayCrowd { token, crowd, each } => {
                    paid.extend((0..crowd.count).map(|it| (Some(token), crowd.at(it), each)));
                }
                Deal::MintToCrowd { crowd, each } => {
                    paid.extend((0..crowd.count).map(|it| (None, crowd.at(it), each)))
                }
                Deal::MintToHolders { token, each } => {
                    let held =
                        start.balances.iter().filter(|it| it.0.0 == puppets[token] && *it.1 > 0);
                    for (&(_, holder), &balance) in held {
                        let word = |at: usize| u64::from_le_bytes(holder.0.as_chunks().0[at]);
                        seen = seen.wrapping_add(
                            word(0).wrapping_add(word(3)).wrapping_mul(balance as u64),
                        );
                        paid.push((None, holder, each));
                    }
                }
                Deal::Burn(amount) => {
                    self.spend(start, (own, own), amount)?;
                    *self.burned.entry(own).or_default() += amount;
                }
                Deal::Accept => {
                    self.accepted.extend(attached.take().map(|it| ((it.token, own), it.amount.0)))
                }
                Deal::Read { token, holder } => {
                    let balance = start.balance(puppets[token], accounts[holder]);
                    seen = seen.wrapping_add(
                        (1_000_003 * balance + start.supplies[&puppets[token]]) as u64,
                    );
                }
                Deal::Idle => {}
                Deal::Trap => return Err("trap"),
                Deal::Ask { ref deals, is_view: true } => {
                    _ = Self::default().run(start, puppets[2], None, deals)?
                }
                Deal::Ask { ref deals, .. } => _ = self.run(start, puppets[2], None, deals)?,
            }
            for (token, to, amount) in paid {
                match token {
                    Some(token) => self.spend(start, (puppets[token], own), amount)?,
                    None => *self.minted.entry(own).or_default() += amount,
                }
                *self.credits.entry((token.map_or(own, |it| puppets[it]), to)).or_default() +=
                    amount;
            }
        }
        attached.map_or(Ok(seen), |_| Err("tokens_refused"))
    }

    fn land(self, books: &mut Books) {
        let gains = self.credits.into_iter().chain(self.accepted);
        gains.for_each(|(key, amount)| *books.balances.entry(key).or_default() += amount);
        self.spent
            .into_iter()
            .for_each(|(key, amount)| *books.balances.entry(key).or_default() -= amount);
        self.minted
            .into_iter()
            .for_each(|(token, amount)| *books.supplies.entry(token).or_default() += amount);
        self.burned
            .into_iter()
            .for_each(|(token, amount)| *books.supplies.entry(token).or_default() -= amount);
    }
}

#[derive(Default)]
struct Model {
    books: Books,
    /// What no block has held yet.
    sent: BTreeMap<TxId, Action>,
    /// The calls that have not ended, and what is attached to them.
    open: BTreeMap<TxId, (Vec<Deal>, Option<Tokens>)>,
    started: BTreeMap<TxId, (Plan, Result<u64, &'static str>)>,
}

impl Model {
    fn enter(&mut self, receipt: &Receipt) {
        let (id, sender, cause) =
            (receipt.id, receipt.sender, receipt.failure().map(|it| &it.cause));
        if let Some(action) = self.sent.remove(&id)
            && let Some(tokens @ Tokens { token, amount: needed }) = action.tokens()
        {
            if action.recipient().is_some_and(|to| START.1.contains(&to)) {
                return assert_eq!(cause, Some(&Cause::StrandsTokens));
            }
            let available = Amount(self.books.balance(token, sender));
            let Some(left) = available.checked_sub(needed) else {
                self.open.remove(&id);
                return assert_eq!(cause, Some(&Cause::LacksTokens { token, needed, available }));
            };
            self.books.balances.insert((token, sender), left.0);
            if let Some(to) = action.recipient() {
                assert_eq!(receipt.status, Status::Succeeded);
                self.books.credit(to, tokens);
            }
        }
        let (Some(call), Some((deals, attached))) = (receipt.call(), self.open.get(&id)) else {
            return;
        };
        if call.started.is_some() && !self.started.contains_key(&id) {
            let mut plan = Plan::default();
            let result = plan.run(&self.books, call.contract, *attached, deals);
            self.started.insert(id, (plan, result));
        }
        if !receipt.ended() {
            return;
        }
        let asks = deals.iter().any(|it| matches!(it, Deal::Ask { .. }));
        match (cause, self.started.remove(&id)) {
            (None, Some((plan, result))) => {
                assert_eq!(Ok(Report::of(receipt).number(0, 8) as u64), result);
                plan.land(&mut self.books);
            }
            (Some(Cause::Cancelled { .. }), _) => {}
            // The model counts no fuel.
            (Some(Cause::CannotCall(BadCall::TooLong { .. }) | Cause::OverCap { .. }), _)
                if asks => {}
            (cause, started) => assert_eq!(cause.map(Cause::code), started.unwrap().1.err()),
        }
        attached
            .filter(|_| cause.is_some())
            .into_iter()
            .for_each(|it| self.books.credit(sender, it));
        self.open.remove(&id);
    }

    fn block(&mut self, chain: &mut Sandbox) {
        chain.block().receipts.iter().for_each(|receipt| self.enter(receipt));
        let state = chain.state();
        assert_conserved(chain);
        assert_eq!(state.money().unwrap(), Some(SUPPLY));
        for (&token, &supply) in &self.books.supplies {
            assert_eq!(state.token_supply(token).unwrap().0, supply);
        }
        let sample =
            self.books.balances.keys().skip(state.height().0 as usize % 97).step_by(97).copied();
        let named = START.1.into_iter().flat_map(|token| accounts().map(|it| (token, it)));
        for (token, holder) in sample.chain(named) {
            let proof = state.prove_balance_in(Some(token), holder).unwrap();
            let proven = proof.verify_in(state.root(), Some(token), holder).unwrap();
            assert_eq!(
                [chain.token_balance(token, holder).0, proven.0],
                [self.books.balance(token, holder); 2]
            );
        }
    }
}

fn play(moves: Vec<Move>) {
    let ((mut chain, puppets), accounts, mut model) = (START.clone(), accounts(), Model::default());
    accounts[2..4].iter().for_each(|&it| chain.fund(it, RICH));
    for token in puppets {
        puppets
            .into_iter()
            .chain([alice()])
            .for_each(|to| model.books.credit(to, tokens(token, 10_000)));
        model.books.supplies.insert(token, 40_000);
    }
    for next in moves {
        let (from, action, deals) = match next {
            Move::Transfer { from, to, token, amount } => {
                (from, transfer(accounts[to], tokens(puppets[token], amount)), None)
            }
            Move::Call { from, puppet, attached, deals } => {
                let attached = attached.map(|(token, amount)| tokens(puppets[token], amount));
                (
                    from,
                    Action::Call(script_of(&deals).on(puppets[puppet])).with_tokens(attached),
                    Some(deals),
                )
            }
            Move::Cancel(which) => {
                let held =
                    Vec::from_iter(model.open.keys().filter(|&&id| chain.receipt(id).is_some()));
                (!held.is_empty()).then(|| cancel(&mut chain, **which.get(&held)));
                continue;
            }
            Move::Block => {
                model.block(&mut chain);
                continue;
            }
        };
        let id = chain.send(accounts[from], action.clone());
        model.open.extend(deals.map(|deals| (id, (deals, action.tokens()))));
        model.sent.insert(id, action);
    }
    for left in (0..1_000).rev() {
        model.block(&mut chain);
        if model.open.is_empty() && chain.state().unfolded_credits() == 0 {
            break;
        }
        assert!(left > 0, "the calls never end, or their credits are never folded");
    }
    for (&(token, holder), &balance) in &model.books.balances {
        assert_eq!(chain.token_balance(token, holder).0, balance);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]
    #[test]
    fn payouts_among_transfers_and_cancels_do_what_the_model_does(moves in vec(a_move(), 10..60)) {
        play(moves);
    }
}

/// Each call leaves the line in the block in which the last has landed, before any folding.
#[test]
fn namesakes_with_bases_and_unfolded_credits_are_listed_once() {
    let call =
        |deal| Move::Call { from: 0, puppet: 0, attached: None, deals: vec![deal, Deal::Idle] };
    let mint = call(Deal::MintToCrowd { crowd: Crowd { count: 400, offset: 28 }, each: 3 });
    let list = call(Deal::MintToHolders { token: 0, each: 1 });
    play(vec![mint.clone(), list.clone(), mint, list.clone(), list]);
}

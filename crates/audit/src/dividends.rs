//! Checks that each dividend and each list paid each member their part, once.
//!
//! The parts are worked out here, from the shares in the register that the dividend kept. In the
//! block in which it lands, every member's wealth must then change by that part and by what the
//! block's other transactions moved. Only what other contracts paid out cannot be traced to its
//! recipients, so in all the members may have that much more, and none may have less.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ledger::{Kind, Outcome, Receipt, Result, State, Status};
use marrowgate_treasury::{CASH_OUT_MEMO, Page, Payment, PaymentKind, Row, share_of};
use marrowgate_types::{Address, Amount, Height, Transaction, TxId, Units, encode};
use rayon::prelude::*;
use serde::Serialize;

use super::Check;
use super::report::Findings;

/// Far more than a page of rows takes.
const VIEW_UNITS: Units = Units(10_000_000);

/// A dividend or a list that a treasury paid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Dividend {
    /// The treasury's address.
    pub treasury: Address,
    /// Whether it is a `dividend`, a `list`, or the `returns` of a bank.
    pub kind: &'static str,
    /// Its name.
    pub id: String,
    /// The block in which it landed.
    pub height: Height,
    /// What the members shared.
    pub amount: Amount,
    /// What they got in coins. The rest stayed in the treasury.
    pub paid: Amount,
    /// What was left to their banks, in a pot.
    pub by_bank: Amount,
    /// How many they were.
    pub members: u64,
    /// Whether every one of them got their part, and no more.
    pub each_paid_once: bool,
}

/// What a block moved to each account. Sums wrap, so money that left is a very large number.
#[derive(Default)]
struct Moves(BTreeMap<Address, u128>);

impl Moves {
    fn give(&mut self, to: Address, amount: Amount) {
        let sum = self.0.entry(to).or_default();
        *sum = sum.wrapping_add(amount.0);
    }

    fn take(&mut self, from: Address, amount: Amount) {
        self.give(from, Amount(amount.0.wrapping_neg()));
    }
}

/// The dividends so far.
#[derive(Debug, Default)]
pub(super) struct Dividends {
    pub(super) list: Vec<Dividend>,
    /// The money that is attached to each open call that has any.
    values: BTreeMap<TxId, Amount>,
}

impl Dividends {
    pub(super) fn follow(
        &mut self,
        [before, after]: [&State; 2],
        transactions: &[&Transaction],
        outcome: &Outcome,
        payments: &[(Address, Payment)],
        found: &mut Findings,
    ) -> Result<()> {
        let mut moves = self.attached_values(transactions, outcome);
        if !payments.iter().any(|(_, it)| it.order.kind.has_rows()) {
            return Ok(());
        }
        add_fees_and_transfers(&mut moves, transactions, outcome);
        for fund in BTreeSet::from_iter(payments.iter().map(|(fund, _)| *fund)) {
            for (to, amount) in outcome.receipts.iter().filter_map(|it| cancel_of(it, fund)) {
                moves.take(fund, amount);
                moves.give(to, amount);
            }
        }
        let (first, mut untraced) = (self.list.len(), 0u128);
        // Each account that a treasury's payment concerns, with its part of the dividends and lists.
        let mut owed = Vec::new();
        for (fund, payment) in payments {
            moves.take(*fund, payment.paid);
            match payment.order.kind {
                PaymentKind::Withdrawal { to } | PaymentKind::Draw { to, .. } => {
                    moves.give(to, payment.paid)
                }
                PaymentKind::Earmark { .. } | PaymentKind::Release { .. } => {}
                PaymentKind::Grant | PaymentKind::Returns { .. } => {
                    untraced = untraced.saturating_add(payment.paid.0)
                }
                PaymentKind::Dividend
                | PaymentKind::DividendWith(_)
                | PaymentKind::List(_)
                | PaymentKind::Banked(_) => {
                    let known = owed.len();
                    let adds_up = add_parts(after, *fund, payment, &mut owed).is_some();
                    owed.truncate(if adds_up { owed.len() } else { known });
                    self.enter(*fund, payment, adds_up, after, found);
                }
            }
            owed.push((*fund, Amount::ZERO));
        }
        owed.par_sort_unstable_by_key(|&(account, _)| account);
        owed.dedup_by(|(account, part), (earlier, sum)| {
            (account == earlier).then(|| *sum += *part).is_some()
        });
        let senders: BTreeSet<_> = outcome.receipts.iter().map(|it| it.sender).collect();
        let surplus = |(account, part): (Address, Amount)| -> Result<i128> {
            let [old, new] =
                [before, after].map(|it| wealth(it, account, senders.contains(&account)));
            let moved = moves.0.get(&account).copied().unwrap_or(0).wrapping_add(part.0);
            Ok(new?.0.wrapping_sub(old?.0).wrapping_sub(moved).cast_signed())
        };
        let succeeded = outcome.receipts.iter().filter(|it| it.status == Status::Succeeded);
        let mut others: BTreeSet<_> =
            succeeded.filter_map(Receipt::call).flat_map(|call| call.contracts()).collect();
        others.retain(|contract| payments.iter().all(|(fund, _)| fund != contract));
        for &contract in &others {
            let at = owed.binary_search_by_key(&contract, |&(account, _)| account);
            let surplus = surplus(at.map_or((contract, Amount::ZERO), |at| owed[at]))?;
            untraced = untraced.saturating_add(surplus.min(0).unsigned_abs());
        }
        // A running call's fees reach the fee account with no receipt.
        others.insert(after.ledger().genesis().fee_account);
        let known = found.list.len();
        let checked = owed.par_iter().filter(|(account, _)| !others.contains(account));
        let surpluses =
            checked.map(|&it| Ok((it.0, surplus(it)?))).filter(|it| !matches!(it, Ok((_, 0))));
        for (account, surplus) in surpluses.collect::<Result<Vec<_>>>()? {
            match u128::try_from(surplus).ok().and_then(|it| untraced.checked_sub(it)) {
                Some(left) => untraced = left,
                None => found.add(
                    Check::Dividend,
                    format_args!(
                        "{account} has {surplus:+} beside what this block's dividends owe"
                    ),
                ),
            }
        }
        self.list[first..].iter_mut().for_each(|it| it.each_paid_once &= found.list.len() == known);
        Ok(())
    }

    fn enter(
        &mut self,
        treasury: Address,
        payment: &Payment,
        adds_up: bool,
        after: &State,
        found: &mut Findings,
    ) {
        let (id, amount) = (payment.order.id.clone(), payment.order.amount);
        let is_new = !self.list.iter().any(|it| (it.treasury, &it.id) == (treasury, &id));
        let each_paid_once =
            found.require(is_new, Check::Dividend, format_args!("{treasury} pays {id:?} again"))
                & found.require(
                    adds_up,
                    Check::Dividend,
                    format_args!("the rows of {id:?} are not what {treasury} paid"),
                );
        let kind = match payment.order.kind {
            kind if kind.origin().is_some() => "returns",
            kind if kind.is_dividend() => "dividend",
            _ => "list",
        };
        let members = payment.order.kind.list().map_or(payment.members, |list| list.rows);
        let (height, paid) = (after.height(), payment.paid);
        self.list.push(Dividend {
            treasury,
            kind,
            id,
            height,
            amount,
            paid,
            by_bank: payment.by_bank(),
            members,
            each_paid_once,
        });
    }

    /// A call's value leaves its sender when a block first holds it, and arrives when it ends.
    fn attached_values(&mut self, transactions: &[&Transaction], outcome: &Outcome) -> Moves {
        let value = |sent: &&Transaction| match sent.body().action.call() {
            Some(call) if call.value > Amount::ZERO => Some((sent.id(), call.value)),
            _ => None,
        };
        let (mut new, mut moves): (BTreeMap<_, _>, _) =
            (transactions.iter().filter_map(value).collect(), Moves::default());
        for receipt in &outcome.receipts {
            let Some(call) = receipt.call() else { continue };
            if let Some(value) = new.remove(&receipt.id)
                && self.values.insert(receipt.id, value).is_none()
            {
                moves.take(receipt.sender, value);
            }
            if let Some(value) = receipt.ended().then(|| self.values.remove(&receipt.id)).flatten()
            {
                moves.give(receipt.failure().map_or(call.contract, |_| receipt.sender), value);
            }
        }
        moves
    }
}

/// The reference and the number of the cash-out that a call to `fund` asked for or cancelled.
pub(super) fn cash_out_of(receipt: &Receipt, fund: Address) -> Option<(String, u64)> {
    let call =
        receipt.call().filter(|it| it.contract == fund && receipt.status == Status::Succeeded);
    let [event] = &call?.events[..] else { return None };
    let memo: String = borsh::from_slice(&event.data).ok()?;
    let number = memo.strip_prefix(CASH_OUT_MEMO)?.parse().ok()?;
    Some((memo, number))
}

/// Who got how much, if the call cancelled a cash-out.
pub(super) fn cancel_of(receipt: &Receipt, fund: Address) -> Option<(Address, Amount)> {
    cash_out_of(receipt, fund)?;
    borsh::from_slice(&receipt.call()?.output).ok()
}

fn add_fees_and_transfers(moves: &mut Moves, transactions: &[&Transaction], outcome: &Outcome) {
    let actions: BTreeMap<_, _> =
        transactions.iter().map(|it| (it.id(), &it.body().action)).collect();
    for receipt @ Receipt { id, sender, fee, status, kind, .. } in
        outcome.receipts.iter().filter(|it| it.ended())
    {
        moves.take(receipt.payer(), *fee);
        if let (Kind::Transfer, Status::Succeeded, Some((to, amount))) =
            (kind, status, actions.get(id).and_then(|it| it.payment()))
        {
            moves.take(*sender, amount);
            moves.give(to, amount);
        }
        for &(from, to, amount) in receipt.taken_back() {
            moves.take(from, amount);
            moves.give(to, amount);
        }
    }
}

/// A balance, with what it has prepaid for its open calls if the block may have changed that.
fn wealth(state: &State, account: Address, has_sent: bool) -> Result<Amount> {
    let mut wealth = state.balance(account)?;
    for open in has_sent.then(|| state.open_calls_of(account)).into_iter().flatten() {
        let open = open?;
        wealth += open.call().filter(|_| !open.sponsored).map_or(Amount::ZERO, |call| call.prepaid);
    }
    Ok(wealth)
}

/// Adds each member's part to `parts`. It fails unless the members and their parts add up to the fund's record.
fn add_parts(
    state: &State,
    fund: Address,
    payment: &Payment,
    parts: &mut Vec<(Address, Amount)>,
) -> Option<()> {
    let Payment { order, total_shares, .. } = payment;
    // The sum of a dividend's shares, or of a list's amounts.
    let (known, mut weight, mut from) = (parts.len(), 0, None);
    let mut by_bank = (0, Amount::ZERO);
    loop {
        let page: Page<Row> = view(state, fund, "rows", &(&order.id, from, None::<u32>))?;
        for row in page.items {
            let part = match order.kind.terms().filter(|terms| terms.are_sound()) {
                Some(terms) => {
                    weight += u128::from(row.member.shares);
                    (weight <= *total_shares).then_some(())?;
                    terms.portion(share_of(order.amount, row.member.shares, *total_shares)).paid
                }
                None => {
                    weight = weight.checked_add(row.gross().0)?;
                    row.amount
                }
            };
            match order.kind.bank().filter(|_| row.is_by_bank()) {
                Some(_) => by_bank = (by_bank.0 + 1, by_bank.1.checked_add(part)?),
                None => parts.push((row.member.address, part)),
            }
        }
        from = page.next;
        if from.is_none() {
            let parts = &parts[known..];
            let paid: Amount = parts.iter().map(|&(_, part)| part).sum();
            let recorded = match order.kind.list() {
                Some(list) => (list.rows, order.amount.0, payment.paid),
                None => (payment.members, *total_shares, payment.paid),
            };
            let stated = order.kind.bank().unwrap_or_default();
            (by_bank == (stated.rows, stated.total)).then_some(())?;
            return ((parts.len() as u64 + by_bank.0, weight, paid) == recorded).then_some(());
        }
    }
}

pub(super) fn view<T: BorshDeserialize>(
    state: &State,
    contract: Address,
    method: &str,
    input: &impl BorshSerialize,
) -> Option<T> {
    let output = state.view(contract, contract, method, &encode(input), VIEW_UNITS).ok()?.ok()?;
    borsh::from_slice(&output).ok()
}

//! P2, P6 and P7 on one branch: books kept from the receipts, and held against the state.
//!
//! Every entry moves money from one account to another, or to and from the reserves of open calls,
//! so a state that agrees with the books has conserved it. What a contract pays and stores is
//! worked out natively, and is entered only when its call succeeds.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_ledger::costs::FREE_LOSER_BYTES;
use marrowgate_ledger::{CallReceipt, Cause, Kind, Receipt, State, Status};
use marrowgate_replica::LoggedBlock;
use marrowgate_treasury::{Member, Order, PaymentKind, without_basis};
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Genesis, Hash, Nonce, Rules, TxId, Units,
};

use super::members::Members;
use super::{Checked, demand, violation};
use crate::Setup;
use crate::relay;
use crate::worker::{CODE, DIGEST_KEY, Work, uncut};

/// In a block that pays nobody from a contract, one payee in this many is looked up.
const PAYEE_SAMPLE: usize = 32;

pub(super) struct Money {
    fee_account: Address,
    unit_price: Amount,
    members: Vec<Member>,
    /// Signed, since the entries of a block need not come in the order of its work.
    balances: BTreeMap<Address, i128>,
    /// Those whom contracts pay. They are entered when a paying call is first seen.
    payees: BTreeMap<Address, i128>,
    /// The used nonces, each with the rules under which that happened.
    nonces: BTreeMap<(Address, Nonce), Rules>,
    /// The large transactions that have paid for their size.
    paid: BTreeSet<TxId>,
    /// Those whose key was denied.
    denied: BTreeSet<TxId>,
    accounts: Members,
    open: BTreeMap<TxId, Call>,
    /// The calls that were ever open, by sender and nonce.
    calls: BTreeMap<(Address, Nonce), TxId>,
    digests: BTreeMap<Address, Option<u64>>,
    /// The code that each worker has, and that each open upgrade replaces and brings.
    codes: BTreeMap<Address, Hash>,
    upgrades: BTreeMap<TxId, (Hash, Hash)>,
    /// Of each contract's open upgrades, the last to name a basis, unless another has since been ended or has landed,
    /// its sender has cancelled an unused nonce, or the chain was restarted.
    wanted: BTreeMap<Address, TxId>,
    are_upgradable: bool,
    pub(super) dividends: BTreeSet<String>,
    /// The dividends that a cancel or a stop has ended before they began. They must lapse.
    lapsing: BTreeSet<TxId>,
    /// The order on which each cancel bears. A stop, and a cancel before rules 5, bears on all.
    cancels: Vec<Option<Order>>,
    /// The calls in the order in which blocks first held them.
    places: BTreeMap<TxId, usize>,
    running: BTreeSet<TxId>,
}

impl Money {
    #[allow(clippy::disallowed_fields, reason = "this chain has had no change")]
    pub(super) fn new(setup: &Setup, genesis: &Genesis) -> Self {
        let balances = genesis.allocations.iter().map(|it| (it.address, it.balance.0 as i128));
        Self {
            fee_account: genesis.fee_account,
            unit_price: genesis.params.unit_price,
            members: setup.register(),
            balances: balances.chain(relay::relays(setup).map(|it| (it, 0))).collect(),
            payees: BTreeMap::new(),
            nonces: BTreeMap::new(),
            paid: BTreeSet::new(),
            denied: BTreeSet::new(),
            accounts: Members::default(),
            open: BTreeMap::new(),
            calls: BTreeMap::new(),
            digests: (0..setup.workers).map(|at| (Setup::worker(at), None)).collect(),
            codes: (0..setup.workers).map(|at| (Setup::worker(at), Hash::of(&CODE))).collect(),
            upgrades: BTreeMap::new(),
            wanted: BTreeMap::new(),
            are_upgradable: setup.rules >= Rules::FOURTH,
            dividends: BTreeSet::new(),
            lapsing: BTreeSet::new(),
            cancels: Vec::new(),
            places: BTreeMap::new(),
            running: BTreeSet::new(),
        }
    }

    pub(super) fn open_calls(&self) -> Vec<TxId> {
        self.open.keys().copied().collect()
    }

    pub(super) fn apply(&mut self, block: &LoggedBlock, state: &State) -> Checked {
        let height = block.block.height;
        let bodies: BTreeMap<_, _> = block.transactions().map(|it| (it.id(), it.body())).collect();
        let large = block.transactions().filter(|it| it.plain_bytes() > FREE_LOSER_BYTES);
        let large: BTreeMap<_, _> = large.map(|it| (it.id(), it.size_units())).collect();
        let mut paid = false;
        if block.block.handover.as_ref().is_some_and(|it| it.restart().is_some()) {
            self.wanted.clear();
        }
        for receipt in &block.outcome.receipts {
            let id = receipt.id;
            self.accounts.count_fee(receipt)?;
            demand!(!self.denied.contains(&id), P7Money, "{id} has a receipt after it was denied");
            if let Some(Cause::Denied { .. }) = receipt.failure().map(|it| &it.cause) {
                self.denied.insert(id);
                if receipt.has_used_its_nonce() {
                    let used =
                        self.nonces.insert((receipt.sender, receipt.nonce), block.block.rules);
                    demand!(used.is_none(), P7Money, "{id} uses a nonce again");
                }
                self.transfer(bodies[&id].signer(), self.fee_account, receipt.fee);
                continue;
            }
            if receipt.has_lost_its_nonce() {
                self.enter_loser(receipt, large.get(&id).copied())?;
                continue;
            }
            if !self.open.contains_key(&id) {
                let nonce = (receipt.sender, receipt.nonce);
                let fresh = self.nonces.insert(nonce, block.block.rules).is_none();
                self.paid.extend(large.contains_key(&id).then_some(id));
                if let (&Kind::Cancel { nonce, .. }, None) = (&receipt.kind, receipt.failure()) {
                    self.nonces.entry((receipt.sender, nonce)).or_insert(block.block.rules);
                }
                if let (Kind::Cancel { ended: None, .. }, None) = (&receipt.kind, receipt.failure())
                {
                    // The cancel of an unused nonce withdraws all its sender's orders.
                    let own =
                        self.calls.iter().filter(|((sender, _), _)| *sender == receipt.sender);
                    self.wanted.retain(|_, wanted| own.clone().all(|(_, id)| id != wanted));
                }
                let again = || violation!(P7Money, "{id} takes effect again in block {height}");
                let body = bodies.get(&id).filter(|_| fresh).ok_or_else(again)?;
                self.accounts.enter(body, receipt)?;
                self.enter(body, receipt);
                self.note_arrival(id);
            }
            self.running.extend((receipt.status == Status::Running).then_some(id));
            if let Some(details) = receipt.call().filter(|_| receipt.ended())
                && let Some(call) = self.open.remove(&id)
            {
                self.note_cancel(&call, receipt, block.block.rules);
                paid |= self.end(&call, receipt, details)?;
            }
        }
        for (id, body) in bodies.into_iter().filter(|(id, _)| !self.denied.contains(id)) {
            let used = self.nonces.contains_key(&(body.sender, body.nonce));
            demand!(used, P7Money, "block {height} holds {id} and gives it no receipt");
            let is_free = large.contains_key(&id) && self.owes(id, body.sender, body.nonce);
            demand!(!is_free, P7Money, "block {height} holds {id} for nothing");
        }
        self.compare(state, if paid { 1 } else { PAYEE_SAMPLE })
    }

    /// Whether a large transaction must pay as a loser when a block holds it.
    fn owes(&self, id: TxId, sender: Address, nonce: Nonce) -> bool {
        self.nonces.get(&(sender, nonce)) >= Some(&Rules::FOURTH) && !self.paid.contains(&id)
    }

    /// Enters the receipt of a transaction that has lost its nonce. It has a `size` if it is large.
    fn enter_loser(&mut self, receipt: &Receipt, size: Option<Units>) -> Checked {
        let &Receipt { id, sender, nonce, units, fee, .. } = receipt;
        let is_due = self.owes(id, sender, nonce) && size == Some(units);
        let is_priced = fee.0 <= self.unit_price.0 * u128::from(units.0);
        demand!(is_due && is_priced, P7Money, "{id} need not pay {fee} as a loser");
        self.paid.insert(id);
        self.transfer(receipt.payer(), self.fee_account, fee);
        Ok(())
    }

    fn add(&mut self, address: Address, amount: Amount, sign: i128) {
        *self.balances.entry(address).or_default() += sign * amount.0 as i128;
    }

    fn transfer(&mut self, from: Address, to: Address, amount: Amount) {
        self.add(from, amount, -1);
        self.add(to, amount, 1);
    }

    fn reserve(&self, call: &Call) -> Amount {
        Amount((self.unit_price + call.tip).0 * u128::from(call.max_units.0))
    }

    /// Enters a transaction's first receipt.
    fn enter(&mut self, body: &Body, receipt: &Receipt) {
        let succeeded = receipt.status == Status::Succeeded;
        let mut fee = receipt.fee;
        receipt.taken_back().iter().for_each(|&(from, to, amount)| self.transfer(from, to, amount));
        match (&body.action, &receipt.kind) {
            (
                &(Action::Transfer { to, amount } | Action::TransferWithMemo { to, amount, .. }),
                _,
            ) if succeeded => self.transfer(body.sender, to, amount),
            (&Action::TopUp { nonce, max_units, tip }, _) if succeeded => {
                let id = self.calls[&(body.sender, nonce)];
                let old = self.open[&id].clone();
                let new = Call {
                    max_units: max_units.max(old.max_units),
                    tip: tip.max(old.tip),
                    ..old.clone()
                };
                self.add(receipt.payer(), self.reserve(&new) - self.reserve(&old), -1);
                self.open.insert(id, new);
            }
            (action, Kind::Call(details))
                if let Some(call) = action.call()
                    && (details.started.is_some() || !receipt.ended()) =>
            {
                fee = details.prepaid - self.reserve(call);
                self.add(receipt.payer(), self.reserve(call), -1);
                self.add(body.sender, call.value, -1);
                self.open.insert(receipt.id, call.clone());
                if let Action::Upgrade { replaces, code, .. } = action {
                    self.upgrades.insert(receipt.id, (*replaces, Hash::of(code)));
                    self.wanted.extend(body.conditions.basis.map(|_| (call.contract, receipt.id)));
                }
                self.calls.insert((body.sender, body.nonce), receipt.id);
                for (payee, _) in self.credits(call) {
                    self.payees.entry(payee).or_default();
                }
            }
            _ => {}
        }
        self.transfer(receipt.payer(), self.fee_account, fee);
    }

    /// Enters the end of a call, and says whether it had anyone to pay.
    fn end(&mut self, call: &Call, receipt: &Receipt, details: &CallReceipt) -> Checked<bool> {
        let id = receipt.id;
        let used = Amount((self.unit_price + call.tip).0 * u128::from(details.used.0));
        let refunded = details.refund + used == self.reserve(call)
            && receipt.fee + details.refund == details.prepaid;
        demand!(
            refunded,
            P2Landing,
            "{id} used {used} of {} and got {} back",
            self.reserve(call),
            details.refund
        );
        self.add(self.fee_account, used, 1);
        self.add(receipt.payer(), details.refund, 1);
        self.check_result(call, receipt, details)?;
        let credits = self.credits(call);
        let pays = !credits.is_empty();
        if receipt.failure().is_some() {
            self.add(receipt.sender, call.value, 1);
        } else {
            self.add(call.contract, call.value, 1);
            self.dividends.extend(dividend(call).map(|order| order.id));
            for (payee, amount) in credits {
                self.add(call.contract, amount, -1);
                *self.payees.entry(payee).or_default() += amount.0 as i128;
            }
        }
        Ok(pays)
    }

    fn note_arrival(&mut self, id: TxId) {
        let Some(call) = self.open.get(&id) else { return };
        self.places.insert(id, self.places.len());
        let Some(basis) = without_basis(call.clone()).1 else { return };
        let (since, order) = (self.cancels.get(basis.cancels as usize..), dividend(call));
        if since.is_none_or(|since| since.iter().any(|it| it.is_none() || *it == order)) {
            self.lapsing.insert(id);
        }
    }

    /// Notes what lapses if `call` is a dividend that has been cancelled or stopped.
    fn note_cancel(&mut self, call: &Call, receipt: &Receipt, rules: Rules) {
        let cause = receipt.failure().map(|it| &it.cause).filter(|it| it.is_interruption());
        let Some((order, cause)) = dividend(call).zip(cause) else { return };
        let only = (rules >= Rules::FIFTH && cause.code() == "cancelled").then_some(order);
        let was_running = self.running.contains(&receipt.id);
        for (id, other) in self.open.iter().filter(|(id, _)| !self.running.contains(id)) {
            let follows = was_running || self.places[id] > self.places[&receipt.id];
            if dividend(other).is_some_and(|it| only.is_none() || follows && only == Some(it)) {
                self.lapsing.insert(*id);
            }
        }
        self.cancels.push(only);
    }

    fn check_result(&mut self, call: &Call, receipt: &Receipt, details: &CallReceipt) -> Checked {
        let (id, cause) = (receipt.id, receipt.failure().map(|failure| &failure.cause));
        self.running.remove(&id);
        let upgrade = self.upgrades.remove(&id);
        if cause == Some(&Cause::Overtaken) {
            let is_due = upgrade.is_some() && self.wanted.get(&call.contract) != Some(&id);
            demand!(is_due, P2Landing, "nothing has overtaken {id}");
            return Ok(());
        }
        if upgrade.is_some() && cause.is_none_or(Cause::is_interruption) {
            self.wanted.remove(&call.contract);
        }
        let must_lapse = self.lapsing.remove(&id)
            && dividend(call).is_some_and(|order| !self.dividends.contains(&order.id));
        if cause
            .is_some_and(|it| it.is_interruption() || matches!(it, Cause::NoSuchContract { .. }))
        {
            return Ok(());
        }
        if let Some(((replaces, new), code)) = upgrade.zip(self.codes.get_mut(&call.contract)) {
            let is_refused = matches!(cause, Some(Cause::CannotUpgrade(_)));
            let must_be_refused = !self.are_upgradable || *code != replaces;
            demand!(is_refused == must_be_refused, P2Landing, "upgrade {id} ended with {cause:?}");
            if is_refused {
                return Ok(());
            }
            *code = if cause.is_none() { new } else { replaces };
        }
        let has_lapsed = cause.map(|cause| cause.to_string().contains("has lapsed"));
        demand!(
            has_lapsed == must_lapse.then_some(true) || dividend(call).is_none(),
            P6OnePiece,
            "dividend {id}, which must lapse: {must_lapse}, ended with {cause:?}"
        );
        let Some((work, digest)) = Work::in_call(call).zip(self.digests.get_mut(&call.contract))
        else {
            return Ok(());
        };
        let whole = uncut(call, digest.is_some());
        let (expected, found) =
            ((whole.result.as_ref().err(), whole.units), (receipt.failure(), details.used));
        demand!(
            expected == found,
            P6OnePiece,
            "{id} ended with {found:?}, and in one piece with {expected:?}"
        );
        if cause.is_none() {
            let output = digest.insert(work.digest(*digest)).to_le_bytes();
            demand!(details.output == output, P6OnePiece, "{id} returned a wrong result");
        }
        Ok(())
    }

    /// What a call pays if it succeeds now.
    fn credits(&self, call: &Call) -> Vec<(Address, Amount)> {
        let Some(order) = dividend(call).filter(|it| !self.dividends.contains(&it.id)) else {
            let of_work = Work::in_call(call).into_iter().flat_map(Work::credits);
            return of_work.chain(relay::credit(call)).collect();
        };
        let total: u128 = self.members.iter().map(|it| u128::from(it.shares)).sum();
        let share =
            |it: &Member| (it.address, Amount(order.amount.0 * u128::from(it.shares) / total));
        self.members.iter().map(share).collect()
    }

    /// Holds the books against a state, with one in `sample` of the payees.
    fn compare(&self, state: &State, sample: usize) -> Checked {
        let height = state.height();
        let balance = |address| state.balance(address).expect("memory does not fail").0 as i128;
        for (&address, &expected) in &self.codes {
            let found =
                state.contract(address).expect("memory does not fail").map(|it| it.code_hash);
            demand!(
                found.is_none_or(|found| found == expected),
                P2Landing,
                "after block {height}, the code of {address} is not what its ended upgrades left"
            );
        }
        for (&address, &digest) in &self.digests {
            let found = state.storage(address, DIGEST_KEY).expect("memory does not fail");
            let expected = digest.map(|digest| digest.to_le_bytes().to_vec());
            demand!(
                found == expected,
                P2Landing,
                "after block {height}, the storage of {address} is not what its ended calls left"
            );
        }
        for (&address, &expected) in
            self.payees.iter().skip(height.0 as usize % sample).step_by(sample)
        {
            let found = balance(address);
            demand!(
                found == expected,
                P2Landing,
                "after block {height}, {address} has been paid {found} and not {expected}"
            );
        }
        for (&address, &expected) in &self.balances {
            let found = balance(address);
            demand!(
                found == expected,
                P7Money,
                "after block {height}, {address} has {found} and not {expected}"
            );
        }
        Ok(())
    }
}

fn dividend(call: &Call) -> Option<Order> {
    let order = borsh::from_slice::<Order>(&without_basis(call.clone()).0.input).ok();
    order.filter(|it| it.kind == PaymentKind::Dividend && call.contract == Setup::treasury().fund)
}

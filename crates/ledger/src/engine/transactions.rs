//! A transaction's first block: its nonce, its fee, and its action.
//!
//! One whose nonce is used has no effect, though a large one pays once for its size. Any other uses
//! up its nonce and pays for its size, as far as its payer can, whatever else becomes of it.
//! The exception is one whose key may not act for its sender, which touches nothing of the sender's
//! but, in a frozen account, its nonce.
//!
//! A cancel pays its fee last, so it works even if its target had set aside all the sender's money.

use marrowgate_state::side_by_side;
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Hash, KeyChange, Nonce, Transaction, Units,
};

use crate::engine::authority::Verdict;
use crate::engine::bill::{Bill, over_max_price};
use crate::engine::block::Block;
use crate::engine::procedures::Declared;
use crate::engine::upgrades::Change;
use crate::rules::costs::FREE_LOSER_BYTES;
use crate::world::Location;
use crate::world::accounts::NonceUse;
use crate::world::contracts::{Code, ContractRow, Traits};
use crate::world::lines::Lane;
use crate::world::prepaid::{Flags, Prepaid, plain_fee};
use crate::world::rows::WARMED_ROWS;
use crate::world::upgrades::Past;
use crate::{CallReceipt, Cause, Denial, Entry, Kind, Receipt, Repeat, Result, Status};

/// So many calls take some milliseconds.
const MANY_CALLS: usize = 512;
/// Checking the keys of so many claims takes half a millisecond.
const MANY_CLAIMS: usize = 128;

fn claimed_key(transaction: &Transaction) -> Option<Address> {
    match transaction.body().action {
        Action::Keys(KeyChange::Claim { key, .. }) => Some(key),
        _ => None,
    }
}

/// The sender, and the recipient if it is a transfer.
fn accounts_of(transaction: &Transaction) -> [Address; 2] {
    let body = transaction.body();
    [body.sender, body.action.payment().map_or(body.sender, |(to, _)| to)]
}

impl Block {
    /// Applies a block's transactions. Their calls run as far as effort is on offer.
    pub(crate) fn apply_all(&mut self, transactions: &[&Transaction]) -> Result<()> {
        self.world.accounts.rows.reserve(transactions.len());
        self.world.prefetch_senders(transactions.iter().map(|it| it.body()))?;
        self.outcome.receipts.reserve(transactions.len());
        let keys = Vec::from_iter(transactions.iter().filter_map(|it| claimed_key(it)));
        if keys.len() < MANY_CLAIMS {
            return self.apply_reading_ahead(transactions);
        }
        // The verdicts are remembered, and the other core soon gets ahead.
        let check = || keys.iter().for_each(|key| _ = key.can_sign());
        side_by_side(|| self.apply_reading_ahead(transactions), check).0
    }

    fn apply_reading_ahead(&mut self, transactions: &[&Transaction]) -> Result<()> {
        let calls = transactions.iter().filter(|it| matches!(it.body().action, Action::Call(_)));
        if calls.count() < MANY_CALLS {
            return self.apply_in_turn(transactions);
        }
        // Calls keep one core busy, so the other meanwhile fetches the rows that transfers will credit.
        let paid = transactions.iter().filter_map(|it| Some(it.body().action.payment()?.0.0));
        let accounts = self.world.accounts.rows.committed().clone();
        accounts.read_ahead_during(paid.collect(), || self.apply_in_turn(transactions))
    }

    fn apply_in_turn(&mut self, transactions: &[&Transaction]) -> Result<()> {
        let mut named = Vec::new();
        for group in transactions.chunks(WARMED_ROWS / 2) {
            named.clear();
            named.extend(group.iter().map(|it| accounts_of(it)));
            std::hint::black_box(
                group.iter().fold(0, |all, it| all ^ it.id().0[0] ^ it.size_bytes() as u8),
            );
            self.world.accounts.rows.warm(named.as_flattened());
            self.world.accounts.prefetch_words(group)?;
            group.iter().try_for_each(|transaction| self.apply(transaction))?;
        }
        Ok(())
    }

    pub(crate) fn apply(&mut self, transaction: &Transaction) -> Result<()> {
        let body = transaction.body();
        let (id, sender, nonce) = (transaction.id(), body.sender, body.nonce);
        let now = self.world.time;
        if body.key.is_some() && self.world.paid.was_denied(id)? {
            self.outcome.repeats.push(Repeat { id, sender, nonce });
            return Ok(());
        }
        let Some(bill) = Bill::of(self.ledger.genesis(), &mut self.world, transaction, now)? else {
            return self.apply_with_used_nonce(transaction);
        };
        if let Some(why) = self.world.denial(body, now)? {
            // The key may act again, and must then be able to tell that this attempt is over.
            if why == Denial::Frozen {
                self.world.accounts.use_nonce(sender, nonce)?;
            }
            return self.deny(transaction, why);
        }
        if self.pays_win_or_lose(transaction) {
            self.world.paid.record(id)?;
        }
        self.world.accounts.use_nonce(sender, nonce)?;
        let (mut fee, mut sponsored) = (bill.fee, bill.sponsored().is_some());
        let mut kind = None;
        let verdict = match (self.take_payment(transaction, &bill)?, &body.action) {
            (Some(cause), _) => {
                (fee, sponsored) = self.charge_up_to(body, fee)?;
                Err(cause)
            }
            (
                None,
                Action::Transfer { to, amount } | Action::TransferWithMemo { to, amount, .. },
            ) => Ok(self.world.accounts.credit(*to, *amount)?),
            (None, &Action::TransferToken { to, tokens, .. }) => {
                Ok(self.world.tokens.credit(to, tokens)?)
            }
            (None, Action::Deploy { code, reads }) => self.deploy(body, code, reads, false)?,
            (None, Action::DeployUpgradable { code, reads }) => {
                self.deploy(body, code, reads, true)?
            }
            (None, &Action::ApproveUpgrade { contract, digest }) => {
                (self.procedures.orders.approve_upgrade)(self, body, contract, digest)?
            }
            (
                None,
                Action::Call(call)
                | Action::CallWithMemory { call, .. }
                | Action::CallWithTokens { call, .. }
                | Action::Upgrade { call, .. },
            ) => {
                self.fees += fee;
                return self.hold_call(transaction, call, bill.units, sponsored);
            }
            (None, &Action::Cancel { nonce: named }) => {
                let ended = self.interrupt(sender, named, Cause::Cancelled { by: id })?;
                kind = Some(Kind::Cancel { nonce: named, ended });
                if ended.is_some() {
                    (fee, sponsored) = self.charge_up_to(body, fee)?;
                    Ok(())
                } else {
                    self.use_up(sender, named, nonce)?
                }
            }
            (None, &Action::TopUp { nonce, max_units, tip }) => {
                self.top_up(sender, nonce, max_units, tip)?
            }
            (None, &Action::Stop { contract, computation }) => {
                self.stop(sender, contract, computation, id)?.map(|(approvals, threshold)| {
                    kind = Some(Kind::Stop { computation, approvals, threshold });
                })
            }
            (None, Action::Keys(change)) => self.change_keys(body, change)?.map_err(Cause::Keys),
            (None, Action::Guard { motion, approval }) => {
                (self.procedures.orders.guard)(self, body, motion, *approval)?
                    .map(|it| kind = Some(Kind::Guard(it.into())))
            }
            (None, Action::Change(step)) => {
                self.world.take_step(sender, step)?.map_err(Cause::CannotChange)
            }
            (None, Action::Reserve { contracts }) => self.reserve(sender, contracts)?,
            (None, &Action::Unreserve { contract }) => self.unreserve(sender, contract),
            (None, &Action::SetAuthority { contract, authority }) => {
                self.set_authority(sender, contract, authority)?
            }
        };
        self.fees += fee;
        let kind = kind.unwrap_or_else(|| self.kind_at_first(transaction, fee));
        let status = verdict.map_or_else(Status::failed, |()| Status::Succeeded);
        let (entry, units) = (Entry::Included, bill.units);
        self.outcome.receipts.push(Receipt {
            id,
            sender,
            nonce,
            entry,
            status,
            units,
            fee,
            sponsored,
            kind,
        });
        Ok(())
    }

    /// Runs or parks a call that has been paid for.
    fn hold_call(
        &mut self,
        transaction: &Transaction,
        call: &Call,
        units: Units,
        sponsored: bool,
    ) -> Result<()> {
        let (body, now) = (transaction.body(), (self.world.height, self.world.time));
        let prepaid = Prepaid::new(transaction, call, units, now);
        let flags = Flags::default().with(Flags::SPONSORED, sponsored);
        let send_upgrade = self.procedures.orders.send_upgrade;
        let with_code =
            Change::of(&body.action).map(|it| send_upgrade(self, body, it)).transpose()?;
        (self.procedures.hold)(self, prepaid, flags, with_code.as_ref().unwrap_or(&call.input))
    }

    /// Takes a fee from the sponsor, or else as much of it as the sender has. Gives what it took, and
    /// whether from the sponsor.
    fn charge_up_to(&mut self, body: &Body, fee: Amount) -> Result<(Amount, bool)> {
        if body.key.is_none() || self.world.sponsorship(body.sender, self.world.time)? < fee {
            return Ok((self.world.accounts.debit_up_to(body.sender, fee)?, false));
        }
        self.world.accounts.debit(body.sender.sponsor(), fee)?;
        self.world.spend_allowance(body.sender, fee)?;
        Ok((fee, true))
    }

    /// The key's own account pays for the transaction's size, once, and the transaction never runs.
    fn deny(&mut self, transaction: &Transaction, why: Denial) -> Result<()> {
        let key = transaction.body().signer();
        self.world.paid.record_denied(transaction.id())?;
        let fee = self.world.accounts.debit_up_to(key, self.fee_for_size(transaction))?;
        self.fail_unrun(transaction, Cause::Denied { key, why }, (fee, false));
        Ok(())
    }

    fn fee_for_size(&self, transaction: &Transaction) -> Amount {
        let unit_price = transaction.body().price_paid(self.world.charter.params.unit_price);
        plain_fee(unit_price, transaction.size_units())
    }

    /// Ends a transaction that has used no nonce, and has paid only for its size.
    fn fail_unrun(
        &mut self,
        transaction: &Transaction,
        cause: Cause,
        (fee, sponsored): (Amount, bool),
    ) {
        let (id, &Body { sender, nonce, .. }) = (transaction.id(), transaction.body());
        self.fees += fee;
        let (entry, status, units) =
            (Entry::Included, Status::failed(cause), transaction.size_units());
        let kind = self.kind_at_first(transaction, fee);
        self.outcome.receipts.push(Receipt {
            id,
            sender,
            nonce,
            entry,
            status,
            units,
            fee,
            sponsored,
            kind,
        });
    }

    fn pays_win_or_lose(&self, transaction: &Transaction) -> bool {
        transaction.plain_bytes() > FREE_LOSER_BYTES && self.world.rulebook.charges_large_losers
    }

    /// A large loser of a nonce fails and pays for its size. A small one is ignored, and so is any copy.
    fn apply_with_used_nonce(&mut self, transaction: &Transaction) -> Result<()> {
        let body = transaction.body();
        let (id, sender, nonce) = (transaction.id(), body.sender, body.nonce);
        if !self.pays_win_or_lose(transaction) || !self.world.paid.is_owed_by(id, sender, nonce)? {
            self.outcome.repeats.push(Repeat { id, sender, nonce });
            return Ok(());
        }
        if let Some(why) = self.world.denial(body, self.world.time)? {
            let why = if why == Denial::Frozen { Denial::FrozenLoser } else { why };
            return self.deny(transaction, why);
        }
        self.world.paid.record(id)?;
        let charged = self.charge_up_to(body, self.fee_for_size(transaction))?;
        self.fail_unrun(transaction, Cause::NonceUsed, charged);
        Ok(())
    }

    /// Takes the bill's total and the tokens that it moves, or takes nothing and says why the transaction fails.
    fn take_payment(&mut self, transaction: &Transaction, bill: &Bill) -> Result<Option<Cause>> {
        let body = transaction.body();
        if let Some(at) = body.expires.filter(|&at| self.world.time > at) {
            return Ok(Some(Cause::Expired { at }));
        }
        let pinned = bill.pinned_price.filter(|_| self.world.rulebook.calls.limits_top_ups);
        if let Some(cause) = over_max_price(body, self.world.charter.params.unit_price, pinned) {
            return Ok(Some(cause));
        }
        if let Some(cause) = (self.procedures.orders.judge)(self, body)? {
            return Ok(Some(cause));
        }
        if let Some(cause) = self.world.lateness(body, self.world.time)? {
            return Ok(Some(cause));
        }
        let Some(tokens) = body.action.tokens() else { return self.take_coins(body, bill) };
        if self.world.strands_tokens(&body.action)? {
            return Ok(Some(Cause::StrandsTokens));
        }
        if let Some(cause) = self.world.tokens.try_debit(body.sender, tokens)? {
            return Ok(Some(cause));
        }
        let shortfall = self.take_coins(body, bill)?;
        if shortfall.is_some() {
            self.world.tokens.credit(body.sender, tokens)?;
        }
        Ok(shortfall)
    }

    fn take_coins(&mut self, body: &Body, bill: &Bill) -> Result<Option<Cause>> {
        let Some(debits) = bill.debits else { return Ok(Some(Cause::AmountOverflow)) };
        let Some(needed) = bill.sponsored() else {
            let shortfall = debits.take(&mut self.world.accounts)?;
            return self.with_sponsor_limit(shortfall, body.sender, bill);
        };
        if needed > bill.sponsorship {
            let shortfall = Some(Cause::CannotPay { needed, available: bill.sponsorship });
            return self.with_sponsor_limit(shortfall, body.sender, bill);
        }
        let shortfall = debits.take(&mut self.world.accounts)?;
        if shortfall.is_none() {
            let topped_up = match body.action {
                Action::TopUp { nonce, .. } if self.world.rulebook.follows_new_params => {
                    self.world.open_call(body.sender, nonce)?
                }
                _ => None,
            };
            let Some(call) = topped_up else {
                return self.world.spend_allowance(body.sender, needed).map(|()| None);
            };
            // A top-up pays the price of its call.
            let (from, to) =
                (call.unit_price(self.ledger.genesis()), self.world.charter.params.unit_price);
            let added = self.world.restated(body.sender, needed - bill.fee, from, to)?;
            self.world.spend_allowance(body.sender, Amount(bill.fee.0.saturating_add(added.0)))?;
            self.world.note_top_up(&call, needed - bill.fee)?;
        }
        Ok(shortfall)
    }

    /// Adds to a `shortfall` why the sender's sponsor does not pay, if that is a cause of it.
    fn with_sponsor_limit(
        &mut self,
        shortfall: Option<Cause>,
        sender: Address,
        bill: &Bill,
    ) -> Result<Option<Cause>> {
        Ok(match shortfall {
            Some(Cause::CannotPay { needed, available })
                if bill.exceeds_sponsorship && self.world.rulebook.names_sponsor_limit =>
            {
                let limit = self.world.sponsor_limit(sender, self.world.time)?;
                Some(Cause::Unsponsored { needed, available, limit })
            }
            other => other,
        })
    }

    /// What its receipt says before its action has done anything.
    fn kind_at_first(&self, transaction: &Transaction, fee: Amount) -> Kind {
        let body = transaction.body();
        match &body.action {
            Action::Transfer { .. } | Action::TransferWithMemo { .. } => Kind::Transfer,
            Action::TransferToken { .. } => Kind::TransferToken,
            Action::Keys(_) => Kind::Keys,
            Action::Change(step) => Kind::Change { proposal: step.proposal(self.ledger.chain()) },
            Action::Guard { .. } => Kind::Guard(Box::default()),
            Action::ApproveUpgrade { .. } => Kind::ApproveUpgrade,
            Action::Deploy { .. } | Action::DeployUpgradable { .. } => {
                Kind::Deploy { contract: Address::of_contract(body.sender, body.nonce) }
            }
            Action::Call(call)
            | Action::CallWithMemory { call, .. }
            | Action::CallWithTokens { call, .. }
            | Action::Upgrade { call, .. } => Kind::Call(Box::new(CallReceipt {
                contract: call.contract,
                method: call.method.clone(),
                held: self.world.height,
                started: None,
                steps: 0,
                used: Units::ZERO,
                prepaid: fee,
                refund: Amount::ZERO,
                output: Vec::new(),
                events: Vec::new(),
                payees: None,
                callees: Vec::new(),
                more_events: 0,
            })),
            &Action::Cancel { nonce } => Kind::Cancel { nonce, ended: None },
            &Action::TopUp { nonce, .. } => Kind::TopUp { nonce },
            &Action::Stop { computation, .. } => {
                Kind::Stop { computation, approvals: 0, threshold: 1 }
            }
            Action::Reserve { .. } => Kind::Reserve,
            Action::Unreserve { .. } => Kind::Unreserve,
            Action::SetAuthority { .. } => Kind::SetAuthority,
        }
    }

    fn deploy(
        &mut self,
        body: &Body,
        code: &[u8],
        reads: &[Address],
        is_upgradable: bool,
    ) -> Result<Verdict> {
        let (contract, deployer) = (Address::of_contract(body.sender, body.nonce), body.sender);
        for &address in reads {
            if self.world.contracts.get(address.0)?.is_none() {
                return Ok(Err(Cause::NoSuchContract { address }));
            }
        }
        let (succession, hash) = (&self.procedures.succession, Hash::of(code));
        let successor = (succession.successor)(hash);
        let had_no_choice = successor.is_some() && (succession.predates_upgrades)(hash);
        let is_upgradable = is_upgradable || had_no_choice && self.world.rulebook.has_upgrades;
        let code = successor.unwrap_or(code);
        let Ok(Declared { standing, types, is_callable }) = (self.procedures.accept)(
            self.ledger.modules(),
            self.world.rulebook,
            code,
            contract,
            deployer,
        ) else {
            return Ok(Err(Cause::BadModule));
        };
        if standing.is_some() {
            self.world.facts.add_contracts([contract])?;
        }
        let (store, reads) = (self.ledger.store(), reads.to_vec());
        let (code, storage, past) = (Code::new(store, code)?, store.tree(), Past(store.tree()));
        let (traits, former) =
            (Traits { is_upgradable, is_callable, ..Traits::default() }, Vec::new());
        let mut row =
            ContractRow { deployer, reads, code, storage, standing, former, traits, past };
        row.list_types(types)?;
        self.world.contracts.set(contract.0, Some(row));
        self.world.note_shared_board(contract).map(Ok)
    }

    /// A cancel whose nonce is `own` names a nonce that has no open call.
    fn use_up(&mut self, sender: Address, named: Nonce, own: Nonce) -> Result<Verdict> {
        if named != own && self.world.accounts.nonce(sender, named)? == NonceUse::Used {
            return Ok(Err(Cause::NothingToCancel));
        }
        (self.procedures.orders.cancel_nonce)(self, sender)?;
        self.world.accounts.use_nonce(sender, named).map(Ok)
    }

    /// The bill has taken what this adds to the call's reserve.
    fn top_up(
        &mut self,
        sender: Address,
        nonce: Nonce,
        units: Units,
        tip: Amount,
    ) -> Result<Verdict> {
        let Some(call) = self.world.open_call(sender, nonce)? else {
            return Ok(Err(Cause::NotOpen));
        };
        let (call, _) = call.raised(self.ledger.genesis(), units, tip).expect("it was billed");
        match self.world.open_calls.get(call.key())?.copied() {
            Some(Location::Waiting { contract, ticket }) => {
                self.world.lines.calls(contract, Lane::of(ticket))?.replace(ticket, &call)?;
                (self.procedures.refile)(&mut self.world, contract, false)?;
            }
            _ => {
                let live = self.world.schedule.live(call.contract)?;
                live.call = call;
            }
        }
        Ok(Ok(()))
    }
}

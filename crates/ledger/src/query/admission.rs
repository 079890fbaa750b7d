//! Whether a node should accept a transaction. This is advice: a block may hold any transaction.

use std::collections::BTreeMap;

use marrowgate_types::{
    Action, Address, Amount, BadChange, ChainId, ChangeStep, MAX_CODE_BYTES, Nonce, Rules,
    SponsorLimit, Timestamp, Transaction, Units,
};

use crate::engine::bill::{Bill, over_max_price};
use crate::rules::Rulebook;
use crate::world::World;
use crate::{BadModule, Cause, Denial, Obstacle, Result, State};

/// Why a transaction would do nothing, or fail before its action ran. Amounts are in base units.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("it was signed for chain {found}, and this is chain {expected}: sign it again")]
    WrongChain { expected: ChainId, found: ChainId },
    #[error("the sender has already used nonce {nonce}: look that transaction up, or use another")]
    NonceUsed { nonce: Nonce },
    #[error("it expired at {at} ms: sign it again with a later time, or none")]
    Expired { at: Timestamp },
    #[error(
        "it needs {needed} base units, and the sender has {available} beside their pending \
         transactions: add money, or send less{}",
        SponsorLimit::remark(*.limit)
    )]
    CannotPay { needed: Amount, available: Amount, limit: Option<SponsorLimit> },
    #[error("its amount and fee add up to more than 128 bits can hold: lower them")]
    AmountOverflow,
    #[error("the module cannot be deployed: {0}")]
    BadModule(BadModule),
    #[error("{0}")]
    CannotChange(Obstacle),
    #[error("the change is refused: {0}")]
    BadChange(BadChange),
    #[error("this key has other transactions pending: try again when a block has held them")]
    StepsPending,
    #[error("{0}")]
    Denied(Denial),
    #[error(
        "this chain's rules do not have that action or field yet, or something that the module imports: its \
         producers must first move it to later ones"
    )]
    NotInRules,
    #[error("{}", Cause::NoBasis)]
    NoBasis,
    #[error("{0}")]
    OverMaxPrice(Cause),
    #[error("{0}")]
    LacksTokens(Cause),
    #[error("{}", Cause::StrandsTokens)]
    StrandsTokens,
}

/// Refuses a transaction that was not signed for the chain `expected`. It needs no state.
pub fn check_chain(
    expected: ChainId,
    transaction: &Transaction,
) -> std::result::Result<(), Refusal> {
    let found = transaction.body().chain;
    (found == expected).then_some(()).ok_or(Refusal::WrongChain { expected, found })
}

/// An [`Admission`] forgets its rows when it has this many, which is 8 MiB or so.
const MAX_REMEMBERED_ROWS: usize = 1 << 16;

/// Nobody pays for validating a module that is then refused. So once an [`Admission`] has refused
/// this much code, it takes deployments unseen, and a bad one pays for its size and fails in a block.
const MAX_REFUSED_CODE_BYTES: usize = 2 * MAX_CODE_BYTES;

/// A step towards a change is free, so no balance bounds how many a stolen key could send. Each
/// therefore counts as reserving one base unit, and a sender may have this much reserved.
const MAX_PENDING_STEPS: Amount = Amount(8);

/// A transaction that a node takes now is likely to be in a block within this time.
const PLACING_MS: u64 = 60_000;

/// Judges transactions against one state. It remembers the rows that it reads, so a sender's later
/// transactions cost no walk through the tree.
pub struct Admission {
    state: State,
    world: World,
    refused_code_bytes: usize,
    /// The members of every reserved contract's board, with its reservation, once they have been read.
    officers: Option<BTreeMap<Address, usize>>,
}

impl Admission {
    /// Judges against `state`.
    pub fn new(state: &State) -> Self {
        Self { state: state.clone(), world: state.world(), refused_code_bytes: 0, officers: None }
    }

    /// The state that it judges against.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Reads the senders of the transactions that will be judged next, in one pass.
    pub fn expect<'a>(&mut self, next: impl IntoIterator<Item = &'a Transaction>) -> Result<()> {
        if self.world.cached_rows() >= MAX_REMEMBERED_ROWS {
            self.world = self.state.world();
        }
        self.world.prefetch_senders(next.into_iter().map(Transaction::body))
    }

    /// Whether a new call to the contract would wait for a lock. A line that is only being released
    /// moves as fast as blocks can fill it, so its calls are ordinary ones.
    pub fn would_wait(&mut self, contract: Address) -> Result<bool> {
        Ok(self.world.lock(contract)?.is_some())
    }

    /// Whether a waiting change may take the transaction's key away before a block holds it.
    pub fn may_lose_key(&mut self, transaction: &Transaction) -> Result<bool> {
        let (body, now) = (transaction.body(), self.state.time());
        let Some(key) = body.key else { return Ok(false) };
        let mut waiting =
            self.world.keyring(body.sender, now)?.into_iter().flat_map(|it| &it.waiting);
        Ok(waiting.any(|it| {
            it.due <= now.after_ms(PLACING_MS) && (it.key == key || it.dropped_by.is_none())
        }))
    }

    /// The position of the reservation that a call may use, which gives it a share of each block.
    pub fn reservation(&mut self, transaction: &Transaction) -> Result<Option<usize>> {
        let body = transaction.body();
        let Some(call) = body.action.call() else { return Ok(None) };
        self.world.reservation(call.contract, body.sender)
    }

    /// The position of a reservation that has a contract whose board the account is on.
    pub fn office(&mut self, account: Address) -> Result<Option<usize>> {
        if self.officers.is_none() {
            let mut officers = BTreeMap::new();
            for (position, group) in self.world.charter.clone().reservations.iter().enumerate() {
                for &contract in group {
                    let members = self.world.board(contract)?.into_iter().flat_map(|it| it.members);
                    officers.extend(members.map(|member| (member, position)));
                }
            }
            self.officers = Some(officers);
        }
        Ok(self.officers.as_ref().and_then(|officers| officers.get(&account).copied()))
    }

    /// The most that the transaction takes from its sender's balance and allowance, of which `reserved` is
    /// spoken for, or why to refuse it.
    ///
    /// A cancel of an open call takes nothing, because it pays out of the refund. Any other runs
    /// before the transaction that it names, and so may use what is reserved. A deployment's
    /// module is validated, which takes milliseconds.
    pub fn admit(
        &mut self,
        transaction: &Transaction,
        now: Timestamp,
        reserved: Amount,
    ) -> Result<std::result::Result<Amount, Refusal>> {
        let is_cancel = matches!(transaction.body().action, Action::Cancel { .. });
        self.judge(transaction, now, if is_cancel { Amount::ZERO } else { reserved }, false)
    }

    /// [`Self::admit`] for a cancel that frees nothing which this node has counted: its target is
    /// not pending, or `is_second` to another cancel. It must be able to pay beside the sender's other
    /// cancels, which have `reserved`.
    pub fn admit_spare_cancel(
        &mut self,
        transaction: &Transaction,
        now: Timestamp,
        reserved: Amount,
        is_second: bool,
    ) -> Result<std::result::Result<Amount, Refusal>> {
        self.judge(transaction, now, reserved, is_second)
    }

    /// The money that a transaction moves and the fee for its size, or zero if its nonce is used.
    /// A cancel may pay out of what it frees, and so counts as zero too.
    pub fn least_debit(&mut self, transaction: &Transaction) -> Result<Amount> {
        let (genesis, action) = (self.state.ledger().genesis(), &transaction.body().action);
        let bill = Bill::of(genesis, &mut self.world, transaction, self.state.time())?;
        let bill = bill.filter(|_| !matches!(action, Action::Cancel { .. }));
        Ok(bill.and_then(|it| it.fee.checked_add(action.value())).unwrap_or_default())
    }

    fn judge(
        &mut self,
        transaction: &Transaction,
        now: Timestamp,
        reserved: Amount,
        gets_no_refund: bool,
    ) -> Result<std::result::Result<Amount, Refusal>> {
        let (ledger, body) = (self.state.ledger(), transaction.body());
        if let Err(refusal) = check_chain(ledger.chain(), transaction) {
            return Ok(Err(refusal));
        }
        let rulebook = Rulebook::of(self.state.next_rules().max(Rules::FOURTH))?;
        if !rulebook.has_form(body) {
            return Ok(Err(Refusal::NotInRules));
        }
        let Some(bill) = Bill::of(ledger.genesis(), &mut self.world, transaction, now)? else {
            return Ok(Err(Refusal::NonceUsed { nonce: body.nonce }));
        };
        let has_basis = body.conditions.basis.and(body.expires).is_some();
        if !has_basis && self.world.key_basis((body.sender, body.key), &body.action)?.is_some() {
            return Ok(Err(Refusal::NoBasis));
        }
        // By the chain's time, since a wrong clock here must not deny a key that the chain accepts.
        if let Some(why) = self.world.denial(body, self.state.time())? {
            return Ok(Err(Refusal::Denied(why)));
        }
        if body.key.is_some() && self.world.paid.was_denied(transaction.id())? {
            return Ok(Err(Refusal::Denied(Denial::NotAKey)));
        }
        if let Some(at) = body.expires.filter(|&at| now > at) {
            return Ok(Err(Refusal::Expired { at }));
        }
        if let Some(cause) = over_max_price(body, self.state.params().unit_price, bill.pinned_price)
        {
            return Ok(Err(Refusal::OverMaxPrice(cause)));
        }
        if rulebook.has_conditions && body.action.is_order() && !has_basis {
            return Ok(Err(Refusal::NoBasis));
        }
        if let Action::Change(step) = &body.action {
            if let ChangeStep::Propose { change, .. } = step
                && let Err(why) =
                    change.check_price(self.state.params().unit_price, ledger.genesis())
            {
                return Ok(Err(Refusal::BadChange(why)));
            }
            return Ok(match self.world.judge_step(body.sender, step, now)? {
                Err((_, Some(why))) => Err(Refusal::BadChange(why)),
                Err((obstacle, None)) => Err(Refusal::CannotChange(obstacle)),
                Ok(_) if reserved >= MAX_PENDING_STEPS => Err(Refusal::StepsPending),
                Ok(_) => Ok(Amount(1)),
            });
        }
        if matches!(body.action, Action::Keys(_)) && bill.units == Units::ZERO {
            // A defence is free only once, so no balance stands behind a second.
            let is_alone = reserved == Amount::ZERO;
            return Ok(is_alone.then_some(Amount(1)).ok_or(Refusal::StepsPending));
        }
        let Some(mut debits) = bill.debits else { return Ok(Err(Refusal::AmountOverflow)) };
        if gets_no_refund {
            debits.raise_fees_to(bill.fee);
        }
        let ((sender, own), sponsored) =
            (debits.sender, debits.payer.map_or(Amount::ZERO, |it| it.1));
        let Some(spare) = bill.sponsorship.checked_sub(sponsored) else {
            let (available, limit) =
                (bill.sponsorship, Some(self.world.sponsor_limit(sender, now)?));
            return Ok(Err(Refusal::CannotPay { needed: sponsored, available, limit }));
        };
        // Pending transactions are taken to use the rest of the allowance first, and then the balance.
        let (accounts, reserved) = (&mut self.world.accounts, reserved.saturating_sub(spare));
        let Some(total) = own.checked_add(sponsored) else {
            return Ok(Err(Refusal::AmountOverflow));
        };
        // Fees that are sponsored now fall to the sender if those have used the allowance up.
        let needed = if reserved > Amount::ZERO { total } else { own };
        let reserved = reserved.saturating_sub(needed - own);
        if accounts.row(sender)?.base.saturating_sub(reserved) < needed {
            let available = accounts.balance(sender)?.saturating_sub(reserved);
            if available < needed {
                let is_unsponsored = bill.exceeds_sponsorship || needed > own;
                let limit =
                    is_unsponsored.then(|| self.world.sponsor_limit(sender, now)).transpose()?;
                return Ok(Err(Refusal::CannotPay { needed, available, limit }));
            }
        }
        if self.world.strands_tokens(&body.action)? {
            return Ok(Err(Refusal::StrandsTokens));
        }
        if let Some(tokens) = body.action.tokens()
            && let Some(cause) = self.world.tokens.lacking(sender, tokens)?
        {
            return Ok(Err(Refusal::LacksTokens(cause)));
        }
        if let Some(code) = body.action.code()
            && self.refused_code_bytes < MAX_REFUSED_CODE_BYTES
            && let Some(refusal) = match ledger.check_module(code) {
                Err(error) => Some(Refusal::BadModule(error)),
                Ok(()) => ledger.needs_later_rules(code, rulebook)?.then_some(Refusal::NotInRules),
            }
        {
            self.refused_code_bytes += code.len();
            return Ok(Err(refusal));
        }
        Ok(Ok(total))
    }
}

impl State {
    /// [`Admission::admit`] for a sender with nothing else pending.
    pub fn admit(
        &self,
        transaction: &Transaction,
        now: Timestamp,
    ) -> Result<std::result::Result<Amount, Refusal>> {
        Admission::new(self).admit(transaction, now, Amount::ZERO)
    }
}

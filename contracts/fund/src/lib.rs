//! The fund: the contract that holds a treasury's money, and whose address names the treasury.
//!
//! An order's id is paid at most once. A dividend's rows are not stored: the fund keeps the
//! snapshot of the register that it paid from, and works them out again on request.

#![no_std]

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Basis, Decision, FundAction, Member, NOBODY, Order, Page, Payment, PaymentKind, Proposal,
    ProposalId, Row, StatementLine, Who, check_new_name, check_title, share_of,
};
use treasury_core::approvals::{Approvals, Proposals};
use treasury_core::identity::Claim;
use treasury_core::labels;
use treasury_core::layout::{Register, member};

marrowgate_sdk::board!(store = 1, key = b"o", skip = 4, goes_first = true);

/// Room for the longest order, its title and its basis.
const MAX_INPUT_BYTES: usize = 384;
/// Each line of a statement opens a kept snapshot, and a call may open 16.
const DIVIDENDS_PER_PAGE: usize = 16;

const REGISTER: Register = Register::NAMED;
const PROPOSALS: Proposals<FundAction> = Map::new(b'p');
const APPROVALS: Approvals<FundAction> = Approvals::new(PROPOSALS, REGISTER, kept_by);
const BALLOTS: Value<Address> = Value::new(b'b');
const PAYMENTS: Map<String, Payment> = Map::new(b'i');
/// The id that each proposal paid.
const PAID_PROPOSALS: Map<ProposalId, String> = Map::new(b'P');
/// By the hash of an order: what it is for, in its proposer's words.
const TITLES: Map<[u8; 32], String> = Map::new(b't');
/// The dividends' ids, numbered from 0 in the order in which they were paid.
const DIVIDENDS: Map<u32, String> = Map::new(b'd');
const DIVIDEND_COUNT: Value<u32> = Value::new(b'n');

#[contract]
mod methods {
    use super::*;

    #[event]
    struct Paid(Payment);

    /// Records where the ballots are, so that the fund's address leads to the whole treasury.
    #[init]
    fn init(ballots: Address) {
        BALLOTS.set(&ballots);
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose(order: Order) -> Decision<Payment> {
        decide(order, None)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose_on(order: Order, basis: Basis) -> Decision<Payment> {
        decide(order, Some(basis))
    }

    /// The same with a title for people to read. Only that of the order's first approval is kept.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose_titled_on(order: Order, title: String, basis: Basis) -> Decision<Payment> {
        if let Err(why) = check_title(&title) {
            fail!("a title {why}");
        }
        let (key, decision) = (hash_of(&order), decide(order, Some(basis)));
        let is_first = match decision {
            Decision::Pending { approvals, .. } => approvals == 1,
            Decision::Done(_) => !TITLES.contains(&key),
            Decision::AlreadyDone(_) => false,
        };
        if is_first {
            TITLES.insert(&key, &title);
        }
        decision
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve(proposal: ProposalId) -> Decision<Payment> {
        decide(APPROVALS.action(proposal, None).order, None)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve_on(proposal: ProposalId, basis: Basis) -> Decision<Payment> {
        decide(APPROVALS.action(proposal, Some(basis)).order, Some(basis))
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn revoke(proposal: ProposalId) {
        APPROVALS.revoke(proposal);
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn revoke_all(proposal: ProposalId) -> bool {
        APPROVALS.revoke_all(proposal)
    }

    fn decide(order: Order, basis: Option<Basis>) -> Decision<Payment> {
        if let Some(payment) = PAYMENTS.get(&order.id) {
            let id = &order.id;
            require!(payment.order == order, "{id} was already paid, on other terms: use a new id");
            return Decision::AlreadyDone(payment);
        }
        labels::check(&order.id);
        if let Err(why) = check_new_name(&order.id) {
            require!(!basis.is_some_and(Basis::is_current), "the id {why}");
        }
        require!(order.amount > Amount::ZERO, "the amount is zero");
        let revision = match order.kind {
            PaymentKind::Dividend => Some(REGISTER.weighable().revision),
            PaymentKind::Grant => Some(REGISTER.settled().revision),
            PaymentKind::Withdrawal { to } => {
                check_payee(&to);
                None
            }
        };
        APPROVALS.decide(FundAction { order, revision }, basis, |action, proposal| {
            PAID_PROPOSALS.insert(&proposal, &action.order.id);
            let paid = Paid(pay(action.order));
            emit(&paid);
            paid.0
        })
    }

    #[view]
    fn basis() -> Basis {
        APPROVALS.basis()
    }

    #[view]
    fn title(order: Order) -> Option<String> {
        TITLES.get(&hash_of(&order))
    }

    #[view]
    fn ballots() -> Option<Address> {
        BALLOTS.get()
    }

    #[view]
    fn payment(id: String) -> Option<Payment> {
        PAYMENTS.get(&id)
    }

    /// What a proposal paid, unless it did so under an earlier release.
    #[view]
    fn payment_of(proposal: ProposalId) -> Option<Payment> {
        PAYMENTS.get(&PAID_PROPOSALS.get(&proposal)?)
    }

    /// What a recorded proposal of that term would pay. A payout runs on when its proposal lapses.
    #[view]
    fn order_of(term: u32, proposal: ProposalId) -> Option<Order> {
        APPROVALS.recorded_action(term, proposal).map(|action| action.order)
    }

    /// A page of the dividends, oldest first. An empty page is the end.
    #[view]
    fn dividends(skip: u32) -> Vec<Payment> {
        let ids = DIVIDENDS.iter_from(&skip).take(DIVIDENDS_PER_PAGE);
        ids.filter_map(|(_, id)| PAYMENTS.get(&id)).collect()
    }

    /// What a past dividend paid each member.
    #[view]
    fn rows(id: String, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        let dividend = PAYMENTS.get(&id).or_fail(NO_SUCH_DIVIDEND);
        let (amount, total_shares) = (dividend.order.amount, dividend.total_shares);
        paid_from(&dividend).page(from, limit, |member| row(member, amount, total_shares))
    }

    /// What a dividend of `amount` would pay each member now.
    #[view]
    fn dry_run(amount: Amount, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        let total_shares = REGISTER.weighable().total_shares;
        REGISTER.page(from, limit, |member| row(member, amount, total_shares))
    }

    /// A member's part in each dividend of the same page of `dividends`.
    #[view]
    fn statement(who: Who, skip: u32) -> Vec<StatementLine> {
        let person = REGISTER.person(&who);
        let line = |dividend: Payment| {
            let claim = |person| REGISTER.row_in(paid_from(&dividend), person);
            let claim = person.as_ref().map_or(Claim::Absent, claim);
            let (is_unknown, seat) = (matches!(claim, Claim::Unknown), claim.seat());
            let row = seat.map(|it| row(member(it), dividend.order.amount, dividend.total_shares));
            StatementLine { dividend, row, is_unknown }
        };
        dividends(skip).into_iter().map(line).collect()
    }

    #[view]
    fn proposals(after: Option<ProposalId>) -> Vec<Proposal<FundAction>> {
        APPROVALS.pending(after)
    }
}

const NO_SUCH_DIVIDEND: &str = "no dividend with this id has been paid";

fn officers_only() {
    REGISTER.require_officer();
}

/// The register of the last dividend that began no later than `time_ms`.
fn kept_by(time_ms: u64) -> Option<Register> {
    let newest_first = (0..DIVIDEND_COUNT.get().unwrap_or(0)).rev();
    let mut dividends = newest_first.filter_map(|number| PAYMENTS.get(&DIVIDENDS.get(&number)?));
    dividends.find(|dividend| dividend.time_ms <= time_ms).as_ref().map(paid_from)
}

fn check_payee(to: &Address) {
    require!(*to != context().contract, "the treasury cannot pay itself");
    let strands = *to == NOBODY || BALLOTS.get() == Some(*to);
    require!(!strands, "money could never leave the zero address or the ballots");
    if let Some(last) = REGISTER.departure(to).filter(|last| last.cause.retires()) {
        fail!("this address was retired when member {} got another: pay that one", last.id);
    }
}

fn pay(order: Order) -> Payment {
    let (context, summary, amount) = (context(), REGISTER.summary(), order.amount);
    // Without this, an overdraft would show only at the end of a long payout, with its fee spent.
    let times = if order.kind == PaymentKind::Grant { summary.members } else { 1 };
    let needed = Amount(amount.0.saturating_mul(times.into()));
    require!(needed <= context.balance, "the treasury holds too little: transfer more to it first");
    let paid = match order.kind {
        PaymentKind::Dividend => {
            record_dividend(&order.id);
            pay_dividend(amount, summary.total_shares)
        }
        PaymentKind::Grant => {
            for (address, _) in REGISTER.shares() {
                transfer(&address, amount);
            }
            needed
        }
        PaymentKind::Withdrawal { to } => {
            transfer(&to, amount);
            amount
        }
    };
    let payment = Payment {
        order,
        paid,
        members: summary.members,
        total_shares: summary.total_shares,
        height: context.height,
        time_ms: context.time_ms,
    };
    PAYMENTS.insert(&payment.order.id, &payment);
    labels::enter(&payment.order.id);
    payment
}

/// This loop may span hundreds of blocks. It sees the register as it was at the start, and nobody
/// sees any of its transfers until the call ends.
fn pay_dividend(amount: Amount, total_shares: u128) -> Amount {
    let mut paid = Amount::ZERO;
    for (address, shares) in REGISTER.shares() {
        let part = share_of(amount, shares, total_shares);
        transfer(&address, part);
        paid += part;
    }
    paid
}

fn record_dividend(id: &String) {
    let number = DIVIDEND_COUNT.get().unwrap_or(0);
    DIVIDEND_COUNT.set(&(number + 1));
    DIVIDENDS.insert(&number, id);
    REGISTER.0.keep(id);
}

fn paid_from(dividend: &Payment) -> Register {
    Register(Snapshot::kept(&dividend.order.id).or_fail(NO_SUCH_DIVIDEND))
}

fn row(member: Member, amount: Amount, total_shares: u128) -> Row {
    Row { amount: share_of(amount, member.shares, total_shares), member }
}

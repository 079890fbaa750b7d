//! The fund: the contract that holds a treasury's money, and whose address names the treasury.
//!
//! An order's id is paid at most once. A dividend's rows are not stored: the fund keeps the
//! register of its record date, and works them out again on request.

#![no_std]

mod bank;
mod cash_outs;
mod hold;
mod lists;
mod payout;
mod pots;
mod rows;

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BankRun, Basis, CASH_OUT_MEMO, CashOut, CashOutTerms, Decision, Digest, Fate, FundAction,
    ListChunk, NOBODY, Order, Page, Particulars, Payee, Payment, PaymentKind, Pot, Pots, Proposal,
    ProposalId, Prospect, Row, StatementLine, Terms, Upload, Who, check_new_name, check_title,
};
use treasury_core::approvals::{Approvals, Place, Proposals};
use treasury_core::layout::Register;
use treasury_core::record_dates::Record;
use treasury_core::{labels, page};

use crate::rows::Rows;

marrowgate_sdk::board!(store = 1, key = b"o", skip = 4, goes_first = true);

/// Room for the longest order, its title and its basis.
const MAX_INPUT_BYTES: usize = 560;
/// Room for that and the name of a record date.
const MAX_DATED_BYTES: usize = MAX_INPUT_BYTES + 72;
/// Room for that, a chunk of a list and its proof.
const MAX_CHUNK_BYTES: usize = 9_728;
/// Each line of a statement opens a kept snapshot, and a call may open 16.
const DIVIDENDS_PER_PAGE: usize = 16;
const MAX_MEMO_BYTES: usize = 32;
const PAYMENTS_PER_PAGE: usize = 500;

const REGISTER: Register = Register::NAMED;
const PROPOSALS: Proposals<FundAction> = Map::new(b'p');
const APPROVALS: Approvals<FundAction> = Approvals::new(PROPOSALS, REGISTER, kept_by);
const BALLOTS: Value<Address> = Value::new(b'b');
const PAYMENTS: Map<String, Payment> = Map::new(b'i');
const PARTICULARS: Map<String, Particulars> = Map::new(b'7');
/// The id that each proposal paid.
const PAID_PROPOSALS: Map<ProposalId, String> = Map::new(b'P');
/// By the hash of an order: what it is for, in its proposer's words.
const TITLES: Map<[u8; 32], String> = Map::new(b't');
/// The ids of the dividends and lists, numbered from 0 in the order in which they were paid.
const DIVIDENDS: Map<u32, String> = Map::new(b'd');
const DIVIDEND_COUNT: Value<u32> = Value::new(b'n');

/// What a call does about an order.
#[derive(Clone, Copy)]
enum Step {
    /// Proposes it, by a named record date if one is given.
    ProposeOnly(Option<Record>),
    /// Proposes it unless it is pending, and approves it.
    Propose,
    /// Approves its pending proposal.
    Join,
}

#[contract]
mod methods {
    use super::*;

    #[event]
    struct Paid(Payment);

    /// What a recipient's history shows as the payment's reference: the start of its id.
    #[event]
    struct Memo(String);

    /// Records where the ballots are, so that the fund's address leads to the whole treasury.
    #[init]
    fn init(ballots: Address) {
        BALLOTS.set(&ballots);
        hold::init();
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose(order: Order) -> Decision<Payment> {
        decide(order, None, None, Step::Propose)
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn propose_on(order: Order, basis: Basis) -> Decision<Payment> {
        decide(order, None, Some(basis), Step::Propose)
    }

    /// The same with a title for people to read. Only that of the call which proposes the order is kept.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn propose_titled_on(order: Order, title: String, basis: Basis) -> Decision<Payment> {
        decide(order, Some(title), Some(basis), Step::Propose)
    }

    /// Proposes without approving, as the staff does. A payout that is stopped keeps none of its writes, so
    /// an officer who can pay alone fixes the record date with this first.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose_only_on(order: Order, title: Option<String>, basis: Basis) -> Decision<Payment> {
        decide(order, title, Some(basis), Step::ProposeOnly(None))
    }

    /// Proposes a dividend or a grant that goes by the record date with this name, without approving it.
    #[call(guard = officers_or_staff, max_input = MAX_DATED_BYTES)]
    fn propose_dated_on(
        order: Order,
        title: Option<String>,
        record: String,
        basis: Basis,
    ) -> Decision<Payment> {
        decide(order, title, Some(basis), Step::ProposeOnly(Some(Record::named(REGISTER, &record))))
    }

    /// Keeps the present register, which must have this `revision`, for the record date that it names next.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn keep_register(revision: u64) {
        Record::keep_for_naming(REGISTER, revision);
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve(proposal: ProposalId) -> Decision<Payment> {
        decide(APPROVALS.action(proposal, None).order, None, None, Step::Join)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve_on(proposal: ProposalId, basis: Basis) -> Decision<Payment> {
        decide(APPROVALS.action(proposal, Some(basis)).order, None, Some(basis), Step::Join)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn revoke(proposal: ProposalId) {
        APPROVALS.revoke(proposal);
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn revoke_all(proposal: ProposalId) -> bool {
        APPROVALS.revoke_all(proposal)
    }

    /// Begins the upload of a list, and keeps the present register as its record date.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn begin_list(order: Order) {
        hold::check(&order);
        check_new_id(&order.id);
        lists::begin(order);
    }

    /// Loading a chunk again changes nothing, so a client can resend whatever it is unsure of.
    #[call(guard = officers_or_staff, max_input = MAX_CHUNK_BYTES)]
    fn load_list(order: Order, chunk: ListChunk) {
        lists::load(&order, &chunk);
    }

    /// Removes a list that is neither paid nor proposed, or whose id has gone to another payment.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn discard_list(order: Order) {
        require!(!is_paid(&order), "this list has been paid");
        let action = FundAction { order, revision: None };
        if PAYMENTS.contains(&action.order.id) {
            APPROVALS.drop_futile(&action);
        }
        require!(!APPROVALS.is_pending(&action), "this list is proposed: revoke that first");
        lists::discard(&action.order);
    }

    /// A member hands in the attached coins, to be paid by the bank in the `currency` that they were
    /// shown. Returns the cash-out's number.
    #[call(payable, max_input = 7)]
    fn cash_out(currency: String) -> u64 {
        let number = cash_outs::ask(currency);
        emit(&Memo(format!("{CASH_OUT_MEMO}{number}")));
        number
    }

    /// Gives back the coins of a cash-out that is in no run, and returns who got how much. Its member, an
    /// officer or the staff may.
    #[call(max_input = 8)]
    fn cancel_cash_out(number: u64) -> (Address, Amount) {
        emit(&Memo(format!("{CASH_OUT_MEMO}{number}")));
        cash_outs::cancel(number, false)
    }

    /// The same even on hold, for one that lies between those of a run which is put back, and was not paid.
    #[call(guard = officers_or_staff, max_input = 8)]
    fn cancel_unpaid(number: u64) -> (Address, Amount) {
        emit(&Memo(format!("{CASH_OUT_MEMO}{number}")));
        cash_outs::cancel(number, true)
    }

    /// Tells programs that were written for release 0.5.0 what to do instead.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn assign_cash_out(number: u64, to: Address) {
        _ = (number, to);
        fail!(
            "a cash-out belongs to the address that paid it: use `treasury rekey` or `treasury correct`"
        );
    }

    /// Puts the next cash-outs into a bank run. From then on only the board can credit them again.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn close_bank_run(id: String, first: u64, last: u64, seal: Digest) {
        if let Err(why) = check_new_name(&id) {
            fail!("the id {why}");
        }
        cash_outs::close_run(id, first, last, seal);
    }

    /// Says that the bank will return no more of the run that ends with `last` and has this `seal`. The
    /// board may then spend its coins. Returns how many those are.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn settle_bank_run(last: u64, seal: Digest) -> Amount {
        let run = cash_outs::run_of(last).filter(|it| it.seal == seal);
        cash_outs::free(run.or_fail("there is no such bank run").last, None)
    }

    /// Stores the numbers of cash-outs under their hash, which an order of returns then names.
    #[call(guard = officers_or_staff, max_input = MAX_CHUNK_BYTES)]
    fn note_returns(numbers: Vec<u64>) {
        cash_outs::note_returns(&numbers);
    }

    fn decide(
        order: Order,
        title: Option<String>,
        basis: Option<Basis>,
        step: Step,
    ) -> Decision<Payment> {
        if let Some(Err(why)) = title.as_deref().map(check_title) {
            fail!("a title {why}");
        }
        let named = if let Step::ProposeOnly(named) = step { named } else { None };
        if let Some(payment) = PAYMENTS.get(&order.id).filter(|paid| paid.order == order) {
            named.into_iter().for_each(|it| it.require_like(rows::register_of(&payment)));
            return Decision::AlreadyDone(payment);
        }
        hold::check(&order);
        let current = basis.filter(|basis| basis.is_current());
        check_new_id(&order.id);
        // Checking many returns outlasts the first run, in which alone a call can give way.
        if let PaymentKind::Returns { .. } = order.kind {
            REGISTER.0.give_way();
        }
        check_terms(&order);
        let is_old_payout = current.is_none() && order.kind.pays_members();
        let revision = is_old_payout.then(|| REGISTER.settled().revision);
        let (key, action) = (hash_of(&order), FundAction { order, revision });
        let stands = current.map(|_| matches!(step, Step::Join) || APPROVALS.is_pending(&action));
        if stands == Some(false) {
            match title {
                Some(title) => TITLES.insert(&key, &title),
                None => TITLES.remove(&key),
            }
        }
        APPROVALS.approving(!matches!(step, Step::ProposeOnly(_))).going_by(named).decide(
            action,
            basis,
            stands,
            |action, mandate| {
                let FundAction { order, .. } = action;
                let record = lists::record_of(&order).unwrap_or(mandate.record);
                let (payment, particulars) = payout::pay(order, record, mandate.approvers);
                enter(&payment, record);
                PARTICULARS.insert(&payment.order.id, &particulars);
                PAID_PROPOSALS.insert(&mandate.proposal, &payment.order.id);
                let paid = Paid(payment);
                emit(&paid);
                let id = &paid.0.order.id;
                emit(&Memo(id[..id.floor_char_boundary(MAX_MEMO_BYTES)].into()));
                paid.0
            },
        )
    }

    #[view]
    fn basis() -> Basis {
        APPROVALS.basis()
    }

    /// The timeline for whose loss the treasury is on hold, if it is.
    #[view]
    fn hold() -> Option<Digest> {
        hold::cause().map(|loss| loss.timeline)
    }

    #[view]
    fn cash_out_terms() -> Option<CashOutTerms> {
        REGISTER.cash_out_offer().0
    }

    /// The coins of the cash-outs that wait, which no payment may spend.
    #[view]
    fn set_aside() -> Amount {
        cash_outs::set_aside()
    }

    #[view]
    fn pots() -> Pots {
        pots::all()
    }

    #[view]
    fn pot(pot: Pot) -> Amount {
        pots::held(pot)
    }

    /// The payout that has this seal.
    #[view]
    fn sealed(seal: Digest) -> Option<Payment> {
        bank::sealed(&seal)
    }

    /// A page of the rows that an uploaded or paid `order` leaves to the bank, with their addresses on its
    /// record date. An empty page need not be the last.
    #[view]
    fn bank_rows(order: Order, from: Option<Address>) -> Page<Row> {
        Rows::to_pay(&order, lists::upload_record(&order).register).page_by_bank(from)
    }

    /// A page of the addresses of a payout's rows that have come back. An empty page is the end.
    #[view]
    fn returned(seal: Digest, after: Option<Address>) -> Vec<Address> {
        bank::returned(&seal, after)
    }

    /// The number of the member or leaver at each address, and the register's revision.
    #[view]
    fn numbers(addresses: Vec<Address>) -> (u64, Vec<Option<u64>>) {
        let number = |address| REGISTER.owner_of(address).map(|(number, _)| number);
        (REGISTER.settled().revision, addresses.iter().map(number).collect())
    }

    /// A page of the cash-outs after a number, or else of those that no run covers. Each has its member's
    /// id, unless that has changed since, another member has had it, or the cash-out has proved to be another's. An
    /// empty page is the end.
    #[view]
    fn cash_outs(after: Option<u64>) -> Vec<(CashOut, Option<String>)> {
        cash_outs::page(after.unwrap_or_else(cash_outs::last_exported))
    }

    /// Whose each of these cash-outs is, by the id in their statement. That may not be the row that asked.
    #[view]
    fn cash_out_owners(numbers: Vec<u64>) -> Vec<Option<String>> {
        numbers.into_iter().map(cash_outs::shown_id).collect()
    }

    /// A page of a member's cash-outs, oldest first. An empty page is the end.
    #[view]
    fn cash_outs_of(who: Who, skip: u32) -> Vec<CashOut> {
        let Some(identity) = REGISTER.identity(&who).filter(|it| !it.is_unknown) else {
            return Vec::new();
        };
        let left_with =
            REGISTER.person(&who).and_then(|it| REGISTER.last_address(&it).or(it.address));
        cash_outs::of_member(identity, left_with, skip)
    }

    /// The run that covers a cash-out's number.
    #[view]
    fn bank_run(number: u64) -> Option<BankRun> {
        cash_outs::run_of(number)
    }

    /// The cash-outs that an order of returns credits. Until then, each has the address and the member
    /// that it would credit.
    #[view]
    fn returns(hash: Digest) -> Vec<CashOut> {
        cash_outs::returns_as_credited(&hash)
    }

    /// The title of an order that is pending or paid.
    #[view]
    fn title(order: Order) -> Option<String> {
        let (title, is_paid) = (TITLES.get(&hash_of(&order)), is_paid(&order));
        title.filter(|_| is_paid || APPROVALS.is_pending(&FundAction { order, revision: None }))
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

    /// What is recorded of a payment beside it, unless an earlier release made it.
    #[view]
    fn particulars(id: String) -> Option<Particulars> {
        PARTICULARS.get(&id)
    }

    /// A page of all payments with their particulars and titles, in the order of their ids. An empty
    /// page is the end.
    #[view]
    fn payments(after: Option<String>) -> Vec<(Payment, Option<Particulars>, Option<String>)> {
        let all = PAYMENTS.iter_from(&after.clone().unwrap_or_default());
        let later = all.filter(|(id, _)| Some(id) != after.as_ref()).take(PAYMENTS_PER_PAGE);
        page(later.map(|(id, payment)| {
            let title = TITLES.get(&hash_of(&payment.order));
            (payment, PARTICULARS.get(&id), title)
        }))
    }

    /// A page of the dividends and lists, oldest first. An empty page is the end.
    #[view]
    fn dividends(skip: u32) -> Vec<Payment> {
        let ids = DIVIDENDS.iter_from(&skip).take(DIVIDENDS_PER_PAGE);
        ids.filter_map(|(_, id)| PAYMENTS.get(&id)).collect()
    }

    /// What a past dividend or list paid each member.
    #[view]
    fn rows(id: String, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        let payment = PAYMENTS.get(&id).filter(|it| it.order.kind.has_rows());
        Rows::paid(&payment.or_fail("no dividend with this id has been paid")).page(from, limit)
    }

    /// What a plain dividend of `amount` would pay each member now.
    #[view]
    fn dry_run(amount: Amount, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        let order = Order { id: String::new(), kind: PaymentKind::Dividend, amount };
        rows_to_pay(order, from, limit)
    }

    /// What a dividend, a grant or an uploaded list would pay each member, by its `prospect`.
    #[view]
    fn rows_to_pay(order: Order, from: Option<Address>, limit: Option<u32>) -> Page<Row> {
        check_terms(&order);
        let register = fixed_record(&order).map_or(REGISTER, |record| record.register);
        Rows::to_pay(&order, register).page(from, limit)
    }

    /// What a dividend or a grant would pay each member by the record date that has this `revision`: a named one,
    /// or that of an upload with its id. The rows have the addresses of that date, unless it `follows` members to their present ones.
    #[view]
    fn rows_by_record(
        order: Order,
        from: Option<Address>,
        limit: Option<u32>,
        revision: u64,
        follows: bool,
    ) -> Page<Row> {
        let record = lists::dated(&order.id, revision).or_fail("no record date has this revision");
        let rows = Rows::to_pay(&order, record.register);
        if follows { rows } else { rows.without_detours() }.page(from, limit)
    }

    #[view]
    fn prospect(order: Order) -> Prospect {
        let fixed = fixed_record(&order);
        let (record, moves) =
            (fixed.unwrap_or(Record::present(REGISTER)), REGISTER.counts().moves());
        let later_moves = moves - record.register.counts().moves();
        Prospect { record: record.date(), is_fixed: fixed.is_some(), moves, later_moves }
    }

    /// The lists with this id that have been begun, whether or not one was paid. An empty id gives
    /// those of every id.
    #[view]
    fn uploads(id: String) -> Vec<Upload> {
        lists::with_id(&id)
    }

    /// A page of the last address of each chunk of a list that is in. An empty page is the end.
    #[view]
    fn uploaded(order: Order, after: Option<Address>) -> Vec<Address> {
        lists::ends(&order, after)
    }

    /// Where a list pays each id, and the revision that this is of: the present one, or that of `upload`.
    #[view]
    fn payees(upload: Option<Order>, ids: Vec<String>) -> (u64, Vec<Payee>) {
        let register = upload.map_or(REGISTER, |order| lists::upload_record(&order).register);
        (register.settled().revision, ids.iter().map(|id| register.listed_payee(id)).collect())
    }

    /// A member's part in each dividend or list of the same page of `dividends`.
    #[view]
    fn statement(who: Who, skip: u32) -> Vec<StatementLine> {
        let person = REGISTER.person(&who);
        let line = |dividend: Payment| {
            let row = person.as_ref().map_or(Ok(None), |it| Rows::paid(&dividend).of(it));
            StatementLine { dividend, is_unknown: row.is_err(), row: row.unwrap_or(None) }
        };
        dividends(skip).into_iter().map(line).collect()
    }

    /// Whether a cancel ends the approval of `order` that waits at this `place`, and whose basis has that
    /// count of `cancels`. A simulation cannot tell, since it comes after every call.
    #[view]
    fn is_cancelled(order: Order, cancels: u32, place: Place) -> bool {
        APPROVALS.is_cancelled(&FundAction { order, revision: None }, cancels, place)
    }

    #[view]
    fn fate(proposal: ProposalId) -> Fate {
        APPROVALS.fate(proposal, PAID_PROPOSALS.contains(&proposal))
    }

    #[view]
    fn proposals(after: Option<ProposalId>) -> Vec<Proposal<FundAction>> {
        APPROVALS.pending(after)
    }
}

fn officers_or_staff() {
    REGISTER.require_officer_or_staff();
}

fn officers_only() {
    REGISTER.require_officer();
}

/// The register of the last dividend that began no later than `time_ms`.
fn kept_by(time_ms: u64) -> Option<Register> {
    let newest_first = (0..DIVIDEND_COUNT.get().unwrap_or(0)).rev();
    let mut dividends = newest_first.filter_map(|number| PAYMENTS.get(&DIVIDENDS.get(&number)?));
    dividends.find(|dividend| dividend.time_ms <= time_ms).as_ref().map(rows::register_of)
}

fn check_payee(to: &Address) {
    require!(*to != context().contract, "the treasury cannot pay itself");
    let strands = *to == NOBODY || BALLOTS.get() == Some(*to);
    require!(!strands, "money could never leave the zero address or the ballots");
    if let Some(last) = REGISTER.departure(to).filter(|last| last.cause.retires()) {
        fail!("this address was retired when member {} got another: pay that one", last.id);
    }
}

/// A new name's skeleton is its lower case, so it still meets the names of any alphabet that were once paid.
fn check_new_id(id: &String) {
    require!(!PAYMENTS.contains(id), "{id} was already paid, on other terms: use a new id");
    labels::check(id, &id.to_ascii_lowercase());
    if let Err(why) = check_new_name(id) {
        fail!("the id {why}");
    }
}

/// Fails the call if `order` could not be paid whatever the fund held.
fn check_terms(order: &Order) {
    require!(order.amount > Amount::ZERO, "the amount is zero");
    match order.kind {
        PaymentKind::Withdrawal { to } | PaymentKind::Draw { to, .. } => check_payee(&to),
        PaymentKind::List(list) => lists::require_whole(order, &list),
        PaymentKind::Banked(banked) => {
            lists::require_whole(order, &banked.list);
            bank::check(order, banked.due, &banked.bank);
        }
        PaymentKind::Returns { hash, count } => {
            cash_outs::check_returns(&hash, count, order.amount)
        }
        PaymentKind::Earmark { into: Pot::Bank(seal) } => _ = bank::require_sealed(&seal),
        PaymentKind::Grant | PaymentKind::Earmark { .. } | PaymentKind::Release { .. } => {}
        PaymentKind::DividendWith(terms) if terms == Terms::PLAIN || !terms.are_sound() => {
            fail!(
                "the terms must round to a base unit or more, withhold less than all, and not be plain"
            )
        }
        PaymentKind::Dividend | PaymentKind::DividendWith(_) => {
            if REGISTER.summary().total_shares == 0 {
                fixed_record(order).map_or(REGISTER, |record| record.register).weighable();
            }
        }
    }
}

/// The record date that an upload or a proposal has given `order`.
fn fixed_record(order: &Order) -> Option<Record> {
    let proposed = || APPROVALS.record_of(&FundAction { order: order.clone(), revision: None });
    lists::record_of(order).or_else(proposed)
}

fn is_paid(order: &Order) -> bool {
    PAYMENTS.get(&order.id).is_some_and(|paid| paid.order == *order)
}

fn enter(payment: &Payment, record: Record) {
    let Order { id, kind, .. } = &payment.order;
    PAYMENTS.insert(id, payment);
    labels::enter(id, &id.to_ascii_lowercase());
    if kind.has_rows() {
        let number = DIVIDEND_COUNT.get().unwrap_or(0);
        DIVIDEND_COUNT.set(&(number + 1));
        DIVIDENDS.insert(&number, id);
        record.register.0.keep(id);
    }
}

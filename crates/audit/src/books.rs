//! Checks the files that `treasury books` and `treasury totals` printed, against the replay.
//!
//! Each deposit by a transfer, cash-out, take-back and payment must be there with every detail. A contract's
//! receipt does not say how much it paid to whom, so of those amounts only the sum in each block is checked.
//!
//! The times on the first and last lines say what must be there. The closing height excuses only the rest
//! of its own second, which is where books end that were printed before their period was over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use marrowgate_client::api::{AccountEntry, Change, Reason};
use marrowgate_ledger::{CallReceipt, Event, Ledger, Outcome, Receipt, Result, State, Status};
use marrowgate_treasury::books::{
    Booked, Books, CLOSING, Cell, HEADINGS, Line, OPENING, Period, names_of_taken_back,
};
use marrowgate_treasury::totals::{self, MemberTotals};
use marrowgate_treasury::{Page, Payment, Pots, Row, Traced, printed_rows};
use marrowgate_types::{Action, Address, Amount, Height, Timestamp, Transaction, TxId};
use parking_lot::Mutex;
use serde::Serialize;

use super::Check;
use super::dividends::{cancel_of, cash_out_of, view};
use super::naming::{FormerHolders, Naming};
use super::report::Findings;

/// A treasury's books, and perhaps its members' totals for the same period, as they were printed.
#[derive(Debug)]
pub struct Accounts {
    fund: Address,
    period: Period,
    /// The last block that the books cover.
    height: Height,
    decimals: u8,
    /// The opening and closing balances by the books, and by the replay so far.
    stated: [Amount; 2],
    replayed: [Amount; 2],
    /// The same for the pots. Books that an earlier release printed state none.
    stated_pots: Option<[[Amount; 3]; 2]>,
    replayed_pots: [[Amount; 3]; 2],
    /// As of the last block that was followed.
    pots: Pots,
    /// The rows that no block has been checked against yet, each with its line and amount.
    rows: BTreeMap<Height, Vec<(usize, i128, Vec<String>)>>,
    /// The first line whose balance does not follow from the line before.
    miscounted: Option<usize>,
    /// The first line that is of an earlier block than the line before.
    misplaced: Option<usize>,
    /// Whether the first and the last line hold nothing but their times and balances, the treasury and the height.
    has_plain_edges: bool,
    /// The line, account and name of each take-back whose name the register has not confirmed. The
    /// books have a member's id as it was when they were printed, which is no earlier than `height`.
    unconfirmed: Vec<(usize, Address, String)>,
    totals: Option<String>,
    former_holders: FormerHolders,
    /// The fund's payments as of `height`.
    payments: Option<Vec<Booked>>,
    /// The time of the block at `height`, if that lies in the period's last second.
    cut_at: Option<Timestamp>,
    memos: Arc<Mutex<Memos>>,
}

/// The contracts that may have paid the fund with a memo, in each call whose block is not checked yet.
type Memos = BTreeMap<TxId, BTreeSet<(Address, String)>>;

/// What the books, and the totals with them, were checked for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Span {
    /// The treasury.
    pub treasury: Address,
    /// The first millisecond, unless they begin at the genesis.
    pub from: Option<Timestamp>,
    /// The last millisecond.
    pub to: Timestamp,
}

/// How many of the [`HEADINGS`] the books had before there were pots.
const COLUMNS_WITHOUT_POTS: usize = 13;
/// How many columns the totals had before they kept dividends and lists apart.
const TOTALS_OF_RULES_5: usize = 6;

fn cell<'a>(row: &'a [String], heading: &str) -> &'a str {
    let at = HEADINGS.iter().position(|it| *it == heading).expect("it is a heading");
    row.get(at).map_or("", String::as_str)
}

fn signed(change: Change) -> i128 {
    let size = change.size().0.cast_signed();
    if matches!(change, Change::Out(_)) { size.wrapping_neg() } else { size }
}

/// The calls that succeeded in a block.
type Calls<'a> = BTreeMap<TxId, (&'a Receipt, &'a CallReceipt)>;

/// A line in the block of `state` that is no payment of the fund. Its `origin` is a transaction and a counterparty.
fn line(
    state: &State,
    origin: Option<(TxId, Address)>,
    reason: Reason,
    amount: Change,
    memo: Option<&str>,
) -> Line {
    let (height, time, memo) = (state.height(), state.time(), memo.map(Into::into));
    let (transaction, counterparty) = origin.unzip();
    let entry = AccountEntry { height, time, transaction, reason, amount, counterparty, memo };
    Line::of_entry(entry, Amount::ZERO)
}

/// The balance, and the name of a take-back, are checked apart.
fn is_row_of(line: &Line, row: &[String], decimals: u8) -> bool {
    let is_apart = |heading| {
        heading == "balance" || (heading, line.entry.reason) == ("name", Reason::TakenBack)
    };
    let mut cells = HEADINGS.into_iter().zip(line.cells()).take(row.len());
    cells.all(|(heading, right)| is_apart(heading) || cell(row, heading) == right.to_text(decimals))
}

/// The first of a block's rows that should have come earlier. They follow the order of their receipts, with
/// a call's value before its payments. The fees come after those, and last the payments that moved nothing.
fn out_of_order(rows: &[(usize, i128, Vec<String>)], outcome: &Outcome) -> Option<usize> {
    let ended = outcome.receipts.iter().enumerate().filter(|it| it.1.ended());
    let ended = ended.take_while(|_| rows.len() > 1);
    let ordinals = BTreeMap::from_iter(ended.map(|(ordinal, it)| (it.id, (ordinal, it))));
    let rank = |(_, amount, row): &(usize, i128, Vec<String>)| {
        let own = cell(row, "transaction").parse().ok().and_then(|id| ordinals.get(&id));
        let is_value = |receipt: &Receipt| {
            *amount > 0
                && receipt.call().is_some()
                && cell(row, "counterparty") == receipt.sender.to_string()
        };
        match own {
            _ if *amount == 0 => (usize::MAX, true),
            None => (usize::MAX, false),
            Some(&(ordinal, receipt)) => (ordinal, !is_value(receipt)),
        }
    };
    rows.windows(2).find(|it| rank(&it[0]) > rank(&it[1])).map(|it| it[1].0)
}

impl Accounts {
    /// Reads the two files, unless the first is not what `treasury books` prints.
    pub fn parse(books: &str, totals: Option<String>, decimals: u8) -> Option<Self> {
        let all = Vec::from_iter(printed_rows(books));
        let [header, opening, lines @ .., closing] = &all[..] else { return None };
        let has_pots = *header == HEADINGS;
        ((has_pots || *header == HEADINGS[..COLUMNS_WITHOUT_POTS])
            && all.iter().all(|row| row.len() >= header.len())
            && cell(opening, "kind") == OPENING
            && cell(closing, "kind") == CLOSING)
            .then_some(())?;
        let time = |row| match cell(row, "time") {
            "" => Some(None),
            text => {
                let since =
                    humantime::parse_rfc3339(text).ok()?.duration_since(std::time::UNIX_EPOCH);
                Some(Some(Timestamp(since.ok()?.as_millis() as u64)))
            }
        };
        let coins = |text| Amount::from_coins(text, decimals).ok();
        let height = |row| cell(row, "height").parse().ok().map(Height);
        let stated = [coins(cell(opening, "balance"))?, coins(cell(closing, "balance"))?];
        let (mut rows, mut miscounted, mut balance) =
            (BTreeMap::<_, Vec<_>>::new(), None, stated[0]);
        let misplaced = (4..).zip(lines.windows(2)).find(|(_, it)| height(&it[0]) > height(&it[1]));
        for (line, row) in (3..).zip(lines.iter().chain([closing])) {
            let amount = cell(row, "amount");
            let amount = signed(match amount.strip_prefix('-') {
                Some(size) => Change::Out(coins(size)?),
                None => Change::In(coins(amount)?),
            });
            let before = std::mem::replace(&mut balance, coins(cell(row, "balance"))?);
            miscounted =
                miscounted.or((before.0.wrapping_add_signed(amount) != balance.0).then_some(line));
            if line < all.len() {
                rows.entry(height(row)?).or_default().push((line, amount, row.clone()));
            }
        }
        let (fund, height) = (cell(opening, "counterparty").parse().ok()?, height(closing)?);
        let period = Period { from: time(opening)?, to: time(closing)? };
        let pots_of = |row| {
            Some([
                coins(cell(row, "tax"))?,
                coins(cell(row, "equity"))?,
                coins(cell(row, "bank_pots"))?,
            ])
        };
        let stated_pots =
            if has_pots { Some([pots_of(opening)?, pots_of(closing)?]) } else { None };
        let has_plain_edges = [opening, closing].into_iter().enumerate().all(|(at, row)| {
            let (opening, pots) = (stated[at], stated_pots.unwrap_or_default());
            let right =
                Books { fund, period, height, opening, pots, lines: Vec::new() }.rows().nth(at);
            right.is_some_and(|it| *row == it.map(|it| it.to_text(decimals))[..header.len()])
        });
        Some(Self {
            fund,
            period,
            height,
            has_plain_edges,
            unconfirmed: Vec::new(),
            decimals,
            stated,
            replayed: [Amount::ZERO; 2],
            stated_pots,
            replayed_pots: Default::default(),
            pots: Pots::default(),
            rows,
            miscounted,
            misplaced: misplaced.map(|it| it.0),
            former_holders: FormerHolders::among(totals.iter().flat_map(|it| printed_rows(it))),
            totals,
            payments: None,
            cut_at: None,
            memos: Arc::default(),
        })
    }

    /// Learns contracts' memos from the replay's `ledger`, since a receipt holds only a call's first events.
    pub(super) fn watch(&self, ledger: &Ledger) {
        let (fund, memos) = (self.fund, self.memos.clone());
        ledger.watch_landings(move |landing| {
            if let Some(Ok(Some(memo))) = landing.more_events.map(|log| log.memo()) {
                memos.lock().entry(landing.call).or_default().insert((landing.contract, memo));
            }
            for paid in landing.payments {
                if let Some(memo) = paid.memo
                    && paid.credits.iter().any(|it| it.0 == fund)
                {
                    memos.lock().entry(landing.call).or_default().insert((paid.payer, memo));
                }
            }
        });
    }

    pub(super) fn follow(
        &mut self,
        states @ [_, after]: [&State; 2],
        transactions: &[&Transaction],
        outcome: &Outcome,
        found: &mut Findings,
    ) -> Result<()> {
        self.check_block(states, transactions, outcome, found)?;
        self.former_holders.follow(after, self.fund);
        for receipt in outcome.receipts.iter().filter(|it| it.ended()) {
            self.memos.lock().remove(&receipt.id);
        }
        if after.height() == self.height { self.confirm_names(after) } else { Ok(()) }
    }

    fn check_block(
        &mut self,
        [before, after]: [&State; 2],
        transactions: &[&Transaction],
        outcome: &Outcome,
        found: &mut Findings,
    ) -> Result<()> {
        let (range, balance) = (self.period.range(), after.balance(self.fund)?);
        let mut calls = outcome.receipts.iter().filter(|it| it.ended()).filter_map(Receipt::call);
        if calls.any(|call| call.contract == self.fund) {
            self.pots = view(after, self.fund, "pots", &()).unwrap_or_default();
        }
        let pots = self.pots.by_kind();
        if after.height() == self.height {
            self.payments = self.totals.as_ref().and_then(|_| self.payments_in(after));
            let last_second = Period { from: self.period.to, ..self.period }.range();
            self.cut_at =
                self.period.to.and(Some(after.time())).filter(|it| last_second.contains(it));
        }
        if after.time() < *range.start()
            && self.cut_at.is_none_or(|_| after.height() == self.height)
        {
            (self.replayed, self.replayed_pots) = ([balance; 2], [pots; 2]);
        }
        if !range.contains(&after.time()) || (after.height() > self.height && self.cut_at.is_some())
        {
            return Ok(());
        }
        (self.replayed[1], self.replayed_pots[1]) = (balance, pots);
        let mut unexplained = balance.0.wrapping_sub(before.balance(self.fund)?.0).cast_signed();
        let mut rows = self.rows.remove(&after.height()).unwrap_or_default();
        self.misplaced = self.misplaced.or_else(|| out_of_order(&rows, outcome));
        let to_fund =
            |it: &&&Transaction| it.body().action.payment().is_some_and(|it| it.0 == self.fund);
        let deposits = transactions.iter().filter(to_fund).map(|it| (it.id(), &it.body().action));
        let deposits = BTreeMap::from_iter(deposits);
        let succeeded = || outcome.receipts.iter().filter(|it| it.status == Status::Succeeded);
        for receipt in succeeded() {
            let taken_back_by = after.approvers_of_take_back(receipt)?;
            for line in self.lines_of(receipt, deposits.get(&receipt.id).copied(), after) {
                let line = Line { taken_back_by: taken_back_by.clone(), ..line };
                unexplained = unexplained.wrapping_sub(signed(line.entry.amount));
                let Some(at) =
                    rows.iter().position(|(.., row)| is_row_of(&line, row, self.decimals))
                else {
                    let (cells, id) =
                        (line.cells().map(|it| it.to_text(self.decimals)), receipt.id);
                    let [kind, amount] = ["kind", "amount"].map(|it| cell(&cells, it));
                    let lack =
                        format_args!("the books lack or misstate the {kind} of {amount} in {id}");
                    found.add(Check::Books, lack);
                    continue;
                };
                let (number, _, row) = rows.remove(at);
                if let (Reason::TakenBack, Some(account)) =
                    (line.entry.reason, line.entry.counterparty)
                {
                    self.unconfirmed.push((number, account, cell(&row, "name").into()));
                }
            }
        }
        let calls = succeeded().take_while(|_| !rows.is_empty());
        let calls = Calls::from_iter(calls.filter_map(|it| Some((it.id, (it, it.call()?)))));
        for (line, amount, row) in rows {
            let may_be = amount > 0
                && self.may_be_received(&row, Amount(amount.unsigned_abs()), &calls, after);
            if found.require(may_be, Check::Books, format_args!("line {line} is not in this block"))
            {
                unexplained = unexplained.wrapping_sub(amount);
            }
        }
        found.require(unexplained == 0, Check::Books, "the books misstate what else came in");
        Ok(())
    }

    /// The line of a payment that the fund made.
    fn line_of_payment(&self, receipt: &Receipt, after: &State) -> Option<Line> {
        let call = receipt.call().filter(|call| call.contract == self.fund)?;
        let paid = call.events.iter().find(|event| event.name == "Paid")?;
        let payment: Payment = borsh::from_slice(&paid.data).ok()?;
        let particulars =
            view::<Option<_>>(after, self.fund, "particulars", &payment.order.id).flatten();
        let title = view::<Option<_>>(after, self.fund, "title", &payment.order).flatten();
        let booked = Booked { payment, particulars, title };
        Some(Line::of_payment(booked, &self.pots, after.height(), after.time(), Some(receipt.id)))
    }

    /// The lines that a transaction must have. It may be a `deposit`.
    fn lines_of(&self, receipt: &Receipt, deposit: Option<&Action>, after: &State) -> Vec<Line> {
        let deposit = deposit
            .and_then(|it| Some((Reason::Transfer, it.payment()?.1, receipt.sender, it.memo())));
        let taken_back = receipt.taken_back().iter().filter(|&&(_, to, _)| to == self.fund);
        let taken_back =
            taken_back.map(|&(from, _, amount)| (Reason::TakenBack, amount, from, None));
        taken_back
            .chain(deposit)
            .filter(|&(_, amount, ..)| amount > Amount::ZERO)
            .map(|(reason, amount, from, memo)| {
                line(after, Some((receipt.id, from)), reason, Change::In(amount), memo)
            })
            .chain(
                self.line_of_payment(receipt, after)
                    .or_else(|| self.line_of_cash_out(receipt, after)),
            )
            .collect()
    }

    /// Whether a row is right in all but its amount, for money that no receipt counts: a contract's
    /// payment, a call's value, or fees.
    fn may_be_received(
        &self,
        row: &[String],
        amount: Amount,
        calls: &Calls<'_>,
        after: &State,
    ) -> bool {
        let is = |origin, reason, memo| {
            is_row_of(&line(after, origin, reason, Change::In(amount), memo), row, self.decimals)
        };
        let receipt = cell(row, "transaction").parse().ok().and_then(|id| calls.get(&id));
        let Some(&(&Receipt { id, sender, .. }, call)) = receipt else {
            return self.fund == after.ledger().genesis().fee_account
                && is(None, Reason::Fees, None);
        };
        let memos = self.memos.lock();
        let is_of_callee = |&callee: &Address| {
            let landed = memos.get(&id).into_iter().flatten().filter(|it| it.0 == callee);
            let own = call.events.iter().filter(|it| it.callee() == Some(callee));
            own.map(Event::memo)
                .chain(landed.map(|it| Some(&*it.1)))
                .chain([None])
                .any(|memo| is(Some((id, callee)), Reason::Payment, memo))
        };
        let late = memos.get(&id).into_iter().flatten().find(|it| it.0 == call.contract);
        let memo = call.memo().or(late.map(|it| &*it.1));
        let is_paid = call.payees.as_ref().is_none_or(|it| it.contains(&self.fund))
            && (is(Some((id, call.contract)), Reason::Payment, memo)
                || call.callees.iter().any(is_of_callee));
        is_paid || call.contract == self.fund && is(Some((id, sender)), Reason::Value, memo)
    }

    /// Forgets the take-backs whose names are those that the register gives in `state`.
    fn confirm_names(&mut self, state: &State) -> Result<()> {
        let register = state.contract(self.fund)?.and_then(|it| it.reads.first().copied());
        self.unconfirmed.retain(|(_, account, name)| {
            let input = (Vec::<String>::new(), vec![*account]);
            let excerpt = register.and_then(|it| view(state, it, "excerpt", &input));
            excerpt.is_none_or(|it| names_of_taken_back(it)(*account) != *name)
        });
        Ok(())
    }

    /// The line of a call that asked for a cash-out, or cancelled one.
    fn line_of_cash_out(&self, receipt: &Receipt, after: &State) -> Option<Line> {
        let (memo, number) = cash_out_of(receipt, self.fund)?;
        let (reason, amount, other) = match cancel_of(receipt, self.fund) {
            Some((to, amount)) => (Reason::Payment, Change::Out(amount), to),
            None => {
                let page: Vec<Traced> =
                    view(after, self.fund, "cash_outs", &number.checked_sub(1))?;
                (Reason::Value, Change::In(page.first()?.0.amount), receipt.sender)
            }
        };
        Some(line(after, Some((receipt.id, other)), reason, amount, Some(&memo)))
    }

    /// Checks what is left, once the replay has reached `last`.
    pub(super) fn finish(mut self, last: &State, found: &mut Findings) -> Result<Span> {
        self.confirm_names(last)?;
        for (line, ..) in &self.unconfirmed {
            found.add(
                Check::Books,
                format_args!("line {line} misnames the money that was taken back"),
            );
        }
        found.require(
            self.has_plain_edges,
            Check::Books,
            "the opening or the closing line has been altered",
        );
        self.check_balances(last, found);
        self.check_totals(last, found);
        let (from, end) = (self.period.from, last.time().min(*self.period.range().end()));
        Ok(Span { treasury: self.fund, from, to: self.cut_at.unwrap_or(end) })
    }

    fn check_balances(&self, last: &State, found: &mut Findings) {
        found.require(
            self.height <= last.height(),
            Check::Books,
            "the books go on past the replay's last block",
        );
        for ((stated, replayed), which) in
            self.stated.iter().zip(self.replayed).zip([OPENING, CLOSING])
        {
            let right = replayed.to_coins(self.decimals);
            found.require(
                *stated == replayed,
                Check::Books,
                format_args!("the {which} balance is {right}"),
            );
        }
        found.require(
            self.stated_pots.is_none_or(|it| it == self.replayed_pots),
            Check::Books,
            "the opening or the closing line misstates a pot",
        );
        for (line, ..) in self.rows.values().flatten() {
            found.add(Check::Books, format_args!("line {line} is in no block of the period"));
        }
        if let Some(line) = self.misplaced {
            found.add(Check::Books, format_args!("line {line} happened before the line above it"));
        }
        if let Some(line) = self.miscounted {
            found.add(
                Check::Books,
                format_args!("the balance on line {line} does not follow from the last"),
            );
        }
    }

    fn check_totals(&self, last: &State, found: &mut Findings) {
        let Some(printed) = &self.totals else { return };
        let named = |(totals, since)| {
            Some((totals, Naming::of(last, self.fund, &self.former_holders, since)?))
        };
        let Some((totals, mut naming)) = self.totals_in(last).and_then(named) else {
            return found
                .add(Check::Books, "the members' totals cannot be worked out from the replay");
        };
        let mut printed = printed_rows(printed).peekable();
        let is_old = printed.peek().is_some_and(|header| header.len() == TOTALS_OF_RULES_5);
        let columns = if is_old { TOTALS_OF_RULES_5 } else { totals::HEADINGS.len() };
        let as_text = |row: [Cell; 10]| {
            Vec::from_iter(row[..columns].iter().map(|it| it.to_text(self.decimals)))
        };
        let mut right = [totals::HEADINGS.map(String::from)[..columns].to_vec()]
            .into_iter()
            .chain(totals.rows(|_, id| id.into()).map(as_text));
        let mut members = [None].into_iter().chain(totals.members().map(Some));
        let mut pairs = std::iter::from_fn(|| {
            let (printed, mut right) = (printed.next(), right.next());
            if let Some((right, member)) = right.as_mut().zip(members.next().flatten()) {
                right[0] = naming.settle(member, printed.as_ref().and_then(|it| it.first()));
            }
            Some((printed, right)).filter(|it| *it != (None, None))
        });
        if let Some((line, (_, right))) =
            (1..).zip(&mut pairs).find(|(_, (printed, right))| printed != right)
        {
            let right =
                right.map_or("not be there".into(), |cells| format!("be {}", cells.join(",")));
            found.add(
                Check::Books,
                format_args!(
                    "line {line} of the totals should {right}, for the span that the books cover"
                ),
            );
        }
    }

    fn payments_in(&self, state: &State) -> Option<Vec<Booked>> {
        let mut payments = Vec::<Booked>::new();
        loop {
            let after = payments.last().map(|it| &it.payment.order.id);
            let page: Vec<Booked> = view(state, self.fund, "payments", &after)?;
            if page.is_empty() {
                return Some(payments);
            }
            payments.extend(page);
        }
    }

    /// The right totals, and the block of the last payment that they count.
    fn totals_in(&self, state: &State) -> Option<(MemberTotals, Height)> {
        let payments =
            if self.cut_at.is_some() { self.payments.clone()? } else { self.payments_in(state)? };
        let (mut totals, mut last) = (MemberTotals::default(), Height(0));
        for booked in totals::counted(payments, self.period) {
            let mut from = Some(None::<Address>);
            while let Some(first) = from {
                let page: Page<Row> = view(
                    state,
                    self.fund,
                    "rows",
                    &(&booked.payment.order.id, first, None::<u32>),
                )?;
                page.items.iter().try_for_each(|row| totals.add(&booked, row).ok())?;
                from = page.next.map(Some);
            }
            totals.check(&booked).ok()?;
            last = Height(booked.payment.height);
        }
        Some((totals, last))
    }
}

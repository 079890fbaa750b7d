//! A member's statement, with nothing of the other rows of a list.
//!
//! The fund gives every list with its totals and the hash of its rows. From a short list's, anyone can work
//! out whom it paid and how much. So a member sees only the lists that have a row of theirs, each as if it
//! had no other. The same goes for the part of a dividend that a bank pays.

use marrowgate_treasury::{
    BankPart, Banked, Due, List, Order, Origin, Payment, PaymentKind, Row, StatementLine,
};
use marrowgate_types::Amount;

/// What the member may see of a line, if anything.
pub(crate) fn own_line(line: StatementLine) -> Option<StatementLine> {
    let StatementLine { dividend, row, is_unknown } = line;
    let Payment { order: Order { id, kind, amount }, paid, members, total_shares, height, time_ms } =
        dividend;
    let own = row.as_ref();
    let own_coins = own.filter(|it| !it.is_by_bank()).map_or(Amount::ZERO, |it| it.amount);
    let (kind, paid) = match kind {
        PaymentKind::Dividend | PaymentKind::DividendWith(_) => (kind, paid),
        PaymentKind::List(_) => (PaymentKind::List(list_of(own)), own_coins),
        PaymentKind::Banked(banked) => (PaymentKind::Banked(own_part(banked, own)), own_coins),
        PaymentKind::Grant
        | PaymentKind::Withdrawal { .. }
        | PaymentKind::Returns { .. }
        | PaymentKind::Draw { .. }
        | PaymentKind::Earmark { .. }
        | PaymentKind::Release { .. } => return None,
    };
    // A dividend's arithmetic needs its totals.
    let (amount, members, total_shares) = match (kind.terms(), own) {
        (Some(_), _) => (amount, members, total_shares),
        (None, Some(own)) => (own.gross(), 1, own.member.shares.into()),
        (None, None) => return None,
    };
    let order = Order { id, kind, amount };
    let dividend = Payment { order, paid, members, total_shares, height, time_ms };
    Some(StatementLine { dividend, row, is_unknown })
}

fn list_of(own: Option<&Row>) -> List {
    let (withheld, retained) = own.map(|it| (it.withheld, it.retained)).unwrap_or_default();
    let rows = own.is_some();
    List { root: [0; 32], chunks: rows.into(), rows: rows.into(), withheld, retained, revision: 0 }
}

fn own_part(Banked { due, is_put_back, .. }: Banked, own: Option<&Row>) -> Banked {
    let due = match due {
        Due::Shares(_) | Due::Listed | Due::ListedDividend | Due::PutBack { .. } => due,
        Due::Returned(_) => {
            Due::Returned(Origin { seal: [0; 32], chunks: 0, from_pot: Amount::ZERO })
        }
    };
    let by_bank = |it: &Row| BankPart { seal: [0; 32], rows: 1, total: it.amount };
    let bank = own.filter(|it| it.is_by_bank()).map(by_bank).unwrap_or_default();
    Banked { due, list: list_of(own), bank, is_put_back }
}

//! Money that leaves the fund.

use marrowgate_sdk::prelude::*;

use crate::{BankPart, Banked, Digest, Due, List, Member, NOBODY, Origin, Pot, RecordDate, Terms};

/// Who is paid, and what an order's amount means.
#[data]
#[derive(Copy)]
pub enum PaymentKind {
    /// The members share the amount by [`share_of`].
    Dividend,
    /// Every member gets the amount, so that they can pay fees.
    Grant,
    /// One address gets the amount.
    Withdrawal {
        /// The recipient.
        to: Address,
    },
    /// A dividend that is rounded, has a minimum or withholds something.
    DividendWith(Terms),
    /// Each row of a list is paid. The amount is the rows' total before anything is held back.
    List(List),
    /// Cash-outs that the bank did not pay are credited again. The amount is their total.
    Returns {
        /// The hash of their numbers.
        hash: Digest,
        /// How many they are.
        count: u32,
    },
    /// One address gets the amount out of a pot.
    Draw {
        /// The pot.
        from: Pot,
        /// The recipient.
        to: Address,
    },
    /// The amount goes into a pot, and stays in the fund.
    Earmark {
        /// The pot.
        into: Pot,
    },
    /// The amount leaves a pot, and any payment may then spend it.
    Release {
        /// The pot.
        from: Pot,
    },
    /// A dividend or a list of which a bank pays a part, or the rows that it has returned of one.
    Banked(Banked),
}

impl PaymentKind {
    /// The kind of a dividend on these terms. A plain one has only one form, so that it is one proposal.
    pub fn dividend(terms: Terms) -> Self {
        if terms == Terms::PLAIN { Self::Dividend } else { Self::DividendWith(terms) }
    }

    /// A dividend's terms.
    pub fn terms(self) -> Option<Terms> {
        match self {
            Self::Dividend => Some(Terms::PLAIN),
            Self::DividendWith(terms) | Self::Banked(Banked { due: Due::Shares(terms), .. }) => {
                Some(terms)
            }
            _ => None,
        }
    }

    /// What must be uploaded before it can be proposed.
    pub fn upload(self) -> Option<List> {
        match self {
            Self::List(list) | Self::Banked(Banked { list, .. }) => Some(list),
            _ => None,
        }
    }

    /// The same, if those are the rows that it pays.
    pub fn list(self) -> Option<List> {
        self.upload().filter(|_| self.terms().is_none())
    }

    /// The bank's part, if it has one.
    pub fn bank(self) -> Option<BankPart> {
        match self {
            Self::Banked(Banked { bank, .. }) if bank.rows > 0 => Some(bank),
            _ => None,
        }
    }

    /// The payout whose returned rows it pays. Those are no further income.
    pub fn origin(self) -> Option<Origin> {
        match self {
            Self::Banked(Banked { due: Due::Returned(origin), .. }) => Some(origin),
            _ => None,
        }
    }

    /// Whether it is a dividend, even one that was put back as a list.
    pub fn is_dividend(self) -> bool {
        self.terms().is_some()
            || matches!(
                self,
                Self::Banked(Banked {
                    due: Due::ListedDividend | Due::PutBack { is_dividend: true, .. },
                    ..
                })
            )
    }

    /// Whether it pays the members of a record date.
    pub fn pays_members(self) -> bool {
        matches!(
            self,
            Self::Dividend | Self::DividendWith(_) | Self::Grant | Self::List(_) | Self::Banked(_)
        )
    }

    /// Whether it does that, or credits their cash-outs again.
    pub fn credits_members(self) -> bool {
        self.pays_members() || matches!(self, Self::Returns { .. })
    }

    /// The one address that it pays, if it is a withdrawal.
    pub fn recipient(self) -> Option<Address> {
        match self {
            Self::Withdrawal { to } | Self::Draw { to, .. } => Some(to),
            _ => None,
        }
    }

    /// The pot that its amount leaves, if any.
    pub fn source(self) -> Option<Pot> {
        match self {
            Self::Draw { from, .. } | Self::Release { from } => Some(from),
            _ => None,
        }
    }

    /// Whether the fund can give its rows afterwards, as it can for a dividend and a list.
    pub fn has_rows(self) -> bool {
        self.pays_members() && !matches!(self, Self::Grant)
    }
}

/// An instruction to pay.
#[data]
pub struct Order {
    /// A name that is paid at most once, ever.
    pub id: String,
    /// Who is paid.
    pub kind: PaymentKind,
    /// How much.
    pub amount: Amount,
}

impl Order {
    /// Its amount, less what a list holds back.
    pub fn net(&self) -> Amount {
        match self.kind.list() {
            Some(list) => Amount(
                self.amount.0.saturating_sub(list.withheld.0).saturating_sub(list.retained.0),
            ),
            None => self.amount,
        }
    }

    /// What the fund must hold outside its pots for it to begin, if its record date has that many `members`.
    pub fn cost(&self, members: u64) -> Amount {
        Amount(match self.kind {
            PaymentKind::Grant => self.amount.0.saturating_mul(members.into()),
            PaymentKind::Draw { .. } | PaymentKind::Release { .. } => 0,
            kind => self.amount.0.saturating_sub(kind.origin().map_or(0, |it| it.from_pot.0)),
        })
    }
}

/// What an order would go by if it were paid now.
#[data]
#[derive(Copy)]
pub struct Prospect {
    /// Its record date, which is the present unless it `is_fixed`.
    pub record: RecordDate,
    /// Whether a pending proposal or an upload has fixed that date.
    pub is_fixed: bool,
    /// How many changes of address the register has recorded in all.
    pub moves: u64,
    /// How many of them came after the record date. The payout follows each.
    pub later_moves: u64,
}

/// What the officers approve when they approve an order.
#[data]
pub struct FundAction {
    /// The order.
    pub order: Order,
    /// Only in a proposal from before rules 4: the revision of the register that it would pay.
    pub revision: Option<u64>,
}

/// An order that was carried out.
#[data]
pub struct Payment {
    /// The order.
    pub order: Order,
    /// What left the fund. Of a dividend's amount, the rest stayed, as does the bank's part.
    pub paid: Amount,
    /// How many members the register had on the record date.
    pub members: u64,
    /// The sum of their shares.
    pub total_shares: u128,
    /// The block in which the call began.
    pub height: u64,
    /// That block's time, in milliseconds since 1970.
    pub time_ms: u64,
}

impl Payment {
    /// When it began, or else the lost payout that it has put back. That decides its year.
    pub fn began_ms(&self) -> u64 {
        match self.order.kind {
            PaymentKind::Banked(Banked { due: Due::PutBack { began_ms, .. }, .. }) => began_ms,
            _ => self.time_ms,
        }
    }

    /// What it left to the bank.
    pub fn by_bank(&self) -> Amount {
        self.order.kind.bank().unwrap_or_default().total
    }

    /// What its recipients get, in coins and from the bank.
    pub fn received(&self) -> Amount {
        Amount(self.paid.0.saturating_add(self.by_bank().0))
    }
}

/// What the fund records of a payment beside the [`Payment`]. Earlier releases recorded none of it.
#[data]
pub struct Particulars {
    /// The time whose members and shares it went by.
    pub record_ms: u64,
    /// What it withheld in all. That stayed in the fund, in [`Pot::Tax`] if it had pots.
    pub withheld: Amount,
    /// What it retained in all. That stayed too, in [`Pot::Equity`].
    pub retained: Amount,
    /// Who approved it.
    pub approvers: Vec<Address>,
}

/// One member's part of a dividend or a list.
#[data]
pub struct Row {
    /// Their id and shares on the record date, and the address that is paid, which is [`NOBODY`] if the bank
    /// pays. A leaver has no shares.
    pub member: Member,
    /// What they get, after what is withheld and retained.
    pub amount: Amount,
    /// What is withheld, as for a tax.
    pub withheld: Amount,
    /// What a list retains, as for the member's equity.
    pub retained: Amount,
    /// A list's note.
    pub note: String,
    /// The member's number, which outlasts their id and address.
    pub number: u64,
}

impl Row {
    /// A row of which nothing is held back.
    pub fn plain(number: u64, member: Member, amount: Amount) -> Self {
        let (withheld, retained, note) = (Amount::ZERO, Amount::ZERO, String::new());
        Self { member, amount, withheld, retained, note, number }
    }

    /// Whether the bank pays it.
    pub fn is_by_bank(&self) -> bool {
        self.member.address == NOBODY
    }

    /// Their part before anything is withheld or retained.
    pub fn gross(&self) -> Amount {
        self.amount + self.withheld + self.retained
    }
}

/// One dividend or list in a member's statement.
#[data]
pub struct StatementLine {
    /// The dividend or list.
    pub dividend: Payment,
    /// Their part, if they are known to have been a member then.
    pub row: Option<Row>,
    /// Set if 0.1.0 recorded too little to tell whether one of the rows is theirs.
    pub is_unknown: bool,
}

/// A member's part of a dividend: floor(`amount` × `shares` / `total_shares`).
#[inline]
pub fn share_of(amount: Amount, shares: u64, total_shares: u128) -> Amount {
    Amount(mul_div(amount.0, shares.into(), total_shares))
}

//! What a payout tells the bank, and the formats in which it can.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_types::Amount;

use super::{BankError, FileId, Header, Reference, Result};
use crate::pain001::{BadAccount, BankAccount, Message, Transfer, Unfit, Version};
use crate::{Due, currency_decimals, nacha};

/// A file is made in memory.
pub const MAX_FILE_ROWS: u64 = 500_000;

/// Where a bank pays. [`Format::account`] checks one, and spells it in one way.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Its holder.
    pub name: String,
    /// Its IBAN, or in the United States its number.
    pub number: String,
    /// Its bank's BIC, which may be empty. In the United States it is the routing number and the type of
    /// account, such as `021000021 savings`.
    pub bank: String,
}

impl Account {
    fn as_iban(&self) -> std::result::Result<BankAccount, BadAccount> {
        BankAccount::new(&self.name, &self.number, &self.bank)
    }
}

/// A kind of file, with what only it needs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Format {
    /// ISO 20022's credit transfer initiation.
    Pain001 {
        /// Whether it is the version of 2009, and not that of 2019.
        is_third_version: bool,
        /// The payer's street, postcode, town and country's code.
        address: Option<[String; 4]>,
    },
    /// NACHA's credits, in the United States. The payer has its company id as its number, and the routing
    /// number alone as its bank.
    Nacha {
        /// What the bank wants as a file's immediate origin.
        sender: String,
    },
}

impl Format {
    /// The account with these cells, if the format can pay it.
    pub fn account(
        &self,
        name: &str,
        number: &str,
        bank: &str,
    ) -> std::result::Result<Account, BadAccount> {
        if let Self::Nacha { .. } = self {
            return nacha::account(name, number, bank);
        }
        let [name, number, bank] = BankAccount::new(name, number, bank)?.parts().map(String::from);
        Ok(Account { name, number, bank })
    }

    /// How its files' names end.
    pub fn extension(&self) -> &'static str {
        match self {
            Self::Pain001 { .. } => "xml",
            Self::Nacha { .. } => "ach",
        }
    }
}

/// The currency of a `payer` who names none. Only the euro area's accounts have one that is beyond doubt.
pub fn usual_currency(payer: &Account) -> Option<&'static str> {
    const EURO_AREA: &str =
        "AD AT BE BG CY DE EE ES FI FR GR HR IE IT LT LU LV MC ME MT NL PT SI SK SM VA";
    EURO_AREA.split(' ').any(|country| payer.number.starts_with(country)).then_some("EUR")
}

/// One payment in a file.
#[derive(Debug, Clone)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Credit {
    pub reference: Reference,
    pub amount: Amount,
    pub account: Account,
}

/// All that the treasurer chooses about the files.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// Their format.
    pub format: Format,
    /// The cooperative's own account.
    pub payer: Account,
    /// The ISO 4217 code of what a coin is worth one unit of.
    pub currency: String,
    /// How many decimal places a coin has.
    pub decimals: u8,
    /// The day on which the bank should pay, as YYYY-MM-DD, if not that on which the record was made.
    pub day: Option<String>,
    /// The most payments in one file.
    pub most_rows: u64,
    /// The greatest sum of one file, if the bank has set one.
    pub most_total: Option<Amount>,
}

impl Instruction {
    /// The least amount that the bank can pay.
    pub fn step(&self) -> Result<Amount> {
        let places = currency_decimals(&self.currency).map(|it| self.decimals.saturating_sub(it));
        let step = places.and_then(|it| 10u128.checked_pow(it.into()));
        step.map(Amount).ok_or(BankError::UnsoundInstruction)
    }

    /// The same for a record that is made at this time. NACHA's files must name a banking day.
    pub(super) fn dated(&self, made_ms: u64) -> Result<Self> {
        let Format::Nacha { .. } = self.format else { return Ok(self.clone()) };
        let day = nacha::banking_day_from(self.day.as_deref(), made_ms);
        match &self.day {
            Some(asked) if *asked != day => Err(BankError::NoBankingDay(asked.clone(), day)),
            // Without a day the files are those of earlier releases, whose pending records still match.
            None if day == nacha::day_of(made_ms) => Ok(self.clone()),
            _ => Ok(Self { day: Some(day), ..self.clone() }),
        }
    }

    /// Checks the instruction, and returns what checks a payment of it to the member with an id.
    pub(super) fn checker(
        &self,
    ) -> Result<impl Fn(&str, Amount, &Account) -> Result<()> + use<'_>> {
        let is_day = |day: &String| humantime::parse_rfc3339(&format!("{day}T00:00:00Z")).is_ok();
        if !(1..=MAX_FILE_ROWS).contains(&self.most_rows) || !self.day.iter().all(is_day) {
            return Err(BankError::UnsoundInstruction);
        }
        let step = self.step()?;
        let payer = match &self.format {
            Format::Nacha { .. } if self.currency != "USD" => return Err(Unfit::NotDollars.into()),
            Format::Nacha { sender } => {
                nacha::Origin { payer: &self.payer, sender }.check().map(|()| None)?
            }
            Format::Pain001 { .. } => Some(self.payer.as_iban()?),
        };
        payer.iter().try_for_each(|it| self.message(it).check())?;
        Ok(move |id: &str, amount: Amount, account: &Account| {
            let (member, coins) = (|| format!("member {id:?}"), || amount.to_coins(self.decimals));
            let checked = match &payer {
                Some(payer) => {
                    let to = &account.as_iban()?;
                    self.message(payer).check_transfer(&Transfer {
                        reference: member(),
                        amount,
                        to,
                    })
                }
                None => nacha::check_payment(member(), self.cents(amount), account),
            };
            match checked {
                _ if amount == Amount::ZERO || !amount.0.is_multiple_of(step.0) => {
                    Err(BankError::Fraction(member(), coins()))
                }
                _ if self.most_total.is_some_and(|most| amount > most) => {
                    Err(BankError::TooLarge(member(), coins()))
                }
                Err(Unfit::TooLarge(_)) => Err(BankError::TooLarge(member(), coins())),
                checked => Ok(checked?),
            }
        })
    }

    /// Whether a file with so many `rows` and this `total` has room for another `amount`.
    pub(super) fn has_room(&self, rows: u64, total: Amount, amount: Amount) -> bool {
        /// No format's sum has more digits, in the currency's smallest unit.
        const MOST_STEPS: u128 = 10u128.pow(17);
        let most = self.most_total.map_or(u128::MAX, |it| it.0);
        let most = most.min(self.step().map_or(0, |it| it.0.saturating_mul(MOST_STEPS)));
        let fits_format = |sum| match self.format {
            Format::Pain001 { .. } => true,
            Format::Nacha { .. } => self.cents(sum) <= nacha::MAX_FILE_CENTS,
        };
        let sum = total.checked_add(amount);
        rows < self.most_rows && sum.is_some_and(|it| it.0 <= most && fits_format(it))
    }

    /// An amount of dollars in cents, rounded down.
    fn cents(&self, amount: Amount) -> u128 {
        let coin = 10u128.saturating_pow(self.decimals.into());
        if coin < 100 { amount.0.saturating_mul(100 / coin) } else { amount.0 / (coin / 100) }
    }

    /// Writes one file of the payout with this `header`.
    pub(super) fn write(
        &self,
        header: &Header,
        file: FileId,
        credits: &[Credit],
        out: impl Write,
    ) -> io::Result<()> {
        if let Format::Nacha { sender } = &self.format {
            let heading = nacha::Heading {
                id: file.to_string(),
                places: [file.number - 1, credits.first().map_or(0, |it| it.reference.row - 1)],
                made_ms: header.made_ms,
                day: self.day.as_deref(),
                purpose: if matches!(header.due, Due::Shares(_)) { "DIVIDEND" } else { "PAYOUT" },
            };
            let payments = credits.iter().map(|it| nacha::Payment {
                reference: it.reference.to_string(),
                cents: self.cents(it.amount),
                to: &it.account,
            });
            return nacha::Origin { payer: &self.payer, sender }.write(&heading, payments, out);
        }
        let payer = self.payer.as_iban().map_err(io::Error::other)?;
        let accounts = credits.iter().map(|it| it.account.as_iban().map_err(io::Error::other));
        let accounts = accounts.collect::<io::Result<Vec<_>>>()?;
        let transfers = Vec::from_iter(credits.iter().zip(&accounts).map(|(it, to)| Transfer {
            reference: it.reference.to_string(),
            amount: it.amount,
            to,
        }));
        // Banks take no underscore.
        let purpose = &header.id.replace('_', "-");
        Message { id: file.to_string(), time_ms: header.made_ms, purpose, ..self.message(&payer) }
            .write(&transfers, out)
    }

    fn message<'a>(&'a self, payer: &'a BankAccount) -> Message<'a> {
        let (is_third_version, address) = match &self.format {
            Format::Pain001 { is_third_version, address } => (*is_third_version, address.as_ref()),
            Format::Nacha { .. } => (false, None),
        };
        Message {
            version: if is_third_version { Version::Third } else { Version::Ninth },
            id: String::new(),
            time_ms: 0,
            is_one_batch: false,
            keeps_letters: false,
            day: self.day.as_deref(),
            payer,
            address: address.map(|it| it.each_ref().map(String::as_str)),
            currency: &self.currency,
            purpose: "",
            decimals: self.decimals,
        }
    }
}

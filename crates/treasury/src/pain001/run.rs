//! The file of a run of cash-outs.

use std::io::{self, Write};

use marrowgate_types::Amount;

use super::{BankAccount, Message, Transfer, Unfit, Version};
use crate::{BankRun, CashOut, Treasury};

/// A run with its payees. The fields that a [`Message`] has too mean the same.
#[allow(missing_docs, reason = "the types say it")]
pub struct BankFile<'a> {
    pub version: Version,
    pub treasury: Treasury,
    pub run: &'a BankRun,
    /// What tells the run from the treasury's others in the file's message id, in up to 20 characters.
    pub key: String,
    pub is_one_batch: bool,
    pub keeps_letters: bool,
    pub day: Option<&'a str>,
    pub payer: &'a BankAccount,
    pub address: Option<[&'a str; 4]>,
    pub payments: &'a [(CashOut, BankAccount)],
    pub decimals: u8,
}

impl BankFile<'_> {
    /// The sum of the payments.
    pub fn total(&self) -> Amount {
        self.payments.iter().map(|(cash_out, _)| cash_out.amount).sum()
    }

    /// Fails if the file breaks a rule of its payments' scheme. Ask before its run is closed.
    pub fn check(&self) -> Result<(), Unfit> {
        let message = self.message();
        message.check()?;
        let transfers = self.transfers(|number| self.treasury.bank_reference(number));
        transfers.iter().try_for_each(|it| message.check_transfer(it))
    }

    /// The name that the file gives the payee of a payment.
    pub fn written_name(&self, (_, to): &(CashOut, BankAccount)) -> String {
        self.message().written_name(to)
    }

    /// The name that it gives the payer.
    pub fn written_payer(&self) -> String {
        self.message().written_payer(&self.transfers(|_| String::new()))
    }

    /// Writes the XML. A file has one currency, or its sums would mean nothing.
    pub fn write(&self, out: impl Write) -> io::Result<()> {
        if self.payments.windows(2).any(|pair| pair[0].0.currency != pair[1].0.currency) {
            return Err(io::Error::other("this run has cash-outs in several currencies"));
        }
        let transfers = self.transfers(|number| self.treasury.reference_in(self.run, number));
        self.message().write(&transfers, out)
    }

    fn message(&self) -> Message<'_> {
        let Self { version, is_one_batch, keeps_letters, day, payer, address, decimals, .. } =
            *self;
        Message {
            version,
            id: self.treasury.bank_reference(format_args!("RUN-{}", self.key)),
            time_ms: self.run.time_ms,
            is_one_batch,
            keeps_letters,
            day,
            payer,
            address,
            currency: self.payments.first().map_or("", |(it, _)| &it.currency),
            purpose: "Cash-out",
            decimals,
        }
    }

    fn transfers(&self, reference: impl Fn(u64) -> String) -> Vec<Transfer<'_>> {
        let payments = self.payments.iter();
        payments
            .map(|(it, to)| Transfer { reference: reference(it.number), amount: it.amount, to })
            .collect()
    }
}

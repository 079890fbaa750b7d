//! Writes a bank run as an ISO 20022 credit transfer initiation, pain.001.
//!
//! Every identifier in a file follows from the run. So a run that is written again has the same ones,
//! by which a bank can tell that it is a duplicate.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use iban::{Iban, IbanLike};
use marrowgate_types::Amount;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};

use crate::{BankRun, CashOut, Treasury};

/// The most characters that SEPA allows in a name.
const MAX_NAME_CHARS: usize = 70;
/// The most digits that the schema allows in an amount or a sum.
const MAX_DIGITS: usize = 18;

/// Whose an account is, and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BankAccount {
    name: String,
    iban: Iban,
    bic: Option<String>,
}

/// What is wrong with bank details. No message repeats them, since they are private.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadAccount {
    #[error("the name must be one line of 1 to {MAX_NAME_CHARS} characters")]
    Name,
    #[error("the IBAN is not valid: look for a mistyped or missing character")]
    Iban,
    #[error("the BIC is not valid: it has 8 or 11 letters and digits, and may be left out")]
    Bic,
}

impl BankAccount {
    /// Spaces and small letters in the codes do no harm, and the `bic` may be empty.
    pub fn new(name: &str, iban: &str, bic: &str) -> Result<Self, BadAccount> {
        let is_unfit = |c: char| c.is_control() || matches!(c, '\u{fffe}' | '\u{ffff}');
        if !(1..=MAX_NAME_CHARS).contains(&name.chars().count()) || name.contains(is_unfit) {
            return Err(BadAccount::Name);
        }
        let code = |text: &str| String::from_iter(text.split_whitespace()).to_ascii_uppercase();
        let bic = Some(code(bic)).filter(|bic| !bic.is_empty());
        // The pattern of version 3, which is the stricter.
        let is_bic = |bic: &[u8]| {
            matches!(bic, [_, _, _, _, _, _, b'2'..=b'Z', place, ..] if *place != b'O')
                && matches!(bic.len(), 8 | 11)
                && bic[..6].iter().all(u8::is_ascii_uppercase)
                && bic.iter().all(u8::is_ascii_alphanumeric)
        };
        if bic.as_ref().is_some_and(|bic| !is_bic(bic.as_bytes())) {
            return Err(BadAccount::Bic);
        }
        Ok(Self { name: name.into(), iban: code(iban).parse().map_err(|_| BadAccount::Iban)?, bic })
    }

    /// The name, the IBAN and the BIC, as [`Self::new`] takes them.
    pub fn parts(&self) -> [&str; 3] {
        [&self.name, self.iban.electronic_str(), self.bic.as_deref().unwrap_or_default()]
    }
}

/// A version of the message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Version {
    /// pain.001.001.03, of 2009, which some banks still ask for.
    Third,
    /// pain.001.001.09, of 2019.
    Ninth,
}

/// All that goes into a file.
#[allow(missing_docs, reason = "the types say it")]
pub struct BankFile<'a> {
    pub version: Version,
    pub treasury: Treasury,
    pub run: &'a BankRun,
    /// The day on which the bank should pay, as YYYY-MM-DD, if not that of the run.
    pub day: Option<&'a str>,
    /// The cooperative's own account.
    pub payer: &'a BankAccount,
    pub payments: &'a [(CashOut, BankAccount)],
    /// How many decimal places a coin has.
    pub decimals: u8,
}

impl BankFile<'_> {
    /// The sum of the payments.
    pub fn total(&self) -> Amount {
        self.payments.iter().map(|(cash_out, _)| cash_out.amount).sum()
    }

    /// Writes the XML. A file has one currency, or its sums would mean nothing.
    pub fn write(&self, out: impl Write) -> io::Result<()> {
        if self.payments.windows(2).any(|pair| pair[0].0.currency != pair[1].0.currency) {
            return Err(io::Error::other("this run has cash-outs in several currencies"));
        }
        let mut xml = Writer::new_with_indent(out, b' ', 1);
        xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let version = if self.version == Version::Third { "03" } else { "09" };
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:pain.001.001.{version}");
        let document = xml.create_element("Document").with_attribute(("xmlns", &*namespace));
        document.write_inner_content(|xml| group(xml, "CstmrCdtTrfInitn", |xml| self.body(xml)))?;
        xml.get_mut().write_all(b"\n")
    }

    fn body<W: Write>(&self, xml: &mut Writer<W>) -> io::Result<()> {
        let id = self.treasury.bank_reference(format_args!("RUN-{}", self.run.first));
        let closed = UNIX_EPOCH + Duration::from_millis(self.run.time_ms);
        let closed = humantime::format_rfc3339_seconds(closed).to_string();
        let (count, total) = (self.payments.len().to_string(), self.money(self.total())?);
        group(xml, "GrpHdr", |xml| {
            text(xml, "MsgId", &id)?;
            text(xml, "CreDtTm", &closed)?;
            text(xml, "NbOfTxs", &count)?;
            text(xml, "CtrlSum", &total)?;
            text(xml, "InitgPty/Nm", &self.payer.name)
        })?;
        group(xml, "PmtInf", |xml| {
            text(xml, "PmtInfId", &id)?;
            text(xml, "PmtMtd", "TRF")?;
            text(xml, "NbOfTxs", &count)?;
            text(xml, "CtrlSum", &total)?;
            let is_sepa = self.payments.iter().all(|(cash_out, _)| cash_out.currency == "EUR");
            if is_sepa {
                text(xml, "PmtTpInf/SvcLvl/Cd", "SEPA")?;
            }
            let day = if self.version == Version::Third { "ReqdExctnDt" } else { "ReqdExctnDt/Dt" };
            text(xml, day, self.day.unwrap_or(&closed[..10]))?;
            self.party(xml, "Dbtr", self.payer)?;
            match &self.payer.bic {
                Some(bic) => self.agent(xml, "Dbtr", bic)?,
                None => text(xml, "DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED")?,
            }
            if is_sepa {
                text(xml, "ChrgBr", "SLEV")?;
            }
            let mut payments = self.payments.iter();
            payments.try_for_each(|it| group(xml, "CdtTrfTxInf", |xml| self.payment(xml, it)))
        })
    }

    fn payment<W: Write>(
        &self,
        xml: &mut Writer<W>,
        (cash_out, account): &(CashOut, BankAccount),
    ) -> io::Result<()> {
        let reference = self.treasury.bank_reference(cash_out.number);
        text(xml, "PmtId/EndToEndId", &reference)?;
        group(xml, "Amt", |xml| {
            let amount =
                xml.create_element("InstdAmt").with_attribute(("Ccy", &*cash_out.currency));
            amount.write_text_content(BytesText::new(&self.money(cash_out.amount)?)).map(drop)
        })?;
        if let Some(bic) = &account.bic {
            self.agent(xml, "Cdtr", bic)?;
        }
        self.party(xml, "Cdtr", account)?;
        text(xml, "RmtInf/Ustrd", &format!("Cash-out {reference}"))
    }

    fn party<W: Write>(&self, xml: &mut Writer<W>, role: &str, of: &BankAccount) -> io::Result<()> {
        text(xml, &format!("{role}/Nm"), &of.name)?;
        text(xml, &format!("{role}Acct/Id/IBAN"), of.iban.electronic_str())
    }

    fn agent<W: Write>(&self, xml: &mut Writer<W>, role: &str, bic: &str) -> io::Result<()> {
        let name = if self.version == Version::Third { "BIC" } else { "BICFI" };
        text(xml, &format!("{role}Agt/FinInstnId/{name}"), bic)
    }

    /// An amount with no more decimal places than it needs, since some currencies have none.
    fn money(&self, amount: Amount) -> io::Result<String> {
        let coins = amount.to_coins(self.decimals);
        let (whole, fraction) = coins.split_once('.').unwrap_or((&coins, ""));
        match fraction.trim_end_matches('0') {
            fraction if fraction.len() > 5 || whole.len() + fraction.len() > MAX_DIGITS => {
                Err(io::Error::other(format!("{coins} has more digits than a bank's file allows")))
            }
            "" => Ok(whole.into()),
            fraction => Ok(format!("{whole}.{fraction:0<2}")),
        }
    }
}

fn group<W: Write>(
    xml: &mut Writer<W>,
    name: &str,
    content: impl FnOnce(&mut Writer<W>) -> io::Result<()>,
) -> io::Result<()> {
    xml.create_element(name).write_inner_content(content).map(drop)
}

/// Writes `value` inside the nested elements of `path`.
fn text<W: Write>(xml: &mut Writer<W>, path: &str, value: &str) -> io::Result<()> {
    match path.split_once('/') {
        Some((outer, rest)) => group(xml, outer, |xml| text(xml, rest, value)),
        None => xml.create_element(path).write_text_content(BytesText::new(value)).map(drop),
    }
}

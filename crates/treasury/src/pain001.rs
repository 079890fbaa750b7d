//! Writes payments as an ISO 20022 credit transfer initiation, pain.001.
//!
//! Every identifier in a file follows from its run or its record. So a file that is written again has the same ones,
//! by which a bank can tell that it is a duplicate.

mod run;
mod scheme;
mod written;

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use iban::{BaseIban, Iban, IbanLike, ParseIbanError};
use marrowgate_types::Amount;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};

pub use self::run::BankFile;
pub(crate) use self::scheme::{can_spell, in_basic_letters};
pub use self::written::Written;

/// The most characters that SEPA allows in a name.
const MAX_NAME_CHARS: usize = 70;
/// The most digits that the schema allows in an amount or a sum.
const MAX_DIGITS: usize = 18;

/// The countries that `iban_validate` lacks, with the length of their IBANs.
const MORE_IBANS: [(&str, usize); 2] = [("HN", 28), ("PK", 24)];

/// Whose an account is, and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BankAccount {
    name: String,
    iban: BaseIban,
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
    #[error(
        "the account number must have 4 to 17 digits, all shown. Keep its column as text, or a spreadsheet \
         rounds it and drops its first zeros"
    )]
    Number,
    #[error(
        "the routing number is not valid: it has 9 digits. If a spreadsheet has dropped its first zero, the \
         account numbers have lost theirs too, so export them again as text"
    )]
    Routing,
    #[error("the type of account must be checking or savings")]
    Kind,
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
        let iban = match code(iban).parse::<Iban>() {
            Ok(iban) => iban.into(),
            Err(ParseIbanError::UnknownCountry(it))
                if MORE_IBANS.contains(&(it.country_code(), it.electronic_str().len())) =>
            {
                it
            }
            Err(_) => return Err(BadAccount::Iban),
        };
        Ok(Self { name: name.into(), iban, bic })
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

/// The elements of a postal address, and the most characters of each: the street, the postcode, the
/// town and the country's code.
const ADDRESS: [(&str, usize); 4] = [("StrtNm", 70), ("PstCd", 16), ("TwnNm", 35), ("Ctry", 2)];

/// Why a bank would refuse a file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Unfit {
    #[error("--payer is blank")]
    BlankPayer,
    #[error(
        "a SEPA payment from or to a country outside the EEA, as {0} is, needs the cooperative's postal \
         address: give --street, --postcode, --town and --country"
    )]
    NoAddress(String),
    #[error(
        "a street is one line of up to 70 characters, a postcode of 16 and a town of 35, and a country \
         is two capitals, such as DE"
    )]
    BadAddress,
    #[error("{0} is more than banks pay at once: cancel it, and have its member ask in parts")]
    TooLarge(String),
    #[error("{0} cannot be spelled for a bank: write it in Latin letters, as its bank has it")]
    Unspellable(String),
    #[error("the account of {0} is a QR-IBAN, which is only for QR-bills: give the ordinary IBAN")]
    QrIban(String),
    #[error("--routing is not valid: it has 9 digits")]
    BadRouting,
    #[error(
        "--company-id takes 10 digits or capitals, and --origin 9 or 10: your bank assigns them"
    )]
    BadCompanyId,
    #[error("a NACHA file pays only USD")]
    NotDollars,
}

/// One payment.
#[allow(missing_docs, reason = "the names say it")]
pub struct Transfer<'a> {
    pub reference: String,
    pub amount: Amount,
    pub to: &'a BankAccount,
}

/// All that goes into a file beside its payments.
#[allow(missing_docs, reason = "the types say it")]
pub struct Message<'a> {
    pub version: Version,
    /// What tells it from every other, in up to 33 characters.
    pub id: String,
    /// When it was made.
    pub time_ms: u64,
    /// Whether SEPA's payments and any others share a batch, as they did in the files of 0.4.0.
    pub is_one_batch: bool,
    /// Whether names outside SEPA keep all their letters, as they did in the files of 0.5.0.
    pub keeps_letters: bool,
    /// The day on which the bank should pay, as YYYY-MM-DD, if not that on which it was made.
    pub day: Option<&'a str>,
    /// The cooperative's own account.
    pub payer: &'a BankAccount,
    /// Its street, postcode, town and country's code.
    pub address: Option<[&'a str; 4]>,
    pub currency: &'a str,
    /// What a payee's statement shows before the reference.
    pub purpose: &'a str,
    /// How many decimal places a coin has.
    pub decimals: u8,
}

impl Message<'_> {
    /// Fails if what it says of the payer breaks a rule of the banks' schemes.
    pub fn check(&self) -> Result<(), Unfit> {
        let fits = |(part, (_, most)): (&&str, (_, usize))| {
            !part.trim().is_empty()
                && part.chars().count() <= most
                && !part.contains(char::is_control)
        };
        let is_sound = |parts: [&str; 4]| {
            parts.iter().zip(ADDRESS).all(fits)
                && matches!(parts[3].as_bytes(), [b'A'..=b'Z', b'A'..=b'Z'])
        };
        if self.payer.name.trim().is_empty() {
            return Err(Unfit::BlankPayer);
        } else if self.payer.is_qr_iban() {
            return Err(Unfit::QrIban("--iban".into()));
        } else if !self.address.is_none_or(is_sound) {
            return Err(Unfit::BadAddress);
        }
        let mut own_texts = self.address.into_iter().flatten().chain([&*self.payer.name]);
        if !own_texts.all(scheme::can_spell) {
            return Err(Unfit::Unspellable("--payer, or a part of its address,".into()));
        }
        Ok(())
    }

    /// The same for one payment.
    pub fn check_transfer(
        &self,
        Transfer { reference, amount, to }: &Transfer<'_>,
    ) -> Result<(), Unfit> {
        let (coins, is_sepa) = (amount.to_coins(self.decimals), self.is_sepa(to));
        let most_digits = scheme::most_whole_digits(is_sepa, self.payer, to);
        let needs_address = is_sepa && !(self.payer.is_in_eea() && to.is_in_eea());
        if to.is_qr_iban() {
            Err(Unfit::QrIban(reference.clone()))
        } else if !scheme::can_spell(&to.name) {
            Err(Unfit::Unspellable(format!("the name for {reference}")))
        } else if needs_address && self.address.is_none() {
            Err(Unfit::NoAddress(reference.clone()))
        } else if coins.find('.').unwrap_or(coins.len()) > most_digits {
            Err(Unfit::TooLarge(reference.clone()))
        } else {
            Ok(())
        }
    }

    fn written_name(&self, to: &BankAccount) -> String {
        self.spelled(&to.name, MAX_NAME_CHARS, self.is_sepa(to))
    }

    fn written_payer(&self, transfers: &[Transfer<'_>]) -> String {
        let has_sepa = transfers.iter().any(|it| self.is_sepa(it.to));
        self.spelled(&self.payer.name, MAX_NAME_CHARS, has_sepa)
    }

    /// A name or a part of an address, for an element that takes at `most` so many characters.
    fn spelled(&self, text: &str, most: usize, is_sepa: bool) -> String {
        if self.keeps_letters && !is_sepa {
            text.into()
        } else {
            scheme::in_basic_letters(text, most)
        }
    }

    fn is_sepa(&self, to: &BankAccount) -> bool {
        self.currency == "EUR" && self.payer.is_in_sepa() && to.is_in_sepa()
    }

    /// Writes the XML.
    pub fn write(&self, transfers: &[Transfer<'_>], out: impl Write) -> io::Result<()> {
        let mut xml = Writer::new_with_indent(out, b' ', 1);
        xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let version = if self.version == Version::Third { "03" } else { "09" };
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:pain.001.001.{version}");
        let document = xml.create_element("Document").with_attribute(("xmlns", &*namespace));
        document.write_inner_content(|xml| {
            group(xml, "CstmrCdtTrfInitn", |xml| self.body(xml, transfers))
        })?;
        xml.get_mut().write_all(b"\n")
    }

    fn body<W: Write>(&self, xml: &mut Writer<W>, transfers: &[Transfer<'_>]) -> io::Result<()> {
        let id = &self.id;
        let closed = UNIX_EPOCH + Duration::from_millis(self.time_ms);
        let closed = humantime::format_rfc3339_seconds(closed).to_string();
        let (count, total) =
            (transfers.len().to_string(), self.money(transfers.iter().map(|it| it.amount).sum())?);
        group(xml, "GrpHdr", |xml| {
            text(xml, "MsgId", id)?;
            text(xml, "CreDtTm", &closed)?;
            text(xml, "NbOfTxs", &count)?;
            text(xml, "CtrlSum", &total)?;
            text(xml, "InitgPty/Nm", &self.written_payer(transfers))
        })?;
        let (sepa, others): (Vec<_>, _) =
            transfers.iter().partition(|it| self.is_one_batch || self.is_sepa(it.to));
        let batches = [sepa, others].into_iter().filter(|it| !it.is_empty());
        for (payments, id) in batches.zip([id.clone(), format!("{id}-2")]) {
            self.batch(xml, &id, self.day.unwrap_or(&closed[..10]), &payments)?;
        }
        Ok(())
    }

    /// Either all of these `payments` go by SEPA, or none does.
    fn batch<W: Write>(
        &self,
        xml: &mut Writer<W>,
        id: &str,
        day: &str,
        payments: &[&Transfer<'_>],
    ) -> io::Result<()> {
        let total = self.money(payments.iter().map(|it| it.amount).sum())?;
        let count = payments.len().to_string();
        group(xml, "PmtInf", |xml| {
            text(xml, "PmtInfId", id)?;
            text(xml, "PmtMtd", "TRF")?;
            text(xml, "NbOfTxs", &count)?;
            text(xml, "CtrlSum", &total)?;
            let is_sepa = payments.iter().all(|it| self.is_sepa(it.to));
            if is_sepa {
                text(xml, "PmtTpInf/SvcLvl/Cd", "SEPA")?;
            }
            let when =
                if self.version == Version::Third { "ReqdExctnDt" } else { "ReqdExctnDt/Dt" };
            text(xml, when, day)?;
            self.party(xml, "Dbtr", self.payer, self.address, is_sepa)?;
            match (&self.payer.bic, self.payer.swiss_bank()) {
                (Some(bic), _) => self.agent(xml, "Dbtr", bic)?,
                (None, Some(bank)) => group(xml, "DbtrAgt/FinInstnId/ClrSysMmbId", |xml| {
                    text(xml, "ClrSysId/Cd", "CHBCC")?;
                    text(xml, "MmbId", bank)
                })?,
                (None, None) => text(xml, "DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED")?,
            }
            if is_sepa {
                text(xml, "ChrgBr", "SLEV")?;
            }
            let mut payments = payments.iter();
            payments.try_for_each(|it| group(xml, "CdtTrfTxInf", |xml| self.payment(xml, it)))
        })
    }

    fn payment<W: Write>(
        &self,
        xml: &mut Writer<W>,
        Transfer { reference, amount, to: account }: &Transfer<'_>,
    ) -> io::Result<()> {
        text(xml, "PmtId/EndToEndId", reference)?;
        group(xml, "Amt", |xml| {
            let element = xml.create_element("InstdAmt").with_attribute(("Ccy", self.currency));
            element.write_text_content(BytesText::new(&self.money(*amount)?)).map(drop)
        })?;
        if let Some(bic) = &account.bic {
            self.agent(xml, "Cdtr", bic)?;
        }
        self.party(xml, "Cdtr", account, None, self.is_sepa(account))?;
        text(xml, "RmtInf/Ustrd", &format!("{} {reference}", self.purpose))
    }

    fn party<W: Write>(
        &self,
        xml: &mut Writer<W>,
        role: &str,
        of: &BankAccount,
        address: Option<[&str; 4]>,
        is_sepa: bool,
    ) -> io::Result<()> {
        group(xml, role, |xml| {
            text(xml, "Nm", &self.spelled(&of.name, MAX_NAME_CHARS, is_sepa))?;
            let Some(parts) = address else { return Ok(()) };
            group(xml, "PstlAdr", |xml| {
                let mut parts = ADDRESS.into_iter().zip(parts);
                parts.try_for_each(|((name, most), part)| {
                    text(xml, name, &self.spelled(part, most, is_sepa))
                })
            })
        })?;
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

/// Writes `content` inside the nested elements of `path`.
fn group<W: Write>(
    xml: &mut Writer<W>,
    path: &str,
    content: impl FnOnce(&mut Writer<W>) -> io::Result<()>,
) -> io::Result<()> {
    path.split('/').try_for_each(|name| xml.write_event(Event::Start(BytesStart::new(name))))?;
    content(xml)?;
    path.rsplit('/').try_for_each(|name| xml.write_event(Event::End(BytesEnd::new(name))))
}

fn text<W: Write>(xml: &mut Writer<W>, path: &str, value: &str) -> io::Result<()> {
    group(xml, path, |xml| xml.write_event(Event::Text(BytesText::new(value))))
}

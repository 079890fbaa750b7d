//! The rules of SEPA and of the Swiss banks that go beyond ISO's schema.

use iban::IbanLike;

use super::BankAccount;

const EEA: &str =
    "AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IS IT LI LT LU LV MT NL NO PL PT RO SE SI SK";
const SEPA_BEYOND_EEA: &str = "AD AL CH GB GI MC MD ME MK RS SM VA";
/// One SEPA payment has at most so many digits of whole euros.
pub(super) const SEPA_WHOLE_DIGITS: usize = 9;

/// `text` in the characters that every bank of SEPA must take, and in at `most` so many.
pub(super) fn in_sepa_letters(text: &str, most: usize) -> String {
    let latin =
        deunicode::deunicode_with_tofu(text, " ").replace('&', "+").replace(['`', '"'], "'");
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || "/-?:().,'+".contains(c);
    let words = latin.split(|c| !is_allowed(c)).filter(|it| !it.is_empty());
    let mut fitted = Vec::from_iter(words).join(" ");
    fitted.truncate(most);
    fitted.trim_end().into()
}

impl BankAccount {
    fn is_in(&self, countries: &str) -> bool {
        countries.split(' ').any(|it| it == self.iban.country_code())
    }

    pub(super) fn is_in_eea(&self) -> bool {
        self.is_in(EEA)
    }

    pub(super) fn is_in_sepa(&self) -> bool {
        self.is_in_eea() || self.is_in(SEPA_BEYOND_EEA)
    }

    /// The number of its bank in the Swiss clearing system, if it is in that.
    pub(super) fn swiss_bank(&self) -> Option<&str> {
        self.is_in("CH LI").then(|| &self.iban.electronic_str()[4..9])
    }

    /// Whether it takes only payments that carry the reference of a QR-bill.
    pub(super) fn is_qr_iban(&self) -> bool {
        self.swiss_bank().is_some_and(|bank| ("30000"..="31999").contains(&bank))
    }
}

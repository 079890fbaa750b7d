//! The rules of SEPA, the Swiss banks and SWIFT that go beyond ISO's schema.

use iban::IbanLike;
use unicode_normalization::UnicodeNormalization;

use super::BankAccount;

const EEA: &str =
    "AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IS IT LI LT LU LV MT NL NO PL PT RO SE SI SK";
const SEPA_BEYOND_EEA: &str = "AD AL CH GB GI MC MD ME MK RS SM VA";
/// The most digits of whole coins in a payment by SEPA, between Swiss banks, and by any other way.
/// Between countries an amount has 14 digits, of which a currency's decimals take up to three.
const SEPA_WHOLE_DIGITS: usize = 9;
const SWISS_WHOLE_DIGITS: usize = 10;
const OTHER_WHOLE_DIGITS: usize = 11;
/// The end of Unicode's blocks of Latin letters, none of which is normalized into another script.
const LAST_LATIN: char = '\u{24f}';

/// The most digits of whole coins that one payment may have.
pub(super) fn most_whole_digits(is_sepa: bool, from: &BankAccount, to: &BankAccount) -> usize {
    match from.swiss_bank().and(to.swiss_bank()) {
        _ if is_sepa => SEPA_WHOLE_DIGITS,
        Some(_) => SWISS_WHOLE_DIGITS,
        None => OTHER_WHOLE_DIGITS,
    }
}

/// Whether [`in_basic_letters`] keeps `text` what it is. Latin, Greek and Cyrillic are spelled letter by
/// letter, and so are punctuation and signs of currencies. Other scripts leave out vowels or are read by
/// language, so only their owner knows the spelling. A picture would become its description.
pub(crate) fn can_spell(text: &str) -> bool {
    let is_by_letter = |c| matches!(c, '\0'..='\u{52f}' | '\u{1e00}'..='\u{214f}');
    // Most names are told by the first test of each pair, which is many times quicker.
    (text.chars().all(|c| c <= LAST_LATIN) || text.nfkc().all(is_by_letter))
        && (text.contains(|c: char| c.is_ascii_alphanumeric())
            || in_basic_letters(text, usize::MAX).contains(char::is_alphanumeric))
}

/// `text` in at `most` so many of the characters that SEPA, the Swiss banks and SWIFT all take.
pub(crate) fn in_basic_letters(text: &str, most: usize) -> String {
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
        let own = self.iban.electronic_str().as_bytes();
        countries.as_bytes().chunks(3).any(|it| [it[0], it[1]] == [own[0], own[1]])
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

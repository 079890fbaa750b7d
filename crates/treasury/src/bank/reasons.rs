//! The closed lists of the reasons that prove a payment unpaid.
//!
//! A file may have been uploaded twice. So a reason counts only if the bank would have given it for *every* copy.
//! A closed account is such a reason. Too little money, a day that has passed, a recall, a refusal by the payee and
//! "no reason given" are not, since each can befall the second copy after the first was paid.

use super::Notice;

/// The payee's account, bank or details cannot take the payment.
const OF_A_PAYMENT: [&str; 29] = [
    "AC01", // wrong account number
    "AC03", // wrong creditor's account number
    "AC04", // closed account
    "AC06", // blocked account
    "AC07", // closed creditor's account
    "AC14", // wrong type of account, or a wrong bank on the way
    "AC15", // changed account
    "AG01", // forbidden on this type of account
    "BE01", // the name is not the account's
    "BE04", // missing creditor's address
    "BE06", // unknown customer
    "BE22", // missing creditor's name
    "CNOR", // the creditor's bank cannot be reached
    "MD07", // the customer has died
    "RC01", // malformed bank identifier
    "RC04", // wrong creditor's bank identifier
    "RC07", // wrong creditor's BIC
    "RR01", // the law needs the debtor's account or id
    "RR02", // the law needs the debtor's name or address
    "RR03", // the law needs the creditor's name or address
    "R02",  // closed account
    "R03",  // no such account
    "R04",  // malformed account number
    "R12",  // the account has gone to another bank
    "R13",  // wrong routing number
    "R14",  // the payee's representative has died
    "R15",  // the account's holder has died
    "R16",  // frozen account
    "R20",  // the account takes no payments
];

/// The file itself is at fault, and every copy has the same bytes.
const OF_A_FILE: [&str; 2] = [
    "FF01", // wrong format
    "AC02", // wrong debtor's account number
];

const OF_A_DUPLICATE: [&str; 9] =
    ["AM05", "DUPL", "RF01", "DU01", "DU02", "DU03", "DU04", "DU05", "R24"];

impl Notice {
    /// Whether it gives a reason, and every one is listed for what it is about.
    pub(super) fn has_listed_reason(&self, is_of_file: bool) -> bool {
        let is_listed = |code: &String| {
            OF_A_FILE.contains(&&**code) || (!is_of_file && OF_A_PAYMENT.contains(&&**code))
        };
        !self.codes.is_empty() && self.codes.iter().all(is_listed) && !self.speaks_of_duplicate()
    }

    /// This chooses the advice, and overrules a listed code. Nothing is credited for the lack of it.
    pub(super) fn speaks_of_duplicate(&self) -> bool {
        let words = self.words.to_uppercase();
        let mut codes = self.codes.iter().map(String::as_str).chain(words.split(' '));
        codes.any(|it| OF_A_DUPLICATE.contains(&it))
            || ["DUPL", "DOPPEL", "DOUBL", "DUBBEL"].iter().any(|it| words.contains(it))
    }
}

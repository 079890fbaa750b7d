//! A member's first payment through the bank, which the treasurer has to confirm.
//!
//! The chain holds no names. So until an earlier run's record says whom a member was paid as, nothing
//! can show that the row with their id is theirs, and not that of the next person to get the id.

use std::fmt;
use std::str::FromStr;

use marrowgate_treasury::pain001::BankAccount;
use marrowgate_treasury::{CashOut, Treasury};
use marrowgate_types::{Hash, encode};
use serde_json::json;

use super::notes::Notes;

/// What a treasurer types to confirm the very payees whom they have seen.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Code {
    /// The last cash-out that they have seen. Later ones wait, so that checking may take any time.
    pub(super) last: u64,
    hash: String,
}

impl FromStr for Code {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('-');
        let code = parts
            .and_then(|(last, hash)| Some(Self { last: last.parse().ok()?, hash: hash.into() }));
        code.ok_or("give the code that --dry-run prints")
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.last, self.hash)
    }
}

/// The payments of a run to members whom no earlier run is known to have paid.
#[derive(Default)]
pub(super) struct NewPayees(pub(super) Vec<(CashOut, BankAccount)>);

impl NewPayees {
    /// The code for a run that ends with the cash-out `last`, if it needs one.
    fn code(&self, last: u64) -> Option<Code> {
        let pairs =
            Vec::from_iter(self.0.iter().map(|(it, to)| (it.number, it.address, to.parts())));
        let hash = format!("{:.10}", Hash::of(&encode(&pairs)).to_string());
        (!pairs.is_empty()).then_some(Code { last, hash })
    }

    pub(super) fn require_confirmed(&self, last: u64, given: Option<&Code>) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.code(last).is_none_or(|code| Some(&code) == given),
            "nothing was sent: {} of the cash-outs are of members whom no earlier run beside your details \
             has paid{}. --dry-run lists them. Check that each name is that of the member who asked, and \
             not of someone who has got their id since. Then add --new-payees with the code that it prints",
            self.0.len(),
            if given.is_some() {
                ", and they or their accounts are not those of your code"
            } else {
                ""
            }
        );
        Ok(())
    }

    pub(super) fn describe(&self, treasury: Treasury, last: u64, notes: &mut Notes) {
        let mut references = Vec::new();
        for (CashOut { number, member, address, .. }, account) in &self.0 {
            let [name, iban, _] = account.parts();
            notes
                .text
                .add("new payee", format_args!("member {member:?} at {address}: {name:?}, {iban}"));
            references.push(treasury.bank_reference(number));
        }
        let code = self.code(last).map(|it| it.to_string());
        notes.text.add_each("to confirm", code.as_ref().map(|it| format!("--new-payees {it}")));
        notes.json.insert("new_payees".into(), json!({ "references": references, "code": code }));
    }
}

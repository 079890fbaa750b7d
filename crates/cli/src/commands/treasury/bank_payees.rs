//! A payment to a bank account that its member was not last paid at, which the treasurer has to confirm.
//!
//! The chain holds no names. So until an earlier run's record says whom a member was paid as, nothing
//! can show that the row with their id is theirs, and not that of the next person to get the id.
//! And only that record shows that somebody has edited the row since.

use std::fmt;
use std::str::FromStr;

use marrowgate_treasury::CashOut;
use marrowgate_treasury::pain001::{BankAccount, BankFile};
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

/// The payments of a run that need confirming.
#[derive(Default)]
pub(super) struct NewPayees(pub(super) Vec<NewPayee>);

pub(super) struct NewPayee {
    pub(super) payment: (CashOut, BankAccount),
    /// The last run that is known to have paid the member, and the other account that it paid.
    pub(super) before: Option<(String, BankAccount)>,
}

impl NewPayees {
    /// The code for a run that ends with the cash-out `last`, if it needs one.
    fn code(&self, last: u64) -> Option<Code> {
        let payments = self.0.iter().map(|it| &it.payment);
        let pairs = Vec::from_iter(payments.map(|(it, to)| (it.number, it.address, to.parts())));
        let hash = format!("{:.10}", Hash::of(&encode(&pairs)).to_string());
        (!pairs.is_empty()).then_some(Code { last, hash })
    }

    pub(super) fn require_confirmed(&self, last: u64, given: Option<&Code>) -> anyhow::Result<()> {
        let changed = self.0.iter().filter(|it| it.before.is_some()).count();
        anyhow::ensure!(
            self.code(last).is_none_or(|code| Some(&code) == given),
            "nothing was sent: {} of the cash-outs are of members whom no earlier run beside your details \
             has paid, and {changed} go to an account that has CHANGED since{}. --dry-run lists them. Check \
             that each name is that of the member who asked, and not of someone who has got their id since. \
             Ask each member about a change, by a contact that you had before it. Then add --new-payees with \
             the code that it prints",
            self.0.len() - changed,
            if given.is_some() {
                ". They or their accounts are not those of your code"
            } else {
                ""
            }
        );
        Ok(())
    }

    pub(super) fn describe(&self, file: &BankFile<'_>, last: u64, notes: &mut Notes) {
        let (mut references, mut changed) = (Vec::new(), Vec::new());
        for NewPayee { payment, before } in &self.0 {
            let (CashOut { number, member, address, .. }, account) = payment;
            let reference = file.treasury.bank_reference(number);
            let now = in_words(account, &file.written_name(payment));
            let payee = format!("member {member:?} at {address}: {now}");
            match before {
                None => _ = notes.text.add("new payee", payee),
                Some((run, earlier)) => {
                    let [name, iban, bic] = earlier.parts();
                    let then = in_words(earlier, name);
                    notes.text.add("CHANGED", format_args!("{payee}; run {run:?} paid {then}"));
                    changed.push(json!({
                        "reference": reference, "run": run, "name": name, "iban": iban, "bic": bic,
                    }));
                }
            }
            references.push(reference);
        }
        let code = self.code(last).map(|it| it.to_string());
        notes.text.add_each("to confirm", code.as_ref().map(|it| format!("--new-payees {it}")));
        notes.json.insert(
            "new_payees".into(),
            json!({ "references": references, "changed": changed, "code": code }),
        );
    }
}

/// An account, whose name is `written` so in the file.
pub(super) fn in_words(account: &BankAccount, written: &str) -> String {
    let [name, iban, bic] = account.parts();
    let spelling = if written == name { String::new() } else { format!(" written as {written:?}") };
    format!("{name:?}{spelling}, {iban} {bic}").trim_end().into()
}

//! The signs that the ids in a file of bank details have passed to other people ahead of the register.
//!
//! The file is the only link from an id to a bank account, so no sign is proof. Each stops an export
//! until the treasurer has said who is meant.

use std::collections::{BTreeSet, HashMap, HashSet};

use marrowgate_treasury::pain001::BankAccount;
use marrowgate_treasury::runs::{Found, Past};
use marrowgate_treasury::{CashOut, CashOutStage, Change, Error, Member, Reader, likeness};

use super::bank_payees::{NewPayee, NewPayees};

/// What is known, apart from the file, of whom each id means.
pub(super) struct Evidence {
    /// The ids that a pending proposal takes from a member, or gives to one.
    changing: BTreeSet<String>,
    /// The payments of the runs whose records lie beside the file, oldest first, each with its run's name.
    paid: Vec<(String, CashOut, BankAccount)>,
    /// By a cash-out's number, its member's.
    owners: HashMap<u64, u64>,
    /// By the number of a cash-out whose address is now another member's, that one's id.
    later_holders: HashMap<u64, String>,
}

impl Evidence {
    pub(super) async fn read(
        reader: &Reader,
        past: &Past,
        waiting: &[&CashOut],
    ) -> anyhow::Result<Self> {
        if !waiting.is_empty() && reader.summary().await?.unfinished_import().is_some() {
            return Err(Error::HalfLoaded.into());
        }
        let mut paid = Vec::new();
        for (file, payment) in past.payments() {
            if let Found::Closed(number) = payment.found
                && let Some(it) = past.request(number).map(|it| &it.cash_out)
                && it.stage == CashOutStage::Exported
            {
                paid.push((file.run.id.clone(), it.clone(), file.record.payee(payment.number)?));
            }
        }
        Ok(Self {
            changing: changing_ids(reader).await?,
            paid,
            owners: past.requests.iter().map(|it| (it.cash_out.number, it.owner)).collect(),
            later_holders: reader.later_holders(waiting).await?,
        })
    }

    fn owner(&self, cash_out: &CashOut) -> Option<u64> {
        self.owners.get(&cash_out.number).copied()
    }

    /// Those of the `payments` that go to any other account than their member was last paid at.
    pub(super) fn new_payees(&self, payments: &[(CashOut, BankAccount)]) -> NewPayees {
        let mut last_runs = HashMap::<_, (&str, Vec<_>)>::new();
        for (run, cash_out, account) in &self.paid {
            let Some(owner) = self.owner(cash_out) else { continue };
            let (last, accounts) = last_runs.entry(owner).or_default();
            if std::mem::replace(last, run) != run {
                accounts.clear();
            }
            accounts.push(account);
        }
        let new = payments.iter().filter_map(|payment @ (cash_out, account)| {
            let before = match self.owner(cash_out).and_then(|it| last_runs.get(&it)) {
                Some((_, accounts)) if accounts.contains(&account) => return None,
                last => last.map(|&(run, ref accounts)| (run.into(), accounts[0].clone())),
            };
            Some(NewPayee { payment: payment.clone(), before })
        });
        NewPayees(new.collect())
    }

    /// Each of the `payments` whose account may be someone else's, and why. `accounts_of` reads the
    /// file's rows for other ids.
    pub(super) fn doubts<'a>(
        &self,
        payments: &[&'a (CashOut, BankAccount)],
        accounts_of: impl FnOnce(&HashSet<&str>) -> anyhow::Result<HashMap<String, BankAccount>>,
    ) -> anyhow::Result<Vec<(&'a CashOut, String)>> {
        let by_owner =
            HashMap::<_, _>::from_iter(self.paid.iter().map(|it| (self.owner(&it.1), it)));
        let by_address = HashMap::<_, _>::from_iter(self.paid.iter().map(|it| (it.1.address, it)));
        let by_iban = HashMap::<_, _>::from_iter(self.paid.iter().map(|it| (iban(&it.2), it)));
        let paid_for_another = |(own, account): &(CashOut, BankAccount)| {
            let last = by_iban.get(iban(account)).copied();
            last.filter(|it| self.owner(&it.1) != self.owner(own))
        };
        let others = payments.iter().filter_map(|it| paid_for_another(it)).map(|it| &*it.1.member);
        let others = accounts_of(&others.collect())?;
        let doubt = |payment @ (own, account): &(CashOut, BankAccount)| {
            if self.changing.contains(&own.member) {
                return Some("a pending proposal changes who has this id".into());
            } else if let Some(other) = self.later_holders.get(&own.number) {
                return Some(format!("this address has since been given to member {other:?}"));
            } else if let Some((run, earlier, last)) = by_address.get(&own.address)
                && self.owner(earlier) != self.owner(own)
                && iban(last) != iban(account)
            {
                return Some(format!(
                    "in run {run:?} this address was that of member {:?}",
                    earlier.member
                ));
            }
            if let Some((run, _, last)) = by_owner.get(&self.owner(own)) {
                if iban(last) == iban(account) {
                    return None;
                } else if likeness(last.parts()[0]) != likeness(account.parts()[0]) {
                    return Some(format!("run {run:?} paid them under another name and IBAN"));
                }
            }
            let (run, CashOut { member, .. }, _) = paid_for_another(payment)?;
            let is_joint = *member != own.member
                && others.get(member).is_some_and(|it| iban(it) == iban(account));
            (!is_joint).then(|| format!("in run {run:?} this IBAN was that of member {member:?}"))
        };
        Ok(payments.iter().filter_map(|&it| Some((&it.0, doubt(it)?))).collect())
    }
}

fn iban(account: &BankAccount) -> &str {
    account.parts()[1]
}

async fn changing_ids(reader: &Reader) -> anyhow::Result<BTreeSet<String>> {
    let mut ids = BTreeSet::new();
    let note = |change: &Change| {
        match change {
            Change::Add(Member { id, .. }) | Change::Readmit { member: Member { id, .. }, .. } => {
                ids.insert(id.clone())
            }
            Change::Remove { id } | Change::Leave { id } | Change::Correct { id, .. } => {
                ids.insert(id.clone())
            }
            Change::Rename { id, new_id } => ids.insert(id.clone()) | ids.insert(new_id.clone()),
            _ => false,
        };
    };
    reader.each_pending_change(note).await?;
    Ok(ids)
}

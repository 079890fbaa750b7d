//! The changes of the register that await approval.

use std::collections::HashMap;

use marrowgate_types::Address;

use crate::{
    Change, Error, Member, Payee, Reader, RegisterAction, Who, proposed_batch, proposed_import,
};

impl Reader {
    /// Shows `note` each change that a pending proposal is known to make.
    pub async fn each_pending_change(&self, mut note: impl FnMut(&Change)) -> Result<(), Error> {
        for proposal in self.proposals_of(self.treasury().register).await? {
            match &proposal.action {
                RegisterAction::Amend(changes) => changes.iter().for_each(&mut note),
                RegisterAction::Batch(batch) => {
                    let batch = proposed_batch(self, batch).await?;
                    batch.iter().flat_map(|it| &it.changes).for_each(&mut note);
                }
                action => {
                    let import = proposed_import(self, action).await?;
                    import.iter().flat_map(|it| it.changes().1).for_each(|it| note(&it));
                }
            }
        }
        Ok(())
    }

    /// Those of these ids that a pending proposal gives to someone else than the member or leaver whom they
    /// mean now, each with that one's address.
    pub(crate) async fn passing_ids(
        &self,
        ids: impl Iterator<Item = &str>,
    ) -> Result<HashMap<String, Address>, Error> {
        let mut given = HashMap::new();
        self.each_pending_change(|change| match change {
            Change::Add(Member { id, address, .. })
            | Change::Readmit { member: Member { id, address, .. }, .. } => {
                given.insert(id.clone(), Who::Address(*address));
            }
            Change::Rename { id, new_id } => _ = given.insert(new_id.clone(), Who::Id(id.clone())),
            _ => {}
        })
        .await?;
        let ids = Vec::from_iter(ids.filter(|&id| given.contains_key(id)));
        let mut passing = HashMap::new();
        for (id, payee) in ids.iter().zip(self.each_payee(&ids).await?) {
            let Payee::At(now) = payee else { continue };
            let then = match &given[*id] {
                Who::Address(address) => Some(*address),
                who => self.member(who).await?.map(|it| it.address),
            };
            passing.extend((then != Some(now)).then(|| ((*id).to_owned(), now)));
        }
        Ok(passing)
    }
}

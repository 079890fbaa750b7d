//! The changes of the register that await approval.

use std::collections::{HashMap, HashSet};

use marrowgate_types::Address;

use crate::{
    Cause, Change, Error, Member, Payee, Reader, RegisterAction, proposed_batch, proposed_import,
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

    /// Those of these ids that are a leaver's, and that a pending proposal adds at another address, each
    /// with the leaver's address.
    pub(crate) async fn passing_ids(
        &self,
        ids: impl Iterator<Item = &str>,
    ) -> Result<HashMap<String, Address>, Error> {
        let former = self.former().await?;
        let left = former.iter().filter(|it| it.cause == Cause::Left).map(|it| &*it.id);
        let left = HashSet::<_>::from_iter(left);
        let ids = Vec::from_iter(ids.filter(|id| left.contains(id)));
        let mut passing = HashMap::new();
        if ids.is_empty() {
            return Ok(passing);
        }
        let mut payees =
            HashMap::<_, _>::from_iter(ids.iter().copied().zip(self.each_payee(&ids).await?));
        self.each_pending_change(|change| match change {
            // Only a present member can be taken out, and adding their id again just moves them.
            Change::Remove { id } => {
                payees.remove(id.as_str());
            }
            Change::Add(Member { id, address, .. }) => {
                if let Some(&Payee::At(leavers)) = payees.get(id.as_str())
                    && leavers != *address
                {
                    passing.insert(id.clone(), leavers);
                }
            }
            _ => {}
        })
        .await?;
        Ok(passing)
    }
}

//! Accounts for a change of a few members, which must not be those of another that awaits approval.
//!
//! A member to whom a pending proposal gives an account gets that one again, so officers who run the
//! same command approve the same proposal.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use marrowgate_types::Address;

use crate::accounts::lacks_address;
use crate::batch::read_excerpt;
use crate::restarts::end_of_stretch;
use crate::{
    Error, MAX_BATCH_CHANGES, Member, Reader, Register, RegisterAction, account_number,
    give_accounts,
};

/// The numbers of the accounts that have been invited. A range with no end is left out: it has links only
/// for those who were members then.
pub(crate) async fn invited_accounts(reader: &Reader) -> Result<Vec<RangeInclusive<u32>>, Error> {
    let batches = reader.client().invitations(reader.treasury().register).await?;
    let ranges = batches.iter().flat_map(|it| &it.members).filter(|it| it.1 < u32::MAX);
    Ok(ranges.map(|&(first, last)| first..=last).collect())
}

/// The accounts that the register has never had.
pub struct NewAccounts {
    guardian: Address,
    /// Those that pending proposals give, by the member's id.
    proposed: HashMap<String, Address>,
    /// From this number on, none of the present stretch is used, proposed or invited.
    lowest_free: u32,
}

impl NewAccounts {
    /// Reads them from the register and its pending proposals.
    pub async fn read(reader: &Reader) -> Result<Self, Error> {
        let (guardian, mut changes) = (reader.treasury().register, Vec::new());
        for proposal in reader.proposals_of(guardian).await? {
            match proposal.action {
                RegisterAction::Amend(few) => changes.extend(few),
                RegisterAction::Batch(batch) => {
                    let pieces = reader.pieces(batch.first, MAX_BATCH_CHANGES).await?;
                    changes.extend(pieces.into_iter().flat_map(|piece| piece.changes));
                }
                _ => {}
            }
        }
        let mut holders = BTreeMap::new();
        for change in changes {
            if let Some((id, address)) = change.arrival()
                && account_number(guardian, address).is_some()
            {
                holders.entry(address).or_insert(id.to_owned());
            }
        }
        let (known, _) =
            read_excerpt(reader, &[], &Vec::from_iter(holders.keys().copied())).await?;
        let (members, former) = (known.members.iter(), known.former.iter());
        for used in members.map(|it| it.address).chain(former.map(|it| it.address)) {
            holders.remove(&used);
        }
        // Whoever holds a link to an account can claim it, though the register has never had it.
        let invited = invited_accounts(reader).await?.into_iter().map(|it| *it.end());
        let numbers = holders.keys().filter_map(|&it| account_number(guardian, it));
        let spans = reader.account_spans().await?;
        let (own, firsts) =
            (&spans[spans.len() - 1], Vec::from_iter(spans.iter().map(|it| it.start)));
        let stretch = own.start..end_of_stretch(&firsts, own.start);
        let highest = numbers.chain(invited).filter(|it| stretch.contains(it)).max();
        let lowest_free = own.end.max(highest.map_or(0, |it| it.saturating_add(1)));
        let proposed = holders.into_iter().map(|(address, id)| (id, address)).collect();
        Ok(Self { guardian, proposed, lowest_free })
    }

    /// The account for one member, which no other then gets.
    pub fn for_member(&mut self, id: &str) -> Address {
        self.proposed.get(id).copied().unwrap_or_else(|| {
            self.lowest_free += 1;
            Address::of_member(self.guardian, self.lowest_free - 1)
        })
    }

    /// `sheet` with an address in every row. `register` has the members whom it concerns.
    pub(crate) fn give(&self, register: &Register, sheet: &[Member]) -> Vec<Member> {
        let mut given =
            give_accounts(self.guardian, register, sheet, self.lowest_free).into_owned();
        let held = HashSet::<_>::from_iter(register.members.iter().map(|it| it.address));
        for (row, _) in given.iter_mut().zip(sheet).filter(|(_, asked)| lacks_address(asked)) {
            let is_new = !held.contains(&row.address);
            if let Some(&address) = self.proposed.get(&row.id).filter(|_| is_new) {
                row.address = address;
            }
        }
        given
    }
}

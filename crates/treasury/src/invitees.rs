//! Every account that a register has had, for an invitation of all.
//!
//! When an invitation expires, the board may empty each account that it covers. So the accounts that it
//! covers and those that get a link both come from this one list. No import gives a joiner any of them.

use crate::{Error, Reader, account_number};

/// The accounts, each with a name for whoever has it or had it last.
#[derive(Default)]
pub struct Invitees {
    /// An account's number, and the length and the start of its name. The numbers rise.
    accounts: Vec<(u32, u8, usize)>,
    names: String,
}

impl Invitees {
    /// Reads them. `progress` hears how many accounts of how many have been read.
    pub async fn read(reader: &Reader, mut progress: impl FnMut(u64, u64)) -> Result<Self, Error> {
        let (mut all, mut from, end) = (Self::default(), Some(1), reader.next_account().await?);
        while let Some(first) = from {
            progress((first.min(end) - 1).into(), (end - 1).into());
            let (page, next) = reader.account_holders(first).await?;
            page.iter().for_each(|(number, member)| all.push(*number, &member.id));
            from = next;
        }
        // Read last, so that it has whoever has left meanwhile.
        let present = all.accounts.len();
        for former in reader.former().await? {
            if let Some(number @ 1..) = account_number(reader.treasury().register, former.address)
                && all.accounts[..present].binary_search_by_key(&number, |it| it.0).is_err()
            {
                // The bare id may be a newcomer's by now, who must not be sent this link.
                all.push(number, &format!("{} (former)", former.id));
            }
        }
        all.accounts.sort_unstable();
        Ok(all)
    }

    fn push(&mut self, number: u32, name: &str) {
        let length = name.len().try_into().expect("an id is short");
        self.accounts.push((number, length, self.names.len()));
        self.names.push_str(name);
    }

    /// Each account's number and name, in the order of the numbers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u32, &str)> {
        let name = |length: u8, start| &self.names[start..][..length.into()];
        self.accounts.iter().map(move |&(number, length, start)| (number, name(length, start)))
    }
}

//! Every account that a register has had, for an invitation of all.
//!
//! When an invitation expires, the board may empty each account that it covers. So the accounts that it
//! covers and those that get a link both come from this one list. No import gives a joiner any of them.

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Error, Former, Reader, Who, account_number};

const LOOKUPS_AT_ONCE: usize = 16;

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
        let (mut all, mut from) = (Self::default(), Some(1));
        let total: u64 = reader.account_spans().await?.iter().map(|it| it.len() as u64).sum();
        while let Some(first) = from {
            progress(total.min(all.accounts.len() as u64), total);
            let (page, next) = reader.account_holders(first).await?;
            page.iter().for_each(|(number, member)| all.push(*number, &member.id));
            from = next;
        }
        // Read last, so that it has whoever has left meanwhile.
        let present = all.accounts.len();
        let left = reader.former().await?.into_iter().filter_map(|former| {
            let number = account_number(reader.treasury().register, former.address)?;
            let is_held = all.accounts[..present].binary_search_by_key(&number, |it| it.0).is_ok();
            (number > 0 && !is_held).then_some((number, former))
        });
        let lookups = Vec::from_iter(left)
            .into_iter()
            .map(async |(number, former)| Ok::<_, Error>((number, name_of(reader, former).await?)));
        let names: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        names.iter().for_each(|(number, name)| all.push(*number, name));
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

/// The name of an account that its member has left. The id that they had then may be another's by now, who must
/// not be sent its link. So it has their present id, and names a leaver's only while no other has had that since.
async fn name_of(reader: &Reader, Former { address, id, .. }: Former) -> Result<String, Error> {
    let owner = reader.identity(&Who::Address(address)).await?;
    if let Some(member) = owner.as_ref().and_then(|it| it.member.as_ref()) {
        return Ok(format!("{} (former)", member.id));
    }
    let latest = reader.identity(&Who::Id(id.clone())).await?;
    Ok(match latest.map(|it| it.number) == owner.map(|it| it.number) {
        true => format!("{id} (former)"),
        false => format!("a leaver whose id was {id} (former)"),
    })
}

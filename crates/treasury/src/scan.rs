//! Reading the register straight from its storage, which costs a node a fifth of what its views do.

use std::collections::HashSet;

use borsh::BorshDeserialize;
use marrowgate_client::api::CallRequest;
use marrowgate_types::{Address, Hash, Height};

use crate::{Error, Member, Reader, Summary};

/// What comes before an address in the keys of the register's members. In every release, their values
/// begin with the shares and the id.
const HOLDINGS: &[u8] = b"h";
/// What comes before half of an id's hash in the keys of the ids under which a member was taken out.
const TRACES: &[u8] = b"l";

/// The ids under which a member was ever taken out of the register.
pub(crate) struct LeftIds(HashSet<[u8; 16]>);

impl LeftIds {
    pub(crate) fn has(&self, id: &str) -> bool {
        !self.0.is_empty() && self.0.contains(&Hash::of(id.as_bytes()).0[..16])
    }
}

impl Reader {
    /// Hands over every member in the order of their addresses, and keeps none. It gives their revision,
    /// unless the register has changed meanwhile. `progress` hears how many of how many have been read.
    pub async fn each_member(
        &self,
        mut visit: impl FnMut(Member),
        progress: impl FnMut(u64, u64),
    ) -> Result<Option<u64>, Error> {
        self.each_numbered_member(|member, _| visit(member), progress).await
    }

    /// The same with each member's number, unless the first release wrote their row.
    pub(crate) async fn each_numbered_member(
        &self,
        mut visit: impl FnMut(Member, Option<u64>),
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Option<u64>, Error> {
        let mut read = 0;
        let visit = |address: &[u8], mut holding: &[u8]| {
            let address = Address(address.try_into().ok()?);
            let (shares, id) = BorshDeserialize::deserialize(&mut holding).ok()?;
            visit(
                Member { id, address, shares },
                Option::deserialize(&mut holding).unwrap_or(None),
            );
            read += 1;
            Some(())
        };
        let progress = |read: u64, it: &Summary| progress(it.members.min(read), it.members);
        let Some(summary) = self.scan(HOLDINGS, visit, progress).await? else { return Ok(None) };
        // An upgrade by the board may have moved the members elsewhere.
        if read != summary.members {
            return Err(Error::BadReply("storage".into()));
        }
        Ok(summary.unfinished_import().is_none().then_some(summary.revision))
    }

    /// Those ids, and their revision unless the register has changed meanwhile.
    pub(crate) async fn left_ids(&self) -> Result<(Option<u64>, LeftIds), Error> {
        let mut keys = HashSet::new();
        let visit = |key: &[u8], _: &[u8]| key.try_into().ok().map(|key| _ = keys.insert(key));
        let summary = self.scan(TRACES, visit, |_, _| ()).await?;
        Ok((summary.map(|it| it.revision), LeftIds(keys)))
    }

    /// Hands over the rest of each key that has `prefix`, and its value. It gives the register's summary if
    /// every page is of a height at which that held, which a node that lags may not answer from.
    async fn scan(
        &self,
        prefix: &'static [u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
        mut progress: impl FnMut(u64, &Summary),
    ) -> Result<Option<Summary>, Error> {
        let fetch = |from: Vec<u8>| {
            let (client, register) = (self.client().clone(), self.treasury().register);
            // A task of its own, so that the node makes the next page while this one is visited.
            tokio::spawn(async move { client.storage(register, prefix, &from).await })
        };
        let (first, summary) = self.dated_summary().await?;
        let (mut lowest, mut highest) = (first, first);
        let (mut read, mut next) = (0, Some(fetch(Vec::new())));
        while let Some(fetching) = next {
            let mut page = fetching.await.expect("fetching a page does not panic")?;
            next = page.next.take().map(fetch);
            (lowest, highest) = (lowest.min(page.height), highest.max(page.height));
            let visited = page.each(|key, value| {
                read += 1;
                visit(key.strip_prefix(prefix)?, value)
            });
            visited.ok_or_else(|| Error::BadReply("storage".into()))?;
            progress(read, &summary);
        }
        let (last, later) = self.dated_summary().await?;
        Ok((later == summary && first == lowest && highest <= last).then_some(summary))
    }

    async fn dated_summary(&self) -> Result<(Height, Summary), Error> {
        let request = CallRequest::new("summary", Vec::new());
        let view = self.client().view(self.treasury().register, &request).await?;
        let summary = borsh::from_slice(&view.output);
        Ok((view.height, summary.map_err(|_| Error::BadReply("summary".into()))?))
    }
}

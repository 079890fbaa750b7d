//! Finds the ids of a file that may mean another member, because spreadsheets drop and add leading zeros.
//!
//! An id's *twin* is the same number with more or fewer zeros, which another member has or had.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::list::{IDS_PER_VIEW, VIEWS_AT_ONCE};
use crate::sheet::changes::MAX_PADDED_DIGITS;
use crate::{Error, Payee, Reader};

/// A number, and how many digits it is written with.
type Spelling = (u64, usize);

fn spelling(id: &str) -> Option<Spelling> {
    let is_number = id.len() <= MAX_PADDED_DIGITS && id.bytes().all(|it| it.is_ascii_digit());
    Some((id.parse().ok().filter(|_| is_number)?, id.len()))
}

fn written((number, width): Spelling) -> String {
    format!("{number:0width$}")
}

fn others((number, own): Spelling) -> impl Iterator<Item = Spelling> {
    let least = number.checked_ilog10().unwrap_or(0) as usize + 1;
    (least..=MAX_PADDED_DIGITS).filter(move |&width| width != own).map(move |width| (number, width))
}

impl Reader {
    /// The twins of each of these ids that has any. `progress` hears how much of how much is searched.
    pub async fn twins(
        &self,
        ids: impl Iterator<Item = &str>,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<HashMap<String, Vec<String>>, Error> {
        let mut listed = Vec::from_iter(ids.filter_map(spelling));
        let count = |listed: &[Spelling]| listed.iter().flat_map(|&it| others(it)).count() as u64;
        // Reading a member takes about as long as looking one up.
        if count(&listed) > self.summary().await?.members {
            listed = self.written_otherwise(listed, &mut progress).await?;
        }
        let groups = listed.chunks(IDS_PER_VIEW / MAX_PADDED_DIGITS);
        let (total, mut done, mut twins) = (groups.len() as u64, 0, HashMap::new());
        let mut answers = stream::iter(groups).map(|it| self.twins_of(it)).buffered(VIEWS_AT_ONCE);
        while let Some(found) = answers.try_next().await? {
            twins.extend(found);
            done += 1;
            progress(done, total);
        }
        Ok(twins)
    }

    /// Those of `listed` whose number some member or leaver has in another spelling.
    async fn written_otherwise(
        &self,
        mut listed: Vec<Spelling>,
        progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Spelling>, Error> {
        listed.sort_unstable();
        let mut found = Vec::<Spelling>::new();
        let mut visit = |id: &str| {
            let Some((number, width)) = spelling(id) else { return };
            let later = listed[listed.partition_point(|it| it.0 < number)..].iter();
            found.extend(later.take_while(|it| it.0 == number).filter(|it| it.1 != width).copied());
        };
        self.each_member(|member| visit(&member.id), progress).await?;
        self.former().await?.iter().for_each(|it| visit(&it.id));
        Ok(found)
    }

    async fn twins_of(&self, listed: &[Spelling]) -> Result<HashMap<String, Vec<String>>, Error> {
        let all = listed.iter().flat_map(|&it| others(it).chain([it]));
        let ids = Vec::from_iter(all.map(written));
        let (_, payees) =
            self.payees(None, &Vec::from_iter(ids.iter().map(String::as_str))).await?;
        let plain = |payee| if let Payee::Latest(it) = payee { Payee::At(it) } else { payee };
        let mut known = HashMap::<_, _>::from_iter(ids.iter().zip(payees.into_iter().map(plain)));
        known.retain(|_, payee| *payee != Payee::Unknown);
        let of = |&own: &Spelling| {
            let payee = known.get(&written(own))?;
            let is_anothers = |id: &String| known.get(id).is_some_and(|it| it != payee);
            let twins = Vec::from_iter(others(own).map(written).filter(is_anothers));
            (!twins.is_empty()).then(|| (written(own), twins))
        };
        Ok(listed.iter().filter_map(of).collect())
    }
}

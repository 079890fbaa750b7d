//! Plans changes to some members from their rows alone, and sends a plan as one batch.
//!
//! The whole register is read only to check [`joiners`], and to find the [twins](crate::twins) of ids that
//! have very many spellings.

mod joiners;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures_util::future::try_join_all;
use marrowgate_treasury_types::MAX_PIECE_BYTES;
use marrowgate_types::{Address, Call, Hash, encode};

use crate::accounts::{account_number, lacks_address};
use crate::people::{People, Removal, Written};
use crate::reader::ATTEMPTS;
use crate::sheet::changes::{RowWish, Wished};
use crate::sheet::{BadRows, Mistake, stands_for_none};
use crate::taken_out::TakenOut;
use crate::twins::is_number;
use crate::{
    BadMembers, Batch, Cause, Change, Difference, Digest, Error, Former, ImportPlan,
    MAX_BATCH_CHANGES, Member, NEW_ACCOUNT, NewAccounts, Payee, Piece, Reader, Register, Sender,
    Totals, Treasury, UNSTATED, Vouched, check_payable,
};

/// How many ids, or addresses, one view looks up.
pub(crate) const NAMES_PER_VIEW: usize = 500;

/// An import's changes as the pieces of a batch.
#[derive(Debug, Clone)]
pub struct BatchPlan {
    /// What the officers approve.
    pub batch: Batch,
    pieces: Vec<Piece>,
}

impl BatchPlan {
    /// The batch of a plan, unless that has no changes or too many. It `is_whole` if the plan is of a whole sheet.
    pub fn of(plan: &ImportPlan, is_whole: bool) -> Option<Self> {
        let (revision, changes) = plan.changes();
        let changes = Vec::from_iter(changes.take(MAX_BATCH_CHANGES + 1));
        Self::of_changes(changes, revision, is_whole)
    }

    /// The same for changes that were worked out from this `revision`.
    pub fn of_changes(changes: Vec<Change>, revision: u64, is_whole: bool) -> Option<Self> {
        let count = Some(changes.len()).filter(|it| (1..=MAX_BATCH_CHANGES).contains(it))?;
        let (mut pieces, mut bytes) = (Vec::<Piece>::new(), 0);
        for change in changes {
            let length = borsh::object_length(&change).expect("a change has a length");
            match pieces.last_mut().filter(|_| bytes + length <= MAX_PIECE_BYTES) {
                Some(piece) => piece.changes.push(change),
                None => {
                    pieces.push(Piece { changes: vec![change], next: None });
                    bytes = 0;
                }
            }
            bytes += length;
        }
        let link = |next, piece: &mut Piece| {
            piece.next = next;
            Some(hash_of(piece))
        };
        let first = pieces.iter_mut().rev().fold(None, link)?;
        Some(Self { batch: Batch { first, changes: count as u32, revision, is_whole }, pieces })
    }

    /// The short calls that upload it. Any order will do, and so will repeats.
    pub fn calls(&self, treasury: Treasury) -> impl ExactSizeIterator<Item = Call> {
        self.pieces.iter().map(move |piece| treasury.upload(piece))
    }

    /// Uploads it, from the first piece that the register lacks. `progress` hears how many of how many are in.
    pub async fn upload(
        &self,
        sender: Sender<'_>,
        reader: &Reader,
        progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let present = reader.pieces(self.batch.first, self.pieces.len()).await?.len();
        let missing = self.calls(reader.treasury()).skip(present);
        sender.in_passing().send_stages(&[missing.len()], missing, progress).await
    }
}

fn hash_of(piece: &Piece) -> Digest {
    Hash::of(&encode(piece)).0
}

/// What it takes to make the rows that are `wished` for, or nothing if they are so. A row of totals would join like
/// any other, so the caller must check the plan against the totals that the importer has stated.
pub async fn plan_changes(
    reader: &Reader,
    wished: &[Wished],
    undo: &[u64],
    vouched: Vouched,
) -> Result<Option<ImportPlan>, Error> {
    let mut wished = wished.to_vec();
    if !undo.is_empty() {
        let bare = wished.iter().filter(|it| it.is_bare()).map(|it| &*it.id);
        let back = TakenOut::read(reader, undo).await?.returning(reader, bare).await?;
        for Wished { id, wish, .. } in &mut wished {
            if let RowWish::Set { address: address @ None, .. } = wish {
                *address = back.get(id).copied();
            }
        }
    }
    let wished = &wished[..];
    let payees = reader.each_payee(&Vec::from_iter(wished.iter().map(|row| &*row.id))).await?;
    let unknown = wished.iter().zip(&payees).filter(|it| *it.1 == Payee::Unknown).map(|it| it.0);
    let joining = HashSet::from_iter(
        unknown.filter(|row| row.is_bare() && !row.removes()).map(|row| &*row.id),
    );
    let respelt = joiners::respelt(reader, &joining).await?;
    let spellings = other_spellings(reader, wished, respelt).await?;
    let removed = removed_addresses(wished, &payees);
    let ids = wished.iter().map(|row| &row.id).chain(spellings.values().flatten());
    let ids = Vec::from_iter(ids.map(String::as_str));
    let addresses = wished.iter().filter_map(Wished::address);
    let addresses = Vec::from_iter(addresses.chain(removed.iter().map(|it| it.1)));
    let (register, totals) = read_excerpt(reader, &ids, &addresses).await?;
    check_removals(&register, wished, &removed)?;
    check_new_accounts(&register, reader.treasury().register, wished)?;
    let sheet = apply(&register, wished)?;
    let fund = reader.treasury().fund;
    let sheet = match sheet.iter().any(lacks_address) {
        true => NewAccounts::read(reader).await?.give(&register, &sheet),
        false => sheet,
    };
    check_payable(reader.client(), &sheet).await?;
    if let Some(Member { id, .. }) = sheet.iter().find(|row| row.address == fund) {
        return Err(BadMembers::Strands { id: id.clone(), what: "the treasury's own" }.into());
    }
    match ImportPlan::between(&register, &sheet) {
        Ok(plan) => {
            check_people(&plan, &register, wished, &spellings, vouched)?;
            check_known_ids(reader, &plan, (wished, &payees), undo).await?;
            Ok(Some(plan.within(totals)).filter(|it| it.difference() != Difference::default()))
        }
        Err(BadMembers::Retired(retired)) => {
            let mut bad_rows = BadRows::default();
            for former in &retired {
                let rows = wished.iter().filter(|row| row.address() == Some(former.address));
                rows.for_each(|row| {
                    bad_rows.add(row.line, Mistake::RetiredAddress(former.clone()))
                });
            }
            bad_rows.check()?;
            Err(BadMembers::Retired(retired).into())
        }
        Err(error) => Err(error.into()),
    }
}

/// Refuses each row that joins under an id which may still mean someone else.
async fn check_known_ids(
    reader: &Reader,
    plan: &ImportPlan,
    (wished, payees): (&[Wished], &[Payee]),
    undo: &[u64],
) -> Result<(), Error> {
    let known = wished.iter().zip(payees).filter(|it| *it.1 != Payee::Unknown).map(|it| it.0);
    let written = HashMap::<_, _>::from_iter(known.filter_map(|row| match row.wish {
        RowWish::Set { address, .. } => Some((&*row.id, address.unwrap_or(UNSTATED))),
        RowWish::Remove { .. } => None,
    }));
    let mut joiners = plan.review().rows.iter().filter(|it| it.before().is_none());
    if !joiners.any(|it| it.after().is_some_and(|new| written.contains_key(&*new.id))) {
        return Ok(());
    }
    let written = |id: &str| written.get(id).copied().unwrap_or(UNSTATED);
    TakenOut::read(reader, undo).await?.check(reader, plan, written).await
}

/// The addresses that each row which removes someone points to: the one that it states, and the one at
/// which the last member with its id is paid.
fn removed_addresses<'a>(wished: &'a [Wished], payees: &[Payee]) -> Vec<(&'a Wished, Address)> {
    let mut all = Vec::new();
    for (row, &payee) in wished.iter().zip(payees) {
        let RowWish::Remove { address: stated } = row.wish else { continue };
        let by_id = if let Payee::At(address) = payee { Some(address) } else { None };
        all.extend(stated.into_iter().chain(by_id.filter(|_| by_id != stated)).map(|it| (row, it)));
    }
    all
}

/// Refuses each removal that may mean someone other than the member who has its id now, if any has.
fn check_removals(
    register: &Register,
    wished: &[Wished],
    removed: &[(&Wished, Address)],
) -> Result<(), Error> {
    let (addresses, holders): (HashMap<_, _>, HashMap<_, _>) =
        register.members.iter().map(|it| ((&it.id, it.address), (it.address, &it.id))).unzip();
    let (listed, mut bad_rows) =
        (BTreeSet::from_iter(wished.iter().map(|it| &it.id)), BadRows::default());
    for &(Wished { line, id, .. }, meant) in removed {
        match (addresses.get(id), holders.get(&meant)) {
            (Some(&address), _) if address != meant => {
                bad_rows.add(*line, Mistake::OtherAddress { id: id.clone(), address });
            }
            // The sheet that corrected the id has both rows, and may be run again.
            (None, Some(&now)) if !listed.contains(now) => {
                bad_rows.add(*line, Mistake::StillMember { id: id.clone(), now: now.clone() });
            }
            _ => {}
        }
    }
    Ok(bad_rows.check()?)
}

/// Refuses each row that says `new` for a member who has one of `guardian`'s accounts, and changes their
/// shares. It is no rerun, and may be a joiner's who would get that account.
fn check_new_accounts(
    register: &Register,
    guardian: Address,
    wished: &[Wished],
) -> Result<(), Error> {
    let holders =
        register.members.iter().filter(|it| account_number(guardian, it.address).is_some());
    let held: HashMap<_, _> = holders.map(|it| (&it.id, it.shares)).collect();
    let mut bad_rows = BadRows::default();
    for Wished { line, id, wish } in wished {
        if let RowWish::Set { address: Some(NEW_ACCOUNT), shares: Some(shares) } = *wish
            && held.get(id).is_some_and(|&held| held != shares)
        {
            bad_rows.add(*line, Mistake::NotNew(id.clone()));
        }
    }
    Ok(bad_rows.check()?)
}

/// By the id of each row without an address, the other ids that a program may have turned into it.
type Spellings<'a> = HashMap<&'a str, Vec<String>>;

async fn other_spellings<'a>(
    reader: &Reader,
    wished: &'a [Wished],
    of_joiners: BTreeSet<(&'a str, String)>,
) -> Result<Spellings<'a>, Error> {
    let rows = Vec::from_iter(wished.iter().filter(|row| row.is_bare()));
    let mut pairs =
        reader.known_pairs(rows.iter().map(|row| &*row.id).collect(), |_, _| ()).await?;
    for row in rows.iter().filter(|row| !is_number(&row.id)) {
        // Text that is copied from a web page may have spaces that do not break.
        let spaced = Vec::from_iter(row.id.split_whitespace()).join(" ");
        pairs.extend(row.same_numbers().into_iter().chain([spaced]).map(|other| (&*row.id, other)));
    }
    let mut spellings = Spellings::new();
    for (id, other) in pairs.into_iter().chain(of_joiners).filter(|(id, other)| id != other) {
        spellings.entry(id).or_default().push(other);
    }
    Ok(spellings)
}

/// Refuses each row that may be someone else, or nobody. The excerpt of the `register` has all the `spellings`.
fn check_people(
    plan: &ImportPlan,
    register: &Register,
    wished: &[Wished],
    spellings: &Spellings<'_>,
    vouched: Vouched,
) -> Result<(), Error> {
    let (rows, mut bad_rows) = (&plan.review().rows, BadRows::default());
    let (people, sheet) = (People::of(rows, Removal::Stated, vouched), rows.sides().sheet());
    let pairs: HashMap<_, _> =
        rows.pairs().filter_map(|it| Some((sheet.id(it.row()?), it))).collect();
    let present = BTreeSet::from_iter(register.members.iter().map(|it| &*it.id));
    let listed = BTreeSet::from_iter(wished.iter().map(|it| &*it.id));
    for row in wished {
        let id = &*row.id;
        let joins = !row.removes() && !present.contains(id);
        // Two members who each have a row are told apart by that.
        let may_be_meant =
            |other: &&str| present.contains(other) && (joins || !listed.contains(other));
        let twin = spellings.get(id).into_iter().flatten().map(String::as_str).find(may_be_meant);
        let written = Written { id, is_bare: row.is_bare(), pair: pairs.get(id).copied(), twin };
        if let Some(why) = people.doubt(&written) {
            bad_rows.add(row.line, Mistake::Unsure(why));
        }
    }
    Ok(bad_rows.check()?)
}

/// The rows of an excerpt of the register, once they are as `wished`.
fn apply(register: &Register, wished: &[Wished]) -> Result<Vec<Member>, Error> {
    let mut rows: BTreeMap<_, _> = register.members.iter().map(|it| (&it.id, it.clone())).collect();
    let left = register.former.iter().filter(|it| matches!(it.cause, Cause::Left | Cause::Removed));
    let (left, mut bad_rows) = (BTreeSet::from_iter(left.map(|it| &it.id)), BadRows::default());
    for Wished { line, id, wish } in wished {
        let old = rows.remove(id);
        let mut refuse = |mistake| bad_rows.add(*line, mistake);
        let &RowWish::Set { address, shares } = wish else {
            if old.is_none() && !left.contains(id) {
                refuse(Mistake::UnknownMember(id.clone()));
            }
            continue;
        };
        if old.is_none() && stands_for_none(id) {
            refuse(Mistake::NoId(id.clone()));
        }
        let Some(shares) = shares.or(old.as_ref().map(|old| old.shares)) else {
            refuse(Mistake::Empty("shares"));
            continue;
        };
        let address = address.or(old.map(|old| old.address)).unwrap_or(UNSTATED);
        rows.insert(id, Member { id: id.clone(), address, shares });
    }
    let mut holders = HashMap::<_, Vec<_>>::new();
    rows.values().for_each(|row| holders.entry(row.address).or_default().push(&row.id));
    for row in wished {
        let same = row.address().and_then(|address| holders.get(&address)).into_iter().flatten();
        if let Some(&other) = same.into_iter().find(|&&other| *other != row.id) {
            bad_rows.add(row.line, Mistake::TakenAddress(other.clone()));
        }
    }
    bad_rows.check()?;
    Ok(rows.into_values().collect())
}

/// What one revision of the register holds on these ids and addresses, and its totals.
pub(crate) async fn read_excerpt(
    reader: &Reader,
    ids: &[&str],
    addresses: &[Address],
) -> Result<(Register, Totals), Error> {
    for _ in 0..ATTEMPTS {
        let summary = reader.summary().await?;
        if summary.unfinished_import().is_some() {
            return Err(Error::HalfLoaded);
        }
        let by_id = ids.chunks(NAMES_PER_VIEW).map(|ids| (ids, &[][..]));
        let asked =
            by_id.chain(addresses.chunks(NAMES_PER_VIEW).map(|addresses| (&[][..], addresses)));
        let mut parts =
            try_join_all(asked.map(|(ids, addresses)| reader.excerpt(ids, addresses))).await?;
        // An id brings its earlier address along, which would seem vacant without its present holder.
        let known = BTreeSet::from_iter(addresses);
        let earlier = parts.iter().flat_map(|part| &part.former).map(|it| it.address);
        let earlier = Vec::from_iter(earlier.filter(|it| !known.contains(it)));
        let holders = earlier.chunks(NAMES_PER_VIEW).map(|it| reader.excerpt(&[], it));
        parts.extend(try_join_all(holders).await?);
        if parts.iter().all(|part| part.revision == summary.revision) {
            let (mut members, mut former) = (BTreeMap::new(), BTreeMap::new());
            for part in parts {
                members.extend(part.members.into_iter().map(|it: Member| (it.address, it)));
                former.extend(part.former.into_iter().map(|it: Former| (it.address, it)));
            }
            let (members, former) =
                (members.into_values().collect(), former.into_values().collect());
            let totals = Totals { members: summary.members, shares: summary.total_shares };
            return Ok((Register { revision: summary.revision, members, former }, totals));
        }
    }
    Err(Error::KeepsChanging)
}

/// A batch that has been proposed.
pub struct Proposed {
    /// Its changes.
    pub changes: Vec<Change>,
    /// The import that has exactly those changes, if there is one now. A batch that was made by hand, or
    /// whose members have changed, may have none.
    pub plan: Option<ImportPlan>,
}

/// Reads a batch back, unless its pieces are not all there or do not have the stated count.
pub async fn proposed_batch(reader: &Reader, batch: &Batch) -> Result<Option<Proposed>, Error> {
    let (mut changes, mut next) = (Vec::new(), Some(batch.first));
    for piece in reader.pieces(batch.first, MAX_BATCH_CHANGES).await? {
        if next != Some(hash_of(&piece)) {
            return Err(Error::BadReply("pieces".into()));
        }
        next = piece.next;
        changes.extend(piece.changes);
    }
    if next.is_some() || changes.len() != batch.changes as usize {
        return Ok(None);
    }
    let ids = BTreeSet::from_iter(changes.iter().filter_map(Change::member));
    let addresses = Vec::from_iter(changes.iter().filter_map(|it| Some(it.arrival()?.1)));
    let plan = match read_excerpt(reader, &Vec::from_iter(ids), &addresses).await {
        Ok((register, totals)) => replan(&register, &changes).map(|plan| plan.within(totals)),
        Err(Error::HalfLoaded) => None,
        Err(error) => return Err(error),
    };
    Ok(Some(Proposed { changes, plan }))
}

/// The plan that has exactly these `changes` of an excerpt of the register.
fn replan(register: &Register, changes: &[Change]) -> Option<ImportPlan> {
    let mut rows: BTreeMap<_, _> = register.members.iter().map(|it| (&it.id, it.clone())).collect();
    for change in changes {
        match change {
            Change::Add(new) => _ = rows.insert(&new.id, new.clone()),
            Change::Remove { id } | Change::Leave { id } => _ = rows.remove(id),
            Change::SetShares { id, shares } => rows.get_mut(id)?.shares = *shares,
            _ => {}
        }
    }
    let plan = ImportPlan::between(register, &Vec::from_iter(rows.into_values()));
    plan.ok().filter(|plan| plan.changes().1.eq(changes.iter().cloned()))
}

//! From a list's rows by id to its chunks by address, and their upload.
//!
//! The chunks depend only on the rows and on the record date, and not on the order of the file. So
//! officers who each have a copy approve the same root, and an upload resumes with no local record.
//!
//! A row takes about 45 bytes here, and 28 more if its member has no account, and 12 more
//! if the list is so long that the whole register is read in place of looking up each id.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use marrowgate_treasury_types::{ListRows, MAX_LIST_CHUNK_BYTES};
use marrowgate_types::{Address, Amount, Call, Hash, Units};

use crate::accounts::in_order_of_joining;
use crate::addressed::Addressed;
use crate::batch::NAMES_PER_VIEW;
use crate::merkle::Tree;
use crate::sheet::{BadRows, Mistake, SheetErrors};
use crate::twins::{Holders, Twins};
use crate::{
    Ahead, Cause, Error, Fate, List, ListChunk, ListRow, NOBODY, Order, Part, Payee, PaymentKind,
    Reader, Sender, Treasury, Who, units,
};

/// How many ids one view looks up. The longest still fit its input.
pub(crate) const IDS_PER_VIEW: usize = 900;
pub(crate) const VIEWS_AT_ONCE: usize = 8;
/// Lookups that fail are lost, so for each so many rows they wait once more as long for a strained node.
const ROWS_PER_PATIENCE: u64 = 500_000;
/// A list with a row for one in so many members is looked up by reading the whole register.
const MEMBERS_PER_ROW: u64 = 4;
/// How often the ids are looked up again, if the register changes meanwhile.
const ATTEMPTS: usize = 5;
/// Each row with another's address takes two views to find, so the search ends at this many.
const MOST_OTHERS_ADDRESSES: usize = 100;
/// Stands for a row's address until that is known, and takes two bytes.
const UNKNOWN: Address = {
    let mut bytes = [0; 32];
    bytes[31] = 1;
    Address(bytes)
};

/// A list's rows as its file has them, each with a member's id.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Listed {
    /// For each row: its line in four bytes, the length of its id, the id, and the rest as in a chunk.
    bytes: Vec<u8>,
    starts: Vec<usize>,
    /// The sums of the amounts, of what is withheld and of what is retained.
    sums: [Amount; 3],
    /// The addresses that rows have beside their ids.
    stated: Addressed,
}

impl Listed {
    /// Adds a row, whose address is ignored. Its id and note must fit, and so must the sum of the amounts.
    pub fn push(&mut self, line: u32, id: &str, row: ListRow<'_>) {
        self.starts.push(self.bytes.len());
        self.bytes.extend(line.to_le_bytes());
        self.bytes.push(id.len().try_into().expect("an id is short"));
        self.bytes.extend(id.as_bytes());
        ListRow { address: UNKNOWN, ..row }.write(&NOBODY, &mut self.bytes);
        for (sum, part) in self.sums.iter_mut().zip([row.amount, row.withheld, row.retained]) {
            *sum += part;
        }
    }

    /// Notes that the last row has this address beside its id.
    pub fn state(&mut self, address: Address) {
        self.stated.push(address, self.starts.len() - 1);
    }

    /// How many rows it has.
    pub fn rows(&self) -> u64 {
        self.starts.len() as u64
    }

    /// The sum of their amounts.
    pub fn total(&self) -> Amount {
        self.sums[0]
    }

    /// The sums of what is withheld and of what is retained.
    pub fn deductions(&self) -> [Amount; 2] {
        [self.sums[1], self.sums[2]]
    }

    /// The hash of its rows.
    pub(crate) fn digest(&self) -> Hash {
        Hash::of(&self.bytes)
    }

    /// Their ids, in the file's order.
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.starts.iter().map(|&start| self.id(start))
    }

    fn line(&self, start: usize) -> usize {
        u32::from_le_bytes(self.bytes[start..].as_chunks().0[0]) as usize
    }

    fn id(&self, start: usize) -> &str {
        let id = &self.bytes[start + 5..][..self.bytes[start + 4].into()];
        str::from_utf8(id).expect("it was text")
    }

    fn row(&self, start: usize) -> ListRow<'_> {
        let rest = &self.bytes[start + 5 + usize::from(self.bytes[start + 4])..];
        ListRows::of(rest).next().expect("it was written as a row")
    }
}

/// What becomes of a row whose id two members have had.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SharedIds {
    /// It is refused.
    Refuse,
    /// It pays the later of them.
    PayLatest,
}

/// A list's rows, and what a reading of the whole register has found of them.
#[derive(Clone, Copy)]
struct Rows<'a, 'b> {
    listed: &'a Listed,
    holders: Option<&'b Holders>,
}

/// A list as the fund takes it.
pub struct ListPlan<'a> {
    order: Order,
    listed: &'a Listed,
    /// In the order of their addresses.
    rows: Addressed,
    /// The rows of each chunk.
    chunks: Vec<Range<usize>>,
    tree: Tree,
}

impl<'a> ListPlan<'a> {
    /// The plan of the list `id` on a chain whose first runs have that many units. `payees` are those of
    /// its rows, in the file's order, at this `revision` of the register.
    pub fn new(
        id: &str,
        listed: &'a Listed,
        (revision, payees): (u64, impl IntoIterator<Item = Payee>),
        first_run: Units,
    ) -> Result<Self, SheetErrors> {
        let mut placing = Placing::of(listed);
        placing.add((0..).zip(payees));
        placing.finish(id, revision, &Cut::Fitted(first_run))
    }

    /// Looks up the members. If an upload of these very rows has been begun or paid as `id`, it is that
    /// one's plan. `progress` hears how many rows of how many have been looked up.
    pub async fn read(
        reader: &Reader,
        id: &str,
        listed: &'a Listed,
        shared: SharedIds,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Self, Error> {
        let paid = reader.payment(id).await?.map(|payment| payment.order);
        let times = 1 + (listed.rows() / ROWS_PER_PATIENCE) as u32;
        let patience = reader.client().patience().saturating_mul(times);
        let reader =
            &Reader::new(&reader.client().clone().with_patience(patience), reader.treasury());
        let may_be_it = |order: &Order| {
            let PaymentKind::List(List { rows, withheld, retained, .. }) = order.kind else {
                return false;
            };
            (rows, [order.amount, withheld, retained]) == (listed.rows(), listed.sums)
                && paid.as_ref().is_none_or(|paid| paid == order)
        };
        let (twins, holders) = if listed.rows() * MEMBERS_PER_ROW >= reader.summary().await?.members
        {
            let (twins, holders) = reader.twins_and_holders(listed.ids(), &mut progress).await?;
            (Some(twins), holders)
        } else {
            (None, None)
        };
        let rows = Rows { listed, holders: holders.as_ref() };
        let mut begun = reader.uploads(id).await?;
        begun.sort_by_key(|upload| std::cmp::Reverse(upload.time_ms));
        for order in begun.iter().map(|upload| &upload.order).filter(|order| may_be_it(order)) {
            match Self::look_up(reader, id, rows, SharedIds::PayLatest, Some(order), &mut progress)
                .await
            {
                Ok(plan) if plan.order == *order => {
                    if paid.is_some() || plan.still_stands(reader, rows, &mut progress).await? {
                        return Ok(plan);
                    }
                }
                Ok(_) | Err(Error::Sheet(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if paid.is_some() {
            return Err(Error::PaidOtherwise(id.into()));
        }
        let twins = match twins {
            Some(twins) => twins,
            None => reader.twins(listed.ids(), &mut progress).await?,
        };
        refuse_doubtful_ids(reader, listed, shared, &twins).await?;
        refuse_others_addresses(reader, listed).await?;
        for _ in 1..ATTEMPTS {
            match Self::look_up(reader, id, rows, shared, None, &mut progress).await {
                Err(Error::KeepsChanging) => {}
                planned => return planned,
            }
        }
        Self::look_up(reader, id, rows, shared, None, &mut progress).await
    }

    /// Whether this unpaid upload is being paid or is before the board, or else was not revoked and has no
    /// id that has been two members'.
    async fn still_stands(
        &self,
        reader: &Reader,
        rows: Rows<'a, '_>,
        progress: &mut impl FnMut(u64, u64),
    ) -> Result<bool, Error> {
        if Ahead::read(reader).await?.payments.iter().any(|it| it.0 == self.order) {
            return Ok(true);
        }
        let (id, (proposal, _)) = (&self.order.id, reader.proposal_of(&self.order).await?);
        match reader.recorded_fate(Part::Fund, proposal).await? {
            Fate::Pending | Fate::Running | Fate::Done => return Ok(true),
            Fate::Revoked => return Ok(false),
            Fate::Lapsed | Fate::Unknown => {}
        }
        match Self::look_up(reader, id, rows, SharedIds::Refuse, None, progress).await {
            Err(Error::Sheet(_) | Error::KeepsChanging) => Ok(false),
            today => today.map(|_| true),
        }
    }

    async fn look_up(
        reader: &Reader,
        id: &str,
        Rows { listed, holders }: Rows<'a, '_>,
        shared: SharedIds,
        upload: Option<&Order>,
        progress: &mut impl FnMut(u64, u64),
    ) -> Result<Self, Error> {
        let (revision, _) = reader.payees(upload, &[]).await?;
        let (mut placing, mut is_placed) = (Placing::of(listed), vec![false; listed.starts.len()]);
        if let Some(Holders { rows, .. }) = holders.filter(|it| it.revision == revision) {
            for (address, row) in (0..rows.len()).map(|at| rows.get(at)) {
                placing.add(std::iter::once((row as u32, Payee::At(address))));
                is_placed[row] = true;
            }
        }
        let unplaced = (0..listed.rows() as u32).filter(|&row| !is_placed[row as usize]);
        let id_of = |row: u32| listed.id(listed.starts[row as usize]);
        // In the register's own order, a node reads each part of it once.
        let rows = Vec::from_iter(in_order_of_joining(&id_of, unplaced));
        let ask = |rows: &[u32]| {
            let (ids, rows) = (Vec::from_iter(rows.iter().copied().map(id_of)), rows.to_vec());
            async move { Ok::<_, Error>((rows, payees(reader, upload, &ids, shared).await?)) }
        };
        let mut answers = stream::iter(rows.chunks(IDS_PER_VIEW)).map(ask).buffered(VIEWS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let (asked, (answered_at, payees)) = answer?;
            if answered_at != revision {
                return Err(Error::KeepsChanging);
            } else if payees.len() != asked.len() {
                return Err(Error::BadReply("payees".into()));
            }
            placing.add(asked.into_iter().zip(payees));
            progress(placing.placed as u64, listed.rows());
        }
        Ok(placing.finish(id, revision, &Cut::read(reader, upload).await?)?)
    }

    /// The plan of rows that each [state](Listed::state) the address at which they are paid.
    pub(crate) fn addressed(
        id: &str,
        listed: &'a Listed,
        revision: u64,
        first_run: Units,
    ) -> Result<Self, SheetErrors> {
        let (rows, bad_rows) = (listed.stated.clone(), BadRows::default());
        Placing { listed, placed: rows.len(), rows, bad_rows }.finish(
            id,
            revision,
            &Cut::Fitted(first_run),
        )
    }

    /// The same rows, uploaded for another kind of order.
    pub(crate) fn for_order(self, order: Order) -> Self {
        Self { order, ..self }
    }

    /// What an order says of its rows.
    pub(crate) fn list(&self) -> List {
        self.order.kind.upload().expect("a plan's order has an upload")
    }

    /// The position in the file, the id and the rest of the row that is `at` this place among the addresses.
    pub(crate) fn row(&self, at: usize) -> (usize, &'a str, ListRow<'a>) {
        let (address, position) = self.rows.get(at);
        let start = self.listed.starts[position];
        (position, self.listed.id(start), ListRow { address, ..self.listed.row(start) })
    }

    /// Its rows in the order of their addresses.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (usize, &'a str, ListRow<'a>)> {
        (0..self.rows.len()).map(|at| self.row(at))
    }

    /// What the officers approve.
    pub fn order(&self) -> &Order {
        &self.order
    }

    /// The short calls that load the chunks, once [`Treasury::begin_list`] has succeeded. Any order will
    /// do, and so will repeats.
    pub fn calls(&self, treasury: Treasury) -> impl Iterator<Item = Call> {
        (0..self.tree.chunks).map(move |index| self.call(treasury, index))
    }

    fn call(&self, treasury: Treasury, index: u32) -> Call {
        let rows = self.chunks[index as usize].clone();
        let (bytes, _) = fill_chunk(self.listed, &self.rows, rows.clone());
        let chunk = ListChunk { index, rows: bytes, proof: self.tree.proof(index) };
        treasury.load_list(&self.order, &chunk, rows.len())
    }

    /// Uploads whatever the fund lacks. `progress` hears how many chunks of how many are in.
    pub async fn upload(
        &self,
        sender: Sender<'_>,
        reader: &Reader,
        progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (sender, treasury) = (sender.in_passing(), reader.treasury());
        if !self.is_begun(reader).await? {
            let begin = std::iter::once(treasury.begin_list(&self.order));
            sender.send_stages(&[1], begin, |_, _| ()).await?;
        }
        let missing = self.missing(reader).await?;
        sender.send_stages(&[missing.len()], missing, progress).await
    }

    /// The calls that [`Self::upload`] would send now.
    pub async fn calls_left(&self, reader: &Reader) -> Result<impl Iterator<Item = Call>, Error> {
        let is_begun = self.is_begun(reader).await?;
        let begin = (!is_begun).then(|| reader.treasury().begin_list(&self.order));
        Ok(begin.into_iter().chain(self.missing(reader).await?))
    }

    async fn is_begun(&self, reader: &Reader) -> Result<bool, Error> {
        Ok(reader.uploads(&self.order.id).await?.iter().any(|it| it.order == self.order))
    }

    /// The calls for the chunks that the fund lacks.
    async fn missing(&self, reader: &Reader) -> Result<impl ExactSizeIterator<Item = Call>, Error> {
        let present = BTreeSet::from_iter(reader.uploaded(&self.order).await?);
        let is_missing =
            |&index: &u32| !present.contains(&self.rows.get(self.chunks[index as usize].end - 1).0);
        let missing = Vec::from_iter((0..self.tree.chunks).filter(is_missing));
        Ok(missing.into_iter().map(|index| self.call(reader.treasury(), index)))
    }
}

/// Refuses each row whose id has a twin, unless that has a row of its own, and each that may mean a leaver.
async fn refuse_doubtful_ids(
    reader: &Reader,
    listed: &Listed,
    shared: SharedIds,
    twins: &Twins,
) -> Result<(), Error> {
    let mut bad_rows = BadRows::default();
    let have_rows = BTreeSet::from_iter(listed.ids().filter(|&id| twins.contains_key(id)));
    let reused = match shared {
        SharedIds::Refuse => reader.reused_ids(listed.ids()).await?,
        SharedIds::PayLatest => HashMap::new(),
    };
    let passing = reader.passing_ids(listed.ids()).await?;
    for &start in &listed.starts {
        let id = listed.id(start);
        if let Some(&leavers) = passing.get(id) {
            bad_rows.add(listed.line(start), Mistake::PassingId(id.into(), leavers));
        } else if let Some(&latest) = reused.get(id) {
            bad_rows.add(listed.line(start), Mistake::SharedId(id.into(), latest));
        }
        if let Some(twin) =
            twins.get(id).into_iter().flatten().find(|it| !have_rows.contains(it.as_str()))
        {
            bad_rows.add(listed.line(start), Mistake::Twin { id: id.into(), twin: twin.clone() });
        }
    }
    Ok(bad_rows.check()?)
}

/// Refuses each row with an address that is not its member's, nor one that they were the last to have.
async fn refuse_others_addresses(reader: &Reader, listed: &Listed) -> Result<(), Error> {
    let (stated, mut bad_rows) = (&listed.stated, BadRows::default());
    let differing = |first: usize| async move {
        let rows = (first..stated.len().min(first + IDS_PER_VIEW)).map(|at| stated.get(at));
        let rows = Vec::from_iter(rows.map(|(address, row)| (listed.starts[row], address)));
        let ids = Vec::from_iter(rows.iter().map(|it| listed.id(it.0)));
        let (_, payees) = payees(reader, None, &ids, SharedIds::PayLatest).await?;
        let rows =
            rows.into_iter().zip(payees).filter_map(|((start, written), payee)| match payee {
                Payee::At(paid) if paid != written => Some((start, written, paid)),
                _ => None,
            });
        Ok::<_, Error>(Vec::from_iter(rows))
    };
    let number_at = |address| async move {
        Ok::<_, Error>(reader.identity(&Who::Address(address)).await?.map(|it| it.number))
    };
    let firsts = stream::iter((0..stated.len()).step_by(IDS_PER_VIEW));
    let mut pages = firsts.map(differing).buffered(VIEWS_AT_ONCE);
    while let Some(page) = pages.try_next().await? {
        for (start, written, address) in page {
            if number_at(written).await? != number_at(address).await? {
                let id = listed.id(start).into();
                bad_rows.add(listed.line(start), Mistake::OtherAddress { id, address });
            }
            if bad_rows.len() == MOST_OTHERS_ADDRESSES {
                return Ok(bad_rows.check()?);
            }
        }
    }
    Ok(bad_rows.check()?)
}

/// Where a list pays each of these names, which are ids or else addresses, and the revision that this is of.
async fn payees(
    reader: &Reader,
    upload: Option<&Order>,
    names: &[&str],
    shared: SharedIds,
) -> Result<(u64, Vec<Payee>), Error> {
    let (revision, mut payees) = reader.payees(upload, names).await?;
    let mut addressed = Vec::new();
    for (payee, name) in payees.iter_mut().zip(names) {
        match *payee {
            Payee::Latest(address) if shared == SharedIds::PayLatest => *payee = Payee::At(address),
            Payee::Unknown => addressed.extend(name.parse::<Address>().map(|it| (payee, it))),
            _ => {}
        }
    }
    for rows in addressed.chunks_mut(NAMES_PER_VIEW) {
        let known = reader.excerpt(&[], &Vec::from_iter(rows.iter().map(|it| it.1))).await?;
        // A member may have moved since the record date of an upload.
        let left = known.former.iter().filter(|it| it.cause == Cause::Left || upload.is_some());
        let payable = known.members.iter().map(|it| it.address).chain(left.map(|it| it.address));
        let payable = BTreeSet::from_iter(payable);
        for (payee, address) in rows.iter_mut().filter(|it| payable.contains(&it.1)) {
            **payee = Payee::At(*address);
        }
    }
    Ok((revision, payees))
}

/// Where a list's chunks end.
enum Cut {
    /// After as many rows as a first run of this many units can load.
    Fitted(Units),
    /// At these addresses.
    Stored(Vec<Address>),
}

impl Cut {
    /// A whole `upload` keeps its cut, and so its hash, when the chain's parameters change.
    async fn read(reader: &Reader, upload: Option<&Order>) -> Result<Self, Error> {
        if let Some(order @ Order { kind: PaymentKind::List(list), .. }) = upload {
            let ends = reader.uploaded(order).await?;
            if ends.len() == list.chunks as usize {
                return Ok(Self::Stored(ends));
            }
        }
        Ok(Self::Fitted(reader.client().params().await?.first_run_units()))
    }

    fn most_rows(&self, rows: &Addressed, start: usize) -> usize {
        match self {
            Self::Fitted(first_run) => {
                (first_run.saturating_sub(units::LIST_CHUNK).0 / units::PER_UPLOADED_ROW) as usize
            }
            Self::Stored(ends) => {
                let end = ends.get(ends.partition_point(|end| *end < rows.get(start).0));
                (start..rows.len())
                    .take_while(|&at| end.is_none_or(|end| rows.get(at).0 <= *end))
                    .count()
            }
        }
    }
}

/// A list whose rows are being given their addresses.
struct Placing<'a> {
    listed: &'a Listed,
    placed: usize,
    rows: Addressed,
    bad_rows: BadRows,
}

impl<'a> Placing<'a> {
    fn of(listed: &'a Listed) -> Self {
        let rows = Addressed::with_capacity(listed.starts.len());
        Self { listed, placed: 0, rows, bad_rows: BadRows::default() }
    }

    fn add(&mut self, payees: impl Iterator<Item = (u32, Payee)>) {
        let listed = self.listed;
        for (row, payee) in payees {
            let start = listed.starts[row as usize];
            self.placed += 1;
            let (line, id) = (listed.line(start), || listed.id(start).into());
            match payee {
                Payee::At(address) => self.rows.push(address, row as usize),
                Payee::Unknown if listed.id(start).parse::<Address>().is_ok() => {
                    self.bad_rows.add(line, Mistake::UnpayableAddress)
                }
                Payee::Unknown => self.bad_rows.add(line, Mistake::UnknownMember(id())),
                Payee::Latest(address) => self.bad_rows.add(line, Mistake::SharedId(id(), address)),
                Payee::Untraced => self.bad_rows.add(line, Mistake::Untraced(id())),
            }
        }
    }

    fn finish(self, id: &str, revision: u64, cut: &Cut) -> Result<ListPlan<'a>, SheetErrors> {
        let Self { listed, mut rows, mut bad_rows, .. } = self;
        rows.sort();
        let mut first = None;
        for (address, row) in (0..rows.len()).map(|at| rows.get(at)) {
            match first {
                Some((same, first)) if same == address => {
                    let [start, first] = [row, first].map(|row: usize| listed.starts[row]);
                    let (id, first_line) = (listed.id(start).into(), listed.line(first));
                    bad_rows.add(listed.line(start), Mistake::RepeatedId { id, first_line });
                }
                _ => first = Some((address, row)),
            }
        }
        bad_rows.check()?;
        let (mut chunks, mut leaves, mut start) = (Vec::new(), Vec::new(), 0);
        while start < rows.len() {
            let end = rows.len().min(start + cut.most_rows(&rows, start).max(1));
            let (bytes, count) = fill_chunk(listed, &rows, start..end);
            leaves.push(Hash::of(&bytes).0);
            chunks.push(start..start + count);
            start += count;
        }
        let (tree, [amount, withheld, retained]) = (Tree::new(leaves), listed.sums);
        let (root, count) = (tree.root(), listed.rows());
        let list = List { root, chunks: tree.chunks, rows: count, withheld, retained, revision };
        let order = Order { id: id.into(), kind: PaymentKind::List(list), amount };
        Ok(ListPlan { order, listed, rows, chunks, tree })
    }
}

/// The chunk of as many of the first `rows` as fit one, and their count.
fn fill_chunk(listed: &Listed, all: &Addressed, rows: Range<usize>) -> (Vec<u8>, usize) {
    let (mut bytes, mut before) = (Vec::new(), NOBODY);
    for (count, (address, row)) in rows.clone().map(|at| all.get(at)).enumerate() {
        let length = bytes.len();
        ListRow { address, ..listed.row(listed.starts[row]) }.write(&before, &mut bytes);
        if bytes.len() > MAX_LIST_CHUNK_BYTES {
            bytes.truncate(length);
            return (bytes, count);
        }
        before = address;
    }
    (bytes, rows.len())
}

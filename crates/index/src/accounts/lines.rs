//! What a history says of each receipt, kept so that a page need not read whole blocks.
//!
//! A block has one *line* for each receipt, and a last one for the fee account's income. Lines are
//! appended in the order of the chain, in small groups, so indexing a transfer costs no scattered
//! write. The tree of payments says where each group lies. A file is synced before that tree
//! is saved, so the saved tree never names a group that is lost.
//!
//! Lines are as large as the blocks themselves, so only the latest files are kept. Older lines are
//! made again from their blocks when a page needs them. So those of blocks that were given up stay.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_api::{Change, Reason};
use marrowgate_disk::{
    Disk, DiskError, Format, PACED_SYNC_BYTES, Position, RecordReader, RecordWriter,
};
use marrowgate_ledger::{CallReceipt, Kind, Receipt, State, Status};
use marrowgate_replica::{LoggedBlock, Summary};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Action, Address, Amount, Height, Ranges, Timestamp, TxId, encode};

use super::entries::Moved;
use super::keys::{Holding, Rows, decoded};
use crate::IndexError;
use crate::index::Location;

const FORMAT: Format = Format { magic: *b"mgil", version: 1 };
/// A group of transfers is under 7 KB, which one read gives.
const GROUP_LINES: usize = 64;

/// This holds the lines of about 120 million transfers.
const KEPT_BYTES: u64 = 12 << 30;

/// A file ends at the first save after so many blocks or bytes.
const FILE_BLOCKS: u64 = 1_024;
const FILE_BYTES: u64 = 256 << 20;

/// Some consecutive lines of a block, and its time.
pub(super) type Lines = (Timestamp, Vec<Line>);
/// Makes all of a block's lines again.
pub(super) type Recall<'a> = &'a dyn Fn(Height) -> Result<Lines, IndexError>;

/// An amount that is stored without its leading zeros.
#[derive(Clone, Copy)]
pub(super) struct Short(pub(super) Amount);

impl BorshSerialize for Short {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = 16 - self.0.0.leading_zeros() as u8 / 8;
        length.serialize(writer)?;
        writer.write_all(&self.0.0.to_le_bytes()[..length.into()])
    }
}

impl BorshDeserialize for Short {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (length, mut bytes) = (u8::deserialize_reader(reader)?, [0; 16]);
        reader.read_exact(bytes.get_mut(..length.into()).ok_or(io::ErrorKind::InvalidData)?)?;
        Ok(Self(Amount(u128::from_le_bytes(bytes))))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Line {
    /// The transaction has not ended yet.
    Open,
    Ended {
        id: TxId,
        payer: Address,
        fee: Short,
        effect: Effect,
        memo: Option<String>,
    },
    /// What reached the fee account in the block.
    Income {
        account: Address,
        amount: Short,
    },
}

/// What a transaction did to balances, besides its fee.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Effect {
    /// `from` is left out if it paid the fee.
    Transfer {
        from: Option<Address>,
        to: Address,
        amount: Short,
    },
    /// What a call moved is in the tree of payments.
    Call {
        contract: Address,
    },
    /// Only a board's order moves anything: from whom, to whom and how much.
    Other {
        taken_back: Vec<(Address, Address, Amount)>,
    },
    TransferToken {
        token: Address,
        from: Address,
        to: Address,
        amount: Short,
    },
}

impl Line {
    fn of(receipt: &Receipt, actions: &HashMap<TxId, &Action>) -> Self {
        if !receipt.ended() {
            return Self::Open;
        }
        let (id, payer) = (receipt.id, receipt.payer());
        let is_paid = matches!(receipt.kind, Kind::Transfer | Kind::TransferToken)
            && receipt.status == Status::Succeeded;
        let transfer = actions.get(&id).filter(|_| is_paid);
        let (effect, memo) = match (receipt.call(), transfer.and_then(|it| it.payment())) {
            (Some(call), _) => (Effect::Call { contract: call.contract }, call.memo()),
            (None, Some((to, amount))) => {
                let (from, amount) =
                    (Some(receipt.sender).filter(|&it| it != payer), Short(amount));
                (Effect::Transfer { from, to, amount }, transfer.and_then(|it| it.memo()))
            }
            (None, None)
                if let Some(&action @ &Action::TransferToken { to, tokens, .. }) = transfer =>
            {
                let (token, from, amount) = (tokens.token, receipt.sender, Short(tokens.amount));
                (Effect::TransferToken { token, from, to, amount }, action.memo())
            }
            (None, None) => (Effect::Other { taken_back: receipt.taken_back().to_vec() }, None),
        };
        Self::Ended { id, payer, fee: Short(receipt.fee), effect, memo: memo.map(str::to_owned) }
    }

    /// A block's last line, if it paid any fees. `state` is no older than the block.
    pub(super) fn income(block: &LoggedBlock, state: &State) -> Option<Self> {
        let amount = income(block, |height| state.epochs().at(height).params.unit_price);
        let account = state.ledger().genesis().fee_account;
        (amount > Amount::ZERO).then_some(Self::Income { account, amount: Short(amount) })
    }

    /// The balances that it shows to have changed.
    pub(super) fn changes(&self) -> Vec<(Holding, Moved)> {
        let mut changes = Vec::with_capacity(3);
        let ends = |reason, token, from, to, amount| {
            [
                (Holding { address: from, token }, (reason, Change::Out(amount), Some(to))),
                (Holding { address: to, token }, (reason, Change::In(amount), Some(from))),
            ]
        };
        match *self {
            Self::Open => {}
            Self::Income { account, amount } => {
                changes.push((account.into(), (Reason::Fees, Change::In(amount.0), None)));
            }
            Self::Ended { payer, fee, ref effect, .. } => {
                changes.push((payer.into(), (Reason::Fee, Change::Out(fee.0), None)));
                match *effect {
                    Effect::Transfer { from, to, amount } => {
                        changes.extend(ends(
                            Reason::Transfer,
                            None,
                            from.unwrap_or(payer),
                            to,
                            amount.0,
                        ));
                    }
                    Effect::TransferToken { token, from, to, amount } => {
                        changes.extend(ends(Reason::Transfer, Some(token), from, to, amount.0));
                    }
                    Effect::Call { .. } => {}
                    Effect::Other { ref taken_back } => {
                        for &(from, to, amount) in taken_back {
                            changes.extend(ends(Reason::TakenBack, None, from, to, amount));
                        }
                    }
                }
            }
        }
        changes.retain(|(_, moved)| moved.1.size() > Amount::ZERO);
        changes
    }
}

/// What reached the fee account in a block. A call pays for its size when a block first holds it,
/// at that block's price, and for the rest when it ends.
fn income(block: &LoggedBlock, price_at: impl Fn(Height) -> Amount) -> Amount {
    let for_size = |receipt: &Receipt, call: &CallReceipt| {
        price_at(call.held).checked_times(receipt.units - call.used).expect("it has been paid")
    };
    let (mut income, mut calls) = (Amount::ZERO, HashMap::new());
    for receipt in &block.outcome.receipts {
        let call = receipt.call();
        if receipt.ended() {
            let is_old = |call: &&CallReceipt| call.held < block.reference.height;
            income +=
                receipt.fee - call.filter(is_old).map_or(Amount::ZERO, |it| for_size(receipt, it));
            call.and_then(|_| calls.remove(&receipt.id));
        } else if let Some(call) = call.filter(|call| call.held == block.reference.height) {
            calls.insert(receipt.id, for_size(receipt, call));
        }
    }
    income + calls.into_values().sum()
}

/// The lines of a block's receipts.
pub(super) fn lines_of(block: &LoggedBlock) -> Vec<Line> {
    let actions = block.transactions().map(|it| (it.id(), &it.body().action)).collect();
    block.outcome.receipts.iter().map(|it| Line::of(it, &actions)).collect()
}

/// The key, in the tree of payments, of the group that holds `place`.
fn group_key(place: Location) -> Vec<u8> {
    Rows::Lines.key(Location { ordinal: place.ordinal / GROUP_LINES, ..place })
}

/// A file is named after its first block.
fn file_name(first: Height) -> String {
    format!("from-{:012}", first.0)
}

pub(super) struct LineWriter {
    pub(super) disk: Arc<dyn Disk>,
    /// The file of the latest blocks, once one of them has had a line.
    file: Option<(Height, RecordWriter)>,
    /// The sizes of the other files, by their first blocks.
    saved: BTreeMap<Height, u64>,
    /// The blocks that no longer give their lines.
    pub(super) given_up: Ranges,
    pub(super) kept_bytes: u64,
    pub(super) file_blocks: u64,
}

impl LineWriter {
    /// Drops the files that begin after `tip`, whose lines will be written again.
    pub(super) fn open(disk: Arc<dyn Disk>, tip: Height) -> Result<Self, DiskError> {
        let mut saved = BTreeMap::new();
        for name in disk.list().map_err(DiskError::io("lines"))? {
            match name.strip_prefix("from-").and_then(|it| it.parse().ok()).map(Height) {
                Some(first) if first <= tip => {
                    saved.insert(first, RecordReader::open(&*disk, &name, FORMAT)?.size()?);
                }
                _ => disk.remove(&name).map_err(DiskError::io(&name))?,
            }
        }
        let given_up = Ranges::default();
        Ok(Self {
            disk,
            file: None,
            saved,
            given_up,
            kept_bytes: KEPT_BYTES,
            file_blocks: FILE_BLOCKS,
        })
    }

    /// The first block from which all lines are kept, if any are.
    pub(super) fn kept_from(&self) -> Option<Height> {
        let open = self.file.as_ref().map(|it| it.0);
        let first = match self.saved.values().sum::<u64>() > self.kept_bytes / 2 {
            true => self.replaceable(open.unwrap_or(Height(u64::MAX))).next().map(|it| it.0),
            false => self.saved.keys().next().copied(),
        };
        first.or(open)
    }

    /// The saved files that have no block that was given up, with their sizes. They end before `next`.
    fn replaceable(&self, next: Height) -> impl Iterator<Item = (Height, u64)> {
        let ends = self.saved.keys().copied().skip(1).chain([next]);
        let files = self.saved.iter().zip(ends);
        let free = files.filter(|((first, _), end)| !self.given_up.overlaps(first.0..=end.0 - 1));
        free.map(|((&first, &bytes), _)| (first, bytes))
    }

    /// Appends a block's lines, and notes in `payments` where they are.
    pub(super) fn append(
        &mut self,
        (height, time): (Height, Timestamp),
        lines: &[Line],
        payments: &mut Tree,
    ) -> Result<(), IndexError> {
        if lines.is_empty() {
            return Ok(());
        }
        let (first, file) = match &mut self.file {
            Some(open) => open,
            none => none.insert((
                height,
                RecordWriter::open(&*self.disk, &file_name(height), FORMAT, |_| {})?,
            )),
        };
        let before = file.size();
        let groups = (0..).step_by(GROUP_LINES).zip(lines.chunks(GROUP_LINES));
        payments.update(groups.map(|(ordinal, group)| {
            let at = file.append(&encode(&(time, group)));
            (group_key(Location { height, ordinal }), Some(Value::new(encode(&(*first, at)))))
        }))?;
        // One large sync at the save would hold up the chain's own, which share the disk.
        let is_due = before / PACED_SYNC_BYTES != file.size() / PACED_SYNC_BYTES;
        Ok(if is_due { file.sync() } else { file.flush() }?)
    }

    /// Makes every line up to `tip` durable, and deletes the oldest files that do not fit.
    pub(super) fn save(&mut self, tip: Height) -> Result<(), DiskError> {
        self.file.iter_mut().try_for_each(|it| it.1.sync())?;
        let is_full = |(first, file): &mut (Height, RecordWriter)| {
            tip.next().0 >= first.0 + self.file_blocks || file.size() >= FILE_BYTES
        };
        let Some((first, file)) = self.file.take_if(is_full) else { return Ok(()) };
        let mut replaceable: BTreeMap<_, _> = self.replaceable(first).collect();
        while replaceable.values().sum::<u64>() + file.size() > self.kept_bytes
            && let Some((oldest, _)) = replaceable.pop_first()
        {
            self.saved.remove(&oldest);
            let name = file_name(oldest);
            self.disk.remove(&name).map_err(DiskError::io(&name))?;
        }
        self.saved.insert(first, file.size());
        Ok(())
    }
}

/// Reads lines. It keeps the last that it read, since an account's next line is often among them.
pub(super) struct LineReader<'a> {
    disk: &'a dyn Disk,
    payments: &'a Tree,
    recall: Recall<'a>,
    /// Those lines, and the place of the first.
    last: Option<(Location, Lines)>,
}

impl<'a> LineReader<'a> {
    pub(super) fn new(disk: &'a dyn Disk, payments: &'a Tree, recall: Recall<'a>) -> Self {
        Self { disk, payments, recall, last: None }
    }

    /// The line at `place` and its block's time. A hint may name a place that has none.
    pub(super) fn at(&mut self, place: Location) -> Result<Option<(Timestamp, &Line)>, IndexError> {
        if self.among_last(place).is_none() {
            self.last = Some(match group(self.disk, self.payments, place)? {
                Some(group) => (
                    Location { ordinal: place.ordinal / GROUP_LINES * GROUP_LINES, ..place },
                    group,
                ),
                None => (Location { ordinal: 0, ..place }, (self.recall)(place.height)?),
            });
        }
        Ok(self.among_last(place))
    }

    fn among_last(&self, place: Location) -> Option<(Timestamp, &Line)> {
        let (first, (time, lines)) = self.last.as_ref().filter(|it| it.0.height == place.height)?;
        Some((*time, lines.get(place.ordinal.checked_sub(first.ordinal)?)?))
    }
}

/// The time of a block, if its lines are kept.
pub(super) fn time_of(
    disk: &dyn Disk,
    payments: &Tree,
    height: Height,
) -> Result<Option<Timestamp>, IndexError> {
    Ok(group(disk, payments, Location { height, ordinal: 0 })?.map(|it| it.0))
}

/// Whether the index may have run this very `block`. Its first lines show that by their time and their
/// transactions, and a block without receipts has none.
pub(super) fn may_be_of(
    disk: &dyn Disk,
    payments: &Tree,
    block: &Summary,
) -> Result<bool, IndexError> {
    let (height, receipts) = (block.reference.height, &block.outcome.receipts);
    let place = Location { height, ordinal: 0 };
    let Some((time, lines)) = group(disk, payments, place)? else {
        return Ok(match payments.get(&group_key(place))? {
            None => receipts.is_empty(),
            Some(_) => !receipts.is_empty(),
        });
    };
    let noted = lines.iter().filter_map(|it| match it {
        Line::Ended { id, .. } => Some(*id),
        _ => None,
    });
    let ended = receipts.iter().take(GROUP_LINES).filter(|it| it.ended()).map(|it| it.id);
    Ok(time == block.block.time && noted.eq(ended))
}

/// What has become of a block's lines.
pub(super) enum Condition {
    Sound,
    /// Their file is no longer kept.
    Dropped,
    Damaged,
}

/// Reads all the lines of a block.
pub(super) fn condition(
    disk: &dyn Disk,
    payments: &Tree,
    height: Height,
) -> Result<Condition, IndexError> {
    for place in (0..).step_by(GROUP_LINES).map(|ordinal| Location { height, ordinal }) {
        let Some(row) = payments.get(&group_key(place))? else { break };
        if group(disk, payments, place)?.is_none() {
            let name = file_name(decoded::<(Height, Position)>(&row)?.0);
            let file = disk.find(&name).map_err(DiskError::io(&name))?;
            let is_dropped = file.is_none() && may_have_dropped(disk)?;
            return Ok(if is_dropped { Condition::Dropped } else { Condition::Damaged });
        }
    }
    Ok(Condition::Sound)
}

/// Whether a missing file can have been deleted for room, which leaves the rest nearly too large.
fn may_have_dropped(disk: &dyn Disk) -> Result<bool, DiskError> {
    let mut bytes = 0;
    for kept in disk.list().map_err(DiskError::io("lines"))? {
        bytes += disk.open(&kept).and_then(|it| it.size()).map_err(DiskError::io(&kept))?;
    }
    Ok(bytes > KEPT_BYTES / 2)
}

/// The group that holds `place`, if it is kept and sound. Its block gives the same lines.
fn group(disk: &dyn Disk, payments: &Tree, place: Location) -> Result<Option<Lines>, IndexError> {
    let Some(row) = payments.get(&group_key(place))? else { return Ok(None) };
    let (first, at): (_, Position) = decoded(&row)?;
    let file = RecordReader::find(disk, &file_name(first), FORMAT);
    match file.and_then(|file| file.map(|it| it.read(at)).transpose()) {
        Ok(Some(bytes)) => borsh::from_slice(&bytes).map(Some).map_err(|_| IndexError::Unreadable),
        Err(error @ DiskError::Io { .. }) => Err(error.into()),
        Ok(None) | Err(_) => Ok(None),
    }
}

//! A page of an account's history.
//!
//! One transaction can give an account any number of entries, so a page is bounded in entries as well as in
//! transactions. It ends within a transaction only if that one alone has more than a page holds.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::ops::Range;
use std::str::FromStr;

use itertools::Either;
use marrowgate_api::{AccountEntry, Change, Reason};
use marrowgate_replica::LoggedBlock;
use marrowgate_types::{Address, Height};

use super::cursor::Position;
use super::entries::{Noted, PAGE_BLOCKS, Statements};
use super::flaws::{holes, start_of};
use super::keys::{Holding, Rows, decoded, payment_key};
use super::lines::{Effect, Line, LineReader, Recall, lines_of};
use crate::index::Location;
use crate::{BlockReader, IndexError};

/// An entry takes about 300 bytes as JSON, and at most 520.
pub(super) const MOST_ENTRIES: usize = 4_096;

/// Where a history goes on: at a packed place in the chain, after so many of the account's entries there.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryPosition(pub(super) u64, pub(super) u32);

impl EntryPosition {
    /// After everything.
    pub const END: Self = Self(u64::MAX, 0);

    /// The first place of which nothing lies before it.
    fn untouched(self) -> u64 {
        self.0.saturating_add((self.1 > 0).into())
    }
}

impl Position for EntryPosition {
    fn last_height(self) -> Height {
        Location::unpack(self.untouched().saturating_sub(1)).height
    }
}

impl fmt::Display for EntryPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.1 == 0 { write!(f, "{}", self.0) } else { write!(f, "{}_{}", self.0, self.1) }
    }
}

impl FromStr for EntryPosition {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (place, passed) = text.split_once('_').unwrap_or((text, "0"));
        Ok(Self(place.parse()?, passed.parse()?))
    }
}

/// Which of an account's entries a page is to have.
#[derive(Debug, Clone, Copy)]
pub enum Side {
    /// The first from here on.
    From(EntryPosition),
    /// The latest before this.
    Before(EntryPosition),
}

/// Some consecutive entries of an account.
#[derive(Debug)]
pub struct Page {
    /// The oldest first.
    pub entries: Vec<AccountEntry>,
    /// The position just after them, at which to go on now or later.
    pub next: EntryPosition,
    /// Whether there may be more now.
    pub more: bool,
    /// For [`Side::Before`], the position just before them, if the account may have earlier ones.
    pub earlier: Option<EntryPosition>,
}

/// What one transaction did to an account.
struct Changes {
    place: Location,
    /// An entry with all that they have in common, and the memo of the transaction.
    common: AccountEntry,
    /// The contract that it called.
    contract: Option<Address>,
    /// They come in this order: those of its line, so many rows, and that of a large payout.
    of_line: Vec<AccountEntry>,
    rows: u32,
    credit: Option<Noted>,
}

impl Changes {
    fn count(&self) -> u32 {
        self.of_line.len() as u32 + self.rows + u32::from(self.credit.is_some())
    }

    fn entry(&self, holding: Holding, ((reason, amount, other), noted): Noted) -> AccountEntry {
        let is_payout = matches!(
            (reason, amount),
            (Reason::Payment, Change::Out(_)) | (Reason::Minted | Reason::Burned, _)
        );
        let counterparty = other.or(self.contract.filter(|_| !is_payout));
        let payer = if is_payout { Some(holding.address) } else { counterparty };
        let is_of_callee = reason == Reason::Payment && payer != self.contract;
        let memo = if is_of_callee { noted } else { self.common.memo.clone().or(noted) };
        AccountEntry { reason, amount, counterparty, memo, ..self.common }
    }
}

impl Statements {
    /// The entries of up to `limit` transactions, which is at least 1.
    pub fn page(
        &self,
        reader: &BlockReader,
        holding: impl Into<Holding>,
        side: Side,
        limit: usize,
    ) -> Result<Page, IndexError> {
        let recall = |height| {
            let logged = reader.block(height)?.ok_or(IndexError::Fetching(height))?;
            let block = LoggedBlock { outcome: reader.true_outcome(&logged)?, ..logged.clone() };
            let mut lines = lines_of(&block);
            lines.extend(Line::income(&block, &self.state));
            Ok((block.block.time, lines))
        };
        self.page_with(&recall, holding, side, limit)
    }

    pub(super) fn page_with(
        &self,
        recall: Recall<'_>,
        holding: impl Into<Holding>,
        side: Side,
        limit: usize,
    ) -> Result<Page, IndexError> {
        let holding = holding.into();
        let top = EntryPosition(start_of(self.height.0 + 1), 0);
        match side {
            Side::From(from) => {
                let hole = holes(&self.flaws.entries, from.0..top.0).next();
                let end = hole.as_ref().map_or(top, |it| EntryPosition(it.start, 0));
                let page = self.read(recall, holding, from..end.max(from), limit, false)?;
                match hole {
                    Some(hole) if page.next == from => Err(self.unlisted(&hole)),
                    _ => Ok(Page { more: page.more || hole.is_some(), ..page }),
                }
            }
            Side::Before(before) => {
                let end = before.min(top);
                let hole = holes(&self.flaws.entries, 0..end.untouched()).next_back();
                if let Some(hole) = hole.as_ref().filter(|it| before.untouched() <= it.end) {
                    return Err(self.unlisted(hole));
                }
                let floor = hole.as_ref().map_or(0, |it| it.end).min(end.0);
                let (from, has_earlier) =
                    self.start_of_latest(holding, floor..end.untouched(), limit)?;
                let from = EntryPosition(from, 0);
                let page = self.read(recall, holding, from..end, limit, true)?;
                let earlier = page.earlier.or((has_earlier || hole.is_some()).then_some(from));
                Ok(Page { earlier, ..page })
            }
        }
    }

    /// As many of the entries in a range as a page holds: the first, or the last if it reads `backwards`.
    fn read(
        &self,
        recall: Recall<'_>,
        holding: Holding,
        Range { start, end }: Range<EntryPosition>,
        limit: usize,
        backwards: bool,
    ) -> Result<Page, IndexError> {
        let (places, mut credits) = self.places(holding, start.0..end.untouched(), limit)?;
        let cuts = [places.iter().nth(limit).copied(), self.old_blocks(&places).nth(PAGE_BLOCKS)];
        let rest = cuts.into_iter().flatten().min();
        let places = BTreeSet::from_iter(places.into_iter().take_while(|&it| Some(it) != rest));
        let mut lines = LineReader::new(&*self.lines, &self.payments, recall);
        let (mut parts, mut room, mut is_full) = (Vec::new(), MOST_ENTRIES as u32, false);
        // What has been read so far.
        let mut read = None::<Range<EntryPosition>>;
        let all = places.into_iter();
        for place in if backwards { Either::Left(all.rev()) } else { Either::Right(all) } {
            let changes = self.changes(&mut lines, holding, place, credits.remove(&place))?;
            let (packed, count) = (place.pack(), changes.as_ref().map_or(0, Changes::count));
            let last = if packed == end.0 { end.1.min(count) } else { count };
            let mut wanted = if packed == start.0 { start.1.min(last) } else { 0 }..last;
            is_full = wanted.end - wanted.start > room;
            match (is_full, backwards) {
                (true, _) if read.is_some() => break,
                (true, true) => wanted.start = wanted.end - room,
                (true, false) => wanted.end = wanted.start + room,
                (false, _) => {}
            }
            room -= wanted.end - wanted.start;
            let first = EntryPosition(packed, wanted.start);
            let next = match wanted.end == count {
                true => EntryPosition(packed + 1, 0),
                false => EntryPosition(packed, wanted.end),
            };
            read = Some(read.map_or(first..next, |it| it.start.min(first)..it.end.max(next)));
            parts.extend(changes.map(|it| self.entries(holding, it, wanted)).transpose()?);
            if is_full {
                break;
            }
        }
        if backwards {
            parts.reverse();
        }
        let earlier = read.as_ref().map(|it| it.start).filter(|_| backwards && is_full);
        let is_first = start == EntryPosition::default() && earlier.is_none();
        let mut entries = if is_first { self.allocations(holding) } else { Vec::new() };
        entries.extend(parts.into_iter().flatten());
        let next = read.map_or(start.max(EntryPosition(start_of(1), 0)), |it| it.end);
        Ok(Page { entries, next, more: rest.is_some() || is_full && !backwards, earlier })
    }

    /// Nothing, if a hint has named a place that has no line.
    fn changes(
        &self,
        lines: &mut LineReader<'_>,
        holding: Holding,
        place: Location,
        credit: Option<Noted>,
    ) -> Result<Option<Changes>, IndexError> {
        let Some((time, line)) = lines.at(place)? else { return Ok(None) };
        let (transaction, memo) = match line {
            Line::Ended { id, memo, .. } => (Some(*id), memo.clone()),
            _ => (None, None),
        };
        let contract = match *line {
            Line::Ended { effect: Effect::Call { contract }, .. } => Some(contract),
            _ => None,
        };
        let (height, reason, amount) = (place.height, Reason::Fee, Change::In(Default::default()));
        let common =
            AccountEntry { height, time, transaction, reason, amount, counterparty: None, memo };
        let own = line.changes().into_iter().filter(|it| it.0 == holding);
        let of_line = Vec::from_iter(own.map(|(_, (reason, amount, counterparty))| {
            let memo = common.memo.clone().filter(|_| reason != Reason::Fee);
            AccountEntry { reason, amount, counterparty, memo, ..common }
        }));
        let rank = |number| self.payments.rank(&payment_key(holding, place, number));
        let rows = if contract.is_some() { (rank(u32::MAX)? - rank(0)?) as u32 } else { 0 };
        Ok(Some(Changes { place, common, contract, of_line, rows, credit }))
    }

    /// The `wanted` ones among a transaction's entries. No other row is read.
    fn entries(
        &self,
        holding: Holding,
        changes: Changes,
        wanted: Range<u32>,
    ) -> Result<Vec<AccountEntry>, IndexError> {
        let first_row = wanted.start.saturating_sub(changes.of_line.len() as u32);
        let of_line = changes.of_line.iter().skip(wanted.start as usize).cloned().map(Ok);
        let prefix = Rows::Payments(holding).key(changes.place);
        let rows = self.payments.range(&prefix, &payment_key(holding, changes.place, first_row));
        let landed = rows.map(|row| decoded(&row?.1)).chain(changes.credit.clone().map(Ok));
        let landed = landed.map(|noted| Ok(changes.entry(holding, noted?)));
        of_line.chain(landed).take(wanted.len()).collect()
    }
}

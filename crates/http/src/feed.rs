//! The outcomes of final blocks, made ready once for all the streams that want them.
//!
//! Thousands of streams want the same block at the same moment. Those that take it whole share its
//! text, and go a few at a time, so that other requests never queue behind them all. Those that name
//! addresses share an index of it.

use std::collections::HashMap;
use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use marrowgate_api::{BlockOutcomes, Event, EventId, Level};
use marrowgate_index::Snapshot;
use marrowgate_ledger::Status;
use marrowgate_replica::Summary;
use marrowgate_types::{Address, Height};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::reply::Reply;
use super::{Api, blocks};

const RECORDS_PER_EVENT: usize = 250;
/// How many further events are made on one trip to a thread, which is slow on a busy node.
const PIECES_AHEAD: usize = 31;
/// Past this many streams of whole blocks they take turns, so many at a time. Each turn is a wait
/// behind all other requests, which a few streams need not pay.
const FEW_READERS: usize = 32;
const TURNS: usize = 8;
/// The memory for the text of events.
const TEXT_BYTES: u64 = 16 << 20;
/// The blocks whose index is kept.
const INDEXED_BLOCKS: usize = 4;

/// One `outcomes` event.
#[derive(Clone)]
pub(super) struct Piece {
    pub(super) text: Bytes,
    /// The record at which the next begins, if there is one.
    pub(super) next: Option<usize>,
}

impl Piece {
    fn of(block: &Summary, start: usize) -> Self {
        let end = blocks::records(block).min(start + RECORDS_PER_EVENT);
        let outcomes = Event::Outcomes(blocks::some_outcomes(block, true, start..end));
        Self { text: message(&outcomes, None), next: (end < blocks::records(block)).then_some(end) }
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<(Height, usize), Piece> for ByLength {
    fn weight(&self, _: &(Height, usize), piece: &Piece) -> u64 {
        piece.text.len() as u64
    }
}

/// A block, and the positions of its records by the addresses that they concern, in order.
struct Indexed {
    /// A large one is read again for each piece.
    block: Option<Arc<Summary>>,
    /// Those with no address are of calls that may have paid anyone.
    records: Vec<(Option<Address>, usize)>,
}

pub(super) struct Feed {
    pieces: Cache<(Height, usize), Piece, ByLength>,
    indexes: Cache<Height, Arc<Indexed>>,
    readers: Arc<()>,
    turns: Semaphore,
    /// The highest final block that any stream has been given.
    pub(super) announced: AtomicU64,
}

/// A server-sent event.
pub(super) fn message(event: &impl Serialize, id: Option<EventId>) -> Bytes {
    let mut text = id.map_or_else(Vec::new, |id| format!("id: {id}\n").into_bytes());
    text.extend(b"data: ");
    serde_json::to_writer(&mut text, event).expect("the API's types have only text keys");
    text.extend(b"\n\n");
    text.into_boxed_slice().into()
}

impl Feed {
    pub(super) fn new() -> Self {
        let pieces = Cache::with_weighter(512, TEXT_BYTES, ByLength);
        Self {
            pieces,
            indexes: Cache::new(INDEXED_BLOCKS),
            readers: Arc::default(),
            turns: Semaphore::new(TURNS),
            announced: AtomicU64::default(),
        }
    }

    /// The event that lists the records of a final block from `start`.
    pub(super) async fn piece(
        &self,
        api: &Arc<Api>,
        snapshot: &Arc<Snapshot>,
        height: Height,
        start: usize,
    ) -> Reply<Piece> {
        let encode = api.read_block(snapshot.clone(), height, move |api, snapshot| {
            let block = blocks::read(snapshot, height, Level::Final)?;
            let wanted = Piece::of(&block, start);
            let later = successors(wanted.next, |&start| Some(start + RECORDS_PER_EVENT));
            for start in later.take_while(|&it| it < blocks::records(&block)).take(PIECES_AHEAD) {
                api.feed.pieces.insert((height, start), Piece::of(&block, start));
            }
            Ok(wanted)
        });
        let piece = self.pieces.get_or_insert_async(&(height, start), encode).await?;
        if Arc::strong_count(&self.readers) > FEW_READERS {
            let _turn = self.turns.acquire().await;
            tokio::task::yield_now().await;
        }
        Ok(piece)
    }

    /// Counts a stream that takes blocks whole, for as long as it holds the result.
    pub(super) fn reader(&self) -> Arc<()> {
        self.readers.clone()
    }

    /// The same for only the records that concern `addresses`, unless there are none.
    pub(super) async fn piece_for(
        &self,
        api: &Arc<Api>,
        snapshot: &Arc<Snapshot>,
        height: Height,
        start: usize,
        addresses: &[Address],
    ) -> Reply<Option<Piece>> {
        let index = api.read_block(snapshot.clone(), height, move |api, snapshot| {
            Indexed::read(api, snapshot, height).map(Arc::new)
        });
        let index = self.indexes.get_or_insert_async(&height, index).await?;
        let Some(chosen) = index.choose(start, addresses) else { return Ok(None) };
        if let Some(block) = &index.block {
            return Ok(Some(chosen.piece(block)));
        }
        api.read_block(snapshot.clone(), height, move |_, snapshot| {
            let block = blocks::read(snapshot, height, Level::Final)?;
            Ok(Some(chosen.piece(&block)))
        })
        .await
    }
}

impl Indexed {
    fn read(api: &Api, snapshot: &Snapshot, height: Height) -> Reply<Self> {
        let block = blocks::read(snapshot, height, Level::Final)?;
        // A receipt keeps no recipient.
        let logged = api.node.blocks().block(height)?;
        let logged = logged.ok_or_else(|| blocks::unavailable(snapshot, height))?;
        let transfers =
            logged.transactions().filter_map(|it| Some((it.id(), it.body().action.recipient()?)));
        let recipients: HashMap<_, _> = transfers.collect();
        let (outcome, mut records) = (&block.outcome, Vec::new());
        let fee_account = api.node.ledger().genesis().fee_account;
        for (position, receipt) in outcome.receipts.iter().enumerate() {
            let call = receipt.call();
            let other = call.map(|it| it.contract).or_else(|| recipients.get(&receipt.id).copied());
            let payees = call.into_iter().flat_map(|it| it.payees.iter().flatten().copied());
            let taken = receipt.taken_back().iter().flat_map(|&(from, to, _)| [from, to]);
            let named = [receipt.sender, receipt.payer(), fee_account]
                .into_iter()
                .chain(other)
                .chain(payees)
                .chain(call.into_iter().flat_map(|it| it.callees.iter().copied()))
                .chain(taken);
            records.extend(named.map(|address| (Some(address), position)));
            if receipt.status == Status::Succeeded && call.is_some_and(|it| it.payees.is_none()) {
                records.push((None, position));
            }
        }
        let repeats = outcome.repeats.iter().map(|repeat| Some(repeat.sender));
        records.extend(repeats.zip(outcome.receipts.len()..));
        records.sort_unstable();
        records.dedup();
        Ok(Self { block: block.if_small(), records })
    }

    fn choose(&self, start: usize, addresses: &[Address]) -> Option<Chosen> {
        let of = |address: Option<Address>| {
            let first = self.records.partition_point(|&record| record < (address, start));
            let own = self.records[first..].iter().take_while(move |it| it.0 == address);
            // One more shows whether another piece follows.
            own.map(|&(_, position)| position).take(RECORDS_PER_EVENT + 1)
        };
        let mut positions: Vec<_> =
            addresses.iter().copied().map(Some).chain([None]).flat_map(of).collect();
        positions.sort_unstable();
        positions.dedup();
        let next = positions.get(RECORDS_PER_EVENT).copied();
        positions.truncate(RECORDS_PER_EVENT);
        (!positions.is_empty()).then_some(Chosen { positions, next })
    }
}

/// The records of one piece, and the first of the next.
struct Chosen {
    positions: Vec<usize>,
    next: Option<usize>,
}

impl Chosen {
    fn piece(self, block: &Summary) -> Piece {
        let Self { positions, next } = self;
        let mut listed = blocks::some_outcomes(block, true, 0..0);
        let BlockOutcomes { continuations, outcomes, repeats, .. } = &mut listed;
        continuations.clear();
        let all = &block.outcome;
        for position in positions {
            match all.receipts.get(position..=position) {
                Some(receipt) => outcomes.extend(super::describe::changes(receipt, true)),
                None => repeats.push(all.repeats[position - all.receipts.len()].id),
            }
        }
        Piece { text: message(&Event::Outcomes(listed), None), next }
    }
}

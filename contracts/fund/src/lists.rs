//! The lists that have been uploaded.
//!
//! Every row is checked as its chunk is loaded, by short calls in any order. So a whole list pays only
//! members and leavers of its record date, each once, and has the figures that its order states.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Cause, Digest, List, ListChunk, ListRows, MAX_LIST_CHUNK_BYTES, MAX_PAGE, NOBODY, Order,
    Upload, proves,
};
use treasury_core::layout::HOLDINGS;
use treasury_core::page;
use treasury_core::record_dates::Record;

use crate::{REGISTER, bank, rows};

/// By the id and the hash of the order. Lists with one id and other rows do not block one another.
#[collection]
const UPLOADS: Map<(String, Digest), Upload> = Map::new(b'4');
/// By the hash of the order and the address of the chunk's last row.
#[collection]
const CHUNKS: Map<(Digest, Address), Vec<u8>> = Map::new(b'5');

fn key_of(order: &Order) -> (String, Digest) {
    (order.id.clone(), hash_of(order))
}

fn upload(key: &(String, Digest)) -> Upload {
    UPLOADS.get(key).or_fail("this list has not been uploaded, or was discarded")
}

fn list_of(order: &Order) -> List {
    order.kind.upload().or_fail("this order is no list")
}

pub(crate) fn begin(order: Order) {
    let (key, list) = (key_of(&order), list_of(&order));
    if UPLOADS.contains(&key) {
        return;
    }
    // Returned rows have the addresses of their payout.
    let origin = order.kind.origin().map(|it| bank::require_sealed(&it.seal));
    let mut record = Record::present(origin.as_ref().map_or(REGISTER, rows::register_of));
    // A dividend that the bank pays a part of may go by a named record date, or by that of an earlier draft.
    if order.kind.terms().is_some() && list.revision != REGISTER.summary().revision {
        record = dated(&order.id, list.revision).unwrap_or(record);
    }
    require!(
        record.register.settled().revision == list.revision,
        "the register has changed since this list was read: run the command again"
    );
    record.keep(&key.1);
    let (time_ms, [amount, withheld, retained]) = (record.time_ms, [Amount::ZERO; 3]);
    UPLOADS
        .insert(&key, &Upload { order, time_ms, chunks: 0, rows: 0, amount, withheld, retained });
}

pub(crate) fn load(order: &Order, ListChunk { index, rows: bytes, proof }: &ListChunk) {
    let (key, list) = (key_of(order), list_of(order));
    let mut upload = upload(&key);
    require!(bytes.len() <= MAX_LIST_CHUNK_BYTES, "the chunk is too long");
    let is_part = proves(&list.root, list.chunks, *index, hash(bytes), proof);
    require!(is_part, "the chunk is not part of this list");
    let first = ListRows::of(bytes).next().or_fail("the chunk has no row").address;
    let next = chunks(order, Some(first)).next();
    if next.as_ref() == Some(bytes) {
        return;
    }
    let (register, mut rows, mut last) =
        (Record::kept(&key.1, upload.time_ms).register, ListRows::of(bytes), first);
    let holdings = HOLDINGS.at(register.0);
    let is_leavers =
        |address| register.departure(&address).is_some_and(|last| last.cause() == Cause::Left);
    let may_be_by_bank = order.kind.bank().is_some() && order.kind.list().is_some();
    for row in rows.by_ref() {
        require!(may_be_by_bank || !row.by_bank, "the bank can pay no row of this list");
        require!(row.paid().is_some(), "a row holds back more than its amount");
        let is_known = holdings.contains(&row.address) || is_leavers(row.address);
        require!(is_known, "a row's address is no member's or leaver's");
        upload.rows += 1;
        upload.amount += row.amount;
        upload.withheld += row.withheld;
        upload.retained += row.retained;
        last = row.address;
    }
    require!(rows.is_at_end(), "a row is malformed, repeated or out of order");
    let following = next.and_then(|next| Some(ListRows::of(&next).next()?.address));
    require!(following.is_none_or(|it| it > last), "the chunk's rows overlap another's");
    upload.chunks += 1;
    CHUNKS.insert(&(key.1, last), bytes);
    UPLOADS.insert(&key, &upload);
}

pub(crate) fn discard(order: &Order) {
    let key = key_of(order);
    UPLOADS.remove(&key);
    Record::forget(&key.1);
    for (chunk, ()) in CHUNKS.heads::<()>().iter_under(&key.1) {
        CHUNKS.remove(&chunk);
    }
}

/// Fails the call unless all of the list is in, and its rows add up to what `order` states.
pub(crate) fn require_whole(order: &Order, list: &List) {
    let Upload { chunks, rows, amount, withheld, retained, .. } = upload(&key_of(order));
    let all = list.chunks;
    require!(
        chunks == all,
        "the list is half uploaded ({chunks} of {all} chunks): finish that first"
    );
    let total = order.kind.list().map_or(Amount::ZERO, |_| order.amount);
    require!(
        (rows, amount, withheld, retained) == (list.rows, total, list.withheld, list.retained),
        "the list's rows do not have the count and the totals that its order states"
    );
}

/// The record date of a list, which must have been begun.
pub(crate) fn upload_record(order: &Order) -> Record {
    let key = key_of(order);
    Record::kept(&key.1, upload(&key).time_ms)
}

/// The record date of `order`, if it is a list that has been begun.
pub(crate) fn record_of(order: &Order) -> Option<Record> {
    let is_begun = order.kind.upload().is_some() && UPLOADS.contains(&key_of(order));
    is_begun.then(|| upload_record(order))
}

/// The record date with this `revision` that an upload with this `id` has, or else a named one.
pub(crate) fn dated(id: &String, revision: u64) -> Option<Record> {
    let mut orders = with_id(id).into_iter().map(|it| it.order);
    let own = orders.find(|it| it.id == *id && list_of(it).revision == revision);
    own.map(|it| upload_record(&it)).or_else(|| Record::of_revision(REGISTER, revision))
}

pub(crate) fn with_id(id: &String) -> Vec<Upload> {
    let later = UPLOADS.iter_from(&(id.clone(), [0; 32])).map(|(_, upload)| upload);
    page(later.take_while(|upload| id.is_empty() || upload.order.id == *id))
}

/// The chunks in order, beginning with the first that may hold the address `from`.
pub(crate) fn chunks(
    order: &Order,
    from: Option<Address>,
) -> impl Iterator<Item = Vec<u8>> + use<> {
    let list = hash_of(order);
    let all = CHUNKS.iter_from(&(list, from.unwrap_or(NOBODY)));
    all.take_while(move |((of, _), _)| *of == list).map(|(_, chunk)| chunk)
}

pub(crate) fn ends(order: &Order, after: Option<Address>) -> Vec<Address> {
    let list = hash_of(order);
    let keys =
        CHUNKS.heads::<()>().iter_from(&(list, after.unwrap_or(NOBODY))).map(|(key, ())| key);
    let own = keys.take_while(|(of, _)| *of == list).map(|(_, last)| last);
    own.filter(|&last| Some(last) != after).take(MAX_PAGE as usize).collect()
}

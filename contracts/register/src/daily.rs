//! The day's changes: batches and transfers of shares, by the board or by a registrar alone.
//!
//! A registrar must not be able to send a member's money elsewhere. So they can neither move nor rename
//! anyone, and cannot give a leaver's id or address to anyone but that leaver.

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    BEYOND_REGISTRAR, Batch, Change, Digest, Excerpt, MAX_BATCH_CHANGES, Member, Piece, Post,
    Quota, RegisterAction, Role, ShareTransfer, Summary, Who, check_new_name,
};
use treasury_core::layout::{FORMER, STAFF, Seat, TRACES, key_of, member};

use crate::members::Edit;
use crate::{REGISTER, as_former};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;

/// By their hashes.
#[collection]
const PIECES: Map<Digest, Piece> = Map::new(b'4');
/// By their names in lower case.
#[collection]
const TRANSFERS: Map<String, ShareTransfer> = Map::new(b'5');

pub(crate) fn upload(piece: &Piece) {
    PIECES.insert(&hash_of(piece), piece);
}

/// The pieces from `first` on, as far as they are there.
pub(crate) fn pieces(first: Digest) -> impl Iterator<Item = Piece> {
    let mut next = Some(first);
    core::iter::from_fn(move || PIECES.get(&next.take()?).inspect(|piece| next = piece.next))
}

pub(crate) fn check_batch(batch: &Batch) {
    let fits = (1..=MAX_BATCH_CHANGES).contains(&(batch.changes as usize));
    require!(fits, "a batch has 1 to {MAX_BATCH_CHANGES} changes: import a whole sheet");
    require!(batch.revision <= REGISTER.summary().revision, "the batch names a revision to come");
}

/// Makes a batch's changes, and shows each to `watch` first.
pub(crate) fn make_batch(batch: &Batch, mut watch: impl FnMut(&Change)) -> Summary {
    let (now, mut next, mut count) = (REGISTER.settled().revision, Some(batch.first), 0);
    let has_changed = |id: &[u8]| (batch.revision + 1..=now).contains(&REGISTER.last_change(id));
    let stored = core::iter::from_fn(|| {
        let hash = next?;
        let piece = PIECES.get(&hash).or_fail("a piece of these changes has not been uploaded");
        PIECES.remove(&hash);
        next = piece.next;
        Some(piece.changes)
    });
    let changes = stored.flatten().inspect(|change| {
        count += 1;
        require!(count <= batch.changes, "the batch has more changes than it states");
        let needs_amendment =
            matches!(change, Change::Link { .. } | Change::Lose { .. } | Change::Readmit { .. });
        require!(!needs_amendment, "only an amendment can link a row, state a lost key or readmit");
        if batch.revision < now {
            require_unchanged(change, has_changed);
        }
        watch(change);
    });
    let summary = Edit::begin_approved().apply(changes);
    require!(count == batch.changes, "the batch has fewer changes than it states");
    summary
}

fn require_unchanged(change: &Change, has_changed: impl Fn(&[u8]) -> bool) {
    let require = |id: &[u8]| {
        let name = str::from_utf8(id).unwrap_or_default();
        require!(
            !has_changed(id),
            "member {name} has changed since this was planned: import the changes again"
        );
    };
    if let Some(id) = change.member() {
        require(id.as_bytes());
    }
    // Someone may have left the address meanwhile, or lost its key.
    if let Some((_, address)) = change.arrival()
        && let Some(last) = FORMER.get(&address)
    {
        require(last.id.as_ref());
    }
}

pub(crate) fn transfer_named(id: &str) -> Option<ShareTransfer> {
    TRANSFERS.get(&id.to_ascii_lowercase())
}

/// Whether `transfer` has been made. It fails the call if its name was used for another, or it is malformed.
pub(crate) fn is_transferred(transfer: &ShareTransfer) -> bool {
    let ShareTransfer { id, from, to, shares } = transfer;
    require!(
        check_new_name(id).is_ok(),
        "a name takes the letters A to Z, digits, `.`, `_` and `-`"
    );
    require!(from != to && *shares > 0, "a transfer moves at least one share to another member");
    transfer_named(id).is_some_and(|made| {
        let is_same = (&made.from, &made.to, made.shares) == (from, to, *shares);
        require!(is_same, "the name {} was used for another transfer: use a new one", made.id);
        true
    })
}

pub(crate) fn transfer_shares(transfer: &ShareTransfer) -> Summary {
    let ShareTransfer { id, from, to, shares } = transfer;
    REGISTER.settled();
    let (held, others) = (shares_of(from), shares_of(to));
    let left =
        held.checked_sub(*shares).unwrap_or_else(|| fail!("member {from} has only {held} shares"));
    let sum = others.checked_add(*shares).or_fail("no member can hold that many shares");
    TRANSFERS.insert(&id.to_ascii_lowercase(), transfer);
    let set = |(id, shares): (&String, u64)| Change::SetShares { id: id.clone(), shares };
    Edit::begin_approved().apply([(from, left), (to, sum)].map(set))
}

fn shares_of(id: &str) -> u64 {
    let seat = REGISTER.holding_of(id);
    seat.unwrap_or_else(|| fail!("member {id} is not in the register")).1.shares
}

/// Takes `action` on the word of `registrar` alone, and counts it against their day's quota.
pub(crate) fn enter(action: RegisterAction, registrar: Address) -> Summary {
    let (post, day) = (REGISTER.post(&registrar), context().time_ms / DAY_MS);
    let Some(Role::Registrar(most)) = post.role else { beyond("this key is no registrar's") };
    let mut used = if post.day == day { post.used } else { Quota::default() };
    let mut count = |shares: u64| {
        used = Quota { changes: used.changes + 1, shares: used.shares + u128::from(shares) };
        if used.changes > most.changes || used.shares > most.shares {
            beyond("it goes over the registrar's limits for today");
        }
    };
    let summary = match action {
        RegisterAction::Batch(batch) => {
            let is_overtaken = batch.is_whole && batch.revision != REGISTER.summary().revision;
            require!(!is_overtaken, "the register has changed since this was planned");
            make_batch(&batch, |change| count(weight(change)))
        }
        RegisterAction::MoveShares(transfer) => {
            count(transfer.shares);
            transfer_shares(&transfer)
        }
        _ => beyond("a registrar only admits and removes members, and changes their shares"),
    };
    STAFF.insert(&registrar, &Post { day, used, ..post });
    summary
}

/// How many shares a change adds or takes away. It fails the call unless a registrar may make it.
fn weight(change: &Change) -> u64 {
    match change {
        Change::SetShares { id, shares } => shares.abs_diff(shares_of(id)),
        Change::Remove { id } | Change::Leave { id } => shares_of(id),
        Change::Add(Member { id, address, shares }) => {
            let is_their_own = match (TRACES.get(&key_of(id)), FORMER.get(address)) {
                (None, None) => true,
                (Some(trace), Some(last)) => {
                    trace.address == *address && last.id.as_ref() == id.as_bytes()
                }
                _ => false,
            };
            if !is_their_own {
                fail!(
                    "{BEYOND_REGISTRAR}: member {id} gets an address or an id that has been used"
                );
            }
            *shares
        }
        _ => beyond("it changes an id or an address"),
    }
}

fn beyond(why: &str) -> ! {
    fail!("{BEYOND_REGISTRAR}: {why}")
}

pub(crate) fn excerpt(ids: &[String], mut addresses: Vec<Address>) -> Excerpt {
    // Plain loops make a smaller module, which every call pays for.
    let (mut members, mut former) = (Vec::new(), Vec::new());
    let mut keep = |seat: Option<Seat>| {
        if let Some(seat) = seat {
            members.push(member(seat));
        }
    };
    for address in &addresses {
        keep(REGISTER.holding(&Who::Address(*address)));
    }
    for id in ids {
        let seat = REGISTER.holding_of(id);
        if let Some((address, _)) = &seat {
            addresses.push(*address);
        }
        if let Some(trace) = TRACES.get(&key_of(id)) {
            addresses.push(trace.address);
        }
        keep(seat);
    }
    for address in &addresses {
        if let Some(last) = FORMER.get(address) {
            former.push(as_former(*address, last));
        }
    }
    Excerpt { revision: REGISTER.summary().revision, members, former }
}

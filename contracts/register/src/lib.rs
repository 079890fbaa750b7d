//! The register: a treasury's members and officers.
//!
//! Every change is approved by enough officers, or made by a registrar within the limits that they set.
//! A large one is approved by its hash: a batch is then made at once, and an import chunk by chunk.
//! From the approval of an import until its last chunk, the register is *half loaded*, and nothing
//! can be paid or weighed by it. An import that cannot finish is replaced by approving another.

#![no_std]

mod daily;
mod links;
mod members;
mod owners;
mod stated;

use marrowgate_sdk::is_contract;
use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Basis, CashOutTerms, Change, Chunk, Decision, Digest, Excerpt, Fate, Former, Identity, Import,
    LoadedChunk, MAX_AMENDMENTS, MAX_OFFICERS, MAX_PAGE, MAX_PIECE_BYTES, Member, NOBODY, Officers,
    Page, Piece, Post, Proposal, ProposalId, RecordDate, Recovery, RegisterAction, ShareTransfer,
    Stated, Summary, Who, check_new_name, proposal_id,
};
use treasury_core::approvals::{Approvals, Proposals};
use treasury_core::identity::Person;
use treasury_core::layout::{
    BEFORE_RULES_4_MS, CASH_OUT_OFFER, DENIALS, Departure, FORMER, RECONCILED, RECOVERY, Register,
    STAFF, STATED, TERM, TERM_MS, TOTALS, Term,
};
use treasury_core::panels::{self, PANELS};
use treasury_core::record_dates::{NAMED, NAMED_TIMES, Record, require_revision};
use treasury_core::{Added, page};

use crate::members::{Edit, NOT_BY_SHEET};

marrowgate_sdk::board!(store = 0, key = b"o", skip = 4, goes_first = true);

/// Room for the longest amendment. An officer's junk must not be able to hold the register for long.
const MAX_INPUT_BYTES: usize = 4_400;
const PIECES_PER_PAGE: usize = 200;
/// How many changes of officers an unfinished import is traced back through, within a proposal's units.
const TERMS_SEARCHED: u32 = 16;

const REGISTER: Register = Register::OWN;
const PROPOSALS: Proposals<RegisterAction> = Map::new(b'p');
const APPROVALS: Approvals<RegisterAction> = Approvals::new(PROPOSALS, REGISTER, |_| None);
/// By index: the import's revision and the chunk's leaf. Each import overwrites the last one's.
const LOADED: Map<u32, (u64, Digest)> = Map::new(b'c');
/// By an import's root: what its proposer says that it holds. Only the officers' clients read it.
const PUBLISHED: Map<(Digest, u32), Vec<u8>> = Map::new(b'u');
/// The proposals whose action was taken, and has not been proposed since. One that recurs keeps its id.
const TAKEN: Map<ProposalId, ()> = Map::new(b'P');
/// How often a proposal's action was taken before it was last proposed.
const TAKEN_BEFORE: Map<ProposalId, u32> = Map::new(b'E');
/// The proposals of the imports that another has replaced half way.
const REPLACED: Map<ProposalId, ()> = Map::new(b'R');

#[contract]
mod methods {
    use super::*;

    #[init]
    fn init(officers: Officers) {
        check_officers(&officers);
        TERM.set(&Term { number: 0, officers, since_ms: Added(None) });
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn propose(action: RegisterAction) -> Decision<Summary> {
        decide(action, None, None)
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn propose_on(action: RegisterAction, basis: Basis) -> Decision<Summary> {
        decide(action, Some(basis), None)
    }

    /// Only for calls that waited at the move to rules 4.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve(proposal: ProposalId) -> Decision<Summary> {
        decide(APPROVALS.action(proposal, None), None, None)
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn approve_on(proposal: ProposalId, basis: Basis) -> Decision<Summary> {
        decide(APPROVALS.action(proposal, Some(basis)), Some(basis), Some(true))
    }

    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn revoke(proposal: ProposalId) {
        APPROVALS.revoke(proposal);
    }

    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn revoke_all(proposal: ProposalId) -> bool {
        APPROVALS.revoke_all(proposal)
    }

    /// Voids every approval that the caller has signed for the register and that has not run yet.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn void_earlier() {
        APPROVALS.void_earlier();
    }

    /// Takes an action as a registrar, with no approval.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn enter_on(action: RegisterAction, basis: Basis) -> Decision<Summary> {
        if is_done(&action) {
            return Decision::AlreadyDone(REGISTER.summary());
        }
        note_taken(&APPROVALS.bypass(&action, basis));
        Decision::Done(daily::enter(action, context().caller))
    }

    /// Names the present as a record date, once the fund and the ballots have kept this `revision`. A name that
    /// is taken keeps its date.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn name_record_date(id: String, revision: u64) {
        if let Err(why) = check_new_name(&id) {
            fail!("the id {why}");
        }
        if !NAMED.contains(&id) {
            require_revision(REGISTER, revision);
            let date = Record::present(REGISTER).date();
            NAMED.insert(&id, &date);
            NAMED_TIMES.insert(&revision, &date.time_ms);
        }
    }

    /// A page of the record dates that have a name, from the name `first` on.
    #[view]
    fn record_dates(first: String) -> Vec<(String, RecordDate)> {
        page(NAMED.iter_from(&first).take(PIECES_PER_PAGE))
    }

    /// Stores a piece of a batch under its hash, until the batch is made.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn upload(piece: Piece) {
        daily::upload(&piece);
    }

    /// Loading a chunk again changes nothing, so a client can resend whatever it is unsure of.
    #[call(guard = officers_only, max_input = MAX_INPUT_BYTES)]
    fn load(chunk: Chunk) {
        let mut edit = Edit::begin();
        let import = edit.summary.import.as_mut().or_fail("no import has been approved");
        let leaf = chunk.leaf_in(import).or_fail("the chunk is not part of the approved import");
        require!(chunk.changes.iter().all(Change::is_of_a_sheet), "{NOT_BY_SHEET}");
        let mark = (import.revision, leaf);
        if LOADED.get(&chunk.index) != Some(mark) {
            LOADED.insert(&chunk.index, &mark);
            import.loaded += 1;
            edit.apply(chunk.changes);
        }
    }

    /// Shows the other officers a piece of the import with this root. An empty one is removed.
    #[call(guard = officers_or_staff, max_input = MAX_INPUT_BYTES)]
    fn publish(root: Digest, index: u32, piece: Vec<u8>) {
        require!(piece.len() <= MAX_PIECE_BYTES, "a piece takes at most {MAX_PIECE_BYTES} bytes");
        if piece.is_empty() {
            PUBLISHED.remove(&(root, index));
        } else {
            PUBLISHED.insert(&(root, index), &piece);
        }
    }

    /// Records the time of the move to rules 4, which tells the calls that already wait from later ones.
    #[call(guard = ledger_only)]
    fn take_over_from_rules_3() {
        BEFORE_RULES_4_MS.set(&context().time_ms);
    }

    /// A page of consecutive pieces, beginning with the index `from`. An empty page is the end.
    #[view]
    fn published(root: Digest, from: u32) -> Vec<Vec<u8>> {
        let indexes = (from..=u32::MAX).take(PIECES_PER_PAGE);
        page(indexes.map_while(|index| PUBLISHED.get(&(root, index))))
    }

    /// A page of a batch's pieces, beginning with the one that has this hash. It ends at one that is missing.
    #[view]
    fn pieces(first: Digest) -> Vec<Piece> {
        page(daily::pieces(first).take(PIECES_PER_PAGE))
    }

    /// What the register would be if `action` were taken now: by the board, or else by this `registrar`
    /// alone. It fails as that would. A view keeps none of its writes.
    #[view]
    fn rehearse(action: RegisterAction, registrar: Option<Address>) -> Summary {
        match registrar {
            _ if is_done(&action) => REGISTER.summary(),
            Some(registrar) => daily::enter(action, registrar),
            None => take(action),
        }
    }

    /// All that a plan of changes to these ids and addresses needs to know.
    #[view]
    fn excerpt(ids: Vec<String>, addresses: Vec<Address>) -> Excerpt {
        daily::excerpt(&ids, addresses)
    }

    /// The transfer of shares that has this name, if one was made.
    #[view]
    fn share_transfer(id: String) -> Option<ShareTransfer> {
        daily::transfer_named(&id)
    }

    /// Everyone who has a role.
    #[view]
    fn staff() -> Vec<(Address, Post)> {
        page(STAFF.iter().filter(|(_, post)| post.role.is_some()))
    }

    #[view]
    fn post(address: Address) -> Post {
        REGISTER.post(&address)
    }

    /// The terms of new cash-outs, and how often the board has set them.
    #[view]
    fn cash_out_offer() -> (Option<CashOutTerms>, u32) {
        REGISTER.cash_out_offer()
    }

    #[view]
    fn basis() -> Basis {
        APPROVALS.basis()
    }

    #[view]
    fn summary() -> Summary {
        REGISTER.summary()
    }

    /// The revision, the members and the shares that a payout found, if it was signed at the revision
    /// `since` and began in the block `height`. It is unknown if a short call in that very block changed the register.
    #[view]
    fn totals_at(since: u64, height: u64) -> Option<(u64, u64, u128)> {
        let now = REGISTER.summary();
        // An earlier release recorded none.
        (since == now.revision || TOTALS.contains(&since)).then_some(())?;
        for (revision, (members, shares, began)) in TOTALS.iter_from(&since) {
            // A payout gives way to a long call, so in the block of that one's landing it comes second.
            let landed = REGISTER.landing_of(revision + 1).map(|it| it.height);
            if landed.map_or(began >= height, |it| it > height) {
                return (landed.unwrap_or(began) > height).then_some((revision, members, shares));
            }
        }
        Some((now.revision, now.members, now.total_shares))
    }

    /// Whether a leaver has lost their address to another since `revision`, by the next page of the members who
    /// have ceased to own a key. It also gives where the following page begins, if there is one.
    #[view]
    fn has_unaddressed(revision: u64, from: Option<(u64, u64)>) -> (bool, Option<(u64, u64)>) {
        let Some(first) = from.or(REGISTER.next_change_began(revision).map(|it| (it, 0))) else {
            return (false, None);
        };
        let mut denials = DENIALS.iter_from(&first);
        let is_found = denials.by_ref().take(MAX_PAGE as usize).any(|((_, number), id)| {
            REGISTER
                .last_address(&Person { number, id, address: None, is_followed: true })
                .is_none()
        });
        (is_found, denials.next().map(|(key, _)| key))
    }

    /// The latest recovery that the officers have approved.
    #[view]
    fn recovery() -> Option<Recovery> {
        RECOVERY.get().map(|(recovery, _)| recovery)
    }

    #[view]
    fn officers() -> Officers {
        REGISTER.term().officers
    }

    #[view]
    fn member(who: Who) -> Option<Member> {
        REGISTER.member(&who)
    }

    /// Whoever has this id or address, or else last had it.
    #[view]
    fn identity(who: Who) -> Option<Identity> {
        REGISTER.identity(&who)
    }

    /// The address that they have, or else left the register with, if it is still theirs.
    #[view]
    fn last_address(who: Who) -> Option<Address> {
        REGISTER.last_address(&REGISTER.person(&who)?)
    }

    /// What the board has last said of an address.
    #[view]
    fn stated(address: Address) -> Option<Stated> {
        STATED.get(&address)
    }

    #[view]
    fn members(from: Option<Address>, limit: Option<u32>) -> Page<Member> {
        REGISTER.page(from, limit, |member| member)
    }

    /// The addresses that members have left, among them the retired ones.
    #[view]
    fn former(from: Option<Address>, limit: Option<u32>) -> Page<Former> {
        REGISTER.page_of(FORMER, from, limit, as_former)
    }

    /// The latest import's loaded chunks among the `MAX_PAGE` indexes that begin at `from`.
    #[view]
    fn loaded_chunks(from: u32) -> Vec<LoadedChunk> {
        let latest = REGISTER.summary().import.map(|import| import.revision);
        LOADED
            .iter_from(&from)
            .take_while(|(index, _)| index - from < MAX_PAGE)
            .filter(|(_, (revision, _))| Some(*revision) == latest)
            .map(|(index, (_, leaf))| LoadedChunk { index, leaf })
            .collect()
    }

    /// Whether the proposal's action was taken when it was last proposed, unless that was under an
    /// earlier release.
    #[view]
    fn was_taken(proposal: ProposalId) -> bool {
        TAKEN.contains(&proposal)
    }

    /// How often the same action was taken before it was last proposed. Earlier releases did not count.
    #[view]
    fn times_taken_before(proposal: ProposalId) -> u32 {
        TAKEN_BEFORE.get(&proposal).unwrap_or(0)
    }

    /// Whether it is an import that another replaced half way, unless that was under an earlier release.
    #[view]
    fn was_replaced(proposal: ProposalId) -> bool {
        REPLACED.contains(&proposal)
    }

    #[view]
    fn fate(proposal: ProposalId) -> Fate {
        APPROVALS.fate(proposal, TAKEN.contains(&proposal))
    }

    #[view]
    fn proposals(after: Option<ProposalId>) -> Vec<Proposal<RegisterAction>> {
        APPROVALS.pending(after)
    }
}

fn officers_or_staff() {
    REGISTER.require_officer_or_staff();
}

fn officers_only() {
    REGISTER.require_officer();
}

/// The ledger calls in the contract's own name, and no key signs for a contract.
fn ledger_only() {
    let context = context();
    require!(context.caller == context.contract, "only the ledger may do this");
}

fn check_officers(Officers { addresses, threshold }: &Officers) {
    require!(addresses.len() <= MAX_OFFICERS, "a treasury has at most {MAX_OFFICERS} officers");
    let reachable = (1..=addresses.len()).contains(&usize::from(*threshold));
    require!(reachable, "the threshold must be from 1 to the number of officers");
    for (index, address) in addresses.iter().enumerate() {
        require!(!addresses[..index].contains(address), "an officer is listed twice");
        require!(*address != NOBODY, "the zero address cannot sign, so it cannot be an officer");
        require!(!is_contract(address), "a contract cannot sign, so it cannot be an officer");
    }
}

fn as_former(address: Address, last: Departure) -> Former {
    Former { address, cause: last.cause(), id: last.id.into() }
}

/// Whether `action` has been taken, and is one that cannot be meant twice. Otherwise it fails the call
/// if `action` is malformed.
fn is_done(action: &RegisterAction) -> bool {
    match action {
        RegisterAction::Import { revision, root, chunks } => {
            let summary = REGISTER.summary();
            let begun = summary.import.as_ref().map(|it| (&it.revision, &it.root, &it.chunks));
            if begun == Some((revision, root, chunks)) {
                return true;
            }
            require!(
                *revision == summary.revision,
                "the register has changed since this import was planned: import the sheet again"
            );
        }
        RegisterAction::Amend(changes) => {
            let fits = (1..=MAX_AMENDMENTS).contains(&changes.len());
            require!(fits, "an amendment has 1 to {MAX_AMENDMENTS} changes: import a sheet");
        }
        RegisterAction::SetOfficers(officers) => check_officers(officers),
        RegisterAction::Recover(Recovery { to, .. }) => {
            require!(*to != NOBODY && *to != context().contract, "the money would stay stranded");
        }
        RegisterAction::Batch(batch) => {
            if TAKEN.contains(&proposal_id(context().contract, REGISTER.term().number, action)) {
                return true;
            }
            daily::check_batch(batch);
        }
        RegisterAction::MoveShares(transfer) => return daily::is_transferred(transfer),
        RegisterAction::AppointTrustees(panel) => return panels::is_appointed(panel),
        RegisterAction::Reconcile { timeline } => return RECONCILED.contains(timeline),
        RegisterAction::OfferCashOuts { terms: None, .. } => {}
        RegisterAction::OfferCashOuts {
            terms: Some(CashOutTerms { currency, step, .. }), ..
        } => {
            let is_code = matches!(currency.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z']);
            require!(
                is_code && *step > Amount::ZERO,
                "give a code such as EUR, and a step above 0"
            );
        }
        RegisterAction::Appoint { address, .. } => {
            require!(
                *address != NOBODY && !is_contract(address),
                "no key can sign for this address"
            );
        }
    }
    false
}

fn decide(action: RegisterAction, basis: Option<Basis>, stands: Option<bool>) -> Decision<Summary> {
    if is_done(&action) {
        return Decision::AlreadyDone(REGISTER.summary());
    }
    let decision = APPROVALS.decide(action, basis, stands, |action, mandate| {
        note_taken(&mandate.proposal);
        take(action)
    });
    if let Decision::Pending { proposal, .. } = &decision {
        note_proposed(proposal);
    }
    decision
}

/// An action that recurs keeps its id, whose fate is from now on that of the new proposal.
fn note_proposed(id: &ProposalId) {
    if TAKEN.contains(id) {
        TAKEN.remove(id);
        TAKEN_BEFORE.insert(id, &TAKEN_BEFORE.get(id).unwrap_or(0).saturating_add(1));
    }
}

fn note_taken(id: &ProposalId) {
    note_proposed(id);
    TAKEN.insert(id, &());
}

/// An import that another replaces is not done. Its proposal's id depends on the term in which it began.
fn abandon(&Import { revision, root, chunks, .. }: &Import) {
    let (action, now) = (RegisterAction::Import { revision, root, chunks }, REGISTER.term().number);
    for term in now.saturating_sub(TERMS_SEARCHED)..now + 1 {
        let id = proposal_id(context().contract, term, &action);
        if TAKEN.contains(&id) {
            TAKEN.remove(&id);
            REPLACED.insert(&id, &());
            APPROVALS.abandon(&id);
        }
    }
}

fn take(action: RegisterAction) -> Summary {
    match action {
        RegisterAction::Import { revision, root, chunks } => {
            let mut edit = Edit::begin_approved();
            edit.summary.unfinished_import().into_iter().for_each(abandon);
            edit.summary.import = Some(Import { revision, root, chunks, loaded: 0 });
            edit.apply([])
        }
        RegisterAction::Amend(changes) => {
            REGISTER.settled();
            Edit::begin_approved().apply(changes)
        }
        RegisterAction::Batch(batch) => daily::make_batch(&batch, |_| ()),
        RegisterAction::MoveShares(transfer) => daily::transfer_shares(&transfer),
        RegisterAction::AppointTrustees(panel) => {
            PANELS.insert(&panel.id, &panel);
            REGISTER.summary()
        }
        RegisterAction::Reconcile { timeline } => {
            RECONCILED.insert(&timeline, &());
            REGISTER.summary()
        }
        RegisterAction::OfferCashOuts { terms, .. } => {
            CASH_OUT_OFFER.set(&(terms, REGISTER.cash_out_offer().1 + 1));
            REGISTER.summary()
        }
        RegisterAction::Appoint { address, role, .. } => {
            let post = REGISTER.post(&address);
            STAFF.insert(&address, &Post { role, appointments: post.appointments + 1, ..post });
            REGISTER.summary()
        }
        RegisterAction::SetOfficers(officers) => {
            let time_ms = context().time_ms;
            let since_ms = Added(Some(time_ms));
            TERM_MS.set(&time_ms);
            TERM.set(&Term { number: REGISTER.term().number + 1, officers, since_ms });
            REGISTER.summary()
        }
        RegisterAction::Recover(recovery) => {
            transfer(&recovery.to, recovery.from_register);
            RECOVERY.set(&(recovery, RECOVERY.get().map_or(1, |(_, count)| count + 1)));
            REGISTER.summary()
        }
    }
}

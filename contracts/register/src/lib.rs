//! The register: a treasury's members and officers.
//!
//! Every change is approved by enough officers, either whole or as the root of an import's chunks.
//! From the approval of an import until its last chunk, the register is *half loaded*, and nothing
//! can be paid or weighed by it. An import that cannot finish is replaced by approving another.

#![no_std]

mod members;

use marrowgate_sdk::prelude::*;
use marrowgate_treasury_types::{
    Change, Chunk, Decision, Digest, Former, Import, LoadedChunk, MAX_AMENDMENTS, MAX_OFFICERS,
    MAX_PAGE, Member, Officers, Page, Proposal, ProposalId, RegisterAction, Summary, Who,
};
use treasury_core::approvals::Approvals;
use treasury_core::layout::{Register, SUMMARY, TERM, Term};

const REGISTER: Register = Register::OWN;
const APPROVALS: Approvals<RegisterAction> = Approvals::new(b'p', REGISTER);
/// By index: the import's revision and the chunk's leaf. Each import overwrites the last one's.
const LOADED: Map<u32, (u64, Digest)> = Map::new(b'c');

#[contract]
mod methods {
    use super::*;

    #[init]
    fn init(officers: Officers) {
        check_officers(&officers);
        TERM.set(&Term { number: 0, officers });
    }

    #[call(guard = officers_only)]
    fn propose(action: RegisterAction) -> Decision<Summary> {
        match &action {
            RegisterAction::Import { revision, root, chunks } => {
                let summary = REGISTER.summary();
                let begun = summary.import.as_ref().map(|it| (&it.revision, &it.root, &it.chunks));
                if begun == Some((revision, root, chunks)) {
                    return Decision::AlreadyDone(summary);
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
        }
        APPROVALS.decide(action, take)
    }

    #[call(guard = officers_only)]
    fn approve(proposal: ProposalId) -> Decision<Summary> {
        propose(APPROVALS.action(proposal))
    }

    #[call(guard = officers_only)]
    fn revoke(proposal: ProposalId) {
        APPROVALS.revoke(proposal);
    }

    /// Loading a chunk again changes nothing, so a client can resend whatever it is unsure of.
    #[call(guard = officers_only)]
    fn load(chunk: Chunk) {
        let mut summary = REGISTER.summary();
        let import = summary.import.as_mut().or_fail("no import has been approved");
        let leaf = chunk.leaf_in(import).or_fail("the chunk is not part of the approved import");
        let moves_back = chunk.changes.iter().any(|it| matches!(it, Change::MoveBack { .. }));
        require!(!moves_back, "an import cannot bring back an address that a move retired");
        let mark = (import.revision, leaf);
        if LOADED.get(&chunk.index) != Some(mark) {
            LOADED.insert(&chunk.index, &mark);
            import.loaded += 1;
            members::apply(chunk.changes, summary);
        }
    }

    #[view]
    fn summary() -> Summary {
        REGISTER.summary()
    }

    #[view]
    fn officers() -> Officers {
        REGISTER.term().officers
    }

    #[view]
    fn member(who: Who) -> Option<Member> {
        REGISTER.member(&who)
    }

    #[view]
    fn members(from: Option<Address>, limit: Option<u32>) -> Page<Member> {
        REGISTER.page(from, limit, |member| member)
    }

    /// The addresses that members have left, among them the retired ones.
    #[view]
    fn former(from: Option<Address>, limit: Option<u32>) -> Page<Former> {
        let former = |address, (cause, id)| Former { address, id, cause };
        REGISTER.page_of(members::FORMER, from, limit, former)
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

    #[view]
    fn proposals(after: Option<ProposalId>) -> Vec<Proposal<RegisterAction>> {
        APPROVALS.pending(after)
    }
}

fn officers_only() {
    REGISTER.require_officer();
}

fn check_officers(Officers { addresses, threshold }: &Officers) {
    require!(addresses.len() <= MAX_OFFICERS, "a treasury has at most {MAX_OFFICERS} officers");
    let reachable = (1..=addresses.len()).contains(&usize::from(*threshold));
    require!(reachable, "the threshold must be from 1 to the number of officers");
    for (index, address) in addresses.iter().enumerate() {
        require!(!addresses[..index].contains(address), "an officer is listed twice");
    }
}

fn take(action: RegisterAction) -> Summary {
    match action {
        RegisterAction::Import { revision, root, chunks } => {
            let import = Some(Import { revision, root, chunks, loaded: 0 });
            let summary = Summary { revision: revision + 1, import, ..REGISTER.summary() };
            SUMMARY.set(&summary);
            summary
        }
        RegisterAction::Amend(changes) => members::apply(changes, REGISTER.settled()),
        RegisterAction::SetOfficers(officers) => {
            TERM.set(&Term { number: REGISTER.term().number + 1, officers });
            REGISTER.summary()
        }
    }
}

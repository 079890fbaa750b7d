//! Whether an order still counts when a block holds it.
//!
//! A node can hold a transaction for any time, and its signer may meanwhile have sent it again and then thought
//! better of it. So an order names its [`Basis`], and counts only if nothing that bears on it has happened since.
//! It then raises its signer's turn, which ends every copy and every earlier order about its subject.
//! A withdrawal names nothing, and always counts. The cancel of an unused nonce is a withdrawal of all its signer's
//! orders, on their way or recorded, since the ledger cannot know which one had that nonce.
//!
//! Sending an upgrade records an ordinary approval, which is counted when the upgrade begins. So whatever ends
//! an approval also ends an upgrade that waits.

use borsh::BorshDeserialize;
use marrowgate_types::{
    APPROVAL_MS, Action, Address, Basis, Body, Hash, Motion, ORDER_LIFE_MS, encode,
};

use crate::engine::authority::Verdict;
use crate::engine::block::Block;
use crate::engine::upgrades::{Change, refusal};
use crate::rules::Rulebook;
use crate::world::World;
use crate::world::guardians::counters::{Counter, OrderSubject, Scope};
use crate::world::lines::Lane;
use crate::world::prepaid::Prepaid;
use crate::world::table::decode;
use crate::world::terms::Board;
use crate::world::upgrades::Approval;
use crate::{BadUpgrade, Cause, Fault, GuardReceipt, Result};

type ApproveUpgrade = fn(&mut Block, &Body, Address, Option<Hash>) -> Result<Verdict>;
type BeginUpgrade = fn(&mut Block, &Prepaid, &Board, &[u8]) -> Result<Verdict<Change>>;
type Guard = fn(&mut Block, &Body, &Motion, Option<u32>) -> Result<Verdict<GuardReceipt>>;
/// The line and the ticket of a waiting call.
type Ticket = (Address, u64);

/// How one version of the rules keeps late orders from counting.
pub(crate) struct Orders {
    /// Why a transaction must fail before its action runs, if it must.
    pub(crate) judge: fn(&mut Block, &Body) -> Result<Option<Cause>>,
    /// Replaces the sender's approval of a contract's upgrade, or withdraws it.
    pub(crate) approve_upgrade: ApproveUpgrade,
    /// Takes an upgrade that has been paid for, and gives what it stores until it begins.
    pub(crate) send_upgrade: fn(&mut Block, &Body, Change) -> Result<Vec<u8>>,
    /// Reads that, if enough of the board now approve it.
    pub(crate) begin_upgrade: BeginUpgrade,
    /// Notes that its sender is cancelling a waiting upgrade.
    pub(crate) cancel_upgrade: fn(&mut Block, &Prepaid, Ticket) -> Result<()>,
    /// Ends every approval of a contract's upgrades, because one has landed or was ended while it ran.
    pub(crate) settle_upgrade: fn(&mut Block, Address) -> Result<()>,
    /// Notes that an account has cancelled an unused nonce.
    pub(crate) cancel_nonce: fn(&mut Block, Address) -> Result<()>,
    /// Records an officer's approval of a motion, or else their revocation.
    pub(crate) guard: Guard,
}

pub(super) const ORDERS: Orders = Orders {
    judge,
    approve_upgrade,
    send_upgrade,
    begin_upgrade,
    cancel_upgrade,
    settle_upgrade,
    cancel_nonce: |block, sender| block.world.guardians.raise(Counter::Cancels(sender)),
    guard: Block::guard,
};

impl World {
    /// The approvals of a contract's upgrades that have neither expired nor been cancelled.
    pub(crate) fn upgrade_approvals(&mut self, contract: Address) -> Result<Vec<Approval>> {
        let mut standing = Vec::new();
        for it in self.contract(contract)?.traits.approvals.clone() {
            if self.time <= it.until && !self.guardians.is_cancelled(it.member, it.digest)? {
                standing.push(it);
            }
        }
        Ok(standing)
    }

    /// What `action` must name if a block holds it now, unless it is no order.
    pub(crate) fn basis(&mut self, signer: Address, action: &Action) -> Result<Option<Basis>> {
        let subject = OrderSubject::of(action).filter(|_| action.is_order());
        let Some((subject, scope)) = subject.zip(Scope::of(action)) else { return Ok(None) };
        let mut turn = self.guardians.read_all(&scope, |it| Counter::Orders(signer, it))?;
        let cancels = action.upgrade_digest().map(|it| Counter::CancelsOf(signer, it));
        for counter in cancels.into_iter().chain([Counter::Cancels(signer)]) {
            turn = turn.wrapping_add(self.guardians.counter(counter)?);
        }
        let exists = self.contracts.get(subject.contract.0)?.is_some();
        let term = if exists { self.term_number(subject.contract)? } else { 0 };
        Ok(Some(Basis { turn, term, version: self.guardians.read_all(&scope, Counter::Version)? }))
    }
}

fn judge(block: &mut Block, body: &Body) -> Result<Option<Cause>> {
    let Some((subject, scope)) = OrderSubject::of(&body.action).zip(Scope::of(&body.action)) else {
        return Ok(None);
    };
    if let Err(cause) = block.deciders(body.sender, subject.contract)? {
        return Ok(Some(cause));
    }
    let (world, mut cause) = (&mut block.world, None);
    if let Some(present) = world.basis(body.sender, &body.action)? {
        let is_brief = body.expires.is_some_and(|it| it <= world.time.after_ms(ORDER_LIFE_MS));
        let Some(named) = body.conditions.basis.filter(|_| is_brief) else {
            return Ok(Some(Cause::NoBasis));
        };
        // Whatever was signed before it is late too, and it must not end what has been signed since.
        if named.turn != present.turn {
            return Ok(Some(Cause::Overtaken));
        }
        // A motion judges the version itself, since it may be the very one that has raised it.
        let is_motion = matches!(body.action, Action::Guard { .. });
        let holds = named.term == present.term && (is_motion || named.version == present.version);
        cause = (!holds).then_some(Cause::Overtaken);
    }
    world.guardians.raise_all(&scope, |it| Counter::Orders(body.sender, it))?;
    Ok(cause)
}

fn approve_upgrade(
    block: &mut Block,
    &Body { sender: member, .. }: &Body,
    contract: Address,
    digest: Option<Hash>,
) -> Result<Verdict> {
    if let Err(cause) = block.upgraders(member, contract)? {
        return Ok(Err(cause));
    }
    let until = block.world.time.after_ms(APPROVAL_MS);
    digest.map_or(Ok(()), |digest| block.world.guardians.note_approval(member, digest))?;
    let approvals = &mut block.world.contract_mut(contract)?.traits.approvals;
    approvals.retain(|it| it.member != member);
    approvals.extend(digest.map(|digest| Approval { member, digest, until }));
    Ok(Ok(()))
}

/// The digest comes first, so that a cancel need not read the module.
fn send_upgrade(block: &mut Block, body: &Body, change: Change) -> Result<Vec<u8>> {
    let upgrade = body.action.call().zip(body.action.upgrade_digest());
    let (call, digest) = upgrade.expect("the action is an upgrade");
    // If the contract cannot be upgraded, the upgrade says so when it begins.
    _ = approve_upgrade(block, body, call.contract, Some(digest))?;
    Ok(encode(&(digest, change)))
}

/// Whether a waiting upgrade was sent under rules that gave it a basis and an approval.
fn has_basis(upgrade: &Prepaid) -> Result<bool> {
    Ok(Rulebook::of(upgrade.prices())?.has_conditions)
}

fn begin_upgrade(
    block: &mut Block,
    call: &Prepaid,
    board: &Board,
    stored: &[u8],
) -> Result<Verdict<Change>> {
    if !has_basis(call)? {
        return Ok(Err(Cause::Overtaken));
    }
    let (digest, change): (Hash, Change) = decode(stored)?;
    if change.replaces != block.world.contract(call.contract)?.code.hash {
        return refusal(BadUpgrade::Superseded);
    }
    let approvals = block.world.upgrade_approvals(call.contract)?;
    if !approvals.iter().any(|it| (it.member, it.digest) == (call.sender, digest)) {
        return Ok(Err(Cause::Overtaken));
    }
    Ok(block.count_approvals(call, board, digest)?.map(|()| change))
}

/// This ends the copies of that very upgrade, and spares a correction, whether those wait or are on their way.
fn cancel_upgrade(block: &mut Block, call: &Prepaid, (line, ticket): Ticket) -> Result<()> {
    if !has_basis(call)? {
        return Ok(());
    }
    let (parked, _) =
        block.world.lines.calls(line, Lane::of(ticket))?.with_those_ahead(ticket, 0)?;
    let digest = Hash::deserialize(&mut &parked.start_of_input()?[..])
        .map_err(|_| Fault::Corrupt("upgrade"))?;
    let approvals = &mut block.world.contract_mut(call.contract)?.traits.approvals;
    approvals.retain(|it| (it.member, it.digest) != (call.sender, digest));
    block.world.guardians.raise(Counter::CancelsOf(call.sender, digest))
}

fn settle_upgrade(block: &mut Block, contract: Address) -> Result<()> {
    block.world.contract_mut(contract)?.traits.approvals.clear();
    block.world.guardians.raise(Counter::Version(OrderSubject::code(contract)))
}

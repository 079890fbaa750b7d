//! A command that finds the register, or some of its rows, as it was asked to be.
//!
//! It may be the undo of a mistake that has not landed, which a node that is cut off can hold for any
//! length of time. So it voids what its officer has signed, and looks at the register again.

use anyhow::{bail, ensure};
use marrowgate_client::api::Level;
use marrowgate_treasury::{
    Change, Proposal, Reader, RegisterAction, RowChange, Treasury, proposed_batch, proposed_import,
};
use marrowgate_types::{Action, Address, Hash};

use crate::send::{Session, Until};
use crate::show;

/// Makes sure that no approval which this key has signed for the register can still arrive and count.
pub(super) async fn void_earlier(session: &Session<'_>, treasury: Treasury) -> anyhow::Result<()> {
    let reader = Reader::new(&session.client.at(Level::Confirmed), treasury);
    // A change of officers has voided a former officer's approvals.
    let (reader, signer) = (&reader, session.signer.address());
    let may_propose = async || {
        let is_on_board = reader.officers().await?.addresses.contains(&signer);
        anyhow::Ok(is_on_board || reader.post(signer).await?.role.is_some())
    };
    if !may_propose().await? {
        return Ok(());
    }
    eprintln!(
        "the register is as you ask, or a row of it is: voiding any approval of yours that is still on its way"
    );
    let voiding = session.signer.sign(Action::Call(treasury.void_earlier()))?;
    if let Some(failure) = session.send_until(voiding, Until::Confirmed).await?.failure
        && may_propose().await?
    {
        let why = show::printable(&failure.to_string());
        bail!("an earlier change of yours may still land, as it could not be voided: {why}");
    }
    Ok(())
}

/// What a command asks of the register.
#[derive(Clone, Copy)]
pub(super) enum Wish<'a> {
    /// The present officers.
    Officers,
    /// The present members, as a sheet lists them all.
    Members,
    /// The member with this id at their present address.
    AddressOf(&'a str),
    /// The members with these ids as they are.
    RowsOf(&'a [&'a str]),
    /// The same, in a sheet that changes others, and may be the correction of an earlier one.
    OtherRowsOf(&'a [&'a str]),
    /// The role that this key has, or lacks.
    RoleOf(Address),
    /// The present terms of cash-outs.
    CashOutTerms,
}

impl Wish<'_> {
    /// Whether `action` can undo it, whichever command has proposed that.
    async fn is_undone_by(self, action: &RegisterAction, reader: &Reader) -> anyhow::Result<bool> {
        use RegisterAction::{Amend, Appoint, Batch, Import, MoveShares, SetOfficers};
        let is_undone_by = |change: &Change| match self {
            Self::AddressOf(whom) => {
                change.member() == Some(whom) && !matches!(change, Change::SetShares { .. })
            }
            Self::RowsOf(ids) | Self::OtherRowsOf(ids) => {
                change.member().is_some_and(|id| ids.contains(&id))
            }
            _ => false,
        };
        Ok(match (self, action) {
            (Self::Officers, SetOfficers(_))
            | (Self::Members, Import { .. } | Amend(_) | Batch(_) | MoveShares(_))
            | (Self::CashOutTerms, RegisterAction::OfferCashOuts { .. })
            | (Self::RowsOf(_), Import { .. }) => true,
            (Self::RoleOf(whom), Appoint { address, .. }) => whom == *address,
            (Self::AddressOf(_) | Self::RowsOf(_), Amend(changes)) => {
                changes.iter().any(is_undone_by)
            }
            (Self::OtherRowsOf(_), Batch(batch)) if batch.is_whole => false,
            (Self::AddressOf(_) | Self::RowsOf(_) | Self::OtherRowsOf(_), Batch(batch)) => {
                // Pieces that are missing can be uploaded by anyone on the staff.
                let proposed = proposed_batch(reader, batch).await?;
                proposed.is_none_or(|it| it.changes.iter().any(is_undone_by))
            }
            (Self::AddressOf(whom), Import { .. }) => {
                let unseats = |row| matches!(row, RowChange::Removed(old) if old.id == whom);
                // An import whose rows cannot be seen may do anything.
                let plan = proposed_import(reader, action).await?;
                plan.is_none_or(|plan| plan.review().rows.iter().any(unseats))
            }
            _ => false,
        })
    }
}

/// Stops if `officer` still approves a change that can undo what they now `wish`.
///
/// The register does not record who of the staff has proposed what. So for them, any proposal counts that
/// no officer has approved, and any that names the same members.
pub(super) async fn check_own_approvals(
    reader: &Reader,
    officer: Address,
    wish: Wish<'_>,
) -> anyhow::Result<()> {
    let (treasury, mut remedies) = (reader.treasury(), Vec::new());
    let is_staff = reader.post(officer).await?.role.is_some()
        && !reader.officers().await?.addresses.contains(&officer);
    for Proposal { id, action, approvers } in reader.proposals_of(treasury.register).await? {
        let names_members =
            !matches!(wish, Wish::Members) && !matches!(action, RegisterAction::Import { .. });
        let is_own = approvers.contains(&officer) || is_staff && approvers.is_empty();
        if (is_own || is_staff && names_members) && wish.is_undone_by(&action, reader).await? {
            let by = if is_own { "" } else { ", which each officer who has approved it must run" };
            remedies.push(format!(
                "`marrowgate treasury revoke {} {}`{by}",
                treasury.fund,
                Hash(id)
            ));
        }
    }
    let so = if let Wish::OtherRowsOf(_) = wish { "a member" } else { "the register" };
    let (what, who) = if is_staff { ("a proposal", "the") } else { ("your approval", "other") };
    ensure!(
        remedies.is_empty(),
        "nothing was changed: {so} is as you ask, but {what} of what can change that is \
         still pending, and {who} officers can complete it. Take it back with {}",
        remedies.join(" and ")
    );
    Ok(())
}

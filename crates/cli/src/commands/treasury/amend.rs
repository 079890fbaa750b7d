//! `officers` and `link`.

use anyhow::ensure;
use marrowgate_treasury::{Change, Officers, RegisterAction, Summary};
use marrowgate_types::Address;

use super::books::Books;
use super::desk::{Desk, SendArgs};
use super::notes::Notes;
use super::undo::{Wish, check_own_approvals, void_earlier};
use super::{changes, sheet};
use crate::Global;

#[derive(clap::Args)]
pub(super) struct SetOfficers {
    #[command(flatten)]
    send: SendArgs,
    /// All the new officers
    #[arg(value_name = "ADDRESS", required = true)]
    addresses: Vec<Address>,
    /// How many of them must approve an action
    #[arg(long, value_name = "M")]
    threshold: u8,
}

#[derive(clap::Args)]
pub(super) struct Link {
    #[command(flatten)]
    send: SendArgs,
    /// The member's present id
    member: String,
    /// The address that they had when the dividend was paid or the ballot opened
    old_address: Address,
    /// The id that they had then [default: their present one]
    #[arg(long, value_name = "ID")]
    old_id: Option<String>,
    /// Take back a link that was a mistake
    #[arg(long)]
    undo: bool,
}

pub(super) async fn set_officers(args: SetOfficers, global: &Global) -> anyhow::Result<()> {
    let SetOfficers { send, mut addresses, threshold } = args;
    // Officers who list the same people in another order approve the same proposal.
    addresses.sort_unstable();
    for address in &addresses {
        let is_member = address.as_member().is_some_and(|(_, number)| number > 0);
        ensure!(
            is_member || address.can_sign(),
            "no key can sign for {address}, so it cannot be an officer"
        );
    }
    let desk = send.open(global).await?;
    let officers = Officers { addresses, threshold };
    let is_so = async || {
        let mut present = desk.books.reader.officers().await?;
        present.addresses.sort_unstable();
        Ok(present == officers)
    };
    if stays(&desk, is_so).await? {
        return report_unchanged(&desk, Wish::Officers).await;
    }
    check_board(&desk.books, &officers, desk.session.signer.address()).await?;
    desk.decide(desk.treasury.set_officers(&officers), describe_board(&officers)).await
}

/// What is printed once these officers have taken over.
pub(super) fn describe_board(board: &Officers) -> impl FnOnce(Summary, &mut Notes) {
    |summary, notes| {
        notes.text.add_each("officer", &board.addresses).add("threshold", board.threshold);
        sheet::describe(summary, notes);
    }
}

/// Whether the register `is_so`, and still is once this officer's earlier calls can no longer change it.
pub(super) async fn stays(
    desk: &Desk<'_>,
    is_so: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    if !is_so().await? {
        return Ok(false);
    }
    void_earlier(&desk.session, desk.treasury).await?;
    is_so().await
}

/// Says that the register is as it was asked to be. Doing it again would lapse other approvals.
pub(super) async fn report_unchanged(desk: &Desk<'_>, wish: Wish<'_>) -> anyhow::Result<()> {
    check_own_approvals(&desk.books.reader, desk.session.signer.address(), wish).await?;
    desk.report_earlier(None, sheet::describe, desk.books.reader.summary().await?).await
}

pub(super) async fn link(args: Link, global: &Global) -> anyhow::Result<()> {
    let Link { send, member, old_address, old_id, undo } = args;
    let (desk, old_id) = (send.open(global).await?, old_id.unwrap_or_else(|| member.clone()));
    ensure!(
        undo || has_row(&desk.books, &old_id, old_address).await?,
        "nothing was sent: no dividend or ballot has a row for {old_id:?} at {old_address}"
    );
    let change = Change::Link { id: (!undo).then_some(member), old_id, old_address };
    changes::put(&desk, &RegisterAction::Amend(vec![change]), |_| ()).await
}

/// Whether any dividend or ballot has a row with this id and address.
async fn has_row(Books { reader, .. }: &Books, id: &str, address: Address) -> anyhow::Result<bool> {
    let mut rows = Vec::new();
    for dividend in reader.dividends().await? {
        let page = reader.paid_rows(&dividend.order.id, Some(address), 1).await?;
        rows.extend(page.items.into_iter().map(|row| row.member));
    }
    for ballot in reader.ballots().await? {
        rows.extend(reader.roll_at(&ballot.id, address).await?);
    }
    Ok(rows.iter().any(|row| (&*row.id, row.address) == (id, address)))
}

/// Stops if the board could not act without a key that has never signed. That key may be lost, or the
/// address mistyped, and the treasury's money would then be locked for good.
pub(super) async fn check_board(
    books: &Books,
    Officers { addresses, threshold }: &Officers,
    signer: Address,
) -> anyhow::Result<()> {
    let mut unproven = Vec::new();
    for &address in addresses.iter().filter(|&&address| address != signer) {
        if !books.client.account(address).await?.has_signed {
            let is_contract = books.client.contract(address).await.is_ok();
            ensure!(!is_contract, "{address} is a contract, which cannot sign or be an officer");
            unproven.push(address.to_string());
        }
    }
    // The register says what is wrong with a threshold that no board could meet.
    let needed = usize::from(*threshold);
    ensure!(
        addresses.len() - unproven.len() >= needed || addresses.len() < needed,
        "nothing was sent: this board could not act without a key that has never signed a \
         transaction ({}). If that key is lost, the money is locked for good. Send each new officer a \
         coin for fees, have them run `marrowgate transfer {signer} 0` with their key, and run this again",
        unproven.join(", ")
    );
    Ok(())
}

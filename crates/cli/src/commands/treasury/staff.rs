//! `appoint` and `dismiss`.

use anyhow::ensure;
use marrowgate_treasury::{Quota, RegisterAction, Role};
use marrowgate_types::Address;
use serde_json::{Value, json};

use super::amend::{report_unchanged, stays};
use super::books::Books;
use super::changes;
use super::desk::SendArgs;
use super::notes::Notes;
use super::undo::Wish;
use crate::Global;

#[derive(clap::Args)]
pub(super) struct Appoint {
    #[command(flatten)]
    who: Dismiss,
    /// Let them propose, but not approve. Alone, they can export and settle bank runs, cancel any
    /// cash-out and discard lists. They cannot propose anything about members' keys or invitations
    #[arg(long, conflicts_with = "registrar", required_unless_present = "registrar")]
    clerk: bool,
    /// Also let them admit and remove members and change shares alone, within the two limits
    #[arg(long, requires_all = ["changes_a_day", "shares_a_day"])]
    registrar: bool,
    /// How many members the registrar may admit, remove or change in a day
    #[arg(long, value_name = "N", requires = "registrar")]
    changes_a_day: Option<u64>,
    /// How many shares they may add, take away or move in a day
    #[arg(long, value_name = "S", requires = "registrar")]
    shares_a_day: Option<u128>,
}

#[derive(clap::Args)]
pub(super) struct Dismiss {
    #[command(flatten)]
    send: SendArgs,
    /// The address of their key
    address: Address,
}

pub(super) async fn appoint(args: Appoint, global: &Global) -> anyhow::Result<()> {
    let quota = args.changes_a_day.zip(args.shares_a_day);
    let role =
        quota.map_or(Role::Clerk, |(changes, shares)| Role::Registrar(Quota { changes, shares }));
    ensure!(args.who.address.can_sign(), "no key can sign for {}", args.who.address);
    set_role(args.who, Some(role), global).await
}

pub(super) async fn dismiss(args: Dismiss, global: &Global) -> anyhow::Result<()> {
    set_role(args, None, global).await
}

async fn set_role(
    Dismiss { send, address }: Dismiss,
    role: Option<Role>,
    global: &Global,
) -> anyhow::Result<()> {
    let desk = send.open(global).await?;
    let post = async || desk.books.reader.post(address).await;
    if stays(&desk, async || Ok(post().await?.role == role)).await? {
        return report_unchanged(&desk, Wish::RoleOf(address)).await;
    }
    let action = RegisterAction::Appoint { address, role, after: post().await?.appointments };
    changes::put(&desk, &action, |notes| _ = notes.add("action", in_words(address, role))).await
}

pub(super) fn in_words(address: Address, role: Option<Role>) -> String {
    role.map_or(format!("dismiss {address}"), |role| {
        format!("appoint {address} as {}", role_in_words(role))
    })
}

fn role_in_words(role: Role) -> String {
    match role {
        Role::Clerk => "clerk".into(),
        Role::Registrar(Quota { changes, shares }) => {
            format!("registrar, for up to {changes} changes and {shares} shares a day")
        }
    }
}

/// Notes who is on the staff.
pub(super) async fn describe(books: &Books, notes: &mut Notes) -> anyhow::Result<()> {
    let mut listed = Vec::new();
    for (address, role) in
        books.reader.staff().await?.into_iter().filter_map(|(it, post)| Some((it, post.role?)))
    {
        notes.text.add("staff", format_args!("{address}: {}", role_in_words(role)));
        listed.push(match role {
            Role::Clerk => json!({ "address": address, "role": "clerk" }),
            Role::Registrar(Quota { changes, shares }) => json!({
                "address": address, "role": "registrar", "changes_a_day": changes, "shares_a_day": shares.to_string(),
            }),
        });
    }
    notes.json.insert("staff".into(), Value::Array(listed));
    Ok(())
}

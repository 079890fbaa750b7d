//! `proposals`, `approve`, `revoke`, `officers` and `move`.

use anyhow::Context;
use marrowgate_treasury::{
    BallotAction, Change, FundAction, Officers, Order, Part, Proposal, ProposalId, RegisterAction,
    Who,
};
use marrowgate_types::{Address, Hash};
use serde_json::json;

use super::books::{Books, ReadArgs};
use super::desk::SendArgs;
use super::notes::Notes;
use super::{ballot, pay, sheet};
use crate::{Global, show};

#[derive(clap::Args)]
pub(super) struct Proposals {
    #[command(flatten)]
    read: ReadArgs,
}

#[derive(clap::Args)]
pub(super) struct Approve {
    #[command(flatten)]
    send: SendArgs,
    /// The proposal, as `treasury proposals` lists it
    proposal: Hash,
}

pub(super) type Revoke = Approve;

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
pub(super) struct Move {
    #[command(flatten)]
    send: SendArgs,
    /// The member's id
    member: String,
    /// Their new address, or an earlier one to undo a move. Money at the old one stays there
    address: Address,
}

/// A proposal of any of the three contracts, in words.
struct Pending {
    part: Part,
    id: ProposalId,
    action: String,
    /// What it would pay, if it is the fund's.
    order: Option<Order>,
    approvers: Vec<Address>,
}

pub(super) async fn proposals(args: Proposals, global: &Global) -> anyhow::Result<()> {
    let books = args.read.open(global).await?;
    let mut notes = Notes::default();
    notes.add("threshold", books.reader.officers().await?.threshold);
    let mut list = Vec::new();
    for Pending { id, action, approvers, .. } in pending(&books).await? {
        notes
            .text
            .add("proposal", Hash(id))
            .add("  for", &action)
            .add_each("  approved by", &approvers);
        list.push(json!({ "proposal": Hash(id), "action": action, "approvers": approvers }));
    }
    notes.text.add("pending", list.len());
    notes.json.insert("proposals".into(), list.into());
    notes.print(global)
}

pub(super) async fn approve(args: Approve, global: &Global) -> anyhow::Result<()> {
    let desk = args.send.open(global).await?;
    let Pending { part, id, action, order, .. } = find(&desk.books, args.proposal).await?;
    eprintln!("approving: {}", show::printable(&action));
    let call = desk.treasury.approve(part, id, desk.books.reader.summary().await?.members);
    match order {
        Some(order) => desk.pay(&order, call).await,
        None if part == Part::Register => desk.decide(call, sheet::describe).await,
        None => desk.decide(call, ballot::describe).await,
    }
}

pub(super) async fn revoke(args: Revoke, global: &Global) -> anyhow::Result<()> {
    let desk = args.send.open(global).await?;
    let Pending { part, id, action, .. } = find(&desk.books, args.proposal).await?;
    desk.send(desk.treasury.revoke(part, id), |(), notes| _ = notes.add("revoked", action)).await
}

pub(super) async fn set_officers(args: SetOfficers, global: &Global) -> anyhow::Result<()> {
    let SetOfficers { send, mut addresses, threshold } = args;
    // Officers who list the same people in another order approve the same proposal.
    addresses.sort_unstable();
    let desk = send.open(global).await?;
    desk.decide(desk.treasury.set_officers(&Officers { addresses, threshold }), sheet::describe)
        .await
}

pub(super) async fn move_member(args: Move, global: &Global) -> anyhow::Result<()> {
    let desk = args.send.open(global).await?;
    let (reader, id, address) = (&desk.books.reader, args.member, args.address);
    let retired =
        reader.former().await?.into_iter().find(|it| it.address == address && it.cause.retires());
    let change = match retired.zip(reader.member(&Who::Id(id.clone())).await?) {
        Some((retired, member)) => {
            eprintln!("this brings back an address that {:?} was moved away from", retired.id);
            Change::MoveBack { id, from: member.address, address }
        }
        None => Change::Move { id, address },
    };
    desk.decide(desk.treasury.amend(&[change]), sheet::describe).await?;
    eprintln!("put the new address in your sheet too: `import` refuses the old one after a move");
    Ok(())
}

async fn find(books: &Books, id: Hash) -> anyhow::Result<Pending> {
    pending(books).await?.into_iter().find(|pending| pending.id == id.0).context(
        "no such proposal is pending: it may be done, or the officers may have changed. \
         `marrowgate treasury proposals` lists those that are",
    )
}

async fn pending(books: &Books) -> anyhow::Result<Vec<Pending>> {
    fn in_words<A>(
        part: Part,
        proposals: Vec<Proposal<A>>,
        words: impl Fn(A) -> String,
    ) -> Vec<Pending> {
        let pending = |Proposal { id, action, approvers }| Pending {
            part,
            id,
            action: words(action),
            order: None,
            approvers,
        };
        proposals.into_iter().map(pending).collect()
    }

    let (all, present) = (books.reader.proposals().await?, books.reader.summary().await?.revision);
    let lapse = |revision: Option<u64>| match revision {
        Some(revision) if revision != present => " (lapsed: the register has changed since)",
        _ => "",
    };
    let payment = |Proposal { id, action: FundAction { order, revision }, approvers }| {
        let action = pay::summarise(&order, books.params.decimals) + lapse(revision);
        Pending { part: Part::Fund, id, action, order: Some(order), approvers }
    };
    let mut pending: Vec<_> = all.fund.into_iter().map(payment).collect();
    pending.extend(in_words(Part::Register, all.register, |action| match action {
        RegisterAction::Import { revision, root, chunks } => format!(
            "import of {chunks} chunks with the root {}{}. To check it, run `treasury import` with \
             your own copy of the sheet: only the same members give the same proposal",
            Hash(root),
            lapse(Some(revision)),
        ),
        RegisterAction::Amend(changes) => {
            changes.iter().map(change_in_words).collect::<Vec<_>>().join("; ")
        }
        RegisterAction::SetOfficers(Officers { addresses, threshold }) => {
            format!("new officers: {threshold} of {addresses:?}")
        }
    }));
    pending.extend(in_words(Part::Ballots, all.ballots, |action| match action {
        BallotAction::Open { id, question } => {
            let (text, choices, until) =
                (&question.text, &question.choices, ballot::deadline(&question));
            format!("open ballot {id:?}: {text:?} {choices:?}, until {until}")
        }
        BallotAction::Close { id } => format!("close ballot {id:?}"),
    }));
    Ok(pending)
}

fn change_in_words(change: &Change) -> String {
    match change {
        Change::Add(new) => {
            format!("add {:?} at {} with {} shares", new.id, new.address, new.shares)
        }
        Change::Remove { id } => format!("remove {id:?}"),
        Change::SetShares { id, shares } => format!("give {id:?} {shares} shares in all"),
        Change::Move { id, address } => format!("move {id:?} to {address}"),
        Change::MoveBack { id, from, address } => {
            format!("move {id:?} from {from} BACK to {address}, which is retired")
        }
        Change::Retire { address } => format!("retire {address}"),
        Change::Restore { address } => format!("bring BACK {address}, which an import retired"),
    }
}

//! Members' accounts: only their own keys act for them, each is claimed once, and a sponsor pays no
//! more in a block than a member's allowance.

use std::collections::{BTreeMap, HashMap, HashSet};

use marrowgate_ledger::{Cause, Kind, MemberAccount, Receipt, Result, State, Status};
use marrowgate_types::{Action, Address, Amount, KeyChange, Order, Transaction};

use super::Check;
use super::report::Findings;

/// Checks the `new` receipts of a block that held `transactions`.
pub(super) fn check(
    before: &State,
    transactions: &[&Transaction],
    new: &[&Receipt],
    found: &mut Findings,
) -> Result<()> {
    let concerns = |it: &&&Transaction| {
        it.body().key.is_some() || matches!(it.body().action, Action::Guard { .. })
    };
    let bodies: HashMap<_, _> =
        transactions.iter().filter(concerns).map(|it| (it.id(), it.body())).collect();
    let (mut given, mut claimed) = (HashSet::new(), HashSet::new());
    let (mut sponsored, mut has_order) = (BTreeMap::<_, Amount>::new(), false);
    for &receipt @ &Receipt { id, sender, .. } in new {
        let is_denied =
            receipt.failure().is_some_and(|it| matches!(it.cause, Cause::Denied { .. }));
        let body = bodies.get(&id).filter(|_| !is_denied);
        let may_be_sponsored = body.is_some_and(|it| it.key.is_some()) || receipt.call().is_some();
        found.require(
            may_be_sponsored || !receipt.sponsored,
            Check::P7,
            format_args!("{id} needs no sponsor"),
        );
        let Some(body) = body else { continue };
        let has_succeeded = receipt.status == Status::Succeeded;
        if let Some(key) = body.key {
            let Some(MemberAccount { keys, waiting, .. }) = before.member_account(sender)? else {
                found.add(
                    Check::P7,
                    format_args!("a key acts for {sender}, which is no member's, in {id}"),
                );
                continue;
            };
            let is_lawful = match body.action {
                Action::Keys(KeyChange::Claim { .. }) => {
                    keys.is_empty() && (!has_succeeded || claimed.insert(sender))
                }
                _ => {
                    keys.contains(&key)
                        || given.contains(&(sender, key))
                        || waiting.iter().any(|it| it.key == key)
                }
            };
            found.require(
                is_lawful,
                Check::P7,
                format_args!("{id} acts for {sender} without the right to"),
            );
            if receipt.sponsored {
                *sponsored.entry(sender).or_default() += receipt.fee;
            }
        }
        match (&body.action, &receipt.kind) {
            (&Action::Keys(KeyChange::Claim { key, .. } | KeyChange::Add { key }), _)
                if has_succeeded =>
            {
                given.insert((sender, key));
            }
            (Action::Guard { motion, .. }, Kind::Guard(count)) if count.is_done => {
                has_order = true;
                if let Order::ReplaceKeys { member, key } = motion.order {
                    given.insert((Address::of_member(motion.guardian, member), key));
                }
            }
            _ => {}
        }
    }
    // An order may have changed the allowance within the block.
    for (member, fees) in sponsored.into_iter().filter(|_| !has_order) {
        let allowance = before.allowance(member)?;
        let is_within = fees <= allowance.amount || allowance.period_ms == 0;
        found.require(is_within, Check::P7, format_args!("the sponsor pays {fees} for {member}"));
    }
    Ok(())
}

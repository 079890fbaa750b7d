//! On one branch: only a key that an account was given acts for it, each account is claimed once, and
//! the sponsor pays no more than the allowances.

use std::collections::{BTreeMap, BTreeSet};

use marrowgate_ledger::{Kind, Receipt, Status};
use marrowgate_types::{Action, Address, Amount, Body, KeyChange, Order};

use super::{Checked, demand};
use crate::members::{ALLOWANCE, account};

#[derive(Default)]
pub(super) struct Members {
    /// Each account with each key that it has been given, or that the board has named for it.
    given: BTreeSet<(Address, Address)>,
    /// Those that have dropped themselves.
    gone: BTreeSet<(Address, Address)>,
    sponsored: BTreeMap<Address, Amount>,
    /// Whether the board set [`ALLOWANCE`] before any account had a key. A fault may lose that order.
    is_limited: bool,
}

impl Members {
    /// Takes the first receipt of a transaction whose key was not denied.
    pub(super) fn enter(&mut self, body: &Body, receipt: &Receipt) -> Checked {
        let (id, sender) = (receipt.id, body.sender);
        let is_lawful = match (body.key, &body.action) {
            (None, _) => !receipt.sponsored,
            (Some(_), Action::Keys(KeyChange::Claim { .. })) => {
                !self.given.iter().any(|it| it.0 == sender)
            }
            (Some(key), _) => {
                self.given.contains(&(sender, key)) && !self.gone.contains(&(sender, key))
            }
        };
        demand!(is_lawful, P7Money, "{id} acted for {sender} without the right to");
        match (&body.action, &receipt.kind) {
            _ if receipt.status != Status::Succeeded => {}
            (&Action::Keys(KeyChange::Claim { key, .. } | KeyChange::Add { key }), _) => {
                self.given.insert((sender, key));
            }
            (&Action::Keys(KeyChange::Drop { key }), _) if body.key == Some(key) => {
                self.gone.insert((sender, key));
            }
            (Action::Guard { motion, .. }, Kind::Guard(count)) if count.is_done => {
                self.is_limited |=
                    matches!(motion.order, Order::SetAllowance { .. }) && self.given.is_empty();
                if let Order::ReplaceKeys { member, key } = motion.order {
                    self.given.insert((account(member), key));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes any receipt.
    pub(super) fn count_fee(&mut self, receipt: &Receipt) -> Checked {
        let spent = self.sponsored.entry(receipt.sender).or_default();
        *spent += if receipt.sponsored && receipt.ended() { receipt.fee } else { Amount::ZERO };
        demand!(
            *spent <= ALLOWANCE || !self.is_limited,
            P7Money,
            "the sponsor has paid {spent} for {}",
            receipt.sender
        );
        Ok(())
    }
}

//! Which contracts are treasuries whose word on a payment or a secret ballot can be checked.
//!
//! Any contract can announce a dividend, or forge a fund's storage and then become a fund by an
//! upgrade. So a fund counts only while it and its register have never run any code but the project's.

use std::collections::BTreeSet;

use marrowgate_ledger::{Outcome, Receipt, Result, State};
use marrowgate_treasury::{Part, Payment};
use marrowgate_types::Address;

use super::Check;
use super::report::Findings;
use super::upgrades::Upgrade;

#[derive(Debug, Default)]
pub(super) struct Treasuries {
    /// The contracts that have run a treasury's module, and also other code.
    altered: BTreeSet<Address>,
    /// The funds that have run other code, and the contracts whose payment or secret tally could not be checked.
    pub(super) unchecked: BTreeSet<Address>,
}

impl Treasuries {
    /// Takes the next block, and gives what its treasuries say that they paid.
    pub(super) fn follow(
        &mut self,
        upgrades: &[Upgrade],
        outcome: &Outcome,
        after: &State,
        found: &mut Findings,
    ) -> Result<Vec<(Address, Payment)>> {
        for &Upgrade { contract, codes: [old, new] } in upgrades {
            if [Part::Fund, Part::Register, Part::Ballots]
                .into_iter()
                .any(|it| it.is_released(old) != it.is_released(new))
            {
                self.altered.insert(contract);
            }
            if Part::Fund.is_released(old) && !Part::Fund.is_released(new) {
                self.unchecked.insert(contract);
            }
        }
        let mut payments = Vec::new();
        for call in outcome.receipts.iter().filter_map(Receipt::call) {
            let mut events = call.events.iter().filter(|it| it.name == "Paid").peekable();
            if events.peek().is_some() && self.can_check(Part::Fund, call.contract, after)? {
                for event in events {
                    let payment = borsh::from_slice(&event.data).ok();
                    let unread = format_args!("a payment of {} cannot be read", call.contract);
                    found.require(payment.is_some(), Check::Dividend, unread);
                    payments.extend(payment.map(|it| (call.contract, it)));
                }
            }
        }
        Ok(payments)
    }

    /// Whether a contract is this part of a treasury, and can be checked. It notes one that cannot.
    pub(super) fn can_check(
        &mut self,
        part: Part,
        address: Address,
        state: &State,
    ) -> Result<bool> {
        if !self.altered.contains(&address) {
            let own = state.contract(address)?.filter(|it| part.is_released(it.code_hash));
            let Some(own) = own else { return Ok(false) };
            if let [register] = own.reads[..]
                && !self.altered.contains(&register)
                && state
                    .contract(register)?
                    .is_some_and(|it| Part::Register.is_released(it.code_hash))
            {
                return Ok(true);
            }
        }
        self.unchecked.insert(address);
        Ok(false)
    }
}

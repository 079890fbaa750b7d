//! Which contracts are treasuries whose word on a payment can be checked.
//!
//! Any contract can announce a dividend, or forge a fund's storage and then become a fund by an
//! upgrade. So a fund counts only while it and its register have never run any code but the project's.

use std::collections::BTreeSet;

use marrowgate_ledger::{Outcome, Receipt, Result, State};
use marrowgate_treasury::{Part, Payment};
use marrowgate_types::{Address, Hash};

use super::Check;
use super::report::Findings;
use super::upgrades::Upgrade;

/// The modules of 0.4.0 and 0.5.0, which a chain keeps until it changes its rules. Those of earlier releases need
/// no entry: the ledger replaces them as they are deployed, and in every state that is queried.
const RELEASED: [(Part, &str); 4] = [
    (Part::Register, "a2ad6c820f7f46e3b238b08f29f858aa6becdf3a45c9c06d09c36500d38fdd6f"),
    (Part::Fund, "971dbef6d8db8c52391ede7f6ab77b70bd157ec9a4e6f97b34e59be0eb928a58"),
    (Part::Register, "7e260ed33204f7b545a40d07bf2476258fd45d4c9d5ca4dc7ddd1f8fb48848f7"),
    (Part::Fund, "ef240e640fa5b8fd96f13623b66222c84b455211c024d466fec4193143a74d97"),
];

fn is_module_of(part: Part, code: Hash) -> bool {
    code == part.code_hash() || RELEASED.contains(&(part, &code.to_string()))
}

#[derive(Debug, Default)]
pub(super) struct Treasuries {
    /// The contracts that have run a fund's or a register's module, and also other code.
    altered: BTreeSet<Address>,
    /// The funds that have run other code, or announced a payment which could not be checked.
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
            if [Part::Fund, Part::Register]
                .into_iter()
                .any(|it| is_module_of(it, old) != is_module_of(it, new))
            {
                self.altered.insert(contract);
            }
            if is_module_of(Part::Fund, old) && !is_module_of(Part::Fund, new) {
                self.unchecked.insert(contract);
            }
        }
        let mut payments = Vec::new();
        for call in outcome.receipts.iter().filter_map(Receipt::call) {
            let mut events = call.events.iter().filter(|it| it.name == "Paid").peekable();
            if events.peek().is_some() && self.can_check(call.contract, after)? {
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

    /// Whether a contract is a fund that can be checked. It notes one that cannot.
    fn can_check(&mut self, address: Address, state: &State) -> Result<bool> {
        if !self.altered.contains(&address) {
            let fund = state.contract(address)?.filter(|it| is_module_of(Part::Fund, it.code_hash));
            let Some(fund) = fund else { return Ok(false) };
            if let [register] = fund.reads[..]
                && !self.altered.contains(&register)
                && state
                    .contract(register)?
                    .is_some_and(|it| is_module_of(Part::Register, it.code_hash))
            {
                return Ok(true);
            }
        }
        self.unchecked.insert(address);
        Ok(false)
    }
}

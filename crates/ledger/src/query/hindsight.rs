//! States that lie inside a block. An audit needs them, and a chain has states only between blocks.

use std::sync::Arc;

use marrowgate_types::{Action, Address, Params, Rules};

use crate::runtime::host::imports_any;
use crate::world::contracts::Code;
use crate::{Result, State};

impl State {
    /// This state as a child that names `rules` finds it, before anything runs in that.
    pub fn moved_to(&self, rules: Rules) -> Result<Self> {
        Self::seal(self.ledger(), self.world_under(rules)?)
    }

    /// This state as a call saw it, after which its block `deployed` these contracts. A change of the
    /// parameters takes effect as a block ends, so the call ran under the `params` of the state before.
    pub fn as_seen(&self, deployed: &[Address], params: &Params) -> Result<Self> {
        let mut world = self.world();
        Arc::make_mut(&mut world.charter).params = params.clone();
        world.facts.remove_contracts(deployed)?;
        Self::seal(self.ledger(), world)
    }

    /// The contract in whose storage this one's board lies, if that board goes first in its line.
    pub fn keeper_of_first(&self, contract: Address) -> Result<Option<Address>> {
        let mut world = self.world();
        let row = world.contracts.get(contract.0)?;
        Ok(row
            .and_then(|row| row.board(contract))
            .filter(|(_, it)| it.goes_first)
            .and_then(|it| it.0))
    }

    /// Whether the call of an action can view another contract.
    pub fn looks_abroad(&self, action: &Action) -> Result<bool> {
        let (mut world, ledger) = (self.world(), self.ledger());
        let code = match (action.code(), action.call()) {
            (Some(code), _) => Code::new(ledger.store(), code)?,
            (None, Some(call)) => world.contract(call.contract)?.code.clone(),
            (None, None) => return Ok(false),
        };
        let module = ledger.modules().of(&code, world.rulebook)?;
        Ok(world.rulebook.calls.views_may_go_long && imports_any(&module, |it| it == "view"))
    }

    /// Whether a call to the contract runs other code in `other`, under each state's own rules.
    pub fn has_other_code_in(&self, other: &Self, contract: Address) -> Result<bool> {
        let hash = |state: &Self| -> Result<_> {
            Ok(state.world().contracts.get(contract.0)?.map(|row| row.code.hash))
        };
        Ok(hash(self)? != hash(other)?)
    }
}

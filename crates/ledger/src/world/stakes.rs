//! The coins that stand behind a long call, from rules 7 on. That is its *stake*.
//!
//! A locked contract cannot spend, so the stake is what the contract holds. But a treasury is several contracts with
//! one board, and only one of them holds the coins. So a board's call has the stake of the richest of them.
//!
//! The [facts](super::facts) list the contracts that share each board. Only the deployer of the contract that keeps
//! the board can add to its list, so a stranger cannot fill it.

use marrowgate_state::Value;
use marrowgate_types::{Address, Amount, encode};

use crate::Result;
use crate::world::World;
use crate::world::table::decode;

const SHARERS: u8 = 40;
/// The most contracts that are listed beside a board's keeper. A treasury has two.
const MAX_SHARERS: usize = 4;

impl World {
    fn board_keeper(&mut self, contract: Address) -> Result<Option<Address>> {
        Ok(self.contracts.get(contract.0)?.and_then(|row| row.board(contract)?.0))
    }

    fn sharers(&self, keeper: Address) -> Result<Vec<Address>> {
        let row = self.facts.0.get(&encode(&(SHARERS, keeper)))?;
        row.map_or(Ok(Vec::new()), |row| decode(&row.bytes))
    }

    /// Lists a contract, once, if its board lies in another of the same deployer.
    pub(crate) fn note_shared_board(&mut self, contract: Address) -> Result<()> {
        if self.rulebook.calls.favours_stakes
            && let Some(keeper) = self.board_keeper(contract)?.filter(|&it| it != contract)
            && let deployer = self.contract(contract)?.deployer
            && self.contract(keeper)?.deployer == deployer
            && let mut sharers = self.sharers(keeper)?
            && sharers.len() < MAX_SHARERS
        {
            sharers.push(contract);
            let row = Value::new(encode(&sharers));
            self.facts.0.update([(encode(&(SHARERS, keeper)), Some(row))])?;
        }
        Ok(())
    }

    /// The stake of a call to `contract`, which may be from a member of its board.
    pub(crate) fn stake(&mut self, contract: Address, is_boards: bool) -> Result<Amount> {
        let mut holders = vec![contract];
        if is_boards && let Some(keeper) = self.board_keeper(contract)? {
            let sharers = self.sharers(keeper)?;
            // Any other contract may declare that place, but read another board from it.
            if keeper == contract || sharers.contains(&contract) {
                holders = [sharers, vec![keeper]].concat();
            }
        }
        holders
            .into_iter()
            .try_fold(Amount::ZERO, |most, holder| Ok(most.max(self.accounts.row(holder)?.base)))
    }
}

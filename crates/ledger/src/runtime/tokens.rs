//! The host's functions for tokens.
//!
//! A call pins every token as it starts, and reads only that. What it moves gathers in *purses*, one for
//! each token, until it lands. Contracts that call each other hand their purses on. What one is paid meanwhile
//! is not in its purse, so the order in which purses land does not matter.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_state::{Tree, Value};
use marrowgate_types::{Address, Amount, Tokens, encode};
use marrowgate_vm::Guest;

use crate::runtime::answer::Answer;
use crate::runtime::host::{Host, read_amount};
use crate::runtime::nest::Payments;
use crate::world::layers::Credits;
use crate::world::table::decode;
use crate::world::tokens::holders::{Holders, Passed, Reading};
use crate::{Cause, Limit, Result};

/// An account's first few unfolded credits cost nothing to read, so a fee seldom depends on folding.
const FREE_CREDITS: u64 = 4;
/// No more are charged for than fit a least step.
const MOST_CHARGED_CREDITS: u64 = 256;
/// The bytes in which a contract keeps its position in a list.
const POSITION_BYTES: usize = 33;

/// What one contract has moved of one token.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Purse {
    pub(crate) token: Address,
    pub(crate) owner: Address,
    /// What it may still pay or burn.
    left: Amount,
    /// What it has paid or burned.
    pub(crate) spent: Amount,
    pub(crate) minted: Amount,
    /// That of the start. With what is minted it fits 128 bits, so no credit overflows.
    supply: Amount,
    pub(crate) burned: Amount,
    /// The credits that are not in `layer` yet.
    pub(crate) credits: Credits,
    pub(crate) layer: Option<u64>,
    /// A callee's credits again, by the call that made them. A callee is never frozen.
    #[borsh(skip)]
    pub(crate) by_call: Vec<Payments>,
}

impl Purse {
    /// Notes the credits of the callee that owns it, whose call has just ended.
    pub(super) fn end_call(&mut self, memo: Option<&str>) {
        let mut new = BTreeMap::from_iter(self.credits.merged().iter().copied());
        for &(to, amount) in self.by_call.iter().flat_map(|it| &it.credits) {
            new.entry(to).and_modify(|it| *it -= amount);
        }
        let credits = Vec::from_iter(new.into_iter().filter(|it| it.1 > Amount::ZERO));
        if !credits.is_empty() {
            self.by_call.push(Payments {
                payer: self.owner,
                credits,
                memo: memo.map(str::to_owned),
            });
        }
    }

    fn spend(&mut self, amount: Amount) -> std::result::Result<(), Cause> {
        let (token, available) = (self.token, self.left);
        let left = available.checked_sub(amount);
        self.left = left.ok_or(Cause::TokenOverdraft { token, amount, available })?;
        self.spent += amount;
        Ok(())
    }
}

/// What a call knows of tokens beside its purses.
pub(crate) struct Pinned {
    pub(crate) all: Tree,
    /// What its sender has attached, and whether it has accepted that.
    attached: Option<(Tokens, bool)>,
    /// The token that it last listed, and how far.
    listed: Option<(Address, Passed)>,
    /// The token that it last read.
    holders: Option<Holders>,
}

impl Pinned {
    pub(crate) fn new(all: Tree, attached: Option<Tokens>) -> Self {
        Self { all, attached: attached.map(|it| (it, false)), listed: None, holders: None }
    }

    pub(crate) fn freeze(&self, purses: &mut [Purse]) -> Value {
        purses.iter_mut().for_each(|purse| _ = purse.credits.merged());
        Value::new(encode(&(&*purses, self.attached, self.listed))).with_tree(&self.all)
    }

    pub(crate) fn thaw(saved: &Value) -> Result<(Self, Vec<Purse>)> {
        let (purses, attached, listed) = decode(&saved.bytes)?;
        Ok((Self { all: saved.tree(0)?, attached, listed, holders: None }, purses))
    }

    /// Whether tokens are attached that the contract has not accepted.
    pub(crate) fn has_unaccepted(&self) -> bool {
        matches!(self.attached, Some((_, false)))
    }

    fn holders(&mut self, token: Address) -> Result<&mut Holders> {
        self.holders.take_if(|it| it.token != token);
        Ok(match &mut self.holders {
            Some(holders) => holders,
            none => none.insert(Holders::of(&self.all, token)?),
        })
    }
}

impl Host {
    fn pinned(&mut self) -> &mut Pinned {
        self.tokens.as_mut().expect("a module that imports these functions pins the tokens")
    }

    /// Counts what a reading took, and charges for its credits.
    fn pay_for(&mut self, reading: Reading, guest: &mut Guest<'_>) -> Answer<Amount> {
        self.stores.count_listed(reading.loads);
        let credits = reading.credits.saturating_sub(FREE_CREDITS).min(MOST_CHARGED_CREDITS);
        guest.charge(self.prices().per_credit.times(credits))?;
        Ok(reading.balance)
    }

    fn charge_lookup(&mut self, guest: &mut Guest<'_>) -> Answer<()> {
        guest.charge(self.prices().token_read)?;
        self.lookups.count_account();
        Ok(())
    }

    fn read_balance(
        &mut self,
        token: Address,
        holder: Address,
        guest: &mut Guest<'_>,
    ) -> Answer<Amount> {
        self.charge_lookup(guest)?;
        let reading = self.pinned().holders(token)?.balance(holder)?;
        self.pay_for(reading, guest)
    }

    /// This contract's purse. Opening it is an effect, so nothing may be charged afterwards.
    fn purse(&mut self, token: Address, guest: &mut Guest<'_>) -> Answer<&mut Purse> {
        let (owner, purses) = (self.context.contract, &self.effects.purses);
        if let Some(at) = purses.iter().position(|it| it.token == token && it.owner == owner) {
            return Ok(&mut self.effects.purses[at]);
        }
        self.rulebook.limits.check(Limit::Purses, purses.len() + 1)?;
        let left = self.read_balance(token, owner, guest)?;
        let supply = self.pinned().holders(token)?.supply;
        let (spent, minted, burned, credits, layer, by_call) = Default::default();
        let purse =
            Purse { token, owner, left, spent, minted, supply, burned, credits, layer, by_call };
        Ok(self.effects.purses.push_mut(purse))
    }

    /// Credits an account with what `fund` finds for that.
    fn credit_token(
        &mut self,
        token: Address,
        [to, amount]: [u32; 2],
        guest: &mut Guest<'_>,
        fund: impl FnOnce(&mut Purse, Amount) -> std::result::Result<(), Cause>,
    ) -> Answer<u32> {
        guest.charge(self.prices().transfer.base)?;
        self.lookups.count_account();
        let (to, amount) = (Address(guest.read_array(to)?), Amount(read_amount(guest, amount)?));
        if amount > Amount::ZERO {
            let purse = self.purse(token, guest)?;
            fund(purse, amount)?;
            purse.credits.add(to, amount);
            self.effects.transfers += 1;
        }
        Ok(0)
    }

    pub(super) fn token_transfer(
        &mut self,
        [token, to, amount]: [u32; 3],
        guest: &mut Guest<'_>,
    ) -> Answer<u32> {
        self.credit_token(Address(guest.read_array(token)?), [to, amount], guest, Purse::spend)
    }

    pub(super) fn token_mint(&mut self, args: [u32; 2], guest: &mut Guest<'_>) -> Answer<u32> {
        self.credit_token(self.context.contract, args, guest, |purse, amount| {
            let minted = purse.minted.checked_add(amount);
            purse.minted = minted
                .filter(|&it| it.checked_add(purse.supply).is_some())
                .ok_or(Cause::SupplyOverflow)?;
            Ok(())
        })
    }

    pub(super) fn token_burn(&mut self, [amount]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().copy.base)?;
        let amount = Amount(read_amount(guest, amount)?);
        let purse = self.purse(self.context.contract, guest)?;
        purse.spend(amount)?;
        purse.burned += amount;
        Ok(0)
    }

    pub(super) fn token_balance(
        &mut self,
        [token, holder, out]: [u32; 3],
        guest: &mut Guest<'_>,
    ) -> Answer<u32> {
        let (token, holder) =
            (Address(guest.read_array(token)?), Address(guest.read_array(holder)?));
        let balance = self.read_balance(token, holder, guest)?;
        guest.write(out, &balance.0.to_le_bytes())?;
        Ok(0)
    }

    pub(super) fn token_supply(
        &mut self,
        [token, out]: [u32; 2],
        guest: &mut Guest<'_>,
    ) -> Answer<u32> {
        self.charge_lookup(guest)?;
        let supply = self.pinned().holders(Address(guest.read_array(token)?))?.supply;
        guest.write(out, &supply.0.to_le_bytes())?;
        Ok(0)
    }

    /// The contract keeps its position: a byte that is 0 at the start, and the last holder.
    pub(super) fn token_next(
        &mut self,
        [token, position, out]: [u32; 3],
        guest: &mut Guest<'_>,
    ) -> Answer<u32> {
        let token = Address(guest.read_array(token)?);
        let after = match guest.read_array::<POSITION_BYTES>(position)? {
            [0, ..] => Passed::Nothing,
            [1, last @ ..] => Passed::Account(Address(last)),
            [2, last @ ..] => Passed::Namesake(Address(last)),
            _ => return Err(Cause::BadHandle.into()),
        };
        let goes_on =
            matches!(after, Passed::Account(_)) && self.pinned().listed == Some((token, after));
        if goes_on {
            guest.charge(self.prices().token_scan)?
        } else {
            self.charge_lookup(guest)?
        }
        let Some((passed, reading)) = self.pinned().holders(token)?.next(after)? else {
            return Ok(0);
        };
        let balance = self.pay_for(reading, guest)?;
        let mut bytes = [0; POSITION_BYTES];
        passed.serialize(&mut &mut bytes[..]).expect("it fits");
        guest.write(position, &bytes)?;
        guest.write(out, &balance.0.to_le_bytes())?;
        self.pinned().listed = Some((token, passed));
        Ok(1)
    }

    pub(super) fn token_accept(&mut self, [out]: [u32; 1], guest: &mut Guest<'_>) -> Answer<u32> {
        guest.charge(self.prices().copy.of(size_of::<Tokens>()))?;
        let Some((tokens, false)) = self.pinned().attached else { return Ok(0) };
        let Tokens { token, amount: needed } = tokens;
        let purse = self.purse(token, guest)?;
        // Only a simulation can attach more than all others have, and its credits could then overflow.
        let available = purse.supply - purse.left - purse.spent;
        if needed > available {
            return Err(Cause::LacksTokens { token, needed, available }.into());
        }
        purse.left += needed;
        self.pinned().attached = Some((tokens, true));
        guest.write(out, &encode(&tokens))?;
        Ok(1)
    }
}

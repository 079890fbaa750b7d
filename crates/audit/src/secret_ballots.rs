//! Follows each secret ballot from its votes to its totals.
//!
//! The replay has checked every proof, and decided for which row each key votes. This adds what a ballot's
//! record cannot show: that only the project's code ever ran, that each counted vote was cast, and that the
//! tally never changed. The fingerprint ties a record to that. It holds 32 bytes for each vote until its tally.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ledger::{Outcome, Result, State, Status};
use marrowgate_treasury::Part;
use marrowgate_treasury::secret::{CastVote, SealedTally};
use marrowgate_types::{Address, Hash, Height, Transaction, TxId, Units, encode};
use serde::Serialize;

use super::Check;
use super::report::Findings;
use super::treasuries::Treasuries;

/// Enough for a page of votes.
const VIEW_UNITS: Units = Units(1_000_000);

/// A secret ballot that has been tallied.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SecretBallot {
    /// The treasury's contract of ballots.
    pub contract: Address,
    /// The ballot's name.
    pub id: String,
    /// The block in which its tally landed.
    pub height: Height,
    /// How many votes that counted.
    pub votes: u64,
    /// What `treasury ballot verify` must print for its record.
    pub fingerprint: Hash,
    /// Whether its totals are known.
    pub decrypted: bool,
}

#[derive(Debug, Default)]
pub(super) struct SecretBallots {
    /// The calls that have not ended: the ballot that each names, and its tracker if it is a vote.
    open: BTreeMap<TxId, (String, Option<Hash>)>,
    /// The trackers of the votes that were cast in each ballot that is not tallied.
    cast: BTreeMap<(Address, String), BTreeSet<Hash>>,
    pub(super) list: Vec<SecretBallot>,
}

fn read_call(transaction: &Transaction) -> Option<(String, Option<Hash>)> {
    let call = transaction.body().action.call()?;
    let input = &mut &call.input[..];
    match &*call.method {
        "cast_secret" => <(String, Vec<u8>)>::deserialize(input)
            .ok()
            .map(|(id, vote)| (id, Some(Hash::of(&vote)))),
        "tally" | "post_shares" | "post_totals" => {
            String::deserialize(input).ok().map(|id| (id, None))
        }
        _ => None,
    }
}

fn view<T: BorshDeserialize>(
    state: &State,
    contract: Address,
    method: &str,
    input: &impl BorshSerialize,
) -> Result<Option<T>> {
    let output = state.view(contract, contract, method, &encode(input), VIEW_UNITS)?;
    Ok(output.ok().and_then(|it| borsh::from_slice(&it).ok()))
}

impl SecretBallots {
    /// Takes the next block.
    pub(super) fn follow(
        &mut self,
        (transactions, outcome): (&[&Transaction], &Outcome),
        treasuries: &mut Treasuries,
        after: &State,
        found: &mut Findings,
    ) -> Result<()> {
        let sent = BTreeMap::from_iter(
            transactions.iter().filter_map(|it| Some((it.id(), read_call(it)?))),
        );
        for receipt in &outcome.receipts {
            let named = self.open.remove(&receipt.id).or_else(|| sent.get(&receipt.id).cloned());
            let Some((named, call)) = named.zip(receipt.call()) else { continue };
            match (named, &receipt.status) {
                (named, _) if !receipt.ended() => _ = self.open.insert(receipt.id, named),
                ((id, Some(tracker)), Status::Succeeded) => {
                    self.cast.entry((call.contract, id)).or_default().insert(tracker);
                }
                ((id, None), Status::Succeeded) => {
                    let sealed = view::<Option<SealedTally>>(after, call.contract, "sealed", &id)?;
                    if let Some(sealed) = sealed.flatten()
                        && treasuries.can_check(Part::Ballots, call.contract, after)?
                    {
                        self.check(call.contract, id, &sealed, after, found)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check(
        &mut self,
        contract: Address,
        id: String,
        sealed: &SealedTally,
        after: &State,
        found: &mut Findings,
    ) -> Result<()> {
        let (fingerprint, decrypted) = (Hash(sealed.statement()), !sealed.totals.is_empty());
        if let Some(known) =
            self.list.iter_mut().find(|it| (it.contract, &it.id) == (contract, &id))
        {
            let changed = format_args!("the secret ballot {id:?} of {contract} has a second tally");
            found.require(known.fingerprint == fingerprint, Check::Ballot, changed);
            known.decrypted = decrypted;
            return Ok(());
        }
        let mut cast = self.cast.remove(&(contract, id.clone())).unwrap_or_default();
        let (mut votes, mut last) = (0, None);
        while let Some(page) =
            view::<Vec<(Address, CastVote)>>(after, contract, "cast_votes", &(&id, last))?
            && let Some(&(row, _)) = page.last()
        {
            votes +=
                page.iter().filter(|(_, vote)| cast.remove(&Hash(vote.tracker))).count() as u64;
            last = Some(row);
        }
        let counted = sealed.turnout.members;
        let uncast = format_args!(
            "the secret ballot {id:?} of {contract} counts {counted} votes, of which {votes} were cast"
        );
        found.require(votes == counted, Check::Ballot, uncast);
        self.list.push(SecretBallot {
            contract,
            id,
            height: after.height(),
            votes: counted,
            fingerprint,
            decrypted,
        });
        Ok(())
    }
}

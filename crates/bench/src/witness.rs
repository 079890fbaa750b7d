//! Reads from each final block what the other parts sent, so that every part has the whole book.
//!
//! What a transaction should do is worked out from its signed bytes, and never from a node's state.
//! That the blocks hold just what the parts sent is checked when their records are merged.

use std::collections::HashMap;

use marrowgate_client::api::{BlockOutcomes, BriefOutcomes, IdStart, RawBlock};
use marrowgate_treasury::load;
use marrowgate_types::{Action, Address, Batch, Call, Nonce, Transaction, TxId};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::population::{Account, Population};
use super::record::{Effect, Work};
use super::run::Run;
use super::setup::Stage;
use super::traffic::{self, Deed};
use super::{tally, token};

pub(super) struct Witness {
    stage: Stage,
    /// The accounts that are not numbered under the register, by the starts of their addresses.
    accounts: HashMap<[u8; 12], Account>,
    /// The operator's transactions that part 1 will send and that change the book.
    pub(super) expected: Mutex<HashMap<Nonce, Effect>>,
}

fn start_of(address: Address) -> [u8; 12] {
    address.0.as_chunks().0[0]
}

impl Witness {
    pub(super) fn new(population: &Population, stage: Stage) -> Self {
        let entry = |account| (start_of(population.address(account)), account);
        let accounts = (0..population.addressed()).into_par_iter().map(entry).collect();
        Self { stage, accounts, expected: Mutex::default() }
    }

    fn account(&self, population: &Population, address: Address) -> Option<Account> {
        let keyed = self.accounts.get(&start_of(address)).copied();
        keyed.or_else(|| population.keyless_account(address))
    }

    /// What each of the run's transactions that first has an outcome in this block should do.
    pub(super) fn read(
        &self,
        run: &Run,
        raw: &RawBlock,
        block: &BlockOutcomes,
    ) -> Vec<(TxId, Effect)> {
        let held = raw.batches.iter().flat_map(Batch::transactions);
        let held: HashMap<IdStart, _> =
            held.map(|it| (BriefOutcomes::start_of(it.id()), it)).collect();
        let effect = |id| Some((id, self.effect(run, held.get(&BriefOutcomes::start_of(id))?)?));
        block.outcomes.iter().filter_map(|outcome| effect(outcome.id)).collect()
    }

    fn effect(&self, run: &Run, transaction: &Transaction) -> Option<Effect> {
        let (body, account) = (transaction.body(), |it| self.account(&run.population, it));
        if body.sender == run.operator.address() {
            return self.expected.lock().remove(&body.nonce);
        }
        let from = account(body.sender)?;
        let deed = match body.action {
            Action::Transfer { to, .. } if body.key.is_some() => {
                Deed::SponsoredPayment { to: account(to)? }
            }
            Action::Transfer { to, amount } => Deed::Transfer { to: account(to)?, amount },
            Action::Keys(_) => Deed::Claim,
            Action::Call(ref call) => {
                Deed::Call { work: self.work(&run.population, from, call)?, call: call.clone() }
            }
            _ => return None,
        };
        Some(traffic::effect(run, from, &deed, transaction))
    }

    fn work(&self, population: &Population, from: Account, call: &Call) -> Option<Work> {
        let Stage { counter, token, treasury, .. } = self.stage;
        if token == Some(call.contract) {
            let (to, amount) = token::sent_by(call)?;
            Some(Work::SendTokens { to: self.account(population, to)?, amount })
        } else if *call == load::count(call.contract) {
            Some(if call.contract == counter { Work::Count } else { Work::CountInLine })
        } else {
            (*call == tally::vote(treasury?, tally::BESIDE_THE_LOAD, from)).then_some(Work::Vote)
        }
    }
}

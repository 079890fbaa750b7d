//! What has become of a proposal, in whichever of the three contracts it was made.

use marrowgate_client::api::Level;
use marrowgate_treasury_types::proposal_id;
use marrowgate_types::{Address, TxId};

use crate::ahead::{action_on, live_call, sent};
use crate::attempt::approved_by;
use crate::reader::view;
use crate::{
    BallotAction, Error, Fate, FundAction, Order, Part, Proposal, ProposalId, Reader,
    RegisterAction, without_basis,
};

impl Reader {
    /// The fate of a proposal, with its contract unless it is unknown to all.
    ///
    /// The modules of 0.4.0 cannot tell a revoked or a lapsed proposal from an unknown one, nor a ballot's that
    /// is done.
    pub async fn fate(&self, proposal: ProposalId) -> Result<(Fate, Option<Part>), Error> {
        for part in [Part::Fund, Part::Register, Part::Ballots] {
            // Asked first, so that a call which ends meanwhile is not missed.
            let is_running = self.is_running(part, proposal).await?;
            match self.recorded_fate(part, proposal).await? {
                Fate::Done => return Ok((Fate::Done, Some(part))),
                _ if is_running => return Ok((Fate::Running, Some(part))),
                Fate::Unknown => {}
                fate => return Ok((fate, Some(part))),
            }
        }
        Ok((Fate::Unknown, None))
    }

    /// The id that a proposal of `order` has under the present officers, and their term.
    pub async fn proposal_of(&self, order: &Order) -> Result<(ProposalId, u32), Error> {
        let fund = self.treasury().fund;
        let basis = self.basis(fund).await?;
        Ok((proposal_id(fund, basis.term, &action_on(order, basis)), basis.term))
    }

    /// Whether `action` was pending when the officers changed. Before rules 7 it lost its record date then.
    pub async fn has_lapsed_with_a_board(
        &self,
        part: Part,
        action: &impl borsh::BorshSerialize,
    ) -> Result<bool, Error> {
        let contract = self.treasury().address_of(part);
        for term in 0..self.basis(contract).await?.term {
            let proposal = proposal_id(contract, term, action);
            if self.recorded_fate(part, proposal).await? == Fate::Lapsed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What one contract's storage says of a proposal. It knows of no call that is running.
    pub async fn recorded_fate(&self, part: Part, id: ProposalId) -> Result<Fate, Error> {
        match view(self.client(), self.treasury().address_of(part), "fate", &id).await {
            Err(error) if error.is_failed_view() => self.fate_in_old_module(part, id).await,
            fate => fate,
        }
    }

    async fn fate_in_old_module(&self, part: Part, id: ProposalId) -> Result<Fate, Error> {
        // Proposals that are too large to list count as none.
        let is_pending = match self.approvers(part, id).await {
            Err(error) if error.is_failed_view() => false,
            approvers => approvers?.is_some(),
        };
        let is_done = match part {
            Part::Fund => self.payment_of(id).await?.is_some(),
            Part::Register => self.was_taken(id).await?,
            Part::Ballots => false,
        };
        Ok(match (is_pending, is_done) {
            (_, true) => Fate::Done,
            (true, false) => Fate::Pending,
            (false, false) => Fate::Unknown,
        })
    }

    async fn is_running(&self, part: Part, proposal: ProposalId) -> Result<bool, Error> {
        let client = self.client();
        let running = client.account(self.treasury().address_of(part)).await?.computation;
        let Some(id) = running else { return Ok(false) };
        let approved = live_call(client, id).await?.and_then(|(_, call)| approved_by(&call, part));
        Ok(approved == Some(proposal) && !self.only_approves(id).await?)
    }

    /// Whether the running call `id` only records an approval, and leaves its action to a later one.
    ///
    /// The call locks its contract, so the approvals that are listed are those that it found, and it is the
    /// last if its own makes them enough. If they may have lapsed since, it is taken to be the last.
    /// web/client/line.ts has the same rule.
    pub async fn only_approves(&self, id: TxId) -> Result<bool, Error> {
        let reader = Self::new(&self.client().at(Level::Confirmed), self.treasury());
        let Some((sender, call)) = sent(reader.client(), id).await? else { return Ok(false) };
        let mut parts = [Part::Fund, Part::Register, Part::Ballots].into_iter();
        let part = parts.find(|&part| self.treasury().address_of(part) == call.contract);
        let (plain, given) = without_basis(call.clone());
        let proposes = plain.method.starts_with("propose");
        let (Some(part), Some(given), true) = (part, given, proposes || plain.method == "approve")
        else {
            return Ok(false);
        };
        let Some(proposal) = approved_by(&call, part) else { return Ok(false) };
        let listed = match reader.approvers(part, proposal).await {
            Err(error) if error.is_failed_view() => return Ok(false),
            listed => listed?,
        };
        let officers = reader.officers().await?;
        // Read last, so that it shows whatever has lapsed the others.
        let now = reader.basis(call.contract).await?;
        if given.term != now.term {
            return Ok(false);
        }
        if !officers.addresses.contains(&sender) {
            return Ok(true);
        }
        // The modules of 0.4.0 cannot tell whether a cancel has lapsed a proposal that it found.
        let has_found_none =
            async || match view(reader.client(), call.contract, "fate", &proposal).await {
                Err(error) if error.is_failed_view() => Ok(false),
                fate => fate.map(|it: Fate| it != Fate::Lapsed),
            };
        let is_first = proposes
            && given.is_current()
            && (given.cancels == now.cancels || has_found_none().await?);
        Ok(listed.or(is_first.then(Vec::new)).is_some_and(|approvers| {
            approvers.iter().filter(|&&it| it != sender).count() + 1 < officers.threshold.into()
        }))
    }

    /// Who has approved a proposal, if it is pending.
    async fn approvers(&self, part: Part, id: ProposalId) -> Result<Option<Vec<Address>>, Error> {
        fn find<A>(all: Vec<Proposal<A>>, id: ProposalId) -> Option<Vec<Address>> {
            all.into_iter().find(|it| it.id == id).map(|it| it.approvers)
        }
        let contract = self.treasury().address_of(part);
        Ok(match part {
            Part::Fund => find::<FundAction>(self.proposals_of(contract).await?, id),
            Part::Register => find::<RegisterAction>(self.proposals_of(contract).await?, id),
            Part::Ballots => find::<BallotAction>(self.proposals_of(contract).await?, id),
        })
    }
}

//! What has become of a proposal, in whichever of the three contracts it was made.

use marrowgate_treasury_types::proposal_id;

use crate::ahead::{action_on, sent};
use crate::attempt::approved_by;
use crate::reader::view;
use crate::{
    BallotAction, Error, Fate, FundAction, Order, Part, ProposalId, Reader, RegisterAction,
    only_approves,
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

    /// What one contract's storage says of a proposal. It knows of no call that is running.
    pub async fn recorded_fate(&self, part: Part, id: ProposalId) -> Result<Fate, Error> {
        match view(self.client(), self.treasury().address_of(part), "fate", &id).await {
            Err(error) if error.is_failed_view() => self.fate_in_old_module(part, id).await,
            fate => fate,
        }
    }

    async fn fate_in_old_module(&self, part: Part, id: ProposalId) -> Result<Fate, Error> {
        let (is_pending, is_done) = match part {
            Part::Fund => {
                (self.lists::<FundAction>(part, id).await?, self.payment_of(id).await?.is_some())
            }
            Part::Register => {
                (self.lists::<RegisterAction>(part, id).await?, self.was_taken(id).await?)
            }
            Part::Ballots => (self.lists::<BallotAction>(part, id).await?, false),
        };
        Ok(match (is_pending, is_done) {
            (_, true) => Fate::Done,
            (true, false) => Fate::Pending,
            (false, false) => Fate::Unknown,
        })
    }

    /// Proposals that are too large to list count as none.
    async fn lists<A: borsh::BorshDeserialize>(
        &self,
        part: Part,
        id: ProposalId,
    ) -> Result<bool, Error> {
        match self.proposals_of::<A>(self.treasury().address_of(part)).await {
            Err(error) if error.is_failed_view() => Ok(false),
            all => Ok(all?.iter().any(|it| it.id == id)),
        }
    }

    async fn is_running(&self, part: Part, proposal: ProposalId) -> Result<bool, Error> {
        let client = self.client();
        let running = client.account(self.treasury().address_of(part)).await?.computation;
        let Some(id) = running else { return Ok(false) };
        let approved = sent(client, id).await?.and_then(|(_, call)| approved_by(&call, part));
        Ok(approved == Some(proposal) && !only_approves(client, id).await?)
    }
}

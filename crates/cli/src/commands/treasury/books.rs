//! Finding a treasury and reading it, with no key.

use marrowgate_client::Client;
use marrowgate_client::api::{Computation, Level};
use marrowgate_treasury::{Reader, Treasury, without_basis};
use marrowgate_types::{Action, Address, Amount, Call, Params, Rules, TxId};

use crate::Global;
use crate::send::connect_to_show;

/// The arguments of a command that reads.
#[derive(clap::Args)]
pub(super) struct ReadArgs {
    /// The treasury's address
    treasury: Address,
    /// The state to read: final or confirmed
    #[arg(long, value_name = "LEVEL", default_value_t)]
    at: Level,
}

/// A treasury to read, with no key.
pub(super) struct Books {
    pub(super) client: Client,
    pub(super) reader: Reader,
    pub(super) params: Params,
}

impl ReadArgs {
    pub(super) async fn open(&self, global: &Global) -> anyhow::Result<Books> {
        Books::open(connect_to_show(global).await?.at(self.at), self.treasury).await
    }
}

impl Books {
    pub(super) async fn open(client: Client, treasury: Address) -> anyhow::Result<Self> {
        let params = client.last_known_params().await?;
        Ok(Self { reader: Reader::open(&client, treasury).await?, client, params })
    }

    /// The state on which calls will run.
    pub(super) async fn confirmed(client: &Client, treasury: Address) -> anyhow::Result<Self> {
        Self::open(client.at(Level::Confirmed), treasury).await
    }

    /// Whether the chain has moved to these `rules`.
    pub(super) async fn has_rules(&self, rules: Rules) -> anyhow::Result<bool> {
        Ok(self.client.chain().await?.rules >= rules)
    }

    pub(super) fn coins(&self, amount: Amount) -> String {
        amount.to_coins(self.params.decimals)
    }

    pub(super) async fn balance(&self, address: Address) -> anyhow::Result<Amount> {
        Ok(self.client.account(address).await?.balance)
    }

    /// The computations that lock any of the three contracts.
    pub(super) async fn all_running(&self) -> anyhow::Result<Vec<Computation>> {
        let Treasury { fund, register, ballots } = self.reader.treasury();
        let mut live = self.client.computations().await?.computations;
        live.retain(|it| [fund, register, ballots].contains(&it.contract));
        Ok(live)
    }

    /// The computation that is known to be doing what `officer` wants of `call`. Another officer's
    /// like approval does that only if it is the last.
    pub(super) async fn running_as(
        &self,
        call: &Call,
        officer: Address,
    ) -> anyhow::Result<Option<TxId>> {
        // A gateway shows no computations, and passes on no call that could be one.
        if self.client.has_met_gateway() {
            return Ok(None);
        }
        let live = self.all_running().await?.into_iter().find(|it| it.contract == call.contract);
        let Some(Computation { id, sender, .. }) = live else { return Ok(None) };
        let suffices = self.is_like(id, call).await?
            && (sender == officer || !self.reader.only_approves(id).await?);
        Ok(suffices.then_some(id))
    }

    /// Whether the transaction `id` is known to make this very call, with whatever tip, units and basis.
    pub(super) async fn is_like(&self, id: TxId, call: &Call) -> anyhow::Result<bool> {
        let Some(signed) = self.client.signed_transaction(id).await? else { return Ok(false) };
        let Action::Call(other) = signed.transaction.into_parts().0.action else {
            return Ok(false);
        };
        let ((other, _), (call, _)) = (without_basis(other), without_basis(call.clone()));
        Ok(Call { max_units: call.max_units, tip: call.tip, ..other } == call)
    }
}

//! Finding a treasury and reading it, with no key.

use marrowgate_client::Client;
use marrowgate_client::api::{Computation, Level};
use marrowgate_treasury::Reader;
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Nonce, Params, Signature, Transaction, TxId,
};

use crate::Global;
use crate::send::connect;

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
        Books::open(connect(global).await?.at(self.at), self.treasury).await
    }
}

impl Books {
    pub(super) async fn open(client: Client, treasury: Address) -> anyhow::Result<Self> {
        let params = client.genesis().await?.params.clone();
        Ok(Self { reader: Reader::open(&client, treasury).await?, client, params })
    }

    pub(super) fn coins(&self, amount: Amount) -> String {
        amount.to_coins(self.params.decimals)
    }

    pub(super) async fn balance(&self, address: Address) -> anyhow::Result<Amount> {
        Ok(self.client.account(address).await?.balance)
    }

    /// The computation that locks `contract`, if one does.
    pub(super) async fn running(&self, contract: Address) -> anyhow::Result<Option<Computation>> {
        let live = self.client.computations().await?.computations;
        Ok(live.into_iter().find(|it| it.contract == contract))
    }

    /// The computation that is running this very call, with whatever tip and units.
    pub(super) async fn running_as(&self, call: &Call) -> anyhow::Result<Option<TxId>> {
        let Some(Computation { id, sender, max_units, tip, .. }) =
            self.running(call.contract).await?
        else {
            return Ok(None);
        };
        let Some(info) = self.client.transaction(id).await? else { return Ok(None) };
        // The node may lack the block that holds its input, but the id commits to that.
        let same = self.unsigned(sender, info.nonce, Call { max_units, tip, ..call.clone() });
        Ok((same.await?.id() == id).then_some(id))
    }

    /// A call's transaction without a signature, which has the id and the size of the signed one.
    pub(super) async fn unsigned(
        &self,
        sender: Address,
        nonce: Nonce,
        call: Call,
    ) -> anyhow::Result<Transaction> {
        let (chain, action) = (self.client.genesis().await?.chain(), Action::Call(call));
        Ok(Transaction::new(Body { chain, sender, nonce, expires: None, action }, Signature::ZERO)?)
    }

    /// Whether the transaction `id` is known to make this very call, with whatever tip and units.
    pub(super) async fn is_like(&self, id: TxId, call: &Call) -> anyhow::Result<bool> {
        let Some(signed) = self.client.signed_transaction(id).await? else { return Ok(false) };
        let Action::Call(other) = signed.transaction.into_parts().0.action else {
            return Ok(false);
        };
        Ok(Call { max_units: call.max_units, tip: call.tip, ..other } == *call)
    }
}

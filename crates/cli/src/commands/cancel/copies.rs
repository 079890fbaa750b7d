//! What else the cancel of an order must end.
//!
//! An officer who did not learn the outcome of an order may have sent it twice. From rules 6 on, the cancel
//! of an unused nonce ends every copy. But the cancelled one may have failed in a block, where another copy counted.

use anyhow::{Context, bail, ensure};
use marrowgate_client::Client;
use marrowgate_client::api::{Level, MotionFate, TransactionInfo};
use marrowgate_types::{Action, Hash, Nonce, Rules, TxId};

use crate::send::Session;

/// An [order](Action::is_order) that is being cancelled.
pub(super) struct Order(Action);

impl Order {
    /// The order that has this id, if the node knows it.
    pub(super) async fn look_up(client: &Client, id: Option<TxId>) -> Option<Self> {
        let signed = client.at(Level::Confirmed).signed_transaction(id?).await.ok()??;
        let action = Action::from(signed.transaction.action);
        action.is_order().then_some(Self(action))
    }

    /// Takes back a stop that a block holds, if its computation still runs. It gives the cancel that did so.
    pub(super) async fn withdraw_stop(
        &self,
        session: &Session<'_>,
    ) -> anyhow::Result<Option<TransactionInfo>> {
        let Action::Stop { contract, computation } = self.0 else { return Ok(None) };
        let latest = session.client.at(Level::Confirmed);
        if latest.account(contract).await?.computation != Some(computation) {
            return Ok(None);
        }
        ensure!(
            latest.chain().await?.rules >= Rules::SIXTH,
            "a block holds this stop, and none can be taken back before rules 6"
        );
        let nonce = session.signer.sign(Action::Cancel { nonce: Nonce(0) })?.body().nonce;
        let cancel = session.signer.sign_with(nonce, Action::Cancel { nonce })?;
        let cancel = session.send_signed(cancel).await.context("the stop may still count")?;
        self.end_copies(session).await.map(|()| Some(cancel))
    }

    /// Withdraws the approval that a copy has left. It fails if a copy may have been carried out.
    pub(super) async fn end_copies(&self, session: &Session<'_>) -> anyhow::Result<()> {
        if let Some(withdrawal) = self.withdrawal(session).await? {
            eprintln!("a block holds another copy of this order, so its approval is withdrawn too");
            let sent = session.send(withdrawal).await.context("that copy may still count")?;
            if let Some(failure) = sent.failure {
                bail!("that copy still counts, because the withdrawal failed: {failure}");
            }
        }
        let latest = session.client.at(Level::Confirmed);
        match &self.0 {
            Action::Upgrade { call, replaces, code, .. } => {
                let present = latest.contract(call.contract).await?.code_hash;
                ensure!(
                    present == *replaces || present != Hash::of(code),
                    "this transaction will never count, but another has made the same upgrade"
                );
                let running = latest.account(call.contract).await?.computation;
                let digest = Self::look_up(&latest, running).await.map(|it| it.0.upgrade_digest());
                if let Some(id) = running.filter(|_| digest == Some(self.0.upgrade_digest())) {
                    bail!(
                        "this transaction will never count, but {id} is making the same upgrade: \
                         cancel that, or end it with `marrowgate contract stop`"
                    );
                }
            }
            &Action::Stop { computation, .. } => ensure!(
                latest
                    .transaction(computation)
                    .await?
                    .and_then(|it| it.failure)
                    .is_none_or(|it| it.code != "stopped"),
                "this transaction counts no more, but its computation has been stopped already"
            ),
            Action::Guard { motion, .. } => ensure!(
                latest.motion_fate(motion.guardian, motion.id()).await? != Some(MotionFate::Done),
                "this transaction will never count, but other approvals have carried its order out"
            ),
            _ => {}
        }
        Ok(())
    }

    /// What takes back the signer's approval of this very order, if they have one.
    async fn withdrawal(&self, session: &Session<'_>) -> anyhow::Result<Option<Action>> {
        let (latest, me) = (session.client.at(Level::Confirmed), session.signer.address());
        let contract = self.0.authority().context("an order has an authority")?;
        if let Action::Stop { .. } = self.0 {
            return Ok(None);
        } else if let Action::Guard { motion, .. } = &self.0 {
            let mut open = latest.guardian_with_all_motions(contract).await?.motions.into_iter();
            let own = open.find(|it| it.motion.order == motion.order && it.approvers.contains(&me));
            return Ok(own.map(|it| Action::Guard { motion: it.motion, approval: None }));
        }
        let (board, digest) = (latest.contract(contract).await?.upgraders, self.0.upgrade_digest());
        let mut approvals = board.iter().flat_map(|it| &it.approvals);
        let stands = approvals.any(|it| it.member == me && Some(it.digest) == digest);
        Ok(stands.then_some(Action::ApproveUpgrade { contract, digest: None }))
    }
}

//! Sending a call to a treasury, unless the same is under way, and saying what came of it.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use borsh::BorshDeserialize;
use marrowgate_client::api::{CallRequest, Level, TransactionInfo};
use marrowgate_treasury::{Ahead, Attempt, Decision, Error, Order, Payment};
use marrowgate_treasury::{Treasury, approval_nonce, next_attempt, on, paying_call, without_basis};
use marrowgate_types::{Action, Address, Call, Height, Nonce, Transaction, TxId};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::books::Books;
use super::cost::Cost;
use super::in_line::{Whose, await_register};
use super::notes::{Notes, is_verbose};
use super::trial::Trial;
use super::{losses, pay, restate};
use crate::send::{CallArgs, Session, Unnamed, Until, WaitArgs};
use crate::{Global, show};

const FINALITY_POLL: Duration = Duration::from_millis(200);

/// The arguments of a command that sends one call.
#[derive(clap::Args)]
pub(super) struct SendArgs {
    /// The treasury's address
    pub(super) treasury: Address,
    #[command(flatten)]
    pub(super) call: CallArgs,
    #[command(flatten)]
    pub(super) wait: WaitArgs,
}

/// A treasury to send calls to. It reads the confirmed state, on which they will run.
pub(super) struct Desk<'a> {
    pub(super) session: Session<'a>,
    pub(super) books: Books,
    pub(super) treasury: Treasury,
    args: &'a CallArgs,
    pub(super) global: &'a Global,
    until: Until,
}

impl SendArgs {
    /// For a command that has no options for its call.
    pub(super) fn plain(treasury: Address, wait: WaitArgs) -> Self {
        Self { treasury, call: CallArgs::default(), wait }
    }

    /// [`Self::open`] for a command that goes by the register, once the changes that are under way have landed.
    pub(super) async fn open_after<'a>(
        &'a self,
        whose: Whose,
        global: &'a Global,
    ) -> anyhow::Result<Desk<'a>> {
        let desk = self.open(global).await?;
        await_register(&desk.books, &self.wait, whose).await?;
        Ok(desk)
    }

    pub(super) async fn open<'a>(&'a self, global: &'a Global) -> anyhow::Result<Desk<'a>> {
        let session = Session::open(global, &self.wait).await?;
        let books = Books::confirmed(&session.client, self.treasury).await?;
        let until = match session.wait().level {
            _ if session.is_hasty() => Until::None,
            Level::Confirmed => Until::Confirmed,
            Level::Final => Until::Final,
        };
        Ok(Desk {
            treasury: books.reader.treasury(),
            session,
            books,
            args: &self.call,
            global,
            until,
        })
    }
}

impl Desk<'_> {
    /// Sends `call` and prints the transaction, with what `describe` makes of its output.
    ///
    /// If the same call is running, that one is followed instead. A second would only wait behind it,
    /// with its fee held.
    pub(super) async fn send<T: BorshDeserialize>(
        &self,
        call: Call,
        describe: impl FnOnce(T, &mut Notes),
    ) -> anyhow::Result<()> {
        self.report(&self.run(call).await?, describe)
    }

    /// The same without printing.
    pub(super) async fn run(&self, call: Call) -> anyhow::Result<TransactionInfo> {
        match self.books.running_as(&call, self.session.signer.address()).await? {
            Some(id) => self.session.join(under_way(id)).await,
            None => self.start(call).await,
        }
    }

    /// Sends a short call that another depends on, and waits until it has ended in a confirmed block.
    pub(super) async fn confirm(&self, call: Call) -> anyhow::Result<TransactionInfo> {
        self.session.send_until(self.sign(call).await?, Until::Confirmed).await
    }

    async fn sign(&self, call: Call) -> anyhow::Result<Transaction> {
        let (Session { client, signer, .. }, call) = (&self.session, self.prepare(call).await?);
        let is_approval = without_basis(call.clone()).1.is_some();
        if !is_approval {
            return Ok(signer.sign(Action::Call(call))?);
        }
        let nonce = approval_nonce(client, signer.address(), &call).await?;
        Ok(signer.sign_with(nonce, Action::Call(call))?)
    }

    /// Sends a short call whatever else is under way, and follows it as far as `--wait` says.
    pub(super) async fn send_anew(&self, call: Call) -> anyhow::Result<TransactionInfo> {
        self.session.send_until(self.sign(call).await?, self.until).await
    }

    /// Sends a call, and waits until a block holds it.
    pub(super) async fn queue(&self, call: Call) -> anyhow::Result<TransactionInfo> {
        self.session.send_until(self.sign(call).await?, Until::Held).await
    }

    /// An approval that lapses if what it depends on changes from now on.
    pub(super) async fn on_basis(&self, approval: Call) -> anyhow::Result<Call> {
        let basis = self.books.reader.basis(approval.contract).await?;
        Ok(on(approval, basis))
    }

    async fn start(&self, call: Call) -> anyhow::Result<TransactionInfo> {
        let until = if self.session.is_hasty() { Until::None } else { Until::Held };
        self.send_or_follow(self.sign(call.clone()).await?, &call, until).await
    }

    /// Sends `call`, which approves `order`, unless it is paid or enough calls for that are under way.
    pub(super) async fn pay(&self, order: &Order, call: Call) -> anyhow::Result<()> {
        let Session { client, signer, .. } = &self.session;
        if let Some(id) = self.books.running_as(&call, signer.address()).await? {
            return self.follow_payment(under_way(id)).await;
        }
        let attempt = self
            .ask(Box::pin(next_attempt(client, self.treasury, signer.address(), order)))
            .await?;
        let ahead = Ahead::read(&self.books.reader).await?;
        // Asked last, so that a payment which lands meanwhile is not missed.
        let paid = self.books.reader.payment(&order.id).await?;
        if let Some(paid) = paid.filter(|paid| paid.order == *order) {
            return self.report_paid(paid).await;
        }
        match (attempt, self.payer(&ahead, order)?) {
            (Attempt::Follow(id), _) | (_, Some(id)) => self.follow_payment(under_way(id)).await,
            (Attempt::Send(nonce), None) => {
                self.check_approval(&ahead, order, &call)?;
                self.report_payment(&self.attempt(order, nonce, call).await?)
            }
        }
    }

    /// The call under way that pays `order`. With none, it stops if a revocation would void this officer's approval.
    fn payer(&self, ahead: &Ahead, order: &Order) -> anyhow::Result<Option<TxId>> {
        let payer = ahead.like(order).filter(|(same, _)| same == order).map(|(_, call)| *call);
        let revocation = ahead.revocation(order, self.session.signer.address());
        if let (None, Some(revocation)) = (payer, revocation) {
            bail!(
                "nothing was sent: your revocation of this, transaction {revocation}, is still in \
                 line and would void it. Run this again when that has ended"
            );
        }
        Ok(payer)
    }

    /// As [`Self::check`], for a `call` that may name a proposal.
    fn check_approval(&self, ahead: &Ahead, order: &Order, call: &Call) -> anyhow::Result<()> {
        self.check(ahead, order)?;
        if ahead.misses_its_proposal(call) {
            bail!(
                "nothing was sent: this proposal is being revoked, or has just lapsed. To \
                 propose it again, run the payment's own command with --id {:?}",
                order.id
            );
        }
        Ok(())
    }

    /// Stops if the payments that are under way would make this officer's approval of `order` fail.
    fn check(&self, ahead: &Ahead, order: &Order) -> anyhow::Result<()> {
        let obstacle = match ahead.like(order) {
            Some((other, call)) => Some(pay::taken_by(&self.books, other, *call)),
            // With none ahead, the fund's own trial says it.
            None if ahead.payments.is_empty() => None,
            None if !ahead.is_decided_by(order, self.session.signer.address()) => None,
            None => pay::shortfall(&self.books, ahead, order).map(|(_, words)| words),
        };
        obstacle.map_or(Ok(()), |obstacle| bail!("nothing was sent: {obstacle}"))
    }

    /// Fails as sending `call`, which approves `order`, would before it sent anything.
    pub(super) async fn rehearse(&self, order: &Order, call: Call) -> anyhow::Result<()> {
        let ahead = Ahead::read(&self.books.reader).await?;
        if let Some(id) = self.payer(&ahead, order)? {
            eprintln!(
                "this is already under way, as transaction {id}, and needs no more approvals"
            );
            return Ok(());
        }
        if self.books.reader.payment(&order.id).await?.is_some_and(|paid| paid.order == *order) {
            eprintln!("this has been paid, and needs no more approvals");
            return Ok(());
        }
        self.check_approval(&ahead, order, &call)?;
        self.prepare(call).await.map(drop)
    }

    /// Gives the result of a payment that was made earlier, and sends nothing.
    pub(super) async fn report_paid(&self, paid: Payment) -> anyhow::Result<()> {
        let Books { reader, params, .. } = &self.books;
        let call = paying_call(reader, &paid.order.id).await?;
        self.report_earlier(
            call,
            |payment, notes| pay::describe(&payment, params.decimals, notes),
            paid,
        )
        .await
    }

    /// Says that an action was taken earlier with this `result`, by `call` if that is known.
    pub(super) async fn report_earlier<T: BorshDeserialize>(
        &self,
        call: Option<TransactionInfo>,
        describe: impl FnOnce(T, &mut Notes),
        result: T,
    ) -> anyhow::Result<()> {
        let (describe, decision) = (self.if_taken(describe), Decision::AlreadyDone(result));
        if let Some(call) = call {
            let call = self.session.join(call.id).await?;
            return self.report(&call, |_: Decision<T>, notes| describe(decision, notes));
        }
        let mut notes = Notes::default();
        await_what_was_read(&self.session, self.books.client.height()).await?;
        describe(decision, &mut notes);
        self.global.print_outcome(&notes.json, &notes.long_json, &notes.text, true)
    }

    /// Sends `call`, which approves an order whose id was made up for it.
    pub(super) async fn pay_unnamed(
        &self,
        unnamed: Unnamed,
        order: &Order,
        call: Call,
    ) -> anyhow::Result<()> {
        let Session { client, signer, .. } = &self.session;
        let attempt = Box::pin(next_attempt(client, self.treasury, signer.address(), order));
        let Attempt::Send(nonce) = self.ask(attempt).await? else {
            bail!("nothing was sent: the new id {:?} is in use", order.id)
        };
        self.check(&Ahead::read(&self.books.reader).await?, order)?;
        let transaction = signer.sign_with(nonce, Action::Call(self.prepare(call).await?))?;
        self.report_payment(&self.session.send_unnamed(unnamed, transaction, self.until).await?)
    }

    /// Follows a call that approves an order, and says what came of it.
    pub(super) async fn follow_payment(&self, id: TxId) -> anyhow::Result<()> {
        self.report_payment(&self.session.join(id).await?)
    }

    fn report_payment(&self, info: &TransactionInfo) -> anyhow::Result<()> {
        let decimals = self.books.params.decimals;
        self.report(info, self.if_taken(|payment, notes| pay::describe(&payment, decimals, notes)))
    }

    /// Sends a payment's call, and follows the transaction that has its nonce.
    async fn attempt(
        &self,
        order: &Order,
        nonce: Nonce,
        call: Call,
    ) -> anyhow::Result<TransactionInfo> {
        // Only a block shows it to the other officers' commands, so even `--wait none` waits for one.
        let is_alone = self.books.reader.officers().await?.addresses.len() == 1;
        let until = if is_alone && self.session.is_hasty() { Until::None } else { Until::Held };
        let Session { signer, .. } = &self.session;
        let first = pay::first_proposal(&self.books, order, &call, Some(signer.address())).await?;
        let action = Action::Call(self.prepare_after(first.clone(), call.clone()).await?);
        if let Some(first) = first {
            // Only a block puts it ahead of the approval. Whatever fails it fails that too, which then says why.
            let first = signer.sign(Action::Call(first))?;
            let sent = self.session.send_quietly(first, Until::Held).await;
            sent.context("the payment was not sent, since its proposal comes first")?;
        }
        self.send_or_follow(signer.sign_with(nonce, action)?, &call, until).await
    }

    /// Sends a transaction that makes `call`. Follows it, or a like one that took its nonce.
    async fn send_or_follow(
        &self,
        transaction: Transaction,
        call: &Call,
        until: Until,
    ) -> anyhow::Result<TransactionInfo> {
        let sent = self.session.send_until(transaction, until).await?;
        let id = match sent.failure.as_ref().and_then(|failure| failure.winner) {
            // An earlier attempt was still pending. If a cancel won instead, this has failed.
            Some(winner) if self.books.is_like(winner, call).await? => under_way(winner),
            // Only the node that took it knows it yet, and a balancer may ask another.
            _ if self.session.is_hasty() => return Ok(sent),
            _ => sent.id,
        };
        self.session.join(id).await
    }

    /// Why `call` would fail if this officer sent it now.
    pub(super) async fn refusal_of(&self, call: Call) -> anyhow::Result<Option<String>> {
        let caller = Some(self.session.signer.address());
        let request = CallRequest { caller, ..CallRequest::new(&call.method, call.input) };
        Ok(self.books.client.simulate(call.contract, &request).await?.failure.map(|it| it.message))
    }

    async fn ask<T>(&self, question: impl Future<Output = Result<T, Error>>) -> anyhow::Result<T> {
        self.session.unless_stalled(&Notify::new(), question).await
    }

    pub(super) fn report<T: BorshDeserialize>(
        &self,
        info: &TransactionInfo,
        describe: impl FnOnce(T, &mut Notes),
    ) -> anyhow::Result<()> {
        // The contract's own words hold base units, so people get `describe`'s instead.
        let plain = TransactionInfo { output: None, events: Vec::new(), ..info.clone() };
        let show = if is_verbose(self.global) { show::transaction } else { show::outcome };
        let text = show(&plain, self.books.params.decimals);
        let mut notes = Notes { text, ..Notes::default() };
        if let Some(output) = info.output.as_ref().filter(|_| info.failure.is_none()) {
            let output =
                borsh::from_slice(output).context("the contract's reply cannot be read")?;
            describe(output, &mut notes);
        }
        self.session.report_long(info, notes.json.into(), &notes.long_json, notes.text)
    }

    /// Stops if the call cannot succeed. If it is long, it offers a tip, and its cost is printed.
    async fn prepare(&self, call: Call) -> anyhow::Result<Call> {
        self.prepare_after(None, call).await
    }

    /// The same, if a short call is to come `first`. It stops unless the sender can pay for both.
    async fn prepare_after(&self, first: Option<Call>, call: Call) -> anyhow::Result<Call> {
        losses::check_call(&self.books, &call, self.global).await?;
        let trial = Trial::of(&self.books, self.session.signer.address(), call, self.args);
        let Trial { mut call, obstacle, is_long } = trial.await?;
        if let Some(obstacle) = obstacle {
            return Err(restate::explain_refund(
                &self.books,
                anyhow!("nothing was sent: {obstacle}"),
            )
            .await);
        }
        let tip = self.args.tip(&self.books.params)?;
        call.tip = tip.unwrap_or_default();
        // A gateway shows no rivals to outbid, and passes on no call that could have any.
        if !is_long && first.is_none() || self.books.client.has_met_gateway() {
            return Ok(call);
        }
        // A short call offers no tip of its own accord.
        let cost =
            Cost::now(&self.books, &call, if is_long { tip } else { Some(call.tip) }).await?;
        cost.max_price.into_iter().for_each(|it| self.session.signer.limit_price(it));
        let (sender, has_first) = (self.session.signer.address(), first.is_some());
        let cost = cost.after(&self.books, first).await?;
        // A sponsor may pay a member's fees.
        if has_first
            && sender.as_member().is_none()
            && let Some(why) = cost.shortfall(&self.books, sender).await?
        {
            bail!("nothing was sent: {why}");
        }
        if is_long {
            eprintln!("{}", cost.notes(&self.books, self.global).text);
        }
        call.tip = cost.tip;
        Ok(call)
    }

    /// Sends a call that approves an action, and describes the action's result if it is taken.
    pub(super) async fn decide<T: BorshDeserialize>(
        &self,
        call: Call,
        describe: impl FnOnce(T, &mut Notes),
    ) -> anyhow::Result<()> {
        self.send(self.on_basis(call).await?, self.if_taken(describe)).await
    }

    pub(super) fn if_taken<T>(
        &self,
        describe: impl FnOnce(T, &mut Notes),
    ) -> impl FnOnce(Decision<T>, &mut Notes) {
        move |decision, notes| {
            if let Some(result) = notes.add_decision(decision, self.treasury.fund) {
                describe(result, notes);
            }
        }
    }
}

/// Waits until the state that has been read, up to block `seen`, is final, if the session asks for that.
pub(crate) async fn await_what_was_read(session: &Session<'_>, seen: Height) -> anyhow::Result<()> {
    if session.is_hasty() || session.wait().level != Level::Final {
        return Ok(());
    }
    let finality = async {
        while session.client.status().await?.final_height < seen {
            sleep(FINALITY_POLL).await;
        }
        Ok::<_, Error>(())
    };
    session.unless_stalled(&Notify::new(), finality).await
}

pub(super) fn under_way(id: TxId) -> TxId {
    eprintln!("this is already under way: following transaction {id}");
    id
}

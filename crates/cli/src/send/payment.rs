//! The one rule for every command that moves money.
//!
//! Every payment has a name, and the chain lets each [name](super::named) be paid only once. A
//! command without `--id` takes the next of a [series](marrowgate_payments), so its payment is always a new
//! one. It keeps a note until it has shown the outcome. It pays nothing while a like
//! payment has a note, or was lately sent from another machine. The user then says which they mean, by
//! giving that payment's name or a new one.
//!
//! Such a payment carries a drawn mark, so that no two commands sign the same transaction. The mark has a
//! fee, which a payment that empties its account cannot spare. That one needs a name from its user.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use marrowgate_client::api::TransactionInfo;
use marrowgate_client::{Error, NonceUse};
use marrowgate_payments::{self as payments, Intent, Note, Noted, Payment, is_cancel, is_void};
use marrowgate_treasury::{check_label, check_new_name, check_title};
use marrowgate_types::{Action, Amount, Nonce, Transaction};
use serde_json::json;
use tokio::time::timeout;

use super::named::has_lost_its_nonce;
use super::{Session, Until};
use crate::global::warn_of;
use crate::{ask, show};

/// How long a report waits for the stub beside its payment to end.
const STUB_TIME: Duration = Duration::from_secs(2);
/// How long a node that is not current may keep a command from naming the earlier payment.
const LOOK_PATIENCE: Duration = Duration::from_secs(3);
const STILL_RUNNING: &str = "the command that sent it is still running";

#[derive(clap::Args)]
pub(crate) struct NameArgs {
    /// A name for the payment, of the letters A to Z, digits, `.`, `_` and `-`. This key pays each
    /// name at most once, from any machine [default: a new one]
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    id: Option<String>,
    /// Any words about the payment, to be printed with its result. They are not sent to the chain
    #[arg(long, value_name = "TEXT", value_parser = parse_title)]
    title: Option<String>,
}

impl NameArgs {
    /// Whether the user has given a name or a title.
    pub(crate) fn is_given(&self) -> bool {
        self.id.is_some() || self.title.is_some()
    }
}

/// Takes any name that a release may have paid, since that can still be looked up.
fn parse_name(name: &str) -> Result<String, String> {
    check_label(name).map(|()| name.into()).map_err(|why| format!("an id {why}"))
}

pub(crate) fn parse_title(title: &str) -> Result<String, String> {
    check_title(title).map(|()| title.into()).map_err(|why| format!("a title {why}"))
}

fn ask_for_name() -> anyhow::Result<String> {
    const WHY: &str =
        "a payment that empties its account needs a name, so that no rerun can pay it again";
    ensure!(
        ask::is_possible(),
        "nothing was sent: {WHY}. Add --id NAME, and give the same name whenever you mean this payment"
    );
    eprintln!("Here {WHY}.");
    ask::until_valid("Name of this payment, as for --id", |name| {
        check_new_name(name).map(|()| name.into()).map_err(|why| format!("an id {why}"))
    })
}

/// A payment that a command has made or found, and has yet to print.
pub(crate) struct Paid {
    pub(crate) name: String,
    pub(crate) info: TransactionInfo,
    /// Whether an earlier command sent it.
    pub(crate) sent_before: bool,
    title: Option<String>,
    may_have_stub: bool,
}

/// A payment whose command was given no name.
pub(crate) struct Unnamed {
    /// The name that was made up for it.
    pub(crate) name: String,
    title: Option<String>,
    intent: Intent,
}

impl Session<'_> {
    /// Makes the payment that `words` describe, and prints it. `terms` is its action, which `complete`
    /// gives its units if it has to be sent.
    pub(crate) async fn pay(
        &self,
        name: NameArgs,
        words: String,
        terms: Action,
        complete: impl AsyncFnOnce(Action) -> anyhow::Result<Action>,
    ) -> anyhow::Result<()> {
        self.report_paid(self.make_payment(name, words, terms, complete).await?).await
    }

    /// The same without printing it.
    pub(crate) async fn make_payment(
        &self,
        NameArgs { id, title }: NameArgs,
        words: String,
        terms: Action,
        complete: impl AsyncFnOnce(Action) -> anyhow::Result<Action>,
    ) -> anyhow::Result<Paid> {
        if let Some(name) = id {
            return self.pay_named(name, title, words, terms, complete).await;
        }
        // This comes first, since the rerun of a payment may be what would empty the account.
        let (payer, notes) = (self.payer(), self.global.notebook());
        let on_wait =
            || eprintln!("waiting for a node that can tell whether the last like payment stands");
        let next = async |intent: &Intent| Ok(payer.next_name(intent, &notes, on_wait).await?);
        let unnamed = self.unnamed(words.clone(), title.clone(), next).await?;
        let (name, action) = (unnamed.name.clone(), complete(terms.clone()).await?);
        let transaction = payer.sign_under_new_name(&name, action.clone())?;
        if payer.empties_account(&transaction).await? {
            return self
                .pay_named(ask_for_name()?, title, words, terms, async |_| Ok(action))
                .await;
        }
        let info = self.send_unnamed(unnamed, transaction, self.args.wait).await?;
        Ok(Paid { name, info, sent_before: false, title, may_have_stub: false })
    }

    async fn pay_named(
        &self,
        name: String,
        title: Option<String>,
        words: String,
        terms: Action,
        complete: impl AsyncFnOnce(Action) -> anyhow::Result<Action>,
    ) -> anyhow::Result<Paid> {
        let may_have_stub = matches!(terms, Action::Transfer { .. });
        self.take_over_note(words.clone(), &name).await?;
        let (info, sent_before) = self.send_named(&name, terms, complete).await?;
        self.take_over_place(self.intent(words).await?, &name, &info);
        Ok(Paid { name, info, sent_before, title, may_have_stub })
    }

    /// Prints the payment, and fails if that has.
    pub(crate) async fn report_paid(&self, paid: Paid) -> anyhow::Result<()> {
        let Paid { name, info, sent_before, title, may_have_stub } = paid;
        let mut text = show::transaction(&info, self.params.decimals);
        let name_fee = match may_have_stub && info.status.has_ended() {
            true => self.fee_of_stub(&name, &info).await,
            false => None,
        };
        if let Some(fee) = name_fee {
            let [fee, total] = [fee, fee + info.fee].map(|it| it.to_coins(self.params.decimals));
            text.add("name's fee", format_args!("{fee} to record the name, so {total} in all"));
        }
        text.add("name", &name).add_each("title", &title).add_each(
            "sent before",
            sent_before.then_some("this is an earlier command's payment, and no new one was made"),
        );
        let extra = json!({ "name": name, "name_fee": name_fee, "title": title, "sent_before": sent_before });
        self.report_as(&info, extra, text)
    }

    /// What the stub beside a named payment has cost, if it has one that a node shows to have ended.
    async fn fee_of_stub(&self, name: &str, payment: &TransactionInfo) -> Option<Amount> {
        let mut stub = self.payer().stub_of(name, payment).await?;
        if !stub.status.has_ended() {
            stub = timeout(STUB_TIME, self.follow(stub.id, None, Until::Confirmed))
                .await
                .ok()?
                .ok()?;
        }
        Some(stub.fee)
    }

    /// Begins a new payment, for which `name` makes up a name.
    /// It is an error if a like payment has a note, and may have been made.
    pub(crate) async fn unnamed(
        &self,
        words: String,
        title: Option<String>,
        name: impl AsyncFnOnce(&Intent) -> anyhow::Result<String>,
    ) -> anyhow::Result<Unnamed> {
        let intent = self.intent(words).await?;
        for note in self.global.notebook().like(&intent)? {
            let user = self.require_unpaid(&note).await?;
            let (id, standing) = (note.payment.id, show::standing(&user));
            eprintln!("an earlier like payment, {id}, paid nothing ({}: {standing})", user.id);
            warn_of(note.settle());
        }
        let name = name(&intent).await?;
        Ok(Unnamed { name, title, intent })
    }

    /// Notes `transaction`, sends it, and follows it as far as `until`.
    pub(crate) async fn send_unnamed(
        &self,
        Unnamed { name, title, intent }: Unnamed,
        transaction: Transaction,
        until: Until,
    ) -> anyhow::Result<TransactionInfo> {
        let (id, nonce) = (transaction.id(), transaction.body().nonce);
        let payment = Payment { id, nonce, intent, name: Some(name.clone()), title };
        let note = match self.global.notebook().keep(payment)? {
            Noted::New(note) => note,
            Noted::Behind(like) => bail!(self.unresolved(&like, STILL_RUNNING)),
        };
        let advice =
            format!("to repeat this from any machine without paying twice, add --id {name}");
        let sent = self.send_with_advice(transaction, until, Some(&advice)).await;
        if let Some(standing) = self.twin_that_won(&sent, nonce).await {
            warn_of(note.remove());
            bail!(payments::Error::SentElsewhere { name, standing });
        }
        match sent.as_ref().map_err(anyhow::Error::downcast_ref) {
            Ok(_) => self.global.clear_once_shown(note),
            Err(Some(Error::OutcomeUnknown { .. })) => {}
            Err(_) => warn_of(note.remove()),
        }
        sent
    }

    /// What took the nonce of a payment, if that was no cancel, and so was a like payment.
    async fn twin_that_won(
        &self,
        sent: &anyhow::Result<TransactionInfo>,
        nonce: Nonce,
    ) -> Option<String> {
        if !has_lost_its_nonce(sent) {
            return None;
        }
        match self.client.nonce_use(self.signer.address(), nonce).await {
            Ok(NonceUse::By(user)) if is_cancel(&self.client, &user, nonce).await => None,
            Ok(NonceUse::By(user)) => Some(self.payer().in_words(&user)),
            _ => Some("it has taken this one's nonce".into()),
        }
    }

    /// If `name` is of the series, this machine goes on from the transaction `sent` once it has shown the outcome.
    fn take_over_place(&self, intent: Intent, name: &str, sent: &TransactionInfo) {
        let (id, nonce, title) = (sent.id, sent.nonce, None);
        if intent.place_of(name).is_some()
            && let Some(note) = self.global.notebook().add(Payment {
                id,
                nonce,
                intent,
                name: Some(name.into()),
                title,
            })
        {
            self.global.clear_once_shown(note);
        }
    }

    /// If an earlier command made `name` up, its note goes once this one has shown the outcome.
    pub(crate) async fn take_over_note(&self, words: String, name: &str) -> anyhow::Result<()> {
        // A payment with a name is safe without notes, so it goes on if they cannot be read.
        let notes = self.global.notebook().like(&self.intent(words).await?).unwrap_or_default();
        for note in notes {
            if note.payment.name.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(name)) {
                self.global.clear_once_shown(note);
            }
        }
        Ok(())
    }

    /// The refusal of a payment that is like the one in `note`, with the two ways on.
    fn unresolved(&self, note: &Note, cause: impl Display) -> anyhow::Error {
        let Payment { id, nonce, intent, name, title } = &note.payment;
        let title = title.as_ref().map(|title| format!(", {title:?}")).unwrap_or_default();
        let to_see = match name {
            Some(name) => {
                format!("run this command with --id {name} to finish it and see its outcome")
            }
            None => format!("see `marrowgate status {id}`, and then delete {:?}", note.path()),
        };
        anyhow!(
            "nothing was sent, because the same payment is unresolved: transaction {id} ({}{title}) \
             was sent from this machine, and its outcome has not been shown ({cause}).\n\
             - If you mean that payment, {to_see}. Until it ends, `{}` \
             can try to stop it.\n\
             - If you mean another payment, give --id and a new name.",
            intent.words,
            self.cancel_command(*nonce)
        )
    }

    async fn intent(&self, words: String) -> anyhow::Result<Intent> {
        let chain = self.client.chain_id().await.context("nothing was sent")?;
        Ok(Intent { chain, sender: self.signer.address(), words })
    }

    /// The transaction which shows that the payment in `note` will never be made.
    async fn require_unpaid(&self, note: &Note) -> anyhow::Result<Box<TransactionInfo>> {
        if note.is_in_hand() {
            bail!(self.unresolved(note, STILL_RUNNING));
        }
        let (client, nonce) =
            (self.client.clone().with_patience(LOOK_PATIENCE), note.payment.nonce);
        let cause = match client.nonce_use(self.signer.address(), nonce).await {
            Ok(NonceUse::By(user)) if is_void(&client, &user, nonce).await => {
                return Ok(user);
            }
            Ok(NonceUse::By(user)) => show::standing(&user),
            Ok(NonceUse::Unused) => "no block holds it yet".into(),
            Ok(NonceUse::Forgotten { .. }) => format!(
                "it ended before this node's history begins, so ask an archive or delete {:?}",
                note.path()
            ),
            Err(error) => error.to_string(),
        };
        Err(self.unresolved(note, cause))
    }
}

//! Signing, sending, waiting and printing, for every command that sends.
//!
//! A transaction's id is on standard error before the node has it, so whatever interrupts a
//! command, its user can look the outcome up instead of paying twice.

mod connect;
mod named;
mod payment;

use std::time::Duration;

use anyhow::{Context, bail};
use marrowgate_client::api::{Bytes, CallRequest, ErrorCode, Level, TransactionInfo, TxStatus};
use marrowgate_client::{Client, Error, Signer, Wait, most_fees, with_margin};
use marrowgate_payments::Payer;
use marrowgate_types::{
    Action, Amount, Call, Height, NONCE_WORD_UNITS, Nonce, Params, Tokens, Transaction, TxId, Units,
};
use serde_json::Value;
use tokio::sync::{Notify, SetOnce};
use tokio::time::timeout;

pub(crate) use self::connect::{connect, connect_to_show, showing_stale};
pub(crate) use self::payment::{NameArgs, Paid, Unnamed, parse_title};
use crate::long_json::LongJson;
use crate::progress::Progress;
use crate::{Global, show};

/// Without `--timeout`, a command gives up after this long or this many slots without progress.
const STALL_MS: u64 = 120_000;
const STALL_SLOTS: u64 = 30;
/// Work that keeps `--timeout` itself can say more of the cause, and gets this long to do so.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Until {
    /// Until the node has it on disk
    None,
    /// Until a confirmed block holds it, though it may wait or run
    #[value(skip)]
    Held,
    /// Until it has ended in a confirmed block
    Confirmed,
    /// Until it has ended and that is saved
    Final,
}

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct WaitArgs {
    /// How far to follow the transaction
    #[arg(long, value_enum, default_value = "final")]
    wait: Until,
    /// Stop waiting after this long, such as 90s [default: after 2 minutes without progress]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl WaitArgs {
    /// As [`connect`], with a client that keeps to `--timeout`.
    pub(crate) async fn connect(&self, global: &Global) -> anyhow::Result<Client> {
        connect::connect_within(global, self.timeout).await
    }

    /// Whether to go on with a wait that has `lasted` so long, and whose last progress is so long `ago`.
    pub(crate) fn is_patient(&self, lasted: Duration, ago: Duration, params: &Params) -> bool {
        self.timeout.map_or(ago < usual_stall(params), |limit| lasted < limit)
    }
}

#[derive(clap::Args, Default)]
pub(crate) struct CallArgs {
    /// The units to prepay. What is not used is refunded [default: the expected cost and a margin]
    #[arg(long, value_name = "UNITS")]
    pub(crate) max_units: Option<Units>,
    /// Coins to add to the price of each unit, which moves a long call up the queue
    #[arg(long, value_name = "COINS")]
    tip: Option<String>,
}

impl CallArgs {
    pub(crate) fn tip(&self, params: &Params) -> anyhow::Result<Option<Amount>> {
        self.tip.as_deref().map(|coins| parse_coins(coins, params)).transpose()
    }
}

/// A key and a node to send through.
pub(crate) struct Session<'a> {
    pub(crate) client: Client,
    pub(crate) signer: Signer,
    pub(crate) params: Params,
    global: &'a Global,
    args: WaitArgs,
}

/// Reads an amount that a person typed in coins.
pub(crate) fn parse_coins(coins: &str, params: &Params) -> anyhow::Result<Amount> {
    Amount::from_coins(coins, params.decimals)
        .with_context(|| format!("`{coins}` is not an amount"))
}

/// Returns when nothing has `moved` for as long as `limit`.
fn usual_stall(params: &Params) -> Duration {
    Duration::from_millis(STALL_MS.max(STALL_SLOTS * params.block_time_ms))
}

async fn stall(moved: &Notify, limit: Duration) {
    while timeout(limit, moved.notified()).await.is_ok() {}
}

/// For a call that waits or runs, every block above the `highest` so far is progress.
fn is_progress(info: &TransactionInfo, highest: &mut Height) -> bool {
    let is_new =
        matches!(info.status, TxStatus::Waiting | TxStatus::Running) && info.height > *highest;
    if is_new {
        *highest = info.height;
    }
    is_new
}

impl<'a> Session<'a> {
    pub(crate) async fn open(global: &'a Global, args: &WaitArgs) -> anyhow::Result<Self> {
        let key = global.secret_key()?;
        let client = args.connect(global).await?;
        let params = client.last_known_params().await?;
        let signer = client.signer_for(global.account.unwrap_or(key.address()), key).await?;
        Ok(Self { signer, client, params, global, args: *args })
    }

    fn payer(&self) -> Payer<'_> {
        let Self { client, signer, params, .. } = self;
        Payer { client, signer, unit_price: params.unit_price, standing: show::standing }
    }

    pub(crate) fn amount(&self, coins: &str) -> anyhow::Result<Amount> {
        parse_coins(coins, &self.params)
    }

    /// What `--wait` and `--timeout` ask for. With `--wait none` it is the least that lets a
    /// later transaction build on an earlier one.
    pub(crate) fn wait(&self) -> Wait {
        self.wait_until(self.args.wait)
    }

    /// Whether `--wait` lets a command end before a block holds its transaction.
    pub(crate) fn is_hasty(&self) -> bool {
        self.args.wait == Until::None
    }

    /// Overrules `--wait none`.
    pub(crate) fn wait_for_a_block(&mut self) {
        if self.is_hasty() {
            self.args.wait = Until::Held;
        }
    }

    /// Overrules any `--wait`.
    pub(crate) fn wait_for_final(&mut self) {
        self.args.wait = Until::Final;
    }

    fn wait_until(&self, until: Until) -> Wait {
        let level = if until == Until::Final { Level::Final } else { Level::Confirmed };
        Wait { level, timeout: self.args.timeout }
    }

    /// Gives an action's call its units and tip. Unless `--max-units` is given, it must succeed in
    /// simulation, which also finds the memory that it needs.
    pub(crate) async fn prepare(
        &self,
        mut action: Action,
        args: &CallArgs,
    ) -> anyhow::Result<Action> {
        let (code, mut max_memory_mib) =
            (action.code().map(|it| Bytes(it.into())), action.max_memory_mib());
        let tokens = action.tokens().map(Into::into);
        let call = action.call_mut().expect("the action makes a call");
        call.tip = args.tip(&self.params)?.unwrap_or_default();
        call.max_units = match args.max_units {
            Some(units) => units,
            None => {
                let (caller, &mut Call { value, tip, .. }) =
                    (Some(self.signer.address()), &mut *call);
                let request = CallRequest::new(&call.method, call.input.clone());
                let request =
                    CallRequest { caller, value, tokens, tip, max_memory_mib, code, ..request };
                let latest = self.client.at(Level::Confirmed);
                let simulation = latest.simulate(call.contract, &request).await?;
                if let Some(failure) = &simulation.failure {
                    bail!(
                        "nothing was sent, because the call fails in simulation: {}. \
                         To send it all the same, give --max-units",
                        show::printable(&failure.to_string())
                    );
                }
                max_memory_mib = simulation.max_memory_mib;
                with_margin(simulation.units)
            }
        };
        Ok(action.with_memory(max_memory_mib))
    }

    /// Signs and sends `action`, and follows it as far as `--wait` says.
    pub(crate) async fn send(&self, action: Action) -> anyhow::Result<TransactionInfo> {
        self.send_signed(self.client.sign(&self.signer, action).await?).await
    }

    /// The same for a transaction that is already signed.
    pub(crate) async fn send_signed(&self, signed: Transaction) -> anyhow::Result<TransactionInfo> {
        self.send_until(signed, self.args.wait).await
    }

    /// The same, as far as `until`.
    pub(crate) async fn send_until(
        &self,
        transaction: Transaction,
        until: Until,
    ) -> anyhow::Result<TransactionInfo> {
        self.send_with_advice(transaction, until, None).await
    }

    /// The same without a word, for one that only prepares another. Scripts take the first id that is printed.
    pub(crate) async fn send_quietly(
        &self,
        transaction: Transaction,
        until: Until,
    ) -> anyhow::Result<()> {
        Ok(self.follow(transaction.id(), Some(&transaction), until).await.map(drop)?)
    }

    /// As [`Self::send_until`], with a line that its user needs if the command is interrupted.
    async fn send_with_advice(
        &self,
        transaction: Transaction,
        until: Until,
        advice: Option<&str>,
    ) -> anyhow::Result<TransactionInfo> {
        let id = transaction.id();
        eprintln!("sending transaction {id}");
        advice.inspect(|advice| eprintln!("{advice}"));
        match Box::pin(self.follow(id, Some(&transaction), until)).await {
            Err(error) if error.code() == Some(ErrorCode::CannotPay) => {
                let (client, address) = (self.client.at(Level::Confirmed), self.signer.address());
                if let Some(Tokens { token, amount }) = transaction.body().action.tokens() {
                    let held = match client.token_balance(token, address).await {
                        Err(error) if error.code() == Some(ErrorCode::NotFound) => Amount::ZERO,
                        found => found?.balance,
                    };
                    if held < amount {
                        let held = held.to_coins(self.params.decimals);
                        return Err(error)
                            .context(format!("{address} has too few tokens ({held})"));
                    }
                }
                let balance = client.account(address).await?.balance;
                let coins = balance.to_coins(self.params.decimals);
                if balance == Amount::ZERO && self.global.account.is_none() {
                    eprintln!("if this key is one of a member's account, name that with --account");
                }
                let why = self.why_unsponsored(&transaction).await.unwrap_or_default();
                Err(error)
                    .context(format!("{why}{address} has too few coins ({coins}) to pay for this"))
            }
            Err(error @ Error::OutcomeUnknown { .. }) => {
                // Cancelling a cancel would let its target through.
                let nonce = match transaction.body().action {
                    Action::Cancel { nonce } => nonce,
                    _ => transaction.body().nonce,
                };
                eprintln!(
                    "to settle it through any node{}, though a cancel may come too late: {}",
                    if self.global.api_is_typed { " (name one with --api)" } else { "" },
                    self.cancel_command(nonce)
                );
                Err(error.into())
            }
            followed => Ok(followed?),
        }
    }

    /// The command that cancels one of this account's nonces. Without the account it would cancel the
    /// same nonce of whichever account its key or its environment names.
    fn cancel_command(&self, nonce: Nonce) -> String {
        let key = self
            .global
            .key
            .iter()
            .map(|it| format!(" --key {}", show::quoted(&it.to_string_lossy())));
        format!(
            "marrowgate cancel --nonce {nonce} --account {}{}",
            self.signer.address(),
            String::from_iter(key)
        )
    }

    /// The start of a sentence on why a member's sponsor does not pay this transaction's fees.
    async fn why_unsponsored(&self, transaction: &Transaction) -> Option<String> {
        let (client, account) = (self.client.at(Level::Confirmed), self.signer.address());
        account.as_member()?;
        let keys = client.account_keys(account, None).await.ok()?;
        let fees = most_fees(transaction, self.params.unit_price, NONCE_WORD_UNITS)?;
        let guardian =
            client.guardian(keys.guardian.filter(|_| fees > keys.sponsorship)?).await.ok()?;
        let held = client.account(guardian.sponsor).await.ok()?.balance;
        let coins = |amount: Amount| amount.to_coins(self.params.decimals);
        let period = humantime::format_duration(Duration::from_millis(guardian.period_ms));
        Some(match held == keys.sponsorship {
            true => format!(
                "the cooperative's sponsor has only {} left for fees, so ask the board to add to it. Without it, ",
                coins(held)
            ),
            false => format!(
                "only {} is left of this member's allowance for fees, which is {} in {period}. Without it, ",
                coins(keys.sponsorship),
                coins(guardian.allowance)
            ),
        })
    }

    /// Follows a transaction that a block already holds, as far as `--wait` says.
    pub(crate) async fn join(&self, id: TxId) -> anyhow::Result<TransactionInfo> {
        Ok(Box::pin(self.follow(id, None, self.args.wait)).await?)
    }

    async fn follow(
        &self,
        id: TxId,
        unsent: Option<&Transaction>,
        until: Until,
    ) -> Result<TransactionInfo, Error> {
        if until != Until::None {
            return self.wait_for(id, unsent, until).await;
        }
        let Some(transaction) = unsent else {
            let unknown = |cause| Error::OutcomeUnknown { id, cause };
            let latest = self.client.at(Level::Confirmed);
            let info = latest.transaction(id).await.map_err(|it| unknown(it.to_string()))?;
            return info.ok_or_else(|| unknown("the node no longer knows it".into()));
        };
        self.client.submit(std::slice::from_ref(transaction)).await?;
        // A node has it on disk. Behind a balancer, the one that is asked now may be another.
        let info = self.client.allow_stale().with_patience(Duration::ZERO).transaction(id).await;
        let pending = || TransactionInfo::pending(transaction, self.client.height());
        Ok(info.ok().flatten().unwrap_or_else(pending))
    }

    async fn wait_for(
        &self,
        id: TxId,
        unsent: Option<&Transaction>,
        until: Until,
    ) -> Result<TransactionInfo, Error> {
        let (mut progress, moved, held) = (Progress::new(), Notify::new(), SetOnce::new());
        let (mut standing, mut highest) = (None, Height::ZERO);
        let watch = |info: &TransactionInfo| {
            if is_progress(info, &mut highest) {
                moved.notify_one();
                _ = held.set(info.clone());
            }
            standing = Some(show::standing(info));
            progress.follow(info);
        };
        let wait = self.wait_until(until);
        let ending = async {
            match unsent {
                Some(transaction) => self.client.send(transaction, wait, watch).await,
                None => self.client.wait(id, wait, watch).await,
            }
        };
        tokio::select! {
            ended = ending => return ended,
            info = held.wait(), if until == Until::Held => return Ok(info.clone()),
            () = stall(&moved, usual_stall(&self.params)), if self.args.timeout.is_none() => {}
        }
        let last_seen = self
            .client
            .trouble()
            .or(standing)
            .map(|standing| format!(" ({standing})"))
            .unwrap_or_default();
        let cause = format!("it has stopped making progress{last_seen}");
        Err(Error::OutcomeUnknown { id, cause })
    }

    /// Runs work of many transactions, and gives up when nothing has `moved` for too long.
    pub(crate) async fn unless_stalled<T, E: Into<anyhow::Error>>(
        &self,
        moved: &Notify,
        work: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<T> {
        let limit =
            self.args.timeout.map_or(usual_stall(&self.params), |it| it.saturating_add(GRACE));
        tokio::select! {
            done = work => done.map_err(Into::into),
            () = stall(moved, limit) => bail!(
                "it has stopped making progress, and what was sent may still take effect: \
                 see `marrowgate status`"
            ),
        }
    }

    /// Prints the transaction as the API shows it, with the fields of `extra` added to the JSON.
    /// It is an error if the transaction failed.
    pub(crate) fn report(&self, info: &TransactionInfo, extra: Value) -> anyhow::Result<()> {
        self.report_as(info, extra, show::transaction(info, self.params.decimals))
    }

    /// The same, with other text for people.
    pub(crate) fn report_as(
        &self,
        info: &TransactionInfo,
        extra: Value,
        text: show::Fields,
    ) -> anyhow::Result<()> {
        self.report_long(info, extra, &LongJson::default(), text)
    }

    /// The same, with more fields that are `long`.
    pub(crate) fn report_long(
        &self,
        info: &TransactionInfo,
        extra: Value,
        long: &LongJson,
        text: show::Fields,
    ) -> anyhow::Result<()> {
        let mut json = serde_json::to_value(info)?;
        if let (Value::Object(fields), Value::Object(extra)) = (&mut json, extra) {
            fields.extend(extra);
        }
        let gives_reason = !self.global.json && text.has("reason");
        self.global.print_outcome(&json, long, text, info.status.has_ended())?;
        match &info.failure {
            Some(_) if gives_reason && show::has_one_output() => bail!("it failed"),
            Some(failure) => bail!("it failed: {}", show::printable(&failure.to_string())),
            None => Ok(()),
        }
    }

    /// Prints the result of a command that had nothing to send.
    pub(crate) fn print(&self, json: &Value, text: show::Fields) -> anyhow::Result<()> {
        self.global.print(json, text)
    }

    /// Sends `action` and prints what became of it.
    pub(crate) async fn send_and_report(&self, action: Action) -> anyhow::Result<()> {
        self.report(&self.send(action).await?, Value::Null)
    }
}

#[cfg(test)]
mod tests {
    use marrowgate_types::{ChainId, SecretKey};

    use super::*;

    #[test]
    fn looking_again_at_one_block_is_no_progress() {
        let signer = Signer::new(ChainId::ZERO, SecretKey::from_seed([1; 32]));
        let sent = signer.sign(Action::Cancel { nonce: Nonce(0) }).unwrap();
        let mut highest = Height::ZERO;
        let looks = [
            (5, TxStatus::Pending),
            (5, TxStatus::Waiting),
            (5, TxStatus::Waiting),
            (6, TxStatus::Running),
            (6, TxStatus::Running),
        ];
        let moves = looks.map(|(height, status)| {
            let info =
                TransactionInfo { status, ..TransactionInfo::pending(&sent, Height(height)) };
            is_progress(&info, &mut highest)
        });
        assert_eq!(moves, [false, true, false, true, false]);
    }
}

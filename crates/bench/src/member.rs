//! One member's payment, with the requests that `Client::send` makes, on a connection of their own.
//!
//! A member begins at their own node, whatever has become of it. The real client that all of that
//! node's senders share judges when to leave it and where to go, and its backoff paces the tries.
//! The wait ends with the member's own answer, which is then compared with the final block.

use std::sync::Arc;
use std::time::Duration;

use hyper::body::Bytes;
use marrowgate_client::api::{
    AccountKeys, ErrorCode, Level, Problem, Submitted, TransactionInfo, Verdict,
};
use marrowgate_client::{Error, Refusal};
use marrowgate_types::{Transaction, encode};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connections::{Connection, Connections};
use super::population::Account;
use super::reads;
use super::run::Run;

/// As in the Rust client: how soon it asks a node for its health and how long it waits for that, how
/// long a node may hold a request, and the least time between two looks at a status.
const PROBE_GAP: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const HOLD_MS: u32 = 3_000;
const LOOK_GAP: Duration = Duration::from_millis(200);

/// How a payment ends for its member.
enum End {
    Answered(Box<TransactionInfo>),
    /// An earlier try got through, to a block that this node does not keep.
    Unknown,
    /// No node has it, and the member tries no more.
    GaveUp,
}

struct Member<'a> {
    run: &'a Arc<Run>,
    senders: usize,
    from: Account,
    transaction: &'a Transaction,
    connection: Connection,
    /// Whether they have yet to try their own node.
    is_new: bool,
    has_read: bool,
    is_acknowledged: bool,
    /// Whether some node may hold what another refuses, so that they cannot give up.
    in_doubt: bool,
}

/// Sends `transaction` through the node of these `senders`, and checks what its member is told.
pub(super) async fn pay(
    run: &Arc<Run>,
    connections: &Arc<Connections>,
    (senders, from): (usize, Account),
    transaction: &Transaction,
) {
    let connection = match connections.try_take() {
        Some(connection) => connection,
        None => {
            run.record.lock().waited_for_connection += 1;
            if !run.scenario.load.retry_when_full {
                return run.record.lock().give_up(transaction.id());
            }
            connections.take().await
        }
    };
    let member = Mutex::new(Member {
        run,
        senders,
        from,
        transaction,
        connection,
        is_new: true,
        has_read: false,
        is_acknowledged: false,
        in_doubt: false,
    });
    let client = run.senders[senders].client.clone().with_patience(Duration::MAX);
    let end = client.retry(|| async { member.lock().await.attempt().await }).await;
    let (id, now) = (transaction.id(), run.now());
    drop(member);
    match end {
        Ok(End::Answered(info)) => {
            run.until_entered(info.ended_height.unwrap_or(info.height)).await;
            run.record.lock().answer(id, Some(&info), now);
        }
        Ok(End::Unknown) => run.record.lock().answer(id, None, now),
        Ok(End::GaveUp) => run.record.lock().give_up(id),
        Err(error) => {
            let mut record = run.record.lock();
            record.give_up(id);
            record.violations.add(format!("sound transaction {id} was refused: {error}"));
        }
    }
}

impl Member<'_> {
    /// One try at the node in use, and at each that the client moves to meanwhile.
    async fn attempt(&mut self) -> Result<End, Error> {
        let run = self.run;
        let (client, nodes) = (&run.senders[self.senders].client, &run.senders[self.senders].nodes);
        loop {
            let in_use = client.node();
            let place = if std::mem::take(&mut self.is_new) { 0 } else { in_use };
            let leave = async {
                if place == in_use {
                    return client.until_moved_from(place).await;
                }
                // The others have left this node, but a member must find that out for themselves.
                sleep(PROBE_GAP).await;
                let own = run.nodes[nodes[place]].at(Level::Confirmed);
                drop(timeout(PROBE_TIMEOUT, Box::pin(own.health())).await);
            };
            tokio::select! {
                biased;
                end = self.pay_at(nodes[place]) => match end {
                    Err(error) if error.is_temporary() && client.node() != place => {}
                    end => return end,
                },
                () = leave => self.in_doubt = true,
            }
        }
    }

    async fn pay_at(&mut self, node: usize) -> Result<End, Error> {
        if !std::mem::replace(&mut self.has_read, true) {
            self.read(node).await;
        }
        loop {
            if !self.is_acknowledged
                && let Some(end) = self.post(node).await?
            {
                return Ok(end);
            }
            let asked = Instant::now();
            let route = self.held(&format!("/v1/transactions/{}", self.transaction.id()));
            match self.connection.get::<Box<TransactionInfo>>(node, &route).await {
                Ok(info) if info.outcome().has_ended_at(Level::Final) => {
                    return Ok(End::Answered(info));
                }
                Ok(_) => sleep_until(asked + LOOK_GAP).await,
                Err(error) if is_unknown(&error) => {
                    self.is_acknowledged = false;
                    sleep_until(asked + LOOK_GAP).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn held(&self, route: &str) -> String {
        format!("{route}?until=final&hold_ms={HOLD_MS}&at=confirmed&{}", self.run.demand())
    }

    /// Looks whether the account can pay. A client sends even if that fails.
    async fn read(&mut self, node: usize) {
        let (run, body, from) = (self.run.clone(), self.transaction.body(), self.from);
        let level = Level::Confirmed;
        let read = reads::balance(&run, &mut self.connection, node, level, body.sender).await;
        if body.key.is_some() {
            let route = format!("/v1/accounts/{}/keys?at={level}&{}", body.sender, run.demand());
            drop(self.connection.get::<AccountKeys>(node, &route).await);
        }
        if let Ok(read) = read {
            tokio::spawn(async move { reads::check(&run, (node, level), from, read, None).await });
        }
    }

    /// Posts the transaction, and asks the node to hold its reply. It gives no end if the node has taken
    /// it and has no last status yet, as one of 0.5.0 never has.
    async fn post(&mut self, node: usize) -> Result<Option<End>, Error> {
        let (route, id) = (self.held("/v1/transactions"), self.transaction.id());
        let body = Bytes::from(encode(std::slice::from_ref(self.transaction)));
        // Until the node has answered, it may have taken this copy.
        let was_in_doubt = std::mem::replace(&mut self.in_doubt, true);
        let verdict = match self.connection.post(node, &route, body).await {
            Ok(reply) => match serde_json::from_slice::<[Box<TransactionInfo>; 1]>(&reply) {
                Ok([info]) if info.outcome().has_ended_at(Level::Final) => {
                    return Ok(Some(End::Answered(info)));
                }
                Ok(_) => Verdict::Accepted,
                Err(_) => verdict(&reply)
                    .ok_or_else(|| self.connection.bad_reply(node, "it is not one verdict"))?,
            },
            Err(Error::Refused(problem)) => Verdict::Refused(problem),
            Err(error) => return Err(error),
        };
        match verdict {
            Verdict::Accepted | Verdict::Known => {
                self.is_acknowledged = true;
                self.run.record.lock().acknowledge(id, node, self.run.now());
                Ok(None)
            }
            Verdict::Refused(problem) | Verdict::Unknown(problem) => {
                // No proxy stands before these nodes, so being turned away leaves no doubt.
                self.in_doubt = was_in_doubt || Refusal::of(Some(&problem)) == Refusal::InDoubt;
                self.after_refusal(problem).map(Some)
            }
        }
    }

    fn after_refusal(&self, problem: Problem) -> Result<End, Error> {
        match problem.code {
            ErrorCode::Busy => {
                self.run.record.lock().refuse_as_full(self.transaction.id());
                let insists = self.run.scenario.load.retry_when_full || self.in_doubt;
                if insists { Err(problem.into()) } else { Ok(End::GaveUp) }
            }
            ErrorCode::NonceUsed | ErrorCode::HistoryUnavailable if self.in_doubt => {
                Ok(End::Unknown)
            }
            _ => Err(problem.into()),
        }
    }
}

/// The verdict in a reply that has no status.
fn verdict(reply: &[u8]) -> Option<Verdict> {
    let of_0_5 = serde_json::from_slice::<Submitted>(reply).map(|it| it.transactions);
    let [only] = of_0_5.or_else(|_| serde_json::from_slice(reply)).ok()?.try_into().ok()?;
    Some(only.verdict)
}

fn is_unknown(error: &Error) -> bool {
    matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::HistoryUnavailable))
}

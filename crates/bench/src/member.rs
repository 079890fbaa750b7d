//! One member's payment, with the requests that `Client::send` makes, on a connection of their own.
//!
//! A member begins at their own node, whatever has become of it. The Rust client's own code chooses the
//! nodes that they ask after that, how long those hold a request, and the pauses between tries.
//! The wait ends with the member's own answer, which is then compared with the final block.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hyper::body::Bytes;
use marrowgate_client::api::{AccountKeys, ErrorCode, Level, Submitted, TransactionInfo, Verdict};
use marrowgate_client::{Answered, Client, Error, Refusal, Turn, in_turn, look_gap};
use marrowgate_types::{Transaction, encode};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep_until, timeout};

use super::connections::{Connection, Connections};
use super::population::Account;
use super::reads;
use super::run::Run;

/// The Rust client leaves a node that is silent for this long during a read, if it has another.
const SILENCE: Duration = Duration::from_millis(900);
/// It sends without having read the balance after this long.
const CHECK_TIME: Duration = Duration::from_secs(5);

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
    connections: &'a Arc<Connections>,
    /// It makes no request, and only paces the tries.
    client: Client,
    transaction: &'a Transaction,
    began: Instant,
    /// The nodes that they know, with the one in use first.
    nodes: Mutex<Vec<usize>>,
    /// Whether some node may hold what another refuses, so that they cannot give up.
    in_doubt: AtomicBool,
}

/// The nodes that a member of these `senders` knows, their own first.
fn known_nodes(run: &Run, senders: usize, member: Account) -> Vec<usize> {
    let mut nodes = run.senders[senders].nodes.clone();
    if !run.scenario.load.rings && nodes.len() > 1 {
        let (own, count) = (nodes[0], run.scenario.at_start(run.nodes.len()));
        let mut random = ChaCha8Rng::seed_from_u64(run.scenario.seed ^ u64::from(member));
        let steps = sample(&mut random, count - 1, nodes.len() - 1);
        nodes[1..].iter_mut().zip(steps).for_each(|(it, step)| *it = (own + 1 + step) % count);
    }
    nodes
}

/// Sends `transaction` through the node of these `senders`, and checks what its member is told.
pub(super) async fn pay(
    run: &Arc<Run>,
    connections: &Arc<Connections>,
    (senders, from): (usize, Account),
    transaction: &Transaction,
) {
    let nodes = known_nodes(run, senders, from);
    let seat = if run.scenario.load.retry_when_full {
        let (seat, has_waited) = connections.seat(nodes[0]).await;
        if has_waited {
            run.record.lock().waited_for_connection += 1;
        }
        Some(seat)
    } else if connections.is_full(nodes[0]) {
        let mut record = run.record.lock();
        record.waited_for_connection += 1;
        return record.give_up(transaction.id());
    } else {
        None
    };
    let member = Member {
        run,
        connections,
        client: run.senders[senders].client.clone().with_patience(Duration::MAX),
        transaction,
        began: Instant::now(),
        nodes: Mutex::new(nodes),
        in_doubt: AtomicBool::new(false),
    };
    member.read(from).await;
    let end = member.send().await;
    // Checking the answer waits for the bench to read the block, which must hold up no other member.
    drop(seat);
    let (id, now) = (transaction.id(), run.now());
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
    async fn connect(&self, node: usize) -> Connection {
        if self.connections.is_full(node) {
            self.run.record.lock().waited_for_connection += 1;
        }
        self.connections.take(node).await
    }

    /// Looks whether the account can pay. A client sends even if that fails, and then at another node.
    async fn read(&self, from: Account) {
        let (run, body, level) = (self.run.clone(), self.transaction.body(), Level::Confirmed);
        let (node, is_alone) = {
            let nodes = self.nodes.lock();
            (nodes[0], nodes.len() == 1)
        };
        let read = async {
            let mut connection = self.connect(node).await;
            let read = reads::balance(&run, &mut connection, level, body.sender).await;
            if body.key.is_some() {
                let route =
                    format!("/v1/accounts/{}/keys?at={level}&{}", body.sender, run.demand());
                drop(connection.get::<AccountKeys>(&route).await);
            }
            read
        };
        match timeout(if is_alone { CHECK_TIME } else { SILENCE }, read).await {
            Ok(Ok(read)) => drop(tokio::spawn(async move {
                reads::check(&run, (node, level), from, read, None).await;
            })),
            _ => self.nodes.lock().rotate_left(1),
        }
    }

    async fn send(&self) -> Result<End, Error> {
        let mut is_repeat = false;
        loop {
            let posted = Instant::now();
            if let Some(end) = self.client.retry(|| self.post()).await? {
                return Ok(end);
            }
            if std::mem::replace(&mut is_repeat, true) {
                sleep_until(posted + look_gap(posted - self.began)).await;
            }
            loop {
                let asked = Instant::now();
                match self.client.retry(|| self.try_in_turn(|it| self.look(it))).await {
                    Ok(info) if info.outcome().has_ended_at(Level::Final) => {
                        return Ok(End::Answered(info));
                    }
                    Ok(_) => sleep_until(asked + look_gap(asked - self.began)).await,
                    Err(error) if is_unknown(&error) => break,
                    Err(error) => return Err(error),
                }
            }
        }
    }

    async fn try_in_turn<T, F>(&self, ask: impl Fn(Turn) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut nodes = self.nodes.lock().clone();
        let Answered { result, node, in_doubt } =
            in_turn((nodes[0], &nodes[1..]), self.began.elapsed(), ask).await;
        nodes.sort_by_key(|&it| it != node);
        *self.nodes.lock() = nodes;
        // No proxy stands before these nodes, so being turned away leaves no doubt.
        let is_refused =
            result.as_ref().is_err_and(|it| Refusal::of(it.problem()) != Refusal::InDoubt);
        self.in_doubt.fetch_or(in_doubt || !is_refused, Relaxed);
        result
    }

    fn held(&self, route: &str, turn: Turn) -> String {
        format!("{route}?until=final&{}&at=confirmed&{}", turn.query(), self.run.demand())
    }

    async fn look(&self, turn: Turn) -> Result<Box<TransactionInfo>, Error> {
        let route = self.held(&format!("/v1/transactions/{}", self.transaction.id()), turn);
        self.connect(turn.node).await.get(&route).await
    }

    /// One try at posting. It gives no end if a node has taken the transaction and has no last status
    /// yet, as one of 0.5.0 never has.
    async fn post(&self) -> Result<Option<End>, Error> {
        let error = match self.try_in_turn(|turn| self.post_at(turn)).await {
            Ok(info) => return Ok(info.map(End::Answered)),
            Err(error) => error,
        };
        let in_doubt = self.in_doubt.load(Relaxed);
        match error.code() {
            Some(ErrorCode::Busy) => {
                self.run.record.lock().refuse_as_full(self.transaction.id());
                let insists = self.run.scenario.load.retry_when_full || in_doubt;
                if insists { Err(error) } else { Ok(Some(End::GaveUp)) }
            }
            Some(ErrorCode::NonceUsed | ErrorCode::HistoryUnavailable) if in_doubt => {
                Ok(Some(End::Unknown))
            }
            _ => Err(error),
        }
    }

    async fn post_at(&self, turn: Turn) -> Result<Option<Box<TransactionInfo>>, Error> {
        let body = Bytes::from(encode(std::slice::from_ref(self.transaction)));
        let mut connection = self.connect(turn.node).await;
        let reply = connection.post(&self.held("/v1/transactions", turn), body).await?;
        let verdict = match serde_json::from_slice::<[Box<TransactionInfo>; 1]>(&reply) {
            Ok([info]) if info.outcome().has_ended_at(Level::Final) => return Ok(Some(info)),
            Ok(_) => Verdict::Accepted,
            Err(_) => {
                verdict(&reply).ok_or_else(|| connection.bad_reply("it is not one verdict"))?
            }
        };
        match verdict {
            Verdict::Accepted | Verdict::Known => {
                self.run.record.lock().acknowledge(
                    self.transaction.id(),
                    turn.node,
                    self.run.now(),
                );
                Ok(None)
            }
            Verdict::Refused(problem) | Verdict::Unknown(problem) => Err(problem.into()),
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

//! Grouping clients' transactions, checking their signatures and handing them to the replica.
//!
//! Wallets send one transaction a request. Those that arrive at about the same time form a group, so
//! a thousand cost one check, one message to the replica and one disk sync. The fewer arrive, the less
//! each waits for others, and one that arrives alone does not wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use marrowgate_replica::{Lap, Refusal};
use marrowgate_types::Transaction;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::Api;
use crate::handle::Holders;

/// A request with this many transactions needs no company.
const MANY: usize = 128;
/// A group takes no further request once it has this many transactions.
const FULL_GROUP: usize = 2_048;
/// The next group has this long to fill for each request in the last, up to the longest. So waits
/// grow only above 5,000 requests a second.
const GATHER_PER_REQUEST: Duration = Duration::from_micros(200);
const LONGEST_GATHER: Duration = Duration::from_millis(20);
/// It also has this long for each transaction, up to the second time. Requests of some tens would
/// otherwise each wake four threads, and then wait for the same sync.
const GATHER_PER_TRANSACTION: Duration = Duration::from_micros(40);
const LONGEST_FOR_TRANSACTIONS: Duration = Duration::from_millis(5);
/// A bad signature is sought among this many at a time, so that it costs its group little.
const SUSPECTS: usize = 32;
const RETRY_AFTER_MS: u64 = 100;

type Answers = Vec<Holders>;

struct Request {
    transactions: Vec<Transaction>,
    answer: oneshot::Sender<Answers>,
    came: Instant,
}

/// The requests that await the next group, or `None` while no task is making groups.
type Queue = Mutex<Option<Vec<Request>>>;

/// Calls gather apart, since their answer may wait for a second node.
#[derive(Default)]
pub(crate) struct Queues([Queue; 2]);

/// An answer for each of `transactions`. `Ok` means that it is on disk.
pub(super) async fn take(api: &Arc<Api>, transactions: Vec<Transaction>) -> Answers {
    if !(1..MANY).contains(&transactions.len()) {
        // Boxed, so that the many small requests do not each carry room for this.
        return Box::pin(admit(api, transactions, Instant::now())).await;
    }
    let has_call = transactions.iter().any(|it| it.body().action.call().is_some());
    let (queue, (answer, answered)) = (usize::from(has_call), oneshot::channel());
    let start = || {
        api.upkeep.spawn(make_groups(api.clone(), queue));
        Vec::new()
    };
    let request = Request { transactions, answer, came: Instant::now() };
    api.groups.0[queue].lock().get_or_insert_with(start).push(request);
    match answered.await {
        Ok(answers) => answers,
        // The process is ending, which the client sees as an unknown outcome.
        Err(_) => std::future::pending().await,
    }
}

async fn make_groups(api: Arc<Api>, queue: usize) {
    loop {
        let waiting = {
            let mut queue = api.groups.0[queue].lock();
            let Some(waiting) = queue.take().filter(|it| !it.is_empty()) else { return };
            *queue = Some(Vec::with_capacity(waiting.len()));
            waiting
        };
        let mut left: usize = waiting.iter().map(|it| it.transactions.len()).sum();
        let for_transactions = LONGEST_FOR_TRANSACTIONS.min(GATHER_PER_TRANSACTION * left as u32);
        let (count, mut waiting) = (waiting.len(), waiting.into_iter().peekable());
        while let Some(came) = waiting.peek().map(|first| first.came) {
            let (mut all, mut answers) =
                (Vec::with_capacity(left.min(FULL_GROUP + MANY)), Vec::new());
            while let Some(request) = waiting.next_if(|_| all.len() < FULL_GROUP) {
                answers.push((request.transactions.len(), request.answer));
                all.extend(request.transactions);
            }
            left -= all.len();
            tokio::spawn(answer_group(api.clone(), all, answers, came));
        }
        if count > 1 || for_transactions >= Duration::from_millis(1) {
            let for_requests = LONGEST_GATHER.min(GATHER_PER_REQUEST * count as u32);
            sleep(for_requests.max(for_transactions)).await;
        }
    }
}

async fn answer_group(
    api: Arc<Api>,
    transactions: Vec<Transaction>,
    requests: Vec<(usize, oneshot::Sender<Answers>)>,
    came: Instant,
) {
    let mut answers = admit(&api, transactions, came).await.into_iter();
    for (count, answer) in requests {
        // The client may have gone.
        let _ = answer.send(answers.by_ref().take(count).collect());
    }
}

async fn admit(api: &Api, transactions: Vec<Transaction>, came: Instant) -> Answers {
    let answers = check_and_hand_over(api, transactions).await;
    if answers.iter().any(Result::is_ok) {
        api.node.timed(Lap::Admitted(came.elapsed().as_millis() as u64));
    }
    answers
}

async fn check_and_hand_over(api: &Api, transactions: Vec<Transaction>) -> Answers {
    if transactions.is_empty() {
        return Vec::new();
    }
    if let Ok(claims) = api.node.verifier().transactions(&transactions)
        && api.checker.all_hold(claims).await
    {
        return api.node.submit(transactions).await;
    }
    let (count, verifier) = (transactions.len(), api.node.verifier().clone());
    let find_the_bad = move || {
        let suspects = transactions.chunks(SUSPECTS);
        let checks = suspects.flat_map(|it| verifier.check_transactions(it));
        let checks: Answers = checks.map(|check| check.map(|()| 0)).collect();
        let valid = transactions.into_iter().zip(&checks).filter(|(_, check)| check.is_ok());
        Ok((valid.map(|(transaction, _)| transaction).collect::<Vec<_>>(), checks))
    };
    let Ok((valid, mut answers)) = api.lanes.signatures.run(find_the_bad).await else {
        return vec![Err(Refusal::Full { retry_after_ms: RETRY_AFTER_MS }); count];
    };
    if !valid.is_empty() {
        let taken = api.node.submit(valid).await;
        answers.iter_mut().filter(|it| it.is_ok()).zip(taken).for_each(|(it, taken)| *it = taken);
    }
    answers
}

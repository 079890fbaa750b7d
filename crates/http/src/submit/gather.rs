//! Grouping clients' transactions, checking their signatures and handing them to the replica.
//!
//! Wallets send one transaction a request. Those that arrive at about the same time form a group, so
//! a thousand cost one check, one message to the replica and one disk sync. One that
//! arrives alone does not wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join;
use marrowgate_os::{Naps, Strain, moment};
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
/// After a group of several requests, the next has this long to fill for each of them, within the bounds.
const GATHER_PER_REQUEST: Duration = Duration::from_micros(200);
const LONGEST_GATHER: Duration = Duration::from_millis(20);
/// Syncs that are shared begin this far apart anyway, and each further group would wake four threads.
const SHORTEST_GATHER: Duration = Duration::from_millis(10);
/// A node that is short of processor time makes larger groups still: the next has half as long to
/// fill as the last took to be answered, up to this.
const LONGEST_GATHER_IF_SLOW: Duration = Duration::from_millis(40);
/// A group of this many requests shows a crowd.
const CROWD: usize = 8;
/// A crowd of lone senders whose group takes this long shows that the node is strained.
const SLOW_GROUP: Duration = Duration::from_millis(40);
/// After a lone request it has this long for each transaction, up to the second time. Requests of some
/// tens would otherwise each wake four threads, and then wait for the same sync.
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

impl Request {
    fn has_call(&self) -> bool {
        self.transactions.iter().any(|it| it.body().action.call().is_some())
    }
}

pub(crate) struct Groups {
    /// The requests that await the next group, or `None` while no task is making groups.
    queue: Mutex<Option<Vec<Request>>>,
    naps: Naps,
    strain: Strain,
    /// What the last group of several requests took until its transfers were answered.
    last_took: Mutex<Duration>,
}

impl Groups {
    pub(crate) fn new(naps: Naps, strain: Strain) -> Self {
        Self { queue: Mutex::default(), naps, strain, last_took: Mutex::default() }
    }
}

/// An answer for each of `transactions`. `Ok` means that it is on disk.
pub(super) async fn take(api: &Arc<Api>, transactions: Vec<Transaction>) -> Answers {
    if transactions.is_empty() {
        return Vec::new();
    }
    let (answer, answered) = oneshot::channel();
    let request = Request { transactions, answer, came: Instant::now() };
    if request.transactions.len() >= MANY {
        // Boxed, so that the many small requests do not each carry room for this.
        Box::pin(answer_group(api.clone(), vec![request])).await;
    } else {
        let start = || {
            api.upkeep.spawn(make_groups(api.clone()));
            Vec::new()
        };
        api.groups.queue.lock().get_or_insert_with(start).push(request);
    }
    match answered.await {
        Ok(answers) => answers,
        // The process is ending, which the client sees as an unknown outcome.
        Err(_) => std::future::pending().await,
    }
}

async fn make_groups(api: Arc<Api>) {
    loop {
        let waiting = {
            let mut queue = api.groups.queue.lock();
            let Some(waiting) = queue.take().filter(|it| !it.is_empty()) else { return };
            *queue = Some(Vec::with_capacity(waiting.len()));
            waiting
        };
        let all: usize = waiting.iter().map(|it| it.transactions.len()).sum();
        let for_transactions = LONGEST_FOR_TRANSACTIONS.min(GATHER_PER_TRANSACTION * all as u32);
        let (count, mut waiting) = (waiting.len(), waiting.into_iter().peekable());
        while waiting.peek().is_some() {
            let (mut group, mut size) = (Vec::new(), 0);
            while let Some(request) = waiting.next_if(|_| size < FULL_GROUP) {
                size += request.transactions.len();
                group.push(request);
            }
            tokio::spawn(answer_group(api.clone(), group));
        }
        if count >= CROWD {
            api.groups.naps.note_crowd();
        }
        if count > 1 {
            let gather = (GATHER_PER_REQUEST * count as u32).clamp(SHORTEST_GATHER, LONGEST_GATHER);
            let if_slow = LONGEST_GATHER_IF_SLOW.min(*api.groups.last_took.lock() / 2);
            sleep(gather.max(if_slow)).await;
        } else if for_transactions >= Duration::from_millis(1) {
            sleep(for_transactions).await;
        }
    }
}

async fn answer_group(api: Arc<Api>, group: Vec<Request>) {
    let (began, is_shared) = (Instant::now(), group.len() > 1);
    let is_crowd = group.iter().filter(|it| it.transactions.len() == 1).count() >= CROWD;
    let claims = group.iter().map(|it| api.node.verifier().transactions(&it.transactions));
    let all_hold = match claims.collect::<Result<Vec<_>, _>>() {
        Ok(claims) => api.checker.all_hold(claims.into_iter().flatten().collect()).await,
        Err(_) => false,
    };
    // Calls go to the replica apart, since their answer may wait for a second node.
    let (calls, others) = group.into_iter().partition(Request::has_call);
    let others = async {
        admit(&api, others, all_hold).await;
        if is_crowd && began.elapsed() >= SLOW_GROUP {
            api.groups.strain.note(moment());
        }
        if is_shared {
            *api.groups.last_took.lock() = began.elapsed();
        }
    };
    join(others, admit(&api, calls, all_hold)).await;
}

/// Answers `requests`, whose signatures are checked again unless they are known to `all_hold`.
async fn admit(api: &Api, mut requests: Vec<Request>, all_hold: bool) {
    let Some(came) = requests.first().map(|first| first.came) else { return };
    let counts: Vec<_> = requests.iter().map(|it| it.transactions.len()).collect();
    let mut all = Vec::with_capacity(counts.iter().sum());
    requests.iter_mut().for_each(|it| all.extend(std::mem::take(&mut it.transactions)));
    let answers =
        if all_hold { api.node.submit(all).await } else { submit_the_valid(api, all).await };
    if answers.iter().any(Result::is_ok) {
        api.node.timed(Lap::Admitted(came.elapsed().as_millis() as u64));
    }
    let mut answers = answers.into_iter();
    for (request, count) in requests.into_iter().zip(counts) {
        // The client may have gone.
        let _ = request.answer.send(answers.by_ref().take(count).collect());
    }
}

async fn submit_the_valid(api: &Api, transactions: Vec<Transaction>) -> Answers {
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

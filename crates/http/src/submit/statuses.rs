//! Answering a submission with statuses, once blocks have given them (`?until=final`).
//!
//! A transaction that ends while its request is held is described from its receipt, with no lookup.
//! Any other is looked up, as a request for its status would be. The node has them all on disk by then,
//! so where it cannot give a status it says `in_doubt`, and never that it refused.
//!
//! A node that cannot meet the request's demands gives no status from a block, which a restart may have discarded.

use std::sync::Arc;

use futures_util::FutureExt;
use marrowgate_api::{Demand, ErrorCode, Level, Problem, SubmittedTransaction, TxStatus, Verdict};
use marrowgate_index::Snapshot;
use marrowgate_replica::Moment;
use marrowgate_types::{Transaction, TxId};
use tokio::time::{Instant, timeout_at};

use crate::Api;
use crate::freshness::{marked_stale, meet};
use crate::held::{Ended, Listening};
use crate::lanes::Budget;
use crate::reply::{Refused, Reply, ReplyPermit};
use crate::transactions::{self, Shown};

/// What each transaction is charged while it is held. That covers its bell, and then a transfer's status.
const HELD_BYTES: usize = 1 << 10;
const RETRY_AFTER_MS: u64 = 100;

/// A request that waits for the statuses of its transactions.
pub(super) struct Held<'a> {
    api: &'a Arc<Api>,
    level: Level,
    /// The level at which the client reads. At `final`, a doubtful `"final": false` is marked as stale.
    at: Level,
    deadline: Instant,
    /// By the position in the request.
    bells: Vec<Option<Listening<'a>>>,
    room: Room,
}

/// What a request may still add to its reply.
struct Room {
    permit: ReplyPermit,
    left_bytes: usize,
}

impl Room {
    fn spend(&mut self, budget: &Budget, shown: Shown) -> Reply<Shown> {
        let more = shown.text.len().saturating_sub(self.left_bytes);
        self.permit.grow(budget, more)?;
        self.left_bytes = self.left_bytes + more - shown.text.len();
        Ok(shown)
    }
}

/// What is left to do for a transaction whose status needs a thread for reads.
enum Lookup {
    Ended(Arc<Ended>),
    Id(TxId, Option<Box<Transaction>>),
}

impl<'a> Held<'a> {
    /// Call this before the transactions are handed over, so that no block comes too early.
    pub(super) fn begin(
        api: &'a Arc<Api>,
        verdicts: &[SubmittedTransaction],
        (level, at): (Level, Level),
        deadline: Instant,
    ) -> Reply<Self> {
        let bytes = verdicts.len() * HELD_BYTES;
        let permit = ReplyPermit::take(&api.lanes.held, bytes)?;
        let room = Room { permit, left_bytes: bytes.max(Budget::EXEMPT_BYTES) };
        let listen = |it: &SubmittedTransaction| Some(api.waits.listen(it.id?, level));
        Ok(Self { api, level, at, deadline, bells: verdicts.iter().map(listen).collect(), room })
    }

    /// The status of each transaction that was taken, as JSON. If there is none, its verdict says why.
    pub(super) async fn statuses(
        mut self,
        verdicts: &mut [SubmittedTransaction],
        (demand, came): (Demand, Moment),
    ) -> (Vec<Option<Vec<u8>>>, ReplyPermit) {
        let api = self.api;
        let mut found: Vec<Option<Reply<Shown>>> = verdicts.iter().map(|_| None).collect();
        let ids = |is_it: fn(&Verdict) -> bool| {
            let all = verdicts.iter().enumerate().filter(move |(_, it)| is_it(&it.verdict));
            all.filter_map(|(at, it)| Some((at, it.id?)))
        };
        let look_for = |(at, id)| (at, Lookup::Id(id, api.node.pool().get(id).map(Box::new)));

        // The block that holds one of these may have rung before the request came.
        let known = Vec::from_iter(ids(|it| *it == Verdict::Known).map(look_for));
        for (at, shown) in self.look_up(known).await {
            found[at] = shown.ok().filter(|it| it.is_settled_at(self.level)).map(Ok);
        }

        let mut lookups = Vec::new();
        for (at, id) in ids(|it| matches!(it, Verdict::Accepted | Verdict::Known)) {
            let Some(mut bell) = self.bells[at].take().filter(|_| found[at].is_none()) else {
                continue;
            };
            let news = match bell.news().now_or_never() {
                Some(news) => news,
                None => {
                    let waiting = timeout_at(self.deadline, bell.news());
                    api.stop.run_until_cancelled(waiting).await.and_then(Result::ok).flatten()
                }
            };
            match news {
                Some(ended) if transactions::is_plain(&ended.receipt) => {
                    let shown = transactions::show_ended(api, &ended);
                    found[at] = Some(shown.and_then(|it| self.room.spend(&api.lanes.held, it)));
                }
                Some(ended) => lookups.push((at, Lookup::Ended(ended))),
                None => lookups.push(look_for((at, id))),
            }
        }
        self.look_up(lookups).await.into_iter().for_each(|(at, shown)| found[at] = Some(shown));

        let is_of_a_block =
            |it: &Reply<Shown>| it.as_ref().is_ok_and(|it| it.outcome.status != TxStatus::Pending);
        if found.iter().flatten().any(is_of_a_block)
            && let Err(unmet) = meet(api, demand, came).await
        {
            let of_blocks = found.iter_mut().flatten().filter(|it| is_of_a_block(it));
            of_blocks.for_each(|it| *it = Err(unmet.clone()));
        }

        let freshness = api.freshness();
        let text = |(shown, one): (Option<Reply<Shown>>, &mut SubmittedTransaction)| {
            let unknown = |why| (one.verdict, one.holders) = (in_doubt(why), None);
            let shown = shown?.map_err(unknown).ok()?;
            let level = if shown.is_unsaved() { self.at } else { Level::Confirmed };
            let health = (!shown.outcome.r#final).then(|| freshness.at(level).health());
            Some(match health.filter(|it| it.stale) {
                Some(health) => marked_stale(&shown.text, health.age_ms),
                None => shown.text,
            })
        };
        let texts = found.into_iter().zip(verdicts).map(text);
        (texts.collect(), self.room.permit)
    }

    async fn look_up(&mut self, lookups: Vec<(usize, Lookup)>) -> Vec<(usize, Reply<Shown>)> {
        if lookups.is_empty() {
            return Vec::new();
        }
        let (positions, lookups): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
        let (api, empty) = (self.api.clone(), Room { permit: ReplyPermit::NONE, left_bytes: 0 });
        let room =
            Arc::new(parking_lot::Mutex::new(Some(std::mem::replace(&mut self.room, empty))));
        let its_room = room.clone();
        let one = move |snapshot: &Snapshot, lookup: &Lookup| {
            let shown = match lookup {
                Lookup::Ended(ended) => transactions::show_ended(&api, ended)?,
                Lookup::Id(id, pooled) => {
                    transactions::show_id(&api, snapshot, *id, pooled.as_deref())?
                }
            };
            let mut room = its_room.lock();
            room.as_mut().expect("it is taken back after the lookups").spend(&api.lanes.held, shown)
        };
        let looking = async {
            let _turn = self.api.waits.turns.acquire().await;
            match self.api.current_snapshot().await {
                Ok(snapshot) => self.api.look_up_each(snapshot, lookups, one).await,
                Err(refused) => positions.iter().map(|_| Err(refused.clone())).collect(),
            }
        };
        // Boxed, so that a held payment needs no room for it.
        let found: Vec<_> = Box::pin(looking).await;
        self.room = room.lock().take().expect("only this takes it");
        positions.into_iter().zip(found).collect()
    }
}

pub(super) fn in_doubt(why: Refused) -> Verdict {
    let message = format!(
        "the transaction may take effect: send the same bytes again. The node has no status to \
         give, because {}",
        why.into_problem()
    );
    Verdict::Unknown(Problem::new(ErrorCode::InDoubt, message).retry_after_ms(RETRY_AFTER_MS))
}

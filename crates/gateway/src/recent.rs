//! Answers of the nodes that hardly ever change, kept for a moment so that a crowd asks only once.

use std::hash::Hash;
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;

use crate::reply::Reply;

/// An upgrade, a deployment or a restart of the chain may change an answer.
const LIFE: Duration = Duration::from_secs(10);
const MAX_ANSWERS: usize = 10_000;

pub(crate) struct Recent<K, V>(Cache<K, (Instant, V)>);

impl<K: Eq + Hash, V: Clone> Recent<K, V> {
    pub(crate) fn new() -> Self {
        Self(Cache::new(MAX_ANSWERS))
    }

    /// The answer for `key`. Only if there is no recent one does `read` run.
    pub(crate) async fn get(&self, key: K, read: impl Future<Output = Reply<V>>) -> Reply<V> {
        if let Some((_, answer)) = self.0.get(&key).filter(|it| it.0.elapsed() < LIFE) {
            return Ok(answer);
        }
        let answer = read.await?;
        self.0.insert(key, (Instant::now(), answer.clone()));
        Ok(answer)
    }
}

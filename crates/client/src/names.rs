//! Looking up the nodes' names.
//!
//! The system gives each dead name server 5 s, which is as long as a connection may take. So a lookup
//! outlives the connection that began it, and its answer serves those that follow. An old answer is
//! used while it is being renewed, so a name server that fails later costs nothing.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;
use tokio::time::timeout;

/// A name is looked up again after this long, so that a node that has moved is soon found.
const FRESH: Duration = Duration::from_secs(1);
/// Shorter than a connection may take, so that the error names the cause.
const PATIENCE: Duration = Duration::from_secs(4);
/// How the error begins while a lookup goes on.
pub(crate) const UNANSWERED: &str = "no name server has answered for";

type Answer = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct Entry {
    answer: Option<Answer>,
    /// When the last lookup ended, or `None` while one is under way.
    ended: Option<Instant>,
}

/// It holds one entry for each node and proxy.
pub(crate) struct Names {
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
    look_up: fn(&str) -> Answer,
}

impl Names {
    pub(crate) fn of_the_system() -> Self {
        let look_up = |name: &str| match (name, 0).to_socket_addrs() {
            Ok(found) => Ok(found.collect()),
            Err(error) => Err(format!("the name {name} cannot be looked up: {error}")),
        };
        Self { entries: Mutex::default(), look_up }
    }

    /// Begins a lookup, unless one is under way or has only just ended.
    fn watch(&self, name: &str) -> watch::Receiver<Entry> {
        let mut entries = self.entries.lock();
        let is_new = !entries.contains_key(name);
        let entry = entries.entry(name.into()).or_default().clone();
        let is_due =
            entry.send_if_modified(|it| it.ended.take_if(|at| at.elapsed() > FRESH).is_some());
        let watched = entry.subscribe();
        if is_new || is_due {
            let (name, look_up) = (name.to_owned(), self.look_up);
            // A runtime would wait for a thread of its own, and so hold up the end of a command.
            std::thread::spawn(move || {
                let answer = look_up(&name);
                entry.send_modify(|entry| {
                    if answer.is_ok() || !matches!(entry.answer, Some(Ok(_))) {
                        entry.answer = Some(answer);
                    }
                    entry.ended = Some(Instant::now());
                });
            });
        }
        watched
    }
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let mut entry = self.watch(name.as_str());
        Box::pin(async move {
            let known = timeout(PATIENCE, entry.wait_for(|it| it.answer.is_some())).await;
            let answer = known.ok().and_then(|known| known.ok()?.answer.clone());
            let silent = || Err(format!("{UNANSWERED} {}", name.as_str()));
            Ok(Box::new(answer.unwrap_or_else(silent)?.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn a_slow_answer_serves_the_next_try_and_outlasts_its_name_server() {
        static LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        let look_up = |_: &str| match LOOKUPS.fetch_add(1, Ordering::Relaxed) {
            0 => {
                std::thread::sleep(PATIENCE + FRESH);
                Ok(vec![([127, 0, 0, 1], 0).into()])
            }
            _ => Err("it has gone".into()),
        };
        let names = Names { entries: Mutex::default(), look_up };
        let resolve = async || names.resolve("node".parse().unwrap()).await.map(Iterator::count);
        assert!(resolve().await.unwrap_err().to_string().contains("no name server"));
        assert_eq!((resolve().await.ok(), LOOKUPS.load(Ordering::Relaxed)), (Some(1), 1));
        for _ in 0..2 {
            tokio::time::sleep(FRESH + FRESH / 10).await;
            assert_eq!(resolve().await.ok(), Some(1));
        }
        assert!(LOOKUPS.load(Ordering::Relaxed) > 1);
    }
}

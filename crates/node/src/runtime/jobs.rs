//! The threads that run the replica's jobs: one for each queue, so each queue keeps its order.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use marrowgate_os::{Checker, Priority};
use marrowgate_replica::{Event, Job, JobKind, Queue};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::Input;
use super::housekeeping::Housekeeping;
use super::precedence::Precedence;
use super::vitals::{SyncTime, count_starving};
use crate::crash::Trap;

type JobTimes = Family<[(&'static str, &'static str); 1], Histogram>;

pub(super) struct Workers(Vec<mpsc::Sender<Job>>);

impl Workers {
    /// The `checker` has the signatures of later blocks, which wait for the one that is being run.
    pub(super) fn start(
        results: &mpsc::Sender<Input>,
        checker: &Checker,
        trap: Option<Arc<Trap>>,
        sync_time: &SyncTime,
        housekeeping: &Housekeeping,
        precedence: &Precedence,
        registry: &mut Registry,
    ) -> io::Result<Self> {
        let times = JobTimes::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_25, 4.0, 9))
        });
        registry.register("job_seconds", "The time that each kind of job takes", times.clone());
        let start = |queue: Queue| {
            let (sender, jobs) = mpsc::channel::<Job>();
            let (results, trap, times) = (results.clone(), trap.clone(), times.clone());
            let (sync_time, precedence) = (sync_time.clone(), precedence.clone());
            let (checker, housekeeping) = (checker.clone(), housekeeping.clone());
            std::thread::Builder::new().name(format!("{queue:?}").to_lowercase()).spawn(
                move || {
                    priority_of(queue).assume();
                    precedence.watch(queue);
                    for job in jobs {
                        if matches!(job.kind(), JobKind::Checkpoint | JobKind::Prune) {
                            housekeeping.wait_out_peak();
                        }
                        let (kind, start) = (job.kind(), Instant::now());
                        let _aside = (kind == JobKind::Execute).then(|| checker.step_aside());
                        let run = || match &trap {
                            Some(trap) => trap.run(job),
                            None => precedence.run(queue, || job.run()),
                        };
                        let done = sync_time.watch(queue, || count_starving(queue, run));
                        let _ = results.send(Input::Event(Event::Done(done)));
                        let seconds = start.elapsed().as_secs_f64();
                        tracing::trace!(job = kind.name(), seconds, "a job has ended");
                        times.get_or_create(&[("job", kind.name())]).observe(seconds);
                    }
                },
            )?;
            Ok(sender)
        };
        Queue::ALL.into_iter().map(start).collect::<io::Result<_>>().map(Self)
    }

    pub(super) fn run(&self, job: Job) {
        self.0[job.queue() as usize].send(job).expect("a worker lives as long as its queue");
    }
}

fn priority_of(queue: Queue) -> Priority {
    match queue {
        Queue::Votes
        | Queue::Restore
        | Queue::Execute
        | Queue::Log
        | Queue::Inbox
        | Queue::Pieces => Priority::Chain,
        Queue::Read | Queue::ReadState | Queue::Archive => Priority::Background,
        Queue::Checkpoint | Queue::Prune => Priority::Housekeeping,
    }
}

//! One node of a devnet, and the faults that can befall its process and its disk.
//!
//! Signals go only to a child that has not been waited for, whose id therefore cannot be reused.

use std::fs::{self, OpenOptions};
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use marrowgate_client::Client;
use marrowgate_client::api::Status;
use marrowgate_node::{CRASH_NOTICE, CrashPoint, Home};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::runtime::Builder;
use tokio::time::timeout;

use super::error::at;
use super::{DevnetError, ManifestNode, POLL, Result, Role};

const STATUS_TIME: Duration = Duration::from_secs(5);
/// After this, a node that was asked to stop is killed.
const STOP_TIME: Duration = Duration::from_secs(30);
const LOG_TAIL_LINES: usize = 12;

#[derive(Debug)]
struct Process {
    /// It holds the other end of the node's standard input, and the node stops when that closes.
    child: Child,
    paused: bool,
}

/// One node of a devnet.
#[derive(Debug)]
pub struct Node {
    index: usize,
    role: Role,
    api: String,
    home: Home,
    program: PathBuf,
    /// The folder for the mark of its votes, unless that is the machine's.
    pub(super) marks: Option<PathBuf>,
    environment: Mutex<Vec<(&'static str, String)>>,
    process: Mutex<Option<Process>>,
}

impl Node {
    pub(super) fn new(
        program: &Path,
        index: usize,
        role: Role,
        home: Home,
        api: SocketAddr,
    ) -> Self {
        let (api, program) = (format!("http://{api}"), program.into());
        let marks = Some(home.path().with_extension("marks"));
        Self {
            index,
            role,
            api,
            home,
            program,
            marks,
            environment: Mutex::default(),
            process: Mutex::default(),
        }
    }

    /// Gives these variables to each of its later processes.
    pub fn set_environment(&self, variables: Vec<(&'static str, String)>) {
        *self.environment.lock() = variables;
    }

    /// The URL of its HTTP API.
    pub fn api(&self) -> &str {
        &self.api
    }

    /// Its home.
    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// Its process, while that runs or is paused.
    pub fn pid(&self) -> Option<u32> {
        self.while_alive(|process| Ok(process.child.id())).ok()
    }

    /// How its last process ended, once it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.process.lock().as_mut()?.child.try_wait().ok()?
    }

    /// Starts its process.
    pub fn start(&self) -> Result<()> {
        self.spawn(&[])
    }

    /// Starts its process with `--trust-disk`.
    pub fn start_trusting_disk(&self) -> Result<()> {
        self.spawn(&["--trust-disk"])
    }

    /// Starts it on a home that may be a whole copy of a stopped one, as if that were the original.
    pub fn start_as_original(&self) -> Result<()> {
        let mut settings = self.home.settings()?;
        settings.chain.recognise_copies = false;
        self.home.save_settings(&settings)?;
        self.spawn(&["--marks", "none"])
    }

    /// Starts a process that will crash at `point`, in a block that holds a step.
    pub fn start_to_crash(&self, point: CrashPoint) -> Result<()> {
        self.spawn(&["--crash-at", point.name()])
    }

    /// Whether its last process ended at the point that it was given.
    pub fn crashed_as_told(&self) -> bool {
        let killed = self.exit_status().and_then(|s| s.signal()) == Some(Signal::KILL.as_raw());
        killed && self.log_tail().contains(CRASH_NOTICE)
    }

    fn spawn(&self, options: &[&str]) -> Result<()> {
        self.must_be_down()?;
        let path = self.log_file();
        let log = OpenOptions::new().create(true).append(true).open(&path).map_err(at(&path))?;
        let mut command = Command::new(&self.program);
        command.args(["node", "--stop-with-stdin", "--home"]).arg(self.home()).args(options);
        command.envs(self.marks.iter().map(|folder| ("MARROWGATE_MARKS", folder)));
        command.envs(self.environment.lock().clone());
        // In a group of its own, a node is out of reach of the terminal's Ctrl-C, and the system
        // hangs it up if this process dies while it is paused.
        command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        let child = command.spawn().map_err(at(&self.program))?;
        *self.process.lock() = Some(Process { child, paused: false });
        Ok(())
    }

    /// Kills its process, if it has one, and waits until that is gone.
    pub fn kill(&self) -> Result<()> {
        let Some(Process { child, .. }) = &mut *self.process.lock() else { return Ok(()) };
        child.kill().and_then(|()| child.wait()).map(drop).map_err(at(self.home()))
    }

    /// Kills its process and starts another.
    pub fn restart(&self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGTERM and waits for the end.
    pub fn stop(&self) -> Result<ExitStatus> {
        self.ask_to_stop()?;
        self.wait_for_stop()
    }

    pub(super) fn ask_to_stop(&self) -> Result<()> {
        self.while_alive(|process| process.signal(Signal::TERM).and(process.signal(Signal::CONT)))
    }

    pub(super) fn wait_for_stop(&self) -> Result<ExitStatus> {
        let start = Instant::now();
        while self.pid().is_some() && start.elapsed() < STOP_TIME {
            std::thread::sleep(POLL);
        }
        self.kill()?;
        self.exit_status().ok_or(DevnetError::NotRunning(self.index))
    }

    /// Freezes its process. Its connections stay open.
    pub fn pause(&self) -> Result<()> {
        self.while_alive(|process| {
            process.signal(Signal::STOP)?;
            let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&process.child)), halted)?;
            process.paused = true;
            Ok(())
        })
    }

    /// Wakes its paused process.
    pub fn resume(&self) -> Result<()> {
        self.while_alive(|process| {
            process.paused = false;
            process.signal(Signal::CONT)
        })
    }

    /// Whether it was started and is not paused, so that it should answer unless it has died.
    pub(super) fn should_answer(&self) -> bool {
        let killed = self.exit_status().is_some_and(|status| {
            status.success() || status.signal() == Some(Signal::KILL.as_raw())
        });
        !killed && self.process.lock().as_ref().is_some_and(|process| !process.paused)
    }

    fn while_alive<T>(&self, act: impl FnOnce(&mut Process) -> io::Result<T>) -> Result<T> {
        let mut guard = self.process.lock();
        let process = guard.as_mut().ok_or(DevnetError::NotRunning(self.index))?;
        match process.child.try_wait().map_err(at(self.home()))? {
            None => act(process).map_err(at(self.home())),
            Some(_) => Err(DevnetError::NotRunning(self.index)),
        }
    }

    fn must_be_down(&self) -> Result<()> {
        self.pid().map_or(Ok(()), |_| Err(DevnetError::Running(self.index)))
    }

    /// Empties its disk. It must be down.
    pub fn wipe(&self) -> Result<()> {
        self.must_be_down()?;
        remove_folder(&self.home.data())
    }

    /// Copies its disk, for [`Self::roll_back`]. A running node is paused meanwhile.
    pub fn save(&self) -> Result<()> {
        let running = self.pid().is_some() && self.should_answer();
        if running {
            self.pause()?;
        }
        let (data, saved) = (self.home.data(), self.saved_data());
        let copied =
            remove_folder(&saved).and_then(|()| copy_folder(&data, &saved).map_err(at(&saved)));
        if running {
            self.resume()?;
        }
        copied
    }

    /// Puts back the disk that was last saved. It must be down.
    pub fn roll_back(&self) -> Result<()> {
        let saved = self.saved_data();
        fs::metadata(&saved).map_err(at(&saved))?;
        self.wipe()?;
        copy_folder(&saved, &self.home.data()).map_err(at(&saved))
    }

    /// The same as a rollback of its whole machine, which leaves no sign: the old bytes go into the
    /// files that are there, and it is as if it had never kept marks of its votes.
    pub fn roll_back_in_place(&self) -> Result<()> {
        let (data, saved) = (self.home.data(), self.saved_data());
        self.must_be_down()?;
        self.marks.iter().try_for_each(|folder| remove_folder(folder))?;
        marrowgate_disk::if_found(fs::remove_file(self.home().join("last-vote")))
            .and_then(|_| remove_additions(&data, &saved))
            .and_then(|()| copy_folder(&saved, &data))
            .and_then(|()| marrowgate_disk::if_found(fs::remove_file(data.join("chain/marked"))))
            .map(drop)
            .map_err(at(&saved))
    }

    fn saved_data(&self) -> PathBuf {
        self.home().with_extension("saved")
    }

    /// What it says of itself, if it answers. It blocks, and may be called inside a runtime.
    pub fn status(&self) -> Option<Status> {
        let ask = || {
            let runtime = Builder::new_current_thread().enable_all().build().ok()?;
            let client = Client::new(&self.api).ok()?.with_patience(Duration::ZERO);
            runtime.block_on(async { timeout(STATUS_TIME, client.status()).await.ok()?.ok() })
        };
        // A thread that already runs a runtime cannot block on another.
        std::thread::scope(|scope| scope.spawn(ask).join().expect("asking does not panic"))
    }

    /// Where its processes log.
    pub fn log_file(&self) -> PathBuf {
        self.home().with_extension("log")
    }

    /// Everything that its processes have logged.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_file()).unwrap_or_default()).into()
    }

    /// The last lines of its log.
    pub fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    pub(super) fn in_manifest(&self) -> ManifestNode {
        let (api, home) = (self.api.clone(), self.home().into());
        ManifestNode { role: self.role, api, home, pid: self.pid() }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}

impl Process {
    fn signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

fn remove_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(at(folder)),
    }
}

/// Removes the files that `folder` has and its `earlier` copy lacks.
fn remove_additions(folder: &Path, earlier: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let earlier = earlier.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            remove_additions(&entry.path(), &earlier)?;
        } else if !earlier.try_exists()? {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

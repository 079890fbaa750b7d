//! Running `marrowgate` as a user does, for each of the test programs.

use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_marrowgate");

/// `marrowgate` in `dir` with `words`, none of which holds a space. The node, key and genesis that
/// the developer's shell names are out of its reach.
pub(crate) fn command(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(words.split_whitespace()).stdin(Stdio::null());
    for name in ["MARROWGATE_API", "MARROWGATE_KEY", "MARROWGATE_GENESIS", "MARROWGATE_COMMITTEE"] {
        command.env_remove(name);
    }
    command.env("MARROWGATE_LOG", "warn").env("XDG_STATE_HOME", dir.join("state"));
    command
}

/// What a command printed.
pub(crate) struct Ran {
    pub(crate) succeeded: bool,
    pub(crate) out: String,
    pub(crate) err: String,
}

impl Ran {
    pub(crate) fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        Self { succeeded: output.status.success(), out, err }
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub(crate) fn success(command: &mut Command) -> Self {
        let ran = Self::of(command);
        assert!(ran.succeeded, "{command:?}: {}{}", ran.out, ran.err);
        ran
    }

    pub(crate) fn json(&self) -> Value {
        serde_json::from_str(&self.out).unwrap_or_else(|_| panic!("{}{}", self.out, self.err))
    }
}

//! From a Cargo project to a module that a chain with the default genesis accepts.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{env, io};

use marrowgate_abi::{BadInterface, Interface};
use marrowgate_ledger::BadModule;
use marrowgate_ledger::collections::{BadStorage, check_storage};
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::MAX_CODE_BYTES;
use serde_json::Value;

use crate::tidy::tidy;

const TARGET: &str = "wasm32-unknown-unknown";
/// Every call pays for its memory, and the linker's own stack is 1 MiB. A sum that overflows must
/// fail the call, whatever the project's profile says. The SDK of release 0.3.0 does not compile
/// without the last flag, and its error would hide that of [`BuildError::OldSdk`].
const FLAGS: [&str; 3] =
    ["-Clink-arg=-zstack-size=32768", "-Coverflow-checks=on", "--cfg=marrowgate_typed"];

/// A module that is ready to deploy.
#[derive(Debug, Clone)]
pub struct Built {
    /// The name of its crate.
    pub name: String,
    /// The module.
    pub code: Vec<u8>,
    /// Its methods and events.
    pub interface: Interface,
}

/// Why a project gives no module.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BuildError {
    #[error("{} has no Cargo.toml: make a project with `marrowgate contract new`", .0.display())]
    NoProject(PathBuf),
    #[error("cannot run `{program}` ({cause}): install Rust")]
    NoRust { program: &'static str, cause: io::Error },
    #[error("Rust cannot build WebAssembly yet: run `rustup target add {TARGET}`")]
    NoTarget,
    #[error("the contract does not compile: see the errors above")]
    Compiler,
    #[error("the project gives {0} modules: it must be one crate with crate-type = [\"cdylib\"]")]
    NotOneModule(usize),
    #[error("cannot read the compiler's module: {0}")]
    Unreadable(#[from] io::Error),
    #[error("the compiler's module is malformed: {0}")]
    Malformed(#[from] wasmparser::BinaryReaderError),
    #[error("the module has {0} bytes, and the limit is {MAX_CODE_BYTES}: try opt-level = \"s\"")]
    TooLarge(usize),
    #[error("a chain would refuse the module: {0}")]
    Refused(#[from] BadModule),
    #[error("the module has no interface: put its methods in a `#[contract]` module")]
    NoInterface,
    #[error(
        "the project's SDK is of an earlier release, so its collections cannot be checked: replace \
         its folder .marrowgate with that of a project from `marrowgate contract new`"
    )]
    OldSdk,
    #[error(transparent)]
    Interface(#[from] BadInterface),
    #[error(transparent)]
    Storage(#[from] BadStorage),
}

/// Compiles the project in `dir` with its release profile. Cargo reports on standard error.
pub fn build(dir: &Path) -> Result<Built, BuildError> {
    let path = compile(dir)?;
    let linked = std::fs::read(&path)?;
    let is_checked = check_storage(&linked)?;
    let code = tidy(&linked)?;
    if code.len() > MAX_CODE_BYTES {
        return Err(BuildError::TooLarge(code.len()));
    }
    Sandbox::new().state().ledger().check_module(&code)?;
    let interface = Interface::of_module(&code)?.ok_or(BuildError::NoInterface)?;
    if !is_checked {
        return Err(BuildError::OldSdk);
    }
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into();
    Ok(Built { name, code, interface })
}

/// The module of the project under test, built from its present source once for each test program.
///
/// # Panics
///
/// If it does not build.
pub fn this_module() -> &'static [u8] {
    static MODULE: LazyLock<Result<Built, BuildError>> = LazyLock::new(|| build(Path::new(".")));
    &MODULE.as_ref().unwrap_or_else(|error| panic!("{error}")).code
}

fn compile(dir: &Path) -> Result<PathBuf, BuildError> {
    // Where that cannot be told, Cargo says why.
    let is_absent = |path: &Path| matches!(path.try_exists(), Ok(false));
    if is_absent(&dir.join("Cargo.toml")) {
        return Err(BuildError::NoProject(dir.into()));
    }
    let run = |program, words: &[&str]| {
        let mut command = Command::new(program);
        command.args(words).args(["--target", TARGET]).current_dir(dir).stderr(Stdio::inherit());
        let output = command.env("CARGO_ENCODED_RUSTFLAGS", flags(dir)).output();
        let output = output.map_err(|cause| BuildError::NoRust { program, cause })?;
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        output.status.success().then_some(text).ok_or(BuildError::Compiler)
    };
    if is_absent(Path::new(run("rustc", &["--print", "target-libdir"])?.trim())) {
        return Err(BuildError::NoTarget);
    }
    // The flags name the folders that this makes.
    run("cargo", &["fetch", "--quiet"])?;
    let messages =
        run("cargo", &["build", "--release", "--message-format=json-render-diagnostics"])?;
    let files = messages.lines().filter_map(|line| {
        serde_json::from_value::<Vec<PathBuf>>(line.parse::<Value>().ok()?["filenames"].clone())
            .ok()
    });
    let is_module = |file: &PathBuf| file.extension().is_some_and(|extension| extension == "wasm");
    match <[_; 1]>::try_from(files.flatten().filter(is_module).collect::<Vec<_>>()) {
        Ok([module]) => Ok(module),
        Err(modules) => Err(BuildError::NotOneModule(modules.len())),
    }
}

/// Nothing, if the compiler fails. The build then says why.
fn rustc_says(dir: &Path, question: &str) -> String {
    let output = Command::new("rustc").arg(question).current_dir(dir).output();
    output.map(|it| String::from_utf8_lossy(&it.stdout).into_owned()).unwrap_or_default()
}

/// These come after the profile's, and so overrule them.
fn flags(dir: &Path) -> String {
    // Panic messages name source files. The chain should not learn where the author keeps them, and
    // the same source should give the same module anywhere. The last rule that fits applies.
    let cargo_home = env::var_os("CARGO_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    // A registry's folder is named after its host, which may be a mirror.
    let home = cargo_home.clone().or_else(|| Some(env::home_dir()?.join(".cargo")));
    let registries = home.and_then(|home| home.join("registry/src").read_dir().ok());
    let registries = registries
        .into_iter()
        .flatten()
        .map(|it| (it.ok().map(|it| it.path()), "~/.cargo/registry"));
    // Where the standard library's sources are installed, the compiler names those.
    let library = format!(
        "/rustc/{}",
        rustc_says(dir, "-vV")
            .lines()
            .find_map(|it| it.strip_prefix("commit-hash: "))
            .unwrap_or_default()
    );
    let sources = Path::new(rustc_says(dir, "--print=sysroot").trim()).join("lib/rustlib/src/rust");
    let folders = [(env::home_dir(), "~"), (cargo_home, "~/.cargo"), (Some(sources), &*library)]
        .into_iter()
        .chain(registries);
    let renamed = folders.filter_map(|(folder, name)| {
        Some(format!("--remap-path-prefix={}={name}", folder?.display()))
    });
    Vec::from_iter(FLAGS.map(String::from).into_iter().chain(renamed)).join("\x1f")
}

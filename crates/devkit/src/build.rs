//! From a Cargo project to a module that a chain with the default genesis accepts.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{env, io};

use marrowgate_abi::{BadInterface, Interface};
use marrowgate_ledger::BadModule;
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::MAX_CODE_BYTES;
use serde_json::Value;
use wasm_encoder::{CustomSection, Section};

use crate::inclusion::Inclusions;
use crate::survey::{self, BadStorage};
use crate::tidy::tidy;

const TARGET: &str = "wasm32-unknown-unknown";
/// Every call pays for its memory, and the linker's own stack is 1 MiB. A sum that overflows must
/// fail the call, whatever the project's profile says, and so must a read of another contract's
/// collection as other types.
const DEPLOY: [&str; 3] =
    ["-Clink-arg=-zstack-size=32768", "-Coverflow-checks=on", "--cfg=marrowgate_typed"];
const TYPES_SECTION: &str = "marrowgate.types";
/// The compiler's error for a constant that drops a value with a destructor.
const DROP_IN_CONSTANT: &str = "E0493";
/// Optimising would drop the records that the survey reads. Each constant needs a segment of its
/// own, to show what it holds. Warnings have been shown once already.
const SURVEY: [&str; 5] = [
    "--cfg=marrowgate_survey",
    "-Copt-level=0",
    "-Cdebug-assertions=off",
    "-Clink-arg=--no-merge-data-segments",
    "-Awarnings",
];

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
    #[error(transparent)]
    Interface(#[from] BadInterface),
    #[error(transparent)]
    Storage(#[from] BadStorage),
}

/// Compiles the project in `dir` with its release profile. Cargo reports on standard error.
pub fn build(dir: &Path) -> Result<Built, BuildError> {
    let path = compile(dir, Purpose::Deploy)?;
    let mut code = tidy(&std::fs::read(&path)?)?;
    if let Some(types) = survey(dir)? {
        CustomSection { name: TYPES_SECTION.into(), data: types.into() }.append_to(&mut code);
    }
    if code.len() > MAX_CODE_BYTES {
        return Err(BuildError::TooLarge(code.len()));
    }
    Sandbox::new().state().ledger().check_module(&code)?;
    let interface = Interface::of_module(&code)?.ok_or(BuildError::NoInterface)?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into();
    Ok(Built { name, code, interface })
}

/// Checks that no two collections of the contract in `dir` have one prefix, as [`build`] does.
pub fn check_storage(dir: &Path) -> Result<(), BuildError> {
    survey(dir).map(drop)
}

fn survey(dir: &Path) -> Result<Option<Vec<u8>>, BuildError> {
    let path = compile(dir, Purpose::Survey)?;
    let module = std::fs::read(&path)?;
    let types = survey::check(&survey::constants(&module)?, dir, &Inclusions::of(&path))?;
    split_constant(dir)?.map_or(Ok(types), |place| Err(BadStorage::Split(place).into()))
}

/// Where a constant drops a collection. The check's other errors are only effects of its flag.
fn split_constant(dir: &Path) -> Result<Option<String>, BuildError> {
    let mut command = Command::new("cargo");
    command.args(["check", "--message-format=json", "--target", TARGET]).current_dir(dir);
    let output = command.env("CARGO_ENCODED_RUSTFLAGS", "--cfg=marrowgate_whole").output();
    let output = output.map_err(|cause| BuildError::NoRust { program: "cargo", cause })?;
    Ok(String::from_utf8_lossy(&output.stdout).lines().find_map(|line| {
        let message = &line.parse::<Value>().ok()?["message"];
        let span = (message["code"]["code"] == DROP_IN_CONSTANT).then(|| &message["spans"][0])?;
        Some(format!("{}:{}", span["file_name"].as_str()?, span["line_start"]))
    }))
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

fn compile(dir: &Path, purpose: Purpose) -> Result<PathBuf, BuildError> {
    // Where that cannot be told, Cargo says why.
    let is_absent = |path: &Path| matches!(path.try_exists(), Ok(false));
    if is_absent(&dir.join("Cargo.toml")) {
        return Err(BuildError::NoProject(dir.into()));
    }
    let run = |program, words: &[&str]| {
        let mut command = Command::new(program);
        command.args(words).args(["--target", TARGET]).current_dir(dir).stderr(Stdio::inherit());
        let output = command.env("CARGO_ENCODED_RUSTFLAGS", purpose.flags()).output();
        let output = output.map_err(|cause| BuildError::NoRust { program, cause })?;
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        output.status.success().then_some(text).ok_or(BuildError::Compiler)
    };
    if is_absent(Path::new(run("rustc", &["--print", "target-libdir"])?.trim())) {
        return Err(BuildError::NoTarget);
    }
    let profile = match purpose {
        Purpose::Deploy => "--profile=release",
        Purpose::Survey => "--profile=dev",
    };
    let messages = run("cargo", &["build", profile, "--message-format=json-render-diagnostics"])?;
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

/// What a module is compiled for. Each has its own profile, and so its own folder.
#[derive(Clone, Copy)]
enum Purpose {
    Deploy,
    Survey,
}

impl Purpose {
    /// These come after the profile's, and so overrule them.
    fn flags(self) -> String {
        let Self::Deploy = self else { return SURVEY.join("\x1f") };
        // Panic messages name source files, and the chain should not learn the author's home.
        let hidden =
            env::home_dir().map(|home| format!("--remap-path-prefix={}=~", home.display()));
        DEPLOY.into_iter().chain(hidden.as_deref()).collect::<Vec<_>>().join("\x1f")
    }
}

//! `marrowgate contract new` and `build`.
//!
//! A new project gets its own copy of the SDK and of the crates that its tests run on, unless it names a
//! Git repository. So it needs none of them from a registry.
//! `kit/` links to their sources, and packaging follows the links.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use include_dir::{Dir, DirEntry, include_dir};
use marrowgate_disk::is_vacant;
use serde_json::json;

use crate::Global;
use crate::show::Fields;

static TEMPLATE: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/template");
static KIT: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/kit");
const KIT_FOLDER: &str = ".marrowgate";
/// Under their real names, these files would mean something to Cargo, rustup or Git here.
const RENAMED: [(&str, &str); 4] = [
    ("manifest.toml", "Cargo.toml"),
    ("versions.lock", "Cargo.lock"),
    ("toolchain.toml", "rust-toolchain.toml"),
    ("gitignore", ".gitignore"),
];

#[derive(clap::Args)]
pub(super) struct New {
    /// The folder to make. Its last part names the contract
    dir: PathBuf,
    /// Depend on the SDK's crates in this Git repository of Marrowgate, in place of copying them
    #[arg(long, value_name = "URL")]
    git: Option<String>,
    /// The tag or commit to use there, which should be that of the chain's release [default: the latest]
    #[arg(long, value_name = "REV", requires = "git")]
    rev: Option<String>,
}

#[derive(clap::Args)]
pub(super) struct Build {
    /// The project's folder, or any folder in it
    #[arg(default_value = ".")]
    dir: PathBuf,
}

pub(super) fn new(New { dir, git, rev }: New, global: &Global) -> anyhow::Result<()> {
    let name = dir.file_name().and_then(|name| name.to_str()).filter(|name| is_crate_name(name));
    let name = name.context(
        "the folder's name must begin with a letter, have only a-z, A-Z, 0-9, `-` and `_`, and not \
         begin with `marrowgate`",
    )?;
    let is_free = is_vacant(&dir).with_context(|| format!("cannot read {}", dir.display()))?;
    ensure!(is_free, "{} exists already: choose another name", dir.display());
    let rev = rev.map(|rev| format!(", rev = {}", json!(rev))).unwrap_or_default();
    let source = git.map(|url| format!("git = {}{rev}", json!(url)));
    write_project(&dir, name, source)
        .with_context(|| format!("cannot write to {}", dir.display()))?;
    let next = format!(
        "Made {}. In that folder, run `cargo test` and `marrowgate contract build`.",
        dir.display()
    );
    global.print(&json!({ "name": name, "dir": dir.to_string_lossy() }), next)
}

pub(super) fn build(Build { dir }: Build, global: &Global) -> anyhow::Result<()> {
    let dir = project_of(dir);
    let built = marrowgate_devkit::build(&dir)?;
    let file = dir.join(format!("{}.wasm", built.name));
    fs::write(&file, &built.code).with_context(|| format!("cannot write {}", file.display()))?;
    let (file, bytes) = (file.to_string_lossy(), built.code.len());
    let methods: Vec<_> = built.interface.methods.iter().map(|method| &*method.name).collect();
    let mut fields = Fields::default();
    fields.add("module", &file).add("bytes", bytes).add("methods", methods.join(", "));
    global.print(&json!({ "module": file, "bytes": bytes, "interface": built.interface }), fields)
}

/// The nearest folder at or above `dir` that has a manifest, as Cargo would find it.
fn project_of(dir: PathBuf) -> PathBuf {
    let has_manifest = |dir: &Path| dir.join("Cargo.toml").try_exists().unwrap_or(true);
    let full = fs::canonicalize(&dir).ok().filter(|_| !has_manifest(&dir));
    full.and_then(|full| full.ancestors().find(|it| has_manifest(it)).map(Path::to_owned))
        .unwrap_or(dir)
}

fn is_crate_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
        && !name.starts_with("marrowgate")
}

/// Its crates come from `source`, which is a part of a manifest, or else from a copy.
fn write_project(dir: &Path, name: &str, source: Option<String>) -> std::io::Result<()> {
    extract(&TEMPLATE, dir)?;
    let path = dir.join("Cargo.toml");
    let mut manifest = fs::read_to_string(&path)?.replacen("NAME", name, 1);
    match source {
        None => extract(&KIT, &dir.join(KIT_FOLDER))?,
        Some(source) => {
            for copied in ["sdk", "devkit"] {
                manifest =
                    manifest.replace(&format!("path = \"{KIT_FOLDER}/crates/{copied}\""), &source);
            }
        }
    }
    fs::write(path, manifest)
}

fn extract(from: &Dir<'_>, root: &Path) -> std::io::Result<()> {
    fs::create_dir_all(root.join(from.path()))?;
    from.entries().iter().try_for_each(|entry| match entry {
        DirEntry::Dir(dir) => extract(dir, root),
        DirEntry::File(file) => {
            let mut path = root.join(file.path());
            if let Some((_, real)) = RENAMED.iter().find(|(stored, _)| path.ends_with(stored)) {
                path.set_file_name(real);
            }
            fs::write(path, file.contents())
        }
    })
}

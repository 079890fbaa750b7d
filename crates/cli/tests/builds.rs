//! However the program is built, an overflow stops it.

use std::process::Command;

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

/// The tables of a manifest's release profile, without comments.
fn release_profile(manifest: &str) -> Vec<String> {
    let text = std::fs::read_to_string(format!("{CRATE}/{manifest}")).unwrap();
    let mut is_inside = false;
    let lines = text.lines().filter(|line| {
        if line.starts_with('[') {
            is_inside = line.starts_with("[profile.release");
        }
        is_inside && !line.is_empty() && !line.starts_with('#')
    });
    lines.map(str::to_owned).collect()
}

#[test]
fn the_package_carries_the_workspaces_release_profile() {
    let own = release_profile("Cargo.toml");
    assert_eq!(own, release_profile("../../Cargo.toml"));
    assert!(own.iter().any(|line| line == "overflow-checks = true"));
}

#[test]
fn a_build_without_overflow_checks_refuses_to_work() {
    let dir = tempfile::tempdir().unwrap();
    let [source, program] = ["main.rs", "program"].map(|name| dir.path().join(name));
    let main = format!(
        "#[path = {:?}] mod overflow; fn main() -> Result<(), &'static str> {{ overflow::require_checks() }}",
        format!("{CRATE}/src/overflow.rs")
    );
    std::fs::write(&source, main).unwrap();
    for has_checks in [true, false] {
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "-O", &format!("-Coverflow-checks={has_checks}"), "-o"]);
        assert!(rustc.args([&program, &source]).status().unwrap().success());
        let ran = Command::new(&program).output().unwrap();
        assert_eq!((ran.status.success(), ran.stderr.is_empty()), (has_checks, has_checks));
    }
}

"""Small programs on the Rust client."""

import os
import shutil
from pathlib import Path

from harness.case import ROOT, sh


def rust_program(name: str, body: str) -> Path:
    """Builds an async `main` that has its `arguments`, and a `client` for the first of them."""
    folder = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "regression"
    (folder / name / "src").mkdir(parents=True, exist_ok=True)
    shutil.copy(ROOT / "Cargo.lock", folder / name)
    (folder / name / "Cargo.toml").write_text(f"""[workspace]
      [package]
      name = "{name}"
      edition = "2024"
      [dependencies]
      marrowgate-client.path = "{ROOT}/crates/client"
      marrowgate-types.path = "{ROOT}/crates/types"
      tokio = {{ version = "1", features = ["rt-multi-thread", "macros"] }}
      [profile.dev]
      debug = false
      opt-level = 1""")
    (folder / name / "src/main.rs").write_text(f"""#[tokio::main]
      async fn main() {{
          let arguments: Vec<String> = std::env::args().skip(1).collect();
          let client = marrowgate_client::Client::new(&arguments[0]).unwrap();
          {body}
      }}""")
    sh(
        "cargo",
        "build",
        "-q",
        "--manifest-path",
        folder / name / "Cargo.toml",
        "--target-dir",
        folder / "rust",
    )
    return folder / "rust/debug" / name
